# A dotted key beside an array turned an element condition into plain ones

**Found by** an independent model tester of filters.

**How it showed.** With `"fits.count": 2`, a part for a 2008 Honda and a 2015 Ford matched
`fits.{make = Honda AND year = 2015}`, in a deletion too. Facets counted all its elements.

**Cause.** The dotted key marked `fits` as a single object, whose condition is evaluated on the enclosing
table. That table also has the values of the array.

**Fix.** The dotted keys are one element of a separate column, so `fits.{count = 2}` still matches. That
element must have a named attribute to satisfy a negative condition, or else `fits.{make != Ford}` would
begin to delete parts that fit only a Ford. Older indexes use [corrections](elements-without-columns.md).
A facet now counts a document once if it has a value in several element columns.

**Tests.** `element_properties` and `version_2_filters`.

**Second round.** Within such keys, further dotted keys beside an array formed an element only if the array's
path had at most three names, because each level could double the size. So `a.{b.c.d.{count = 1}}` missed
`"a.b.c.d.count"`. Every element within the dotted keys is also one of the enclosing table. Their table now
stores a hash of that element's key instead of a copy, and the limit is gone. See
`dotted_keys_form_an_element_within_other_dotted_keys_beside_an_array` and
`dotted_keys_beside_arrays_form_an_element_at_each_of_40_levels`.

**Cost.** Such keys are stored again for each array that they lie beside. A nested condition hashes the key of
each element that satisfies it.

**Rejected.** Ignoring the dotted keys beside an array would show whether an excluded attribute is an array.

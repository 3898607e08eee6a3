# A dotted key beside an array turned an element condition into plain ones

**Found by** an independent model tester of filters.

**How it showed.** With `"fits.count": 2`, a part for a 2008 Honda and a 2015 Ford matched
`fits.{make = Honda AND year = 2015}`, in a deletion too. Facets counted all its elements.

**Cause.** The dotted key marked `fits` as a single object, whose condition is evaluated on the enclosing
table. That table also has the values of the array.

**Fix.** The dotted keys are one element of a separate column, so `fits.{count = 2}` still matches. That
element must have a named attribute to satisfy a negative condition, or else `fits.{make != Ford}` would
begin to delete parts that fit only a Ford. Older indexes use [corrections](bug-elements-without-columns.md).
A facet now counts a document once if it has a value in several element columns.

**Tests.** `element_properties` and `version_2_filters`.

**Cost.** Such keys are stored again. Within them, further dotted keys beside an array form an element only
if the array's path has at most three names, because each level can double the size. That remains open,
and `dotted_keys_form_an_element_within_other_dotted_keys_beside_an_array` is expected to fail.

**Rejected.** Ignoring the dotted keys beside an array would show whether an excluded attribute is an array.

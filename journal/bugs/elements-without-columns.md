# An element condition ignored the objects that have no filterable value

**Found by** an independent model tester of filters.

**How it showed.** With only `offers.ended` filterable, `offers.{ended != true}` missed `{"shop": "north"}`,
and the deletion `NOT offers.{ended != true}` removed parts with an active offer.

**Cause.** The builder omitted an object none of whose values has a column, and an element's key ignored
such objects inside it.

**Fix.** From analyzer 3, the builder stores every object below which a column could exist. The columns of
an older index keep their bytes, so tasks of cluster version 2 replay with their result. Other conditions
that could be affected read through corrections: layers in memory that the exact builder makes from the
affected documents. They belong to a column section or overlay layer, so an update costs only its own
documents, and the answer does not depend on the segment layout.

With the exclusions `offers` and `!offers.ended`, such a condition would now show that an excluded attribute
exists. It gets 400, as it did with `offers.*`.

A late versioned deletion had the same fault, because a past state held only the attributes that the filter
names. It now holds the whole object, and the task fails if the history has only a part of it.

**Tests.** `a_late_element_condition_reads_the_members_that_it_does_not_name`,
`element_properties`, `version_2_filters` and
`an_element_condition_cannot_show_that_an_excluded_attribute_exists`, which fails without the new refusal.

**Cost.** In an older index, the first affected condition after a start or a merge reads the new segments on
up to 8 threads and cannot be canceled. The columns of the affected documents are then held in memory.
Making `offers` filterable avoids both. With 500,000 small documents of 0.2.0, of which 375,000 were affected,
the first request took 162 ms in a debug build and the second 2 ms.

**Rejected.** Rebuilding the stored columns would change the result of a logged deletion.

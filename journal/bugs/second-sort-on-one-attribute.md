# A search ignored a second sort criterion on the same attribute

**Found by** an independent model tester of filters.

**How it showed.** `sort: ["size:asc", "size:desc"]` left `1` before `[1, 9]`, unlike a document fetch.

**Cause.** The plan and the ranking rules removed repeated attributes, but an array has one key for each direction.

**Fix.** Both remove only a criterion with the same attribute and direction.

**Tests.** `column_properties` and `element_properties` generate such criteria.

**Cost.** A search whose `sort` reverses a ranking rule has one more sort key, also in its score details.

# A hiding rule hid nothing once an attribute stopped being filterable

**Found by** an independent tester of search rules.

**How it showed.** A rule hid `recalled = true OR status = discontinued`. After `status` left `filterableAttributes`, both parts were hits again, without an error.

**Cause.** Any validation error dropped the whole action.

**Fix.** A settings change, swap or rule that would leave a hiding filter without an attribute is refused before the log. If an index gets into that state otherwise, as by being created later, a search that the action names [hides all that it could select](rules-fail-searches.md). An action for all indexes must tolerate unrelated ones, so there it hides the documents that match whatever the missing conditions give.

Failing the task instead was rejected. Rules and settings can be on different shards, which do not see each other's outcomes within a batch, so replicas could disagree. Evaluating the filter on the stored documents would scan the index.

**Tests.** `search_rules::no_write_leaves_a_hiding_rule_without_its_attribute` in `tests/api`, and the two of `hidden_data` in `tests/search` that name a hiding filter.

**Cost.** A hiding filter's conditions are checked one by one, in place of the validation.

# Three ways past the checks of hiding rules

**Found by** an independent tester of the [fix for hiding rules](hiding-rule-hides-nothing.md).

| How it showed | Cause | Fix |
| --- | --- | --- |
| A settings change right after a rule's 202 removed the rule's attribute | The check waited for earlier tasks only if it failed, and here the outdated state passes | A change of filterable or element attributes, and a swap, wait for the acknowledged rules. A hiding rule waits up to 1 s for the acknowledged settings |
| An index that was rebuilt without the range `fits.year` showed the hidden parts | Without the range, the path is an ordinary one that no document has | From cluster version 5 on, a rule records the ranges that it reads in the index that it names. A missing one counts as not filterable |
| An accepted filter of 11 clauses gave every search a 400 | Joining its conditions on one element exceeds 30,000 conditions, which nothing checked | The rule, or the settings change that causes this, is refused. A search that still meets such a filter lets different elements satisfy the clauses, which hides no less, and has `degraded` |

Treating every path that no document has as unknown was rejected: a rule on `fits.recalled` would hide too much until the first recall.

**Tests.** `hiding_rule_and_settings_are_checked_against_acknowledged_writes` and `index_that_is_rebuilt_without_a_range_still_hides` in `tests/api`, and `hiding_filter_that_grows_too_large_is_refused_or_widened` in `tests/search`.

**Cost.** Those writes pass one more read barrier. A settings change or swap gets 503 if an earlier rule is not applied within the write timeout.

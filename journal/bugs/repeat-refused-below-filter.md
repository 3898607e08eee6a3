# A repeated write among dotted keys fails below a filter that never matched (partly open)

**Found by** an independent model tester of the version fixes.

**How it showed.** In five histories of objects, dotted keys and a deletion by filter, a repeat failed with `invalid_document_version`. 0.2.0 accepts all five. Four were regressions of the [tracking of dependent past values](outdated-member-in-past-value.md) or its successors.

| Cause | Fix | Test |
| --- | --- | --- |
| No repeat was recognized beside a top-level dotted key | A key that was absent at that version is ignored | `a_repeated_dotted_key_succeeds_below_a_filter_and_a_newer_flat_column` |
| No repeat was recognized in a merged interval | An object at its start is compared with the oldest candidate | `a_repeated_object_succeeds_at_the_start_of_merged_past_values` |
| A repeated deletion added an absent interval, whose start counted as a write after a merge | It adds none | `a_deletion_succeeds_repeatedly_below_a_filter_and_a_flat_row` |
| A late dotted key also made the older past values unknown | They stay | `a_repeated_object_succeeds_below_a_filter_and_swapped_price_lists` |

All five histories pass. In 16,000 shuffled price histories, 5,182 instead of 5,307 of 144,036 tasks are refused, late ones included.

**Inside a merged interval**, a repeat cannot be recognized. But no past value changes if the update turns each candidate into one of the candidates, and the next interval has another scalar at each of its keys (`keeps_merged_values`). The tests are `a_repeated_dotted_key_succeeds_within_merged_past_values` and the model `late_updates_within_merged_past_values_give_the_result_of_version_order`, which fails without the second condition.

**Open.** A repeat still fails if the value at its version is unknown or lies inside a merged interval that does not meet both conditions, and a newer filter needs a value that depends on it. The task changes nothing. Before that rule, the tester's model refused a repeat in 41 of about 23,000 histories, of which 10 passed before that tracking. Expected to fail: `a_repeated_dotted_key_succeeds_within_unknown_past_values`.

**Not built.** Recognizing every repeat needs a hash of each write in each stamp.

**Cost.** After a late dotted key, a field keeps up to three intervals instead of one. No format changes.

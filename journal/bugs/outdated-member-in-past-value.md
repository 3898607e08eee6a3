# A late filter reads a member that a late object has replaced

**Found by** a developer who read the code for past values, and repeated it on a node.

**How it showed.** A part has `price` at version 1, `price.gross` at 3 and a whole `price` at 5. Then `"price": {"net": 0}` arrives at 2, and a deletion by `price.net < 1` at 4. Both succeed, but the fields of version 1 remain. 0.2.0 does the same.

**Cause**, from reading the code. The past value at 3 is the whole object, with the `net` of version 1. The object at 5 has cleared the undo log, so the late write replays nothing, and `record_late_value` takes the value at 3 as independent of it.

**Fix.** An interval records whether dotted keys contributed to its value. A late write that changes the preceding value makes such intervals unknown, up to the next whole value. A filter that needs one fails its task, as it does while the undo log exists. The same rule covers a late dotted key, `POST` or deletion, and a late dotted key that stays beside a scalar until the next object. A filter's floor no longer counts a member as fixed since an update of its sibling.

**Not built.** Computing the new past values needs the keys of each write, and intervals with equal values could no longer be merged.

**Tests.** `a_late_filter_reads_a_late_object_below_a_dotted_key` has 24 histories, and accepts a refusal or the result of version order. The seeded model `price_updates_and_filters_give_the_result_of_version_order` adds recurring values and equality filters.

**Cost.** In 4,000 shuffled histories of nested writes and filters, 1,015 instead of 887 of about 33,700 tasks are refused. Of 3,000 histories that arrive in order and are then repeated, three newly fail, each at a write older than the last two values. One byte for each interval in the unreleased stamp format of cluster version 3.

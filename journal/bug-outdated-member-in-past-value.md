# A late filter reads a member that a late object has replaced

**Found by** a developer who read the code for past values, and repeated it on a node.

**How it showed.** A part has `price` at version 1, `price.gross` at 3 and a whole `price` at 5. Then `"price": {"net": 0}` arrives at 2, and a deletion by `price.net < 1` at 4. Both succeed, but the fields of version 1 remain. 0.2.0 does the same.

**Cause**, from reading the code. The past value at 3 is the whole object, with the `net` of version 1. The object at 5 has cleared the undo log, so the late write replays nothing, and `record_late_value` takes the value at 3 as independent of it.

**Open.** No fix was tried. An interval would have to record that a dotted key began it, and become unknown after a late write that changes its predecessor.

**Test.** `a_late_filter_reads_a_late_object_below_a_dotted_key` is expected to fail.

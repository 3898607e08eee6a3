# A repeated price list failed below a filter that never matched

**Found by** an independent model tester of `versionAttribute`.

**How it showed.** With `price.net` at versions 2 and 4 and a deletion by `price.net < 1` at 3, a repeat of version 2 failed with `invalid_document_version`. 0.2.0 accepts it.

**Cause.** A late write among dotted keys made the past values of their object unknown, even if it changed none of them.

**Fix.** If the object has a recorded value at exactly the version of the write, and the write leaves that value as it is, the past values stay (`version_order/repeats.rs`).

**Test.** `a_repeated_write_succeeds_below_a_filter_that_never_matched`.

**Limit.** The values still become unknown after a late dotted key that is no repeat, a repeat older than the last two values, a repeat beside a top-level dotted key of that name, or a repeat of a key without a column in an object of over 256 bytes. A newer filter that needs them then fails the task. [A later fix](repeat-refused-below-filter.md) covers some of these cases.

**Cost.** The effect on other writes was not measured. The same commit changes the stamp format of cluster version 3.

# A repeated row with dotted keys fails below a filter that never matched

**Found by.** An independent model tester of the version fixes.

**How it showed.** A feed created a part with the top-level key `price.net`. After a deletion by `price.net`
that did not match, and a newer object `price`, repeating that feed failed. 0.2.0 accepts the repeat.

**Cause.** An object that removed top-level dotted keys made all past values of its name unknown. The repeat
then could not rule out that the filter matches. Without a second attribute, no record of the old row remained.

**Fix.** The object keeps the last two states of the removed keys as its own past values
(`version_order/flat_fields.rs`). Filters read them, and a repeated `PUT` or `POST` leaves them valid.
Of 3,000 random histories of objects, dotted keys and filters, 44 instead of 98 now have a refused repeat.

**Limit.** The values are still unknown beyond 256 bytes, beyond 16 such objects in a row, if the object itself
precedes a stored write to its name, and after a late write that is no repeat. A filter that needs them fails the task.

**Tests.** `a_repeated_flat_row_succeeds_below_a_filter_and_a_newer_object` and
`a_late_filter_reads_a_flat_row_below_a_newer_object`.

**Cost.** Up to two past values for such an object, as for any other filterable field.

# A repeated row with dotted keys fails below a filter that never matched

**Found by.** An independent model tester of the version fixes.

**How it showed.** A feed created a part with the top-level key `price.net`. After a deletion by `price.net`
that did not match, and a newer object `price`, repeating that feed failed. 0.2.0 accepts the repeat.

**Open.** It takes a second filterable attribute in both rows. The cause is not traced, and no fix was tried.

**Test.** `a_repeated_flat_row_succeeds_below_a_filter_and_a_newer_object`, expected to fail.

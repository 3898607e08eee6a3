# Small retained payloads filled the disks

**Found by.** An independent model tester of storage.

**How it showed.** Beside one stopped follower, price changes with 2.5 MB of payloads filled 400 MiB
volumes. Writes did not resume when the follower returned.

**Cause.** The retention budget counted payload bytes, but each payload takes a block and an inode.
The journal moved its records to files down to the last free byte, so the log could not store the
entry that releases them.

**Fix.** The budget counts 4 KiB more for each payload. A member whose retained payloads exceed the
same share of its inodes reports a budget below the retained bytes, so the report keeps its format.
Payloads leave an eighth of the inodes, up to 16,384. A record stays in the journal while its file
would take the reserve. With a budget larger than the disk, writes were refused after 86,399 price
changes and resumed with the follower.

**Rejected.** Converting free inodes to bytes at 4 KiB each. On ext4 that would cut the budget for
large payloads to a sixteenth of the disk.

**Tests.** `retention_budget_counts_a_block_for_each_payload`,
`pins_hold_at_most_a_quarter_of_the_inodes`,
`journal_records_stay_while_their_files_would_take_the_reserve`.

**Cost.** A member that misses many small writes needs a snapshot sooner: 1 GiB of budget holds
about 260,000 price changes. Speed was not measured.

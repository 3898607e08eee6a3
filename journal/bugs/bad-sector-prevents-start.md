# A bad sector in the journal or in a store prevented every start

**Found by.** An independent model tester of storage.

**How it showed.** A follower with one unreadable sector in `payloads.journal`, `raft/log.redb` or
`tasks/state.redb` exited at each start.

**Cause.** Any read error failed the start, and only a failed checksum led to a repair. A running
node did not rewrite an unreadable store either.

**Fix.** The journal loads each slot by itself. An unreadable slot is not reused, and is read again
every 10 s. After an I/O error, a store looks for an unreadable page beside readable ones. A running
node then rewrites the file from memory. A starting node quarantines it once the same page has
failed for 20 s, and [only while its peers have a leader](read-error-discards-all-logs.md).
An unreadable `FORMAT_VERSION` counts as damaged.

A store without any readable page counted as a failure of the whole device, and was never replaced. It now
counts as a bad sector if a file at the top of the data directory is readable
(`wholly_unreadable_store_is_replaced`).

**Rejected.** Treating a read error as corruption at once. A short error on all nodes would then
discard every log, or every copy of a journal record.

**Tests.** `unreadable_journal_slot_prevents_no_start_and_is_loaded_once_it_is_readable`,
`node_with_a_bad_sector_in_a_store_starts_and_rejoins`,
`short_read_error_at_the_start_of_all_nodes_quarantines_no_store`,
`scrub_rewrites_stores_with_a_bad_sector`.

**Cost.** Such a start takes 20 s longer for each affected store.

# A read error of over 20 s at a start discarded intact logs

**Found by.** An independent model tester of the disk fixes.

**How it showed.** A majority started while one page of `raft/log.redb` was unreadable for 25 s. Each
node quarantined its intact log, and writes waited for `lockstep cluster recover`.

**Cause.** The [fix for bad sectors](bad-sector-prevents-start.md) took the error's duration as
proof that the file was lost, and did not ask whether another node could replace it.

**Fix.** A node quarantines an unreadable store only if a peer knows a leader, twice and three
election timeouts apart. Otherwise it keeps reading the file. It asks the addresses in its flags, and
any leader that has contacted it. A failed checksum in a file with an unreadable page counts as a bad
sector too. `cluster recover` reports the error instead of reading the store as empty.

**Rejected.** A longer timeout, which a longer outage would exceed as well.

**Tests.** `long_read_error_at_the_start_of_a_majority_quarantines_no_store`,
`founder_that_lists_no_peer_replaces_a_store_with_a_bad_sector`.

**Cost.** A start with a bad sector takes 2 s longer. Without a leader the node does not serve until
the error ends, or until an operator moves the file away.

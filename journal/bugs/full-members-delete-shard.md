# Members with full disks deleted a majority of their shard's copies

**Found by.** An independent model tester of shards.

**How it showed.** Two of three members had no space for a payload, and lagged while other shards went on.
Both deleted their index to make room for a snapshot. The loss of the third disk then lost every document.

**Cause.** The deletion assumed that a lagging node is a minority, which holds only with one shard. The
retention floor had counted the deleted checkpoints.

**Fix.** A node deletes a usable checkpoint only while a majority of its shard offers a *newer* one
(`snapshot/expendability.rs`). "A majority of the others has one" was rejected on paper: two members can
each count the other, and both delete. Requiring a newer one orders them without a lock or a new message.

The audit of the other places that discard state:

| Place | Result |
| --- | --- |
| A snapshot without a leader | Only voters kept their index. Now every node does |
| The repair of a node's own or fallback checkpoint | It could delete both, with no known source. Now it deletes nothing |
| A snapshot after 32 failed loads | It could delete an index with a transient I/O error. Now it follows the rule |
| A fork | [fork-empties-other-shards.md](fork-empties-other-shards.md) |
| A checkpoint beyond the finished batches | [recovered-shard-rejects-its-index.md](recovered-shard-rejects-its-index.md) |
| The erasure before a replay, a removal, a repair's removal | Unchanged. They need the whole log, or confirmed holders |
| The erasure of an idle spare | Unchanged. A spare is idle only after such a removal, or after a fork that lost its assignment |

**Tests.** `shard_copies::majority_with_full_disks_keeps_its_checkpoints`, and
`minority_with_a_full_disk_replaces_its_checkpoint` for the other direction. The simulator checks the rule at
every deletion (`checker/copies.rs`), and its runs with shards fill the disks of most members of a shard.
200 such seeds passed, but none deleted a usable checkpoint, so only the two scenarios exercise the invariant.

**Cost.** A member with a full disk waits for space while another of three members is down, unless it is
below the retention floor. A read replica waits for space while there is no leader.

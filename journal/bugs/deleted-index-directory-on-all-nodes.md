# Deleting the index directory on every node stopped searches

**Found by.** An independent model tester of the disk fixes.

**How it showed.** After `indexes/` was deleted on all running nodes, searches stopped. The earlier
release kept answering from its maps.

**Cause.** The [repair of deleted directories](deleted-directory.md) withdrew the state and asked
peers for files that only the maps still held.

**Fix.** The node first writes each mapped file and the checkpoint file again. The repair at the next
batch or scrub then finds them intact, and maps them.

**Rejected.** Serving the old maps for good. The scrub could not verify them.

**Tests.** `index_directory_that_no_peer_can_replace_is_written_again`.

**Cost.** The index takes twice its space until that repair. Files that do not fit come from a peer.
Not measured.

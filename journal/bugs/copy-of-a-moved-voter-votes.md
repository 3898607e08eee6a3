# The copy that a move left behind still voted

**Found by** an independent tester of consensus and membership, on real processes.

**Symptom.** A voter's data directory was copied to a new host. The service on the old host started
again and was refused. Later it elected a lagging voter: two finished tasks were lost, and a uid was reused.

**Cause.** A node without a leader took a member's address from any process with that id. The refusal
was only a message, and the marker on the old host still verified the old copy.

**Fix.** A node now tells its peers which address its own log records for it. If theirs is longer and
records another, it has missed its own move, and they do not dial it. That holds whether or not a
leader has refused it, unless the node [asked for the move itself](second-move-prevents-election.md).
The leader treats it as an old disk: it takes a new id. If the moved voter is
running, the copy also records that it is superseded, and never asks to join again.

**Rejected.** Giving the id back to the old address while the new host is down: the copy is verified,
but lacks what the new host has acknowledged.

**Tests.** `copy_that_a_move_left_behind_completes_no_quorum` and
`refused_copy_gives_up_its_id_and_never_evicts_the_moved_voter`.

**Cost.** Two optional fields in the messages of discovery and admission, and one in the log's header;
the previous release ignores them. A superseded host needs an empty data directory to return.

# A split counted a spare and its lost member as two

**Found by** an independent model tester of the operator's tools.

**How it showed.** A split during a repair left a shard with one running member, a lost one and its spare. When the repair ended the
shard had two members for good, beside an idle spare, so its next failure stopped its writes.

**Cause.** `find_member_blocker` counted names, although a spare shares its position with the member that it replaces.

**Fix.** Each half needs three positions. A split that would put a spare and its member in different halves waits for the end of the
repair, which could otherwise remove a member whose shard has no replacement. The state machine makes this check, so it applies from
cluster version 5 on.

**Test.** `split_counts_a_spare_and_its_lost_member_as_one` in `lockstep-tasks/tests/layout.rs`.

**Cost.** None outside the registration of a split.

# Growth to five voters passed a voter that had just stopped

**Found by** an independent tester of the consensus fixes.

**Symptom.** One of four voters was killed while a read replica restarted as a voter. In 6 of 33 attempts it
was promoted. Two old images then elected a leader with the killed voter, and a deletion was lost.

**Cause.** [The check](image-from-before-growth.md) compared each voter's log with an index that was 200 ms
old, and a dead voter counts as responsive for 250 ms. It could lack the entry in which the learner asks to vote.

**Fix.** Every voter must hold the newest membership entry.

**Test.** `growth_waits_for_a_voter_that_stopped_just_before_the_learner_asked_to_vote`.

**Cost.** The promotion waits until that entry has reached the slowest voter.

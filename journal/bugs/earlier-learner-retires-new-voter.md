# An earlier learner retired the new voter of its name

**Symptom.** In simulator seed 20718, one of 1,500, a wiped node became a voter again and 200 ms later logged that its
disk was an old image. It gave up its vote, two more disks were wiped, and no majority was left.

**Cause.** A committed learner marks the voter of the same name as replaced. Admission adds a learner and then removes
the earlier learners of its name, in two entries. The leader lost its term between them, so a node that had been wiped
twice had two learners. Once the second was promoted, the first marked it as replaced.

**Rule.** A learner is promoted only when its name has no other learner. The leader removes those first.

| Option | Result |
| --- | --- |
| One entry that adds and removes | It leaves the two learners that a leader of 0.3.0 may have logged |
| Wait for the probe that removes a superseded learner | It never removes one whose host is gone |
| Remove them before the promotion | Chosen: six lines, and one more entry only in this case |

**Wrong guess.** The log line suggested a false detection of a rollback in `consensus/`. The member count in the view, 7
with one replacement under way, showed the second learner.

**Test.** `voter_that_was_wiped_twice_keeps_its_last_id` kills the leader between the two entries. It failed in its first
seed without the fix. It replaces the test of the seed, whose schedule changes with every message.

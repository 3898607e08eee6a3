# Two old images and an unreachable voter lose tasks (open: no fix keeps every promise)

**Found by.** The simulator.

**How it shows.** Of five voters, A, B and C hold a task. B and C are restored from earlier images, and A
is unreachable. After 10 s B, C, D and E elect a leader that lacks the task.

**The promises in conflict.**

1. *Durability:* no acknowledged task is lost while the rolled-back disks are a minority.
2. *Progress:* after reboots, a majority plus one of the voters resumes writes after 10 s, with no operator.

**Proof that no protocol keeps both.** Take any protocol, and a moment t0 at which all five are level.
From t0 on, D and E receive no message from the others. Consider two executions.

| | X | Y |
| --- | --- | --- |
| t0 | B and C lose power | The disks of B and C are imaged, as a power loss would leave them |
| Until t1 | No write | A, B and C are a connected majority, so they must acknowledge a write W |
| t1 | A stops for good | A stops for good. B and C lose power, and are restored |
| t2 | B and C boot, and reach D and E | The same |

At t2, B and C have the same disks in both executions, and no memory. D and E have received the same
messages. Clocks and flags are equal, and A sends nothing. So the four have the same states and inputs,
and behave alike, or with the same distribution. In X no disk is faulty, and progress makes them
acknowledge a new write. They then do so in Y, under the uid of W and without it, although only two of
five disks were rolled back. That breaks durability. The argument does not depend on the timeout.

It fails only with state outside the disks that survives a reboot and is not restored with them, such
as a hardware counter or an external witness. The fault model has none. Inode numbers and change times
reveal a copy of the files, but not an image of the device.

**The choice.** Either promise can be kept by itself. With a `single_rollback_timeout` that never ends, the
simulator's runs with several rollbacks lose nothing. But then every power loss that one machine does not survive
stops writes until an operator runs `trust-disk`. The default keeps progress, and
[the promises](../../docs/promises.md#disks) state the limit on durability.

**Tests.** `two_old_images_are_no_quorum_while_the_intact_voter_stays_down` is Y, and is expected to fail.
`two_rebooted_voters_resume_with_two_lagging_ones_while_the_fifth_stays_down` is X.

**Later.** [unverified-quorum-timeout.md](../unverified-quorum-timeout.md) settles the open part.

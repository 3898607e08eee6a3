# Old disks of all voters of a former membership elect a leader (open: no fix keeps every promise)

**Found by** an independent tester of the consensus fixes.

**Symptom.** A cluster grew from two voters to five. Both of the first two were restored from images of that
time, and started while the others were unreachable. They elected a leader and reused a task uid.

**The promises in conflict.**

1. *Durability:* while the rolled-back disks are a minority of the voters, no acknowledged task is lost and no uid is reused.
2. *Progress:* after a power loss of all nodes, writes resume without an operator once every voter's machine runs.
3. *Membership:* voters can be added, and a dead one can be removed.

**Proof that no protocol keeps all three.** Let S be the voters at time t0. A node's behavior is a function of its disk,
its flags, its clocks, its random numbers and the messages that it receives.

| | X | Y |
| --- | --- | --- |
| t0 | All of S lose power | Each node of S is imaged as a power loss would leave it, or loses power and stays off |
| Until t1 | Nothing | By 3, the voters become a set T in which the imaged nodes are a minority. T acknowledges a write W |
| t1 | Nothing | The imaged nodes lose power and are restored. The nodes outside S become unreachable, and their messages are lost |
| t2 | S boots with its flags of t0, and gets a write V | The same |

From t2 on, each node of S has the same disk, flags and clocks in both executions, and no memory. By induction on the
events, it also receives the same messages, because only nodes of S and the client send any. So S behaves alike in both,
or with the same distribution. In X every voter runs on an intact disk, and by 2 it acknowledges V after a finite time.
Let the partition of Y outlast that time. S then acknowledges V in Y, under the first uid after t0 and without W.
Only a minority of T was rolled back, so this breaks 1.

Nothing that the membership change writes can help: it is either on a restored disk or outside S.

| Expected failure | S | Rolled back, of T |
| --- | --- | --- |
| `two_images_from_the_time_of_two_voters_elect_no_leader` | Two voters | 2 of 5 |
| `image_of_a_single_founder_with_its_old_flags_elects_no_leader` | One founder, whose image includes its flags | 1 of 3 |
| `removed_voter_elects_no_leader_with_images_of_the_other_founders` | Three founders, of which one stays off and is removed | 2 of 5 |

**The ways out.** Each gives up a promise or needs something that the fault model lacks.

| Change | Consequence |
| --- | --- |
| Wait for `trust-disk` after every reboot of all voters | Breaks 2, also for every single-node installation |
| Refuse a T in which the remaining nodes of some former S are a minority | Breaks 3: one voter could never grow to three, nor could hosts be replaced under new names |
| A counter or witness outside the disks | Needs hardware or a service that a cluster does not have |

The proof needs all of S. [The cases with a voter or a flag that knows better](image-from-before-growth.md) are fixed.

**Later.** [unverified-quorum-timeout.md](../unverified-quorum-timeout.md) settles the open part.

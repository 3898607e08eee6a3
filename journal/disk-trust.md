# Quorums that tolerate an old disk

## Problem

A disk that was restored from an image passes every checksum, and has forgotten votes and
acknowledgements. So has a Raft log in which one flipped bit selects redb's previous commit. The first
release had a starting node survey its peers, and trust its disk after 3 s. Directed tests lost
finished tasks with one old image among five voters, reused their uids, and later overwrote the only
correct copies while `cluster verify` reported success.

## Options

| Option | Verdict |
| --- | --- |
| The survey, with a timeout | Loses tasks whenever two voters are down |
| The survey, without a timeout | Still unsafe. A vote or an acknowledgement that the node sent before its rollback is counted after its survey. It also blocks after a power failure in which a minority lost its disks |
| A logged core of voters that excludes dead ones | Safe, but blocks 3 of the 10 bare majorities of five voters without any reboot, and needs four kinds of entry |
| **Weigh the replies of restarted voters in every quorum** | Chosen. A bare majority waits after a reboot, and no rule avoids that without refusing some other majority |

A marker outside the data directory spares a mere process restart that wait. A write counter in it was
wrong: a restored disk syncs until it reaches the counter. It holds the term and the last log id. An
unverified start removes it, because that process acknowledges entries that the marker never records.

## Making openraft count it

openraft counts plain majorities, so the transport withholds replies.

- A granted vote is held until the votes form a quorum. Pre-votes too, so that a waiting cluster
  raises no term.
- An acknowledgement passes at once if the leader and the follower are verified, because any majority
  of such replies is a quorum. That is the whole cost in normal operation. Any other is held until a
  quorum has the entry.
- Heartbeat replies pass, and a confirmation of leadership checks the rule by itself afterward.
  Holding them would stop the heartbeats, since openraft keeps one in flight.
- Answering with a lower match index instead of holding the reply was not built. openraft resends at
  most 8 entries from there while it probes, so a long tail would never reach the follower.

A held acknowledgement blocks the probe, while the follower counts only for entries proposed after the
leader heard from it. So the holder sends the later entries itself.

## What failed

The simulator found four liveness faults in the first 3,000 seeds, and no loss.

| Seeds | Cause | Fix |
| --- | --- | --- |
| 71, 80 | An old image brought back an id whose replacement was committed. The leader removed the dead replacement, and a candidate that did not know this removal to be committed ignored the id forever | Retirement is final. A node that finds its id retired takes a new one |
| 6, 578 | The holder sent later entries only from its own acknowledgement, which a retry had made older than what the follower held | It sends from the newest acknowledgement |
| 141, 277, 647 | The holder compared the stored vote with a committed one. openraft never stores a leader's own committed vote, so it gave up every time. The scenarios had passed only because their tails were shorter than one probe | It compares terms, and a scenario has a tail of 30 entries |
| 46 | A candidate won term 13 after it had asked for pre-votes in term 14. The record of those hid every acknowledgement in term 13 | Only appends update that record |
| 138, 173 | Not a fault: a shutdown that outlasted the healing ended in a reboot, beside a crashed node | Healing also cancels that reboot |

After these fixes, seeds 0 to 9,999 passed, with 8,635 rollbacks, 9,308 wipes and 78,072 elections.

On five real processes of one loaded machine, in one run: with two voters down, a write finished 2.0 s
after a third process restarted. After all were killed, one finished 12.5 s after four started without
their markers.

## Where the code differs from the first model

- **A node that is no voter in its own log still compares logs.** The model let it grant any vote,
  which a replacement needs. But a removed voter is such a node too, and would elect a log that lacks
  its own removal. Instead a wiped machine answers for its former id without voting, and changes no
  state. The model in `lockstep-sim` has this variant, and calls the production rule.
- **Voter changes always use a joint configuration.** openraft adds or removes one voter in a single
  step, which two of three new voters can commit while they are only half of the four old ones.
- **The only voter waits for the learners that ask to vote**, because its image may predate their
  promotion. Any unverified node also refrains from campaigning while a peer has applied more than its
  log holds. That second check is best effort: it covers images that predate a growth of the cluster.

| Model | States |
| --- | --- |
| 3 voters, 3 terms, 2 rollbacks and a reboot | 1,804,204 |
| 3 voters, a wipe and a rollback, with and without the retiring entry | 2,947,207 and 3,567,304 |
| 4 voters, 3 terms, a rollback | 620,704 |
| 5 voters, two rollbacks one after another, majority plus one | 89,728 |
| 5 voters, two rollbacks at once, strict quorum | 422,704 |
| 5 voters, two wipes and a rollback | 37,126,686 |

Omitting any of five clauses yields a counterexample. None is known for the sixth, which ignores a
machine that was wiped after the round began: two wipes without a rollback yield none, and the search
with a rollback was stopped unfinished.

## Forked histories

A log id is only a term and an index, so two histories can hold different entries under one id.

| Option | Verdict |
| --- | --- |
| A hash chain over the entries | Detects every fork, but the leader would need the hash at any index that a returning follower has applied, purged or not |
| **`trust-disk` skips a million terms, and the leader sends the first index of each recent term** | Chosen. It costs nothing after the first acknowledgement. A fork by a restored VM memory image can reuse a term; then only the digests reveal it |

## One fsync per append

The log used redb's two-phase commit, so that a corrupt last commit could not be dropped silently.
That is now an old image like any other, so the log commits in one phase: 0.45 ms against 0.54 ms at
the median in [log-store.md](log-store.md). The task store keeps two phases, because the log is purged
through its last commit. [A later fix](bugs/corrupt-log-drops-its-last-commit.md) added a second commit.

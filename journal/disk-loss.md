# Empty, old and corrupt disks

## Problem

Raft assumes that a node remembers its votes and its log. A node that forgets either and keeps its id
can vote twice in a term, or help to elect a leader that lacks an acknowledged task. Recovery must
need no operator and no change of flags.

## Empty or corrupt disk (I11)

| Option | Verdict |
| --- | --- |
| openraft's `allow_log_reversion` | Restores replication, and adds no safety |
| Keep the id and abstain until caught up | Stalls when every node restarts, and forgets promises |
| **A new id that joins as a learner** | Ordinary Raft: the old id is a dead member |

The id is a record in the log's file. Losing the log and losing the id are then one event, and no
crash can separate them.

At first the new id replaced the old one as soon as its log was current, because a dead id contributes
nothing and a full-scale index takes minutes to copy. It then counted as a voter without holding any
document. It now waits until it is fresh, and meanwhile its machine answers for the old id.

Corrupt files are renamed, not deleted, and a node that finds any remains of a cluster never confirms
that it is empty. Otherwise one flipped bit would turn a one-node cluster into a new, empty one.

## Formation (I10)

With `Raft::initialize`, only the founder has log entry 0. If it is wiped after the others have
adopted its cluster id, no node has a log and none may found another cluster. So the founder writes
entry 0 itself, and each peer copies it when it adopts the id.

A delayed reply from the founder's previous life could draw a peer into the old cluster after that
peer has confirmed to the wiped founder that it is empty. A peer therefore discards the replies to any
request that it sent before such a confirmation.

## Old disk

This section describes the first release. [disk-trust.md](disk-trust.md) says why it was replaced.

An old image passes every checksum, so each start asks the peers for their term and their last entry.

- **The term is raised on disk before Raft starts**, as a vote for an id that no node has. The first
  plan was to filter vote requests. That misses appends: the node could acknowledge entries of a
  deposed leader that it had already voted out.
- **The log floor only falls.** Peers under load are always a little ahead, so a floor that followed
  them upward would never be reached. Learners do not count, because they cannot be elected with
  their uncommitted entries.
- **The voters are taken from the longest log among the replies**, because the node's own membership
  is as old as its disk.
- **The follower detects its own rollback.** Each append carries the last entry that the follower has
  acknowledged in this term. A follower that lacks it takes a new id. Inferring a rollback on the
  leader from conflict replies would have to tell it apart from reordered replies.

**A bug that lost committed entries.** The survey first ended once the node and the silent voters
were no majority, which for four voters meant two replies. Simulator seed 10665 broke that: openraft
goes from four voters to three without a joint configuration, so two nodes committed entries, and one
of them was rolled back to the four-voter membership and asked the other two. We had assumed that
every change passes through a majority of the old set. The silent voters and the node must now be
fewer than half.

If too few peers answer within 3 s, the node trusts its disk. Otherwise one restart with two of five
nodes down would stop the cluster. The cost was measured as a write gap of 4.2 s when all five nodes
were killed and only three restarted.

**Two rolled-back nodes vouched for each other** (seed 4896, with a third node down). The first
response was to stop simulating that, as three failures among five nodes. But the documents promised
detection whenever three peers answer. A responder that is still below its own floor now counts as
possibly rolled back, up to the tolerated number. Three voters are unaffected. Of five, nodes that
restart together while one stays down now wait for the timeout.

The floor has no timeout while its peers answer. In simulator seed 11899 that cost 90 s without a
leader: one node was paused, and the node with the longest log reached only a node that had just
restarted.

| Option | Verdict |
| --- | --- |
| Vote after a timeout | The node sees exactly the same after a rollback that lost acknowledged tasks |
| Prove by counting holders that the tail is uncommitted | The node, the peer and the paused node may have been a majority |
| **Copy the longer log, with Raft stopped** | Safe by Raft's own voting rule: a log with a higher last id holds all that can be committed |

The first version measured its four election timeouts from the start of the process, so a node that
had waited for its survey copied at once and raced an ordinary election. In runs with frequent
rollbacks that made about one copy a run, which tested the copy well. It now waits from Raft's start.

## Full disk

Freeing space takes log entries and a sync of the task store. Each node keeps a 16 MiB file that it
deletes at the first `ENOSPC`, and payloads and indexes stop before the disk is full. If a store
still cannot be written, the node keeps its id, retries, and neither leads nor campaigns.

Because the log outlasts the payload store, a leader can have a Raft majority and no payload majority.
In simulator seed 11216 a full leader reached only two of four healthy followers, and no write
succeeded for 90 s. The first fix handed over after 8 s of failed payload writes. Its test then showed
the wider problem: with or without a full disk, the two cut-off followers served no write. A leader
now hands over to any voter that reaches more voters than it does.

## Addresses

Members dial the address in the log. Rereading the code showed that a cluster whose nodes all moved,
or a single node on a new port, could then never change that log. Dialing by `--peers` instead would
break the replacement of one host. Now a node without a leader learns addresses from its peers' own
descriptions, by id. With a leader it does not, so a second copy of a running node is still refused.

That change introduced a hang, found by starting a node on a new port while another joined. After a
membership entry the leader waited for its view to equal the log's records, which it never did while
the view held a newer address. It now compares only ids.

## A failed transfer deleted the files of an unreadable checkpoint

A node that cannot read its checkpoint file tries a peer's every 30 s. The engine took any unconfirmed
checkpoint as proof that it knew the stored one's files, but a failed commit also leaves one. So the
second attempt deleted intact files. A fault test found it only on a loaded machine, where it ran long
enough for two attempts. The engine now records whether the last load could read the checkpoint.

## A restarted node deleted damaged files that it could not rebuild

With no peer in reach, a node deletes a corrupt index if the whole log is retained. Just after a restart
its task state lacked the entry that had released the first payloads, so it took them for present. It
now waits until it has applied its whole log.

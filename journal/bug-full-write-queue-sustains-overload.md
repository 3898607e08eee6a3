# A full write queue sustains an overload on a starved host (open)

**Found by** the fault tests at 384d22d: seven timed out at a load average of 235 on 32 cores.

**How it showed.** The write queue was full (1,024) and leaders changed repeatedly. In four histories,
acknowledgements fell to about one a second or fewer, while the workload kept sending 20 writes a second.

**Reproduction.** Three nodes of a release build share one core. Clients send 20 writes a second and a burst of 2,000
to one index: 92% updates of 20 ids, 7% settings changes, 1% feeds of 4,000 documents. Each retries with its key after
0.5 s. The leader is paused three times in the first 17 s. Other work kept the machine's load average at 70 to 155.

| Build | Unacknowledged writes after about 48 s, in each run |
| --- | --- |
| 60ca6d0 (release) | 839 / 1,572 |
| 50e066a (before the three commits) | 115 / 1,301 / 2,096 |
| cdbd024 (9eeda71 and 62fb33d) | 1,648 / 816 / 1,325 |
| 384d22d (all three) | 568 / 2,198 / 1,699 / 2,598 |

In one 90 s run of each of the last three builds, the backlog was larger at the end than after the last pause. The
nodes themselves saturated the core, and two of the three runs had no further election. On three cores, 384d22d
drained the backlog 6 s after the last pause. With a burst of 1,000 on one core, those three builds drained it alike.

**Not the cause.** cfd3a75 (`MoveWrite`), 9eeda71 (stall detection) and 62fb33d (stored confirmations): 50e066a
collapses without them. In the 90 s runs, 384d22d logged 3.2 entries for each task, and 50e066a 5.3.

**Likely cause, from the code.** The cost of waiting grows with the backlog: each queued write polls the leader eight
times in a lease period, each scheduling pass visits every write, and a retry is staged and sent to the leader
before it gets 429. Once throughput is below the arrival rate, the queue stays full.

**Not determined.** The runs vary too much to exclude a moderate loss of capacity. After 60 s of competing busy loops,
50e066a drained its backlog in 26 s and the two later builds did not, but theirs were a third larger (one run each).
The release's backlog shrank in both of its runs, so a regression between it and 50e066a is possible.

**Fix and test.** None attempted. Repeat the comparison on an idle machine first. Candidates: one poll for all of a
node's queued writes, and refusing a write before its upload while the queue is full.

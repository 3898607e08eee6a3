# Webhooks, the task stream and PostgreSQL

## Problem

Other systems must learn of each finished task, also across a leader change. A receiver that hangs must delay nothing.

## Options

They were compared by reasoning. Only the chosen ones were built.

| Question | Chosen | Rejected |
| --- | --- | --- |
| What waits for a receiver | A position in the task history, which is replicated and bounded already | A queue for each receiver, which grows while it is down and is lost with the leader |
| The position | One log entry a second for all webhooks, so a new leader repeats about a second | An entry for each delivery, which adds a commit to each small write |
| Headers and URL | Encrypted under the master key | Clear text, which backups and the log would keep |
| The address rule | In the resolver of each connection, and for each redirect | At registration, after which a name can resolve to another address |
| A stream | Three positions in the history: enqueued, started and finished | A broadcast channel, which drops events or buffers them for a slow reader |
| Rows from PostgreSQL | Decoded from `pgoutput`, with the commit's LSN as `version` | Reading each changed row again, whose content can be newer than that LSN |

## Measurements

One node with an optimized build, on a machine with about seven times as many runnable threads as cores, so the latencies are mostly
scheduling. One client wrote a document and waited until it was searchable, 500 times. The ranges are over three alternating runs.

| Listener on loopback | Server CPU time per task | Searchable, median | Received, median |
| --- | --- | --- | --- |
| None | 6.1-6.6 ms | 17-23 ms | |
| A webhook | 6.3-6.9 ms | 17-23 ms | 28-42 ms |
| A webhook that never answers | 6.5-6.8 ms | 20-22 ms | |
| A task stream | 7.6-8.1 ms | 26-28 ms | 34-38 ms |

A stream sends three events for each task, and costs 15-30% more CPU time for tasks this small. It also added about 7 ms to the writer's
latency. Its reader shared the client's Python process, which may explain part of that.

`deploy/follow-postgresql` ran once on that machine, with rows of about 400 bytes:

| Step | Until searchable |
| --- | --- |
| The first load of 200,000 rows | 14 s |
| One transaction that updates 50,000 rows | 2.6-4.3 s |
| One row, 40 times | 28 ms in the median, and at most 61 ms |

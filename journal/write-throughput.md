# Ten thousand small tasks a second

## Problem

A stock feed needs 10,000 ten-row tasks a second on five nodes, and an acknowledgement in three round trips.
Five nodes refused a tenth of 3,000 a second on a busy machine.

**The target rate was not run.** The machine had a load average of 35 to 160 on 32 cores, so a node got a fraction
of a core, and wall times say little. The figures are CPU times for one acknowledged task, which that load also
inflates. An open-loop or closed-loop C client sent ten random prices of 100,000 documents to all five nodes.

## Roofline

| Cost of one write | Before | Now, under load |
| --- | --- | --- |
| Round trips through a follower: position, confirmation beside the payload, log, answer | 3 | 3 |
| Messages at the leader for the attempts, if 4 of 5 writes come through followers | 3.2 | 3.2 |
| Messages at the leader for the payload | 8 | 8 for each pass |
| Messages for the log | 8 to 16 for each pass | The same, with passes 1 ms or more apart |
| fsyncs in sequence | 2, shared by concurrent writes | 2 |
| Files | One, beyond about 50,000 retained payloads | None up to about 400,000 |
| Decodings of the log entry on the leader | 5 | 0 |

10,000 a second leave 100 µs for each serial stage, and 200 µs for the two threads of the cluster's runtime.
The bytes are no limit: 300 of payload and about 600 of log entry make 9 MB/s for each follower.

| Stage, µs for each task in a closed loop | Before | Now | Budget |
| --- | --- | --- | --- |
| The leader's runtime | 399-635 | 196-234 | 200 |
| Of that, the serial session | Not measured | About 65 | 100 |
| The serial applier, from a profile | About 170 | About 80 | 100 |
| The leader's process | 728-1,170 | 372-417 | |
| A follower's process | 389-697 | 236-282 | |

Three alternating runs of 900 clients acknowledged 316, 742 and 1,162 a second before, and 1,650, 1,647 and 1,870 now.
So the applier is within the budget on this machine and the leader's runtime is at it, with no slack for a p99 of 100 ms.

## Changes

| Change | Gain |
| --- | --- |
| With 12 or more pending writes, passes are 1 ms apart, and the payloads of a pass form one message | At 2,000 a second, the leader's runtime fell from 390 to 256 µs, and a follower's from 136 to 120. That includes the next two rows, whose own gains were not measured |
| The last 1,024 log entries stay decoded; one check of free space and no timer task for each journal record | |
| A write in doubt reads its ids at once if its index has a primary key and no index change is unapplied | It waited for the applier, and all later writes to its index with it |
| The journal grows to eight times its size | By calculation: payloads live 6 s, and 60,000 do not fit in 16 MiB |
| [A window of unapplied tasks](write-overload.md#a-window-in-time) replaces two limits of 128 | By calculation: 128 tasks in a pipeline of 20 ms are 6,400 a second |
| Consecutive small tasks of a batch share one layer of the column overlay | A follower's process fell from 311-321 to 236-256 µs |
| Boxed entries in the leader's maps, and no lookup of versions in an index without any | None that the noise would show |

Median acknowledgements through a follower, in simulated time with up to 1 ms of jitter for each message:

| Round trip | 30 ms | 80 ms | 200 ms |
| --- | --- | --- | --- |
| Acknowledgement | 105-110 ms | 260 ms | 620-625 ms |

[The new order of writes](leader-time.md) had already removed the listing that made it 6.5 round trips in 0.3.0. With
more jitter, 200 ms gave 730 ms: the leader's lease of 250 ms expires between two of openraft's serial heartbeats, and an
append waits for the next reply.

## Wrong guesses

- **A batch amortizes the applier.** A task cost the same in a batch of 200, because each built and merged its own layer.
- **Nothing reads an overlay within a run.** A merge that is planned in the run pins its inputs, and would have built
  columns without the last patches. An assertion in the accessor found that in the tests of equivalence, and stays in
  release builds.
- **The second attempt's size matters.** Decoding all requests is 6% of the leader's runtime, so a compact confirmation
  was not built.

## Not built

| Option | Reason |
| --- | --- |
| One message for the attempts of many writes | Calls are about a third of the leader's runtime, so this is the next step. Their answers come at different times, and one that is cut short loses the difference between 503 and 500 |
| Deferring the documents' patches too | A task would have to end the run whenever it shares an id with an earlier one, which busy parts do |
| Runs in the batches of a sharded cluster | They take another path through the engine |
| Packing retained payloads into shared files | While a member is down, payloads older than 10 s still move to files, one at a time. At thousands a second the journal fills, and each write then takes a file |

## Cost

About 550 lines without tests, and one kind of message at cluster version 4. A write beside 11 others waits up to
three more milliseconds. A restart during a burst reads a journal of up to 128 MiB.

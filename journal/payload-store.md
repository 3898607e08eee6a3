# Payload store

## Problem

A task is proposed only after a majority has fsynced its payload (I6). Payloads range from a few
kilobytes (97% of tasks, 25 ms acknowledgement target) to 300 MB. Between two test hosts, one TCP
stream carries 60 MB/s, a node's link 107 MB/s, and a disk writes 220 MB/s.

## Who sends a large payload

Roofline for 300 MB on five nodes, limited by the busiest link:

| Option | Bytes out of the busiest node | Time |
| --- | --- | --- |
| Receiving node to leader, leader to three others (the first design) | 900 MB | 8.4 s |
| Receiving node to all four | 1,200 MB | 11.2 s |
| Chain | 300 MB | 2.8 s |

A client on one stream needs 5 s, so only a chain finishes when the upload does.

A fixed push chain needs failure detection and repair, and one slow member slows every member
behind it. A chain that the origin reorders every 250 ms by progress was designed and dropped: on
uniformly slow links every reordering cancels chunks in flight, and nothing completes. The chosen
chain is pulled. Each member asks the origin where to read each chunk and is sent to the last member
that asked. A dead member never asks and a slow one asks last, so neither needs detecting. A relay
that takes longer than 200 ms plus three origin reads is bypassed. The download loop also serves
repair. The cost is one more round trip a chunk, hidden by six 256 KiB chunks in flight; the
bandwidth-delay product is 214 KB.

`cargo run --release -p lockstep-payload --example benchmark -- 107` runs five stores in one
process with TLS, each limited to 107 MB/s, and writes a 3 KB payload every 5 ms during the large
one. All five shared three cores and one virtual ext4 disk without a journal, on a shared machine.
The first three rows were run alternately, the last afterward with other work starting.

| Variant | 300 MB on a majority, each run | Slowest small payload meanwhile |
| --- | --- | --- |
| Fan-out from the origin | 11.3, 11.3, 11.2 s | 53, 16, 16 ms |
| Chain that relays from the file, one fsync at the end | 7.4, 6.1, 3.3 s | 249, 181, 288 ms |
| The same with writeback of 1 MiB at a time | 10.1, 6.4, 5.8 s | 26, 25, 18 ms |
| The same, relaying from memory (current) | 4.8, 3.4, 3.9, 4.3, 3.4 s | 33, 56, 36, 36, 22 ms |

Paced writeback by itself cuts the worst stall of a small payload tenfold. The writer never waits for
it, so a slow disk on the origin delays neither the client nor the members, which read from the page
cache.

Wrong guess: the chain's spread of 3 to 10.6 s was first blamed on the busy machine, and appends were
batched to save thread handoffs. The spread remained on a quiet machine. The members' order can
differ from chunk to chunk, and a member relayed a chunk only after appending all earlier ones, so
the chain could degenerate to one chunk in flight, exactly the rate of fan-out. Members now relay a
chunk as soon as they receive it.

Past its first 8 MiB, a payload is hashed, written and read at background priority, so that it yields
to searches. The effect of that change was not measured.

## When a payload gets its id

The first design had the leader issue an id before the first byte. An id is fenced by its term, so
a leader change at byte 299,000,000 meant sending everything again, and an id stayed open for as
long as a client cared to stall, with the origin's crash needing a timeout to close it.

Now a body is staged under a random name, with no leader involved. The leader issues the id at the
end, and each member hard-links its staged file. A retry under a new leader costs one round trip,
and an id is open only inside one function on the leader. Staged files may be deleted by timeout
because the log never names them; payloads are still deleted only by the log's rule (I7). The data
directory must support hard links.

## Small payloads

Up to 128 KiB travel inside the store request: one round trip. The leader's disk is one vote among
five, so a slow leader disk does not set the latency, and the applier reads the bytes from memory
while the write is in progress.

| Layout | Syncs | Verdict |
| --- | --- | --- |
| Temporary file, fsync, rename, fsync the directory | Two journal commits | Not built |
| Final name, fsync, fsync the directory | One journal commit on ext4 | Chosen above 16 KiB, and when no slot is free |
| The same with the two syncs overlapped on two threads | The same | Built and removed: p50 1.6, 4.0 and 3.5 ms against 3.8, 2.6 and 1.8 ms, so no gain on this disk |
| Shared append-only file | One, shared by concurrent writes | Not built: needs an index, recovery and compaction, for 7 to 67 tasks a second |
| Preallocated file of 16 KiB slots | One, with no metadata | Chosen up to 16 KiB. A payload that outlives 10 s moves to a file, so there is no compaction. [failover.md](failover.md) has the measurements |

The cost of writing under the final name is that a crash can leave a torn file under a valid name. A file that
is found at startup therefore does not count as held until it has been hashed and fsynced.

## Bugs

- Staged files were never deleted on some members (simulator seeds 123, 1518 and 2234). A restarted
  origin that was asked to store its own lost upload joined it as a member, asked itself for chunks,
  and then told every other member that the next chunk had not arrived yet. Only the process that
  received the body now answers as the origin.
- Growing appends kept up to 1.5 MiB in memory while a client paused. A fault test that pauses halfway
  then sometimes never saw a third of the body staged. Buffered bytes are now written after 50 ms.

## Many members, and long round trips

A 150 MB task took 4.8 s on 5 replicas, 37 s on 100, and 13.8 s between regions. A transfer had six
chunks in flight, and a chunk is in flight for as long as it takes to pass the chain ahead of the
member, or for two round trips. The origin also sent the first six chunks to every member itself.

`tests/distribution.rs` models 107 MB/s links and a client that sends 150 MB in 2.5 s, on a paused
clock. It models no CPU time. Seconds until every healthy member has the payload:

| Variant | 5 members | 30 | 100 | 5, round trip of 50 ms | 30, one non-voter at 1/40 of the rate |
| --- | --- | --- | --- | --- | --- |
| One chain, window of 6 | 2.54 | 2.64 | 3.84 | 10.01 | 2.63 |
| Non-voters in a binary tree below the first voter that asks; the window grows with depth and round trip | 2.53 | 2.86 | 2.79 | 2.69 | 3.93 |
| The same with relay timeouts that grow by a quarter for each level, not by a whole | 2.54 | 2.87 | 2.83 | 2.68 | 3.06 |
| The tree below the last voter (now only for short uploads) | 2.54 | 2.58 | 2.60 | 2.69 | 3.11 |

The first tree was slower than the chain at 30 members, because the head of the voters' chain sent two
copies. The tree remains worse than the chain when a slow member is an inner node for the first chunks.

The example `benchmark`, with real sockets and TLS in one process, confirms the window: 100 MB at a round
trip of 50 ms took 8.2 s, and 2.0 s afterward. At 30 and 100 members it favored the chain over the first
tree (2.2 against 2.4 s, and 3.6 s against no completion in a minute). The machine had four times as
many runnable threads as cores, so relays missed their timeouts.

Small payloads went from the leader to every member. Now the leader sends them to the voters, which
share the non-voters. A member that lacks one probes the voters first, not every member.

## Uploads at the link's rate, and slow hosts

Separate hosts showed two faults that the model above lacked, because its client used 56% of a link and its slow
member was slow from the start. With links of 220-445 MB/s, an index of 8 partitions loaded at 120 MB/s. And one host
with 20-55% steal held five replicas at 25-38 MB/s. The model reproduces both. Seconds until every healthy member has
150 MB, with a limit of 1.40 s; a slow member has an eighth of the rate, shared by both directions, from 100 ms on:

| Variant | 5 members | 8 | 29 | 5, one slow | 5, two slow | 29, four slow |
| --- | --- | --- | --- | --- | --- | --- |
| Voters in the order in which they ask, non-voters in a tree | 1.50 | 2.87 | 2.86 | 22.0 | 16.3 | 3.7 |
| The earlier reader with the fewest unsent chunks, with a penalty for lag | 3.41 | 2.91 | 3.21 | 1.99 | 3.31 | 3.5 |
| A chain in the order of asking. A slow member relays nothing, and waits for the others to ask | 1.50 | 2.78 | 2.83 | 1.53 | 3.30 | 19.2 |
| An explicit chain. A member with a backlog and a low rate moves to its end | 1.49 | 1.51 | 1.60 | 4.47 | 10.8 | 18.1 |
| The same, with a grace period after a change of relay, and ordered by the count of slow samples | 1.49 | 1.51 | 1.60 | 1.69 | 3.30 | 4.9 |
| The same, and moved members skip slow relays | 1.48 | 1.50 | 1.59 | 1.78 | 2.3 | 3.3-4.0 |
| The same, but the head moves by one position, and timeouts follow the last read (current) | 1.49 | 1.50 | 1.59 | 2.08 | 2.27 | 4.7 |
| Its next uploads, which the slow members join at the end | | | | | 1.47 | 2.4-2.5 |

Wrong guesses:

- **"A slow member asks last."** Those behind it get each chunk after it, and so ask later still. The order never changes.
- **"The least loaded relay balances the links."** A count of unsent chunks is bounded by the readers' windows, so it is
  the same on a saturated link and on an idle one with a slow reader. Every penalty that passed a slow relay also drew
  healthy members to the first one.
- **"Whoever has a backlog and a low rate is slow."** So is its successor, until its reads from the old relay have ended.
  Without a grace period the whole chain rotated, one member in each sample.
- **"The client's rate is the standard."** A client can be faster than every link. It counts only for the head of the chain.
- **"A head that lags behind the origin is slow."** On hosts, an origin with 39-46% steal and four uploads sent 1.75-1.9
  copies, and the load was only 8-10% faster than with the tree. Both voters had been moved to the end, and reads that timed
  out went to the origin. The model gives 1.94 copies for six uploads, and with the current rules 1.09. Those have not run on hosts.

A chain costs a hop for each member: with 100 members and the slower client it takes 2.91 s, and the tree 2.69 s. An upload
below 1 MiB for each non-voter therefore keeps the tree. Several slow members in a long chain are found one after the other,
each after its successor has drained a window of 5 MiB from it. Cancelling those reads would shorten that, and is not built.

## Reusing files

Deleting a large file on a disk that is mounted with `discard` put 4.5% of searches over 20 ms for 15 s.
The file of an applied payload therefore moves to `payloads.spare/`, and the next upload of a similar
declared size overwrites it. A file is reused only if no map, link or writer refers to it, because a
prepared task reads its payload through a map. Orphans are freed at once. The gain on such a disk is
not measured.

A payload was still freed whenever its deletion came before the end of its staged copy, which links the
same file for 3-6 s. On hosts that happened to three of ten copies. The deletion now waits.

## Thousands of tasks a second

512 clients sent one-row writes to five hosts. A payload lives for about 6 s, so the journal's 1,024 slots
held 170 a second, and every other one took a file, two fsyncs and a deletion on every node: 2.5 cores, at
3,200-3,500 tasks/s. On hosts with slower disks, followers fell 25 s behind and stayed there, because the
applier waited for the local write of each payload of a finished batch.

| Option | Verdict |
| --- | --- |
| More slots | 18,000 of them are 290 MB, which a start reads |
| A ring of records without slots | Needs compaction for the one record that a pin retains |
| **One fsync for all waiting payloads, packed into shared slots** | Chosen. Past 256 used slots, writes are spaced by up to 15 ms so that slots fill |

The same hosts then registered 6,000 tasks/s without a payload file or a lagging follower. That run also
had two smaller changes, whose own gain was not measured: the table of file locks is no longer scanned for
each lock (4% of the leader's executor), and the leader spaces its passes over more than 64 writes.

Beside an initial load, which delays checkpoints, the same burst left 450,000-650,000 small files. They were
deleted one at a time in id order, minutes late, and 8-10 GB of large payloads waited behind them. So did the
journal's records, which sent every new payload to a file. A round now deletes all such records and the 4,096
largest files, eight at a time. That change was not measured on hosts.

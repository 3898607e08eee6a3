# Reads across shards

**Problem.** Any node must answer any read, at one task uid (P3), and say whether that is fresh (P5), although the documents
are on nodes that publish each batch a little earlier or later.

## One mechanism

The research design had two: forward the HTTP request if one foreign shard has everything, and fan out otherwise.

| Option | Result |
| --- | --- |
| Forward whole requests, and fan out only the others | Two paths. The target authorizes the request again, and may lack a new key or place the index elsewhere |
| The receiving node always coordinates | Chosen. A read of one foreign shard is one call that returns the final bytes. A member needs no lease and no keys |

A node without a lease forwards the whole read to any lease holder, as before, and that node coordinates.

## A member that lacks the version

Voters hear of a decision before learners do, so after every batch the receiving node can be ahead of a whole shard.

| Option | Result |
| --- | --- |
| The member waits for the batch | Every read in that interval waits: milliseconds locally, and the pacing of a large cluster's appends |
| The receiver returns to an older version, and checks its own lease again | Not shown to be safe. Its lease proves only its newest version fresh, because it may have reported that one to the leader |
| The member offers its newest version, with the freshness that its own lease gives it | Chosen. That lease is checked after the read arrived, so it proves P5 for all shards at that version |

The member waits 2 ms before it offers, because a restart costs every shard its work. A stale offer is taken only if no
member has a fresh one within 500 ms, or if the receiver is stale itself. The restart parses the request again, since a
key's rights depend on the settings of the version.

## Details that mattered

- **Hedge budgets and avoided members are per shard.** So was the turn order of the first version: with one shared counter, a fan-out
  over three shards of three members picked the same member of each shard every time.
- **No permit during a call.** Two nodes that hold all their permits while they wait for each other would deadlock.
- **A work budget for each call**, also for the receiver's own part, so that a refusal does not depend on the node.
- **`indexSize` stays local.** Segment sizes depend on each node's merges, and a fan-out would make `/stats` fail with a shard.

## The cost of a fan-out

The target is 12,000 searches a second at p99 30 ms, on 8 partitions of 3 members with 8 cores each. That leaves 16 ms of CPU
for a search. Each node receives 500 searches a second, and answers 4,000 calls.

The first version ran on 24 hosts with 200 million documents, a round trip of 2 ms, and 10-50% steal time on some of them.

| For each search | Measured | Limit, and how it is counted |
| --- | --- | --- |
| Rounds | 1.14 in process | 1 |
| Calls to other nodes | 7.4, and 0.3-0.8 hedges | 7 |
| Messages | Two for each call | 14 divided by the length of a batch |
| Bytes sent | 38 KB, of which replies are about 20 | Twice the response, and 8 times its facets |
| CPU of the search threads | 5.5 ms | 8 times the 0.65 ms of a partition |
| CPU of the cluster threads; of the network's tunnel | 1.1; 1.9 ms | In proportion to the messages |
| Latency, p50; p99 | 18-25; 80-160 ms | Two round trips and one partition's search: 5 ms |

**Wrong guess: the partitions repeat work that the receiver could do once.** A profile of `time_shards` (2 million documents,
8 partitions, 207 µs in each) has 5% in building the query's alternatives, which is all that could be shared. Dictionary lookups take 21%,
ranking and filters 33%, rendering 12%, and encoding 3%. At 25 million documents, the shared part would be 1.5%. So the plan is still
made on each partition, and the ratios of [partial-searches.md](partial-searches.md) stand: a search is sublinear in its documents.

Three things were wrong instead.

| Finding | Cause | Change |
| --- | --- | --- |
| A third of the CPU went to messages | A task, two messages and about six wakeups for each call. Four connections to each member, each with keepalives and its own acknowledgements | One task for a round, one connection, and batches |
| One silent host kept p99 at 280 ms for as long as it was silent | Members took turns, and every call over 10 ms was hedged, so slow hosts had spent the credit | Choice by latency and open calls, backoff, free hedges for a member that is down, and a reserve for late calls |
| The loss of a zone took p50 to 1.4 s, also for 30 s after its return | One shard saturated, and the others kept working for searches that it then refused | A call's queue time is bounded, and the receiver limits its open calls |

**Batches need a delay.** A receiver sends 500 calls a second to a shard, so two are rarely ready together. A batch that opens with its first call
and waits 2 ms has about 2.2. A round waits only while its shards have two open calls each, so a sequential client never does.

On eight local nodes with one receiver at 500 searches a second, one run each, under a load average above 100 that made latency meaningless:

| For each search | Data segments, with background traffic | CPU of search threads; cluster threads |
| --- | --- | --- |
| First version | 12.0 | 3.7; 1.7 ms |
| One task and one connection, no batches | 11.0 | 3.2; 1.9 ms |
| Batches | 5.3 | 3.0; 1.5 ms |

A stalled receiver also batches, so those segments overstate the gain. The hosts are the better evidence. With 60 million documents, three
alternating runs compared the first version with 68feaf42, which has batches and the choice by latency:

| | First version | 68feaf42 | The same without batches |
| --- | --- | --- | --- |
| Answered of 30,000 a second | 27,100-28,300 | 29,100-30,000 | |
| p50; p99 of the median second at that rate | 70-592; 280-895 ms | 32-43; 97-169 ms | 54-67; 190-200 ms |
| Hedges; tunnel CPU for each search at that rate | 0.86; 1.0 ms | 0.1-0.2; 0.52-0.64 ms | |
| p50; p99 at 12,000 a second | 14-28; 42-92 ms | 14-20; 51-74 ms | 18-20; 68-74 ms |
| CPU for each search at that rate | 6.8-7.0 ms | 6.1 ms | |

At 16,000 a second, a silent host and a lost zone then cost nothing after the first second, and no search failed.

**What stands in the way.** At 12,000 a second a round took 10-14 ms, of which the members' queues were 0.1-0.2 and execution 0.33. The rest
is the slowest of seven transits between hosts with 10-20% steal time. Only 1-2% of the calls were hedged, because the delay was three times a
mean that the stalls had raised. It is now twice the median, from 4 ms on. Restarts at an older version were 0.1% of the reads.

The simulator's `shard_reads` scenario sends 2,000 reads to two shards. With one silent member, none was refused, and the slowest took 23-82 ms
over links of up to 15 ms. When the shard's two other members could answer at most 800, they answered 638-692, none took over 243 ms, and the
other shard did at most 4% more work than that. The scenario's first bound of 700 answers was a guess, and is now 600.

| Not built | Why |
| --- | --- |
| Sockets for shard calls on the search threads, without the two handovers | A search blocks its thread, so a round's calls would wait behind its own part |
| Choosing the member by a hash of the query, so that each caches a third | It conflicts with batches, and with avoiding slow hosts |
| Canceling the loser of a hedge | The message costs as much as a typical call |
| Overload inferred from latency alone | An expensive search, a distant member and a page fault look the same. Only a member's queue time tells them apart |

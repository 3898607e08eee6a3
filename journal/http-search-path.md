# The search path over HTTP

## Problem

A search takes a few hundred microseconds, so thread hops and system calls count. A search that takes
100 ms must not delay other connections, and an overloaded node must see its queue to refuse from it.

The roofline is one `epoll_wait`, one `recv` and one `writev` per request. `GET /health` makes those
calls and little else: 10-12 µs of CPU at saturation.

Method: one node pinned to two cores of a shared, busy VM; an open-loop client on loopback; CPU time
and context switches of the HTTP threads from `schedstat`; a search of an empty index, so that only
the HTTP path counts. Three alternating runs of each variant. The variants are in commit cdbfa75.

The next two sections describe the first design, on tokio's scheduler. [The sections after
them](#the-server-beside-the-engine) replace its scheduler and its rule for the short queue.

## Where a search runs

| Variant | CPU at saturation | CPU and switches at 2,000/s | p99 beside a 100 ms search |
| --- | --- | --- | --- |
| Handoff to another thread (`block_in_place`) | 95, 84, 87 µs | 111, 121, 221 µs; 2.7 | 6.0, 7.8, 3.6 ms |
| On the connection's worker, without the watchdog | 16, 21, 28 µs | 109, 78, 165 µs; 1.4 | 87, 79, 79 ms |
| On the connection's worker, without wake coalescing | 14, 22, 25 µs | 98, 120, 166 µs; 2.2 | 3.3, 2.4, 3.3 ms |
| **On the connection's worker, with both** | 16, 16, 19 µs | 73, 84, 108 µs; 1.4 | 1.6, 2.3, 4.0 ms |

At a low rate most of the cost is waking an idle core. With an API key the path takes 13-17 µs on one
core, and with a tenant token 17-25 µs, so tokens need no cache.

A thread per connection was not built: the kernel would preempt slow searches for free, but
thousands of browsers would mean thousands of threads.

**Spare workers are not enough.** tokio does not hand over the I/O driver when the worker that polled
it starts a long task, so the other workers sleep while requests arrive. A watchdog thread spawns an
empty task when a search is running and none has started for 2 ms. It takes 0.8% of a saturated core.

**hyper wakes its own task** for each request with a body. tokio treats that as a yield and unparks a
second worker. The sign was 3.4 context switches per request on a single connection. Polling again at
once removes 0.8 switches and 25-58 µs at 2,000/s, and changes nothing at saturation.

**Uploads** were first validated on the same workers, 128 KiB at a time with a yield in between. While
300 MB arrived in 1 s on a two-core node, search p99 went from 2.9-4.5 ms to 6.3-7.1 ms. That test misled, because
its searches used a third of the node. Validation takes 1.4 s of CPU per 300 MB, which overloads a
node whose searches need more than the other cores. After its first 2 MiB a payload is now validated
at background priority. At 2,400 searches/s, on cores that other processes also used, refusals during
an upload fell from 544, 224 and 797 a second to none, and the upload took 2.8-3.4 s either way. The
runs without an upload were as noisy (0-714 refusals a second), so this shows only the direction.

## Overload

A limit on waiting time, as in CoDel, was rejected: a closed-loop client always has a standing queue,
and would see errors at any concurrency. The limit is a count, which such a client stays below.

One core, 1.5 million documents, the reference mix at twice the capacity:

| Step | Latency of served searches, p50 | Note |
| --- | --- | --- |
| No limit for 250 ms after the queue was empty | 1,588 ms (at ten times the capacity) | The burst alone queued seconds of work |
| A burst may reach 4 times the limit | 62-91 ms | A full queue adds only latency |
| An eighth of the limit, until the queue is empty | 93-121 ms | Failed: a short queue empties within one time slice, which starts a new burst |
| An eighth of the limit, while over 20% are refused | 11-12 ms | Refusals take 2-3 ms |

The last rule had a stable bad state, which the test of the limit found: a client that sends small
bursts with pauses between them kept more than 20% refused for ever. An idle node now resets the rule.
A client that keeps a node saturated and retries at once still keeps the short queue, at full goodput.

While no permit is free, the spare worker sleeps 2 ms before it polls, instead of preempting a search
for each arrival. That went in together with the last rule; switches per served search fell from
1.1-1.4 to 0.9-1.0.

A wrong guess: goodput at twice the capacity first measured 68-104% of the peak, and refusals seemed
to cost 100 µs. A profile showed that they took about 6% of the CPU. The client had replayed the same
first queries for the peak, and new ones under overload. With random queries in both phases, goodput
was 90, 80, 97, 93 and 99% of the preceding peak, which itself drifted between 1,661 and 2,791 a second
on the shared machine. Served p50 was 8-11 ms and refusals took 1.5-2.4 ms. At half the capacity
directly afterward, nothing was refused. Where packets are expensive and the client retries each
refusal, it is worse: five two-core hosts kept 59% of their peak, before the last two changes.

## The server beside the engine

A server seemed to take 110 µs more per search than the engine in a loop.

Method: 1.5 million documents, authentication on, nodes pinned to the same two cores. A small C client
replays 400,000 generated searches and alternates between the nodes every 100-500 ms, because the same
binary took 211 and 298 µs per search a few seconds apart. Two copies of one binary then agree within
1.5%. That client checks only the status; `lockstep-bench` found no wrong answer in any run below. The
VM has no hardware counters, so cache and TLB misses were not measured directly.

**Half of the gap was measurement.** On the same index and cores, alternately, the engine took 209, 205
and 197 µs and a saturated server 294 (with cold caches), 263 and 257 µs. Idle cores add the rest: a
server that took 325 µs when saturated took 361 µs at 74% utilization and 488 µs at 25%.

**Roofline.** An epoll loop in C that answers each request with 7.5 kB takes 6.1-7.2 µs when saturated,
and 33-34 µs at 3,000 requests a second, where every request wakes a core and a client. The node makes
the same three system calls per search.

The final profile, at 6,000 searches a second with updates (281 µs each, 85% utilization, p99 13.4 ms):

| Part | Share | What remains |
| --- | --- | --- |
| Engine and its allocations | 77.7% | |
| TCP and system calls | 6.5% | On loopback this includes delivery to the client |
| Wakeups and context switches | 6.3% | In a saturated profile, 4 points were the interrupt that wakes the client |
| hyper, tokio, routing, authentication, metrics | 5.1% | Flat: no function reached 0.4% |
| Raft, payloads, indexing, merges | 3.6% | |
| Watchdog | 0.6% | |

The kernel's 36 µs are at the level of the echo server's. At most 6% is left in the HTTP layer.

| Option | Gain by itself |
| --- | --- |
| **One active worker per core**, with shared FIFO queues (`executor/`) | 4-6% of CPU at 70% utilization; at saturation 2-4% on two cores and 1-5% on four. p99 of 64 closed-loop connections on four cores: 5.8-6.7 ms instead of 11.9-13.1. At 91% utilization, one run: 6.7 instead of 13.4 ms |
| **A worker leaves a CPU that another is using** | See below. It costs 0-3% of CPU |
| **Uploads wait while searches are backlogged** | Failed searches beside a 100 MB task, at 6,000 a second: 0, 79 and 0 instead of 541, 504 and 0. The task took 6.7-8.2 s instead of 6.8-8.4 |
| tokio's scheduler with one permit per core | No CPU gain. Saturated p99 9.9 instead of 13.9 ms, but two slow searches block a two-core node |
| Fat LTO and one codegen unit | 1.6, 3.8 and 1.7%. Not adopted: the last step of the build takes over 4 minutes on one core |
| Huge pages for the executable's code | None: 1.0 and 1.7% slower. The index files and half of the heap already have them |
| A time slice of 0.5 ms for the workers | None: p99 69, 8.4 and 26 ms against 79, 6.4 and 12 |
| `panic = "abort"` | Not tried: a panic in a request or a batch must not end the process |

With one search in 1,000 taking up to 50 ms, p99 at 3,000 a second was 3.9-4.7 ms, and 3.8-4.5 ms on
tokio's scheduler.

**Linux left all workers on one core.** Beside two busy threads of niceness 10, a node with a full
queue used 1.1 of its 2 cores, under both schedulers, and p99 was 141-154 ms. The likely cause is that
load balancing backs off when most threads of a busy machine are pinned. Pinning the workers was
rejected, because nodes can share cores and new threads inherit the affinity. Searches above 10 ms at
4,500 a second, in two runs, the second with the short time slice in the last two rows:

| Scheduler | Above 10 ms |
| --- | --- |
| tokio | 0.9%, 26% |
| One worker per core | 5.1%, 6.6% |
| The same, leaving a shared CPU | 0.6%, 0.2% |

The first comparison, with shorter runs near saturation, showed no difference.

**A cost of fewer workers:** threads of niceness 10 get about 12% of a saturated node instead of 7%, and
cluster threads get more too. Beside a 100 MB task, 2,076, 2,326 and 243 searches failed instead of 1,261,
843 and 706, most of them during the upload, when a fifth of the CPU went to other threads. That led to
the pacing of uploads. A node that receives a payload from a peer is not paced by its own queue.

## Overload, second version

A refusal costs 13-26 µs, of which more than half is the kernel's, and a search about 250 µs. With one
refusal per search, goodput is therefore at most 90-95%. One retry of each refusal makes that three,
and 76-87%. Reaching 90% then needs refusals as cheap as the echo server's answers. On the hosts with a
tunnel, the loss in [full-scale.md](full-scale.md) corresponds to about 140 µs per refusal, so 90% is
out of reach there even without retries. Those hosts were not measured again.

Goodput as a share of the closed-loop peak, two cores, three runs each, interleaved with the peak:

| Load | Before | After | Median refusal, before and after |
| --- | --- | --- | --- |
| 1 x | 90, 90, 92% | 98, 93, 93% | 1.4-1.6 ms; 0.2 ms |
| 1.5 x | 95, 99, 95% | 102, 90, 95% | 1.4-1.5 ms; 0.2 ms |
| 2 x | 94, 98, 92% | 100, 85, 90% | 1.5-1.8 ms; 0.2 ms |
| 2 x, each refusal retried once | 89, 84, 83% | **79, 76, 77%** | 1.6-2.6 ms; 0.3-0.4 ms |
| 1,000 connections that retry without end | 22, 24, 22% | 98, 77, 90% | 7-12 ms; 102 ms |

At twice the capacity, served p99 fell from 52-55 ms to 8-10 ms. Nothing was refused at half the capacity
directly after the last row. **The row with one retry misses the target and is worse than before.** In part
searches became faster and refusals did not; the old spare worker also refused in larger batches.

| Option | Result |
| --- | --- |
| Delay each refusal beyond one per admission by 100 ms (24f77d8) | By itself, 6,251 instead of 2,593 searches a second under endless retries. With one retry it gained nothing, and most refusals took 100 ms |
| **Delay all refusals for 1 s once they exceed four per admission** | 10,000 instead of 16,500 refusals a second under endless retries, and one retry stays immediate |
| Reset the short queue only when the whole node is idle | A many-core node is never wholly idle, so it can refuse most of each burst while cores idle between bursts. Found by reading; the test `bursts_below_the_capacity_are_served_after_an_overload` covers it |
| **Refusals shrink the limit slowly, and an idle core doubles it** | No measurable change of goodput on two cores |

The collapse of one 8-core node at 1.3 times its capacity **was not reproduced** with 6 cores for node and
client: a four-core node kept its goodput at 1.35 times. The third row is one candidate. The other is
the driver, which needs 130-250 µs per search: when it was short of CPU, a four-core node served 8,100 a second with
a core idle, and searches failed with `every connection is in use`.

`lockstep-bench run` with updates, on two cores, in searches a second counted by the server. 1 x is 90% of
a closed-loop peak measured just before:

| Load | Goodput in three runs |
| --- | --- |
| 1 x | 6,657, 6,457, 5,837 |
| 1.5 x | 8,253, 6,078, 7,499 |
| 2 x | 6,260, 6,469, 7,865 |
| 2 x, each refusal retried once | 7,115, 5,321, 6,780 |

The Raft term never changed, and the p99 of small acknowledgements was 9-27 ms. **The delay has a cost
for a client that queues behind a fixed pool**, as this driver does. Once it stalls and sends its backlog at
once, that counts as a storm, the delayed refusals occupy its pool, and served searches wait up to 1 s in
the client until the overload ends. That happened in at least two of the six runs at 2 x.

A wrong guess, for the second time: goodput at 1 x first measured 87%, because the peak replayed queries
that the overload phases had already cached.

## Overload, third version

Method: one node on one core of a VM whose load average was 50-300, and a C client on another core. It
checks only the status. The figure is the node's CPU time per served search, with the binaries alternating
every second or so. The searches have two words, a filter and a facet on 20,000 documents, and take about
100 µs, half of the reference mix, so refusals weigh twice as much. Worse runs were up to twice the median.

**Deleting the retry storm detection failed its confirming measurement.** With 900 connections that retry
at once, goodput as a share of the closed-loop peak was:

| Rule | Four runs |
| --- | --- |
| ea02804: detect a storm, then delay every refusal for 1 s | 58, 45, 66, 53% |
| No delay (4ffe25d) | 2, 2, 3, 4% |
| **Each admission allows three refusals; a further one waits for that, up to 100 ms** | 35, 56, 44, 42% |

The last rule has no thresholds or modes, and is one semaphore. It delays only the response to a client, so
a forwarded read is declined at once.

**New requests are read at most once a millisecond while tasks are queued.** Before, a worker polled the
sockets between any two searches. Medians of 12 alternations, in two sessions:

| | Every search | Once a millisecond |
| --- | --- | --- |
| 16 closed-loop connections | 122, 108 µs | 99, 95 µs |
| Twice the capacity, each refusal retried once | 155, 142 µs | 134, 124 µs |
| A search of an empty index with a key, three runs (ea02804: 23, 24, 22 µs) | 27, 29, 28 µs | 21, 20, 20 µs |

The gain is larger than one `epoll_wait`. Fewer wakeups of the client and warmer caches are the likely
causes; the VM has no counters to tell. An unsaturated node polls as before. The last row also shows that
key shares, the search log and read routing had added 5 µs. Its profile is flat: the kernel has 55%, and no
function of ours reaches 1%. A tenant token with a filter adds 5-8 µs, which includes evaluating the filter.

**Goodput at twice the capacity is 74-77%, and misses the target of 90%.** If half of all searches must
fail, and each is retried once, there are at least 2 refusals per served search; we measure 2.5. At 12-14 µs
each, that is the whole loss. The echo server's 6-7 µs would give 85% here, and 92% with searches of 200 µs.
ea02804 measured 107% with this client, which is an artifact: its delays filled the client's 400 connections,
so the client offered less load (0.4 refusals per search). Allowing one refusal per admission would have the
same effect on a benchmark, and was not adopted, because served searches then wait inside the client.

## Shares of a key

One search-only key could hold every permit and fill the queue. Most deployments send all searches with one
key, so a fixed quota would waste cores. A search now takes a permit of its token, its key and the node in
turn. Each level has three quarters of the next, and the node has two per core, so one token can still use
every core. A key has at most its own permits in the node's FIFO queue, which gives fairness without a
scheduler. A scan of the queue for the least served key was rejected unbuilt: it is linear on the path that
matters under overload.

A running search blocks its connection's task, so one thread polls those sockets every 25 ms. Before, six
abandoned searches kept a three-core node busy for 30 s. Now it is idle within 1 s.

TLS handshakes ran on the search workers: 3,000 at once delayed a search by 2.7 s. On threads of niceness
10, the slowest search took 6 ms.

## Compression

A page of 20 hits has 7.7 kB. Three runs each:

| Encoding | Bytes | CPU per search |
| --- | --- | --- |
| None | 7,697 | 80-130 µs |
| gzip, libdeflate level 1 | 3,345 | 136-211 µs, of which a profile gives 31% to compression |
| Brotli, quality 1 | 3,810 | 186-203 µs |

That is 60 µs for gzip, a third of a search's budget, and Node and Python ask for it by default. The Go SDK
names one encoding and fails on any other response, so that case is always compressed. A client that lists
several gets none while searches wait, so compression uses only spare CPU. zlib-rs and ISA-L were not tried.

## Deferring a backlog

After a stall, one FIFO queue delays every search until the backlog has drained, which at 88% utilization
takes seven times as long as the stall. Searches beyond the queue's standing limit now wait aside until the
queue is short, for at most 400 ms, and later ones pass them. The burst may last 1 s instead of 250 ms.

An 8-core node with 60 million documents served 88% of its peak for 8 s, and was stopped once for 40 ms.
The builds alternated twice:

| Queue | p99, ms | p99.9, ms | Refused |
| --- | --- | --- | --- |
| FIFO | 39.3, 42.3 | 47, 49 | 296, 0 |
| **With deferral** | 12.7, 13.9 | 421, 258 | 308, 0 |

The cost is the p99.9, and that the first second of a real overload serves some searches after 400 ms.
Deferring by waiting time was rejected unbuilt: it would make the latencies of a closed-loop client uneven
at a concurrency that the queue allows.

## Overload, fourth version

While refusals wait, an admission releases one instead of three, so clients that retry without end cause at
most two refusals per search again. That state lasts as long as the overload, so entering it now takes over four
refusals per admission: with three, twice the capacity and one retry entered it, and served p50 was 23-51 ms.

**Goodput at twice the capacity with one retry still misses 90%.** On 60 million documents it was 77% and 83% on
8 cores, where the two clients could not send every search, and 79% and 65% on 3 cores. In the run of 79%, a
search cost 312 µs and each of its 3.4 refusals 22 µs. 90% needs 12 µs, of which the kernel takes 6-7. The rest
is flat over hyper, tokio and the dispatch, so only a separate parser for refusals could reach it.

## Batches of each stage

A prototype listener without authentication, admission, leases, metrics and timeouts served 25-33% more searches.
A profile with call graphs gave the engine 72% of a saturated node, hyper and the executor 7%, the kernel 6% and the
handlers the rest. No function took 1%. The same path takes 21 µs on an empty index and 80 µs between real searches,
so the cost is not its instructions: each search evicts its code and data from the caches. A request was polled four
times, each on whichever worker had just finished a search.

Method: 6 million documents, one node on 3 cores, 96 closed-loop connections of a replay client on a fourth. The variants
were switched in one process every second, four times each, on a machine with a load average of 100.

| Change, each with those above | CPU per search, µs | Outside the engine, µs |
| --- | --- | --- |
| Before | 252 | 80.5 |
| A search that waited for a permit resumes in the queue of searches, which saves one poll | 244 | 75.3 |
| Responses are written in the next batch, at most 1 ms later | 230 | 71.0 |
| One worker polls the whole batch, while the others only search | 220 | 58.3 |
| No `TCP_INFO` for a connection that was answered within 2 s | 211 | 56.0 |
| Rejected: batches 2 ms apart | 216 | 54.1 |

That is 1.19 times the throughput, with hyper, one request path and every check. At 70% utilization nothing queues, so
nothing is batched or gained: 283 against 280 µs. A node beside a feed is always saturated, because
[the feed takes its idle cores](core-scheduler.md).

Of the remaining quarter, the kernel has 5.8 points, parsing the search 2.5, and the poll that executes it 4.
Another HTTP parser could save at most hyper's 3 points, and was not built.

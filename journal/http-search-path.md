# The search path over HTTP

## Problem

A search takes a few hundred microseconds, so thread hops and system calls count. A search that takes
100 ms must not delay other connections, and an overloaded node must see its queue to refuse from it.

The roofline is one `epoll_wait`, one `recv` and one `writev` per request. `GET /health` makes those
calls and little else: 10-12 µs of CPU at saturation.

Method: one node pinned to two cores of a shared, busy VM; an open-loop client on loopback; CPU time
and context switches of the HTTP threads from `schedstat`; a search of an empty index, so that only
the HTTP path counts. Three alternating runs of each variant. The variants are in commit cdbfa75.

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

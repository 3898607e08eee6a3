# Dividing the cores between searches and background jobs

## Problem

7761dc8 passed 1,668-1,879 searches/s per core beside a feed, and 60ca6d0 2,673-3,015, with equal peaks. 60ca6d0
prepared in the idle scheduling class, where [a feed starved](bugs/feed-waits-for-idle-cpu.md). 7761dc8 used normal
and nice threads, which delay searches by whole time slices. Under a CPU quota both saw idle CPUs, used up the quota,
and had the kernel throttle the searches.

**The rule:** background jobs run on the cores that requests leave, and on a guaranteed share if that is more.

**Roofline.** A feed of `W` core-seconds that is visible after `T` seconds on `n` cores leaves searches
`1 - W / (n * T)` of the node, since a limit of 20 ms allows no backlog. For `W` = 12, `T` = 7 and 8 cores that is
79%. A scheduler can only reach this bound; a [cheaper feed](bulk-indexing.md) raises it.

## Options

| Option | Verdict |
| --- | --- |
| The idle class, with workers that step aside for the share | Not built. Any other process starves it, and a starved thread holds work that the job needs |
| Nice values or short time slices | They know no quota, and the kernel wakes a worker on a busy CPU instead of a nice thread's. A slice of 0.3 ms for the workers: p99 22 ms against 24 |
| Pausing threads with a signal | Not built: they may hold the allocator's locks |
| **Cooperative scheduling** (`lockstep-cores`) | A job's thread holds a core and yields about every millisecond. The executor activates a worker only for each other core |

The probes for spare time, the reserve workers, the restart of starved merges and the pacing of uploads are gone.

## Steps

One node with 6 million documents on 4 cores of a machine with a load average of 40-170, where a core's speed varied by
20% within seconds. A replay client sent 9,500 searches/s, about 70% of the peak, beside a feed of 300 MB. Traces of
`sched_switch` showed more than the latencies did.

| Step | Idle CPU time while the feed waited |
| --- | --- |
| The demand rises after 1 ms of queueing and falls after 1 ms of idleness | 15% |
| A worker without work gives up its core at once, and wakes the job's thread on its own CPU | 5-8% |
| Every thread claims its CPU, and is woken on an unclaimed one | 2-5% |

A wrong guess: that the kernel would put `n` runnable threads on `n` CPUs. On a busy machine it does not search for an
idle CPU, and left two threads on one for 2-4 ms at a time. The claims replace the executor's own rule for that.

Steps of 0.4, 0.5 and 1 ms for taking cores back did not differ beyond the noise.

## Yield points

A trace listed the code that ran for over 2.5 ms without yielding: 4.2 s of a feed and its merge at first, half of it in
compression, and 1.6 s of the feed after a second round. What remains is sorting and single page faults. Requests wait
2 ms for such a thread, and then share its core. After 50 ms it counts as blocked, so that no lock can stop a job.

A yield point reads the clock, and `lockstep_cores` took 0.2% of a preparation in the profile.

## Under a CPU quota

A quota of 2 cores on 4 CPUs, 3,000 searches/s and a feed of 300 MB, one run each:

| | a02ab0e5 | With the scheduler |
| --- | --- | --- |
| Throttled periods in 15 s | 102 of 154 | 0 |
| Search p99 | 26 ms | 6 ms |
| Feed visible | 15.6 s | 18.0 s |

## The size of the share

Alternating runs on an idle 32-core AMD EPYC, both under the driver of 7761dc8. 76cd162b also has the
[batched HTTP stages](http-search-path.md#batches-of-each-stage) and some of the engine's changes, but no result cache and
no profile-guided optimization. No answer was wrong.

```sh
lockstep-bench main-job --nodes 1 --cores-per-node 8 --documents 12000000 --indexes 40 --profile part-numbers \
    --seed 40417 --data-dir data --steps 4 --audits 1 --pause-seconds 8 --warmup-seconds 12
```

| Build | Per core at p99 20 ms | Peak without updates | Their ratio | Feed visible at that rate, s |
| --- | --- | --- | --- | --- |
| 7761dc8 | 2,372, 2,318, 3,015 | 3,460, 3,721, 3,359 | 0.69, 0.62, 0.90 | 10.0, 5.5, 11.5 |
| 76cd162b, a share of 1/8 | 3,370, 3,535 | 4,491, 4,310 | 0.75, 0.82 | 10.7, 15.6 |
| 76cd162b, **a share of 1/5** | 3,057 | 3,900 | 0.78 | 10.2 |

The guess that scheduling alone was worth 1.5 times was wrong. The medians differ by 1.42, of which the peak explains 1.25.
The idle class had gained its 1.5 by taking 18-19 s for the feed, and the roofline above allows nothing else: a feed costs
this machine about 15 core-seconds, so 10 s leave searches 81%. What the scheduler adds is that the bound is reached in every run,
with a p99 of 6 ms just below it.

The share is 1/5, because a feed must not become visible later than on 7761dc8, and 1/8 took up to 15.6 s. That choice rests on
one run and on the roofline, by which it costs searches 9%. A feed of 4 s at the passing rate would need 47% of this node.

### From 1/5 to 1/4

With the [cheaper feed](bulk-indexing.md#a-second-pass-over-the-preparation) and a share of 1/5, the feed was still visible
[0.9-1.4 s later](main-job.md#after-the-cheaper-feed) than on 7761dc8: after 6.9-8.1 s. The share is now 1/4. By the roofline that
takes 5.5-6.5 s and costs searches 6%, and on 4 or 8 cores it is a whole number of cores, which need no time slices. **This choice is
calculated, and was not timed by itself.** 2/9 would cost 3%, and only equal 7761dc8 if the release profile speeds up the feed.

## Slow searches

The executor adds a worker for each search that has run for 2-4 ms, and those share the CPUs with a job's threads. Beside 8 clients
with searches of 5-10 ms on one core, a feed got about 1/9 of it, and merges at nice 10 got 0.2 s in 47.

| Option | Verdict |
| --- | --- |
| Charge a job its CPU time instead of the time for which it holds a core | Not built: on an overloaded host it would give a job one of two cores for good |
| Fewer spare workers beside a job | Not built: with all of them in slow searches, no thread would read requests or health checks |
| Scale the holders by the number of threads | 14% under the share on 2 cores, in the simulation. The last request thread stays active even if the job holds every core |
| **Charge a job its part of the runnable threads, and allow it more holders** | Within 5% of the share in the simulation, on 1, 2 and 8 cores with up to 16 slow searches |

A job has one thread for each core, so it never gets more than the kernel gives those: a fifth of one core beside four searches. The
same rule gives a job its whole share of a single core, where the last request thread used to take half of it. The evidence is the
simulation and a test of the executor. The feed beside real slow searches was not timed again.

## Merges at normal priority

Merge threads kept their nice value at first. Beside 8 clients whose searches took over 4 ms, each with a spare worker, the
thread of small merges ran for 0.2 s and waited 47 s in the kernel's run queue. After 40 small feeds on a loaded machine, an
index had 39-42 segments on 2 cores, and 24 at normal priority. On 1 core it had 40 against 42, because a share
then counted the time for which a job held a core.

## At 60 million documents

**The share stays 1/4.** 1/5 would give searches 7% more by the roofline, and the feed was visible earlier than on 7761dc8 at 24 million documents. At
[60 million](main-job.md) it was later in two of three pairs, so it has no time to give up. Letting a feed yield while searches queue, within a bound on its
delay, was not built: under a constant load the feed then ends at that bound, which is the same as a smaller share.

Later steps of a run fail more searches at lower rates. To see why, 02995a51 served one index of 12 million documents on 4 cores of a busy Xeon, in five steps
of 3,200 searches/s with a 300 MB feed each. This is one run, and every search of it reads the index that gets the feeds.

| Step | Merge | Cores that searches used after the feed | p99, ms | Failed |
| --- | --- | --- | --- | --- |
| 1 | None | 2.3-2.4 | 20 | 0 |
| 2 | A short one, which ended in the pause | 3.1-3.3 | 111 | 227 |
| 3 | A long one began, presumably of the whole index | 2.7-2.9 | 31 | 0 |
| 4 | It ran throughout, on 0.15 cores beside the feed | The feed did not end within the step | 334 | 0 |
| 5 | It ended in the first seconds | 2.6-2.7 | Failed | 12,893 |

So steps are not independent: the pause of 20 s is shorter than the largest merge, which took over a minute on one to three threads. In step 5, the node
used only 2-3 of its cores for 4 s, more than one of them in the kernel. **That stall was not traced.** It coincided with the end of the merge, but other programs
shared the disk. The heap reached 2.44 GiB. With 60 million documents it reaches 2.6, where [purging resumes](heap.md#keeping-free-memory-on-a-busy-node), which
is a second suspect there.

# A degraded leader hands over

**Problem.** A leader with a tenth of its CPU or 10% packet loss kept leading, and added 450-1,170 ms to
each write. It still sent heartbeats in time, and the check for distance read minimum round trips,
which neither fault changes.

**Rule.** The leader hands over if, in five of the last seven seconds, its waits for CPU, disk and network
exceeded both 20 ms and three times another voter's. Waits that its own load causes do not count.

Process figures are wall times of a debug build on a machine with a load average of 40-130 on 32 cores.

## Options

| Signal | Result |
| --- | --- |
| Write latency, or followers' round trips to the leader | Not built. Only the leader has the load, so a burst looks like starvation and moves with the role |
| A timer of the async runtime | Not built, for the same reason: it measures the task queue |
| **How late a sleeping thread wakes** | 0-1 ms when healthy, 22-60 ms when stopped for 90 of every 100 ms. Intervals are random, because a fixed one locks onto the period of a quota |
| Mean excess over a link's minimum round trip | 2-49 ms at 10% loss, with a median of 19. It handed over after 19.8 and 21.4 s, and not within 24 s in one simulation |
| **Root mean square of that excess** | 29-82 ms at 10% loss, and 0 on the followers. It handed over after 6.8 s |
| **Age of the running log commit** | 0-16 ms when healthy, 700-2,900 ms with syncs of 200 ms at 3 MB/s. It needs no extra sync, and so an idle cluster has no disk signal |

Links are ranked, and the one that completes a majority counts, so a slow minority changes nothing.
Subtracting the minimum makes the rule blind to regions. With 10% loss on all links, each node measured
11-100 ms and none handed over, because the leader's rounds are compared with a voter's mean.

## Results

Five processes took 67 writes a second for 20 s. Each row is one run.

| Condition | Handover | Median acknowledgement after 10 s |
| --- | --- | --- |
| Leader with a tenth of its CPU; beside two nodes of 0.3.0 | 6.8; 6.7 s | 9; 8 ms |
| Leader with 10% loss | 7.7 s | 9 ms |
| Leader with a slow disk, which had delayed few writes | 6.1 s | 9 ms |
| All nodes starved; all links lossy | None | 556; 565 ms |
| A feed of 400,000 documents through the leader | None | 16 ms |
| 8,000 writes a second; the same on 4 cores beside 16 busy loops | None | Overloaded |

The four handovers cost one refusal in 5,360 writes. In the simulator, such a refusal is a retry that
reaches the new leader after a later write of the same document.

## Wrong guesses

- A lost packet was expected to cost 200 ms, and so 38 ms on average. Other traffic on the connection
  repairs many losses sooner, and the best two of four links hide more.
- Exempting only the CPU wait of a node that has used up its quota was not enough. It also stalls
  during commits and calls, measured 47-71 ms for the network, and handed over in the simulator.
- The existing check for distance was assumed to be harmless. With all five processes starved, it
  handed over twice in 22 s. It now also needs a whole second's minimum round trip that is three times
  the node's wait for a CPU and for a call to itself.
- Subtracting a node's call to itself from its round trip made a starved leader look 50 ms nearer than
  it was, and it kept leading between regions.
- Twenty probes a second were assumed to meet a loss in every round. An unrelated change shifted the simulator's random
  numbers, and one seed took 15 s. A node with a slow round in its window now probes three times as often.

## Flapping

A node that has handed over reports no measurements for 30 s, doubling up to 10 minutes, campaigns one
election timeout later than the others, and is tried last in a transfer. It never refuses to lead,
because it may have the only complete log. If a fault follows the leader, three voters hand over at
most 9 times in 200 s (`scenarios/degraded_leader.rs`).

## Cost

The leader sends 20 empty calls a second to each voter and to itself, in place of 5 descriptions, and
wakes one thread 20 times. Followers measure only while the leader is slow. The write path gains
nothing to do. The rule and its measurements are about 330 lines without tests.

## A stalled index

The leader reads ids in its own index, so one that could not load or apply stalled delayed writes until someone transferred the
leadership. It now hands over to a fresh voter once a batch that it lacks has been finished for 3 s, or for as long as the others took.
A batch that is slow everywhere is not finished, and so causes no handover. Reading the ids on a follower was the alternative: it adds a
round trip to every write in doubt, and leaves a leader that cannot estimate costs.

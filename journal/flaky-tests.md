# Process tests that failed in CI

## Problem

Two process tests that had passed before failed in one CI run, and the message of one was not kept. Every target was then
repeated on 20 shared cores of a 32-core machine, with 32 test threads, at load averages of 60 to 590.

## Failures

| Test | Cause | Fix |
| --- | --- | --- |
| `query_counts_and_refused_writes_cover_all_nodes` | It killed node 2, which is its client's node if node 1 leads | It uses node 0, and local searches. `a_forwarded_query_counts_once` covers the others |
| `rolling_restart_fails_no_request` | Other tests stalled its nodes. See below | It accepts one documented refusal, no other cluster runs beside it, and CI keeps test data in memory |
| `overwritten_column_changes_no_answer` | The repaired node installed a peer's checkpoint from before the task, and the test accepted its first local answer | It skips stale answers from before that task |
| `transfer_resumes_after_the_receiver_is_killed` | A bug: the 18 s of a first transfer counted as replay without progress, so a second snapshot followed after 1.5 s | Every completed transfer starts a new period of replay |

Node 0 usually wins the first election, which hid the first cause. With `RANDOM_FIRST_LEADER=1` the harness moves
leadership to a random node. That revealed no further test of this kind.

Two more races were found by reading, and never seen. The tests of S3, HAProxy, TLS and the console released their ports before the
servers bound them. And the workload's last read could name a task that no write would create, so reads now stop before writes.

## The rolling restart

| Conditions | Runs | Failed |
| --- | --- | --- |
| Data on a disk that compilers also use, five copies at once | 20 | 10 |
| Data in memory, six copies at once | 36 | 1 |
| The same, beside a compiler of equal scheduler weight | 12 | 12 |
| Data in memory, two copies, load averages of 160 to 330 without a higher weight | 34 | 8 |
| Data in memory, one copy with the highest scheduler weight, which approximates an idle machine | 27 | 0 |

The first guesses were a keep-alive connection that closes as a request is sent, and a forwarded request that is lost in a handover.
Neither appeared in the failures that were read. On the disk, separate clusters failed within the same second. In memory, most
failures were the documented refusal of a write that a conflicting one had overtaken by 30 ms or more, or reads whose
`minTaskUid` was not applied within 1 s. That the failure in CI was one of these is an inference.

Once in about 500 restarts, a read lost its connection in the millisecond in which the node closed its listener. Linux resets a
connection that is established between the last `accept` and the `close`, and a preempted thread widens that gap. The node's health checks have
then failed for 3 s, so a load balancer sends it nothing. A socket filter [now closes the gap](bugs/listener-close-resets-connection.md).

A restarted node's first write is the most exposed. Under load it took a median of 72 ms and the second 31 ms (40 restarts), probably because it opens the
connection to the leader. A node now opens that connection before it listens. The gain of that alone was not measured.

A test that forbids a documented refusal is wrong, so this test and `next_release` now accept that refusal if the history has the write
that it names: on the same index, and in progress at the same time, for at most 5% of the writes. That is less strict, and would miss some of the [five causes](bugs/rolling-restart-refuses-writes.md)
that the test once found, so its old form remains as the ignored `rolling_restart_lets_no_write_overtake_another`. The table has the old form.
The new form passed 12 of 12 runs at the highest weight. It failed 8 of 10 as five copies beside eight other clusters, on the timeouts of 1 s and 3 s.

That form accepted any concurrent write of the index as the cause. It now needs a write that was sent later and shares an id, or conflicts
with all, and keeps the bound of 5%. The simulator's `rolling_restart_refuses_no_conflicting_write` accepts no refusal. With both fixes
above, data on a disk that compilers also used, and load averages of 63 to 138, the test passed 5 of 5 runs, and the form that accepts no refusal
11 of 12. That failure had one overtaken write and reads that timed out, in the minute in which the disk was 90% full of build output.

`searches_of_a_paused_shard_are_refused_quickly_after_the_first_timeout` once got an answer from a shard that it had just paused, at a load
average near 80. SIGSTOP stops the other threads only when its own is scheduled, so the harness now waits until the process has stopped. That this
was the cause is an inference.

The power loss tests and the random schedule without shards keep their data under `target/`, so CI runs them with real fsyncs.

## Other runs

| Target | Runs | Failed |
| --- | --- | --- |
| `api`, random first leader | 5 | 1 |
| `faults`, random first leader. Two runs were stopped, after 137 and 90 tests | 5 | 4, each in one test |
| The ignored tests of HAProxy and S3 | 4 | 0 |
| `npm test` | 2 | 0 |
| All other Rust tests | 1 | 0 |

Two of those failures are not fixed. Both came at load averages above 150, with eight clusters on 14 cores beside other work:

- `a_synonym_is_validated_against_acknowledged_settings` got the documented `no_quorum` after its leader had lost its quorum.
- `split_and_loss_of_a_zone_and_a_shard_break_no_promise` registered no task for 120 s after a zone had returned. The term rose
  from 3 to 34, the write queue was full, and the median read took 240 to 650 ms. Starvation is the likely cause. In three
  runs on two cores with 40, 100 and 200 busy loops for 70 s, the longest gap in writes was 68-71 s, and the test passed. So the stall ended
  with the starvation. That a full queue can sustain elections is not excluded. The test passed in the other four runs.

A local rehearsal of [the reference scenario](full-scale.md#the-reference-scenario-on-three-shards), at a load average of 220, also stalled writes for up to
175 s. Its script had failed to restart one voter. That stall was not traced, and did not recur on separate hosts.

# Tasks on the partitions of an index

## Problem

A task is atomic, and its outcome must be that of one engine. A partition has only some documents, and the
write path reads the whole index in many places. A missed one gives a wrong state on which all members of a shard
agree, so no digest finds it. The oracle therefore came with the first commit: an unsharded engine gets the same
tasks, and outcomes, messages, documents, sequences, floors, stamps, settings and totals must be equal.

docs/storage.md lists the dependencies. The design had missed two. `check_update_case` compares the keys of
*every* `PUT` with the field names of the whole index. A late filter can also fail on the floor of an absent
id, after the check of the deleted fraction, so that failure has to carry the counts.

## Options

| Question | Option | Result |
| --- | --- | --- |
| Tasks that read global totals | Begin a batch with each, as designed | Rejected. With every `PUT` among them, a price update would be a batch of its own |
| | Assume the totals, and report a hash of the part that the task reads | Chosen. Ordinary writes need no revision, and the state machine needs no rule |
| Where facts are recorded | Inside the checks, as they run | Rejected. A prepared task runs some checks twice and others not at all, and members must have equal reports |
| | Observed before the task, and passed in as values | Chosen. A filter or a settings patch is parsed twice on a partition |
| Several failing tasks in a batch | One revision for each, as designed | Built first. A batch has up to 256 tasks, and each revision is a Raft round for which all shards wait |
| | A revision also lists the later tasks that failed, and the leader verifies that they fail again | Chosen. 100 updates of which 50 fail on one partition each need 1 revision |
| A merge that ends between report and decision | Compute the batch again | Rejected. Under a stream of writes that is the usual case |
| | Let merges build on the undecided version | Rejected. After a revision their output would have the patches of a discarded task |
| | Merges wait for the decision, and go before the next batch | Chosen. They wait for the applier's lock in the same way without shards |
| Totals in a decision | Absolute | Rejected. Every price change would carry all field names |
| | Differences | Chosen. In the reference updates, a median of 18 bytes and at most 125 |

## Cost

CPU of one engine for 1 million documents of the reference catalog, with 4 threads. Three runs of
`time_partitions` on a host whose load was between 90 and 170 on 32 cores, so only the ratios count. The small
updates include the driver's copy of the leader's work.

| Partitions | Load, s | Merges after it, s | Small update, ms |
| --- | --- | --- | --- |
| Unsharded | 25.0-27.1 | 5.1-5.7 | 1.4-1.8 |
| 1 | 23.8-27.6 | 5.0-5.8 | 1.6-1.8 |
| 2 | 13.1-16.6 | 2.5-3.2 | 1.0-1.3 |
| 4 | 6.9-9.0 | 1.3-1.6 | 0.6-0.7 |
| 8 | 4.2-5.1 | 0.8-0.9 | 0.5 |

Each partition parses the whole payload, which is most of what does not divide: about 2 s of the 25.

Halving that index takes 0.8-1.1 s of CPU in its batch. After a preparation of 0.8-1.0 s and 100 more update
tasks, the batch takes 0.2-0.3 s. That was the same with half the documents, since it reads the changed ones.

The engine has about 1,800 more lines, and three more refusals: the two limits on fields, and restored versions on a
partitioned index.

## Wrong guesses

- The first placement hash was the high half of the hash that selects a bucket of a segment's key table. With 8
  partitions, each would have used an eighth of its buckets. The placement now has its own seed.
- A new field of `Checkpoint` was skipped when it was 0, so that unsharded files stay the same. The simulator
  encoded checkpoints without field names, and lost them.
- Combining the reports after a wrong assumption can take a total below 0: a partition deletes a document that a
  task which fails elsewhere has inserted. The oracle found the overflow in its first seconds.

## Tests

200,000 generated tasks with splits, halvings, aborts, preparations and restarts gave no difference, in 16,651
revisions. `LOCKSTEP_TEST_PARTITION_COUNT=N` repeats every batch of the other engine tests on N partitions.

Of 17 deliberate faults, the first tests found 13. Patches after a prepared halving, and the kind of the oldest
version, then got tests of their own. The other two changed only which of two errors a task reports: the order of the
failures of two floors, and that of a selection and a row. Those remain untested.

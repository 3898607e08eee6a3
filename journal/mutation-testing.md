# Mutation testing

Each fix of a safety fault was reverted alone, and cargo-mutants changed the code that decides votes,
leases, retention, checkpoints and the scrub. Mutants ran against the unit tests, the simulator's
scenarios and 40 seeds, or against the engine's storage tests. They did not run against the tests of
real processes, which take too long.

## Reverted fixes

Of 32 reverts, 29 failed a test at once.

| Revert that passed | Result |
| --- | --- |
| The refusal of another cluster's backup | New test. The emptied cluster now has more tasks than the backup, so that the check for an older state cannot refuse it instead |
| The directory fsync before a checkpoint is renamed | New test. One power loss for each operation had rarely kept the rename and dropped a file, so it tries 64 |
| The fsync of a finished download | No test. The installation syncs every file again, and a restart verifies it |

## Votes and quorums

276 mutants of `quorum/`, `transport/vote.rs`, `transport/history.rs`, `storage/marker.rs` and
`election.rs`: 36 did not compile, 166 were caught and 74 survived. The scenarios had covered the rule
and not its inputs: one survivor granted two votes in a term, and others counted an unverified reply in
a round that began before the first contact. Unit tests of the tracker, the vote handler, the marker and
the history, and four scenarios of elections, caught 54 in a second run. Two more have tests.

| Other survivors | Why they have no test |
| --- | --- |
| 13 in the election timer: its backoff, jitter, wait after a pre-vote, and probe of a leader that answers | They change when a voter campaigns, within the bounds that the scenarios assert. Safety depends on no timer |
| `<` to `<=` on two elapsed times | They differ for one nanosecond |
| `<` to `<=` in `contradicts_entry` | Equivalent: the first clause decides that index |
| A missing marker is read as an empty one | Equivalent: both leave the node unverified |
| The retry of a leadership transfer while the log syncs | The transfer then fails, and an election follows |

## Checkpoints and the index scrub

92 mutants of `checkpoint/`: 22 did not compile, 56 were caught and 14 survived.

| Survivors | Result |
| --- | --- |
| 3 in the end of a transfer target, and in the deletions that it allows | New tests |
| 4 in the scrub's rate limit | New test |
| The migration of a checkpoint does nothing | The `format_versions` tests of real processes catch it |
| 5 in the bytes of spare files that are freed before a transfer | No test. Each append also frees what it needs, so this is only a margin |
| Dead weak references stay in a list | No test. They retain no file |

## Leases, retention and catch-up

310 mutants of the pure decision code ran against its unit tests alone: 45 did not compile, 243 were
caught and 22 survived. 21 got tests. A second run of the 108 mutants of those functions caught 91 of
the 94 that compiled. Two of the others got a test. The last is `<` to `<=` between two reports of one
node with the same arrival time, where either session may have the vote.

## The code that does I/O

The lease holder and finisher, the retention planner and payload keeper, the scrubber, the checkpointer,
the verifier and the exchange have 449 mutants. **Only about half were run**: 222 runs, of which 28 did
not compile, 118 were caught and 76 survived. For each new scenario, one mutant or revert was
seen to fail it.

| Survivors | Result |
| --- | --- |
| One report finishes a batch; the description of a blocked batch | New scenario |
| The wait of a key change for the lease holders | New scenario |
| A voter is removed while the others lack a payload | New scenario, and a unit test of the bound on the tasks whose payloads count |
| The payload scrub and the background repair do nothing | New scenario |
| The period of the passes and of the digest | New scenario |
| A checkpoint's error and counter; the peers of an exchange | New tests, not run against these mutants |
| A checkpoint with a wrong digest is served; an empty cluster serves nothing | Tests of real processes catch both |
| A scrub after a failed read; backpressure; the log of slow members and failed tasks; the retention blocker | Tests of real processes cover these, and were not run against the mutants |
| The status of an unconfirmed version is `Usable` | No test. The gate checks the same count again |
| Pacing of reports, renewals, finishes and scrubs; the choice of an exchange's first peer; message size limits; counters | No test. They change cost or latency within the scenarios' bounds |
| `has_recent_request` is always true; large merges are not deferred; a renewal is installed after a release; a disputed sample restores a replica | New scenarios |
| The named holders of a reply; the bound of one payload deletion | Unit tests of `select_holders` and `select_deletions`. Their callers' arguments have no test |
| `prepare_installation` is not called | Its scenario passed, because a lease reply already required the missing batches. It now cuts the leader's link before that reply |
| The comparison of a renewal's session nonce | New scenario |

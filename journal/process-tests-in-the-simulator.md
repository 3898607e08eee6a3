# Moving fault tests from real processes to the simulator

**Problem.** The tests in `crates/lockstep/tests/faults` start up to five processes each, take most of CI's time, and
time out together on a busy machine.

**Result.** No test has moved. A first port was slower than many of its originals, and was not adopted.

## Classification

These 25 tests check cluster logic, and other process tests cover the mechanisms that they use. Each time is the wall
time of one run on three cores of a loaded machine. The last column is the result of the port with four seeds, in CPU
time, before the write path was rewritten. A run was stopped after 60 s of wall time.

| Module | Tests | Process time | Port |
| --- | --- | --- | --- |
| `retention` | The two with 16,000 tasks | 73 s, 108 s | Stopped after 35-39 s |
| `retention` | Byte budget | 16 s | Fails the order check in seed 1 |
| `rejoining` | Source killed, leader killed, waiting search | 51 s, 53 s, 15 s | Stopped after 31-34 s |
| `interrupted_uploads` | The two that kill the leader at each step | 45 s, 44 s | Stopped after 29-30 s |
| `deleted_parts` | Isolated, receives nothing | 9 s, 13 s | Pass in 10 s, 12 s |
| `lost_disks` | Rolled-back nodes catch up | 25 s | Stopped after 31 s |
| `lost_disks` | Wiped nodes, no leader on a rollback, full leader, wiped majority | 11 s, 22 s, 11 s, 4 s | Pass in 18 s, 9 s, 8 s, 0.2 s |
| `disk_trust` | Dead voter is replaced | 21 s | Passes in 2 s |
| `operator_reports` | Checkpoints beside an unhealthy follower | 11 s | Passes in 3 s |
| `peer_connections` | Leader that a follower cannot dial | 8 s | Passes in 6 s |
| `forked_history` | The five of `trust_old_image` | 12-19 s | Time out in simulated time |
| `forked_history` | No confirmation of a lost task, first peer has only copies | 10 s, 8 s | Pass in 1 s each |

No port was run against a broken product, so none has shown that it is as strict. The cause of the six failures is not
established.

The other tests that were read need a process: for a command or a flag (`membership`, the backups of `forked_history`),
for the real engine's files (the other transfers, full disks, flipped bits, merges), for `SIGSTOP` with open sockets (a
paused replica or leader), or for a saturated link, which the simulator does not model (replay slower than the stream).

## Wrong guesses

- **Simulated time is cheap.** It is for an idle cluster. Under 20 writes a second, one thread runs five nodes and the
  checker, and each seed repeats that. Such a scenario gains determinism, but no time.
- **The history's length is free.** In the scenarios with large histories, lookups in maps and bitmaps lead the profile.
  The likely cause is that the checker reads the tasks again at each step.
- **Existing scenarios make process tests redundant.** Those that were compared run without load or omit an assertion,
  such as the refusal of writes after a power loss.

## Next step

Make the checker's cost per step independent of the history, and run loaded scenarios with one seed. Begin with the
tests without load, whose ports are about ten times faster.

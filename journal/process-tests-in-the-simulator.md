# Moving fault tests from real processes to the simulator

**Problem.** The tests in `crates/lockstep/tests/faults` start up to five processes each, take most of CI's time, and
time out together on a busy machine.

**Result.** Of 25 tests of cluster logic, twelve have a port in the simulator, and ten of their originals are deleted.
The ports wait in simulated time, so they cannot time out. Those under load are no faster than their originals.

## The ports

A model that had not written the ports compared each with its original, and ran it against a broken product.

| Port, in `tools/lockstep-sim/src/scenarios` | Injected defect | Port |
| --- | --- | --- |
| `partitions`: isolated, receives nothing | A lease never expires | Both fail |
| `partitions`: leader that a follower cannot dial | No handover for fewer links | Fails |
| `partitions`: checkpoints beside an unhealthy follower | The leader takes none while a member is silent | Fails |
| `lost_disks`: wiped nodes | A snapshot transfer never ends | Fails |
| `lost_disks`: no leader on a rollback | A marker verifies any disk | Fails |
| `lost_disks`: power loss and a dead voter | A disk without a marker is verified | Fails |
| `lost_disks`: wiped majority | Founding skips a silent peer | Fails |
| `lost_disks`: full leader | No handover at all | Fails. It passes if only the handover for a storage error is removed: this leader hands over for its missing links |
| `forks`: first peer has only copies | Only the first peer is asked | Fails |
| `forks`: no confirmation of a lost task | A confirmation's history is not checked | Passed, because the lost node was killed too early to repeat its confirmation. It now waits until that is on disk |

Two originals stay beside their ports. In `rolled_back_nodes_catch_up` the real engine catches up from an old image's
files, and in `full_leader_that_reaches_a_bare_majority_hands_over` the real stores meet `ENOSPC`. The random schedule still cuts and rejects
real connections, and `deleted_parts` still pauses a process with open sockets.

## Not ported

| Tests | Reason |
| --- | --- |
| The five of `trust_old_image` | Their ports timed out, because the binary restarts a forked node, and the simulator runs only the node |
| `retention`, `rejoining` and `interrupted_uploads` | Their ports were stopped after 29-39 s of CPU time. With thousands of tasks that is the checker, which lists every task at each log index. |

The other tests that were read need a process: for a command or a flag (`membership`, the backups of `forked_history`),
for the real engine's files (the other transfers, full disks, flipped bits, merges), for `SIGSTOP` with open sockets (a
paused replica or leader), or for a saturated link, which the simulator does not model (replay slower than the stream).

## The port that failed the order check

The first port of the byte budget failed the write order check in seed 1, and was dropped without a cause. Its code is lost, so it was
written again: `follower_past_the_byte_budget_restores_from_a_snapshot`. It passes. With the later fix 2a534545 of the scenarios' client
reverted, it fails that check in seed 0. That client recorded no arrival, so the workload's repeat of a finished write counted as its
first arrival. The failure needs the stream and the workload to share an index: two ports with separate indexes passed either way.
That the lost port failed for the same reason is an inference.

## Wrong guesses

- **Simulated time is cheap.** It is for an idle cluster, whose ports are about ten times faster than their originals. Under 20
  writes a second, one thread runs five nodes and the checker, and each seed repeats that.
- **The same steps make the same test.** The simulator acts in the instant in which a condition holds. A process test
  polls, and so gives the node time for what follows.
- **Existing scenarios make process tests redundant.** Those that were compared run without load or omit an assertion,
  such as the refusal of writes after a power loss.

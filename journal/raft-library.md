# The Raft library

## Problem

The cluster needs Raft with pre-vote, learners, joint consensus, leadership transfer, read index,
term-conditional proposals and compaction under our control, and it must run in a seeded simulator.

## Options

| | openraft 0.10.2 | raft-rs 0.7.0 |
| --- | --- | --- |
| Driver (timers, replication, storage calls) | Included | Ours to write |
| Last release | November 2026, with 100 fix commits in the 20 days after 0.10.0 | March 2023, with 32 unreleased commits |
| Advisories | None | Two, through protobuf and fxhash |
| Storage conformance suite | Yes | No |
| Known defects | Six, fixed upstream but unreleased | Two, unreleased |

We chose openraft, pinned to `=0.10.2`. raft-rs is steadier, but its driver would be a larger source
of bugs than openraft's known defects, each of which has a small guard.

## Guards

| Behavior of 0.10.2 | Guard |
| --- | --- |
| A crash between a snapshot installation and its purge keeps a conflicting log tail | `align_log` clears the log unless it holds exactly the applied log id |
| That tail trips a debug assertion | Debug assertions are off for openraft |
| An unsynced vote or entry counts as durable after a restart | Each file is synced before it is opened |
| A restarted leader skips the pre-vote | `enable_leader_restore = false` |
| Appends with a gap are accepted | Checked in the transport and in the log |
| A late snapshot build can replace a newer snapshot | There is no built snapshot: the task store is the snapshot |
| A snapshot in flight does not hold the log | `LogHold`, and after 45 s the follower's pin |
| The default leader id allows several leaders in a term | `leader_id_std` |
| The default `pre_vote` always grants | Implemented |
| A follower whose log went backward is retried without end | The follower takes a new id ([disk loss](disk-loss.md)) |
| A leader without a majority never steps down | The supervisor restarts Raft after two election timeouts |
| A snapshot from a term after the sender's vote causes a panic | Rejected on arrival |

`quorum_loss_probe_interval` is openraft's answer to a leader without a majority. We did not use it:
it is tied to the 250 ms lease, and we want a short stall to cause no election.

## What we replaced

- **The election timer.** See [failover](failover.md). It also removes openraft's only use of
  unseeded randomness: with a timeout range of one value, its draw is constant.
- **The lifetime of the instance.** A node's id is fixed when `Raft` is created. `Consensus` owns
  the stores and restarts `Raft` under a new id without reopening them. openraft's `shutdown` does
  not wait for its state machine worker, so the next instance waits for a lock that the worker holds.

## Bugs

- **Repeated snapshots.** On a machine with a load average near 500, a rejoining node installed
  three Raft snapshots in six seconds. The log does not tell which of two defects caused it, and both
  could: the installation had a 2 s timeout, after which the leader sent a newer snapshot, and the
  log was held only until the installation ended, not until replication resumed. The leader now polls
  the installation without an overall timeout, and holds the log for 2 s longer.

## Not done

Appends to one follower are sequential: the transport runs each request in its own task, so a
pipeline would need reordering at the receiver. A write can therefore wait for one earlier round
trip. That is invisible within one site, and costs up to 30 ms between sites that are 30 ms apart.

//! Fault tests on real `lockstep serve` processes. Each runs under a recorded load of searches
//! and updates, whose history and final digests `lockstep_verify` checks.

#![cfg(target_os = "linux")]

mod abandoned_writes;
mod backup_history;
mod catalog;
mod change_feed;
mod deleted_parts;
mod disaster_recovery;
mod disk_trust;
mod failed_requests;
mod failing_start;
mod forked_backups;
mod forked_history;
mod full_disks;
mod interrupted_recovery;
mod interrupted_uploads;
mod load_balancer;
mod lost_disks;
mod membership;
mod merge_faults;
mod next_release;
mod operator_reports;
mod peer_connections;
mod random_schedule;
mod read_routing;
mod rejoining;
mod replica_faults;
mod restore_checks;
mod restore_resources;
mod retention;
mod s3_backups;
mod safe_to_stop;
mod self_repair;
mod shard_layout;
mod shard_reads;
mod shard_recovery;
mod shard_restores;
mod shard_survivors;
mod slow_feeds;
mod spare_writes;
mod spares;
mod undo;
mod undo_failed_tasks;
mod undo_outcomes;
mod unfinished_tasks;
mod unreadable_payloads;
mod webhook_delivery;
mod webhook_receiver;

use lockstep_verify::ClusterOptions;

/// Five nodes of the binary under test, with default settings.
/// CI keeps the other clusters in memory, where an fsync takes no time.
fn create_disk_options() -> ClusterOptions {
    ClusterOptions { parent_directory: env!("CARGO_TARGET_TMPDIR").into(), ..create_options() }
}

fn create_options() -> ClusterOptions {
    ClusterOptions::new(env!("CARGO_BIN_EXE_lockstep"))
}

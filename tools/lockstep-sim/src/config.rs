//! The node configuration of a run. Limits are small, so that checkpoints, log truncation,
//! snapshots, chunked transfers and pruning all happen many times in a few simulated seconds.

use std::collections::BTreeMap;
use std::time::Duration;

use lockstep_cluster::replica::ReplicaConfig;
use lockstep_cluster::{ClusterConfig, RaftConfig};
use lockstep_payload::PayloadConfig;

use crate::environment::SeededRandom;

/// Holds the markers. It is outside the image of the data directory.
pub const RUNTIME_DIRECTORY: &str = "/run";
pub const RAFT_DIRECTORY: &str = "/data/raft";
pub const TASK_DIRECTORY: &str = "/data/tasks";
pub const PAYLOAD_DIRECTORY: &str = "/data/payloads/";
pub const PAYLOAD_JOURNAL_PATH: &str = "/data/payloads.journal";
pub const INDEX_DIRECTORY: &str = "/data/indexes";

/// A host's name is also its address.
pub fn format_host_name(host_index: usize) -> String {
    format!("n{host_index}")
}

pub fn create_peers(host_indexes: impl IntoIterator<Item = usize>) -> BTreeMap<String, String> {
    host_indexes.into_iter().map(format_host_name).map(|name| (name.clone(), name)).collect()
}

/// Returns the tunables that all hosts share, without a name and peers.
pub fn generate_config(random: &SeededRandom) -> ClusterConfig {
    let choose_millis = |choices: &[u64]| Duration::from_millis(random.choose_item(choices));
    let leader_lease = choose_millis(&[120, 250, 250]);
    ClusterConfig {
        membership_timeout: Duration::from_secs(5),
        max_task_history: random.choose_item(&[20, 50]),
        raft: RaftConfig {
            leader_lease,
            election_timeout: leader_lease + choose_millis(&[50, 400, 400]),
            unverified_quorum_timeout: random.choose_item(&[Some(Duration::from_secs(1)), None]),
            state_sync_interval: choose_millis(&[300, 3000]),
            snapshot_chunk_bytes: random.choose_item(&[2 << 10, 1 << 20]),
            store_cache_bytes: 256 << 10,
            reserve_file_bytes: 64 << 10,
            ..RaftConfig::default()
        },
        payload: PayloadConfig {
            max_inline_bytes: 500,
            chunk_bytes: 1024,
            disk_reserve_bytes: 16 << 10,
            call_timeout: choose_millis(&[600, 3000]),
            journal_slot_count: random.choose_item(&[0, 2, 12]),
            journal_growth_factor: 2,
            journal_residence: choose_millis(&[20, 500, 10_000]),
        },
        replica: ReplicaConfig {
            max_lag_behind_agreement: Duration::from_secs(5),
            min_preparation_bytes: 4000,
            preparation_timeout: Duration::from_secs(1),
            checkpoint_interval: choose_millis(&[100, 500, 2000]),
            retention_interval: choose_millis(&[300, 1000]),
            pin_timeout: choose_millis(&[700, 3000, 20_000]),
            retention_budget_bytes: Some(random.choose_item(&[5_000, 50_000, 1 << 20])),
            // The simulated disk has no blocks.
            payload_overhead_bytes: 0,
            max_backlog_task_count: random.choose_item(&[30, 1000]),
            transfer_bytes_per_second: random.choose_item(&[4_000, 1 << 20]),
            replay_progress_timeout: Duration::from_secs(2),
            transfer_overhead: Duration::from_millis(250),
            max_throttle_duration: Duration::from_secs(2),
            scrub_interval: Duration::from_secs(6),
            ..ReplicaConfig::default()
        },
        ..ClusterConfig::new(String::new(), "/data".into(), BTreeMap::new())
    }
}

//! Tunables of the replica.

use std::time::Duration;

#[derive(Clone, Debug)]
pub struct ReplicaConfig {
    /// Duration of the read leases that this node grants while it leads. It should be longer than
    /// an election.
    pub lease_duration: Duration,
    pub lease_renewal_interval: Duration,
    /// How long after a majority has published a batch the other holders are asked to hold their
    /// searches, so that it can finish without them.
    pub hold_delay: Duration,
    /// A holder that does not answer a hold request within this time gets no renewal.
    pub max_hold_wait: Duration,
    /// How long a replica may lack a batch that a majority has published and still renew.
    pub max_lag_behind_majority: Duration,
    /// How long a replica may lack a batch that only a minority has published and still renew.
    pub max_lag_behind_agreement: Duration,
    /// While several batches are unfinished, a replica reports and the leader finishes them at this
    /// interval, so that those messages and fsyncs compete less with new writes.
    pub finish_grouping_interval: Duration,
    /// How long a shard may lack working members before its writes are refused.
    pub suspension_timeout: Duration,
    /// How long a forwarded read may take before the node tries the next target.
    pub forward_timeout: Duration,
    /// How long a busy node's call to a shard may wait for the calls of other reads.
    pub shard_batch_delay: Duration,
    /// Whether reads get `replica_unavailable` instead of `stale: true`.
    pub refuses_stale_reads: bool,
    /// Smallest document payload that replicas prepare before registration.
    pub min_preparation_bytes: u64,
    /// Longest delay of a registration by preparation. Zero disables preparation.
    pub preparation_timeout: Duration,
    /// The node's memory budget. As the leader, it admits as many preparations as fit in it.
    pub memory_budget_bytes: u64,
    /// Number of crashes or panics on one batch after which replicas retry it one at a time.
    pub max_batch_attempts: u32,
    pub checkpoint_interval: Duration,
    /// Period of the leader's retention decisions and of payload repair.
    pub retention_interval: Duration,
    /// A pin expires after this long without progress.
    pub pin_timeout: Duration,
    /// Limit of the payload bytes that pins retain. `None` derives it from the disk size.
    pub retention_budget_bytes: Option<u64>,
    /// What the budget counts for each payload beyond its size: the rest of its file's last block.
    pub payload_overhead_bytes: u64,
    /// Writes get 429 while more tasks than this are unfinished.
    pub max_backlog_task_count: u64,
    /// With shards, writes get 429 while the lowest retention floor holds this many replay records.
    pub max_retained_task_count: u64,
    /// Writes get 429 while retained payloads exceed the retention budget by more than this.
    pub max_backlog_bytes: u64,
    /// Rate at which this node serves snapshot files, summed over all receivers.
    pub transfer_bytes_per_second: u64,
    /// A replica whose backlog does not shrink for this long copies a newer checkpoint.
    pub replay_progress_timeout: Duration,
    /// What a copy is assumed to take apart from its bytes, when a replica compares it with its replay.
    pub transfer_overhead: Duration,
    /// Longest period for which one lagging replica throttles bulk writes.
    pub max_throttle_duration: Duration,
    /// Period of the checksum pass over every store.
    pub scrub_interval: Duration,
}

impl Default for ReplicaConfig {
    fn default() -> Self {
        Self {
            lease_duration: Duration::from_secs(2),
            lease_renewal_interval: Duration::from_millis(200),
            hold_delay: Duration::from_millis(20),
            max_hold_wait: Duration::from_millis(100),
            max_lag_behind_majority: Duration::from_secs(1),
            // With the holds that follow, a task finishes within 30 s.
            max_lag_behind_agreement: Duration::from_millis(29_800),
            finish_grouping_interval: Duration::from_millis(40),
            suspension_timeout: Duration::from_secs(5),
            forward_timeout: Duration::from_millis(250),
            shard_batch_delay: Duration::from_millis(2),
            refuses_stale_reads: false,
            min_preparation_bytes: 64 << 10,
            preparation_timeout: Duration::from_secs(300),
            memory_budget_bytes: lockstep_types::MemoryBudget::DEFAULT_LIMIT_BYTES,
            max_batch_attempts: 3,
            checkpoint_interval: Duration::from_secs(3),
            retention_interval: Duration::from_secs(1),
            pin_timeout: Duration::from_secs(2 * 3600),
            retention_budget_bytes: None,
            payload_overhead_bytes: 4 << 10,
            max_backlog_task_count: 100_000,
            max_retained_task_count: 1_000_000,
            max_backlog_bytes: 2 << 30,
            transfer_bytes_per_second: 256 << 20,
            replay_progress_timeout: Duration::from_secs(20),
            transfer_overhead: Duration::from_millis(2500),
            max_throttle_duration: Duration::from_secs(60),
            scrub_interval: Duration::from_secs(600),
        }
    }
}

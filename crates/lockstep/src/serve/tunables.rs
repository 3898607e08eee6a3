//! Numeric flags of `lockstep serve` that override one configuration field each.

use std::time::Duration;

use super::config::NodeConfig;

/// A configuration field that an integer flag sets. Durations are in milliseconds.
trait FlagValue {
    fn set_from_flag(&mut self, value: u64);
    fn format_as_flag(&self) -> String;
}

impl FlagValue for Duration {
    fn set_from_flag(&mut self, value: u64) {
        *self = Duration::from_millis(value);
    }

    fn format_as_flag(&self) -> String {
        self.as_millis().to_string()
    }
}

impl FlagValue for Option<Duration> {
    fn set_from_flag(&mut self, value: u64) {
        *self = Some(Duration::from_millis(value));
    }

    fn format_as_flag(&self) -> String {
        self.map_or("off".to_owned(), |duration| duration.format_as_flag())
    }
}

impl FlagValue for Option<u64> {
    fn set_from_flag(&mut self, value: u64) {
        *self = Some(value);
    }

    fn format_as_flag(&self) -> String {
        self.map_or("automatic".to_owned(), |value| value.to_string())
    }
}

macro_rules! implement_for_integers {
    ($($integer:ty),*) => {$(
        impl FlagValue for $integer {
            fn set_from_flag(&mut self, value: u64) {
                *self = value.try_into().unwrap_or(Self::MAX);
            }

            fn format_as_flag(&self) -> String {
                self.to_string()
            }
        }
    )*};
}
implement_for_integers!(u32, u64, usize);

/// Each line is `flag(minimum) => configuration.field: "help";`.
macro_rules! define_tunables {
    ($($flag:ident($minimum:literal) => $($field:ident).+: $help:literal;)*) => {
        #[derive(clap::Args)]
        #[command(next_help_heading = "Limits and tuning")]
        pub(super) struct Tunables {$(
            #[arg(
                long,
                value_name = "N",
                hide_short_help = true,
                value_parser = clap::value_parser!(u64).range($minimum..1 << 50),
                help = format!("{} [default: {}]", $help, NodeConfig::default().$($field).+.format_as_flag()),
            )]
            $flag: Option<u64>,
        )*}

        impl Tunables {
            pub(super) fn apply_to(&self, config: &mut NodeConfig) {$(
                if let Some(value) = self.$flag {
                    config.$($field).+.set_from_flag(value);
                }
            )*}
        }
    };
}

define_tunables! {
    memory_budget_bytes(16777216) => memory_budget_bytes:
        "Heap for uploads, indexing, merges, responses and caches; 3 GiB, or half of a lower cgroup limit";
    result_cache_bytes(0) => http.result_cache_bytes:
        "Heap for the responses of repeated searches, or 0 for none; 1/64 of the memory budget";
    max_payload_bytes(1) => http.max_payload_bytes:
        "Largest document payload, after decompression";
    max_concurrent_uploads(1) => http.max_concurrent_uploads:
        "Most concurrent requests with a large body";
    max_concurrent_searches(1) => http.max_concurrent_searches:
        "Most searches that execute at once; the default depends on the core count";
    max_waiting_searches(1) => http.max_waiting_searches:
        "Length of a standing search queue at which searches are refused; the default depends on the core count";
    max_connections(1) => http.max_connections:
        "Most open client connections";
    client_timeout_ms(1) => http.client_timeout:
        "How long a client may stall while it sends a body or receives a response";
    idle_timeout_ms(1) => http.idle_timeout:
        "How long a connection may stay open without a complete request head";
    slow_search_ms(0) => http.slow_search_threshold:
        "Execution time from which a search counts as slow in the metrics and in GET /search-log";
    shutdown_delay_ms(0) => shutdown_delay_ms:
        "How long after SIGTERM the node fails health checks but still accepts connections; 3000 unless it has no peers";
    drain_timeout_ms(0) => drain_timeout:
        "How long a shutdown waits for open requests";
    indexing_threads(0) => engine.indexing_thread_count:
        "Threads that index large payloads; 0 means one per core";
    change_log_bytes(0) => engine.change_log_bytes:
        "Size of the newest changes that GET /changes retains, for at most a day";

    heartbeat_interval_ms(1) => cluster.raft.heartbeat_interval:
        "Period of Raft heartbeats";
    leader_lease_ms(1) => cluster.raft.leader_lease:
        "How long a follower refuses votes after a heartbeat; must exceed the round trip";
    election_timeout_ms(1) => cluster.raft.election_timeout:
        "Time without a heartbeat after which a follower campaigns";
    unverified_quorum_timeout_ms(1) => cluster.raft.unverified_quorum_timeout:
        "Time after which a majority plus one of rebooted voters is a quorum; loses tasks if two disks are old images";
    write_timeout_ms(1) => cluster.write_timeout:
        "How long a write is retried after its upload";
    read_barrier_timeout_ms(1) => cluster.read_barrier_timeout:
        "How long a task read waits for the leader before it is answered as stale";
    membership_timeout_ms(1) => cluster.membership_timeout:
        "How long a removal or a leadership transfer may take";
    max_cluster_version(4) => cluster.max_cluster_version:
        "Holds the cluster version at this value, so that an upgrade can still be rolled back";
    max_task_history(1) => cluster.max_task_history:
        "Finished tasks beyond this count are pruned";

    read_lease_ms(1) => cluster.replica.lease_duration:
        "Duration of the read leases that this node grants as leader; longer than an election";
    max_hold_wait_ms(1) => cluster.replica.max_hold_wait:
        "A replica that lacks a task and does not answer the leader within this time loses its lease";
    forward_timeout_ms(1) => cluster.replica.forward_timeout:
        "How long a forwarded search may take before the node tries the next target";
    shard_batch_delay_ms(0) => cluster.replica.shard_batch_delay:
        "How long a busy node's call to a shard may wait to share a message with others; 0 sends each alone";
    preparation_timeout_ms(0) => cluster.replica.preparation_timeout:
        "Longest delay of a registration by preparation; 0 disables preparation";
    max_batch_attempts(1) => cluster.replica.max_batch_attempts:
        "Number of crashes on one batch after which replicas retry it one at a time";
    checkpoint_interval_ms(1) => cluster.replica.checkpoint_interval:
        "Period of index checkpoints";
    replace_after_ms(0) => cluster.replacement_timeout:
        "The leader replaces a member that is silent for this long by a spare or a surplus member, and \
         removes a silent read replica; 0 never does";
    pin_timeout_ms(1) => cluster.replica.pin_timeout:
        "How long payloads are retained for a member that makes no progress";
    retention_budget_bytes(0) => cluster.replica.retention_budget_bytes:
        "Most payload bytes retained for members that are behind, counting 4 KiB more for each payload";
    max_backlog_tasks(1) => cluster.replica.max_backlog_task_count:
        "Writes get 429 while more tasks than this are unfinished";
    max_retained_tasks(2) => cluster.replica.max_retained_task_count:
        "Writes get 429 while this many tasks are retained for a shard that is down";
    max_backlog_bytes(1) => cluster.replica.max_backlog_bytes:
        "Writes get 429 while retained payloads exceed the retention budget by more than this";
    transfer_bytes_per_second(1) => cluster.replica.transfer_bytes_per_second:
        "Rate at which this node serves snapshot files";
    replay_progress_timeout_ms(1) => cluster.replica.replay_progress_timeout:
        "A replica whose backlog does not shrink for this long copies a newer checkpoint";
    transfer_overhead_ms(1) => cluster.replica.transfer_overhead:
        "What a replica assumes a copy to take apart from its bytes; it copies if that beats its replay";
    scrub_interval_ms(1) => cluster.replica.scrub_interval:
        "Period of the background verification of all stored files";
}

//! The identity, the peers and the tunables of one node.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::Duration;

use lockstep_payload::PayloadConfig;
use lockstep_tasks::{DEFAULT_MAX_TASK_HISTORY, FIRST_SHARD};
use lockstep_types::{ENGINE_VERSION, ShardId};

use crate::replica_config::ReplicaConfig;

#[derive(Clone, Debug)]
pub struct ClusterConfig {
    pub name: String,
    /// Holds `raft/`, `tasks/` and `payloads/`. The caller locks it.
    pub data_directory: PathBuf,
    /// An existing directory that a reboot empties, for the marker by which a restarted process
    /// verifies its disk. Without one, every start is unverified.
    pub runtime_directory: Option<PathBuf>,
    /// The peer address of each node by name (`--peers`). Always contains `name`, whose entry is
    /// the address that other nodes dial.
    pub peers: BTreeMap<String, String>,
    /// Peer addresses of a running cluster (`--join`). A node that has any never founds a cluster.
    pub join_addresses: Vec<String>,
    /// `false` for a read replica (`--non-voting`).
    pub is_voting: bool,
    /// The shard that the node asks for when it is first admitted (`--shard`). Only the members of
    /// the first shard vote.
    pub requested_shard: ShardId,
    /// The node's failure domain (`--zone`).
    pub zone: Option<String>,
    /// Whether the node holds no data until the leader assigns it a lost member's position (`--spare`).
    pub is_spare: bool,
    /// While this node leads, it replaces the members that are silent for this long. Zero never does.
    pub replacement_timeout: Duration,
    /// While this node leads, new indexes that name no shards are partitioned over this many.
    pub default_partition_count: u32,
    /// How long a write is retried after its upload, not counting preparation.
    pub write_timeout: Duration,
    /// How long a task read waits for the leader before it is answered as stale (I5).
    pub read_barrier_timeout: Duration,
    /// How long `cluster remove` and `cluster transfer-leader` wait for their effect.
    pub membership_timeout: Duration,
    /// Period of join requests, membership decisions and the closing of payload ids.
    pub maintenance_interval: Duration,
    /// Finished tasks beyond this count are pruned while this node leads.
    pub max_task_history: u64,
    /// The newest cluster version that this node declares to support.
    pub max_cluster_version: u32,
    pub raft: RaftConfig,
    pub payload: PayloadConfig,
    pub replica: ReplicaConfig,
}

impl ClusterConfig {
    /// Returns a voter's configuration with default tunables.
    pub fn new(name: String, data_directory: PathBuf, peers: BTreeMap<String, String>) -> Self {
        Self {
            name,
            data_directory,
            runtime_directory: None,
            peers,
            join_addresses: Vec::new(),
            is_voting: true,
            requested_shard: FIRST_SHARD,
            zone: None,
            is_spare: false,
            replacement_timeout: Duration::from_secs(300),
            default_partition_count: 1,
            write_timeout: Duration::from_secs(4),
            read_barrier_timeout: Duration::from_millis(1500),
            membership_timeout: Duration::from_secs(30),
            maintenance_interval: Duration::from_millis(200),
            max_task_history: DEFAULT_MAX_TASK_HISTORY,
            max_cluster_version: ENGINE_VERSION,
            raft: RaftConfig::default(),
            payload: PayloadConfig::default(),
            replica: ReplicaConfig::default(),
        }
    }

    /// Returns the address that other nodes dial.
    pub fn get_own_address(&self) -> &str {
        &self.peers[&self.name]
    }

    /// Returns the name of the peer that forms a new cluster (I10).
    pub(crate) fn get_founder_name(&self) -> &str {
        self.peers.keys().next().expect("`peers` contains `name`")
    }

    pub(crate) fn check_cluster_version(&self, version: u32) -> Result<(), String> {
        if version > self.max_cluster_version {
            return Err(format!(
                "the cluster has version {version}, and this node supports versions up to {}",
                self.max_cluster_version
            ));
        }
        Ok(())
    }

    pub(crate) fn validate(&self) -> Result<(), String> {
        let RaftConfig { heartbeat_interval, leader_lease, election_timeout, .. } = self.raft;
        if !self.peers.contains_key(&self.name) {
            return Err(format!("`--peers` has no entry for this node's name `{}`", self.name));
        }
        if heartbeat_interval < Duration::from_millis(2)
            || leader_lease < heartbeat_interval * 2
            || election_timeout < leader_lease
        {
            return Err(format!(
                "the heartbeat interval ({heartbeat_interval:?}) must be at least 2ms and at most \
                 half of the leader lease ({leader_lease:?}), which must not exceed the election \
                 timeout ({election_timeout:?})"
            ));
        }
        Ok(())
    }
}

#[derive(Clone, Debug)]
pub struct RaftConfig {
    pub heartbeat_interval: Duration,
    /// A follower refuses votes for this long after a heartbeat, and a leader refuses writes once
    /// no majority has answered for this long. Must exceed the round trip between voters.
    pub leader_lease: Duration,
    /// Time without a heartbeat after which a follower campaigns. If the leader's host refuses
    /// connections, the follower campaigns after `leader_lease` instead.
    pub election_timeout: Duration,
    /// A leader that needs longer than this to reach a majority looks for a much faster voter, and
    /// hands over leadership to it.
    pub slow_leader_round_trip: Duration,
    /// Timeout of one Raft message.
    pub call_timeout: Duration,
    /// After this long without a quorum that tolerates a minority of rolled-back disks, a quorum
    /// that tolerates one is enough: a majority plus one voter. Writes then resume without an
    /// operator after a power loss that one of five machines does not survive. It is off by default,
    /// because two old images and an unreachable voter then lose acknowledged tasks. Set it where no
    /// two disks are ever restored from images at once (`journal/unverified-quorum-timeout.md`).
    pub unverified_quorum_timeout: Option<Duration>,
    /// Period at which the task state is synced. The log covers the entries in between.
    pub state_sync_interval: Duration,
    /// Size of one message of a Raft snapshot.
    pub snapshot_chunk_bytes: usize,
    /// Page cache size of each of the two redb files.
    pub store_cache_bytes: usize,
    /// Size of the file that is deleted when the disk is full, so that the log can still grow.
    pub reserve_file_bytes: usize,
}

impl Default for RaftConfig {
    fn default() -> Self {
        Self {
            heartbeat_interval: Duration::from_millis(50),
            leader_lease: Duration::from_millis(250),
            election_timeout: Duration::from_millis(650),
            slow_leader_round_trip: Duration::from_millis(15),
            call_timeout: Duration::from_secs(2),
            unverified_quorum_timeout: None,
            state_sync_interval: Duration::from_secs(1),
            snapshot_chunk_bytes: 1 << 20,
            store_cache_bytes: 4 << 20,
            reserve_file_bytes: 16 << 20,
        }
    }
}

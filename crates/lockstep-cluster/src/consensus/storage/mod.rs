//! The two durable stores of a node: the Raft log in `raft/` and the task state in `tasks/`.

mod backend;
mod durable_file;
mod founding;
mod log;
mod log_store;
mod marker;
mod migration;
mod record_file;
mod start_error;
mod state_lock;
mod state_store;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use durable_file::{DurableFile, restore_reserve_file};
pub use founding::complete_founding;
use founding::{NEW_LOG_FILE, NEW_STATE_FILE};
use lockstep_runtime::{ClusterId, Priority, Runtime};
use lockstep_tasks::{Command, LogPosition, TaskState};
use lockstep_types::NodeId;
use lockstep_types::versions::{LOG_STORE, TASK_STORE};
pub use log::{Identity, Log};
use log_store::LogStore;
use marker::Marker;
use openraft::{EntryPayload, LogIdOptionExt};
use record_file::StoreKind;
pub use record_file::{Records, StoreError};
pub use start_error::StartError;
use state_store::{AppliedState, StateStore};
pub use state_store::{Snapshot, SnapshotData, StateMachine};

use super::Member;
use super::types::{Entry, LogId, Membership, RaftTypes, Vote, build_log_id, to_position};
use crate::ClusterConfig;

pub type Raft = openraft::Raft<RaftTypes, StateMachine>;

/// A dropped last commit is empty, or was never acknowledged.
const LOG_FILE: StoreKind = StoreKind {
    relative_path: "raft/log.redb",
    format: LOG_STORE,
    migrate_records: migration::migrate_log,
    uses_two_phase_commit: false,
};
/// The log is purged through the last commit of this file, so that commit must never be dropped.
const STATE_FILE: StoreKind = StoreKind {
    relative_path: "tasks/state.redb",
    format: TASK_STORE,
    migrate_records: migration::migrate_state,
    uses_two_phase_commit: true,
};
/// Begins the name of a directory, inside the data directory, that holds a forked history.
pub const FORK_DIRECTORY_PREFIX: &str = "forked-";
const DELETION_CHECK_INTERVAL: Duration = Duration::from_secs(2);
const RESERVE_CHECK_INTERVAL: Duration = Duration::from_secs(5);

/// No node has this id, so a vote for it grants nothing and excludes every other vote in its term.
pub const NO_CANDIDATE_ID: NodeId = 0;

pub fn generate_node_id(runtime: &Runtime) -> NodeId {
    runtime.random.generate_u64().max(NO_CANDIDATE_ID + 1)
}

/// Makes the node refuse votes up to `term`, and leaders below it.
pub fn raise_term(log: &mut Log, term: u64) {
    if log.header.get_term() < term {
        log.header.vote = Some(Vote::new(term, NO_CANDIDATE_ID));
    }
}

#[derive(Clone)]
pub struct Stores {
    pub log: Arc<LogStore>,
    pub state: Arc<StateStore>,
    was_synced_at_start: bool,
}

impl Stores {
    /// Opens both stores and makes them consistent with each other. A node whose log is missing or
    /// unusable gets a new id. `has_other_data` tells whether payloads or indexes exist.
    pub async fn open(
        config: &ClusterConfig,
        runtime: &Runtime,
        has_other_data: bool,
    ) -> Result<Self, StartError> {
        let state_file = DurableFile::new(config, runtime, STATE_FILE);
        let (mut state, has_corrupt_state) =
            state_file.load_readable_content(AppliedState::from_records).await?;
        config.check_cluster_version(state.tasks.cluster_version()).map_err(StartError::Config)?;
        let (applied, cluster_id) = (state.header.meta.last_log_id, state.header.cluster_id);

        let decode_log = move |records: &Records| match Log::from_records(records)? {
            Some(log) if log.header.purged.next_index() > applied.next_index() => {
                Err(StoreError::Corrupt("it has purged entries that the task store lacks".into()))
            }
            Some(log) if cluster_id.is_some() && log.header.identity.cluster_id != cluster_id => {
                Err(StoreError::Corrupt("its cluster id differs from the task store's".into()))
            }
            log => Ok(log),
        };
        let log_file = DurableFile::new(config, runtime, LOG_FILE);
        let (log, has_corrupt_log) = log_file.load_readable_content(decode_log).await?;
        let has_new_identity = log.is_none();
        let mut log = log.unwrap_or_default();
        if has_new_identity {
            log.header.identity = Identity {
                name: config.name.clone(),
                node_id: generate_node_id(runtime),
                cluster_id,
                has_earlier_data: has_other_data || has_corrupt_state || has_corrupt_log,
                is_admitted: false,
            };
        } else if log.header.identity.name != config.name {
            return Err(StartError::Config(format!(
                "the data directory {} belongs to node `{}`, but `--name` is `{}`",
                config.data_directory.display(),
                log.header.identity.name,
                config.name
            )));
        }
        align_log(&mut log, applied);

        let marker = Arc::new(Marker::new(runtime, config.runtime_directory.clone()));
        let (checked_marker, point) = (marker.clone(), log.get_point());
        let check =
            runtime.run_blocking(Priority::Foreground, move || checked_marker.verify_disk(point));
        check.await.map_err(|error| StartError::Store {
            path: config.runtime_directory.clone().unwrap_or_default(),
            source: error.into(),
        })?;
        if marker.is_rolled_back() {
            tracing::warn!(
                "the disk is older than what this node had confirmed before it restarted"
            );
        }
        // Raft, which would apply the committed entries, does not start while a store is unsynced.
        let is_synced = log_file.get_error().is_none() && state_file.get_error().is_none();
        let committed_indexes = applied.next_index()..log.header.committed.next_index();
        if !is_synced && !committed_indexes.is_empty() {
            state.header.cluster_id = log.header.identity.cluster_id;
            log.read_entries(committed_indexes).for_each(|entry| drop(state.apply_entry(entry)));
        }
        let log = LogStore::new(log_file, log, marker.clone());
        if has_new_identity {
            // A new id has made no promise that it could forget.
            marker.mark_verified();
            log.commit_changes().await;
        }
        let state = StateStore::new(runtime.clone(), state_file, state, is_synced);
        Ok(Self { log, state, was_synced_at_start: is_synced })
    }

    /// Waits until what [`Self::open`] has read is durable, as Raft assumes. Needs the writers.
    pub async fn sync_initial_content(&self) {
        if !self.was_synced_at_start {
            self.log.sync_log().await;
            self.state.sync_state().await;
        }
    }

    /// Persists changes to both stores. Never returns.
    pub async fn run_writers(&self, config: &ClusterConfig, runtime: &Runtime) {
        let maintain_reserve_file = async {
            loop {
                if let Err(error) = restore_reserve_file(config, runtime).await {
                    tracing::warn!(%error, "cannot create the reserve file");
                }
                tokio::time::sleep(RESERVE_CHECK_INTERVAL).await;
            }
        };
        let write_state = self.state.run_writer(config.raft.state_sync_interval);
        let restore_deleted_files = async {
            loop {
                tokio::time::sleep(DELETION_CHECK_INTERVAL).await;
                if (self.log.file.is_deleted().await || self.state.file.is_deleted().await)
                    && let Err(error) = self.scrub_files().await
                {
                    tracing::warn!(%error, "cannot restore a deleted store");
                }
            }
        };
        let write_log = self.log.run_writer();
        futures::future::join4(
            write_log,
            write_state,
            maintain_reserve_file,
            restore_deleted_files,
        )
        .await;
    }

    /// Repairs the log of a Raft instance that stopped between installing a snapshot and purging.
    pub async fn align_log_with_state(&self) {
        let applied = self.state.read_state(|state| state.header.meta.last_log_id);
        if applied.is_some_and(|log_id| !self.log.read_log(|log| log.contains_log_id(log_id))) {
            self.log.update_log(|log| align_log(log, applied)).await;
        }
    }

    /// Verifies both files on disk, and rewrites a damaged one from memory.
    pub async fn scrub_files(&self) -> Result<(), String> {
        if self.log.file.find_damage().await? {
            self.log.sync_log().await;
        }
        self.state.scrub_file().await
    }

    /// Returns the error on which a write is being retried.
    pub fn get_error(&self) -> Option<String> {
        self.log.file.get_error().or_else(|| self.state.file.get_error())
    }

    /// Does not wait for the lock of the task state.
    pub fn get_applied_log_id(&self) -> Option<LogId> {
        let applied = *self.state.watch_applied().borrow();
        (applied.index > 0).then(|| build_log_id(applied.term, applied.index))
    }

    /// Returns the newest entry in the log or in the task state.
    pub fn get_last_log_id(&self) -> Option<LogId> {
        let applied = self.get_applied_log_id();
        self.log.read_log(Log::get_last_log_id).max(applied)
    }

    /// Applies the unapplied entries, committed or not, to a copy of the task state.
    pub fn compute_state_after_log(&self) -> TaskState {
        let mut copy = self.state.read_state(|state| AppliedState {
            header: state.header.clone(),
            tasks: state.tasks.clone(),
            is_applying: false,
        });
        let first_index = copy.header.meta.last_log_id.next_index();
        let entries =
            self.log.read_log(|log| Vec::from_iter(log.read_entries(first_index..u64::MAX)));
        // The log may have been purged since the copy.
        if entries.first().is_some_and(|entry| entry.log_id.index == first_index) {
            entries.into_iter().for_each(|entry| drop(copy.apply_entry(entry)));
        }
        copy.tasks
    }

    /// Returns the newest membership in the log or in the task state.
    pub fn find_last_membership(&self) -> Membership {
        let (applied, unapplied) = self.find_memberships();
        unapplied.map_or(applied, |(_, membership)| membership)
    }

    /// Returns the applied membership, and the newest later one with its log index.
    pub fn find_memberships(&self) -> (Membership, Option<(u64, Membership)>) {
        let meta = self.state.read_state(|state| state.header.meta.clone());
        let unapplied = self.find_logged_membership(meta.last_log_id.next_index()..u64::MAX);
        (meta.last_membership.membership().clone(), unapplied)
    }

    /// Returns the last membership among the log entries in `indexes`, with its log index.
    pub fn find_logged_membership(&self, indexes: Range<u64>) -> Option<(u64, Membership)> {
        self.log.read_log(|log| {
            log.read_entries(indexes).rev().find_map(|entry| match entry.payload {
                EntryPayload::Membership(membership) => Some((entry.log_id.index, membership)),
                _ => None,
            })
        })
    }

    pub async fn remove_quarantined_files(&self) {
        for file in [&self.log.file, &self.state.file] {
            if let Err(error) = file.run_operation(|file| file.remove_quarantined_file()).await {
                tracing::warn!(%error, "cannot remove a quarantined store");
            }
        }
    }

    pub async fn close(&self) {
        self.log.file.close().await;
        self.state.file.close().await;
    }
}

/// Quarantines the store at `path`, which is not open.
pub async fn quarantine_store(
    config: &ClusterConfig,
    runtime: &Runtime,
    path: &Path,
) -> Result<(), StoreError> {
    let kind = if path.ends_with(LOG_FILE.relative_path) { LOG_FILE } else { STATE_FILE };
    DurableFile::new(config, runtime, kind).run_operation(|file| file.quarantine_file()).await
}

/// Returns a report if the data directory keeps a history that has forked from the cluster's.
pub async fn find_forked_history(config: &ClusterConfig, runtime: &Runtime) -> Option<String> {
    let (disk, directory) = (runtime.disk.clone(), config.data_directory.clone());
    let names = runtime.run_blocking(Priority::Foreground, move || disk.list_directory(&directory));
    let name =
        names.await.ok()?.into_iter().find(|name| name.starts_with(FORK_DIRECTORY_PREFIX))?;
    Some(format!(
        "{} holds a forked history, with tasks that the cluster lacks; recover them, then delete it",
        config.data_directory.join(name).display()
    ))
}

/// Makes the log continue from `applied`. A crash between a snapshot installation and its purge
/// leaves a log that ends earlier or conflicts, and openraft 0.10.2 would keep the conflicting tail.
fn align_log(log: &mut Log, applied: Option<LogId>) {
    if let Some(applied) = applied {
        if !log.contains_log_id(applied) {
            log.truncate_from(0);
            log.purge_through(applied);
        }
        raise_term(log, applied.leader_id.term);
    }
    log.header.committed = log.header.committed.filter(|log_id| log.contains_log_id(*log_id));
}

/// Decodes the result of [`Consensus::export_task_state`](super::Consensus::export_task_state), which
/// a release with the task store format `version` has written.
pub fn decode_task_state(
    bytes: &[u8],
    version: u32,
) -> Result<(Option<ClusterId>, LogPosition, TaskState), StoreError> {
    let AppliedState { header, tasks, .. } =
        AppliedState::from_records(&decode_records(bytes, version)?)?;
    Ok((header.cluster_id, header.meta.last_log_id.map(to_position).unwrap_or_default(), tasks))
}

/// Like [`decode_task_state`], for the members of the exporting cluster.
pub fn decode_members(bytes: &[u8], version: u32) -> Result<Vec<Member>, StoreError> {
    Ok(list_members(&AppliedState::from_records(&decode_records(bytes, version)?)?))
}

fn list_members(state: &AppliedState) -> Vec<Member> {
    state.header.meta.last_membership.nodes().map(|(_, member)| member.clone()).collect()
}

fn decode_records(bytes: &[u8], version: u32) -> Result<Records, StoreError> {
    let mut records = Records(bytes.to_vec().into());
    match version {
        1 => records = migration::migrate_state(&records)?,
        _ => TASK_STORE.check_version(version)?,
    }
    Ok(records)
}

/// Returns the task state of a stopped node after its whole log, for disaster recovery. That
/// includes entries which the node does not know to be committed: they may have been acknowledged.
/// Also returns the members.
pub async fn load_task_state(
    config: &ClusterConfig,
    runtime: &Runtime,
) -> Result<(Vec<Member>, TaskState), StartError> {
    let state_file = DurableFile::new(config, runtime, STATE_FILE);
    let (mut state, _) = state_file.load_content(AppliedState::from_records).await?;
    state_file.close().await;
    let log_file = DurableFile::new(config, runtime, LOG_FILE);
    let mut log = log_file.load_content(Log::from_records).await?.0.unwrap_or_default();
    log_file.close().await;
    let applied = state.header.meta.last_log_id;
    if log.header.purged.next_index() > applied.next_index() {
        let source = StoreError::Corrupt("it lacks entries that the log has purged".into());
        return Err(StartError::Store {
            path: config.data_directory.join(STATE_FILE.relative_path),
            source,
        });
    }
    align_log(&mut log, applied);
    for mut entry in log.read_entries(applied.next_index()..u64::MAX) {
        // The other nodes' checkpoints are gone, so this node may need the tasks that they released.
        if let EntryPayload::Normal(Command::UpdateRetention(update)) = &mut entry.payload {
            update.floor = None;
            update.shard_floors.clear();
        }
        state.apply_entry(entry);
    }
    Ok((list_members(&state), state.tasks))
}

/// Replaces the stores of a stopped node, so that it starts as the only voter of a new cluster
/// whose state is `tasks`. The new log continues after every position that `tasks` refers to.
pub async fn found_cluster(
    config: &ClusterConfig,
    runtime: &Runtime,
    tasks: TaskState,
) -> std::io::Result<()> {
    let identity = Identity {
        name: config.name.clone(),
        node_id: generate_node_id(runtime),
        cluster_id: Some(runtime.random.generate_u128()),
        has_earlier_data: true,
        is_admitted: true,
    };
    let members = BTreeMap::from([(identity.node_id, Member::from_config(config))]);
    let membership = Membership::new(vec![BTreeSet::from([identity.node_id])], members)
        .expect("the voter is a member");
    let last_position = tasks.get_last_referenced_position();
    let log_id = build_log_id(last_position.term + 1, last_position.index + 1);
    let mut state = AppliedState { tasks, ..Default::default() };
    state.header.cluster_id = identity.cluster_id;
    state.apply_entry(Entry { log_id, payload: EntryPayload::Membership(membership) });
    let mut log = Log::default();
    log.header.identity = identity;
    align_log(&mut log, Some(log_id));
    for (kind, records) in
        [(NEW_STATE_FILE, state.to_records()), (NEW_LOG_FILE, log.take_all_records())]
    {
        let file = DurableFile::new(config, runtime, kind);
        file.replace_records(records).await;
        file.close().await;
    }
    complete_founding(&*runtime.disk, &config.data_directory)
}

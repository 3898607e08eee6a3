//! The task state in memory, its periodic persistence, and Raft snapshots of it.
//!
//! The file is the snapshot: building one only syncs the file, and its records are read only when
//! a follower needs them.

use std::collections::BTreeMap;
use std::io;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::{Stream, TryStreamExt};
use lockstep_runtime::{ClusterId, Priority, Runtime};
use lockstep_tasks::{
    Command, LogPosition, MemberRecord, RecordChange, Reply, TaskOperation, TaskState,
};
use lockstep_types::NodeId;
use lockstep_types::encoding::{decode_tagged, encode_tagged};
use openraft::storage::{EntryResponder, RaftStateMachine};
use openraft::type_config::alias::SnapshotOf;
use openraft::{EntryPayload, RaftSnapshotBuilder};
use serde::{Deserialize, Serialize};
use tokio::sync::{Mutex, Notify, OwnedMutexGuard, watch};

use super::durable_file::DurableFile;
use super::record_file::{Records, StoreError};
use super::state_lock::{StateLock, leave_executor};
use crate::consensus::types::{
    Entry, LogId, Membership, RaftTypes, SnapshotMeta, StoredMembership, to_position,
};

/// Differs from every key of [`TaskState`].
const HEADER_KEY: &[u8] = &[0xfe];
/// The state is also synced after this many entries, because encoding their changes blocks all readers.
const MAX_UNSYNCED_ENTRY_COUNT: u64 = 1024;

pub type Snapshot = SnapshotOf<RaftTypes, SnapshotData>;

#[derive(Clone)]
pub enum SnapshotData {
    /// The file of a store, which is at least as new as the snapshot's metadata.
    Stored(Arc<StateStore>),
    Received(Records),
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct StateHeader {
    pub cluster_id: Option<ClusterId>,
    pub meta: SnapshotMeta,
}

impl StateHeader {
    fn from_records(records: &Records) -> Result<Self, StoreError> {
        let record = records.iter().find(|(key, _)| *key == HEADER_KEY);
        Ok(record.map(|(_, value)| decode_tagged(value)).transpose()?.unwrap_or_default())
    }

    fn to_record(&self) -> RecordChange {
        RecordChange { key: HEADER_KEY.into(), value: Some(encode_tagged(self)) }
    }
}

fn list_member_records(membership: &Membership) -> BTreeMap<NodeId, MemberRecord> {
    membership.nodes().map(|(id, member)| (*id, member.to_record())).collect()
}

/// The task state with the log position and the membership that it reflects.
#[derive(Default)]
pub struct AppliedState {
    pub header: StateHeader,
    pub tasks: TaskState,
    /// Stays set if applying an entry panics.
    pub(super) is_applying: bool,
}

impl AppliedState {
    pub(super) fn from_records(records: &Records) -> Result<Self, StoreError> {
        let mut tasks =
            TaskState::from_records(records.iter().filter(|(key, _)| *key != HEADER_KEY))
                .map_err(StoreError::from_decode_error)?;
        let header = StateHeader::from_records(records)?;
        // The task state of an earlier release lacks the members.
        tasks.set_member_records(list_member_records(header.meta.last_membership.membership()));
        Ok(Self { header, tasks, is_applying: false })
    }

    pub(super) fn to_records(&self) -> Records {
        self.assert_consistent();
        self.tasks.to_records().chain([self.header.to_record()]).collect()
    }

    pub(super) fn apply_entry(&mut self, entry: Entry) -> Reply {
        let position = to_position(entry.log_id);
        self.is_applying = true;
        self.header.meta.last_log_id = Some(entry.log_id);
        let mut reply = Reply::Applied;
        match entry.payload {
            EntryPayload::Normal(command) => reply = self.tasks.apply(position, command),
            EntryPayload::Blank => self.tasks.apply_blank(position),
            EntryPayload::Membership(membership) => {
                self.tasks.apply_membership(position, membership.get_joint_config().clone());
                self.tasks.set_member_records(list_member_records(&membership));
                self.header.meta.last_membership =
                    StoredMembership::new(Some(entry.log_id), membership);
            }
        }
        self.is_applying = false;
        reply
    }

    /// Ends the process, through its background task, instead of storing or extending a state that
    /// holds part of an entry.
    fn assert_consistent(&self) {
        let log_id = self.header.meta.last_log_id;
        assert!(!self.is_applying, "applying the log entry {log_id:?} panicked");
    }

    fn get_position(&self) -> LogPosition {
        self.header.meta.last_log_id.map(to_position).unwrap_or_default()
    }
}

/// The content of the file at one log position.
pub struct ExportedState {
    pub meta: SnapshotMeta,
    pub records: Records,
}

pub struct StateStore {
    pub(super) file: DurableFile,
    runtime: Runtime,
    state: Arc<StateLock<AppliedState>>,
    /// Updated under the write lock of `state`.
    applied: watch::Sender<LogPosition>,
    /// A copy for the authentication of searches, which must not wait for `state`.
    api_key_revision: AtomicU64,
    /// The file is at least this new.
    synced: watch::Sender<SnapshotMeta>,
    sync_requested: Notify,
    /// Its lock orders all uses of `file`. Concurrent transfers share the export that it refers to.
    last_export: Mutex<Weak<ExportedState>>,
    state_machine_lock: Arc<Mutex<()>>,
}

impl StateStore {
    pub(super) fn new(
        runtime: Runtime,
        file: DurableFile,
        state: AppliedState,
        is_synced: bool,
    ) -> Arc<Self> {
        let synced = if is_synced { state.header.meta.clone() } else { SnapshotMeta::default() };
        Arc::new(Self {
            file,
            runtime,
            applied: watch::Sender::new(state.get_position()),
            api_key_revision: state.tasks.api_key_revision().into(),
            synced: watch::Sender::new(synced),
            state: Arc::new(StateLock::new(state)),
            sync_requested: Notify::new(),
            last_export: Mutex::default(),
            state_machine_lock: Arc::default(),
        })
    }

    pub fn read_state<T>(&self, reader: impl FnOnce(&AppliedState) -> T) -> T {
        reader(&self.state.read())
    }

    pub fn watch_applied(&self) -> watch::Receiver<LogPosition> {
        self.applied.subscribe()
    }

    pub fn get_api_key_revision(&self) -> u64 {
        self.api_key_revision.load(Ordering::Acquire)
    }

    pub fn get_synced_log_id(&self) -> Option<LogId> {
        self.synced.borrow().last_log_id
    }

    /// Waits until the previous Raft instance has stopped applying entries.
    pub async fn acquire_state_machine(
        self: &Arc<Self>,
        cluster_id: Option<ClusterId>,
    ) -> StateMachine {
        let guard = self.state_machine_lock.clone().lock_owned().await;
        let mut state = self.state.write();
        state.assert_consistent();
        state.header.cluster_id = cluster_id;
        StateMachine { store: self.clone(), _guard: guard }
    }

    /// Waits until every entry applied so far is durable.
    pub async fn sync_state(&self) {
        let applied = self.read_state(|state| state.header.meta.last_log_id);
        if self.get_synced_log_id() < applied {
            self.sync_requested.notify_one();
            let mut synced = self.synced.subscribe();
            drop(synced.wait_for(|meta| meta.last_log_id >= applied).await);
        }
    }

    /// Returns the content of the file, at `min_log_id` or later.
    pub async fn export_state(&self, min_log_id: Option<LogId>) -> io::Result<Arc<ExportedState>> {
        let mut last_export = self.last_export.lock().await;
        if let Some(export) = last_export.upgrade()
            && export.meta.last_log_id >= min_log_id
        {
            return Ok(export);
        }
        let result = self.file.run_operation(move |file| {
            let records = file.read_records()?;
            let meta = StateHeader::from_records(&records)?.meta;
            if meta.last_log_id < min_log_id {
                return Err(StoreError::Corrupt("it lacks its last commit".to_owned()));
            }
            Ok(Arc::new(ExportedState { meta, records }))
        });
        let result = result.await;
        match &result {
            Ok(export) => *last_export = Arc::downgrade(export),
            Err(error @ StoreError::Corrupt(_)) => {
                tracing::error!(%error, "rewriting the task store from memory");
                self.file.replace_records(self.dump_records().await).await;
            }
            Err(_) => {}
        }
        result.map_err(io::Error::other)
    }

    /// Rewrites the file from memory if it is damaged.
    pub(super) async fn scrub_file(&self) -> Result<(), String> {
        let _file_guard = self.last_export.lock().await;
        if self.file.find_damage().await? {
            self.file.replace_records(self.dump_records().await).await;
        }
        Ok(())
    }

    pub(super) async fn run_writer(&self, sync_interval: Duration) {
        loop {
            tokio::time::timeout(sync_interval, self.sync_requested.notified())
                .await
                .unwrap_or_default();
            let _file_guard = self.last_export.lock().await;
            if self.read_state(|state| state.header.meta.last_log_id) == self.get_synced_log_id()
                && self.file.get_error().is_none()
            {
                continue;
            }
            let state = self.state.clone();
            let take_changes = move || {
                let mut state = state.write();
                state.assert_consistent();
                (state.tasks.take_changes(), state.header.clone())
            };
            let (mut changes, header) =
                self.runtime.run_blocking(Priority::Foreground, take_changes).await;
            changes.push(header.to_record());
            self.file.commit_changes(changes, || self.dump_records()).await;
            self.synced.send_replace(header.meta);
        }
    }

    fn publish_state(&self, state: &AppliedState) {
        self.api_key_revision.store(state.tasks.api_key_revision(), Ordering::Release);
        self.applied.send_replace(state.get_position());
    }

    async fn dump_records(&self) -> Records {
        let state = self.state.clone();
        self.runtime.run_blocking(Priority::Foreground, move || state.read().to_records()).await
    }

    async fn install_records(&self, records: Records) -> Result<(), StoreError> {
        let encoded = records.clone();
        let decode = move || AppliedState::from_records(&encoded);
        let installed = self.runtime.run_blocking(Priority::Foreground, decode).await?;
        let _file_guard = self.last_export.lock().await;
        self.file.replace_records(records).await;
        let mut state = self.state.write();
        let previous = std::mem::replace(&mut *state, installed);
        self.synced.send_replace(state.header.meta.clone());
        self.publish_state(&state);
        // Freeing a million tasks takes too long for the async executor.
        drop(self.runtime.run_blocking(Priority::Background, move || drop(previous)));
        Ok(())
    }

    fn get_snapshot(self: &Arc<Self>) -> Snapshot {
        let meta = self.synced.borrow().clone();
        Snapshot { meta, snapshot: SnapshotData::Stored(self.clone()) }
    }
}

impl RaftSnapshotBuilder<RaftTypes> for Arc<StateStore> {
    type SnapshotData = SnapshotData;

    async fn build_snapshot(&mut self) -> io::Result<Snapshot> {
        self.sync_state().await;
        Ok(self.get_snapshot())
    }
}

/// The exclusive right of one Raft instance to change the task state.
pub struct StateMachine {
    store: Arc<StateStore>,
    _guard: OwnedMutexGuard<()>,
}

impl RaftStateMachine<RaftTypes> for StateMachine {
    type SnapshotData = SnapshotData;
    type SnapshotBuilder = Arc<StateStore>;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, StoredMembership)> {
        let meta = self.store.read_state(|state| state.header.meta.clone());
        Ok((meta.last_log_id, meta.last_membership))
    }

    async fn apply<S>(&mut self, mut entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<RaftTypes>>> + Unpin + Send,
    {
        while let Some((entry, responder)) = entries.try_next().await? {
            // Cancelation and deletion may visit a million tasks.
            let is_long = matches!(&entry.payload, EntryPayload::Normal(Command::RegisterTask(task)) if !matches!(task.operation, TaskOperation::Index(_)));
            if (entry.log_id.index + 1).is_multiple_of(MAX_UNSYNCED_ENTRY_COUNT) {
                self.store.sync_requested.notify_one();
            }
            let apply_entry = || {
                let mut state = self.store.state.write();
                let reply = state.apply_entry(entry);
                self.store.publish_state(&state);
                reply
            };
            let reply = if is_long { leave_executor(apply_entry) } else { apply_entry() };
            if let Some(responder) = responder {
                responder.send(reply);
            }
            tokio::task::consume_budget().await;
        }
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> Arc<StateStore> {
        self.store.clone()
    }

    async fn install_snapshot(
        &mut self,
        meta: &SnapshotMeta,
        data: SnapshotData,
    ) -> io::Result<()> {
        let records = match data {
            SnapshotData::Stored(source) => {
                source.export_state(meta.last_log_id).await?.records.clone()
            }
            SnapshotData::Received(records) => records,
        };
        self.store.install_records(records).await.map_err(io::Error::other)
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<Snapshot>> {
        Ok(Some(self.store.get_snapshot()).filter(|snapshot| snapshot.meta.last_log_id.is_some()))
    }
}

//! openraft's log storage: reads come from memory, and one writer task commits changes in groups.

use std::fmt::Debug;
use std::io;
use std::ops::{Bound, RangeBounds};
use std::sync::Arc;
use std::time::Duration;

use openraft::storage::{IOFlushed, RaftLogStorage};
use openraft::{LogIdOptionExt, LogState, RaftLogReader};
use parking_lot::Mutex;
use tokio::sync::futures::Notified;
use tokio::sync::{Notify, oneshot};

use super::durable_file::DurableFile;
use super::log::{Identity, Log};
use super::marker::Marker;
use crate::consensus::types::{Entry, LogId, RaftTypes, Vote};

type SyncCallback = Box<dyn FnOnce() + Send>;

pub struct LogStore {
    pub(super) file: DurableFile,
    log: Mutex<Log>,
    marker: Arc<Marker>,
    /// The last entry of the newest commit.
    synced_log_id: Mutex<Option<LogId>>,
    /// Each runs once all changes that preceded it are durable.
    callbacks: Mutex<Vec<SyncCallback>>,
    commit_requested: Notify,
    entries_changed: Notify,
    committed: Notify,
}

impl LogStore {
    pub(super) fn new(file: DurableFile, log: Log, marker: Arc<Marker>) -> Arc<Self> {
        Arc::new(Self {
            file,
            synced_log_id: log.get_last_log_id().into(),
            log: Mutex::new(log),
            marker,
            callbacks: Mutex::default(),
            commit_requested: Notify::new(),
            entries_changed: Notify::new(),
            committed: Notify::new(),
        })
    }

    /// Whether this node has ruled out that its disk was restored from an old image.
    pub fn is_verified(&self) -> bool {
        self.marker.is_verified()
    }

    /// Whether this node is unverified, and knows that its disk is older than its marker was.
    pub fn is_rolled_back(&self) -> bool {
        self.marker.is_rolled_back()
    }

    pub fn mark_verified(&self, cause: &str) {
        if self.marker.mark_verified() {
            tracing::info!("this node's disk is verified: {cause}");
            // The commit writes the marker.
            self.commit_requested.notify_one();
        }
    }

    pub fn get_synced_log_id(&self) -> Option<LogId> {
        *self.synced_log_id.lock()
    }

    pub fn get_commit_age(&self) -> Duration {
        self.file.get_commit_age()
    }

    /// Completes when the next commit is durable.
    pub fn wait_for_commit(&self) -> Notified<'_> {
        self.committed.notified()
    }

    pub fn read_log<T>(&self, reader: impl FnOnce(&Log) -> T) -> T {
        reader(&self.log.lock())
    }

    pub fn get_identity(&self) -> Identity {
        self.read_log(|log| log.header.identity.clone())
    }

    /// Waits until the log holds `log_id`, durably or not, or has purged it.
    pub async fn wait_for_entry(&self, log_id: LogId) {
        loop {
            let changed = self.entries_changed.notified();
            if self.read_log(|log| log.contains_log_id(log_id) || log.header.purged > Some(log_id))
            {
                return;
            }
            changed.await;
        }
    }

    /// Applies `update` atomically, and waits until the whole log is durable.
    pub async fn update_log(&self, update: impl FnOnce(&mut Log)) {
        update(&mut self.log.lock());
        self.sync_log().await;
    }

    pub async fn sync_log(&self) {
        let (sender, receiver) = oneshot::channel();
        self.request_commit(Box::new(move || sender.send(()).unwrap_or_default()));
        if receiver.await.is_err() {
            // The writer was stopped by a shutdown, so the change must not be reported as durable.
            std::future::pending().await
        }
    }

    pub(super) async fn run_writer(&self) {
        loop {
            self.commit_requested.notified().await;
            let callbacks = std::mem::take(&mut *self.callbacks.lock());
            self.commit_changes().await;
            callbacks.into_iter().for_each(|callback| callback());
            if self.read_log(Log::has_pending_deletions) {
                self.commit_requested.notify_one();
            }
        }
    }

    /// Calls must not overlap.
    pub(super) async fn commit_changes(&self) {
        let (changes, point) = {
            let mut log = self.log.lock();
            (log.take_changes(), log.get_point())
        };
        let marker = self.marker.clone();
        let dump_records = || async { self.log.lock().take_all_records() };
        self.file
            .commit_changes_then(changes, dump_records, move || marker.write_marker(point))
            .await;
        *self.synced_log_id.lock() = point.last_log_id;
        self.committed.notify_waiters();
    }

    /// No commit completes until the result is dropped.
    #[cfg(test)]
    pub async fn block_commits(self: &Arc<Self>) -> oneshot::Sender<()> {
        let ((started, start), (release, released)) = (oneshot::channel(), oneshot::channel());
        let store = self.clone();
        tokio::spawn(async move {
            let block = |_: &mut _| Ok(started.send(()).map(|()| released.blocking_recv()));
            drop(store.file.run_operation(block).await);
        });
        start.await.expect("the store is open");
        release
    }

    fn request_commit(&self, callback: SyncCallback) {
        let mut callbacks = self.callbacks.lock();
        if callbacks.is_empty() {
            self.commit_requested.notify_one();
        }
        callbacks.push(callback);
    }
}

impl RaftLogReader<RaftTypes> for Arc<LogStore> {
    async fn try_get_log_entries<R: RangeBounds<u64> + Clone + Debug + Send>(
        &mut self,
        range: R,
    ) -> io::Result<Vec<Entry>> {
        let start = match range.start_bound() {
            Bound::Included(index) => *index,
            Bound::Excluded(index) => index.saturating_add(1),
            Bound::Unbounded => 0,
        };
        let end = match range.end_bound() {
            Bound::Included(index) => index.saturating_add(1),
            Bound::Excluded(index) => *index,
            Bound::Unbounded => u64::MAX,
        };
        Ok(self.read_log(|log| log.read_entries(start..end).collect()))
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        Ok(self.read_log(|log| log.header.vote))
    }
}

impl RaftLogStorage<RaftTypes> for Arc<LogStore> {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<RaftTypes>> {
        Ok(self.read_log(|log| LogState {
            last_purged_log_id: log.header.purged,
            last_log_id: log.get_last_log_id(),
        }))
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        let previous = self.log.lock().header.vote.replace(*vote);
        // Raft's safety rests on the term and the candidate. That the candidate has won is stored
        // with the next commit, which removes two commits from every failover.
        if previous.is_none_or(|previous| previous.leader_id != vote.leader_id) {
            self.sync_log().await;
        }
        Ok(())
    }

    /// The value is stored with the next commit. An older value only shortens the replay at startup.
    async fn save_committed(&mut self, committed: Option<LogId>) -> io::Result<()> {
        self.log.lock().header.committed = committed;
        Ok(())
    }

    async fn read_committed(&mut self) -> io::Result<Option<LogId>> {
        Ok(self.read_log(|log| log.header.committed))
    }

    async fn append<I>(&mut self, entries: I, callback: IOFlushed<RaftTypes>) -> io::Result<()>
    where
        I: IntoIterator<Item = Entry> + Send,
    {
        let mut log = self.log.lock();
        entries.into_iter().try_for_each(|entry| log.append_entry(&entry))?;
        drop(log);
        self.request_commit(Box::new(move || callback.io_completed(Ok(()))));
        self.entries_changed.notify_waiters();
        Ok(())
    }

    /// Becomes durable together with the next append or vote.
    async fn truncate_after(&mut self, last_log_id: Option<LogId>) -> io::Result<()> {
        self.log.lock().truncate_from(last_log_id.next_index());
        Ok(())
    }

    /// Does not wait for the disk, because openraft sends no heartbeat until this returns.
    async fn purge(&mut self, log_id: LogId) -> io::Result<()> {
        self.log.lock().purge_through(log_id);
        self.entries_changed.notify_waiters();
        self.commit_requested.notify_one();
        Ok(())
    }
}

//! Holds the files of backups open while a client copies them. The checkpoint of another shard is
//! held by one of its members, and read through the node that has opened the backup.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use lockstep_runtime::{Lane, Priority, Request};
use lockstep_tasks::ApiKeyIdentity;
use lockstep_types::{ApiError, Checkpoint, ErrorCode, IndexFile, ShardId, SharedBytes};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::format::BackupLocation;
use crate::node_context::NodeContext;
use crate::replica::count_batches;

/// A backup is closed after this long without a request.
const IDLE_TIMEOUT: Duration = Duration::from_secs(600);
const MAX_OPEN_BACKUP_COUNT: usize = 8;
const CHUNK_BYTES: u64 = 2 << 20;
const FORWARD_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct HeldCheckpoint {
    pub shard: ShardId,
    /// `None` if the shard has taken no checkpoint yet. A local one keeps its files on disk.
    pub checkpoint: Option<Arc<Checkpoint>>,
    /// `None` for this node's own checkpoint.
    location: Option<BackupLocation>,
}

enum FileSource {
    Memory(SharedBytes),
    Index,
    Member(BackupLocation),
}

struct OpenBackup {
    checkpoints: Vec<HeldCheckpoint>,
    /// By hexadecimal hash.
    files: BTreeMap<String, (IndexFile, FileSource)>,
    /// The API key that opened it.
    owner: OnceLock<ApiKeyIdentity>,
}

/// Reads a chunk of the file with a hexadecimal hash from an offset, or closes the backup.
#[derive(Serialize, Deserialize)]
struct AccessBackup {
    id: u64,
    chunk: Option<(String, u64)>,
}

impl Request for AccessBackup {
    type Response = Result<Bytes, ApiError>;
    const SERVICE: &'static str = "backup.access";
    const LANE: Lane = Lane::Bulk;
}

#[derive(Serialize, Deserialize)]
struct HoldCheckpoint {
    shard: ShardId,
}

impl Request for HoldCheckpoint {
    type Response = Result<HeldCheckpoint, ApiError>;
    const SERVICE: &'static str = "backup.hold_checkpoint";
    const LANE: Lane = Lane::Bulk;
}

pub(super) fn build_unavailable_error(cause: impl std::fmt::Display) -> ApiError {
    let message =
        format!("This node cannot serve a backup now: {cause}. Retry, or use another node.");
    ApiError::new(ErrorCode::ReplicaUnavailable, message)
}

pub(super) struct HeldFiles {
    node: Arc<NodeContext>,
    /// Each open backup by id, with the time of its last request.
    open_backups: Mutex<BTreeMap<u64, (Arc<OpenBackup>, Instant)>>,
}

impl HeldFiles {
    pub fn register(node: &Arc<NodeContext>) -> Arc<Self> {
        let files = Arc::new(Self { node: node.clone(), open_backups: Mutex::default() });
        let context = &node.replica.context;
        context.register_service(&files, |files, request| async move {
            files.access_own_backup(request).await
        });
        context.register_service(&files, Self::handle_hold_checkpoint);
        files
    }

    /// Fails unless this node is in `shard`, and can replay from its checkpoint.
    fn get_own_checkpoint(&self, shard: ShardId) -> Result<HeldCheckpoint, ApiError> {
        let replica = &self.node.replica;
        let checkpoint = replica.snapshot_server.get_verified_checkpoint();
        let batch_count = count_batches(checkpoint.as_ref().map(|checkpoint| checkpoint.position));
        if replica.context.get_own_shard() != Some(shard)
            || batch_count < replica.context.get_own_retention_floor()
        {
            return Err(build_unavailable_error("its checkpoint is too far behind"));
        }
        Ok(HeldCheckpoint { shard, checkpoint, location: None })
    }

    async fn handle_hold_checkpoint(
        self: Arc<Self>,
        request: HoldCheckpoint,
    ) -> Result<HeldCheckpoint, ApiError> {
        self.check_capacity().await?;
        let own = self.get_own_checkpoint(request.shard)?;
        Ok(HeldCheckpoint { location: Some(self.hold_files(vec![own.clone()], Vec::new())), ..own })
    }

    /// Takes this node's checkpoint of `shard`, or else the newest that a member offers.
    pub async fn hold_checkpoint(&self, shard: ShardId) -> Result<HeldCheckpoint, ApiError> {
        let own = self.get_own_checkpoint(shard);
        if own.is_ok() || !self.node.read_state(|state| state.is_sharded()) {
            return own;
        }
        let ids = self.node.read_state(|state| {
            let mut ids = Vec::from_iter(state.list_shard_node_ids(shard));
            let records = &state.retention().members;
            ids.sort_by_key(|id| Reverse(records.get(id).and_then(|record| record.checkpoint)));
            ids
        });
        let (view, timeout) = (self.node.consensus.get_view(), self.node.config.raft.call_timeout);
        for member in ids.iter().filter_map(|id| view.members.get(id)) {
            if let Ok(Ok(held)) =
                self.node.endpoint.call(&member.address, &HoldCheckpoint { shard }, timeout).await
            {
                return Ok(held);
            }
        }
        Err(build_unavailable_error(format_args!("no member of shard {shard} offers a checkpoint")))
    }

    /// Ignores errors, because a member closes an abandoned hold by itself.
    pub async fn release_checkpoints(&self, checkpoints: impl Iterator<Item = &HeldCheckpoint>) {
        self.call_holders(checkpoints, None).await;
    }

    async fn call_holders(
        &self,
        checkpoints: impl Iterator<Item = &HeldCheckpoint>,
        chunk: Option<(String, u64)>,
    ) {
        let timeout = self.node.config.raft.call_timeout;
        let locations = Vec::from_iter(checkpoints.filter_map(|held| held.location.clone()));
        join_all(locations.iter().map(|it| self.call_member(it, chunk.clone(), timeout))).await;
    }

    pub fn hold_files(
        &self,
        checkpoints: Vec<HeldCheckpoint>,
        contents: Vec<(IndexFile, SharedBytes)>,
    ) -> BackupLocation {
        let index_files = checkpoints.iter().flat_map(|held| {
            let files = held.checkpoint.iter().flat_map(|checkpoint| &checkpoint.files);
            files.map(|file| {
                (*file, held.location.clone().map_or(FileSource::Index, FileSource::Member))
            })
        });
        let contents = contents.into_iter().map(|(file, bytes)| (file, FileSource::Memory(bytes)));
        let files = index_files.chain(contents).map(|it| (it.0.hash.to_string(), it)).collect();
        let id = self.node.runtime.random.generate_u64();
        let backup = OpenBackup { checkpoints, files, owner: OnceLock::new() };
        self.open_backups.lock().insert(id, (Arc::new(backup), Instant::now()));
        BackupLocation { node_name: self.node.config.name.clone(), id }
    }

    pub fn set_owner(&self, id: u64, owner: ApiKeyIdentity) {
        if let Some((backup, _)) = self.open_backups.lock().get(&id) {
            backup.owner.get_or_init(|| owner);
        }
    }

    /// Closes the idle backups, and renews the holds of the others on other members. Never returns.
    pub async fn run_expiry(&self) {
        loop {
            tokio::time::sleep(IDLE_TIMEOUT / 10).await;
            self.close_backups(|_, requested_at| requested_at.elapsed() > IDLE_TIMEOUT).await;
            let checkpoints = Vec::from_iter(
                self.open_backups
                    .lock()
                    .values()
                    .flat_map(|(backup, _)| backup.checkpoints.clone()),
            );
            // Any read renews a hold, even that of a file which it lacks.
            self.call_holders(checkpoints.iter(), Some(Default::default())).await;
        }
    }

    async fn close_backups_of_deleted_keys(&self) {
        let get_owner = |(id, (backup, _)): (&u64, &(Arc<OpenBackup>, _))| {
            Some((*id, backup.owner.get()?.clone()))
        };
        let mut owners = BTreeMap::from_iter(self.open_backups.lock().iter().filter_map(get_owner));
        owners.retain(|_, key| self.node.read_state(|state| state.check_key_exists(key).is_err()));
        if !owners.is_empty() {
            self.close_backups(|id, _| owners.contains_key(&id)).await;
        }
    }

    pub async fn check_capacity(&self) -> Result<(), ApiError> {
        self.close_backups_of_deleted_keys().await;
        if self.open_backups.lock().len() < MAX_OPEN_BACKUP_COUNT {
            return Ok(());
        }
        let message = format!("This node already has {MAX_OPEN_BACKUP_COUNT} open backups.");
        Err(ApiError::new(ErrorCode::TooManyRequests, message))
    }

    /// A load balancer sends each request of one backup to any node.
    pub async fn access_backup(
        &self,
        location: BackupLocation,
        chunk: Option<(String, u64)>,
    ) -> Result<Bytes, ApiError> {
        let is_remote = location.node_name != self.node.config.name
            && !self.node.consensus.get_view().find_member_ids(&location.node_name).is_empty();
        match is_remote {
            true => self.call_member(&location, chunk, FORWARD_TIMEOUT).await,
            false => self.access_own_backup(AccessBackup { id: location.id, chunk }).await,
        }
    }

    async fn call_member(
        &self,
        BackupLocation { node_name, id }: &BackupLocation,
        chunk: Option<(String, u64)>,
        timeout: Duration,
    ) -> Result<Bytes, ApiError> {
        let view = self.node.consensus.get_view();
        let member = view.members.values().find(|member| member.name == *node_name);
        let member =
            member.ok_or_else(|| build_unavailable_error(format!("`{node_name}` was removed")))?;
        (self.node.endpoint.call(&member.address, &AccessBackup { id: *id, chunk }, timeout).await)
            .map_err(|error| build_unavailable_error(format!("`{node_name}`: {error}")))?
    }

    async fn access_own_backup(&self, request: AccessBackup) -> Result<Bytes, ApiError> {
        let AccessBackup { id, chunk } = request;
        let Some((hash, offset)) = chunk else {
            self.close_backups(|other_id, _| other_id == id).await;
            return Ok(Bytes::new());
        };
        let backup = self.open_backups.lock().get_mut(&id).map(|(backup, requested_at)| {
            *requested_at = Instant::now();
            backup.clone()
        });
        let (file, source) = backup.as_ref().and_then(|b| b.files.get(&hash)).ok_or_else(|| {
            let name = &self.node.config.name;
            let message =
                format!("Node `{name}` has no open backup `{id}` with the file `{hash}`.");
            ApiError::new(ErrorCode::BackupNotFound, message)
        })?;
        let offset = offset.min(file.size_bytes);
        match source {
            FileSource::Memory(bytes) => {
                let end = file.size_bytes.min(offset + CHUNK_BYTES);
                Ok(Bytes::copy_from_slice(&(**bytes).as_ref()[offset as usize..end as usize]))
            }
            FileSource::Index => {
                let read =
                    self.node.replica.snapshot_server.read_index_file(*file, offset, CHUNK_BYTES);
                read.await.map_err(build_unavailable_error)
            }
            FileSource::Member(location) => {
                self.call_member(location, Some((hash, offset)), FORWARD_TIMEOUT).await
            }
        }
    }

    /// Dropping a backup may delete files, so it runs as a blocking job.
    async fn close_backups(&self, is_closed: impl Fn(u64, Instant) -> bool) {
        let closed = Vec::from_iter(
            self.open_backups.lock().extract_if(.., |id, (_, time)| is_closed(*id, *time)),
        );
        let checkpoints = Vec::from_iter(closed.iter().flat_map(|(_, (it, _))| &it.checkpoints));
        self.release_checkpoints(checkpoints.into_iter()).await;
        self.node.runtime.run_blocking(Priority::Background, move || drop(closed)).await;
    }
}

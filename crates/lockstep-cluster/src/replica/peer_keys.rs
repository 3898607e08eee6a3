//! The API keys of a peer from which this node has copied index state that is ahead of its log.
//!
//! The local log may lack the deletion of a key, which must not read the documents that were written
//! after it. A copied checkpoint survives a restart, so the list is stored in `tasks/peer-keys`.
//! Only the applier changes it.

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use arc_swap::ArcSwapOption;
use lockstep_runtime::{Disk, Lane, Priority, Request};
use lockstep_tasks::{ApiKey, TaskState};
use lockstep_types::TimestampMicros;
use serde::{Deserialize, Serialize};

use super::ReplicaContext;
use crate::backup::{BackupError, decode_record, encode_record};

const LIST_PATH: &str = "tasks/peer-keys";

/// The reply shares its lane with payloads and snapshot chunks.
const CALL_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Serialize, Deserialize)]
struct KeyList {
    revision: u64,
    /// `created_at` of each key, by uid.
    creation_times: BTreeMap<String, TimestampMicros>,
}

impl KeyList {
    /// Returns `None` if the file at `path` does not exist.
    fn read_file(disk: &dyn Disk, path: &Path) -> io::Result<Option<Self>> {
        match disk.read_file(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            content => decode_record(&content?, LIST_PATH).map(Some).map_err(|_| {
                io::Error::new(io::ErrorKind::InvalidData, "wrong checksum or format")
            }),
        }
    }

    fn is_key_deleted(&self, key: &ApiKey, local_revision: u64) -> bool {
        self.revision > local_revision && self.creation_times.get(&key.uid) != Some(&key.created_at)
    }
}

/// The response is `None` unless the peer's keys are newer than `known_revision`.
#[derive(Serialize, Deserialize)]
struct ListKeys {
    known_revision: u64,
}

impl Request for ListKeys {
    type Response = Option<KeyList>;
    const SERVICE: &'static str = "replica.list_keys";
    const LANE: Lane = Lane::Bulk;
}

#[derive(Default)]
pub(crate) struct PeerKeys {
    list: ArcSwapOption<KeyList>,
}

impl PeerKeys {
    pub fn register_service(context: &ReplicaContext) {
        let consensus = context.consensus.clone();
        context.endpoint.register_service(move |ListKeys { known_revision }| {
            std::future::ready(consensus.read_state(|state| {
                let revision = state.api_key_revision();
                let times = state.api_keys().map(|key| (key.uid.clone(), key.created_at));
                (revision > known_revision)
                    .then(|| KeyList { revision, creation_times: times.collect() })
            }))
        });
    }

    /// Whether a peer has applied the deletion of `key`, which exists at `local_revision`.
    pub fn is_key_deleted(&self, key: &ApiKey, local_revision: u64) -> bool {
        self.list.load().as_ref().is_some_and(|list| list.is_key_deleted(key, local_revision))
    }

    /// Removes the keys that a peer has deleted from the `state` of a stopped node. It blocks.
    pub fn remove_deleted_keys(
        disk: &dyn Disk,
        data_directory: &Path,
        state: &mut TaskState,
    ) -> Result<(), BackupError> {
        let path = data_directory.join(LIST_PATH);
        let list = KeyList::read_file(disk, &path).map_err(|error| {
            BackupError::Unusable(format!(
                "cannot read {}: {error}; use another node, or delete that file to keep this \
                 node's API keys, including any that its peers have deleted",
                path.display()
            ))
        })?;
        let revision = state.api_key_revision();
        if let Some(list) = list.filter(|list| list.revision > revision) {
            let keys = state.api_keys().filter(|key| !list.is_key_deleted(key, revision));
            state.replace_api_keys(keys.cloned().collect());
        }
        Ok(())
    }

    /// Call it before the checkpoint is loaded.
    pub async fn load_list(&self, context: &ReplicaContext) {
        let list = access_file(context, |disk, path| KeyList::read_file(disk, &path)).await;
        let list = list.unwrap_or_else(|error| {
            tracing::warn!(%error, "cannot read {LIST_PATH}; API keys get 503 until the log catches up");
            Some(KeyList { revision: u64::MAX, creation_times: BTreeMap::new() })
        });
        self.list.store(list.map(Arc::new));
    }

    /// Call it after the peer at `address` has sent a batch or offered a checkpoint, and before that
    /// is published.
    pub async fn fetch_list(&self, context: &ReplicaContext, address: &str) -> io::Result<()> {
        let stored_revision = self.list.load().as_ref().map_or(0, |list| list.revision);
        let known_revision = stored_revision.max(context.consensus.get_api_key_revision());
        let reply =
            context.endpoint.call(address, &ListKeys { known_revision }, CALL_TIMEOUT).await;
        let reply = reply.map_err(|error| {
            io::Error::other(format!("the peer at {address} lists no API keys: {error}"))
        });
        let Some(list) = reply? else { return Ok(()) };
        let content = encode_record(&list);
        access_file(context, move |disk, path| disk.write_file_atomically(&path, &content)).await?;
        self.list.store(Some(Arc::new(list)));
        Ok(())
    }

    /// Call it when the local log has every batch of the index. A file that remains after an error or
    /// a power loss is deleted after the next start.
    pub async fn delete_list(&self, context: &ReplicaContext) {
        if self.list.load().is_some() {
            self.list.store(None);
            access_file(context, |disk, path| disk.remove_file_if_present(&path)).await.ok();
        }
    }
}

async fn access_file<T: Send + 'static>(
    context: &ReplicaContext,
    operation: impl FnOnce(&dyn Disk, PathBuf) -> T + Send + 'static,
) -> T {
    let (disk, path) = (context.runtime.disk.clone(), context.data_directory.join(LIST_PATH));
    context.runtime.run_blocking(Priority::Foreground, move || operation(&*disk, path)).await
}

//! The generations and the archive in a backup directory.
//!
//! | Name | Content |
//! | --- | --- |
//! | `generations/<number>` | A [`Generation`]. A higher number is newer |
//! | `manifest` | The generation of a backup of format version 1, which is the oldest |
//! | `archive/<batch uid>` | Consecutive batches from that uid on |
//! | `unfinished-tasks/<number>` | Tasks that were slow to finish. Their batches supersede them |
//! | `last-restore` | With shards, the last task of the newest restore, and the shards that it has so far |
//! | `api-keys` | The newest API keys that any backup has seen |
//! | `owner` | The cluster of all these, the id of the archive's pin, their last task, the last members and webhooks, and a detected fork |
//!
//! A record is written only after its files, and removed before them, so an interruption at any
//! point leaves every remaining record whole.

use lockstep_runtime::ClusterId;
use lockstep_tasks::TaskState;
use lockstep_types::{BatchUid, Digest, TaskUid};
use serde::{Deserialize, Serialize};

use super::directory::BackupDirectory;
use super::format::{ApiKeys, ArchivedBatch, Generation, MemberList, WebhookList};
use super::store::FILES_NAME;
use super::{BackupError, migration};

const GENERATIONS_NAME: &str = "generations";
pub const ARCHIVE_NAME: &str = "archive";
const API_KEYS_NAME: &str = "api-keys";
pub const UNFINISHED_TASKS_NAME: &str = "unfinished-tasks";
pub const LAST_RESTORE_NAME: &str = "last-restore";
const OWNER_NAME: &str = "owner";
const VERSION_1_MANIFEST_NAME: &str = "manifest";
/// New batches are appended to a smaller archive file by replacing it.
const MIN_ARCHIVE_FILE_BYTES: usize = 256 << 10;

#[derive(Serialize, Deserialize)]
struct Owner {
    cluster_id: Option<ClusterId>,
    pin_id: u64,
    /// The newest record with tasks holds this task, which reveals the loss of that record.
    #[serde(default)]
    recorded_task_uid: Option<TaskUid>,
    /// Whether no record holds a later task. Before release 0.4.0, only a new file was recorded.
    #[serde(default)]
    is_last_task_recorded: bool,
    /// The last task of the archived batches. Release 0.4.0 omits it.
    #[serde(default)]
    archived_task_uid: Option<TaskUid>,
    /// The newest that the archive has seen.
    #[serde(default)]
    membership: Option<MemberList>,
    /// The newest that the archive or a generation has seen.
    #[serde(default)]
    webhooks: Option<WebhookList>,
    /// Whether a writer has found that the cluster lost a task of this directory.
    #[serde(default)]
    has_forked: bool,
}

pub(super) fn format_record_name(directory: &str, number: u64) -> String {
    format!("{directory}/{number:020}")
}

#[derive(Clone)]
pub struct BackupCatalog {
    pub directory: BackupDirectory,
}

impl BackupCatalog {
    /// The name of the file that a writer locks.
    pub const LOCK_NAME: &str = "lock";
    /// In a bucket, the directory of the readers' locks.
    pub const READERS_NAME: &str = "readers";
    /// In a bucket, the directory that names the unfinished uploads.
    pub const UPLOADS_NAME: &str = "uploads";
    /// In a bucket, the record of the requests to delete files that may still arrive.
    pub const DELETIONS_NAME: &str = "unconfirmed-deletions";

    /// Refuses a directory that holds anything but a backup, such as a node's data.
    pub fn check_entries(&self) -> Result<(), BackupError> {
        let known_names = [
            GENERATIONS_NAME,
            ARCHIVE_NAME,
            API_KEYS_NAME,
            UNFINISHED_TASKS_NAME,
            LAST_RESTORE_NAME,
            OWNER_NAME,
            VERSION_1_MANIFEST_NAME,
            FILES_NAME,
            Self::LOCK_NAME,
            Self::READERS_NAME,
            Self::UPLOADS_NAME,
            Self::DELETIONS_NAME,
            "lost+found",
        ];
        let mut names = self.directory.store.list_entries("")?.into_iter();
        names
            .find(|name| !known_names.contains(&name.trim_end_matches(".tmp")))
            .map_or(Ok(()), |name| {
                Err(BackupError::Unusable(format!("`{name}` in it is not part of a backup")))
            })
    }

    /// Binds an unused directory to `cluster_id`, and refuses one of another cluster. Returns the id
    /// of the archive's pin, which is `new_pin_id` for an unused directory.
    pub fn claim_directory(
        &self,
        cluster_id: Option<ClusterId>,
        new_pin_id: u64,
    ) -> Result<u64, BackupError> {
        let _guard = self.directory.update_lock.lock();
        let stored: Option<Owner> = self.directory.read_record(OWNER_NAME)?;
        let owner_id = match &stored {
            Some(owner) => owner.cluster_id,
            None => self.find_newest_generation()?.map_or(cluster_id, |newest| newest.cluster_id),
        };
        if owner_id != cluster_id {
            return Err(BackupError::Unusable(format!(
                "the directory holds backups of cluster {:032x}, and the node belongs to cluster \
                 {:032x}; give each cluster, also a restored one, its own directory",
                owner_id.unwrap_or_default(),
                cluster_id.unwrap_or_default()
            )));
        }
        let Some(owner) = stored else {
            let owner = Owner {
                cluster_id,
                pin_id: new_pin_id,
                recorded_task_uid: None,
                is_last_task_recorded: false,
                archived_task_uid: None,
                membership: None,
                webhooks: None,
                has_forked: false,
            };
            self.directory.write_record(OWNER_NAME, &owner)?;
            return Ok(new_pin_id);
        };
        Ok(owner.pin_id)
    }

    /// Returns a task that the backup reaches unless one of its records is missing.
    pub(super) fn read_recorded_task_uid(&self) -> Result<Option<TaskUid>, BackupError> {
        let owner: Option<Owner> = self.directory.read_record(OWNER_NAME)?;
        Ok(owner.and_then(|owner| owner.recorded_task_uid))
    }

    pub(super) fn read_archived_task_uid(&self) -> Result<Option<TaskUid>, BackupError> {
        let owner: Option<Owner> = self.directory.read_record(OWNER_NAME)?;
        Ok(owner.and_then(|owner| owner.archived_task_uid))
    }

    /// Whether the backup is known to have held no task from `uid` on, even in a damaged record.
    pub(super) fn ends_before_task(&self, uid: TaskUid) -> Result<bool, BackupError> {
        let owner: Option<Owner> = self.directory.read_record(OWNER_NAME)?;
        Ok(owner.is_some_and(|it| it.is_last_task_recorded && it.recorded_task_uid < Some(uid)))
    }

    /// Stores the result of `update` if that returns `true`. Has no effect before
    /// [`Self::claim_directory`].
    fn update_owner(&self, update: impl FnOnce(&mut Owner) -> bool) -> Result<(), BackupError> {
        let _guard = self.directory.update_lock.lock();
        if let Some(mut owner) = self.directory.read_record(OWNER_NAME)?
            && update(&mut owner)
        {
            self.directory.write_record(OWNER_NAME, &owner)?;
        }
        Ok(())
    }

    /// Call this after writing the record that holds task `uid`. With `is_last`, no earlier record
    /// holds a later task than the recorded one.
    pub(super) fn record_task_uid(
        &self,
        uid: Option<TaskUid>,
        is_last: bool,
    ) -> Result<(), BackupError> {
        self.update_owner(|owner| {
            owner.recorded_task_uid = owner.recorded_task_uid.max(uid);
            owner.is_last_task_recorded |= is_last;
            true
        })
    }

    pub(super) fn read_webhooks(&self) -> Result<Option<WebhookList>, BackupError> {
        let owner: Option<Owner> = self.directory.read_record(OWNER_NAME)?;
        Ok(owner.and_then(|owner| owner.webhooks))
    }

    /// Has no effect unless `list` differs from the stored one, and is not older.
    pub fn write_webhooks(&self, list: WebhookList) -> Result<(), BackupError> {
        self.update_owner(|owner| {
            let is_new = owner.webhooks.as_ref().is_none_or(|stored| {
                stored.webhooks != list.webhooks && stored.log_position <= list.log_position
            });
            owner.webhooks = Some(list);
            is_new
        })
    }

    pub(super) fn read_membership(&self) -> Result<Option<MemberList>, BackupError> {
        let owner: Option<Owner> = self.directory.read_record(OWNER_NAME)?;
        Ok(owner.and_then(|owner| owner.membership))
    }

    pub fn write_membership(&self, membership: &MemberList) -> Result<(), BackupError> {
        self.update_owner(|owner| {
            owner.membership = Some(membership.clone());
            true
        })
    }

    pub fn has_recorded_fork(&self) -> Result<bool, BackupError> {
        let owner: Option<Owner> = self.directory.read_record(OWNER_NAME)?;
        Ok(owner.is_some_and(|owner| owner.has_forked))
    }

    pub(super) fn record_fork(&self, has_forked: bool) -> Result<(), BackupError> {
        self.update_owner(|owner| {
            std::mem::replace(&mut owner.has_forked, has_forked) != has_forked
        })
    }

    /// Returns the names of the generations, oldest first.
    pub fn list_generations(&self) -> Result<Vec<String>, BackupError> {
        let mut names = self.directory.store.list_entries("")?;
        names.retain(|name| name == VERSION_1_MANIFEST_NAME);
        let numbers = self.list_numbers(GENERATIONS_NAME)?.into_iter();
        names.extend(numbers.map(|number| format_record_name(GENERATIONS_NAME, number)));
        Ok(names)
    }

    pub fn read_generation(&self, name: &str) -> Result<Generation, BackupError> {
        let build_error = || BackupError::Unusable(format!("`{name}` has disappeared"));
        if name != VERSION_1_MANIFEST_NAME {
            return self.directory.read_record(name)?.ok_or_else(build_error);
        }
        let bytes = self.directory.store.read_record(name)?.ok_or_else(build_error)?;
        let manifest = migration::decode_manifest(&bytes, "the backup manifest")?;
        let task_state = self.directory.read_file(manifest.task_state)?;
        Ok(Generation::new(manifest, (*task_state).as_ref())?.0)
    }

    pub fn find_newest_generation(&self) -> Result<Option<Generation>, BackupError> {
        self.list_generations()?.last().map(|name| self.read_generation(name)).transpose()
    }

    /// Returns the newest `periodic_count` generations that are not additional, and the additional
    /// ones after the oldest of them. The newest is first.
    pub fn read_newest_generations(
        &self,
        periodic_count: usize,
    ) -> Result<Vec<Generation>, BackupError> {
        self.read_last_generations(&mut self.list_generations()?, periodic_count)
    }

    /// Like [`Self::read_newest_generations`], and removes the returned ones from `names`.
    pub(super) fn read_last_generations(
        &self,
        names: &mut Vec<String>,
        mut periodic_count: usize,
    ) -> Result<Vec<Generation>, BackupError> {
        let mut generations = Vec::new();
        while periodic_count > 0
            && let Some(name) = names.pop()
        {
            let generation = self.read_generation(&name)?;
            periodic_count -= usize::from(!generation.is_additional);
            generations.push(generation);
        }
        Ok(generations)
    }

    /// Refuses a generation that is older than the newest one, which it would push out.
    pub fn check_successor(&self, generation: &Generation) -> Result<(), BackupError> {
        let Some(newest) = self.find_newest_generation()? else { return Ok(()) };
        if generation.log_position >= newest.log_position
            && generation.last_task_uid >= newest.last_task_uid
        {
            return Ok(());
        }
        let format_uid = |uid: Option<u64>| uid.map_or("none".into(), |uid| uid.to_string());
        Err(BackupError::Unusable(format!(
            "the node's state (last task {}) is older than the directory's newest backup (last task \
             {}); use another node",
            format_uid(generation.last_task_uid),
            format_uid(newest.last_task_uid)
        )))
    }

    /// Adds `generation`, whose files are all written. It replaces one of the same log position.
    pub fn add_generation(
        &self,
        generation: &Generation,
        state: &TaskState,
    ) -> Result<(), BackupError> {
        self.write_api_keys(&ApiKeys::from_state(state))?;
        self.write_webhooks(WebhookList::from_state(state, generation.log_position))?;
        let newest = self.find_newest_generation()?;
        let is_repeated = !generation.is_additional
            && newest.is_some_and(|newest| newest.log_position == generation.log_position);
        let last_number = self.list_numbers(GENERATIONS_NAME)?.pop();
        let number = last_number.map_or(1, |number| number + u64::from(!is_repeated));
        self.directory.write_record(&format_record_name(GENERATIONS_NAME, number), generation)?;
        self.record_task_uid(generation.last_task_uid, !generation.manifest.is_stale)
    }

    pub fn read_api_keys(&self) -> Result<Option<ApiKeys>, BackupError> {
        self.directory.read_record(API_KEYS_NAME)
    }

    /// Every generation but that of format version 1 was written after the API keys.
    pub(super) fn expects_api_keys(&self) -> Result<bool, BackupError> {
        Ok(!self.list_numbers(GENERATIONS_NAME)?.is_empty())
    }

    /// Has no effect unless `keys` are newer than the stored ones.
    pub fn write_api_keys(&self, keys: &ApiKeys) -> Result<(), BackupError> {
        let _guard = self.directory.update_lock.lock();
        if self.read_api_keys()?.is_none_or(|stored| stored.revision < keys.revision) {
            self.directory.write_record(API_KEYS_NAME, keys)?;
        }
        Ok(())
    }

    /// Returns the first batch uid of each archive file that may hold `batch_uid` or a later one.
    pub(super) fn list_archive_files(
        &self,
        batch_uid: BatchUid,
    ) -> Result<Vec<BatchUid>, BackupError> {
        Ok(self.split_archive_files(batch_uid)?.1)
    }

    /// Returns the archive files before those of [`Self::list_archive_files`], and those.
    pub(super) fn split_archive_files(
        &self,
        batch_uid: BatchUid,
    ) -> Result<(Vec<BatchUid>, Vec<BatchUid>), BackupError> {
        let mut first_uids = self.list_numbers(ARCHIVE_NAME)?;
        let earlier_count = first_uids.partition_point(|uid| *uid <= batch_uid).saturating_sub(1);
        let later_uids = first_uids.split_off(earlier_count);
        Ok((first_uids, later_uids))
    }

    pub(super) fn read_archive_file(
        &self,
        first_uid: BatchUid,
    ) -> Result<Vec<ArchivedBatch>, BackupError> {
        let name = format_record_name(ARCHIVE_NAME, first_uid);
        Ok(self.directory.read_record(&name)?.unwrap_or_default())
    }

    /// Returns `None` for a corrupt file, which counts as missing.
    pub(super) fn read_intact_batches(
        &self,
        first_uid: BatchUid,
    ) -> Result<Option<Vec<ArchivedBatch>>, BackupError> {
        match self.read_archive_file(first_uid) {
            Err(BackupError::Corrupt(_) | BackupError::Unsupported { .. }) => Ok(None),
            result => result.map(Some),
        }
    }

    /// Passes `visit_batch` each archived batch from `first_uid` on.
    pub fn visit_archived_batches(
        &self,
        first_uid: BatchUid,
        mut visit_batch: impl FnMut(&ArchivedBatch),
    ) -> Result<(), BackupError> {
        for uid in self.list_archive_files(first_uid)? {
            let batches = self.read_intact_batches(uid)?.unwrap_or_default();
            batches.iter().filter(|batch| batch.uid >= first_uid).for_each(&mut visit_batch);
        }
        Ok(())
    }

    pub(super) fn read_last_batch(&self) -> Result<Option<ArchivedBatch>, BackupError> {
        for uid in self.list_numbers(ARCHIVE_NAME)?.into_iter().rev() {
            if let Some(mut batches) = self.read_intact_batches(uid)? {
                return Ok(batches.pop());
            }
        }
        Ok(None)
    }

    pub fn open_archive(&self) -> Result<ArchiveWriter, BackupError> {
        let end = self.read_last_batch()?.map(|batch| (batch.uid, batch.digest));
        Ok(ArchiveWriter { catalog: self.clone(), open_batches: Vec::new(), end })
    }

    pub(super) fn list_numbers(&self, name: &str) -> Result<Vec<u64>, BackupError> {
        Ok(self
            .directory
            .store
            .list_entries(name)?
            .iter()
            .filter_map(|name| name.parse().ok())
            .collect())
    }
}

pub struct ArchiveWriter {
    catalog: BackupCatalog,
    /// The content of the last file while it is small.
    open_batches: Vec<ArchivedBatch>,
    end: Option<(BatchUid, Digest)>,
}

impl ArchiveWriter {
    /// The uid and the digest of the last archived batch.
    pub fn get_end(&self) -> Option<(BatchUid, Digest)> {
        self.end
    }

    /// Durably appends `batches`, whose payload files are all written.
    pub fn append_batches(&mut self, batches: Vec<ArchivedBatch>) -> Result<(), BackupError> {
        let (Some(first), Some(last)) = (batches.first(), batches.last()) else { return Ok(()) };
        assert!(self.end.is_none_or(|(uid, _)| uid < first.uid), "batch {} is archived", first.uid);
        let end = Some((last.uid, last.digest));
        // A failed write may have taken effect, so the next attempt must replace the same file.
        let mut content = self.open_batches.clone();
        if content.last().is_some_and(|previous| previous.uid + 1 != first.uid) {
            content.clear();
        }
        let last_task_uid = last.tasks.last().map(|task| task.replay.uid);
        content.extend(batches);
        let name = format_record_name(ARCHIVE_NAME, content[0].uid);
        let is_small =
            self.catalog.directory.write_record(&name, &content)? < MIN_ARCHIVE_FILE_BYTES;
        self.open_batches = if is_small { content } else { Vec::new() };
        self.end = end;
        self.catalog.update_owner(|owner| {
            owner.recorded_task_uid = owner.recorded_task_uid.max(last_task_uid);
            owner.is_last_task_recorded = true;
            owner.archived_task_uid = last_task_uid;
            true
        })
    }
}

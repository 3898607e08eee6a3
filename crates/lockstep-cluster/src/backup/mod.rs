//! Backups of a running cluster, and the ways back from them.
//!
//! A *generation* is an index checkpoint of each shard, a task state that is at least as new, and the payloads of
//! the tasks between the two. The *archive* continues it with every later finished batch. Large parts
//! are files that are identified by their content, so a backup copies only what the directory lacks.
//!
//! | Module | Side |
//! | --- | --- |
//! | `format`, `migration`, `repetition`, `shard_checkpoints` | What nodes send and directories hold |
//! | `source`, `held_files`, `pins`, `index_replay` | A running node |
//! | `store`, `disk_store`, `directory`, `catalog`, `timeline`, `fork_check`, `pruning`, `unfinished_tasks`, `restore_plan`, `restore_end` | A backup directory |
//! | `founding`, `founding_check`, `index_rebuild`, `shard_survivor` | A stopped node |

mod catalog;
mod directory;
mod disk_store;
mod fork_check;
mod format;
mod founding;
mod founding_check;
mod held_files;
mod index_rebuild;
mod index_replay;
mod migration;
mod pins;
mod pruning;
mod repetition;
mod restore_end;
mod restore_plan;
mod shard_checkpoints;
mod shard_survivor;
mod source;
mod store;
mod timeline;
mod unfinished_tasks;

use std::io;
use std::path::PathBuf;

pub use catalog::{
    ARCHIVE_NAME, ArchiveWriter, BackupCatalog, LAST_RESTORE_NAME, UNFINISHED_TASKS_NAME,
};
pub use directory::{BackupDirectory, BackupFileWriter};
pub use fork_check::{LastTasks, is_task_in_history};
pub use format::{
    ApiKeys, ArchivePage, ArchivedBatch, ArchivedTask, BackupLocation, BackupManifest,
    CLIENT_VERSION_HEADER, Generation, MemberList, UNFINISHED_TASK_HEADER, WebhookList,
    decode_record, encode_record,
};
pub use founding::{RecoveryReport, StoppedNode};
pub use index_replay::ReplayProgress;
use lockstep_payload::PayloadError;
use lockstep_types::versions::UnsupportedVersion;
use lockstep_types::{EngineError, IndexFile, TaskUid};
pub use pruning::PruningPlan;
pub use repetition::{RepeatedTask, ReplayRequest, ReplayStep, redirect_operation};
pub use restore_plan::RestorePlan;
pub use shard_checkpoints::ShardCheckpoints;
pub use source::BackupSource;
pub use store::{
    BackupStore, ChunkVisitor, FILES_NAME, FileOutput, find_file_name, format_file_name,
};
pub use timeline::{IndexSelection, Timeline};
pub use unfinished_tasks::UnfinishedTaskWriter;

use crate::StartError;

#[derive(Debug, thiserror::Error)]
pub enum BackupError {
    #[error("cannot access {}", path.display())]
    Io { path: PathBuf, source: io::Error },
    #[error("{name} is corrupt or from another release: {cause}")]
    Unsupported { name: String, cause: UnsupportedVersion },
    #[error("{0} is corrupt")]
    Corrupt(String),
    /// The store has lost or changed the content of `file`.
    #[error("{cause}")]
    DamagedFile { file: IndexFile, cause: String },
    #[error("the backup has a gap: it lacks task {0}, and holds later ones")]
    Gap(TaskUid),
    #[error("{0}")]
    Unusable(String),
    #[error(transparent)]
    Engine(#[from] EngineError),
    #[error(transparent)]
    Payload(#[from] PayloadError),
    #[error(transparent)]
    Store(#[from] StartError),
}

impl BackupError {
    /// Describes an error of reading an entry, if no retry can succeed.
    fn describe_damage(&self) -> Option<String> {
        const EIO: i32 = 5;
        match self {
            Self::Corrupt(_) | Self::Unsupported { .. } | Self::DamagedFile { .. } => {
                Some(self.to_string())
            }
            Self::Io { path, source } if source.kind() == io::ErrorKind::NotFound => {
                Some(format!("{} is missing", path.display()))
            }
            Self::Io { source, .. } if source.raw_os_error() == Some(EIO) => {
                Some(format!("{self}: {source}"))
            }
            _ => None,
        }
    }

    /// Turns an error of reading `file` into [`Self::DamagedFile`], if no retry can succeed.
    fn attribute_to_file(self, file: IndexFile) -> Self {
        self.describe_damage().map_or(self, |cause| Self::DamagedFile { file, cause })
    }
}

//! The change log: the ids of the documents that each task has changed.
//!
//! - The log is part of a version, so checkpoints, snapshots and backups carry it, and it returns to
//!   an earlier state with the documents. The state digest does not cover it.
//! - A change has a [`ChangePosition`] that derives from the task sequence alone. It is equal on all
//!   replicas and shards, with and without a preparation.
//! - A task only copies the runs that its resolver has encoded. The reader orders them, and cancels
//!   the entries that a rebase has reverted.
//! - Each batch ends with a [`BatchMark`], by which a reader recognizes its history.

mod log;
mod reader;
mod record;
mod run;

pub(crate) use self::log::ChangeLogRecord;
pub use self::log::{ChangeLog, ChangeLogStats};
pub use self::reader::{Change, ChangeKind, ChangePage, ChangePosition};
pub use self::record::BatchMark;
pub(crate) use self::run::ChangedIds;

//! The task state machine: a pure function of the Raft log.
//!
//! [`TaskState`] holds tasks, batches, replay records, idempotency keys, API keys, the write queue
//! and retention in memory. It performs no I/O and reads no clock. The caller persists the records
//! that [`TaskState::take_changes`] returns, and restores the state with [`TaskState::from_records`].

mod api_keys;
mod arrival;
mod backups;
mod command;
mod decision;
mod history;
mod idempotency;
mod layout;
pub mod migration;
mod replacement;
mod replay;
mod retention;
mod shards;
mod slab;
mod state;
mod table;
mod write_queue;

pub use api_keys::{ApiKey, ApiKeyChange, ApiKeyIdentity};
pub use arrival::{ArrivalBound, LeaderTime, LocalTime, TaskArrival};
pub use backups::{BackupPin, Backups, UpdateBackups};
pub use command::*;
pub use decision::{DecideBatch, ReviseTask, ShardedBatch};
pub use history::{
    Batch, BatchListing, Page, PageRequest, Task, TaskFilter, TaskStatus, TaskSummary, TaskType,
    TimeRange, matches_index_pattern,
};
pub use idempotency::{IdempotencyKey, compute_hash};
pub use layout::{FIRST_SHARD, MemberRecord, PendingSplit, ShardOrigin, SplitRequest};
pub use replacement::Assignment;
pub use replay::{MAX_BATCH_TASK_COUNT, ReplayBatch, ReplayTask};
pub use retention::{MemberRetention, PayloadStatus, Retention};
pub use shards::build_shard_unavailable_error;
pub use state::{
    FAULT_TOLERANT_MEMBER_COUNT, RecoveredBatch, SHARDS_VERSION, SplitBlocker, TERMS_PER_EPOCH,
    TaskState,
};
pub use state::{FLAG_WEBHOOK_ID, Webhook, WebhookChange};
pub use table::{DecodeError, RecordChange};
pub use write_queue::{MAX_QUEUED_WRITE_COUNT, QueuedWrite, RequestId};

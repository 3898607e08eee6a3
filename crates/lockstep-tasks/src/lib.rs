//! The task state machine: a pure function of the Raft log.
//!
//! [`TaskState`] holds tasks, batches, replay records, idempotency keys, API keys and retention in
//! memory. It performs no I/O and reads no clock. The caller persists the records that
//! [`TaskState::take_changes`] returns, and restores the state with [`TaskState::from_records`].

mod api_keys;
mod batching;
mod command;
mod history;
mod idempotency;
mod query;
mod recovery;
mod registration;
mod retention;
mod state;
mod table;
mod task_table;

pub use api_keys::{ApiKey, ApiKeyChange};
pub use batching::{MAX_BATCH_TASK_COUNT, ReplayBatch, ReplayTask};
pub use command::*;
pub use history::{Batch, Task, TaskStatus, TaskSummary, TaskType};
pub use idempotency::IdempotencyKey;
pub use query::{BatchListing, Page, PageRequest, TaskFilter, TimeRange, matches_index_pattern};
pub use retention::{MemberRetention, PayloadStatus, Retention};
pub use state::TaskState;
pub use table::{DecodeError, RecordChange};

//! The task history, and the batches that are derived from it.

mod chunk;
mod filter;
mod listing;
mod postings;
mod table;
mod task;

pub use filter::{TaskFilter, TimeRange, matches_index_pattern};
pub use listing::{BatchListing, Page, PageRequest};
pub(crate) use table::TaskTable;
pub use task::{Batch, Task, TaskStatus, TaskSummary, TaskType};

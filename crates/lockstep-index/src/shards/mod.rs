//! Batches of a sharded cluster. A task has the result that it has on the whole index.
//!
//! A partition cannot read the documents of the others, so it applies a task under *assumptions*:
//! that the task succeeds elsewhere, and that it has guessed the task's [`facts`]. Its report has
//! those, and what it has observed in its own documents. If the sum of the observations contradicts
//! an assumption, the leader logs the facts, and the shards compute the batch again from that task.
//!
//! | Module | Scope |
//! | --- | --- |
//! | `facts` | All that a task reads in the whole of its index |
//! | `report` | The engine-defined parts of reports and decisions |
//! | `compute`, `task`, `split`, `removal` | One shard's part of a batch |
//! | `combine` | The verdict, as a pure function of the reports |
//! | `decision` | The effects of a decided batch on the indexes of other shards |

mod combine;
mod compute;
mod decision;
mod encoding;
mod facts;
mod field_limits;
mod removal;
mod report;
mod split;
mod task;

pub(crate) use self::combine::combine_reports;
pub(crate) use self::compute::{ShardBatch, place_missing_index};
pub(crate) use self::report::TaskReport;
pub(crate) use self::split::PreparedSplit;

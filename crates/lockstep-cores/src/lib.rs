//! Divides the cores of the process between requests and background jobs (journal/core-scheduler.md).
//!
//! The rule: background jobs run on the cores that requests leave, and on their guaranteed share if
//! that is more. Kernel priorities cannot express it. A thread with a nice value delays a search
//! by its time slice, one of the idle class starves, and both use up a CPU quota.
//!
//! Scheduling is cooperative. A thread of a [`Job`] computes only while it holds a core, and calls
//! [`yield_core`] about every millisecond. The request executor reports its load, and activates
//! no more workers than [`CoreScheduler::get_request_limit`].

mod allocation;
mod job;
mod placement;
mod scheduler;

pub use allocation::{JobClass, RequestLoad};
pub use job::{Job, release_core, run_in_job, yield_core};
pub use placement::ThreadPlacement;
pub use scheduler::CoreScheduler;

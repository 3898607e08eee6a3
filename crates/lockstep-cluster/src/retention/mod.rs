//! Bounded disks: which payloads and log entries are retained, and the backpressure on writes when
//! replicas do not keep up.

mod payloads;
mod planner;
mod policy;

pub(crate) use payloads::PayloadKeeper;
pub use planner::RetentionPlanner;
pub(crate) use policy::RetentionReport;

//! The replicated log and the task state that it produces.

mod handle;
mod view;

pub use handle::{Applied, Consensus, ConsensusError};
pub use view::{ClusterView, LogStatus, Member, Role};

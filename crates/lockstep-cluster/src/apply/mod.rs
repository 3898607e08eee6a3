//! Everything between the log and the index engine: preparing tasks, applying batches in order,
//! comparing the results with the log, and checkpoints.

mod applier;
mod attempts;
mod checkpointer;
mod peer_batches;
mod preparer;
mod restorer;
mod step;
mod verifier;

pub(crate) use applier::Applier;
pub(crate) use checkpointer::Checkpointer;
pub(crate) use preparer::{Preparer, TaskCost};
pub(crate) use verifier::DigestVerifier;

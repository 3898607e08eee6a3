//! Everything between the log and the index engine: preparing tasks, applying batches in order,
//! comparing the results with those of peers and the log, and checkpoints.

mod applier;
mod attempts;
mod checkpointer;
mod confirmation_file;
mod confirmations;
mod exchange;
mod fence;
mod history;
mod peer_batches;
mod plan;
mod preparer;
mod restorer;
mod step;
mod verifier;

pub(crate) use applier::Applier;
pub(crate) use checkpointer::Checkpointer;
pub(crate) use confirmations::ConfirmationStore;
pub(crate) use exchange::ResultExchange;
pub(crate) use fence::fence_task;
pub(crate) use history::ApplyHistory;
pub(crate) use preparer::{PreparationPermit, Preparer, TaskCost, create_upload_label};
pub(crate) use verifier::DigestVerifier;

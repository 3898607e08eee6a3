//! The write path: tasks, API keys and operator commands, from any node to the log.
//!
//! # Protocol
//!
//! The node that receives a write is its *submitter* ([`submitter`]). It repeats one [`messages`]
//! type, the submission, until the leader ([`registrar`]) has decided the write.
//!
//! 1. **Position.** Writes keep the order in which they reach the leader. A write whose body has
//!    arrived and is still being processed *reserves* its position.
//! 2. **Confirmation.** The leader answers with a token. The submitter checks that the client is
//!    still waiting, and repeats the token. So whatever a client sends after giving up gets a later
//!    position. The leader stores the payload meanwhile.
//! 3. **Listing.** A write that takes long, or waits for one that does, is *listed* in the logged
//!    queue, which a new leader inherits. Later writes pass it unless they conflict with it.
//! 4. **Check.** Each write has bounds of the time at which its last byte arrived ([`arrival`]). It is
//!    refused if a conflicting task may have arrived later. No write is ever moved.
//! 5. **Registration.** The leader appends `RegisterTask`, and answers once that is applied.
//!
//! A write is therefore never reverted by one that was answered, listed or abandoned before it was
//! sent, or that arrived over [`arrival::MAX_CONCURRENT_INTERVAL`] earlier. Only that last clause
//! depends on clocks: the rates of the monotonic clocks must differ by at most 10%.
//!
//! A refusal is final. A delayed attempt can give the write another position, but not confirm it.

mod arrival;
mod commands;
mod messages;
mod pause;
mod previous_release;
mod registrar;
mod submitter;

use std::sync::Arc;

pub(crate) use commands::{fail_task, update_api_key, update_webhook};
pub(crate) use messages::ClientKey;
pub use registrar::MAX_UNLISTED_WRITE_COUNT;
use registrar::Registrar;
pub(crate) use submitter::Writer;
pub use submitter::{ClientConnection, ClientState, HeldTask, TaskRequest};

use crate::background_tasks::BackgroundTasks;
use crate::node_context::NodeContext;

pub(crate) fn start_writer(node: &Arc<NodeContext>, tasks: &BackgroundTasks) -> Arc<Writer> {
    let registrar = Arc::new(Registrar::new(node.config.clone(), &node.replica));
    node.leader_calls.register_service::<commands::SubmitCommand>(node);
    node.leader_calls.register_service::<commands::FailTaskWithKey>(node);
    tasks.spawn_with(&registrar, async |registrar| registrar.run().await);
    Writer::start(node.clone(), registrar, tasks)
}

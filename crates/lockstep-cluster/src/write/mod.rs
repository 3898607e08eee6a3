//! The write path: tasks, API keys and operator commands, from any node to the log.
//!
//! The node that receives a write stages its body and repeats a submission until the leader has
//! decided it ([`submitter`]). The leader orders writes ([`order`]), stores and prepares their
//! payloads, and appends their log entries ([`registrar`]).

mod arrival_time;
mod batching;
mod capacity_check;
mod commands;
mod entry;
mod messages;
mod order;
mod pause;
mod registrar;
mod shared_poll;
mod staging_monitor;
mod submitter;
mod submitter_monitor;

use std::sync::Arc;

pub(crate) use commands::{fail_task, update_api_key};
use registrar::Registrar;
pub(crate) use submitter::Writer;
pub use submitter::{ClientConnection, ClientState, HeldTask, Precondition, TaskRequest};

use crate::background_tasks::BackgroundTasks;
use crate::node_context::NodeContext;

pub(crate) fn start_writer(node: &Arc<NodeContext>, tasks: &BackgroundTasks) -> Arc<Writer> {
    let registrar = Registrar::new(node.config.clone(), &node.replica);
    let writer = Arc::new(Writer {
        node: node.clone(),
        registrar,
        capacity_check: Default::default(),
        shared_poll: Default::default(),
        stalled_uploads: Default::default(),
    });
    node.leader_calls.register_service::<submitter::SubmitTask>(&writer);
    node.leader_calls.register_service::<shared_poll::PollWrites>(&writer);
    node.leader_calls.register_service::<capacity_check::CheckCapacity>(&writer);
    node.leader_calls.register_service::<commands::SubmitCommand>(node);
    node.leader_calls.register_service::<commands::FailTaskWithKey>(node);
    tasks.spawn_with(&writer, async |writer| writer.registrar.run().await);
    tasks.spawn_with(&writer, async |writer| writer.shared_poll.run_polls(&writer).await);
    tasks.spawn_with(&writer, async |writer| writer.capacity_check.run_checks(&writer).await);
    writer
}

//! The write path: tasks, API keys and operator commands, from any node to the log.
//!
//! The node that receives a write stages its body and repeats a submission until the leader has
//! decided it ([`submitter`]). The leader orders writes ([`order`]), stores and prepares their
//! payloads, and appends their log entries ([`session`]).

mod batching;
mod commands;
mod entry;
mod messages;
mod order;
mod pause;
mod registrar;
mod session;
mod submitter;

use std::sync::Arc;

pub(crate) use registrar::Registrar;
pub use submitter::{ClientState, HeldTask, TaskRequest};

use crate::Node;

pub(crate) fn register_write_services(node: &Arc<Node>) {
    node.register_leader_service::<submitter::SubmitTask>();
    node.register_leader_service::<commands::SubmitCommand>();
}

//! The write protocol of a cluster with shards. One Raft round decides each batch.
//!
//! 1. The members of the shards that the batch *involves* compute it and report (`apply/applier`).
//! 2. The leader ([`decider`]) combines two equal reports from each of those shards. If a shard has
//!    assumed a wrong fact about another, it logs `ReviseTask`, and the shards compute again.
//! 3. Otherwise it logs `DecideBatch`. Every node then stages and publishes the batch, and the
//!    receiving nodes answer 202 ([`acknowledgement`]).
//!
//! A shard that lacks working members is *suspended*: the log aborts its undecided tasks, whose
//! requests get 503, and refuses new ones until the shard is resumed. [`table`] has the leader's
//! rules. No timeout matters for safety.

mod acknowledgement;
mod decider;
mod participants;
mod table;

pub(crate) use acknowledgement::wait_for_task_decision;
pub(crate) use decider::BatchDecider;
pub(crate) use participants::{
    Participants, find_placement, list_payload_recipients, wait_for_placement,
};
pub(crate) use table::MemberReport;

//! Membership: joining, replacing a lost id, removal and leadership transfer (I9, I10, I11).
//!
//! A node only asks the leader to record it as a learner ([`admission`]). The leader derives every
//! change of the voters from the members' records ([`voters`]), so a change that a crash interrupts
//! is completed or aborted by the next leader.

mod admission;
mod handover;
mod operator;
mod version;
mod voters;

use std::sync::Arc;

pub(crate) use version::run_version_changes;

use crate::Node;

impl Node {
    pub(crate) fn register_membership_services(self: &Arc<Self>) {
        self.register_admission_service();
        self.register_handover_services();
        let node = self.clone();
        self.endpoint.register_service(move |voters::CheckFreshness| {
            std::future::ready(node.replica.leases.is_fresh())
        });
        self.register_leader_service::<operator::RemoveMember>();
        self.register_leader_service::<operator::TransferLeadership>();
    }
}

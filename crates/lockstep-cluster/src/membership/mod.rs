//! Membership: joining, replacing a lost id, removal and leadership transfer (I9, I10, I11).
//!
//! A node only asks the leader to record it as a learner ([`admission`]). The leader derives every
//! change of the voters from the members' records ([`voters`]), so a change that a crash interrupts
//! is completed or aborted by the next leader.

mod admission;
mod degradation;
mod handover;
mod links;
mod operator;
mod shards;
mod splits;
mod stall;
mod voters;

use std::sync::Arc;

use admission::Admissions;
use degradation::DelayMonitor;
use handover::Watchdog;
use lockstep_tasks::ApiKeyIdentity;
use lockstep_types::ApiError;
pub(crate) use splits::admit_split;
pub(crate) use voters::{VoterChanges, find_role_blocker, find_shrink_blocker};

use crate::background_tasks::BackgroundTasks;
use crate::cluster_version::run_version_changes;
use crate::node_context::NodeContext;
use crate::write::Writer;

pub(crate) struct Membership {
    node: Arc<NodeContext>,
    pub voters: Arc<VoterChanges>,
    watchdog: Arc<Watchdog>,
}

impl Membership {
    pub fn start(writer: &Arc<Writer>, tasks: &BackgroundTasks) -> Self {
        let node = &writer.node;
        let voters = VoterChanges::register(node);
        let admissions = Admissions::register(node, voters.clone());
        links::register_link_services(node);
        splits::register_preparation_service(node);
        node.leader_calls.register_service::<operator::RemoveMember>(&voters);
        node.leader_calls.register_service::<operator::TransferLeadership>(node);
        tasks.spawn_with(&admissions, async |admissions| admissions.run_admission_requests().await);
        tasks.spawn_with(&admissions, async |admissions| admissions.run_member_probes().await);
        tasks.spawn_with(&voters, async |voters| voters.run_voter_changes().await);
        tasks.spawn_with(node, async |node| {
            run_version_changes(&node.config, &node.consensus).await
        });
        tasks.spawn_with(writer, async |writer| shards::run_layout_changes(&writer).await);
        let delays = DelayMonitor::register(node);
        let watchdog = Watchdog::new(node, delays.clone());
        tasks.spawn_with(&delays, async |delays| delays.run_measurements().await);
        tasks.spawn_with(&watchdog, async |watchdog| watchdog.run_checks().await);
        tasks.spawn_with(&watchdog, async |watchdog| watchdog.run_delay_checks().await);
        tasks.spawn_with(&watchdog, async |watchdog| watchdog.run_stall_checks().await);
        Self { node: node.clone(), voters, watchdog }
    }

    pub fn list_handover_counts(&self) -> Vec<(&'static str, u64)> {
        self.watchdog.list_handover_counts()
    }

    pub fn remove_member(
        &self,
        name: &str,
        authorizing_key: Option<ApiKeyIdentity>,
    ) -> impl Future<Output = Result<(), ApiError>> {
        operator::remove_member(&self.voters, name, authorizing_key)
    }

    pub fn transfer_leadership(
        &self,
        target: Option<&str>,
        authorizing_key: Option<ApiKeyIdentity>,
    ) -> impl Future<Output = Result<String, ApiError>> {
        operator::transfer_leadership(&self.node, target, authorizing_key)
    }

    pub async fn resign_leadership(&self) {
        handover::resign_leadership(&self.node).await;
    }
}

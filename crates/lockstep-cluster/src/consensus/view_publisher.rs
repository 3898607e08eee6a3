//! Publishes the [`ClusterView`] of this node.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use lockstep_types::NodeId;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::Instant;

use super::storage::Stores;
use super::types::Membership;
use super::{ClusterView, Member, Role};

pub(super) struct ViewPublisher {
    own_address: String,
    view: watch::Sender<Arc<ClusterView>>,
    /// The members as the log records them. Its lock orders the updates of `view`.
    recorded_members: Mutex<BTreeMap<NodeId, Member>>,
    leaderless_since: Mutex<Option<Instant>>,
}

impl ViewPublisher {
    pub fn new(own_address: String) -> Self {
        Self {
            own_address,
            view: watch::Sender::default(),
            recorded_members: Mutex::default(),
            leaderless_since: Mutex::new(Some(Instant::now())),
        }
    }

    pub fn get_view(&self) -> Arc<ClusterView> {
        self.view.borrow().clone()
    }

    pub fn watch_view(&self) -> watch::Receiver<Arc<ClusterView>> {
        self.view.subscribe()
    }

    /// Returns the first view that satisfies `predicate`.
    pub async fn wait_for_view(
        &self,
        predicate: impl Fn(&ClusterView) -> bool,
    ) -> Arc<ClusterView> {
        let mut views = self.watch_view();
        let view = views.wait_for(|view| predicate(view)).await;
        view.expect("`self` holds the sender").clone()
    }

    /// Whether the log's record of `node_id` has the flags of `member`.
    pub fn is_recorded(&self, node_id: NodeId, member: &Member) -> bool {
        self.recorded_members.lock().get(&node_id).is_some_and(|record| {
            let Member { added_after_index, move_id, .. } = *record;
            *record
                == Member {
                    added_after_index,
                    move_id,
                    ..member.clone().with_assignment_of(record)
                }
        })
    }

    pub fn get_recorded_member(&self, node_id: NodeId) -> Option<Member> {
        self.recorded_members.lock().get(&node_id).cloned()
    }

    pub fn get_leaderless_duration(&self) -> Duration {
        self.leaderless_since.lock().map_or(Duration::ZERO, |since| since.elapsed())
    }

    /// Publishes the view of a node whose Raft instance is not running.
    pub fn publish_stored_view(&self, stores: &Stores) {
        let (node_id, term) =
            stores.log.read_log(|log| (log.header.identity.node_id, log.header.get_term()));
        let membership = stores.find_last_membership();
        let is_voter = membership.voter_ids().any(|id| id == node_id);
        let role = if is_voter { Role::Follower } else { Role::Learner };
        self.publish_view(ClusterView { node_id, role, term, ..Default::default() }, &membership);
    }

    /// Dials the member `node_id` at `address` until the log records another address for it. If
    /// most members move at once, they must reach each other before they can change the log.
    /// While there is a leader, it decides instead, and refuses a second copy of a running node.
    pub fn learn_address(&self, node_id: NodeId, address: &str) {
        let _guard = self.recorded_members.lock();
        let mut view = self.get_view();
        if view.leader_id.is_none()
            && view.members.get(&node_id).is_some_and(|member| member.address != address)
        {
            Arc::make_mut(&mut view)
                .members
                .entry(node_id)
                .and_modify(|m| m.address = address.into());
            self.view.send_replace(view);
        }
    }

    /// Completes `view` with `membership`, and publishes it if it differs from the current view.
    pub fn publish_view(&self, mut view: ClusterView, membership: &Membership) {
        let mut recorded_members = self.recorded_members.lock();
        let current = self.get_view();
        let summarize = |view: &ClusterView| (view.node_id, view.role, view.term, view.leader_id);
        if summarize(&view) == summarize(&current)
            && membership.nodes().eq(&*recorded_members)
            && *membership.get_joint_config() == current.voter_sets
        {
            return;
        }
        view.members = membership.nodes().map(|(id, member)| (*id, member.clone())).collect();
        let previous_members = std::mem::replace(&mut *recorded_members, view.members.clone());
        for (id, member) in &mut view.members {
            if *id == view.node_id {
                member.address = self.own_address.clone();
            } else if previous_members.get(id).is_some_and(|old| old.address == member.address) {
                member.address = current.members[id].address.clone();
            }
        }
        view.voter_sets = membership.get_joint_config().clone();
        if view.leader_id.is_some() != current.leader_id.is_some() {
            *self.leaderless_since.lock() = view.leader_id.is_none().then(Instant::now);
        }
        tracing::info!(
            role = ?view.role,
            term = view.term,
            leader = view.get_leader().map(|leader| &leader.name),
            voter_count = membership.voter_ids().count(),
            member_count = view.members.len(),
            "cluster view changed"
        );
        self.view.send_replace(Arc::new(view));
    }
}

//! The invariants, checked from outside the nodes after every step.
//!
//! The checker reads each node's public state and its simulated disk, and compares them with what
//! clients sent and received and with what other nodes have shown. A violation panics with a
//! message that starts with the label of the promise or invariant.
//!
//! | Module | Checks |
//! | --- | --- |
//! | `writes` | P1 and P4: responses against the tasks that exist |
//! | `order` | No write reverts a later one, whatever the wall clocks show |
//! | `tasks` | I2 to I5 and I15: one task history, with correct outcomes and digests |
//! | `reads` | P5, I3 and I13 to I15: the content and the freshness of searches |
//! | `storage` | I1 and I6 to I9: what is durable on which disks, and what is deleted |
//! | `copies` | I8: no node deletes a checkpoint that its shard needs, also after a fork |
//! | this one | I10 to I12: cluster ids, Raft ids and leaders |

mod copies;
mod order;
mod reads;
mod storage;
mod tasks;
mod writes;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use lockstep_cluster::Node;
use lockstep_cluster::consensus::ClusterView;
use lockstep_types::{Digest, NodeId};
pub use storage::has_recovered;
pub use writes::Write;

use crate::environment::parse_host_index;
use crate::host::Host;

#[derive(Default)]
pub struct Checker {
    pub now: Duration,
    pub counters: BTreeMap<&'static str, u64>,
    pub writes: writes::WriteHistory,
    /// The wrong record contents of injected divergences.
    pub injected_contents: BTreeSet<Digest>,
    pub has_wall_clock_errors: bool,
    /// Set by a scenario that exceeds the fault model. The hosts then no longer share one history.
    pub is_fork_expected: bool,
    /// Creation takes the same path as revocation, and is simpler to check.
    pub last_created_key_uid: Option<String>,
    /// The error message of the operator's last `fail-task`, until the operator has read it.
    pub fail_task_refusal: Option<String>,
    queue: order::QueueHistory,
    history: tasks::TaskHistory,
    storage: storage::StorageHistory,
    observations: BTreeMap<usize, Observation>,
    cluster_id: Option<String>,
    leaders_by_term: BTreeMap<u64, NodeId>,
    hosts_by_node_id: BTreeMap<NodeId, usize>,
    /// Ids whose disk was wiped.
    wiped_node_ids: BTreeSet<NodeId>,
    /// The view of the node that first showed the newest log index.
    newest_view: Arc<ClusterView>,
}

/// What was last checked on one process, so that unchanged state is not checked again.
#[derive(Default)]
struct Observation {
    started_at: Duration,
    view: Arc<ClusterView>,
    applied_index: u64,
    read: reads::ReadObservation,
    journal: storage::JournalRecords,
}

impl Checker {
    pub fn count_event(&mut self, name: &'static str) {
        *self.counters.entry(name).or_default() += 1;
    }

    pub fn check_host(&mut self, host: &Host, hosts: &[Host]) {
        copies::check_checkpoint_deletion(self, host, hosts);
        if self.is_fork_expected {
            return;
        }
        let observation = self.observations.remove(&host.index);
        let Some((process, node)) = host.process.as_ref().zip(host.get_node()) else { return };
        let mut observation =
            observation.filter(|old| old.started_at == process.started_at).unwrap_or_default();
        observation.started_at = process.started_at;
        observation.read.serving_since.get_or_insert(self.now);
        let _context = process.executor.runtime.enter();
        let view = node.consensus().get_view();
        if !Arc::ptr_eq(&view, &observation.view) {
            self.check_identity(host, node, &view);
            observation.view = view;
        }
        let applied = node.consensus().get_applied();
        if applied.index != observation.applied_index {
            observation.applied_index = applied.index;
            let is_newest = applied.index > self.get_committed_index();
            node.read_state(|state| {
                self.check_task_state(applied, state);
                if is_newest {
                    self.count_assignments(&observation.view);
                    self.newest_view = observation.view.clone();
                    storage::check_durability(self, state, hosts);
                }
            });
        }
        storage::check_deletions(self, host, node, &mut observation.journal);
        if process.is_serving() {
            observation.read.running_step_count += u64::from(host.resume_at <= self.now);
            reads::check_search(self, node, &process.engine, &mut observation.read);
        }
        if process.engine.take_installation_flag() {
            self.count_event("index snapshots installed");
        }
        self.observations.insert(host.index, observation);
    }

    fn count_assignments(&mut self, view: &ClusterView) {
        for (id, member) in view.members.iter().filter(|(_, member)| member.is_spare) {
            let previous = self.newest_view.members.get(id);
            if previous.is_some_and(|previous| previous.assignment != member.assignment) {
                self.count_event("spares assigned");
            } else if view.is_voter(*id) && !self.newest_view.is_voter(*id) {
                self.count_event("spares promoted");
            }
        }
    }

    pub fn check_final_state(&mut self, hosts: &[Host]) {
        self.writes.check_responses(&self.history.tasks);
        hosts.iter().for_each(storage::check_log_has_no_payload);
        self.counters.insert("tasks", self.get_task_count());
        self.counters.insert("leaders elected", self.leaders_by_term.len() as u64);
    }

    pub fn record_wipe(&mut self, host_index: usize) {
        let ids = self.hosts_by_node_id.iter().filter(|(_, index)| **index == host_index);
        self.wiped_node_ids.extend(ids.map(|(id, _)| id));
    }

    /// An image from before a wipe brings its id back.
    pub fn record_rollback(&mut self, host_index: usize) {
        self.wiped_node_ids.retain(|id| self.hosts_by_node_id[id] != host_index);
    }

    /// Returns the hosts that vote in every current voter set. Empty before the cluster forms.
    pub fn list_voter_hosts(&self) -> BTreeSet<usize> {
        let host_sets = self.storage.voter_sets.iter().map(|voters| {
            voters.iter().filter_map(|id| self.hosts_by_node_id.get(id).copied()).collect()
        });
        host_sets.reduce(|left: BTreeSet<_>, right| &left & &right).unwrap_or_default()
    }

    pub fn is_member(&self, host_index: usize) -> bool {
        let mut ids =
            self.newest_view.members.keys().chain(self.storage.voter_sets.iter().flatten());
        ids.any(|id| self.hosts_by_node_id.get(id) == Some(&host_index))
    }

    fn check_identity(&mut self, host: &Host, node: &Node, view: &ClusterView) {
        if let Some(cluster_id) = node.get_node_status().cluster_id
            && view.leader_id.is_some()
        {
            let expected = self.cluster_id.get_or_insert(cluster_id.clone());
            assert_eq!(cluster_id, *expected, "I10: a second cluster was founded");
        }
        let node_id = view.node_id;
        assert!(!self.wiped_node_ids.contains(&node_id), "I11: a wiped node reuses id {node_id:x}");
        self.hosts_by_node_id.insert(node_id, host.index);
        for (id, member) in &view.members {
            self.hosts_by_node_id.insert(*id, parse_host_index(&member.name));
        }
        if let Some(term) = view.get_leading_term() {
            let leader_id = *self.leaders_by_term.entry(term).or_insert(node_id);
            assert_eq!(leader_id, node_id, "I12: term {term} has two leaders");
        }
    }
}

//! One lease table for each shard. A holder is late only in comparison with its own shard, because
//! the other shards have less to do for the same batch. A batch finishes in all tables at once.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use lockstep_tasks::{FIRST_SHARD, TaskState};
use lockstep_types::{BatchUid, NodeId, ShardId};

use super::messages::HoldRequest;
use super::table::{FinishBlocker, LeaseTable};
use crate::consensus::ClusterView;

/// A shard without voters counts its majority as if it had at most this many.
const MAX_COUNTED_MEMBER_COUNT: usize = 3;

pub(super) struct ShardTables {
    tables: BTreeMap<ShardId, LeaseTable>,
    /// Selects the table of a node's sessions. A removed node keeps its entry, like its lease.
    node_shards: BTreeMap<NodeId, ShardId>,
    /// The applied log index when the layout was last read, and each shard's member count then.
    layout: Option<(u64, BTreeMap<ShardId, usize>)>,
}

impl ShardTables {
    pub fn new(first_table: LeaseTable) -> Self {
        let tables = BTreeMap::from([(FIRST_SHARD, first_table)]);
        Self { tables, node_shards: BTreeMap::new(), layout: None }
    }

    /// An unsharded cluster has no other table.
    pub fn get_first_table(&mut self) -> &mut LeaseTable {
        self.tables.get_mut(&FIRST_SHARD).expect("no table is removed")
    }

    fn get_node_shard(&self, node_id: NodeId) -> ShardId {
        self.node_shards.get(&node_id).copied().unwrap_or(FIRST_SHARD)
    }

    pub fn get_node_table(&mut self, node_id: NodeId) -> &mut LeaseTable {
        self.tables.get_mut(&self.get_node_shard(node_id)).expect("each known shard has a table")
    }

    /// `state` includes the log entry at `log_index`.
    pub fn observe_log(
        &mut self,
        state: &TaskState,
        log_index: u64,
        view: &ClusterView,
        now: Duration,
    ) {
        if state.is_sharded() && self.layout.as_ref().is_none_or(|(index, _)| *index != log_index) {
            self.layout = Some((log_index, self.read_layout(state, view)));
        }
        let voter_count = view.voter_sets.iter().map(BTreeSet::len).max().unwrap_or(1);
        for (shard, table) in &mut self.tables {
            let member_count = self.layout.as_ref().and_then(|(_, counts)| counts.get(shard));
            let count = (member_count.filter(|_| *shard != FIRST_SHARD))
                .map_or(voter_count, |count| MAX_COUNTED_MEMBER_COUNT.min(*count));
            table.observe_log(state.next_unfinished_batch_uid(), count, now);
            if state.is_sharded() {
                let is_suspended = state.is_shard_suspended(*shard);
                table.observe_decisions(state.count_decided_batches(), is_suspended);
            }
        }
    }

    /// Moves the sessions of the nodes that have joined a shard, and returns the member counts.
    fn read_layout(&mut self, state: &TaskState, view: &ClusterView) -> BTreeMap<ShardId, usize> {
        let mut member_counts = BTreeMap::new();
        for &node_id in view.members.keys() {
            let Some(shard) = state.get_node_shard(node_id) else { continue };
            *member_counts.entry(shard).or_default() += 1;
            let previous_shard = self.get_node_shard(node_id);
            if previous_shard != shard {
                let table = self.tables.remove(&shard);
                let source = self.get_node_table(node_id);
                let mut table = table.unwrap_or_else(|| source.create_empty_table());
                source.move_sessions(node_id, &mut table);
                self.tables.insert(shard, table);
                self.node_shards.insert(node_id, shard);
            }
        }
        member_counts
    }

    /// Returns the timely holders of each shard, beginning with that of `node_id`.
    pub fn list_timely_holders(
        &self,
        node_id: NodeId,
        now: Duration,
    ) -> impl Iterator<Item = BTreeSet<NodeId>> {
        let shard = self.get_node_shard(node_id);
        let tables = self.tables.range(shard..).chain(self.tables.range(..shard));
        tables.map(move |(_, table)| table.list_timely_holders(now))
    }

    /// Like [`LeaseTable::plan_holds`], for all shards.
    pub fn plan_holds(&mut self, now: Duration) -> (Vec<HoldRequest>, bool) {
        let (mut requests, mut is_any_behind) = (Vec::new(), false);
        for (table_requests, is_behind) in self.tables.values_mut().map(|it| it.plan_holds(now)) {
            requests.extend(table_requests);
            is_any_behind |= is_behind;
        }
        (requests, is_any_behind)
    }

    /// Decides to finish the batch `uid`, whose result is in the log, or says why not. It waits for
    /// unexpired leases (I13), and for no shard's majority.
    pub fn finish_decided_batch(
        &mut self,
        uid: BatchUid,
        now: Duration,
    ) -> Result<(), FinishBlocker> {
        self.tables.values().try_for_each(|table| table.check_holders(uid, now))?;
        self.tables.values_mut().for_each(|table| table.record_finish(uid));
        Ok(())
    }
}

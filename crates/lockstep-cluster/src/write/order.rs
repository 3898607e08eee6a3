//! Decides which writes may proceed, given the order in which they arrived. Does no I/O.
//!
//! A write is *slow* if it is prepared or must wait. Slow writes are listed in the log, and a later
//! write passes one unless they conflict. The others take one fsync, so the writes behind them on
//! the same index wait for that instead of reading ids.

use std::collections::BTreeMap;

use lockstep_tasks::{RequestId, TaskType};
use lockstep_types::WriteSet;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Scope {
    /// Changes the documents whose ids are in its payload.
    ListedDocuments,
    /// May change any document.
    AnyDocuments,
    Settings,
    /// Creates, deletes, renames or swaps indexes, or sets a primary key or `versionAttribute`.
    Index,
}

impl Scope {
    pub fn new(task_type: TaskType, has_write_set: bool) -> Self {
        match task_type {
            _ if has_write_set => Self::ListedDocuments,
            TaskType::DocumentAdditionOrUpdate | TaskType::DocumentDeletion => Self::AnyDocuments,
            TaskType::SettingsUpdate => Self::Settings,
            _ => Self::Index,
        }
    }
}

#[derive(Debug, Default)]
pub(super) enum WriteSetState {
    #[default]
    Unread,
    Reading,
    /// `None` if the ids cannot be determined.
    Read(Option<WriteSet>),
}

/// What the order knows about one write.
#[derive(Debug)]
pub(super) struct Position {
    pub id: RequestId,
    pub index_uids: Vec<String>,
    pub scope: Scope,
    /// Whether the write takes long by itself.
    pub is_slow: bool,
    /// Whether it waits for earlier writes that may be on their way, and will precede it.
    pub is_sorting: bool,
    /// Whether its `RegisterTask` is in the log, but not yet applied.
    pub is_proposed: bool,
    /// The membership epoch in which its payload was last stored. A later epoch fences the proposal,
    /// which is then repeated.
    pub payload_epoch: Option<u64>,
    pub write_set: WriteSetState,
    /// Whether its write set conflicts with that of each earlier write that it was compared with.
    comparisons: BTreeMap<RequestId, bool>,
}

impl Position {
    pub fn new(id: RequestId, index_uids: Vec<String>, scope: Scope, is_slow: bool) -> Self {
        let (is_sorting, is_proposed, write_set, comparisons) = Default::default();
        Self {
            id,
            index_uids,
            scope,
            is_slow,
            is_sorting,
            is_proposed,
            payload_epoch: None,
            write_set,
            comparisons,
        }
    }

    pub fn shares_index(&self, other: &Self) -> bool {
        self.index_uids.iter().any(|index_uid| other.index_uids.contains(index_uid))
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Decision {
    /// An earlier write that is not slow has yet to be proposed, or the position of this write is not
    /// final. This one adds nothing to the log.
    pub is_deferred: bool,
    /// An earlier slow write conflicts with this one, or may.
    pub is_blocked: bool,
    /// An earlier write to one of its indexes is proposed and not yet applied.
    pub follows_proposal: bool,
    /// Reading its write set may unblock it or a later write.
    pub needs_write_set: bool,
    /// A later write is blocked by this one.
    pub has_waiters: bool,
}

/// The earlier writes to one index.
#[derive(Default)]
struct Predecessors {
    slow_offsets: Vec<usize>,
    has_fast_write: bool,
    has_proposal: bool,
    /// The lowest `payload_epoch` of the proposed writes.
    proposed_epoch: Option<u64>,
    /// Such a write may change the primary key or `versionAttribute`, on which write sets depend.
    has_index_change: bool,
}

/// Returns a decision for each of `positions`, which are in order of arrival. `propose` is called in
/// that order for each write that nothing holds back, and returns whether it proposed the write.
pub(super) fn decide_writes(
    positions: &mut [&mut Position],
    mut propose: impl FnMut(usize) -> bool,
) -> Vec<Decision> {
    let mut decisions = vec![Decision::default(); positions.len()];
    let mut follows_index_change = vec![false; positions.len()];
    let mut indexes = BTreeMap::<String, Predecessors>::new();
    for offset in 0..positions.len() {
        let (earlier, [position, ..]) = positions.split_at_mut(offset) else { unreachable!() };
        let mut decision = Decision { is_deferred: position.is_sorting, ..Default::default() };
        let predecessors_by_index =
            Vec::from_iter(position.index_uids.iter().filter_map(|uid| indexes.get(uid)));
        // A write follows a proposal into the log only if it is fenced whenever that one is.
        let mut may_pass_proposal = false;
        for predecessors in &predecessors_by_index {
            may_pass_proposal |= predecessors
                .proposed_epoch
                .is_some_and(|epoch| position.payload_epoch != Some(epoch));
            decision.is_deferred |= predecessors.has_fast_write;
            decision.follows_proposal |= predecessors.has_proposal;
            follows_index_change[offset] |= predecessors.has_index_change;
        }
        let compared = predecessors_by_index.into_iter().take(if position.is_proposed {
            0
        } else {
            usize::MAX
        });
        for &earlier_offset in compared.flat_map(|predecessors| &predecessors.slow_offsets) {
            let conflict = find_conflict(earlier[earlier_offset], position);
            if conflict.is_none() {
                decision.needs_write_set = true;
                decisions[earlier_offset].needs_write_set = true;
            }
            if conflict != Some(false) {
                decision.is_blocked = true;
                decisions[earlier_offset].has_waiters = true;
                break;
            }
        }
        if !(position.is_proposed
            || decision.is_deferred
            || decision.is_blocked
            || may_pass_proposal)
        {
            position.is_proposed = propose(offset);
        }
        for index_uid in &position.index_uids {
            let predecessors = indexes.entry(index_uid.clone()).or_default();
            predecessors.has_index_change |= position.scope == Scope::Index;
            predecessors.has_fast_write |= position.is_sorting;
            if position.is_proposed {
                predecessors.has_proposal = true;
                predecessors.proposed_epoch = [predecessors.proposed_epoch, position.payload_epoch]
                    .into_iter()
                    .flatten()
                    .min();
            } else if position.is_slow || decision.is_blocked {
                predecessors.slow_offsets.push(offset);
            } else {
                predecessors.has_fast_write = true;
            }
        }
        decisions[offset] = decision;
    }
    for (offset, decision) in decisions.iter_mut().enumerate() {
        let is_unread = matches!(positions[offset].write_set, WriteSetState::Unread);
        decision.needs_write_set &= is_unread && !follows_index_change[offset];
    }
    decisions
}

/// Returns `None` if the answer depends on a write set that is not read yet.
pub(super) fn find_conflict(earlier: &Position, later: &mut Position) -> Option<bool> {
    use {Scope::*, WriteSetState::Read};
    match (earlier.scope, later.scope) {
        (Settings, ListedDocuments | AnyDocuments) | (ListedDocuments, Settings) => Some(false),
        (ListedDocuments, ListedDocuments) => match (&earlier.write_set, &later.write_set) {
            (Read(None), _) | (_, Read(None)) => Some(true),
            (Read(Some(left)), Read(Some(right))) => {
                let comparison = later.comparisons.entry(earlier.id);
                Some(*comparison.or_insert_with(|| left.conflicts_with(right)))
            }
            _ => None,
        },
        _ => Some(true),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_position(id: RequestId, index_uid: &str, scope: Scope, ids: &[u64]) -> Position {
        let mut position = Position::new(id, vec![index_uid.into()], scope, id == 0);
        if !ids.is_empty() {
            let entries = ids.iter().map(|id| (*id, None)).collect();
            position.write_set = WriteSetState::Read(Some(WriteSet::new("id".into(), entries)));
        }
        position
    }

    /// The first write is slow and not ready. Returns the offsets of the proposed writes.
    fn list_proposals(writes: &[(&str, Scope, &[u64])]) -> Vec<usize> {
        let mut positions = Vec::from_iter(
            (0..).zip(writes).map(|(id, (uid, scope, ids))| build_position(id, uid, *scope, ids)),
        );
        decide_writes(&mut Vec::from_iter(&mut positions), |offset| offset > 0);
        (0..writes.len()).filter(|offset| positions[*offset].is_proposed).collect()
    }

    #[test]
    fn a_write_waits_for_a_shared_id_directly_or_through_a_waiting_write() {
        let scope = Scope::ListedDocuments;
        let writes: [(_, _, &[u64]); _] = [
            ("parts", scope, &[1, 2]),
            ("parts", scope, &[2, 3]),
            ("parts", scope, &[3]),
            ("parts", scope, &[4]),
            ("tires", scope, &[1]),
            ("parts", scope, &[]),
            ("parts", scope, &[5]),
        ];
        assert_eq!(list_proposals(&writes), [3, 4]);
    }

    #[test]
    fn a_settings_change_delays_no_document_write_but_a_swap_behind_it_does() {
        let writes: [(_, _, &[u64]); _] = [
            ("parts", Scope::Settings, &[]),
            ("parts", Scope::ListedDocuments, &[]),
            ("parts", Scope::AnyDocuments, &[]),
            ("parts", Scope::Index, &[]),
            ("parts", Scope::ListedDocuments, &[1]),
        ];
        assert_eq!(list_proposals(&writes), [1, 2]);
    }

    #[test]
    fn a_write_follows_a_proposal_only_if_a_change_of_the_voters_fences_both() {
        for (index_uid, epoch, expected) in [
            ("parts", Some(1), true),
            ("parts", Some(2), false),
            ("parts", None, false),
            ("tires", Some(2), true),
        ] {
            let mut first = build_position(1, "parts", Scope::ListedDocuments, &[]);
            let mut second = build_position(2, index_uid, Scope::ListedDocuments, &[]);
            (first.payload_epoch, second.payload_epoch) = (Some(1), epoch);
            decide_writes(&mut [&mut first, &mut second], |_| true);
            assert_eq!(second.is_proposed, expected, "{index_uid} in epoch {epoch:?}");
        }
    }

    #[test]
    fn no_write_set_is_read_behind_a_change_of_the_index() {
        let mut positions = [Scope::Index, Scope::ListedDocuments, Scope::ListedDocuments]
            .map(|scope| build_position(0, "parts", scope, &[]));
        positions[0].is_proposed = true;
        let decisions = decide_writes(&mut Vec::from_iter(&mut positions), |_| false);
        assert!(decisions[2].is_blocked && !decisions.iter().any(|d| d.needs_write_set));
        let decisions = decide_writes(&mut Vec::from_iter(&mut positions[1..]), |_| false);
        assert!(decisions.iter().all(|decision| decision.needs_write_set));
    }
}

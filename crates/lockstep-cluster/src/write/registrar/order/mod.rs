//! The order of the leader's pending writes and recent tasks. Does no I/O.
//!
//! An unlisted write takes one fsync, so the writes behind it on the same index wait for that instead
//! of reading ids. A later write passes a listed one unless they conflict.
//!
//! No operation visits all writes. A write that cannot proceed waits for one other write, and becomes
//! *runnable* when that one changes.

#[cfg(test)]
mod tests;

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};

use lockstep_tasks::{ArrivalBound, LeaderTime};
use lockstep_types::{TaskUid, TimestampMicros};

use super::conflicts::{Conflict, ConflictIndex, Footprint, Scope, WriteSetState, set_element};
use super::uploaded_set::UploadedSet;

/// Increases in the order in which writes reach the leader.
pub(super) type Position = u64;

const MAX_TIME: LeaderTime = LeaderTime { term: u64::MAX, micros: i64::MAX };

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Phase {
    Unlisted,
    Listed,
    /// With the membership epoch in which its payload was stored. A later epoch fences the proposal.
    Proposed(Option<u64>),
    Registered(TaskUid),
}

/// The write that another one waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Wait {
    pub position: Position,
    /// Whether that write is listed, and conflicts with the waiting one or may.
    pub is_blocking: bool,
}

/// What keeps a write out of the log.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Obstacles {
    /// An earlier write that is neither listed nor proposed. This one adds nothing to the log.
    pub unlisted: Option<Position>,
    pub listed: Option<Conflict<Position>>,
}

impl Obstacles {
    pub fn get_wait(&self) -> Option<Wait> {
        let listed = self.listed.map(|it| Wait { position: it.member, is_blocking: true });
        self.unlisted.map(|position| Wait { position, is_blocking: false }).or(listed)
    }
}

pub(super) struct OrderedWrite {
    pub index_uids: Vec<String>,
    pub footprint: Footprint,
    pub latest: ArrivalBound,
    /// For a task of an earlier release, whose `latest` is only the start of this session.
    pub timestamp: Option<TimestampMicros>,
    pub phase: Phase,
    /// Whether its ids were read under another primary key than its predecessor would set.
    pub has_other_primary_key: bool,
    pub uploaded_set: Option<Box<UploadedSet>>,
    /// The write whose submitter is comparing its remote set with this one's.
    pub compared_position: Option<Position>,
    wait: Option<Wait>,
    /// Whether its write set conflicts with each unindexed one that it was compared with.
    comparisons: RefCell<BTreeMap<Position, bool>>,
}

impl OrderedWrite {
    pub fn new(index_uids: Vec<String>, scope: Scope, latest: ArrivalBound, phase: Phase) -> Self {
        let footprint = Footprint { scope, write_set: WriteSetState::Unread };
        Self {
            index_uids,
            footprint,
            latest,
            timestamp: None,
            phase,
            has_other_primary_key: false,
            uploaded_set: None,
            compared_position: None,
            wait: None,
            comparisons: Default::default(),
        }
    }

    fn has_unrequested_ids(&self) -> bool {
        self.footprint.scope == Scope::ListedDocuments
            && matches!(self.footprint.write_set, WriteSetState::Unread)
    }
}

/// The writes to one index.
#[derive(Default)]
struct IndexOrder {
    unlisted: BTreeSet<Position>,
    listed: ConflictIndex<Position>,
    /// The union of the two above.
    unproposed: BTreeSet<Position>,
    /// By membership epoch.
    proposed: BTreeMap<Option<u64>, BTreeSet<Position>>,
    /// The proposed and registered writes, by their latest arrival.
    logged: ConflictIndex<(LeaderTime, Position)>,
    /// The unregistered writes that may change the primary key or `versionAttribute`.
    index_changes: BTreeSet<Position>,
    /// All writes, and those whose write set is not requested, by their latest arrival.
    arrivals: BTreeSet<(LeaderTime, Position)>,
    unrequested: BTreeSet<(LeaderTime, Position)>,
    /// The writes below this position have delayed a later one for too long to stay unlisted.
    overdue_end: Position,
}

impl IndexOrder {
    fn set_proposal(&mut self, position: Position, epoch: Option<u64>, is_present: bool) {
        set_element(self.proposed.entry(epoch).or_default(), position, is_present);
        self.proposed.retain(|_, positions| !positions.is_empty());
    }

    fn set_member(&mut self, position: Position, write: &OrderedWrite, is_present: bool) {
        let (footprint, arrival) = (&write.footprint, (write.latest.leader_time, position));
        set_element(&mut self.arrivals, arrival, is_present);
        if write.has_unrequested_ids() {
            set_element(&mut self.unrequested, arrival, is_present);
        }
        if footprint.scope == Scope::Index && !matches!(write.phase, Phase::Registered(_)) {
            set_element(&mut self.index_changes, position, is_present);
        }
        match write.phase {
            Phase::Unlisted => set_element(&mut self.unlisted, position, is_present),
            Phase::Listed => self.listed.set_member(position, footprint, is_present),
            Phase::Proposed(epoch) => self.set_proposal(position, epoch, is_present),
            Phase::Registered(_) => {}
        }
        match write.phase {
            Phase::Unlisted | Phase::Listed => {
                set_element(&mut self.unproposed, position, is_present)
            }
            _ => self.logged.set_member(arrival, footprint, is_present),
        }
    }
}

#[derive(Default)]
pub(super) struct Order {
    writes: BTreeMap<Position, Box<OrderedWrite>>,
    indexes: BTreeMap<String, IndexOrder>,
    /// The two fields of each `Wait`, and the waiting write.
    waits: BTreeSet<(Position, bool, Position)>,
    runnable: BTreeSet<Position>,
}

impl Order {
    pub fn get_write(&self, position: Position) -> Option<&OrderedWrite> {
        self.writes.get(&position).map(|write| &**write)
    }

    /// For the fields by which the write is not indexed.
    pub fn get_write_mut(&mut self, position: Position) -> Option<&mut OrderedWrite> {
        self.writes.get_mut(&position).map(|write| &mut **write)
    }

    pub fn insert_write(&mut self, position: Position, write: OrderedWrite) {
        for index_uid in &write.index_uids {
            self.indexes.entry(index_uid.clone()).or_default();
        }
        self.writes.insert(position, write.into());
        self.set_member(position, true);
    }

    /// Makes the write and its waiters runnable. `update` must not change `index_uids`.
    pub fn update_write(&mut self, position: Position, update: impl FnOnce(&mut OrderedWrite)) {
        self.set_member(position, false);
        update(self.writes.get_mut(&position).expect("the write is in the order"));
        self.set_member(position, true);
        self.wake_write(position);
        self.wake_waiters(position);
    }

    /// Like [`Self::update_write`], without indexing the ids of a proposed write again.
    pub fn record_registration(&mut self, position: Position, uid: TaskUid) {
        let write = self.writes.get_mut(&position).expect("the write is in the order");
        let Phase::Proposed(epoch) = write.phase else {
            return self.update_write(position, |write| write.phase = Phase::Registered(uid));
        };
        write.phase = Phase::Registered(uid);
        for index_uid in &write.index_uids {
            let index = self.indexes.get_mut(index_uid).expect("the insertion has created it");
            index.set_proposal(position, epoch, false);
            index.index_changes.remove(&position);
        }
        self.wake_write(position);
        self.wake_waiters(position);
    }

    pub fn remove_write(&mut self, position: Position) -> Option<OrderedWrite> {
        self.writes.get(&position)?;
        self.set_wait(position, None);
        self.set_member(position, false);
        self.wake_waiters(position);
        let write = self.writes.remove(&position)?;
        for index_uid in &write.index_uids {
            if self.indexes.get(index_uid).is_some_and(|index| index.arrivals.is_empty()) {
                self.indexes.remove(index_uid);
            }
        }
        Some(*write)
    }

    fn set_member(&mut self, position: Position, is_present: bool) {
        let write = &self.writes[&position];
        for index_uid in &write.index_uids {
            let index = self.indexes.get_mut(index_uid).expect("the insertion has created it");
            index.set_member(position, write, is_present);
        }
    }

    /// Returns the earliest runnable write.
    pub fn take_runnable_write(&mut self) -> Option<Position> {
        std::iter::from_fn(|| self.runnable.pop_first()).find(|it| self.writes.contains_key(it))
    }

    pub fn wake_write(&mut self, position: Position) {
        self.runnable.insert(position);
    }

    pub fn wake_waiters(&mut self, position: Position) {
        let waits = self.waits.range((position, false, 0)..(position + 1, false, 0));
        self.runnable.extend(waits.map(|(.., waiter)| waiter));
    }

    /// A write that begins to block another one becomes runnable.
    pub fn set_wait(&mut self, position: Position, wait: Option<Wait>) {
        let write = self.writes.get_mut(&position).expect("the write is in the order");
        let previous = std::mem::replace(&mut write.wait, wait);
        if let Some(wait) = wait.filter(|wait| wait.is_blocking && !self.is_blocking(wait.position))
        {
            self.wake_write(wait.position);
        }
        for (wait, is_present) in [(previous, false), (wait, true)] {
            if let Some(Wait { position: awaited, is_blocking }) = wait {
                set_element(&mut self.waits, (awaited, is_blocking, position), is_present);
            }
        }
    }

    /// Whether a later write is blocked by this one.
    pub fn is_blocking(&self, position: Position) -> bool {
        self.waits.range((position, true, 0)..(position + 1, false, 0)).next().is_some()
    }

    fn list_indexes(&self, position: Position) -> impl Iterator<Item = &IndexOrder> {
        self.writes[&position].index_uids.iter().map(|index_uid| &self.indexes[index_uid])
    }

    /// Returns the last earlier write that `select` gives for one of this write's indexes.
    fn find_predecessor<'a, Sets: IntoIterator<Item = &'a BTreeSet<Position>>>(
        &'a self,
        position: Position,
        select: impl Fn(&'a IndexOrder) -> Sets,
    ) -> Option<Position> {
        let sets = self.list_indexes(position).flat_map(select);
        sets.filter_map(|set| set.range(..position).next_back()).max().copied()
    }

    pub fn find_unproposed_predecessor(&self, position: Position) -> Option<Position> {
        self.find_predecessor(position, |index| [&index.unproposed])
    }

    /// Write sets depend on such a write, so none is read behind it.
    pub fn find_index_change(&self, position: Position) -> Option<Position> {
        self.find_predecessor(position, |index| [&index.index_changes])
    }

    /// Returns the primary key that the unregistered predecessors set on an index without one, or
    /// `None` if there are none. They all set the same key if the last one's write set is read.
    /// Otherwise requests that write set, and fails with the write to wait for.
    pub fn find_pending_primary_key(
        &mut self,
        position: Position,
    ) -> Result<Option<String>, Position> {
        let sets = self
            .list_indexes(position)
            .flat_map(|index| index.proposed.values().chain([&index.unproposed]));
        let may_set_key = |other: &&Position| self.writes[other].footprint.scope != Scope::Settings;
        let Some(&other) = sets.filter_map(|set| set.range(..position).rfind(may_set_key)).max()
        else {
            return Ok(None);
        };
        match self.writes[&other].footprint.write_set.get_primary_key() {
            Some(key) if !self.writes[&position].has_other_primary_key => Ok(Some(key.to_owned())),
            _ => {
                self.request_write_set(other);
                Err(other)
            }
        }
    }

    pub fn find_proposal(&self, position: Position) -> Option<Position> {
        self.find_predecessor(position, |index| index.proposed.values())
    }

    /// A write follows a proposal into the log only if it is fenced whenever that one is.
    pub fn find_proposal_of_other_epoch(
        &self,
        position: Position,
        epoch: Option<u64>,
    ) -> Option<Position> {
        self.find_predecessor(position, |index| {
            let sets = index.proposed.iter();
            sets.filter(move |(other, _)| other.is_some() && **other != epoch).map(|(_, set)| set)
        })
    }

    /// Takes the answer of the submitter of `other`, or `None` if the call has failed.
    pub fn record_comparison(&mut self, position: Position, other: Position, result: Option<bool>) {
        let Some(write) = self.writes.get_mut(&position) else { return };
        write.compared_position.take_if(|compared| *compared == other);
        write.comparisons.get_mut().extend(result.map(|is_conflict| (other, is_conflict)));
        self.wake_write(position);
    }

    /// Returns `None` unless both write sets are read, one of them is unknown, or the submitter of
    /// `other` has compared them.
    fn compare_write_sets(&self, position: Position, other: Position) -> Option<bool> {
        use WriteSetState::Read;
        let write = &self.writes[&position];
        match (&write.footprint.write_set, &self.writes[&other].footprint.write_set) {
            (Read(None), _) | (_, Read(None)) => Some(true),
            (Read(Some(left)), Read(Some(right))) => {
                let mut comparisons = write.comparisons.borrow_mut();
                Some(*comparisons.entry(other).or_insert_with(|| left.conflicts_with(right)))
            }
            (Read(Some(_)), _) => write.comparisons.borrow().get(&other).copied(),
            _ => None,
        }
    }

    fn request_write_set(&mut self, position: Position) {
        if self.writes[&position].has_unrequested_ids() {
            self.update_write(position, |write| {
                write.footprint.write_set = WriteSetState::Requested
            });
        }
    }

    /// Returns the most certain of `conflicts`, and requests the write sets that it depends on.
    fn select_conflict(
        &mut self,
        position: Position,
        conflicts: Vec<Conflict<Position>>,
    ) -> Option<Conflict<Position>> {
        let conflict = conflicts.into_iter().max_by_key(|it| (it.is_certain, it.member))?;
        if !conflict.is_certain {
            self.request_write_set(conflict.member);
            self.request_write_set(position);
        }
        Some(conflict)
    }

    pub fn find_obstacles(&mut self, position: Position) -> Obstacles {
        let footprint = &self.writes[&position].footprint;
        let conflicts = self.list_indexes(position).filter_map(|index| {
            index.listed.find_conflict(
                footprint,
                0..position,
                |_| true,
                |scope| scope.conflicts_with(footprint.scope),
                |other| self.compare_write_sets(position, other),
            )
        });
        let listed = self.select_conflict(position, conflicts.collect());
        Obstacles { unlisted: self.find_predecessor(position, |index| [&index.unlisted]), listed }
    }

    /// Returns a proposed or registered predecessor that this write conflicts with or may. Only those
    /// count that may have arrived after `time`, and for which `is_later` holds.
    pub fn find_inversion(
        &mut self,
        position: Position,
        time: LeaderTime,
        is_later: impl Fn(&OrderedWrite) -> bool,
    ) -> Option<Conflict<Position>> {
        let footprint = &self.writes[&position].footprint;
        let conflicts = self.list_indexes(position).filter_map(|index| {
            let Conflict { member: (_, member), is_certain } = index.logged.find_conflict(
                footprint,
                (time, Position::MAX)..(MAX_TIME, 0),
                |(_, other)| other < position && is_later(&self.writes[&other]),
                |scope| footprint.scope.conflicts_with(scope),
                |(_, other)| self.compare_write_sets(position, other),
            )?;
            Some(Conflict { member, is_certain })
        });
        self.select_conflict(position, conflicts.collect())
    }

    /// Returns whether another write to one of its indexes may have arrived after `time`. If so,
    /// requests the write sets that [`Self::find_inversion`] will need, while their payloads exist.
    pub fn detect_doubt(&mut self, position: Position, time: LeaderTime) -> bool {
        let range = (time, Position::MAX)..;
        let mut arrivals =
            self.list_indexes(position).flat_map(|it| it.arrivals.range(range.clone()));
        let is_doubtful = arrivals.any(|(_, other)| *other != position);
        drop(arrivals);
        if is_doubtful && self.writes[&position].footprint.scope == Scope::ListedDocuments {
            let others =
                self.list_indexes(position).flat_map(|it| it.unrequested.range(range.clone()));
            for other in Vec::from_iter(others.map(|(_, other)| *other).chain([position])) {
                self.request_write_set(other);
            }
        }
        is_doubtful
    }

    /// Makes this write and its predecessors overdue.
    pub fn mark_overdue(&mut self, position: Position) {
        for index_uid in &self.writes[&position].index_uids {
            let index = self.indexes.get_mut(index_uid).expect("the insertion has created it");
            if index.overdue_end <= position {
                index.overdue_end = position + 1;
                self.runnable.extend(index.unlisted.first());
            }
        }
    }

    pub fn is_overdue(&self, position: Position) -> bool {
        self.list_indexes(position).any(|index| position < index.overdue_end)
    }
}

//! Which writes to one index conflict, and how to find them without comparing every pair.

use std::collections::{BTreeSet, HashMap, VecDeque};
use std::num::NonZeroU64;
use std::ops::Range;

use lockstep_tasks::TaskType;
use lockstep_types::{WriteSet, WriteSetEntry};

/// A larger write set is compared with each write, which takes one binary search for a small one.
const MAX_INDEXED_ID_COUNT: usize = if cfg!(test) { 3 } else { 1024 };

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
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
    pub const ALL: [Self; 4] =
        [Self::ListedDocuments, Self::AnyDocuments, Self::Settings, Self::Index];

    pub fn new(task_type: TaskType, has_write_set: bool, changes_version_attribute: bool) -> Self {
        match task_type {
            _ if changes_version_attribute => Self::Index,
            _ if has_write_set => Self::ListedDocuments,
            TaskType::DocumentAdditionOrUpdate | TaskType::DocumentDeletion => Self::AnyDocuments,
            TaskType::SettingsUpdate => Self::Settings,
            _ => Self::Index,
        }
    }

    /// Whether a `later` write must follow this one. `None` if that depends on their write sets.
    pub fn conflicts_with(self, later: Self) -> Option<bool> {
        use Scope::*;
        match (self, later) {
            (Settings, ListedDocuments | AnyDocuments) | (ListedDocuments, Settings) => Some(false),
            (ListedDocuments, ListedDocuments) => None,
            _ => Some(true),
        }
    }
}

/// A write set is read only once a comparison needs it.
#[derive(Clone, Debug)]
pub(super) enum WriteSetState {
    Unread,
    Requested,
    Reading,
    /// Its submitter has read it under this primary key, and the leader is still copying it.
    Remote(String),
    /// `None` if the ids cannot be determined.
    Read(Option<WriteSet>),
}

impl WriteSetState {
    pub fn get_primary_key(&self) -> Option<&str> {
        match self {
            Self::Read(Some(set)) => Some(set.primary_key()),
            Self::Remote(primary_key) => Some(primary_key),
            _ => None,
        }
    }
}

/// What a write changes.
#[derive(Clone, Debug)]
pub(super) struct Footprint {
    pub scope: Scope,
    pub write_set: WriteSetState,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Conflict<M> {
    pub member: M,
    /// `false` if one of the two write sets has yet to be read.
    pub is_certain: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Key {
    Scope(Scope),
    /// A member of `ListedDocuments` that has no `IdKey`.
    Unindexed,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum IdKey {
    /// A member that gives this id any version.
    VersionedId(u64),
    Version(u64, Option<NonZeroU64>),
}

/// An inverted index from what writes change to those writes, in the order of `M`.
#[derive(Default)]
pub(super) struct ConflictIndex<M> {
    /// That of the first write set. Only write sets with this primary key are indexed.
    primary_key: Option<String>,
    members: BTreeSet<(Key, M)>,
    /// Each list ascends, and none is empty. Nothing iterates over the map.
    members_by_id: HashMap<IdKey, VecDeque<M>>,
    /// Whether a member has had an `IdKey::VersionedId`.
    has_versions: bool,
}

impl<M: Copy + Ord> ConflictIndex<M> {
    fn get_indexed_entries<'a>(&self, footprint: &'a Footprint) -> Option<&'a [WriteSetEntry]> {
        let WriteSetState::Read(Some(set)) = &footprint.write_set else { return None };
        let is_comparable = self.primary_key.as_deref() == Some(set.primary_key());
        (is_comparable && set.entries().len() <= MAX_INDEXED_ID_COUNT).then(|| set.entries())
    }

    /// Inserts or removes `member`. A removal must have the `footprint` of the insertion.
    pub fn set_member(&mut self, member: M, footprint: &Footprint, is_present: bool) {
        if let (None, WriteSetState::Read(Some(set))) = (&self.primary_key, &footprint.write_set) {
            self.primary_key = Some(set.primary_key().into());
        }
        let entries = self.get_indexed_entries(footprint);
        self.has_versions |= entries.into_iter().flatten().any(|(_, version)| version.is_some());
        let mut set_key = |key| set_element(&mut self.members, (key, member), is_present);
        set_key(Key::Scope(footprint.scope));
        match entries {
            _ if footprint.scope != Scope::ListedDocuments => {}
            None => set_key(Key::Unindexed),
            Some(entries) => (entries.iter())
                .flat_map(|&(id, version)| {
                    [version.map(|_| IdKey::VersionedId(id)), Some(IdKey::Version(id, version))]
                })
                .flatten()
                .for_each(|key| self.set_id_member(key, member, is_present)),
        }
    }

    fn set_id_member(&mut self, key: IdKey, member: M, is_present: bool) {
        let members = self.members_by_id.entry(key).or_default();
        match (members.binary_search(&member), is_present) {
            (Err(index), true) => members.insert(index, member),
            (Ok(index), false) => drop(members.remove(index)),
            _ => {}
        }
        if members.is_empty() {
            self.members_by_id.remove(&key);
        }
    }

    /// Returns a member of `range` that passes `filter`, and conflicts with `footprint` or may. It is
    /// the last such member, unless it takes `compare_write_sets` to find a later one.
    pub fn find_conflict(
        &self,
        footprint: &Footprint,
        range: Range<M>,
        filter: impl Fn(M) -> bool,
        compare_scope: impl Fn(Scope) -> Option<bool>,
        compare_write_sets: impl Fn(M) -> Option<bool>,
    ) -> Option<Conflict<M>> {
        let list_members = |key| {
            let members = self.members.range((key, range.start)..(key, range.end));
            members.rev().map(|(_, member)| *member).filter(|member| filter(*member))
        };
        let has_ids = footprint.scope == Scope::ListedDocuments;
        let entries = self.get_indexed_entries(footprint).filter(|_| has_ids);
        let id_keys = entries.into_iter().flatten().flat_map(|&(id, version)| {
            let key = version.map_or(IdKey::VersionedId(id), |_| IdKey::Version(id, version));
            [IdKey::Version(id, None)].into_iter().chain(self.has_versions.then_some(key))
        });
        let scopes = Scope::ALL.into_iter().filter(|scope| compare_scope(*scope) == Some(true));
        let id_members = id_keys.filter_map(|key| {
            let members = self.members_by_id.get(&key)?;
            let earlier = members.range(..members.partition_point(|member| *member < range.end));
            earlier
                .rev()
                .copied()
                .take_while(|member| *member >= range.start)
                .find(|it| filter(*it))
        });
        let scope_members = scopes.filter_map(|scope| list_members(Key::Scope(scope)).next());
        if let Some(member) = scope_members.chain(id_members).max() {
            return Some(Conflict { member, is_certain: true });
        }
        let key = if entries.is_some() { Key::Unindexed } else { Key::Scope(footprint.scope) };
        has_ids.then(|| list_members(key))?.find_map(|member| match compare_write_sets(member) {
            Some(false) => None,
            result => Some(Conflict { member, is_certain: result.is_some() }),
        })
    }
}

pub(super) fn set_element<T: Ord>(set: &mut BTreeSet<T>, element: T, is_present: bool) {
    match is_present {
        true => set.insert(element),
        false => set.remove(&element),
    };
}

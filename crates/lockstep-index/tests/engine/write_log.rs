//! Every write of an index, and the document that its writes give in version order.

use std::collections::{BTreeMap, BTreeSet};

use lockstep_types::WriteMethod;
use serde_json::{Value, json};

use crate::model::{LOWEST, VERSION_ATTRIBUTE, Version, matches_filter, parse_version};
use crate::refusals::Refusal;

/// A version, and the arrival index that orders equal versions.
pub type Rank = (Version, usize);

#[derive(Clone, Debug)]
pub enum Effect {
    Row(WriteMethod, Value),
    Deletion,
    /// A full feed or a deletion by filter.
    Filter {
        filter: Option<String>,
        named_ids: Vec<String>,
        method: Option<WriteMethod>,
    },
}

/// A document in version order.
#[derive(Default)]
pub struct Replay {
    /// The value of each key, and the rank of the write that set it.
    pub fields: BTreeMap<String, (Value, Rank)>,
    /// The last write that replaced or deleted the document.
    pub floor: Option<Rank>,
    /// The last write that had an effect on the id.
    pub newest: Option<Rank>,
    /// The last write of the whole object `size`, if the document has it.
    object_rank: Option<Rank>,
    /// The filters that matched, exempt ones included.
    pub matched_filters: BTreeSet<Rank>,
}

impl Replay {
    pub fn matches_filter(&self, filter: Option<&str>) -> bool {
        matches_filter(
            &json!({ "price": self.fields.get("price").map(|(price, _)| price) }),
            filter,
        )
    }

    /// Whether `row` has set a field. A newer dotted key changes its `size`, and does not replace it.
    pub fn has_write(&self, rank: Rank, row: &Value) -> bool {
        let has_size = row.get("size").or(row.get("size.width")).is_some();
        has_size && self.floor.max(self.object_rank) <= Some(rank)
            || self.fields.values().any(|(_, other)| *other == rank)
    }

    fn apply_effect(&mut self, id: &str, rank: Rank, effect: &Effect, is_exempt: bool) {
        if let Effect::Filter { filter, named_ids, .. } = effect {
            if named_ids.iter().any(|named| named == id) || !self.matches_filter(filter.as_deref())
            {
                return;
            }
            self.matched_filters.insert(rank);
            if is_exempt {
                return;
            }
        }
        self.newest = Some(rank);
        if !matches!(effect, Effect::Row(WriteMethod::Update, _)) {
            self.fields.clear();
            (self.floor, self.object_rank) = (Some(rank), None);
        }
        let Effect::Row(_, row) = effect else { return };
        let is_merged = !self.fields.is_empty();
        for (key, value) in row.as_object().unwrap() {
            if key == "size" {
                self.object_rank = Some(rank);
            }
            if is_merged && key == "size" {
                self.fields.remove("size.width");
            }
            let is_nested = is_merged
                && key == "size.width"
                && self.fields.contains_key("size")
                && !self.fields.contains_key(key);
            match is_nested {
                true => self.fields.insert("size".to_owned(), (json!({ "width": value }), rank)),
                false => self.fields.insert(key.clone(), (value.clone(), rank)),
            };
        }
    }
}

#[derive(Clone, Default)]
pub struct WriteLog {
    /// `None` until the index has seen a number or a time.
    pub has_times: Option<bool>,
    pub has_had_setting: bool,
    pub arrival_count: usize,
    /// `arrival_count` when `price` became filterable, if it is.
    pub history_start: Option<usize>,
    pub writes: BTreeMap<String, Vec<(Rank, Effect)>>,
    pub filters: Vec<(Rank, Effect)>,
    /// The filters whose time is not before their `enqueuedAt`.
    pub future_filters: BTreeSet<Rank>,
    /// The feeds that took their `enqueuedAt`. They do not raise the version of a restarted document.
    pub timed_feeds: BTreeSet<Rank>,
    /// By id, the filters that would override an unversioned write which arrived after them.
    pub exemptions: BTreeMap<String, BTreeSet<Rank>>,
    /// The writes that had an effect on each id when it was last deleted.
    pub deleted_writes: BTreeMap<String, Vec<(Rank, Effect)>>,
    /// By id, the version and the filter of each task that has deleted its document.
    pub filtered_deletions: BTreeMap<String, BTreeSet<(Version, String)>>,
    /// The feeds whose rows have several versions.
    pub mixed_feeds: BTreeSet<Rank>,
    /// By id, its last deletion and whether that was a feed's.
    pub tombstones: BTreeMap<String, (Rank, bool)>,
    pub is_feed_task: bool,
    /// The last unversioned write.
    pub unversioned_rank: Option<Rank>,
    /// Whether two unversioned rows of one id both take `enqueuedAt`, as in a feed or a large payload. Otherwise
    /// the second is just above the first. Only a write at exactly that time shows the difference.
    pub has_shared_time: bool,
    /// The errors with which the manual lets the last task fail as too late.
    pub allowed_refusals: BTreeSet<Refusal>,
}

impl WriteLog {
    pub fn list_writes(&self, id: &str) -> Vec<&(Rank, Effect)> {
        let mut writes =
            Vec::from_iter(self.writes.get(id).into_iter().flatten().chain(&self.filters));
        writes.sort_by_key(|(rank, _)| *rank);
        writes
    }

    pub fn replay_writes(&self, id: &str) -> Replay {
        self.replay_writes_until(id, (i64::MAX, 0))
    }

    pub fn replay_writes_until(&self, id: &str, version: Version) -> Replay {
        let mut replay = Replay::default();
        for (rank, effect) in self.list_writes(id).into_iter().filter(|(rank, _)| rank.0 <= version)
        {
            replay.apply_effect(id, *rank, effect, self.is_exempt(id, *rank));
        }
        replay
    }

    pub fn is_exempt(&self, id: &str, rank: Rank) -> bool {
        self.exemptions.get(id).is_some_and(|ranks| ranks.contains(&rank))
    }

    pub fn append_write(&mut self, id: Option<&str>, version: Version, effect: Effect) -> Rank {
        self.arrival_count += 1;
        let rank = (version, self.arrival_count);
        id.map_or(&mut self.filters, |id| self.writes.entry(id.to_owned()).or_default())
            .push((rank, effect));
        rank
    }

    /// Exempts `id` from the filters at or above `first`, for as long as they match it.
    pub fn add_exemptions(&mut self, id: &str, first: Rank) {
        let ranks = self.list_writes(id).into_iter().map(|(rank, _)| *rank);
        let ranks = Vec::from_iter(ranks.filter(|other| *other >= first));
        self.exemptions.entry(id.to_owned()).or_default().extend(ranks);
        self.drop_unused_exemptions(id);
    }

    /// Makes a row at `version` of the feed at `feed_version` apply to the absent `id`, unless a
    /// newer deletion or a newer feed has removed that id.
    pub fn restore_id(&mut self, id: &str, version: Version, feed_version: Version) {
        let is_overridden = |rank: &Rank| version < rank.0 && rank.0 <= feed_version;
        let Some(floor) = self.replay_writes(id).floor.filter(is_overridden) else { return };
        let deletion = match self.tombstones.get(id) {
            Some((rank, true)) if is_overridden(rank) => None,
            Some((rank, _)) if version < rank.0 => return,
            tombstone => tombstone.map(|(rank, _)| (*rank, Effect::Deletion)),
        };
        self.writes.insert(id.to_owned(), Vec::from_iter(deletion));
        self.forget_listings(id, None);
        self.exempt_from_feeds(id, (version, usize::MAX), floor.0);
    }

    /// Exempts `id` from the feeds above `start`, up to `end`.
    pub fn exempt_from_feeds(&mut self, id: &str, start: Rank, end: Version) {
        let feeds = self.filters.iter().filter(|(rank, effect)| {
            start < *rank
                && rank.0 <= end
                && matches!(effect, Effect::Filter { method: Some(_), .. })
        });
        self.exemptions.entry(id.to_owned()).or_default().extend(feeds.map(|(rank, _)| *rank));
    }

    /// Follows a task that has left `id` absent with `floor`.
    pub fn record_tombstone(&mut self, id: &str, floor: Rank, was_stored: bool) {
        let is_feed = match self.filters.iter().find(|(rank, _)| *rank == floor) {
            Some((_, Effect::Filter { filter: None, .. })) if !was_stored => return,
            Some((_, Effect::Filter { method, .. })) => method.is_some(),
            _ => was_stored && self.is_feed_task,
        };
        if was_stored || self.tombstones.get(id).is_none_or(|(old, _)| old.0 != floor.0) {
            self.tombstones.insert(id.to_owned(), (floor, is_feed));
        }
    }

    /// Makes the feeds above `floor` cover the absent `id`, if their rows have several versions or they
    /// have no filter.
    pub fn forget_listings(&mut self, id: &str, floor: Option<Rank>) {
        for (rank, effect) in self.filters.iter_mut().filter(|(rank, _)| Some(*rank) > floor) {
            if let Effect::Filter { named_ids, filter, .. } = effect {
                if self.mixed_feeds.contains(rank) {
                    named_ids.retain(|named| named != id);
                }
                if filter.is_none() {
                    self.exemptions.entry(id.to_owned()).or_default().remove(rank);
                }
            }
        }
    }

    pub fn drop_unused_exemptions(&mut self, id: &str) {
        let matched = self.replay_writes(id).matched_filters;
        self.exemptions.entry(id.to_owned()).or_default().retain(|rank| matched.contains(rank));
    }

    /// Replaces the writes of `id` with `document` at the version in its attribute.
    pub fn restart_document(&mut self, id: &str, document: Option<&Value>) {
        let writes = self.deleted_writes.get(id).filter(|_| document.is_none());
        self.writes.insert(id.to_owned(), writes.cloned().unwrap_or_default());
        self.exemptions.remove(id);
        let Some(document) = document else {
            for (_, effect) in &mut self.filters {
                if let Effect::Filter { named_ids, .. } = effect {
                    named_ids.retain(|named| named != id);
                }
            }
            return;
        };
        let replacements = self.filters.iter().filter(|(_, effect)| {
            matches!(
                effect,
                Effect::Filter { filter: None, method: Some(WriteMethod::Replace), .. }
            )
        });
        let replacements = replacements.filter(|(rank, _)| {
            !self.timed_feeds.contains(rank) && !self.mixed_feeds.contains(rank)
        });
        let stored = parse_version(&document[VERSION_ATTRIBUTE]).map_or(LOWEST, |it| it.0);
        let version = replacements.map(|(rank, _)| rank.0).fold(stored, Ord::max);
        let effect = Effect::Row(WriteMethod::Replace, document.clone());
        let rank = self.append_write(Some(id), version, effect);
        self.add_exemptions(id, rank);
    }

    pub fn record_filtered_deletions(&mut self, id: &str) {
        let matched = self.replay_writes(id).matched_filters;
        let deletions =
            self.list_writes(id).into_iter().filter_map(|(rank, effect)| match effect {
                Effect::Filter { filter, .. } if matched.contains(rank) => {
                    Some((rank.0, filter.clone()?))
                }
                _ => None,
            });
        let deletions = Vec::from_iter(deletions);
        self.filtered_deletions.entry(id.to_owned()).or_default().extend(deletions);
    }
}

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
    /// The rows that no feed restores: those up to the oldest field of a document that a feed has
    /// deleted, and the rows of feeds that were outdated on arrival.
    pub discarded_rows: BTreeSet<Rank>,
    /// The deletions that feeds without a version have logged in `writes`.
    pub feed_deletions: BTreeSet<Rank>,
    /// By id, the floor of its last deletion that was not a feed's.
    pub deletion_floors: BTreeMap<String, Rank>,
    /// The floors above which a feed has had a row of the id.
    pub final_floors: BTreeSet<(String, Rank)>,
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
        self.replay_writes_before(id, (version, usize::MAX))
    }

    fn replay_writes_before(&self, id: &str, end: Rank) -> Replay {
        let mut replay = Replay::default();
        for (rank, effect) in self.list_writes(id).into_iter().filter(|(rank, _)| *rank < end) {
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

    /// Whether `rank` is a feed's deletion of `id` that a later feed can cancel.
    fn is_feed_deletion(&self, id: &str, rank: Rank) -> bool {
        let is_feed = |it: &(Rank, Effect)| {
            it.0 == rank && matches!(it.1, Effect::Filter { method: Some(_), .. })
        };
        (self.feed_deletions.contains(&rank) || self.list_writes(id).into_iter().any(is_feed))
            && !self.final_floors.contains(&(id.to_owned(), rank))
    }

    /// Cancels the deletions of `id` by the feeds up to `feed_version`, for rows between the versions
    /// `oldest` and `newest`. The other writes then apply as they would have without those feeds.
    /// Returns whether there was such a deletion.
    pub fn restore_id(
        &mut self,
        id: &str,
        [oldest, newest]: [Version; 2],
        feed_version: Version,
    ) -> bool {
        let is_canceled =
            |it: &Rank| newest < it.0 && it.0 <= feed_version && self.is_feed_deletion(id, *it);
        let Some(floor) = self.replay_writes(id).floor.filter(is_canceled) else { return false };
        let writes = self.writes.entry(id.to_owned()).or_default();
        let deletions = writes.iter().filter(|(rank, effect)| {
            matches!(effect, Effect::Deletion) && !self.feed_deletions.contains(rank)
        });
        let deletion = deletions.map(|it| it.0).max().max(self.deletion_floors.get(id).copied());
        if let Some(deletion) = deletion.filter(|it| newest < it.0) {
            // The row may still keep a filter from matching.
            if writes.iter().all(|(rank, _)| *rank < deletion || self.discarded_rows.contains(rank))
            {
                self.exempt_from_feeds(id, deletion, floor.0);
            }
            return false;
        }
        writes.retain(|(rank, effect)| {
            *rank > floor
                || matches!(effect, Effect::Row(..))
                    && rank.0 >= oldest
                    && !self.discarded_rows.contains(rank)
        });
        writes.extend(deletion.map(|rank| (rank, Effect::Deletion)));
        self.forget_listings(id, None);
        self.exempt_from_feeds(id, (LOWEST, 0), floor.0);
        true
    }

    /// Follows a write or filter that has changed the replay of `id` from `old`.
    pub fn record_floor(&mut self, id: &str, old: &Replay) {
        let new = self.replay_writes(id);
        let Some(floor) = new.floor.filter(|_| new.floor != old.floor) else { return };
        let oldest = old.fields.values().map(|(_, rank)| rank.0).min();
        if !self.is_feed_deletion(id, floor) {
            let is_deletion = new.fields.values().all(|(_, rank)| *rank != floor);
            self.deletion_floors.remove(id);
            self.deletion_floors.extend(is_deletion.then(|| (id.to_owned(), floor)));
        } else if !old.floor.is_some_and(|it| self.is_feed_deletion(id, it)) {
            let removed = self.replay_writes_before(id, floor).fields.into_values();
            let oldest = removed.map(|(_, rank)| rank.0).min().or(oldest);
            // The write that has just made the feed delete the document counts as skipped.
            let ranks =
                self.writes[id].iter().map(|it| it.0).filter(|it| it.1 < self.arrival_count);
            self.discarded_rows.extend(ranks.filter(|rank| Some(rank.0) <= oldest));
            if let Some(old_floor) = old.floor.filter(|it| Some(it.0) < oldest) {
                self.deletion_floors.insert(id.to_owned(), old_floor);
            }
        }
    }

    /// A feed's row at `rank` has undone the deletion at `floor`, but not restored the removed fields.
    pub fn forget_removed_rows(&mut self, id: &str, rank: Rank, floor: Rank) {
        let writes = self.writes.get_mut(id).unwrap();
        writes.retain(|(other, _)| *other == rank || *other > floor);
        writes.push(((rank.0, rank.1 - 1), Effect::Deletion));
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

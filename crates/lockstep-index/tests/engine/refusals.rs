//! The table "The history" of `versioning/order/mod.rs`, as conditions on a `WriteLog`.
//! The generator does not reach the limits of its rows 4 and 5, or the omitted values of row 6.

use lockstep_types::{ApiError, ErrorCode, WriteMethod};
use serde_json::Value;

use crate::model::{Version, matches_filter};
use crate::write_log::{Effect, Rank, Replay, WriteLog};

const KEPT_VALUE_COUNT: usize = 2;
const KEPT_WRITE_COUNT: usize = 8;
const KEPT_FEED_COUNT: usize = 8;

/// The cause and the document id in the error of a task that is too late.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Refusal {
    /// The result of the task's own filter is unknown. This error has no id.
    OwnFilter,
    /// The result of a newer filter is unknown after the write to this id.
    NewerFilter(String),
    /// The write changes the value by which a newer filter has deleted this id.
    DeletedValue(String),
    /// The task deletes this id before an update that a newer filter has removed.
    RemovedUpdate(String),
}

impl Refusal {
    pub fn from_error(error: &ApiError) -> Option<Self> {
        if error.code != ErrorCode::InvalidDocumentVersion {
            return None;
        }
        let Some((_, rest)) = error.message.split_once("the write to document `") else {
            return error.message.contains("the filter would read").then_some(Self::OwnFilter);
        };
        match rest.split_once("` ")? {
            (id, cause) if cause.starts_with("changes") => Some(Self::DeletedValue(id.to_owned())),
            (id, cause) if cause.starts_with("is older than a full feed") => {
                Some(Self::NewerFilter(id.to_owned()))
            }
            (id, cause) if cause.starts_with("may delete it before") => {
                Some(Self::RemovedUpdate(id.to_owned()))
            }
            _ => None,
        }
    }
}

/// Whether `effect` deletes fields or sets `price`, the only filtered field of the model.
fn changes_price(effect: &Effect) -> bool {
    !matches!(effect, Effect::Row(WriteMethod::Update, row) if row.get("price").is_none())
}

fn is_named(id: &str, effect: &Effect) -> bool {
    matches!(effect, Effect::Filter { named_ids, .. } if named_ids.iter().any(|named| named == id))
}

impl WriteLog {
    fn list_rows(&self, id: &str) -> Vec<(Rank, &Value)> {
        let rows = self.list_writes(id).into_iter().filter_map(|(rank, effect)| match effect {
            Effect::Row(_, row) => Some((*rank, row)),
            _ => None,
        });
        rows.collect()
    }

    /// Whether a write above `version` removes the older fields of `id` regardless of their values.
    fn precedes_floor(&self, id: &str, version: Version) -> bool {
        self.list_writes(id).into_iter().any(|(rank, effect)| {
            rank.0 > version
                && match effect {
                    Effect::Row(method, _) => *method == WriteMethod::Replace,
                    Effect::Deletion => true,
                    Effect::Filter { filter, .. } => {
                        filter.is_none() && !is_named(id, effect) && !self.is_exempt(id, *rank)
                    }
                }
        })
    }

    /// Row 1: whether `filter` at `version` may match a past price of `id` that is not kept.
    fn matches_dropped_value(&self, id: &str, version: Version, filter: &str) -> bool {
        let mut rows = self.list_rows(id);
        rows.retain(|(_, row)| row.get("price").is_some());
        let is_unrecorded = |rank: &Rank| self.history_start.is_none_or(|start| rank.1 <= start);
        if rows.iter().any(|(rank, _)| rank.0 >= version && is_unrecorded(rank)) {
            return true;
        }
        // Any value may be among the dropped ones if the first was not recorded.
        let has_unrecorded_value = rows.iter().any(|(rank, _)| is_unrecorded(rank));
        // The last row has the current price.
        rows.pop();
        rows.dedup_by_key(|(_, row)| &row["price"]);
        let (dropped, kept) = rows.split_at(rows.len().saturating_sub(KEPT_VALUE_COUNT));
        kept.first().is_some_and(|(rank, _)| version <= rank.0)
            && dropped
                .iter()
                .any(|(_, row)| has_unrecorded_value || matches_filter(row, Some(filter)))
    }

    /// Row 2: whether the write of `id` at `start` is older than its last eight, and `filter` at
    /// `version` may match between that write and those eight.
    fn matches_dropped_write(
        &self,
        id: &str,
        start: Version,
        version: Version,
        filter: &str,
    ) -> bool {
        let mut rows = self.list_rows(id);
        rows.dedup_by_key(|(rank, _)| rank.0);
        let Some(&((end, _), _)) = rows.iter().nth_back(KEPT_WRITE_COUNT - 1) else { return false };
        let is_matched =
            |(rank, row): &(Rank, &Value)| rank.0 <= end && matches_filter(row, Some(filter));
        start < end && (start..=end).contains(&version) && self.list_rows(id).iter().any(is_matched)
    }

    /// Row 3: whether `filter` at `version` may match `id`, and arrived between two of its rows with
    /// that version or ahead of the clock.
    fn depends_on_tie(&self, id: &str, version: Version, filter: &str) -> bool {
        let previous = self.list_writes(id).into_iter().rfind(|(rank, _)| rank.0 < version);
        let mut versions = previous.map(|(rank, _)| rank.0).into_iter().chain([version]);
        let mut rows = self.list_rows(id);
        rows.retain(|(rank, _)| rank.0 == version);
        let Some(((first, _), (last, _))) = rows.first().zip(rows.last()) else { return false };
        let ranks = Vec::from_iter(self.filters.iter().filter_map(|(rank, effect)| {
            let is_same = matches!(effect, Effect::Filter { filter: Some(it), .. } if it == filter);
            (is_same && rank.0 == version).then_some(rank)
        }));
        let is_between = first < last
            && ranks.iter().any(|rank| *rank < last)
            && ranks.iter().any(|rank| *rank > first);
        (is_between || ranks.iter().any(|rank| self.future_filters.contains(rank)))
            && (rows.iter().any(|(_, row)| matches_filter(row, Some(filter)))
                || versions.any(|it| self.replay_writes_until(id, it).matches_filter(Some(filter))))
    }

    /// Row 6: records a refusal if the last task, at `version`, restores a write of `id` that a
    /// filter has removed in `old`, or may do so by rows 1 and 2.
    pub fn allow_restoration_refusal(
        &mut self,
        id: &str,
        (version, filter): (Version, Option<&str>),
        old: &Replay,
    ) {
        let Some(floor) = old.floor.filter(|_| !self.precedes_floor(id, version)) else { return };
        let may_delete = self.replay_writes(id).floor < Some(floor)
            || filter.is_some_and(|filter| self.is_filter_undetermined(id, version, filter));
        if may_delete && self.list_rows(id).iter().any(|(it, _)| version < it.0 && *it < floor) {
            let create_refusal =
                if filter.is_some() { Refusal::RemovedUpdate } else { Refusal::DeletedValue };
            self.allowed_refusals.insert(create_refusal(id.to_owned()));
        }
    }

    fn is_filter_undetermined(&self, id: &str, version: Version, filter: &str) -> bool {
        self.matches_dropped_value(id, version, filter)
            || self.writes[id].iter().any(|(rank, effect)| {
                changes_price(effect) && self.matches_dropped_write(id, rank.0, version, filter)
            })
    }

    /// Row 2: whether more than eight filtered `PUT` feeds above `version` have named `id`, and one
    /// of them may match it.
    fn precedes_dropped_feed(&self, id: &str, version: Version) -> bool {
        let filters =
            self.filters.iter().filter_map(|(rank, effect)| match effect {
                Effect::Filter {
                    filter: Some(filter), method: Some(WriteMethod::Update), ..
                } if rank.0 > version && is_named(id, effect) => Some(filter),
                _ => None,
            });
        let (filters, rows) = (Vec::from_iter(filters), self.list_rows(id));
        filters.len() > KEPT_FEED_COUNT
            && filters.iter().any(|it| rows.iter().any(|(_, row)| matches_filter(row, Some(it))))
    }

    /// Whether the logged write `effect` of `id` at `version` may fail because of a newer filter.
    pub fn is_write_too_late(&self, id: &str, version: Version, effect: &Effect) -> bool {
        let is_undetermined = |((end, _), newer): &(Rank, Effect)| {
            let Effect::Filter { filter: Some(filter), .. } = newer else { return false };
            *end > version
                && !is_named(id, newer)
                && (self.matches_dropped_value(id, *end, filter)
                    || changes_price(effect)
                        && self.matches_dropped_write(id, version, *end, filter)
                    || self.depends_on_tie(id, *end, filter))
        };
        !self.precedes_floor(id, version)
            && (self.filters.iter().any(is_undetermined) || self.precedes_dropped_feed(id, version))
    }

    /// Records the refusals that `id` allows for the logged `filter` at `version`. `old` is the
    /// replay without that filter.
    pub fn allow_filter_refusals(
        &mut self,
        id: &str,
        version: Version,
        filter: Option<&str>,
        old: &Replay,
    ) {
        let is_undetermined = filter.is_some_and(|it| self.is_filter_undetermined(id, version, it));
        if is_undetermined && old.floor.is_none_or(|floor| floor.0 <= version) {
            self.allowed_refusals.insert(Refusal::OwnFilter);
        }
        if filter.is_none() && self.changes_deleted_value(id, version, &Effect::Deletion) {
            self.allowed_refusals.insert(Refusal::DeletedValue(id.to_owned()));
        }
        if (is_undetermined
            || self.replay_writes_until(id, version).floor.is_some_and(|floor| floor.0 == version))
            && self.is_write_too_late(id, version, &Effect::Deletion)
        {
            self.allowed_refusals.insert(Refusal::NewerFilter(id.to_owned()));
        }
    }

    /// Row 6: whether a write may fail because it changes the price by which a newer filter has deleted `id`.
    pub fn changes_deleted_value(&self, id: &str, version: Version, effect: &Effect) -> bool {
        let mut deletions = self.filtered_deletions.get(id).into_iter().flatten();
        deletions.any(|(end, filter)| {
            let precedes_write = self.list_writes(id).iter().any(|((other, _), effect)| {
                version < *other
                    && other <= end
                    && !matches!(effect, Effect::Filter { filter: Some(_), .. })
            });
            version < *end
                && match effect {
                    Effect::Row(_, row) if matches_filter(row, Some(filter)) => false,
                    Effect::Row(WriteMethod::Update, row) => row.get("price").is_some(),
                    _ => precedes_write,
                }
        })
    }
}

//! The effects of a change other than those on segments. They are sums, so that a rebase can
//! subtract the part of some documents.

use compact_str::CompactString;
use lockstep_types::{ApiError, ErrorCode};

use crate::changes::ChangedIds;
use crate::limits::MAX_FIELD_COUNT;
use crate::task_error::{FailureStep, Rejection, SelectionCounts};
use crate::totals::TotalsDelta;
use crate::versioning::{FloorCondition, WriteVersion};

#[derive(Clone, Copy, Default)]
pub(crate) struct DocumentCounts {
    pub indexed: i64,
    pub deleted: i64,
    pub outdated: i64,
    /// The documents that a deletion has removed in whole or in part.
    pub removed: i64,
    /// Set when the change is complete.
    pub selection: SelectionCounts,
}

#[derive(Clone, Default)]
pub(super) struct ChangeSummary {
    pub totals: TotalsDelta,
    pub counts: DocumentCounts,
    /// The new floors of absent ids.
    pub floors: Vec<(CompactString, WriteVersion, Option<Box<FloorCondition>>)>,
    pub changed_ids: ChangedIds,
}

impl ChangeSummary {
    /// Adds the effects of other documents.
    pub fn add_summary(&mut self, other: Self) {
        self.add_sums(&other, 1);
        self.floors.extend(other.floors);
        self.changed_ids.add_ids(other.changed_ids);
    }

    /// Takes linear time for two ascending runs.
    pub fn sort_floors(&mut self) {
        self.floors.sort_by(|left, right| left.0.cmp(&right.0));
    }

    /// Removes the effects of some of the documents. Both summaries must have sorted floors.
    pub fn remove_summary(&mut self, other: &Self) {
        self.add_sums(other, -1);
        self.changed_ids.subtract_ids(other.changed_ids.clone());
        let mut removed = other.floors.iter().peekable();
        self.floors
            .retain(|(id, ..)| removed.next_if(|(removed_id, ..)| removed_id == id).is_none());
    }

    fn add_sums(&mut self, Self { totals, counts, .. }: &Self, sign: i64) {
        self.totals.add_delta(totals, sign);
        self.counts.indexed += sign * counts.indexed;
        self.counts.deleted += sign * counts.deleted;
        self.counts.outdated += sign * counts.outdated;
        self.counts.removed += sign * counts.removed;
    }
}

pub(super) fn check_field_count(field_count: usize) -> Result<(), Rejection> {
    if field_count <= MAX_FIELD_COUNT {
        return Ok(());
    }
    let message = format!("An index cannot contain more than {MAX_FIELD_COUNT} top-level fields.");
    let error = ApiError::new(ErrorCode::DocumentFieldsLimitReached, message);
    Err(FailureStep::FieldCount.reject(error))
}

pub(crate) fn check_deleted_fraction(
    max_deleted_millionths: u32,
    SelectionCounts { selected_count, removed_count }: SelectionCounts,
) -> Result<(), ApiError> {
    if removed_count * 1_000_000 <= selected_count * u64::from(max_deleted_millionths) {
        return Ok(());
    }
    let message = format!(
        "The feed would delete {removed_count} of the {selected_count} documents that it covers, \
         which is more than the `maxDeletedFraction` of {}. Check that the file is complete, or \
         raise the parameter.",
        f64::from(max_deleted_millionths) / 1e6
    );
    Err(ApiError::new(ErrorCode::MaxDeletedFractionExceeded, message))
}

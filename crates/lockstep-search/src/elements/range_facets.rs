//! Facets on the ranges of `elementAttributes` that count groups of documents.

use std::collections::BTreeMap;

use croaring::Bitmap;
use lockstep_index::columns::{ColumnValue, RangeCounts, RangeField, Span};
use lockstep_types::{ApiError, WorkContext};

use crate::group_sets::GroupSets;

/// The charges for reading the spans of one document, and for adding one group to one value.
const DOCUMENT_UNITS: u64 = 100;
const GROUP_UNITS: u64 = 1;

/// Collects the groups of documents that have each integer of a range.
#[derive(Default)]
pub(crate) struct RangeGroups {
    span_ids: foldhash::HashMap<Span, u32>,
    groups: GroupSets,
}

impl RangeGroups {
    /// `groups` has the group of each of `ordinals`.
    pub fn add_documents(
        &mut self,
        field: &RangeField,
        (ordinals, groups): (&[u32], &[u32]),
        work: &WorkContext,
    ) -> Result<(), ApiError> {
        work.charge_units(ordinals.len() as u64 * DOCUMENT_UNITS)?;
        for (&ordinal, &group) in ordinals.iter().zip(groups) {
            for span in field.list_spans(ordinal) {
                let next_id = self.span_ids.len() as u32;
                self.groups.add_group(*self.span_ids.entry(span).or_insert(next_id), group);
            }
        }
        Ok(())
    }

    /// Returns the ascending values with their groups. With `value_limit`, those are that many first
    /// ones and the last.
    pub fn list_values(
        self,
        path: &str,
        value_limit: Option<usize>,
        work: &WorkContext,
    ) -> Result<Vec<(ColumnValue<'static>, Bitmap)>, ApiError> {
        let (sets, mut spans) = (self.groups.into_sets(), Vec::from_iter(self.span_ids));
        spans.sort_unstable();
        let (mut values, limit) =
            (BTreeMap::<i64, Bitmap>::new(), value_limit.unwrap_or(usize::MAX));
        let maximum = spans.iter().map(|(span, _)| span.last).max();
        for (span, id) in spans {
            let groups = &sets[id as usize];
            // The spans ascend, so a new integer exceeds all earlier ones.
            for integer in span.first..=span.last {
                if values.len() >= limit.max(1) && !values.contains_key(&integer) {
                    break;
                }
                work.charge_units(DOCUMENT_UNITS + groups.cardinality() * GROUP_UNITS)?;
                *values.entry(integer).or_default() |= groups;
                RangeCounts::check_value_count(path, values.len())?;
            }
            if Some(span.last) == maximum {
                *values.entry(span.last).or_default() |= groups;
            }
        }
        Ok(values.into_iter().map(|(integer, it)| (Span::create_value(integer), it)).collect())
    }
}

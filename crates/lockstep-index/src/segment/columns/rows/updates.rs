//! Applies updates to the row table, and reads rows through them.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::ops::Range;
use std::sync::Arc;

use lockstep_codec::packed::find_partition_point;

use super::change_log::{ChangeLog, CodeChange, UpdateStamp};
use super::changed_rows::{ChangedRows, StoredRows, gather_stored_rows};
use super::lane::{EXCEPTION, LaneCoding};
use super::{Lane, LaneSet, MAX_WORD_COUNT, PAGE_LENGTH};
use crate::columns::layout::{FIRST_VALUE_CODE, MISSING_CODE};
use crate::columns::{BATCH_SIZE, Column, ColumnKind, Columns};
use crate::parallel::map_in_parallel;
use crate::{SegmentView, get_top_level_name};

/// A clone is a snapshot.
#[derive(Clone, Default)]
pub(in crate::segment::columns) struct RowChanges {
    words: [Arc<ChangedRows>; MAX_WORD_COUNT],
    /// Empty, or by the index of the lane.
    logs: Vec<Arc<ChangeLog>>,
    /// That of the last update.
    pub(super) stamp: UpdateStamp,
    /// A bit for each lane that has received an even code, and one that has received `EXCEPTION`.
    pub(super) inexact_lanes: u32,
    pub(super) exception_lanes: u32,
}

fn get_stored_rows(columns: &Columns, word: usize) -> &StoredRows {
    let row_count =
        (columns.get_table().get_document_count() as usize).next_multiple_of(PAGE_LENGTH);
    &columns.section[columns.rows.word_offsets[word]..].as_chunks().0[..row_count]
}

impl RowChanges {
    /// Equal stamps denote equal codes in `lane`.
    pub(super) fn get_lane_stamp(&self, lane: usize) -> UpdateStamp {
        self.logs.get(lane).map_or(0, |log| log.get_stamp())
    }

    /// See [`ChangeLog::iterate_changes`].
    pub(super) fn iterate_changes(
        &self,
        lane: usize,
        stamp: UpdateStamp,
        max_count: usize,
    ) -> Option<impl Iterator<Item = &CodeChange> + Clone> {
        self.logs.get(lane)?.iterate_changes(stamp, max_count)
    }

    /// Overwrites the lanes of `base` with the values in `update`. `ordinals` lists the ascending
    /// documents for each top-level field.
    pub fn apply_update(
        &mut self,
        base: &Columns,
        update: &Columns,
        ordinals: &BTreeMap<String, Vec<u32>>,
        stamp: UpdateStamp,
    ) {
        self.stamp = stamp;
        self.logs.resize_with(base.rows.lanes.len(), Arc::default);
        let changed_lanes = base.rows.lanes.iter().enumerate().filter_map(|(index, layout)| {
            Some((index, &layout.path, ordinals.get(get_top_level_name(&layout.path))?))
        });
        let Ok(encoded) = map_in_parallel(changed_lanes.collect(), |(index, path, ordinals)| {
            let lane = Lane::new(base, index);
            let updated = update.get_table().find_column(ColumnKind::Values, path);
            let codes = encode_rows(lane, &lane.get_column(), updated, ordinals);
            Ok::<_, Infallible>((index, lane, ordinals, codes))
        });
        for (index, lane, ordinals, codes) in encoded {
            self.inexact_lanes |= u32::from(codes.iter().any(|code| code % 2 == 0)) << index;
            self.exception_lanes |= u32::from(codes.contains(&(EXCEPTION as u16))) << index;
            self.write_lane(base, lane, ordinals, &codes);
        }
    }

    fn write_lane(&mut self, base: &Columns, lane: Lane<'_>, ordinals: &[u32], codes: &[u16]) {
        let (word, stored) =
            (&mut self.words[lane.get_word()], get_stored_rows(base, lane.get_word()));
        let log_capacity = ChangeLog::compute_capacity(base.get_table().get_document_count());
        let (extract, mut logged) = (lane.create_extractor(), Vec::new());
        let (mut rows, mut changed, mut end) = (Vec::new(), Vec::new(), 0);
        let get_page_index = |ordinal: &u32| *ordinal as usize / PAGE_LENGTH;
        for page in ordinals.chunk_by(|left, right| get_page_index(left) == get_page_index(right)) {
            let positions = end..end + page.len();
            end = positions.end;
            word.gather_rows(stored, ordinals, positions.clone(), &mut rows);
            changed.clear();
            for ((&ordinal, &row), &new_code) in page.iter().zip(&rows).zip(&codes[positions]) {
                let old_code = extract(row) as u16;
                if old_code != new_code {
                    changed
                        .push((ordinal, row ^ u64::from(old_code ^ new_code) << lane.layout.shift));
                    let change = CodeChange { ordinal, old_code, new_code };
                    logged.extend((logged.len() <= log_capacity).then_some(change));
                }
            }
            if !changed.is_empty() {
                Arc::make_mut(word).write_rows(stored, &changed);
            }
        }
        if !logged.is_empty() {
            Arc::make_mut(&mut self.logs[lane.index]).append_update(
                self.stamp,
                &logged,
                log_capacity,
            );
        }
    }
}

/// Returns the lane code of each of `ordinals` for its values in `updated`.
fn encode_rows(lane: Lane, column: &Column, updated: Option<Column>, ordinals: &[u32]) -> Vec<u16> {
    const UNKNOWN: u32 = u32::MAX;
    let is_ordered = matches!(lane.layout.coding, LaneCoding::Ordered { .. });
    let missing = if is_ordered { 2 * MISSING_CODE + 1 } else { lane.encode_set(&[]) };
    let Some(updated) = updated else { return vec![missing as u16; ordinals.len()] };
    // In an ordered lane, this maps to lane codes. Otherwise it maps to the codes of `column`, and
    // a value that it lacks maps past them.
    let mut translations = vec![UNKNOWN; updated.get_code_count() as usize];
    let compute_translation = |code| match (code < FIRST_VALUE_CODE, is_ordered) {
        (true, true) => 2 * code + 1,
        (true, false) => code,
        (false, true) => lane.encode_value(column, updated.get_value(code)),
        (false, false) => {
            let (value, end) = (updated.get_value(code), column.get_code_count());
            let found =
                find_partition_point(FIRST_VALUE_CODE..end, |it| column.get_value(it) < value);
            if found < end && column.get_value(found) == value { found } else { end }
        }
    };
    let (mut lane_codes, mut row) = (Vec::with_capacity(ordinals.len()), Vec::new());
    for batch in ordinals.chunks(BATCH_SIZE) {
        updated.open_forward().visit_codes(batch, |_, codes| {
            row.clear();
            for code in codes.filter(|&code| code != MISSING_CODE) {
                let translation = &mut translations[code as usize];
                if *translation == UNKNOWN {
                    *translation = compute_translation(code);
                }
                row.push(*translation);
            }
            lane_codes.push(match row[..] {
                [] => missing,
                [lane_code] if is_ordered => lane_code,
                _ if is_ordered => EXCEPTION,
                _ => lane.encode_set(&row),
            } as u16);
        });
    }
    lane_codes
}

/// See [`ChangedRows::gather_rows`]. Only `lanes`, which are in `word`, are current in `output`.
pub(super) fn gather_rows(
    segment: &SegmentView,
    (word, lanes): (usize, LaneSet),
    ordinals: &[u32],
    positions: Range<usize>,
    output: &mut Vec<u64>,
) {
    let (stored, changes) = (get_stored_rows(segment.columns(), word), &segment.overlay().rows);
    match lanes.iterate().all(|lane| changes.get_lane_stamp(lane) == 0) {
        true => gather_stored_rows(stored, ordinals, positions, output),
        false => changes.words[word].gather_rows(stored, ordinals, positions, output),
    }
}

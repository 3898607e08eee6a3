//! The pages of the row table that updates have changed, and reading rows through them.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::ops::Range;
use std::sync::Arc;

use lockstep_codec::encoding::prefetch_line;
use lockstep_codec::packed::find_partition_point;

use super::change_log::{ChangeLog, CodeChange, UpdateStamp};
use super::lane::{EXCEPTION, LaneCoding};
use super::{Lane, MAX_WORD_COUNT, PAGE_LENGTH};
use crate::columns::layout::{FIRST_VALUE_CODE, MISSING_CODE};
use crate::columns::{BATCH_SIZE, Column, ColumnKind, Columns};
use crate::parallel::map_in_parallel;
use crate::{SegmentView, get_top_level_name};

/// A row starts loading this many rows before it is read.
const PREFETCH_DISTANCE: usize = 96;

type Page = [[u8; 8]; PAGE_LENGTH];

/// A clone is a snapshot.
#[derive(Clone, Default)]
pub(in crate::segment::columns) struct RowChanges {
    words: [Arc<ChangedPages>; MAX_WORD_COUNT],
    /// Empty, or by the index of the lane.
    logs: Vec<Arc<ChangeLog>>,
    /// That of the last update.
    pub(super) stamp: UpdateStamp,
    /// A bit for each lane that has received an even code, and one that has received `EXCEPTION`.
    pub(super) inexact_lanes: u32,
    pub(super) exception_lanes: u32,
}

/// Empty, or with an element for each page.
#[derive(Clone, Default)]
struct ChangedPages(Vec<Option<Arc<Page>>>);

fn get_stored_pages(columns: &Columns, word: usize) -> &[Page] {
    let page_count = (columns.get_table().get_document_count() as usize).div_ceil(PAGE_LENGTH);
    let rows = columns.section[columns.rows.word_offsets[word]..].as_chunks().0;
    &rows.as_chunks().0[..page_count]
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
            (&mut self.words[lane.get_word()], get_stored_pages(base, lane.get_word()));
        let log_capacity = ChangeLog::compute_capacity(base.get_table().get_document_count());
        let (extract, mut logged) = (lane.create_extractor(), Vec::new());
        let mut changes = ordinals.iter().zip(codes).peekable();
        while let Some(index) = changes.peek().map(|(ordinal, _)| **ordinal as usize / PAGE_LENGTH)
        {
            let is_in_page = |it: &(&u32, &u16)| *it.0 as usize / PAGE_LENGTH == index;
            let unchanged = word.get_page(stored, index);
            let is_unchanged = |it: &(&u32, &u16)| {
                let row = u64::from_le_bytes(unchanged[*it.0 as usize % PAGE_LENGTH]);
                is_in_page(it) && extract(row) == u32::from(*it.1)
            };
            while changes.next_if(is_unchanged).is_some() {}
            if !changes.peek().is_some_and(is_in_page) {
                continue;
            }
            let pages = &mut Arc::make_mut(word).0;
            pages.resize(stored.len(), None);
            let page = Arc::make_mut(pages[index].get_or_insert_with(|| Arc::new(stored[index])));
            while let Some((&ordinal, &new_code)) = changes.next_if(is_in_page) {
                let row = &mut page[ordinal as usize % PAGE_LENGTH];
                let old_code = extract(u64::from_le_bytes(*row)) as u16;
                let difference = u64::from(old_code ^ new_code) << lane.layout.shift;
                *row = (u64::from_le_bytes(*row) ^ difference).to_le_bytes();
                if old_code != new_code && logged.len() <= log_capacity {
                    logged.push(CodeChange { ordinal, old_code, new_code });
                }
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

impl ChangedPages {
    #[inline]
    fn get_page<'a>(&'a self, stored: &'a [Page], index: usize) -> &'a Page {
        self.0.get(index).and_then(Option::as_deref).unwrap_or(&stored[index])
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

/// Replaces `output` by `word` of the current row of each of `ordinals[positions]`. Starts loading
/// the rows after them, which a call for the next positions relies on.
pub(super) fn gather_rows(
    segment: &SegmentView,
    word: usize,
    ordinals: &[u32],
    positions: Range<usize>,
    output: &mut Vec<u64>,
) {
    let (changed, stored) =
        (&*segment.overlay().rows.words[word], get_stored_pages(segment.columns(), word));
    if changed.0.is_empty() {
        let rows = stored.as_flattened();
        return gather_with(|ordinal| &rows[ordinal], ordinals, positions, output);
    }
    let find_row = |it: usize| &changed.get_page(stored, it / PAGE_LENGTH)[it % PAGE_LENGTH];
    gather_with(find_row, ordinals, positions, output);
}

#[inline(always)]
fn gather_with<'a>(
    find_row: impl Fn(usize) -> &'a [u8; 8],
    ordinals: &[u32],
    positions: Range<usize>,
    output: &mut Vec<u64>,
) {
    let prefetch_row = |ordinal: u32| prefetch_line(find_row(ordinal as usize), 0);
    if positions.start == 0 {
        ordinals.iter().take(PREFETCH_DISTANCE).for_each(|&ordinal| prefetch_row(ordinal));
    }
    let later = ordinals.get(positions.start + PREFETCH_DISTANCE..).unwrap_or_default();
    let ordinals = &ordinals[positions];
    output.resize(ordinals.len(), 0);
    for (index, (row, &ordinal)) in output.iter_mut().zip(ordinals).enumerate() {
        if let Some(&later) = later.get(index) {
            prefetch_row(later);
        }
        *row = u64::from_le_bytes(*find_row(ordinal as usize));
    }
}

//! The pages of the row table that updates have changed, and reading rows through them.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use lockstep_codec::encoding::prefetch_line;
use lockstep_codec::packed::find_partition_point;

use super::lane::{EXCEPTION, LaneCoding};
use super::{Lane, MAX_WORD_COUNT, PAGE_LENGTH};
use crate::columns::layout::{FIRST_VALUE_CODE, MISSING_CODE};
use crate::columns::{BATCH_SIZE, Column, ColumnKind, Columns};
use crate::{SegmentView, get_top_level_name};

/// Identifies one update in the process. Data that no update has changed has the stamp 0.
pub(crate) type UpdateStamp = u64;

/// After this many updates, most pages have changed anyway.
const MAX_HISTORY_LENGTH: usize = 1024;
/// The rows of one batch load while those of the previous one are read.
const GATHER_BATCH_LENGTH: usize = 128;

type Page = [[u8; 8]; PAGE_LENGTH];

/// A clone is a snapshot.
#[derive(Clone, Default)]
pub(in crate::segment::columns) struct RowChanges {
    words: [Arc<ChangedPages>; MAX_WORD_COUNT],
    /// The last updates that changed a row, oldest first.
    history: Arc<VecDeque<UpdateStamp>>,
    /// A bit for each lane that has received an even code, and one that has received `EXCEPTION`.
    pub(super) inexact_lanes: u32,
    pub(super) exception_lanes: u32,
}

/// Both are empty, or have an element for each page.
#[derive(Clone, Default)]
struct ChangedPages {
    pages: Vec<Option<Arc<Page>>>,
    stamps: Vec<UpdateStamp>,
}

fn get_stored_pages(columns: &Columns, word: usize) -> &[Page] {
    let page_count = (columns.get_table().get_document_count() as usize).div_ceil(PAGE_LENGTH);
    let rows = columns.section[columns.rows.word_offsets[word]..].as_chunks().0;
    &rows.as_chunks().0[..page_count]
}

impl RowChanges {
    pub(super) fn get_stamp(&self) -> UpdateStamp {
        self.history.back().copied().unwrap_or(0)
    }

    /// Returns the stamp of each page of `word`, if the rows descend from those at `stamp`. The
    /// pages that differ from those then have a larger one.
    pub(super) fn get_page_stamps(
        &self,
        word: usize,
        stamp: UpdateStamp,
    ) -> Option<&[UpdateStamp]> {
        (stamp == 0 || self.history.binary_search(&stamp).is_ok())
            .then(|| &self.words[word].stamps[..])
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
        let mut has_changes = false;
        for (index, layout) in base.rows.lanes.iter().enumerate() {
            let Some(ordinals) = ordinals.get(get_top_level_name(&layout.path)) else { continue };
            let lane = Lane::new(base, index);
            let updated = update.get_table().find_column(ColumnKind::Values, &layout.path);
            let codes = encode_rows(lane, &lane.get_column(), updated, ordinals);
            self.inexact_lanes |= u32::from(codes.iter().any(|code| code % 2 == 0)) << index;
            self.exception_lanes |= u32::from(codes.contains(&(EXCEPTION as u16))) << index;
            has_changes |= self.write_lane(base, lane, ordinals, &codes, stamp);
        }
        if has_changes {
            let history = Arc::make_mut(&mut self.history);
            history.drain(..history.len().saturating_sub(MAX_HISTORY_LENGTH));
            history.push_back(stamp);
        }
    }

    /// Returns whether a row changed.
    fn write_lane(
        &mut self,
        base: &Columns,
        lane: Lane<'_>,
        ordinals: &[u32],
        mut codes: &[u16],
        stamp: UpdateStamp,
    ) -> bool {
        let (word, stored) =
            (&mut self.words[lane.get_word()], get_stored_pages(base, lane.get_word()));
        let get_page_index = |ordinal: &u32| *ordinal as usize / PAGE_LENGTH;
        let (extract, mut has_changes) = (lane.create_extractor(), false);
        for ordinals in
            ordinals.chunk_by(|left, right| get_page_index(left) == get_page_index(right))
        {
            let index = get_page_index(&ordinals[0]);
            let page_codes = codes.split_off(..ordinals.len()).expect("each ordinal has a code");
            let changes =
                ordinals.iter().map(|&ordinal| ordinal as usize % PAGE_LENGTH).zip(page_codes);
            let page = word.get_page(stored, index);
            if changes
                .clone()
                .all(|(row, &code)| extract(u64::from_le_bytes(page[row])) == u32::from(code))
            {
                continue;
            }
            let ChangedPages { pages, stamps } = Arc::make_mut(word);
            pages.resize(stored.len(), None);
            stamps.resize(stored.len(), 0);
            (stamps[index], has_changes) = (stamp, true);
            let page = Arc::make_mut(pages[index].get_or_insert_with(|| Arc::new(stored[index])));
            for (row, &code) in changes {
                let others = u64::from_le_bytes(page[row]) & !lane.get_field_mask();
                page[row] = (others | u64::from(code) << lane.layout.shift).to_le_bytes();
            }
        }
        has_changes
    }
}

impl ChangedPages {
    #[inline]
    fn get_page<'a>(&'a self, stored: &'a [Page], index: usize) -> &'a Page {
        self.pages.get(index).and_then(Option::as_deref).unwrap_or(&stored[index])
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

/// Appends `word` of the current row of each of `ordinals` to `output`.
pub(super) fn gather_rows(
    segment: &SegmentView,
    word: usize,
    ordinals: &[u32],
    output: &mut Vec<u64>,
) {
    let (changed, stored) =
        (&*segment.overlay().rows.words[word], get_stored_pages(segment.columns(), word));
    let load_row = |ordinal: u32| {
        let row = &changed.get_page(stored, ordinal as usize / PAGE_LENGTH)
            [ordinal as usize % PAGE_LENGTH];
        prefetch_line(row, 0);
        row
    };
    let (first, later) = ordinals.split_at(ordinals.len().min(GATHER_BATCH_LENGTH));
    let mut loading = [&[0; 8]; GATHER_BATCH_LENGTH];
    loading.iter_mut().zip(first).for_each(|(row, &ordinal)| *row = load_row(ordinal));
    for batch in later.chunks(GATHER_BATCH_LENGTH) {
        let rows = loading
            .iter_mut()
            .zip(batch)
            .map(|(row, &next)| std::mem::replace(row, load_row(next)));
        output.extend(rows.map(|row| u64::from_le_bytes(*row)));
    }
    loading[..first.len()].rotate_left(later.len() % GATHER_BATCH_LENGTH);
    output.extend(loading[..first.len()].iter().map(|row| u64::from_le_bytes(**row)));
}

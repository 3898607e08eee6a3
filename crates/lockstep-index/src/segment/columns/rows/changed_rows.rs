//! The rows of one word of the row table that updates have changed.
//!
//! Updates touch nearly every page within minutes, so a page holds only its changed rows.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use lockstep_codec::encoding::{prefetch_line, prefetch_to_level_2};

use super::PAGE_LENGTH;

/// A page starts with a header for each group of this many rows.
const GROUP_LENGTH: usize = 32;
const HEADER_COUNT: usize = PAGE_LENGTH / GROUP_LENGTH;
/// A row starts loading this many rows before it is read.
const PREFETCH_DISTANCE: usize = 96;

pub(super) type StoredRows = [[u8; 8]];

#[derive(Clone, Default)]
pub(super) struct ChangedRows {
    /// Empty, or an element for each page. A page has its headers and then its changed rows. The lower
    /// half of a header has a bit for each changed row, and the upper half the index of the first.
    pages: Vec<Arc<[u64]>>,
    /// A bit for each row that any version has changed, so that other rows read no page. Versions
    /// share it. A version's own bits are set before it is published.
    flags: Arc<[AtomicU64]>,
}

/// Returns the index in `page` of row `row`, or where it would be inserted, and whether it is there.
#[inline]
fn find_row(page: &[u64], row: usize) -> (usize, bool) {
    let (header, bit) = (page[row / GROUP_LENGTH], 1_u32 << (row % GROUP_LENGTH));
    let rank = (header as u32 & (bit - 1)).count_ones();
    (HEADER_COUNT + (header >> u32::BITS) as usize + rank as usize, header as u32 & bit != 0)
}

impl ChangedRows {
    /// Replaces rows of one page, which are not none. Each has its ordinal, and those ascend.
    pub fn write_rows(&mut self, stored: &StoredRows, rows: &[(u32, u64)]) {
        if self.pages.is_empty() {
            self.pages = vec![Arc::from([0; HEADER_COUNT]); stored.len() / PAGE_LENGTH];
            self.flags = (0..stored.len() / 64).map(|_| AtomicU64::new(0)).collect();
        }
        let page = &mut self.pages[rows[0].0 as usize / PAGE_LENGTH];
        let (mut output, mut start) = (Vec::with_capacity(page.len() + rows.len()), 0);
        for &(ordinal, row) in rows {
            let position = ordinal as usize % PAGE_LENGTH;
            let (index, is_replaced) = find_row(page, position);
            output.extend_from_slice(&page[start..index]);
            output.push(row);
            output[position / GROUP_LENGTH] |= 1 << (position % GROUP_LENGTH);
            self.flags[ordinal as usize / 64].fetch_or(1 << (ordinal % 64), Relaxed);
            start = index + usize::from(is_replaced);
        }
        output.extend_from_slice(&page[start..]);
        let mut rank = 0;
        for header in &mut output[..HEADER_COUNT] {
            *header = rank << u32::BITS | u64::from(*header as u32);
            rank += u64::from((*header as u32).count_ones());
        }
        *page = output.into();
    }

    /// Replaces `output` by the current row of each of `ordinals[positions]`. Starts loading the rows
    /// after them, which a call for the next positions relies on.
    pub fn gather_rows(
        &self,
        stored: &StoredRows,
        ordinals: &[u32],
        positions: Range<usize>,
        output: &mut Vec<u64>,
    ) {
        let (pages, flags) = (&self.pages[..], &self.flags[..]);
        if pages.is_empty() {
            return gather_stored_rows(stored, ordinals, positions, output);
        }
        output.resize(positions.len(), 0);
        let read_stored = |ordinal: usize| u64::from_le_bytes(stored[ordinal]);
        let (mut changed, mut changed_count) = (vec![0; positions.len()], 0);
        let rows = &mut output[..];
        visit_prefetched(
            ordinals,
            positions.clone(),
            #[inline(always)]
            |ordinal| {
                prefetch_to_level_2(stored, ordinal);
                prefetch_to_level_2(flags, ordinal / 64);
            },
            #[inline(always)]
            |index, ordinal| {
                (rows[index], changed[changed_count]) = (read_stored(ordinal), index as u32);
                changed_count += (flags[ordinal / 64].load(Relaxed) >> (ordinal % 64)) as usize & 1;
            },
        );
        let (ordinals, changed) = (&ordinals[positions], &changed[..changed_count]);
        let changed_ordinals = changed.iter().map(|&index| ordinals[index as usize] as usize);
        for ordinal in changed_ordinals.clone() {
            prefetch_line(&pages[ordinal / PAGE_LENGTH], ordinal % PAGE_LENGTH / GROUP_LENGTH);
        }
        let changed_rows = Vec::from_iter(changed_ordinals.map(|ordinal| {
            let page = &pages[ordinal / PAGE_LENGTH];
            let (index, is_changed) = find_row(page, ordinal % PAGE_LENGTH);
            prefetch_line(page, index);
            is_changed.then(|| &page[index])
        }));
        for (&index, row) in changed.iter().zip(changed_rows) {
            row.inspect(|&&row| rows[index as usize] = row);
        }
    }
}

/// Like [`ChangedRows::gather_rows`], without the changes.
pub(super) fn gather_stored_rows(
    stored: &StoredRows,
    ordinals: &[u32],
    positions: Range<usize>,
    output: &mut Vec<u64>,
) {
    output.resize(positions.len(), 0);
    let rows = &mut output[..];
    let read_row = |index: usize, ordinal: usize| rows[index] = u64::from_le_bytes(stored[ordinal]);
    visit_prefetched(ordinals, positions, |it| prefetch_to_level_2(stored, it), read_row);
}

/// Calls `visit` with the index in `positions` and the value of each of `ordinals[positions]`, well
/// after `prefetch` with that value.
#[inline(always)]
fn visit_prefetched(
    ordinals: &[u32],
    positions: Range<usize>,
    prefetch: impl Fn(usize),
    mut visit: impl FnMut(usize, usize),
) {
    if positions.start == 0 {
        ordinals.iter().take(PREFETCH_DISTANCE).for_each(|&ordinal| prefetch(ordinal as usize));
    }
    let later = ordinals.get(positions.start + PREFETCH_DISTANCE..).unwrap_or_default();
    let ordinals = &ordinals[positions];
    for (index, (&ordinal, &later)) in ordinals.iter().zip(later).enumerate() {
        prefetch(later as usize);
        visit(index, ordinal as usize);
    }
    for (index, &ordinal) in ordinals.iter().enumerate().skip(later.len()) {
        visit(index, ordinal as usize);
    }
}

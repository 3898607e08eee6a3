//! Exact facet counts.
//!
//! Counting reads one code per candidate. A large candidate set is usually close to a few large
//! postings, its *anchors*: the documents that contain a frequent word. A column keeps a table of
//! counts for each anchor, and reads only the documents by which the candidates differ from the
//! anchors. Tables describe immutable data, so they stay valid across deletes and updates.

use std::borrow::Cow;
use std::sync::Arc;

use croaring::Bitmap;
use foldhash::HashMap;
use parking_lot::RwLock;

use super::column::FIRST_VALUE_CODE;
use super::select::{BATCH_SIZE, visit_batches};
use super::{Column, ColumnValue, FieldView, Number};

/// Codes are sorted instead of tallied when there are this many more codes than candidates.
const SPARSE_COUNT_RATIO: usize = 16;
/// Adding a table costs about as much as reading one document per this many codes.
const TABLE_CODES_PER_PROBE: usize = 2;
/// The memory limit of a column's count tables, in bytes per document of the segment.
const TABLE_BYTES_PER_DOCUMENT: usize = 4;

/// An immutable set of ordinals that is likely to be mostly contained in the candidates.
pub struct CountAnchor<'a> {
    /// Identifies `documents` within the segment: equal keys must denote equal sets.
    pub key: u64,
    pub documents: &'a Bitmap,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ValueCount<'a> {
    pub value: ColumnValue<'a>,
    pub count: u64,
}

/// The count of each code by anchor key, computed on first use.
pub(super) type CountTables = RwLock<HashMap<u64, Arc<[u32]>>>;

impl Column {
    #[inline]
    fn visit_codes(&self, documents: &Bitmap, mut visit: impl FnMut(u32)) {
        let forward = self.open_forward();
        let mut buffer = [0; BATCH_SIZE];
        visit_batches(documents, |batch| {
            let slots = forward.read_slots(batch, &mut buffer).iter();
            if self.layout.forward.is_multi_valued() {
                slots.for_each(|&slot| forward.decode_slot(slot).for_each(&mut visit));
            } else {
                slots.for_each(|&code| visit(code as u32));
            }
        });
    }

    fn get_count_table(&self, anchor: &CountAnchor<'_>) -> Arc<[u32]> {
        if let Some(table) = self.count_tables.read().get(&anchor.key) {
            return table.clone();
        }
        let mut counts = vec![0; self.get_code_count() as usize];
        self.visit_codes(anchor.documents, |code| counts[code as usize] += 1);
        let table: Arc<[u32]> = counts.into();

        let mut tables = self.count_tables.write();
        let memory_limit = self.layout.document_count as usize * TABLE_BYTES_PER_DOCUMENT;
        if tables.len() * size_of_val(&*table) > memory_limit {
            tables.clear();
        }
        tables.insert(anchor.key, table.clone());
        table
    }

    /// Returns the number of `candidates` that have each code.
    fn tally_codes(&self, candidates: &Bitmap, anchors: &[CountAnchor<'_>]) -> Vec<u32> {
        let code_count = self.get_code_count();
        let document_count = self.layout.document_count;
        if !self.layout.forward.is_sparse()
            && candidates.cardinality() > u64::from(document_count) / 2
        {
            // The posting lengths are the table of the whole segment.
            let mut counts: Vec<_> =
                (0..code_count).map(|code| self.count_postings(code..code + 1) as u32).collect();
            self.subtract_codes(&candidates.flip(0..document_count), &mut counts);
            return counts;
        }

        let mut counts = vec![0u32; code_count as usize];
        let mut remaining = Cow::Borrowed(candidates);
        for anchor in anchors {
            let anchor_size = anchor.documents.cardinality() as usize;
            // The overlap above which the table and the corrections cost less than reading it.
            let min_overlap = (anchor_size + counts.len() / TABLE_CODES_PER_PROBE) as u64 / 2;
            if remaining.cardinality() <= min_overlap
                || anchor.documents.and_cardinality(&remaining) <= min_overlap
            {
                continue;
            }
            for (count, addend) in counts.iter_mut().zip(self.get_count_table(anchor).iter()) {
                *count = count.wrapping_add(*addend);
            }
            self.subtract_codes(&anchor.documents.andnot(&remaining), &mut counts);
            remaining = Cow::Owned(remaining.andnot(anchor.documents));
        }
        self.visit_codes(&remaining, |code| counts[code as usize] += 1);
        counts
    }

    fn subtract_codes(&self, documents: &Bitmap, counts: &mut [u32]) {
        // Only the count of `MISSING_CODE`, which is never reported, can wrap.
        self.visit_codes(documents, |code| {
            counts[code as usize] = counts[code as usize].wrapping_sub(1)
        });
    }

    /// Returns the value codes that `candidates` have, ascending, with their document counts.
    fn count_codes(&self, candidates: &Bitmap, anchors: &[CountAnchor<'_>]) -> Vec<(u32, u32)> {
        if candidates.cardinality() as usize * SPARSE_COUNT_RATIO < self.get_code_count() as usize {
            let mut codes = Vec::new();
            self.visit_codes(candidates, |code| codes.push(code));
            codes.retain(|&code| code >= FIRST_VALUE_CODE);
            codes.sort_unstable();
            return codes.chunk_by(PartialEq::eq).map(|run| (run[0], run.len() as u32)).collect();
        }
        let counts = (0..).zip(self.tally_codes(candidates, anchors));
        counts.skip(FIRST_VALUE_CODE as usize).filter(|&(_, count)| count > 0).collect()
    }
}

/// The values that the candidates have in one column, ascending, with their document counts.
pub struct ColumnCounts<'a> {
    column: &'a Column,
    counts: Vec<(u32, u32)>,
}

impl<'a> ColumnCounts<'a> {
    pub fn iter(&self) -> impl Iterator<Item = ValueCount<'a>> {
        let column = self.column;
        (self.counts.iter())
            .map(|&(code, count)| ValueCount { value: column.get_value(code), count: count.into() })
    }

    /// Returns the smallest and the largest of the numbers and numeric strings.
    pub fn get_numeric_bounds(&self) -> Option<(Number, Number)> {
        let end_code = self.column.get_numeric_codes().end;
        let numeric = &self.counts[..self.counts.partition_point(|&(code, _)| code < end_code)];
        Some((
            self.column.get_number(numeric.first()?.0),
            self.column.get_number(numeric.last()?.0),
        ))
    }
}

impl<'a> FieldView<'a> {
    /// Counts the values of `candidates`, separately in each run. `anchors` affect only the speed.
    pub fn count_values(
        &self,
        candidates: &Bitmap,
        anchors: &[CountAnchor<'_>],
    ) -> impl Iterator<Item = ColumnCounts<'a>> {
        self.iterate_runs().map(move |(run, column)| {
            let anchors = if self.is_base_run(run) { anchors } else { &[] };
            ColumnCounts {
                column,
                counts: column.count_codes(&self.restrict_to_run(run, candidates), anchors),
            }
        })
    }
}

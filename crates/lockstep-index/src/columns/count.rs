//! Exact facet counts.
//!
//! Counting reads the codes of every candidate. A large candidate set is usually close to a union
//! of a few anchors, whose counts are precomputed, so only the difference is read.

use std::borrow::Cow;
use std::cell::LazyCell;

use croaring::Bitmap;

use super::column::FIRST_VALUE_CODE;
use super::field::subtract_all;
use super::select::visit_batches;
use super::{AnchorKey, Column, ColumnValue, CountAnchor, FieldView, LiveTerm, Number};
use crate::SegmentView;

/// Codes are sorted instead of tallied when there are this many more codes than candidates.
const SPARSE_COUNT_RATIO: usize = 16;
/// Adding a table costs about as much as reading one document per this many codes.
const TABLE_CODES_PER_PROBE: usize = 2;
/// Fewer candidates are counted without anchors.
const MIN_ANCHORED_CANDIDATES: u64 = 512;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ValueCount<'a> {
    pub value: ColumnValue<'a>,
    pub count: u64,
}

/// A candidate set, expressed as the live documents of `anchors` plus `added` minus `subtracted`.
struct Decomposition<'a> {
    anchors: Vec<CountAnchor<'a>>,
    added: Cow<'a, Bitmap>,
    subtracted: Vec<Bitmap>,
}

impl<'a> Decomposition<'a> {
    fn new(
        segment: &SegmentView,
        base: Option<&'a LiveTerm>,
        candidates: &'a Bitmap,
        anchors: impl Iterator<Item = &'a CountAnchor<'a>>,
    ) -> Self {
        let mut parts = Self {
            anchors: base.map(LiveTerm::get_anchor).into_iter().collect(),
            added: Cow::Borrowed(candidates),
            subtracted: Vec::new(),
        };
        for anchor in anchors {
            let (anchor_size, remaining_count) =
                (anchor.documents.cardinality(), parts.added.cardinality());
            let expected_live_count =
                anchor_size * u64::from(segment.live_count()) / u64::from(segment.document_count());
            if remaining_count <= (expected_live_count / 2).max(MIN_ANCHORED_CANDIDATES) {
                continue;
            }
            let mut missing = anchor.documents.andnot(&parts.added);
            let overlap = anchor_size - missing.cardinality();
            missing.and_inplace(segment.live());
            if overlap <= missing.cardinality() {
                continue;
            }
            parts.added = Cow::Owned(if overlap == remaining_count {
                Bitmap::new()
            } else {
                parts.added.andnot(anchor.documents)
            });
            parts.anchors.push(*anchor);
            parts.subtracted.push(missing);
        }
        parts
    }

    /// The cost of [`Self::tally_codes`], in documents read.
    fn estimate_cost(&self, column: &Column) -> u64 {
        let corrections = self.subtracted.iter().chain([&*self.added]);
        let table_cost =
            self.anchors.len() * column.get_code_count() as usize / TABLE_CODES_PER_PROBE;
        corrections.map(Bitmap::cardinality).sum::<u64>() + table_cost as u64
    }

    fn tally_codes(&self, segment: &SegmentView, column: &Column) -> Vec<u32> {
        let mut counts = vec![0u32; column.get_code_count() as usize];
        for anchor in &self.anchors {
            for (count, addend) in counts.iter_mut().zip(&anchor.get_table(segment, column).counts)
            {
                *count = count.wrapping_add(*addend);
            }
        }
        column.adjust_counts(&self.added, 1, &mut counts);
        self.subtracted
            .iter()
            .for_each(|documents| column.adjust_counts(documents, -1, &mut counts));
        counts
    }
}

impl Column {
    #[inline]
    fn visit_codes(&self, documents: &Bitmap, mut visit: impl FnMut(u32)) {
        if documents.is_empty() {
            return;
        }
        let forward = self.open_forward();
        visit_batches(documents, |batch| {
            if forward.is_multi_valued() {
                forward
                    .visit_slots(batch, |_, slot| forward.decode_slot(slot).for_each(&mut visit));
            } else {
                forward.visit_slots(batch, |_, code| visit(code as u32));
            }
        });
    }

    /// Adds `delta` to the count of each code of `documents`. The count of `MISSING_CODE`, which is
    /// never reported, may wrap.
    pub(super) fn adjust_counts(&self, documents: &Bitmap, delta: i32, counts: &mut [u32]) {
        self.visit_codes(documents, |code| {
            counts[code as usize] = counts[code as usize].wrapping_add_signed(delta)
        });
    }

    fn count_directly(&self, candidates: &Bitmap) -> ColumnCounts<'_> {
        let code_count = self.get_code_count() as usize;
        if candidates.cardinality() as usize * SPARSE_COUNT_RATIO >= code_count {
            let mut counts = vec![0; code_count];
            self.adjust_counts(candidates, 1, &mut counts);
            return self.compact_counts(&counts);
        }
        let mut codes = Vec::new();
        self.visit_codes(candidates, |code| codes.push(code));
        codes.retain(|&code| code >= FIRST_VALUE_CODE);
        codes.sort_unstable();
        let counts = codes.chunk_by(PartialEq::eq).map(|equal| (equal[0], equal.len() as u32));
        ColumnCounts { column: self, counts: counts.collect() }
    }

    fn compact_counts(&self, tallies: &[u32]) -> ColumnCounts<'_> {
        // Branchless, because zeros are unpredictable.
        let (mut counts, mut length) = (vec![(0, 0); tallies.len()], 0);
        for (code, &count) in (FIRST_VALUE_CODE..).zip(&tallies[FIRST_VALUE_CODE as usize..]) {
            counts[length] = (code, count);
            length += usize::from(count > 0);
        }
        counts.truncate(length);
        ColumnCounts { column: self, counts }
    }
}

/// The values that the candidates have in one column, ascending, with their document counts.
pub struct ColumnCounts<'a> {
    column: &'a Column,
    counts: Vec<(u32, u32)>,
}

impl<'a> ColumnCounts<'a> {
    /// Iterates over the values whose normalized text, which is empty for a number, is accepted.
    pub fn iterate_matches(
        &self,
        accept: impl Fn(&str) -> bool,
    ) -> impl Iterator<Item = ValueCount<'a>> {
        let column = self.column;
        (self.counts.iter())
            .filter(move |&&(code, _)| accept(column.get_normalized(code)))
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

/// Counts the values of the candidates for each path of `outputs`, and appends the counts of each of
/// the field's runs to it. The candidates are the documents of `base`, and the live documents
/// `others`, which lie outside it. `anchors` affect only the speed.
pub fn count_values<'a>(
    segment: &'a SegmentView,
    base: Option<&LiveTerm>,
    others: &Bitmap,
    anchors: &[CountAnchor<'_>],
    outputs: &mut [(&str, Vec<ColumnCounts<'a>>)],
) {
    let live_count = u64::from(segment.live_count());
    let candidate_count = others.cardinality() + base.map_or(0, |term| term.document_count);
    let candidates = LazyCell::new(|| match base {
        Some(term) => Cow::Owned(term.to_bitmap().or(others)),
        None => Cow::Borrowed(others),
    });
    let all_documents = (others.cardinality() > live_count / 2)
        .then(|| Bitmap::from_range(0..segment.document_count()));
    let last_anchor = all_documents
        .as_ref()
        .map(|documents| CountAnchor { key: AnchorKey::AllDocuments, documents });
    let decomposition = match last_anchor {
        Some(anchor) if others.cardinality() == live_count => Decomposition {
            anchors: vec![anchor],
            added: Cow::Owned(Bitmap::new()),
            subtracted: Vec::new(),
        },
        _ => Decomposition::new(segment, base, others, anchors.iter().chain(&last_anchor)),
    };
    for (path, output) in outputs {
        let field = FieldView::new(segment, path);
        let patched =
            if field.has_layers() { field.partition_by_layer(&candidates) } else { Vec::new() };
        for (run, column) in field.iterate_runs() {
            output.push(match patched.get(run) {
                Some(documents) => column.count_directly(documents),
                None if decomposition.estimate_cost(column) < candidate_count => {
                    let mut counts = decomposition.tally_codes(segment, column);
                    patched
                        .iter()
                        .for_each(|documents| column.adjust_counts(documents, -1, &mut counts));
                    column.compact_counts(&counts)
                }
                None => column.count_directly(&subtract_all(&candidates, &patched)),
            });
        }
    }
}

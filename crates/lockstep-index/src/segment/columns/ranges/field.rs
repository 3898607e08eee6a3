//! One range of one segment, restricted to the elements that a filter selects.

use std::sync::Arc;

use croaring::Bitmap;
use itertools::Itertools;

use super::span_table::{PieceCounter, list_counted_pieces};
use super::{RangeBounds, RangeCounts, Span, SpanTable};
use crate::columns::anchor::CodeCounter;
use crate::columns::elements::ElementCounter;
use crate::columns::field::subtract_all;
use crate::columns::layout::{FIRST_VALUE_CODE, OBJECT_CODE, format_dotted_keys_path};
use crate::columns::{
    BATCH_SIZE, CodeSet, ColumnKind, ElementSelection, MatchSet, Scope, SelectedArray,
    visit_batches,
};
use crate::{SegmentView, get_top_level_name};

pub struct RangeField<'a> {
    segment: &'a SegmentView,
    /// Each with the bounds in the element table of each run that has one.
    arrays: Vec<(SelectedArray<'a>, Vec<Option<RangeBounds<'a>>>)>,
    /// The documents that have one selected object instead of an array, and their bounds.
    objects: Option<(Bitmap, RangeBounds<'a>)>,
    is_restricted: bool,
}

fn select_all_elements<'a>(segment: &'a SegmentView, array: &str) -> ElementSelection<'a> {
    let scope = Scope::from_segment(segment);
    let select_array = |(is_dotted_keys, path): (bool, &str)| {
        let elements = scope.open_field(ColumnKind::Elements, path);
        let codes = elements.resolve_codes(|column| {
            Arc::new(CodeSet::from_interval(column, FIRST_VALUE_CODE..column.get_code_count()))
        });
        elements.has_column().then_some(SelectedArray { is_dotted_keys, elements, codes })
    };
    let dotted_keys_path = format_dotted_keys_path(array);
    let arrays = [(false, array), (true, &dotted_keys_path)].into_iter().filter_map(select_array);
    let field = scope.open_field(ColumnKind::Values, array);
    let codes = field
        .resolve_codes(|it| Arc::new(CodeSet::from_interval(it, OBJECT_CODE..OBJECT_CODE + 1)));
    let objects = match codes.iter().any(|codes| codes.posting_count > 0) {
        true => field.select_documents(&codes, segment.live()),
        false => Bitmap::new(),
    };
    ElementSelection { arrays: arrays.collect(), objects }
}

impl<'a> RangeField<'a> {
    /// `paths` are those of the bounds. Without `selection`, all elements count.
    pub(crate) fn new(
        segment: &'a SegmentView,
        paths: &[String; 2],
        selection: Option<ElementSelection<'a>>,
    ) -> Self {
        let is_restricted = selection.is_some();
        let ElementSelection { arrays, objects } = selection
            .unwrap_or_else(|| select_all_elements(segment, get_top_level_name(&paths[0])));
        let add_bounds = |array: SelectedArray<'a>| {
            let open_bounds = |run| {
                let table = array.elements.get_column(run)?.get_element_table();
                Some(RangeBounds::new(Scope::from_table(table), paths))
            };
            let bounds = (0..array.codes.len()).map(open_bounds).collect();
            (array, bounds)
        };
        let objects = (!objects.is_empty())
            .then(|| (objects, RangeBounds::new(Scope::from_segment(segment), paths)));
        Self {
            segment,
            arrays: arrays.into_iter().map(add_bounds).collect(),
            objects,
            is_restricted,
        }
    }

    /// Returns the spans that a facet counts for a document. They ascend, and have gaps between them.
    pub fn list_spans(&self, ordinal: u32) -> Vec<Span> {
        let mut spans = match &self.objects {
            Some((objects, bounds)) if objects.contains(ordinal) => bounds.read_spans(&[ordinal]),
            _ => Vec::new(),
        };
        for (array, bounds) in &self.arrays {
            let bounds = bounds[array.elements.find_run(ordinal)].as_ref();
            if let Some((bounds, (_, codes))) = bounds.zip(array.list_selected(ordinal)) {
                spans.extend(codes.chunks(BATCH_SIZE).flat_map(|batch| bounds.read_spans(batch)));
            }
        }
        let spans = spans.into_iter().filter_map(Span::get_counted).sorted_unstable();
        let join_spans = |left: Span, right: Span| match right.first <= left.last + 1 {
            true => Ok(Span { last: left.last.max(right.last), ..left }),
            false => Err((left, right)),
        };
        spans.coalesce(join_spans).collect()
    }

    /// Counts each of `matches` once for each of its integers.
    pub fn count_matches(&self, matches: &MatchSet<'a>, output: &mut RangeCounts) {
        let documents = matches.get_documents();
        // An object or dotted keys give a document spans outside the array.
        let mut irregular =
            self.objects.as_ref().map_or_else(Bitmap::new, |it| it.0.and(documents));
        for (array, _) in self.arrays.iter().filter(|(array, _)| array.is_dotted_keys) {
            irregular |= array.elements.select_documents(&array.codes, documents);
        }
        self.count_each_document(&irregular, output);
        let Some((array, bounds)) = self.arrays.iter().find(|(array, _)| !array.is_dotted_keys)
        else {
            return;
        };
        let regular = subtract_all(documents, std::slice::from_ref(&irregular));
        for (run, elements, part) in array.elements.partition_by_run(&regular) {
            let Some(bounds) = bounds[run].as_ref().filter(|_| !part.is_empty()) else { continue };
            let table = SpanTable::find(elements, bounds, part.cardinality());
            let Some(Some(table)) = table.as_deref() else {
                self.count_each_document(&part, output);
                continue;
            };
            let allowed = self.is_restricted.then_some(&*array.codes[run]);
            let counter = PieceCounter { table, elements, allowed };
            let counts = match allowed {
                Some(allowed) => counter.count_documents(elements, allowed, &part),
                None if run + 1 == array.codes.len() => {
                    self.count_from_anchors(&counter, matches, &part)
                }
                None => counter.count_by_document(&part),
            };
            for (piece, count) in counts {
                output.add_span(table.get_piece(piece), count);
            }
        }
    }

    /// Counts `part`, which are those of `matches` that have their elements in the segment's own column.
    fn count_from_anchors(
        &self,
        counter: &PieceCounter,
        matches: &MatchSet<'a>,
        part: &Bitmap,
    ) -> Vec<(u32, u32)> {
        let other_count = matches.count_documents() - part.cardinality();
        let parts = matches.get_decomposition();
        let Some(parts) =
            parts.filter(|parts| parts.estimate_cost(counter) + other_count < part.cardinality())
        else {
            return counter.count_by_document(part);
        };
        let mut counts = parts.tally_codes(self.segment, counter);
        if other_count > 0 {
            counter.adjust_counts(&matches.get_documents().andnot(part), -1, &mut counts);
        }
        list_counted_pieces(counts)
    }

    fn count_each_document(&self, documents: &Bitmap, output: &mut RangeCounts) {
        visit_batches(documents, |batch| {
            let spans = batch.iter().flat_map(|&ordinal| self.list_spans(ordinal));
            spans.for_each(|span| output.add_span(span, 1));
        });
    }
}

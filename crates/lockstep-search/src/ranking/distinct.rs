//! Keeps, of the documents that share a value of the distinct attribute, only the first.

use croaring::Bitmap;
use foldhash::HashSet;
use itertools::Itertools;
use lockstep_index::IndexView;
use lockstep_index::columns::{ColumnValue, FieldView};

use super::RankedHit;
use super::collector::Collector;
use super::rules::Cost;
use super::searcher::Searcher;

pub(super) struct DistinctFilter<'a> {
    /// The attribute in each segment.
    fields: Vec<FieldView<'a>>,
    seen_values: HashSet<ColumnValue<'a>>,
}

impl<'a> DistinctFilter<'a> {
    pub fn new(index: &'a IndexView, attribute: &str) -> Self {
        Self {
            fields: index
                .segments()
                .iter()
                .map(|segment| FieldView::new(segment, attribute))
                .collect(),
            seen_values: HashSet::default(),
        }
    }

    /// Returns `false` if the document shares a value with one that was admitted earlier.
    fn admit_document(&mut self, segment: usize, ordinal: u32) -> bool {
        let iterate_values =
            || self.fields[segment].iterate_values(ordinal).map(ColumnValue::get_identity);
        let is_new = !iterate_values().any(|value| self.seen_values.contains(&value));
        if is_new {
            self.seen_values.extend(iterate_values());
        }
        is_new
    }

    /// Returns the first `count` distinct hits. Ranks in rounds of doubling size, and after each
    /// removes the hits and their duplicates from the searcher's allowed documents.
    pub fn collect_hits(
        &mut self,
        searcher: &mut Searcher<'a, '_>,
        count: usize,
        is_acceptable: &dyn Fn(Cost) -> bool,
    ) -> Vec<RankedHit<'a>> {
        let (mut hits, mut capacity, mut is_exhausted) = (Vec::new(), count, false);
        while hits.len() < count && !is_exhausted {
            capacity = capacity.saturating_mul(2);
            let mut collector = Collector::new(searcher.rules, capacity, is_acceptable);
            searcher.collect_hits(&mut collector);
            let ranked = collector.into_hits();
            is_exhausted = ranked.len() < capacity;
            let first_new_hit = hits.len();
            hits.extend(
                ranked
                    .into_iter()
                    .filter(|hit| self.admit_document(hit.segment, hit.ordinal))
                    .take(count - first_new_hit),
            );

            for (number, (segment, field)) in
                searcher.segments.iter_mut().zip(&self.fields).enumerate()
            {
                let mut allowed = segment.get_filter().documents.clone();
                for hit in &hits[first_new_hit..] {
                    if hit.segment == number {
                        allowed.remove(hit.ordinal);
                    }
                    for value in self.fields[hit.segment].iterate_values(hit.ordinal) {
                        allowed.andnot_inplace(&field.find_documents(&[value], &allowed));
                    }
                }
                segment.set_allowed_documents(allowed);
            }
        }
        hits
    }

    /// Returns up to `max_count` distinct documents among `remaining`, admitted in sequence order.
    pub fn select_remaining(
        &mut self,
        index: &IndexView,
        remaining: &[Bitmap],
        max_count: usize,
    ) -> Vec<Bitmap> {
        let segments = index.segments().iter().zip(remaining).enumerate();
        let documents = segments
            .map(|(number, (view, ordinals))| {
                ordinals.iter().map(move |ordinal| (view.get_sequence(ordinal), number, ordinal))
            })
            .kmerge();
        let mut selected = vec![Bitmap::new(); remaining.len()];
        for (_, number, ordinal) in documents
            .filter(|&(_, number, ordinal)| self.admit_document(number, ordinal))
            .take(max_count)
        {
            selected[number].add(ordinal);
        }
        selected
    }
}

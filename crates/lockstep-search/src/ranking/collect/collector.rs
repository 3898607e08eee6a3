//! Keeps the best documents seen so far, and tells scans which costs are still competitive.

use std::collections::BinaryHeap;

use croaring::Bitmap;
use foldhash::HashSet;
use lockstep_index::SegmentView;
use lockstep_index::columns::{FieldView, MatchSet, SortBound, SortDirection, SortKey};
use lockstep_index::text::DocumentSetBuilder;

use crate::ranking::RankedHit;
use crate::ranking::score::rules::{Cost, NO_MATCH, RuleSet};

/// The capacity of a collector without hits, which only decides how many matches are scored at a time.
const SELECTION_BATCH_LENGTH: usize = 4096;

pub(crate) struct Collector<'a, 'r> {
    rules: &'r RuleSet,
    pub capacity: usize,
    /// Empty, or for each segment all documents that may be offered.
    pub matches: &'r [MatchSet<'r>],
    hits: BinaryHeap<RankedHit<'a>>,
    /// Whether a cost reaches `rankingScoreThreshold`. True up to some cost and false beyond it.
    is_acceptable: &'r dyn Fn(Cost) -> bool,
    least_rejected_cost: Cost,
    /// Every smaller cost is acceptable.
    least_untested_cost: Cost,
    /// If present, it gets every acceptable document by segment, and `hits` none.
    selections: Option<Vec<DocumentSetBuilder>>,
    /// The segment and the ordinal of each accepted document. A later scan may offer it again.
    accepted: HashSet<(usize, u32)>,
    /// Holds the sort keys of a candidate until it is accepted.
    sort_keys: Vec<(Cost, SortKey<'a>)>,
}

/// A document that costs at least `min_cost` is accepted only if it is within `bound`.
pub(crate) struct SortThreshold<'a> {
    pub min_cost: Cost,
    pub bound: SortBound<'a>,
}

/// A segment with its columns for each sort rule.
pub(crate) struct SortedSegment<'a> {
    index: usize,
    pub view: &'a SegmentView,
    pub sort_fields: Vec<FieldView<'a>>,
}

impl SortedSegment<'_> {
    /// Whether document `ordinal` is older than `hit`. Within a segment, this reads no sequence.
    #[inline]
    pub fn precedes_hit(&self, ordinal: u32, hit: &RankedHit<'_>) -> bool {
        if hit.segment == self.index {
            ordinal < hit.ordinal
        } else {
            self.view.get_sequence(ordinal) < hit.sequence
        }
    }
}

impl<'a, 'r> Collector<'a, 'r> {
    pub fn new(
        rules: &'r RuleSet,
        capacity: usize,
        is_acceptable: &'r dyn Fn(Cost) -> bool,
    ) -> Self {
        let hits = BinaryHeap::with_capacity(capacity.min(64));
        Self {
            rules,
            capacity,
            matches: &[],
            hits,
            is_acceptable,
            least_rejected_cost: NO_MATCH,
            least_untested_cost: 0,
            selections: None,
            accepted: HashSet::with_capacity_and_hasher(capacity.min(64) * 2, Default::default()),
            sort_keys: Vec::new(),
        }
    }

    /// A collector of all acceptable documents of `segments`, for [`Self::into_selections`].
    pub fn for_selection(
        rules: &'r RuleSet,
        segments: &[SegmentView],
        is_acceptable: &'r dyn Fn(Cost) -> bool,
    ) -> Self {
        let counts = segments.iter().map(SegmentView::document_count);
        let selections = counts.map(|count| DocumentSetBuilder::new(count, count.into())).collect();
        Self {
            selections: Some(selections),
            ..Self::new(rules, SELECTION_BATCH_LENGTH, is_acceptable)
        }
    }

    pub fn open_segment(&self, index: usize, view: &'a SegmentView) -> SortedSegment<'a> {
        SortedSegment {
            index,
            view,
            sort_fields: self
                .rules
                .sort_rules
                .iter()
                .map(|rule| {
                    lockstep_index::filter::Filter::open_field(
                        self.rules.element_filter.as_ref(),
                        view,
                        &rule.criterion.field,
                    )
                })
                .collect(),
        }
    }

    pub fn has_sort_rule(&self) -> bool {
        !self.rules.sort_rules.is_empty()
    }

    /// Whether `penalty` lies entirely in the text rules after the first sort rule.
    pub fn follows_sort_rule(&self, penalty: Cost) -> bool {
        self.rules.sort_rules.first().is_some_and(|rule| penalty >> rule.shift == 0)
    }

    pub fn iterate_directions(&self) -> impl Iterator<Item = SortDirection> {
        self.rules.sort_rules.iter().map(|rule| rule.criterion.get_direction())
    }

    /// The hit that the next accepted document evicts.
    #[inline]
    fn get_last_hit(&self) -> Option<&RankedHit<'a>> {
        self.hits.peek().filter(|_| self.hits.len() >= self.capacity)
    }

    /// A document of `segment` from `ordinal` on is accepted only if its cost is below the result.
    #[inline]
    pub fn get_cost_limit(&self, segment: &SortedSegment<'_>, ordinal: u32) -> Cost {
        let limit =
            self.get_last_hit().map_or(NO_MATCH, |last| match self.rules.sort_rules.first() {
                Some(rule) => ((last.cost >> rule.shift) + 1) << rule.shift,
                None => last.cost + Cost::from(segment.precedes_hit(ordinal, last)),
            });
        limit.min(self.least_rejected_cost)
    }

    /// Describes the last hit under the rules up to the first sort rule.
    pub fn find_sort_threshold<'s>(
        &self,
        segment: &'s SortedSegment<'a>,
    ) -> Option<SortThreshold<'s>> {
        let &(leading_cost, key) = self.get_last_hit()?.sort_keys.first()?;
        let rule = &self.rules.sort_rules[0];
        let bound = segment.sort_fields[0].resolve_bound(key, rule.criterion.get_direction())?;
        Some(SortThreshold { min_cost: leading_cost << rule.shift, bound })
    }

    pub fn get_matches(&self, segment: &SortedSegment<'_>) -> Option<&'r MatchSet<'r>> {
        self.matches.get(segment.index)
    }

    /// Offers pairs of a cost and an ordinal, the cheapest first, so that few others enter the heap.
    pub fn offer_documents(&mut self, segment: &SortedSegment<'a>, documents: &mut [(Cost, u32)]) {
        if self.selections.is_some() {
            return documents
                .iter()
                .for_each(|&(cost, it)| _ = self.offer_document(segment, it, cost));
        } else if documents.len() > self.capacity {
            documents.select_nth_unstable(self.capacity);
        }
        // These loads are independent, so their cache misses overlap.
        let sequences = documents
            .iter()
            .take(self.capacity)
            .map(|&(_, ordinal)| segment.view.get_sequence(ordinal));
        std::hint::black_box(sequences.fold(0, u64::wrapping_add));
        for &mut (cost, ordinal) in documents {
            if cost < self.get_cost_limit(segment, ordinal) {
                self.offer_document(segment, ordinal, cost);
            }
        }
    }

    /// Returns whether the document was accepted.
    pub fn offer_document(
        &mut self,
        segment: &SortedSegment<'a>,
        ordinal: u32,
        cost: Cost,
    ) -> bool {
        if cost >= self.least_untested_cost {
            if cost >= self.least_rejected_cost || !(self.is_acceptable)(cost) {
                self.least_rejected_cost = self.least_rejected_cost.min(cost);
                return false;
            }
            self.least_untested_cost = cost + 1;
        }
        if let Some(selections) = &mut self.selections {
            selections[segment.index].add_ordinals(&[ordinal]);
            return true;
        }
        let sort_keys = std::mem::take(&mut self.sort_keys);
        let mut hit = self.create_hit(segment, (cost, ordinal), sort_keys);
        let is_accepted = self.get_last_hit().is_none_or(|last| hit < *last)
            && self.accepted.insert((segment.index, ordinal));
        if is_accepted && self.hits.len() < self.capacity {
            self.hits.push(hit);
            return true;
        }
        if is_accepted && let Some(mut last) = self.hits.peek_mut() {
            std::mem::swap(&mut *last, &mut hit);
        }
        self.sort_keys = hit.sort_keys;
        is_accepted
    }

    /// The hit reuses the allocation of `sort_keys`.
    #[inline]
    pub fn create_hit(
        &self,
        segment: &SortedSegment<'a>,
        (cost, ordinal): (Cost, u32),
        mut sort_keys: Vec<(Cost, SortKey<'a>)>,
    ) -> RankedHit<'a> {
        sort_keys.clear();
        sort_keys.reserve_exact(segment.sort_fields.len());
        for (rule, field) in self.rules.sort_rules.iter().zip(&segment.sort_fields) {
            let key = field.get_sort_key(ordinal, rule.criterion.get_direction());
            sort_keys.push((cost >> rule.shift, key));
        }
        let sequence = segment.view.get_sequence(ordinal);
        RankedHit { sort_keys, cost, sequence, segment: segment.index, ordinal }
    }

    pub fn into_selections(self) -> Vec<Bitmap> {
        self.selections.into_iter().flatten().map(DocumentSetBuilder::finish).collect()
    }

    pub fn into_hits(self) -> Vec<RankedHit<'a>> {
        let mut hits = self.hits.into_vec();
        hits.sort_unstable();
        hits
    }
}

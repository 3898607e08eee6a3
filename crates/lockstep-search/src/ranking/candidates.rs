//! The set of all matching documents, for totals, facets and distinct.

use croaring::Bitmap;
use itertools::Itertools;
use lockstep_index::columns::LiveTerm;
use lockstep_index::text::{DocumentSetBuilder, retain_values};

use super::expansion::ANY_TYPO_COUNT;
use super::planner::{create_term_clauses, select_sources};
use super::rules::NO_MATCH;
use super::scan::Scan;
use super::searcher::{Searcher, SegmentState};
use super::sources::Postings;
use crate::query::{Query, TermMask};

/// The matching documents of one segment.
#[derive(Clone, Default)]
pub struct SegmentCandidates {
    /// The matches outside `base`.
    pub documents: Bitmap,
    /// A frequent term whose live documents all match. Leaving them implicit saves several passes.
    pub base: Option<LiveTerm>,
}

impl SegmentCandidates {
    pub fn count_documents(&self) -> u64 {
        self.documents.cardinality() + self.base.as_ref().map_or(0, |term| term.document_count)
    }

    pub fn into_documents(mut self) -> Bitmap {
        if let Some(term) = &self.base {
            self.documents.or_inplace(&term.to_bitmap());
        }
        self.documents
    }
}

/// The documents of `universe` that match a node that satisfies `is_selected(node's terms)`.
fn unite_sources(
    segment: &SegmentState<'_>,
    query: &Query,
    universe: &Bitmap,
    is_selected: impl Fn(TermMask) -> bool,
) -> SegmentCandidates {
    let set = &segment.sources;
    let is_node_selected = |node: u16| is_selected(query.nodes[node as usize].terms);
    let frequent_terms = set.frequent_terms.iter().filter(|(node, _)| is_node_selected(*node));
    let mut frequent_terms: Vec<_> =
        frequent_terms.map(|&(_, terms)| set.text.get_term_documents(terms)).collect();
    let is_unfiltered =
        std::ptr::eq(universe, segment.view.live()) && segment.get_filter().deferred.is_none();
    let base_term = (frequent_terms.iter().filter(|_| is_unfiltered))
        .position_max_by_key(|term| term.documents.cardinality())
        .map(|index| frequent_terms.remove(index));
    let sources = set
        .sources
        .iter()
        .filter(|source| !source.is_frequent && is_node_selected(source.summary.derivation.node));
    let ordinal_count = sources.clone().map(|source| u64::from(source.occurrence_count)).sum();
    let rare_documents = (ordinal_count > 0).then(|| {
        let mut builder = DocumentSetBuilder::new(set.text.get_document_count(), ordinal_count);
        for source in sources {
            match &source.postings {
                Postings::List(list) => builder.add_list(list),
                &Postings::Decoded(offset) => builder.add_ordinals(
                    &set.decoded_ordinals[offset..][..source.occurrence_count as usize],
                ),
            }
        }
        builder.finish()
    });
    let parts: Vec<&Bitmap> =
        frequent_terms.iter().map(|term| &term.documents).chain(&rare_documents).collect();
    let mut documents = match parts[..] {
        [] => Bitmap::new(),
        [part] => part.and(universe),
        [first, second, ref rest @ ..] => {
            let mut documents = first.or(second);
            rest.iter().for_each(|part| documents.or_inplace(part));
            documents.and_inplace(universe);
            documents
        }
    };
    let base = base_term.map(|term| {
        documents = documents.andnot(&term.documents);
        LiveTerm::new(segment.view, term)
    });
    SegmentCandidates { documents, base }
}

impl Searcher<'_, '_> {
    pub fn exclude_negations(&mut self) {
        if self.query.nodes.last().is_some_and(|node| node.terms == 0) {
            for segment in &mut self.segments {
                let allowed = segment.get_filter().documents;
                let excluded = unite_sources(segment, self.query, allowed, |terms| terms == 0);
                segment.set_allowed_documents(allowed.andnot(&excluded.into_documents()));
            }
        }
    }

    /// The number of live documents that match `term`, whatever the filter.
    pub fn count_term_documents(&mut self, term: TermMask) -> u64 {
        self.expand_nodes(ANY_TYPO_COUNT, |terms| terms & term != 0);
        let unions = self.segments.iter().map(|segment| {
            unite_sources(segment, self.query, segment.view.live(), |terms| terms & term != 0)
        });
        unions.map(|union| union.count_documents()).sum()
    }

    /// Expands the mandatory terms, and clears `may_match` of the segments that lack one for certain or
    /// have no allowed document.
    pub fn exclude_segments(&mut self, max_typo_count: u8) {
        let mandatory_terms = self.get_mandatory_terms();
        self.expand_nodes(max_typo_count, |terms| terms & mandatory_terms != 0);
        let scorer = self.create_scorer(mandatory_terms);
        for segment in &mut self.segments {
            let summaries = segment.sources.sources.iter().map(|source| &source.summary);
            segment.may_match = segment.get_filter().document_count > 0
                && (max_typo_count != ANY_TYPO_COUNT || scorer.covers_required_terms(summaries));
        }
    }

    /// The terms that every matching document covers.
    fn get_mandatory_terms(&self) -> TermMask {
        self.term_sets[self.term_sets.len() - 1]
    }

    /// Whether every node that covers a mandatory term matches a set of terms by itself.
    fn is_union(&self) -> bool {
        let mandatory_terms = self.get_mandatory_terms();
        self.query
            .nodes
            .iter()
            .all(|node| node.terms & mandatory_terms == 0 || self.term_sets.contains(&node.terms))
    }

    pub fn find_candidates(&mut self) -> Vec<SegmentCandidates> {
        let mandatory_terms = self.get_mandatory_terms();
        let is_mandatory = |terms| terms & mandatory_terms != 0;
        let is_union = self.is_union();
        self.expand_nodes(ANY_TYPO_COUNT, |terms| !is_union || is_mandatory(terms));
        let segment_count = self.segments.len();
        let find_segment_candidates = |number: usize| {
            let segment = &self.segments[number];
            if mandatory_terms != 0 && is_union {
                let filter = segment.get_filter();
                let mut union = unite_sources(segment, self.query, filter.documents, is_mandatory);
                if let Some(conditions) = filter.deferred {
                    union.documents = conditions.select_documents(&union.documents);
                }
                return union;
            }
            let mut candidates = SegmentCandidates::default();
            if mandatory_terms == 0 {
                candidates.documents.clone_from(segment.get_filter().documents);
            } else {
                self.visit_candidates(number, usize::MAX, |batch| {
                    candidates.documents.add_many(batch)
                });
            }
            candidates
        };
        (0..segment_count).map(find_segment_candidates).collect()
    }

    /// If counting to `max_count` is likely to visit all matches of a filtered search, does so first
    /// and allows only those, so that passes do not join the filter again. Returns their number.
    pub fn restrict_to_candidates(&mut self, max_count: usize) -> Option<usize> {
        let mandatory_terms = self.get_mandatory_terms();
        let is_mandatory = |terms: TermMask| terms & mandatory_terms != 0;
        let estimate_count = |segment: &SegmentState<'_>| {
            let sources = segment.sources.sources.iter().filter(|source| {
                is_mandatory(self.query.nodes[source.summary.derivation.node as usize].terms)
            });
            let occurrence_count: u64 =
                sources.map(|source| u64::from(source.occurrence_count)).sum();
            occurrence_count * segment.get_filter().document_count
                / u64::from(segment.view.document_count().max(1))
        };
        if mandatory_terms == 0
            || !self.is_union()
            || self.segments.iter().map(estimate_count).sum::<u64>() / 2 > max_count as u64
        {
            return None;
        }
        self.expand_nodes(ANY_TYPO_COUNT, is_mandatory);
        let mut count = 0;
        for number in 0..self.segments.len() {
            let mut ordinals = Vec::new();
            count += self
                .visit_candidates(number, usize::MAX, |batch| ordinals.extend_from_slice(batch));
            self.segments[number].set_allowed_documents(Bitmap::of(&ordinals));
            self.segments[number].sources.restrict_to_ordinals(&mut ordinals);
        }
        Some(count)
    }

    /// The number of matching documents, or `max_count` if there are more.
    pub fn count_candidates(&mut self, max_count: usize) -> usize {
        let mandatory_terms = self.get_mandatory_terms();
        let allowed_count = self
            .segments
            .iter()
            .map(|segment| segment.get_filter().document_count as usize)
            .sum::<usize>();
        if mandatory_terms == 0 {
            return allowed_count.min(max_count);
        }
        // The sources that are already expanded often suffice to reach the cap.
        let mut counts = vec![(0, 0); self.segments.len()];
        if allowed_count >= max_count
            && (self.compute_min_count() >= max_count as u64
                || self.update_counts(&mut counts, self.segments.len(), max_count) == max_count)
        {
            return max_count;
        }
        let is_union = self.is_union();
        let is_selected = |terms| !is_union || terms & mandatory_terms != 0;
        // The misspellings in the first segments may suffice too.
        let mut total = 0;
        for segment_count in 1..=self.segments.len() {
            self.expand_nodes_partly(ANY_TYPO_COUNT, is_selected, segment_count);
            total = self.update_counts(&mut counts, segment_count, max_count);
            if total == max_count {
                break;
            }
        }
        total
    }

    /// A lower bound on the number of matching documents, from the lengths of the sources alone.
    fn compute_min_count(&self) -> u64 {
        let segments =
            self.segments.iter().filter(|segment| segment.get_filter().deferred.is_none());
        let segment_counts = segments.map(|segment| {
            let counts = segment.sources.sources.iter().filter_map(|source| {
                let node = &self.query.nodes[source.summary.derivation.node as usize];
                let Postings::List(list) = source.postings else { return None };
                self.term_sets.contains(&node.terms).then_some(list.document_count)
            });
            let excluded_count =
                u64::from(segment.view.document_count()) - segment.get_filter().document_count;
            u64::from(counts.max().unwrap_or(0)).saturating_sub(excluded_count)
        });
        segment_counts.sum()
    }

    /// Counts the candidates of the first `segment_count` segments, and returns the capped sum of
    /// `counts`. That holds each segment's source count and candidate count from an earlier call.
    fn update_counts(
        &mut self,
        counts: &mut [(usize, usize)],
        segment_count: usize,
        max_count: usize,
    ) -> usize {
        let mut total: usize = counts.iter().map(|&(_, count)| count).sum();
        for (number, (source_count, count)) in counts[..segment_count].iter_mut().enumerate() {
            let current_source_count = self.segments[number].sources.sources.len();
            if total < max_count && *source_count != current_source_count {
                total -= *count;
                *source_count = current_source_count;
                *count = self.visit_candidates(number, max_count - total, |_| {});
                total += *count;
            }
        }
        total.min(max_count)
    }

    /// Visits batches of the matching documents of a segment until there are at least `max_count`.
    /// Returns their number.
    fn visit_candidates(
        &mut self,
        number: usize,
        max_count: usize,
        mut visit: impl FnMut(&[u32]),
    ) -> usize {
        let mandatory_terms = self.get_mandatory_terms();
        let segment = &self.segments[number];
        let set = &segment.sources;
        if set.sources.is_empty() || segment.get_filter().document_count == 0 {
            return 0;
        }
        let sources = select_sources(set, self.query, |terms| terms != 0);
        let mut clauses = create_term_clauses(set, self.query, &sources, mandatory_terms);
        // Nodes of several terms can cover every mandatory term without forming a path.
        let needs_path = !self.is_union()
            && set.sources.iter().any(|source| {
                self.query.nodes[source.summary.derivation.node as usize].terms.count_ones() > 1
            });
        let mut scorers: Vec<_> = self
            .term_sets
            .iter()
            .rev()
            .filter(|_| needs_path)
            .map(|&terms| self.create_scorer(terms))
            .collect();
        let batch_scorer = &mut self.workspace.batch_scorer;
        let mut scan = Scan::new(
            set,
            segment.get_filter(),
            &mut self.workspace.scan_buffers,
            max_count.saturating_add(max_count / 4),
        );
        let mut count = 0;
        while count < max_count && scan.advance_batch(&mut clauses) {
            if needs_path {
                batch_scorer.gather_occurrences(set, &mut scan, &sources);
                retain_values(&mut scan.batch.ordinals, |candidate, _| {
                    let matches = batch_scorer.get_matches(set, candidate);
                    scorers.iter_mut().any(|scorer| scorer.compute_cost(matches) != NO_MATCH)
                });
            }
            count += scan.batch.ordinals.len();
            visit(&scan.batch.ordinals);
        }
        count
    }
}

//! The state of one search over all segments, and its passes.

use std::borrow::Cow;

use croaring::Bitmap;
use lockstep_index::columns::select_top_documents;
use lockstep_index::filter::SegmentFilter;
use lockstep_index::{IndexView, ProximityPrecision, SegmentView};

use super::collector::Collector;
use super::expansion::ANY_TYPO_COUNT;
use super::rules::{NO_MATCH, RuleSet, TextRule};
use super::scan::DocumentFilter;
use super::scorer::{MatchClass, Scorer};
use super::sources::{FieldSelection, Postings, SourceSet};
use super::top_k::{Pass, Workspace};
use super::{MatchingStrategy, RankingRequest};
use crate::query::{NodeKind, Query, TermMask};

/// With this many occurrences, the first term leaves too many candidates to skip much of the others.
const MAX_RARE_TERM_LENGTH: usize = 1000;

pub(super) struct SegmentState<'a> {
    pub view: &'a SegmentView,
    pub sources: SourceSet<'a>,
    /// The live documents that pass the filter and the negations.
    allowed: Cow<'a, Bitmap>,
    allowed_count: u64,
    /// `false` once it is known that no allowed document matches. Typos are then not looked up.
    pub may_match: bool,
    /// For each node, the typo count up to which its misspellings have been added.
    pub typo_levels: Vec<u8>,
    deferred: Option<&'a SegmentFilter<'a>>,
}

impl<'a> SegmentState<'a> {
    pub fn get_filter(&self) -> DocumentFilter<'_> {
        DocumentFilter {
            documents: &self.allowed,
            document_count: self.allowed_count,
            words: (self.allowed_count == u64::from(self.view.live_count()))
                .then(|| self.get_live_words())
                .flatten(),
            deferred: self.deferred,
        }
    }

    fn get_live_words(&self) -> Option<&'a [u64]> {
        (self.view.live_count() < self.view.document_count())
            .then(|| self.view.get_live_bitset().as_slice())
    }

    pub fn get_live_filter(&self) -> DocumentFilter<'a> {
        DocumentFilter {
            documents: self.view.live(),
            document_count: self.view.live_count().into(),
            words: self.get_live_words(),
            deferred: None,
        }
    }

    pub fn set_allowed_documents(&mut self, documents: Bitmap) {
        self.allowed_count = documents.cardinality();
        self.allowed = Cow::Owned(documents);
    }
}

/// `'a` is the lifetime of the index, which hits borrow from.
pub(super) struct Searcher<'a, 's> {
    pub index: &'a IndexView,
    pub query: &'s Query,
    pub rules: &'s RuleSet,
    pub workspace: &'s mut Workspace,
    pub segments: Vec<SegmentState<'s>>,
    /// For each node, the number of typo counts, from zero up, whose sources have been added.
    /// Misspellings follow [`SegmentState::typo_levels`] instead.
    pub expanded_levels: Vec<u8>,
    /// The sets of terms that a document may match, from all terms to the fewest.
    pub term_sets: Vec<TermMask>,
    /// The terms that some live document contains verbatim, and the phrases.
    indexed_terms: TermMask,
}

impl<'a: 's, 's> Searcher<'a, 's> {
    pub fn new(
        index: &'a IndexView,
        request: &RankingRequest<'s>,
        query: &'s Query,
        rules: &'s RuleSet,
        workspace: &'s mut Workspace,
    ) -> Self {
        let attributes_to_search_on = request
            .attributes_to_search_on
            .filter(|patterns| patterns.iter().all(|pattern| pattern != "*"));
        let fields = FieldSelection { settings: index.settings(), attributes_to_search_on };
        let needs_bitmap = query.term_count == 0 || request.distinct.is_some();
        let create_state = |(number, view): (usize, &'s SegmentView)| {
            let filter = request.filters.map(|filters| &filters[number]);
            let mut allowed = Cow::Borrowed(filter.map_or(view.live(), |filter| &filter.documents));
            let mut deferred = filter.and_then(|filter| filter.deferred.as_ref());
            if let Some(conditions) = deferred.take_if(|_| needs_bitmap) {
                allowed = Cow::Owned(conditions.select_documents(&allowed));
            }
            let allowed_count =
                if filter.is_some() { allowed.cardinality() } else { view.live_count().into() };
            SegmentState {
                view,
                sources: SourceSet::new(view.text(), fields),
                may_match: true,
                typo_levels: vec![0; query.nodes.len()],
                allowed,
                deferred,
                allowed_count,
            }
        };
        let segments = index.segments().iter().enumerate().map(create_state).collect();
        let expanded_levels = vec![0; query.nodes.len()];
        let mut searcher = Self {
            index,
            query,
            rules,
            workspace,
            segments,
            expanded_levels,
            term_sets: Vec::new(),
            indexed_terms: 0,
        };
        searcher.prefetch_nodes(0, |_| true);
        if searcher.is_first_term_mandatory(request.matching_strategy) {
            searcher.expand_first_term(request.max_total_hits);
        }
        searcher.expand_prefetched_nodes(0, |_| true, searcher.segments.len());
        searcher.exclude_negations();
        searcher.indexed_terms = searcher.find_indexed_terms();
        searcher.term_sets = searcher.list_term_sets(request.matching_strategy);
        for segment in &mut searcher.segments {
            segment.may_match = segment.allowed_count > 0;
        }
        searcher
    }
}

impl<'a, 's> Searcher<'a, 's> {
    fn get_phrase_terms(&self) -> TermMask {
        self.query
            .nodes
            .iter()
            .filter(|node| matches!(node.kind, NodeKind::Phrase(_)))
            .fold(0, |terms, node| terms | node.terms)
    }

    fn is_first_term_mandatory(&self, strategy: MatchingStrategy) -> bool {
        self.query.term_count > 1
            && (strategy == MatchingStrategy::All
                || (strategy == MatchingStrategy::Last && self.get_phrase_terms() == 0))
    }

    /// If the first term is too rare to reach `max_total_hits`, the total needs all its derivations.
    /// Expanding them before the other terms lets those skip the documents without it.
    fn expand_first_term(&mut self, max_total_hits: usize) {
        let covers_first_term = |terms| terms & 1 != 0;
        self.expand_prefetched_nodes(0, covers_first_term, self.segments.len());
        let sources = self.segments.iter().flat_map(|segment| &segment.sources.sources);
        if sources.map(|source| source.occurrence_count as usize).sum::<usize>()
            < max_total_hits.min(MAX_RARE_TERM_LENGTH)
        {
            self.expand_nodes(ANY_TYPO_COUNT, covers_first_term);
            self.segments.iter_mut().for_each(|segment| segment.sources.restrict_to_sources());
        }
    }

    fn find_indexed_terms(&self) -> TermMask {
        let mut terms = self.get_phrase_terms();
        for SegmentState { view, sources: set, .. } in &self.segments {
            for source in set
                .sources
                .iter()
                .filter(|source| source.summary.derivation.class == MatchClass::Exact)
            {
                let node = &self.query.nodes[source.summary.derivation.node as usize];
                if node.terms & !terms != 0
                    && node.is_original()
                    && (view.live_count() == view.document_count()
                        || matches!(source.postings, Postings::List(list) if list.document_count > view.document_count() - view.live_count())
                        || set.intersects(source, view.live()))
                {
                    terms |= node.terms;
                }
            }
        }
        terms
    }

    /// Phrases are never dropped, and neither is the last remaining group of words.
    fn list_term_sets(&mut self, strategy: MatchingStrategy) -> Vec<TermMask> {
        let mut terms = self.query.get_all_terms();
        let mut term_sets = vec![terms];
        if strategy == MatchingStrategy::All || self.query.term_count < 2 {
            return term_sets;
        }
        // Words with equal priority are dropped together, the highest first.
        let mut words: Vec<(u64, TermMask)> = Vec::new();
        for node in self.query.iterate_terms(terms & !self.get_phrase_terms()) {
            let priority = match strategy {
                MatchingStrategy::Frequency => {
                    self.count_term_documents(node.terms).wrapping_sub(1)
                }
                _ => node.terms.into(),
            };
            words.push((priority, node.terms));
        }
        words.sort_unstable();
        for group in words.chunk_by(|left, right| left.0 == right.0).rev() {
            terms = group.iter().fold(terms, |terms, (_, term)| terms & !term);
            term_sets.extend((terms != 0).then_some(terms));
        }
        term_sets
    }

    pub fn create_scorer(&self, required_terms: TermMask) -> Scorer<'s> {
        let is_by_attribute =
            self.index.settings().proximity_precision == ProximityPrecision::ByAttribute;
        Scorer::new(self.query, self.rules, is_by_attribute, required_terms, self.indexed_terms)
    }

    /// Runs one pass for each set of terms and typo limit, in order of cost, while the collector
    /// can still accept that cost.
    pub fn collect_hits(&mut self, collector: &mut Collector<'a, '_>) {
        if self.query.term_count == 0 {
            return self.collect_all_documents(collector);
        }
        let typo_unit = self.rules.get_unit(TextRule::Typo);
        let allowed_count: u64 = self.segments.iter().map(|segment| segment.allowed_count).sum();
        for set_index in 0..self.term_sets.len() {
            let required_terms = self.term_sets[set_index];
            let mut scorer = self.create_scorer(required_terms);
            let allows_two_typos =
                self.query.iterate_terms(required_terms).any(|node| node.max_typos == 2);
            let typo_limits: &[u8] = match self.rules.is_ordered_by_typos() {
                // After the first set, every derivation is expanded already.
                true if set_index == 0 && allows_two_typos => &[0, 1, ANY_TYPO_COUNT],
                true if set_index == 0 => &[0, ANY_TYPO_COUNT],
                _ => &[ANY_TYPO_COUNT],
            };
            let mut cost_floor = scorer.get_base_cost();
            for &typo_limit in typo_limits {
                if collector.get_cost_limit(|_| true) <= cost_floor
                    || collector.count_hits() as u64 == allowed_count
                {
                    return;
                }
                // Above the ceiling, a derivation that is not expanded yet could lower a cost.
                let cost_ceiling = if typo_limit == ANY_TYPO_COUNT {
                    NO_MATCH
                } else {
                    scorer.get_base_cost() + (u64::from(typo_limit) + 1) * typo_unit
                };
                if typo_limit > 0 && set_index == 0 {
                    self.exclude_segments(typo_limit);
                }
                self.expand_nodes(typo_limit, |terms| terms & !required_terms == 0);
                collector.start_pass();
                for (number, (segment, view)) in
                    self.segments.iter().zip(self.index.segments()).enumerate()
                {
                    if segment.allowed_count > 0
                        && scorer.covers_required_terms(
                            segment.sources.sources.iter().map(|source| &source.summary),
                        )
                    {
                        let sorted = collector.open_segment(number, view);
                        self.workspace.collect_segment(
                            &sorted,
                            &segment.sources,
                            segment.get_filter(),
                            &mut scorer,
                            Pass { costs: cost_floor..cost_ceiling, typo_limit },
                            collector,
                        );
                    }
                }
                cost_floor = cost_ceiling;
            }
        }
    }

    /// Ranks a search without terms.
    fn collect_all_documents(&self, collector: &mut Collector<'a, '_>) {
        for (number, (segment, view)) in self.segments.iter().zip(self.index.segments()).enumerate()
        {
            let sorted = collector.open_segment(number, view);
            let directions =
                self.rules.sort_rules.iter().map(|rule| rule.criterion.get_direction());
            let criteria: Vec<_> = sorted.sort_fields.iter().zip(directions).collect();
            for ordinal in
                select_top_documents(&criteria, &segment.allowed, collector.capacity).iter()
            {
                if !collector.offer_document(&sorted, ordinal, 0) && criteria.is_empty() {
                    break;
                }
            }
        }
    }
}

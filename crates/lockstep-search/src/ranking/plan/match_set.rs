//! Decides which documents match a query, before the request's filter.
//!
//! Typos and missing words are allowed only where few documents match without them. Every such count
//! covers the live documents that the tenant may see, in the attributes that it may search. So the
//! decision depends on neither the segment layout, nor the request's filter, nor other tenants.
//! Each such decision goes through a [`Decider`], which extends it to all partitions of an index.

use std::rc::Rc;

use lockstep_index::filter::SplitFilter;
use lockstep_types::{WorkContext, WorkError};
use smallvec::smallvec;

use super::decisions::{Counts, Decider, DecisionRule, MIN_MATCH_COUNT, Stage, get_rarity_limit};
use super::expansion::{expand_alternatives, expand_with_neighbors};
use super::match_rule::MatchRule;
use super::negations::intersect_negations;
use super::part_numbers::PartNumberReading;
use super::sources::{Source, SourceSet};
use super::stop_words::MAX_STOP_WORD_CANDIDATE_COUNT;
use crate::query::{MatchKind, Query, QueryText, TermMask, iterate_terms};
use crate::ranking::MatchingStrategy;
use crate::ranking::scan::filter::DocumentFilter;
use crate::ranking::scan::match_scan::{Condition, MatchScan};
use crate::ranking::scan::union::{Scratch, Union};

/// A hit has at least one in this many of the terms.
const MAX_TERMS_PER_MATCHED_TERM: usize = 3;
/// A longer query may lack numbers too, because it is likely to describe more than the part.
const MAX_WORDS_BESIDE_REQUIRED_NUMBERS: u32 = 3;

/// The matches of a segment, as far as it has been scanned.
#[derive(Clone, Default)]
pub(crate) struct KnownMatches {
    pub ordinals: Vec<u32>,
    pub scanned_end: u32,
}

pub(crate) struct MatchSet<'a> {
    pub query: Rc<Query>,
    pub rule: MatchRule,
    /// The terms that some document has in a category attribute.
    pub category_terms: TermMask,
    /// One element for each segment.
    pub sets: Vec<SourceSet<'a>>,
    pub known: Vec<KnownMatches>,
    /// For each segment, all matches that lack no term, if a match may lack one because they are few.
    pub complete: Option<Vec<KnownMatches>>,
}

/// Counts the documents that the tenant may see.
pub(super) struct Counter<'c> {
    filters: Vec<DocumentFilter<'c>>,
    pub decider: &'c Decider,
    /// That of the whole index.
    document_count: u64,
    has_tenant: bool,
    /// The tenant's documents in this partition, once they are counted.
    visible_count: Option<u64>,
    work: &'c WorkContext,
    pub scratch: &'c mut Scratch,
    batch: Vec<u32>,
}

impl Counter<'_> {
    /// The number of documents in the union that `select` returns for each segment, up to `max_count`.
    pub fn count_union(
        &mut self,
        sets: &[SourceSet<'_>],
        max_count: usize,
        select: impl for<'s> Fn(&'s SourceSet<'_>) -> Union<'s>,
    ) -> Result<usize, WorkError> {
        let mut count = 0;
        for (number, set) in sets.iter().enumerate() {
            let union = select(set);
            let Some(longest) = union.get_runs().first().map(|run| run.count_documents()) else {
                continue;
            };
            let min_count = self.filters[number]
                .count_rejected()
                .map_or(0, |rejected| longest.saturating_sub(rejected));
            if count + min_count as usize >= max_count {
                return Ok(max_count);
            }
            count += self.count_matches(number, Condition::from_union(union), max_count - count)?;
            if count == max_count {
                break;
            }
        }
        Ok(count)
    }

    /// The number of matches of `condition` in segment `number`, up to `max_count`.
    pub fn count_matches(
        &mut self,
        number: usize,
        condition: Condition<'_>,
        max_count: usize,
    ) -> Result<usize, WorkError> {
        let (mut scan, mut count) = (MatchScan::new(condition, self.filters[number], 0), 0);
        while count < max_count && scan.advance(max_count - count, &mut self.batch, self.scratch) {
            self.work.check_cancellation()?;
            count += self.batch.drain(..).len();
        }
        Ok(count.min(max_count))
    }

    /// Lists the matches of `condition` in segment `number`, unless there are over `max_count`.
    pub fn list_matches(
        &mut self,
        number: usize,
        condition: Condition<'_>,
        max_count: usize,
    ) -> Result<Option<Vec<u32>>, WorkError> {
        let (mut scan, mut ordinals) =
            (MatchScan::new(condition, self.filters[number], 0), Vec::new());
        while scan.advance(max_count + 1 - ordinals.len(), &mut ordinals, self.scratch) {
            self.work.check_cancellation()?;
            if ordinals.len() > max_count {
                return Ok(None);
            }
        }
        Ok(Some(ordinals))
    }

    fn count_term(
        &mut self,
        sets: &[SourceSet<'_>],
        term: usize,
        max_count: usize,
    ) -> Result<usize, WorkError> {
        self.count_union(sets, max_count, |set| set.collect_term(term))
    }

    /// Whether the whole index has a document in a selected source.
    pub fn has_document(
        &mut self,
        sets: &[SourceSet<'_>],
        (stage, term): (Stage, usize),
        is_selected: impl Fn(&Source<'_>) -> bool,
    ) -> Result<bool, WorkError> {
        self.decider.reaches((stage, term as u64), 1, || {
            self.count_union(sets, 1, |set| set.collect_union(&is_selected))
        })
    }

    /// Any long query has a truncated key, which changes the answer only if a document has it.
    /// It only marks the answer as degraded, which any one partition can do.
    pub fn has_truncated_match(
        &mut self,
        query: &Query,
        sets: &[SourceSet<'_>],
    ) -> Result<bool, WorkError> {
        Ok(query.alternatives.iter().any(|it| it.coverage.is_truncated)
            && self.count_union(sets, 1, |set| set.collect_union(|it| it.coverage.is_truncated))?
                > 0)
    }

    /// Restricts the sources that need stop words to the documents that have them. If there are too
    /// many candidates, removes these sources and returns `false`.
    pub fn check_stop_words(
        &mut self,
        query: &Query,
        sets: &mut [SourceSet<'_>],
    ) -> Result<bool, WorkError> {
        let is_candidate =
            |source: &Source<'_>| source.is_matched && source.coverage.needs_stop_words;
        let candidates = self.list_candidates(sets, MAX_STOP_WORD_CANDIDATE_COUNT, |set| {
            Condition::from_union(set.collect_union(is_candidate))
        })?;
        let threshold = MAX_STOP_WORD_CANDIDATE_COUNT + 1;
        let count = candidates.as_ref().map_or(threshold, |it| it.iter().map(Vec::len).sum());
        let is_admitted =
            !self.decider.reaches::<WorkError>((Stage::StopWords, 0), threshold, || Ok(count))?;
        let mut candidates = candidates.filter(|_| is_admitted).into_iter().flatten();
        for set in sets {
            let ordinals = candidates.next().unwrap_or_default();
            set.require_stop_words(&query.stop_word_phrase, ordinals, self.scratch);
        }
        Ok(is_admitted)
    }

    /// Lists the matches of the condition that `select` returns for each segment, unless there are
    /// over `max_count` in all.
    fn list_candidates(
        &mut self,
        sets: &[SourceSet<'_>],
        max_count: usize,
        select: impl for<'s> Fn(&'s SourceSet<'_>) -> Condition<'s>,
    ) -> Result<Option<Vec<Vec<u32>>>, WorkError> {
        let (mut lists, mut remaining_count) = (Vec::new(), max_count);
        for (number, set) in sets.iter().enumerate() {
            let Some(ordinals) = self.list_matches(number, select(set), remaining_count)? else {
                return Ok(None);
            };
            remaining_count -= ordinals.len();
            lists.push(ordinals);
        }
        Ok(Some(lists))
    }

    /// Whether few enough of the tenant's documents have `term` for it to be a misspelling.
    fn is_rare(&mut self, sets: &[SourceSet<'_>], term: usize) -> Result<bool, WorkError> {
        let (decider, key) = (self.decider, (Stage::OneTypo, term as u64));
        let max_limit = get_rarity_limit(match decider.is_partition() {
            true => self.document_count,
            false => self.filters.iter().map(|filter| filter.document_count).sum(),
        });
        if !self.has_tenant || max_limit == MIN_MATCH_COUNT {
            return Ok(!decider.reaches(key, max_limit, || self.count_term(sets, term, max_limit))?);
        }
        let outcome = decider.decide(key, DecisionRule::Rare, || {
            let count = self.count_term(sets, term, max_limit)?;
            // At either end of the limit's range, the number of documents does not matter.
            let is_decided =
                count == max_limit || (count < MIN_MATCH_COUNT && !decider.is_partition());
            Ok(smallvec![count as u64, if is_decided { 0 } else { self.count_visible(sets) }])
        });
        outcome.map(|outcome| outcome == 1)
    }

    fn count_visible(&mut self, sets: &[SourceSet<'_>]) -> u64 {
        let counts =
            sets.iter().zip(&self.filters).map(|(set, filter)| match filter.count_rejected() {
                Some(_) => filter.document_count,
                None => filter.select_documents(set.view, set.view.live()).cardinality(),
            });
        *self.visible_count.get_or_insert_with(|| counts.sum())
    }
}

/// Whether a match in `source` shows that the document's category names the term.
pub(crate) fn is_category_match(source: &Source<'_>) -> bool {
    source.zone.is_some_and(|zone| zone.is_category)
        && matches!(source.kind, MatchKind::Verbatim | MatchKind::Equivalent)
}

impl<'a> MatchSet<'a> {
    /// `sets` are empty. `tenant_filters` has an element for each. `document_count` is that of the
    /// whole index.
    pub fn new(
        text: &QueryText<'_>,
        strategy: MatchingStrategy,
        sets: Vec<SourceSet<'a>>,
        tenant_filters: Option<&[SplitFilter<'_>]>,
        (decider, document_count): (&Decider, u64),
        (work, scratch): (&WorkContext, &mut Scratch),
    ) -> Result<Self, WorkError> {
        let create_filter = |(number, set): (usize, &SourceSet<'a>)| {
            DocumentFilter::new(set.view, tenant_filters.map(|it| &it[number]))
        };
        let mut counter = Counter {
            filters: sets.iter().enumerate().map(create_filter).collect(),
            decider,
            document_count,
            has_tenant: tenant_filters.is_some(),
            visible_count: None,
            work,
            scratch,
            batch: Vec::new(),
        };
        let known = vec![KnownMatches::default(); sets.len()];
        let mut this = Self {
            query: Rc::default(),
            rule: MatchRule::default(),
            category_terms: 0,
            sets,
            known,
            complete: None,
        };
        let reading = this.read_part_number(text, &mut counter)?;
        let match_strategy = match reading {
            PartNumberReading::Complete => return Ok(this),
            PartNumberReading::BesideWord => MatchingStrategy::All,
            PartNumberReading::Absent { .. } => strategy,
        };
        this.query = text.build_query().into();
        decider.begin_candidate_stage(Stage::Candidates);
        expand_with_neighbors(&this.query.alternatives, &mut this.sets);
        intersect_negations(&this.query, &mut this.sets, counter.scratch);
        if !this.query.stop_word_phrase.is_empty()
            && counter.check_stop_words(&this.query, &mut this.sets)?
        {
            // The term now has every document with the stop word, so it counts like any other.
            Rc::make_mut(&mut this.query).optional_terms = 0;
        }
        this.sets.iter_mut().for_each(|set| set.require_neighbors(counter.scratch));
        this.sets.iter_mut().for_each(SourceSet::prefetch_sources);
        if reading == (PartNumberReading::Absent { lacks_matches: true }) {
            this.describe_complete_part_number(&mut counter)?;
        }
        if matches!(strategy, MatchingStrategy::Any | MatchingStrategy::All) {
            this.add_short_code_prefix(text, &mut counter)?;
        }
        if counter.has_truncated_match(&this.query, &this.sets)? {
            Rc::make_mut(&mut this.query).is_degraded = true;
        }
        if this.query.term_count > 0 {
            this.add_typos(strategy, &mut counter)?;
            this.finish_sources(this.query.term_count);
            this.choose_rule(match_strategy, &mut counter)?;
            let sources =
                this.sets.iter().flat_map(|set| &set.sources).filter(|it| is_category_match(it));
            let terms = match decider.is_partition() {
                true => this.query.get_all_terms(),
                false => sources.fold(0, |terms, source| terms | source.coverage.terms),
            };
            for term in iterate_terms(terms) {
                let is_selected = |source: &Source<'_>| {
                    is_category_match(source) && source.coverage.terms >> term & 1 != 0
                };
                let key = (Stage::Categories, term);
                this.category_terms |=
                    TermMask::from(counter.has_document(&this.sets, key, is_selected)?) << term;
            }
        }
        Ok(this)
    }

    pub(super) fn finish_sources(&mut self, term_count: usize) {
        for set in &mut self.sets {
            set.prefetch_sources();
            set.merged_sources.resize_with(term_count, Default::default);
        }
    }

    /// By default only a rare word gets one typo, and only one that nothing matches gets two.
    fn add_typos(
        &mut self,
        strategy: MatchingStrategy,
        counter: &mut Counter<'_>,
    ) -> Result<(), WorkError> {
        let query = Rc::make_mut(&mut self.query);
        for candidate in &query.typo_candidates {
            let term = candidate.term;
            for typo_count in 1..=candidate.max_typos {
                counter.work.check_cancellation()?;
                let is_needed = match typo_count {
                    _ if strategy != MatchingStrategy::Any => true,
                    1 => counter.is_rare(&self.sets, term)?,
                    _ => !counter.decider.reaches((Stage::TwoTypos, term as u64), 1, || {
                        counter.count_term(&self.sets, term, 1)
                    })?,
                };
                if !is_needed {
                    break;
                }
                counter.decider.begin_candidate_stage(match typo_count {
                    1 => Stage::OneTypoCandidates,
                    _ => Stage::TwoTypoCandidates,
                });
                let alternative = candidate.create_alternative(typo_count);
                expand_alternatives(std::slice::from_ref(&alternative), &mut self.sets);
                query.alternatives.push(alternative);
            }
        }
        Ok(())
    }

    fn choose_rule(
        &mut self,
        strategy: MatchingStrategy,
        counter: &mut Counter<'_>,
    ) -> Result<(), WorkError> {
        let query = &self.query;
        let (term_count, all_terms) = (query.term_count, query.get_all_terms());
        let counted_terms = all_terms & !query.optional_terms;
        let required_terms = match strategy {
            _ if term_count == 1 => all_terms,
            MatchingStrategy::All => counted_terms,
            MatchingStrategy::Any => {
                let word_count = (all_terms & !query.number_terms & !query.unit_terms).count_ones();
                query.phrase_terms
                    | if word_count <= MAX_WORDS_BESIDE_REQUIRED_NUMBERS {
                        query.number_terms
                    } else {
                        0
                    }
            }
            _ if query.phrase_terms != 0 => query.phrase_terms,
            MatchingStrategy::Last => 1,
            MatchingStrategy::Frequency => self.find_rarest_terms(counter)?,
        };
        let mut min_count = (required_terms.count_ones() as usize).max(1);
        if strategy == MatchingStrategy::Any {
            min_count = min_count.max(term_count.div_ceil(MAX_TERMS_PER_MATCHED_TERM));
        }
        self.rule = MatchRule {
            term_count,
            required_terms,
            max_missing_count: (term_count - min_count) as u32,
        };
        if strategy == MatchingStrategy::Any && self.rule.max_missing_count > 0 {
            let loosest = self.rule.max_missing_count;
            if counted_terms != all_terms {
                self.rule.required_terms = counted_terms;
                if self.tighten_rule(Stage::RequiredTerms, 1..=1, counter)? {
                    return Ok(());
                }
                self.rule.required_terms = required_terms;
                self.known.fill(KnownMatches::default());
            }
            if self.tighten_rule(Stage::CompleteMatches, 0..=0, counter)? {
                return Ok(());
            }
            let complete =
                std::mem::replace(&mut self.known, vec![KnownMatches::default(); self.sets.len()]);
            if loosest == 1 || !self.tighten_rule(Stage::MissingWords, 1..=loosest - 1, counter)? {
                self.rule.max_missing_count = loosest;
                self.known.fill(KnownMatches::default());
            }
            self.complete = (self.rule.max_missing_count == 1).then_some(complete);
        }
        Ok(())
    }

    /// The terms with the fewest documents, among those that have any.
    fn find_rarest_terms(&self, counter: &mut Counter<'_>) -> Result<TermMask, WorkError> {
        let counted_terms = self.query.get_all_terms() & !self.query.optional_terms;
        let decider = counter.decider;
        let rarest = decider.decide((Stage::RequiredTerms, 0), DecisionRule::Smallest, || {
            let mut terms = Vec::from_iter(iterate_terms(counted_terms));
            terms.sort_by_cached_key(|term| {
                self.sets.iter().map(|set| set.collect_term(*term).document_count).sum::<u64>()
            });
            let (mut counts, mut max_count) =
                (Counts::from_elem(0, self.query.term_count), usize::MAX);
            for term in terms {
                let count = counter.count_term(&self.sets, term, max_count)?;
                counts[term] = count as u64;
                // A term that is frequent in one partition can still be the rarest in all.
                if count > 0 && !decider.is_partition() {
                    max_count = max_count.min(count + 1);
                }
            }
            Ok(counts)
        })?;
        Ok(if rarest == 0 { counted_terms } else { rarest })
    }

    /// Sets the rule to the first of `missing_counts` with [`MIN_MATCH_COUNT`] matches, and
    /// returns whether there is one. One scan finds it: the rule tightens whenever the matches so far allow that.
    fn tighten_rule(
        &mut self,
        stage: Stage,
        missing_counts: std::ops::RangeInclusive<u32>,
        counter: &mut Counter<'_>,
    ) -> Result<bool, WorkError> {
        let (strictest, rule) = (*missing_counts.start(), &mut self.rule);
        rule.max_missing_count = *missing_counts.end();
        // The missing count, the segment and the ordinal of each match.
        let mut matches: Vec<(u32, usize, u32)> = Vec::new();
        for (number, (set, &filter)) in self.sets.iter().zip(&counter.filters).enumerate() {
            let mut scan = MatchScan::new(rule.build_condition(set), filter, 0);
            let mut strict_count = matches.iter().filter(|(count, ..)| *count <= strictest).count();
            while strict_count < MIN_MATCH_COUNT
                && scan.advance(MIN_MATCH_COUNT - strict_count, &mut counter.batch, counter.scratch)
            {
                counter.work.check_cancellation()?;
                let start = matches.len();
                matches.extend(counter.batch.iter().map(|&ordinal| (0, number, ordinal)));
                let needs_counts = rule.max_missing_count > strictest && matches.len() > start;
                for term in (0..rule.term_count).filter(|_| needs_counts) {
                    set.collect_term(term).mark_members(&counter.batch, counter.scratch);
                    let marks = matches[start..].iter_mut().zip(&counter.scratch.marks);
                    marks.for_each(|((count, ..), mark)| *count += 1 - mark);
                }
                counter.batch.clear();
                strict_count +=
                    matches[start..].iter().filter(|(count, ..)| *count <= strictest).count();
                let is_stricter = |(count, ..): &(u32, _, _)| *count < rule.max_missing_count;
                if matches.len() < MIN_MATCH_COUNT || !matches[start..].iter().any(is_stricter) {
                    continue;
                }
                let mut counts = Vec::from_iter(matches.iter().map(|(count, ..)| *count));
                let max_count = strictest.max(*counts.select_nth_unstable(MIN_MATCH_COUNT - 1).1);
                if std::mem::replace(&mut rule.max_missing_count, max_count) > max_count {
                    matches.retain(|(count, ..)| *count <= max_count);
                    scan = MatchScan::new(rule.build_condition(set), filter, scan.next_ordinal);
                }
            }
            self.known[number].scanned_end = scan.next_ordinal;
            if strict_count >= MIN_MATCH_COUNT {
                break;
            }
        }
        // The scan has found all matches of each rule that has fewer than `MIN_MATCH_COUNT`.
        let count_matches =
            |max_count| matches.iter().filter(|it| it.0 <= max_count).count() as u64;
        let threshold = DecisionRule::FirstReaching(MIN_MATCH_COUNT as u64);
        let max_count = strictest
            + counter.decider.decide::<WorkError>((stage, 0), threshold, || {
                Ok(missing_counts.clone().map(count_matches).collect())
            })? as u32;
        rule.max_missing_count = rule.max_missing_count.min(max_count);
        for (_, number, ordinal) in matches.into_iter().filter(|it| it.0 <= max_count) {
            self.known[number].ordinals.push(ordinal);
        }
        Ok(missing_counts.contains(&max_count))
    }
}

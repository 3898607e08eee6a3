//! The steps of a plan that read the query, or its end, as a part number.

use std::cmp::Reverse;
use std::rc::Rc;

use itertools::Itertools;
use lockstep_index::analysis::{Gap, MIN_CODE_KEY_BYTES};
use lockstep_types::WorkError;

use super::data_keys::expand_in_documents;
use super::decisions::{MIN_MATCH_COUNT, Stage};
use super::expansion::{expand_alternatives, expand_with_neighbors, has_candidate_limits};
use super::match_rule::MatchRule;
use super::match_set::{Counter, MatchSet};
use super::sources::{Source, SourceSet};
use crate::query::{
    Alternative, MAX_TERM_COUNT, MatchKind, Query, QueryText, TermMask, iterate_terms,
};
use crate::ranking::scan::match_scan::Condition;

/// Reading one stored document costs about as much as listing the part numbers of this many documents
/// that start with one or two characters.
const DOCUMENTS_PER_READ_CANDIDATE: usize = 2048;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum PartNumberReading {
    /// The query is a part's number, and the plan is finished.
    Complete,
    /// It is one with a separate word, so a hit needs all its words.
    BesideWord,
    /// With `lacks_matches`, a partition only assumes that, and no document of it has the number in part.
    Absent { lacks_matches: bool },
}

/// The documents of `set` that have all `terms` and no negated one.
fn require_terms<'s>(set: &'s SourceSet<'_>, terms: TermMask) -> Condition<'s> {
    let required = iterate_terms(terms).map(|term| set.collect_term(term)).collect();
    Condition { required, negated: set.collect_negated(), ..Condition::default() }
}

impl<'a> MatchSet<'a> {
    /// Leaves no sources unless the result is [`PartNumberReading::Complete`].
    pub(super) fn read_part_number(
        &mut self,
        text: &QueryText<'_>,
        counter: &mut Counter<'_>,
    ) -> Result<PartNumberReading, WorkError> {
        let (decider, mut lacks_matches) = (counter.decider, false);
        let Some(mut query) = text.build_part_number_query() else {
            return Ok(PartNumberReading::Absent { lacks_matches });
        };
        let (whole, others) = query.alternatives.split_at(1);
        decider.begin_candidate_stage(Stage::PartNumberCandidates);
        expand_alternatives(whole, &mut self.sets);
        let is_complete = counter.has_document(&self.sets, (Stage::PartNumber, 0), |_| true)?;
        if is_complete && !text.has_separate_word() {
            decider.begin_candidate_stage(Stage::Candidates);
            expand_alternatives(others, &mut self.sets);
            query.is_degraded |= !query.stop_word_phrase.is_empty()
                && !counter.check_stop_words(&query, &mut self.sets)?;
            query.is_degraded |= counter.has_truncated_match(&query, &self.sets)?;
            let query = self.add_word_reading(query, text, counter)?;
            let (term_count, required_terms) = (query.term_count, query.get_all_terms());
            self.rule = MatchRule { term_count, required_terms, max_missing_count: 0 };
            self.query = query.into();
            self.finish_sources(term_count);
            return Ok(PartNumberReading::Complete);
        } else if !text.has_separate_word() && !has_candidate_limits(&self.sets) {
            decider.describe_other_outcome((Stage::PartNumber, 0), || {
                expand_alternatives(others, &mut self.sets);
                lacks_matches =
                    counter.count_union(&self.sets, 1, |set| set.collect_union(|_| true))? == 0;
                Ok::<_, WorkError>(false)
            })?;
        }
        self.sets.iter_mut().for_each(|set| set.sources.clear());
        Ok(match is_complete {
            true => PartNumberReading::BesideWord,
            false => PartNumberReading::Absent { lacks_matches },
        })
    }

    /// Most partitions lack a number that exists. If they also have no document with all its words,
    /// this saves them a second round. The sources are those of the ordinary reading.
    pub(super) fn describe_complete_part_number(
        &self,
        counter: &mut Counter<'_>,
    ) -> Result<(), WorkError> {
        counter.decider.describe_other_outcome((Stage::PartNumber, 0), || {
            Ok(self.count_complete_matches(1, counter)? == 0)
        })
    }

    fn count_complete_matches(
        &self,
        max_count: usize,
        counter: &mut Counter<'_>,
    ) -> Result<usize, WorkError> {
        self.sets.iter().enumerate().try_fold(0, |count, (number, set)| {
            let condition = require_terms(set, self.query.get_all_terms());
            Ok(count + counter.count_matches(number, condition, max_count - count)?)
        })
    }

    /// Returns `part_number`, whose sources the sets have. If another document has all its words, adds
    /// the alternatives and the sources of that reading.
    fn add_word_reading(
        &mut self,
        part_number: Query,
        text: &QueryText<'_>,
        counter: &mut Counter<'_>,
    ) -> Result<Query, WorkError> {
        // Lists of numbers have the groups of `0 986 494 524` by chance.
        let has_own_spelling = |source: &Source<'_>| source.kind == MatchKind::Code;
        if text.is_unique_number()
            && counter.has_document(&self.sets, (Stage::RequiredTerms, 1), has_own_spelling)?
        {
            return Ok(part_number);
        }
        let Some(mut query) = text.build_word_query() else { return Ok(part_number) };
        let number_sources: Vec<Vec<Source<'a>>> =
            self.sets.iter_mut().map(|set| std::mem::take(&mut set.sources)).collect();
        let expand_words = |sets: &mut [SourceSet<'a>], counter: &mut Counter<'_>| {
            expand_with_neighbors(&query.alternatives, sets);
            sets.iter_mut().for_each(|set| set.require_neighbors(counter.scratch));
        };
        // Limits on candidates count in every partition.
        let mut is_expanded = has_candidate_limits(&self.sets);
        if is_expanded {
            expand_words(&mut self.sets, counter);
        }
        let has_other_match = counter.decider.reaches((Stage::CompleteMatches, 1), 1, || {
            if !is_expanded {
                if !self.may_have_other_match((&query, text), &number_sources, counter)? {
                    return Ok(0);
                }
                self.sets.iter_mut().for_each(|set| set.sources.clear());
                expand_words(&mut self.sets, counter);
                is_expanded = true;
            }
            self.has_other_match(query.get_all_terms(), &number_sources, counter).map(usize::from)
        })?;
        if !has_other_match {
            self.sets
                .iter_mut()
                .zip(number_sources)
                .for_each(|(set, sources)| set.sources = sources);
            return Ok(part_number);
        } else if !is_expanded {
            self.sets.iter_mut().for_each(|set| set.sources.clear());
            expand_words(&mut self.sets, counter);
        }
        for (set, sources) in self.sets.iter_mut().zip(number_sources) {
            let cover_terms =
                |it: Source<'a>| Source { coverage: query.cover_all_terms(it.coverage), ..it };
            set.sources.extend(sources.into_iter().map(cover_terms));
        }
        query.add_part_number(part_number);
        Ok(query)
    }

    /// Whether a document that is in none of its segment's `number_sources` has all `terms`.
    fn has_other_match(
        &self,
        terms: TermMask,
        number_sources: &[Vec<Source<'a>>],
        counter: &mut Counter<'_>,
    ) -> Result<bool, WorkError> {
        for (number, (set, sources)) in self.sets.iter().zip(number_sources).enumerate() {
            let found_terms = set.sources.iter().fold(0, |all, it| all | it.coverage.terms);
            if terms & !found_terms != 0 {
                continue;
            }
            let runs = sources.iter().filter(|it| it.is_matched).map(|it| set.get_run(it));
            let condition = Condition { negated: runs.collect(), ..require_terms(set, terms) };
            if counter.count_matches(number, condition, 1)? > 0 {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// `false` proves that [`Self::has_other_match`] fails for all terms of `query`. It looks up one term
    /// at a time, from the longest, and so rarely needs the completions of the last.
    fn may_have_other_match(
        &mut self,
        (query, text): (&Query, &QueryText<'_>),
        number_sources: &[Vec<Source<'a>>],
        counter: &mut Counter<'_>,
    ) -> Result<bool, WorkError> {
        let get_order = |&term: &usize| {
            let length = text.measure_term(term);
            (term + 1 == query.term_count && length < MIN_CODE_KEY_BYTES, Reverse(length))
        };
        let mut terms: TermMask = 0;
        for term in (0..query.term_count).sorted_by_key(get_order) {
            let is_new = |it: &&Alternative| it.coverage.terms & (terms | 1 << term) == 1 << term;
            let alternatives = Vec::from_iter(query.alternatives.iter().filter(is_new).cloned());
            expand_alternatives(&alternatives, &mut self.sets);
            terms |= 1 << term;
            if !self.has_other_match(terms, number_sources, counter)? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// If few documents have all terms, lets one or two last characters start a part number.
    pub(super) fn add_short_code_prefix(
        &mut self,
        text: &QueryText<'_>,
        counter: &mut Counter<'_>,
    ) -> Result<(), WorkError> {
        let Some((alternative, gap)) = text.build_short_code_prefix() else { return Ok(()) };
        // Like a typo, it loosens a term. No term has the indexes in these keys.
        let (decider, key) = (counter.decider, (Stage::OneTypo, MAX_TERM_COUNT as u64));
        // If a number has `KLT.04`, its letters are a group and no brand.
        let is_whole_match = |it: &Source<'_>| it.coverage.terms == self.query.get_all_terms();
        if gap < Gap::Space
            && counter.has_document(
                &self.sets,
                (Stage::OneTypo, MAX_TERM_COUNT + 1),
                is_whole_match,
            )?
        {
            return Ok(());
        }
        if decider.reaches(key, MIN_MATCH_COUNT, || {
            self.count_complete_matches(MIN_MATCH_COUNT, counter)
        })? {
            return Ok(());
        }
        decider.begin_candidate_stage(Stage::OneTypoCandidates);
        let alternatives = std::slice::from_ref(&alternative);
        if has_candidate_limits(&self.sets) {
            expand_alternatives(alternatives, &mut self.sets);
        } else {
            for (number, set) in self.sets.iter_mut().enumerate() {
                let max_count = set.view.document_count() as usize / DOCUMENTS_PER_READ_CANDIDATE;
                let condition = require_terms(set, alternative.coverage.neighbors);
                match counter.list_matches(number, condition, max_count)? {
                    Some(candidates) if candidates.is_empty() => {}
                    Some(candidates) => expand_in_documents(&alternative, set, &candidates),
                    None => expand_alternatives(alternatives, std::slice::from_mut(set)),
                }
            }
        }
        self.sets.iter_mut().for_each(|set| set.require_neighbors(counter.scratch));
        Rc::make_mut(&mut self.query).alternatives.push(alternative);
        Ok(())
    }
}

//! Which terms a document must have.

use itertools::{Either, Itertools};

use super::sources::SourceSet;
use crate::query::{MAX_TERM_COUNT, TermMask, iterate_terms};
use crate::ranking::scan::match_scan::Condition;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct MatchRule {
    pub term_count: usize,
    pub required_terms: TermMask,
    /// Less than `term_count`.
    pub max_missing_count: u32,
}

impl MatchRule {
    pub fn get_all_terms(self) -> TermMask {
        TermMask::MAX.unbounded_shr((MAX_TERM_COUNT - self.term_count) as u32)
    }

    pub fn build_condition<'s>(self, set: &'s SourceSet<'_>) -> Condition<'s> {
        let (required, optional) =
            (0..self.term_count).partition_map(|term| match self.required_terms >> term & 1 {
                0 => Either::Right(set.collect_term(term)),
                _ => Either::Left(set.collect_term(term)),
            });
        Condition {
            required,
            optional,
            slack: self.max_missing_count as usize,
            negated: set.collect_negated(),
        }
    }

    /// An upper bound on the number of documents that a scan of all matches tests.
    pub fn count_rarest_terms(self, set: &SourceSet<'_>) -> u64 {
        let mut counts = [0; MAX_TERM_COUNT];
        for source in set.sources.iter().filter(|source| source.is_matched) {
            iterate_terms(source.coverage.terms)
                .for_each(|term| counts[term] += u64::from(source.document_count));
        }
        let required_count = iterate_terms(self.required_terms).map(|term| counts[term]).min();
        counts[..self.term_count].sort_unstable();
        counts[..=self.max_missing_count as usize]
            .iter()
            .sum::<u64>()
            .min(required_count.unwrap_or(u64::MAX))
    }
}

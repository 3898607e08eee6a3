//! Lists the matches of a text, as far as a total or a facet needs them.

use std::cell::OnceCell;

use croaring::Bitmap;
use lockstep_index::SegmentView;
use lockstep_index::text::DocumentSetBuilder;
use lockstep_types::{WorkContext, WorkError};

use super::match_set::{KnownMatches, MatchSet};
use crate::ranking::scan::filter::DocumentFilter;
use crate::ranking::scan::match_scan::{Condition, MatchScan};
use crate::ranking::scan::union::{Scratch, with_scratch};

/// This many matches tell how many a segment has.
const MIN_SAMPLE_LENGTH: usize = 16;

pub(crate) struct MatchList<'a> {
    pub matches: MatchSet<'a>,
    pub work: WorkContext,
    /// For each segment, all matches if [`Self::sample_matches`] has listed them.
    listed: Vec<OnceCell<KnownMatches>>,
}

impl<'a> MatchList<'a> {
    pub fn new(matches: MatchSet<'a>, work: &WorkContext) -> Self {
        Self { listed: vec![OnceCell::new(); matches.sets.len()], matches, work: work.clone() }
    }

    /// The matches of segment `number` that have been listed so far.
    pub fn get_known(&self, number: usize) -> &KnownMatches {
        self.listed[number].get().unwrap_or(&self.matches.known[number])
    }

    pub fn get_view(&self, number: usize) -> &'a SegmentView {
        self.matches.sets[number].view
    }

    /// Returns `None` if the text has only negations.
    pub fn build_condition(&self, number: usize) -> Option<Condition<'_>> {
        let (set, rule) = (&self.matches.sets[number], self.matches.rule);
        (rule.term_count > 0).then(|| rule.build_condition(set))
    }

    /// The live documents of segment `number` that have no negated term.
    pub fn find_unnegated(&self, number: usize) -> Bitmap {
        with_scratch(|it| self.remove_negated(number, self.get_view(number).live().clone(), it))
    }

    /// Estimates the number of matches in segment `number` from the first. Unless they are many,
    /// lists all of them for [`Self::get_listed`] and for ranking. Returns `None` if the text has
    /// only negations.
    pub fn sample_matches(&self, number: usize, is_many: impl Fn(u64) -> bool) -> Option<u64> {
        if self.matches.rule.term_count == 0 {
            return None;
        }
        let (view, mut known) = (self.get_view(number), self.matches.known[number].clone());
        let list_matches = |known: &mut KnownMatches, count| {
            let filter = DocumentFilter::accept_all(view);
            // A canceled search discards its result.
            let _ = with_scratch(|it| self.list_matches(number, filter, (known, count), it));
        };
        if self.listed[number].get().is_none() {
            list_matches(&mut known, MIN_SAMPLE_LENGTH);
            let match_count = known.ordinals.len() as u64 * u64::from(view.document_count())
                / u64::from(known.scanned_end.max(1));
            if known.scanned_end < view.document_count() && is_many(match_count) {
                return Some(match_count);
            }
            list_matches(&mut known, usize::MAX);
        }
        Some(self.listed[number].get_or_init(|| known).ordinals.len() as u64)
    }

    pub fn get_listed(&self, number: usize) -> Option<&[u32]> {
        Some(&self.listed[number].get()?.ordinals)
    }

    pub fn remove_negated(
        &self,
        number: usize,
        mut documents: Bitmap,
        scratch: &mut Scratch,
    ) -> Bitmap {
        let set = &self.matches.sets[number];
        let negated = set.collect_negated();
        let mut builder =
            DocumentSetBuilder::new(set.view.document_count(), negated.document_count);
        let filter = DocumentFilter::accept_all(set.view);
        let (mut scan, mut ordinals) =
            (MatchScan::new(Condition::from_union(negated), filter, 0), Vec::new());
        while scan.advance(usize::MAX, &mut ordinals, scratch) {
            builder.add_ordinals(&ordinals);
            ordinals.clear();
        }
        documents.andnot_inplace(&builder.finish());
        documents
    }

    /// Continues `known` with the matches of segment `number` that pass `filter`, until it has
    /// `min_count` or all.
    pub fn list_matches(
        &self,
        number: usize,
        filter: DocumentFilter<'_>,
        (known, min_count): (&mut KnownMatches, usize),
        scratch: &mut Scratch,
    ) -> Result<(), WorkError> {
        if known.ordinals.len() < min_count && known.scanned_end < filter.segment_length {
            let condition = self.matches.rule.build_condition(&self.matches.sets[number]);
            let mut scan = MatchScan::new(condition, filter, known.scanned_end);
            while known.ordinals.len() < min_count
                && scan.advance(min_count - known.ordinals.len(), &mut known.ordinals, scratch)
            {
                self.work.check_cancellation()?;
            }
            known.scanned_end = scan.next_ordinal;
        }
        Ok(())
    }
}

//! The decisions of a plan that depend on the documents of the whole index.
//!
//! Each is a function of counts that add up over partitions. A whole index applies it to its own
//! counts. A partition extrapolates its counts, assumes the outcome and records both, so that the
//! coordinator can verify the outcome against the sums (`agreement.rs` in `partial`).

use std::cell::{Cell, RefCell};
use std::fmt::Debug;
use std::rc::Rc;

use serde::{Deserialize, Serialize};
use smallvec::{SmallVec, smallvec};
use twox_hash::XxHash3_64;

/// Words may be missing until this many documents match, and a word with fewer may be misspelled.
pub(super) const MIN_MATCH_COUNT: usize = 20;

/// The counts of a stage depend only on the outcomes of earlier stages.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Stage {
    #[default]
    PartNumberCandidates,
    PartNumber,
    Candidates,
    StopWords,
    Categories,
    OneTypo,
    OneTypoCandidates,
    TwoTypos,
    TwoTypoCandidates,
    RequiredTerms,
    CompleteMatches,
    MissingWords,
}

impl Stage {
    pub fn depends_on(self, other: Self) -> bool {
        other < self && other != Self::Categories
    }
}

/// A stage, and the term or the hash of whatever else is counted in it.
pub(crate) type DecisionKey = (Stage, u64);
pub(crate) type Counts = SmallVec<[u64; 2]>;

/// Maps counts to an outcome.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum DecisionRule {
    /// The index of the first count that reaches the threshold, or the number of counts. A count
    /// may stop at the threshold.
    FirstReaching(u64),
    /// 1 if the first count is rare among as many documents as the second.
    Rare,
    /// The mask of the smallest counts above zero.
    Smallest,
}

impl DecisionRule {
    pub fn apply(self, counts: &[u64]) -> u64 {
        match self {
            Self::FirstReaching(threshold) => {
                counts.iter().take_while(|&&count| count < threshold).count() as u64
            }
            Self::Rare => u64::from(counts[0] < get_rarity_limit(counts[1]) as u64),
            Self::Smallest => {
                let smallest = counts.iter().filter(|&&count| count > 0).min();
                let bits = counts.iter().map(|count| u64::from(Some(count) == smallest));
                bits.rev().fold(0, |mask, bit| mask << 1 | bit)
            }
        }
    }

    /// Whether the counts of further partitions cannot change the outcome of `counts`.
    pub fn is_final(self, counts: &[u64]) -> bool {
        matches!(self, Self::FirstReaching(_)) && self.apply(counts) == 0
    }
}

/// A word with fewer documents may be a misspelling. A large catalog repeats its misspellings, so
/// the limit is half the square root of `document_count`.
pub(super) fn get_rarity_limit(document_count: u64) -> usize {
    MIN_MATCH_COUNT.max(document_count.isqrt() as usize / 2)
}

/// A decision that a partition took without knowing its outcome. A partition that records no
/// assumption for a key has counts of zero, and an answer that does not depend on the outcome.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Assumption {
    pub key: DecisionKey,
    pub rule: DecisionRule,
    pub counts: Counts,
    pub outcome: u64,
    /// Under any other outcome the partition has no match, and nothing to count in later stages.
    pub is_empty_otherwise: bool,
}

#[derive(Default)]
struct Partition {
    partition_count: u64,
    known_outcomes: Vec<(DecisionKey, u64)>,
    assumptions: RefCell<Vec<Assumption>>,
    candidate_stage: Cell<Stage>,
    is_complete: Cell<bool>,
}

/// Takes the decisions for one text. The default is that of a whole index.
#[derive(Clone, Default)]
pub(crate) struct Decider(Option<Rc<Partition>>);

impl Decider {
    pub fn for_partition(partition_count: usize, known_outcomes: Vec<(DecisionKey, u64)>) -> Self {
        let partition_count = partition_count as u64;
        Self(Some(Rc::new(Partition { partition_count, known_outcomes, ..Partition::default() })))
    }

    #[inline]
    pub fn is_partition(&self) -> bool {
        self.0.is_some()
    }

    /// Records that the plan has taken all of its decisions.
    #[inline]
    pub fn finish_plan(&self) {
        self.0.iter().for_each(|partition| partition.is_complete.set(true));
    }

    /// Returns `None` unless a partition has finished its plan.
    pub fn take_assumptions(&self) -> Option<Vec<Assumption>> {
        Some(self.0.as_ref().filter(|it| it.is_complete.get())?.assumptions.take())
    }

    /// Returns the outcome of `rule`. Calls `count` unless that is known.
    #[inline]
    pub(super) fn decide<E>(
        &self,
        key: DecisionKey,
        rule: DecisionRule,
        count: impl FnOnce() -> Result<Counts, E>,
    ) -> Result<u64, E> {
        if let Some(outcome) = self.0.as_ref().and_then(|it| it.find_outcome(key)) {
            return Ok(outcome);
        }
        let counts = count()?;
        Ok(match &self.0 {
            Some(partition) => partition.assume_outcome(key, rule, counts),
            None => rule.apply(&counts),
        })
    }

    /// Whether the whole index has at least `threshold` of what `count` counts.
    #[inline]
    pub(super) fn reaches<E>(
        &self,
        key: DecisionKey,
        threshold: usize,
        count: impl FnOnce() -> Result<usize, E>,
    ) -> Result<bool, E> {
        let rule = DecisionRule::FirstReaching(threshold as u64);
        Ok(self.decide(key, rule, || Ok(smallvec![count()? as u64]))? == 0)
    }

    /// If the outcome of `key` is only assumed, sets [`Assumption::is_empty_otherwise`] to the result of
    /// `check_empty`.
    #[inline]
    pub(super) fn describe_other_outcome<E>(
        &self,
        key: DecisionKey,
        check_empty: impl FnOnce() -> Result<bool, E>,
    ) -> Result<(), E> {
        let Some(Partition { assumptions, .. }) = self.0.as_deref() else { return Ok(()) };
        let index = assumptions.borrow().iter().position(|assumption| assumption.key == key);
        if let Some(index) = index {
            let is_empty = check_empty()?;
            assumptions.borrow_mut()[index].is_empty_otherwise = is_empty;
        }
        Ok(())
    }

    /// Sets the stage of [`Self::create_candidate_key`].
    #[inline]
    pub(super) fn begin_candidate_stage(&self, stage: Stage) {
        self.0.iter().for_each(|partition| partition.candidate_stage.set(stage));
    }

    /// Returns the key for a limit on the stored documents that are read to find `subject`.
    pub(super) fn create_candidate_key(&self, subject: impl Debug) -> DecisionKey {
        self.0.as_ref().map_or_else(DecisionKey::default, |partition| {
            let hash = XxHash3_64::oneshot(format!("{subject:?}").as_bytes());
            (partition.candidate_stage.get(), hash)
        })
    }
}

impl Partition {
    fn find_outcome(&self, key: DecisionKey) -> Option<u64> {
        let known = self.known_outcomes.iter().find(|(other, _)| *other == key).map(|it| it.1);
        known.or_else(|| {
            self.assumptions.borrow().iter().find(|it| it.key == key).map(|it| it.outcome)
        })
    }

    fn assume_outcome(&self, key: DecisionKey, rule: DecisionRule, counts: Counts) -> u64 {
        let estimates = counts.iter().map(|count| count * self.partition_count);
        let outcome = rule.apply(&Counts::from_iter(estimates));
        self.assumptions.borrow_mut().push(Assumption {
            key,
            rule,
            counts,
            outcome,
            is_empty_otherwise: false,
        });
        outcome
    }
}

//! A bound expression, and its three evaluations: to a bitmap, on a batch of ordinals, and on a
//! block of rows.

use std::borrow::Cow;
use std::ops::Range;
use std::sync::OnceLock;

use croaring::Bitmap;
use lockstep_codec::row_kernels::visit_set_bits;
use lockstep_types::WorkContext;

use super::documents::ListedDocuments;
use super::range::RangeTest;
use super::{Condition, Expression};
use crate::columns::rows::{LaneTest, RowBlock};
use crate::columns::{
    BATCH_SIZE, FieldView, PriceCondition, RunCodes, compact_ordinals, filter_bitmap,
};

pub(super) struct Node<'a> {
    pub expression: &'a Expression,
    /// The estimated fraction of documents that match, assuming independent conditions.
    pub selectivity: f64,
    pub operation: Operation<'a>,
}

pub(super) enum Operation<'a> {
    Leaf(Box<Leaf<'a>>),
    /// Its matches differ between searches, so nothing that is cached may depend on them.
    Price(Box<PriceCondition<'a>>),
    Range(Box<RangeTest<'a>>),
    Documents(ListedDocuments),
    Not(Box<Node<'a>>),
    /// Operands are in ascending order of selectivity. There is at least one.
    And(Vec<Node<'a>>),
    Or(Vec<Node<'a>>),
}

/// Matches the documents that have one of their run's `codes`.
pub(super) struct Leaf<'a> {
    pub field: FieldView<'a>,
    pub codes: RunCodes,
    /// `None` for a part of an element condition, and the first of two intervals that are one leaf.
    pub condition: Option<&'a Condition>,
    pub lane_test: OnceLock<Option<LaneTest>>,
    /// A leaf of a canceled request matches nothing.
    pub work: Option<&'a WorkContext>,
}

impl<'a> Operation<'a> {
    pub fn from_conjunction(operands: Vec<Node<'a>>) -> Self {
        let mut flattened = Vec::from_iter(operands.into_iter().flat_map(Node::into_conjuncts));
        flattened.sort_by(|left, right| left.selectivity.total_cmp(&right.selectivity));
        Self::And(flattened)
    }
}

impl Leaf<'_> {
    fn is_canceled(&self) -> bool {
        self.work.is_some_and(|work| work.check_cancellation().is_err())
    }

    fn get_lane_test(&self) -> Option<&LaneTest> {
        let create_test =
            || self.field.create_lane_test(&self.codes, self.condition?.is_interval());
        self.lane_test.get_or_init(create_test).as_ref()
    }

    fn retain_rows(&self, block: &RowBlock<'_>, mask: &mut [u64]) {
        let undecided = &mut [0; RowBlock::MASK_LENGTH][..mask.len()];
        match self.get_lane_test() {
            _ if self.is_canceled() => mask.fill(0),
            Some(test) => test.split_rows(block, mask, undecided),
            None => mask.swap_with_slice(undecided),
        }
        for (index, undecided) in undecided.chunks(BATCH_SIZE / 64).enumerate() {
            if undecided.iter().all(|&word| word == 0) {
                continue;
            }
            let (start, mut ordinals, mut length) = (index * BATCH_SIZE, [0; BATCH_SIZE], 0);
            visit_set_bits(undecided, |row| {
                ordinals[length] = block.ordinals[start + row];
                length += 1;
            });
            let results = self.field.test_batch(&self.codes, &ordinals[..length]);
            let mut results = results.iter();
            visit_set_bits(undecided, |row| {
                mask[(start + row) / 64] |= u64::from(results.next() == Some(&true)) << (row % 64)
            });
        }
    }
}

impl<'a> Node<'a> {
    pub fn new(expression: &'a Expression, operation: Operation<'a>) -> Self {
        let selectivity = match &operation {
            Operation::Leaf(leaf) => leaf.field.estimate_selectivity(&leaf.codes),
            Operation::Price(condition) => condition.estimate_selectivity(),
            Operation::Range(_) => RangeTest::SELECTIVITY,
            Operation::Documents(listed) => listed.selectivity,
            Operation::Not(operand) => 1.0 - operand.selectivity,
            Operation::And(operands) => operands.iter().map(|it| it.selectivity).product(),
            Operation::Or(operands) => {
                1.0 - operands.iter().map(|it| 1.0 - it.selectivity).product::<f64>()
            }
        };
        Self { expression, selectivity, operation }
    }

    pub fn into_conjuncts(self) -> Vec<Self> {
        match self.operation {
            Operation::And(operands) => operands,
            _ => vec![self],
        }
    }

    pub fn list_conjuncts(&self) -> &[Self] {
        match &self.operation {
            Operation::And(operands) => operands,
            _ => std::slice::from_ref(self),
        }
    }

    pub fn has_leaf(&self, predicate: &impl Fn(&Leaf<'a>) -> bool) -> bool {
        match &self.operation {
            Operation::Leaf(leaf) => predicate(leaf),
            Operation::Price(_) | Operation::Range(_) | Operation::Documents(_) => false,
            Operation::Not(operand) => operand.has_leaf(predicate),
            Operation::And(operands) | Operation::Or(operands) => {
                operands.iter().any(|operand| operand.has_leaf(predicate))
            }
        }
    }

    /// Whether the matches depend on the search's price lists.
    pub fn reads_prices(&self) -> bool {
        match &self.operation {
            Operation::Leaf(_) | Operation::Range(_) | Operation::Documents(_) => false,
            Operation::Price(_) => true,
            Operation::Not(operand) => operand.reads_prices(),
            Operation::And(operands) | Operation::Or(operands) => {
                operands.iter().any(Self::reads_prices)
            }
        }
    }

    /// Whether the row table decides nearly every document.
    pub fn has_lane_tests(&self) -> bool {
        !self.has_leaf(&|leaf| leaf.get_lane_test().is_none())
    }

    /// Returns the range that holds the code of every match, if `sort_path` is single-valued in `run`.
    pub fn get_code_bounds(&self, sort_path: &str, run: usize) -> Range<u32> {
        let get_bounds = |node: &Self| {
            let mut is_sort_path = true;
            node.expression.visit_paths(&mut |path| is_sort_path &= path == sort_path);
            match &node.operation {
                Operation::Leaf(leaf) if is_sort_path && leaf.condition.is_some() => {
                    leaf.codes[run].get_bounds()
                }
                _ => 0..u32::MAX,
            }
        };
        let bounds = self.list_conjuncts().iter().map(get_bounds);
        bounds.fold(0..u32::MAX, |left, right| left.start.max(right.start)..left.end.min(right.end))
    }

    /// Returns the matching documents of `universe`.
    pub fn select_documents(&self, universe: &Bitmap) -> Bitmap {
        match &self.operation {
            _ if universe.is_empty() => Bitmap::new(),
            Operation::Leaf(leaf) if leaf.is_canceled() => Bitmap::new(),
            Operation::Leaf(leaf) => leaf.field.select_documents(&leaf.codes, universe),
            Operation::Price(condition) => condition.select_documents(universe),
            Operation::Range(test) => filter_bitmap(universe, |batch| test.retain_matches(batch)),
            Operation::Documents(listed) => listed.ordinals.and(universe),
            Operation::Not(operand) => universe.andnot(&operand.select_documents(universe)),
            Operation::And(operands) => Self::select_conjunction(operands.iter(), universe),
            Operation::Or(operands) => {
                let mut documents = Bitmap::new();
                for operand in operands {
                    documents.or_inplace(&operand.select_documents(universe));
                }
                documents
            }
        }
    }

    /// Reads the postings of the operands for which that is cheap, and then tests the others in one
    /// pass, without a bitmap of their intermediate results.
    pub fn select_conjunction<'b>(
        operands: impl Iterator<Item = &'b Self>,
        universe: &Bitmap,
    ) -> Bitmap
    where
        Self: 'b,
    {
        let (mut documents, mut tested) = (Cow::Borrowed(universe), Vec::<&Self>::new());
        let (mut tested_selectivity, mut computed) = (1.0, Vec::new());
        for operand in operands {
            let selected = match &operand.operation {
                Operation::Leaf(leaf) if !documents.is_empty() && !leaf.is_canceled() => {
                    let test_count = documents.cardinality() as f64 * tested_selectivity;
                    leaf.field.select_from_postings(&leaf.codes, &documents, test_count as usize)
                }
                Operation::Price(_) | Operation::Range(_) => {
                    computed.push(operand);
                    continue;
                }
                _ => Some(operand.select_documents(&documents)),
            };
            match selected {
                Some(selected) => documents = Cow::Owned(selected),
                None => {
                    tested.push(operand);
                    tested_selectivity *= operand.selectivity;
                }
            }
        }
        for operand in computed {
            documents = Cow::Owned(operand.select_documents(&documents));
        }
        if tested.is_empty() {
            return documents.into_owned();
        }
        filter_bitmap(&documents, |batch| {
            tested
                .iter()
                .fold(batch.len(), |length, node| node.retain_matches(&mut batch[..length]))
        })
    }

    /// Moves the matching ordinals to the front, in their original order, and returns their count.
    pub fn retain_matches(&self, ordinals: &mut [u32]) -> usize {
        match &self.operation {
            Operation::Leaf(leaf) if leaf.is_canceled() => 0,
            Operation::Leaf(leaf) => leaf.field.retain_matches(&leaf.codes, ordinals),
            Operation::Price(condition) => condition.retain_matches(ordinals),
            Operation::Range(test) => test.retain_matches(ordinals),
            Operation::Documents(listed) => {
                compact_ordinals(ordinals, |it| listed.ordinals.contains(it))
            }
            Operation::Not(operand) => {
                retain_complement(ordinals, |batch| operand.retain_matches(batch))
            }
            Operation::And(operands) => operands.iter().fold(ordinals.len(), |length, operand| {
                operand.retain_matches(&mut ordinals[..length])
            }),
            Operation::Or(operands) => retain_complement(ordinals, |rejected| {
                operands.iter().fold(rejected.len(), |length, operand| {
                    retain_complement(&mut rejected[..length], |batch| {
                        operand.retain_matches(batch)
                    })
                })
            }),
        }
    }

    /// Clears the bits of the rows that do not match.
    pub fn retain_rows(&self, block: &RowBlock<'_>, mask: &mut [u64]) {
        let subtract = |mask: &mut [u64], other: &[u64]| {
            mask.iter_mut().zip(other).for_each(|(word, other)| *word &= !other)
        };
        let alternatives = match &self.operation {
            Operation::Leaf(leaf) => return leaf.retain_rows(block, mask),
            Operation::Price(condition) => return condition.retain_rows(block, mask),
            Operation::Range(test) => return test.retain_rows(block, mask),
            Operation::Documents(listed) => return listed.retain_rows(block, mask),
            Operation::And(operands) => {
                return operands.iter().for_each(|it| it.retain_rows(block, mask));
            }
            Operation::Not(operand) => std::slice::from_ref(&**operand),
            Operation::Or(operands) => operands,
        };
        let [rejected, accepted] = &mut [[0; RowBlock::MASK_LENGTH]; 2];
        let (rejected, accepted) = (&mut rejected[..mask.len()], &mut accepted[..mask.len()]);
        rejected.copy_from_slice(mask);
        for operand in alternatives {
            accepted.copy_from_slice(rejected);
            operand.retain_rows(block, accepted);
            subtract(rejected, accepted);
        }
        match self.operation {
            Operation::Not(_) => mask.copy_from_slice(rejected),
            _ => subtract(mask, rejected),
        }
    }
}

/// Retains the ordinals that the order-preserving function `retain` rejects.
fn retain_complement(ordinals: &mut [u32], retain: impl FnOnce(&mut [u32]) -> usize) -> usize {
    let mut accepted = ordinals.to_vec();
    let length = retain(&mut accepted);
    let mut accepted = accepted[..length].iter().peekable();
    compact_ordinals(ordinals, |ordinal| accepted.next_if_eq(&&ordinal).is_none())
}

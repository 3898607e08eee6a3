//! Evaluates a filter in one segment, either to a bitmap or as a test on batches of ordinals.

use std::borrow::Cow;
use std::ops::Range;

use croaring::Bitmap;

use super::Expression;
use crate::SegmentView;
use crate::columns::{
    AnchorDocuments, AnchorKey, BATCH_SIZE, CodeSet, FieldView, TopSelection, compact_ordinals,
    filter_bitmap,
};

/// Conditions are deferred only while they accept at least this fraction of the documents.
const MIN_DEFERRED_SELECTIVITY: f64 = 1.0 / 32.0;
/// With fewer remaining documents, testing all of them once is cheaper than deferring.
const MIN_DEFERRED_DOCUMENTS: u64 = 1024;

/// A step of a prefix evaluation extends the prefix by at least one part in this many.
const MIN_STEP_RATIO: u32 = 8;

/// The cost of finding and ranking one match by evaluating the filter, in postings traversed.
const EVALUATION_PROBES_PER_MATCH: usize = 16;

/// A partly evaluated filter. It matches the members of `documents` that `deferred` accepts.
pub struct SplitFilter<'a> {
    pub documents: Cow<'a, Bitmap>,
    pub deferred: Option<SegmentFilter<'a>>,
}

impl From<Bitmap> for SplitFilter<'_> {
    fn from(documents: Bitmap) -> Self {
        Self { documents: Cow::Owned(documents), deferred: None }
    }
}

/// A filter whose literals are resolved to the codes of one segment.
pub struct SegmentFilter<'a> {
    segment: &'a SegmentView,
    root: Node<'a>,
}

struct Node<'a> {
    /// The estimated fraction of documents that match, assuming independent conditions.
    selectivity: f64,
    operation: Operation<'a>,
}

enum Operation<'a> {
    Condition {
        path: &'a str,
        field: FieldView<'a>,
        codes: Vec<CodeSet>,
    },
    Not(Box<Node<'a>>),
    /// Operands are in ascending order of selectivity. There is at least one.
    And(Vec<Node<'a>>),
    Or(Vec<Node<'a>>),
}

impl<'a> SegmentFilter<'a> {
    pub(super) fn new(expression: &'a Expression, segment: &'a SegmentView) -> Self {
        Self { segment, root: Node::new(expression, segment) }
    }

    /// Returns the live matching documents.
    pub fn evaluate(&self) -> Bitmap {
        self.evaluate_range(0..self.segment.document_count())
    }

    /// Deletes are applied last, because a range intersects with a posting much faster than they do.
    fn evaluate_range(&self, ordinals: Range<u32>) -> Bitmap {
        let mut documents = self.select_documents(&Bitmap::from_range(ordinals));
        documents.and_inplace(self.segment.live());
        documents
    }

    /// Returns the matching documents of `universe`.
    pub fn select_documents(&self, universe: &Bitmap) -> Bitmap {
        self.root.select_documents(universe)
    }

    /// Evaluates the selective conditions and defers the others, such as `stock > 0`, whose cost
    /// would grow with the segment although a search visits only a few thousand documents.
    pub fn evaluate_selective(self) -> SplitFilter<'a> {
        let Self { segment, root } = self;
        let mut operands = match root.operation {
            Operation::And(operands) => operands,
            _ => vec![root],
        };
        let mut documents = Cow::Borrowed(segment.live());
        let mut selectivity = 1.0;
        let deferrable = operands.iter().rev().take_while(|operand| {
            selectivity *= operand.selectivity;
            selectivity >= MIN_DEFERRED_SELECTIVITY
        });
        let first_deferrable = operands.len() - deferrable.count();
        for index in 0..operands.len() {
            if index >= first_deferrable && documents.cardinality() >= MIN_DEFERRED_DOCUMENTS {
                let root = Node::from_conjunction(operands.split_off(index));
                return SplitFilter { documents, deferred: Some(Self { segment, root }) };
            }
            documents = Cow::Owned(operands[index].select_documents(&documents));
        }
        SplitFilter { documents, deferred: None }
    }

    /// Removes the ordinals that do not match, whether or not they are live.
    pub fn retain_matches(&self, ordinals: &mut Vec<u32>) {
        let length = self.root.retain_matches(ordinals);
        ordinals.truncate(length);
    }

    /// Returns large sets that probably make up most of `candidate_count` matches, for facet counts.
    pub fn find_anchors(&self, candidate_count: u64) -> Vec<(AnchorKey, AnchorDocuments<'a>)> {
        let mut node = &self.root;
        while let Operation::And(operands) = &node.operation {
            node = &operands[0];
        }
        match &node.operation {
            Operation::Condition { field, codes, .. }
                if candidate_count as f64
                    > node.selectivity * f64::from(self.segment.live_count()) / 2.0 =>
            {
                field.find_anchors(codes)
            }
            _ => Vec::new(),
        }
    }

    /// Returns the live matching documents up to some ordinal: at least the first `count`, or all.
    pub fn evaluate_prefix(&self, count: usize) -> Bitmap {
        let document_count = self.segment.document_count();
        let live_fraction = f64::from(self.segment.live_count()) / f64::from(document_count);
        let mut density = self.root.selectivity * live_fraction;
        let (mut documents, mut match_count, mut start) = (Bitmap::new(), 0, 0_u32);
        while match_count < count && start < document_count {
            // The margin is two standard deviations. The lower bound keeps the number of steps
            // logarithmic where matches are clustered.
            let missing_count = (count - match_count) as f64;
            let range_length = ((missing_count + 2.0 * missing_count.sqrt()) / density) as u32;
            let range_length = range_length.max(BATCH_SIZE as u32).max(start / MIN_STEP_RATIO);
            let end = start.saturating_add(range_length).min(document_count);
            let matches = self.evaluate_range(start..end);
            let step_count = matches.cardinality() as usize;
            density = (step_count as f64).max(missing_count / 4.0) / f64::from(end - start);
            documents = if match_count == 0 { matches } else { documents.or(&matches) };
            (start, match_count) = (end, match_count + step_count);
        }
        documents
    }

    /// Returns live matching documents that include the first ones in the order of `path`, without
    /// evaluating the filter on the whole segment. Returns `None` if that would be no faster.
    pub fn traverse_top(&self, path: &str, selection: &mut TopSelection<'a>) -> Option<Bitmap> {
        let field = FieldView::new(self.segment, path);
        let match_count = (self.root.selectivity * f64::from(self.segment.live_count())) as usize;
        let budget = match_count * EVALUATION_PROBES_PER_MATCH;
        if field.estimate_traversal(selection, match_count) > budget {
            return None;
        }
        let get_bounds = |run| self.root.get_code_bounds(path, run);
        field.traverse_top(selection, budget * 2, get_bounds, |batch| {
            let length = self.root.retain_matches(batch);
            compact_ordinals(&mut batch[..length], |ordinal| self.segment.live().contains(ordinal))
        })
    }
}

impl<'a> Node<'a> {
    fn new(expression: &'a Expression, segment: &'a SegmentView) -> Self {
        let bind_operands = |operands: &'a [Expression]| -> Vec<Self> {
            operands.iter().map(|operand| Self::new(operand, segment)).collect()
        };
        let (selectivity, operation) = match expression {
            Expression::Condition { path, condition } => {
                let field = FieldView::new(segment, path);
                let codes = field.resolve_codes(|column| condition.resolve_codes(column));
                let fraction =
                    field.estimate_matches(&codes) as f64 / f64::from(segment.document_count());
                (fraction.min(1.0), Operation::Condition { path, field, codes })
            }
            Expression::Not(operand) => {
                let operand = Self::new(operand, segment);
                (1.0 - operand.selectivity, Operation::Not(Box::new(operand)))
            }
            Expression::And(operands) => return Self::from_conjunction(bind_operands(operands)),
            Expression::Or(operands) => {
                let operands = bind_operands(operands);
                let rejected: f64 =
                    operands.iter().map(|operand| 1.0 - operand.selectivity).product();
                (1.0 - rejected, Operation::Or(operands))
            }
        };
        Self { selectivity, operation }
    }

    fn from_conjunction(operands: Vec<Self>) -> Self {
        let mut flattened = Vec::with_capacity(operands.len());
        for operand in operands {
            match operand.operation {
                Operation::And(nested) => flattened.extend(nested),
                _ => flattened.push(operand),
            }
        }
        flattened.sort_by(|left, right| left.selectivity.total_cmp(&right.selectivity));
        Self {
            selectivity: flattened.iter().map(|operand| operand.selectivity).product(),
            operation: Operation::And(flattened),
        }
    }

    /// Returns the range that holds the code of every match, if `sort_path` is single-valued in `run`.
    fn get_code_bounds(&self, sort_path: &str, run: usize) -> Range<u32> {
        match &self.operation {
            Operation::Condition { path, codes, .. } if *path == sort_path => {
                let ranges = codes[run].ranges();
                ranges
                    .first()
                    .zip(ranges.last())
                    .map_or(0..0, |(first, last)| first.start..last.end)
            }
            Operation::And(operands) => operands.iter().fold(0..u32::MAX, |bounds, operand| {
                let other = operand.get_code_bounds(sort_path, run);
                bounds.start.max(other.start)..bounds.end.min(other.end)
            }),
            _ => 0..u32::MAX,
        }
    }

    /// Returns the matching documents of `universe`.
    fn select_documents(&self, universe: &Bitmap) -> Bitmap {
        if universe.is_empty() {
            return Bitmap::new();
        }
        match &self.operation {
            Operation::Condition { field, codes, .. } => field.select_documents(codes, universe),
            Operation::Not(operand) => universe.andnot(&operand.select_documents(universe)),
            Operation::And(operands) => Self::select_conjunction(operands, universe),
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
    fn select_conjunction(operands: &[Self], universe: &Bitmap) -> Bitmap {
        let (mut documents, mut tested) = (Cow::Borrowed(universe), Vec::<&Self>::new());
        for operand in operands {
            let tested_selectivity: f64 = tested.iter().map(|node| node.selectivity).product();
            let selected = match &operand.operation {
                Operation::Condition { field, codes, .. } if !documents.is_empty() => {
                    let test_count = documents.cardinality() as f64 * tested_selectivity;
                    field.select_from_postings(codes, &documents, test_count as usize)
                }
                _ => Some(operand.select_documents(&documents)),
            };
            match selected {
                Some(selected) => documents = Cow::Owned(selected),
                None => tested.push(operand),
            }
        }
        if tested.is_empty() {
            return documents.into_owned();
        }
        filter_bitmap(&documents, |batch| Self::retain_conjunction(tested.iter().copied(), batch))
    }

    fn retain_conjunction<'b>(
        operands: impl Iterator<Item = &'b Self>,
        ordinals: &mut [u32],
    ) -> usize
    where
        Self: 'b,
    {
        operands
            .fold(ordinals.len(), |length, operand| operand.retain_matches(&mut ordinals[..length]))
    }

    /// Moves the matching ordinals to the front, in their original order, and returns their count.
    fn retain_matches(&self, ordinals: &mut [u32]) -> usize {
        match &self.operation {
            Operation::Condition { field, codes, .. } => field.retain_matches(codes, ordinals),
            Operation::Not(operand) => {
                retain_complement(ordinals, |batch| operand.retain_matches(batch))
            }
            Operation::And(operands) => Self::retain_conjunction(operands.iter(), ordinals),
            Operation::Or(operands) => retain_complement(ordinals, |rejected| {
                operands.iter().fold(rejected.len(), |length, operand| {
                    retain_complement(&mut rejected[..length], |batch| {
                        operand.retain_matches(batch)
                    })
                })
            }),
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

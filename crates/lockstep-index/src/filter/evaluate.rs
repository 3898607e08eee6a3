//! Evaluates a filter in one segment, either to a bitmap or as a test on batches of ordinals.

use std::borrow::Cow;
use std::ops::Range;
use std::sync::OnceLock;

use croaring::Bitmap;
use lockstep_codec::stored_bitmap::StoredBitmap;

use super::Expression;
use super::bind::Binder;
use super::node::{Node, Operation};
use crate::SegmentView;
use crate::columns::rows::{LaneSet, RowBlock, RowSet};
use crate::columns::{Anchor, BATCH_SIZE, FieldView, TopSelection, compact_ordinals};
use lockstep_types::WorkContext;

/// Conditions are deferred only while they accept at least this fraction of the documents.
const MIN_DEFERRED_SELECTIVITY: f64 = 1.0 / 32.0;
/// With fewer remaining documents, testing all of them once is cheaper than deferring.
const MIN_DEFERRED_DOCUMENTS: u64 = 1024;

/// A step of a prefix evaluation extends the prefix by at least one part in this many.
const MIN_STEP_RATIO: u32 = 8;

/// The cost of finding and ranking one match by evaluating the filter, in postings traversed.
const EVALUATION_PROBES_PER_MATCH: usize = 16;

/// The documents that the selective conditions of a filter accept.
pub enum Selection<'a> {
    /// They are live.
    Bitmap(Cow<'a, Bitmap>),
    /// These two are the posting of one value, and include deleted documents.
    Ordinals(Vec<u32>),
    Posting(StoredBitmap<'a>),
}

/// A partly evaluated filter. It matches the live members of `documents` that `deferred` accepts.
pub struct SplitFilter<'a> {
    pub documents: Selection<'a>,
    pub deferred: Option<SegmentFilter<'a>>,
}

impl<'a> From<&'a Bitmap> for SplitFilter<'a> {
    fn from(documents: &'a Bitmap) -> Self {
        Self { documents: Selection::Bitmap(Cow::Borrowed(documents)), deferred: None }
    }
}

/// A filter whose literals are resolved to the codes of one segment.
pub struct SegmentFilter<'a> {
    segment: &'a SegmentView,
    pub(super) root: Node<'a>,
    work: Option<&'a WorkContext>,
    /// Present if testing ordinals is faster on their rows.
    lanes: OnceLock<Option<LaneSet>>,
}

impl<'a> SegmentFilter<'a> {
    pub(super) fn new(
        expression: &'a Expression,
        segment: &'a SegmentView,
        work: Option<&'a WorkContext>,
    ) -> Self {
        let root = Binder::new(segment, work).bind_expression(expression);
        Self { segment, root, work, lanes: OnceLock::new() }
    }

    pub(super) fn is_canceled(&self) -> bool {
        self.work.is_some_and(|work| work.check_cancellation().is_err())
    }

    /// The estimated fraction of documents that match.
    pub fn get_selectivity(&self) -> f64 {
        self.root.selectivity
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
        let Self { segment, root, work, .. } = self;
        let (expression, mut operands) = (root.expression, root.into_conjuncts());
        let split_filter = |documents, deferred: Vec<Node<'a>>| {
            let root =
                (!deferred.is_empty()).then(|| Node::new(expression, Operation::And(deferred)));
            SplitFilter {
                documents,
                deferred: root.map(|root| Self { segment, root, work, lanes: OnceLock::new() }),
            }
        };
        // A posting is read in place, and only as far as the search gets.
        if let Operation::Leaf(leaf) = &operands[0].operation
            && let Some((column, codes)) = leaf.field.split_postings(&leaf.codes)
            && let [code] = codes[..]
        {
            let documents = column
                .open_posting(code)
                .map_or_else(|| Selection::Ordinals(column.list_posting(code)), Selection::Posting);
            return split_filter(documents, operands.split_off(1));
        }
        let mut documents = Cow::Borrowed(segment.live());
        let mut selectivity = 1.0;
        let deferrable = operands.iter().rev().take_while(|operand| {
            selectivity *= operand.selectivity;
            selectivity >= MIN_DEFERRED_SELECTIVITY
        });
        let first_deferrable = operands.len() - deferrable.count();
        for index in 0..operands.len() {
            if index >= first_deferrable && documents.cardinality() >= MIN_DEFERRED_DOCUMENTS {
                return split_filter(Selection::Bitmap(documents), operands.split_off(index));
            }
            documents = Cow::Owned(operands[index].select_documents(&documents));
        }
        split_filter(Selection::Bitmap(documents), Vec::new())
    }

    /// Removes the ordinals that do not match, whether or not they are live.
    pub fn retain_matches(&self, ordinals: &mut Vec<u32>) {
        let lanes = self.lanes.get_or_init(|| {
            // A row replaces the probes of several forward arrays, or of one and its overlay.
            let is_cheap = matches!(&self.root.list_conjuncts(), [Node { operation: Operation::Leaf(leaf), .. }] if !leaf.field.has_layers());
            (!is_cheap && self.root.has_lane_tests()).then(|| self.list_lanes(LaneSet::default()))
        });
        if let Some(lanes) = *lanes {
            let retain = |block: &RowBlock, mask: &mut [u64]| self.root.retain_rows(block, mask);
            let lanes = (lanes, LaneSet::default());
            *ordinals =
                RowSet::gather_matches(self.segment, ordinals, lanes, retain).into_ordinals();
        } else {
            let length = self.root.retain_matches(ordinals);
            ordinals.truncate(length);
        }
    }

    /// Adds the lanes that the conditions read to `lanes`.
    pub(super) fn list_lanes(&self, mut lanes: LaneSet) -> LaneSet {
        self.root.expression.visit_paths(&mut |path| lanes.add_priced_path(self.segment, path));
        lanes
    }

    /// Returns large sets that probably make up most of `candidate_count` matches, for facet counts.
    pub(super) fn find_anchors(&self, candidate_count: u64) -> Vec<Anchor> {
        let Node { selectivity, operation, .. } = &self.root.list_conjuncts()[0];
        let is_most =
            candidate_count as f64 > selectivity * f64::from(self.segment.live_count()) / 2.0;
        match operation {
            Operation::Leaf(leaf) if is_most && leaf.condition.is_some() => {
                leaf.field.find_anchors(&leaf.codes)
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
        // No code bounds an effective price, so a traversal would test all below the condition.
        if field.estimate_traversal(selection, match_count) > budget || self.root.reads_prices() {
            return None;
        }
        let get_bounds = |run| self.root.get_code_bounds(path, run);
        field.traverse_top(selection, budget * 2, get_bounds, |batch| {
            let length = self.root.retain_matches(batch);
            compact_ordinals(&mut batch[..length], |ordinal| self.segment.live().contains(ordinal))
        })
    }
}

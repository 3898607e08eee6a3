//! Finds all matches of a search in one segment.
//!
//! The text and the most selective conditions are the *drivers*: their intersection is the set of
//! rows to read, and searches that share them share those rows. The other conditions test the rows.
//! Where the rows would be a large part of the segment, bitmaps evaluate the whole filter instead.

use std::sync::Arc;

use croaring::Bitmap;

use super::node::{Node, Operation};
use super::{Condition, Expression, SegmentFilter};
use crate::SegmentView;
use crate::columns::rows::{CachedRows, RowMatches};
use crate::columns::{Anchor, CacheKey, MatchOutputs, MatchSet};
use crate::text::TermDocuments;

/// Rows are read for at most this fraction of a segment, or for at most this many documents.
const MAX_ROW_FRACTION: f64 = 0.25;
const MAX_ROW_COUNT_OF_SMALL_SEGMENT: f64 = 2048.0;
/// A condition without a lane is a driver up to this selectivity.
const MAX_DRIVER_SELECTIVITY: f64 = 0.25;
/// A condition with a lane is a driver if it has this many times fewer documents than there would
/// be rows without it. Equalities are tried first, because lists and ranges rarely repeat.
const FIRST_DRIVER_RATIO: f64 = 4.0;
const DRIVER_RATIO: f64 = 16.0;
/// The rows of one equality with this many documents are cached at its first use.
const MIN_POPULAR_ROW_COUNT: f64 = 16_384.0;
/// Gathering a row costs as much as intersecting this many postings.
const POSTINGS_PER_GATHERED_ROW: f64 = 6.0;
/// Drivers with fewer documents in all are not worth a cache entry.
const MIN_CACHED_POSTING_COUNT: f64 = 256.0;

/// Returns the live documents of `segment` that are in `text` and match `filter`. `outputs` affect
/// only the speed.
pub fn select_matches<'a>(
    segment: &'a SegmentView,
    filter: Option<&SegmentFilter<'_>>,
    text: Option<&Arc<TermDocuments>>,
    outputs: &MatchOutputs<'_>,
) -> MatchSet<'a> {
    let output_words = outputs.list_words(segment);
    let text_anchor =
        text.map(|text| Anchor::from_term(text.base.as_ref().unwrap_or(text).clone()));
    let Some(filter) = filter else {
        if let Some(text) = text.filter(|text| text.base.is_some()) {
            let documents = text.documents.andnot(segment.get_deleted());
            return MatchSet::from_documents(segment, documents, outputs)
                .with_anchors(Vec::from_iter(text_anchor));
        }
        let anchor = text_anchor.unwrap_or_else(|| Anchor::from_all_documents(segment));
        return MatchSet::from_anchor(segment, anchor, output_words);
    };
    let mut plan = RowPlan::new(segment, &filter.root, text.map(|text| &**text));
    // Entries of the cache have the words of all conditions, so that more searches can share them.
    let words = filter.list_words(output_words);
    let max_row_count =
        (plan.document_count * MAX_ROW_FRACTION).max(MAX_ROW_COUNT_OF_SMALL_SEGMENT);
    if words.is_empty() || plan.row_count > max_row_count {
        let documents = match text {
            Some(text) => filter.select_documents(&text.documents).andnot(segment.get_deleted()),
            None => filter.evaluate(),
        };
        let anchors =
            text_anchor.map_or_else(|| filter.find_anchors(documents.cardinality()), |it| vec![it]);
        return MatchSet::from_documents(segment, documents, outputs).with_anchors(anchors);
    }
    let list_ordinals = || Some(plan.list_ordinals()).filter(|_| !filter.is_canceled());
    let cached = (plan.posting_count >= MIN_CACHED_POSTING_COUNT).then(|| {
        CachedRows::find(segment, (plan.compute_key(), plan.is_popular()), words, list_ordinals)
    });
    let source = cached.flatten().unwrap_or_else(|| {
        plan.add_drivers(|plan, node| {
            !is_range(node)
                && node.selectivity <= MAX_DRIVER_SELECTIVITY
                && plan.count_postings(node) < plan.row_count * POSTINGS_PER_GATHERED_ROW
        });
        Arc::new(CachedRows::new(segment, plan.list_ordinals(), words))
    });
    // Lanes come first, because they are much cheaper to test.
    plan.tests.sort_by_key(|node| !node.has_lane_tests());
    let rows = RowMatches::new(segment, source, outputs, |block, mask| {
        plan.tests.iter().for_each(|node| node.retain_rows(block, mask))
    });
    MatchSet::from_rows(segment, rows)
}

/// The conjuncts of a filter, divided into drivers and tests.
struct RowPlan<'p, 'f> {
    segment: &'p SegmentView,
    text: Option<&'p TermDocuments>,
    drivers: Vec<&'p Node<'f>>,
    tests: Vec<&'p Node<'f>>,
    document_count: f64,
    /// The expected size of the intersection of the text and the drivers, and the sum of their sizes.
    row_count: f64,
    posting_count: f64,
}

fn is_range(node: &Node) -> bool {
    node.has_leaf(&|leaf| matches!(leaf.condition, Some(Condition::Range(..))))
}

fn is_equality(node: &Node) -> bool {
    matches!(node.expression, Expression::Condition { condition: Condition::In(values), .. } if values.len() == 1)
}

impl<'p, 'f> RowPlan<'p, 'f> {
    fn new(segment: &'p SegmentView, root: &'p Node<'f>, text: Option<&'p TermDocuments>) -> Self {
        let document_count = f64::from(segment.document_count());
        let text_count = text.map(|text| text.documents.cardinality() as f64);
        let mut plan = Self {
            segment,
            text,
            drivers: Vec::new(),
            tests: root.list_conjuncts().iter().collect(),
            document_count,
            row_count: text_count.unwrap_or(document_count),
            posting_count: text_count.unwrap_or(0.0),
        };
        // An update of a driver's field invalidates the cached rows, so one such driver is enough.
        plan.add_drivers(|plan, node| {
            let is_stable = || !is_range(node) && !node.has_leaf(&|leaf| leaf.field.has_layers());
            node.selectivity <= MAX_DRIVER_SELECTIVITY
                && !node.has_lane_tests()
                && (plan.drivers.is_empty()
                    || plan.count_postings(node) < plan.row_count
                    || is_stable())
        });
        plan.add_drivers(|plan, node| {
            let ratio = if plan.drivers.is_empty() && text.is_none() {
                FIRST_DRIVER_RATIO
            } else {
                DRIVER_RATIO
            };
            is_equality(node) && plan.count_postings(node) * ratio <= plan.row_count
        });
        plan.add_drivers(|plan, node| plan.count_postings(node) * DRIVER_RATIO <= plan.row_count);
        plan
    }

    fn is_popular(&self) -> bool {
        self.text.is_none()
            && self.row_count >= MIN_POPULAR_ROW_COUNT
            && matches!(self.drivers[..], [node] if is_equality(node))
    }

    fn count_postings(&self, node: &Node) -> f64 {
        node.selectivity * self.document_count
    }

    /// Turns the tests that satisfy `is_driver` into drivers, the most selective first.
    fn add_drivers(&mut self, is_driver: impl Fn(&Self, &Node<'f>) -> bool) {
        for node in std::mem::take(&mut self.tests) {
            if is_driver(self, node) {
                self.posting_count += self.count_postings(node);
                self.row_count *= node.selectivity;
                self.drivers.push(node);
            } else {
                self.tests.push(node);
            }
        }
    }

    /// Identifies the result of [`Self::list_ordinals`] among all versions of the segment.
    fn compute_key(&self) -> CacheKey {
        let (expressions, mut stamps) =
            (self.drivers.iter().map(|node| node.expression), Vec::new());
        for expression in expressions.clone() {
            expression.visit_paths(&mut |path| stamps.push(self.segment.overlay().get_stamp(path)));
        }
        CacheKey::new((self.text.map(|text| text.key), Vec::from_iter(expressions), stamps))
    }

    /// Returns the intersection of the text and the drivers, deleted documents included.
    fn list_ordinals(&self) -> Vec<u32> {
        if let (None, [Node { operation: Operation::Leaf(leaf), .. }]) =
            (self.text, &self.drivers[..])
            && let Some(ordinals) = leaf.field.list_documents(&leaf.codes)
        {
            return ordinals;
        }
        let drivers = self.drivers.iter().copied();
        let documents = match self.text {
            Some(text) if self.drivers.is_empty() => return text.documents.to_vec(),
            Some(text) => Node::select_conjunction(drivers, &text.documents),
            None => Node::select_conjunction(
                drivers,
                &Bitmap::from_range(0..self.segment.document_count()),
            ),
        };
        documents.to_vec()
    }
}

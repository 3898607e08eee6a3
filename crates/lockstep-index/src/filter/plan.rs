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
use crate::columns::rows::{CachedRows, LaneSet, RowBlock, RowMatches};
use crate::columns::{Anchor, CacheKey, Column, MatchOutputs, MatchSet, RequestRows};
use crate::text::TermDocuments;

/// Rows are read for at most this fraction of a segment, or for at most this many documents.
const MAX_ROW_FRACTION: f64 = 0.25;
const MAX_ROW_COUNT_OF_SMALL_SEGMENT: f64 = 2048.0;
/// A condition is a driver up to this selectivity.
const MAX_DRIVER_SELECTIVITY: f64 = 0.25;
/// A further condition is a driver if it has this many times fewer documents than there would be
/// rows without it.
const DRIVER_RATIO: f64 = 16.0;
/// Cached rows are preferred to those of an equality with this many times fewer documents.
const CACHED_DRIVER_RATIO: f64 = 8.0;
/// Gathering a row costs as much as intersecting this many postings.
const POSTINGS_PER_GATHERED_ROW: f64 = 6.0;
/// A denser posting is a bitset, which costs as much to intersect as this fraction of documents.
const MAX_POSTING_FRACTION: f64 = 1.0 / 16.0;
/// Drivers with fewer documents in all are not worth a cache entry.
const MIN_CACHED_POSTING_COUNT: f64 = 256.0;

/// Returns the live documents of `segment` that are in `text` and match `filter`. `outputs` and
/// `request_rows` affect only the speed.
pub fn select_matches<'a>(
    segment: &'a SegmentView,
    filter: Option<&SegmentFilter<'_>>,
    text: Option<&Arc<TermDocuments>>,
    outputs: &MatchOutputs<'_>,
    request_rows: Option<&RequestRows<'a>>,
) -> MatchSet<'a> {
    let text_anchor =
        text.map(|text| Anchor::from_term(text.base.as_ref().unwrap_or(text).clone()));
    let Some(filter) = filter else {
        if let Some(text) = text.filter(|text| text.base.is_some()) {
            let documents = text.documents.andnot(segment.get_deleted());
            return MatchSet::from_documents(segment, documents)
                .with_anchors(Vec::from_iter(text_anchor));
        }
        let anchor = text_anchor.unwrap_or_else(|| Anchor::from_all_documents(segment));
        return MatchSet::from_anchor(segment, anchor);
    };
    let plan = RowPlan::new(segment, &filter.root, text.map(|text| &**text));
    let output_lanes = outputs.list_lanes(segment);
    let lanes = output_lanes.unite_with(list_lanes(segment, &plan.tests));
    let max_row_count =
        (plan.document_count * MAX_ROW_FRACTION).max(MAX_ROW_COUNT_OF_SMALL_SEGMENT);
    if filter.list_lanes(lanes).is_empty() || plan.row_count > max_row_count {
        let documents = match text {
            Some(text) => filter.select_documents(&text.documents).andnot(segment.get_deleted()),
            None => filter.evaluate(),
        };
        let anchors =
            text_anchor.map_or_else(|| filter.find_anchors(documents.cardinality()), |it| vec![it]);
        return MatchSet::from_documents(segment, documents).with_anchors(anchors);
    }
    let mut rows = RowMatches::default();
    for source in plan.list_sources() {
        let list_ordinals = || Some(plan.list_ordinals(source)).filter(|_| !filter.is_canceled());
        let cached = plan.compute_key(source).and_then(|key| match request_rows {
            Some(request_rows) => request_rows.find_rows(segment, key, lanes, list_ordinals),
            None => CachedRows::find(segment, key, lanes, list_ordinals),
        });
        if let Some(cached) = cached {
            rows.add_cached(&cached, |block, mask| retain_rows(&plan.tests, block, mask));
            continue;
        }
        let (mut ordinals, mut tests) = (plan.list_ordinals(source), plan.tests.clone());
        tests.retain(|node| !plan.narrow_ordinals(node, &mut ordinals));
        let lanes = (list_lanes(segment, &tests), output_lanes);
        rows.add_documents(segment, &ordinals, lanes, |block, mask| {
            retain_rows(&tests, block, mask)
        });
    }
    MatchSet::from_rows(segment, rows)
}

fn list_lanes(segment: &SegmentView, tests: &[&Node]) -> LaneSet {
    let mut lanes = LaneSet::default();
    for node in tests {
        node.expression.visit_paths(&mut |path| lanes.add_path(segment, path));
    }
    lanes
}

fn retain_rows(tests: &[&Node], block: &RowBlock<'_>, mask: &mut [u64]) {
    tests.iter().for_each(|node| node.retain_rows(block, mask));
}

/// A part of the documents of the drivers. It is the unit of caching.
#[derive(Clone, Copy)]
enum RowSource<'p> {
    /// One value of the only driver, which lists of values share.
    Posting(&'p Column<'p>, u32),
    Intersection,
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

/// See `FieldView::split_postings`. The postings of a range rarely repeat.
fn split_postings<'p>(node: &'p Node) -> Option<(&'p Column<'p>, Vec<u32>)> {
    let Operation::Leaf(leaf) = &node.operation else { return None };
    leaf.field.split_postings(&leaf.codes).filter(|_| !is_range(node))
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
        if text.is_none() && plan.drivers.is_empty() {
            plan.choose_first_driver();
        }
        if !matches!(plan.list_sources()[..], [RowSource::Posting(..), ..]) {
            plan.add_drivers(|plan, node| {
                plan.count_postings(node) * DRIVER_RATIO <= plan.row_count
            });
        }
        // Lanes come first, because they are much cheaper to test.
        plan.tests.sort_by_key(|node| !node.has_lane_tests());
        plan
    }

    /// Chooses the condition with the fewest rows to gather, among those that repeat.
    fn choose_first_driver(&mut self) {
        let candidates = Vec::from_iter(self.tests.iter().copied().filter(|node| {
            node.selectivity <= MAX_DRIVER_SELECTIVITY
                && (is_equality(node) || split_postings(node).is_some())
        }));
        let is_cached = |node: &Node| {
            split_postings(node).is_some_and(|(column, codes)| {
                let mut keys = codes.into_iter().map(|code| column.compute_posting_key(code));
                keys.all(|key| CachedRows::is_cached(self.segment, key))
            })
        };
        let get_cost = |node: &Node| match candidates.len() > 1 && is_cached(node) {
            true => node.selectivity / CACHED_DRIVER_RATIO,
            false => node.selectivity,
        };
        let costs = candidates.iter().map(|&node| (get_cost(node), node));
        if let Some((_, driver)) = costs.min_by(|left, right| left.0.total_cmp(&right.0)) {
            self.add_drivers(|_, node| std::ptr::eq(node, driver));
        }
    }

    fn list_sources(&self) -> Vec<RowSource<'p>> {
        if let (None, [driver]) = (self.text, &self.drivers[..])
            && let Some((column, codes)) = split_postings(driver)
        {
            return codes.into_iter().map(|code| RowSource::Posting(column, code)).collect();
        }
        vec![RowSource::Intersection]
    }

    /// Applies `node` to the ascending `ordinals` and returns `true`, if reading its postings costs
    /// less than gathering the rows that it rejects.
    fn narrow_ordinals(&self, node: &Node, ordinals: &mut Vec<u32>) -> bool {
        let Operation::Leaf(leaf) = &node.operation else { return false };
        let cost = self.document_count * node.selectivity.min(MAX_POSTING_FRACTION);
        let rejected_count = ordinals.len() as f64 * (1.0 - node.selectivity);
        cost < rejected_count * POSTINGS_PER_GATHERED_ROW
            && split_postings(node).is_some()
            && leaf.field.retain_in_postings(&leaf.codes, ordinals)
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

    /// Identifies the result of [`Self::list_ordinals`] among all versions of the segment. Returns
    /// `None` if it is too small to cache.
    fn compute_key(&self, source: RowSource) -> Option<CacheKey> {
        if let RowSource::Posting(column, code) = source {
            let is_large = column.count_postings(code..code + 1) as f64 >= MIN_CACHED_POSTING_COUNT;
            return is_large.then(|| column.compute_posting_key(code));
        } else if self.posting_count < MIN_CACHED_POSTING_COUNT {
            return None;
        }
        let (expressions, mut stamps) =
            (self.drivers.iter().map(|node| node.expression), Vec::new());
        for expression in expressions.clone() {
            expression.visit_paths(&mut |path| stamps.push(self.segment.overlay().get_stamp(path)));
        }
        Some(CacheKey::new((self.text.map(|text| text.key), Vec::from_iter(expressions), stamps)))
    }

    /// Returns the intersection of the text and the drivers, deleted documents included.
    fn list_ordinals(&self, source: RowSource) -> Vec<u32> {
        if let RowSource::Posting(column, code) = source {
            return column.list_posting(code);
        } else if let (None, [Node { operation: Operation::Leaf(leaf), .. }]) =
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

//! Finds all matches of a search in one segment.
//!
//! The text and the most selective conditions are the *drivers*: their intersection is the set of
//! rows to read, and searches that share them share those rows. The other conditions test the rows.
//! Where the rows would be a large part of the segment, bitmaps evaluate the whole filter instead, unless
//! the rows of one condition's values are cached.

use std::rc::Rc;

use croaring::Bitmap;

use super::node::{Node, Operation};
use super::{Condition, Expression, SegmentFilter};
use crate::SegmentView;
use crate::columns::rows::{CachedRows, LaneSet, RowBlock, RowMatches};
use crate::columns::{Anchor, CacheKey, Column, MatchOutputs, MatchSet, RequestRows, TextMatches};

/// Rows are read for at most this fraction of a segment, or for at most this many documents.
const MAX_ROW_FRACTION: f64 = 0.25;
const MAX_ROW_COUNT_OF_SMALL_SEGMENT: f64 = 2048.0;
/// A condition is a driver up to this selectivity.
const MAX_DRIVER_SELECTIVITY: f64 = 0.25;
/// The text is tested on the documents of the drivers, without an estimate of its matches, if they
/// are at most this fraction of the segment.
const MAX_TESTED_FRACTION: f64 = 1.0 / 24.0;
/// A range with more than one in this many documents is counted from range tables.
const RANGE_TABLE_RATIO: f64 = 128.0;
/// A further condition is a driver if it has this many times fewer documents than there would be
/// rows without it.
const DRIVER_RATIO: f64 = 16.0;
/// Cached rows are preferred to those of an equality with this many times fewer documents.
const CACHED_DRIVER_RATIO: f64 = 8.0;
/// Without a selective equality, cached rows drive up to this selectivity, and up to this many times the
/// documents of the most selective condition.
const MAX_DENSE_DRIVER_SELECTIVITY: f64 = 0.75;
const DENSE_DRIVER_RATIO: f64 = 24.0;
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
    text: Option<&Rc<dyn TextMatches + 'a>>,
    outputs: &MatchOutputs<'_>,
    request_rows: Option<&RequestRows<'a>>,
) -> MatchSet<'a> {
    let conjuncts = filter.map_or(&[][..], |filter| filter.root.list_conjuncts());
    let plan = RowPlan::new(segment, conjuncts, text.map(|text| &**text), outputs);
    let output_lanes = outputs.list_lanes(segment);
    let max_row_count =
        (plan.document_count * MAX_ROW_FRACTION).max(MAX_ROW_COUNT_OF_SMALL_SEGMENT);
    // No range table counts effective prices, and rows test them faster than bitmaps do.
    let is_dense = plan.row_count > max_row_count && !plan.has_dense_driver && !plan.scans_prices();
    if let ([node], None, true) =
        (conjuncts, text, plan.row_count * RANGE_TABLE_RATIO > plan.document_count)
        && let Operation::Leaf(leaf) = &node.operation
        && leaf.condition.is_some_and(Condition::is_interval)
        && let Some(path) = node.expression.find_first_path()
        && let Some(matches) = MatchSet::from_interval(segment, (path, &leaf.codes), outputs)
    {
        return matches;
    }
    let matches = match (filter, text) {
        (None, None) => MatchSet::from_anchor(segment, Anchor::from_all_documents(segment)),
        (None, Some(text))
            if is_dense || text.get_base().is_some() && !plan.sorts_cached_rows(outputs) =>
        {
            return MatchSet::from_text(segment, text, outputs);
        }
        (Some(filter), text)
            if is_dense || filter.list_lanes(output_lanes).is_empty() && text.is_none() =>
        {
            let text = text.map(|text| text.find_documents(segment));
            let documents = match &text {
                Some((text, _)) => filter.select_documents(text).andnot(segment.get_deleted()),
                None => filter.evaluate(),
            };
            let anchors = match text {
                Some((_, anchor)) => Vec::from_iter(anchor),
                None => filter.find_anchors(documents.cardinality()),
            };
            MatchSet::from_documents(segment, documents).with_anchors(anchors)
        }
        _ => {
            let is_canceled = || filter.is_some_and(SegmentFilter::is_canceled);
            MatchSet::from_rows(
                segment,
                select_rows(segment, &plan, output_lanes, (request_rows, is_canceled)),
            )
        }
    };
    matches.prepare_facets(outputs)
}

fn select_rows<'a>(
    segment: &'a SegmentView,
    plan: &RowPlan<'_, '_>,
    output_lanes: LaneSet,
    (request_rows, is_canceled): (Option<&RequestRows<'a>>, impl Fn() -> bool),
) -> RowMatches {
    let lanes = output_lanes.unite_with(list_lanes(segment, &plan.tests));
    let mut rows = RowMatches::default();
    for source in plan.list_sources() {
        let list_ordinals = || Some(plan.list_ordinals(source)).filter(|_| !is_canceled());
        let cached = plan.compute_key(source).and_then(|(key, can_repeat)| {
            let find_cached =
                || can_repeat.then(|| CachedRows::find(segment, key, lanes, list_ordinals))?;
            let Some(request_rows) = request_rows else { return find_cached() };
            request_rows.find_rows(segment, key, lanes, || {
                find_cached()
                    .or_else(|| Some(CachedRows::new(segment, list_ordinals()?, lanes).into()))
            })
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
    rows
}

fn list_lanes(segment: &SegmentView, tests: &[&Node]) -> LaneSet {
    let mut lanes = LaneSet::default();
    for node in tests {
        node.expression.visit_paths(&mut |path| lanes.add_priced_path(segment, path));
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
    text: Option<&'p dyn TextMatches>,
    /// Absent if the drivers are so selective that only their documents are tested for the text.
    text_count: Option<f64>,
    drivers: Vec<&'p Node<'f>>,
    tests: Vec<&'p Node<'f>>,
    document_count: f64,
    /// The expected size of the intersection of the text and the drivers.
    row_count: f64,
    /// See [`Self::choose_dense_driver`].
    has_dense_driver: bool,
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
    fn new(
        segment: &'p SegmentView,
        conjuncts: &'p [Node<'f>],
        text: Option<&'p dyn TextMatches>,
        outputs: &MatchOutputs<'_>,
    ) -> Self {
        let document_count = f64::from(segment.document_count());
        let mut plan = Self {
            segment,
            text,
            text_count: None,
            drivers: Vec::new(),
            tests: conjuncts.iter().collect(),
            document_count,
            row_count: document_count,
            has_dense_driver: false,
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
        if let Some(text) = text.filter(|_| plan.row_count > document_count * MAX_TESTED_FRACTION) {
            plan.row_count *=
                *plan.text_count.insert(text.estimate_count() as f64) / document_count;
        } else if plan.drivers.is_empty() {
            plan.choose_first_driver();
        }
        if plan.drivers.is_empty() && text.is_none() {
            plan.choose_dense_driver(outputs);
        }
        let has_posting = matches!(plan.list_sources()[..], [RowSource::Posting(..), ..]);
        if !has_posting && text.is_some() == plan.text_count.is_some() {
            plan.add_drivers(|plan, node| {
                plan.count_postings(node) * DRIVER_RATIO <= plan.row_count
            });
        }
        // Lanes come first, because they are much cheaper to test.
        plan.tests.sort_by_key(|node| (!node.has_lane_tests(), node.reads_prices()));
        plan
    }

    /// Whether the rows of all documents are tested for an effective price.
    fn scans_prices(&self) -> bool {
        let prefers_scan =
            |node: &&Node| matches!(&node.operation, Operation::Price(it) if it.prefers_scan());
        self.text.is_none() && self.drivers.is_empty() && self.tests.iter().any(prefers_scan)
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

    /// Chooses an unselective list of values, if the cache has or admits their rows and those decide
    /// the other conditions and the facets. Gathering such rows for one search is slower than bitmaps.
    fn choose_dense_driver(&mut self, outputs: &MatchOutputs<'_>) {
        let [first, _, ..] = self.tests[..] else { return };
        let max_selectivity =
            MAX_DENSE_DRIVER_SELECTIVITY.min(first.selectivity * DENSE_DRIVER_RATIO);
        let candidates = self.tests.iter().filter(|node| node.selectivity <= max_selectivity);
        let mut postings = candidates.filter_map(|&node| Some((node, split_postings(node)?)));
        let Some((driver, (column, codes))) = postings.next() else { return };
        let is_lane_test = |node: &&Node| node.has_lane_tests() && !node.reads_prices();
        if !self.tests.iter().all(is_lane_test) || !outputs.counts_only_lanes(self.segment) {
            return;
        }
        let lanes =
            outputs.list_lanes(self.segment).unite_with(list_lanes(self.segment, &self.tests));
        // Each value counts its miss, so that the next search finds all of them admitted.
        let refused = codes.into_iter().filter(|&code| {
            let row_count = column.count_postings(code..code + 1);
            self.compute_key(RowSource::Posting(column, code))
                .is_some_and(|(key, _)| !CachedRows::admit_set(self.segment, key, row_count, lanes))
        });
        if refused.count() == 0 {
            self.add_drivers(|_, node| std::ptr::eq(node, driver));
            self.has_dense_driver = true;
        }
    }

    /// Whether the cache has or admits the rows of the text, from which ranking takes the first in sort order.
    fn sorts_cached_rows(&self, outputs: &MatchOutputs<'_>) -> bool {
        let admit_set = |(key, can_repeat)| {
            let (row_count, lanes) = (self.row_count as usize, outputs.list_lanes(self.segment));
            can_repeat && CachedRows::admit_set(self.segment, key, row_count, lanes)
        };
        outputs.sorts_by_lane(self.segment)
            && outputs.counts_only_lanes(self.segment)
            && self.compute_key(RowSource::Intersection).is_some_and(admit_set)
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
            if !node.reads_prices() && is_driver(self, node) {
                self.row_count *= node.selectivity;
                self.drivers.push(node);
            } else {
                self.tests.push(node);
            }
        }
    }

    /// Identifies the result of [`Self::list_ordinals`], and says whether it does so among all
    /// searches and versions, or only in this request. Returns `None` if it is too small to keep.
    fn compute_key(&self, source: RowSource) -> Option<(CacheKey, bool)> {
        if let RowSource::Posting(column, code) = source {
            let is_large = column.count_postings(code..code + 1) as f64 >= MIN_CACHED_POSTING_COUNT;
            return is_large.then(|| (column.compute_posting_key(code), true));
        }
        let posting_count: f64 = self.drivers.iter().map(|node| self.count_postings(node)).sum();
        if self.text.is_none() && posting_count < MIN_CACHED_POSTING_COUNT && !self.scans_prices() {
            return None;
        }
        let base = self.text.filter(|_| self.text_count.is_some()).and_then(TextMatches::get_base);
        let base_key = base.filter(|base| base.others.is_empty()).map(|base| base.key);
        let text_id = self.text.filter(|_| base_key.is_none()).map(TextMatches::get_id);
        let (expressions, mut stamps) =
            (self.drivers.iter().map(|node| node.expression), Vec::new());
        for expression in expressions.clone() {
            expression.visit_paths(&mut |path| stamps.push(self.segment.overlay().get_stamp(path)));
        }
        let key = CacheKey::new((base_key, text_id, Vec::from_iter(expressions), stamps));
        Some((key, text_id.is_none()))
    }

    /// Returns the intersection of the text and the drivers, deleted documents included.
    fn list_ordinals(&self, source: RowSource) -> Vec<u32> {
        let driver_count = self.drivers.first().map(|node| self.count_postings(node));
        match (source, self.text, driver_count) {
            (RowSource::Posting(column, code), ..) => column.list_posting(code),
            (_, None, _) => self.list_driver_ordinals(),
            (_, Some(text), Some(driver_count))
                if self
                    .text_count
                    .is_none_or(|it| it * POSTINGS_PER_GATHERED_ROW > driver_count) =>
            {
                text.list_matches(Some(&self.list_driver_ordinals()))
            }
            (_, Some(text), _) => {
                let mut ordinals = text.list_matches(None);
                for node in &self.drivers {
                    let length = node.retain_matches(&mut ordinals);
                    ordinals.truncate(length);
                }
                ordinals
            }
        }
    }

    fn list_driver_ordinals(&self) -> Vec<u32> {
        if let [Node { operation: Operation::Leaf(leaf), .. }] = &self.drivers[..]
            && let Some(ordinals) = leaf.field.list_documents(&leaf.codes)
        {
            return ordinals;
        }
        let all_documents = Bitmap::from_range(0..self.segment.document_count());
        Node::select_conjunction(self.drivers.iter().copied(), &all_documents).to_vec()
    }
}

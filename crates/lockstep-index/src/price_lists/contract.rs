//! The live rows of a search's lists in one version of the price index.

use std::ops::RangeInclusive;
use std::sync::{Arc, LazyLock};

use croaring::Bitmap;

use super::FactorTable;
use crate::cache::SectionCache;
use crate::columns::CacheKey;
use crate::migration::TaskRules;
use crate::segment::LiveSet;
use crate::segment::prices::{ListKey, ListRows, NetEntry, PriceRow, PriceRule, PriceSection};
use crate::storage::raise_corruption;
use crate::{IndexView, PriceListFormat, SegmentView, escape_document_id};

/// The lookups of this many documents overlap their cache misses.
const PREFETCH_BATCH_LENGTH: usize = 32;

/// The key has the content of the rows, so an entry outlasts merges, and no other rows can reach it.
static FACTOR_TABLES: LazyLock<SectionCache<CacheKey, FactorTable>> =
    LazyLock::new(Default::default);

/// The first list wins, and in it the lowest price.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub(crate) struct NetPrice {
    pub list_position: u8,
    pub price: f64,
}

/// The net rows of one list in one segment of the price index.
pub(crate) struct NetPart {
    pub list_position: u8,
    /// They include deleted ones.
    pub rows: ListRows,
    segment_index: usize,
    /// Absent if every row is live.
    live: Option<Arc<LiveSet>>,
}

impl NetPart {
    /// Iterates over the prefixes of the keys of the deleted rows.
    pub fn iterate_deleted_prefixes(&self) -> impl Iterator<Item = u32> {
        self.live.iter().flat_map(move |live| {
            let deleted = Bitmap::from_range(self.rows.get_net_ordinals()).andnot(&live.bitmap);
            let is_deleted = move |&position: &usize| {
                deleted.contains(self.rows.get_net_entry(position).ordinal)
            };
            (0..self.rows.get_net_count())
                .filter(is_deleted)
                .map(move |it| self.rows.get_prefix(it))
        })
    }
}

pub(crate) struct Contract {
    price_index: Arc<IndexView>,
    net_parts: Vec<NetPart>,
    pub factors: Arc<FactorTable>,
}

fn are_all_live(segment: &SegmentView, ordinals: RangeInclusive<u32>) -> bool {
    segment.live_count() == segment.document_count() || segment.live().contains_range(ordinals)
}

/// Returns a hash of the content of the live factor rows, which is independent of their segments.
fn hash_factors(segment: &SegmentView, rows: &ListRows) -> u64 {
    match rows.summarize_factors() {
        (_, 0, _) => 0,
        (ordinals, _, hash_sum) if are_all_live(segment, ordinals.clone()) => hash_sum,
        _ => (rows.iterate_factors().filter(|entry| segment.live().contains(entry.ordinal)))
            .fold(0, |sum, entry| sum.wrapping_add(entry.content_hash)),
    }
}

impl Contract {
    /// `price_index` has `format`. A list without rows matches no document.
    pub(super) fn new(
        price_index: &Arc<IndexView>,
        format: &PriceListFormat,
        lists: &[String],
        rules: TaskRules,
    ) -> Self {
        let (mut parts, mut hashes) = (Vec::new(), vec![0_u64; lists.len()]);
        for ((list_position, list), hash) in (0..).zip(lists).zip(&mut hashes) {
            let key = ListKey::new(&escape_document_id(list));
            for (segment_index, segment) in price_index.segments().iter().enumerate() {
                let Some(rows) = segment.get_price_section().find_list(key) else { continue };
                *hash = hash.wrapping_add(hash_factors(segment, &rows));
                parts.push((list_position, segment_index, segment, rows));
            }
        }
        let key = CacheKey::new((format, hashes, rules.matches_group_quantities()));
        let factors = FACTOR_TABLES.get_or_compute(u32::MAX, key, || {
            let documents = parts.iter().flat_map(|(list_position, _, segment, rows)| {
                let ordinals = rows.iterate_factors().map(|entry| entry.ordinal);
                ordinals.filter(|&ordinal| segment.live().contains(ordinal)).map(|ordinal| {
                    let mut json = String::new();
                    segment.load_document(ordinal, &mut json);
                    (*list_position, json)
                })
            });
            let table = FactorTable::new(key, format, rules, documents);
            let byte_count = table.count_bytes();
            (Arc::new(table), byte_count)
        });
        let net_parts =
            parts.into_iter().filter_map(|(list_position, segment_index, segment, rows)| {
                let ordinals = rows.get_net_ordinals();
                let live = (!are_all_live(segment, ordinals.clone())).then(|| segment.live.clone());
                let is_deleted =
                    live.as_ref().is_some_and(|it| it.bitmap.range_cardinality(ordinals) == 0);
                (rows.get_net_count() > 0 && !is_deleted).then_some(NetPart {
                    list_position,
                    rows,
                    segment_index,
                    live,
                })
            });
        Self { price_index: price_index.clone(), net_parts: net_parts.collect(), factors }
    }

    pub fn get_format(&self) -> &PriceListFormat {
        self.price_index.settings().price_list_format.as_ref().expect("the caller has checked it")
    }

    pub fn get_net_parts(&self) -> &[NetPart] {
        &self.net_parts
    }

    /// Calls `visit` with the index in `ordinals` of each document of a catalog's `section` that has
    /// a live net row, and with that row. A document with several is visited for each.
    pub fn visit_net_prices(
        &self,
        section: &PriceSection,
        ordinals: &[u32],
        mut visit: impl FnMut(usize, NetPrice),
    ) {
        self.visit_net_entries(section, ordinals, |index, part, entry| {
            visit(index, NetPrice { list_position: part.list_position, price: entry.price })
        });
    }

    /// Compares the net prices of a document with their stored rows, which have checksums.
    pub fn verify_net_prices(&self, section: &PriceSection, ordinal: u32) {
        self.visit_net_entries(section, &[ordinal], |_, part, entry| {
            let mut json = String::new();
            self.price_index.segments()[part.segment_index].load_document(entry.ordinal, &mut json);
            let rule = PriceRow::parse(&json, self.get_format()).map(|row| row.rule);
            if !matches!(rule, Ok(PriceRule::Net { price, .. }) if price == entry.price) {
                raise_corruption("a price section differs from a stored net row".into());
            }
        });
    }

    fn visit_net_entries(
        &self,
        section: &PriceSection,
        ordinals: &[u32],
        mut visit: impl FnMut(usize, &NetPart, NetEntry),
    ) {
        if self.net_parts.is_empty() {
            return;
        }
        ordinals.iter().take(PREFETCH_BATCH_LENGTH).for_each(|&it| section.prefetch_prefix(it));
        let mut probes = [const { (0, 0..0) }; PREFETCH_BATCH_LENGTH];
        for start in (0..ordinals.len()).step_by(PREFETCH_BATCH_LENGTH) {
            let (batch, later) =
                ordinals[start..].split_at(PREFETCH_BATCH_LENGTH.min(ordinals.len() - start));
            later.iter().take(PREFETCH_BATCH_LENGTH).for_each(|&it| section.prefetch_prefix(it));
            let probes = &mut probes[..batch.len()];
            probes.iter_mut().zip(batch).for_each(|(probe, &it)| probe.0 = section.get_prefix(it));
            for part @ NetPart { rows, live, .. } in &self.net_parts {
                probes.iter().for_each(|(prefix, _)| rows.prefetch_bucket(*prefix));
                probes
                    .iter_mut()
                    .for_each(|(prefix, positions)| *positions = rows.locate_bucket(*prefix));
                for ((prefix, positions), &ordinal) in probes.iter_mut().zip(batch) {
                    *positions = rows.find_prefix(positions.clone(), *prefix);
                    if positions.start < positions.end {
                        section.prefetch_check(ordinal);
                    }
                }
                for (index, (_, positions)) in probes.iter().enumerate() {
                    for entry in positions.clone().map(|position| rows.get_net_entry(position)) {
                        let key = section.get_key(batch[index]);
                        let is_live =
                            || live.as_ref().is_none_or(|it| it.bitmap.contains(entry.ordinal));
                        if entry.key == key && is_live() {
                            visit(start + index, part, entry);
                        }
                    }
                }
            }
        }
    }
}

//! Finds the best documents of one segment, tightening the scan as the collector fills.

use std::cmp::Reverse;
use std::ops::Range;

use lockstep_index::text::Slot;

use super::collector::{Collector, SortedSegment};
use super::planner::{Planner, create_pass_clauses, select_sources};
use super::proximity::{PositionMasks, derive_proximity_clauses};
use super::rules::Cost;
use super::scan::{DocumentFilter, Scan, ScanBuffers};
use super::scorer::{Match, Scorer};
use super::sources::SourceSet;

/// The documents within the sort bound drive the scan once they are this many times fewer than the
/// remaining candidates.
const SORT_DRIVER_COST: u64 = 16;

/// A scan uses the start of the cost cache, which stays in the CPU cache, until it has scored as
/// many candidates as that has entries. Both are powers of two.
const COST_CACHE_LENGTHS: [usize; 2] = [128, 2048];

/// Planning costs about as much as this many candidates per source, and grows quadratically with
/// very many sources.
const PLANNING_COST: u64 = 8;

/// A clause is learned after this many scored candidates per source were not competitive, and again
/// whenever their number has grown by this factor.
const LEARNING_FACTOR: usize = 3;

/// Proximity clauses are derived for a batch of at least this many candidates per source.
const PROXIMITY_PLANNING_COST: usize = 16;
/// Smaller batches are scored without proximity clauses.
const MIN_PROXIMITY_BATCH_LENGTH: usize = 32;

/// Batches are joined up to this length while the collector is not full.
const MAX_JOINED_LENGTH: usize = 64;

const NO_LINK: u32 = u32::MAX;

/// An occurrence in the linked list of a candidate.
struct Link {
    next: u32,
    source: u32,
    slot_index: u32,
}

/// Computes the cost of each candidate of a batch.
///
/// The cost depends only on the multiset of derivations and slots, which repeats often in a
/// catalog, so it is cached by a 64-bit hash of that multiset.
#[derive(Default)]
pub(super) struct BatchScorer {
    /// The hash and the first link of each candidate.
    candidates: Vec<(u64, u32)>,
    links: Vec<Link>,
    /// For each gathered source, its derivation as the high bits of a hashed value.
    identities: Vec<u64>,
    matches: Vec<Match<Slot>>,
    cached_costs: Vec<(u64, Cost)>,
    /// Part of every hash. Changing it invalidates the cache.
    salt: u64,
    scored_count: usize,
}

/// The finalizer of the SplitMix64 generator.
#[inline]
pub(super) fn mix_bits(mut value: u64) -> u64 {
    value = value.wrapping_add(0x9E37_79B9_7F4A_7C15);
    value = (value ^ value >> 30).wrapping_mul(0xBF58_476D_1CE4_E5B9);
    value = (value ^ value >> 27).wrapping_mul(0x94D0_49BB_1331_11EB);
    value ^ value >> 31
}

impl BatchScorer {
    fn invalidate_cache(&mut self) {
        self.cached_costs.resize(COST_CACHE_LENGTHS[1], (0, 0));
        self.scored_count = 0;
        self.salt = mix_bits(!self.salt);
    }

    /// Reads the occurrences of the batch in `sources`, which is ordered by node.
    pub fn gather_occurrences(
        &mut self,
        set: &SourceSet<'_>,
        scan: &mut Scan<'_>,
        sources: &[u32],
    ) {
        self.candidates.clear();
        self.candidates.resize(scan.batch.ordinals.len(), (self.salt, NO_LINK));
        self.links.clear();
        self.identities.clear();
        self.identities.extend(sources.iter().map(|&source| {
            let derivation = set.sources[source as usize].summary.derivation;
            u64::from(derivation.node) << 50
                | (derivation.class as u64) << 48
                | u64::from(derivation.phrase_span) << 32
        }));
        let (candidates, identities) = (&mut self.candidates[..], &self.identities[..]);
        scan.visit_occurrences(sources.iter().copied(), |number, candidate, slot_index| {
            let (hash, first_link) = &mut candidates[candidate];
            *hash = hash.wrapping_add(mix_bits(identities[number] | u64::from(slot_index)));
            let next = std::mem::replace(first_link, self.links.len() as u32);
            self.links.push(Link { next, source: sources[number], slot_index });
        });
    }

    /// For each source, its number of occurrences in the last gathered batch.
    fn count_links(&self, set: &SourceSet<'_>) -> Vec<usize> {
        let mut counts = vec![0; set.sources.len()];
        for links in self.links.chunk_by(|left, right| left.source == right.source) {
            counts[links[0].source as usize] = links.len();
        }
        counts
    }

    /// The matches of a candidate of the last gathered batch, ordered by node.
    pub fn get_matches(&mut self, set: &SourceSet<'_>, candidate: usize) -> &[Match<Slot>] {
        self.matches.clear();
        let mut next = self.candidates[candidate].1;
        while let Some(link) = self.links.get(next as usize) {
            let Match { derivation, weight, field, .. } = set.sources[link.source as usize].summary;
            self.matches.push(Match {
                derivation,
                weight,
                field,
                positions: set.text.get_slots()[link.slot_index as usize],
            });
            next = link.next;
        }
        self.matches.reverse();
        &self.matches
    }

    #[inline]
    fn get_cost(&mut self, set: &SourceSet<'_>, scorer: &mut Scorer<'_>, candidate: usize) -> Cost {
        let hash = self.candidates[candidate].0;
        self.scored_count += 1;
        let length = COST_CACHE_LENGTHS[usize::from(self.scored_count > COST_CACHE_LENGTHS[0])];
        let index = hash as usize & (length - 1);
        if self.cached_costs[index].0 != hash {
            self.cached_costs[index] =
                (hash, scorer.compute_cost(self.get_matches(set, candidate)));
        }
        self.cached_costs[index].1
    }
}

/// The documents with a cost in `costs`. A range that starts above the scorer's base cost must
/// start at a typo count.
pub(super) struct Pass {
    pub costs: Range<Cost>,
    /// No document of the pass has more typos.
    pub typo_limit: u8,
}

/// Memory that the searches of one thread reuse.
#[derive(Default)]
pub(super) struct Workspace {
    pub scan_buffers: ScanBuffers,
    pub batch_scorer: BatchScorer,
    planner: Planner,
    position_masks: PositionMasks,
    competitive: Vec<(Cost, u32)>,
}

impl Workspace {
    /// Offers to `collector` every competitive document of `pass`.
    pub fn collect_segment<'a>(
        &mut self,
        segment: &SortedSegment<'a>,
        set: &SourceSet<'_>,
        filter: DocumentFilter<'_>,
        scorer: &mut Scorer<'_>,
        pass: Pass,
        collector: &mut Collector<'a, '_>,
    ) {
        let (required_terms, cost_ceiling) = (scorer.required_terms, pass.costs.end);
        let mut sources =
            select_sources(set, scorer.query, |terms| terms != 0 && terms & !required_terms == 0);
        sources.retain(|&index| {
            set.sources[index as usize].summary.derivation.count_typos(scorer.query)
                <= pass.typo_limit
        });
        let lower_bound = self.planner.compute_lower_bound(set, scorer, &sources);

        let get_cost_limit = |collector: &Collector<'_, '_>, ordinal| {
            collector.get_cost_limit(|hit| segment.precedes_hit(ordinal, hit)).min(cost_ceiling)
        };
        if lower_bound >= cost_ceiling || lower_bound >= get_cost_limit(collector, 0) {
            return;
        }
        let mut clauses =
            create_pass_clauses(set, scorer, &sources, pass.costs.start > scorer.get_base_cost());
        let document_count = segment.view.document_count();
        let mut sort_threshold = None;
        // Once few documents are within the sort bound, a second scan visits those, and this one
        // continues only for costs below `sorted_cost`, which win whatever their sort key.
        let (mut sorted_documents, mut sorted_cost) = (None, Cost::MAX);
        let mut scan =
            Scan::new(set, filter, &mut self.scan_buffers, collector.capacity.saturating_mul(2));
        let mut planned_limit = cost_ceiling;
        let (mut rejected_count, mut learning_threshold) = (0, sources.len() * LEARNING_FACTOR);
        let (mut proximity_clauses, mut proximity_limit) = (Vec::new(), cost_ceiling);
        self.batch_scorer.invalidate_cache();
        while scan.next_ordinal < document_count {
            let cost_limit = get_cost_limit(collector, scan.next_ordinal).min(sorted_cost);
            if lower_bound >= cost_limit {
                break;
            }
            let driver_count = clauses.get_max_document_count().min(filter.document_count);
            let remaining_count = driver_count * u64::from(document_count - scan.next_ordinal)
                / u64::from(document_count);
            collector.update_sort_threshold(segment, &mut sort_threshold);
            if let (Some(threshold), None) = (&sort_threshold, &sorted_documents)
                && threshold.bound.estimate_matches() * SORT_DRIVER_COST < remaining_count
            {
                let mut documents = threshold.bound.select_documents(filter.documents);
                documents.remove_range(..scan.next_ordinal);
                (sorted_documents, sorted_cost) = (Some(documents), threshold.min_cost);
                continue;
            }
            let source_count = sources.len() as u64;
            if remaining_count > source_count * PLANNING_COST.max(source_count / PLANNING_COST) {
                if cost_limit < planned_limit {
                    self.planner.refine_clauses(set, scorer, &sources, cost_limit, &mut clauses);
                    planned_limit = cost_limit;
                }
                if rejected_count >= learning_threshold {
                    // Sources are correlated, so look for a clause without those of the last batch.
                    let link_counts = self.batch_scorer.count_links(set);
                    let mut sources = sources.clone();
                    sources.sort_unstable_by_key(|&index| {
                        Reverse((
                            link_counts[index as usize],
                            set.sources[index as usize].occurrence_count,
                        ))
                    });
                    clauses.insert_clause(
                        self.planner.derive_clause(set, scorer, &sources, cost_limit),
                    );
                    learning_threshold = rejected_count * LEARNING_FACTOR;
                }
            }
            let missing_count = collector.capacity - collector.count_hits();
            if !scan.advance_batches(&mut clauses, missing_count.min(MAX_JOINED_LENGTH)) {
                break;
            }
            if let Some(threshold) = &sort_threshold
                && lower_bound >= threshold.min_cost
            {
                threshold.bound.retain_matches(&mut scan.batch.ordinals);
            }
            if scan.batch.ordinals.len() >= sources.len() * PROXIMITY_PLANNING_COST
                && cost_limit < proximity_limit
            {
                let mut sources = sources.clone();
                sources.sort_unstable_by_key(|&index| {
                    Reverse(set.sources[index as usize].occurrence_count)
                });
                proximity_clauses =
                    derive_proximity_clauses(&mut self.planner, set, scorer, &sources, cost_limit);
                proximity_limit = cost_limit;
            }
            proximity_clauses.retain(|clause| clause.alternative.is_selective());
            for clause in &mut proximity_clauses {
                if scan.batch.ordinals.len() >= MIN_PROXIMITY_BATCH_LENGTH {
                    clause.retain_candidates(set, &mut scan, &mut self.position_masks);
                }
            }
            if scan.batch.ordinals.is_empty() {
                continue;
            }
            self.batch_scorer.gather_occurrences(set, &mut scan, &sources);
            self.competitive.clear();
            for (candidate, &ordinal) in scan.batch.ordinals.iter().enumerate() {
                let cost = self.batch_scorer.get_cost(set, scorer, candidate);
                if cost < cost_limit {
                    self.competitive.push((cost, ordinal));
                } else {
                    rejected_count += 1;
                }
            }
            if let Some(threshold) = &sort_threshold {
                threshold.retain_competitive(&mut self.competitive);
            }
            if let Some(documents) = &sorted_documents {
                self.competitive.retain(|&(_, ordinal)| !documents.contains(ordinal));
            }
            offer_documents(&mut self.competitive, segment, collector);
        }
        if let Some(documents) = &sorted_documents {
            // `filter.words` holds the live documents, and a scan would test it instead of `documents`.
            let document_count = documents.cardinality();
            let filter = DocumentFilter { documents, document_count, words: None, ..filter };
            self.collect_segment(segment, set, filter, scorer, pass, collector);
        }
    }
}

/// Offers the cheapest documents first, so that few of the others enter the heap.
fn offer_documents<'a>(
    documents: &mut [(Cost, u32)],
    segment: &SortedSegment<'a>,
    collector: &mut Collector<'a, '_>,
) {
    if documents.len() > collector.capacity {
        documents.select_nth_unstable(collector.capacity);
    }
    // These loads are independent, so their cache misses overlap.
    let sequences = documents
        .iter()
        .take(collector.capacity)
        .map(|&(_, ordinal)| segment.view.get_sequence(ordinal));
    std::hint::black_box(sequences.fold(0, u64::wrapping_add));
    for &mut (cost, ordinal) in documents {
        if cost < collector.get_cost_limit(|hit| segment.precedes_hit(ordinal, hit)) {
            collector.offer_document(segment, ordinal, cost);
        }
    }
}

//! Seeded generation of operations and queries.

use rand::prelude::*;

use super::WorkloadOptions;
use crate::model::{
    FIRST_FIXED_INDEX, GROUP_COUNT, HOT_DOCUMENT_COUNT, INDEX_COUNT, NAMES, Operation, Query,
    Search, SortOrder, VERSIONED_INDEX,
};

/// Low ids are far more frequent than high ones.
fn generate_id(random: &mut StdRng) -> u32 {
    (random.random::<f64>().powi(3) * f64::from(HOT_DOCUMENT_COUNT)) as u32
}

fn generate_ids(random: &mut StdRng) -> Vec<u32> {
    let mut ids: Vec<_> = (0..random.random_range(1..12)).map(|_| generate_id(random)).collect();
    ids.sort_unstable();
    ids.dedup();
    ids.shuffle(random);
    ids
}

/// Returns the shards of each index: partitioned and whole ones, and then the fixed index of each shard.
pub fn list_placements(shard_count: usize) -> Vec<Vec<usize>> {
    let last = shard_count - 1;
    let first_placements =
        [Vec::from_iter(0..shard_count), vec![last], vec![0], vec![last - 1, last]];
    first_placements.into_iter().chain((0..shard_count).map(|shard| vec![shard])).collect()
}

/// With shards, returns the fixed index of one of them for 40% of the calls.
fn choose_fixed_index(random: &mut StdRng, shard_count: usize) -> Option<usize> {
    (shard_count > 1 && random.random_bool(0.4))
        .then(|| FIRST_FIXED_INDEX + random.random_range(0..shard_count))
}

/// Returns an index and an operation on it.
pub fn generate_write(random: &mut StdRng, options: &WorkloadOptions) -> (usize, Operation) {
    let index = random.random_range(0..INDEX_COUNT);
    if random.random_bool(options.bulk_probability) {
        let first_id = random.random_range(0..2 * HOT_DOCUMENT_COUNT);
        let ids = (first_id..first_id + options.bulk_document_count).collect();
        return match random.random() {
            true => (index, Operation::Replace { ids }),
            false => (index, Operation::UpdatePrices { ids }),
        };
    }
    if random.random_bool(options.index_operation_probability) {
        return match random.random_range(0..12) {
            // Index 0 always exists, so that a failed upload never targets a missing index. The
            // API does not specify whether such an upload creates it.
            0 => (index.max(1), Operation::DeleteIndex),
            1 => (index, Operation::DeleteAll),
            2..6 => (index, Operation::Swap { other_index: (index + 1) % INDEX_COUNT }),
            _ => (index, Operation::Configure),
        };
    }
    let ids = generate_ids(random);
    if options.shard_count > 1 && random.random_bool(0.04) {
        return (0, Operation::UpdateThroughArray { ids });
    }
    let index = choose_fixed_index(random, options.shard_count).unwrap_or(index);
    let is_versioned = random.random_bool(0.2);
    let index = if is_versioned { VERSIONED_INDEX } else { index };
    match random.random_range(0..if is_versioned { 95 } else { 100 }) {
        0..3 => {
            let kept_ids = (0..HOT_DOCUMENT_COUNT).filter(|id| !ids.contains(id));
            (index, Operation::FullFeed { ids: kept_ids.collect() })
        }
        3..45 => (index, Operation::Replace { ids }),
        45..78 => (index, Operation::UpdatePrices { ids }),
        78..95 => (index, Operation::Delete { ids }),
        95..97 => (index, Operation::DeleteGroup { group: random.random_range(0..GROUP_COUNT) }),
        _ => (0, Operation::ReplaceWithInvalidId { ids }),
    }
}

fn generate_search(random: &mut StdRng, index: usize) -> Search {
    let orders = [None, Some(SortOrder::PriceAscending), Some(SortOrder::RevisionDescending)];
    Search {
        index,
        name: random.random_bool(0.4).then(|| NAMES[random.random_range(0..NAMES.len())].into()),
        group: random.random_bool(0.3).then(|| random.random_range(0..GROUP_COUNT)),
        is_hot_only: random.random_bool(0.8),
        sort: orders[random.random_range(0..orders.len())],
    }
}

pub fn generate_query(random: &mut StdRng, shard_count: usize) -> Query {
    let index = random.random_range(0..INDEX_COUNT);
    let index = choose_fixed_index(random, shard_count).unwrap_or(index);
    match random.random_range(0..12) {
        10 => Query::Document { index: VERSIONED_INDEX, id: generate_id(random) },
        11 => Query::AllDocuments { index: VERSIONED_INDEX },
        0 => Query::Document { index, id: generate_id(random) },
        1 => Query::DocumentCount { index },
        2 | 3 => {
            let indexes = match index {
                0..INDEX_COUNT => 0..INDEX_COUNT,
                _ => FIRST_FIXED_INDEX..FIRST_FIXED_INDEX + shard_count,
            };
            Query::MultiSearch(indexes.map(|index| generate_search(random, index)).collect())
        }
        _ => Query::Search(generate_search(random, index)),
    }
}

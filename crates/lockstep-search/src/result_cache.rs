//! An exact cache of the responses of searches and multi-searches (journal/result-cache.md).
//!
//! A response is a function of its queries and of the immutable views that they opened. The key is
//! the serialization of the queries, as a shard would receive them, so it has every parameter and the
//! restrictions of the key and the tenant. An entry applies only to the very same views. Every task
//! that changes an index replaces its view, so nothing needs to invalidate an entry.

use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Instant;

use lockstep_index::{IndexView, Version, get_cache_generation};
use lockstep_types::{ApiError, MemoryBudget, MemoryReservation, WorkContext};
use quick_cache::Weighter;
use quick_cache::sync::Cache;
use smallvec::SmallVec;
use twox_hash::XxHash3_64;

use crate::ReadRequest;
use crate::executor::SearchSummary;
use crate::json::write_processing_time;
use crate::multi_search::{share_rows, write_results};
use crate::plan::RequestContext;
use crate::query_set::QuerySet;
use crate::search::write_search;

/// By default, the cache takes the memory budget divided by this.
const DEFAULT_BUDGET_DIVISOR: u64 = 64;
/// A longer request or response is not cached.
const MAX_KEY_BYTES: usize = 4 << 10;
const MAX_RESPONSE_BYTES: usize = 128 << 10;
const TYPICAL_ENTRY_BYTES: u64 = 8 << 10;
/// The bookkeeping of one query of an entry. Its [`Weak`] keeps the allocation of the view.
const RESULT_OVERHEAD_BYTES: usize = 256 + size_of::<IndexView>();
/// A request counts as repeated if it is among about this many recent ones.
const RECENT_REQUEST_COUNT: usize = 1 << 16;

struct QueryResult {
    /// It keeps the address from being reused.
    index: Weak<IndexView>,
    /// The response before `processingTimeMs`, which is its last member.
    json: Box<[u8]>,
    total_hits: usize,
}

struct Entry {
    /// One for each query.
    results: Vec<QueryResult>,
    size_bytes: u64,
    _reservation: MemoryReservation,
}

#[derive(Clone)]
struct EntryWeighter;

impl Weighter<Box<[u8]>, Arc<Entry>> for EntryWeighter {
    fn weight(&self, _: &Box<[u8]>, entry: &Arc<Entry>) -> u64 {
        entry.size_bytes
    }
}

pub struct ResultCache {
    entries: Cache<Box<[u8]>, Arc<Entry>, EntryWeighter>,
    /// The hashes of recent keys, direct-mapped. Most requests never repeat, and touch nothing else.
    /// It is empty if the cache is off.
    recent_hashes: Box<[AtomicU32]>,
    budget: MemoryBudget,
    hit_count: AtomicU64,
}

impl ResultCache {
    /// The entries draw on `budget`, up to `capacity_bytes`. Zero turns the cache off.
    pub fn new(budget: &MemoryBudget, capacity_bytes: Option<u64>) -> Self {
        let capacity_bytes = (capacity_bytes.map(|it| it.min(budget.limit_bytes())))
            .unwrap_or(budget.limit_bytes() / DEFAULT_BUDGET_DIVISOR);
        let hash_count = if capacity_bytes == 0 { 0 } else { RECENT_REQUEST_COUNT };
        let entry_count = (capacity_bytes / TYPICAL_ENTRY_BYTES) as usize;
        Self {
            entries: Cache::with_weighter(entry_count.max(1), capacity_bytes, EntryWeighter),
            recent_hashes: (0..hash_count).map(|_| AtomicU32::new(0)).collect(),
            budget: budget.clone(),
            hit_count: AtomicU64::new(0),
        }
    }

    pub fn get_hit_count(&self) -> u64 {
        self.hit_count.load(Relaxed)
    }

    pub fn get_size_bytes(&self) -> u64 {
        self.entries.weight()
    }

    /// Equals [`ReadRequest::execute`], except in the times that it reports.
    pub fn execute_read(
        &self,
        request: &ReadRequest,
        version: &Version,
        work: &WorkContext,
        output: &mut Vec<u8>,
    ) -> Result<Vec<SearchSummary>, ApiError> {
        let queries: SmallVec<[_; 4]> = match request {
            _ if self.recent_hashes.is_empty() => SmallVec::new(),
            ReadRequest::Search { index_uid, request } => {
                [(index_uid.as_str(), request)].into_iter().collect()
            }
            ReadRequest::MultiSearch(request) if !request.is_federated() => {
                request.iterate_queries().collect()
            }
            _ => SmallVec::new(),
        };
        // Serialization stops at the end of the buffer, because each query repeats a token's filter.
        let mut buffer = [0; MAX_KEY_BYTES];
        let key = (!queries.is_empty()).then(|| (get_cache_generation(), &queries[..]));
        let key = key.and_then(|key| postcard::to_slice(&key, &mut buffer).ok());
        let Some(key) = key.filter(|key| self.record_key(key)) else {
            return request.execute(version, work, output);
        };

        // Opening checks the access to each index. It derives a new view for price lists, which no
        // entry can have.
        let query_set = QuerySet::open(version, queries.iter().copied());
        let views = query_set.iterate_indexes().filter_map(|(uid, index)| {
            version.indexes.get(uid).filter(|view| std::ptr::eq(&***view, index))
        });
        let views = SmallVec::<[_; 4]>::from_iter(views);
        let is_cacheable = views.len() == queries.len();
        let is_current = |entry: &Arc<Entry>| {
            let cached_views = entry.results.iter().map(|result| result.index.as_ptr());
            cached_views.eq(views.iter().copied().map(Arc::as_ptr))
        };
        if let Some(entry) = self.entries.get(&key[..]).filter(is_current) {
            self.hit_count.fetch_add(1, Relaxed);
            return write_response(request, output, |position, output| {
                let (result, start_time) = (&entry.results[position], Instant::now());
                output.extend_from_slice(&result.json);
                write_processing_time(output, start_time);
                output.push(b'}');
                Ok(SearchSummary { total_hits: result.total_hits, duration: start_time.elapsed() })
            });
        }

        let (mut context, mut results) = (RequestContext::new(work), Vec::new());
        share_rows(&mut context, &query_set);
        let summaries = write_response(request, output, |position, output| {
            let start = output.len();
            let summary = write_search(&mut context, query_set.get_query(position)?, output)?;
            if is_cacheable && output.len() <= MAX_RESPONSE_BYTES {
                let end = output.iter().rposition(|&byte| byte == b',').expect("it has members");
                debug_assert!(output[end..].starts_with(br#","processingTimeMs":"#));
                let (index, json) = (Arc::downgrade(views[position]), output[start..end].into());
                results.push(QueryResult { index, json, total_hits: summary.total_hits });
            }
            Ok(summary)
        })?;
        if results.len() == queries.len() {
            self.insert_entry(key, results);
        }
        Ok(summaries)
    }

    /// Returns whether `key` was probably recorded recently.
    fn record_key(&self, key: &[u8]) -> bool {
        let hash = XxHash3_64::oneshot(key);
        let slot = &self.recent_hashes[(hash >> 32) as usize % RECENT_REQUEST_COUNT];
        let is_repeated = slot.load(Relaxed) == hash as u32;
        if !is_repeated {
            slot.store(hash as u32, Relaxed);
        }
        is_repeated
    }

    fn insert_entry(&self, key: &[u8], results: Vec<QueryResult>) {
        let result_sizes = results.iter().map(|result| result.json.len() + RESULT_OVERHEAD_BYTES);
        let size_bytes = (key.len() + result_sizes.sum::<usize>()) as u64;
        if let Some(_reservation) = self.budget.try_reserve(size_bytes) {
            self.entries.insert(key.into(), Arc::new(Entry { results, size_bytes, _reservation }));
        }
    }
}

/// Calls `write_result` with the position of each query of a search or multi-search.
fn write_response(
    request: &ReadRequest,
    output: &mut Vec<u8>,
    mut write_result: impl FnMut(usize, &mut Vec<u8>) -> Result<SearchSummary, ApiError>,
) -> Result<Vec<SearchSummary>, ApiError> {
    match request {
        ReadRequest::MultiSearch(request) => write_results(request, output, write_result),
        _ => Ok(vec![write_result(0, output)?]),
    }
}

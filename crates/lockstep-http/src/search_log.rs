//! The node's most recent slow and empty searches, and its search and query counts for each index.
//!
//! Query text appears only as JSON strings in the log, never in a metric label or a log line.

use std::collections::{HashMap, HashSet, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use lockstep_search::SearchSummary;
use lockstep_types::TimestampMicros;
use parking_lot::{Mutex, RwLock};
use schemars::JsonSchema;
use serde::Serialize;

use crate::query_counts::QueryCounts;
use crate::timestamp::{DateTimeText, format_timestamp, get_current_timestamp};

/// Entries of each kind.
const MAX_ENTRY_COUNT: usize = 1000;
const MAX_QUERY_BYTES: usize = 256;
const MAX_REQUEST_BYTES: usize = 2048;
/// The indexes divide this capacity of their query counts, within [`INDEX_QUERY_CAPACITIES`].
const NODE_QUERY_CAPACITY: usize = 100_000;
const INDEX_QUERY_CAPACITIES: (usize, usize) = (50, 3500);

#[derive(Default)]
pub(crate) struct IndexCounters {
    pub search_count: AtomicU64,
    pub slow_count: AtomicU64,
    pub empty_count: AtomicU64,
    pub duration_micros: AtomicU64,
    queries: Mutex<QueryCounts>,
    empty_queries: Mutex<QueryCounts>,
}

impl IndexCounters {
    fn count_query(&self, query: &ExecutedQuery<'_>, index_count: usize) {
        let text = query.text.trim();
        let text = text[..text.floor_char_boundary(MAX_QUERY_BYTES)].to_lowercase();
        if text.is_empty() {
            return;
        }
        let (min_capacity, max_capacity) = INDEX_QUERY_CAPACITIES;
        let capacity = (NODE_QUERY_CAPACITY / index_count).clamp(min_capacity, max_capacity);
        self.queries.lock().count_query(&text, capacity);
        if query.summary.total_hits == 0 {
            self.empty_queries.lock().count_query(&text, capacity);
        }
    }
}

/// One query of a request.
pub(crate) struct ExecutedQuery<'a> {
    pub index_uid: &'a str,
    pub text: &'a str,
    pub summary: SearchSummary,
}

/// The beginning of a request's body or query string.
pub(crate) struct RequestExcerpt(Vec<u8>);

impl RequestExcerpt {
    pub(crate) fn new(request: &[u8]) -> Self {
        Self(request[..request.len().min(MAX_REQUEST_BYTES)].to_vec())
    }
}

#[derive(Serialize, JsonSchema)]
#[serde(rename_all = "camelCase")]
pub(crate) struct LoggedSearch {
    #[serde(serialize_with = "serialize_timestamp")]
    #[schemars(with = "DateTimeText")]
    searched_at: TimestampMicros,
    pub index_uid: String,
    q: String,
    total_hits: usize,
    /// The execution time of the whole request, without its wait in the queue.
    duration_ms: f64,
    /// `null` for the master key.
    api_key_uid: Option<String>,
    /// The beginning of the body or the query string.
    request: String,
}

fn serialize_timestamp<S: serde::Serializer>(time: &u64, serializer: S) -> Result<S::Ok, S::Error> {
    format_timestamp(*time).serialize(serializer)
}

#[derive(Default)]
pub(crate) struct RecentSearches(Mutex<VecDeque<Arc<LoggedSearch>>>);

impl RecentSearches {
    fn add_entry(&self, entry: LoggedSearch) {
        let mut entries = self.0.lock();
        entries.truncate(MAX_ENTRY_COUNT - 1);
        entries.push_front(Arc::new(entry));
    }

    /// Returns the newest first.
    pub(crate) fn list_entries(&self) -> Vec<Arc<LoggedSearch>> {
        self.0.lock().iter().cloned().collect()
    }
}

pub(crate) struct SearchLog {
    slow_threshold: Duration,
    pub slow: RecentSearches,
    pub empty: RecentSearches,
    counters: RwLock<HashMap<String, Arc<IndexCounters>>>,
}

impl SearchLog {
    pub(crate) fn new(slow_threshold: Duration) -> Self {
        let (slow, empty, counters) = Default::default();
        Self { slow_threshold, slow, empty, counters }
    }

    /// Records a successful request. If it is slow, its slowest query represents it. Unless
    /// `is_counted`, it reaches neither the query counts nor the list of empty searches.
    pub(crate) fn record_request(
        &self,
        queries: &[ExecutedQuery<'_>],
        duration: Duration,
        key_uid: Option<&str>,
        excerpt: &RequestExcerpt,
        is_counted: bool,
    ) {
        let create_entry = |query: &ExecutedQuery<'_>| LoggedSearch {
            searched_at: get_current_timestamp(),
            index_uid: query.index_uid.to_owned(),
            q: query.text[..query.text.floor_char_boundary(MAX_QUERY_BYTES)].to_owned(),
            total_hits: query.summary.total_hits,
            duration_ms: duration.as_micros() as f64 / 1000.0,
            api_key_uid: key_uid.map(str::to_owned),
            request: String::from_utf8_lossy(&excerpt.0).into_owned(),
        };
        // A storefront repeats its query for each facet, and the first one has all filters.
        let mut seen = HashSet::new();
        for query in queries {
            let is_first = queries.len() == 1 || seen.insert((query.index_uid, query.text));
            self.update_counters(query.index_uid, |counters, index_count| {
                if is_counted && is_first {
                    counters.count_query(query, index_count);
                }
                counters.search_count.fetch_add(1, Relaxed);
                let duration_micros = query.summary.duration.as_micros() as u64;
                counters.duration_micros.fetch_add(duration_micros, Relaxed);
                counters.empty_count.fetch_add(u64::from(query.summary.total_hits == 0), Relaxed);
            });
        }
        // A storefront repeats its query for each facet, and a lookup tries several indexes.
        if let Some(query) =
            queries.iter().find(|query| is_counted && query.summary.total_hits == 0)
        {
            self.empty.add_entry(create_entry(query));
        }
        if duration >= self.slow_threshold
            && let Some(query) = queries.iter().max_by_key(|query| query.summary.duration)
        {
            self.update_counters(query.index_uid, |it, _| _ = it.slow_count.fetch_add(1, Relaxed));
            self.slow.add_entry(create_entry(query));
        }
    }

    /// Also passes `update` the number of indexes with counters.
    fn update_counters(&self, index_uid: &str, update: impl FnOnce(&IndexCounters, usize)) {
        let counters = self.counters.read();
        if let Some(index_counters) = counters.get(index_uid) {
            return update(index_counters, counters.len());
        }
        drop(counters);
        update(self.counters.write().entry(index_uid.to_owned()).or_default(), 1);
    }

    /// With `is_empty`, counts only the searches without hits.
    pub(crate) fn list_query_counts(&self, index_uid: &str, is_empty: bool) -> Vec<(String, u64)> {
        let Some(counters) = self.counters.read().get(index_uid).cloned() else {
            return Vec::new();
        };
        if is_empty { &counters.empty_queries } else { &counters.queries }.lock().list_counts()
    }

    /// Also discards the counters of the indexes that no longer exist.
    pub(crate) fn list_counters(
        &self,
        index_exists: impl Fn(&str) -> bool,
    ) -> Vec<(String, Arc<IndexCounters>)> {
        let mut counters = self.counters.write();
        counters.retain(|index_uid, _| index_exists(index_uid));
        counters.iter().map(|(uid, counters)| (uid.clone(), counters.clone())).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn entries_are_bounded_in_number_and_size() {
        let log = SearchLog::new(Duration::from_millis(20));
        let text = "é".repeat(10_000);
        let summary = SearchSummary { total_hits: 0, duration: Duration::ZERO };
        let queries = [ExecutedQuery { index_uid: "parts", text: &text, summary }];
        let excerpt = RequestExcerpt::new(text.as_bytes());
        for duration_ms in 0..2 * MAX_ENTRY_COUNT as u64 {
            log.record_request(&queries, Duration::from_millis(duration_ms), None, &excerpt, true);
        }
        let entries = log.slow.list_entries();
        assert_eq!((entries.len(), entries[0].duration_ms), (MAX_ENTRY_COUNT, 1999.0));
        assert_eq!((entries[0].q.len(), entries[0].request.len()), (256, 2048));
        assert_eq!(log.list_counters(|_| true)[0].1.slow_count.load(Relaxed), 1980);
        assert!(log.list_counters(|_| false).is_empty());
    }
}

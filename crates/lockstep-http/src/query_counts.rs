//! The most frequent queries of an index, in bounded memory (the summary of Misra and Gries).
//!
//! A full table drops its less frequent half. So a count is never too high, it is exact until then, and
//! it is too low by at most `2 / capacity` of all counted queries.

use std::collections::HashMap;

#[derive(Default)]
pub(crate) struct QueryCounts(HashMap<Box<str>, Entry>);

struct Entry {
    /// Since the query was last inserted.
    count: u64,
    /// `count`, less the median at each purge.
    priority: u64,
}

impl QueryCounts {
    pub(crate) fn count_query(&mut self, query: &str, capacity: usize) {
        if let Some(entry) = self.0.get_mut(query) {
            (entry.count, entry.priority) = (entry.count + 1, entry.priority + 1);
            return;
        }
        if self.0.len() >= capacity {
            let mut priorities = Vec::from_iter(self.0.values().map(|entry| entry.priority));
            let median = *priorities.select_nth_unstable(self.0.len() / 2).1;
            self.0.retain(|_, entry| {
                entry.priority = entry.priority.saturating_sub(median);
                entry.priority > 0
            });
        }
        self.0.insert(query.into(), Entry { count: 1, priority: 1 });
    }

    pub(crate) fn list_counts(&self) -> Vec<(String, u64)> {
        self.0.iter().map(|(query, entry)| (query.to_string(), entry.count)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn counts_stay_within_their_error_bound() {
        const CAPACITY: usize = 200;
        const QUERY_COUNT: u64 = 100_000;
        let (mut counts, mut expected) = (QueryCounts::default(), HashMap::<_, u64>::new());
        for number in 0..QUERY_COUNT {
            // A Zipf law, whose frequent queries change halfway.
            let rank = 1e6_f64.powf((number as f64 * 0.618_033_988_75).fract()) as u64;
            let query = format!("{} {rank}", number * 2 / QUERY_COUNT);
            counts.count_query(&query, CAPACITY);
            *expected.entry(query).or_default() += 1;
            assert!(counts.0.len() <= CAPACITY);
        }
        let (actual, max_error) =
            (HashMap::<_, _>::from_iter(counts.list_counts()), 2 * QUERY_COUNT / CAPACITY as u64);
        assert!(expected.values().filter(|count| **count > max_error).count() >= 4);
        for (query, expected_count) in expected {
            let count = actual.get(&query).copied().unwrap_or(0);
            assert!(
                count <= expected_count && expected_count - count <= max_error,
                "{query}: {count}"
            );
        }
    }
}

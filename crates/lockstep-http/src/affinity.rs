//! Orders waiting searches so that each core runs similar ones in succession.
//!
//! A search is faster after one of the same kind and index, whose code and metadata are still in the
//! caches of the core. So the longer its queue, the more searches a node serves
//! (journal/search-affinity.md).

use std::collections::VecDeque;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::time::Duration;

use lockstep_search::SearchRequest;
use tokio::time::Instant;

/// A search passes only those that arrived at most this long before it.
const REORDERING_WINDOW: Duration = Duration::from_millis(8);
/// Bounds the time for which one selection holds the lock of its queue.
const MAX_CANDIDATE_COUNT: usize = 512;
/// Another index counts as much as this many differing features.
const INDEX_DISTANCE: u32 = 2;

/// What a search loads into the caches of its core. It affects only the order of execution.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Affinity {
    index_hash: u16,
    /// See [`SearchRequest::get_feature_mask`].
    feature_mask: u8,
}

impl Affinity {
    pub fn new(index_uid: &str, search: &SearchRequest) -> Self {
        let index_hash = BuildHasherDefault::<DefaultHasher>::new().hash_one(index_uid) as u16;
        Self { index_hash, feature_mask: search.get_feature_mask() }
    }

    fn compute_distance(self, other: Self) -> u32 {
        (self.feature_mask ^ other.feature_mask).count_ones()
            + INDEX_DISTANCE * u32::from(self.index_hash != other.index_hash)
    }
}

/// Lets a search pass others, and others pass it. Only a search that has to wait for a permit has
/// one, so the searches of other senders keep their order while one sender floods the node.
#[derive(Clone, Copy)]
pub(crate) struct QueueTicket {
    pub affinity: Affinity,
    pub arrival_time: Instant,
}

/// An item without a ticket neither passes another nor is passed.
pub(crate) struct AffinityQueue<T>(VecDeque<(Option<QueueTicket>, T)>);

impl<T> Default for AffinityQueue<T> {
    fn default() -> Self {
        Self(VecDeque::new())
    }
}

impl<T> AffinityQueue<T> {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn push_item(&mut self, item: T, ticket: Option<QueueTicket>) {
        self.0.push_back((ticket, item));
    }

    /// Removes the item that should follow a search of `previous`, unless `is_runnable` rejects it.
    pub fn pop_item_if(
        &mut self,
        previous: Option<Affinity>,
        is_runnable: impl FnOnce(&T) -> bool,
    ) -> Option<(T, Option<Affinity>)> {
        let index = previous.and_then(|previous| self.find_most_similar(previous)).unwrap_or(0);
        is_runnable(&self.0.get(index)?.1).then_some(())?;
        self.0.remove(index).map(|(ticket, item)| (item, ticket.map(|it| it.affinity)))
    }

    /// Returns the index of the first among the most similar items that may pass all before them.
    fn find_most_similar(&self, previous: Affinity) -> Option<usize> {
        let mut oldest_time = self.0.front()?.0?.arrival_time;
        let mut window_end = oldest_time + REORDERING_WINDOW;
        let (mut best_index, mut best_distance) = (None, u32::MAX);
        let tickets = self.0.iter().take(MAX_CANDIDATE_COUNT).map_while(|(ticket, _)| *ticket);
        for (index, QueueTicket { affinity, arrival_time }) in tickets.enumerate() {
            if arrival_time > window_end || best_distance == 0 {
                break;
            } else if arrival_time < oldest_time {
                (oldest_time, window_end) = (arrival_time, arrival_time + REORDERING_WINDOW);
            }
            let distance = affinity.compute_distance(previous);
            if distance < best_distance {
                (best_index, best_distance) = (Some(index), distance);
            }
        }
        best_index
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;

    pub(crate) fn create_affinity(index_uid: &str, body: &str) -> Affinity {
        Affinity::new(index_uid, &SearchRequest::from_json(body.as_bytes()).unwrap())
    }

    /// Every sequence of five among these items, each of which is in turn the previous search.
    #[test]
    fn the_next_item_is_the_first_most_similar_one_that_may_pass_all_before_it() {
        let affinities = [("a", r#"{"q":"pad"}"#), ("b", r#"{"q":"rod"}"#), ("a", r#"{"q":"A1"}"#)]
            .map(|(index_uid, body)| create_affinity(index_uid, body));
        let start_time = Instant::now();
        let mut tickets = vec![None];
        for delay in [0, 1, 2].map(|factor| REORDERING_WINDOW * factor) {
            let arrival_time = start_time + delay;
            tickets.extend(affinities.map(|affinity| Some(QueueTicket { affinity, arrival_time })));
        }
        for number in 0..tickets.len().pow(5) {
            let get_ticket = |digit| tickets[number / tickets.len().pow(digit) % tickets.len()];
            let items = [0, 1, 2, 3, 4].map(get_ticket);
            let may_pass = |later: usize, earlier: usize| {
                items[later].zip(items[earlier]).is_some_and(|(later, earlier)| {
                    later.arrival_time <= earlier.arrival_time + REORDERING_WINDOW
                })
            };
            let candidates = (0..items.len()).take_while(|&it| (0..it).all(|i| may_pass(it, i)));
            for previous in affinities.map(Some).into_iter().chain([None]) {
                let get_distance =
                    |&index: &usize| Some(items[index]?.affinity.compute_distance(previous?));
                let mut queue = AffinityQueue::default();
                (0..).zip(items).for_each(|(index, ticket)| queue.push_item(index, ticket));
                let actual = queue.pop_item_if(previous, |_| true).map(|(index, _)| index);
                assert_eq!(actual, candidates.clone().min_by_key(get_distance), "case {number}");
            }
        }
    }
}

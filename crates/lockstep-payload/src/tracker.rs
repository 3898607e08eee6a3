//! The origin's choice of the node from which a member reads a chunk. Does no I/O.
//!
//! A node's link carries about one copy at the client's rate, so the members form a chain, in which
//! each sends one. They join it as they ask for chunks, the voters before the others. A member is *slow*
//! if it reads well below the upload's recent best rate although its relay is far ahead. It then moves to
//! the end, because it would set the rate of all that follow it. So does one that has failed. A
//! member that stays slow is told, and joins the next uploads at their end.
//!
//! A short upload spends longer in the hops of a chain than on its links, so its non-voters form a
//! binary tree.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::Instant;

use crate::messages::{ChunkLocation, LocateChunk};

/// The smallest window. On a short path, a larger one would only lengthen the queue that Raft
/// messages share with it on the link.
pub(crate) const WINDOW_CHUNK_COUNT: usize = 6;
/// The period over which rates are compared.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);
/// A relay that is this many chunks ahead does not limit its reader.
const MIN_BACKLOG_CHUNK_COUNT: u64 = 20;
/// A slow member has less than this fraction of the best rate, which decays with each sample.
const SLOW_RATE_FRACTION: f64 = 0.6;
const BEST_RATE_DECAY: f64 = 0.95;
const MAX_GRACE_PERIOD: Duration = Duration::from_millis(600);
/// One slow sample can be the fault of an earlier relay.
const MIN_LASTING_SLOW_COUNT: u32 = 2;
/// An upload is short below this many chunks for each non-voter.
const SHORT_UPLOAD_CHUNK_COUNT: u64 = 4;

pub(crate) struct Tracker {
    chunk_bytes: u64,
    /// 0 if unknown.
    expected_bytes: u64,
    /// The origin, and then the members.
    chain: Vec<Node>,
    sampled_at: Instant,
    best_bytes_per_second: f64,
    /// The earliest time of the next change of the head, and the interval after that change.
    head_change: (Instant, Duration),
    retry_count: usize,
}

#[derive(Default)]
struct Node {
    address: Option<String>,
    is_voter: bool,
    /// The number of samples in which it was slow.
    slow_count: u32,
    /// How often it has given up the head of the chain.
    yield_count: usize,
    /// Whether it had at least half of a slow member's highest rate in the last sample.
    has_relay_rate: bool,
    /// The end of the last run that it has asked for.
    requested_bytes: u64,
    /// It cannot be slow before it has reached this offset or this time. After a change of its relay,
    /// the offset is the end of its reads from the old one.
    grace_end: Option<(u64, Instant)>,
    /// The node has every chunk below this offset.
    received_bytes: u64,
    sampled_bytes: u64,
    /// The end of the last run that another member was told to read from it.
    relayed_bytes: u64,
    /// `relayed_bytes` when it was last moved. Below it, its new relay may be waiting for it.
    pinned_bytes: u64,
}

impl Tracker {
    pub fn new(chunk_bytes: usize, expected_bytes: u64, now: Instant) -> Self {
        Self {
            chunk_bytes: chunk_bytes as u64,
            expected_bytes,
            chain: vec![Node::default()],
            sampled_at: now,
            best_bytes_per_second: 0.0,
            head_change: (now, SAMPLE_INTERVAL * 2),
            retry_count: 0,
        }
    }

    pub fn has_voter(&self) -> bool {
        self.chain.iter().any(|node| node.is_voter)
    }

    fn find_position(&self, address: &Option<String>) -> Option<usize> {
        self.chain.iter().position(|node| node.address == *address)
    }

    /// Records what the caller and the origin have received. Returns whether the caller has joined.
    pub fn record_progress(
        &mut self,
        request: &LocateChunk,
        origin_bytes: u64,
        now: Instant,
    ) -> bool {
        let known_position = self.find_position(&request.relay_address);
        let position = known_position.unwrap_or_else(|| self.insert_member(request, now));
        let received_bytes = &mut self.chain[position].received_bytes;
        *received_bytes = request.received_bytes.max(*received_bytes);
        self.chain[0].received_bytes = origin_bytes;
        if now >= self.sampled_at + SAMPLE_INTERVAL {
            let elapsed = now - std::mem::replace(&mut self.sampled_at, now);
            self.move_slow_members(elapsed, now);
        }
        known_position.is_none()
    }

    /// A voter precedes the non-voters, unless those have a head start.
    fn insert_member(&mut self, request: &LocateChunk, now: Instant) -> usize {
        let slow_count = u32::from(request.was_slow);
        let precedes = |node: &&Node| {
            (node.slow_count, !node.is_voter) <= (slow_count, !request.is_voter)
                || node.received_bytes >= self.get_backlog_bytes()
        };
        let position = 1 + self.chain[1..].iter().take_while(precedes).count();
        // The voters share the origin's link for the first window.
        let first_bytes = 2 * self.chunk_bytes * WINDOW_CHUNK_COUNT as u64;
        let node = Node {
            address: request.relay_address.clone(),
            is_voter: request.is_voter,
            slow_count,
            grace_end: Some((first_bytes, now + MAX_GRACE_PERIOD)),
            ..Node::default()
        };
        self.chain.insert(position, node);
        position
    }

    fn get_backlog_bytes(&self) -> u64 {
        MIN_BACKLOG_CHUNK_COUNT * self.chunk_bytes
    }

    fn move_slow_members(&mut self, elapsed: Duration, now: Instant) {
        let compute_rate =
            |node: &Node| (node.received_bytes - node.sampled_bytes) as f64 / elapsed.as_secs_f64();
        let decayed_rate = self.best_bytes_per_second * BEST_RATE_DECAY;
        self.best_bytes_per_second =
            self.chain[1..].iter().map(compute_rate).fold(decayed_rate, f64::max);
        let min_rate = self.best_bytes_per_second * SLOW_RATE_FRACTION;
        // Behind a slow head, no member shows a better rate.
        let min_head_rate = min_rate.max(compute_rate(&self.chain[0]) * SLOW_RATE_FRACTION);
        let (backlog_bytes, mut relay_bytes) = (self.get_backlog_bytes(), 0);
        let old_relays = BTreeMap::from_iter(
            self.chain.windows(2).map(|pair| (pair[1].address.clone(), pair[0].address.clone())),
        );
        let mut is_head_slow = false;
        for (position, node) in self.chain.iter_mut().enumerate() {
            node.grace_end
                .take_if(|(offset, deadline)| node.sampled_bytes >= *offset || now >= *deadline);
            let is_behind =
                relay_bytes >= node.received_bytes + backlog_bytes && node.grace_end.is_none();
            if position == 1 {
                is_head_slow = is_behind && compute_rate(node) < min_head_rate;
            } else if is_behind && compute_rate(node) < min_rate {
                (node.slow_count, node.pinned_bytes) = (node.slow_count + 1, node.relayed_bytes);
            }
            node.has_relay_rate = compute_rate(node) >= min_rate / 2.0;
            (node.sampled_bytes, relay_bytes) = (node.received_bytes, node.received_bytes);
        }
        if is_head_slow && now >= self.head_change.0 {
            self.change_head(now);
        }
        self.chain.sort_by_key(|node| node.slow_count);
        for position in 1..self.chain.len() {
            if old_relays[&self.chain[position].address] != self.chain[position - 1].address {
                let node = &mut self.chain[position];
                node.grace_end.get_or_insert((node.requested_bytes, now + MAX_GRACE_PERIOD));
            }
        }
    }

    /// The origin may be what limits the head, so the head gives way to only one more member each time.
    fn change_head(&mut self, now: Instant) {
        let head = &mut self.chain[1];
        (head.yield_count, head.pinned_bytes) = (head.yield_count + 1, head.relayed_bytes);
        let end = (head.yield_count + 2).min(self.chain.len());
        self.chain[1..end].rotate_left(1);
        let interval = self.head_change.1;
        self.head_change = (now + interval, interval * 2);
    }

    /// Returns where the caller reads its run, which has `length` bytes. A retry gets a member that has it,
    /// if there is one.
    pub fn locate_run(&mut self, request: &LocateChunk, length: u32) -> ChunkLocation {
        let position = self.find_position(&request.relay_address).unwrap_or(0);
        let (mut relay_position, mut depth) = (self.find_relay(position, request.offset), 0);
        if request.is_retry {
            let holders =
                (1..self.chain.len()).filter(|it| self.chain[*it].received_bytes > request.offset);
            let holders = Vec::from_iter(holders);
            self.retry_count += 1;
            relay_position = self
                .retry_count
                .checked_rem(holders.len())
                .map_or(relay_position, |it| holders[it]);
        }
        let end_offset = request.offset + self.chunk_bytes * u64::from(request.chunk_count);
        self.chain[position].requested_bytes = self.chain[position].requested_bytes.max(end_offset);
        let mut holder_position = relay_position;
        while holder_position > 0 && self.chain[holder_position].received_bytes <= request.offset {
            (holder_position, depth) =
                (self.find_relay(holder_position, request.offset), depth + 1);
        }
        let relay = &mut self.chain[relay_position];
        relay.relayed_bytes = relay.relayed_bytes.max(end_offset);
        let relay_address = relay.address.clone();
        let is_slow = self.chain[position].slow_count >= MIN_LASTING_SLOW_COUNT;
        ChunkLocation { length, relay_address, depth, is_slow }
    }

    /// Returns a position before `position`, or 0. Voters read the first window from the origin, which is
    /// the fastest way to a majority for a small payload.
    fn find_relay(&self, position: usize, offset: u64) -> usize {
        let node = &self.chain[position];
        let is_first_window = offset < self.chunk_bytes * WINDOW_CHUNK_COUNT as u64;
        if offset < node.pinned_bytes || (node.is_voter && is_first_window) {
            return 0;
        }
        let first_position = self.chain.iter().skip(1).take_while(|it| it.is_voter).count() + 1;
        let non_voter_count = (self.chain.len() - first_position) as u64;
        let short_bytes = non_voter_count * SHORT_UPLOAD_CHUNK_COUNT * self.chunk_bytes;
        match position.checked_sub(first_position + 1) {
            Some(rank) if offset.max(self.expected_bytes) < short_bytes => {
                first_position + rank / 2
            }
            // A member that was slow only for a moment must not wait for those that still are.
            _ => (self.chain[..position].iter())
                .rposition(|it| it.slow_count <= self.chain[1].slow_count || it.has_relay_rate)
                .unwrap_or(0),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the most copies that a node sends, and the highest depth, for 100 members.
    fn distribute_chunk(expected_bytes: u64) -> (u32, u32) {
        let mut tracker = Tracker::new(1, expected_bytes, Instant::now());
        let requests = Vec::from_iter((0..100).map(|member| LocateChunk {
            upload_id: 0,
            offset: WINDOW_CHUNK_COUNT as u64,
            chunk_count: 1,
            relay_address: Some(member.to_string()),
            is_voter: member % 25 == 0,
            is_retry: false,
            received_bytes: 0,
            was_slow: false,
        }));
        requests
            .iter()
            .for_each(|request| _ = tracker.record_progress(request, 0, tracker.sampled_at));
        let (mut send_counts, mut max_depth) = (BTreeMap::<_, u32>::new(), 0);
        for request in &requests {
            let location = tracker.locate_run(request, 1);
            assert!(!request.is_voter || location.depth < 4, "{:?}", request.relay_address);
            max_depth = max_depth.max(location.depth);
            *send_counts.entry(location.relay_address).or_default() += 1;
        }
        assert_eq!(send_counts[&None], 1);
        (send_counts.into_values().max().unwrap(), max_depth)
    }

    #[test]
    fn long_upload_takes_a_chain_and_a_short_one_a_tree_below_the_voters() {
        assert_eq!([1000, 10].map(distribute_chunk), [(1, 99), (2, 10)]);
    }
}

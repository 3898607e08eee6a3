//! The origin's choice of the node from which a member reads a chunk. Does no I/O.
//!
//! A node's link carries about one copy at the client's rate, so the origin sends each chunk once.
//! The voters form a chain in the order in which they ask for the chunk. A slow voter asks late and
//! so is last, and a dead one does not ask. Other members form a binary tree below a voter: a chain
//! of a hundred would keep each chunk in flight for longer than a window of chunks lasts.

use std::collections::BTreeMap;

use crate::messages::LocateChunk;

#[derive(Default)]
pub(crate) struct Tracker {
    /// By offset.
    readers: BTreeMap<u64, ChunkReaders>,
}

/// The addresses of the members that asked for one chunk, in that order.
#[derive(Default)]
struct ChunkReaders {
    voters: Vec<String>,
    non_voters: Vec<String>,
    retry_count: usize,
}

impl Tracker {
    pub fn count_voters(&self, offset: u64) -> usize {
        self.readers.get(&offset).map_or(0, |readers| readers.voters.len())
    }

    /// Returns the relay of a chunk, or `None` for the origin, and the count of non-voters through
    /// which the chunk passes first. In the first window every voter reads from the origin, which
    /// orders the voters by speed.
    pub fn select_relay(
        &mut self,
        request: &LocateChunk,
        is_first_window: bool,
    ) -> (Option<String>, u32) {
        let Some(caller) = &request.relay_address else { return (None, 0) };
        let ChunkReaders { voters, non_voters, retry_count } =
            self.readers.entry(request.offset).or_default();
        if request.is_retry {
            *retry_count += 1;
            let relay = retry_count.checked_rem(voters.len()).map(|index| voters[index].clone());
            return (relay, 0);
        }
        let readers = if request.is_voter { &mut *voters } else { &mut *non_voters };
        let index = readers.iter().position(|reader| reader == caller).unwrap_or_else(|| {
            readers.push(caller.clone());
            readers.len() - 1
        });
        match (request.is_voter, index.checked_sub(1)) {
            (true, Some(previous)) if !is_first_window => (Some(voters[previous].clone()), 0),
            (true, _) => (None, 0),
            (false, Some(previous)) => {
                (Some(non_voters[previous / 2].clone()), (index + 1).ilog2())
            }
            (false, None) => (voters.last().cloned(), 0),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_node_sends_a_chunk_more_than_twice_and_the_origin_once() {
        let mut tracker = Tracker::default();
        let mut send_counts = BTreeMap::<_, u32>::new();
        for member in 0..100 {
            let relay_address = Some(member.to_string());
            let is_voter = member % 25 == 0;
            let request = LocateChunk {
                upload_id: 0,
                offset: 0,
                chunk_count: 1,
                relay_address,
                is_voter,
                is_retry: false,
            };
            let (relay, depth) = tracker.select_relay(&request, false);
            assert!(depth <= 6, "member {member} has depth {depth}");
            *send_counts.entry(relay).or_default() += 1;
        }
        assert_eq!((send_counts[&None], send_counts.into_values().max()), (1, Some(2)));
    }
}

//! Groups the records of one shard by term.
//!
//! A direct-mapped cache gives the repetitions of a term one identifier. A rare term may get several,
//! ascending with its occurrences: sorting unites them for less than a complete hash table costs in
//! cache misses.

use std::hint::select_unpredictable;

use lockstep_codec::encoding::prefetch_line;

use super::Occurrence;
use super::records::Records;
use crate::parallel::{sort_by_unique_key, yield_core};

/// The cache fits in the level 2 cache of a core.
const MAX_CACHE_LENGTH: usize = 1 << 15;

/// In records.
const PREFETCH_DISTANCE: usize = 32;

/// The first `HEAD_BYTES` of a suffix, big-endian and padded with zeros, and then an identifier.
/// Terms contain no zero byte.
type TermKey = u128;
const HEAD_BYTES: usize = 12;

static HEAD_MASKS: [TermKey; HEAD_BYTES + 1] = {
    let (mut masks, mut length) = ([0; HEAD_BYTES + 1], 0);
    while length <= HEAD_BYTES {
        masks[length] = !(TermKey::MAX >> (8 * length));
        length += 1;
    }
    masks
};

#[inline]
fn get_head(key: TermKey) -> TermKey {
    key & HEAD_MASKS[HEAD_BYTES]
}

/// A record that waits for its cache line.
#[derive(Clone, Copy, Default)]
struct Lookup<'a> {
    head: TermKey,
    cache_index: usize,
    suffix: &'a [u8],
}

struct TermTable {
    /// By identifier. The first is unused, so that an empty cache entry matches no term.
    keys: Vec<TermKey>,
    /// By identifier, the offset in `tails`. Ends with the last term that has a full head.
    tail_offsets: Vec<u32>,
    /// The bytes after each full head, with their length before them.
    tails: Vec<u8>,
    cache: Vec<TermKey>,
}

impl TermTable {
    fn new(record_count: usize) -> Self {
        let cache = vec![0; (record_count / 2).next_power_of_two().min(MAX_CACHE_LENGTH)];
        Self { keys: vec![0], tail_offsets: Vec::new(), tails: Vec::new(), cache }
    }

    /// `key` has a full head.
    #[inline]
    fn get_tail(&self, key: TermKey) -> &[u8] {
        let tail = &self.tails[self.tail_offsets[key as u32 as usize] as usize..];
        &tail[1..=usize::from(tail[0])]
    }

    /// The suffix is `bytes[..length]`.
    #[inline(always)]
    fn begin_lookup<'a>(&self, bytes: &'a [u8], length: usize) -> Lookup<'a> {
        let window = *bytes.first_chunk().expect("records are padded");
        let head = TermKey::from_be_bytes(window) & HEAD_MASKS[length.min(HEAD_BYTES)];
        let product = u128::from((head >> 64) as u64 ^ 0x243F_6A88_85A3_08D3)
            * u128::from(head as u64 ^ 0x9E37_79B9_7F4A_7C15 ^ length as u64);
        let cache_index = (product as usize ^ (product >> 64) as usize) & (self.cache.len() - 1);
        prefetch_line(&self.cache, cache_index);
        Lookup { head, cache_index, suffix: &bytes[..length] }
    }

    /// Returns the identifier of a term.
    #[inline(always)]
    fn finish_lookup(&mut self, Lookup { head, cache_index, suffix }: Lookup) -> u32 {
        let (cached, new_id) = (self.cache[cache_index], self.keys.len());
        let mut is_hit = (get_head(cached) == head) & (cached != 0);
        if has_full_head(head) {
            let tail = &suffix[HEAD_BYTES..];
            is_hit = is_hit && self.get_tail(cached) == tail;
            if !is_hit {
                let offset = u32::try_from(self.tails.len()).expect("a shard is below 4 GiB");
                self.tail_offsets.resize(new_id + 1, offset);
                self.tails.push(tail.len() as u8);
                self.tails.extend_from_slice(tail);
            }
        }
        // Hits and misses alternate at random, so the new key is appended in either case.
        let id = select_unpredictable(is_hit, cached as u32, new_id as u32);
        self.cache[cache_index] = head | TermKey::from(id);
        self.keys.push(head | TermKey::from(id));
        self.keys.truncate(new_id + usize::from(!is_hit));
        id
    }

    /// Appends the identifier of each of `records`.
    fn intern_records(&mut self, records: Records, ids: &mut Vec<u32>) {
        let (mut lookups, mut count) = ([Lookup::default(); PREFETCH_DISTANCE], 0);
        records.visit_records(|bytes, length, _| {
            lookups[count] = self.begin_lookup(bytes, length);
            count = (count + 1) % PREFETCH_DISTANCE;
            if count == 0 {
                ids.extend(lookups.iter().map(|&lookup| self.finish_lookup(lookup)));
            }
        });
        ids.extend(lookups[..count].iter().map(|&lookup| self.finish_lookup(lookup)));
    }

    /// Returns the keys in the order of their terms, and equal terms by identifier.
    fn sort_keys(&mut self) -> Vec<TermKey> {
        let mut keys = std::mem::take(&mut self.keys);
        keys.swap_remove(0);
        sort_by_unique_key(&mut keys, |&key| key);
        yield_core();
        if !self.tails.is_empty() {
            let has_tie = |left: &TermKey, right: &TermKey| {
                has_full_head(*left) && get_head(*left) == get_head(*right)
            };
            for ties in keys.chunk_by_mut(has_tie).filter(|ties| ties.len() > 1) {
                ties.sort_by_key(|&key| self.get_tail(key));
            }
        }
        keys
    }
}

#[inline]
fn has_full_head(key: TermKey) -> bool {
    (key >> 32) as u8 != 0
}

fn scatter_records(inputs: &[Records], targets: Vec<u32>) -> Vec<Occurrence> {
    let (mut occurrences, mut index) = (vec![Occurrence::default(); targets.len()], 0);
    for records in inputs {
        records.visit_records(|_, _, occurrence| {
            if let Some(&later) = targets.get(index + PREFETCH_DISTANCE) {
                prefetch_line(&occurrences, later as usize);
            }
            occurrences[targets[index] as usize] = occurrence;
            index += 1;
        });
    }
    occurrences
}

/// Calls `visit` with each suffix of `inputs` in order, and with its occurrences by ordinal. The
/// inputs are in document order.
pub(super) fn visit_sorted_terms(inputs: &[Records], mut visit: impl FnMut(&[u8], &[Occurrence])) {
    let record_count = inputs.iter().map(|records| records.record_count).sum();
    let (mut table, mut ids) = (TermTable::new(record_count), Vec::with_capacity(record_count));
    inputs.iter().for_each(|&records| table.intern_records(records, &mut ids));
    let mut counters = vec![0_u32; table.keys.len()];
    ids.iter().for_each(|&id| counters[id as usize] += 1);
    let (keys, mut total) = (table.sort_keys(), 0);
    let ends = Vec::from_iter(keys.iter().map(|&key| {
        total += std::mem::replace(&mut counters[key as u32 as usize], total);
        total
    }));
    // Each identifier becomes the index of its record in the result.
    yield_core();
    for id in &mut ids {
        let counter = &mut counters[*id as usize];
        *id = std::mem::replace(counter, *counter + 1);
    }
    let occurrences = scatter_records(inputs, ids);
    let (mut start, mut suffix) = (0, Vec::new());
    for (index, (&key, end)) in keys.iter().zip(ends).enumerate() {
        let is_repeated = keys.get(index + 1).is_some_and(|&next| {
            get_head(next) == get_head(key)
                && (!has_full_head(key) || table.get_tail(next) == table.get_tail(key))
        });
        if is_repeated {
            continue;
        }
        let occurrences = &occurrences[std::mem::replace(&mut start, end as usize)..end as usize];
        let head =
            &key.to_be_bytes()[..size_of_val(&key) - get_head(key).trailing_zeros() as usize / 8];
        if has_full_head(key) {
            head.clone_into(&mut suffix);
            suffix.extend_from_slice(table.get_tail(key));
            visit(&suffix, occurrences);
        } else {
            visit(head, occurrences);
        }
    }
}

//! Groups the records of one shard by term.
//!
//! A direct-mapped cache gives the repetitions of a term one identifier. A rare term may get several,
//! ascending with its occurrences: sorting unites them for less than a complete hash table costs in
//! cache misses.

use std::hint::select_unpredictable;

use lockstep_codec::encoding::prefetch_line;

use super::occurrence::convert_counts_to_offsets;
use super::records::Records;
use super::{Occurrence, sort_by_ordinal};
use crate::OrdinalMap;
use crate::parallel::yield_core;

/// The cache fits in the level 2 cache of a core.
const MAX_CACHE_LENGTH: usize = 1 << 15;

const MAX_RESERVED_KEY_COUNT: usize = 1 << 19;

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
        // Growing would copy the keys, and unused capacity is never touched.
        let mut keys = Vec::with_capacity(record_count.min(MAX_RESERVED_KEY_COUNT) + 2);
        keys.push(0);
        Self { keys, tail_offsets: Vec::new(), tails: Vec::new(), cache }
    }

    /// `key` has a full head.
    #[inline]
    fn get_tail(&self, key: TermKey) -> &[u8] {
        let tail = &self.tails[self.tail_offsets[key as u32 as usize] as usize..];
        &tail[1..=usize::from(tail[0])]
    }

    /// Starts to load the tail of a later one of `keys`, and the offset of a still later one.
    #[inline]
    fn prefetch_tails(&self, keys: &[TermKey]) {
        let get_id = |index: usize| {
            keys.get(index).filter(|&&key| has_full_head(key)).map(|&key| key as u32 as usize)
        };
        get_id(PREFETCH_DISTANCE).inspect(|&id| prefetch_line(&self.tail_offsets, id));
        get_id(PREFETCH_DISTANCE / 2)
            .inspect(|&id| prefetch_line(&self.tails, self.tail_offsets[id] as usize));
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
        keys.remove(0);
        sort_by_heads(&mut keys, &mut Vec::new(), 0);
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

/// Sorts `keys`, whose identifiers ascend and whose first `depth` bytes are equal, by a radix sort.
fn sort_by_heads(keys: &mut [TermKey], buffer: &mut Vec<TermKey>, depth: usize) {
    const MIN_RADIX_LENGTH: usize = 192;
    const KEYS_PER_YIELD: usize = 1 << 15;
    if keys.len() < MIN_RADIX_LENGTH || depth == HEAD_BYTES {
        return keys.sort_unstable();
    }
    let byte_offset = if cfg!(target_endian = "big") { depth } else { 15 - depth };
    let get_byte = |key: &TermKey| usize::from(bytemuck::bytes_of(key)[byte_offset]);
    let mut offsets = [0; 256];
    buffer.clear();
    buffer.reserve_exact(keys.len());
    for keys in keys.chunks(KEYS_PER_YIELD) {
        yield_core();
        keys.iter().for_each(|key| offsets[get_byte(key)] += 1);
        buffer.extend_from_slice(keys);
    }
    convert_counts_to_offsets(&mut offsets);
    for sources in buffer.chunks(KEYS_PER_YIELD) {
        yield_core();
        for key in sources {
            let offset = &mut offsets[get_byte(key)];
            keys[*offset as usize] = *key;
            *offset += 1;
        }
    }
    // The terms with a zero at `depth` have ended, and are equal.
    for bounds in offsets.windows(2).filter(|bounds| bounds[1] - bounds[0] > 1) {
        sort_by_heads(&mut keys[bounds[0] as usize..bounds[1] as usize], buffer, depth + 1);
    }
}

#[inline]
fn has_full_head(key: TermKey) -> bool {
    (key >> 32) as u8 != 0
}

fn scatter_records(
    inputs: &[Records],
    targets: Vec<u32>,
    map_ordinal: impl Fn(u32) -> u32,
) -> Vec<Occurrence> {
    let (mut occurrences, mut index) = (vec![Occurrence::default(); targets.len()], 0);
    for records in inputs {
        records.visit_records(|_, _, occurrence| {
            if let Some(&later) = targets.get(index + PREFETCH_DISTANCE) {
                prefetch_line(&occurrences, later as usize);
            }
            occurrences[targets[index] as usize] =
                Occurrence { ordinal: map_ordinal(occurrence.ordinal), ..occurrence };
            index += 1;
        });
    }
    occurrences
}

/// Sorts the `occurrences` of one term, and returns those whose documents are not deleted.
#[inline]
fn restore_order(occurrences: &mut [Occurrence]) -> &[Occurrence] {
    let mut length = 0;
    for index in 0..occurrences.len() {
        occurrences[length] = occurrences[index];
        length += usize::from(occurrences[index].ordinal != OrdinalMap::DELETED);
    }
    sort_by_ordinal(&mut occurrences[..length]);
    &occurrences[..length]
}

/// Calls `visit` with each suffix of `inputs` in order, and with its occurrences by ordinal. The
/// inputs are in document order, unless `ordinal_map` replaces their ordinals.
pub(super) fn visit_sorted_terms(
    inputs: &[Records],
    ordinal_map: Option<&[u32]>,
    mut visit: impl FnMut(&[u8], &[Occurrence]),
) {
    let record_count = inputs.iter().map(|records| records.record_count).sum();
    let (mut table, mut ids) = (TermTable::new(record_count), Vec::with_capacity(record_count));
    inputs.iter().for_each(|&records| table.intern_records(records, &mut ids));
    let mut counters = vec![0_u32; table.keys.len()];
    ids.iter().for_each(|&id| counters[id as usize] += 1);
    let (keys, mut total) = (table.sort_keys(), 0);
    let ends = Vec::from_iter(keys.iter().enumerate().map(|(index, &key)| {
        let later = keys.get(index + PREFETCH_DISTANCE);
        later.inspect(|&&later| prefetch_line(&counters, later as u32 as usize));
        total += std::mem::replace(&mut counters[key as u32 as usize], total);
        total
    }));
    // Each identifier becomes the index of its record in the result.
    yield_core();
    for id in &mut ids {
        let counter = &mut counters[*id as usize];
        *id = std::mem::replace(counter, *counter + 1);
    }
    let mut occurrences = match ordinal_map {
        Some(map) => scatter_records(inputs, ids, |ordinal| map[ordinal as usize]),
        None => scatter_records(inputs, ids, std::convert::identity),
    };
    let (mut start, mut suffix) = (0, Vec::new());
    for (index, (&key, end)) in keys.iter().zip(ends).enumerate() {
        table.prefetch_tails(&keys[index..]);
        let is_repeated = keys.get(index + 1).is_some_and(|&next| {
            get_head(next) == get_head(key)
                && (!has_full_head(key) || table.get_tail(next) == table.get_tail(key))
        });
        if is_repeated {
            continue;
        }
        let occurrences =
            &mut occurrences[std::mem::replace(&mut start, end as usize)..end as usize];
        let occurrences =
            if ordinal_map.is_some() { restore_order(occurrences) } else { occurrences };
        if occurrences.is_empty() {
            continue;
        }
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

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::prelude::*;

    use super::super::records::{PADDING_BYTES, RecordWriter};
    use super::*;

    /// The terms evict each other from the cache, so that most of them get several identifiers.
    #[test]
    fn terms_and_their_occurrences_are_in_order() {
        let random = &mut StdRng::seed_from_u64(1);
        for _ in 0..40 {
            let (mut writer, mut expected) = (RecordWriter::default(), BTreeMap::new());
            let shared_length = *[1, 6, 11, 13].choose(random).unwrap();
            for ordinal in 0..random.random_range(1..3000) {
                let mut term = vec![b'a'; shared_length];
                term.extend(
                    (0..random.random_range(0..7)).map(|_| random.random_range(b'a'..b'd')),
                );
                let occurrence = Occurrence { ordinal, field: 0, position: ordinal % 200 };
                writer.append_record(&term, occurrence);
                expected.entry(term[1..].to_vec()).or_insert_with(Vec::new).push(occurrence);
            }
            writer.bytes.extend([0; PADDING_BYTES]);
            let (bytes, record_count) = (&writer.bytes[..], writer.record_count);
            let (records, mut actual) =
                (Records { bytes, record_count, first_ordinal: 0, field_map: &[0] }, Vec::new());
            visit_sorted_terms(&[records], None, |term, list| {
                actual.push((term.to_vec(), list.to_vec()))
            });
            assert_eq!(actual, Vec::from_iter(expected));
        }
    }
}

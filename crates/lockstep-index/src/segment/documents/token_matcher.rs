//! Finds the longest token at the start of a text, by a binary search over token lengths.
//!
//! The OnPair crate encodes only with a dictionary that the same process has just trained. This
//! matcher lets later segments use a stored one.
//!
//! A perfect hash table holds each token, and each prefix of it at which the search must turn to
//! greater lengths. Four probes without a branch cover the lengths 2 to 16, and a hash has 32 bits, so
//! vectors search at many offsets at once (journal/bulk-indexing.md).

use std::cmp::Reverse;
use std::hint::black_box;

use foldhash::HashMap;

pub(super) const MAX_TOKEN_BYTES: usize = 16;
pub(super) const MAX_CODE_BITS: u8 = 14;

/// The offsets at which [`TokenMatcher::match_lanes`] searches at a time.
pub(super) const LANE_COUNT: usize = 32;

/// The distance of each probe from the longest length that is known to match.
const PROBE_STEPS: [usize; 4] = [8, 4, 2, 1];

/// The bits of a [`Candidate`] below its fingerprint.
const FINGERPRINT_SHIFT: u32 = 18;
/// The low bits of a product depend on too few bits of its factors.
const INDEX_SHIFT: u32 = 2;
const HASH_SEED: u32 = 0x243F_6A88;
const HASH_FACTOR: u32 = 0x9E37_79B1;

/// The next bytes of a text, padded with zeros.
pub(super) type Window = [u8; MAX_TOKEN_BYTES];

/// The offsets at which the lanes start and end.
type LaneBounds = ([u32; LANE_COUNT], [u32; LANE_COUNT]);
type Row = [Candidate; LANE_COUNT];

/// From the high bits to the low ones: the fingerprint of a prefix, and the length minus one and the
/// code of the longest token within it. After a collision of fingerprints, the token is arbitrary.
#[derive(Clone, Copy, Default, Debug, PartialEq)]
pub(super) struct Candidate(u32);

impl Candidate {
    fn new(code: u16, length: usize) -> Self {
        Self((length as u32 - 1) << MAX_CODE_BITS | u32::from(code))
    }

    #[inline(always)]
    pub fn get_code(self) -> u16 {
        self.0 as u16 & ((1 << MAX_CODE_BITS) - 1)
    }

    #[inline(always)]
    pub fn get_length(self) -> usize {
        (self.0 >> MAX_CODE_BITS) as usize % MAX_TOKEN_BYTES + 1
    }
}

/// `hash` is that of the preceding words.
#[inline(always)]
fn hash_word(hash: u32, word: u32) -> u32 {
    let sum = hash.wrapping_add(word);
    (sum ^ sum >> 15).wrapping_mul(HASH_FACTOR)
}

fn hash_prefix(prefix: &[u8]) -> u32 {
    let read_word =
        |bytes: &[u8]| bytes.iter().fold(0, |word, &byte| word >> 8 | u32::from(byte) << 24);
    prefix.chunks(4).map(read_word).fold(HASH_SEED, hash_word)
}

/// Both tables have a power of two as their length.
pub(super) struct TokenMatcher {
    /// A zero is taken for the padding after a text, so its length is that of a window.
    byte_candidates: [Candidate; 256],
    /// For each bucket of hashes, the value that moves them to distinct entries.
    displacements: Vec<u16>,
    entries: Vec<Candidate>,
}

impl TokenMatcher {
    /// `tokens` are ordered by code, and include every single byte.
    pub fn new<'a>(tokens: impl Iterator<Item = &'a [u8]>) -> Self {
        let codes: HashMap<_, u16> = tokens.zip(0..).collect();
        let mut hashes = Vec::new();
        for &token in codes.keys() {
            let mut matched = 1;
            for step in PROBE_STEPS {
                if matched + step <= token.len() {
                    matched += step;
                    let find_token =
                        |length| Some(Candidate::new(*codes.get(&token[..length])?, length));
                    let candidate = (1..=matched).rev().find_map(find_token);
                    let hash = hash_prefix(&token[..matched]);
                    hashes.push((hash, candidate.expect("every byte is a token").0));
                }
            }
        }
        hashes.sort_unstable();
        hashes.dedup();
        let entry_count = (hashes.len() * 4 / 3).next_power_of_two().clamp(64, 1 << 16);
        let create_candidate = |byte: usize| {
            Candidate::new(codes[&[byte as u8][..]], if byte == 0 { MAX_TOKEN_BYTES } else { 1 })
        };
        let mut matcher = Self {
            byte_candidates: std::array::from_fn(create_candidate),
            displacements: vec![0; entry_count / 4],
            entries: vec![create_candidate(0xFF); entry_count],
        };
        matcher.insert_hashes(hashes);
        matcher
    }

    /// Places the largest buckets first. A prefix that finds no entry only costs compression.
    fn insert_hashes(&mut self, mut hashes: Vec<(u32, u32)>) {
        hashes.sort_by_key(|&(hash, _)| (self.get_bucket(hash), self.get_entry_index(hash, 0)));
        hashes
            .dedup_by_key(|&mut (hash, _)| (self.get_bucket(hash), self.get_entry_index(hash, 0)));
        let mut buckets = Vec::from_iter(
            hashes.chunk_by(|left, right| self.get_bucket(left.0) == self.get_bucket(right.0)),
        );
        buckets.sort_by_key(|bucket| Reverse(bucket.len()));
        let mut is_used = vec![false; self.entries.len()];
        for bucket in buckets {
            let is_free = |hash, displacement| !is_used[self.get_entry_index(hash, displacement)];
            let fits =
                |&displacement: &u16| bucket.iter().all(|&(hash, _)| is_free(hash, displacement));
            let Some(displacement) = (0..=(self.entries.len() - 1) as u16).find(fits) else {
                continue;
            };
            for &(hash, candidate) in bucket {
                let (bucket_index, entry_index) =
                    (self.get_bucket(hash), self.get_entry_index(hash, displacement));
                self.displacements[bucket_index] = displacement;
                self.entries[entry_index] =
                    Candidate(hash >> FINGERPRINT_SHIFT << FINGERPRINT_SHIFT | candidate);
                is_used[entry_index] = true;
            }
        }
    }

    #[inline(always)]
    fn get_bucket(&self, hash: u32) -> usize {
        (hash >> FINGERPRINT_SHIFT) as usize & (self.displacements.len() - 1)
    }

    #[inline(always)]
    fn get_entry_index(&self, hash: u32, displacement: u16) -> usize {
        ((hash >> INDEX_SHIFT) as usize ^ usize::from(displacement)) & (self.entries.len() - 1)
    }

    #[inline(always)]
    pub fn get_byte_code(&self, byte: u8) -> u16 {
        self.byte_candidates[usize::from(byte)].get_code()
    }

    /// Updates the `candidates` whose prefix has an entry, and returns a mask for each of those.
    /// The loads have a loop of their own, so that the compiler vectorizes the others. Gather
    /// instructions were slower.
    #[inline(always)]
    fn probe_hashes<const COUNT: usize>(
        &self,
        compute_hash: impl Fn(usize) -> u32,
        candidates: &mut [u32; COUNT],
    ) -> [u32; COUNT] {
        assert!(!self.displacements.is_empty() && !self.entries.is_empty());
        let [mut hashes, mut entries, mut masks] = [[0; COUNT]; 3];
        for (lane, hash) in hashes.iter_mut().enumerate() {
            *hash = compute_hash(lane);
        }
        // Extracting each lane from a register would take longer than reading it from memory.
        for (entry, &hash) in entries.iter_mut().zip(black_box(&hashes)) {
            let displacement = self.displacements[self.get_bucket(hash)];
            *entry = self.entries[self.get_entry_index(hash, displacement)].0;
        }
        let entries = black_box(&entries);
        for lane in 0..COUNT {
            let is_match = (entries[lane] ^ hashes[lane]) >> FINGERPRINT_SHIFT == 0;
            masks[lane] = u32::from(is_match).wrapping_neg();
            candidates[lane] ^= (candidates[lane] ^ entries[lane]) & masks[lane];
        }
        masks
    }

    /// Returns the longest token that starts at each of `offsets`.
    #[inline(always)]
    pub fn find_candidates<const COUNT: usize>(
        &self,
        bytes: &[u8],
        offsets: &[u32; COUNT],
    ) -> [Candidate; COUNT] {
        let (mut windows, mut candidates) = ([[0; 4]; COUNT], [0; COUNT]);
        for lane in 0..COUNT {
            let window = get_window(bytes, offsets[lane] as usize);
            windows[lane] = bytemuck::cast::<_, [u32; 4]>(*window).map(u32::from_le);
            candidates[lane] = self.byte_candidates[usize::from(window[0])].0;
        }
        // The words in which the token may end, each with the hash of those before it.
        let [mut words, mut hashes] = [[[HASH_SEED; COUNT]; 4]; 2];
        for lane in 0..COUNT {
            let mut hash = HASH_SEED;
            for index in 0..4 {
                (words[index][lane], hashes[index][lane]) = (windows[lane][index], hash);
                hash = hash_word(hash, windows[lane][index]);
            }
        }
        for half in [2, 1] {
            let compute_hash = |lane: usize| hash_word(hashes[half][lane], words[half][lane] << 24);
            let masks = self.probe_hashes(compute_hash, &mut candidates);
            for index in 0..half {
                for lane in 0..COUNT {
                    words[index][lane] ^=
                        (words[index][lane] ^ words[half + index][lane]) & masks[lane];
                    hashes[index][lane] ^=
                        (hashes[index][lane] ^ hashes[half + index][lane]) & masks[lane];
                }
            }
        }
        let (words, hashes) = (&words[0], &hashes[0]);
        let masks =
            self.probe_hashes(|lane| hash_word(hashes[lane], words[lane] << 8), &mut candidates);
        let select_prefix =
            |lane: usize| words[lane] & masks[lane] | words[lane] << 16 & !masks[lane];
        self.probe_hashes(|lane| hash_word(hashes[lane], select_prefix(lane)), &mut candidates);
        candidates.map(Candidate)
    }

    /// Parses `bytes` from each of `starts` on, until every lane has reached its element of `ends`.
    /// Row `n` of `rows` gets the candidate `n` of each lane. A window follows each end.
    pub fn match_lanes(&self, bytes: &[u8], bounds: LaneBounds, rows: &mut Vec<Row>) {
        #[cfg(target_arch = "x86_64")]
        if is_x86_feature_detected!("avx2") {
            #[target_feature(enable = "avx2")]
            fn match_with_avx2(
                matcher: &TokenMatcher,
                bytes: &[u8],
                bounds: LaneBounds,
                rows: &mut Vec<Row>,
            ) {
                matcher.fill_rows(bytes, bounds, rows);
            }
            // SAFETY: the processor has the feature that the function enables.
            return unsafe { match_with_avx2(self, bytes, bounds, rows) };
        }
        self.fill_rows(bytes, bounds, rows);
    }

    #[inline(always)]
    fn fill_rows(&self, bytes: &[u8], (mut offsets, ends): LaneBounds, rows: &mut Vec<Row>) {
        rows.clear();
        while offsets != ends {
            let row = self.find_candidates(bytes, &offsets);
            for lane in 0..LANE_COUNT {
                offsets[lane] = ends[lane].min(offsets[lane] + row[lane].get_length() as u32);
            }
            rows.push(row);
        }
    }
}

#[inline(always)]
pub(super) fn get_window(bytes: &[u8], offset: usize) -> &Window {
    bytes[offset..offset + MAX_TOKEN_BYTES].try_into().expect("the slice is a window")
}

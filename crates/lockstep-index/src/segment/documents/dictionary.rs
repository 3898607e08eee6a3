//! Compression of single documents with an OnPair dictionary (journal/document-store.md).
//!
//! A compressed document is a sequence of bit-packed token codes, padded to a whole byte. Each code
//! depends only on the dictionary and on the next `MAX_TOKEN_BYTES` bytes of the text.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock, Weak};

use onpair::{Dictionary as _, DictionaryView};
use parking_lot::Mutex;

use super::token_matcher::{
    Candidate, LANE_COUNT, MAX_CODE_BITS, MAX_TOKEN_BYTES, TokenMatcher, Window, get_window,
};
use crate::parallel::yield_core;
use lockstep_codec::encoding::prefetch_line;
use lockstep_codec::tokens::{decode_tokens, visit_codes};

/// The bytes that one lane of the matcher parses at a time. It is no multiple of a page, at which
/// the lanes would compete for one set of the cache.
const LANE_BYTES: usize = 2048 + 64;

/// The part of a training sample in which the tokens are counted.
const COUNTED_SAMPLE_BYTES: usize = 1 << 20;

/// By the length of a token minus one.
static LENGTH_MASKS: [u128; MAX_TOKEN_BYTES] = {
    let (mut masks, mut index) = ([0; MAX_TOKEN_BYTES], 0);
    while index < MAX_TOKEN_BYTES {
        masks[index] = u128::MAX >> (8 * (MAX_TOKEN_BYTES - 1 - index));
        index += 1;
    }
    masks
};

/// Texts to compress together.
#[derive(Default)]
pub(super) struct TextBatch {
    /// A window of zeros follows each text.
    bytes: Vec<u8>,
    ends: Vec<usize>,
}

impl TextBatch {
    pub fn push_text(&mut self, text: &[u8]) {
        self.bytes.extend_from_slice(text);
        self.ends.push(self.bytes.len());
        self.bytes.extend_from_slice(&Window::default());
    }
}

pub(crate) struct Dictionary {
    /// Padded to a fixed stride, so that a token's address needs no load. The last byte of a shorter
    /// token is its length, so that decoding reads one cache line for it.
    tokens: Vec<[u8; MAX_TOKEN_BYTES]>,
    token_lengths: Vec<u8>,
    /// At least 8, so that the padding of a document cannot hold a code.
    code_bits: usize,
    /// Built by the first compression.
    matcher: OnceLock<TokenMatcher>,
}

impl Dictionary {
    pub fn train(sample: &[Vec<u8>]) -> Arc<Self> {
        let config = onpair::Config {
            max_dict_bits: MAX_CODE_BITS.try_into().expect("OnPair supports 9 to 16 bits"),
            threshold: 1.0.try_into().expect("the whole sample is a valid fraction"),
            seed: Some(0),
        };
        let trained = onpair::Parser::train_rows(sample, config).dict;
        let view = trained.as_view();
        let tokens = (0..trained.num_tokens()).map(|code| view.token(code as u16));
        // JSON has no control characters, which would pass for a length.
        let is_valid = |token: &&[u8]| {
            token.get(MAX_TOKEN_BYTES - 1).is_none_or(|&last| usize::from(last) >= MAX_TOKEN_BYTES)
        };
        Self::open(&serialize_tokens(tokens.filter(is_valid))).sort_by_frequency(sample)
    }

    /// Puts the frequent tokens of `sample` first, so that they share cache lines and pages.
    fn sort_by_frequency(&self, sample: &[Vec<u8>]) -> Arc<Self> {
        let step = sample.iter().map(Vec::len).sum::<usize>() / COUNTED_SAMPLE_BYTES + 1;
        let mut texts = TextBatch::default();
        sample.iter().step_by(step).for_each(|text| texts.push_text(text));
        let mut tokens = Vec::from_iter(self.iterate_tokens().map(|token| (0u32, token)));
        self.parse_texts(&texts, |codes| {
            codes.iter().for_each(|&code| tokens[usize::from(code)].0 += 1)
        });
        tokens.sort_by_key(|&(count, _)| std::cmp::Reverse(count));
        Self::open(&serialize_tokens(tokens.into_iter().map(|(_, token)| token)))
    }

    /// Reads the result of [`Self::serialize`]. Equal dictionaries are one value in the process, so
    /// that the segments of an index share its cache lines, and `Arc::ptr_eq` compares content.
    pub fn open(bytes: &[u8]) -> Arc<Self> {
        static OPEN: Mutex<BTreeMap<u128, Weak<Dictionary>>> = Mutex::new(BTreeMap::new());
        // A page error between two passes over a map would store wrong tokens under the right hash.
        let mut bytes = &bytes.to_vec()[..];
        let hash = twox_hash::XxHash3_128::oneshot(bytes);
        let mut open = OPEN.lock();
        if let Some(dictionary) = open.get(&hash).and_then(Weak::upgrade) {
            return dictionary;
        }
        let (mut tokens, mut token_lengths) = (Vec::new(), Vec::new());
        while let Some((&length, rest)) = bytes.split_first() {
            let (token, mut padded);
            ((token, bytes), padded) = (rest.split_at(length.into()), [0; MAX_TOKEN_BYTES]);
            padded[MAX_TOKEN_BYTES - 1] = length;
            padded[..token.len()].copy_from_slice(token);
            tokens.push(padded);
            token_lengths.push(length);
        }
        tokens.shrink_to_fit();
        let code_bits = tokens.len().next_power_of_two().ilog2().max(8) as usize;
        let dictionary =
            Arc::new(Self { tokens, token_lengths, code_bits, matcher: OnceLock::new() });
        open.retain(|_, dictionary| dictionary.strong_count() > 0);
        open.insert(hash, Arc::downgrade(&dictionary));
        dictionary
    }

    pub fn serialize(&self) -> Vec<u8> {
        serialize_tokens(self.iterate_tokens())
    }

    fn iterate_tokens(&self) -> impl Iterator<Item = &[u8]> {
        self.tokens.iter().zip(&self.token_lengths).map(|(token, &length)| &token[..length.into()])
    }

    /// Whether `window` starts with the token of `candidate`.
    #[inline(always)]
    fn is_match(&self, candidate: Candidate, window: &Window) -> bool {
        let token = u128::from_le_bytes(self.tokens[usize::from(candidate.get_code())]);
        (token ^ u128::from_le_bytes(*window)) & LENGTH_MASKS[candidate.get_length() - 1] == 0
    }

    /// Calls `visit` with the codes of each of `texts`.
    ///
    /// The lanes of the matcher start at arbitrary offsets. Two parses are equal from their first common
    /// token boundary, so only the few tokens before that are matched again.
    pub(super) fn parse_texts(&self, texts: &TextBatch, mut visit: impl FnMut(&[u16])) {
        let Some(&length) = texts.ends.last() else { return };
        let matcher = self.matcher.get_or_init(|| TokenMatcher::new(self.iterate_tokens()));
        let (mut text_ends, mut codes, mut rows) = (texts.ends.iter(), Vec::new(), Vec::new());
        let mut take_text_end = || *text_ends.next().expect("the last text ends after every lane");
        let (mut offset, mut text_end) = (0, take_text_end());
        for block_start in (0..length).step_by(LANE_COUNT * LANE_BYTES) {
            yield_core();
            let lane_bytes = (length - block_start).div_ceil(LANE_COUNT).min(LANE_BYTES);
            let get_start = |lane: usize| length.min(block_start + lane * lane_bytes);
            let [starts, ends] = [0, 1].map(|shift| {
                std::array::from_fn(|lane| (get_start(lane + shift) - block_start) as u32)
            });
            matcher.match_lanes(&texts.bytes[block_start..], (starts, ends), &mut rows);
            for lane in 0..LANE_COUNT {
                let (mut lane_offset, lane_end) = (get_start(lane), get_start(lane + 1));
                let mut candidates = rows.iter().map(|row| row[lane]);
                candidates.clone().for_each(|it| prefetch_line(&self.tokens, it.get_code().into()));
                while offset < lane_end {
                    if offset == text_end {
                        visit(&codes);
                        codes.clear();
                        (offset, text_end) = (offset + MAX_TOKEN_BYTES, take_text_end());
                        continue;
                    }
                    let window = get_window(&texts.bytes, offset);
                    let candidate = if lane_offset > offset {
                        matcher.find_candidates(window, &[0])[0]
                    } else {
                        let candidate = candidates.next().expect("the rows reach the lane's end");
                        let is_behind = lane_offset < offset;
                        lane_offset += candidate.get_length();
                        if is_behind {
                            continue;
                        }
                        candidate
                    };
                    let end = offset + candidate.get_length();
                    if end <= text_end && self.is_match(candidate, window) {
                        codes.push(candidate.get_code());
                        offset = end;
                    } else {
                        std::hint::cold_path();
                        codes.push(matcher.get_byte_code(window[0]));
                        offset += 1;
                    }
                }
            }
        }
        visit(&codes);
    }

    /// Appends the compressed form of the text of `codes`.
    pub(super) fn pack_codes(&self, codes: &[u16], bytes: &mut Vec<u8>) {
        let end = bytes.len() + (codes.len() * self.code_bits).div_ceil(8);
        // Eight codes fill whole bytes.
        let (groups, rest) = codes.as_chunks::<8>();
        let mut last_group = [0; 8];
        last_group[..rest.len()].copy_from_slice(rest);
        for group in groups.iter().chain([&last_group]) {
            let [low, high] = [&group[..4], &group[4..]].map(|codes| {
                codes.iter().rfold(0, |bits, &code| bits << self.code_bits | u64::from(code))
            });
            let length = bytes.len() + self.code_bits;
            let bits = u128::from(high) << (4 * self.code_bits % 64) | u128::from(low);
            bytes.extend_from_slice(&bits.to_le_bytes());
            bytes.truncate(length);
        }
        bytes.truncate(end);
    }

    #[inline(always)]
    pub(super) fn get_token_length(&self, code: u16) -> usize {
        self.token_lengths[usize::from(code)].into()
    }

    pub(super) fn get_token(&self, code: u16) -> &[u8] {
        &self.tokens[usize::from(code)][..self.get_token_length(code)]
    }

    /// Calls `visit` with each of the codes in `bytes`.
    #[inline(always)]
    pub(super) fn visit_codes(&self, bytes: &[u8], visit: impl FnMut(u16)) {
        visit_codes(bytes, self.code_bits, visit);
    }

    /// Appends the text whose compressed form is `bytes` to `output`.
    pub fn decompress_text(&self, bytes: &[u8], output: &mut Vec<u8>) {
        decode_tokens(&self.tokens, self.code_bits, bytes, output);
    }

    /// Starts loading the tokens of the compressed text `bytes`, which need not be valid.
    #[inline]
    pub fn prefetch_tokens(&self, bytes: &[u8]) {
        self.visit_codes(bytes, |code| prefetch_line(&self.tokens, code.into()));
    }
}

fn serialize_tokens<'a>(tokens: impl Iterator<Item = &'a [u8]>) -> Vec<u8> {
    let mut bytes = Vec::new();
    for token in tokens {
        bytes.push(token.len() as u8);
        bytes.extend_from_slice(token);
    }
    bytes
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::super::revisions::RevisionBatch;
    use super::*;

    fn generate_text(random: &mut StdRng) -> Vec<u8> {
        let words: [&[u8]; 6] =
            [b"brake pad, front axle ", b"brake", b"\"price\":", b"1", b"25", b"\0\xFF"];
        let mut text = Vec::new();
        for _ in 0..random.random_range(0..40) {
            match words.get(random.random_range(0..7)) {
                Some(word) => text.extend_from_slice(word),
                None => text.push(random.random()),
            }
        }
        text
    }

    fn compress_texts(dictionary: &Dictionary, texts: &[Vec<u8>]) -> Vec<Vec<u8>> {
        let mut batch = RevisionBatch::new(dictionary);
        texts.iter().for_each(|text| batch.push_text(text, Default::default()));
        split_texts(batch.compress_texts())
    }

    fn split_texts((bytes, ends): (Vec<u8>, Vec<usize>)) -> Vec<Vec<u8>> {
        let mut start = 0;
        ends.into_iter()
            .map(|end| bytes[std::mem::replace(&mut start, end)..end].to_vec())
            .collect()
    }

    #[test]
    fn texts_compress_as_well_as_with_the_longest_tokens() {
        let random = &mut StdRng::seed_from_u64(2);
        let mut sample = Vec::from_iter((0..20_000).map(|_| generate_text(random)));
        // JSON has no zeros, with which the end of a text is padded.
        sample.iter_mut().for_each(|text| text.retain(|&byte| byte != 0));
        let dictionary = Dictionary::train(&sample);
        let tokens = std::collections::HashSet::<_>::from_iter(dictionary.iterate_tokens());
        let texts = &sample[..500];
        let count_bytes = |mut text: &[u8]| {
            let split_token = || {
                let mut lengths = (1..=text.len().min(MAX_TOKEN_BYTES)).rev();
                text.split_off(..lengths.find(|&length| tokens.contains(&text[..length]))?)
            };
            (std::iter::from_fn(split_token).count() * dictionary.code_bits).div_ceil(8)
        };
        let expected_bytes: usize = texts.iter().map(|text| count_bytes(text)).sum();
        let actual_bytes = compress_texts(&dictionary, texts).concat().len();
        assert!(actual_bytes <= expected_bytes * 101 / 100, "{actual_bytes} > {expected_bytes}");
    }

    #[test]
    fn a_text_has_the_same_codes_in_any_batch_and_round_trips() {
        let random = &mut StdRng::seed_from_u64(1);
        for sample_length in [1, 30, 20_000] {
            let sample = Vec::from_iter((0..sample_length).map(|_| generate_text(random)));
            let dictionary = Dictionary::train(&sample);
            assert!(Arc::ptr_eq(&dictionary, &Dictionary::open(&dictionary.serialize())));
            let mut texts = Vec::from_iter((0..2000).map(|_| generate_text(random)));
            // Lanes never meet in a repeated byte, and a long text spans several blocks.
            texts.extend([vec![b'1'; 9000], vec![0; 40], texts.concat(), Vec::new(), Vec::new()]);
            let results = compress_texts(&dictionary, &texts);
            assert_eq!(results.len(), texts.len());
            for (text, compressed) in texts.into_iter().zip(results) {
                let mut decoded = Vec::new();
                dictionary.decompress_text(&compressed, &mut decoded);
                assert_eq!(decoded, text);
                assert_eq!(compress_texts(&dictionary, &[text]), [compressed]);
            }
        }
    }

    #[test]
    fn recompression_equals_compression() {
        let random = &mut StdRng::seed_from_u64(4);
        for sample_length in [1, 30, 20_000] {
            let mut sample = Vec::from_iter((0..sample_length).map(|_| generate_text(random)));
            sample.extend(vec![vec![b'x'; 100]; sample_length / 30]);
            let dictionary = Dictionary::train(&sample);
            let (mut old_texts, mut texts) = (Vec::new(), Vec::new());
            for _ in 0..3000 {
                // The parses of a repeated byte do not meet.
                let middle = vec![b'x'; random.random_range(0..2) * random.random_range(0..200)];
                let mut text = [generate_text(random), middle, generate_text(random)].concat();
                old_texts.push(text.clone());
                let start = random.random_range(0..=text.len());
                let insertion = generate_text(random).into_iter().take(random.random_range(0..20));
                text.splice(start..text.len().min(start + random.random_range(0..9)), insertion);
                texts.push(text);
            }
            let mut batch = RevisionBatch::new(&dictionary);
            let old_versions = compress_texts(&dictionary, &old_texts).into_iter().zip(old_texts);
            for (text, (compressed, old_text)) in texts.iter().zip(old_versions) {
                batch.push_text(text, (&compressed, &old_text));
            }
            assert!(split_texts(batch.compress_texts()) == compress_texts(&dictionary, &texts));
        }
    }

    #[test]
    fn the_lanes_find_the_candidates_of_single_searches() {
        let random = &mut StdRng::seed_from_u64(3);
        let sample = Vec::from_iter((0..5000).map(|_| generate_text(random)));
        let matcher = TokenMatcher::new(Dictionary::train(&sample).iterate_tokens());
        let (bytes, mut rows) = (sample.concat(), Vec::new());
        for start in (0..100_000).step_by(LANE_COUNT) {
            let starts = std::array::from_fn(|lane| start + lane as u32);
            matcher.match_lanes(&bytes, (starts, starts.map(|start| start + 1)), &mut rows);
            assert_eq!(rows, [starts.map(|start| matcher.find_candidates(&bytes, &[start])[0])]);
        }
    }
}

//! Compression of single documents with an OnPair dictionary (journal/document-store.md).
//!
//! A compressed document is a sequence of bit-packed token codes, padded to a whole byte. Each code
//! depends only on the dictionary and on the next `MAX_TOKEN_BYTES` bytes of the text.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, OnceLock, Weak};

use onpair::{Dictionary as _, DictionaryView};
use parking_lot::Mutex;

use super::token_matcher::{MAX_CODE_BITS, MAX_TOKEN_BYTES, TokenMatcher, Window, truncate_window};
use crate::parallel::yield_periodically;
use lockstep_codec::encoding::prefetch_line;
use lockstep_codec::tokens::{decode_tokens, visit_codes};

/// Texts that are compressed at a time, so that their cache misses overlap.
const LANE_COUNT: usize = 8;

/// The part of a training sample in which the tokens are counted.
const COUNTED_SAMPLE_BYTES: usize = 1 << 20;

/// The bytes that a text shares with an older version of itself.
#[derive(Clone, Copy, Default)]
pub(super) struct Overlap {
    prefix_length: usize,
    suffix_length: usize,
    old_length: usize,
}

impl Overlap {
    pub fn new(old_text: &[u8], text: &[u8]) -> Self {
        let suffixes = [old_text, text].map(|text| text.as_rchunks().1.iter().rev());
        let prefixes = [old_text, text].map(|text| text.as_chunks().0.iter());
        Self {
            prefix_length: count_equal_bytes(prefixes),
            suffix_length: count_equal_bytes(suffixes),
            old_length: old_text.len(),
        }
    }
}

/// A text to compress. The codes that a change cannot affect are taken from `old_codes`, the
/// compressed form of an older version.
#[derive(Clone, Copy, Default)]
pub(super) struct Text<'a> {
    pub bytes: &'a [u8],
    pub old_codes: &'a [u8],
    pub overlap: Overlap,
}

impl<'a> Text<'a> {
    fn new(bytes: &'a [u8]) -> Self {
        Self { bytes, ..Self::default() }
    }
}

/// The state of one of the texts that are compressed at a time.
#[derive(Default)]
struct Lane<'a> {
    text_index: Option<usize>,
    remaining: &'a [u8],
    codes: Vec<u16>,
    suffix_length: usize,
    /// Those from `old_index` on stand for the last `old_remaining` bytes of the old text.
    old_codes: Vec<u16>,
    old_index: usize,
    old_remaining: usize,
}

pub(crate) struct Dictionary {
    /// Padded to a fixed stride, so that a token's address needs no load. The last byte of a shorter
    /// token is its length, so that decoding reads one cache line for it.
    tokens: Vec<[u8; MAX_TOKEN_BYTES]>,
    /// For compression.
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
        let texts = Vec::from_iter(sample.iter().step_by(step).map(|text| Text::new(text)));
        let (compressed, ranges) = self.compress_texts(&texts);
        let mut tokens = Vec::from_iter(self.iterate_tokens().map(|token| (0u32, token)));
        for range in ranges {
            self.visit_codes(&compressed[range], |code| tokens[usize::from(code)].0 += 1);
        }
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

    fn get_matcher(&self) -> &TokenMatcher {
        let tokens = self.tokens.iter().zip(&self.token_lengths);
        let tokens = tokens.map(|(&token, &length)| {
            (truncate_window(Window::from_le_bytes(token), length.into()), length.into())
        });
        self.matcher.get_or_init(|| TokenMatcher::new(tokens))
    }

    #[inline(always)]
    fn get_token_length(&self, code: u16) -> usize {
        self.token_lengths[usize::from(code)].into()
    }

    /// Returns the code and the length of the token that starts each of `texts`.
    #[inline(always)]
    fn match_tokens<const COUNT: usize>(
        &self,
        matcher: &TokenMatcher,
        texts: &[&[u8]; COUNT],
    ) -> [(u16, usize); COUNT] {
        let windows = std::array::from_fn(|lane| load_window(texts[lane]));
        let candidates: [_; COUNT] = matcher.find_candidates(&windows);
        std::array::from_fn(|lane| {
            let (code, length) = (candidates[lane], self.get_token_length(candidates[lane]));
            let token = Window::from_le_bytes(self.tokens[usize::from(code)]);
            if truncate_window(token ^ windows[lane], length) == 0 && length <= texts[lane].len() {
                (code, length)
            } else {
                (matcher.get_byte_code(windows[lane]), 1)
            }
        })
    }

    /// Makes `lane` work on `text`, from the first token that the change may affect.
    fn start_lane<'a>(&self, lane: &mut Lane<'a>, text: Text<'a>) {
        let Overlap { prefix_length, suffix_length, old_length } = text.overlap;
        lane.old_codes.clear();
        self.visit_codes(text.old_codes, |code| lane.old_codes.push(code));
        let (mut count, mut offset) = (0, 0);
        while offset + MAX_TOKEN_BYTES <= prefix_length {
            offset += self.get_token_length(lane.old_codes[count]);
            count += 1;
        }
        lane.old_codes[..count].clone_into(&mut lane.codes);
        (lane.old_index, lane.old_remaining) = (count, old_length - offset);
        (lane.remaining, lane.suffix_length) = (&text.bytes[offset..], suffix_length);
    }

    /// Whether the rest of the old codes completes `lane`. Both parses are equal from a common token
    /// boundary in the common suffix.
    #[inline]
    fn is_lane_complete(&self, lane: &mut Lane) -> bool {
        if lane.remaining.len() > lane.suffix_length {
            return false;
        }
        while lane.old_remaining > lane.remaining.len() {
            lane.old_remaining -= self.get_token_length(lane.old_codes[lane.old_index]);
            lane.old_index += 1;
        }
        lane.old_remaining == lane.remaining.len()
    }

    /// Advances each of `lanes` by one token. Returns whether one may be complete.
    #[inline(always)]
    fn advance_lanes<const COUNT: usize>(
        &self,
        matcher: &TokenMatcher,
        lanes: &mut [Lane; COUNT],
    ) -> bool {
        let texts: [_; COUNT] = std::array::from_fn(|index| lanes[index].remaining);
        let mut may_be_complete = false;
        for (lane, (code, length)) in lanes.iter_mut().zip(self.match_tokens(matcher, &texts)) {
            lane.codes.push(code);
            lane.remaining = &lane.remaining[length..];
            may_be_complete |= lane.remaining.len() <= lane.suffix_length;
        }
        may_be_complete
    }

    /// Returns the compressed forms of `texts`, and the range of each in them.
    pub(super) fn compress_texts(&self, texts: &[Text]) -> (Vec<u8>, Vec<Range<usize>>) {
        let (matcher, mut output, mut ranges) =
            (self.get_matcher(), Vec::new(), vec![0..0; texts.len()]);
        let mut finish_lane = |lane: &mut Lane| {
            let Some(text_index) = lane.text_index.take() else { return };
            let (start, mut packer) = (output.len(), CodePacker::new(self.code_bits, &mut output));
            for codes in [&lane.codes[..], &lane.old_codes[lane.old_index..]] {
                codes.iter().for_each(|&code| packer.push_code(code));
            }
            packer.finish();
            ranges[text_index] = start..output.len();
        };
        let (mut lanes, mut pending) = (<[Lane; LANE_COUNT]>::default(), texts.iter().enumerate());
        'texts: loop {
            for lane in &mut lanes {
                while self.is_lane_complete(lane) {
                    finish_lane(lane);
                    let Some((index, &text)) = pending.next() else { break 'texts };
                    yield_periodically(index * LANE_COUNT);
                    lane.text_index = Some(index);
                    self.start_lane(lane, text);
                }
            }
            while !self.advance_lanes(matcher, &mut lanes) {}
        }
        for lane in &mut lanes {
            while !self.is_lane_complete(lane) {
                self.advance_lanes(matcher, std::array::from_mut(lane));
            }
            finish_lane(lane);
        }
        (output, ranges)
    }

    /// Calls `visit` with each of the codes in `bytes`.
    #[inline(always)]
    fn visit_codes(&self, bytes: &[u8], visit: impl FnMut(u16)) {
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

#[inline(always)]
fn load_window(text: &[u8]) -> Window {
    Window::from_le_bytes(text.first_chunk().copied().unwrap_or_else(|| {
        let mut padded = [0; MAX_TOKEN_BYTES];
        padded[..text.len()].copy_from_slice(text);
        padded
    }))
}

fn serialize_tokens<'a>(tokens: impl Iterator<Item = &'a [u8]>) -> Vec<u8> {
    let mut bytes = Vec::new();
    for token in tokens {
        bytes.push(token.len() as u8);
        bytes.extend_from_slice(token);
    }
    bytes
}

/// The length of the equal leading chunks.
fn count_equal_bytes<'a>([left, right]: [impl Iterator<Item = &'a [u8; 8]>; 2]) -> usize {
    left.zip(right).take_while(|(left, right)| left == right).count() * 8
}

struct CodePacker<'a> {
    output: &'a mut Vec<u8>,
    code_bits: usize,
    pending: u64,
    pending_bits: usize,
}

impl<'a> CodePacker<'a> {
    fn new(code_bits: usize, output: &'a mut Vec<u8>) -> Self {
        Self { output, code_bits, pending: 0, pending_bits: 0 }
    }

    #[inline]
    fn push_code(&mut self, code: u16) {
        self.pending |= u64::from(code) << self.pending_bits;
        self.pending_bits += self.code_bits;
        if self.pending_bits >= 32 {
            self.output.extend_from_slice(&(self.pending as u32).to_le_bytes());
            (self.pending, self.pending_bits) = (self.pending >> 32, self.pending_bits - 32);
        }
    }

    fn finish(self) {
        self.output.extend_from_slice(&self.pending.to_le_bytes()[..self.pending_bits.div_ceil(8)]);
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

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

    #[test]
    fn texts_compress_as_well_as_with_the_longest_tokens() {
        let random = &mut StdRng::seed_from_u64(2);
        let mut sample = Vec::from_iter((0..20_000).map(|_| generate_text(random)));
        // JSON has no zeros, with which the end of a text is padded.
        sample.iter_mut().for_each(|text| text.retain(|&byte| byte != 0));
        let dictionary = Dictionary::train(&sample);
        let tokens = std::collections::HashSet::<_>::from_iter(dictionary.iterate_tokens());
        let texts = Vec::from_iter(sample[..500].iter().map(|text| Text::new(text)));
        let count_bytes = |mut text: &[u8]| {
            let split_token = || {
                let mut lengths = (1..=text.len().min(MAX_TOKEN_BYTES)).rev();
                text.split_off(..lengths.find(|&length| tokens.contains(&text[..length]))?)
            };
            (std::iter::from_fn(split_token).count() * dictionary.code_bits).div_ceil(8)
        };
        let expected_bytes: usize = texts.iter().map(|text| count_bytes(text.bytes)).sum();
        let actual_bytes = dictionary.compress_texts(&texts).0.len();
        assert!(actual_bytes <= expected_bytes * 101 / 100, "{actual_bytes} > {expected_bytes}");
    }

    #[test]
    fn recompression_equals_compression_and_both_round_trip() {
        let random = &mut StdRng::seed_from_u64(1);
        for sample_length in [1, 30, 20_000] {
            let sample = Vec::from_iter((0..sample_length).map(|_| generate_text(random)));
            let dictionary = Dictionary::train(&sample);
            assert!(Arc::ptr_eq(&dictionary, &Dictionary::open(&dictionary.serialize())));
            for _ in 0..2000 {
                let old_text = [generate_text(random), generate_text(random)].concat();
                let start = random.random_range(0..=old_text.len());
                let mut text = old_text.clone();
                let insertion = generate_text(random).into_iter().take(random.random_range(0..20));
                text.splice(
                    start..old_text.len().min(start + random.random_range(0..9)),
                    insertion,
                );
                let (compressed, ranges) =
                    dictionary.compress_texts(&[&old_text[..], &[], &text].map(Text::new));
                let [old_codes, expected] =
                    [0, 2].map(|index| compressed[ranges[index].clone()].to_vec());
                let overlap = Overlap::new(&old_text, &text);
                let changed = Text { bytes: &text, old_codes: &old_codes, overlap };
                // More texts than lanes, of which every third has no older version.
                let texts = [changed, changed, Text::new(&text)].repeat(LANE_COUNT);
                let (compressed, ranges) = dictionary.compress_texts(&texts);
                assert!(ranges.into_iter().all(|range| compressed[range] == expected));
                let mut decoded = Vec::new();
                dictionary.decompress_text(&expected, &mut decoded);
                assert_eq!(decoded, text);
            }
        }
    }
}

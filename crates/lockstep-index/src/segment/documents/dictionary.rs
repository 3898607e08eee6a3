//! Compression of single documents with an OnPair dictionary (journal/document-store.md).
//!
//! A compressed document is a sequence of bit-packed token codes, padded to a whole byte. Each code
//! is the longest token at its position, so the bytes depend only on the dictionary and the text.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock, Weak};

use onpair::{Dictionary as _, DictionaryView, MAX_TOKEN_SIZE};
use parking_lot::Mutex;

use super::token_trie::TokenTrie;
use lockstep_codec::encoding::prefetch_range;

/// 16-bit codes save 2% more space, with a dictionary four times as large to keep in cache.
const MAX_CODE_BITS: u8 = 14;

/// Codes for which output is reserved at a time.
const CODE_BATCH_LENGTH: usize = 128;

pub(crate) struct Dictionary {
    /// Padded to a fixed stride, so that a token's address needs no load.
    tokens: Vec<[u8; MAX_TOKEN_SIZE]>,
    /// Each is at most `MAX_TOKEN_SIZE`.
    token_lengths: Vec<u8>,
    /// At least 8, so that the padding of a document cannot hold a code.
    code_bits: usize,
    /// Built by the first compression.
    trie: OnceLock<TokenTrie>,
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
        Self::open(&serialize_tokens(tokens))
    }

    /// Reads the result of [`Self::serialize`]. Equal dictionaries are one value in the process, so
    /// that the segments of an index share its cache lines, and `Arc::ptr_eq` compares content.
    pub fn open(mut bytes: &[u8]) -> Arc<Self> {
        static OPEN: Mutex<BTreeMap<u128, Weak<Dictionary>>> = Mutex::new(BTreeMap::new());
        let hash = twox_hash::XxHash3_128::oneshot(bytes);
        let mut open = OPEN.lock();
        if let Some(dictionary) = open.get(&hash).and_then(Weak::upgrade) {
            return dictionary;
        }
        let (mut tokens, mut token_lengths) = (Vec::new(), Vec::new());
        while let Some((&length, rest)) = bytes.split_first() {
            let (token, mut padded);
            ((token, bytes), padded) = (rest.split_at(length.into()), [0; MAX_TOKEN_SIZE]);
            padded[..token.len()].copy_from_slice(token);
            tokens.push(padded);
            token_lengths.push(length);
        }
        tokens.shrink_to_fit();
        let code_bits = tokens.len().next_power_of_two().ilog2().max(8) as usize;
        let dictionary = Arc::new(Self { tokens, token_lengths, code_bits, trie: OnceLock::new() });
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

    fn get_trie(&self) -> &TokenTrie {
        self.trie.get_or_init(|| TokenTrie::new(self.iterate_tokens().zip(0..).collect()))
    }

    fn get_token_length(&self, code: u16) -> usize {
        self.token_lengths[usize::from(code)].into()
    }

    /// Appends the compressed form of `text` to `output`.
    pub fn compress_text(&self, mut text: &[u8], output: &mut Vec<u8>) {
        let (trie, mut packer) = (self.get_trie(), CodePacker::new(self.code_bits, output));
        while !text.is_empty() {
            let code = trie.find_longest_token(text);
            packer.push_code(code);
            text = &text[self.get_token_length(code)..];
        }
        packer.finish();
    }

    /// Has the result of [`Self::compress_text`]. Takes the codes that a change cannot affect from
    /// `old_codes`, the compressed form of `old_text`.
    pub fn recompress_text(
        &self,
        (old_codes, old_text): (&[u8], &[u8]),
        text: &[u8],
        output: &mut Vec<u8>,
    ) {
        let prefix_length =
            count_equal_bytes(old_text.as_chunks().0.iter(), text.as_chunks().0.iter());
        let suffix_length = count_equal_bytes(
            old_text.as_rchunks().1.iter().rev(),
            text.as_rchunks().1.iter().rev(),
        );
        let (trie, mut packer) = (self.get_trie(), CodePacker::new(self.code_bits, output));
        let (mut old_codes, mut offset) = (self.iterate_codes(old_codes), 0);
        while offset + MAX_TOKEN_SIZE <= prefix_length
            && let Some(code) = old_codes.next()
        {
            packer.push_code(code);
            offset += self.get_token_length(code);
        }
        // Both parses are equal from a common token boundary in the common suffix.
        let (mut remaining, mut old_remaining) = (text.len() - offset, old_text.len() - offset);
        while remaining != old_remaining || remaining > suffix_length {
            if old_remaining > remaining {
                old_remaining -= self.get_token_length(old_codes.next().expect("text remains"));
            } else {
                let code = trie.find_longest_token(&text[text.len() - remaining..]);
                packer.push_code(code);
                remaining -= self.get_token_length(code);
            }
        }
        old_codes.for_each(|code| packer.push_code(code));
        packer.finish();
    }

    #[inline]
    fn iterate_codes(&self, bytes: &[u8]) -> impl ExactSizeIterator<Item = u16> {
        let (code_bits, mask) = (self.code_bits, (1 << self.code_bits) - 1);
        (0..bytes.len() * 8 / code_bits).map(move |index| {
            let rest = &bytes[index * code_bits / 8..];
            let window = match rest.first_chunk() {
                Some(&window) => u32::from_le_bytes(window),
                None => rest.iter().rev().fold(0, |window, &byte| window << 8 | u32::from(byte)),
            };
            (window >> (index * code_bits % 8)) as u16 & mask
        })
    }

    /// Appends the text whose compressed form is `bytes` to `output`.
    pub fn decompress_text(&self, bytes: &[u8], output: &mut Vec<u8>) {
        let (tokens, token_lengths) = (&self.tokens[..], &self.token_lengths[..self.tokens.len()]);
        let mut codes = self.iterate_codes(bytes);
        while codes.len() > 0 {
            output.reserve(CODE_BATCH_LENGTH * MAX_TOKEN_SIZE);
            let (text, mut length) = (output.spare_capacity_mut(), 0);
            for code in codes.by_ref().take(CODE_BATCH_LENGTH).map(usize::from) {
                text[length..][..MAX_TOKEN_SIZE].write_copy_of_slice(&tokens[code]);
                length += usize::from(token_lengths[code]);
            }
            // SAFETY: `open` accepts no token that is longer than the `MAX_TOKEN_SIZE` bytes that
            // were written for it, and the lengths are on the heap.
            unsafe { output.set_len(output.len() + length) };
        }
    }

    /// Starts loading the tokens of the compressed text `bytes`, which need not be valid.
    #[inline]
    pub fn prefetch_tokens(&self, bytes: &[u8]) {
        for code in self.iterate_codes(bytes).map(usize::from) {
            prefetch_range(self.tokens.as_flattened(), code * MAX_TOKEN_SIZE, 0);
            prefetch_range(&self.token_lengths, code, 0);
        }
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

/// The length of the equal leading chunks.
fn count_equal_bytes<'a>(
    left: impl Iterator<Item = &'a [u8; 8]>,
    right: impl Iterator<Item = &'a [u8; 8]>,
) -> usize {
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
                let [mut old_codes, mut expected, mut actual, mut decoded] = Default::default();
                dictionary.compress_text(&old_text, &mut old_codes);
                dictionary.compress_text(&text, &mut expected);
                dictionary.recompress_text((&old_codes, &old_text), &text, &mut actual);
                dictionary.decompress_text(&actual, &mut decoded);
                assert_eq!((actual, decoded), (expected, text));
            }
        }
    }
}

//! Compression of single documents with an OnPair dictionary (journal/document-store.md).
//!
//! A compressed document is a sequence of bit-packed token codes, padded to a whole byte.

use std::io;
use std::ops::Range;

use onpair::{
    CompactDictionary, Dictionary, DictionaryView, MAX_TOKEN_SIZE, OwnedDictionaryStorage,
};
use serde::{Deserialize, Serialize};

use super::ascending::load_u64;
use crate::storage::create_corruption_error;
use crate::text::prefetch_range;

/// 16-bit codes save 2% more space, with a dictionary four times as large to keep in cache.
const MAX_CODE_BITS: u8 = 14;

/// Codes for which output is reserved at a time. A multiple of 8, so that they fill whole bytes.
const CODE_BATCH_LENGTH: usize = 128;

/// The stored form of a dictionary.
#[derive(Serialize, Deserialize)]
pub(super) struct TokenTable {
    bytes: Vec<u8>,
    offsets: Vec<u32>,
}

/// At least 8, so that the padding of a document cannot hold a code.
fn get_code_bits(dictionary: &CompactDictionary) -> usize {
    dictionary.code_bits().max(8).into()
}

pub(super) struct Compressor(onpair::Parser);

impl Compressor {
    pub fn train(sample: &[Vec<u8>]) -> Self {
        let config = onpair::Config {
            max_dict_bits: MAX_CODE_BITS.try_into().expect("OnPair supports 9 to 16 bits"),
            threshold: 1.0.try_into().expect("the whole sample is a valid fraction"),
            seed: Some(0),
        };
        Self(onpair::Parser::train_rows(sample, config))
    }

    /// Returns the concatenated compressed documents, and the end offset of each.
    pub fn compress_documents(&self, documents: &[&[u8]]) -> (Vec<u8>, Vec<usize>) {
        let (mut codes, mut code_offsets) = (Vec::new(), Vec::<u64>::new());
        self.0.parse_rows_into(documents, &mut codes, &mut code_offsets);
        let code_bits = get_code_bits(&self.0.dict);
        let mut bytes = Vec::with_capacity(codes.len() * 2);
        let pack_document = |bounds: &[u64]| {
            let (mut pending, mut pending_bits) = (0_u64, 0);
            for &code in &codes[bounds[0] as usize..bounds[1] as usize] {
                pending |= u64::from(code) << pending_bits;
                pending_bits += code_bits;
                if pending_bits >= 32 {
                    bytes.extend_from_slice(&(pending as u32).to_le_bytes());
                    (pending, pending_bits) = (pending >> 32, pending_bits - 32);
                }
            }
            bytes.extend_from_slice(&pending.to_le_bytes()[..pending_bits.div_ceil(8)]);
            bytes.len()
        };
        let ends = code_offsets.windows(2).map(pack_document).collect();
        (bytes, ends)
    }

    pub fn into_token_table(self) -> TokenTable {
        let (bytes, offsets) = self.0.dict.into_raw();
        TokenTable { bytes, offsets }
    }
}

pub(super) struct Decompressor {
    /// Padded to a fixed stride, so that a token's address needs no load.
    tokens: Vec<[u8; MAX_TOKEN_SIZE]>,
    token_lengths: Vec<u8>,
    code_bits: usize,
}

impl Decompressor {
    pub fn open(table: TokenTable) -> io::Result<Self> {
        let storage = OwnedDictionaryStorage::new(table.bytes, table.offsets);
        let dictionary =
            CompactDictionary::validate_safety(storage).map_err(create_corruption_error)?;
        let view = dictionary.as_view();
        let pad_token = |code: usize| {
            let (token, mut padded) = (view.token(code as u16), [0; MAX_TOKEN_SIZE]);
            padded[..token.len()].copy_from_slice(token);
            (padded, token.len() as u8)
        };
        let (tokens, token_lengths) = (0..dictionary.num_tokens()).map(pad_token).unzip();
        Ok(Self { tokens, token_lengths, code_bits: get_code_bits(&dictionary) })
    }

    /// Iterates over the codes of the document in `section[range]`.
    #[inline]
    fn iterate_codes(&self, section: &[u8], range: Range<usize>) -> impl Iterator<Item = usize> {
        let (code_bits, mask) = (self.code_bits, (1 << self.code_bits) - 1);
        (0..range.len() * 8 / code_bits).map(move |index| {
            let bit_offset = range.start * 8 + index * code_bits;
            (load_u64(section, bit_offset / 8) >> (bit_offset % 8)) as usize & mask
        })
    }

    /// Starts loading the tokens of the document in `section[range]`.
    #[inline]
    pub fn prefetch_tokens(&self, section: &[u8], range: Range<usize>) {
        for code in self.iterate_codes(section, range) {
            prefetch_range(self.tokens.as_flattened(), code * MAX_TOKEN_SIZE, 0);
            prefetch_range(&self.token_lengths, code, 0);
        }
    }

    /// Appends the document in `section[range]` to `output`.
    pub fn decompress_document(&self, section: &[u8], range: Range<usize>, output: &mut Vec<u8>) {
        let (tokens, token_lengths) = (&self.tokens[..], &self.token_lengths[..self.tokens.len()]);
        let batch_bytes = CODE_BATCH_LENGTH / 8 * self.code_bits;
        for start in range.clone().step_by(batch_bytes) {
            output.reserve(CODE_BATCH_LENGTH * MAX_TOKEN_SIZE);
            let (text, mut length) = (output.spare_capacity_mut(), 0);
            for code in self.iterate_codes(section, start..range.end.min(start + batch_bytes)) {
                text[length..][..MAX_TOKEN_SIZE].write_copy_of_slice(&tokens[code]);
                length += usize::from(token_lengths[code]);
            }
            // SAFETY: no token is longer than the `MAX_TOKEN_SIZE` bytes that were written for it.
            unsafe { output.set_len(output.len() + length) };
        }
    }
}

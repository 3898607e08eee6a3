//! The positional inverted index of a segment, and the tokenizer that feeds it.
//!
//! The index maps each term to its *occurrences*: pairs of a document ordinal and a [`Slot`]
//! (field and word position). It holds no ranking settings, so attribute order, typo tolerance
//! and synonyms change without reindexing.
//!
//! Terms are partitioned into *shards* by [`Namespace`] and first byte. Shards are independent,
//! so a build writes them in parallel and a merge holds a few at a time. A shard contains:
//!
//! - a Bloom filter of its words (`word_filter`);
//! - a burst trie from terms to ranges of the next two arrays (`dictionary`);
//! - the *inline occurrences* of rare terms, fixed-width and in term order, so that all rare
//!   terms under a prefix are one sequential read;
//! - the posting lists of frequent terms, one per field, each with a summary of its positions from
//!   which ranking derives score bounds (`postings`);
//! - *prefix covers*: merged posting lists for prefixes that would be slow to expand.
//!
//! Readers trust the bytes: the segment's checksum is verified before they are opened.

mod builder;
mod cache;
mod dictionary;
mod document_set;
mod merge;
mod occurrence;
mod part_numbers;
mod postings;
mod prefetch;
mod reader;
mod section;
mod shard_writer;
mod suffix_filter;
mod synonyms;
#[cfg(test)]
mod tests;
mod tokenizer;
mod typo_search;
mod typos;
mod word_filter;

use lockstep_codec::{bitsets, encoding, kernels, sorted_arrays};

pub use bitsets::{append_set_bits, contains_bit, flag_set_bits, intersect_bits, set_bits};
pub use builder::{TextBuilder, TextField, TextRun, write_text};
pub use cache::{ListUnion, TermDocuments};
pub use document_set::DocumentSetBuilder;
pub use merge::{TextMergeInput, merge_text};
pub use occurrence::{Occurrence, PositionSet, Slot, radix_sort_by_key, sort_by_ordinal};
pub use part_numbers::{
    MIN_PART_NUMBER_KEY_BYTES, PartNumberKey, PartNumberSplitter, canonicalize_part_number,
};
pub use postings::{PREFETCHED_PROBE_COUNT, PostingList, ProbeMatch};
pub use prefetch::prefetch_terms;
pub use reader::{Namespace, TermRange, TextReader};
pub use sorted_arrays::{
    is_search_vectorized, locate_values, merge_sorted, retain_by_keys, retain_values,
};
pub use synonyms::SynonymMap;
pub use tokenizer::{
    HARD_SEPARATOR_DISTANCE, MAX_WORD_BYTES, Token, TokenKind, Tokenizer, TokenizerOptions,
    normalize_text, push_normalized,
};
pub use typos::TypoAutomaton;

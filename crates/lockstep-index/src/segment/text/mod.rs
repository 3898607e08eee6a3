//! The inverted index of a segment.
//!
//! The index maps each term of [`crate::analysis`] to its *occurrences*: a document, a [`Field`],
//! and for a word its position. A title is a separate field for each class of lengths, so the short
//! titles with a word are a short list. Attribute order, typo tolerance and synonyms change without
//! reindexing.
//!
//! Terms are partitioned into *shards* by namespace and first byte. Shards are independent, so a
//! build writes them in parallel and a merge holds a few at a time. A shard contains:
//!
//! - a Bloom filter of its words or codes (`word_filter`);
//! - a burst trie from terms to ranges of the next two arrays (`dictionary`);
//! - the *inline occurrences* of rare terms, fixed-width and in term order, so that all rare
//!   terms under a prefix are one sequential read;
//! - the posting lists of frequent terms, one for each field, and their *union* with the field
//!   [`ANY_FIELD`], which tells with one probe whether a document matches;
//! - *prefix covers*: merged posting lists for prefixes that would be slow to expand.
//!
//! Every read is bounds-checked, so damaged bytes cause a panic or a wrong result until the scrub
//! finds them, and never undefined behavior.

mod builder;
mod cache;
mod cached_lookups;
mod code_search;
mod dictionary;
mod document_set;
mod field_groups;
mod merge;
mod occurrence;
mod phrases;
mod prefetch;
mod reader;
mod records;
mod runs;
mod section;
mod section_writer;
mod shard_postings;
mod shard_writer;
mod suffix_filter;
mod term_iterator;
mod term_range;
mod term_sort;
#[cfg(test)]
mod tests;
mod title_lengths;
mod typo_search;
mod typos;
mod unsplit_words;
mod word_filter;

pub use builder::{TextBuilder, ValueTerm};
pub use code_search::find_code_terms;
pub use document_set::DocumentSetBuilder;
pub use lockstep_codec::bitsets::append_set_bits;
use lockstep_codec::encoding;
pub use merge::{TextMergeInput, estimate_text_merge_heap, merge_text};
pub use occurrence::{
    ANY_FIELD, ANY_TITLE, Field, Occurrence, is_union_field, radix_sort_by_key, sort_by_ordinal,
};
pub use prefetch::{TermKey, find_all_terms};
pub use reader::TextReader;
pub use runs::{TextRun, write_reordered_text, write_text};
pub use term_range::TermRange;
pub use typos::TypoAutomaton;
pub use unsplit_words::{UnsplitWords, WordHash};

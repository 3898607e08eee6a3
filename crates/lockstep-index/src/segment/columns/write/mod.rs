//! Writes column sections in bounded memory.
//!
//! A [`ColumnsBuilder`] turns a bounded number of documents into a section. Several builders that fit
//! in memory are encoded together. Every larger section is the structural merge of smaller ones. That
//! handles one column at a time, and its arrays move to files when they are large.

mod builder;
mod chunks;
mod dictionary;
mod dotted_keys;
mod element_keys;
mod encode;
mod entries;
mod keyed_tables;
mod large_documents;
mod merge;
mod output;
mod parts;
mod scope;
mod short_numbers;

pub(crate) use builder::ColumnsBuilder;
pub(crate) use chunks::{ChunkWriter, MAX_BUILDER_BYTES};
pub(super) use element_keys::visit_element_keys;
pub(super) use entries::Entries;
pub(crate) use keyed_tables::{KeyedTables, MappedTable};
pub(super) use merge::{MergeInput, OrdinalTranslation, write_merged_section};
pub(super) use output::{Output, Scratch};

/// A pass over this many entries takes well under a millisecond.
const ENTRIES_PER_YIELD: usize = 1 << 16;

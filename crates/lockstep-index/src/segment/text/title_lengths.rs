//! The class of each document's title length, in four bits, which is zero without a title.
//!
//! With it, a search tests a document against one title list of a term instead of all twelve.

use lockstep_codec::encoding::prefetch_line;
use lockstep_codec::postings::PostingList;

use super::section::{SectionTables, Shard};

/// In ordinals.
const PREFETCH_DISTANCE: usize = 32;

/// Records the titles of a shard of [`crate::analysis::Namespace::Titles`], in which every title has
/// one occurrence.
pub(super) fn add_titles(tables: &SectionTables, shard: &Shard<Vec<u8>>, lengths: &mut [u8]) {
    let mut add_title = |ordinal: u32, field: u32| {
        lengths[ordinal as usize / 2] |=
            tables.fields[field as usize].title_length << (ordinal % 2 * 4);
    };
    let mut occurrences = Vec::new();
    tables.get_inline_format().append_occurrences(
        &shard.inline,
        0..shard.root.end.inline,
        &mut occurrences,
    );
    occurrences.iter().for_each(|occurrence| add_title(occurrence.ordinal, occurrence.field));
    for index in 0..shard.root.end.list {
        let list = PostingList::open(&shard.descriptors, &shard.bodies, index);
        list.visit_entries(|ordinals, _| {
            ordinals.iter().for_each(|&ordinal| add_title(ordinal, list.label.field))
        });
    }
}

/// Calls `visit` with each of `ordinals` and its title length.
#[inline]
pub(super) fn visit_lengths(lengths: &[u8], ordinals: &[u32], mut visit: impl FnMut(u32, u8)) {
    let prefetch = |&ordinal: &u32| prefetch_line(lengths, ordinal as usize / 2);
    ordinals.iter().take(PREFETCH_DISTANCE).for_each(prefetch);
    for (index, &ordinal) in ordinals.iter().enumerate() {
        ordinals.get(index + PREFETCH_DISTANCE).inspect(|later| prefetch(later));
        visit(ordinal, lengths[ordinal as usize / 2] >> (ordinal % 2 * 4) & 15);
    }
}

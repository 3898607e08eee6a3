//! Reads the postings of a column in place, without a bitmap on the heap.

use std::ops::Range;

use lockstep_codec::bitsets::contains_bit;
use lockstep_codec::stored_bitmap::{CONTAINER_WORD_COUNT, StoredBitmap, iterate_containers};

use super::column::Postings;
use super::{CacheKey, CodeSet, Column};

const LIST_BATCH_LENGTH: usize = 64;

impl<'a> Column<'a> {
    /// Identifies the documents of `code` in the column's section.
    pub fn compute_posting_key(&self, code: u32) -> CacheKey {
        CacheKey::new((self.record.offset, code..code + 1))
    }

    /// Returns the ascending documents that have `code`.
    pub fn list_posting(&self, code: u32) -> Vec<u32> {
        let Postings { lists, bitmaps } = self.find_postings(code..code + 1);
        let mut ordinals = Vec::with_capacity(self.count_postings(code..code + 1));
        ordinals.extend(self.iterate_lists(lists));
        for (first, container) in
            bitmaps.flat_map(|it| iterate_containers(self.get_bitmap_bytes(it)))
        {
            container.append_ordinals(first, &mut ordinals);
        }
        ordinals
    }

    /// Returns `None` if the posting of `code` is a short list.
    pub fn open_posting(&self, code: u32) -> Option<StoredBitmap<'a>> {
        let bytes = self.get_bitmap_bytes(self.find_postings(code..code + 1).bitmaps.next()?);
        Some(StoredBitmap::open(bytes, self.count_postings(code..code + 1) as u32))
    }

    /// Calls `visit` with batches of the entries of the postings of `codes`, in no particular order.
    #[inline]
    pub(super) fn visit_postings(&self, codes: Range<u32>, mut visit: impl FnMut(&[u32])) {
        let (Postings { lists, bitmaps }, mut batch) =
            (self.find_postings(codes), [0; LIST_BATCH_LENGTH]);
        for start in lists.clone().step_by(LIST_BATCH_LENGTH) {
            let positions = start..lists.end.min(start + LIST_BATCH_LENGTH);
            let batch = &mut batch[..positions.len()];
            batch.iter_mut().zip(self.iterate_lists(positions)).for_each(|(slot, it)| *slot = it);
            visit(batch);
        }
        let mut batch = Vec::new();
        for (first, container) in
            bitmaps.flat_map(|it| iterate_containers(self.get_bitmap_bytes(it)))
        {
            batch.clear();
            container.append_ordinals(first, &mut batch);
            visit(&batch);
        }
    }

    /// Removes those of the ascending `ordinals` that are in no posting of `codes`.
    pub(super) fn retain_in_postings(&self, codes: &CodeSet, ordinals: &mut Vec<u32>) {
        let postings = Vec::from_iter(codes.iterate_ranges().map(|it| self.find_postings(it)));
        let mut listed =
            Vec::from_iter(postings.iter().flat_map(|it| self.iterate_lists(it.lists.clone())));
        listed.sort();
        let bitmaps = postings.into_iter().flat_map(|it| it.bitmaps);
        let mut bitmaps = Vec::from_iter(
            bitmaps.map(|it| iterate_containers(self.get_bitmap_bytes(it)).peekable()),
        );
        let (mut listed, mut start, mut length) = (listed.into_iter().peekable(), 0, 0);
        while let Some(first) = ordinals.get(start).map(|ordinal| ordinal >> 16 << 16) {
            let (mut words, last) = ([0; CONTAINER_WORD_COUNT], first | 0xffff);
            for containers in &mut bitmaps {
                while let Some((other, container)) = containers.next_if(|it| it.0 <= first) {
                    if other == first {
                        container.add_to_bitset(&mut words);
                    }
                }
            }
            while let Some(ordinal) = listed.next_if(|&it| it <= last) {
                words[ordinal as u16 as usize / 64] |=
                    u64::from(ordinal >= first) << (ordinal % 64);
            }
            let end = start + ordinals[start..].partition_point(|&ordinal| ordinal <= last);
            for position in std::mem::replace(&mut start, end)..end {
                let ordinal = ordinals[position];
                ordinals[length] = ordinal;
                length += usize::from(contains_bit(&words, ordinal & 0xffff));
            }
        }
        ordinals.truncate(length);
    }
}

#[cfg(test)]
mod tests {
    use crate::Settings;
    use crate::columns::{CodeSet, ColumnKind, ColumnsBuilder};

    #[test]
    fn postings_of_every_representation_equal_the_forward_array() {
        let settings =
            Settings { sortable_attributes: ["tag".to_owned()].into(), ..Settings::default() };
        // Runs, a bitset, arrays with and without runs, and lists.
        let get_tag = |ordinal: u32| match ordinal {
            70_000..71_000 | 5..9 => 0,
            _ if ordinal % 3 == 1 => 1,
            _ if ordinal % 50 == 2 || ordinal > 290_000 => 2,
            _ if ordinal % 70 == 3 => 3,
            _ if ordinal % 3000 == 5 => 4,
            _ => 5,
        };
        let mut builder = ColumnsBuilder::new(&settings);
        for ordinal in 0..300_000 {
            builder.add_document(ordinal, &format!(r#"{{"tag":{}}}"#, get_tag(ordinal)));
        }
        let columns = builder.finish_in_memory();
        let column = columns.get_table().find_column(ColumnKind::Values, "tag").unwrap();
        let first_code = column.get_numeric_codes().start;
        for (tag, code) in column.get_numeric_codes().enumerate() {
            let expected = (0..300_000).filter(|&it| get_tag(it) == tag);
            assert!(column.list_posting(code).into_iter().eq(expected), "{tag}");

            if let Some(posting) = column.open_posting(code) {
                for range in [0..300_000, 7..70_500, 65_536..131_072, 70_900..70_901] {
                    let mut members = Vec::new();
                    posting.append_ordinals(range.clone(), &mut members);
                    assert!(
                        members.into_iter().eq(range.filter(|&it| get_tag(it) == tag)),
                        "{tag}"
                    );
                }
                for step in [1, 7, 4001] {
                    let ordinals = Vec::from_iter((3..60_000).chain(70_500..310_000).step_by(step));
                    let mut marks = vec![0; ordinals.len()];
                    posting.mark_members(&ordinals, &mut marks, 1, &mut Vec::new());
                    let expected =
                        ordinals.iter().map(|&it| u32::from(it < 300_000 && get_tag(it) == tag));
                    assert!(marks.into_iter().eq(expected), "{tag}");
                }
            }

            let codes = CodeSet::new(&column, [code..code + 1, first_code + 4..first_code + 5]);
            let mut ordinals = Vec::from_iter((0..60_000).chain(140_000..300_000).step_by(5));
            let mut expected = ordinals.clone();
            expected.retain(|&it| [tag, 4].contains(&get_tag(it)));
            column.retain_in_postings(&codes, &mut ordinals);
            assert_eq!(ordinals, expected, "{tag}");
        }
    }
}

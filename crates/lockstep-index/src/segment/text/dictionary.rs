//! The term dictionary of a shard: a burst trie over the bytes after the first.
//!
//! A *branch* holds its child count, its prefix cover, the children's labels, their suffix filters,
//! and each child's pointer and start [`Offsets`] relative to its own.
//! A *bucket* holds a term count and front-coded suffixes, each with the size of its postings.
//! Postings are in term order, so a node's terms own one contiguous range.

use super::encoding::{
    append_short_bytes, prefetch_range, read_u32, read_varint, write_u32, write_varint,
};
use super::suffix_filter::FULL_FILTER;
use super::word_filter::WordKey;

/// Analysis yields no longer term.
pub(super) const MAX_TERM_BYTES: usize = 256;

pub(super) const NO_COVER: u32 = u32::MAX;

const BUCKET_FLAG: u32 = 1 << 31;
/// The second byte of a branch holds these flags. Its low 6 bits hold the byte widths of the three
/// fields of a child.
const HAS_COVER_FLAG: u8 = 0x40;
const HAS_FILTERS_FLAG: u8 = 0x80;
const FIELD_WIDTHS: [usize; 4] = [0, 1, 2, 4];

/// Bucket entry header: suffix length in bits 0-3, shared length in bits 4-6. The largest value of
/// either means that the length follows as a varint.
const MAX_SUFFIX_CODE: usize = 15;
const MAX_SHARED_CODE: usize = 7;
/// The term has one inline occurrence and no list, so no sizes follow.
const SINGLE_OCCURRENCE_FLAG: u8 = 0x80;

/// Indexes into a shard's inline occurrences and posting lists.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, Hash, serde::Serialize, serde::Deserialize,
)]
pub(super) struct Offsets {
    pub inline: u32,
    pub list: u32,
}

/// The postings of consecutive terms, and the prefix cover that replaces them, if any.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct PostingsRange {
    pub start: Offsets,
    pub end: Offsets,
    pub cover: u32,
}

impl PostingsRange {
    fn new(start: Offsets, end: Offsets) -> Self {
        Self { start, end, cover: NO_COVER }
    }
}

#[derive(Clone, Copy, serde::Serialize, serde::Deserialize)]
pub(super) struct Node {
    pub pointer: u32,
    pub start: Offsets,
    pub end: Offsets,
}

/// Appends a bucket of at most 255 terms, each given as the length that it shares with the
/// previous one, its other bytes and its end offsets. Returns its pointer.
pub(super) fn write_bucket<'a>(
    output: &mut Vec<u8>,
    mut start: Offsets,
    terms: impl ExactSizeIterator<Item = (usize, &'a [u8], Offsets)>,
) -> u32 {
    let pointer = output.len() as u32 | BUCKET_FLAG;
    output.push(terms.len() as u8);
    for (shared, suffix, end) in terms {
        let (inline_count, list_count) = (end.inline - start.inline, end.list - start.list);
        let flag = if (inline_count, list_count) == (1, 0) { SINGLE_OCCURRENCE_FLAG } else { 0 };
        output.push(
            flag | (shared.min(MAX_SHARED_CODE) << 4 | suffix.len().min(MAX_SUFFIX_CODE)) as u8,
        );
        for (length, max_code) in [(shared, MAX_SHARED_CODE), (suffix.len(), MAX_SUFFIX_CODE)] {
            if length >= max_code {
                write_varint(output, length as u32);
            }
        }
        append_short_bytes(output, suffix);
        if flag == 0 {
            write_varint(output, inline_count << 1 | u32::from(list_count > 0));
            if list_count > 0 {
                write_varint(output, list_count);
            }
        }
        start = end;
    }
    pointer
}

/// Appends a branch whose postings begin at `start`, given each child's label and node.
/// `suffix_filters` has an element per child or is empty. Returns the branch's pointer.
pub(super) fn write_branch(
    output: &mut Vec<u8>,
    start: Offsets,
    cover: u32,
    children: &[(u8, Node)],
    suffix_filters: &[u32],
) -> u32 {
    let pointer = output.len() as u32;
    let records = children.iter().map(|(_, child)| {
        let distance = pointer.wrapping_sub(child.pointer).rotate_left(1);
        [distance, child.start.inline - start.inline, child.start.list - start.list]
    });
    let width_codes = [0, 1, 2].map(|field| {
        let maximum = records.clone().map(|record| u64::from(record[field])).max().unwrap_or(0);
        FIELD_WIDTHS.partition_point(|width| maximum >> (width * 8) != 0)
    });
    let mut layout = (width_codes[0] | width_codes[1] << 2 | width_codes[2] << 4) as u8;
    layout |= if cover == NO_COVER { 0 } else { HAS_COVER_FLAG };
    layout |= if suffix_filters.is_empty() { 0 } else { HAS_FILTERS_FLAG };
    output.extend([children.len() as u8, layout]);
    if cover != NO_COVER {
        write_u32(output, cover);
    }
    output.extend(children.iter().map(|(label, _)| label));
    suffix_filters.iter().for_each(|&suffix_filter| write_u32(output, suffix_filter));
    for (value, code) in records.flat_map(|record| record.into_iter().zip(width_codes)) {
        output.extend_from_slice(&value.to_le_bytes()[..FIELD_WIDTHS[code]]);
    }
    pointer
}

#[inline]
pub(super) fn count_shared_bytes(left: &[u8], right: &[u8]) -> usize {
    left.iter().zip(right).take_while(|(left, right)| left == right).count()
}

pub(super) struct Branch<'a> {
    pub labels: &'a [u8],
    suffix_filters: &'a [u8],
    /// The children's fields and at least 4 more bytes: the section's footer follows every shard.
    children: &'a [u8],
    field_widths: [usize; 3],
    pub range: PostingsRange,
    pointer: u32,
}

impl Branch<'_> {
    #[inline(always)]
    fn read_field(&self, index: usize, field: usize) -> u32 {
        let offset = index * self.field_widths.iter().sum::<usize>()
            + self.field_widths[..field].iter().sum::<usize>();
        read_u32(self.children, offset) & ((1u64 << (self.field_widths[field] * 8)) - 1) as u32
    }

    #[inline(always)]
    fn get_child_start(&self, index: usize) -> Offsets {
        if index == self.labels.len() {
            return self.range.end;
        }
        let Offsets { inline, list } = self.range.start;
        Offsets {
            inline: inline + self.read_field(index, 1),
            list: list + self.read_field(index, 2),
        }
    }

    #[inline]
    pub fn get_suffix_filter(&self, index: usize) -> u32 {
        self.suffix_filters
            .as_chunks()
            .0
            .get(index)
            .map_or(FULL_FILTER, |bytes| u32::from_le_bytes(*bytes))
    }

    #[inline(always)]
    pub fn get_child(&self, index: usize) -> Node {
        let pointer = self.pointer.wrapping_sub(self.read_field(index, 0).rotate_right(1));
        Node { pointer, start: self.get_child_start(index), end: self.get_child_start(index + 1) }
    }

    /// The postings of the term that ends at this branch.
    #[inline]
    pub fn get_own_term(&self) -> Option<PostingsRange> {
        let end = self.get_child_start(0);
        (end != self.range.start).then_some(PostingsRange::new(self.range.start, end))
    }
}

pub(super) struct BucketEntry<'a> {
    pub shared: usize,
    pub suffix: &'a [u8],
    pub range: PostingsRange,
}

#[derive(Clone, Default)]
pub(super) struct Bucket<'a> {
    pub bytes: &'a [u8],
    offset: usize,
    remaining: u8,
    start: Offsets,
}

impl<'a> Iterator for Bucket<'a> {
    type Item = BucketEntry<'a>;

    #[inline(always)]
    fn next(&mut self) -> Option<BucketEntry<'a>> {
        self.remaining = self.remaining.checked_sub(1)?;
        let header = self.bytes[self.offset];
        self.offset += 1;
        let (mut shared, mut length) =
            (header as usize >> 4 & MAX_SHARED_CODE, header as usize & MAX_SUFFIX_CODE);
        if shared == MAX_SHARED_CODE {
            shared = read_varint(self.bytes, &mut self.offset) as usize;
        }
        if length == MAX_SUFFIX_CODE {
            length = read_varint(self.bytes, &mut self.offset) as usize;
        }
        let suffix = &self.bytes[self.offset..self.offset + length];
        self.offset += length;
        let start = self.start;
        if header & SINGLE_OCCURRENCE_FLAG != 0 {
            self.start.inline += 1;
        } else {
            let sizes = read_varint(self.bytes, &mut self.offset);
            self.start.inline += sizes >> 1;
            if sizes & 1 != 0 {
                self.start.list += read_varint(self.bytes, &mut self.offset);
            }
        }
        Some(BucketEntry { shared, suffix, range: PostingsRange::new(start, self.start) })
    }
}

impl Bucket<'_> {
    /// The postings of `entry`, the last one read, and of the next ones that share `length` bytes.
    pub fn extend_to_prefix(&self, entry: &BucketEntry<'_>, length: usize) -> PostingsRange {
        let last = self.clone().take_while(|next| next.shared >= length).last();
        PostingsRange::new(entry.range.start, last.as_ref().unwrap_or(entry).range.end)
    }

    #[inline]
    fn find_terms(
        mut self,
        key: &[u8],
        is_prefix: bool,
        mut visit_prefix: impl FnMut(usize, PostingsRange),
    ) -> Option<PostingsRange> {
        let mut matched = 0;
        loop {
            let entry = self.next().filter(|entry| entry.shared >= matched)?;
            if entry.shared > matched {
                continue;
            }
            let length = count_shared_bytes(entry.suffix, &key[matched..]);
            matched += length;
            match key.get(matched) {
                None if is_prefix => return Some(self.extend_to_prefix(&entry, matched)),
                None => return (length == entry.suffix.len()).then_some(entry.range),
                expected if entry.suffix.get(length) > expected => return None,
                Some(_) if length == entry.suffix.len() => {
                    visit_prefix(key.len() - matched, entry.range)
                }
                Some(_) => {}
            }
        }
    }
}

pub(super) enum NodeContent<'a> {
    Branch(Branch<'a>),
    Bucket(Bucket<'a>),
}

pub(super) enum Lookup {
    /// The rest of the key must be looked up in this node, which has this suffix filter.
    Child(Node, u32),
    Finished(Option<PostingsRange>),
}

#[derive(Clone, Copy)]
pub(super) struct Dictionary<'a> {
    pub bytes: &'a [u8],
    pub word_filter: &'a [u8],
    pub shard_number: u16,
}

impl<'a> Dictionary<'a> {
    #[inline(always)]
    pub fn read_node(&self, node: Node) -> NodeContent<'a> {
        let bytes = &self.bytes[(node.pointer & !BUCKET_FLAG) as usize..];
        if node.pointer & BUCKET_FLAG != 0 {
            return NodeContent::Bucket(Bucket {
                bytes,
                offset: 1,
                remaining: bytes[0],
                start: node.start,
            });
        }
        let layout = bytes[1];
        let (cover, rest) = if layout & HAS_COVER_FLAG == 0 {
            (NO_COVER, &bytes[2..])
        } else {
            (read_u32(bytes, 2), &bytes[6..])
        };
        let (labels, rest) = rest.split_at(bytes[0] as usize);
        let (suffix_filters, children) =
            rest.split_at(if layout & HAS_FILTERS_FLAG == 0 { 0 } else { labels.len() * 4 });
        let field_widths = [0, 2, 4].map(|shift| FIELD_WIDTHS[layout as usize >> shift & 3]);
        let range = PostingsRange { start: node.start, end: node.end, cover };
        NodeContent::Branch(Branch {
            labels,
            suffix_filters,
            children,
            field_widths,
            range,
            pointer: node.pointer,
        })
    }

    #[inline]
    pub fn prefetch_node(&self, node: Node) {
        let length = if node.pointer & BUCKET_FLAG == 0 { 256 } else { 128 };
        prefetch_range(self.bytes, (node.pointer & !BUCKET_FLAG) as usize, length);
    }

    /// One step toward the term `key` under `node`, or with `is_prefix` all terms that start with it.
    #[inline(always)]
    pub fn advance_lookup(
        &self,
        node: Node,
        key: &[u8],
        is_prefix: bool,
        mut visit_prefix: impl FnMut(usize, PostingsRange),
    ) -> Lookup {
        let branch = match self.read_node(node) {
            NodeContent::Bucket(bucket) => {
                return Lookup::Finished(bucket.find_terms(key, is_prefix, visit_prefix));
            }
            NodeContent::Branch(branch) => branch,
        };
        let Some(byte) = key.first() else {
            return Lookup::Finished(if is_prefix {
                Some(branch.range)
            } else {
                branch.get_own_term()
            });
        };
        if let Some(range) = branch.get_own_term() {
            visit_prefix(key.len(), range);
        }
        match memchr::memchr(*byte, branch.labels) {
            Some(index) => Lookup::Child(branch.get_child(index), branch.get_suffix_filter(index)),
            None => Lookup::Finished(None),
        }
    }

    /// Whether the filter of a shard of words allows the term `key`, or with `is_prefix` one that starts with it.
    #[inline]
    pub fn may_contain(&self, key: &[u8], is_prefix: bool) -> bool {
        !WordKey::is_testable(key.len(), is_prefix)
            || WordKey::new(key).locate_bits().are_set(self.word_filter)
    }

    /// For each term under `node` that is a proper prefix of `key`, calls `visit` with the number of
    /// bytes after it and its postings.
    pub fn visit_prefix_terms(
        &self,
        mut node: Node,
        mut key: &[u8],
        mut visit: impl FnMut(usize, PostingsRange),
    ) {
        while let Lookup::Child(child, _) = self.advance_lookup(node, key, false, &mut visit) {
            self.prefetch_node(child);
            (node, key) = (child, &key[1..]);
        }
    }
}

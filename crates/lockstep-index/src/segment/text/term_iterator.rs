//! Reads all terms of a shard in order, for a merge.

use super::dictionary::{
    Bucket, BucketEntry, Dictionary, MAX_TERM_BYTES, Node, NodeContent, PostingsRange,
};

/// Yields the terms of a dictionary in order.
pub(super) struct TermIterator<'a> {
    dictionary: Dictionary<'a>,
    /// Unvisited nodes, each with the length of its parent's prefix and its label.
    pending: Vec<(Node, usize, Option<u8>)>,
    bucket: Bucket<'a>,
    bucket_depth: usize,
    /// Starts with the term that the last call of `advance` returned the postings of.
    buffer: [u8; MAX_TERM_BYTES + COPY_BYTES],
    length: usize,
}

/// A copy of this constant length is faster than a shorter one of varying length.
const COPY_BYTES: usize = 16;

impl<'a> TermIterator<'a> {
    pub fn new(dictionary: Dictionary<'a>, root: Node) -> Self {
        let (pending, bucket) = (vec![(root, 0, None)], Bucket::default());
        Self { dictionary, pending, bucket, bucket_depth: 0, buffer: [0; _], length: 0 }
    }

    #[inline]
    pub fn get_term(&self) -> &[u8] {
        &self.buffer[..self.length]
    }

    /// The first 8 bytes of the term, big-endian and padded with zeros.
    #[inline]
    pub fn get_sort_key(&self) -> u64 {
        let head = u64::from_be_bytes(*self.buffer.first_chunk().expect("the buffer is longer"));
        head & !u64::MAX.unbounded_shr(self.length as u32 * 8)
    }

    #[inline]
    pub fn advance(&mut self) -> Option<PostingsRange> {
        loop {
            if let Some(BucketEntry { shared, suffix, range }) = self.bucket.next() {
                let start = self.bucket_depth + shared;
                let bytes = self.bucket.bytes;
                let source = &bytes[suffix.as_ptr().addr() - bytes.as_ptr().addr()..];
                match source.first_chunk::<COPY_BYTES>().filter(|_| suffix.len() <= COPY_BYTES) {
                    Some(bytes) => self.buffer[start..][..COPY_BYTES].copy_from_slice(bytes),
                    None => self.buffer[start..][..suffix.len()].copy_from_slice(suffix),
                }
                self.length = start + suffix.len();
                return Some(range);
            }
            let (node, depth, label) = self.pending.pop()?;
            self.buffer[depth] = label.unwrap_or(0);
            self.length = depth + usize::from(label.is_some());
            let depth = self.length;
            match self.dictionary.read_node(node) {
                NodeContent::Bucket(bucket) => (self.bucket, self.bucket_depth) = (bucket, depth),
                NodeContent::Branch(branch) => {
                    let children = branch.labels.iter().enumerate().rev();
                    self.pending.extend(
                        children
                            .map(|(index, &label)| (branch.get_child(index), depth, Some(label))),
                    );
                    if let Some(range) = branch.get_own_term() {
                        return Some(range);
                    }
                }
            }
        }
    }
}

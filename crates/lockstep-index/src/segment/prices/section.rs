//! The layout of the price section: the keys of the ids, the lists, their directory and a footer.

use std::io;

use lockstep_codec::encoding::{prefetch_range, read_u32, read_u64};
use serde::{Deserialize, Serialize};

use super::{IdKey, ListEntries, ListRows};
use crate::Blob;
use crate::storage::{SectionWriter, read_footer};

const WRITE_CHUNK_LENGTH: usize = 1 << 14;
/// A list's key, and the offset of its layout.
const DIRECTORY_ENTRY_BYTES: usize = 24;

/// A cryptographic hash of the id of a list, escaped as in canonical JSON.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct ListKey(u128);

impl ListKey {
    pub fn new(id: &str) -> Self {
        Self::from_bytes(blake3::hash(id.as_bytes()).as_bytes())
    }

    fn from_bytes(bytes: &[u8]) -> Self {
        Self(u128::from_le_bytes(*bytes.first_chunk().expect("a key has 16 bytes")))
    }
}

/// The section starts with the prefix of each document's key, and then has the check of each.
#[derive(Serialize, Deserialize)]
struct Layout {
    key_count: usize,
    directory_offset: usize,
    list_count: usize,
}

pub(crate) struct PriceSection {
    bytes: Blob,
    layout: Layout,
}

impl PriceSection {
    pub fn open(bytes: Blob) -> io::Result<Self> {
        Ok(Self { layout: read_footer(&bytes)?, bytes })
    }

    #[inline]
    pub fn prefetch_prefix(&self, ordinal: u32) {
        prefetch_range(&self.bytes, 4 * ordinal as usize, 0);
    }

    /// Returns the prefix of the key of a catalog's document.
    #[inline]
    pub fn get_prefix(&self, ordinal: u32) -> u32 {
        read_u32(&self.bytes, 4 * ordinal as usize)
    }

    #[inline]
    fn locate_check(&self, ordinal: u32) -> usize {
        4 * self.layout.key_count + IdKey::CHECK_BYTES * ordinal as usize
    }

    #[inline]
    pub fn prefetch_check(&self, ordinal: u32) {
        prefetch_range(&self.bytes, self.locate_check(ordinal), 0);
    }

    #[inline]
    pub fn get_check(&self, ordinal: u32) -> [u8; IdKey::CHECK_BYTES] {
        assert!((ordinal as usize) < self.layout.key_count, "ordinal {ordinal} has no key");
        *self.bytes[self.locate_check(ordinal)..].first_chunk().expect("the footer follows")
    }

    #[inline]
    pub fn get_key(&self, ordinal: u32) -> IdKey {
        IdKey { prefix: self.get_prefix(ordinal), check: self.get_check(ordinal) }
    }

    fn get_directory(&self) -> &[[u8; DIRECTORY_ENTRY_BYTES]] {
        &self.bytes[self.layout.directory_offset..].as_chunks().0[..self.layout.list_count]
    }

    /// Iterates in ascending order.
    pub fn iterate_lists(&self) -> impl Iterator<Item = ListKey> {
        self.get_directory().iter().map(|entry| ListKey::from_bytes(entry))
    }

    pub fn find_list(&self, key: ListKey) -> Option<ListRows> {
        let directory = self.get_directory();
        let index =
            directory.binary_search_by_key(&key, |entry| ListKey::from_bytes(entry)).ok()?;
        Some(ListRows::open(&self.bytes, read_u64(&directory[index], 16) as usize))
    }
}

pub(crate) struct PriceSectionWriter<'a, 'store> {
    writer: &'a mut SectionWriter<'store>,
    key_count: usize,
    directory: Vec<u8>,
}

impl<'a, 'store> PriceSectionWriter<'a, 'store> {
    /// `keys` has the key of each document of a catalog, and is empty for any other index.
    pub fn new(
        writer: &'a mut SectionWriter<'store>,
        keys: impl Iterator<Item = IdKey> + Clone,
    ) -> io::Result<Self> {
        let (key_count, mut buffer) = (keys.clone().count(), Vec::new());
        for is_prefix in [true, false] {
            for (number, key) in (1..).zip(keys.clone()) {
                match is_prefix {
                    true => buffer.extend(key.prefix.to_le_bytes()),
                    false => buffer.extend(key.check),
                }
                if number % WRITE_CHUNK_LENGTH == 0 || number == key_count {
                    writer.append_bytes(&buffer)?;
                    buffer.clear();
                }
            }
        }
        Ok(Self { writer, key_count, directory: Vec::new() })
    }

    /// Keys must ascend. A list without rows is left out.
    pub fn add_list(&mut self, key: ListKey, mut entries: ListEntries) -> io::Result<()> {
        if !entries.net.is_empty() || !entries.factors.is_empty() {
            let offset = entries.write(self.writer)?;
            self.directory.extend(key.0.to_le_bytes());
            self.directory.extend((offset as u64).to_le_bytes());
        }
        Ok(())
    }

    pub fn finish(self) -> io::Result<()> {
        let Self { writer, key_count, directory } = self;
        let directory_offset = writer.append_bytes(&directory)?;
        let list_count = directory.len() / DIRECTORY_ENTRY_BYTES;
        writer.append_footer(&Layout { key_count, directory_offset, list_count })
    }
}

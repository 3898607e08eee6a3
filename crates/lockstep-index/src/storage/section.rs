//! Sections: the immutable byte strings that make up an index.
//!
//! A large section is a file of its own from the start. A small one lives on the heap, so that a
//! small task makes no system call, until a checkpoint writes it to a *pack* file with others.

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::files::FileWriter;
use super::{FileStore, StoredFile, create_corruption_error};
use crate::Blob;

const MAX_HEAP_SECTION_BYTES: usize = 1 << 20;

#[derive(Clone)]
pub(crate) struct SectionLocation {
    pub file: Arc<StoredFile>,
    pub range: Range<usize>,
}

pub(crate) struct Section {
    pub bytes: Blob,
    /// Whether `bytes` are those of a file instead of the heap.
    pub is_mapped: bool,
    location: Mutex<Option<SectionLocation>>,
}

impl Section {
    pub fn from_heap(bytes: Vec<u8>) -> Arc<Self> {
        Arc::new(Self {
            bytes: bytes.into_boxed_slice().into(),
            is_mapped: false,
            location: Mutex::new(None),
        })
    }

    pub fn from_location(location: SectionLocation) -> Arc<Self> {
        let bytes = location.file.bytes.slice(location.range.clone());
        Arc::new(Self { bytes, is_mapped: true, location: Mutex::new(Some(location)) })
    }

    /// `None` until the section is in a file.
    pub fn get_location(&self) -> Option<SectionLocation> {
        self.location.lock().clone()
    }

    /// Reads the value that `SectionWriter::finish_with_footer` wrote.
    pub fn read_footer<T: DeserializeOwned>(&self) -> io::Result<T> {
        let footer = self.bytes.split_last_chunk().and_then(|(content, length)| {
            content.get(content.len().checked_sub(u64::from_le_bytes(*length) as usize)?..)
        });
        postcard::from_bytes(footer.unwrap_or_default()).map_err(create_corruption_error)
    }
}

/// Returns `true` once the section being written is no longer needed.
pub(crate) type CancellationCheck<'a> = &'a (dyn Fn() -> bool + Sync);

pub(crate) struct SectionWriter<'a> {
    store: &'a FileStore,
    is_cancelled: CancellationCheck<'a>,
    heap_bytes: Vec<u8>,
    file: Option<FileWriter<'a>>,
    length: usize,
}

impl<'a> SectionWriter<'a> {
    pub fn new(store: &'a FileStore, is_cancelled: CancellationCheck<'a>) -> Self {
        Self { store, is_cancelled, heap_bytes: Vec::new(), file: None, length: 0 }
    }

    pub fn check_cancellation(&self) -> io::Result<()> {
        if (self.is_cancelled)() {
            Err(io::Error::other("the build was cancelled"))
        } else {
            Ok(())
        }
    }

    /// Returns the offset of `bytes` in the section.
    pub fn append_bytes(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let offset = self.length;
        self.length += bytes.len();
        if offset / MAX_HEAP_SECTION_BYTES != self.length / MAX_HEAP_SECTION_BYTES {
            self.check_cancellation()?;
        }
        if self.file.is_none() && self.length > MAX_HEAP_SECTION_BYTES {
            let file = self.file.insert(self.store.create_writer()?);
            file.append_bytes(&std::mem::take(&mut self.heap_bytes))?;
        }
        match &mut self.file {
            Some(file) => file.append_bytes(bytes)?,
            None => self.heap_bytes.extend_from_slice(bytes),
        }
        Ok(offset)
    }

    pub fn finish(self) -> io::Result<Arc<Section>> {
        let Some(file) = self.file else { return Ok(Section::from_heap(self.heap_bytes)) };
        Ok(Section::from_location(SectionLocation { file: file.finish()?, range: 0..self.length }))
    }

    /// Ends the section with `footer` and its 8-byte length. An 8-byte load at any earlier offset
    /// therefore stays inside the section.
    pub fn finish_with_footer(mut self, footer: &impl Serialize) -> io::Result<Arc<Section>> {
        let bytes = postcard::to_stdvec(footer).map_err(io::Error::other)?;
        self.append_bytes(&bytes)?;
        self.append_bytes(&(bytes.len() as u64).to_le_bytes())?;
        self.finish()
    }
}

impl Write for SectionWriter<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.append_bytes(bytes).map(|_| bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Gives every section a location. One new pack receives the sections that have none, and those
/// of packs that are now mostly unused.
pub(crate) fn pack_sections(store: &FileStore, sections: &[Arc<Section>]) -> io::Result<()> {
    let mut sections = sections.to_vec();
    let mut used_bytes = BTreeMap::new();
    for location in sections.iter().filter_map(|section| section.get_location()) {
        *used_bytes.entry(location.file.id).or_insert(0) += location.range.len() as u64;
    }
    sections.retain(|section| {
        let file_id = section.get_location().map(|location| location.file.id);
        file_id.is_none_or(|id| used_bytes[&id] < id.size_bytes / 2)
    });
    if sections.is_empty() {
        return Ok(());
    }
    let mut writer = store.create_writer()?;
    sections.iter().try_for_each(|section| writer.append_bytes(&section.bytes))?;
    let file = writer.finish()?;
    let mut offset = 0;
    for section in sections {
        let range = offset..offset + section.bytes.len();
        offset = range.end;
        *section.location.lock() = Some(SectionLocation { file: file.clone(), range });
    }
    Ok(())
}

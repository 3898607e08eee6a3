//! Sections: the immutable byte strings that make up an index.
//!
//! A large section is a file of its own from the start. A small one lives on the heap, so that a
//! small task makes no system call, until a checkpoint writes it to a *pack* file with others.

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::files::SpaceReservation;
use crate::writer::FileWriter;
use crate::{FileStore, StoredFile};

const CANCELLATION_CHECK_BYTES: usize = 1 << 20;

/// A small merge verifies the whole packs of its inputs.
const TARGET_PACK_BYTES: usize = 4 << 20;

#[derive(Clone)]
pub struct SectionLocation {
    pub file: Arc<StoredFile>,
    pub range: Range<usize>,
}

pub struct Section {
    pub bytes: Bytes,
    /// The file that `bytes` are mapped from. A later pack can give the section another location.
    pub mapped_file: Option<Arc<StoredFile>>,
    location: Mutex<Option<SectionLocation>>,
    /// Keeps preparations and merges from taking the space of the section's first pack.
    reservation: Mutex<Option<SpaceReservation>>,
}

impl Section {
    pub fn from_heap(bytes: Vec<u8>) -> Arc<Self> {
        Arc::new(Self {
            bytes: bytes.into_boxed_slice().into(),
            mapped_file: None,
            location: Mutex::new(None),
            reservation: Mutex::default(),
        })
    }

    /// Like [`Self::from_heap`], and reserves the disk space of the section's first pack.
    pub fn from_reserved_heap(store: &FileStore, bytes: Vec<u8>) -> Arc<Self> {
        let section = Self::from_heap(bytes);
        *section.reservation.lock() = Some(store.reserve_space(section.bytes.len() as u64));
        section
    }

    /// Returns `None` if the range exceeds the file.
    pub fn from_location(location: SectionLocation) -> Option<Arc<Self>> {
        let (bytes, mapped_file) =
            (location.file.get_bytes(location.range.clone())?, Some(location.file.clone()));
        let (location, reservation) = (Mutex::new(Some(location)), Mutex::default());
        Some(Arc::new(Self { bytes, mapped_file, location, reservation }))
    }

    /// `None` until the section is in a file.
    pub fn get_location(&self) -> Option<SectionLocation> {
        self.location.lock().clone()
    }

    /// Whether a pack has a copy of the section, which could replace it.
    pub fn is_relocated(&self) -> bool {
        let location = self.location.lock();
        location.as_ref().map(|location| Arc::as_ptr(&location.file))
            != self.mapped_file.as_ref().map(Arc::as_ptr)
    }

    /// Maps the copy of a relocated section.
    pub fn map_relocated(&self) -> Option<Arc<Self>> {
        Self::from_location(self.get_location().filter(|_| self.is_relocated())?)
    }
}

/// Reads the value that [`SectionWriter::append_footer`] wrote.
pub fn read_footer<T: DeserializeOwned>(section: &[u8]) -> io::Result<T> {
    let footer = section.split_last_chunk().and_then(|(content, length)| {
        content.get(content.len().checked_sub(u64::from_le_bytes(*length) as usize)?..)
    });
    postcard::from_bytes(footer.unwrap_or_default())
        .map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))
}

/// Returns `true` once the section being written is no longer needed.
pub type CancellationCheck<'a> = &'a (dyn Fn() -> bool + Sync);

pub struct SectionWriter<'a> {
    store: &'a FileStore,
    is_cancelled: CancellationCheck<'a>,
    heap_bytes: Vec<u8>,
    file: Option<FileWriter<'a>>,
    length: usize,
    expected_bytes: u64,
}

impl<'a> SectionWriter<'a> {
    pub fn new(store: &'a FileStore, is_cancelled: CancellationCheck<'a>) -> Self {
        Self {
            store,
            is_cancelled,
            heap_bytes: Vec::new(),
            file: None,
            length: 0,
            expected_bytes: 0,
        }
    }

    /// An estimate of the section's size, which lets it overwrite an unused file.
    pub fn set_expected_bytes(&mut self, expected_bytes: u64) {
        self.expected_bytes = expected_bytes;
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
        if offset / CANCELLATION_CHECK_BYTES != self.length / CANCELLATION_CHECK_BYTES {
            self.check_cancellation()?;
        }
        if self.file.is_none() && self.length > self.store.limits.max_heap_section_bytes {
            let file = self.file.insert(FileWriter::create(self.store, self.expected_bytes)?);
            file.append_bytes(&std::mem::take(&mut self.heap_bytes))?;
        }
        match &mut self.file {
            Some(file) => file.append_bytes(bytes)?,
            None => self.heap_bytes.extend_from_slice(bytes),
        }
        Ok(offset)
    }

    pub fn finish(self) -> io::Result<Arc<Section>> {
        let Some(file) = self.file else {
            return Ok(Section::from_reserved_heap(self.store, self.heap_bytes));
        };
        let location = SectionLocation { file: file.finish()?, range: 0..self.length };
        Ok(Section::from_location(location).expect("the section is the whole file"))
    }

    /// Ends the section with `footer` and its 8-byte length. An 8-byte load at any earlier offset
    /// therefore stays inside the section.
    pub fn append_footer(&mut self, footer: &impl Serialize) -> io::Result<()> {
        let bytes = postcard::to_stdvec(footer).map_err(io::Error::other)?;
        self.append_bytes(&bytes)?;
        self.append_bytes(&(bytes.len() as u64).to_le_bytes()).map(drop)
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

/// Gives every section a location. New packs receive the sections that have none, and those of
/// packs that are now mostly unused if there is space. Writes nothing unless all the former fit.
pub fn pack_sections(store: &FileStore, sections: &[Arc<Section>]) -> io::Result<()> {
    let mut sections = sections.to_vec();
    let mut used_bytes = BTreeMap::new();
    for location in sections.iter().filter_map(|section| section.get_location()) {
        *used_bytes.entry(location.file.id).or_insert(0) += location.range.len() as u64;
    }
    sections.retain(|section| {
        let file_id = section.get_location().map(|location| location.file.id);
        file_id.is_none_or(|id| used_bytes[&id] < id.size_bytes / 2)
    });
    let has_space = |sections: &[Arc<Section>]| {
        store.has_space_for_checkpoint(sections.iter().map(|it| it.bytes.len() as u64).sum())
    };
    if !has_space(&sections)? {
        sections.retain(|section| section.get_location().is_none());
        if !has_space(&sections)? {
            let message = "the disk has no space for the sections that are on the heap";
            return Err(io::Error::new(io::ErrorKind::StorageFull, message));
        }
    }
    // A new pack would give damaged bytes a valid checksum.
    store.verify_mapped_files(sections.iter().filter_map(|section| section.mapped_file.clone()))?;
    let mut pack_bytes = 0;
    let is_last_of_pack = |section: &Arc<Section>| {
        pack_bytes += section.bytes.len();
        let is_full = pack_bytes >= TARGET_PACK_BYTES;
        pack_bytes *= usize::from(!is_full);
        is_full
    };
    sections.split_inclusive(is_last_of_pack).try_for_each(|sections| write_pack(store, sections))
}

fn write_pack(store: &FileStore, sections: &[Arc<Section>]) -> io::Result<()> {
    let size_bytes = sections.iter().map(|section| section.bytes.len() as u64).sum();
    let mut writer = FileWriter::create(store, size_bytes)?;
    sections.iter().try_for_each(|section| writer.append_bytes(&section.bytes))?;
    let file = writer.finish()?;
    let mut offset = 0;
    for section in sections {
        let range = offset..offset + section.bytes.len();
        offset = range.end;
        *section.location.lock() = Some(SectionLocation { file: file.clone(), range });
        *section.reservation.lock() = None;
    }
    Ok(())
}

//! The kinds of sections that every segment has. To add a kind, implement [`SectionFormat`] and
//! give `SegmentView` a field for it; the compiler then lists the places that build and store it.

mod columns;
mod documents;
mod scalars;
mod text;

use std::io;
use std::sync::Arc;

pub(super) use columns::extend_overlay;
pub(super) use documents::train_dictionary;
use lockstep_types::IndexFile;
use lockstep_types::versions::Format;

use super::{DocumentSource, MergeSource, SegmentBuilder, SegmentView};
use crate::Blob;
use crate::storage::{Section, SectionWriter};

/// Implemented by the reader of a section. `build` and `merge` must write equal bytes for equal
/// input, whatever the thread count, because replicas identify files by their hash.
pub(crate) trait SectionFormat: Sized {
    /// The key of the section in a manifest.
    const KIND: &'static str;
    const FORMAT: Format;

    fn build(
        builder: SegmentBuilder,
        source: &impl DocumentSource,
        writer: &mut SectionWriter,
    ) -> io::Result<()>;

    /// Writes the section of the documents that `source.map` keeps, with their patches folded in.
    /// The bytes should not depend on how the documents are divided among `source.inputs`.
    fn merge(
        builder: SegmentBuilder,
        source: &MergeSource,
        writer: &mut SectionWriter,
    ) -> io::Result<()>;

    /// An estimate of the peak heap bytes of `merge`.
    fn estimate_merge_heap(inputs: &[SegmentView]) -> u64;

    fn open(bytes: Blob) -> io::Result<Self>;

    fn get_section(segment: &SegmentView) -> &OpenSection<Self>;
}

/// A section with its reader.
pub(crate) struct OpenSection<Reader> {
    pub section: Arc<Section>,
    pub format_version: u32,
    pub reader: Reader,
}

impl<Reader: SectionFormat> OpenSection<Reader> {
    pub fn open(section: Arc<Section>, format_version: u32) -> io::Result<Arc<Self>> {
        Ok(Arc::new(Self { reader: Reader::open(section.bytes.clone())?, section, format_version }))
    }

    /// The mapped file of the section, unless it shares it with others.
    pub fn get_own_file(&self) -> Option<IndexFile> {
        let id = self.section.mapped_file.as_ref()?.id;
        (id.size_bytes == self.section.bytes.len() as u64).then_some(id)
    }

    /// Reopens the section from the pack that it was written to, if there is one.
    pub(super) fn map_relocated(self: &Arc<Self>) -> io::Result<Arc<Self>> {
        self.section
            .map_relocated()
            .map_or_else(|| Ok(self.clone()), |section| Self::open(section, self.format_version))
    }
}

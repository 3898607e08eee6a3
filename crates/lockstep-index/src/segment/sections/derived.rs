//! The sections that derive from the documents and the settings, and can be built again.

use std::io;
use std::sync::Arc;

use super::{OpenSection, SectionFormat, SegmentBuilder};
use crate::segment::{DocumentSource, ReadBuffers, SegmentView};
use crate::storage::Section;

/// A selection among the derived sections of a segment. The price section is part of every one.
#[derive(Clone, Copy)]
pub(crate) struct DerivedSections {
    /// The text and the scalar section, which divide the searchable values between them.
    pub text: bool,
    pub columns: bool,
}

impl DerivedSections {
    /// Selects the sections of `segment` that have another format.
    pub fn find_unreadable(segment: &SegmentView) -> Self {
        Self {
            text: segment.text.has_other_format() || segment.scalars.has_other_format(),
            columns: segment.columns.has_other_format()
                || segment.prices.as_ref().is_some_and(|prices| prices.has_other_format()),
        }
    }

    pub fn is_empty(self) -> bool {
        !self.text && !self.columns
    }
}

impl<Reader: SectionFormat> OpenSection<Reader> {
    fn has_other_format(&self) -> bool {
        self.format_version != Reader::FORMAT.current
    }
}

impl SegmentBuilder<'_> {
    /// Opens a derived section. One of another format is never parsed: it gets the reader of an
    /// empty section, and only [`Self::rebuild_sections`] and checkpoints may use its segment.
    pub fn open_derived_section<Reader: SectionFormat>(
        self,
        section: Arc<Section>,
        format_version: u32,
    ) -> io::Result<Arc<OpenSection<Reader>>> {
        if format_version == Reader::FORMAT.current {
            return OpenSection::open(section, format_version);
        }
        let empty = self.build_section::<Reader>(&EmptyDocument)?;
        let reader = Reader::open(empty.section.bytes.clone())?;
        Ok(Arc::new(OpenSection { section, format_version, reader }))
    }

    /// Replaces `sections` and the overlays of `segment`. Its documents and ordinals stay.
    pub fn rebuild_sections(
        self,
        segment: &mut SegmentView,
        sections: DerivedSections,
    ) -> io::Result<()> {
        // One section after the other, which bounds the heap. Each build uses every thread.
        if sections.text {
            segment.text = self.build_section(&SegmentSource { segment, is_patched: true })?;
            segment.scalars = self.build_section(&SegmentSource { segment, is_patched: true })?;
        }
        if sections.columns {
            segment.columns = self.build_section(&SegmentSource { segment, is_patched: false })?;
        }
        segment.prices = self.build_price_section(&SegmentSource { segment, is_patched: true })?;
        segment.rebuild_overlay(self.files, self.schema);
        Ok(())
    }
}

struct EmptyDocument;

impl DocumentSource for EmptyDocument {
    fn document_count(&self) -> u32 {
        1
    }

    fn get_sequence(&self, _: u32) -> u64 {
        0
    }

    fn read_document<'a>(&'a self, _: u32, _: &'a mut ReadBuffers) -> &'a str {
        "{}"
    }
}

/// Every document of a segment. Deleted ones are included, so that the bytes built from them do
/// not depend on when a replica reads them.
struct SegmentSource<'a> {
    segment: &'a SegmentView,
    is_patched: bool,
}

impl DocumentSource for SegmentSource<'_> {
    fn document_count(&self) -> u32 {
        self.segment.document_count()
    }

    fn get_sequence(&self, ordinal: u32) -> u64 {
        self.segment.get_sequence(ordinal)
    }

    fn read_document<'a>(&'a self, ordinal: u32, buffers: &'a mut ReadBuffers) -> &'a str {
        if self.is_patched {
            self.segment.load_document(ordinal, &mut buffers.stored);
        } else {
            self.segment.load_unpatched_document(ordinal, &mut buffers.stored);
        }
        &buffers.stored
    }
}

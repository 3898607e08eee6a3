//! Evaluates filters on a few documents by themselves. Binding a filter to their segments could
//! scan whole dictionaries, and new documents have no segment yet.

use std::io;

use crate::segment::{DocumentSource, ReadBuffers, SegmentBuilder};
use crate::storage::FileStore;
use crate::{IndexView, SegmentView, Settings};

struct ListSource<'a>(&'a [String]);

impl DocumentSource for ListSource<'_> {
    fn document_count(&self) -> u32 {
        self.0.len() as u32
    }

    fn get_sequence(&self, ordinal: u32) -> u64 {
        ordinal.into()
    }

    fn read_document<'a>(&'a self, ordinal: u32, _: &'a mut ReadBuffers) -> &'a str {
        &self.0[ordinal as usize]
    }
}

/// Builds a segment that has the filterable columns of `index` and no text. The ordinals are the
/// positions in `documents`.
pub(super) fn build_filter_segment(
    files: &FileStore,
    index: &IndexView,
    documents: &[String],
) -> io::Result<SegmentView> {
    let schema = index.schema.with_settings(Settings {
        searchable_attributes: Vec::new(),
        filterable_attributes: index.settings().filterable_attributes.clone(),
        ..Settings::default()
    });
    SegmentBuilder { schema: &schema, ..SegmentBuilder::new(files, index) }
        .build_segment(&ListSource(documents))
}

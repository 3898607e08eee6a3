//! Builds and merges the sections of a segment. To add a kind, implement [`SectionFormat`] and
//! give `SegmentView` a field for it; the compiler then lists the places that build and store it.

mod analysis;
mod columns;
mod derived;
mod documents;
mod prices;
mod scalars;
mod text;
mod text_chunks;

use std::io;
use std::sync::Arc;

pub(crate) use analysis::Analysis;
pub(super) use columns::extend_overlay;
pub(crate) use derived::DerivedSections;
use lockstep_types::IndexFile;
use lockstep_types::versions::Format;

use super::documents::DocumentStore;
use super::prices::PriceSection;
use super::{DocumentSource, IndexDictionary, MergeSource, SegmentView};
use crate::Blob;
use crate::columns::Columns;
use crate::parallel::run_both;
use crate::schema::Schema;
use crate::storage::{CancellationCheck, FileStore, Section, SectionWriter};
use crate::text::TextReader;

/// A typical ratio, from which a build selects the unused file to overwrite.
const JSON_BYTES_PER_SECTION_BYTE: u64 = 4;

/// An `OrdinalMap` has an entry for each input and each output document.
const MAP_BYTES_PER_DOCUMENT: u64 = 8;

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

/// Builds sections under the settings of one index.
#[derive(Clone, Copy)]
pub(crate) struct SegmentBuilder<'a> {
    pub files: &'a FileStore,
    pub schema: &'a Schema,
    pub primary_key: &'a str,
    pub dictionary: &'a IndexDictionary,
    pub is_cancelled: CancellationCheck<'a>,
}

impl<'a> SegmentBuilder<'a> {
    pub fn create_writer(self) -> SectionWriter<'a> {
        SectionWriter::new(self.files, self.is_cancelled)
    }

    fn write_section<Reader: SectionFormat>(
        self,
        expected_bytes: u64,
        write: impl FnOnce(&mut SectionWriter) -> io::Result<()>,
    ) -> io::Result<Arc<OpenSection<Reader>>> {
        let mut writer = self.create_writer();
        writer.set_expected_bytes(expected_bytes);
        write(&mut writer)?;
        OpenSection::open(writer.finish()?, Reader::FORMAT.current)
    }

    pub fn build_section<Reader: SectionFormat>(
        self,
        source: &impl DocumentSource,
    ) -> io::Result<Arc<OpenSection<Reader>>> {
        self.write_section(estimate_section_bytes(source), |writer| {
            Reader::build(self, source, writer)
        })
    }

    fn build_price_section(
        self,
        source: &impl DocumentSource,
    ) -> io::Result<Option<Arc<OpenSection<PriceSection>>>> {
        self.schema.has_price_section().then(|| self.build_section(source)).transpose()
    }

    pub fn build_segment(self, source: &impl DocumentSource) -> io::Result<SegmentView> {
        self.assemble_segment(
            source,
            || self.build_section(source),
            || self.build_section(source),
            || self.build_section(source),
        )
    }

    /// Runs the builds of the large sections, and beside them those of the others.
    fn assemble_segment(
        self,
        source: &impl DocumentSource,
        build_documents: impl FnOnce() -> io::Result<Arc<OpenSection<DocumentStore>>> + Send,
        build_text: impl FnOnce() -> io::Result<Arc<OpenSection<TextReader>>> + Send,
        build_columns: impl FnOnce() -> io::Result<Arc<OpenSection<Columns>>> + Send,
    ) -> io::Result<SegmentView> {
        let build_small_sections =
            || (self.build_section(source), self.build_price_section(source));
        let ((columns, (scalars, prices)), (documents, text)) = run_both(
            || run_both(build_columns, build_small_sections),
            || run_both(build_documents, build_text),
        );
        Ok(SegmentView {
            prices: prices?,
            ..SegmentView::new(documents?, text?, columns?, scalars?)
        })
    }

    fn merge_section<Reader: SectionFormat>(
        self,
        source: &MergeSource,
    ) -> io::Result<Arc<OpenSection<Reader>>> {
        let estimate_bytes = |input: &SegmentView| {
            Reader::get_section(input).section.bytes.len() as u64 * u64::from(input.live_count())
                / u64::from(input.document_count().max(1))
        };
        let expected_bytes = source.inputs.iter().map(estimate_bytes).sum();
        self.write_section(expected_bytes, |writer| Reader::merge(self, source, writer))
    }

    /// Merges one section after the other, which bounds the heap.
    pub fn merge_segments(self, source: &MergeSource) -> io::Result<SegmentView> {
        let (documents, text) = (self.merge_section(source)?, self.merge_section(source)?);
        let (columns, scalars) = (self.merge_section(source)?, self.merge_section(source)?);
        let prices = self.schema.has_price_section().then(|| self.merge_section(source));
        Ok(SegmentView {
            prices: prices.transpose()?,
            ..SegmentView::new(documents, text, columns, scalars)
        })
    }

    /// Folds the patches of `segment` into its documents and columns. Patches change no text, so
    /// keeping every ordinal saves the most expensive part of a merge.
    pub fn fold_patches(self, source: &MergeSource) -> io::Result<SegmentView> {
        let [input] = source.inputs else { panic!("a fold has one input") };
        assert_eq!(source.document_count(), input.document_count(), "a fold keeps every ordinal");
        let (documents, columns) = (self.merge_section(source)?, self.merge_section(source)?);
        Ok(SegmentView {
            live: input.live.clone(),
            prices: input.prices.clone(),
            ..SegmentView::new(documents, input.text.clone(), columns, self.merge_section(source)?)
        })
    }
}

fn estimate_section_bytes(source: &impl DocumentSource) -> u64 {
    const SAMPLE_BYTES: usize = 1 << 30;
    let json_bytes = SAMPLE_BYTES as u64 * u64::from(source.document_count())
        / u64::from(source.estimate_document_count(SAMPLE_BYTES));
    json_bytes / JSON_BYTES_PER_SECTION_BYTE
}

/// An estimate of the peak heap bytes of [`SegmentBuilder::merge_segments`] and its source.
pub(crate) fn estimate_merge_heap(inputs: &[SegmentView], is_fold: bool) -> u64 {
    let document_count: u64 = inputs.iter().map(|input| u64::from(input.document_count())).sum();
    let section_bytes = DocumentStore::estimate_merge_heap(inputs)
        .max(if is_fold { 0 } else { TextReader::estimate_merge_heap(inputs) })
        .max(crate::scalars::ScalarTable::estimate_merge_heap(inputs))
        .max(PriceSection::estimate_merge_heap(inputs))
        .max(Columns::estimate_merge_heap(inputs));
    document_count * MAP_BYTES_PER_DOCUMENT + section_bytes
}

//! The manifest: how the files of a checkpoint form indexes.

use std::collections::{BTreeMap, HashMap};
use std::io;
use std::ops::Range;
use std::sync::Arc;

use lockstep_types::{Checkpoint, Digest};

use serde::{Deserialize, Serialize};

use super::checkpoint::{decode_versioned, encode_versioned};
use crate::columns::Columns;
use crate::merge::PendingMerge;
use crate::parallel::map_in_parallel;
use crate::schema::Schema;
use crate::segment::{
    DocumentStore, Generation, GroupId, LiveSet, OpenSection, PatchStack, SegmentMetadata,
};
use crate::storage::{FileStore, Section, SectionLocation, create_corruption_error};
use crate::text::TextReader;
use crate::version::IndexMetadata;
use crate::{IndexView, SegmentView, Version};

/// An index into `Manifest::sections`. Views that shared a section share it again after loading.
type SectionId = usize;

#[derive(Serialize, Deserialize)]
struct Manifest {
    /// The file hash and byte range of each section.
    sections: Vec<(Digest, Range<usize>)>,
    indexes: Vec<IndexRecord>,
}

#[derive(Serialize, Deserialize)]
struct IndexRecord {
    uid: String,
    metadata: IndexMetadata,
    settings: SectionId,
    segments: Vec<SegmentRecord>,
    /// Each pending merge with its pinned inputs.
    pending_merges: Vec<(GroupId, Option<Vec<SegmentRecord>>)>,
}

#[derive(Serialize, Deserialize)]
struct SegmentRecord {
    metadata: SegmentMetadata,
    documents: SectionId,
    text: SectionId,
    columns: SectionId,
    live: SectionId,
    patch_layers: Vec<(SectionId, Generation)>,
}

/// Converts views to records, and collects their distinct sections.
#[derive(Default)]
struct RecordEncoder {
    sections: Vec<Arc<Section>>,
    section_ids: HashMap<*const Section, SectionId>,
}

impl RecordEncoder {
    fn encode_section(&mut self, section: &Arc<Section>) -> SectionId {
        *self.section_ids.entry(Arc::as_ptr(section)).or_insert_with(|| {
            self.sections.push(section.clone());
            self.sections.len() - 1
        })
    }

    fn encode_segments(&mut self, segments: &[SegmentView]) -> Vec<SegmentRecord> {
        let encode_segment = |segment: &SegmentView| SegmentRecord {
            metadata: segment.metadata,
            documents: self.encode_section(&segment.documents.section),
            text: self.encode_section(&segment.text.section),
            columns: self.encode_section(&segment.columns.section),
            live: self.encode_section(segment.live.get_section()),
            patch_layers: segment
                .patches
                .iterate_layers()
                .map(|(section, generation)| (self.encode_section(section), generation))
                .collect(),
        };
        segments.iter().map(encode_segment).collect()
    }

    fn encode_indexes(&mut self, version: &Version) -> Vec<IndexRecord> {
        let encode_index = |(uid, index): (&String, &Arc<IndexView>)| IndexRecord {
            uid: uid.clone(),
            metadata: index.metadata.clone(),
            settings: self.encode_section(&index.schema.section),
            segments: self.encode_segments(&index.segments),
            pending_merges: index
                .pending_merges
                .iter()
                .map(|(&group, merge)| {
                    (group, merge.pinned_inputs.as_ref().map(|inputs| self.encode_segments(inputs)))
                })
                .collect(),
        };
        version.indexes.iter().map(encode_index).collect()
    }
}

/// Lists each section of `version` once.
pub(super) fn list_sections(version: &Version) -> Vec<Arc<Section>> {
    let mut encoder = RecordEncoder::default();
    encoder.encode_indexes(version);
    encoder.sections
}

/// Every section of `version` must have a location.
pub(super) fn encode_manifest(version: &Version) -> io::Result<Vec<u8>> {
    let mut encoder = RecordEncoder::default();
    let indexes = encoder.encode_indexes(version);
    let locations = encoder
        .sections
        .iter()
        .map(|section| section.get_location().expect("every section is packed"));
    let sections = locations.map(|location| (location.file.id.hash, location.range)).collect();
    encode_versioned(&Manifest { sections, indexes })
}

/// Verifies the files of `checkpoint` and opens its indexes. Every corrupt file is deleted.
pub(super) fn open_version(store: &FileStore, checkpoint: &Checkpoint) -> io::Result<Version> {
    let manifest: Manifest = decode_versioned(&checkpoint.manifest)?;
    let files = map_in_parallel(checkpoint.files.clone(), |id| store.open_file(id))?;
    let files: BTreeMap<_, _> = files.into_iter().map(|file| (file.id.hash, file)).collect();
    let open_section = |(hash, range): (Digest, Range<usize>)| {
        let file = files.get(&hash).filter(|file| file.bytes.get(range.clone()).is_some());
        let file = file.ok_or_else(|| {
            create_corruption_error(format!("file {hash} has no section {range:?}"))
        })?;
        Ok(Section::from_location(SectionLocation { file: file.clone(), range }))
    };
    let sections: Vec<_> =
        manifest.sections.into_iter().map(open_section).collect::<io::Result<_>>()?;
    let indexes = map_in_parallel(manifest.indexes, |record| open_index(store, record, &sections))?;
    let version =
        Version { position: Some(checkpoint.position), indexes: indexes.into_iter().collect() };
    if version.compute_digest() != checkpoint.position.digest {
        return Err(create_corruption_error("the manifest does not match the checkpoint's digest"));
    }
    Ok(version)
}

fn open_index(
    store: &FileStore,
    record: IndexRecord,
    sections: &[Arc<Section>],
) -> io::Result<(String, Arc<IndexView>)> {
    let schema = Schema::open(sections[record.settings].clone())?;
    let segments = map_in_parallel(record.segments, |record| {
        let mut segment = open_segment(&record, sections)?;
        segment.rebuild_overlay(store, &schema.settings);
        io::Result::Ok(segment)
    })?;
    let mut pending_merges = BTreeMap::new();
    for (group, records) in record.pending_merges {
        // A merge reads no column overlay.
        let pinned_inputs = records
            .map(|records| records.iter().map(|record| open_segment(record, sections)).collect());
        pending_merges.insert(
            group,
            Arc::new(PendingMerge {
                pinned_inputs: pinned_inputs.transpose()?,
                superseded_count: 0,
            }),
        );
    }
    Ok((
        record.uid,
        Arc::new(IndexView { metadata: record.metadata, schema, segments, pending_merges }),
    ))
}

fn open_segment(record: &SegmentRecord, sections: &[Arc<Section>]) -> io::Result<SegmentView> {
    let mut segment = SegmentView::new(
        Arc::new(DocumentStore::open(sections[record.documents].clone())?),
        OpenSection::open(sections[record.text].clone(), TextReader::open)?,
        OpenSection::open(sections[record.columns].clone(), Columns::open)?,
    );
    segment.metadata = record.metadata;
    segment.live = LiveSet::open(sections[record.live].clone())?;
    let layers = record.patch_layers.iter();
    segment.patches =
        PatchStack::open(layers.map(|&(id, generation)| (sections[id].clone(), generation)))?;
    Ok(segment)
}

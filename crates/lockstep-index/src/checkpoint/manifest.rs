//! The manifest: how the files of a checkpoint form indexes.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::Arc;

use itertools::Itertools;
use lockstep_types::Checkpoint;
use lockstep_types::encoding::{append_tagged, decode_tagged};
use lockstep_types::versions::{DOCUMENT_SECTION, Format, INDEX_MANIFEST};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::changes::{ChangeLog, ChangeLogRecord};
use crate::migration::IndexLabel;
use crate::parallel::map_in_parallel;
use crate::schema::Schema;
use crate::segment::{
    DerivedSections, DictionaryAge, FloorTable, Generation, GroupId, IndexDictionary, LiveSet,
    OpenSection, PatchStack, SectionFormat, SegmentBuilder, SegmentId, SegmentMetadata,
};
use crate::storage::{FileStore, Section, SectionLocation, StoredFile, create_corruption_error};
use crate::version::{IndexMetadata, PendingMerge, ShardState};
use crate::{IndexView, SegmentView, Version};

/// An index into `Manifest::sections`. Views that shared a section share it again after loading.
type SectionId = usize;

#[derive(Serialize, Deserialize)]
struct Manifest {
    /// The index in `Checkpoint::files` and the byte range of each section.
    sections: Vec<(usize, Range<usize>)>,
    indexes: Vec<IndexRecord>,
    engine_version: u32,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    shards: Option<Arc<ShardState>>,
    /// `None` before release 0.4.0.
    #[serde(default)]
    changes: Option<ChangeLogRecord<SectionId>>,
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    former_catalog_uids: Arc<BTreeSet<String>>,
}

#[derive(Serialize, Deserialize)]
struct IndexRecord {
    uid: String,
    metadata: IndexMetadata,
    settings: SectionId,
    #[serde(rename = "analyzer_version")]
    label: IndexLabel,
    dictionary: DictionaryRecord,
    floor_layers: Vec<SectionId>,
    segments: Vec<SegmentRecord>,
    pending_merges: Vec<MergeRecord>,
    queued_folds: Vec<MergeRecord>,
}

type DictionaryRecord = (DictionaryAge, Option<SectionId>);

#[derive(Serialize, Deserialize)]
struct MergeRecord {
    group: GroupId,
    is_fold: bool,
    dictionary: DictionaryRecord,
    pinned_inputs: Option<Vec<SegmentRecord>>,
}

#[derive(Serialize, Deserialize)]
struct SegmentRecord {
    /// Equal in the records of one segment.
    id: SegmentId,
    metadata: SegmentMetadata,
    /// The format version and the section of each kind.
    sections: BTreeMap<String, (u32, SectionId)>,
    live: SectionId,
    patch_layers: Vec<(SectionId, Generation)>,
}

fn check_version(format: Format, version: u32) -> io::Result<()> {
    format.check_version(version).map_err(|error| io::Error::new(ErrorKind::Unsupported, error))
}

fn create_format_error(message: impl ToString) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, message.to_string())
}

/// Encodes the manifest format's version as a varint, followed by `value`.
pub(super) fn encode_versioned(value: &impl Serialize) -> Vec<u8> {
    let mut bytes = postcard::to_stdvec(&INDEX_MANIFEST.current).expect("an integer is encodable");
    append_tagged(value, &mut bytes);
    bytes
}

pub(super) fn decode_versioned<T: DeserializeOwned>(bytes: &[u8]) -> io::Result<T> {
    let (version, content) = postcard::take_from_bytes(bytes).map_err(create_format_error)?;
    check_version(INDEX_MANIFEST, version)?;
    decode_tagged(content).map_err(create_format_error)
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

    fn encode_kind<Reader: SectionFormat>(
        &mut self,
        open: &OpenSection<Reader>,
    ) -> (String, (u32, SectionId)) {
        (Reader::KIND.to_owned(), (open.format_version, self.encode_section(&open.section)))
    }

    fn encode_dictionary(&mut self, dictionary: &IndexDictionary) -> DictionaryRecord {
        (dictionary.age, dictionary.get_section().map(|section| self.encode_section(&section)))
    }

    fn encode_segments(&mut self, segments: &[SegmentView]) -> Vec<SegmentRecord> {
        let encode_segment = |segment: &SegmentView| SegmentRecord {
            id: segment.id,
            metadata: segment.metadata,
            sections: [
                self.encode_kind(&segment.documents),
                self.encode_kind(&segment.text),
                self.encode_kind(&segment.columns),
                self.encode_kind(&segment.scalars),
            ]
            .into_iter()
            .chain(segment.prices.as_ref().map(|prices| self.encode_kind(prices)))
            .collect(),
            live: self.encode_section(segment.live.get_section()),
            patch_layers: (segment.patches.iterate_layers())
                .map(|(section, generation)| (self.encode_section(section), generation))
                .collect(),
        };
        segments.iter().map(encode_segment).collect()
    }

    fn encode_merges(&mut self, merges: &BTreeMap<GroupId, Arc<PendingMerge>>) -> Vec<MergeRecord> {
        let encode_merge = |(&group, merge): (&GroupId, &Arc<PendingMerge>)| MergeRecord {
            group,
            is_fold: merge.is_fold,
            dictionary: self.encode_dictionary(&merge.dictionary),
            pinned_inputs: merge.pinned_inputs.as_ref().map(|inputs| self.encode_segments(inputs)),
        };
        merges.iter().map(encode_merge).collect()
    }

    fn encode_indexes(&mut self, version: &Version) -> Vec<IndexRecord> {
        let encode_index = |(uid, index): (&String, &Arc<IndexView>)| IndexRecord {
            uid: uid.clone(),
            metadata: index.metadata.clone(),
            settings: self.encode_section(&index.schema.section),
            label: index.schema.label,
            dictionary: self.encode_dictionary(&index.dictionary),
            floor_layers: index
                .floors
                .iterate_sections()
                .map(|layer| self.encode_section(layer))
                .collect(),
            segments: self.encode_segments(&index.segments),
            pending_merges: self.encode_merges(&index.pending_merges),
            queued_folds: self.encode_merges(&index.queued_folds),
        };
        version.indexes.iter().map(encode_index).collect()
    }
}

/// Lists each section of `version` once.
pub(super) fn list_sections(version: &Version) -> Vec<Arc<Section>> {
    let mut encoder = RecordEncoder::default();
    encoder.encode_indexes(version);
    version.changes.encode_record(|section| encoder.encode_section(section));
    encoder.sections
}

/// Every section of `version` must be located in one of `files`, which are sorted.
pub(super) fn encode_manifest(version: &Version, files: &[lockstep_types::IndexFile]) -> Vec<u8> {
    let mut encoder = RecordEncoder::default();
    let indexes = encoder.encode_indexes(version);
    let changes = Some(version.changes.encode_record(|section| encoder.encode_section(section)));
    let locate_section = |section: &Arc<Section>| {
        let location = section.get_location().expect("every section is packed");
        (files.binary_search(&location.file.id).expect("every file is listed"), location.range)
    };
    encode_versioned(&Manifest {
        sections: encoder.sections.iter().map(locate_section).collect(),
        indexes,
        engine_version: version.engine_version,
        shards: version.shards.clone(),
        former_catalog_uids: version.former_catalog_uids.clone(),
        changes,
    })
}

/// Opens the indexes of `checkpoint`, whose verified files are `files`. The result must pass
/// through `rebuild_unreadable_sections` before it is read.
pub(super) fn open_version(
    store: &FileStore,
    checkpoint: &Checkpoint,
    files: Vec<Arc<StoredFile>>,
) -> io::Result<Version> {
    let manifest: Manifest = decode_versioned(&checkpoint.manifest)?;
    let open_section = |(file_index, range): (usize, Range<usize>)| {
        let location =
            files.get(file_index).map(|file| SectionLocation { file: file.clone(), range });
        location.and_then(Section::from_location).ok_or_else(|| {
            create_format_error(format!("the manifest has an invalid section of file {file_index}"))
        })
    };
    let sections = manifest.sections.into_iter().map(open_section).try_collect()?;
    let decoder = RecordDecoder { store, sections, segment_ids: Mutex::default() };
    let indexes = map_in_parallel(manifest.indexes, |record| decoder.open_index(record))?;
    let version = Version {
        position: Some(checkpoint.position),
        indexes: indexes.into_iter().collect(),
        engine_version: manifest.engine_version,
        shards: manifest.shards,
        former_catalog_uids: manifest.former_catalog_uids,
        changes: match manifest.changes {
            Some(record) => ChangeLog::open_record(record, |id| decoder.get_section(id)),
            None => ChangeLog::begin_after(checkpoint.position),
        },
        ..Version::default()
    };
    if !crate::migration::has_digest(&version, checkpoint.position.digest) {
        return Err(create_corruption_error("the manifest does not match the checkpoint's digest"));
    }
    Ok(version)
}

struct RecordDecoder<'a> {
    store: &'a FileStore,
    sections: Vec<Arc<Section>>,
    /// The id in this process of each stored id.
    segment_ids: Mutex<HashMap<SegmentId, SegmentId>>,
}

impl RecordDecoder<'_> {
    fn get_section(&self, id: SectionId) -> Arc<Section> {
        self.sections[id].clone()
    }

    fn open_dictionary(&self, (age, section): DictionaryRecord) -> IndexDictionary {
        IndexDictionary::open(age, section.map(|id| self.get_section(id)))
    }

    fn open_index(&self, record: IndexRecord) -> io::Result<(String, Arc<IndexView>)> {
        let schema = Schema::open(self.get_section(record.settings), record.label)?;
        let dictionary = self.open_dictionary(record.dictionary);
        let builder = SegmentBuilder {
            files: self.store,
            schema: &schema,
            primary_key: record.metadata.primary_key.as_deref().unwrap_or_default(),
            dictionary: &dictionary,
            is_cancelled: &|| false,
        };
        let open_segments =
            |records| map_in_parallel(records, |record| self.open_segment(&record, builder));
        let open_merge = |record: MergeRecord| {
            let merge = PendingMerge {
                pinned_inputs: record.pinned_inputs.map(open_segments).transpose()?,
                dictionary: self.open_dictionary(record.dictionary),
                is_fold: record.is_fold,
                superseded_count: 0,
            };
            io::Result::Ok((record.group, Arc::new(merge)))
        };
        let index = IndexView {
            segments: open_segments(record.segments)?,
            floors: FloorTable::open(record.floor_layers.iter().map(|&id| self.get_section(id)))?,
            pending_merges: record.pending_merges.into_iter().map(open_merge).try_collect()?,
            queued_folds: record.queued_folds.into_iter().map(open_merge).try_collect()?,
            metadata: record.metadata,
            changed_ids: None,
            priced_attribute: None,
            dictionary,
            schema,
        };
        Ok((record.uid, Arc::new(index)))
    }

    fn open_kind<Reader: SectionFormat>(
        &self,
        record: &SegmentRecord,
        open: impl FnOnce(Arc<Section>, u32) -> io::Result<Arc<OpenSection<Reader>>>,
    ) -> io::Result<Arc<OpenSection<Reader>>> {
        let missing =
            || create_format_error(format!("a segment has no `{}` section", Reader::KIND));
        let &(version, id) = record.sections.get(Reader::KIND).ok_or_else(missing)?;
        open(self.get_section(id), version)
    }

    fn open_segment(
        &self,
        record: &SegmentRecord,
        builder: SegmentBuilder,
    ) -> io::Result<SegmentView> {
        let mut segment = SegmentView::new(
            self.open_kind(record, |section, version| {
                check_version(DOCUMENT_SECTION, version)?;
                OpenSection::open(section, version)
            })?,
            self.open_kind(record, |it, version| builder.open_derived_section(it, version))?,
            self.open_kind(record, |it, version| builder.open_derived_section(it, version))?,
            self.open_kind(record, |it, version| builder.open_derived_section(it, version))?,
        );
        if builder.schema.has_price_section() {
            let open = |it, version| builder.open_derived_section(it, version);
            segment.prices = Some(self.open_kind(record, open)?);
        }
        segment.id = *self.segment_ids.lock().entry(record.id).or_insert(segment.id);
        segment.metadata = record.metadata;
        segment.live = LiveSet::open(self.get_section(record.live))?;
        let layers = record.patch_layers.iter();
        segment.patches =
            PatchStack::open(layers.map(|&(id, generation)| (self.get_section(id), generation)))?;
        if DerivedSections::find_unreadable(&segment).is_empty() {
            segment.rebuild_overlay(self.store, builder.schema);
        }
        Ok(segment)
    }
}

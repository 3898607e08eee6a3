//! A validated payload of documents or of ids, grouped by id.

use std::collections::BTreeMap;

use foldhash::HashMap;
use lockstep_types::ApiError;
use serde_json::value::RawValue;

use crate::parallel::{map_in_parallel, sort_by_unique_key};
use crate::payload::{
    DocumentPayload, RecordConverter, parse_json_payload, read_row_id_with_rules,
};
use crate::segment::hash_document_id;
use crate::version::Partition;
use crate::versioning::RowVersions;
use crate::{escape_document_id, extract_document_id, parse_document_id, unescape_string};

/// The ids of a large payload are sorted in this many independent shards.
const SHARD_COUNT: usize = 16;
const MIN_SHARDED_DOCUMENT_COUNT: usize = 1 << 14;

/// The first document with an id is its *representative*, and stands for all of them.
pub(super) struct KeyedPayload {
    pub documents: DocumentPayload,
    pub primary_key: String,
    /// Whether it lacks the documents of other partitions, which are then not validated.
    pub is_partial: bool,
    /// The positions of the representatives, ascending.
    pub representatives: Vec<u32>,
    /// The short id hash and position of every document, in sorted shards.
    positions_by_hash: Vec<Vec<(u32, u32)>>,
    /// All positions of each id that repeats, by representative.
    pub repeated_positions: HashMap<u32, Vec<u32>>,
    pub versions: RowVersions,
    /// Empty after `group_ids`.
    chunks: Vec<ChunkKeys>,
}

/// What one pass over some documents finds.
#[derive(Default)]
struct ChunkKeys {
    /// The short id hash and the position of each document.
    entries: Vec<(u32, u32)>,
    versions: RowVersions,
}

impl KeyedPayload {
    /// The result has no rows until [`Self::read_keys`].
    pub fn new(documents: DocumentPayload, primary_key: String) -> Self {
        Self {
            documents,
            primary_key,
            is_partial: false,
            representatives: Vec::new(),
            positions_by_hash: Vec::new(),
            repeated_positions: HashMap::default(),
            versions: RowVersions::default(),
            chunks: Vec::new(),
        }
    }

    /// Adds the unconverted documents. Each is a representative until [`Self::group_ids`].
    ///
    /// Fails with the error of the first document that is malformed or has an invalid id or version.
    /// With a `partition`, it may succeed if only documents of other partitions are invalid.
    pub fn read_keys(
        &mut self,
        version_attribute: Option<&str>,
        partition: Option<&Partition>,
    ) -> Result<(), ApiError> {
        let Self { documents, primary_key, .. } = self;
        let (format, rules) = (documents.format, documents.csv_rules);
        let read_keys = |keys: &mut ChunkKeys, position, document: &str| {
            let id = read_row_id_with_rules(format, document, primary_key, rules)?;
            keys.entries.push((compute_short_hash(id), position));
            keys.versions.add_row(version_attribute, position, document)
        };
        let own_chunks = partition.and_then(|partition| {
            let foreign_flags = documents.map_ids(primary_key, |id| !partition.owns_id(id)).ok()?;
            documents.convert_documents(foreign_flags.concat(), read_keys).ok()
        });
        self.is_partial = own_chunks.is_some();
        // After an error, all documents are read, because an earlier one may be invalid too.
        let chunks =
            own_chunks.map_or_else(|| documents.convert_documents(Vec::new(), read_keys), Ok)?;
        let entries = chunks.iter().flat_map(|keys| &keys.entries);
        self.representatives.extend(entries.map(|(_, position)| *position));
        self.chunks.extend(chunks);
        self.versions =
            RowVersions::from_chunks(self.chunks.iter().map(|keys| keys.versions), documents)?;
        Ok(())
    }

    /// Completes the payload after its last [`Self::read_keys`].
    pub fn group_ids(&mut self) -> Result<(), ApiError> {
        let chunks = std::mem::take(&mut self.chunks);
        self.positions_by_hash = sort_positions(&chunks, self.representatives.len())?;
        self.group_repeated_ids()
    }

    fn group_repeated_ids(&mut self) -> Result<(), ApiError> {
        let group_shard = |shard: &Vec<(u32, u32)>| {
            let (converter, mut groups) = (&mut RecordConverter::default(), Vec::new());
            for hash_group in
                shard.chunk_by(|left, right| left.0 == right.0).filter(|group| group.len() > 1)
            {
                let mut positions_by_id = BTreeMap::<String, Vec<u32>>::new();
                for &(_, position) in hash_group {
                    let id = self.get_id(self.read_document(position, converter));
                    positions_by_id.entry(id.to_owned()).or_default().push(position);
                }
                groups
                    .extend(positions_by_id.into_values().filter(|positions| positions.len() > 1));
            }
            Ok::<_, ApiError>(groups)
        };
        let groups = map_in_parallel(self.positions_by_hash.iter().collect(), group_shard)?;
        let mut is_repetition = vec![false; self.documents.document_count() as usize];
        for positions in groups.into_iter().flatten() {
            positions[1..].iter().for_each(|&position| is_repetition[position as usize] = true);
            self.repeated_positions.insert(positions[0], positions);
        }
        self.representatives.retain(|&position| !is_repetition[position as usize]);
        Ok(())
    }

    pub fn read_document<'a>(
        &'a self,
        position: u32,
        converter: &'a mut RecordConverter,
    ) -> &'a str {
        self.documents
            .read_document(position, converter)
            .expect("`read_keys` validated every document")
    }

    /// The id of a document of this payload.
    pub fn get_id<'a>(&self, document: &'a str) -> &'a str {
        extract_document_id(document, &self.primary_key).expect("`read_keys` validated every id")
    }

    pub fn find_representative(&self, id: &str, converter: &mut RecordConverter) -> Option<u32> {
        let hash = compute_short_hash(id);
        let shard = &self.positions_by_hash[select_shard(hash, self.positions_by_hash.len())];
        let start = shard.partition_point(|entry| entry.0 < hash);
        let mut positions =
            shard[start..].iter().take_while(|entry| entry.0 == hash).map(|entry| entry.1);
        positions.find(|&position| self.get_id(self.read_document(position, converter)) == id)
    }
}

fn sort_positions(
    chunks: &[ChunkKeys],
    document_count: usize,
) -> Result<Vec<Vec<(u32, u32)>>, ApiError> {
    let shard_count = if document_count < MIN_SHARDED_DOCUMENT_COUNT { 1 } else { SHARD_COUNT };
    let create_shard = |_| Vec::with_capacity(document_count / shard_count * 33 / 32);
    let mut shards = Vec::from_iter((0..shard_count).map(create_shard));
    for &(hash, position) in chunks.iter().flat_map(|keys| &keys.entries) {
        shards[select_shard(hash, shard_count)].push((hash, position));
    }
    map_in_parallel(shards, |mut entries: Vec<(u32, u32)>| {
        entries
            .sort_unstable_by_key(|&(hash, position)| u64::from(hash) << 32 | u64::from(position));
        Ok(entries)
    })
}

fn select_shard(hash: u32, shard_count: usize) -> usize {
    ((u64::from(hash) * shard_count as u64) >> 32) as usize
}

/// Ids are compared whenever their hashes are equal, so a collision only costs time.
fn compute_short_hash(id: &str) -> u32 {
    hash_document_id(id) as u32
}

/// The distinct ids of a deletion.
pub(super) struct IdList {
    text: String,
    /// The hash of each id and its range in `text`, sorted by hash and id.
    entries: Vec<(u64, u32, u32)>,
}

impl IdList {
    /// `payload` is a JSON array of ids.
    pub fn parse(payload: &[u8]) -> Result<Self, ApiError> {
        let values: Vec<&RawValue> = parse_json_payload(payload)?;
        let (mut text, mut entries) = (String::new(), Vec::with_capacity(values.len()));
        for value in values {
            let start = text.len();
            text += &escape_document_id(&unescape_string(parse_document_id(value.get())?));
            entries.push((hash_document_id(&text[start..]), start as u32, text.len() as u32));
        }
        let get_key = |&(hash, start, end): &(u64, u32, u32)| {
            (hash, &text.as_bytes()[start as usize..end as usize])
        };
        sort_by_unique_key(&mut entries, get_key);
        entries.dedup_by_key(|entry| get_key(entry));
        Ok(Self { text, entries })
    }

    pub fn get_length(&self) -> u32 {
        self.entries.len() as u32
    }

    pub fn get_id(&self, position: u32) -> &str {
        let (_, start, end) = self.entries[position as usize];
        &self.text[start as usize..end as usize]
    }

    pub fn find_position(&self, id: &str) -> Option<u32> {
        let hash = hash_document_id(id);
        let start = self.entries.partition_point(|entry| entry.0 < hash) as u32;
        let has_hash = |position: &u32| self.entries[*position as usize].0 == hash;
        (start..self.get_length())
            .take_while(has_hash)
            .find(|&position| self.get_id(position) == id)
    }
}

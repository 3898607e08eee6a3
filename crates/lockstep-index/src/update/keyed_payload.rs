//! A validated payload whose documents are grouped by id.

use std::collections::{BTreeMap, HashMap};

use lockstep_types::{ApiError, WriteMethod};

use crate::parallel::map_in_parallel;
use crate::payload::{DocumentPayload, RecordConverter};
use crate::segment::hash_document_id;
use crate::{RawField, extract_document_id, iterate_fields, push_field};

/// The ids of a large payload are sorted in this many independent shards.
const SHARD_COUNT: usize = 16;
const MIN_SHARDED_DOCUMENT_COUNT: usize = 1 << 14;

/// The last document with an id is its *representative*, and stands for all of them.
pub(super) struct KeyedPayload {
    pub documents: DocumentPayload,
    pub primary_key: String,
    pub method: WriteMethod,
    pub skip_creation: bool,
    /// The positions of the representatives, ascending.
    pub representatives: Vec<u32>,
    /// The short id hash and position of every document, in sorted shards.
    positions_by_hash: Vec<Vec<(u32, u32)>>,
    /// For partial updates, all positions of each id that repeats, by representative.
    repeated_updates: HashMap<u32, Vec<u32>>,
}

impl KeyedPayload {
    /// Fails with the error of the first document that is malformed or has no valid id.
    pub fn new(
        mut documents: DocumentPayload,
        primary_key: String,
        method: WriteMethod,
        skip_creation: bool,
    ) -> Result<Self, ApiError> {
        let positions = 0..documents.document_count();
        let format = documents.format;
        let hashes = documents.convert_documents(|document| {
            Ok(compute_short_hash(crate::read_row_id(format, document, &primary_key)?))
        })?;
        let shard_count =
            if positions.len() < MIN_SHARDED_DOCUMENT_COUNT { 1 } else { SHARD_COUNT };
        let build_shard = |shard_index| {
            let mut entries = Vec::with_capacity(positions.len() / shard_count * 33 / 32);
            let mut position = 0;
            hashes.iter().flatten().for_each(|&hash| {
                if select_shard(hash, shard_count) == shard_index {
                    entries.push((hash, position));
                }
                position += 1;
            });
            entries.sort_unstable_by_key(|&(hash, position)| {
                u64::from(hash) << 32 | u64::from(position)
            });
            Ok::<_, ApiError>(entries)
        };
        let positions_by_hash = map_in_parallel(Vec::from_iter(0..shard_count), build_shard)?;
        drop(hashes);

        let mut is_representative = vec![true; positions.len()];
        let mut repeated_updates = HashMap::new();
        let converter = &mut RecordConverter::default();
        let hash_groups = positions_by_hash
            .iter()
            .flat_map(|shard| shard.chunk_by(|left, right| left.0 == right.0));
        for hash_group in hash_groups.filter(|group| group.len() > 1) {
            let mut positions_by_id = BTreeMap::<String, Vec<u32>>::new();
            for &(_, position) in hash_group {
                let id = extract_document_id(
                    documents.read_document(position, converter)?,
                    &primary_key,
                )?;
                positions_by_id.entry(id.to_owned()).or_default().push(position);
                is_representative[position as usize] = false;
            }
            for id_positions in positions_by_id.into_values() {
                let representative = id_positions[id_positions.len() - 1];
                is_representative[representative as usize] = true;
                if method == WriteMethod::Update && id_positions.len() > 1 {
                    repeated_updates.insert(representative, id_positions);
                }
            }
        }
        let mut representatives = Vec::from_iter(positions);
        representatives.retain(|&position| is_representative[position as usize]);
        Ok(Self {
            documents,
            primary_key,
            method,
            skip_creation,
            representatives,
            positions_by_hash,
            repeated_updates,
        })
    }

    fn read_single<'a>(&'a self, position: u32, converter: &'a mut RecordConverter) -> &'a str {
        self.documents.read_document(position, converter).expect("`new` validated every document")
    }

    /// The id of a document of this payload, or of an index with the same primary key.
    pub fn get_id<'a>(&self, document: &'a str) -> &'a str {
        extract_document_id(document, &self.primary_key)
            .expect("the id was validated when it was written")
    }

    /// Reads a representative, combined with the earlier partial updates of its id.
    pub fn read_document<'a>(
        &'a self,
        representative: u32,
        converter: &'a mut RecordConverter,
        combined: &'a mut String,
    ) -> &'a str {
        let Some(positions) = self.repeated_updates.get(&representative) else {
            return self.read_single(representative, converter);
        };
        let mut fields = indexmap::IndexMap::new();
        for &position in positions {
            let update = iterate_fields(self.read_single(position, converter));
            fields.extend(update.map(|field| (field.key.to_owned(), field.value.to_owned())));
        }
        "{}".clone_into(combined);
        fields.iter().for_each(|(key, value)| push_field(combined, RawField { key, value }));
        combined
    }

    /// The position that determines the sequence of a new document: that of its last full write.
    pub fn get_sequence_position(&self, representative: u32) -> u32 {
        self.repeated_updates.get(&representative).map_or(representative, |positions| positions[0])
    }

    pub fn find_representative(&self, id: &str, converter: &mut RecordConverter) -> Option<u32> {
        let hash = compute_short_hash(id);
        let shard = &self.positions_by_hash[select_shard(hash, self.positions_by_hash.len())];
        let end = shard.partition_point(|entry| entry.0 <= hash);
        let entries = shard[..end].iter().rev().take_while(|entry| entry.0 == hash);
        entries
            .map(|entry| entry.1)
            .find(|&position| self.get_id(self.read_single(position, converter)) == id)
    }
}

fn select_shard(hash: u32, shard_count: usize) -> usize {
    ((u64::from(hash) * shard_count as u64) >> 32) as usize
}

/// Ids are compared whenever their hashes are equal, so a collision only costs time.
fn compute_short_hash(id: &str) -> u32 {
    hash_document_id(id) as u32
}

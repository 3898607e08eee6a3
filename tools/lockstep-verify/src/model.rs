//! The operations and queries of the workload, and their reference semantics.
//!
//! Every stored value derives from the id of the write that produced it, so a lost or reordered
//! write changes answers. A repeated write changes tie order, deletion counts or, for a swap,
//! whole indexes.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap};

use serde::{Deserialize, Serialize};

pub const INDEX_COUNT: usize = 3;
/// One more index, with `revision` as its `versionAttribute`. It is never searched, swapped or deleted.
pub const VERSIONED_INDEX: usize = INDEX_COUNT;
/// With shards, one more index for each shard follows. It is whole there, and is never swapped, deleted or split.
pub const FIRST_FIXED_INDEX: usize = VERSIONED_INDEX + 1;
pub const MAX_SHARD_COUNT: usize = 16;
pub const INDEX_UID_PREFIX: &str = "verify-";
pub const GROUP_COUNT: u32 = 8;
/// Small writes use document ids below this value. Bulk writes also use higher ones.
pub const HOT_DOCUMENT_COUNT: u32 = 128;
pub const HITS_PER_PAGE: usize = 20;
/// No name is a prefix of another or within two typos of it, so all matches of a name tie.
pub const NAMES: [&str; 6] = ["alternator", "bearing", "clutch", "gasket", "muffler", "piston"];
const MAX_TOTAL_HITS: usize = 1000;

pub fn format_index_uid(index: usize) -> String {
    format!("{INDEX_UID_PREFIX}{index}")
}

/// Returns the shard of `index`, if it is the same throughout a workload.
pub fn get_fixed_shard(index: usize) -> Option<usize> {
    index.checked_sub(FIRST_FIXED_INDEX)
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Document {
    pub id: u32,
    pub price: u32,
    /// Id of the last write, full or partial.
    pub revision: u64,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub name: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub group: Option<u32>,
    /// Hexadecimal text that is unique to the last full write. Searches do not retrieve it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub padding: Option<String>,
}

impl Document {
    /// The complete document that write `write_id` stores under `id`.
    pub fn generate_full(write_id: u64, id: u32) -> Self {
        let hash = blake3::hash(format!("{write_id}/{id}").as_bytes());
        let bytes = hash.as_bytes();
        Self {
            id,
            price: bytes[0].into(),
            revision: write_id,
            name: Some(NAMES[usize::from(bytes[1]) % NAMES.len()].to_owned()),
            group: Some(u32::from(bytes[2]) % GROUP_COUNT),
            padding: Some(hash.to_hex().repeat(4)),
        }
    }

    /// The partial document that write `write_id` merges into `id`.
    pub fn generate_partial(write_id: u64, id: u32) -> Self {
        Self { name: None, group: None, padding: None, ..Self::generate_full(write_id, id) }
    }
}

/// Hashes a set of documents, independently of their order.
pub fn hash_documents<'a>(documents: impl IntoIterator<Item = &'a Document>) -> String {
    let mut documents: Vec<_> = documents.into_iter().collect();
    documents.sort_by_key(|document| document.id);
    let mut hasher = blake3::Hasher::new();
    serde_json::to_writer(&mut hasher, &documents).expect("writing to a hasher cannot fail");
    format!("{} documents, {}", documents.len(), hasher.finalize())
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Operation {
    /// Creates the index, which must not exist, on these shards.
    Create {
        shards: Vec<usize>,
    },
    /// Sets the searchable, filterable and sortable attributes, and creates a missing index.
    Configure,
    Replace {
        ids: Vec<u32>,
    },
    UpdatePrices {
        ids: Vec<u32>,
    },
    /// Replaces these documents and deletes all others, with `deleteMissing`.
    FullFeed {
        ids: Vec<u32>,
    },
    /// Valid documents followed by one with an invalid id. The task must fail atomically.
    ReplaceWithInvalidId {
        ids: Vec<u32>,
    },
    /// Price updates, and then one that leads through an array of the first document. Only that
    /// document's partition sees the error, and the task must fail on all.
    UpdateThroughArray {
        ids: Vec<u32>,
    },
    Delete {
        ids: Vec<u32>,
    },
    DeleteGroup {
        group: u32,
    },
    DeleteAll,
    DeleteIndex,
    Swap {
        other_index: usize,
    },
}

impl Operation {
    pub fn get_task_type(&self) -> &'static str {
        match self {
            Self::Create { .. } => "indexCreation",
            Self::Configure => "settingsUpdate",
            Self::Replace { .. }
            | Self::UpdatePrices { .. }
            | Self::FullFeed { .. }
            | Self::UpdateThroughArray { .. }
            | Self::ReplaceWithInvalidId { .. } => "documentAdditionOrUpdate",
            Self::Delete { .. } | Self::DeleteGroup { .. } | Self::DeleteAll => "documentDeletion",
            Self::DeleteIndex => "indexDeletion",
            Self::Swap { .. } => "indexSwap",
        }
    }

    /// Whether the route accepts `customMetadata`, which identifies an unacknowledged task.
    pub fn has_metadata(&self) -> bool {
        !matches!(
            self,
            Self::Create { .. } | Self::Configure | Self::DeleteIndex | Self::Swap { .. }
        )
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum SortOrder {
    PriceAscending,
    RevisionDescending,
}

/// Every search also requests the facet distribution of `group`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Search {
    pub index: usize,
    pub name: Option<String>,
    pub group: Option<u32>,
    pub is_hot_only: bool,
    pub sort: Option<SortOrder>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Query {
    Search(Search),
    MultiSearch(Vec<Search>),
    Document { index: usize, id: u32 },
    DocumentCount { index: usize },
    AllDocuments { index: usize },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SearchResult {
    pub hits: Vec<Document>,
    pub total_hits: usize,
    pub group_counts: BTreeMap<String, usize>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Answer {
    Results(Vec<SearchResult>),
    Document(Option<Document>),
    DocumentCount(usize),
    /// The result of [`hash_documents`].
    AllDocuments(String),
    IndexNotFound,
    /// The index lacks the filterable or sortable attributes that the search needs.
    IndexNotConfigured,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Outcome {
    Succeeded,
    Deleted { document_count: usize },
    Failed,
}

#[derive(Default)]
struct Index {
    is_configured: bool,
    /// Keyed by the sequence number of the first insertion, which is the order of ties.
    documents: BTreeMap<u64, Document>,
    sequences_by_id: HashMap<u32, u64>,
    next_sequence: u64,
}

impl Index {
    fn replace_document(&mut self, document: Document) {
        let sequence = *self.sequences_by_id.entry(document.id).or_insert(self.next_sequence);
        self.documents.insert(sequence, document);
        self.next_sequence += 1;
    }

    fn merge_document(&mut self, partial: Document) {
        match self.sequences_by_id.get(&partial.id).and_then(|key| self.documents.get_mut(key)) {
            Some(stored) => (stored.price, stored.revision) = (partial.price, partial.revision),
            None => self.replace_document(partial),
        }
    }

    fn delete_ids(&mut self, ids: &[u32]) -> Outcome {
        let sequences = ids.iter().filter_map(|id| self.sequences_by_id.remove(id));
        let document_count = sequences.filter_map(|key| self.documents.remove(&key)).count();
        Outcome::Deleted { document_count }
    }

    fn delete_matching(&mut self, predicate: impl Fn(&Document) -> bool) -> Outcome {
        let matches = self.documents.values().filter(|document| predicate(document));
        self.delete_ids(&matches.map(|document| document.id).collect::<Vec<_>>())
    }

    fn execute_search(&self, search: &Search) -> SearchResult {
        let mut matches: Vec<_> = (self.documents.values())
            .filter(|document| !search.is_hot_only || document.id < HOT_DOCUMENT_COUNT)
            .filter(|document| search.group.is_none() || document.group == search.group)
            .filter(|document| search.name.is_none() || document.name == search.name)
            .collect();
        match search.sort {
            Some(SortOrder::PriceAscending) => matches.sort_by_key(|hit| hit.price),
            Some(SortOrder::RevisionDescending) => matches.sort_by_key(|hit| Reverse(hit.revision)),
            None => {}
        }
        let mut counts = BTreeMap::new();
        for group in matches.iter().filter_map(|document| document.group) {
            *counts.entry(group).or_default() += 1;
        }
        let hits = matches.iter().take(HITS_PER_PAGE);
        SearchResult {
            hits: hits.map(|&hit| Document { padding: None, ..hit.clone() }).collect(),
            total_hits: matches.len().min(MAX_TOTAL_HITS),
            group_counts: counts.iter().map(|(group, &count)| (group.to_string(), count)).collect(),
        }
    }
}

/// The expected state of the workload's indexes after a sequence of tasks.
#[derive(Default)]
pub struct Model {
    indexes: [Option<Index>; FIRST_FIXED_INDEX + MAX_SHARD_COUNT],
    /// The writes to `VERSIONED_INDEX` by write id, which is their version, since its newest full feed.
    versioned_writes: BTreeMap<u64, Operation>,
}

impl Model {
    pub fn apply_write(&mut self, write_id: u64, index: usize, operation: &Operation) -> Outcome {
        if index != VERSIONED_INDEX {
            return self.apply_in_order(write_id, index, operation);
        }
        // The documents are what applying the writes in version order gives.
        self.versioned_writes.insert(write_id, operation.clone());
        let mut writes = std::mem::take(&mut self.versioned_writes);
        let feed = writes.iter().rfind(|(_, write)| matches!(write, Operation::FullFeed { .. }));
        let writes = writes.split_off(&feed.map_or(0, |(id, _)| *id));
        self.indexes[index] = Some(Index::default());
        for (id, write) in &writes {
            self.apply_in_order(*id, index, write);
        }
        self.versioned_writes = writes;
        Outcome::Succeeded
    }

    fn apply_in_order(&mut self, write_id: u64, index: usize, operation: &Operation) -> Outcome {
        match (operation, &mut self.indexes[index]) {
            (Operation::Create { .. }, slot) => _ = slot.get_or_insert_default(),
            (Operation::Configure, slot) => slot.get_or_insert_default().is_configured = true,
            (Operation::Replace { ids }, slot) => {
                let state = slot.get_or_insert_default();
                for &id in ids {
                    state.replace_document(Document::generate_full(write_id, id));
                }
            }
            (Operation::FullFeed { ids }, slot) => {
                let state = slot.get_or_insert_default();
                ids.iter()
                    .for_each(|&id| state.replace_document(Document::generate_full(write_id, id)));
                return state.delete_matching(|document| !ids.contains(&document.id));
            }
            (Operation::UpdatePrices { ids }, slot) => {
                let state = slot.get_or_insert_default();
                for &id in ids {
                    state.merge_document(Document::generate_partial(write_id, id));
                }
            }
            (Operation::ReplaceWithInvalidId { .. } | Operation::UpdateThroughArray { .. }, _)
            | (_, None) => return Outcome::Failed,
            (Operation::Delete { ids }, Some(state)) => return state.delete_ids(ids),
            (Operation::DeleteGroup { group }, Some(state)) if state.is_configured => {
                return state.delete_matching(|document| document.group == Some(*group));
            }
            (Operation::DeleteGroup { .. }, _) => return Outcome::Failed,
            (Operation::DeleteAll, Some(state)) => return state.delete_matching(|_| true),
            (Operation::DeleteIndex, slot) => *slot = None,
            (&Operation::Swap { other_index }, _) => match self.indexes[other_index] {
                Some(_) => self.indexes.swap(index, other_index),
                None => return Outcome::Failed,
            },
        }
        Outcome::Succeeded
    }

    pub fn answer_query(&self, query: &Query) -> Answer {
        let get_index = |index: usize| self.indexes[index].as_ref().ok_or(Answer::IndexNotFound);
        let execute_search = |search: &Search| match get_index(search.index)? {
            state if state.is_configured => Ok(state.execute_search(search)),
            _ => Err(Answer::IndexNotConfigured),
        };
        let (Ok(answer) | Err(answer)) = match query {
            Query::Search(search) => execute_search(search).map(|one| Answer::Results(vec![one])),
            Query::MultiSearch(searches) => {
                searches.iter().map(execute_search).collect::<Result<_, _>>().map(Answer::Results)
            }
            Query::Document { index, id } => get_index(*index).map(|state| {
                let sequence = state.sequences_by_id.get(id);
                Answer::Document(sequence.map(|sequence| state.documents[sequence].clone()))
            }),
            Query::DocumentCount { index } => {
                get_index(*index).map(|state| Answer::DocumentCount(state.documents.len()))
            }
            Query::AllDocuments { index } => get_index(*index)
                .map(|state| Answer::AllDocuments(hash_documents(state.documents.values()))),
        };
        answer
    }
}

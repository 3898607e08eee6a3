//! The ids and versions that a write changes, from a complete payload or while one is uploaded.

use std::num::NonZeroU64;

use lockstep_types::{
    ApiError, IndexOperation, MemoryBudget, MemoryReservation, UploadWriteSet, VerifiedPayload,
    WriteSet, WriteSetEntry, WriteSetRules,
};

use super::change::select_primary_key;
use super::get_target_index;
use super::keyed_payload::IdList;
use crate::payload::{DocumentPayload, StreamedDocument};
use crate::segment::hash_document_id;
use crate::versioning::{WriteVersion, parse_version, read_version};
use crate::{PriceListFormat, Version, extract_document_id, infer_primary_key, iterate_fields};

/// Turns the rows of one write into entries. A row has no version in the set if its result depends on
/// the order of arrival: under `skipCreation`, or with a dotted key, which changes part of a field
/// whose version covers all of it.
#[derive(Clone, Copy)]
struct EntryReader {
    fixed_version: Option<WriteVersion>,
    skips_creation: bool,
}

impl EntryReader {
    /// Returns `None` unless `operation` has a write set and a valid `version` parameter.
    fn new(operation: &IndexOperation) -> Option<Self> {
        let fixed_version = operation.get_version().map(parse_version).transpose().ok()?;
        let skips_creation =
            matches!(operation, IndexOperation::WriteDocuments { skip_creation: true, .. });
        let fixed_version = fixed_version.map(|(_, version)| version);
        operation.has_write_set().then_some(Self { fixed_version, skips_creation })
    }

    fn read_entry(
        self,
        document: &str,
        primary_key: &str,
        version_attribute: Option<&str>,
    ) -> Result<WriteSetEntry, ApiError> {
        let row_version = version_attribute.map(|name| read_version(document, name)).transpose()?;
        let version = (self.fixed_version.or(row_version.flatten().map(|(_, version)| version)))
            .filter(|_| {
                !self.skips_creation && !iterate_fields(document).any(|it| it.name().contains('.'))
            });
        Ok(build_entry(extract_document_id(document, primary_key)?, version))
    }

    fn list_deleted_entries(self, ids: &IdList) -> impl Iterator<Item = WriteSetEntry> {
        (0..ids.get_length()).map(move |row| build_entry(ids.get_id(row), self.fixed_version))
    }
}

fn build_entry(id: &str, version: Option<WriteVersion>) -> WriteSetEntry {
    (hash_document_id(id), version.and_then(|version| NonZeroU64::new(version.compute_hash())))
}

/// Returns the ids and versions that a task writes, or `None` if they are unknown.
pub(crate) fn read_write_set(
    version: &Version,
    operation: &IndexOperation,
    payload: &VerifiedPayload,
) -> Option<WriteSet> {
    let (index, reader) = (get_target_index(version, operation), EntryReader::new(operation)?);
    let IndexOperation::WriteDocuments { format, primary_key, .. } = operation else {
        let ids = IdList::parse((*payload.bytes).as_ref()).ok()?;
        let entries = reader.list_deleted_entries(&ids).collect();
        return Some(WriteSet::new(index.primary_key()?.to_owned(), entries));
    };
    let attribute = index.settings().version_attribute.as_deref();
    let documents = DocumentPayload::split(*format, payload.bytes.clone()).ok()?;
    let primary_key = select_primary_key(&index, primary_key.as_deref(), &documents).ok()??;
    let entries = if attribute.is_none() && reader.fixed_version.is_none() {
        documents.map_ids(&primary_key, |id| build_entry(id, None))
    } else {
        documents.visit_documents(|entries: &mut Vec<_>, _, document| {
            entries.push(reader.read_entry(document, &primary_key, attribute)?);
            Ok(())
        })
    };
    Some(WriteSet::new(primary_key, entries.ok()?.concat()))
}

/// Returns all that [`read_write_set`] takes from `version`, or `None` if no payload has a write set.
pub fn get_write_set_rules(version: &Version, operation: &IndexOperation) -> Option<WriteSetRules> {
    let index = get_target_index(version, operation);
    let primary_key = match (operation, index.primary_key()) {
        (IndexOperation::WriteDocuments { primary_key: requested, .. }, None) => {
            let is_price_list = index.settings().price_list_format.is_some();
            requested.as_deref().or(is_price_list.then_some(PriceListFormat::DEFAULT_PRIMARY_KEY))
        }
        (IndexOperation::WriteDocuments { primary_key: Some(requested), .. }, Some(current))
            if requested != current =>
        {
            return None;
        }
        (_, current) => Some(current?),
    };
    Some(WriteSetRules {
        primary_key: primary_key.map(str::to_owned),
        version_attribute: index.settings().version_attribute.clone(),
    })
}

/// Reads a write set from the documents of an upload. Each thread has its own [`Self::fork_reader`].
pub struct WriteSetReader {
    rules: WriteSetRules,
    entry_reader: EntryReader,
    /// That of `rules`, or of the first document.
    primary_key: Option<String>,
    /// Not yet in a run.
    entries: Vec<WriteSetEntry>,
    /// `None` once the write set is unknown.
    runs: Option<(Vec<WriteSet>, Vec<MemoryReservation>)>,
    /// Limits the write sets of all uploads, which also count toward `node_budget`.
    write_set_budget: MemoryBudget,
    node_budget: MemoryBudget,
}

impl WriteSetReader {
    /// Returns `None` if no payload of `operation` has a write set in `version`.
    pub fn new(
        version: &Version,
        operation: &IndexOperation,
        write_set_budget: MemoryBudget,
        node_budget: MemoryBudget,
    ) -> Option<Self> {
        let rules = get_write_set_rules(version, operation)?;
        Some(Self {
            entry_reader: EntryReader::new(operation)?,
            primary_key: rules.primary_key.clone(),
            rules,
            entries: Vec::new(),
            runs: Some(Default::default()),
            write_set_budget,
            node_budget,
        })
    }

    /// Returns a reader for later documents of the same payload. Only the first document shows the
    /// primary key, so the write set is unknown if that is still to be inferred.
    pub fn fork_reader(&self) -> Self {
        Self {
            rules: self.rules.clone(),
            entry_reader: self.entry_reader,
            primary_key: self.primary_key.clone(),
            entries: Vec::new(),
            runs: (self.runs.is_some() && self.primary_key.is_some()).then(Default::default),
            write_set_budget: self.write_set_budget.clone(),
            node_budget: self.node_budget.clone(),
        }
    }

    /// A document without a valid id or version fails its task, which must not delay other writes.
    pub fn add_document(&mut self, document: StreamedDocument) {
        if self.runs.is_some() && self.primary_key.is_none() {
            self.primary_key = infer_primary_key(document.json).ok();
        }
        let is_final = |name: &&str| !document.has_provisional_value(name);
        let (Some(primary_key), Some(_)) =
            (self.primary_key.as_deref().filter(is_final), &self.runs)
        else {
            return self.runs = None;
        };
        let attribute = self.rules.version_attribute.as_deref().filter(is_final);
        let read_entry = |name| self.entry_reader.read_entry(document.json, primary_key, name);
        if let Ok(entry) = read_entry(attribute).or_else(|_| read_entry(None)) {
            self.add_entry(entry);
        }
    }

    /// Adds the ids of a deletion, whose payload is `ids_json`.
    pub fn add_deleted_ids(&mut self, ids_json: &[u8]) {
        match IdList::parse(ids_json) {
            Ok(ids) => {
                self.entry_reader.list_deleted_entries(&ids).for_each(|it| self.add_entry(it))
            }
            Err(_) => self.runs = None,
        }
    }

    fn add_entry(&mut self, entry: WriteSetEntry) {
        self.entries.push(entry);
        if self.entries.len() == UploadWriteSet::MAX_RUN_LENGTH {
            self.finish_run();
        }
    }

    fn finish_run(&mut self) {
        let entries = std::mem::take(&mut self.entries);
        let size_bytes = (entries.capacity() * size_of::<WriteSetEntry>()) as u64;
        match (&mut self.runs, &self.primary_key, self.write_set_budget.try_reserve(size_bytes)) {
            (Some((runs, reservations)), Some(primary_key), Some(reservation)) => {
                runs.extend(
                    (!entries.is_empty()).then(|| WriteSet::new(primary_key.clone(), entries)),
                );
                reservations.extend([reservation, self.node_budget.force_reserve(size_bytes)]);
            }
            _ => self.runs = None,
        }
    }

    /// Combines this reader with its `forks`. Returns `None` if the write set is unknown, or exceeds
    /// the budget.
    pub fn finish_write_set(self, forks: impl IntoIterator<Item = Self>) -> Option<UploadWriteSet> {
        let (rules, primary_key) = (self.rules.clone(), self.primary_key.clone()?);
        let mut set = UploadWriteSet { rules, primary_key, ..Default::default() };
        for mut reader in forks.into_iter().chain([self]) {
            reader.finish_run();
            let (runs, reservations) = reader.runs?;
            set.runs.extend(runs);
            set.reservations.extend(reservations);
        }
        Some(set)
    }
}

//! The work on a task before it is registered: its cost, and its result on the published
//! version.

use std::io;
use std::sync::Arc;

pub(crate) use lockstep_types::MIN_BULK_INPUT_BYTES;
use lockstep_types::{ApiError, DocumentFormat, IndexOperation, VerifiedPayload, WriteMethod};

use super::change::DocumentChange;
use super::rebase::PreparedChange;
use super::reindex::PreparedSettings;
use crate::migration::TaskRules;
use crate::payload::{DocumentPayload, RecordConverter};
use crate::storage::FileStore;
use crate::task_error::split_error;
use crate::version::Partition;
use crate::{IndexView, PriceListFormat, Settings, SettingsPatch, Version, iterate_fields};

/// Indexing a byte of JSON costs about as much as reading this many of a stored document.
const READ_BYTES_PER_INDEXED_BYTE: u64 = 16;

/// The same ratio for the documents that a filter examines.
const FILTERED_DOCUMENTS_PER_INDEXED_BYTE: u64 = 8;

/// The documents that a filter deletes are unknown, so it costs at least this much.
const MIN_FILTER_BYTES: u64 = 64 << 10;

/// A task that may name its index's largest documents is estimated at up to this cost. That has it
/// prepared, without making it wait like a task that is known to be large.
const MAX_WORST_CASE_BYTES: u64 = 128 << 10;

/// Below this cost, or above this payload size, an estimate does not parse the payload.
const MIN_REFINED_ESTIMATE_BYTES: u64 = 64 << 10;
const MAX_REFINED_PAYLOAD_BYTES: usize = 256 << 10;

/// Each path of a write is compared with each entry of the attribute lists. Every multiple of this
/// many entries adds the write's size to its estimate.
const LIST_ENTRIES_PER_COST_MULTIPLE: usize = 1000;
/// A pattern with a leading `*`, or one that is compared with every parent of a path.
const LIST_ENTRIES_PER_PATTERN: usize = 32;

/// The result of a task on an earlier version. It saves time and never changes an outcome.
pub(crate) enum Preparation {
    Change(Box<PreparedChange>),
    /// The change fails a check of the whole index, or needs the time of its task.
    Parsed(Arc<DocumentChange>),
    /// The payload is invalid under this primary key, `priceListFormat`, `versionAttribute` and partition.
    InvalidPayload {
        rules: TaskRules,
        primary_key: Option<String>,
        price_list_format: Option<PriceListFormat>,
        version_attribute: Option<String>,
        partition: Option<Partition>,
        error: ApiError,
    },
    Settings(Box<PreparedSettings>),
}

impl Preparation {
    /// Whether this is the result of a task under `task_rules`.
    pub fn has_rules(&self, task_rules: TaskRules) -> bool {
        match self {
            Self::Change(prepared) => prepared.change.rules == task_rules,
            Self::Parsed(change) => change.rules == task_rules,
            Self::InvalidPayload { rules, .. } => *rules == task_rules,
            Self::Settings(prepared) => prepared.has_rules(task_rules),
        }
    }

    /// Whether applying the task to `index` can use this preparation.
    pub fn is_valid_for(&self, index: &IndexView) -> bool {
        match self {
            Self::Change(change) => change.is_valid_for(index),
            Self::Parsed(change) => {
                change.is_parsed_for(index) && !PreparedChange::is_possible(change, index)
            }
            Self::InvalidPayload {
                primary_key,
                price_list_format,
                version_attribute,
                partition,
                ..
            } => {
                primary_key.as_deref() == index.primary_key()
                    && partition.as_ref() == index.get_partition()
                    && *price_list_format == index.settings().price_list_format
                    && *version_attribute == index.settings().version_attribute
            }
            Self::Settings(prepared) => prepared.is_valid_for(index),
        }
    }

    /// Whether `refresh` would account for at least `min_change_count` changes to `index`.
    pub fn is_stale(&self, index: &IndexView, min_change_count: usize) -> bool {
        match self {
            // A bulk payload is never repeated here, because only one may be indexed at a time.
            Self::Change(change) => {
                change.estimate_changes(index) >= min_change_count
                    && (change.input_bytes < MIN_BULK_INPUT_BYTES || change.is_valid_for(index))
            }
            Self::Settings(prepared) => prepared.estimate_changes(index) >= min_change_count,
            _ => false,
        }
    }

    /// Brings a stale preparation up to `index`. Returns `None` if its task would fail there.
    pub fn refresh(&self, files: &FileStore, index: &IndexView) -> io::Result<Option<Self>> {
        let change = match self {
            Self::Change(change) => change,
            Self::Settings(prepared) => {
                return Ok(prepared.refresh(files, index)?.map(Box::new).map(Self::Settings));
            }
            _ => return Ok(None),
        };
        let refreshed = if change.is_valid_for(index) {
            split_error(change.refresh(files, index))?.unwrap_or(None)
        } else {
            change.repeat_change(files, index)?
        };
        Ok(refreshed.map(Box::new).map(Self::Change))
    }
}

/// The index that `operation` changes, or an empty one if it does not exist.
pub(crate) fn get_target_index(version: &Version, operation: &IndexOperation) -> Arc<IndexView> {
    let index = operation.index_uid().and_then(|uid| version.indexes.get(uid));
    let engine_version = version.predict_task_rules().engine_version;
    index.map_or_else(|| Arc::new(IndexView::create_empty(0, 0, engine_version)), Arc::clone)
}

/// Runs the expensive part of a task against `version`. Returns `None` if it has none.
pub(crate) fn prepare_task(
    files: &FileStore,
    version: &Version,
    operation: &IndexOperation,
    payload: &VerifiedPayload,
) -> io::Result<Option<Preparation>> {
    let index = get_target_index(version, operation);
    if index.is_foreign() {
        return Ok(None);
    }
    let rules = version.predict_task_rules();
    if let IndexOperation::UpdateSettings { .. } = operation {
        let Ok(patch) = SettingsPatch::parse_with_rules((*payload.bytes).as_ref(), rules) else {
            return Ok(None);
        };
        let prepared = PreparedSettings::new(files, &index, (patch.into(), rules))?;
        return Ok(prepared.map(Box::new).map(Preparation::Settings));
    }
    if !operation.changes_documents() {
        return Ok(None);
    }
    Ok(match DocumentChange::parse(operation, payload, &index, rules) {
        Ok(change) => {
            let input_bytes = estimate_input_bytes(version, operation, payload);
            let change = Arc::new(change);
            let prepared = PreparedChange::new(files, &index, change.clone(), input_bytes)?;
            Some(prepared.map_or(Preparation::Parsed(change), |prepared| {
                Preparation::Change(Box::new(prepared))
            }))
        }
        Err(error) => Some(Preparation::InvalidPayload {
            rules,
            primary_key: index.metadata.primary_key.clone(),
            price_list_format: index.settings().price_list_format.clone(),
            version_attribute: index.settings().version_attribute.clone(),
            partition: index.get_partition().cloned(),
            error,
        }),
    })
}

/// Estimates the cost of a task, as the bytes of JSON that take as long to index. Reads no segment.
pub(crate) fn estimate_input_bytes(
    version: &Version,
    operation: &IndexOperation,
    payload: &VerifiedPayload,
) -> u64 {
    let bytes = (*payload.bytes).as_ref();
    let Some(index) = operation.index_uid().and_then(|uid| version.indexes.get(uid)) else {
        return bytes.len() as u64;
    };
    let totals = index.get_global_totals();
    let (index_bytes, document_count) = (totals.document_bytes, totals.document_count);
    // The stored JSON of as many documents as the payload has occurrences of `byte`: of average
    // ones, and of the largest ones.
    let estimate_stored_bytes = |byte| {
        let sample = &bytes[..bytes.len().min(MAX_REFINED_PAYLOAD_BYTES)];
        let count =
            (memchr::memchr_iter(byte, sample).count() + 1) * bytes.len() / sample.len().max(1);
        let mean_bytes = index_bytes.min(index_bytes / document_count.max(1) * count as u64);
        (mean_bytes, totals.estimate_largest_documents_bytes(count as u64))
    };
    let estimate_cost = |(mean_bytes, max_bytes): (u64, u64), divisor: u64| {
        (mean_bytes / divisor).max((max_bytes / divisor).min(MAX_WORST_CASE_BYTES))
    };
    let cost_factor = compute_cost_factor(index.settings());
    let scale_cost =
        |cost: u64| cost.max(cost.saturating_mul(cost_factor).min(MAX_WORST_CASE_BYTES));
    let payload_cost = scale_cost(bytes.len() as u64);
    let filter_bytes = MIN_FILTER_BYTES.max(document_count / FILTERED_DOCUMENTS_PER_INDEXED_BYTE);
    let stored_cost = match *operation {
        IndexOperation::UpdateSettings { .. } => index_bytes,
        IndexOperation::DeleteDocumentsByFilter { .. }
        | IndexOperation::WriteDocuments { full_feed: Some(_), .. } => filter_bytes,
        IndexOperation::DeleteDocumentsById { .. } => {
            estimate_cost(estimate_stored_bytes(b','), READ_BYTES_PER_INDEXED_BYTE)
        }
        IndexOperation::WriteDocuments { method, format, .. } => {
            let stored_bytes = estimate_stored_bytes(if format.is_csv() { b'\n' } else { b'{' });
            let max_rewrite_cost = match payload_cost {
                MIN_REFINED_ESTIMATE_BYTES.. => stored_bytes.1,
                _ => scale_cost(stored_bytes.1),
            };
            let rewrites_documents = method == WriteMethod::Update
                && max_rewrite_cost >= MIN_REFINED_ESTIMATE_BYTES
                && bytes.len() <= MAX_REFINED_PAYLOAD_BYTES
                && changes_text(index, format, payload);
            estimate_cost(
                stored_bytes,
                if rewrites_documents { 1 } else { READ_BYTES_PER_INDEXED_BYTE },
            )
        }
        _ => 0,
    };
    scale_cost(stored_cost).max(payload_cost)
}

/// Like [`estimate_input_bytes`], but a settings change that keeps every section costs only its
/// payload. That takes as long to find out as parsing the settings.
pub(crate) fn estimate_preparation_bytes(
    version: &Version,
    operation: &IndexOperation,
    payload: &VerifiedPayload,
) -> u64 {
    let bytes = (*payload.bytes).as_ref();
    if let IndexOperation::UpdateSettings { .. } = operation {
        let index = get_target_index(version, operation);
        let settings = SettingsPatch::parse_with_rules(bytes, version.predict_task_rules())
            .and_then(|patch| patch.apply_to(index.settings()));
        if !settings.is_ok_and(|settings| index.schema.is_reindexed_by(&settings)) {
            return bytes.len() as u64;
        }
    }
    estimate_input_bytes(version, operation, payload)
}

/// The factor by which the lists in `settings` can raise the cost of indexing a byte.
fn compute_cost_factor(settings: &Settings) -> u64 {
    let filterable_counts = (settings.filterable_attributes.iter())
        .flat_map(|rule| rule.patterns())
        .map(|pattern| if pattern.starts_with('*') { LIST_ENTRIES_PER_PATTERN } else { 1 });
    let localized_counts = (settings.localized_attributes.iter().flatten())
        .map(|rule| rule.attribute_patterns.len() * LIST_ENTRIES_PER_PATTERN + rule.locales.len());
    let entry_count = filterable_counts.chain(localized_counts).sum::<usize>()
        + settings.searchable_attributes.len()
        + settings.sortable_attributes.len()
        + settings.part_number_attributes.len()
        + settings.ranking_rules.len();
    1 + (entry_count / LIST_ENTRIES_PER_COST_MULTIPLE) as u64
}

/// Whether some of a sample of the updates in `payload` can change searchable text.
fn changes_text(index: &IndexView, format: DocumentFormat, payload: &VerifiedPayload) -> bool {
    const SAMPLE_COUNT: usize = 8;
    let Ok(documents) = DocumentPayload::split(format, payload.bytes.clone()) else { return false };
    let (primary_key, converter) =
        (index.primary_key().unwrap_or_default(), &mut RecordConverter::default());
    let mut positions = (0..documents.document_count())
        .step_by(documents.document_count() as usize / SAMPLE_COUNT + 1);
    positions.any(|position| {
        iterate_fields(documents.read_document(position, converter).unwrap_or("{}")).any(|field| {
            let name = field.name();
            name != primary_key && index.schema.changes_text(primary_key, &name, None, field.value)
        })
    })
}

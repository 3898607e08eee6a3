//! Applies a task that version 1 registered, under that version's rules.

use std::io;

use croaring::Bitmap;
use indexmap::IndexMap;
use itertools::Itertools;
use lockstep_types::{
    ApiError, DocumentFormat, ErrorCode, IndexOperation, TaskOutcome, WriteMethod,
};
use serde_json::value::RawValue;
use serde_json::{Deserializer, json};

use super::filter::Filter;
use super::segments::{CHUNK_LENGTH, ListedDocuments, add_documents, remove_documents};
use super::{csv, merge_fields};
use crate::document::Normalizer;
use crate::parallel::map_in_parallel;
use crate::storage::FileStore;
use crate::task_error::{TaskError, split_error};
use crate::update::TaskApplier;
use crate::{
    DocumentAddress, Flattener, IndexView, extract_document_id, iterate_fields, unescape_string,
};

const MAX_FIELD_COUNT: usize = 65_535;

pub(crate) fn apply_task(mut applier: TaskApplier) -> io::Result<TaskOutcome> {
    let (files, task) = (applier.files, applier.task);
    let payload = task.payload.as_ref().map_or(&[][..], |payload| (*payload.bytes).as_ref());
    let payload = str::from_utf8(payload).map_err(io::Error::other)?;
    let payload = payload.strip_prefix('\u{feff}').unwrap_or(payload);
    let (name, result) = match &task.operation {
        Some(IndexOperation::WriteDocuments {
            index_uid,
            method,
            format,
            primary_key,
            skip_creation,
            allow_index_creation,
            ..
        }) => {
            let documents = read_documents(*format, payload)?;
            let write = |index: &mut IndexView| {
                select_primary_key(index, primary_key.as_deref(), documents.first())?;
                write_documents(files, index, &documents, *method, *skip_creation)
            };
            ("indexedDocuments", applier.change_index(index_uid, *allow_index_creation, write))
        }
        Some(IndexOperation::DeleteDocumentsById { index_uid, .. }) => (
            "deletedDocuments",
            applier.change_index(index_uid, false, |index| delete_by_id(index, payload)),
        ),
        Some(IndexOperation::DeleteDocumentsByFilter { index_uid, .. }) => (
            "deletedDocuments",
            applier.change_index(index_uid, false, |index| delete_by_filter(index, payload)),
        ),
        _ => return applier.apply_task(),
    };
    let result = split_error(result)?.map_err(|rejection| rejection.error);
    let details = json!({ name: result.as_ref().unwrap_or(&0) });
    Ok(TaskOutcome { details_json: Some(details.to_string()), error: result.err() })
}

fn read_documents(format: DocumentFormat, payload: &str) -> io::Result<Vec<String>> {
    if let DocumentFormat::Csv { delimiter } = format {
        return Ok(csv::read_documents(payload, delimiter));
    }
    let objects: Vec<&RawValue> = match payload.trim_start().starts_with('[') {
        true => serde_json::from_str(payload)?,
        false => Deserializer::from_str(payload).into_iter().try_collect()?,
    };
    let mut normalizer = Normalizer::default();
    let normalize = |object: &RawValue| match normalizer.normalize(object.get()) {
        Ok(document) => Ok(document.to_owned()),
        Err(error) => Err(io::Error::other(error.message)),
    };
    objects.into_iter().map(normalize).collect()
}

/// Infers the key from the only field of the first document whose name ends with `id`.
fn select_primary_key(
    index: &mut IndexView,
    requested: Option<&str>,
    first_document: Option<&String>,
) -> Result<(), ApiError> {
    let primary_key = match (index.primary_key(), requested, first_document) {
        (Some(current), Some(requested), _) if current != requested => {
            let message = format!("Index already has a primary key: `{current}`.");
            return Err(ApiError::new(ErrorCode::IndexPrimaryKeyAlreadyExists, message));
        }
        (None, Some(requested), _) => requested.to_owned(),
        (None, None, Some(document)) => {
            let names = iterate_fields(document).map(|field| field.name().into_owned());
            let mut candidates =
                names.filter(|name| name.to_lowercase().ends_with("id")).collect_vec();
            let code = match candidates.len() {
                0 => ErrorCode::IndexPrimaryKeyNoCandidateFound,
                _ => ErrorCode::IndexPrimaryKeyMultipleCandidatesFound,
            };
            let message = "The primary key inference failed. Specify it with `primaryKey`.";
            candidates
                .pop()
                .filter(|_| candidates.is_empty())
                .ok_or(ApiError::new(code, message))?
        }
        _ => return Ok(()),
    };
    index.metadata.primary_key = Some(primary_key);
    Ok(())
}

fn read_id<'a>(document: &'a str, primary_key: &str) -> Result<&'a str, ApiError> {
    let id = extract_document_id(document, primary_key)?;
    if id.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_".contains(&byte)) {
        return Ok(id);
    }
    let message =
        format!("Document identifier `{id}` is invalid: only `A-Z a-z 0-9 _ -` are allowed.");
    Err(ApiError::new(ErrorCode::InvalidDocumentId, message))
}

/// A replacement takes the position of the last document with its id, and moves to the end. An
/// update keeps the position of the stored document, or takes that of the first one with its id.
fn write_documents(
    files: &FileStore,
    index: &mut IndexView,
    documents: &[String],
    method: WriteMethod,
    skips_creation: bool,
) -> Result<u64, TaskError> {
    let (base, first_sequence) = (index.clone(), index.metadata.next_sequence);
    let primary_key = base.primary_key().unwrap_or_default();
    let mut documents_by_id = IndexMap::<_, (u64, Vec<&str>)>::new();
    for (sequence, document) in (first_sequence..).zip(documents) {
        let entry = documents_by_id
            .entry(read_id(document, primary_key)?)
            .or_insert((sequence, Vec::new()));
        if method == WriteMethod::Replace {
            *entry = (sequence, Vec::new());
        }
        entry.1.push(document);
    }
    let id_count = documents_by_id.len() as u64;
    let (mut entries, mut replaced) = (Vec::new(), Vec::new());
    for (id, (mut sequence, updates)) in documents_by_id {
        let address = base.find_document(id);
        let updated = address.filter(|_| method == WriteMethod::Update);
        if let Some(DocumentAddress { segment_index, ordinal }) = updated {
            sequence = base.segments[segment_index].get_sequence(ordinal);
        }
        replaced.extend(address);
        entries.extend(
            (address.is_some() || !skips_creation).then_some((sequence, (updated, updates))),
        );
    }
    entries.sort_unstable_by_key(|(sequence, _)| *sequence);
    let read = &|(updated, updates): &(Option<DocumentAddress>, Vec<&str>),
                 document: &mut String| {
        match updated {
            Some(address) => {
                base.segments[address.segment_index].load_document(address.ordinal, document)
            }
            None => "{}".clone_into(document),
        }
        updates.iter().for_each(|update| *document = merge_fields(document, update));
    };
    remove_documents(index, &group_by_segment(&base, replaced))?;
    add_documents(files, index, first_sequence, &ListedDocuments { entries: &entries, read })?;
    index.metadata.next_sequence += documents.len() as u64;
    if index.field_distribution().len() > MAX_FIELD_COUNT {
        let message =
            format!("An index cannot contain more than {MAX_FIELD_COUNT} top-level fields.");
        return Err(ApiError::new(ErrorCode::DocumentFieldsLimitReached, message).into());
    }
    Ok(id_count)
}

fn group_by_segment(index: &IndexView, addresses: Vec<DocumentAddress>) -> Vec<Bitmap> {
    let mut ordinals = vec![Bitmap::new(); index.segments.len()];
    addresses.iter().for_each(|address| ordinals[address.segment_index].add(address.ordinal));
    ordinals
}

/// Ignores the elements that are no id.
fn delete_by_id(index: &mut IndexView, payload: &str) -> Result<u64, TaskError> {
    let ids: Vec<&RawValue> = serde_json::from_str(payload).map_err(io::Error::from)?;
    let find_document = |id: &RawValue| {
        let content = id.get().strip_prefix('"').and_then(|text| text.strip_suffix('"'));
        let is_number = id.get().starts_with(|first: char| first == '-' || first.is_ascii_digit());
        index.find_document(&unescape_string(content.or(is_number.then_some(id.get()))?))
    };
    let ordinals = group_by_segment(index, ids.into_iter().filter_map(find_document).collect());
    Ok(remove_documents(index, &ordinals)?)
}

fn delete_by_filter(index: &mut IndexView, payload: &str) -> Result<u64, TaskError> {
    let reject = |message| ApiError::new(ErrorCode::InvalidDocumentFilter, message);
    let filter = Filter::from_json(&serde_json::from_str(payload).map_err(io::Error::from)?, false);
    let filter =
        filter.ok_or_else(|| reject("Sending an empty filter is forbidden.".to_owned()))?;
    if let Some(path) = filter.find_forbidden_attribute(index.settings()) {
        return Err(
            reject(format!("Attribute `{path}` is not filterable with this operator.")).into()
        );
    }
    let mut ordinals = Vec::new();
    for segment in &index.segments {
        let select_matches = |ordinals: &[u32]| {
            let (mut flattener, mut document) = (Flattener::new(), String::new());
            let is_match = |ordinal: &u32| {
                segment.load_document(*ordinal, &mut document);
                filter.matches(&flattener.flatten(&document))
            };
            io::Result::Ok(ordinals.iter().copied().filter(is_match).collect_vec())
        };
        let matches = map_in_parallel(
            segment.live().to_vec().chunks(CHUNK_LENGTH).collect(),
            select_matches,
        )?;
        ordinals.push(Bitmap::of(&matches.concat()));
    }
    Ok(remove_documents(index, &ordinals)?)
}

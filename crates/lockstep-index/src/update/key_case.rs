//! Refuses a key that is new to an index and differs only in case from one of its attributes, unless
//! the row has both. `DocumentEditor` makes that check against the paths of one document.

use std::collections::{HashMap, HashSet};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use lockstep_types::ApiError;

use crate::payload::DocumentPayload;
use crate::task_error::{FailureStep, Rejection};
use crate::versioning::create_case_error;
use crate::{IndexView, iterate_fields};

/// Pairs each of `names` that no document has with the attributes of `index` and of its settings that
/// are equal to it in lower case.
fn list_conflicts<'a, 'n>(
    index: &'a IndexView,
    names: impl Iterator<Item = &'n str>,
) -> Vec<(&'n str, &'a str)> {
    let distribution = index.field_distribution();
    let mut new_names = HashMap::<_, Vec<_>>::new();
    for name in names.filter(|name| !distribution.contains_key(*name)) {
        new_names.entry(name.to_lowercase()).or_default().push(name);
    }
    if new_names.is_empty() {
        return Vec::new();
    }
    let known_names = distribution.keys().chain(index.settings().iterate_configured_attributes());
    let list_pairs = |known: &'a String| {
        let names = new_names.get(&known.to_lowercase()).into_iter().flatten().rev();
        names.filter(move |name| **name != known).map(move |name| (*name, known.as_str()))
    };
    known_names.flat_map(list_pairs).collect()
}

/// Checks the columns of a CSV file, which has the first `row`.
pub(super) fn check_header_case(index: &IndexView, row: &str) -> Result<(), ApiError> {
    let names = Vec::from_iter(iterate_fields(row).map(|field| field.name()));
    let columns = HashSet::<&str>::from_iter(names.iter().map(AsRef::as_ref));
    let conflicts = list_conflicts(index, names.iter().map(AsRef::as_ref));
    match conflicts.into_iter().find(|(_, known)| !columns.contains(known)) {
        Some((column, known)) => Err(create_case_error(column, known)),
        None => Ok(()),
    }
}

/// Checks the rows of an update that adds `added_names` to documents of `index`. It reads
/// `documents` only if one of those names has a conflict.
pub(super) fn check_update_case(
    index: &IndexView,
    documents: &DocumentPayload,
    added_names: &[String],
) -> Result<(), Rejection> {
    let conflicts = list_conflicts(index, added_names.iter().map(String::as_str));
    if conflicts.is_empty() {
        return Ok(());
    }
    let known_names = HashMap::<_, _>::from_iter(conflicts.into_iter().rev());
    // The row in the high half, and the position of the field in the low one.
    let first_conflict = AtomicU64::new(u64::MAX);
    let check_row = |(): &mut (), position: u32, row: &str| {
        let names = HashSet::<_>::from_iter(iterate_fields(row).map(|field| field.name()));
        for (field_position, field) in (0..).zip(iterate_fields(row)) {
            if let Some((name, known)) = known_names.get_key_value(&*field.name())
                && !names.contains(*known)
            {
                first_conflict.fetch_min(u64::from(position) << 32 | field_position, Relaxed);
                return Err(create_case_error(name, known));
            }
        }
        Ok(())
    };
    documents.visit_documents(check_row).map(drop).map_err(|error| {
        let conflict = first_conflict.load(Relaxed);
        FailureStep::KeyCase { row: (conflict >> 32) as u32, field_position: conflict as u32 }
            .reject(error)
    })
}

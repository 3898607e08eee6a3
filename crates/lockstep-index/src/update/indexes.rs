//! Operations on whole indexes.

use std::collections::BTreeSet;
use std::sync::Arc;

use lockstep_types::{ApiError, ErrorCode, IndexSwap, TaskInput};

use crate::task_error::add_index_context;
use crate::{IndexView, Version};

pub(super) fn create_primary_key_conflict(primary_key: &str) -> ApiError {
    let message = format!("Index already has a primary key: `{primary_key}`.");
    ApiError::new(ErrorCode::IndexPrimaryKeyAlreadyExists, message)
}

fn check_uid_unused(version: &Version, uid: &str) -> Result<(), ApiError> {
    if version.indexes.contains_key(uid) {
        return Err(ApiError::new(
            ErrorCode::IndexAlreadyExists,
            format!("Index `{uid}` already exists."),
        ));
    }
    Ok(())
}

pub(super) fn create_index(
    version: &mut Version,
    task: &TaskInput,
    uid: &str,
    primary_key: Option<&str>,
) -> Result<(), ApiError> {
    check_uid_unused(version, uid)?;
    let mut index = IndexView::create_empty(task.uid, task.enqueued_at, version.engine_version);
    index.metadata.primary_key = primary_key.map(str::to_owned);
    version.indexes.insert(uid.to_owned(), Arc::new(index));
    Ok(())
}

pub(super) fn update_index(
    version: &mut Version,
    task: &TaskInput,
    uid: &str,
    new_uid: &str,
    primary_key: Option<&str>,
) -> Result<(), ApiError> {
    let mut index = IndexView::clone(version.get_index(uid)?);
    if new_uid != uid {
        check_uid_unused(version, new_uid)?;
    }
    if let Some(requested) = primary_key {
        if let Some(current) = index.primary_key()
            && current != requested
            && index.get_global_totals().document_count > 0
        {
            return Err(add_index_context(create_primary_key_conflict(current), uid));
        }
        index.metadata.primary_key = Some(requested.to_owned());
    }
    index.metadata.updated_at = task.enqueued_at;
    version.indexes.remove(uid);
    version.indexes.insert(new_uid.to_owned(), Arc::new(index));
    Ok(())
}

pub(super) fn swap_indexes(version: &mut Version, swaps: &[IndexSwap]) -> Result<(), ApiError> {
    let indexes = &mut version.indexes;
    let missing_uids: BTreeSet<&str> = swaps
        .iter()
        .flat_map(|swap| [Some(&*swap.indexes.0), (!swap.rename).then_some(&*swap.indexes.1)])
        .flatten()
        .filter(|uid| !indexes.contains_key(*uid))
        .collect();
    if !missing_uids.is_empty() {
        let noun = if missing_uids.len() == 1 { "Index" } else { "Indexes" };
        let message = format!("{noun} `{}` not found.", Vec::from_iter(missing_uids).join("`, `"));
        return Err(ApiError::new(ErrorCode::IndexNotFound, message));
    }
    if let Some(swap) =
        swaps.iter().find(|swap| swap.rename && indexes.contains_key(&swap.indexes.1))
    {
        let (uid, new_uid) = &swap.indexes;
        let message = format!("Cannot rename `{uid}` to `{new_uid}` as the index already exists.");
        return Err(ApiError::new(ErrorCode::IndexAlreadyExists, message));
    }
    for IndexSwap { indexes: (left_uid, right_uid), .. } in swaps {
        let (left, right) = (indexes.remove(left_uid), indexes.remove(right_uid));
        indexes.extend(left.map(|index| (right_uid.clone(), index)));
        indexes.extend(right.map(|index| (left_uid.clone(), index)));
    }
    Ok(())
}

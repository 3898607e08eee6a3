//! Bounds the top-level fields of an index, since the log carries their names to every node. Only a
//! task that adds to an excess fails, so an index that had more before a split stays writable.

use std::collections::BTreeMap;

use lockstep_types::{ApiError, ErrorCode};

use crate::limits::{MAX_PARTITIONED_FIELD_COUNT, MAX_SHARDED_FIELD_NAME_BYTES};
use crate::task_error::{FailureStep, Rejection};

/// `old` and `new` are the global field counts before and after a task.
pub(super) fn check_field_limits(
    old: &BTreeMap<String, u64>,
    new: &BTreeMap<String, u64>,
    is_partitioned: bool,
) -> Result<(), Rejection> {
    let count_bytes =
        |fields: &BTreeMap<String, u64>| fields.keys().map(String::len).sum::<usize>();
    let message = if std::ptr::eq(old, new) {
        return Ok(());
    } else if is_partitioned && new.len() > old.len().max(MAX_PARTITIONED_FIELD_COUNT) {
        format!(
            "A partitioned index cannot contain more than {MAX_PARTITIONED_FIELD_COUNT} top-level \
             fields."
        )
    } else if count_bytes(new) > count_bytes(old).max(MAX_SHARDED_FIELD_NAME_BYTES) {
        format!(
            "In a cluster with shards, the names of the top-level fields of an index cannot exceed \
             {MAX_SHARDED_FIELD_NAME_BYTES} bytes together."
        )
    } else {
        return Ok(());
    };
    let error = ApiError::new(ErrorCode::DocumentFieldsLimitReached, message);
    Err(FailureStep::FieldCount.reject(error))
}

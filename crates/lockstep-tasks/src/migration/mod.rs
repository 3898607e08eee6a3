//! Reads the log commands and the task store of format version 1, which postcard encoded by position.
//!
//! A value is decoded into its frozen type, and converted by field name through the tagged encoding.
//! So a field that is added later needs only `#[serde(default)]`.

mod version_1;

use lockstep_types::Digest;
use lockstep_types::encoding::{decode_tagged, encode_tagged};
use serde::Serialize;
use serde::de::DeserializeOwned;
pub use version_1::Command as CommandV1;

use crate::{
    ApiKey, Command, DecodeError, IdempotencyKey, ReplayBatch, ReplayTask, TaskOperation,
    TaskState, TaskSummary,
};

/// The engine version of every task that format version 1 logged.
const ENGINE_VERSION_1: Option<u32> = Some(1);

fn convert_value<T: DeserializeOwned>(value: &impl Serialize) -> T {
    decode_tagged(&encode_tagged(value)).expect("every field added after version 1 has a default")
}

fn decode_value<Old, New>(bytes: &[u8]) -> Result<New, DecodeError>
where
    Old: Serialize + DeserializeOwned,
    New: DeserializeOwned,
{
    Ok(convert_value(&postcard::from_bytes::<Old>(bytes)?))
}

impl From<CommandV1> for Command {
    fn from(command: CommandV1) -> Self {
        let mut command = convert_value(&command);
        if let Self::RegisterTask(record) = &mut command {
            record.engine_version = ENGINE_VERSION_1;
        }
        command
    }
}

/// Builds the state from all `(key, value)` records of a version 1 store, in any order. The caller
/// stores [`TaskState::to_records`] in their place.
pub fn load_task_state<'a>(
    records: impl IntoIterator<Item = (&'a [u8], &'a [u8])>,
) -> Result<TaskState, DecodeError> {
    let mut records = Vec::from_iter(records);
    records.sort_unstable();
    let mut state = TaskState::default();
    let mut idempotency_keys = Vec::new();
    for (key, value) in records {
        let build_key_error = || DecodeError::Key(key.to_vec());
        match key {
            [0] => state.header = decode_value::<version_1::Header, _>(value)?,
            [1, ..] => {
                let task: crate::Task = decode_value::<version_1::Task, _>(value)?;
                let finished_uid = task.status.is_finished().then_some(task.uid);
                state.tasks.insert(task);
                finished_uid.into_iter().for_each(|uid| state.tasks.archive_tasks(uid));
            }
            // Batches are now derived from their tasks.
            [2, ..] => {}
            [3, ..] => {
                let task: ReplayTask = decode_value::<version_1::ReplayTask, _>(value)?;
                let task = ReplayTask { engine_version: ENGINE_VERSION_1, ..task };
                state.replay_tasks.insert(task.uid, task);
            }
            [4, ..] => {
                let batch: ReplayBatch = decode_value::<version_1::ReplayBatch, _>(value)?;
                state.replay_batches.insert(batch.uid, batch);
            }
            [5, key @ ..] => {
                let version_1::IdempotencyRecord { request_hash, is_generated, task } =
                    postcard::from_bytes(value)?;
                let key = key.try_into().map_err(|_| build_key_error())?;
                let task: TaskSummary = convert_value(&task);
                idempotency_keys.push((IdempotencyKey { key, request_hash, is_generated }, task));
            }
            [6, ..] => {
                let key: ApiKey = decode_value::<version_1::ApiKey, _>(value)?;
                state.api_keys.insert(key.uid.clone(), key);
            }
            _ => return Err(build_key_error()),
        }
    }
    idempotency_keys.sort_unstable_by_key(|(_, task)| task.uid);
    idempotency_keys.into_iter().for_each(|(key, task)| state.idempotency.insert(key, task));
    // Loading the new records builds everything that is derived from them.
    TaskState::from_records(state.to_records().flat_map(|record| Some((record.key, record.value?))))
}

/// Returns the bytes from which version 1 computed a request's hash, so that a retry across the
/// upgrade finds its task. `None` if the request uses a later feature.
pub fn encode_request(
    operation: &TaskOperation,
    custom_metadata: &Option<String>,
    payload_hash: Option<Digest>,
) -> Option<Vec<u8>> {
    let frozen: version_1::TaskOperation = decode_tagged(&encode_tagged(operation)).ok()?;
    let content = (&frozen, custom_metadata, payload_hash.map(|hash| hash.0));
    postcard::to_stdvec(&content)
        .ok()
        .filter(|_| convert_value::<TaskOperation>(&frozen) == *operation)
}

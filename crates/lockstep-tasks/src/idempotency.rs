//! Deduplication of retried writes.

use bytes::Bytes;
use hashbrown::HashTable;
use lockstep_types::{ApiError, ErrorCode, ShardId, TaskUid, TimestampMicros};
use serde::{Deserialize, Serialize};

use crate::TaskSummary;
use crate::slab::Slab;
use crate::table::{Table, compress_value, decompress_value};

const CHUNK_RECORD_COUNT: usize = 256;
const HOUR_MICROS: u64 = 3_600_000_000;

/// Keys of this many recent tasks are kept whatever their age, so that a leader whose wall clock
/// jumps forward cannot expire the key of a write that is being retried.
const MIN_RETAINED_TASK_COUNT: u64 = 100_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IdempotencyKey {
    /// Hash of the client's key, or random bytes.
    pub key: [u8; 16],
    /// Hash of the operation and the payload content.
    pub request_hash: [u8; 16],
    /// A key that the receiving node generated is kept for 1 hour, a client's key for 24 hours.
    pub is_generated: bool,
}

/// Hashes the `key` or the request of an [`IdempotencyKey`].
pub fn compute_hash(bytes: &[u8]) -> [u8; 16] {
    *blake3::hash(bytes).as_bytes().first_chunk().expect("a hash has 32 bytes")
}

impl IdempotencyKey {
    /// Returns the `Idempotency-Key` `header` of `request` in the key space of its sender.
    pub fn from_header(header: &str, api_key_uid: Option<&str>, request: &[u8]) -> Self {
        let (key, request_hash) = (compute_hash(header.as_bytes()), compute_hash(request));
        Self { key, request_hash, is_generated: false }.scope_to_api_key(api_key_uid)
    }

    /// Returns the key in the key space of the API key `api_key_uid`, or of the master key.
    pub(crate) fn scope_to_api_key(self, api_key_uid: Option<&str>) -> Self {
        let mut hasher = blake3::Hasher::new_derive_key("lockstep idempotency key of an API key");
        let hash = hasher.update(&self.key).update(api_key_uid.unwrap_or("").as_bytes()).finalize();
        Self { key: *hash.as_bytes().first_chunk().expect("a hash has 32 bytes"), ..self }
    }
}

/// The stored prefix of a key. Among a million keys, a new one collides with a chance of 10^-23.
type StoredKey = [u8; 12];

fn truncate_bytes<const N: usize>(bytes: [u8; 16]) -> [u8; N] {
    *bytes.first_chunk().expect("`N` is at most 16")
}

fn get_fingerprint(key: &StoredKey) -> u32 {
    u32::from_le_bytes([key[0], key[1], key[2], key[3]])
}

/// Keys are hashes already. A table reads the lowest and the highest bits.
fn hash_fingerprint(fingerprint: u32) -> u64 {
    u64::from(fingerprint) << 32 | u64::from(fingerprint)
}

fn index_chunk(index: &mut HashTable<(u32, u32)>, sequence: u64, chunk: &KeyChunk) {
    for fingerprint in chunk.list_fingerprints() {
        let entry = (fingerprint, sequence as u32);
        index.insert_unique(hash_fingerprint(fingerprint), entry, |it| hash_fingerprint(it.0));
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct KeyRecord {
    key: StoredKey,
    /// A prefix of the hash. `None` for a generated key, which no other request can have.
    request_hash: Option<u64>,
    task: TaskSummary,
}

/// Consecutive records.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct KeyChunk {
    keys: Bytes,
    last_task: TaskSummary,
    /// Compressed: each request hash and task, with `uid` and `enqueued_at` relative to the
    /// previous task's.
    records: Bytes,
}

impl KeyChunk {
    fn new(records: &[KeyRecord], slab: &mut Slab) -> Self {
        let mut previous = (0, 0);
        let rows =
            Vec::from_iter(records.iter().map(|KeyRecord { request_hash, task, .. }| {
                let (uid, time) = std::mem::replace(&mut previous, (task.uid, task.enqueued_at));
                let (uid, enqueued_at) = (task.uid - uid, task.enqueued_at.wrapping_sub(time));
                (request_hash, TaskSummary { uid, enqueued_at, ..task.clone() })
            }));
        Self {
            keys: slab
                .copy_bytes(Vec::from_iter(records.iter().map(|record| record.key)).as_flattened()),
            last_task: records[records.len() - 1].task.clone(),
            records: compress_value(&rows, slab),
        }
    }

    fn list_keys(&self) -> &[StoredKey] {
        self.keys.as_chunks().0
    }

    fn list_fingerprints(&self) -> impl Iterator<Item = u32> {
        self.list_keys().iter().map(get_fingerprint)
    }

    fn find_record(&self, key: StoredKey) -> Option<KeyRecord> {
        let offset = self.list_keys().iter().rposition(|other| *other == key)?;
        let mut rows: Vec<(Option<u64>, TaskSummary)> = decompress_value(&self.records);
        let (request_hash, mut task) = rows.swap_remove(offset);
        for (_, delta) in &rows[..offset] {
            task.uid += delta.uid;
            task.enqueued_at = task.enqueued_at.wrapping_add(delta.enqueued_at);
        }
        Some(KeyRecord { key, request_hash, task })
    }
}

/// The keys of one lifetime, in task order.
#[derive(Clone, Debug, Default)]
pub(crate) struct KeyLog<const LIFETIME_HOURS: u64> {
    pub recent: Table<TaskUid, KeyRecord>,
    /// By sequence number. The boundaries of chunks differ between replicas and affect no result.
    pub chunks: Table<u64, KeyChunk>,
    slab: Slab,
    /// Derived from `chunks`: each fingerprint with the sequence number of its chunk. It is one
    /// allocation, for the same reason that `slab` exists.
    index: HashTable<(u32, u32)>,
}

impl<const LIFETIME_HOURS: u64> KeyLog<LIFETIME_HOURS> {
    fn is_expired(uid: TaskUid, enqueued_at: TimestampMicros, newest_task: &TaskSummary) -> bool {
        uid + MIN_RETAINED_TASK_COUNT < newest_task.uid
            && enqueued_at + LIFETIME_HOURS * HOUR_MICROS < newest_task.enqueued_at
    }

    fn get_last_task(&self) -> Option<&TaskSummary> {
        self.recent.values().next_back().map(|record| &record.task)
    }

    fn append_record(&mut self, record: KeyRecord) {
        if self.recent.len() >= CHUNK_RECORD_COUNT {
            let records = Vec::from_iter(std::iter::from_fn(|| self.recent.pop_first()));
            let chunk = KeyChunk::new(&records, &mut self.slab);
            let sequence = self.chunks.last_key_value().map_or(0, |(sequence, _)| sequence + 1);
            index_chunk(&mut self.index, sequence, &chunk);
            self.chunks.insert(sequence, chunk);
        }
        self.recent.insert(record.task.uid, record);
    }

    /// Removes one chunk at most, which bounds the time of an entry after a long idle period.
    fn remove_expired_chunk(&mut self, newest_task: &TaskSummary) {
        if let Some((&sequence, chunk)) = self.chunks.first_key_value()
            && Self::is_expired(chunk.last_task.uid, chunk.last_task.enqueued_at, newest_task)
        {
            for fingerprint in chunk.list_fingerprints() {
                let is_entry = |entry: &_| *entry == (fingerprint, sequence as u32);
                let entry = self.index.find_entry(hash_fingerprint(fingerprint), is_entry);
                entry.expect("every key of a chunk is in the index").remove();
            }
            self.chunks.pop_first();
        }
    }

    fn rebuild_index(&mut self) {
        self.index = HashTable::with_capacity(self.chunks.len() * CHUNK_RECORD_COUNT);
        self.chunks
            .iter()
            .for_each(|(sequence, chunk)| index_chunk(&mut self.index, *sequence, chunk));
    }

    /// A key has several records only if all but its last are expired or released.
    fn find_record(
        &self,
        key: StoredKey,
        newest_task: &TaskSummary,
        is_released: impl Fn(TaskUid) -> bool,
    ) -> Option<KeyRecord> {
        let is_match = |KeyRecord { key: other, task, .. }: &KeyRecord| {
            *other == key
                && !Self::is_expired(task.uid, task.enqueued_at, newest_task)
                && !is_released(task.uid)
        };
        self.recent.values().find(|record| is_match(record)).cloned().or_else(|| {
            let fingerprint = get_fingerprint(&key);
            let candidates = self.index.iter_hash(hash_fingerprint(fingerprint));
            let candidates = candidates.filter(|(other, _)| *other == fingerprint);
            let chunks = candidates.map(|(_, sequence)| &self.chunks[&u64::from(*sequence)]);
            chunks.flat_map(|chunk| chunk.find_record(key)).find(is_match)
        })
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct AbortedTask {
    enqueued_at: TimestampMicros,
    pub shard: ShardId,
}

type ClientKeyLog = KeyLog<24>;

#[derive(Clone, Debug, Default)]
pub(crate) struct IdempotencyTable {
    pub client_keys: ClientKeyLog,
    pub generated_keys: KeyLog<1>,
    /// Kept for as long as a client's key, which an abort releases. A generated key stays in use, so
    /// that a delayed copy of the refused request finds the aborted task.
    pub aborted_tasks: Table<TaskUid, AbortedTask>,
}

impl IdempotencyTable {
    pub fn insert(&mut self, key: IdempotencyKey, task: TaskSummary) {
        self.client_keys.remove_expired_chunk(&task);
        self.generated_keys.remove_expired_chunk(&task);
        if let Some((uid, aborted)) = self.aborted_tasks.first_key_value()
            && ClientKeyLog::is_expired(*uid, aborted.enqueued_at, &task)
        {
            self.aborted_tasks.pop_first();
        }
        let request_hash =
            (!key.is_generated).then(|| u64::from_le_bytes(truncate_bytes(key.request_hash)));
        let record = KeyRecord { key: truncate_bytes(key.key), request_hash, task };
        match key.is_generated {
            true => self.generated_keys.append_record(record),
            false => self.client_keys.append_record(record),
        }
    }

    pub fn record_abort(&mut self, uid: TaskUid, enqueued_at: TimestampMicros, shard: ShardId) {
        self.aborted_tasks.insert(uid, AbortedTask { enqueued_at, shard });
    }

    pub fn rebuild_index(&mut self) {
        self.client_keys.rebuild_index();
        self.generated_keys.rebuild_index();
    }

    pub fn find_task(&self, key: &IdempotencyKey) -> Result<Option<TaskSummary>, ApiError> {
        let Some(record) = self.find_record(key) else { return Ok(None) };
        if record
            .request_hash
            .is_none_or(|hash| hash.to_le_bytes() == truncate_bytes(key.request_hash))
        {
            return Ok(Some(record.task));
        }
        let message = format!(
            "The `Idempotency-Key` was already used for a different request (task {}).",
            record.task.uid
        );
        Err(ApiError::new(ErrorCode::IdempotencyKeyReused, message))
    }

    /// Returns the task of `key`, whatever its request.
    pub fn find_task_uid(&self, key: &IdempotencyKey) -> Option<TaskUid> {
        self.find_record(key).map(|record| record.task.uid)
    }

    /// Whether `key` belongs to a task of the index `index_uid`.
    pub fn is_used_on_index(&self, key: &IdempotencyKey, index_uid: &str) -> bool {
        self.find_record(key).is_some_and(|it| it.task.index_uid.as_deref() == Some(index_uid))
    }

    fn find_record(&self, key: &IdempotencyKey) -> Option<KeyRecord> {
        let last_tasks = [self.client_keys.get_last_task(), self.generated_keys.get_last_task()];
        let newest_task = last_tasks.into_iter().flatten().max_by_key(|task| task.uid)?;
        let is_aborted = |uid| self.aborted_tasks.contains_key(&uid);
        match key.is_generated {
            true => {
                self.generated_keys.find_record(truncate_bytes(key.key), newest_task, |_| false)
            }
            false => self.client_keys.find_record(truncate_bytes(key.key), newest_task, is_aborted),
        }
    }
}

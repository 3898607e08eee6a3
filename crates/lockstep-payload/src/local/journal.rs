//! The journal of small payloads: a preallocated file of fixed-size slots.
//!
//! Overwriting a slot takes one fsync and changes no file system metadata, whereas a file of its own
//! takes an inode, a block and two fsyncs. Most payloads are deleted within seconds and never get
//! a file. The others move to one, which frees their slot.
//!
//! A record is a checksum, the id's term and sequence, the content's length and the content. A freed
//! slot keeps its record, so a restart can bring back a deleted payload, which is then deleted again.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use bytes::{Buf, BufMut};
use lockstep_runtime::{Disk, OpenMode};
use lockstep_types::versions::PAYLOAD_STORE;
use lockstep_types::{PayloadId, VerifiedPayload};
use parking_lot::Mutex;

use super::check_space;
use crate::compute_hash;

/// A multiple of the page size, so that a torn write damages no other slot.
const SLOT_BYTES: usize = 16 << 10;
const HEADER_BYTES: usize = blake3::OUT_LEN + 8 + 8 + 4;

pub(crate) struct Journal {
    path: PathBuf,
    free_slots: Mutex<VecDeque<usize>>,
    /// The slot index and the content of each durable record.
    records: Mutex<BTreeMap<PayloadId, (usize, VerifiedPayload)>>,
}

impl Journal {
    /// Loads the records, and grows the file to `slot_count` slots if the disk has room. Blocks.
    pub fn open(
        disk: &dyn Disk,
        path: PathBuf,
        slot_count: usize,
        reserve_bytes: u64,
    ) -> io::Result<Self> {
        let directory = path.parent().expect("the journal is inside the data directory");
        let size_bytes = (slot_count * SLOT_BYTES) as u64;
        // Writing zeros allocates the blocks, which a sparse file would do on each first use.
        let grow_file = || {
            check_space(disk, directory, size_bytes, reserve_bytes)?;
            let file = disk.open_file(&path, OpenMode::OpenOrCreate)?;
            (file.get_size()?..size_bytes)
                .step_by(SLOT_BYTES)
                .try_for_each(|offset| file.write_all_at(offset, &[0; SLOT_BYTES]))
        };
        if let Err(error) = grow_file() {
            tracing::warn!(%error, path = %path.display(), "cannot preallocate the journal");
        }
        let content = match disk.open_file(&path, OpenMode::Read) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
            file => {
                // The previous process may have ended between a write and its fsync.
                file?.sync_data()?;
                disk.sync_directory(directory)?;
                disk.read_file(&path)?
            }
        };
        let (mut free_slots, mut records) = (VecDeque::new(), BTreeMap::new());
        for (slot_index, slot) in content.chunks_exact(SLOT_BYTES).enumerate() {
            match decode_record(slot).filter(|(id, _)| !records.contains_key(id)) {
                Some((id, bytes)) => {
                    let (hash, bytes) = (compute_hash(bytes), Arc::new(bytes.to_vec()));
                    records.insert(id, (slot_index, VerifiedPayload { hash, bytes }));
                }
                None => free_slots.push_back(slot_index),
            }
        }
        Ok(Self { path, free_slots: free_slots.into(), records: records.into() })
    }

    pub fn get_content(&self, id: PayloadId) -> Option<VerifiedPayload> {
        Some(self.records.lock().get(&id)?.1.clone())
    }

    /// Returns the id and the size in bytes of each payload.
    pub fn list_records(&self) -> Vec<(PayloadId, u64)> {
        let get_size = |content: &VerifiedPayload| (*content.bytes).as_ref().len() as u64;
        self.records.lock().iter().map(|(id, (_, content))| (*id, get_size(content))).collect()
    }

    /// Stores `content` durably. Returns `false` if it is too large or no slot is free. Blocks.
    pub fn write_record(
        &self,
        disk: &dyn Disk,
        id: PayloadId,
        content: &VerifiedPayload,
    ) -> io::Result<bool> {
        let bytes = (*content.bytes).as_ref();
        if HEADER_BYTES + bytes.len() > SLOT_BYTES {
            return Ok(false);
        }
        let Some(slot_index) = self.free_slots.lock().pop_front() else { return Ok(false) };
        let write_slot = || {
            // Linux reports a writeback error once for each descriptor, so writers share none.
            let file = disk.open_file(&self.path, OpenMode::OpenOrCreate)?;
            let offset = (slot_index * SLOT_BYTES) as u64;
            if file.get_size()? < offset + SLOT_BYTES as u64 {
                return Err(io::Error::other("the payload journal was truncated or removed"));
            }
            file.write_all_at(offset, &encode_record(id, bytes))?;
            file.sync_data()
        };
        write_slot().inspect_err(|_| self.free_slots.lock().push_back(slot_index))?;
        // A copy, because `content` may be a slice of a much larger buffer.
        let content = VerifiedPayload { hash: content.hash, bytes: Arc::new(bytes.to_vec()) };
        self.records.lock().insert(id, (slot_index, content));
        Ok(true)
    }

    pub fn remove_record(&self, id: PayloadId) {
        let record = self.records.lock().remove(&id);
        self.free_slots.lock().extend(record.map(|(slot_index, _)| slot_index));
    }
}

/// Returns the id and the content of each intact record in the bytes of a journal file.
pub fn decode_journal(content: &[u8]) -> impl Iterator<Item = (PayloadId, &[u8])> {
    content.chunks_exact(SLOT_BYTES).filter_map(decode_record)
}

fn compute_checksum(body: &[u8]) -> [u8; blake3::OUT_LEN] {
    blake3::Hasher::new()
        .update(&PAYLOAD_STORE.current.to_le_bytes())
        .update(body)
        .finalize()
        .into()
}

fn encode_record(id: PayloadId, content: &[u8]) -> Vec<u8> {
    let mut body = Vec::new();
    body.put_u64_le(id.term);
    body.put_u64_le(id.sequence);
    body.put_u32_le(content.len() as u32);
    body.put_slice(content);
    [&compute_checksum(&body)[..], &body].concat()
}

fn decode_record(slot: &[u8]) -> Option<(PayloadId, &[u8])> {
    let mut fields = &slot[blake3::OUT_LEN..];
    let id = PayloadId { term: fields.get_u64_le(), sequence: fields.get_u64_le() };
    let length = fields.get_u32_le() as usize;
    let content = fields.get(..length)?;
    let (checksum, body) = slot[..HEADER_BYTES + length].split_at(blake3::OUT_LEN);
    (checksum == compute_checksum(body)).then_some((id, content))
}

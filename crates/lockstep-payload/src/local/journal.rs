//! The journal of small payloads: a preallocated file of fixed-size slots.
//!
//! Overwriting a slot takes one fsync and changes no file system metadata, whereas a file of its own
//! takes an inode, a block and two fsyncs. Most payloads are deleted within seconds and never get
//! a file. The others move to one, which frees their slot, unless they share it with many others.
//!
//! A record is a checksum, the id's term and sequence, the content's length and the content. The
//! records of one fsync share slots, and a slot is free once all of its records are deleted. A freed
//! slot keeps them, so a restart can bring back a deleted payload, which is then deleted again.
//!
//! A burst that fills the preallocated slots appends more, and the file is truncated again afterward.
//!
//! A slot with a read error may hold records, so it is not reused until it has been read.

use std::collections::{BTreeMap, BTreeSet, VecDeque, btree_map};
use std::io;
use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::sync::Arc;

use bytes::{Buf, BufMut};
use lockstep_runtime::{Disk, DiskFile, OpenMode, PAGE_BYTES, is_transient_error};
use lockstep_types::versions::PAYLOAD_STORE;
use lockstep_types::{Digest, PayloadId, VerifiedPayload};
use parking_lot::Mutex;

use super::{Reserve, check_space};
use crate::compute_hash;

/// A multiple of the page size, so that a torn write damages no other slot.
const SLOT_BYTES: usize = 16 << 10;
const HEADER_BYTES: usize = blake3::OUT_LEN + 8 + 8 + 4;
/// Freeing a slot with this many records would take twice as many fsyncs, so it stays while it can.
const MIN_DENSE_RECORD_COUNT: usize = 8;
/// Fewer records in all move to files within seconds.
const MIN_KEPT_RECORD_COUNT: usize = 1024;

pub(crate) struct Journal {
    path: PathBuf,
    slots: Mutex<Slots>,
}

#[derive(Default)]
struct Slots {
    /// The numbers of slots that are preallocated, that the file may have, and that it has.
    min_count: usize,
    max_count: usize,
    count: usize,
    /// Those below `min_count` come first.
    free_indexes: VecDeque<usize>,
    free_appended_indexes: BTreeSet<usize>,
    /// By slot index, for each slot in use.
    record_counts: BTreeMap<usize, usize>,
    /// The slot index and the content of each record.
    records: BTreeMap<PayloadId, (usize, VerifiedPayload)>,
    /// The sum of their sizes.
    record_bytes: u64,
    unreadable_indexes: BTreeSet<usize>,
    /// Until [`Journal::sync_file`] sets it, the records are only readable, and no slot is written.
    is_synced: bool,
}

impl Slots {
    /// Copies `bytes`, which may be a slice of a much larger buffer.
    fn insert_record(&mut self, slot_index: usize, id: PayloadId, hash: Digest, bytes: &[u8]) {
        if let btree_map::Entry::Vacant(entry) = self.records.entry(id) {
            entry.insert((slot_index, VerifiedPayload { hash, bytes: Arc::new(bytes.to_vec()) }));
            *self.record_counts.entry(slot_index).or_default() += 1;
            self.record_bytes += bytes.len() as u64;
        }
    }

    fn free_slot_if_empty(&mut self, slot_index: usize) {
        if self.record_counts.get(&slot_index).is_none_or(|count| *count == 0)
            && !self.unreadable_indexes.contains(&slot_index)
        {
            self.record_counts.remove(&slot_index);
            if slot_index < self.min_count {
                self.free_indexes.push_back(slot_index);
            } else if slot_index < self.count {
                self.free_appended_indexes.insert(slot_index);
            }
        }
    }

    fn take_free_index(&mut self) -> Option<usize> {
        self.free_indexes.pop_front().or_else(|| self.free_appended_indexes.pop_first())
    }

    /// A file that could not be preallocated does not grow.
    fn can_append(&self, slot_index: usize) -> bool {
        (self.min_count..self.max_count).contains(&slot_index)
    }

    /// Removes the appended slots if all of them and half of the others are free. Returns whether it has.
    fn remove_appended_slots(&mut self) -> bool {
        let is_unused = self.count > self.min_count
            && self.free_appended_indexes.len() == self.count - self.min_count
            && self.free_indexes.len() >= self.min_count / 2;
        if is_unused {
            self.count = self.min_count;
            self.free_appended_indexes.clear();
        }
        is_unused
    }
}

impl Journal {
    /// Loads the records, and preallocates the least of `slot_counts` if the disk has room. Blocks.
    pub fn open(
        disk: &dyn Disk,
        path: PathBuf,
        slot_counts: RangeInclusive<usize>,
        reserve: Reserve,
    ) -> io::Result<Self> {
        let directory = path.parent().expect("the journal is inside the data directory");
        let (min_count, max_count) = slot_counts.into_inner();
        let size_bytes = (min_count * SLOT_BYTES) as u64;
        // Writing zeros allocates the blocks, which a sparse file would do on each first use.
        let grow_file = || {
            check_space(disk, directory, size_bytes, reserve)?;
            let file = disk.open_file(&path, OpenMode::OpenOrCreate)?;
            (file.get_size()?..size_bytes)
                .step_by(SLOT_BYTES)
                .try_for_each(|offset| file.write_all_at(offset, &[0; SLOT_BYTES]))
        };
        if let Err(error) = grow_file() {
            tracing::warn!(%error, path = %path.display(), "cannot preallocate the journal");
        }
        let slots = Slots { min_count, max_count, ..Slots::default() };
        let journal = Self { path: path.clone(), slots: slots.into() };
        match disk.open_file(&path, OpenMode::Read) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                journal.slots.lock().is_synced = true
            }
            Err(error) => return Err(error),
            Ok(file) => {
                let slot_count = file.get_size()? as usize / SLOT_BYTES;
                journal.slots.lock().count = slot_count;
                for slot_index in 0..slot_count {
                    journal.load_slot(&*file, slot_index);
                }
                match journal.sync_file(disk) {
                    Err(error) if is_transient_error(&error) => {
                        tracing::error!(%error, "cannot sync the payload journal; retrying");
                    }
                    result => result?,
                }
            }
        }
        Ok(journal)
    }

    /// Makes the loaded records durable: the previous process may have ended before an fsync, or
    /// after a failed one. Blocks. Calls must not overlap.
    pub fn sync_file(&self, disk: &dyn Disk) -> io::Result<()> {
        let file = disk.open_file(&self.path, OpenMode::OpenOrCreate)?;
        file.rewrite_and_sync()?;
        disk.sync_directory(self.path.parent().expect("`open` has checked it"))?;
        // A record that never reached the device may have left the page cache since it was loaded.
        let mut ids_by_slot = BTreeMap::<_, BTreeSet<_>>::new();
        for (id, (slot_index, _)) in &self.slots.lock().records {
            ids_by_slot.entry(*slot_index).or_default().insert(*id);
        }
        for (slot_index, ids) in ids_by_slot {
            let (slot, result) = read_slot(&*file, slot_index);
            let missing_ids = &ids - &decode_slot(&slot).map(|(id, _)| id).collect();
            if !missing_ids.is_empty() {
                result?;
                missing_ids.into_iter().for_each(|id| self.remove_record(id));
            }
        }
        self.slots.lock().is_synced = true;
        Ok(())
    }

    pub fn is_synced(&self) -> bool {
        self.slots.lock().is_synced
    }

    /// Loads the records before the first unreadable page, and returns the ids that are new. Blocks.
    fn load_slot(&self, file: &dyn DiskFile, slot_index: usize) -> Vec<PayloadId> {
        let (slot, result) = read_slot(file, slot_index);
        let (mut slots, mut ids) = (self.slots.lock(), Vec::new());
        for (id, bytes) in decode_slot(&slot) {
            ids.extend((!slots.records.contains_key(&id)).then_some(id));
            slots.insert_record(slot_index, id, compute_hash(bytes), bytes);
        }
        match result {
            Ok(()) => drop(slots.unreadable_indexes.remove(&slot_index)),
            Err(error) if slots.unreadable_indexes.insert(slot_index) => {
                tracing::error!(%error, slot_index, "cannot read a slot of the payload journal");
            }
            Err(_) => {}
        }
        slots.free_slot_if_empty(slot_index);
        ids
    }

    pub fn has_unreadable_slots(&self) -> bool {
        !self.slots.lock().unreadable_indexes.is_empty()
    }

    /// Reads the unreadable slots again, and returns the ids of the records that are new. Blocks.
    /// Calls must not overlap.
    pub fn reload_unreadable_slots(&self, disk: &dyn Disk) -> io::Result<Vec<PayloadId>> {
        let file = disk.open_file(&self.path, OpenMode::Read)?;
        let slot_indexes = self.slots.lock().unreadable_indexes.clone();
        Ok(slot_indexes.into_iter().flat_map(|index| self.load_slot(&*file, index)).collect())
    }

    /// Creates an empty file if it is missing, because it identifies a data directory. Blocks.
    pub fn restore_file(&self, disk: &dyn Disk) -> io::Result<()> {
        disk.open_file(&self.path, OpenMode::OpenOrCreate).map(drop)
    }

    pub fn get_content(&self, id: PayloadId) -> Option<VerifiedPayload> {
        Some(self.slots.lock().records.get(&id)?.1.clone())
    }

    /// Returns the id and the size in bytes of each payload.
    pub fn list_records(&self) -> Vec<(PayloadId, u64)> {
        let slots = self.slots.lock();
        let records = slots.records.iter();
        records.map(|(id, (_, content))| (*id, get_bytes(content).len() as u64)).collect()
    }

    /// Returns the number of payloads and the sum of their sizes in bytes.
    pub fn measure_records(&self) -> (u64, u64) {
        let slots = self.slots.lock();
        (slots.records.len() as u64, slots.record_bytes)
    }

    /// Whether `id` is one of many records, has a densely used slot, and a quarter of the slots are left for new records.
    pub fn can_keep_record(&self, id: PayloadId) -> bool {
        let slots = self.slots.lock();
        slots.is_synced
            && slots.records.len() >= MIN_KEPT_RECORD_COUNT
            && slots.record_counts.len() < slots.max_count / 4 * 3
            && (slots.records.get(&id))
                .is_some_and(|(index, _)| slots.record_counts[index] >= MIN_DENSE_RECORD_COUNT)
    }

    pub fn count_used_slots(&self) -> usize {
        self.slots.lock().record_counts.len()
    }

    /// Whether a slot is free or can be appended, and is large enough for `content`.
    pub fn has_room_for(&self, content: &VerifiedPayload) -> bool {
        let slots = self.slots.lock();
        let free_count = slots.free_indexes.len() + slots.free_appended_indexes.len();
        HEADER_BYTES + get_bytes(content).len() <= SLOT_BYTES
            && slots.is_synced
            && (free_count > 0 || slots.can_append(slots.count))
    }

    /// Durably stores those of `records` for which there is room, with one fsync. Appends slots only
    /// with `may_grow`. Blocks. Calls must not overlap.
    pub fn write_records<'a>(
        &self,
        disk: &dyn Disk,
        records: impl Iterator<Item = (PayloadId, &'a VerifiedPayload)>,
        may_grow: bool,
    ) -> io::Result<()> {
        let (is_truncated, old_count) = {
            let mut slots = self.slots.lock();
            (slots.remove_appended_slots(), slots.count)
        };
        if is_truncated {
            let file = disk.open_file(&self.path, OpenMode::OpenOrCreate)?;
            file.set_size(file.get_size()?.min((old_count * SLOT_BYTES) as u64))?;
        }
        let mut new_count = old_count;
        let mut take_slot = || {
            let mut slots = self.slots.lock();
            slots.take_free_index().or_else(|| {
                let slot_index = Some(new_count).filter(|it| may_grow && slots.can_append(*it))?;
                new_count += 1;
                Some(slot_index)
            })
        };
        let (mut buffers, mut placements) = (Vec::<(usize, Vec<u8>)>::new(), Vec::new());
        for (id, content) in records {
            let record = encode_record(id, get_bytes(content));
            match buffers.last_mut() {
                Some((_, buffer)) if buffer.len() + record.len() <= SLOT_BYTES => {
                    buffer.extend(record)
                }
                _ if record.len() > SLOT_BYTES => continue,
                _ => match take_slot() {
                    Some(slot_index) => buffers.push((slot_index, record)),
                    None => continue,
                },
            }
            placements.push((buffers[buffers.len() - 1].0, id, content));
        }
        for (_, buffer) in buffers.iter_mut().filter(|(slot_index, _)| *slot_index >= old_count) {
            buffer.resize(SLOT_BYTES, 0);
        }
        let result = self.write_slots(disk, &buffers, old_count);
        let mut slots = self.slots.lock();
        if result.is_ok() {
            slots.count = new_count;
        }
        for (slot_index, id, content) in placements.into_iter().filter(|_| result.is_ok()) {
            slots.insert_record(slot_index, id, content.hash, get_bytes(content));
        }
        buffers.iter().for_each(|(slot_index, _)| slots.free_slot_if_empty(*slot_index));
        result
    }

    /// The file has `slot_count` slots, and `buffers` may append more.
    fn write_slots(
        &self,
        disk: &dyn Disk,
        buffers: &[(usize, Vec<u8>)],
        slot_count: usize,
    ) -> io::Result<()> {
        let Some(last_index) = buffers.iter().map(|(slot_index, _)| slot_index).max() else {
            return Ok(());
        };
        let file = disk.open_file(&self.path, OpenMode::OpenOrCreate)?;
        if file.get_size()? < (slot_count.min(last_index + 1) * SLOT_BYTES) as u64 {
            return Err(io::Error::other("the payload journal was truncated or removed"));
        }
        for (slot_index, buffer) in buffers {
            file.write_all_at((slot_index * SLOT_BYTES) as u64, buffer)?;
        }
        file.sync_data()
    }

    pub fn remove_record(&self, id: PayloadId) {
        let mut slots = self.slots.lock();
        if let Some((slot_index, content)) = slots.records.remove(&id) {
            slots.record_bytes -= get_bytes(&content).len() as u64;
            slots.record_counts.entry(slot_index).and_modify(|count| *count -= 1);
            slots.free_slot_if_empty(slot_index);
        }
    }
}

/// Also returns the error of the first unreadable page, at which the content ends.
fn read_slot(file: &dyn DiskFile, slot_index: usize) -> (Vec<u8>, io::Result<()>) {
    let mut slot = vec![0; SLOT_BYTES];
    let offsets = (slot_index * SLOT_BYTES..).step_by(PAGE_BYTES);
    let mut pages = offsets.zip(slot.chunks_mut(PAGE_BYTES));
    let result = pages.try_for_each(|(offset, page)| file.read_exact_at(offset as u64, page));
    (slot, result)
}

fn get_bytes(content: &VerifiedPayload) -> &[u8] {
    (*content.bytes).as_ref()
}

/// Returns the id and the content of each intact record in the bytes of a journal file.
pub fn decode_journal(content: &[u8]) -> impl Iterator<Item = (PayloadId, &[u8])> {
    content.chunks_exact(SLOT_BYTES).flat_map(decode_slot)
}

/// Ends at the first record that is not intact.
fn decode_slot(mut slot: &[u8]) -> impl Iterator<Item = (PayloadId, &[u8])> {
    std::iter::from_fn(move || {
        let (id, content) = decode_record(slot)?;
        slot = &slot[HEADER_BYTES + content.len()..];
        Some((id, content))
    })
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
    let mut fields = slot.get(blake3::OUT_LEN..).filter(|_| slot.len() >= HEADER_BYTES)?;
    let id = PayloadId { term: fields.get_u64_le(), sequence: fields.get_u64_le() };
    let length = fields.get_u32_le() as usize;
    let content = fields.get(..length)?;
    let (checksum, body) = slot[..HEADER_BYTES + length].split_at(blake3::OUT_LEN);
    (checksum == compute_checksum(body)).then_some((id, content))
}

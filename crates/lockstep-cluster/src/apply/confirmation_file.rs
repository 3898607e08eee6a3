//! The file `tasks/confirmed`: a task count that only grows, and survives a power loss.
//!
//! Writes alternate between two pages, so a torn write leaves the previous count. The checksum
//! covers the cluster id, so a disaster recovery resets the count. All methods block.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use lockstep_runtime::{Disk, DiskFile, Endpoint, OpenMode, PAGE_BYTES};

const RECORD_BYTES: usize = size_of::<u64>() + blake3::OUT_LEN;
const SLOT_OFFSETS: [u64; 2] = [0, PAGE_BYTES as u64];

pub(super) struct ConfirmationFile {
    disk: Arc<dyn Disk>,
    endpoint: Endpoint,
    path: PathBuf,
    /// The slot index and the task count of this process's last successful write.
    last_write: Option<(usize, u64)>,
}

impl ConfirmationFile {
    pub fn new(disk: Arc<dyn Disk>, endpoint: Endpoint, data_directory: &Path) -> Self {
        let path = data_directory.join("tasks").join("confirmed");
        Self { disk, endpoint, path, last_write: None }
    }

    pub fn read_count(&self) -> io::Result<u64> {
        let file = match self.disk.open_file(&self.path, OpenMode::Read) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(0),
            result => result?,
        };
        Ok(self.read_slot(&*file, 0)?.max(self.read_slot(&*file, 1)?))
    }

    /// Durably raises the count to at least `task_count`.
    pub fn raise_count(&mut self, task_count: u64) -> io::Result<()> {
        let file = self.disk.open_file(&self.path, OpenMode::OpenOrCreate)?;
        let is_entry_synced = self.last_write.is_some() && file.get_size()? > 0;
        let (newest_index, stored_count) = self.last_write.unwrap_or_else(|| {
            // An unreadable slot is the one to overwrite, which repairs a bad sector.
            let counts = [0, 1].map(|index| self.read_slot(&*file, index).unwrap_or(0));
            (usize::from(counts[1] > counts[0]), counts[0].max(counts[1]))
        });
        let (slot_index, task_count) = (1 - newest_index, task_count.max(stored_count));
        let mut page = self.encode_record(task_count);
        page.resize(PAGE_BYTES, 0);
        file.write_all_at(SLOT_OFFSETS[slot_index], &page)?;
        file.sync_data()?;
        if !is_entry_synced {
            self.disk.sync_directory(self.path.parent().expect("the path ends in a file name"))?;
        }
        self.last_write = Some((slot_index, task_count));
        Ok(())
    }

    /// Returns 0 for a slot that is absent, damaged or from another cluster.
    fn read_slot(&self, file: &dyn DiskFile, slot_index: usize) -> io::Result<u64> {
        let mut record = [0; RECORD_BYTES];
        match file.read_exact_at(SLOT_OFFSETS[slot_index], &mut record) {
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => return Ok(0),
            result => result?,
        }
        let task_count = u64::from_le_bytes(*record.first_chunk().expect("RECORD_BYTES exceeds 8"));
        Ok(if self.encode_record(task_count) == record { task_count } else { 0 })
    }

    fn encode_record(&self, task_count: u64) -> Vec<u8> {
        let cluster_id = self.endpoint.get_cluster_id().unwrap_or_default().to_le_bytes();
        let body = task_count.to_le_bytes();
        let checksum = blake3::Hasher::new().update(&cluster_id).update(&body).finalize();
        [&body[..], checksum.as_bytes()].concat()
    }
}

//! An in-memory file system that keeps exactly what the [`Disk`] contract guarantees.
//!
//! Each file and the name table exist twice: as the process sees them, and as of their last sync.
//! A power loss applies a random subset of the operations in between, and tears writes at sector
//! boundaries. A crash can be scheduled for any operation, so it also interrupts blocking jobs.
//! As on Linux, a failed fsync leaves the unsynced writes readable, and no later fsync stores them.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::path::Path;
use std::sync::Arc;

use lockstep_runtime::{Disk, DiskFile, DiskSpace, InodeCounts, OpenMode, PAGE_BYTES};
use lockstep_types::SharedBytes;
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};

use super::SeededRandom;
use super::disk_image::{
    DiskImage, FileChange, FileData, Inode, NameChange, apply_name_change, convert_path, get_parent,
};

const IO_ERROR_PROBABILITY: f64 = 0.05;
const CAPACITY_BYTES: u64 = 1 << 30;

#[derive(Default)]
struct DiskState {
    image: DiskImage,
    /// The part of the capacity that other programs leave to this one, during a full disk fault.
    quota_bytes: Option<u64>,
    /// The number of inodes that `get_space` reports.
    inode_count: Option<u64>,
    /// During a failing disk fault, decides which writes and syncs fail.
    error_source: Option<SeededRandom>,
    /// Whether every sync fails.
    fails_syncs: bool,
    operations_until_crash: Option<u64>,
    /// The image at the scheduled crash. The process runs on until the end of its step, but its
    /// writes, messages and responses are discarded.
    crash_image: Option<DiskImage>,
    removed_files: Vec<(String, Vec<u8>)>,
    /// Damaged stores that no scrub has read yet. Only a scrub reads through a read-only handle.
    unscrubbed_paths: BTreeSet<String>,
}

impl DiskState {
    fn inject_error(&self) -> io::Result<()> {
        match &self.error_source {
            Some(random) if random.sample_bool(IO_ERROR_PROBABILITY) => {
                Err(io::Error::other("simulated I/O error"))
            }
            _ => Ok(()),
        }
    }

    fn inject_sync_error(&self) -> io::Result<()> {
        if self.fails_syncs {
            Err(io::Error::other("simulated sync error"))
        } else {
            self.inject_error()
        }
    }

    fn get_available_bytes(&self) -> u64 {
        self.quota_bytes.map_or(CAPACITY_BYTES, |quota_bytes| {
            quota_bytes.saturating_sub(self.image.compute_used_bytes())
        })
    }
}

/// A host's disk, as one process sees it.
#[derive(Clone, Default)]
pub struct SimulatedDisk(Arc<Mutex<DiskState>>);

impl SimulatedDisk {
    pub fn lock_image(&self) -> MappedMutexGuard<'_, DiskImage> {
        MutexGuard::map(self.0.lock(), |state| &mut state.image)
    }

    /// Returns the disk of the next process. It is unaffected by this process's destructors.
    pub fn detach_process(&self) -> Self {
        let state = &mut *self.0.lock();
        let image = state.crash_image.replace(DiskImage::default());
        let image = image.unwrap_or_else(|| state.image.clone());
        let next = DiskState { image, quota_bytes: state.quota_bytes, ..DiskState::default() };
        Self(Arc::new(Mutex::new(next)))
    }

    pub fn schedule_crash(&self, operation_count: Option<u64>) {
        self.0.lock().operations_until_crash = operation_count;
    }

    pub fn has_crashed(&self) -> bool {
        self.0.lock().crash_image.is_some()
    }

    pub fn set_error_source(&self, random: Option<SeededRandom>) {
        self.0.lock().error_source = random;
    }

    pub fn set_sync_failure(&self, fails_syncs: bool) {
        self.0.lock().fails_syncs = fails_syncs;
    }

    /// Leaves `path` as if the fsync of its whole content had failed. Returns that content.
    #[cfg(test)]
    pub fn fail_first_sync(&self, path: &str) -> Vec<u8> {
        let image = &mut *self.lock_image();
        let file = image.files.get_mut(&image.names[path]).expect("it has a name");
        file.durable_content.clear();
        file.drop_unsynced_writes(None);
        file.content.clone()
    }

    #[cfg(test)]
    pub fn set_inode_count(&self, inode_count: u64) {
        self.0.lock().inode_count = Some(inode_count);
    }

    /// `None` restores the whole capacity.
    pub fn set_available_bytes(&self, available_bytes: Option<u64>) {
        let state = &mut *self.0.lock();
        state.quota_bytes = available_bytes.map(|bytes| bytes + state.image.compute_used_bytes());
    }

    /// Returns the path and the content of each durable file that was removed since the last call.
    pub fn take_removed_files(&self) -> Vec<(String, Vec<u8>)> {
        std::mem::take(&mut self.0.lock().removed_files)
    }

    pub fn add_unscrubbed_store(&self, path: String) {
        self.0.lock().unscrubbed_paths.insert(path);
    }

    pub fn has_unscrubbed_store(&self) -> bool {
        !self.0.lock().unscrubbed_paths.is_empty()
    }

    /// Counts one modifying operation, which a scheduled crash precedes.
    fn begin_operation(&self) -> MutexGuard<'_, DiskState> {
        let mut state = self.0.lock();
        if state.operations_until_crash == Some(0) && state.crash_image.is_none() {
            state.crash_image = Some(state.image.clone());
        }
        state.operations_until_crash =
            state.operations_until_crash.and_then(|count| count.checked_sub(1));
        state
    }
}

impl Disk for SimulatedDisk {
    fn open_file(&self, path: &Path, mode: OpenMode) -> io::Result<Arc<dyn DiskFile>> {
        let existing = self.lock_image().get_inode(path);
        let inode = if mode == OpenMode::Read || mode == OpenMode::OpenOrCreate && existing.is_ok()
        {
            existing?
        } else {
            let image = &mut self.begin_operation().image;
            let inode = image.files.last_key_value().map_or(0, |(inode, _)| inode + 1);
            image.add_name(path, inode)?;
            image.files.insert(inode, FileData::default());
            inode
        };
        let read_only_path = (mode == OpenMode::Read).then(|| convert_path(path));
        Ok(Arc::new(SimulatedFile { disk: self.clone(), inode, read_only_path }))
    }

    fn create_directory(&self, path: &Path) -> io::Result<()> {
        self.begin_operation().image.directories.extend(path.ancestors().map(convert_path));
        Ok(())
    }

    fn list_directory(&self, path: &Path) -> io::Result<Vec<String>> {
        let (image, directory) = (self.lock_image(), convert_path(path));
        image.check_directory(&directory)?;
        let paths = image.names.keys().chain(&image.directories);
        let children: BTreeSet<_> = paths.filter(|path| get_parent(path) == directory).collect();
        Ok(children.into_iter().map(|path| path[directory.len() + 1..].to_owned()).collect())
    }

    fn sync_directory(&self, path: &Path) -> io::Result<()> {
        self.0.lock().inject_sync_error()?;
        let directory = convert_path(path);
        let image = &mut self.begin_operation().image;
        image.check_directory(&directory)?;
        let is_in_directory =
            |change: &mut NameChange| change.iter().any(|(path, _)| get_parent(path) == directory);
        for change in image.unsynced_name_changes.extract_if(.., is_in_directory) {
            apply_name_change(&mut image.durable_names, &change);
        }
        Ok(())
    }

    fn rename_file(&self, source: &Path, destination: &Path) -> io::Result<()> {
        let image = &mut self.begin_operation().image;
        let inode = Some(image.get_inode(source)?);
        image.change_names(vec![(convert_path(source), None), (convert_path(destination), inode)]);
        Ok(())
    }

    fn link_file(&self, source: &Path, destination: &Path) -> io::Result<()> {
        let image = &mut self.begin_operation().image;
        image.add_name(destination, image.get_inode(source)?)
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        let state = &mut *self.begin_operation();
        state.image.get_inode(path)?;
        let path = convert_path(path);
        if let Some(content) = state.image.get_durable_content(&path) {
            state.removed_files.push((path.clone(), content.to_vec()));
        }
        state.image.change_names(vec![(path, None)]);
        Ok(())
    }

    fn get_space(&self, _path: &Path) -> io::Result<DiskSpace> {
        let state = self.0.lock();
        let inodes = state.inode_count.map(|total_count| InodeCounts {
            total_count,
            available_count: total_count.saturating_sub(state.image.names.len() as u64),
        });
        let available_bytes = state.get_available_bytes();
        Ok(DiskSpace { total_bytes: CAPACITY_BYTES, available_bytes, inodes })
    }
}

struct SimulatedFile {
    disk: SimulatedDisk,
    inode: Inode,
    read_only_path: Option<String>,
}

impl SimulatedFile {
    fn apply_change(&self, change: FileChange) -> io::Result<()> {
        let mut state = self.disk.begin_operation();
        state.inject_error()?;
        let size = state.image.files[&self.inode].content.len();
        let growth_bytes = change.get_resulting_size(size).saturating_sub(size) as u64;
        if growth_bytes > 0 && growth_bytes > state.get_available_bytes() {
            return Err(ErrorKind::StorageFull.into());
        }
        let file = state.image.files.entry(self.inode).or_default();
        change.apply_to(&mut file.content);
        file.unsynced_changes.push(change);
        Ok(())
    }
}

impl DiskFile for SimulatedFile {
    fn get_size(&self) -> io::Result<u64> {
        Ok(self.disk.lock_image().files[&self.inode].content.len() as u64)
    }

    fn set_size(&self, size_bytes: u64) -> io::Result<()> {
        self.apply_change(FileChange::Resize(size_bytes as usize))
    }

    fn read_exact_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        if let Some(path) = &self.read_only_path {
            self.disk.0.lock().unscrubbed_paths.remove(path);
        }
        let image = self.disk.lock_image();
        let range = offset as usize..offset as usize + buffer.len();
        let mut pages = range.start / PAGE_BYTES..range.end.div_ceil(PAGE_BYTES);
        if pages.any(|index| image.files[&self.inode].bad_page_indexes.contains(&index)) {
            return Err(io::Error::other("simulated bad sector"));
        }
        let bytes = image.files[&self.inode].content.get(range).ok_or(ErrorKind::UnexpectedEof)?;
        buffer.copy_from_slice(bytes);
        Ok(())
    }

    fn write_all_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.apply_change(FileChange::Write { offset: offset as usize, bytes: bytes.to_vec() })
    }

    fn sync_data(&self) -> io::Result<()> {
        let mut state = self.disk.begin_operation();
        let (result, random) = (state.inject_sync_error(), state.error_source.clone());
        let file = state.image.files.entry(self.inode).or_default();
        if result.is_err() {
            file.drop_unsynced_writes(random.as_ref());
            return result;
        }
        for change in file.unsynced_changes.drain(..) {
            change.apply_to(&mut file.durable_content);
        }
        Ok(())
    }

    fn write_back_range(&self, _offset: u64, _length: u64) -> io::Result<()> {
        Ok(())
    }

    fn map_bytes(&self) -> io::Result<SharedBytes> {
        let file = &self.disk.lock_image().files[&self.inode];
        assert!(file.bad_page_indexes.is_empty(), "SIGBUS: a file with a bad sector is mapped");
        Ok(Arc::new(file.content.clone()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::environment::disk_image::SECTOR_BYTES;

    /// Returns the distinct contents that a file of three sectors can have after a power loss.
    fn collect_outcomes(syncs_file: bool, syncs_directory: bool) -> BTreeSet<Option<Vec<u8>>> {
        let (directory, path) = (Path::new("/data"), Path::new("/data/file"));
        let outcomes = (0..300).map(|seed| {
            let disk = SimulatedDisk::default();
            disk.create_directory(directory).unwrap();
            let file = disk.open_file(path, OpenMode::CreateNew).unwrap();
            file.write_all_at(0, &[1; 3 * SECTOR_BYTES]).unwrap();
            if syncs_file {
                file.sync_data().unwrap();
            }
            if syncs_directory {
                disk.sync_directory(directory).unwrap();
            }
            disk.lock_image().lose_power(&SeededRandom::new(seed));
            disk.read_file(path).ok()
        });
        outcomes.collect()
    }

    #[test]
    fn only_a_rewrite_stores_the_writes_of_a_failed_sync() {
        let disk = SimulatedDisk::default();
        disk.create_directory("/data".as_ref()).unwrap();
        let file = disk.open_file("/data/file".as_ref(), OpenMode::CreateNew).unwrap();
        disk.sync_directory("/data".as_ref()).unwrap();
        file.write_all_at(0, &[1; 10]).unwrap();
        disk.set_sync_failure(true);
        file.sync_data().unwrap_err();
        disk.set_sync_failure(false);
        file.sync_data().unwrap();
        assert_eq!(disk.lock_image().get_durable_content("/data/file"), Some(&[0; 10][..]));
        file.rewrite_and_sync().unwrap();
        assert_eq!(disk.lock_image().get_durable_content("/data/file"), Some(&[1; 10][..]));
    }

    #[test]
    fn power_loss_keeps_only_synced_state_for_certain() {
        let complete = Some(vec![1; 3 * SECTOR_BYTES]);
        assert_eq!(collect_outcomes(true, true), [complete.clone()].into());
        assert_eq!(collect_outcomes(true, false), [None, complete].into());
        assert_eq!(collect_outcomes(false, true).len(), 8, "every subset of the sectors");
    }
}

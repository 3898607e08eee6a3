//! Empty, old, corrupt, full, slow and failing disks.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rand::prelude::*;
use tempfile::TempDir;
use walkdir::WalkDir;

use super::Cluster;
use super::preload::Field;

/// A copy of a node's data directory.
pub struct DiskImage(TempDir);

/// The values are the bits of `failing_operations` in `preload.c`.
#[derive(Clone, Copy, Debug, strum::VariantArray)]
pub enum DiskOperation {
    Read = 1,
    Write = 2,
    Sync = 4,
}

impl Cluster {
    /// Kills `node` and deletes its data directory.
    pub fn wipe_disk(&mut self, node: usize) -> Result<()> {
        self.kill_node(node);
        self.recorder.record_fault(format!("wipe the disk of n{node}"));
        let directory = self.get_data_directory(node);
        if directory.exists() {
            fs::remove_dir_all(directory)?;
        }
        Ok(())
    }

    /// Copies the data directory of `node`, which must be stopped.
    pub fn create_image(&self, node: usize) -> Result<DiskImage> {
        ensure!(self.nodes[node].running.is_none(), "node {node} must be stopped");
        self.recorder.record_fault(format!("create an image of the disk of n{node}"));
        let image = TempDir::new_in(self.get_scratch_directory())?;
        copy_directory(self.get_data_directory(node), image.path())?;
        Ok(DiskImage(image))
    }

    /// Kills `node` and replaces its data directory with `image`.
    pub fn roll_back_disk(&mut self, node: usize, image: &DiskImage) -> Result<()> {
        self.wipe_disk(node)?;
        self.recorder.record_fault(format!("restore an old image on n{node}"));
        copy_directory(image.0.path(), self.get_data_directory(node))
    }

    /// Returns the path and size of each file under `subdirectory` of the data directory.
    pub fn list_files(&self, node: usize, subdirectory: &str) -> Vec<(PathBuf, u64)> {
        // A running node may delete files during the traversal.
        WalkDir::new(self.get_data_directory(node).join(subdirectory))
            .sort_by_file_name()
            .into_iter()
            .flatten()
            .filter(|entry| entry.file_type().is_file())
            .filter_map(|entry| Some((entry.path().to_owned(), entry.metadata().ok()?.len())))
            .collect()
    }

    /// Flips one bit in every file under `subdirectory` of the data directory, and returns the
    /// number of files changed. The node may be running.
    pub fn flip_bits(&self, node: usize, subdirectory: &str, seed: u64) -> usize {
        let files = self.list_files(node, subdirectory);
        files.iter().filter(|(path, _)| self.flip_bit(path, seed).is_ok()).count()
    }

    /// Flips one bit of `path` in place. It selects a nonzero byte, to avoid unused space.
    pub fn flip_bit(&self, path: &Path, seed: u64) -> Result<()> {
        let mut random = StdRng::seed_from_u64(seed);
        let bytes = fs::read(path)?;
        let mut offsets = (0..bytes.len()).filter(|&offset| bytes[offset] != 0);
        let rank = random.random_range(0..offsets.clone().count().max(1));
        let offset = offsets.nth(rank).context("the file has no nonzero byte")?;
        let flipped = bytes[offset] ^ (1 << random.random_range(0..8));
        File::options().write(true).open(path)?.write_all_at(&[flipped], offset as u64)?;
        self.recorder.record_fault(format!("flip a bit at byte {offset} of {}", path.display()));
        Ok(())
    }

    /// Leaves `node` with no free space.
    pub fn fill_disk(&self, node: usize) -> Result<()> {
        self.limit_disk(node, 0)
    }

    /// Leaves `node` with `free_bytes`. File growth beyond that fails with ENOSPC, and the space
    /// of the files that the node deletes becomes free.
    pub fn limit_disk(&self, node: usize, free_bytes: u64) -> Result<()> {
        self.recorder.record_fault(format!("leave {free_bytes} free bytes on n{node}"));
        self.nodes[node].preload.set_field(Field::FreeBytes, free_bytes.try_into()?)?;
        self.nodes[node].preload.set_field(Field::IsDiskLimited, 1)
    }

    /// Adds `delay` to every fsync of `node`.
    pub fn slow_disk(&self, node: usize, delay: Duration) -> Result<()> {
        self.recorder.record_fault(format!("delay each fsync of n{node} by {delay:?}"));
        let microseconds = delay.as_micros().try_into()?;
        self.nodes[node].preload.set_field(Field::SyncDelayMicroseconds, microseconds)
    }

    /// Fails every `operation` of `node` on its data directory with EIO. Mapped reads still succeed.
    pub fn fail_disk(&self, node: usize, operation: DiskOperation) -> Result<()> {
        self.recorder.record_fault(format!("fail each {operation:?} of n{node}"));
        self.nodes[node].preload.set_field(Field::FailingOperations, operation as i64)
    }

    /// Returns the number of fsyncs of `node`, over all its runs.
    pub fn get_sync_count(&self, node: usize) -> Result<u64> {
        Ok(self.nodes[node].preload.get_field(Field::SyncCount)?.try_into()?)
    }

    /// Removes the space limit, the errors and the fsync delay of `node`.
    pub fn restore_disk(&self, node: usize) -> Result<()> {
        self.nodes[node].preload.set_field(Field::FailingOperations, 0)?;
        self.nodes[node].preload.set_field(Field::IsDiskLimited, 0)?;
        self.nodes[node].preload.set_field(Field::SyncDelayMicroseconds, 0)
    }
}

fn copy_directory(source: &Path, destination: &Path) -> Result<()> {
    for entry in WalkDir::new(source) {
        let entry = entry?;
        let target = destination.join(entry.path().strip_prefix(source)?);
        if entry.file_type().is_dir() {
            fs::create_dir_all(target)?;
        } else {
            fs::copy(entry.path(), target)?;
        }
    }
    Ok(())
}

//! The files of deleted large payloads, kept for a while to be overwritten by later ones.
//!
//! Freeing a large file makes a file system that is mounted with `discard` trim its blocks, which
//! stalls other I/O for seconds. Overwriting frees nothing. The content of a spare file has no
//! meaning, so the directory is never synced, and is emptied on restart.

use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

use lockstep_runtime::{Disk, Runtime};
use parking_lot::Mutex;

/// Longer than the usual time between two feeds.
const SPARE_LIFETIME: Duration = Duration::from_secs(900);
const MAX_SPARE_COUNT: usize = 8;
/// The spares take at most the available space over this, so they give way as the disk fills.
const AVAILABLE_SPACE_DIVISOR: u64 = 8;

struct Spare {
    path: PathBuf,
    size_bytes: u64,
    /// On the boot clock.
    expires_at: Duration,
}

/// Every method blocks.
pub(crate) struct SpareFiles {
    runtime: Runtime,
    directory: PathBuf,
    /// Oldest first.
    spares: Mutex<Vec<Spare>>,
}

impl SpareFiles {
    pub fn open(runtime: Runtime, directory: PathBuf) -> io::Result<Self> {
        create_empty_directory(&*runtime.disk, &directory)?;
        Ok(Self { runtime, directory, spares: Mutex::default() })
    }

    /// Takes over the file at `source`, which must have no other link and no reader.
    pub fn add_file(&self, source: &Path, size_bytes: u64) -> io::Result<()> {
        let path = self.directory.join(format!("{:032x}", self.runtime.random.generate_u128()));
        self.runtime.disk.rename_file(source, &path)?;
        let expires_at = self.runtime.clock.get_boot_time() + SPARE_LIFETIME;
        self.spares.lock().push(Spare { path, size_bytes, expires_at });
        Ok(())
    }

    /// Moves the spare that best fits `expected_bytes` to `destination`, and returns whether there was one. A much
    /// larger one is kept, because truncating it would free most of it.
    pub fn take_file(&self, expected_bytes: u64, destination: &Path) -> io::Result<bool> {
        let mut spares = self.spares.lock();
        let fitting =
            (0..spares.len()).filter(|index| spares[*index].size_bytes / 2 <= expected_bytes);
        let best = fitting.min_by_key(|index| spares[*index].size_bytes.abs_diff(expected_bytes));
        let Some(spare) = best.map(|index| spares.remove(index)) else { return Ok(false) };
        drop(spares);
        self.runtime.disk.rename_file(&spare.path, destination)?;
        Ok(true)
    }

    /// Creates the directory again if it was deleted.
    pub fn restore_directory(&self) -> io::Result<()> {
        if self.runtime.disk.restore_directory(&self.directory)? {
            self.spares.lock().clear();
        }
        Ok(())
    }

    pub fn is_empty(&self) -> bool {
        self.spares.lock().is_empty()
    }

    /// Deletes the spares that are too old, too many, or too large for the available space.
    pub fn remove_excess_files(&self) -> io::Result<()> {
        let max_bytes =
            self.runtime.disk.get_space(&self.directory)?.available_bytes / AVAILABLE_SPACE_DIVISOR;
        let now = self.runtime.clock.get_boot_time();
        loop {
            let mut spares = self.spares.lock();
            let is_excess = spares.len() > MAX_SPARE_COUNT
                || spares.iter().map(|spare| spare.size_bytes).sum::<u64>() > max_bytes
                || spares.first().is_some_and(|oldest| oldest.expires_at <= now);
            if !is_excess {
                return Ok(());
            }
            // The smallest costs least to free, unless the oldest has expired.
            let index = (0..spares.len())
                .min_by_key(|index| (spares[*index].expires_at > now, spares[*index].size_bytes));
            let spare = spares.remove(index.expect("an excess needs a spare"));
            drop(spares);
            self.runtime.disk.remove_file_if_present(&spare.path)?;
        }
    }
}

pub(crate) fn create_empty_directory(disk: &dyn Disk, directory: &Path) -> io::Result<()> {
    disk.ensure_directory(directory)?;
    let names = disk.list_directory(directory)?;
    names.iter().try_for_each(|name| disk.remove_file_if_present(&directory.join(name)))
}

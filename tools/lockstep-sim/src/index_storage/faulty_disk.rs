//! A simulated disk with more kinds of I/O errors.

use std::collections::BTreeSet;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use lockstep_runtime::{Disk, DiskFile, DiskSpace, OpenMode};
use lockstep_types::*;
use parking_lot::Mutex;

use crate::environment::{SeededRandom, SimulatedDisk};

/// Adds the faults of Linux that the simulated disk lacks: failed reads, and a failed fsync after
/// which the next one succeeds without writing anything.
#[derive(Clone, Default)]
pub struct FaultyDisk {
    pub disk: SimulatedDisk,
    pub faults: Arc<Mutex<Faults>>,
}

#[derive(Default)]
pub struct Faults {
    /// Decides which reads and fsyncs fail, with the probability of each.
    pub error_source: Option<(SeededRandom, f64)>,
    paths_with_dropped_pages: BTreeSet<PathBuf>,
}

impl Faults {
    fn inject_error(&self) -> io::Result<()> {
        match &self.error_source {
            Some((random, probability)) if random.sample_bool(*probability) => {
                Err(io::Error::from_raw_os_error(5))
            }
            _ => Ok(()),
        }
    }
}

struct FaultyFile {
    file: Arc<dyn DiskFile>,
    path: PathBuf,
    pub faults: Arc<Mutex<Faults>>,
}

impl DiskFile for FaultyFile {
    fn get_size(&self) -> io::Result<u64> {
        self.file.get_size()
    }

    fn set_size(&self, size_bytes: u64) -> io::Result<()> {
        self.file.set_size(size_bytes)
    }

    fn read_exact_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.faults.lock().inject_error()?;
        self.file.read_exact_at(offset, buffer)
    }

    fn write_all_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.file.write_all_at(offset, bytes)?;
        self.faults.lock().paths_with_dropped_pages.remove(&self.path);
        Ok(())
    }

    fn sync_data(&self) -> io::Result<()> {
        let mut faults = self.faults.lock();
        if faults.paths_with_dropped_pages.contains(&self.path) {
            return Ok(());
        }
        let result = faults.inject_error().and_then(|()| self.file.sync_data());
        faults.paths_with_dropped_pages.extend(result.is_err().then(|| self.path.clone()));
        result
    }

    fn write_back_range(&self, offset: u64, length: u64) -> io::Result<()> {
        self.file.write_back_range(offset, length)
    }

    fn map_bytes(&self) -> io::Result<SharedBytes> {
        self.file.map_bytes()
    }
}

impl Disk for FaultyDisk {
    fn open_file(&self, path: &Path, mode: OpenMode) -> io::Result<Arc<dyn DiskFile>> {
        let file = self.disk.open_file(path, mode)?;
        Ok(Arc::new(FaultyFile { file, path: path.to_owned(), faults: self.faults.clone() }))
    }

    fn create_directory(&self, path: &Path) -> io::Result<()> {
        self.disk.create_directory(path)
    }

    fn list_directory(&self, path: &Path) -> io::Result<Vec<String>> {
        self.disk.list_directory(path)
    }

    fn sync_directory(&self, path: &Path) -> io::Result<()> {
        self.disk.sync_directory(path)
    }

    fn rename_file(&self, source: &Path, destination: &Path) -> io::Result<()> {
        self.disk.rename_file(source, destination)?;
        self.faults.lock().paths_with_dropped_pages.remove(destination);
        Ok(())
    }

    fn link_file(&self, source: &Path, destination: &Path) -> io::Result<()> {
        self.disk.link_file(source, destination)
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        self.disk.remove_file(path)
    }

    fn get_space(&self, path: &Path) -> io::Result<DiskSpace> {
        self.disk.get_space(path)
    }

    fn read_from_device(&self, path: &Path, on_read: &mut dyn FnMut(&[u8])) -> io::Result<()> {
        let image = self.disk.lock_image();
        let content = image.get_durable_content(&path.to_string_lossy());
        content.map(on_read).ok_or(io::ErrorKind::Unsupported.into())
    }
}

impl FaultyDisk {
    pub fn set_error_source(&self, random: Option<SeededRandom>) {
        self.faults.lock().error_source = random.clone().map(|random| (random, 0.05));
        self.disk.set_error_source(random);
    }

    /// Returns the disk of the next process.
    pub fn end_process(&self, power_loss: Option<&SeededRandom>) -> Self {
        let disk = self.disk.detach_process();
        power_loss.inspect(|random| disk.lock_image().lose_power(random));
        Self { disk, ..Self::default() }
    }
}

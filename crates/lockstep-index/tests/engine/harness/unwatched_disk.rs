//! The system's disk without write events, so that a test's write stands for a fault of the device.

use std::io;
use std::path::Path;
use std::sync::Arc;

use lockstep_runtime::system::SystemDisk;
use lockstep_runtime::{Disk, DiskFile, DiskSpace, OpenMode};

pub struct UnwatchedDisk;

impl Disk for UnwatchedDisk {
    fn open_file(&self, path: &Path, mode: OpenMode) -> io::Result<Arc<dyn DiskFile>> {
        SystemDisk.open_file(path, mode)
    }

    fn create_directory(&self, path: &Path) -> io::Result<()> {
        SystemDisk.create_directory(path)
    }

    fn list_directory(&self, path: &Path) -> io::Result<Vec<String>> {
        SystemDisk.list_directory(path)
    }

    fn sync_directory(&self, path: &Path) -> io::Result<()> {
        SystemDisk.sync_directory(path)
    }

    fn rename_file(&self, source: &Path, destination: &Path) -> io::Result<()> {
        SystemDisk.rename_file(source, destination)
    }

    fn link_file(&self, source: &Path, destination: &Path) -> io::Result<()> {
        SystemDisk.link_file(source, destination)
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        SystemDisk.remove_file(path)
    }

    fn get_space(&self, path: &Path) -> io::Result<DiskSpace> {
        SystemDisk.get_space(path)
    }
}

//! The operating system's file system.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use lockstep_types::SharedBytes;

use super::file_map::FileMap;
use super::guarded_map::GuardedMap;
use crate::disk::get_parent_directory;
use crate::{Disk, DiskFile, DiskSpace, InodeCounts, MutableBytes, OpenMode, PageErrorFlag};

pub struct SystemDisk;

impl Disk for SystemDisk {
    fn open_file(&self, path: &Path, mode: OpenMode) -> io::Result<Arc<dyn DiskFile>> {
        let file = File::options()
            .read(true)
            .write(mode != OpenMode::Read)
            .create(mode == OpenMode::OpenOrCreate)
            .create_new(mode == OpenMode::CreateNew)
            .open(path)?;
        Ok(Arc::new(SystemFile(file)))
    }

    fn create_directory(&self, path: &Path) -> io::Result<()> {
        let parent = get_parent_directory(path);
        if !parent.try_exists()? {
            self.create_directory(parent)?;
        }
        fs::create_dir_all(path)?;
        self.sync_directory(parent)
    }

    fn list_directory(&self, path: &Path) -> io::Result<Vec<String>> {
        let mut names = fs::read_dir(path)?
            .map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()))
            .collect::<io::Result<Vec<_>>>()?;
        names.sort_unstable();
        Ok(names)
    }

    fn sync_directory(&self, path: &Path) -> io::Result<()> {
        File::open(path)?.sync_all()
    }

    fn rename_file(&self, source: &Path, destination: &Path) -> io::Result<()> {
        fs::rename(source, destination)
    }

    fn link_file(&self, source: &Path, destination: &Path) -> io::Result<()> {
        fs::hard_link(source, destination)
    }

    fn has_other_link(&self, path: &Path) -> io::Result<bool> {
        Ok(rustix::fs::stat(path)?.st_nlink > 1)
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        fs::remove_file(path)
    }

    fn get_space(&self, path: &Path) -> io::Result<DiskSpace> {
        let statistics = rustix::fs::statvfs(path)?;
        Ok(DiskSpace {
            total_bytes: statistics.f_blocks * statistics.f_frsize,
            available_bytes: statistics.f_bavail * statistics.f_frsize,
            inodes: (statistics.f_files > 0).then_some(InodeCounts {
                total_count: statistics.f_files,
                available_count: statistics.f_favail,
            }),
        })
    }

    #[cfg(target_os = "linux")]
    fn watch_writes(&self, directory: &Path) -> io::Result<Option<Box<dyn crate::WriteWatcher>>> {
        super::write_watcher::create_watcher(directory).map(Some)
    }

    #[cfg(target_os = "linux")]
    fn read_from_device(&self, path: &Path, on_read: &mut dyn FnMut(&[u8])) -> io::Result<()> {
        use std::os::unix::fs::OpenOptionsExt;

        /// A multiple of every sector size, as the offset and the address of a direct read must be.
        const BLOCK_BYTES: usize = 256 << 10;
        let convert_error = |error: io::Error| match error.kind() {
            io::ErrorKind::InvalidInput => io::ErrorKind::Unsupported.into(),
            _ => error,
        };
        let file = File::options().read(true).custom_flags(libc::O_DIRECT).open(path);
        let (file, mut buffer) = (file.map_err(convert_error)?, vec![0; 2 * BLOCK_BYTES]);
        let padding = buffer.as_ptr().align_offset(BLOCK_BYTES);
        let block = &mut buffer[padding..][..BLOCK_BYTES];
        for offset in (0..file.metadata()?.len()).step_by(BLOCK_BYTES) {
            let length = file.read_at(block, offset).map_err(convert_error)?;
            on_read(&block[..length]);
        }
        Ok(())
    }
}

struct SystemFile(File);

impl DiskFile for SystemFile {
    fn get_size(&self) -> io::Result<u64> {
        Ok(self.0.metadata()?.len())
    }

    fn set_size(&self, size_bytes: u64) -> io::Result<()> {
        self.0.set_len(size_bytes)
    }

    fn read_exact_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.0.read_exact_at(buffer, offset)
    }

    #[cfg(target_os = "linux")]
    fn read_uncached_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        const RWF_DONTCACHE: u32 = 0x80;
        let flags = rustix::io::ReadWriteFlags::from_bits_retain(RWF_DONTCACHE);
        let result =
            rustix::io::preadv2(&self.0, &mut [io::IoSliceMut::new(buffer)], offset, flags);
        // Linux before 6.14 and some file systems reject the flag. A real error occurs again.
        let length = result.unwrap_or(0);
        self.read_exact_at(offset + length as u64, &mut buffer[length..])
    }

    fn write_all_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.0.write_all_at(bytes, offset)
    }

    fn sync_data(&self) -> io::Result<()> {
        self.0.sync_data()
    }

    #[cfg(target_os = "linux")]
    fn is_hole(&self, offset: u64, length: u64) -> bool {
        match rustix::fs::seek(&self.0, rustix::fs::SeekFrom::Data(offset)) {
            Ok(data_offset) => data_offset >= offset + length,
            Err(error) => error == rustix::io::Errno::NXIO,
        }
    }

    #[cfg(target_os = "linux")]
    fn write_back_range(&self, offset: u64, length: u64) -> io::Result<()> {
        use std::os::fd::AsRawFd;

        let flags = libc::SYNC_FILE_RANGE_WRITE | libc::SYNC_FILE_RANGE_WAIT_AFTER;
        // SAFETY: the call takes no pointer, and `self.0` keeps the descriptor open.
        let status =
            unsafe { libc::sync_file_range(self.0.as_raw_fd(), offset as _, length as _, flags) };
        match (status != 0).then(io::Error::last_os_error) {
            Some(error) if error.kind() != io::ErrorKind::Unsupported => Err(error),
            _ => Ok(()),
        }
    }

    #[cfg(not(target_os = "linux"))]
    fn write_back_range(&self, _offset: u64, _length: u64) -> io::Result<()> {
        Ok(())
    }

    fn map_bytes(&self) -> io::Result<SharedBytes> {
        // SAFETY: the trait forbids callers to modify a mapped file, and the lock on the data
        // directory excludes other nodes.
        Ok(Arc::new(unsafe { FileMap::new(memmap2::Mmap::map(&self.0)?) }))
    }

    fn map_bytes_for_random_access(&self, flag: Arc<PageErrorFlag>) -> io::Result<SharedBytes> {
        // SAFETY: as in `map_bytes`.
        let map = unsafe { memmap2::Mmap::map(&self.0)? };
        map.advise(memmap2::Advice::Random)?;
        // SAFETY: `Mmap::map` maps the whole file as shared.
        let map = unsafe { FileMap::new(map) };
        Ok(Arc::new(GuardedMap::new(map, flag)))
    }

    /// `read` caches a file in units of at most the device's readahead, by default 128 KiB.
    #[cfg(target_os = "linux")]
    fn load_huge_pages(&self) {
        // SAFETY: the bytes of the map are never accessed.
        let _ = unsafe { memmap2::Mmap::map(&self.0) }.and_then(|map| {
            map.advise(memmap2::Advice::HugePage)?;
            map.advise(memmap2::Advice::PopulateRead)
        });
    }

    #[cfg(target_os = "linux")]
    fn map_as_scratch(&self, byte_count: usize) -> io::Result<MutableBytes> {
        // A write to a hole would raise SIGBUS on a full disk.
        rustix::fs::fallocate(&self.0, rustix::fs::FallocateFlags::empty(), 0, byte_count as u64)?;
        // SAFETY: the caller has the only handle of the file.
        Ok(Box::new(unsafe { FileMap::new(memmap2::MmapMut::map_mut(&self.0)?) }))
    }
}

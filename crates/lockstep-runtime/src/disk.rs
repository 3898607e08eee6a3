//! The file system interface and its durability contract.
//!
//! After a power loss, a file keeps the content that it had at its last [`DiskFile::sync_data`];
//! each later write may be kept, lost or torn. A directory keeps the entries that it had at its
//! last [`Disk::sync_directory`]; each later creation, link, rename or removal may be undone.
//! After a mere process crash, unsynced state is still readable but remains unsynced.
//!
//! A failed `sync_data` may drop the unsynced writes for good: they stay readable, and the next
//! `sync_data` succeeds without them, in this process or a later one. Discard such a file, write its
//! content again, or call [`DiskFile::rewrite_and_sync`].
//!
//! Every method blocks: call it inside [`Runtime::run_blocking`](crate::Runtime::run_blocking).

use std::io;
use std::path::Path;
use std::sync::Arc;

use lockstep_types::SharedBytes;

use crate::PageErrorFlag;

/// The unit in which a file is cached, and in which a bad sector makes it unreadable.
pub const PAGE_BYTES: usize = 4 << 10;
const REWRITE_BLOCK_BYTES: usize = 1 << 20;

/// Whether `error` may end by itself, like a full disk or a failing device, and unlike a wrong path
/// or permission.
pub fn is_transient_error(error: &io::Error) -> bool {
    use io::ErrorKind::*;
    !matches!(
        error.kind(),
        NotFound
            | PermissionDenied
            | AlreadyExists
            | NotADirectory
            | IsADirectory
            | InvalidFilename
            | ReadOnlyFilesystem
            | InvalidInput
            | InvalidData
            | Unsupported
    )
}

/// How [`Disk::open_file`] treats an existing or a missing file. No mode truncates.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OpenMode {
    /// Read-only. Fails with `NotFound` if the file is missing.
    Read,
    /// Read and write. Creates the file if it is missing.
    OpenOrCreate,
    /// Read and write. Fails with `AlreadyExists` if the file exists.
    CreateNew,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DiskSpace {
    pub total_bytes: u64,
    pub available_bytes: u64,
    /// `None` if the file system has no fixed number of inodes.
    pub inodes: Option<InodeCounts>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct InodeCounts {
    pub total_count: u64,
    pub available_count: u64,
}

pub type MutableBytes = Box<dyn std::ops::DerefMut<Target = [u8]> + Send + Sync>;

/// An open file. It stays usable after a rename or a removal.
pub trait DiskFile: Send + Sync + 'static {
    fn get_size(&self) -> io::Result<u64>;

    /// Truncates the file or extends it with zeros.
    fn set_size(&self, size_bytes: u64) -> io::Result<()>;

    fn read_exact_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()>;

    /// Like `read_exact_at`, but adds no pages to the page cache where the system supports that.
    fn read_uncached_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.read_exact_at(offset, buffer)
    }

    /// Fails with `StorageFull` on a full disk, possibly after a partial write.
    fn write_all_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;

    /// Makes the content and the size durable, but not the directory entry.
    fn sync_data(&self) -> io::Result<()>;

    /// Makes the readable content durable, even if an earlier `sync_data` has failed, by writing it
    /// again in place. Holes stay unallocated. No other write to the file may overlap this call.
    fn rewrite_and_sync(&self) -> io::Result<()> {
        let size_bytes = self.get_size()?;
        let mut buffer = vec![0; size_bytes.min(REWRITE_BLOCK_BYTES as u64) as usize];
        for offset in (0..size_bytes).step_by(REWRITE_BLOCK_BYTES) {
            let length = (size_bytes - offset).min(REWRITE_BLOCK_BYTES as u64) as usize;
            let block = &mut buffer[..length];
            let is_block_read = self.read_exact_at(offset, block).is_ok();
            let mut run_start = 0;
            for start in (0..length).step_by(PAGE_BYTES) {
                let end = length.min(start + PAGE_BYTES);
                let (page_offset, page) = (offset + start as u64, &mut block[start..end]);
                // An unreadable page is not in the page cache, so it holds no unwritten content.
                let is_read = is_block_read || self.read_exact_at(page_offset, page).is_ok();
                // XFS turns a page that it failed to write into a hole, and keeps it readable.
                if !is_read
                    || (page.iter().all(|byte| *byte == 0)
                        && self.is_hole(page_offset, page.len() as u64))
                {
                    self.write_all_at(offset + run_start as u64, &block[run_start..start])?;
                    run_start = end;
                }
            }
            self.write_all_at(offset + run_start as u64, &block[run_start..])?;
        }
        self.sync_data()
    }

    /// Whether the range is known to have no blocks on the device.
    fn is_hole(&self, _offset: u64, _length: u64) -> bool {
        false
    }

    /// Writes a range to the device and waits for it, so that dirty pages do not accumulate and
    /// stall the fsyncs of other files. Guarantees no durability.
    fn write_back_range(&self, offset: u64, length: u64) -> io::Result<()>;

    /// Maps the whole file. The caller must not modify or truncate it while the map is alive.
    fn map_bytes(&self) -> io::Result<SharedBytes>;

    /// Like `map_bytes`, but a page fault reads no neighboring pages. An unreadable page sets the
    /// flag and then reads as zeros, so the caller must check the flag before it uses a result.
    fn map_bytes_for_random_access(&self, _flag: Arc<PageErrorFlag>) -> io::Result<SharedBytes> {
        self.map_bytes()
    }

    /// Reads what the page cache lacks of the file in units that can be mapped as huge pages. It
    /// is only advice, so errors are left to later reads.
    fn load_huge_pages(&self) {}

    /// Allocates `byte_count` zeros in an empty file, and maps them for writing. What the file
    /// contains afterward is undefined.
    fn map_as_scratch(&self, byte_count: usize) -> io::Result<MutableBytes> {
        Ok(Box::new(vec![0; byte_count]))
    }
}

/// Reports the writes of any process to the files of one directory. A file that gets a new name is
/// covered from the next `take_file_names` on, and its hard links elsewhere from `watch_file` on.
pub trait WriteWatcher: Send + Sync + 'static {
    /// Whether a write has completed since the last `take_file_names`.
    fn has_events(&self) -> bool;

    /// The names of the files that were written since the last call, or `None` if some are unknown.
    fn take_file_names(&self) -> Option<Vec<String>>;

    /// Reports the writes to the file at `path` under that name, through whichever link they are made.
    fn watch_file(&self, path: &Path);

    /// Ends `watch_file` for the file that was at `path`.
    fn unwatch_file(&self, path: &Path);

    /// Watches the directory that is at `directory` now, which may have replaced the original one.
    fn renew_watch(&self, directory: &Path) -> io::Result<()>;
}

/// The file system of one node.
pub trait Disk: Send + Sync + 'static {
    fn open_file(&self, path: &Path, mode: OpenMode) -> io::Result<Arc<dyn DiskFile>>;

    /// Durably creates a directory and its missing ancestors.
    fn create_directory(&self, path: &Path) -> io::Result<()>;

    /// Returns the sorted names of the files and subdirectories of `path`.
    fn list_directory(&self, path: &Path) -> io::Result<Vec<String>>;

    /// Makes the entries of the directory `path` durable.
    fn sync_directory(&self, path: &Path) -> io::Result<()>;

    /// Atomically renames a file, replacing `destination` if it exists.
    fn rename_file(&self, source: &Path, destination: &Path) -> io::Result<()>;

    /// Creates a hard link. Fails with `AlreadyExists` if `destination` exists.
    fn link_file(&self, source: &Path, destination: &Path) -> io::Result<()>;

    /// Whether the file at `path` has another hard link.
    fn has_other_link(&self, _path: &Path) -> io::Result<bool> {
        Ok(false)
    }

    fn remove_file(&self, path: &Path) -> io::Result<()>;

    /// Returns the capacity of the file system that holds `path`.
    fn get_space(&self, path: &Path) -> io::Result<DiskSpace>;

    /// Returns `None` if this file system reports no writes.
    fn watch_writes(&self, _directory: &Path) -> io::Result<Option<Box<dyn WriteWatcher>>> {
        Ok(None)
    }

    /// Passes a file's content to `on_read` as the device has it, whatever the page cache holds.
    /// Fails with `Unsupported` if this file system cannot do that.
    fn read_from_device(&self, _path: &Path, _on_read: &mut dyn FnMut(&[u8])) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    /// Creates the directory `path` if it is missing, and returns whether it was.
    fn restore_directory(&self, path: &Path) -> io::Result<bool> {
        match self.get_space(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                self.create_directory(path).map(|()| true)
            }
            result => result.map(|_| false),
        }
    }

    /// Like `create_directory`, but also succeeds if `path` exists and cannot be synced. The caller
    /// must sync its parent before it relies on the entry.
    fn ensure_directory(&self, path: &Path) -> io::Result<()> {
        self.create_directory(path)
            .or_else(|error| self.list_directory(path).map(drop).or(Err(error)))
    }

    fn remove_file_if_present(&self, path: &Path) -> io::Result<()> {
        match self.remove_file(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => result,
        }
    }

    fn read_file(&self, path: &Path) -> io::Result<Vec<u8>> {
        let file = self.open_file(path, OpenMode::Read)?;
        let mut content = vec![0; file.get_size()? as usize];
        file.read_exact_at(0, &mut content)?;
        Ok(content)
    }

    /// Durably replaces `path` through the temporary file `<path>.tmp`. A crash leaves either the
    /// old content or the new content. Calls for one `path` must not overlap.
    fn write_file_atomically(&self, path: &Path, content: &[u8]) -> io::Result<()> {
        let temporary_path = path.with_added_extension("tmp");
        self.remove_file_if_present(&temporary_path)?;
        let file = self.open_file(&temporary_path, OpenMode::CreateNew)?;
        file.write_all_at(0, content)?;
        file.sync_data()?;
        self.rename_file(&temporary_path, path)?;
        self.sync_directory(get_parent_directory(path))
    }
}

pub(crate) fn get_parent_directory(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

//! The directory of index files: creation, verification, durability and deletion.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use lockstep_types::{Digest, FORMAT_VERSION, IndexFile};
use parking_lot::Mutex;
use tempfile::NamedTempFile;

use super::create_corruption_error;
use crate::Blob;

const FILE_EXTENSION: &str = "index";
const TEMPORARY_SUFFIX: &str = ".tmp";
const READ_BUFFER_BYTES: usize = 256 << 10;

/// Files are written in aligned blocks of one huge page, so that the kernel can cache and map them
/// as huge pages. Searches then take fewer TLB misses.
const WRITE_BLOCK_BYTES: usize = 2 << 20;

/// A complete, verified and memory-mapped file. It is not deleted while this value is shared.
pub(crate) struct StoredFile {
    pub id: IndexFile,
    pub bytes: Blob,
    is_synced: AtomicBool,
    is_corrupt: AtomicBool,
}

pub(crate) struct FileStore {
    pub directory: PathBuf,
    /// Every complete file. `None` marks one from an earlier process that is not yet verified.
    files: Mutex<BTreeMap<Digest, Option<Arc<StoredFile>>>>,
    /// The hash state of each download, so that its last append does not read the whole file.
    pub(super) download_hashers: Mutex<BTreeMap<Digest, blake3::Hasher>>,
}

impl FileStore {
    pub fn open(directory: &Path) -> io::Result<Self> {
        fs::create_dir_all(directory)?;
        File::open(directory.join(".."))?.sync_all()?;
        let mut files = BTreeMap::new();
        for entry in fs::read_dir(directory)? {
            let path = entry?.path();
            if let Some(hash) = parse_file_name(&path, FILE_EXTENSION) {
                files.insert(hash, None);
            } else if path.to_string_lossy().ends_with(TEMPORARY_SUFFIX) {
                fs::remove_file(path)?;
            }
        }
        Ok(Self {
            directory: directory.to_owned(),
            files: Mutex::new(files),
            download_hashers: Mutex::default(),
        })
    }

    pub fn get_path(&self, hash: Digest) -> PathBuf {
        self.directory.join(format!("{hash}.{FILE_EXTENSION}"))
    }

    pub fn sync_directory(&self) -> io::Result<()> {
        File::open(&self.directory)?.sync_all()
    }

    /// Creates a file that is deleted when it is dropped, or else at the next start.
    pub fn create_temporary_file(&self) -> io::Result<NamedTempFile> {
        NamedTempFile::with_suffix_in(TEMPORARY_SUFFIX, &self.directory)
    }

    pub(super) fn create_writer(&self) -> io::Result<FileWriter<'_>> {
        let (file, block) = (self.create_temporary_file()?, Vec::with_capacity(WRITE_BLOCK_BYTES));
        Ok(FileWriter { store: self, file, block, hasher: blake3::Hasher::new() })
    }

    /// Maps the file `id`, first moving it from `source_path` unless the store already has it.
    pub(super) fn register_file(
        &self,
        id: IndexFile,
        source_path: &Path,
    ) -> io::Result<Arc<StoredFile>> {
        // SAFETY: the engine never modifies or truncates a complete file, and the data directory
        // is locked against other nodes.
        let map = unsafe { memmap2::Mmap::map(&File::open(source_path)?) }?;
        populate_page_tables(&map);
        let mut files = self.files.lock();
        if let Some(Some(file)) = files.get(&id.hash) {
            return Ok(file.clone());
        }
        fs::rename(source_path, self.get_path(id.hash))?;
        let file = Arc::new(StoredFile {
            id,
            bytes: Blob::from_owner(map),
            is_synced: AtomicBool::new(false),
            is_corrupt: AtomicBool::new(false),
        });
        files.insert(id.hash, Some(file.clone()));
        Ok(file)
    }

    /// Verifies and maps a file.
    pub fn open_file(&self, id: IndexFile) -> io::Result<Arc<StoredFile>> {
        self.verify_file(id, |_| {})?;
        self.register_file(id, &self.get_path(id.hash))
    }

    /// Compares a file with its hash, and calls `on_read` with the size of each read. A missing or
    /// different file is a corruption error, and is removed from the store.
    pub fn verify_file(&self, id: IndexFile, on_read: impl FnMut(usize)) -> io::Result<()> {
        let problem = match hash_file(&self.get_path(id.hash), on_read) {
            Ok(actual) if finish_file_id(&actual) == id => return Ok(()),
            Ok(_) => "does not match its checksum",
            Err(error) if error.kind() == io::ErrorKind::NotFound => "is missing",
            Err(error) if error.raw_os_error() == Some(libc::EIO) => "cannot be read",
            Err(error) => return Err(error),
        };
        Err(self.discard_corrupt_file(id.hash, problem))
    }

    fn discard_corrupt_file(&self, hash: Digest, problem: &str) -> io::Error {
        let mut files = self.files.lock();
        if let Some(Some(file)) = files.remove(&hash) {
            file.is_corrupt.store(true, Ordering::Relaxed);
        }
        remove_file_if_present(&self.get_path(hash))
            .err()
            .unwrap_or_else(|| create_corruption_error(format!("file {hash} {problem}")))
    }

    /// Makes the content of `file` durable. Its directory entry needs `sync_directory`.
    pub fn sync_file(&self, file: &StoredFile) -> io::Result<()> {
        let hash = file.id.hash;
        if file.is_corrupt.load(Ordering::Relaxed) {
            return Err(create_corruption_error(format!("file {hash} failed verification")));
        }
        if !file.is_synced.load(Ordering::Acquire) {
            let handle = File::open(self.get_path(hash))?;
            // A second fsync would report success for the pages that the first one dropped.
            write_back_range(&handle, 0..file.id.size_bytes)
                .and_then(|()| handle.sync_all())
                .map_err(|error| {
                    self.discard_corrupt_file(hash, &format!("failed to sync: {error}"))
                })?;
            file.is_synced.store(true, Ordering::Release);
        }
        Ok(())
    }

    /// Removes the files that are neither shared nor in `retained`. The caller frees their space
    /// by dropping the result, which can take long and needs no lock.
    pub fn detach_unused_files(&self, retained: &BTreeSet<Digest>) -> Vec<impl Sized + use<>> {
        let mut files = self.files.lock();
        let unused = files.extract_if(.., |hash, file| {
            !retained.contains(hash)
                && file.as_ref().is_none_or(|file| Arc::strong_count(file) == 1)
        });
        let unlink = |(hash, file)| {
            if let Err(error) = remove_file_if_present(&self.get_path(hash)) {
                tracing::warn!(%hash, %error, "cannot delete an unused index file");
            }
            file
        };
        unused.map(unlink).collect()
    }

    pub fn get_available_bytes(&self) -> io::Result<u64> {
        let statistics = rustix::fs::statvfs(&self.directory)?;
        Ok(statistics.f_bavail * statistics.f_frsize)
    }

    /// Atomically replaces the file `name`, or deletes it if `content` is `None`. The change is
    /// durable after `sync_directory`.
    pub fn replace_named_file(&self, name: &str, content: Option<&[u8]>) -> io::Result<()> {
        let path = self.directory.join(name);
        match content {
            Some(content) => {
                let mut file = self.create_temporary_file()?;
                file.write_all(content)?;
                file.as_file().sync_all()?;
                file.persist(path)?;
            }
            None => remove_file_if_present(&path)?,
        }
        Ok(())
    }
}

/// Writes a new file, which ends with `FORMAT_VERSION`.
pub(super) struct FileWriter<'a> {
    store: &'a FileStore,
    file: NamedTempFile,
    block: Vec<u8>,
    hasher: blake3::Hasher,
}

impl FileWriter<'_> {
    pub fn append_bytes(&mut self, mut bytes: &[u8]) -> io::Result<()> {
        while let Some(head) = bytes.split_off(..WRITE_BLOCK_BYTES - self.block.len()) {
            self.block.extend_from_slice(head);
            self.write_block()?;
        }
        self.block.extend_from_slice(bytes);
        Ok(())
    }

    fn write_block(&mut self) -> io::Result<()> {
        self.hasher.update(&self.block);
        self.file.write_all(&self.block)?;
        self.block.clear();
        Ok(())
    }

    /// Completes the file without fsync.
    pub fn finish(mut self) -> io::Result<Arc<StoredFile>> {
        self.append_bytes(&FORMAT_VERSION.to_le_bytes())?;
        self.write_block()?;
        self.store.register_file(finish_file_id(&self.hasher), self.file.path())
    }
}

pub(super) fn finish_file_id(hasher: &blake3::Hasher) -> IndexFile {
    IndexFile { hash: Digest(hasher.finalize().into()), size_bytes: hasher.count() }
}

pub(super) fn hash_file(path: &Path, on_read: impl FnMut(usize)) -> io::Result<blake3::Hasher> {
    hash_content(&File::open(path)?, on_read)
}

/// Hashes `file` from its current position.
pub(super) fn hash_content(
    mut file: &File,
    mut on_read: impl FnMut(usize),
) -> io::Result<blake3::Hasher> {
    let mut hasher = blake3::Hasher::new();
    let mut buffer = vec![0; READ_BUFFER_BYTES];
    loop {
        let length = file.read(&mut buffer)?;
        if length == 0 {
            return Ok(hasher);
        }
        hasher.update(&buffer[..length]);
        on_read(length);
    }
}

pub(super) fn parse_file_name(path: &Path, extension: &str) -> Option<Digest> {
    let hash = blake3::Hash::from_hex(path.file_stem()?.as_encoded_bytes()).ok()?;
    (path.extension()? == extension).then(|| Digest(hash.into()))
}

pub(super) fn remove_file_if_present(path: &Path) -> io::Result<()> {
    match fs::remove_file(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result,
    }
}

/// Takes the page faults of a new map, so that searches do not. Short steps keep other threads
/// from waiting for the address space lock.
pub(super) fn populate_page_tables(map: &memmap2::Mmap) {
    const FAULT_AROUND_BYTES: usize = 64 << 10;
    // The advice is optional: a kernel without transparent huge pages rejects it.
    #[cfg(target_os = "linux")]
    let _ = map.advise(memmap2::Advice::HugePage);
    for byte in map.iter().step_by(FAULT_AROUND_BYTES) {
        std::hint::black_box(*byte);
    }
}

/// Writes dirty pages in short steps. One fsync of a large file would fill the device queue, and
/// the fsyncs of the Raft log would wait behind it.
#[cfg(target_os = "linux")]
pub(super) fn write_back_range(file: &File, range: std::ops::Range<u64>) -> io::Result<()> {
    use std::os::fd::AsRawFd;

    let flags = libc::SYNC_FILE_RANGE_WRITE | libc::SYNC_FILE_RANGE_WAIT_AFTER;
    for offset in range.step_by(WRITE_BLOCK_BYTES) {
        // SAFETY: the descriptor is open, and the call accesses no memory of this process.
        if unsafe {
            libc::sync_file_range(file.as_raw_fd(), offset as _, WRITE_BLOCK_BYTES as _, flags)
        } != 0
        {
            let error = io::Error::last_os_error();
            return if error.kind() == io::ErrorKind::Unsupported { Ok(()) } else { Err(error) };
        }
    }
    Ok(())
}

#[cfg(not(target_os = "linux"))]
pub(super) fn write_back_range(_file: &File, _range: std::ops::Range<u64>) -> io::Result<()> {
    Ok(())
}

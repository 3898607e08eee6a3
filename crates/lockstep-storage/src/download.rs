//! Both ends of a file transfer. Partial files survive restarts.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::path::PathBuf;

use lockstep_runtime::OpenMode;
use lockstep_types::{Digest, IndexFile};
use parking_lot::Mutex;

use crate::content::{ReadMode, finish_file_id, hash_content, write_back_in_steps};
use crate::names::parse_file_name;
use crate::{FileStore, create_corruption_error, is_corruption};

const DOWNLOAD_EXTENSION: &str = "download";

/// A download reaches the disk in steps of this size, and not all at once when it completes.
const WRITE_BACK_BYTES: u64 = 4 << 20;

pub struct Downloads {
    store: FileStore,
    /// The hash state of each download, so that its last append does not read the whole file.
    hashers: Mutex<BTreeMap<Digest, blake3::Hasher>>,
}

impl Downloads {
    pub fn new(store: FileStore) -> Self {
        Self { store, hashers: Mutex::default() }
    }

    fn get_path(&self, id: IndexFile) -> PathBuf {
        self.store.get_path(id.hash).with_extension(DOWNLOAD_EXTENSION)
    }

    /// Reads up to `length` bytes of a complete file.
    pub fn read_range(&self, id: IndexFile, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        // The reference keeps the file from being reused during the read.
        let _file = self.store.find_intact_file(id);
        let file = self.store.disk().open_file(&self.store.get_path(id.hash), OpenMode::Read)?;
        let mut bytes = vec![0; id.size_bytes.saturating_sub(offset).min(length as u64) as usize];
        file.read_exact_at(offset, &mut bytes)?;
        Ok(bytes)
    }

    pub fn delete_downloads_except(&self, retained: &[IndexFile]) -> io::Result<()> {
        let (disk, directory) = (self.store.disk(), self.store.directory());
        for name in disk.list_directory(directory)? {
            if let Some(hash) = parse_file_name(&name, DOWNLOAD_EXTENSION)
                && retained.iter().all(|id| id.hash != hash)
            {
                self.hashers.lock().remove(&hash);
                disk.remove_file_if_present(&directory.join(name))?;
            }
        }
        Ok(())
    }

    /// Returns the offset at which the download of `id` continues, or `None` if the store has the
    /// file intact. A damaged or unreadable file stays until its download is complete.
    pub fn resume_download(&self, id: IndexFile) -> io::Result<Option<u64>> {
        match self.store.open_file(id) {
            Ok(_) => return Ok(None),
            Err(error) if is_corruption(&error) => {}
            Err(error) => {
                tracing::warn!(hash = %id.hash, %error, "cannot read an index file; downloading it");
                self.store.allow_replacement(id);
            }
        }
        let (disk, path) = (self.store.disk(), self.get_path(id));
        let stored_bytes = match disk.open_file(&path, OpenMode::Read) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Some(0)),
            file => file?.get_size()?,
        };
        // After a crash between the last append and its verification, the last byte is repeated.
        let offset = stored_bytes.min(id.size_bytes.saturating_sub(1));
        disk.open_file(&path, OpenMode::OpenOrCreate)?.set_size(offset)?;
        Ok(Some(offset))
    }

    pub fn append_bytes(&self, id: IndexFile, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let (disk, path) = (self.store.disk(), self.get_path(id));
        let file = disk.open_file(&path, OpenMode::OpenOrCreate)?;
        let (stored_bytes, end) = (file.get_size()?, offset + bytes.len() as u64);
        if offset != stored_bytes || end > id.size_bytes {
            let message =
                format!("cannot append {offset}..{end} to {stored_bytes} bytes of {id:?}");
            return Err(io::Error::new(ErrorKind::InvalidInput, message));
        }
        self.store.ensure_space(bytes.len() as u64)?;
        let hasher = self.hashers.lock().remove(&id.hash).filter(|hasher| hasher.count() == offset);
        // An earlier process may have ended after a failed writeback of the stored bytes.
        let rewrite_bytes = |offset, bytes: &[u8]| file.write_all_at(offset, bytes);
        let mut hasher =
            hasher.map_or_else(|| hash_content(&*file, ReadMode::Cached, rewrite_bytes), Ok)?;
        hasher.update(bytes);
        let completed_steps = offset - offset % WRITE_BACK_BYTES..end - end % WRITE_BACK_BYTES;
        if let Err(error) = file.write_all_at(offset, bytes) {
            file.set_size(offset)?;
            return Err(error);
        }
        let is_complete = end == id.size_bytes;
        let result = if !is_complete {
            write_back_in_steps(&*file, completed_steps)
        } else if finish_file_id(&hasher) == id {
            let sync_result = file.sync_data();
            // Closing a writable handle under the file's final name would count as a modification.
            drop(file);
            sync_result.and_then(|()| self.store.register_file(id, &path).map(drop))
        } else {
            Err(create_corruption_error(format!(
                "download {} does not match its checksum",
                id.hash
            )))
        };
        // After a failed writeback, any earlier page may be lost.
        if is_complete || result.is_err() {
            disk.remove_file_if_present(&path)?;
        } else {
            self.hashers.lock().insert(id.hash, hasher);
        }
        result
    }
}

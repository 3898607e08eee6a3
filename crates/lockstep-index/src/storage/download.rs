//! Partial files of a snapshot transfer. They survive restarts.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use lockstep_types::IndexFile;

use super::files::{
    finish_file_id, hash_file, parse_file_name, remove_file_if_present, write_back_range,
};
use super::{FileStore, create_corruption_error};

const DOWNLOAD_EXTENSION: &str = "download";

/// A download reaches the disk in steps of this size, and not all at once when it completes.
const WRITE_BACK_BYTES: u64 = 4 << 20;

impl FileStore {
    fn get_download_path(&self, id: IndexFile) -> PathBuf {
        self.get_path(id.hash).with_extension(DOWNLOAD_EXTENSION)
    }

    /// Reads up to `length` bytes of a complete file.
    pub fn read_range(&self, id: IndexFile, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        let file = File::open(self.get_path(id.hash))?;
        let mut bytes = vec![0; id.size_bytes.saturating_sub(offset).min(length as u64) as usize];
        file.read_exact_at(&mut bytes, offset)?;
        Ok(bytes)
    }

    pub fn delete_downloads_except(&self, retained: &[IndexFile]) -> io::Result<()> {
        for entry in fs::read_dir(&self.directory)? {
            let path = entry?.path();
            if let Some(hash) = parse_file_name(&path, DOWNLOAD_EXTENSION)
                && retained.iter().all(|id| id.hash != hash)
            {
                self.download_hashers.lock().remove(&hash);
                remove_file_if_present(&path)?;
            }
        }
        Ok(())
    }

    /// Returns the offset at which the download of `id` continues.
    pub fn resume_download(&self, id: IndexFile) -> io::Result<u64> {
        let file = match File::options().write(true).open(self.get_download_path(id)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(0),
            result => result?,
        };
        // After a crash between the last append and its verification, the last byte is repeated.
        let offset = file.metadata()?.len().min(id.size_bytes.saturating_sub(1));
        file.set_len(offset)?;
        Ok(offset)
    }

    pub fn append_to_download(&self, id: IndexFile, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let path = self.get_download_path(id);
        let mut file = File::options().create(true).append(true).open(&path)?;
        let (stored_bytes, end) = (file.metadata()?.len(), offset + bytes.len() as u64);
        if offset != stored_bytes || end > id.size_bytes {
            let message =
                format!("cannot append {offset}..{end} to {stored_bytes} bytes of {id:?}");
            return Err(io::Error::new(io::ErrorKind::InvalidInput, message));
        }
        let hasher = self.download_hashers.lock().remove(&id.hash);
        let hasher = hasher.filter(|hasher| hasher.count() == offset);
        let mut hasher = hasher.map_or_else(|| hash_file(&path, |_| {}), Ok)?;
        hasher.update(bytes);
        let completed_steps = offset - offset % WRITE_BACK_BYTES..end - end % WRITE_BACK_BYTES;
        if let Err(error) =
            file.write_all(bytes).and_then(|()| write_back_range(&file, completed_steps))
        {
            file.set_len(offset)?;
            return Err(error);
        }
        if end < id.size_bytes {
            self.download_hashers.lock().insert(id.hash, hasher);
            return Ok(());
        }
        let result = if finish_file_id(&hasher) == id {
            self.register_file(id, &path).and_then(|file| self.sync_file(&file))
        } else {
            Err(create_corruption_error(format!(
                "download {} does not match its checksum",
                id.hash
            )))
        };
        remove_file_if_present(&path)?;
        result
    }
}

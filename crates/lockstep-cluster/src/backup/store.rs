//! What a backup needs of its storage. All methods block.

use lockstep_types::{Digest, IndexFile, SharedBytes};

use super::BackupError;

/// The directory of the files, each of which is named by its hash.
pub const FILES_NAME: &str = "files";

pub type ChunkVisitor<'a> = &'a mut dyn FnMut(&[u8]) -> Result<(), BackupError>;

/// Holds small records by name, and large files by hash. Names are relative, with `/` as separator.
pub trait BackupStore: Send + Sync {
    /// Returns the path or URL of `name`, for messages.
    fn describe_entry(&self, name: &str) -> String;

    /// Returns the sorted names in the subdirectory `name`, or none if it is missing.
    fn list_entries(&self, name: &str) -> Result<Vec<String>, BackupError>;

    fn read_record(&self, name: &str) -> Result<Option<Vec<u8>>, BackupError>;

    /// Durably and atomically writes a record, after every finished file.
    fn write_record(&self, name: &str, bytes: Vec<u8>) -> Result<(), BackupError>;

    /// Durably removes a record, so that it cannot outlive its files.
    fn remove_record(&self, name: &str) -> Result<(), BackupError>;

    /// Makes later reads and listings come from the storage itself.
    fn clear_cache(&self) {}

    /// Whether `file` is stored, and its content has the hash.
    fn has_file(&self, file: IndexFile) -> bool;

    /// Returns the content of `file` after verifying its hash.
    fn read_file(&self, file: IndexFile) -> Result<SharedBytes, BackupError>;

    /// Reads `file` in bounded memory. It fails before the last chunk if the hash differs.
    fn visit_file(&self, file: IndexFile, visit_chunk: ChunkVisitor) -> Result<(), BackupError>;

    /// Outputs that are open at the same time need different values of `partial_name`.
    fn create_file(
        &self,
        file: IndexFile,
        partial_name: &str,
    ) -> Result<Box<dyn FileOutput + '_>, BackupError>;

    /// Removes these entries of [`FILES_NAME`], none of which may have an open output.
    fn remove_files(&self, hashes: &[Digest]) -> Result<(), BackupError>;

    /// Releases what unfinished outputs of these files have stored. None of them may be open.
    fn abort_uploads(&self, _hashes: &[Digest]) -> Result<(), BackupError> {
        Ok(())
    }
}

/// A file that gets its name only once it is complete and durable.
pub trait FileOutput {
    fn append_chunk(&mut self, chunk: &[u8]) -> Result<(), BackupError>;

    fn finish_file(self: Box<Self>) -> Result<(), BackupError>;
}

/// Returns the hash of an entry of [`FILES_NAME`]. In a bucket, it may have a suffix such as `.1`.
pub fn parse_file_entry(entry: &str) -> Option<Digest> {
    let hash = blake3::Hash::from_hex(entry.split('.').next()?).ok()?;
    Some(Digest(hash.into()))
}

/// Returns the name of `file`, which has a suffix if `is_stored` fails for the usual one.
pub fn find_file_name(
    store: &dyn BackupStore,
    file: IndexFile,
    is_stored: impl FnOnce(&str) -> bool,
) -> Result<String, BackupError> {
    let name = format_file_name(file);
    if is_stored(&name) {
        return Ok(name);
    }
    let mut entries = store.list_entries(FILES_NAME)?.into_iter();
    let entry = entries.rfind(|entry| parse_file_entry(entry) == Some(file.hash));
    Ok(entry.map_or(name, |entry| format!("{FILES_NAME}/{entry}")))
}

pub fn format_file_name(file: IndexFile) -> String {
    format!("{FILES_NAME}/{}", file.hash)
}

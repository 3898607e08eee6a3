//! A redb file of checksummed key-value records. Every method blocks.
//!
//! redb verifies its page checksums only when it opens a file. So each value carries a checksum of
//! its key and content, and a summary record holds the sum of all checksums. A full read thereby
//! detects an altered, missing or resurrected record.

use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::{BufMut, Bytes};
use lockstep_runtime::{Disk, OpenMode, PAGE_BYTES};
use lockstep_tasks::RecordChange;
use lockstep_types::encoding::DecodeError;
use lockstep_types::versions::{Format, UnsupportedVersion};
use redb::{Database, ReadableDatabase, ReadableTable, StorageBackend, TableDefinition};
use serde::{Deserialize, Serialize};

use super::backend::{DiskBackend, OverlayBackend};

const RECORDS: TableDefinition<&[u8], &[u8]> = TableDefinition::new("records");
/// Sorts last, so that it shares a page with the newest log entries.
const SUMMARY_KEY: &[u8] = &[0xff];
const VERIFICATION_CACHE_BYTES: usize = 1 << 20;

#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("the file is corrupt: {0}")]
    Corrupt(String),
    /// Other pages or files are readable, so the device as a whole works.
    #[error("the page at offset {0} is unreadable")]
    BadSector(u64),
    #[error(transparent)]
    Unsupported(#[from] UnsupportedVersion),
    /// The checksums match, so the file is kept.
    #[error("this release cannot decode an intact record: {0}")]
    Undecodable(String),
}

impl StoreError {
    /// Whether the file has lost content. Any other error may end by itself.
    pub fn is_damage(&self) -> bool {
        match self {
            Self::Io(error) => error.kind() == io::ErrorKind::NotFound,
            Self::Corrupt(_) | Self::BadSector(_) => true,
            Self::Unsupported(_) | Self::Undecodable(_) => false,
        }
    }

    pub fn from_decode_error(error: impl ToString) -> Self {
        Self::Undecodable(error.to_string())
    }
}

impl From<DecodeError> for StoreError {
    fn from(error: DecodeError) -> Self {
        Self::from_decode_error(error)
    }
}

fn classify_error(error: impl Into<redb::Error>) -> StoreError {
    use io::ErrorKind::{InvalidData, InvalidInput, UnexpectedEof};
    match error.into() {
        redb::Error::Io(error)
            if !matches!(error.kind(), InvalidData | InvalidInput | UnexpectedEof) =>
        {
            StoreError::Io(error)
        }
        error @ redb::Error::PreviousIo => StoreError::Io(io::Error::other(error.to_string())),
        error => StoreError::Corrupt(error.to_string()),
    }
}

/// Key-value records in one buffer, each field prefixed by its length.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Records(pub Bytes);

impl Records {
    pub fn iter(&self) -> impl Iterator<Item = (&[u8], &[u8])> {
        let mut remaining = &self.0[..];
        let mut read_field = move || {
            let (length, rest) = remaining.split_first_chunk()?;
            let (field, rest) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
            remaining = rest;
            Some(field)
        };
        std::iter::from_fn(move || Some((read_field()?, read_field()?)))
    }
}

impl FromIterator<RecordChange> for Records {
    fn from_iter<I: IntoIterator<Item = RecordChange>>(changes: I) -> Self {
        let mut buffer = Vec::new();
        for change in changes {
            if let Some(value) = &change.value {
                append_record(&mut buffer, &change.key, value);
            }
        }
        Self(buffer.into())
    }
}

fn append_record(buffer: &mut Vec<u8>, key: &[u8], value: &[u8]) {
    for field in [key, value] {
        buffer.put_u32_le(field.len() as u32);
        buffer.put_slice(field);
    }
}

/// Encoded by position in every version.
#[derive(PartialEq, Serialize, Deserialize)]
struct Summary {
    format_version: u32,
    checksum_sum: u64,
}

/// What distinguishes the stores' files.
#[derive(Clone, Copy)]
pub struct StoreKind {
    pub relative_path: &'static str,
    pub format: Format,
    /// Converts the records of format version 1.
    pub migrate_records: fn(&Records) -> Result<Records, StoreError>,
    /// With one phase, redb takes a corrupt last commit for an interrupted one and drops it, so an
    /// empty commit follows each. With two, a flipped bit in the header can still select the previous one.
    pub uses_two_phase_commit: bool,
}

pub struct RecordFile {
    kind: StoreKind,
    disk: Arc<dyn Disk>,
    path: PathBuf,
    cache_bytes: usize,
    /// `None` before the first use and after an error, because redb then refuses all further work.
    database: Option<Database>,
    /// Why the file must be replaced before the next commit.
    damage: Option<String>,
}

impl RecordFile {
    pub fn new(kind: StoreKind, disk: Arc<dyn Disk>, path: PathBuf, cache_bytes: usize) -> Self {
        Self { kind, disk, path, cache_bytes, database: None, damage: None }
    }

    /// Returns all records in key order, verified and durable. Creates a missing file, and
    /// migrates one of format version 1.
    pub fn read_records(&mut self) -> Result<Records, StoreError> {
        match self.use_database(read_verified_records) {
            Err(StoreError::Io(error)) if error.kind() == io::ErrorKind::NotFound => {
                self.replace_records(&Records::default()).map(|()| Records::default())
            }
            Ok((1, records)) => {
                let records = (self.kind.migrate_records)(&records)?;
                tracing::info!(path = %self.path.display(), "migrating a store from format version 1");
                self.replace_records(&records).map(|()| records)
            }
            Ok((version, records)) => {
                Ok(self.kind.format.check_version(version).map(|()| records)?)
            }
            Err(error) => Err(error),
        }
    }

    /// Like [`Self::read_records`] for a file that cannot be written because of `cause`. The records
    /// may not be durable, so every commit fails until the file is replaced.
    pub fn read_unsynced_records(&mut self, cause: io::Error) -> Result<Records, StoreError> {
        let read = catch_unwind(AssertUnwindSafe(|| {
            read_verified_records(&open_database_copy(&*self.disk, &self.path)?)
        }));
        match read {
            Ok(Ok((version, records))) if version == self.kind.format.current => {
                self.damage = Some(format!("it could not be synced at startup: {cause}"));
                Ok(records)
            }
            _ => Err(cause.into()),
        }
    }

    /// Opens the file on disk as the next start would, without changing it, and compares it with
    /// the open database. If it is damaged, every commit fails until the file is replaced.
    pub fn verify_file(&mut self) -> Result<(), StoreError> {
        let (disk, path) = (self.disk.clone(), self.path.clone());
        let result = self.use_database(|database| {
            let copy = open_database_copy(&*disk, &path)?;
            match visit_verified_records(&copy, |_, _| {})? == read_summary(database)? {
                true => Ok(()),
                false => Err(StoreError::Corrupt("it lacks its last commit".to_owned())),
            }
        });
        if let Some(error) = result.as_ref().err().filter(|error| error.is_damage()) {
            self.damage = Some(error.to_string());
        }
        result
    }

    /// Stores `changes` atomically and durably. Repeating a failed call is safe.
    pub fn commit_changes(&mut self, changes: &[RecordChange]) -> Result<(), StoreError> {
        if let Some(damage) = &self.damage {
            return Err(StoreError::Corrupt(damage.clone()));
        }
        let changes = changes.iter().map(|change| (&change.key[..], change.value.as_deref()));
        let kind = self.kind;
        self.use_database(|database| {
            write_changes(kind, database, changes)?;
            if !kind.uses_two_phase_commit {
                database.begin_write().map_err(classify_error)?.commit().map_err(classify_error)?;
            }
            Ok(())
        })?;
        // A commit to an unlinked file succeeds, and is lost when the process ends.
        match self.is_deleted() {
            true => Err(io::Error::from(io::ErrorKind::NotFound).into()),
            false => Ok(()),
        }
    }

    pub fn is_deleted(&self) -> bool {
        let result = self.disk.open_file(&self.path, OpenMode::Read);
        result.is_err_and(|error| error.kind() == io::ErrorKind::NotFound)
    }

    /// Atomically and durably replaces the file with one that holds only `records`.
    pub fn replace_records(&mut self, records: &Records) -> Result<(), StoreError> {
        self.close_database();
        self.disk.create_directory(self.get_directory())?;
        let temporary_path = self.path.with_added_extension("tmp");
        self.disk.remove_file_if_present(&temporary_path)?;
        let database = self.open_database(&temporary_path)?;
        // The file has no earlier commit to fall back to.
        let kind = StoreKind { uses_two_phase_commit: true, ..self.kind };
        if let Err(error) =
            write_changes(kind, &database, records.iter().map(|(k, v)| (k, Some(v))))
        {
            self.disk.remove_file_if_present(&temporary_path)?;
            return Err(error);
        }
        self.disk.rename_file(&temporary_path, &self.path)?;
        self.disk.sync_directory(self.get_directory())?;
        (self.database, self.damage) = (Some(database), None);
        Ok(())
    }

    /// Renames the file to `<path>.corrupt`, where it stays available for manual recovery.
    pub fn quarantine_file(&mut self) -> Result<(), StoreError> {
        self.close_database();
        match self.disk.rename_file(&self.path, &self.get_quarantine_path()) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error.into()),
            _ => Ok(self.disk.sync_directory(self.get_directory())?),
        }
    }

    pub fn has_quarantined_file(&self) -> bool {
        self.disk.open_file(&self.get_quarantine_path(), OpenMode::Read).is_ok()
    }

    pub fn remove_quarantined_file(&self) -> Result<(), StoreError> {
        Ok(self.disk.remove_file_if_present(&self.get_quarantine_path())?)
    }

    pub fn close_database(&mut self) {
        let database = self.database.take();
        // Closing writes to the file, so it can panic on corrupt pages like any other operation.
        drop(catch_unwind(AssertUnwindSafe(|| drop(database))));
    }

    fn get_directory(&self) -> &Path {
        self.path.parent().expect("a store is inside the data directory")
    }

    fn get_quarantine_path(&self) -> PathBuf {
        self.path.with_added_extension("corrupt")
    }

    fn use_database<T>(
        &mut self,
        operation: impl FnOnce(&Database) -> Result<T, StoreError>,
    ) -> Result<T, StoreError> {
        let result = catch_unwind(AssertUnwindSafe(|| {
            let database = match self.database.take() {
                Some(database) => database,
                None => self.open_existing_database()?,
            };
            operation(self.database.insert(database))
        }))
        .unwrap_or_else(|_| Err(StoreError::Corrupt("redb panicked".to_owned())));
        if result.is_err() {
            self.close_database();
        }
        result.map_err(|error| match &error {
            StoreError::Io(cause) if cause.kind() != io::ErrorKind::StorageFull => {
                self.find_bad_sector().map_or(error, StoreError::BadSector)
            }
            // redb may report a failed read as corruption, or panic after it.
            StoreError::Corrupt(_) => self.find_bad_sector().map_or(error, StoreError::BadSector),
            _ => error,
        })
    }

    /// Returns the offset of the first unreadable page, unless the whole device fails.
    fn find_bad_sector(&self) -> Option<u64> {
        let file = self.disk.open_file(&self.path, OpenMode::Read).ok()?;
        let offsets = (0..file.get_size().ok()? / PAGE_BYTES as u64).map(|i| i * PAGE_BYTES as u64);
        let is_readable = |offset| file.read_exact_at(offset, &mut [0; PAGE_BYTES]).is_ok();
        let bad_offset = offsets.clone().find(|offset| !is_readable(*offset))?;
        (offsets.rev().any(is_readable) || self.has_readable_neighbor()).then_some(bad_offset)
    }

    /// Whether a file at the top of the data directory is readable.
    fn has_readable_neighbor(&self) -> bool {
        let Some(directory) = self.get_directory().parent() else { return false };
        self.disk.list_directory(directory).unwrap_or_default().iter().any(|name| {
            let file = self.disk.open_file(&directory.join(name), OpenMode::Read);
            file.and_then(|file| file.read_exact_at(0, &mut [0])).is_ok()
        })
    }

    fn open_existing_database(&self) -> Result<Database, StoreError> {
        if self.disk.open_file(&self.path, OpenMode::Read)?.get_size()? == 0 {
            return Err(StoreError::Corrupt("its size is 0".to_owned()));
        }
        self.disk.sync_directory(self.get_directory())?;
        self.open_database(&self.path)
    }

    fn open_database(&self, path: &Path) -> Result<Database, StoreError> {
        let file = self.disk.open_file(path, OpenMode::OpenOrCreate)?;
        // openraft counts whatever it reads at startup as durable, even after a process crash.
        // Later commits also refer to the pages of a commit whose fsync has failed.
        file.rewrite_and_sync()?;
        open_database(DiskBackend::new(file), self.cache_bytes)
    }
}

fn open_database(backend: impl StorageBackend, cache_bytes: usize) -> Result<Database, StoreError> {
    Database::builder()
        .set_cache_size(cache_bytes)
        .set_check_integrity_on_open(true)
        .create_with_backend(backend)
        .map_err(classify_error)
}

/// Opens the file at `path` without changing it.
fn open_database_copy(disk: &dyn Disk, path: &Path) -> Result<Database, StoreError> {
    open_database(
        OverlayBackend::new(disk.open_file(path, OpenMode::Read)?)?,
        VERIFICATION_CACHE_BYTES,
    )
}

fn compute_checksum(key: &[u8], value: &[u8]) -> u64 {
    let key_length = (key.len() as u32).to_le_bytes();
    let hash = blake3::Hasher::new().update(&key_length).update(key).update(value).finalize();
    u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
}

fn add_checksum(key: &[u8], value: &[u8]) -> (u64, Vec<u8>) {
    let checksum = compute_checksum(key, value);
    (checksum, [&checksum.to_le_bytes(), value].concat())
}

fn verify_checksum<'a>(key: &[u8], stored: &'a [u8]) -> Result<(u64, &'a [u8]), StoreError> {
    stored
        .split_first_chunk()
        .map(|(checksum, value)| (u64::from_le_bytes(*checksum), value))
        .filter(|(checksum, value)| *checksum == compute_checksum(key, value))
        .ok_or_else(|| StoreError::Corrupt(format!("record {key:02x?} has a wrong checksum")))
}

fn decode_summary(stored: &[u8]) -> Result<Summary, StoreError> {
    postcard::from_bytes(verify_checksum(SUMMARY_KEY, stored)?.1)
        .map_err(StoreError::from_decode_error)
}

fn write_changes<'a>(
    kind: StoreKind,
    database: &Database,
    changes: impl Iterator<Item = (&'a [u8], Option<&'a [u8]>)>,
) -> Result<(), StoreError> {
    let mut transaction = database.begin_write().map_err(classify_error)?;
    transaction.set_two_phase_commit(kind.uses_two_phase_commit);
    let mut table = transaction.open_table(RECORDS).map_err(classify_error)?;
    let mut checksum_sum = match table.get(SUMMARY_KEY).map_err(classify_error)? {
        Some(stored) => decode_summary(stored.value())?.checksum_sum,
        None => 0,
    };
    for (key, value) in changes {
        let previous = match value {
            Some(value) => {
                let (checksum, stored) = add_checksum(key, value);
                checksum_sum = checksum_sum.wrapping_add(checksum);
                table.insert(key, &stored[..])
            }
            None => table.remove(key),
        };
        if let Some(previous) = previous.map_err(classify_error)? {
            checksum_sum = checksum_sum.wrapping_sub(verify_checksum(key, previous.value())?.0);
        }
    }
    let summary = Summary { format_version: kind.format.current, checksum_sum };
    let summary = postcard::to_stdvec(&summary).expect("the summary has a known length");
    table
        .insert(SUMMARY_KEY, &add_checksum(SUMMARY_KEY, &summary).1[..])
        .map_err(classify_error)?;
    drop(table);
    transaction.commit().map_err(classify_error)
}

/// Returns the format version and the records.
fn read_verified_records(database: &Database) -> Result<(u32, Records), StoreError> {
    let mut buffer = Vec::new();
    let summary = visit_verified_records(database, |k, v| append_record(&mut buffer, k, v))?;
    Ok((summary.format_version, Records(buffer.into())))
}

fn read_summary(database: &Database) -> Result<Summary, StoreError> {
    let transaction = database.begin_read().map_err(classify_error)?;
    let table = transaction.open_table(RECORDS).map_err(classify_error)?;
    let summary = table.get(SUMMARY_KEY).map_err(classify_error)?;
    decode_summary(summary.ok_or(StoreError::Corrupt("it has no summary".into()))?.value())
}

fn visit_verified_records(
    database: &Database,
    mut visit: impl FnMut(&[u8], &[u8]),
) -> Result<Summary, StoreError> {
    let summary = read_summary(database)?;
    let transaction = database.begin_read().map_err(classify_error)?;
    let table = transaction.open_table(RECORDS).map_err(classify_error)?;
    let mut checksum_sum = 0u64;
    for record in table.range(..SUMMARY_KEY).map_err(classify_error)? {
        let (key, stored) = record.map_err(classify_error)?;
        let (checksum, value) = verify_checksum(key.value(), stored.value())?;
        checksum_sum = checksum_sum.wrapping_add(checksum);
        visit(key.value(), value);
    }
    if summary.checksum_sum != checksum_sum {
        return Err(StoreError::Corrupt("its records do not match its summary".to_owned()));
    }
    Ok(summary)
}

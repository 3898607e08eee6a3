//! Where a backup is, in a directory or a bucket, and the locks of its readers and its writer.

use std::any::Any;
use std::fmt;
use std::fs::{DirBuilder, File};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use clap::builder::{PathBufValueParser, TypedValueParser};
use lockstep_cluster::backup::{BackupCatalog, BackupDirectory};
use lockstep_runtime::system::SystemDisk;

use super::s3::{self, Bucket, BucketStore, WriterLease};

/// Releases a lock when it is dropped.
pub type Lock = Box<dyn Any + Send>;

#[derive(Clone)]
pub enum BackupTarget {
    Directory(PathBuf),
    Bucket(Bucket),
}

/// Whether `component` has a colon, other than between two digits as in a time.
fn has_remote_prefix(component: &str) -> bool {
    let is_digit = |character: char| character.is_ascii_digit();
    (component.split_once(':'))
        .is_some_and(|(before, after)| !(before.ends_with(is_digit) && after.starts_with(is_digit)))
}

/// Refuses other URLs and `host:path`, which would silently name a directory on this machine.
fn parse_target(path: PathBuf) -> Result<BackupTarget> {
    if let Some(location) = path.to_str().and_then(|text| text.strip_prefix("s3://")) {
        let (bucket_name, prefix) = location.split_once('/').unwrap_or((location, ""));
        let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b".-_".contains(&byte);
        ensure!(
            !bucket_name.is_empty() && bucket_name.bytes().all(is_allowed),
            "expected `s3://BUCKET/PREFIX`, with the credentials and the server in `AWS_*` variables"
        );
        let prefix = object_store::path::Path::parse(prefix)?;
        return Ok(BackupTarget::Bucket(Bucket::new(bucket_name, prefix)?));
    }
    let first_component = path.iter().next().unwrap_or_default().to_string_lossy();
    ensure!(
        !has_remote_prefix(&first_component),
        "expected a local directory or `s3://BUCKET/PREFIX`, and `{first_component}` begins a URL. \
         Mount the remote storage, or write `./{}` for a directory of that name",
        path.display()
    );
    Ok(BackupTarget::Directory(path))
}

pub fn create_target_parser() -> impl TypedValueParser<Value = BackupTarget> {
    PathBufValueParser::new().try_map(parse_target)
}

pub fn open_directory(path: &Path) -> BackupDirectory {
    BackupDirectory::new(Arc::new(SystemDisk), path.to_owned())
}

fn open_bucket(bucket: &Bucket, lease: Option<Arc<WriterLease>>) -> BackupCatalog {
    let store = Arc::new(BucketStore::new(bucket.clone(), lease));
    BackupCatalog { directory: BackupDirectory::from_store(store) }
}

impl BackupTarget {
    pub fn open_catalog(&self) -> BackupCatalog {
        match self {
            Self::Directory(path) => BackupCatalog { directory: open_directory(path) },
            Self::Bucket(bucket) => open_bucket(bucket, None),
        }
    }

    /// Keeps a writer from pruning the backup.
    pub fn lock_for_reading(&self) -> Result<Lock> {
        match self {
            Self::Directory(path) => {
                let lock = File::open(path).with_context(|| format!("cannot open {self}"))?;
                lock.lock_shared()?;
                Ok(Box::new(lock))
            }
            Self::Bucket(bucket) => {
                ensure!(!bucket.list_names("")?.is_empty(), "{self} holds no backup");
                Ok(Box::new(s3::lock_for_reading(bucket.clone())))
            }
        }
    }

    /// Refuses a target that holds anything but a backup, whose files could be replaced.
    pub(super) fn open_for_writing(&self) -> Result<(BackupCatalog, Lock)> {
        let catalog = self.open_catalog();
        catalog.check_entries()?;
        match self {
            Self::Directory(path) => {
                DirBuilder::new().recursive(true).mode(0o700).create(path)?;
                let lock = File::create(path.join(BackupCatalog::LOCK_NAME))?;
                lock.try_lock().context("another backup is using it")?;
                Ok((catalog, Box::new(lock)))
            }
            Self::Bucket(bucket) => {
                let (lease, lock) = WriterLease::acquire_lease(bucket.clone())?;
                Ok((open_bucket(bucket, Some(lease)), Box::new(lock)))
            }
        }
    }

    /// Returns `None` while a restore reads the backup.
    pub(super) fn try_lock_for_pruning(&self) -> Result<Option<Lock>> {
        match self {
            Self::Directory(path) => {
                let lock = File::open(path)?;
                Ok(lock.try_lock().is_ok().then(|| Box::new(lock) as Lock))
            }
            Self::Bucket(bucket) => Ok((!s3::has_readers(bucket)?).then(|| Box::new(()) as Lock)),
        }
    }
}

impl fmt::Display for BackupTarget {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Directory(path) => path.display().fmt(formatter),
            Self::Bucket(bucket) => bucket.format_url("").fmt(formatter),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_colon_outside_a_time_makes_a_name_remote() {
        assert!(["s3:", "host1:backups", "user@nas:2027"].into_iter().all(has_remote_prefix));
        assert!(!["backups", ".", "backup-2027-01-09T02:00:00"].into_iter().any(has_remote_prefix));
    }
}

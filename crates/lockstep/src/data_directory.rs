//! The lock and the format version of a data directory.

use std::fs::{self, DirBuilder, File, TryLockError};
use std::io::{ErrorKind, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, lchown};
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use lockstep_cluster::consensus::complete_founding;
use lockstep_runtime::Disk;
use lockstep_runtime::system::SystemDisk;
use lockstep_types::versions::DATA_DIRECTORY;
use rustix::io::Errno;

pub const INDEX_DIRECTORY_NAME: &str = "indexes";
const STATE_DIRECTORY_NAMES: [&str; 4] = ["raft", "tasks", "payloads", INDEX_DIRECTORY_NAME];
/// Tells a node's directory from that of another program.
const PAYLOAD_JOURNAL_NAME: &str = "payloads.journal";
const VERSION_FILE_NAME: &str = "FORMAT_VERSION";
/// Exists from before the first file that `lockstep restore` writes until after the last.
const INCOMPLETE_RESTORE_NAME: &str = "restore.incomplete";
/// A killed process holds its lock until the kernel has unmapped its memory.
const LOCK_TIMEOUT: Duration = Duration::from_secs(2);

/// Excludes other processes from a data directory until it is dropped.
pub struct DataDirectoryLock {
    _directory: File,
}

/// Creates `path` if needed, locks it, and checks or writes its format version. A directory that is
/// refused is not modified.
pub fn lock_data_directory(path: &Path) -> Result<DataDirectoryLock> {
    lock_and_prepare(path, || {
        ensure!(
            !path.join(INCOMPLETE_RESTORE_NAME).try_exists()?,
            "it holds an incomplete `lockstep restore`; run that again, or empty the directory"
        );
        ensure_format_version(path)?;
        Ok(complete_founding(&SystemDisk, path)?)
    })
}

/// Locks a directory that is empty or holds an incomplete restore, whose files it deletes. No node
/// starts on it until [`finish_restore`].
pub fn begin_restore(path: &Path) -> Result<DataDirectoryLock> {
    lock_and_prepare(path, || {
        if path.join(INCOMPLETE_RESTORE_NAME).try_exists()? {
            remove_state_files(path, &STATE_DIRECTORY_NAMES)?;
        } else if let Some(name) = find_state_directory(path) {
            bail!("it is not empty: it contains {name}/");
        }
        ensure_format_version(path)?;
        Ok(SystemDisk.write_file_atomically(&path.join(INCOMPLETE_RESTORE_NAME), &[])?)
    })
}

pub fn finish_restore(path: &Path) -> Result<()> {
    fs::remove_file(path.join(INCOMPLETE_RESTORE_NAME))?;
    Ok(SystemDisk.sync_directory(path)?)
}

/// Makes a locked directory that of a node which belongs to no cluster, and has an index.
pub fn remove_all_but_indexes(path: &Path) -> Result<()> {
    let mut names = STATE_DIRECTORY_NAMES.to_vec();
    names.retain(|name| *name != INDEX_DIRECTORY_NAME);
    remove_state_files(path, &names)
}

/// Leaves the subdirectories `names` themselves, which may be mount points.
fn remove_state_files(path: &Path, names: &[&str]) -> Result<()> {
    for directory in names.iter().map(|name| path.join(name)).filter(|directory| directory.exists())
    {
        for entry in walkdir::WalkDir::new(&directory).min_depth(1).contents_first(true) {
            let entry = entry?;
            match entry.file_type().is_dir() {
                true => fs::remove_dir(entry.path())?,
                false => fs::remove_file(entry.path())?,
            }
        }
        SystemDisk.sync_directory(&directory)?;
    }
    Ok(SystemDisk.remove_file_if_present(&path.join(PAYLOAD_JOURNAL_NAME))?)
}

fn lock_and_prepare(
    path: &Path,
    prepare: impl FnOnce() -> Result<()>,
) -> Result<DataDirectoryLock> {
    let open_directory = || {
        DirBuilder::new().recursive(true).mode(0o700).create(path)?;
        let directory = File::open(path)?;
        acquire_lock(&directory)?;
        prepare()?;
        anyhow::Ok(DataDirectoryLock { _directory: directory })
    };
    open_directory().with_context(|| format!("cannot use the data directory {}", path.display()))
}

fn acquire_lock(directory: &File) -> Result<()> {
    let deadline = Instant::now() + LOCK_TIMEOUT;
    loop {
        match directory.try_lock() {
            Err(TryLockError::WouldBlock) => {
                ensure!(Instant::now() < deadline, "it is locked by another process");
                std::thread::sleep(Duration::from_millis(20));
            }
            result => return Ok(result?),
        }
    }
}

/// Each line of the version file names the version, so that a damaged file differs from that of
/// another release. Returns `None` if the file is absent, unreadable or damaged.
fn read_format_version(path: &Path) -> Result<Option<u32>> {
    let content = match fs::read(path.join(VERSION_FILE_NAME)) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        Err(error) if Errno::from_io_error(&error) == Some(Errno::IO) => return Ok(None),
        result => result?,
    };
    let text = String::from_utf8_lossy(&content);
    let mut versions = text.lines().map(|line| line.trim().parse().ok());
    Ok(versions.next().flatten().filter(|first| versions.all(|other| other == Some(*first))))
}

/// Every store also has a version of its own, and migrates when it opens. The file is raised first,
/// so that the previous release refuses a directory whose migration has begun.
fn ensure_format_version(path: &Path) -> Result<()> {
    match read_format_version(path)? {
        Some(version) if version == DATA_DIRECTORY.current => return Ok(()),
        Some(1) => check_migration_space(path)?,
        Some(version) => DATA_DIRECTORY.check_version(version)?,
        None if path.join(PAYLOAD_JOURNAL_NAME).exists() => {
            tracing::warn!("{VERSION_FILE_NAME} is absent or damaged; writing it again");
        }
        None => {
            if let Some(name) = find_state_directory(path) {
                bail!(
                    "it contains {name}/ but no file {VERSION_FILE_NAME}, so its format version is unknown"
                );
            }
        }
    }
    write_format_version(path)
}

/// The migration writes the new indexes, which are larger, before it deletes the old ones.
fn check_migration_space(path: &Path) -> Result<()> {
    let files = walkdir::WalkDir::new(path.join(INDEX_DIRECTORY_NAME)).into_iter().flatten();
    let index_bytes: u64 = files.filter_map(|file| Some(file.metadata().ok()?.len())).sum();
    let statistics = rustix::fs::statvfs(path)?;
    let (required_bytes, free_bytes) = (2 * index_bytes, statistics.f_bavail * statistics.f_frsize);
    ensure!(
        free_bytes >= required_bytes,
        "its migration from format version 1 needs {required_bytes} free bytes, and the disk has \
         {free_bytes}. Nothing was changed, so the previous release still opens it"
    );
    Ok(())
}

/// Returns the name of a subdirectory of `path` that holds a node's state.
pub fn find_state_directory(path: &Path) -> Option<&'static str> {
    let has_entries =
        |name| fs::read_dir(path.join(name)).is_ok_and(|mut entries| entries.next().is_some());
    STATE_DIRECTORY_NAMES.into_iter().find(|name| has_entries(*name))
}

/// Gives everything in `path` the owner of `path`, so that a node that runs as that user can open
/// the files which root wrote. Does nothing unless this process runs as root.
pub fn inherit_directory_owner(path: &Path) -> Result<()> {
    if rustix::process::geteuid().is_root() {
        let metadata = fs::metadata(path)?;
        for entry in walkdir::WalkDir::new(path).min_depth(1) {
            match lchown(entry?.path(), Some(metadata.uid()), Some(metadata.gid())) {
                Err(error) if error.kind() == ErrorKind::NotFound => {}
                result => {
                    result.context("cannot change the owner of the data directory's files")?
                }
            }
        }
    }
    Ok(())
}

fn write_format_version(path: &Path) -> Result<()> {
    let temporary_path = path.join(VERSION_FILE_NAME).with_extension("tmp");
    let mut file = File::create(&temporary_path)?;
    writeln!(file, "{0}\n{0}", DATA_DIRECTORY.current)?;
    file.sync_all()?;
    fs::rename(temporary_path, path.join(VERSION_FILE_NAME))?;
    File::open(path)?.sync_all()?;
    // An unreadable parent belongs to another user, who also created the directory.
    if let Ok(parent) = File::open(path.join("..")) {
        parent.sync_all()?;
    }
    Ok(())
}

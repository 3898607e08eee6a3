//! The files by which a node detects an old disk, and keeps a history that has forked.

use std::fs::{self, DirBuilder, File};
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anyhow::{Context, Result, ensure};
use lockstep_cluster::consensus::FORK_DIRECTORY_PREFIX;

use super::INDEX_DIRECTORY_NAME;

/// Its existence asks the next start to move the node's state into it.
const PENDING_FORK_NAME: &str = "forked.pending";
/// The beginnings of the names of a node's log and payloads in its data directory.
const STATE_NAME_PREFIXES: [&str; 3] = ["raft", "tasks", "payloads"];
const VERSION_FILE_NAME: &str = "FORMAT_VERSION";

/// Returns `flag`, else `$RUNTIME_DIRECTORY`, else a private directory in /dev/shm if there is one.
pub fn prepare_runtime_directory(flag: Option<PathBuf>, data: &Path) -> Result<Option<PathBuf>> {
    let variable = std::env::var_os("RUNTIME_DIRECTORY").filter(|value| !value.is_empty());
    let Some(path) = flag.or_else(|| std::env::split_paths(&variable?).next()) else {
        let path = format!("/dev/shm/lockstep-{}", rustix::process::geteuid().as_raw());
        return Ok(create_private_directory(path.into())
            .inspect_err(|error| {
                tracing::warn!("{error:#}; without --runtime-dir, each restart counts as a reboot");
            })
            .ok());
    };
    (DirBuilder::new().recursive(true).mode(0o700).create(&path))
        .with_context(|| format!("cannot create --runtime-dir {}", path.display()))?;
    ensure!(
        !path.canonicalize()?.starts_with(data.canonicalize()?),
        "--runtime-dir {} is inside --data-dir, so an old image would restore both",
        path.display()
    );
    Ok(Some(path))
}

fn create_private_directory(path: PathBuf) -> Result<PathBuf> {
    let creation = DirBuilder::new().mode(0o700).create(&path);
    let metadata = (fs::symlink_metadata(&path).map_err(|error| creation.err().unwrap_or(error)))
        .with_context(|| format!("cannot create {}", path.display()))?;
    let is_private =
        metadata.uid() == rustix::process::geteuid().as_raw() && metadata.mode() & 0o077 == 0;
    ensure!(metadata.is_dir() && is_private, "{} is not a private directory", path.display());
    Ok(path)
}

/// Replaces this process with a new one, which moves the state aside while no thread writes to it.
/// Returns only on failure.
pub fn restart_after_fork(data_directory: &Path) -> anyhow::Error {
    let restart = || -> std::io::Result<std::io::Error> {
        let pending = data_directory.join(PENDING_FORK_NAME);
        DirBuilder::new().recursive(true).mode(0o700).create(pending)?;
        let mut command = std::process::Command::new(std::env::current_exe()?);
        Ok(command.args(std::env::args_os().skip(1)).exec())
    };
    anyhow::Error::new(restart().unwrap_or_else(|error| error)).context("cannot restart the node")
}

/// If a restart has asked for it, turns the node's state into the data directory `forked-<time>`.
///
/// The node also keeps its index. That may predate the lost tasks, and be its shard's only copy.
pub fn move_forked_state(data_directory: &Path) -> Result<()> {
    let pending = data_directory.join(PENDING_FORK_NAME);
    if !pending.exists() {
        return Ok(());
    }
    File::open(data_directory)?.sync_all()?;
    fs::copy(data_directory.join(VERSION_FILE_NAME), pending.join(VERSION_FILE_NAME))?;
    File::open(pending.join(VERSION_FILE_NAME))?.sync_all()?;
    for entry in fs::read_dir(data_directory)? {
        let name = entry?.file_name();
        if STATE_NAME_PREFIXES.iter().any(|prefix| name.to_string_lossy().starts_with(prefix)) {
            fs::rename(data_directory.join(&name), pending.join(&name))?;
        }
    }
    link_files(&data_directory.join(INDEX_DIRECTORY_NAME), &pending.join(INDEX_DIRECTORY_NAME))?;
    File::open(&pending)?.sync_all()?;
    let seconds = SystemTime::UNIX_EPOCH.elapsed()?.as_secs();
    let path = data_directory.join(format!("{FORK_DIRECTORY_PREFIX}{seconds}"));
    fs::rename(pending, &path)?;
    File::open(data_directory)?.sync_all()?;
    tracing::error!(path = %path.display(), "moved a forked history aside; rejoining with an empty log");
    Ok(())
}

/// Durably creates hard links to the files of the directory `source`. It continues an interrupted call.
fn link_files(source: &Path, destination: &Path) -> std::io::Result<()> {
    for directory in [source, destination] {
        DirBuilder::new().recursive(true).mode(0o700).create(directory)?;
    }
    for entry in fs::read_dir(source)? {
        let entry = entry?;
        let link = destination.join(entry.file_name());
        if entry.file_type()?.is_file() && !link.exists() {
            fs::hard_link(entry.path(), link)?;
        }
    }
    File::open(destination)?.sync_all()
}

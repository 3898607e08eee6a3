//! Replaces both stores of a stopped node atomically.
//!
//! Each new file is first written beside the old one. The appearance of the new log commits the
//! replacement, which [`complete_founding`] then finishes, also after a crash.

use std::io;
use std::path::Path;

use lockstep_runtime::Disk;

use super::record_file::StoreKind;
use super::{LOG_FILE, STATE_FILE};

pub const NEW_STATE_FILE: StoreKind =
    StoreKind { relative_path: "tasks/founded.redb", ..STATE_FILE };
pub const NEW_LOG_FILE: StoreKind = StoreKind { relative_path: "raft/founded.redb", ..LOG_FILE };

/// Moves the files of a committed `found_cluster` into place. Call this before opening the stores.
pub fn complete_founding(disk: &dyn Disk, data_directory: &Path) -> io::Result<()> {
    if !data_directory.join(NEW_LOG_FILE.relative_path).try_exists()? {
        return Ok(());
    }
    for (source, destination) in [(NEW_STATE_FILE, STATE_FILE), (NEW_LOG_FILE, LOG_FILE)] {
        let path = data_directory.join(destination.relative_path);
        match disk.rename_file(&data_directory.join(source.relative_path), &path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            result => result?,
        }
        disk.sync_directory(path.parent().expect("each store is in a subdirectory"))?;
    }
    Ok(())
}

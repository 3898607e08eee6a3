//! A small value that survives a restart of the process, and no reboot.
//!
//! It is written without fsync, so it is current only while the page cache lasts. Its checksum
//! therefore covers the boot id. All methods block.

use std::path::PathBuf;
use std::sync::Arc;

use lockstep_runtime::{Disk, OpenMode, Runtime};
use serde::Serialize;
use serde::de::DeserializeOwned;

/// The minimum size of a body, which is padded with zeros.
const BODY_BYTES: usize = 32;

pub(crate) struct BootRecord {
    disk: Arc<dyn Disk>,
    path: PathBuf,
    boot_id: Option<u128>,
}

impl BootRecord {
    pub fn new(runtime: &Runtime, path: PathBuf) -> Self {
        Self { disk: runtime.disk.clone(), path, boot_id: runtime.clock.get_boot_id() }
    }

    /// Returns `None` if the file is absent, unreadable, damaged or from another boot.
    pub fn read_value<T: DeserializeOwned>(&self) -> Option<T> {
        let content = self.disk.read_file(&self.path).ok()?;
        let (value, rest) = postcard::take_from_bytes(&content).ok()?;
        let (body, rest) = content.split_at_checked(BODY_BYTES.max(content.len() - rest.len()))?;
        // The end of an earlier, longer record may follow the checksum.
        rest.starts_with(self.compute_checksum(body)?.as_bytes()).then_some(value)
    }

    /// After an error it removes the file, whose value would be outdated.
    pub fn write_value(&self, value: &impl Serialize) {
        let mut body = postcard::to_stdvec(value).expect("postcard supports `value`");
        body.resize(BODY_BYTES.max(body.len()), 0);
        let Some(checksum) = self.compute_checksum(&body) else { return };
        let content = [&body[..], checksum.as_bytes()].concat();
        let file = self.disk.open_file(&self.path, OpenMode::OpenOrCreate);
        let result = file.and_then(|file| file.write_all_at(0, &content));
        if let Err(error) = result.or_else(|_| self.disk.remove_file_if_present(&self.path)) {
            tracing::debug!(%error, path = %self.path.display(), "cannot write or remove a record");
        }
    }

    fn compute_checksum(&self, body: &[u8]) -> Option<blake3::Hash> {
        Some(blake3::Hasher::new().update(&self.boot_id?.to_le_bytes()).update(body).finalize())
    }
}

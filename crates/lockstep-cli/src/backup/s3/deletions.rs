//! Keeps a request to delete a file from removing a later upload of the same content.
//!
//! A request without a response may still arrive at any time. So each is recorded before it is sent,
//! and its record is removed only if its first attempt succeeds. A file with such records gets their
//! number as a suffix of its name, which none of those requests has.

use std::collections::BTreeMap;

use lockstep_cluster::backup::{BackupCatalog, BackupError, BackupStore, FILES_NAME};
use lockstep_types::Digest;

use super::bucket::Bucket;

/// The number of unconfirmed requests, by the hash of their file.
#[derive(Clone, Default)]
pub struct UnconfirmedDeletions(BTreeMap<String, u32>);

fn format_entry(hash: Digest, request_count: u32) -> String {
    if request_count == 0 { hash.to_string() } else { format!("{hash}.{request_count}") }
}

impl UnconfirmedDeletions {
    /// A damaged record counts as empty, because it must not stop the backup.
    pub fn read(store: &dyn BackupStore) -> Result<Self, BackupError> {
        let bytes = store.read_record(BackupCatalog::DELETIONS_NAME)?;
        Ok(Self(bytes.and_then(|bytes| serde_json::from_slice(&bytes).ok()).unwrap_or_default()))
    }

    fn write(&self, store: &dyn BackupStore) -> Result<(), BackupError> {
        let bytes = serde_json::to_vec(&self.0).expect("the keys are strings");
        store.write_record(BackupCatalog::DELETIONS_NAME, bytes)
    }

    fn count_requests(&self, hash: Digest) -> u32 {
        self.0.get(&hash.to_string()).copied().unwrap_or(0)
    }

    /// Returns the name under which a writer stores the file `hash`, and may reuse it.
    pub fn format_safe_name(&self, hash: Digest) -> String {
        format!("{FILES_NAME}/{}", format_entry(hash, self.count_requests(hash)))
    }

    /// Removes the files `hashes` under each name that they can have.
    pub fn remove_files(
        self,
        store: &dyn BackupStore,
        bucket: &Bucket,
        hashes: &[Digest],
    ) -> Result<(), BackupError> {
        let (mut pending, mut entries) = (self.clone(), Vec::new());
        for &hash in hashes {
            let request_count = self.count_requests(hash);
            entries.extend((0..=request_count).map(|count| format_entry(hash, count)));
            pending.0.insert(hash.to_string(), request_count + 1);
        }
        pending.write(store)?;
        match bucket.remove_objects(&bucket.single_attempt_client, FILES_NAME, entries.clone()) {
            Ok(()) => self.write(store),
            Err(_) => bucket.remove_objects(&bucket.client, FILES_NAME, entries),
        }
    }
}

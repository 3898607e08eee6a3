//! Disaster recovery: backups of a running node, and founding a new cluster from a backup or from
//! the data directory of a surviving node.
//!
//! A backup is an index checkpoint, a task state that is at least as new, and the payloads of the
//! tasks between the two. Each part is a file that is identified by its content, so a backup copies
//! only what the previous one lacks.

mod directory;
mod founding;
mod source;

use std::collections::BTreeSet;
use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use lockstep_payload::PayloadError;
use lockstep_types::{Checkpoint, Digest, EngineError, FORMAT_VERSION, IndexFile, PayloadRef};
use serde::{Deserialize, Serialize};

pub use directory::{BackupDirectory, BackupFileWriter};
pub use founding::{RecoveryReport, StoppedNode};
pub(crate) use source::OpenBackups;

use crate::StartError;

#[derive(Debug, thiserror::Error)]
pub enum BackupError {
    #[error("cannot access {}", path.display())]
    Io { path: PathBuf, source: io::Error },
    #[error("the backup has format version {0}, expected {FORMAT_VERSION}")]
    FormatVersion(u32),
    #[error("{0} is corrupt")]
    Corrupt(String),
    #[error("{0}")]
    Unusable(String),
    #[error(transparent)]
    Engine(#[from] EngineError),
    #[error(transparent)]
    Payload(#[from] PayloadError),
    #[error(transparent)]
    Store(#[from] StartError),
}

/// Names the files of one backup.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BackupManifest {
    /// Identifies the backup on the node that holds it open.
    pub id: u64,
    /// `None` if the cluster has taken no checkpoint yet.
    pub checkpoint: Option<Arc<Checkpoint>>,
    pub task_state: IndexFile,
    pub payloads: Vec<PayloadRef>,
    /// Whether no leader confirmed that the backup has every task acknowledged before it began.
    pub is_stale: bool,
}

impl BackupManifest {
    pub fn list_files(&self) -> BTreeSet<IndexFile> {
        let index_files = self.checkpoint.iter().flat_map(|checkpoint| &checkpoint.files).copied();
        index_files.chain(self.payloads.iter().map(to_file)).chain([self.task_state]).collect()
    }

    /// The encoding is the format version, the hash of the body, and the body.
    pub fn to_bytes(&self) -> Vec<u8> {
        let body = postcard::to_stdvec(self).expect("postcard supports the manifest");
        [&FORMAT_VERSION.to_le_bytes()[..], &compute_hash(&body).0, &body].concat()
    }

    pub fn from_bytes(bytes: &[u8]) -> Result<Self, BackupError> {
        let build_error = || BackupError::Corrupt("the backup manifest".into());
        let (version, rest) = bytes.split_first_chunk().ok_or_else(build_error)?;
        if *version != FORMAT_VERSION.to_le_bytes() {
            return Err(BackupError::FormatVersion(u32::from_le_bytes(*version)));
        }
        let verified =
            rest.split_first_chunk().filter(|(hash, body)| compute_hash(body).0 == **hash);
        verified.and_then(|(_, body)| postcard::from_bytes(body).ok()).ok_or_else(build_error)
    }
}

fn to_file(payload: &PayloadRef) -> IndexFile {
    IndexFile { hash: payload.hash, size_bytes: payload.size_bytes }
}

fn compute_hash(bytes: &[u8]) -> Digest {
    Digest(blake3::hash(bytes).into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn damaged_manifest_is_refused() {
        let task_state = IndexFile { hash: compute_hash(b"tasks"), size_bytes: 5 };
        let manifest = BackupManifest {
            id: 1,
            checkpoint: None,
            task_state,
            payloads: vec![],
            is_stale: false,
        };
        let bytes = manifest.to_bytes();
        assert_eq!(BackupManifest::from_bytes(&bytes).unwrap(), manifest);
        for index in 0..bytes.len() {
            let mut damaged = bytes.clone();
            damaged[index] ^= 2;
            let error = BackupManifest::from_bytes(&damaged).unwrap_err();
            assert_eq!(matches!(error, BackupError::FormatVersion(_)), index < 4, "{error}");
            assert!(BackupManifest::from_bytes(&bytes[..index]).is_err());
        }
    }
}

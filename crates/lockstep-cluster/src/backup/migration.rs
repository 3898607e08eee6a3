//! Reads the manifest of a backup of format version 1, which postcard encoded by position.

use std::sync::Arc;

use lockstep_types::{AppliedPosition, Checkpoint, Digest, IndexFile, PayloadId, PayloadRef};
use serde::Deserialize;

use super::BackupError;
use super::format::{BackupManifest, verify_record};

/// The hash and the size in bytes.
type FileV1 = ([u8; 32], u64);

#[derive(Deserialize)]
struct CheckpointV1 {
    batch_uid: u64,
    task_uid: u64,
    digest: [u8; 32],
    files: Vec<FileV1>,
    manifest: Vec<u8>,
}

#[derive(Deserialize)]
struct PayloadV1 {
    term: u64,
    sequence: u64,
    size_bytes: u64,
    hash: [u8; 32],
}

#[derive(Deserialize)]
struct ManifestV1 {
    _id: u64,
    checkpoint: Option<CheckpointV1>,
    task_state: FileV1,
    payloads: Vec<PayloadV1>,
    is_stale: bool,
}

fn convert_file((hash, size_bytes): FileV1) -> IndexFile {
    IndexFile { hash: Digest(hash), size_bytes }
}

pub(super) fn decode_manifest(bytes: &[u8], name: &str) -> Result<BackupManifest, BackupError> {
    let old: Option<ManifestV1> = match verify_record(bytes, name)? {
        (1, body) => postcard::from_bytes(body).ok(),
        _ => None,
    };
    let old = old.ok_or_else(|| BackupError::Corrupt(name.to_owned()))?;
    let checkpoint = old.checkpoint.map(|checkpoint| {
        let CheckpointV1 { batch_uid, task_uid, digest, files, manifest } = checkpoint;
        let position = AppliedPosition { batch_uid, task_uid, digest: Digest(digest) };
        let files = files.into_iter().map(convert_file).collect();
        Arc::new(Checkpoint { position, files, manifest, shard: 0 })
    });
    let payloads =
        old.payloads.into_iter().map(|PayloadV1 { term, sequence, size_bytes, hash }| PayloadRef {
            id: PayloadId { term, sequence },
            size_bytes,
            hash: Digest(hash),
        });
    Ok(BackupManifest {
        location: Default::default(),
        checkpoint,
        other_checkpoints: Default::default(),
        task_state: convert_file(old.task_state),
        task_store_version: 1,
        payloads: payloads.collect(),
        started_at: 0,
        is_stale: old.is_stale,
    })
}

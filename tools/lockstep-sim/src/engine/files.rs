//! The paths and the format of the model engine's checkpoints.

use std::path::{Path, PathBuf};

use lockstep_types::{AppliedPosition, Checkpoint, EngineError, IndexFile};

use crate::config::INDEX_DIRECTORY;
use crate::environment::DiskImage;
use crate::model_data::compute_hash;

pub const MANIFEST_PATH: &str = "/data/indexes/manifest";
pub const FALLBACK_PATH: &str = "/data/indexes/fallback";

/// Returns the position of the intact checkpoint that `image` keeps through any power loss.
pub fn find_durable_checkpoint(image: &DiskImage) -> Option<AppliedPosition> {
    let checkpoint = decode_manifest(image.get_durable_content(MANIFEST_PATH)?).ok()?;
    let is_intact = |file: &IndexFile| {
        let content = image.get_durable_content(&get_file_path(*file).to_string_lossy());
        content.map(compute_hash) == Some(file.hash)
    };
    checkpoint.files.iter().all(is_intact).then_some(checkpoint.position)
}

pub fn encode_manifest(checkpoint: &Checkpoint) -> Vec<u8> {
    let body = lockstep_types::encoding::encode_tagged(checkpoint);
    [&compute_hash(&body).0[..], &body].concat()
}

pub fn decode_manifest(manifest: &[u8]) -> Result<Checkpoint, EngineError> {
    manifest
        .split_first_chunk()
        .filter(|(hash, body)| compute_hash(body).0 == **hash)
        .and_then(|(_, body)| lockstep_types::encoding::decode_tagged(body).ok())
        .ok_or_else(|| EngineError::Corrupt("the manifest is corrupt".into()))
}

pub fn get_file_path(file: IndexFile) -> PathBuf {
    Path::new(INDEX_DIRECTORY).join(&blake3::Hash::from(file.hash.0).to_hex()[..16])
}

pub fn get_download_path(file: IndexFile) -> PathBuf {
    get_file_path(file).with_extension("download")
}

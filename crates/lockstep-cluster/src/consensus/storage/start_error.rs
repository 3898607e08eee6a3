//! Why a node cannot open its data directory.

use std::path::PathBuf;

use lockstep_payload::PayloadError;

use super::record_file::StoreError;

#[derive(Debug, thiserror::Error)]
pub enum StartError {
    #[error("invalid configuration: {0}")]
    Config(String),
    #[error("cannot open {}", path.display())]
    Store { path: PathBuf, source: StoreError },
    #[error("cannot open the payload store")]
    Payloads(#[from] PayloadError),
}

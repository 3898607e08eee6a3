//! Payload parsing, segments, batch application, merges and checkpoints.
#![allow(dead_code, unused_imports, unused_variables)]

pub mod columns;
mod document;
mod engine;
pub mod filter;
pub mod limits;
mod payload;
mod settings;
pub mod text;

pub use document::*;
pub use engine::*;
pub use payload::PayloadValidator;
pub use settings::*;

/// Immutable shared bytes with a stable address. The sections of a segment are 64-byte aligned.
pub type Blob = bytes::Bytes;

//! Types shared by the Lockstep crates.

pub mod encoding;
mod engine;
mod error;
mod memory;
mod operation;
mod payload;
mod shard;
pub mod versions;
mod work;
mod write_set;

pub use engine::*;
pub use error::*;
pub use memory::*;
pub use operation::*;
pub use payload::*;
pub use shard::*;
pub use versions::ENGINE_VERSION;
pub use work::*;
pub use write_set::*;

pub type TaskUid = u64;
pub type BatchUid = u64;

/// Random Raft identity. A node that loses its log takes a new one and keeps its name.
pub type NodeId = u64;

/// Microseconds since the Unix epoch.
pub type TimestampMicros = u64;

pub const MAX_INDEX_UID_BYTES: usize = 400;

pub fn is_valid_index_uid(uid: &str) -> bool {
    let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || byte == b'-' || byte == b'_';
    (1..=MAX_INDEX_UID_BYTES).contains(&uid.len()) && uid.bytes().all(is_allowed)
}

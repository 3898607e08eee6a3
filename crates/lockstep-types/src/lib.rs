//! Types shared by the Lockstep crates.
//!
//! Serializable types are stored with postcard, which encodes by position: reordering fields or
//! variants changes the storage format.

mod engine;
mod error;
mod operation;
mod payload;

pub use engine::*;
pub use error::*;
pub use operation::*;
pub use payload::*;

/// Version of the data directory layout and of every file and peer message.
pub const FORMAT_VERSION: u32 = 1;

/// Newest indexing behavior that this build implements.
pub const ENGINE_VERSION: u32 = 1;

pub type TaskUid = u64;
pub type BatchUid = u64;

/// Random Raft identity. A node that loses its log takes a new one and keeps its name.
pub type NodeId = u64;

/// Microseconds since the Unix epoch.
pub type TimestampMicros = u64;

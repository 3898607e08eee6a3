//! The free space and the inodes that payloads leave to the log and to checkpoints.

use std::io;
use std::path::Path;

use lockstep_runtime::{Disk, DiskSpace};

/// The reserve never exceeds this fraction of the disk, so that a small disk stays usable.
const MAX_RESERVE_DIVISOR: u64 = 8;
const MAX_RESERVED_INODE_COUNT: u64 = 16 << 10;
/// Payloads up to this size leave only a part of the reserve, so that price changes outlast feeds.
const MAX_PRIVILEGED_BYTES: u64 = 16 << 10;
const PRIVILEGED_RESERVE_DIVISOR: u64 = 12;
/// A segment has four sections, each of which stays on the heap up to 1 MiB.
const SECTIONS_PER_PAYLOAD: u64 = 4;
const MAX_HEAP_SECTION_BYTES: u64 = 1 << 20;

/// Estimates the bytes that the next checkpoint writes for a payload of `size_bytes`.
pub(crate) fn estimate_checkpoint_bytes(size_bytes: u64) -> u64 {
    SECTIONS_PER_PAYLOAD * size_bytes.min(MAX_HEAP_SECTION_BYTES)
}

/// What a write must leave free. The default is nothing.
#[derive(Clone, Copy, Default)]
pub(crate) struct Reserve {
    /// Unless this is 0, inodes are reserved too.
    pub base_bytes: u64,
    /// What checkpoints have yet to write for earlier payloads.
    pub checkpoint_bytes: u64,
    /// Whether a small write may use most of `base_bytes`.
    pub admits_small_writes: bool,
    /// Whether a write of any size may.
    pub admits_large_writes: bool,
}

impl Reserve {
    /// For a copy that can be made later or not at all.
    pub fn for_optional_write(base_bytes: u64) -> Self {
        Self { base_bytes, ..Self::default() }
    }

    /// Applying a repaired payload is what lets the retention floor advance.
    pub fn for_repair(base_bytes: u64) -> Self {
        Self { base_bytes: base_bytes / 2, admits_small_writes: true, ..Self::default() }
    }

    /// A large deletion frees space, and leaves only what the log needs to register it.
    pub fn for_deletion(base_bytes: u64) -> Self {
        Self { base_bytes, admits_large_writes: true, ..Self::default() }
    }
}

/// Fails with `StorageFull` unless `reserve` stays free after a write of `size_bytes`.
pub(crate) fn check_space(
    disk: &dyn Disk,
    path: &Path,
    size_bytes: u64,
    reserve: Reserve,
) -> io::Result<()> {
    match has_space(&disk.get_space(path)?, size_bytes, reserve) {
        true => Ok(()),
        false => Err(io::ErrorKind::StorageFull.into()),
    }
}

/// Whether `reserve` stays free after a write of `size_bytes`.
pub(crate) fn has_space(space: &DiskSpace, size_bytes: u64, reserve: Reserve) -> bool {
    let is_privileged = reserve.admits_large_writes
        || (reserve.admits_small_writes && size_bytes <= MAX_PRIVILEGED_BYTES);
    let divisor = if is_privileged { PRIVILEGED_RESERVE_DIVISOR } else { 1 };
    let scale_reserve = |max: u64, total: u64| max.min(total / MAX_RESERVE_DIVISOR) / divisor;
    let mut reserve_bytes =
        scale_reserve(reserve.base_bytes, space.total_bytes) + reserve.checkpoint_bytes;
    if is_privileged {
        // The estimate grows with a backlog, and must not refuse a write that leaves the whole reserve.
        let base_bytes = reserve.base_bytes.min(space.total_bytes / MAX_RESERVE_DIVISOR);
        reserve_bytes = reserve_bytes.min(base_bytes);
    }
    let lacks_inodes = space.inodes.filter(|_| reserve.base_bytes > 0).is_some_and(|inodes| {
        inodes.available_count < scale_reserve(MAX_RESERVED_INODE_COUNT, inodes.total_count)
    });
    !lacks_inodes && space.available_bytes >= size_bytes + reserve_bytes
}

//! Packs the long-lived bytes of the history together. Allocated one by one among short-lived
//! objects, each would keep a page of the allocator resident (journal/task-state.md).

use bytes::{Bytes, BytesMut};

const BLOCK_BYTES: usize = 256 << 10;

/// A block is freed with the last of its slices. The history is pruned in the order of its growth.
#[derive(Clone, Debug, Default)]
pub(crate) struct Slab(BytesMut);

impl Slab {
    pub fn copy_bytes(&mut self, bytes: &[u8]) -> Bytes {
        if self.0.capacity() < bytes.len() {
            self.0 = BytesMut::with_capacity(BLOCK_BYTES.max(bytes.len()));
        }
        self.0.extend_from_slice(bytes);
        self.0.split().freeze()
    }
}

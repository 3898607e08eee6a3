//! The documents of a segment that are not deleted.

use std::io;
use std::sync::{Arc, OnceLock};

use croaring::{Bitmap, Bitset, Portable};

use super::delete_log::DeleteLog;
use crate::storage::Section;

/// The ordinals that are not deleted.
pub(crate) struct LiveSet {
    pub bitmap: Bitmap,
    pub(super) count: u32,
    pub log: Arc<DeleteLog>,
    /// Built by the first search that needs it.
    pub(super) bitset: OnceLock<Bitset>,
    pub(super) deleted: OnceLock<Bitmap>,
    /// Serialized by the first checkpoint that needs it.
    section: OnceLock<Arc<Section>>,
}

impl LiveSet {
    pub fn new(bitmap: Bitmap) -> Arc<Self> {
        Self::with_log(bitmap, DeleteLog::new(None))
    }

    pub(super) fn with_log(bitmap: Bitmap, log: Arc<DeleteLog>) -> Arc<Self> {
        Arc::new(Self {
            log,
            count: bitmap.cardinality() as u32,
            bitmap,
            bitset: OnceLock::new(),
            deleted: OnceLock::new(),
            section: OnceLock::new(),
        })
    }

    pub fn open(section: Arc<Section>) -> io::Result<Arc<Self>> {
        let bitmap = Bitmap::try_deserialize::<Portable>(&section.bytes);
        let live = Self::new(
            bitmap.ok_or_else(|| io::Error::new(io::ErrorKind::InvalidData, "invalid live set"))?,
        );
        live.section.get_or_init(|| section);
        Ok(live)
    }

    pub fn get_section(&self) -> &Arc<Section> {
        self.section.get_or_init(|| Section::from_heap(self.bitmap.serialize::<Portable>()))
    }
}

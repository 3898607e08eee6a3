//! Lets many calls of `add_patches` share one extension of the column overlay.

use super::SegmentView;
use super::schema::Schema;
use super::sections::extend_overlay;
use crate::storage::FileStore;

impl SegmentView {
    /// The overlay must not be read until [`Self::update_overlay`]. Documents stay current.
    pub(crate) fn defer_overlay(&mut self) {
        self.overlay_generation.get_or_insert(self.patches.get_generation());
    }

    pub(crate) fn update_overlay(&mut self, files: &FileStore, schema: &Schema) {
        if let Some(generation) = self.overlay_generation.take()
            && generation < self.patches.get_generation()
        {
            let patches = self.patches.list_patches_after(generation);
            extend_overlay(&mut self.overlay, &self.columns.reader, files, schema, &patches);
        }
    }
}

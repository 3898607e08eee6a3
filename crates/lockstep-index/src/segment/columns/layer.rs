//! One layer of a column overlay: the values that some updates gave to a top-level field.

use std::sync::Arc;

use croaring::Bitmap;

use super::{Column, ColumnKind, Columns};
use crate::layers::weigh_entries;
use crate::rank_directory::RankDirectory;
use crate::storage::SpilledFile;

/// A byte of columns is this many times as costly to merge as a byte of patches.
const MERGE_COST_FACTOR: usize = 2;

pub(super) struct Layer {
    /// The documents whose top-level field this layer replaces.
    pub documents: Bitmap,
    /// It may have the columns of other top-level fields too.
    pub columns: Arc<Columns>,
    /// `documents` in a form that is faster to probe.
    pub directory: RankDirectory,
    /// The file of `columns`, and any corrupt file that they were merged from.
    pub files: Vec<Arc<SpilledFile>>,
}

impl Layer {
    /// The cost of merging the layer, in documents with one value.
    pub fn get_weight(self: &Arc<Self>) -> usize {
        weigh_entries(self.directory.get_length(), self.columns.section.len() * MERGE_COST_FACTOR)
    }

    pub fn find_column(&self, kind: ColumnKind, path: &str) -> Option<Column<'_>> {
        let mut column = self.columns.get_table().find_column(kind, path)?;
        let forward = &column.layout().forward;
        if forward.is_sparse() && forward.get_row_count() == self.directory.get_length() {
            column.row_directory = Some(&self.directory);
        }
        Some(column)
    }
}

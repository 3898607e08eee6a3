//! Copies in memory of the columns of analyzer 2 that have timestamps of the last day of 9999.
//!
//! A stored column has those as they are written, which filters of cluster version 2 depend on.
//! Sorting, facets and distinct read a copy with the same entries and the dictionary of analyzer 3.

use std::sync::OnceLock;

use super::build_cell::BuildCell;
use super::write::write_normalized_column;
use super::{Column, ColumnKind, Columns, LAST_MONTH_PREFIX, normalize_last_month_timestamp};

/// The copies for one section. It is an append-only tree, so that readers can borrow from it.
#[derive(Default)]
pub(super) struct NormalizedColumns(OnceLock<Box<Node>>);

struct Node {
    column_offset: usize,
    /// `None` if the stored column is already normalized.
    copy: BuildCell<Option<Columns>>,
    /// Successive bits of an offset's hash select the child, which keeps the depth logarithmic.
    children: [NormalizedColumns; 2],
}

impl NormalizedColumns {
    fn get_cell(&self, column_offset: usize) -> &BuildCell<Option<Columns>> {
        let (mut slot, mut hash) =
            (self, twox_hash::XxHash3_64::oneshot(&column_offset.to_le_bytes()));
        loop {
            let node = slot.0.get_or_init(|| {
                Box::new(Node {
                    column_offset,
                    copy: BuildCell::default(),
                    children: Default::default(),
                })
            });
            if node.column_offset == column_offset {
                return &node.copy;
            }
            (slot, hash) = (&node.children[hash as usize % 2], hash / 2);
        }
    }
}

impl Column<'_> {
    /// Replaces this value column by its normalized copy, if it needs one, and returns whether it
    /// did. The codes of the copy differ.
    pub(super) fn normalize_timestamps(&mut self) -> bool {
        let mut codes = self.find_last_month_codes();
        if codes.is_empty() {
            return false;
        }
        let needs_normalization = |code| {
            let text = self.get_normalized(code);
            normalize_last_month_timestamp(text).is_some_and(|normalized| normalized != text)
        };
        let cell = self.owner.caches.normalized_columns.get_cell(self.record.offset);
        let copy = cell.get_or_init(|| {
            codes.any(needs_normalization).then(|| {
                let section = write_normalized_column(self).into_boxed_slice();
                Columns::open(section.into()).expect("the encoder wrote a valid section")
            })
        });
        let Some(copy) = copy else { return false };
        *self = copy.get_table().get_column(ColumnKind::Values, 0);
        true
    }

    /// Returns the codes of the strings that start with [`LAST_MONTH_PREFIX`].
    pub fn find_last_month_codes(&self) -> std::ops::Range<u32> {
        let prefix = LAST_MONTH_PREFIX.as_bytes();
        self.find_strings(|text| text[..text.len().min(prefix.len())].cmp(prefix))
    }
}

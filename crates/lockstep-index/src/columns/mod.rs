//! The columns of a segment.

pub struct Columns;

#[derive(Clone, Default)]
pub struct ColumnOverlay;

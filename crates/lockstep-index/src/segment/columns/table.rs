//! Opens a column section and finds its columns by path.

use std::io;

use foldhash::HashMap;

use super::column_cache::ColumnCaches;
use super::layout::{ColumnKind, ColumnLayout, SectionLayout, TableLayout};
use super::rows::RowTableLayout;
use super::string_table::LazyStringTable;
use crate::Blob;
use crate::storage::create_corruption_error;
use lockstep_codec::packed::find_partition_point;

/// The records of a table with more columns are decoded at each use.
const MAX_DECODED_COLUMN_COUNT: u32 = 256;

pub(super) struct ColumnRecord {
    /// The start of the column, which identifies it in its section.
    pub offset: usize,
    pub layout: ColumnLayout,
    pub string_table: LazyStringTable,
}

/// The column section of a segment or of an overlay layer.
pub struct Columns {
    pub(super) section: Blob,
    root: TableLayout,
    pub(super) rows: RowTableLayout,
    /// The value columns of `root`, unless they are many.
    decoded_records: Option<HashMap<Box<str>, ColumnRecord>>,
    pub(super) caches: ColumnCaches,
}

impl Columns {
    pub fn open(section: Blob) -> io::Result<Self> {
        let SectionLayout { table: root, rows } = section
            .split_last_chunk()
            .and_then(|(body, offset)| body.get(u64::from_le_bytes(*offset) as usize..))
            .and_then(|layout| postcard::from_bytes(layout).ok())
            .ok_or_else(|| create_corruption_error("invalid column directory"))?;
        let caches = ColumnCaches::new(root.document_count);
        let mut columns = Self { section, root, rows, decoded_records: None, caches };
        let (table, kind) = (columns.get_table(), ColumnKind::Values);
        let count = table.count_columns(kind);
        let decode = |index| (table.get_path(kind, index).into(), table.decode_record(kind, index));
        columns.decoded_records =
            (count <= MAX_DECODED_COLUMN_COUNT).then(|| (0..count).map(decode).collect());
        Ok(columns)
    }

    pub(crate) fn get_table(&self) -> Table<'_> {
        let decoded_records = self.decoded_records.as_ref();
        Table { owner: self, layout: self.root, decoded_records }
    }
}

/// Columns over one range of ordinals: the documents of a section, or the elements of a column.
#[derive(Clone, Copy)]
pub(crate) struct Table<'a> {
    pub(super) owner: &'a Columns,
    layout: TableLayout,
    pub(super) decoded_records: Option<&'a HashMap<Box<str>, ColumnRecord>>,
}

impl<'a> Table<'a> {
    pub(super) fn new(owner: &'a Columns, layout: TableLayout) -> Self {
        Self { owner, layout, decoded_records: None }
    }

    /// The exclusive upper bound of ordinals.
    pub fn get_document_count(&self) -> u32 {
        self.layout.document_count
    }

    /// Iterates over the paths that start with `prefix` in ascending order, with their indexes.
    pub(super) fn iterate_paths<'p>(
        self,
        kind: ColumnKind,
        prefix: &'p str,
    ) -> impl Iterator<Item = (u32, &'a str)> + use<'a, 'p> {
        let end = self.count_columns(kind);
        let start = find_partition_point(0..end, |index| self.get_path(kind, index) < prefix);
        (start..end)
            .map(move |index| (index, self.get_path(kind, index)))
            .take_while(move |(_, path)| path.starts_with(prefix))
    }

    pub(super) fn count_columns(&self, kind: ColumnKind) -> u32 {
        self.layout.directories[kind as usize].length as u32
    }

    fn get_record_offset(&self, kind: ColumnKind, index: u32) -> usize {
        self.layout.directories[kind as usize].open(&self.owner.section).get(index as usize)
    }

    fn get_path(&self, kind: ColumnKind, index: u32) -> &'a str {
        let record = &self.owner.section[self.get_record_offset(kind, index)..];
        postcard::from_bytes(record).expect("a column record starts with its path")
    }

    /// The bytes of a column without elements, which precede its record, and its layout.
    pub(super) fn get_encoded_column(&self, index: u32) -> (&'a [u8], ColumnLayout) {
        let ColumnRecord { offset, layout, .. } = self.decode_record(ColumnKind::Values, index);
        (&self.owner.section[offset..self.get_record_offset(ColumnKind::Values, index)], layout)
    }

    pub(super) fn has_lane(&self, path: &str) -> bool {
        self.owner.rows.has_lane(path)
    }

    pub(super) fn decode_record(&self, kind: ColumnKind, index: u32) -> ColumnRecord {
        let offset = self.get_record_offset(kind, index);
        let (_, length, layout): (&str, usize, _) =
            postcard::from_bytes(&self.owner.section[offset..]).expect("a column record is valid");
        ColumnRecord { offset: offset - length, layout, string_table: Default::default() }
    }
}

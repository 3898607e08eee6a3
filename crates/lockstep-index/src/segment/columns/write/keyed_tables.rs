//! Collects the columns of documents whose ordinals are not known yet.

use std::convert::Infallible;
use std::io::{self, Write};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use parking_lot::Mutex;

use super::builder::{SuspendedBuilder, TableBuilder};
use super::chunks::MAX_TABLE_BYTES;
use super::parts::write_built_section;
use super::{ColumnsBuilder, MAX_BUILDER_BYTES, OrdinalTranslation};
use crate::parallel::map_in_parallel;
use crate::storage::FileStore;
use crate::{FlatDocument, Settings};

/// Each table comes with the keys of its documents.
#[derive(Default)]
pub(crate) struct KeyedTables {
    /// Later chunks continue these tables, since each table repeats the values of the others.
    open_tables: Mutex<Vec<(SuspendedBuilder, Vec<u32>)>>,
    full_tables: Mutex<Vec<(TableBuilder, Vec<u32>)>>,
    full_table_bytes: AtomicUsize,
}

/// Receives the documents of one thread.
pub(crate) struct KeyedTableWriter<'a> {
    tables: &'a KeyedTables,
    builder: ColumnsBuilder<'a>,
    keys: Vec<u32>,
}

impl KeyedTables {
    /// `settings` have the same columns in every call.
    pub fn create_writer<'a>(&'a self, settings: &'a Settings) -> KeyedTableWriter<'a> {
        let (builder, keys) = match self.open_tables.lock().pop() {
            Some((builder, keys)) => (ColumnsBuilder::resume(builder, settings), keys),
            None => (ColumnsBuilder::new(settings), Vec::new()),
        };
        KeyedTableWriter { tables: self, builder, keys }
    }

    pub fn exceeds_memory_limit(&self) -> bool {
        self.full_table_bytes.load(Relaxed) > MAX_TABLE_BYTES
    }

    /// Completes the tables. `ordinals` has the ordinal of each key, or `OrdinalMap::DELETED`.
    pub fn assign_ordinals(self, settings: &Settings, ordinals: &[u32]) -> Vec<MappedTable> {
        let Ok(mut tables) = map_in_parallel(self.open_tables.into_inner(), |(builder, keys)| {
            Ok::<_, Infallible>((ColumnsBuilder::resume(builder, settings).into_table().0, keys))
        });
        tables.extend(self.full_tables.into_inner());
        let map_table = |(table, keys): (_, Vec<u32>)| MappedTable {
            table,
            ordinals: keys.into_iter().map(|key| ordinals[key as usize]).collect(),
        };
        tables.into_iter().map(map_table).collect()
    }
}

/// A table with the ordinal of each of its documents.
pub(crate) struct MappedTable {
    table: TableBuilder,
    ordinals: Vec<u32>,
}

impl MappedTable {
    /// Writes the section of a segment.
    pub fn write_section(
        sink: &mut dyn Write,
        (files, settings): (&FileStore, &Settings),
        tables: &[Self],
        document_count: u32,
    ) -> io::Result<()> {
        let parts = tables.iter().map(|it| (&it.table, OrdinalTranslation::Map(&it.ordinals)));
        write_built_section(
            sink,
            Some(files),
            &Vec::from_iter(parts),
            document_count,
            Some(settings),
        )
    }
}

impl KeyedTableWriter<'_> {
    /// Whether [`Self::finish_writing`] must precede the next document.
    pub fn is_full(&self) -> bool {
        self.builder.estimate_heap_bytes() > MAX_BUILDER_BYTES
    }

    /// Returns the values of the canonical document `json`. Those of one writer share a flattener.
    pub fn add_document<'b>(&'b mut self, key: u32, json: &'b str) -> FlatDocument<'b> {
        self.keys.push(key);
        self.builder.add_document(self.keys.len() as u32 - 1, json)
    }

    pub fn finish_writing(self) {
        if !self.is_full() {
            return self.tables.open_tables.lock().push((self.builder.suspend(), self.keys));
        }
        self.tables.full_table_bytes.fetch_add(self.builder.estimate_table_bytes(), Relaxed);
        let (table, _) = self.builder.into_table();
        self.tables.full_tables.lock().push((table, self.keys));
    }
}

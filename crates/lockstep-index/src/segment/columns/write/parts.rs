//! Encodes the tables of one or more builders as one. The bytes equal those of encoding each table and
//! merging the results, which costs twice as much.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io::{self, Write};

use itertools::Itertools;

use super::builder::{ColumnBuilder, ColumnsBuilder, TableBuilder};
use super::dictionary::ValueSource;
use super::encode::{EncodedColumn, encode_column};
use super::entries::EntrySource;
use super::{ENTRIES_PER_YIELD, OrdinalTranslation, Output};
use crate::columns::layout::{ColumnKind, FIRST_VALUE_CODE, SectionLayout, TableLayout};
use crate::columns::rows::RowTableBuilder;
use crate::columns::{ColumnValue, Number, ValueKey, normalize_facet_text, normalize_timestamp};
use crate::parallel::{SequentialGuard, map_in_parallel, sort_by_unique_key, yield_core};
use crate::storage::FileStore;
use crate::{OrdinalMap, Settings};

/// The columns of a segment with this many documents are encoded in parallel, in batches of this many.
const MIN_PARALLEL_DOCUMENT_COUNT: u32 = 1 << 14;
const PARALLEL_BATCH_LENGTH: usize = 32;

/// A table or a column, and the translation of its ordinals.
pub(super) type Part<'a, Builder> = (&'a Builder, OrdinalTranslation<'a>);

impl ColumnsBuilder<'_> {
    /// Returns the section. With `has_row_table`, it is ready to be a whole segment's.
    pub fn finish(self, has_row_table: bool) -> Vec<u8> {
        let settings = Some(self.get_settings()).filter(|_| has_row_table);
        let (table, document_count) = self.into_table();
        table.encode_section(document_count, settings)
    }

    #[cfg(test)]
    pub fn finish_in_memory(self) -> crate::columns::Columns {
        let section = self.finish(true);
        crate::columns::Columns::open(section.into()).unwrap()
    }
}

impl TableBuilder {
    /// With `settings`, the section gets a row table.
    pub fn encode_section(&self, document_count: u32, settings: Option<&Settings>) -> Vec<u8> {
        let (mut section, tables) = (Vec::new(), [(self, OrdinalTranslation::Identity)]);
        write_built_section(&mut section, None, &tables, document_count, settings)
            .expect("a Vec accepts every write");
        section
    }
}

/// With `settings`, the section is a whole segment's, and gets a row table.
pub(super) fn write_built_section(
    sink: &mut dyn Write,
    files: Option<&FileStore>,
    tables: &[Part<TableBuilder>],
    document_count: u32,
    settings: Option<&Settings>,
) -> io::Result<()> {
    let (mut output, mut rows) = (Output::new(sink, files), RowTableBuilder::new(settings));
    let table = write_table(&mut output, tables, document_count, Some(&mut rows))?;
    let layout = SectionLayout { table, rows: rows.write(&mut output) };
    output.finish(&layout)
}

fn write_table(
    output: &mut Output,
    tables: &[Part<TableBuilder>],
    document_count: u32,
    mut rows: Option<&mut RowTableBuilder>,
) -> io::Result<TableLayout> {
    let (mut columns, mut element_columns) = (BTreeMap::new(), BTreeMap::new());
    for &(table, translation) in tables {
        for (path, column) in table.iterate_columns() {
            columns.entry(path).or_insert_with(Vec::new).push((column, translation));
        }
        for (path, column, elements) in table.iterate_element_columns() {
            let parts = element_columns.entry(path).or_insert_with(Vec::new);
            parts.push(((column, translation), elements));
        }
    }
    let mut offsets = [Vec::new(), Vec::new()];
    if let Some(rows) =
        rows.as_deref_mut().filter(|_| document_count >= MIN_PARALLEL_DOCUMENT_COUNT)
    {
        for columns in Vec::from_iter(std::mem::take(&mut columns)).chunks(PARALLEL_BATCH_LENGTH) {
            offsets[0].extend(write_columns_in_parallel(output, columns, document_count, rows)?);
        }
    }
    for (path, parts) in columns {
        let rows = rows.as_deref_mut().map(|rows| (rows, path));
        if let Some(encoded) =
            encode_parts(output, &parts, ColumnKind::Values, document_count, rows)
        {
            offsets[0].push(output.write_record(path, encoded.start, &encoded.layout));
        }
        output.take_error()?;
    }
    for (path, parts) in element_columns {
        let (parts, elements): (Vec<_>, Vec<_>) = parts.into_iter().unzip();
        let Some(mut encoded) =
            encode_parts(output, &parts, ColumnKind::Elements, document_count, None)
        else {
            continue;
        };
        let maps = iterate_code_offsets(&parts)
            .map(|offset| OrdinalTranslation::Map(&encoded.code_map[offset as usize..]));
        let tables = Vec::from_iter(elements.into_iter().zip(maps));
        let code_count = FIRST_VALUE_CODE + encoded.layout.dictionary.value_count;
        encoded.layout.elements = Some(write_table(output, &tables, code_count, None)?);
        offsets[1].push(output.write_record(path, encoded.start, &encoded.layout));
    }
    Ok(TableLayout { document_count, directories: offsets.map(|list| output.write_slice(&list)) })
}

/// Encodes `columns` in memory, the largest first, and returns the offsets of their records.
fn write_columns_in_parallel(
    output: &mut Output,
    columns: &[(&str, Vec<Part<ColumnBuilder>>)],
    document_count: u32,
    rows: &mut RowTableBuilder,
) -> io::Result<Vec<u64>> {
    let (files, mut queue) = (output.files, Vec::from_iter(columns));
    queue.sort_by_cached_key(|(_, parts)| {
        Reverse(parts.iter().map(|(column, _)| column.entries.len()).sum::<usize>())
    });
    let results = map_in_parallel(queue, |&(path, ref parts)| {
        // A thread that waits for others takes over work on the text section, and returns after all of it.
        let _sequential = SequentialGuard::for_current_thread();
        let (mut bytes, mut lanes) = (Vec::new(), rows.create_part());
        let (mut output, row_table) = (Output::new(&mut bytes, files), Some((&mut lanes, path)));
        let encoded =
            encode_parts(&mut output, parts, ColumnKind::Values, document_count, row_table);
        output.flush()?;
        io::Result::Ok(encoded.map(|encoded| (path, (bytes, encoded.layout, lanes))))
    })?;
    let mut offsets = Vec::new();
    for (path, (bytes, layout, lanes)) in BTreeMap::from_iter(results.into_iter().flatten()) {
        offsets.push(output.copy_column(path, &bytes, &layout));
        rows.append_part(lanes);
    }
    output.take_error().map(|()| offsets)
}

/// Source codes number the values of one part after those of another. An offset is added to the code
/// of each value of its part.
fn iterate_code_offsets(parts: &[Part<ColumnBuilder>]) -> impl Iterator<Item = u32> {
    parts.iter().scan(0, |offset, (column, _)| {
        Some(std::mem::replace(offset, *offset + column.get_code_count() - FIRST_VALUE_CODE))
    })
}

fn encode_parts(
    output: &mut Output,
    parts: &[Part<ColumnBuilder>],
    kind: ColumnKind,
    document_count: u32,
    rows: Option<(&mut RowTableBuilder, &str)>,
) -> Option<EncodedColumn> {
    let normalize_part = |(column, _): &Part<ColumnBuilder>| {
        let texts = column.string_codes.keys().filter(|_| kind == ColumnKind::Values);
        Ok::<_, Infallible>(Vec::from_iter(texts.map(|original| {
            let text = normalize_facet_text(original);
            normalize_timestamp(&text).unwrap_or(text)
        })))
    };
    let Ok(normalized_texts) = map_in_parallel(parts.iter().collect(), normalize_part);
    let (mut numbers, mut strings) = (Vec::new(), Vec::new());
    for (((column, _), offset), keys) in
        parts.iter().zip(iterate_code_offsets(parts)).zip(&normalized_texts)
    {
        yield_core();
        numbers.extend(column.number_codes.iter().map(|(&number, code)| (number, code + offset)));
        numbers
            .extend(column.resolved_numbers.iter().map(|&(number, code)| (number, code + offset)));
        for (index, (text, code)) in column.string_codes.iter().enumerate() {
            let Some(key) = keys.get(index) else {
                let value =
                    ColumnValue { key: ValueKey::String(text), normalized: text, original: text };
                strings.push((value, code + offset));
                continue;
            };
            strings.push((ColumnValue::from_text(key, text), code + offset));
            if let Some((code, text)) = column.further_spellings.get(code) {
                strings.push((ColumnValue::from_text(key, text), code + offset));
            }
        }
    }
    sort_by_unique_key(&mut numbers, |&entry| entry);
    sort_by_unique_key(&mut strings, |&entry| entry);
    let mut ranks = vec![0; FIRST_VALUE_CODE as usize + numbers.len() + strings.len()];
    let codes = numbers.iter().map(|entry| entry.1).chain(strings.iter().map(|entry| entry.1));
    codes.zip(0..).for_each(|(code, rank)| ranks[code as usize] = rank);
    encode_column(output, &BuiltColumn { parts, numbers, strings, ranks }, document_count, rows)
}

struct BuiltColumn<'a> {
    parts: &'a [Part<'a, ColumnBuilder>],
    /// Both ascend, and have the source code of each value.
    numbers: Vec<(Number, u32)>,
    strings: Vec<(ColumnValue<'a>, u32)>,
    /// For each source code, its index in the concatenation of `numbers` and `strings`.
    ranks: Vec<u32>,
}

impl EntrySource for BuiltColumn<'_> {
    fn estimate_entry_count(&self) -> usize {
        self.parts.iter().map(|(column, _)| column.entries.len()).sum()
    }

    fn visit_entries(&self, mut visit: impl FnMut(u32, u32)) {
        for ((column, translation), offset) in
            self.parts.iter().zip(iterate_code_offsets(self.parts))
        {
            for entries in column.entries.chunks(ENTRIES_PER_YIELD) {
                yield_core();
                for &(ordinal, code) in entries {
                    let code = code + offset * u32::from(code >= FIRST_VALUE_CODE);
                    match translation.translate_ordinal(ordinal) {
                        OrdinalMap::DELETED => {}
                        ordinal => visit(ordinal, code),
                    }
                }
            }
        }
    }
}

impl ValueSource for BuiltColumn<'_> {
    fn get_code_count(&self) -> usize {
        self.ranks.len()
    }

    fn get_value(&self, source_code: u32) -> ColumnValue<'_> {
        let rank = self.ranks[source_code as usize] as usize;
        match self.numbers.get(rank) {
            Some(&(number, _)) => ColumnValue::from_number(number),
            None => self.strings[rank - self.numbers.len()].0,
        }
    }

    fn iterate_values(
        &self,
        is_used: impl Fn(u32) -> bool + Copy,
    ) -> impl Iterator<Item = (u32, ColumnValue<'_>)> {
        let numbers =
            self.numbers.iter().map(|&(number, code)| (ColumnValue::from_number(number), code));
        let values = numbers.merge(self.strings.iter().copied());
        values.map(|(value, code)| (code, value)).filter(move |&(code, _)| is_used(code))
    }
}

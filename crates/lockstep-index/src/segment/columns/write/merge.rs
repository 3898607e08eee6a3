//! Merges tables column by column, without reading documents. The bytes depend only on the values
//! that remain, not on how the inputs divide them.

use std::io::{self, Write};
use std::sync::Arc;

use itertools::Itertools;

use super::Output;
use super::dictionary::{UNUSED_CODE, ValueSource};
use super::encode::encode_column;
use super::entries::EntrySource;
use crate::columns::layer::Layer;
use crate::columns::layout::{
    ColumnKind, ColumnLayout, FIRST_VALUE_CODE, SectionLayout, TableLayout,
};
use crate::columns::rows::RowTableBuilder;
use crate::columns::{Column, ColumnOverlay, ColumnValue, Table};
use crate::parallel::{map_in_parallel, yield_periodically};
use crate::storage::FileStore;
use crate::{Settings, get_top_level_name};

#[derive(Clone, Copy)]
pub(in crate::segment::columns) enum OrdinalTranslation<'a> {
    /// For the only segment of a fold.
    Identity,
    Offset(u32),
    /// `u32::MAX` drops a document.
    Map(&'a [u32]),
}

impl OrdinalTranslation<'_> {
    #[inline(always)]
    pub fn translate_ordinal(self, ordinal: u32) -> u32 {
        match self {
            Self::Identity => ordinal,
            Self::Offset(offset) => ordinal + offset,
            Self::Map(map) => map[ordinal as usize],
        }
    }
}

#[derive(Clone, Copy)]
pub(in crate::segment::columns) struct MergeInput<'a> {
    table: Table<'a>,
    translation: OrdinalTranslation<'a>,
    role: InputRole<'a>,
}

#[derive(Clone, Copy)]
enum InputRole<'a> {
    /// Every column counts, except where the overlay replaces it.
    Base(Option<&'a ColumnOverlay>),
    /// The columns of the top-level field `name` count, except where `newer` replaces them.
    Layer { name: &'a str, newer: &'a [Arc<Layer>] },
}

impl<'a> MergeInput<'a> {
    pub fn new(table: Table<'a>, translation: OrdinalTranslation<'a>) -> Self {
        Self { table, translation, role: InputRole::Base(None) }
    }

    /// Returns the inputs for `self` with `overlay` applied.
    pub fn apply_overlay(self, overlay: &'a ColumnOverlay) -> impl Iterator<Item = Self> {
        // The table of a layer may have fewer documents.
        let translation = match self.translation {
            OrdinalTranslation::Identity => OrdinalTranslation::Offset(0),
            other => other,
        };
        let layers = (overlay.iterate_fields())
            .flat_map(move |(name, layers)| Self::from_layers(name, layers, translation));
        [Self { role: InputRole::Base(Some(overlay)), ..self }].into_iter().chain(layers)
    }

    /// `layers` belong to the top-level field `name`, oldest first.
    pub fn from_layers(
        name: &'a str,
        layers: &'a [Arc<Layer>],
        translation: OrdinalTranslation<'a>,
    ) -> impl Iterator<Item = Self> {
        layers.iter().enumerate().map(move |(index, layer)| Self {
            table: layer.columns.get_table(),
            translation,
            role: InputRole::Layer { name, newer: &layers[index + 1..] },
        })
    }

    fn iterate_paths(self, kind: ColumnKind) -> impl Iterator<Item = (u32, &'a str)> {
        let name = match self.role {
            InputRole::Base(_) => None,
            InputRole::Layer { name, .. } => Some(name),
        };
        (self.table.iterate_paths(kind, name.unwrap_or_default()))
            .filter(move |(_, path)| name.is_none_or(|name| get_top_level_name(path) == name))
    }

    fn list_newer_layers(self, path: &str) -> &'a [Arc<Layer>] {
        match self.role {
            InputRole::Base(overlay) => overlay.map_or(&[], |overlay| overlay.get_layers(path)),
            InputRole::Layer { newer, .. } => newer,
        }
    }
}

/// With `settings`, the section is a whole segment's, and gets a row table.
pub(in crate::segment::columns) fn write_merged_section(
    sink: &mut dyn Write,
    files: &FileStore,
    inputs: &[MergeInput<'_>],
    document_count: u32,
    settings: Option<&Settings>,
) -> io::Result<()> {
    let (mut output, mut rows) = (Output::new(sink, Some(files)), RowTableBuilder::new(settings));
    let table = merge_tables(&mut output, inputs, document_count, Some(&mut rows))?;
    let layout = SectionLayout { table, rows: rows.write(&mut output) };
    output.finish(&layout)
}

fn merge_tables(
    output: &mut Output,
    inputs: &[MergeInput<'_>],
    document_count: u32,
    rows: Option<&mut RowTableBuilder>,
) -> io::Result<TableLayout> {
    let [values, elements] = ColumnKind::ALL;
    let values = merge_columns(output, inputs, values, document_count, rows)?;
    let elements = merge_columns(output, inputs, elements, document_count, None)?;
    let directories =
        [values, elements].map(|(offsets, count)| output.write_slice(&offsets[..count]));
    Ok(TableLayout { document_count, directories })
}

/// Iterates over the columns of `inputs` in the order of their paths.
fn iterate_columns<'a>(
    inputs: &[MergeInput<'a>],
    kind: ColumnKind,
) -> impl Iterator<Item = (&'a str, MergedColumn<'a>)> {
    let paths = inputs.iter().enumerate().map(move |(position, input)| {
        input.iterate_paths(kind).map(move |(index, path)| (path, position, index))
    });
    paths.kmerge().peekable().batching(move |paths| {
        let (path, mut source) = (paths.peek()?.0, MergedColumn::default());
        while let Some((_, position, index)) = paths.next_if(|&(other, ..)| other == path) {
            let input = inputs[position];
            let column = input.table.get_column(kind, index);
            let code_offset = source.value_count;
            source.value_count += column.get_code_count() - FIRST_VALUE_CODE;
            let (translation, newer) = (input.translation, input.list_newer_layers(path));
            source.parts.push(ColumnPart {
                column,
                location: (input.table, index),
                translation,
                newer,
                code_offset,
            });
        }
        Some((path, source))
    })
}

/// Like [`write_merged_section`] for an overlay layer with few columns, such as a price list's.
/// Encodes the columns at the same time, and so holds all of them in memory.
pub(super) fn write_layer_in_parallel(
    sink: &mut dyn Write,
    files: &FileStore,
    inputs: &[MergeInput<'_>],
    document_count: u32,
) -> io::Result<()> {
    let encode_to_memory = |(path, source)| {
        let mut bytes = Vec::new();
        let mut output = Output::new(&mut bytes, Some(files));
        let encoded = encode_column(&mut output, &source, document_count, None);
        output.flush()?;
        io::Result::Ok(encoded.map(|encoded| (path, bytes, encoded.layout)))
    };
    let sources = iterate_columns(inputs, ColumnKind::Values).collect();
    let (mut output, mut offsets) = (Output::new(sink, Some(files)), Vec::new());
    for (path, bytes, layout) in map_in_parallel(sources, encode_to_memory)?.into_iter().flatten() {
        offsets.push(output.copy_column(path, &bytes, &layout));
    }
    let (elements, count) =
        merge_columns(&mut output, inputs, ColumnKind::Elements, document_count, None)?;
    let directories = [&offsets[..], &elements[..count]].map(|list| output.write_slice(list));
    let rows = RowTableBuilder::new(None).write(&mut output);
    output.finish(&SectionLayout { table: TableLayout { document_count, directories }, rows })
}

/// Returns an array that starts with the offsets of the records, and their number.
fn merge_columns(
    output: &mut Output,
    inputs: &[MergeInput<'_>],
    kind: ColumnKind,
    document_count: u32,
    mut rows: Option<&mut RowTableBuilder>,
) -> io::Result<(super::Scratch<u64>, usize)> {
    let max_count = inputs.iter().map(|input| input.table.count_columns(kind) as usize).sum();
    let (mut offsets, mut count) = (output.create_scratch(max_count), 0);
    for (path, source) in iterate_columns(inputs, kind) {
        if kind == ColumnKind::Values
            && let Some((bytes, layout)) = source.find_unchanged_array(path, document_count)
        {
            offsets[count] = output.copy_column(path, bytes, &layout);
            count += 1;
            continue;
        }
        let rows = rows.as_deref_mut().map(|rows| (rows, path));
        let Some(mut encoded) = encode_column(output, &source, document_count, rows) else {
            continue;
        };
        if kind == ColumnKind::Elements {
            let tables = source.parts.iter().map(|part| {
                let map = OrdinalTranslation::Map(&encoded.code_map[part.code_offset as usize..]);
                MergeInput::new(part.column.get_element_table(), map)
            });
            let code_count = FIRST_VALUE_CODE + encoded.layout.dictionary.value_count;
            let elements = merge_tables(output, &Vec::from_iter(tables), code_count, None)?;
            encoded.layout.elements = Some(elements);
        }
        offsets[count] = output.write_record(path, encoded.start, &encoded.layout);
        count += 1;
        output.take_error()?;
    }
    Ok((offsets, count))
}

/// The columns of one path. Source codes number the values of one part after those of another.
#[derive(Default)]
struct MergedColumn<'a> {
    parts: Vec<ColumnPart<'a>>,
    value_count: u32,
}

struct ColumnPart<'a> {
    column: Column<'a>,
    /// The column's table, and its index in that.
    location: (Table<'a>, u32),
    translation: OrdinalTranslation<'a>,
    newer: &'a [Arc<Layer>],
    /// Added to the code of a value.
    code_offset: u32,
}

impl<'a> MergedColumn<'a> {
    /// The encoded form of a multi-valued column that a fold leaves as it is, unless the row table
    /// needs its entries. Such columns have most of a segment's entries.
    fn find_unchanged_array(
        &self,
        path: &str,
        document_count: u32,
    ) -> Option<(&'a [u8], ColumnLayout)> {
        let [ColumnPart { location: (table, index), translation, newer: [], .. }] = self.parts[..]
        else {
            return None;
        };
        let is_unchanged =
            matches!(translation, OrdinalTranslation::Identity) && !table.has_lane(path);
        let (bytes, layout) = is_unchanged.then(|| table.get_encoded_column(index))?;
        assert_eq!(layout.document_count, document_count, "a fold keeps every ordinal");
        layout.forward.is_multi_valued().then_some((bytes, layout))
    }
}

impl EntrySource for MergedColumn<'_> {
    fn estimate_entry_count(&self) -> usize {
        let columns = self.parts.iter().map(|part| &part.column);
        columns.map(|column| column.count_postings(0..column.get_code_count())).sum()
    }

    fn visit_entries(&self, mut visit: impl FnMut(u32, u32)) {
        for &ColumnPart { ref column, translation, newer, code_offset, .. } in &self.parts {
            let forward = column.open_forward();
            forward.visit_rows(|ordinal, slot| {
                yield_periodically(ordinal as usize);
                let target = translation.translate_ordinal(ordinal);
                if target != UNUSED_CODE && !newer.iter().any(|it| it.directory.contains(ordinal)) {
                    for code in forward.decode_slot(slot) {
                        visit(target, code + code_offset * u32::from(code >= FIRST_VALUE_CODE));
                    }
                }
            });
        }
    }
}

impl ValueSource for MergedColumn<'_> {
    fn get_code_count(&self) -> usize {
        (FIRST_VALUE_CODE + self.value_count) as usize
    }

    #[inline]
    fn get_value(&self, source_code: u32) -> ColumnValue<'_> {
        let index = source_code - FIRST_VALUE_CODE;
        let part = &self.parts[self.parts.partition_point(|part| part.code_offset <= index) - 1];
        part.column.get_value(source_code - part.code_offset)
    }

    fn iterate_values(
        &self,
        is_used: impl Fn(u32) -> bool + Copy,
    ) -> impl Iterator<Item = (u32, ColumnValue<'_>)> {
        let dictionaries = self.parts.iter().map(move |part| {
            let codes = FIRST_VALUE_CODE..part.column.get_code_count();
            (codes.filter(move |code| is_used(code + part.code_offset)))
                .map(|code| (code + part.code_offset, part.column.get_value(code)))
        });
        dictionaries.kmerge_by(|left, right| left.1 < right.1)
    }
}

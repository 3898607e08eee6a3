//! Builds a column section from documents that fit in memory.

use std::collections::BTreeMap;

use compact_str::CompactString;
use foldhash::HashMap;
use twox_hash::XxHash3_128;

use super::Output;
use super::dictionary::ValueSource;
use super::dotted_keys::collect_objects_beside_arrays;
use super::encode::encode_column;
use super::entries::EntrySource;
use super::scope::{Part, Scope};
use crate::columns::layout::*;
use crate::columns::rows::RowTableBuilder;
use crate::columns::value::FURTHER_SPELLING_PREFIX;
use crate::columns::{ColumnValue, Number, ValueKey, normalize_facet_text, normalize_timestamp};
use crate::{FlatDocument, FlatField, FlatValue, Flattener, Settings, iterate_parent_paths};

/// The approximate heap bytes of each part of a builder, including those of encoding it.
const PATH_BYTES: usize = 500;
const VALUE_BYTES: usize = 160;
const ENTRY_BYTES: usize = 24;

/// Bounds the cache of a column whose numbers are sparse.
const MAX_CACHED_CODES_PER_ENTRY: usize = 8;

/// Accumulates the values of filterable, sortable and distinct fields.
pub(crate) struct ColumnsBuilder<'a> {
    flattener: Flattener,
    context: BuildContext<'a>,
    table: TableBuilder,
    document_count: u32,
}

struct BuildContext<'a> {
    settings: &'a Settings,
    heap_bytes: usize,
    /// See `TaskRules::has_inexact_elements`.
    has_exact_elements: bool,
    /// By path, the references to the elements of dotted keys of the last row that is not detached.
    dotted_references: HashMap<String, String>,
}

impl BuildContext<'_> {
    fn compute_element_key(&self, scopes: &[Scope]) -> CompactString {
        scopes.iter().map(|it| it.compute_key(self.settings, self.has_exact_elements)).collect()
    }
}

#[derive(Default)]
struct TableBuilder {
    /// By `FlatField::path_id`, for the documents' own table.
    dense_targets: Vec<Option<PathTargets>>,
    /// The same for a table of elements, which has few of all paths.
    sparse_targets: HashMap<u32, Option<PathTargets>>,
    column_indexes: BTreeMap<String, usize>,
    columns: Vec<ColumnBuilder>,
    element_columns: BTreeMap<String, ElementColumnBuilder>,
}

/// The columns that a value at one path is written to.
struct PathTargets {
    column_index: Option<usize>,
    /// The length of the path and the column of each enclosing object, for `EXISTS` and for element
    /// conditions on objects outside arrays.
    ancestors: Vec<(usize, usize)>,
}

/// Codes are provisional: they number the distinct values in order of appearance.
#[derive(Default)]
struct ColumnBuilder {
    number_codes: HashMap<Number, u32>,
    /// A cache of `number_codes` by [`compute_cache_index`], in which zero is no entry.
    cached_codes: Vec<u32>,
    string_codes: HashMap<CompactString, u32>,
    /// The code and the prefixed text of each further spelling, by the code of its plain text. See
    /// [`ColumnValue::is_further_spelling`].
    further_spellings: HashMap<u32, (u32, String)>,
    /// Pairs of an ordinal and a code.
    entries: Vec<(u32, u32)>,
}

#[derive(Default)]
struct ElementColumnBuilder {
    /// Its strings are the keys of the elements.
    column: ColumnBuilder,
    /// By the hash of an element's JSON.
    known_codes: HashMap<u128, u32>,
    /// Its ordinals are the provisional codes of `column`.
    table: TableBuilder,
}

impl<'a> ColumnsBuilder<'a> {
    pub fn new(settings: &'a Settings) -> Self {
        let context = BuildContext {
            settings,
            heap_bytes: 0,
            has_exact_elements: true,
            dotted_references: HashMap::default(),
        };
        Self { flattener: Flattener::new(), context, table: Default::default(), document_count: 0 }
    }

    /// Returns a builder for the element conditions of logged tasks of cluster version 2.
    pub fn with_inexact_elements(settings: &'a Settings) -> Self {
        let mut builder = Self::new(settings);
        builder.context.has_exact_elements = false;
        builder
    }

    pub fn estimate_heap_bytes(&self) -> usize {
        self.context.heap_bytes
    }

    /// Ordinals must ascend. Returns the values of the canonical document `json`.
    pub fn add_document<'b>(&'b mut self, ordinal: u32, json: &'b str) -> FlatDocument<'b> {
        assert!(ordinal >= self.document_count, "ordinal {ordinal} is not ascending");
        self.document_count = ordinal + 1;
        let document = self.flattener.flatten(json);
        self.table.add_row(&mut self.context, ordinal, &[Scope::from_document(document)]);
        document
    }

    /// Returns the section. With `has_row_table`, it is ready to be a whole segment's.
    pub fn finish(mut self, has_row_table: bool) -> Vec<u8> {
        self.table.mark_further_spellings();
        let mut section = Vec::new();
        let mut output = Output::new(&mut section, None);
        let mut rows = RowTableBuilder::new(Some(self.context.settings).filter(|_| has_row_table));
        let table = self.table.write(&mut output, self.document_count, None, Some(&mut rows));
        let layout = SectionLayout { table, rows: rows.write(&mut output) };
        output.finish(&layout).expect("a Vec accepts every write");
        section
    }

    #[cfg(test)]
    pub fn finish_in_memory(self) -> crate::columns::Columns {
        let section = self.finish(true);
        crate::columns::Columns::open(section.into()).unwrap()
    }
}

impl TableBuilder {
    fn mark_further_spellings(&mut self) {
        self.columns.iter_mut().for_each(ColumnBuilder::mark_further_spellings);
        self.element_columns.values_mut().for_each(|it| it.table.mark_further_spellings());
    }

    fn add_row(&mut self, context: &mut BuildContext, ordinal: u32, scopes: &[Scope<'_>]) {
        scopes.iter().for_each(|scope| self.add_scope(context, ordinal, scope.clone()));
        if !(context.has_exact_elements && scopes[0].has_dotted_key) {
            return;
        }
        let (objects, is_detached) = (collect_objects_beside_arrays(scopes), scopes[0].is_detached);
        if !is_detached {
            // The first path lies within no other.
            let references = objects.iter().skip(1).map(|(&path, members)| {
                (path.to_owned(), format_element_reference(&context.compute_element_key(members)))
            });
            context.dotted_references = references.collect();
        }
        for (path, members) in objects {
            let Some(&index) = self.column_indexes.get(path) else { continue };
            let entries = self.columns[index].entries.iter_mut().rev();
            let entries = entries.take_while(|entry| entry.0 == ordinal);
            entries.filter(|entry| entry.1 == OBJECT_CODE).for_each(|entry| entry.1 = OTHER_CODE);
            let column_path = format_dotted_keys_path(path);
            if !is_detached {
                self.add_element(context, ordinal, &column_path, None, &members);
            } else if let Some(reference) = context.dotted_references.get(path).cloned() {
                self.add_reference(context, ordinal, &column_path, &reference);
            }
        }
    }

    /// Adds `reference` to an element of the enclosing table's column `column_path`.
    fn add_reference(
        &mut self,
        context: &mut BuildContext,
        ordinal: u32,
        column_path: &str,
        reference: &str,
    ) {
        let index =
            *self.column_indexes.entry(format_references_path(column_path)).or_insert_with(|| {
                context.heap_bytes += PATH_BYTES + column_path.len();
                self.columns.push(ColumnBuilder::default());
                self.columns.len() - 1
            });
        let code = self.columns[index].intern_text(context, reference);
        self.columns[index].add_entry(context, ordinal, code);
    }

    /// `json` is the text of the element `scopes`, if it is contiguous.
    fn add_element(
        &mut self,
        context: &mut BuildContext,
        ordinal: u32,
        path: &str,
        json: Option<&str>,
        scopes: &[Scope<'_>],
    ) {
        if !self.element_columns.contains_key(path) {
            context.heap_bytes += 2 * PATH_BYTES + path.len();
            self.element_columns.insert(path.to_owned(), Default::default());
        }
        let column = self.element_columns.get_mut(path).expect("the column exists");
        column.add_element(context, ordinal, json, scopes);
    }

    fn add_scope(&mut self, context: &mut BuildContext, ordinal: u32, scope: Scope<'_>) {
        for part in scope.iterate_parts() {
            let (element, inner) = match part {
                Part::Values(fields) => {
                    self.add_values(
                        context,
                        ordinal,
                        &scope,
                        scope.iterate_fields(fields),
                        usize::MAX,
                    );
                    continue;
                }
                Part::Element(element, inner) => (element, inner),
            };
            let (path, path_id) = (element.path, element.path_id);
            if scope.is_flattened() {
                let fields = scope.iterate_fields(element.fields);
                if !self.add_values(context, ordinal, &scope, fields, path.len()) {
                    continue;
                }
            } else {
                let presence = FlatField {
                    path,
                    path_id,
                    in_array: true,
                    element: None,
                    value: FlatValue::Null,
                };
                self.add_values(context, ordinal, &scope, [presence].into_iter(), path.len());
            }
            if scope.is_detached {
                let key = context.compute_element_key(&[inner.attach_element()]);
                self.add_reference(context, ordinal, path, &format_element_reference(&key));
            } else {
                self.add_element(context, ordinal, path, Some(element.json), &[inner]);
            }
        }
    }

    /// Adds `fields`, which lie in an array whose path has `array_path_length` bytes, or in none.
    /// Returns whether one has a column.
    fn add_values<'f>(
        &mut self,
        context: &mut BuildContext,
        ordinal: u32,
        scope: &Scope<'_>,
        fields: impl Iterator<Item = FlatField<'f>>,
        array_path_length: usize,
    ) -> bool {
        let mut has_column = false;
        for field in fields {
            let targets = if scope.prefix_length == 0 {
                let length = self.dense_targets.len().max(field.path_id as usize + 1);
                self.dense_targets.resize_with(length, || None);
                &mut self.dense_targets[field.path_id as usize]
            } else {
                self.sparse_targets.entry(field.path_id).or_default()
            };
            let targets = targets.get_or_insert_with(|| {
                context.heap_bytes += PATH_BYTES + 10 * field.path.len();
                let (settings, has_column) = (
                    context.settings,
                    !scope.is_flattened() || context.settings.has_column(field.path),
                );
                let mut find_column = |path: &str| {
                    self.column_indexes.get(path).copied().unwrap_or_else(|| {
                        context.heap_bytes += PATH_BYTES + path.len();
                        self.column_indexes.insert(path.to_owned(), self.columns.len());
                        self.columns.push(ColumnBuilder::default());
                        self.columns.len() - 1
                    })
                };
                let column_index = has_column.then(|| find_column(field.path));
                let ancestors = iterate_parent_paths(field.path)
                    .filter(|path| path.len() >= scope.prefix_length)
                    .filter(|path| {
                        has_column
                            || settings.has_column(path)
                            || context.has_exact_elements && settings.may_have_nested_columns(path)
                    })
                    .map(|path| (path.len(), find_column(path)));
                PathTargets { column_index, ancestors: ancestors.collect() }
            });
            for &(path_length, index) in &targets.ancestors {
                let code = if path_length < array_path_length { OBJECT_CODE } else { OTHER_CODE };
                if self.columns[index].entries.last() != Some(&(ordinal, code)) {
                    self.columns[index].add_entry(context, ordinal, code);
                }
            }
            if let Some(index) = targets.column_index {
                let column = &mut self.columns[index];
                let code = column.intern_value(context, field.value, field.in_array);
                column.add_entry(context, ordinal, code);
            }
            has_column |= targets.column_index.is_some() || !targets.ancestors.is_empty();
        }
        has_column
    }

    /// `ordinal_map` replaces the ordinals, if it is present.
    fn write(
        mut self,
        output: &mut Output,
        document_count: u32,
        ordinal_map: Option<&[u32]>,
        mut rows: Option<&mut RowTableBuilder>,
    ) -> TableLayout {
        let mut offsets = [Vec::new(), Vec::new()];
        for (path, index) in &self.column_indexes {
            let column = std::mem::take(&mut self.columns[*index]);
            let normalize = |original: &CompactString| {
                let text = normalize_facet_text(original);
                normalize_timestamp(&text).unwrap_or(text)
            };
            let texts = Vec::from_iter(column.string_codes.keys().map(normalize));
            let strings = column.string_codes.iter().zip(&texts);
            let strings = strings.flat_map(|((text, &code), key)| {
                let further =
                    column.further_spellings.get(&code).map(|(code, text)| (*code, text.as_str()));
                let spellings = [(code, text.as_str())].into_iter().chain(further);
                spellings.map(|(code, text)| (code, ColumnValue::from_text(key, text)))
            });
            let source = column.create_source(strings, ordinal_map);
            let rows = rows.as_deref_mut().map(|rows| (rows, path.as_str()));
            if let Some(encoded) = encode_column(output, &source, document_count, rows) {
                offsets[0].push(output.write_record(path, encoded.start, &encoded.layout));
            }
        }
        for (path, ElementColumnBuilder { column, table, .. }) in self.element_columns {
            let keys = column.string_codes.iter().map(|(key, &code)| {
                (code, ColumnValue { key: ValueKey::String(key), normalized: key, original: key })
            });
            let source = column.create_source(keys, ordinal_map);
            if let Some(mut encoded) = encode_column(output, &source, document_count, None) {
                let code_count = FIRST_VALUE_CODE + encoded.layout.dictionary.value_count;
                let elements = table.write(output, code_count, Some(&encoded.code_map), None);
                encoded.layout.elements = Some(elements);
                offsets[1].push(output.write_record(&path, encoded.start, &encoded.layout));
            }
        }
        TableLayout { document_count, directories: offsets.map(|list| output.write_slice(&list)) }
    }
}

impl ElementColumnBuilder {
    fn add_element(
        &mut self,
        context: &mut BuildContext,
        ordinal: u32,
        json: Option<&str>,
        scopes: &[Scope],
    ) {
        let mut intern_element = || {
            context.heap_bytes += VALUE_BYTES;
            let next_code = self.column.get_code_count();
            let key = context.compute_element_key(scopes);
            let code = self.column.intern_text(context, &key);
            if code == next_code {
                self.table.add_row(context, code, scopes);
            }
            code
        };
        let code = match json.map(|json| XxHash3_128::oneshot(json.as_bytes())) {
            Some(hash) => *self.known_codes.entry(hash).or_insert_with(intern_element),
            None => intern_element(),
        };
        self.column.add_entry(context, ordinal, code);
    }
}

impl ColumnBuilder {
    fn get_code_count(&self) -> u32 {
        FIRST_VALUE_CODE
            + (self.number_codes.len() + self.string_codes.len() + self.further_spellings.len())
                as u32
    }

    /// Where a row has several spellings of one instant, gives all but the smallest codes of their own.
    fn mark_further_spellings(&mut self) {
        if self.entries.windows(2).all(|pair| pair[0].0 != pair[1].0) {
            return;
        }
        let timestamps =
            HashMap::from_iter(self.string_codes.iter().filter_map(|(text, &code)| {
                let normalized = normalize_facet_text(text);
                Some((code, (normalize_timestamp(&normalized)?, text.as_str())))
            }));
        if timestamps.is_empty() {
            return;
        }
        let (first_code, mut spellings) = (self.get_code_count(), Vec::new());
        for row in self.entries.chunk_by_mut(|left, right| left.0 == right.0) {
            let codes = row.iter().map(|(_, code)| code).enumerate();
            spellings.clear();
            spellings
                .extend(codes.filter_map(|(index, code)| Some((timestamps.get(code)?, index))));
            spellings.sort_unstable();
            for equals in spellings.chunk_by(|((left, _), _), ((right, _), _)| left == right) {
                for &((_, text), index) in equals.iter().filter(|it| it.0 != equals[0].0) {
                    let next_code = first_code + self.further_spellings.len() as u32;
                    let create_entry = || (next_code, [FURTHER_SPELLING_PREFIX, text].concat());
                    row[index].1 =
                        self.further_spellings.entry(row[index].1).or_insert_with(create_entry).0;
                }
            }
        }
    }

    #[inline]
    fn add_entry(&mut self, context: &mut BuildContext, ordinal: u32, code: u32) {
        context.heap_bytes += ENTRY_BYTES;
        self.entries.push((ordinal, code));
    }

    #[inline]
    fn intern_value(
        &mut self,
        context: &mut BuildContext,
        value: FlatValue,
        in_array: bool,
    ) -> u32 {
        match value {
            FlatValue::Number(digits) => {
                let index = compute_cache_index(digits).unwrap_or(usize::MAX);
                match self.cached_codes.get(index) {
                    Some(&code @ 1..) => code,
                    _ => self.intern_number(context, digits, index),
                }
            }
            FlatValue::Bool(value) => {
                self.intern_text(context, if value { "true" } else { "false" })
            }
            FlatValue::String(text) if !text.trim_start().is_empty() => {
                self.intern_text(context, text)
            }
            FlatValue::String(_) if in_array => BLANK_ELEMENT_CODE,
            FlatValue::String(_) => BLANK_CODE,
            _ if in_array => OTHER_CODE,
            FlatValue::Null => NULL_CODE,
            FlatValue::EmptyArray | FlatValue::EmptyObject => EMPTY_CONTAINER_CODE,
        }
    }

    /// `index` is that of `digits` in `cached_codes`, which may be out of bounds.
    fn intern_number(&mut self, context: &mut BuildContext, digits: &str, index: usize) -> u32 {
        let (Some(number), next_code) = (Number::parse(digits), self.get_code_count()) else {
            return OTHER_CODE;
        };
        let code = *self.number_codes.entry(number).or_insert_with(|| {
            context.heap_bytes += VALUE_BYTES;
            next_code
        });
        if index < self.entries.len() * MAX_CACHED_CODES_PER_ENTRY {
            let added_count = (index + 1).saturating_sub(self.cached_codes.len());
            context.heap_bytes += added_count * size_of::<u32>();
            self.cached_codes.resize(self.cached_codes.len() + added_count, 0);
            self.cached_codes[index] = code;
        }
        code
    }

    fn intern_text(&mut self, context: &mut BuildContext, text: &str) -> u32 {
        self.string_codes.get(text).copied().unwrap_or_else(|| {
            let code = self.get_code_count();
            context.heap_bytes += VALUE_BYTES + 3 * text.len();
            self.string_codes.insert(text.into(), code);
            code
        })
    }

    fn create_source<'a>(
        &'a self,
        strings: impl Iterator<Item = (u32, ColumnValue<'a>)>,
        ordinal_map: Option<&'a [u32]>,
    ) -> BuiltColumn<'a> {
        let numbers = self.number_codes.iter();
        let numbers = numbers.map(|(&number, &code)| (code, ColumnValue::from_number(number)));
        let mut values = Vec::from_iter(numbers.chain(strings));
        values.sort_unstable_by(|left, right| left.1.cmp(&right.1));
        let mut ranks = vec![0; self.get_code_count() as usize];
        values.iter().zip(0..).for_each(|(&(code, _), rank)| ranks[code as usize] = rank);
        BuiltColumn { entries: &self.entries, ordinal_map, values, ranks }
    }
}

/// For a short JSON number with no decimals or with two, returns a small integer that determines it.
#[inline]
fn compute_cache_index(digits: &str) -> Option<usize> {
    let parse_digits = |initial: usize, digits: &[u8]| {
        digits.iter().try_fold(initial, |value, byte| {
            byte.is_ascii_digit().then(|| value * 10 + usize::from(byte - b'0'))
        })
    };
    match digits.as_bytes() {
        bytes if bytes.len() > 7 => None,
        [integer @ .., b'.', tenths, hundredths] => {
            Some(parse_digits(parse_digits(0, integer)?, &[*tenths, *hundredths])? * 2 + 1)
        }
        integer => Some(parse_digits(0, integer)? * 2),
    }
}

struct BuiltColumn<'a> {
    entries: &'a [(u32, u32)],
    ordinal_map: Option<&'a [u32]>,
    /// In ascending order, with their codes.
    values: Vec<(u32, ColumnValue<'a>)>,
    /// For each code, its index in `values`.
    ranks: Vec<u32>,
}

impl EntrySource for BuiltColumn<'_> {
    fn estimate_entry_count(&self) -> usize {
        self.entries.len()
    }

    fn visit_entries(&self, mut visit: impl FnMut(u32, u32)) {
        for &(ordinal, code) in self.entries {
            visit(self.ordinal_map.map_or(ordinal, |map| map[ordinal as usize]), code);
        }
    }
}

impl ValueSource for BuiltColumn<'_> {
    fn get_code_count(&self) -> usize {
        self.ranks.len()
    }

    fn get_value(&self, source_code: u32) -> ColumnValue<'_> {
        self.values[self.ranks[source_code as usize] as usize].1
    }

    fn iterate_values(
        &self,
        is_used: impl Fn(u32) -> bool + Copy,
    ) -> impl Iterator<Item = (u32, ColumnValue<'_>)> {
        self.values.iter().copied().filter(move |&(code, _)| is_used(code))
    }
}

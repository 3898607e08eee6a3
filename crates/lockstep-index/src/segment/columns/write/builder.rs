//! Builds a column section from documents that fit in memory.

use std::collections::BTreeMap;

use compact_str::CompactString;
use foldhash::HashMap;
use twox_hash::XxHash3_128;

use super::dotted_keys::collect_objects_beside_arrays;
use super::scope::{Part, Scope};
use super::short_numbers::ShortNumbers;
use crate::columns::layout::*;
use crate::columns::value::FURTHER_SPELLING_PREFIX;
use crate::columns::{Number, normalize_facet_text, normalize_timestamp};
use crate::{FlatDocument, FlatField, FlatValue, Flattener, Settings, iterate_parent_paths};

/// The approximate heap bytes of each part of a builder, including those of encoding it.
const PATH_BYTES: usize = 500;
const VALUE_BYTES: usize = 160;
const ENTRY_BYTES: usize = 24;

/// Accumulates the values of filterable, sortable and distinct fields.
pub(crate) struct ColumnsBuilder<'a> {
    flattener: Flattener,
    context: BuildContext<'a>,
    table: TableBuilder,
    document_count: u32,
}

/// A [`ColumnsBuilder`] between two documents, without its settings.
pub(super) struct SuspendedBuilder {
    flattener: Flattener,
    heap_bytes: usize,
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
pub(super) struct TableBuilder {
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
pub(super) struct ColumnBuilder {
    pub number_codes: HashMap<Number, u32>,
    /// Those that `entries` has as keys, until [`Self::finish_column`] gives them codes.
    short_numbers: ShortNumbers,
    /// The numbers that had keys. One may equal another, or one of `number_codes`.
    pub resolved_numbers: Vec<(Number, u32)>,
    pub string_codes: HashMap<CompactString, u32>,
    /// The code and the prefixed text of each further spelling, by the code of its plain text. See
    /// `ColumnValue::is_further_spelling`.
    pub further_spellings: HashMap<u32, (u32, String)>,
    /// Pairs of an ordinal and a code.
    pub entries: Vec<(u32, u32)>,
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

    pub(super) fn suspend(self) -> SuspendedBuilder {
        let Self { flattener, context, table, document_count } = self;
        SuspendedBuilder { flattener, heap_bytes: context.heap_bytes, table, document_count }
    }

    /// `settings` have the columns of those with which `suspended` began.
    pub(super) fn resume(suspended: SuspendedBuilder, settings: &'a Settings) -> Self {
        let SuspendedBuilder { flattener, heap_bytes, table, document_count } = suspended;
        let context = BuildContext { heap_bytes, ..Self::new(settings).context };
        Self { flattener, context, table, document_count }
    }

    pub(super) fn get_settings(&self) -> &'a Settings {
        self.context.settings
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

    /// Returns the complete table and its document count.
    pub(super) fn into_table(mut self) -> (TableBuilder, u32) {
        self.table.finish_columns();
        (self.table, self.document_count)
    }

    /// The heap bytes of the table without those of encoding its entries.
    pub(super) fn estimate_table_bytes(&self) -> usize {
        let entry_count: usize = self.table.columns.iter().map(|it| it.entries.len()).sum();
        self.context.heap_bytes - entry_count * ENTRY_BYTES / 2
    }
}

impl TableBuilder {
    fn finish_columns(&mut self) {
        self.columns.iter_mut().for_each(ColumnBuilder::finish_column);
        self.element_columns.values_mut().for_each(|it| it.table.finish_columns());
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

    pub fn iterate_columns(&self) -> impl Iterator<Item = (&str, &ColumnBuilder)> {
        self.column_indexes.iter().map(|(path, &index)| (path.as_str(), &self.columns[index]))
    }

    /// Each column comes with the table of its elements.
    pub fn iterate_element_columns(&self) -> impl Iterator<Item = (&str, &ColumnBuilder, &Self)> {
        self.element_columns.iter().map(|(path, it)| (path.as_str(), &it.column, &it.table))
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
    pub fn get_code_count(&self) -> u32 {
        let number_count = self.number_codes.len() + self.resolved_numbers.len();
        FIRST_VALUE_CODE
            + (number_count + self.string_codes.len() + self.further_spellings.len()) as u32
    }

    fn finish_column(&mut self) {
        let (first_code, numbers) =
            (self.get_code_count(), std::mem::take(&mut self.short_numbers));
        self.resolved_numbers = numbers.assign_codes(first_code, &mut self.entries);
        self.mark_further_spellings();
    }

    /// Where a row has several spellings of one instant, gives all but the smallest codes of their own.
    fn mark_further_spellings(&mut self) {
        if self.string_codes.is_empty()
            || self.entries.windows(2).all(|pair| pair[0].0 != pair[1].0)
        {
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
                match self.short_numbers.insert_number(digits, self.entries.len()) {
                    Some((key, is_new)) => {
                        context.heap_bytes += usize::from(is_new) * VALUE_BYTES;
                        key
                    }
                    None => self.intern_number(context, digits),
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

    fn intern_number(&mut self, context: &mut BuildContext, digits: &str) -> u32 {
        let (Some(number), next_code) = (Number::parse(digits), self.get_code_count()) else {
            return OTHER_CODE;
        };
        *self.number_codes.entry(number).or_insert_with(|| {
            context.heap_bytes += VALUE_BYTES;
            next_code
        })
    }

    fn intern_text(&mut self, context: &mut BuildContext, text: &str) -> u32 {
        self.string_codes.get(text).copied().unwrap_or_else(|| {
            let code = self.get_code_count();
            context.heap_bytes += VALUE_BYTES + 3 * text.len();
            self.string_codes.insert(text.into(), code);
            code
        })
    }
}

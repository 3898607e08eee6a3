//! Builds the column section of a segment from flattened documents.

use std::collections::BTreeMap;

use foldhash::HashMap;

use super::column::{EMPTY_CODE, FIRST_VALUE_CODE, NULL_CODE, OTHER_CODE, append_directory};
use super::encode::{Entry, encode_column};
use super::{ColumnValue, Number, normalize_facet_text};
use crate::{FlatDocument, FlatValue, Settings};

/// Accumulates the values of filterable, sortable and distinct fields.
pub struct ColumnsBuilder<'a> {
    settings: &'a Settings,
    document_count: u32,
    /// Indexed by `FlatField::path_id`.
    targets: Vec<Option<PathTargets>>,
    column_indexes: BTreeMap<String, usize>,
    columns: Vec<ColumnBuilder>,
}

/// The columns that a value at one path is written to.
struct PathTargets {
    column_index: Option<usize>,
    /// The columns of enclosing objects, for `EXISTS`.
    ancestor_indexes: Vec<usize>,
}

/// Codes are provisional: they number the distinct values in order of appearance.
#[derive(Default)]
struct ColumnBuilder {
    number_codes: HashMap<Number, u32>,
    string_codes: HashMap<Box<str>, u32>,
    entries: Vec<Entry>,
}

impl<'a> ColumnsBuilder<'a> {
    pub fn new(settings: &'a Settings) -> Self {
        Self {
            settings,
            document_count: 0,
            targets: Vec::new(),
            column_indexes: BTreeMap::new(),
            columns: Vec::new(),
        }
    }

    /// Adds the document with the next ordinal.
    pub fn add_document(&mut self, document: &FlatDocument) {
        self.add_document_at(self.document_count, document);
    }

    pub(super) fn add_document_at(&mut self, ordinal: u32, document: &FlatDocument) {
        assert!(ordinal >= self.document_count, "ordinal {ordinal} is not ascending");
        self.document_count = ordinal + 1;
        for field in document.iter() {
            let path_id = field.path_id as usize;
            if self.targets.len() <= path_id {
                self.targets.resize_with(path_id + 1, || None);
            }
            let targets = self.targets[path_id].get_or_insert_with(|| {
                let mut find_column = |path: &str| {
                    self.settings.has_column(path).then(|| {
                        *self.column_indexes.entry(path.to_owned()).or_insert_with(|| {
                            self.columns.push(ColumnBuilder::default());
                            self.columns.len() - 1
                        })
                    })
                };
                let ancestors = field.path.match_indices('.').map(|(end, _)| &field.path[..end]);
                PathTargets {
                    column_index: find_column(field.path),
                    ancestor_indexes: ancestors.filter_map(find_column).collect(),
                }
            });
            for &index in &targets.ancestor_indexes {
                let entry = Entry { ordinal, code: OTHER_CODE };
                if self.columns[index].entries.last() != Some(&entry) {
                    self.columns[index].entries.push(entry);
                }
            }
            if let Some(index) = targets.column_index {
                let column = &mut self.columns[index];
                let code = column.intern_value(field.value, field.in_array);
                column.entries.push(Entry { ordinal, code });
            }
        }
    }

    /// Returns the section that [`super::Columns::open`] reads.
    pub fn finish(mut self) -> Vec<u8> {
        let mut section = Vec::new();
        let mut layouts = Vec::with_capacity(self.columns.len());
        for (path, &index) in &self.column_indexes {
            let column = std::mem::take(&mut self.columns[index]);
            let strings: Vec<_> = (column.string_codes.iter())
                .map(|(original, &code)| (code, normalize_facet_text(original), original))
                .collect();
            let value_count = strings.len() + column.number_codes.len();
            let mut values = vec![ColumnValue::from_text("", ""); value_count];
            for (code, normalized, original) in &strings {
                values[(code - FIRST_VALUE_CODE) as usize] =
                    ColumnValue::from_text(normalized, original);
            }
            for (number, code) in column.number_codes {
                values[(code - FIRST_VALUE_CODE) as usize] = ColumnValue::from_number(number);
            }
            let layout = encode_column(&mut section, &values, column.entries, self.document_count);
            layouts.push((path.as_str(), layout));
        }
        append_directory(section, &layouts)
    }
}

impl ColumnBuilder {
    fn intern_value(&mut self, value: FlatValue<'_>, in_array: bool) -> u32 {
        let next_code =
            FIRST_VALUE_CODE + (self.number_codes.len() + self.string_codes.len()) as u32;
        let text = match value {
            FlatValue::Number(digits) => {
                return Number::parse(digits).map_or(OTHER_CODE, |number| {
                    *self.number_codes.entry(number).or_insert(next_code)
                });
            }
            FlatValue::Bool(true) => "true",
            FlatValue::Bool(false) => "false",
            FlatValue::String(text) if !text.is_empty() => text,
            _ if in_array => return OTHER_CODE,
            FlatValue::Null => return NULL_CODE,
            FlatValue::String(_) | FlatValue::EmptyArray | FlatValue::EmptyObject => {
                return EMPTY_CODE;
            }
        };
        self.string_codes.get(text).copied().unwrap_or_else(|| {
            self.string_codes.insert(text.into(), next_code);
            next_code
        })
    }
}

impl Settings {
    /// Whether the dotted `path` is filterable, facet-searchable, sortable, distinct or ranked by.
    pub fn has_column(&self, path: &str) -> bool {
        let features = self.get_filterable_features(path);
        features.is_some_and(|features| features.is_filterable() || features.facet_search)
            || self.is_sortable(path)
            || self.distinct_attribute.as_deref() == Some(path)
            || self.ranking_rules.iter().any(|rule| rule.attribute() == Some(path))
    }
}

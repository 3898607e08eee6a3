//! Builds the column section of a segment from flattened documents.

use std::collections::BTreeMap;
use std::convert::Infallible;

use compact_str::CompactString;
use foldhash::HashMap;

use super::column::{EMPTY_CODE, FIRST_VALUE_CODE, NULL_CODE, OTHER_CODE, assemble_section};
use super::encode::{EncodedColumn, Entry, encode_column};
use super::{ColumnValue, Number, normalize_facet_text};
use crate::parallel::map_in_parallel;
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

/// Codes are provisional: they number the distinct values in no particular order.
#[derive(Default)]
struct ColumnBuilder {
    number_codes: HashMap<Number, u32>,
    string_codes: HashMap<CompactString, u32>,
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

    /// Adds the documents of `other` after those of `self`. The builders may use different flatteners.
    pub fn append(&mut self, other: Self) {
        self.append_at(self.document_count, other);
    }

    pub(super) fn append_at(&mut self, ordinal_offset: u32, mut other: Self) {
        self.document_count = self.document_count.max(ordinal_offset + other.document_count);
        let mut sources: Vec<_> = self.columns.iter().map(|_| ColumnBuilder::default()).collect();
        for (path, other_index) in other.column_indexes {
            let index = *self.column_indexes.entry(path).or_insert(sources.len());
            sources.resize_with(self.column_indexes.len(), ColumnBuilder::default);
            sources[index] = std::mem::take(&mut other.columns[other_index]);
        }
        self.columns.resize_with(sources.len(), ColumnBuilder::default);
        let pairs = self.columns.iter_mut().zip(sources).collect();
        let Ok(_) = map_in_parallel(pairs, |(column, source)| {
            column.append(ordinal_offset, source);
            Ok::<_, Infallible>(())
        });
    }

    /// Returns the section that [`super::Columns::open`] reads.
    pub fn finish(mut self) -> Vec<u8> {
        let columns = (self.column_indexes.iter())
            .map(|(path, &index)| (path.as_str(), std::mem::take(&mut self.columns[index])))
            .collect();
        let Ok(encoded) = map_in_parallel(columns, |(path, column)| {
            Ok::<_, Infallible>((path, column.encode(self.document_count)))
        });
        assemble_section(encoded)
    }
}

impl ColumnBuilder {
    fn get_code_count(&self) -> u32 {
        FIRST_VALUE_CODE + (self.number_codes.len() + self.string_codes.len()) as u32
    }

    fn append(&mut self, ordinal_offset: u32, other: Self) {
        let mut codes: Vec<_> = (0..other.get_code_count()).collect();
        for (number, code) in other.number_codes {
            let next_code = self.get_code_count();
            codes[code as usize] = *self.number_codes.entry(number).or_insert(next_code);
        }
        for (text, code) in other.string_codes {
            let next_code = self.get_code_count();
            codes[code as usize] = *self.string_codes.entry(text).or_insert(next_code);
        }
        self.entries.extend(other.entries.into_iter().map(|entry| Entry {
            ordinal: entry.ordinal + ordinal_offset,
            code: codes[entry.code as usize],
        }));
    }

    fn encode(self, document_count: u32) -> EncodedColumn {
        let strings: Vec<_> = (self.string_codes.iter())
            .map(|(original, &code)| (code, normalize_facet_text(original), original))
            .collect();
        let value_count = strings.len() + self.number_codes.len();
        let mut values = vec![ColumnValue::from_text("", ""); value_count];
        for (code, normalized, original) in &strings {
            values[(code - FIRST_VALUE_CODE) as usize] =
                ColumnValue::from_text(normalized, original);
        }
        for (number, code) in self.number_codes {
            values[(code - FIRST_VALUE_CODE) as usize] = ColumnValue::from_number(number);
        }
        encode_column(&values, self.entries, document_count)
    }

    fn intern_value(&mut self, value: FlatValue<'_>, in_array: bool) -> u32 {
        let next_code = self.get_code_count();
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

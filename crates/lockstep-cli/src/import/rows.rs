//! The rows of an import, sorted into accepted and rejected ones.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::ops::Bound;

use anyhow::{Context, Result, anyhow, ensure};
use lockstep_index::PriceListFormat;
use lockstep_ingest::document::{
    RawField, infer_primary_key, iterate_fields, requires_distinct_ids, unescape_string,
};
use lockstep_ingest::payload::{
    RowOptions, WriteContext, read_payload_rows, read_row_id, split_type_suffix,
};
use lockstep_types::DocumentFormat;
use serde_json::value::RawValue;

use super::json_text::{find_value, is_equal_json};
use super::source::Source;

pub(super) struct Row {
    pub line: usize,
    /// Empty until `assign_ids`.
    pub id: String,
    /// Canonical JSON.
    pub document: String,
    /// The row as the file has it, if rejected rows are saved.
    text: Vec<u8>,
}

pub(super) struct RejectedRow {
    pub message: String,
    /// The message without its location.
    pub cause: String,
    pub line: usize,
    text: Vec<u8>,
}

#[derive(Clone, Default)]
pub(super) struct ReadOptions {
    pub write: WriteContext,
    pub renamed_columns: BTreeMap<String, String>,
    /// The attributes of typed columns in which other text stays text.
    pub mixed_attributes: BTreeSet<String>,
    pub omits_empty_cells: bool,
    /// The column whose empty cells are kept, because a row without it overwrites any version.
    pub version_column: Option<String>,
    /// The lines that an earlier read rejected. With any, each row keeps its text.
    pub rejected_lines: BTreeSet<usize>,
    /// The cause for each line that is invalid for the index.
    pub line_errors: BTreeMap<usize, String>,
    /// The ids of an untyped key column that the index stores as integers.
    pub integer_ids: HashSet<String>,
    /// Set for a price index, once the columns have their final names.
    pub price_list_format: Option<PriceListFormat>,
}

pub(super) struct Rows {
    /// After `assign_ids`, one for each distinct document.
    pub accepted: Vec<Row>,
    pub rejected: Vec<RejectedRow>,
    /// The rows that add nothing to accepted ones.
    pub repeated: Vec<Row>,
    /// The header cells, or the top-level keys of all JSON rows, before any renaming.
    pub columns: BTreeSet<String>,
    /// Empty until `assign_ids`.
    pub primary_key: String,
    /// The text before the first row.
    preamble: Vec<u8>,
    source: Source,
    price_list_format: Option<PriceListFormat>,
    is_modified: bool,
}

impl Rows {
    pub fn read(source: &Source, options: &ReadOptions) -> Result<Self> {
        let mut rows = Self {
            accepted: Vec::new(),
            rejected: Vec::new(),
            repeated: Vec::new(),
            columns: BTreeSet::new(),
            primary_key: String::new(),
            preamble: Vec::new(),
            source: source.clone(),
            price_list_format: options.price_list_format.clone(),
            is_modified: !options.renamed_columns.is_empty() || source.sheet.is_some(),
        };
        let row_options = RowOptions {
            format: source.format,
            write: options.write.clone(),
            charset: source.charset.as_deref(),
            renamed_columns: options.renamed_columns.clone(),
            mixed_attributes: options.mixed_attributes.clone(),
            locale_attributes: match options.price_list_format {
                Some(_) => &PriceListFormat::AMOUNT_ATTRIBUTES,
                None => &[],
            },
            number_cells: source.sheet.as_ref().map(|sheet| &sheet.number_cells[..]),
            rejected_lines: options.rejected_lines.clone(),
        };
        let header = read_payload_rows(&row_options, &source.bytes, |row| {
            let text =
                if options.rejected_lines.is_empty() { Vec::new() } else { row.text.to_vec() };
            let line = row.line;
            let document = match source.find_row_error(line).or(options.line_errors.get(&line)) {
                Some(cause) => Err(anyhow!("{cause}")),
                None => row.document.map_err(Into::into),
            };
            match document.and_then(|json| rows.rewrite_document(json, options)) {
                Ok(document) => rows.accepted.push(Row { line, id: String::new(), document, text }),
                Err(error) => rows.reject_row(line, text, &error.to_string()),
            }
        })?;
        rows.columns.extend(header.labels);
        rows.is_modified |= header.differs_in_version_2;
        rows.preamble =
            source.sheet.as_ref().map_or(header.text, |sheet| sheet.rejects_header.clone());
        Ok(rows)
    }

    pub fn list_column_names(&self) -> BTreeSet<&str> {
        let is_csv = self.source.is_csv();
        let names = self
            .columns
            .iter()
            .map(|label| if is_csv { split_type_suffix(label).0 } else { label });
        names.collect()
    }

    /// Renames the attributes of JSON, which has no header, and omits the empty cells of CSV.
    fn rewrite_document(&mut self, document: &str, options: &ReadOptions) -> Result<String> {
        let mut output = vec![b'{'];
        for field in iterate_fields(document) {
            let name = field.name();
            let new_name = options.renamed_columns.get(&*name).filter(|_| !self.source.is_csv());
            if !self.source.is_csv() && !self.columns.contains(&*name) {
                self.columns.insert(name.to_string());
            }
            if options.omits_empty_cells
                && self.source.is_csv()
                && is_empty_cell(field.value)
                && options.version_column.as_deref() != Some(&name)
            {
                self.is_modified = true;
            } else if let Some(new_name) = new_name.filter(|new_name| **new_name != name) {
                for other_name in iterate_fields(document).map(|other| other.name()) {
                    let other_target = options
                        .renamed_columns
                        .get(&*other_name)
                        .map_or(&*other_name, String::as_str);
                    ensure!(
                        other_name == name || other_target != new_name,
                        "it has both `{name}` and `{other_name}`"
                    );
                }
                let key = serde_json::to_string(new_name)?;
                RawField { key: &key[1..key.len() - 1], ..field }.append_to(&mut output);
            } else {
                field.append_to(&mut output);
            }
        }
        output.push(b'}');
        Ok(String::from_utf8(output)?)
    }

    fn reject_row(&mut self, line: usize, text: Vec<u8>, cause: &str) {
        let location = self.source.describe_line(line);
        let cause = cause.replace(&format!("at line {line} "), &format!("at {location} "));
        let note = self.source.find_escape_note(line).map_or("", String::as_str);
        self.rejected.push(RejectedRow {
            message: format!("{location}: {cause}{note}"),
            cause,
            line,
            text,
        });
    }

    /// Rejects rows without a valid id, and all rows of an id whose rows conflict. The rows of an
    /// update conflict only if they give one attribute different values.
    pub fn assign_ids(&mut self, primary_key: Option<&str>, is_update: bool) -> Result<()> {
        let Some(first_row) = self.accepted.first() else { return Ok(()) };
        self.primary_key = match primary_key {
            Some(key) => key.to_owned(),
            None => infer_primary_key(&first_row.document).with_context(|| {
                match self.rejected.first() {
                    // A title above the header hides the key's column.
                    Some(row) => format!(
                        "correct {}; or pass --primary-key",
                        row.message.trim_end_matches('.')
                    ),
                    None => "pass --primary-key".to_owned(),
                }
            })?,
        };
        for mut row in std::mem::take(&mut self.accepted) {
            // The decimals of a mask such as `00.00` are no sign of a reformatted CSV cell.
            let format = match self.source.find_unpadded_id(row.line) {
                Some(_) => DocumentFormat::Ndjson,
                None => self.source.format,
            };
            let check_price_cells = |id| {
                let mut formats = self.price_list_format.iter();
                formats.try_for_each(|it| it.check_cells(id, &row.document, self.source.format))?;
                Ok(id)
            };
            match read_row_id(format, &row.document, &self.primary_key).and_then(check_price_cells)
            {
                Ok(id) => {
                    row.id = unescape_string(id).into_owned();
                    self.accepted.push(row);
                }
                Err(error) => self.reject_row(row.line, row.text, &error.message),
            }
        }
        let (conflicts, repeated_positions) = find_repeated_ids(&self.accepted, is_update);
        if primary_key.is_none() && requires_distinct_ids(&self.primary_key) {
            let mut documents = HashMap::new();
            for Row { id, document, .. } in &self.accepted {
                ensure!(
                    *documents.entry(id).or_insert(document) == document,
                    "the only candidate for the primary key, `{}`, repeats the value `{id}` in rows \
                     with different values; pass --primary-key",
                    self.primary_key
                );
            }
        }
        self.is_modified |= !repeated_positions.is_empty();
        for (position, row) in std::mem::take(&mut self.accepted).into_iter().enumerate() {
            if let Some(lines) = conflicts.get(&row.id) {
                let [first, second] = lines.map(|line| self.source.describe_line(line));
                let cause = format!(
                    "{first} and {second} give the `{}` `{}` different values",
                    self.primary_key, row.id
                );
                self.reject_row(row.line, row.text, &cause);
            } else if repeated_positions.contains(&position) {
                self.repeated.push(row);
            } else {
                self.accepted.push(row);
            }
        }
        self.rejected.sort_by_key(|row| row.line);
        Ok(())
    }

    /// Writes the `ids` as integers.
    pub fn convert_integer_ids(&mut self, ids: &HashSet<String>) -> Result<()> {
        for row in self.accepted.iter_mut().filter(|row| ids.contains(&row.id)) {
            let mut output = vec![b'{'];
            for field in iterate_fields(&row.document) {
                let value = if field.name() == self.primary_key { &row.id } else { field.value };
                RawField { value, ..field }.append_to(&mut output);
            }
            output.push(b'}');
            self.is_modified |= output != row.document.as_bytes();
            row.document = String::from_utf8(output)?;
        }
        Ok(())
    }

    /// Whether the server would read the accepted rows from the source as it is.
    pub fn equals_source(&self) -> bool {
        (!self.is_modified || self.accepted.is_empty()) && self.rejected.is_empty()
    }

    pub fn encode_ndjson(&self) -> String {
        self.accepted.iter().flat_map(|row| [&row.document, "\n"]).collect()
    }

    /// The rejected rows under the source's header, so that they can be corrected and imported.
    pub fn format_rejects(&self) -> Vec<u8> {
        if self.source.format == DocumentFormat::Json && !self.rejected.is_empty() {
            let elements = Vec::from_iter(self.rejected.iter().map(|row| &row.text[..]));
            return [&self.preamble[..], b"[\n", &elements.join(&b",\n"[..]), b"\n]\n"].concat();
        }
        let lines = self.rejected.iter().flat_map(|row| [&row.text[..], b"\n"]);
        std::iter::once(&self.preamble[..]).chain(lines).collect::<Vec<_>>().concat()
    }
}

fn is_empty_cell(json: &str) -> bool {
    json == "null"
        || (json.starts_with('"') && unescape_string(&json[1..json.len() - 1]).trim().is_empty())
}

/// The JSON value and the line of each top-level key.
type RowValues<'a> = BTreeMap<&'a str, (&'a str, usize)>;

/// Returns the line of an `earlier` value that a `later` one changes or removes, where one of them has
/// a dotted key and the other an object for its parent.
fn find_nested_conflict(earlier: &RowValues, later: &RowValues) -> Option<usize> {
    let parse_json = |json| serde_json::from_str::<&RawValue>(json).ok();
    let compare_nested = |object, path, value| {
        Some(is_equal_json(find_value(parse_json(object)?, path)?, parse_json(value)?))
    };
    later.iter().find_map(|(key, &(value, _))| {
        let changed_line = key.match_indices('.').find_map(|(offset, _)| {
            let parent = &key[..offset];
            let &(object, line) = earlier.get(parent).filter(|_| !later.contains_key(parent))?;
            (!compare_nested(object, &key[offset + 1..], value)?).then_some(line)
        });
        if changed_line.is_some() || !value.starts_with('{') {
            return changed_line;
        }
        let prefix = format!("{key}.");
        let bounds = (Bound::Included(prefix.as_str()), Bound::Unbounded);
        (earlier.range::<str, _>(bounds))
            .map_while(|(name, child)| Some((name, name.strip_prefix(&prefix)?, child)))
            .find(|(name, path, (child, _))| {
                !later.contains_key(*name) && compare_nested(value, path, child) != Some(true)
            })
            .map(|(.., (_, line))| *line)
    })
}

/// Returns two conflicting lines for each id that has some, and the positions in `rows` of the rows
/// that add nothing to earlier ones.
fn find_repeated_ids(
    rows: &[Row],
    is_update: bool,
) -> (HashMap<String, [usize; 2]>, BTreeSet<usize>) {
    let mut first_rows = HashMap::with_capacity(rows.len());
    let mut merged_values = HashMap::new();
    let (mut conflicts, mut repeated_positions) = (HashMap::new(), BTreeSet::new());
    let list_values = |row| -> BTreeMap<_, _> {
        let Row { document, line, .. }: &Row = row;
        iterate_fields(document).map(|field| (field.key, (field.value, *line))).collect()
    };
    for (position, row) in rows.iter().enumerate() {
        let first_row = *first_rows.entry(&row.id).or_insert(row);
        if std::ptr::eq(first_row, row) {
            continue;
        }
        let known_values = merged_values.entry(&row.id).or_insert_with(|| list_values(first_row));
        let (values, known_count) = (list_values(row), known_values.len());
        let mut other_line =
            (!is_update && !values.keys().eq(known_values.keys())).then_some(first_row.line);
        other_line = other_line.or_else(|| find_nested_conflict(known_values, &values));
        for (key, (value, line)) in values {
            let (known_value, known_line) = *known_values.entry(key).or_insert((value, line));
            other_line = other_line.or((known_value != value).then_some(known_line));
        }
        if let Some(other_line) = other_line {
            conflicts.entry(row.id.clone()).or_insert([other_line, row.line]);
        } else if known_values.len() == known_count {
            repeated_positions.insert(position);
        }
    }
    (conflicts, repeated_positions)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use lockstep_ingest::payload::convert_payload_to_ndjson;

    use super::*;

    /// A node of release 0.3.0 may still apply the rules of cluster version 2.
    #[test]
    fn a_file_is_uploaded_unchanged_only_if_no_cluster_version_reads_other_documents() {
        let amounts = ["1049", "1.049", "34,90", "34.90", "$ 1.049", "$ 34,90", "1,049 €", "$-"];
        let (format, mut unchanged_count) = (DocumentFormat::Csv { delimiter: None }, 0);
        let build_files =
            |first| amounts.map(|it| format!("id;price:number\nA1;{first}\nA2;{it}\n"));
        let files = amounts.into_iter().flat_map(build_files);
        for file in files.chain(["id;price :number\nA1;5\n".to_owned()]) {
            let source = Source {
                bytes: file.clone().into(),
                format,
                charset: None,
                sheet: None,
                title: vec![],
            };
            let rows = Rows::read(&source, &ReadOptions::default()).unwrap();
            if !rows.equals_source() {
                continue;
            }
            unchanged_count += 1;
            for version in 2..=lockstep_types::ENGINE_VERSION {
                let result =
                    convert_payload_to_ndjson(format, Arc::new(file.clone()), version, 1 << 20);
                if let Ok(documents) = result {
                    assert_eq!(
                        documents.unwrap(),
                        rows.encode_ndjson(),
                        "{file:?} in version {version}"
                    );
                }
            }
        }
        assert!(unchanged_count > 10, "unchanged_count is {unchanged_count}");
    }
}

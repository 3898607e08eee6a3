//! Gives the untyped columns of an update the types of the values that they replace.

use std::collections::BTreeMap;

use anyhow::{Result, bail};
use lockstep_index::{iterate_fields, parse_number_spelling, split_type_suffix, unescape_string};
use serde_json::value::RawValue;

use super::json_text::{find_value, is_number};
use super::rows::{ReadOptions, Rows};
use super::stored_index::{PAGE_LENGTH, StoredIndex};

/// The kinds of an attribute's stored values.
#[derive(Clone, Copy, Default)]
struct StoredKinds {
    has_numbers: bool,
    has_booleans: bool,
    /// Text that could have been a number or a boolean, unlike `on request`.
    has_literal_text: bool,
    has_other_text: bool,
    has_values: bool,
}

impl StoredKinds {
    fn record_value(&mut self, value: &RawValue) {
        let json = value.get();
        self.has_numbers |= is_number(value);
        self.has_booleans |= is_boolean(json);
        self.has_literal_text |= find_text(json).is_some_and(is_literal);
        self.has_other_text |=
            find_text(json).is_some_and(|text| !text.is_empty() && !is_literal(text));
        self.has_values |= !matches!(json, "null" | "\"\"");
    }

    fn count_types(self) -> usize {
        [self.has_numbers, self.has_booleans, self.has_literal_text]
            .into_iter()
            .filter(|has| *has)
            .count()
    }
}

#[derive(Default)]
struct UntypedColumn<'a> {
    /// The name in the file.
    name: &'a str,
    stored: StoredKinds,
    /// Whether a cell can be read as a number or a boolean.
    has_literals: bool,
    has_codes: bool,
}

fn find_text(json: &str) -> Option<&str> {
    json.strip_prefix('"')?.strip_suffix('"').map(str::trim)
}

fn is_boolean(text: &str) -> bool {
    text.eq_ignore_ascii_case("true") || text.eq_ignore_ascii_case("false")
}

fn is_literal(text: &str) -> bool {
    is_boolean(text) || parse_number_spelling(&unescape_string(text)).is_some()
}

/// Whether `json` is text that a number would not preserve, such as `0451` or `12E3`.
fn is_code(json: &str) -> bool {
    let is_digits = |text: &str| text.len() > 1 && text.bytes().all(|byte| byte.is_ascii_digit());
    find_text(json).is_some_and(|text| {
        (text.starts_with('0') && is_digits(text))
            || (text.contains(['e', 'E']) && is_digits(&text.replacen(['e', 'E'], "", 1)))
    })
}

/// Adds the types to `options`, under which `rows` were read. Returns whether it added any.
pub(super) async fn infer_column_types(
    index: &StoredIndex<'_>,
    rows: &Rows,
    options: &mut ReadOptions,
) -> Result<bool> {
    let mut columns = BTreeMap::new();
    for (name, suffix) in rows.columns.iter().map(|label| split_type_suffix(label)) {
        let label = options.renamed_columns.get(name).map_or(name, String::as_str);
        let is_typed = !suffix.is_empty() || !split_type_suffix(label).1.is_empty();
        if !is_typed && label != rows.primary_key && index.may_have_attribute(label) {
            columns.insert(label.to_owned(), UntypedColumn { name, ..Default::default() });
        }
    }
    for field in rows.accepted.iter().flat_map(|row| iterate_fields(&row.document)) {
        if let Some(column) = columns.get_mut(&*field.name()) {
            column.has_literals =
                column.has_literals || find_text(field.value).is_some_and(is_literal);
            column.has_codes |= is_code(field.value);
        }
    }
    read_stored_kinds(index, rows, &mut columns).await?;

    let mut has_new_types = false;
    for (attribute, UntypedColumn { name, stored, has_literals, has_codes }) in columns {
        let suffix = if stored.has_numbers { ":number" } else { ":boolean" };
        match stored.count_types() {
            1 if !stored.has_literal_text => {}
            2.. if has_literals && !has_codes => bail!(
                "nothing was imported, because the stored values of `{attribute}` have several \
                 types; pass --map '{name}={attribute}{suffix}' or --map '{name}={attribute}:string'"
            ),
            _ => continue,
        }
        for row in rows.accepted.iter().filter(|_| has_codes && stored.has_numbers) {
            let mut fields = iterate_fields(&row.document);
            if let Some(field) =
                fields.find(|field| field.name() == attribute && is_code(field.value))
            {
                let cause = format!(
                    "the stored values of `{attribute}` are numbers, but {} is probably a code \
                     (pass --map '{name}={attribute}:string' or --map '{name}={attribute}:number')",
                    field.value
                );
                options.line_errors.insert(row.line, cause);
            }
        }
        if stored.has_other_text {
            options.mixed_attributes.insert(attribute.clone());
        }
        options.renamed_columns.insert(name.to_owned(), format!("{attribute}{suffix}"));
        has_new_types = true;
    }
    Ok(has_new_types)
}

/// Reads the documents that `rows` update. For a column whose type they do not show, it reads the
/// index up to the first page that has a value.
async fn read_stored_kinds(
    index: &StoredIndex<'_>,
    rows: &Rows,
    columns: &mut BTreeMap<String, UntypedColumn<'_>>,
) -> Result<()> {
    let names = Vec::from_iter(columns.keys().cloned());
    let mut names = Vec::from_iter(names.iter().map(String::as_str));
    let record_document = |columns: &mut BTreeMap<String, UntypedColumn>,
                           names: &[&str],
                           document: &RawValue| {
        for (name, column) in columns.iter_mut().filter(|(name, _)| names.contains(&name.as_str()))
        {
            find_value(document, name).inspect(|value| column.stored.record_value(value));
        }
    };
    for page in rows.accepted.chunks(PAGE_LENGTH).take_while(|_| !names.is_empty()) {
        let documents = index.fetch_documents(&Vec::from_iter(page), &names).await?;
        documents.values().for_each(|document| record_document(columns, &names, document));
    }
    names.retain(|name| {
        let UntypedColumn { stored, has_literals, .. } = columns[*name];
        stored.count_types() == 0 && (has_literals || !stored.has_values)
    });
    columns.values_mut().for_each(|column| column.stored.has_values = false);
    let mut cursor = None;
    while !names.is_empty() {
        let page = index.list_documents(&names, cursor).await?;
        page.results.iter().for_each(|document| record_document(columns, &names, document));
        cursor = page.next;
        names.retain(|name| {
            cursor.is_some() && columns[*name].has_literals && !columns[*name].stored.has_values
        });
    }
    Ok(())
}

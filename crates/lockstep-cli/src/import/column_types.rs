//! Gives the untyped columns of an update the types of the values that they replace. Each id keeps its own.
//!
//! If those documents have no value, or text such as `on request`, other documents decide, unless most
//! of them have codes such as `W712/52`. Where numbers mix with text, a cell stays text if it is one of
//! the stored words, or if the replaced value or most values are such text. Other text makes its row
//! invalid. The import asks for a type in `--map` if:
//!
//! - The stored values mix numbers with digits as text.
//! - A code such as `0451` would become a number, or a workbook's number would replace digits as text.
//! - A cell is a spreadsheet's abbreviation of a long code, such as `4.00638E+12`.
//! - A cell would replace an array or an object that is not empty.
//! - The key has `excludeAttributes`, and reads no value of the attribute.

use std::collections::{BTreeMap, HashMap, HashSet};

use anyhow::{Result, bail};
use lockstep_ingest::document::{iterate_fields, parse_number_spelling, unescape_string};
use lockstep_ingest::payload::split_type_suffix;
use serde_json::value::RawValue;

use self::ValueKind::{Boolean, Code, Container, LiteralText, Number, Word};
use super::json_text::{find_value, is_number, visit_values};
use super::rows::{ReadOptions, Rows};
use super::source::Source;
use super::stored_index::{PAGE_LENGTH, StoredIndex};

#[derive(Clone, Copy, PartialEq)]
enum ValueKind {
    Number,
    Boolean,
    /// Text that could have been a number or a boolean.
    LiteralText,
    /// Other text with a digit, such as `W712/52`.
    Code,
    /// Other text, such as `on request`.
    Word,
    /// An array or an object.
    Container,
}

/// Returns `None` for an empty value.
fn classify_value(value: &RawValue) -> Option<ValueKind> {
    match find_text(value.get()) {
        Some("") => None,
        Some(text) => Some(classify_text(text)),
        None if is_number(value) => Some(Number),
        None if is_boolean(value.get()) => Some(Boolean),
        None => (!matches!(value.get(), "null" | "[]" | "{}")).then_some(Container),
    }
}

fn classify_text(text: &str) -> ValueKind {
    let text = unescape_string(text);
    if is_boolean(&text) || parse_number_spelling(&text).is_some() {
        LiteralText
    } else if text.contains(char::is_numeric) {
        Code
    } else {
        Word
    }
}

/// A summary of an attribute's stored values.
#[derive(Default)]
struct StoredKinds {
    counts: [usize; Container as usize + 1],
    words: HashSet<String>,
}

impl StoredKinds {
    fn record_value(&mut self, value: &RawValue) -> Option<ValueKind> {
        let kind = classify_value(value)?;
        self.counts[kind as usize] += 1;
        if kind == Word {
            self.words.extend(find_text(value.get()).map(str::to_lowercase));
        }
        Some(kind)
    }

    fn count_values(&self, kinds: &[ValueKind]) -> usize {
        kinds.iter().map(|kind| self.counts[*kind as usize]).sum()
    }

    fn has_kind(&self, kind: ValueKind) -> bool {
        self.count_values(&[kind]) > 0
    }

    fn count_types(&self) -> usize {
        [Number, Boolean, LiteralText].into_iter().filter(|kind| self.has_kind(*kind)).count()
    }

    fn is_empty(&self) -> bool {
        self.counts.iter().all(|count| *count == 0)
    }

    /// Whether `kinds` are at least as frequent as numbers and booleans.
    fn has_mostly(&self, kinds: &[ValueKind]) -> bool {
        self.count_values(kinds) >= self.count_values(&[Number, Boolean])
    }
}

#[derive(Default)]
struct UntypedColumn<'a> {
    /// The name in the file.
    name: &'a str,
    /// Whether the cells of a workbook have given the column a type.
    has_cell_type: bool,
    stored: StoredKinds,
    /// By id, the kind of each replaced value that is neither a number nor a boolean.
    replaced_kinds: HashMap<String, ValueKind>,
    /// Whether a cell can be read as a number or a boolean.
    has_literals: bool,
    has_codes: bool,
    /// Whether a cell has a digit, or is an error of a spreadsheet such as `#N/A`.
    may_be_numeric: bool,
    /// The inferred type.
    suffix: Option<&'static str>,
}

impl UntypedColumn<'_> {
    /// Returns why the cell `json` must not replace the value of `attribute` in the document `id`.
    fn check_cell(&self, attribute: &str, id: &str, json: &str) -> Option<String> {
        let Self { name, stored, .. } = self;
        let replaced_kind = self.replaced_kinds.get(id).copied();
        if replaced_kind == Some(Container) {
            return Some(format!(
                "the stored value of `{attribute}` is an array or an object, which {json:.100} would \
                 replace (remove the column, import it as JSON, or pass --map \
                 '{name}={attribute}:string')"
            ));
        }
        // A number or boolean cell has a `suffix` only if the stored values have the other type.
        let text = find_text(json).or(self.suffix.and((json != "null").then_some(json)))?;
        if is_undecided_number(text) {
            return Some(format!("{json:.100} names two possible values of a number (keep one)"));
        }
        if is_abbreviated_integer(text) {
            return Some(format!(
                "{json:.100} is probably a long code whose digits a spreadsheet has dropped (export \
                 the column as text, or pass --map '{name}={attribute}:number')"
            ));
        }
        let suffix = self.suffix?;
        let has_mostly_codes = stored.has_mostly(&[Code]);
        let replaces_code = replaced_kind == Some(Code) || has_mostly_codes;
        let is_plain_integer = text.bytes().all(|byte| byte.is_ascii_digit());
        let is_amount = is_plain_integer || (!has_mostly_codes && has_cents(text));
        if stored.has_kind(Number)
            && (is_code(json)
                || (replaces_code && !is_amount && classify_text(text) == LiteralText))
        {
            return Some(format!(
                "the stored values of `{attribute}` are numbers, but {json} is probably a code \
                 (pass --map '{name}={attribute}:string' or --map '{name}={attribute}:number')"
            ));
        }
        let is_expected = match classify_text(text) {
            // Without stored text, the type of the column rejects it.
            _ if text.is_empty() || stored.count_values(&[Code, Word]) == 0 => true,
            LiteralText => is_boolean(text) == (suffix == ":boolean"),
            _ if text.parse::<f64>().is_ok_and(f64::is_finite) => suffix == ":number",
            Word if stored.words.contains(&text.to_lowercase()) => true,
            // A spreadsheet writes its errors as `#N/A` or `########`.
            _ if text.starts_with('#') => false,
            Word => replaced_kind.is_some() || stored.has_mostly(&[Code, Word]),
            _ => replaces_code,
        };
        (!is_expected).then(|| {
            format!(
                "{json:.100} is no {}, and unlike the stored text of `{attribute}` (correct it, or \
                 import the row with --map '{name}={attribute}:string')",
                &suffix[1..]
            )
        })
    }
}

fn find_text(json: &str) -> Option<&str> {
    json.strip_prefix('"')?.strip_suffix('"').map(str::trim)
}

fn is_boolean(text: &str) -> bool {
    text.eq_ignore_ascii_case("true") || text.eq_ignore_ascii_case("false")
}

/// Whether `text` is the `1.049 or 1049` that a rejects file has for an ambiguous number.
fn is_undecided_number(text: &str) -> bool {
    text.split_once(" or ").is_some_and(|(first, second)| {
        first.parse::<f64>().is_ok() && first.replace('.', "") == second.replace('.', "")
    })
}

/// Whether `text` has one or two digits after its last decimal mark.
fn has_cents(text: &str) -> bool {
    text.rsplit_once(['.', ',']).is_some_and(|(_, fraction)| {
        (1..=2).contains(&fraction.bytes().take_while(u8::is_ascii_digit).count())
    })
}

/// Whether `text` is a spreadsheet's notation for 12 or more digits, such as `4.00638E+12`.
fn is_abbreviated_integer(text: &str) -> bool {
    text.contains("E+") && text.replace(',', ".").parse::<f64>().is_ok_and(|number| number >= 1e11)
}

/// Whether `json` is text that a number would not preserve, such as `0451` or `12E3`.
fn is_code(json: &str) -> bool {
    let is_digits = |text: &str| text.len() > 1 && text.bytes().all(|byte| byte.is_ascii_digit());
    find_text(json).is_some_and(|text| {
        (text.starts_with('0') && is_digits(text))
            || (text.contains(['e', 'E']) && is_digits(&text.replacen(['e', 'E'], "", 1)))
    })
}

/// Adds the types, and the lines that contradict the stored values, to `options`, under which `rows`
/// were read. Returns whether it added any.
pub(super) async fn infer_column_types(
    index: &StoredIndex<'_>,
    source: &Source,
    rows: &Rows,
    options: &mut ReadOptions,
) -> Result<bool> {
    let (mut columns, mut is_key_untyped) = (BTreeMap::new(), false);
    for (name, suffix) in rows.columns.iter().map(|label| split_type_suffix(label)) {
        let label = options.renamed_columns.get(name).map_or(name, String::as_str);
        let has_cell_type = source.sheet.is_some() && matches!(suffix, ":number" | ":boolean");
        let is_typed =
            !(suffix.is_empty() || has_cell_type) || !split_type_suffix(label).1.is_empty();
        is_key_untyped |= !is_typed && label == rows.primary_key;
        let may_be_stored = index.has_excluded_attributes || index.may_have_attribute(label);
        if !is_typed && label != rows.primary_key && may_be_stored {
            columns.insert(
                label.to_owned(),
                UntypedColumn { name, has_cell_type, ..Default::default() },
            );
        }
    }
    for field in rows.accepted.iter().flat_map(|row| iterate_fields(&row.document)) {
        if let Some(column) = columns.get_mut(&*field.name()) {
            column.has_literals = column.has_literals
                || find_text(field.value).is_some_and(|text| classify_text(text) == LiteralText);
            column.has_codes |= is_code(field.value);
            column.may_be_numeric |= find_text(field.value)
                .is_some_and(|text| text.starts_with('#') || text.contains(char::is_numeric));
        }
    }
    let is_integer = |id: &str| id.bytes().all(|byte| byte.is_ascii_digit() || byte == b'-');
    let reads_ids = is_key_untyped && rows.accepted.iter().any(|row| is_integer(&row.id));
    options.integer_ids = read_replaced_values(index, rows, &mut columns, reads_ids).await?;
    read_other_values(index, &mut columns).await?;

    for row in &rows.accepted {
        for field in iterate_fields(&row.document).filter(|field| field.value != "null") {
            let (attribute, json) = (field.name(), field.value);
            if index.has_excluded_attributes
                && let Some(UntypedColumn { name, stored, has_cell_type, .. }) =
                    columns.get(&*attribute)
                && stored.is_empty()
                && !(*has_cell_type && index.attributes.contains(&*attribute))
            {
                bail!(
                    "nothing was imported, because the key reads no value of `{attribute}`, and its \
                     `excludeAttributes` may hide the stored type; pass --map \
                     '{name}={attribute}:number' or --map '{name}={attribute}:string'"
                );
            }
            if let Some(UntypedColumn { name, has_cell_type: true, replaced_kinds, .. }) =
                columns.get(&*attribute)
                && replaced_kinds.get(&row.id) == Some(&LiteralText)
            {
                let suffix = if is_boolean(json) { ":boolean" } else { ":number" };
                bail!(
                    "nothing was imported, because in {} the stored value of `{attribute}` is text, \
                     but the cell {json} is not; pass --map '{name}={attribute}:string' or --map \
                     '{name}={attribute}{suffix}'",
                    source.describe_line(row.line)
                );
            }
        }
    }
    for (attribute, column) in &mut columns {
        let UntypedColumn { name, ref stored, has_literals, has_codes, .. } = *column;
        let suffix = if stored.has_kind(Number) { ":number" } else { ":boolean" };
        match stored.count_types() {
            _ if rows.columns.contains(&format!("{name}{suffix}")) => continue,
            1 if !stored.has_kind(LiteralText) => {}
            _ if column.has_cell_type => continue,
            2.. if has_literals && !has_codes => bail!(
                "nothing was imported, because the stored values of `{attribute}` have several \
                 types; pass --map '{name}={attribute}{suffix}' or --map '{name}={attribute}:string'"
            ),
            // Without its rejected rows, the column of a workbook can have only number cells.
            1 if source.sheet.is_some() => {
                options.renamed_columns.insert(name.to_owned(), format!("{attribute}:string"));
                continue;
            }
            _ => continue,
        }
        if stored.count_values(&[Code, Word]) > 0 {
            options.mixed_attributes.insert(attribute.clone());
        }
        options.renamed_columns.insert(name.to_owned(), format!("{attribute}{suffix}"));
        column.suffix = Some(suffix);
    }
    for row in rows.accepted.iter().chain(&rows.repeated) {
        let cause = iterate_fields(&row.document).find_map(|field| {
            let attribute = field.name();
            columns.get(&*attribute)?.check_cell(&attribute, &row.id, field.value)
        });
        options.line_errors.extend(cause.map(|cause| (row.line, cause)));
    }
    Ok(!options.line_errors.is_empty() || columns.values().any(|column| column.suffix.is_some()))
}

fn find_max_depth(paths: &[&str]) -> usize {
    paths.iter().map(|path| path.matches('.').count()).max().unwrap_or(0)
}

/// With `reads_ids`, returns the ids of `rows` that are stored as integers.
async fn read_replaced_values(
    index: &StoredIndex<'_>,
    rows: &Rows,
    columns: &mut BTreeMap<String, UntypedColumn<'_>>,
    reads_ids: bool,
) -> Result<HashSet<String>> {
    let mut integer_ids = HashSet::new();
    let names = Vec::from_iter(columns.keys().cloned());
    let names = Vec::from_iter(names.iter().map(String::as_str));
    let max_depth = find_max_depth(&names);
    for page in rows.accepted.chunks(PAGE_LENGTH).take_while(|_| reads_ids || !names.is_empty()) {
        for (id, document) in index.fetch_documents(&Vec::from_iter(page), &names).await? {
            visit_values(&document, "", max_depth, &mut |path, value| {
                if let Some(column) = columns.get_mut(path)
                    && let Some(kind @ (LiteralText | Code | Word | Container)) =
                        column.stored.record_value(value)
                {
                    column.replaced_kinds.insert(id.clone(), kind);
                }
            });
            if reads_ids && find_value(&document, &rows.primary_key).is_some_and(is_number) {
                integer_ids.insert(id);
            }
        }
    }
    Ok(integer_ids)
}

/// For each column that replaces no value, or text that shows no type, reads the index until it has
/// `PAGE_LENGTH` values other than words. One page suffices for words that replace no number.
async fn read_other_values(
    index: &StoredIndex<'_>,
    columns: &mut BTreeMap<String, UntypedColumn<'_>>,
) -> Result<()> {
    let mut samples = BTreeMap::new();
    for (name, UntypedColumn { stored, has_cell_type, .. }) in &*columns {
        let is_undecided = stored.is_empty() || stored.count_values(&[Code, Word]) > 0;
        if is_undecided && !has_cell_type && !stored.has_kind(LiteralText) {
            samples.insert(name.clone(), StoredKinds::default());
        }
    }
    let mut cursor = None;
    while !samples.is_empty() {
        let names = Vec::from_iter(samples.keys().map(String::as_str));
        let (page, max_depth) =
            (index.list_documents(&names, cursor).await?, find_max_depth(&names));
        for document in &page.results {
            visit_values(document, "", max_depth, &mut |path, value| {
                samples.get_mut(path).and_then(|sample| sample.record_value(value));
            });
        }
        cursor = page.next;
        samples.retain(|name, sample| {
            let column = columns.get_mut(name).expect("every sample has a column");
            let replaces_literals = column.stored.count_types() > 0;
            let needs_type = column.has_literals || column.may_be_numeric || replaces_literals;
            let value_count = sample.count_values(&[Number, Boolean, LiteralText, Code, Container]);
            if cursor.is_some() && needs_type && value_count < PAGE_LENGTH {
                return true;
            }
            // A few numbers among text give no type.
            let text_kinds: &[ValueKind] = match (column.has_literals, column.stored.has_kind(Code))
            {
                (false, _) => &[Code, LiteralText, Word],
                (true, true) => &[Code, LiteralText],
                (true, false) => &[Code],
            };
            if replaces_literals || !sample.has_mostly(text_kinds) {
                // The sample can include the replaced values.
                for (count, sample_count) in column.stored.counts.iter_mut().zip(sample.counts) {
                    *count = sample_count.max(*count);
                }
                column.stored.words.extend(sample.words.drain());
            }
            false
        });
    }
    Ok(())
}

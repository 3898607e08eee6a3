//! Converts a sheet of an .xlsx workbook to CSV, so that both follow the same rules.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, bail};
use bytes::Bytes;
use calamine::Data;
use lockstep_ingest::document::parse_number_spelling;
use lockstep_ingest::payload::split_type_suffix;

use super::sheet_cells::{CodeColumns, SheetCells, SheetOptions, format_cell, read_cells};
use super::title::SampleRow;

/// What the CSV text of a sheet does not tell. Rows count from 1.
#[derive(Default)]
pub(super) struct SheetLayout {
    pub workbook: Bytes,
    pub options: SheetOptions,
    /// The sheet row that each line belongs to.
    pub line_rows: Vec<u32>,
    /// For each line, whether each column has a number cell.
    pub number_cells: Vec<Vec<bool>>,
    /// The cause for each row that is invalid whatever its text is.
    pub row_errors: BTreeMap<u32, String>,
    /// The header line for the rejected rows, whose text cells can need other column types.
    pub rejects_header: Vec<u8>,
    /// For each rejected row with text that the rejects file escapes, how to import that text.
    pub escape_notes: BTreeMap<u32, String>,
    pub code_columns: CodeColumns,
    /// [`SheetCells::padded_ids`].
    pub padded_ids: BTreeMap<u32, String>,
    /// [`SheetCells::title`].
    pub title: Vec<SampleRow>,
    /// [`SheetCells::formatted_columns`], each with its header cell.
    formatted_columns: Vec<(u32, String, Option<String>)>,
}

/// The rows of a sheet that go to the rejects file.
#[derive(Default)]
pub(super) struct SheetRejects {
    pub rows: BTreeSet<u32>,
    /// The names of the columns that need no type in that file, because `--map` or the stored values
    /// give them one.
    pub untyped_columns: BTreeSet<String>,
    /// The name of the primary key's column, in which `7` and `"7"` are equal.
    pub key_column: Option<String>,
}

impl SheetLayout {
    /// Returns the columns whose formats belong to their values. Fails for an ambiguous column
    /// without a type.
    pub fn find_code_columns(
        &self,
        primary_key: &str,
        renamed_columns: &BTreeMap<String, String>,
    ) -> Result<CodeColumns> {
        let mut code_columns = CodeColumns::default();
        for (column, label, ambiguous_cell) in &self.formatted_columns {
            let (name, header_suffix) = split_type_suffix(label.trim());
            let (attribute, suffix) =
                split_type_suffix(renamed_columns.get(name).map_or(name, String::as_str));
            match (if suffix.is_empty() { header_suffix } else { suffix }, ambiguous_cell) {
                (":number" | ":boolean", _) => {}
                _ if attribute == primary_key => code_columns.key_column = Some(*column),
                ("", None) => {}
                ("", Some(description)) => bail!(
                    "nothing was imported, because {description}; pass --map \
                     '{name}={attribute}:number' for the number, or --map \
                     '{name}={attribute}:string' for the shown text"
                ),
                _ => drop(code_columns.string_columns.insert(*column)),
            }
        }
        Ok(code_columns)
    }
}

/// Returns the type suffix of each column, from the rows below the header that `is_included` accepts.
fn infer_suffixes(
    rows: &BTreeMap<u32, BTreeMap<u32, Data>>,
    is_included: impl Fn(u32) -> bool,
) -> BTreeMap<u32, &'static str> {
    let mut suffixes = BTreeMap::new();
    for (_, row_cells) in rows.iter().skip(1).filter(|(row, _)| is_included(**row)) {
        for (column, cell) in row_cells {
            let suffix = match cell {
                Data::Int(_) | Data::Float(_) => ":number",
                Data::Bool(_) => ":boolean",
                _ => "",
            };
            suffixes
                .entry(*column)
                .and_modify(|known| *known = if *known == suffix { suffix } else { "" })
                .or_insert(suffix);
        }
    }
    suffixes
}

fn add_suffixes(
    labels: &[String],
    first_column: u32,
    suffixes: &BTreeMap<u32, &str>,
) -> Vec<String> {
    let add_suffix = |(column, label): (u32, &str)| {
        let needs_type = !label.is_empty() && split_type_suffix(label).1.is_empty();
        format!("{label}{}", suffixes.get(&column).filter(|_| needs_type).unwrap_or(&""))
    };
    (first_column..).zip(labels.iter().map(|label| label.trim())).map(add_suffix).collect()
}

/// Whether `cell` is text that a `:number` column would convert, such as the code `0451`. Such a
/// column refuses other text until that is corrected.
fn is_convertible_text(cell: &Data) -> bool {
    matches!(cell, Data::String(text) if parse_number_spelling(text).is_some()
        || text.trim().parse::<f64>().is_ok_and(f64::is_finite))
}

/// Returns the type suffixes for the rejects file, given the `suffixes` of the valid rows. A column
/// with convertible text loses its type unless another rejected cell needs it. The text in `rows`
/// then gets a leading apostrophe, which the type refuses, and its row an entry in `escape_notes`.
fn prepare_rejected_cells(
    rows: &mut BTreeMap<u32, BTreeMap<u32, Data>>,
    suffixes: &BTreeMap<u32, &'static str>,
    rejects: &SheetRejects,
    escape_notes: &mut BTreeMap<u32, String>,
) -> BTreeMap<u32, &'static str> {
    let mut rejects_suffixes = infer_suffixes(rows, |row| rejects.rows.contains(&(row + 1)));
    rejects_suffixes.extend(suffixes);
    let header = rows.values().next().cloned().unwrap_or_default();
    for (column, suffix) in rejects_suffixes.iter_mut().filter(|(_, suffix)| !suffix.is_empty()) {
        let label = header.get(column).map(format_cell).unwrap_or_default();
        let (name, header_suffix) = split_type_suffix(label.trim());
        let mut cells = rejects.rows.iter().filter_map(|row| rows.get(&(row - 1))?.get(column));
        let is_code =
            |cell: &Data| matches!(cell, Data::String(id) if id.contains(char::is_numeric));
        if rejects.untyped_columns.contains(name)
            || (rejects.key_column.as_deref() == Some(name) && cells.clone().any(is_code))
        {
            *suffix = "";
            continue;
        }
        let needs_type = header_suffix.is_empty()
            && cells.any(|cell| matches!(cell, Data::Int(_) | Data::Float(_) | Data::Bool(_)));
        for row in &rejects.rows {
            let cell = rows.get_mut(&(row - 1)).and_then(|cells| cells.get_mut(column));
            let Some(cell) = cell.filter(|cell| is_convertible_text(cell)) else { continue };
            if !needs_type {
                *suffix = "";
            } else if *suffix == ":number" {
                escape_notes.entry(*row).or_default().push_str(&format!(
                    " (the text `{cell}` in the number column `{name}` is written as `'{cell}`: \
                     remove the apostrophe, and to keep it as text, import the row under the \
                     header `{name}:string`)"
                ));
                *cell = Data::String(format!("'{cell}"));
            }
        }
    }
    rejects_suffixes
}

/// A column whose cells are all numbers or all booleans, apart from those in `rejects`, gets that
/// type.
pub(super) fn convert_sheet_to_csv(
    workbook: Bytes,
    options: SheetOptions,
    code_columns: CodeColumns,
    rejects: &SheetRejects,
) -> Result<(Vec<u8>, SheetLayout)> {
    let SheetCells {
        mut rows,
        row_errors,
        formatted_columns,
        mut padded_decimals,
        padded_ids,
        title,
        ..
    } = read_cells(&workbook, &options, &code_columns)?;
    let formatted_columns =
        Vec::from_iter(formatted_columns.into_iter().filter_map(|(column, description)| {
            Some((column, format_cell(rows.values().next()?.get(&column)?), description))
        }));
    let columns = rows.values().flat_map(BTreeMap::keys).copied();
    let columns = columns.clone().min().unwrap_or(0)..=columns.max().unwrap_or(0);
    let suffixes = infer_suffixes(&rows, |row| !rejects.rows.contains(&(row + 1)));

    let (mut writer, mut layout) = (
        csv::Writer::from_writer(Vec::new()),
        SheetLayout {
            workbook,
            options,
            code_columns,
            title,
            formatted_columns,
            ..Default::default()
        },
    );
    let rejects_suffixes =
        prepare_rejected_cells(&mut rows, &suffixes, rejects, &mut layout.escape_notes);
    for (row, row_cells) in &rows {
        let mut record = vec![String::new(); columns.clone().count()];
        let mut number_cells = vec![false; record.len()];
        for (column, cell) in row_cells {
            let text =
                padded_decimals.remove(&(*row, *column)).unwrap_or_else(|| format_cell(cell));
            let text = text.replace("\r\n", "\n").replace('\r', "\n");
            let position = (column - columns.start()) as usize;
            record[position] = text;
            number_cells[position] = matches!(cell, Data::Int(_) | Data::Float(_));
        }
        if layout.line_rows.is_empty() {
            let mut rejects_writer = csv::Writer::from_writer(Vec::new());
            rejects_writer.write_record(add_suffixes(
                &record,
                *columns.start(),
                &rejects_suffixes,
            ))?;
            layout.rejects_header = rejects_writer.into_inner()?;
            record = add_suffixes(&record, *columns.start(), &suffixes);
        }
        let line_count = 1 + record.iter().flat_map(|text| text.matches('\n')).count();
        layout.line_rows.extend(std::iter::repeat_n(row + 1, line_count));
        layout.number_cells.push(number_cells);
        layout.number_cells.resize(layout.line_rows.len(), Vec::new());
        writer.write_record(record)?;
    }
    layout.row_errors = row_errors.into_iter().map(|(row, cause)| (row + 1, cause)).collect();
    layout.padded_ids = padded_ids.into_iter().map(|(row, digits)| (row + 1, digits)).collect();
    Ok((writer.into_inner()?, layout))
}

//! Reads the cells of a sheet of an .xlsx workbook as a spreadsheet program shows them.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{Cursor, Read, read_to_string};

use anyhow::{Context, Result, bail, ensure};
use calamine::{Data, DataRef, Dimensions, ExcelDateTime, ExcelDateTimeType, Reader};
use calamine::{SheetType, SheetVisible, Xlsx};
use lockstep_ingest::limits::MAX_PAYLOAD_BYTES;

use super::format_sections::{Section, select_number_section};
use super::hidden_cells::{HiddenCellMode, HiddenRanges};
use super::number_format::{
    FormatKind, apply_digit_mask, apply_text_format, classify_decimal_format,
    find_replacement_text, format_fraction, hides_other_value, pad_decimal, pad_negative_integer,
    resolve_format_code,
};
use super::title::{KeyColumn, SAMPLE_ROW_COUNT, SampleRow, find_title};

/// A spreadsheet keeps 15 digits, and replaces the others by zeros.
const MIN_INEXACT_INTEGER: f64 = 1e15;

/// The days from the epoch of 1900 to that of 1904, and to the year 10000.
const EPOCH_1904_DAY: f64 = 1462.0;
const END_DAY: f64 = 2_958_466.0;

const MAX_SHEET_COLUMN_COUNT: usize = 16_384;

const SECONDS_PER_DAY: f64 = 86_400.0;

type Workbook<'a> = Xlsx<Cursor<&'a [u8]>>;

#[derive(Clone, Default, clap::Args)]
pub(super) struct SheetOptions {
    /// The sheet of a workbook that has several
    #[arg(long, value_name = "NAME")]
    pub sheet: Option<String>,
    /// What to do with the hidden rows, columns and cells of a sheet [default: refuse the sheet]
    #[arg(long, value_name = "MODE")]
    hidden_cells: Option<HiddenCellMode>,
    #[arg(skip)]
    pub key: KeyColumn,
}

/// The columns in which every format that can be a digit mask is applied.
#[derive(Clone, Default, PartialEq)]
pub(super) struct CodeColumns {
    /// The primary key, which is never an amount.
    pub key_column: Option<u32>,
    /// The columns of type `:string`.
    pub string_columns: BTreeSet<u32>,
}

/// Rows and columns count from 0.
#[derive(Default)]
pub(super) struct SheetCells {
    /// The cells that have a value, by row and column.
    pub rows: BTreeMap<u32, BTreeMap<u32, Data>>,
    /// The cause for each row that has a value in several columns at once.
    pub row_errors: BTreeMap<u32, String>,
    /// The columns with numbers whose format was not applied, although it could make them codes.
    /// For an ambiguous format, the value describes its first cell and both readings.
    pub formatted_columns: BTreeMap<u32, Option<String>>,
    /// By row and column, the text of each number whose format adds zeros, such as `13.0460`.
    pub padded_decimals: BTreeMap<(u32, u32), String>,
    /// By row, the digits of each integer id whose format adds decimals.
    pub padded_ids: BTreeMap<u32, String>,
    /// The rows above the header.
    pub title: Vec<SampleRow>,
    /// The cells whose format hides their value.
    blanked_positions: BTreeSet<(u32, u32)>,
    /// The cells that are blank if the sheet's view hides zeros.
    zero_positions: BTreeSet<(u32, u32)>,
}

pub(super) fn read_cells(
    bytes: &[u8],
    options: &SheetOptions,
    code_columns: &CodeColumns,
) -> Result<SheetCells> {
    verify_checksums(bytes).context("cannot read the workbook")?;
    let mut workbook = Xlsx::new(Cursor::new(bytes)).context("cannot read the workbook")?;
    let has_placeholders = requests_calculation(bytes);
    let worksheets = workbook.sheets_metadata().iter().filter(|it| it.typ == SheetType::WorkSheet);
    let names = Vec::from_iter(worksheets.clone().map(|worksheet| worksheet.name.clone()));
    let sheet = options.sheet.as_deref();
    let candidates = worksheets
        .filter(|it| sheet.map_or(it.visible == SheetVisible::Visible, |name| name == it.name));
    let mut sheets = Vec::new();
    for name in Vec::from_iter(candidates.map(|worksheet| worksheet.name.clone())) {
        let sample = read_sample(&mut workbook, &name)?;
        let title = find_title(&sample, &options.key, "row");
        // The error counts only if this is the one sheet with data.
        let skipped_rows = title.as_deref().unwrap_or_default();
        let first_row =
            skipped_rows.last().map_or(0, |_| sample[skipped_rows.len()].number as u32 - 1);
        let cells = read_values(&mut workbook, &name, first_row, code_columns)?;
        let formula_position =
            find_uncalculated_formula(&mut workbook, &name, first_row, has_placeholders)?;
        if !cells.rows.is_empty() || formula_position.is_some() {
            sheets.push((name, cells, formula_position, title.map(<[_]>::to_vec)));
        }
    }
    ensure!(sheets.len() < 2, "several sheets have data; pass --sheet with one of {names:?}");
    let Some((name, mut cells, formula_position, title)) = sheets.pop() else {
        bail!(
            "found no sheet with data{}; the workbook has {names:?}",
            sheet.map_or(" that is visible".into(), |name| format!(" named `{name}`"))
        );
    };
    cells.title = title?;
    if let Some(position) = formula_position {
        bail!(
            "{} holds a formula whose result is not saved; recalculate and save the workbook in a \
             spreadsheet program, or write values instead of formulas",
            describe_cell(position)
        );
    }
    workbook
        .merge_cells_by_sheet_name(&name)?
        .iter()
        .for_each(|range| cells.fill_merged_range(range));
    if options.hidden_cells != Some(HiddenCellMode::Include) {
        let ranges = HiddenRanges::read(bytes, &name).context("cannot read the workbook")?;
        if let Some(position) = cells.remove_hidden_cells(&ranges) {
            ensure!(
                options.hidden_cells.is_some(),
                "nothing was imported, because the sheet has hidden values, first in {}; pass \
                 --hidden-cells skip to import only what the sheet shows, or --hidden-cells \
                 include to import them too",
                describe_cell(position)
            );
        }
    }
    let end_day = END_DAY - if workbook.has_1904_epoch() { EPOCH_1904_DAY } else { 0.0 };
    for (row, row_cells) in &cells.rows {
        row_cells
            .iter()
            .try_for_each(|(column, cell)| check_cell((*row, *column), cell, end_day))?;
    }
    cells.describe_dates_among_numbers();
    Ok(cells)
}

/// The cell reader stops before the end of a part, where its checksum is verified.
fn verify_checksums(bytes: &[u8]) -> Result<()> {
    let mut archive = zip::ZipArchive::new(Cursor::new(bytes))?;
    for position in 0..archive.len() {
        let mut part = archive.by_index(position)?.take(MAX_PAYLOAD_BYTES + 1);
        let size_bytes = std::io::copy(&mut part, &mut std::io::sink())?;
        ensure!(
            size_bytes <= MAX_PAYLOAD_BYTES,
            "a part exceeds {MAX_PAYLOAD_BYTES} bytes; split it"
        );
    }
    Ok(())
}

fn describe_cell((row, column): (u32, u32)) -> String {
    format!("row {} column {}", row + 1, column + 1)
}

fn describe_readings(position: (u32, u32), text: &str, readings: &str) -> String {
    format!("{} shows `{text}`, which can be {readings}", describe_cell(position))
}

fn check_cell(position: (u32, u32), cell: &Data, end_day: f64) -> Result<()> {
    match cell {
        Data::DateTime(time) if time.is_datetime() && !(0.0..end_day).contains(&time.as_f64()) => {
            bail!(
                "{} holds the number {} under a date format, but no date has that number; change its format",
                describe_cell(position),
                time.as_f64()
            )
        }
        Data::Error(error) => bail!("{} holds the formula error {error}", describe_cell(position)),
        Data::Float(number) if !has_exact_digits(*number) => bail!(
            "{} holds a number near {number:e}, which has too many digits for a number cell; enter \
             it as text",
            describe_cell(position)
        ),
        _ => Ok(()),
    }
}

fn has_exact_digits(number: f64) -> bool {
    number.abs() < MIN_INEXACT_INTEGER
}

/// Whether the padded integer `text` has more decimals than an amount.
fn has_mask_decimals(text: &str) -> bool {
    text.contains(".000")
}

/// Returns the rows among which the header is.
fn read_sample(workbook: &mut Workbook, name: &str) -> Result<Vec<SampleRow>> {
    let (mut reader, mut rows) = (workbook.worksheet_cells_reader(name)?, Vec::<SampleRow>::new());
    while let Some(cell) = reader.next_cell()?.filter(|_| rows.len() <= SAMPLE_ROW_COUNT) {
        let (row, column) = cell.get_position();
        let text = match Data::from(cell.get_value().clone()) {
            Data::DateTime(time) if time.is_datetime() => {
                let (year, month, day, ..) = time.to_ymd_hms_milli();
                format!("{year}-{month:02}-{day:02}")
            }
            value => value.to_string(),
        };
        let (number, column) = (row as usize + 1, column as usize);
        if text.trim().is_empty() || column >= MAX_SHEET_COLUMN_COUNT {
            continue;
        }
        let row = rows.pop_if(|last| last.number == number);
        let mut row = row.unwrap_or(SampleRow { number, cells: Vec::new() });
        row.cells.resize(row.cells.len().max(column + 1), String::new());
        row.cells[column] = text;
        rows.push(row);
    }
    rows.truncate(SAMPLE_ROW_COUNT);
    Ok(rows)
}

fn read_values(
    workbook: &mut Workbook,
    name: &str,
    first_row: u32,
    code_columns: &CodeColumns,
) -> Result<SheetCells> {
    let mut cells = SheetCells::default();
    let (mut masked_cells, mut fraction_formats) = (Vec::new(), BTreeSet::new());
    let (mut padded_integers, mut fractions) = (Vec::new(), Vec::new());
    let is_1904 = workbook.has_1904_epoch();
    let mut reader = workbook.worksheet_cells_reader(name)?;
    while let Some((cell, style_id)) = reader.next_cell_with_style_id()? {
        let (row, column) = cell.get_position();
        let format = reader.styles().get(style_id).and_then(|style| style.number_format.as_ref());
        let format_code = format.map_or("General", resolve_format_code);
        let is_below_header = cells.rows.keys().next().is_some_and(|header| *header < row);
        let mut value = Data::from(cell.get_value().clone());
        let (mut section, mut replacement) = (Section::default(), None);
        match &value {
            _ if row < first_row => continue,
            Data::Empty => continue,
            Data::String(text) if text.trim().is_empty() => continue,
            Data::String(text) => replacement = apply_text_format(text, format_code),
            &Data::Float(number) => section = select_number_section(number, format_code),
            Data::DateTime(time) => {
                section = select_number_section(time.as_f64(), format_code);
                // The reader sees only the first section, and takes `0.00 EUR` for a date.
                value = Data::Float(time.as_f64());
            }
            _ => replacement = hides_other_value(format_code).then(String::new),
        }
        if let Data::Float(number) = value {
            if number == 0.0 && !section.is_zero_section {
                cells.zero_positions.insert((row, column));
            }
            if section.is_time() {
                let kind = match section.is_duration() {
                    true => ExcelDateTimeType::TimeDelta,
                    false => ExcelDateTimeType::DateTime,
                };
                value = Data::DateTime(ExcelDateTime::new(number, kind, is_1904));
            } else {
                replacement = find_replacement_text(number, &section, format_code);
            }
        }
        match replacement {
            Some(text) if text.trim().is_empty() => {
                cells.blanked_positions.insert((row, column));
            }
            Some(text) if is_below_header => value = Data::String(text),
            _ => {}
        }
        if let Data::Float(number) = value
            && has_exact_digits(number)
            && format_code != "General"
        {
            let (digits, column_format) = (format_cell(&value), (column, format_code.to_owned()));
            let fraction = format_fraction(number, format_code);
            let shown_text = fraction.clone().unwrap_or_else(|| section.format_number(number));
            if is_below_header && shown_text != digits && !shown_text.is_empty() {
                cells.formatted_columns.entry(column).or_default();
                if code_columns.string_columns.contains(&column) {
                    cells.rows.entry(row).or_default().insert(column, Data::String(shown_text));
                    continue;
                }
            }
            // The dash of `R-` is the accounting zero, and no part of a code.
            if number == 0.0 && !shown_text.contains('0') {
                cells.rows.entry(row).or_default().insert(column, value);
                continue;
            }
            if let Some(text) = fraction {
                fractions.push(((row, column), text));
            } else if let Some(kind) = classify_decimal_format(&section) {
                masked_cells.push((row, column_format, shown_text, kind));
                cells.rows.entry(row).or_default().insert(column, value);
                continue;
            } else if let Some(text) = pad_decimal(&digits, format_code) {
                masked_cells.push((row, column_format.clone(), text.clone(), FormatKind::Amount));
                cells.padded_decimals.extend((text != digits).then_some(((row, column), text)));
            } else if let Some(text) = pad_decimal(&format!("{digits}."), format_code)
                .or_else(|| pad_negative_integer(&digits, format_code))
                && !text.ends_with('.')
            {
                padded_integers.push((row, column_format.clone(), text, FormatKind::Amount));
            }
            if let Some((text, kind)) = apply_digit_mask(&digits, format_code) {
                masked_cells.push((row, column_format, text, kind));
            } else if number.fract() != 0.0 {
                fraction_formats.insert(column_format);
            }
        }
        cells.rows.entry(row).or_default().insert(column, value);
    }
    let header_row = cells.rows.keys().next().copied();
    cells.apply_fractions(fractions, code_columns);
    for (row, (column, _), text, _) in &padded_integers {
        if Some(*row) != header_row && Some(*column) != code_columns.key_column {
            cells.padded_decimals.insert((*row, *column), text.clone());
            cells.formatted_columns.entry(*column).or_default();
        }
    }
    // The id 14 is `14.0000` under `0.0000`, and 14 under the default number format `0.00`. Beside
    // fractions, that format may be a mask: the check of ids then refuses `14.00`.
    padded_integers.retain(|(_, column_format, text, _)| {
        has_mask_decimals(text) || fraction_formats.contains(column_format)
    });
    masked_cells.extend(padded_integers);
    for (row, column_format, text, kind) in masked_cells {
        let (column, has_fraction) = (column_format.0, fraction_formats.contains(&column_format));
        let is_key = code_columns.key_column == Some(column);
        let is_ambiguous = match (kind, has_fraction) {
            _ if is_key => None,
            (FormatKind::Amount, _) => Some(false),
            _ if code_columns.string_columns.contains(&column) => None,
            (FormatKind::Code | FormatKind::Ambiguous, _) if Some(row) == header_row => None,
            (FormatKind::Code, false) => None,
            (FormatKind::Code, true) | (FormatKind::Ambiguous, false) => Some(true),
            (FormatKind::Ambiguous, true) => Some(false),
        };
        let Some(is_ambiguous) = is_ambiguous else {
            let is_padded =
                cells.padded_decimals.contains_key(&(row, column)) || has_mask_decimals(&text);
            let shown_number = text.parse::<f64>().ok().filter(|_| is_key && is_padded);
            let cell = cells.rows.entry(row).or_default().insert(column, Data::String(text));
            if let Some(Data::Float(number)) = cell
                && number.fract() == 0.0
                && shown_number == Some(number)
            {
                cells.padded_ids.insert(row, number.to_string());
            }
            continue;
        };
        let description = cells.formatted_columns.entry(column).or_default();
        if is_ambiguous && description.is_none() {
            *description = Some(describe_readings((row, column), &text, "an amount or a code"));
        }
    }
    Ok(cells)
}

/// Whether the workbook's writer left the formulas for the next program to calculate. XlsxWriter
/// does, and saves 0 as each result.
fn requests_calculation(bytes: &[u8]) -> bool {
    let read_properties = || {
        let mut archive = zip::ZipArchive::new(Cursor::new(bytes)).ok()?;
        read_to_string(archive.by_name("xl/workbook.xml").ok()?).ok()
    };
    let properties = read_properties().unwrap_or_default();
    ["fullCalcOnLoad=\"1\"", "fullCalcOnLoad=\"true\""].iter().any(|flag| properties.contains(flag))
}

fn find_uncalculated_formula(
    workbook: &mut Workbook,
    name: &str,
    first_row: u32,
    has_placeholders: bool,
) -> Result<Option<(u32, u32)>> {
    let mut reader = workbook.worksheet_cells_reader(name)?;
    while let Some(cell) = reader.next_cell_with_formula_metadata()? {
        let is_uncalculated = match &cell.value {
            DataRef::Empty => true,
            DataRef::Float(number) => has_placeholders && *number == 0.0,
            DataRef::DateTime(time) => has_placeholders && time.as_f64() == 0.0,
            DataRef::String(text) => has_placeholders && text.is_empty(),
            _ => false,
        };
        if cell.formula.is_some() && is_uncalculated && cell.pos.0 >= first_row {
            return Ok(Some(cell.pos));
        }
    }
    Ok(None)
}

impl SheetCells {
    /// Returns the columns that have a cell below the header which `is_match` accepts.
    fn find_columns(&self, is_match: fn(&Data) -> bool) -> BTreeSet<u32> {
        let cells = self.rows.values().skip(1).flatten();
        cells.filter(|(_, cell)| is_match(cell)).map(|(column, _)| *column).collect()
    }

    /// A fraction is its text in a column of text, and ambiguous in any other.
    fn apply_fractions(
        &mut self,
        fractions: Vec<((u32, u32), String)>,
        code_columns: &CodeColumns,
    ) {
        let mut text_columns = self.find_columns(|cell| matches!(cell, Data::String(_)));
        text_columns.extend(code_columns.string_columns.iter().chain(&code_columns.key_column));
        for ((row, column), text) in fractions {
            if text_columns.contains(&column) {
                self.rows.entry(row).or_default().insert(column, Data::String(text));
            } else {
                let describe = || describe_readings((row, column), &text, "a number or a size");
                self.formatted_columns.entry(column).or_default().get_or_insert_with(describe);
            }
        }
    }

    /// A spreadsheet turns a typed `12.5` or `3/8` into a date in many locales.
    fn describe_dates_among_numbers(&mut self) {
        let number_columns = self.find_columns(|cell| matches!(cell, Data::Float(_)));
        for (row, row_cells) in self.rows.iter().skip(1) {
            let dates = row_cells.iter().filter(|(_, cell)| matches!(cell, Data::DateTime(_)));
            for (column, cell) in dates.filter(|(column, _)| number_columns.contains(column)) {
                let readings = "a date, or a number like others in its column";
                let describe = || describe_readings((*row, *column), &format_cell(cell), readings);
                self.formatted_columns.entry(*column).or_default().get_or_insert_with(describe);
            }
        }
    }

    /// Returns the position of the first cell that it removes.
    fn remove_hidden_cells(&mut self, ranges: &HiddenRanges) -> Option<(u32, u32)> {
        if ranges.hides_zeros {
            self.blanked_positions.extend(&self.zero_positions);
        }
        let mut first_position = None;
        self.rows.retain(|&row, row_cells| {
            row_cells.retain(|&column, _| {
                let position = (row, column);
                let is_hidden =
                    ranges.contains_cell(position) || self.blanked_positions.contains(&position);
                first_position = first_position.or(is_hidden.then_some(position));
                !is_hidden
            });
            !row_cells.is_empty()
        });
        first_position
    }

    /// Gives each row of `range` the value that the range shows. A row without a value of its own
    /// stays empty, and a header cell is not repeated.
    fn fill_merged_range(&mut self, &Dimensions { start, end }: &Dimensions) {
        let Some((&header_row, header)) = self.rows.first_key_value() else { return };
        if start.0 <= header_row || start.0 > end.0 || start.1 > end.1 {
            return;
        }
        let named_columns =
            Vec::from_iter(header.range(start.1..=end.1).map(|(column, _)| *column));
        let value = self.rows.get(&start.0).and_then(|row| row.get(&start.1)).cloned();
        let padded_text = self.padded_decimals.get(&start).cloned();
        let is_blanked = self.blanked_positions.contains(&start);
        let is_zero = self.zero_positions.contains(&start);
        for (row, row_cells) in self.rows.range_mut(start.0..=end.0) {
            // A covered cell can keep a value that the sheet does not show.
            row_cells.retain(|column, _| !(start.1..=end.1).contains(column));
            let Some(value) = &value else { continue };
            let column = named_columns.first().copied().unwrap_or(start.1);
            row_cells.insert(column, value.clone());
            self.blanked_positions.remove(&(*row, column));
            self.zero_positions.remove(&(*row, column));
            self.blanked_positions.extend(is_blanked.then_some((*row, column)));
            self.zero_positions.extend(is_zero.then_some((*row, column)));
            self.padded_decimals.remove(&(*row, column));
            self.padded_decimals.extend(padded_text.clone().map(|text| ((*row, column), text)));
            if let [first, .., last] = named_columns[..] {
                let cause = format!(
                    "one cell is merged over the columns {} to {} (unmerge it, or remove the row)",
                    first + 1,
                    last + 1
                );
                self.row_errors.insert(*row, cause);
            }
        }
    }
}

pub(super) fn format_cell(cell: &Data) -> String {
    match cell {
        // A spreadsheet shows 15 significant digits, which hides the binary error of a formula.
        Data::Float(number) if number.fract() != 0.0 => {
            format!("{number:.14e}").parse().unwrap_or(*number).to_string()
        }
        Data::DateTime(time) if time.is_datetime() => {
            let (year, month, day, hour, minute, second, _) = time.to_ymd_hms_milli();
            let date = format!("{year:04}-{month:02}-{day:02}");
            let time_of_day = format!("{hour:02}:{minute:02}:{second:02}");
            match (hour, minute, second) {
                _ if (0.0..1.0).contains(&time.as_f64()) => time_of_day,
                (0, 0, 0) => date,
                _ => format!("{date}T{time_of_day}"),
            }
        }
        Data::DateTime(duration) => {
            let sign = if duration.as_f64() < 0.0 { "-" } else { "" };
            let seconds = (duration.as_f64().abs() * SECONDS_PER_DAY).round() as u64;
            format!("{sign}{:02}:{:02}:{:02}", seconds / 3600, seconds / 60 % 60, seconds % 60)
        }
        _ => cell.to_string(),
    }
}

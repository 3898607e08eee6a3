//! Converts a sheet of an .xlsx workbook to CSV, so that both follow the same rules.

use std::collections::BTreeMap;
use std::io::Cursor;

use anyhow::{Context, Result, bail, ensure};
use calamine::{Data, Reader, Xlsx};

/// Returns the CSV text, and for each of its lines the sheet row, counted from 1. A column whose
/// cells are all numbers or all booleans gets that type.
pub(super) fn convert_sheet_to_csv(
    bytes: &[u8],
    sheet: Option<&str>,
) -> Result<(Vec<u8>, Vec<u32>)> {
    let cells = read_cells(bytes, sheet)?;
    let columns = cells.values().flatten().map(|(column, _)| *column);
    let columns = columns.clone().min().unwrap_or(0)..=columns.max().unwrap_or(0);
    let mut suffixes = BTreeMap::new();
    for (column, cell) in cells.values().skip(1).flatten() {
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

    let (mut writer, mut line_rows) = (csv::Writer::from_writer(Vec::new()), Vec::new());
    for (row, row_cells) in &cells {
        let mut record = vec![String::new(); columns.clone().count()];
        for (column, cell) in row_cells {
            let mut text = format_cell(cell).replace("\r\n", "\n").replace('\r', "\n");
            if line_rows.is_empty() && !has_type_suffix(&text) {
                text = format!("{}{}", text.trim(), suffixes.get(column).unwrap_or(&""));
            }
            record[(column - columns.start()) as usize] = text;
        }
        let line_count = 1 + record.iter().flat_map(|text| text.matches('\n')).count();
        line_rows.extend(std::iter::repeat_n(row + 1, line_count));
        writer.write_record(record)?;
    }
    Ok((writer.into_inner()?, line_rows))
}

/// Returns the cells that have a value, with their columns, by row.
fn read_cells(bytes: &[u8], sheet: Option<&str>) -> Result<BTreeMap<u32, Vec<(u32, Data)>>> {
    let mut workbook = Xlsx::new(Cursor::new(bytes)).context("cannot read the workbook")?;
    let names = workbook.sheet_names();
    let mut sheets = Vec::new();
    for name in names.iter().filter(|name| sheet.is_none_or(|sheet| sheet == *name)) {
        let mut cells = BTreeMap::<_, Vec<_>>::new();
        let mut reader = workbook.worksheet_cells_reader(name)?;
        while let Some((cell, style_id)) = reader.next_cell_with_style_id()? {
            let ((row, column), value) =
                (cell.get_position(), Data::from(cell.get_value().clone()));
            let format =
                reader.styles().get(style_id).and_then(|style| style.number_format.as_ref());
            let code = format.and_then(|format| apply_digit_mask(&value, &format.format_code));
            match code.map_or(value, Data::String) {
                Data::Empty => {}
                Data::String(text) if text.trim().is_empty() => {}
                value => cells.entry(row).or_default().push((column, value)),
            }
        }
        sheets.extend((!cells.is_empty()).then_some(cells));
    }
    ensure!(sheets.len() < 2, "several sheets have data; pass --sheet with one of {names:?}");
    let Some(cells) = sheets.pop() else {
        bail!(
            "found no sheet with data{}; the workbook has {names:?}",
            sheet.map(|name| format!(" named `{name}`")).unwrap_or_default()
        );
    };
    for (row, row_cells) in &cells {
        if let Some((column, error)) =
            row_cells.iter().find(|(_, cell)| matches!(cell, Data::Error(_)))
        {
            bail!("row {} column {} holds the formula error {error}", row + 1, column + 1);
        }
    }
    Ok(cells)
}

/// Returns an integer as the sheet shows it under a format such as `00000` or `000-000`. Such a cell
/// is a code, whose leading zeros and separators exist only in its format.
fn apply_digit_mask(cell: &Data, format_code: &str) -> Option<String> {
    let mask = format_code.replace(['\\', '"'], "");
    let digit_count = mask.matches('0').count();
    if digit_count < 2 || !mask.chars().all(|character| "0- ".contains(character)) {
        return None;
    }
    let mut digits = format!("{:0>digit_count$}", format_cell(cell));
    if matches!(cell, Data::String(_)) || !digits.bytes().all(|byte| byte.is_ascii_digit()) {
        return None;
    }
    let masked_digits = digits.split_off(digits.len() - digit_count);
    let mut masked_digits = masked_digits.chars();
    digits.extend(mask.chars().filter_map(|character| match character {
        '0' => masked_digits.next(),
        separator => Some(separator),
    }));
    Some(digits)
}

fn has_type_suffix(label: &str) -> bool {
    [":string", ":number", ":boolean"]
        .iter()
        .any(|suffix| label.trim().to_lowercase().ends_with(suffix))
}

fn format_cell(cell: &Data) -> String {
    match cell {
        // A spreadsheet shows 15 significant digits, which hides the binary error of a formula.
        Data::Float(number) => format!("{number:.14e}").parse().unwrap_or(*number).to_string(),
        Data::DateTime(time) if time.is_datetime() => {
            let (year, month, day, hour, minute, second, _) = time.to_ymd_hms_milli();
            let date = format!("{year:04}-{month:02}-{day:02}");
            match (hour, minute, second) {
                (0, 0, 0) => date,
                _ => format!("{date}T{hour:02}:{minute:02}:{second:02}"),
            }
        }
        _ => cell.to_string(),
    }
}

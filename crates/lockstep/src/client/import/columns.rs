//! Matches the columns of a file to the attributes of its index.

use anyhow::{Result, ensure};

use super::ImportOptions;
use super::rows::{ReadOptions, Rows};
use super::source::Source;
use super::stored_index::StoredIndex;

fn normalize_name(name: &str) -> String {
    name.to_lowercase().replace([' ', '_', '-'], "")
}

fn strip_type_suffix(label: &str) -> &str {
    let suffixes = [":string", ":number", ":boolean"];
    suffixes.iter().find_map(|suffix| label.strip_suffix(suffix)).unwrap_or(label)
}

/// Reads the rows with `--map` applied. A column that differs from one stored attribute only in
/// case or separators takes its name, and in an update an untyped column of numbers stays one.
pub(super) fn read_matched_rows(
    source: &Source,
    options: &ImportOptions,
    index: Option<&StoredIndex>,
) -> Result<Rows> {
    let mut read_options = ReadOptions {
        renamed_columns: options.map.iter().cloned().collect(),
        omits_empty_cells: options.update,
        keeps_text: options.skip_invalid.is_some(),
    };
    let rows = Rows::read(source, &read_options)?;
    for (column, label) in &options.map {
        ensure!(
            source.is_csv() || strip_type_suffix(label) == label,
            "--map {column}={label}: only the columns of CSV files and workbooks take a type"
        );
        ensure!(
            rows.accepted.is_empty() || rows.attributes.contains(strip_type_suffix(label)),
            "--map {column}={label}: the file has no column `{column}`, only {:?}",
            rows.attributes
        );
    }
    let Some(index) = index.filter(|index| !index.attributes.is_empty()) else { return Ok(rows) };

    let header = String::from_utf8_lossy(&rows.preamble).into_owned();
    let mut has_new_labels = false;
    for attribute in &rows.attributes {
        let mapping = options.map.iter().find(|(_, label)| strip_type_suffix(label) == attribute);
        let column = mapping.map_or(attribute, |(column, _)| column);
        let mut label = match mapping {
            Some((_, label)) => label.clone(),
            None => match_attribute(attribute, &rows, index, options.update)?,
        };
        if options.update
            && source.is_csv()
            && index.attributes.get(&label) == Some(&true)
            && index.primary_key.as_ref() != Some(&label)
            && !header.contains(&format!("{column}:"))
        {
            label.push_str(":number");
        }
        if label != *attribute {
            has_new_labels = true;
            read_options.renamed_columns.insert(column.clone(), label);
        }
    }
    if has_new_labels {
        drop(rows);
        return Rows::read(source, &read_options);
    }
    Ok(rows)
}

fn match_attribute(
    column: &str,
    rows: &Rows,
    index: &StoredIndex,
    is_update: bool,
) -> Result<String> {
    if index.attributes.contains_key(column) {
        return Ok(column.to_owned());
    }
    let normalized = normalize_name(column);
    let names = index.attributes.keys().filter(|name| normalize_name(name) == normalized);
    let names = Vec::from_iter(names.filter(|name| !rows.attributes.contains(*name)));
    ensure!(
        names.len() < 2,
        "the column `{column}` could be any of {names:?}; choose one with --map"
    );
    if let Some(name) = names.first() {
        eprintln!("The column `{column}` is stored as `{name}`.");
        return Ok((*name).clone());
    }
    if is_update {
        eprintln!(
            "The column `{column}` adds an attribute. To update an existing one, pass --map."
        );
    }
    Ok(column.to_owned())
}

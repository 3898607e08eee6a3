//! Matches the columns of a file to the attributes of its index.

use std::collections::BTreeSet;

use anyhow::{Result, bail, ensure};
use lockstep_index::PriceListFormat;
use lockstep_ingest::document::normalize_attribute_name;
use lockstep_ingest::payload::{WriteContext, split_type_suffix};

use super::ImportOptions;
use super::column_types::infer_column_types;
use super::rows::{ReadOptions, Rows};
use super::source::Source;
use super::stored_index::{PAGE_LENGTH, StoredIndex};

/// Reads the rows with `--map` applied, and assigns their ids. A column that differs from one
/// attribute only in case or separators takes its name, and in an update an untyped column takes
/// the type of the stored values.
pub(super) async fn read_matched_rows(
    source: &Source,
    options: &ImportOptions,
    index: Option<&StoredIndex<'_>>,
) -> Result<Rows> {
    // Every row of a full feed takes the version of the feed.
    let version_column =
        index.filter(|_| !options.delete_missing).and_then(|index| index.version_attribute.clone());
    let stored_key = index.and_then(|index| index.primary_key.as_deref());
    let primary_key = options.primary_key.as_deref().or(stored_key);
    let write = WriteContext {
        primary_key: primary_key.map(str::to_owned),
        deletes_missing: options.delete_missing,
    };
    let mut read_options = ReadOptions {
        write,
        omits_empty_cells: options.update,
        version_column,
        ..Default::default()
    };
    for (column, label) in &options.map {
        ensure!(
            source.is_csv() || split_type_suffix(label).1.is_empty(),
            "--map {column}={label}: only the columns of CSV files and workbooks take a type"
        );
        let name = if source.is_csv() { split_type_suffix(column).0 } else { column };
        let is_new = read_options.renamed_columns.insert(name.to_owned(), label.clone()).is_none();
        ensure!(is_new, "--map names the column `{name}` twice");
    }
    let mut rows = Rows::read(source, &read_options)?;
    let names = rows.list_column_names();
    for (column, label) in &read_options.renamed_columns {
        ensure!(
            rows.accepted.is_empty() || names.contains(column.as_str()),
            "--map {column}={label}: the file has no column `{column}`, only {names:?}"
        );
    }
    if let Some(index) = index {
        let has_matches = match_columns(&names, index, options.update, &mut read_options)?;
        read_options.price_list_format.clone_from(&index.price_list_format);
        if index.price_list_format.is_some() && source.is_csv() {
            type_amount_columns(&names, &mut read_options);
        }
        if has_matches || index.price_list_format.is_some() {
            drop(rows);
            rows = Rows::read(source, &read_options)?;
        }
    }

    let read_again = |rows: Rows, source: &Source, read_options: &ReadOptions| {
        drop(rows);
        let mut rows = Rows::read(source, read_options)?;
        rows.assign_ids(primary_key, options.update).map(|()| rows)
    };
    rows.assign_ids(primary_key, options.update)?;
    let formatted_source =
        source.apply_code_formats(&rows.primary_key, &read_options.renamed_columns)?;
    let source = formatted_source.as_ref().unwrap_or(source);
    if formatted_source.is_some() {
        rows = read_again(rows, source, &read_options)?;
    }
    if let Some(index) = index.filter(|_| formatted_source.is_some()) {
        check_padded_ids(index, source, &rows).await?;
    }
    if let Some(index) = index.filter(|_| options.update && source.is_csv())
        && infer_column_types(index, source, &rows, &mut read_options).await?
    {
        rows = read_again(rows, source, &read_options)?;
    }
    if options.skip_invalid.is_some() && !rows.rejected.is_empty() {
        read_options.rejected_lines = rows.rejected.iter().map(|row| row.line).collect();
        if source.sheet.is_some() {
            // Other column types must not hide a cause, such as a conflict between two rows.
            let causes = rows.rejected.iter().map(|row| (row.line, row.cause.clone()));
            read_options.line_errors.extend(causes);
        }
        let (mut untyped_columns, mut key_column) = (BTreeSet::new(), None);
        for name in rows.list_column_names() {
            let label = read_options.renamed_columns.get(name).map_or(name, String::as_str);
            match split_type_suffix(label) {
                (attribute, "") if attribute == rows.primary_key => {
                    key_column = Some(name.to_owned())
                }
                (_, "") => {}
                _ => drop(untyped_columns.insert(name.to_owned())),
            }
        }
        let lines = &read_options.rejected_lines;
        let source = source.exclude_from_column_types(lines, untyped_columns, key_column)?;
        rows = read_again(rows, &source, &read_options)?;
    }
    rows.convert_integer_ids(&read_options.integer_ids)?;
    Ok(rows)
}

/// Gives the type `:number` to those of `columns` that become the amounts of price rows.
fn type_amount_columns(columns: &BTreeSet<&str>, options: &mut ReadOptions) {
    for &column in columns {
        let label = options.renamed_columns.get(column).map_or(column, String::as_str);
        let (attribute, _) = split_type_suffix(label);
        if PriceListFormat::AMOUNT_ATTRIBUTES.contains(&attribute) {
            options.renamed_columns.insert(column.to_owned(), format!("{attribute}:number"));
        }
    }
}

/// Fails if a number cell that shows `14.0000` would duplicate the stored document `14`.
async fn check_padded_ids(index: &StoredIndex<'_>, source: &Source, rows: &Rows) -> Result<()> {
    let listed_ids = BTreeSet::from_iter(rows.accepted.iter().map(|row| &row.id));
    let pairs =
        rows.accepted.iter().filter_map(|row| Some((row, source.find_unpadded_id(row.line)?)));
    let pairs = Vec::from_iter(pairs.filter(|(_, digits)| !listed_ids.contains(digits)));
    for page in pairs.chunks(PAGE_LENGTH / 2) {
        let ids = Vec::from_iter(page.iter().flat_map(|&(row, digits)| [&row.id, digits]));
        let documents = index.fetch_by_ids(&ids, &[]).await?;
        for &(row, digits) in page {
            ensure!(
                documents.contains_key(&row.id) || !documents.contains_key(digits),
                "nothing was imported, because {} shows the id `{}`, but the index has `{digits}`; pass \
                 --map 'COLUMN={}:number' for that document, or enter the id as text for a new one",
                source.describe_line(row.line),
                row.id,
                rows.primary_key
            );
        }
    }
    Ok(())
}

/// Adds the names of matching attributes to `options`. Returns whether it added any.
fn match_columns(
    columns: &BTreeSet<&str>,
    index: &StoredIndex,
    is_update: bool,
    options: &mut ReadOptions,
) -> Result<bool> {
    let mappings = options.renamed_columns.clone();
    let find_target = |column| mappings.get(column).map(|label| split_type_suffix(label).0);
    let targets =
        BTreeSet::from_iter(columns.iter().map(|column| find_target(*column).unwrap_or(column)));
    for &column in columns {
        let target = find_target(column).unwrap_or(column);
        if target.is_empty()
            || index.attributes.contains(target)
            || index.configured_attributes.contains(target)
        {
            continue;
        }
        let normalized = normalize_attribute_name(target);
        let is_match = |name: &&String| {
            normalize_attribute_name(name) == normalized && !targets.contains(name.as_str())
        };
        let mut names = Vec::from_iter(index.attributes.iter().filter(is_match));
        if names.is_empty() {
            names.extend(index.configured_attributes.iter().filter(is_match));
        }
        if let Some(label) = mappings.get(column) {
            if let Some(name) =
                names.iter().find(|name| name.to_lowercase() == target.to_lowercase())
            {
                bail!(
                    "--map {column}={label}: `{target}` differs only in case from the attribute `{name}`"
                );
            }
            continue;
        }
        match names[..] {
            [] if is_update && !index.attributes.is_empty() => eprintln!(
                "The column `{column}` adds an attribute. To update an existing one, pass --map."
            ),
            [] => {}
            [name] if index.has_excluded_attributes && !name.eq_ignore_ascii_case(column) => bail!(
                "the column `{column}` could be `{name}`, or an attribute that the key's \
                 `excludeAttributes` hide; pass --map '{column}={name}' or --map '{column}={column}'"
            ),
            [name] => {
                eprintln!("The column `{column}` is stored as `{name}`.");
                options.renamed_columns.insert(column.to_owned(), name.clone());
            }
            _ => bail!("the column `{column}` could be any of {names:?}; choose one with --map"),
        }
    }
    Ok(options.renamed_columns.len() > mappings.len())
}

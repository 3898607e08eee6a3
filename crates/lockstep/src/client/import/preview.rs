//! Compares the rows of an import with the stored documents.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use anyhow::{Result, ensure};
use serde_json::Value;
use serde_json::value::RawValue;

use super::ImportOptions;
use super::json_text::{find_value, is_equal_json, parse_fields};
use super::rows::{Row, Rows};
use super::stored_index::{PAGE_LENGTH, StoredIndex};

/// A preview names this many ids of each kind.
const EXAMPLE_COUNT: usize = 10;

fn iterate_pages(rows: &Rows) -> impl Iterator<Item = Vec<&Row>> {
    rows.accepted.chunks(PAGE_LENGTH).map(Vec::from_iter)
}

/// Adds the dotted path of each scalar in `value` that is not empty. Arrays add no path segment.
fn collect_value_paths(path: &str, value: &Value, paths: &mut BTreeSet<String>) {
    match value {
        Value::Null => {}
        Value::String(text) if text.trim().is_empty() => {}
        Value::Array(elements) => {
            elements.iter().for_each(|element| collect_value_paths(path, element, paths))
        }
        Value::Object(fields) => {
            let separator = if path.is_empty() { "" } else { "." };
            for (name, value) in fields {
                collect_value_paths(&format!("{path}{separator}{name}"), value, paths);
            }
        }
        _ => drop(paths.insert(path.to_owned())),
    }
}

fn list_value_paths(document: &str, primary_key: &str) -> Result<BTreeSet<String>> {
    let mut paths = BTreeSet::new();
    collect_value_paths("", &serde_json::from_str(document)?, &mut paths);
    paths.remove(primary_key);
    Ok(paths)
}

/// Whether `paths` has `path` or a path below it.
fn contains_path(paths: &BTreeSet<String>, path: &str) -> bool {
    let prefix = format!("{path}.");
    paths.contains(path)
        || paths.range(prefix.clone()..).next().is_some_and(|next| next.starts_with(&prefix))
}

#[derive(Default)]
struct ErasureCount {
    stored_count: u64,
    erased_count: u64,
}

/// Fails if the rows lack at least half of the values of the documents that they replace, as a price
/// list does. Top-level attributes and nested values are counted separately, so that neither a large
/// object nor a single one hides the rest.
pub(super) async fn check_replacement(index: &StoredIndex<'_>, rows: &Rows) -> Result<()> {
    let mut counts: [ErasureCount; 2] = Default::default();
    let mut dropped_names = BTreeSet::new();
    for page in iterate_pages(rows).take_while(|_| !index.attributes.is_empty()) {
        let mut documents = index.fetch_documents(&page, &["*"]).await?;
        for (row, stored) in page.iter().filter_map(|row| Some((row, documents.remove(&row.id)?))) {
            let incoming = list_value_paths(&row.document, &rows.primary_key)?;
            let stored = list_value_paths(stored.get(), &rows.primary_key)?;
            let paths = BTreeSet::from_iter(stored.iter().map(String::as_str));
            let names = paths.iter().filter_map(|path| path.split('.').next()).collect();
            for (count, paths) in counts.iter_mut().zip([names, paths]) {
                count.stored_count += paths.len() as u64;
                for path in paths.into_iter().filter(|path| !contains_path(&incoming, path)) {
                    count.erased_count += 1;
                    if dropped_names.len() < 2 * EXAMPLE_COUNT {
                        dropped_names.insert(path.to_owned());
                    }
                }
            }
        }
    }
    ensure!(
        counts
            .iter()
            .all(|count| count.erased_count == 0 || 2 * count.erased_count < count.stored_count),
        "nothing was imported, because the rows would replace documents and erase {:?}. Pass \
         --update to change only the file's columns, or --replace to erase the others",
        Vec::from_iter(dropped_names)
    );
    Ok(())
}

pub(super) async fn print_unknown_rows(index: &StoredIndex<'_>, rows: &Rows) -> Result<()> {
    let mut unknown_rows = Vec::new();
    for page in iterate_pages(rows) {
        let documents = index.fetch_documents(&page, &[]).await?;
        unknown_rows.extend(page.into_iter().filter(|row| !documents.contains_key(&row.id)));
    }
    if !unknown_rows.is_empty() {
        println!(
            "Skipped {} rows with an unknown id, which --create-missing adds:",
            unknown_rows.len()
        );
        unknown_rows.iter().for_each(|row| println!("  {}", row.id));
    }
    Ok(())
}

pub(super) async fn print_preview(
    index: Option<&StoredIndex<'_>>,
    rows: &Rows,
    options: &ImportOptions,
) -> Result<()> {
    let kinds = ["added", "changed", "unchanged", "unknown"];
    let mut rows_by_kind = BTreeMap::from(kinds.map(|kind| (kind, Vec::new())));
    let (filter, deleting_index) =
        (options.filter.as_deref(), index.filter(|_| options.delete_missing));
    let mut deleted_count = 0;
    if let Some(index) = deleting_index {
        deleted_count = index.count_documents(filter, None).await?;
    }
    for page in iterate_pages(rows) {
        let documents = match index {
            Some(index) => index.fetch_documents(&page, &["*"]).await?,
            None => HashMap::new(),
        };
        if let Some(index) = deleting_index {
            deleted_count =
                deleted_count.saturating_sub(index.count_documents(filter, Some(&page)).await?);
        }
        for row in page {
            let kind = match documents.get(&row.id) {
                None if options.skips_creation() => "unknown",
                None => "added",
                Some(stored) if is_unchanged(stored, row, rows, options.update)? => "unchanged",
                Some(_) => "changed",
            };
            rows_by_kind.entry(kind).or_default().push(row);
        }
    }
    println!("Dry run: nothing was written.");
    for (kind, rows) in rows_by_kind {
        let examples = Vec::from_iter(rows.iter().take(EXAMPLE_COUNT).map(|row| row.id.as_str()));
        let ellipsis = if rows.len() > EXAMPLE_COUNT { ", ..." } else { "" };
        println!(
            "{}",
            format!("{:>9} {kind:<9}  {}{ellipsis}", rows.len(), examples.join(", ")).trim_end()
        );
    }
    println!("{deleted_count:>9} deleted");
    Ok(())
}

fn is_unchanged(stored: &RawValue, row: &Row, rows: &Rows, is_update: bool) -> Result<bool> {
    let incoming = parse_fields(serde_json::from_str(&row.document)?);
    let stored_fields = parse_fields(stored);
    let has_value = |(name, value): (&String, &&RawValue)| {
        let stored = stored_fields.get(name).copied().or_else(|| find_value(stored, name));
        *name == rows.primary_key || stored.is_some_and(|stored| is_equal_json(stored, value))
    };
    Ok((is_update || stored_fields.keys().eq(incoming.keys())) && incoming.iter().all(has_value))
}

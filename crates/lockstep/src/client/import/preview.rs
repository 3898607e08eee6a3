//! Compares the rows of an import with the stored documents.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use anyhow::{Result, ensure};
use serde_json::Value;

use super::ImportOptions;
use super::rows::{Row, Rows};
use super::stored_index::{PAGE_LENGTH, StoredIndex, find_value};

/// A preview names this many ids of each kind.
const EXAMPLE_COUNT: usize = 10;

/// Splits the rows into pages, each of which is spread over the whole file.
fn iterate_pages(rows: &Rows) -> impl Iterator<Item = Vec<&Row>> {
    let page_count = rows.accepted.len().div_ceil(PAGE_LENGTH);
    (0..page_count).map(move |page| rows.accepted[page..].iter().step_by(page_count).collect())
}

/// Fails if a sample of the rows lacks at least half of the values of the documents that they
/// replace, as a price list does.
pub(super) async fn check_replacement(index: &StoredIndex<'_>, rows: &Rows) -> Result<()> {
    let (mut document_count, mut value_count, mut dropped_count) = (0, 0, 0);
    let mut dropped_names = BTreeSet::new();
    for page in iterate_pages(rows).take_while(|_| !index.attributes.is_empty()) {
        let mut documents = index.fetch_documents(&page, &["*"]).await?;
        for (row, stored) in page.iter().filter_map(|row| Some((row, documents.remove(&row.id)?))) {
            let incoming: Value = serde_json::from_str(&row.document)?;
            document_count += 1;
            for (name, value) in stored.as_object().into_iter().flatten() {
                if *name != rows.primary_key && !value.is_null() {
                    value_count += 1;
                    if incoming.get(name).is_none() {
                        dropped_count += 1;
                        dropped_names.insert(name.clone());
                    }
                }
            }
        }
        if document_count >= PAGE_LENGTH / 2 {
            break;
        }
    }
    ensure!(
        dropped_count == 0 || 2 * dropped_count < value_count,
        "nothing was imported, because the rows would replace documents and erase {:?}. Pass \
         --update to change only the file's columns, or --replace to erase the others",
        Vec::from_iter(dropped_names.iter().take(2 * EXAMPLE_COUNT))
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
        unknown_rows.sort_by_key(|row| row.line);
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
    for (kind, mut rows) in rows_by_kind {
        rows.sort_by_key(|row| row.line);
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

fn is_unchanged(stored: &Value, row: &Row, rows: &Rows, is_update: bool) -> Result<bool> {
    let incoming: serde_json::Map<_, _> = serde_json::from_str(&row.document)?;
    let has_value = |(name, value): (&String, &Value)| {
        *name == rows.primary_key
            || find_value(stored, name).is_some_and(|stored| {
                stored == value || (stored.is_number() && stored.as_f64() == value.as_f64())
            })
    };
    let has_same_names = stored.as_object().is_some_and(|stored| stored.len() == incoming.len());
    Ok((is_update || has_same_names) && incoming.iter().all(has_value))
}

//! Compares the rows of an import with the stored documents.

use std::collections::{BTreeMap, HashMap};

use anyhow::Result;
use lockstep_ingest::document::iterate_fields;
use serde_json::value::RawValue;

use super::ImportOptions;
use super::erasure::has_object;
use super::json_text::{find_value, is_equal_json, parse_fields};
use super::rows::{Row, Rows};
use super::stored_index::{PAGE_LENGTH, StoredIndex};

/// A preview names this many ids of each kind.
const EXAMPLE_COUNT: usize = 10;

pub(super) fn iterate_pages(rows: &Rows) -> impl Iterator<Item = Vec<&Row>> {
    rows.accepted.chunks(PAGE_LENGTH).map(Vec::from_iter)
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
                Some(_) if may_erase_excluded_values(index, row, options.update) => "changed",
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

/// Whether `row` replaces a document or an object, of which the key may see only a part.
fn may_erase_excluded_values(index: Option<&StoredIndex<'_>>, row: &Row, is_update: bool) -> bool {
    index.is_some_and(|index| index.has_excluded_attributes)
        && (!is_update || iterate_fields(&row.document).any(|field| has_object(field.value)))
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

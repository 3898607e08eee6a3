//! Finds the stored values that the rows of an import would erase by replacing their documents.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use lockstep_ingest::document::iterate_fields;
use serde_json::Value;

use super::preview::iterate_pages;
use super::rows::Rows;
use super::stored_index::StoredIndex;

/// A message names at most this many attributes.
const MAX_LISTED_PATH_COUNT: usize = 20;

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

fn get_top_level_name(path: &str) -> &str {
    path.split_once('.').map_or(path, |(name, _)| name)
}

/// Whether the JSON text `value` is an object, or an array that may have one.
pub(super) fn has_object(value: &str) -> bool {
    value.starts_with(['{', '[']) && value.contains('{')
}

/// Fails if an update would replace a stored object of which the key may read only a part.
pub(super) async fn check_partly_excluded_objects(
    index: &StoredIndex<'_>,
    rows: &Rows,
) -> Result<()> {
    for page in iterate_pages(rows) {
        let documents = index.fetch_documents(&page, &["*"]).await?;
        for row in page {
            let Some(stored) = documents.get(&row.id) else { continue };
            for field in iterate_fields(stored.get()).filter(|field| has_object(field.value)) {
                let name = field.name();
                ensure!(
                    index.complete_attributes.contains(&*name)
                        || iterate_fields(&row.document).all(|field| field.name() != name),
                    "nothing was imported, because the row `{}` would replace `{name}` and erase \
                     what the key's `excludeAttributes` hide in it. Name its values with dotted \
                     keys, or use a key that reads all of `{name}`",
                    row.id
                );
            }
        }
    }
    Ok(())
}

#[derive(Default)]
struct ErasureCount {
    stored_count: u64,
    erased_count: u64,
}

/// Fails if the file may be meant as an update, as a price list is: if it would erase an attribute
/// that it does not name, or at least half of the values. Reports any other erased values.
pub(super) async fn check_replacement(index: &StoredIndex<'_>, rows: &Rows) -> Result<()> {
    // Top-level attributes and nested values are counted separately, so that neither a large object
    // nor a single one hides the rest.
    let mut counts: [ErasureCount; 2] = Default::default();
    let (mut erased_counts, mut file_names) = (BTreeMap::<String, u64>::new(), BTreeSet::new());
    for page in iterate_pages(rows).take_while(|_| !index.attributes.is_empty()) {
        let mut documents = index.fetch_documents(&page, &["*"]).await?;
        for row in page {
            file_names.extend(iterate_fields(&row.document).map(|field| field.name()));
            let Some(stored) = documents.remove(&row.id) else { continue };
            ensure!(
                !index.has_excluded_attributes,
                "nothing was imported, because the row `{}` would replace a document and erase the \
                 attributes that the key's `excludeAttributes` hide. Pass --update to change only \
                 the file's columns, or --replace to erase the others",
                row.id
            );
            let incoming = list_value_paths(&row.document, &rows.primary_key)?;
            let stored = list_value_paths(stored.get(), &rows.primary_key)?;
            let names = BTreeSet::from_iter(stored.iter().map(|path| get_top_level_name(path)));
            counts[0].stored_count += names.len() as u64;
            counts[0].erased_count +=
                names.into_iter().filter(|name| !contains_path(&incoming, name)).count() as u64;
            counts[1].stored_count += stored.len() as u64;
            for path in stored.into_iter().filter(|path| !contains_path(&incoming, path)) {
                counts[1].erased_count += 1;
                *erased_counts.entry(path).or_default() += 1;
            }
        }
    }
    if erased_counts.is_empty() {
        return Ok(());
    }
    let erases_half = counts.iter().any(|count| 2 * count.erased_count >= count.stored_count);
    let file_names = BTreeSet::from_iter(file_names.iter().map(|name| get_top_level_name(name)));
    let refused_paths = (erased_counts.keys())
        .filter(|path| erases_half || !file_names.contains(get_top_level_name(path)));
    let refused_paths = Vec::from_iter(refused_paths.take(MAX_LISTED_PATH_COUNT));
    ensure!(
        refused_paths.is_empty(),
        "nothing was imported, because the rows would replace documents and erase \
         {refused_paths:?}. Pass --update to change only the file's columns, or --replace to erase \
         the others"
    );
    println!("The rows erase {} stored values:", counts[1].erased_count);
    for (path, count) in erased_counts.iter().take(MAX_LISTED_PATH_COUNT) {
        println!("  `{path}` in {count} documents");
    }
    if erased_counts.len() > MAX_LISTED_PATH_COUNT {
        println!("  and {} other attributes", erased_counts.len() - MAX_LISTED_PATH_COUNT);
    }
    Ok(())
}

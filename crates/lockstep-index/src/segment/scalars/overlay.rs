//! The scalar terms of patches. Each field has a stack of immutable layers, and a document's term
//! is that of the newest layer that contains the document.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::ops::Range;
use std::sync::Arc;

use croaring::Bitmap;

use super::table::{FieldEntries, FieldTerms};
use super::{ScalarRules, ScalarTable, TermCollector};
use crate::iterate_fields;
use crate::layers::LayerPolicy;
use crate::parallel::{map_in_parallel, split_range};
use crate::schema::Schema;
use crate::segment::PatchList;

const LAYER_POLICY: LayerPolicy = LayerPolicy { size_ratio: 8, min_large_length: 1 << 17 };

/// A set of this many hidden documents is probed as a bitset.
const MIN_BITSET_LENGTH: u64 = 1 << 13;

/// Patches that one thread reads at a time.
const CHUNK_LENGTH: u32 = 1 << 16;

pub(super) struct Layer {
    /// The documents whose field the layer replaces, also by a value without a term.
    pub documents: Bitmap,
    pub terms: FieldTerms,
}

#[derive(Clone, Default)]
pub(crate) struct ScalarOverlay {
    /// Oldest first.
    pub(super) layers: BTreeMap<String, Vec<Arc<Layer>>>,
}

impl ScalarOverlay {
    /// Replaces the terms of the fields in `patches`, whose ordinals must ascend.
    pub fn add_patches(overlay: &mut Arc<Self>, schema: &Schema, patches: &impl PatchList) {
        // No patch changes the primary key.
        let Some(rules) = ScalarRules::new(&schema.settings, "") else {
            return;
        };
        let read_chunk = |indexes: Range<u32>| {
            let mut collector = TermCollector::<(Vec<u32>, FieldEntries)>::default();
            for patch in patches.iterate_patches(indexes.start as usize..indexes.end as usize) {
                for field in iterate_fields(patch.json) {
                    let name = field.name();
                    collector.get_field(&name).0.push(patch.ordinal);
                    if field.value.starts_with(['{', '['])
                        && let Some(name) = rules.get_nested_field_name(&name)
                    {
                        collector.get_field(&name).0.push(patch.ordinal);
                    }
                    rules.visit_terms(field, |name, path, term| {
                        collector.get_field(name).1.add_term(path, term, patch.ordinal)
                    });
                }
            }
            Ok::<_, Infallible>(collector)
        };
        let Ok(collectors) =
            map_in_parallel(split_range(0..patches.get_length() as u32, CHUNK_LENGTH), read_chunk);
        for (name, chunks) in TermCollector::group_by_name(collectors) {
            let (ordinals, entries): (Vec<_>, Vec<_>) = chunks.into_iter().unzip();
            let mut documents = Bitmap::new();
            ordinals.iter().for_each(|ordinals| documents.add_many(ordinals));
            push_layer(
                Arc::make_mut(overlay).layers.entry(name).or_default(),
                documents,
                FieldEntries::from_chunks(entries),
            );
        }
    }

    /// The names of the fields of `table` or of this overlay.
    pub fn list_field_names<'a>(&'a self, table: &'a ScalarTable) -> BTreeSet<&'a str> {
        table.fields.keys().chain(self.layers.keys()).map(String::as_str).collect()
    }

    /// Appends the current entries of the field `name` as ascending runs, with the ordinals that
    /// `map_ordinal` keeps and returns. It must preserve their order.
    pub fn append_entries(
        &self,
        (table, name): (&ScalarTable, &str),
        map_ordinal: impl Fn(u32) -> Option<u32>,
        entries: &mut FieldEntries,
    ) {
        let mut hidden = Bitmap::new();
        for layer in self.layers.get(name).into_iter().flatten().rev() {
            append_visible_entries(&layer.terms, &hidden, &map_ordinal, entries);
            hidden |= &layer.documents;
        }
        if let Some(terms) = table.fields.get(name) {
            append_visible_entries(terms, &hidden, &map_ordinal, entries);
        }
    }
}

fn append_visible_entries(
    terms: &FieldTerms,
    hidden: &Bitmap,
    map_ordinal: impl Fn(u32) -> Option<u32>,
    entries: &mut FieldEntries,
) {
    // A bitset is faster to probe, but takes time for the whole range of ordinals.
    match (hidden.cardinality() >= MIN_BITSET_LENGTH).then(|| hidden.to_bitset()).flatten() {
        Some(hidden) => terms.append_entries(
            |ordinal| (!hidden.get(ordinal as usize)).then(|| map_ordinal(ordinal))?,
            entries,
        ),
        None => terms.append_entries(
            |ordinal| (!hidden.contains(ordinal)).then(|| map_ordinal(ordinal))?,
            entries,
        ),
    }
}

fn push_layer(layers: &mut Vec<Arc<Layer>>, mut documents: Bitmap, mut entries: FieldEntries) {
    let new_length = documents.cardinality() as usize;
    let get_length = |layer: &Arc<Layer>| layer.documents.cardinality() as usize;
    let kept_count =
        LAYER_POLICY.scale_to_update(new_length).count_kept_layers(layers, get_length, new_length);
    for layer in layers.drain(kept_count..).rev() {
        append_visible_entries(&layer.terms, &documents, Some, &mut entries);
        documents |= &layer.documents;
    }
    entries.merge_runs();
    let terms = FieldTerms::from_sorted_entries(entries);
    layers.push(Arc::new(Layer { documents, terms }));
}

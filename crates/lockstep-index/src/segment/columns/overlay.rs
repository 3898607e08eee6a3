//! The copy-on-write overlay of partial updates over a segment's columns.
//!
//! Each top-level field has a stack of immutable layers of geometrically decreasing size. A layer
//! is a small [`Columns`] section over the segment's ordinals, so it has the same sorted postings
//! as the segment. A document's values are those of the newest layer that contains it. The overlay
//! also holds the pages of the row table that updates have changed.
//!
//! An update merges only small layers. Large ones are mapped files and merge in the background.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io::{self, Write};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use croaring::Bitmap;

use super::Columns;
use super::layer::Layer;
use super::rows::{RowChanges, UpdateStamp};
use super::write::{MergeInput, OrdinalTranslation, write_merged_section};
use crate::layers::{LayerPolicy, replace_layer_run};
use crate::parallel::map_in_parallel;
use crate::rank_directory::RankDirectory;
use crate::storage::{FileStore, SpilledBytes, SpilledFile, write_spilled};
use crate::{Settings, get_top_level_name};

const LAYER_POLICY: LayerPolicy = LayerPolicy { size_ratio: 8, min_large_length: 1 << 14 };

/// Updated column values of one segment. A clone shares all column data.
#[derive(Clone, Default)]
pub struct ColumnOverlay {
    /// By top-level field name.
    fields: BTreeMap<String, FieldLayers>,
    pub(super) rows: RowChanges,
}

#[derive(Clone, Default)]
struct FieldLayers {
    /// Oldest first.
    layers: Vec<Arc<Layer>>,
    stamp: UpdateStamp,
}

/// For each top-level field, consecutive layers and the one that is equivalent to them.
pub(crate) struct CompactedLayers(Vec<(String, Vec<Arc<Layer>>, Arc<Layer>)>);

impl ColumnOverlay {
    /// Returns the layers of the top-level field of `path`, oldest first.
    pub(super) fn get_layers(&self, path: &str) -> &[Arc<Layer>] {
        self.fields.get(get_top_level_name(path)).map_or(&[], |field| &field.layers)
    }

    /// Returns the last update of the top-level field of `path`.
    pub(crate) fn get_stamp(&self, path: &str) -> UpdateStamp {
        self.fields.get(get_top_level_name(path)).map_or(0, |field| field.stamp)
    }

    pub(super) fn iterate_fields(&self) -> impl Iterator<Item = (&str, &[Arc<Layer>])> {
        self.fields.iter().map(|(name, field)| (name.as_str(), &field.layers[..]))
    }

    /// Replaces top-level fields of documents of `base` by their values in `section`. `ordinals`
    /// lists the ascending documents for each field name.
    pub(crate) fn apply_section(
        &mut self,
        base: &Columns,
        section: SpilledBytes,
        ordinals: BTreeMap<String, Vec<u32>>,
        files: &FileStore,
    ) {
        static NEXT_STAMP: AtomicU64 = AtomicU64::new(1);
        let stamp = NEXT_STAMP.fetch_add(1, Relaxed);
        let document_count = ordinals.values().map(Vec::len).max().unwrap_or(0);
        let (columns, file) = open_section(section, document_count as u32);
        self.rows.apply_update(base, &columns, &ordinals, stamp);
        for (name, ordinals) in ordinals {
            let layer = Arc::new(Layer {
                documents: Bitmap::of(&ordinals),
                columns: columns.clone(),
                directory: RankDirectory::new(ordinals),
                files: Vec::from_iter(file.clone()),
            });
            let field = self.fields.entry(name.clone()).or_default();
            let layers = &mut field.layers;
            field.stamp = stamp;
            // A large layer is already a file, and merges in the background.
            let kept_count = match layer.get_weight() {
                length if length >= LAYER_POLICY.min_large_length => layers.len(),
                length => LAYER_POLICY.count_kept_layers(layers, Layer::get_weight, length),
            };
            layers.push(layer);
            if kept_count + 1 < layers.len() {
                let inputs = layers.split_off(kept_count);
                layers.push(Arc::new(merge_layers(&name, &inputs, files)));
            }
        }
    }

    /// The largest number of layers that a field has.
    pub fn get_max_layer_count(&self) -> usize {
        self.iterate_fields().map(|(_, layers)| layers.len()).max().unwrap_or(0)
    }

    /// Reads the files of all layers.
    pub(crate) fn is_corrupt(&self) -> bool {
        let layers = self.iterate_fields().flat_map(|(_, layers)| layers);
        layers.flat_map(|layer| &layer.files).any(|file| file.is_corrupt())
    }

    fn iterate_compaction_inputs(&self) -> impl Iterator<Item = (&str, &[Arc<Layer>])> {
        self.iterate_fields()
            .map(|(name, layers)| {
                (name, LAYER_POLICY.select_compaction_inputs(layers, Layer::get_weight))
            })
            .filter(|(_, inputs)| !inputs.is_empty())
    }

    pub(crate) fn needs_compaction(&self) -> bool {
        self.iterate_compaction_inputs().next().is_some()
    }

    /// Merges the layers that `apply_section` has left unmerged.
    pub(crate) fn compact_layers(&self, files: &FileStore) -> CompactedLayers {
        let compact_field = |(name, inputs): (&str, &[Arc<Layer>])| {
            let output = Arc::new(merge_layers(name, inputs, files));
            Ok::<_, Infallible>((name.to_owned(), inputs.to_vec(), output))
        };
        let Ok(fields) = map_in_parallel(self.iterate_compaction_inputs().collect(), compact_field);
        CompactedLayers(fields)
    }

    /// Skips the fields that no longer have the inputs of `compacted`.
    pub(crate) fn replace_layers(&mut self, compacted: &CompactedLayers) {
        for (name, inputs, output) in &compacted.0 {
            if let Some(field) = self.fields.get_mut(name) {
                replace_layer_run(&mut field.layers, (inputs, output), Arc::ptr_eq);
            }
        }
    }
}

/// Writes the columns of a segment of `document_count` documents. Each input comes with its
/// overlay, and with the new ordinal of each document, or `u32::MAX` to drop it.
pub(crate) fn merge_columns<'a>(
    sink: &mut dyn Write,
    (files, settings): (&FileStore, &Settings),
    inputs: impl Iterator<Item = (&'a Columns, &'a ColumnOverlay, &'a [u32])>,
    document_count: u32,
) -> io::Result<()> {
    let inputs = inputs.flat_map(|(columns, overlay, map)| {
        let translation = match map.iter().copied().eq(0..document_count) {
            true => OrdinalTranslation::Identity,
            false => OrdinalTranslation::Map(map),
        };
        MergeInput::new(columns.get_table(), translation).apply_overlay(overlay)
    });
    write_merged_section(sink, files, &Vec::from_iter(inputs), document_count, Some(settings))
}

/// `document_count` is the number of documents that have values in `section`.
fn open_section(
    (section, file): SpilledBytes,
    document_count: u32,
) -> (Arc<Columns>, Option<Arc<SpilledFile>>) {
    let mut columns = Columns::open(section).expect("the encoder wrote a valid section");
    columns.caches.document_count = document_count;
    (Arc::new(columns), file)
}

fn merge_layers(name: &str, layers: &[Arc<Layer>], files: &FileStore) -> Layer {
    let mut documents = Bitmap::new();
    layers.iter().for_each(|layer| documents.or_inplace(&layer.documents));
    let document_count = documents.maximum().map_or(0, |ordinal| ordinal + 1);
    let inputs =
        Vec::from_iter(MergeInput::from_layers(name, layers, OrdinalTranslation::Offset(0)));
    let (section, ()) = write_spilled(files, |sink| {
        write_merged_section(sink, files, &inputs, document_count, None)
    });
    let (columns, file) = open_section(section, documents.cardinality() as u32);
    let corrupt_files = layers.iter().flat_map(|layer| &layer.files).filter(|it| it.is_corrupt());
    let files = corrupt_files.cloned().chain(file).collect();
    Layer { directory: RankDirectory::new(documents.to_vec()), documents, columns, files }
}

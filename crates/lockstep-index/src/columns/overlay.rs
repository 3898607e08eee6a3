//! The copy-on-write overlay of partial updates over a segment's columns.
//!
//! Each top-level field has a stack of immutable layers of geometrically decreasing size. A layer
//! is a small [`Columns`] section over the segment's ordinals, so it has the same sorted postings
//! as the segment. A document's values are those of the newest layer that contains it.
//!
//! An update merges only small layers. Large ones are mapped files and merge in the background.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;

use croaring::Bitmap;

use super::column::{FIRST_VALUE_CODE, MISSING_CODE, assemble_section};
use super::encode::{Entry, encode_column};
use super::rank_directory::RankDirectory;
use super::{Column, Columns, ColumnsBuilder};
use crate::parallel::map_in_parallel;
use crate::storage::{FileStore, SpilledFile, spill_bytes};
use crate::{FlatDocument, Settings};

/// A layer is merged into the previous one unless that one is this many times larger. A higher
/// ratio means fewer layers to read and more merge work per update.
const LAYER_SIZE_RATIO: u64 = 8;
/// An update never merges a layer of this many documents, which bounds its duration.
const MIN_LARGE_LAYER_SIZE: u64 = 1 << 14;

/// Updated column values of one segment. A clone shares all column data.
#[derive(Clone, Default)]
pub struct ColumnOverlay {
    /// Layers by top-level field name, oldest first.
    pub(super) layers: BTreeMap<String, Vec<Arc<Layer>>>,
}

pub(super) struct Layer {
    /// The documents whose top-level field this layer replaces.
    pub documents: Bitmap,
    pub columns: BTreeMap<String, Column>,
    /// `documents` in a form that is faster to probe.
    pub directory: Arc<RankDirectory>,
    /// The file of `columns`, and any corrupt file that they were merged from.
    files: Vec<Arc<SpilledFile>>,
}

impl Layer {
    fn new(
        documents: Bitmap,
        mut columns: BTreeMap<String, Column>,
        files: Vec<Arc<SpilledFile>>,
    ) -> Self {
        let directory = Arc::new(RankDirectory::new(documents.to_vec()));
        for Column { layout, row_directory, .. } in columns.values_mut() {
            let has_same_rows = layout.forward.is_sparse()
                && layout.forward.get_row_count() == directory.get_length();
            *row_directory = has_same_rows.then(|| directory.clone());
        }
        Self { documents, columns, directory, files }
    }

    fn is_large(&self) -> bool {
        self.documents.cardinality() >= MIN_LARGE_LAYER_SIZE
    }
}

/// A batch of partial updates to one segment.
pub struct OverlayPatch<'a> {
    builder: ColumnsBuilder<'a>,
    /// The updated ordinals by top-level field name.
    ordinals: BTreeMap<String, Vec<u32>>,
}

impl<'a> OverlayPatch<'a> {
    pub fn new(settings: &'a Settings) -> Self {
        Self { builder: ColumnsBuilder::new(settings), ordinals: BTreeMap::new() }
    }

    /// Replaces every value under the top-level fields of `fields`. Ordinals must ascend.
    pub fn add_document(&mut self, ordinal: u32, fields: &FlatDocument) {
        self.builder.add_document_at(ordinal, fields);
        for field in fields.iter() {
            let name = get_top_level_name(field.path);
            match self.ordinals.get_mut(name) {
                Some(ordinals) if ordinals.last() == Some(&ordinal) => {}
                Some(ordinals) => ordinals.push(ordinal),
                None => drop(self.ordinals.insert(name.to_owned(), vec![ordinal])),
            }
        }
    }

    /// Adds the updates of `other`, whose ordinals must follow those of `self`.
    pub fn append(&mut self, other: Self) {
        self.builder.append_at(0, other.builder);
        for (name, ordinals) in other.ordinals {
            self.ordinals.entry(name).or_default().extend(ordinals);
        }
    }
}

/// For each top-level field, consecutive layers and the one that is equivalent to them.
pub(crate) struct CompactedLayers(Vec<(String, Vec<Arc<Layer>>, Arc<Layer>)>);

impl ColumnOverlay {
    /// Large layers become files.
    pub fn apply(&mut self, patch: OverlayPatch<'_>, files: &FileStore) {
        let (mut patch_columns, file) = open_section(patch.builder.finish(), files);
        for (name, ordinals) in patch.ordinals {
            let columns = patch_columns.extract_if(.., |path, _| get_top_level_name(path) == name);
            let layer =
                Layer::new(Bitmap::of(&ordinals), columns.collect(), Vec::from_iter(file.clone()));
            let layers = self.layers.entry(name).or_default();
            layers.push(Arc::new(layer));
            let small_layers = &layers[find_small_layers(layers)..];
            let merged_count = select_layers_to_merge(small_layers).len();
            if merged_count > 0 {
                let inputs = layers.split_off(layers.len() - merged_count);
                layers.push(Arc::new(merge_layers(&inputs, files)));
            }
        }
    }

    /// The largest number of layers that a field has.
    pub fn get_max_layer_count(&self) -> usize {
        self.layers.values().map(Vec::len).max().unwrap_or(0)
    }

    /// Reads the files of all layers.
    pub(crate) fn is_corrupt(&self) -> bool {
        self.layers.values().flatten().flat_map(|layer| &layer.files).any(|file| file.is_corrupt())
    }

    fn iterate_compaction_inputs(&self) -> impl Iterator<Item = (&String, &[Arc<Layer>])> {
        let fields = self.layers.iter();
        fields
            .map(|(name, layers)| {
                (name, select_layers_to_merge(&layers[..find_small_layers(layers)]))
            })
            .filter(|(_, inputs)| !inputs.is_empty())
    }

    pub(crate) fn needs_compaction(&self) -> bool {
        self.iterate_compaction_inputs().next().is_some()
    }

    /// Merges the layers that `apply` has left unmerged.
    pub(crate) fn compact_layers(&self, files: &FileStore) -> CompactedLayers {
        let compact_field = |(name, inputs): (&String, &[Arc<Layer>])| {
            let output = Arc::new(merge_layers(inputs, files));
            Ok::<_, Infallible>((name.clone(), inputs.to_vec(), output))
        };
        let Ok(fields) = map_in_parallel(self.iterate_compaction_inputs().collect(), compact_field);
        CompactedLayers(fields)
    }

    /// Skips the fields that no longer have the inputs of `compacted`.
    pub(crate) fn replace_layers(&mut self, compacted: &CompactedLayers) {
        for (name, inputs, output) in &compacted.0 {
            let is_input_run = |run: &[Arc<Layer>]| {
                std::iter::zip(run, inputs).all(|(layer, input)| Arc::ptr_eq(layer, input))
            };
            if let Some(layers) = self.layers.get_mut(name)
                && let Some(start) = layers.windows(inputs.len()).position(is_input_run)
            {
                layers.splice(start..start + inputs.len(), [output.clone()]);
            }
        }
    }
}

/// Returns the index after the last large layer.
fn find_small_layers(layers: &[Arc<Layer>]) -> usize {
    layers.iter().rposition(|layer| layer.is_large()).map_or(0, |index| index + 1)
}

/// Returns the longest suffix whose first layer is within `LAYER_SIZE_RATIO` of the others' sum.
fn select_layers_to_merge(layers: &[Arc<Layer>]) -> &[Arc<Layer>] {
    let mut newer_size: u64 = layers.iter().map(|layer| layer.documents.cardinality()).sum();
    let start = layers.iter().position(|layer| {
        let size = layer.documents.cardinality();
        newer_size -= size;
        size < newer_size * LAYER_SIZE_RATIO
    });
    &layers[start.unwrap_or(layers.len())..]
}

pub(super) fn get_top_level_name(path: &str) -> &str {
    path.split_once('.').map_or(path, |(name, _)| name)
}

fn open_section(
    section: Vec<u8>,
    files: &FileStore,
) -> (BTreeMap<String, Column>, Option<Arc<SpilledFile>>) {
    let (section, file) = spill_bytes(files, section);
    (Columns::open(section).expect("the encoder wrote a valid directory").columns, file)
}

fn merge_layers(layers: &[Arc<Layer>], files: &FileStore) -> Layer {
    let mut documents = Bitmap::new();
    let mut inputs = Vec::with_capacity(layers.len());
    for layer in layers.iter().rev() {
        inputs.push((&layer.columns, layer.documents.and(&documents).to_vec()));
        documents.or_inplace(&layer.documents);
    }
    let document_count = documents.maximum().map_or(0, |ordinal| ordinal + 1);

    let paths: BTreeSet<_> = inputs.iter().flat_map(|(columns, _)| columns.keys()).collect();
    let mut encoded = Vec::with_capacity(paths.len());
    for path in paths {
        let (mut values, mut entries) = (Vec::new(), Vec::new());
        for (columns, superseded) in &inputs {
            let Some(column) = columns.get(path) else { continue };
            let code_offset = values.len() as u32;
            values.extend(
                (FIRST_VALUE_CODE..column.get_code_count()).map(|code| column.get_value(code)),
            );
            let mut superseded = superseded.iter().copied().peekable();
            for (ordinal, codes) in column.open_forward().iterate_rows() {
                while superseded.next_if(|&other| other < ordinal).is_some() {}
                if superseded.peek() != Some(&ordinal) {
                    entries.extend(codes.filter(|&code| code != MISSING_CODE).map(|code| {
                        let code = if code < FIRST_VALUE_CODE { code } else { code + code_offset };
                        Entry { ordinal, code }
                    }));
                }
            }
        }
        // The stable sort merges the ascending runs in linear time.
        entries.sort_by_key(|entry| entry.ordinal);
        encoded.push((path.as_str(), encode_column(&values, entries, document_count)));
    }
    let (columns, file) = open_section(assemble_section(encoded), files);
    let corrupt_files =
        layers.iter().flat_map(|layer| &layer.files).filter(|file| file.is_corrupt());
    Layer::new(documents, columns, corrupt_files.cloned().chain(file).collect())
}

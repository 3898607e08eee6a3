//! The document side of the overlay: partial updates of fields that are not searchable.
//!
//! A *patch* is a JSON object with every field that changed since the segment was built. Patches
//! are kept in immutable layers of geometrically decreasing size, and the newest layer that has a
//! document wins. An update therefore copies only small layers, most of the time.

use std::io;
use std::sync::Arc;

use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::ascending::{AscendingArray, append_u32_array, load_u32_element};
use super::record::{append_record, read_record};
use super::{Patch, PatchList};
use crate::layers::{LayerPolicy, replace_layer_run, weigh_entries};
use crate::rank_directory::RankDirectory;
use crate::storage::{Section, SectionWriter, read_footer};
use lockstep_codec::encoding::prefetch_range;

const LAYER_POLICY: LayerPolicy = LayerPolicy { size_ratio: 4, min_large_length: 1 << 16 };

/// Numbers the calls of `PatchStack::add_patches`, from 1.
pub(crate) type Generation = u32;

#[derive(Clone, Serialize, Deserialize)]
struct Layout {
    offsets: AscendingArray,
    /// `None` if every entry has `newest_generation`.
    generations_offset: Option<usize>,
    newest_generation: Generation,
    ordinals_offset: usize,
    length: usize,
}

#[derive(Clone)]
struct Layer {
    section: Arc<Section>,
    layout: Layout,
    /// On the heap, because damage here would hide a patch without failing a checksum.
    directory: Arc<RankDirectory>,
    /// The generation of the newest entries. A rebase raises it above their stored one.
    generation: Generation,
    /// Entries with at least this stored generation count as `generation`.
    first_renumbered: Generation,
}

impl Layer {
    fn build<'a>(
        mut writer: SectionWriter,
        entries: impl Iterator<Item = (Patch<'a>, Generation)>,
        max_length: usize,
    ) -> io::Result<Self> {
        let [mut lengths, mut ordinals] = [(); 2].map(|()| Vec::with_capacity(max_length));
        // Most large layers have one generation, and need no array of them.
        let (mut generations, mut first_generation) = (Vec::new(), None);
        let mut record = Vec::new();
        for (Patch { ordinal, json, versions }, generation) in entries {
            record.clear();
            append_record(&mut record, ordinal, versions, |output| {
                output.extend_from_slice(json.as_bytes())
            });
            writer.append_bytes(&record)?;
            lengths.push(record.len() as u32);
            let first_generation = *first_generation.get_or_insert(generation);
            if generation != first_generation || !generations.is_empty() {
                generations.resize(ordinals.len(), first_generation);
                generations.push(generation);
            }
            ordinals.push(ordinal);
        }
        let layout = Layout {
            offsets: AscendingArray::write_offsets(&mut writer, lengths)?,
            newest_generation: generations.iter().copied().max().or(first_generation).unwrap_or(0),
            generations_offset: (!generations.is_empty())
                .then(|| append_u32_array(&mut writer, &generations))
                .transpose()?,
            ordinals_offset: append_u32_array(&mut writer, &ordinals)?,
            length: ordinals.len(),
        };
        writer.append_footer(&layout)?;
        Ok(Self::new(writer.finish()?, layout, ordinals))
    }

    fn new(section: Arc<Section>, layout: Layout, ordinals: Vec<u32>) -> Self {
        let (directory, generation) =
            (Arc::new(RankDirectory::new(ordinals)), layout.newest_generation);
        Self { section, layout, directory, generation, first_renumbered: generation }
    }

    fn open(section: Arc<Section>) -> io::Result<Self> {
        let layout: Layout = read_footer(&section.bytes)?;
        let load_ordinal = |index| load_u32_element(&section.bytes, layout.ordinals_offset, index);
        let ordinals = (0..layout.length).map(load_ordinal).collect();
        Ok(Self::new(section, layout, ordinals))
    }

    fn get_weight(&self) -> usize {
        weigh_entries(self.layout.length, self.section.bytes.len())
    }

    #[inline]
    fn read_patch(&self, index: usize, ordinal: u32) -> Patch<'_> {
        let bytes = &self.section.bytes;
        let record = read_record(bytes.get(self.layout.offsets.get_range(bytes, index)), ordinal);
        Patch { ordinal, json: record.get_text(), versions: record.versions }
    }

    /// Iterates over the indexes and generations of the entries written after `generation`.
    fn iterate_indexes_after(
        &self,
        generation: Generation,
    ) -> impl Iterator<Item = (usize, Generation)> {
        let length = if self.generation > generation { self.layout.length } else { 0 };
        let generations = (0..length).map(move |index| {
            let stored = self
                .layout
                .generations_offset
                .map(|offset| load_u32_element(&self.section.bytes, offset, index));
            stored.filter(|&stored| stored < self.first_renumbered).unwrap_or(self.generation)
        });
        generations.enumerate().filter(move |&(_, entry_generation)| entry_generation > generation)
    }

    /// Iterates over the entries written after `generation`, by ascending ordinal.
    fn iterate_after(
        &self,
        generation: Generation,
    ) -> impl Iterator<Item = (Patch<'_>, Generation)> {
        self.iterate_indexes_after(generation).map(|(index, entry_generation)| {
            let ordinal = load_u32_element(&self.section.bytes, self.layout.ordinals_offset, index);
            (self.read_patch(index, ordinal), entry_generation)
        })
    }
}

/// Consecutive layers, and the one that is equivalent to them.
pub(crate) struct CompactedPatches {
    inputs: Vec<Layer>,
    output: Layer,
}

/// Sorts `entries`, which are ascending runs from newest to oldest, and keeps the newest per ordinal.
fn merge_entries<'a>(
    entries: impl Iterator<Item = (Patch<'a>, Generation)>,
) -> Vec<(Patch<'a>, Generation)> {
    let mut entries: Vec<_> = entries.collect();
    entries.sort_by_key(|(patch, _)| patch.ordinal);
    entries.dedup_by_key(|(patch, _)| patch.ordinal);
    entries
}

/// The patches of one segment.
#[derive(Clone, Default)]
pub(crate) struct PatchStack {
    /// Oldest first.
    layers: Vec<Layer>,
}

impl PatchStack {
    pub fn open(sections: impl Iterator<Item = (Arc<Section>, Generation)>) -> io::Result<Self> {
        let open_layer = |(section, generation)| {
            let mut layer = Layer::open(section)?;
            // It is not stored which entries were renumbered. Listing too many is harmless.
            if layer.generation != generation {
                (layer.generation, layer.first_renumbered) = (generation, 0);
            }
            Ok(layer)
        };
        Ok(Self { layers: sections.map(open_layer).collect::<io::Result<_>>()? })
    }

    pub fn iterate_layers(&self) -> impl Iterator<Item = (&Arc<Section>, Generation)> {
        self.layers.iter().map(|layer| (&layer.section, layer.generation))
    }

    pub fn get_generation(&self) -> Generation {
        self.layers.last().map_or(0, |layer| layer.generation)
    }

    /// Makes the patches since `ancestor` count as newer than all those of `other`, so that readers
    /// who know `other` find them with `list_patches_since`.
    pub fn renumber_after(&mut self, ancestor: &Self, other: &Self) {
        let first_generation = ancestor.get_generation() + 1;
        let generation = self.get_generation().max(other.get_generation()) + 1;
        for layer in self.layers.iter_mut().filter(|layer| layer.generation >= first_generation) {
            layer.first_renumbered = layer.first_renumbered.min(first_generation);
            layer.generation = generation;
        }
    }

    /// An upper bound on the length of `list_patches_since` that reads no patch. A large patch
    /// counts as several.
    pub fn estimate_patches_since(&self, ancestor: &Self) -> usize {
        let generation = ancestor.get_generation();
        let weigh_layer = |layer: &Layer| {
            let get_size =
                |index| layer.layout.offsets.get_range(&layer.section.bytes, index).len();
            let sizes = layer.iterate_indexes_after(generation).map(|(index, _)| get_size(index));
            match layer.get_weight() > layer.layout.length {
                true => sizes.map(|size_bytes| weigh_entries(1, size_bytes)).sum(),
                false => layer.iterate_indexes_after(generation).count(),
            }
        };
        self.layers.iter().map(weigh_layer).sum()
    }

    fn select_layers_to_compact(&self) -> &[Layer] {
        LAYER_POLICY.select_compaction_inputs(&self.layers, Layer::get_weight)
    }

    pub fn needs_compaction(&self) -> bool {
        !self.select_layers_to_compact().is_empty()
    }

    /// Merges the layers that `add_patches` has left unmerged, if that is due.
    pub fn compact_layers(
        &self,
        mut writer: SectionWriter,
    ) -> io::Result<Option<CompactedPatches>> {
        let inputs = self.select_layers_to_compact();
        if inputs.is_empty() {
            return Ok(None);
        }
        writer
            .set_expected_bytes(inputs.iter().map(|layer| layer.section.bytes.len() as u64).sum());
        let max_length = inputs.iter().map(|layer| layer.layout.length).sum();
        let entries = (inputs.iter().rev().enumerate())
            .map(|(age, layer)| {
                layer.iterate_after(0).map(move |entry| ((entry.0.ordinal, age), entry))
            })
            .kmerge_by(|left, right| left.0 < right.0)
            .map(|(_, entry)| entry)
            .dedup_by(|left, right| left.0.ordinal == right.0.ordinal);
        let output = Layer::build(writer, entries, max_length)?;
        Ok(Some(CompactedPatches { inputs: inputs.to_vec(), output }))
    }

    /// Does nothing if the stack no longer has the inputs of `compacted`.
    pub fn replace_layers(&mut self, CompactedPatches { inputs, output }: &CompactedPatches) {
        replace_layer_run(&mut self.layers, (inputs, output), |layer, input| {
            Arc::ptr_eq(&layer.directory, &input.directory) && layer.generation == input.generation
        });
    }

    pub(super) fn map_relocated_layers(&mut self) {
        for layer in &mut self.layers {
            if let Some(section) = layer.section.map_relocated() {
                layer.section = section;
            }
        }
    }

    /// Starts loading what [`Self::prefetch_patch`] reads.
    #[inline]
    pub fn prefetch_offsets(&self, ordinal: u32) {
        if let Some((Layer { section, layout, .. }, index)) = self.find_entry(ordinal) {
            layout.offsets.prefetch_range(&section.bytes, index);
        }
    }

    #[inline]
    pub fn prefetch_patch(&self, ordinal: u32) {
        if let Some((Layer { section, layout, .. }, index)) = self.find_entry(ordinal) {
            let offset = layout.offsets.get_value(&section.bytes, index);
            prefetch_range(&section.bytes, offset as usize, 32);
        }
    }

    #[inline]
    fn find_entry(&self, ordinal: u32) -> Option<(&Layer, usize)> {
        let mut layers = self.layers.iter().rev();
        layers.find_map(|layer| Some((layer, layer.directory.find_rank(ordinal)? as usize)))
    }

    #[inline]
    pub fn read_patch(&self, ordinal: u32) -> Option<Patch<'_>> {
        self.find_entry(ordinal).map(|(layer, index)| layer.read_patch(index, ordinal))
    }

    /// The JSON of [`Self::read_patch`].
    #[inline]
    pub fn find_patch(&self, ordinal: u32) -> Option<&str> {
        self.read_patch(ordinal).map(|patch| patch.json)
    }

    /// Lists the current patches that `ancestor` lacks, by ascending ordinal.
    pub fn list_patches_since(&self, ancestor: &Self) -> Vec<Patch<'_>> {
        self.list_patches_after(ancestor.get_generation())
    }

    pub fn list_patches_after(&self, generation: Generation) -> Vec<Patch<'_>> {
        let entries = self.layers.iter().rev().flat_map(|layer| layer.iterate_after(generation));
        merge_entries(entries).into_iter().map(|(patch, _)| patch).collect()
    }

    /// Adds at least one patch. Ordinals must ascend.
    pub fn add_patches(
        &mut self,
        writer: SectionWriter,
        patches: &impl PatchList,
    ) -> io::Result<()> {
        let kept_count = LAYER_POLICY.count_kept_layers(
            &self.layers,
            Layer::get_weight,
            weigh_entries(patches.get_length(), patches.count_json_bytes()),
        );
        let generation = self.get_generation() + 1;
        let absorbed = merge_entries(
            self.layers[kept_count..].iter().rev().flat_map(|layer| layer.iterate_after(0)),
        );
        let max_length = patches.get_length() + absorbed.len();
        let entries = (patches.iterate_patches(0..patches.get_length()))
            .map(|patch| (patch, generation))
            .merge_by(absorbed, |new, old| new.0.ordinal <= old.0.ordinal)
            .dedup_by(|left, right| left.0.ordinal == right.0.ordinal);
        let layer = Layer::build(writer, entries, max_length)?;
        self.layers.truncate(kept_count);
        self.layers.push(layer);
        Ok(())
    }
}

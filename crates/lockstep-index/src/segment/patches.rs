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
use super::ordinal_set::OrdinalSet;
use crate::storage::{Section, SectionWriter};
use crate::text::prefetch_range;

/// A new layer absorbs the previous one unless that one is this many times larger.
const LAYER_SIZE_RATIO: usize = 4;

/// Layers of this size are never copied again, which bounds the cost of one update. The merge
/// policy bounds their number.
const MAX_ABSORBED_LAYER_LENGTH: usize = 1 << 16;

/// The patch of one document.
#[derive(Clone, Copy)]
pub(crate) struct Patch<'a> {
    pub ordinal: u32,
    pub json: &'a str,
}

/// Iterates over `patches` and loads their texts ahead, which lie in the order of their payload.
pub(super) fn prefetch_patch_texts<'a>(
    patches: &'a [Patch<'a>],
) -> impl Iterator<Item = &'a Patch<'a>> {
    const PREFETCH_DISTANCE: usize = 16;
    let mut later_patches = patches.iter().skip(PREFETCH_DISTANCE);
    patches.iter().inspect(move |_| {
        if let Some(Patch { json, .. }) = later_patches.next() {
            prefetch_range(json.as_bytes(), 0, json.len().min(64));
        }
    })
}

/// Numbers the calls of `PatchStack::add_patches`, from 1.
pub(crate) type Generation = u32;

#[derive(Clone, Serialize, Deserialize)]
struct Layout {
    offsets: AscendingArray,
    generations_offset: usize,
    newest_generation: Generation,
    ordinals: OrdinalSet,
}

#[derive(Clone)]
struct Layer {
    section: Arc<Section>,
    layout: Layout,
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
        let mut offsets = Vec::with_capacity(max_length + 1);
        offsets.push(0);
        let [mut generations, mut ordinals] = [(); 2].map(|()| Vec::with_capacity(max_length));
        for (Patch { ordinal, json }, generation) in entries {
            offsets.push((writer.append_bytes(json.as_bytes())? + json.len()) as u64);
            generations.push(generation);
            ordinals.push(ordinal);
        }
        let layout = Layout {
            offsets: AscendingArray::write(&mut writer, &offsets)?,
            newest_generation: generations.iter().copied().max().unwrap_or(0),
            generations_offset: append_u32_array(&mut writer, &generations)?,
            ordinals: OrdinalSet::write(&mut writer, ordinals)?,
        };
        Self::open(writer.finish_with_footer(&layout)?)
    }

    fn open(section: Arc<Section>) -> io::Result<Self> {
        let layout: Layout = section.read_footer()?;
        let generation = layout.newest_generation;
        Ok(Self { section, generation, first_renumbered: generation, layout })
    }

    fn get_json(&self, index: usize) -> &str {
        let bytes = &self.section.bytes;
        str::from_utf8(&bytes[self.layout.offsets.get_range(bytes, index)])
            .expect("a stored patch is UTF-8")
    }

    /// Iterates over the entries written after `generation`, by ascending ordinal.
    fn iterate_after(
        &self,
        generation: Generation,
    ) -> impl Iterator<Item = (Patch<'_>, Generation)> {
        let (bytes, layout) = (&self.section.bytes, &self.layout);
        let length = if self.generation > generation { layout.ordinals.length } else { 0 };
        (0..length).filter_map(move |index| {
            let stored = load_u32_element(bytes, layout.generations_offset, index);
            let entry_generation =
                if stored >= self.first_renumbered { self.generation } else { stored };
            let get_patch = || Patch {
                ordinal: layout.ordinals.get_ordinal(bytes, index),
                json: self.get_json(index),
            };
            (entry_generation > generation).then(|| (get_patch(), entry_generation))
        })
    }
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

    /// An upper bound on the length of `list_patches_since` that reads no large layer.
    pub fn estimate_patches_since(&self, ancestor: &Self) -> usize {
        let generation = ancestor.get_generation();
        let count_entries = |layer: &Layer| match layer.layout.ordinals.length {
            length if length > MAX_ABSORBED_LAYER_LENGTH * 2 => length,
            _ => layer.iterate_after(generation).count(),
        };
        self.layers.iter().filter(|layer| layer.generation > generation).map(count_entries).sum()
    }

    #[inline]
    pub fn prefetch_buckets(&self, ordinal: u32) {
        for layer in &self.layers {
            layer.layout.ordinals.prefetch_bucket(&layer.section.bytes, ordinal);
        }
    }

    /// Starts loading what [`Self::prefetch_patch`] reads after the buckets.
    #[inline]
    pub fn prefetch_entries(&self, ordinal: u32) {
        for Layer { section, layout, .. } in &self.layers {
            if let Some(index) = layout.ordinals.find_bucket_start(&section.bytes, ordinal) {
                layout.ordinals.prefetch_ordinals(&section.bytes, index);
                layout.offsets.prefetch_range(&section.bytes, index);
            }
        }
    }

    #[inline]
    pub fn prefetch_patch(&self, ordinal: u32) {
        if let Some((Layer { section, layout, .. }, index)) = self.find_entry(ordinal) {
            prefetch_range(
                &section.bytes,
                layout.offsets.get_value(&section.bytes, index) as usize,
                32,
            );
        }
    }

    #[inline]
    fn find_entry(&self, ordinal: u32) -> Option<(&Layer, usize)> {
        self.layers.iter().rev().find_map(|layer| {
            Some((layer, layer.layout.ordinals.find_index(&layer.section.bytes, ordinal)?))
        })
    }

    #[inline]
    pub fn find_patch(&self, ordinal: u32) -> Option<&str> {
        self.find_entry(ordinal).map(|(layer, index)| layer.get_json(index))
    }

    /// Lists the current patches that `ancestor` lacks, by ascending ordinal.
    pub fn list_patches_since(&self, ancestor: &Self) -> Vec<Patch<'_>> {
        let generation = ancestor.get_generation();
        let entries = self.layers.iter().rev().flat_map(|layer| layer.iterate_after(generation));
        merge_entries(entries).into_iter().map(|(patch, _)| patch).collect()
    }

    /// Adds at least one patch. Ordinals must ascend.
    pub fn add_patches(&mut self, writer: SectionWriter, patches: &[Patch]) -> io::Result<()> {
        let mut new_length = patches.len();
        let last_kept_index = self.layers.iter().rposition(|layer| {
            let length = layer.layout.ordinals.length;
            let is_kept = length >= MAX_ABSORBED_LAYER_LENGTH.min(new_length * LAYER_SIZE_RATIO);
            new_length += length;
            is_kept
        });
        let kept_count = last_kept_index.map_or(0, |index| index + 1);
        let generation = self.get_generation() + 1;
        let absorbed = merge_entries(
            self.layers[kept_count..].iter().rev().flat_map(|layer| layer.iterate_after(0)),
        );
        let max_length = patches.len() + absorbed.len();
        let entries = prefetch_patch_texts(patches)
            .map(|&patch| (patch, generation))
            .merge_by(absorbed, |new, old| new.0.ordinal <= old.0.ordinal)
            .dedup_by(|left, right| left.0.ordinal == right.0.ordinal);
        let layer = Layer::build(writer, entries, max_length)?;
        self.layers.truncate(kept_count);
        self.layers.push(layer);
        Ok(())
    }
}

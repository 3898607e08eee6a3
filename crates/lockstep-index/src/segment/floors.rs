//! A copy-on-write map from document ids to version floors, which also covers absent documents.
//!
//! It is a stack of immutable layers of geometrically decreasing size, and the newest layer that
//! has an id wins. Floors are opaque here: the write path defines their encoding.

use std::io;
use std::sync::Arc;

use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::ascending::AscendingArray;
use super::keys::{KeyEntry, KeyTable, hash_document_id};
use super::record::{append_record, read_record};
use crate::layers::LayerPolicy;
use crate::storage::{FileStore, Section, SectionWriter, read_footer};

const LAYER_POLICY: LayerPolicy = LayerPolicy { size_ratio: 4, min_large_length: 1 << 17 };

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Layout {
    length: u32,
    offsets: AscendingArray,
    keys: KeyTable,
}

/// Records that ascend by id. An empty floor hides the id in older layers.
#[derive(Clone)]
struct Layer {
    section: Arc<Section>,
    layout: Layout,
}

impl Layer {
    fn open(section: Arc<Section>) -> io::Result<Self> {
        Ok(Self { layout: read_footer(&section.bytes)?, section })
    }

    fn build<'a>(
        files: &FileStore,
        entries: impl Iterator<Item = (&'a str, &'a [u8])>,
    ) -> io::Result<Self> {
        let mut writer = SectionWriter::new(files, &|| false);
        let (mut lengths, mut keys, mut record) = (Vec::new(), Vec::new(), Vec::new());
        for ((id, floor), index) in entries.zip(0..) {
            record.clear();
            append_record(&mut record, index, floor, |output| {
                output.extend_from_slice(id.as_bytes())
            });
            writer.append_bytes(&record)?;
            lengths.push(record.len() as u32);
            keys.push(KeyEntry::new(hash_document_id(id), index));
        }
        keys.sort_unstable();
        let layout = Layout {
            length: keys.len() as u32,
            offsets: AscendingArray::write_offsets(&mut writer, lengths)?,
            keys: KeyTable::write(&mut writer, &keys)?,
        };
        writer.append_footer(&layout)?;
        Ok(Self { section: writer.finish()?, layout })
    }

    fn read_entry(&self, index: u32) -> (&str, &[u8]) {
        let bytes = &self.section.bytes;
        let record =
            read_record(bytes.get(self.layout.offsets.get_range(bytes, index as usize)), index);
        (record.get_text(), record.versions)
    }

    fn iterate_entries(&self) -> impl Iterator<Item = (&str, &[u8])> {
        (0..self.layout.length).map(|index| self.read_entry(index))
    }
}

/// The newest entry of each id in `layers`, by ascending id.
fn merge_layers(layers: &[Layer]) -> impl Iterator<Item = (&str, &[u8])> {
    let runs = layers.iter().rev().enumerate();
    runs.map(|(age, layer)| layer.iterate_entries().map(move |(id, floor)| (id, age, floor)))
        .kmerge()
        .dedup_by(|left, right| left.0 == right.0)
        .map(|(id, _, floor)| (id, floor))
}

#[derive(Clone, Default)]
pub struct FloorTable {
    /// Oldest first.
    layers: Vec<Layer>,
}

impl FloorTable {
    pub(crate) fn open(sections: impl Iterator<Item = Arc<Section>>) -> io::Result<Self> {
        Ok(Self { layers: sections.map(Layer::open).try_collect()? })
    }

    pub(crate) fn iterate_sections(&self) -> impl Iterator<Item = &Arc<Section>> {
        self.layers.iter().map(|layer| &layer.section)
    }

    pub fn get(&self, id: &str) -> Option<&[u8]> {
        let entry = self.layers.iter().rev().find_map(|layer| {
            let candidates =
                layer.layout.keys.find_candidates(&layer.section.bytes, hash_document_id(id));
            candidates.map(|index| layer.read_entry(index)).find(|entry| entry.0 == id)
        });
        entry.map(|(_, floor)| floor).filter(|floor| !floor.is_empty())
    }

    /// Iterates over the ids and their floors, by ascending id.
    pub fn iterate_entries(&self) -> impl Iterator<Item = (&str, &[u8])> {
        merge_layers(&self.layers).filter(|(_, floor)| !floor.is_empty())
    }

    /// Sets the floors of distinct ids, in any order. An empty floor removes its id.
    pub(crate) fn insert_entries<'a>(
        &mut self,
        files: &FileStore,
        entries: impl IntoIterator<Item = (&'a str, &'a [u8])>,
    ) -> io::Result<()> {
        let entries = entries.into_iter().sorted_unstable();
        if entries.len() == 0 {
            return Ok(());
        }
        let get_length = |layer: &Layer| layer.layout.length as usize;
        let policy = LAYER_POLICY.scale_to_update(entries.len());
        let kept_count = policy.count_kept_layers(&self.layers, get_length, entries.len());
        let entries = entries
            .as_slice()
            .iter()
            .copied()
            .merge_by(merge_layers(&self.layers[kept_count..]), |new, old| new.0 <= old.0)
            .dedup_by(|left, right| left.0 == right.0)
            .filter(|(_, floor)| kept_count > 0 || !floor.is_empty());
        let layer = Layer::build(files, entries)?;
        self.layers.truncate(kept_count);
        self.layers.push(layer);
        Ok(())
    }

    /// Lists the ids whose floor differs in `other`, ascending. Reads no layer that both share.
    pub fn list_changed_ids_since<'a>(&'a self, other: &'a Self) -> Vec<&'a str> {
        let pairs = std::iter::zip(self.iterate_sections(), other.iterate_sections());
        let shared_count = pairs.take_while(|(left, right)| Arc::ptr_eq(left, right)).count();
        let [left, right] = [self, other].map(|table| merge_layers(&table.layers[shared_count..]));
        let differing =
            left.merge_join_by(right, |left, right| left.0.cmp(right.0)).filter_map(|pair| {
                let is_equal = pair.as_ref().both().is_some_and(|(left, right)| left == right);
                (!is_equal).then(|| pair.into_left().0)
            });
        differing.filter(|id| self.get(id) != other.get(id)).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::prelude::*;

    use super::*;

    #[test]
    fn a_table_equals_a_map_and_lists_its_changes() {
        let directory = tempfile::tempdir().unwrap();
        let files = FileStore::open_system(directory.path()).unwrap();
        let random = &mut StdRng::seed_from_u64(1);
        let ids = Vec::from_iter((100..400).map(|id| id.to_string()));
        let mut history = vec![(FloorTable::default(), BTreeMap::new())];
        for _ in 0..200 {
            let (mut table, mut map) = history[history.len() - 1].clone();
            let count = 1 << random.random_range(0..7);
            let changed_ids = Vec::from_iter(ids.sample(random, count));
            let entries = changed_ids
                .into_iter()
                .map(|id| (id.as_str(), &b"ab"[..random.random_range(0..3)]));
            let entries = Vec::from_iter(entries);
            table.insert_entries(&files, entries.clone()).unwrap();
            map.extend(entries);
            map.retain(|_, floor| !floor.is_empty());
            assert!(table.iterate_entries().eq(map.clone()));
            assert!(ids.iter().all(|id| table.get(id) == map.get(id.as_str()).copied()));
            let (old_table, old_map) = history.choose(random).unwrap();
            let expected =
                ids.iter().map(String::as_str).filter(|id| map.get(id) != old_map.get(id));
            assert_eq!(table.list_changed_ids_since(old_table), Vec::from_iter(expected));
            history.push((table, map));
        }
    }
}

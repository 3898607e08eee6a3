//! The patches that one update adds to a segment.

use std::convert::Infallible;
use std::ops::Range;

use lockstep_codec::encoding::prefetch_range;

use crate::apply_patch;
use crate::parallel::{map_in_parallel, sort_by_unique_key};

/// In patches.
const PREFETCH_DISTANCE: usize = 16;

/// The patch of one document.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Patch<'a> {
    pub ordinal: u32,
    pub json: &'a str,
    /// Replaces the versions of the document.
    pub versions: &'a [u8],
}

impl Patch<'_> {
    /// Turns the JSON that a segment was built with into the current one.
    #[inline]
    pub fn apply_to(&self, document: &mut String) {
        apply_patch(document, self.json, |_, _| {});
    }
}

/// Patches by ascending ordinal.
pub(crate) trait PatchList: Sync {
    fn get_length(&self) -> usize;

    fn get_patch(&self, index: usize) -> Patch<'_>;

    fn count_json_bytes(&self) -> usize;

    /// Starts to load the JSON of a patch, without waiting for any of it.
    fn prefetch_json(&self, index: usize);

    /// Loads the texts ahead, because they lie in the order of their payload.
    fn iterate_patches(&self, indexes: Range<usize>) -> impl Iterator<Item = Patch<'_>> {
        let end = indexes.end;
        indexes.map(move |index| {
            if index + PREFETCH_DISTANCE < end {
                self.prefetch_json(index + PREFETCH_DISTANCE);
            }
            self.get_patch(index)
        })
    }
}

impl PatchList for Vec<Patch<'_>> {
    fn get_length(&self) -> usize {
        self.len()
    }

    fn count_json_bytes(&self) -> usize {
        self.iter().map(|patch| patch.json.len()).sum()
    }

    #[inline]
    fn get_patch(&self, index: usize) -> Patch<'_> {
        self[index]
    }

    #[inline]
    fn prefetch_json(&self, index: usize) {
        prefetch_range(self[index].json.as_bytes(), 0, self[index].json.len().min(64));
    }
}

/// The ordinal of a patch, the index of its [`PatchBuffer`], and the start and end of its JSON in
/// that. A price list has millions.
type PatchEntry = [u32; 4];

/// The patches that one thread has written, in any order.
#[derive(Default)]
pub(crate) struct PatchBuffer {
    entries: Vec<PatchEntry>,
    text: String,
    /// For each patch with versions, the start of its JSON and the end of its `versions`.
    version_ends: Vec<(u32, u32)>,
    versions: Vec<u8>,
}

impl PatchBuffer {
    pub fn get_length(&self) -> usize {
        self.entries.len()
    }

    pub fn push_patch(&mut self, Patch { ordinal, json, versions }: Patch) {
        let json_start = self.text.len() as u32;
        self.text.push_str(json);
        let json_end = u32::try_from(self.text.len()).expect("a buffer is below 4 GiB");
        self.entries.push([ordinal, 0, json_start, json_end]);
        if !versions.is_empty() {
            self.versions.extend_from_slice(versions);
            self.version_ends.push((json_start, self.versions.len() as u32));
        }
    }

    pub fn shrink_to_fit(&mut self) {
        self.entries.shrink_to_fit();
        self.text.shrink_to_fit();
        self.version_ends.shrink_to_fit();
        self.versions.shrink_to_fit();
    }

    #[inline]
    fn find_versions(&self, json_start: u32) -> &[u8] {
        let Ok(index) = self.version_ends.binary_search_by_key(&json_start, |&(start, _)| start)
        else {
            return &[];
        };
        let start = index.checked_sub(1).map_or(0, |previous| self.version_ends[previous].1);
        &self.versions[start as usize..self.version_ends[index].1 as usize]
    }
}

pub(crate) struct SortedPatches {
    buffers: Vec<PatchBuffer>,
    entries: Vec<PatchEntry>,
}

impl SortedPatches {
    /// No two patches of `buffers` have the same ordinal.
    pub fn new(mut buffers: Vec<PatchBuffer>) -> Self {
        // Touching fresh pages takes most of the time, so the copy runs on all threads.
        let mut entries = vec![[0; 4]; buffers.iter().map(PatchBuffer::get_length).sum()];
        let mut rest = &mut entries[..];
        let copies = buffers.iter_mut().zip(0..).map(|(buffer, buffer_index)| {
            let targets = rest.split_off_mut(..buffer.get_length()).expect("the lengths add up");
            (std::mem::take(&mut buffer.entries), buffer_index, targets)
        });
        let Ok(_) = map_in_parallel(copies.collect(), |(sources, buffer_index, targets)| {
            for (target, [ordinal, _, json_start, json_end]) in targets.iter_mut().zip(sources) {
                *target = [ordinal, buffer_index, json_start, json_end];
            }
            Ok::<_, Infallible>(())
        });
        sort_by_unique_key(&mut entries, |&[ordinal, ..]| ordinal);
        Self { buffers, entries }
    }
}

impl PatchList for SortedPatches {
    fn get_length(&self) -> usize {
        self.entries.len()
    }

    fn count_json_bytes(&self) -> usize {
        self.buffers.iter().map(|buffer| buffer.text.len()).sum()
    }

    #[inline]
    fn get_patch(&self, index: usize) -> Patch<'_> {
        let [ordinal, buffer_index, json_start, json_end] = self.entries[index];
        let buffer = &self.buffers[buffer_index as usize];
        let json = &buffer.text[json_start as usize..json_end as usize];
        Patch { ordinal, json, versions: buffer.find_versions(json_start) }
    }

    #[inline]
    fn prefetch_json(&self, index: usize) {
        let [_, buffer_index, json_start, json_end] = self.entries[index];
        let text = self.buffers[buffer_index as usize].text.as_bytes();
        prefetch_range(text, json_start as usize, (json_end - json_start).min(64) as usize);
    }
}

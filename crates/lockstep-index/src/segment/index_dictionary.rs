//! The compression dictionary that the segments of an index share, so that merges copy documents.
//!
//! It is a function of the task sequence: a task that leaves the index much larger, or much
//! rewritten, since the last training pins the documents, and whoever first needs the dictionary
//! trains it on those.

use std::sync::Arc;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::documents::Dictionary;
use super::{DocumentSource, MergeSource, ReadBuffers, SegmentView};
use crate::storage::{Section, StorageLimits};

/// An index is retrained after it has grown by this factor.
const MAX_GROWTH_FACTOR: u64 = 4;

/// An index is retrained after merges have rewritten each document this often on average.
const MAX_REWRITE_FACTOR: u64 = 64;

/// The dictionary is trained on at most this many bytes, and one in this many documents.
const MAX_SAMPLE_BYTES: usize = 12 << 20;
const MIN_SAMPLE_STRIDE: u32 = 31;

/// The part that the manifest stores as it is.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct DictionaryAge {
    /// The JSON that the index had at the last training.
    trained_bytes: u64,
    /// The documents of the merges that were planned since.
    pub merged_count: u64,
}

#[derive(Clone)]
enum Training {
    Pending(Vec<SegmentView>),
    Finished(Arc<Dictionary>, Arc<Section>),
}

#[derive(Clone, Default)]
pub(crate) struct IndexDictionary {
    pub age: DictionaryAge,
    /// `None` while the index is too small to compress.
    training: Option<Arc<Mutex<Training>>>,
}

impl IndexDictionary {
    pub fn open(age: DictionaryAge, section: Option<Arc<Section>>) -> Self {
        let open =
            |section: Arc<Section>| Training::Finished(Dictionary::open(&section.bytes), section);
        Self { age, training: section.map(open).map(Mutex::new).map(Arc::new) }
    }

    /// Replaces the dictionary if it is due. `segments` hold `document_bytes` of live JSON.
    pub fn plan_training(
        &mut self,
        segments: &[SegmentView],
        document_bytes: u64,
        limits: &StorageLimits,
    ) {
        let document_count: u64 =
            segments.iter().map(|segment| u64::from(segment.live_count())).sum();
        let is_due = document_bytes > self.age.trained_bytes * MAX_GROWTH_FACTOR
            || self.age.merged_count > document_count * MAX_REWRITE_FACTOR;
        if segments.is_empty() {
            *self = Self::default();
        } else if is_due && document_bytes >= limits.min_compressed_bytes as u64 {
            self.age = DictionaryAge { trained_bytes: document_bytes, merged_count: 0 };
            self.training = Some(Arc::new(Mutex::new(Training::Pending(segments.to_vec()))));
        }
    }

    /// Trains without the lock, so that a batch never waits for a thread of low priority.
    fn finish_training(&self) -> Option<(Arc<Dictionary>, Arc<Section>)> {
        let training = self.training.as_ref()?;
        loop {
            let state = training.lock().clone();
            let dictionary = match state {
                Training::Finished(dictionary, section) => return Some((dictionary, section)),
                Training::Pending(segments) => train_dictionary(&MergeSource::new(&segments)),
            };
            let section = Section::from_heap(dictionary.serialize());
            if let state @ Training::Pending(_) = &mut *training.lock() {
                *state = Training::Finished(dictionary, section);
            }
        }
    }

    /// The stored form, which [`Self::open`] reads.
    pub fn get_section(&self) -> Option<Arc<Section>> {
        self.finish_training().map(|(_, section)| section)
    }

    /// The margin covers the error of the estimate when a merge reads the whole index.
    fn get_max_shared_bytes(&self) -> u64 {
        self.age.trained_bytes * MAX_GROWTH_FACTOR * 2
    }

    /// The dictionary that a new segment with at least `json_bytes` may get, if that is the index's.
    pub fn predict_dictionary(&self, json_bytes: u64) -> Option<Arc<Dictionary>> {
        let training = (json_bytes < self.get_max_shared_bytes()).then(|| self.finish_training());
        training?.map(|(dictionary, _)| dictionary)
    }

    /// The dictionary of a new segment. A small segment has none, and one that dwarfs the index
    /// has its own.
    pub(super) fn select_dictionary(
        &self,
        source: &impl DocumentSource,
        limits: &StorageLimits,
    ) -> Option<Arc<Dictionary>> {
        let exceeds =
            |size_bytes| source.document_count() >= source.estimate_document_count(size_bytes);
        if !exceeds(limits.min_compressed_bytes) {
            None
        } else if exceeds(self.get_max_shared_bytes() as usize) {
            Some(train_dictionary(source))
        } else {
            self.finish_training().map(|(dictionary, _)| dictionary)
        }
    }
}

fn train_dictionary(source: &impl DocumentSource) -> Arc<Dictionary> {
    let document_count = source.document_count();
    let stride =
        (document_count / source.estimate_document_count(MAX_SAMPLE_BYTES)).max(MIN_SAMPLE_STRIDE);
    let buffers = &mut ReadBuffers::default();
    let mut remaining_bytes = MAX_SAMPLE_BYTES;
    let read_sample = |ordinal| {
        let document = source.read_document(ordinal, buffers).as_bytes();
        let length = document.len().min(remaining_bytes);
        remaining_bytes -= length;
        (length > 0).then(|| document[..length].to_vec())
    };
    let ordinals = (0..document_count).step_by(stride as usize);
    Dictionary::train(&Vec::from_iter(ordinals.map_while(read_sample)))
}

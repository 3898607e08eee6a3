//! Removes the documents that a partition no longer owns. They live on in another shard, so they
//! leave no floors, and the global totals stay as they are.

use std::convert::Infallible;

use croaring::Bitmap;
use lockstep_types::TaskUid;

use crate::merge::DELETE_GARBAGE_WEIGHT;
use crate::parallel::map_in_parallel;
use crate::segment::hash_document_id;
use crate::totals::TotalsDelta;
use crate::version::Partition;
use crate::{IndexView, SegmentView, extract_document_id};

/// Documents that one thread reads at a time.
const CHUNK_LENGTH: usize = 4096;

/// The foreign documents of one version of an index.
pub(super) struct Removal {
    partition: Partition,
    epoch: TaskUid,
    /// In the order of the index's segments.
    segments: Vec<(SegmentView, ForeignDocuments)>,
}

#[derive(Clone, Default)]
struct ForeignDocuments {
    ordinals: Bitmap,
    totals: TotalsDelta,
}

impl Removal {
    /// Reads only the documents that have changed or moved since `previous`.
    pub fn new(index: &IndexView, partition: Partition, previous: Option<&Self>) -> Self {
        let (epoch, primary_key) = (index.metadata.epoch, index.primary_key().unwrap_or_default());
        let previous = previous.filter(|it| it.partition == partition && it.epoch == epoch);
        let read_documents = |segment: &SegmentView, ordinals: &Bitmap| {
            read_foreign_documents(segment, ordinals, primary_key, &partition)
        };
        let read_segment = |segment: &SegmentView| {
            let mut known = previous.iter().flat_map(|previous| &previous.segments);
            let Some((old, foreign)) = known.find(|(old, _)| old.is_same_segment(segment)) else {
                return read_documents(segment, segment.live());
            };
            let patches = segment.patches.list_patches_since(&old.patches);
            let patched = Bitmap::from_iter(patches.iter().map(|patch| patch.ordinal));
            let changed = patched.or(segment.get_deleted()).and(&foreign.ordinals);
            let mut totals = foreign.totals.clone();
            totals.add_delta(&read_documents(old, &changed).totals, -1);
            totals.add_delta(&read_documents(segment, &changed.and(segment.live())).totals, 1);
            ForeignDocuments { ordinals: foreign.ordinals.and(segment.live()), totals }
        };
        let segments = index.segments.iter().map(|it| (it.clone(), read_segment(it))).collect();
        Self { partition, epoch, segments }
    }

    /// `index` has the segments that `new` has read.
    pub fn apply_to(&self, index: &mut IndexView) {
        let mut delta = TotalsDelta::default();
        for (segment, (_, foreign)) in index.segments.iter_mut().zip(&self.segments) {
            segment.metadata.garbage_weight +=
                foreign.ordinals.cardinality() * DELETE_GARBAGE_WEIGHT;
            segment.delete_documents(&foreign.ordinals);
            delta.add_delta(&foreign.totals, -1);
        }
        index.metadata.totals.apply_delta(&delta, 0);
    }
}

fn read_foreign_documents(
    segment: &SegmentView,
    ordinals: &Bitmap,
    primary_key: &str,
    partition: &Partition,
) -> ForeignDocuments {
    let ordinals = ordinals.to_vec();
    let Ok(chunks) = map_in_parallel(ordinals.chunks(CHUNK_LENGTH).collect(), |ordinals| {
        let (mut foreign, document) = (ForeignDocuments::default(), &mut String::new());
        for &ordinal in ordinals {
            segment.load_document(ordinal, document);
            let id = extract_document_id(document, primary_key)
                .expect("every write checks the id that it stores");
            if !partition.owns_id(id) {
                foreign.ordinals.add(ordinal);
                foreign.totals.count_stored(hash_document_id(id), document, segment, ordinal);
            }
        }
        Ok::<_, Infallible>(foreign)
    });
    let mut foreign = ForeignDocuments::default();
    for chunk in chunks {
        foreign.ordinals |= chunk.ordinals;
        foreign.totals.add_delta(&chunk.totals, 1);
    }
    foreign
}

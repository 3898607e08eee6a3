//! Document deletion.

use std::convert::Infallible;
use std::io;

use croaring::Bitmap;
use lockstep_types::IndexOperation;
use serde_json::value::RawValue;

use super::TaskError;
use crate::filter::evaluate_deletion_filter;
use crate::merge::DELETE_GARBAGE_WEIGHT;
use crate::parallel::map_in_parallel;
use crate::payload::parse_json_payload;
use crate::totals::TotalsDelta;
use crate::{IndexView, SegmentView, unescape_string};

const CHUNK_LENGTH: usize = 4096;

/// Returns the live ordinals that `operation` deletes from each segment.
pub(super) fn select_deleted_ordinals(
    index: &IndexView,
    operation: &IndexOperation,
    payload: &[u8],
) -> Result<Vec<Bitmap>, TaskError> {
    let mut ordinals = match operation {
        IndexOperation::DeleteDocumentsByFilter { .. } => {
            evaluate_deletion_filter(index, &parse_json_payload(payload)?)?
        }
        _ => find_ids(index, payload)?,
    };
    for (ordinals, segment) in ordinals.iter_mut().zip(&index.segments) {
        ordinals.and_inplace(segment.live());
    }
    Ok(ordinals)
}

/// `payload` is a JSON array of ids. An id that matches no document is not an error.
fn find_ids(index: &IndexView, payload: &[u8]) -> Result<Vec<Bitmap>, TaskError> {
    let ids: Vec<&RawValue> = parse_json_payload(payload)?;
    let find_document = |id: &&RawValue| {
        let content = id.get().strip_prefix('"').and_then(|text| text.strip_suffix('"'));
        let is_number = id.get().starts_with(|first: char| first == '-' || first.is_ascii_digit());
        index.find_document(&unescape_string(content.or(is_number.then_some(id.get()))?))
    };
    let find_documents =
        |ids: &[&RawValue]| io::Result::Ok(Vec::from_iter(ids.iter().filter_map(find_document)));
    let mut ordinals = vec![Bitmap::new(); index.segments.len()];
    for address in
        map_in_parallel(ids.chunks(CHUNK_LENGTH).collect(), find_documents)?.iter().flatten()
    {
        ordinals[address.segment_index].add(address.ordinal);
    }
    Ok(ordinals)
}

/// Reading the deleted documents for the digest is most of the cost of a deletion. This holds the
/// result for each segment of an earlier version: its deleted ordinals and their delta.
pub(crate) struct PreparedDeletion(Vec<(SegmentView, Bitmap, TotalsDelta)>);

impl PreparedDeletion {
    pub(super) fn new(index: IndexView, ordinals: Vec<Bitmap>) -> Self {
        let prepare_segment = |(segment, ordinals)| {
            let delta = sum_documents(&segment, &ordinals, TotalsDelta::remove_document);
            (segment, ordinals, delta)
        };
        Self(index.segments.into_iter().zip(ordinals).map(prepare_segment).collect())
    }

    /// Returns some of `ordinals` with the delta of their deletion, unless that saves no reads.
    fn reuse_delta(
        &self,
        segment: &SegmentView,
        ordinals: &Bitmap,
    ) -> Option<(Bitmap, TotalsDelta)> {
        let (old, old_ordinals, old_delta) =
            self.0.iter().find(|(old, ..)| old.is_same_segment(segment))?;
        let mut unchanged = ordinals.and(old_ordinals);
        for patch in segment.patches.list_patches_since(&old.patches) {
            unchanged.remove(patch.ordinal);
        }
        let reverted = old_ordinals.andnot(&unchanged);
        (reverted.cardinality() < unchanged.cardinality()).then(|| {
            let mut delta = sum_documents(old, &reverted, TotalsDelta::add_document);
            delta.add_delta(old_delta);
            (unchanged, delta)
        })
    }
}

/// Deletes one set of live ordinals from each segment, and returns the number of documents.
pub(super) fn delete_ordinals(
    index: &mut IndexView,
    ordinals: Vec<Bitmap>,
    prepared: Option<&PreparedDeletion>,
) -> u64 {
    for (segment, ordinals) in index.segments.iter_mut().zip(&ordinals) {
        let (counted, mut delta) = prepared
            .and_then(|prepared| prepared.reuse_delta(segment, ordinals))
            .unwrap_or_default();
        delta.add_delta(&sum_documents(
            segment,
            &ordinals.andnot(&counted),
            TotalsDelta::remove_document,
        ));
        index.metadata.totals.apply_delta(&delta);
        segment.delete_documents(ordinals);
        segment.metadata.garbage_weight += ordinals.cardinality() * DELETE_GARBAGE_WEIGHT;
    }
    ordinals.iter().map(Bitmap::cardinality).sum()
}

fn sum_documents(
    segment: &SegmentView,
    ordinals: &Bitmap,
    count_document: fn(&mut TotalsDelta, &str),
) -> TotalsDelta {
    let sum_chunk = |ordinals: &[u32]| {
        let (mut delta, buffer) = (TotalsDelta::default(), &mut Vec::new());
        for &ordinal in ordinals {
            count_document(&mut delta, segment.read_document(ordinal, buffer));
        }
        Ok::<_, Infallible>(delta)
    };
    let Ok(deltas) = map_in_parallel(ordinals.to_vec().chunks(CHUNK_LENGTH).collect(), sum_chunk);
    let mut sum = TotalsDelta::default();
    deltas.iter().for_each(|delta| sum.add_delta(delta));
    sum
}

//! Document deletion.

use std::io;

use croaring::Bitmap;
use serde_json::value::RawValue;

use super::TaskError;
use crate::filter::evaluate_deletion_filter;
use crate::merge::DELETE_GARBAGE_WEIGHT;
use crate::parallel::map_in_parallel;
use crate::payload::parse_json_payload;
use crate::totals::TotalsDelta;
use crate::{IndexView, unescape_string};

const CHUNK_LENGTH: usize = 4096;

/// `payload` is a JSON array of ids. An id that matches no document is not an error.
pub(super) fn delete_by_id(index: &mut IndexView, payload: &[u8]) -> Result<u64, TaskError> {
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
    Ok(delete_ordinals(index, ordinals)?)
}

pub(super) fn delete_by_filter(index: &mut IndexView, payload: &[u8]) -> Result<u64, TaskError> {
    let ordinals = evaluate_deletion_filter(index, &parse_json_payload(payload)?)?;
    Ok(delete_ordinals(index, ordinals)?)
}

/// Deletes one set of ordinals from each segment, and returns the number of deleted documents.
fn delete_ordinals(index: &mut IndexView, ordinals: Vec<Bitmap>) -> io::Result<u64> {
    let mut deleted_count = 0;
    for (segment, mut ordinals) in index.segments.iter_mut().zip(ordinals) {
        ordinals.and_inplace(segment.live());
        let compute_delta = |ordinals: &[u32]| {
            let (mut delta, buffer) = (TotalsDelta::default(), &mut Vec::new());
            for &ordinal in ordinals {
                delta.remove_document(segment.read_document(ordinal, buffer));
            }
            io::Result::Ok(delta)
        };
        for delta in
            map_in_parallel(ordinals.to_vec().chunks(CHUNK_LENGTH).collect(), compute_delta)?
        {
            index.metadata.totals.apply_delta(&delta);
        }
        segment.delete_documents(&ordinals);
        segment.metadata.garbage_weight += ordinals.cardinality() * DELETE_GARBAGE_WEIGHT;
        deleted_count += ordinals.cardinality();
    }
    Ok(deleted_count)
}

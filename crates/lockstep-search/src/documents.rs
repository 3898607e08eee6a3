//! Reads stored documents by id, or by filter, sort and page. `displayedAttributes` does not apply.

use std::ops::Range;

use croaring::Bitmap;
use itertools::Itertools;
use lockstep_index::columns::FieldView;
use lockstep_index::{IndexView, SegmentView, Version};
use lockstep_types::{ApiError, ErrorCode};

use crate::hits::{AttributeSet, write_attributes};
use crate::json::{write_member, write_separator};
use crate::ranking::SortCriterion;
use crate::response_size::check_response_size;
use crate::search::check_sortable;
use crate::{FetchRequest, GetDocumentRequest};

/// Appends the document with `document_id` to `output`.
pub fn get_document(
    version: &Version,
    index_uid: &str,
    document_id: &str,
    request: &GetDocumentRequest,
    output: &mut Vec<u8>,
) -> Result<(), ApiError> {
    let index = version.get_index(index_uid)?;
    let address = index.find_document(document_id).ok_or_else(|| {
        ApiError::new(ErrorCode::DocumentNotFound, format!("Document `{document_id}` not found."))
    })?;
    let mut buffer = Vec::new();
    let document =
        index.segments()[address.segment_index].read_document(address.ordinal, &mut buffer);
    write_attributes(
        document,
        [AttributeSet::All, AttributeSet::new(request.fields.as_deref())],
        output,
    );
    Ok(())
}

/// Appends a page of documents to `output`. Ties follow the order of the last full write.
pub fn fetch_documents(
    version: &Version,
    index_uid: &str,
    request: &FetchRequest,
    output: &mut Vec<u8>,
) -> Result<(), ApiError> {
    let index = version.get_index(index_uid)?;
    check_sortable(index.settings(), &request.sort, ErrorCode::InvalidDocumentSort)?;
    let selection = select_documents(index, request)?;
    let candidates: Vec<_> = match &selection {
        Some(bitmaps) => index.segments().iter().zip(bitmaps).collect(),
        None => index.segments().iter().map(|segment| (segment, segment.live())).collect(),
    };
    let total: u64 = candidates.iter().map(|(_, documents)| documents.cardinality()).sum();
    let range = request.pagination.get_hit_range(total as usize);
    let page = if request.sort.is_empty() || range.is_empty() {
        find_page_by_sequence(&candidates, range)
    } else {
        find_sorted_page(&candidates, &request.sort, range)
    };

    let attribute_sets = [AttributeSet::All, AttributeSet::new(request.fields.as_deref())];
    let mut buffer = Vec::new();
    output.extend_from_slice(br#"{"results":["#);
    for documents in page.chunks(SegmentView::PREFETCH_BATCH_LENGTH) {
        SegmentView::prefetch_documents(documents.iter().copied());
        for &(segment, ordinal) in documents {
            write_separator(output);
            write_attributes(segment.read_document(ordinal, &mut buffer), attribute_sets, output);
            check_response_size(output)?;
        }
    }
    output.push(b']');
    write_member(output, "offset", &request.pagination.offset.unwrap_or(0));
    write_member(output, "limit", &request.pagination.get_page_size());
    write_member(output, "total", &total);
    output.push(b'}');
    Ok(())
}

/// Returns the documents of each segment that `ids` and `filter` select, or `None` for all.
fn select_documents(
    index: &IndexView,
    request: &FetchRequest,
) -> Result<Option<Vec<Bitmap>>, ApiError> {
    if let Some(filter) = &request.filter {
        filter.validate(index.settings(), ErrorCode::InvalidDocumentFilter)?;
    }
    let Some(ids) = &request.ids else {
        return Ok(request.filter.as_ref().map(|filter| filter.evaluate(index)));
    };
    let mut selection = vec![Bitmap::new(); index.segments().len()];
    for address in ids.iter().filter_map(|id| index.find_document(id)) {
        selection[address.segment_index].add(address.ordinal);
    }
    if let Some(filter) = &request.filter {
        for (segment, documents) in index.segments().iter().zip(&mut selection) {
            *documents = filter.bind_segment(segment).select_documents(documents);
        }
    }
    Ok(Some(selection))
}

/// Finds the start of the page by binary search over sequences, so its depth does not matter.
fn find_page_by_sequence<'a>(
    candidates: &[(&'a SegmentView, &Bitmap)],
    range: Range<usize>,
) -> Vec<(&'a SegmentView, u32)> {
    let count_below = |segment: &SegmentView, sequence: u64| {
        find_largest(segment.document_count().into(), |count| {
            segment.get_sequence(count as u32 - 1) < sequence
        }) as u32
    };
    let last_sequences = candidates
        .iter()
        .filter_map(|(segment, documents)| Some(segment.get_sequence(documents.maximum()?)));
    let max_sequence = if range.start == 0 { 0 } else { last_sequences.max().unwrap_or(0) };
    let first_sequence = find_largest(max_sequence, |sequence| {
        let counts = candidates.iter().map(|(segment, documents)| {
            documents.range_cardinality(..count_below(segment, sequence))
        });
        counts.sum::<u64>() <= range.start as u64
    });
    let iterators = candidates.iter().map(|&(segment, documents)| {
        let mut ordinals = documents.iter();
        ordinals.reset_at_or_after(count_below(segment, first_sequence));
        ordinals.map(move |ordinal| (segment.get_sequence(ordinal), segment, ordinal))
    });
    let merged = iterators.kmerge_by(|left, right| left.0 < right.0);
    merged.take(range.len()).map(|(_, segment, ordinal)| (segment, ordinal)).collect()
}

/// Returns the largest of `1..=maximum` that satisfies the monotonic `predicate`, or 0.
fn find_largest(mut maximum: u64, predicate: impl Fn(u64) -> bool) -> u64 {
    let mut minimum = 0;
    while minimum < maximum {
        let middle = maximum - (maximum - minimum) / 2;
        if predicate(middle) {
            minimum = middle;
        } else {
            maximum = middle - 1;
        }
    }
    minimum
}

fn find_sorted_page<'a>(
    candidates: &[(&'a SegmentView, &Bitmap)],
    criteria: &[SortCriterion],
    range: Range<usize>,
) -> Vec<(&'a SegmentView, u32)> {
    // `keys` holds one key per criterion for each entry.
    let (mut entries, mut keys) = (Vec::new(), Vec::new());
    for &(segment, documents) in candidates {
        let fields: Vec<_> = (criteria.iter())
            .map(|criterion| (FieldView::new(segment, &criterion.field), criterion.get_direction()))
            .collect();
        let (first_field, first_direction) = &fields[0];
        for ordinal in
            first_field.select_top(documents, range.end, *first_direction, fields.len() > 1).iter()
        {
            entries.push((keys.len(), segment.get_sequence(ordinal), segment, ordinal));
            keys.extend(
                fields.iter().map(|(field, direction)| field.get_sort_key(ordinal, *direction)),
            );
        }
    }
    let get_key = |&(offset, sequence, ..): &(usize, u64, &SegmentView, u32)| {
        (&keys[offset..][..criteria.len()], sequence)
    };
    entries.select_nth_unstable_by_key(range.end - 1, get_key);
    entries[..range.end].select_nth_unstable_by_key(range.start, get_key);
    let page = &mut entries[range];
    page.sort_unstable_by_key(get_key);
    page.iter().map(|&(.., segment, ordinal)| (segment, ordinal)).collect()
}

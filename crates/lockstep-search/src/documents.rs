//! Reads stored documents by id, or by filter, sort and page. `displayedAttributes` does not apply.

use std::borrow::Cow;
use std::ops::Range;

use croaring::Bitmap;
use lockstep_index::filter::WorkScale;
use lockstep_index::limits::MAX_DOCUMENT_ID_BYTES;
use lockstep_index::{IndexView, SegmentView, Version};
use lockstep_types::{ApiError, ErrorCode, WorkContext};

use crate::elements::resolve_listing;
use crate::hits::{AttributeSet, AttributeWriter, READ_BYTE_UNITS};
use crate::json::{write_member, write_separator};
use crate::paging::{Candidates, count_below, count_candidates, find_page};
use crate::request::ExcludedAttributes;
use crate::response_size::check_response_size;
use crate::validation::check_sortable;
use crate::{FetchRequest, GetDocumentRequest};

pub(crate) const LISTING_START: &[u8] = br#"{"results":["#;

/// Appends the document with `document_id` to `output`.
pub fn get_document(
    version: &Version,
    index_uid: &str,
    document_id: &str,
    request: &GetDocumentRequest,
    output: &mut Vec<u8>,
) -> Result<(), ApiError> {
    let index = version.get_index(index_uid)?;
    check_primary_key(index, &request.excluded, ErrorCode::InvalidDocumentId)?;
    let address = index.find_document(document_id).ok_or_else(|| {
        ApiError::new(ErrorCode::DocumentNotFound, format!("Document `{document_id}` not found."))
    })?;
    let mut buffer = Vec::new();
    let document =
        index.segments()[address.segment_index].read_document(address.ordinal, &mut buffer);
    let attribute_sets = [
        AttributeSet::ALL.exclude(&request.excluded),
        AttributeSet::new(request.fields.as_deref()),
    ];
    AttributeWriter::new(attribute_sets).write_document(document, output);
    Ok(())
}

/// Appends a page of documents to `output`. Ties follow the order of first insertion.
pub fn fetch_documents(
    version: &Version,
    index_uid: &str,
    request: &FetchRequest,
    work: &WorkContext,
    output: &mut Vec<u8>,
) -> Result<(), ApiError> {
    let index = version.get_index(index_uid)?;
    let request = &*resolve_listing(index.settings(), request)?;
    let listing = Listing::new(index, request, work)?;
    let (total, remaining_count) = (listing.total, listing.count_remaining());
    let range = request.pagination.get_hit_range(remaining_count);
    // The document after the page is where the next one starts.
    let mut page = listing.find_page(range.start..remaining_count.min(range.end + 1), work)?;
    let next = page.drain(range.len()..).next();
    output.extend_from_slice(LISTING_START);
    write_documents(request, &page, work, |_| {}, output)?;
    let next_sequence = next.map(|(segment, ordinal)| segment.get_sequence(ordinal));
    finish_listing(index, request, total, next_sequence, output);
    Ok(())
}

/// Refuses a lookup by id if the primary key is `excluded`, because it shows whether the id exists.
fn check_primary_key(
    index: &IndexView,
    excluded: &ExcludedAttributes,
    code: ErrorCode,
) -> Result<(), ApiError> {
    index.primary_key().map_or(Ok(()), |key| excluded.check_path(key, code))
}

pub(crate) fn validate_listing(index: &IndexView, request: &FetchRequest) -> Result<(), ApiError> {
    if request.ids.is_some() {
        check_primary_key(index, &request.excluded, ErrorCode::InvalidDocumentIds)?;
    }
    check_sortable(index.settings(), &request.sort, ErrorCode::InvalidDocumentSort)?;
    let code = ErrorCode::InvalidDocumentFilter;
    request.filter.iter().try_for_each(|filter| filter.validate(index.settings(), code))
}

/// The documents that a request selects.
pub(crate) struct Listing<'a, 'r> {
    request: &'r FetchRequest,
    scale: WorkScale,
    pub total: usize,
    /// Those from the request's cursor on.
    candidates: Vec<Candidates<'a>>,
}

impl<'a, 'r> Listing<'a, 'r> {
    pub fn new(
        index: &'a IndexView,
        request: &'r FetchRequest,
        work: &WorkContext,
    ) -> Result<Self, ApiError> {
        validate_listing(index, request)?;
        let scale = WorkScale::new(index);
        let filter_units =
            request.filter.as_ref().map_or(0, |filter| scale.get_filter_units(filter));
        work.charge_units(filter_units + scale.get_field_units() * request.sort.len() as u64)?;
        let selection = select_documents(index, request, work)?;
        work.check_cancellation()?;
        let segments = index.segments().iter();
        let mut candidates: Vec<_> = match selection {
            Some(bitmaps) => segments.zip(bitmaps.into_iter().map(Cow::Owned)).collect(),
            None => segments.map(|segment| (segment, Cow::Borrowed(segment.live()))).collect(),
        };
        let total = count_candidates(&candidates);
        if let Some(cursor) = &request.after {
            let first_sequence = parse_cursor(index, request, cursor)?;
            for (segment, documents) in &mut candidates {
                documents.to_mut().remove_range(..count_below(segment, first_sequence));
            }
        }
        Ok(Self { request, scale, total, candidates })
    }

    pub fn count_remaining(&self) -> usize {
        count_candidates(&self.candidates)
    }

    /// Returns the documents at the positions `range`, which ends within [`Self::count_remaining`].
    pub fn find_page(
        self,
        range: Range<usize>,
        work: &WorkContext,
    ) -> Result<Vec<(&'a SegmentView, u32)>, ApiError> {
        let FetchRequest { filter, sort, .. } = self.request;
        if !sort.is_empty() {
            work.charge_units(self.scale.get_ranking_units(range.len()))?;
        }
        Ok(find_page(self.candidates, filter.as_ref(), sort, range))
    }
}

/// Appends `page` to an array, and calls `finish_document` after each document.
pub(crate) fn write_documents(
    request: &FetchRequest,
    page: &[(&SegmentView, u32)],
    work: &WorkContext,
    mut finish_document: impl FnMut(&[u8]),
    output: &mut Vec<u8>,
) -> Result<(), ApiError> {
    let attribute_sets = [
        AttributeSet::ALL.exclude(&request.excluded),
        AttributeSet::new(request.fields.as_deref()),
    ];
    let (mut writer, mut buffer) = (AttributeWriter::new(attribute_sets), Vec::new());
    for documents in page.chunks(SegmentView::PREFETCH_BATCH_LENGTH) {
        SegmentView::prefetch_documents(documents.iter().copied());
        for &(segment, ordinal) in documents {
            let document = segment.read_document(ordinal, &mut buffer);
            work.charge_units(document.len() as u64 * READ_BYTE_UNITS)?;
            write_separator(output);
            writer.write_document(document, output);
            check_response_size(output)?;
            finish_document(output);
        }
    }
    Ok(())
}

/// Closes the array that follows [`LISTING_START`], and the response.
pub(crate) fn finish_listing(
    index: &IndexView,
    request: &FetchRequest,
    total: usize,
    next_sequence: Option<u64>,
    output: &mut Vec<u8>,
) {
    output.push(b']');
    write_member(output, "offset", &request.pagination.offset.unwrap_or(0));
    write_member(output, "limit", &request.pagination.get_page_size());
    write_member(output, "total", &total);
    write_member(output, "next", &next_sequence.map(|sequence| format_cursor(index, sequence)));
    output.push(b'}');
}

/// A cursor is the creation time of the index and a sequence, which are equal on every replica.
fn format_cursor(index: &IndexView, sequence: u64) -> String {
    format!("{:x}-{sequence:x}", index.created_at())
}

/// Returns the sequence at which a listing continues.
fn parse_cursor(index: &IndexView, request: &FetchRequest, cursor: &str) -> Result<u64, ApiError> {
    let parse_number = |text| u64::from_str_radix(text, 16).ok();
    let parts = cursor
        .split_once('-')
        .and_then(|(left, right)| parse_number(left).zip(parse_number(right)));
    let problem = match parts {
        None => "is not the `next` of an earlier page",
        Some(_) if !request.sort.is_empty() => {
            "cannot be combined with `sort`, because a write can move a document across the cursor. Use `offset`"
        }
        Some((created_at, sequence)) if created_at == index.created_at() => return Ok(sequence),
        Some(_) => "belongs to an index that was swapped or deleted. Restart the listing",
    };
    Err(ApiError::new(ErrorCode::InvalidDocumentAfter, format!("The parameter `after` {problem}.")))
}

/// Returns the documents of each segment that `ids` and `filter` select, or `None` for all.
fn select_documents(
    index: &IndexView,
    request: &FetchRequest,
    work: &WorkContext,
) -> Result<Option<Vec<Bitmap>>, ApiError> {
    let Some(ids) = &request.ids else {
        return Ok(request.filter.as_ref().map(|filter| {
            index.segments().iter().map(|it| filter.bind_cancelable(it, work).evaluate()).collect()
        }));
    };
    let mut selection = vec![Bitmap::new(); index.segments().len()];
    let ids = match &request.ids_text {
        Some(text) => split_ids(text, |id| index.find_document(id).is_some())?,
        None => ids.iter().map(String::as_str).collect(),
    };
    for address in ids.iter().filter_map(|id| index.find_document(id)) {
        selection[address.segment_index].add(address.ordinal);
    }
    if let Some(filter) = &request.filter {
        for (segment, documents) in index.segments().iter().zip(&mut selection) {
            *documents = filter.bind_cancelable(segment, work).select_documents(documents);
        }
    }
    Ok(Some(selection))
}

/// Splits the `ids` of a query string, in which SDKs do not escape the commas and spaces of an id.
/// Whitespace after a comma is dropped unless a document's id has it.
pub(crate) fn split_ids<'a>(
    text: &'a str,
    mut exists: impl FnMut(&'a str) -> bool,
) -> Result<Vec<&'a str>, ApiError> {
    /// Bounds the lookups for each element of the list.
    const MAX_COMMAS_PER_ID: usize = 16;
    let (mut ids, mut rest) = (Vec::new(), text);
    for element in text.split(',') {
        let ends = rest.match_indices(',').map(|(end, _)| end).chain([rest.len()]);
        let joined_ids = ends.skip(1).take(MAX_COMMAS_PER_ID).map(|end| &rest[..end]);
        let mut joined_ids = joined_ids.take_while(|id| id.len() <= MAX_DOCUMENT_ID_BYTES);
        if let Some(id) = joined_ids.find(|id| exists(id)) {
            let message = format!(
                "The parameter `ids` is ambiguous, because `{id}` is also one document's id. Send \
                 `ids` as an array to `POST /indexes/{{uid}}/documents/fetch`."
            );
            return Err(ApiError::new(ErrorCode::InvalidDocumentIds, message));
        }
        let is_exact = ids.is_empty() || exists(element);
        ids.push(if is_exact { element } else { element.trim_start() });
        rest = rest.get(element.len() + 1..).unwrap_or_default();
    }
    Ok(ids)
}

//! Lists and renders the documents of a shard.

use std::ops::Range;

use lockstep_index::SegmentView;
use lockstep_index::filter::Filter;
use lockstep_types::{ApiError, WorkContext};

use super::state::ShardState;
use crate::documents::{Listing, write_documents};
use crate::json::RenderedItems;
use crate::paging::find_sequence;
use crate::partial::messages::{
    ListedDocument, PartialListing, create_protocol_error, encode_message, encode_with_capacity,
};
use crate::request::FetchRequest;

/// Covers the sequence of a document, or one sort key without its text.
const KEY_BYTES: usize = 16;

pub(super) fn find_existing_ids(
    state: &ShardState<'_>,
    index_uid: &str,
    ids: &[&str],
) -> Result<Vec<u8>, ApiError> {
    let index = state.get_index(index_uid)?;
    Ok(encode_message(&Vec::from_iter(ids.iter().filter(|id| index.find_document(id).is_some()))))
}

pub(super) fn list_documents(
    state: &mut ShardState<'_>,
    index_uid: &str,
    request: &FetchRequest,
    window: Range<usize>,
    renders: bool,
) -> Result<Vec<u8>, ApiError> {
    let (index, work) = (state.get_index(index_uid)?, state.context.work);
    let listing = Listing::new(index, request, work)?;
    let (total, remaining_count) = (listing.total, listing.count_remaining());
    // The coordinator needs some document to place the skipped ones before its page.
    let range =
        window.start.min(remaining_count.saturating_sub(1))..window.end.min(remaining_count);
    let (start, key_bytes) = (range.start, range.len() * (request.sort.len() + 1) * KEY_BYTES);
    state.add_transferred_bytes(index, key_bytes)?;
    let page = listing.find_page(range, work)?;
    let mut rendered = RenderedItems::new(if renders { page.len() } else { 0 });
    if renders {
        // The coordinator asks for a document that is missing only if it is on the page.
        let _ = render_page(request, &page, state.rendering_context.work, &mut rendered);
    }
    let mut items = rendered.iterate_items();
    let describe_document = |&(segment, ordinal): &(_, u32)| {
        let sort_keys = request.sort.iter().map(|criterion| {
            Filter::open_field(request.filter.as_ref(), segment, &criterion.field)
                .get_sort_key(ordinal, criterion.get_direction())
        });
        let sequence = segment.get_sequence(ordinal);
        ListedDocument { sort_keys: sort_keys.collect(), sequence, json: items.next() }
    };
    let documents = page.iter().map(describe_document).collect();
    let answer = PartialListing { total, remaining_count, start, documents };
    let bytes = encode_with_capacity(&answer, rendered.json.len() + key_bytes);
    state.add_transferred_bytes(
        index,
        bytes.len().saturating_sub(rendered.json.len() + key_bytes),
    )?;
    Ok(bytes)
}

pub(super) fn render_documents(
    state: &mut ShardState<'_>,
    index_uid: &str,
    request: &FetchRequest,
    sequences: &[u64],
) -> Result<Vec<u8>, ApiError> {
    let index = state.get_index(index_uid)?;
    let find_document = |&sequence: &u64| {
        find_sequence(index, sequence).map(|(number, ordinal)| (&index.segments()[number], ordinal))
    };
    let page = (sequences.iter().map(find_document).collect::<Option<Vec<_>>>())
        .ok_or_else(|| create_protocol_error("a document is from another version"))?;
    let mut rendered = RenderedItems::new(page.len());
    render_page(request, &page, state.context.work, &mut rendered)?;
    let capacity = rendered.json.len() + page.len() * KEY_BYTES;
    Ok(encode_with_capacity(&Vec::from_iter(rendered.iterate_items()), capacity))
}

fn render_page(
    request: &FetchRequest,
    page: &[(&SegmentView, u32)],
    work: &WorkContext,
    RenderedItems { json, ends }: &mut RenderedItems,
) -> Result<(), ApiError> {
    write_documents(request, page, work, |json| ends.push(json.len()), json)
}

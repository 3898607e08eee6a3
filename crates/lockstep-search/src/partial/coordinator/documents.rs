//! Merges the listings of the partitions of an index.

use std::collections::{BTreeMap, BTreeSet};

use lockstep_index::IndexView;
use lockstep_types::{ApiError, ShardId};
use serde_bytes::Bytes;

use super::exchange::Inquiry;
use crate::documents::{LISTING_START, finish_listing, split_ids, validate_listing};
use crate::json::write_separator;
use crate::partial::messages::{ListedDocument, PartialListing, Question};
use crate::partial::window::{Margin, Window, merge_windows};
use crate::request::FetchRequest;
use crate::response_size::check_response_size;

/// Appends a page of documents to `output`, unless `inquiry` has placeholders afterwards.
pub(super) fn merge_listings(
    inquiry: &mut Inquiry<'_>,
    (index_uid, index): (&str, &IndexView),
    request: &FetchRequest,
    output: &mut Vec<u8>,
) -> Result<(), ApiError> {
    validate_listing(index, request)?;
    let (shards, mut request) = (index.list_read_shards(), Box::new(request.clone()));
    if let Some(text) = request.ids_text.take() {
        let Some(ids) = resolve_ids(inquiry, (index_uid, &shards), &text)? else { return Ok(()) };
        request.ids = Some(ids);
    }
    // The document after the page is where the next one starts.
    let requested = request.pagination.get_hit_range(usize::MAX);
    let with_next = requested.start..requested.end.saturating_add(1);
    let mut margin = Margin::new(shards.len());
    let (mut page, total) = loop {
        let window = margin.estimate_window(&with_next);
        let renders = margin.is_worth_rendering(&window, &requested);
        let question = Question::Listing { index_uid, request: request.clone(), window, renders };
        let Some(parts) = inquiry.ask_shards::<PartialListing>(&shards, &[], &question)? else {
            return Ok(());
        };
        let total = parts.iter().map(|(_, part)| part.total).sum();
        let remaining_count = parts.iter().map(|(_, part)| part.remaining_count).sum();
        let windows = parts.into_iter().map(|(shard, part)| Window {
            start: part.start,
            is_truncated: part.start + part.documents.len() < part.remaining_count,
            items: part.documents.into_iter().map(|document| (document, shard)).collect(),
        });
        let compare = |(left, _): &(ListedDocument, _), (right, _): &(ListedDocument, _)| {
            (&left.sort_keys, left.sequence).cmp(&(&right.sort_keys, right.sequence))
        };
        let range = with_next.start..with_next.end.min(remaining_count);
        match merge_windows(windows.collect(), &range, compare) {
            Some(page) => break (page, total),
            None => margin.widen(),
        }
    };
    let next_sequence = page.get(requested.len()).map(|(document, _)| document.sequence);
    page.truncate(requested.len());

    let mut unrendered = BTreeMap::<_, Vec<_>>::new();
    for (document, shard) in page.iter_mut().filter(|(document, _)| document.json.is_none()) {
        unrendered.entry(*shard).or_default().push(document);
    }
    for (shard, documents) in unrendered {
        let sequences = documents.iter().map(|document| document.sequence).collect();
        let question = Question::Documents { index_uid, request: request.clone(), sequences };
        let answers = inquiry.ask_for_items::<&Bytes>(&[shard], &[], &question)?;
        for (document, json) in documents.into_iter().zip(answers.into_iter().flatten()) {
            document.json = Some(json);
        }
    }
    output.extend_from_slice(LISTING_START);
    for json in page.iter().filter_map(|(document, _)| document.json) {
        write_separator(output);
        output.extend_from_slice(json);
        check_response_size(output)?;
    }
    finish_listing(index, &request, total, next_sequence, output);
    Ok(())
}

/// Splits the `ids` of a query string. Returns `None` as a placeholder.
fn resolve_ids(
    inquiry: &mut Inquiry<'_>,
    (index_uid, shards): (&str, &[ShardId]),
    text: &str,
) -> Result<Option<Vec<String>>, ApiError> {
    // While no id exists, splitting tests every candidate.
    let mut ids = Vec::new();
    split_ids(text, |id| {
        ids.push(id);
        false
    })?;
    let mut existing_ids = BTreeSet::new();
    if !ids.is_empty() {
        let question = Question::ExistingIds { index_uid, ids };
        let Some(ids) = inquiry.ask_for_items::<&str>(shards, &[], &question)? else {
            return Ok(None);
        };
        existing_ids.extend(ids);
    }
    let ids = split_ids(text, |id| existing_ids.contains(id))?;
    Ok(Some(ids.into_iter().map(str::to_owned).collect()))
}

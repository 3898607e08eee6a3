//! The complete matches of a query that many documents match, for facets.
//!
//! Few combinations of words are that frequent, so they repeat, and the segment caches their matches.
//! A query that also has a rare word that may be missing never repeats. But its matches are those of
//! the frequent words and a few more, so it shares their entry, and their facet counts.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use croaring::Bitmap;
use lockstep_index::SegmentView;
use lockstep_index::text::{DocumentSetBuilder, TermDocuments};

use super::filter::DocumentFilter;
use super::match_scan::{Condition, MatchScan};
use super::union::{Scratch, Union};

/// A query is broad if it has at least this many matches, and one in this many documents.
const MIN_MATCH_COUNT: u64 = 2048;
const MIN_MATCH_RATIO: u64 = 512;
/// A term is rare if it has fewer documents than one in this many of the matches.
const RARE_TERM_RATIO: u64 = 2;

pub(super) fn create_uncached_set(
    documents: Bitmap,
    base: Option<Arc<TermDocuments>>,
) -> Arc<TermDocuments> {
    static NEXT_SET_ID: AtomicU64 = AtomicU64::new(0);
    // No section has this id.
    let key = (u64::MAX, NEXT_SET_ID.fetch_add(1, Relaxed).into());
    Arc::new(TermDocuments { key, documents, base })
}

pub(super) fn is_broad(view: &SegmentView, match_count: u64) -> bool {
    match_count >= MIN_MATCH_COUNT.max(u64::from(view.document_count()) / MIN_MATCH_RATIO)
}

/// The matches of `condition` before deletes and filters, which are about `match_count`.
pub(super) fn collect_bitmap(
    view: &SegmentView,
    condition: Condition<'_>,
    match_count: u64,
    scratch: &mut Scratch,
) -> Bitmap {
    let mut scan = MatchScan::new(condition, DocumentFilter::accept_all(view), 0);
    let mut builder = DocumentSetBuilder::new(view.document_count(), match_count);
    while scan.advance(usize::MAX, scratch) {
        builder.add_ordinals(&scan.ordinals);
    }
    builder.finish()
}

/// Like [`collect_bitmap`], through the segment's cache.
pub(super) fn find_broad_matches(
    view: &SegmentView,
    mut condition: Condition<'_>,
    match_count: u64,
    scratch: &mut Scratch,
) -> Arc<TermDocuments> {
    let (mut frequent, mut rare_runs) = (condition.clone(), Vec::new());
    for union in &mut frequent.optional {
        if union.document_count * RARE_TERM_RATIO < match_count {
            rare_runs.extend_from_slice(std::mem::take(union).get_runs());
        }
    }
    let base = view.text().get_term_documents(&frequent.clone().describe_matches(), || {
        collect_bitmap(view, frequent, match_count, scratch)
    });
    if rare_runs.is_empty() {
        return base;
    }
    condition.required.push(Union::from_iter(rare_runs));
    let others = collect_bitmap(view, condition, 0, scratch);
    match others.is_subset(&base.documents) {
        true => base,
        false => create_uncached_set(base.documents.or(&others), Some(base)),
    }
}

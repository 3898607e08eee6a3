//! The complete matches of a query that many documents match, for facets.
//!
//! Few combinations of words are that frequent, so they repeat, and the segment caches their matches.
//! A query that also has a rare word that may be missing never repeats. But its matches are those of
//! the frequent words and a few more, so it shares their entry, and their facet counts.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use croaring::Bitmap;
use lockstep_index::text::TermDocuments;

use super::filter::DocumentFilter;
use super::match_scan::MatchScan;
use super::match_set::MatchSet;
use super::sources::{Scratch, Union};

/// A query is broad if finding its matches tests at least this many documents, and one in this many
/// of the segment.
const MIN_DRIVER_COUNT: u64 = 2048;
const MIN_DRIVER_RATIO: u64 = 1024;
/// A term is rare if it has fewer than one in this many of the tested documents.
const RARE_TERM_RATIO: u64 = 8;

pub(super) fn create_uncached_set(
    documents: Bitmap,
    base: Option<Arc<TermDocuments>>,
) -> Arc<TermDocuments> {
    static NEXT_SET_ID: AtomicU64 = AtomicU64::new(0);
    // No section has this id.
    let key = (u64::MAX, NEXT_SET_ID.fetch_add(1, Relaxed).into());
    Arc::new(TermDocuments { key, documents, base })
}

/// The matches in segment `number` before deletes and filters, or `None` if the query is not broad.
pub(super) fn find_broad_matches(
    matches: &MatchSet<'_>,
    number: usize,
    scratch: &mut Scratch,
) -> Option<Arc<TermDocuments>> {
    let (set, rule) = (&matches.sets[number], matches.rule);
    let filter = DocumentFilter::accept_all(set.view);
    if u64::from(matches.known[number].scanned_end) == filter.document_count {
        return None;
    }
    let create_scan = |terms| {
        MatchScan::from_terms(set, terms, rule.max_missing_count, filter, 0, usize::MAX)
            .exclude_negated()
    };
    let mut all_terms = rule.list_terms(set);
    let driver_count = create_scan(all_terms.clone()).driver_count;
    if driver_count < MIN_DRIVER_COUNT.max(filter.document_count / MIN_DRIVER_RATIO) {
        return None;
    }
    let (mut frequent_terms, mut rare) = (all_terms.clone(), Union::default());
    for (union, is_required) in &mut frequent_terms {
        if !*is_required && union.document_count * RARE_TERM_RATIO < driver_count {
            rare.document_count += union.document_count;
            rare.sources.extend(std::mem::take(union).sources);
        }
    }
    let scan = create_scan(frequent_terms);
    let base = set
        .view
        .text()
        .get_term_documents(&scan.describe_matches(), || scan.collect_bitmap(scratch));
    if rare.sources.is_empty() {
        return Some(base);
    }
    all_terms.push((rare, true));
    let others = create_scan(all_terms).collect_bitmap(scratch);
    Some(match others.is_subset(&base.documents) {
        true => base,
        false => create_uncached_set(base.documents.or(&others), Some(base)),
    })
}

//! A negated phrase of several parts, such as `-"No. 5"`, removes the documents that have all of them.

use itertools::Itertools;

use super::sources::{Source, SourceSet, Zone};
use crate::query::{Alternative, Query};
use crate::ranking::scan::union::Scratch;

/// Replaces the sources of each negation of several parts by their intersection.
pub(super) fn intersect_negations(
    query: &Query,
    sets: &mut [SourceSet<'_>],
    scratch: &mut Scratch,
) {
    let parts = (query.alternatives.iter().filter(|it| it.coverage.is_negated))
        .dedup_by(|left, right| left.coverage.negation_part == right.coverage.negation_part);
    let is_same_negation = |left: &&Alternative, right: &&Alternative| {
        left.coverage.negation_part.0 == right.coverage.negation_part.0
    };
    for parts in parts.collect_vec().chunk_by(is_same_negation).filter(|parts| parts.len() > 1) {
        sets.iter_mut().for_each(|set| set.intersect_parts(parts, scratch));
    }
}

impl SourceSet<'_> {
    /// `parts` has one alternative for each part of a negation.
    fn intersect_parts(&mut self, parts: &[&Alternative], scratch: &mut Scratch) {
        let unions = parts.iter().map(|part| {
            self.collect_union(|Source { coverage, is_matched, .. }| {
                *is_matched
                    && coverage.is_negated
                    && coverage.negation_part == part.coverage.negation_part
            })
        });
        let unions = unions.sorted_by_key(|union| union.document_count).collect_vec();
        let mut ordinals = Vec::new();
        unions[0].read_range(0..self.view.document_count(), &mut ordinals, scratch);
        unions[1..].iter().for_each(|union| union.retain_members(true, &mut ordinals, scratch));
        drop(unions);
        let negation = parts[0].coverage.negation_part.0;
        self.sources
            .retain(|it| !it.coverage.is_negated || it.coverage.negation_part.0 != negation);
        if !ordinals.is_empty() {
            self.add_documents(parts[0], Zone::default(), &ordinals);
        }
    }
}

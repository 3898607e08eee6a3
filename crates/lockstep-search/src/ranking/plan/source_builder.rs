//! Turns the postings of an alternative into sources.

use lockstep_codec::marks::remove_repeats;
use lockstep_codec::postings::PostingList;
use lockstep_index::analysis::AttributeRole;
use lockstep_index::text::{ANY_FIELD, ANY_TITLE, Occurrence, TermRange, is_union_field};

use super::sources::{Postings, Source, SourceSet, Zone};
use crate::query::{Alternative, Scope};
use crate::ranking::scan::union::sort_ordinals;

/// A *key* is an ordinal of this many bits, and above it the index of its zone.
const ORDINAL_BITS: u32 = 26;
const ZONE_COUNT: usize = 1 << (u32::BITS - ORDINAL_BITS);
/// Title lengths are their own zone indexes, and the other zones follow.
const FIRST_RANK_ZONE: u8 = 16;
/// The zone index of a field in which the alternative does not match.
const NO_ZONE: u8 = ZONE_COUNT as u8 - 1;
const UNKNOWN_ZONE: u8 = 0;

/// The keys of most alternatives fit this capacity.
const EXPECTED_KEY_COUNT: usize = 256;
/// The frequent words of a short query have about this many sources in a large segment.
const EXPECTED_SOURCE_COUNT: usize = 48;

pub(super) fn find_zone(role: AttributeRole, scope: Scope) -> Option<Zone> {
    let AttributeRole { rank, title_length, is_category, .. } = role;
    (role.is_searched && scope.contains(role)).then_some(Zone { rank, title_length, is_category })
}

#[inline(never)]
fn find_zone_index(role: AttributeRole, scope: Scope) -> u8 {
    find_zone(role, scope).map_or(NO_ZONE, |zone| match zone.title_length {
        0 => FIRST_RANK_ZONE + 2 * zone.rank + u8::from(zone.is_category),
        length => length,
    })
}

fn decode_zone(index: u8) -> Zone {
    match index.checked_sub(FIRST_RANK_ZONE) {
        Some(offset) => Zone { rank: offset / 2, title_length: 0, is_category: offset % 2 == 1 },
        None => Zone { rank: 0, title_length: index, is_category: false },
    }
}

fn push_source<'a>(
    set: &mut SourceSet<'a>,
    alternative: &Alternative,
    postings: Postings<'a>,
    (zone, is_matched): (Option<Zone>, bool),
) {
    let document_count = match &postings {
        Postings::List(list) => list.document_count,
        Postings::Decoded(range) => range.len() as u32,
        Postings::Scalars(index) => set.scalars[*index].estimate_count(),
    };
    let Alternative { coverage, kind, .. } = *alternative;
    if set.sources.len() == 4 {
        set.sources.reserve(EXPECTED_SOURCE_COUNT);
    }
    set.sources.push(Source { postings, document_count, coverage, kind, zone, is_matched });
}

/// Adds the numbers and booleans outside the text section that equal `word`, or with `is_prefix` that
/// are longer and start with it. The whole word of a prefix is an alternative of its own.
#[inline]
pub(crate) fn add_scalars(
    set: &mut SourceSet<'_>,
    alternative: &Alternative,
    word: &str,
    is_prefix: bool,
) {
    for found in set.view.find_scalar_matches(word, is_prefix) {
        let filter = &set.nested_scalars;
        let AttributeRole { rank, title_length, is_category, .. } =
            filter.get_role(found.field_name);
        let postings =
            match filter.select_documents(set.view, &found, (word, is_prefix), alternative.scope) {
                Some(ordinals) if ordinals.is_empty() => continue,
                Some(ordinals) => {
                    let start = set.ordinals.len();
                    set.ordinals.extend(ordinals);
                    Postings::Decoded(start..set.ordinals.len())
                }
                None => {
                    set.scalars.push(found);
                    Postings::Scalars(set.scalars.len() - 1)
                }
            };
        let zone = Zone { rank, title_length, is_category };
        push_source(set, alternative, postings, (Some(zone), true));
    }
}

/// Memory that the alternatives of one query reuse.
#[derive(Default)]
pub(crate) struct SourceBuilder<'a> {
    lists: Vec<PostingList<'a>>,
    keys: Vec<u32>,
    /// By field, for the alternative of `keys`.
    zone_indexes: Vec<u8>,
}

impl<'a> SourceBuilder<'a> {
    /// Adds the postings of `ranges`.
    pub fn add_terms(
        &mut self,
        set: &mut SourceSet<'a>,
        alternative: &Alternative,
        ranges: impl IntoIterator<Item = TermRange>,
    ) {
        let reader = set.view.text();
        for terms in ranges {
            reader.append_lists(terms, &mut self.lists);
            self.append_keys(&set.roles, alternative.scope, reader.iterate_inline(terms));
        }
        let find_list_zone = |set: &SourceSet<'_>, field: u32| {
            (!is_union_field(field))
                .then(|| find_zone(set.roles[field as usize], alternative.scope))?
        };
        let are_unions_valid = (self.lists.iter().map(|list| list.label))
            .all(|label| !label.is_covered || find_list_zone(set, label.field).is_some());
        for list in self.lists.drain(..) {
            let (label, zone) = (list.label, find_list_zone(set, list.label.field));
            if label.field == ANY_TITLE {
                push_source(set, alternative, Postings::List(list), (None, false));
            } else if zone.is_some() || (label.field == ANY_FIELD && are_unions_valid) {
                let is_matched = !(are_unions_valid && label.is_covered);
                push_source(set, alternative, Postings::List(list), (zone, is_matched));
            }
        }
        self.add_keys(set, alternative);
    }

    /// Adds `occurrences`, which are in any order.
    pub fn add_occurrences(
        &mut self,
        set: &mut SourceSet<'a>,
        alternative: &Alternative,
        occurrences: impl ExactSizeIterator<Item = Occurrence>,
    ) {
        self.append_keys(&set.roles, alternative.scope, occurrences);
        self.add_keys(set, alternative);
    }

    #[inline]
    fn append_keys(
        &mut self,
        roles: &[AttributeRole],
        scope: Scope,
        occurrences: impl ExactSizeIterator<Item = Occurrence>,
    ) {
        if self.keys.is_empty() && occurrences.len() > 0 {
            self.zone_indexes.clear();
            self.zone_indexes.resize(roles.len(), UNKNOWN_ZONE);
            self.keys.reserve(EXPECTED_KEY_COUNT);
        }
        let zone_indexes = &mut self.zone_indexes[..];
        self.keys.extend(occurrences.map(|Occurrence { ordinal, field, .. }| {
            let index = &mut zone_indexes[field as usize];
            if *index == UNKNOWN_ZONE {
                *index = find_zone_index(roles[field as usize], scope);
            }
            u32::from(*index) << ORDINAL_BITS | ordinal
        }));
    }

    /// Adds a source for each zone of `self.keys` and one for their union, and clears them.
    fn add_keys(&mut self, set: &mut SourceSet<'a>, alternative: &Alternative) {
        let keys = &mut self.keys;
        if keys.is_empty() {
            return;
        }
        assert!(
            set.view.document_count() <= 1 << ORDINAL_BITS,
            "a segment has at most 2^26 documents"
        );
        let get_zone = |key: u32| (key >> ORDINAL_BITS) as u8;
        sort_ordinals(keys);
        keys.truncate(keys.partition_point(|&key| get_zone(key) != NO_ZONE));
        remove_repeats(keys);
        let Some((&first, &last)) = keys.first().zip(keys.last()) else { return };
        let (is_one_zone, first_index) = (get_zone(first) == get_zone(last), set.ordinals.len());
        set.ordinals.reserve((keys.len() * 2).max(2 * EXPECTED_KEY_COUNT));
        set.ordinals.extend(keys.iter().map(|key| key % (1 << ORDINAL_BITS)));
        let mut start = 0;
        while let Some(zone) = keys.get(start).copied().map(get_zone) {
            let end = start + keys[start..].partition_point(|&key| get_zone(key) == zone);
            let postings = Postings::Decoded(first_index + start..first_index + end);
            push_source(set, alternative, postings, (Some(decode_zone(zone)), is_one_zone));
            start = end;
        }
        if !is_one_zone && (alternative.coverage.terms != 0 || alternative.coverage.is_negated) {
            set.ordinals[first_index..].clone_into(keys);
            sort_ordinals(keys);
            remove_repeats(keys);
            let indexes = set.ordinals.len()..set.ordinals.len() + keys.len();
            set.ordinals.extend_from_slice(keys);
            push_source(set, alternative, Postings::Decoded(indexes), (None, true));
        }
        keys.clear();
    }
}

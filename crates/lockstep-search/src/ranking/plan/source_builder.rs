//! Turns the postings of an alternative into sources.

use lockstep_codec::postings::PostingList;
use lockstep_index::analysis::AttributeRole;
use lockstep_index::text::{
    ANY_FIELD, ANY_TITLE, Occurrence, TermRange, is_union_field, radix_sort_by_key,
};

use super::sources::{Postings, Source, SourceSet, Zone};
use crate::query::{Alternative, Scope, iterate_terms};

/// A *key* is an ordinal, and in this many bits below it the index of its zone.
const ZONE_BITS: u32 = 6;
const ZONE_COUNT: usize = 1 << ZONE_BITS;
/// Title lengths are their own zone indexes, and the other zones follow.
const FIRST_RANK_ZONE: u8 = 16;
/// The zone index of a field in which the alternative does not match.
const NO_ZONE: u8 = ZONE_COUNT as u8 - 1;
const UNKNOWN_ZONE: u8 = 0;

/// Up to this many keys are sorted by comparison.
const MAX_COMPARED_KEY_COUNT: usize = 96;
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
            self.keys.reserve(MAX_COMPARED_KEY_COUNT);
        }
        let zone_indexes = &mut self.zone_indexes[..];
        self.keys.extend(occurrences.map(|Occurrence { ordinal, field, .. }| {
            let index = &mut zone_indexes[field as usize];
            if *index == UNKNOWN_ZONE {
                *index = find_zone_index(roles[field as usize], scope);
            }
            ordinal << ZONE_BITS | u32::from(*index)
        }));
    }

    /// Adds a source for each zone of `self.keys` and one for their union, and clears them.
    fn add_keys(&mut self, set: &mut SourceSet<'a>, alternative: &Alternative) {
        let keys = &mut self.keys;
        if keys.is_empty() {
            return;
        }
        assert!(
            set.view.document_count() <= 1 << (u32::BITS - ZONE_BITS),
            "a segment has at most 2^26 documents"
        );
        let get_zone = |key: u32| key as usize % ZONE_COUNT;
        let mut zones = keys.iter().fold(0u64, |zones, &key| zones | 1 << get_zone(key));
        if zones >> NO_ZONE != 0 {
            keys.retain(|&key| get_zone(key) != usize::from(NO_ZONE));
            zones ^= 1 << NO_ZONE;
        }
        if keys.len() <= MAX_COMPARED_KEY_COUNT {
            keys.sort_unstable();
        } else {
            radix_sort_by_key(keys, |key| key >> ZONE_BITS);
        }
        let is_one_zone = zones.count_ones() <= 1;
        set.ordinals.reserve((keys.len() * 2).max(MAX_COMPARED_KEY_COUNT));
        if !is_one_zone {
            let (mut counts, mut ends) = ([0u32; ZONE_COUNT], [0u32; ZONE_COUNT]);
            keys.iter().for_each(|&key| counts[get_zone(key)] += 1);
            let mut end = set.ordinals.len() as u32;
            for zone in iterate_terms(zones) {
                (ends[zone], end) = (end, end + counts[zone]);
            }
            set.ordinals.resize(end as usize, 0);
            for &key in keys.iter() {
                let end = &mut ends[get_zone(key)];
                set.ordinals[*end as usize] = key >> ZONE_BITS;
                *end += 1;
            }
            for zone in iterate_terms(zones) {
                let start = (ends[zone] - counts[zone]) as usize;
                let length = compact_distinct(&mut set.ordinals[start..ends[zone] as usize]);
                let postings = Postings::Decoded(start..start + length);
                push_source(set, alternative, postings, (Some(decode_zone(zone as u8)), false));
            }
        }
        let is_matched = alternative.coverage.terms != 0 || alternative.coverage.is_negated;
        if zones != 0 && (is_one_zone || is_matched) {
            let start = set.ordinals.len();
            set.ordinals.extend(keys.iter().map(|key| key >> ZONE_BITS));
            let end = start + compact_distinct(&mut set.ordinals[start..]);
            let zone = is_one_zone.then(|| decode_zone(zones.trailing_zeros() as u8));
            push_source(set, alternative, Postings::Decoded(start..end), (zone, true));
        }
        keys.clear();
    }
}

/// Moves the distinct values of the ascending `ordinals` to the front, and returns their number.
fn compact_distinct(ordinals: &mut [u32]) -> usize {
    // Repeats are rare, and this test is vectorized.
    let pairs = ordinals.iter().zip(&ordinals[1..]);
    if !pairs.fold(false, |has_repeat, (left, right)| has_repeat | (left == right)) {
        return ordinals.len();
    }
    let (mut length, mut previous) = (0, u32::MAX);
    for index in 0..ordinals.len() {
        let ordinal = ordinals[index];
        ordinals[length] = ordinal;
        length += usize::from(std::mem::replace(&mut previous, ordinal) != ordinal);
    }
    length
}

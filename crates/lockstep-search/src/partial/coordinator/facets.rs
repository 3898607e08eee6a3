//! Merges the facets of partitions and of indexes in different shards.

use std::borrow::Cow;
use std::cell::RefCell;
use std::collections::BTreeMap;

use croaring::{Bitmap, Portable};
use foldhash::HashMap;
use itertools::Itertools;
use lockstep_index::columns::{ColumnValue, Number, ValueKey};
use lockstep_types::{ApiError, ShardId, WorkContext};
use serde_bytes::Bytes;

use super::exchange::Inquiry;
use super::hits::describe_matches;
use crate::facets::{Facet, FacetRequest, Facets, ValueCounts};
use crate::index_matches::FacetMember;
use crate::partial::messages::{
    FacetsQuestion, Hash, PartialFacet, PartialFacets, Question, create_protocol_error,
};

/// The counts of one shard for one member.
struct CountedPart<'a> {
    shard: ShardId,
    question: FacetsQuestion<'a>,
    facets: Vec<PartialFacet<'a>>,
}

/// Unites the groups of several answers, in which each has other ids.
struct GroupUnion<'a> {
    ids: HashMap<Hash, u32>,
    first_lone_group: u32,
    /// For each facet, by the identity of a value, its smallest spelling and its groups.
    facets: Vec<BTreeMap<ColumnValue<'a>, (ColumnValue<'a>, Bitmap)>>,
}

impl<'a> GroupUnion<'a> {
    fn new(facet_count: usize) -> Self {
        let facets = vec![BTreeMap::new(); facet_count];
        Self { ids: HashMap::default(), first_lone_group: u32::MAX, facets }
    }

    fn add_groups(
        &mut self,
        (hashes, first_lone_group): (Vec<Hash>, u32),
        facets: Vec<Vec<(ColumnValue<'a>, Cow<'_, Bytes>)>>,
    ) -> Result<(), ApiError> {
        let ids = Vec::from_iter(hashes.into_iter().map(|hash| {
            let next_id = self.ids.len() as u32;
            *self.ids.entry(hash).or_insert(next_id)
        }));
        let lone_offset = u32::MAX - self.first_lone_group;
        self.first_lone_group = first_lone_group - lone_offset;
        let translate_id =
            |id: u32| ids.get(id as usize).map_or_else(|| id - lone_offset, |id| *id);
        for (union, values) in self.facets.iter_mut().zip(facets) {
            for (value, bytes) in values {
                let groups = Bitmap::try_deserialize::<Portable>(&bytes)
                    .ok_or_else(|| create_protocol_error("a set of groups is no bitmap"))?;
                let mut groups = Vec::from_iter(groups.iter().map(translate_id));
                groups.sort_unstable();
                let (spelling, all_groups) =
                    union.entry(value.get_identity()).or_insert_with(|| (value, Bitmap::new()));
                *spelling = value.min(*spelling);
                all_groups.add_many(&groups);
            }
        }
        Ok(())
    }
}

/// See [`crate::executor::Executor::compute_facets`].
pub(super) fn merge_facets<'a>(
    inquiry: &mut Inquiry<'a>,
    members: &[FacetMember<'a, '_>],
    shares_groups: bool,
    facets: &[FacetRequest<'a>],
    work: &WorkContext,
) -> Result<Facets<'a>, ApiError> {
    let (mut parts, mut unions, mut is_complete) = (Vec::new(), Vec::new(), true);
    for members in members.chunk_by(|_, _| shares_groups).filter(|_| !facets.is_empty()) {
        let mut union = GroupUnion::new(facets.len());
        for &member in members {
            let (matches, shards) =
                (describe_matches(member), member.matches.queries[0].index.list_read_shards());
            let needs_groups = matches.distinct.is_some() && members.len() * shards.len() > 1;
            let question = FacetsQuestion { matches, facets: facets.into(), needs_groups };
            let positions = &question.matches.positions;
            let answers =
                inquiry.ask_shards(&shards, positions, &Question::Facets(question.clone()))?;
            is_complete &= answers.is_some();
            for (shard, answer) in answers.into_iter().flatten() {
                match answer {
                    PartialFacets::Counts(facets) => {
                        parts.push(CountedPart { shard, question: question.clone(), facets })
                    }
                    PartialFacets::Groups { hashes, first_lone_group, facets } => {
                        union.add_groups((hashes, first_lone_group), facets)?
                    }
                }
            }
        }
        unions.push(union);
    }
    let mut result = Facets::default();
    for (number, &facet) in facets.iter().enumerate().filter(|_| is_complete) {
        let groups = unions.iter_mut().map(|union| std::mem::take(&mut union.facets[number]));
        let groups = groups.filter(|values| !values.is_empty());
        let mut counts = Vec::from_iter(
            groups.map(|values| ValueCounts::Groups(values.into_values().collect())),
        );
        counts.extend(parts.iter_mut().map(|part| {
            let PartialFacet { values, bounds, .. } = &mut part.facets[number];
            ValueCounts::Listed(std::mem::take(values), *bounds)
        }));
        let index = members[0].matches.queries[0].index;
        let select_values = |count_overlap: &dyn Fn([ColumnValue; 2]) -> u64| {
            Facet::select_values(&counts, (facet, index), count_overlap, work)
        };
        // Only a shard can tell how many of its documents have a number and an equal string.
        let (may_overlap, pairs) =
            (parts.iter().any(|it| it.facets[number].may_overlap), RefCell::new(Vec::new()));
        let mut merged = select_values(&|values| {
            if !parts.is_empty() && (may_overlap || values[0] == values[1]) {
                pairs.borrow_mut().push(values.map(OwnedValue::new));
            }
            0
        })?;
        let pairs = pairs.into_inner();
        if !pairs.is_empty() {
            let values = Vec::from_iter(
                pairs.iter().map(|it| it.each_ref().map(OwnedValue::get_value)).unique(),
            );
            let overlaps = count_overlaps(inquiry, &parts, facet, values)?;
            merged = select_values(&|values| {
                overlaps.get(&values.map(ColumnValue::get_identity)).copied().unwrap_or(0)
            })?;
        }
        result.0.insert(facet.path, merged);
    }
    Ok(result)
}

/// The identity of a value, without a reference to its text.
enum OwnedValue {
    Number(Number),
    Text(String),
}

impl OwnedValue {
    fn new(value: ColumnValue<'_>) -> Self {
        match value.key {
            ValueKey::Number(number) if value.normalized.is_empty() => Self::Number(number),
            _ => Self::Text(value.normalized.to_owned()),
        }
    }

    fn get_value(&self) -> ColumnValue<'_> {
        match self {
            Self::Number(number) => ColumnValue::from_number(*number),
            Self::Text(text) => ColumnValue::from_text(text, text).get_identity(),
        }
    }
}

fn count_overlaps<'v>(
    inquiry: &mut Inquiry<'_>,
    parts: &[CountedPart<'v>],
    facet: FacetRequest<'v>,
    values: Vec<[ColumnValue<'v>; 2]>,
) -> Result<HashMap<[ColumnValue<'v>; 2], u64>, ApiError> {
    let mut sums = vec![0; values.len()];
    for CountedPart { shard, question, .. } in parts {
        let facets = FacetsQuestion { facets: vec![facet], ..question.clone() };
        let overlaps = Question::Overlaps { facets, values: values.clone() };
        let answers =
            inquiry.ask_for_items::<u64>(&[*shard], &question.matches.positions, &overlaps)?;
        sums.iter_mut().zip(answers.iter().flatten()).for_each(|(sum, count)| *sum += count);
    }
    Ok(values.into_iter().zip(sums).collect())
}

//! `hitsPerGroup`: the matches that share a hit's value of the distinct attribute.

use croaring::Bitmap;
use foldhash::HashMap;
use lockstep_index::columns::{ColumnValue, FieldView};
use lockstep_index::filter::WorkScale;
use lockstep_types::ApiError;

use crate::executor::{Executor, HitGroup, PageHit, QueryHits};
use crate::json::{RenderedItems, write_key, write_member, write_separator};
use crate::plan::QueryPlan;
use crate::query_set::BoundQuery;
use crate::ranking::RankedHit;
use crate::response_size::check_response_size;

/// If the groups have at most this many documents, testing them is cheaper than finding all matches.
const MAX_TESTED_COUNT: u64 = 2048;
/// The matches of all groups with at most this many are ranked together, and a larger group alone.
const MAX_SMALL_GROUP_LENGTH: u64 = 128;
/// The work of finding the documents of one value.
const VALUE_UNITS: u64 = 500;

/// The documents of a group in each segment.
type GroupDocuments = Vec<Bitmap>;

fn count_documents(documents: &GroupDocuments) -> u64 {
    documents.iter().map(Bitmap::cardinality).sum()
}

/// Returns for each of `groups` the first `count` matches that have one of its values at `path`.
pub(crate) fn rank_groups<'a>(
    plan: &QueryPlan<'a, '_>,
    (path, groups): (&str, &[Vec<ColumnValue<'_>>]),
    count: usize,
) -> Result<Vec<HitGroup<'a>>, ApiError> {
    let (segments, scale) = (plan.index.segments(), WorkScale::new(plan.index));
    let value_count: usize = groups.iter().map(Vec::len).sum();
    plan.work.charge_units(scale.get_distinct_units() + value_count as u64 * VALUE_UNITS)?;
    let fields = Vec::from_iter(segments.iter().map(|segment| FieldView::new(segment, path)));
    let find_documents = |values: &[ColumnValue<'_>], universes: &[&Bitmap]| -> GroupDocuments {
        let documents = fields.iter().zip(universes);
        documents.map(|(field, universe)| field.find_documents(values, universe)).collect()
    };

    // The groups of `small` are ranked together. They may have documents that are no matches.
    let (live, mut tested_count) = (Vec::from_iter(segments.iter().map(|it| it.live())), 0);
    let tested =
        groups.iter().map(|values| find_documents(values, &live)).take_while(|documents| {
            tested_count += count_documents(documents);
            tested_count <= MAX_TESTED_COUNT
        });
    let mut small = Vec::from_iter(tested.enumerate());
    let mut results = vec![HitGroup::default(); groups.len()];
    if small.len() < groups.len() {
        let matches = plan.rank_documents(0..0, true)?.matches;
        let matches = Vec::from_iter(matches.iter().map(|it| it.get_documents()));
        for (number, values) in groups.iter().enumerate().skip(small.len()) {
            let documents = find_documents(values, &matches);
            let total_hits = count_documents(&documents);
            if total_hits <= MAX_SMALL_GROUP_LENGTH {
                small.push((number, documents));
                continue;
            }
            plan.work.charge_units(scale.get_ranking_units(count) + total_hits)?;
            let hits = plan.rank_among(&documents, count)?.hits;
            results[number] = HitGroup { total_hits: total_hits as usize, hits };
        }
    }

    let unite_segment =
        |segment: usize| Bitmap::fast_or(&Vec::from_iter(small.iter().map(|it| &it.1[segment])));
    let candidates = plan.apply_filter((0..segments.len()).map(unite_segment).collect());
    let candidate_count = count_documents(&candidates) as usize;
    plan.work.charge_units(scale.get_ranking_units(candidate_count))?;
    let ranked = plan.rank_among(&candidates, candidate_count)?.hits;
    let ranks: HashMap<_, _> =
        ranked.iter().enumerate().map(|(rank, hit)| ((hit.segment, hit.ordinal), rank)).collect();
    for (number, documents) in small {
        let addresses = (documents.iter().enumerate())
            .flat_map(|(segment, it)| it.iter().map(move |ordinal| (segment, ordinal)));
        let mut members = Vec::from_iter(addresses.filter_map(|it| ranks.get(&it).copied()));
        members.sort_unstable();
        let hits = members.iter().take(count).map(|&rank| ranked[rank].clone()).collect();
        results[number] = HitGroup { total_hits: members.len(), hits };
    }
    // A canceled filter has given a wrong result.
    plan.work.check_cancellation()?;
    Ok(results)
}

/// Appends the hits of `result` to an array, each with the first `count` matches of its group.
pub(crate) fn write_grouped_hits<'a>(
    executor: &mut impl Executor<'a>,
    (query, result): (BoundQuery<'a>, &QueryHits<'a>),
    (path, count): (&'a str, usize),
    output: &mut Vec<u8>,
) -> Result<(), ApiError> {
    if result.hits.is_empty() {
        return Ok(());
    }
    let values = Vec::from_iter(result.hits.iter().map(|it| executor.list_values(query, path, it)));
    let mut groups = executor.rank_groups(query, (path, &values), count)?;
    let mut page = Vec::new();
    for (hit, group) in result.hits.iter().zip(&mut groups) {
        // A hit without a value is its own group. One with several values can follow other matches
        // that have one of them.
        if group.hits.iter().all(|other| other.sequence != hit.sequence) {
            group.hits.truncate(count.saturating_sub(1));
            group.hits.extend((count > 0).then(|| hit.clone()));
            group.total_hits = group.total_hits.max(1);
        }
        let others = group.hits.iter().filter(|other| other.sequence != hit.sequence);
        page.extend([hit].into_iter().chain(others).map(|hit| PageHit { query, result, hit }));
    }
    let mut rendered = RenderedItems::new(page.len());
    executor.write_hits(&page, |_, json| rendered.ends.push(json.len()), &mut rendered.json)?;

    let mut items = rendered.iterate_items();
    // A placeholder has no items.
    let mut take_item = || items.next().map_or(&b"{}"[..], |json| json);
    for (RankedHit { sequence, .. }, group) in result.hits.iter().zip(&groups) {
        let json = take_item();
        write_separator(output);
        // The object stays open.
        output.extend_from_slice(&json[..json.len() - 1]);
        write_key(output, "_group");
        output.push(b'{');
        write_member(output, "totalHits", &group.total_hits);
        write_key(output, "hits");
        output.push(b'[');
        for member in &group.hits {
            write_separator(output);
            output.extend_from_slice(if member.sequence == *sequence { json } else { take_item() });
        }
        output.extend_from_slice(b"]}}");
        check_response_size(output)?;
    }
    Ok(())
}

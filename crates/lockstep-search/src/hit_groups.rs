//! `hitsPerGroup`: the matches that share a hit's value of the distinct attribute.

use croaring::Bitmap;
use itertools::Itertools;
use lockstep_index::columns::{ColumnValue, FieldView};
use lockstep_index::filter::WorkScale;
use lockstep_types::ApiError;

use crate::executor::{Executor, HitGroup, PageHit, QueryHits};
use crate::json::{RenderedItems, write_key, write_member, write_separator};
use crate::plan::QueryPlan;
use crate::query_set::BoundQuery;
use crate::ranking::RankedHit;
use crate::response_size::check_response_size;

/// Up to this many documents of the groups are tested, instead of finding all matches.
const MAX_TESTED_COUNT: usize = 8192;
/// The matches of all groups with at most this many are ranked together, and a larger group alone.
const MAX_SMALL_GROUP_LENGTH: usize = 128;
/// The work of finding the documents of one value.
const VALUE_UNITS: u64 = 500;

/// The segment and the ordinal of a document, and the index of one of its groups.
type Membership = (usize, u32, usize);

/// Returns `false` and appends nothing if `output` could exceed [`MAX_TESTED_COUNT`].
fn append_group(
    fields: &[FieldView<'_>],
    (group, values): (usize, &[ColumnValue<'_>]),
    output: &mut Vec<Membership>,
) -> bool {
    let (start, mut ordinals) = (output.len(), Vec::new());
    for ((segment, field), &value) in fields.iter().enumerate().cartesian_product(values) {
        if !field.append_documents(
            value,
            MAX_TESTED_COUNT.saturating_sub(output.len()),
            &mut ordinals,
        ) {
            output.truncate(start);
            return false;
        }
        output.extend(ordinals.drain(..).map(|ordinal| (segment, ordinal, group)));
    }
    true
}

/// Returns for each of `groups` the first `count` matches that have one of its values at `path`.
pub(crate) fn rank_groups<'a>(
    plan: &QueryPlan<'a, '_>,
    (path, groups): (&str, &[Vec<ColumnValue<'_>>]),
    count: usize,
) -> Result<Vec<HitGroup<'a>>, ApiError> {
    let (segments, scale) = (plan.index.segments(), WorkScale::new(plan.index));
    let value_count: usize = groups.iter().map(Vec::len).sum();
    let ranking_units = scale.get_ranking_units(groups.len() * count);
    plan.work.charge_units(
        scale.get_distinct_units() + ranking_units + value_count as u64 * VALUE_UNITS,
    )?;
    let fields = Vec::from_iter(segments.iter().map(|segment| FieldView::new(segment, path)));
    let (mut results, mut members, mut matches) =
        (vec![HitGroup::default(); groups.len()], Vec::new(), None);
    for (group, values) in groups.iter().enumerate() {
        // Under a threshold, finding all matches is charged, so the segments must not decide it.
        if matches.is_none()
            && !plan.has_threshold()
            && append_group(&fields, (group, values), &mut members)
        {
            continue;
        }
        plan.work.check_cancellation()?;
        let matches = match &matches {
            Some(matches) => matches,
            None => matches.insert(plan.rank_documents(0..0, true)?.matches),
        };
        let documents = fields.iter().zip(matches);
        let documents = Vec::from_iter(
            documents.map(|(field, it)| field.find_documents(values, it.get_documents())),
        );
        let total_hits = documents.iter().map(|it| it.cardinality() as usize).sum();
        if total_hits > MAX_SMALL_GROUP_LENGTH {
            plan.work.charge_units(total_hits as u64)?;
            results[group] =
                HitGroup { total_hits, hits: plan.rank_candidates(&documents, count)?.hits };
            continue;
        }
        for (segment, documents) in documents.iter().enumerate() {
            members.extend(documents.iter().map(|ordinal| (segment, ordinal, group)));
        }
    }
    let ranked_units: usize = results.iter().map(|group| group.total_hits).sum();

    members.sort_unstable();
    members.dedup();
    let mut candidates = vec![Bitmap::new(); segments.len()];
    for members in members.chunk_by(|left, right| left.0 == right.0) {
        let (segment, ordinals) = (members[0].0, Vec::from_iter(members.iter().map(|it| it.1)));
        candidates[segment] = plan.select_documents(&segments[segment], ordinals);
    }
    let candidate_count = candidates.iter().map(|it| it.cardinality() as usize).sum();
    for hit in plan.rank_candidates(&candidates, candidate_count)?.hits {
        let address = (hit.segment, hit.ordinal);
        let own = &members[members.partition_point(|it| (it.0, it.1) < address)..];
        for &(.., group) in own.iter().take_while(|it| (it.0, it.1) == address) {
            let HitGroup { total_hits, hits } = &mut results[group];
            hits.extend((*total_hits < count).then(|| hit.clone()));
            *total_hits += 1;
        }
    }
    // The sum of all charges must not depend on the segments, which decide how a group is ranked.
    let total_units: usize = results.iter().map(|group| group.total_hits).sum();
    plan.work.charge_units((total_units - ranked_units) as u64)?;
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
    for pin in &result.unmatched_pins {
        let pin_values = executor.list_values(query, path, pin);
        let is_shared = |value: &ColumnValue<'_>| {
            pin_values.iter().any(|it| it.get_identity() == value.get_identity())
        };
        for (_, group) in values.iter().zip(&mut groups).filter(|it| it.0.iter().any(is_shared)) {
            group.hits.extend((group.hits.len() < count).then(|| pin.clone()));
            group.total_hits += 1;
        }
    }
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

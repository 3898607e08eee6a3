//! Corrects the selection of a versioned filter for the documents that changed after its version,
//! and for those that a newer filter has deleted.

use std::io;

use croaring::Bitmap;
use lockstep_types::TimestampMicros;

use super::change::DocumentChange;
use super::resolve::Resolver;
use super::scan::map_chunks;
use super::summary::ChangeSummary;
use crate::detached_filter::build_state_segment;
use crate::filter::Filter;
use crate::parallel::map_in_parallel;
use crate::segment::ReadBuffers;
use crate::storage::FileStore;
use crate::task_error::{FailureStep, SelectionCounts, TaskError};
use crate::versioning::{Decision, TaskTime, WriteResult, list_filter_paths};
use crate::{DocumentAddress, IndexView};

/// Floors that one thread resolves at a time.
const FLOOR_CHUNK_LENGTH: usize = 2048;

/// `selection` has the documents among `ordinals` whose current values match `filter`. Afterward it
/// has those that matched at the version of the task, and those that may have.
pub(super) fn correct_selection(
    resolver: Resolver,
    filter: &Filter,
    ordinals: &[Bitmap],
    selection: &mut [Bitmap],
) -> io::Result<()> {
    let Resolver { files, index, change, .. } = resolver;
    if !index.metadata.versions.keeps_history() || change.versions.get_fixed_version().is_none() {
        return Ok(());
    }
    let paths = list_filter_paths(filter);
    let chunks = map_chunks(ordinals, |segment_index, ordinals| {
        let (mut changed, mut selected) = (Bitmap::new(), Bitmap::new());
        let (mut states, mut state_ordinals, json) = (Vec::new(), Vec::new(), &mut String::new());
        for &ordinal in ordinals {
            let Some(state) = resolver.find_past_state(segment_index, ordinal, json) else {
                continue;
            };
            changed.add(ordinal);
            match state.get_candidates() {
                None => selected.add(ordinal),
                Some(candidates) => {
                    states.extend_from_slice(candidates);
                    state_ordinals.resize(states.len(), ordinal);
                }
            }
        }
        if !states.is_empty() {
            let segment = build_state_segment(files, index, &paths, &states)?;
            let matches = segment.select_documents(filter, change.rules);
            selected.extend(matches.iter().map(|position| state_ordinals[position as usize]));
        }
        selected |= resolver.repeat_until_evaluated(|pending_states| {
            Bitmap::from_iter(ordinals.iter().copied().filter(|&ordinal| {
                let address = DocumentAddress { segment_index, ordinal };
                resolver.may_match_removed_fields(address, pending_states)
            }))
        })?;
        Ok((segment_index, changed, selected))
    })?;
    for (segment_index, changed, selected) in chunks {
        selection[segment_index].andnot_inplace(&changed);
        selection[segment_index].or_inplace(&selected);
    }
    Ok(())
}

/// Applies the selection of `change` to the absent ids that a newer filter has deleted. `index` has
/// the other effects of `change`, which are those of `summary` and `counts`.
pub(super) fn correct_floors(
    (files, index): (&FileStore, &mut IndexView),
    (change, summary): (&DocumentChange, &ChangeSummary),
    counts: SelectionCounts,
    enqueued_at: TimestampMicros,
) -> Result<(), TaskError> {
    let has_effect = change.has_selection() && index.metadata.versions.keeps_history();
    let Some(version) = change.versions.get_fixed_version().filter(|_| has_effect) else {
        return Ok(());
    };
    // Of the selections with a floor's own version, only one without a filter changes it.
    let has_filter = change.versions.parse_filter().is_some();
    let min_floor = if has_filter { version.get_successor() } else { version };
    let table = index.floors.clone();
    let ids = index.metadata.versions.list_conditional_floors(&table, min_floor);
    if ids.is_empty() {
        return Ok(());
    }
    let filters = change.versions.collect_filters(index);
    let resolver = Resolver::new(files, index, (change, &filters), TaskTime::Known(enqueued_at));
    let skips_creation = change.get_upload().is_some_and(|upload| upload.skip_creation);
    let chunks = map_in_parallel(ids.chunks(FLOOR_CHUNK_LENGTH).collect(), |ids| {
        resolver.repeat_until_evaluated(|pending_states| {
            let ReadBuffers { converter, stored, .. } = &mut ReadBuffers::default();
            let (mut floors, result) = (Vec::new(), &mut WriteResult::default());
            for &id in ids {
                if !skips_creation && change.find_row(id, converter).is_some()
                    || summary.floors.binary_search_by(|it| it.0.as_str().cmp(id)).is_ok()
                    || resolver.index.load_document(id, stored).is_some()
                {
                    continue;
                }
                let decision = resolver.resolve_deletion(id, None, result);
                pending_states.append(&mut result.pending_states);
                let reject = |error| FailureStep::Floor { id: id.to_owned(), counts }.reject(error);
                if let Decision::Tombstone(Some(floor)) = decision.map_err(reject)? {
                    floors.push((id, floor, result.floor_condition.take()));
                }
            }
            Ok::<_, TaskError>(floors)
        })?
    })?;
    let floors = chunks.iter().flatten().map(|(id, floor, it)| (*id, *floor, it.as_ref()));
    let IndexView { metadata, floors: table, .. } = index;
    Ok(metadata.versions.record_floors((files, table), floors, None, enqueued_at)?)
}

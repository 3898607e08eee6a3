//! Corrects the selection of a versioned filter for the documents that changed after its version.

use std::io;

use croaring::Bitmap;

use super::conflicts::map_chunks;
use super::detached_filter::match_states;
use super::filter_floors::list_filter_paths;
use super::resolve::Resolver;
use crate::filter::Filter;

/// `selection` has the documents among `ordinals` whose current values match `filter`. Afterward it
/// has those that matched at the version of the task, and those that may have.
pub(super) fn correct_selection(
    resolver: Resolver,
    filter: &Filter,
    ordinals: &[Bitmap],
    selection: &mut [Bitmap],
) -> io::Result<()> {
    let Resolver { files, index, change, .. } = resolver;
    if !index.metadata.versions.keeps_history() || change.get_fixed_version().is_none() {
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
            let matches =
                match_states(files, index, (std::slice::from_ref(filter), &paths), &states)?;
            selected.extend(matches[0].iter().map(|position| state_ordinals[position as usize]));
        }
        Ok((segment_index, changed, selected))
    })?;
    for (segment_index, changed, selected) in chunks {
        selection[segment_index].andnot_inplace(&changed);
        selection[segment_index].or_inplace(&selected);
    }
    Ok(())
}

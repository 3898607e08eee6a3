//! The filters of the feeds and deletions that are newer than a task, and the document states that
//! match them.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use foldhash::HashMap;
use itertools::Itertools;
use parking_lot::{Mutex, RwLock};

use super::past_state::PastState;
use super::stored::{ArrivalRange, FeedFloor, WriteVersion};
use crate::detached_filter::build_state_segment;
use crate::filter::{Filter, parse_deletion_filter};
use crate::migration::TaskRules;
use crate::storage::FileStore;
use crate::{IndexView, get_top_level_name};

/// A task keeps parsed filters until the paths of their conditions have this many bytes. Only braces,
/// in which each condition repeats their path, can make that more than the text of the filters.
const MAX_PARSED_PATH_BYTES: usize = 16 << 20;

/// The paths of all groups exceed the text of their filters by at most this many bytes. Any further
/// filter counts as reading the whole top-level fields of its paths.
const MAX_GROUP_PATH_BYTES: usize = 8 << 20;

fn parse_floor_filter(floor: &FeedFloor) -> Option<Filter> {
    parse_deletion_filter(&floor.read_filter()?).ok()
}

fn count_path_bytes(filter: &Filter) -> usize {
    let mut byte_count = 0;
    let _ = filter.visit_paths(|path, _| {
        byte_count += path.len();
        Ok(())
    });
    byte_count
}

/// Returns the distinct paths that `filter` reads, ascending.
pub(crate) fn list_filter_paths(filter: &Filter) -> Vec<String> {
    let mut paths = std::collections::BTreeSet::new();
    let _ = filter.visit_paths(|path, _| {
        paths.insert(path.to_owned());
        Ok(())
    });
    // Any member makes an object an element, which satisfies a negative condition.
    paths.extend(filter.list_negative_element_paths().into_iter().map(str::to_owned));
    paths.into_iter().collect()
}

/// The filters that read the same paths.
#[derive(Default)]
pub(super) struct FilterGroup {
    pub paths: Vec<String>,
    pub floors: Vec<FeedFloor>,
    pub newest_version: WriteVersion,
    /// Whether some filters read paths below `paths`, because of `MAX_GROUP_PATH_BYTES`.
    has_nested_paths: bool,
    /// In the order of `floors`. One beyond `MAX_PARSED_PATH_BYTES` is parsed for each evaluation.
    filters: Vec<Option<Filter>>,
    /// The indexes in `floors` whose filters match each evaluated state.
    matches: RwLock<HashMap<String, Arc<[usize]>>>,
}

impl FilterGroup {
    /// Returns the indexes of the floors that may match `new`. It omits those that match `old`: the
    /// document has outlasted their tasks, so these named it. Fails like [`Self::get_matches`].
    pub fn list_new_matches(
        &self,
        old: Option<&PastState>,
        new: &PastState,
    ) -> Result<Vec<usize>, Vec<String>> {
        let mut floor_indexes = match new.get_candidates() {
            Some(states) => self.get_matches(states)?.concat(),
            None => (0..self.floors.len()).collect(),
        };
        let old_states = old.and_then(PastState::get_candidates).unwrap_or_default();
        if !floor_indexes.is_empty() && !old_states.is_empty() {
            let matches = self.get_matches(old_states)?;
            floor_indexes.retain(|index| matches.iter().any(|it| it.binary_search(index).is_err()));
        }
        Ok(floor_indexes)
    }

    /// Returns the indexes of the floors that match each of `states`, or else the states that
    /// [`FilterFloors::evaluate_states`] has yet to receive.
    fn get_matches(&self, states: &[String]) -> Result<Vec<Arc<[usize]>>, Vec<String>> {
        let matches = self.matches.read();
        let get_floors = |state: &String| matches.get(state).cloned().ok_or_else(|| state.clone());
        let (floors, missing): (_, Vec<_>) = states.iter().map(get_floors).partition_result();
        if missing.is_empty() { Ok(floors) } else { Err(missing) }
    }
}

/// The index of a group, and the JSON of the fields of a document that its filters read.
pub(crate) type PendingState = (usize, String);

/// Filters run on segments, so states are evaluated in batches: a resolution lists those that it
/// lacks, and is repeated.
#[derive(Default)]
pub(super) struct FilterFloors {
    pub groups: Vec<FilterGroup>,
    pub newest_version: WriteVersion,
    /// The version of the task, if it is a full feed whose rows have several.
    pub feed_version: Option<WriteVersion>,
    /// The known arrivals of the tasks in `groups`, by version and `feed_hash`.
    arrivals: BTreeMap<(WriteVersion, u64), ArrivalRange>,
    /// The last of `arrivals` at each version.
    last_arrivals: BTreeMap<WriteVersion, u64>,
    /// Held while a thread has a filter that `groups` do not keep.
    parse_lock: Mutex<()>,
}

impl FilterFloors {
    /// Collects the floors of `index` that can affect a task whose oldest write has `version`.
    pub fn new(
        index: &IndexView,
        version: Option<WriteVersion>,
        feed_version: Option<WriteVersion>,
    ) -> Self {
        let (state, mut groups) = (&index.metadata.versions, BTreeMap::<_, FilterGroup>::new());
        let mut available_bytes = MAX_PARSED_PATH_BYTES;
        let mut available_group_bytes = MAX_GROUP_PATH_BYTES;
        let is_read =
            |it: &&FeedFloor| state.keeps_history() && !it.yields_to_feed(it.version, feed_version);
        for floor in state.iterate_feed_floors(version).filter(is_read) {
            let Some(filter) = parse_floor_filter(floor) else { continue };
            let remaining_bytes = available_bytes.checked_sub(count_path_bytes(&filter));
            available_bytes = remaining_bytes.unwrap_or(available_bytes);
            let (mut paths, mut has_nested_paths) = (list_filter_paths(&filter), false);
            if !groups.contains_key(&paths) {
                let byte_count: usize = paths.iter().map(String::len).sum();
                let text_bytes = floor.filter.as_ref().map_or(0, String::len);
                match available_group_bytes.checked_sub(byte_count.saturating_sub(text_bytes)) {
                    Some(remaining_bytes) => available_group_bytes = remaining_bytes,
                    None => {
                        let names = paths.iter().map(|path| get_top_level_name(path));
                        paths = names.sorted_unstable().dedup().map(str::to_owned).collect();
                        has_nested_paths = true;
                    }
                }
            }
            let group = groups.entry(paths).or_default();
            group.has_nested_paths |= has_nested_paths;
            group.newest_version = group.newest_version.max(floor.version);
            group.floors.push(floor.clone());
            group.filters.push(remaining_bytes.map(|_| filter));
        }
        let groups =
            Vec::from_iter(groups.into_iter().map(|(paths, group)| FilterGroup { paths, ..group }));
        let newest_version = groups.iter().map(|group| group.newest_version).max();
        let mut result = Self {
            groups,
            newest_version: newest_version.unwrap_or_default(),
            feed_version,
            ..Self::default()
        };
        let floors = result.groups.iter().flat_map(|group| &group.floors);
        for (task, range) in floors.flat_map(FeedFloor::iterate_arrivals) {
            let Some(range) = range.filter(|_| Some(task.0) > version) else { continue };
            let last_arrival = result.last_arrivals.entry(task.0).or_default();
            *last_arrival = range.last.max(*last_arrival);
            result.arrivals.insert(task, range);
        }
        result
    }

    /// Adds the filter of the task itself as the last group, which is newer than no write.
    pub fn add_own_filter(&mut self, filter: Filter) {
        self.groups.push(FilterGroup {
            paths: list_filter_paths(&filter),
            floors: vec![FeedFloor::default()],
            filters: vec![Some(filter)],
            ..FilterGroup::default()
        });
    }

    /// Whether the filter of [`Self::add_own_filter`] may match `state`. The result is void if this
    /// adds to `pending_states`.
    pub fn may_match_own_filter(
        &self,
        state: &PastState,
        pending_states: &mut Vec<PendingState>,
    ) -> bool {
        !self.list_new_matches(self.groups.len() - 1, (None, state), pending_states).is_empty()
    }

    /// Like [`FilterGroup::list_new_matches`], but adds the states that it lacks to `pending_states`.
    pub fn list_new_matches(
        &self,
        group_index: usize,
        (old, new): (Option<&PastState>, &PastState),
        pending_states: &mut Vec<PendingState>,
    ) -> Vec<usize> {
        self.groups[group_index].list_new_matches(old, new).unwrap_or_else(|states| {
            pending_states.extend(states.into_iter().map(|state| (group_index, state)));
            Vec::new()
        })
    }

    /// Returns the arrival number of the last task with a filter and `version`.
    pub fn get_last_arrival(&self, version: WriteVersion) -> Option<u64> {
        self.last_arrivals.get(&version).copied()
    }

    pub fn get_feed_arrivals(&self, feed: (WriteVersion, u64)) -> Option<ArrivalRange> {
        self.arrivals.get(&feed).copied()
    }

    pub fn evaluate_states(
        &self,
        files: &FileStore,
        (index, rules): (&IndexView, TaskRules),
        states: Vec<PendingState>,
    ) -> io::Result<()> {
        for (group_index, states) in states.into_iter().unique().into_group_map() {
            let group = &self.groups[group_index];
            let mut matches = vec![Vec::new(); states.len()];
            let parents = group.paths.iter().filter(|_| group.has_nested_paths);
            let patterns =
                Vec::from_iter(parents.map(|it| format!("{it}.*")).chain(group.paths.clone()));
            let segment = build_state_segment(files, index, &patterns, &states)?;
            let evaluate_filter = |filter: &Filter| segment.select_documents(filter, rules);
            for (floor_index, filter) in group.filters.iter().enumerate() {
                let positions = filter.as_ref().map(evaluate_filter).unwrap_or_else(|| {
                    let _guard = self.parse_lock.lock();
                    let filter = parse_floor_filter(&group.floors[floor_index]);
                    evaluate_filter(&filter.expect("`new` has parsed the filter"))
                });
                positions.iter().for_each(|position| matches[position as usize].push(floor_index));
            }
            group
                .matches
                .write()
                .extend(states.into_iter().zip(matches.into_iter().map(Arc::from)));
        }
        Ok(())
    }
}

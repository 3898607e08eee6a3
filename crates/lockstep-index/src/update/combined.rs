//! Applies many small uploads to one index together, if they only patch stored documents.
//!
//! Such a task changes no document's address, so two of them depend on each other only through a
//! common id. A row's *round* is the number of earlier tasks that name its id. The rows of one round
//! are resolved in parallel, and their patches share one layer in each segment. The checks and sums of
//! the whole index then run for each task in order. So every outcome is that of the task by itself.

use std::collections::hash_map::Entry;
use std::convert::Infallible;
use std::io;

use lockstep_types::{IndexOperation, TaskInput};

use super::change::DocumentChange;
use super::resolution::Resolution;
use super::resolve::{ResolveError, Resolver};
use super::summary::{ChangeSummary, DocumentCounts, check_field_count};
use super::write::{change_segment, finish_change};
use crate::IndexView;
use crate::changes::ChangedIds;
use crate::migration::TaskRules;
use crate::parallel::map_in_parallel;
use crate::payload::RecordConverter;
use crate::segment::{SegmentBuilder, hash_document_id};
use crate::storage::FileStore;
use crate::task_error::split_error;

/// A task takes microseconds, and each further thread costs a wakeup and then spins.
const TASKS_PER_THREAD: usize = 32;

/// The counts of an applied task, and the ids that it has changed.
pub(super) type TaskEffects = (DocumentCounts, ChangedIds);

struct ParsedTask<'a> {
    input: &'a TaskInput,
    change: DocumentChange,
    /// The representative rows with the hashes of their ids.
    rows: Vec<(u32, u64)>,
    summary: ChangeSummary,
}

/// The indexes of some tasks, ascending, each with some of its rows.
type Round = Vec<(usize, Vec<u32>)>;

fn map_tasks<Item: Sync, Output: Send, Error: Send>(
    items: &[Item],
    map: impl Fn(&Item) -> Result<Output, Error> + Send + Sync,
) -> Result<Vec<Output>, Error> {
    let map_chunk = |chunk: &[Item]| chunk.iter().map(&map).collect::<Result<Vec<_>, _>>();
    let chunks = map_in_parallel(items.chunks(TASKS_PER_THREAD).collect(), map_chunk)?;
    Ok(chunks.into_iter().flatten().collect())
}

fn parse_task<'a>(
    input: &'a TaskInput,
    index: &IndexView,
    rules: TaskRules,
) -> Option<ParsedTask<'a>> {
    let operation = (input.operation.as_ref())
        .filter(|it| matches!(it, IndexOperation::WriteDocuments { full_feed: None, .. }))?;
    let change = DocumentChange::parse(operation, input.payload.as_ref()?, index, rules).ok()?;
    let converter = &mut RecordConverter::default();
    let hash_row = |&row: &u32| (row, hash_document_id(change.read_id(row, converter)));
    let rows = change.list_rows().iter().map(hash_row).collect();
    Some(ParsedTask { input, change, rows, summary: ChangeSummary::default() })
}

/// A collision of hashes only adds a round.
fn plan_rounds(tasks: &[ParsedTask]) -> Vec<Round> {
    let (mut last_rounds, mut rounds) = (foldhash::HashMap::default(), Vec::<Round>::new());
    for (task_index, task) in tasks.iter().enumerate() {
        for &(row, id_hash) in &task.rows {
            let round_index = match last_rounds.entry(id_hash) {
                Entry::Vacant(entry) => *entry.insert(0),
                Entry::Occupied(mut entry) => entry.insert(entry.get() + 1) + 1,
            };
            rounds.resize_with(rounds.len().max(round_index + 1), Round::new);
            match rounds[round_index].last_mut() {
                Some((last_index, rows)) if *last_index == task_index => rows.push(row),
                _ => rounds[round_index].push((task_index, vec![row])),
            }
        }
    }
    rounds
}

/// Returns `None` if the task fails, or does more than patch documents.
fn resolve_patches(
    (files, index): (&FileStore, &IndexView),
    task: &ParsedTask,
    rows: &[u32],
) -> io::Result<Option<Resolution>> {
    let versions = &task.change.versions;
    let task_time = versions.select_task_time(index, Some(task.input.enqueued_at));
    let (task_time, filters) =
        (task_time.expect("the time is known"), versions.collect_filters(index));
    let resolver = Resolver::new(files, index, (&task.change, &filters), task_time);
    match resolver.resolve_documents(rows, &[]) {
        Ok(resolution) => Ok(Some(resolution).filter(Resolution::has_only_patches)),
        Err(ResolveError::Rejected(..)) => Ok(None),
        Err(ResolveError::Local(error)) => Err(error),
    }
}

/// Applies a prefix of the small tasks `inputs` to `index`, and returns the effects of each. After
/// `None`, the caller discards `index`.
pub(super) fn apply_combined_tasks(
    files: &FileStore,
    index: &mut IndexView,
    inputs: &[&TaskInput],
    rules: TaskRules,
) -> io::Result<Option<Vec<TaskEffects>>> {
    // With versions, each task changes the rules for the next.
    if index.primary_key().is_none() || index.settings().version_attribute.is_some() {
        return Ok(None);
    }
    let Ok(tasks) =
        map_tasks(inputs, |&input| Ok::<_, Infallible>(parse_task(input, index, rules)));
    let tasks = tasks.into_iter().map_while(|task| task);
    let mut tasks =
        Vec::from_iter(tasks.take_while(|task| task.change.begin_change(index).is_ok()));
    for (round_index, mut round) in plan_rounds(&tasks).into_iter().enumerate() {
        round.retain(|(task_index, _)| *task_index < tasks.len());
        let resolutions = map_tasks(&round, |(task_index, rows)| {
            resolve_patches((files, index), &tasks[*task_index], rows)
        })?;
        let mut patches = Resolution::new(index);
        for ((task_index, _), resolution) in round.into_iter().zip(resolutions) {
            let Some(mut resolution) = resolution else {
                // The first round has written nothing yet, so the earlier tasks can continue.
                tasks.truncate(if round_index == 0 { task_index } else { 0 });
                break;
            };
            tasks[task_index].summary.add_summary(std::mem::take(&mut resolution.summary));
            patches.append(resolution);
        }
        if tasks.is_empty() {
            return Ok(None);
        }
        // The first round has most rows, and extends the overlays beside its patches.
        if round_index == 1 {
            index.segments.iter_mut().for_each(|segment| segment.defer_overlay());
        }
        let builder = SegmentBuilder::new(files, index);
        let changes = index.segments.iter().cloned().zip(patches.segments).collect();
        index.segments = map_in_parallel(changes, |(segment, changes)| {
            change_segment(builder, segment, changes)
        })?;
    }
    let Ok(_) = map_in_parallel(index.segments.iter_mut().collect(), |segment| {
        segment.update_overlay(files, &index.schema);
        Ok::<_, Infallible>(())
    });
    finish_tasks((files, index), tasks)
}

fn finish_tasks(
    (files, index): (&FileStore, &mut IndexView),
    tasks: Vec<ParsedTask>,
) -> io::Result<Option<Vec<TaskEffects>>> {
    let field_names = Vec::from_iter(index.metadata.totals.field_counts.keys().cloned());
    let mut effects = Vec::with_capacity(tasks.len());
    for ParsedTask { input, change, summary, .. } in tasks {
        let result = finish_change((files, index), (&change, &summary), &[], input.enqueued_at);
        // The rows were resolved, and `begin_change` has run, under the earlier names.
        let is_valid = check_field_count(summary.totals.count_changed_fields(1)).is_ok()
            && index.metadata.totals.field_counts.keys().eq(&field_names);
        let Some(counts) = split_error(result)?.ok().filter(|_| is_valid) else { return Ok(None) };
        index.metadata.updated_at = input.enqueued_at;
        effects.push((counts, *index.changed_ids.take().unwrap_or_default()));
    }
    Ok(Some(effects).filter(|effects| !effects.is_empty()))
}

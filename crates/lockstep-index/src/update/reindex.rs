//! Settings changes. Reindexing rebuilds only the text or column sections that a change affects,
//! and keeps document sections and ordinals.

use std::collections::HashSet;
use std::io;
use std::sync::Arc;

use croaring::Bitmap;
use lockstep_types::ApiError;

use super::price_rows::check_stored_rows;
use crate::merge::pin_merge_inputs;
use crate::migration::TaskRules;
use crate::parallel::map_in_parallel;
use crate::schema::Schema;
use crate::segment::{DerivedSections, LiveSet, MergeSource, SegmentBuilder};
use crate::storage::FileStore;
use crate::task_error::{TaskError, split_error};
use crate::versioning::change_version_settings;
use crate::{IndexView, SegmentView, Settings, SettingsPatch, get_top_level_name, iterate_fields};

/// A new segment counts as one changed document for this many of its bytes.
const SEGMENT_BYTES_PER_CHANGE: u64 = 256;

/// The result of a settings change on an earlier version of its index.
#[derive(Clone)]
pub(crate) struct PreparedSettings {
    patch: Arc<SettingsPatch>,
    rules: TaskRules,
    /// The hash of the schema that `patch` was applied to.
    base_hash: blake3::Hash,
    result: IndexView,
}

impl PreparedSettings {
    /// Returns `None` if the task fails.
    pub(super) fn new(
        files: &FileStore,
        index: &IndexView,
        (patch, rules): (Arc<SettingsPatch>, TaskRules),
    ) -> io::Result<Option<Self>> {
        let (mut result, base_hash) = (index.clone(), index.schema.hash);
        result.pending_merges.clear();
        let outcome = split_error(update_settings(files, &mut result, (&patch, rules), None))?;
        Ok(outcome.ok().map(|_| Self { patch, rules, base_hash, result }))
    }

    /// Whether the patch has the same meaning under `rules`.
    pub(super) fn has_rules(&self, rules: TaskRules) -> bool {
        self.rules == rules || !self.patch.sets_price_list_format()
    }

    pub(super) fn get_patch(&self) -> Arc<SettingsPatch> {
        self.patch.clone()
    }

    /// Whether `update_settings` can use this preparation for `index`.
    pub(super) fn is_valid_for(&self, index: &IndexView) -> bool {
        let schema = derive_schema(index, &self.patch, Some(self));
        schema.is_ok_and(|schema| has_sections_for(&self.result, index, &schema))
    }

    /// Lists the segments of `index` that the task must reindex, and that are not prepared.
    fn list_new_segments<'a>(&self, index: &'a IndexView) -> Vec<&'a SegmentView> {
        let Self { result, base_hash, .. } = self;
        let reindexes = *base_hash == index.schema.hash
            && result.metadata.epoch == index.metadata.epoch
            && !(result.schema.has_same_text(&index.schema)
                && result.schema.has_same_columns(&index.schema));
        index.segments.iter().filter(|it| reindexes && result.find_segment(it).is_none()).collect()
    }

    pub(super) fn estimate_changes(&self, index: &IndexView) -> usize {
        let sizes = self.list_new_segments(index).into_iter().map(SegmentView::get_size_bytes);
        sizes.sum::<u64>().div_ceil(SEGMENT_BYTES_PER_CHANGE) as usize
    }

    /// Also prepares the segments that `index` has received since.
    pub(super) fn refresh(&self, files: &FileStore, index: &IndexView) -> io::Result<Option<Self>> {
        let segments = Vec::from_iter(self.list_new_segments(index).into_iter().cloned());
        if segments.is_empty() {
            return Ok(None);
        }
        let new = Self::new(
            files,
            &IndexView { segments, ..index.clone() },
            (self.get_patch(), self.rules),
        )?;
        Ok(new.map(|mut new| {
            let kept = self.result.segments.iter().filter(|it| index.find_segment(it).is_some());
            new.result.segments.extend(kept.cloned());
            new
        }))
    }
}

/// Large synonym tables take long to analyze, so the schema of `prepared` is used if it is the same.
fn derive_schema(
    index: &IndexView,
    patch: &SettingsPatch,
    prepared: Option<&PreparedSettings>,
) -> Result<Arc<Schema>, ApiError> {
    Ok(match prepared.filter(|prepared| prepared.base_hash == index.schema.hash) {
        Some(prepared) => prepared.result.schema.clone(),
        None => index.schema.with_settings(patch.apply_to(index.settings())?),
    })
}

fn has_sections_for(prepared: &IndexView, index: &IndexView, schema: &Schema) -> bool {
    prepared.metadata.epoch == index.metadata.epoch
        && prepared.schema.has_same_text(schema)
        && prepared.schema.has_same_columns(schema)
}

/// Whether the columns of `schema` differ from those of `index` only by added attributes that no live
/// document has. A rebuild would give those no values, and later writes follow `schema`.
fn adds_only_absent_columns(index: &IndexView, schema: &Schema) -> bool {
    let names = index.metadata.totals.field_counts.keys().map(|name| get_top_level_name(name));
    let names = HashSet::<_>::from_iter(names);
    let may_be_present =
        |pattern: &String| pattern.contains('*') || names.contains(get_top_level_name(pattern));
    let old = index.settings();
    let old_patterns = HashSet::<_>::from_iter(old.iterate_column_patterns());
    let is_kept = |pattern: &String| may_be_present(pattern) || old_patterns.contains(&**pattern);
    let mut reduced = Settings { synonyms: Default::default(), ..schema.settings.clone() };
    reduced.filterable_attributes.retain(|rule| rule.patterns().iter().any(is_kept));
    reduced.sortable_attributes.retain(is_kept);
    schema.with_settings(reduced).has_same_columns(&index.schema)
}

/// Applies `patch` and returns whether it reindexed.
pub(super) fn update_settings(
    files: &FileStore,
    index: &mut IndexView,
    (patch, rules): (&SettingsPatch, TaskRules),
    prepared: Option<&PreparedSettings>,
) -> Result<bool, TaskError> {
    let schema = derive_schema(index, patch, prepared)?;
    if let Some(format) = &schema.settings.price_list_format
        && index.settings().price_list_format.as_ref() != Some(format)
    {
        check_stored_rows(index, format, rules)?;
    }
    let rebuilds_text = !schema.has_same_text(&index.schema);
    let rebuilds_columns = !schema.has_same_columns(&index.schema);
    let keeps_columns = !rebuilds_columns || adds_only_absent_columns(index, &schema);
    let prepared = prepared.map(|it| &it.result).filter(|it| has_sections_for(it, index, &schema));
    change_version_settings(index, &schema.settings, rebuilds_columns);
    index.schema = schema;
    if !rebuilds_text && !rebuilds_columns {
        return Ok(false);
    }

    let builder = SegmentBuilder::new(files, index);
    let sections = DerivedSections { text: rebuilds_text, columns: !keeps_columns };
    let find_prepared = |segment: &SegmentView| prepared?.find_segment(segment);
    let mut segments = map_in_parallel(index.segments.clone(), |mut segment| {
        if !rebuilds_text && find_prepared(&segment).is_none() {
            builder.rebuild_sections(&mut segment, sections)?;
        }
        io::Result::Ok(segment)
    })?;
    let mut rewritten_segments = Vec::new();
    // One text build uses every thread and much memory, so they run one after the other.
    for segment in &mut segments {
        if let Some(prepared) = find_prepared(segment) {
            rewritten_segments.extend(adopt_prepared_segment(builder, segment, prepared)?);
        } else if rebuilds_text {
            builder.rebuild_sections(segment, sections)?;
        }
    }
    segments.extend(rewritten_segments);
    index.segments = segments;
    for group in index.pending_merges.clone().into_keys() {
        pin_merge_inputs(index, group);
    }
    Ok(true)
}

/// Replaces `segment` by `prepared` plus the changes since the preparation. Returns a new segment
/// for the documents whose patches since then are searchable under the new settings.
fn adopt_prepared_segment(
    builder: SegmentBuilder,
    segment: &mut SegmentView,
    prepared: &SegmentView,
) -> io::Result<Option<SegmentView>> {
    let current = std::mem::replace(segment, prepared.clone());
    (segment.metadata, segment.live) = (current.metadata, current.live.clone());
    let patches = current.patches.list_patches_since(&prepared.patches);
    segment.advance_patches(current.patches.clone(), builder.files, builder.schema);

    let mut ordinals: Bitmap = patches
        .iter()
        .filter(|patch| {
            iterate_fields(patch.json).any(|field| builder.schema.affects_text(&field.name()))
        })
        .map(|patch| patch.ordinal)
        .collect();
    ordinals.and_inplace(segment.live());
    move_documents(builder, segment, ordinals)
}

/// Moves the live documents at `ordinals` to a new segment of the same group.
pub(super) fn move_documents(
    builder: SegmentBuilder,
    segment: &mut SegmentView,
    ordinals: Bitmap,
) -> io::Result<Option<SegmentView>> {
    if ordinals.is_empty() {
        return Ok(None);
    }
    let mut source = segment.clone();
    segment.delete_documents(&ordinals);
    source.live = LiveSet::new(ordinals);
    let mut moved = builder.build_segment(&MergeSource::new(&[source]))?;
    moved.metadata.group = segment.metadata.group;
    Ok(Some(moved))
}

//! Everything that concerns earlier versions. `rules` has the differences of their tasks, and
//! `deletion` the filters of cluster versions 2 and 3. The other modules serve format version 1.
//!
//! A version 1 checkpoint is rebuilt from its documents and settings, once. Replicas hold different
//! checkpoints, so each then replays the batches that the log marks with engine version 1 under that
//! version's rules. Every document keeps its sequence, and so all replicas reach the same state.

mod csv;
mod deletion;
mod filter;
mod rules;
mod segments;
mod stored;
mod tasks;

use std::io;
use std::sync::Arc;

use indexmap::IndexMap;
use itertools::Itertools;
use lockstep_types::{Checkpoint, Digest};
use serde_json::{Value, json};

pub(crate) use self::rules::{IndexLabel, TaskRules};
use self::segments::{ListedDocuments, add_documents};
use self::stored::StoredIndex;
pub(crate) use self::stored::{decode_checkpoint, needs_migration};
pub(crate) use self::tasks::apply_task;
use crate::merge::plan_merges;
use crate::segment::DocumentSource;
use crate::storage::{FileStore, create_corruption_error};
use crate::{IndexView, MergePolicy, Settings, Version, iterate_fields};

const ENGINE_VERSION: u32 = 1;

/// The settings of version 1, in the order in which its digest covers them.
const SETTING_NAMES: &str = "displayedAttributes searchableAttributes filterableAttributes \
    sortableAttributes rankingRules stopWords nonSeparatorTokens separatorTokens dictionary \
    synonyms distinctAttribute proximityPrecision typoTolerance wordPosition faceting pagination \
    searchCutoffMs facetSearch prefixSearch";

/// Builds the state of a version 1 checkpoint in the current format, and changes none of its files.
pub(crate) fn rebuild_version(
    files: &FileStore,
    policy: &MergePolicy,
    checkpoint: &Checkpoint,
) -> io::Result<Version> {
    let page_error_count = files.page_errors().get_count();
    let stored_files: Vec<_> =
        checkpoint.files.iter().map(|id| files.open_file(*id)).try_collect()?;
    let mut version =
        Version { position: Some(checkpoint.position), page_error_count, ..Version::default() };
    for stored in stored::open_indexes(checkpoint, &stored_files)? {
        tracing::info!(index = stored.uid, "migrating an index from format version 1");
        version.indexes.insert(stored.uid.clone(), Arc::new(rebuild_index(files, policy, stored)?));
    }
    if compute_digest(&version) != checkpoint.position.digest {
        return Err(create_corruption_error("the migrated documents do not match their digest"));
    }
    Ok(version)
}

fn rebuild_index(
    files: &FileStore,
    policy: &MergePolicy,
    stored: StoredIndex,
) -> io::Result<IndexView> {
    let StoredIndex { metadata, settings_json, segments, .. } = stored;
    let mut index = IndexView::create_empty(metadata.epoch, metadata.created_at, ENGINE_VERSION);
    index.schema = index.schema.with_settings(serde_json::from_slice(&settings_json)?);
    index.metadata.primary_key = metadata.primary_key;
    index.metadata.updated_at = metadata.updated_at;
    index.metadata.next_sequence = metadata.next_sequence;

    let documents = segments.iter().map(|segment| {
        segment.live.iter().map(move |ordinal| (segment.get_sequence(ordinal), (segment, ordinal)))
    });
    let entries = Vec::from_iter(documents.kmerge_by(|left, right| left.0 < right.0));
    let source = ListedDocuments {
        entries: &entries,
        read: &|(segment, ordinal), document| segment.load_document(*ordinal, document),
    };
    for entries in
        entries.chunks(source.estimate_document_count(files.limits.max_build_bytes) as usize)
    {
        add_documents(files, &mut index, entries[0].0, &ListedDocuments { entries, ..source })?;
        plan_merges(&mut index, policy, &files.limits);
    }
    Ok(index)
}

/// The state digest of version 1, which covers neither order nor later settings.
pub(crate) fn compute_digest(version: &Version) -> Digest {
    let mut hasher = blake3::Hasher::new();
    for (uid, index) in version.indexes.iter() {
        let documents = (index.document_count(), index.metadata.totals.hash_sum);
        let summary =
            (uid, index.primary_key(), *hash_settings(index.settings()).as_bytes(), documents);
        hasher.update(&postcard::to_stdvec(&summary).expect("the summary has a known length"));
    }
    Digest(hasher.finalize().into())
}

/// Whether `digest` is that of `version`. Until its first batch under later rules, a migrated
/// state has a version 1 digest.
pub(crate) fn has_digest(version: &Version, digest: Digest) -> bool {
    version.compute_digest() == digest || compute_digest(version) == digest
}

fn hash_settings(settings: &Settings) -> blake3::Hash {
    let mut current = json!(settings);
    let mut fields: Value =
        SETTING_NAMES.split(' ').map(|name| (name, current[name].take())).collect();
    if !settings.part_number_attributes.is_empty() {
        fields["partNumberAttributes"] = json!(settings.part_number_attributes);
    }
    blake3::hash(fields.to_string().as_bytes())
}

/// Merges the top-level fields of two canonical objects. A dotted key is an ordinary one.
fn merge_fields(document: &str, update: &str) -> String {
    let fields = iterate_fields(document).chain(iterate_fields(update));
    let mut output = vec![b'{'];
    for field in IndexMap::<_, _>::from_iter(fields.map(|field| (field.key, field))).values() {
        field.append_to(&mut output);
    }
    String::from_utf8(output).expect("the fields are UTF-8") + "}"
}

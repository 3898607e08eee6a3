//! All that a task reads in the whole of a partitioned index before it changes any document.
//!
//! It is observed apart from the application of the task, so that a report does not depend on
//! whether the replica had a preparation.

use std::collections::BTreeSet;

use lockstep_types::{ApiError, IndexOperation, TaskUid, VerifiedPayload, WriteMethod};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use twox_hash::XxHash3_128;

use super::encoding::encode;
use crate::filter::{WorkScale, list_missing_paths, parse_deletion_filter};
use crate::payload::parse_json_payload;
use crate::totals::StoredTotals;
use crate::version::GlobalFacts;
use crate::versioning::{VersionKind, find_oldest_version};
use crate::{IndexView, SettingsPatch};

/// The content of `TaskFacts`.
#[derive(Serialize, Deserialize)]
pub(super) struct Revision {
    pub correction: Correction,
    /// The later tasks that seem to fail on some partitions. Until the next revision, all partitions
    /// assume that they do, so that a batch of failing tasks does not need one round for each.
    pub expected_failures: BTreeSet<TaskUid>,
}

#[derive(Serialize, Deserialize)]
pub(super) enum Correction {
    /// The totals before the task, and its other facts.
    Inputs(Box<StoredTotals>, GlobalFacts),
    /// The task fails, and so changes no document.
    Failure(ApiError),
}

/// The part of the global totals that the result of a task can depend on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
enum TotalsDependency {
    #[default]
    None,
    FieldNames,
    All,
}

/// What a partition finds in its own documents. A task that does not read a part has its default.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Observation {
    /// Equal on all partitions.
    dependency: TotalsDependency,
    missing_paths: BTreeSet<String>,
    has_floors: bool,
    /// The sequence of the oldest document that has a value of a new `versionAttribute`.
    oldest_version: Option<(u64, VersionKind)>,
}

impl Observation {
    pub fn new(
        index: &IndexView,
        operation: &IndexOperation,
        payload: Option<&VerifiedPayload>,
    ) -> Self {
        let bytes = payload.map_or(&[][..], |payload| (*payload.bytes).as_ref());
        let mut observation = Self::default();
        match operation {
            IndexOperation::WriteDocuments { method, format, full_feed, .. } => {
                if *method == WriteMethod::Update || format.is_csv() {
                    observation.dependency = TotalsDependency::FieldNames;
                }
                if let Some(filter) = full_feed.as_ref().and_then(|feed| feed.filter.as_deref()) {
                    observation.observe_filter(index, &filter.into());
                }
            }
            IndexOperation::DeleteDocumentsByFilter { .. } => {
                if let Ok(filter) = parse_json_payload(bytes) {
                    observation.observe_filter(index, &filter);
                }
            }
            IndexOperation::DeleteAllDocuments { .. } => {
                observation.has_floors = index.floors.iterate_entries().next().is_some();
            }
            IndexOperation::UpdateSettings { .. } => {
                let old = index.settings();
                let new = SettingsPatch::parse(bytes).and_then(|patch| patch.apply_to(old));
                observation.oldest_version = (new.ok())
                    .filter(|new| new.version_attribute != old.version_attribute)
                    .and_then(|new| {
                        find_oldest_version(index, &new.version_attribute?, usize::MAX)
                    });
            }
            IndexOperation::DeleteDocumentsById { .. }
            | IndexOperation::RestoreVersions { .. }
            | IndexOperation::CreateIndex { .. }
            | IndexOperation::UpdateIndex { .. }
            | IndexOperation::DeleteIndex { .. }
            | IndexOperation::SwapIndexes { .. } => {}
        }
        observation
    }

    fn observe_filter(&mut self, index: &IndexView, json: &Value) {
        let Ok(filter) = parse_deletion_filter(json) else { return };
        if WorkScale::MAX.check_deletion_work(&filter).is_err() {
            self.dependency = TotalsDependency::All;
        }
        self.missing_paths = list_missing_paths(index, &filter);
    }

    /// The facts that a partition assumes until they are revised. A missing path is a mistake, and
    /// so less likely than a path that only other partitions have.
    pub fn guess_facts(&self) -> GlobalFacts {
        GlobalFacts {
            missing_paths: BTreeSet::new(),
            has_floors: self.has_floors,
            version_kind: self.oldest_version.map(|(_, kind)| kind),
        }
    }

    /// Returns the facts of the whole index, which has `totals`.
    pub fn combine(observations: &[&Self], totals: &StoredTotals) -> GlobalFacts {
        let is_missing = |path: &&String| {
            totals.get_view().document_count > 0
                && observations.iter().all(|it| it.missing_paths.contains(*path))
        };
        let versions = observations.iter().filter_map(|it| it.oldest_version);
        GlobalFacts {
            missing_paths: observations[0]
                .missing_paths
                .iter()
                .filter(is_missing)
                .cloned()
                .collect(),
            has_floors: observations.iter().any(|it| it.has_floors),
            version_kind: versions.min_by_key(|(sequence, _)| *sequence).map(|(_, kind)| kind),
        }
    }

    /// Returns equal hashes only for inputs under which the task has equal results.
    pub fn hash_inputs(&self, totals: &StoredTotals, facts: &GlobalFacts) -> u128 {
        let totals = match self.dependency {
            TotalsDependency::None => Vec::new(),
            TotalsDependency::FieldNames => {
                encode(&Vec::from_iter(totals.get_view().field_counts.keys()))
            }
            TotalsDependency::All => encode(totals),
        };
        XxHash3_128::oneshot(&[totals, encode(facts)].concat())
    }
}

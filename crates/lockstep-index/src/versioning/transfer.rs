//! Carries the versions of an index to a copy of its documents, for `lockstep restore-index`.
//! Without them, a late feed would revert prices and restore deleted parts in that copy.

use std::collections::BTreeMap;

use lockstep_types::{ApiError, ErrorCode};
use serde::{Deserialize, Serialize};

use super::stored::{
    FloorCondition, FloorEntry, History, IndexVersions, Omission, RemovedDocument, Stamp, TaskTime,
    VersionRules, decode_floor, decode_floor_condition, is_token_key,
};
use crate::merge::PATCH_GARBAGE_WEIGHT;
use crate::segment::{Patch, SegmentBuilder, hash_document_id};
use crate::storage::FileStore;
use crate::task_error::TaskError;
use crate::totals::TotalsDelta;
use crate::{IndexView, Normalizer, extract_document_id, iterate_fields};

/// Keeps the applier's time for one payload near that of a small write.
const ENTRIES_PER_PAYLOAD: usize = 4096;

/// The payload of `IndexOperation::RestoreVersions`. Ids are escaped.
#[derive(Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct VersionPayload {
    /// Only in the first payload.
    index: Option<IndexVersions>,
    floors: BTreeMap<String, FloorEntry>,
    stamps: BTreeMap<String, Stamp>,
    /// The conditions of `floors` and the histories of `stamps`, since cluster version 3.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    conditions: BTreeMap<String, FloorCondition>,
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    histories: BTreeMap<String, History>,
}

fn create_rules(index: &IndexView) -> Option<VersionRules<'_>> {
    Some(VersionRules {
        attribute: index.settings().version_attribute.as_deref()?,
        settings: index.settings(),
        state: &index.metadata.versions,
        floors: &index.floors,
        task_time: TaskTime::Known(0),
    })
}

/// Returns the entry's size as JSON.
fn insert_entry<T: Serialize>(entries: &mut BTreeMap<String, T>, id: &str, value: T) -> u64 {
    let size_bytes = serde_json::to_vec(&(id, &value)).expect("the keys are strings").len();
    entries.insert(id.to_owned(), value);
    size_bytes as u64
}

impl IndexView {
    /// Returns the payloads of the `RestoreVersions` tasks that give another index, with the same
    /// documents and `versionAttribute`, the versions of this one.
    /// A payload ends with the entry that reaches `max_payload_bytes`.
    pub fn export_versions(&self, max_payload_bytes: u64) -> impl Iterator<Item = Vec<u8>> {
        let payloads = create_rules(self).into_iter().flat_map(move |rules| {
            let floors = self.floors.iterate_entries().map(|(id, value)| (id, decode_floor(value)));
            // The other entries are the times of tokens, which the exported stamps no longer have.
            let mut floors = floors.filter(|(id, _)| !is_token_key(id));
            let addresses = self.segments.iter().flat_map(|segment| {
                let ordinals = segment.live().iter();
                let stamped = ordinals.filter(|ordinal| !segment.get_versions(*ordinal).is_empty());
                stamped.map(move |ordinal| (segment, ordinal))
            });
            let mut document = String::new();
            let mut stamps = addresses.filter_map(move |(segment, ordinal)| {
                segment.load_document(ordinal, &mut document);
                let id = extract_document_id(&document, self.primary_key()?).ok()?.to_owned();
                Some((id, rules.decode_stamp(&document, segment.get_versions(ordinal))))
            });
            let later_payloads = std::iter::from_fn(move || {
                let (mut payload, mut size_bytes) = (VersionPayload::default(), 0);
                for _ in 0..ENTRIES_PER_PAYLOAD {
                    if size_bytes >= max_payload_bytes.max(1) {
                        break;
                    } else if let Some((id, floor)) = floors.next() {
                        size_bytes += insert_entry(&mut payload.floors, id, floor);
                        let condition = self.floors.get(id).and_then(decode_floor_condition);
                        size_bytes +=
                            condition.map_or(0, |it| insert_entry(&mut payload.conditions, id, it));
                    } else if let Some((id, stamp)) = stamps.next() {
                        let history = rules
                            .state
                            .keeps_history()
                            .then(|| rules.pack_history(&stamp.history).into_owned());
                        size_bytes += insert_entry(&mut payload.stamps, &id, stamp);
                        size_bytes +=
                            history.map_or(0, |it| insert_entry(&mut payload.histories, &id, it));
                    } else {
                        break;
                    }
                }
                (size_bytes > 0).then_some(payload)
            });
            let index = Some(rules.state.export_index_versions());
            std::iter::once(VersionPayload { index, ..Default::default() }).chain(later_payloads)
        });
        payloads.map(|payload| serde_json::to_vec(&payload).expect("the keys are strings"))
    }
}

/// Applies one payload of [`IndexView::export_versions`].
pub(crate) fn restore_versions(
    files: &FileStore,
    index: &mut IndexView,
    payload: &[u8],
) -> Result<(), TaskError> {
    let create_error = |cause: String| {
        ApiError::new(
            ErrorCode::InvalidDocumentVersion,
            format!("Cannot restore versions: {cause}."),
        )
    };
    if !index.is_whole() {
        let message = "Versions cannot be restored into a partitioned index.";
        return Err(ApiError::new(ErrorCode::FeatureNotSupported, message).into());
    }
    let payload: VersionPayload =
        serde_json::from_slice(payload).map_err(|error| create_error(error.to_string()))?;
    if create_rules(index).is_none() {
        return Err(create_error("the index has no `versionAttribute`".into()).into());
    }
    if !index.metadata.versions.keeps_history()
        && payload.conditions.len() + payload.histories.len() > 0
    {
        return Err(create_error("they need cluster version 3".into()).into());
    }
    let is_normalized = |json: &str| {
        Normalizer::default().normalize(json).is_ok_and(|normalized| *normalized == *json)
    };
    let is_canonical = |(key, value): (&str, &str)| {
        let json = format!(r#"{{"{key}":{value}}}"#);
        is_normalized(&json)
            && iterate_fields(&json).map(|field| (field.key, field.value)).eq([(key, value)])
    };
    if !payload.histories.values().flat_map(History::iterate_fields).all(is_canonical) {
        return Err(create_error("a history has a value that is not canonical JSON".into()).into());
    }
    let is_valid = |removed: &RemovedDocument| {
        is_normalized(&removed.json) && removed.stamp.history.iterate_fields().all(is_canonical)
    };
    let conditions = payload.histories.values().filter_map(|history| history.condition.as_ref());
    let conditions = conditions.chain(payload.conditions.values());
    let mut rows = conditions.clone().filter_map(Omission::read_packed).flat_map(|it| it.rows);
    if !rows.all(|row| is_normalized(&row.json)) {
        return Err(create_error("a floor has a row that is not canonical JSON".into()).into());
    }
    let mut removed = conditions.map(RemovedDocument::decode_nested);
    if !removed.all(|documents| documents.is_some_and(|it| it.iter().all(is_valid))) {
        return Err(create_error("a floor has a malformed `removed_document`".into()).into());
    }
    if let Some(versions) = payload.index {
        index.metadata.versions.import_index_versions(versions);
    }
    let floors =
        payload.floors.iter().map(|(id, floor)| (id.as_str(), *floor, payload.conditions.get(id)));
    index.metadata.versions.insert_floors(files, &mut index.floors, floors)?;

    let original = index.clone();
    let rules = create_rules(&original).expect("the attribute is unchanged");
    let (mut document, mut totals) = (String::new(), TotalsDelta::default());
    let mut changes = vec![BTreeMap::new(); index.segments.len()];
    for (id, stamp) in &payload.stamps {
        let address = original.load_document(id, &mut document).filter(|_| stamp.is_well_formed());
        let address = address.ok_or_else(|| {
            create_error(format!("document `{id:.100}` is missing or has an invalid stamp"))
        })?;
        let (segment, mut bytes) = (&original.segments[address.segment_index], Vec::new());
        let stamp = match payload.histories.get(id) {
            Some(history) => stamp.clone().with_history(history.clone()),
            None if rules.state.keeps_history() => {
                rules.add_history_gaps(&document, stamp.clone(), None)
            }
            None => stamp.clone(),
        };
        rules.encode_stamp(&document, &stamp, &mut bytes);
        totals.count_stamp(hash_document_id(id), segment.get_versions(address.ordinal), -1);
        totals.count_stamp(hash_document_id(id), &bytes, 1);
        let json = segment.patches.find_patch(address.ordinal).unwrap_or("{}");
        changes[address.segment_index].insert(address.ordinal, (json, bytes));
    }
    for (segment, changes) in index.segments.iter_mut().zip(&changes) {
        let patches =
            changes.iter().map(|(&ordinal, (json, versions))| Patch { ordinal, json, versions });
        segment.add_patches(SegmentBuilder::new(files, &original), &Vec::from_iter(patches))?;
        segment.metadata.garbage_weight += changes.len() as u64 * PATCH_GARBAGE_WEIGHT;
    }
    index.metadata.totals.apply_delta(&totals, 0);
    Ok(())
}

//! What an id keeps while its floor is that of a full feed that lacked it, so that a later feed can
//! cancel that deletion.

use serde::{Deserialize, Serialize};

use super::history::{FloorCondition, MatchedValue};
use super::value::{WriteVersion, is_default};

/// Most bytes of [`Omission::rows`].
const MAX_ROW_BYTES: usize = 16 << 10;

/// Begins the `path` of the [`MatchedValue`] that stores an [`Omission`]. JSON follows it.
const PATH_PREFIX: &str = "\0omission";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct KeptRow {
    pub version: WriteVersion,
    pub is_update: bool,
    pub json: String,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct Omission {
    /// The floor without the deletions of feeds.
    #[serde(skip_serializing_if = "is_default")]
    pub floor: WriteVersion,
    /// The writes that those deletions have removed or skipped, in the order of their arrival.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub rows: Vec<KeptRow>,
    /// That of the index's versions when `rows` were stored.
    #[serde(skip_serializing_if = "is_default")]
    pub(super) generation: u64,
}

impl Omission {
    pub fn from_floor(floor: WriteVersion) -> Self {
        Self { floor, ..Self::default() }
    }

    pub fn raise_floor(&mut self, version: WriteVersion) {
        if version >= self.floor {
            self.floor = version;
            self.rows.retain(|row| row.version > version);
        }
    }

    /// Beyond `MAX_ROW_BYTES`, the floor replaces the oldest rows, so that no feed reverts them.
    pub fn keep_row(&mut self, row: KeptRow) {
        if row.version >= self.floor {
            self.rows.retain(|other| *other != row);
            self.rows.push(row);
        }
        while self.rows.iter().map(|row| row.json.len()).sum::<usize>() > MAX_ROW_BYTES {
            let oldest = self.rows.iter().map(|row| row.version).min();
            self.raise_floor(oldest.expect("the rows have bytes"));
        }
    }

    /// Stores `self` in `condition`, because the encodings of floors and histories are positional
    /// and have no other optional part. The `hash` is whether there was a condition.
    pub(super) fn pack_into(&self, condition: &mut Option<FloorCondition>, generation: u64) {
        let generation = if self.rows.is_empty() { 0 } else { generation };
        let json = serde_json::to_string(&Self { generation, ..self.clone() });
        let value = MatchedValue {
            path: format!("{PATH_PREFIX}{}", json.expect("the keys are strings")),
            hash: condition.is_some().into(),
            since: WriteVersion::LOWEST,
        };
        condition.get_or_insert_default().values.push(value);
    }

    /// Reverses [`Self::pack_into`]. The rows of another `generation` are dropped.
    pub fn unpack_from(condition: &mut Option<FloorCondition>, generation: u64) -> Option<Self> {
        let mut omission = Self::read_packed(condition.as_ref()?)?;
        if condition.as_mut()?.values.pop()?.hash == 0 {
            *condition = None;
        }
        if std::mem::take(&mut omission.generation) != generation {
            omission.rows.clear();
        }
        Some(omission)
    }

    pub fn read_packed(condition: &FloorCondition) -> Option<Self> {
        serde_json::from_str(condition.values.last()?.path.strip_prefix(PATH_PREFIX)?).ok()
    }
}

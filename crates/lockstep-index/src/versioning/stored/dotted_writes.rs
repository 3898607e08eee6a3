//! The log of the writes to one top-level name, such as `price` and `price.net`, that do not commute.

use serde::{Deserialize, Serialize};

use super::value::WriteVersion;

/// What a key holds, as far as that decides where the dotted keys below it are stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum ValueKind {
    Absent,
    Scalar,
    Array,
    /// Also an absent member of an object, if a dotted key below it would create it.
    Object,
}

/// A dotted key that an array has removed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct RemovedKey<Text> {
    /// The length of the prefix of the array's key that leads to the object which had `key`.
    pub prefix_length: usize,
    pub key: Text,
    pub kind: ValueKind,
}

/// One member of an update.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct KeyWrite<Text> {
    pub version: WriteVersion,
    /// Escaped.
    pub key: Text,
    /// JSON. A stamp has only its kind and an array's paths if a newer write has the same `key`, or
    /// if `key` has no dot.
    pub value: Text,
    /// Whether `key` led into an object.
    pub is_nested: bool,
    pub old_kind: ValueKind,
    pub removed_keys: Vec<RemovedKey<Text>>,
    /// Older writes of `key` between these versions, both inclusive, may be missing from the log.
    pub gap: Option<[WriteVersion; 2]>,
    /// Whether its row has a dotted key below `key`, so that an array removes none.
    pub keeps_dotted_keys: bool,
    /// Whether it was derived from a stored field. It then precedes the other writes of `version`.
    pub is_derived: bool,
}

impl<Text> KeyWrite<Text> {
    pub(super) fn map_text<'a, Output>(
        &'a self,
        map: impl Fn(&'a Text) -> Output,
    ) -> KeyWrite<Output> {
        let KeyWrite { version, is_nested, old_kind, gap, keeps_dotted_keys, is_derived, .. } =
            *self;
        let (key, value) = (map(&self.key), map(&self.value));
        let removed_keys = Vec::from_iter(self.removed_keys.iter().map(|it| RemovedKey {
            prefix_length: it.prefix_length,
            key: map(&it.key),
            kind: it.kind,
        }));
        KeyWrite {
            version,
            key,
            value,
            is_nested,
            old_kind,
            removed_keys,
            gap,
            keeps_dotted_keys,
            is_derived,
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct DottedWrites<Text> {
    /// The last version at which the name was written as a whole object, if that has changed since.
    pub base: Option<WriteVersion>,
    /// Writes up to this version were dropped from `writes`.
    pub dropped: WriteVersion,
    /// Arrays up to this version, which may remove dotted keys, were dropped from `writes`.
    pub dropped_array: WriteVersion,
    /// The writes of one key are ascending, and those of one version are in arrival order.
    #[serde(with = "super::write_table")]
    #[serde(bound(serialize = "Text: AsRef<str> + Serialize"))]
    #[serde(bound(deserialize = "Text: Clone + Deserialize<'de>"))]
    pub writes: Vec<KeyWrite<Text>>,
}

impl<Text> DottedWrites<Text> {
    pub fn map_text<'a, Output>(
        &'a self,
        map: impl Fn(&'a Text) -> Output,
    ) -> DottedWrites<Output> {
        let Self { base, dropped, dropped_array, .. } = *self;
        let writes = self.writes.iter().map(|write| write.map_text(&map)).collect();
        DottedWrites { base, dropped, dropped_array, writes }
    }

    /// Drops what a replacement at `version` makes irrelevant. Returns whether anything remains.
    pub fn truncate_writes(&mut self, version: WriteVersion) -> bool {
        self.writes.retain(|write| write.version > version);
        self.base.take_if(|base| *base <= version);
        self.base.is_some() || !self.writes.is_empty() || self.dropped > version
    }

    pub(super) fn iterate_versions_mut(&mut self) -> impl Iterator<Item = &mut WriteVersion> {
        let writes = self.writes.iter_mut();
        (writes.flat_map(|write| write.gap.iter_mut().flatten().chain([&mut write.version])))
            .chain([&mut self.dropped, &mut self.dropped_array])
            .chain(&mut self.base)
    }
}

//! The versions of one document.

use serde::{Deserialize, Serialize};
use smallvec::{SmallVec, smallvec};

use super::history::History;
use super::value::WriteVersion;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Stamp {
    /// No write below this version applies.
    pub floor: WriteVersion,
    /// The versions of the top-level fields in document order, run-length encoded. The last run
    /// has the length 0 and covers all remaining fields.
    runs: SmallVec<[(WriteVersion, u32); 4]>,
    /// Empty before cluster version 3. It is encoded separately, after the other fields.
    #[serde(skip)]
    pub history: History,
}

impl Stamp {
    /// The stamp after a replacement at `version`.
    pub fn from_replacement(version: WriteVersion) -> Self {
        Self { floor: version, runs: smallvec![(version, 0)], history: History::default() }
    }

    pub fn from_fields(floor: WriteVersion, versions: impl Iterator<Item = WriteVersion>) -> Self {
        let mut runs = SmallVec::<[(WriteVersion, u32); 4]>::new();
        for version in versions {
            match runs.last_mut() {
                Some((last, length)) if *last == version => *length += 1,
                _ => runs.push((version, 1)),
            }
        }
        if let Some((_, length)) = runs.last_mut() {
            *length = 0;
        }
        Self { floor, runs, history: History::default() }
    }

    /// The stamp after a replacement at `version`, which is not below any field. The newer feeds
    /// have still named the document.
    pub fn replace_fields(&self, version: WriteVersion) -> Self {
        let mut stamp = Self::from_replacement(version);
        stamp.history.feeds.extend(self.history.feeds.iter().filter(|(feed, _)| *feed > version));
        stamp
    }

    pub fn with_history(self, mut history: History) -> Self {
        if history.unknown_below <= self.floor {
            history.unknown_below = WriteVersion::LOWEST;
        }
        if history.overwritten_tie < self.floor
            || history.overwritten_tie == self.floor && history.condition.is_none()
        {
            history.overwritten_tie = WriteVersion::LOWEST;
        }
        if self.get_newest_version() == self.floor {
            // A floor with a condition can fall below the writes that have its version.
            let History { condition, mut feeds, mut ties, overwritten_tie, omission, .. } = history;
            feeds.retain(|(version, _)| {
                *version > self.floor || condition.is_some() && *version == self.floor
            });
            ties.retain(|(version, _)| condition.is_some() && *version == self.floor);
            history =
                History { condition, feeds, ties, overwritten_tie, omission, ..History::default() };
        }
        Self { history, ..self }
    }

    /// Iterates over the versions of the fields. The iterator does not end.
    pub fn iterate_versions(&self) -> impl Iterator<Item = WriteVersion> {
        self.runs.iter().flat_map(|&(version, length)| {
            std::iter::repeat_n(version, if length == 0 { usize::MAX } else { length as usize })
        })
    }

    /// Whether [`Self::iterate_versions`] covers any number of fields.
    pub fn is_well_formed(&self) -> bool {
        self.runs.last().is_some_and(|(_, length)| *length == 0)
    }

    pub fn get_newest_version(&self) -> WriteVersion {
        self.runs.iter().map(|run| run.0).fold(self.floor, Ord::max)
    }

    pub(super) fn map_versions(mut self, map: impl Fn(WriteVersion) -> WriteVersion) -> Self {
        self.floor = map(self.floor);
        self.runs.iter_mut().for_each(|run| run.0 = map(run.0));
        let mut history = std::mem::take(&mut self.history);
        history.map_versions(map);
        if self.runs.iter().all(|run| run.0 == self.floor) {
            self = Self::from_replacement(self.floor);
        }
        self.with_history(history)
    }
}

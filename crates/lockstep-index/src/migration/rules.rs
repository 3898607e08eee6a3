//! The rules of each cluster version. Logs and archives replay a task under the rules of its batch,
//! so every change to the result of a task needs a flag here.

use lockstep_types::versions::{ENGINE_VERSION, MIN_CLUSTER_VERSION};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct TaskRules {
    pub engine_version: u32,
}

impl TaskRules {
    /// Returns the likely rules of the task after a batch of `last_version`, if there was one.
    pub fn predict_next(last_version: Option<u32>) -> Self {
        Self { engine_version: last_version.unwrap_or(ENGINE_VERSION).max(MIN_CLUSTER_VERSION) }
    }

    /// The batch has the digest of version 1, and `migration::apply_task` applies its tasks.
    pub fn has_version_1_tasks(self) -> bool {
        self.engine_version == super::ENGINE_VERSION
    }

    /// An update follows `Shadowing::Version2`, and stores a new document as it is.
    pub fn has_version_2_dotted_keys(self) -> bool {
        self.engine_version <= 2
    }

    /// A dotted key below a newer parent of cluster version 2 is stored or skipped by the likelier of
    /// two histories. Later versions fail its task.
    pub fn guesses_version_2_history(self) -> bool {
        self.engine_version <= 3
    }

    /// The keys of an update are compared in case with the attributes of the whole index, and not
    /// only with those of its document.
    pub fn checks_case_in_index(self) -> bool {
        self.engine_version >= 4
    }

    /// A prefix or substring may end before an accent, `"12E3"` equals a number, and the last day of
    /// 9999 has no timestamps.
    pub fn has_version_2_conditions(self) -> bool {
        self.engine_version <= 2
    }

    /// A timestamp literal of the last day of 9999 compares with other strings as it is written, and a
    /// substring may end before an accent in a string that sorts between two timestamps.
    pub fn has_version_3_conditions(self) -> bool {
        self.engine_version <= 3
    }

    /// A condition reads only the smallest of the spellings that a document has for one instant.
    pub fn reads_one_spelling(self, label: IndexLabel) -> bool {
        self.engine_version <= 3 && label == IndexLabel::VERSION_2
    }

    /// An element condition ignores objects without a value that has a column, and mixes dotted keys
    /// with an array beside them.
    pub fn has_inexact_elements(self, label: IndexLabel) -> bool {
        self.engine_version <= 2 && label == IndexLabel::VERSION_2
    }

    /// The rows of a full feed without the `version` parameter take the newest version among them.
    pub fn raises_feed_rows(self) -> bool {
        self.engine_version <= 4
    }

    /// A versioned filter counts each document that it deletes as outdated.
    pub fn counts_deletions_as_outdated(self) -> bool {
        self.engine_version <= 4
    }

    /// A deletion's filter is refused if any `AND` joins conditions on a declared array, and not only
    /// the top-level one.
    pub fn checks_nested_conjunctions(self) -> bool {
        self.engine_version >= 5
    }

    /// In a price index, `price` and `factor` are number columns, a written row must apply as it is
    /// written, and a filtered feed changes no row of another list.
    pub fn checks_price_cells(self) -> bool {
        self.engine_version >= 5
    }

    /// After the batch, a factor row whose group is the JSON number `12.1` also matches `"12.10"`.
    /// Searches follow this, so that the replicas of both releases give the same prices.
    pub fn matches_group_quantities(self) -> bool {
        self.engine_version >= 5
    }

    /// An equality on `list` in a price index compares the written ids.
    pub fn compares_list_ids_exactly(self) -> bool {
        self.engine_version >= 5
    }

    /// A patch of `priceListFormat` keeps the fields that it omits.
    pub fn merges_price_list_format(self) -> bool {
        self.engine_version >= 5
    }

    /// A uid whose index loses `priceListIndex` enters `Version::former_catalog_uids`.
    pub fn records_former_catalogs(self) -> bool {
        self.engine_version >= 5
    }

    /// Returns the label of an index that the task creates.
    pub fn get_index_label(self) -> IndexLabel {
        if self.engine_version <= 2 { IndexLabel::VERSION_2 } else { IndexLabel::LATER }
    }
}

/// Whether cluster version 2 or an earlier one created an index. The state digest covers this
/// number, so it never changes, and every later version gives the same one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
#[serde(transparent)]
pub(crate) struct IndexLabel(pub u32);

impl IndexLabel {
    const VERSION_2: Self = Self(2);
    const LATER: Self = Self(3);
}

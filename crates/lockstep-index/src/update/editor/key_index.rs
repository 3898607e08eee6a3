//! Finds the keys of an object by prefix or in another case, without a scan for each lookup.

use std::collections::{BTreeMap, HashMap};
use std::ops::Bound;

use super::{Field, Fields};

/// Built on demand. It must be reset when an entry leaves its [`Fields`].
#[derive(Default)]
pub(super) struct KeyIndex<'a> {
    indexed_count: usize,
    /// May lack removed keys.
    indexes_by_key: BTreeMap<&'a str, usize>,
    indexes_by_lowercase: HashMap<String, usize, foldhash::fast::RandomState>,
}

impl<'a> KeyIndex<'a> {
    fn add_new_keys(&mut self, fields: &Fields<'a>) {
        for (key, index) in fields[self.indexed_count..].keys().zip(self.indexed_count..) {
            self.indexes_by_key.insert(key, index);
            self.indexes_by_lowercase.entry(key.to_lowercase()).or_insert(index);
        }
        self.indexed_count = fields.len();
    }

    /// Sets `key`, which may have been removed.
    pub fn insert_field(&mut self, fields: &mut Fields<'a>, key: &'a str, field: Field<'a>) {
        let (index, _) = fields.insert_full(key, field);
        if index < self.indexed_count {
            self.indexes_by_key.insert(key, index);
        }
    }

    /// Iterates over the indexes of the keys that begin with `parent` and a dot. Some may be removed.
    pub fn iterate_dotted_keys(
        &mut self,
        fields: &Fields<'a>,
        parent: &str,
    ) -> impl Iterator<Item = usize> {
        self.add_new_keys(fields);
        // `/` follows `.` in ASCII.
        let (start, end) = (format!("{parent}."), format!("{parent}/"));
        let bounds = (Bound::Included(&*start), Bound::Excluded(&*end));
        self.indexes_by_key.range::<str, _>(bounds).map(|(_, index)| *index)
    }

    /// Lists the indexes of the present keys that begin with `parent` and a dot.
    pub fn list_dotted_keys(&mut self, fields: &Fields<'a>, parent: &str) -> Vec<usize> {
        let indexes = self.iterate_dotted_keys(fields, parent);
        let (present, removed): (Vec<_>, _) =
            indexes.partition(|&index| fields[index].is_present());
        for index in removed {
            self.indexes_by_key.remove(fields.keys()[index]);
        }
        present
    }

    /// Returns the index of the first key that equals `key` in lower case, if it is present.
    pub fn find_ignoring_case(&mut self, fields: &Fields<'a>, key: &str) -> Option<usize> {
        self.add_new_keys(fields);
        let index = *self.indexes_by_lowercase.get(&key.to_lowercase())?;
        fields[index].is_present().then_some(index)
    }
}

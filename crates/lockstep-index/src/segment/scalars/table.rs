//! Sorted terms with their ordinals, by field.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use indexmap::IndexMap;
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::Blob;
use crate::parallel::sort_by_unique_key;
use crate::storage::read_footer;

/// An *entry* is a term above an ordinal in one integer, so that entries sort by both.
const ORDINAL_BITS: u32 = 30;

fn create_entry(term: u64, ordinal: u32) -> u64 {
    debug_assert!(ordinal < 1 << ORDINAL_BITS);
    term << ORDINAL_BITS | u64::from(ordinal)
}

/// Little-endian ordinals, which ascend within each term.
pub(super) type Ordinals<'a> = &'a [[u8; 4]];

/// The terms of one field: the entry of each term with the index of its first ordinal, one more for
/// the end, and then the ordinals. In a section, a table of `paths` follows if there are any.
#[derive(Clone)]
pub(super) struct FieldTerms {
    bytes: Blob,
    term_count: usize,
    /// Unique in this process.
    pub id: u64,
    /// The same terms by the path of their attribute, if the field holds nested values.
    pub paths: BTreeMap<String, FieldTerms>,
}

/// The entries of a [`FieldTerms`].
#[derive(Default)]
pub(crate) struct FieldEntries {
    entries: Vec<u64>,
    paths: TermCollector<Vec<u64>>,
}

impl FieldEntries {
    #[inline]
    pub(super) fn add_term(&mut self, path: Option<&str>, term: u64, ordinal: u32) {
        let entry = create_entry(term, ordinal);
        self.entries.push(entry);
        if let Some(path) = path {
            self.paths.get_field(path).push(entry);
        }
    }

    /// Returns the sorted, distinct entries of all `chunks`.
    pub(super) fn from_chunks(chunks: Vec<Self>) -> Self {
        let (entries, paths) = chunks.into_iter().map(|it| (it.entries, it.paths)).unzip();
        let paths = TermCollector::group_by_name(paths).into_iter();
        let fields = paths.map(|(path, chunks)| (path, sort_chunks(chunks))).collect();
        Self { entries: sort_chunks(entries), paths: TermCollector { fields, last_index: 0 } }
    }

    /// Sorts entries that consist of ascending runs, which the stable sort merges.
    pub fn merge_runs(&mut self) {
        self.entries.sort();
        self.paths.fields.values_mut().for_each(|entries| entries.sort());
    }

    /// Iterates over the paths that have entries, ascending.
    fn into_paths(self) -> std::vec::IntoIter<(String, Self)> {
        let paths = self.paths.fields.into_iter().filter(|(_, entries)| !entries.is_empty());
        paths
            .map(|(path, entries)| (path, Self { entries, ..Self::default() }))
            .sorted_unstable_by(|left, right| left.0.cmp(&right.0))
    }
}

/// Appends the bytes of a [`FieldTerms`] with sorted `entries`, and returns its number of terms.
fn append_field_terms(entries: &[u64], output: &mut Vec<u8>) -> usize {
    let (mut start, mut term_count) = (0, 0);
    for run in entries.chunk_by(|left, right| left >> ORDINAL_BITS == right >> ORDINAL_BITS) {
        output.extend_from_slice(&create_entry(run[0] >> ORDINAL_BITS, start).to_le_bytes());
        (start, term_count) = (start + run.len() as u32, term_count + 1);
    }
    output.reserve(8 + entries.len() * 4);
    output.extend_from_slice(&u64::from(start).to_le_bytes());
    output.extend(
        entries.iter().flat_map(|&entry| (entry as u32 % (1 << ORDINAL_BITS)).to_le_bytes()),
    );
    term_count
}

impl FieldTerms {
    fn new(bytes: Blob, term_count: usize) -> Self {
        static NEXT_ID: AtomicU64 = AtomicU64::new(0);
        Self { bytes, term_count, id: NEXT_ID.fetch_add(1, Relaxed), paths: BTreeMap::new() }
    }

    pub fn from_sorted_entries(field: FieldEntries) -> Self {
        let mut bytes = Vec::new();
        let term_count = append_field_terms(&field.entries, &mut bytes);
        let paths = field.into_paths().map(|(path, it)| (path, Self::from_sorted_entries(it)));
        Self { paths: paths.collect(), ..Self::new(bytes.into_boxed_slice().into(), term_count) }
    }

    fn has_path_table(&self) -> bool {
        let directory = self.get_directory();
        let ordinal_count = u64::from_le_bytes(directory[self.term_count]) as usize;
        self.bytes.len() > directory.len() * 8 + ordinal_count * 4
    }

    #[inline]
    fn get_directory(&self) -> &[[u8; 8]] {
        &self.bytes.as_chunks().0[..=self.term_count]
    }

    /// Iterates over the terms in `terms` that the field has, with their ordinals.
    #[inline]
    pub fn iterate_terms(&self, terms: Range<u64>) -> impl Iterator<Item = (u64, Ordinals<'_>)> {
        let directory = self.get_directory();
        let ordinals = self.bytes[directory.len() * 8..].as_chunks().0;
        let get_term = |bytes: &[u8; 8]| u64::from_le_bytes(*bytes) >> ORDINAL_BITS;
        let get_start = |bytes: &[u8; 8]| u64::from_le_bytes(*bytes) as usize % (1 << ORDINAL_BITS);
        let first =
            directory[..self.term_count].partition_point(|bytes| get_term(bytes) < terms.start);
        (directory[first..].windows(2)).take_while(move |pair| get_term(&pair[0]) < terms.end).map(
            move |pair| (get_term(&pair[0]), &ordinals[get_start(&pair[0])..get_start(&pair[1])]),
        )
    }

    /// Appends the entries whose ordinal `map_ordinal` keeps, with the ordinal that it returns.
    pub fn append_entries(
        &self,
        map_ordinal: impl Fn(u32) -> Option<u32>,
        field: &mut FieldEntries,
    ) {
        let append_terms = |terms: &Self, entries: &mut Vec<u64>| {
            for (term, ordinals) in terms.iterate_terms(0..u64::MAX) {
                let kept = ordinals.iter().filter_map(|it| map_ordinal(u32::from_le_bytes(*it)));
                entries.extend(kept.map(|ordinal| create_entry(term, ordinal)));
            }
        };
        append_terms(self, &mut field.entries);
        for (path, terms) in &self.paths {
            append_terms(terms, field.paths.get_field(path));
        }
    }
}

#[derive(Serialize, Deserialize)]
struct FieldLayout {
    name: String,
    bytes: Range<usize>,
    term_count: usize,
}

/// The reader of a scalar section.
pub(crate) struct ScalarTable {
    pub(super) fields: BTreeMap<String, FieldTerms>,
}

impl ScalarTable {
    /// Writes the fields with sorted entries, which must ascend by name.
    pub fn write(
        fields: impl Iterator<Item = (String, FieldEntries)>,
        writer: &mut crate::storage::SectionWriter,
    ) -> io::Result<()> {
        let (mut layouts, mut bytes) = (Vec::new(), Vec::new());
        for (name, field) in fields.filter(|(_, field)| !field.entries.is_empty()) {
            bytes.clear();
            let term_count = append_field_terms(&field.entries, &mut bytes);
            let (start, paths) = (writer.append_bytes(&bytes)?, field.into_paths());
            if paths.len() > 0 {
                Self::write(paths, writer)?;
            }
            let end = writer.append_bytes(&[])?;
            layouts.push(FieldLayout { name, bytes: start..end, term_count });
        }
        writer.append_footer(&layouts)
    }

    pub fn open(bytes: Blob) -> io::Result<Self> {
        Ok(Self { fields: open_fields(&bytes, read_footer(&bytes)?)? })
    }
}

fn open_fields(
    section: &Blob,
    layouts: Vec<FieldLayout>,
) -> io::Result<BTreeMap<String, FieldTerms>> {
    let open_field = |layout: FieldLayout| {
        let mut terms = FieldTerms::new(section.slice(layout.bytes), layout.term_count);
        if terms.has_path_table() {
            terms.paths = open_fields(section, read_footer(&terms.bytes)?)?;
        }
        Ok((layout.name, terms))
    };
    layouts.into_iter().map(open_field).collect()
}

/// Collects values by field name.
pub(crate) struct TermCollector<Value> {
    fields: IndexMap<String, Value, foldhash::fast::RandomState>,
    /// Documents tend to list their fields in one order, which saves most hash lookups.
    last_index: usize,
}

impl<Value> Default for TermCollector<Value> {
    fn default() -> Self {
        Self { fields: IndexMap::default(), last_index: 0 }
    }
}

impl<Value: Default> TermCollector<Value> {
    #[inline]
    pub(super) fn get_field(&mut self, name: &str) -> &mut Value {
        let (last, has_name) = (self.last_index, |index| {
            self.fields.get_index(index).is_some_and(|field| field.0 == name)
        });
        let index = [last, last + 1, 0]
            .into_iter()
            .find(|&index| has_name(index))
            .or_else(|| self.fields.get_index_of(name));
        let index =
            index.unwrap_or_else(|| self.fields.insert_full(name.to_owned(), Value::default()).0);
        self.last_index = index;
        &mut self.fields[index]
    }

    /// Groups the values of `collectors` by name, in their order.
    pub(super) fn group_by_name(collectors: Vec<Self>) -> BTreeMap<String, Vec<Value>> {
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for (name, value) in collectors.into_iter().flat_map(|collector| collector.fields) {
            groups.entry(name).or_default().push(value);
        }
        groups
    }
}

impl TermCollector<FieldEntries> {
    pub fn add_term(&mut self, name: &str, path: Option<&str>, term: u64, ordinal: u32) {
        self.get_field(name).add_term(path, term, ordinal);
    }

    /// Returns the sorted entries of each field.
    pub fn sort_entries(collectors: Vec<Self>) -> impl Iterator<Item = (String, FieldEntries)> {
        Self::group_by_name(collectors)
            .into_iter()
            .map(|(name, chunks)| (name, FieldEntries::from_chunks(chunks)))
    }
}

fn sort_chunks(chunks: Vec<Vec<u64>>) -> Vec<u64> {
    let mut entries = Vec::with_capacity(chunks.iter().map(Vec::len).sum());
    chunks.into_iter().for_each(|chunk| entries.extend(chunk));
    sort_by_unique_key(&mut entries, |&entry| entry);
    entries.dedup();
    entries
}

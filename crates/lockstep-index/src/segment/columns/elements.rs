//! Facets and sort keys over the elements that satisfy a filter's element conditions.

use std::collections::BTreeMap;
use std::sync::Arc;

use croaring::Bitmap;
use itertools::Itertools;

use super::batches::{create_bitset, visit_batches};
use super::layout::FIRST_VALUE_CODE;
use super::*;

/// Reading one document, and each of its elements, costs about as much as this many postings.
const POSTINGS_PER_DOCUMENT: usize = 18;
const POSTINGS_PER_ELEMENT: usize = 2;
/// The counts of a condition with fewer postings are not cached.
const MIN_CACHED_POSTING_COUNT: usize = 1024;

/// The part of a nested field that counts.
pub(crate) struct ElementRestriction<'a> {
    arrays: Vec<RestrictedArray<'a>>,
    /// The documents that have one satisfying object instead of an array. All their values count.
    pub(super) objects: Bitmap,
}

struct RestrictedArray<'a> {
    elements: FieldView<'a>,
    /// For each run, the elements that count, and the field's column in their table.
    codes: RunCodes,
    values: Vec<Option<Column<'a>>>,
}

/// The elements that satisfy some element conditions.
pub struct ElementSelection<'a> {
    pub(crate) arrays: Vec<SelectedArray<'a>>,
    /// The documents that have one satisfying object instead of an array.
    pub(crate) objects: Bitmap,
}

pub(crate) struct SelectedArray<'a> {
    /// Whether its elements are the dotted keys beside an array.
    pub(super) is_dotted_keys: bool,
    pub(super) elements: FieldView<'a>,
    /// For each run, the selected elements.
    pub(super) codes: RunCodes,
}

impl<'a> SelectedArray<'a> {
    /// Selects the `elements` that have the codes of one of `conditions`.
    pub fn new(is_dotted_keys: bool, elements: FieldView<'a>, conditions: Vec<RunCodes>) -> Self {
        let unite_codes = |run| match (&conditions[..], elements.get_column(run)) {
            ([_, _, ..], Some(column)) => {
                let lists = conditions.iter().map(|codes| codes[run].iterate_ranges());
                let ranges = lists.kmerge_by(|left, right| left.start < right.start);
                Arc::new(CodeSet::from_sorted(column, ranges))
            }
            _ => conditions[0][run].clone(),
        };
        let codes = (0..conditions[0].len()).map(unite_codes).collect();
        Self { is_dotted_keys, elements, codes }
    }

    /// Returns the column of the document's elements, and the codes of the selected ones.
    pub(super) fn list_selected(&self, ordinal: u32) -> Option<(&Column<'a>, Vec<u32>)> {
        let run = self.elements.find_run(ordinal);
        let (column, selected) = (self.elements.get_column(run)?, &self.codes[run]);
        let codes = column.open_forward().iterate_codes(ordinal);
        let codes = codes.take_while(|&code| code < selected.bounds.end);
        Some((column, codes.filter(|&code| selected.contains(code)).collect()))
    }
}

impl<'a> ElementRestriction<'a> {
    /// Restricts the field at `path` to `selection`.
    pub(crate) fn new(path: &str, selection: ElementSelection<'a>) -> Self {
        let restrict_array = |SelectedArray { elements, codes, .. }: SelectedArray<'a>| {
            let find_values = |run| {
                elements.get_column(run)?.get_element_table().find_column(ColumnKind::Values, path)
            };
            let values = (0..codes.len()).map(find_values).collect();
            RestrictedArray { elements, codes, values }
        };
        let arrays = selection.arrays.into_iter().map(restrict_array);
        let arrays = arrays.filter(|it| it.values.iter().any(Option::is_some));
        Self { arrays: arrays.collect(), objects: selection.objects }
    }

    /// Calls `visit` with the field's column and each element of the document that counts, and with
    /// the indexes of its array and run.
    fn visit_elements(
        &self,
        ordinal: u32,
        mut visit: impl FnMut(&Column<'a>, u32, (usize, usize)),
    ) {
        for (index, RestrictedArray { elements, codes, values }) in self.arrays.iter().enumerate() {
            let run = elements.find_run(ordinal);
            if let (Some(column), Some(values)) = (elements.get_column(run), &values[run]) {
                let all = column.open_forward().iterate_codes(ordinal);
                all.filter(|&code| codes[run].contains(code))
                    .for_each(|code| visit(values, code, (index, run)));
            }
        }
    }

    pub(super) fn get_sort_key(&self, ordinal: u32, direction: SortDirection) -> SortKey<'a> {
        let mut key = SortKey::Missing;
        self.visit_elements(ordinal, |values, element, _| {
            key = key.min(values.get_sort_key(element, direction))
        });
        key
    }

    pub(super) fn visit_values(&self, ordinal: u32, mut visit: impl FnMut(ColumnValue<'a>)) {
        self.visit_elements(ordinal, |values, element, _| {
            let codes = values.open_forward().iterate_codes(element);
            codes
                .filter(|&code| code >= FIRST_VALUE_CODE)
                .for_each(|code| visit(values.get_value(code)));
        });
    }

    /// Returns the `candidates` with an element that counts and has one of the codes that
    /// `find_codes` returns for the field's column.
    pub(super) fn select_documents(
        &self,
        find_codes: impl Fn(&Column) -> CodeSet,
        candidates: &Bitmap,
    ) -> Bitmap {
        let mut documents = Bitmap::new();
        for RestrictedArray { elements, codes, values } in &self.arrays {
            let narrow_codes = |(run, allowed): (usize, &Arc<CodeSet>)| {
                let (column, values) = (elements.get_column(run)?, values[run].as_ref()?);
                let (codes, mut ranges) = (find_codes(values), Vec::new());
                for batch in &allowed.iterate_ranges().flatten().chunks(BATCH_SIZE) {
                    let batch = Vec::from_iter(batch);
                    values.test_matches(&codes, &batch, |index, is_match| {
                        ranges.extend(is_match.then(|| batch[index]..batch[index] + 1))
                    });
                }
                Some(Arc::new(CodeSet::from_sorted(column, ranges)))
            };
            let codes = codes.iter().enumerate().map(|run| narrow_codes(run).unwrap_or_default());
            documents
                .or_inplace(&elements.select_documents(&RunCodes::from_iter(codes), candidates));
        }
        documents
    }

    /// Like [`Self::count_values`] for the `candidates` whose elements lie in several of `arrays`.
    /// Returns the other candidates.
    fn count_shared_documents(
        &self,
        candidates: &Bitmap,
        output: &mut Vec<ColumnCounts<'a>>,
    ) -> Bitmap {
        let (mut seen, mut shared) = (Bitmap::new(), Bitmap::new());
        for RestrictedArray { elements, codes, .. } in &self.arrays {
            let documents = elements.select_documents(codes, candidates);
            shared |= documents.and(&seen);
            seen |= documents;
        }
        // By the indexes of the array and the run.
        let mut counts = BTreeMap::<_, BTreeMap<u32, u32>>::new();
        for ordinal in shared.iter() {
            let mut row = Vec::new();
            self.visit_elements(ordinal, |values, element, source| {
                let codes = values.open_forward().iterate_codes(element);
                let codes = codes.filter(|&code| code >= FIRST_VALUE_CODE);
                row.extend(codes.map(|code| (values.get_value(code), source, code)));
            });
            row.sort_unstable();
            row.dedup_by_key(|entry| entry.0.get_identity());
            for (_, source, code) in row {
                *counts.entry(source).or_default().entry(code).or_default() += 1;
            }
        }
        for ((array, run), counts) in counts {
            let values = self.arrays[array].values[run].clone().expect("the column has values");
            output.push(ColumnCounts::new(values, counts.into_iter().collect()));
        }
        candidates.andnot(&shared)
    }

    /// Counts each of `candidates` once for each value of its elements that count.
    pub(super) fn count_values(&self, candidates: &Bitmap, output: &mut Vec<ColumnCounts<'a>>) {
        let remaining =
            (self.arrays.len() > 1).then(|| self.count_shared_documents(candidates, output));
        let candidates = remaining.as_ref().unwrap_or(candidates);
        for RestrictedArray { elements, codes, values } in &self.arrays {
            for (run, column, documents) in elements.partition_by_run(candidates) {
                let Some(values) = values[run].as_ref().filter(|_| !documents.is_empty()) else {
                    continue;
                };
                let counter = ValueCounter { elements: column, allowed: &codes[run], values };
                let counts = counter.count_documents(column, &codes[run], &documents);
                output.push(ColumnCounts::new(values.clone(), counts));
            }
        }
    }
}

/// Counts documents by a property of their allowed elements. The methods return pairs of an ascending
/// code and a count.
pub(super) trait ElementCounter {
    /// Reads the elements of each of `documents`.
    fn count_by_document(&self, documents: &Bitmap) -> Vec<(u32, u32)>;

    /// Reads the postings of the allowed elements.
    fn count_by_value(&self, documents: &Bitmap) -> Vec<(u32, u32)>;

    /// Returns the counts of all `matches` of the condition `key`.
    fn get_cached_counts(&self, key: CacheKey, matches: &Bitmap) -> Arc<[(u32, u32)]>;

    /// Chooses the cheapest method. That may be to take the cached counts of all documents with an
    /// `allowed` code of `elements`, and to subtract those that are not in `documents`.
    fn count_documents(
        &self,
        elements: &Column,
        allowed: &CodeSet,
        documents: &Bitmap,
    ) -> Vec<(u32, u32)> {
        let mean_length = elements.count_postings(0..elements.get_code_count())
            / elements.layout().forward.get_row_count().max(1);
        let document_cost = POSTINGS_PER_DOCUMENT + POSTINGS_PER_ELEMENT * mean_length;
        let prefers_postings = |documents: &Bitmap| {
            allowed.posting_count < documents.cardinality() as usize * document_cost
        };
        if !prefers_postings(documents) {
            return self.count_by_document(documents);
        }
        let Some(key) = allowed.key.filter(|_| allowed.posting_count >= MIN_CACHED_POSTING_COUNT)
        else {
            return self.count_by_value(documents);
        };
        let matches = elements.plan_selection(allowed).find_documents();
        let excluded = matches.andnot(documents);
        if prefers_postings(&excluded) {
            return self.count_by_value(documents);
        }
        let totals = self.get_cached_counts(key, &matches);
        let mut excluded_counts = self.count_by_document(&excluded).into_iter().peekable();
        let counts = totals.iter().map(|&(code, total)| {
            let entry = excluded_counts.next_if(|&(excluded_code, _)| excluded_code == code);
            (code, total - entry.map_or(0, |(_, count)| count))
        });
        counts.filter(|&(_, count)| count > 0).collect()
    }
}

/// A document that has several spellings of a value counts for the first.
struct ValueCounter<'a> {
    elements: &'a Column<'a>,
    allowed: &'a CodeSet,
    values: &'a Column<'a>,
}

impl ValueCounter<'_> {
    fn is_same_value(&self, left: u32, right: u32) -> bool {
        let get_identity = |code| self.values.get_value(code).get_identity();
        left == right || get_identity(left) == get_identity(right)
    }
}

impl ElementCounter for ValueCounter<'_> {
    fn get_cached_counts(&self, key: CacheKey, matches: &Bitmap) -> Arc<[(u32, u32)]> {
        self.values.get_cached_counts(key, || self.count_by_value(matches))
    }

    fn count_by_document(&self, documents: &Bitmap) -> Vec<(u32, u32)> {
        let (forward, mut counts, mut row) =
            (self.values.open_forward(), foldhash::HashMap::default(), Vec::new());
        let bounds = self.allowed.get_bounds();
        visit_batches(documents, |batch| {
            self.elements.open_forward().visit_codes(batch, |_, elements| {
                let elements = elements.take_while(|&element| element < bounds.end);
                for element in elements.filter(|&element| self.allowed.contains(element)) {
                    row.extend(forward.iterate_codes(element).filter(|&it| it >= FIRST_VALUE_CODE));
                }
                row.sort_unstable();
                row.dedup_by(|next, previous| self.is_same_value(*previous, *next));
                row.drain(..).for_each(|code| *counts.entry(code).or_insert(0) += 1);
            });
        });
        counts.into_iter().sorted_unstable().collect()
    }

    fn count_by_value(&self, documents: &Bitmap) -> Vec<(u32, u32)> {
        // Each is a code and consecutive elements that have it.
        let mut runs = Vec::<(u32, u32, u32)>::new();
        for batch in &self.allowed.iterate_ranges().flatten().chunks(BATCH_SIZE) {
            let batch = Vec::from_iter(batch);
            self.values.open_forward().visit_codes(&batch, |index, codes| {
                for code in codes.filter(|&code| code >= FIRST_VALUE_CODE) {
                    match runs.last_mut() {
                        Some((last, _, end)) if (*last, *end) == (code, batch[index]) => *end += 1,
                        _ => runs.push((code, batch[index], batch[index] + 1)),
                    }
                }
            });
        }
        runs.sort_unstable();
        // Counting a document clears its bit until the next value.
        let mut uncounted =
            create_bitset(documents, documents.maximum().map_or(0, |last| last + 1));
        let (mut counts, mut counted) = (Vec::<(u32, u32)>::new(), Vec::<u32>::new());
        for group in runs.chunk_by(|left, right| left.0 == right.0) {
            if counts.last().is_some_and(|&(previous, _)| !self.is_same_value(previous, group[0].0))
            {
                lockstep_codec::bitsets::set_bits(&mut uncounted, 0, &counted);
                counted.clear();
            }
            let previous_count = counted.len();
            for &(_, start, end) in group {
                self.elements.visit_postings(start..end, |ordinals| {
                    let offset = counted.len();
                    counted.extend_from_slice(ordinals);
                    let length = compact_ordinals(&mut counted[offset..], |ordinal| {
                        let (word, bit) =
                            (uncounted.get_mut(ordinal as usize / 64), 1 << (ordinal % 64));
                        word.is_some_and(|word| std::mem::replace(word, *word & !bit) & bit != 0)
                    });
                    counted.truncate(offset + length);
                });
            }
            counts.push((group[0].0, (counted.len() - previous_count) as u32));
        }
        counts.retain(|&(_, count)| count > 0);
        counts
    }
}

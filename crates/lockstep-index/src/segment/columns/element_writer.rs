//! Removes the elements that a filter does not select from the JSON of a document.
//!
//! The columns tell which distinct elements of a document are selected, but not their positions. An
//! element of the JSON is selected if it has the key of one of them. In a long array, only the elements
//! that contain a string of a selected one get a key.

use foldhash::HashMap;
use itertools::Itertools;
use memchr::memmem;
use smallvec::SmallVec;

use super::layout::FIRST_VALUE_CODE;
use super::write::visit_element_keys;
use super::{Column, ColumnKind, ElementSelection};
use crate::filter::Filter;
use crate::{Flattener, IndexView, RawField, is_path_within, iterate_members};

/// All elements of a shorter array get a key.
const MIN_SEARCHED_ARRAY_BYTES: usize = 256;
/// An array is searched for at most this many strings.
const MAX_NEEDLE_COUNT: usize = 8;
/// The strings come from one of the first this many paths of the filter.
const MAX_NEEDLE_PATH_COUNT: usize = 8;

/// Writes the hits of one search.
pub struct ElementWriter<'a> {
    index: &'a IndexView,
    array: &'a str,
    filter: &'a Filter,
    /// The paths in `array` that `filter` reads.
    paths: Vec<String>,
    /// By the index of the segment.
    selections: HashMap<usize, ElementSelection<'a>>,
    /// By [`Column::bytes`] of a column of elements, those of `paths` in its table, the largest first.
    value_columns: HashMap<*const u8, Vec<Column<'a>>>,
    flattener: Flattener,
    /// A document with only the candidates.
    candidates: String,
}

impl<'a> ElementWriter<'a> {
    /// `filter` must [select elements](Filter::selects_elements) of the top-level `array`.
    pub fn new(index: &'a IndexView, array: &'a str, filter: &'a Filter) -> Self {
        let mut paths = Vec::<String>::new();
        let _ = filter.visit_paths(|path, _| {
            let is_new = paths.len() < MAX_NEEDLE_PATH_COUNT && paths.iter().all(|it| it != path);
            paths.extend((is_new && is_path_within(path, array)).then(|| path.to_owned()));
            Ok(())
        });
        let (selections, value_columns, flattener, candidates) = Default::default();
        Self { index, array, filter, paths, selections, value_columns, flattener, candidates }
    }

    /// Appends `document`, which is at `ordinal` of a segment, without the elements that are not selected.
    pub fn write_document(
        &mut self,
        (segment_index, ordinal): (usize, u32),
        document: &str,
        output: &mut String,
    ) {
        let selection = self.selections.entry(segment_index).or_insert_with(|| {
            let segment = &self.index.segments()[segment_index];
            self.filter.select_elements(segment, self.array).expect("the filter selects elements")
        });
        let find_selected = |is_dotted_keys| {
            let array = selection.arrays.iter().find(|it| it.is_dotted_keys == is_dotted_keys)?;
            array.list_selected(ordinal).filter(|(_, codes)| !codes.is_empty())
        };
        let keeps_object = selection.objects.contains(ordinal) || find_selected(true).is_some();
        let selected = find_selected(false).map(|(column, codes)| (column.clone(), codes));
        output.push('{');
        let content_start = output.len();
        for member in iterate_members(document) {
            let field = RawField::from_member(member).expect("a stored document is canonical");
            let name = field.name();
            let (is_own, is_array) = (name == self.array, field.value.starts_with('['));
            let is_object = match is_own {
                true => field.value.starts_with("{\""),
                false => is_path_within(&name, self.array),
            };
            if is_object && !keeps_object {
                continue;
            }
            output.extend((output.len() > content_start).then_some(','));
            if !(is_own && is_array) {
                output.push_str(member);
                continue;
            }
            output.push_str(&member[..=member.len() - field.value.len()]);
            if let Some((column, codes)) = &selected {
                self.write_elements((column, codes), field, output);
            }
            output.push(']');
        }
        output.push('}');
    }

    /// Appends the elements of the array `field` that have one of the ascending `codes` of `column`.
    /// Arrays inside that array are flattened.
    fn write_elements(
        &mut self,
        (column, codes): (&Column<'a>, &[u32]),
        field: RawField,
        output: &mut String,
    ) {
        let is_long = field.value.len() >= MIN_SEARCHED_ARRAY_BYTES;
        let needles = is_long.then(|| self.find_needles(column, codes)).flatten();
        let candidates = &mut self.candidates;
        candidates.clear();
        candidates.extend(["{\"", field.key, "\":"]);
        match needles {
            Some(needles) => push_candidates(field.value, &needles, candidates),
            None => candidates.push_str(field.value),
        }
        candidates.push('}');
        let content_start = output.len();
        // Codes ascend with their keys.
        let keys = SmallVec::<[_; 8]>::from_iter(codes.iter().map(|&it| column.get_normalized(it)));
        visit_element_keys(
            (&mut self.flattener, self.index.settings()),
            candidates,
            |json, key| {
                if keys.binary_search(&key).is_ok() {
                    output.extend((output.len() > content_start).then_some(','));
                    output.push_str(json);
                }
            },
        );
    }

    /// Returns few texts of which the JSON of each element in `codes` contains one.
    fn find_needles(&mut self, elements: &Column<'a>, codes: &[u32]) -> Option<Vec<&'a str>> {
        let columns = self.value_columns.entry(elements.bytes.as_ptr()).or_insert_with(|| {
            let table = elements.get_element_table();
            let columns =
                self.paths.iter().filter_map(|it| table.find_column(ColumnKind::Values, it));
            columns.sorted_by_key(|it| std::cmp::Reverse(it.get_string_codes().len())).collect()
        });
        columns.iter().find_map(|column| {
            let mut needles = Vec::new();
            for &element in codes {
                let mut values = column.open_forward().iterate_codes(element);
                let needle = column.get_value(values.find(|&it| it >= FIRST_VALUE_CODE)?).original;
                if needles.contains(&needle) {
                    continue;
                }
                // Canonical JSON escapes no other ASCII character.
                let is_plain = |byte| matches!(byte, b' '..=b'~') && !b"\"\\".contains(&byte);
                let is_usable = !needle.is_empty() && needle.bytes().all(is_plain);
                (is_usable && needles.len() < MAX_NEEDLE_COUNT).then(|| needles.push(needle))?;
            }
            Some(needles)
        })
    }
}

/// Appends an array of the members of `array` that contain one of `needles`.
fn push_candidates(array: &str, needles: &[&str], output: &mut String) {
    let offsets = needles.iter().map(|needle| memmem::find_iter(array.as_bytes(), needle));
    let (mut offsets, mut end) = (offsets.kmerge().peekable(), 0);
    output.push('[');
    for member in iterate_members(array) {
        end += 1 + member.len();
        match offsets.peek() {
            None => break,
            Some(&offset) if offset >= end => continue,
            Some(_) => while offsets.next_if(|&offset| offset < end).is_some() {},
        }
        output.extend((!output.ends_with('[')).then_some(','));
        output.push_str(member);
    }
    output.push(']');
}

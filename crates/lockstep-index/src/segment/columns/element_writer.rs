//! Removes the elements that a filter does not select from the JSON of a document.
//!
//! The columns tell which distinct elements of a document are selected, but not their positions. Quick
//! tests of the JSON leave candidates that include them all, so if there are as many distinct ones,
//! those are the selected elements. Otherwise a candidate is selected if it has the key of one.

use foldhash::{HashMap, HashSet};
use itertools::Itertools;

use super::element_tests::{TestedField, list_candidates};
use super::write::visit_element_keys;
use super::{Column, ColumnKind, ElementSelection};
use crate::filter::Filter;
use crate::{Flattener, IndexView, RawField, is_path_within, iterate_members, strip_parent_path};

/// The tests read the first this many paths of the filter.
const MAX_TESTED_PATH_COUNT: usize = 8;

/// Writes the hits of one search.
pub struct ElementWriter<'a> {
    index: &'a IndexView,
    array: &'a str,
    filter: &'a Filter,
    /// The paths in `array` that `filter` reads.
    paths: Vec<String>,
    /// By the index of the segment.
    selections: HashMap<usize, ElementSelection<'a>>,
    /// By [`Column::bytes`] of a column of elements, those of `paths` in its table, the most strings first.
    fields: HashMap<*const u8, Vec<TestedField<'a>>>,
    flattener: Flattener,
}

impl<'a> ElementWriter<'a> {
    /// `filter` must [select elements](Filter::selects_elements) of the top-level `array`.
    pub fn new(index: &'a IndexView, array: &'a str, filter: &'a Filter) -> Self {
        let mut paths = Vec::<String>::new();
        let _ = filter.visit_paths(|path, _| {
            let is_new = paths.len() < MAX_TESTED_PATH_COUNT && paths.iter().all(|it| it != path);
            paths.extend((is_new && is_path_within(path, array)).then(|| path.to_owned()));
            Ok(())
        });
        let (selections, fields, flattener) = Default::default();
        Self { index, array, filter, paths, selections, fields, flattener }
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
        let fields = self.fields.entry(column.bytes.as_ptr()).or_insert_with(|| {
            let open_field = |path: &String| {
                let values = column.get_element_table().find_column(ColumnKind::Values, path)?;
                Some(TestedField::new(values, strip_parent_path(path, self.array)?))
            };
            let fields = self.paths.iter().filter_map(open_field);
            fields
                .sorted_by_key(|it| std::cmp::Reverse(it.column.get_string_codes().len()))
                .collect()
        });
        let tests = Vec::from_iter(fields.iter().filter_map(|field| field.create_test(codes)));
        let candidates = list_candidates(field.value, &tests);
        let content_start = output.len();
        let mut push_element = |json: &str| {
            output.extend((output.len() > content_start).then_some(','));
            output.push_str(json);
        };
        let has_only_selected = candidates.iter().all(|json| json.starts_with("{\""))
            && (candidates.len() == codes.len()
                || HashSet::from_iter(&candidates).len() == codes.len());
        if has_only_selected {
            return candidates.into_iter().for_each(push_element);
        }
        let document = ["{\"", field.key, "\":[", &candidates.join(","), "]}"].concat();
        // Codes ascend with their keys.
        let keys = Vec::from_iter(codes.iter().map(|&code| column.get_normalized(code)));
        visit_element_keys((&mut self.flattener, self.index.settings()), &document, |json, key| {
            if keys.binary_search(&key).is_ok() {
                push_element(json);
            }
        });
    }
}

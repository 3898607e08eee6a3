//! Evaluates filters on a few documents by themselves. Binding a filter to their segments could
//! scan whole dictionaries, and new documents have no segment yet.

use std::collections::HashSet;
use std::io;
use std::sync::Arc;

use croaring::Bitmap;

use crate::filter::Filter;
use crate::migration::TaskRules;
use crate::schema::Schema;
use crate::segment::{DocumentSource, ReadBuffers, SegmentBuilder};
use crate::storage::FileStore;
use crate::{
    FilterFeatures, FilterableFeatures, FilterableRule, IndexView, RawField, SegmentView, Settings,
    get_top_level_name, push_field,
};

pub(crate) struct FilterSegment {
    segment: SegmentView,
    /// That of `segment`, with the `priceListFormat` of the index.
    schema: Arc<Schema>,
}

impl FilterSegment {
    /// Returns the positions of the documents that `filter` matches under `rules`.
    pub fn select_documents(&self, filter: &Filter, rules: TaskRules) -> Bitmap {
        rules.select_documents(filter, &self.schema, &self.segment)
    }
}

struct ListSource<'a>(&'a [String]);

impl DocumentSource for ListSource<'_> {
    fn document_count(&self) -> u32 {
        self.0.len() as u32
    }

    fn get_sequence(&self, ordinal: u32) -> u64 {
        ordinal.into()
    }

    fn read_document<'a>(&'a self, ordinal: u32, _: &'a mut ReadBuffers) -> &'a str {
        &self.0[ordinal as usize]
    }
}

/// Builds a segment that has the filterable columns of `index` and no text. The ordinals are the
/// positions in `documents`.
pub(crate) fn build_filter_segment(
    files: &FileStore,
    index: &IndexView,
    documents: &[String],
) -> io::Result<FilterSegment> {
    let primary_key = index.primary_key().unwrap_or_default();
    let rules = index.settings().list_filterable_rules();
    build_segment(files, index, (primary_key, rules), documents)
}

/// Builds a segment for filters that read only `paths`, whichever attributes of `index` are
/// filterable. The ordinals are the positions in `states`, which have only the fields that overlap `paths`.
pub(crate) fn build_state_segment(
    files: &FileStore,
    index: &IndexView,
    paths: &[String],
    states: &[String],
) -> io::Result<FilterSegment> {
    // A segment needs ids, and no filter may read them.
    let names = HashSet::<_>::from_iter(paths.iter().map(|path| get_top_level_name(path)));
    let key = (0u32..).map(|number| number.to_string()).find(|key| !names.contains(&**key));
    let key = key.expect("the paths are finite");
    let add_id = |(position, state): (usize, &String)| {
        let mut document = state.clone();
        push_field(&mut document, RawField { key: &key, value: &position.to_string() });
        document
    };
    let documents = Vec::from_iter(states.iter().enumerate().map(add_id));
    let filter = FilterFeatures { equality: true, comparison: true };
    let features = FilterableFeatures { facet_search: false, filter };
    let rule = FilterableRule::Patterns { attribute_patterns: paths.to_vec(), features };
    build_segment(files, index, (&key, vec![rule]), &documents)
}

fn build_segment(
    files: &FileStore,
    index: &IndexView,
    (primary_key, filterable_attributes): (&str, Vec<FilterableRule>),
    documents: &[String],
) -> io::Result<FilterSegment> {
    let schema = index.schema.with_settings(Settings {
        searchable_attributes: Vec::new(),
        filterable_attributes,
        ..Settings::default()
    });
    let builder =
        SegmentBuilder { schema: &schema, primary_key, ..SegmentBuilder::new(files, index) };
    let segment = builder.build_segment(&ListSource(documents))?;
    let schema = match index.settings().price_list_format.clone() {
        None => schema,
        price_list_format => {
            schema.with_settings(Settings { price_list_format, ..schema.settings.clone() })
        }
    };
    Ok(FilterSegment { segment, schema })
}

//! Exact columns for element conditions in an index of analyzer 2.
//!
//! Its columns omit the objects that have no value with a column, and do not separate dotted keys
//! from an array beside them. They stay that way, because tasks of cluster version 2 need their
//! results. The first condition that could be affected reads the documents of each run once, and
//! builds layers in memory that replace the affected ones.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use croaring::Bitmap;

use super::layer::Layer;
use super::layout::OBJECT_CODE;
use super::write::{ColumnsBuilder, MAX_BUILDER_BYTES, is_array_or_empty};
use super::{ColumnKind, Columns, Table};
use crate::rank_directory::RankDirectory;
use crate::segment::schema::Schema;
use crate::{
    FlatField, Flattener, SegmentView, Settings, get_top_level_name, iterate_fields,
    iterate_parent_paths, push_field,
};

const MAX_THREAD_COUNT: usize = 8;
const MIN_DOCUMENTS_PER_THREAD: usize = 20_000;

/// By top-level name. The layers of one name have no document in common.
type LayerMap = BTreeMap<String, Vec<Layer>>;

/// The corrections of a segment's own column section.
pub(crate) struct SectionCorrections {
    settings: Arc<Settings>,
    layers: OnceLock<LayerMap>,
}

/// The corrections of an overlay layer.
pub(super) struct LayerCorrections {
    layers: LayerMap,
    /// The documents that were deleted or updated again in the version that built `layers`.
    unread: Bitmap,
    /// The corrections of `unread`, for an older version.
    next: OnceLock<Box<Self>>,
}

impl SectionCorrections {
    /// Returns `None` if the columns of `schema` are exact.
    pub fn new(schema: &Schema) -> Option<Arc<Self>> {
        let settings = schema.version_2_column_settings.clone()?;
        Some(Arc::new(Self { settings, layers: OnceLock::new() }))
    }

    /// Whether the stored columns could give a wrong result for an element condition on `path`.
    /// With `is_negative`, an object satisfies it without any attribute that it names.
    pub fn is_required(segment: &SegmentView, path: &str, is_negative: bool) -> bool {
        let Some(corrections) = &segment.corrections else { return false };
        let layers = segment.overlay().get_layers(path).iter().map(|layer| &*layer.columns);
        is_negative && !corrections.settings.has_column(path)
            || layers.chain([segment.columns()]).any(|it| may_mix_objects(it.get_table(), path))
    }

    /// Lists the overlay's layers of `path` and all corrections, in descending order of precedence.
    pub(super) fn list_layers<'a>(
        &'a self,
        segment: &'a SegmentView,
        path: &str,
    ) -> Vec<&'a Layer> {
        let (name, overlay) = (get_top_level_name(path), segment.overlay().get_layers(path));
        let mut layers = Vec::new();
        for (index, layer) in overlay.iter().enumerate().rev() {
            let (mut slot, mut unread) = (&layer.corrections, &layer.documents);
            loop {
                if slot.get().is_none() {
                    let mut current = unread.and(segment.live());
                    overlay[index + 1..]
                        .iter()
                        .for_each(|it| current.andnot_inplace(&it.documents));
                    if current.is_empty() {
                        break;
                    }
                    slot.get_or_init(|| {
                        let layers =
                            self.build_layers(segment, &current, SegmentView::load_document);
                        let unread = unread.andnot(&current);
                        Box::new(LayerCorrections { layers, unread, next: OnceLock::new() })
                    });
                }
                let corrections = slot.get().expect("the slot is initialized");
                layers.extend(corrections.layers.get(name).into_iter().flatten());
                (slot, unread) = (&corrections.next, &corrections.unread);
            }
            layers.push(layer);
        }
        let base = self.layers.get_or_init(|| {
            let documents = Bitmap::from_range(0..segment.document_count());
            self.build_layers(segment, &documents, SegmentView::load_unpatched_document)
        });
        layers.extend(base.get(name).into_iter().flatten());
        layers
    }

    /// Starts its own threads: a thread of a work-stealing pool could wait for the `OnceLock` that
    /// it is initializing.
    fn build_layers(
        &self,
        segment: &SegmentView,
        documents: &Bitmap,
        load_document: fn(&SegmentView, u32, &mut String),
    ) -> LayerMap {
        let build_part = |ordinals: &[u32]| {
            let (mut ordinals, mut layers) = (ordinals.iter(), Vec::new());
            while ordinals.len() > 0 {
                layers.extend(self.build_chunk(&mut ordinals, |ordinal, json| {
                    load_document(segment, ordinal, json)
                }));
            }
            layers
        };
        let (ordinals, mut layers) = (documents.to_vec(), LayerMap::new());
        let part_length = ordinals.len().div_ceil(MAX_THREAD_COUNT).max(MIN_DOCUMENTS_PER_THREAD);
        std::thread::scope(|scope| {
            let mut parts = ordinals.chunks(part_length);
            let first_part = parts.next().unwrap_or_default();
            let threads = Vec::from_iter(parts.map(|part| scope.spawn(move || build_part(part))));
            let others = threads.into_iter().flat_map(|thread| {
                thread.join().unwrap_or_else(|payload| std::panic::resume_unwind(payload))
            });
            for (name, layer) in build_part(first_part).into_iter().chain(others) {
                layers.entry(name).or_default().push(layer);
            }
        });
        layers
    }

    /// Consumes `ordinals` until the builder is full, and returns the layer of each top-level name.
    fn build_chunk(
        &self,
        ordinals: &mut std::slice::Iter<u32>,
        load_document: impl Fn(u32, &mut String),
    ) -> Vec<(String, Layer)> {
        let (settings, json) = (&*self.settings, &mut String::new());
        let mut builder = ColumnsBuilder::new(settings);
        let mut detector =
            Detector { settings, flattener: Flattener::new(), has_column: Vec::new() };
        let mut affected = BTreeMap::<_, Vec<_>>::new();
        for &ordinal in ordinals {
            load_document(ordinal, json);
            for (name, object) in group_nested_fields(settings, json) {
                if detector.may_differ(&object) {
                    builder.add_fields(ordinal, &object);
                    affected.entry(name).or_default().push(ordinal);
                }
            }
            if builder.estimate_heap_bytes() > MAX_BUILDER_BYTES {
                break;
            }
        }
        let columns = Columns::open(builder.finish(false, 2).into_boxed_slice().into());
        let columns = Arc::new(columns.expect("the builder wrote a valid section"));
        let create_layer = |ordinals: Vec<u32>| Layer {
            documents: Bitmap::of(&ordinals),
            columns: columns.clone(),
            directory: RankDirectory::new(ordinals),
            files: Vec::new(),
            corrections: OnceLock::new(),
        };
        affected.into_iter().map(|(name, ordinals)| (name, create_layer(ordinals))).collect()
    }
}

/// Whether a row of `table` or of a nested table could have both an object and another value at
/// `path` or at a parent of it.
fn may_mix_objects(table: Table, path: &str) -> bool {
    let is_mixed = |path| {
        table.find_column(ColumnKind::Values, path).is_some_and(|column| {
            column.layout().forward.is_multi_valued()
                && column.count_postings(OBJECT_CODE..OBJECT_CODE + 1) > 0
        })
    };
    let mut arrays =
        iterate_parent_paths(path).filter_map(|it| table.find_column(ColumnKind::Elements, it));
    iterate_parent_paths(path).chain([path]).any(is_mixed)
        || arrays.any(|column| may_mix_objects(column.get_element_table(), path))
}

/// Returns the containers and dotted keys of the document `json` as one object for each top-level
/// name that could have columns.
fn group_nested_fields(settings: &Settings, json: &str) -> BTreeMap<String, String> {
    let mut objects = BTreeMap::new();
    for field in iterate_fields(json) {
        if field.value.starts_with(['[', '{']) || field.key.contains('.') {
            let key = field.name();
            let name = get_top_level_name(&key);
            if settings.may_have_nested_columns(name) {
                push_field(objects.entry(name.to_owned()).or_insert_with(|| "{}".into()), field);
            }
        }
    }
    objects
}

struct Detector<'a> {
    settings: &'a Settings,
    flattener: Flattener,
    /// By `FlatField::path_id`.
    has_column: Vec<Option<bool>>,
}

impl Detector<'_> {
    /// The flattener is reset at this many paths, because keys can be data.
    const MAX_PATH_COUNT: usize = 1 << 16;

    /// Whether the columns of analyzer 2 could be inexact for the fields of `object`.
    fn may_differ(&mut self, object: &str) -> bool {
        if self.has_column.len() > Self::MAX_PATH_COUNT {
            (self.flattener, self.has_column) = Default::default();
        }
        let document = self.flattener.flatten(object);
        let mut has_column = |field: FlatField| {
            let index = field.path_id as usize;
            self.has_column.resize(self.has_column.len().max(index + 1), None);
            *self.has_column[index].get_or_insert_with(|| self.settings.has_column(field.path))
        };
        document.has_dotted_key()
            && (document.elements().any(|element| element.in_array)
                || document.iter().any(|field| is_array_or_empty(&field) || !has_column(field)))
            || document
                .elements()
                .any(|it| !document.iterate_fields(it.fields).any(&mut has_column))
    }
}

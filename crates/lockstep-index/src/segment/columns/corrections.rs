//! Exact columns for element conditions in an index of analyzer 2.
//!
//! Its columns omit the objects that have no value with a column, and do not separate dotted keys
//! from an array beside them. They stay that way, because tasks of cluster version 2 need their
//! results. The first condition that could be affected reads the documents of each run, and builds
//! layers in memory that replace the affected ones of its top-level name.

use std::collections::BTreeMap;
use std::sync::Arc;

use croaring::Bitmap;

use super::build_cell::BuildCell;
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

/// The corrections of one top-level name in a segment's own column section.
#[derive(Default)]
struct FieldCorrections {
    /// The documents that have a container or a dotted key with that name.
    documents: Bitmap,
    /// They have no document in common.
    layers: BuildCell<Vec<Layer>>,
}

/// The corrections of a segment's own column section.
pub(crate) struct SectionCorrections {
    settings: Arc<Settings>,
    /// By top-level name.
    fields: BuildCell<BTreeMap<String, FieldCorrections>>,
}

/// The corrections of an overlay layer.
pub(super) struct LayerCorrections {
    layers: Vec<Layer>,
    /// The documents that were deleted or updated again in the version that built `layers`.
    unread: Bitmap,
    /// The corrections of `unread`, for an older version.
    next: BuildCell<Box<Self>>,
}

impl SectionCorrections {
    /// Returns `None` if the columns of `schema` are exact.
    pub fn new(schema: &Schema) -> Option<Arc<Self>> {
        let settings = schema.version_2_column_settings.clone()?;
        Some(Arc::new(Self { settings, fields: BuildCell::default() }))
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
                            self.build_layers(segment, name, &current, SegmentView::load_document);
                        let unread = unread.andnot(&current);
                        Box::new(LayerCorrections { layers, unread, next: BuildCell::default() })
                    });
                }
                let corrections = slot.get().expect("the slot is initialized");
                layers.extend(&corrections.layers);
                (slot, unread) = (&corrections.next, &corrections.unread);
            }
            layers.push(layer);
        }
        if let Some(field) = self.fields.get_or_init(|| self.list_fields(segment)).get(name) {
            layers.extend(field.layers.get_or_init(|| {
                self.build_layers(
                    segment,
                    name,
                    &field.documents,
                    SegmentView::load_unpatched_document,
                )
            }));
        }
        layers
    }

    /// Finds the documents of each top-level name, so that an absent name costs no further read.
    fn list_fields(&self, segment: &SegmentView) -> BTreeMap<String, FieldCorrections> {
        let parts = map_parts(&Bitmap::from_range(0..segment.document_count()), |ordinals| {
            let (mut documents, mut json) = (BTreeMap::<String, Bitmap>::new(), String::new());
            for &ordinal in ordinals {
                segment.load_unpatched_document(ordinal, &mut json);
                for field in iterate_fields(&json).filter(|it| is_nested(it.key, it.value)) {
                    let key = field.name();
                    let name = get_top_level_name(&key);
                    if let Some(documents) = documents.get_mut(name) {
                        documents.add(ordinal);
                    } else if self.settings.may_have_nested_columns(name) {
                        documents.insert(name.to_owned(), Bitmap::of(&[ordinal]));
                    }
                }
            }
            Vec::from_iter(documents)
        });
        let mut fields = BTreeMap::<_, FieldCorrections>::new();
        for (name, documents) in parts {
            fields.entry(name).or_default().documents.or_inplace(&documents);
        }
        fields
    }

    fn build_layers(
        &self,
        segment: &SegmentView,
        name: &str,
        documents: &Bitmap,
        load_document: fn(&SegmentView, u32, &mut String),
    ) -> Vec<Layer> {
        map_parts(documents, |ordinals| {
            let (mut ordinals, mut layers) = (ordinals.iter(), Vec::new());
            while ordinals.len() > 0 {
                layers.extend(self.build_chunk(name, &mut ordinals, |ordinal, json| {
                    load_document(segment, ordinal, json)
                }));
            }
            layers
        })
    }

    /// Consumes `ordinals` until the builder is full. Returns the layer of the top-level name `name`,
    /// unless no document is affected.
    fn build_chunk(
        &self,
        name: &str,
        ordinals: &mut std::slice::Iter<u32>,
        load_document: impl Fn(u32, &mut String),
    ) -> Option<Layer> {
        let (settings, json) = (&*self.settings, &mut String::new());
        let mut builder = ColumnsBuilder::new(settings);
        let mut detector =
            Detector { settings, flattener: Flattener::new(), has_column: Vec::new() };
        let mut affected = Vec::new();
        for &ordinal in ordinals {
            load_document(ordinal, json);
            let object = select_nested_fields(json, name);
            if detector.may_differ(&object) {
                builder.add_document(ordinal, &object);
                affected.push(ordinal);
            }
            if builder.estimate_heap_bytes() > MAX_BUILDER_BYTES {
                break;
            }
        }
        (!affected.is_empty()).then(|| {
            let columns = Columns::open(builder.finish(false, 2).into_boxed_slice().into());
            Layer {
                documents: Bitmap::of(&affected),
                columns: Arc::new(columns.expect("the builder wrote a valid section")),
                directory: RankDirectory::new(affected),
                files: Vec::new(),
                corrections: BuildCell::default(),
            }
        })
    }
}

/// Concatenates the results of `map_part` for consecutive parts of `documents`. Starts its own
/// threads: a thread of a work-stealing pool could wait for the `BuildCell` that it is initializing.
pub(crate) fn map_parts<T: Send>(
    documents: &Bitmap,
    map_part: impl Fn(&[u32]) -> Vec<T> + Sync,
) -> Vec<T> {
    let (ordinals, map_part) = (documents.to_vec(), &map_part);
    let part_length = ordinals.len().div_ceil(MAX_THREAD_COUNT).max(MIN_DOCUMENTS_PER_THREAD);
    std::thread::scope(|scope| {
        let mut parts = ordinals.chunks(part_length);
        let first_part = parts.next().unwrap_or_default();
        let threads = Vec::from_iter(parts.map(|part| scope.spawn(move || map_part(part))));
        let others = threads.into_iter().flat_map(|thread| {
            thread.join().unwrap_or_else(|payload| std::panic::resume_unwind(payload))
        });
        map_part(first_part).into_iter().chain(others).collect()
    })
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

/// Whether a top-level field with the JSON `value` is a container or has a dotted `key`.
fn is_nested(key: &str, value: &str) -> bool {
    value.starts_with(['[', '{']) || key.contains('.')
}

/// Returns an object with the fields of the document `json` that determine the elements below the
/// top-level name `name`.
fn select_nested_fields(json: &str, name: &str) -> String {
    let mut object = String::from("{}");
    iterate_fields(json)
        .filter(|field| is_nested(field.key, field.value) || field.value == "null")
        .filter(|field| get_top_level_name(&field.name()) == name)
        .for_each(|field| push_field(&mut object, field));
    object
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

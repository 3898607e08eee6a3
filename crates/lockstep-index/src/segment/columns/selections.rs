//! The matches of a condition in one segment, cached and kept current through partial updates.

use std::sync::{Arc, Weak};
use std::time::Instant;

use croaring::Bitmap;

use super::CacheKey;
use crate::SegmentView;
use crate::cache::estimate_bitmap_bytes;

/// A layer and its documents. The reference keeps the layer's address from being reused.
type LayerDocuments = (Weak<dyn Send + Sync>, Arc<Bitmap>);

pub(crate) struct CachedSelection {
    /// Includes deleted documents.
    pub ordinals: Arc<Bitmap>,
    /// Those that `ordinals` reflect.
    layers: Vec<LayerDocuments>,
}

impl CachedSelection {
    /// Returns the matches of the condition `key`, which reads only the top-level `fields`.
    /// `select_documents` evaluates it on a set of ordinals: on the documents whose layers differ from
    /// those of the `known` or cached result, or else on all.
    pub fn find<'f>(
        segment: &SegmentView,
        (key, known): (CacheKey, Option<Arc<Self>>),
        fields: impl Iterator<Item = &'f str>,
        select_documents: impl FnOnce(&Bitmap) -> Bitmap,
    ) -> Arc<Self> {
        let (cache, start_time) = (&segment.columns().caches.selections, Instant::now());
        let old = known.or_else(|| cache.get(&key));
        let old_layers = old.as_ref().map_or(&[][..], |old| &old.layers);
        let layers = fields.flat_map(|field| segment.overlay().get_layers(field)).map(|layer| {
            let reference: Weak<dyn Send + Sync> = Arc::<super::layer::Layer>::downgrade(layer);
            let known = old_layers.iter().find(|it| it.0.ptr_eq(&reference)).cloned();
            known.unwrap_or_else(|| (reference, layer.documents.clone().into()))
        });
        let (layers, mut changed) = (Vec::from_iter(layers), Bitmap::new());
        for (own, others) in [(old_layers, &layers[..]), (&layers, old_layers)] {
            let differing =
                own.iter().filter(|it| others.iter().all(|other| !it.0.ptr_eq(&other.0)));
            differing.for_each(|(_, documents)| changed.or_inplace(documents));
        }
        let mut ordinals = match &old {
            Some(old) if changed.is_empty() => return old.clone(),
            Some(old) => old.ordinals.andnot(&changed).or(&select_documents(&changed)),
            None => select_documents(&Bitmap::from_range(0..segment.document_count())),
        };
        ordinals.shrink_to_fit();
        let bitmaps = layers.iter().map(|(_, documents)| &**documents).chain([&ordinals]);
        let byte_count = bitmaps.map(estimate_bitmap_bytes).sum();
        let new = Arc::new(Self { ordinals: ordinals.into(), layers });
        cache.insert(segment.document_count(), key, &new, byte_count, start_time.elapsed());
        new
    }
}

//! Conditions that name documents. No filter text has them: search rules add them to a filter.

use std::hash::{Hash, Hasher};
use std::sync::{Arc, OnceLock};

use croaring::Bitmap;
use lockstep_codec::row_kernels::visit_set_bits;
use parking_lot::RwLock;
use serde::{Deserialize, Serialize};

use super::rule_selection::RuleSelection;
use crate::columns::CacheKey;
use crate::columns::rows::RowBlock;
use crate::segment::{SegmentId, hash_document_id};
use crate::{SegmentView, escape_document_id, extract_document_id};

/// The ordinals of an [`IdSet`] are kept for this many segments.
const MAX_CACHED_SEGMENT_COUNT: usize = 256;

/// Document ids, with their ordinals in the segments that were searched recently.
#[derive(Default, Serialize, Deserialize)]
pub struct IdSet {
    escaped_ids: Vec<String>,
    #[serde(skip)]
    key: OnceLock<CacheKey>,
    #[serde(skip)]
    ordinals: RwLock<foldhash::HashMap<SegmentId, Arc<Bitmap>>>,
}

impl std::fmt::Debug for IdSet {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.escaped_ids.fmt(formatter)
    }
}

impl Hash for IdSet {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.key.get_or_init(|| CacheKey::new(&self.escaped_ids)).hash(hasher);
    }
}

impl IdSet {
    pub fn new<'a>(ids: impl IntoIterator<Item = &'a String>) -> Arc<Self> {
        let escaped_ids = ids.into_iter().map(|id| escape_document_id(id).into_owned()).collect();
        Arc::new(Self { escaped_ids, ..Self::default() })
    }

    fn find_ordinals(&self, segment: &SegmentView, primary_key: &str) -> Arc<Bitmap> {
        if let Some(ordinals) = self.ordinals.read().get(&segment.id) {
            return ordinals.clone();
        }
        let (mut ordinals, document) = (Bitmap::new(), &mut String::new());
        for id in &self.escaped_ids {
            let candidates = segment.documents.reader.find_candidates(hash_document_id(id));
            ordinals.extend(candidates.filter(|&ordinal| {
                segment.load_unpatched_document(ordinal, document);
                extract_document_id(document, primary_key).is_ok_and(|stored_id| stored_id == id)
            }));
        }
        let (ordinals, mut cached) = (Arc::new(ordinals), self.ordinals.write());
        if cached.len() == MAX_CACHED_SEGMENT_COUNT {
            cached.clear();
        }
        cached.insert(segment.id, ordinals.clone());
        ordinals
    }
}

#[derive(Clone, Debug, Hash, Serialize, Deserialize)]
pub(super) enum DocumentList {
    Ids {
        ids: Arc<IdSet>,
        primary_key: String,
    },
    Sequences(Vec<u64>),
    /// Since cluster version 5.
    Selection(Arc<RuleSelection>),
}

/// The listed documents of one segment. Like a posting, it includes the deleted ones.
pub(super) struct ListedDocuments {
    pub ordinals: Arc<Bitmap>,
    pub selectivity: f64,
}

impl ListedDocuments {
    /// `select_documents` evaluates an expression on some ordinals of `segment`.
    pub fn new<'l>(
        list: &'l DocumentList,
        segment: &SegmentView,
        select_documents: impl FnOnce(&'l super::Expression, &Bitmap) -> Bitmap,
    ) -> Self {
        let ordinals = match list {
            DocumentList::Ids { ids, primary_key } => ids.find_ordinals(segment, primary_key),
            DocumentList::Sequences(sequences) => {
                Arc::new(sequences.iter().filter_map(|it| find_sequence(segment, *it)).collect())
            }
            DocumentList::Selection(it) => it.find_ordinals(segment, select_documents),
        };
        let selectivity = ordinals.cardinality() as f64 / f64::from(segment.document_count());
        Self { ordinals, selectivity }
    }

    pub fn retain_rows(&self, block: &RowBlock<'_>, mask: &mut [u64]) {
        if self.ordinals.is_empty() {
            return mask.fill(0);
        }
        let kept = &mut [0; RowBlock::MASK_LENGTH][..mask.len()];
        visit_set_bits(mask, |row| {
            kept[row / 64] |= u64::from(self.ordinals.contains(block.ordinals[row])) << (row % 64)
        });
        mask.copy_from_slice(kept);
    }
}

fn find_sequence(segment: &SegmentView, sequence: u64) -> Option<u32> {
    let mut range = 0..segment.document_count();
    while !range.is_empty() {
        let middle = range.start.midpoint(range.end);
        match segment.get_sequence(middle).cmp(&sequence) {
            std::cmp::Ordering::Less => range.start = middle + 1,
            std::cmp::Ordering::Equal => return Some(middle),
            std::cmp::Ordering::Greater => range.end = middle,
        }
    }
    None
}

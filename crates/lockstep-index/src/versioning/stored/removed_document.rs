//! What a floor keeps of the document that its filter removed, so that the older filters and writes
//! that arrive later can still be evaluated.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::history::{FloorCondition, History};
use super::stamp::Stamp;
use crate::iterate_parent_paths;

/// An id keeps the documents of at most this many deletions. Each has the previous one in its stamp.
const MAX_NESTING_DEPTH: usize = 4;

/// The hash seeds of an omitted path and of a path that contains one.
const PATH_SEED: u64 = 0;
const PARENT_SEED: u64 = 1;

/// The hashes of the paths whose values a [`RemovedDocument`] lacks, and of their parents.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct OmittedNames(BTreeSet<u32>);

impl OmittedNames {
    pub fn insert_path(&mut self, path: &str) {
        self.0.insert(hash_path(path, PATH_SEED));
        self.0.extend(iterate_parent_paths(path).map(|parent| hash_path(parent, PARENT_SEED)));
    }

    pub fn may_contain_path(&self, path: &str) -> bool {
        let paths = iterate_parent_paths(path).chain([path]).map(|path| (path, PATH_SEED));
        let mut entries = paths.chain([(path, PARENT_SEED)]);
        !self.0.is_empty() && entries.any(|(path, seed)| self.0.contains(&hash_path(path, seed)))
    }
}

fn hash_path(path: &str, seed: u64) -> u32 {
    twox_hash::XxHash3_64::oneshot_with_seed(seed, path.as_bytes()) as u32
}

pub(crate) struct RemovedDocument {
    /// The fields that filters can read.
    pub json: String,
    pub stamp: Stamp,
    pub omitted_names: OmittedNames,
}

impl RemovedDocument {
    /// Returns `None` if `bytes` is empty or malformed.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let (json, stamp, history, omitted_names): (_, Stamp, History, _) =
            postcard::from_bytes(bytes).ok()?;
        Some(Self { json, stamp: stamp.with_history(history), omitted_names })
    }

    pub fn encode(self) -> Box<[u8]> {
        self.encode_to_depth(MAX_NESTING_DEPTH)
    }

    fn encode_to_depth(mut self, depth: usize) -> Box<[u8]> {
        if let Some(FloorCondition { removed_document, .. }) = &mut self.stamp.history.condition {
            let nested = Self::decode(removed_document).filter(|_| depth > 1);
            *removed_document = nested.map(|it| it.encode_to_depth(depth - 1)).unwrap_or_default();
        }
        let Self { json, stamp, omitted_names } = &self;
        let bytes = postcard::to_stdvec(&(json, stamp, &stamp.history, omitted_names));
        bytes.expect("writing to a Vec cannot fail").into()
    }

    /// Decodes the document of `condition` and the nested ones. Returns `None` if one is malformed.
    pub fn decode_nested(condition: &FloorCondition) -> Option<Vec<Self>> {
        let (mut documents, mut bytes) = (Vec::new(), condition.removed_document.clone());
        while !bytes.is_empty() {
            let document = Self::decode(&bytes)
                .filter(|it| it.stamp.is_well_formed() && documents.len() < MAX_NESTING_DEPTH)?;
            let nested = document.stamp.history.condition.as_ref();
            bytes = nested.map(|it| it.removed_document.clone()).unwrap_or_default();
            documents.push(document);
        }
        Some(documents)
    }
}

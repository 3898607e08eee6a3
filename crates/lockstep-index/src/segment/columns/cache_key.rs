//! The keys of cached conditions and document sets.

use std::hash::{BuildHasher, Hash, RandomState};
use std::sync::LazyLock;

/// Identifies a condition or a set of documents. The hash has secret keys, so a client cannot
/// construct a collision.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct CacheKey(pub(super) [u64; 2]);

impl CacheKey {
    pub fn new(identity: impl Hash) -> Self {
        static HASHERS: LazyLock<[RandomState; 2]> = LazyLock::new(Default::default);
        Self(HASHERS.each_ref().map(|hasher| hasher.hash_one(&identity)))
    }
}

//! Counts what one API key, or the whole node, is using, so that no key can take all of a resource.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use tokio::sync::Semaphore;

use super::search_rate::Allowances;
use super::semaphore::SearchSemaphore;

#[derive(Clone, Copy, strum::EnumCount)]
pub(crate) enum Resource {
    /// An authorized request, which occupies a connection.
    Request,
    /// A large body of a write.
    Upload,
    /// A large body of a search or another read.
    ReadBody,
}

#[derive(Default)]
pub(crate) struct Usage {
    counts: [AtomicUsize; <Resource as strum::EnumCount>::COUNT],
    pub allowances: Allowances,
    /// Changed only under the lock of the search queue.
    pub(super) waiting_search_count: AtomicUsize,
    /// When the search queue last refused this sender.
    pub(super) refused_at: parking_lot::Mutex<Option<tokio::time::Instant>>,
    pub(super) search_permits: OnceLock<SearchSemaphore>,
    pub(super) parse_permits: OnceLock<Semaphore>,
}

/// Counts one use of a resource until it is dropped.
pub(crate) struct UsageGuard {
    usage: Arc<Usage>,
    resource: Resource,
}

impl Usage {
    pub(crate) fn try_acquire(
        self: &Arc<Self>,
        resource: Resource,
        limit: usize,
    ) -> Option<UsageGuard> {
        let increment = |count| (count < limit).then_some(count + 1);
        self.counts[resource as usize].try_update(Relaxed, Relaxed, increment).ok()?;
        Some(UsageGuard { usage: self.clone(), resource })
    }

    pub(crate) fn get_count(&self, resource: Resource) -> usize {
        self.counts[resource as usize].load(Relaxed)
    }
}

impl Drop for UsageGuard {
    fn drop(&mut self) {
        self.usage.counts[self.resource as usize].fetch_sub(1, Relaxed);
    }
}

/// Returns how much of `limit` one key may use: three quarters, and at least one.
pub(crate) fn get_key_share(limit: usize) -> usize {
    (limit - limit.div_ceil(4)).max(1)
}

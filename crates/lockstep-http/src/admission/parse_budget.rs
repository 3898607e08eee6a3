//! Bounds the memory of large requests in their parsed form.

use hyper::header::AUTHORIZATION;
use hyper::http::request::Parts;
use lockstep_types::MemoryBudget;
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::config::MAX_SMALL_BODY_BYTES;

/// The most heap bytes for one byte of a filter. Each condition inside braces repeats their path.
const MAX_EXPANSION: u64 = 200;
/// Parsed requests take at most one in this many bytes of the memory budget's limit.
const LIMIT_DIVISOR: u64 = 4;

/// It has a permit for each byte of text. It reserves nothing in the memory budget, so that indexing
/// never delays a search.
pub(crate) struct ParseBudget {
    semaphore: Semaphore,
    capacity: u32,
}

impl ParseBudget {
    pub fn new(memory_budget: &MemoryBudget) -> Self {
        let text_bytes = memory_budget.limit_bytes() / LIMIT_DIVISOR / MAX_EXPANSION;
        let capacity = text_bytes.clamp(1, u32::MAX.into()) as u32;
        Self { semaphore: Semaphore::new(capacity as usize), capacity }
    }

    /// Waits until the filters in the URL, the tenant token and a body of `body_bytes` may be
    /// parsed. A small request needs no permit.
    pub async fn acquire_permit(
        &self,
        head: &Parts,
        body_bytes: usize,
    ) -> Option<SemaphorePermit<'_>> {
        let token_bytes = head.headers.get(AUTHORIZATION).map_or(0, |value| value.len());
        let text_bytes = (body_bytes + token_bytes + head.uri.query().map_or(0, str::len)) as u64;
        if text_bytes <= MAX_SMALL_BODY_BYTES {
            return None;
        }
        self.semaphore.acquire_many(text_bytes.min(self.capacity.into()) as u32).await.ok()
    }
}

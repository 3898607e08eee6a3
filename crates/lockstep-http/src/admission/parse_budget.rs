//! Bounds the memory of large requests in their parsed form.
//!
//! A read holds its permits while it executes, so tokens and keys have shares, as in admission. A
//! deletion has separate permits, because later writes pass one that waits too long.

use hyper::header::AUTHORIZATION;
use hyper::http::request::Parts;
use lockstep_types::MemoryBudget;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::Instant;

use super::{Sender, TOKEN_BUCKET_COUNT, get_key_share, wait_for_permits};
use crate::config::MAX_SMALL_BODY_BYTES;
use crate::response::ApiResult;

/// The most heap bytes for one byte of a filter. Each condition inside braces repeats their path.
const MAX_EXPANSION: u64 = 200;
/// Parsed reads take at most one in this many bytes of the memory budget's limit, and parsed
/// deletions half as much.
const LIMIT_DIVISOR: u64 = 4;

/// It has a permit for each byte of text. It reserves nothing in the memory budget, so that indexing
/// never delays a search.
pub(crate) struct ParseBudget {
    semaphore: Semaphore,
    capacity: usize,
    token_semaphores: Box<[Semaphore]>,
    master_key_semaphore: Semaphore,
    deletion_semaphore: Semaphore,
}

impl ParseBudget {
    pub fn new(memory_budget: &MemoryBudget) -> Self {
        let text_bytes = memory_budget.limit_bytes() / LIMIT_DIVISOR / MAX_EXPANSION;
        let capacity = text_bytes.clamp(1, u32::MAX.into()) as usize;
        let key_share = get_key_share(capacity);
        let create_token_semaphore = |_| Semaphore::new(get_key_share(key_share));
        Self {
            semaphore: Semaphore::new(capacity),
            capacity,
            token_semaphores: (0..TOKEN_BUCKET_COUNT).map(create_token_semaphore).collect(),
            master_key_semaphore: Semaphore::new(key_share),
            deletion_semaphore: Semaphore::new(capacity.div_ceil(2)),
        }
    }

    /// Waits until the filters in the URL, the tenant token and a body of `body_bytes` may be
    /// parsed, and fails at `deadline`. A small read needs no permit.
    pub async fn acquire_read_permit<'a>(
        &'a self,
        sender: Sender<'a>,
        head: &Parts,
        body_bytes: usize,
        deadline: Instant,
    ) -> ApiResult<Option<Vec<SemaphorePermit<'a>>>> {
        let text_bytes = count_text_bytes(head, body_bytes);
        if text_bytes as u64 <= MAX_SMALL_BODY_BYTES {
            return Ok(None);
        }
        let key_share = get_key_share(self.capacity);
        let token_semaphore = sender
            .token_hash
            .map(|hash| &self.token_semaphores[hash as usize % TOKEN_BUCKET_COUNT]);
        let key_semaphore = sender.key_usage.map_or(&self.master_key_semaphore, |usage| {
            usage.parse_permits.get_or_init(|| Semaphore::new(key_share))
        });
        // Each share exceeds half of `capacity`, so reads above their share execute one at a time.
        let share = if token_semaphore.is_some() { get_key_share(key_share) } else { key_share };
        let mut permits = Vec::new();
        for semaphore in token_semaphore.into_iter().chain([key_semaphore, &self.semaphore]) {
            permits
                .push(wait_for_permits(semaphore, text_bytes.min(share) as u32, deadline).await?);
        }
        Ok(Some(permits))
    }

    /// Waits until a deletion's filter of `body_bytes` may be parsed. A small one needs no permit.
    pub async fn acquire_permit(
        &self,
        head: &Parts,
        body_bytes: usize,
    ) -> Option<SemaphorePermit<'_>> {
        let text_bytes = count_text_bytes(head, body_bytes);
        if text_bytes as u64 <= MAX_SMALL_BODY_BYTES {
            return None;
        }
        let permit_count = text_bytes.min(self.capacity.div_ceil(2)) as u32;
        self.deletion_semaphore.acquire_many(permit_count).await.ok()
    }
}

fn count_text_bytes(head: &Parts, body_bytes: usize) -> usize {
    let token_bytes = head.headers.get(AUTHORIZATION).map_or(0, |value| value.len());
    body_bytes + token_bytes + head.uri.query().map_or(0, str::len)
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use futures::future::join_all;
    use lockstep_types::ErrorCode;

    use super::*;
    use crate::admission::{MAX_WAIT_DURATION, Usage};

    #[tokio::test(start_paused = true)]
    async fn large_reads_of_one_sender_time_out_and_block_no_other_sender_or_deletion() {
        let head = hyper::Request::new(()).into_parts().0;
        for limit_bytes in [500_000_000, 3 << 30] {
            let budget = ParseBudget::new(&MemoryBudget::new(limit_bytes));
            let usages = [Usage::default(), Usage::default()];
            let [key, other_key] =
                usages.each_ref().map(|usage| Sender { key_usage: Some(usage), token_hash: None });
            let [token, other_token] = [1, 2].map(|hash| Sender { token_hash: Some(hash), ..key });
            for (sender, other) in
                [(key, other_key), (token, other_token), (Sender::default(), key)]
            {
                let deadline = Instant::now() + MAX_WAIT_DURATION;
                let acquire_permit =
                    |sender, bytes| budget.acquire_read_permit(sender, &head, bytes, deadline);
                let mut reads = join_all((0..10).map(|_| acquire_permit(sender, 900_000)));
                assert!((&mut reads).now_or_never().is_none());
                assert!(matches!(acquire_permit(other, 73_000).now_or_never(), Some(Ok(Some(_)))));
                assert!(budget.acquire_permit(&head, 1 << 20).now_or_never().is_some());
                let error = reads.await.pop().unwrap().unwrap_err();
                assert_eq!(error.code, ErrorCode::TooManySearchRequests);
            }
        }
    }
}

//! Admission control for searches and other index reads.
//!
//! A search needs a permit, and waits for one in a queue (see `journal/http-search-path.md`).
//!
//! - A queue that stays above its limit refuses new searches at once.
//! - Refusals shrink that limit, because a long queue adds only latency, and idle cores restore it.
//! - Refusals that far outnumber admissions are delayed, so that clients that retry at once cannot
//!   spend the CPU on refusals.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use lockstep_types::ErrorCode;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, SemaphorePermit};
use tokio::time::Instant;

use crate::HttpConfig;
use crate::executor::yield_to_io;
use crate::response::{ApiResult, api_error};

/// How long a search may wait for a permit.
const MAX_WAIT_DURATION: Duration = Duration::from_secs(5);
/// How long after it was last empty the queue may exceed its limit, so that the burst that follows
/// a short stall is served.
const MAX_BURST_DURATION: Duration = Duration::from_millis(250);
/// By what factor the queue may exceed its limit during a burst.
const MAX_BURST_FACTOR: usize = 4;
/// By what factor the limit shrinks at most under sustained overload.
const SHEDDING_DIVISOR: usize = 8;
/// By how much one refusal shrinks the limit. It is slow, so that idle cores between the bursts of
/// a client restore the limit faster than its refusals shrink it.
const LIMIT_DECREMENT_PER_REFUSAL: f64 = 0.125;
/// A higher ratio is a retry storm. Twice the capacity, with one retry of each refusal, gives 3.
const MAX_REFUSALS_PER_ADMISSION: usize = 4;
/// Excess refusals that make a retry storm, as a multiple of `max_waiting_searches`.
const RETRY_STORM_THRESHOLD_FACTOR: usize = 16;
/// How long refusals are delayed after a retry storm was detected.
const RETRY_STORM_DURATION: Duration = Duration::from_secs(1);
/// Limits each connection to 10 refusals a second during a retry storm.
const RETRY_STORM_REFUSAL_DELAY: Duration = Duration::from_millis(100);
/// One delay per step leaves an upload about 10 MB/s on an overloaded node.
const UPLOAD_STEP_BYTES: usize = 128 << 10;
const UPLOAD_STEP_DELAY: Duration = Duration::from_millis(10);
const MAX_SMALL_RESPONSE_BYTES: usize = 1 << 20;
const MAX_BUFFERED_RESPONSE_BYTES: usize = 1 << 30;

struct LargeResponse {
    body: Vec<u8>,
    _permit: OwnedSemaphorePermit,
}

impl AsRef<[u8]> for LargeResponse {
    fn as_ref(&self) -> &[u8] {
        &self.body
    }
}

struct WaitQueue {
    length: usize,
    last_empty_time: Instant,
    adaptive_limit: f64,
}

/// Counts one search in the wait queue until it is dropped.
struct WaitGuard<'a>(&'a Mutex<WaitQueue>);

impl Drop for WaitGuard<'_> {
    fn drop(&mut self) {
        self.0.lock().length -= 1;
    }
}

pub(crate) struct SearchAdmission {
    permits: Semaphore,
    permit_count: usize,
    queue: Mutex<WaitQueue>,
    max_waiting_searches: usize,
    /// Refusals that admissions have not yet offset.
    excess_refusal_count: AtomicUsize,
    retry_storm_end_time: Mutex<Instant>,
    /// One permit for each byte of large responses.
    response_bytes: Arc<Semaphore>,
}

impl SearchAdmission {
    pub(crate) fn new(config: &HttpConfig) -> Self {
        Self {
            permits: Semaphore::new(config.max_concurrent_searches),
            permit_count: config.max_concurrent_searches,
            queue: Mutex::new(WaitQueue {
                length: 0,
                last_empty_time: Instant::now(),
                adaptive_limit: f64::INFINITY,
            }),
            max_waiting_searches: config.max_waiting_searches,
            excess_refusal_count: AtomicUsize::new(0),
            retry_storm_end_time: Mutex::new(Instant::now()),
            response_bytes: Arc::new(Semaphore::new(MAX_BUFFERED_RESPONSE_BYTES)),
        }
    }

    /// Waits for the permission to block the current worker thread with one search.
    pub(crate) async fn acquire_permit(&self) -> ApiResult<SemaphorePermit<'_>> {
        // By default there are two permits per core, so a core is idle.
        if self.permits.available_permits() > self.permit_count / 2 {
            self.queue.lock().adaptive_limit *= 2.0;
        }
        let permit = match self.permits.try_acquire() {
            Ok(permit) => permit,
            Err(_) => self.wait_for_permit().await?,
        };
        let subtract =
            |count: usize| (count > 0).then(|| count.saturating_sub(MAX_REFUSALS_PER_ADMISSION));
        let _ = self.excess_refusal_count.try_update(Relaxed, Relaxed, subtract);
        yield_to_io().await;
        Ok(permit)
    }

    pub(crate) fn count_waiting_searches(&self) -> usize {
        self.queue.lock().length
    }

    /// Delays the bytes `chunk_range` of an upload while searches are backlogged. Storing them
    /// runs at the priority of searches, and would take a tenth of a small node.
    pub(crate) async fn pace_upload(&self, chunk_range: Range<usize>) {
        if chunk_range.start / UPLOAD_STEP_BYTES < chunk_range.end / UPLOAD_STEP_BYTES
            && self.count_waiting_searches() >= self.get_min_queue_limit().div_ceil(2)
        {
            tokio::time::sleep(UPLOAD_STEP_DELAY).await;
        }
    }

    fn get_min_queue_limit(&self) -> usize {
        self.max_waiting_searches.div_ceil(SHEDDING_DIVISOR)
    }

    async fn wait_for_permit(&self) -> ApiResult<SemaphorePermit<'_>> {
        let _guard = self.enter_queue().await?;
        match tokio::time::timeout(MAX_WAIT_DURATION, self.permits.acquire()).await {
            Ok(permit) => Ok(permit.expect("the semaphore is never closed")),
            Err(_) => Err(api_error!(
                ErrorCode::TooManySearchRequests,
                "This node is overloaded: the search did not start within {MAX_WAIT_DURATION:?}."
            )),
        }
    }

    /// Refuses a search that the queue would refuse, before it is parsed.
    pub(crate) async fn check_capacity(&self) -> ApiResult<()> {
        if self.permits.available_permits() == 0 {
            self.enter_queue().await?;
        }
        Ok(())
    }

    /// Counts a large response toward the limit of buffered responses until it has been sent.
    pub(crate) fn admit_response(&self, body: Vec<u8>) -> ApiResult<Bytes> {
        if body.len() <= MAX_SMALL_RESPONSE_BYTES {
            return Ok(body.into());
        }
        let size_bytes = body.len().try_into().unwrap_or(u32::MAX);
        match self.response_bytes.clone().try_acquire_many_owned(size_bytes) {
            Ok(permit) => Ok(Bytes::from_owner(LargeResponse { body, _permit: permit })),
            Err(_) => Err(api_error!(
                ErrorCode::TooManySearchRequests,
                "This node is overloaded: large responses that clients have not yet received \
                 would exceed {MAX_BUFFERED_RESPONSE_BYTES} bytes."
            )),
        }
    }

    async fn enter_queue(&self) -> ApiResult<WaitGuard<'_>> {
        let now = Instant::now();
        if let Some(guard) = self.try_enter_queue(now) {
            return Ok(guard);
        }
        if self.detect_retry_storm(now) {
            tokio::time::sleep(RETRY_STORM_REFUSAL_DELAY).await;
        }
        Err(api_error!(
            ErrorCode::TooManySearchRequests,
            "This node is overloaded: it has reached `--max-waiting-searches` ({}).",
            self.max_waiting_searches
        ))
    }

    /// Counts one refusal, and returns whether it is part of a retry storm.
    fn detect_retry_storm(&self, now: Instant) -> bool {
        let mut end_time = self.retry_storm_end_time.lock();
        let max_excess_count = self.max_waiting_searches * RETRY_STORM_THRESHOLD_FACTOR;
        if now >= *end_time && self.excess_refusal_count.fetch_add(1, Relaxed) >= max_excess_count {
            self.excess_refusal_count.store(0, Relaxed);
            *end_time = now + RETRY_STORM_DURATION;
        }
        now < *end_time
    }

    fn try_enter_queue(&self, now: Instant) -> Option<WaitGuard<'_>> {
        let limit = self.max_waiting_searches;
        let mut queue = self.queue.lock();
        if queue.length == 0 {
            queue.last_empty_time = now;
        }
        let is_burst = now - queue.last_empty_time < MAX_BURST_DURATION;
        let fixed_limit = if is_burst { limit * MAX_BURST_FACTOR } else { limit };
        let max_length = queue.adaptive_limit.min(fixed_limit as f64);
        if (queue.length as f64) < max_length {
            queue.length += 1;
            return Some(WaitGuard(&self.queue));
        }
        let min_limit = self.get_min_queue_limit() as f64;
        queue.adaptive_limit = min_limit.max(max_length - LIMIT_DECREMENT_PER_REFUSAL);
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn queue_limit_follows_bursts_and_overload() {
        const LIMIT: usize = 16;
        let config = HttpConfig { max_waiting_searches: LIMIT, ..HttpConfig::default() };
        let admission = SearchAdmission::new(&config);
        let fill_queue =
            |now| Vec::from_iter(std::iter::from_fn(|| admission.try_enter_queue(now)));
        let start_time = Instant::now();

        let mut guards = fill_queue(start_time);
        assert_eq!(admission.count_waiting_searches(), LIMIT * MAX_BURST_FACTOR);

        for _ in 0..1000 {
            assert!(admission.try_enter_queue(start_time).is_none());
        }
        guards.truncate(1);
        guards.extend(fill_queue(start_time));
        assert_eq!(admission.count_waiting_searches(), LIMIT / SHEDDING_DIVISOR);

        guards.clear();
        for _ in 0..(SHEDDING_DIVISOR * MAX_BURST_FACTOR).ilog2() {
            assert!(futures::executor::block_on(admission.acquire_permit()).is_ok());
        }
        guards.push(admission.try_enter_queue(start_time).unwrap());
        guards.extend(fill_queue(start_time + MAX_BURST_DURATION));
        assert_eq!(admission.count_waiting_searches(), LIMIT);
    }

    /// Runs `client_count` clients for 10 s of simulated time. Each search takes 1 ms, and each
    /// refusal is retried after `retry_delay`. Returns the admission count and the refusal latencies.
    fn simulate_clients(client_count: usize, retry_delay: Duration) -> (usize, Vec<Duration>) {
        let config = HttpConfig {
            max_concurrent_searches: 1,
            max_waiting_searches: 8,
            ..HttpConfig::default()
        };
        let admission = SearchAdmission::new(&config);
        let results = Mutex::new((0, Vec::new()));
        let run_client = async |_| loop {
            let start_time = Instant::now();
            if let Ok(_permit) = admission.acquire_permit().await {
                results.lock().0 += 1;
                tokio::time::sleep(Duration::from_millis(1)).await;
            } else {
                results.lock().1.push(start_time.elapsed());
                tokio::time::sleep(retry_delay).await;
            }
        };
        let mut builder = tokio::runtime::Builder::new_current_thread();
        builder.enable_time().start_paused(true).build().unwrap().block_on(async {
            let clients = futures::future::join_all((0..client_count).map(run_client));
            let _: Result<Vec<()>, _> =
                tokio::time::timeout(Duration::from_secs(10), clients).await;
        });
        results.into_inner()
    }

    #[tokio::test(start_paused = true)]
    async fn bursts_below_the_capacity_are_served_after_an_overload() {
        let config = HttpConfig {
            max_concurrent_searches: 16,
            max_waiting_searches: 256,
            ..HttpConfig::default()
        };
        let admission = SearchAdmission::new(&config);
        let execute_search = async |_| {
            let _permit = admission.acquire_permit().await.ok()?;
            tokio::time::sleep(Duration::from_millis(1)).await;
            Some(())
        };
        let count_served = async |burst_size| {
            let outcomes = futures::future::join_all((0..burst_size).map(execute_search)).await;
            outcomes.iter().flatten().count()
        };
        // The slow search keeps the node from ever being entirely idle.
        let _slow_search_permit = admission.acquire_permit().await.unwrap();
        assert_eq!(count_served(10_000).await, 15 + 256 * MAX_BURST_FACTOR);
        assert_eq!(admission.queue.lock().adaptive_limit, 32.0);
        for _ in 0..10 {
            assert_eq!(count_served(128).await, 128);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn uploads_are_paced_only_while_searches_are_backlogged() {
        let admission = SearchAdmission::new(&HttpConfig::default());
        let start_time = Instant::now();
        let mut guards = vec![admission.try_enter_queue(start_time)];
        admission.pace_upload(0..UPLOAD_STEP_BYTES).await;
        assert_eq!(start_time.elapsed(), Duration::ZERO);
        guards
            .resize_with(admission.get_min_queue_limit(), || admission.try_enter_queue(start_time));
        for offset in (0..UPLOAD_STEP_BYTES).step_by(64) {
            admission.pace_upload(offset..offset + 64).await;
        }
        assert_eq!(start_time.elapsed(), UPLOAD_STEP_DELAY);
    }

    #[test]
    fn immediate_retries_cause_a_bounded_number_of_refusals() {
        let (admission_count, refusal_latencies) = simulate_clients(100, Duration::from_millis(1));
        assert!(admission_count >= 9990, "admission_count is {admission_count}");
        // Without the delay, there are almost 100 refusals per admission.
        assert!(refusal_latencies.len() <= 2 * admission_count, "{}", refusal_latencies.len());
        assert!(refusal_latencies.iter().all(|latency| *latency <= RETRY_STORM_REFUSAL_DELAY));
    }

    #[test]
    fn refusals_are_immediate_without_a_retry_storm() {
        let (admission_count, refusal_latencies) = simulate_clients(150, Duration::from_millis(50));
        assert!(admission_count >= 9990, "admission_count is {admission_count}");
        assert!(refusal_latencies.len() > 2 * admission_count, "{}", refusal_latencies.len());
        assert!(refusal_latencies.iter().all(Duration::is_zero));
    }

    #[test]
    fn limits_the_total_size_of_large_responses() {
        let admission = SearchAdmission::new(&HttpConfig::default());
        let admit = |size_bytes| admission.admit_response(vec![0; size_bytes]);
        let unsent_response = admit(MAX_BUFFERED_RESPONSE_BYTES).unwrap();
        assert!(admit(MAX_SMALL_RESPONSE_BYTES).is_ok());
        assert!(admit(MAX_SMALL_RESPONSE_BYTES + 1).is_err());
        drop(unsent_response);
        assert!(admit(MAX_SMALL_RESPONSE_BYTES + 1).is_ok());
    }
}

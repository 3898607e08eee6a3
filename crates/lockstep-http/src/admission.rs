//! Admission control for searches and other index reads.
//!
//! A search runs on the worker thread that parsed it, which saves two thread hops. Three rules
//! keep the server responsive nevertheless (see `journal/http-search-path.md`):
//!
//! - The runtime has more workers than there are search permits, so a worker is always free to
//!   read, queue and refuse requests.
//! - A watchdog wakes such a worker while searches run. Without it, tokio leaves the I/O driver
//!   unpolled when the worker that last polled it is busy and all others are parked.
//! - A queue that stays above its limit refuses new searches at once.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use bytes::Bytes;
use lockstep_types::ErrorCode;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, SemaphorePermit};

use crate::HttpConfig;
use crate::response::{ApiResult, api_error};

/// How long a search may wait for a permit.
const MAX_WAIT_DURATION: Duration = Duration::from_secs(5);
/// How long after it was last empty the queue may exceed its limit, so that the burst that follows
/// a short stall is served.
const MAX_BURST_DURATION: Duration = Duration::from_millis(250);
/// By what factor the queue may exceed its limit during a burst.
const MAX_BURST_FACTOR: usize = 4;
const WATCHDOG_INTERVAL: Duration = Duration::from_millis(2);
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
}

/// Counts one search in the wait queue until it is dropped.
struct WaitGuard<'a>(&'a Mutex<WaitQueue>);

impl Drop for WaitGuard<'_> {
    fn drop(&mut self) {
        self.0.lock().length -= 1;
    }
}

struct SearchActivity {
    permits: Semaphore,
    /// Set by every search and cleared by every watchdog tick.
    has_started_search: AtomicBool,
}

pub(crate) struct SearchAdmission {
    activity: Arc<SearchActivity>,
    queue: Mutex<WaitQueue>,
    max_waiting_searches: usize,
    /// One permit for each byte of large responses.
    response_bytes: Arc<Semaphore>,
    watchdog: Thread,
}

impl SearchAdmission {
    pub(crate) fn start(config: &HttpConfig, http_runtime: Handle) -> io::Result<Self> {
        let permit_count = config.max_concurrent_searches;
        let activity = Arc::new(SearchActivity {
            permits: Semaphore::new(permit_count),
            has_started_search: AtomicBool::new(false),
        });
        let weak_activity = Arc::downgrade(&activity);
        let watchdog =
            thread::Builder::new().name("http-watchdog".to_owned()).spawn(move || {
                while let Some(activity) = weak_activity.upgrade() {
                    if activity.permits.available_permits() < permit_count {
                        // The woken worker steals queued tasks, then parks on the I/O driver.
                        http_runtime.spawn(async {});
                    } else if !activity.has_started_search.swap(false, Ordering::SeqCst) {
                        thread::park_timeout(Duration::from_secs(1));
                    }
                    thread::sleep(WATCHDOG_INTERVAL);
                }
            })?;
        Ok(Self {
            activity,
            queue: Mutex::new(WaitQueue { length: 0, last_empty_time: Instant::now() }),
            max_waiting_searches: config.max_waiting_searches,
            response_bytes: Arc::new(Semaphore::new(MAX_BUFFERED_RESPONSE_BYTES)),
            watchdog: watchdog.thread().clone(),
        })
    }

    /// Waits for the permission to block the current worker thread with one search.
    pub(crate) async fn acquire_permit(&self) -> ApiResult<SemaphorePermit<'_>> {
        let permit = match self.activity.permits.try_acquire() {
            Ok(permit) => permit,
            Err(_) => self.wait_for_permit().await?,
        };
        self.activity.has_started_search.store(true, Ordering::Relaxed);
        // Makes a system call only if the watchdog is parked.
        self.watchdog.unpark();
        Ok(permit)
    }

    pub(crate) fn count_waiting_searches(&self) -> usize {
        self.queue.lock().length
    }

    async fn wait_for_permit(&self) -> ApiResult<SemaphorePermit<'_>> {
        let _guard = self.enter_queue(Instant::now())?;
        match tokio::time::timeout(MAX_WAIT_DURATION, self.activity.permits.acquire()).await {
            Ok(permit) => Ok(permit.expect("the semaphore is never closed")),
            Err(_) => Err(api_error!(
                ErrorCode::TooManySearchRequests,
                "This node is overloaded: the search did not start within {MAX_WAIT_DURATION:?}."
            )),
        }
    }

    /// Refuses a search that the queue would refuse, before it is parsed.
    pub(crate) fn check_capacity(&self) -> ApiResult<()> {
        if self.activity.permits.available_permits() == 0 {
            self.enter_queue(Instant::now())?;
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

    fn enter_queue(&self, now: Instant) -> ApiResult<WaitGuard<'_>> {
        let limit = self.max_waiting_searches;
        let mut queue = self.queue.lock();
        if queue.length == 0 {
            queue.last_empty_time = now;
        }
        let is_burst = now - queue.last_empty_time < MAX_BURST_DURATION;
        if queue.length < if is_burst { limit * MAX_BURST_FACTOR } else { limit } {
            queue.length += 1;
            return Ok(WaitGuard(&self.queue));
        }
        drop(queue);
        Err(api_error!(
            ErrorCode::TooManySearchRequests,
            "This node is overloaded: it has reached `--max-waiting-searches` ({limit})."
        ))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn admits_a_burst_and_refuses_a_standing_queue() {
        let config = HttpConfig { max_waiting_searches: 2, ..HttpConfig::default() };
        let admission = SearchAdmission::start(&config, Handle::current()).unwrap();
        let start_time = Instant::now();
        let mut guards: Vec<_> =
            (0..2 * MAX_BURST_FACTOR).map(|_| admission.enter_queue(start_time).unwrap()).collect();
        assert!(admission.enter_queue(start_time).is_err());

        let error = admission.enter_queue(start_time + MAX_BURST_DURATION).err().unwrap();
        assert_eq!(error.code, ErrorCode::TooManySearchRequests);

        guards.truncate(1);
        assert_eq!(admission.count_waiting_searches(), 1);
        assert!(admission.enter_queue(start_time + MAX_BURST_DURATION).is_ok());
    }

    #[tokio::test]
    async fn limits_the_total_size_of_large_responses() {
        let admission = SearchAdmission::start(&HttpConfig::default(), Handle::current()).unwrap();
        let admit = |size_bytes| admission.admit_response(vec![0; size_bytes]);
        let unsent_response = admit(MAX_BUFFERED_RESPONSE_BYTES).unwrap();
        assert!(admit(MAX_SMALL_RESPONSE_BYTES).is_ok());
        assert!(admit(MAX_SMALL_RESPONSE_BYTES + 1).is_err());
        drop(unsent_response);
        assert!(admit(MAX_SMALL_RESPONSE_BYTES + 1).is_ok());
    }
}

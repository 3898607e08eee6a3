//! Admission control for searches and other index reads (see `journal/http-search-path.md`).
//!
//! - A search needs a permit of its tenant token, of its key and of the node, in that order. The
//!   first two have fewer permits, so other clients always find one soon.
//! - A search that ends passes its permits to a similar one that waits (`affinity.rs`).
//! - A queue above its limit defers new searches. If it stays there, it refuses them at once.
//! - Refusals shrink that limit, because a long queue adds only latency, and idle cores restore it.
//! - Each admission allows a few immediate refusals, so retries cannot take the CPU from searches.

mod disconnects;
pub(crate) mod parse_budget;
mod queue;
mod search_rate;
mod semaphore;
#[cfg(test)]
mod tests;
mod usage;
pub(crate) mod writes;

use std::io;
use std::os::fd::RawFd;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use lockstep_types::{ErrorCode, MemoryBudget, MemoryReservation, WorkContext};
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{Instant, timeout};

use self::disconnects::{DisconnectMonitor, MonitoredSearch};
use self::queue::{WaitGuard, WaitQueue};
use self::semaphore::{Permits, SearchSemaphore};
pub(crate) use self::usage::{Resource, Usage, UsageGuard, get_key_share};
use crate::HttpConfig;
use crate::affinity::{Affinity, QueueTicket};
use crate::config::PAGING_CONCURRENCY_FACTOR;
use crate::executor::{wait_with_ticket, yield_to_io};
use crate::response::{ApiResult, api_error};

/// How long a search may wait for a permit.
pub(crate) const MAX_WAIT_DURATION: Duration = Duration::from_secs(5);
/// Twice the capacity, with one retry of each refusal, takes 2.4 to 3.3.
const REFUSALS_PER_ADMISSION: usize = 4;
const MAX_REFUSAL_BURST: usize = 4096;
/// A shorter delay lets many clients exceed that rate: 10,000 would cause 100,000 refusals a second
/// at 100 ms.
const MAX_REFUSAL_DELAY: Duration = Duration::from_secs(2);
/// A larger response draws on the memory budget until it has been sent.
const MAX_SMALL_RESPONSE_BYTES: usize = 1 << 20;
/// Tenant tokens are not stored, so those with equal hashes modulo this count share their permits.
const TOKEN_BUCKET_COUNT: usize = 4096;

/// The sender of a search. The default is the master key, which no share limits.
#[derive(Clone, Copy, Default)]
pub(crate) struct Sender<'a> {
    pub key_usage: Option<&'a Usage>,
    pub token_hash: Option<u64>,
}

/// The permission to block the current worker thread with one search.
pub(crate) struct SearchPermit<'a> {
    _permits: [Option<Permits<'a>>; 3],
    disconnects: &'a DisconnectMonitor,
    monitored_search: Option<MonitoredSearch<'a>>,
}

impl SearchPermit<'_> {
    /// Cancels `work` if the client of `socket` disconnects. The socket must outlive the permit.
    pub(crate) fn cancel_on_disconnect(&mut self, socket: RawFd, work: &WorkContext) {
        self.monitored_search = Some(self.disconnects.monitor_search(socket, work));
    }
}

struct LargeResponse {
    body: Vec<u8>,
    _reservation: MemoryReservation,
}

impl AsRef<[u8]> for LargeResponse {
    fn as_ref(&self) -> &[u8] {
        &self.body
    }
}

pub(crate) struct SearchAdmission {
    /// Every semaphore has `PAGING_CONCURRENCY_FACTOR` permits for each search that it allows.
    permits: SearchSemaphore,
    max_search_count: usize,
    is_paging: Arc<AtomicBool>,
    admitted_count: AtomicU64,
    token_usages: Box<[Usage]>,
    queue: WaitQueue,
    refusal_permits: Semaphore,
    disconnects: DisconnectMonitor,
    memory_budget: MemoryBudget,
}

impl SearchAdmission {
    pub(crate) fn start(config: &HttpConfig, is_paging: Arc<AtomicBool>) -> io::Result<Self> {
        Ok(Self {
            permits: create_semaphore(config.max_concurrent_searches),
            max_search_count: config.max_concurrent_searches,
            is_paging,
            admitted_count: AtomicU64::new(0),
            token_usages: (0..TOKEN_BUCKET_COUNT).map(|_| Usage::default()).collect(),
            queue: WaitQueue::new(config.max_waiting_searches),
            refusal_permits: Semaphore::new(MAX_REFUSAL_BURST),
            disconnects: DisconnectMonitor::start()?,
            memory_budget: config.memory_budget.clone(),
        })
    }

    /// A search that `has_waited` for a task is exempt from the queue's limit, because all that
    /// wait for one task become ready at once.
    pub(crate) async fn acquire_permit<'a>(
        &'a self,
        sender: Sender<'a>,
        has_waited: bool,
    ) -> ApiResult<SearchPermit<'a>> {
        self.acquire_permit_with_affinity(sender, has_waited, None).await
    }

    /// While it waits, a search with an `affinity` may pass others that have one, and be passed.
    pub(crate) async fn acquire_permit_with_affinity<'a>(
        &'a self,
        sender: Sender<'a>,
        has_waited: bool,
        affinity: Option<Affinity>,
    ) -> ApiResult<SearchPermit<'a>> {
        // By default there are two permits per core, so a core is idle.
        let available_count = self.permits.count_available_permits();
        if available_count > self.max_search_count * PAGING_CONCURRENCY_FACTOR / 2 {
            self.queue.double_limit();
        }
        let permit_count = self.get_permits_per_search();
        let mut permits = [const { None }; 3];
        let (mut wait_guard, mut wait_start) = (None, None);
        for (permit, semaphore) in permits.iter_mut().zip(self.list_semaphores(sender)) {
            let Some(semaphore) = semaphore else { continue };
            *permit = semaphore.try_acquire_permits(permit_count, affinity);
            if permit.is_none() {
                if wait_guard.is_none() && !has_waited {
                    wait_guard.insert(self.enter_queue(sender)?).wait_until_resumed().await;
                }
                let arrival_time = *wait_start.get_or_insert_with(Instant::now);
                let ticket = affinity.map(|affinity| QueueTicket { affinity, arrival_time });
                let grant =
                    wait_with_ticket(ticket, semaphore.acquire_permits(permit_count, ticket));
                *permit = Some(wait_until_deadline(grant, arrival_time + MAX_WAIT_DURATION).await?);
            }
        }
        drop(wait_guard);
        self.admitted_count.fetch_add(1, Relaxed);
        match self.refusal_permits.available_permits() {
            // Only clients that retry without end use up a whole burst.
            0 => self.refusal_permits.add_permits(1),
            1..MAX_REFUSAL_BURST => self.refusal_permits.add_permits(REFUSALS_PER_ADMISSION),
            _ => {}
        }
        yield_to_io().await;
        Ok(SearchPermit {
            _permits: permits,
            disconnects: &self.disconnects,
            monitored_search: None,
        })
    }

    fn get_permits_per_search(&self) -> usize {
        if self.is_paging.load(Relaxed) { 1 } else { PAGING_CONCURRENCY_FACTOR }
    }

    fn get_token_usage(&self, sender: Sender<'_>) -> Option<&Usage> {
        sender.token_hash.map(|hash| &self.token_usages[hash as usize % TOKEN_BUCKET_COUNT])
    }

    fn list_semaphores<'a>(&'a self, sender: Sender<'a>) -> [Option<&'a SearchSemaphore>; 3] {
        let key_share = get_key_share(self.max_search_count);
        let get_permits = |usage: Option<&'a Usage>, count| {
            usage.map(|usage| usage.search_permits.get_or_init(|| create_semaphore(count)))
        };
        [
            get_permits(self.get_token_usage(sender), get_key_share(key_share)),
            get_permits(sender.key_usage, key_share),
            Some(&self.permits),
        ]
    }

    /// Refuses a search that the queue would refuse, before it is parsed.
    pub(crate) fn check_capacity(&self, sender: Sender<'_>) -> ApiResult<()> {
        let semaphores = self.list_semaphores(sender);
        let permit_count = self.get_permits_per_search();
        if semaphores.iter().flatten().any(|it| it.count_available_permits() < permit_count) {
            self.enter_queue(sender)?;
        }
        Ok(())
    }

    fn enter_queue<'a>(&'a self, sender: Sender<'a>) -> ApiResult<WaitGuard<'a>> {
        let usage = self.get_token_usage(sender).or(sender.key_usage);
        self.queue.try_enter(usage, Instant::now()).ok_or_else(|| {
            api_error!(
                ErrorCode::TooManySearchRequests,
                "This node is overloaded: it has reached `--max-waiting-searches` ({}).",
                self.queue.max_length()
            )
        })
    }

    /// Waits until the refusal of a search may be sent to its client.
    pub(crate) async fn pace_refusal(&self) {
        if let Ok(Ok(permit)) = timeout(MAX_REFUSAL_DELAY, self.refusal_permits.acquire()).await {
            permit.forget();
        }
    }

    pub(crate) fn count_admitted_searches(&self) -> u64 {
        self.admitted_count.load(Relaxed)
    }

    pub(crate) fn count_waiting_searches(&self) -> usize {
        self.queue.get_length()
    }

    /// Whether enough searches wait that another would add latency without adding throughput.
    pub(crate) fn is_backlogged(&self) -> bool {
        self.queue.get_length() >= self.queue.get_min_limit().div_ceil(2)
    }

    /// Counts a large response toward the memory budget until it has been sent.
    pub(crate) fn admit_response(&self, body: Vec<u8>) -> ApiResult<Bytes> {
        if body.len() <= MAX_SMALL_RESPONSE_BYTES {
            return Ok(body.into());
        }
        match self.memory_budget.try_reserve(body.len() as u64) {
            Some(_reservation) => Ok(Bytes::from_owner(LargeResponse { body, _reservation })),
            None => Err(api_error!(
                ErrorCode::TooManySearchRequests,
                "This node is overloaded: a response of {} bytes exceeds what is left of \
                 `--memory-budget-bytes`.",
                body.len()
            )),
        }
    }
}

fn create_semaphore(search_count: usize) -> SearchSemaphore {
    SearchSemaphore::new(search_count * PAGING_CONCURRENCY_FACTOR)
}

async fn wait_for_permits(
    semaphore: &Semaphore,
    permit_count: u32,
    deadline: Instant,
) -> ApiResult<SemaphorePermit<'_>> {
    let permit = wait_until_deadline(semaphore.acquire_many(permit_count), deadline).await?;
    Ok(permit.expect("the semaphore is never closed"))
}

/// Refuses the search unless `admission` completes by `deadline`.
pub(crate) async fn wait_until_deadline<T>(
    admission: impl Future<Output = T>,
    deadline: Instant,
) -> ApiResult<T> {
    tokio::time::timeout_at(deadline, admission).await.map_err(|_| {
        api_error!(
            ErrorCode::TooManySearchRequests,
            "This node is overloaded: the search did not start within {MAX_WAIT_DURATION:?}."
        )
    })
}

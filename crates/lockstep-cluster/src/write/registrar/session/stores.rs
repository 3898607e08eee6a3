//! Stores the payloads of writes on a majority (I6). The small ones of one pass share their messages.

use std::sync::Arc;
use std::time::Duration;

use lockstep_payload::PayloadError;
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout_at};

use super::Session;
use super::jobs::JobResult;
use super::pending_store::{PendingStore, StoreResult};
use crate::apply::TaskCost;
use crate::write::messages::{build_overtaken_error, compute_max_store_duration};
use crate::write::registrar::Registrar;
use crate::write::registrar::entry::{JobHandle, Listing, WriteState};
use crate::write::registrar::order::Position;

/// The payloads of listed writes that are stored at once. A new leader would otherwise store a
/// thousand together, all of which would time out.
const MAX_LISTED_STORE_COUNT: usize = 32;

/// Up to this size, a member has space for either all payloads of a group or none.
const MAX_GROUPED_PAYLOAD_BYTES: u64 = 16 << 10;
const MAX_GROUP_BYTES: u64 = 128 << 10;

/// A copy that keeps failing has no use for the time that its size allows. While another write waits for
/// it, it is repeated for only this long.
const BLOCKING_RETRY_TIMEOUT: Duration = Duration::from_secs(1);

pub(super) struct Stores {
    /// Started at the end of the pass.
    group: Vec<PendingStore>,
    group_bytes: u64,
    listed_permits: Arc<Semaphore>,
}

impl Stores {
    pub fn new() -> Self {
        let listed_permits = Arc::new(Semaphore::new(MAX_LISTED_STORE_COUNT));
        Self { group: Vec::new(), group_bytes: 0, listed_permits }
    }
}

async fn store_payloads(registrar: &Registrar, mut stores: Vec<PendingStore>) -> JobResult {
    let Registrar { config, context, .. } = registrar;
    let deadlines = stores.iter_mut().map(|store| {
        let max_duration = compute_max_store_duration(store.get_upload().size_bytes);
        *store.deadline.get_or_insert_with(|| Instant::now() + config.write_timeout + max_duration)
    });
    let deadline = deadlines.min().expect("a group is not empty");
    let (epoch, voter_sets) = context.consensus.read_state(|state| {
        (state.membership_epoch(), Vec::from_iter(state.get_required_voter_sets()))
    });
    let store = async {
        if let [store] = &stores[..] {
            let (id, upload) = (store.id, store.get_upload());
            context
                .payloads
                .store_on_majority(id, upload, &voter_sets, store.is_deletion())
                .await?;
        } else {
            let uploads = Vec::from_iter(stores.iter().map(|store| (store.id, store.get_upload())));
            context.payloads.store_group_on_majority(&uploads, &voter_sets).await?;
        }
        Ok(epoch)
    };
    let epoch = (timeout_at(deadline, store).await)
        .unwrap_or_else(|_| Err(PayloadError::NoMajority("storing it timed out".into())));
    JobResult::Stored(StoreResult { stores, epoch })
}

impl Session<'_> {
    pub(super) fn start_storing(&mut self, position: Position) {
        let (registrar, entry) = (self.registrar, &self.entries[&position]);
        let (submission, deadline) = (entry.get_submission().clone(), entry.times.store_deadline);
        let id = self.payload_ids.issue_id(self.term);
        let store = PendingStore { position, id, submission, deadline };
        let (is_listed, size_bytes) =
            (entry.listing != Listing::Unlisted, store.get_upload().size_bytes);
        // A deletion may use space that the other payloads must leave free.
        let joins_group = !(is_listed || store.is_deletion())
            && store.get_upload().is_inline()
            && size_bytes <= MAX_GROUPED_PAYLOAD_BYTES;
        let mut handle = None;
        if joins_group {
            self.stores.group.push(store);
            self.stores.group_bytes += size_bytes;
            if self.stores.group_bytes >= MAX_GROUP_BYTES {
                self.start_storing_group();
            }
        } else {
            let semaphore = is_listed.then(|| self.stores.listed_permits.clone());
            handle = Some(JobHandle(self.jobs.start_job(async move {
                let _permit = match semaphore {
                    Some(semaphore) => semaphore.acquire_owned().await.ok(),
                    None => None,
                };
                store_payloads(registrar, vec![store]).await
            })));
        }
        self.get_entry(position).state = WriteState::Storing(id, handle);
    }

    pub(super) fn start_storing_group(&mut self) {
        if !self.stores.group.is_empty() {
            self.stores.group_bytes = 0;
            let group = std::mem::take(&mut self.stores.group);
            self.jobs.start_job(store_payloads(self.registrar, group));
        }
    }

    pub(super) fn handle_store_result(&mut self, StoreResult { stores, epoch }: StoreResult) {
        let retry_at = Instant::now() + self.registrar.config.raft.heartbeat_interval;
        for store in stores {
            let Some(entry) = self.entries.get_mut(&store.position) else { continue };
            if !matches!(entry.state, WriteState::Storing(id, _) if id == store.id) {
                continue;
            }
            self.order.wake_write(store.position);
            match &epoch {
                Ok(epoch) => {
                    let is_small = entry.estimate.cost == TaskCost::Small;
                    entry.state = if is_small { WriteState::Ready } else { WriteState::Unprepared };
                    entry.payload = Some((store.get_upload().build_reference(store.id), *epoch));
                }
                Err(error)
                    if *error == PayloadError::NoSpace || Some(retry_at) >= store.deadline =>
                {
                    self.refuse_write(store.position, error.clone().into());
                }
                Err(error) => {
                    entry.state = WriteState::Unstored(retry_at);
                    entry.times.store_deadline = store.deadline;
                    let (since, now) = (&mut entry.times.store_failing_since, Instant::now());
                    let is_blocking = store.submission.has_staged_payload()
                        && self.order.is_blocking(store.position);
                    *since = is_blocking.then(|| since.unwrap_or(now));
                    if since.is_some_and(|since| now - since >= BLOCKING_RETRY_TIMEOUT) {
                        let cause = format!("a conflicting write was waiting for it, and {error}");
                        self.refuse_write(store.position, build_overtaken_error(&cause));
                    }
                }
            }
        }
    }
}

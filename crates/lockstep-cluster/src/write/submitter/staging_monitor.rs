//! Detects an upload whose staging waits for the disk. Its reservation would delay every
//! later write to its index.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;
use futures::{Stream, StreamExt};
use lockstep_types::ApiError;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::write::messages::compute_max_store_duration;

/// Staging may go this long without reading the body, plus the time to store what it has read.
const STALL_TIMEOUT: Duration = Duration::from_secs(1);
const CHECK_INTERVAL: Duration = Duration::from_millis(100);

/// The number of this node's uploads that have stalled and are still being staged.
#[derive(Default)]
pub(super) struct StalledUploads(AtomicUsize);

pub(super) struct StagingMonitor<'a> {
    stalled_uploads: &'a StalledUploads,
    /// `None` while staging waits for the body.
    deadline: Mutex<Option<Instant>>,
    is_stalled: AtomicBool,
}

impl<'a> StagingMonitor<'a> {
    pub fn new(stalled_uploads: &'a StalledUploads) -> Self {
        Self { stalled_uploads, deadline: Mutex::default(), is_stalled: AtomicBool::new(false) }
    }

    /// Returns the items of `body`, and records when they are read.
    pub fn observe_body(
        &self,
        mut body: impl Stream<Item = Result<Bytes, ApiError>> + Unpin,
    ) -> impl Stream<Item = Result<Bytes, ApiError>> {
        let mut read_bytes = 0;
        futures::stream::poll_fn(move |context| {
            let poll = body.poll_next_unpin(context);
            if let Poll::Ready(Some(Ok(chunk))) = &poll {
                read_bytes += chunk.len();
            }
            let store_duration = compute_max_store_duration(read_bytes as u64);
            *self.deadline.lock() =
                poll.is_ready().then(|| Instant::now() + STALL_TIMEOUT + store_duration);
            poll
        })
    }

    /// Returns once this upload has stalled, and at once if another one is stalled.
    pub async fn wait_for_stall(&self) {
        if self.stalled_uploads.0.load(Ordering::Relaxed) > 0 {
            return;
        }
        while self.deadline.lock().is_none_or(|deadline| Instant::now() < deadline) {
            sleep(CHECK_INTERVAL).await;
        }
        if !self.is_stalled.swap(true, Ordering::Relaxed) {
            self.stalled_uploads.0.fetch_add(1, Ordering::Relaxed);
        }
    }
}

impl Drop for StagingMonitor<'_> {
    fn drop(&mut self) {
        self.stalled_uploads
            .0
            .fetch_sub(usize::from(*self.is_stalled.get_mut()), Ordering::Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tokio::time::timeout;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_staging_that_stops_reading_is_stalled() {
        let stalled_uploads = StalledUploads::default();
        let monitor = StagingMonitor::new(&stalled_uploads);
        let (sender, receiver) = futures::channel::mpsc::unbounded();
        let mut body = monitor.observe_body(receiver);
        assert!(body.next().now_or_never().is_none());
        assert!(timeout(10 * STALL_TIMEOUT, monitor.wait_for_stall()).await.is_err());

        sender.unbounded_send(Ok(Bytes::from_static(b"[]"))).unwrap();
        body.next().await.unwrap().unwrap();
        assert!(timeout(STALL_TIMEOUT / 2, monitor.wait_for_stall()).await.is_err());
        assert!(timeout(STALL_TIMEOUT, monitor.wait_for_stall()).await.is_ok());

        let other = StagingMonitor::new(&stalled_uploads);
        assert!(other.wait_for_stall().now_or_never().is_some());
        drop(body);
        drop(monitor);
        assert!(other.wait_for_stall().now_or_never().is_none());
    }
}

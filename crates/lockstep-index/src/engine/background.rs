//! The background threads of an engine.

use std::io;
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use lockstep_types::EngineError;

use super::merge_worker::{MergeClass, MergeWorker};
use super::preparer::MIN_REFRESH_CHANGE_COUNT;
use super::{Components, maintenance};
use crate::catch_failures;

const COLLECTION_INTERVAL: Duration = Duration::from_secs(1);
const MERGE_POLL_INTERVAL: Duration = Duration::from_millis(200);
const REFRESH_INTERVAL: Duration = Duration::from_millis(50);
const RETRY_INTERVAL: Duration = Duration::from_secs(2);

/// Large merges with less input have a worker of their own, and never wait for the largest ones.
const MEDIUM_MERGE_BYTES: u64 = 128 << 20;

/// Stops and joins the threads when it is dropped.
pub(super) struct BackgroundThreads {
    components: Arc<Components>,
    /// The last one runs small merges.
    threads: Vec<JoinHandle<()>>,
}

impl BackgroundThreads {
    pub fn start(components: &Arc<Components>, merges_in_background: bool) -> io::Result<Self> {
        let mut background = Self { components: components.clone(), threads: Vec::new() };
        // It waits neither for the disk nor for `update_lock`, so the heap stays bounded if they stall.
        background.spawn_loop("index-release", COLLECTION_INTERVAL, |components| {
            components.preparer.cache.discard_expired();
            components.split_cache.discard_expired();
            let finished_batches = std::mem::take(&mut *components.finished_batches.lock());
            drop(finished_batches);
            components.publisher.release_replaced_versions(Instant::now());
            Ok(false)
        })?;
        background.spawn_loop("index-collect", COLLECTION_INTERVAL, |components| {
            // Without searches, the events of this process's own writes would overflow their queue.
            components.files.check_unmodified().ok();
            let result = catch_failures(|| {
                components.files.restore_directory().inspect_err(|_| {
                    if let Err(error) = components.checkpointer.repair_checkpoint_file() {
                        tracing::warn!(%error, "cannot restore the checkpoint file");
                    }
                })?;
                components.checkpointer.refresh_checkpoint()?;
                maintenance::map_packed_sections(&components.publisher)
            });
            components.checkpointer.delete_unused_files();
            result.map(|()| false)
        })?;
        if !merges_in_background {
            return Ok(background);
        }
        background.spawn_loop("index-compact", MERGE_POLL_INTERVAL, |components| {
            let (files, is_stopping) =
                (components.files.with_headroom(), || components.merges.is_stopping());
            catch_failures(|| {
                maintenance::compact_layers(&files, &components.publisher, Some(&is_stopping))
            })
        })?;
        background.spawn_loop("index-refresh", REFRESH_INTERVAL, |components| {
            catch_failures(|| {
                components.preparer.refresh_preparations(MIN_REFRESH_CHANGE_COUNT).map(|()| false)
            })
        })?;
        let large_classes =
            [MEDIUM_MERGE_BYTES..u64::MAX, MEDIUM_MERGE_BYTES..u64::MAX, 0..MEDIUM_MERGE_BYTES]
                .map(|input_bytes| MergeClass::Large { input_bytes });
        for class in large_classes.into_iter().chain([MergeClass::create_small()?]) {
            let mut worker = MergeWorker::new(class);
            background.spawn_loop("index-merge", MERGE_POLL_INTERVAL, move |components| {
                worker.run_next_merge(&components.merges)
            })?;
        }
        Ok(background)
    }

    pub fn wake_small_merge_worker(&self) {
        self.threads.last().inspect(|handle| handle.thread().unpark());
    }

    /// `step` returns whether it has more work at once, and otherwise repeats after `interval`.
    fn spawn_loop(
        &mut self,
        name: &'static str,
        interval: Duration,
        mut step: impl FnMut(&Components) -> Result<bool, EngineError> + Send + 'static,
    ) -> io::Result<()> {
        let components = self.components.clone();
        self.threads.push(thread::Builder::new().name(name.to_owned()).spawn(move || {
            while !components.merges.is_stopping() {
                match step(&components) {
                    Ok(true) => {}
                    Ok(false) => thread::park_timeout(interval),
                    Err(_) if components.merges.is_stopping() => {}
                    Err(error) => {
                        tracing::warn!(%error, thread = name, "background work on the index failed");
                        if let EngineError::Corrupt(cause) = error {
                            *components.suspected_corruption.lock() = Some(cause);
                        }
                        thread::park_timeout(RETRY_INTERVAL);
                    }
                }
            }
        })?);
        Ok(())
    }
}

impl Drop for BackgroundThreads {
    fn drop(&mut self) {
        self.components.merges.stop();
        self.components.publisher.cancel_reservation();
        for handle in self.threads.drain(..) {
            handle.thread().unpark();
            if handle.join().is_err() {
                tracing::error!("a background thread of the index engine panicked");
            }
        }
    }
}

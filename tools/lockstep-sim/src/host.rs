//! A simulated machine and the node process on it.
//!
//! Each process has its own single-threaded tokio runtime with a paused clock. A step runs it for
//! [`STEP_DURATION`] of that clock. A pause omits steps, and a crash drops the runtime.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use lockstep_cluster::{ClusterConfig, Node};
use lockstep_runtime::{Disk, Random, Runtime};
use parking_lot::Mutex;

use crate::config::RUNTIME_DIRECTORY;
use crate::engine::{IndexFault, ModelEngine};
use crate::environment::{
    HostNetwork, Router, SeededRandom, SimulatedClock, SimulatedDisk, SimulatedExecutor,
};

pub const STEP_DURATION: Duration = Duration::from_millis(5);
pub const NORMAL_JOB_MILLIS: u64 = 3;

pub struct Host {
    pub index: usize,
    pub config: ClusterConfig,
    pub clock: Arc<SimulatedClock>,
    pub disk: SimulatedDisk,
    pub process: Option<Process>,
    /// Until this time a stopped process stays stopped, and a started one is paused.
    pub resume_at: Duration,
    /// What happens when the process next stops by itself or at a scheduled disk operation.
    pub next_outage: Outage,
    /// Whether the operator has asked to remove this member.
    pub is_leaving: bool,
    /// Whether it leaves by a failure instead, so that the cluster must remove it by itself.
    pub is_lost: bool,
    /// The newest committed log index when the host last lost data, until it has recovered.
    pub damaged_at_index: Option<u64>,
    /// Whether the host ever lost data. It then counts toward every durability majority.
    pub was_damaged: bool,
    /// Whether a bit has flipped in a store of the running process, so that its next start may
    /// discard the log. A scrub that reads the store must repair it.
    pub has_latent_log_damage: bool,
    /// The count of completed scrubs before the first one read the damaged store.
    scrub_count: u64,
    /// The fault with which the index of the next process starts.
    pub index_fault: Option<IndexFault>,
    /// Whether the next process starts with stalled batches.
    #[cfg(test)]
    pub has_stalled_batches: bool,
}

#[derive(Clone, Copy, Debug)]
pub struct Outage {
    pub loses_power: bool,
    pub duration: Duration,
}

impl Default for Outage {
    fn default() -> Self {
        Self { loses_power: false, duration: Duration::from_millis(300) }
    }
}

pub struct Process {
    pub started_at: Duration,
    pub engine: Arc<ModelEngine>,
    pub executor: Arc<SimulatedExecutor>,
    /// Time that passed during a pause and that the next step adds to the tokio clock.
    pub skipped_time: Duration,
    network: Arc<HostNetwork>,
    node: Arc<OnceLock<Arc<Node>>>,
    has_stopped_serving: Arc<AtomicBool>,
    has_exited: Arc<AtomicBool>,
    tokio: tokio::runtime::Runtime,
}

impl Process {
    /// `false` once a graceful shutdown has drained the clients.
    pub fn is_serving(&self) -> bool {
        !self.has_stopped_serving.load(Ordering::Relaxed)
    }
}

impl Host {
    pub fn new(index: usize, config: ClusterConfig, resume_at: Duration) -> Self {
        Self {
            index,
            config,
            clock: Arc::default(),
            disk: SimulatedDisk::default(),
            process: None,
            resume_at,
            next_outage: Outage { loses_power: true, ..Outage::default() },
            is_leaving: false,
            is_lost: false,
            damaged_at_index: None,
            was_damaged: false,
            has_latent_log_damage: false,
            scrub_count: 0,
            index_fault: None,
            #[cfg(test)]
            has_stalled_batches: false,
        }
    }

    /// Flips a bit in a file whose path begins with `path_prefix`, and returns that path.
    pub fn flip_bit(&mut self, path_prefix: &str, random: &SeededRandom) -> Option<String> {
        let path = self.disk.lock_image().flip_bit(path_prefix, random)?;
        // A log that has purged entries is unusable without the task store.
        if path.ends_with(".redb") && self.process.is_some() {
            self.has_latent_log_damage = true;
            self.disk.add_unscrubbed_store(path.clone());
        }
        Some(path)
    }

    fn update_latent_damage(&mut self) {
        let Some((process, node)) = self.process.as_ref().zip(self.get_node()) else { return };
        let _context = process.tokio.enter();
        let scrub_count = node.get_node_status().replica.counters.scrub_count;
        if self.disk.has_unscrubbed_store() {
            self.scrub_count = scrub_count;
        } else if scrub_count > self.scrub_count {
            self.has_latent_log_damage = false;
        }
    }

    pub fn get_node(&self) -> Option<&Arc<Node>> {
        self.process.as_ref()?.node.get()
    }

    /// Runs `operation` inside the process, if its node has started.
    pub fn spawn_operation<F>(&self, operation: impl FnOnce(Arc<Node>) -> F)
    where
        F: Future<Output: Send> + Send + 'static,
    {
        if let Some((process, node)) = self.process.as_ref().zip(self.get_node()) {
            process.tokio.spawn(operation(node.clone()));
        }
    }

    pub fn run_step(&mut self, now: Duration, router: &Arc<Mutex<Router>>, random: &SeededRandom) {
        if now < self.resume_at {
            if self.process.is_none() {
                router.lock().refuse_requests(self.index);
            }
            return;
        }
        if self.process.is_none() {
            self.process = Some(self.start_process(now, router, random));
        }
        if self.has_latent_log_damage {
            self.update_latent_damage();
        }
        let Some(process) = &mut self.process else { return };
        let skipped_time = std::mem::take(&mut process.skipped_time);
        process.tokio.block_on(async {
            process.network.deliver_messages();
            if !skipped_time.is_zero() {
                tokio::time::advance(skipped_time).await;
            }
            tokio::time::sleep(STEP_DURATION).await;
        });
        if self.disk.has_crashed() || process.has_exited.load(Ordering::Relaxed) {
            self.stop_process(now, self.next_outage, random);
        }
    }

    pub fn stop_process(&mut self, now: Duration, outage: Outage, random: &SeededRandom) {
        tracing::info!(host = self.config.name, ?outage, "process stops");
        self.disk = self.disk.detach_process();
        self.drop_process();
        (self.has_latent_log_damage, self.scrub_count) = (false, 0);
        if outage.loses_power {
            self.disk.lock_image().lose_power(random);
            self.clock.reset_boot_time();
        }
        self.resume_at = now + outage.duration;
        self.next_outage = Outage::default();
    }

    /// Sends the equivalent of SIGTERM.
    pub fn request_shutdown(&self) {
        let Some(process) = &self.process else { return };
        let has_exited = process.has_exited.clone();
        let has_stopped_serving = process.has_stopped_serving.clone();
        self.spawn_operation(|node| async move {
            node.begin_shutdown().await;
            has_stopped_serving.store(true, Ordering::Relaxed);
            node.shut_down().await;
            has_exited.store(true, Ordering::Relaxed);
        });
    }

    fn start_process(
        &self,
        now: Duration,
        router: &Arc<Mutex<Router>>,
        random: &SeededRandom,
    ) -> Process {
        tracing::info!("process starts");
        // Destructors run in no fixed order, so they must not draw from the run's generator.
        let random = SeededRandom::new(random.generate_u64());
        let tokio = build_tokio_runtime(random.generate_u64());
        let process = Process {
            started_at: now,
            engine: Arc::new(ModelEngine::new(self.disk.clone())),
            executor: Arc::new(SimulatedExecutor {
                runtime: tokio.handle().clone(),
                random: random.clone(),
                max_job_millis: Mutex::new(NORMAL_JOB_MILLIS),
            }),
            skipped_time: Duration::ZERO,
            network: Arc::new(HostNetwork::new(self.index, router.clone(), self.disk.clone())),
            node: Arc::default(),
            has_stopped_serving: Arc::default(),
            has_exited: Arc::default(),
            tokio,
        };
        process.engine.set_index_fault(self.index_fault);
        #[cfg(test)]
        process.engine.set_batches_stalled(self.has_stalled_batches);
        let runtime = Runtime {
            clock: self.clock.clone(),
            random: Arc::new(random.clone()),
            disk: Arc::new(self.disk.clone()),
            network: process.network.clone(),
            executor: process.executor.clone(),
        };
        self.disk.create_directory(RUNTIME_DIRECTORY.as_ref()).expect("directories need no space");
        let runtime_directory = Some(RUNTIME_DIRECTORY.into());
        let config = ClusterConfig { runtime_directory, ..self.config.clone() };
        let start = Node::start(config, runtime, process.engine.clone());
        let (node, has_exited) = (process.node.clone(), process.has_exited.clone());
        let engine = process.engine.clone();
        process.tokio.spawn(async move {
            match start.await {
                Ok(started) => {
                    crate::model_search::register_read_handler(&started, engine);
                    drop(node.set(started));
                }
                Err(error) => {
                    tracing::warn!(%error, "the node did not start");
                    has_exited.store(true, Ordering::Relaxed);
                }
            }
        });
        process
    }

    /// Breaks the node's reference cycles, so that thousands of runs fit in memory.
    fn drop_process(&mut self) {
        let Some(process) = self.process.take() else { return };
        let handle = process.tokio.handle().clone();
        let _context = handle.enter();
        process.network.close();
        drop(process);
    }
}

impl Drop for Host {
    fn drop(&mut self) {
        self.drop_process();
    }
}

#[cfg(tokio_unstable)]
fn build_tokio_runtime(seed: u64) -> tokio::runtime::Runtime {
    tokio::runtime::Builder::new_current_thread()
        .enable_time()
        .start_paused(true)
        .rng_seed(tokio::runtime::RngSeed::from_bytes(&seed.to_le_bytes()))
        .build()
        .expect("a runtime without I/O needs no system resources")
}

#[cfg(not(tokio_unstable))]
fn build_tokio_runtime(_seed: u64) -> tokio::runtime::Runtime {
    panic!("RUSTFLAGS overrides .cargo/config.toml: add `--cfg tokio_unstable` to it")
}

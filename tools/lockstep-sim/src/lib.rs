//! A seeded simulator of a whole cluster.
//!
//! The production cluster, payload and task code, with openraft and redb, runs on a simulated
//! clock, network and disk (`environment`). Only the index engine is replaced, by a model
//! (`engine`). A seed selects the configuration, the client operations (`workload`) and the faults
//! (`faults`). The `checker` asserts the invariants after every step of every node, and at the end
//! the faults heal and the cluster must converge.
//!
//! A run uses one thread and no real time, so a seed reproduces it exactly.

mod checker;
mod client_writes;
mod config;
mod engine;
mod environment;
mod faults;
mod host;
#[cfg(test)]
mod index_storage;
mod lost_hosts;
mod model_data;
mod model_search;
mod run;
#[cfg(test)]
mod scenarios;
mod searches;
mod shard_model;
mod sharded_workload;
mod simulation;
mod workload;

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::sync::Once;
use std::time::Duration;
use std::{fmt, panic};

use tracing_subscriber::fmt::format::Writer;

/// The result of a run that violated no invariant.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RunSummary {
    /// A hash of the content and the time of every message.
    pub fingerprint: u64,
    /// How often each fault and each notable event occurred.
    pub counters: BTreeMap<&'static str, u64>,
}

thread_local! {
    /// The simulated time and the running host. `None` on a thread that runs no simulation.
    static POSITION: Cell<Option<(Duration, usize)>> = const { Cell::new(None) };
    /// A violation is a panic. tokio catches those of tasks, so the panic hook records them here.
    static FIRST_PANIC: RefCell<Option<String>> = const { RefCell::new(None) };
}

/// Runs one simulation. The error describes the first violated invariant or panic.
pub fn run_seed(seed: u64) -> Result<RunSummary, String> {
    run_isolated(seed, move || run::run_simulation(seed))
}

/// Like [`run_seed`], with a cluster that has or gains shards.
pub fn run_sharded_seed(seed: u64) -> Result<RunSummary, String> {
    run_isolated(seed, move || run::run_sharded_simulation(seed))
}

/// Like [`run_seed`], with spares, a short replacement timeout and hosts that never return.
pub fn run_repair_seed(seed: u64) -> Result<RunSummary, String> {
    run_isolated(seed, move || run::run_repair_simulation(seed))
}

fn run_isolated<T: Send + 'static>(
    seed: u64,
    run: impl FnOnce() -> T + Send + panic::UnwindSafe + 'static,
) -> Result<T, String> {
    install_panic_hook();
    // A new thread starts with fresh thread-local state in every library.
    let thread = std::thread::Builder::new()
        .name(format!("seed {seed}"))
        .stack_size(16 << 20)
        .spawn(move || {
            POSITION.set(Some(Default::default()));
            let summary = panic::catch_unwind(run);
            match (FIRST_PANIC.take(), summary) {
                (None, Ok(summary)) => Ok(summary),
                (message, _) => Err(message.unwrap_or_default()),
            }
        });
    thread.expect("cannot start a thread").join().expect("the thread catches its panics")
}

/// Prints the events that pass `filter`, with simulated times. Later calls have no effect.
pub fn install_logger(filter: &str) {
    let timer: fn(&mut Writer<'_>) -> fmt::Result = |writer| writer.write_str(&format_position());
    let logger = tracing_subscriber::fmt().with_env_filter(filter).with_timer(timer);
    drop(logger.with_ansi(false).try_init());
}

/// Formats the simulated time and the running host of the calling thread's simulation.
fn format_position() -> String {
    let (time, host_index) = POSITION.get().unwrap_or_default();
    format!("{:7.3}s {}", time.as_secs_f64(), config::format_host_name(host_index))
}

fn install_panic_hook() {
    static INSTALLATION: Once = Once::new();
    INSTALLATION.call_once(|| {
        let default_hook = panic::take_hook();
        panic::set_hook(Box::new(move |info| {
            let first_panic = FIRST_PANIC.with_borrow(Clone::clone);
            if let Some(message) = &first_panic {
                // A second panic may abort the process before the first is returned.
                eprintln!("first panic: {message}");
            }
            if POSITION.get().is_none() || first_panic.is_some() {
                return default_hook(info);
            }
            let location = info.location().map(ToString::to_string).unwrap_or_default();
            let message = info.payload_as_str().unwrap_or("panic");
            FIRST_PANIC.set(Some(format!("{}: {message} ({location})", format_position())));
        }));
    });
}

//! `lockstep serve`: wires one node together, runs it and shuts it down.

mod allocator;
mod cluster_secret;
mod config;
mod disk_trust;
mod options;
mod system_limits;
mod tunables;
mod webhooks;

use std::net::TcpListener;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use lockstep_cluster::Node;
use lockstep_http::{Api, Executor, Server};
use lockstep_index::{Engine, EngineOptions};
use lockstep_runtime::is_transient_error;
use lockstep_types::EngineError;
use tokio::signal::unix::SignalKind;

pub use config::NodeConfig;
pub use options::{PEER_PORT_OFFSET, ServeOptions};

use crate::data_directory::{DataDirectoryLock, INDEX_DIRECTORY_NAME, lock_data_directory};
use crate::signal::{listen_for_hangup, listen_for_termination};

/// Cluster code has its own runtime, so that search load never delays Raft.
/// It has one worker for every two cores, within these bounds. A leader needs two for 10,000 writes a second.
const CLUSTER_WORKER_COUNTS: (usize, usize) = (2, 4);
/// Enough for a load balancer that checks health every second or two.
const DEFAULT_SHUTDOWN_DELAY_MS: u64 = 3000;
const OPEN_RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// Waits while the disk is full or fails.
async fn open_engine(directory: &Path, options: EngineOptions) -> Result<Arc<Engine>> {
    loop {
        match Engine::open(directory, options.clone()) {
            Err(EngineError::Io(error)) if is_transient_error(&error) => {
                tracing::error!(%error, "cannot open the index directory; retrying");
                tokio::time::sleep(OPEN_RETRY_INTERVAL).await;
            }
            result => return Ok(Arc::new(result?)),
        }
    }
}

/// Waits while the disk is full or fails. SIGTERM has no handler yet, and so ends the wait.
fn prepare_data_directory(path: &Path) -> Result<DataDirectoryLock> {
    loop {
        let lock = lock_data_directory(path);
        match lock.and_then(|lock| disk_trust::move_forked_state(path).map(|()| lock)) {
            Err(error) if error.downcast_ref().is_some_and(is_transient_error) => {
                tracing::error!("{error:#}; retrying");
                std::thread::sleep(OPEN_RETRY_INTERVAL);
            }
            result => return result,
        }
    }
}

pub fn run_node(options: ServeOptions) -> Result<()> {
    options.log.install_logger();
    let NodeConfig {
        http_address,
        peer_address,
        cluster_secret,
        mut http,
        mut cluster,
        engine,
        shutdown_delay_ms,
        drain_timeout,
        ..
    } = options.build_config()?;
    let purge_thread_api = allocator::start_purge_thread(http.memory_budget.limit_bytes())?;
    http.max_connections = system_limits::fit_connection_limit(http.max_connections);
    let executor = Executor::start(&http)?;
    let http_runtime = executor.get_runtime().clone();
    let _context = http_runtime.enter();
    let mut hangup = listen_for_hangup()?;
    // Background threads can write until the process exits, so only the exit releases the lock.
    std::mem::forget(prepare_data_directory(&cluster.data_directory)?);
    cluster.runtime_directory =
        disk_trust::prepare_runtime_directory(cluster.runtime_directory, &cluster.data_directory)?;

    system_limits::restrict_subdirectories(&cluster.data_directory);
    let mut termination = Box::pin(listen_for_termination()?);
    let server = Server::bind(http_address, &http)
        .with_context(|| format!("cannot serve --http-addr {http_address}"))?;
    let tls_acceptor = server.tls_acceptor().cloned();
    http_runtime.spawn(async move {
        while hangup.recv().await.is_some() {
            tls_acceptor.iter().for_each(|acceptor| acceptor.reload_certificate());
        }
    });
    let peer_listener = TcpListener::bind(peer_address)
        .with_context(|| format!("cannot bind --peer-addr {peer_address}"))?;

    let (min_count, max_count) = CLUSTER_WORKER_COUNTS;
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    let cluster_runtime = tokio::runtime::Builder::new_multi_thread()
        .thread_name("cluster")
        .worker_threads(core_count.div_ceil(2).clamp(min_count, max_count))
        .on_thread_start(lockstep_runtime::system::shorten_time_slice)
        .enable_all()
        .build()?;
    let start = async {
        let engine =
            open_engine(&cluster.data_directory.join(INDEX_DIRECTORY_NAME), engine).await?;
        let master_keys = Vec::from_iter(http.master_key.iter().chain(&http.previous_master_key));
        let secrets = cluster_secret.watch_secrets(&master_keys)?;
        let runtime = lockstep_runtime::system::create_runtime(peer_listener, Some(secrets))?;
        let node = Node::start(cluster, runtime, engine.clone()).await?;
        anyhow::Ok((node, engine))
    };
    // The start waits for as long as the disk fails.
    let started = cluster_runtime.block_on(async {
        tokio::select! {
            started = start => started.map(Some),
            _ = &mut termination => Ok(None),
        }
    })?;
    let Some((node, engine)) = started else {
        cluster_runtime.shutdown_background();
        return Ok(());
    };
    let forked_node = node.clone();
    cluster_runtime.spawn(async move {
        forked_node.consensus().wait_for_fork().await;
        tracing::error!(
            "{:#}",
            disk_trust::restart_after_fork(&forked_node.config().data_directory)
        );
        std::process::exit(1)
    });
    let supervised_node = node.clone();
    cluster_runtime.spawn(async move {
        let panic_message = supervised_node.wait_for_panic().await;
        tracing::error!(panic_message, "a background task panicked; exiting");
        std::process::exit(1)
    });
    let api = Api::new(
        http,
        http_address,
        executor,
        node.clone(),
        engine.clone(),
        cluster_runtime.handle().clone(),
    )?;
    purge_thread_api.get_or_init(|| api.clone());
    cluster_runtime.block_on(node.wait_for_startup());
    let (name, version) = (&node.config().name, env!("CARGO_PKG_VERSION"));
    tracing::info!(name, version, %http_address, %peer_address, "node started");

    let shutdown = async {
        let has_peers = || node.consensus().get_view().members.len() > 1;
        let is_delayed = termination.await == SignalKind::terminate() && has_peers();
        let default_delay_ms = if is_delayed { DEFAULT_SHUTDOWN_DELAY_MS } else { 0 };
        let shutdown_delay = Duration::from_millis(shutdown_delay_ms.unwrap_or(default_delay_ms));
        tracing::info!("shutting down");
        api.begin_shutdown();
        let node = node.clone();
        let handover = cluster_runtime.spawn(async move { node.begin_shutdown().await });
        let _ = tokio::join!(handover, tokio::time::sleep(shutdown_delay));
    };
    let result = http_runtime.block_on(server.serve(api.clone(), shutdown, drain_timeout));
    engine.shut_down();
    cluster_runtime.block_on(node.shut_down());
    tracing::info!("node stopped");
    // Dropping a runtime would wait for its blocking jobs, such as a large batch.
    cluster_runtime.shutdown_background();
    result.with_context(|| format!("cannot serve --http-addr {http_address}"))
}

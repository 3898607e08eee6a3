//! The HTTP API of one node: routes, authentication, limits, metrics and the web console.
//!
//! `server` accepts connections, `dispatch` matches each request against the table in `routes` and
//! authorizes it, and the handlers use `read` for index reads and `write` for tasks.

mod admission;
mod affinity;
mod auth;
mod barrier;
mod changes;
mod client_socket;
mod compression;
pub mod config;
mod connections;
mod dispatch;
mod executor;
mod index_metadata;
mod member_calls;
mod metrics;
mod openapi;
mod parameters;
mod query_counts;
mod read;
mod refused_writes;
mod request;
mod request_boundaries;
mod response;
mod routes;
mod rule_windows;
mod search_log;
mod server;
mod task_object;
mod task_stream;
mod timestamp;
mod webhooks;
mod write;
mod write_connection;

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use lockstep_cluster::Node;
use lockstep_index::Engine;
use lockstep_search::ResultCache;
use tokio::runtime::Handle;

pub use config::{HttpConfig, TlsFiles, WebhookTarget};
pub use executor::Executor;
pub use server::{Server, TlsAcceptor};
pub use webhooks::parse_networks;

/// The state that all requests share.
pub struct Api {
    config: HttpConfig,
    listen_address: SocketAddr,
    node: Arc<Node>,
    engine: Arc<Engine>,
    cluster_runtime: Handle,
    authenticator: auth::Authenticator,
    executor: Executor,
    search_admission: admission::SearchAdmission,
    parse_budget: admission::parse_budget::ParseBudget,
    /// Limits the ids that this node keeps of its uploads.
    write_set_budget: lockstep_types::MemoryBudget,
    /// What all keys together are using.
    usage: Arc<admission::Usage>,
    connections: connections::ConnectionTable,
    metrics: metrics::Metrics,
    search_log: search_log::SearchLog,
    refused_writes: refused_writes::RefusedWrites,
    result_cache: ResultCache,
    task_stream_permits: Arc<tokio::sync::Semaphore>,
    is_shutting_down: AtomicBool,
}

impl Api {
    /// `cluster_runtime` drives `node`.
    pub fn new(
        config: HttpConfig,
        listen_address: SocketAddr,
        executor: Executor,
        node: Arc<Node>,
        engine: Arc<Engine>,
        cluster_runtime: Handle,
    ) -> io::Result<Arc<Self>> {
        let api = Arc::new(Self {
            authenticator: auth::Authenticator::start(&config, node.clone(), &cluster_runtime),
            search_admission: admission::SearchAdmission::start(
                &config,
                executor.share_paging_flag(),
            )?,
            executor,
            parse_budget: admission::parse_budget::ParseBudget::new(&config.memory_budget),
            write_set_budget: write::create_write_set_budget(&config.memory_budget),
            usage: Arc::default(),
            connections: Default::default(),
            metrics: metrics::Metrics::new(),
            search_log: search_log::SearchLog::new(config.slow_search_threshold),
            refused_writes: Default::default(),
            result_cache: ResultCache::new(&config.memory_budget, config.result_cache_bytes),
            task_stream_permits: tokio::sync::Semaphore::new(task_stream::MAX_STREAM_COUNT).into(),
            is_shutting_down: AtomicBool::new(false),
            config,
            listen_address,
            node,
            engine,
            cluster_runtime,
        });
        dispatch::register_forwarded_read_handler(&api);
        changes::register_change_service(&api);
        index_metadata::register_metadata_service(&api);
        read::register_sampler(&api);
        api.cluster_runtime
            .spawn(rule_windows::advance_rule_time(api.node.clone(), api.engine.clone()));
        webhooks::start_dispatcher(api.clone())?;
        routes::register_services(&api);
        Ok(api)
    }

    /// Fails the health checks from now on, and closes each connection after its next response.
    pub fn begin_shutdown(&self) {
        self.is_shutting_down.store(true, Ordering::Relaxed);
    }

    /// Counts the searches and other index reads since the start.
    pub fn count_admitted_searches(&self) -> u64 {
        self.search_admission.count_admitted_searches()
    }

    fn is_shutting_down(&self) -> bool {
        self.is_shutting_down.load(Ordering::Relaxed)
    }

    /// Returns whether the local task state includes every entry committed before the call.
    async fn pass_read_barrier(&self) -> bool {
        self.call_node(|node| async move { node.pass_read_barrier().await }).await
    }

    /// Starts a node operation on the cluster runtime, so that the tasks and connections that it
    /// creates never wait behind searches. A client's disconnection does not cancel it.
    fn call_node<C, F>(&self, call: C) -> impl Future<Output = F::Output> + use<C, F>
    where
        C: FnOnce(Arc<Node>) -> F,
        F: Future<Output: Send> + Send + 'static,
    {
        let task = self.cluster_runtime.spawn(call(self.node.clone()));
        async { task.await.expect("a node operation panicked") }
    }
}

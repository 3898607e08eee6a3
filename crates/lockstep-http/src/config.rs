//! Configuration and limits of the HTTP server.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::Duration;

use lockstep_types::MemoryBudget;
use serde::{Deserialize, Serialize};

/// Limit of the request line and headers.
pub const MAX_HEADER_BYTES: usize = 128 << 10;
/// Limit of a JSON body that is not stored as a payload, such as a search.
pub const MAX_REQUEST_BODY_BYTES: u64 = 1 << 20;
/// Limit of a settings body.
pub const MAX_SETTINGS_BODY_BYTES: u64 = lockstep_index::limits::MAX_SETTINGS_BYTES as u64;
/// Limit of a list of document ids to delete.
pub const MAX_ID_LIST_BODY_BYTES: u64 = 32 << 20;
/// Limit of an API key's definition, which is stored in the Raft log.
pub const MAX_KEY_BODY_BYTES: u64 = 16 << 10;
/// Limit of `customMetadata`, which is stored in the Raft log.
pub const MAX_CUSTOM_METADATA_BYTES: usize = 1024;
/// A body larger than this counts toward [`HttpConfig::max_concurrent_uploads`].
pub const MAX_SMALL_BODY_BYTES: u64 = 64 << 10;
/// A body that arrives at a lower average rate is refused, after [`HttpConfig::client_timeout`].
pub const MIN_UPLOAD_BYTES_PER_SECOND: u64 = 8 << 10;
/// Limit of `minTaskTimeoutMs`.
pub const MAX_MIN_TASK_TIMEOUT_MS: u64 = 60_000;
/// Connections above [`HttpConfig::max_connections`] that stay open to receive their refusal.
pub const MAX_REFUSED_CONNECTION_COUNT: usize = 64;

/// [`HttpConfig::max_concurrent_searches`] is multiplied by this while searches wait for the disk.
pub const PAGING_CONCURRENCY_FACTOR: usize = 2;

/// PEM files for HTTPS.
#[derive(Clone, Debug)]
pub struct TlsFiles {
    pub certificate_chain: PathBuf,
    pub private_key: PathBuf,
}

/// The URL and the headers of a webhook. Does not implement `Debug`, because they can hold secrets.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct WebhookTarget {
    /// As the client wrote it.
    pub url: String,
    pub headers: BTreeMap<String, String>,
}

/// Does not implement `Debug`, so that the master key cannot reach a log.
#[derive(Clone)]
pub struct HttpConfig {
    /// `None` disables authentication.
    pub master_key: Option<String>,
    /// Accepted beside `master_key` during a rotation, with the key values that derive from it.
    pub previous_master_key: Option<String>,
    pub memory_budget: MemoryBudget,
    /// The part of `memory_budget` that cached responses may take. `None` is the default share.
    pub result_cache_bytes: Option<u64>,
    pub tls: Option<TlsFiles>,
    /// Limit of a document payload after decompression.
    pub max_payload_bytes: u64,
    pub max_concurrent_uploads: usize,
    pub max_concurrent_searches: usize,
    pub max_waiting_searches: usize,
    pub max_connections: usize,
    /// How long a client may stall while it sends a body or receives a response.
    pub client_timeout: Duration,
    /// How long a connection may stay open without a complete request head.
    pub idle_timeout: Duration,
    /// A search that executes this long is logged as slow.
    pub slow_search_threshold: Duration,
    /// The networks that webhooks may reach beside global addresses.
    pub allowed_ip_networks: Vec<ipnet::IpNet>,
    /// The webhook that this node defines while it leads.
    pub task_webhook: Option<WebhookTarget>,
}

impl Default for HttpConfig {
    fn default() -> Self {
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        Self {
            master_key: None,
            previous_master_key: None,
            memory_budget: MemoryBudget::default(),
            result_cache_bytes: None,
            tls: None,
            max_payload_bytes: 1 << 30,
            max_concurrent_uploads: 64,
            // More than one per core, so that fast searches run beside slow ones.
            max_concurrent_searches: (2 * core_count).max(4),
            max_waiting_searches: (32 * core_count).max(128),
            max_connections: 20_000,
            client_timeout: Duration::from_secs(30),
            // Longer than the idle timeouts of common load balancers and connection pools.
            idle_timeout: Duration::from_secs(120),
            slow_search_threshold: Duration::from_millis(20),
            allowed_ip_networks: Vec::new(),
            task_webhook: None,
        }
    }
}

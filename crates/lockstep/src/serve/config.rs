//! The validated configuration of one node, and its defaults.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;
use std::time::Duration;

use lockstep_cluster::ClusterConfig;
use lockstep_http::HttpConfig;
use lockstep_index::EngineOptions;

use super::cluster_secret::ClusterSecretOptions;

pub struct NodeConfig {
    pub http_address: SocketAddr,
    pub peer_address: SocketAddr,
    pub cluster_secret: ClusterSecretOptions,
    pub http: HttpConfig,
    pub cluster: ClusterConfig,
    pub engine: EngineOptions,
    pub memory_budget_bytes: Option<u64>,
    pub shutdown_delay_ms: Option<u64>,
    pub drain_timeout: Duration,
}

impl Default for NodeConfig {
    fn default() -> Self {
        Self {
            http_address: (Ipv4Addr::LOCALHOST, 0).into(),
            peer_address: (Ipv4Addr::LOCALHOST, 0).into(),
            cluster_secret: ClusterSecretOptions::default(),
            http: HttpConfig::default(),
            cluster: ClusterConfig::new(String::new(), PathBuf::new(), BTreeMap::new()),
            engine: EngineOptions::default(),
            memory_budget_bytes: None,
            shutdown_delay_ms: None,
            drain_timeout: Duration::from_secs(60),
        }
    }
}

//! The flags of `lockstep serve` and their validation.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr, ToSocketAddrs};
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use lockstep_cluster::ClusterConfig;
use lockstep_http::{HttpConfig, TlsFiles};
use lockstep_tasks::FIRST_SHARD;
use lockstep_types::{MemoryBudget, ShardId};

use super::cluster_secret::ClusterSecretOptions;
use super::config::NodeConfig;
use super::system_limits::get_default_memory_budget_bytes;
use super::tunables::Tunables;
use super::webhooks::WebhookOptions;
use crate::logging::LogOptions;
use crate::secret::{MIN_SECRET_BYTES, MasterKeyOptions, PreviousMasterKeyOptions};

/// The default peer port is the HTTP port plus this.
pub const PEER_PORT_OFFSET: u16 = 100;

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum StaleReads {
    /// An answer with `stale: true`
    Serve,
    /// 503 `replica_unavailable`
    Refuse,
}

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("other_nodes").args(["peers", "join"]).multiple(true))]
pub struct ServeOptions {
    /// Name of this node, unique in the cluster
    #[arg(long, default_value = "n1", value_parser = parse_name)]
    name: String,
    /// Directory of this node's log, tasks, payloads and indexes
    #[arg(long, value_name = "DIR", default_value = "lockstep-data")]
    data_dir: PathBuf,
    /// Directory that a reboot empties, by which a restarted node verifies its disk [default:
    /// $RUNTIME_DIRECTORY, or else a private directory in /dev/shm]
    #[arg(long, value_name = "DIR")]
    runtime_dir: Option<PathBuf>,
    /// Address to bind for clients
    #[arg(long, value_name = "HOST:PORT", default_value = "127.0.0.1:7700", value_parser = resolve_address)]
    http_addr: SocketAddr,
    /// Address to bind for peers [default: this node's entry in --peers, or else 127.0.0.1 with the
    /// HTTP port plus 100]
    #[arg(long, value_name = "HOST:PORT", value_parser = resolve_address)]
    peer_addr: Option<SocketAddr>,
    /// The founding nodes, with the addresses at which they dial each other
    #[arg(long, value_name = "NAME=HOST:PORT,...", value_delimiter = ',', value_parser = parse_peer)]
    peers: Vec<(String, String)>,
    /// Peer addresses of a running cluster to join
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',', value_parser = parse_address)]
    join: Vec<String>,
    /// Be a read replica that never votes
    #[arg(long, requires_if("true", "other_nodes"))]
    non_voting: bool,
    /// The shard to join. A new shard is created once three members ask for it. Only the members of
    /// shard 0 vote. After the node's first start, only `cluster split` changes its shard
    #[arg(long, value_name = "N", default_value_t = FIRST_SHARD)]
    shard: ShardId,
    /// Hold no data until the leader assigns this node the position of a lost voter or shard member
    #[arg(long, requires_if("true", "other_nodes"), conflicts_with_all = ["non_voting", "shard"])]
    spare: bool,
    /// This node's failure domain, such as a rack or an availability zone. Empty means none
    #[arg(long, value_name = "NAME", value_parser = parse_zone)]
    zone: Option<String>,
    /// While this node leads, a new index that names no shards is partitioned over this many
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..))]
    default_partitions: u32,
    /// What a search gets when no node with a read lease is reachable
    #[arg(long, value_name = "POLICY", default_value = "serve")]
    stale_reads: StaleReads,
    #[command(flatten)]
    master_key: MasterKeyOptions,
    #[command(flatten)]
    previous_master_key: PreviousMasterKeyOptions,
    #[command(flatten)]
    cluster_secret: ClusterSecretOptions,
    /// PEM certificate chain. Serves HTTPS instead of HTTP
    #[arg(long, value_name = "FILE", requires = "tls_key_file")]
    tls_cert_file: Option<PathBuf>,
    /// PEM private key of the certificate
    #[arg(long, value_name = "FILE", requires = "tls_cert_file")]
    tls_key_file: Option<PathBuf>,
    #[command(flatten)]
    webhooks: WebhookOptions,
    #[command(flatten)]
    pub(super) log: LogOptions,
    #[command(flatten)]
    tunables: Tunables,
}

fn parse_name(name: &str) -> Result<String> {
    let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte);
    ensure!(
        (1..=253).contains(&name.len()) && name.bytes().all(is_allowed),
        "a name has 1 to 253 letters, digits, hyphens, underscores or dots"
    );
    Ok(name.to_owned())
}

/// An orchestrator passes an empty value for a host without a zone.
fn parse_zone(zone: &str) -> Result<String> {
    if zone.is_empty() { Ok(String::new()) } else { parse_name(zone) }
}

fn parse_address(address: &str) -> Result<String> {
    let is_valid = |(host, port): (&str, &str)| !host.is_empty() && port.parse::<u16>().is_ok();
    ensure!(
        !address.contains('/') && address.rsplit_once(':').is_some_and(is_valid),
        "expected HOST:PORT"
    );
    Ok(address.to_owned())
}

fn resolve_address(address: &str) -> Result<SocketAddr> {
    parse_address(address)?.to_socket_addrs()?.next().context("the host has no address")
}

fn parse_peer(peer: &str) -> Result<(String, String)> {
    let (name, address) = peer.trim().split_once('=').context("expected NAME=HOST:PORT")?;
    Ok((parse_name(name)?, parse_address(address)?))
}

impl ServeOptions {
    /// Returns the address to bind, and the peers including this node.
    fn resolve_peers(&self) -> Result<(SocketAddr, BTreeMap<String, String>)> {
        let name = &self.name;
        let mut peers = BTreeMap::from_iter(self.peers.iter().cloned());
        ensure!(peers.len() == self.peers.len(), "--peers lists a name twice");
        let default_port = self.http_addr.port().checked_add(PEER_PORT_OFFSET);
        let bind_address = match (self.peer_addr, peers.get(name)) {
            (Some(address), _) => address,
            (None, Some(address)) => resolve_address(address)
                .with_context(|| format!("cannot resolve {address} in --peers"))?,
            (None, None) => {
                (Ipv4Addr::LOCALHOST, default_port.context("--peer-addr is required")?).into()
            }
        };
        if !peers.contains_key(name) {
            ensure!(
                peers.is_empty() || !self.join.is_empty(),
                "--peers has no entry for --name {name}"
            );
            ensure!(
                !bind_address.ip().is_unspecified(),
                "other nodes cannot dial --peer-addr {bind_address}: add --peers {name}=HOST:PORT"
            );
            peers.insert(name.clone(), bind_address.to_string());
        }
        Ok((bind_address, peers))
    }

    pub fn build_config(self) -> Result<NodeConfig> {
        let (peer_address, peers) = self.resolve_peers()?;
        ensure!(
            self.shard == FIRST_SHARD || peers.len() > 1 || !self.join.is_empty(),
            "--shard {} requires --join or --peers, because a cluster begins with shard {FIRST_SHARD}",
            self.shard
        );
        let (http_address, master_key) = (self.http_addr, self.master_key.load_key()?);
        let cluster_secret = self.cluster_secret.load_secrets()?.into_iter().next();
        ensure!(
            http_address.ip().is_loopback() || master_key.is_some(),
            "--http-addr {http_address} is not a loopback address, so --master-key is required"
        );
        ensure!(
            peer_address.ip().is_loopback() || cluster_secret.is_some(),
            "--peer-addr {peer_address} is not a loopback address, so --cluster-secret is required"
        );
        for (flag, secret, address) in [
            ("master-key", &master_key, http_address),
            ("cluster-secret", &cluster_secret, peer_address),
        ] {
            ensure!(
                address.ip().is_loopback()
                    || secret.as_ref().is_some_and(|it| it.len() >= MIN_SECRET_BYTES),
                "--{flag} must have at least {MIN_SECRET_BYTES} bytes, because {address} is not a \
                 loopback address. To replace it, pass the old one as --previous-{flag}"
            );
        }
        let previous_master_key = self.previous_master_key.load_key()?;
        ensure!(
            previous_master_key.is_none() || master_key.is_some(),
            "--previous-master-key requires --master-key"
        );
        let tls = (self.tls_cert_file.zip(self.tls_key_file))
            .map(|(certificate_chain, private_key)| TlsFiles { certificate_chain, private_key });
        let mut config = NodeConfig {
            http_address,
            peer_address,
            cluster_secret: self.cluster_secret,
            http: HttpConfig { master_key, previous_master_key, tls, ..HttpConfig::default() },
            cluster: ClusterConfig {
                join_addresses: self.join,
                is_spare: self.spare,
                is_voting: !self.non_voting && !self.spare && self.shard == FIRST_SHARD,
                requested_shard: self.shard,
                zone: self.zone.filter(|zone| !zone.is_empty()),
                default_partition_count: self.default_partitions,
                runtime_directory: self.runtime_dir,
                ..ClusterConfig::new(self.name, self.data_dir, peers)
            },
            ..NodeConfig::default()
        };
        config.cluster.replica.refuses_stale_reads = self.stale_reads == StaleReads::Refuse;
        self.tunables.apply_to(&mut config);
        self.webhooks.apply_to(&mut config.http)?;
        let version = &mut config.cluster.max_cluster_version;
        *version = lockstep_types::ENGINE_VERSION.min(*version);
        let budget_bytes =
            config.memory_budget_bytes.unwrap_or_else(get_default_memory_budget_bytes);
        config.cluster.replica.memory_budget_bytes = budget_bytes;
        config.http.memory_budget = MemoryBudget::new(budget_bytes);
        config.engine.memory_budget = config.http.memory_budget.clone();
        lockstep_index::set_cache_budget(&config.engine.memory_budget);
        Ok(config)
    }
}

//! Typed calls between nodes.
//!
//! A request is a [`Header`] in postcard, which begins with the range of protocol versions that the
//! sender speaks, followed by the body in the tagged encoding. A response is a tagged
//! `Result<Response, Refusal>`. Nodes talk if their ranges overlap: a reader skips unknown fields.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use lockstep_types::encoding::{append_tagged, decode_tagged, encode_tagged};
use lockstep_types::versions::{Format, PEER_PROTOCOL};
use parking_lot::{Mutex, RwLock};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::{Lane, Network, NetworkError, RequestHandler, Runtime};

/// How often a node dials an address again at which another node than the expected one answers.
const RECONNECT_INTERVAL: Duration = Duration::from_secs(1);

/// The random identity that a cluster takes when it forms.
pub type ClusterId = u128;

/// A message type, bound to the service that handles it. Handlers must tolerate duplicates.
pub trait Request: Serialize + DeserializeOwned + Send + Sync + 'static {
    type Response: Serialize + DeserializeOwned + Send + 'static;

    /// The unique name of the service, such as `raft.vote`.
    const SERVICE: &'static str;
    const LANE: Lane;
    /// If `false`, either side may still lack a cluster id, and whichever node is at the address
    /// answers. Two different ids are always refused.
    const REQUIRES_CLUSTER_ID: bool = true;
}

/// The reason why a peer ran no handler for a request.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    #[error("{0}")]
    ProtocolVersion(String),
    #[error("the node at this address is `{actual}`, expected `{expected}`")]
    WrongNode { expected: String, actual: String },
    #[error("the peer has cluster id {expected:032x}, the request has {received:032x}")]
    WrongCluster { expected: ClusterId, received: ClusterId },
    #[error("the peer or the caller has no cluster id yet")]
    NoClusterId,
    #[error("the peer does not run the service `{0}`")]
    UnknownService(String),
    #[error("the peer cannot decode the request: {0}")]
    MalformedRequest(String),
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CallError {
    #[error(transparent)]
    Network(#[from] NetworkError),
    #[error("no response within {0:?}")]
    Timeout(Duration),
    #[error("request refused: {0}")]
    Refused(#[from] Refusal),
    #[error("cannot decode the response: {0}")]
    MalformedResponse(String),
}

impl CallError {
    /// Whether the peer's handler may have run, or may still run.
    pub fn may_have_executed(&self) -> bool {
        !matches!(
            self,
            Self::Network(
                NetworkError::ConnectionRefused
                    | NetworkError::Unreachable(_)
                    | NetworkError::Rejected(_)
            ) | Self::Refused(_)
        )
    }

    /// Whether the peer runs and denies that this node belongs to its cluster. A peer with another
    /// protocol version does not: it is being upgraded.
    pub fn is_rejection(&self) -> bool {
        matches!(
            self,
            Self::Network(NetworkError::Rejected(_)) | Self::Refused(Refusal::WrongCluster { .. })
        )
    }
}

#[derive(Serialize, Deserialize)]
struct Header<'a> {
    /// The oldest and the newest version.
    protocol_range: (u32, u32),
    cluster_id: Option<ClusterId>,
    service: &'a str,
    /// The name of the member that the sender expects at the address, if it knows one.
    target_name: Option<&'a str>,
}

/// Fails unless `protocol` has a version from `oldest` to `newest`.
pub(crate) fn check_protocol_range(
    protocol: Format,
    oldest: u32,
    newest: u32,
) -> Result<(), String> {
    let Format { oldest_readable, current, .. } = protocol;
    (oldest <= current && oldest_readable <= newest).then_some(()).ok_or_else(|| {
        format!(
            "the other node speaks peer protocol version {newest}, and this one speaks versions \
             {oldest_readable} to {current}"
        )
    })
}

type Dispatch = Result<BoxFuture<'static, Bytes>, Refusal>;
type Service = Arc<dyn Fn(&[u8]) -> Dispatch + Send + Sync>;

#[derive(Default)]
struct Registry {
    cluster_id: RwLock<Option<ClusterId>>,
    own_name: RwLock<Option<String>>,
    /// The member at each address.
    peer_names: RwLock<BTreeMap<String, String>>,
    /// When the connections to each address were last closed, because another node answered.
    reconnected_at: Mutex<BTreeMap<String, Instant>>,
    /// Shared with the services, which must not keep the registry alive.
    chunk_bytes: Arc<AtomicU64>,
    /// Each service with its `REQUIRES_CLUSTER_ID`.
    services: RwLock<BTreeMap<&'static str, (Service, bool)>>,
}

/// A node's services and its client for the services of its peers.
#[derive(Clone)]
pub struct Endpoint {
    network: Arc<dyn Network>,
    registry: Arc<Registry>,
}

impl Endpoint {
    /// Becomes the request handler of `runtime.network`, with no service and no cluster id.
    pub fn new(runtime: &Runtime) -> Self {
        let registry = Arc::new(Registry::default());
        runtime.network.set_handler(registry.clone());
        Self { network: runtime.network.clone(), registry }
    }

    pub fn get_cluster_id(&self) -> Option<ClusterId> {
        *self.registry.cluster_id.read()
    }

    pub fn set_cluster_id(&self, cluster_id: ClusterId) {
        *self.registry.cluster_id.write() = Some(cluster_id);
    }

    /// The total size of the messages that this node has sent and received on lanes that carry chunks.
    pub fn get_chunk_bytes(&self) -> u64 {
        self.registry.chunk_bytes.load(Ordering::Relaxed)
    }

    /// Ties each address to a member, so that a call which reaches another node is refused and
    /// reconnects. `members` yields names and addresses.
    pub fn set_members<'a>(
        &self,
        own_name: &str,
        members: impl Iterator<Item = (&'a str, &'a str)>,
    ) {
        let mut names_by_address = BTreeMap::<_, BTreeSet<_>>::new();
        for (name, address) in members {
            names_by_address.entry(address.to_owned()).or_default().insert(name.to_owned());
        }
        self.network.set_peer_addresses(names_by_address.keys().cloned().collect());
        *self.registry.own_name.write() = Some(own_name.to_owned());
        // Two members share an address while one has taken over the other's.
        let names = names_by_address.into_iter().filter(|(_, names)| names.len() == 1);
        *self.registry.peer_names.write() =
            names.filter_map(|(address, mut names)| Some((address, names.pop_first()?))).collect();
    }

    /// Serves `R` with `handler`, replacing any earlier handler. Each request runs in its own
    /// task, to completion even if the caller has timed out.
    pub fn register_service<R, F, Fut>(&self, handler: F)
    where
        R: Request,
        F: Fn(R) -> Fut + Send + Sync + 'static,
        Fut: Future<Output = R::Response> + Send + 'static,
    {
        let chunk_bytes = R::LANE.carries_chunks().then(|| self.registry.chunk_bytes.clone());
        let service: Service = Arc::new(move |body| {
            let response = handler(decode_tagged(body).map_err(refuse_malformed)?);
            let (chunk_bytes, request_bytes) = (chunk_bytes.clone(), body.len());
            let response = response.map(move |response| {
                let response = encode_message(&Ok::<_, Refusal>(response));
                if let Some(total) = chunk_bytes {
                    total.fetch_add((request_bytes + response.len()) as u64, Ordering::Relaxed);
                }
                response
            });
            Ok(response.boxed())
        });
        self.registry.services.write().insert(R::SERVICE, (service, R::REQUIRES_CLUSTER_ID));
    }

    /// Passes each request of `R` to `observer` and refuses it as unknown, until
    /// [`Self::register_service`] replaces this.
    pub fn register_observer<R: Request>(&self, observer: impl Fn(R) + Send + Sync + 'static) {
        let service: Service = Arc::new(move |body| {
            observer(decode_tagged(body).map_err(refuse_malformed)?);
            Err(Refusal::UnknownService(R::SERVICE.to_owned()))
        });
        self.registry.services.write().insert(R::SERVICE, (service, R::REQUIRES_CLUSTER_ID));
    }

    /// Calls the service of `R` at `address`, which may be this node's own address.
    pub async fn call<R: Request>(
        &self,
        address: &str,
        request: &R,
        timeout: Duration,
    ) -> Result<R::Response, CallError> {
        let mut message = self.encode_header::<R>(address);
        append_tagged(request, &mut message);
        let request_bytes = message.len();
        let call = self.network.call(address, R::LANE, message.into());
        let response = tokio::time::timeout(timeout, call)
            .await
            .map_err(|_| CallError::Timeout(timeout))??;
        if R::LANE.carries_chunks() {
            let size_bytes = (request_bytes + response.len()) as u64;
            self.registry.chunk_bytes.fetch_add(size_bytes, Ordering::Relaxed);
        }
        let result: Result<R::Response, Refusal> = decode_tagged(&response)
            .map_err(|error| CallError::MalformedResponse(error.to_string()))?;
        if let Err(refusal @ Refusal::WrongNode { .. }) = &result {
            self.reconnect_address(address, refusal);
        }
        Ok(result?)
    }

    fn encode_header<R: Request>(&self, address: &str) -> Vec<u8> {
        let peer_names = self.registry.peer_names.read();
        let header = Header {
            protocol_range: (PEER_PROTOCOL.oldest_readable, PEER_PROTOCOL.current),
            cluster_id: self.get_cluster_id(),
            service: R::SERVICE,
            target_name: peer_names.get(address).filter(|_| R::REQUIRES_CLUSTER_ID).map(|n| &n[..]),
        };
        postcard::to_stdvec(&header).expect("the header has a known length")
    }

    fn reconnect_address(&self, address: &str, refusal: &Refusal) {
        let mut reconnected_at = self.registry.reconnected_at.lock();
        if reconnected_at.get(address).is_none_or(|time| time.elapsed() >= RECONNECT_INTERVAL) {
            reconnected_at.insert(address.to_owned(), Instant::now());
            tracing::warn!(address, "{refusal}; resolving the address again");
            self.network.close_connections(address);
        }
    }

    /// Drops every handler, and so the reference cycles between the endpoint and its services.
    pub fn close(&self) {
        self.registry.close();
    }
}

impl Registry {
    fn dispatch_request(&self, request: &[u8]) -> Dispatch {
        let ((oldest, newest), _) = decode_header(request)?;
        check_protocol_range(PEER_PROTOCOL, oldest, newest).map_err(Refusal::ProtocolVersion)?;
        let (header, body) = decode_header::<Header>(request)?;
        let cluster_ids = self.cluster_id.read().zip(header.cluster_id);
        if let Some((expected, received)) = cluster_ids
            && expected != received
        {
            return Err(Refusal::WrongCluster { expected, received });
        }
        if let Some((expected, actual)) = header.target_name.zip(self.own_name.read().as_deref())
            && expected != actual
        {
            return Err(Refusal::WrongNode { expected: expected.into(), actual: actual.into() });
        }
        let entry = self.services.read().get(header.service).cloned();
        let (service, requires_cluster_id) =
            entry.ok_or_else(|| Refusal::UnknownService(header.service.to_owned()))?;
        if requires_cluster_id && cluster_ids.is_none() {
            return Err(Refusal::NoClusterId);
        }
        service(body)
    }
}

impl RequestHandler for Registry {
    fn handle_request(&self, request: Bytes) -> BoxFuture<'static, Bytes> {
        self.dispatch_request(&request).unwrap_or_else(|refusal| {
            std::future::ready(encode_message(&Err::<(), _>(refusal))).boxed()
        })
    }

    fn close(&self) {
        // The lock is released first, because a handler's destructor may use the endpoint.
        let services = std::mem::take(&mut *self.services.write());
        drop(services);
    }
}

fn encode_message(message: &impl Serialize) -> Bytes {
    encode_tagged(message).into()
}

fn decode_header<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<(T, &'a [u8]), Refusal> {
    postcard::take_from_bytes(bytes).map_err(refuse_malformed)
}

fn refuse_malformed(error: impl ToString) -> Refusal {
    Refusal::MalformedRequest(error.to_string())
}

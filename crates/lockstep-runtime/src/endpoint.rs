//! Typed calls between nodes.
//!
//! A request is a [`Header`] in postcard, whose first field is the protocol version, followed by the
//! body in the tagged encoding. A response is a tagged `Result<Response, Refusal>`.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use lockstep_types::encoding::{append_tagged, decode_tagged, encode_tagged};
use lockstep_types::versions::PEER_PROTOCOL;
use parking_lot::RwLock;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::{Lane, Network, NetworkError, RequestHandler, Runtime};

/// The random identity that a cluster takes when it forms.
pub type ClusterId = u128;

/// A message type, bound to the service that handles it. Handlers must tolerate duplicates.
pub trait Request: Serialize + DeserializeOwned + Send + Sync + 'static {
    type Response: Serialize + DeserializeOwned + Send + 'static;

    /// The unique name of the service, such as `raft.vote`.
    const SERVICE: &'static str;
    const LANE: Lane;
    /// If `false`, either side may still lack a cluster id. Two different ids are always refused.
    const REQUIRES_CLUSTER_ID: bool = true;
}

/// The reason why a peer ran no handler for a request.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    #[error("the peer has format version {expected}, the request has {received}")]
    FormatVersion { expected: u32, received: u32 },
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
    /// Whether the peer runs, and has another cluster secret, cluster id or protocol version.
    pub fn is_rejection(&self) -> bool {
        matches!(
            self,
            Self::Network(NetworkError::Rejected(_))
                | Self::Refused(Refusal::WrongCluster { .. } | Refusal::FormatVersion { .. })
        )
    }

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
}

#[derive(Serialize, Deserialize)]
struct Header<'a> {
    format_version: u32,
    cluster_id: Option<ClusterId>,
    service: &'a str,
}

type Dispatch = Result<BoxFuture<'static, Bytes>, Refusal>;
type Service = Arc<dyn Fn(&[u8]) -> Dispatch + Send + Sync>;

#[derive(Default)]
struct Registry {
    cluster_id: RwLock<Option<ClusterId>>,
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

    /// Serves `R` with `handler`, replacing any earlier handler. Each request runs in its own
    /// task, to completion even if the caller has timed out.
    pub fn register_service<R, F, Fut>(&self, handler: F)
    where
        R: Request,
        F: Fn(R) -> Fut + Send + Sync + 'static,
        Fut: Future<Output = R::Response> + Send + 'static,
    {
        let service: Service = Arc::new(move |body| {
            let response = handler(decode_tagged(body).map_err(refuse_malformed)?);
            Ok(response.map(|response| encode_message(&Ok::<_, Refusal>(response))).boxed())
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
        let header = Header {
            format_version: PEER_PROTOCOL.current,
            cluster_id: self.get_cluster_id(),
            service: R::SERVICE,
        };
        let mut message = postcard::to_stdvec(&header).expect("the header has a known length");
        append_tagged(request, &mut message);
        let call = self.network.call(address, R::LANE, message.into());
        let response = tokio::time::timeout(timeout, call)
            .await
            .map_err(|_| CallError::Timeout(timeout))??;
        let result: Result<R::Response, Refusal> = decode_tagged(&response)
            .map_err(|error| CallError::MalformedResponse(error.to_string()))?;
        Ok(result?)
    }

    /// Drops every handler, and so the reference cycles between the endpoint and its services.
    pub fn close(&self) {
        self.registry.close();
    }
}

impl Registry {
    fn dispatch_request(&self, request: &[u8]) -> Dispatch {
        let (received, _) = decode_header::<u32>(request)?;
        if PEER_PROTOCOL.check_version(received).is_err() {
            return Err(Refusal::FormatVersion { expected: PEER_PROTOCOL.current, received });
        }
        let (header, body) = decode_header::<Header>(request)?;
        let cluster_ids = self.cluster_id.read().zip(header.cluster_id);
        if let Some((expected, received)) = cluster_ids
            && expected != received
        {
            return Err(Refusal::WrongCluster { expected, received });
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

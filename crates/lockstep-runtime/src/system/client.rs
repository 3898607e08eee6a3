//! The calling side of the TCP transport.
//!
//! Each pair of address and lane has a pool of multiplexed connections. A pool grows only while
//! all of its connections are busy. A failed connection leaves the pool, and the next call
//! resolves the host name again and reconnects.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::net::TcpStream;
use tokio::sync::{SetOnce, mpsc, oneshot};
use tokio::task::AbortHandle;
use tokio::time::timeout;

use super::connection::{self, Frame, MIN_IDLE_TIMEOUT_SECONDS};
use super::handshake::{HandshakeError, Session, Side, open_session};
use super::resolver::Resolver;
use super::server::Server;
use super::tls::{ClusterSecrets, Credentials};
use crate::{Lane, Network, NetworkError, RequestHandler};

/// Allows one retransmission of the SYN, and bounds the outage after a partition heals.
const CONNECT_TIMEOUT: Duration = Duration::from_millis(1500);
/// Calls share the error of a failed attempt for this long, which limits the attempt rate.
const RECONNECT_DELAY: Duration = Duration::from_millis(20);
/// Replaces `RECONNECT_DELAY` for a peer with another secret or format version.
const INCOMPATIBLE_PEER_DELAY: Duration = Duration::from_secs(2);
/// Bulk connections compete with each other, and so stall for longer on a saturated link.
const BULK_IDLE_TIMEOUT_SECONDS: u8 = 10;
/// A connection for chunks is closed after one to two of these without a call.
const UNUSED_CONNECTION_TIMEOUT: Duration = Duration::from_secs(15);

fn get_max_connection_count(lane: Lane) -> usize {
    match lane {
        Lane::Raft | Lane::Control | Lane::Payload | Lane::Relay | Lane::Shard => 1,
        Lane::Forward => 4,
        Lane::Bulk => 16,
    }
}

pub(super) struct TcpNetwork {
    server: Server,
    secrets: ClusterSecrets,
    resolver: Arc<Resolver>,
    refresh_task: AbortHandle,
    pools: Mutex<HashMap<(String, Lane), Pool>>,
    next_call_id: AtomicU64,
}

/// A connection that leaves its pool closes when its last call ends.
type Pool = Vec<Connection>;

impl Drop for TcpNetwork {
    fn drop(&mut self) {
        self.refresh_task.abort();
    }
}

#[derive(Clone)]
struct Connection {
    requests: mpsc::Sender<Frame>,
    state: Arc<ConnectionState>,
    task: AbortHandle,
    /// Those of this node when the connection was opened.
    credentials: Arc<Credentials>,
}

#[derive(Default)]
struct ConnectionState {
    /// The result of connecting.
    handshake: SetOnce<Result<(), NetworkError>>,
    calls: Mutex<CallTable>,
}

#[derive(Default)]
struct CallTable {
    responders: HashMap<u64, oneshot::Sender<Result<Bytes, NetworkError>>>,
    is_closed: bool,
    /// Whether a call has begun or was pending since the last check for unused connections.
    is_used: bool,
}

/// A registered call. Dropping it cancels the call.
struct PendingCall {
    connection: Connection,
    lane: Lane,
    call_id: u64,
}

impl Drop for PendingCall {
    fn drop(&mut self) {
        let mut calls = self.connection.state.calls.lock();
        let is_canceled = calls.responders.remove(&self.call_id).is_some()
            && self.connection.state.handshake.get() == Some(&Ok(()));
        // Abandoned chunks would otherwise queue ahead of their own retries on a slow link.
        if is_canceled && self.lane.carries_chunks() && calls.responders.is_empty() {
            calls.is_closed = true;
            self.connection.task.abort();
        }
    }
}

impl TcpNetwork {
    pub fn new(server: Server, secrets: ClusterSecrets) -> Self {
        let resolver = Arc::new(Resolver::default());
        let refreshed = resolver.clone();
        let refresh_task =
            tokio::spawn(async move { refreshed.run_refreshes().await }).abort_handle();
        let (pools, next_call_id) = (Mutex::default(), AtomicU64::new(1));
        Self { server, secrets, resolver, refresh_task, pools, next_call_id }
    }

    /// Registers a call on the least busy connection of its pool, or on a new one.
    fn register_call(
        &self,
        address: &str,
        lane: Lane,
        responder: oneshot::Sender<Result<Bytes, NetworkError>>,
    ) -> PendingCall {
        let call_id = self.next_call_id.fetch_add(1, Ordering::Relaxed);
        let credentials = self.secrets.get_credentials();
        let mut pools = self.pools.lock();
        let pool = pools.entry((address.to_owned(), lane)).or_default();
        loop {
            // A task that has panicked is finished without having closed its call table.
            pool.retain(|connection| {
                !connection.task.is_finished()
                    && Arc::ptr_eq(&connection.credentials, &credentials)
                    && !connection.state.calls.lock().is_closed
            });
            let is_full = pool.len() >= get_max_connection_count(lane);
            let least_busy = pool
                .iter()
                .map(|connection| (connection.state.calls.lock().responders.len(), connection))
                .min_by_key(|(call_count, _)| *call_count)
                .filter(|(call_count, _)| *call_count == 0 || is_full);
            let Some((_, connection)) = least_busy else {
                pool.push(self.open_connection(address, lane, credentials.clone()));
                continue;
            };
            let mut calls = connection.state.calls.lock();
            if !calls.is_closed {
                calls.responders.insert(call_id, responder);
                calls.is_used = true;
                return PendingCall { connection: connection.clone(), lane, call_id };
            }
        }
    }

    fn open_connection(
        &self,
        address: &str,
        lane: Lane,
        credentials: Arc<Credentials>,
    ) -> Connection {
        let (requests, outgoing) = connection::create_frame_queue();
        let state = Arc::new(ConnectionState::default());
        let (resolver, address) = (self.resolver.clone(), address.to_owned());
        let task =
            run_connection(resolver, address, lane, self.secrets.clone(), state.clone(), outgoing);
        Connection { requests, state, task: tokio::spawn(task).abort_handle(), credentials }
    }
}

#[async_trait]
impl Network for TcpNetwork {
    async fn call(&self, address: &str, lane: Lane, request: Bytes) -> Result<Bytes, NetworkError> {
        connection::check_message_length(request.len())
            .map_err(|error| NetworkError::Unreachable(error.to_string()))?;
        let (responder, response) = oneshot::channel();
        let call = self.register_call(address, lane, responder);
        call.connection.state.handshake.wait().await.clone()?;
        let frame = Frame { call_id: call.call_id, body: request };
        if call.connection.requests.send(frame).await.is_err() {
            return Err(NetworkError::Unreachable("the connection closed".into()));
        }
        response.await.map_err(|_| NetworkError::ConnectionLost("the connection closed".into()))?
    }

    fn set_handler(&self, handler: Arc<dyn RequestHandler>) {
        self.server.set_handler(handler);
    }

    fn set_peer_addresses(&self, addresses: Vec<String>) {
        for address in self.resolver.set_peer_addresses(addresses) {
            let resolver = self.resolver.clone();
            tokio::spawn(async move { resolver.look_up_address(&address).await });
        }
    }

    fn close_connections(&self, address: &str) {
        self.pools.lock().retain(|(pool_address, _), _| pool_address != address);
    }
}

async fn run_connection(
    resolver: Arc<Resolver>,
    address: String,
    lane: Lane,
    secrets: ClusterSecrets,
    state: Arc<ConnectionState>,
    outgoing: mpsc::Receiver<Frame>,
) {
    let result = match connect_stream(&resolver, &address, lane, &secrets.get_credentials()).await {
        Ok(Session { stream, idle_timeout, .. }) => {
            let _ = state.handshake.set(Ok(()));
            let exchange = connection::exchange_frames(stream, idle_timeout, outgoing, |frame| {
                if let Some(responder) = state.calls.lock().responders.remove(&frame.call_id) {
                    let _ = responder.send(Ok(frame.body));
                }
            });
            tokio::select! {
                result = exchange => result,
                () = close_when_unused(&state), if lane.carries_chunks() => Ok(()),
            }
        }
        Err(error) => {
            let _ = state.handshake.set(Err(match &error {
                HandshakeError::Io(error) if error.kind() == io::ErrorKind::ConnectionRefused => {
                    NetworkError::ConnectionRefused
                }
                HandshakeError::Rejected(cause) => NetworkError::Rejected(*cause),
                _ => NetworkError::Unreachable(error.to_string()),
            }));
            if !matches!(error, HandshakeError::Io(_)) {
                tracing::warn!(%address, %error, "peer handshake failed");
                tokio::time::sleep(INCOMPATIBLE_PEER_DELAY).await;
            } else {
                tokio::time::sleep(RECONNECT_DELAY).await;
            }
            Err(io::Error::other(error))
        }
    };
    let mut calls = state.calls.lock();
    calls.is_closed = true;
    if let Err(error) = result {
        tracing::debug!(%address, ?lane, %error, "outgoing peer connection closed");
        for (_, responder) in calls.responders.drain() {
            let _ = responder.send(Err(NetworkError::ConnectionLost(error.to_string())));
        }
    }
}

/// Without this, the keepalives of the connections from past transfers would grow with the square of
/// the member count.
async fn close_when_unused(state: &ConnectionState) {
    loop {
        tokio::time::sleep(UNUSED_CONNECTION_TIMEOUT).await;
        let mut calls = state.calls.lock();
        let is_busy = !calls.responders.is_empty();
        if !(std::mem::replace(&mut calls.is_used, is_busy) || is_busy) {
            calls.is_closed = true;
            return;
        }
    }
}

async fn connect_stream(
    resolver: &Resolver,
    address: &str,
    lane: Lane,
    credentials: &Credentials,
) -> Result<Session, HandshakeError> {
    let socket_addresses = resolver.resolve_address(address).await?;
    let attempts =
        socket_addresses.into_iter().map(|address| Box::pin(TcpStream::connect(address)));
    let connection = timeout(CONNECT_TIMEOUT, futures::future::select_ok(attempts));
    let (stream, _) = connection.await.map_err(io::Error::from)??;
    // Without a listener, a loopback port in the ephemeral range can connect to itself.
    if stream.local_addr()? == stream.peer_addr()? {
        return Err(io::Error::from(io::ErrorKind::ConnectionRefused).into());
    }
    let idle_timeout_seconds =
        if lane.carries_chunks() { BULK_IDLE_TIMEOUT_SECONDS } else { MIN_IDLE_TIMEOUT_SECONDS };
    open_session(stream, Side::Caller, credentials, idle_timeout_seconds).await
}

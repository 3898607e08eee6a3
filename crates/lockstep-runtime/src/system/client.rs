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

use super::connection::{self, BoxStream, Frame, HANDSHAKE_TIMEOUT, MIN_IDLE_TIMEOUT_SECONDS};
use super::server::Server;
use super::tls::PeerTls;
use crate::{Lane, Network, NetworkError, RequestHandler};

/// Allows one retransmission of the SYN, and bounds the outage after a partition heals.
const CONNECT_TIMEOUT: Duration = Duration::from_millis(1500);
/// Calls share the error of a failed attempt for this long, which limits the attempt rate.
const RECONNECT_DELAY: Duration = Duration::from_millis(20);
/// Replaces `RECONNECT_DELAY` for a peer with another secret or format version.
const INCOMPATIBLE_PEER_DELAY: Duration = Duration::from_secs(2);
/// Bulk connections compete with each other, and so stall for longer on a saturated link.
const BULK_IDLE_TIMEOUT_SECONDS: u8 = 10;

fn get_max_connection_count(lane: Lane) -> usize {
    match lane {
        Lane::Raft | Lane::Control | Lane::Payload => 1,
        Lane::Forward => 4,
        Lane::Bulk => 16,
    }
}

pub(super) struct TcpNetwork {
    server: Server,
    tls: Option<PeerTls>,
    pools: Mutex<HashMap<(String, Lane), Pool>>,
    next_call_id: AtomicU64,
}

type Pool = Vec<Connection>;

#[derive(Clone)]
struct Connection {
    requests: mpsc::Sender<Frame>,
    state: Arc<ConnectionState>,
    task: AbortHandle,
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
        if is_canceled && self.lane == Lane::Bulk && calls.responders.is_empty() {
            calls.is_closed = true;
            self.connection.task.abort();
        }
    }
}

impl TcpNetwork {
    pub fn new(server: Server, tls: Option<PeerTls>) -> Self {
        Self { server, tls, pools: Mutex::default(), next_call_id: AtomicU64::new(1) }
    }

    /// Registers a call on the least busy connection of its pool, or on a new one.
    fn register_call(
        &self,
        address: &str,
        lane: Lane,
        responder: oneshot::Sender<Result<Bytes, NetworkError>>,
    ) -> PendingCall {
        let call_id = self.next_call_id.fetch_add(1, Ordering::Relaxed);
        let mut pools = self.pools.lock();
        let pool = pools.entry((address.to_owned(), lane)).or_default();
        loop {
            // A task that has panicked is finished without having closed its call table.
            pool.retain(|connection| {
                !connection.task.is_finished() && !connection.state.calls.lock().is_closed
            });
            let is_full = pool.len() >= get_max_connection_count(lane);
            let least_busy = pool
                .iter()
                .map(|connection| (connection.state.calls.lock().responders.len(), connection))
                .min_by_key(|(call_count, _)| *call_count)
                .filter(|(call_count, _)| *call_count == 0 || is_full);
            let Some((_, connection)) = least_busy else {
                pool.push(self.open_connection(address, lane));
                continue;
            };
            let mut calls = connection.state.calls.lock();
            if !calls.is_closed {
                calls.responders.insert(call_id, responder);
                return PendingCall { connection: connection.clone(), lane, call_id };
            }
        }
    }

    fn open_connection(&self, address: &str, lane: Lane) -> Connection {
        let (requests, outgoing) = connection::create_frame_queue();
        let state = Arc::new(ConnectionState::default());
        let task =
            run_connection(address.to_owned(), lane, self.tls.clone(), state.clone(), outgoing);
        Connection { requests, state, task: tokio::spawn(task).abort_handle() }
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
}

async fn run_connection(
    address: String,
    lane: Lane,
    tls: Option<PeerTls>,
    state: Arc<ConnectionState>,
    outgoing: mpsc::Receiver<Frame>,
) {
    let result = match connect_stream(&address, lane, tls).await {
        Ok((stream, idle_timeout)) => {
            let _ = state.handshake.set(Ok(()));
            connection::exchange_frames(stream, idle_timeout, outgoing, |frame| {
                if let Some(responder) = state.calls.lock().responders.remove(&frame.call_id) {
                    let _ = responder.send(Ok(frame.body));
                }
            })
            .await
        }
        Err(error) => {
            let _ = state.handshake.set(Err(match error.kind() {
                io::ErrorKind::ConnectionRefused => NetworkError::ConnectionRefused,
                io::ErrorKind::InvalidData => NetworkError::Rejected(error.to_string()),
                _ => NetworkError::Unreachable(error.to_string()),
            }));
            if error.kind() == io::ErrorKind::InvalidData {
                tracing::warn!(%address, %error, "peer handshake failed");
                tokio::time::sleep(INCOMPATIBLE_PEER_DELAY).await;
            } else {
                tokio::time::sleep(RECONNECT_DELAY).await;
            }
            Err(error)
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

async fn connect_stream(
    address: &str,
    lane: Lane,
    tls: Option<PeerTls>,
) -> io::Result<(BoxStream, Duration)> {
    let attempts: Vec<_> = tokio::net::lookup_host(address)
        .await?
        .map(|socket_address| Box::pin(TcpStream::connect(socket_address)))
        .collect();
    if attempts.is_empty() {
        return Err(io::Error::other(format!("`{address}` resolves to no address")));
    }
    let (mut stream, _) = timeout(CONNECT_TIMEOUT, futures::future::select_ok(attempts)).await??;
    // Without a listener, a loopback port in the ephemeral range can connect to itself.
    if stream.local_addr()? == stream.peer_addr()? {
        return Err(io::ErrorKind::ConnectionRefused.into());
    }
    let idle_timeout_seconds =
        if lane == Lane::Bulk { BULK_IDLE_TIMEOUT_SECONDS } else { MIN_IDLE_TIMEOUT_SECONDS };
    let handshake = async {
        let idle_timeout =
            connection::exchange_preambles(&mut stream, tls.is_some(), idle_timeout_seconds)
                .await?;
        let stream: BoxStream = match &tls {
            Some(tls) => tls.connect_stream(stream).await?,
            None => Box::new(stream),
        };
        Ok((stream, idle_timeout))
    };
    timeout(HANDSHAKE_TIMEOUT, handshake).await?
}

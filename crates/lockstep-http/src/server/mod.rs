//! The listener: the connection limit and graceful shutdown.

mod connection;
mod observed_stream;
mod record_reader;
mod tls;

use std::io;
use std::net::SocketAddr;
use std::os::fd::AsRawFd;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::Abortable;
use tokio::net::{TcpSocket, TcpStream};
use tokio::time::{Instant, sleep, timeout_at};
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use self::connection::Connection;
pub use self::tls::TlsAcceptor;
use crate::client_socket::find_backlog_start;
use crate::config::MAX_REFUSED_CONNECTION_COUNT;
use crate::connections::Capacity;
use crate::{Api, HttpConfig};

const LISTEN_BACKLOG: u32 = 4096;
/// During shutdown, how long an idle connection stays open for its next request, whose response
/// closes it. Closing it unasked can cross a request that the client is sending.
const IDLE_CLOSE_DELAY: Duration = Duration::from_secs(2);
/// How long the handshakes that are in progress at shutdown have to complete.
const HANDSHAKE_DELAY: Duration = Duration::from_millis(20);
const CAPACITY_CHECK_INTERVAL: Duration = Duration::from_millis(2);

pub struct Server {
    socket: TcpSocket,
    tls_acceptor: Option<Arc<TlsAcceptor>>,
}

impl Server {
    /// Connections are refused until [`Self::serve`]. A write that waited in the backlog of a
    /// starting node would be refused, because other nodes register later writes meanwhile.
    pub fn bind(address: SocketAddr, config: &HttpConfig) -> io::Result<Self> {
        let tls_acceptor = config.tls.as_ref().map(TlsAcceptor::start).transpose()?;
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        Ok(Self { socket, tls_acceptor })
    }

    pub fn tls_acceptor(&self) -> Option<&Arc<TlsAcceptor>> {
        self.tls_acceptor.as_ref()
    }

    /// Serves until `shutdown` completes, then waits up to `drain_timeout` for open requests.
    pub async fn serve(
        self,
        api: Arc<Api>,
        shutdown: impl Future<Output = ()>,
        drain_timeout: Duration,
    ) -> io::Result<()> {
        let listener = self.socket.listen(LISTEN_BACKLOG)?;
        let tasks = TaskTracker::new();
        let close_signal = CancellationToken::new();
        let mut shutdown = pin!(shutdown);
        let spawn_connection = |stream: TcpStream, capacity| {
            // A connection above the limit is not in the table, and gets one refusal.
            let (entry, registration) = (capacity == Capacity::Available)
                .then(|| api.connections.add_connection(stream.as_raw_fd()))
                .unzip();
            // With TLS, no request precedes the handshake.
            if let Some(entry) = entry.as_ref().filter(|_| self.tls_acceptor.is_none()) {
                entry.state.boundaries.lock().backlog_since =
                    find_backlog_start(stream.as_raw_fd());
            }
            // A child token keeps connections from contending on one lock.
            let connection =
                Connection { api: api.clone(), entry, close_signal: close_signal.child_token() };
            let serving = connection.serve(stream, self.tls_acceptor.clone());
            let serving = match registration {
                Some(registration) => Abortable::new(serving, registration).map(drop).boxed(),
                None => serving.boxed(),
            };
            api.executor.spawn_task(tasks.track_future(serving)).detach();
        };
        loop {
            tokio::select! {
                () = &mut shutdown => break,
                accepted = listener.accept() => match accepted {
                    Ok((stream, _)) => spawn_connection(stream, wait_for_capacity(&api, &tasks).await),
                    Err(error) => {
                        tracing::warn!(%error, "cannot accept an HTTP connection");
                        sleep(Duration::from_millis(100)).await;
                    }
                },
            }
        }
        let deadline = Instant::now() + IDLE_CLOSE_DELAY + drain_timeout;
        // Closing the listener would reset the connections in its backlog, so none may follow the last
        // `accept`. A client whose SYN is dropped repeats it, and is then refused.
        #[cfg(target_os = "linux")]
        if let Err(error) = drop_connection_requests(&listener) {
            tracing::warn!(%error, "cannot stop new HTTP connections");
        }
        sleep(HANDSHAKE_DELAY).await;
        for stream in drain_backlog(listener)? {
            let Ok(capacity) = timeout_at(deadline, wait_for_capacity(&api, &tasks)).await else {
                break;
            };
            spawn_connection(stream, capacity);
        }
        tasks.close();
        let _ = timeout_at(deadline.min(Instant::now() + IDLE_CLOSE_DELAY), tasks.wait()).await;
        close_signal.cancel();
        if timeout_at(deadline, tasks.wait()).await.is_err() {
            tracing::warn!(connection_count = tasks.len(), "drain timeout expired");
        }
        Ok(())
    }
}

/// Makes the kernel drop every SYN segment for `listener`.
#[cfg(target_os = "linux")]
fn drop_connection_requests(listener: &tokio::net::TcpListener) -> io::Result<()> {
    use libc::{BPF_ABS, BPF_B, BPF_JMP, BPF_JSET, BPF_LD, BPF_RET};
    use socket2::{SockFilter, SockRef};
    const TCP_FLAGS_OFFSET: u32 = 13;
    const SYN_FLAG: u32 = 2;
    SockRef::from(listener).attach_filter(&[
        SockFilter::new((BPF_LD | BPF_B | BPF_ABS) as u16, 0, 0, TCP_FLAGS_OFFSET),
        SockFilter::new((BPF_JMP | BPF_JSET) as u16, 0, 1, SYN_FLAG),
        SockFilter::new(BPF_RET as u16, 0, 0, 0),
        SockFilter::new(BPF_RET as u16, 0, 0, u32::MAX),
    ])
}

/// Accepts one pending connection for each item, so that the others use no file descriptor. Dropping
/// the iterator closes `listener`. An asynchronous `accept` would miss the connections that the reactor
/// has not yet reported.
fn drain_backlog(listener: tokio::net::TcpListener) -> io::Result<impl Iterator<Item = TcpStream>> {
    let listener = listener.into_std()?;
    let pending = (0..LISTEN_BACKLOG)
        .map(move |_| listener.accept().map(|(stream, _)| stream).map_err(|error| error.kind()))
        .take_while(|result| !matches!(result, Err(io::ErrorKind::WouldBlock)))
        .flatten();
    let register_stream = |stream: std::net::TcpStream| {
        stream.set_nonblocking(true).and_then(|()| TcpStream::from_std(stream)).ok()
    };
    Ok(pending.filter_map(register_stream))
}

/// Meanwhile further clients wait in the listen backlog, where they use no file descriptor.
async fn wait_for_capacity(api: &Api, tasks: &TaskTracker) -> Capacity {
    let limit = api.config.max_connections;
    loop {
        match api.connections.free_capacity(limit) {
            Capacity::Pending => {}
            Capacity::Exhausted if tasks.len() >= limit + MAX_REFUSED_CONNECTION_COUNT => {}
            capacity => return capacity,
        }
        sleep(CAPACITY_CHECK_INTERVAL).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn shutdown_accepts_a_connection_that_the_reactor_has_not_reported() {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let _client = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        std::thread::sleep(Duration::from_millis(200));
        assert!(listener.accept().now_or_never().is_none());
        assert_eq!(drain_backlog(listener).unwrap().count(), 1);
    }

    #[cfg(target_os = "linux")]
    #[tokio::test]
    async fn shutdown_establishes_no_connection_after_the_last_accept() {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        let _earlier = std::net::TcpStream::connect(address).unwrap();
        drop_connection_requests(&listener).unwrap();
        let later = tokio::spawn(TcpStream::connect(address));
        sleep(Duration::from_millis(200)).await;
        assert_eq!(drain_backlog(listener).unwrap().count(), 1);
        assert_eq!(later.await.unwrap().unwrap_err().kind(), io::ErrorKind::ConnectionRefused);
    }

    #[tokio::test]
    async fn shutdown_leaves_a_connection_in_the_backlog_until_it_is_requested() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        listener.set_nonblocking(true).unwrap();
        let address = listener.local_addr().unwrap();
        let _clients = [(); 2].map(|()| std::net::TcpStream::connect(address).unwrap());
        std::thread::sleep(Duration::from_millis(200));
        let duplicate = tokio::net::TcpListener::from_std(listener.try_clone().unwrap()).unwrap();
        assert!(drain_backlog(duplicate).unwrap().next().is_some());
        assert!(listener.accept().is_ok(), "the second connection has left the backlog");
    }
}

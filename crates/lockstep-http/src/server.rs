//! The listener and its connections: TLS, timeouts, the connection limit and graceful shutdown.

use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use http_body_util::Full;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use lockstep_types::ErrorCode;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::time::{sleep, timeout};
use tokio_io_timeout::TimeoutWriter;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio_rustls::rustls::{ServerConfig, crypto};
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use crate::config::MAX_HEADER_BYTES;
use crate::dispatch::handle_request;
use crate::response::{api_error, build_error_response};
use crate::{Api, HttpConfig, TlsFiles};

const LISTEN_BACKLOG: u32 = 4096;
/// During shutdown, how long an idle connection stays open for its next request, whose response
/// closes it. Closing it unasked can cross a request that the client is sending.
const IDLE_CLOSE_DELAY: Duration = Duration::from_secs(2);
/// How long a connection above `max_connections` may take to send the request that is refused.
const REFUSAL_TIMEOUT: Duration = Duration::from_secs(1);

fn load_tls_acceptor(files: &TlsFiles) -> io::Result<TlsAcceptor> {
    let describe_error = |path: &std::path::Path, error| {
        io::Error::other(format!("cannot read the PEM file {}: {error}", path.display()))
    };
    let certificates = CertificateDer::pem_file_iter(&files.certificate_chain)
        .and_then(Iterator::collect)
        .map_err(|error| describe_error(&files.certificate_chain, error))?;
    let private_key = PrivateKeyDer::from_pem_file(&files.private_key)
        .map_err(|error| describe_error(&files.private_key, error))?;
    #[allow(deprecated, reason = "ring lacks post-quantum key exchange, but builds anywhere")]
    let config = ServerConfig::builder_with_provider(Arc::new(crypto::ring::default_provider()))
        .with_safe_default_protocol_versions()
        .and_then(|builder| {
            builder.with_no_client_auth().with_single_cert(certificates, private_key)
        })
        .map_err(|error| io::Error::other(format!("invalid TLS certificate or key: {error}")))?;
    Ok(Arc::new(config).into())
}

pub struct Server {
    listener: TcpListener,
    tls_acceptor: Option<TlsAcceptor>,
}

impl Server {
    /// Call it inside the runtime of the [`crate::Executor`].
    pub fn bind(address: SocketAddr, config: &HttpConfig) -> io::Result<Self> {
        let tls_acceptor = config.tls.as_ref().map(load_tls_acceptor).transpose()?;
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        Ok(Self { listener: socket.listen(LISTEN_BACKLOG)?, tls_acceptor })
    }

    /// Serves until `shutdown` completes, then waits up to `drain_timeout` for open requests.
    pub async fn serve(
        self,
        api: Arc<Api>,
        shutdown: impl Future<Output = ()>,
        drain_timeout: Duration,
    ) {
        let connections = TaskTracker::new();
        let close_signal = CancellationToken::new();
        let mut shutdown = pin!(shutdown);
        let spawn_connection = |stream| {
            let connection = Connection {
                api: api.clone(),
                is_over_limit: connections.len() >= api.config.max_connections,
                // A child token keeps connections from contending on one lock.
                close_signal: close_signal.child_token(),
            };
            let serving = connection.serve(stream, self.tls_acceptor.clone()).boxed();
            api.executor.spawn_task(connections.track_future(serving)).detach();
        };
        loop {
            tokio::select! {
                () = &mut shutdown => break,
                accepted = self.listener.accept() => match accepted {
                    Ok((stream, _)) => spawn_connection(stream),
                    Err(error) => {
                        tracing::warn!(%error, "cannot accept an HTTP connection");
                        sleep(Duration::from_millis(100)).await;
                    }
                },
            }
        }
        // Closing the listener would reset the connections in its backlog.
        while let Some(Ok((stream, _))) = self.listener.accept().now_or_never() {
            spawn_connection(stream);
        }
        drop(self.listener);
        connections.close();
        let _ = timeout(IDLE_CLOSE_DELAY, connections.wait()).await;
        close_signal.cancel();
        if timeout(drain_timeout, connections.wait()).await.is_err() {
            tracing::warn!(connection_count = connections.len(), "drain timeout expired");
        }
    }
}

struct Connection {
    api: Arc<Api>,
    is_over_limit: bool,
    close_signal: CancellationToken,
}

impl Connection {
    async fn serve(self, stream: TcpStream, tls_acceptor: Option<TlsAcceptor>) {
        let client_timeout = self.limit_timeout(self.api.config.client_timeout);
        let _ = stream.set_nodelay(true);
        let mut stream = TimeoutWriter::new(stream);
        stream.set_timeout(Some(client_timeout));
        let stream = pin!(stream);
        self.api.metrics.open_connections.inc();
        match tls_acceptor {
            None => self.serve_requests(stream).boxed().await,
            Some(acceptor) => {
                match timeout(client_timeout, acceptor.accept(stream).boxed()).await {
                    Ok(Ok(stream)) => self.serve_requests(stream).boxed().await,
                    Ok(Err(error)) => tracing::debug!(%error, "TLS handshake failed"),
                    Err(_) => tracing::debug!("TLS handshake timed out"),
                }
            }
        }
        self.api.metrics.open_connections.dec();
    }

    fn limit_timeout(&self, timeout: Duration) -> Duration {
        if self.is_over_limit { REFUSAL_TIMEOUT } else { timeout }
    }

    async fn serve_requests(&self, mut stream: impl AsyncRead + AsyncWrite + Unpin + Send) {
        let config = &self.api.config;
        let service = service_fn(|request| async {
            let response = if self.is_over_limit {
                build_error_response(api_error!(
                    ErrorCode::TooManyRequests,
                    "This node has reached `--max-connections` ({}).",
                    config.max_connections
                ))
            } else {
                handle_request(&self.api, request).await
            };
            Ok::<_, Infallible>(response.map(Full::new))
        });
        let result = {
            let mut connection = pin!(
                http1::Builder::new()
                    .timer(TokioTimer::new())
                    .header_read_timeout(self.limit_timeout(config.idle_timeout))
                    .max_buf_size(MAX_HEADER_BYTES)
                    .keep_alive(!self.is_over_limit)
                    .serve_connection(TokioIo::new(&mut stream), service)
            );
            match self.close_signal.run_until_cancelled(connection.as_mut()).await {
                Some(result) => result,
                None => {
                    connection.as_mut().graceful_shutdown();
                    connection.await
                }
            }
        };
        if result.as_ref().err().is_none_or(hyper::Error::is_parse) {
            // Closing with unread input sends a reset, which would hide a refusal from a client
            // that is still uploading.
            let mut sink = tokio::io::sink();
            let discard_input = tokio::io::copy(&mut stream, &mut sink);
            let discard_timeout = self.limit_timeout(config.client_timeout);
            self.close_signal.run_until_cancelled(timeout(discard_timeout, discard_input)).await;
        }
    }
}

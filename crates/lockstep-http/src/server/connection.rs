//! One client connection: its TLS handshake, its timeouts and its requests.

use std::convert::Infallible;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{FutureExt, TryStreamExt};
use http_body_util::combinators::UnsyncBoxBody;
use http_body_util::{BodyExt, Either, Full, StreamBody};
use hyper::body::Frame;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use lockstep_types::ErrorCode;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_io_timeout::TimeoutWriter;
use tokio_util::sync::CancellationToken;

use super::TlsAcceptor;
use super::observed_stream::{ObservedStream, PollRead};
use super::record_reader::{RecordReader, poll_plaintext};
use crate::Api;
use crate::config::MAX_HEADER_BYTES;
use crate::connections::ConnectionEntry;
use crate::dispatch::handle_request;
use crate::response::{Response, api_error, build_error_response};
use crate::task_stream::TaskStream;

type ResponseBody = Either<Full<Bytes>, UnsyncBoxBody<Bytes, Infallible>>;

/// How long a connection above `max_connections` may take to send the request that is refused.
const REFUSAL_TIMEOUT: Duration = Duration::from_secs(1);

pub(super) struct Connection {
    pub api: Arc<Api>,
    /// `None` above the connection limit.
    pub entry: Option<ConnectionEntry>,
    pub close_signal: CancellationToken,
}

fn limit_writes<S: AsyncWrite>(stream: S, timeout: Duration) -> Pin<Box<TimeoutWriter<S>>> {
    let mut stream = TimeoutWriter::new(stream);
    stream.set_timeout(Some(timeout));
    Box::pin(stream)
}

impl Connection {
    pub(super) async fn serve(self, stream: TcpStream, tls_acceptor: Option<Arc<TlsAcceptor>>) {
        let client_timeout = self.limit_timeout(self.api.config.client_timeout);
        let _ = stream.set_nodelay(true);
        let Some(acceptor) = tls_acceptor else {
            let stream = limit_writes(stream, client_timeout);
            return self.serve_requests(stream, AsyncRead::poll_read).boxed().await;
        };
        let (reader, writer) = stream.into_split();
        let reader = RecordReader::new(reader, self.entry.as_ref().map(|it| it.state.clone()));
        let stream = tokio::io::join(reader, limit_writes(writer, client_timeout));
        match timeout(client_timeout, acceptor.accept_stream(stream).boxed()).await {
            Ok(Ok(stream)) => self.serve_requests(stream, poll_plaintext).boxed().await,
            Ok(Err(error)) => tracing::debug!(%error, "TLS handshake failed"),
            Err(_) => tracing::debug!("TLS handshake timed out"),
        }
    }

    fn limit_timeout(&self, timeout: Duration) -> Duration {
        if self.entry.is_some() { timeout } else { REFUSAL_TIMEOUT }
    }

    fn attach_body(&self, mut response: Response) -> hyper::Response<ResponseBody> {
        let Some(stream) = response.extensions_mut().remove::<TaskStream>() else {
            return response.map(|body| Either::Left(Full::new(body)));
        };
        let create_frames = |guard| stream.into_chunks(self.api.clone(), guard).map_ok(Frame::data);
        response.map(|guard| Either::Right(StreamBody::new(create_frames(guard)).boxed_unsync()))
    }

    async fn serve_requests<S>(&self, stream: S, poll_read: PollRead<S>)
    where
        S: AsyncRead + AsyncWrite + Unpin + Send,
    {
        let config = &self.api.config;
        let mut stream = ObservedStream {
            stream,
            poll_read,
            state: self.entry.as_ref().map(|entry| &*entry.state),
        };
        let service = service_fn(|request| async {
            let response = match &self.entry {
                Some(entry) => {
                    let response = handle_request(&self.api, &entry.state, request).await;
                    entry.state.boundaries.lock().record_response();
                    response
                }
                None => build_error_response(api_error!(
                    ErrorCode::TooManyRequests,
                    "This node has reached `--max-connections` ({}), and none of them is idle.",
                    config.max_connections
                )),
            };
            Ok::<_, Infallible>(self.attach_body(response))
        });
        let result = {
            let mut connection = pin!(
                http1::Builder::new()
                    .timer(TokioTimer::new())
                    .header_read_timeout(self.limit_timeout(config.idle_timeout))
                    .max_buf_size(MAX_HEADER_BYTES)
                    .keep_alive(self.entry.is_some())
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
            let discard_input = async {
                // hyper neither answers an HTTP/2 preface nor shuts down the write side.
                if result.is_err() {
                    let _ = stream.shutdown().await;
                }
                tokio::io::copy(&mut stream, &mut sink).await
            };
            let discard_timeout = self.limit_timeout(config.client_timeout);
            self.close_signal.run_until_cancelled(timeout(discard_timeout, discard_input)).await;
        }
    }
}

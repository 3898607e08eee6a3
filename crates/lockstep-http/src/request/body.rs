//! Request bodies: content types, decompression, and the size, rate and concurrency limits.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_compression::tokio::bufread::{BrotliDecoder, GzipDecoder, ZlibDecoder};
use bytes::Bytes;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};
use http_body_util::BodyExt;
use hyper::HeaderMap;
use hyper::body::{Body, Incoming};
use hyper::header::{CONTENT_ENCODING, CONTENT_TYPE};
use lockstep_types::{ApiError, ErrorCode, MemoryReservation};
use serde::Deserialize;
use tokio::sync::watch;
use tokio::time::Instant;
use tokio_util::io::{ReaderStream, StreamReader};

use super::read_ahead::ReadAhead;
use crate::Api;
use crate::admission::{Resource, Usage, UsageGuard, get_key_share};
use crate::auth::Credential;
use crate::client_socket::ClientSocket;
use crate::config::{MAX_REQUEST_BODY_BYTES, MAX_SMALL_BODY_BYTES, MIN_UPLOAD_BYTES_PER_SECOND};
use crate::parameters::format_names;
use crate::response::{ApiResult, api_error};

pub(crate) const JSON_CONTENT_TYPE: &str = "application/json";
const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();
const DECOMPRESSED_CHUNK_BYTES: usize = 128 << 10;
/// The chunks of one large body that can be in memory between the socket and the payload store.
const STREAM_BUFFER_BYTES: u64 = 2 << 20;
/// Enough for `null` or `{}` with whitespace.
const MAX_EMPTY_BODY_BYTES: u64 = 64;

/// Returns the entry of `accepted_types` that the `Content-Type` header names.
pub(crate) fn match_content_type(
    headers: &HeaderMap,
    accepted_types: &[&'static str],
) -> ApiResult<&'static str> {
    let build_hint = || {
        format!("Accepted values for the Content-Type header are: {}", format_names(accepted_types))
    };
    let Some(header) = headers.get(CONTENT_TYPE) else {
        let hint = build_hint();
        return Err(api_error!(
            ErrorCode::MissingContentType,
            "A Content-Type header is missing. {hint}"
        ));
    };
    let header = String::from_utf8_lossy(header.as_bytes());
    let media_type = header.split(';').next().unwrap_or_default().trim();
    accepted_types.iter().copied().find(|name| name.eq_ignore_ascii_case(media_type)).ok_or_else(
        || {
            let hint = build_hint();
            api_error!(
                ErrorCode::InvalidContentType,
                "The Content-Type `{header}` is invalid. {hint}"
            )
        },
    )
}

pub(crate) fn parse_json<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> ApiResult<T> {
    serde_json::from_slice(bytes).map_err(|error| {
        if error.is_data() {
            api_error!(ErrorCode::BadRequest, "Invalid request body: {error}.")
        } else {
            api_error!(
                ErrorCode::MalformedPayload,
                "The json payload provided is malformed. `{error}`."
            )
        }
    })
}

/// Reads a decompressed request body in chunks.
pub(crate) struct BodyReader {
    /// `None` for a body that another node has received and checked.
    api: Option<Arc<Api>>,
    chunks: BoxStream<'static, io::Result<Bytes>>,
    /// The `Content-Length`, or 0 for a chunked body.
    declared_bytes: u64,
    received_bytes: u64,
    /// Time spent waiting for the client, which excludes backpressure from the cluster.
    wait_duration: Duration,
    credential: Credential,
    /// What a large body counts as. Reads and writes have separate limits.
    resource: Resource,
    usage_guards: Vec<UsageGuard>,
    reservations: Vec<MemoryReservation>,
    is_finished: bool,
    last_byte_time: Option<watch::Receiver<Option<Range<Instant>>>>,
}

impl BodyReader {
    /// `write_socket` is the connection, if the request registers a task.
    pub(crate) fn from_connection(
        api: Arc<Api>,
        headers: &HeaderMap,
        body: Incoming,
        write_socket: Option<ClientSocket>,
    ) -> Self {
        let declared_bytes = body.size_hint().lower();
        let is_finished = body.is_end_stream();
        let (chunks, last_byte_time) = match write_socket.filter(|_| !is_finished) {
            Some(socket) => {
                let (last_byte_time, receiver) = watch::channel(None);
                let memory_budget = api.config.memory_budget.clone();
                (
                    ReadAhead { socket, memory_budget, last_byte_time }.read_body(body),
                    Some(receiver),
                )
            }
            None => (body.into_data_stream().map_err(io::Error::other).boxed(), None),
        };
        let chunks = match headers.get(CONTENT_ENCODING) {
            Some(encoding) if !is_finished => {
                decompress_chunks(chunks, &String::from_utf8_lossy(encoding.as_bytes()))
            }
            _ => chunks,
        };
        Self {
            api: Some(api),
            declared_bytes,
            is_finished,
            last_byte_time,
            ..Self::from_chunks(chunks)
        }
    }

    pub(crate) fn from_bytes(bytes: Bytes) -> Self {
        Self::from_chunks(futures::stream::iter([Ok(bytes)]).boxed())
    }

    fn from_chunks(chunks: BoxStream<'static, io::Result<Bytes>>) -> Self {
        Self {
            api: None,
            chunks,
            declared_bytes: 0,
            received_bytes: 0,
            wait_duration: Duration::ZERO,
            credential: Credential::default(),
            resource: Resource::ReadBody,
            usage_guards: Vec::new(),
            reservations: Vec::new(),
            is_finished: false,
            last_byte_time: None,
        }
    }

    /// Passes each chunk through `convert`, and finally an empty one with `true` for the end.
    pub(crate) fn convert_chunks(
        &mut self,
        mut convert: impl FnMut(Bytes, bool) -> Bytes + Send + 'static,
    ) {
        let chunks = std::mem::replace(&mut self.chunks, futures::stream::empty().boxed());
        let end = futures::stream::iter([Ok((Bytes::new(), true))]);
        let chunks = chunks.map_ok(|chunk| (chunk, false)).chain(end);
        self.chunks = chunks.map_ok(move |(chunk, is_last)| convert(chunk, is_last)).boxed();
    }

    /// Reading fails once `credential` is revoked, and a large body counts toward its key's share.
    pub(crate) fn set_sender(&mut self, credential: Credential, resource: Resource) {
        (self.credential, self.resource) = (credential, resource);
    }

    pub(crate) fn declared_bytes(&self) -> u64 {
        self.declared_bytes
    }

    /// Receives the time at which the last byte of a write's body reached this machine.
    pub(crate) fn watch_last_byte_time(&self) -> Option<watch::Receiver<Option<Range<Instant>>>> {
        self.last_byte_time.clone()
    }

    /// Whether the client has sent the whole body.
    pub(crate) fn is_finished(&self) -> bool {
        self.is_finished
    }

    /// Receives a small body, which later reads return. Returns `false` for a larger one.
    pub(crate) async fn prefetch_small_body(&mut self) -> ApiResult<bool> {
        if self.is_finished || self.declared_bytes > MAX_SMALL_BODY_BYTES {
            return Ok(self.is_finished);
        }
        let mut prefix = Vec::new();
        while prefix.len() as u64 <= MAX_SMALL_BODY_BYTES
            && let Some(chunk) = self.receive_chunk().await?
        {
            prefix.extend_from_slice(&chunk);
        }
        let is_small = prefix.len() as u64 <= MAX_SMALL_BODY_BYTES;
        let rest = std::mem::replace(&mut self.chunks, futures::stream::empty().boxed());
        let prefix = futures::stream::iter((!prefix.is_empty()).then(|| Ok(prefix.into())));
        self.chunks = if is_small { prefix.boxed() } else { prefix.chain(rest).boxed() };
        Ok(is_small)
    }

    /// Records that a prefetched body will not be read.
    pub(crate) fn mark_finished(&mut self) {
        self.is_finished = true;
    }

    /// Returns the next chunk of a body that must hold 1 to `max_bytes` bytes.
    pub(crate) async fn read_chunk(&mut self, max_bytes: u64) -> ApiResult<Option<Bytes>> {
        self.check_limits(self.declared_bytes, max_bytes)?;
        let chunk = self.receive_chunk().await?;
        self.is_finished = chunk.is_none();
        self.received_bytes += chunk.as_ref().map_or(0, Bytes::len) as u64;
        if self.is_finished && self.received_bytes == 0 {
            return Err(api_error!(ErrorCode::MissingPayload, "The request body is empty."));
        }
        self.check_limits(self.received_bytes, max_bytes)?;
        Ok(chunk)
    }

    /// Moves a body of 1 to `max_bytes` bytes into a stream, which fails if the body is incomplete.
    pub(crate) fn take_chunks(&mut self, max_bytes: u64) -> BoxStream<'static, ApiResult<Bytes>> {
        let empty_body = Self { is_finished: true, ..Self::from_bytes(Bytes::new()) };
        let read_chunk = move |mut body: Self| async move {
            Ok(body.read_chunk(max_bytes).await?.map(|chunk| (chunk, body)))
        };
        futures::stream::try_unfold(std::mem::replace(self, empty_body), read_chunk).boxed()
    }

    async fn receive_chunk(&mut self) -> ApiResult<Option<Bytes>> {
        let Some(api) = &self.api else {
            return self.chunks.try_next().await.map_err(convert_read_error);
        };
        let client_timeout = api.config.client_timeout;
        let rate_allowance = Duration::from_secs(self.received_bytes / MIN_UPLOAD_BYTES_PER_SECOND);
        let timeout =
            client_timeout.saturating_sub(self.wait_duration.saturating_sub(rate_allowance));
        let start_time = Instant::now();
        let result = tokio::time::timeout_at(start_time + timeout, self.chunks.try_next()).await;
        self.wait_duration += start_time.elapsed();
        api.authenticator.check_validity(&self.credential)?;
        result.map_err(|_| build_timeout_error(client_timeout))?.map_err(convert_read_error)
    }

    /// Accepts only the bodies that SDKs send to a route that takes none: nothing, `null` and `{}`.
    pub(crate) async fn expect_empty(&mut self) -> ApiResult<()> {
        let is_empty = |text: &[u8]| {
            let text: Vec<_> =
                text.iter().copied().filter(|it| !it.is_ascii_whitespace()).collect();
            matches!(&text[..], b"" | b"null" | b"{}")
        };
        match self.read_json_text(MAX_EMPTY_BODY_BYTES).await {
            Ok(text) if is_empty(&text) => Ok(()),
            Err(error) if error.code == ErrorCode::MissingPayload => Ok(()),
            Err(error) if error.code != ErrorCode::PayloadTooLarge => Err(error),
            _ => Err(api_error!(
                ErrorCode::BadRequest,
                "This route takes no request body. To select documents, use `POST` with \
                 `/documents/delete-batch`, `/documents/delete`, `/documents/fetch` or `/search`."
            )),
        }
    }

    /// Reads a whole JSON body, without its byte order mark.
    pub(crate) async fn read_json_text(&mut self, max_bytes: u64) -> ApiResult<Bytes> {
        self.finish_json_text(Vec::new(), max_bytes).await
    }

    /// Reads a small body, or the first chunks of a larger one.
    pub(crate) async fn read_prefix(&mut self, max_bytes: u64) -> ApiResult<Vec<u8>> {
        let mut buffer = Vec::new();
        while buffer.len() as u64 <= MAX_SMALL_BODY_BYTES
            && let Some(chunk) = self.read_chunk(max_bytes).await?
        {
            buffer.extend_from_slice(&chunk);
        }
        Ok(buffer)
    }

    /// Like [`Self::read_json_text`], after [`Self::read_prefix`] has returned `buffer`.
    pub(crate) async fn finish_json_text(
        &mut self,
        mut buffer: Vec<u8>,
        max_bytes: u64,
    ) -> ApiResult<Bytes> {
        while (buffer.is_empty() || !self.is_finished)
            && let Some(chunk) = self.read_chunk(max_bytes).await?
        {
            if self.received_bytes > MAX_SMALL_BODY_BYTES {
                // Decompression must not keep the connection from receiving the last byte.
                tokio::task::yield_now().await;
            }
            if self.received_bytes > STREAM_BUFFER_BYTES {
                self.reserve_memory(chunk.len() as u64)?;
            }
            buffer.extend_from_slice(&chunk);
        }
        let start = if buffer.starts_with(BYTE_ORDER_MARK) { BYTE_ORDER_MARK.len() } else { 0 };
        Ok(Bytes::from(buffer).slice(start..))
    }

    pub(crate) async fn read_json<T: serde::de::DeserializeOwned>(&mut self) -> ApiResult<T> {
        parse_json(&self.read_json_text(MAX_REQUEST_BODY_BYTES).await?)
    }

    fn check_limits(&mut self, size_bytes: u64, max_bytes: u64) -> ApiResult<()> {
        if size_bytes > max_bytes {
            return Err(api_error!(
                ErrorCode::PayloadTooLarge,
                "The provided payload reached the size limit. The maximum accepted payload size \
                 is {} after decompression.",
                humansize::format_size(max_bytes, humansize::BINARY)
            ));
        }
        if size_bytes > MAX_SMALL_BODY_BYTES && self.usage_guards.is_empty() {
            self.admit_large_body()?;
        }
        Ok(())
    }

    fn admit_large_body(&mut self) -> ApiResult<()> {
        let Some(api) = &self.api else { return Ok(()) };
        let limit = api.config.max_concurrent_uploads;
        let key_limit = (self.credential.get_key_usage())
            .map(|usage| (usage, get_key_share(limit), "This API key has reached its share of"));
        let node_limit = (&api.usage, limit, "This node has reached");
        let acquire = |(usage, limit, cause): (&Arc<Usage>, _, _)| {
            usage.try_acquire(self.resource, limit).ok_or_else(|| {
                api_error!(
                    ErrorCode::TooManyRequests,
                    "{cause} `--max-concurrent-uploads`: {limit} concurrent requests with a body \
                     above {MAX_SMALL_BODY_BYTES} bytes."
                )
            })
        };
        self.usage_guards =
            key_limit.into_iter().chain([node_limit]).map(acquire).collect::<ApiResult<_>>()?;
        // The limit above bounds these buffers, so a merge or a preparation refuses no price list.
        self.reservations.push(api.config.memory_budget.force_reserve(STREAM_BUFFER_BYTES));
        Ok(())
    }

    fn reserve_memory(&mut self, size_bytes: u64) -> ApiResult<()> {
        let Some(api) = &self.api else { return Ok(()) };
        self.reservations.push(api.config.memory_budget.try_reserve(size_bytes).ok_or_else(
            || {
                api_error!(
                    ErrorCode::TooManyRequests,
                    "The request body exceeds what is left of this node's `--memory-budget-bytes`."
                )
            },
        )?);
        Ok(())
    }
}

fn build_timeout_error(client_timeout: Duration) -> ApiError {
    api_error!(
        ErrorCode::RequestTimeout,
        "The request body stalled for {} ms or arrived at less than \
         {MIN_UPLOAD_BYTES_PER_SECOND} bytes per second.",
        client_timeout.as_millis()
    )
}

fn convert_read_error(error: io::Error) -> ApiError {
    match error.downcast::<ApiError>() {
        Ok(error) => error,
        Err(error) => api_error!(
            ErrorCode::MalformedPayload,
            "The request body is incomplete or does not match its Content-Encoding: {error}."
        ),
    }
}

fn decompress_chunks(
    chunks: BoxStream<'static, io::Result<Bytes>>,
    encoding: &str,
) -> BoxStream<'static, io::Result<Bytes>> {
    macro_rules! decode_with {
        ($decoder:ident) => {{
            let mut decoder = $decoder::new(StreamReader::new(chunks));
            // By default a decoder silently drops everything after the first member.
            decoder.multiple_members(true);
            ReaderStream::with_capacity(decoder, DECOMPRESSED_CHUNK_BYTES).boxed()
        }};
    }
    match encoding.to_ascii_lowercase().as_str() {
        "identity" => chunks,
        "gzip" | "x-gzip" => decode_with!(GzipDecoder),
        "deflate" => decode_with!(ZlibDecoder),
        "br" => decode_with!(BrotliDecoder),
        _ => {
            let error = api_error!(
                ErrorCode::UnsupportedMediaType,
                "The Content-Encoding `{encoding}` is not supported. Use `gzip`, `deflate` or `br`."
            );
            futures::stream::iter([Err(io::Error::other(error))]).boxed()
        }
    }
}

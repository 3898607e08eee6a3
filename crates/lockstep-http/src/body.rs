//! Request bodies: content types, decompression, and the size, rate and concurrency limits.

use std::io;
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
use lockstep_types::{ApiError, ErrorCode};
use serde::Deserialize;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio_util::io::{ReaderStream, StreamReader};

use crate::Api;
use crate::config::{MAX_REQUEST_BODY_BYTES, MAX_SMALL_BODY_BYTES, MIN_UPLOAD_BYTES_PER_SECOND};
use crate::parameters::format_names;
use crate::response::{ApiResult, api_error};

pub(crate) const JSON_CONTENT_TYPE: &str = "application/json";
const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();
const DECOMPRESSED_CHUNK_BYTES: usize = 128 << 10;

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
    chunks: BoxStream<'static, io::Result<Bytes>>,
    /// The `Content-Length`, or 0 for a chunked body.
    declared_bytes: u64,
    received_bytes: u64,
    /// Time spent waiting for the client, which excludes backpressure from the cluster.
    wait_duration: Duration,
    client_timeout: Duration,
    upload_permits: Arc<Semaphore>,
    upload_permit: Option<OwnedSemaphorePermit>,
    is_finished: bool,
}

impl BodyReader {
    pub(crate) fn from_connection(api: &Api, headers: &HeaderMap, body: Incoming) -> Self {
        let declared_bytes = body.size_hint().lower();
        let is_finished = body.is_end_stream();
        let chunks = body.into_data_stream().map_err(io::Error::other).boxed();
        let chunks = match headers.get(CONTENT_ENCODING) {
            Some(encoding) if !is_finished => {
                decompress_chunks(chunks, &String::from_utf8_lossy(encoding.as_bytes()))
            }
            _ => chunks,
        };
        Self { declared_bytes, is_finished, ..Self::from_chunks(api, chunks) }
    }

    pub(crate) fn from_bytes(api: &Api, bytes: Bytes) -> Self {
        Self::from_chunks(api, futures::stream::iter([Ok(bytes)]).boxed())
    }

    fn from_chunks(api: &Api, chunks: BoxStream<'static, io::Result<Bytes>>) -> Self {
        Self {
            chunks,
            declared_bytes: 0,
            received_bytes: 0,
            wait_duration: Duration::ZERO,
            client_timeout: api.config.client_timeout,
            upload_permits: api.upload_permits.clone(),
            upload_permit: None,
            is_finished: false,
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

    pub(crate) fn declared_bytes(&self) -> u64 {
        self.declared_bytes
    }

    /// Whether the client has sent the whole body.
    pub(crate) fn is_finished(&self) -> bool {
        self.is_finished
    }

    /// Returns the next chunk of a body that must hold 1 to `max_bytes` bytes.
    pub(crate) async fn read_chunk(&mut self, max_bytes: u64) -> ApiResult<Option<Bytes>> {
        self.check_limits(self.declared_bytes, max_bytes)?;
        let rate_allowance = Duration::from_secs(self.received_bytes / MIN_UPLOAD_BYTES_PER_SECOND);
        let timeout =
            self.client_timeout.saturating_sub(self.wait_duration.saturating_sub(rate_allowance));
        let start_time = tokio::time::Instant::now();
        let result = tokio::time::timeout_at(start_time + timeout, self.chunks.try_next()).await;
        self.wait_duration += start_time.elapsed();
        let chunk = result.map_err(|_| self.build_timeout_error())?.map_err(convert_read_error)?;
        self.is_finished = chunk.is_none();
        self.received_bytes += chunk.as_ref().map_or(0, Bytes::len) as u64;
        if self.is_finished && self.received_bytes == 0 {
            return Err(api_error!(ErrorCode::MissingPayload, "The request body is empty."));
        }
        self.check_limits(self.received_bytes, max_bytes)?;
        Ok(chunk)
    }

    /// Reads a whole JSON body, without its byte order mark.
    pub(crate) async fn read_json_text(&mut self, max_bytes: u64) -> ApiResult<Bytes> {
        let mut buffer = Vec::new();
        while let Some(chunk) = self.read_chunk(max_bytes).await? {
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
        if size_bytes > MAX_SMALL_BODY_BYTES && self.upload_permit.is_none() {
            let permit = self.upload_permits.clone().try_acquire_owned().map_err(|_| {
                api_error!(
                    ErrorCode::TooManyRequests,
                    "This node has reached `--max-concurrent-uploads`, its limit of concurrent \
                     requests with a body above {MAX_SMALL_BODY_BYTES} bytes."
                )
            })?;
            self.upload_permit = Some(permit);
        }
        Ok(())
    }

    fn build_timeout_error(&self) -> ApiError {
        api_error!(
            ErrorCode::RequestTimeout,
            "The request body stalled for {} ms or arrived at less than \
             {MIN_UPLOAD_BYTES_PER_SECOND} bytes per second.",
            self.client_timeout.as_millis()
        )
    }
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

//! Compresses responses as `Accept-Encoding` asks, at the fastest level of each format.
//!
//! A client that names one encoding always gets it, because the Go SDK decodes every response. For
//! the others, a busy node saves the CPU (see `journal/http-search-path.md`).

use std::cell::RefCell;

use brotli::enc::BrotliEncoderParams;
use hyper::HeaderMap;
use hyper::header::{ACCEPT_ENCODING, CONTENT_ENCODING, CONTENT_TYPE, HeaderValue, VARY};
use libdeflater::{CompressionLvl, Compressor};
use lockstep_runtime::Priority;

use crate::Api;
use crate::response::{Response, build_error_response};
use crate::task_stream::TaskStream;

/// A larger body would block its worker for milliseconds.
const MAX_FOREGROUND_BYTES: usize = 1 << 20;

/// Ordered by preference among equal weights, which is by speed.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, strum::IntoStaticStr, strum::EnumString,
)]
#[strum(serialize_all = "lowercase", ascii_case_insensitive)]
pub(crate) enum Encoding {
    Identity,
    #[strum(serialize = "br")]
    Brotli,
    Deflate,
    Gzip,
}

impl Encoding {
    pub(crate) fn negotiate(headers: &HeaderMap, is_busy: impl FnOnce() -> bool) -> Self {
        let parse_entry = |entry: &str| {
            let (name, weight) = entry.split_once(';').unwrap_or((entry, "q=1"));
            let weight: f32 = weight.split_once('=')?.1.trim().parse().ok()?;
            (weight > 0.0).then_some(((weight * 1000.0) as u32, name.trim().parse().ok()?))
        };
        let value = headers.get(ACCEPT_ENCODING).and_then(|value| value.to_str().ok());
        let entries = value.unwrap_or_default().split(',');
        // Only a weight can forbid an uncompressed response.
        if entries.clone().count() > 1
            && entries.clone().all(|entry| !entry.contains(';'))
            && is_busy()
        {
            return Self::Identity;
        }
        let best = entries.filter_map(parse_entry).max();
        best.map_or(Self::Identity, |(_, encoding)| encoding)
    }

    fn compress_bytes(self, input: &[u8]) -> Vec<u8> {
        thread_local!(static COMPRESSOR: RefCell<Compressor> = RefCell::new(Compressor::new(
            CompressionLvl::new(1).expect("1 is a valid level")
        )));
        let mut output = Vec::new();
        match self {
            Self::Identity => output.extend_from_slice(input),
            Self::Brotli => {
                let lgwin = (input.len().max(1).ilog2() as i32 + 1).clamp(10, 20);
                let parameters = BrotliEncoderParams { quality: 1, lgwin, ..Default::default() };
                brotli::BrotliCompress(&mut &*input, &mut output, &parameters)
                    .expect("writing to a vector cannot fail");
            }
            Self::Deflate | Self::Gzip => COMPRESSOR.with_borrow_mut(|compressor| {
                // The bound of gzip is the larger one.
                output = vec![0; compressor.gzip_compress_bound(input.len())];
                let result = match self {
                    Self::Gzip => compressor.gzip_compress(input, &mut output),
                    _ => compressor.zlib_compress(input, &mut output),
                };
                output.truncate(result.expect("the output has the size of the bound"));
            }),
        }
        output
    }
}

pub(crate) async fn compress_response(
    api: &Api,
    encoding: Encoding,
    response: Response,
) -> Response {
    // Backup files are compressed already.
    let is_binary = |content_type: &HeaderValue| content_type == "application/octet-stream";
    if encoding == Encoding::Identity
        || response.extensions().get::<TaskStream>().is_some()
        || response.headers().get(CONTENT_TYPE).is_none_or(is_binary)
    {
        return response;
    }
    let (mut head, body) = response.into_parts();
    let body = if body.len() <= MAX_FOREGROUND_BYTES {
        encoding.compress_bytes(&body).into()
    } else {
        let compress = move || {
            let mut output = encoding.compress_bytes(&body);
            output.shrink_to_fit();
            output
        };
        let output = api.node.runtime().run_blocking(Priority::Background, compress).await;
        match api.search_admission.admit_response(output) {
            Ok(body) => body,
            Err(error) => return build_error_response(error),
        }
    };
    head.headers.insert(CONTENT_ENCODING, HeaderValue::from_static(encoding.into()));
    head.headers.insert(VARY, HeaderValue::from_static("accept-encoding"));
    Response::from_parts(head, body)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn negotiation_follows_weights_then_speed() {
        for (value, expected) in [
            ("gzip, deflate, br, zstd", Encoding::Gzip),
            ("BR", Encoding::Brotli),
            ("gzip;q=0.5, deflate; q=0.8", Encoding::Deflate),
            ("gzip;q=0", Encoding::Identity),
            ("identity, gzip;q=0.9", Encoding::Identity),
            ("*, zstd", Encoding::Identity),
        ] {
            let headers =
                HeaderMap::from_iter([(ACCEPT_ENCODING, HeaderValue::from_static(value))]);
            assert_eq!(Encoding::negotiate(&headers, || false), expected, "{value}");
            let expected = if value.contains("br, ") { Encoding::Identity } else { expected };
            assert_eq!(Encoding::negotiate(&headers, || true), expected, "{value}");
        }
    }
}

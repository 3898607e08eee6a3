//! Conversion of a payload to UTF-8.

use std::borrow::Cow;

use encoding_rs::{Decoder, DecoderResult, Encoding, UTF_8};
use lockstep_types::{ApiError, ErrorCode};

/// Replaces malformed input. It is invalid in UTF-8, so the parser reports it with its line.
const INVALID_BYTE: u8 = 0xff;

/// Output space for one call of the decoder, which returns at each malformed sequence.
const STEP_BYTES: usize = 1024;

/// Decodes a stream of chunks. A byte order mark takes precedence over the declared charset.
pub struct CharsetDecoder(Decoder);

impl CharsetDecoder {
    /// `charset` is a label of the WHATWG Encoding Standard. The default is UTF-8.
    pub fn new(charset: Option<&str>) -> Result<Self, ApiError> {
        let label = charset.unwrap_or(UTF_8.name());
        let encoding = Encoding::for_label_no_replacement(label.as_bytes()).ok_or_else(|| {
            let message = format!(
                "The charset `{label:.100}` is not supported. Use a label such as `utf-8`, \
                 `utf-16` or `windows-1252`."
            );
            ApiError::new(ErrorCode::InvalidContentType, message)
        })?;
        Ok(Self(encoding.new_decoder()))
    }

    /// Whether decoding a complete file can change `bytes`, apart from marking invalid UTF-8.
    pub fn is_required(charset: Option<&str>, bytes: &[u8]) -> bool {
        charset.is_some() || Encoding::for_bom(bytes).is_some()
    }

    /// A chunk may end anywhere. No call may follow the one with `is_last`.
    pub fn decode_chunk<'a>(&mut self, mut chunk: &'a [u8], is_last: bool) -> Cow<'a, [u8]> {
        // ASCII needs no copy if the decoder is between two characters of a superset of it.
        if self.0.latin1_byte_compatible_up_to(chunk) == Some(chunk.len()) && chunk.is_ascii() {
            return chunk.into();
        }
        let mut output = Vec::new();
        loop {
            let start = output.len();
            output.resize(start + chunk.len().min(STEP_BYTES) + 16, 0);
            let (result, read_bytes, written_bytes) =
                self.0.decode_to_utf8_without_replacement(chunk, &mut output[start..], is_last);
            output.truncate(start + written_bytes);
            chunk = &chunk[read_bytes..];
            match result {
                DecoderResult::InputEmpty => return output.into(),
                DecoderResult::OutputFull => {}
                DecoderResult::Malformed(..) => output.push(INVALID_BYTE),
            }
        }
    }
}

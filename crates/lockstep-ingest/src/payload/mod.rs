//! Document payloads in JSON, NDJSON and CSV.
//!
//! A payload is first split into records, which is cheap. Each record then converts
//! to a canonical document independently. Upload validation and indexing share both steps.

mod charset;
mod csv;
mod documents;
mod json;
mod json_errors;
mod rows;
mod validator;

use std::ops::Range;

pub use charset::CharsetDecoder;
pub use documents::{DocumentPayload, PREFETCH_DISTANCE};
use lockstep_types::{ApiError, DocumentFormat, ErrorCode, SharedBytes};
pub use rows::{PayloadHeader, PayloadRow, RowOptions, read_payload_rows};
pub use validator::{PayloadValidator, StreamedDocument, UncheckedRecords};

pub use self::csv::CsvRules;
use self::csv::{AmbiguityCheck, CsvConverter, CsvHeader, CsvSplitter, check_csv_id};
pub use self::csv::{WriteContext, find_csv_id_problem, split_type_suffix};
use self::json::JsonSplitter;
use crate::document::{Normalizer, SyntaxError, extract_document_id};
use crate::limits::{MAX_DOCUMENT_BYTES, MAX_PAYLOAD_BYTES, MAX_PAYLOAD_DOCUMENT_COUNT};

const ENCODING_HINT: &str = "name the file's encoding with `charset` in the Content-Type, or \
    with `--encoding` in `lockstep import`; the default is UTF-8";

const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

/// Parses a JSON payload that holds no documents: settings, ids or a filter.
pub fn parse_json_payload<'a, T: serde::Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, ApiError> {
    serde_json::from_slice(bytes.strip_prefix(BYTE_ORDER_MARK).unwrap_or(bytes))
        .map_err(|error| create_malformed_error(DocumentFormat::Json, &error.to_string()))
}

/// Returns the id of a canonical document from a payload of `format`, as JSON escapes it.
pub fn read_row_id<'a>(
    format: DocumentFormat,
    document: &'a str,
    primary_key: &str,
) -> Result<&'a str, ApiError> {
    read_row_id_with_rules(format, document, primary_key, CsvRules::NEWEST)
}

pub fn read_row_id_with_rules<'a>(
    format: DocumentFormat,
    document: &'a str,
    primary_key: &str,
    rules: CsvRules,
) -> Result<&'a str, ApiError> {
    let id = extract_document_id(document, primary_key)?;
    if let DocumentFormat::Csv { .. } = format {
        check_csv_id(document, id, rules)?;
    }
    Ok(id)
}

fn create_malformed_error(format: DocumentFormat, cause: &str) -> ApiError {
    let format_name = match format {
        DocumentFormat::Json => "json",
        DocumentFormat::Ndjson | DocumentFormat::StoredNdjson => "ndjson",
        DocumentFormat::Csv { .. } | DocumentFormat::StrictCsv { .. } => "csv",
    };
    let message = format!("The `{format_name}` payload provided is malformed: {cause}.");
    ApiError::new(ErrorCode::MalformedPayload, message)
}

fn check_payload_limits(size_bytes: u64, document_count: u64) -> Result<(), ApiError> {
    if size_bytes <= MAX_PAYLOAD_BYTES && document_count <= MAX_PAYLOAD_DOCUMENT_COUNT {
        return Ok(());
    }
    let message = format!(
        "A payload is limited to {MAX_PAYLOAD_DOCUMENT_COUNT} documents and {MAX_PAYLOAD_BYTES} \
         bytes of JSON. Split it into several requests."
    );
    Err(ApiError::new(ErrorCode::PayloadTooLarge, message))
}

fn check_document_size(size_bytes: usize) -> Result<(), SyntaxError> {
    if size_bytes <= MAX_DOCUMENT_BYTES {
        return Ok(());
    }
    Err(SyntaxError::new(0, format!("a document exceeds the limit of {MAX_DOCUMENT_BYTES} bytes")))
}

fn decode_utf8(bytes: &[u8]) -> Result<&str, SyntaxError> {
    if bytes.len() < 64 && bytes.is_ascii() {
        // SAFETY: ASCII is UTF-8. For short records this check is faster than `from_utf8`.
        return Ok(unsafe { str::from_utf8_unchecked(bytes) });
    }
    simdutf8::compat::from_utf8(bytes).map_err(|error| {
        SyntaxError::new(
            error.valid_up_to(),
            format!("invalid bytes for the encoding ({ENCODING_HINT})"),
        )
    })
}

/// A zero-based position in the payload. Columns count bytes.
#[derive(Clone, Copy, Default)]
struct TextPosition {
    line: usize,
    column: usize,
    follows_carriage_return: bool,
}

impl TextPosition {
    /// A line ends with CR, LF or both.
    fn advance_over(self, bytes: &[u8]) -> Self {
        let follows_carriage_return =
            bytes.last().map_or(self.follows_carriage_return, |&byte| byte == b'\r');
        let Some(last_offset) = memchr::memrchr2(b'\r', b'\n', bytes) else {
            return Self { column: self.column + bytes.len(), follows_carriage_return, ..self };
        };
        let is_unpaired = |offset: &usize| bytes.get(offset + 1) != Some(&b'\n');
        let line_count = memchr::memchr_iter(b'\n', bytes).count()
            + memchr::memchr_iter(b'\r', bytes).filter(is_unpaired).count()
            - usize::from(self.follows_carriage_return && bytes[0] == b'\n');
        let column = bytes.len() - last_offset - 1;
        Self { line: self.line + line_count, column, follows_carriage_return }
    }

    /// Describes an error within `bytes`, which begin at this position.
    fn describe_error(self, format: DocumentFormat, bytes: &[u8], error: SyntaxError) -> ApiError {
        let Self { line, column, .. } = self.advance_over(&bytes[..error.offset.min(bytes.len())]);
        let cause = format!("{} at line {} column {}", error.message, line + 1, column + 1);
        create_malformed_error(format, &cause)
    }
}

/// What a splitter found at the start of non-empty input.
enum Token {
    /// A document of this many bytes.
    Record(usize),
    /// This many bytes that hold no document.
    Separator(usize),
    /// The token continues past the end of the input.
    Incomplete,
}

enum FormatSplitter {
    Json(JsonSplitter),
    Csv(Box<CsvSplitter>),
}

/// Finds record boundaries. Its state changes only at complete tokens, so it can resume.
struct Splitter {
    inner: FormatSplitter,
    is_at_start: bool,
}

impl Splitter {
    fn new(format: DocumentFormat, rules: CsvRules) -> Self {
        let inner = match format {
            DocumentFormat::Json => FormatSplitter::Json(JsonSplitter::Start),
            DocumentFormat::Ndjson | DocumentFormat::StoredNdjson => {
                FormatSplitter::Json(JsonSplitter::Stream)
            }
            DocumentFormat::Csv { delimiter } | DocumentFormat::StrictCsv { delimiter } => {
                FormatSplitter::Csv(Box::new(CsvSplitter::new(delimiter, rules)))
            }
        };
        Self { inner, is_at_start: true }
    }

    /// Returns a splitter for a payload that is not logged yet, whose rows are converted as they are found.
    fn create_for_admission(format: DocumentFormat, rules: CsvRules, write: WriteContext) -> Self {
        let mut splitter = Self::new(format, rules);
        if let FormatSplitter::Csv(splitter) = &mut splitter.inner {
            splitter.is_streaming = true;
            splitter.ambiguity_check = matches!(format, DocumentFormat::Csv { .. })
                .then(|| Box::new(AmbiguityCheck::new(write, rules)));
        }
        splitter
    }

    /// Checks a complete payload for a last row that is no document.
    fn check_last_row(&self) -> Result<(), String> {
        match &self.inner {
            FormatSplitter::Csv(splitter) => {
                splitter.ambiguity_check.as_ref().map_or(Ok(()), |check| check.check_last_row())
            }
            FormatSplitter::Json(_) => Ok(()),
        }
    }

    fn get_csv_header(&self) -> Option<&CsvHeader> {
        match &self.inner {
            FormatSplitter::Json(_) => None,
            FormatSplitter::Csv(splitter) => splitter.header.as_ref(),
        }
    }

    fn into_csv_header(self) -> Option<CsvHeader> {
        match self.inner {
            FormatSplitter::Json(_) => None,
            FormatSplitter::Csv(splitter) => splitter.header,
        }
    }

    /// Whether a record can begin on the line after an error.
    fn can_skip_line(&self) -> bool {
        !self.is_at_start && matches!(self.inner, FormatSplitter::Json(JsonSplitter::Stream))
    }

    /// Returns the next record in `bytes` and advances `offset` past everything consumed.
    /// `is_last` means that the payload ends with `bytes`.
    fn find_record(
        &mut self,
        bytes: &[u8],
        offset: &mut usize,
        is_last: bool,
    ) -> Result<Option<Range<usize>>, SyntaxError> {
        if self.is_at_start {
            if bytes.len() < BYTE_ORDER_MARK.len() && !is_last {
                return Ok(None);
            }
            if matches!(bytes, [0xff, 0xfe, ..] | [0xfe, 0xff, ..] | [0, ..] | [_, 0, ..]) {
                return Err(SyntaxError::new(
                    0,
                    format!("UTF-16 or binary data ({ENCODING_HINT})"),
                ));
            }
            self.is_at_start = false;
            if bytes.starts_with(BYTE_ORDER_MARK) {
                *offset = BYTE_ORDER_MARK.len();
            }
        }
        while *offset < bytes.len() {
            let start = *offset;
            match self
                .read_token(&bytes[start..], is_last)
                .map_err(|error| error.add_offset(start))?
            {
                Token::Record(length) => {
                    *offset += length;
                    return Ok(Some(start..*offset));
                }
                Token::Separator(length) => *offset += length,
                Token::Incomplete => return Ok(None),
            }
        }
        match &self.inner {
            FormatSplitter::Json(splitter) if is_last && !splitter.is_complete() => {
                Err(SyntaxError::new(bytes.len(), "unexpected end of input"))
            }
            _ => Ok(None),
        }
    }

    fn read_token(&mut self, input: &[u8], is_last: bool) -> Result<Token, SyntaxError> {
        let token = match &mut self.inner {
            FormatSplitter::Json(splitter) => splitter.read_token(input, is_last)?,
            FormatSplitter::Csv(splitter) => splitter.read_token(input, is_last)?,
        };
        match token {
            Token::Record(length) => check_document_size(length)?,
            Token::Incomplete => check_document_size(input.len())?,
            Token::Separator(_) => {}
        }
        Ok(token)
    }
}

/// Buffers for converting records to canonical documents.
#[derive(Default)]
pub struct RecordConverter {
    normalizer: Normalizer,
    csv: CsvConverter,
}

impl RecordConverter {
    fn set_format(&mut self, format: DocumentFormat) {
        self.normalizer.is_input_stored = format == DocumentFormat::StoredNdjson;
    }

    fn convert_record<'a>(
        &'a mut self,
        bytes: &'a [u8],
        record: Range<usize>,
        csv_header: Option<&CsvHeader>,
    ) -> Result<&'a str, SyntaxError> {
        let start = record.start;
        decode_utf8(&bytes[record])
            .and_then(|text| match csv_header {
                Some(header) => self.csv.convert_row(header, text),
                None => self.normalizer.normalize(text),
            })
            .map_err(|error| error.add_offset(start))
    }
}

/// Returns the documents that a batch of `engine_version` reads from a payload as NDJSON, or `None`
/// if that exceeds `max_bytes`.
pub fn convert_payload_to_ndjson(
    format: DocumentFormat,
    bytes: SharedBytes,
    engine_version: u32,
    max_bytes: usize,
) -> Result<Option<String>, ApiError> {
    let payload = DocumentPayload::split_with_rules(
        format,
        bytes,
        CsvRules::select_for_version(engine_version),
    )?;
    let (mut converter, mut lines) = (RecordConverter::default(), String::new());
    for position in 0..payload.document_count() {
        lines.extend([payload.read_document(position, &mut converter)?, "\n"]);
        if lines.len() > max_bytes {
            return Ok(None);
        }
    }
    Ok(Some(lines))
}

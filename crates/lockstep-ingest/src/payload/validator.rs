//! Validation of a payload while it is uploaded.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use lockstep_codec::parallel::yield_periodically;
use lockstep_types::{ApiError, DocumentFormat};

use super::{
    CsvConverter, CsvHeader, CsvRules, RecordConverter, Splitter, TextPosition, WriteContext,
    check_payload_limits, create_malformed_error,
};
use crate::document::SyntaxError;

/// Checks the syntax and limits of a document payload, in memory bounded by the document size
/// limit plus one chunk. It cannot be used after an error.
///
/// Errors that depend on the index or on later rows, such as a missing document id or an ambiguous
/// number, fail the task instead.
pub struct PayloadValidator {
    format: DocumentFormat,
    splitter: Splitter,
    /// A copy for other threads. No row changes the header of a payload that is being uploaded.
    shared_header: Option<Arc<CsvHeader>>,
    converter: RecordConverter,
    pending: Vec<u8>,
    pending_position: TextPosition,
    /// An incomplete record is scanned again only after it doubles, which keeps the time linear.
    rescan_threshold_bytes: usize,
    input_bytes: u64,
    json_bytes: JsonSize,
    document_count: u64,
}

/// A valid document of a payload whose later rows are unknown.
#[derive(Clone, Copy)]
pub struct StreamedDocument<'a> {
    /// In canonical form.
    pub json: &'a str,
    csv_row: Option<(&'a CsvConverter, &'a CsvHeader)>,
}

impl StreamedDocument<'_> {
    /// Whether the complete payload may give the field `name` another value.
    pub fn has_provisional_value(&self, name: &str) -> bool {
        self.csv_row.is_some_and(|(converter, header)| converter.has_decimal_mark(header, name))
    }
}

/// Complete records whose content is yet to be checked.
pub struct UncheckedRecords {
    format: DocumentFormat,
    bytes: Vec<u8>,
    position: TextPosition,
    records: Vec<Range<usize>>,
    csv_header: Option<Arc<CsvHeader>>,
    json_bytes: JsonSize,
}

/// The size of the converted documents. A CSV row can be far shorter than its document.
#[derive(Default)]
struct JsonSize {
    /// Of the whole payload, without `local_bytes` of any thread.
    shared_bytes: Arc<AtomicU64>,
    local_bytes: u64,
}

impl JsonSize {
    /// Keeps the threads from contending for `shared_bytes`.
    const MAX_LOCAL_BYTES: u64 = 1 << 20;

    fn add_bytes(&mut self, size_bytes: usize) -> Result<(), ApiError> {
        self.local_bytes += size_bytes as u64;
        if self.local_bytes < Self::MAX_LOCAL_BYTES { Ok(()) } else { self.check_total() }
    }

    fn check_total(&mut self) -> Result<(), ApiError> {
        let size_bytes = std::mem::take(&mut self.local_bytes);
        check_payload_limits(self.shared_bytes.fetch_add(size_bytes, Relaxed) + size_bytes, 0)
    }
}

impl RecordConverter {
    fn convert_streamed_record<'a>(
        &'a mut self,
        bytes: &'a [u8],
        record: Range<usize>,
        csv_header: Option<&'a CsvHeader>,
    ) -> Result<StreamedDocument<'a>, SyntaxError> {
        let Some(header) = csv_header else {
            let json = self.convert_record(bytes, record, None)?;
            return Ok(StreamedDocument { json, csv_row: None });
        };
        self.convert_record(bytes, record, csv_header)?;
        Ok(StreamedDocument { json: self.csv.get_document(), csv_row: Some((&self.csv, header)) })
    }
}

impl UncheckedRecords {
    pub fn check_records(self) -> Result<(), ApiError> {
        self.visit_records(|_| {})
    }

    /// Like [`Self::check_records`], and passes each valid document to `visit`.
    pub fn visit_records(
        mut self,
        mut visit: impl FnMut(StreamedDocument),
    ) -> Result<(), ApiError> {
        let mut converter = RecordConverter::default();
        converter.set_format(self.format);
        for (index, record) in self.records.into_iter().enumerate() {
            yield_periodically(index);
            let document = converter
                .convert_streamed_record(&self.bytes, record, self.csv_header.as_deref())
                .map_err(|error| self.position.describe_error(self.format, &self.bytes, error))?;
            self.json_bytes.add_bytes(document.json.len())?;
            visit(document);
        }
        self.json_bytes.check_total()
    }
}

impl PayloadValidator {
    pub fn new(format: DocumentFormat) -> Self {
        Self::with_context(format, WriteContext::default())
    }

    pub fn with_context(format: DocumentFormat, write: WriteContext) -> Self {
        Self {
            format,
            splitter: Splitter::create_for_admission(format, CsvRules::NEWEST, write),
            shared_header: None,
            converter: RecordConverter::default(),
            pending: Vec::new(),
            pending_position: TextPosition::default(),
            rescan_threshold_bytes: 0,
            input_bytes: 0,
            json_bytes: JsonSize::default(),
            document_count: 0,
        }
    }

    /// Accepts the next bytes of the payload. A chunk may end anywhere.
    pub fn push_chunk(&mut self, chunk: &[u8]) -> Result<(), ApiError> {
        self.visit_chunk(chunk, |_| {})
    }

    /// Like [`Self::push_chunk`], and passes each document that it validates to `visit`.
    pub fn visit_chunk(
        &mut self,
        chunk: &[u8],
        visit: impl FnMut(StreamedDocument),
    ) -> Result<(), ApiError> {
        if self.append_chunks(&[chunk])? { self.validate_pending(false, visit) } else { Ok(()) }
    }

    /// Like [`Self::push_chunk`], but leaves the conversion of the records to the result, which another
    /// thread can check. Its error precedes those of later calls.
    pub fn split_chunks(
        &mut self,
        chunks: &[impl AsRef<[u8]>],
    ) -> Result<UncheckedRecords, ApiError> {
        let (format, position) = (self.format, self.pending_position);
        let shared_bytes = self.json_bytes.shared_bytes.clone();
        let mut result = UncheckedRecords {
            format,
            bytes: Vec::new(),
            position,
            records: Vec::new(),
            csv_header: None,
            json_bytes: JsonSize { shared_bytes, local_bytes: 0 },
        };
        if !self.append_chunks(chunks)? {
            return Ok(result);
        }
        let (bytes, mut offset) = (std::mem::take(&mut self.pending), 0);
        let mut split_records = || {
            while let Some(record) = (self.splitter.find_record(&bytes, &mut offset, false))
                .map_err(|error| position.describe_error(format, &bytes, error))?
            {
                yield_periodically(result.records.len());
                result.records.push(record);
                self.document_count += 1;
                check_payload_limits(0, self.document_count)?;
            }
            Ok(())
        };
        let split_result = split_records();
        if self.shared_header.is_none() {
            self.shared_header = self.splitter.get_csv_header().cloned().map(Arc::new);
        }
        (result.bytes, result.csv_header) = (bytes, self.shared_header.clone());
        if let Err(error) = split_result {
            return result.check_records().and(Err(error));
        }
        self.pending_position = position.advance_over(&result.bytes[..offset]);
        self.pending = result.bytes[offset..].to_vec();
        self.rescan_threshold_bytes = self.pending.len() * 2;
        Ok(result)
    }

    /// Returns whether the pending bytes are due to be scanned.
    fn append_chunks(&mut self, chunks: &[impl AsRef<[u8]>]) -> Result<bool, ApiError> {
        let size_bytes: usize = chunks.iter().map(|chunk| chunk.as_ref().len()).sum();
        self.input_bytes += size_bytes as u64;
        check_payload_limits(self.input_bytes, 0)?;
        self.pending.reserve(size_bytes);
        chunks.iter().for_each(|chunk| self.pending.extend_from_slice(chunk.as_ref()));
        Ok(self.pending.len() >= self.rescan_threshold_bytes)
    }

    /// Ends the payload and returns its document count.
    pub fn finish(self) -> Result<u64, ApiError> {
        self.visit_last_documents(|_| {})
    }

    /// Like [`Self::finish`], and passes each document that it validates to `visit`.
    pub fn visit_last_documents(
        mut self,
        visit: impl FnMut(StreamedDocument),
    ) -> Result<u64, ApiError> {
        self.validate_pending(true, visit)?;
        self.splitter
            .check_last_row()
            .map_err(|cause| create_malformed_error(self.format, &cause))?;
        Ok(self.document_count)
    }

    fn validate_pending(
        &mut self,
        is_last: bool,
        mut visit: impl FnMut(StreamedDocument),
    ) -> Result<(), ApiError> {
        self.converter.set_format(self.format);
        let bytes = &self.pending;
        let describe_error =
            |error| self.pending_position.describe_error(self.format, bytes, error);
        let mut offset = 0;
        while let Some(record) =
            self.splitter.find_record(bytes, &mut offset, is_last).map_err(describe_error)?
        {
            let document = (self.converter)
                .convert_streamed_record(bytes, record, self.splitter.get_csv_header())
                .map_err(describe_error)?;
            self.json_bytes.add_bytes(document.json.len())?;
            visit(document);
            yield_periodically(self.document_count as usize);
            self.document_count += 1;
            check_payload_limits(0, self.document_count)?;
        }
        self.pending_position = self.pending_position.advance_over(&bytes[..offset]);
        self.pending.drain(..offset);
        self.rescan_threshold_bytes = self.pending.len() * 2;
        self.json_bytes.check_total()
    }
}

#[cfg(test)]
mod tests {
    use lockstep_types::ErrorCode;

    use super::*;
    use crate::limits::MAX_PAYLOAD_BYTES;

    #[test]
    fn the_rows_of_all_threads_count_toward_the_size_limit() {
        let mut validator = PayloadValidator::new(DocumentFormat::Csv { delimiter: None });
        validator.push_chunk(b"id\n").unwrap();
        let document_bytes = r#"{"id":"1"}"#.len() as u64;
        validator.json_bytes.shared_bytes.store(MAX_PAYLOAD_BYTES - 2 * document_bytes, Relaxed);
        let jobs = [b"1\n", b"2\n", b"3\n"].map(|row| validator.split_chunks(&[row]).unwrap());
        let results = jobs.map(|records| records.check_records().map_err(|error| error.code));
        assert_eq!(results, [Ok(()), Ok(()), Err(ErrorCode::PayloadTooLarge)]);
    }
}

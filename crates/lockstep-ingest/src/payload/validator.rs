//! Validation of a payload while it is uploaded.

use lockstep_types::{ApiError, DocumentFormat};

use super::{
    CsvRules, RecordConverter, Splitter, TextPosition, WriteContext, check_payload_limits,
    create_malformed_error,
};

/// Checks the syntax and limits of a document payload, in memory bounded by the document size
/// limit plus one chunk. It cannot be used after an error.
///
/// Errors that depend on the index or on later rows, such as a missing document id or an ambiguous
/// number, fail the task instead.
pub struct PayloadValidator {
    format: DocumentFormat,
    splitter: Splitter,
    converter: RecordConverter,
    pending: Vec<u8>,
    pending_position: TextPosition,
    /// An incomplete record is scanned again only after it doubles, which keeps the time linear.
    rescan_threshold_bytes: usize,
    input_bytes: u64,
    json_bytes: u64,
    document_count: u64,
}

impl PayloadValidator {
    pub fn new(format: DocumentFormat) -> Self {
        Self::with_context(format, WriteContext::default())
    }

    pub fn with_context(format: DocumentFormat, write: WriteContext) -> Self {
        Self {
            format,
            splitter: Splitter::create_for_admission(format, CsvRules::NEWEST, write),
            converter: RecordConverter::default(),
            pending: Vec::new(),
            pending_position: TextPosition::default(),
            rescan_threshold_bytes: 0,
            input_bytes: 0,
            json_bytes: 0,
            document_count: 0,
        }
    }

    /// Accepts the next bytes of the payload. A chunk may end anywhere.
    pub fn push_chunk(&mut self, chunk: &[u8]) -> Result<(), ApiError> {
        self.input_bytes += chunk.len() as u64;
        check_payload_limits(self.input_bytes, 0)?;
        self.pending.extend_from_slice(chunk);
        if self.pending.len() < self.rescan_threshold_bytes {
            return Ok(());
        }
        self.validate_pending(false)
    }

    /// Ends the payload and returns its document count.
    pub fn finish(mut self) -> Result<u64, ApiError> {
        self.validate_pending(true)?;
        self.splitter
            .check_last_row()
            .map_err(|cause| create_malformed_error(self.format, &cause))?;
        Ok(self.document_count)
    }

    fn validate_pending(&mut self, is_last: bool) -> Result<(), ApiError> {
        self.converter.set_format(self.format);
        let bytes = &self.pending;
        let describe_error =
            |error| self.pending_position.describe_error(self.format, bytes, error);
        let mut offset = 0;
        while let Some(record) =
            self.splitter.find_record(bytes, &mut offset, is_last).map_err(describe_error)?
        {
            let document = self
                .converter
                .convert_record(bytes, record, self.splitter.get_csv_header())
                .map_err(describe_error)?;
            self.json_bytes += document.len() as u64;
            self.document_count += 1;
            check_payload_limits(self.json_bytes, self.document_count)?;
        }
        self.pending_position = self.pending_position.advance_over(&bytes[..offset]);
        self.pending.drain(..offset);
        self.rescan_threshold_bytes = self.pending.len() * 2;
        Ok(())
    }
}

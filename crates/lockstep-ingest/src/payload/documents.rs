//! Random access to the documents of a payload, or of the part of it that has arrived.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use lockstep_codec::encoding::prefetch_range;
use lockstep_types::{ApiError, DocumentFormat, SharedBytes};

use super::json::JsonSplitter;
use super::{
    CsvHeader, CsvRules, FormatSplitter, RecordConverter, Splitter, TextPosition,
    check_payload_limits, decode_utf8,
};
use crate::document::{extract_document_id, read_leading_id};
use lockstep_codec::parallel::{map_in_parallel, split_range, yield_periodically};

/// Documents that one thread converts at a time.
const CHUNK_LENGTH: u32 = 2048;

/// In records. The processor detects the sequential read of a longer record by itself.
pub const PREFETCH_DISTANCE: u32 = 4;
const MAX_PREFETCHED_BYTES: usize = 1024;

/// Bytes of a JSON payload that one thread splits at a time.
const SPLIT_CHUNK_BYTES: u32 = 1 << 20;

/// Limits the memory for the records of a chunk to half its size.
const MAX_RUN_LENGTH: usize = SPLIT_CHUNK_BYTES as usize / 16;

/// Indexing reads each document five times. Converted documents are kept up to these sizes, for a
/// payload and for a chunk; the others are converted again on each read.
const MAX_RETAINED_BYTES: usize = 512 << 20;
const MAX_RETAINED_CHUNK_BYTES: usize = 16 << 20;

/// The canonical form of a prefix of a chunk's records.
#[derive(Default)]
struct ConvertedChunk {
    text: String,
    /// The end of each document in `text`. A record that is canonical as it is has an empty range.
    ends: Vec<u32>,
    is_full: bool,
}

/// Where the split of an incomplete payload continues.
struct SplitState {
    splitter: Splitter,
    offset: usize,
    number_columns: BTreeSet<String>,
}

pub struct DocumentPayload {
    pub format: DocumentFormat,
    pub csv_rules: CsvRules,
    bytes: SharedBytes,
    records: Vec<Range<u32>>,
    csv_header: Option<CsvHeader>,
    /// `None` once the payload is complete.
    split_state: Option<SplitState>,
    /// Empty until `convert_documents`.
    converted_chunks: Vec<ConvertedChunk>,
    /// By position, whether `convert_documents` has skipped the document. Empty if it skipped none.
    skipped_flags: Vec<bool>,
}

impl DocumentPayload {
    pub fn split(format: DocumentFormat, shared_bytes: SharedBytes) -> Result<Self, ApiError> {
        Self::split_with_rules(format, shared_bytes, CsvRules::NEWEST)
    }

    pub fn split_with_rules(
        format: DocumentFormat,
        shared_bytes: SharedBytes,
        csv_rules: CsvRules,
    ) -> Result<Self, ApiError> {
        let mut payload = Self::create_incomplete(format, csv_rules, &[]);
        payload.extend_records(shared_bytes, true).map(|_| payload)
    }

    /// Returns a payload that has no bytes until [`Self::extend_records`].
    ///
    /// The CSV columns named in `number_columns` have the type `:number`, whatever their header
    /// says. A cell in them that is no number stays text.
    pub fn create_incomplete(
        format: DocumentFormat,
        csv_rules: CsvRules,
        number_columns: &[&str],
    ) -> Self {
        let mut splitter = Splitter::new(format, csv_rules);
        let names = number_columns.iter().map(|name| name.to_string());
        if let FormatSplitter::Csv(splitter) = &mut splitter.inner {
            let labels = number_columns.iter().map(|name| format!("{name}:number"));
            splitter.renamed_labels = names.clone().zip(labels).collect();
        }
        Self {
            format,
            csv_rules,
            bytes: Arc::new([]),
            records: Vec::new(),
            csv_header: None,
            split_state: Some(SplitState { splitter, offset: 0, number_columns: names.collect() }),
            converted_chunks: Vec::new(),
            skipped_flags: Vec::new(),
        }
    }

    /// Splits the new part of `shared_bytes`, which begin with the bytes of the previous call.
    /// `is_last` means that the payload ends with them.
    ///
    /// Returns whether the documents that were read before are still valid. They are not if the new
    /// rows of a CSV show a decimal mark, and `convert_documents` then begins again.
    pub fn extend_records(
        &mut self,
        shared_bytes: SharedBytes,
        is_last: bool,
    ) -> Result<bool, ApiError> {
        let (format, bytes) = (self.format, (*shared_bytes).as_ref());
        check_payload_limits(bytes.len() as u64, 0)?;
        let mut state = self.split_state.take().expect("the payload is incomplete");
        let (SplitState { splitter, offset, .. }, records) = (&mut state, &mut self.records);
        let runs = predict_record_runs(format, bytes, *offset);
        // The records around each chunk boundary are in no run.
        records.reserve(runs.iter().map(|run| run.len() + 2).sum());
        let mut runs = runs.into_iter().peekable();
        while let Some(record) = splitter
            .find_record(bytes, offset, is_last)
            .map_err(|error| TextPosition::default().describe_error(format, bytes, error))?
        {
            yield_periodically(records.len());
            let start = record.start as u32;
            while runs.next_if(|run| run[0].start < start).is_some() {}
            match runs.next_if(|run| run[0].start == start) {
                Some(run) => {
                    *offset = run[run.len() - 1].end as usize;
                    records.extend(run);
                }
                None => records.push(start..record.end as u32),
            }
            check_payload_limits(bytes.len() as u64, records.len() as u64)?;
        }
        let mut csv_header = splitter.get_csv_header().cloned();
        if let Some(header) = &mut csv_header {
            header.allow_text(&state.number_columns);
        }
        let headers = self.csv_header.as_ref().zip(csv_header.as_ref());
        let is_unchanged = headers.is_none_or(|(old, new)| old.has_same_decimal_marks(new));
        if !is_unchanged {
            self.converted_chunks.clear();
        }
        (self.bytes, self.csv_header) = (shared_bytes, csv_header);
        self.split_state = (!is_last).then_some(state);
        Ok(is_unchanged)
    }

    /// The positions that the next call of [`Self::convert_documents`] converts. Until the payload is
    /// complete, they end with a whole chunk.
    pub fn get_unconverted_positions(&self) -> Range<u32> {
        let count = self.document_count();
        let end = if self.split_state.is_some() { count - count % CHUNK_LENGTH } else { count };
        end.min(self.converted_chunks.len() as u32 * CHUNK_LENGTH)..end
    }

    pub fn document_count(&self) -> u32 {
        self.records.len() as u32
    }

    /// Converts every document, and passes it with its position to `visit`. Returns the state that
    /// `visit` has left for each chunk, or the error of the first document that has one.
    pub fn visit_documents<State: Default + Send>(
        &self,
        visit: impl Fn(&mut State, u32, &str) -> Result<(), ApiError> + Sync,
    ) -> Result<Vec<State>, ApiError> {
        self.visit_positions(0..self.document_count(), &[], |state, position, document| {
            document.map_or(Ok(()), |document| visit(state, position, document))
        })
    }

    /// Like `visit_documents`, but passes `None` for a position that is set in `skipped_flags`.
    fn visit_positions<State: Default + Send>(
        &self,
        positions: Range<u32>,
        skipped_flags: &[bool],
        visit: impl Fn(&mut State, u32, Option<&str>) -> Result<(), ApiError> + Sync,
    ) -> Result<Vec<State>, ApiError> {
        let is_read = |position: u32| skipped_flags.get(position as usize) != Some(&true);
        let visit_chunk = |positions: Range<u32>| {
            let (converter, mut state) = (&mut RecordConverter::default(), State::default());
            for position in positions {
                yield_periodically(position as usize);
                if is_read(position + PREFETCH_DISTANCE) {
                    self.prefetch_record(position + PREFETCH_DISTANCE);
                }
                let document = is_read(position).then(|| self.read_document(position, converter));
                let document = document.transpose().map_err(|error| (None, error))?;
                visit(&mut state, position, document).map_err(|error| (Some(position), error))?;
            }
            Ok(state)
        };
        // Only the first error is located, because that reads the payload up to it.
        map_in_parallel(split_range(positions, CHUNK_LENGTH), visit_chunk).map_err(
            |(position, error)| match position {
                Some(position) => self.locate_error(position, error),
                None => error,
            },
        )
    }

    /// Returns the result of `map` for the id of each document of a valid payload.
    pub fn map_ids<T: Send>(
        &self,
        primary_key: &str,
        map: impl Fn(&str) -> T + Sync,
    ) -> Result<Vec<Vec<T>>, ApiError> {
        let quoted_key = format!("\"{primary_key}\"");
        let key_finder = memchr::memmem::Finder::new(&quoted_key);
        // Conversion keeps a leading id, unless its key recurs in some spelling.
        let read_unconverted_id = |position| {
            let record = self.csv_header.is_none().then(|| self.get_record(position))?;
            let may_recur =
                memchr::memchr(b'\\', record).is_some() || key_finder.find(&record[2..]).is_some();
            read_leading_id(decode_utf8(record).ok().filter(|_| !may_recur)?, primary_key)
        };
        map_in_parallel(split_range(0..self.document_count(), CHUNK_LENGTH), |positions| {
            let converter = &mut RecordConverter::default();
            let map_id = |position: u32| {
                yield_periodically(position as usize);
                self.prefetch_record(position + PREFETCH_DISTANCE);
                Ok(map(match read_unconverted_id(position) {
                    Some(id) => id,
                    None => {
                        extract_document_id(self.read_document(position, converter)?, primary_key)?
                    }
                }))
            };
            positions.map(map_id).collect()
        })
    }

    /// Like `visit_documents` for the documents that no earlier call has converted, and retains them
    /// for later reads. It neither reads nor visits a position that is set in `skipped_flags`, which
    /// may be empty.
    pub fn convert_documents<State: Default + Send>(
        &mut self,
        skipped_flags: Vec<bool>,
        visit: impl Fn(&mut State, u32, &str) -> Result<(), ApiError> + Sync,
    ) -> Result<Vec<State>, ApiError> {
        let retained_bytes =
            AtomicUsize::new(self.converted_chunks.iter().map(|chunk| chunk.text.len()).sum());
        let chunks = self.visit_positions(
            self.get_unconverted_positions(),
            &skipped_flags,
            |(chunk, state): &mut (ConvertedChunk, State), position, document| {
                if position.is_multiple_of(CHUNK_LENGTH) {
                    chunk.is_full = retained_bytes.load(Ordering::Relaxed) >= MAX_RETAINED_BYTES;
                }
                if !chunk.is_full {
                    if let Some(document) = document
                        && !std::ptr::eq(document.as_bytes(), self.get_record(position))
                    {
                        chunk.text.push_str(document);
                    }
                    chunk.ends.push(chunk.text.len() as u32);
                    chunk.is_full = chunk.text.len() >= MAX_RETAINED_CHUNK_BYTES;
                }
                if (position + 1).is_multiple_of(CHUNK_LENGTH) {
                    chunk.text.shrink_to_fit();
                    retained_bytes.fetch_add(chunk.text.len(), Ordering::Relaxed);
                }
                document.map_or(Ok(()), |document| visit(state, position, document))
            },
        )?;
        self.skipped_flags = skipped_flags;
        let (chunks, states): (Vec<_>, Vec<_>) = chunks.into_iter().unzip();
        self.converted_chunks.extend(chunks);
        Ok(states)
    }

    /// Adds the number and the line of the document at `position` to the message of `error`.
    pub fn locate_error(&self, position: u32, error: ApiError) -> ApiError {
        let prefix = &(*self.bytes).as_ref()[..self.records[position as usize].start as usize];
        let line = TextPosition::default().advance_over(prefix).line + 1;
        let message =
            format!("{} This is document {}, at line {line}.", error.message, position + 1);
        ApiError::new(error.code, message)
    }

    fn find_converted_document(&self, position: u32) -> Option<&str> {
        let chunk = self.converted_chunks.get((position / CHUNK_LENGTH) as usize)?;
        let (&end, earlier_ends) =
            chunk.ends.get(..=(position % CHUNK_LENGTH) as usize)?.split_last()?;
        match earlier_ends.last().copied().unwrap_or(0) {
            _ if self.skipped_flags.get(position as usize) == Some(&true) => None,
            start if start == end => decode_utf8(self.get_record(position)).ok(),
            start => chunk.text.get(start as usize..end as usize),
        }
    }

    /// Starts to load the record at `position` into the CPU cache.
    #[inline]
    pub fn prefetch_record(&self, position: u32) {
        if let Some(record) = self.records.get(position as usize) {
            let length = record.len().min(MAX_PREFETCHED_BYTES);
            prefetch_range((*self.bytes).as_ref(), record.start as usize, length);
        }
    }

    fn get_record(&self, position: u32) -> &[u8] {
        let Range { start, end } = self.records[position as usize];
        &(*self.bytes).as_ref()[start as usize..end as usize]
    }

    /// Returns the document at `position` in canonical form.
    pub fn read_document<'a>(
        &'a self,
        position: u32,
        converter: &'a mut RecordConverter,
    ) -> Result<&'a str, ApiError> {
        if let Some(document) = self.find_converted_document(position) {
            return Ok(document);
        }
        let bytes = (*self.bytes).as_ref();
        let Range { start, end } = self.records[position as usize];
        converter.set_format(self.format);
        converter
            .convert_record(bytes, start as usize..end as usize, self.csv_header.as_ref())
            .map_err(|error| TextPosition::default().describe_error(self.format, bytes, error))
    }
}

/// Splits the chunks of a JSON payload after `start` in parallel, each from the first position that looks
/// like a record boundary. A run is correct if the sequential split arrives at its first record, because
/// that leaves both splitters in the same state. No run is empty.
fn predict_record_runs(format: DocumentFormat, bytes: &[u8], start: usize) -> Vec<Vec<Range<u32>>> {
    let state = match format {
        _ if bytes.len() - start <= SPLIT_CHUNK_BYTES as usize => return Vec::new(),
        DocumentFormat::Json => JsonSplitter::AfterComma,
        DocumentFormat::Ndjson | DocumentFormat::StoredNdjson => JsonSplitter::Stream,
        DocumentFormat::Csv { .. } | DocumentFormat::StrictCsv { .. } => return Vec::new(),
    };
    let split_chunk = |range: Range<u32>| {
        let chunk = &bytes[range.start as usize..range.end as usize];
        let follows_object = |&offset: &usize| {
            let head = chunk[..offset].trim_ascii_end();
            head.strip_suffix(b",").unwrap_or(head).trim_ascii_end().ends_with(b"}")
        };
        let mut offset =
            memchr::memchr_iter(b'{', chunk).find(follows_object).unwrap_or(chunk.len());
        let mut splitter = Splitter { inner: FormatSplitter::Json(state), is_at_start: false };
        // The sequential split reports the errors.
        let records =
            std::iter::from_fn(|| splitter.find_record(chunk, &mut offset, false).ok()?);
        let to_absolute = |record: Range<usize>| {
            range.start + record.start as u32..range.start + record.end as u32
        };
        Ok::<_, Infallible>(Vec::from_iter(records.take(MAX_RUN_LENGTH).map(to_absolute)))
    };
    let ranges = split_range(start as u32..bytes.len() as u32, SPLIT_CHUNK_BYTES);
    let Ok(mut runs) = map_in_parallel(ranges, split_chunk);
    runs.retain(|run| !run.is_empty());
    runs
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ids_equal_those_of_the_converted_documents() {
        let members =
            [r#""id":1"#, r#""id":"a""#, r#" "id" : 2"#, r#""\u0069d":3"#, r#""a":{"id":4}"#];
        let triples =
            (0..125).map(|index| [index % 5, index / 5 % 5, index / 25].map(|it| members[it]));
        let records = triples.flat_map(|triple| [1, 2, 3].map(|count| triple[..count].join(",")));
        for record in records {
            let bytes = Arc::new(format!("{{{record}}}"));
            let payload = DocumentPayload::split(DocumentFormat::Json, bytes).unwrap();
            let converter = &mut RecordConverter::default();
            let expected = extract_document_id(payload.read_document(0, converter).unwrap(), "id");
            let actual = payload.map_ids("id", str::to_owned).map(|ids| ids.concat().concat());
            assert_eq!(actual.as_deref().ok(), expected.ok(), "{record}");
        }
    }

    #[test]
    fn false_record_boundaries_do_not_change_the_split() {
        let shapes =
            [r#"{"a":"},{}{},{"}"#, r#"{"a":[{"b":1},{"b":2},{"b":3}]}"#, r#"{"a":"\"},{"}"#];
        let expected = Vec::from_iter((0..400_000).map(|index| shapes[index % 7 % 3]));
        let split = |format, text: String| DocumentPayload::split(format, Arc::new(text));
        for (format, text) in [
            (DocumentFormat::Json, format!("[{}]", expected.join(","))),
            (DocumentFormat::Json, format!("[{}]", expected.join(" ,\r\n"))),
            (DocumentFormat::Ndjson, expected.join("\n")),
        ] {
            assert!(
                predict_record_runs(format, text.as_bytes(), 0).iter().any(|run| run.len() > 1000)
            );
            let payload = split(format, text).unwrap();
            let records =
                (0..payload.document_count()).map(|position| payload.get_record(position));
            assert!(records.eq(expected.iter().map(|record| record.as_bytes())));
        }
        let records = expected.join(",");
        let error = split(DocumentFormat::Json, format!("[{records}\n{records}]")).err().unwrap();
        assert!(error.message.contains("expected `,` or `]` at line 2 column 1"), "{error}");
    }
}

//! Reads the rows of a complete file one at a time, and continues after invalid ones.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use lockstep_types::{ApiError, DocumentFormat};

use super::csv::{CsvHeader, CsvRules, WriteContext, respell_row};
use super::json_errors::{correct_record_bounds, measure_invalid_record};
use super::{CharsetDecoder, FormatSplitter, RecordConverter, Splitter, TextPosition};
use crate::document::SyntaxError;

/// How to read a file.
pub struct RowOptions<'a> {
    pub format: DocumentFormat,
    pub write: WriteContext,
    /// As for [`CharsetDecoder::new`].
    pub charset: Option<&'a str>,
    /// New names for the columns of a CSV header. A new name may have a type suffix.
    pub renamed_columns: BTreeMap<String, String>,
    /// The typed columns, by their new names, in which a cell of another type stays text.
    pub mixed_attributes: BTreeSet<String>,
    /// The number columns, by their new names, whose decimal mark shows the locale of the file.
    pub locale_attributes: &'a [&'a str],
    /// For CSV converted from a workbook: for each line, whether each column has a number cell.
    pub number_cells: Option<&'a [Vec<bool>]>,
    /// The first lines of rows that are not imported. Their decimal marks can make a number of
    /// another row ambiguous, but never decide its value.
    pub rejected_lines: BTreeSet<usize>,
}

impl RowOptions<'_> {
    /// Returns the options with which an upload is read.
    pub fn new(format: DocumentFormat) -> Self {
        Self {
            format,
            write: WriteContext::default(),
            charset: None,
            renamed_columns: BTreeMap::new(),
            mixed_attributes: BTreeSet::new(),
            locale_attributes: &[],
            number_cells: None,
            rejected_lines: BTreeSet::new(),
        }
    }
}

/// A CSV row or a JSON object.
pub struct PayloadRow<'a> {
    /// The line on which the row begins, from 1.
    pub line: usize,
    /// The row as the file has it, decoded and without a line terminator. With `rejected_lines`, a
    /// number whose value depends on other rows has a spelling that does not.
    pub text: &'a [u8],
    /// The canonical JSON, or an error that names the line.
    pub document: Result<&'a str, ApiError>,
}

/// What precedes the rows of a file.
pub struct PayloadHeader {
    /// A byte order mark unless the file is UTF-8 by default, and the text before the first CSV row.
    pub text: Vec<u8>,
    /// The header cells before any renaming.
    pub labels: Vec<String>,
    /// Whether a node of an earlier release at cluster version 2 may read other documents.
    pub differs_in_version_2: bool,
}

struct Record {
    range: Range<usize>,
    split_error: Option<Box<SyntaxError>>,
    start_position: TextPosition,
}

/// Calls `visit` for each row. Fails if the rows cannot be told apart: in a malformed CSV header,
/// at a CSV quote that is misplaced or has two readings, or between the elements of a JSON array.
pub fn read_payload_rows(
    options: &RowOptions,
    bytes: &[u8],
    mut visit: impl FnMut(PayloadRow),
) -> Result<PayloadHeader, ApiError> {
    // Undecoded, a row with invalid UTF-8 keeps its bytes.
    let is_decoded = CharsetDecoder::is_required(options.charset, bytes);
    let bytes = &*match is_decoded {
        true => CharsetDecoder::new(options.charset)?.decode_chunk(bytes, true),
        false => Cow::from(bytes),
    };
    let (records, header) = split_records(options, bytes)?;
    let get_number_cells = |record: &Record| {
        options.number_cells.map_or(&[][..], |lines| &lines[record.start_position.line])
    };
    let derive_header = |excluded_lines: &BTreeSet<usize>| {
        let is_included =
            |record: &&Record| !excluded_lines.contains(&(record.start_position.line + 1));
        let rows = records.iter().filter(is_included);
        let rows = rows.map(|record| (&bytes[record.range.clone()], get_number_cells(record)));
        Some(header.as_ref()?.derive_decimal_marks(rows))
    };
    let full_header = derive_header(&BTreeSet::new());
    let accepted_header = (!options.rejected_lines.is_empty())
        .then(|| derive_header(&options.rejected_lines))
        .flatten();

    let [mut converter, mut other_converter] = [(); 2].map(|()| RecordConverter::default());
    for record in &records {
        let Record { range, split_error, start_position } = record;
        let describe_error = |mut error: SyntaxError| {
            error.offset -= range.start;
            start_position.describe_error(options.format, &bytes[range.start..], error)
        };
        let text = &bytes[range.clone()];
        let mut text =
            Cow::from(text.strip_suffix(b"\r").or(text.strip_suffix(b"\n")).unwrap_or(text));
        converter.csv.number_cells = get_number_cells(record).to_vec();
        let mut document = match split_error {
            Some(error) => Err(SyntaxError::new(error.offset, error.message.clone())),
            None => converter.convert_record(bytes, range.clone(), full_header.as_ref()),
        };
        if let (Some(full_header), Some(accepted_header)) = (&full_header, &accepted_header) {
            other_converter.csv.number_cells = get_number_cells(record).to_vec();
            document = document.and_then(|document| {
                match other_converter.convert_record(bytes, range.clone(), Some(accepted_header))? {
                    other_document if other_document == document => Ok(document),
                    _ => Err(SyntaxError::new(
                        range.start,
                        "only an invalid row shows the decimal mark of a number",
                    )),
                }
            });
            let row = &bytes[range.start..][..text.len()];
            text = respell_row([full_header, accepted_header], row, get_number_cells(record))
                .map_err(|error| describe_error(error.add_offset(range.start)))?;
        }
        let document = document.map_err(describe_error);
        visit(PayloadRow { line: start_position.line + 1, text: &text, document });
    }
    let mark = if is_decoded { super::BYTE_ORDER_MARK } else { b"" };
    let Some(header) = full_header else {
        return Ok(PayloadHeader {
            text: mark.into(),
            labels: vec![],
            differs_in_version_2: false,
        });
    };
    let preamble = &bytes[..records.first().map_or(bytes.len(), |record| record.range.start)];
    Ok(PayloadHeader {
        text: [mark, preamble].concat(),
        labels: header.list_source_labels(),
        differs_in_version_2: header.differs_in_version_2,
    })
}

fn split_records(
    options: &RowOptions,
    bytes: &[u8],
) -> Result<(Vec<Record>, Option<CsvHeader>), ApiError> {
    let rules = if options.number_cells.is_some() { CsvRules::Workbook } else { CsvRules::NEWEST };
    let mut splitter = Splitter::create_for_admission(options.format, rules, options.write.clone());
    if let FormatSplitter::Csv(splitter) = &mut splitter.inner {
        splitter.renamed_labels.clone_from(&options.renamed_columns);
    }
    let (mut records, mut offset) = (Vec::new(), 0);
    let (mut start_position, mut start_offset) = (TextPosition::default(), 0);
    let describe_error =
        |error| TextPosition::default().describe_error(options.format, bytes, error);
    loop {
        let (range, split_error) = match splitter.find_record(bytes, &mut offset, true) {
            Ok(None) => break,
            Ok(Some(range)) => {
                correct_record_bounds(options.format, bytes, range).map_err(describe_error)?
            }
            Err(error) if splitter.can_skip_line() => {
                let start = offset;
                offset += measure_invalid_record(&bytes[start..], options.format);
                (start..offset, Some(Box::new(error)))
            }
            Err(error) => return Err(describe_error(error)),
        };
        offset = range.end;
        start_position = start_position.advance_over(&bytes[start_offset..range.start]);
        start_offset = range.start;
        let mut record = Record { range, split_error, start_position };
        // The objects before a syntax error in the same line may be parts of the invalid record.
        while options.format == DocumentFormat::Ndjson
            && record.split_error.is_some()
            && let Some(previous) =
                records.pop_if(|it: &mut Record| it.start_position.line == start_position.line)
        {
            (record.range.start, record.start_position) =
                (previous.range.start, previous.start_position);
        }
        records.push(record);
    }
    if let (Some(record), Err(cause)) = (records.last_mut(), splitter.check_last_row()) {
        record.split_error = Some(Box::new(SyntaxError::new(record.range.start, cause)));
    }
    let mut header = splitter.into_csv_header();
    if let Some(header) = &mut header {
        header.allow_text(&options.mixed_attributes);
        header.set_locale_columns(options.locale_attributes);
    }
    Ok((records, header))
}

//! Reads the rows of a complete file one at a time, and continues after invalid ones.

use std::collections::BTreeMap;

use lockstep_types::{ApiError, DocumentFormat};

use super::{CharsetDecoder, FormatSplitter, RecordConverter, Splitter, TextPosition};

/// How to read a file.
pub struct RowOptions<'a> {
    pub format: DocumentFormat,
    /// As for [`CharsetDecoder::new`].
    pub charset: Option<&'a str>,
    /// Replacements for the cells of a CSV header. A new name may have a type suffix.
    pub renamed_columns: BTreeMap<String, String>,
}

/// A CSV row or a JSON object.
pub struct PayloadRow<'a> {
    /// The line on which the row begins, from 1.
    pub line: usize,
    /// The row as the file has it, in UTF-8 and without a line terminator.
    pub text: &'a [u8],
    /// The canonical JSON, or an error that names the line.
    pub document: Result<&'a str, ApiError>,
}

/// Calls `visit` for each row, and returns the text before the first one, such as a CSV header.
/// Fails before the first call if the rows cannot be told apart: in a malformed CSV header, or
/// between the elements of a JSON array.
pub fn read_payload_rows(
    options: &RowOptions,
    bytes: &[u8],
    mut visit: impl FnMut(PayloadRow),
) -> Result<Vec<u8>, ApiError> {
    let bytes = &*CharsetDecoder::new(options.charset)?.decode_chunk(bytes, true);
    let format = options.format;
    let mut splitter = Splitter::new(format);
    if let FormatSplitter::Csv(splitter) = &mut splitter.inner {
        splitter.renamed_labels.clone_from(&options.renamed_columns);
    }
    let (mut records, mut offset) = (Vec::new(), 0);
    loop {
        match splitter.find_record(bytes, &mut offset, true) {
            Ok(None) => break,
            Ok(Some(record)) => records.push((record, None)),
            Err(error) if splitter.can_skip_line() => {
                let length = memchr::memchr2(b'\r', b'\n', &bytes[offset..]);
                let end = length.map_or(bytes.len(), |length| offset + length);
                records.push((offset..end, Some(Box::new(error))));
                offset = end;
            }
            Err(error) => return Err(TextPosition::default().describe_error(format, bytes, error)),
        }
    }

    let preamble =
        bytes[..records.first().map_or(bytes.len(), |(record, _)| record.start)].to_vec();
    let (mut position, mut offset) = (TextPosition::default(), 0);
    let mut converter = RecordConverter::default();
    for (record, split_error) in records {
        position = position.advance_over(&bytes[offset..record.start]);
        offset = record.start;
        let text = &bytes[record.clone()];
        let text = text.strip_suffix(b"\r").or(text.strip_suffix(b"\n")).unwrap_or(text);
        let document = match split_error {
            Some(error) => Err(*error),
            None => converter.convert_record(bytes, record, splitter.get_csv_header()),
        };
        let document = document.map_err(|mut error| {
            error.offset -= offset;
            position.describe_error(format, &bytes[offset..], error)
        });
        visit(PayloadRow { line: position.line + 1, text, document });
    }
    Ok(preamble)
}

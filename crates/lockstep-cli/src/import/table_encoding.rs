//! Encodes the changed rows of a table as CSV again, for which the server checks the column names.

use std::borrow::Cow;

use lockstep_ingest::document::{iterate_fields, unescape_string};
use lockstep_ingest::payload::{RowOptions, WriteContext, read_payload_rows, read_row_id};
use lockstep_types::DocumentFormat;

use super::rows::Row;

pub(super) const ENCODED_FORMAT: DocumentFormat = DocumentFormat::Csv { delimiter: Some(b',') };

/// Returns `None` if CSV would not give the same documents, as when rows omit their empty cells.
pub(super) fn encode_csv(rows: &[Row], primary_key: &str) -> Option<Vec<u8>> {
    let names = Vec::from_iter(iterate_fields(&rows.first()?.document).map(|field| field.name()));
    let mut suffixes = vec![":string"; names.len()];
    let mut body = csv::Writer::from_writer(Vec::new());
    for row in rows {
        let mut cells = Vec::with_capacity(names.len());
        for (position, field) in iterate_fields(&row.document).enumerate() {
            let (text, suffix) = (field.value, suffixes.get_mut(position)?);
            cells.push(match text.as_bytes()[0] {
                b'n' => Cow::from(""),
                b'"' => unescape_string(&text[1..text.len() - 1]),
                first_byte => {
                    *suffix = if b"tf".contains(&first_byte) { ":boolean" } else { ":number" };
                    text.into()
                }
            });
        }
        body.write_record(cells.iter().map(|cell| cell.as_bytes())).ok()?;
    }
    let mut header = csv::Writer::from_writer(Vec::new());
    header
        .write_record(names.iter().zip(suffixes).map(|(name, suffix)| format!("{name}{suffix}")))
        .ok()?;
    let bytes = [header.into_inner().ok()?, body.into_inner().ok()?].concat();

    let write = WriteContext { primary_key: Some(primary_key.to_owned()), ..Default::default() };
    let options = RowOptions { write, ..RowOptions::new(ENCODED_FORMAT) };
    let (mut expected, mut is_equal) = (rows.iter().map(|row| row.document.as_str()), true);
    read_payload_rows(&options, &bytes, |row| {
        is_equal &= row.document.is_ok_and(|document| {
            Some(document) == expected.next()
                && read_row_id(ENCODED_FORMAT, document, primary_key).is_ok()
        });
    })
    .ok()?;
    (is_equal && expected.next().is_none()).then_some(bytes)
}

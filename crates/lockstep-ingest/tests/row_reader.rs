//! Charsets, and the reader that continues after invalid rows.

use lockstep_ingest::payload::{CharsetDecoder, RowOptions, read_payload_rows};
use lockstep_types::DocumentFormat::{self, Ndjson};

const CSV: DocumentFormat = DocumentFormat::Csv { delimiter: None };

#[test]
fn a_byte_order_mark_overrides_the_charset_for_any_chunking() {
    let text = "id,name\nA1,Ölfilter für 5 €\n";
    let encode_utf16 = |text: &str, encode_unit: fn(u16) -> [u8; 2]| {
        Vec::from_iter(text.encode_utf16().flat_map(encode_unit))
    };
    let marked_text = format!("\u{feff}{text}");
    for (charset, bytes) in [
        (None, text.as_bytes().to_vec()),
        (Some("Windows-1252"), b"id,name\nA1,\xd6lfilter f\xfcr 5 \x80\n".to_vec()),
        (Some("utf-16be"), encode_utf16(text, u16::to_be_bytes)),
        (None, encode_utf16(&marked_text, u16::to_le_bytes)),
        (Some("windows-1252"), encode_utf16(&marked_text, u16::to_be_bytes)),
        (Some("windows-1252"), marked_text.clone().into_bytes()),
    ] {
        for chunk_length in [1, 5, usize::MAX] {
            let (mut decoder, mut output) = (CharsetDecoder::new(charset).unwrap(), Vec::new());
            for chunk in bytes.chunks(chunk_length) {
                output.extend_from_slice(&decoder.decode_chunk(chunk, false));
            }
            output.extend_from_slice(&decoder.decode_chunk(&[], true));
            assert_eq!(output, text.as_bytes(), "{charset:?}");
        }
    }
    assert!(CharsetDecoder::new(Some("ebcdic")).is_err());
}

type ListedRow = (usize, Result<String, String>);

/// Returns each row's line with its document, or with its text if it is invalid.
fn list_rows(format: DocumentFormat, bytes: &[u8]) -> Vec<ListedRow> {
    try_list_rows(format, bytes).unwrap()
}

/// Like `list_rows`, but returns the error message if the whole file is refused.
fn try_list_rows(format: DocumentFormat, bytes: &[u8]) -> Result<Vec<ListedRow>, String> {
    let renamed_columns = [("Preis".to_owned(), "price:number".to_owned())].into();
    let mut rows = Vec::new();
    read_payload_rows(&RowOptions { renamed_columns, ..RowOptions::new(format) }, bytes, |row| {
        let result = row.document.map(str::to_owned).map_err(|error| {
            assert!(error.message.contains(&format!("at line {} ", row.line)), "{error}");
            String::from_utf8_lossy(row.text).into_owned()
        });
        rows.push((row.line, result));
    })
    .map_err(|error| error.message)?;
    Ok(rows)
}

#[test]
fn the_row_reader_continues_after_invalid_rows() {
    let (valid, invalid) = (|text: &str| Ok(text.into()), |text: &str| Err(text.into()));
    assert_eq!(
        list_rows(CSV, b"id;Preis\r\nA;1.234\r\n\r\nB;x\r\nC;D;1\r\n\xd6;1\r\nE;2,5"),
        [
            (2, valid(r#"{"id":"A","price":1234}"#)),
            (4, invalid("B;x")),
            (5, invalid("C;D;1")),
            (6, invalid("\u{fffd};1")),
            (7, valid(r#"{"id":"E","price":2.5}"#)),
        ]
    );
    assert_eq!(
        list_rows(Ndjson, b"{\"id\":1\nx\n{\"id\": 3}"),
        [(1, invalid("{\"id\":1")), (2, invalid("x")), (3, valid("{\"id\":3}"))]
    );
}

#[test]
fn no_object_inside_an_invalid_ndjson_record_becomes_a_row() {
    let invalid_record =
        "{\"id\": \"K1\", \"name\": \"15\" kit\", \"parts\": [\n  {\"id\": \"B1\"}\n]}";
    let rows = list_rows(Ndjson, format!("{invalid_record}\n{{\"id\":3}}").as_bytes());
    assert_eq!(rows, [(1, Err(invalid_record.into())), (4, Ok("{\"id\":3}".into()))]);
}

#[test]
fn an_unpaired_json_quote_does_not_join_records() {
    for invalid_line in [r#"{"id":1,"name":"Hose 1/2""}"#, r#"{"id":1,"name":"Hose}"#] {
        let lines = [invalid_line, r#"{"id":2}"#, invalid_line, r#"{"id":"},{"}"#];
        let expected =
            [Err(lines[0].into()), Ok(lines[1].into()), Err(lines[2].into()), Ok(lines[3].into())];
        assert_eq!(
            list_rows(Ndjson, lines.join("\r\n").as_bytes()),
            Vec::from_iter((1..).zip(expected))
        );
    }
}

#[test]
fn no_part_of_an_invalid_ndjson_record_becomes_a_row() {
    for separator in ["", "\n  "] {
        let invalid_record = format!(r#"{{"id":1,"size":{{"width":1}}}},{separator}"price":3}}"#);
        let rows = list_rows(Ndjson, format!("{invalid_record}\n{{}} {{}}\nx").as_bytes());
        assert_eq!(rows[0], (1, Err(invalid_record)));
        assert!(matches!(rows[1..], [(_, Ok(_)), (_, Ok(_)), (_, Err(_))]), "{rows:?}");
    }
}

#[test]
fn no_object_before_trailing_text_in_an_ndjson_line_becomes_a_row() {
    let invalid_line = r#"{"id":1,"parts":[{"id":"x"}]},{"id":"y"}],"price":3}"#;
    let rows = list_rows(Ndjson, format!("{{}}\n{invalid_line}\n{{}}").as_bytes());
    assert_eq!(rows, [(1, Ok("{}".into())), (2, Err(invalid_line.into())), (3, Ok("{}".into()))]);
}

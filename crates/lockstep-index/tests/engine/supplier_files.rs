//! Files as suppliers send them: charsets, number spellings, stray quotes and extra rows.

use lockstep_index::{CharsetDecoder, RowOptions, read_payload_rows};
use lockstep_types::DocumentFormat::{self, Ndjson};
use lockstep_types::WriteMethod;
use serde_json::Value;

use crate::harness::{Task, TestEngine, list_documents};
use crate::ingestion::{CSV, ingest_payload};

#[track_caller]
pub fn assert_refused(payload: &str, cause: &str, line: usize) {
    assert_cause_and_line(&ingest_payload(CSV, payload).expect_err(payload).message, cause, line);
}

#[track_caller]
pub fn assert_cause_and_line(message: &str, cause: &str, line: usize) {
    let has_line = [' ', '.'].iter().any(|end| message.contains(&format!("line {line}{end}")));
    assert!(message.contains(cause) && has_line, "{message}");
}

fn create_price_list(cells: &[&str]) -> String {
    let rows = cells.iter().enumerate().map(|(id, cell)| format!("{id};{cell}\n"));
    format!("id;price:number\n{}", String::from_iter(rows))
}

#[test]
fn a_number_column_accepts_each_spelling_with_one_possible_value() {
    for (cells, expected) in [
        (&["1,234.50", "$1,234.50", "848.50 TRY"][..], &["1234.50", "1234.50", "848.50"][..]),
        (&["1234,50", "1.234,5", "12E3"], &["1234.50", "1234.5", "12E3"]),
        (&["1,234", "1.234", "34.90"], &["1234", "1.234", "34.90"]),
        (&["1,234", "1.234", "34,90"], &["1.234", "1234", "34.90"]),
        (&["1.234", "0.125"], &["1.234", "0.125"]),
    ] {
        let documents = ingest_payload(CSV, &create_price_list(cells)).unwrap();
        let prices = documents.iter().map(|json| json.rsplit(':').next().unwrap().replace('}', ""));
        assert_eq!(Vec::from_iter(prices), expected, "{cells:?}");
    }
}

#[test]
fn an_ambiguous_number_is_refused_with_its_line_and_column() {
    assert_refused(&create_price_list(&["7", "1,234"]), "column `price:number`", 3);
    assert_refused(&create_price_list(&["1.234", "2.50", "2,50"]), "1.234 or 1234", 2);
    assert_refused("id;stock:number;price:number\n1;1.200;2,50", "column `stock:number`", 2);
}

#[test]
fn a_currency_does_not_override_the_digits() {
    for (cells, expected) in [
        (&["$ 1.049", "$ 34,90"][..], "1049"),
        (&["£1,049", "£34,90"], "1.049"),
        (&["1,250 TND", "0,500 TND"], "1.250"),
        (&["$1,049", "$35"], "1049"),
        (&["1.250 KWD"], "1.250"),
    ] {
        let documents = ingest_payload(CSV, &create_price_list(cells)).unwrap();
        assert_eq!(documents[0], format!(r#"{{"id":"0","price":{expected}}}"#));
    }
    for cells in [&["$ 1.049", "$ 35"][..], &["1,250 TND"], &["$1.049", "$2.50", "$2,50"]] {
        assert_refused(&create_price_list(cells), "can mean", 2);
    }
}

#[test]
fn only_commas_between_cells_imply_a_decimal_point() {
    let payload = "id,price:number,weight:number\nA1,1.049,2\nA2,35,3";
    let expected = r#"{"id":"A1","price":1.049,"weight":2}"#;
    assert_eq!(ingest_payload(CSV, payload).unwrap()[0], expected);
    for delimiter in [";", "\t", "|"] {
        let payload = payload.replace(',', delimiter);
        assert_refused(&payload, "show it in at least one cell", 2);
        assert_eq!(ingest_payload(CSV, &format!("{payload}.5")).unwrap()[0], expected);
    }
}

#[test]
fn a_space_before_the_type_is_no_part_of_the_name() {
    let documents = ingest_payload(CSV, "id,price :number\nA1,2").unwrap();
    assert_eq!(documents, [r#"{"id":"A1","price":2}"#]);
}

#[test]
fn a_batch_of_version_2_keeps_its_csv_rules() {
    for (payload, expected) in [
        ("id;price:number\nA1;$ 1.049\nA2;2,50\nA3;3", r#"{"id":"A1","price":1.049}"#),
        ("id;price:number\nA1;1.049", r#"{"id":"A1","price":1.049}"#),
        ("id,a:number,b\nA,1.049,\"2,50\"", r#"{"id":"A","a":1.049,"b":"2,50"}"#),
        ("id,a\nA,\"\nB,\"\n", r#"{"id":"A","a":"\nB,"}"#),
        ("id,a\nA,=\"01\"", r#"{"id":"A","a":"=\"01\""}"#),
        ("id,a\nA,\"1\"\nB,C\"", r#"{"id":"A","a":"1"}"#),
        ("id,a,b\nA,\"x, y \nB,1\",z", r#"{"id":"A","a":"x, y \nB,1","b":"z"}"#),
        ("id,a\nTotal 2 boxes,2", r#"{"id":"Total 2 boxes","a":"2"}"#),
        ("id;price :number\nA1;2", r#"{"id":"A1","price ":2}"#),
        ("id;price\nGesamtergebnis;2", r#"{"id":"Gesamtergebnis","price":"2"}"#),
        ("id; price\nid; price ", r#"{"id":"id","price":"price "}"#),
    ] {
        for is_prepared in [false, true] {
            let mut engine = TestEngine::new();
            engine.engine_version = 2;
            let task = Task::write_documents(WriteMethod::Replace, CSV, payload);
            if is_prepared {
                engine.prepare_task(&task);
            }
            assert_eq!(engine.apply_task(task).error, None, "{payload}");
            assert_eq!(list_documents(&engine.get_index())[0], expected);
        }
    }
}

#[test]
fn a_batch_of_version_2_refuses_an_accounting_zero_that_was_prepared() {
    let mut engine = TestEngine::new();
    engine.engine_version = 2;
    let task = Task::write_documents(WriteMethod::Replace, CSV, "id,price:number\nA,$-");
    engine.prepare_task(&task);
    assert!(engine.apply_task(task).error.is_some());
}

#[test]
fn a_batch_of_version_2_refuses_a_decimal_comma_in_a_multi_line_cell_that_was_prepared() {
    let mut engine = TestEngine::new();
    engine.engine_version = 2;
    let task =
        Task::write_documents(WriteMethod::Replace, CSV, "id,text\nA1,\"Pad\nHeight: 52,9\"");
    engine.prepare_task(&task);
    assert!(engine.apply_task(task).error.is_some());
}

#[test]
fn only_the_id_marks_a_row_of_totals_or_a_note() {
    for payload in [
        "brand,id,price:number\nBosch,100234,5\nTotal,213770,7",
        "id,price\nTOTAL 5W30,7\nW 712/52,",
        "id,price\nTOTAL 9000,7\nTotal 9000 Energy,3",
        "id,price\nSUM 220100,7\nSuma D10,3",
        "id,name\nSumme 2,Rechenheft\nTotal,Parts",
        "id,price\nTOTAL QUARTZ,7\nSUMMIT,3",
        "id,price\n6.414-552.0,7\n712.52,3",
    ] {
        assert_eq!(ingest_payload(CSV, payload).expect(payload).len(), 2);
    }
    for (row, cause) in [
        ("Total,12", "row of totals"),
        ("Grand total (2 items),12.00 USD", "row of totals"),
        ("Gesamtergebnis,12", "row of totals"),
        ("Total 2 items,12", "row of totals"),
        ("2 items total,12", "row of totals"),
        ("Summe 2 Stück,12", "row of totals"),
        ("SUMME 2 KARTONS,12", "row of totals"),
        ("Zwischensumme Seite 2,12", "row of totals"),
        ("4711 Ergebnis,12", "row of totals"),
        ("Total 2 Stk.,12", "row of totals"),
        ("TOTAL 2\u{a0}PIÈCES,12", "row of totals"),
        ("Итого 2 шт.,12", "row of totals"),
        ("Summe,2 Stück", "row of totals"),
        ("TOTAL EUR,12", "row of totals"),
        ("GRAND TOTAL NET €,12", "row of totals"),
        ("Total général,12", "row of totals"),
        ("Bosch Ergebnis,12", "row of totals"),
        ("ИТОГО:,12", "row of totals"),
        ("Prices exclude VAT,", "a note"),
        ("A2 ,3", "a space"),
        ("4.00638E+12,3", "reformatted"),
        ("100\u{a0}234,3", "reformatted"),
        ("1234.0,3", "reformatted"),
        (",3", "identifier `null` is invalid"),
    ] {
        for line_end in ["\n", "\r\n", "\r"] {
            assert_refused(&["id,price", "A1,5", row].join(line_end), cause, 3);
        }
    }
}

#[test]
fn an_unclosed_quote_does_not_join_rows() {
    for payload in [
        "id,name,price\n1,\"Heavy duty clamp,50\n2,Hose,3\n3,Wiper 22\",7\n",
        "id,name,price\r\n1,\"Clamp, heavy,50\r\n3,Pipe 1/2\",7\r\n",
        "id;price;name\n1;50;\"Clamp\n2;3;Hose\n3;7;Wiper XL\"\n",
    ] {
        assert_refused(payload, "probably not closed", 2);
    }
    for cell in ["Clamp\nzinc plated", "Clamp, heavy\nsteel, size 22", "a, b, c\nd, e, f\ng, 1"] {
        let documents = ingest_payload(CSV, &format!("id,name,price\n1,\"{cell}\",50")).unwrap();
        assert_eq!(serde_json::from_str::<Value>(&documents[0]).unwrap()["name"], cell);
    }
}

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
pub fn list_rows(format: DocumentFormat, bytes: &[u8]) -> Vec<ListedRow> {
    try_list_rows(format, bytes).unwrap()
}

/// Like `list_rows`, but returns the error message if the whole file is refused.
pub fn try_list_rows(format: DocumentFormat, bytes: &[u8]) -> Result<Vec<ListedRow>, String> {
    let renamed_columns = [("Preis".to_owned(), "price:number".to_owned())].into();
    let mut rows = Vec::new();
    read_payload_rows(
        &RowOptions {
            format,
            charset: None,
            renamed_columns,
            mixed_attributes: [].into(),
            number_cells: None,
            rejected_lines: [].into(),
        },
        bytes,
        |row| {
            let result = row.document.map(str::to_owned).map_err(|error| {
                assert!(error.message.contains(&format!("at line {} ", row.line)), "{error}");
                String::from_utf8_lossy(row.text).into_owned()
            });
            rows.push((row.line, result));
        },
    )
    .map_err(|error| error.message)?;
    Ok(rows)
}

#[test]
fn the_row_reader_continues_after_invalid_rows() {
    let (valid, invalid) = (|text: &str| Ok(text.into()), |text: &str| Err(text.into()));
    assert_eq!(
        list_rows(CSV, b"id;Preis\r\nA;1.234\r\n\r\nB;x\r\n\"C\"D;1\r\n\xd6;1\r\nE;2,5"),
        [
            (2, valid(r#"{"id":"A","price":1234}"#)),
            (4, invalid("B;x")),
            (5, invalid("\"C\"D;1")),
            (6, invalid("\u{fffd};1")),
            (7, valid(r#"{"id":"E","price":2.5}"#)),
        ]
    );
    // The last line may be inside the unclosed cell, so it shows no decimal mark either.
    assert_eq!(
        list_rows(CSV, b"id;Preis\r\nA;1.234\r\n\r\nB;x\r\n\"C;1\r\n\xd6;1\r\nE;2,5"),
        [
            (2, invalid("A;1.234")),
            (4, invalid("B;x")),
            (5, invalid("\"C;1\r\n\u{fffd};1\r\nE;2,5"))
        ]
    );
    assert_eq!(
        list_rows(Ndjson, b"{\"id\":1\nx\n{\"id\": 3}"),
        [(1, invalid("{\"id\":1")), (2, invalid("x")), (3, valid("{\"id\":3}"))]
    );
}

#[test]
fn no_line_inside_a_misquoted_cell_becomes_a_row() {
    for invalid_row in [
        "K1,\"Kit for 15\" wheels:\nB1,2 sets,front\nand bolts\",Brenner",
        "K1,\"Kit for 15\"\nB1,2 sets,front\nand bolts\",Brenner",
        "K1,\"Kit for 15\", 16 inch:\nB1,2 sets,front\nand bolts\",Brenner",
        "K1,\"Kit \"Pro\", contains:\nB1,2 sets,front\nand bolts\",Brenner",
        "K1,\"Kit \"Pro\", contains:\nB1,2 sets,front\nnuts, bolts\",Brenner",
        "K1,\"Hose 1/2\" kit with\nB1,2 sets,front\nthread 3/4\"\",Brenner",
        "K1,\"Kit with\nB1,2 sets,front\n3\" pipe and \"Pro\"\",Brenner",
        "K1,Brenner,\"Kit for 15\"\nB1,2 sets,front\nthread 3/4\"\"",
        "K1,\"Kit for 15\", 16 inch:\nB1,2 sets,front\nnuts, bolts\",Brenner",
        "K1,\"Kit:\nB1,15\" disc,front\nB2,2 sets,rear\nand bolts\",Brenner",
        "K1,\"Kit for 15\" wheels:\nB1,disc 15\",front\nB2,2 sets,rear\nand bolts\",Brenner",
        "K1,\"Kit for 15\" wheels:\n\"Premium\" pads,2,front\nB2,2 sets,rear\nand bolts\",Brenner",
    ] {
        let file = format!("id,name,brand\nA1,\"Pad, 5\",Ate\n{invalid_row}\nA2,Wiper 22\",Ate\n");
        let rows = Vec::from_iter(list_rows(CSV, file.as_bytes()).into_iter().map(|(_, row)| row));
        let expected = [
            Ok(r#"{"id":"A1","name":"Pad, 5","brand":"Ate"}"#.to_owned()),
            Err(invalid_row.to_owned()),
            Ok(r#"{"id":"A2","name":"Wiper 22\"","brand":"Ate"}"#.to_owned()),
        ];
        assert_eq!(rows, expected);
    }
    // Either `8"` or `22"` is an inch mark, so the line of A2 may be inside the cell too.
    for first_line in ["K1,\"Kit for 15\"", "K1,\"Kit \"Pro\""] {
        let invalid_row =
            format!("{first_line}\nB1,2 sets,front\nnuts, size 8\",Brenner\nA2,Wiper 22\",Ate");
        let file = format!("id,name,brand\nA1,\"Pad, 5\",Ate\n{invalid_row}\nA3,Nut,Ate\n");
        let expected = [
            (2, Ok(r#"{"id":"A1","name":"Pad, 5","brand":"Ate"}"#.to_owned())),
            (3, Err(invalid_row)),
            (7, Ok(r#"{"id":"A3","name":"Nut","brand":"Ate"}"#.to_owned())),
        ];
        assert_eq!(list_rows(CSV, file.as_bytes()), expected);
    }
    for next_row in ["", "\nA2,Wiper 22\",Ate"] {
        let file = format!("id,brand,name\nK1,Brenner,\"Kit 15\" wide:\nB1,2,front\n\"{next_row}");
        assert!(matches!(list_rows(CSV, file.as_bytes())[..], [(2, Err(_))]), "{file}");
    }
    let valid_file = "name,id\n\"Pad 5\",A1\n\"\nKit\",A2\n\",x\",A3\nPad \"Pro\",A4\n";
    assert!(list_rows(CSV, valid_file.as_bytes()).iter().all(|(_, row)| row.is_ok()));
    let closed_cell = "id,name,brand\nA1,\"15\" wheel\",Ate\nA2,Pad,Ate\nA3,Wiper 22\",Ate\n";
    let rows = list_rows(CSV, closed_cell.as_bytes());
    assert_eq!(Vec::from_iter(rows.iter().map(|(_, row)| row.is_ok())), [false, true, true]);
}

#[test]
fn a_quoted_cell_that_ends_in_a_digit_does_not_join_valid_rows() {
    for (first_row, last_row, invalid_count) in [
        ("A0,\"Bolt, M8\",1", "B1,Pipe 3/4\",3,50", 1),
        ("A0,\"Bolt, M8\",1", "B1,Pipe, steel 3/4\",3", 1),
        ("A0,\"Bolt, M8\",1", "B1,Felge „Turin\",3", 0),
        ("A0,\"Bolt, M8\",1", "B1,Felge Turin\",3", 0),
        ("A0,Bolt,\"12,50\"", "B1,Pipe 3/4\"", 1),
        ("A0,Bolt,\"12,50\"", "B1,Pipe 3/4\",3,50", 1),
        ("A0,\"Bolt, M8\",1,50", "B1,Pipe 3/4\",3", 1),
        ("A0,\"Bolt, M8\"", "B1,Pipe 3/4\",3", 1),
    ] {
        let file = format!("id,name,price\n{first_row}\n{}{last_row}\n", "A1,Nut,2\n".repeat(30));
        let rows = list_rows(CSV, file.as_bytes());
        let counts = (rows.len(), rows.iter().filter(|(_, row)| row.is_err()).count());
        assert_eq!(counts, (32, invalid_count), "{first_row} ... {last_row}");
    }
}

#[test]
fn no_line_inside_a_truncated_cell_becomes_a_row() {
    let rows = list_rows(CSV, b"id,name,brand\nK1,\"Kit with:\nB1,2 sets,front\nand bo");
    assert!(rows.iter().all(|(_, row)| row.is_err()), "a line inside the cell became a row");
    let inner_lines = "B1,2 sets,front\nB2,disc 15\"\",rear\nB3,\"\"Pro\"\" pad,rear\nand bolts";
    for first_line in [
        "K1,\"Kit with:",
        "K1,Brenner,\"Kit with:",
        "K1,Brenner,\"Kit for 15\"\" wheels:",
        "K1,\"Kit,\nlarge\",\"Contents:",
    ] {
        for length in 0..=inner_lines.len() {
            let file = format!("id,name,text\nA1,Pad,\n{first_line}\n{}", &inner_lines[..length]);
            let rows = list_rows(CSV, file.as_bytes());
            assert!(matches!(rows[..], [(2, Ok(_)), (3, _)]), "{file}: {rows:?}");
        }
    }
    for first_line in ["K1,Brenner,\"Kit for 15\" wheels:", "K1,\"Kit for 15\""] {
        let file = format!("id,name,text\n{first_line}\nB1,2 sets,front\nand bo");
        assert!(matches!(list_rows(CSV, file.as_bytes())[..], [(2, Err(_))]), "{file}");
    }
}

#[test]
fn a_faulty_quote_that_is_no_truncation_rejects_only_its_row() {
    for (invalid_row, valid_row, valid_count) in [
        ("A0,\"Premium\" pads,Ate", "A1,Nut,Ate\n", 30),
        ("A0,\"Pipe 3/4\"\",Ate", "A1,Nut,Ate\n", 30),
        ("A0,\"Hose,Ate", "A1,\"Nut, steel\",Ate\n", 30),
        ("A0,\"Hose,Ate", "A1,Nut,Ate\n", 3000),
    ] {
        let file = format!("id,name,brand\n{invalid_row}\n{}", valid_row.repeat(valid_count));
        let rows = list_rows(CSV, file.as_bytes());
        assert_eq!(
            rows.iter().filter(|(_, row)| row.is_ok()).count(),
            valid_count,
            "{invalid_row}"
        );
    }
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
fn complete_rows_with_faulty_quotes_are_not_joined() {
    for (first_name, last_name, valid_count) in
        [("\"Pro\" kit", "Hose 1/2\"", 16), ("\"Hose 1/2\"\"", "\"Hose 3/8\", black\"", 15)]
    {
        let valid_rows = "A1,Nut,2\n".repeat(15);
        let file = format!("id,name,price\nA0,{first_name},1\n{valid_rows}B1,{last_name},3\n");
        let rows = list_rows(CSV, file.as_bytes());
        assert_eq!(rows.iter().filter(|(_, row)| row.is_ok()).count(), valid_count, "{first_name}");
    }
}

#[test]
fn ditto_marks_and_padded_amounts_do_not_hide_joined_rows() {
    assert_refused("id\tbrand\tprice\nA\t\"\t1.50\nB\t\"\t2.50\n", "ditto mark", 2);
    assert_refused("id,price,brand\r\nA,1.50,\"\r\nB,2.50,\"\r\n", "ditto mark", 2);
    let payload = "id,name,price\nA,\"Pad, $1.50 \nC,Disc, $3.50 \nB,Hose 1/2\", $2.50 \n";
    assert_refused(payload, "probably not closed", 2);
    for cell in ["\n", "\nPad, front\n"] {
        ingest_payload(CSV, &format!("id,name\nA,\"{cell}\"\n")).unwrap();
    }
}

#[test]
fn a_decimal_comma_in_a_string_column_removes_the_default_point() {
    assert_refused("id,price:number,deposit\nA,1.049 €,\"2,50 €\"", "1.049 or 1049", 2);
    for rows in ["A,1.049,2,\"1,2\"", "A,1.049,2.5,\"10,12\""] {
        ingest_payload(CSV, &format!("id,weight:number,price:number,sizes\n{rows}")).unwrap();
    }
}

#[test]
fn a_list_of_numbers_is_no_decimal_comma() {
    for list in ["2018,2019", "1234567,7654321"] {
        let documents = ingest_payload(CSV, &format!("id,weight:number,years\nA,1.250,\"{list}\""));
        assert_eq!(
            documents.unwrap(),
            [format!(r#"{{"id":"A","weight":1.250,"years":"{list}"}}"#)]
        );
    }
}

#[test]
fn spaces_do_not_hide_ditto_marks() {
    assert_refused("id, brand, price\nB, \", 1.50\nC, \", 2.50\n", "ditto mark", 2);
    assert_refused("id,brand,price\nB,\" ,1.50\nC,\",2.50\n", "ditto mark", 2);
}

#[test]
fn padded_text_does_not_hide_joined_rows() {
    for price in [" $-   ", " POA ", " $(3.50)"] {
        let payload =
            format!("id,name,price\nA,\"Pad, $1.50 \nC,Disc,{price}\nB,Hose 1/2\", $2.50 \n");
        assert_refused(&payload, "probably not closed", 2);
    }
}

#[test]
fn an_english_subtotal_is_no_document() {
    for label in ["4711 Total", "BP-100 Total", "Total page 2"] {
        assert_refused(&format!("id,stock\n4711,5\n{label},5\n"), "row of totals", 3);
    }
}

#[test]
fn a_short_row_does_not_hide_ditto_marks() {
    assert_refused("id\tbrand\tprice\tnote\nB\t\"\t1.50\nC\t\"\t2.50\tnew\n", "ditto mark", 2);
}

#[test]
fn a_totals_label_with_unknown_words_is_no_document() {
    for label in
        ["Total 2 boxes", "Total incl. 2 Kits", "Total of 3 kits", "4711 Result", "4711 Sum"]
    {
        assert_refused(&format!("id,stock\n4711,5\n{label},5\n"), "row of totals", 3);
    }
    assert_refused("id,stock\n4711,5\nTotal incl. 20% VAT,5\n", "is invalid", 3);
    for id in ["Total 500 ml", "Total Quartz 5 litres", "Total 5W30 oil", "total quartz 9000"] {
        ingest_payload(CSV, &format!("id,stock\n4711,5\n{id},5\n")).expect(id);
    }
}

#[test]
#[should_panic(expected = "each row of totals became a document")]
fn a_totals_label_with_the_form_of_a_product_is_no_document() {
    let is_stored =
        |label| ingest_payload(CSV, &format!("id,stock\n4711,5\n4712,7\n{label},12\n")).is_ok();
    let labels = ["TOTAL 2 BOXES", "Total 2 Kartons", "Total Q1", "Total 2026", "Grand Count"];
    let stored_count = labels.into_iter().filter(|&label| is_stored(label)).count();
    assert_ne!(stored_count, labels.len(), "each row of totals became a document");
    assert_eq!(stored_count, 0);
}

#[test]
fn a_feed_with_text_formulas_updates_its_documents_of_version_2() {
    let mut engine = TestEngine::new();
    for (engine_version, price) in [(2, 10), (3, 12)] {
        engine.engine_version = engine_version;
        let payload = format!("id,=\"price\"\n=\"00123\",{price}\n");
        let task = Task::write_documents(WriteMethod::Update, CSV, &payload);
        assert!(engine.apply_task(task).error.is_none());
    }
    assert_eq!(list_documents(&engine.get_index()), [r#"{"id":"=\"00123\"","=\"price\"":"12"}"#]);
}

#[test]
#[should_panic(expected = "a text formula is stored verbatim")]
fn a_text_formula_gives_the_text_that_a_spreadsheet_shows() {
    let payload = "id,ean,note,formula\n=\"00123\",\"=\"\"0456\"\"\",=\"\",=\"a\"&\"b\"\n";
    let expected = r#"{"id":"00123","ean":"0456","note":null,"formula":"=\"a\"&\"b\""}"#;
    let verbatim =
        r#"{"id":"=\"00123\"","ean":"=\"0456\"","note":"=\"\"","formula":"=\"a\"&\"b\""}"#;
    let documents = ingest_payload(CSV, payload).unwrap();
    assert_ne!(documents, [verbatim], "a text formula is stored verbatim");
    assert_eq!(documents, [expected]);
}

#[test]
fn a_dash_beside_a_currency_is_zero() {
    for cell in [" $-   ", " $ -   ", " -   € ", "CHF -"] {
        let documents = ingest_payload(CSV, &create_price_list(&[cell])).expect(cell);
        assert_eq!(documents, [r#"{"id":"0","price":0}"#]);
    }
    for cell in ["-", " - ", "--", "+-", "-,-", "$--", "n-", "TOP-"] {
        assert_refused(&create_price_list(&[cell]), "expects a number", 2);
    }
}

#[test]
fn no_object_before_trailing_text_in_an_ndjson_line_becomes_a_row() {
    let invalid_line = r#"{"id":1,"parts":[{"id":"x"}]},{"id":"y"}],"price":3}"#;
    let rows = list_rows(Ndjson, format!("{{}}\n{invalid_line}\n{{}}").as_bytes());
    assert_eq!(rows, [(1, Ok("{}".into())), (2, Err(invalid_line.into())), (3, Ok("{}".into()))]);
}

#[test]
fn three_decimals_in_a_string_column_show_a_decimal_comma() {
    assert_refused("id,weight,price:number\nA,\"1250,500\",1.250\n", "1.250", 2);
}

#[test]
fn a_multi_line_description_beside_a_padded_amount_is_accepted() {
    for payload in [
        "id,price,text\nA, $12.50 ,\"Brake pad\nFits 2018, 2019, 2020\"\n",
        "id,text,price\nA,\"Golf 2018, 2019 \nPolo 2020, 2021\", $12.50 \n",
    ] {
        assert_eq!(ingest_payload(CSV, payload).unwrap().len(), 1);
    }
}

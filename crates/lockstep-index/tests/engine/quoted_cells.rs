//! Generated CSV files with inner quotes and line breaks never yield a row that was not written.

use std::collections::BTreeMap;

use rand::prelude::*;
use serde_json::json;

use crate::ingestion::{CSV, ingest_payload};
use crate::supplier_files::{assert_cause_and_line, assert_refused, list_rows, try_list_rows};

const FIRST_LINES: &str = "Brake pad|Hose 1/2\"|\"Pro\" kit|Kit \"Pro\"|Bolt, M8|15\" wheel, black|\
    Hose 3/8\", black|Nut|Disc";
const OTHER_LINES: &str = "Contents:|P1,2 sets,front|P2,disc 15\",rear|P3,\"Pro\" pad,rear|\
    P4,hose,1/2\"|\"Pro\" series|and bolts|fits 15\"|see \"Manual\"|Golf,Polo,Passat|\
    Golf, Polo, Passat|steel, zinc plated";
const SEED_COUNT: u64 = 5000;

/// Returns a file, and the line and the document of each of its rows.
fn generate_file(seed: u64, encode_cell: fn(&str) -> String) -> (String, Vec<(usize, String)>) {
    let mut random = StdRng::seed_from_u64(seed);
    let (mut file, mut rows) = ("id,a,b\r\n".to_owned(), Vec::new());
    let column = random.random_range(0..2);
    for id in 0..3 {
        let mut lines = vec![FIRST_LINES.split('|').choose(&mut random).unwrap()];
        for _ in 0..random.random_range(-2..=3) {
            lines.extend(OTHER_LINES.split('|').choose(&mut random));
        }
        let mut cells = ["Ate", "Ate"].map(str::to_owned);
        cells[column] = lines.join("\n");
        let document =
            format!(r#"{{"id":"A{id}","a":{},"b":{}}}"#, json!(cells[0]), json!(cells[1]));
        rows.push((file.lines().count() + 1, document));
        cells[column] = encode_cell(&cells[column]);
        file += &format!("A{id},{}\r\n", cells.join(","));
    }
    (file, rows)
}

fn quote_cell(cell: &str) -> String {
    format!("\"{}\"", cell.replace('"', "\"\""))
}

/// Returns the line of each valid or invalid row.
#[track_caller]
fn check_rows(file: &str, expected_rows: &[(usize, String)]) -> Vec<usize> {
    let rows = list_rows(CSV, file.as_bytes());
    for (line, row) in &rows {
        if let Ok(document) = row {
            assert!(
                expected_rows.contains(&(*line, document.clone())),
                "{file:?} yields {document}"
            );
        }
    }
    rows.into_iter().map(|(line, _)| line).collect()
}

/// Requires each row of a file with `has_valid_quotes`, unless all later lines of its cell look like
/// rows. Returns how many of `expected_rows` are not accepted.
#[track_caller]
fn count_rejected_rows(
    file: &str,
    expected_rows: &[(usize, String)],
    has_valid_quotes: bool,
) -> usize {
    let rows = list_rows(CSV, file.as_bytes());
    let mut rejected_count = 0;
    for (line, document) in expected_rows {
        if rows.contains(&(*line, Ok(document.clone()))) {
            continue;
        }
        let is_ambiguous = parse_cells(document).any(|cell| {
            cell.contains('\n')
                && cell.lines().skip(1).all(|line| line.replace(", ", "").contains(','))
        });
        assert!(is_ambiguous || !has_valid_quotes, "{file:?} rejects {document}");
        rejected_count += 1;
    }
    rejected_count
}

fn parse_cells(document: &str) -> impl Iterator<Item = String> {
    serde_json::from_str::<BTreeMap<String, String>>(document).unwrap().into_values()
}

fn has_inner_quotes(rows: &[(usize, String)]) -> bool {
    rows.iter().flat_map(|(_, document)| parse_cells(document)).any(|cell| cell.contains('"'))
}

#[test]
fn a_valid_file_keeps_its_row_boundaries() {
    let mut rejected_count = 0;
    for seed in 0..SEED_COUNT {
        let (file, rows) = generate_file(seed, quote_cell);
        let expected_lines = Vec::from_iter(rows.iter().map(|(line, _)| *line));
        assert_eq!(check_rows(&file, &rows), expected_lines, "{file:?}");
        rejected_count += count_rejected_rows(&file, &rows, true);
    }
    assert!(rejected_count <= 350, "{rejected_count} rows are rejected");
}

#[test]
fn a_valid_file_has_an_invalid_row_only_if_its_upload_fails() {
    for seed in 0..200 {
        let (file, _) = generate_file(seed, quote_cell);
        let is_accepted = list_rows(CSV, file.as_bytes()).iter().all(|(_, row)| row.is_ok());
        assert_eq!(is_accepted, ingest_payload(CSV, &file).is_ok(), "{file:?}");
    }
}

#[test]
fn a_file_truncated_in_a_quoted_cell_yields_only_written_rows() {
    let mut rejected_count = 0;
    for seed in 0..SEED_COUNT / 10 {
        let (file, rows) = generate_file(seed, quote_cell);
        for length in (0..file.len()).filter(|&end| file[..end].matches('"').count() % 2 == 1) {
            check_rows(&file[..length], &rows);
            let line_count = file[..length].lines().count();
            let truncated_index = rows.iter().rposition(|(line, _)| *line <= line_count).unwrap();
            rejected_count += count_rejected_rows(
                &file[..length],
                &rows[..truncated_index],
                // A final quote may also close a cell of an earlier row.
                !has_inner_quotes(&rows[..=truncated_index]) && !file[..length].ends_with('"'),
            );
        }
    }
    assert!(rejected_count <= 1350, "{rejected_count} rows are rejected");
}

#[test]
fn a_file_without_doubled_quotes_yields_only_written_rows() {
    let mut rejected_count = 0;
    for seed in 0..SEED_COUNT {
        let (file, rows) = generate_file(seed, |cell| format!("\"{cell}\""));
        check_rows(&file, &rows);
        rejected_count += count_rejected_rows(&file, &rows, !has_inner_quotes(&rows));
    }
    assert!(rejected_count <= 10_700, "{rejected_count} rows are rejected");
}

#[test]
fn a_file_that_quotes_only_delimiters_and_line_breaks_yields_only_written_rows() {
    let mut rejected_count = 0;
    for seed in 0..SEED_COUNT {
        let (file, rows) = generate_file(seed, |cell| match cell.contains([',', '\n']) {
            true => format!("\"{cell}\""),
            false => cell.to_owned(),
        });
        // Without the last row, the file can be valid RFC 4180 with other rows.
        let file = format!("{file}A3,\"Pro\" kit,Ate\r\n");
        check_rows(&file, &rows);
        rejected_count += count_rejected_rows(&file, &rows, !has_inner_quotes(&rows));
    }
    assert!(rejected_count <= 9100, "{rejected_count} rows are rejected");
}

#[test]
fn no_line_of_a_long_cell_between_two_inch_marks_becomes_a_row() {
    let text_lines = "B1,2 sets,front\n".to_owned() + &"text\n".repeat(20);
    for (first_line, inner_lines, last_line, expected_cause) in [
        ("K1,\"Kit for 15\"", &text_lines, "size 8\",Ate", None),
        ("K1,Ate,\"Kit for 15\"", &text_lines, "size 8\"", None),
        (
            "K1,\"Kit for 15\"",
            &"B1,2 sets,front\n".repeat(100),
            "size 8\",Ate",
            Some("a quoted field may continue up to line 103,"),
        ),
    ] {
        assert_no_valid_row(
            &format!("id,a,b\n{first_line}\n{inner_lines}{last_line}\n"),
            expected_cause,
        );
    }
}

/// Requires that `file` is refused at line 2 with `expected_cause`. With `None`, requires that all
/// lines below the header are one invalid row.
#[track_caller]
fn assert_no_valid_row(file: &str, expected_cause: Option<&str>) {
    let result = try_list_rows(CSV, file.as_bytes());
    match expected_cause {
        Some(cause) => assert_cause_and_line(&result.expect_err(file), cause, 2),
        None => {
            let text = file.split_once('\n').unwrap().1.trim_end().to_owned();
            assert_eq!(result.unwrap(), [(2, Err(text))], "a line of a cell became a row");
        }
    }
}

#[test]
fn an_upload_refuses_a_misquoted_cell_whose_lines_are_all_valid_rows() {
    assert_refused("id,brand,text\nA1,Ate,\"Hose 1/2\"\nGolf,Polo,Passat\"\n", "1 row(s) above", 3);
}

#[test]
fn no_line_of_a_misquoted_cell_between_two_complete_rows_becomes_a_row() {
    for (first_line, last_line) in [
        ("K1,\"Disc 15\",front", "Golf,Polo\",Ate"),
        ("A,\"Pad, size 10\",5", "C,Type A\",5"),
        ("A,5,\"Pad, size 10\"", "C,5,Type A\""),
    ] {
        for (row_count, expected_cause) in
            [(0, None), (1, None), (19, Some("a quoted field may continue up to line 22,"))]
        {
            let inner_rows = "P1,2 sets,rear\n".repeat(row_count);
            let file = format!("id,a,b\n{first_line}\n{inner_rows}{last_line}\n");
            assert_no_valid_row(&file, expected_cause);
            assert_refused(&file, "no opening quote", row_count + 3);
        }
    }
}

#[test]
fn a_quote_in_a_complete_row_does_not_reopen_a_closed_cell() {
    let inner_rows = "B,Nut,5\n".repeat(15);
    let file = format!(
        "id,name,price\nA,\"Pad, size 10\",5\n{inner_rows}Z,short\nC,Pipe 3/4\",5\nD,Nut,5\n"
    );
    let rows = list_rows(CSV, file.as_bytes());
    assert_eq!(rows.iter().filter(|(_, row)| row.is_ok()).count(), 18);
}

#[track_caller]
fn assert_each_line_is_valid(file: &str) {
    let documents = ingest_payload(CSV, file).expect(file);
    assert_eq!(documents.len(), file.lines().count() - 1);
    let rows = list_rows(CSV, file.as_bytes()).into_iter().map(|(_, row)| row);
    assert_eq!(Result::from_iter(rows), Ok(documents));
}

#[test]
fn an_inch_mark_or_a_pair_of_quotes_does_not_reopen_a_cell_of_the_last_column() {
    for name in
        ["Pipe 3/4\"", "Valve ½ \"", "Kit \"Pro\"", "Type-\"A\"", "Kit \" Pro \"", "Satz „Profi\""]
    {
        assert_each_line_is_valid(&format!(
            "id,price,name\nA,5,\"Pad, size 10\"\nB,5,Nut\nC,5,{name}\n"
        ));
    }
}

#[test]
fn an_unmatched_quote_that_can_close_no_cell_is_text() {
    let distant_cell =
        (0..20).fold("A,5,\"Pad, size 10\"".to_owned(), |rows, id| format!("{rows}\n{id},5,Nut"));
    for rows in ["A,5,\"Pad, front\"", "A,\"1,50\",Pad", &distant_cell] {
        assert_each_line_is_valid(&format!("id,price,name\n{rows}\nC,5,Type A\"\n"));
    }
}

#[test]
fn a_stray_quote_joins_no_rows_around_a_padded_cell() {
    for first_price in [" POA ", " $-   ", " 12 ", " $(3.50)", ""] {
        for last_cells in [" Ate , $12.50 ", "Ate,"] {
            let rows = format!("A,\"Hose, Ate ,{first_price}\nB,Pipe 3/4\",{last_cells}\n");
            assert_refused(&format!("id,name,brand,price\n{rows}"), "probably not closed", 2);
        }
    }
    for (first_price, last_price) in [(" ", "5"), (" CHF (3.50)", ""), (" POA", " $12.50 ")] {
        let payload = format!("id,name,price\nA,\"Hose,{first_price}\nB,Pipe 3/4\",{last_price}\n");
        assert_refused(&payload, "probably not closed", 2);
    }
}

#[test]
fn spaces_around_the_delimiters_of_prose_are_no_padding() {
    for payload in [
        "id,text,price\nA,\"Pad, front\nSizes 8,10\", $12.50 \n",
        "text,id,price\n\"Pad, front, black\nsize 10\",A, $12.50 \n",
        "id|price|text\nA| 1.50 |\"Pad\nred | green | blue | size 10\"\n",
        "id,text,price\nA,\"Golf, 2019 \nPolo, 2021 \", $12.50 \n",
    ] {
        assert_eq!(ingest_payload(CSV, payload).expect(payload).len(), 1);
    }
}

#[test]
fn right_aligned_amounts_do_not_hide_joined_rows() {
    for (first_price, inner_count, last_price) in
        [(1.5, 500, 502.5), (1.5, 0, 12345.5), (1234.5, 0, 1234.5), (1234.5, 19, 12345.5)]
    {
        let inner_rows = format!("B;Nut;{first_price:8.2}\n").repeat(inner_count);
        let rows =
            format!("A;\"Hose;{first_price:8.2}\n{inner_rows}C;Pipe 3/4\";{last_price:8.2}\n");
        for delimiter in [";", ",", "\t"] {
            let payload = format!("id;name;price:number\n{rows}").replace(';', delimiter);
            assert_refused(&payload, "probably not closed", 2);
        }
    }
}

#[test]
fn decimal_commas_in_a_multi_line_cell_are_no_delimiters() {
    for first_lines in [
        "VW, GOLF IV (1J1)",
        "Steel, zinc plated ",
        "Thread M12x1,5",
        "Fits Golf,  Polo 2004",
        "Pad\nSizes 8,10",
    ] {
        let text = format!("{first_lines}\nHeight: 52,9");
        for (label, cell) in [("", ""), (",price", ",12.50"), (",price", ",   12.50")] {
            let payload = format!("id,text{label}\nA1,\"{text}\"{cell}\n");
            let documents = ingest_payload(CSV, &payload).expect(&payload);
            assert!(parse_cells(&documents[0]).any(|cell| cell == text));
            assert_eq!(list_rows(CSV, payload.as_bytes()), [(2, Ok(documents[0].clone()))]);
        }
    }
}

#[test]
fn a_delimiter_between_digits_does_not_hide_joined_rows() {
    for payload in [
        "id,name\n1,\"Hose\n2,15\"\n",
        "id,name,price\nA,\"Belt 6PK 1200,14.50\nOC 92,12V fan 10\",639.90\n",
        "id,name\nOC 90,\"Hose\nOC 91,15\"\n",
        "id,name\nA,\"Hose\nOC 91,Pipe 3/4\"\n",
        "id,name\nA,\"Hose\nB,Nut\nOC 91,15\"\n",
        "id, name\nA, \"Hose\nB, Pipe 1,5\"\n",
        "id;name\nA;\"Hose\nB;Pipe 1,5\"\n",
        "name,id\n\"Hose 12,4711\nPipe 3/4\",4712\n",
    ] {
        assert_refused(payload, "probably not closed", 2);
    }
}

#[test]
#[should_panic(expected = "a well-formed file is refused")]
fn a_comma_inside_a_word_of_a_multi_line_cell_is_no_delimiter() {
    let result = ingest_payload(CSV, "id,text\nA1,\"Wheel bolt\nGolf,Polo 2020\"\n");
    assert!(result.is_ok(), "a well-formed file is refused");
}

#[test]
#[should_panic(expected = "a pair of quotes is refused")]
fn a_pair_of_quotes_after_a_digit_does_not_reopen_a_cell() {
    let result = ingest_payload(CSV, "id,name\nA,\"Pad, size 10\"\nB,Kit M8\"Pro\"\n");
    assert!(result.is_ok(), "a pair of quotes is refused");
}

#[test]
#[should_panic(expected = "three rows became one document")]
fn a_single_leading_space_does_not_hide_joined_rows() {
    let payload = "id,name,brand\nA,\"Hose, Ate\nB,Nut, Ate\nC,Pipe 3/4\",Ate\n";
    assert!(ingest_payload(CSV, payload).is_err(), "three rows became one document");
}

#[test]
#[should_panic(expected = "a line of a cell became a document")]
fn a_misquoted_cell_of_over_20_valid_rows_is_refused() {
    let inner_rows = "P1,2 sets,rear\n".repeat(20);
    let file = format!("id,a,b\nK1,\"Disc 15\",front\n{inner_rows}Golf,Polo\",Ate\n");
    assert!(ingest_payload(CSV, &file).is_err(), "a line of a cell became a document");
    assert_no_valid_row(&file, Some("a quoted field may continue up to line 23,"));
}

#[test]
fn a_long_list_with_the_cell_count_of_the_header_is_one_cell() {
    let lines = "VW, GOLF IV (1J1)\n".repeat(30);
    for payload in [
        format!("id,text\nA1,\"{lines}VW, Polo 2004\"\n"),
        format!("id,text\nA1,\"{lines}Height: 52,9\"\n"),
        format!("text,id\n\"{lines}Front axle\",A1\n"),
    ] {
        assert_eq!(ingest_payload(CSV, &payload).expect(&payload).len(), 1);
    }
}

#[test]
fn two_spaces_before_prose_are_no_padding() {
    let payload = "id,text,price\nOC 90,\"Fits Golf,  Polo 2004\nHeight: 52,9\",12.50\n";
    assert_eq!(ingest_payload(CSV, payload).unwrap().len(), 1);
}

#[test]
fn right_aligned_amounts_with_a_lowercase_currency_do_not_hide_joined_rows() {
    for amount in ["Fr. 12.50", "kr 125", "zł 12", "Euro 12.50"] {
        let rows = format!("Nut,B,   {amount}\n").repeat(500);
        let payload =
            format!("name,id,price\n\"Hose,A1,   {amount}\n{rows}Pipe 3/4\",A2,   {amount}\n");
        assert_refused(&payload, "probably not closed", 2);
    }
}

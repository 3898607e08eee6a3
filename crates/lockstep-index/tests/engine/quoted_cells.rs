//! Generated CSV files with inner quotes and line breaks never yield a row that was not written.

use std::collections::BTreeMap;

use rand::prelude::*;
use serde_json::json;

use crate::ingestion::{CSV, ingest_payload};
use crate::supplier_files::list_rows;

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
#[should_panic(expected = "a line of a cell became a row")]
fn no_line_of_a_long_cell_between_two_inch_marks_becomes_a_row() {
    let inner_lines = "B1,2 sets,front\n".to_owned() + &"text\n".repeat(20);
    let file = format!("id,name,brand\nK1,\"Kit for 15\"\n{inner_lines}size 8\",Ate\n");
    let rows = list_rows(CSV, file.as_bytes());
    assert!(rows.iter().all(|(_, row)| row.is_err()), "a line of a cell became a row");
}

#[test]
#[should_panic(expected = "a line of a cell became a document")]
fn an_upload_refuses_a_misquoted_cell_whose_lines_are_all_valid_rows() {
    let result = ingest_payload(CSV, "id,brand,text\nA1,Ate,\"Hose 1/2\"\nGolf,Polo,Passat\"\n");
    assert!(result.is_err(), "a line of a cell became a document");
}

#[test]
fn a_quote_in_a_complete_row_does_not_reopen_a_closed_cell() {
    for (last_rows, valid_count) in
        [("C,Type A\",5\n", 17), ("Z,short\nC,Pipe 3/4\",5\nD,Nut,5\n", 18)]
    {
        let inner_rows = "B,Nut,5\n".repeat(15);
        let file = format!("id,name,price\nA,\"Pad, size 10\",5\n{inner_rows}{last_rows}");
        let rows = list_rows(CSV, file.as_bytes());
        assert_eq!(rows.iter().filter(|(_, row)| row.is_ok()).count(), valid_count);
    }
}

#[test]
#[should_panic(expected = "a line of a cell became a row")]
fn no_line_of_a_misquoted_cell_between_two_complete_rows_becomes_a_row() {
    let rows =
        list_rows(CSV, b"id,name,brand\nK1,\"Disc 15\",front\nP1,2 sets,rear\nGolf,Polo\",Ate\n");
    assert!(rows.iter().all(|(_, row)| row.is_err()), "a line of a cell became a row");
}

#[test]
#[should_panic(expected = "a valid row is rejected")]
fn a_quote_in_a_complete_row_does_not_reopen_a_cell_of_the_last_column() {
    let rows = list_rows(CSV, b"id,price,name\nA,5,\"Pad, size 10\"\nB,5,Nut\nC,5,Type A\"\n");
    assert!(rows.iter().any(|(line, row)| *line == 3 && row.is_ok()), "a valid row is rejected");
}

#[test]
#[should_panic(expected = "two rows became one document")]
fn a_stray_quote_joins_no_rows_around_a_padded_cell() {
    let payload = "id,name,brand,price\nA,\"Hose, Ate , POA \nB,Pipe 3/4\", Ate , $12.50 \n";
    assert!(ingest_payload(CSV, payload).is_err(), "two rows became one document");
}

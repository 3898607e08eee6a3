//! Generated CSV files with inner quotes and line breaks never yield a row that was not written.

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

#[test]
fn a_valid_file_keeps_its_row_boundaries() {
    for seed in 0..SEED_COUNT {
        let (file, rows) = generate_file(seed, quote_cell);
        let expected_lines = Vec::from_iter(rows.iter().map(|(line, _)| *line));
        assert_eq!(check_rows(&file, &rows), expected_lines, "{file:?}");
    }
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
    for seed in 0..SEED_COUNT / 10 {
        let (file, rows) = generate_file(seed, quote_cell);
        for length in (0..file.len()).filter(|&end| file[..end].matches('"').count() % 2 == 1) {
            check_rows(&file[..length], &rows);
        }
    }
}

#[test]
fn a_file_without_doubled_quotes_yields_only_written_rows() {
    for seed in 0..SEED_COUNT {
        let (file, rows) = generate_file(seed, |cell| format!("\"{cell}\""));
        check_rows(&file, &rows);
    }
}

#[test]
fn a_file_that_quotes_only_delimiters_and_line_breaks_yields_only_written_rows() {
    for seed in 0..SEED_COUNT {
        let (file, rows) = generate_file(seed, |cell| match cell.contains([',', '\n']) {
            true => format!("\"{cell}\""),
            false => cell.to_owned(),
        });
        // Without the last row, the file can be valid RFC 4180 with other rows.
        check_rows(&format!("{file}A3,\"Pro\" kit,Ate\r\n"), &rows);
    }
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

//! Admission refuses a CSV file that has two readings, and strict mode selects that of RFC 4180.

use std::sync::Arc;

use itertools::Itertools;
use lockstep_ingest::payload::{
    PayloadValidator, RowOptions, WriteContext, convert_payload_to_ndjson, read_payload_rows,
};
use lockstep_types::DocumentFormat;
use lockstep_types::versions::ENGINE_VERSION;
use rand::prelude::*;
use serde_json::{Value, json};

const CSV: DocumentFormat = DocumentFormat::Csv { delimiter: None };
const STRICT_CSV: DocumentFormat = DocumentFormat::StrictCsv { delimiter: None };

const JOINED_ROWS: &str = "either one row with a multi-line field, or separate rows";
const SPLIT_CELL: &str = "either separate rows, or one row with a multi-line field";

/// Returns the documents that a batch of `engine_version` reads from `file`.
fn convert_file(file: &str, engine_version: u32) -> Result<Vec<Value>, String> {
    let lines = convert_payload_to_ndjson(CSV, Arc::new(file.to_owned()), engine_version, 1 << 30);
    let lines = lines.map_err(|error| error.message)?.unwrap();
    Ok(lines.lines().map(|line| serde_json::from_str(line).unwrap()).collect())
}

/// Also checks that the result is the same for any chunking.
fn validate_file(format: DocumentFormat, write: &WriteContext, file: &str) -> Result<u64, String> {
    let [whole, chunked] = [usize::MAX, 3].map(|chunk_length| {
        let mut validator = PayloadValidator::with_context(format, write.clone());
        file.as_bytes().chunks(chunk_length).try_for_each(|chunk| validator.push_chunk(chunk))?;
        validator.finish()
    });
    assert_eq!(whole, chunked, "{file:?}");
    whole.map_err(|error| error.message)
}

fn upload_file(format: DocumentFormat, file: &str) -> Result<Vec<Value>, String> {
    validate_file(format, &WriteContext::default(), file)?;
    Ok(convert_file(file, ENGINE_VERSION).unwrap())
}

/// Returns the documents of the valid rows, as `lockstep import --skip-invalid` reads them.
fn import_valid_rows(file: &str) -> Result<Vec<Value>, String> {
    let mut documents = Vec::new();
    read_payload_rows(&RowOptions::new(CSV), file.as_bytes(), |row| {
        documents.extend(row.document.map(|json| serde_json::from_str::<Value>(json).unwrap()))
    })
    .map_err(|error| error.message)?;
    Ok(documents)
}

/// Requires that an upload and an import refuse `file` with every line terminator, and that strict
/// mode reads `document_count` documents.
#[track_caller]
fn assert_ambiguous(file: &str, expected_message: &str, document_count: usize) {
    for terminator in ["\n", "\r\n", "\r"] {
        let file = file.replace('\n', terminator);
        for result in [upload_file(CSV, &file), import_valid_rows(&file)] {
            let message = result.expect_err(&file);
            assert!(message.contains(expected_message), "{file:?}: {message}");
            assert!(message.contains("csvMode=strict"), "{message}");
        }
        assert_eq!(upload_file(STRICT_CSV, &file).expect(&file).len(), document_count);
    }
}

#[track_caller]
fn assert_accepted(file: &str, document_count: usize) {
    let documents = upload_file(CSV, file).expect(file);
    assert_eq!(documents.len(), document_count, "{file:?}");
    assert_eq!(import_valid_rows(file).as_ref(), Ok(&documents));
    assert_eq!(upload_file(STRICT_CSV, file), Ok(documents));
}

#[test]
fn a_stray_quote_and_an_inch_or_ditto_mark_join_no_rows() {
    for file in [
        "id,name,price\n1,\"Heavy duty clamp,50\n2,Hose,3\n3,Wiper 22\",7\n",
        "id,name,price\n1,\"Clamp, heavy,50\n3,Pipe 1/2\",7\n",
        "id;price;name\n1;50;\"Clamp\n2;3;Hose\n3;7;Wiper XL\"\n",
        "id,name,price\nA,\"Belt 6PK 1200,14.50\nOC 92,12V fan 10\",639.90\n",
        "id,name\nA1,\"Hose\nOC 91,15\"\n",
        "id,name,price\nA8,\"Heavy duty clamp,90\nA9,Hose 12 in\",100\n",
        "id;price;name\nA8;90;\"Clamp\nA9;100;Type XL\"\n",
        "name,id\n\"Clamp,A8\nType XL\",A9\n",
        "id,name\nA8,\"Clamp\nA9,Hose, black\"\n",
        "id,name\nA8,\"Clamp\nA9, Pipe 1/2\"\n",
        "id,name,price\nA8,\"Clamp,\nA9, Pipe 1/2\",113\n",
        "id,name,price\nA8,\"Clamp,\nA9, Hose 12 in\",113\n",
        "id,name,price\nA8,\"Clamp, 12.50\nA9, Pipe 1/2\",113\n",
        "id,name,price\nA7,\"Clamp,\nA8, Nut,\nA9, Type XL\",113\n",
        "id, name, price\nA8, \"Clamp, 90\nA9, Hose 12 in\", 100\n",
        "id, name\nA, \"Hose\n\nB, Pipe 1,5\"\n",
        "name,id\n\"Hose 12,4711\nPipe ¾\",4712\n",
        "id,name,price\nA,\"Pad, $1.50 \nC,Disc, POA \nB,Hose 1/2\", $2.50 \n",
        "id\tbrand\tprice\nA\t\"\t1.50\nB\t\"\t2.50\n",
        "id\tbrand\tprice\tnote\nB\t\"\t1.50\nC\t\"\t2.50\tnew\n",
        "id,price,brand\nA,1.50,\"\nB,2.50,\"\n",
        "id,price,brand\nA,1.50,\"\nB,2.50,Pipe 1\"\n",
        "brand,id\n\",A\n\",B\n",
        "id, brand, price\nB, \", 1.50\nC, \", 2.50\n",
    ] {
        let last_line = file.lines().count();
        assert_ambiguous(file, &format!("line 2 to line {last_line} are {JOINED_ROWS}"), 1);
    }
}

#[test]
fn a_single_leading_space_does_not_hide_joined_rows() {
    let file = "id,name,brand\nA,\"Hose, Ate\nB,Nut, Ate\nC,Pipe 3/4\",Ate\n";
    assert_ambiguous(file, &format!("line 2 to line 4 are {JOINED_ROWS}"), 1);
}

#[test]
fn a_multi_line_cell_with_the_form_of_rows_needs_strict_mode() {
    let file = "id,text\nA1,\"Wheel bolt\nGolf,Polo 2020\"\n";
    assert_ambiguous(file, JOINED_ROWS, 1);
    let expected = json!({"id": "A1", "text": "Wheel bolt\nGolf,Polo 2020"});
    assert_eq!(upload_file(STRICT_CSV, file).unwrap(), [expected]);
}

#[test]
fn a_multi_line_cell_that_cannot_be_rows_is_accepted() {
    for cell in [
        "Clamp\nzinc plated",
        "Clamp, heavy\nsteel, zinc plated",
        "Pad\nSizes 8,10",
        "Pad, front\nFits Golf 2018, 2019 and later",
        "Pad, front,\nlow dust, quiet",
        "Pad, front\nS,M,L,XL",
        "Pad, front\nceramic, low dust\nGolf, Polo, Passat",
        "Pad, front\nceramic, low dust, quiet\nGolf, Polo, Passat",
        "\nPad, front\n",
        "\n",
    ] {
        assert_accepted(&format!("id,name,price\n1,\"{cell}\",50\n"), 1);
    }
    assert_accepted("id, text, price\nA1, \"Pad, front\nLow dust, quiet\", 5.00\n", 1);
    assert_accepted("id,text,price\nA1,\"Pad, front\nLow dust, quiet\",  5.00\n", 1);
    assert_accepted("id,\"Price,\nEUR\"\n1,50\n", 1);
}

#[test]
fn a_misquoted_cell_of_over_20_valid_rows_is_refused() {
    for row_count in [0, 1, 20, 5000] {
        let rows = "P1,2 sets,rear\n".repeat(row_count);
        let file = format!("id,a,b\nK1,\"Disc 15\",front\n{rows}Golf,Polo\",Ate\n");
        let expected_message = format!("line 2 to line {} are {SPLIT_CELL}", row_count + 3);
        assert_ambiguous(&file, &expected_message, row_count + 2);
    }
}

#[test]
fn a_pair_of_quotes_after_a_digit_needs_strict_mode_below_a_possible_inch_mark() {
    let file = "id,name\nA,\"Pad, size 10\"\nB,Kit M8\"Pro\"\n";
    assert_ambiguous(file, SPLIT_CELL, 2);
    assert_eq!(upload_file(STRICT_CSV, file).unwrap()[1]["name"], "Kit M8\"Pro\"");
}

#[test]
fn a_quote_that_can_close_no_cell_is_text() {
    for name in
        ["Pipe 3/4\"", "Valve ½ \"", "Kit \"Pro\"", "Type-\"A\"", "Kit \" Pro \"", "Satz „Profi\""]
    {
        assert_accepted(&format!("id,price,name\nA,5,\"Pad, size 10\"\nB,5,Nut\nC,5,{name}\n"), 3);
    }
    for row in ["A,5,\"Pad, front\"", "A,\"1,50\",Pad"] {
        assert_accepted(&format!("id,price,name\n{row}\nC,5,Type A\"\n"), 2);
    }
}

#[test]
fn an_import_skips_no_line_of_a_misquoted_cell() {
    for rows in [
        "K1,\"Kit for 15\" wheels:\nB1,2 sets,front\nand bolts\",Brenner\n",
        "K1,\"Kit for 15\"\nB1,2 sets,front\nnuts, size 8\",Brenner\n",
        "K1,\"Kit for 15\", 16 inch:\nB1,2 sets,front\nand bolts 8\",Brenner\n",
        "K1,Brenner,\"Kit for 15\"\nB1,2 sets,front\ntext\nB2,1 set,size 8\"\n",
        "K1,\"Kit \"Pro\"\nB1,2 sets,front\nnuts, size 8\",Brenner\n",
        "K1,\"Kit with:\nB1,2 sets,front\nand bo",
        "K1,\"Kit for 15\"\nB1,2 sets,front\nand bo",
    ] {
        let message = import_valid_rows(&format!("id,name,brand\nA1,Pad,Ate\n{rows}")).unwrap_err();
        assert!(message.contains("line 3 "), "{message}");
    }
    let file = "id,name,price\nA,\"Pad, size 10\"\nB,Nut,5\nC,short\nD,\"Pipe 3/4\"\"\",5\n";
    assert_eq!(import_valid_rows(file).unwrap().len(), 2);
}

#[test]
fn no_line_inside_a_misquoted_or_truncated_cell_becomes_a_document() {
    let mut tails = Vec::from(
        [
            "K1,\"Kit for 15\"\nB1,2 sets,front\nand bolts\",Brenner",
            "K1,\"Kit for 15\", 16 inch:\nB1,2 sets,front\nand bolts\",Brenner",
            "K1,\"Kit for 15\", 16 inch:\nB1,2 sets,front\nnuts, bolts\",Brenner",
            "K1,\"Kit \"Pro\", contains:\nB1,2 sets,front\nnuts, bolts\",Brenner",
            "K1,\"Hose 1/2\" kit with\nB1,2 sets,front\nthread 3/4\"\",Brenner",
            "K1,\"Kit with\nB1,2 sets,front\n3\" pipe and \"Pro\"\",Brenner",
            "K1,Brenner,\"Kit for 15\"\nB1,2 sets,front\nthread 3/4\"\"",
            "K1,\"Kit:\nB1,15\" disc,front\nB2,2 sets,rear\nand bolts\",Brenner",
            "K1,\"Kit for 15\" wheels:\n\"Premium\" pads,2,front\nB2,2 sets,rear\nand bolts\",Brenner",
            "K1,Brenner,\"Kit 15\" wide:\nB1,2,front\n\"",
            "K1,\"Disc 15\",front\nGolf,Polo\",Ate",
            "K1,\"Pad, size 10\",5\nB1,2 sets,rear\nC,Type A\",5",
            "K1,5,\"Pad, size 10\"\nB1,2 sets,rear\nC,5,Type A\"",
        ]
        .map(|row| format!("{row}\nA2,Wiper 22\",Ate\n")),
    );
    let text_lines = "B1,2 sets,front\n".to_owned() + &"text\n".repeat(20);
    tails.push(format!("K1,\"Kit for 15\"\n{text_lines}size 8\",Ate\n"));
    tails.push(format!("K1,Ate,\"Kit for 15\"\n{text_lines}size 8\"\n"));
    tails.push(format!("K1,\"Kit for 15\"\n{}size 8\",Ate\n", "B1,2 sets,front\n".repeat(100)));
    let inner_lines = "B1,2 sets,front\nB2,disc 15\"\",rear\nB3,\"\"Pro\"\" pad,rear\nand bolts";
    for first_line in ["K1,Brenner,\"Kit for 15\"\" wheels:", "K1,\"Kit,\nlarge\",\"Contents:"] {
        let lengths = 0..=inner_lines.len();
        tails.extend(lengths.map(|length| format!("{first_line}\n{}", &inner_lines[..length])));
    }
    for tail in tails {
        let file = format!("id,name,brand\nA1,\"Pad, front\",Ate\n{tail}");
        // A file that is truncated inside a doubled quote is valid.
        assert!(upload_file(CSV, &file).is_err() || file.ends_with('"'), "{file:?}");
        let documents = import_valid_rows(&file).unwrap_or_default();
        let is_written = |it: &Value| ["A1", "K1", "A2"].iter().any(|id| it["id"] == *id);
        assert!(documents.iter().all(is_written), "{file:?} yields {documents:?}");
    }
}

#[test]
fn a_text_formula_is_refused() {
    for (file, line) in [
        ("id,ean\nA,1\n=\"00123\",2\n", 3),
        ("id,ean\nA,1\nB,\"=\"\"00123\"\"\"\n", 3),
        ("id,=\"00123\"\nA,1\nB,2\n", 1),
    ] {
        let expected_message = format!(
            "`=\"00123\"` in line {line} is either that text, or a formula that a spreadsheet \
             shows as `00123`"
        );
        assert_ambiguous(file, &expected_message, 2);
    }
    assert_accepted("id,name\nA,=5\nB,a=\"b\"\n", 2);
}

#[test]
fn no_prefix_of_a_full_feed_has_a_changed_row() {
    let feed = "id,name,price:number\r\nA,\"Pad,\r\nfront\",134.90\r\n,,\r\nB,\"8\"\" disc\",2\r\n";
    let documents = upload_file(CSV, feed).unwrap();
    let write = WriteContext { deletes_missing: true, ..Default::default() };
    for prefix in (0..=feed.len()).map(|length| &feed[..length]) {
        if let Ok(count) = validate_file(CSV, &write, prefix) {
            assert!(count == 0 || prefix.ends_with(['\r', '\n']), "{prefix:?}");
            assert_eq!(convert_file(prefix, ENGINE_VERSION).unwrap(), documents[..count as usize]);
        }
    }
    assert_eq!(validate_file(CSV, &write, feed), Ok(2));
    let message = validate_file(CSV, &write, feed.trim_end()).unwrap_err();
    assert!(message.contains("in line 5, has no line break"), "{message}");
    assert_eq!(validate_file(STRICT_CSV, &write, feed.trim_end()), Ok(2));
    assert_accepted(feed.trim_end(), 2);
}

#[test]
fn a_totals_label_with_the_form_of_a_product_is_no_document() {
    for label in ["TOTAL 2 BOXES", "Total 2 Kartons", "Total Q1", "Total 2026", "Grand Count"] {
        for [first, second, sum] in [
            ["5", "7", "12"],
            ["0.1", "0.20", "0.3"],
            ["999,50 €", "1.000", "1.999,50 €"],
            ["$1,000.25", "-$0.25", "$1,000.00"],
        ] {
            let file =
                format!("name;id;stock\nPad;4711;{first}\nNut;4712;{second}\n;{label};{sum}\n;;\n");
            let message = upload_file(CSV, &file).expect_err(&file);
            let readings =
                format!("`{label}` at line 4 is either the id of a document, or the label");
            assert!(message.contains(&readings), "{message}");
            assert_eq!(import_valid_rows(&file).unwrap().len(), 2);
            assert_eq!(upload_file(STRICT_CSV, &file).unwrap().len(), 3);
        }
    }
    let write = WriteContext { primary_key: Some("sku".into()), ..Default::default() };
    assert!(validate_file(CSV, &write, "sku,stock\nOC 90,5\nOC 91,7\nTotal Q1,12").is_err());
}

#[test]
fn a_product_whose_numbers_are_sums_is_a_document() {
    for rows in [
        "1,Bolt,5\n2,Nut,7\n3,Wheel bolt,12",
        "A1,,5\nA2,,7\nA3,,12",
        "OC 90,,5\nOC 91,,7\nOC 92,,12",
        "A1,Bolt,5\nA2,Nut,7\nTotal 9000,Oil,12",
        "A1,,5\nA2,,7\nTotal 9000,,13",
        "A1,,0\nA2,,7\nW 712,,7",
        "A1,,5\nA2,,7\nW 712,,12\nA4,,1",
    ] {
        assert_accepted(&format!("id,name,price\n{rows}\n"), rows.lines().count());
    }
}

/// Replicas of cluster versions 2 and 3 check quotes when they apply a task.
#[test]
fn admission_refuses_every_file_that_an_earlier_version_refuses() {
    let mut refused_count = 0;
    let mut check_file = |file: &str| {
        if (2..=3).any(|version| convert_file(file, version).is_err()) {
            assert!(validate_file(CSV, &WriteContext::default(), file).is_err(), "{file:?}");
            refused_count += usize::from(convert_file(file, ENGINE_VERSION).is_ok());
        }
    };
    let list_texts = |symbols: &'static [&str], length| {
        std::iter::repeat_n(symbols, length)
            .multi_cartesian_product()
            .map(|it| it.into_iter().join(""))
    };
    for text in (1..=6).flat_map(|length| list_texts(&["a", "1", " ", ",", "\n"], length)) {
        for (before, after) in [("", ",b"), ("a,", ""), ("a,", ",c,d")] {
            check_file(&format!("{before}x{after}\n{before}\"{text}\"{after}\n"));
        }
    }
    for text in (0..=6).flat_map(|length| list_texts(&["a", "1", " ", "\"", "„"], length)) {
        check_file(&format!("a,b\nx,\"1\"\ny,{text}\"\n"));
    }
    let fragments =
        ["a", "7", " ", "  1.50", " POA ", "x 1", ";", ";", ";", ";", "\n", "\n", "\r\n", "\"\""];
    let mut random = StdRng::seed_from_u64(1);
    for _ in 0..40_000 {
        let column_count = random.random_range(2..=4);
        let quoted_column = random.random_range(0..column_count);
        let mut cells = Vec::from_iter((0..column_count).map(|column| format!("c{column}")));
        let header = cells.join(["; ", ";"].choose(&mut random).unwrap());
        cells[0].insert_str(0, ["", "  "].choose(&mut random).unwrap());
        let text = (0..random.random_range(2..16)).map(|_| fragments.choose(&mut random).unwrap());
        cells[quoted_column] = format!("\"{}\"", { text }.join(""));
        let delimiter = [",", ";", "\t"].choose(&mut random).unwrap();
        check_file(&format!("{header}\n{}\n", cells.join(";")).replace(';', delimiter));
    }
    assert!(refused_count > 3000, "the old checks refused only {refused_count} files");
}

const FIRST_LINES: &str = "Brake pad|Hose 1/2\"|\"Pro\" kit|Kit \"Pro\"|Bolt, M8|15\" wheel, black|\
    Hose 3/8\", black|Nut|Disc";
const OTHER_LINES: &str = "Contents:|P1,2 sets,front|P2,disc 15\",rear|P3,\"Pro\" pad,rear|\
    P4,hose,1/2\"|\"Pro\" series|and bolts|fits 15\"|see \"Manual\"|Golf,Polo,Passat|\
    Golf, Polo, Passat|steel, zinc plated";
const SEED_COUNT: u64 = 5000;

/// Returns a file with inner quotes and line breaks, and its documents.
fn generate_file(seed: u64, encode_cell: fn(&str) -> String) -> (String, Vec<Value>) {
    let mut random = StdRng::seed_from_u64(seed);
    let (mut file, mut documents) = ("id,a,b\r\n".to_owned(), Vec::new());
    let column = random.random_range(0..2);
    for id in 0..3 {
        let mut lines = vec![FIRST_LINES.split('|').choose(&mut random).unwrap()];
        for _ in 0..random.random_range(-2..=3) {
            lines.extend(OTHER_LINES.split('|').choose(&mut random));
        }
        let mut cells = ["Ate", "Ate"].map(str::to_owned);
        cells[column] = lines.join("\n");
        documents.push(json!({"id": format!("A{id}"), "a": cells[0], "b": cells[1]}));
        cells[column] = encode_cell(&cells[column]);
        file += &format!("A{id},{}\r\n", cells.join(","));
    }
    (file, documents)
}

fn quote_cell(cell: &str) -> String {
    format!("\"{}\"", cell.replace('"', "\"\""))
}

#[track_caller]
fn assert_only_written_rows(file: &str, written_documents: &[Value]) {
    for document in [upload_file(CSV, file), import_valid_rows(file)].iter().flatten().flatten() {
        assert!(written_documents.contains(document), "{file:?} yields {document}");
    }
}

/// The rule of the manual, by brute force: whether `document` is several rows to a reader that
/// ignores quotes. The generated lines are not empty, and have no ditto marks.
fn has_joined_rows(document: &Value) -> bool {
    let cells = ["id", "a", "b"].map(|name| document[name].as_str().unwrap());
    let row = cells.join(",");
    let is_prose = cells.iter().all(|cell| !cell.replace(", ", "").contains(','));
    let last_line = row.lines().last().unwrap_or_default();
    let has_surplus_cells = last_line.replace(", ", "").split(',').count() > cells.len();
    let ends_in_digit = |cell: &&str| cell.contains('\n') && cell.ends_with(char::is_numeric);
    row.lines().all(|line| line.split(',').count() >= cells.len())
        && (cells.iter().any(ends_in_digit)
            || (row.lines().count() >= 3 && !is_prose)
            || (row.lines().count() == 2 && !is_prose && !has_surplus_cells))
}

#[test]
fn no_stray_quote_joins_the_rows_of_a_writer_that_escapes_nothing() {
    let names = ["Clip", "\"Heavy duty", "Hose 12 in\"", "Pipe 1/2\"", "Type (A)\"", "\"", " Nut"];
    for names in std::iter::repeat_n(names, 3).multi_cartesian_product() {
        for columns in ["id", "name", "price"].into_iter().permutations(3) {
            let documents = Vec::from_iter(names.iter().enumerate().map(
                |(index, name)| json!({"id": format!("A{index}"), "name": name, "price": "1.50"}),
            ));
            let rows = documents.iter().map(|it| {
                columns.iter().map(|column| it[column].as_str().unwrap()).join(",") + "\n"
            });
            let file = format!("{}\n{}", columns.join(","), String::from_iter(rows));
            assert_only_written_rows(&file, &documents);
        }
    }
}

#[test]
fn a_valid_file_with_prose_that_ends_in_no_digit_is_accepted() {
    let lines = ["Pad, front", "Fits 2018, 2019, 2020 only", "Width: 52 mm", "Disc 15\"", ""];
    for lines in
        (2..=4).flat_map(|count| std::iter::repeat_n(lines, count).multi_cartesian_product())
    {
        let cell = quote_cell(&lines.join("\n"));
        assert_accepted(&format!("id,text\nA1,{cell}\n"), 1);
        assert_accepted(&format!("id,text,price\nA1,{cell},1.50\n"), 1);
    }
}

#[test]
fn the_header_of_a_second_file_is_no_document() {
    let build_file =
        |header: &str| format!("id,price:number,stock\nA1,34.90,5\n{header}\nA2,3,12\n");
    for header in ["id,stock,price", "Stock, PRICE:number ,\u{feff}ID"] {
        let file = build_file(header);
        for result in
            [upload_file(CSV, &file), upload_file(STRICT_CSV, &file), import_valid_rows(&file)]
        {
            assert!(result.unwrap_err().contains("in another order at line 3 "), "{header}");
        }
    }
    let file = "id,net_price\nA1,5\nID,Net Price:number\nA2,3\n";
    assert!(upload_file(STRICT_CSV, file).unwrap_err().contains("repeats the header at line 3 "));
    assert_eq!(import_valid_rows(file).unwrap().len(), 2);
    assert_eq!(convert_file(file, 4).unwrap().len(), 3);
    for header in
        ["id,Bestand,Preis", "stock,id,cost", "sku,stock,price", "sku,stock,cost", "stock,sku,cost"]
    {
        let file = build_file(header).replace(":number", "");
        assert_ambiguous(&file, "or the header of a second table", 3);
    }
    assert_accepted("id,sale,new\nA1,Sale,New\nbolt,Sale,New\nA2,id,sale\nnew,x,5\n", 4);
    assert_accepted("id,price,stock,\nWIPER,-,-,\nA2,5,6,\n", 2);
    assert_accepted("id,city,state\nSEA,Seattle,WA\nBOI,Boise,ID\n", 2);
    assert_accepted("id,position,front\nPAD-F,Front,yes\nA2,Rear,no\n", 2);
}

#[test]
fn a_description_of_two_lines_with_a_digit_group_is_accepted() {
    for text in ["Pad, ceramic\nGood for 50,000 miles.", "Jack, steel\n1,200 lbs capacity"] {
        assert_accepted(&format!("id,description,price:number\nA1,\"{text}\",5\n"), 1);
        assert_accepted(&format!("id,description\nA1,\"{text}\"\n"), 1);
    }
    assert_accepted("id;text;price\nA1;\"Pad&nbsp;12 mm\nFits&#160;Golf\";5\n", 1);
    assert_ambiguous("id,name\nW712,\"Hose\nOC 91,150 mm\"\n", JOINED_ROWS, 1);
    assert_ambiguous("id,name,price\n7,\"Hose 5,120\n8,150 mm\",113\n", JOINED_ROWS, 1);
}

#[test]
fn a_second_header_without_a_moved_name_is_refused() {
    for (record, header) in [
        ("A1,34.90,5", "sku,quantity,cost"),
        ("A1,34.90,5", "Artikel,Bestand,Preis"),
        ("bolt,34.90,5", "sku,quantity,cost"),
        ("A1,Pad,5", "sku,cost,title"),
    ] {
        let file = format!("id,a,b\n{record}\n{header}\nA2,3,12\n");
        assert_ambiguous(&file, "or the header of a second table", 3);
        assert_ambiguous(&file.replace('\n', ",\n"), "or the header of a second table", 3);
    }
    assert_accepted("id,price,stock\nA1,34.90,5\nWIPER,POA,POA\n", 2);
    assert_accepted("id,name,price\nbolt,Bolt,5\nwiper,Wiper blade,POA\n", 2);
    assert_accepted("id,name,price\nA1,Pad,5\nA2,Disc,POA\nWIPER,Blade,POA\n", 3);
}

#[test]
#[should_panic(expected = "the second header is a document")]
fn a_second_header_below_a_row_of_text_is_refused() {
    let file = "id,price,stock\nA1,34.90,5\nA2,POA,n/a\nsku,quantity,cost\nA3,3,12\n";
    assert!(upload_file(CSV, file).is_err(), "the second header is a document");
}

#[test]
fn a_stray_quote_joins_no_rows_that_have_the_form_of_prose() {
    for file in [
        "id,name,price\nA8,\"Clamp, 12.50\nA9, Hose 12 in\",113\n",
        "id,name,price\nA8,\"Clamp, 12.50\nA9, Hose 12 in\",\n",
        "name,id,price\n\"Clamp, OC 90, 12.50\nHose 12 in\",W712,113\n",
        "id,name\n8,\"Clamp\n9, Hose 12 in\"\n",
        "id,name,price\nA8,\"Clamp M8,120\n9001,150 mm hose\",113\n",
    ] {
        assert_ambiguous(file, JOINED_ROWS, 1);
    }
}

#[test]
fn the_cells_of_a_file_decide_its_decimal_mark() {
    // The values in cluster versions 4 and 5.
    for (cells, expected) in [
        (["150.000 ₫", "45.000 ₫", "1"], [Some(150.0), None]),
        (["1.049 €", "45 €", "0.5"], [Some(1.049), None]),
        (["1.049 €", "45 €", "0,5"], [None; 2]),
        (["1.049 €", "45 €", "1.200,5"], [None, Some(1049.0)]),
        (["1.250 KWD", "45", "0,5"], [None; 2]),
        (["1.049", "45", "0,5"], [None; 2]),
        (["+1.049", "45", "1"], [Some(1.049), None]),
        (["1.049 €", "0.459 €", "1"], [Some(1.049); 2]),
        (["1.049 €", "34,90 €", "1"], [Some(1049.0); 2]),
        (["1.049", "45", "1"], [Some(1.049); 2]),
        (["1,500", "12", "1,049.50"], [None, Some(1500.0)]),
        (["€1,500", "12", "1,200.5"], [None, Some(1500.0)]),
        (["1,049 €", "12", "1.6"], [None; 2]),
        (["1,250", "2,375", "1.6"], [None; 2]),
        (["$1,500", "12", "1"], [Some(1500.0); 2]),
        (["1,500", "12", "1"], [None; 2]),
        (["1,500", "12", "1.049"], [None; 2]),
        (["1,500", "12", "0,5"], [None; 2]),
    ] {
        let [first, second, other] = cells.map(quote_cell);
        let file = format!("id,a:number,b:number\nA1,{first},1\nA2,{second},{other}\n");
        let actual = [4, 5].map(|version| convert_file(&file, version).ok()?[0]["a"].as_f64());
        assert_eq!(actual, expected, "{file}");
        let imported = import_valid_rows(&file).unwrap().into_iter().find(|it| it["id"] == "A1");
        assert_eq!(imported.and_then(|it| it["a"].as_f64()), expected[1], "{file}");
    }
    let file = "id;usd:number;eur;weight:number\nA1;1,049.50;34,90;1,250\n";
    assert!(convert_file(file, 5).unwrap_err().contains("can mean 1250 or 1.250"));
}

#[test]
fn a_valid_file_is_refused_exactly_if_a_row_also_reads_as_several() {
    for seed in 0..SEED_COUNT {
        let (file, documents) = generate_file(seed, quote_cell);
        let expected = (!documents.iter().any(has_joined_rows)).then_some(&documents);
        assert_eq!(upload_file(CSV, &file).as_ref().ok(), expected, "{file:?}");
        assert_eq!(import_valid_rows(&file).as_ref().ok(), expected, "{file:?}");
        assert_eq!(upload_file(STRICT_CSV, &file), Ok(documents));
    }
}

#[test]
fn a_file_truncated_in_a_quoted_cell_is_refused() {
    for seed in 0..SEED_COUNT / 10 {
        let (file, _) = generate_file(seed, quote_cell);
        for length in (0..file.len()).filter(|&end| file[..end].matches('"').count() % 2 == 1) {
            assert!(upload_file(STRICT_CSV, &file[..length]).is_err());
            assert!(import_valid_rows(&file[..length]).is_err());
        }
    }
}

#[test]
fn a_file_without_doubled_quotes_yields_only_written_rows() {
    for seed in 0..SEED_COUNT {
        let (file, documents) = generate_file(seed, |cell| format!("\"{cell}\""));
        assert_only_written_rows(&file, &documents);
    }
}

#[test]
fn a_file_that_quotes_only_delimiters_and_line_breaks_yields_only_written_rows() {
    for seed in 0..SEED_COUNT {
        let (file, documents) = generate_file(seed, |cell| match cell.contains([',', '\n']) {
            true => format!("\"{cell}\""),
            false => cell.to_owned(),
        });
        // Without the last row, the file can be valid RFC 4180 with other rows.
        assert_only_written_rows(&format!("{file}A3,\"Pro\" kit,Ate\r\n"), &documents);
    }
}

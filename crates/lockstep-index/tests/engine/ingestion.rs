//! Payload formats, their errors and their limits.

use lockstep_index::limits::*;
use lockstep_ingest::payload::PayloadValidator;
use lockstep_types::DocumentFormat::{self, Json, Ndjson};
use lockstep_types::{ApiError, ErrorCode, WriteMethod};
use proptest::prelude::*;
use serde_json::{Value, json};

use crate::harness::{Task, TestEngine, list_documents};

pub const CSV: DocumentFormat = DocumentFormat::Csv { delimiter: None };
pub const STRICT_CSV: DocumentFormat = DocumentFormat::StrictCsv { delimiter: None };

fn validate_in_chunks(
    format: DocumentFormat,
    payload: &[u8],
    chunk_length: usize,
) -> Result<u64, ApiError> {
    let validate = |push_chunk: fn(&mut PayloadValidator, &[u8]) -> Result<(), ApiError>| {
        let mut validator = PayloadValidator::new(format);
        payload.chunks(chunk_length).try_for_each(|chunk| push_chunk(&mut validator, chunk))?;
        validator.finish()
    };
    let result = validate(PayloadValidator::push_chunk);
    assert_eq!(
        validate(|validator, chunk| validator.split_chunks(&[chunk])?.check_records()),
        result
    );
    result
}

/// Validates and indexes `payload`, and checks that the validator agrees with the engine for any
/// chunking.
pub fn ingest_payload(format: DocumentFormat, payload: &str) -> Result<Vec<String>, ApiError> {
    let validation = validate_in_chunks(format, payload.as_bytes(), usize::MAX);
    for chunk_length in [1, 7] {
        assert_eq!(validate_in_chunks(format, payload.as_bytes(), chunk_length), validation);
    }
    // Only admission checks for a second reading.
    if let Err(error) = &validation
        && error.message.contains("csvMode=strict")
    {
        return Err(error.clone());
    }
    let engine = TestEngine::new();
    let outcome = engine.apply_task(Task::write_documents(WriteMethod::Replace, format, payload));
    let is_malformed =
        outcome.error.as_ref().is_some_and(|error| error.code == ErrorCode::MalformedPayload);
    // Rows of totals and ambiguous numbers only fail the task.
    assert!(
        validation.is_err() == is_malformed || is_malformed && format.is_csv(),
        "{validation:?} {outcome:?}"
    );
    outcome.error.map_or_else(|| Ok(list_documents(&engine.get_index())), Err)
}

#[test]
fn files_as_users_save_them_equal_clean_ones() {
    let expected = [
        r#"{"id":"1","name":"Bolt, 3/8\"","price":1.50}"#,
        r#"{"id":"2","name":"Écrou","price":null}"#,
    ];
    let csv = "id,name,price:number\n1,\"Bolt, 3/8\"\"\",1.50\n2,Écrou,\n";
    let with_delimiter =
        |delimiter: &str| csv.replace(',', delimiter).replace(&format!("Bolt{delimiter}"), "Bolt,");
    let clean_files = [
        (Json, format!("[\n  {},\n  {}\n]\n", expected[0].replace(':', " : "), expected[1])),
        (Json, format!("[{}]", expected.join(",").replace('É', "\\u00c9").replace('/', "\\/"))),
        (Ndjson, expected.join("\n")),
        (CSV, csv.to_owned()),
        (CSV, with_delimiter(";")),
        (CSV, with_delimiter("\t")),
        (CSV, with_delimiter("|")),
        (CSV, with_delimiter(", ")),
        (CSV, csv.replace("number", "NUMBER")),
        (CSV, format!("sep=^\n{}", with_delimiter("^"))),
        (DocumentFormat::Csv { delimiter: Some(b'^') }, with_delimiter("^")),
        (CSV, format!(",,\n{csv},,\n  \n")),
        (CSV, csv.replace('\n', ",,\n")),
        (CSV, csv.replace("id,name,", " id, name , ").replace("1.50", " +01.50 ")),
    ];
    for (format, clean) in clean_files {
        for payload in [
            format!("\u{feff}{clean}"),
            clean.trim_end_matches('\n').to_owned(),
            clean.replace('\n', "\r\n"),
            clean.replace('\n', "\r"),
            format!("\n{}", clean.replace('\n', "\n\n")),
        ] {
            assert_eq!(ingest_payload(format, &payload).expect(&payload), expected, "{payload}");
        }
    }
}

#[test]
fn a_brand_named_total_is_not_a_row_of_totals() {
    for payload in ["brand,id,price\nTotal,7,2", "id,brand\n7,Total", "id,name\nTotal,oil"] {
        assert_eq!(ingest_payload(CSV, payload).expect(payload).len(), 1);
    }
}

#[test]
fn numbers_keep_their_digits() {
    let document =
        r#"{"id":123456789012345678901234567890,"a":[1.10,-0.0,1E+2,0.1000000000000000055511]}"#;
    assert_eq!(ingest_payload(Json, document).unwrap(), [document]);
}

#[test]
fn the_last_duplicate_key_wins() {
    let documents = ingest_payload(Json, r#"{"id":1, "a":{"b":1,"c":2, "\u0062":3}, "id":2}"#);
    assert_eq!(documents.unwrap(), [r#"{"id":2,"a":{"b":3,"c":2}}"#]);
}

#[test]
fn errors_name_the_cause_and_the_line() {
    for (format, payload, cause, line) in [
        (Json, "[{\"id\":1},\n{\"id\":}]", "expected value", 2),
        (Json, "[{\"id\":1},\n]", "trailing comma", 2),
        (Json, "[{\"id\":1}", "unexpected end", 1),
        (Json, "[1]", "neither an object nor a list", 1),
        (Json, "{\"id\":1}\n{\"id\":2}", "application/x-ndjson", 2),
        (Json, r#"{"id":1e999}"#, "out-of-range number", 1),
        (Json, r#"{"id":"\ud800"}"#, "invalid escape", 1),
        (Ndjson, "{\"id\":1}\n\n{\"id\":2\n{\"id\":3}", "unterminated object", 3),
        (Ndjson, "[{\"id\":1}]", "application/json", 1),
        (CSV, "Price list\nid,name\n1,bolt", "title above the header", 2),
        (CSV, "Price list\nid;name\n1;bolt", "title above the header", 2),
        (CSV, "Price list,\nid,name\n1,bolt", "title above the header", 2),
        (DocumentFormat::Csv { delimiter: Some(b',') }, "id;name\n1;bolt", "csvDelimiter", 1),
        (CSV, "id;size, mm\n1;2,5", "several possible delimiters", 1),
        (CSV, "id;price:number\n1;2 kg", "found `2 kg`", 2),
        (CSV, "id,name\n1,bolt\n2", "a row has 1", 3),
        (CSV, "id,name\n1,\"bolt\n2,nut\n", "not closed", 2),
        (CSV, "id,name\n1,bolt\nid,name\n2,nut", "repeats the header", 3),
        (CSV, "id,name,price\n1,bolt,2\n2,nut,3\nTotal,,5\n", "row of totals", 4),
        (CSV, "id;price\nA;2\nSubtotal:;\"2,00 €\"\nB;3", "row of totals", 3),
        (CSV, "id,name,name\n1,bolt,nut", "`name` twice", 1),
        (CSV, "i\0d\0", "UTF-16", 1),
    ] {
        let message = ingest_payload(format, payload).expect_err(payload).message;
        assert!(
            message.contains(cause)
                && [' ', '.'].iter().any(|end| message.contains(&format!("at line {line}{end}"))),
            "{message}"
        );
    }
    let error = validate_in_chunks(CSV, b"id,name\n1,\xc9crou", 3).unwrap_err();
    assert!(error.message.contains("the default is UTF-8) at line 2 column 3"), "{error}");
}

#[test]
fn input_is_accepted_at_each_limit_and_refused_above_it() {
    type CreateDocument = fn(usize) -> String;
    let cases: [(usize, CreateDocument); 5] = [
        (MAX_NESTING_DEPTH, |depth| {
            format!(r#"{{"id":1,"a":{}{}}}"#, "[".repeat(depth - 1), "]".repeat(depth - 1))
        }),
        (MAX_FIELD_PATH_BYTES, |length| {
            format!(r#"{{"id":1,"a":{{"{}":1}}}}"#, "b".repeat(length - 2))
        }),
        (MAX_DOCUMENT_ID_BYTES, |length| json!({ "id": "a".repeat(length) }).to_string()),
        (MAX_DOCUMENT_BYTES, |length| format!(r#"{{"id":1,"a":"{}"}}"#, " ".repeat(length - 15))),
        (MAX_FIELD_COUNT, |count| {
            format!(
                r#"{{"id":1{}}}"#,
                String::from_iter((1..count).map(|field| format!(",\"{field}\":1")))
            )
        }),
    ];
    for (limit, create_document) in cases {
        let document = create_document(limit);
        assert!(ingest_payload(Json, &document).unwrap() == [document], "limit {limit}");
        let error = ingest_payload(Json, &create_document(limit + 1)).unwrap_err();
        assert!(error.message.contains(&limit.to_string()), "{error}");
    }
}

#[test]
fn paths_that_are_much_larger_than_their_document_are_refused() {
    let create_document = |parent: &str, suffix: &str| {
        let fields = Value::from_iter((0..100).map(|key| (format!("{key}{suffix}"), 1)));
        json!({ "id": 1, parent: fields }).to_string()
    };
    for document in [create_document("a", &".".repeat(1000)), create_document(&"a".repeat(900), "")]
    {
        let error = ingest_payload(Json, &document).unwrap_err();
        assert!(error.message.contains("32 times its size"), "{error}");
    }
    for document in
        [create_document("a", &".abc".repeat(20)), create_document(&"a".repeat(200), "")]
    {
        assert_eq!(ingest_payload(Json, &document).unwrap(), [document]);
    }
}

#[test]
fn an_endless_record_is_refused_before_the_upload_ends() {
    for (format, start) in [(Json, "{\"a\":\""), (CSV, "\""), (CSV, "id\n\"")] {
        let mut validator = PayloadValidator::new(format);
        validator.push_chunk(start.as_bytes()).unwrap();
        let chunk = vec![b'a'; MAX_DOCUMENT_BYTES / 4];
        let error = (0..9).try_for_each(|_| validator.push_chunk(&chunk)).unwrap_err();
        assert!(error.message.contains("exceeds the limit"), "{error}");
    }
}

const TEXT_PATTERN: &str = "[ab1 ,;:\"\\\\{}\n\r\té😀]{0,12}";

fn generate_value() -> impl Strategy<Value = Value> {
    let scalar = prop_oneof![
        any::<Option<bool>>().prop_map(Value::from),
        any::<i64>().prop_map(Value::from),
        any::<f64>().prop_map(Value::from),
        TEXT_PATTERN.prop_map(Value::from),
    ];
    scalar.prop_recursive(4, 32, 5, |inner| {
        prop_oneof![
            prop::collection::vec(inner.clone(), 0..5).prop_map(Value::from),
            prop::collection::vec((TEXT_PATTERN, inner), 0..5).prop_map(Value::from_iter),
        ]
    })
}

proptest! {
    #![proptest_config(ProptestConfig {
        rng_seed: proptest::test_runner::RngSeed::Fixed(1),
        failure_persistence: None,
        ..ProptestConfig::default()
    })]

    #[test]
    fn json_round_trips(value in generate_value()) {
        let document = json!({ "id": 1, "value": value });
        prop_assert_eq!(ingest_payload(Json, &format!("{document:#}")).unwrap(), [document.to_string()]);
    }

    #[test]
    fn damaged_json_is_accepted_exactly_when_serde_accepts_it(
        value in generate_value(),
        position: prop::sample::Index,
        replacement in "[0e.\\-,:\"\\\\{}\\[\\] ]{0,2}",
    ) {
        let mut text = json!({ "id": 1, "value": value }).to_string();
        let start = text.floor_char_boundary(position.index(text.len()));
        text.replace_range(start..text.ceil_char_boundary(start + 1), &replacement);
        let is_valid = serde_json::from_str::<serde_json::Map<_, _>>(&text).is_ok();
        let code = ingest_payload(Json, &text).err().map(|error| error.code);
        prop_assert_eq!(code != Some(ErrorCode::MalformedPayload), is_valid, "{}", text);
    }

    #[test]
    fn csv_round_trips(
        cells in prop::collection::vec(prop_oneof![TEXT_PATTERN, "[a1,;\n]{0,12}"], 1..6),
        delimiter in "[,;\t]",
    ) {
        let (mut payload, mut expected) = (format!("id{delimiter}name"), Vec::new());
        for (id, cell) in cells.iter().enumerate() {
            payload += &format!("\r\n{id}{delimiter}\"{}\"", cell.replace('"', "\"\""));
            let name = Some(cell).filter(|cell| !cell.is_empty());
            expected.push(json!({ "id": id.to_string(), "name": name }).to_string());
        }
        prop_assert_eq!(&ingest_payload(STRICT_CSV, &payload).unwrap(), &expected);
        match ingest_payload(CSV, &payload) {
            Ok(documents) => prop_assert_eq!(documents, expected),
            Err(error) => prop_assert!(error.message.contains("one row with a multi-line field")),
        }
    }
}

//! Files as suppliers send them: number spellings and extra rows, under each cluster version.

use lockstep_types::WriteMethod;

use crate::harness::{Task, TestEngine, list_documents};
use crate::ingestion::{CSV, STRICT_CSV, ingest_payload};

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
fn only_a_batch_of_version_3_checks_the_quotes_of_a_logged_task() {
    for payload in ["id,a\nA,\"\nB,\"\n", "id,a\nA,\"1\"\nB,C\""] {
        for (engine_version, is_prepared) in [(3, false), (3, true), (4, false), (4, true)] {
            let mut engine = TestEngine::new();
            engine.engine_version = engine_version;
            let task = Task::write_documents(WriteMethod::Replace, CSV, payload);
            if is_prepared {
                engine.prepare_task(&task);
            }
            assert_eq!(engine.apply_task(task).error.is_some(), engine_version == 3, "{payload}");
        }
    }
}

#[test]
fn strict_mode_stores_an_id_that_has_a_second_reading() {
    for id in ["Total", "Prices exclude VAT", "A2 ", "4.00638E+12"] {
        let documents = ingest_payload(STRICT_CSV, &format!("id,price\n{id},\n"));
        assert_eq!(documents.unwrap(), [format!(r#"{{"id":"{id}","price":null}}"#)]);
    }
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
fn an_english_subtotal_is_no_document() {
    for label in ["4711 Total", "BP-100 Total", "Total page 2"] {
        assert_refused(&format!("id,stock\n4711,5\n{label},5\n"), "row of totals", 3);
    }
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
fn a_feed_with_text_formulas_updates_its_documents_of_version_2() {
    let mut engine = TestEngine::new();
    for (engine_version, format, price) in [(2, CSV, 10), (3, CSV, 11), (4, STRICT_CSV, 12)] {
        engine.engine_version = engine_version;
        let payload = format!("id,=\"price\"\n=\"00123\",{price}\n");
        let task = Task::write_documents(WriteMethod::Update, format, &payload);
        assert!(engine.apply_task(task).error.is_none());
    }
    assert_eq!(list_documents(&engine.get_index()), [r#"{"id":"=\"00123\"","=\"price\"":"12"}"#]);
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
fn three_decimals_in_a_string_column_show_a_decimal_comma() {
    assert_refused("id,weight,price:number\nA,\"1250,500\",1.250\n", "1.250", 2);
}

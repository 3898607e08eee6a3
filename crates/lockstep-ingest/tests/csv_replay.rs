//! A batch of cluster version 3 reads quotes as release 0.3.0 did, because its log is replayed.

use std::sync::Arc;

use lockstep_ingest::payload::{PayloadValidator, convert_payload_to_ndjson};
use lockstep_types::DocumentFormat;

const CSV: DocumentFormat = DocumentFormat::Csv { delimiter: None };

fn count_version_3_documents(file: &str) -> Result<usize, String> {
    let lines = convert_payload_to_ndjson(CSV, Arc::new(file.to_owned()), 3, 1 << 30);
    Ok(lines.map_err(|error| error.message)?.unwrap().lines().count())
}

fn validate_file(format: DocumentFormat, file: &str) -> Result<u64, String> {
    let mut validator = PayloadValidator::new(format);
    let result = validator.push_chunk(file.as_bytes()).and_then(|()| validator.finish());
    result.map_err(|error| error.message)
}

/// Requires that both replay and admission refuse `file`.
#[track_caller]
fn assert_refused(file: &str, cause: &str, line: usize) {
    let message = count_version_3_documents(file).expect_err(file);
    assert!(message.contains(cause) && message.contains(&format!("line {line}")), "{message}");
    assert!(validate_file(CSV, file).is_err(), "{file:?}");
}

/// Requires that replay reads `count` documents. Admission does too, or advises strict mode, which does.
#[track_caller]
fn assert_accepted(file: &str, count: usize) {
    assert_eq!(count_version_3_documents(file), Ok(count), "{file:?}");
    let strict_format = DocumentFormat::StrictCsv { delimiter: None };
    assert_eq!(validate_file(strict_format, file), Ok(count as u64), "{file:?}");
    match validate_file(CSV, file) {
        Ok(actual_count) => assert_eq!(actual_count, count as u64, "{file:?}"),
        Err(message) => assert!(message.contains("csvMode=strict"), "{message}"),
    }
}

#[test]
fn joined_rows_are_refused() {
    let mut files = Vec::from(
        [
            "id,name,price\n1,\"Heavy duty clamp,50\n2,Hose,3\n3,Wiper 22\",7\n",
            "id,name,price\r\n1,\"Clamp, heavy,50\r\n3,Pipe 1/2\",7\r\n",
            "id;price;name\n1;50;\"Clamp\n2;3;Hose\n3;7;Wiper XL\"\n",
            "id,name\n1,\"Hose\n2,15\"\n",
            "id,name,price\nA,\"Belt 6PK 1200,14.50\nOC 92,12V fan 10\",639.90\n",
            "id,name\nOC 90,\"Hose\nOC 91,15\"\n",
            "id,name\nA,\"Hose\nOC 91,Pipe 3/4\"\n",
            "id,name\nA,\"Hose\nB,Nut\nOC 91,15\"\n",
            "id, name\nA, \"Hose\nB, Pipe 1,5\"\n",
            "id;name\nA;\"Hose\nB;Pipe 1,5\"\n",
            "name,id\n\"Hose 12,4711\nPipe 3/4\",4712\n",
        ]
        .map(String::from),
    );
    for price in [" POA ", " $-   ", " 12 ", " $(3.50)", ""] {
        for last_cells in [" Ate , $12.50 ", "Ate,"] {
            let rows = format!("A,\"Hose, Ate ,{price}\nB,Pipe 3/4\",{last_cells}\n");
            files.push(format!("id,name,brand,price\n{rows}"));
        }
    }
    for (first_price, last_price) in [(" ", "5"), (" CHF (3.50)", ""), (" POA", " $12.50 ")] {
        files.push(format!("id,name,price\nA,\"Hose,{first_price}\nB,Pipe 3/4\",{last_price}\n"));
    }
    for price in [" $3.50 ", " $-   ", " POA ", " $(3.50)"] {
        let rows = format!("A,\"Pad, $1.50 \nC,Disc,{price}\nB,Hose 1/2\", $2.50 \n");
        files.push(format!("id,name,price\n{rows}"));
    }
    for (first_price, inner_count, last_price) in
        [(1.5, 500, 502.5), (1.5, 0, 12345.5), (1234.5, 0, 1234.5), (1234.5, 19, 12345.5)]
    {
        let inner_rows = format!("B;Nut;{first_price:8.2}\n").repeat(inner_count);
        let rows =
            format!("A;\"Hose;{first_price:8.2}\n{inner_rows}C;Pipe 3/4\";{last_price:8.2}\n");
        let file = format!("id;name;price:number\n{rows}");
        files.extend([";", ",", "\t"].map(|delimiter| file.replace(';', delimiter)));
    }
    for amount in ["Fr. 12.50", "kr 125", "zł 12", "Euro 12.50"] {
        let rows = format!("Nut,B,   {amount}\n").repeat(500);
        files.push(format!(
            "name,id,price\n\"Hose,A1,   {amount}\n{rows}Pipe 3/4\",A2,   {amount}\n"
        ));
    }
    files.iter().for_each(|file| assert_refused(file, "probably not closed", 2));
}

#[test]
fn ditto_marks_are_refused() {
    for file in [
        "id\tbrand\tprice\nA\t\"\t1.50\nB\t\"\t2.50\n",
        "id\tbrand\tprice\tnote\nB\t\"\t1.50\nC\t\"\t2.50\tnew\n",
        "id,price,brand\r\nA,1.50,\"\r\nB,2.50,\"\r\n",
        "id, brand, price\nB, \", 1.50\nC, \", 2.50\n",
        "id,brand,price\nB,\" ,1.50\nC,\",2.50\n",
    ] {
        assert_refused(file, "ditto mark", 2);
    }
}

#[test]
fn a_closing_quote_is_refused_within_20_rows_of_a_possible_inch_mark() {
    for (first_line, last_line) in [
        ("K1,\"Disc 15\",front", "Golf,Polo\",Ate"),
        ("A,\"Pad, size 10\",5", "C,Type A\",5"),
        ("A,5,\"Pad, size 10\"", "C,5,Type A\""),
    ] {
        let build_file = |row_count| {
            format!("id,a,b\n{first_line}\n{}{last_line}\n", "P1,2 sets,rear\n".repeat(row_count))
        };
        for row_count in [0, 1, 19] {
            assert_refused(&build_file(row_count), "no opening quote", row_count + 3);
        }
        assert_accepted(&build_file(20), 22);
    }
    for name in
        ["Pipe 3/4\"", "Valve ½ \"", "Kit \"Pro\"", "Type-\"A\"", "Kit \" Pro \"", "Satz „Profi\""]
    {
        assert_accepted(&format!("id,price,name\nA,5,\"Pad, size 10\"\nB,5,Nut\nC,5,{name}\n"), 3);
    }
}

#[test]
fn prose_and_decimal_commas_are_one_cell() {
    let list = "VW, GOLF IV (1J1)\n".repeat(30);
    for file in [
        "id,text,price\nA,\"Pad, front\nSizes 8,10\", $12.50 \n",
        "text,id,price\n\"Pad, front, black\nsize 10\",A, $12.50 \n",
        "id|price|text\nA| 1.50 |\"Pad\nred | green | blue | size 10\"\n",
        "id,text,price\nA,\"Golf, 2019 \nPolo, 2021 \", $12.50 \n",
        "id,price,text\nA, $12.50 ,\"Brake pad\nFits 2018, 2019, 2020\"\n",
        "id,text,price\nA,\"Golf 2018, 2019 \nPolo 2020, 2021\", $12.50 \n",
        "id,text,price\nOC 90,\"Fits Golf,  Polo 2004\nHeight: 52,9\",12.50\n",
        "id,name,price\n1,\"Clamp, heavy\nsteel, size 22\",50",
        "id,name,price\n1,\"a, b, c\nd, e, f\ng, 1\",50",
        "id,name\nA,\"\n\"\n",
        "id,name\nA,\"\nPad, front\n\"\n",
        &format!("id,text\nA1,\"{list}VW, Polo 2004\"\n"),
        &format!("id,text\nA1,\"{list}Height: 52,9\"\n"),
        &format!("text,id\n\"{list}Front axle\",A1\n"),
    ] {
        assert_accepted(file, 1);
    }
    for first_lines in [
        "VW, GOLF IV (1J1)",
        "Steel, zinc plated ",
        "Thread M12x1,5",
        "Fits Golf,  Polo 2004",
        "Pad\nSizes 8,10",
    ] {
        for (label, cell) in [("", ""), (",price", ",12.50"), (",price", ",   12.50")] {
            assert_accepted(
                &format!("id,text{label}\nA1,\"{first_lines}\nHeight: 52,9\"{cell}\n"),
                1,
            );
        }
    }
}

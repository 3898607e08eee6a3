//! `lockstep import` stores what a sheet shows, or refuses the workbook.

use std::io::{Cursor, Write, read_to_string};

use anyhow::Result;
use rust_xlsxwriter::{Chart, ChartType, Format, Formula, Workbook, Worksheet};
use serde_json::json;

use crate::import::Shop;

/// Returns a workbook with the header `id, price, stock`, the ids A1 and A2, and what `fill` writes.
pub fn build_workbook(
    fill: impl FnOnce(&mut Worksheet) -> Result<&mut Worksheet>,
) -> Result<Vec<u8>> {
    let mut workbook = Workbook::new();
    let sheet = workbook.add_worksheet().write_row(0, 0, ["id", "price", "stock"])?;
    fill(sheet.write_column(1, 0, ["A1", "A2"])?)?;
    Ok(workbook.save_to_buffer()?)
}

/// Returns a workbook without compression.
pub fn replace_in_parts(workbook: &[u8], old_text: &str, new_text: &str) -> Result<Vec<u8>> {
    let mut archive = zip::ZipArchive::new(Cursor::new(workbook))?;
    let mut writer = zip::ZipWriter::new(Cursor::new(Vec::new()));
    let options =
        zip::write::SimpleFileOptions::default().compression_method(zip::CompressionMethod::Stored);
    for position in 0..archive.len() {
        let part = archive.by_index(position)?;
        writer.start_file(part.name()?.to_string(), options)?;
        writer.write_all(read_to_string(part)?.replace(old_text, new_text).as_bytes())?;
    }
    Ok(writer.finish()?.into_inner())
}

#[tokio::test]
async fn number_cells_and_text_cells_do_not_share_a_decimal_mark() -> Result<()> {
    let shop = Shop::start().await?;
    let workbook = build_workbook(|sheet| Ok(sheet.write(1, 1, 2.125)?.write(2, 1, "12,50")?))?;
    shop.import("a.xlsx", &workbook, "--index parts --update").await?;
    shop.import("a.xlsx", &workbook, "--index new --map price=price:number").await?;
    for index in ["parts", "new"] {
        assert_eq!(shop.list_values(index, "price").await?, json!([2.125, 12.5]));
    }
    let workbook = build_workbook(|sheet| Ok(sheet.write(1, 1, 12.5)?.write(2, 1, "1.049")?))?;
    shop.assert_file_refused("a.xlsx", workbook, "--index parts --update", "1.049 or 1049").await
}

#[tokio::test]
async fn a_formula_needs_a_saved_result() -> Result<()> {
    let shop = Shop::start().await?;
    let flags = "--index parts --update";
    let placeholder = build_workbook(|sheet| Ok(sheet.write(2, 1, Formula::new("7*2"))?))?;
    let calculated_zero = replace_in_parts(&placeholder, r#" fullCalcOnLoad="1""#, "")?;
    for workbook in [replace_in_parts(&calculated_zero, "</f><v>0</v>", "</f><v/>")?, placeholder] {
        shop.assert_file_refused("a.xlsx", workbook, flags, "row 3 column 2 holds a formula")
            .await?;
    }
    shop.import("a.xlsx", calculated_zero, flags).await?;
    assert_eq!(shop.list_values("parts", "price").await?, json!([10.5, 0]));
    Ok(())
}

#[tokio::test]
async fn a_merged_cell_applies_to_each_of_its_rows() -> Result<()> {
    let (shop, format) = (Shop::start().await?, Format::new());
    let workbook =
        build_workbook(|sheet| Ok(sheet.merge_range(1, 1, 2, 1, "", &format)?.write(1, 1, 30)?))?;
    shop.import("a.xlsx", workbook, "--index parts --update").await?;
    assert_eq!(shop.list_values("parts", "price").await?, json!([30, 30]));
    let workbook = build_workbook(|sheet| Ok(sheet.merge_range(2, 1, 2, 2, "5", &format)?))?;
    shop.assert_file_refused("a.xlsx", workbook, "--index new", "row 3: one cell is merged").await
}

#[tokio::test]
async fn ids_keep_their_digits_and_masks() -> Result<()> {
    let shop = Shop::start().await?;
    let workbook = build_workbook(|sheet| {
        sheet.write_with_format(1, 0, 123, &Format::new().set_num_format("00000_);@"))?;
        Ok(sheet.write(2, 0, 999_999_999_999_999_f64)?)
    })?;
    shop.import("a.xlsx", workbook, "--index new").await?;
    assert_eq!(shop.list_values("new", "id").await?, json!(["00123", "999999999999999"]));
    let workbook = build_workbook(|sheet| Ok(sheet.write(2, 0, 1_234_567_890_123_450_f64)?))?;
    shop.assert_file_refused("a.xlsx", workbook, "--index new", "too many digits").await
}

#[tokio::test]
async fn a_rejected_row_does_not_decide_the_type_of_a_column() -> Result<()> {
    let shop = Shop::start().await?;
    let workbook = build_workbook(|sheet| {
        Ok(sheet.write_column(1, 1, [2.125, 3.5])?.write_row(3, 0, ["id", "price", "stock"])?)
    })?;
    let flags =
        format!("--index new --skip-invalid {}/rejects.csv", shop.directory.path().display());
    shop.import("a.xlsx", workbook, &flags).await?;
    assert_eq!(shop.list_values("new", "price").await?, json!([2.125, 3.5]));
    Ok(())
}

#[tokio::test]
async fn a_workbook_with_a_wrong_checksum_is_refused() -> Result<()> {
    let workbook = build_workbook(|sheet| Ok(sheet.write(1, 1, "on request")?))?;
    let mut workbook = replace_in_parts(&workbook, "on request", "98765")?;
    let offset = workbook.windows(5).position(|bytes| bytes == b"98765").unwrap();
    workbook[offset] ^= 1;
    Shop::start().await?.assert_file_refused("a.xlsx", workbook, "--index new", "checksum").await
}

#[tokio::test]
async fn the_rejects_file_keeps_a_code_in_a_column_of_numbers() -> Result<()> {
    let shop = Shop::start().await?;
    let workbook = build_workbook(|sheet| {
        Ok(sheet.write_row(1, 1, [10, 5])?.write_row(2, 1, ["ask", "0451"])?)
    })?;
    let (path, flags) =
        (shop.directory.path().join("rejects.csv"), "--index new --map price=price:number");
    shop.import("a.xlsx", workbook, &format!("{flags} --skip-invalid {}", path.display())).await?;
    shop.import("a.csv", std::fs::read_to_string(path)?.replace("ask", "7"), flags).await?;
    assert_eq!(shop.list_values("new", "stock").await?, json!([5, "0451"]));
    Ok(())
}

#[tokio::test]
async fn conflicting_rows_with_different_cell_types_are_both_rejected() -> Result<()> {
    let shop = Shop::start().await?;
    let workbook = build_workbook(|sheet| {
        Ok(sheet.write_column(1, 1, [10, 20])?.write_row(3, 0, ["A1", "discontinued"])?)
    })?;
    let flags =
        format!("--index new --skip-invalid {}/rejects.csv", shop.directory.path().display());
    shop.import("a.xlsx", workbook, &flags).await?;
    assert_eq!(shop.list_values("new", "id").await?, json!(["A2"]));
    Ok(())
}

#[tokio::test]
async fn a_format_with_a_prefix_is_part_of_an_id() -> Result<()> {
    let shop = Shop::start().await?;
    let workbook = build_workbook(|sheet| {
        sheet.write_with_format(1, 0, 1001, &Format::new().set_num_format("\"SKU-\"0"))?;
        Ok(sheet.write_with_format(2, 0, 1002, &Format::new().set_num_format("\"SKU-\"General"))?)
    })?;
    shop.import("a.xlsx", workbook, "--index new").await?;
    assert_eq!(shop.list_values("new", "id").await?, json!(["SKU-1001", "SKU-1002"]));
    Ok(())
}

#[tokio::test]
async fn a_chart_sheet_is_ignored() -> Result<()> {
    let (shop, mut workbook, mut chart) =
        (Shop::start().await?, Workbook::new(), Chart::new(ChartType::Bar));
    workbook.add_worksheet().write_column(0, 0, ["id", "A1"])?;
    chart.add_series().set_values("Sheet1!$A$2:$A$2");
    workbook.add_chartsheet().insert_chart(0, 0, &chart)?;
    shop.import("a.xlsx", workbook.save_to_buffer()?, "--index new").await?;
    assert_eq!(shop.list_values("new", "id").await?, json!(["A1"]));
    Ok(())
}

#[tokio::test]
async fn a_header_without_rows_imports_nothing_in_any_format() -> Result<()> {
    let (shop, mut workbook) = (Shop::start().await?, Workbook::new());
    workbook.add_worksheet().write_row(0, 0, ["id", "price"])?;
    for (name, content) in
        [("a.csv", b"id,price\n".to_vec()), ("a.xlsx", workbook.save_to_buffer()?)]
    {
        for flags in ["--index parts", "--index parts --update --map price=net"] {
            assert!(shop.import(name, &content, flags).await?.contains("Imported 0 documents"));
        }
        let result = shop.import(name, &content, "--index parts --delete-missing").await;
        assert!(result.is_err());
    }
    assert_eq!(shop.list_values("parts", "id").await?, json!(["A1", "A2"]));
    Ok(())
}

/// Returns a workbook with two `numbers` under `format_code` in `column`.
pub fn build_formatted_workbook(
    column: u16,
    format_code: &str,
    numbers: [f64; 2],
) -> Result<Vec<u8>> {
    let format = Format::new().set_num_format(format_code);
    build_workbook(|sheet| {
        sheet.write_with_format(1, column, numbers[0], &format)?;
        Ok(sheet.write_with_format(2, column, numbers[1], &format)?)
    })
}

#[tokio::test]
async fn a_prefix_that_can_be_a_currency_needs_a_fraction_or_a_type() -> Result<()> {
    let (shop, flags) = (Shop::start().await?, "--index new --replace");
    for format_code in ["\"NT$\"0", "\"RMB\"0", "\"Euro \"General", "\"$\"00", "00\" kg\""] {
        shop.import("a.xlsx", build_formatted_workbook(1, format_code, [120.0, 12.5])?, flags)
            .await?;
        assert_eq!(shop.list_values("new", "price").await?, json!([120, 12.5]), "{format_code}");
    }
    let workbook = build_formatted_workbook(1, "\"Tk \"0", [120.0, 12.0])?;
    shop.assert_file_refused("a.xlsx", &workbook, flags, "row 2 column 2 shows `Tk 120`").await?;
    for (suffix, expected) in [("number", json!([120, 12])), ("string", json!(["Tk 120", "Tk 12"]))]
    {
        shop.import("a.xlsx", &workbook, &format!("{flags} --map price=price:{suffix}")).await?;
        assert_eq!(shop.list_values("new", "price").await?, expected);
    }
    Ok(())
}

#[tokio::test]
async fn the_format_of_a_primary_key_is_never_a_currency_or_a_unit() -> Result<()> {
    let shop = Shop::start().await?;
    for format_code in ["\"R\"0", "\"PEN\"0", "0\"L\""] {
        let workbook = build_formatted_workbook(0, format_code, [1.0, 2.0])?;
        shop.import("a.xlsx", workbook, "--index new --map id=part_id").await?;
    }
    let expected = json!(["R1", "R2", "PEN1", "PEN2", "1L", "2L"]);
    assert_eq!(shop.list_values("new", "part_id").await?, expected);
    Ok(())
}

#[tokio::test]
async fn a_number_cell_replaces_digit_text_only_with_a_type() -> Result<()> {
    let (shop, flags) = (Shop::start().await?, "--index codes --update");
    shop.store_documents("codes", json!([{"id": "A1", "stock": "0451"}])).await?;
    let workbook = build_workbook(|sheet| Ok(sheet.write(1, 2, 452)?))?;
    shop.assert_file_refused(
        "a.xlsx",
        &workbook,
        flags,
        "row 2 the stored value of `stock` is text",
    )
    .await?;
    shop.import("a.xlsx", &workbook, &format!("{flags} --map stock=stock:string")).await?;
    assert_eq!(shop.list_values("codes", "stock").await?, json!(["452"]));
    let workbook = build_workbook(|sheet| Ok(sheet.write(1, 2, 453)?.write(3, 2, "A note")?))?;
    let flags = format!("{flags} --skip-invalid {}/rejects.csv", shop.directory.path().display());
    shop.import("a.xlsx", workbook, &flags).await?;
    assert_eq!(shop.list_values("codes", "stock").await?, json!(["453"]));
    Ok(())
}

/// Rejects two rows of A2 and a row with `text` in the price column, imports the second row of A2
/// from the rejects file with the same options, and returns the stored prices.
async fn import_corrected_duplicate(text: &str) -> Result<serde_json::Value> {
    let (shop, flags) = (Shop::start().await?, "--index new --sheet Sheet1");
    let workbook = build_workbook(|sheet| {
        Ok(sheet.write_column(1, 1, [10, 20, 21])?.write(3, 0, "A2")?.write(4, 1, text)?)
    })?;
    let path = shop.directory.path().join("rejects.csv");
    shop.import("a.xlsx", workbook, &format!("{flags} --skip-invalid {}", path.display())).await?;
    let rejects = std::fs::read_to_string(path)?;
    let lines = Vec::from_iter(rejects.lines());
    shop.import("a.csv", format!("{}\n{}\n", lines[0], lines[2]), flags).await?;
    shop.list_values("new", "price").await
}

#[tokio::test]
async fn a_rejected_note_keeps_the_type_of_its_column_in_the_rejects_file() -> Result<()> {
    assert_eq!(import_corrected_duplicate("Prices exclude 19% VAT").await?, json!([10, 21]));
    Ok(())
}

#[tokio::test]
async fn a_rejected_code_keeps_the_number_cells_of_its_column_in_the_rejects_file() {
    let prices = import_corrected_duplicate("0451").await.unwrap();
    assert_eq!(prices, json!([10, 21]), "a number cell became text");
}

#[tokio::test]
async fn a_rejects_file_neither_converts_a_code_nor_loses_a_type() -> Result<()> {
    let shop = Shop::start().await?;
    let workbook = build_workbook(|sheet| {
        sheet.write_column(1, 1, [10, 20])?.write(2, 2, 5)?;
        Ok(sheet.write_row(3, 0, ["A2", "0451"])?)
    })?;
    let path = shop.directory.path().join("rejects.csv");
    shop.import("a.xlsx", &workbook, &format!("--index new --skip-invalid {}", path.display()))
        .await?;
    let rejects = std::fs::read_to_string(&path)?;
    assert_eq!(rejects, "id,price:number,stock:number\nA2,20,5\nA2,'0451,\n");
    shop.assert_refused(&rejects.replacen("A2", "A3", 1), "--index new", "found `'0451`").await?;

    let flags = format!("--index text --map price=price:string --skip-invalid {}", path.display());
    shop.import("a.xlsx", &workbook, &flags).await?;
    assert!(std::fs::read_to_string(&path)?.ends_with("A2,0451,\n"));
    Ok(())
}

#[tokio::test]
async fn the_rejects_header_leaves_stored_text_and_ids_untyped() -> Result<()> {
    let shop = Shop::start().await?;
    shop.store_documents(
        "codes",
        json!([{"id": 1, "stock": "12"}, {"id": "A2", "stock": "13", "price": 5}]),
    )
    .await?;
    let workbook = build_workbook(|sheet| {
        Ok(sheet.write_row(1, 0, [1, 6, 14])?.write_row(2, 1, ["7.5O", "tbd"])?)
    })?;
    let (path, flags) = (shop.directory.path().join("rejects.csv"), "--index codes --update");
    shop.import("a.xlsx", workbook, &format!("{flags} --skip-invalid {}", path.display())).await?;
    let corrected = std::fs::read_to_string(path)?.replace("7.5O,tbd", "7.5,0451");
    shop.import("a.csv", corrected, flags).await?;
    assert_eq!(shop.list_values("codes", "stock").await?, json!(["14", "0451"]));
    assert_eq!(shop.list_values("codes", "price").await?, json!([6, 7.5]));
    Ok(())
}

#[tokio::test]
async fn number_cells_and_booleans_do_not_replace_each_other() -> Result<()> {
    let (shop, flags) = (Shop::start().await?, "--index flags --update");
    shop.store_documents("flags", json!([{"id": "A1", "price": 5, "stock": true}])).await?;
    let workbook = build_workbook(|sheet| Ok(sheet.write(1, 1, false)?))?;
    shop.assert_file_refused("a.xlsx", workbook, flags, "expects a number").await?;
    let workbook = build_workbook(|sheet| Ok(sheet.write(1, 2, 1)?))?;
    shop.assert_file_refused("a.xlsx", &workbook, flags, "expects `true` or `false`").await?;
    shop.import("a.xlsx", workbook, &format!("{flags} --map stock=stock:number")).await.map(drop)
}

#[tokio::test]
async fn a_mask_that_groups_thousands_keeps_the_value_of_a_number() -> Result<()> {
    let (shop, format) = (Shop::start().await?, Format::new().set_num_format(r"[>=1000]0\.000;0"));
    let workbook = build_workbook(|sheet| {
        Ok(sheet.write_with_format(1, 1, 1049, &format)?.write(2, 1, "34.90")?)
    })?;
    shop.import("a.xlsx", workbook, "--index new --map price=price:number").await?;
    assert_eq!(shop.list_values("new", "price").await?[0], 1049);
    Ok(())
}

#[tokio::test]
async fn decimals_groups_and_text_keep_their_format_in_an_id() -> Result<()> {
    let shop = Shop::start().await?;
    let [decimal, groups, text] =
        ["00.0000", r"###\.###\.###", "\"SKU-\"@"].map(|code| Format::new().set_num_format(code));
    let workbook = build_workbook(|sheet| {
        sheet.write_with_format(0, 0, "id", &text)?.write_with_format(1, 0, "A3", &text)?;
        sheet.write_row_with_format(2, 0, [3.046, 3.046], &decimal)?;
        Ok(sheet.write_with_format(3, 0, 123_456_789, &groups)?)
    })?;
    shop.import("a.xlsx", workbook, "--index new").await?;
    assert_eq!(shop.list_values("new", "id").await?, json!(["SKU-A3", "03.0460", "123.456.789"]));
    assert_eq!(shop.list_values("new", "price").await?[1], 3.046);
    Ok(())
}

#[tokio::test]
async fn a_number_cell_does_not_become_text_among_booleans_and_words() -> Result<()> {
    let shop = Shop::start().await?;
    let documents = json!([{"id": "A1", "stock": false}, {"id": "A2", "stock": "on request"}]);
    shop.store_documents("flags", documents).await?;
    let workbook = build_workbook(|sheet| Ok(sheet.write_column(1, 2, [1, 0])?))?;
    shop.assert_file_refused("a.xlsx", workbook, "--index flags --update", "is no boolean").await
}

#[tokio::test]
async fn a_mask_that_groups_thousands_keeps_numbers_of_any_length() -> Result<()> {
    let shop = Shop::start().await?;
    for format_code in [r"[>=1000]0\.000;0", r"0\.000", r"#\.000", r"0\,000"] {
        let workbook = build_formatted_workbook(1, format_code, [950.0, 1_250_990.0])?;
        shop.import("a.xlsx", workbook, "--index new --replace --map price=price:number").await?;
        assert_eq!(shop.list_values("new", "price").await?, json!([950, 1_250_990]));
    }
    Ok(())
}

#[tokio::test]
async fn a_column_of_decimal_ids_keeps_its_format() -> Result<()> {
    let shop = Shop::start().await?;
    let workbook = build_formatted_workbook(0, "00.0000", [13.046, 3.0])?;
    shop.import("a.xlsx", workbook, "--index new").await?;
    assert_eq!(shop.list_values("new", "id").await?, json!(["13.0460", "03.0000"]));
    Ok(())
}

#[tokio::test]
async fn a_padded_mask_that_may_group_thousands_needs_a_type() -> Result<()> {
    let shop = Shop::start().await?;
    for format_code in [r"00\.000", r"000\,000"] {
        let workbook = build_formatted_workbook(1, format_code, [12_990.0, 950.0])?;
        let result = shop.import("a.xlsx", workbook.clone(), "--index new --replace").await;
        assert!(format!("{:#}", result.unwrap_err()).contains("can be an amount or a code"));
        shop.import("a.xlsx", workbook, "--index new --replace --map price=price:number").await?;
        assert_eq!(shop.list_values("new", "price").await?, json!([12_990, 950]));
    }
    Ok(())
}

#[tokio::test]
async fn an_integer_id_has_only_the_decimals_of_a_mask() -> Result<()> {
    let shop = Shop::start().await?;
    for (index, format_code, first_id, expected) in [
        ("a", "0.0000", 13.046, json!(["13.0460", "14.0000"])),
        ("b", "0.0000", 13.0, json!(["13.0000", "14.0000"])),
        ("c", "00.00", 3.0, json!(["03.00", "14.00"])),
        ("d", "0.00", 1000.0, json!([1000, 14])),
    ] {
        let workbook = build_formatted_workbook(0, format_code, [first_id, 14.0])?;
        shop.import("a.xlsx", workbook, &format!("--index {index}")).await?;
        assert_eq!(shop.list_values(index, "id").await?, expected);
    }
    let workbook = build_formatted_workbook(0, "0.00", [13.1, 14.0])?;
    shop.assert_file_refused("a.xlsx", workbook, "--index d", "row 3: The id `14.00`").await
}

#[tokio::test]
async fn the_text_of_an_id_does_not_depend_on_other_rows() -> Result<()> {
    let shop = Shop::start().await?;
    for first_id in [13.046, 15.0] {
        let workbook = build_formatted_workbook(0, "0.0000", [first_id, 14.0])?;
        shop.import("a.xlsx", workbook, "--index new").await?;
    }
    assert_eq!(shop.list_values("new", "id").await?, json!(["13.0460", "14.0000", "15.0000"]));
    Ok(())
}

#[tokio::test]
async fn a_padded_id_does_not_duplicate_the_document_of_its_number() -> Result<()> {
    let shop = Shop::start().await?;
    shop.store_documents("new", json!([{"id": 14}])).await?;
    let workbook = build_formatted_workbook(0, "0.0000", [13.0, 14.0])?;
    shop.assert_file_refused("a.xlsx", workbook.clone(), "--index new", "the index has `14`")
        .await?;
    shop.import("a.xlsx", workbook, "--index new --map id=id:number").await?;
    assert_eq!(shop.list_values("new", "id").await?, json!([14, 13]));
    Ok(())
}

#[tokio::test]
async fn the_text_of_a_string_column_does_not_depend_on_other_rows() -> Result<()> {
    let shop = Shop::start().await?;
    for other_price in [12.0, 12.5] {
        let workbook = build_formatted_workbook(1, "\"R\"0", [120.0, other_price])?;
        shop.import("a.xlsx", workbook, "--index new --map price=price:string").await?;
        assert_eq!(shop.list_values("new", "price").await?[0], "R120");
    }
    Ok(())
}

#[tokio::test]
async fn an_integer_in_a_string_column_keeps_the_decimals_of_its_format() -> Result<()> {
    let shop = Shop::start().await?;
    for (format_code, other_price, suffix, expected) in [
        ("0.0000", 13.046, ":string", json!(["14.0000", "13.0460"])),
        ("0.00", 13.0, ":string", json!(["14.00", "13.00"])),
        (r"0.00_ ;[Red]\-0.00\ ", -13.0, ":string", json!(["14.00", "-13.00"])),
        ("0.000;[Red]-0", -13.0, ":string", json!(["14.000", "-13"])),
        ("0.000;(0.0)", -13.0, ":string", json!(["14.000", "-13.0"])),
        ("0.00", -13.0, ":string", json!(["14.00", "-13.00"])),
        ("000.00", -1.5, ":string", json!(["014.00", "-001.50"])),
        ("000.000", -1.5, "", json!([14, -1.5])),
        ("0.##", 13.5, ":string", json!(["14", "13.5"])),
        ("0.000", 13.0, "", json!([14, 13])),
    ] {
        let workbook = build_formatted_workbook(1, format_code, [14.0, other_price])?;
        let flags = format!("--index new --replace --map price=price{suffix}");
        shop.import("a.xlsx", workbook, &flags).await?;
        assert_eq!(shop.list_values("new", "price").await?, expected, "{format_code}");
    }
    Ok(())
}

#[tokio::test]
async fn an_integer_beside_text_keeps_the_decimals_of_its_format_unless_it_is_an_id() -> Result<()>
{
    let (shop, format) = (Shop::start().await?, Format::new().set_num_format("0.00"));
    let workbook = build_workbook(|sheet| {
        sheet.write_row_with_format(1, 0, [14.0, 14.0], &format)?;
        Ok(sheet.write_row(2, 0, ["A1", "A1"])?)
    })?;
    shop.import("a.xlsx", workbook, "--index new --map price=code").await?;
    assert_eq!(shop.list_values("new", "code").await?, json!(["14.00", "A1"]));
    assert_eq!(shop.list_values("new", "id").await?, json!(["14", "A1"]));
    Ok(())
}

#[tokio::test]
async fn a_duration_has_hours_minutes_and_seconds() -> Result<()> {
    let shop = Shop::start().await?;
    let workbook = build_formatted_workbook(2, "[h]:mm", [0.0625, 1.5])?;
    shop.import("a.xlsx", workbook, "--index new").await?;
    assert_eq!(shop.list_values("new", "stock").await?, json!(["01:30:00", "36:00:00"]));
    Ok(())
}

#[tokio::test]
async fn a_negative_number_keeps_the_zeros_of_a_digit_mask() {
    let shop = Shop::start().await.unwrap();
    let workbook = build_formatted_workbook(1, "00000", [13.0, -13.0]).unwrap();
    shop.import("a.xlsx", workbook, "--index new --map price=price:string").await.unwrap();
    let values = shop.list_values("new", "price").await.unwrap();
    assert_eq!(values, json!(["00013", "-00013"]), "a negative number lost its mask");
}

#[tokio::test]
async fn a_digit_mask_changes_no_type_or_sign_of_a_negative_number() -> Result<()> {
    let shop = Shop::start().await?;
    for (format_code, first_price, suffix, expected) in [
        ("000", -1.0, "", json!([-1, -5])),
        ("000", 1.0, ":number", json!([1, -5])),
        ("000", 1.0, "", json!(["001", "-005"])),
        ("000;[Red]0000", 1.0, ":string", json!(["001", "-0005"])),
        ("000;(0)", 1.0, ":string", json!(["001", "-5"])),
        ("00%", 1.0, ":string", json!(["100%", "-500%"])),
    ] {
        let workbook = build_formatted_workbook(1, format_code, [first_price, -5.0])?;
        let flags = format!("--index new --replace --map price=price{suffix}");
        shop.import("a.xlsx", workbook, &flags).await?;
        assert_eq!(shop.list_values("new", "price").await?, expected, "{format_code}{suffix}");
    }
    Ok(())
}

#[tokio::test]
async fn a_digit_mask_changes_no_negative_id() -> Result<()> {
    let (shop, format) = (Shop::start().await?, Format::new().set_num_format("000"));
    let workbook =
        build_workbook(|sheet| Ok(sheet.write_column_with_format(1, 0, [1.0, -5.0], &format)?))?;
    shop.import("a.xlsx", workbook, "--index new").await?;
    assert_eq!(shop.list_values("new", "id").await?, json!(["001", "-5"]));
    Ok(())
}

//! The dates, fractions and hidden cells of a workbook.

use anyhow::Result;
use rust_xlsxwriter::{Format, Workbook, Worksheet};
use serde_json::json;

use crate::import::Shop;
use crate::import_workbooks::{build_formatted_workbook, build_workbook, replace_in_parts};

const FLAGS: &str = "--index new --replace";

#[tokio::test]
async fn a_format_with_digits_is_no_date() -> Result<()> {
    let shop = Shop::start().await?;
    let amounts = json!([34.9, 45000]);
    for (format_code, expected) in [
        ("#,##0.00 EUR", &amounts),
        ("CHF #,##0.00", &amounts),
        ("0.0 kg", &amounts),
        ("Rs.0.00", &amounts),
        ("General mm", &amounts),
        ("dd.mm.yyyy;@", &json!(["1900-02-03T21:36:00", "2023-03-15"])),
        ("hh:mm:ss.000", &json!(["1900-02-03T21:36:00", "2023-03-15"])),
        ("[s].00", &json!(["837:36:00", "1080000:00:00"])),
    ] {
        shop.import("a.xlsx", build_formatted_workbook(1, format_code, [34.9, 45000.0])?, FLAGS)
            .await?;
        assert_eq!(&shop.list_values("new", "price").await?, expected, "{format_code}");
    }
    Ok(())
}

#[tokio::test]
async fn a_date_format_changes_no_number() -> Result<()> {
    let shop = Shop::start().await?;
    for number in [-5.0, 2_958_466.0, 4_006_381_333_931.0] {
        let workbook = build_formatted_workbook(1, "yyyy-mm-dd", [2_958_465.0, number])?;
        shop.assert_file_refused("a.xlsx", workbook, FLAGS, "row 3 column 2 holds the number")
            .await?;
    }
    let workbook = build_workbook(|sheet| {
        let format = Format::new().set_num_format("d-mmm");
        Ok(sheet.write(1, 1, 34.9)?.write_with_format(2, 1, 45424, &format)?)
    })?;
    shop.assert_file_refused("a.xlsx", &workbook, FLAGS, "shows `2024-05-12`, which can be")
        .await?;
    let flags = format!("{FLAGS} --map price=price:number");
    shop.assert_file_refused("a.xlsx", &workbook, &flags, "row 3: ").await?;
    shop.import("a.xlsx", workbook, &format!("{FLAGS} --map price=price:string")).await?;
    assert_eq!(shop.list_values("new", "price").await?, json!(["34.9", "2024-05-12"]));
    Ok(())
}

#[tokio::test]
async fn a_fraction_is_text_beside_text_and_needs_a_type_beside_numbers() -> Result<()> {
    let shop = Shop::start().await?;
    let workbook = build_formatted_workbook(1, "# ?/?", [0.375, 2.0])?;
    shop.assert_file_refused("a.xlsx", &workbook, FLAGS, "row 2 column 2 shows `3/8`").await?;
    for (suffix, expected) in [("number", json!([0.375, 2])), ("string", json!(["3/8", "2"]))] {
        shop.import("a.xlsx", &workbook, &format!("{FLAGS} --map price=price:{suffix}")).await?;
        assert_eq!(shop.list_values("new", "price").await?, expected);
    }
    let workbook = build_workbook(|sheet| {
        let format = Format::new().set_num_format_index(12);
        Ok(sheet.write_with_format(1, 1, 1.5, &format)?.write(2, 1, "M8")?)
    })?;
    shop.import("a.xlsx", workbook, FLAGS).await?;
    assert_eq!(shop.list_values("new", "price").await?, json!(["1 1/2", "M8"]));
    Ok(())
}

#[tokio::test]
async fn a_hidden_value_is_imported_only_on_request() -> Result<()> {
    type HideCells = fn(&mut Worksheet) -> Result<&mut Worksheet>;
    let all_parts =
        json!([{"id": "A1", "price": 30, "stock": 1}, {"id": "A2", "price": 9, "stock": 2}]);
    let without_price = json!([{"id": "A1", "stock": 1}, {"id": "A2", "stock": 2}]);
    let cases: [(HideCells, _, _); 4] = [
        (|sheet| Ok(sheet.set_row_hidden(2)?), "row 3 column 1", json!([all_parts[0]])),
        (|sheet| Ok(sheet.set_column_hidden(1)?), "row 1 column 2", without_price.clone()),
        (|sheet| Ok(sheet.set_column_width(1, 0)?), "row 1 column 2", without_price),
        (
            |sheet| Ok(sheet.write_with_format(2, 1, 9, &Format::new().set_num_format(";;;"))?),
            "row 3 column 2",
            json!([all_parts[0], {"id": "A2", "price": null, "stock": 2}]),
        ),
    ];
    let shop = Shop::start().await?;
    for (index, (hide_cells, position, shown_parts)) in cases.into_iter().enumerate() {
        let workbook =
            build_workbook(|sheet| hide_cells(sheet.write_row_matrix(1, 1, [[30, 1], [9, 2]])?))?;
        let message = format!("hidden values, first in {position};");
        shop.assert_file_refused("a.xlsx", &workbook, FLAGS, &message).await?;
        for (mode, expected) in [("skip", &shown_parts), ("include", &all_parts)] {
            let flags = format!("--index {mode}{index} --hidden-cells {mode}");
            shop.import("a.xlsx", &workbook, &flags).await?;
            assert_eq!(&shop.list_documents(&format!("{mode}{index}")).await?, expected);
        }
    }
    Ok(())
}

#[tokio::test]
async fn hidden_sheets_and_empty_hidden_cells_need_no_option() -> Result<()> {
    let shop = Shop::start().await?;
    let mut workbook = Workbook::new();
    let sheet = workbook.add_worksheet().set_name("Costs")?.set_hidden(true);
    sheet.write_column(0, 0, ["id", "C1"])?;
    let sheet = workbook.add_worksheet().set_name("Pads & <discs>")?.set_active(true);
    sheet.write_column(0, 0, ["id", "A1"])?.set_row_hidden(5)?.set_column_hidden(1)?;
    let workbook = workbook.save_to_buffer()?;
    shop.import("a.xlsx", &workbook, FLAGS).await?;
    assert_eq!(shop.list_values("new", "id").await?, json!(["A1"]));
    shop.import("a.xlsx", &workbook, "--index costs --sheet Costs").await?;
    assert_eq!(shop.list_values("costs", "id").await?, json!(["C1"]));
    Ok(())
}

#[tokio::test]
async fn a_zero_that_the_sheet_does_not_show_is_no_price() -> Result<()> {
    let (shop, flags) = (Shop::start().await?, "--index parts --update");
    let build_prices = |format_code| build_formatted_workbook(1, format_code, [0.0, 35.0]);
    let without_zeros =
        replace_in_parts(&build_prices("0.00")?, "<sheetView ", r#"<sheetView showZeros="0" "#)?;
    let formats = ["0.00;-0.00;;@", "0.00;;", "#,###", r#"[=0]"";0.00"#, r#"# "EUR""#];
    for workbook in formats.map(build_prices).into_iter().chain([Ok(without_zeros)]) {
        let workbook = workbook?;
        shop.assert_file_refused("a.xlsx", &workbook, flags, "first in row 2 column 2").await?;
        shop.import("a.xlsx", &workbook, &format!("{flags} --hidden-cells skip")).await?;
        assert_eq!(shop.list_values("parts", "price").await?, json!([10.5, 35]));
    }
    let merged = build_workbook(|sheet| {
        let format = Format::new().set_num_format("0.00;;");
        Ok(sheet.merge_range(1, 1, 2, 1, "", &format)?.write_with_format(1, 1, 0, &format)?)
    })?;
    shop.import("a.xlsx", merged, &format!("{flags} --hidden-cells skip")).await?;
    assert_eq!(shop.list_values("parts", "price").await?, json!([10.5, 35]));
    let workbook = build_prices(r#"#,##0.00;-#,##0.00;"on request""#)?;
    shop.assert_file_refused("a.xlsx", &workbook, flags, "found `on request`").await?;
    shop.import("a.xlsx", &workbook, FLAGS).await?;
    assert_eq!(shop.list_values("new", "price").await?, json!(["on request", "35"]));
    let accounting = r#"_("$"* #,##0.00_);_("$"* \(#,##0.00\);_("$"* "-"??_);_(@_)"#;
    for format_code in [
        accounting,
        r"#,##0\ [$€-407];;\-\ [$€-407]",
        r#"0.00;;"0.00""#,
        "0;;0",
        r#"_-* #,##0\ "Ft"_-;\-* #,##0\ "Ft"_-;_-* "-"\ "Ft"_-;_-@_-"#,
        r#"_-"R"* #,##0.00_-;\-"R"* #,##0.00_-;_-"R"* "-"??_-;_-@_-"#,
        r#""Fr." #,##0.00;;"Fr." "-"??"#,
        r#"0.0%;-0.0%;"-"%"#,
    ] {
        shop.import("a.xlsx", build_prices(format_code)?, FLAGS).await?;
        assert_eq!(shop.list_values("new", "price").await?, json!([0, 35]), "{format_code}");
    }
    Ok(())
}

#[tokio::test]
async fn a_boolean_can_be_hidden_and_a_covered_cell_hides_nothing() -> Result<()> {
    let (shop, format) = (Shop::start().await?, Format::new().set_num_format(";;;"));
    let workbook = build_workbook(|sheet| Ok(sheet.write_with_format(1, 1, true, &format)?))?;
    shop.assert_file_refused("a.xlsx", &workbook, FLAGS, "first in row 2 column 2").await?;
    let merged = replace_in_parts(
        &build_formatted_workbook(1, "0.00;;", [5.0, 0.0])?,
        "</sheetData>",
        r#"</sheetData><mergeCells><mergeCell ref="B2:B3"/></mergeCells>"#,
    )?;
    shop.import("a.xlsx", merged, FLAGS).await?;
    assert_eq!(shop.list_values("new", "price").await?, json!([5, 5]));
    Ok(())
}

#[tokio::test]
async fn a_string_column_has_the_shown_text_and_an_amount_its_number() -> Result<()> {
    let shop = Shop::start().await?;
    for (format_code, expected_text, is_amount) in [
        (r#""RS-"0.0"#, ["RS-12.5", "RS-1200.0"], false),
        ("0%", ["1250%", "120000%"], true),
        (r"#,##0.00\ [$€-407]", ["12.50 €", "1,200.00 €"], true),
        (r#"0" pcs""#, ["12.5 pcs", "1200 pcs"], true),
        (r#""R"0.00"#, ["R12.50", "R1200.00"], true),
    ] {
        let workbook = build_formatted_workbook(1, format_code, [12.5, 1200.0])?;
        shop.import("a.xlsx", &workbook, &format!("{FLAGS} --map price=price:string")).await?;
        assert_eq!(shop.list_values("new", "price").await?, json!(expected_text));
        shop.import("a.xlsx", &workbook, FLAGS).await?;
        let expected = if is_amount { json!([12.5, 1200]) } else { json!(expected_text) };
        assert_eq!(shop.list_values("new", "price").await?, expected, "{format_code}");
    }
    let workbook = build_formatted_workbook(0, r#""M"0.0"#, [12.5, 8.0])?;
    shop.import("a.xlsx", workbook, "--index ids").await?;
    assert_eq!(shop.list_values("ids", "id").await?, json!(["M12.5", "M8.0"]));
    Ok(())
}

#[tokio::test]
async fn a_date_is_recognized_by_the_section_or_the_id_of_its_format() -> Result<()> {
    let shop = Shop::start().await?;
    let workbook = build_workbook(|sheet| {
        Ok(sheet.write_column_with_format(
            1,
            1,
            [45717, 45718],
            &Format::new().set_num_format_index(14),
        )?)
    })?;
    let set_format_id =
        |id| replace_in_parts(&workbook, r#"numFmtId="14""#, &format!(r#"numFmtId="{id}""#));
    let conditional = build_formatted_workbook(1, r#"[=0]"";dd.mm.yyyy"#, [45717.0, 45718.0]);
    for workbook in [27, 31, 57, 71].map(set_format_id).into_iter().chain([conditional]) {
        shop.import("a.xlsx", workbook?, FLAGS).await?;
        assert_eq!(shop.list_values("new", "price").await?, json!(["2025-03-01", "2025-03-02"]));
    }
    Ok(())
}

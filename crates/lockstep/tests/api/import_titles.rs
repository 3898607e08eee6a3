//! `lockstep import` reads the table below a title.

use anyhow::Result;
use rust_xlsxwriter::{ExcelDateTime, Format, Formula, Workbook};
use serde_json::json;

use crate::import::Shop;

const TABLE: &str = "ID;Name;Price\nA1;Pad;34,90\nA2;Filter;8,25\n";

#[tokio::test]
async fn a_title_changes_no_document() -> Result<()> {
    let shop = Shop::start().await?;
    let titles = [
        "Northern Parts;;\nValid from;2027-02-01;\n;;\n",
        "Price list 2027, February\n\n",
        "\"Northern Parts\n1 Main St.; Leeds\";;Page 1\n",
        "sep=;\nPrices by part ID\n",
        "Date:;2027-02-01\n",
    ];
    for (index, title) in titles.into_iter().enumerate() {
        let file = format!("{title}{TABLE}");
        let utf16 = format!("\u{feff}{file}").encode_utf16().flat_map(u16::to_le_bytes).collect();
        let files =
            [file.replace('\n', "\r\n"), file.replace('\n', "\r"), format!("\u{feff}{file}")];
        for content in files.map(String::into_bytes).into_iter().chain([utf16]) {
            shop.store_documents("parts", json!([{"id": "A1", "name": "", "price": 1}])).await?;
            let output = shop.import("a.csv", &content, "--index parts --update").await?;
            assert!(output.contains(" above the header: "), "{output}");
            assert_eq!(shop.list_values("parts", "price").await?, json!([34.9, 8.25]), "{title}");
            shop.import("a.csv", &content, &format!("--index new{index}")).await?;
            assert_eq!(shop.list_values(&format!("new{index}"), "ID").await?, json!(["A1", "A2"]));
        }
    }
    let file = "Valid from,2027-02-01\n\nArticle,price\nA1,5\nA2,x\n";
    shop.assert_refused(file, "--index parts --update --map Article=id", "line 5: ").await
}

#[tokio::test]
async fn a_title_that_may_be_a_record_or_the_header_is_refused() -> Result<()> {
    let shop = Shop::start().await?;
    let sorted = "A1;Pad;34,90\nid;name;price\nA2;Filter;8,25\n";
    shop.assert_refused(sorted, "--index parts --update", "line 1 is either a title").await?;
    shop.assert_refused("sku;name\nA1;Badge ID\nA2;Pad\n", "--index new", "--primary-key").await?;
    let file = "Customer ID;4711\nid;price\nA1;5\nA2;7\n";
    shop.assert_refused(file, "--index new", "either line 1 or line 2 can be the header").await?;
    shop.import("a.csv", file, "--index new --primary-key id").await?;
    shop.import("a.csv", "id;name\nA3;Badge ID\nA4;Pad\n", "--index other").await?;
    assert_eq!(shop.list_values("new", "id").await?, json!(["A1", "A2"]));
    assert_eq!(shop.list_values("other", "id").await?, json!(["A3", "A4"]));
    Ok(())
}

#[tokio::test]
async fn no_record_is_skipped_as_a_title() -> Result<()> {
    let (shop, cause) = (Shop::start().await?, "line 1 is either a title");
    shop.store_documents("parts", json!([{"id": "Wiper blade", "price": 1}])).await?;
    for rows in [
        "B1;;34,90",
        "B1;Turbo;POA",
        "WIPER;;5",
        "Article;Price\nB1;34,90\n",
        "Article;Price;Name\nB1;34,90;Turbo\n",
        "B1,Turbo,34.90",
    ] {
        for flags in ["--index parts --delete-missing", "--index new"] {
            shop.assert_refused(&format!("{rows}\n{TABLE}"), flags, cause).await?;
        }
    }
    for rows in ["Wiper blade;;POA", "Wiper blade", "Front left;;Wiper blade"] {
        for flags in ["--index parts --delete-missing", "--index parts --update"] {
            let cause = "the record of the document `Wiper blade`";
            shop.assert_refused(&format!("{rows}\n{TABLE}"), flags, cause).await?;
        }
    }
    shop.import("a.csv", format!("Teil;Name;Preis\n{TABLE}"), "--index parts --update").await?;
    Ok(())
}

#[tokio::test]
async fn a_new_record_whose_id_has_the_form_of_a_label_is_no_title() -> Result<()> {
    let shop = Shop::start().await?;
    for row in ["Wiper blade;;5", "Wiper blade;Turbo;", "Brake fluid;DOT 4;7,90 €"] {
        let file = format!("Northern Parts\n{row}\n{TABLE}");
        shop.assert_refused(&file, "--index new", "line 2 is either a title").await?;
    }
    for row in ["Valid from;01.02.2027", "Customer number;4711", "Northern Parts;;;Leeds"] {
        shop.import("a.csv", format!("{row}\n{TABLE}"), "--index new").await?;
        assert_eq!(shop.list_values("new", "ID").await?, json!(["A1", "A2"]));
    }
    Ok(())
}

#[tokio::test]
async fn a_cell_that_ends_in_id_makes_no_header() -> Result<()> {
    let shop = Shop::start().await?;
    for rows in [
        "Price list;;\nVAT ID;DE123456;Page 1\nsku;name;fits",
        "Northern Parts;;\nCustomer ID;Southern;Winter\nPart ID;name;fits",
        "sku;name;fits\nA1;Hose 8 mm ID;Universal",
    ] {
        let file = format!("{rows}\nA2;Pad;Golf 4\nA3;Disc;Golf 5\n");
        shop.assert_refused(&file, "--index new", "can be the header (pass --primary-key").await?;
    }
    let file = "id,name,origin\nA1,Pad 12,DE\nA2,Wiper,ID\nHOSE,Hose ID,CN\nA3,Disc 300,CN\n";
    shop.import("a.csv", file, "--index new").await?;
    assert_eq!(shop.list_values("new", "id").await?, json!(["A1", "A2", "HOSE", "A3"]));
    Ok(())
}

#[tokio::test]
async fn the_title_of_a_sheet_is_skipped_with_its_formulas_and_merged_cells() -> Result<()> {
    let (shop, mut workbook) = (Shop::start().await?, Workbook::new());
    let sheet = workbook.add_worksheet();
    sheet.merge_range(0, 0, 0, 3, "Northern Parts", &Format::new())?;
    sheet.write(1, 0, "Valid from")?.write(1, 4, Formula::new("TODAY()"))?;
    let (date, format) =
        (ExcelDateTime::from_ymd(2027, 2, 1)?, Format::new().set_num_format("d.m.yy"));
    sheet.write(2, 1, "Printed on")?.write_with_format(2, 2, date, &format)?;
    sheet.write_row(3, 1, ["Article", "price"])?.write_column(4, 1, ["A1", "A2"])?;
    sheet.write_column(4, 2, [34.9, 8.25])?;
    let flags = "--index new --map Article=id";
    let output = shop.import("a.xlsx", workbook.save_to_buffer()?, flags).await?;
    assert!(output.contains("Skipped row 1 above the header: Northern Parts"), "{output}");
    let expected = json!([{"id": "A1", "price": 34.9}, {"id": "A2", "price": 8.25}]);
    assert_eq!(shop.list_documents("new").await?, expected);
    Ok(())
}

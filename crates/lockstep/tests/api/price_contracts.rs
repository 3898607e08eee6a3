//! Contracts as spreadsheets save them, imported by the command of docs/catalog.md.

use std::collections::BTreeMap;

use anyhow::Result;
use lockstep_bench::workload::Random;
use lockstep_verify::Method;
use rust_xlsxwriter::{Format, Workbook};
use serde_json::{Value, json};

use crate::import::Shop;
use crate::support::*;

const PART_IDS: [&str; 6] = ["BR-2001", "W 712/52", "4006381333931", "0451", "BP-1001", "A.7"];
const GROUPS: [&str; 3] = ["wipers", "turbochargers", "Öl; Filter, \"premium\""];
/// The lists of the generated contracts. A filter on any other attribute would take them in pairs.
const LISTS: [&str; 4] = ["north", "North", "12.1", "12.10"];
/// Rows above the header, with as many cells as their author filled.
const TITLES: [&[&[&str]]; 4] = [
    &[],
    &[&["Contract 2027; prices, net"]],
    &[&["Northern Parts"], &[""], &["Valid from", "2027-02-01"], &[""]],
    &[&["Customer ID", "4711", "", "Page 1"], &["Northern Parts\n1 Main Street"]],
];
const STORED_CENTS: u64 = 200_000;

async fn start_shop() -> Result<Shop> {
    let shop = Shop::start().await?;
    let format = json!({"attribute": "price", "groupAttributes": ["discountGroup"]});
    let settings = json!({"priceListFormat": format});
    shop.client.run_task(Method::PATCH, "/indexes/prices/settings", &settings).await?;
    let settings = json!({"priceListIndex": "prices", "filterableAttributes": ["discountGroup"]});
    shop.client.run_task(Method::PATCH, "/indexes/catalog/settings", &settings).await?;
    let parts = PART_IDS.iter().zip(GROUPS.iter().cycle());
    let parts = parts
        .map(|(id, group)| json!({"id": id, "discountGroup": group, "price": STORED_CENTS / 100}));
    shop.store_documents("catalog", parts.collect()).await?;
    Ok(shop)
}

/// Returns the price of each of `PART_IDS` under `list`.
async fn search_cents(shop: &Shop, list: &str) -> Result<Vec<f64>> {
    let path = format!("/indexes/catalog/search?priceLists={list}");
    let prices = collect_field(&shop.client.get_json(&path).await?["hits"], "price");
    Ok(prices.iter().map(|price| (price.as_f64().unwrap() * 1e6).round() / 1e4).collect())
}

/// Returns the error of the task, or `null`.
async fn upload_csv(shop: &Shop, query: &str, csv: &str) -> Result<Value> {
    let path = format!("/indexes/prices/documents?{query}");
    let task = post_bytes(&shop.client, &path, "text/csv", csv.to_owned()).await?.into_success()?;
    Ok(shop.client.wait_for_task(task["taskUid"].as_u64().unwrap()).await?["error"].take())
}

#[derive(Clone, Copy, Debug)]
struct Locale {
    delimiter: u8,
    decimal_mark: &'static str,
    group_separator: &'static str,
    currency: (&'static str, &'static str),
}

const LOCALES: [Locale; 6] = [
    Locale { delimiter: b',', decimal_mark: ".", group_separator: ",", currency: ("$", "") },
    Locale { delimiter: b'\t', decimal_mark: ".", group_separator: ",", currency: ("£", "") },
    Locale { delimiter: b';', decimal_mark: ",", group_separator: ".", currency: ("", " €") },
    Locale { delimiter: b',', decimal_mark: ",", group_separator: ".", currency: ("R$ ", "") },
    Locale {
        delimiter: b';',
        decimal_mark: ",",
        group_separator: "\u{202f}",
        currency: ("", " €"),
    },
    Locale { delimiter: b';', decimal_mark: ".", group_separator: "’", currency: ("CHF ", "") },
];

/// The number format of the price column.
#[derive(Clone, Copy, Debug)]
struct AmountStyle {
    has_groups: bool,
    has_zero_cents: bool,
    has_currency: bool,
}

impl Locale {
    fn format_amount(self, cents: u64, style: AmountStyle) -> String {
        let mut text = match cents / 100 {
            units @ 1000.. if style.has_groups => {
                format!("{}{}{:03}", units / 1000, self.group_separator, units % 1000)
            }
            units => units.to_string(),
        };
        if style.has_zero_cents || !cents.is_multiple_of(100) {
            text += &format!("{}{:02}", self.decimal_mark, cents % 100);
        }
        let (prefix, suffix) = if style.has_currency { self.currency } else { ("", "") };
        format!("{prefix}{text}{suffix}")
    }
}

/// The columns are `id`, `list`, `documentId`, `discountGroup`, `price` and `factor`.
#[derive(Debug)]
struct ContractRow {
    texts: [String; 4],
    /// In hundredths.
    amounts: [Option<u64>; 2],
}

struct Contract {
    file_name: &'static str,
    bytes: Vec<u8>,
    /// The price of each of `PART_IDS`.
    expected_cents: Vec<f64>,
    is_unambiguous: bool,
}

/// Every list has the same rows in each revision, so that no revision deletes too many.
fn generate_rows(random: &mut Random, list: &str) -> (Vec<ContractRow>, Vec<f64>) {
    let mut rows = Vec::new();
    let mut add_row = |document_id: &str, group: &str, amounts| {
        let id = format!("{list}-{}", rows.len());
        rows.push(ContractRow { texts: [&id, list, document_id, group].map(Into::into), amounts });
    };
    let percentages = [(); 3].map(|()| 40 + random.sample_below(60));
    for (group, percentage) in [GROUPS[0], "", GROUPS[2]].into_iter().zip(percentages) {
        add_row("", group, [None, Some(percentage)]);
    }
    let mut expected_cents =
        Vec::from_iter(percentages.repeat(2).iter().map(|it| (STORED_CENTS * it / 100) as f64));
    let has_cents = random.sample_percent(70);
    for index in [0, 1, 2, 3].into_iter().map(|index| (index + list.len()) % PART_IDS.len()) {
        let max_units = random.choose_item(&[100, 20_000]);
        let cents = 100 * random.sample_below(max_units)
            + random.sample_below(100) * u64::from(has_cents && random.sample_percent(50));
        add_row(PART_IDS[index], "", [Some(cents), None]);
        expected_cents[index] = cents as f64;
    }
    (rows, expected_cents)
}

/// Makes a change that a spreadsheet or its user may make, and that keeps the row's meaning.
fn damage_cell(random: &mut Random, rows: &mut [ContractRow], header: &mut [&str; 6]) {
    let barcode_row = rows.iter().position(|row| row.texts[2] == PART_IDS[2]);
    match (random.sample_below(5), barcode_row) {
        (0, _) => rows[3].texts[2].push(' '),
        (1, _) => rows[4].texts[1].push('\u{a0}'),
        (2, Some(row)) => rows[row].texts[2] = "4.00638E+12".into(),
        (3, _) => header[3] = "Rabattgruppe",
        _ => rows[1].texts[3] = " ".into(),
    }
}

fn write_workbook(title: &[&[&str]], header: [&str; 6], rows: &[ContractRow]) -> Result<Vec<u8>> {
    let (mut workbook, format) = (Workbook::new(), Format::new().set_num_format("#,##0.00"));
    let sheet = workbook.add_worksheet();
    for (row_index, cells) in (0..).zip(title.iter().chain([&&header[..]])) {
        sheet.write_row(row_index, 0, cells.iter().copied())?;
    }
    for (row_index, row) in (title.len() as u32 + 1..).zip(rows) {
        sheet.write_row(row_index, 0, &row.texts)?;
        for (column, amount) in (4..).zip(row.amounts) {
            let Some(amount) = amount else { continue };
            sheet.write_with_format(row_index, column, amount as f64 / 100.0, &format)?;
        }
    }
    Ok(workbook.save_to_buffer()?)
}

fn generate_contract(random: &mut Random, list: &str) -> Result<Contract> {
    let (mut rows, expected_cents) = generate_rows(random, list);
    let mut header = random.choose_item(&[
        ["id", "list", "documentId", "discountGroup", "price", "factor"],
        ["id", "List", "Document ID", "Discount Group", "Price", "Factor"],
        ["id", "LIST", "document_id", "discount_group", "PRICE", "FACTOR"],
    ]);
    let is_damaged = random.sample_percent(25);
    if is_damaged {
        damage_cell(random, &mut rows, &mut header);
    }
    if random.sample_percent(15) {
        let bytes = write_workbook(random.choose_item(&TITLES), header, &rows)?;
        let is_unambiguous = !is_damaged;
        return Ok(Contract { file_name: "contract.xlsx", bytes, expected_cents, is_unambiguous });
    }
    let locale = random.choose_item(&LOCALES);
    let [has_groups, has_zero_cents, has_currency] =
        [70, 30, 30].map(|it| random.sample_percent(it));
    let style = AmountStyle { has_groups, has_zero_cents, has_currency };
    let factor_style = AmountStyle { has_currency: false, ..style };
    let preamble = random.choose_item(&["", "\u{feff}"]);
    let mut writer = csv::WriterBuilder::new()
        .flexible(true)
        .delimiter(locale.delimiter)
        .terminator(random.choose_item(&[csv::Terminator::CRLF, csv::Terminator::Any(b'\n')]))
        .from_writer(preamble.as_bytes().to_vec());
    let min_cell_count = random.choose_item(&[0, header.len()]);
    for cells in random.choose_item(&TITLES) {
        let padding = std::iter::repeat_n(&"", min_cell_count.saturating_sub(cells.len()));
        writer.write_record(cells.iter().chain(padding))?;
    }
    writer.write_record(header)?;
    for ContractRow { texts, amounts: [price, factor] } in &rows {
        let amounts = [(price, style), (factor, factor_style)].map(|(amount, style)| {
            amount.map(|amount| locale.format_amount(amount, style)).unwrap_or_default()
        });
        writer.write_record(texts.iter().chain(&amounts))?;
    }
    // A plain `1.049` has two readings unless another price shows the decimal mark. The factors
    // decide `1,049` and `1.049 €`.
    let prices = || rows.iter().filter_map(|row| row.amounts[0]);
    let has_two_readings = has_groups
        && locale.group_separator == "."
        && !has_currency
        && !has_zero_cents
        && prices().all(|cents| cents.is_multiple_of(100))
        && prices().any(|cents| cents >= 100_000);
    let is_unambiguous = !is_damaged && !has_two_readings;
    let bytes = writer.into_inner()?;
    Ok(Contract { file_name: "contract.csv", bytes, expected_cents, is_unambiguous })
}

#[tokio::test]
async fn a_generated_contract_gives_its_exact_prices_or_changes_nothing() -> Result<()> {
    let shop = start_shop().await?;
    let mut expected =
        BTreeMap::from(LISTS.map(|it| (it, vec![STORED_CENTS as f64; PART_IDS.len()])));
    let mut refusal_count = 0;
    for seed in 0..200 {
        let random = &mut Random::from_key(&[seed]);
        let list = random.choose_item(&LISTS);
        let contract = generate_contract(random, list)?;
        let text = String::from_utf8_lossy(&contract.bytes);
        let old_rows = shop.client.get_json("/indexes/prices/documents?limit=100").await?;
        let flags = format!("--index prices --delete-missing --filter list={list}");
        match shop.import(contract.file_name, &contract.bytes, &flags).await {
            Ok(_) => drop(expected.insert(list, contract.expected_cents)),
            Err(error) => {
                assert!(!contract.is_unambiguous, "seed {seed}: {error}\n{text}");
                let rows = shop.client.get_json("/indexes/prices/documents?limit=100").await?;
                assert_eq!(rows, old_rows, "seed {seed}");
                refusal_count += 1;
            }
        }
        for (list, cents) in &expected {
            assert_eq!(search_cents(&shop, list).await?, *cents, "seed {seed}, {list}\n{text}");
        }
    }
    assert!((20..100).contains(&refusal_count), "refusal_count is {refusal_count}");
    Ok(())
}

#[tokio::test]
async fn an_upload_reads_amounts_by_their_column() -> Result<()> {
    let shop = start_shop().await?;
    for name in ["price", "price:string"] {
        let csv = format!("id;list;documentId;{name}\n1;a;BR-2001;1.049\n2;a;W 712/52;34,90\n");
        assert_eq!(upload_csv(&shop, "", &csv).await?, Value::Null);
        assert_eq!(search_cents(&shop, "a").await?[..2], [104_900.0, 3490.0]);
    }
    let rows = json!([
        {"id": 1, "list": "a", "documentId": "BR-2001", "price": "1.050"},
        {"id": 2, "list": "a", "documentId": "W 712/52", "price": "34,90"},
    ]);
    let task_uid =
        shop.client.submit_task(Method::POST, "/indexes/prices/documents", &rows).await?;
    let error = shop.client.wait_for_task(task_uid).await?["error"].take();
    assert!(error["message"].as_str().unwrap().contains("can mean 1.050 or 1050"), "{error}");
    shop.store_documents("prices", json!([rows[0]])).await?;
    assert_eq!(search_cents(&shop, "a").await?[0], 105.0);
    Ok(())
}

#[tokio::test]
async fn an_uploaded_row_that_cannot_apply_fails_its_task() -> Result<()> {
    let shop = start_shop().await?;
    // With whether `csvMode=strict` reads the file literally.
    for (csv, expected_cause, is_literal) in [
        ("id,list,documentId,price\n7,a,BR-2001,#N/A\n", "#N/A", false),
        ("id,list,Discount Group,factor\n7,a,wipers,0.4\n", "`discountGroup`", false),
        ("id,list,\"Discount\nGroup\",factor\n7,a,wipers,0.4\n", "`discountGroup`", false),
        ("id,list,Discount\u{a0}Group,factor\n7,a,wipers,0.4\n", "`discountGroup`", false),
        ("id,list,documentId,price\n7,a,BR-2001 ,5\n", "`documentId` \"BR-2001 \"", true),
        ("id,list,documentId,price\n7,a ,BR-2001,5\n", "`list` \"a \"", true),
        ("id,list,documentId,price\n7,a,4.00638E+12,5\n", "4.00638E+12", true),
        ("id,list,discountGroup,factor\n7,a, ,0.4\n", "only spaces", true),
        ("id,list,kind,factor\n6,a,wipers,0.4\n7,a,engines,0.9\n", "\"kind\"", true),
    ] {
        let error = upload_csv(&shop, "", csv).await?;
        let message = error["message"].as_str().unwrap_or_default();
        assert_eq!(error["code"], "invalid_price_row", "{csv}");
        assert!(message.contains("`7`") && message.contains(expected_cause), "{message}");
        assert_eq!(shop.list_documents("prices").await?, json!([]));
        assert_eq!(upload_csv(&shop, "csvMode=strict", csv).await?.is_null(), is_literal, "{csv}");
        shop.client.run_task(Method::DELETE, "/indexes/prices/documents", &Value::Null).await?;
    }
    let csv = "id,list,discountGroup,factor,note\n1,a,wipers,0.4,new\n2,a,,0.9,old\n";
    assert_eq!(upload_csv(&shop, "", csv).await?, Value::Null);
    Ok(())
}

/// Returns the error of a `PUT` of `csv`.
async fn update_with_csv(shop: &Shop, query: &str, csv: &str) -> Result<Value> {
    let path = format!("/indexes/prices/documents?{query}");
    let request = shop.client.build_request(Method::PUT, &path).header("Content-Type", "text/csv");
    let response = lockstep_verify::Response::receive(request.body(csv.to_owned())).await?;
    let task_uid = response.into_success()?["taskUid"].as_u64().unwrap();
    Ok(shop.client.wait_for_task(task_uid).await?["error"].take())
}

#[tokio::test]
async fn an_update_that_may_create_rows_ignores_no_condition() -> Result<()> {
    let shop = start_shop().await?;
    let csv = "id,list,kind,factor\n6,a,wipers,0.4\n7,a,engines,0.9\n";
    for (query, expected) in [("", json!("invalid_price_row")), ("skipCreation=true", Value::Null)]
    {
        assert_eq!(update_with_csv(&shop, query, csv).await?["code"], expected);
    }
    Ok(())
}

#[tokio::test]
async fn an_update_of_stored_factors_may_have_notes() -> Result<()> {
    let shop = start_shop().await?;
    let stored = "id,list,discountGroup,factor\n6,a,wipers,0.5\n7,a,engines,0.8\n";
    assert_eq!(upload_csv(&shop, "", stored).await?, Value::Null);
    let csv = "id,list,note,factor\n6,a,spring,0.4\n7,a,agreed,0.9\n";
    assert_eq!(upload_csv(&shop, "", csv).await?["code"], "invalid_price_row");
    for factor in [0.4, 0.9] {
        let error = update_with_csv(&shop, "", &format!("{csv}8,a,filters,{factor}\n")).await?;
        assert!(error["message"].as_str().unwrap().contains("row `8` is invalid"), "{error}");
    }
    assert_eq!(update_with_csv(&shop, "", csv).await?, Value::Null);
    assert_eq!(shop.list_values("prices", "factor").await?, json!([0.4, 0.9]));
    assert_eq!(shop.list_values("prices", "discountGroup").await?, json!(["wipers", "engines"]));
    Ok(())
}

#[tokio::test]
async fn an_update_that_sets_the_groups_ignores_no_condition() -> Result<()> {
    let shop = start_shop().await?;
    let stored = "id,list,discountGroup,factor\n6,a,wipers,0.5\n7,a,engines,0.8\n";
    assert_eq!(upload_csv(&shop, "", stored).await?, Value::Null);
    let csv = "id,list,discountGroup,maker,factor\n6,a,wipers,bosch,0.4\n7,a,wipers,mann,0.9\n";
    assert_eq!(update_with_csv(&shop, "", csv).await?["code"], "invalid_price_row");
    assert_eq!(shop.list_values("prices", "factor").await?, json!([0.5, 0.8]));
    Ok(())
}

#[tokio::test]
async fn two_lists_of_one_upload_share_no_id() -> Result<()> {
    let (shop, csv) = (start_shop().await?, "id,list,factor\n1,north,0.5\n1,south,0.7\n");
    for query in ["", "deleteMissing=true&maxDeletedFraction=1"] {
        let error = upload_csv(&shop, query, csv).await?;
        let message = error["message"].as_str().unwrap_or_default();
        assert!(message.contains("an earlier row of the list `north`"), "{error}");
    }
    assert_eq!(upload_csv(&shop, "", &csv.replace("south", "north")).await?, Value::Null);
    assert_eq!(shop.list_values("prices", "factor").await?, json!([0.7]));
    Ok(())
}

#[tokio::test]
async fn an_upload_replaces_no_row_of_another_list() -> Result<()> {
    let (shop, csv) = (start_shop().await?, "id,list,factor\n1,south,0.7\n");
    assert_eq!(upload_csv(&shop, "", "id,list,factor\n1,north,0.5\n").await?, Value::Null);
    for query in ["", "skipCreation=true"] {
        for error in
            [upload_csv(&shop, query, csv).await?, update_with_csv(&shop, query, csv).await?]
        {
            let message = error["message"].as_str().unwrap_or_default();
            assert!(message.contains("a row of the list `north`"), "{error}");
        }
    }
    assert_eq!(shop.list_values("prices", "list").await?, json!(["north"]));
    assert_eq!(update_with_csv(&shop, "", "id,list\n1,south\n").await?, Value::Null);
    assert_eq!(upload_csv(&shop, "", csv).await?, Value::Null);
    assert_eq!(shop.list_values("prices", "factor").await?, json!([0.7]));
    Ok(())
}

#[tokio::test]
async fn a_feed_for_one_list_changes_no_row_of_another() -> Result<()> {
    let shop = start_shop().await?;
    let format_rows = |list| format!("id,list,factor\n1,{list},0.5\n");
    assert_eq!(upload_csv(&shop, "", &format_rows("north")).await?, Value::Null);
    let rows = shop.list_documents("prices").await?;
    for (list, flags, expected_cause) in [
        ("south", "--delete-missing --filter list=south", "a row of the list `north`"),
        ("south", "--delete-missing --filter list!=north", "a row of the list `north`"),
        ("North", "--delete-missing --filter list=north", "does not name"),
        ("south", "--retry-seconds 60", "a row of the list `north`"),
    ] {
        let result =
            shop.import("a.csv", format_rows(list), &format!("--index prices {flags}")).await;
        assert!(result.unwrap_err().to_string().contains(expected_cause), "{flags}");
        assert_eq!(shop.list_documents("prices").await?, rows);
    }
    // A feed that covers both lists may number its rows anew.
    let flags = "--index prices --delete-missing";
    shop.import(
        "a.csv",
        format_rows("south"),
        &format!("{flags} --filter list=north\tOR\tlist=south"),
    )
    .await?;
    shop.import("a.csv", format_rows("west"), flags).await?;
    assert_eq!(shop.list_values("prices", "list").await?, json!(["west"]));
    Ok(())
}

#[tokio::test]
async fn an_import_knows_the_format_without_the_settings() -> Result<()> {
    let shop = start_shop().await?;
    let actions = ["documents.*", "tasks.get", "indexes.get", "stats.get"];
    let key = create_key(&shop.client, &actions, &["prices"]).await?;
    let csv = "id;list;Discount Group;factor\n1;a;wipers;0,5\n";
    let flags = format!("--index prices --master-key {}", key["key"].as_str().unwrap());
    shop.import("a.csv", csv, &flags).await?;
    assert_eq!(search_cents(&shop, "a").await?[..2], [100_000.0, 200_000.0]);
    Ok(())
}

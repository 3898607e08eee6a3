//! A seeded table gives the same documents in every format and mode, or an error that names a line.

use anyhow::Result;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};

use crate::import::Shop;

const SEED_COUNT: u64 = 60;
const ATTRIBUTES: [&str; 4] = ["id", "name", "price", "active"];
const SUPPLIER_COLUMNS: [&str; 4] = ["Article", "Text", "Net", "Sold"];
const TYPE_SUFFIXES: [&str; 4] = ["", "", ":number", ":boolean"];
const NAMES: [&str; 8] =
    ["Ölpumpe", "Wiper 22\"", "Bolt, M8; zinc", "Kit\nwith pads", "0451", "1.049", "a\tb", "TRUE"];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Format {
    Delimited(u8),
    Workbook,
    Json,
}

struct Part {
    /// Empty in an invalid row.
    id: String,
    name: &'static str,
    price_thousandths: u64,
    is_active: bool,
    /// Whether a workbook has the price as text.
    has_text_price: bool,
}

impl Part {
    fn get_price(&self) -> f64 {
        self.price_thousandths as f64 / 1000.0
    }

    fn build_document(&self, names: [&str; 4]) -> Value {
        let values =
            [json!(self.id), json!(self.name), json!(self.get_price()), json!(self.is_active)];
        names.into_iter().zip(values).collect()
    }
}

#[derive(Debug)]
struct Notation {
    decimal_mark: char,
    group_separator: Option<char>,
    currency: &'static str,
}

impl Notation {
    fn format_price(&self, thousandths: u64) -> String {
        let mut integer = (thousandths / 1000).to_string();
        if let (Some(separator), 4..) = (self.group_separator, integer.len()) {
            integer.insert(integer.len() - 3, separator);
        }
        let fraction = format!("{}{:03}", self.decimal_mark, thousandths % 1000);
        format!(
            "{}{integer}{}",
            self.currency,
            fraction.trim_end_matches('0').trim_end_matches(['.', ','])
        )
    }
}

fn generate_table(random: &mut StdRng, has_invalid_row: bool) -> Vec<Part> {
    let row_count = random.random_range(2..5);
    let generate_part = |position| {
        let (unit, range) = [(1, 1000..9999), (10, 1..9999), (1000, 1000..9999), (1000, 1..99)]
            [random.random_range(0..4)]
        .clone();
        Part {
            id: if has_invalid_row && position == 1 {
                String::new()
            } else {
                format!("00{position}")
            },
            name: NAMES.choose(random).unwrap(),
            price_thousandths: unit * random.random_range(range),
            is_active: random.random(),
            has_text_price: random.random_bool(0.4),
        }
    };
    (0..row_count).map(generate_part).collect()
}

fn encode_table(
    parts: &[Part],
    format: Format,
    labels: &[String; 4],
    notation: &Notation,
) -> Result<Vec<u8>> {
    match format {
        Format::Json => {
            let names = labels.each_ref().map(String::as_str);
            Ok(Value::from_iter(parts.iter().map(|part| part.build_document(names)))
                .to_string()
                .into())
        }
        Format::Delimited(delimiter) => {
            let mut writer = csv::WriterBuilder::new().delimiter(delimiter).from_writer(Vec::new());
            writer.write_record(labels)?;
            for part in parts {
                let price = notation.format_price(part.price_thousandths);
                writer.write_record([
                    &part.id,
                    part.name,
                    &price,
                    &part.is_active.to_string().to_uppercase(),
                ])?;
            }
            Ok(writer.into_inner()?)
        }
        Format::Workbook => {
            let mut workbook = rust_xlsxwriter::Workbook::new();
            let sheet = workbook.add_worksheet().write_row(0, 0, labels)?;
            for (row, part) in (1..).zip(parts) {
                sheet.write_row(row, 0, [&part.id, part.name])?.write(row, 3, part.is_active)?;
                match part.has_text_price {
                    true => sheet.write(row, 2, notation.format_price(part.price_thousandths))?,
                    false => sheet.write(row, 2, part.get_price())?,
                };
            }
            Ok(workbook.save_to_buffer()?)
        }
    }
}

/// Whether some price of a valid row is text that has a value under each decimal mark.
fn has_ambiguous_price(parts: &[Part], format: Format, notation: &Notation) -> bool {
    let is_text = |part: &&Part| {
        format != Format::Json && (format != Format::Workbook || part.has_text_price)
    };
    parts.iter().filter(is_text).any(|part| {
        let text = notation.format_price(part.price_thousandths);
        text.split_once(['.', ',']).is_some_and(|(_, digits)| digits.len() == 3)
    })
}

/// Returns whether every valid row was imported.
async fn check_import(shop: &Shop, seed: u64, format: Format, index: &str) -> Result<bool> {
    let random = &mut StdRng::seed_from_u64(seed);
    let [uses_map, uses_update, skips_invalid] = [1, 2, 4].map(|bit| seed & bit != 0);
    let parts = generate_table(random, skips_invalid);
    // Programs that write commas between cells write decimal points.
    let has_comma = random.random::<bool>() && format != Format::Delimited(b',');
    let (decimal_mark, separator) = if has_comma { (',', '.') } else { ('.', ',') };
    let group_separator = random.random_bool(0.7).then_some(separator);
    // Alone, `$1,234` means 1234.
    let is_usual = |currency: &&&str| {
        !has_comma
            || **currency != "$ "
            || parts.iter().all(|part| part.price_thousandths % 10 == 0)
    };
    let currency = ["", "$ ", "€"].choose(random).filter(is_usual).unwrap_or(&"");
    let notation = Notation { decimal_mark, group_separator, currency };

    let mut flags = format!("--index {index}");
    let labels = std::array::from_fn(|column| {
        let suffix = if uses_update || format == Format::Json { "" } else { TYPE_SUFFIXES[column] };
        let label = format!("{}{suffix}", ATTRIBUTES[column]);
        if uses_map {
            flags += &format!(" --map {}={label}", SUPPLIER_COLUMNS[column]);
        }
        if uses_map { SUPPLIER_COLUMNS[column].to_owned() } else { label }
    });
    let valid_parts = Vec::from_iter(parts.iter().filter(|part| !part.id.is_empty()));
    let build_old_document =
        |part: &&Part| json!({"id": part.id, "name": "old", "price": 0.5, "active": true});
    shop.store_documents(index, valid_parts.iter().map(build_old_document).collect()).await?;
    flags += if uses_update { " --update" } else { "" };
    if skips_invalid {
        flags += &format!(" --skip-invalid {}/rejects", shop.directory.path().display());
    }
    let name = match format {
        Format::Delimited(b'\t') => "a.tsv",
        Format::Delimited(_) => "a.csv",
        Format::Workbook => "a.xlsx",
        Format::Json => "a.json",
    };
    let result = shop.import(name, encode_table(&parts, format, &labels, &notation)?, &flags).await;

    let context = format!("seed {seed}, {format:?}, {notation:?}, {flags}: {result:?}");
    let (documents, mut is_complete) = (shop.list_documents(index).await?, true);
    let documents = documents.as_array().unwrap();
    assert_eq!(documents.len(), valid_parts.len(), "{context}");
    for (part, document) in valid_parts.iter().zip(documents) {
        let mut document = document.clone();
        document["price"] = document["price"].as_f64().into();
        if document == build_old_document(part) {
            is_complete = false;
        } else {
            assert_eq!(document, part.build_document(ATTRIBUTES), "{context}");
        }
    }
    assert!(is_complete || has_ambiguous_price(&parts, format, &notation), "{context}");
    assert!(is_complete || skips_invalid || result.is_err(), "{context}");
    if let Err(error) = result {
        let message = error.to_string();
        let has_location = message.contains("at line ") || message.contains("at row ");
        assert!(!is_complete && has_location && message.contains("decimal mark"), "{context}");
    }
    Ok(is_complete)
}

#[tokio::test]
async fn every_format_and_mode_gives_the_same_documents() -> Result<()> {
    let shop = Shop::start().await?;
    let [comma, semicolon, tab] = b",;\t".map(Format::Delimited);
    for (position, format) in
        [comma, semicolon, tab, Format::Workbook, Format::Json].into_iter().enumerate()
    {
        let mut complete_count = 0;
        for seed in 0..SEED_COUNT {
            complete_count +=
                u64::from(check_import(&shop, seed, format, &format!("t{position}-{seed}")).await?);
        }
        assert!(complete_count > SEED_COUNT / 2, "{format:?}: {complete_count} complete imports");
    }
    Ok(())
}

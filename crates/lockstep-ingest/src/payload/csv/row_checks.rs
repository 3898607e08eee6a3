//! Recognizes the rows of a spreadsheet that are no documents, and ids that it has reformatted.
//!
//! Only the id decides: `Total` is also a brand.

use lockstep_types::{ApiError, ErrorCode};

use super::CsvRules;
use crate::document::iterate_fields;

const TOTALS_LABELS: [&str; 13] = [
    "total",
    "totals",
    "grand total",
    "subtotal",
    "sum",
    "summe",
    "zwischensumme",
    "gesamt",
    "gesamtsumme",
    "totale",
    "totaal",
    "suma",
    "sous-total",
];

/// The labels that version 3 adds: those that spreadsheets write in other languages.
const ADDED_TOTALS_LABELS: &str = "sub-total|subtotals|ergebnis|gesamtergebnis|teilergebnis|\
    endergebnis|endsumme|gesamtbetrag|insgesamt|somme|totaux|totales|subtotale|somma|soma|\
    eindtotaal|subtotaal|razem|ogółem|celkem|součet|spolu|súčet|summa|totalsumma|delsumma|totalt|\
    totalsum|hovedtotal|i alt|yhteensä|összesen|végösszeg|toplam|ukupno|skupaj|σύνολο|άθροισμα|\
    итог|итого|всего|сумма|разом|підсумок|общо|合计|总计|小计|合計|總計|総計|小計|합계|총합계|소계";

/// Words that say what a total sums or counts.
const TOTALS_QUALIFIERS: &str = "amount|value|net|gross|netto|brutto|item|items|row|rows|line|lines|\
    part|parts|product|products|article|articles|artikel|positions|positionen|records|pcs|ht|ttc|\
    pc|piece|pieces|unit|units|qty|sku|skus|entries|stück|stueck|stk|stck|st|pos|teile|zeilen|\
    pièce|pièces|pce|unités|lignes|références|pezzi|pz|articoli|piezas|unidades|uds|artículos|\
    peças|itens|stuks|artikelen|szt|ks|kpl|db|adet|шт|page|seite|pagina|página";

/// The labels that are also brands, or prefixes of part numbers.
const BRAND_LABELS: [&str; 6] = ["total", "sum", "suma", "summa", "soma", "somma"];

/// What the Subtotal commands of Excel and LibreOffice append to the value of a group.
const SUBTOTAL_SUFFIXES: [&str; 3] = [" Total", " Result", " Sum"];

/// Checks the valid `id` of a document that was a CSV row.
pub(in crate::payload) fn check_csv_id(
    document: &str,
    id: &str,
    rules: CsvRules,
) -> Result<(), ApiError> {
    if is_plain_id(id) {
        return Ok(());
    }
    let (code, problem) = if is_totals_row(document, id, rules) {
        (ErrorCode::MalformedPayload, "probably labels a row of totals (remove the row")
    } else if is_note_row(document, id) {
        (
            ErrorCode::MalformedPayload,
            "is probably a note in an otherwise empty row (remove the row",
        )
    } else if let Some(problem) = find_csv_id_problem(id) {
        (ErrorCode::InvalidDocumentId, problem)
    } else {
        return Ok(());
    };
    let message =
        format!("The id `{id}` {problem}, or upload the file as JSON if the id is right).");
    Err(ApiError::new(code, message))
}

fn is_plain_id(id: &str) -> bool {
    id.bytes().any(|byte| byte.is_ascii_digit())
        && id.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'-')
}

/// Says how a spreadsheet has padded or reformatted `id`, if it has. The text ends with advice in an
/// open parenthesis.
pub fn find_csv_id_problem(id: &str) -> Option<&'static str> {
    if is_plain_id(id) {
        None
    } else if id.trim() != id {
        Some("begins or ends with a space (remove the space")
    } else {
        is_formatted_number(id).then_some(
            "is probably a number that a spreadsheet has reformatted (export the column as text",
        )
    }
}

/// Iterates over the JSON of the values that are neither empty nor `id`.
fn iterate_other_values<'a>(document: &'a str, id: &'a str) -> impl Iterator<Item = &'a str> {
    let values = iterate_fields(document).map(|field| field.value);
    values.filter(move |value| {
        let text = value.trim_matches('"');
        *value != "null" && text != id && !text.trim().is_empty()
    })
}

/// Whether `id` is a label such as `Total:` or `Total (3 items)`, beside amounts only.
fn is_totals_row(document: &str, id: &str, rules: CsvRules) -> bool {
    let label = id.split([':', '(']).next().unwrap_or(id).trim();
    let is_amount = |value: &str| {
        !value.contains(char::is_alphabetic)
            || crate::document::parse_number_spelling(value.trim_matches('"')).is_some()
            || (rules != CsvRules::Version2 && is_quantity(value.trim_matches('"')))
    };
    let has_totals_label = || match rules {
        CsvRules::Version2 => TOTALS_LABELS.iter().any(|known| known.eq_ignore_ascii_case(label)),
        _ => is_totals_label(label),
    };
    iterate_fields(document).nth(1).is_some()
        && iterate_other_values(document, id).all(is_amount)
        && has_totals_label()
}

fn is_qualifier(word: &str) -> bool {
    let lowercase_word = word.trim_end_matches('.').to_lowercase();
    TOTALS_QUALIFIERS.split('|').any(|known| known == lowercase_word)
        || (!word.contains(char::is_numeric)
            && crate::document::parse_number_spelling(&format!("1 {word}")).is_some())
}

fn is_count(word: &str) -> bool {
    word.split([',', '.']).all(|group| group.parse::<u64>().is_ok())
}

/// Whether `text` is a count with its unit, such as `2 items`.
fn is_quantity(text: &str) -> bool {
    let pair = text.trim().split_once(char::is_whitespace);
    pair.is_some_and(|(count, unit)| is_count(count) && is_qualifier(unit))
}

/// Whether `text` has a word of three lowercase letters before any capital, as `2 boxes` has. The
/// names `9000 Energy` and `500 ml` have none.
fn is_phrase(text: &str) -> bool {
    text.split_whitespace()
        .take_while(|word| !word.contains(char::is_uppercase))
        .any(|word| word.chars().take_while(|letter| letter.is_lowercase()).count() >= 3)
}

pub(super) fn is_totals_word(text: &str) -> bool {
    let text = text.to_lowercase();
    TOTALS_LABELS.into_iter().chain(ADDED_TOTALS_LABELS.split('|')).any(|known| known == text)
}

/// Also recognizes `Total général`, and the label of a group such as `Bosch Ergebnis`. One of
/// `BRAND_LABELS` beside digits or capitals, as in `TOTAL QUARTZ`, is more likely a product.
fn is_totals_label(label: &str) -> bool {
    let mut words = label.split_whitespace();
    // As in `Total 2 items` and `TOTAL EUR`.
    let other_words = words.clone().filter(|word| !is_count(word) && !is_qualifier(word));
    let unqualified_label = Vec::from_iter(other_words).join(" ");
    if words.clone().any(is_qualifier) && is_totals_word(&unqualified_label) {
        return true;
    }
    let is_brand = |word: &str| BRAND_LABELS.iter().any(|brand| brand.eq_ignore_ascii_case(word));
    let mut outer_words = [words.next(), words.next_back()].into_iter().flatten();
    if SUBTOTAL_SUFFIXES.iter().any(|suffix| label.ends_with(suffix))
        || outer_words.any(|word| is_totals_word(word) && !is_brand(word))
    {
        return true;
    }
    let (first_word, rest) = label.split_once(' ').unwrap_or((label, ""));
    if label.bytes().any(|byte| byte.is_ascii_digit()) {
        return label.starts_with(char::is_uppercase)
            && is_totals_word(first_word)
            && is_phrase(rest);
    }
    is_totals_word(label)
        || label.rsplit_once(' ').is_some_and(|(_, last_word)| is_totals_word(last_word))
        || (rest.contains(char::is_lowercase) && is_totals_word(first_word))
}

/// Whether `id` has several words, and the row has other columns that are all empty.
fn is_note_row(document: &str, id: &str) -> bool {
    let is_word = |text: &&str| text.chars().filter(|letter| letter.is_lowercase()).count() >= 2;
    (id.split(' ').filter(is_word).count() >= 2 || id.contains(": "))
        && iterate_fields(document).nth(1).is_some()
        && iterate_other_values(document, id).next().is_none()
}

/// Recognizes `1.23457E+11`, `1234.0`, `1,234`, and digit groups with no-break spaces.
fn is_formatted_number(id: &str) -> bool {
    let is_digits = |text: &str| !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit());
    let is_scientific =
        id.split_once("E+").or_else(|| id.split_once("e+")).is_some_and(|(mantissa, exponent)| {
            is_digits(exponent) && mantissa.split(['.', ',']).all(is_digits)
        });
    let is_grouped = id.split_once(',').is_some_and(|(first, groups)| {
        is_digits(first)
            && first.len() <= 3
            && groups.split(',').all(|group| group.len() == 3 && is_digits(group))
    });
    is_scientific
        || id.contains(['\u{a0}', '\u{202f}']) && id.split(['\u{a0}', '\u{202f}']).all(is_digits)
        || is_grouped
        || [".0", ".00"].iter().any(|zero| id.strip_suffix(zero).is_some_and(is_digits))
}

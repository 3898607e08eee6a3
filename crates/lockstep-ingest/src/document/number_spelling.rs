//! The one parser of numbers as people and spreadsheets spell them: `1,234.50`, `1234,50`,
//! `$1,234.50`, `848.50 TRY`, `1.2345E+03`.

/// Prefixes of the notation `$1,234.50`, in which `$1,234` has one possible value.
const POINT_CURRENCY_SYMBOLS: [&str; 4] = ["$", "£", "¥", "₹"];
/// Lower case. A symbol precedes those that are its prefix or suffix.
const CURRENCY_SYMBOLS: [&str; 34] = [
    "us$",
    "ca$",
    "au$",
    "nz$",
    "hk$",
    "mx$",
    "a$",
    "c$",
    "r$",
    "s$",
    "$",
    "€",
    "£",
    "¥",
    "￥",
    "₹",
    "₽",
    "₺",
    "₩",
    "₪",
    "₫",
    "₴",
    "₱",
    "₦",
    "฿",
    "zł",
    "kč",
    "kc\u{30c}",
    "kr.",
    "fr.",
    "kr",
    "lei",
    "лв.",
    "руб.",
];
/// The ISO 4217 codes of circulating currencies.
const CURRENCY_CODES: &str = "aed afn all amd ang aoa ars aud awg azn bam bbd bdt bgn bhd bif bmd \
    bnd bob brl bsd btn bwp byn bzd cad cdf chf clp cny cop crc cup cve czk djf dkk dop dzd egp \
    ern etb eur fjd fkp gbp gel ghs gip gmd gnf gtq gyd hkd hnl htg huf idr ils inr iqd irr isk \
    jmd jod jpy kes kgs khr kmf kpw krw kwd kyd kzt lak lbp lkr lrd lsl lyd mad mdl mga mkd mmk \
    mnt mop mru mur mvr mwk mxn myr mzn nad ngn nio nok npr nzd omr pab pen pgk php pkr pln pyg \
    qar ron rsd rub rwf sar sbd scr sdg sek sgd shp sle sos srd ssp stn svc syp szl thb tjs tmt \
    tnd top try ttd twd tzs uah ugx usd uyu uzs ves vnd vuv wst xaf xcd xcg xof xpf yer zar zmw \
    zwg";
/// Codes that are also words or units, as in `Top 10` and `5 kgs`. They need two decimals.
const WORD_CODES: [&str; 9] = ["all", "amd", "cup", "gel", "kgs", "mop", "pen", "php", "top"];
/// Codes of currencies with three decimals, which feeds write with a point.
const THREE_DECIMAL_CODES: [&str; 7] = ["bhd", "iqd", "jod", "kwd", "lyd", "omr", "tnd"];

const MAX_SPELLING_BYTES: usize = 96;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DecimalMark {
    Point,
    Comma,
}

/// The values that a text can denote, as JSON numbers that keep its digits.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum NumberSpelling {
    Unambiguous {
        json: String,
        /// The notation that the text proves, if it has a point or a comma.
        decimal_mark: Option<DecimalMark>,
    },
    /// A text such as `1,234` or `1.234`, with its value under each decimal mark.
    Ambiguous { point_json: String, comma_json: String },
}

/// What a currency requires of the digits beside it.
#[derive(Clone, Copy, PartialEq)]
enum Currency {
    Absent,
    AnyNotation,
    PointNotation,
    /// Without two decimals the text is more likely an identifier, such as `CAD100`.
    TwoDecimals,
}

/// Returns `None` if `text` is no number. An exponent needs a sign, so that `12E3` is text.
pub fn parse_number_spelling(text: &str) -> Option<NumberSpelling> {
    parse_spelling(text, true)
}

/// Like [`parse_number_spelling`], but a currency proves no decimal mark, because many countries
/// write `$ 1.049,50`.
pub(crate) fn parse_spelling_by_digits(text: &str) -> Option<NumberSpelling> {
    parse_spelling(text, false)
}

/// Whether the currency of an ambiguous `text` makes a decimal point its likely notation: `$1,234`
/// and `1.250 KWD`, but neither `$1.234` nor `1,250 TND`.
pub(crate) fn has_point_currency(text: &str) -> bool {
    let lowercase_text = text.to_lowercase();
    let has_three_decimals = THREE_DECIMAL_CODES.iter().any(|code| lowercase_text.contains(code));
    text.contains(',') != has_three_decimals
        && matches!(parse_number_spelling(text), Some(NumberSpelling::Unambiguous { .. }))
}

fn parse_spelling(text: &str, uses_currency: bool) -> Option<NumberSpelling> {
    let text = text.trim();
    if text.len() > MAX_SPELLING_BYTES || !text.bytes().any(|byte| byte.is_ascii_digit()) {
        return None;
    }
    let (outer_sign, text) = split_sign(text);
    let (currency, text) = split_currency(text)?;
    let (sign, text) = if outer_sign.is_some() { (outer_sign, text) } else { split_sign(text) };
    let (mantissa, exponent) = split_exponent(text)?;
    let read_value = |mark| {
        let (integer, fraction) = split_mantissa(mantissa, mark)?;
        if currency == Currency::TwoDecimals && fraction.len() != 2 {
            return None;
        }
        let integer = integer.trim_start_matches('0');
        let zero = if integer.is_empty() { "0" } else { "" };
        let point = if fraction.is_empty() { "" } else { "." };
        Some([sign.unwrap_or(""), zero, integer, point, fraction, exponent].concat())
    };
    let (json, decimal_mark) =
        match (read_value(DecimalMark::Point), read_value(DecimalMark::Comma)) {
            (None, None) => return None,
            (Some(json), None) => (json, Some(DecimalMark::Point)),
            (None, Some(json)) => (json, Some(DecimalMark::Comma)),
            (Some(json), Some(other)) if json == other => (json, None),
            // A mantissa has no digit groups.
            (Some(_), Some(json)) if !exponent.is_empty() && mantissa.contains(',') => {
                (json, Some(DecimalMark::Comma))
            }
            (Some(json), Some(_))
                if !exponent.is_empty() || uses_currency && currency == Currency::PointNotation =>
            {
                (json, Some(DecimalMark::Point))
            }
            (Some(point_json), Some(comma_json)) => {
                return Some(NumberSpelling::Ambiguous { point_json, comma_json });
            }
        };
    Some(NumberSpelling::Unambiguous { json, decimal_mark })
}

/// Returns the sign as JSON spells it.
fn split_sign(text: &str) -> (Option<&'static str>, &str) {
    match (text.strip_prefix(['-', '−']), text.strip_prefix('+')) {
        (Some(magnitude), _) => (Some("-"), magnitude),
        (_, Some(magnitude)) => (Some(""), magnitude),
        _ => (None, text),
    }
}

/// Removes a currency from one end. Returns `None` if an end has other text.
fn split_currency(text: &str) -> Option<(Currency, &str)> {
    let is_amount_start = |first: char| first.is_ascii_digit() || "-−+".contains(first);
    let mut start = text.find(is_amount_start)?;
    start -= usize::from(matches!(&text[..start], "." | "," | "$."));
    let mut end = text.rfind(|last: char| last.is_ascii_digit())? + 1;
    end += [",-", ",–", ".-", ".–"]
        .iter()
        .find(|dash| text[end..].starts_with(*dash))
        .map_or(0, |dash| dash.len());
    let (prefix, amount, suffix) = (&text[..start], text.get(start..end)?, &text[end..]);
    let spaced_name = match (prefix, suffix) {
        ("", "") => return Some((Currency::Absent, amount)),
        (name, "") | ("", name) => name,
        // As in `$12.50 CAD`.
        ("$", name) => name,
        _ => return None,
    };
    let name = spaced_name.trim().to_lowercase();
    let currency = if POINT_CURRENCY_SYMBOLS.contains(&prefix.trim()) && suffix.is_empty() {
        Currency::PointNotation
    } else if !CURRENCY_SYMBOLS.contains(&name.as_str())
        && (name.len() != 3 || !CURRENCY_CODES.split(' ').any(|code| code == name))
    {
        return None;
    } else if WORD_CODES.contains(&name.as_str())
        || spaced_name.bytes().all(|byte| byte.is_ascii_alphabetic())
    {
        Currency::TwoDecimals
    } else if prefix == "$" || THREE_DECIMAL_CODES.contains(&name.as_str()) {
        Currency::PointNotation
    } else {
        Currency::AnyNotation
    };
    Some((currency, amount))
}

fn split_exponent(text: &str) -> Option<(&str, &str)> {
    let Some(offset) = text.find(['e', 'E']) else { return Some((text, "")) };
    let digits = text[offset + 1..].strip_prefix(['+', '-'])?;
    (digits.len() <= 3 && is_digits(digits)).then(|| text.split_at(offset))
}

/// Returns the digits before and after `mark`, if `mantissa` is valid in that notation.
fn split_mantissa(mantissa: &str, mark: DecimalMark) -> Option<(String, &str)> {
    let (mark, other_mark) = if mark == DecimalMark::Point { ('.', ',') } else { (',', '.') };
    let (integer, fraction) = match mantissa.split_once(mark) {
        None => (mantissa, ""),
        Some((integer, "-" | "–")) => (integer, ""),
        Some(("", fraction)) if is_digits(fraction) => ("0", fraction),
        Some((integer, fraction)) if is_digits(fraction) => (integer, fraction),
        Some(_) => return None,
    };
    let Some(separator) = integer.chars().find(|character| !character.is_ascii_digit()) else {
        return is_digits(integer).then(|| (integer.to_owned(), fraction));
    };
    let groups: Vec<&str> = integer.split(separator).collect();
    let [first, middle @ .., last] = &groups[..] else { return None };
    let has_groups_of = |length| {
        first.len() <= length && last.len() == 3 && middle.iter().all(|group| group.len() == length)
    };
    let is_valid = (separator == other_mark || " \u{a0}\u{2009}\u{202f}'’".contains(separator))
        && groups.iter().all(|group| is_digits(group))
        && !first.starts_with('0')
        // India writes `1,23,456`.
        && (has_groups_of(3) || (separator == ',' && has_groups_of(2)));
    is_valid.then(|| (groups.concat(), fraction))
}

fn is_digits(text: &str) -> bool {
    !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit())
}

#[cfg(test)]
mod tests {
    use super::DecimalMark::{Comma, Point};
    use super::*;

    #[test]
    fn reads_spellings_with_one_value() {
        let cases = [
            ("007", "7", None),
            ("+1 234", "1234", None),
            ("1.50", "1.50", Some(Point)),
            ("1,234.50", "1234.50", Some(Point)),
            ("1.234,50", "1234.50", Some(Comma)),
            ("1234,50", "1234.50", Some(Comma)),
            ("0,125", "0.125", Some(Comma)),
            ("1234.567", "1234.567", Some(Point)),
            ("1.234.567", "1234567", Some(Comma)),
            ("1\u{202f}234,5 €", "1234.5", Some(Comma)),
            ("CHF 1'234.50", "1234.50", Some(Point)),
            ("₹1,23,456", "123456", Some(Point)),
            ("$1,234", "1234", Some(Point)),
            ("-$12.50", "-12.50", Some(Point)),
            ("$-12.50", "-12.50", Some(Point)),
            ("$12.50 CAD", "12.50", Some(Point)),
            ("−.5", "-0.5", Some(Point)),
            ("12,- €", "12", Some(Comma)),
            ("848.50 TRY", "848.50", Some(Point)),
            ("15 usd", "15", None),
            ("EUR9.99", "9.99", Some(Point)),
            ("1.250 KWD", "1.250", Some(Point)),
            ("49,99 zł", "49.99", Some(Comma)),
            ("1.2345E+03", "1.2345E+03", Some(Point)),
            ("1,234e-02", "1.234e-02", Some(Comma)),
        ];
        for (text, json, decimal_mark) in cases {
            let expected = NumberSpelling::Unambiguous { json: json.into(), decimal_mark };
            assert_eq!(parse_number_spelling(text), Some(expected), "{text}");
        }
    }

    #[test]
    fn reports_both_values_of_ambiguous_spellings() {
        for (text, point_json, comma_json) in [
            ("1,234", "1234", "1.234"),
            ("-12.345", "-12.345", "-12345"),
            ("1.234 €", "1.234", "1234"),
        ] {
            let (point_json, comma_json) = (point_json.into(), comma_json.into());
            let expected = NumberSpelling::Ambiguous { point_json, comma_json };
            assert_eq!(parse_number_spelling(text), Some(expected), "{text}");
        }
    }

    #[test]
    fn rejects_identifiers_and_malformed_numbers() {
        let texts = "12E3|CAD100|Top 10|5 kgs|10 mm|0 986 012 346|1,23,4|1.2.3|12,34,56|1,234,56|\
                     2026-06-01|1/2|5.|--5|5-|$|€5 €|1e+|1 2|10%|A1|NaN";
        for text in texts.split('|') {
            assert_eq!(parse_number_spelling(text), None, "{text}");
        }
    }
}

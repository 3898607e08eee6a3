//! What the number format of a cell makes of its value: a code, a fraction, a date or nothing.
//!
//! | Cell | Result |
//! | --- | --- |
//! | Number or boolean | A column of only numbers or only booleans has that type. A number cell keeps its value beside text such as `12,50` |
//! | Amount, as under `#,##0.00 EUR` or `0.0 kg` | The number. In the primary key, the shown text if it has letters |
//! | Any number in a `:string` column | The shown text, such as `15%` or `1,234.50 €` |
//! | Value that its format replaces by text, as 0 under `0.00;-0.00;"on request"` | That text. A zero that shows as a dash is 0 |
//! | Value that shows nothing, as 0 under `0.00;-0.00;` or `#`, or in a sheet that hides zeros | A hidden value |
//! | Code, as under `00000`, `000-000`, `"SKU-"0`, `"RS-"0.0` or `"SKU-"@` | The shown text. A negative number gets only leading zeros, and only in a text column other than the id |
//! | Integer under a format that fits both, such as `"R"0` or `0\.000` | The shown text in the primary key, and the number if its column has a fraction under that format. Otherwise it needs a type |
//! | Number under `0.00` or `00.0000` | The number in a number column, and otherwise text with the format's zeros |
//! | Integer id under such a format | The shown text, such as `14.0000`, and the integer under `0.0` and `0.00`. It needs a type if that could duplicate a document |
//! | Fraction, as under `# ?/?` | Text such as `1 3/8` in the primary key and in a column with text. Otherwise it needs a type |
//! | Date, time or duration | ISO 8601 text, or text such as `36:30:00`. In a column with numbers it needs a type, because a spreadsheet turns a typed `12.5` into a date. A number that is no date is refused |
//! | Number of 16 or more integer digits | Refused, because a spreadsheet keeps 15. Enter it as text |
//! | Formula | Its saved result. An error or a missing result is refused: recalculate and save the workbook |
//! | Merged cell | Each of its rows gets the value. Over several named columns, the row is invalid |

use lockstep_ingest::document::parse_number_spelling;

use super::format_sections::{Section, Token, fill_integer, is_digit, join_literals};
use super::format_sections::{select_number_section, select_text_section};

/// Between digits, these group the thousands of an amount, as in `#\ ##0`.
const GROUP_SEPARATORS: &str = " \u{a0}\u{202f}'’.,";

/// The largest denominator of a spreadsheet's built-in formats is 999.
const MAX_DENOMINATOR: u32 = 1024;

/// Returns the format code of a cell. The built-in formats for East Asia and Thailand have none in
/// the file or the reader, and get one with the same meaning.
pub(super) fn resolve_format_code(format: &calamine::NumberFormat) -> &str {
    match format.format_id.filter(|_| format.format_code == "General") {
        Some(79) => "[h]:mm:ss",
        Some(27..=36 | 50..=58 | 71..=81) => "yyyy-mm-dd hh:mm:ss",
        Some(67) => "0%",
        Some(68) => "0.00%",
        Some(69 | 70) => "# ??/??",
        _ if format.format_code.is_empty() => "General",
        _ => &format.format_code,
    }
}

/// What a format says about its integers.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum FormatKind {
    /// Such as `00000`, `000-000` or `"AB-"0`.
    Code,
    /// With a currency or a unit.
    Amount,
    /// With text that can be a currency or a part of a code, such as `"R"0`.
    Ambiguous,
}

fn is_currency(affix: &str) -> bool {
    affix.contains('$')
        || (affix.contains(|character: char| !" -+(".contains(character))
            && !affix.contains(char::is_numeric)
            && parse_number_spelling(&format!("{}1.00", affix.trim())).is_some())
}

/// Classifies a format by the text around its digits. `is_mask` if the digits are padded or divided
/// as those of a code, and `is_grouped` if they are divided into thousands.
fn classify_format(
    prefix: &str,
    suffix: &str,
    is_mask: bool,
    is_grouped: bool,
) -> Option<FormatKind> {
    let has_text = |affix: &str| affix.contains(char::is_alphanumeric);
    let is_symbol = |affix: &str| is_currency(affix) && !has_text(affix);
    if (prefix.ends_with(['-', '_']) && has_text(prefix))
        || (suffix.starts_with(['-', '_']) && has_text(suffix))
    {
        Some(FormatKind::Code)
    } else if is_symbol(prefix) || is_symbol(suffix) {
        Some(FormatKind::Amount)
    } else if is_mask {
        let has_word = (prefix.ends_with(' ') && is_currency(prefix))
            || (suffix.starts_with(' ') && has_text(suffix));
        Some(if has_word { FormatKind::Ambiguous } else { FormatKind::Code })
    } else if has_text(prefix) && !is_currency(prefix) && !is_grouped {
        Some(FormatKind::Ambiguous)
    } else {
        (has_text(prefix) || has_text(suffix) || prefix.contains('#')).then_some(FormatKind::Amount)
    }
}

/// Returns the `digits` of an integer as a sheet shows them, or `None` if `format_code` adds nothing
/// that could belong to a code.
pub(super) fn apply_digit_mask(digits: &str, format_code: &str) -> Option<(String, FormatKind)> {
    if format_code == "General" || !digits.bytes().all(|byte| byte.is_ascii_digit()) {
        return None;
    }
    let number = digits.parse().ok()?;
    let tokens = select_number_section(number, format_code).tokens;
    let (first, last) = (tokens.iter().position(is_digit)?, tokens.iter().rposition(is_digit)?);
    let last_group_length = tokens[first..=last].iter().rev().take_while(|it| is_digit(it)).count();
    let is_separator = |token: &Token| matches!(token, Token::Literal(it) if last_group_length != 3 || !GROUP_SEPARATORS.contains(*it));
    let required_count = tokens.iter().filter(|token| **token == Token::RequiredDigit).count();
    if !tokens.iter().all(|token| is_digit(token) || matches!(token, Token::Literal(_))) {
        return None;
    }
    let is_grouped = !tokens[first..last].iter().all(is_digit);
    let (prefix, suffix) = (join_literals(&tokens[..first]), join_literals(&tokens[last + 1..]));
    let kind = classify_format(
        &prefix,
        &suffix,
        required_count > 1 || tokens[first..last].iter().any(is_separator),
        is_grouped,
    );
    // A primary key keeps the groups of `###\.###`, but not those of a quantity's `#\ ##0`.
    let kind = kind.or((is_grouped && required_count == 0).then_some(FormatKind::Amount))?;
    // `0\.000` can group the thousands of an amount. Only the format decides, never the value.
    let may_be_amount = kind == FormatKind::Code
        && (required_count <= 4 || join_literals(&tokens[first..last]).len() == 1)
        && last_group_length == 3
        && matches!(tokens[first..=last], [.., Token::Literal('.' | ','), _, _, _])
        && parse_number_spelling(format!("{prefix}1.000{suffix}").trim()).is_some();
    let text = fill_integer(&tokens, digits).trim().to_owned();
    Some((text, if may_be_amount { FormatKind::Ambiguous } else { kind }))
}

/// Classifies a format with a decimal point by the text around its digits, if that has letters.
pub(super) fn classify_decimal_format(section: &Section) -> Option<FormatKind> {
    let [prefix, suffix] = section.get_affixes();
    let is_decimal =
        section.tokens.contains(&Token::DecimalPoint) && !section.tokens.contains(&Token::Exponent);
    let has_letters = [&prefix, &suffix].iter().any(|affix| affix.contains(char::is_alphabetic));
    // Decimals make an amount of any other prefix.
    (is_decimal && has_letters).then(|| classify_format(&prefix, &suffix, false, true))?
}

/// Returns the text that `format_code` shows instead of `number`, which is empty if it hides the
/// number. `section` is the one that formats `number`.
pub(super) fn find_replacement_text(
    number: f64,
    section: &Section,
    format_code: &str,
) -> Option<String> {
    if section.has_digits() && (number != 0.0 || section.tokens.contains(&Token::RequiredDigit)) {
        return None;
    }
    let is_filler = |character: char| character.is_whitespace() || "-–—.,".contains(character);
    let text = section.format_number(number);
    let mut word = text.trim_matches(is_filler);
    // The text around the digits of a positive number is its currency or unit.
    let positive_section = select_number_section(1.0, format_code);
    for affix in positive_section.get_affixes().iter().filter(|_| positive_section.has_digits()) {
        let unit = affix.trim_matches(is_filler);
        let rest = word.strip_prefix(unit).or(word.strip_suffix(unit));
        word = rest.unwrap_or(word).trim_matches(is_filler);
    }
    let is_blank = word.is_empty() || is_currency(word);
    let is_accounting_zero = number == 0.0 && is_blank && text.contains(['-', '–', '—']);
    if is_accounting_zero || word.replace(',', ".").parse() == Ok(number) {
        return None;
    }
    // A zero under `#" kg"` shows only its unit.
    Some(if is_blank || section.has_digits() { String::new() } else { text })
}

/// Whether `format_code` hides a value that is neither a number nor text, such as a boolean.
pub(super) fn hides_other_value(format_code: &str) -> bool {
    format_code.starts_with(";;")
        || apply_text_format("TRUE", format_code).is_some_and(|text| text.trim().is_empty())
}

/// Returns the number of required digits, or `None` unless all `tokens` are digits.
fn count_zeros(tokens: &[Token]) -> Option<usize> {
    tokens.iter().try_fold(0, |count, token| match token {
        Token::RequiredDigit => Some(count + 1),
        Token::OptionalDigit => Some(count),
        _ => None,
    })
}

/// Returns `number` with leading zeros, if it is a negative integer and a mask such as `00000` adds any.
pub(super) fn pad_negative_integer(number: &str, format_code: &str) -> Option<String> {
    let digits = number.strip_prefix('-').filter(|digits| !digits.contains('.'))?;
    let width = count_zeros(&select_number_section(number.parse().ok()?, format_code).tokens)?;
    (digits.len() < width).then(|| format!("-{digits:0>width$}"))
}

/// Returns `number` with the zeros that a format such as `00.0000` adds. It is never rounded, and an
/// integer gets decimals only if the format also has leading zeros.
pub(super) fn pad_decimal(number: &str, format_code: &str) -> Option<String> {
    let section = select_number_section(number.parse().ok()?, format_code);
    let (sign, number) = number.split_at(usize::from(number.starts_with('-')));
    let point = section.tokens.iter().position(|token| *token == Token::DecimalPoint)?;
    let integer_width = count_zeros(&section.tokens[..point])?;
    let fraction_width = count_zeros(&section.tokens[point + 1..])?;
    let is_mask = integer_width > 1 && fraction_width > 0;
    let (integer, fraction) = number.split_once('.').or(is_mask.then_some((number, "")))?;
    Some(format!("{sign}{integer:0>integer_width$}.{fraction:0<fraction_width$}"))
}

/// Returns `text` as a sheet shows it, if a format such as `"SKU-"@` adds letters or digits, or if
/// it replaces the text. The result is empty if the format hides the text.
pub(super) fn apply_text_format(text: &str, format_code: &str) -> Option<String> {
    let section = select_text_section(format_code)?;
    let parts = section.tokens.split(|token| *token == Token::RequiredDigit).map(join_literals);
    let has_affix = join_literals(&section.tokens).contains(char::is_alphanumeric);
    (has_affix || !section.has_digits()).then(|| Vec::from_iter(parts).join(text))
}

/// Returns `number` as a fraction, if it is no integer and has a format such as `# ?/?` or
/// `?/16\"`. It is never rounded, and is `None` if it needs more than `MAX_DENOMINATOR`.
pub(super) fn format_fraction(number: f64, format_code: &str) -> Option<String> {
    if number.fract() == 0.0 || !format_code.contains('/') {
        return None;
    }
    let tokens = select_number_section(number, format_code).tokens;
    let bar = tokens.iter().position(|token| *token == Token::FractionBar)?;
    let numerator_start = bar - tokens[..bar].iter().rev().take_while(|it| is_digit(it)).count();
    let denominator_text = String::from_iter(tokens[bar + 1..].iter().map_while(|it| match it {
        Token::Literal(digit @ '1'..='9') => Some(*digit),
        _ => is_digit(it).then_some('0'),
    }));
    if numerator_start == bar || denominator_text.is_empty() {
        return None;
    }
    let first_digit = tokens.iter().position(is_digit)?;
    let integer_end = tokens[..numerator_start].iter().rposition(is_digit);
    let integer = integer_end.map_or(0.0, |_| number.abs().trunc());
    let fraction = number.abs() - integer;
    let fixed_denominator = denominator_text.parse().ok().filter(|it| *it > 0);
    let denominators = fixed_denominator.into_iter().chain(2..=MAX_DENOMINATOR).map(f64::from);
    let (numerator, denominator) = { denominators }.find_map(|denominator| {
        let numerator = (fraction * denominator).round();
        let is_exact = (numerator / denominator - fraction).abs() < 1e-12;
        (is_exact && numerator > 0.0).then_some((numerator, denominator))
    })?;
    let integer_text = match integer_end.filter(|_| integer > 0.0) {
        Some(end) => match join_literals(&tokens[end..numerator_start]).trim() {
            "" => format!("{integer} "),
            separator => format!("{integer}{separator}"),
        },
        None => String::new(),
    };
    let sign = if number < 0.0 { "-" } else { "" };
    let prefix = join_literals(&tokens[..first_digit]);
    let suffix = join_literals(&tokens[bar + 1 + denominator_text.len()..]);
    Some(format!("{sign}{prefix}{integer_text}{numerator}/{denominator}{suffix}").trim().to_owned())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn masks_give_the_shown_text() {
        let postal_code = r"[<=99999]00000;00000\-0000";
        for (digits, format_code, expected) in [
            ("123", "00000;@", "00123"),
            ("123", "00000_)", "00123"),
            ("123", "[Blue][$-407]00000;[Red]-00000", "00123"),
            ("123", r#""AB;"0000"#, "AB;0123"),
            ("1234567", r"00\.000\/00", "12.345/67"),
            ("1234567", "00-00", "12345-67"),
            ("1234567", "###-####", "123-4567"),
            ("1001", r#""SKU-"0"#, "SKU-1001"),
            ("1001", "\"SKU-\"#", "SKU-1001"),
            ("1001", r#""SKU-"General"#, "SKU-1001"),
            ("1001", r#""SKU-"@"#, "SKU-1001"),
            ("1001", r#"0"-L""#, "1001-L"),
            ("130460", "##\".\"####", "13.0460"),
            ("123", postal_code, "00123"),
            ("1234567", postal_code, "00123-4567"),
        ] {
            let expected = Some((expected.to_owned(), FormatKind::Code));
            assert_eq!(apply_digit_mask(digits, format_code), expected);
        }
    }

    #[test]
    fn a_fraction_has_the_exact_value() {
        for (number, format_code, expected) in [
            (0.375, "# ?/?", Some("3/8")),
            (-1.5, "# ??/??", Some("-1 1/2")),
            (1.5, "?/?", Some("3/2")),
            (2.5, r#"#\-?/16\""#, Some("2-8/16\"")),
            (0.3, "# ?/10", Some("3/10")),
            (0.3125, "# ?/?", Some("5/16")),
            (0.333333333333333, "# ?/?", Some("1/3")),
            (0.12345, "# ?/?", None),
            (2.0, "# ?/?", None),
            (2.5, "0.00 €/kg", None),
            (2.5, "0.0/kg", None),
        ] {
            assert_eq!(format_fraction(number, format_code).as_deref(), expected, "{format_code}");
        }
    }

    #[test]
    fn an_unknown_prefix_is_ambiguous() {
        for (format_code, text) in
            [(r"\A0", "A12"), (r#""Rs. "0"#, "Rs. 12"), (r#"00" kg""#, "12 kg")]
        {
            let expected = Some((text.to_owned(), FormatKind::Ambiguous));
            assert_eq!(apply_digit_mask("12", format_code), expected);
        }
    }

    #[test]
    fn formats_of_quantities_are_no_masks() {
        for format_code in [
            "General",
            "0",
            "0.00",
            "#,##0",
            r"#\ ##0\ [$€-407]",
            r#"0 "pcs""#,
            "@",
            r#""$"General"#,
            r#""CHF "0"#,
            r#""NT$"0"#,
            r#""$"00"#,
            "\"Gs. \"#\\.##0",
            r#"0".-""#,
            r"#\.##0",
            "00%",
            "# ?/?",
            "0E+00",
        ] {
            let kind = apply_digit_mask("1234", format_code).map(|(_, kind)| kind);
            assert!(matches!(kind, None | Some(FormatKind::Amount)), "{format_code}");
        }
    }
}

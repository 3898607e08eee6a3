//! Number formats that make a cell a code, whose leading zeros and separators exist only there.

use lockstep_index::parse_number_spelling;

/// Currency abbreviations that are too short to be recognized in the text of a cell.
const SHORT_CURRENCY_PREFIXES: [&str; 9] = ["R", "Rp", "RM", "Rs", "Ksh", "Ft", "Fr", "SFr", "S/"];

/// Between digits, these group the thousands of an amount, as in `#\ ##0`.
const GROUP_SEPARATORS: &str = " \u{a0}\u{202f}'’.,";

#[derive(Clone, Copy, PartialEq)]
enum Token {
    /// `0`, or the whole number as in `General` and `@`.
    RequiredDigit,
    /// `#` or `?`
    OptionalDigit,
    Literal(char),
    /// A decimal point, an exponent, a percent sign or another sign of a quantity.
    Operator,
}

/// A part of a format between semicolons.
#[derive(Default)]
struct Section {
    /// Such as `<=99999`.
    condition: Option<String>,
    tokens: Vec<Token>,
}

impl Section {
    fn accepts_number(&self, number: f64) -> bool {
        let Some(condition) = &self.condition else { return true };
        let operand = condition.trim_start_matches(['<', '>', '=']);
        let operators = &condition[..condition.len() - operand.len()];
        let ordering = operand.trim().parse().map(|operand| number.total_cmp(&operand));
        ordering.is_ok_and(|ordering| {
            operators.contains(['<', '=', '>'][(ordering as i8 + 1) as usize])
        })
    }
}

fn parse_sections(format_code: &str) -> Vec<Section> {
    let (mut sections, mut section) = (Vec::new(), Section::default());
    let mut characters = format_code.chars();
    while let Some(character) = characters.next() {
        let tokens = &mut section.tokens;
        match character {
            ';' => sections.push(std::mem::take(&mut section)),
            '0' | '@' => tokens.push(Token::RequiredDigit),
            'G' | 'g' if characters.as_str().to_ascii_lowercase().starts_with("eneral") => {
                characters.nth("eneral".len() - 1);
                tokens.push(Token::RequiredDigit);
            }
            '#' | '?' => tokens.push(Token::OptionalDigit),
            '"' => tokens
                .extend(characters.by_ref().take_while(|next| *next != '"').map(Token::Literal)),
            '\\' => tokens.extend(characters.next().map(Token::Literal)),
            // Padding by the width of the next character, or by repeating it.
            '_' | '*' => drop(characters.next()),
            // A condition, a color or a locale.
            '[' => {
                let text = String::from_iter(characters.by_ref().take_while(|next| *next != ']'));
                if text.starts_with(['<', '>', '=']) {
                    section.condition = Some(text);
                }
            }
            '.' | ',' | '%' | '/' | 'E' | 'e' => tokens.push(Token::Operator),
            _ => tokens.push(Token::Literal(character)),
        }
    }
    sections.push(section);
    sections
}

/// Whether the text around the digits belongs to a code, unlike a currency or a unit.
fn has_code_affix(prefix: &[Token], suffix: &[Token]) -> bool {
    let [prefix, suffix] = [prefix, suffix].map(|tokens| {
        String::from_iter(tokens.iter().filter_map(|token| match token {
            Token::Literal(character) => Some(character),
            _ => None,
        }))
    });
    let is_currency = SHORT_CURRENCY_PREFIXES.contains(&prefix.trim().trim_end_matches('.'))
        || (!prefix.contains(char::is_numeric)
            && !prefix.ends_with('-')
            && parse_number_spelling(&format!("{prefix}1.00")).is_some());
    (prefix.contains(char::is_alphanumeric) && !is_currency)
        || (suffix.starts_with(['-', '_']) && suffix.contains(char::is_alphanumeric))
}

/// Returns the `digits` of an integer as a sheet shows them under a mask such as `00000`, `000-000`
/// or `"AB-"0000`, or `None` if `format_code` is no mask.
pub(super) fn apply_digit_mask(digits: &str, format_code: &str) -> Option<String> {
    if format_code == "General" || !digits.bytes().all(|byte| byte.is_ascii_digit()) {
        return None;
    }
    let number = digits.parse().ok()?;
    let section = parse_sections(format_code).into_iter().find(|it| it.accepts_number(number))?;
    let tokens = section.tokens;
    let is_digit = |token: &Token| matches!(token, Token::RequiredDigit | Token::OptionalDigit);
    let (first, last) = (tokens.iter().position(is_digit)?, tokens.iter().rposition(is_digit)?);
    let last_group_length = tokens[first..=last].iter().rev().take_while(|it| is_digit(it)).count();
    let is_separator = |token: &Token| matches!(token, Token::Literal(it) if last_group_length != 3 || !GROUP_SEPARATORS.contains(*it));
    let required_count = tokens.iter().filter(|token| **token == Token::RequiredDigit).count();
    if tokens.contains(&Token::Operator)
        || (required_count < 2
            && !tokens[first..last].iter().any(is_separator)
            && !has_code_affix(&tokens[..first], &tokens[last + 1..]))
    {
        return None;
    }
    let (mut digits, mut reversed_text) = (digits.chars().rev(), String::new());
    for (position, token) in tokens.into_iter().enumerate().rev() {
        match token {
            Token::Literal(character) => reversed_text.push(character),
            Token::RequiredDigit => reversed_text.push(digits.next().unwrap_or('0')),
            _ => reversed_text.extend(digits.next()),
        }
        if position == first {
            reversed_text.extend(digits.by_ref());
        }
    }
    Some(reversed_text.trim().chars().rev().collect())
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
            ("1001", r"\A0", "A1001"),
            ("1001", r#"0"-L""#, "1001-L"),
            ("130460", "##\".\"####", "13.0460"),
            ("123", postal_code, "00123"),
            ("1234567", postal_code, "00123-4567"),
        ] {
            assert_eq!(apply_digit_mask(digits, format_code).as_deref(), Some(expected));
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
            r#""Rs. "0"#,
            r#"0".-""#,
            r"#\.##0",
            "00%",
            "# ?/?",
            "0E+00",
        ] {
            assert_eq!(apply_digit_mask("1234", format_code), None, "{format_code}");
        }
    }
}

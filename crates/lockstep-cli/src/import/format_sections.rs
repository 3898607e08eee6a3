//! Parses the number format of a cell, and gives a number the text that a sheet shows for it.
//!
//! The text differs in three ways: it is never rounded, a negative number has a minus sign, and
//! the separators are those of English, because a workbook does not store its author's.

/// Parts of the formats of times that have digits, such as `hh:mm:ss.000` and `yyyy-mm-dd 00:00`.
const TIME_PATTERNS: [&str; 5] = ["yy", ":m", "m:", "ss.0", "s].0"];

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Token {
    /// `0`, or the whole number as in `General` and `@`.
    RequiredDigit,
    /// `#` or `?`
    OptionalDigit,
    Literal(char),
    DecimalPoint,
    FractionBar,
    /// Groups thousands between digits, and divides by 1000 after them.
    Comma,
    Percent,
    Exponent,
}

pub(super) fn is_digit(token: &Token) -> bool {
    matches!(token, Token::RequiredDigit | Token::OptionalDigit)
}

/// A part of a format between semicolons.
#[derive(Default)]
pub(super) struct Section {
    /// Such as `<=99999`.
    condition: Option<String>,
    /// Without the sign, in a section that `select_number_section` returns for a negative number.
    pub tokens: Vec<Token>,
    /// Whether it has `@`, and so applies to text cells.
    formats_text: bool,
    /// The unquoted characters that can be parts of a date or a time, in lower case.
    unquoted_text: String,
    /// Whether it is the third of a format, which is for zero.
    pub is_zero_section: bool,
}

fn meets_condition(number: f64, condition: &str) -> bool {
    let operand = condition.trim_start_matches(['<', '>', '=']);
    let operators = &condition[..condition.len() - operand.len()];
    let ordering = operand.trim().parse().ok().and_then(|operand| number.partial_cmp(&operand));
    ordering.is_some_and(|it| operators.contains(['<', '=', '>'][(it as i8 + 1) as usize]))
}

fn parse_sections(format_code: &str) -> Vec<Section> {
    let (mut sections, mut section) = (Vec::new(), Section::default());
    let mut characters = format_code.chars();
    while let Some(character) = characters.next() {
        section.formats_text |= character == '@';
        let tokens = &mut section.tokens;
        match character {
            ';' => sections.push(std::mem::take(&mut section)),
            '@' => tokens.push(Token::RequiredDigit),
            'G' | 'g' if characters.as_str().to_ascii_lowercase().starts_with("eneral") => {
                characters.nth("eneral".len() - 1);
                tokens.push(Token::RequiredDigit);
            }
            '"' => tokens
                .extend(characters.by_ref().take_while(|next| *next != '"').map(Token::Literal)),
            '\\' => tokens.extend(characters.next().map(Token::Literal)),
            // Padding by the width of the next character, or by repeating it.
            '_' | '*' => drop(characters.next()),
            // A condition, a currency with a locale, an elapsed time or a color.
            '[' => {
                let text = String::from_iter(characters.by_ref().take_while(|next| *next != ']'));
                if text.starts_with(['<', '>', '=']) {
                    section.condition = Some(text);
                } else if let Some(currency) = text.strip_prefix('$') {
                    tokens.extend(currency.chars().take_while(|it| *it != '-').map(Token::Literal));
                } else if text.chars().all(|letter| "hmsHMS".contains(letter)) {
                    section.unquoted_text += &format!("[{}]", text.to_ascii_lowercase());
                }
            }
            'E' | 'e' if characters.as_str().starts_with(['+', '-']) => {
                tokens.push(Token::Exponent)
            }
            _ => {
                section.unquoted_text.push(character.to_ascii_lowercase());
                tokens.push(match character {
                    '0' => Token::RequiredDigit,
                    '#' | '?' => Token::OptionalDigit,
                    '.' => Token::DecimalPoint,
                    '/' => Token::FractionBar,
                    ',' => Token::Comma,
                    '%' => Token::Percent,
                    _ => Token::Literal(character),
                });
            }
        }
    }
    sections.push(section);
    sections
}

/// Returns the section that formats `number`. Without conditions, the first three are for positive
/// numbers, negative numbers and zero.
pub(super) fn select_number_section(number: f64, format_code: &str) -> Section {
    let mut sections = parse_sections(format_code);
    sections.truncate(3);
    if sections.len() > 1 {
        sections.pop_if(|section| section.formats_text);
    }
    let default_conditions: &[&str] = match sections.len() {
        3 => &[">0", "<0"],
        2 => &[">=0"],
        _ => &[],
    };
    let selected = sections.into_iter().enumerate().find(|(index, section)| {
        let condition = section.condition.as_deref().or(default_conditions.get(*index).copied());
        condition.is_none_or(|condition| meets_condition(number, condition))
    });
    let Some((index, mut section)) = selected else {
        return Section { tokens: vec![Token::RequiredDigit], ..Default::default() };
    };
    section.is_zero_section = index == 2;
    if number < 0.0 && (index > 0 || section.condition.is_some()) {
        section.remove_sign();
    }
    section
}

/// Returns the section that formats text cells, if `format_code` has one.
pub(super) fn select_text_section(format_code: &str) -> Option<Section> {
    let mut sections = parse_sections(format_code).into_iter().enumerate();
    sections.find(|(index, section)| section.formats_text || *index == 3).map(|(_, it)| it)
}

/// Returns the text of `tokens` where they format no digits.
pub(super) fn join_literals(tokens: &[Token]) -> String {
    String::from_iter(tokens.iter().filter_map(|token| match token {
        Token::Literal(character) => Some(*character),
        Token::DecimalPoint => Some('.'),
        Token::FractionBar => Some('/'),
        Token::Percent => Some('%'),
        _ => None,
    }))
}

/// Puts `digits` into the placeholders of `tokens` from the right. The first one takes the rest.
pub(super) fn fill_integer(tokens: &[Token], digits: &str) -> String {
    let first = tokens.iter().position(is_digit);
    let is_grouped = tokens.array_windows().any(|[it, next]| *it == Token::Comma && is_digit(next));
    let (mut digits, mut reversed_text, mut count) = (digits.chars().rev(), String::new(), 0);
    for (index, token) in tokens.iter().enumerate().rev() {
        let mut filled_digits = match token {
            Token::RequiredDigit => vec![digits.next().unwrap_or('0')],
            Token::OptionalDigit => Vec::from_iter(digits.next()),
            _ => {
                reversed_text += &join_literals(&[*token]);
                continue;
            }
        };
        filled_digits.extend(digits.by_ref().take(if Some(index) == first {
            usize::MAX
        } else {
            0
        }));
        for digit in filled_digits {
            reversed_text.extend((is_grouped && count > 0 && count % 3 == 0).then_some(','));
            reversed_text.push(digit);
            count += 1;
        }
    }
    String::from_iter(reversed_text.chars().rev())
}

/// Returns the digits of `number` times a power of ten, without binary errors.
fn shift_digits(number: f64, exponent: i32) -> String {
    let text = format!("{:.14e}", number.abs());
    let (mantissa, old_exponent) = text.split_once('e').unwrap_or((&text, "0"));
    let exponent = exponent.saturating_add(old_exponent.parse().unwrap_or(0));
    format!("{mantissa}e{exponent}").parse().unwrap_or(number).to_string()
}

impl Section {
    pub fn has_digits(&self) -> bool {
        self.tokens.iter().any(is_digit)
    }

    /// Whether it shows a date or a time. `0.00 EUR` has the letters of one, but does not.
    pub fn is_time(&self) -> bool {
        match self.has_digits() {
            true => TIME_PATTERNS.iter().any(|pattern| self.unquoted_text.contains(pattern)),
            false => {
                self.unquoted_text.contains(['b', 'd', 'e', 'g', 'h', 'm', 's', 'y'])
                    || self.unquoted_text.contains("aaa")
            }
        }
    }

    pub fn is_duration(&self) -> bool {
        self.unquoted_text.contains('[')
    }

    /// The text before the first digit, and the text after the last.
    pub fn get_affixes(&self) -> [String; 2] {
        let mut parts = self.tokens.split(is_digit);
        [parts.next(), parts.next_back()].map(|tokens| join_literals(tokens.unwrap_or_default()))
    }

    /// Removes the parentheses, or else the first minus sign, of a section for negative numbers.
    fn remove_sign(&mut self) {
        let Some(first) = self.tokens.iter().position(is_digit) else { return };
        let find_literal =
            |character| self.tokens.iter().position(|it| *it == Token::Literal(character));
        match (find_literal('('), find_literal(')'), find_literal('-')) {
            (Some(start), Some(end), _) if start < first && first < end => {
                self.tokens.remove(end);
                self.tokens.remove(start);
            }
            (.., Some(index)) => drop(self.tokens.remove(index)),
            _ => {}
        }
        while self.tokens.first() == Some(&Token::Literal(' ')) {
            self.tokens.remove(0);
        }
        while self.tokens.pop_if(|token| *token == Token::Literal(' ')).is_some() {}
    }

    /// Returns the shown text of `number`. Under a format for fractions or with an exponent, a number
    /// that the format cannot show exactly has its plain digits.
    pub fn format_number(&self, number: f64) -> String {
        let tokens = &self.tokens[..];
        let Some(first) = tokens.iter().position(is_digit) else {
            return join_literals(tokens).trim().to_owned();
        };
        let is_fraction = |[before, bar, after]: &[Token; 3]| {
            let has_denominator = is_digit(after) || matches!(after, Token::Literal('1'..='9'));
            is_digit(before) && *bar == Token::FractionBar && has_denominator
        };
        let text = if let Some(index) = tokens.iter().position(|it| *it == Token::Exponent) {
            format_scientific(number, &tokens[..index], &tokens[index + 1..])
        } else if tokens.array_windows().any(is_fraction) {
            let [prefix, suffix] = self.get_affixes();
            let suffix = suffix.trim_start_matches(|it: char| it == '/' || it.is_ascii_digit());
            format!("{prefix}{}{suffix}", shift_digits(number, 0))
        } else {
            let last = tokens.iter().rposition(is_digit).unwrap_or(first);
            let comma_count =
                tokens[last + 1..].iter().take_while(|it| **it == Token::Comma).count();
            let percent_count = tokens.iter().filter(|it| **it == Token::Percent).count();
            let exponent = 2 * percent_count as i32 - 3 * comma_count as i32;
            fill_decimal(tokens, &shift_digits(number, exponent))
        };
        format!("{}{}", if number < 0.0 { "-" } else { "" }, text.trim())
    }
}

/// Puts the decimal `digits` into the placeholders of `tokens`. The last one takes the decimals that
/// have none.
fn fill_decimal(tokens: &[Token], digits: &str) -> String {
    let (integer, decimals) = digits.split_once('.').unwrap_or((digits, ""));
    let end = tokens.iter().rposition(is_digit).map_or(0, |last| last + 1);
    let point = tokens[..end].iter().rposition(|it| *it == Token::DecimalPoint);
    // The point of `Rs.0` is text.
    let point = point.filter(
        |&index| !matches!(tokens[..index], [.., Token::Literal(letter)] if letter.is_alphabetic()),
    );
    let mut integer_tokens = tokens[..point.unwrap_or(end)].to_vec();
    if !integer_tokens.iter().any(is_digit) {
        integer_tokens.push(Token::OptionalDigit);
    }
    let (mut decimals, mut fraction) = (decimals.chars(), String::new());
    for token in point.map_or(&[][..], |index| &tokens[index + 1..end]) {
        match token {
            Token::RequiredDigit => fraction.push(decimals.next().unwrap_or('0')),
            Token::OptionalDigit => fraction.extend(decimals.next()),
            _ => fraction += &join_literals(&[*token]),
        }
    }
    fraction.extend(decimals);
    let integer = fill_integer(&integer_tokens, integer.trim_start_matches('0'));
    let point = if fraction.is_empty() { "" } else { "." };
    format!("{integer}{point}{fraction}{}", join_literals(&tokens[end..]))
}

/// `exponent_tokens` begin with a sign.
fn format_scientific(number: f64, mantissa_tokens: &[Token], exponent_tokens: &[Token]) -> String {
    let mut parts = mantissa_tokens.split(|token| *token == Token::DecimalPoint);
    let [integer_width, fraction_width] =
        [(); 2].map(|()| parts.next().unwrap_or_default().iter().filter(|it| is_digit(it)).count());
    let magnitude = if number == 0.0 { 0 } else { number.abs().log10().floor() as i32 };
    let exponent = magnitude - magnitude.rem_euclid(integer_width.max(1) as i32);
    let mantissa = shift_digits(number, -exponent);
    if mantissa.split_once('.').is_some_and(|(_, decimals)| decimals.len() > fraction_width) {
        return shift_digits(number, 0);
    }
    let (sign, digit_tokens) = exponent_tokens.split_at(exponent_tokens.len().min(1));
    let sign = match sign {
        _ if exponent < 0 => "-",
        [Token::Literal('+')] => "+",
        _ => "",
    };
    let exponent = fill_integer(digit_tokens, &exponent.unsigned_abs().to_string());
    format!("{}E{sign}{exponent}", fill_decimal(mantissa_tokens, &mantissa))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_number_has_its_shown_text_without_rounding() {
        let accounting = r#"_("$"* #,##0.00_);_("$"* \(#,##0.00\);_("$"* "-"??_);_(@_)"#;
        for (number, format_code, expected) in [
            (12.5, r#""RS-"0.0"#, "RS-12.5"),
            (12.0, r#""RS-"0.0"#, "RS-12.0"),
            (12.25, r#""RS-"0"#, "RS-12.25"),
            (0.15, "0%", "15%"),
            (0.07, "0.0%", "7.0%"),
            (0.12345, "0%", "12.345%"),
            (1_234_567.5, r"#,##0.00\ [$€-407]", "1,234,567.50 €"),
            (123.0, "#,##0", "123"),
            (5.0, "0,000", "0,005"),
            (1500.0, r#"0.0,"k""#, "1.5k"),
            (0.5, "#.00", ".50"),
            (12.5, ".00", "12.50"),
            (0.1 + 0.2, "General", "0.3"),
            (12.5, r#"General" mm""#, "12.5 mm"),
            (12.0, "Rs.0", "Rs.12"),
            (2.5, "0.00 €/kg", "2.50 €/kg"),
            (2.0, r#"# ?/16\""#, "2\""),
            (1500.0, "0.00E+00", "1.50E+03"),
            (0.012, "##0.0E+0", "12.0E-3"),
            (4_006_381_333_931.0, "0.00E+00", "4006381333931"),
            (1234.5, accounting, "$1,234.50"),
            (-1234.5, accounting, "-$1,234.50"),
            (0.0, accounting, "$-"),
            (-5.0, "0.0;@", "-5.0"),
            (-5.0, "[<0]0.00;0.0", "-5.00"),
            (0.0, "0.00;-0.00;;@", ""),
            (-0.0, r#"[=0]"n/a";0.00"#, "n/a"),
            (-2.0, r#"[=0]"n/a";0.00"#, "-2.00"),
            (7.0, r#"[=0]"n/a""#, "7"),
            (-5.0, "0;", ""),
            (0.0, "#,###", ""),
        ] {
            let text = select_number_section(number, format_code).format_number(number);
            assert_eq!(text, expected, "{format_code}");
        }
    }

    #[test]
    fn no_format_changes_the_digits_of_a_number() {
        let parts = ["0", "#", ".", ",", "%", "/", "E+", ";", "\"x\"", "@"];
        for index in 0..parts.len().pow(5) {
            let digits = (0..5).map(|power| index / parts.len().pow(power) % parts.len());
            let format_code = String::from_iter(digits.map(|digit| parts[digit]));
            for number in [123.456, -123.456] {
                let section = select_number_section(number, &format_code);
                let text = section.format_number(number);
                let digits = text.replace(|it: char| !it.is_ascii_digit(), "");
                assert!(
                    digits.contains("123456") || !section.has_digits(),
                    "{format_code}: {text}"
                );
            }
        }
    }
}

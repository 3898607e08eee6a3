//! Decides where a number ends. A decimal or a fraction is one token, so that `1/2`, `1.2` and `12`
//! never match each other.

use compact_str::CompactString;

const MAX_INTEGER_DIGITS: usize = 6;
const MAX_DECIMAL_DIGITS: usize = 4;
/// More digits after a comma are a group of thousands or the next element of a list, except after `0,`.
const MAX_COMMA_DECIMAL_DIGITS: usize = 2;
/// Other quotients, such as `225/45`, are two numbers.
const DENOMINATORS: [&[u8]; 7] = [b"2", b"3", b"4", b"8", b"16", b"32", b"64"];

/// Follows the term of a decimal whose spelling differs from that term, such as `1.10` or `.5`. The term
/// alone therefore has only the documents with its own spelling, which rank first.
pub const RESPELLED_SUFFIX: &str = "\u{2}";
/// Ends the query term of every decimal whose fraction is zero.
pub(super) const ZERO_FRACTION: &str = ".000";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum NumberForm {
    Integer,
    /// Its mark is a point or a comma.
    Decimal {
        mark_offset: usize,
    },
    Fraction,
}

#[inline]
fn skip_digits(bytes: &[u8], start: usize) -> usize {
    start + bytes[start..].iter().take_while(|byte| byte.is_ascii_digit()).count()
}

/// Returns the end and the form of the number that starts at `bytes[start]`.
#[inline]
pub(super) fn scan_number(bytes: &[u8], start: usize) -> (usize, NumberForm) {
    let middle = skip_digits(bytes, start);
    let [separator @ (b'.' | b',' | b'/'), b'0'..=b'9', ..] = bytes[middle..] else {
        return (middle, NumberForm::Integer);
    };
    let end = skip_digits(bytes, middle + 1);
    let (left, right) = (&bytes[start..middle], &bytes[middle + 1..end]);
    // Three or more groups with one separator are a date, a list or a part number.
    let is_chain = matches!(bytes[end..], [next, b'0'..=b'9', ..] if next == separator)
        || matches!(bytes[..start], [.., b'0'..=b'9', previous] if previous == separator);
    if is_chain || left.len() > MAX_INTEGER_DIGITS || matches!(left, [b'0', _, ..]) {
        return (middle, NumberForm::Integer);
    }
    match separator {
        b',' if right.len() > MAX_COMMA_DECIMAL_DIGITS && left != b"0" => {
            (middle, NumberForm::Integer)
        }
        b'.' | b',' if right.len() <= MAX_DECIMAL_DIGITS => {
            (end, NumberForm::Decimal { mark_offset: middle })
        }
        b'/' if DENOMINATORS.contains(&right) && (left.len(), left) < (right.len(), right) => {
            (end, NumberForm::Fraction)
        }
        _ => (middle, NumberForm::Integer),
    }
}

/// Whether a decimal without an integer part starts at `bytes[start]`, as in `.5 mm` and `M3x.5`. The
/// point of `No.5` ends a word instead.
#[inline]
pub(super) fn starts_bare_decimal(bytes: &[u8], start: usize) -> bool {
    let ends_word =
        |byte: u8| !byte.is_ascii() || byte.is_ascii_alphanumeric() || b".)]".contains(&byte);
    matches!(bytes[start..], [b'.', b'0'..=b'9', ..])
        && match bytes[..start] {
            [b'x'] | [.., b' ' | b'"' | b'0'..=b'9', b'x'] => true,
            [.., previous] => !ends_word(previous),
            [] => true,
        }
        && scan_number(bytes, start).1 != NumberForm::Integer
}

/// Removes the zeros that end the fraction of `number`, and then a last decimal point. `2.000` keeps
/// them, because they may be a group of thousands.
#[inline]
pub(super) fn trim_decimal_zeros(number: &str) -> &str {
    let is_group =
        matches!(number.strip_suffix(ZERO_FRACTION), Some(it) if it.len() <= 3 && it != "0");
    match number.ends_with('0') && number.contains('.') && !is_group {
        true => number.trim_end_matches('0').trim_end_matches('.'),
        false => number,
    }
}

/// Returns the stored term of the decimals that equal the query term `word` in another spelling, if
/// there are any. `2` and `2.000` share that of `2.0`, and do not match each other.
#[inline]
pub fn create_respelled_term(word: &str) -> Option<CompactString> {
    let value = word.strip_suffix(ZERO_FRACTION).unwrap_or(word);
    has_other_spellings(word).then(|| CompactString::new(value) + RESPELLED_SUFFIX)
}

/// Whether some decimal has the term `term` and another spelling, as `1.10` has for `1.1`.
#[inline]
pub fn has_other_spellings(term: &str) -> bool {
    let integer_length = skip_digits(term.as_bytes(), 0);
    (1..=MAX_INTEGER_DIGITS).contains(&integer_length)
        && (integer_length == 1 || !term.starts_with('0'))
        && term.as_bytes().get(integer_length).is_none_or(|&next| next == b'.')
}

/// Whether `before`, the text before a fraction, ends with the whole part of a mixed number, as in
/// `2-1/2` and `2 1/2`. The `20` of `1/4-20 1/2` and the `8` of `M8 1/2` belong to something else.
pub(super) fn ends_with_whole_part(before: &[u8]) -> bool {
    let [rest @ .., b'-' | b' '] = before else { return false };
    let digit_count = rest.iter().rev().take_while(|byte| byte.is_ascii_digit()).count();
    (1..=2).contains(&digit_count)
        && match rest[..rest.len() - digit_count] {
            [] | [.., b' ' | b'(' | b'x' | b'_'] => true,
            [.., b'0'..=b'9', b',' | b':'] => false,
            [.., previous] => previous < b' ' || b"\"'<>[{:;,=|*~!?".contains(&previous),
        }
}

//! Character normalization: letter case, accents, ligatures and symbols.

use charabia::separators::CONTEXT_SEPARATORS;
use unicode_normalization::char::{decompose_compatible, is_combining_mark};

/// Lowercases `text`, removes its accents and spells its Latin letters in ASCII.
pub fn normalize_text(text: &str) -> String {
    let mut normalized = String::with_capacity(text.len());
    text.chars().for_each(|character| push_normalized(character, &mut normalized));
    normalized
}

/// Appends the normalized form of `character`, which may be empty or several characters.
#[inline]
pub fn push_normalized(character: char, output: &mut String) {
    if character.is_ascii() {
        return output
            .extend((!character.is_ascii_control()).then(|| character.to_ascii_lowercase()));
    }
    decompose_compatible(character, |decomposed| {
        for lowercase in decomposed.to_lowercase().filter(|&it| it != ' ' && !is_ignorable(it)) {
            match deunicode::deunicode_char(lowercase).filter(|_| is_latin_letter(lowercase)) {
                Some(ascii) if ascii.bytes().all(|byte| byte.is_ascii_alphabetic()) => {
                    output.extend(ascii.chars().map(|letter| letter.to_ascii_lowercase()))
                }
                _ => output.push(match lowercase {
                    'ς' => 'σ',
                    // The micro sign. Greek words change too, but alike in documents and queries.
                    'μ' => 'u',
                    _ => lowercase,
                }),
            }
        }
    });
}

/// Appends what the tokenizer reads in place of the non-ASCII `character`, which `rest` follows. A
/// separator becomes an ASCII one, so that every other character of the result belongs to a word.
pub(super) fn push_folded(character: char, rest: &str, output: &mut String) {
    let starts_number =
        || matches!(rest.trim_start().as_bytes(), [b'0'..=b'9', ..] | [b'.', b'0'..=b'9', ..]);
    match character {
        '×' => output.push_str("_x_"),
        // The diameter sign is usually written as this letter.
        'Ø' | 'ø' if !output.ends_with(char::is_alphabetic) && starts_number() => {
            output.push('_')
        }
        'Ω' | 'ω' | '\u{2126}' if is_unit_position(output, rest) => output.push_str("ohm"),
        // Units in one character, such as `㎜`.
        '℃' | '℉' | '\u{3371}'..='\u{337A}' | '\u{3380}'..='\u{33DF}' => {
            decompose_compatible(character, |part| match part.is_ascii() {
                true => output.push(part),
                false => push_folded(part, "", output),
            })
        }
        '¼'..='¾' | '⅐'..='⅞' => {
            output.extend(output.ends_with(|last: char| last.is_ascii_digit()).then_some('-'));
            decompose_compatible(character, |part| {
                output.push(if part == '⁄' { '/' } else { part })
            });
        }
        '⁄' | '∕' | '／' => output.push('/'),
        '‐'..='―' | '−' | '－' => output.push('-'),
        '．' => output.push('.'),
        _ if character.is_whitespace() => output.push(' '),
        _ if is_ignorable(character) => {}
        _ if character.is_alphanumeric() || is_combining_mark(character) || is_emoji(character) => {
            push_normalized(character, output)
        }
        _ if CONTEXT_SEPARATORS.contains(&&*character.encode_utf8(&mut [0; 4])) => output.push(';'),
        _ => output.push('_'),
    }
}

/// Whether a Greek letter between the folded text `before` and `after` is a unit, as in `10 Ω` and `4.7kΩ`.
fn is_unit_position(before: &str, after: &str) -> bool {
    let number = before.strip_suffix(|prefix: char| prefix.is_ascii_alphabetic()).unwrap_or(before);
    matches!(number.as_bytes(), [.., b'0'..=b'9'] | [.., b'0'..=b'9', b' '])
        && !after.starts_with(char::is_alphabetic)
}

fn is_latin_letter(character: char) -> bool {
    matches!(character as u32, 0xDF..=0x24F | 0x1E00..=0x1EFF) && character.is_alphabetic()
}

fn is_emoji(character: char) -> bool {
    matches!(character as u32, 0x1F300..=0x1FAFF)
}

/// Accents, Hebrew and Arabic vowel marks, and characters without a glyph.
fn is_ignorable(character: char) -> bool {
    character.is_control()
        || matches!(character as u32,
            0xAD | 0x300..=0x36F | 0x591..=0x5BD | 0x5BF | 0x5C1 | 0x5C2 | 0x5C7 | 0x610..=0x61A
            | 0x640 | 0x64B..=0x65F | 0x670 | 0x1AB0..=0x1AFF | 0x1DC0..=0x1DFF | 0x200D..=0x200F
            | 0x2060 | 0x20D0..=0x20FF | 0xFE00..=0xFE0F | 0xFE20..=0xFE2F | 0xFEFF)
}

/// Whether `character` is a word by itself: Thai, Lao, Myanmar, Khmer, kana, Han or an emoji.
pub(super) fn is_unspaced(character: char) -> bool {
    is_emoji(character)
        || matches!(character as u32,
            0xE00..=0xEFF | 0x1000..=0x109F | 0x1780..=0x17FF | 0x3040..=0x30FF | 0x3400..=0x9FFF
            | 0xF900..=0xFAFF | 0x20000..=0x323AF)
}

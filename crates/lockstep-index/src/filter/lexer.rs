//! Splits a filter expression into tokens.

use std::borrow::Cow;

/// Longer symbols precede their prefixes.
const SYMBOLS: [&str; 13] = ["!=", "<=", ">=", "=", "<", ">", "(", ")", "[", "]", ",", "{", "}"];
const KEYWORDS: [&str; 12] =
    ["AND", "OR", "NOT", "IN", "TO", "EXISTS", "IS", "NULL", "EMPTY", "CONTAINS", "STARTS", "WITH"];

#[derive(Debug, PartialEq)]
pub(super) enum Token<'a> {
    /// A symbol or a keyword.
    Syntax(&'a str),
    Word(&'a str),
    Quoted(Cow<'a, str>),
    End,
}

/// Returns the token at the start of `input` and its length in bytes, or an error message.
pub(super) fn read_token(input: &str) -> Result<(Token<'_>, usize), String> {
    let Some(first) = input.chars().next() else { return Ok((Token::End, 0)) };
    if first == '"' || first == '\'' {
        return read_quoted(input, first);
    }
    if is_word_character(first) {
        let word = &input[..input.find(|next| !is_word_character(next)).unwrap_or(input.len())];
        let token = if KEYWORDS.contains(&word) { Token::Syntax(word) } else { Token::Word(word) };
        return Ok((token, word.len()));
    }
    match SYMBOLS.into_iter().find(|symbol| input.starts_with(symbol)) {
        Some(symbol) => Ok((Token::Syntax(symbol), symbol.len())),
        None => Err(format!("a name or value that contains `{first}` must be quoted")),
    }
}

/// Returns the attribute `name` as a filter spells it.
pub fn format_name(name: &str) -> Cow<'_, str> {
    let is_word = read_token(name) == Ok((Token::Word(name), name.len())) && !name.starts_with('_');
    if is_word { name.into() } else { format_value(name).into() }
}

/// Returns `text` in quotes.
pub fn format_value(text: &str) -> String {
    format!("\"{}\"", text.replace('\\', "\\\\").replace('"', "\\\""))
}

fn is_word_character(character: char) -> bool {
    character.is_alphanumeric() || matches!(character, '_' | '-' | '.')
}

fn read_quoted(input: &str, quote: char) -> Result<(Token<'_>, usize), String> {
    let mut characters = input.char_indices().skip(1);
    let mut has_escapes = false;
    while let Some((offset, character)) = characters.next() {
        if character == '\\' {
            has_escapes = true;
            characters.next();
        } else if character == quote {
            let mut content = Cow::Borrowed(&input[1..offset]);
            if has_escapes {
                let message = "invalid escape sequence (write a backslash as `\\\\`)";
                content = unescaper::unescape(&content).map_err(|_| message)?.into();
            }
            return Ok((Token::Quoted(content), offset + 1));
        }
    }
    Err(format!("the closing delimiter `{quote}` is missing"))
}

//! Evaluates the filter of a deletion on one document, as version 1 did. That release checked the
//! syntax before it registered the task.

use std::ops::Bound::{self, Excluded, Included, Unbounded};
use std::ops::RangeBounds;

use serde_json::Value;
use unicode_normalization::UnicodeNormalization;

use crate::{FlatDocument, FlatField, FlatValue, Settings, is_path_within};

/// The nearest `f64`, and the difference of a 64-bit integer from it.
type Number = (f64, i128);

pub(super) enum Filter {
    Condition(String, Condition),
    Not(Box<Filter>),
    And(Vec<Filter>),
    Or(Vec<Filter>),
}

pub(super) enum Condition {
    In(Vec<Literal>),
    Range(Bound<Literal>, Bound<Literal>),
    StartsWith(Literal),
    Contains(Literal),
    Exists,
    IsNull,
    IsEmpty,
}

pub(super) struct Literal {
    text: String,
    number: Option<Number>,
    /// Whether it equals other spellings of its number in strings.
    is_quantity: bool,
}

fn normalize_text(text: &str) -> String {
    text.trim().nfkd().collect::<String>().to_lowercase()
}

fn parse_number(text: &str) -> Option<Number> {
    let nearest = text.parse::<f64>().ok().filter(|_| !text.ends_with(char::is_alphabetic))?;
    let is_inexact = (2f64.powi(53)..=2f64.powi(64)).contains(&nearest.abs());
    let integer = text.split('.').next()?.parse::<i128>().ok();
    let integer = integer.filter(|_| is_inexact && !text.contains(['e', 'E']));
    Some((nearest.clamp(f64::MIN, f64::MAX), integer.map_or(0, |value| value - nearest as i128)))
}

fn is_decimal(text: &str) -> bool {
    let magnitude = text.strip_prefix('-').unwrap_or(text);
    let is_digits = |part: &str| !part.is_empty() && part.bytes().all(|byte| byte.is_ascii_digit());
    magnitude.len() <= 19 && magnitude.splitn(2, '.').all(is_digits)
}

/// Leading zeros denote an identifier.
fn is_quantity(text: &str) -> bool {
    is_decimal(text) && !matches!(text.trim_start_matches('-').as_bytes(), [b'0', b'0'..=b'9', ..])
}

/// The remaining text of an expression.
struct Parser<'a>(&'a str);

impl<'a> Parser<'a> {
    /// Returns a symbol, a word, or a string with its quotes.
    fn peek_token(&self) -> &'a str {
        let text = self.0.trim_start();
        let is_word = |character: char| character.is_alphanumeric() || "_-.".contains(character);
        let mut is_escaped = false;
        let length = match text.chars().next() {
            None => 0,
            Some(quote @ ('"' | '\'')) => {
                let is_end = |character| {
                    let was_escaped = is_escaped;
                    is_escaped = !was_escaped && character == '\\';
                    !was_escaped && character == quote
                };
                text[1..].find(is_end).map_or(text.len(), |offset| offset + 2)
            }
            Some(first) if is_word(first) => text.find(|next| !is_word(next)).unwrap_or(text.len()),
            Some('!' | '<' | '>') if text[1..].starts_with('=') => 2,
            Some(symbol) => symbol.len_utf8(),
        };
        &text[..length]
    }

    fn take_token(&mut self) -> &'a str {
        let token = self.peek_token();
        self.0 = &self.0.trim_start()[token.len()..];
        token
    }

    fn accept_token(&mut self, token: &str) -> bool {
        (self.peek_token() == token).then(|| self.take_token()).is_some()
    }

    /// Returns the text of a word or a string, and whether it was quoted.
    fn take_value(&mut self) -> (String, bool) {
        let token = self.take_token();
        match token.strip_prefix(['"', '\'']).and_then(|rest| rest.strip_suffix(['"', '\''])) {
            Some(content) => (unescaper::unescape(content).unwrap_or_default(), true),
            None => (token.to_owned(), false),
        }
    }

    fn parse_literal(&mut self) -> Literal {
        let (text, is_quoted) = self.take_value();
        let text = normalize_text(&text);
        Literal { number: parse_number(&text), is_quantity: !is_quoted && is_quantity(&text), text }
    }

    fn parse_list<T>(&mut self, separator: &str, parse: fn(&mut Self) -> T) -> Vec<T> {
        let mut elements = Vec::new();
        while self.peek_token() != "]" && (elements.is_empty() || self.accept_token(separator)) {
            elements.extend((self.peek_token() != "]").then(|| parse(self)));
        }
        elements
    }

    fn parse_disjunction(&mut self) -> Filter {
        Filter::Or(
            self.parse_list("OR", |parser| {
                Filter::And(parser.parse_list("AND", Self::parse_operand))
            }),
        )
    }

    fn parse_operand(&mut self) -> Filter {
        if self.accept_token("NOT") {
            return Filter::Not(self.parse_operand().into());
        } else if self.accept_token("(") {
            return (self.parse_disjunction(), self.take_token()).0;
        }
        let (path, _) = self.take_value();
        self.accept_token("IS");
        let is_negated = self.accept_token("NOT") || self.peek_token() == "!=";
        let before_operator = self.0;
        let condition = match self.take_token() {
            "NULL" => Condition::IsNull,
            "EMPTY" => Condition::IsEmpty,
            "EXISTS" => Condition::Exists,
            "CONTAINS" => Condition::Contains(self.parse_literal()),
            "STARTS" => Condition::StartsWith((self.take_token(), self.parse_literal()).1),
            "IN" => Condition::In(
                (self.take_token(), self.parse_list(",", Self::parse_literal), self.take_token()).1,
            ),
            "=" | "!=" => Condition::In(vec![self.parse_literal()]),
            "<" => Condition::Range(Unbounded, Excluded(self.parse_literal())),
            "<=" => Condition::Range(Unbounded, Included(self.parse_literal())),
            ">" => Condition::Range(Excluded(self.parse_literal()), Unbounded),
            ">=" => Condition::Range(Included(self.parse_literal()), Unbounded),
            _ => {
                self.0 = before_operator;
                let (lower, _, upper) =
                    (self.parse_literal(), self.take_token(), self.parse_literal());
                Condition::Range(Included(lower), Included(upper))
            }
        };
        let filter = Filter::Condition(path, condition);
        if is_negated { Filter::Not(filter.into()) } else { filter }
    }
}

impl Filter {
    /// Parses an expression, or an array (AND) of expressions and arrays (OR). Returns `None` if
    /// there is no condition; an enclosing array ignores such an element.
    pub fn from_json(json: &Value, is_nested: bool) -> Option<Self> {
        if let Some(text) = json.as_str() {
            return (!text.trim().is_empty()).then(|| Parser(text).parse_disjunction());
        }
        let operands =
            Vec::from_iter(json.as_array()?.iter().filter_map(|json| Self::from_json(json, true)));
        (!operands.is_empty()).then_some(if is_nested {
            Self::Or(operands)
        } else {
            Self::And(operands)
        })
    }

    /// Returns an attribute whose condition `settings` do not allow.
    pub fn find_forbidden_attribute(&self, settings: &Settings) -> Option<&str> {
        match self {
            Self::Not(operand) => operand.find_forbidden_attribute(settings),
            Self::And(operands) | Self::Or(operands) => {
                operands.iter().find_map(|operand| operand.find_forbidden_attribute(settings))
            }
            Self::Condition(path, condition) => {
                let features = settings.get_filterable_features(path);
                let is_allowed = features.is_some_and(|features| match condition {
                    Condition::In(_) => features.filter.equality,
                    Condition::Range(..) => features.filter.comparison,
                    _ => features.is_filterable(),
                });
                (!is_allowed).then_some(path)
            }
        }
    }

    pub fn matches(&self, document: &FlatDocument) -> bool {
        match self {
            Self::Not(operand) => !operand.matches(document),
            Self::And(operands) => operands.iter().all(|operand| operand.matches(document)),
            Self::Or(operands) => operands.iter().any(|operand| operand.matches(document)),
            Self::Condition(path, Condition::Exists) => {
                document.iter().any(|field| is_path_within(field.path, path))
            }
            Self::Condition(path, condition) => {
                document.iter().any(|field| field.path == path && condition.matches(field))
            }
        }
    }
}

impl Condition {
    fn matches(&self, field: FlatField) -> bool {
        let (text, number) = match field.value {
            FlatValue::Number(digits) => (None, parse_number(digits)),
            FlatValue::Bool(value) => (Some(value.to_string()), None),
            FlatValue::String(text) if !text.is_empty() => {
                let text = normalize_text(text);
                let number = parse_number(&text).filter(|_| is_decimal(&text));
                (Some(text), number)
            }
            FlatValue::Null => return !field.in_array && matches!(self, Self::IsNull),
            _ => return !field.in_array && matches!(self, Self::IsEmpty),
        };
        let text = text.as_deref();
        match self {
            Self::In(literals) => literals.iter().any(|literal| {
                let is_equal_number = number.is_some() && number == literal.number;
                text == Some(&literal.text)
                    || is_equal_number
                        && text.is_none_or(|text| literal.is_quantity && is_quantity(text))
            }),
            Self::Range(lower, upper) => {
                let to_number = |bound: &Bound<Literal>| match bound {
                    Included(literal) | Excluded(literal) => {
                        literal.number.map(|number| bound.as_ref().map(|_| number))
                    }
                    Unbounded => Some(Unbounded),
                };
                let [lower_text, upper_text] =
                    [lower, upper].map(|bound| bound.as_ref().map(|literal| literal.text.as_str()));
                match to_number(lower).zip(to_number(upper)).zip(number) {
                    Some((bounds, number)) => bounds.contains(&number),
                    None => text.is_some_and(|text| {
                        RangeBounds::<str>::contains(&(lower_text, upper_text), text)
                    }),
                }
            }
            Self::StartsWith(prefix) => text.is_some_and(|text| text.starts_with(&prefix.text)),
            Self::Contains(pattern) => text.is_some_and(|text| text.contains(&pattern.text)),
            Self::Exists | Self::IsNull | Self::IsEmpty => false,
        }
    }
}

//! A recursive descent parser for filter expressions.

use std::ops::Bound::{Excluded, Included, Unbounded};
use std::sync::Arc;

use lockstep_types::{ApiError, ErrorCode};

use super::condition::{Condition, Literal};
use super::lexer::{Token, read_token};
use super::{Expression, MAX_FILTER_DEPTH};
use crate::limits::MAX_FIELD_PATH_BYTES;

/// Names that Meilisearch reserves for geographic, vector, join and shard filters.
const UNSUPPORTED_NAMES: [&str; 8] = [
    "_geoRadius",
    "_geoBoundingBox",
    "_geoPolygon",
    "_geoPoint",
    "_geoDistance",
    "_vectors",
    "_foreign",
    "_shard",
];

/// Returns `None` if `text` is blank.
pub(super) fn parse_expression(
    text: &str,
    error_code: ErrorCode,
) -> Result<Option<Expression>, ApiError> {
    let mut parser = Parser {
        text,
        error_code,
        prefix: String::new(),
        reads_list_ids: false,
        token: Token::End,
        token_start: 0,
        token_end: 0,
    };
    parser.take_token()?;
    if parser.token == Token::End {
        return Ok(None);
    }
    let expression = parser.parse_disjunction(0)?;
    if parser.token != Token::End {
        return Err(parser.create_error("expected `AND`, `OR` or the end of the filter"));
    }
    Ok(Some(expression))
}

struct Parser<'a> {
    text: &'a str,
    error_code: ErrorCode,
    /// Inside an element condition, its path and a dot.
    prefix: String,
    /// Whether the current condition is on the attribute `list`.
    reads_list_ids: bool,
    /// The lookahead.
    token: Token<'a>,
    token_start: usize,
    token_end: usize,
}

impl<'a> Parser<'a> {
    fn create_error(&self, cause: &str) -> ApiError {
        let (parsed, remaining) = self.text.split_at(self.token_start);
        let location = match remaining {
            "" => "at its end".to_owned(),
            _ => format!("at character {} (`{remaining:.40}`)", parsed.chars().count() + 1),
        };
        ApiError::new(
            self.error_code,
            format!("Invalid filter `{:.200}` {location}: {cause}.", self.text),
        )
    }

    /// Returns the lookahead and reads the next one.
    fn take_token(&mut self) -> Result<Token<'a>, ApiError> {
        let remaining = self.text[self.token_end..].trim_start();
        self.token_start = self.text.len() - remaining.len();
        let (token, length) = read_token(remaining).map_err(|cause| self.create_error(&cause))?;
        self.token_end = self.token_start + length;
        Ok(std::mem::replace(&mut self.token, token))
    }

    fn accept_syntax(&mut self, syntax: &str) -> Result<bool, ApiError> {
        let is_match = self.token == Token::Syntax(syntax);
        if is_match {
            self.take_token()?;
        }
        Ok(is_match)
    }

    fn expect_syntax(&mut self, syntax: &str) -> Result<(), ApiError> {
        if self.accept_syntax(syntax)? {
            return Ok(());
        }
        Err(self.create_error(&format!("expected `{syntax}`")))
    }

    fn parse_disjunction(&mut self, depth: usize) -> Result<Expression, ApiError> {
        let mut operands = vec![self.parse_conjunction(depth)?];
        while self.accept_syntax("OR")? {
            operands.push(self.parse_conjunction(depth)?);
        }
        Ok(Expression::join_with_or(operands))
    }

    fn parse_conjunction(&mut self, depth: usize) -> Result<Expression, ApiError> {
        let mut operands = vec![self.parse_operand(depth)?];
        while self.accept_syntax("AND")? {
            operands.push(self.parse_operand(depth)?);
        }
        Ok(Expression::join_with_and(operands))
    }

    fn parse_operand(&mut self, depth: usize) -> Result<Expression, ApiError> {
        if depth > MAX_FILTER_DEPTH {
            Err(self.create_error(&format!("the nesting depth exceeds {MAX_FILTER_DEPTH}")))
        } else if self.accept_syntax("NOT")? {
            Ok(Expression::Not(Arc::new(self.parse_operand(depth + 1)?)))
        } else if self.accept_syntax("(")? {
            let expression = self.parse_disjunction(depth + 1)?;
            self.expect_syntax(")")?;
            Ok(expression)
        } else {
            self.parse_condition(depth)
        }
    }

    fn parse_condition(&mut self, depth: usize) -> Result<Expression, ApiError> {
        let mut path = [&self.prefix, self.get_value("an attribute name")?].concat();
        let top_level_name = path.split('.').next().unwrap_or_default();
        if matches!(self.token, Token::Word(_)) && UNSUPPORTED_NAMES.contains(&top_level_name) {
            let message = format!("Filtering with `{top_level_name}` is not supported.");
            return Err(ApiError::new(ErrorCode::FeatureNotSupported, message));
        }
        let is_quoted = matches!(self.take_token()?, Token::Quoted(_));
        if is_quoted
            && self.token == Token::Word(".")
            && self.text[self.token_end..].starts_with('{')
        {
            self.take_token()?;
            path.push('.');
        }
        if self.token == Token::Syntax("{") {
            return self.parse_element_condition(path, depth);
        }

        self.reads_list_ids = path == crate::PriceListFormat::LIST_ATTRIBUTE;
        let is_marker_test = self.accept_syntax("IS")?;
        let has_not = self.accept_syntax("NOT")?;
        let is_negated = has_not || self.token == Token::Syntax("!=");
        let (condition, expected) = if is_marker_test {
            (self.parse_marker_test()?, "expected `NULL` or `EMPTY`")
        } else if has_not {
            (self.parse_keyword_operator()?, "expected `IN`, `EXISTS`, `STARTS WITH` or `CONTAINS`")
        } else {
            let expected = "expected one of the operators `=`, `!=`, `<`, `<=`, `>`, `>=`, `TO`, \
                            `IN`, `EXISTS`, `IS NULL`, `IS EMPTY`, `STARTS WITH` and `CONTAINS`";
            (self.parse_operator()?, expected)
        };
        let condition = condition.ok_or_else(|| self.create_error(expected))?;
        let expression = Expression::Condition { path, condition };
        Ok(if is_negated { Expression::Not(Arc::new(expression)) } else { expression })
    }

    /// `prefix` is the text before the lookahead `{`.
    fn parse_element_condition(
        &mut self,
        prefix: String,
        depth: usize,
    ) -> Result<Expression, ApiError> {
        let Some(path) = prefix.strip_suffix('.').map(str::to_owned) else {
            return Err(self.create_error("expected `.` before `{`, as in `fits.{make = Ford}`"));
        };
        if path.len() > MAX_FIELD_PATH_BYTES {
            return Err(
                self.create_error(&format!("the path exceeds {MAX_FIELD_PATH_BYTES} bytes"))
            );
        }
        self.take_token()?;
        let outer_prefix = std::mem::replace(&mut self.prefix, prefix);
        let inner = Arc::new(self.parse_disjunction(depth + 1)?);
        self.prefix = outer_prefix;
        self.expect_syntax("}")?;
        Ok(Expression::Elements { path, inner })
    }

    fn parse_marker_test(&mut self) -> Result<Option<Condition>, ApiError> {
        if self.accept_syntax("NULL")? {
            return Ok(Some(Condition::IsNull));
        }
        Ok(self.accept_syntax("EMPTY")?.then_some(Condition::IsEmpty))
    }

    fn parse_operator(&mut self) -> Result<Option<Condition>, ApiError> {
        let create_condition: fn(Literal) -> Condition = match self.token {
            Token::Syntax("=" | "!=") => |literal| Condition::In(vec![literal]),
            Token::Syntax("<") => |literal| Condition::Range(Unbounded, Excluded(literal)),
            Token::Syntax("<=") => |literal| Condition::Range(Unbounded, Included(literal)),
            Token::Syntax(">") => |literal| Condition::Range(Excluded(literal), Unbounded),
            Token::Syntax(">=") => |literal| Condition::Range(Included(literal), Unbounded),
            Token::Word(_) | Token::Quoted(_) => {
                let lower = self.parse_literal()?;
                self.expect_syntax("TO")?;
                let upper = self.parse_literal()?;
                let bounds = [&lower, &upper];
                if bounds.iter().any(|it| it.is_unquoted_number())
                    && bounds.iter().any(|it| it.is_text())
                {
                    return Err(self.create_error(
                        "one bound of `TO` is a number and the other is text; quote both to compare text",
                    ));
                }
                return Ok(Some(Condition::Range(Included(lower), Included(upper))));
            }
            _ => return self.parse_keyword_operator(),
        };
        self.take_token()?;
        Ok(Some(create_condition(self.parse_literal()?)))
    }

    /// Parses an operator that `NOT` may precede.
    fn parse_keyword_operator(&mut self) -> Result<Option<Condition>, ApiError> {
        Ok(if self.accept_syntax("IN")? {
            Some(Condition::In(self.parse_list()?))
        } else if self.accept_syntax("STARTS")? {
            self.expect_syntax("WITH")?;
            Some(self.parse_text(Condition::from_prefix)?)
        } else if self.accept_syntax("CONTAINS")? {
            Some(self.parse_text(Condition::from_substring)?)
        } else {
            self.accept_syntax("EXISTS")?.then_some(Condition::Exists)
        })
    }

    fn parse_list(&mut self) -> Result<Vec<Literal>, ApiError> {
        self.expect_syntax("[")?;
        let mut literals = Vec::new();
        while self.token != Token::Syntax("]") {
            literals.push(self.parse_literal()?);
            if !self.accept_syntax(",")? {
                break;
            }
        }
        self.expect_syntax("]")?;
        Ok(literals)
    }

    fn parse_literal(&mut self) -> Result<Literal, ApiError> {
        let text = self.get_value("a value")?;
        let mut literal = Literal::new(text, matches!(self.token, Token::Quoted(_)));
        literal.written_list_id = self.reads_list_ids.then(|| text.into());
        self.take_token()?;
        Ok(literal)
    }

    fn parse_text(&mut self, create: fn(&str) -> Condition) -> Result<Condition, ApiError> {
        let condition = create(self.get_value("a value")?);
        self.take_token()?;
        Ok(condition)
    }

    /// Returns the text of the lookahead, which must be a word or a quoted string.
    fn get_value(&self, expected: &str) -> Result<&str, ApiError> {
        match &self.token {
            Token::Word(text) => Ok(text),
            Token::Quoted(text) => Ok(text),
            Token::Syntax(syntax) => Err(self.create_error(&format!(
                "expected {expected}, but `{syntax}` is reserved unless it is quoted"
            ))),
            Token::End => Err(self.create_error(&format!("expected {expected}"))),
        }
    }
}

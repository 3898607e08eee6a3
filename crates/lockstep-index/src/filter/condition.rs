//! Conditions on one attribute, and the codes of a column that satisfy them.

use std::cmp::Ordering;
use std::hash::{Hash, Hasher};
use std::ops::Bound::{self, Excluded, Included, Unbounded};
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use aho_corasick::AhoCorasick;
use daachorse::DoubleArrayAhoCorasick;
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::FilterFeatures;
use crate::columns::layout::*;
use crate::columns::{
    CodeSet, Column, ColumnValue, DATE_TIME_LENGTH, Number, NumberTest, find_equal_strings,
    has_only_digit_groups, is_quantity, normalize_facet_text, normalize_timestamp,
};

/// The codes of a longer `IN` list are cached.
const MAX_UNCACHED_LITERAL_COUNT: usize = 16;

#[derive(Clone, Debug, Hash, Serialize, Deserialize)]
pub(crate) struct Literal {
    /// Normalized, with a timestamp in UTC.
    pub text: String,
    number: Option<Number>,
    /// For a timestamp, its normalized text before the conversion to UTC.
    pub written_timestamp: Option<String>,
    is_quoted: bool,
    /// Whether it equals no JSON number, like `"12E3"`.
    pub is_identifier: bool,
    /// In a condition on the attribute `list`, the text before normalization.
    #[serde(skip)]
    pub written_list_id: Option<Box<str>>,
}

#[derive(Clone, Debug, Hash, Serialize, Deserialize)]
pub(crate) enum Condition {
    In(Vec<Literal>),
    Range(Bound<Literal>, Bound<Literal>),
    StartsWith(String),
    Contains(Substrings),
    Exists,
    IsNull,
    IsEmpty,
    /// Matches the strings and numbers that are written exactly as one of these.
    Spellings(Vec<String>),
    /// A validated condition whose codes the function resolves, as under the rules of a logged task.
    #[serde(skip)]
    Custom(Box<Self>, fn(&Self, &Column) -> CodeSet),
}

/// What NFKD splits off a letter: diacritical marks, final Hangul consonants and kana voicing marks.
/// No match ends before one: `Ku` is no prefix of `Kühler`.
const ACCENTS: [Range<char>; 3] =
    ['\u{300}'..'\u{370}', '\u{11A8}'..'\u{1200}', '\u{3099}'..'\u{309B}'];

/// Texts of which any may occur. None is empty.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Substrings {
    pub patterns: Vec<String>,
    #[serde(skip)]
    automaton: OnceLock<Automaton>,
}

#[derive(Clone)]
enum Automaton {
    /// Scans fastest, but takes quadratic time and up to 1 KiB for each byte of the patterns to build.
    Small(AhoCorasick),
    Large(Arc<DoubleArrayAhoCorasick<u32>>),
}

impl std::fmt::Debug for Automaton {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("Automaton")
    }
}

impl Hash for Substrings {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.patterns.hash(hasher);
    }
}

impl Literal {
    pub fn is_equal_to(&self, other: &Self) -> bool {
        let are_numbers = self.number.is_some() && !self.is_identifier && !other.is_identifier;
        self.text == other.text || (are_numbers && self.number == other.number)
    }

    pub fn new(text: &str, is_quoted: bool) -> Self {
        let text = normalize_facet_text(text);
        let number = Number::parse(&text).or_else(|| Number::from_text(&text));
        let timestamp = normalize_timestamp(&text);
        let has_unsigned_exponent = text.contains('e')
            && Number::parse(&text).is_some()
            && !text.contains("e+")
            && !text.contains("e-");
        Self {
            number,
            is_identifier: number.is_some()
                && (has_only_digit_groups(&text) || (is_quoted && has_unsigned_exponent)),
            written_timestamp: timestamp.is_some().then(|| text.clone()),
            text: timestamp.unwrap_or(text),
            is_quoted,
            written_list_id: None,
        }
    }

    /// Whether the literal, as the bound of a range, compares only numbers.
    pub fn is_unquoted_number(&self) -> bool {
        self.number.is_some() && !self.is_quoted
    }

    pub fn is_text(&self) -> bool {
        self.number.is_none()
    }

    /// Returns the JSON number that equals the literal.
    pub(super) fn get_equal_number(&self) -> Option<Number> {
        self.number.filter(|_| !self.is_identifier)
    }

    /// Returns the number whose other spellings in strings equal the literal, as `"7.50"` equals `7.5`.
    pub fn get_equal_quantity(&self) -> Option<Number> {
        self.number.filter(|_| {
            !self.is_quoted && is_quantity(&self.text) && Number::from_text(&self.text).is_some()
        })
    }

    /// Iterates over the identities of the values that equal the literal, apart from the strings of
    /// [`Self::get_equal_quantity`].
    pub fn iterate_equal_values(&self) -> impl Iterator<Item = ColumnValue<'_>> {
        let number = self.get_equal_number().map(ColumnValue::from_number);
        number.into_iter().chain([ColumnValue::from_text(&self.text, &self.text)])
    }

    fn collect_equal_codes(&self, column: &Column, ranges: &mut Vec<Range<u32>>) {
        if self.text.is_empty() {
            return ranges.push(BLANK_CODE..BLANK_ELEMENT_CODE + 1);
        }
        ranges.push(find_equal_strings(column, &self.text));
        if let Some(expected) = self.number {
            let is_by_value = self.get_equal_quantity().is_some();
            let codes = column.find_numbers(|number| number.cmp(&expected)).filter(|&code| {
                let text = column.get_normalized(code);
                match text.is_empty() {
                    true => !self.is_identifier,
                    false => text == self.text || (is_by_value && is_quantity(text)),
                }
            });
            ranges.extend(codes.map(to_range));
        }
    }
}

/// Returns the JSON number that equals `text` in quotes.
pub fn find_equal_number(text: &str) -> Option<Number> {
    Literal::new(text, true).get_equal_number()
}

impl Condition {
    pub fn from_prefix(text: &str) -> Self {
        Self::StartsWith(normalize_facet_text(text))
    }

    pub fn from_substring(text: &str) -> Self {
        match normalize_facet_text(text) {
            pattern if pattern.is_empty() => Self::StartsWith(pattern),
            pattern => {
                Self::Contains(Substrings { patterns: vec![pattern], automaton: OnceLock::new() })
            }
        }
    }

    /// Makes an `IN` or `CONTAINS` condition also match what `other`, of the same kind, matches.
    pub fn add_alternatives(&mut self, other: Self) {
        match (self, other) {
            (Self::In(literals), Self::In(others)) => literals.extend(others),
            (Self::Contains(texts), Self::Contains(others)) => {
                texts.patterns.extend(others.patterns);
                texts.automaton.take();
            }
            _ => unreachable!("only lists of one kind are merged"),
        }
    }

    /// Returns the feature that the condition needs and `features` lack, and its operators.
    pub fn find_missing_feature(
        &self,
        features: FilterFeatures,
    ) -> Option<(&'static str, &'static str)> {
        match self {
            Self::In(_) | Self::Spellings(_) if !features.equality => {
                Some(("equality", "`=`, `!=` and `IN`"))
            }
            Self::Range(..) if !features.comparison => {
                Some(("comparison", "`<`, `<=`, `>`, `>=` and `TO`"))
            }
            _ => None,
        }
    }

    /// Whether finding the codes or their documents costs enough to cache them.
    pub fn is_expensive(&self) -> bool {
        match self {
            Self::In(literals) => literals.len() > MAX_UNCACHED_LITERAL_COUNT,
            _ => matches!(self, Self::Contains(_)),
        }
    }

    /// Whether the condition is a range that compares only numbers.
    pub fn is_interval(&self) -> bool {
        let Self::Range(lower, upper) = self else { return false };
        [lower, upper]
            .iter()
            .any(|bound| matches!(bound, Included(it) | Excluded(it) if it.is_unquoted_number()))
    }

    /// Returns the JSON numbers that satisfy the condition, and also `second` if both are intervals.
    pub fn create_number_test(&self, second: Option<&Self>) -> NumberTest {
        let find_bounds = |condition: &Self| match condition {
            Self::Range(lower, upper) => convert_to_numbers(lower, upper),
            Self::Exists => Some((Unbounded, Unbounded)),
            _ => None,
        };
        match self {
            Self::In(literals) => NumberTest::from_numbers(
                literals.iter().filter_map(Literal::get_equal_number).collect(),
            ),
            _ => ([self].into_iter().chain(second).map(find_bounds).collect::<Option<_>>())
                .map_or(NumberTest::Numbers(Vec::new()), NumberTest::Ranges),
        }
    }

    /// Returns the codes of `column` that satisfy the condition.
    pub fn resolve_codes(&self, column: &Column) -> CodeSet {
        let mut ranges = Vec::new();
        match self {
            Self::Exists => ranges.push(OTHER_CODE..column.get_code_count()),
            Self::IsNull => ranges.push(to_range(NULL_CODE)),
            Self::IsEmpty => ranges.push(EMPTY_CONTAINER_CODE..BLANK_CODE + 1),
            Self::In(literals) => {
                literals.iter().for_each(|literal| literal.collect_equal_codes(column, &mut ranges))
            }
            Self::Spellings(spellings) => {
                for spelling in spellings {
                    let mut equal_codes = Vec::new();
                    Literal::new(spelling, true).collect_equal_codes(column, &mut equal_codes);
                    let codes = equal_codes.into_iter().flatten().filter(|&code| {
                        code >= FIRST_VALUE_CODE
                            && column.get_value(code).get_spelling() == **spelling
                    });
                    ranges.extend(codes.map(to_range));
                }
            }
            Self::Range(lower, upper) if self.is_interval() => {
                let codes =
                    find_numbers(column, lower, upper).expect("the parser has checked both bounds");
                return CodeSet::from_interval(column, codes);
            }
            Self::Range(lower, upper) => collect_range_codes(column, lower, upper, &mut ranges),
            Self::StartsWith(prefix) => {
                for prefix in list_spellings(prefix) {
                    let accented_codes =
                        ACCENTS.iter().filter(|_| !prefix.is_empty()).map(|accents| {
                            let [start, end] =
                                [accents.start, accents.end].map(|it| format!("{prefix}{it}"));
                            column.find_strings(|text| {
                                compare_to_range(
                                    text,
                                    Included(start.as_bytes()),
                                    Excluded(end.as_bytes()),
                                )
                            })
                        });
                    let prefix = prefix.as_bytes();
                    let compare = |text: &[u8]| text[..text.len().min(prefix.len())].cmp(prefix);
                    let is_match =
                        |code| column.get_written_text(code).as_bytes().starts_with(prefix);
                    collect_strings(
                        column,
                        column.find_strings(compare),
                        prefix.len(),
                        is_match,
                        &mut ranges,
                    );
                    for accented in accented_codes.filter(|codes| !codes.is_empty()) {
                        remove_codes(&mut ranges, accented);
                    }
                    ranges.extend(column.find_numeric_strings(compare).map(to_range));
                }
            }
            Self::Contains(substrings) => return substrings.resolve_codes(column),
            Self::Custom(condition, resolve_codes) => return resolve_codes(condition, column),
        }
        CodeSet::new(column, ranges)
    }
}

/// Lowercasing makes `Σ` a final `ς` only at the end of a word. At either end of `pattern`, that
/// depends on the text around a match, so this lists both forms there.
fn list_spellings(pattern: &str) -> Vec<String> {
    let mut spellings = vec![pattern.to_owned()];
    let mut letters = pattern.char_indices().filter(|(_, it)| it.is_alphabetic());
    for (offset, letter) in letters.next().into_iter().chain(letters.next_back()) {
        let other = match letter {
            'σ' => "ς",
            'ς' => "σ",
            _ => continue,
        };
        for mut spelling in spellings.clone() {
            spelling.replace_range(offset..offset + other.len(), other);
            spellings.push(spelling);
        }
    }
    spellings
}

impl Automaton {
    fn new(patterns: &[String]) -> Self {
        const MAX_SMALL_PATTERN_BYTES: usize = 64;
        const MESSAGE: &str = "a request's patterns fit an automaton";
        if patterns.iter().map(String::len).sum::<usize>() <= MAX_SMALL_PATTERN_BYTES {
            return Self::Small(AhoCorasick::new(patterns).expect(MESSAGE));
        }
        Self::Large(DoubleArrayAhoCorasick::new(patterns.iter().unique()).expect(MESSAGE).into())
    }

    /// Whether `text` has a match that no accent follows.
    fn has_exact_match(&self, text: &str) -> bool {
        let is_exact = |end: usize| {
            !text[end..].starts_with(|next| ACCENTS.iter().any(|it| it.contains(&next)))
        };
        match self {
            Self::Small(automaton) => {
                automaton.find_overlapping_iter(text).any(|it| is_exact(it.end()))
            }
            Self::Large(automaton) => {
                automaton.find_overlapping_no_suffix_iter(text).any(|it| is_exact(it.end()))
            }
        }
    }

    /// Returns the end of the match that ends first.
    fn find_end(&self, text: &[u8]) -> Option<usize> {
        match self {
            Self::Small(automaton) => Some(automaton.find(text)?.end()),
            Self::Large(automaton) => Some(automaton.find_iter(text).next()?.end()),
        }
    }
}

impl Substrings {
    fn get_automaton(&self) -> &Automaton {
        self.automaton.get_or_init(|| {
            let spellings = self.patterns.iter().flat_map(|it| list_spellings(it));
            Automaton::new(&Vec::from_iter(spellings))
        })
    }

    /// Whether `text` has a pattern, even one that an accent follows.
    pub fn occurs_in(&self, text: &str) -> bool {
        self.get_automaton().find_end(text.as_bytes()).is_some()
    }

    fn resolve_codes(&self, column: &Column) -> CodeSet {
        let automaton = self.get_automaton();
        let timestamps = column.get_timestamps().map_or(0..0, |layout| layout.codes.clone());
        let others = column.search_texts(|texts| automaton.find_end(texts));
        let others = others.filter(|code| !timestamps.contains(code)).filter(|&code| {
            let text = column.get_normalized(code);
            text.is_ascii() || automaton.has_exact_match(text)
        });
        // Other strings can sort between two timestamps.
        let is_match = |&code: &u32| {
            let text = column.get_written_text(code);
            self.occurs_in(&text) && (text.is_ascii() || automaton.has_exact_match(&text))
        };
        CodeSet::from_sorted(
            column,
            others.merge(timestamps.clone().filter(is_match)).map(to_range),
        )
    }
}

/// Returns `None` if a bound is no number.
pub(super) fn convert_to_numbers(
    lower: &Bound<Literal>,
    upper: &Bound<Literal>,
) -> Option<(Bound<Number>, Bound<Number>)> {
    let convert = |bound: &Bound<Literal>| match bound {
        Included(literal) => literal.number.map(Included),
        Excluded(literal) => literal.number.map(Excluded),
        Unbounded => Some(Unbounded),
    };
    convert(lower).zip(convert(upper))
}

/// Returns `None` if a bound is no number.
fn find_numbers(
    column: &Column,
    lower: &Bound<Literal>,
    upper: &Bound<Literal>,
) -> Option<Range<u32>> {
    let (lower, upper) = convert_to_numbers(lower, upper)?;
    Some(column.find_numbers(|number| compare_to_range(number, lower, upper)))
}

/// Collects the codes of a range that also compares text.
fn collect_range_codes(
    column: &Column,
    lower: &Bound<Literal>,
    upper: &Bound<Literal>,
    ranges: &mut Vec<Range<u32>>,
) {
    let [lower_text, upper_text] =
        [lower, upper].map(|it| it.as_ref().map(|it| it.text.as_bytes()));
    let compare_text = |text: &[u8]| compare_to_range(text, lower_text, upper_text);
    // A timestamp compares with another by instant, and with any other bound as it is written.
    let [lower_length, upper_length] = [lower, upper].map(|bound| match bound {
        Included(literal) | Excluded(literal) if literal.written_timestamp.is_none() => {
            literal.text.len()
        }
        _ => 0,
    });
    let is_match = |code| {
        let (written, instant) = (column.get_written_text(code), column.get_normalized_bytes(code));
        let select_text = |length| if length == 0 { instant } else { written.as_bytes() };
        compare_to_range(select_text(lower_length), lower_text, Unbounded).is_eq()
            && compare_to_range(select_text(upper_length), Unbounded, upper_text).is_eq()
    };
    let strings = column.find_strings(compare_text);
    collect_strings(column, strings, lower_length.max(upper_length), is_match, ranges);
    match find_numbers(column, lower, upper) {
        Some(codes) => ranges.push(codes),
        None => ranges.extend(column.find_numeric_strings(compare_text).map(to_range)),
    }
}

/// Collects `codes`, which a comparison of `compared_length` bytes of normalized texts has found.
/// A timestamp is written at most a day from its normalized text, so `is_match` decides about those
/// within two dates of either end.
fn collect_strings(
    column: &Column,
    codes: Range<u32>,
    compared_length: usize,
    is_match: impl Fn(u32) -> bool,
    ranges: &mut Vec<Range<u32>>,
) {
    let is_affected = |layout: &&TimestampLayout| {
        compared_length > if layout.has_offsets { 0 } else { DATE_TIME_LENGTH }
    };
    let Some(TimestampLayout { codes: timestamps, .. }) =
        column.get_timestamps().filter(is_affected)
    else {
        return ranges.push(codes);
    };
    let count_near_codes = |codes: &mut dyn Iterator<Item = u32>| {
        let (mut date_count, mut last_date) = (0, None);
        let is_near = |&code: &u32| {
            let value = column.get_value(code);
            let date = value.normalized.get(..10).filter(|_| value.is_timestamp());
            date_count +=
                usize::from(date.is_some() && std::mem::replace(&mut last_date, date) != date);
            date_count <= 2
        };
        codes.take_while(is_near).count() as u32
    };
    let [first, last] = [codes.start, codes.end].map(|bound| {
        let bound = bound.clamp(timestamps.start, timestamps.end);
        bound - count_near_codes(&mut (timestamps.start..bound).rev())
            ..bound + count_near_codes(&mut (bound..timestamps.end))
    });
    let certain = [codes.start..first.start, first.end..last.start, last.end..codes.end];
    ranges.extend(certain.map(|range| range.start.max(codes.start)..range.end.min(codes.end)));
    let near_codes = first.clone().chain(last.start.max(first.end)..last.end);
    ranges.extend(near_codes.filter(|&code| is_match(code)).map(to_range));
}

fn remove_codes(ranges: &mut Vec<Range<u32>>, removed: Range<u32>) {
    let split =
        |it: Range<u32>| [it.start..it.end.min(removed.start), it.start.max(removed.end)..it.end];
    *ranges = ranges.drain(..).flat_map(split).filter(|it| !it.is_empty()).collect();
}

fn to_range(code: u32) -> Range<u32> {
    code..code + 1
}

/// Returns `Less` below the range, `Equal` inside it and `Greater` above it.
fn compare_to_range<T: Ord>(value: T, lower: Bound<T>, upper: Bound<T>) -> Ordering {
    match (lower, upper) {
        (Included(bound), _) if value < bound => Ordering::Less,
        (Excluded(bound), _) if value <= bound => Ordering::Less,
        (_, Included(bound)) if value > bound => Ordering::Greater,
        (_, Excluded(bound)) if value >= bound => Ordering::Greater,
        _ => Ordering::Equal,
    }
}

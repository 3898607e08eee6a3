//! Writes `_formatted` and `_matchesPosition`.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ops::Range;

use foldhash::HashMap;
use lockstep_codec::encoding::find_json_string_delimiter;
use lockstep_index::{IndexView, is_path_within, unescape_string};
use serde::Serialize;

use super::crop::{MAX_MATCH_COUNT, find_crop_piece, find_crop_range};
use super::matcher::{AttributeCell, Matcher};
use super::projection::{AttributeSet, Coverage, Projection};
use crate::json::{write_key, write_separator, write_value};
use crate::request::HitOptions;
use crate::response_size::reserve_response_bytes;

const DEFAULT_CROP_LENGTH: usize = 10;
/// Shorter values repeat in a page, as the makes and years of fitment do, and are formatted once.
const MEMO_KEY_BYTES: usize = 32;
/// The formatter adds no value once the keys and the results of the earlier ones have this size.
const MAX_MEMO_BYTES: usize = 64 << 10;

/// How the values at one path are formatted.
pub(super) struct FormatRule {
    highlighted: Coverage,
    crop_length: Option<usize>,
    /// Whether nothing in the value is cropped or excluded.
    is_whole: bool,
    attribute: AttributeCell,
    /// By the escaped text of a value and zeros, the range of its result in [`Formatter::memo_bytes`].
    memo: RefCell<HashMap<[u8; MEMO_KEY_BYTES], Range<usize>>>,
}

/// Highlights and crops strings, and writes numbers as strings.
pub(super) struct Formatter<'a> {
    index: &'a IndexView,
    displayed: AttributeSet<'a>,
    retrieved: AttributeSet<'a>,
    highlighted: AttributeSet<'a>,
    cropped_names: Vec<String>,
    crop_lengths: Vec<usize>,
    pub matcher: Matcher<'a>,
    /// The crop marker and the two highlight tags, escaped for JSON.
    tags: [Vec<u8>; 3],
    memo_bytes: Vec<u8>,
    memo_count: usize,
}

impl<'a> Formatter<'a> {
    /// Returns `None` if `options` highlight and crop no displayed attribute of `index`.
    pub fn new(
        index: &'a IndexView,
        options: &'a HitOptions,
        [displayed, retrieved]: [AttributeSet<'a>; 2],
        create_matcher: impl FnOnce() -> Matcher<'a>,
    ) -> Option<Self> {
        let default_length = options.crop_length.unwrap_or(DEFAULT_CROP_LENGTH);
        let (cropped_names, crop_lengths): (Vec<_>, Vec<_>) =
            (options.attributes_to_crop.iter().flatten())
                .map(|text| {
                    let explicit = text
                        .rsplit_once(':')
                        .and_then(|(name, length)| Some((name, length.parse().ok()?)));
                    let (name, length) = explicit.unwrap_or((text, default_length));
                    (name.to_owned(), length)
                })
                .unzip();
        let highlighted_names = options.attributes_to_highlight.as_deref().unwrap_or_default();
        let is_needed = highlighted_names.iter().chain(&cropped_names).any(|name| {
            name == "*"
                || (displayed.get_coverage(name) != Coverage::None
                    && super::may_have_path(index, name))
        });
        is_needed.then(|| Self {
            index,
            displayed,
            retrieved,
            highlighted: AttributeSet::new(Some(highlighted_names)),
            cropped_names,
            crop_lengths,
            matcher: create_matcher(),
            memo_bytes: Vec::new(),
            memo_count: 0,
            tags: [
                (&options.crop_marker, "…"),
                (&options.highlight_pre_tag, "<em>"),
                (&options.highlight_post_tag, "</em>"),
            ]
            .map(|(tag, default)| {
                let mut escaped = Vec::new();
                write_escaped(tag.as_deref().unwrap_or(default), &mut escaped);
                escaped
            }),
        })
    }

    /// The last entry of `attributesToCrop` that covers `path` applies. A length of 0 disables it.
    fn get_crop_length(&self, path: &str) -> Option<usize> {
        let position = self
            .cropped_names
            .iter()
            .rposition(|name| name == "*" || is_path_within(path, name))?;
        Some(self.crop_lengths[position]).filter(|&length| length > 0)
    }

    /// Like [`Self::write_formatted`]. Copies the result for a short value that has occurred at `path`.
    fn write_memoized(
        &mut self,
        (path, rule): (&str, &FormatRule),
        escaped: &str,
        output: &mut Vec<u8>,
    ) {
        // The content of a JSON string has no zero byte.
        let key = (escaped.len() <= MEMO_KEY_BYTES).then(|| {
            let mut key = [0; MEMO_KEY_BYTES];
            key[..escaped.len()].copy_from_slice(escaped.as_bytes());
            key
        });
        let (mut memo, start) = (rule.memo.borrow_mut(), output.len());
        if let Some(range) = key.and_then(|key| memo.get(&key)) {
            self.matcher.charge_tokenization(escaped.len());
            return output.extend_from_slice(&self.memo_bytes[range.clone()]);
        }
        self.write_formatted((path, rule), (escaped, &unescape_string(escaped)), output);
        let range = self.memo_bytes.len()..self.memo_bytes.len() + output.len() - start;
        if let Some(key) =
            key.filter(|_| range.end + self.memo_count * MEMO_KEY_BYTES < MAX_MEMO_BYTES)
        {
            self.memo_bytes.extend_from_slice(&output[start..]);
            self.memo_count += 1;
            memo.insert(key, range);
        }
    }

    /// Writes the content of a JSON string, given its `escaped` and its unescaped `text`.
    fn write_formatted(
        &mut self,
        (path, rule): (&str, &FormatRule),
        (escaped, text): (&str, &str),
        output: &mut Vec<u8>,
    ) {
        let attribute = (path, &rule.attribute);
        let write_text = |piece: &str, output: &mut Vec<u8>| match text.len() == escaped.len() {
            true => output.extend_from_slice(piece.as_bytes()),
            false => write_escaped(piece, output),
        };
        let range = rule.crop_length.map_or(0..text.len(), |length| {
            let mut matches = Vec::new();
            self.matcher.visit_matches(attribute, text, |found| {
                matches.push(found);
                matches.len() < MAX_MATCH_COUNT
            });
            let piece = find_crop_piece(text, &matches, length);
            match self.matcher.charge_tokenization(piece.len()) {
                true => find_crop_range(self.index.tokenizer(), (text, piece), &matches, length),
                false => 0..0,
            }
        });
        let ([crop_marker, pre_tag, post_tag], mut offset) = (&self.tags, range.start);
        if range.start > 0 {
            output.extend_from_slice(crop_marker);
        }
        if rule.highlighted == Coverage::Full {
            self.matcher.visit_matches(attribute, text, |found| {
                let (start, end) = (found.start.max(offset), found.end.min(range.end));
                if start < end {
                    for (piece, tag) in [(offset..start, pre_tag), (start..end, post_tag)] {
                        write_text(&text[piece], output);
                        output.extend_from_slice(tag);
                    }
                    offset = end;
                }
                // An oversized response is refused after this hit, so it must not keep growing.
                found.end < range.end && reserve_response_bytes(output.len())
            });
        }
        write_text(&text[offset..range.end], output);
        if range.end < text.len() {
            output.extend_from_slice(crop_marker);
        }
    }
}

/// Copies the canonical `json` of an array or object, and encloses each number in quotes.
fn write_numbers_as_strings(json: &[u8], output: &mut Vec<u8>) {
    let (mut copied_end, mut offset) = (0, 0);
    while let Some(&byte) = json.get(offset) {
        offset += 1;
        if byte == b'"' {
            offset = find_string_end(json, offset);
        } else if byte == b'-' || byte.is_ascii_digit() {
            let start = offset - 1;
            offset += json[offset..].iter().take_while(|it| !b",]}".contains(it)).count();
            for piece in [&json[copied_end..start], &json[start..offset]] {
                output.extend_from_slice(piece);
                output.push(b'"');
            }
            copied_end = offset;
        }
    }
    output.extend_from_slice(&json[copied_end..]);
}

/// Returns the offset after the closing quote of the string whose content starts at `offset`.
#[inline]
fn find_string_end(json: &[u8], mut offset: usize) -> usize {
    loop {
        offset += json[offset..].first_chunk().map_or(0, find_json_string_delimiter);
        match json[offset] {
            b'"' => return offset + 1,
            b'\\' => offset += 2,
            _ => offset += 1,
        }
    }
}

/// Writes `text` as the content of a JSON string.
fn write_escaped(text: &str, output: &mut Vec<u8>) {
    let start = output.len();
    write_value(output, text);
    output.pop();
    output.remove(start);
}

/// Returns the still escaped text of a JSON string or number.
fn get_scalar_text(json: &str) -> Option<&str> {
    match json.as_bytes()[0] {
        b'"' => Some(&json[1..json.len() - 1]),
        b'-' | b'0'..=b'9' => Some(json),
        _ => None,
    }
}

impl Projection for Formatter<'_> {
    type Rule = FormatRule;

    fn create_rule(&self, path: &str) -> (Coverage, FormatRule) {
        let highlighted = self.highlighted.get_coverage(path);
        let cropped = AttributeSet::new(Some(&self.cropped_names)).get_coverage(path);
        let coverage = self.retrieved.get_coverage(path).max(highlighted).max(cropped);
        let crop_length = self.get_crop_length(path);
        let is_whole = cropped == Coverage::None && !self.displayed.may_exclude_nested(path);
        (
            coverage.min(self.displayed.get_coverage(path)),
            FormatRule {
                highlighted,
                crop_length,
                is_whole,
                attribute: AttributeCell::new(),
                memo: RefCell::default(),
            },
        )
    }

    #[inline]
    fn is_unchanged(rule: &FormatRule, json: &str) -> bool {
        rule.highlighted == Coverage::None && rule.crop_length.is_none() && json.starts_with('"')
    }

    #[inline]
    fn write_container(
        &mut self,
        (path, rule): (&str, &FormatRule),
        json: &str,
        output: &mut Vec<u8>,
    ) -> bool {
        let changes_only_numbers = rule.is_whole
            && (rule.highlighted == Coverage::None
                || !self.matcher.may_match_nested((path, &rule.attribute), json));
        if changes_only_numbers {
            write_numbers_as_strings(json.as_bytes(), output);
        }
        changes_only_numbers
    }

    #[inline]
    fn write_scalar(
        &mut self,
        (path, rule): (&str, &FormatRule),
        _: &[usize],
        json: &str,
        output: &mut Vec<u8>,
    ) {
        let Some(escaped) = get_scalar_text(json) else {
            return output.extend_from_slice(json.as_bytes());
        };
        output.push(b'"');
        let is_changed = rule.crop_length.is_some()
            || (rule.highlighted == Coverage::Full
                && self.matcher.may_match((path, &rule.attribute), escaped));
        if is_changed && reserve_response_bytes(output.len()) {
            self.write_memoized((path, rule), escaped, output);
        } else {
            output.extend_from_slice(escaped.as_bytes());
        }
        output.push(b'"');
    }
}

/// The byte range of one match.
#[derive(Serialize)]
struct MatchPosition<'a> {
    start: usize,
    length: usize,
    #[serde(skip_serializing_if = "<[_]>::is_empty")]
    indices: &'a [usize],
}

/// Collects the matches in all displayed attributes, and writes nothing.
pub(super) struct PositionCollector<'a> {
    pub displayed: AttributeSet<'a>,
    pub matcher: Matcher<'a>,
    /// By path, a JSON array that is not closed yet.
    pub positions: BTreeMap<String, Vec<u8>>,
    pub size_bytes: usize,
}

impl PositionCollector<'_> {
    /// Writes the member `_matchesPosition`, and starts over.
    pub fn write_positions(&mut self, output: &mut Vec<u8>) {
        write_key(output, "_matchesPosition");
        output.push(b'{');
        for (path, positions) in std::mem::take(&mut self.positions) {
            write_key(output, &path);
            output.extend_from_slice(&positions);
            output.push(b']');
        }
        output.push(b'}');
        self.size_bytes = 0;
    }
}

impl Projection for PositionCollector<'_> {
    type Rule = AttributeCell;

    fn create_rule(&self, path: &str) -> (Coverage, AttributeCell) {
        (self.displayed.get_coverage(path), AttributeCell::new())
    }

    fn is_unchanged(_: &AttributeCell, _: &str) -> bool {
        false
    }

    fn write_scalar(
        &mut self,
        attribute @ (path, _): (&str, &AttributeCell),
        array_indexes: &[usize],
        json: &str,
        _: &mut Vec<u8>,
    ) {
        let may_match = |escaped: &&str| self.matcher.may_match(attribute, escaped);
        let Some(escaped) = get_scalar_text(json).filter(may_match) else { return };
        self.matcher.visit_matches(attribute, &unescape_string(escaped), |found| {
            let positions = self.positions.entry(path.to_owned()).or_insert_with(|| vec![b'[']);
            let (start, length, previous_bytes) =
                (found.start, found.end - found.start, positions.len());
            write_separator(positions);
            write_value(positions, &MatchPosition { start, length, indices: array_indexes });
            self.size_bytes += positions.len() - previous_bytes;
            reserve_response_bytes(self.size_bytes)
        });
    }
}

//! Writes `_formatted` and `_matchesPosition`.

use std::collections::BTreeMap;

use lockstep_index::{IndexView, is_path_within, iterate_members, unescape_string};
use serde::Serialize;

use super::crop::find_crop_range;
use super::projection::{AttributeSet, Coverage, Projection};
use crate::json::write_value;
use crate::query::{Matcher, TextMatch};
use crate::request::HitOptions;
use crate::response_size::reserve_response_bytes;

const DEFAULT_CROP_LENGTH: usize = 10;

/// Highlights and crops strings, and writes numbers as strings.
pub(super) struct Formatter<'a> {
    index: &'a IndexView,
    options: &'a HitOptions,
    displayed: AttributeSet<'a>,
    retrieved: AttributeSet<'a>,
    highlighted: AttributeSet<'a>,
    cropped_names: Vec<String>,
    crop_lengths: Vec<usize>,
    matcher: Matcher<'a>,
    matches: Vec<TextMatch>,
    formatted_text: String,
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
            options,
            displayed,
            retrieved,
            highlighted: AttributeSet::new(Some(highlighted_names)),
            cropped_names,
            crop_lengths,
            matcher: create_matcher(),
            matches: Vec::new(),
            formatted_text: String::new(),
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

    fn format_text(
        &mut self,
        path: &str,
        text: &str,
        is_highlighted: bool,
        crop_length: Option<usize>,
    ) -> &str {
        self.matches.clear();
        self.matcher.find_matches(path, text, &mut self.matches);
        let range = match crop_length {
            Some(length) => find_crop_range(self.index.tokenizer(), text, &self.matches, length),
            None => 0..text.len(),
        };
        let crop_marker = self.options.crop_marker.as_deref().unwrap_or("…");
        let pre_tag = self.options.highlight_pre_tag.as_deref().unwrap_or("<em>");
        let post_tag = self.options.highlight_post_tag.as_deref().unwrap_or("</em>");

        let formatted = &mut self.formatted_text;
        formatted.clear();
        formatted.extend((range.start > 0).then_some(crop_marker));
        let mut offset = range.start;
        for found in self.matches.iter().filter(|_| is_highlighted) {
            let (start, end) = (found.start.max(offset), found.end.min(range.end));
            if start < end && reserve_response_bytes(formatted.len()) {
                formatted.extend([&text[offset..start], pre_tag, &text[start..end], post_tag]);
                offset = end;
            }
        }
        formatted.push_str(&text[offset..range.end]);
        formatted.extend((range.end < text.len()).then_some(crop_marker));
        formatted
    }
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
    fn is_unchanged(&self, path: &str, json: &str) -> bool {
        let is_string = |json: &str| json.starts_with('"');
        self.highlighted.get_coverage(path) == Coverage::None
            && self.get_crop_length(path).is_none()
            && (is_string(json) || (json.starts_with('[') && iterate_members(json).all(is_string)))
    }

    fn get_coverage(&self, path: &str) -> Coverage {
        let mut coverage = self.retrieved.get_coverage(path);
        if coverage != Coverage::Full {
            let cropped = AttributeSet::new(Some(&self.cropped_names));
            coverage =
                coverage.max(self.highlighted.get_coverage(path)).max(cropped.get_coverage(path));
        }
        coverage.min(self.displayed.get_coverage(path))
    }

    fn write_selected(&mut self, path: &str, _: &[usize], json: &str, output: &mut Vec<u8>) {
        let Some(escaped) = get_scalar_text(json) else {
            return output.extend_from_slice(json.as_bytes());
        };
        let is_highlighted = self.highlighted.get_coverage(path) == Coverage::Full;
        let crop_length = self.get_crop_length(path);
        // An oversized response is refused after this hit, so it must not keep growing by tags.
        if (is_highlighted || crop_length.is_some()) && reserve_response_bytes(output.len()) {
            write_value(
                output,
                self.format_text(path, &unescape_string(escaped), is_highlighted, crop_length),
            );
        } else {
            output.push(b'"');
            output.extend_from_slice(escaped.as_bytes());
            output.push(b'"');
        }
    }
}

/// The byte range of one match.
#[derive(Serialize)]
pub(super) struct MatchPosition {
    start: usize,
    length: usize,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    indices: Vec<usize>,
}

/// Collects the matches in all displayed attributes, and writes nothing.
pub(super) struct PositionCollector<'a> {
    pub displayed: AttributeSet<'a>,
    pub matcher: Matcher<'a>,
    pub positions: BTreeMap<String, Vec<MatchPosition>>,
}

impl Projection for PositionCollector<'_> {
    fn is_unchanged(&self, _: &str, _: &str) -> bool {
        false
    }

    fn get_coverage(&self, path: &str) -> Coverage {
        self.displayed.get_coverage(path)
    }

    fn write_selected(&mut self, path: &str, array_indexes: &[usize], json: &str, _: &mut Vec<u8>) {
        let Some(escaped) = get_scalar_text(json) else { return };
        let mut matches = Vec::new();
        self.matcher.find_matches(path, &unescape_string(escaped), &mut matches);
        if !matches.is_empty() {
            self.positions.entry(path.to_owned()).or_default().extend(matches.iter().map(
                |found| MatchPosition {
                    start: found.start,
                    length: found.end - found.start,
                    indices: array_indexes.to_vec(),
                },
            ));
        }
    }
}

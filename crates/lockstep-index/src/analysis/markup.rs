//! HTML tags, which are separators, and entities, which are read as their characters.

use std::borrow::Cow;
use std::ops::Range;

/// The length of `&CounterClockwiseContourIntegral;`.
const MAX_ENTITY_BYTES: usize = 33;

const INLINE_TAGS: &str = "a abbr b big cite code del em font i img ins kbd mark nobr q s small \
                           span strike strong sub sup tt u wbr";
const BLOCK_TAGS: &str = "article aside blockquote body br caption center col colgroup dd details \
                          div dl dt figcaption figure footer h1 h2 h3 h4 h5 h6 head header hr \
                          html iframe li main meta nav ol p pre section summary table tbody td \
                          tfoot th thead tr ul";

fn contains_name(names: &str, name: &str) -> bool {
    names.split(' ').any(|other| other == name)
}

pub(super) fn is_inline_tag(name: &str) -> bool {
    contains_name(INLINE_TAGS, name)
}

pub(super) fn is_block_tag(name: &str) -> bool {
    contains_name(BLOCK_TAGS, name)
}

/// If an entity starts at the `&` at `offset` of `text`, returns its length and its characters.
pub fn read_entity(text: &str, offset: usize) -> Option<(usize, Cow<'_, str>)> {
    let is_name_byte = |byte: &u8| byte.is_ascii_alphanumeric() || *byte == b'#';
    let name = text.as_bytes()[offset + 1..]
        .iter()
        .copied()
        .take(MAX_ENTITY_BYTES)
        .take_while(is_name_byte);
    let entity = text.get(offset..offset + name.count() + 2).filter(|it| it.ends_with(';'))?;
    // The library also decodes the start of `&notes;`. A feed in capitals has `&UUML;`.
    let is_whole = |characters: &Cow<'_, str>| !characters.ends_with(';') || characters == ";";
    let characters = Some(htmlize::unescape(entity))
        .filter(is_whole)
        .or_else(|| Some(htmlize::unescape(entity.to_ascii_lowercase())).filter(is_whole))?;
    // The names of mathematical and other rare symbols occur in plain text, as in `male&female;`.
    let is_common = |it: char| {
        it.is_alphabetic()
            || matches!(it, '\0'..='\u{24F}' | '\u{2000}'..='↓' | '−' | '≈' | '≤' | '≥')
    };
    let is_plain_text = !entity.starts_with("&#")
        && text[..offset].ends_with(char::is_alphabetic)
        && !characters.starts_with(is_common);
    (!is_plain_text).then_some((entity.len(), characters))
}

/// A text whose entities are replaced by their characters.
pub(super) struct DecodedText {
    pub text: String,
    /// The range of each entity in `text` and in the original.
    entities: Vec<[Range<usize>; 2]>,
}

impl DecodedText {
    /// Returns `None` if `original` has no entity.
    #[inline]
    pub fn new(original: &str) -> Option<Self> {
        memchr::memchr(b'&', original.as_bytes()).and_then(|_| Self::decode_entities(original))
    }

    fn decode_entities(original: &str) -> Option<Self> {
        let (mut text, mut entities, mut end) = (String::new(), Vec::new(), 0);
        for (start, _) in original.match_indices('&') {
            let Some((length, characters)) = read_entity(original, start) else { continue };
            text.reserve(original.len() - end);
            text.extend([&original[end..start], &characters]);
            end = start + length;
            entities.push([text.len() - characters.len()..text.len(), start..end]);
        }
        (end > 0).then(|| Self { text: text + &original[end..], entities })
    }

    /// Maps an `offset` in `text` to the original.
    pub fn locate(&self, offset: usize) -> usize {
        let count = self.entities.partition_point(|[decoded, _]| decoded.start <= offset);
        self.entities[..count].last().map_or(offset, |[decoded, original]| {
            offset
                .checked_sub(decoded.end)
                .map_or(original.start, |distance| original.end + distance)
        })
    }
}

#[inline]
pub(super) fn decode_entities(text: &str) -> Cow<'_, str> {
    DecodedText::new(text).map_or(text.into(), |decoded| decoded.text.into())
}

//! The HTML tags and entities that are separators.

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

/// `text` begins with `&` and ends with `;`. The entities of most symbols do not count, because
/// their names occur in plain text, as in `male&female; piston&ring;`.
pub(super) fn is_entity(text: &str) -> bool {
    let name = &text[1..text.len() - 1];
    let is_number = |prefix: &str, radix: u32| {
        name.strip_prefix(prefix).is_some_and(|code| u32::from_str_radix(code, radix).is_ok())
    };
    let is_text_character = |character: char| matches!(character, '\0'..='\u{24F}' | 'Α'..='ω' | '\u{2000}'..='↓' | '−' | '≈' | '≤' | '≥');
    is_number("#", 10)
        || is_number("#x", 16)
        || (htmlize::ENTITIES.get(text.as_bytes()))
            .is_some_and(|bytes| String::from_utf8_lossy(bytes).starts_with(is_text_character))
}

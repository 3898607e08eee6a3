//! The HTML tags and entities that are separators.

const INLINE_TAGS: &str = "a b big code em font i img mark s small span strong sub sup u";
const BLOCK_TAGS: &str = "blockquote br center dd div dl dt h1 h2 h3 h4 h5 h6 hr li ol p pre table \
                          tbody td th thead tr ul";
const VERSION_3_INLINE_TAGS: &str = "abbr cite del ins kbd nobr q strike tt wbr";
const VERSION_3_BLOCK_TAGS: &str = "article aside body caption col colgroup details figcaption \
                                    figure footer head header html iframe main meta nav section \
                                    summary tfoot";
const VERSION_2_ENTITIES: &str =
    "amp apos bull copy deg gt ldquo lsquo lt mdash nbsp ndash quot rdquo reg rsquo trade";
const MAX_VERSION_2_ENTITY_BYTES: usize = 9;

fn contains_name(names: &str, name: &str) -> bool {
    names.split(' ').any(|other| other == name)
}

pub(super) fn is_inline_tag(name: &str, is_version_2: bool) -> bool {
    contains_name(INLINE_TAGS, name) || !is_version_2 && contains_name(VERSION_3_INLINE_TAGS, name)
}

pub(super) fn is_block_tag(name: &str, is_version_2: bool) -> bool {
    contains_name(BLOCK_TAGS, name) || !is_version_2 && contains_name(VERSION_3_BLOCK_TAGS, name)
}

/// `text` begins with `&` and ends with `;`. The entities of most symbols do not count, because
/// their names occur in plain text, as in `male&female; piston&ring;`.
pub(super) fn is_entity(text: &str, is_version_2: bool) -> bool {
    let name = &text[1..text.len() - 1];
    let is_number = |prefix: &str, radix: u32| {
        name.strip_prefix(prefix).is_some_and(|code| u32::from_str_radix(code, radix).is_ok())
    };
    if is_version_2 {
        return text.len() <= MAX_VERSION_2_ENTITY_BYTES
            && (is_number("#", 10) || contains_name(VERSION_2_ENTITIES, name));
    }
    let is_text_character = |character: char| matches!(character, '\0'..='\u{24F}' | 'Α'..='ω' | '\u{2000}'..='↓' | '−' | '≈' | '≤' | '≥');
    is_number("#", 10)
        || is_number("#x", 16)
        || (htmlize::ENTITIES.get(text.as_bytes()))
            .is_some_and(|bytes| String::from_utf8_lossy(bytes).starts_with(is_text_character))
}

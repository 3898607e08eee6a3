//! The text of queries.

use super::{Part, Random};

/// Words of `part`, as a shop types them: in lower case and without accents.
pub(super) fn generate_text(part: &Part, random: &mut Random) -> String {
    let stable_words: Vec<_> = part.description.rsplit(' ').skip(1).collect();
    let Part { brand, category, name, .. } = part;
    let word = random.choose_item(&stable_words);
    let text = match random.sample_below(6) {
        0 => name.clone(),
        1 => format!("{brand} {category}"),
        2 => format!("{category} {word}"),
        3 => format!("{word} {category}"),
        4 => format!("{brand} {category} {word}"),
        _ => format!("{word} {}", random.choose_item(&stable_words)),
    };
    text.to_ascii_lowercase().replace('é', "e")
}

/// What has been typed of the ASCII `text` at some keystroke. Long prefixes are more likely.
pub(super) fn sample_prefix(text: &str, random: &mut Random) -> String {
    let lengths = [(); 2].map(|()| 1 + random.sample_below(text.len() as u64) as usize);
    text[..lengths[0].max(lengths[1])].trim_end().to_owned()
}

/// Makes one edit after the first letter of a word that is long enough to tolerate it.
pub(crate) fn insert_typo(text: &str, random: &mut Random) -> String {
    let mut words: Vec<String> = text.split(' ').map(Into::into).collect();
    let eligible: Vec<_> = (0..words.len())
        .filter(|position| words[*position].len() >= 5 && words[*position].is_ascii())
        .collect();
    if !eligible.is_empty() {
        let word = &mut words[random.choose_item(&eligible)];
        let offset = 1 + random.sample_below(word.len() as u64 - 2) as usize;
        let letter = char::from(b'a' + random.sample_below(26) as u8);
        let removed = word.remove(offset);
        match random.sample_below(4) {
            0 if word.len() >= 5 => {}
            1 => word.insert(offset + 1, removed),
            2 => word.insert_str(offset, &format!("{letter}{removed}")),
            _ => word.insert(offset, letter),
        }
    }
    words.join(" ")
}

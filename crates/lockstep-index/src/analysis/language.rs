//! English plurals, which every index matches, and the stems and compounds of `localizedAttributes`.

use super::tokens::push_short_text;
use std::borrow::Cow;

use charabia::segmenter::{GermanSegmenter, Segmenter};
use compact_str::CompactString;
use rust_stemmers::{Algorithm, Stemmer};
use smallvec::SmallVec;

use super::markup::decode_entities;
use super::normalize_text;
use crate::Locale;

/// In letters of the plural.
const MIN_PLURAL_LENGTH: usize = 4;
/// In letters. Shorter pieces of a compound are mostly linking letters and endings.
const MIN_PART_LENGTH: usize = 3;

const SOFT_HYPHEN: char = '\u{AD}';

/// Endings of a singular and of its plural. The last pair applies to any word.
const PLURAL_ENDINGS: [(&str, &str); 10] = [
    ("s", "ses"),
    ("x", "xes"),
    ("z", "zes"),
    ("ch", "ches"),
    ("sh", "shes"),
    ("o", "oes"),
    ("y", "ies"),
    ("f", "ves"),
    ("ife", "ives"),
    ("", "s"),
];

/// The words that are an English plural of `word`, or that it is a plural of. Most do not exist.
pub fn list_plural_forms(word: &str) -> impl Iterator<Item = CompactString> {
    // A word of `dictionary` may have digits and separators, as `o-ring` and `4x4` do.
    let is_english = word.is_ascii()
        && word.ends_with(|last: char| last.is_ascii_alphanumeric())
        && word.bytes().any(|byte| byte.is_ascii_lowercase());
    let mut forms = SmallVec::<[CompactString; 4]>::new();
    for &(singular, plural) in if is_english { &PLURAL_ENDINGS[..] } else { &[] } {
        for (from, to) in [(singular, plural), (plural, singular)] {
            // Comparing the last bytes first avoids most calls of `memcmp`.
            if (from.is_empty() || from.as_bytes().last() == word.as_bytes().last())
                && let Some(stem) = word.strip_suffix(from)
                && stem.len() + plural.len() >= MIN_PLURAL_LENGTH
                && (plural != "s"
                    || stem.ends_with(|last: char| last != 's' && last.is_alphanumeric()))
            {
                forms.push(CompactString::new(stem) + to);
            }
        }
    }
    forms.into_iter()
}

/// Appends a form of `word` that its regular English singular and plural share.
#[inline]
pub(super) fn push_inflection_free(word: &str, output: &mut String) {
    let is_long = |word: &str| word.len() >= MIN_PLURAL_LENGTH;
    let word = match word.strip_suffix('s') {
        Some(stem) if is_long(word) && !stem.ends_with('s') => stem,
        _ => word,
    };
    match word.as_bytes() {
        [.., b'e'] if is_long(word) => push_short_text(output, &word[..word.len() - 1]),
        [.., b'y'] if is_long(word) => output.extend([&word[..word.len() - 1], "i"]),
        _ => push_short_text(output, word),
    }
}

/// A language that has a stemmer.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Language(Algorithm);

impl Language {
    pub fn from_locale(locale: Locale) -> Option<Self> {
        Some(Self(match locale.get_code() {
            "dan" => Algorithm::Danish,
            "deu" => Algorithm::German,
            "eng" => Algorithm::English,
            "fin" => Algorithm::Finnish,
            "fra" => Algorithm::French,
            "ita" => Algorithm::Italian,
            "nld" => Algorithm::Dutch,
            "nob" => Algorithm::Norwegian,
            "por" => Algorithm::Portuguese,
            "rus" => Algorithm::Russian,
            "spa" => Algorithm::Spanish,
            "swe" => Algorithm::Swedish,
            _ => return None,
        }))
    }

    /// The distinct languages of `locales`, in order.
    pub fn from_locales(locales: &[Locale]) -> Vec<Self> {
        let mut languages = Vec::new();
        for language in locales.iter().copied().filter_map(Self::from_locale) {
            if !languages.contains(&language) {
                languages.push(language);
            }
        }
        languages
    }

    /// Spells the normalized `word` as if its `ae`, `oe` and `ue` had been German umlauts.
    pub fn transliterate(self, word: &str) -> Cow<'_, str> {
        let digraphs = [("ae", "a"), ("oe", "o"), ("ue", "u")].into_iter();
        (digraphs.filter(|(digraph, _)| self.0 == Algorithm::German && word.contains(digraph)))
            .fold(word.into(), |word, (digraph, vowel)| word.replace(digraph, vowel).into())
    }

    /// The stem of the normalized `word`. Shops often omit accents, so the stemmer never sees any.
    pub fn compute_stem(self, word: &str) -> String {
        let mut word = self.transliterate(word);
        // Plurals that the stemmers do not reduce to the stem of their singular.
        let endings: &[_] = match self.0 {
            Algorithm::French => &[("yaux", "yau"), ("oux", "ou")],
            Algorithm::Spanish => &[("ces", "z")],
            _ => &[],
        };
        if let Some((stem, ending)) = endings
            .iter()
            .find_map(|(plural, singular)| Some((word.strip_suffix(plural)?, *singular)))
        {
            word = [stem, ending].concat().into();
        }
        Stemmer::create(self.0).stem(&word).into_owned()
    }

    /// The normalized parts of a compound, given as it was written, and its shorter endings:
    /// `Innenraumluftfilter` has `luft`, `filter` and `luftfilter`, among others.
    pub(super) fn split_compound(self, original: &str) -> Vec<String> {
        if self.0 != Algorithm::German || original.len() < 2 * MIN_PART_LENGTH {
            return Vec::new();
        }
        let lowercase = decode_entities(original).replace(SOFT_HYPHEN, "").to_lowercase();
        let parts: Vec<_> = GermanSegmenter.segment_str(&lowercase).map(normalize_text).collect();
        let endings = (1..parts.len().saturating_sub(1)).map(|start| parts[start..].concat());
        let beginnings = (2..parts.len()).map(|end| parts[..end].concat());
        let all_parts =
            parts.iter().filter(|_| parts.len() > 1).cloned().chain(endings).chain(beginnings);
        all_parts.filter(|part| part.len() >= MIN_PART_LENGTH || part == "ol").collect()
    }
}

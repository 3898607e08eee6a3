//! What an attribute's name and the settings say about its part in matching and ranking.

use std::borrow::Cow;

use compact_str::CompactString;
use foldhash::HashSet;

use crate::{Settings, is_path_within, iterate_parent_paths};

/// Ends the name of a field that stands for all keys of an object that look like data.
pub const ANY_KEY_SUFFIX: &str = ".*";

const TITLE_NAMES: [&str; 2] = ["title", "name"];
const PRODUCT_NAMES: [&str; 7] =
    ["product", "part", "item", "article", "display", "listing", "full"];
const TITLE_SYNONYMS: [&str; 11] = [
    "label",
    "designation",
    "headline",
    "titel",
    "titre",
    "titulo",
    "nom",
    "nombre",
    "bezeichnung",
    "artikelbezeichnung",
    "libelle",
];
/// `brandName` and the like name something other than the document.
const OTHER_NAMES: [&str; 17] = [
    "brand",
    "manufacturer",
    "mfr",
    "supplier",
    "vendor",
    "seller",
    "shop",
    "store",
    "warehouse",
    "make",
    "model",
    "vehicle",
    "color",
    "colour",
    "file",
    "image",
    "user",
];
const CATEGORY_NAMES: [&str; 11] = [
    "category",
    "categories",
    "subcategory",
    "class",
    "type",
    "department",
    "taxonomy",
    "kategorie",
    "warengruppe",
    "categorie",
    "categoria",
];

const CODE_NAMES: [&str; 13] = [
    "sku",
    "skus",
    "mpn",
    "oem",
    "ean",
    "upc",
    "gtin",
    "number",
    "numbers",
    "partnumber",
    "reference",
    "references",
    "artikelnummer",
];

/// `numberOfDoors` and `oemPrice` hold no part number.
const QUANTITY_NAMES: [&str; 6] = ["of", "price", "cost", "stock", "count", "quantity"];

/// Later searchable attributes share this rank.
const MAX_ATTRIBUTE_RANK: usize = 14;

/// The lowercase words of a path in snake, kebab or camel case.
fn split_path_words(path: &str) -> Vec<String> {
    let mut spaced = String::with_capacity(path.len() + 4);
    let mut is_after_lowercase = false;
    for character in path.chars() {
        spaced.extend((is_after_lowercase && character.is_uppercase()).then_some('_'));
        super::push_normalized(character, &mut spaced);
        is_after_lowercase = character.is_lowercase();
    }
    let words = spaced.split(|character: char| !character.is_alphabetic());
    words.filter(|word| !word.is_empty()).map(str::to_owned).collect()
}

/// Whether the attribute at `path` classifies a document, judging by its name.
pub fn is_category_attribute(path: &str) -> bool {
    split_path_words(path).iter().any(|word| CATEGORY_NAMES.contains(&&**word))
}

/// Whether `path` has a word such as `sku`, and no later word names something else, as in `oemBrand`.
pub(crate) fn has_part_number_name(path: &str) -> bool {
    // Each indexed price and stock level passes here, and this test allocates nothing.
    let starts_name = |bytes: &[u8]| {
        let bytes = [0, 1, 2].map(|index| bytes[index].to_ascii_lowercase());
        CODE_NAMES.iter().any(|name| name.as_bytes().starts_with(&bytes))
    };
    if path.is_ascii() && !path.as_bytes().windows(3).any(starts_name) {
        return false;
    }
    let words = split_path_words(path);
    let Some(index) = words.iter().rposition(|word| CODE_NAMES.contains(&&**word)) else {
        return false;
    };
    let other_names = [&QUANTITY_NAMES[..], &TITLE_NAMES, &OTHER_NAMES, &CATEGORY_NAMES];
    words[index + 1..].iter().all(|word| other_names.iter().all(|it| !it.contains(&&**word)))
}

/// Whether `path` ends with a word such as `sku`, or with one and a word such as the `no` of `oem_no`.
pub(crate) fn ends_with_part_number_name(path: &str) -> bool {
    let mut words = split_path_words(path);
    words.pop_if(|last| matches!(last.as_str(), "no" | "nr" | "id" | "code" | "codes"));
    words.last().is_some_and(|last| CODE_NAMES.contains(&last.as_str()))
}

/// Whether the last key of `path` has a part number name, and is no data as `SKU10042` is.
pub(crate) fn has_part_number_key(path: &str) -> bool {
    let key = path.rsplit_once('.').map_or(path, |(_, key)| key);
    has_part_number_name(key) && !is_data_key(key)
}

fn is_data_key(key: &str) -> bool {
    let digit_count = key.bytes().filter(u8::is_ascii_digit).count();
    digit_count >= 4 || (digit_count > 0 && key.len() >= 6 && !key.contains(char::is_lowercase))
}

/// How surely the name `path` denotes a title. Lower is surer.
fn rate_title_name(path: &str) -> Option<u8> {
    let owned_words = split_path_words(path);
    let mut words: Vec<&str> = owned_words.iter().map(String::as_str).collect();
    // A language code, as in `title_de`.
    words.pop_if(|last| last.len() == 2 && *last != "id" && *last != "no" && owned_words.len() > 1);
    let is_title = |word: &str| TITLE_NAMES.contains(&word);
    let is_product = |word: &str| PRODUCT_NAMES.contains(&word);
    let is_foreign = |word: &&str| OTHER_NAMES.contains(word) || CATEGORY_NAMES.contains(word);
    let is_compound =
        |word: &str| TITLE_NAMES.iter().any(|name| word.strip_suffix(name).is_some_and(is_product));
    match words[..] {
        [word] if is_title(word) || is_compound(word) => Some(0),
        [first, last] if is_product(first) && is_title(last) => Some(0),
        [word] if TITLE_SYNONYMS.contains(&word) => Some(1),
        [.., last] if is_title(last) && !path.contains('.') && !words.iter().any(is_foreign) => {
            Some(1)
        }
        _ => None,
    }
}

/// The attribute that is the title because `searchableAttributes` lists it first, and lists none
/// with the name of a title.
pub(crate) fn find_fallback_title(settings: &Settings) -> Option<&str> {
    let attributes = settings.searchable_attributes.iter().map(String::as_str);
    let part_numbers =
        HashSet::from_iter(settings.part_number_attributes.iter().map(String::as_str));
    let mut attributes = attributes.filter(|&attribute| {
        !iterate_parent_paths(attribute).chain([attribute]).any(|path| part_numbers.contains(path))
            && !has_part_number_name(attribute)
    });
    let is_unnamed = attributes.clone().all(|it| it != "*" && rate_title_name(it).is_none());
    attributes.next().filter(|_| is_unnamed)
}

/// A document's titles are its searchable strings with the lowest priority. `Some(None)` means that
/// a string at `path` is the title if no other is, and it is the first that looks like one.
/// `fallback_title` is the result of [`find_fallback_title`].
pub(crate) fn get_title_priority(
    settings: &Settings,
    fallback_title: Option<&str>,
    path: &str,
) -> Option<Option<u8>> {
    if settings.is_part_number(path) || has_part_number_name(path) {
        return None;
    }
    let attribute = &settings.searchable_attributes[settings.get_searchable_rank(path)?];
    if attribute != "*" {
        let is_fallback = || fallback_title == Some(attribute);
        return rate_title_name(attribute).or_else(|| is_fallback().then_some(2)).map(Some);
    }
    let is_foreign = |word: &String| {
        let word = word.as_str();
        OTHER_NAMES.contains(&word)
            || CATEGORY_NAMES.contains(&word)
            || matches!(word, "id" | "sku" | "url")
    };
    rate_title_name(path)
        .map(Some)
        .or_else(|| (!split_path_words(path).iter().any(is_foreign)).then_some(None))
}

/// Whether a string at `path` is a title because of its name or of `searchableAttributes`.
pub fn is_title_attribute(settings: &Settings, path: &str) -> bool {
    get_title_priority(settings, find_fallback_title(settings), path).flatten().is_some()
}

/// The name under which the text index stores the searchable `path`. An object that is keyed by
/// part number would add a field for each document, so such keys share one.
pub(crate) fn get_field_name<'a>(settings: &Settings, path: &'a str) -> Cow<'a, str> {
    let parent = (path.match_indices('.'))
        .find(|(offset, _)| path[offset + 1..].split('.').next().is_some_and(is_data_key))
        .map(|(offset, _)| &path[..offset]);
    let is_named = |parent: &str| {
        let mut attributes =
            settings.searchable_attributes.iter().chain(&settings.part_number_attributes);
        attributes.any(|attribute| {
            is_path_within(path, attribute) && attribute.len() > parent.len().max(1)
        })
    };
    parent
        .filter(|parent| !is_named(parent))
        .map_or(path.into(), |it| [it, ANY_KEY_SUFFIX].concat().into())
}

/// Returns the term of `Namespace::PartialCodes` for a value at `path` under a key
/// that looks like data. It has the last characters in reverse, so the term of a suffix of `path` is a
/// prefix of it. Returns `None` for a last digit, which most such paths have.
pub fn create_path_suffix_term(path: &str) -> Option<CompactString> {
    const MAX_SUFFIX_CHARACTERS: usize = 8;
    let characters = path.chars().rev().take_while(|it| !it.is_ascii_digit() && !it.is_control());
    let mut suffix = characters.take(MAX_SUFFIX_CHARACTERS).peekable();
    suffix.peek()?;
    // No key of a part number has a `*`, and a prefix needs three bytes.
    Some("**".chars().chain(suffix).collect())
}

/// What ranking needs to know about the attribute of a match.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct AttributeRole {
    pub is_searched: bool,
    /// Zero for a title, and otherwise from 1, in the order of `searchableAttributes`.
    pub rank: u8,
    /// The result of [`super::classify_title_length`] for a title, and otherwise zero.
    pub title_length: u8,
    pub is_category: bool,
    /// It is one of `partNumberAttributes`, or has the name of a part number.
    pub is_part_number: bool,
    /// It is one of `partNumberAttributes`, whose values are never text.
    pub is_declared: bool,
    pub is_localized: bool,
    pub allows_typos: bool,
}

impl AttributeRole {
    pub fn new(settings: &Settings, path: &str, title_length: u8) -> Self {
        let (rank, is_declared) =
            (settings.get_searchable_rank(path), settings.is_part_number(path));
        let mut exact_attributes = settings.typo_tolerance.disable_on_attributes.iter();
        Self {
            is_searched: rank.is_some(),
            rank: if title_length > 0 {
                0
            } else {
                rank.unwrap_or(0).min(MAX_ATTRIBUTE_RANK) as u8 + 1
            },
            title_length,
            is_category: title_length == 0 && is_category_attribute(path),
            is_part_number: is_declared || has_part_number_name(path),
            is_declared,
            is_localized: !settings.get_locales(path).is_empty(),
            allows_typos: !is_declared && !exact_attributes.any(|it| is_path_within(path, it)),
        }
    }
}

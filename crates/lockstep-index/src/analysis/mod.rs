//! Turns documents and queries into terms. docs/search.md describes the rules.
//!
//! The `tokenizer` splits text that `folding` has normalized into words and numbers. `terms` derives
//! the index terms of a value from its tokens, with the help of `language` and `codes`, and
//! `attributes` decides which part an attribute plays. Every result depends only on the text and the
//! settings, never on other documents. A change to any of them, the libraries' Unicode tables and
//! dictionaries included, raises `versions::TEXT_SECTION`, so that nodes rebuild their sections.
//! No task's result may depend on this module, because logged tasks are replayed by later releases.

mod attributes;
mod codes;
mod dictionary;
mod folding;
mod language;
mod markup;
mod numbers;
mod settings;
mod synonyms;
mod terms;
#[cfg(test)]
mod tests;
mod tokenizer;
mod tokens;

pub use attributes::{
    ANY_KEY_SUFFIX, AttributeRole, create_path_suffix_term, is_category_attribute,
    is_title_attribute,
};
pub(crate) use attributes::{
    ends_with_part_number_name, find_fallback_title, get_field_name, get_title_priority,
    has_part_number_key, has_part_number_name,
};
pub use codes::{
    CODE_END, CodePattern, MIN_CODE_KEY_BYTES, MIN_PARTIAL_KEY_BYTES, WholeCodeTerm,
    canonicalize_code, create_code, has_only_group_separators, is_code_character, is_code_token,
    visit_codes,
};
pub use folding::{normalize_text, push_normalized};
pub use language::{Language, list_plural_forms};
pub use markup::read_entity;
pub use numbers::{RESPELLED_SUFFIX, has_other_spellings, trim_decimal_zeros};
pub use synonyms::{Phrase, SynonymMap};
pub use terms::{
    Namespace, ValueKind, classify_title_length, is_minor_word, visit_variants,
    write_code_pair_key, write_pair_key, write_title_key,
};
pub(crate) use terms::{PAIR_SEPARATOR, TermVisitor, count_title_words, visit_terms};
pub use tokenizer::{Tokenizer, TokenizerOptions};
pub use tokens::{Gap, MAX_WORD_BYTES, Token, TokenKind, TokenList, WordWindow};

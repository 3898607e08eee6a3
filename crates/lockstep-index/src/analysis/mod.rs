//! Turns documents and queries into terms. docs/search.md describes the rules.
//!
//! The `tokenizer` splits text that `folding` has normalized into words and numbers. `terms` derives
//! the index terms of a value from its tokens, with the help of `language` and `codes`, and
//! `attributes` decides which part an attribute plays. Every result depends only on the text and the
//! settings, never on other documents. A change to any of them, the libraries' Unicode tables and
//! dictionaries included, raises `versions::TEXT_SECTION`, so that nodes rebuild their sections.
//! No task's result may depend on this module, because logged tasks are replayed by later releases.
//!
//! # Rules beyond docs/search.md
//!
//! Numbers:
//!
//! - A decimal has up to four places, or two after a comma. `.5` is `0.5`. A
//!   fraction has the denominator 2, 3, 4, 8, 16, 32 or 64.
//! - Only a text such as `2.000`, with up to three digits before the point, may be a group of thousands.
//!   A JSON number that is no text, as described below, never is.
//! - A mixed number also matches its whole number, so `DN 15` finds `DN 15-1/2"`. Its fraction alone
//!   matches only after a space or letters, because `2 1/2` may be two numbers.
//! - `030` matches `.030`, but `22` matches `.22` only as a synonym.
//! - Under the default `searchableAttributes`, a top-level JSON number with up to 6 integer digits
//!   matches as a whole, and an integer also by a prefix of 3 digits. So do the numbers in objects
//!   below a name that starts with `offer`, `price`, `pricing`, `cost`, `stock`, `inventor` or
//!   `availab`. Changing them indexes no text.
//!
//! Words:
//!
//! - `. `, `, `, `;`, `!`, `?`, a block tag and the end of an array element end a phrase.
//! - The HTML entity of a rare symbol stays text directly after a letter, as in `male&female;`.
//! - A last stop word is a prefix too, but a hit need not have a completion. If no space precedes it,
//!   as in `10a`, a document has the word only with a completion or with these tokens in sequence. The
//!   stop word of `12345-A` is optional once 1,000 documents have the other tokens, and a complete part
//!   number then returns no mentions, with `degraded`.
//! - A synonym's key applies however its words are separated, so `ac` also applies to `a/c`.
//! - Outside titles, one word of a split has 3 letters. A word of over 62 characters gets no edits.
//! - Titles are compared by word count up to 8 and in classes above, unless `excludeAttributes` may
//!   hide a title.
//!
//! Part numbers:
//!
//! - An attribute that only has the name of a part number may also hold text, so its words without
//!   digits match like any word, and so do the numbers of a sentence or a list. If the name continues
//!   with another word than `no`, `nr`, `id` or `code`, as `skus.size` does, each value is also text.
//! - A run of zeros keeps one, so `J00` equals `J0` but not `J`. No match starts after the 4,096th
//!   group.
//! - A neighbor that could be one more group is another number, up to three letters before the number,
//!   or up to two after it. A piece of under five characters never matches beside another number.
//! - A brand that punctuation joins to a number has two letters or more before it, or three after it.
//!   One after it must occur in the document. The number matches only as a whole or by its start.
//! - One or two last characters start a part number only if they have a digit, the query has no other
//!   number and no negation, and `matchingStrategy` is absent or `all`. Without a space before them,
//!   they do so only if no code has the whole query.
//! - Among the documents with all words of a complete number, a part number matches only if it has all
//!   the query's numbers. A complete number with a stop word returns no such documents.
//! - A spelling includes the signs at its ends, as in `KX232CPE+`.
//! - A query with a fraction, or one decimal, is complete only in its own spelling. Other spellings
//!   match from three digits, or five beside other words, and rank after titles that have the size.
//! - In another attribute, a value looks like a part number if it has 5 to 31 letters and digits, and
//!   either a digit and no space, or three digits and no word of five letters. Groups such as those of
//!   `15.8238-9936.6` are no decimal.
//!
//! Nested keys that look like data:
//!
//! - `attributesToSearchOn` tells them apart for the JSON numbers above, and for each word under a
//!   pattern with a leading `*`, by reading the documents that have the term under one of the keys. If
//!   over 5,000 have it, it does not match there, and the response has `degraded`. Unless the pattern
//!   ends in a digit or `*`, only the documents with a path that ends like it count.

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
    select_spelling, visit_codes,
};
pub use folding::{normalize_text, push_normalized};
pub use language::{Language, list_plural_forms};
pub use markup::read_entity;
pub use numbers::{RESPELLED_SUFFIX, create_respelled_term, has_other_spellings};
pub use synonyms::{Phrase, SynonymMap};
pub use terms::{
    Namespace, ValueKind, classify_title_length, is_minor_word, visit_variants,
    write_code_pair_key, write_pair_key, write_title_key,
};
pub(crate) use terms::{PAIR_SEPARATOR, TermVisitor, count_title_words, visit_terms};
pub use tokenizer::{Tokenizer, TokenizerOptions};
pub use tokens::{Gap, MAX_WORD_BYTES, Token, TokenKind, TokenList, WordWindow};

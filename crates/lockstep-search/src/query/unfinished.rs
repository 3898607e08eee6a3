//! A number or a dictionary word can contain separators, so its start may be several tokens: `2-1/` of
//! `2-1/2`, or `spin-o` of `spin-on`. The end of a query also matches the tokens that it starts.

use lockstep_index::analysis::{Namespace, write_code_pair_key};

use super::MatchKind::{NumberPrefix, Prefix};
use super::{Coverage, Query, QueryText, Scope, TermKind};

/// The start of `2-1/16` has up to three numbers, each of up to two digits.
const MAX_NUMBER_COUNT: usize = 3;
const MAX_GROUP_DIGITS: usize = 2;

pub(super) fn add_unfinished_tokens(text: &QueryText<'_>, query: &mut Query) {
    if text.allows_prefix() && !text.terms.is_empty() {
        add_number_prefixes(text, query);
        add_dictionary_prefixes(text, query);
    }
}

fn add_number_prefixes(text: &QueryText<'_>, query: &mut Query) {
    let (mut prefix, mut end, mut index) = (String::new(), text.text.len(), text.tokens.len());
    for (first, term) in text.terms.iter().enumerate().rev().take(MAX_NUMBER_COUNT) {
        index -= 1;
        let is_next = term.last_token == index && term.is_numeric();
        let Some(token) = text.tokens.get(index).filter(|_| is_next) else { return };
        let separator = match &text.text[token.end..end] {
            "" if prefix.is_empty() => "",
            "." | "," if prefix.is_empty() => ".",
            "/" | "⁄" if !prefix.contains(['/', '-']) => "/",
            "-" | "–" | " " if !prefix.is_empty() && !prefix.contains('-') => "-",
            _ => return,
        };
        let is_short = |number: &str| number.len() <= MAX_GROUP_DIGITS;
        if matches!(separator, "/" | "-")
            && !(is_short(token.text) && prefix.split('/').all(is_short) && !prefix.contains('.'))
        {
            return;
        }
        let zero = if token.text.starts_with('.') { "0" } else { "" };
        prefix = [zero, token.text, separator, &prefix].concat();
        let (coverage, class) =
            (Coverage::from_span(first, text.terms.len() - 1), (NumberPrefix, Scope::All));
        if term.kind == TermKind::Code {
            let mut key = String::new();
            write_code_pair_key(text.get_word(term.first_token), &prefix, &mut key);
            return query.add_term(coverage, class, Namespace::Pairs, key, true);
        }
        query.add_term(coverage, class, Namespace::Words, &prefix, true);
        end = token.start;
    }
}

fn add_dictionary_prefixes(text: &QueryText<'_>, query: &mut Query) {
    let get_start = |token| text.tokens.get(token).map_or(0, |it| it.start);
    let last = text.terms.len() - 1;
    for (start, prefix) in text.options.tokenizer.list_dictionary_prefixes(text.text) {
        let first = text.terms.partition_point(|term| get_start(term.first_token) < start);
        let is_plain = text.terms[first..].iter().all(|term| term.kind != TermKind::Phrase)
            && text.negations.iter().flatten().all(|term| get_start(term.last_token) < start);
        if first <= last && is_plain && prefix != text.get_word(text.terms[last].first_token) {
            let coverage = Coverage::from_span(first, last);
            query.add_term(coverage, (Prefix, Scope::All), Namespace::Words, prefix, true);
        }
    }
}

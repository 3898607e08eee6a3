//! Lists the forms in which a document may have the words of a query.

use compact_str::CompactString;
use itertools::Itertools;
use lockstep_index::TypoTolerance;
use lockstep_index::analysis::{
    Gap, MIN_CODE_KEY_BYTES, MIN_PARTIAL_KEY_BYTES, Namespace, Phrase, SynonymMap, TokenKind,
    create_respelled_term, is_minor_word, list_plural_forms, normalize_text, write_code_pair_key,
    write_pair_key, write_title_key,
};

use super::MatchKind::*;
use super::codes::{add_code_spans, add_quoted_part_number};
use super::unfinished::add_unfinished_tokens;
use super::{
    Alternative, Coverage, MIN_SPLIT_PART_BYTES, MatchKind, Pattern, Query, QueryText, Scope, Term,
    TermKind, TermMask, TypoCandidate, WordBudget,
};

const MAX_JOINED_TERM_COUNT: usize = 3;
const MAX_SHORT_PREFIX_LETTERS: usize = 2;
/// From here on, one character may be a whole word.
const FIRST_UNSPACED_CHARACTER: char = '\u{E00}';
/// In bytes. Longer words and numbers are not split.
const MAX_SPLIT_WORD_LENGTH: usize = 48;
const MAX_SPLIT_NUMBER_LENGTH: usize = 16;
/// After this many synonyms of a term that exceed the word budget, no shorter one is looked for.
const MAX_SKIPPED_SYNONYM_COUNT: usize = 256;

struct Builder<'a> {
    text: &'a QueryText<'a>,
    query: Query,
    budget: WordBudget,
    /// See [`QueryText::build_word_query`].
    is_part_number: bool,
    /// The terms that match only directly after the previous one, as the pieces of `7K3000` do.
    joined_terms: TermMask,
}

pub(super) fn build_query(text: &QueryText<'_>, is_part_number: bool) -> Query {
    let query = Query {
        alternatives: Vec::with_capacity(text.terms.len() * 12 + 4),
        term_count: text.terms.len(),
        minor_words: text.minor_words.clone(),
        ends_with_short_prefix: matches!(&text.terms[..], [_, .., last] if is_short_prefix(text, last)),
        ..Query::default()
    };
    let mut builder = Builder { text, query, budget: text.budget, is_part_number, joined_terms: 0 };
    for (index, term) in text.terms.iter().enumerate() {
        let coverage = Coverage::from_span(index, index);
        match term.kind {
            TermKind::Word => builder.add_word(index),
            TermKind::Number => builder.add_number(index),
            TermKind::Code => builder.add_code(index),
            TermKind::Phrase => {
                builder.query.phrase_terms |= coverage.terms;
                builder.add_phrase(coverage, Verbatim, builder.get_phrase(term));
            }
        }
        builder.add_pair(index);
        builder.add_joins(index);
        builder.add_synonyms(index);
    }
    for (negation, parts) in (0..).zip(&text.negations) {
        for (part, term) in (0..).zip(parts) {
            let negation_part = (negation, part);
            let coverage = Coverage { is_negated: true, negation_part, ..Coverage::default() };
            builder.add_phrase(coverage, Verbatim, builder.get_phrase(term));
        }
    }
    add_unfinished_tokens(text, &mut builder.query);
    builder.add_last_stop_word();
    builder.add_title();
    add_code_spans(text, is_part_number, &mut builder.query);
    if is_part_number {
        let is_scattered = |Alternative { pattern, coverage, .. }: &Alternative| {
            matches!(
                pattern,
                Pattern::Term { namespace: Namespace::Words | Namespace::Variants, .. }
            ) && coverage.terms.is_power_of_two()
                && coverage.terms & builder.joined_terms != 0
        };
        builder.query.alternatives.retain(|it| it.kind != OneTypo);
        builder.query.joined_words =
            builder.query.alternatives.extract_if(.., |it| is_scattered(it)).collect();
        builder.query.typo_candidates.clear();
    }
    builder.query.alternatives.sort_by_key(|alternative| alternative.coverage.neighbors != 0);
    let is_degraded = builder.budget.is_exhausted || text.tokens.has_truncated_token();
    Query { is_degraded, ..builder.query }
}

fn is_short_prefix(text: &QueryText<'_>, term: &Term) -> bool {
    let word = text.get_word(term.first_token);
    term.kind == TermKind::Word
        && term.is_prefix
        && word.chars().count() <= MAX_SHORT_PREFIX_LETTERS
        && word.chars().all(|letter| letter.is_alphabetic() && letter < FIRST_UNSPACED_CHARACTER)
}

impl Builder<'_> {
    fn get_phrase(&self, term: &Term) -> Phrase {
        Phrase::from_tokens(self.text.iterate_tokens(term.first_token, term.last_token))
    }

    fn add_phrase(&mut self, coverage: Coverage, kind: MatchKind, phrase: Phrase) {
        add_quoted_part_number(&phrase, coverage, &mut self.query);
        self.query.add_phrase(coverage, (kind, Scope::All), phrase);
    }

    fn add_word(&mut self, index: usize) {
        let (terms, options, query) = (&self.text.terms, self.text.options, &mut self.query);
        let Term { first_token, is_prefix, gap, .. } = terms[index];
        let (word, coverage) = (self.text.get_word(first_token), Coverage::from_span(index, index));
        let previous = terms[..index].last().filter(|term| term.is_numeric());
        let next = terms.get(index + 1).filter(|term| term.is_numeric());
        let touches_number = previous.is_some_and(|_| gap == Gap::None)
            || next.is_some_and(|it| it.gap == Gap::None);
        query.unit_terms |= if touches_number && word.is_ascii() { coverage.terms } else { 0 };
        // Beside a number, the word may be one group of a part number, which never matches alone.
        let scope = if previous.or(next).is_some() { Scope::ExceptPartNumbers } else { Scope::All };
        query.add_term(coverage, (Verbatim, scope), Namespace::Words, word, false);
        for form in list_plural_forms(word) {
            query.add_term(
                coverage,
                (Equivalent, Scope::ExceptPartNumbers),
                Namespace::Words,
                form,
                false,
            );
        }
        let is_short = word.is_ascii() && word.len() < MIN_PARTIAL_KEY_BYTES;
        if is_prefix {
            let kind = if is_short { ShortPrefix } else { Prefix };
            query.add_term(coverage, (kind, scope), Namespace::Words, word, true);
        }
        let mut forms = Vec::new();
        for language in options.languages {
            let (stem, spelling) = (language.compute_stem(word), language.transliterate(word));
            forms.extend([
                (Namespace::Variants, word.to_owned(), false),
                (Namespace::Variants, stem.clone(), false),
            ]);
            forms.extend((stem != word).then_some((Namespace::Words, stem, false)));
            forms.extend(
                (is_prefix && spelling != word)
                    .then(|| (Namespace::Words, spelling.to_string(), true)),
            );
            forms.extend(
                (is_prefix && !is_short).then(|| (Namespace::Variants, spelling.into(), true)),
            );
        }
        for (position, (namespace, form, is_prefix)) in forms.iter().enumerate() {
            if !forms[..position].contains(&forms[position]) {
                let kind = if *is_prefix { Prefix } else { Equivalent };
                query.add_term(coverage, (kind, Scope::Localized), *namespace, form, *is_prefix);
            }
        }
        let character_count = word.chars().count();
        for (offset, _) in word
            .char_indices()
            .skip(1)
            .filter(|(offset, _)| *offset.max(&(word.len() - offset)) < MIN_SPLIT_PART_BYTES)
        {
            let key = create_pair_key(&word[..offset], &word[offset..]);
            query.add_term(coverage, (OneTypo, Scope::All), Namespace::Pairs, key, false);
        }
        if character_count > 1
            && (MIN_SPLIT_PART_BYTES + 1..=MAX_SPLIT_WORD_LENGTH).contains(&word.len())
        {
            let pattern = Pattern::Split(word.into());
            query.alternatives.push(Alternative {
                pattern,
                kind: OneTypo,
                scope: Scope::ExceptPartNumbers,
                coverage,
            });
        }
        let max_typos =
            count_allowed_typos(word, character_count, &options.settings.typo_tolerance);
        if max_typos > 0 {
            query.typo_candidates.push(TypoCandidate {
                term: index,
                word: word.into(),
                is_prefix,
                max_typos,
            });
        }
    }

    fn add_number(&mut self, index: usize) {
        let (term, query) = (self.text.terms[index], &mut self.query);
        let Some(token) = self.text.tokens.get(term.first_token) else { return };
        let (number, coverage) = (&*token.get_query_term(), Coverage::from_span(index, index));
        query.number_terms |= coverage.terms;
        // `3.50` equals `3.5`, but its own spelling ranks first.
        let spelling = token.text;
        let kind = if token.is_respelled() { Equivalent } else { Verbatim };
        query.add_equal_words(coverage, (kind, Equivalent, Scope::All), number);
        if token.is_respelled() {
            query.add_term(coverage, (Verbatim, Scope::All), Namespace::Variants, spelling, false);
        }
        query.add_term(coverage, (Equivalent, Scope::All), Namespace::Variants, number, false);
        // One group of a longer code is not split further.
        let is_alone = term.gap >= Gap::Space
            && self.text.terms.get(index + 1).is_none_or(|next| next.gap >= Gap::Space);
        if is_alone
            && !self.is_part_number
            && (MIN_CODE_KEY_BYTES..=MAX_SPLIT_NUMBER_LENGTH).contains(&number.len())
            && is_integer(spelling)
        {
            for offset in 1..number.len() {
                let key = create_pair_key(&number[..offset], &number[offset..]);
                query.add_term(
                    coverage,
                    (OneTypo, Scope::TypoTolerant),
                    Namespace::Pairs,
                    key,
                    false,
                );
            }
        }
    }

    /// A code matches its letters directly before its number, with or without a separator.
    fn add_code(&mut self, index: usize) {
        let (term, coverage) = (self.text.terms[index], Coverage::from_span(index, index));
        let (text, mut key) = (self.text, String::new());
        let Some(token) = text.tokens.get(term.last_token) else { return };
        let (spelling, number) = (token.text, &*token.get_query_term());
        self.query.number_terms |= coverage.terms;
        let mut add_key = |kind, number: &str, suffix| {
            write_code_pair_key(text.get_word(term.first_token), number, &mut key);
            key.push_str(suffix);
            self.query.add_term(coverage, (kind, Scope::All), Namespace::Pairs, &key, false);
        };
        add_key(Verbatim, spelling, "");
        if spelling != number {
            add_key(Equivalent, number, "");
        }
        if let Some(respelled) = create_respelled_term(number) {
            add_key(Equivalent, &respelled, "");
        }
        // `G1` also matches `G 1-1/2`, which ranks after it.
        if spelling.len() <= 2 && is_integer(spelling) {
            add_key(Equivalent, number, "-");
        }
        let is_before_number = (text.terms.get(index + 1))
            .is_some_and(|it| it.kind == TermKind::Number && it.first_token == term.last_token + 1);
        if is_before_number && let Some(number) = text.tokens.join_mixed_number(term.last_token) {
            write_code_pair_key(text.get_word(term.first_token), &number, &mut key);
            let coverage = Coverage::from_span(index, index + 1);
            self.query.add_term(coverage, (Equivalent, Scope::All), Namespace::Pairs, key, false);
        }
    }

    /// Adds the pair of term `index` and the next one. Like the pairs of the index, it skips the minor
    /// words, which are terms under a `matchingStrategy`.
    fn add_pair(&mut self, index: usize) {
        let is_counted = |term: &&Term| {
            term.kind != TermKind::Word
                || term.is_prefix
                || !is_minor_word(&self.text.tokens, term.first_token)
        };
        let mut later = self.text.terms[index + 1..].iter().take_while(|it| it.gap != Gap::Hard);
        let left = self.text.terms.get(index).filter(is_counted);
        let Some((left, right)) = left.zip(later.find(is_counted)) else { return };
        let tokens = [left.last_token, right.first_token].map(|token| self.text.tokens.get(token));
        let [Some(first), Some(second)] = tokens else { return };
        let pairs = match first.kind == TokenKind::Number || second.kind == TokenKind::Number {
            true => &mut self.query.number_pairs,
            false => &mut self.query.word_pairs,
        };
        *pairs |= 1 << index;
        let (mut coverage, mut kind, key) = (
            Coverage { pairs: 1 << index, ..Coverage::default() },
            Verbatim,
            create_pair_key(first.term, second.term),
        );
        let is_prefix = right.is_prefix && right.kind != TermKind::Code;
        // A key that has all digits of the number also proves a match of that term.
        if is_prefix && right.is_numeric() && right.gap == Gap::None && key.ends_with(second.text) {
            (coverage.terms, kind) = (2 << index, AttachedNumberPrefix);
        }
        // Two numbers may be a size with other separators, and a key lacks a decimal's last zeros.
        let are_numbers = left.kind == TermKind::Number && right.kind == TermKind::Number;
        let is_joined = right.gap < Gap::Space && right.first_token == left.last_token + 1;
        if self.is_part_number
            && is_joined
            && !are_numbers
            && right.kind != TermKind::Code
            && !second.is_respelled()
        {
            let joined = Coverage { terms: 2 << index, ..coverage };
            self.joined_terms |= joined.terms;
            if key.ends_with(second.text) {
                coverage = joined;
            } else {
                // A key without the word's inflection proves only the `PLU` of `B450-PLUS`.
                let phrase = Phrase::from_tokens([first, second].into_iter());
                self.query.add_phrase(joined, (Verbatim, Scope::All), phrase);
            }
        }
        self.query.add_term(coverage, (kind, Scope::All), Namespace::Pairs, key, is_prefix);
        let next_token = self.text.terms[index + 1].first_token;
        if next_token != right.first_token {
            // The pairs of `HDMI-to-VGA` skip no word.
            let key = create_pair_key(first.term, self.text.get_term(next_token));
            self.query.add_term(coverage, (Verbatim, Scope::All), Namespace::Pairs, key, false);
        }
    }

    /// Adds the words and numbers that term `first` forms with the next ones.
    fn add_joins(&mut self, first: usize) {
        let terms = &self.text.terms;
        let is_joinable = |term: &Term| {
            let word = self.text.get_word(term.first_token);
            term.kind == terms[first].kind
                && match term.kind {
                    TermKind::Word => word.starts_with(|letter| letter < FIRST_UNSPACED_CHARACTER),
                    TermKind::Number => is_integer(word),
                    TermKind::Code | TermKind::Phrase => false,
                }
        };
        let mut joined = CompactString::default();
        for (last, term) in terms.iter().enumerate().skip(first).take(MAX_JOINED_TERM_COUNT) {
            let is_adjacent = term.first_token == terms[first].first_token + (last - first);
            if !is_joinable(term) || !is_adjacent || (last > first && term.gap == Gap::Hard) {
                return;
            }
            joined.push_str(self.text.get_word(term.first_token));
            if last > first && (term.kind == TermKind::Word || joined.len() >= MIN_CODE_KEY_BYTES) {
                let (coverage, class) =
                    (Coverage::from_span(first, last), (OneTypo, Scope::TypoTolerant));
                let is_prefix = term.is_prefix && term.kind == TermKind::Word;
                if is_prefix {
                    self.query.add_term(coverage, class, Namespace::Words, joined.clone(), true);
                } else {
                    self.query.add_equal_words(coverage, (OneTypo, OneTypo, class.1), &joined);
                }
                for singular in list_plural_forms(&joined).filter(|form| form.len() < joined.len())
                {
                    self.query.add_term(coverage, class, Namespace::Words, singular, false);
                }
            }
        }
    }

    /// Adds the synonyms of each run of terms that starts at `first`.
    fn add_synonyms(&mut self, first: usize) {
        let (text, synonyms) = (self.text, self.text.options.synonyms);
        if synonyms.get_max_key_bytes() == 0 {
            return;
        }
        // A key may begin or end with a word that is no term, as `the works` does.
        let earliest = text.terms[..first].last().map_or(0, |previous| previous.last_token + 1);
        let first_token = text.terms[first].first_token;
        let mut sorted_lists = Vec::new();
        for start in earliest.max(first_token.saturating_sub(2))..=first_token {
            let (mut key, mut last) = (String::new(), first);
            for (index, token) in text.tokens.iter().enumerate().skip(start) {
                last += usize::from(
                    text.terms.get(last + 1).is_some_and(|next| next.first_token == index),
                );
                if text.terms[last].kind == TermKind::Phrase
                    || text.is_negated(index)
                    || key.len() > synonyms.get_max_key_bytes()
                {
                    break;
                }
                SynonymMap::extend_key(&mut key, token.term);
                if index >= text.terms[last].last_token {
                    let stem = &key[..key.len() - token.term.len()];
                    let keys = list_plural_forms(token.term).map(|form| [stem, &*form].concat());
                    for key in keys.chain([key.clone()]) {
                        let phrases = synonyms.get_alternatives(&key);
                        if !phrases.is_empty() {
                            sorted_lists.push(phrases.iter().map(move |phrase| (last, phrase)));
                        }
                    }
                }
            }
        }
        let mut skipped_count = 0;
        for (last, phrase) in sorted_lists.into_iter().kmerge().dedup() {
            if self.budget.try_spend(phrase.words.len()) {
                self.add_phrase(Coverage::from_span(first, last), Equivalent, phrase.clone());
            } else if self.budget.remaining == 0 || skipped_count == MAX_SKIPPED_SYNONYM_COUNT {
                break;
            } else {
                skipped_count += 1;
            }
        }
    }

    /// A last stop word is a term because it may start another word. This adds its reading as itself.
    fn add_last_stop_word(&mut self) {
        let (text, terms) = (self.text, &self.text.terms);
        let [.., _, Term { last_token, .. }] = terms[..] else { return };
        if text.tokens.get(last_token).is_none_or(|token| token.kind != TokenKind::StopWord) {
            return;
        }
        let (mut first, last) = (terms.len() - 1, terms.len() - 1);
        self.query.optional_terms = 1 << last;
        while first > 0
            && terms[first].gap < Gap::Space
            && terms[first - 1].kind != TermKind::Phrase
        {
            first -= 1;
        }
        if first < last {
            let coverage =
                Coverage { terms: 1 << last, pairs: 1 << (last - 1), ..Coverage::default() };
            let tokens = text.iterate_tokens(terms[first].first_token, last_token);
            self.query.add_verbatim_phrase(coverage, (Verbatim, Scope::All), tokens);
        }
    }

    fn add_title(&mut self) {
        let text = self.text;
        if !text.terms.is_empty() {
            let tokens =
                text.tokens.iter().enumerate().filter(|(index, _)| !text.is_negated(*index));
            let mut key = String::with_capacity(text.text.len() + 8);
            write_title_key(tokens.map(|(_, token)| token.text), &mut key);
            // A title that equals the query has its last stop word. `neighbors` excludes hash collisions.
            let terms = self.query.optional_terms;
            let (pairs, neighbors) = (terms >> 1, terms >> 1);
            let coverage =
                Coverage { terms, pairs, neighbors, is_whole_query: true, ..Coverage::default() };
            self.query.add_term(coverage, (Verbatim, Scope::All), Namespace::Titles, key, false);
        }
    }
}

fn is_integer(number: &str) -> bool {
    number.bytes().all(|byte| byte.is_ascii_digit())
}

fn create_pair_key(left: &str, right: &str) -> String {
    let mut key = String::with_capacity(left.len() + right.len() + 1);
    write_pair_key(left, right, &mut key);
    key
}

fn count_allowed_typos(word: &str, character_count: usize, tolerance: &TypoTolerance) -> u8 {
    let sizes = tolerance.min_word_size_for_typos;
    let is_exempt = |exempt: &String| match exempt.is_ascii() {
        true => exempt.eq_ignore_ascii_case(word),
        false => normalize_text(exempt) == word,
    };
    if !tolerance.enabled
        || character_count < sizes.one_typo.into()
        || word.contains(char::is_numeric)
        || tolerance.disable_on_words.iter().any(is_exempt)
    {
        return 0;
    }
    1 + u8::from(character_count >= sizes.two_typos.into())
}

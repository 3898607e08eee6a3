//! Examples of query parsing.

use itertools::Itertools;
use lockstep_bench::workload::Random;
use lockstep_index::analysis::TokenizerOptions;

use super::*;

/// Renders the terms, with `[]` around several tokens and `*` after a prefix, and then the negations.
fn render_query(text: &str, word_budget: usize) -> String {
    let tokenizer = Tokenizer::new(&TokenizerOptions {
        stop_words: vec!["de".into()],
        ..TokenizerOptions::default()
    });
    let options = QueryOptions {
        settings: &Settings::default(),
        tokenizer: &tokenizer,
        synonyms: &SynonymMap::default(),
        languages: &[],
        has_strategy: false,
        word_budget,
    };
    let parsed = QueryText::parse(text, options);
    let render_term = |term: &Term| {
        let words = parsed
            .iterate_tokens(term.first_token, term.last_token)
            .map(|token| token.text)
            .join(" ");
        let words = if term.first_token < term.last_token { format!("[{words}]") } else { words };
        words + if term.is_prefix { "*" } else { "" }
    };
    let negations = (parsed.negations.iter())
        .map(|parts| format!("-{}", parts.iter().map(render_term).join("&")));
    let degraded = parsed.build_query().is_degraded.then(|| "degraded".to_owned());
    parsed.terms.iter().map(render_term).chain(negations).chain(degraded).join(" ")
}

#[test]
fn parser_reads_phrases_negations_codes_and_inch_marks() {
    let cases = [
        ("", ""),
        ("Brake pa", "brake pa*"),
        ("brake pad ", "brake pad"),
        ("jeu de frein de", "jeu frein de*"),
        ("pads for a camry for", "pads camry for*"),
        ("the ", "the"),
        ("o-ring -rear - kit", "o ring kit* -rear"),
        ("hose -6 AN -f-150", "hose 6 an -[f 150]"),
        ("\"set of pads\" -\"rear axle", "[set of pads] -[rear axle]"),
        ("\"a. b\"", "a b"),
        ("-\"a. b c\" -d", "-a&[b c] -d"),
        ("1/4\" drive", "1/4 drive*"),
        ("\"size 4\" drive", "[size 4] drive*"),
        ("M8x30 10mm h1", "[m 8] x 30 10 mm [h 1]*"),
    ];
    for (text, expected) in cases {
        assert_eq!(render_query(text, 100), expected);
    }
}

#[test]
fn exceeding_a_limit_degrades_the_query() {
    assert_eq!(render_query("a \"b c\" -d", 3), "a [b c] -d");
    assert_eq!(render_query("a \"b c\" -d", 2), "a [b c] degraded");
    assert_eq!(render_query("-a -\"b. c\"", 2), "-a degraded");
    let longest = ["x"; MAX_TERM_COUNT].join(" ");
    assert_eq!(render_query(&format!("{longest} "), 0), longest);
    assert_eq!(render_query(&format!("{longest} y"), 0), longest + " degraded");
}

#[test]
fn arbitrary_queries_have_ordered_terms_that_alternatives_cover() {
    const PIECES: [&str; 18] = [
        "a", "ab", "brake", "of", " ", " ", "-", "\"", ". ", "0", "12", "é", "\u{301}", "ǆ", "½",
        "车", "\0", "İ",
    ];
    let settings = Settings { part_number_attributes: vec!["sku".into()], ..Settings::default() };
    let tokenizer = Tokenizer::new(&TokenizerOptions {
        stop_words: vec!["of".into()],
        ..TokenizerOptions::default()
    });
    let synonyms = [("a".to_owned(), vec!["ab brake".to_owned(), "-".to_owned()])];
    let synonyms = SynonymMap::new(&tokenizer, &synonyms.into());
    for seed in 0..20_000 {
        let mut random = Random::from_key(&[seed]);
        let length = random.sample_below(if seed % 500 == 0 { 5000 } else { 24 });
        let text: String = (0..length).map(|_| random.choose_item(&PIECES)).collect();
        let options = QueryOptions {
            settings: &settings,
            tokenizer: &tokenizer,
            synonyms: &synonyms,
            languages: &[],
            has_strategy: random.sample_percent(50),
            word_budget: 64,
        };
        let parsed = QueryText::parse(&text, options);
        assert!(parsed.terms.len() <= MAX_TERM_COUNT, "{text:?}");
        assert!(parsed.terms.iter().all(|term| term.first_token <= term.last_token), "{text:?}");
        assert!(
            parsed.terms.is_sorted_by(|left, right| left.last_token < right.first_token),
            "{text:?}"
        );
        for query in [parsed.build_query()].into_iter().chain(parsed.build_part_number_query()) {
            let covered_terms =
                query.alternatives.iter().fold(0, |terms, it| terms | it.coverage.terms);
            assert_eq!(covered_terms, query.get_all_terms(), "{text:?}");
        }
    }
}

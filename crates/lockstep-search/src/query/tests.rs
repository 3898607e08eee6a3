//! Examples and seeded properties of query parsing and match finding.

use lockstep_bench::workload::Random;
use lockstep_index::text::TokenizerOptions;

use super::*;

fn create_tokenizer() -> Tokenizer {
    Tokenizer::new(&TokenizerOptions {
        stop_words: vec!["of".into()],
        ..TokenizerOptions::default()
    })
}

/// Renders the terms and negations with their positions.
fn render_query(text: &str, word_budget: usize) -> String {
    let query = Query::parse(
        text,
        &Settings::default(),
        &create_tokenizer(),
        &SynonymMap::default(),
        word_budget,
    );
    let render_node = |node: &Node| {
        let text = match &node.kind {
            NodeKind::Phrase(phrase) => format!(
                "[{}]",
                phrase
                    .words
                    .iter()
                    .map(|(word, offset)| format!("{word}{offset}"))
                    .collect::<String>()
            ),
            _ => format!("{}{}", node.text, if node.is_prefix { "*" } else { "" }),
        };
        format!("{}{text}@{}", if node.terms == 0 { "-" } else { "" }, node.first_position)
    };
    let nodes =
        query.nodes.iter().filter(|node| node.is_original() || node.terms == 0).map(render_node);
    nodes.chain(query.is_degraded.then(|| "degraded".to_owned())).collect::<Vec<_>>().join(" ")
}

#[test]
fn parser_reads_phrases_negations_and_inch_marks() {
    let cases = [
        ("", ""),
        ("Brake pa", "brake@0 pa*@1"),
        ("brake pad ", "brake@0 pad@1"),
        ("pad, set of", "pad@0 set@8 of*@9"),
        ("set of pads", "set@0 pads*@2"),
        ("o-ring -rear - kit", "o@0 ring@1 kit*@3 -rear@2"),
        ("\"set of pads\" -\"rear axle", "[set0pads2]@0 -[rear0axle1]@3"),
        ("\"a. b\"", "[a0]@0 [b0]@8"),
        ("1/4\" drive", "1@0 4@1 drive*@2"),
        ("\"size 4\" drive", "[size041]@0 drive*@2"),
        ("a b c d e f g h i j k -l", "a@0 b@1 c@2 d@3 e@4 f@5 g@6 h@7 i@8 j@9"),
    ];
    for (text, expected) in cases {
        assert_eq!(render_query(text, 100), expected);
    }
}

#[test]
fn exceeding_the_word_budget_degrades_the_query() {
    assert_eq!(render_query("a \"b c\" -d", 3), "a@0 [b0c1]@1 -d@3");
    assert_eq!(render_query("a \"b c\" -d", 2), "a@0 [b0c1]@1 degraded");
}

#[test]
fn arbitrary_queries_have_ordered_nodes_and_disjoint_matches() {
    const PIECES: [&str; 18] = [
        "a", "ab", "brake", "of", " ", " ", "-", "\"", ". ", "0", "12", "é", "\u{301}", "ǆ", "½",
        "车", "\0", "İ",
    ];
    let settings = Settings { part_number_attributes: vec!["sku".into()], ..Settings::default() };
    let tokenizer = create_tokenizer();
    let synonyms = SynonymMap::new(
        &tokenizer,
        [(&"a".to_owned(), &vec!["ab brake".to_owned(), "-".to_owned()])],
    );
    let mut match_count = 0;
    for seed in 0..20_000 {
        let mut random = Random::from_key(&[seed]);
        let max_length = if seed % 500 == 0 { 5000 } else { 24 };
        let [text, value]: [String; 2] = [(); 2].map(|_| {
            (0..random.sample_below(max_length)).map(|_| random.choose_item(&PIECES)).collect()
        });
        let query = Query::parse(&text, &settings, &tokenizer, &synonyms, 64);
        assert!(query.term_count <= MAX_TERM_COUNT);
        assert!(query.nodes.is_sorted_by_key(|node| node.terms.trailing_zeros()), "{text:?}");
        assert!(
            query
                .iterate_terms(TermMask::MAX)
                .map(|node| node.terms)
                .eq((0..query.term_count).map(|term| 1 << term))
        );

        let mut matches = Vec::new();
        Matcher::new(&query, &settings, &tokenizer).find_matches("sku", &value, &mut matches);
        assert!(
            matches.iter().all(|found| value
                .get(found.start..found.end)
                .is_some_and(|matched| !matched.is_empty())),
            "{text:?} in {value:?}"
        );
        assert!(
            matches.is_sorted_by(|left, right| left.end <= right.start),
            "{text:?} in {value:?}"
        );
        match_count += matches.len();
    }
    assert!(match_count > 1000);
}

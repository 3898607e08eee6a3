//! Rules that relate the answers of several searches, on generated documents.

use itertools::Itertools;
use lockstep_bench::workload::Random;
use lockstep_search::{Restrictions, SearchRequest};
use serde_json::{Value, json};

use crate::client::get_ids;
use crate::harness::TestEngine;

fn generate_text(random: &mut Random, max_word_count: u64, separators: &[&str]) -> String {
    let mut text = random.choose_item(&["pad", "no", "5", "set"]).to_owned();
    for _ in 0..random.sample_below(max_word_count) {
        text.extend([
            random.choose_item(separators),
            random.choose_item(&["pad", "no", "5", "set"]),
        ]);
    }
    text
}

#[test]
fn a_negated_phrase_removes_exactly_the_matches_of_the_phrase() {
    let (mut random, separators) = (Random::from_key(&[1]), [" ", " ", ". ", ", ", ";"]);
    let engine = TestEngine::open(None);
    for ids in [0..600, 500..700] {
        let documents = ids.map(|id| {
            let [name, note] = [4, 2].map(|count| generate_text(&mut random, count, &separators));
            json!({"id": id, "name": name, "note": note, "kind": "screw"})
        });
        engine.add_index(
            "parts",
            json!({"searchableAttributes": ["name", "note", "kind"]}),
            documents.collect(),
        );
    }
    let search = |query: String| engine.search_ids(json!({"q": query, "limit": 1000}));
    for _ in 0..100 {
        let phrases = [(); 2].map(|()| generate_text(&mut random, 4, &separators));
        let removed = phrases.iter().flat_map(|it| search(format!("\"{it}\""))).collect_vec();
        let expected = (0..700).filter(|id| !removed.contains(id)).collect_vec();
        for word in ["", "screw"] {
            let query = format!("{word} -\"{}\" -\"{}\"", phrases[0], phrases[1]);
            assert_eq!(search(query.clone()), expected, "{query}");
        }
    }
}

#[test]
fn no_hit_depends_on_the_text_of_an_excluded_title() {
    type CreateDocument = fn(String, String) -> Value;
    let layouts: [(&[&str], &[&str], CreateDocument); 4] = [
        (&["*"], &["name_de", "*_de"], |de, en| json!({"name_de": de, "name_en": en})),
        (&["*"], &["name.de", "*.de"], |de, en| json!({"name": {"de": de, "en": en}})),
        (&["*"], &["product", "product.*"], |de, en| json!({"product": {"name": de}, "title": en})),
        (&["text"], &["text.german"], |de, en| json!({"text": {"german": de, "english": en}})),
    ];
    for (searchable_attributes, patterns, create_document) in layouts {
        let engines = [1, 2].map(|seed| {
            let [mut hidden, mut visible] = [seed, 0].map(|seed| Random::from_key(&[seed]));
            let documents = (0..800).map(|id| {
                let [de, en] = [&mut hidden, &mut visible].map(|it| generate_text(it, 10, &[" "]));
                let mut document = create_document(de, en);
                document["id"] = json!(id);
                document
            });
            TestEngine::with_index(
                json!({"searchableAttributes": searchable_attributes}),
                documents.collect(),
            )
        });
        let mut random = Random::from_key(&[3]);
        for (pattern, limit) in patterns.iter().cartesian_product([3, 20, 20, 100, 1000]) {
            let body = json!({"q": generate_text(&mut random, 3, &[" "]), "limit": limit});
            let mut request = SearchRequest::from_json(body.to_string().as_bytes()).unwrap();
            let mut restrictions = Restrictions::default();
            restrictions.exclude_attributes([pattern.to_string()].into());
            request.apply_restrictions(restrictions).unwrap();
            let [left, right] = engines
                .each_ref()
                .map(|it| get_ids(&it.run_parsed_search(&request).unwrap()["hits"]));
            assert!(left.len() >= 3 && left == right, "{pattern}: {body}");
        }
    }
}

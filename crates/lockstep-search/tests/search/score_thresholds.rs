//! With `rankingScoreThreshold`, the facets count exactly the hits whose score reaches it.

use itertools::Itertools;
use lockstep_bench::workload::Random;
use lockstep_types::WriteMethod;
use serde_json::{Value, json};

use crate::client::get_ids;
use crate::harness::TestEngine;

const WORDS: [&str; 8] = ["brake", "bracket", "pad", "pads", "front", "rotor", "kit", "belt"];
const DOCUMENT_COUNT: u64 = 9000;

fn generate_text(random: &mut Random, max_word_count: u64) -> String {
    (0..=random.sample_below(max_word_count)).map(|_| random.choose_item(&WORDS)).join(" ")
}

fn generate_part(random: &mut Random, id: u64) -> Value {
    let (name, note) = (generate_text(random, 6), generate_text(random, 2));
    json!({"id": id, "name": name, "note": note, "group": id % 89, "price": random.sample_below(9)})
}

#[test]
fn facets_count_the_hits_that_reach_the_threshold() {
    let random = &mut Random::from_key(&[1]);
    let settings = json!({
        "searchableAttributes": ["name", "note"], "pagination": {"maxTotalHits": DOCUMENT_COUNT},
        "filterableAttributes": ["group", "price"], "sortableAttributes": ["price"],
    });
    let parts = (0..DOCUMENT_COUNT).map(|id| generate_part(random, id)).collect();
    let engine = TestEngine::with_index(settings, parts);
    let parts: Value = (0..300).map(|number| generate_part(random, number * 7)).collect();
    engine.write_documents("parts", WriteMethod::Replace, parts.to_string());
    for _ in 0..40 {
        let text = generate_text(random, 3);
        let mut request = json!({
            "q": text[..1 + random.sample_below(text.len() as u64) as usize],
            "filter": random.sample_percent(30).then_some("price > 2"),
            "sort": random.sample_percent(30).then_some(["price:desc"]),
            "matchingStrategy": random.choose_item(&["all", "last"]),
            "attributesToRetrieve": ["id"], "showRankingScore": true, "limit": DOCUMENT_COUNT,
        });
        let hits = engine.run_search(request.clone()).unwrap()["hits"].take();
        let scores =
            hits.as_array().unwrap().iter().map(|it| it["_rankingScore"].as_f64().unwrap());
        let threshold = random.choose_item(&scores.clone().chain([0.5]).collect_vec());
        let ids = get_ids(&hits).into_iter().zip(scores).filter(|it| it.1 >= threshold);
        let expected_ids = ids.map(|(id, _)| id).collect_vec();
        let expected_counts = expected_ids.iter().counts_by(|id| (id % 89).to_string());

        (request["limit"], request["facets"]) = (json!(20), json!(["group"]));
        request["rankingScoreThreshold"] = threshold.into();
        let response = engine.run_search(request.clone()).unwrap();
        assert_eq!(response["facetDistribution"]["group"], json!(expected_counts), "{request}");
        assert_eq!(response["estimatedTotalHits"], expected_ids.len(), "{request}");
        assert!(get_ids(&response["hits"]).iter().eq(expected_ids.iter().take(20)), "{request}");
    }
}

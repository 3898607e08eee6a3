//! Runs arbitrary query texts, and checks that pruning does not change the first hits.
#![no_main]

use std::sync::LazyLock;

use lockstep_fuzz::{FuzzEngine, INDEX_UID};
use lockstep_search::{SearchRequest, execute_search};
use lockstep_types::{DocumentFormat, WriteMethod};
use serde_json::{Value, json};

const WORDS: &str = "a b ab of 0 1 12 007 a/c brake pad brakepad brakes alternator Öl-filter 1/4\" ½ 刹车 ǆ a1b2, x.";

fn create_engine(settings: Value) -> FuzzEngine {
    let engine = FuzzEngine::default();
    assert_eq!(engine.update_settings(settings.to_string().as_bytes()).error, None);
    let words: Vec<_> = WORDS.split(' ').collect();
    for ids in [0..100, 90..110] {
        let generate_document = |id: usize| {
            let generate_text = |length| {
                (0..length)
                    .map(|index| words[(id * 7919 + length) / (index + 1) % words.len()])
                    .collect::<Vec<_>>()
                    .join(" ")
            };
            json!({"id": id, "sku": [generate_text(1), generate_text(3)], "name": generate_text(id % 9)})
        };
        let payload = ids.map(generate_document).collect::<Value>().to_string();
        assert_eq!(
            engine
                .write_documents(WriteMethod::Replace, DocumentFormat::Json, payload.as_bytes())
                .error,
            None
        );
    }
    engine
}

static ENGINES: LazyLock<[FuzzEngine; 2]> = LazyLock::new(|| {
    let custom = json!({
        "searchableAttributes": ["sku", "name"],
        "partNumberAttributes": ["sku"],
        "stopWords": ["of"],
        "dictionary": ["a/c"],
        "separatorTokens": ["||"],
        "synonyms": {"a": ["brake pad", "b"], "a b": ["1"]},
        "typoTolerance": {"minWordSizeForTypos": {"oneTypo": 1, "twoTypos": 2}},
    });
    [json!({}), custom].map(create_engine)
});

libfuzzer_sys::fuzz_target!(|input: (u8, &str)| {
    let (options, text) = (usize::from(input.0), input.1);
    let search = |limit: usize| {
        let strategy = ["last", "all", "frequency"][options % 3];
        let formatted = (limit == 2).then_some(["*"]);
        let body = json!({"q": text, "limit": limit, "matchingStrategy": strategy, "showRankingScore": true, "attributesToRetrieve": ["id"], "attributesToHighlight": formatted, "attributesToCrop": formatted});
        let request = SearchRequest::from_json(body.to_string().as_bytes()).ok()?;
        let (version, mut output) =
            (ENGINES[options % 2].engine.get_version().unwrap(), Vec::new());
        execute_search(&version, INDEX_UID, &request, &Default::default(), &mut output).unwrap();
        let response: Value = serde_json::from_slice(&output).unwrap();
        let hits = response["hits"]
            .as_array()
            .unwrap()
            .iter()
            .map(|hit| (hit["id"].as_u64(), hit["_rankingScore"].as_f64()));
        Some((hits.collect::<Vec<_>>(), response["estimatedTotalHits"].clone()))
    };
    let (Some((first_hits, total)), Some((all_hits, _))) = (search(2), search(200)) else { return };
    assert_eq!(first_hits, all_hits[..all_hits.len().min(2)]);
    assert_eq!(total, all_hits.len());
    assert!(all_hits.is_sorted_by(|left, right| left.1 >= right.1));
});

//! Requests and settings whose cost once grew with the square of their size.

use std::sync::mpsc;
use std::time::Duration;

use itertools::Itertools;
use lockstep_index::SettingsPatch;
use serde_json::{Value, json};

use crate::client::INDEX_UID;
use crate::harness::TestEngine;

/// Linear work takes about a second here, and quadratic work many minutes.
const TIMEOUT: Duration = Duration::from_secs(60);

fn run_with_timeout(run: impl FnOnce() + Send + 'static) {
    let (sender, receiver) = mpsc::channel();
    std::thread::spawn(move || {
        run();
        sender.send(())
    });
    receiver.recv_timeout(TIMEOUT).expect("the work neither fails nor exceeds TIMEOUT");
}

/// It has no clusters, which would multiply the time.
fn create_engine(settings: Value, documents: Value) -> TestEngine {
    let mut engine = TestEngine::open(None);
    engine.clusters.clear();
    engine.add_index(INDEX_UID, settings, documents);
    engine
}

fn index_codes(codes: &[String]) -> TestEngine {
    let documents = codes.iter().zip(0..).map(|(code, id)| json!({"id": id, "code": code}));
    create_engine(json!({"filterableAttributes": ["code"]}), documents.collect())
}

fn search_substrings(engine: &TestEngine, patterns: &[String]) -> Vec<u64> {
    let filter = patterns.iter().map(|it| format!("code CONTAINS '{it}'")).join(" OR ");
    engine.search_ids(json!({"filter": filter, "limit": 1000, "attributesToRetrieve": ["id"]}))
}

#[test]
fn long_and_repeated_substrings_take_linear_time() {
    run_with_timeout(|| {
        let engine = index_codes(&["xyz".into(), "a".repeat(400_000)]);
        let (long, letters) =
            ("a".repeat(400_000), String::from_iter(('b'..='z').chain('0'..='9')));
        assert_eq!(search_substrings(&engine, &[long.clone(), letters]), [1]);
        let numbers = Vec::from_iter((0..40_000).map(|number| format!("{number}.")));
        assert!(search_substrings(&engine, &numbers).is_empty());
        let suffixes = (1..=500).map(|length| "a".repeat(length));
        let repeats = std::iter::repeat_n("a".to_owned(), 10_000);
        assert_eq!(
            search_substrings(
                &engine,
                &Vec::from_iter(suffixes.chain(repeats).chain([format!("b{long}")]))
            ),
            [1]
        );
    });
}

/// The values of a column are scanned as one text, so a long match may span a value with a short one.
#[test]
fn many_substrings_match_like_each_alone() {
    let spell = |number: u32| format!("{number:b}").replace('0', "a").replace('1', "b");
    let codes = Vec::from_iter((1..200).map(spell));
    let engine = index_codes(&codes);
    for first in 8..64 {
        let patterns =
            Vec::from_iter((1..9).map(|step| spell(first + step * 1237)).chain([spell(first)]));
        let ids = codes.iter().positions(|code| patterns.iter().any(|it| code.contains(it)));
        assert_eq!(search_substrings(&engine, &patterns), Vec::from_iter(ids.map(|id| id as u64)));
    }
}

fn list_names(count: usize) -> Vec<String> {
    Vec::from_iter((0..count).map(|number| format!("x{number}")))
}

/// Earlier releases logged such lists.
#[test]
fn a_long_searchable_list_is_rated_once() {
    run_with_timeout(|| {
        let names = list_names(300_000);
        let mut document = Value::from_iter(names[..5000].iter().map(|name| (name, "pad")));
        document["id"] = json!(1);
        let engine = create_engine(json!({"searchableAttributes": names}), json!([document]));
        assert_eq!(engine.search_ids(json!({"q": "pad"})), [1]);
    });
}

#[test]
fn long_separator_lists_take_linear_time() {
    run_with_timeout(|| {
        let names = list_names(400_000);
        let settings =
            json!({"separatorTokens": names[..200_000], "nonSeparatorTokens": names[200_000..]});
        let engine = create_engine(settings, json!([{"id": 1, "name": "brakex7pad"}]));
        assert_eq!(engine.search_ids(json!({"q": "pad"})), [1]);
    });
}

#[test]
fn attribute_lists_have_limits() {
    let check = |patch: Value| SettingsPatch::from_json(patch).unwrap().check_list_lengths();
    for (count, wildcard, is_accepted) in
        [(10_000, "", true), (10_001, "", false), (1000, "*", true), (1001, "*", false)]
    {
        let names = Vec::from_iter(list_names(count).into_iter().map(|name| name + wildcard));
        for patch in [
            json!({"searchableAttributes": names}),
            json!({"displayedAttributes": names}),
            json!({"sortableAttributes": names}),
            json!({"partNumberAttributes": names}),
            json!({"filterableAttributes": [{"attributePatterns": names}]}),
            json!({"localizedAttributes": [{"attributePatterns": names, "locales": ["deu"]}]}),
            json!({"typoTolerance": {"disableOnAttributes": names}}),
        ] {
            assert_eq!(check(patch).is_ok(), is_accepted, "{count} names with `{wildcard}`");
        }
    }
}

/// Distinct words of six letters.
fn list_words(count: usize) -> Vec<String> {
    let spell_digit = |digit: u8| char::from(digit - b'0' + b'a');
    Vec::from_iter(
        (0..count).map(|number| format!("{number:06}").bytes().map(spell_digit).collect()),
    )
}

#[test]
fn synonyms_past_the_word_budget_are_not_read() {
    run_with_timeout(|| {
        let words = list_words(300_000);
        let settings = json!({"synonyms": {"brake": words}, "searchCutoffMs": 0});
        let engine = create_engine(settings, json!([{"id": 1, "name": "brake"}]));
        for _ in 0..1000 {
            assert_eq!(engine.search_ids(json!({"q": "brake ".repeat(64)})), [1]);
        }
    });
}

#[test]
fn repeated_locales_are_stemmed_once() {
    run_with_timeout(|| {
        let rule = json!({"attributePatterns": ["*"], "locales": (["deu", "en"].repeat(50_000))});
        // No stemmer changes these words, so repeated stemming takes time but no memory.
        let text = list_words(7000).join("x ") + "x bremsen";
        let engine =
            create_engine(json!({"localizedAttributes": [rule]}), json!([{"id": 1, "text": text}]));
        assert_eq!(engine.search_ids(json!({"q": "bremse ", "attributesToHighlight": ["*"]})), [1]);
    });
}

#[test]
fn long_searchable_and_part_number_lists_take_linear_time() {
    run_with_timeout(|| {
        let names = list_names(200_000);
        let settings = json!({"searchableAttributes": names, "partNumberAttributes": names});
        let engine = create_engine(settings, json!([{"id": 1, "x7": "AB1234"}]));
        assert_eq!(engine.search_ids(json!({"q": "AB1234"})), [1]);
    });
}

//! Reading a query as a part number adds and ranks hits, and removes no right one.

use itertools::Itertools;
use lockstep_bench::workload::Random;
use serde_json::{Value, json};

use crate::client::get_ids;
use crate::harness::TestEngine;

/// Returns an index with `documents` under the default settings, and one with `partNumberAttributes`.
fn create_engines(documents: Value) -> [TestEngine; 2] {
    [json!({}), json!({"partNumberAttributes": ["sku"]})]
        .map(|settings| TestEngine::with_index(settings, documents.clone()))
}

#[track_caller]
fn assert_hits(documents: Value, cases: &[(&str, &[u64])]) {
    for (engine, (query, expected)) in create_engines(documents).iter().cartesian_product(cases) {
        assert_eq!(engine.search_ids(json!({"q": query})), *expected, "{query}");
    }
}

#[test]
fn documents_with_the_words_of_a_complete_number_follow_its_parts() {
    let documents = json!([
        {"id": 901, "name": "Mirror 2013"},
        {"id": 902, "name": "Set of 7 seals", "note": "From 25 to 40 mm"},
        {"id": 903, "name": "Shaft seal 25x40x7"},
        {"id": 904, "name": "Tire 205/55 R16"},
        {"id": 905, "name": "Spark plug", "brand": "NGK", "sku": "4629"},
        {"id": 906, "name": "Clip", "sku": "000000020"},
        {"id": 907, "name": "Clip", "sku": "25407"},
        {"id": 908, "name": "Clip", "sku": "2055516"},
        {"id": 909, "name": "Spark plug", "sku": "NGK 4629"},
        {"id": 910, "name": "Clip", "sku": "25407-1"},
    ]);
    assert_hits(
        documents,
        &[
            ("20", &[906, 901, 904]),
            ("25 40 7", &[907, 910, 903, 902]),
            ("205 55 16", &[908, 904]),
            ("2055516", &[908, 904]),
            ("NGK 4629", &[909, 905]),
        ],
    );
}

#[test]
fn the_joined_pieces_of_a_complete_number_match_only_in_sequence() {
    let documents = json!([
        {"id": 901, "name": "Drive 7K3000", "sku": "7K3000"},
        {"id": 902, "name": "Drive 7K4000", "capacity": 3000},
        {"id": 903, "name": "Board A320M-A", "sku": "A320M-A"},
        {"id": 904, "name": "Board A320M-K", "brand": "Asus"},
        {"id": 905, "name": "Clip", "sku": "M8X3"},
        {"id": 906, "name": "Bolt M8x30"},
        {"id": 907, "name": "Clip", "sku": "25407"},
        {"id": 908, "name": "Seal 25x40x7"},
    ]);
    let cases: [(&str, &[u64]); 4] =
        [("7K3000", &[901]), ("A320M-A", &[903]), ("M8x3", &[905, 906]), ("25-40-7", &[907, 908])];
    assert_hits(documents, &cases);
}

#[test]
fn a_long_number_in_its_own_spelling_matches_no_scattered_groups() {
    let documents = json!([
        {"id": 901, "name": "Pad", "sku": "0 986 494 524"},
        {"id": 902, "name": "Belt", "vehicles": [494, 524, 986], "stock": 0},
        {"id": 903, "name": "Clip", "sku": "11013012"},
        {"id": 904, "name": "Seal 110x130x12"},
        {"id": 905, "name": "Filter", "sku": "BMW 11427566327"},
        {"id": 906, "name": "Filter", "brand": "BMW", "sku": "11427566327"},
    ]);
    assert_hits(
        documents,
        &[("0 986 494 524", &[901]), ("110 130 12", &[903, 904]), ("BMW 11427566327", &[905, 906])],
    );
}

#[test]
fn a_part_with_the_query_as_its_number_removes_no_hit_with_all_words() {
    const PIECES: [&str; 12] =
        ["2", "7", "20", "25", "40", "205", "2013", "1.5", "m8", "x", "mm", "ngk"];
    let random = &mut Random::from_key(&[1]);
    let mut generate_text = |max_count| {
        let pieces = (0..=random.sample_below(max_count))
            .flat_map(|_| [random.choose_item(&[" ", " ", "-"]), random.choose_item(&PIECES)]);
        String::from_iter(pieces.skip(1))
    };
    let documents = (1_000_000..1_000_150)
        .map(|id| json!({"id": id, "name": generate_text(5), "note": generate_text(3)}));
    let documents = documents.collect_vec();
    let queries = (0..200).map(|_| generate_text(3).replace('-', " ")).unique().collect_vec();
    let parts =
        (1_100_000..).zip(&queries).map(|(id, sku)| json!({"id": id, "name": "Clip", "sku": sku}));
    let settings =
        json!({"partNumberAttributes": ["sku"], "searchableAttributes": ["name", "note", "sku"]});
    let without_parts = TestEngine::with_index(settings.clone(), json!(documents));
    let with_parts = TestEngine::with_index(settings, documents.into_iter().chain(parts).collect());
    let is_short_number = |it: &&String| {
        it.contains(char::is_numeric) && it.matches(char::is_alphanumeric).count() < 8
    };
    for query in queries.iter().filter(is_short_number) {
        let body = json!({"q": query, "matchingStrategy": "all", "limit": 1000,
            "showRankingScore": true, "showRankingScoreDetails": true});
        let [before, after] = [&without_parts, &with_parts]
            .map(|it| it.run_search(body.clone()).unwrap()["hits"].take());
        let (ids, scores) = (
            get_ids(&after),
            after.as_array().unwrap().iter().map(|it| it["_rankingScore"].as_f64()),
        );
        assert_eq!(&after[0]["sku"], query);
        assert!(scores.rev().is_sorted() && after[0]["_rankingScore"] == 1.0, "{query}");
        for hit in before
            .as_array()
            .unwrap()
            .iter()
            .filter(|it| it["_rankingScoreDetails"]["typo"]["typoCount"] == 0)
        {
            assert!(ids.contains(&hit["id"].as_u64().unwrap()), "{query} loses {hit}");
        }
    }
}

#[test]
fn punctuation_may_join_a_brand_or_a_label_to_a_number() {
    let documents = json!([
        {"id": 901, "name": "Oil filter", "brand": "BMW", "sku": "11427566327"},
        {"id": 902, "name": "Oil filter", "brand": "Mann", "sku": "W712/52"},
        {"id": 903, "name": "Bolt with a washer", "brand": "Febi", "sku": "26561"},
        {"id": 904, "name": "Bolt", "sku": "HVLM-XX-410"},
    ]);
    assert_hits(
        documents,
        &[
            ("BMW-11427566327", &[901]),
            ("BMW-1142", &[901]),
            ("11427566327/BMW", &[901]),
            ("OE#11427566327 filter", &[901]),
            ("Mini-11427566327", &[901]),
            ("Mann:W712/52", &[902]),
            ("Mann-W 712/52", &[902]),
            ("Art.-Nr.26561", &[903]),
            ("Febi_26561", &[903]),
            // These are other parts' numbers.
            ("GK-26561", &[]),
            ("A-26561", &[]),
            ("26561-A", &[]),
            ("11427566327-XYZ", &[]),
            ("HVLM-410", &[]),
        ],
    );
}

#[test]
fn one_or_two_characters_after_other_words_start_a_part_number() {
    let documents = json!([
        {"id": 901, "name": "Socket 12 mm", "brand": "Bosch", "sku": "0986494524"},
        {"id": 902, "name": "Socket 10 mm", "brand": "Bosch", "sku": "W 712"},
        {"id": 903, "name": "Bolt", "brand": "Febi", "sku": "0913"},
    ]);
    assert_hits(
        documents,
        &[
            ("Bosch 0", &[901]),
            ("Bosch 09", &[901]),
            ("Bosch 0 9", &[901]),
            ("Bosch W7", &[902]),
            ("Bosch W 7", &[902]),
            ("socket 13", &[]),
            ("socket 12 0", &[]),
            ("09", &[]),
        ],
    );
}

#[test]
fn rare_and_frequent_brands_match_the_same_starts_of_part_numbers() {
    let create_part = |id: u64| {
        let brand = ["Bosch", "Febi"][usize::from(id % 5000 < 2)];
        json!({"id": 1_000_000 + id, "brand": brand, "refs": {"oem": [format!("{}K", id % 997), "X1"]}})
    };
    let engine = TestEngine::with_index(json!({}), (0..20_000).map(create_part).collect());
    for (brand, is_rare) in [("Febi", true), ("Bosch", false)] {
        let is_match =
            |id: &u64| (id % 5000 < 2) == is_rare && (id % 997).to_string().starts_with("30");
        let expected = (0..20_000).filter(is_match).map(|id| 1_000_000 + id).collect_vec();
        assert!(!expected.is_empty());
        assert_eq!(engine.search_ids(json!({"q": format!("{brand} 30"), "limit": 1000})), expected);
    }
}

#[test]
fn the_own_spelling_includes_signs_and_ignores_the_case_of_all_letters() {
    let numbers = ["KX232CPE", "KX232CPE+", "KX232CPE-", "#KX232CPE", "ВК2101-10", "ВК-2101-10"];
    let documents =
        (901..).zip(numbers).map(|(id, sku)| json!({"id": id, "name": "Part", "sku": sku}));
    for engine in create_engines(documents.collect()) {
        for (id, number) in (901..).zip(numbers) {
            for query in [number.to_lowercase(), format!("({number})"), format!("{number} part")] {
                assert_eq!(engine.search_ids(json!({"q": query}))[0], id, "{query}");
            }
        }
    }
}

#[test]
fn a_size_after_a_word_of_the_title_or_category_starts_no_part_number() {
    let documents = json!([
        {"id": 901, "name": "Bulb H4", "brand": "Osram", "sku": "H7200", "note": "Clear bulb"},
        {"id": 902, "name": "Bulb H7", "brand": "Osram", "sku": "B100"},
        {"id": 903, "name": "AGM 6 V", "category": "Battery", "sku": "12044"},
        {"id": 904, "name": "AGM 12 V", "category": "Battery", "sku": "B200"},
    ]);
    let cases: [(&str, &[u64]); 4] = [
        ("bulb H7", &[902]),
        ("bulb H7 ", &[902]),
        ("bulb Osram H7", &[902]),
        ("battery 12", &[904]),
    ];
    assert_hits(documents, &cases);
}

#[test]
#[should_panic(expected = "Bosch 09")]
fn two_characters_start_a_part_number_after_a_brand_in_the_title() {
    let documents =
        json!([{"id": 901, "name": "Bosch pad", "brand": "Bosch", "sku": "0986494524"}]);
    assert_hits(documents, &[("Bosch 09", &[901])]);
}

#[test]
#[should_panic(expected = "bulb H7")]
fn a_size_after_a_word_of_the_description_starts_no_part_number() {
    let documents =
        json!([{"id": 901, "name": "Halogen H4", "note": "Clear bulb", "sku": "H7200"}]);
    assert_hits(documents, &[("bulb H7", &[])]);
}

#[test]
fn a_joined_piece_of_a_complete_number_matches_no_stem() {
    let documents = json!([
        {"id": 901, "name": "Board", "sku": "B450-PLUS"},
        {"id": 902, "name": "Board B450-PLUG"},
        {"id": 903, "name": "Board B450 Plus"},
        {"id": 904, "name": "Board", "sku": "H610MHC-E"},
        {"id": 905, "name": "Board H610MHCP"},
        {"id": 906, "name": "Board H610MHC"},
    ]);
    assert_hits(documents, &[("B450-PLUS", &[901, 903]), ("H610MHCE", &[904])]);
}

#[test]
fn a_joined_piece_of_a_complete_number_is_highlighted() {
    let documents =
        json!([{"id": 901, "name": "Seal", "sku": "X12-AB"}, {"id": 902, "name": "Kit X12 ABS"}]);
    for engine in create_engines(documents) {
        let response = engine.run_search(json!({"q": "X12-AB", "attributesToHighlight": ["name"]}));
        let name = &response.unwrap()["hits"][1]["_formatted"]["name"];
        assert_eq!(name, "Kit <em>X12</em> <em>AB</em>S");
    }
}

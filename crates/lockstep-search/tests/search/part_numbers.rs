//! Part numbers whose groups look like other things: ignored words, decimals and plain letters.

use serde_json::{Value, json};

use crate::harness::TestEngine;

/// Checks the `sku` values that each query finds among `numbers`.
#[track_caller]
fn check_queries(settings: Value, numbers: &[&str], cases: &[(&str, &[&str])]) {
    let documents =
        numbers.iter().zip(0..).map(|(sku, id)| json!({"id": id, "name": "Hose", "sku": sku}));
    let engine = TestEngine::with_index(settings, documents.collect());
    for (query, expected) in cases {
        let ids = engine.search_ids(json!({"q": query}));
        assert_eq!(
            Vec::from_iter(ids.iter().map(|&id| numbers[id as usize])),
            *expected,
            "{query}"
        );
    }
}

#[test]
fn a_stop_word_can_be_a_group() {
    check_queries(
        json!({"partNumberAttributes": ["sku"], "stopWords": ["a", "de"]}),
        &["N0004201220", "A0004201220", "N0009905503", "7731", "7731-DE"],
        &[
            ("A0004201220", &["A0004201220"]),
            ("A 000 420 12 20", &["A0004201220"]),
            ("A00042", &["A0004201220"]),
            ("A0009905503", &[]),
            ("hose A0004201220", &["A0004201220"]),
            ("7731-DE ", &["7731-DE"]),
            ("7731-de hose", &["7731-DE"]),
        ],
    );
}

#[test]
fn a_minor_word_can_be_a_group() {
    check_queries(
        json!({"partNumberAttributes": ["sku"]}),
        &["1234", "XK-1234", "OR 1234", "ZF-2200", "BY 88"],
        &[
            ("OR 1234", &["OR 1234"]),
            ("TO 2200", &[]),
            ("hose BY 88", &["BY 88"]),
            ("hose for 2200", &["ZF-2200"]),
            ("for 2200", &["ZF-2200"]),
        ],
    );
}

#[test]
fn groups_of_letters_match_with_spaces() {
    check_queries(
        json!({"partNumberAttributes": ["sku"]}),
        &["LR AB", "WPTKIT", "VK BA 3644", "VKMA 01250"],
        &[
            ("LR AB", &["LR AB"]),
            ("WPT KIT", &["WPTKIT"]),
            ("VK BA", &["VK BA 3644"]),
            ("VK MA", &["VKMA 01250"]),
        ],
    );
}

#[test]
fn dotted_numbers_match_any_spelling_under_default_settings() {
    check_queries(
        json!({}),
        &["13.0460-7184.2", "24012501131", "574.180", "574.181", "4249.17"],
        &[
            ("13046071842", &["13.0460-7184.2"]),
            ("13 0460 7184 2", &["13.0460-7184.2"]),
            ("hose 13046071842", &["13.0460-7184.2"]),
            ("24.0125-0113.1", &["24012501131"]),
            ("hose 24.0125-0113.1", &["24012501131"]),
            ("574180", &["574.180"]),
            ("424917", &["4249.17"]),
            ("4249-17", &["4249.17"]),
        ],
    );
}

#[test]
fn a_decimal_in_another_attribute_is_no_code() {
    let documents = json!([{"id": 1, "size": "574.180"}, {"id": 2, "size": "574180"}]);
    let engine = TestEngine::with_index(json!({}), documents);
    assert_eq!(engine.search_ids(json!({"q": "574180"})), [2]);
    assert_eq!(engine.search_ids(json!({"q": "574.180"})), [1]);
}

#[test]
fn long_words_and_zeros_belong_to_a_number_under_default_settings() {
    check_queries(
        json!({}),
        &["TRICO-18220", "18220", "TCKWP329", "TCK329", "05820-B", "05820"],
        &[
            ("TRICO-18220", &["TRICO-18220"]),
            ("TCKWP329", &["TCKWP329"]),
            ("TCK-WP329", &["TCKWP329"]),
            ("05820", &["05820", "05820-B"]),
        ],
    );
}

#[test]
fn a_short_last_group_matches_with_its_zeros() {
    check_queries(
        json!({"partNumberAttributes": ["sku"]}),
        &["760-095", "KLT.0051.0055", "760-55"],
        &[
            ("095", &["760-095"]),
            ("\"095\"", &["760-095"]),
            ("\"95\"", &[]),
            ("0055", &["KLT.0051.0055"]),
            ("055", &["KLT.0051.0055"]),
        ],
    );
}

#[test]
fn a_short_number_matches_beside_a_short_word_of_its_document() {
    let documents = json!([
        {"id": 1, "name": "Spark plug", "brand": "NGK", "sku": "4629"},
        {"id": 2, "name": "Brake pad", "brand": "SKF", "sku": ["4629", "08263"]},
    ]);
    let engine = TestEngine::with_index(json!({"partNumberAttributes": ["sku"]}), documents);
    for (query, expected) in
        [("NGK 4629", &[1][..]), ("brake pad 08263", &[2]), ("XK 4629", &[]), ("4629 8263", &[])]
    {
        assert_eq!(engine.search_ids(json!({"q": query})), expected, "{query}");
    }
}

#[test]
fn brands_and_sizes_are_no_part_numbers_under_default_settings() {
    let documents = json!([
        {"id": 1, "name": "Nut 5/16-18", "brand": "Bosch", "mpn": "0986494524"},
        {"id": 2, "name": "Tap 5/16 x 18", "crossReferences": ["BOSCH 0986494524"]},
        {"id": 3, "name": "Air freshener", "sku": "51618"},
    ]);
    let engine = TestEngine::with_index(json!({}), documents);
    for query in ["Bosch 0986494524", "5/16-18"] {
        assert_eq!(engine.search_ids(json!({"q": query})), [1, 2], "{query}");
    }
}

#[test]
fn a_number_of_over_8_tokens_matches_any_spelling_under_default_settings() {
    let numbers = ["6ES7 214-1AG40-0XB0", "6ES7 214-1BG40-0XB0", "GA-F2A78M-D3H"];
    for attribute in ["sku", "model"] {
        let documents = (901..)
            .zip(numbers)
            .map(|(id, it)| json!({"id": id, "name": "Controller", attribute: it}));
        let engine = TestEngine::with_index(json!({}), documents.collect());
        engine.delete_documents(crate::client::INDEX_UID, "[1]".to_owned());
        for (query, id) in
            [("6ES7214-1AG40-0XB0", 901), ("6ES72141AG400XB0", 901), ("GAF2A78MD3H", 903)]
        {
            let body = json!({"q": query, "attributesToHighlight": [attribute]});
            let hits = engine.run_search(body).unwrap()["hits"].take();
            assert_eq!(crate::client::get_ids(&hits), [id], "{query} is not found in {attribute}");
            assert!(
                hits[0]["_formatted"][attribute].as_str().unwrap().starts_with("<em>"),
                "{hits}"
            );
        }
        if attribute == "sku" {
            assert_eq!(engine.search_ids(json!({"q": numbers[0]})), [901]);
        }
    }
}

#[test]
fn a_dotted_number_matches_any_spelling_under_default_settings() {
    let engine = TestEngine::with_index(json!({}), json!([{"id": 1, "sku": "13.0460-7184.2"}]));
    assert_eq!(
        engine.search_ids(json!({"q": "13046071842"})),
        [1],
        "the joined spelling is not found"
    );
}

#[test]
fn a_long_number_matches_only_in_searched_attributes() {
    let [number, similar] = ["6ES7 214-1AG40-0XB0", "6ES7 215-1AG40-0XB0"];
    let documents = json!([
        {"id": 901, "sku": similar, "oem": number},
        {"id": 902, "sku": number, "oem": similar},
        {"id": 903, "sku": number},
    ]);
    let engine = TestEngine::with_index(json!({}), documents);
    engine.delete_documents(crate::client::INDEX_UID, "[903]".to_owned());
    for query in ["6ES72141AG400XB0", "6 ES 72141 AG 400 XB 0"] {
        assert_eq!(engine.search_ids(json!({"q": query})), [901, 902]);
        assert_eq!(engine.search_ids(json!({"q": query, "attributesToSearchOn": ["oem"]})), [901]);
        let body = json!({"q": query}).to_string();
        let mut request = lockstep_search::SearchRequest::from_json(body.as_bytes()).unwrap();
        let mut restrictions = lockstep_search::Restrictions::default();
        restrictions.exclude_attributes(["oem".to_owned()].into());
        request.apply_restrictions(restrictions).unwrap();
        let response = engine.run_parsed_search(&request).unwrap();
        assert_eq!(crate::client::get_ids(&response["hits"]), [902]);
    }
}

#[test]
fn a_dotted_number_matches_any_spelling_in_any_attribute() {
    let engine = TestEngine::with_index(json!({}), json!([{"id": 1, "model": "15.8238-9936.6"}]));
    assert_eq!(engine.search_ids(json!({"q": "15.8238-9936.6"})), [1]);
    let ids = engine.search_ids(json!({"q": "15823899366"}));
    assert_eq!(ids, [1], "the joined spelling is not found");
}

#[test]
fn dotted_groups_match_other_separators_but_sizes_do_not() {
    let numbers = ["15.8238-9936.6", "15823899366", "15 8238 9936 6", "15-8238-9936-6"];
    let sizes = ["1.0625-1.3125", "19.99-1299.99", "0.0025-1000", "1200.1250-1300.5"];
    let documents =
        (901..).zip(numbers.iter().chain(&sizes)).map(|(id, it)| json!({"id": id, "model": it}));
    let engine = TestEngine::with_index(json!({}), documents.collect());
    for number in numbers {
        let mut ids = engine.search_ids(json!({"q": number}));
        ids.sort_unstable();
        assert_eq!(ids, [901, 902, 903, 904], "{number}");
    }
    for size in sizes {
        assert!(engine.search_ids(json!({"q": size.replace(['.', '-'], "")})).is_empty(), "{size}");
    }
}

/// A known issue: see `journal/bug-dotted-number-outside-part-number-attributes.md`.
#[test]
#[should_panic(expected = "the joined spelling is not found")]
fn a_number_with_the_form_of_a_size_matches_any_spelling_in_any_attribute() {
    let engine = TestEngine::with_index(json!({}), json!([{"id": 1, "model": "AB-777.12"}]));
    assert_eq!(engine.search_ids(json!({"q": "AB77712"})), [1], "the joined spelling is not found");
}

#[test]
fn zeros_match_no_other_digit() {
    for settings in [json!({}), json!({"partNumberAttributes": ["sku"]})] {
        for (number, other) in [
            ("45022-S5A-J00", "45022-S5A-J50"),
            ("45022-S5A-J00", "45022-S5A-J01"),
            ("45022-S5A-J00", "45022-S5A-JA1"),
            ("6ES7214-1AG40-2XB0", "6ES7214-1AG40-2XB8"),
            ("15400-PLM-A02", "15400-PLM-A20"),
            ("17220-R0A-A1", "17220-RAA-10"),
        ] {
            let documents = json!([
                {"id": 901, "sku": other},
                {"id": 902, "sku": format!("{number}-K")},
                {"id": 903, "sku": number},
            ]);
            let engine = TestEngine::with_index(settings.clone(), documents);
            assert_eq!(
                engine.search_ids(json!({"q": number})),
                [903, 902],
                "other parts match {number}"
            );
            engine.delete_documents(crate::client::INDEX_UID, "[902, 903]".to_owned());
            assert!(engine.search_ids(json!({"q": number})).is_empty(), "{number}");
        }
    }
}

/// A known issue: see `journal/bug-zeros-match-other-digits.md`.
#[test]
#[should_panic(expected = "45022-S5A-J00")]
fn a_run_of_zeros_distinguishes_complete_numbers() {
    check_queries(json!({}), &["45022-S5A-J"], &[("45022-S5A-J00", &[])]);
}

#[test]
fn each_prefix_with_zeros_matches_and_is_highlighted() {
    for (settings, min_length) in [(json!({}), 9), (json!({"partNumberAttributes": ["sku"]}), 3)] {
        for number in ["45022-S5A-J001", "17220-R0A-B12", "0 986 004 500", "A 000 420 12 20"] {
            let engine =
                TestEngine::with_index(settings.clone(), json!([{"id": 1, "sku": number}]));
            for end in (1..number.len()).filter(|&end| !number[..end].ends_with(['-', ' '])) {
                let query = number[..end].replace(['-', ' '], "");
                if query.len() >= min_length {
                    let response = engine
                        .run_search(json!({"q": query, "attributesToHighlight": ["sku"]}))
                        .unwrap();
                    let expected = format!("<em>{}</em>{}", &number[..end], &number[end..]);
                    let actual = response["hits"][0]["_formatted"]["sku"].as_str();
                    assert_eq!(
                        actual.map(|it| it.replace("</em>-<em>", "-")),
                        Some(expected),
                        "{query}"
                    );
                }
            }
        }
    }
}

#[test]
fn an_inner_group_matches_with_its_zeros() {
    check_queries(
        json!({"partNumberAttributes": ["sku"]}),
        &["F 026 400 374", "F 260 400", "17220-R0A-A11", "17220-RAA-A11", "004627745"],
        &[
            ("026", &["F 026 400 374"]),
            ("R0A", &["17220-R0A-A11"]),
            ("17220-R0A", &["17220-R0A-A11"]),
            ("04627", &["004627745"]),
            ("4627", &["004627745"]),
        ],
    );
}

#[test]
fn a_number_with_zeros_or_dots_matches_under_default_settings() {
    let documents = json!([
        {"id": 701, "name": "Plug", "brand": "NGK", "sku": "R 009/41"},
        {"id": 702, "name": "Filter", "sku": "OC 205/1"},
        {"id": 703, "name": "Bolt", "sku": "M8X125"},
    ]);
    let engine = TestEngine::with_index(json!({}), documents);
    for (query, expected) in
        [("NGK r00941", &[701][..]), ("XK r00941", &[]), ("OC.205.1", &[702]), ("M8x1.25", &[])]
    {
        assert_eq!(engine.search_ids(json!({"q": query})), expected, "{query}");
    }
}

/// A known issue: see `journal/bug-short-number-under-default-settings.md`.
#[test]
#[should_panic(expected = "OC 205.1")]
fn a_query_with_the_form_of_a_size_matches_a_part_number_under_default_settings() {
    check_queries(json!({}), &["OC 205/1"], &[("OC 205.1", &["OC 205/1"])]);
}

/// Checks that query `n` of `queries` finds name `n` of `names` and no other.
fn assert_single_hits(names: &[&str], queries: &[&str]) {
    let documents = (901..).zip(names).map(|(id, name)| json!({"id": id, "name": name}));
    let engine = TestEngine::with_index(json!({}), documents.collect());
    for (id, query) in (901..).zip(queries) {
        assert_eq!(engine.search_ids(json!({"q": query})), [id], "wrong hits for {query}");
    }
}

#[test]
fn a_code_matches_only_its_letters_directly_before_its_number() {
    let names = [
        "Transistor TO 220",
        "Sealing OR 12",
        "Bolt M8",
        "Drill HSSE8",
        "Plate size M with 8 holes",
        "Drill HSS8",
    ];
    assert_single_hits(&names, &["to220", "or12", "m8", "hsse8"]);
    assert_single_hits(&names, &["to22", "or12 ", "m8 ", "hsse8 "]);
}

#[test]
fn a_fraction_matches_no_mixed_number() {
    let names = ["Pipe 1/2", "Pipe 2-1/2", "Pipe 1½", "Pipe 4", "Set of 6 3/8 sockets"];
    assert_single_hits(&names, &["1/2", "2 1/2", "1-1/2", "4 pipe", "3/8"]);
}

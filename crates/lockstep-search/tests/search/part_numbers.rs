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
fn a_complete_number_with_a_brand_also_returns_the_part_of_that_brand() {
    let documents = json!([
        {"id": 1, "name": "Pad", "brand": "Bosch", "mpn": "0986494524"},
        {"id": 2, "name": "Pad", "crossReferences": ["BOSCH 0986494524"]},
        {"id": 3, "name": "Pad", "brand": "Febi", "mpn": "0986494524"},
    ]);
    let engine = TestEngine::with_index(json!({}), documents);
    assert_eq!(engine.search_ids(json!({"q": "Bosch 0986494524"})), [2, 1]);
}

#[test]
fn a_size_matches_a_part_number_in_another_spelling_only_after_titles() {
    let documents = json!([
        {"id": 1, "name": "Air freshener", "sku": "51618"},
        {"id": 2, "name": "Nut 5/16-18", "sku": 12},
        {"id": 3, "name": "Tap 5/16 x 18", "sku": "T-516"},
        {"id": 4, "name": "Nut", "sku": "125-7"},
        {"id": 5, "name": "Shim", "sku": "3/8"},
    ]);
    let engine = TestEngine::with_index(json!({}), documents);
    for (query, expected) in [
        ("5/16-18", &[2, 3, 1][..]),
        ("1/2", &[]),
        ("1.2", &[]),
        ("nut 1.25", &[]),
        ("\"1/2\"", &[]),
        ("1.25", &[4]),
        ("3/8", &[5]),
    ] {
        assert_eq!(engine.search_ids(json!({"q": query})), expected, "{query}");
    }
}

#[test]
fn text_and_lists_in_an_attribute_with_a_part_number_name_match_as_words() {
    let documents = json!([
        {"id": 1, "name": "Pad", "oemDescription": "Ceramic compound for the 2015 Civic, 10 mm"},
        {"id": 2, "name": "Rotor", "oem": "1K0615301 1K0615302"},
        {"id": 3, "name": "Hose", "oem": "VW", "sku": "RADIATOR-77"},
    ]);
    let engine = TestEngine::with_index(json!({}), documents);
    for (query, id) in [
        ("2015 cermaic", 1),
        ("10mm pad", 1),
        ("1K0615301 rotor", 2),
        ("1k0 615 302", 2),
        ("vw hose", 3),
        ("raditor", 3),
    ] {
        let ids = engine.search_ids(json!({"q": query, "matchingStrategy": "all"}));
        assert_eq!(ids, [id], "{query}");
    }
}

#[test]
fn a_json_number_is_a_part_number_before_and_after_a_change() {
    let documents = json!([
        {"id": 1, "ean": 36000291452_u64},
        {"id": 2, "sku": 4711, "price": 4712},
        {"id": 3, "offers": [{"sku": 815, "price": 5}]},
    ]);
    let engine = TestEngine::with_index(json!({}), documents);
    let assert_hits = |cases: &[(&str, &[u64])]| {
        for (query, expected) in cases {
            assert_eq!(engine.search_ids(json!({"q": query})), *expected, "{query}");
        }
    };
    assert_hits(&[("036000291452", &[1]), ("47-11", &[2]), ("0815", &[3]), ("04712", &[])]);
    let change = json!([{"id": 2, "sku": 4713}, {"id": 3, "offers": [{"sku": 816, "price": 5}]}]);
    let method = lockstep_types::WriteMethod::Update;
    engine.write_documents(crate::client::INDEX_UID, method, change.to_string());
    assert_hits(&[("4711", &[]), ("47-13", &[2]), ("815", &[]), ("0816", &[3])]);
}

#[test]
fn a_complete_number_ranks_first_in_any_attribute() {
    for [longer, number] in [["A88XM-E35", "A88XM-E"], ["DVPFX820W", "DVPFX820"]] {
        let documents = json!([{"id": 1, "name": "Board", "model": longer}, {"id": 2, "name": "Board", "model": number}]);
        let engine = TestEngine::with_index(json!({}), documents);
        assert_eq!(engine.search_ids(json!({"q": number})), [2, 1], "{number}");
    }
}

#[test]
fn the_start_of_a_number_precedes_a_match_of_its_groups_in_several_attributes() {
    let documents = json!([
        {"id": 1, "sku": "HVLM-XX-410", "name": "Clamp KD"},
        {"id": 2, "sku": "HVLM-KD-120", "name": "Hose"},
    ]);
    let engine =
        TestEngine::with_index(json!({"searchableAttributes": ["sku", "name"]}), documents);
    assert_eq!(engine.search_ids(json!({"q": "HVLM-KD"})), [2, 1]);
}

#[test]
fn a_complete_number_in_any_spelling_wins_a_federation() {
    let engine = TestEngine::open(None);
    engine.add_index("south", json!({}), json!([{"id": 1, "title": "Thermostat C682 for Volvo XC90"}, {"id": 2, "title": "C682 ZC90 kit"}]));
    engine.add_index(
        "north",
        json!({}),
        json!([{"id": 3, "title": "Sensor", "mpn": "C0682ZC-90"}]),
    );
    let queries = ["south", "north"].map(|uid| json!({"indexUid": uid, "q": "c682zc90"}));
    let response = engine.run_multi_search(json!({"federation": {}, "queries": queries})).unwrap();
    assert_eq!(crate::client::get_ids(&response["hits"])[..2], [3, 2]);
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

/// `AB-777.12` and `AB77712` are one part, and `RS-12.5` and `RS125` two, but the pairs have one form.
#[test]
fn a_value_with_the_form_of_a_size_matches_other_spellings_only_as_a_part_number() {
    let documents = json!([{"id": 1, "model": "AB-777.12"}, {"id": 2, "model": "RS-12.5"}]);
    for (attributes, expected) in [(json!([]), [&[][..], &[]]), (json!(["model"]), [&[1], &[2]])] {
        let engine =
            TestEngine::with_index(json!({"partNumberAttributes": attributes}), documents.clone());
        let search = |query| engine.search_ids(json!({"q": query}));
        assert_eq!(["AB-777.12", "RS-12.5"].map(search), [[1], [2]]);
        assert_eq!(["AB77712", "RS125"].map(search), expected);
    }
}

#[test]
fn a_number_with_many_groups_matches_any_spelling_in_any_attribute() {
    let engine =
        TestEngine::with_index(json!({}), json!([{"id": 1, "model": "6ES7 214 1AG40 0XB0"}]));
    assert_eq!(engine.search_ids(json!({"q": "6ES72141AG400XB0"})), [1]);
}

#[test]
fn the_examples_of_the_manual_match() {
    let [first, second, third] = ["KLT.0412-30", "284F6130", "15400-PLM-A002"];
    let matches = [
        (first, &["klt041230", "KL T0 412/30", "klt4123", "0412-30"][..]),
        (second, &["284F", "F61", "6130"]),
        (third, &["15400-PLM-A0", "PLM-A02", "PLM-A2"]),
    ];
    for settings in [json!({}), json!({"partNumberAttributes": ["sku"]})] {
        let check_query = |query, expected: &[&str]| {
            check_queries(settings.clone(), &[first, second, third], &[(query, expected)])
        };
        for (number, queries) in matches {
            queries.iter().for_each(|query| check_query(*query, &[number]));
        }
        for query in ["KLT 30 0412", "KLT.0413-30", "84F", "PLM-A20", "PLM-A0002"] {
            check_query(query, &[]);
        }
    }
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

#[test]
fn a_run_of_zeros_distinguishes_complete_numbers() {
    check_queries(json!({}), &["45022-S5A-J"], &[("45022-S5A-J00", &[])]);
}

#[test]
fn each_prefix_with_zeros_matches_and_is_highlighted() {
    for settings in [json!({}), json!({"partNumberAttributes": ["sku"]})] {
        for number in ["45022-S5A-J001", "17220-R0A-B12", "0 986 004 500", "A 000 420 12 20"] {
            let engine =
                TestEngine::with_index(settings.clone(), json!([{"id": 1, "sku": number}]));
            for end in (1..number.len()).filter(|&end| !number[..end].ends_with(['-', ' '])) {
                let query = number[..end].replace(['-', ' '], "");
                if query.len() >= 3 {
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
        [("NGK r00941", &[701][..]), ("XK r00941", &[]), ("OC.205.1", &[702]), ("M8x1.25", &[703])]
    {
        assert_eq!(engine.search_ids(json!({"q": query})), expected, "{query}");
    }
}

#[test]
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

//! Queries of repair shops and the part that each must find. The expectations are model-labelled.

use itertools::Itertools;
use lockstep_search::{ExcludedAttributes, Restrictions, SearchRequest};
use serde_json::{Value, json};

use crate::client::get_ids;
use crate::harness::TestEngine;

fn index_names(settings: Value, names: &[&str]) -> TestEngine {
    let documents = names
        .iter()
        .enumerate()
        .map(|(id, name)| json!({"id": format!("x{}", id + 9000), "name": name}));
    TestEngine::with_index(settings, documents.collect())
}

fn search_names(engine: &TestEngine, request: Value) -> Vec<String> {
    let hits = engine.run_search(request).unwrap()["hits"].take();
    hits.as_array().unwrap().iter().map(|hit| hit["name"].as_str().unwrap().to_owned()).collect()
}

fn assert_hits(engine: &TestEngine, cases: &[(&str, &[&str])]) {
    for (query, expected) in cases {
        assert_eq!(search_names(engine, json!({"q": query})), *expected, "{query}");
    }
}

/// Each case is a query, the name that must rank first, and an older name that would win a tie.
fn assert_first_hits(settings: Value, cases: &[(&str, &str, &str)]) {
    for &(query, expected, other) in cases {
        let names =
            search_names(&index_names(settings.clone(), &[other, expected]), json!({"q": query}));
        assert_eq!(names.first().map(String::as_str), Some(expected), "{query}");
    }
}

#[test]
fn equal_ordered_verbatim_and_shorter_titles_rank_first() {
    let long = "Front left lower control arm kit bushing joint bolt nut washer clip boot";
    assert_first_hits(
        json!({}),
        &[
            ("oil filter", "Oil filter", "Oil filter wrench"),
            (long, long, &format!("{long} grease")),
            ("nuts and bolts", "Nuts and bolts", "Nuts for bolts"),
            ("female to male", "Adapter female to male brass", "Adapter male to female"),
            ("机油滤清器", "机油滤清器", "油机滤清器"),
            ("pads", "Ceramic brake pads", "Pad"),
            ("brake c", "Brake caliper", "A/C hose for brake"),
            ("altenator", "Alternator", "Alternator bracket bolt"),
        ],
    );
}

#[test]
fn a_different_size_is_a_different_part() {
    assert_first_hits(
        json!({}),
        &[
            ("bolt m10x40", "Bolt M10 x 40", "Bolt M10x45"),
            ("m8 bolt", "Hex bolt M8x1.25x30", "Hex bolt M6x8"),
            ("filter 16 x 20", "Air filter 16x20", "Air filter 20 x 16"),
            ("225 45 17", "Tire 225/45 R17", "Tire 225/55 R17"),
            ("2254517", "Tire 225/45 R17", "Tire 225/45 R18"),
            ("1/2 in", "Hose clamp 1/2 in", "Clamp 2-1/2 in"),
            ("clamp 5/1", "Clamp 5/16", "Clamp 5/8"),
            ("fitting -6 AN", "Fitting -6 AN", "Fitting -8 AN"),
        ],
    );
    let engine =
        index_names(json!({}), &["Socket 12 mm", "Gasket 2.3 L", "Bulb H11 13 W", "Pin W71248"]);
    assert_hits(
        &engine,
        &[("1/2 socket", &[]), ("23 gasket", &[]), ("h13 bulb", &[]), ("W71258", &[])],
    );
}

#[test]
fn titles_outrank_descriptions_and_categories_break_their_ties() {
    let documents = json!([
        {"id": 0, "description": "Apply it behind any ceramic brake pad", "partName": "Caliper grease"},
        {"id": 1, "partName": "Brake pad sensor, ceramic", "category": "Sensors"},
        {"id": 2, "partName": "Brake pad set, ceramic, front", "category": "Brake pads"},
        {"id": 3, "partName": "Ceramic brake pad"},
    ]);
    let engine = TestEngine::with_index(json!({}), documents);
    assert_eq!(engine.search_ids(json!({"q": "ceramic brake pad"})), [3, 2, 1, 0]);
}

#[test]
fn a_code_that_equals_the_query_ranks_first_wherever_it_stands() {
    let documents = json!([
        {"id": 0, "name": "Clip for K80026", "oemNumbers": []},
        {"id": 1, "name": "Ball joint", "oemNumbers": ["K800261"]},
        {"id": 2, "name": "Ball joint", "oemNumbers": ["ZZ-100", "K80026"]},
    ]);
    for (settings, expected) in
        [(json!({}), [2, 1, 0]), (json!({"partNumberAttributes": ["oemNumbers"]}), [2, 1, 0])]
    {
        assert_eq!(
            TestEngine::with_index(settings, documents.clone()).search_ids(json!({"q": "K80026"})),
            expected
        );
    }
}

#[test]
fn part_numbers_match_only_as_a_whole_run_of_groups() {
    let numbers = ["0 986 123 460", "0986494104", "W 712/521", "W 712/52", "W 712/53", "X 712/54"];
    let engine = index_names(json!({"partNumberAttributes": ["name"]}), &numbers);
    assert_hits(
        &engine,
        &[
            ("w71252", &["W 712/52", "W 712/521"]),
            ("\"W 712/52\"", &["W 712/52"]),
            ("genuine 0986 123460", &["0 986 123 460"]),
        ],
    );
    for query in ["0 986 012 346", "0 986 460 123", "0986494105", "W 712/54"] {
        for request in [json!({"q": query}), json!({"q": query, "matchingStrategy": "last"})] {
            assert_eq!(search_names(&engine, request), [""; 0], "{query}");
        }
    }
}

#[test]
fn words_may_be_missing_only_while_few_documents_match() {
    let create_document = |id: u64| json!({"id": id, "name": if id < 25 { "Civic brake rotor" } else { "Civic door" }, "shop": id / 10});
    let engine = TestEngine::with_index(
        json!({"filterableAttributes": ["shop"]}),
        (0..40).map(create_document).collect(),
    );
    let count = |request: Value| engine.run_search(request).unwrap()["estimatedTotalHits"].take();
    assert_eq!(count(json!({"q": "oem civic brake rotor"})), 25);
    assert_eq!(count(json!({"q": "civic rotor", "filter": "shop >= 2"})), 5);
    assert_eq!(count(json!({"q": "civic rotor", "matchingStrategy": "last"})), 40);

    // A tenant gets the answer of an index with only its own documents.
    for request in
        [r#"{"q": "civic rotor"}"#, r#"{"q": "door rotor", "matchingStrategy": "frequency"}"#]
    {
        let mut request = SearchRequest::from_json(request.as_bytes()).unwrap();
        let restrictions =
            Restrictions::new(Some(&json!("shop >= 2")), ExcludedAttributes::default());
        request.apply_restrictions(restrictions.unwrap()).unwrap();
        assert_eq!(
            get_ids(&engine.run_parsed_search(&request).unwrap()["hits"])[..5],
            [20, 21, 22, 23, 24]
        );
    }
}

#[test]
fn a_misspelling_that_suppliers_share_still_finds_the_word() {
    let documents = (0..10_000)
        .map(|id| json!({"id": id, "name": if id < 40 { "Altenator" } else { "Alternator" }}));
    let engine =
        TestEngine::with_index(json!({"filterableAttributes": ["id"]}), documents.collect());
    assert_eq!(engine.search_ids(json!({"q": "altenator", "offset": 39, "limit": 2})), [39, 40]);
    assert_eq!(engine.search_ids(json!({"q": "alternator", "filter": "id < 41"})), [40]);
}

#[test]
fn every_split_and_join_matches() {
    let engine = index_names(json!({}), &["car seat", "cars eat", "cars eat", "Headlight"]);
    assert_hits(
        &engine,
        &[("carseat", &["car seat", "cars eat", "cars eat"]), ("head lights", &["Headlight"])],
    );
}

#[test]
fn synonyms_match_joined_words_stop_words_and_punctuation() {
    let cases = [
        ("ac", "air conditioning", "a/c compressor", "Air conditioning compressor"),
        ("15400RTA003", "15400-PLM-A02", "15400-RTA-003", "15400-PLM-A02 filter"),
        ("hardware", "nuts and bolts", "hardware", "Nuts and bolts"),
        ("liquide de frein", "brake fluid", "liquide de frein", "Brake fluid"),
        ("phillips", "No. 2 cross", "phillips", "Bit No. 2 cross"),
        ("anti-lock braking system", "abs", "anti lock braking systems", "ABS ring"),
    ];
    for (key, alternative, query, name) in cases {
        let engine = index_names(
            json!({"stopWords": ["and", "de"], "synonyms": {key: [alternative]}}),
            &["Wiper", name],
        );
        assert_eq!(search_names(&engine, json!({"q": query, "matchingStrategy": "all"})), [name]);
    }
}

#[test]
fn localized_attributes_match_stems_and_compounds() {
    for (locale, query, name) in [
        ("eng", "mounting", "Mounted bracket"),
        ("fra", "tuyaux", "Tuyau de frein"),
        ("spa", "luces", "Luz trasera"),
        ("deu", "filter", "KRAFTSTOFFFILTER"),
        ("deu", "luftfilter", "Innenraumluftfilter"),
        ("deu", "belag", "Bremsbeläge"),
        ("deu", "stossdaempfer", "Stoßdämpfer"),
    ] {
        let rules = json!([{"attributePatterns": ["name"], "locales": [locale]}]);
        let engine = index_names(
            json!({"localizedAttributes": rules, "typoTolerance": {"enabled": false}}),
            &[name],
        );
        let response =
            engine.run_search(json!({"q": query, "attributesToHighlight": ["name"]})).unwrap();
        assert!(
            response["hits"][0]["_formatted"]["name"].as_str().unwrap().starts_with("<em>"),
            "{query}"
        );
        assert_eq!(
            search_names(&engine, json!({"q": query, "locales": ["ita"]})),
            [""; 0],
            "{query}"
        );
    }
}

#[test]
fn every_element_of_a_long_array_is_searchable() {
    let fits =
        Value::from_iter((0..20_000).map(|number| format!("Honda Civic 1.8 Sport V{number} end")));
    let engine = TestEngine::with_index(json!({}), json!([{"id": 1, "fits": fits}]));
    for number in (0..20_000).step_by(997) {
        assert_eq!(engine.search_ids(json!({"q": format!("\"sport V{number} end\"")})), [1]);
        assert_eq!(engine.search_ids(json!({"q": format!("\"V{number} end honda\"")})), [0; 0]);
    }
}

#[test]
fn the_last_of_many_words_decides_the_first_hit() {
    let words =
        Vec::from_iter((0..63u8).map(|index| {
            format!("w{}{}", char::from(b'a' + index / 8), char::from(b'a' + index % 8))
        }));
    let [left, right] = ["left", "right"].map(|side| format!("{} {side}", words.join(" ")));
    assert_first_hits(json!({}), &[(&right, &right, &left)]);
}

#[test]
fn a_sort_before_the_attribute_rule_spans_all_attributes() {
    let documents = json!([
        {"id": 0, "name": "Pad", "price": 9},
        {"id": 1, "name": "Kit", "description": "With a pad", "price": 1},
    ]);
    let early_sort = json!(["words", "typo", "sort", "proximity", "attribute", "exactness"]);
    for (rules, expected) in [(Value::Null, [0, 1]), (early_sort, [1, 0])] {
        let settings = json!({"rankingRules": rules, "sortableAttributes": ["price"]});
        let engine = TestEngine::with_index(settings, documents.clone());
        assert_eq!(engine.search_ids(json!({"q": "pad", "sort": ["price:asc"]})), expected);
    }
}

#[test]
fn facets_of_a_broad_query_count_the_matches_of_its_rare_word_too() {
    let get_name = |id: u64| match id {
        7 | 9 => "Oil gasket".to_owned(),
        _ if id % 1000 == 11 => {
            format!("Gasket {}", ["oil filter", "hose"][id as usize / 1000 % 2])
        }
        _ => ["Oil filter", "Oil pump", "Air filter"][id as usize % 3].to_owned(),
    };
    let documents = (0..12_000).map(|id| json!({"id": id, "name": get_name(id), "brand": id % 2}));
    let engine =
        TestEngine::with_index(json!({"filterableAttributes": ["brand"]}), documents.collect());
    engine.delete_documents(crate::client::INDEX_UID, "[0, 9]");
    for query in ["oil filter", "oil filter gasket", "oil filter absent"] {
        let is_match = |&id: &u64| {
            query.split(' ').filter(|word| get_name(id).to_lowercase().contains(word)).count() >= 2
        };
        let expected = (1..12_000).filter(|&id| id != 9).filter(is_match).counts_by(|id| id % 2);
        let response = engine.run_search(json!({"q": query, "facets": ["brand"]})).unwrap();
        assert_eq!(response["facetDistribution"]["brand"], json!(expected), "{query}");
    }
}

#[test]
fn every_prefix_of_a_part_number_finds_it() {
    let numbers = [
        "0 046 531 007",
        "001100234",
        "U01-00420",
        "6T3 128 454 A",
        "AA000012",
        "KLT.0412-30",
        "000",
    ];
    for settings in [json!({"partNumberAttributes": ["sku"]}), json!({})] {
        let documents =
            numbers.iter().enumerate().map(|(id, number)| json!({"id": id, "sku": number}));
        let engine = TestEngine::with_index(settings.clone(), documents.collect());
        for (id, number) in (0..).zip(numbers) {
            let prefixes = (1..=number.len()).map(|length| &number[..length]);
            for prefix in
                prefixes.filter(|prefix| prefix.matches(char::is_alphanumeric).count() >= 3)
            {
                assert_eq!(
                    engine.search_ids(json!({"q": prefix})).first(),
                    Some(&id),
                    "{prefix:?} with {settings}"
                );
            }
        }
    }
}

#[test]
fn negated_words_are_no_part_of_a_synonym_key_or_a_code() {
    let synonyms = json!({"synonyms": {"brake disc": ["rotor"]}});
    assert_hits(
        &index_names(synonyms, &["Rotor", "Brake hose", "Slotted disc"]),
        &[
            ("brake -disc", &["Brake hose"]),
            ("brake -\"discs only\"", &["Brake hose"]),
            ("-brake disc", &["Slotted disc"]),
        ],
    );
    let settings = json!({"partNumberAttributes": ["sku"]});
    let engine = TestEngine::with_index(settings, json!([{"id": 1, "sku": "123-XY-456"}]));
    for (query, expected) in [("123 xy 456", &[1][..]), ("123 -xy 456", &[])] {
        let response = engine.run_search(json!({"q": query})).unwrap();
        assert_eq!(get_ids(&response["hits"]), expected, "{query}");
    }
}

#[test]
fn a_respelled_part_number_is_no_verbatim_mention() {
    let settings = json!({"rankingRules": ["words", "exactness", "price:asc", "attributeRank"]});
    let documents = json!([
        {"id": 1, "name": "Hose", "sku": "AB0 71270", "price": 1},
        {"id": 2, "name": "Hose", "sku": "AB71270", "price": 2},
    ]);
    let response = TestEngine::with_index(settings, documents).run_search(json!({"q": "ab71270"}));
    assert_eq!(get_ids(&response.unwrap()["hits"]), [2, 1]);
}

#[test]
fn a_frequent_json_number_matches_beside_a_rare_or_a_frequent_word() {
    let get_name =
        |id: u64| if id % 401 == 5 { "bolt" } else { ["hose", "clamp"][id as usize % 2] };
    let documents = (1000..5000).map(|id| json!({"id": id, "name": get_name(id), "stock": id % 3}));
    let engine = TestEngine::with_index(json!({}), documents.collect());
    for name in ["bolt", "hose"] {
        let expected = (1000..5000).filter(|&id| get_name(id) == name && id % 3 == 2).collect_vec();
        let request = json!({"q": format!("{name} 2 "), "matchingStrategy": "all", "limit": 1000});
        assert_eq!(engine.search_ids(request), expected, "{name}");
    }
}

#[test]
fn an_attribute_that_moves_before_its_parent_becomes_the_title() {
    let documents = json!([{"id": 1, "product": {"name": "brake mounting kit", "note": "brake"}}, {"id": 2, "product": {"name": "brake"}}]);
    let settings = json!({"searchableAttributes": ["product.name", "product"]});
    let expected = TestEngine::with_index(settings.clone(), documents.clone());
    let actual = TestEngine::with_index(
        json!({"searchableAttributes": ["product", "product.name"]}),
        documents,
    );
    actual.update_settings(crate::client::INDEX_UID, &settings);
    let [actual, expected] = [actual, expected].map(|it| {
        it.run_search(json!({"q": "brake", "showRankingScore": true})).unwrap()["hits"].take()
    });
    assert_eq!(actual, expected);
}

#[test]
fn the_length_of_an_excluded_title_orders_no_hits() {
    let documents = json!([
        {"id": 1, "name_de": "Bremse vorne links innen oben", "name_en": "Front brake pad set"},
        {"id": 2, "name_de": "Bremse", "name_en": "Front brake pad set"},
    ]);
    let engine = TestEngine::with_index(json!({}), documents);
    let mut request = SearchRequest::from_json(br#"{"q": "brake"}"#).unwrap();
    let mut restrictions = Restrictions::default();
    restrictions.exclude_attributes(["name_de".to_owned()].into());
    request.apply_restrictions(restrictions).unwrap();
    let response = engine.run_parsed_search(&request).unwrap();
    assert_eq!(get_ids(&response["hits"]), [1, 2], "the order depends on name_de");
}

#[test]
fn one_or_two_last_letters_never_outweigh_a_complete_word() {
    let documents = json!([
        {"id": 1, "name": "Pump", "brand": "Halden", "category": "P pu"},
        {"id": 2, "name": "Alternator", "brand": "Varnox"},
        {"id": 3, "name": "Alternator", "brand": "Varnox", "description": "with pulley"},
        {"id": 4, "name": "Alternator pulley", "brand": "Varnox"},
        {"id": 5, "name": "Шкив", "brand": "Halden"},
    ]);
    let engine = TestEngine::with_index(json!({}), documents);
    for (query, expected) in
        [("Varnox p", [4, 3, 2, 1]), ("Varnox pu", [4, 3, 2, 1]), ("Varnox шк", [2, 3, 4, 5])]
    {
        assert_eq!(engine.search_ids(json!({"q": query})), expected, "{query}");
    }
}

//! Attribute selection, highlighting, cropping and match positions.

use lockstep_bench::workload::Random;
use serde_json::{Value, json};

use crate::harness::TestEngine;

fn get_first_hit(body: Value) -> Value {
    let document = json!({
        "id": 7,
        "name": "Brake \"pad\" für Škoda",
        "cost": "brake 12",
        "offers": [{"shop": "Brake World", "margin": 3}, {"margin": 4}, 5],
        "sizes": [[1, "brake"], null, true],
        "text": "One two three four. Five six seven brake eight nine ten eleven twelve",
    });
    let settings = json!({"displayedAttributes": ["id", "name", "offers.shop", "sizes", "text"]});
    TestEngine::with_index(settings, json!([document])).run_search(body).unwrap()["hits"][0].take()
}

#[test]
fn hidden_attributes_appear_nowhere() {
    let hit = get_first_hit(json!({"attributesToRetrieve": ["id", "cost", "offers"]}));
    assert_eq!(hit, json!({"id": 7, "offers": [{"shop": "Brake World"}]}));
    let hit = get_first_hit(json!({
        "q": "brake", "attributesToHighlight": ["*", "cost"], "attributesToCrop": ["offers.margin"],
        "showMatchesPosition": true,
    }));
    assert!(!hit.to_string().contains("cost") && !hit.to_string().contains("margin"), "{hit}");
}

#[test]
fn highlighting_covers_nested_values_prefixes_and_accents() {
    let hit = get_first_hit(json!({
        "q": "brake sko", "attributesToRetrieve": ["id"], "attributesToHighlight": ["name", "sizes"],
        "highlightPreTag": "\"[", "highlightPostTag": "]",
    }));
    let expected = json!({"id": "7", "name": "\"[Brake] \"pad\" für \"[Ško]da", "sizes": [["1", "\"[brake]"], null, true]});
    assert_eq!(hit, json!({"id": 7, "_formatted": expected}));
}

#[test]
fn cropping_centers_on_matches_and_prefers_their_sentence() {
    for (query, attribute, expected) in [
        ("brake", "text:3", "…seven brake eight…"),
        ("brake", "text:9", "…Five six seven brake eight nine ten eleven twelve"),
        ("brake", "text:1", "…brake…"),
        ("", "text:2", "One two…"),
        ("\"six seven brake\"", "text:2", "…six seven…"),
    ] {
        let hit = get_first_hit(json!({"q": query, "attributesToCrop": [attribute]}));
        assert_eq!(hit["_formatted"]["text"], expected, "{query} {attribute}");
    }
}

#[test]
fn match_positions_are_byte_ranges_with_array_indices() {
    let hit = get_first_hit(json!({"q": "skoda world", "showMatchesPosition": true}));
    let expected = json!({"name": [{"start": 17, "length": 6}], "offers.shop": [{"start": 6, "length": 5, "indices": [0]}]});
    assert_eq!(hit["_matchesPosition"], expected);
    assert!(hit.get("_formatted").is_none());
}

fn highlight_name(settings: Value, name: &str, query: &str) -> Value {
    let engine = TestEngine::with_index(settings, json!([{"id": 1, "name": name}]));
    let request = json!({"q": query, "attributesToHighlight": ["name"], "highlightPreTag": "[", "highlightPostTag": "]"});
    engine.run_search(request).unwrap()["hits"][0]["_formatted"]["name"].take()
}

#[test]
fn every_kind_of_match_is_highlighted() {
    for (query, expected) in [
        ("battery for camry", "[Batteries] [for] [Camry]"),
        ("bolt m8x3", "[Bolt] [M8x3]0"),
        ("f150", "Ford [F-150]"),
        ("2.5 l", "Oil [2,5] [L]"),
        ("1/2 in", "Clamp [2 1/2] [in]"),
        ("2 1/2 in", "Clamp [2-1/2] [in]"),
        ("1/2 in", "Reducer 2-1/2 x [1/2] [in]"),
        ("dn15 valve", "[Valve] [DN 15-1/2]"),
        ("shim 0.0", "[Shim] [.0]5"),
        ("kuh", "[K&uuml;h]ler"),
        ("10uf", "[10&micro;F]"),
        ("2254517", "Tire [225/45 R17]"),
        ("carseat ac", "[Car seat] [A/C]"),
        ("head light", "[Headlight]"),
        ("altenator ", "[Alternator] belt"),
        ("rotor", "Front [brake disc]"),
        ("ceramic p", "<p>[Ceramic] [p]ad</p>"),
    ] {
        let settings = json!({"synonyms": {"rotor": ["brake disc"]}});
        assert_eq!(highlight_name(settings, &expected.replace(['[', ']'], ""), query), expected);
    }
}

#[test]
fn a_long_value_is_highlighted_and_cropped_throughout() {
    let name = format!("{}pad {}pad", "kit ".repeat(40_000), "é ".repeat(40_000));
    assert_eq!(highlight_name(json!({}), &name, "pad"), name.replace("pad", "[pad]"));
    let engine = TestEngine::with_index(json!({}), json!([{"id": 1, "name": name}]));
    let response = engine.run_search(json!({"q": "pad", "attributesToCrop": ["name:3"]})).unwrap();
    assert_eq!(response["hits"][0]["_formatted"]["name"], "…kit pad é…");
}

#[test]
fn match_positions_of_any_text_are_ordered_and_disjoint() {
    const PIECES: [&str; 20] = [
        "a", "ab", "brake", "of", " ", " ", "-", "\"", ". ", "0", "127", "/", "é", "\u{301}", "ǆ",
        "½", "车", "\0", "İ", "×",
    ];
    let random = &mut Random::from_key(&[1]);
    let mut generate_text =
        || String::from_iter((0..random.sample_below(16)).map(|_| random.choose_item(&PIECES)));
    let documents =
        (0..200).map(|id| json!({"id": id, "sku": generate_text(), "name": generate_text()}));
    let settings = json!({"partNumberAttributes": ["sku"], "stopWords": ["of"], "synonyms": {"a": ["ab brake"]}});
    let (engine, mut match_count) = (TestEngine::with_index(settings, documents.collect()), 0);
    for _ in 0..1500 {
        let request = json!({"q": generate_text(), "showMatchesPosition": true, "attributesToHighlight": ["*"], "attributesToCrop": ["name:2"]});
        let response = engine.run_search(request.clone()).unwrap();
        for (hit, path) in
            itertools::iproduct!(response["hits"].as_array().unwrap(), ["sku", "name"])
        {
            let mut previous_end = 0;
            for found in hit["_matchesPosition"][path].as_array().into_iter().flatten() {
                let [start, length] =
                    ["start", "length"].map(|key| found[key].as_u64().unwrap() as usize);
                let matched = hit[path].as_str().unwrap().get(start..start + length);
                assert!(
                    start >= previous_end && matched.is_some_and(|it| !it.is_empty()),
                    "{request} in {hit}"
                );
                (previous_end, match_count) = (start + length, match_count + 1);
            }
        }
    }
    assert!(match_count > 1000);
}

#[test]
fn arbitrary_queries_have_ordered_and_disjoint_matches() {
    const PIECES: [&str; 18] = [
        "a", "ab", "brake", "of", " ", " ", "-", "\"", ". ", "0", "12", "é", "\u{301}", "ǆ", "½",
        "车", "\0", "İ",
    ];
    let random = &mut Random::from_key(&[2]);
    let mut generate_text = |max_length| -> String {
        (0..random.sample_below(max_length)).map(|_| random.choose_item(&PIECES)).collect()
    };
    let documents =
        (0..200).map(|id| json!({"id": id, "sku": generate_text(24), "name": generate_text(24)}));
    let settings = json!({
        "searchableAttributes": ["name", "sku"], "partNumberAttributes": ["sku"],
        "stopWords": ["of"], "synonyms": {"a": ["ab brake"]},
    });
    let (engine, mut match_count) = (TestEngine::with_index(settings, documents.collect()), 0);
    for round in 0..2000 {
        let query = generate_text(if round % 100 == 0 { 500 } else { 12 });
        let request = json!({"q": query, "matchingStrategy": "last", "showMatchesPosition": true});
        for hit in engine.run_search(request).unwrap()["hits"].as_array().unwrap() {
            for (attribute, positions) in hit["_matchesPosition"].as_object().unwrap() {
                let (value, mut previous_end) = (hit[attribute].as_str().unwrap_or(""), 0);
                for position in positions.as_array().unwrap().iter().filter(|_| attribute != "id") {
                    let [start, length] =
                        ["start", "length"].map(|key| position[key].as_u64().unwrap() as usize);
                    let is_valid = length > 0 && value.get(start..start + length).is_some();
                    assert!(
                        is_valid && start >= previous_end,
                        "{query:?} in {value:?}: {positions}"
                    );
                    (previous_end, match_count) = (start + length, match_count + 1);
                }
            }
        }
    }
    assert!(match_count > 1000, "match_count is {match_count}");
}

#[test]
fn the_prefilter_rejects_no_value_that_has_a_match() {
    const PIECES: [&str; 28] = [
        ".", "µ", "u", "&auml;", "a", "br", "ake", "Brake", "y", "ies", " ", " ", "-", "\n", ". ",
        "0", "12", "225", "/", ",", "é", "ß", "×", "½", "车", "<b>", "&amp;", "\"",
    ];
    let random = &mut Random::from_key(&[3]);
    let mut generate_text =
        || String::from_iter((0..random.sample_below(7)).map(|_| random.choose_item(&PIECES)));
    let documents = (0..400).map(
        |id| json!({"id": id, "sku": generate_text(), "tags": [generate_text(), generate_text()]}),
    );
    let documents: Value = documents.collect();
    // A custom separator turns the prefilter off, and no text has this one.
    let engines = [json!([]), json!(["@@"])].map(|separators| {
        TestEngine::with_index(json!({"separatorTokens": separators}), documents.clone())
    });
    let mut match_count = 0;
    for _ in 0..1500 {
        let request = json!({"q": generate_text(), "attributesToHighlight": ["*"]});
        let [actual, expected] =
            [0, 1].map(|index| engines[index].run_search(request.clone()).unwrap()["hits"].take());
        assert_eq!(actual, expected, "{request}");
        match_count += expected.to_string().matches("<em>").count();
    }
    assert!(match_count > 5000, "match_count is {match_count}");
}

#[test]
fn containers_and_part_numbers_are_formatted_as_without_shortcuts() {
    const PIECES: [&str; 14] =
        ["A", "b", "kl", "0", "00", "1", "25", "-", " ", ".", "{", "]", "\"", "\\"];
    fn generate_text(random: &mut Random) -> String {
        (0..random.sample_below(9)).map(|_| random.choose_item(&PIECES)).collect()
    }
    fn generate_value(random: &mut Random, depth: u64) -> Value {
        let count = random.sample_below(4);
        match random.sample_below(if depth == 0 { 4 } else { 7 }) {
            0 | 1 => generate_text(random).into(),
            2 => json!(random.choose_item(&[0.0, -1.0, 25.0, 1.25, 1e30])),
            3 => [json!(null), json!(true), json!(125), json!(-25)][count as usize].clone(),
            4 => Value::from_iter((0..count).map(|index| {
                (["sku", "a1", "25"][index as usize], generate_value(random, depth - 1))
            })),
            _ => (0..count).map(|_| generate_value(random, depth - 1)).collect(),
        }
    }
    let random = &mut Random::from_key(&[4]);
    let documents: Value = (0..300)
        .map(|id| json!({"id": id, "oem": generate_value(random, 2), "v": generate_value(random, 3)}))
        .collect();
    // A custom separator turns the prefilters off, and a crop visits every scalar.
    let [engine, reference] = [json!([]), json!(["@@"])].map(|separators| {
        TestEngine::with_index(json!({"separatorTokens": separators}), documents.clone())
    });
    let mut match_count = 0;
    for _ in 0..1000 {
        let highlighted = random.choose_item(&["*", "*", "*", "oem", "v.sku"]);
        let mut request =
            json!({"q": generate_text(random), "attributesToHighlight": [highlighted]});
        let actual = engine.run_search(request.clone()).unwrap()["hits"].take();
        request["attributesToCrop"] = json!(["*:0"]);
        assert_eq!(actual, reference.run_search(request.clone()).unwrap()["hits"], "{request}");
        match_count += actual.to_string().matches("<em>").count();
    }
    assert!(match_count > 3000, "match_count is {match_count}");
}

#[test]
fn attributes_are_selected_in_documents_with_many_keys_in_any_order() {
    let create_document = |id: u64, is_complete: bool| {
        let members = (0..900).map(|index| (index * (2 * id + 7) + id) % 907).map(|key| {
            let mut value = json!({"a": [{"b": key}]});
            if is_complete {
                (value["a"][0]["c"], value["b"]) = (id.into(), id.into());
            }
            (format!("k{key}"), value)
        });
        Value::from_iter([("id".to_owned(), id.into())].into_iter().chain(members))
    };
    let documents = (0..3).map(|id| create_document(id, true)).collect();
    let engine = TestEngine::with_index(json!({"searchableAttributes": ["id"]}), documents);
    let names = Vec::from_iter((0..907).map(|key| format!("k{key}.a.b")).chain(["id".into()]));
    let response = engine.run_search(json!({"attributesToRetrieve": names})).unwrap();
    assert!(response["hits"] == Value::from_iter((0..3).map(|id| create_document(id, false))));
}

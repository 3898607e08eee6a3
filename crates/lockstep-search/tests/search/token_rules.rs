//! The rules for entities, numbers, units and dictionary words, on generated documents and queries.

use itertools::Itertools;
use lockstep_bench::workload::Random;
use serde_json::{Value, json};

use crate::client::get_ids;
use crate::harness::TestEngine;

fn index_names(settings: Value, names: &[String]) -> TestEngine {
    let documents = (0..).zip(names).map(|(id, name)| json!({"id": id, "name": name}));
    let engine =
        TestEngine::with_index(json!({"searchableAttributes": ["name"]}), documents.collect());
    engine.update_settings("parts", &settings);
    engine
}

/// Returns the id and the name of each hit that has all words, with its matches in brackets.
fn search_names(engine: &TestEngine, query: &str) -> Vec<(usize, String)> {
    let body = json!({"q": query, "matchingStrategy": "all", "limit": 1000,
        "attributesToHighlight": ["name"], "highlightPreTag": "[", "highlightPostTag": "]"});
    let response = engine.run_search(body).unwrap();
    let read_hit = |hit: &Value| {
        (
            hit["id"].as_u64().unwrap() as usize,
            hit["_formatted"]["name"].as_str().unwrap().to_owned(),
        )
    };
    response["hits"].as_array().unwrap().iter().map(read_hit).collect()
}

/// Checks that each start of `query` returns document `id`, with its first word and its number highlighted.
fn check_typing(engine: &TestEngine, query: &str, id: usize) {
    for (offset, last) in query.char_indices() {
        let prefix = &query[..offset + last.len_utf8()];
        let hit = search_names(engine, prefix).into_iter().find(|hit| hit.0 == id);
        let name = hit.unwrap_or_else(|| panic!("{prefix:?} misses document {id}")).1;
        assert!(name.starts_with('['), "{prefix:?}: {name}");
        let has_number =
            prefix.starts_with(char::is_alphabetic) && prefix.contains(char::is_numeric);
        assert!(
            !has_number || name.contains(" [") || prefix.starts_with('x'),
            "{prefix:?}: {name}"
        );
    }
}

#[test]
fn an_entity_is_read_as_its_character() {
    const ENTITIES: [(&str, &str); 16] = [
        ("ü", "&uuml;"),
        ("Ö", "&Ouml;"),
        ("ß", "&szlig;"),
        ("é", "&#233;"),
        ("ж", "&#x436;"),
        ("\u{AD}", "&shy;"),
        ("\u{A0}", "&nbsp;"),
        ("½", "&frac12;"),
        ("⅜", "&frac38;"),
        ("µ", "&micro;"),
        ("Ω", "&Omega;"),
        ("×", "&times;"),
        ("–", "&#150;"),
        ("&", "&amp;"),
        ("Ø", "&Oslash;"),
        ("/", "&#47;"),
    ];
    const PLAIN: [&str; 10] = ["k", "hler", "Filter", "R", "D", "1", "2", " ", " ", "-"];
    let mut random = Random::from_key(&[1]);
    let mut generate_text = |max_length| -> (String, String) {
        let pieces =
            (0..=random.sample_below(max_length)).map(|_| match random.sample_percent(40) {
                true => random.choose_item(&ENTITIES),
                false => [random.choose_item(&PLAIN); 2].into(),
            });
        pieces.unzip()
    };
    let (names, escaped_names): (Vec<_>, Vec<_>) = (0..500).map(|_| generate_text(8)).unzip();
    let decode = |text: String| ENTITIES.iter().fold(text, |text, it| text.replace(it.1, it.0));
    let mut hit_count = 0;
    for settings in [
        json!({}),
        json!({"dictionary": ["R&D", "1/k"], "separatorTokens": ["#", "x"], "nonSeparatorTokens": ["-"]}),
        json!({"localizedAttributes": [{"attributePatterns": ["name"], "locales": ["deu"]}]}),
    ] {
        let engines = [&names, &escaped_names].map(|names| index_names(settings.clone(), names));
        for _ in 0..400 {
            let query = generate_text(3).0;
            let [expected, actual] = engines.each_ref().map(|engine| search_names(engine, &query));
            let actual = actual.into_iter().map(|(id, name)| (id, decode(name))).collect_vec();
            assert_eq!(actual, expected, "{query:?} with {settings}");
            hit_count += expected.iter().filter(|(_, name)| name.contains('[')).count();
        }
    }
    assert!(hit_count > 5000, "hit_count is {hit_count}");
}

/// Spells `hundredths` with or without the zeros at its ends.
fn spell_decimal(hundredths: u64, random: &mut Random) -> String {
    let text = format!("{}.{:02}", hundredths / 100, hundredths % 100);
    let text = match random.sample_below(3) {
        0 => text.trim_end_matches('0').trim_end_matches('.').to_owned(),
        1 => text + "0",
        _ => text,
    };
    text.strip_prefix("0.")
        .filter(|_| random.sample_percent(50))
        .map_or(text.clone(), |it| format!(".{it}"))
}

/// Whether two spellings of one value match: an integer finds `2.0` and `2.00`, and no decimal finds it.
fn is_equal_spelling(query: &str, stored: &str) -> bool {
    match query.contains('.') {
        true => stored.contains('.'),
        false => !stored.ends_with(".000") || matches!(stored, "0.000" | ".000"),
    }
}

#[test]
fn decimals_match_if_their_values_are_equal() {
    const VALUES: [u64; 12] = [0, 5, 50, 55, 100, 105, 150, 500, 1000, 1050, 1200, 12000];
    let mut random = Random::from_key(&[2]);
    let values = (0..150).map(|_| random.choose_item(&VALUES)).collect_vec();
    let spellings = values.iter().map(|&value| spell_decimal(value, &mut random)).collect_vec();
    let names = spellings.iter().map(|it| format!("Shim {it} mm")).collect_vec();
    let engine = index_names(json!({}), &names);
    let prices =
        spellings.iter().zip(0..).map(|(price, id)| match price.parse::<serde_json::Number>() {
            Ok(number) if id % 2 == 0 => json!({"id": 9000 + id, "price": number}),
            _ => json!({"id": 9000 + id, "price": price}),
        });
    let price_engine = TestEngine::with_index(json!({}), prices.collect());
    for value in VALUES.repeat(6) {
        let number = spell_decimal(value, &mut random);
        let equal_ids = values.iter().positions(|&it| it == value);
        let ids = equal_ids
            .clone()
            .filter(|&id| is_equal_spelling(&number, &spellings[id]))
            .collect_vec();
        for (query, format) in [
            (format!("{number} "), "Shim [N] mm"),
            (format!("shim {number}mm"), "[Shim] [N] [mm]"),
            (format!("\"{number} mm\""), "Shim [N mm]"),
        ] {
            let expected = ids.iter().map(|&id| (id, format.replace('N', &spellings[id])));
            let actual = search_names(&engine, &query).into_iter().sorted();
            assert_eq!(actual.collect_vec(), expected.collect_vec(), "{query}");
        }
        if number.contains('.') && number.ends_with('0') {
            let hits = search_names(&engine, &format!("{number} "));
            assert!(hits.is_sorted_by_key(|hit| spellings[hit.0] != number), "{number}: {hits:?}");
        }
        let response = price_engine.run_search(json!({"q": format!("{number} "), "limit": 1000}));
        let actual = get_ids(&response.unwrap()["hits"]).into_iter().map(|id| id as usize - 9000);
        // A JSON number has no groups of thousands.
        let is_decimal_number = |id: usize| id.is_multiple_of(2) && spellings[id].contains('.');
        let expected = equal_ids.filter(|&id| ids.contains(&id) || is_decimal_number(id));
        assert_eq!(actual.sorted().collect_vec(), expected.collect_vec(), "price {number}");
    }
    names
        .iter()
        .enumerate()
        .unique_by(|it| it.1)
        .for_each(|(id, name)| check_typing(&engine, name, id));
}

#[test]
fn a_mixed_number_matches_itself_and_its_whole_number() {
    const FRACTIONS: [&str; 6] = ["", "1/2", "1/4", "3/8", "1/16", "15/32"];
    let sizes = ["", "1", "2", "15"].into_iter().cartesian_product(FRACTIONS).skip(1).collect_vec();
    let spell_size = |(whole, fraction): (&str, &str), separator| {
        [whole, fraction].iter().filter(|part| !part.is_empty()).join(separator)
    };
    for separator in ["-", "–", " "] {
        let names = sizes
            .iter()
            .map(|&size| format!("Pipe {} x", spell_size(size, separator)))
            .collect_vec();
        let engine = index_names(json!({}), &names);
        let code_engine =
            index_names(json!({}), &names.iter().map(|it| it.replace("Pipe", "X")).collect_vec());
        for (id, &size) in sizes.iter().enumerate() {
            // With a space, the two parts may be separate numbers.
            let has_fraction = |fraction| separator == " " && size == ("", fraction);
            let expected = (sizes.iter())
                .positions(|&it| it == size || size == (it.0, "") || has_fraction(it.1))
                .collect_vec();
            for number in ["-", " "].map(|it| spell_size(size, it)) {
                let hits = search_names(&engine, &format!("pipe {number} x"));
                assert_eq!(hits[0].0, id, "{number}");
                assert_eq!(
                    hits.iter().map(|hit| hit.0).sorted().collect_vec(),
                    expected,
                    "{number}"
                );
                assert!(
                    hits.iter().all(|hit| hit.1.matches('[').count() == 3),
                    "{number}: {hits:?}"
                );
                check_typing(&engine, &format!("Pipe {number} x"), id);
                // Letters and the number that they touch are one term.
                check_typing(&code_engine, &format!("x{number}"), id);
            }
        }
    }
}

#[test]
fn the_spellings_of_a_unit_match_each_other() {
    const UNITS: [&[&str]; 7] = [
        &["uF", "\u{B5}F", "\u{3BC}F", "&micro;F", "&mu;f", "\u{39C}F", "㎌"],
        &["F"],
        &["um", "\u{B5}m", "㎛"],
        &["mm", "㎜"],
        &["ohm", "Ohms", "\u{3A9}", "\u{2126}", "ω", "&Omega;"],
        &["kOhm", "k\u{3A9}", "㏀"],
        &["°C", "℃", "&deg;C"],
    ];
    let units =
        UNITS.iter().enumerate().flat_map(|(number, it)| it.iter().map(move |it| (number, it)));
    let (numbers, names): (Vec<_>, Vec<_>) = (units.cartesian_product(["", " "]))
        .map(|((number, unit), space)| (number, format!("Part 47{space}{unit}")))
        .unzip();
    let engine = index_names(json!({"typoTolerance": {"enabled": false}}), &names);
    for (name, number) in names.iter().zip(&numbers) {
        let hits = search_names(&engine, &format!("{name} "));
        let expected = numbers.iter().positions(|it| it == number).collect_vec();
        assert_eq!(hits.iter().map(|hit| hit.0).sorted().collect_vec(), expected, "{name}");
        assert!(hits.iter().all(|hit| hit.1.ends_with(']')), "{name}: {hits:?}");
    }
}

#[test]
fn a_dictionary_word_matches_in_any_case_and_number_and_while_it_is_typed() {
    const WORDS: [[&str; 2]; 7] = [
        ["O-ring", "O-rings"],
        ["T-battery", "T-batteries"],
        ["J-box", "J-boxes"],
        ["4x4", "4x4s"],
        ["Öl-Filter", "Öl-Filters"],
        ["slip on muffler", "slip on mufflers"],
        ["A/C-unit", "A/C-units"],
    ];
    let mut random = Random::from_key(&[3]);
    for _ in 0..4 {
        let mut spell_word = |number: usize| {
            let (word, percent) =
                (random.choose_item(&WORDS[number]), random.choose_item(&[0, 50, 100]));
            let change_case = |it: char| match random.sample_percent(percent) {
                true => it.to_uppercase().to_string(),
                false => it.to_lowercase().to_string(),
            };
            String::from_iter(word.chars().map(change_case))
        };
        let dictionary = (0..WORDS.len()).map(&mut spell_word).collect_vec();
        let words = (0..WORDS.len() * 4).map(|id| spell_word(id % WORDS.len())).collect_vec();
        let mut names = words.iter().map(|word| format!("{word} kit")).collect_vec();
        // These have the parts of dictionary words, in another order or inside other words.
        names.extend(["ring O kit", "box J kit", "NEO-RING kit", "14x40 kit"].map(String::from));
        let engine = index_names(json!({"dictionary": dictionary}), &names);
        for (id, word) in words.iter().enumerate() {
            let query = format!("{} kit", spell_word(id % WORDS.len()));
            let ids = (id % WORDS.len()..words.len()).step_by(WORDS.len());
            let expected = ids.map(|id| (id, format!("[{}] [kit]", words[id]))).collect_vec();
            let actual = search_names(&engine, &query).into_iter().sorted().collect_vec();
            assert_eq!(actual, expected, "{query} with {dictionary:?}");
            check_typing(&engine, &word.to_lowercase(), id);
        }
    }
}

#[test]
fn a_mixed_number_after_letters_matches_with_and_without_a_space() {
    let sizes = [("15", "1/2"), ("15", "3/4"), ("1", "1/2"), ("1", "1/4"), ("2", "1/2")];
    let spellings = itertools::iproduct!(sizes, ["", " "], ["-", " "]);
    let (sizes, names): (Vec<_>, Vec<_>) = spellings
        .map(|(size, space, separator)| {
            (size, format!("DN{space}{}{separator}{} brass", size.0, size.1))
        })
        .unzip();
    let engine = index_names(json!({}), &names);
    for (name, size) in names.iter().zip(&sizes) {
        let (hits, expected) =
            (search_names(&engine, name), sizes.iter().positions(|it| it == size));
        assert_eq!(
            hits.iter().map(|hit| hit.0).sorted().collect_vec(),
            expected.collect_vec(),
            "{name}"
        );
        let highlighted_end = format!("{}] [brass]", size.1);
        assert!(hits.iter().all(|hit| hit.1.ends_with(&highlighted_end)), "{name}: {hits:?}");
    }
}

#[test]
fn a_decimal_that_starts_with_a_point_and_a_zero_matches_its_digits() {
    let names = ["Piston +.030", "Piston .020", "Piston 30", "Piston .30"].map(String::from);
    let engine = index_names(json!({}), &names);
    assert_eq!(search_names(&engine, "piston 030"), [(0, "[Piston] +[.030]".to_owned())]);
    assert_eq!(search_names(&engine, "piston 30"), [(2, "[Piston] [30]".to_owned())]);
    engine.update_settings("parts", &json!({"synonyms": {"30": [".30"]}}));
    assert_eq!(engine.search_ids(json!({"q": "piston 30"})), [2, 3]);
}

#[test]
fn the_completion_of_a_model_in_the_title_precedes_its_last_number_in_another_attribute() {
    let documents = json!([
        {"id": 1, "name": "Drive C10K900 120 GB"},
        {"id": 2, "name": "Drive C10K1800", "interface": "SAS 12.0"},
        {"id": 3, "name": "Drive C10K1200", "interface": "SAS 6.0"},
        {"id": 4, "name": "Drive C10K12"},
    ]);
    let engine =
        TestEngine::with_index(json!({"searchableAttributes": ["name", "interface"]}), documents);
    for (query, expected) in
        [("C10K12", &[4, 3, 2, 1][..]), ("C10K 12", &[4, 2, 3, 1]), ("C10K12.0", &[2])]
    {
        assert_eq!(engine.search_ids(json!({"q": query})), expected, "{query}");
    }
}

#[test]
fn an_attribute_whose_name_continues_after_a_part_number_word_is_also_text() {
    let values = [
        "M8 x 30",
        "2.50 V",
        "MB 229.5",
        "Golf 2013-2020",
        "12V 70Ah",
        "3/8 x 25 ft",
        "225/45 R17",
    ];
    let queries = ["m8", "2.5", "229.5", "2013 golf", "70ah 12v", "3/8", "2254517"];
    let assert_hits = |path: &str, values: &[&str], queries: &[&str], is_text: bool| {
        let documents = (901..).zip(values).map(|(id, value)| {
            let mut document =
                path.rsplit('.').fold(json!(value), |value, key| json!({key: value}));
            (document["id"], document["name"]) = (json!(id), json!("Part"));
            document
        });
        let engine = TestEngine::with_index(json!({}), documents.collect());
        for (id, query) in (901..).zip(queries) {
            let ids =
                engine.search_ids(json!({"q": format!("{query} part"), "matchingStrategy": "all"}));
            assert_eq!(ids, Vec::from_iter(is_text.then_some(id)), "{query} in {path}");
        }
    };
    for path in ["skus.size", "referenceVoltage", "oem_approval", "oem.fitment", "skuDescription"] {
        assert_hits(path, &values, &queries, true);
        assert_hits(path, &["KLT.0412-30"], &["41230"], true);
    }
    for path in ["sku", "oem_no", "skus.code", "offers.mpn", "EAN13"] {
        assert_hits(path, &["KL 0412-30"], &["30 0412 KL"], false);
        assert_hits(path, &["Series 6"], &["6"], true);
        for separator in [" ", ",", ";", "/", "|", "\n"] {
            let list = ["1K0615301", "1K0615302", "1K0615303"].join(separator);
            assert_hits(path, &[&list], &["1K0615301"], true);
        }
    }
}

#[test]
fn a_code_ranks_its_own_number_before_a_mixed_number() {
    let engine = index_names(json!({}), &["Nipple G 1-1/2", "Nipple G 1 brass"].map(String::from));
    let expected = [(1, "[Nipple] [G 1] brass".to_owned()), (0, "[Nipple] [G 1-1/2]".to_owned())];
    assert_eq!(search_names(&engine, "G1 nipple"), expected);
    assert_eq!(search_names(&engine, "nipple G1"), expected);
}

#[test]
fn a_decimal_without_last_zeros_ranks_its_own_spelling_first() {
    let engine = index_names(json!({}), &["Board v1.10", "Board v1.1"].map(String::from));
    let ids = engine.search_ids(json!({"q": "v1.1"}));
    assert_eq!(ids, [1, 0], "the spelling of the query is not first");
}

#[test]
fn every_number_ranks_its_own_spelling_before_equal_numbers() {
    const VALUES: [u64; 6] = [5, 50, 100, 110, 1200, 12050];
    let mut random = Random::from_key(&[4]);
    // A name has one number or two, which may be two spellings of one value.
    let numbers = Vec::from_iter((0..900).map(|_| {
        let values =
            (0..=random.sample_below(2)).map(|_| random.choose_item(&VALUES)).collect_vec();
        values.into_iter().map(|it| (it, spell_decimal(it, &mut random))).collect_vec()
    }));
    for prefix in ["", "x"] {
        let format_name = |numbers: &Vec<(u64, String)>| {
            numbers.iter().map(|(_, spelling)| format!("{prefix}{spelling} mm")).join(" ")
        };
        let names = numbers.iter().map(format_name).collect_vec();
        let engine = index_names(json!({}), &names);
        for (value, spelling) in numbers.iter().flatten().unique() {
            let is_equal =
                |it: &(u64, String)| it.0 == *value && is_equal_spelling(spelling, &it.1);
            let expected = numbers.iter().positions(|it| it.iter().any(is_equal));
            let expected = expected.collect_vec();
            for query in [format!("{prefix}{spelling} "), format!("{prefix}{spelling} mm ")] {
                let ids = search_names(&engine, &query).into_iter().map(|hit| hit.0).collect_vec();
                let lacks_spelling = |&id: &usize| numbers[id].iter().all(|it| it.1 != *spelling);
                assert!(ids.is_sorted_by_key(lacks_spelling), "{query}: {ids:?}");
                assert_eq!(ids.into_iter().sorted().collect_vec(), expected, "{query}");
            }
            for query in [format!("\"{spelling}\""), format!("\"{spelling} mm\"")] {
                let ids = search_names(&engine, &query).into_iter().map(|hit| hit.0);
                assert_eq!(ids.sorted().collect_vec(), expected, "{query}");
            }
        }
    }
}

#[test]
fn a_decimal_matches_no_integer_and_an_integer_no_group_of_thousands() {
    let documents = r#"[
        {"id": 901, "name": "Glow plug 1.9 TDI", "stock": 2, "offers": [{"count": 2}]},
        {"id": 902, "name": "Glow plug 2.0 TDI"},
        {"id": 903, "name": "Glow plug TDI", "liters": 2.0},
        {"id": 904, "name": "Jack 2.000 kg"},
        {"id": 905, "name": "Jack 2 kg"}
    ]"#;
    for attributes in [&["*"][..], &["name", "stock", "offers", "liters"]] {
        let engine = TestEngine::with_index(json!({"searchableAttributes": attributes}), json!([]));
        engine.write_documents("parts", lockstep_types::WriteMethod::Replace, documents);
        for (query, expected) in [
            ("glow plug 2.0 tdi", &[902, 903][..]),
            ("glow plug 2,0", &[902, 903]),
            ("glow plug 2 tdi", &[902, 901, 903]),
            ("plug -\"2.0\"", &[901]),
            ("2 kg", &[905]),
            ("2.000 kg", &[904]),
        ] {
            let ids = engine.search_ids(json!({"q": query, "matchingStrategy": "all"}));
            assert_eq!(ids, expected, "{query} in {attributes:?}");
        }
    }
}

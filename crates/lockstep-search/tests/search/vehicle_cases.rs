//! `elementAttributes` and `matchedElements` on real makes and models.

use std::sync::Arc;

use lockstep_index::SettingsPatch;
use lockstep_index::filter::check_deletion_filter;
use lockstep_search::{ExcludedAttributes, Restrictions, SearchRequest};
use lockstep_types::{ApiError, ErrorCode};
use serde_json::{Value, json};

use crate::client::{INDEX_UID, get_ids};
use crate::harness::TestEngine;

pub fn create_fit(make: &str, model: impl Into<Value>, years: [u32; 2]) -> Value {
    json!({"make": make, "model": model.into(), "yearFrom": years[0], "yearTo": years[1]})
}

pub fn create_settings() -> Value {
    json!({
        "filterableAttributes": ["fits", "shop", "price"],
        "sortableAttributes": ["fits", "price"],
        "elementAttributes": {"fits": {"queryFields": ["make", "model"], "ranges": {"year": ["yearFrom", "yearTo"]}}},
    })
}

fn create_catalog() -> TestEngine {
    let [civic, old_civic] =
        [[2012, 2015], [2001, 2005]].map(|it| create_fit("Honda", "Civic", it));
    let (focus, spark) =
        (create_fit("Ford", "Focus", [2012, 2018]), create_fit("Chevrolet", "Spark", [2013, 2022]));
    let (fit, edge) =
        (create_fit("Honda", "Fit", [2015, 2020]), create_fit("Ford", "Edge", [2007, 2014]));
    let parts = [
        ("Water pump", json!([civic])),
        ("Water pump", json!([old_civic, focus])),
        ("Spark plug", json!([civic, fit])),
        ("Spark plug", json!([focus, edge])),
        ("Spark plug", json!([spark])),
        ("Brake pads", json!([spark, edge])),
        ("Air filter", json!([fit])),
        ("Air filter", json!([civic])),
        ("Cabin air filter", json!([create_fit("Lucid", "Air", [2022, 2025])])),
        ("Door edge guard, direct fit", json!([focus])),
        ("Tailgate handle", json!([create_fit("Ford", "F-150", [2015, 2020])])),
        ("Oil filter", json!([create_fit("Jeep", "Cherokee", [2014, 2023])])),
        ("Oil filter", json!([create_fit("Jeep", "Grand Cherokee", [2011, 2021])])),
        ("Shock absorber", json!([create_fit("Ram", 1500, [2011, 2024])])),
        ("Shock absorber", json!([create_fit("Dodge", "Ram", [2002, 2012])])),
        ("Wiper blade", json!([create_fit("Citroën", "C4", [2010, 2018])])),
        ("Wiper blade", json!([create_fit("Peugeot", "2008", [2013, 2019])])),
        ("Mini fuse", json!([civic])),
        ("Mirror", json!([create_fit("MINI", "Cooper", [2014, 2023])])),
    ];
    let documents = (0..).zip(parts).map(|(id, (name, fits))| {
        json!({"id": id, "name": name, "sku": format!("P-{id}00"), "fits": fits, "shop": id % 2, "price": 100 + id})
    });
    let decal = json!({"id": 19, "name": "Decal", "sku": "FOCUS 2012", "shop": 1});
    TestEngine::with_index(create_settings(), documents.chain([decal]).collect())
}

pub fn create_restrictions(
    filter: Option<&str>,
    key_patterns: &[&str],
    hidden: &[&str],
) -> Restrictions {
    let mut excluded = ExcludedAttributes::default();
    excluded.add_patterns(key_patterns.iter().map(ToString::to_string).collect());
    let mut restrictions = Restrictions::new(filter.map(Value::from).as_ref(), excluded).unwrap();
    hidden.iter().for_each(|array| restrictions.hide_elements(array));
    restrictions
}

pub fn run_restricted(
    engine: &TestEngine,
    restrictions: &Restrictions,
    body: Value,
) -> Result<Value, ApiError> {
    let mut request = SearchRequest::from_json(body.to_string().as_bytes())?;
    request.apply_restrictions(restrictions.clone())?;
    engine.run_parsed_search(&request)
}

#[test]
fn a_query_names_a_vehicle() {
    let engine = create_catalog();
    let cases: [(&str, &str, &[u64]); 21] = [
        ("2015 civic water pump", r#"model = "Civic" AND year = 2015"#, &[0]),
        (
            "Water pump for HONDA CIVIC, 2003",
            r#"make = "Honda" AND model = "Civic" AND year = 2003"#,
            &[1],
        ),
        (
            "2015 honda civic",
            r#"make = "Honda" AND model = "Civic" AND year = 2015"#,
            &[0, 2, 7, 17],
        ),
        ("2015 honda focus", r#"make = "Honda" AND year = 2015"#, &[]),
        ("2015 civic spark plug", r#"model = "Civic" AND year = 2015"#, &[2]),
        ("2015 honda spark plug", r#"make = "Honda" AND year = 2015"#, &[2]),
        (
            "2015 chevrolet spark brake pads",
            r#"make = "Chevrolet" AND model = "Spark" AND year = 2015"#,
            &[5],
        ),
        ("chevrolet spark spark plug", r#"make = "Chevrolet" AND model = "Spark""#, &[4]),
        ("2016 honda fit air filter", r#"make = "Honda" AND model = "Fit" AND year = 2016"#, &[6]),
        ("lucid air filter", r#"make = "Lucid" AND model = "Air""#, &[8]),
        ("ford edge brake pads", r#"make = "Ford" AND model = "Edge""#, &[5]),
        ("ford focus door edge guard", r#"make = "Ford" AND model = "Focus""#, &[9]),
        ("2018 f150 handle", r#"model = "F-150" AND year = 2018"#, &[10]),
        ("ford f 150", r#"make = "Ford" AND model = "F-150""#, &[10]),
        ("2015 grand cherokee oil", r#"model = "Grand Cherokee" AND year = 2015"#, &[12]),
        ("2012 ram shock", r#"(make = "Ram" OR model = "Ram") AND year = 2012"#, &[13, 14]),
        ("citroen c4", r#"make = "Citroën" AND model = "C4""#, &[15]),
        ("peugeot 2008", r#"make = "Peugeot" AND (model = "2008" OR year = 2008)"#, &[16]),
        ("2015 civic mini fuse", r#"model = "Civic" AND year = 2015"#, &[17]),
        ("mini cooper mirror", r#"make = "MINI" AND model = "Cooper""#, &[18]),
        ("2013 focus civic pump", r#"model = "Focus" AND year = 2013"#, &[1]),
    ];
    for (query, condition, expected_ids) in cases {
        let response = engine.run_search(json!({"q": query, "matchingStrategy": "all"}));
        let response = match query.contains(" for ") {
            true => engine.run_search(json!({"q": query})).unwrap(),
            false => response.unwrap(),
        };
        assert_eq!(response["appliedFilter"], format!("fits.{{{condition}}}"), "{query}");
        assert_eq!(get_ids(&response["hits"]), expected_ids, "{query}");
        assert_eq!(response["query"], query);
    }
}

fn create_pumps(fits: &[Value]) -> TestEngine {
    let create_part = |(id, fit)| json!({"id": id, "name": "Water pump 6203", "fits": [fit]});
    TestEngine::with_index(create_settings(), fits.iter().enumerate().map(create_part).collect())
}

#[test]
fn one_element_satisfies_the_whole_reading() {
    let engine = create_pumps(&[
        create_fit("Mini", "Cooper", [2002, 2024]),
        create_fit("Rover", "Mini Cooper", [1990, 2002]),
        create_fit("Ford", "Escape", [2001, 2024]),
        create_fit("Lexus", "ES", [1990, 2024]),
        create_fit("Honda", "Civic", [2010, 2015]),
        create_fit("Infiniti", "EX", [2008, 2013]),
        create_fit("Jeep", "Cherokee", [2002, 2023]),
        create_fit("Jeep", "Grand Cherokee", [2011, 2021]),
        create_fit("Ford", "Focus", [2012, 2018]),
    ]);
    let cases: [(&str, &[u64]); 12] = [
        ("2015 mini cooper water pump", &[0]),
        ("1995 mini cooper water pump", &[1]),
        ("2002 mini cooper water pump", &[0, 1]),
        ("2015 ford es", &[2]),
        ("2012 civic ex water pump", &[4]),
        ("ex water pump for 2012 honda civic", &[4]),
        // No part fits these vehicles, and those of similar ones are no answer.
        ("2008 civic ex water pump", &[]),
        ("2003 jeep grand cherokee water pump", &[]),
        ("water pump 2003 jeep grand cherokee", &[]),
        ("2003 ford focus water pump", &[]),
        ("water pump 2003 ford focus", &[]),
        ("honda focus water pump", &[]),
    ];
    for (query, expected_ids) in cases {
        let response = engine.run_search(json!({"q": query})).unwrap();
        assert_eq!(get_ids(&response["hits"]), expected_ids, "{query}");
        assert_eq!(response["appliedFilter"].is_string(), !expected_ids.is_empty(), "{query}");
    }
}

fn check_hits(engine: &TestEngine, cases: &[(&str, &[u64])]) {
    for (query, expected_ids) in cases {
        let mut ids = engine.search_ids(json!({"q": query}));
        ids.sort_unstable();
        assert_eq!(ids, *expected_ids, "{query}");
    }
}

#[test]
fn a_short_value_before_the_vehicle_selects_no_other_vehicle() {
    let engine = create_pumps(&[
        create_fit("Honda", "Civic", [2006, 2016]),
        create_fit("Mazda", "2", [2011, 2014]),
        create_fit("Lexus", "LX", [2008, 2020]),
        create_fit("Audi", "A4", [2008, 2020]),
        create_fit("Audi", "Quattro", [1980, 1991]),
    ]);
    let cases: [(&str, &[u64]); 6] = [
        ("2 water pump 2012 civic", &[0]),
        ("2 water pump 2015 civic", &[0]),
        ("water pump lx civic 2012", &[0]),
        ("water pump civic lx 2012", &[0]),
        ("water pump civic 2012 lx", &[0]),
        ("2012 a4 quattro water pump", &[3]),
    ];
    check_hits(&engine, &cases);
}

#[test]
fn a_final_model_of_another_make_is_required() {
    let engine = create_pumps(&[
        create_fit("Toyota", "Tundra", [2010, 2020]),
        create_fit("Scion", "xB", [2008, 2015]),
        create_fit("Lexus", "TU", [2008, 2015]),
    ]);
    check_hits(&engine, &[("water pump 2012 toyota xb", &[]), ("water pump 2012 toyota tu", &[0])]);
}

#[test]
fn a_make_and_its_model_also_match_the_model_that_they_spell() {
    let engine = create_pumps(&[
        create_fit("Dodge", "Ram 1500", [1994, 2010]),
        create_fit("Ram", "1500", [2011, 2024]),
        create_fit("Ram", "2500", [2011, 2024]),
    ]);
    check_hits(&engine, &[("ram 1500 water pump", &[0, 1]), ("dodge ram 1500 water pump", &[0])]);
}

#[test]
fn a_second_value_of_a_field_is_an_alternative_or_ignored() {
    let engine = create_pumps(&[
        create_fit("Ford", "Mustang", [2005, 2020]),
        create_fit("Ford", "GT", [2005, 2006]),
        create_fit("Honda", "Civic", [2012, 2013]),
        create_fit("Honda", "Civic", [2014, 2015]),
        create_fit("Honda", "Accord", [2012, 2015]),
        create_fit("Infiniti", "EX", [2008, 2013]),
    ]);
    let cases: [(&str, &[u64]); 7] = [
        ("2015 ford mustang gt", &[0]),
        ("2005 ford mustang gt", &[0]),
        ("2012 civic ex", &[2]),
        ("honda civic 2013 2014 water pump", &[2, 3]),
        ("civic 2013 2014", &[2, 3]),
        ("2013 honda civic accord", &[2, 4]),
        ("2013 honda civic accord mirror", &[]),
    ];
    check_hits(&engine, &cases);
}

#[test]
fn two_models_of_one_make_are_alternatives_without_the_make() {
    let vehicles =
        [("Volkswagen", "Golf"), ("Volkswagen", "GTI"), ("Peugeot", "GTI"), ("Kia", "Rio")];
    let engine = create_pumps(&vehicles.map(|(make, model)| create_fit(make, model, [2010, 2020])));
    check_hits(
        &engine,
        &[("2015 golf gti water pump", &[0, 1]), ("2015 golf rio water pump", &[0])],
    );
}

#[test]
fn only_the_end_of_a_query_may_become_another_vehicle() {
    let fits = ["Transit", "Transit Connect"].map(|model| create_fit("Ford", model, [2012, 2022]));
    let cases: [(&str, &[u64]); 6] = [
        ("2015 ford transit", &[0]),
        ("2015 ford transit water pump", &[0]),
        ("2015 ford transit c water pump", &[0]),
        ("ford transit 19", &[]),
        ("ford transit 200", &[]),
        ("ford transit 201 ", &[]),
    ];
    check_hits(&create_pumps(&fits), &cases);
}

#[test]
fn a_number_of_titles_outside_the_bounds_stays_text() {
    let current = json!({"make": "Honda", "model": "Civic", "yearFrom": 2022});
    let parts = json!([
        {"id": 0, "name": "Key battery 2032", "fits": [create_fit("Honda", "Civic", [2012, 2021])]},
        {"id": 1, "name": "Starter battery from 2025", "fits": [current]},
        {"id": 2, "name": "Starter battery", "fits": [current]},
    ]);
    let cases: [(&str, &[u64]); 2] =
        [("honda civic battery 2032", &[0]), ("honda civic battery 2025", &[1, 2])];
    check_hits(&TestEngine::with_index(create_settings(), parts), &cases);
}

#[test]
fn an_open_or_placeholder_bound_has_the_nearby_years() {
    for (lower, upper) in [(json!(null), json!(null)), (json!(0), json!(9999))] {
        let engine = create_pumps(&[
            json!({"make": "Honda", "model": "Civic", "yearFrom": lower, "yearTo": 2005}),
            create_fit("Honda", "Civic", [2006, 2021]),
            json!({"make": "Honda", "model": "Civic", "yearFrom": 2022, "yearTo": upper}),
        ]);
        let cases: [(&str, &str, &[u64]); 6] = [
            ("2025 civic pump", r#"model = "Civic" AND year = 2025"#, &[2]),
            ("1998 civic pump", r#"model = "Civic" AND year = 1998"#, &[0]),
            ("2012 civic pump 6203", r#"model = "Civic" AND year = 2012"#, &[1]),
            ("6203 civic 2025", r#"model = "Civic" AND year = 2025"#, &[2]),
            ("honda civic 6203", r#"make = "Honda" AND model = "Civic""#, &[0, 1, 2]),
            ("honda civic 12 ", r#"make = "Honda" AND model = "Civic""#, &[]),
        ];
        for (query, condition, expected_ids) in cases {
            let response = engine.run_search(json!({"q": query})).unwrap();
            assert_eq!(response["appliedFilter"], format!("fits.{{{condition}}}"), "{query}");
            assert_eq!(get_ids(&response["hits"]), expected_ids, "{query}");
        }
    }
}

#[test]
#[should_panic(expected = "the element matches another year")]
fn an_element_without_bounds_has_only_its_own_year() {
    let engine = create_pumps(&[json!({"make": "Honda", "model": "Civic", "year": 2015})]);
    let ids = engine.search_ids(json!({"filter": "fits.year = 2003"}));
    assert!(ids.is_empty(), "the element matches another year");
}

#[test]
fn other_queries_stay_text() {
    let engine = create_catalog();
    let queries = [
        "civic water pump",
        "2015 spark plug",
        "2015 air filter",
        "civic focus",
        "1950 civic",
        "2015 \"civic\"",
        "\"2015 honda civic",
        "2015 pump -civic",
        "15400-2015-A civic",
        "ram 1.500",
        "focus 2012",
    ];
    for query in queries {
        let response = engine.run_search(json!({"q": query})).unwrap();
        assert_eq!(response.get("appliedFilter"), None, "{query}");
    }
    assert_eq!(engine.search_ids(json!({"q": "focus 2012"}))[0], 19);
    let response = engine.run_search(json!({"q": "2015 civic", "interpretQuery": false})).unwrap();
    assert_eq!(response.get("appliedFilter"), None);
}

#[test]
fn a_selector_offers_real_combinations() {
    let filter =
        json!([["\"fits.year\"=\"2003\"", "\"fits.year\"=\"2016\""], "\"fits.make\"=\"Honda\""]);
    let body =
        json!({"filter": filter, "facets": ["fits.model", "fits.y*"], "matchedElements": ["fits"]});
    let response = create_catalog().run_search(body).unwrap();
    assert_eq!(response["facetDistribution"]["fits.model"], json!({"Civic": 1, "Fit": 2}));
    assert_eq!(response["facetDistribution"]["fits.year"]["2002"], 1);
    assert_eq!(response["facetStats"]["fits.year"], json!({"min": 2001, "max": 2020}));
    assert_eq!(response["hits"][0]["fits"], json!([create_fit("Honda", "Civic", [2001, 2005])]));
}

#[test]
fn facet_ranges_count_a_document_once_for_its_years() {
    let body = json!({"filter": "fits.model = Civic", "facetRanges": {"fits.year": [2000, 2013]}});
    let ranges = &create_catalog().run_search(body).unwrap()["facetRanges"]["fits.year"];
    assert_eq!([&ranges[0]["count"], &ranges[1]["count"]], [5, 4]);
}

#[test]
fn a_facet_lists_the_first_integers_of_a_wide_range() {
    let mut settings = create_settings();
    settings["faceting"] = json!({"maxValuesPerFacet": 2});
    let fits = json!([{"yearFrom": 2000, "yearTo": 1e15}, {"yearFrom": 2001, "yearTo": 2002}]);
    let engine = TestEngine::with_index(settings, json!([{"id": 1, "shop": 1, "fits": fits}]));
    for distinct in [None, Some("shop")] {
        let mut body = json!({"facets": ["fits.year"], "distinct": distinct});
        let response = engine.run_search(body.clone()).unwrap();
        assert_eq!(response["facetDistribution"]["fits.year"], json!({"2000": 1, "2001": 1}));
        assert_eq!(response["facetStats"]["fits.year"]["max"], 10_u64.pow(15));
        body["sortFacetValuesBy"] = "count".into();
        assert_eq!(engine.run_search(body).unwrap_err().code, ErrorCode::InvalidSearchFacets);
    }
}

#[test]
fn a_token_hides_the_other_elements() {
    let offers = json!([{"shop": 1, "price": 30, "note": "red"}, {"shop": 2, "price": 10, "note": "secret", "cost": 5}]);
    let documents = json!([{"id": 1, "name": "pump", "offers": offers, "offers.count": 2}]);
    let engine = TestEngine::with_index(json!({"filterableAttributes": ["offers"]}), documents);
    let token = create_restrictions(Some("offers.{shop = 1}"), &[], &["offers"]);
    let search = |body| run_restricted(&engine, &token, body);
    let response = search(json!({"q": "pump", "facets": ["*"], "attributesToHighlight": ["*"], "showMatchesPosition": true})).unwrap();
    assert_eq!(response["hits"][0]["offers"], json!([offers[0]]));
    for hidden in ["secret", "cost", "count"] {
        assert!(!response.to_string().contains(hidden), "{hidden}: {response}");
    }
    for (body, hit_count) in [
        (json!({"q": "secret"}), 0),
        (json!({"filter": "offers.price < 20"}), 0),
        (json!({"filter": "offers.shop = 2 OR offers.{price = 10}"}), 0),
        (json!({"filter": "offers.shop != 2 AND offers.cost NOT EXISTS"}), 1),
    ] {
        assert_eq!(search(body.clone()).unwrap()["estimatedTotalHits"], hit_count, "{body}");
    }
    assert_eq!(
        search(json!({"distinct": "offers.price"})).unwrap_err().code,
        ErrorCode::InvalidSearchDistinct
    );
    assert_eq!(
        search(json!({"filter": "offers IS EMPTY"})).unwrap_err().code,
        ErrorCode::InvalidSearchFilter
    );
    let misspelled = create_restrictions(Some("offers.{shop = 1}"), &[], &["ofers"]);
    assert!(
        run_restricted(&engine, &misspelled, json!({})).unwrap_err().message.contains("`ofers`")
    );
}

#[test]
fn matched_elements_need_no_declaration() {
    let offers = json!([{"shop": 1, "price": 30}, {"shop": 2, "price": 10}]);
    let engine = TestEngine::with_index(
        json!({"filterableAttributes": ["offers"]}),
        json!([{"id": 1, "offers": offers}]),
    );
    for (filter, expected) in [
        ("offers.{price < 20}", json!([offers[1]])),
        ("offers.shop = 1", json!([offers[0]])),
        ("", offers.clone()),
    ] {
        let response =
            engine.run_search(json!({"filter": filter, "matchedElements": ["offers"]})).unwrap();
        assert_eq!(response["hits"][0]["offers"], expected, "{filter}");
    }
}

#[test]
fn an_excluded_bound_or_field_affects_no_answer() {
    let engine = create_catalog();
    let key = create_restrictions(None, &["fits.yearTo"], &[]);
    let search = |body| run_restricted(&engine, &key, body);
    assert_eq!(
        search(json!({"filter": "fits.year = 2015"})).unwrap_err().code,
        ErrorCode::InvalidSearchFilter
    );
    assert_eq!(
        search(json!({"facets": ["fits.year"]})).unwrap_err().code,
        ErrorCode::InvalidSearchFacets
    );
    assert_eq!(
        search(json!({"facets": ["fits.*"]})).unwrap()["facetDistribution"].get("fits.year"),
        None
    );
    let applied = &search(json!({"q": "2015 honda civic"})).unwrap()["appliedFilter"];
    assert_eq!(applied, r#"fits.{make = "Honda" AND model = "Civic"}"#);
    // A token's filter may read what the token excludes, and not what its key does.
    let token = create_restrictions(Some("fits.year = 2015"), &["fits.yearTo"], &[]);
    assert!(run_restricted(&engine, &token, json!({})).is_err());
    let mut token = create_restrictions(Some("fits.year = 2003"), &[], &[]);
    token.exclude_attributes(Arc::from(["fits.yearTo".to_owned()]));
    assert_eq!(get_ids(&run_restricted(&engine, &token, json!({})).unwrap()["hits"]), [1, 14]);
}

#[test]
fn a_query_does_not_show_the_vehicles_of_another_tenant() {
    let (engine, token) = (create_catalog(), create_restrictions(Some("shop = 1"), &[], &[]));
    let response = run_restricted(&engine, &token, json!({"q": "2018 f150"})).unwrap();
    assert_eq!(response.get("appliedFilter"), None);
}

#[test]
fn a_query_can_name_any_visible_element() {
    let filter = "fits.{model = Civic} AND fits.{model = Focus}";
    let token = create_restrictions(Some(filter), &[], &["fits"]);
    let response = run_restricted(&create_catalog(), &token, json!({"q": "2015 focus"})).unwrap();
    assert_eq!(response["appliedFilter"], r#"fits.{model = "Focus" AND year = 2015}"#);
}

#[test]
fn vehicles_combine_with_price_lists() {
    let mut engine = create_catalog();
    // Price lists need whole indexes.
    engine.clusters.clear();
    let rows = json!([{"id": 1, "list": "42", "factor": 0.5}]);
    engine.add_index("prices", json!({"priceListFormat": {"attribute": "price"}}), rows);
    engine.update_settings(INDEX_UID, &json!({"priceListIndex": "prices"}));
    let body = json!({"q": "2015 honda fit", "priceLists": ["42"], "filter": "price < 52", "matchedElements": ["fits"]});
    let hits = &engine.run_search(body).unwrap()["hits"];
    assert_eq!((get_ids(hits), &hits[0]["price"]), (vec![2], &json!(51)));
    assert_eq!(hits[0]["fits"], json!([create_fit("Honda", "Fit", [2015, 2020])]));
}

#[test]
fn unsupported_uses_are_refused() {
    let engine = create_catalog();
    let many_elements = vec!["fits.{make = a}"; 200].into_iter().chain(vec!["fits.model = b"; 200]);
    for (body, code) in [
        (json!({"sort": ["fits.year:asc"]}), ErrorCode::InvalidSearchSort),
        (json!({"distinct": "fits.year"}), ErrorCode::InvalidSearchDistinct),
        (json!({"matchedElements": ["fits.engines"]}), ErrorCode::InvalidSearchMatchedElements),
        (json!({"interpretQuery": "no"}), ErrorCode::InvalidSearchInterpretQuery),
        (json!({"filter": Value::from_iter(many_elements)}), ErrorCode::InvalidSearchFilter),
    ] {
        assert_eq!(engine.run_search(body.clone()).unwrap_err().code, code, "{body}");
    }
    let version = engine.get_version();
    for (filter, is_allowed) in [
        ("fits.make = Honda AND fits.model = Focus", false),
        ("fits.{year = 2015}", false),
        ("fits.make = Honda AND shop = 1", true),
        ("fits.{make = Honda} AND fits.{model = Focus}", true),
    ] {
        let result = check_deletion_filter(version.get_index(INDEX_UID).unwrap(), &filter.into());
        assert_eq!(result.is_ok(), is_allowed, "{filter}");
    }
    for setting in [
        json!(["fits"]),
        json!({"fits": []}),
        json!({"a.fits": {}}),
        json!({"fits": {"queryField": ["make"]}}),
        json!({"fits": {"queryFields": ["make", "make"]}}),
        json!({"fits": {"ranges": {"year": ["yearFrom"]}}}),
        json!({"fits": {"ranges": {"year": ["year", "yearTo"]}}}),
    ] {
        let error = SettingsPatch::from_setting("elementAttributes", setting.clone()).unwrap_err();
        assert_eq!(error.code, ErrorCode::InvalidSettingsElementAttributes, "{setting}");
    }
}

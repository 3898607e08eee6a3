//! Varied reads of the catalogs of `catalog`, in the form that `parse_read` takes.

use lockstep_bench::workload::Random;
use serde_json::{Value, json};

use crate::catalog::*;

/// Sets each of `members` with its probability in percent.
fn add_members<const N: usize>(
    random: &mut Random,
    object: &mut Value,
    members: [(&str, u64, Value); N],
) {
    for (name, percent, value) in members {
        if random.sample_percent(percent) {
            object[name] = value;
        }
    }
}

fn generate_query_text(random: &mut Random) -> String {
    let generate_part = |random: &mut Random| {
        let word = random.choose_item(&WORDS);
        match random.sample_below(16) {
            0 => generate_code(random),
            1 => format!("-{word}"),
            2 => format!("\"{} {}\"", sample_skewed(random, &WORDS), sample_skewed(random, &WORDS)),
            3 => word[..word.floor_char_boundary(3)].to_owned(),
            4 => word.replacen('r', "", 1),
            5 => {
                random.choose_item(&["4711", "471", "low", "bosch", "engine", "unknown"]).to_owned()
            }
            6..10 => word.to_owned(),
            _ => sample_skewed(random, &WORDS).to_owned(),
        }
    };
    match random.sample_below(12) {
        0 => generate_code(random),
        1 => format!("{} {}", random.choose_item(&["bosch", "brake"]), generate_code(random)),
        2 => sample_list(random, 9, generate_part).join(" "),
        3 | 4 => {
            let year = (2008 + random.sample_below(18)).to_string();
            let (make, model) = (random.choose_item(&MAKES), random.choose_item(&MODELS));
            let parts = [year, make.into(), model.into(), generate_part(random)];
            Vec::from_iter(parts.into_iter().filter(|_| random.sample_percent(70))).join(" ")
        }
        _ => sample_list(random, 3, generate_part).join(" "),
    }
}

fn generate_filter(random: &mut Random) -> String {
    let generate_condition = |random: &mut Random| match random.sample_below(14) {
        0 => format!("brand = {}", random.choose_item(&BRANDS)),
        1 => format!("price < {}", random.sample_below(100)),
        2 => format!("price {} TO 90", random.sample_below(100)),
        3 => format!("shop != {}", random.sample_below(4)),
        4 => format!("offers.{{shop = {} AND price > 9}}", random.sample_below(4)),
        5 => format!("offers.{{price < {}}}", random.sample_below(30)),
        6 => "tags IN [5, red, '7.50']".to_owned(),
        7 => "family NOT EXISTS".to_owned(),
        8 => "brand CONTAINS osch".to_owned(),
        9 => "date >= 2026-06-01".to_owned(),
        10 => format!("NOT groups = {}", random.sample_below(3)),
        11 => format!("fits.year >= {}", 2010 + random.sample_below(9)),
        12 => format!("fits.make = {}", random.choose_item(&MAKES)),
        _ if random.sample_percent(10) => "name = 1".to_owned(),
        _ => "category STARTS WITH b".to_owned(),
    };
    let operator = random.choose_item(&[" AND ", " OR "]);
    sample_list(random, 2, generate_condition).join(operator)
}

fn generate_sort(random: &mut Random) -> Vec<String> {
    sample_list(random, 2, |random| {
        format!("{}:{}", random.choose_item(&SORTABLE), random.choose_item(&["asc", "desc"]))
    })
}

fn generate_facets(random: &mut Random) -> Vec<&'static str> {
    sample_list(random, 3, |random| match random.sample_percent(8) {
        true => random.choose_item(&["*", "offers.*", "ex*", "*price", "extra.size", "name"]),
        false => random.choose_item(&FILTERABLE),
    })
}

fn generate_distinct(random: &mut Random) -> &'static str {
    random.choose_item(&["family", "family", "groups", "groups", "brand", "tags", "price", "rare"])
}

fn add_pagination(random: &mut Random, object: &mut Value) {
    let size = json!(random.choose_item(&[0, 1, 2, 3, 5, 10, 20, 50, 200]));
    let members = match random.sample_percent(35) {
        true => [("page", 70, json!(random.sample_zipf(8))), ("hitsPerPage", 80, size)],
        false => [("offset", 30, json!(random.sample_zipf(300))), ("limit", 70, size)],
    };
    add_members(random, object, members);
}

/// Returns the parameters that a query of a federation may have.
fn generate_query(random: &mut Random) -> Value {
    let searched = json!([
        ["name"],
        ["name", "*sku"],
        ["stock.10001", "category"],
        ["*10002"],
        ["offers.sku", "description"]
    ]);
    let members = [
        ("q", 80, json!(generate_query_text(random))),
        ("filter", 40, json!(generate_filter(random))),
        (
            "matchingStrategy",
            20,
            json!(random.choose_item(&["last", "all", "frequency", "frequency"])),
        ),
        ("attributesToSearchOn", 12, choose_value(random, searched)),
        ("rankingScoreThreshold", 8, json!(random.sample_fraction())),
        ("attributesToRetrieve", 70, json!(["id"])),
        (
            "attributesToHighlight",
            15,
            choose_value(random, json!([["name"], ["*"], ["rare", "extra.size"]])),
        ),
        ("attributesToCrop", 5, json!(["description:3"])),
        ("matchedElements", 10, json!(["fits", "offers"])),
        ("interpretQuery", 5, json!(false)),
        ("showMatchesPosition", 5, json!(true)),
        ("showRankingScore", 50, json!(true)),
        ("showRankingScoreDetails", 10, json!(true)),
    ];
    let mut query = json!({});
    add_members(random, &mut query, members);
    query
}

fn generate_search(random: &mut Random) -> Value {
    let mut search = generate_query(random);
    let members = [
        ("sort", 25, json!(generate_sort(random))),
        ("distinct", 20, json!(generate_distinct(random))),
        ("facets", 35, json!(generate_facets(random))),
        ("sortFacetValuesBy", 15, json!(random.choose_item(&["alpha", "count"]))),
    ];
    add_members(random, &mut search, members);
    let bounds = json!([[0, 25, 50], [5, 7.5, 9, 20, 99], [-1], [10, 10.5, 11, 1e30]]);
    let ranges = sample_list(random, 2, |random| {
        (
            random.choose_item(&["price", "price", "offers.price", "tags", "groups", "rare"]),
            choose_value(random, bounds.clone()),
        )
    });
    let group_percent = if search.get("distinct").is_some() { 40 } else { 1 };
    let members = [
        ("facetRanges", 15, Value::from_iter(ranges)),
        ("hitsPerGroup", group_percent, json!(random.choose_item(&[0, 1, 2, 3, 20]))),
    ];
    add_members(random, &mut search, members);
    add_pagination(random, &mut search);
    search
}

fn choose_index(random: &mut Random) -> &'static str {
    if random.sample_below(300) == 0 { "missing" } else { random.choose_item(&INDEX_UIDS) }
}

fn generate_multi_search(random: &mut Random) -> Value {
    let shared_text = random.sample_percent(50).then(|| generate_query_text(random));
    let max_length = random.choose_item(&[3, 3, 3, 14]);
    let queries = sample_list(random, max_length, |random| {
        let mut search = generate_search(random);
        search["indexUid"] = choose_index(random).into();
        shared_text.iter().for_each(|text| search["q"] = json!(text));
        search
    });
    json!({"queries": queries})
}

fn generate_federation(random: &mut Random) -> Value {
    let facets = sample_list(random, 3, |random| (choose_index(random), generate_facets(random)));
    let members = [
        ("distinct", 25, json!(generate_distinct(random))),
        ("facetsByIndex", 40, Value::from_iter(facets)),
        ("mergeFacets", 40, choose_value(random, json!([{}, {"maxValuesPerFacet": 4}]))),
    ];
    let mut federation = json!({});
    add_members(random, &mut federation, members);
    add_pagination(random, &mut federation);
    let sort = random.sample_percent(20).then(|| generate_sort(random));
    let distinct_percent = match federation.get("distinct") {
        Some(_) => 0,
        None => random.choose_item(&[0, 0, 0, 40, 100]),
    };
    let distinct = generate_distinct(random);
    let queries = sample_list(random, 4, |random| {
        let mut query = generate_query(random);
        let members = [
            ("indexUid", 100, json!(choose_index(random))),
            ("sort", 100, json!(sort)),
            ("distinct", distinct_percent, json!(distinct)),
            ("federationOptions", 30, json!({"weight": random.choose_item(&[0.0, 0.9, 2.0])})),
        ];
        add_members(random, &mut query, members);
        query
    });
    json!({"queries": queries, "federation": federation})
}

fn generate_facet_search(random: &mut Random) -> Value {
    let mut search = generate_search(random);
    let texts = ["b", "bosh", "boshc", "r", "5", "7.5", "2026-06-01t18", "f1", "sko", "1", "gr"];
    let members = [
        (
            "facetName",
            100,
            json!(random.choose_item(&["brand", "tags", "date", "family", "price"])),
        ),
        ("facetQuery", 70, json!(random.choose_item(&texts))),
        ("q", 50, Value::Null),
    ];
    add_members(random, &mut search, members);
    search
}

fn generate_fetch(random: &mut Random, has_text_ids: bool) -> Value {
    let ids = sample_list(random, 12, |random| random.sample_zipf(120).to_string());
    let (ids, sort) = match has_text_ids {
        true => {
            let first = random.sample_below(12);
            let ids = [ids, vec![first.to_string(), (first + 1).to_string()]].concat();
            (
                json!(ids.join(random.choose_item(&[",", ", "]))),
                json!(generate_sort(random).join(",")),
            )
        }
        false => (json!(ids), json!(generate_sort(random))),
    };
    let members = [
        ("ids", 25, ids),
        ("sort", 40, sort),
        ("filter", 40, json!(generate_filter(random))),
        ("offset", 60, json!(random.sample_zipf(4000))),
        ("limit", 70, json!(random.choose_item(&[0, 1, 3, 50, 300, u64::MAX]))),
        ("fields", 80, if has_text_ids { json!("id,rare") } else { json!(["id", "rare"]) }),
        // The indexes are created by the tasks 0, 8 and 16.
        (
            "after",
            15,
            json!(format!("{:x}-{:x}", random.sample_below(3) * 8, random.sample_zipf(500))),
        ),
    ];
    let mut fetch = json!({});
    add_members(random, &mut fetch, members);
    fetch
}

pub fn generate_read(random: &mut Random) -> Value {
    let (route, body) = match random.sample_below(100) {
        0..50 => ("search", generate_search(random)),
        50..58 => ("multi-search", generate_multi_search(random)),
        58..82 => ("multi-search", generate_federation(random)),
        82..90 => ("facet-search", generate_facet_search(random)),
        90..95 => ("fetch", generate_fetch(random, false)),
        95..99 => ("documents", generate_fetch(random, true)),
        _ => ("document", json!({})),
    };
    let tenants = ["shop = 0", "shop = 2", "shop IN [0, 1]", "price > 5 AND offers.{shop != 1}"];
    let members = [
        ("index", 100, json!(choose_index(random))),
        ("id", 100, json!(random.sample_zipf(100))),
        ("tenant", 25, json!(random.choose_item(&tenants))),
        (
            "excluded",
            10,
            choose_value(random, json!([["description"], ["name"], ["stock.*", "rare"]])),
        ),
    ];
    let mut read = json!({"route": route, "body": body});
    add_members(random, &mut read, members);
    if random.sample_percent(5) {
        (read["tenant"], read["hidden"]) = (json!("fits.{make != Honda}"), json!("fits"));
    }
    read
}

//! Under `distinct`, the total and the facets count each group once, among many repeated values.

use itertools::Itertools;
use lockstep_bench::workload::Random;
use lockstep_types::WriteMethod;
use serde_json::{Value, json};

use crate::harness::TestEngine;

const DOCUMENT_COUNT: u64 = 12_000;

/// Most parts are in five groups. The others are in rare groups, or have no value.
fn generate_group(random: &mut Random) -> Value {
    match random.sample_below(100) {
        0 => Value::Null,
        1..=3 => json!(format!("rare {}", random.sample_below(300))),
        _ => json!(random.sample_below(5)),
    }
}

#[test]
fn totals_and_facets_count_the_rare_groups_among_repeated_values() {
    let random = &mut Random::from_key(&[2]);
    let mut parts = Vec::from_iter((0..DOCUMENT_COUNT).map(
        |id| json!({"id": id, "group": generate_group(random), "price": random.sample_below(9)}),
    ));
    let settings = json!({"filterableAttributes": ["group", "price"]});
    let engine = TestEngine::with_index(settings, Value::from(parts.clone()));
    for min_price in 0..9 {
        let matches = parts.iter().filter(|it| it["price"].as_u64() >= Some(min_price));
        let groups = matches.map(|part| {
            let has_value = part["group"].is_string() || part["group"].is_number();
            let group = if has_value { part["group"].clone() } else { json!([part["id"]]) };
            (part["price"].to_string(), group.to_string())
        });
        let groups = groups.unique().collect_vec();
        let request = json!({
            "filter": format!("price >= {min_price}"), "distinct": "group", "facets": ["price"], "page": 1,
        });
        let response = engine.run_search(request).unwrap();
        assert_eq!(response["totalHits"], groups.iter().unique_by(|it| &it.1).count());
        assert_eq!(
            response["facetDistribution"]["price"],
            json!(groups.iter().counts_by(|it| &it.0))
        );

        let updates = (0..60).map(|_| {
            let id = random.sample_below(DOCUMENT_COUNT);
            let group = json!(format!("rare {}", random.sample_below(600)));
            parts[id as usize]["group"] = group.clone();
            json!({"id": id, "group": group})
        });
        engine.write_documents("parts", WriteMethod::Update, Value::from_iter(updates).to_string());
    }
}

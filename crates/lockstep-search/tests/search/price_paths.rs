//! The attributes that price lists read and replace.

use lockstep_types::{ENGINE_VERSION, ErrorCode};
use serde_json::json;

use crate::harness::TestEngine;

#[test]
fn a_search_with_lists_reads_no_path_below_the_price() {
    let mut engine = TestEngine::open(None);
    engine.clusters.clear();
    let settings = json!({"filterableAttributes": ["price"], "sortableAttributes": ["price"], "priceListIndex": "prices"});
    engine.add_index("parts", settings, json!([{"id": 1, "price": {"net": 100}}]));
    let rows = json!([{"id": 1, "list": 7, "documentId": 1, "price": 7}]);
    engine.add_index("prices", json!({"priceListFormat": {"attribute": "price"}}), rows);
    for mut query in [
        json!({"filter": "price.net = 100"}),
        json!({"filter": "price.{net = 100}"}),
        json!({"sort": ["price.net:asc"]}),
        json!({"facets": ["price.net"]}),
        json!({"distinct": "price.net"}),
    ] {
        query["indexUid"] = "parts".into();
        engine.run_multi_search(json!({"queries": [query]})).unwrap();
        query["priceLists"] = json!([7]);
        let error =
            engine.run_multi_search(json!({"queries": [query]})).expect_err(&query.to_string());
        assert_eq!(error.code, ErrorCode::InvalidSearchPriceLists, "{query}");
    }
}

#[test]
fn a_numeric_group_matches_other_spellings_from_cluster_version_5() {
    let mut engine = TestEngine::open(None);
    engine.clusters.clear();
    engine.engine_version = 4;
    let settings = json!({"filterableAttributes": ["group"], "priceListIndex": "prices"});
    engine.add_index("parts", settings, json!([{"id": 1, "group": "12.10", "price": 100}]));
    let format = json!({"priceListFormat": {"attribute": "price", "groupAttributes": ["group"]}});
    engine.add_index("prices", format, json!([{"id": 1, "list": 7, "group": 12.1, "factor": 0.5}]));
    for (engine_version, expected) in [(4, 100.0), (ENGINE_VERSION, 50.0)] {
        engine.engine_version = engine_version;
        engine.update_settings("other", &json!({}));
        let query = json!({"queries": [{"indexUid": "parts", "priceLists": [7]}]});
        let response = engine.run_multi_search(query).unwrap();
        assert_eq!(response["results"][0]["hits"][0]["price"].as_f64(), Some(expected));
    }
}

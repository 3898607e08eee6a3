//! Paths below the attribute that price lists replace.

use lockstep_types::ErrorCode;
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

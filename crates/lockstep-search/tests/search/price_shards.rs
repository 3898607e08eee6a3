//! Price lists in clusters with shards.

use lockstep_search::{MultiSearchRequest, ReadRequest};
use lockstep_types::{ErrorCode, Placement};
use serde_json::json;

use crate::harness::{TestEngine, create_cluster};
use crate::sharded::{read_one_node, read_shards};

#[test]
fn every_shard_knows_a_former_catalog() {
    let directory = tempfile::tempdir().unwrap();
    let mut engine = TestEngine::open(None);
    engine.clusters = vec![create_cluster(directory.path(), 1..2, &Default::default())];
    engine.add_index("parts", json!({"priceListIndex": "prices"}), json!([{"id": 1}]));
    engine.update_settings("parts", &json!({"priceListIndex": null}));
    let versions = engine.clusters[0].lock().unwrap().list_versions();
    assert!(versions.len() > 1 && versions.iter().all(|it| it.is_former_catalog("parts")));
}

#[test]
fn lists_apply_only_if_each_shard_of_the_catalog_has_all_prices() {
    let (first, second) = (Placement::from_shard(0), Placement::from_shard(1));
    let partitioned = Placement::from_shards(&[0, 1].into()).unwrap();
    let replicated = partitioned.clone().into_replicated();
    for (placements, is_supported) in [
        ([&partitioned, &replicated], true),
        ([&second, &replicated], true),
        ([&replicated, &replicated], true),
        ([&replicated, &second], false),
        ([&second, &second], true),
        ([&first, &first], true),
        ([&first, &second], false),
        ([&second, &partitioned], false),
        ([&partitioned, &second], false),
        ([&partitioned, &partitioned], false),
    ] {
        let directory = tempfile::tempdir().unwrap();
        let mut engine = TestEngine::open(None);
        engine.clusters = vec![create_cluster(directory.path(), 0..2, &Default::default())];
        let new_placements = &mut engine.clusters[0].get_mut().unwrap().new_placements;
        new_placements.extend(
            ["parts", "prices"].map(str::to_owned).into_iter().zip(placements.map(Clone::clone)),
        );
        let parts = json!([{"id": 1, "price": 100}, {"id": 2, "price": 50}, {"id": 3}]);
        let settings = json!({"filterableAttributes": ["price"], "sortableAttributes": ["price"], "priceListIndex": "prices"});
        engine.add_index("parts", settings.clone(), parts.clone());
        engine.add_index("tools", settings, parts);
        let rows = json!([{"id": 1, "list": 7, "factor": 0.1}, {"id": 2, "list": 7, "documentId": 3, "price": 7}]);
        engine.add_index("prices", json!({"priceListFormat": {"attribute": "price"}}), rows);
        let priced = json!({"indexUid": "parts", "priceLists": [7], "sort": ["price:asc"], "filter": "price < 9"});
        let other = json!({"indexUid": "tools", "sort": ["price:asc"]});
        for body in [
            json!({"queries": [priced]}),
            json!({"queries": [priced, other, {"indexUid": "prices", "limit": 1}]}),
            json!({"queries": [priced, other], "federation": {"facetsByIndex": {"parts": ["price"]}}}),
        ] {
            let request = ReadRequest::MultiSearch(
                MultiSearchRequest::from_json(body.to_string().as_bytes()).unwrap(),
            );
            let expected = read_one_node(&engine.get_version(), &request);
            assert!(
                expected
                    .as_ref()
                    .is_ok_and(|(response, _)| response.contains(r#"{"id":3,"price":7"#))
            );
            let (outcome, _) =
                read_shards(&engine.clusters[0].lock().unwrap().list_versions(), &request);
            match is_supported {
                true => assert_eq!(outcome, expected, "{body}"),
                false => {
                    assert_eq!(outcome.unwrap_err().code, ErrorCode::FeatureNotSupported, "{body}")
                }
            }
        }
    }
}

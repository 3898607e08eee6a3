//! Counts at the limits of a plan, which no partition reaches alone, and the limits of a merge.

use lockstep_search::{MergeStep, PartialSearch, execute_partial_search, merge_partial_searches};
use lockstep_types::{ErrorCode, WorkContext, WriteMethod};
use serde_json::{Value, json};

use crate::cluster::{Cluster, parse_read};

fn add_documents(cluster: &Cluster, documents: Value) {
    cluster.engine.write_documents("parts", WriteMethod::Replace, documents.to_string());
}

#[test]
fn the_limit_on_stop_word_candidates_covers_all_partitions() {
    let get_name = |id| if id % 100 == 0 { "clip 12345-A" } else { "clip 12345" };
    let documents = (0..1000).map(|id| json!({"id": id, "name": get_name(id)}));
    let cluster = Cluster::with_index(3, json!({"stopWords": ["a"]}), documents.collect());
    let search = json!({"q": "clip 12345-A", "matchingStrategy": "all", "hitsPerPage": 30});
    assert_eq!(cluster.check_search(search.clone()).0["totalHits"], 10);
    add_documents(&cluster, json!([{"id": 1000, "name": "clip 12345"}]));
    assert_eq!(cluster.check_search(search).0["totalHits"], 1000);
}

#[test]
fn the_limit_on_candidates_under_data_keys_covers_all_partitions() {
    for (value, query, pattern) in
        [(json!(4711), "4711", "stock.10001"), (json!("low"), "low", "*10001")]
    {
        let create_document = |id| json!({"id": id, "name": "part", "stock": {"10001": value}});
        let cluster = Cluster::with_index(4, json!({}), (0..5000).map(create_document).collect());
        let search = json!({"q": query, "attributesToSearchOn": [pattern]});
        let (response, _) = cluster.check_search(search.clone());
        assert_eq!(
            (&response["estimatedTotalHits"], response.get("degraded")),
            (&json!(1000), None)
        );
        add_documents(&cluster, json!([create_document(5000)]));
        assert_eq!(cluster.check_search(search).0["degraded"], true, "{query}");
    }
}

#[test]
fn a_word_is_rare_among_all_documents_of_the_tenant() {
    // The limit is 30 for the 3,600 documents of shop 0, and 42 for all.
    let get_name = |id| if id < 58 { "gasket" } else { "hose" };
    let documents = (0..7200).map(|id| json!({"id": id, "shop": id % 2, "name": get_name(id)}));
    let settings = json!({"filterableAttributes": ["shop"]});
    let cluster = Cluster::with_index(5, settings, documents.collect());
    let count_hits = || {
        let read = json!({"route": "search", "index": "parts", "tenant": "shop = 0", "body": {"q": "gasket "}});
        cluster.check_read(&read).0.unwrap().1
    };
    add_documents(&cluster, json!([{"id": 58, "shop": 0, "name": "gaskit"}]));
    assert_eq!(count_hits(), [29 + 1]);
    add_documents(
        &cluster,
        json!([{"id": 60, "shop": 0, "name": "gasket"}, {"id": 62, "shop": 0, "name": "gaskit"}]),
    );
    assert_eq!(count_hits(), [30]);
}

#[test]
fn ordinary_reads_take_one_round_and_deep_pages_two() {
    let create_document = |id| json!({"id": id, "name": "brake pad", "price": id * 7 % 1009, "family": id / 4, "sku": format!("BP-{}", 100_000 + id)});
    let settings =
        json!({"filterableAttributes": ["price", "family"], "sortableAttributes": ["price"]});
    let cluster = Cluster::with_index(4, settings, (0..20_000).map(create_document).collect());
    for (search, expected) in [
        (json!({"q": "brake pad"}), 1),
        (json!({"q": "BP-112345", "facets": ["price"]}), 1),
        (json!({"q": "BP-999999"}), 1),
        (json!({"facets": ["price"], "sort": ["price:desc"], "page": 2}), 1),
        (json!({"q": "brake", "offset": 900}), 2),
        (json!({"distinct": "family", "page": 1}), 2),
    ] {
        assert_eq!(cluster.check_search(search.clone()).1, expected, "{search}");
    }
    for (body, expected) in
        [(json!({"limit": 1000}), 1), (json!({"offset": 19_000, "sort": ["price:asc"]}), 2)]
    {
        let read = json!({"route": "fetch", "index": "parts", "body": body});
        assert_eq!(cluster.check_read(&read).1, expected, "{read}");
    }
}

#[test]
fn a_facet_in_count_order_is_refused_beyond_the_transfer_limit() {
    let documents =
        (0..3600).map(|id| json!({"id": id, "text": format!("{id}{}", "x".repeat(10_000))}));
    let cluster =
        Cluster::with_index(2, json!({"filterableAttributes": ["text"]}), documents.collect());
    let mut body = json!({"facets": ["text"], "limit": 0});
    cluster.check_search(body.clone());
    body["sortFacetValuesBy"] = "count".into();
    let request = parse_read(&json!({"route": "search", "index": "parts", "body": body})).unwrap();
    let error = cluster.read_shards(&request).0.unwrap_err();
    assert_eq!(error.code, ErrorCode::BadRequest);
    assert!(error.message.contains("from other shards"), "{error}");
}

#[test]
fn a_missing_or_misdirected_reply_is_an_error() {
    let cluster = Cluster::with_index(2, json!({}), vec![json!({"id": 1})]);
    let versions = cluster.engine.clusters[0].lock().unwrap().list_versions();
    let request = parse_read(&json!({"route": "search", "index": "parts", "body": {}})).unwrap();
    for (call_count, executing_shard) in [(1, 1), (2, 0)] {
        let (mut search, work) = (PartialSearch::default(), WorkContext::default());
        let mut merge_replies = |replies| {
            merge_partial_searches(
                &mut search,
                &versions[0],
                &request,
                replies,
                &work,
                &mut Vec::new(),
            )
        };
        let Ok(MergeStep::Calls(calls)) = merge_replies(Vec::new()) else {
            panic!("it needs shards")
        };
        let replies = calls.iter().take(call_count).map(|call| {
            (
                call.shard,
                execute_partial_search(&versions[executing_shard], &call.bytes, &work).into(),
            )
        });
        assert_eq!(merge_replies(replies.collect()).unwrap_err().code, ErrorCode::Internal);
    }
}

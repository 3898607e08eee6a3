//! The sampled queries that replicas compare.

use lockstep_search::run_sampled_queries;
use lockstep_types::WriteMethod;
use serde_json::{Value, json};

use crate::harness::TestEngine;

/// Writes 60 parts in tasks of `chunk_size`. Hits show only ids, so that the hashes depend on the
/// other attributes through postings and columns alone.
fn sample_parts(chunk_size: usize, change: impl Fn(&mut Value)) -> Vec<Vec<Option<u64>>> {
    let engine = TestEngine::open(None);
    let settings = json!({"displayedAttributes": ["id"], "filterableAttributes": ["stock"], "sortableAttributes": ["price"]});
    engine.update_settings("parts", &settings);
    let mut parts = Value::from_iter(
        (0..60).map(|id| json!({"id": id, "name": "brake pad", "stock": id % 3, "price": id})),
    );
    change(&mut parts[40]);
    for chunk in parts.as_array().unwrap().chunks(chunk_size) {
        engine.write_documents("parts", WriteMethod::Replace, json!(chunk).to_string());
    }
    (0..4).map(|seed| run_sampled_queries(&engine.get_version(), seed)).collect()
}

#[test]
fn samples_depend_on_postings_and_columns_and_not_on_segments() {
    let expected = sample_parts(60, |_| ());
    assert!(expected.iter().all(|hashes| hashes.len() == 5 && hashes.iter().all(Option::is_some)));
    assert_eq!(sample_parts(7, |_| ()), expected);
    for (attribute, value) in [("name", json!("filter")), ("stock", json!(9)), ("price", json!(0))]
    {
        assert_ne!(
            sample_parts(60, |part| part[attribute] = value.clone()),
            expected,
            "{attribute}"
        );
    }
}

#[test]
fn samples_do_not_retrieve_the_values_of_their_hits() {
    let sample_part = |value_count: usize| {
        let part = json!({"id": 1, "name": "brake pad", "values": vec![7; value_count]});
        let engine =
            TestEngine::with_index(json!({"searchableAttributes": ["name"]}), json!([part]));
        run_sampled_queries(&engine.get_version(), 0)
    };
    assert!(sample_part(1)[..2].iter().all(Option::is_some));
    assert_eq!(sample_part(100_000), sample_part(1));
}

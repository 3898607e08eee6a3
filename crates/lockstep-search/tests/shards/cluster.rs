//! One node and several shards that get the same tasks.

use std::sync::Mutex;

use lockstep_index::{EngineOptions, LocalShards};
use lockstep_search::{
    ExcludedAttributes, FacetSearchRequest, FetchRequest, GetDocumentRequest, MultiSearchRequest,
    ReadRequest, Restrictions, SearchRequest,
};
use lockstep_types::{ApiError, Placement, ShardId, WriteMethod};
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::harness::TestEngine;
use crate::sharded::{Outcome, read_one_node, read_shards};

pub struct Cluster {
    pub engine: TestEngine,
    _directory: TempDir,
}

pub fn create_placement(shards: impl IntoIterator<Item = ShardId>) -> Placement {
    Placement::from_shards(&shards.into_iter().collect()).unwrap()
}

impl Cluster {
    pub fn new<'a>(placements: impl IntoIterator<Item = (&'a str, Placement)>) -> Self {
        let placements =
            Vec::from_iter(placements.into_iter().map(|(uid, it)| (uid.to_owned(), it)));
        let shard_count = placements.iter().flat_map(|(_, it)| it.list_shards()).max().unwrap() + 1;
        let options = EngineOptions {
            indexing_thread_count: 1,
            merges_in_background: false,
            ..Default::default()
        };
        let directory = tempfile::tempdir().unwrap();
        let mut engine =
            TestEngine::with_options(Some(&directory.path().join("node")), options.clone());
        let mut shards = LocalShards::create(directory.path(), options, shard_count).unwrap();
        shards.new_placements.extend(placements);
        engine.clusters.push(Mutex::new(shards));
        Self { engine, _directory: directory }
    }

    /// Creates the index `parts` on the shards from 1 to `partition_count`.
    pub fn with_index(partition_count: ShardId, settings: Value, documents: Vec<Value>) -> Self {
        let cluster = Self::new([("parts", create_placement(1..=partition_count))]);
        cluster.engine.update_settings("parts", &settings);
        cluster.engine.write_documents("parts", WriteMethod::Replace, json!(documents).to_string());
        cluster
    }

    pub fn merge_segments(&self, shard: usize) {
        let shards = self.engine.clusters[0].lock().unwrap();
        shards.engines[shard % shards.engines.len()].run_pending_merges(|| {}).unwrap();
    }

    pub fn read_shards(&self, request: &ReadRequest) -> (Outcome, usize) {
        read_shards(&self.engine.clusters[0].lock().unwrap().list_versions(), request)
    }

    /// Panics unless both give the same outcome. Returns it, and the number of rounds.
    pub fn check_read(&self, read: &Value) -> (Outcome, usize) {
        let request = match parse_read(read) {
            Ok(request) => request,
            Err(error) => return (Err(error), 0),
        };
        let (outcome, round_count) = self.read_shards(&request);
        assert_eq!(outcome, read_one_node(&self.engine.get_version(), &request), "{read}");
        (outcome, round_count)
    }

    /// Searches `parts`. Returns the response, and the number of rounds.
    pub fn check_search(&self, body: Value) -> (Value, usize) {
        let (outcome, round_count) =
            self.check_read(&json!({"route": "search", "index": "parts", "body": body}));
        (serde_json::from_str(&outcome.unwrap().0).unwrap(), round_count)
    }
}

/// `read` has a `route` and a `body`, and may have an `index`, an `id`, the filter of a `tenant`,
/// `excluded` attributes and an array with `hidden` elements.
pub fn parse_read(read: &Value) -> Result<ReadRequest, ApiError> {
    let get_text = |value: &Value| value.as_str().map_or_else(|| value.to_string(), str::to_owned);
    let (index_uid, body) = (get_text(&read["index"]), read["body"].to_string().into_bytes());
    let mut excluded = ExcludedAttributes::default();
    excluded
        .add_patterns(read["excluded"].as_array().into_iter().flatten().map(get_text).collect());
    let mut restrictions = Restrictions::new(read.get("tenant"), excluded.clone())?;
    read["hidden"].as_str().inspect(|array| restrictions.hide_elements(array));
    let members = read["body"].as_object().into_iter().flatten();
    let pairs = Vec::from_iter(members.map(|(name, value)| (name.clone(), get_text(value))));
    Ok(match read["route"].as_str().unwrap() {
        "search" => {
            let mut request = SearchRequest::from_json(&body)?;
            request.apply_restrictions(restrictions)?;
            ReadRequest::Search { index_uid, request }
        }
        "multi-search" => {
            let mut request = MultiSearchRequest::from_json(&body)?;
            request.apply_restrictions(|_| Ok(restrictions.clone()))?;
            request.request_uid = Some("uid".into());
            ReadRequest::MultiSearch(request)
        }
        "facet-search" => {
            let mut request = FacetSearchRequest::from_json(&body)?;
            request.apply_restrictions(restrictions)?;
            ReadRequest::FacetSearch { index_uid, request }
        }
        "document" => {
            let mut request = GetDocumentRequest::from_query_pairs(&pairs)?;
            request.excluded = excluded;
            ReadRequest::Document { index_uid, document_id: get_text(&read["id"]), request }
        }
        route => {
            let mut request = match route {
                "documents" => FetchRequest::from_query_pairs(&pairs)?,
                _ => FetchRequest::from_json(&body)?,
            };
            request.exclude_attributes(excluded)?;
            ReadRequest::Fetch { index_uid, request }
        }
    })
}

//! Read requests with JSON values as arguments and results.

use lockstep_search::*;
use lockstep_types::{ApiError, WriteMethod};
use serde_json::Value;

use crate::harness::TestEngine;
use crate::sharded::{exceeds_budget, read_one_node, read_shards};

/// The index that single-index requests address.
pub const INDEX_UID: &str = "parts";

pub fn get_ids(hits: &Value) -> Vec<u64> {
    hits.as_array().unwrap().iter().map(|hit| hit["id"].as_u64().unwrap()).collect()
}

impl TestEngine {
    pub fn with_index(settings: Value, documents: Value) -> Self {
        let engine = Self::open(None);
        engine.add_index(INDEX_UID, settings, documents);
        engine
    }

    pub fn add_index(&self, index_uid: &str, settings: Value, documents: Value) {
        self.update_settings(index_uid, &settings);
        self.write_documents(index_uid, WriteMethod::Replace, documents.to_string());
    }

    pub fn run_search(&self, body: Value) -> Result<Value, ApiError> {
        self.run_parsed_search(&SearchRequest::from_json(body.to_string().as_bytes())?)
    }

    pub fn run_parsed_search(&self, request: &SearchRequest) -> Result<Value, ApiError> {
        self.run_read(&ReadRequest::Search {
            index_uid: INDEX_UID.into(),
            request: request.clone(),
        })
    }

    pub fn search_ids(&self, body: Value) -> Vec<u64> {
        get_ids(&self.run_search(body).unwrap()["hits"])
    }

    pub fn run_multi_search(&self, body: Value) -> Result<Value, ApiError> {
        let request = MultiSearchRequest::from_json(body.to_string().as_bytes())?;
        self.run_read(&ReadRequest::MultiSearch(request))
    }

    pub fn run_facet_search(&self, body: Value) -> Result<Value, ApiError> {
        let request = FacetSearchRequest::from_json(body.to_string().as_bytes())?;
        self.run_read(&ReadRequest::FacetSearch { index_uid: INDEX_UID.into(), request })
    }

    pub fn run_fetch(&self, body: Value) -> Result<Value, ApiError> {
        let request = FetchRequest::from_json(body.to_string().as_bytes())?;
        self.run_read(&ReadRequest::Fetch { index_uid: INDEX_UID.into(), request })
    }

    /// Panics unless every cluster gives the same bytes.
    fn run_read(&self, request: &ReadRequest) -> Result<Value, ApiError> {
        let expected = read_one_node(&self.get_version(), request);
        for cluster in self.clusters.iter().filter(|_| !exceeds_budget(&expected)) {
            let versions = cluster.lock().unwrap().list_versions();
            let (outcome, _) = read_shards(&versions, request);
            assert_eq!(outcome, expected, "on {} shards: {request:?}", versions.len());
        }
        let (response, _) = expected?;
        Ok(serde_json::from_str(&response).unwrap_or_else(|error| panic!("{error}: {response}")))
    }
}

//! Read requests with JSON values as arguments and results.

use lockstep_search::*;
use lockstep_types::{ApiError, WriteMethod};
use serde_json::Value;

use crate::harness::TestEngine;

/// The index that single-index requests address.
pub const INDEX_UID: &str = "parts";

fn parse_response<T>(
    execute: impl FnOnce(&mut Vec<u8>) -> Result<T, ApiError>,
) -> Result<Value, ApiError> {
    let mut output = Vec::new();
    execute(&mut output)?;
    Ok(serde_json::from_slice(&output)
        .unwrap_or_else(|error| panic!("{error}: {}", output.escape_ascii())))
}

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
        parse_response(|output| {
            execute_search(&self.get_version(), INDEX_UID, request, &Default::default(), output)
        })
    }

    pub fn search_ids(&self, body: Value) -> Vec<u64> {
        get_ids(&self.run_search(body).unwrap()["hits"])
    }

    pub fn run_multi_search(&self, body: Value) -> Result<Value, ApiError> {
        let request = MultiSearchRequest::from_json(body.to_string().as_bytes())?;
        parse_response(|output| {
            execute_multi_search(&self.get_version(), &request, &Default::default(), output)
        })
    }

    pub fn run_facet_search(&self, body: Value) -> Result<Value, ApiError> {
        let request = FacetSearchRequest::from_json(body.to_string().as_bytes())?;
        parse_response(|output| {
            execute_facet_search(
                &self.get_version(),
                INDEX_UID,
                &request,
                &Default::default(),
                output,
            )
        })
    }

    pub fn run_fetch(&self, body: Value) -> Result<Value, ApiError> {
        let request = FetchRequest::from_json(body.to_string().as_bytes())?;
        parse_response(|output| {
            fetch_documents(&self.get_version(), INDEX_UID, &request, &Default::default(), output)
        })
    }
}

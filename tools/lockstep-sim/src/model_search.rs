//! A search on the model engine, for the production `ReadCoordinator`.

use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use lockstep_cluster::Node;
use lockstep_cluster::read::{Decline, LocalOutcome, ReadExecutor, ReadGate, VersionCheck};
use lockstep_cluster::scrub::SampledVersion;
use lockstep_types::encoding::{decode_tagged, encode_tagged};
use lockstep_types::{ApiError, EngineError, ErrorCode};
use serde::{Deserialize, Serialize};

use crate::engine::{IndexFault, ModelEngine, ReadFault};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Answer {
    pub node_name: String,
    pub task_count: u64,
    pub is_stale: bool,
}

pub type SearchResult = Result<Answer, ErrorCode>;

pub struct ModelSearch {
    pub node_name: String,
    pub engine: Arc<ModelEngine>,
}

impl ReadExecutor for ModelSearch {
    type Response = SearchResult;

    fn is_backlogged(&self) -> bool {
        matches!(self.engine.get_read_fault(), Some(ReadFault::Backlog | ReadFault::Overload))
    }

    async fn execute_locally(&mut self, gate: &ReadGate<'_>) -> LocalOutcome<SearchResult> {
        let fault = self.engine.get_read_fault();
        if fault == Some(ReadFault::Overload) {
            return LocalOutcome::Overloaded(ApiError::new(
                ErrorCode::TooManySearchRequests,
                "model",
            ));
        }
        let Some(version) = self.engine.get_version() else { return LocalOutcome::Unsuitable };
        match gate.check_version(version.position) {
            VersionCheck::Unsuitable => LocalOutcome::Unsuitable,
            VersionCheck::Refused(_, error) => LocalOutcome::Answered(Err(error.code)),
            VersionCheck::Accepted(_) if fault == Some(ReadFault::Panic) => {
                LocalOutcome::Failed(EngineError::Bug("model".into()))
            }
            VersionCheck::Accepted(freshness) => LocalOutcome::Answered(Ok(Answer {
                node_name: self.node_name.clone(),
                task_count: version.records.len() as u64,
                is_stale: freshness.stale,
            })),
        }
    }

    fn encode_request(&self) -> Bytes {
        Bytes::new()
    }

    fn decode_response(message: Bytes) -> Option<SearchResult> {
        decode_tagged(&message).ok()
    }
}

pub fn register_read_handler(node: &Arc<Node>, engine: Arc<ModelEngine>) {
    let sampled_engine = engine.clone();
    node.replica().scrubber.set_sampler(Arc::new(move || {
        let hash = u64::from(sampled_engine.has_index_fault(IndexFault::WrongPostings));
        let position = sampled_engine.get_version()?.position?;
        Some(SampledVersion {
            position,
            run_queries: Box::new(move |seed| vec![Some(seed ^ hash)]),
        })
    }));
    let weak_node = Arc::downgrade(node);
    node.replica().reads.set_read_handler(Arc::new(move |_, terms| {
        let (node, engine) = (weak_node.upgrade(), engine.clone());
        let serve = async move {
            let node = node.ok_or(Decline::Unsuitable)?;
            let mut search = ModelSearch { node_name: node.config().name.clone(), engine };
            let result = node.replica().reads.serve_forwarded_read(&mut search, terms).await?;
            Ok(encode_tagged(&result).into())
        };
        serve.boxed()
    }));
}

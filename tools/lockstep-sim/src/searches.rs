//! Searches that go through the production `ReadCoordinator`, and the checks of their answers.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use lockstep_cluster::Node;
use lockstep_cluster::read::{
    Decline, LocalOutcome, MinTask, ReadExecutor, ReadGate, ReadMode, ReadOptions, VersionCheck,
};
use lockstep_cluster::scrub::SampledVersion;
use lockstep_types::encoding::{decode_tagged, encode_tagged};
use lockstep_types::{ApiError, EngineError, ErrorCode};
use serde::{Deserialize, Serialize};

use crate::engine::{IndexFault, ModelEngine, ReadFault};
use crate::host::Host;
use crate::simulation::Simulation;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Answer {
    pub node_name: String,
    pub task_count: u64,
    pub is_stale: bool,
}

pub type SearchResult = Result<Answer, ErrorCode>;

struct ModelSearch {
    node_name: String,
    engine: Arc<ModelEngine>,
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

/// Sends a search to `host`. The returned cell is set when it is answered.
pub fn start_search(
    simulation: &Simulation,
    host: &Host,
    options: ReadOptions,
) -> Arc<OnceLock<SearchResult>> {
    let cell = Arc::new(OnceLock::new());
    let Some(process) = &host.process else { return cell };
    let mut search =
        ModelSearch { node_name: host.config.name.clone(), engine: process.engine.clone() };
    let (checker, result_cell) = (simulation.checker.clone(), cell.clone());
    let finished_count = checker.lock().get_finished_task_count();
    host.spawn_operation(|node| async move {
        let result = node.replica().reads.serve_read(&mut search, options).await;
        let result = result.map_err(|error| error.code).flatten();
        if let Ok(answer) = &result {
            check_answer(answer, options, finished_count);
            let is_forwarded = answer.node_name != search.node_name;
            assert!(
                !is_forwarded || options.mode != ReadMode::Local,
                "a local search was forwarded"
            );
            checker.lock().count_event(match (is_forwarded, answer.is_stale) {
                (false, false) => "fresh local searches",
                (false, true) => "stale local searches",
                (true, false) => "fresh forwarded searches",
                (true, true) => "stale forwarded searches",
            });
        }
        result_cell.get_or_init(|| result);
    });
    cell
}

/// `finished_count` tasks were finished when the search was sent.
fn check_answer(answer: &Answer, options: ReadOptions, finished_count: u64) {
    let min_task_uid = options.min_task.map(|min_task| min_task.uid);
    assert!(min_task_uid < Some(answer.task_count), "P3: {answer:?} lacks task {min_task_uid:?}");
    assert!(
        answer.is_stale || answer.task_count >= finished_count,
        "P5: {answer:?} lacks one of {finished_count} finished tasks"
    );
    assert!(!answer.is_stale || options.mode != ReadMode::Fresh, "a `fresh` search was stale");
}

pub fn start_random_search(simulation: &Simulation, host: &Host) {
    let random = &simulation.random;
    if let Some(process) = &host.process {
        let faults = [ReadFault::Backlog, ReadFault::Overload, ReadFault::Panic];
        process.engine.set_read_fault(random.sample_bool(0.1).then(|| random.choose_item(&faults)));
    }
    for host in &simulation.hosts {
        let uid =
            simulation.checker.lock().get_task_count().saturating_sub(random.sample_range(0..3));
        let min_task =
            MinTask { uid, timeout: Duration::from_millis(random.choose_item(&[0, 1000])) };
        let modes = [ReadMode::Newest, ReadMode::Newest, ReadMode::Fresh, ReadMode::Local];
        let options = ReadOptions {
            mode: random.choose_item(&modes),
            min_task: random.sample_bool(0.3).then_some(min_task),
        };
        start_search(simulation, host, options);
    }
}

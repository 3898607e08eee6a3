//! Searches that go through the production `ReadCoordinator`, and the checks of their answers.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use lockstep_cluster::read::{MinTask, ReadMode, ReadOptions};

use crate::engine::ReadFault;
use crate::host::Host;
use crate::model_search::{Answer, ModelSearch, SearchResult};
use crate::simulation::Simulation;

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

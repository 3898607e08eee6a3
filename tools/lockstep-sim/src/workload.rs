//! Clients and the operator. They call a node's public API from inside its process, as the HTTP
//! layer does. The checker also evaluates every node's own answer to a search at every step.

use std::time::Duration;

use lockstep_tasks::{ApiKey, ApiKeyChange, TaskFilter, TaskOperation};
use lockstep_types::IndexOperation;

use crate::client_writes::{create_document_write, start_attempt, start_request, start_write};
use crate::environment::SeededRandom;
use crate::host::{Host, Outage, STEP_DURATION};
use crate::model_data::{INVALID_INDEX, PANICKING_INDEX, VALID_INDEX};
use crate::searches::start_random_search;
use crate::sharded_workload::generate_stock_request;
use crate::simulation::Simulation;

pub struct Workload {
    operations_per_second: f64,
    /// Whether some tasks panic the engine and the operator uses `FailTask`.
    uses_fail_task: bool,
}

impl Workload {
    pub fn new(random: &SeededRandom) -> Self {
        Self {
            operations_per_second: random.choose_item(&[2.0, 6.0, 15.0]),
            uses_fail_task: random.sample_bool(0.15),
        }
    }

    #[cfg(test)]
    pub fn with_rate(operations_per_second: f64) -> Self {
        Self { operations_per_second, uses_fail_task: false }
    }

    pub fn start_due_operations(&self, simulation: &Simulation) {
        let random = &simulation.random;
        if !random.sample_bool(self.operations_per_second * STEP_DURATION.as_secs_f64()) {
            return;
        }
        let host = &simulation.hosts[random.sample_index(simulation.hosts.len())];
        if host.get_node().is_none() {
            return;
        }
        match random.sample_range(0..100) {
            0..8 => start_task_read(simulation, host),
            8..16 => start_random_search(simulation, host),
            16..28 => {
                let write_id = simulation.checker.lock().writes.choose_keyed_write(random);
                write_id.inspect(|write_id| start_attempt(simulation, host, *write_id));
            }
            28..32 if self.uses_fail_task => {
                let uid = simulation.checker.lock().get_task_count().saturating_sub(1);
                host.spawn_operation(|node| async move { node.fail_task(uid).await });
            }
            32..34 => start_api_key_change(simulation, host),
            34..80 if simulation.checker.lock().is_sharded() => {
                start_request(simulation, host, generate_stock_request(simulation));
            }
            _ => start_write(simulation, host, self.generate_operation(simulation)),
        }
    }

    pub fn start_probe_write(&self, simulation: &Simulation) {
        start_write(simulation, simulation.choose_member(), create_document_write(VALID_INDEX));
    }

    /// Does what the runbook asks of an operator.
    pub fn run_operator(&self, simulation: &mut Simulation) {
        let (now, random) = (simulation.now, simulation.random.clone());
        let uids = simulation.checker.lock().list_unfinished_tasks(PANICKING_INDEX);
        for uid in uids.into_iter().filter(|_| random.sample_bool(0.3)) {
            let (host, checker) = (simulation.choose_member(), simulation.checker.clone());
            host.spawn_operation(|node| async move {
                if let Err(error) = node.fail_task(uid).await {
                    checker.lock().fail_task_refusal = Some(error.message);
                }
            });
        }
        for index in 0..simulation.hosts.len() {
            let host = &mut simulation.hosts[index];
            let has_outdated_flags = host
                .get_node()
                .is_some_and(|node| node.config().join_addresses != host.config.join_addresses);
            if has_outdated_flags && random.sample_bool(0.1) {
                host.request_shutdown();
            }
            // No spare gets past a task that crashes every replica, and `fail-task` may wait for a lost host.
            let refusal = simulation.checker.lock().fail_task_refusal.clone().unwrap_or_default();
            host.is_lost &= !refusal.contains(&format!("`{}`", host.config.name));
            if host.is_leaving && !host.is_lost && simulation.checker.lock().is_member(index) {
                let name = host.config.name.clone();
                let host = simulation.choose_member();
                host.spawn_operation(|node| async move { node.remove_member(&name).await });
            } else if host.is_leaving && host.resume_at != Duration::MAX && random.sample_bool(0.2)
            {
                host.stop_process(now, Outage::default(), &random);
                host.resume_at = Duration::MAX;
            }
        }
    }

    fn generate_operation(&self, simulation: &Simulation) -> TaskOperation {
        let task_count = simulation.checker.lock().get_task_count();
        let create_filter = |uids: std::ops::Range<u64>| {
            Box::new(TaskFilter { uids: Some(uids.collect()), ..TaskFilter::default() })
        };
        match simulation.random.sample_range(0..100) {
            0..3 => TaskOperation::CancelTasks(create_filter(task_count..task_count + 10)),
            3..6 => {
                TaskOperation::DeleteTasks(create_filter(task_count.saturating_sub(10)..task_count))
            }
            6..12 => TaskOperation::Index(IndexOperation::DeleteAllDocuments {
                index_uid: VALID_INDEX.into(),
            }),
            12..17 => create_document_write(INVALID_INDEX),
            17..19 if self.uses_fail_task => create_document_write(PANICKING_INDEX),
            _ => create_document_write(VALID_INDEX),
        }
    }
}

fn start_api_key_change(simulation: &Simulation, host: &Host) {
    let uid = simulation.now.as_millis().to_string();
    let key = ApiKey {
        exclude_attributes: Vec::new(),
        price_lists: Vec::new(),
        max_searches_per_second: None,
        creation_key: None,
        uid: uid.clone(),
        name: None,
        description: None,
        actions: Vec::new(),
        indexes: Vec::new(),
        expires_at: None,
        created_at: 0,
        updated_at: 0,
    };
    let (checker, disk) = (simulation.checker.clone(), host.disk.clone());
    host.spawn_operation(|node| async move {
        if node.update_api_key(ApiKeyChange::Create(key.into()), None).await.is_ok()
            && !disk.has_crashed()
        {
            checker.lock().last_created_key_uid = Some(uid);
        }
    });
}

fn start_task_read(simulation: &Simulation, host: &Host) {
    let committed_index = simulation.checker.lock().get_committed_index();
    host.spawn_operation(|node| async move {
        if node.pass_read_barrier().await {
            let applied_index = node.consensus().get_applied().index;
            assert!(
                applied_index >= committed_index,
                "I5: a read barrier passed at log index {applied_index}, before {committed_index}"
            );
        }
    });
}

//! The API keys of a node that copies batches from a peer while there is no leader.

use lockstep_runtime::{Lane, Request};
use lockstep_tasks::{ApiKey, ApiKeyChange};
use serde::{Deserialize, Serialize};

use super::run_scenario;
use crate::simulation::Simulation;

/// The request for the keys of a peer.
#[derive(Serialize, Deserialize)]
struct ListKeys {}

impl Request for ListKeys {
    type Response = ();
    const SERVICE: &'static str = "replica.list_keys";
    const LANE: Lane = Lane::Bulk;
}

fn assert_deleted_key_is_refused(
    simulation: &mut Simulation,
    leader: usize,
    followers: &[usize],
    peer_lists_keys: bool,
) {
    let update_key = |simulation: &mut Simulation, change| {
        let operation = |node: std::sync::Arc<lockstep_cluster::Node>| async move {
            node.update_api_key(change, None).await
        };
        simulation.call_node(leader, operation).unwrap();
        simulation.time_completion(leader);
    };
    let (behind, ahead) = (followers[0], followers[1]);
    let key = ApiKey { uid: "key".into(), ..ApiKey::default() };
    update_key(simulation, ApiKeyChange::Create(key.into()));
    let key = simulation.get_node(leader).read_state(|state| state.get_api_key("key").cloned());
    simulation.kill_process(behind);
    update_key(simulation, ApiKeyChange::Delete { uid: "key".into() });
    simulation.run_for_millis(1000);
    let task_count = simulation.count_published_tasks(leader);
    for index in [leader, followers[2], followers[3]] {
        simulation.crash_host(index);
    }
    if !peer_lists_keys {
        simulation.get_node(ahead).endpoint().register_observer(|_: ListKeys| {});
    }
    simulation.start_hosts(&[behind]);
    simulation.run_for_millis(3000);
    if !peer_lists_keys {
        simulation.run_for_millis(10_000);
        return assert!(simulation.count_published_tasks(behind) < task_count);
    }
    simulation.wait_until(|simulation| simulation.count_published_tasks(behind) == task_count);
    let is_refused = simulation.get_node(behind).is_key_deleted_on_peer(&key.unwrap());
    assert!(is_refused, "a deleted key can read a newer document");
}

#[test]
fn deleted_key_reads_no_copied_batch() {
    run_scenario(|it, leader, followers| {
        assert_deleted_key_is_refused(it, leader, followers, true)
    });
}

#[test]
fn node_publishes_no_batch_of_a_peer_that_lists_no_keys() {
    run_scenario(|it, leader, followers| {
        assert_deleted_key_is_refused(it, leader, followers, false)
    });
}

//! Links that fail under load. P5: a replica that misses a finished task never answers without it
//! as fresh.

use lockstep_cluster::read::{MinTask, ReadMode, ReadOptions};

use super::*;
use crate::searches::start_search;

const LOCAL: ReadOptions = ReadOptions { mode: ReadMode::Local, min_task: None };

/// Finishes a task while a follower has lost the links that `is_blocked` selects, and then while
/// the leader has. `is_blocked` receives whether the link leads to that host.
fn finish_task_during_partition(simulation: &mut Simulation, is_blocked: fn(bool) -> bool) {
    let indexes = Vec::from_iter(0..HOST_COUNT);
    simulation.start_workload();
    for is_leader in [false, true] {
        simulation.wait_until_fresh(&indexes);
        let leader = simulation.wait_for_leader_among(&indexes);
        let replica = if is_leader { leader } else { simulation.list_other_hosts(&[leader])[0] };
        let writer = simulation.list_other_hosts(&[replica])[0];
        let min_task = Some(MinTask { uid: simulation.run_task(writer, 1), timeout: WAIT_TIMEOUT });
        simulation.search_with(replica, ReadOptions { min_task, ..LOCAL }).unwrap();

        let links = list_links(replica).filter(|link| is_blocked(link.1 == replica));
        simulation.router.lock().blocked_links.extend(links);
        let task_uid = simulation.run_task(writer, 1);
        let answer = simulation.search_with(replica, LOCAL).unwrap();
        assert!(answer.task_count <= task_uid, "the fault had no effect");
        assert!(answer.is_stale, "{answer:?} lacks task {task_uid}");
        let searches = Vec::from_iter((0..32).map(|number| {
            let options = if number % 2 == 0 { LOCAL } else { ReadOptions::default() };
            start_search(simulation, &simulation.hosts[replica], options)
        }));
        simulation.wait_for_writes(5);
        simulation.end_faults();
        simulation.wait_until(|_| searches.iter().all(|search| search.get().is_some()));
        for answer in searches.iter().map(|search| search.wait().as_ref().unwrap()) {
            assert!(answer.is_stale || answer.task_count > task_uid, "{answer:?}");
        }
        simulation.wait_until_fresh(&[replica]);
        assert!(simulation.search_with(replica, LOCAL).unwrap().task_count > task_uid);
    }
    simulation.verify_workload();
}

#[test]
fn isolated_replica_never_omits_a_finished_task_as_fresh() {
    run_scenario(|simulation, _, _| finish_task_during_partition(simulation, |_| true));
}

#[test]
fn replica_that_receives_nothing_never_omits_a_finished_task_as_fresh() {
    run_scenario(|simulation, _, _| {
        finish_task_during_partition(simulation, |is_inbound| is_inbound)
    });
}

#[test]
fn leader_that_one_follower_cannot_dial_hands_over() {
    run_scenario(|simulation, leader, followers| {
        simulation.start_workload();
        simulation.router.lock().refused_links.insert((followers[0], leader));
        simulation.wait_for_leader_among(&followers[1..]);
        simulation.assert_availability(&followers[..1]);
        simulation.verify_workload();
    });
}

/// Typesense 2821.
#[test]
fn checkpoints_continue_while_follower_is_unhealthy() {
    run_cluster(3, |simulation, leader, followers| {
        simulation.start_workload();
        simulation.pause_host(followers[0], 20_000);
        for index in [leader, followers[1]] {
            simulation.wait_for_writes(20);
            let task_uid = simulation.get_status(index).last_registered_task_uid;
            simulation.wait_until(|simulation| {
                simulation.get_status(index).replica.checkpoint_task_uid > task_uid
            });
        }
        assert!(simulation.now < simulation.hosts[followers[0]].resume_at);
        simulation.verify_workload();
    });
}

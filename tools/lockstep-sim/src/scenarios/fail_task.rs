//! `cluster fail-task` for a task that a replica has already applied.

use super::*;

/// The follower's oldest unfinished batch is unaffected, and its newest contains the failed task. A
/// later batch on that version would be reported with a wrong digest.
#[test]
fn replica_that_applied_a_failed_task_restores_before_its_next_batch() {
    run_cluster(3, |simulation, leader, followers| {
        let set_others_stalled = |simulation: &Simulation, is_stalled| {
            for index in [leader, followers[1]] {
                simulation.get_process(index).engine.set_batches_stalled(is_stalled);
            }
        };
        set_others_stalled(simulation, true);
        let [first_uid, failed_uid] = [(); 2].map(|()| {
            let task_uid = simulation.send_write(leader, SMALL_BODY_BYTES);
            simulation.wait_until(|simulation| {
                simulation.get_process(followers[0]).engine.get_max_published_task_count()
                    > task_uid
            });
            task_uid
        });
        assert!(!simulation.is_finished(leader, first_uid));
        simulation.call_node(leader, async move |node| node.fail_task(failed_uid).await).unwrap();
        let last_uid = simulation.send_write(leader, SMALL_BODY_BYTES);
        simulation.run_steps(Duration::from_secs(1), |simulation| {
            let version = simulation.get_process(followers[0]).engine.get_version();
            if let Some(version) = version.filter(|v| v.records.len() as u64 > last_uid) {
                assert_eq!(version.records[failed_uid as usize].content, None);
            }
        });
        set_others_stalled(simulation, false);
        simulation.wait_until(|simulation| {
            (0..3)
                .all(|index| simulation.is_finished(index, last_uid) && simulation.is_fresh(index))
        });
        for index in 0..3 {
            let version = simulation.get_process(index).engine.get_version().unwrap();
            assert_eq!(version.records[failed_uid as usize].content, None);
        }
    });
}

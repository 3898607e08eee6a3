//! `cluster fail-task` for a task that a replica has already applied.

use lockstep_types::{ApiError, TaskUid};

use super::*;
use crate::engine::IndexFault;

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

/// The stalled follower keeps the task unfinished while the other two replicas serve it.
#[test]
fn task_that_fresh_searches_show_cannot_be_failed() {
    run_cluster(3, |simulation, leader, followers| {
        simulation.get_process(followers[1]).engine.set_batches_stalled(true);
        let task_uid = simulation.send_write(leader, SMALL_BODY_BYTES);
        simulation.wait_until(|simulation| simulation.count_published_tasks(leader) > task_uid);
        assert!(!simulation.is_finished(leader, task_uid));
        let result = simulation.call_node(leader, async move |node| node.fail_task(task_uid).await);
        assert!(result.unwrap_err().message.contains("searches already show it"));
        simulation.get_process(followers[1]).engine.set_batches_stalled(false);
        simulation.wait_until(|simulation| simulation.is_finished(leader, task_uid));
        let version = simulation.get_process(leader).engine.get_version().unwrap();
        assert!(version.records[task_uid as usize].content.is_some());
    });
}

/// The leader waits for the paused follower's answer, and the other replicas apply the task meanwhile.
#[test]
fn peers_do_not_confirm_a_fenced_task() {
    run_cluster(3, |simulation, leader, followers| {
        let set_stalled = |simulation: &Simulation, is_stalled| {
            for index in [leader, followers[0]] {
                simulation.get_process(index).engine.set_batches_stalled(is_stalled);
            }
        };
        set_stalled(simulation, true);
        simulation.pause_host(followers[1], 5_000);
        let task_uid = simulation.send_write(leader, SMALL_BODY_BYTES);
        simulation.wait_until(|simulation| {
            simulation.get_node(leader).read_state(|state| state.get_task(task_uid).is_some())
        });
        simulation.hosts[leader]
            .spawn_operation(move |node| async move { node.fail_task(task_uid).await });
        simulation.run_for_millis(100);
        set_stalled(simulation, false);
        // An unconfirmed batch is published after 500 ms, and then gives only stale answers.
        simulation.run_for_millis(400);
        for index in [leader, followers[0]] {
            assert_eq!(simulation.count_published_tasks(index), task_uid);
        }
        simulation.wait_until(|simulation| {
            (0..3)
                .all(|index| simulation.is_finished(index, task_uid) && simulation.is_fresh(index))
        });
    });
}

impl Simulation {
    fn fail_task(&mut self, index: usize, task_uid: TaskUid) -> Result<(), ApiError> {
        self.call_node(index, async move |node| node.fail_task(task_uid).await)
    }

    /// Returns an unfinished task that only the hosts `applying` apply.
    fn send_stalled_write(&mut self, leader: usize, applying: &[usize]) -> TaskUid {
        for index in (0..self.hosts.len()).filter(|index| !applying.contains(index)) {
            self.get_process(index).engine.set_batches_stalled(true);
        }
        let task_uid = self.send_write(leader, SMALL_BODY_BYTES);
        self.wait_until(|simulation| {
            simulation.get_node(leader).read_state(|state| state.get_task(task_uid).is_some())
                && applying.iter().all(|index| simulation.count_published_tasks(*index) > task_uid)
        });
        task_uid
    }

    fn start_without_batches(&mut self, index: usize) {
        self.hosts[index].has_stalled_batches = true;
        self.start_hosts(&[index]);
        self.run_for_millis(1000);
    }

    fn assert_failure_is_refused(&mut self, index: usize, task_uid: TaskUid) {
        let error = self.fail_task(index, task_uid).expect_err("a served task was failed");
        assert!(error.message.contains("searches may have shown it"), "{}", error.message);
    }
}

#[test]
fn served_task_cannot_be_failed_after_its_replicas_have_crashed() {
    run_cluster(5, |simulation, leader, followers| {
        let task_uid = simulation.send_stalled_write(leader, &followers[2..]);
        followers[2..].iter().for_each(|index| simulation.crash_host(*index));
        simulation.assert_failure_is_refused(leader, task_uid);
        for &index in &followers[2..] {
            simulation.start_without_batches(index);
            simulation.assert_failure_is_refused(leader, task_uid);
        }
    });
}

#[test]
fn served_task_cannot_be_failed_after_its_processes_have_restarted() {
    run_cluster(5, |simulation, leader, followers| {
        let task_uid = simulation.send_stalled_write(leader, &followers[2..]);
        followers[2..].iter().for_each(|index| simulation.kill_process(*index));
        followers[2..].iter().for_each(|index| simulation.start_without_batches(*index));
        simulation.assert_failure_is_refused(leader, task_uid);
    });
}

#[test]
fn unapplied_task_can_be_failed_with_one_member_down_and_the_others_restarted() {
    run_cluster(5, |simulation, leader, followers| {
        let task_uid = simulation.send_stalled_write(leader, &[]);
        simulation.crash_host(followers[0]);
        for &index in &followers[1..] {
            simulation.kill_process(index);
            simulation.start_without_batches(index);
        }
        simulation.fail_task(leader, task_uid).unwrap();
    });
}

#[test]
fn unapplied_task_can_be_failed_once_one_of_two_dead_members_is_removed() {
    run_cluster(5, |simulation, leader, followers| {
        let task_uid = simulation.send_stalled_write(leader, &[]);
        followers[..2].iter().for_each(|index| simulation.crash_host(*index));
        simulation.assert_failure_is_refused(leader, task_uid);
        let name = simulation.hosts[followers[0]].config.name.clone();
        simulation.call_node(leader, async move |node| node.remove_member(&name).await).unwrap();
        simulation.fail_task(leader, task_uid).unwrap();
    });
}

#[test]
fn unapplied_task_can_be_failed_once_one_of_two_silent_members_answers() {
    run_cluster(5, |simulation, leader, followers| {
        let task_uid = simulation.send_stalled_write(leader, &[]);
        simulation.crash_host(followers[0]);
        simulation.pause_host(followers[1], 5000);
        simulation.assert_failure_is_refused(leader, task_uid);
        simulation.run_for_millis(5000);
        simulation.fail_task(leader, task_uid).unwrap();
    });
}

#[test]
fn served_task_cannot_be_failed_after_one_of_its_replicas_was_removed() {
    run_cluster(5, |simulation, leader, followers| {
        let task_uid = simulation.send_stalled_write(leader, &followers[2..]);
        followers[2..].iter().for_each(|index| simulation.crash_host(*index));
        let name = simulation.hosts[followers[2]].config.name.clone();
        simulation.call_node(leader, async move |node| node.remove_member(&name).await).unwrap();
        simulation.assert_failure_is_refused(leader, task_uid);
    });
}

#[test]
fn served_task_cannot_be_failed_after_a_rebooted_replica_has_crashed_on_it() {
    run_cluster(5, |simulation, leader, followers| {
        let task_uid = simulation.send_stalled_write(leader, &followers[2..]);
        for &index in &followers[2..] {
            simulation.crash_host(index);
            simulation.hosts[index].index_fault = Some(IndexFault::PanickingBatches);
        }
        simulation.start_hosts(&followers[2..]);
        simulation.run_for_millis(10_000);
        simulation.assert_failure_is_refused(leader, task_uid);
    });
}

#[test]
fn unapplied_task_can_be_failed_once_it_has_timed_out_after_a_power_loss() {
    run_cluster(3, |simulation, leader, _| {
        simulation.wait_for_truncation();
        let task_uid = simulation.send_stalled_write(leader, &[]);
        (0..3).for_each(|index| simulation.crash_host(index));
        (0..3).for_each(|index| simulation.start_without_batches(index));
        simulation.run_for_millis(5000);
        simulation.assert_failure_is_refused(leader, task_uid);
        simulation.run_for_millis(20_000);
        simulation.fail_task(leader, task_uid).unwrap();
    });
}

#[test]
fn served_task_cannot_be_failed_after_a_data_directory_is_restored_without_a_reboot() {
    run_cluster(5, |simulation, leader, followers| {
        simulation.run_for_millis(1000);
        let copy = simulation.hosts[followers[2]].disk.lock_image().clone();
        let task_uid = simulation.send_stalled_write(leader, &followers[2..]);
        followers[2..].iter().for_each(|index| simulation.kill_process(*index));
        simulation.replace_disk(followers[2], copy);
        followers[2..].iter().for_each(|index| simulation.start_without_batches(*index));
        simulation.run_for_millis(4000);
        simulation.assert_failure_is_refused(leader, task_uid);
    });
}

#[test]
fn served_task_cannot_be_failed_after_a_rebooted_replica_has_timed_out_on_it() {
    run_cluster(5, |simulation, leader, followers| {
        simulation.wait_for_truncation();
        let task_uid = simulation.send_stalled_write(leader, &followers[2..]);
        followers[2..].iter().for_each(|index| simulation.crash_host(*index));
        followers[2..].iter().for_each(|index| simulation.start_without_batches(*index));
        simulation.run_for_millis(25_000);
        simulation.assert_failure_is_refused(leader, task_uid);
    });
}

/// Only the leader and the two replicas store the confirmation at first, and none of them remains.
#[test]
fn served_task_cannot_be_failed_by_the_voters_that_missed_its_confirmation() {
    run_cluster(5, |simulation, leader, followers| {
        simulation.run_for_millis(1000);
        let links = followers[..2].iter().flat_map(|index| list_links(*index));
        simulation.router.lock().blocked_links.extend(links);
        let task_uid = simulation.send_stalled_write(leader, &followers[2..]);
        followers[2..].iter().for_each(|index| simulation.crash_host(*index));
        // The restart discards the two reports, with which the leader would finish the task.
        simulation.kill_process(leader);
        simulation.start_without_batches(leader);
        simulation.router.lock().blocked_links.clear();
        for &index in &followers[2..] {
            let name = simulation.hosts[index].config.name.clone();
            simulation
                .call_node(leader, async move |node| node.remove_member(&name).await)
                .unwrap();
        }
        simulation.run_for_millis(100);
        simulation.crash_host(leader);
        simulation.wait_until(|simulation| simulation.find_leader().is_some());
        simulation.assert_failure_is_refused(followers[0], task_uid);
    });
}

#[test]
fn served_task_cannot_be_failed_after_a_power_loss_of_all_hosts() {
    run_cluster(3, |simulation, leader, followers| {
        simulation.wait_for_truncation();
        let task_uid = simulation.send_stalled_write(leader, followers);
        (0..3).for_each(|index| simulation.crash_host(index));
        (0..3).for_each(|index| simulation.start_without_batches(index));
        simulation.run_for_millis(25_000);
        simulation.assert_failure_is_refused(leader, task_uid);
    });
}

#[test]
fn searches_continue_while_no_disk_can_store_a_confirmation() {
    run_cluster(3, |simulation, leader, _| {
        simulation.wait_for_truncation();
        let task_uid = simulation.send_stalled_write(leader, &[]);
        simulation.run_for_millis(200);
        for index in 0..3 {
            simulation.hosts[index].disk.set_sync_failure(true);
            simulation.get_process(index).engine.set_batches_stalled(false);
        }
        for result in simulation.search_continuously(leader, 8000) {
            let answer = result.expect("a search was refused");
            assert!(answer.is_stale || answer.task_count == task_uid, "{answer:?}");
        }
        simulation.hosts.iter().for_each(|host| host.disk.set_sync_failure(false));
        simulation.wait_until(|simulation| simulation.is_finished(leader, task_uid));
    });
}

#[test]
fn searches_continue_after_a_power_loss_during_a_slow_batch() {
    for host_count in [1, 3] {
        run_cluster(host_count, |simulation, leader, _| {
            simulation.wait_for_truncation();
            let task_uid = simulation.send_stalled_write(leader, &[]);
            let indexes = 0..simulation.hosts.len();
            indexes.clone().for_each(|index| simulation.crash_host(index));
            indexes.clone().for_each(|index| simulation.start_without_batches(index));
            for index in indexes.clone() {
                let started_at = simulation.now;
                for result in simulation.search_continuously(index, 4000) {
                    let answer = result.expect("a search was refused");
                    assert!(answer.is_stale && answer.task_count == task_uid, "{answer:?}");
                }
                assert!(simulation.now - started_at < Duration::from_millis(4200));
                assert!(!simulation.get_node(index).replica().leases.is_fresh());
            }
            for index in indexes {
                simulation.get_process(index).engine.set_batches_stalled(false);
                for result in simulation.search_continuously(index, 2000) {
                    result.expect("a search was refused while only some replicas had the batch");
                }
            }
            simulation.wait_until(|simulation| simulation.is_finished(leader, task_uid));
            simulation.assert_fresh_searches(leader, 500);
        });
    }
}

/// The leader has the only lease, and no second replica confirms its newest batch.
#[test]
fn searches_continue_while_one_of_three_replicas_is_down_and_another_lags() {
    run_cluster(3, |simulation, leader, followers| {
        simulation.get_process(followers[0]).engine.set_batches_stalled(true);
        simulation.time_completion(leader);
        simulation.run_for_millis(5000);
        simulation.kill_process(followers[1]);
        simulation.send_write(leader, SMALL_BODY_BYTES);
        for index in [followers[0], leader] {
            for result in simulation.search_continuously(index, 3000) {
                result.expect("a search was refused");
            }
        }
    });
}

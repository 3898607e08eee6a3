//! Damaged, unreadable and wrong index state, also on all replicas at once, and crashing batches.

use lockstep_cluster::replica::ApplierPhase;

use super::*;
use crate::engine::IndexFault;
use crate::model_data::compute_hash;

#[test]
fn errors_on_all_replicas_withdraw_no_state() {
    run_cluster(3, |simulation, leader, _| {
        simulation.wait_for_truncation();
        (0..3)
            .for_each(|index| simulation.set_index_fault(index, Some(IndexFault::UnreadableFiles)));
        for _ in 0..2 {
            assert_eq!(simulation.count_failed_members(leader), 3);
            simulation.assert_fresh_searches(leader, 500);
        }
        for fault in [IndexFault::UnreadableFiles, IndexFault::NewerFormat] {
            simulation.restart_with_index_fault(fault);
            simulation.run_for_millis(35_000);
            for index in 0..3 {
                assert_eq!(simulation.get_status(index).replica.phase, ApplierPhase::Retrying);
                assert!(simulation.has_intact_checkpoint(index));
                simulation.set_index_fault(index, None);
            }
            simulation.wait_until(|simulation| (0..3).all(|index| simulation.is_fresh(index)));
            assert!((0..3).all(|index| simulation.get_counters(index).corruption_count == 0));
        }
    });
}

#[test]
fn file_that_stays_unreadable_is_copied_from_a_peer() {
    run_cluster(3, |simulation, leader, followers| {
        simulation.wait_for_truncation();
        simulation.set_index_fault(followers[0], Some(IndexFault::UnreadableFiles));
        for _ in 0..3 {
            assert_eq!(simulation.get_counters(followers[0]).installed_snapshot_count, 0);
            assert_eq!(simulation.count_failed_members(leader), 1);
        }
        simulation.assert_fresh_searches(followers[0], 1000);
        assert_eq!(simulation.count_failed_members(leader), 0);

        simulation.restart_with_index_fault(IndexFault::UnreadableFiles);
        followers.iter().for_each(|index| simulation.set_index_fault(*index, None));
        simulation.wait_until(|simulation| simulation.is_fresh(leader));
        assert_eq!(simulation.get_counters(leader).installed_snapshot_count, 1);
    });
}

/// The follower has reported a batch after its checkpoint, and no lease reply requires that batch.
#[test]
fn repaired_checkpoint_is_not_fresh_under_the_earlier_lease() {
    run_cluster(3, |simulation, old_leader, _| {
        // A repair asks the peer with the lowest id, whose link must stay open.
        let mut indexes = [0, 1, 2];
        indexes.sort_by_key(|index| simulation.get_node(*index).consensus().get_view().node_id);
        let [source, follower, leader] = indexes;
        if leader != old_leader {
            let name = simulation.hosts[leader].config.name.clone();
            simulation.hosts[old_leader]
                .spawn_operation(|node| async move { node.transfer_leadership(Some(&name)).await });
            simulation.wait_until(|simulation| simulation.find_leader() == Some(leader));
        }
        simulation.time_completion(leader);
        simulation.wait_for_truncation();
        let engine = simulation.get_process(follower).engine.clone();
        let node = simulation.hosts[follower].get_node().unwrap().clone();
        let (sender, receiver) = std::sync::mpsc::channel();
        engine.clone().set_installation_hook(move || {
            let version = engine.get_version().unwrap();
            let freshness = node.replica().leases.get_freshness(version.position.as_ref());
            let is_older = (version.records.len() as u64) < engine.get_max_published_task_count();
            sender.send((is_older, freshness.unwrap().stale)).unwrap();
        });
        simulation.set_index_fault(follower, Some(IndexFault::UnreadableFiles));
        for _ in 0..2 {
            assert_eq!(simulation.count_failed_members(leader), 1);
        }
        let task_uid = simulation.send_write(leader, SMALL_BODY_BYTES);
        simulation.wait_until(|simulation| simulation.count_published_tasks(follower) > task_uid);
        simulation.router.lock().blocked_links.insert((leader, follower));
        simulation.wait_until(|simulation| simulation.is_finished(leader, task_uid));
        assert!(simulation.is_fresh(follower));
        assert_eq!(simulation.count_failed_members(source), 1);
        simulation.run_for_millis(1000);
        assert_eq!(receiver.try_recv(), Ok((true, true)), "expected an older, stale version");
    });
}

#[test]
fn replicas_with_different_damaged_files_repair_each_other() {
    run_cluster(3, |simulation, leader, _| {
        for _ in 0..40 {
            simulation.time_completion(leader);
        }
        simulation.wait_for_truncation();
        simulation.run_for_millis(3500);
        (0..3).for_each(|index| simulation.flip_bit_in_file(index, index));
        assert_eq!(simulation.count_failed_members(leader), 3);
        simulation.wait_until(|simulation| (0..3).all(|index| simulation.is_fresh(index)));
        assert_eq!(simulation.count_failed_members(leader), 0);
    });
}

#[test]
fn periodic_scrub_repairs_a_file_within_fifteen_minutes() {
    run_cluster(2, |simulation, _, followers| {
        simulation.wait_for_truncation();
        simulation.wait_until(|simulation| simulation.has_intact_checkpoint(followers[0]));
        simulation.flip_bit_in_file(followers[0], 0);
        for _ in 0..90 {
            if simulation.has_intact_checkpoint(followers[0]) {
                break;
            }
            simulation.run_for_millis(10_000);
        }
        assert!(simulation.has_intact_checkpoint(followers[0]));
        assert_eq!(simulation.get_counters(followers[0]).corruption_count, 1);
    });
}

#[test]
fn scrubbed_digest_is_compared_with_the_log() {
    run_cluster(1, |simulation, leader, _| {
        assert_eq!(simulation.count_failed_members(leader), 0);
        simulation.set_index_fault(leader, Some(IndexFault::WrongScrubDigest));
        assert_eq!(simulation.count_failed_members(leader), 1);
    });
}

#[test]
fn replica_with_wrong_postings_is_outvoted_and_restores() {
    run_scenario(|simulation, leader, followers| {
        simulation.wait_for_truncation();
        simulation.set_index_fault(followers[0], Some(IndexFault::WrongPostings));
        assert_eq!(simulation.count_failed_members(leader), 1);
        simulation.assert_fresh_searches(followers[0], 2000);
        assert_eq!(simulation.count_failed_members(leader), 0);
        for index in 0..HOST_COUNT {
            assert_eq!(
                simulation.get_counters(index).divergence_count,
                u64::from(index == followers[0])
            );
        }
    });
}

#[test]
fn two_replicas_with_different_samples_both_fail_and_neither_restores() {
    run_cluster(2, |simulation, leader, followers| {
        simulation.wait_for_truncation();
        simulation.set_index_fault(followers[0], Some(IndexFault::WrongPostings));
        assert_eq!(simulation.count_failed_members(leader), 2);
        for index in 0..2 {
            assert_eq!(simulation.get_counters(index).divergence_count, 0);
            assert!(simulation.is_fresh(index));
        }
    });
}

#[test]
fn failing_batch_is_retried_with_a_growing_delay_and_no_operator() {
    run_cluster(3, |simulation, leader, _| {
        (0..3).for_each(|index| {
            simulation.set_index_fault(index, Some(IndexFault::PanickingBatches))
        });
        let task_uid = simulation.send_write(leader, SMALL_BODY_BYTES);
        let count_panics =
            |simulation: &Simulation| simulation.get_process(leader).engine.get_panic_count();
        simulation.wait_until(|simulation| count_panics(simulation) == 3);
        let delays = [4, 5, 6, 7]
            .map(|count| simulation.wait_until(|simulation| count_panics(simulation) == count));
        assert!(
            delays[0] >= Duration::from_secs(2) && delays[3] >= Duration::from_secs(16),
            "{delays:?}"
        );
        simulation.run_for_millis(1500);
        assert_eq!(simulation.get_status(leader).replica.phase, ApplierPhase::Stopped);
        simulation.assert_fresh_searches(leader, 100);
        (0..3).for_each(|index| simulation.set_index_fault(index, None));
        simulation.wait_until(|simulation| simulation.is_finished(leader, task_uid));
    });
}

#[test]
fn retry_needs_the_permit_of_a_leader() {
    run_cluster(3, |simulation, leader, followers| {
        simulation.set_index_fault(followers[0], Some(IndexFault::PanickingBatches));
        simulation.send_write(leader, SMALL_BODY_BYTES);
        let count_panics =
            |simulation: &Simulation| simulation.get_process(followers[0]).engine.get_panic_count();
        simulation.wait_until(|simulation| count_panics(simulation) == 3);
        [leader, followers[1]].into_iter().for_each(|index| simulation.crash_host(index));
        simulation.run_for_millis(10_000);
        assert_eq!(count_panics(simulation), 3);
    });
}

#[test]
fn corruption_in_the_same_batch_on_all_replicas_leaves_them_serving() {
    run_cluster(3, |simulation, leader, _| {
        simulation.wait_for_truncation();
        (0..3)
            .for_each(|index| simulation.set_index_fault(index, Some(IndexFault::CorruptBatches)));
        let task_uid = simulation.send_write(leader, SMALL_BODY_BYTES);
        simulation.run_for_millis(5000);
        simulation.assert_fresh_searches(leader, 10_000);
        assert!(simulation.get_counters(leader).corruption_count < 10);
        (0..3).for_each(|index| simulation.set_index_fault(index, None));
        simulation.wait_until(|simulation| simulation.is_finished(leader, task_uid));
    });
}

/// The checker fails a run in which a fresh search could show the wrong content.
#[test]
fn wrong_result_is_never_fresh_even_while_no_peer_can_contradict_it() {
    run_cluster(3, |simulation, leader, followers| {
        for stall_millis in [0, 1500] {
            let wrong_content = compute_hash(&[stall_millis as u8]);
            simulation.checker.lock().injected_contents.insert(wrong_content);
            simulation.get_process(leader).engine.inject_divergence(wrong_content);
            let set_stalled = |simulation: &Simulation, is_stalled| {
                for index in followers {
                    simulation.get_process(*index).engine.set_batches_stalled(is_stalled);
                }
            };
            set_stalled(simulation, true);
            let task_uid = simulation.send_write(leader, SMALL_BODY_BYTES);
            simulation.assert_fresh_searches(leader, stall_millis + 10);
            set_stalled(simulation, false);
            simulation.wait_until(|simulation| {
                simulation.is_finished(leader, task_uid)
                    && simulation.is_fresh(leader)
                    && simulation.count_published_tasks(leader) > task_uid
            });
            simulation.run_for_millis(3000);
        }
        assert_eq!(simulation.get_counters(leader).divergence_count, 2);
    });
}

/// Two voters cannot outvote each other, so both recompute the batch.
#[test]
fn unconfirmed_results_reach_the_leader_and_their_tie_is_resolved() {
    run_cluster(2, |simulation, leader, followers| {
        let wrong_content = compute_hash(&[]);
        simulation.checker.lock().injected_contents.insert(wrong_content);
        simulation.get_process(followers[0]).engine.inject_divergence(wrong_content);
        assert!(simulation.time_completion(leader) < 3 * LEASE_DURATION);
    });
}

/// Several renewals of the tied session are in transit, and each asks it to recompute.
#[test]
fn renewal_of_an_ended_session_does_not_end_the_next_one() {
    run_cluster(3, |simulation, leader, followers| {
        let wrong_content = compute_hash(&[]);
        simulation.checker.lock().injected_contents.insert(wrong_content);
        let engine = simulation.get_process(followers[0]).engine.clone();
        engine.inject_divergence(wrong_content);
        simulation.get_process(followers[1]).engine.set_batches_stalled(true);
        let delay = std::time::Duration::from_millis(450);
        simulation.router.lock().link_delays.insert((followers[0], leader), delay);
        let load_count = engine.get_load_count();
        simulation.time_completion(leader);
        simulation.run_for_millis(2000);
        assert_eq!(engine.get_load_count(), load_count + 1);
    });
}

#[test]
fn confirmation_passes_over_stalled_peers() {
    run_scenario(|simulation, leader, followers| {
        for index in &followers[..3] {
            simulation.get_process(*index).engine.set_batches_stalled(true);
        }
        let task_uid = simulation.send_write(leader, SMALL_BODY_BYTES);
        let duration = simulation.wait_until(|simulation| {
            [leader, followers[3]].iter().all(|i| simulation.count_published_tasks(*i) > task_uid)
        });
        assert!(duration < WRITE_DURATION, "the task was visible after {duration:?}");
    });
}

#[test]
fn result_of_one_replica_finishes_no_task() {
    run_cluster(2, |simulation, leader, followers| {
        simulation.get_process(followers[0]).engine.set_batches_stalled(true);
        let task_uid = simulation.send_write(leader, SMALL_BODY_BYTES);
        simulation.run_for_millis(35_000);
        assert!(!simulation.is_finished(leader, task_uid));
        let status = simulation.call_node(leader, async |node| node.get_cluster_status().await);
        let blocker = status.replication.blockers.batch;
        assert_eq!(blocker.as_deref(), Some("batch 1 waits for replicas to apply it"));
    });
}

#[test]
fn failed_checkpoint_is_reported_until_one_succeeds() {
    run_cluster(3, |simulation, leader, followers| {
        simulation.wait_for_truncation();
        let get_error = |simulation: &Simulation| simulation.get_status(followers[0]).replica.error;
        let checkpoint_count = simulation.get_counters(followers[0]).checkpoint_count;
        simulation.time_completion(leader);
        simulation.hosts[followers[0]].disk.set_sync_failure(true);
        simulation.wait_until(|simulation| get_error(simulation).is_some());
        assert!(get_error(simulation).unwrap().starts_with("cannot take a checkpoint"));
        simulation.hosts[followers[0]].disk.set_sync_failure(false);
        simulation.wait_until(|simulation| get_error(simulation).is_none());
        assert_eq!(simulation.get_counters(followers[0]).checkpoint_count, checkpoint_count + 1);
    });
}

#[test]
fn one_periodic_pass_in_36_recomputes_the_digest() {
    run_cluster(1, |simulation, host, _| {
        let interval = Duration::from_millis(500);
        simulation.hosts[host].config.replica.scrub_interval = interval;
        simulation.kill_process(host);
        simulation.start_hosts(&[host]);
        simulation.run_for_millis(2000);
        simulation.set_index_fault(host, Some(IndexFault::WrongDocuments));
        let delays = [1, 2].map(|count| {
            simulation
                .wait_until(|simulation| simulation.get_counters(host).corruption_count >= count)
        });
        assert!((interval * 35..interval * 37).contains(&delays[1]), "{delays:?}");
    });
}

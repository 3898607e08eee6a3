//! Where searches are answered while nodes fail, and what a slow replica costs the others.

use lockstep_cluster::read::{ReadMode, ReadOptions};
use lockstep_cluster::replica::MemberCondition;
use lockstep_types::ErrorCode;

use super::*;
use crate::engine::ReadFault;
use crate::model_search::Answer;
use crate::searches::start_search;

const FRESH: ReadOptions = ReadOptions { mode: ReadMode::Fresh, min_task: None };

#[test]
fn stalled_replica_delays_no_task_and_forwards_its_searches() {
    run_scenario(|simulation, leader, followers| {
        simulation.get_process(followers[0]).engine.set_batches_stalled(true);
        for _ in 0..20 {
            let duration = simulation.time_completion(leader);
            assert!(duration < WRITE_DURATION, "a task took {duration:?}");
            simulation.assert_fresh_searches(followers[0], 50);
        }
        assert!(!simulation.is_fresh(followers[0]));
        assert_eq!(simulation.get_condition(leader, followers[0]), Some(MemberCondition::Slow));
        simulation.get_process(followers[0]).engine.set_batches_stalled(false);
        simulation.wait_until(|simulation| simulation.is_fresh(followers[0]));
        assert_eq!(simulation.get_condition(leader, followers[0]), None);
    });
}

#[test]
fn starved_replica_delays_tasks_during_one_lease_period() {
    run_scenario(|simulation, leader, followers| {
        let started_at = simulation.now;
        while simulation.now < started_at + Duration::from_secs(12) {
            let cycle_started_at = simulation.now;
            simulation.pause_host(followers[0], 450);
            let duration = simulation.time_completion(leader);
            let may_be_late = cycle_started_at < started_at + LEASE_DURATION + WRITE_DURATION;
            assert!(may_be_late || duration < WRITE_DURATION, "a task took {duration:?}");
            simulation.wait_until(|simulation| {
                simulation.now >= cycle_started_at + Duration::from_millis(500)
            });
        }
    });
}

#[test]
fn replica_that_stalls_again_waits_longer_for_its_lease() {
    run_scenario(|simulation, leader, followers| {
        let waits = [(); 3].map(|()| {
            simulation.pause_host(followers[0], 3000);
            simulation.time_completion(leader);
            simulation.wait_until(|simulation| simulation.is_fresh(followers[0]))
        });
        assert!(waits[0] < LEASE_DURATION, "{waits:?}");
        assert!(
            waits[1] > waits[0] + LEASE_DURATION && waits[2] > waits[1] + LEASE_DURATION,
            "{waits:?}"
        );
    });
}

#[test]
fn leader_names_an_absent_member() {
    run_scenario(|simulation, leader, followers| {
        simulation.crash_host(followers[0]);
        simulation.run_for_millis(2500);
        assert_eq!(simulation.get_condition(leader, followers[0]), Some(MemberCondition::Absent));
        assert_eq!(simulation.get_condition(leader, followers[1]), None);
    });
}

#[test]
fn forwarding_survives_a_paused_target_with_few_hedges() {
    run_scenario(|simulation, leader, followers| {
        simulation.revoke_lease(leader, followers[0]);
        for &paused in &followers[1..] {
            simulation.pause_host(paused, 1000);
            simulation.assert_fresh_searches(followers[0], 1200);
        }
        let counters = simulation.get_node(followers[0]).replica().inspector.get_status().counters;
        assert!(
            (1..=counters.forwarded_read_count / 9).contains(&counters.hedged_read_count),
            "{counters:?}"
        );
    });
}

#[test]
fn search_is_refused_while_named_holders_do_not_answer() {
    run_scenario(|simulation, leader, followers| {
        simulation.revoke_lease(leader, followers[0]);
        let links = followers[1..].iter().map(|other| (followers[0], *other));
        simulation.router.lock().blocked_links.extend(links);
        simulation.get_process(leader).engine.set_read_fault(Some(ReadFault::Panic));
        assert_eq!(simulation.search(followers[0]), Err(ErrorCode::ReplicaUnavailable));
        simulation.router.lock().blocked_links.clear();
        for index in 0..HOST_COUNT {
            simulation.get_process(index).engine.set_read_fault(Some(ReadFault::Overload));
        }
        assert_eq!(simulation.search(followers[0]), Err(ErrorCode::TooManySearchRequests));
    });
}

#[test]
fn losing_the_majority_refuses_only_fresh_searches() {
    run_scenario(|simulation, leader, followers| {
        simulation.revoke_lease(leader, followers[0]);
        simulation.revoke_lease(leader, followers[1]);
        [leader, followers[2], followers[3]]
            .into_iter()
            .for_each(|index| simulation.crash_host(index));
        let results = simulation.search_continuously(followers[0], 3000);
        assert!(
            results.iter().all(Result::is_ok),
            "{:?}",
            results.iter().find(|result| result.is_err())
        );
        assert_eq!(simulation.search_with(followers[0], FRESH), Err(ErrorCode::ReplicaUnavailable));
    });
}

#[test]
fn leases_expire_without_a_refusal() {
    run_scenario(|simulation, leader, followers| {
        [leader, followers[2], followers[3]]
            .into_iter()
            .for_each(|index| simulation.crash_host(index));
        let results = simulation.search_continuously(followers[0], 3000);
        assert!(results.iter().all(Result::is_ok));
        assert!(matches!(results.last(), Some(Ok(Answer { is_stale: true, .. }))));
    });
}

#[test]
fn survivors_forward_to_the_newest_and_then_become_level() {
    run_scenario(|simulation, leader, followers| {
        let (behind, ahead) = (followers[0], followers[1]);
        simulation.router.lock().blocked_links.extend(list_links(behind));
        simulation.time_completion(leader);
        simulation.time_completion(leader);
        [leader, followers[2], followers[3]]
            .into_iter()
            .for_each(|index| simulation.crash_host(index));
        simulation.get_process(behind).engine.set_batches_stalled(true);
        simulation.run_for_millis(2500);
        simulation.router.lock().blocked_links.clear();
        simulation.run_for_millis(500);
        let create_answer = |simulation: &Simulation, index: usize| {
            Ok(Answer {
                node_name: simulation.hosts[index].config.name.clone(),
                task_count: 3,
                is_stale: true,
            })
        };
        assert_eq!(simulation.search(behind), create_answer(simulation, ahead));
        simulation.get_process(ahead).engine.set_read_fault(Some(ReadFault::Overload));
        assert_eq!(simulation.search(behind).map(|answer| answer.task_count), Ok(1));
        simulation.get_process(behind).engine.set_batches_stalled(false);
        simulation.wait_until(|simulation| simulation.count_published_tasks(behind) == 3);
        assert_eq!(simulation.search(behind), create_answer(simulation, behind));
    });
}

#[test]
fn starting_or_resumed_node_asks_its_peers_first() {
    run_scenario(|simulation, leader, followers| {
        simulation.run_for_millis(3500);
        simulation.crash_host(followers[0]);
        simulation.time_completion(leader);
        simulation.start_hosts(&[followers[0]]);
        simulation.assert_fresh_searches(followers[0], 1500);
        simulation.pause_host(followers[1], 3000);
        simulation.time_completion(leader);
        simulation.assert_fresh_searches(followers[1], 1500);
    });
}

#[test]
fn node_that_is_cut_off_from_the_leader_forwards_to_the_others() {
    run_scenario(|simulation, leader, followers| {
        let links = [(leader, followers[0]), (followers[0], leader)];
        simulation.router.lock().blocked_links.extend(links);
        simulation.assert_fresh_searches(followers[0], 4000);
    });
}

/// The node resumes after its probes' timeout, and just before their answers arrive.
#[test]
fn node_that_stalls_during_its_probes_waits_for_their_answers() {
    run_scenario(|simulation, leader, followers| {
        simulation.pause_host(followers[0], 3000);
        simulation.time_completion(leader);
        let links = list_links(followers[0]).filter(|(source, _)| *source == followers[0]);
        let delays = links.map(|link| (link, Duration::from_millis(700)));
        simulation.router.lock().link_delays.extend(delays);
        let resume_at = simulation.hosts[followers[0]].resume_at;
        simulation.wait_until(|simulation| simulation.now >= resume_at + Duration::from_millis(20));
        simulation.pause_host(followers[0], 550);
        simulation.router.lock().link_delays.clear();
        simulation.assert_fresh_searches(followers[0], 1500);
    });
}

#[test]
fn search_waits_for_a_peer_that_holds_its_searches() {
    run_scenario(|simulation, leader, followers| {
        let (reader, holder) = (followers[0], followers[1]);
        let links = list_links(reader).filter(|link| link.0 != holder && link.1 != holder);
        simulation.router.lock().blocked_links.extend(links);
        simulation.time_completion(leader);
        assert!(!simulation.is_fresh(reader));
        simulation.get_process(holder).engine.set_batches_stalled(true);
        simulation.time_completion(leader);
        let search = start_search(simulation, &simulation.hosts[reader], Default::default());
        simulation.run_for_millis(200);
        simulation.get_process(holder).engine.set_batches_stalled(false);
        simulation.wait_until(|_| search.get().is_some());
        assert!(matches!(search.wait(), Ok(Answer { is_stale: false, .. })), "{search:?}");
    });
}

/// After a long stall the peer has lost its lease, and the reader reaches no other holder.
#[test]
fn search_is_stale_only_after_a_stalled_peer_has_lost_its_lease() {
    fn check_stall<const STALL_MILLIS: u64>() {
        run_scenario(|simulation, leader, followers| {
            let (reader, holder) = (followers[0], followers[1]);
            let links = list_links(reader).filter(|link| link.0 != holder && link.1 != holder);
            simulation.router.lock().blocked_links.extend(links);
            simulation.time_completion(leader);
            simulation.get_process(holder).engine.set_batches_stalled(true);
            simulation.time_completion(leader);
            let search = start_search(simulation, &simulation.hosts[reader], Default::default());
            let mut has_kept_lease = true;
            for elapsed_millis in 0..10_000 {
                simulation
                    .get_process(holder)
                    .engine
                    .set_batches_stalled(elapsed_millis < STALL_MILLIS);
                has_kept_lease &= simulation.is_fresh(holder);
                if search.get().is_some() {
                    break;
                }
                simulation.run_for_millis(1);
            }
            simulation.get_process(holder).engine.set_batches_stalled(false);
            let answer = search.get().expect("the search ends").as_ref().expect("it is answered");
            assert!(!(answer.is_stale && has_kept_lease), "stalled for {STALL_MILLIS} ms");
        });
    }
    check_stall::<300>();
    check_stall::<450>();
    check_stall::<600>();
    check_stall::<1500>();
}

#[test]
fn stopping_leader_answers_fresh() {
    run_scenario(|simulation, leader, _| {
        simulation.hosts[leader].spawn_operation(|node| async move { node.begin_shutdown().await });
        simulation.assert_fresh_searches(leader, 3000);
    });
}

/// The delay keeps a reply with a grant in flight when the lease is released.
#[test]
fn late_renewal_does_not_restore_a_released_lease() {
    run_scenario(|simulation, leader, followers| {
        let follower = followers[0];
        simulation.router.lock().link_delays.insert((leader, follower), Duration::from_millis(300));
        simulation.run_for_millis(1000);
        assert!(simulation.is_fresh(follower));
        simulation.call_node(follower, async |node| node.replica().leases.release_lease().await);
        simulation.run_steps(LEASE_DURATION, |simulation| assert!(!simulation.is_fresh(follower)));
    });
}

#[test]
fn large_merges_are_deferred_while_the_transfers_of_a_replica_do_not_shrink() {
    run_cluster(3, |simulation, leader, followers| {
        let count_deferring = |simulation: &Simulation| {
            let engines = (0..3).map(|index| &simulation.get_process(index).engine);
            engines.filter(|engine| engine.are_large_merges_deferred()).count()
        };
        simulation.revoke_lease(leader, followers[0]);
        // The second transfer of a catch-up is the first that can be compared with another. A
        // transfer of a recent checkpoint makes the replica fresh, which ends the catch-up.
        let count_transfers = |simulation: &Simulation| {
            simulation.get_counters(followers[0]).installed_snapshot_count
        };
        let deadline = simulation.now + 3 * WAIT_TIMEOUT;
        let (mut count_when_fresh, mut unassisted_at) = (0, simulation.now);
        while simulation.now < unassisted_at + Duration::from_millis(700) {
            assert!(simulation.now < deadline, "expected two transfers in one catch-up");
            assert!(count_transfers(simulation) >= 2 || count_deferring(simulation) == 0);
            simulation.send_write(leader, SMALL_BODY_BYTES);
            simulation.run_steps(Duration::from_millis(100), |simulation| {
                if simulation.is_fresh(followers[0]) {
                    count_when_fresh = count_transfers(simulation);
                }
            });
            if count_transfers(simulation) < count_when_fresh + 2 {
                unassisted_at = simulation.now;
            }
        }
        assert_eq!(count_deferring(simulation), 3);
        simulation.get_process(followers[0]).engine.set_batches_stalled(false);
        simulation.wait_until(|simulation| simulation.is_fresh(followers[0]));
        simulation.run_for_millis(700);
        assert_eq!(count_deferring(simulation), 0);
    });
}

#[test]
fn node_that_restarts_alone_replays_its_log_first() {
    run_scenario(|simulation, leader, followers| {
        simulation.run_for_millis(3500);
        for _ in 0..3 {
            simulation.time_completion(followers[0]);
        }
        simulation.run_for_millis(100);
        followers.iter().chain([&leader]).for_each(|index| simulation.crash_host(*index));
        simulation.start_hosts(&[followers[0]]);
        *simulation.get_process(followers[0]).executor.max_job_millis.lock() = 300;
        for result in simulation.search_continuously(followers[0], 3000) {
            assert_eq!(result.map(|answer| answer.task_count), Ok(4));
        }
    });
}

#[test]
fn nodes_that_restart_together_answer_for_each_other_only_after_a_replay() {
    run_scenario(|simulation, leader, followers| {
        simulation.run_for_millis(3500);
        for _ in 0..3 {
            simulation.time_completion(followers[0]);
        }
        simulation.run_for_millis(100);
        followers.iter().chain([&leader]).for_each(|index| simulation.crash_host(*index));
        simulation.start_hosts(&followers[..2]);
        for index in &followers[..2] {
            *simulation.get_process(*index).executor.max_job_millis.lock() = 300;
        }
        for result in simulation.search_continuously(followers[0], 3000) {
            assert_eq!(result.map(|answer| answer.task_count), Ok(4));
        }
    });
}

#[test]
fn failed_or_backlogged_search_moves_to_another_replica() {
    run_scenario(|simulation, leader, followers| {
        let name = simulation.hosts[followers[0]].config.name.clone();
        for fault in [ReadFault::Panic, ReadFault::Backlog] {
            simulation.get_process(followers[0]).engine.set_read_fault(Some(fault));
            assert_ne!(simulation.search(followers[0]).unwrap().node_name, name);
        }
        let set_faults = |simulation: &Simulation, fault| {
            (0..HOST_COUNT)
                .for_each(|index| simulation.get_process(index).engine.set_read_fault(Some(fault)));
        };
        set_faults(simulation, ReadFault::Backlog);
        assert_eq!(simulation.search(followers[0]).unwrap().node_name, name);
        set_faults(simulation, ReadFault::Panic);
        assert_eq!(simulation.search(leader), Err(ErrorCode::Internal));
        simulation.run_for_millis(3000);
        let statuses = (0..HOST_COUNT)
            .map(|index| simulation.get_node(index).replica().inspector.get_status());
        let statuses = Vec::from_iter(statuses);
        assert_eq!(statuses.iter().map(|status| status.counters.failed_read_count).sum::<u64>(), 3);
        assert!(
            statuses.iter().all(|status| status.has_lease && status.counters.corruption_count == 0)
        );
    });
}

#[test]
fn node_with_a_long_lease_flag_answers_stale_without_a_majority() {
    run_scenario(|simulation, leader, followers| {
        let reader = followers[0];
        simulation.hosts[reader].config.replica.lease_duration = Duration::from_secs(20);
        simulation.crash_host(reader);
        simulation.start_hosts(&[reader]);
        simulation.wait_until(|simulation| simulation.is_fresh(reader));
        simulation.run_for_millis(1000);
        for host in [leader, followers[1], followers[2]] {
            simulation.crash_host(host);
        }
        simulation.run_for_millis(2500);
        let answer = simulation.search_with(reader, Default::default());
        assert!(matches!(answer, Ok(Answer { is_stale: true, .. })), "{answer:?}");
    });
}

/// The checker asserts at every step that the paused and the cut-off node give no old fresh answer.
#[test]
fn nodes_with_different_lease_durations_stay_correct() {
    run_scenario(|simulation, leader, followers| {
        let slow = followers[0];
        simulation.hosts[slow].config.replica.lease_duration = Duration::from_secs(8);
        simulation.crash_host(slow);
        simulation.start_hosts(&[slow]);
        simulation.wait_until(|simulation| simulation.is_fresh(slow));
        simulation.pause_host(slow, 3000);
        simulation.assert_single_delay(leader, LEASE_DURATION);
        simulation.wait_until(|simulation| simulation.is_fresh(slow));

        let name = simulation.hosts[slow].config.name.clone();
        simulation.hosts[leader]
            .spawn_operation(|node| async move { node.transfer_leadership(Some(&name)).await });
        simulation.wait_until(|simulation| simulation.find_leader() == Some(slow));
        simulation.run_for_millis(1000);
        simulation.router.lock().blocked_links.extend(list_links(slow));
        simulation.wait_until(|simulation| {
            let view = simulation.get_node(leader).consensus().get_view();
            view.get_leader()
                .is_some_and(|member| member.name != simulation.hosts[slow].config.name)
        });
        simulation.assert_single_delay(leader, Duration::from_secs(8));
        simulation.run_for_millis(500);
        assert_eq!(
            simulation.get_node(leader).read_state(|state| state.lease_duration_millis()),
            Some(2000)
        );
    });
}

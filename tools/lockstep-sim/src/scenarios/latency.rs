//! The delay that one slow, distant or failed node causes.

use std::time::Duration;

use super::{HOST_COUNT, LEASE_DURATION, list_links, run_cluster, run_scenario};
use crate::simulation::Simulation;

#[test]
fn crashed_replica_delays_one_task_by_one_lease() {
    run_scenario(|simulation, leader, followers| {
        simulation.crash_host(followers[0]);
        simulation.assert_single_delay(leader, LEASE_DURATION);
    });
}

#[test]
fn isolated_replica_delays_one_task_by_one_lease() {
    run_scenario(|simulation, leader, followers| {
        simulation.router.lock().blocked_links.extend(list_links(followers[0]));
        simulation.assert_single_delay(leader, LEASE_DURATION);
    });
}

#[test]
fn new_leader_finishes_tasks_one_lease_after_its_election() {
    run_scenario(|simulation, leader, followers| {
        simulation.crash_host(leader);
        simulation.wait_until(|simulation| simulation.find_leader().is_some());
        simulation.assert_single_delay(followers[0], LEASE_DURATION);
    });
}

#[test]
fn stuck_majority_holds_its_searches_after_thirty_seconds() {
    run_scenario(|simulation, leader, followers| {
        followers[1..]
            .iter()
            .for_each(|index| simulation.get_process(*index).engine.set_batches_stalled(true));
        simulation.assert_single_delay(leader, Duration::from_secs(30));
    });
}

/// The leader sees a follower with 400 ms fsyncs as one whose replies are up to 2.4 s late.
#[test]
fn follower_with_late_replies_publishes_tasks_at_once() {
    run_scenario(|simulation, _leader, followers| {
        let links = list_links(followers[0]).filter(|(source, _)| *source == followers[0]);
        let delays = links.map(|link| (link, Duration::from_millis(2200)));
        simulation.router.lock().link_delays.extend(delays);
        simulation.assert_normal_latency(followers[1], followers);
    });
}

#[test]
fn slow_leader_disk_delays_no_write() {
    run_scenario(|simulation, leader, followers| {
        *simulation.get_process(leader).executor.max_job_millis.lock() = 1600;
        simulation.assert_normal_latency(followers[0], followers);
    });
}

#[test]
fn distant_leader_hands_over_within_four_seconds() {
    run_scenario(|simulation, leader, followers| {
        let delays = list_links(leader).map(|link| (link, Duration::from_millis(100)));
        simulation.router.lock().link_delays.extend(delays);
        let duration = simulation
            .wait_until(|simulation| simulation.find_leader().is_some_and(|index| index != leader));
        assert!(duration < Duration::from_secs(4), "the handover took {duration:?}");
        simulation.time_completion(followers[0]);
        simulation.assert_normal_latency(followers[0], followers);
    });
}

#[test]
fn leader_with_many_queued_writes_does_not_hand_over_for_its_round_trip() {
    run_scenario(|simulation, leader, _| {
        let _deletion = simulation.hold_deletion(leader);
        for _ in 0..70 {
            simulation.send_write(leader, super::SMALL_BODY_BYTES);
        }
        simulation.wait_for_queue_length(leader, 71);
        let delays = list_links(leader).map(|link| (link, Duration::from_millis(60)));
        simulation.router.lock().link_delays.extend(delays);
        simulation.run_steps(Duration::from_secs(5), |simulation| {
            assert_eq!(simulation.find_leader(), Some(leader));
        });
    });
}

/// The delay changes every 100 ms, as retransmissions make it on a real link.
#[test]
fn follower_on_a_slow_or_lossy_link_causes_no_election() {
    run_scenario(|simulation, leader, followers| {
        let term = simulation.get_node(leader).consensus().get_view().term;
        let links = Vec::from_iter(list_links(followers[0]).filter(|link| link.0 == followers[0]));
        for (delay_range, loss) in [(300..900, 0.05), (0..1, 0.3)] {
            simulation.router.lock().link_losses.extend(links.iter().map(|link| (*link, loss)));
            for _ in 0..300 {
                for link in &links {
                    let delay = simulation.random.sample_millis(delay_range.clone());
                    simulation.router.lock().link_delays.insert(*link, delay);
                }
                simulation.run_for_millis(100);
            }
            assert_eq!(simulation.get_node(leader).consensus().get_view().term, term);
        }
    });
}

#[test]
fn leader_that_is_cut_off_from_one_follower_hands_over_once() {
    run_scenario(|simulation, leader, followers| {
        let term = simulation.get_node(leader).consensus().get_view().term;
        let links = [(leader, followers[0]), (followers[0], leader)];
        simulation.router.lock().blocked_links.extend(links);
        let duration = simulation
            .wait_until(|simulation| simulation.find_leader().is_some_and(|index| index != leader));
        assert!(duration < Duration::from_secs(7), "the handover took {duration:?}");
        simulation.run_for_millis(10_000);
        assert!((0..HOST_COUNT).all(|index| simulation.is_fresh(index)));
        assert_eq!(simulation.get_node(leader).consensus().get_view().term, term + 1);
    });
}

#[test]
fn leader_that_accepts_no_connection_hands_over() {
    run_scenario(|simulation, leader, followers| {
        simulation.router.lock().blocked_listeners.insert(leader);
        let duration = simulation
            .wait_until(|simulation| simulation.find_leader().is_some_and(|index| index != leader));
        assert!(duration < Duration::from_secs(10), "the handover took {duration:?}");
        simulation.time_completion(followers[0]);
    });
}

/// The crashed member pins the retention floor, so only applying the task can release the payload.
#[test]
fn prepared_payload_is_released_while_it_is_retained() {
    run_scenario(|simulation, leader, followers| {
        simulation.wait_until(|simulation| {
            simulation.get_node(leader).payloads().get_usage().payload_count == 0
        });
        simulation.crash_host(followers[0]);
        let body_bytes = simulation.base_config.replica.min_preparation_bytes;
        simulation.send_write(leader, body_bytes as usize);
        let count_preparations =
            |simulation: &Simulation| simulation.get_process(leader).engine.count_preparations();
        simulation.wait_until(|simulation| count_preparations(simulation) == 1);
        let duration = simulation.wait_until(|simulation| count_preparations(simulation) == 0);
        assert!(duration < Duration::from_secs(4), "the release took {duration:?}");
        assert_eq!(simulation.get_node(leader).payloads().get_usage().payload_bytes, body_bytes);
    });
}

/// Stores 30 payloads in the journal of `followers[0]`, which retains them for `followers[1]`.
fn store_retained_payloads(
    simulation: &mut Simulation,
    leader: usize,
    followers: &[usize],
    slot_count: usize,
    write_interval_millis: u64,
) {
    simulation.hosts[followers[0]].config.payload.journal_slot_count = slot_count;
    simulation.kill_process(followers[0]);
    simulation.start_hosts(&followers[..1]);
    simulation.wait_for_truncation();
    simulation.kill_process(followers[1]);
    for _ in 0..30 {
        simulation.send_write(leader, super::SMALL_BODY_BYTES);
        simulation.run_for_millis(write_interval_millis);
    }
    simulation.run_for_millis(5000);
}

/// Concurrent moves would fill the queue of a disk that completes one fsync at a time.
fn assert_sequential_moves(simulation: &mut Simulation, index: usize) {
    *simulation.get_process(index).executor.max_job_millis.lock() = 200;
    let count_files = |simulation: &Simulation| {
        let image = simulation.hosts[index].disk.lock_image();
        image.list_files(crate::config::PAYLOAD_DIRECTORY).count()
    };
    simulation.wait_until(|simulation| count_files(simulation) > 0);
    let duration = simulation.wait_until(|simulation| count_files(simulation) >= 30);
    assert!(duration > Duration::from_secs(1), "30 moves took only {duration:?}");
}

#[test]
fn retained_payloads_leave_the_journal_one_at_a_time() {
    super::run_cluster(3, |simulation, leader, followers| {
        store_retained_payloads(simulation, leader, followers, 128, 0);
        assert_sequential_moves(simulation, followers[0]);
    });
}

/// After a restart, all records are due at once.
#[test]
fn retained_payloads_leave_a_nearly_full_journal_one_at_a_time() {
    super::run_cluster(3, |simulation, leader, followers| {
        store_retained_payloads(simulation, leader, followers, 32, 30);
        simulation.kill_process(followers[0]);
        simulation.start_hosts(&followers[..1]);
        simulation.run_for_millis(5000);
        assert_sequential_moves(simulation, followers[0]);
    });
}

/// With a round trip above half of `leader_lease`, that lease expires before each heartbeat's reply.
#[test]
fn queue_advances_although_the_leader_lease_expires_between_heartbeats() {
    run_cluster(2, |simulation, leader, followers| {
        let links = [(leader, followers[0]), (followers[0], leader)];
        for delay in [60, 70, 80, 90].map(Duration::from_millis) {
            simulation.router.lock().link_delays.extend(links.map(|link| (link, delay)));
            simulation.run_for_millis(3000);
            let feeds = Vec::from_iter((0..20).map(|_| {
                simulation.run_for_millis(100);
                simulation.send_compressed_feed(followers[0], delay, true)
            }));
            let duration = simulation.wait_until(|_| feeds.iter().all(|feed| feed.get().is_some()));
            let uids = Vec::from_iter(feeds.iter().map(|feed| simulation.wait_for_uid(feed)));
            assert!(uids.iter().all(Result::is_ok), "{delay:?}: {uids:?}");
            assert!(uids.iter().flatten().is_sorted(), "{delay:?}: {uids:?}");
            assert!(duration < Duration::from_secs(20), "{delay:?}: the queue took {duration:?}");
        }
    });
}

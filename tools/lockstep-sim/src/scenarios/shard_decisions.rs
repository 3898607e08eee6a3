//! Writes in a cluster of three shards: their latency, and the loss of a member, a shard or the leader.

use std::collections::BTreeSet;
use std::ops::Range;

use futures::StreamExt;
use lockstep_cluster::TaskRequest;
use lockstep_tasks::TaskStatus;
use lockstep_types::{Digest, ErrorCode, ShardId, TaskUid};

use super::background_load::create_body;
use super::client_operations::Response;
use super::*;
use crate::client_writes::create_document_write;
use crate::config::PAYLOAD_DIRECTORY;
use crate::engine::IndexFault;
use crate::model_data::PANICKING_INDEX;
use crate::sharded_workload::create_index_creation;

const SUSPENSION_TIMEOUT: Duration = Duration::from_secs(5);
const MEDIUM_BODY_BYTES: usize = 100 << 10;
const SHARD_HOSTS: [[usize; 3]; 3] = [[0, 1, 2], [3, 4, 5], [6, 7, 8]];
const INDEXES: [(&str, &[ShardId]); 4] =
    [("first", &[0]), ("second", &[1]), ("third", &[2]), ("both", &[1, 2])];

/// Runs `scenario` with the index of the leader, on a cluster with `SHARD_HOSTS` and `INDEXES`.
macro_rules! run_sharded_scenario {
    ($scenario:expr) => {
        run_cluster(3, |simulation, _, _| {
            simulation.add_shards(1..3);
            INDEXES.iter().for_each(|(uid, shards)| {
                simulation.run_layout_task(create_index_creation(uid, shards))
            });
            let scenario: fn(&mut Simulation, usize) = $scenario;
            scenario(simulation, simulation.find_leader().expect("a task has just finished"));
            simulation.verify_workload();
        })
    };
}

impl Simulation {
    pub(super) fn add_shards(&mut self, shards: Range<ShardId>) {
        for shard in shards.clone() {
            (0..3).for_each(|_| self.add_shard_member(shard));
        }
        self.wait_until(|simulation| simulation.list_shards().len() == shards.end as usize);
        self.wait_until_fresh(&Vec::from_iter(0..self.hosts.len()));
    }

    fn send_index_write(&self, host: usize, index_uid: &str, body_bytes: usize) -> Response {
        self.send_attempt(host, self.add_keyed_write(index_uid, create_body(0, body_bytes)))
    }

    /// Returns the response to a small write, and the time until it arrived.
    fn time_write(
        &mut self,
        host: usize,
        index_uid: &str,
    ) -> (Result<TaskUid, ErrorCode>, Duration) {
        let (started_at, response) =
            (self.now, self.send_index_write(host, index_uid, SMALL_BODY_BYTES));
        (self.wait_for_uid(&response), self.now - started_at)
    }

    /// Requires a prompt acknowledgement, and that `readers` then publish the task promptly.
    fn assert_prompt_write(&mut self, host: usize, index_uid: &str, readers: &[usize]) -> TaskUid {
        let (result, duration) = self.time_write(host, index_uid);
        let task_uid = result.unwrap();
        let delay = self.wait_until(|simulation| {
            readers.iter().all(|reader| simulation.count_published_tasks(*reader) > task_uid)
        });
        assert!(duration + delay <= WRITE_DURATION, "`{index_uid}` took {duration:?} + {delay:?}");
        task_uid
    }

    fn is_suspended(&self, shard: ShardId) -> bool {
        self.read_newest_state(|state| state.is_shard_suspended(shard)) == Some(true)
    }

    fn set_stalled(&self, hosts: &[usize], is_stalled: bool) {
        hosts
            .iter()
            .for_each(|host| self.get_process(*host).engine.set_batches_stalled(is_stalled));
    }

    fn wait_for_undecided_batch(&mut self, host: usize) {
        self.wait_until(|simulation| {
            simulation.get_node(host).read_state(|state| state.get_undecided_batch().is_some())
        });
    }
}

#[test]
fn write_is_visible_and_finished_on_every_shard_within_a_few_rounds() {
    run_sharded_scenario!(|simulation, _| {
        for (host, (index_uid, _)) in (0..9).zip(INDEXES.iter().cycle()) {
            let task_uid =
                simulation.assert_prompt_write(host, index_uid, SHARD_HOSTS.as_flattened());
            let delay = simulation.wait_until(|simulation| simulation.is_finished(host, task_uid));
            assert!(delay <= WRITE_DURATION, "{delay:?}");
        }
    });
}

#[test]
fn large_cluster_sends_a_decision_to_its_learners_at_once() {
    run_sharded_scenario!(|simulation, _| {
        let measure_mean = |simulation: &mut Simulation| {
            (0..20).map(|_| simulation.time_write(8, "both").1).sum::<Duration>() / 20
        };
        let small_mean = measure_mean(simulation);
        simulation.add_shards(3..6);
        let large_mean = measure_mean(simulation);
        assert!(large_mean <= small_mean * 5 / 4, "{large_mean:?}, against {small_mean:?}");
    });
}

#[test]
fn loss_of_one_member_in_each_shard_delays_no_write() {
    run_sharded_scenario!(|simulation, leader| {
        let lost_hosts = [(leader + 1) % 3, 3, 8];
        simulation.stop_hosts(&lost_hosts);
        for _ in 0..20 {
            simulation.assert_prompt_write(4, "both", &simulation.list_other_hosts(&lost_hosts));
            simulation.assert_prompt_write(4, "first", &[leader]);
            simulation.run_for_millis(400);
        }
    });
}

#[test]
fn lost_shard_delays_other_writes_once_and_its_refused_writes_are_never_applied() {
    run_sharded_scenario!(|simulation, leader| {
        let acknowledged_id = simulation.add_keyed_write("third", create_body(1, SMALL_BODY_BYTES));
        let acknowledged_uid = simulation.retry_write(leader, acknowledged_id);
        simulation.stop_hosts(&SHARD_HOSTS[2][1..]);
        let aborted_id = simulation.add_keyed_write("both", create_body(1, SMALL_BODY_BYTES));
        let aborted = simulation.send_attempt(3, aborted_id);
        simulation.wait_for_undecided_batch(leader);
        let (result, duration) = simulation.time_write(4, "second");
        assert_eq!(result, Ok(acknowledged_uid + 2));
        assert!(duration <= SUSPENSION_TIMEOUT + WRITE_DURATION, "{duration:?}");
        assert_eq!(simulation.wait_for_uid(&aborted), Err(ErrorCode::ShardUnavailable));
        for _ in 0..10 {
            let task_uid = simulation.assert_prompt_write(4, "second", &[0, 3, 6]);
            simulation.wait_until(|simulation| simulation.is_finished(4, task_uid));
            let (result, duration) = simulation.time_write(4, "third");
            assert!(result == Err(ErrorCode::ShardUnavailable) && duration <= WRITE_DURATION);
            simulation.run_for_millis(1000);
        }
        let task = simulation.get_node(4).read_state(|state| state.get_task(acknowledged_uid + 1));
        assert_eq!(task.unwrap().error.unwrap().code, ErrorCode::ShardUnavailable);
        assert_eq!(simulation.retry_write(4, acknowledged_id), acknowledged_uid);
        assert!(simulation.search(6).is_ok_and(|answer| !answer.is_stale));
        simulation.start_hosts(&[7]);
        simulation.wait_until(|simulation| !simulation.is_suspended(2));
        assert_eq!(simulation.retry_write(4, aborted_id), acknowledged_uid + 13);
    });
}

#[test]
fn shard_that_runs_but_applies_nothing_stays_suspended() {
    run_sharded_scenario!(|simulation, leader| {
        simulation.set_stalled(&SHARD_HOSTS[1], true);
        assert_eq!(simulation.time_write(leader, "second").0, Err(ErrorCode::ShardUnavailable));
        for _ in 0..10 {
            let task_uid = simulation.assert_prompt_write(leader, "third", &SHARD_HOSTS[2]);
            let delay =
                simulation.wait_until(|simulation| simulation.is_finished(leader, task_uid));
            assert!(delay <= WRITE_DURATION && simulation.is_suspended(1), "{delay:?}");
            simulation.run_for_millis(1000);
        }
        simulation.set_stalled(&SHARD_HOSTS[1], false);
        simulation.wait_until(|simulation| !simulation.is_suspended(1));
        simulation.assert_prompt_write(leader, "second", &[leader]);
    });
}

#[test]
fn shard_that_fails_on_every_write_delays_the_others_ever_less() {
    run_sharded_scenario!(|simulation, leader| {
        let set_fault = |simulation: &Simulation, fault| {
            SHARD_HOSTS[1].iter().for_each(|host| simulation.set_index_fault(*host, fault));
        };
        set_fault(simulation, Some(IndexFault::FailingReports));
        let (end, mut delays) = (simulation.now + Duration::from_secs(50), Vec::new());
        while simulation.now < end {
            simulation.send_index_write(leader, "second", SMALL_BODY_BYTES);
            let (result, duration) = simulation.time_write(leader, "third");
            assert!(result.is_ok(), "{result:?}");
            delays.extend(Some(duration).filter(|duration| *duration > WRITE_DURATION));
            simulation.run_for_millis(200);
        }
        let is_short = |delay: &Duration| *delay <= Duration::from_secs(1) + WRITE_DURATION;
        assert!(delays.len() <= 5 && delays[1..].iter().all(is_short), "{delays:?}");
        set_fault(simulation, None);
        simulation.wait_until(|simulation| !simulation.is_suspended(1));
        simulation.assert_prompt_write(leader, "second", &SHARD_HOSTS[1]);
    });
}

#[test]
fn shard_that_fails_on_every_other_write_causes_only_one_long_delay() {
    run_sharded_scenario!(|simulation, leader| {
        let (end, mut delays) = (simulation.now + Duration::from_secs(90), Vec::new());
        while simulation.now < end {
            for fault in [None, Some(IndexFault::FailingReports)] {
                SHARD_HOSTS[1].iter().for_each(|host| simulation.set_index_fault(*host, fault));
                simulation.send_index_write(leader, "second", SMALL_BODY_BYTES);
                let (result, duration) = simulation.time_write(leader, "third");
                assert!(result.is_ok(), "{result:?}");
                delays.extend(Some(duration).filter(|duration| *duration > WRITE_DURATION));
                simulation.run_for_millis(1000);
            }
        }
        let is_long = |delay: &&Duration| **delay > Duration::from_secs(1) + WRITE_DURATION;
        assert_eq!(delays.iter().filter(is_long).count(), 1, "{delays:?}");
        assert!(delays.iter().sum::<Duration>() < SUSPENSION_TIMEOUT * 3, "{delays:?}");
        SHARD_HOSTS[1].iter().for_each(|host| simulation.set_index_fault(*host, None));
    });
}

#[test]
fn task_that_crashes_its_shard_is_aborted_or_failed_by_the_operator() {
    run_sharded_scenario!(|simulation, leader| {
        assert_eq!(simulation.time_write(4, PANICKING_INDEX).0, Err(ErrorCode::ShardUnavailable));
        simulation.wait_until(|simulation| (0..3).all(|shard| !simulation.is_suspended(shard)));
        let response = simulation.send_index_write(4, PANICKING_INDEX, SMALL_BODY_BYTES);
        simulation.wait_for_undecided_batch(leader);
        let task_uid = simulation.checker.lock().get_task_count() - 1;
        simulation.call_node(5, |node| async move { node.fail_task(task_uid).await }).unwrap();
        assert_eq!(simulation.wait_for_uid(&response), Ok(task_uid));
        simulation.wait_until(|simulation| simulation.is_finished(4, task_uid));
        let task = simulation.get_node(4).read_state(|state| state.get_task(task_uid));
        assert_eq!(task.unwrap().status, TaskStatus::Failed);
    });
}

#[test]
fn node_that_restarts_alone_does_not_wait_for_an_undecided_batch() {
    run_sharded_scenario!(|simulation, leader| {
        simulation.set_stalled(&SHARD_HOSTS[1], true);
        simulation.send_index_write(leader, "second", SMALL_BODY_BYTES);
        simulation.wait_for_undecided_batch(leader);
        simulation.run_for_millis(1000);
        simulation.stop_hosts(SHARD_HOSTS.as_flattened());
        simulation.start_hosts(&[leader]);
        simulation.wait_for_undecided_batch(leader);
        simulation.run_for_millis(3000);
        assert_eq!(simulation.get_node(leader).replica().reads.check_health(), Ok(()));
    });
}

#[test]
fn write_waits_for_its_decision_across_an_election_and_is_in_doubt_without_a_leader() {
    run_sharded_scenario!(|simulation, leader| {
        for (lost_host, expected) in
            [(leader, Ok(())), ((leader + 1) % 3, Err(ErrorCode::WriteOutcomeUnknown))]
        {
            simulation.set_stalled(&SHARD_HOSTS[1], true);
            let response = simulation.send_index_write(6, "both", SMALL_BODY_BYTES);
            simulation.run_for_millis(1000);
            assert!(response.get().is_none(), "the write is acknowledged before its decision");
            simulation.crash_host(lost_host);
            simulation.set_stalled(&SHARD_HOSTS[1], false);
            assert_eq!(simulation.wait_for_uid(&response).map(drop), expected);
        }
    });
}

#[test]
fn wrong_report_is_outvoted_or_recomputed() {
    run_sharded_scenario!(|simulation, leader| {
        let inject_divergence = |simulation: &Simulation, byte| {
            simulation.checker.lock().injected_contents.insert(Digest([byte; 32]));
            simulation.get_process(3).engine.inject_divergence(Digest([byte; 32]));
        };
        inject_divergence(simulation, 1);
        simulation.assert_prompt_write(leader, "second", &[4, 5]);
        simulation.wait_for_convergence();
        simulation.stop_hosts(&[5]);
        inject_divergence(simulation, 2);
        let (result, duration) = simulation.time_write(leader, "second");
        assert!(result.is_ok() && duration >= LEASE_DURATION, "{result:?} after {duration:?}");
    });
}

#[test]
fn member_copies_batches_with_their_decisions_without_a_leader() {
    run_sharded_scenario!(|simulation, leader| {
        simulation.stop_hosts(&[3]);
        let mut task_uid = 0;
        for (index_uid, _) in INDEXES {
            task_uid = simulation.assert_prompt_write(leader, index_uid, &[4, 5, 6]);
        }
        simulation.stop_hosts(&[0, 1, 2, 5]);
        simulation.run_for_millis(3000);
        simulation.start_hosts(&[3]);
        simulation.wait_until(|simulation| simulation.count_published_tasks(3) > task_uid);
        assert!(simulation.search(3).is_ok_and(|answer| answer.is_stale));
    });
}

#[test]
fn payload_reaches_only_the_voters_and_the_shards_of_its_task() {
    run_sharded_scenario!(|simulation, leader| {
        for body_bytes in [SMALL_BODY_BYTES, 2 << 20] {
            simulation.wait_for_convergence();
            // The second write is registered, and stays unbatched behind the first.
            simulation.set_stalled(&SHARD_HOSTS[1], true);
            simulation.send_index_write(leader, "second", SMALL_BODY_BYTES);
            simulation.wait_for_undecided_batch(leader);
            let response = simulation.send_index_write(leader, "second", body_bytes);
            let mut holders = BTreeSet::new();
            simulation.run_steps(Duration::from_millis(2500), |simulation| {
                holders.extend((0..9).filter(|host| {
                    let image = simulation.hosts[*host].disk.lock_image();
                    image.list_files(PAYLOAD_DIRECTORY).any(|(_, content)| !content.is_empty())
                        || simulation.get_node(*host).payloads().get_usage().payload_count > 0
                }));
            });
            simulation.set_stalled(&SHARD_HOSTS[1], false);
            assert!(simulation.wait_for_uid(&response).is_ok());
            assert_eq!(holders, BTreeSet::from_iter(0..6), "{body_bytes} bytes");
        }
    });
}

#[test]
fn write_to_a_suspended_shard_is_refused_before_its_body_is_read() {
    run_sharded_scenario!(|simulation, _| {
        simulation.stop_hosts(&SHARD_HOSTS[2]);
        simulation.wait_until(|it| it.get_node(3).read_state(|state| state.is_shard_suspended(2)));
        let result = simulation.call_node(3, |node| async move {
            let request = TaskRequest::new(create_document_write("both"));
            node.submit_task(request, Some(futures::stream::pending().boxed()), || None).await
        });
        assert_eq!(result.unwrap_err().code, ErrorCode::ShardUnavailable);
    });
}

#[test]
fn only_the_shards_of_a_task_prepare_it() {
    run_sharded_scenario!(|simulation, leader| {
        simulation.stop_hosts(&SHARD_HOSTS[2]);
        let response = simulation.send_index_write(leader, "second", MEDIUM_BODY_BYTES);
        let count_preparations = |simulation: &Simulation, host| {
            simulation.get_process(host).engine.count_preparations()
        };
        let delay = simulation.wait_until(|simulation| {
            assert!(SHARD_HOSTS[0].iter().all(|host| count_preparations(simulation, *host) == 0));
            response.get().is_some()
        });
        assert!(response.wait().is_ok() && delay <= WRITE_DURATION * 2, "{delay:?}");
        assert!((3..6).filter(|host| count_preparations(simulation, *host) == 1).count() >= 2);

        let task_count = simulation.checker.lock().get_task_count();
        let response = simulation.send_index_write(leader, "both", MEDIUM_BODY_BYTES);
        simulation.wait_for_queue_length(leader, 1);
        simulation.assert_prompt_write(leader, "second", &[3]);
        assert_eq!(simulation.wait_for_uid(&response), Err(ErrorCode::ShardUnavailable));
        assert_eq!(simulation.checker.lock().get_task_count(), task_count + 1);
    });
}

#[test]
fn concurrent_feeds_that_create_indexes_are_prepared_on_the_shards_that_get_them() {
    run_sharded_scenario!(|simulation, leader| {
        let index_uids = ["new-1", "new-2", "new-3", "new-4"];
        // The model counts one preparation for equal payloads, so their sizes differ.
        let writes = index_uids.iter().zip(MEDIUM_BODY_BYTES..);
        let responses = Vec::from_iter(
            writes.map(|(uid, size)| simulation.send_index_write(leader, uid, size)),
        );
        let max_counts = std::cell::RefCell::new([0; 3]);
        simulation.wait_until(|simulation| {
            for (max_count, hosts) in max_counts.borrow_mut().iter_mut().zip(SHARD_HOSTS) {
                let counts = hosts.map(|it| simulation.get_process(it).engine.count_preparations());
                *max_count = counts.into_iter().fold(*max_count, usize::max);
            }
            responses.iter().all(|response| response.get().is_some())
        });
        let mut index_counts = [0; 3];
        for uid in index_uids {
            let shard = simulation.read_newest_state(|it| it.get_placement(uid)?.get_only_shard());
            index_counts[shard.flatten().unwrap() as usize] += 1;
        }
        assert_eq!((max_counts.take(), index_counts), ([2, 1, 1], [2, 1, 1]));
    });
}

//! Reads that host 0 fans out to two shards, whose members are queues with one server each.

use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use lockstep_cluster::Node;
use lockstep_cluster::read::{
    Decline, LocalOutcome, ReadExecutor, ReadGate, ReadOptions, ReadVersion, ShardCalls,
    ShardFailure, VersionCheck,
};
use lockstep_types::{AppliedPosition, ErrorCode};
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, timeout};

use super::*;

const SHARD_HOSTS: [[usize; 3]; 2] = [[3, 4, 5], [6, 7, 8]];

struct FanOut {
    node: Arc<Node>,
    position: AppliedPosition,
}

impl ReadExecutor for FanOut {
    type Response = Result<(), ErrorCode>;

    fn is_backlogged(&self) -> bool {
        false
    }

    async fn execute_locally(&mut self, gate: &ReadGate<'_>) -> LocalOutcome<Self::Response> {
        let VersionCheck::Accepted(freshness) = gate.check_version(Some(self.position)) else {
            panic!("the receiver has no lease")
        };
        let version = ReadVersion { position: self.position, freshness, allows_stale: false };
        let requests = vec![(1, Bytes::new()), (2, Bytes::new())];
        let calls = ShardCalls { version, tenant: 0, is_admitted: false, requests };
        LocalOutcome::Answered(match self.node.replica().reads.call_shards(gate, calls) {
            Ok(replies) => replies.await.map(drop).map_err(|failure| match failure {
                ShardFailure::Refused(error) => error.code,
                ShardFailure::Behind(_) => panic!("no task is running"),
            }),
            Err(error) => Err(error.code),
        })
    }

    fn encode_request(&self) -> Bytes {
        unreachable!("the receiver has a lease")
    }

    fn decode_response(_: Bytes) -> Option<Self::Response> {
        None
    }
}

#[derive(Debug, Default)]
struct Report {
    answered_count: usize,
    refused_count: usize,
    max_latency: Duration,
    /// By shard, from 1.
    executed_counts: [usize; 2],
}

/// Starts a read every 2 ms for 4 s. A call takes `service_millis` of its shard.
fn run_reads(simulation: &mut Simulation, service_millis: [u64; 2]) -> Report {
    const READ_COUNT: usize = 2000;
    let report = Arc::new(Mutex::new(Report::default()));
    for (shard, hosts) in SHARD_HOSTS.into_iter().enumerate() {
        for host in hosts {
            let (server, report) = (Arc::new(Semaphore::new(1)), report.clone());
            simulation.get_node(host).replica().reads.set_read_handler(Arc::new(
                move |_, terms| {
                    let (server, report) = (server.clone(), report.clone());
                    let max_wait = terms.get_shard_terms().unwrap().max_queue_duration;
                    let execution = async move {
                        let permit = timeout(max_wait.unwrap_or(LEASE_DURATION), server.acquire());
                        let _permit = permit.await.or(Err(Decline::Overloaded))?;
                        sleep(Duration::from_millis(service_millis[shard])).await;
                        report.lock().executed_counts[shard] += 1;
                        Ok(Bytes::new())
                    };
                    execution.boxed()
                },
            ));
        }
    }
    let position = simulation.get_process(0).engine.get_version().unwrap().position.unwrap();
    for number in 0..READ_COUNT {
        let report = report.clone();
        simulation.hosts[0].spawn_operation(move |node| async move {
            sleep(Duration::from_millis(2 * number as u64)).await;
            let (started_at, read) = (Instant::now(), &mut FanOut { node: node.clone(), position });
            let result = node.replica().reads.serve_read(read, ReadOptions::default()).await;
            let report = &mut *report.lock();
            report.max_latency = report.max_latency.max(started_at.elapsed());
            match result.unwrap() {
                Ok(()) => report.answered_count += 1,
                Err(ErrorCode::TooManySearchRequests) => report.refused_count += 1,
                Err(code) => panic!("{code:?}"),
            }
        });
    }
    simulation.wait_until(|_| {
        let report = report.lock();
        report.answered_count + report.refused_count == READ_COUNT
    });
    std::mem::take(&mut report.lock())
}

#[test]
fn fan_out_outlasts_a_silent_member_and_sheds_the_excess_of_one_shard() {
    run_cluster(3, |simulation, _, _| {
        simulation.add_shards(1..3);
        simulation.run_for_millis(1000);
        let links = [(0, SHARD_HOSTS[1][0]), (SHARD_HOSTS[1][0], 0)];
        simulation.router.lock().blocked_links.extend(links);
        let report = run_reads(simulation, [1, 1]);
        println!("{report:?}");
        assert!(report.refused_count == 0 && report.max_latency.as_millis() < 200, "{report:?}");

        // The two other members can answer at most 800 of the 2,000 reads.
        let report = run_reads(simulation, [1, 10]);
        println!("{report:?}");
        assert!(report.answered_count > 600 && report.max_latency.as_millis() < 400, "{report:?}");
        assert!(report.executed_counts[0] < report.answered_count * 5 / 4, "{report:?}");

        simulation.router.lock().blocked_links.clear();
        assert_eq!(run_reads(simulation, [1, 1]).refused_count, 0);
    });
}

#[test]
fn one_working_member_answers_beside_any_number_of_silent_ones() {
    run_cluster(3, |simulation, _, _| {
        simulation.add_shards(1..3);
        (0..3).for_each(|_| simulation.add_shard_member(1));
        simulation.wait_until_fresh(&[9, 10, 11]);
        simulation.run_for_millis(1000);
        let links = [3, 4, 9, 10, 11].into_iter().flat_map(|host| [(0, host), (host, 0)]);
        simulation.router.lock().blocked_links.extend(links);
        let report = run_reads(simulation, [1, 1]);
        assert!(report.answered_count > 0 && report.max_latency.as_millis() < 2000, "{report:?}");
    });
}

/// A call to shard 1 that accepts a stale answer.
struct SingleCall {
    node: Arc<Node>,
    position: AppliedPosition,
}

#[derive(Debug, PartialEq)]
enum CallOutcome {
    Current,
    Stale,
    Refused(ErrorCode),
}

impl ReadExecutor for SingleCall {
    type Response = CallOutcome;

    fn is_backlogged(&self) -> bool {
        false
    }

    async fn execute_locally(&mut self, gate: &ReadGate<'_>) -> LocalOutcome<CallOutcome> {
        let VersionCheck::Accepted(freshness) = gate.check_version(Some(self.position)) else {
            panic!("the receiver has no lease")
        };
        let version = ReadVersion { position: self.position, freshness, allows_stale: true };
        let requests = vec![(1, Bytes::new())];
        let calls = ShardCalls { version, tenant: 0, is_admitted: true, requests };
        let replies = self.node.replica().reads.call_shards(gate, calls).unwrap();
        LocalOutcome::Answered(match replies.await {
            Ok(_) => CallOutcome::Current,
            Err(ShardFailure::Behind(_)) => CallOutcome::Stale,
            Err(ShardFailure::Refused(error)) => CallOutcome::Refused(error.code),
        })
    }

    fn encode_request(&self) -> Bytes {
        unreachable!("the receiver has a lease")
    }

    fn decode_response(_: Bytes) -> Option<CallOutcome> {
        None
    }
}

/// Each of `hosts` gives `reply` after `duration`.
fn call_members(
    simulation: &mut Simulation,
    hosts: &[usize],
    duration: Duration,
    reply: Result<Bytes, Decline>,
) -> CallOutcome {
    for &host in hosts {
        let reply = reply.clone();
        simulation.get_node(host).replica().reads.set_read_handler(Arc::new(move |_, _| {
            let reply = reply.clone();
            sleep(duration).map(move |()| reply).boxed()
        }));
    }
    let position = simulation.get_process(0).engine.get_version().unwrap().position.unwrap();
    simulation.call_node(0, async move |node| {
        let read = &mut SingleCall { node: node.clone(), position };
        node.replica().reads.serve_read(read, ReadOptions::default()).await.unwrap()
    })
}

#[test]
fn lagging_member_answers_only_if_the_others_are_silent() {
    run_cluster(3, |simulation, _, _| {
        simulation.add_shards(1..2);
        let [lagging, current @ ..] = SHARD_HOSTS[0];
        simulation.get_process(lagging).engine.set_batches_stalled(true);
        simulation.run_layout_task(crate::sharded_workload::create_index_creation("first", &[0]));
        simulation.wait_until(|simulation| !simulation.is_fresh(lagging));
        simulation.run_for_millis(3000);
        for seconds in [1, 3, 8] {
            let duration = Duration::from_secs(seconds);
            let outcome = call_members(simulation, &current, duration, Ok(Bytes::new()));
            assert_eq!(outcome, CallOutcome::Current, "a call of {seconds} s");
        }
        let outcome = call_members(simulation, &current, Duration::ZERO, Err(Decline::Overloaded));
        assert_eq!(outcome, CallOutcome::Refused(ErrorCode::TooManySearchRequests));

        simulation.router.lock().blocked_links.extend(current.map(|host| (host, 0)));
        let started_at = simulation.now;
        let outcome = call_members(simulation, &current, Duration::ZERO, Ok(Bytes::new()));
        assert_eq!(outcome, CallOutcome::Stale);
        assert!(simulation.now - started_at < Duration::from_millis(1500));
    });
}

#[test]
fn members_that_replay_their_log_give_no_stale_answer() {
    run_cluster(3, |simulation, _, _| {
        simulation.add_shards(1..2);
        let members = SHARD_HOSTS[0];
        simulation.run_layout_task(crate::sharded_workload::create_index_creation("first", &[1]));
        simulation.run_for_millis(3500);
        for index in members {
            simulation.hosts[index].config.replica.checkpoint_interval = 10 * WAIT_TIMEOUT;
            simulation.kill_process(index);
        }
        simulation.start_hosts(&members);
        simulation.wait_until_fresh(&members);
        for number in 0..30 {
            let uid = format!("index{number}");
            simulation.run_layout_task(crate::sharded_workload::create_index_creation(&uid, &[1]));
        }
        simulation.run_for_millis(1000);
        members.into_iter().for_each(|index| simulation.kill_process(index));
        simulation.start_hosts(&members);
        for index in members {
            *simulation.get_process(index).executor.max_job_millis.lock() = 300;
        }
        let mut outcomes = Vec::new();
        while outcomes.last() != Some(&CallOutcome::Current) {
            assert!(outcomes.len() < 1000, "{outcomes:?}");
            outcomes.push(call_members(simulation, &members, Duration::ZERO, Ok(Bytes::new())));
            simulation.run_for_millis(50);
        }
        assert!(outcomes.len() > 1 && !outcomes.contains(&CallOutcome::Stale), "{outcomes:?}");
    });
}

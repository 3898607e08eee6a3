//! A feed on a slow or failing node delays only the writes that share an id with it.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use lockstep_cluster::{ClusterConfig, TaskRequest, WriteSetReceiver};
use lockstep_types::{ErrorCode, UploadWriteSet, WriteSet, WriteSetRules};
use tokio::sync::watch;

use super::client_operations::{Response, SMALL_BYTES, create_request};
use super::{
    HOST_COUNT, LEASE_DURATION, WRITE_DURATION, list_links, run_configured_cluster, run_scenario,
};
use crate::model_data::create_write_set_rules;
use crate::simulation::Simulation;

const FEED_BYTES: usize = 300_000;
/// The most that a fault of another node may delay a write.
const MAX_FAULT_DELAY: Duration = Duration::from_secs(2);

/// Returns a set with `document_id` in its last run. The model has none of the other ids.
pub(super) fn create_write_set(
    rules: WriteSetRules,
    document_id: u64,
    run_count: u64,
) -> WriteSetReceiver {
    let primary_key = rules.primary_key.clone().unwrap_or("id".into());
    let ids = (1..run_count).map(|id| id + 100).chain([document_id]);
    let runs = ids.map(|id| WriteSet::new(primary_key.clone(), vec![(id, None)])).collect();
    let set = UploadWriteSet { rules, primary_key, runs, reservations: Vec::new() };
    watch::channel(Some(Arc::new(set))).1
}

/// Returns a write of the document 1.
fn create_feed(run_count: u64) -> TaskRequest {
    let mut request = create_request();
    request.client.write_set = Some(create_write_set(create_write_set_rules(), 1, run_count));
    request
}

/// A copy of `FEED_BYTES` over a link with a delay takes several seconds.
fn run_with_slow_follower(scenario: fn(&mut Simulation, usize, &[usize])) {
    let configure = |config: &mut ClusterConfig| {
        (config.payload.chunk_bytes, config.write_timeout) = (256, Duration::from_secs(60));
    };
    run_configured_cluster(HOST_COUNT, configure, scenario);
}

impl Simulation {
    fn send_feed_on_slow_link(&mut self, index: usize, request: TaskRequest) -> Response {
        let delays = list_links(index).map(|link| (link, Duration::from_millis(20)));
        self.router.lock().link_delays.extend(delays);
        let feed = self.send_request(index, request, 1, FEED_BYTES);
        self.wait_for_queue_length(index, 1);
        feed
    }

    /// Returns how long a write of the document 2 takes, which must pass `feed`.
    fn time_passing_write(&mut self, index: usize, feed: &Response) -> Duration {
        let change = self.send_request(index, create_request(), 2, SMALL_BYTES);
        let duration = self.wait_until(|_| change.get().is_some());
        assert_eq!(self.wait_for_uid(&change).err(), None);
        assert!(feed.get().is_none(), "the write has waited {duration:?} for the feed");
        duration
    }

    fn assert_write_follows_feed(&mut self, index: usize, feed: &Response) {
        let change = self.send_request(index, create_request(), 1, SMALL_BYTES);
        self.run_for_millis(500);
        self.router.lock().link_delays.clear();
        let uid = self.wait_for_uid(feed).unwrap();
        assert_eq!(self.wait_for_uid(&change), Ok(uid + 1));
    }
}

#[test]
fn feed_on_a_slow_link_delays_only_the_writes_that_share_an_id() {
    run_with_slow_follower(|simulation, leader, followers| {
        let feed = simulation.send_feed_on_slow_link(followers[0], create_feed(1));
        assert!(simulation.time_passing_write(leader, &feed) < 2 * WRITE_DURATION);
        simulation.assert_write_follows_feed(leader, &feed);
    });
}

#[test]
fn submitter_compares_writes_while_the_leader_copies_its_ids() {
    run_with_slow_follower(|simulation, leader, followers| {
        let feed = simulation.send_feed_on_slow_link(followers[0], create_feed(1000));
        assert!(simulation.time_passing_write(leader, &feed) < 2 * WRITE_DURATION);
        simulation.assert_write_follows_feed(leader, &feed);
    });
}

#[test]
fn new_leader_gets_the_ids_of_a_feed_from_its_submitter() {
    run_with_slow_follower(|simulation, leader, followers| {
        let feed = simulation.send_feed_on_slow_link(followers[0], create_feed(1));
        simulation.crash_host(leader);
        assert!(simulation.time_passing_write(followers[1], &feed) < MAX_FAULT_DELAY);
        simulation.assert_write_follows_feed(followers[1], &feed);
    });
}

#[test]
fn feed_that_waits_for_its_own_disk_delays_only_the_writes_that_share_an_id() {
    run_scenario(|simulation, leader, followers| {
        let (request, body) = simulation.record_request(create_feed(1), 1, FEED_BYTES);
        let body = futures::stream::iter(body).then(|body| async move {
            tokio::time::sleep(2 * LEASE_DURATION).await;
            Ok(body)
        });
        let feed = simulation.submit_stream(followers[0], request, body.boxed());
        simulation.wait_for_queue_length(leader, 1);
        assert!(simulation.time_passing_write(leader, &feed) < WRITE_DURATION);
        simulation.assert_write_follows_feed(leader, &feed);
    });
}

/// The feed is registered, and its node fails, long before the leader has copied its ids.
#[test]
fn delayed_write_is_compared_with_a_registered_feed_whose_node_has_failed() {
    run_scenario(|simulation, leader, followers| {
        simulation.run_for_millis(1000);
        let arrived_at = simulation.now;
        simulation.run_for_millis(100);
        let (request, body) = simulation.record_request(create_feed(10_000), 1, FEED_BYTES);
        let body = futures::stream::iter(body).then(|body| async move {
            tokio::time::sleep(2 * WRITE_DURATION).await;
            Ok(body)
        });
        let feed = simulation.submit_stream(followers[0], request, body.boxed());
        simulation.wait_for_queue_length(leader, 1);
        simulation.time_passing_write(leader, &feed);
        simulation.wait_for_uid(&feed).unwrap();
        simulation.crash_host(followers[0]);
        let mut request = create_request();
        request.client.request_age = simulation.now - arrived_at;
        let write = simulation.send_request(followers[1], request, 1, SMALL_BYTES);
        assert!(simulation.wait_until(|_| write.get().is_some()) < WRITE_DURATION);
        assert_eq!(simulation.wait_for_uid(&write), Err(ErrorCode::WriteOvertaken));
    });
}

/// Each set lacks the document 1, which the feed writes under the leader's rules.
#[test]
fn ids_that_were_read_under_other_rules_let_no_write_pass() {
    run_with_slow_follower(|simulation, leader, followers| {
        for rules in [
            WriteSetRules {
                version_attribute: Some("revision".into()),
                ..create_write_set_rules()
            },
            WriteSetRules { primary_key: Some("sku".into()), ..create_write_set_rules() },
        ] {
            let mut request = create_request();
            request.client.write_set = Some(create_write_set(rules, 2, 1));
            let feed = simulation.send_feed_on_slow_link(followers[0], request);
            simulation.assert_write_follows_feed(leader, &feed);
            simulation.wait_for_queue_length(followers[0], 0);
        }
    });
}

#[test]
fn feed_on_a_failing_disk_soon_gives_way_to_a_write_that_shares_an_id() {
    run_scenario(|simulation, leader, followers| {
        simulation.hosts[followers[0]].disk.set_sync_failure(true);
        let feed = simulation.send_request(followers[0], create_feed(1), 1, 4_000_000);
        simulation.wait_for_queue_length(leader, 1);
        assert!(simulation.time_passing_write(leader, &feed) < WRITE_DURATION);
        let change = simulation.send_request(leader, create_request(), 1, SMALL_BYTES);
        let duration = simulation.wait_until(|_| change.get().is_some());
        assert!(duration < MAX_FAULT_DELAY, "the write has waited {duration:?}");
        assert_eq!(simulation.wait_for_uid(&change).err(), None);
        assert_eq!(simulation.wait_for_uid(&feed), Err(ErrorCode::WriteOvertaken));
    });
}

#[test]
fn feed_of_a_paused_leader_soon_gives_way_to_a_later_write() {
    run_scenario(|simulation, leader, followers| {
        let feed = simulation.send_compressed_feed(leader, LEASE_DURATION, true);
        simulation.wait_for_queue_length(followers[0], 1);
        simulation.pause_host(leader, 8000);
        let duration = simulation.time_passing_write(followers[0], &feed);
        assert!(duration < MAX_FAULT_DELAY, "the write has waited {duration:?}");
    });
}

#[test]
fn feed_of_a_node_that_fails_with_the_leader_gives_way_after_a_lease_period() {
    run_scenario(|simulation, leader, followers| {
        let feed = simulation.send_compressed_feed(followers[1], LEASE_DURATION, true);
        simulation.wait_for_queue_length(followers[0], 1);
        simulation.crash_host(leader);
        simulation.pause_host(followers[1], 8000);
        simulation.wait_until(|simulation| simulation.find_leader().is_some());
        let duration = simulation.time_passing_write(followers[0], &feed);
        assert!(
            duration < LEASE_DURATION + 2 * WRITE_DURATION,
            "the write has waited {duration:?}"
        );
    });
}

#[test]
fn new_leader_keeps_the_feed_of_an_unreachable_node_while_no_write_waits() {
    run_scenario(|simulation, leader, followers| {
        let feed = simulation.send_compressed_feed(leader, 2 * LEASE_DURATION, true);
        simulation.wait_for_queue_length(followers[0], 1);
        simulation.router.lock().blocked_links.extend(list_links(leader));
        simulation.run_for_millis(2500);
        assert_eq!(simulation.wait_for_queue_length(followers[0], 1), Duration::ZERO);
        simulation.router.lock().blocked_links.clear();
        assert_eq!(simulation.wait_for_uid(&feed), Ok(1));
    });
}

//! Rolling upgrades, and members that return.

use std::time::Duration;

use lockstep_tasks::{ApiKey, ApiKeyChange, TaskFilter, TaskOperation};

use super::*;

#[test]
fn cluster_version_rises_only_when_every_member_supports_it() {
    run_scenario(|simulation, _, _| {
        let old = simulation.get_cluster_version(0);
        (0..HOST_COUNT - 1).for_each(|index| simulation.change_release(index, old + 1));
        simulation.change_release(0, old);
        simulation.change_release(HOST_COUNT - 1, old + 1);
        assert_eq!(simulation.get_cluster_version(0), old);
        simulation.change_release(0, old + 1);
        assert!((0..HOST_COUNT).all(|index| simulation.get_cluster_version(index) == old + 1));

        simulation.hosts[0].config.max_cluster_version = old;
        simulation.hosts[0].request_shutdown();
        simulation.wait_until(|simulation| simulation.hosts[0].process.is_none());
        simulation.run_steps(Duration::from_secs(2), |simulation| {
            assert!(simulation.hosts[0].get_node().is_none(), "the older release has started");
        });
    });
}

#[test]
fn read_replicas_of_a_large_cluster_keep_their_leader_with_slow_heartbeats() {
    let configure = |config: &mut lockstep_cluster::ClusterConfig| {
        config.raft.heartbeat_interval = Duration::from_millis(300);
        config.raft.leader_lease = Duration::from_millis(600);
    };
    super::run_configured_cluster(3, configure, |simulation, _, _| {
        (3..16).for_each(|_| simulation.add_shard_member(0));
        simulation.wait_until_fresh(&Vec::from_iter(3..16));
        simulation.run_steps(Duration::from_secs(4), |simulation| {
            let view = simulation.get_node(15).consensus().get_view();
            assert!(view.leader_id.is_some(), "the read replica has lost its leader");
        });
    });
}

/// Seed 1533 of an earlier release: the node had missed the removal of a lease holder.
#[test]
fn key_change_on_a_stopping_node_outlasts_every_lease() {
    run_scenario(|simulation, _, followers| {
        simulation.run_for_millis(3000);
        let mut time_key_creation = |uid: &str, is_stopping| {
            let (key, started_at) =
                (ApiKey { uid: uid.into(), ..ApiKey::default() }, simulation.now);
            let result = simulation.call_node(followers[0], |node| async move {
                if is_stopping {
                    node.begin_shutdown().await;
                }
                node.update_api_key(ApiKeyChange::Create(key.into()), None).await
            });
            result.map(|_| simulation.now - started_at).unwrap()
        };
        assert!(time_key_creation("first", false) < WRITE_DURATION);
        assert!(time_key_creation("second", true) > LEASE_DURATION);
    });
}

/// The next leader may discard an uncommitted membership, and a key change would then not wait for the
/// lease of the joining node.
#[test]
fn joining_node_gets_no_lease_before_its_membership_is_committed() {
    run_scenario(|simulation, leader, followers| {
        simulation.run_for_millis(3000);
        let count_members = |simulation: &Simulation, index: usize| {
            simulation.get_node(index).consensus().get_view().members.len()
        };
        // The voters lose one append, which stops replication until its timeout. Heartbeats continue.
        let links = followers.iter().map(|follower| (leader, *follower));
        simulation.router.lock().blocked_links.extend(links);
        simulation.send_operation(leader, TaskOperation::DeleteTasks(TaskFilter::default().into()));
        simulation.run_for_millis(30);
        simulation.router.lock().blocked_links.clear();
        simulation.add_joining_host();
        simulation.wait_until(|simulation| {
            simulation.hosts[HOST_COUNT].get_node().is_some_and(|it| it.replica().leases.is_fresh())
        });
        let informed_count =
            followers.iter().filter(|it| count_members(simulation, **it) > HOST_COUNT).count();
        assert!(
            informed_count >= HOST_COUNT / 2,
            "{informed_count} followers know the lease holder"
        );
    });
}

/// Without the removed member, the leader would have the only copy of the payload.
#[test]
fn removal_waits_until_a_majority_of_the_remaining_voters_holds_the_payloads() {
    run_cluster(3, |simulation, leader, followers| {
        simulation.run_for_millis(4000);
        simulation.hosts[followers[0]].disk.set_available_bytes(Some(1 << 20));
        let task_uid = simulation.send_write(leader, 2 << 20);
        simulation.wait_until(|simulation| simulation.is_finished(leader, task_uid));
        let name = simulation.hosts[followers[1]].config.name.clone();
        simulation.hosts[leader]
            .spawn_operation(|node| async move { node.remove_member(&name).await });
        let count_members = |simulation: &Simulation| {
            simulation.get_node(leader).consensus().get_view().members.len()
        };
        simulation.run_for_millis(5000);
        assert_eq!(count_members(simulation), 3);
        simulation.hosts[followers[0]].disk.set_available_bytes(None);
        simulation.wait_until(|simulation| count_members(simulation) == 2);
    });
}

/// The long lease and maintenance interval keep the stopped voter responsive and caught up.
#[test]
fn growth_waits_for_a_voter_that_stopped_just_before_the_learner_asked_to_vote() {
    run_cluster(4, |simulation, _, _| {
        simulation.kill_all_processes();
        for host in &mut simulation.hosts {
            host.config.maintenance_interval = Duration::from_secs(2);
            host.config.raft.leader_lease = Duration::from_secs(4);
            host.config.raft.election_timeout = Duration::from_secs(8);
        }
        simulation.add_joining_host();
        simulation.hosts[4].config.is_voting = false;
        simulation.start_hosts(&[0, 1, 2, 3, 4]);
        simulation.time_recovery();
        simulation.wait_until(|simulation| simulation.get_node(4).replica().leases.is_fresh());
        simulation.wait_for_truncation();
        let leader = simulation.find_leader().expect("a task has just finished");
        let stopped = if leader == 1 { 2 } else { 1 };

        simulation.hosts[4].config.is_voting = true;
        simulation.hosts[4].request_shutdown();
        simulation.wait_until(|simulation| simulation.hosts[4].process.is_none());
        simulation.kill_process(stopped);
        simulation.start_hosts(&[4]);
        simulation.run_for_millis(8000);
        let view = simulation.get_node(leader).consensus().get_view();
        assert_eq!(view.voter_sets[0].len(), 4, "the promotion did not wait");
        simulation.start_hosts(&[stopped]);
        simulation.wait_for_voters(&[0, 1, 2, 3, 4]);
    });
}

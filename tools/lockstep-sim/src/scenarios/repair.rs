//! The replacement of lost members without an operator.

use std::collections::BTreeSet;
use std::time::Duration;

use lockstep_cluster::{ClusterConfig, RepairStatus, TaskRequest};
use lockstep_types::{ErrorCode, ShardId};

use super::client_operations::SMALL_BYTES;
use super::run_configured_cluster;
use crate::client_writes::{create_document_write, start_request};
use crate::environment::parse_host_index;
use crate::lost_hosts::ZONES;
use crate::sharded_workload::create_index_creation;
use crate::simulation::Simulation;

const TIMEOUT: Duration = Duration::from_secs(8);
const SHARD_INDEX: &str = "stock-1";

/// Host `index` is in zone `index % 3`. The log is truncated, so a new member must copy a snapshot.
fn run_repair_scenario(voter_count: usize, scenario: fn(&mut Simulation, usize, &[usize])) {
    let configure = |config: &mut ClusterConfig| {
        config.replacement_timeout = TIMEOUT;
        config.zone = Some(ZONES[parse_host_index(&config.name) % 3].into());
    };
    run_configured_cluster(voter_count, configure, scenario);
}

impl Simulation {
    /// Returns the hosts of the voters and of all members, according to the leader.
    fn list_roles(&self) -> Option<(BTreeSet<usize>, BTreeSet<usize>)> {
        let view = self.get_node(self.find_leader()?).consensus().get_view();
        let get_host = |id| parse_host_index(&view.members[id].name);
        let [voters] = &view.voter_sets[..] else { return None };
        Some((voters.iter().map(get_host).collect(), view.members.keys().map(get_host).collect()))
    }

    fn has_roles(&self, voters: &[usize], learners: &[usize]) -> bool {
        let members = voters.iter().chain(learners).copied().collect();
        self.list_roles() == Some((voters.iter().copied().collect(), members))
    }

    fn wait_for_roles(&mut self, voters: &[usize], learners: &[usize]) -> Duration {
        self.wait_until(|simulation| simulation.has_roles(voters, learners))
    }

    fn get_repair_status(&self) -> RepairStatus {
        self.find_leader().map(|index| self.get_status(index).repair).unwrap_or_default()
    }

    fn wait_for_idle_spares(&mut self, indexes: &[usize]) {
        self.wait_until(|simulation| {
            let names = simulation.get_repair_status().idle_spares;
            BTreeSet::from_iter(names.iter().map(|name| parse_host_index(name))).iter().eq(indexes)
                && indexes.iter().all(|index| {
                    !simulation.has_intact_checkpoint(*index)
                        && simulation.get_status(*index).shard.is_none()
                })
        });
    }

    fn add_spares(&mut self, zones: &[&str]) {
        self.base_config.replacement_timeout = TIMEOUT;
        self.wait_for_truncation();
        let indexes = Vec::from_iter(zones.iter().map(|zone| self.add_spare(Some(zone))));
        self.wait_for_idle_spares(&indexes);
    }

    fn wait_for_lease(&mut self, index: usize) {
        self.wait_until(|it| it.hosts[index].get_node().is_some() && it.is_fresh(index));
    }

    fn get_blocker(&self) -> Option<String> {
        self.get_repair_status().silent_members.into_iter().find_map(|member| member.blocker)
    }

    /// Adds shard 1 on the hosts 3 to 5, with an index.
    fn add_zoned_shard(&mut self) {
        self.base_config.replacement_timeout = TIMEOUT;
        for zone in ZONES {
            self.add_shard_member(1);
            self.hosts.last_mut().unwrap().config.zone = Some(zone.into());
        }
        self.wait_for_shard_hosts(1, &[3, 4, 5]);
        start_request(self, &self.hosts[0], create_index_creation(SHARD_INDEX, &[1]));
        self.wait_until(|it| {
            it.read_newest_state(|it| it.get_placement(SHARD_INDEX).is_some()).unwrap()
        });
        self.write_shard_index(0).unwrap();
    }

    fn wait_for_shard_hosts(&mut self, shard: ShardId, expected: &[usize]) {
        self.wait_until(|simulation| {
            let hosts = simulation.read_newest_state(|state| {
                BTreeSet::from_iter(state.list_shard_members(shard).map(parse_host_index))
            });
            hosts.is_some_and(|hosts| hosts.iter().eq(expected))
        });
    }

    fn write_shard_index(&mut self, index: usize) -> Result<(), ErrorCode> {
        let request = TaskRequest::new(create_document_write(SHARD_INDEX));
        let uid = self.run_request(index, request, SMALL_BYTES)?;
        self.wait_until(|simulation| simulation.is_finished(index, uid));
        Ok(())
    }
}

#[test]
fn spare_of_the_same_zone_replaces_a_voter_until_it_returns() {
    run_repair_scenario(3, |simulation, _, _| {
        simulation.add_spares(&["a", "b", "c"]);
        simulation.time_completion(3);
        assert_eq!(simulation.get_status(3).replica.last_applied_task_uid, None);
        assert_eq!(simulation.get_status(0).replica.impaired_members, [].into());
        assert_eq!(simulation.count_failed_members(0), 0);

        simulation.crash_host(1);
        let duration = simulation.wait_for_roles(&[0, 2, 4], &[3, 5]);
        assert!((TIMEOUT..TIMEOUT * 2).contains(&duration), "{duration:?}");
        simulation.kill_process(0);
        simulation.run_for_millis(2000);
        simulation.time_recovery();

        simulation.start_hosts(&[0, 1]);
        simulation.wait_for_roles(&[0, 1, 2], &[3, 4, 5]);
        simulation.wait_for_idle_spares(&[3, 4, 5]);
        simulation.time_completion(1);
        assert_eq!(simulation.get_status(4).membership_blocker, None);
    });
}

#[test]
fn voter_without_a_replacement_stays_a_voter() {
    for voter_count in [3, 4] {
        run_repair_scenario(voter_count, |simulation, leader, followers| {
            let roles = simulation.list_roles();
            simulation.crash_host(followers[0]);
            simulation.run_steps(TIMEOUT * 3, |it| assert_eq!(it.list_roles(), roles));
            let members = simulation.get_status(followers[1]).repair.silent_members;
            assert_eq!(members[0].blocker.as_deref(), Some("no spare is available"));
            simulation.start_hosts(&[followers[0]]);
            simulation.wait_for_lease(followers[0]);
            simulation.run_for_millis(2000);
            for index in [leader, followers[1]] {
                assert_eq!(simulation.get_status(index).repair, RepairStatus::default());
            }
        });
    }
}

#[test]
fn restart_and_outage_without_a_majority_copy_nothing() {
    run_repair_scenario(3, |simulation, _, followers| {
        simulation.add_spares(&["a"]);
        let assert_idle = |it: &mut Simulation| assert_eq!(it.get_status(3).shard, None);
        for _ in 0..3 {
            simulation.kill_process(followers[0]);
            simulation.run_steps(TIMEOUT * 3 / 4, assert_idle);
            simulation.start_hosts(&[followers[0]]);
            simulation.run_steps(Duration::from_secs(2), assert_idle);
        }
        followers.iter().for_each(|index| simulation.kill_process(*index));
        simulation.run_steps(TIMEOUT * 3, assert_idle);
        simulation.start_hosts(&[followers[0]]);
        simulation.run_steps(TIMEOUT / 2, assert_idle);
        simulation.start_hosts(&[followers[1]]);
        simulation.run_steps(TIMEOUT * 2, assert_idle);
    });
}

#[test]
fn timeout_of_zero_replaces_nothing() {
    let configure = |config: &mut ClusterConfig| config.replacement_timeout = Duration::ZERO;
    run_configured_cluster(3, configure, |simulation, _, followers| {
        simulation.add_spares(&["a"]);
        simulation.crash_host(followers[0]);
        simulation.run_steps(TIMEOUT * 2, |it| assert!(it.has_roles(&[0, 1, 2], &[3])));
        assert_eq!(simulation.get_status(3).shard, None);
    });
}

#[test]
fn changes_of_the_leader_do_not_postpone_a_replacement() {
    run_repair_scenario(5, |simulation, _, followers| {
        simulation.add_spares(&["a"]);
        simulation.crash_host(followers[0]);
        for _ in 0..4 {
            simulation.run_steps(TIMEOUT / 2, |_| {});
            let leader = simulation.find_leader().expect("a majority is running");
            simulation
                .call_node(leader, async |node| node.transfer_leadership(None).await)
                .unwrap();
            let new_leader = simulation.find_leader().expect("the transfer has succeeded");
            let get_zone = |index: usize| &simulation.hosts[index].config.zone;
            assert_ne!(get_zone(leader), get_zone(new_leader));
        }
        assert_eq!(simulation.get_status(5).shard, Some(0));
    });
}

#[test]
fn joining_voters_replace_lost_ones() {
    run_repair_scenario(5, |simulation, _, _| {
        simulation.base_config.replacement_timeout = TIMEOUT;
        [3, 4].into_iter().for_each(|index| simulation.lose_host(index));
        (0..2).for_each(|_| simulation.add_joining_host());
        simulation.wait_for_roles(&[0, 1, 2, 5, 6], &[]);
        [0, 1].into_iter().for_each(|index| simulation.kill_process(index));
        simulation.run_for_millis(2000);
        simulation.time_recovery();
    });
}

#[test]
fn stopped_read_replica_is_removed_and_rejoins_unless_an_operator_removes_it() {
    run_repair_scenario(3, |simulation, _, _| {
        (0..2).for_each(|_| simulation.add_shard_member(0));
        (3..5).for_each(|index| simulation.wait_for_lease(index));
        simulation.run_for_millis(1000);
        (3..5).for_each(|index| simulation.crash_host(index));
        simulation.time_completion(0);
        simulation.wait_for_roles(&[0, 1, 2], &[]);
        simulation.wait_until(|it| it.get_status(0).payload_store.file_count == 0);
        simulation.remove_host(0, 4).unwrap();

        simulation.start_hosts(&[3, 4]);
        simulation.wait_for_lease(3);
        simulation.wait_for_blocker(4, "was removed");
        assert!(simulation.has_roles(&[0, 1, 2], &[3]));
    });
}

#[test]
fn founders_rule_is_reported_before_it_blocks_a_replacement() {
    run_repair_scenario(5, |simulation, _, _| {
        simulation.add_spares(&["a", "b", "c"]);
        simulation.lose_host(0);
        simulation.wait_for_roles(&[1, 2, 3, 4, 5], &[6, 7]);
        assert!(simulation.get_repair_status().irreplaceable_voters.is_empty());
        simulation.lose_host(1);
        simulation.wait_for_roles(&[2, 3, 4, 5, 6], &[7]);
        assert_eq!(simulation.get_repair_status().irreplaceable_voters, ["n2", "n3", "n4"]);
        simulation.lose_host(2);
        simulation.wait_until(|it| it.get_blocker().is_some_and(|it| it.contains("`--join`")));
        simulation.run_steps(TIMEOUT, |it| assert!(it.has_roles(&[2, 3, 4, 5, 6], &[7])));

        simulation.hosts[3].config.join_addresses = vec!["n4".into()];
        simulation.kill_process(3);
        simulation.start_hosts(&[3]);
        simulation.wait_for_roles(&[3, 4, 5, 6, 7], &[]);
        assert!(simulation.get_repair_status().irreplaceable_voters.is_empty());
    });
}

#[test]
fn wiped_spare_keeps_its_position_and_a_lost_one_is_replaced() {
    run_repair_scenario(3, |simulation, _, _| {
        simulation.add_spares(&["c", "a"]);
        simulation.lose_host(2);
        simulation.wait_for_roles(&[0, 1, 3], &[4]);
        simulation.wipe_host(3);
        simulation.start_hosts(&[3]);
        simulation.wait_until(|it| {
            it.get_node(3).consensus().get_view().role
                == lockstep_cluster::consensus::Role::Follower
        });
        simulation.wait_for_roles(&[0, 1, 3], &[4]);
        let name = simulation.call_node(0, async |node| node.transfer_leadership(Some("n3")).await);
        assert_eq!(name.unwrap(), "n3");

        simulation.crash_host(3);
        simulation.wait_for_roles(&[0, 1, 4], &[]);
        assert_eq!(simulation.get_repair_status().replacements[0].member, "n2");
        simulation.start_hosts(&[3]);
        simulation.wait_for_idle_spares(&[3]);
    });
}

#[test]
fn lost_zone_is_replaced_in_the_other_zones_until_it_returns() {
    run_repair_scenario(3, |simulation, _, _| {
        simulation.add_zoned_shard();
        simulation.add_spares(&["a", "b", "c"]);
        [2, 5, 8].into_iter().for_each(|index| simulation.crash_host(index));
        simulation.wait_until(|simulation| {
            let replacements = simulation.get_repair_status().replacements;
            replacements.iter().filter(|it| it.is_complete).count() == 2
        });
        simulation.wait_until(|it| it.list_roles().is_some_and(|it| it.1.len() == 6));
        simulation.kill_process(3);
        assert_eq!(simulation.write_shard_index(0), Ok(()));

        simulation.start_hosts(&[2, 3, 5, 8]);
        simulation.wait_for_idle_spares(&[6, 7, 8]);
        simulation.wait_for_shard_hosts(1, &[3, 4, 5]);
        assert!(simulation.has_roles(&[0, 1, 2], &[3, 4, 5, 6, 7, 8]));
        assert_eq!(simulation.count_failed_members(0), 0);
    });
}

#[test]
fn spares_leave_critical_zones_for_later_spares_also_as_the_leader() {
    run_repair_scenario(3, |simulation, _, _| {
        simulation.add_zoned_shard();
        simulation.add_spares(&["a", "a"]);
        let list_critical_zones = |simulation: &Simulation| {
            let zones = simulation.get_status(0).critical_zones.into_iter();
            Vec::from_iter(zones.map(|zone| (zone.name, zone.suspended_shards)))
        };
        simulation.lose_host(2);
        simulation.wait_for_roles(&[0, 1, 6], &[3, 4, 5, 7]);
        simulation.lose_host(5);
        simulation.wait_for_roles(&[0, 1, 6], &[3, 4, 7]);
        simulation.wait_until(|it| list_critical_zones(it) == [("a".into(), vec![0, 1])]);
        simulation.call_node(0, async |node| node.transfer_leadership(Some("n6")).await).unwrap();

        // A spare of zone b would only move the majority there.
        simulation.add_spare(Some("b"));
        simulation.wait_for_idle_spares(&[8]);
        simulation.run_steps(TIMEOUT, |it| assert_eq!(it.get_status(8).shard, None));
        (0..2).for_each(|_| _ = simulation.add_spare(Some("c")));
        simulation.wait_until(|simulation| {
            let voters = simulation.list_roles().map(|(voters, _)| voters.len());
            assert!(voters.is_none_or(|count| count == 3), "{voters:?}");
            assert!(simulation.list_shard_hosts(1).len() >= 3);
            simulation.get_repair_status().idle_spares == ["n6", "n7", "n8"]
        });
        simulation.wait_for_idle_spares(&[6, 7, 8]);
        let roles = simulation.list_roles();
        simulation.run_steps(TIMEOUT, |it| assert_eq!(it.list_roles(), roles));
        assert_eq!(list_critical_zones(simulation), []);

        [0, 3, 6, 7].into_iter().for_each(|index| simulation.crash_host(index));
        simulation.run_for_millis(2000);
        assert_eq!(simulation.write_shard_index(1), Ok(()));
    });
}

#[test]
fn sole_survivor_refills_its_shard() {
    run_repair_scenario(3, |simulation, _, _| {
        simulation.add_zoned_shard();
        simulation.add_spares(&["a", "b"]);
        (3..6).for_each(|index| simulation.crash_host(index));
        simulation
            .wait_until(|it| it.get_blocker().is_some_and(|it| it.contains("no running member")));
        simulation.run_steps(TIMEOUT, |it| assert_eq!(it.list_shard_hosts(1), [3, 4, 5]));
        assert_eq!(simulation.write_shard_index(0), Err(ErrorCode::ShardUnavailable));

        simulation.start_hosts(&[5]);
        simulation.wait_for_shard_hosts(1, &[5, 6, 7]);
        simulation.crash_host(5);
        assert_eq!(simulation.write_shard_index(0), Ok(()));
    });
}

#[test]
fn spare_that_cannot_copy_holds_no_floor_and_leaves_when_the_member_returns() {
    run_repair_scenario(3, |simulation, _, _| {
        simulation.add_zoned_shard();
        simulation.add_spares(&["a"]);
        simulation.get_process(6).engine.set_batches_stalled(true);
        simulation.crash_host(3);
        simulation.write_shard_index(0).unwrap();
        simulation.hosts[6].disk.set_available_bytes(Some(0));
        simulation.wait_for_shard_hosts(1, &[3, 4, 5, 6]);
        let count_ids = |state: &lockstep_tasks::TaskState| state.list_counted_node_ids(1).len();
        assert_eq!(simulation.read_newest_state(count_ids), Some(3));
        simulation.run_steps(TIMEOUT, |it| assert_eq!(it.list_shard_hosts(1), [3, 4, 5, 6]));

        simulation.start_hosts(&[3]);
        simulation.wait_for_shard_hosts(1, &[3, 4, 5]);
        simulation.hosts[6].disk.set_available_bytes(None);
        simulation.get_process(6).engine.set_batches_stalled(false);
        simulation.wait_for_idle_spares(&[6]);
    });
}

#[test]
fn surplus_member_replaces_a_lost_one_which_returns_to_its_shard() {
    run_repair_scenario(3, |simulation, _, _| {
        simulation.add_zoned_shard();
        simulation.crash_host(3);
        simulation.run_steps(TIMEOUT * 2, |it| assert_eq!(it.list_shard_hosts(1), [3, 4, 5]));
        simulation.add_shard_member(1);
        simulation.wait_for_shard_hosts(1, &[4, 5, 6]);

        simulation.hosts[3].config.requested_shard = 0;
        simulation.start_hosts(&[3]);
        simulation.wait_for_shard_hosts(1, &[3, 4, 5, 6]);
        simulation.wait_for_lease(3);
        assert_eq!(simulation.get_counters(3).divergence_count, 0);
    });
}

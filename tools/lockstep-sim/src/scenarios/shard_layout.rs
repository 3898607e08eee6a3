//! How members and data come to be in shards: splits, rejoins, retention and removals.

use std::time::Duration;

use lockstep_cluster::{ClusterStatus, TaskRequest};
use lockstep_tasks::{SplitRequest, TaskOperation, TaskState};
use lockstep_types::{ErrorCode, ShardId};

use super::client_operations::SMALL_BYTES;
use super::{run_cluster, run_configured_cluster};
use crate::checker::Write;
use crate::client_writes::create_document_write;
use crate::config::format_host_name;
use crate::sharded_workload::create_index_creation;
use crate::simulation::Simulation;

const VOTER_COUNT: usize = 3;
/// The hosts of the first shard that a scenario adds.
const ADDED_HOSTS: [usize; 3] = [3, 4, 5];

/// Returns the index that `create_layout_indexes` puts in `shard`.
fn format_index_uid(shard: ShardId) -> String {
    format!("{}{shard}", crate::shard_model::STOCK_INDEX_PREFIX)
}

impl Simulation {
    fn read_layout<T>(&self, reader: impl FnOnce(&TaskState) -> T) -> T {
        self.read_newest_state(reader).expect("a node is running")
    }

    fn wait_for_fresh_hosts(&mut self, indexes: &[usize]) {
        self.wait_until(|simulation| {
            let is_fresh = |index: &usize| {
                simulation.hosts[*index].get_node().is_some() && simulation.is_fresh(*index)
            };
            indexes.iter().all(is_fresh)
        });
    }

    /// Adds shard 1, and an index to each shard.
    fn create_layout_indexes(&mut self) {
        ADDED_HOSTS.iter().for_each(|_| self.add_shard_member(1));
        self.wait_until(|simulation| simulation.list_shard_hosts(1) == ADDED_HOSTS);
        for shard in [0, 1] {
            self.run_layout_task(create_index_creation(&format_index_uid(shard), &[shard]));
            self.write_to_shard(shard).unwrap();
        }
        self.wait_for_fresh_hosts(&ADDED_HOSTS);
        self.wait_for_truncation();
    }

    pub(super) fn run_layout_task(&mut self, request: TaskRequest) {
        let write_id = self.checker.lock().writes.add_write(|write_id| {
            Write::new(TaskRequest { custom_metadata: Some(write_id.to_string()), ..request }, None)
        });
        let uid = self.retry_write(0, write_id);
        self.wait_until(|simulation| simulation.is_finished(0, uid));
    }

    fn write_to_shard(&mut self, shard: ShardId) -> Result<(), ErrorCode> {
        let request = TaskRequest::new(create_document_write(&format_index_uid(shard)));
        let uid = self.run_request(0, request, SMALL_BYTES)?;
        self.wait_until(|simulation| simulation.is_finished(0, uid));
        Ok(())
    }

    fn fetch_cluster_status(&mut self) -> ClusterStatus {
        self.call_node(0, async |node| node.get_cluster_status().await)
    }
}

#[test]
fn shard_is_created_once_three_members_ask_for_it() {
    run_cluster(VOTER_COUNT, |simulation, leader, _| {
        simulation.wait_for_truncation();
        (0..2).for_each(|_| simulation.add_shard_member(4));
        simulation.wait_for_fresh_hosts(&ADDED_HOSTS[..2]);
        simulation.run_for_millis(8000);
        let status = simulation.get_status(leader);
        assert!(status.shards.is_empty());
        assert_eq!(status.pending_shards[0].waiting_for, "a new shard needs 3 members, and has 2");

        simulation.add_shard_member(4);
        simulation.wait_until(|simulation| simulation.list_shard_hosts(4) == ADDED_HOSTS);
        simulation.add_shard_member(4);
        simulation.wait_for_fresh_hosts(&[3, 4, 5, 6]);
        let status = simulation.get_status(6);
        assert_eq!(
            (status.shard, status.shards.len(), status.pending_shards),
            (Some(4), 2, vec![])
        );
    });
}

#[test]
fn wiped_member_without_its_flags_copies_its_shard_and_never_votes() {
    run_cluster(VOTER_COUNT, |simulation, _, _| {
        simulation.create_layout_indexes();
        simulation.wipe_host(3);
        let config = &mut simulation.hosts[3].config;
        (config.requested_shard, config.is_voting) = (0, true);
        simulation.start_hosts(&[3]);
        simulation.wait_for_fresh_hosts(&[3]);
        simulation.write_to_shard(1).unwrap();
        simulation.run_steps(Duration::from_secs(8), |simulation| {
            assert_eq!(
                simulation.get_node(0).consensus().get_view().voter_sets[0].len(),
                VOTER_COUNT
            );
        });
        let status = simulation.get_status(3);
        let counters = status.replica.counters;
        assert_eq!((status.shard, status.membership_blocker), (Some(1), None));
        assert_eq!((counters.installed_snapshot_count, counters.divergence_count), (1, 0));
        assert_eq!(simulation.count_failed_members(0), 0);
    });
}

/// The other members of its half are down, so only the parent shard has a checkpoint to offer.
#[test]
fn checkpoint_from_before_a_split_serves_both_halves() {
    run_cluster(VOTER_COUNT, |simulation, _, _| {
        ADDED_HOSTS.iter().for_each(|_| simulation.add_shard_member(0));
        simulation.wait_for_fresh_hosts(&ADDED_HOSTS);
        simulation.wait_for_truncation();
        simulation.run_for_millis(5000);
        // Without further checkpoints, the voters keep that of the first task.
        for index in 0..VOTER_COUNT {
            simulation.hosts[index].config.replica.checkpoint_interval = Duration::from_secs(3600);
            simulation.kill_process(index);
            simulation.start_hosts(&[index]);
            simulation.wait_for_fresh_hosts(&[index]);
        }
        let members = ADDED_HOSTS.map(format_host_name).into();
        let split = SplitRequest { members, ..Default::default() };
        simulation.run_layout_task(TaskRequest::new(TaskOperation::SplitShard(split.into())));
        ADDED_HOSTS.iter().for_each(|index| simulation.crash_host(*index));
        simulation.add_shard_member(1);
        simulation.wait_until(|simulation| {
            simulation.hosts[6].get_node().is_some()
                && simulation.get_status(6).replica.last_applied_task_uid == Some(1)
        });
        let counters = simulation.get_counters(6);
        assert_eq!((counters.installed_snapshot_count, counters.divergence_count), (1, 0));
    });
}

#[test]
fn absent_shard_holds_no_payload_of_another_and_replays_on_its_return() {
    run_cluster(VOTER_COUNT, |simulation, _, _| {
        simulation.create_layout_indexes();
        simulation.write_to_shard(1).unwrap();
        ADDED_HOSTS.iter().for_each(|index| simulation.crash_host(*index));
        (0..20).for_each(|_| simulation.write_to_shard(0).unwrap());
        simulation.wait_until(|simulation| {
            let status = simulation.get_status(0);
            status.payload_store.file_count <= 1
                && status.log.purged_index.is_some()
                && status.shards[0].retention_floor >= status.shards[1].retention_floor + 20
        });
        simulation.start_hosts(&ADDED_HOSTS);
        simulation.wait_for_fresh_hosts(&ADDED_HOSTS);
        simulation.wait_for_truncation();
        assert_eq!(simulation.write_to_shard(1), Ok(()));
        for index in ADDED_HOSTS {
            assert_eq!(simulation.get_counters(index).installed_snapshot_count, 0);
        }
    });
}

/// The voters have space to spare, and are the majority of the members that report.
#[test]
fn shard_with_small_disks_limits_the_retained_payloads() {
    const BODY_BYTES: usize = 100_000;
    run_configured_cluster(
        VOTER_COUNT,
        |config| config.replica.max_backlog_bytes = BODY_BYTES as u64,
        |simulation, _, _| {
            simulation.create_layout_indexes();
            for index in ADDED_HOSTS {
                simulation.kill_process(index);
                simulation.hosts[index].config.replica.retention_budget_bytes = Some(250_000);
            }
            simulation.start_hosts(&ADDED_HOSTS[..2]);
            simulation.wait_for_fresh_hosts(&ADDED_HOSTS[..2]);
            let send_write = |simulation: &mut Simulation| {
                let request = TaskRequest::new(create_document_write(&format_index_uid(1)));
                simulation.run_request(0, request, BODY_BYTES)
            };
            for _ in 0..6 {
                send_write(simulation).unwrap();
                simulation.run_for_millis(6000);
            }
            let retained_bytes = simulation.read_layout(TaskState::retained_payload_bytes);
            assert!(retained_bytes <= 250_000, "the stopped member pins {retained_bytes} bytes");

            // Without checkpoints nothing can be released, so writes wait.
            for &index in &ADDED_HOSTS[..2] {
                simulation.kill_process(index);
                simulation.hosts[index].config.replica.checkpoint_interval =
                    Duration::from_secs(3600);
            }
            simulation.start_hosts(&ADDED_HOSTS[..2]);
            simulation.wait_for_fresh_hosts(&ADDED_HOSTS[..2]);
            let error = (0..6).find_map(|_| send_write(simulation).err());
            assert_eq!(error, Some(ErrorCode::TooManyRequests));
        },
    );
}

#[test]
fn retained_tasks_refuse_writes_only_for_a_shard_without_a_majority() {
    const MAX_TASK_COUNT: u64 = 40;
    run_configured_cluster(
        VOTER_COUNT,
        |config| config.replica.max_retained_task_count = MAX_TASK_COUNT,
        |simulation, _, _| {
            simulation.create_layout_indexes();
            // The pin of one absent member yields.
            simulation.crash_host(3);
            for _ in 0..MAX_TASK_COUNT * 2 {
                simulation.write_to_shard(0).unwrap();
                simulation.run_for_millis(300);
            }
            simulation.crash_host(4);
            let error = (0..=MAX_TASK_COUNT).find_map(|_| simulation.write_to_shard(0).err());
            assert_eq!(error, Some(ErrorCode::TooManyRequests));
            assert_eq!(simulation.read_layout(TaskState::count_retained_tasks), MAX_TASK_COUNT);

            simulation.start_hosts(&[3]);
            simulation.wait_until(|it| {
                it.get_node(0).read_state(TaskState::count_retained_tasks) < MAX_TASK_COUNT
            });
            assert_eq!(simulation.write_to_shard(0), Ok(()));
        },
    );
}

#[test]
fn removal_needs_a_majority_of_the_remaining_members_with_the_data() {
    run_cluster(VOTER_COUNT, |simulation, _, _| {
        simulation.create_layout_indexes();
        simulation.crash_host(3);
        assert_eq!(simulation.remove_host(0, 4).unwrap_err().code, ErrorCode::ShardUnavailable);
        assert_eq!(simulation.list_shard_hosts(1), ADDED_HOSTS);

        for index in [3, 4] {
            simulation.remove_host(0, index).unwrap();
            simulation.hosts[index].is_leaving = true;
        }
        let error = simulation.remove_host(0, 5).unwrap_err();
        assert!(error.message.contains("only member of shard 1"), "{error}");
        assert_eq!(simulation.write_to_shard(1), Ok(()));
    });
}

#[test]
fn status_names_the_zones_and_members_that_a_shard_needs() {
    run_cluster(VOTER_COUNT, |simulation, _, _| {
        simulation.create_layout_indexes();
        for (index, zone) in ["a", "a", "b", "c", "c", "b"].into_iter().enumerate() {
            simulation.hosts[index].config.zone = Some(zone.into());
            simulation.kill_process(index);
            simulation.start_hosts(&[index]);
            simulation.wait_for_fresh_hosts(&[index]);
        }
        simulation.run_for_millis(3000);
        let zones = simulation.fetch_cluster_status().node.critical_zones;
        let effects =
            Vec::from_iter(zones.iter().map(|zone| (&*zone.name, zone.describe_effect())));
        assert_eq!(
            effects,
            [("a", "stop all writes".into()), ("c", "stop writes to shard 1".into())]
        );

        simulation.crash_host(5);
        let members = simulation.fetch_cluster_status().members;
        let flags = Vec::from_iter(members.iter().map(|member| member.replication.safe_to_stop));
        assert_eq!(flags, [true, true, true, false, false, true]);
    });
}

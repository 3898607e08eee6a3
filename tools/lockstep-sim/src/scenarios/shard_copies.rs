//! The checkpoints of a shard without voters, through full disks and forks.

use lockstep_cluster::TaskRequest;
use lockstep_tasks::{Command, TaskState};
use lockstep_types::{IndexEngine, TaskUid};

use super::client_operations::SMALL_BYTES;
use super::*;
use crate::client_writes::create_document_write;
use crate::config::INDEX_DIRECTORY;
use crate::engine::find_durable_checkpoint;
use crate::environment::DiskImage;
use crate::sharded_workload::create_index_creation;

const VOTERS: [usize; 3] = [0, 1, 2];
const MEMBERS: [usize; 3] = [3, 4, 5];
/// By shard.
const INDEX_UIDS: [&str; 2] = ["first", "second"];

impl Simulation {
    /// Afterward, no member could rebuild its index from the log.
    fn add_checkpointed_shard(&mut self) {
        self.add_shards(1..2);
        for (shard, uid) in INDEX_UIDS.into_iter().enumerate() {
            self.run_layout_task(create_index_creation(uid, &[shard as _]));
            self.finish_shard_write(shard);
        }
        self.wait_for_truncation();
    }

    fn submit_shard_write(&mut self, shard: usize) -> TaskUid {
        let request = TaskRequest::new(create_document_write(INDEX_UIDS[shard]));
        self.run_request(0, request, SMALL_BYTES).unwrap()
    }

    fn finish_shard_write(&mut self, shard: usize) -> TaskUid {
        let uid = self.submit_shard_write(shard);
        self.wait_until(|simulation| simulation.is_finished(0, uid));
        uid
    }

    fn wait_for_checkpoints(&mut self, indexes: &[usize], task_uid: TaskUid) {
        self.wait_until(|simulation| {
            indexes.iter().all(|index| {
                let position = find_durable_checkpoint(&simulation.hosts[*index].disk.lock_image());
                position.is_some_and(|position| position.task_uid >= task_uid)
            })
        });
    }

    /// Lets the members `indexes` lag, with space for a snapshot only in place of their checkpoints.
    /// Returns how many of them have deleted that.
    fn lag_on_full_disks(&mut self, indexes: &[usize]) -> u64 {
        indexes.iter().for_each(|index| self.get_process(*index).engine.set_batches_stalled(true));
        let uid = self.finish_shard_write(0);
        self.wait_for_checkpoints(&MEMBERS[indexes.len()..], uid);
        let checkpoint = self.get_process(MEMBERS[2]).engine.get_committed_checkpoint().unwrap();
        let size_bytes = checkpoint.files.iter().map(|file| file.size_bytes).sum();
        self.run_steps(Duration::from_secs(30), |simulation| {
            for &index in indexes {
                simulation.hosts[index].disk.set_available_bytes(Some(size_bytes));
            }
        });
        for &index in indexes {
            self.hosts[index].disk.set_available_bytes(None);
            self.get_process(index).engine.set_batches_stalled(false);
        }
        self.wait_until_fresh(&MEMBERS);
        self.checker.lock().counters.get("usable checkpoints deleted").copied().unwrap_or(0)
    }

    /// Restarts the members as a fork or a recovery does: with their indexes, and with empty logs.
    fn restart_members_without_logs(&mut self) {
        self.stop_hosts(&MEMBERS);
        for index in MEMBERS {
            self.hosts[index].disk.lock_image().retain_directory(INDEX_DIRECTORY);
        }
        self.start_hosts(&MEMBERS);
    }

    /// Loses a write to shard 0: voter 0 boots from an image, voter 1 has missed it, and voter 2 stays down.
    fn lose_write(&mut self, is_checkpointed: bool) {
        self.add_checkpointed_shard();
        if !is_checkpointed {
            for index in MEMBERS {
                self.hosts[index].config.replica.checkpoint_interval = 10 * WAIT_TIMEOUT;
                self.kill_process(index);
            }
            self.start_hosts(&MEMBERS);
        }
        let image = self.save_image_during_restart(0);
        self.stop_hosts(&[1]);
        self.wait_until_fresh(&[0, 2, 3, 4, 5]);
        let uid = self.finish_shard_write(0);
        if is_checkpointed {
            self.wait_for_checkpoints(&MEMBERS, uid);
        }
        self.run_for_millis(500);
        self.boot_from_image(image);
    }

    /// Stops the voters, and starts voter 0 from `image` beside voter 1.
    fn boot_from_image(&mut self, image: DiskImage) {
        self.stop_hosts(&VOTERS);
        self.run_for_millis(50);
        self.checker.lock().is_fork_expected = true;
        self.restore_image(0, image);
        self.start_hosts(&[0, 1]);
        self.run_for_millis(1000);
    }

    fn assert_shard_takes_writes(&mut self) {
        self.wait_until_fresh(&MEMBERS);
        self.wait_until(|simulation| {
            let is_available = |state: &TaskState| !state.is_shard_suspended(1);
            simulation.get_node(0).read_state(is_available)
        });
        self.finish_shard_write(1);
    }
}

#[test]
fn majority_with_full_disks_keeps_its_checkpoints() {
    run_cluster(VOTERS.len(), |simulation, _, _| {
        simulation.add_checkpointed_shard();
        assert_eq!(simulation.lag_on_full_disks(&MEMBERS[..2]), 0);
    });
}

#[test]
fn minority_with_a_full_disk_replaces_its_checkpoint() {
    run_cluster(VOTERS.len(), |simulation, _, _| {
        simulation.add_checkpointed_shard();
        assert_eq!(simulation.lag_on_full_disks(&MEMBERS[..1]), 1);
    });
}

#[test]
fn shard_continues_from_checkpoints_that_predate_a_fork() {
    run_cluster(VOTERS.len(), |simulation, _, _| {
        simulation.lose_write(false);
        // A running member would checkpoint the lost task.
        assert!(simulation.request_trust(0).is_err());
        simulation.stop_hosts(&MEMBERS);
        simulation.request_trust(0).unwrap();
        simulation.start_hosts(&MEMBERS);
        MEMBERS.into_iter().for_each(|index| simulation.wait_for_fork_report(index));
        simulation.restart_members_without_logs();
        simulation.assert_shard_takes_writes();
    });
}

#[test]
fn disk_is_not_trusted_if_every_checkpoint_of_a_shard_has_a_lost_task() {
    run_cluster(VOTERS.len(), |simulation, _, _| {
        simulation.lose_write(true);
        let error = simulation.request_trust(0).unwrap_err();
        assert!(error.message.contains("shard 1 on n3, n4, n5"), "{error:?}");
        simulation.assert_no_leader(Duration::from_secs(3));
        simulation.start_hosts(&[2]);
        simulation.wait_until_fresh(&VOTERS);
        simulation.assert_shard_takes_writes();
    });
}

#[test]
fn image_from_before_a_shard_is_checked_against_the_newest_log() {
    run_cluster(VOTERS.len(), |simulation, _, _| {
        let image = simulation.save_image_during_restart(0);
        simulation.wait_until_all_vote();
        simulation.add_checkpointed_shard();
        simulation.stop_hosts(&[1]);
        simulation.wait_until_fresh(&[0, 2, 3, 4, 5]);
        let uid = simulation.finish_shard_write(0);
        simulation.wait_for_checkpoints(&MEMBERS, uid);
        simulation.boot_from_image(image);
        let error = simulation.request_trust(0).unwrap_err();
        assert!(error.message.contains("`n0` was not trusted"), "{error:?}");
        assert!(error.message.contains("shard 1 on n3, n4, n5"), "{error:?}");
    });
}

/// The deposed leader's log is longer than that of the members, and lacks their last task.
#[test]
fn uncommitted_entries_of_an_image_confirm_no_checkpoint() {
    run_cluster(VOTERS.len(), |simulation, _, _| {
        simulation.add_checkpointed_shard();
        let deposed = simulation.wait_for_leader_among(&VOTERS);
        let others = simulation.list_other_hosts(&[deposed]);
        let links = others.iter().flat_map(|&other| [(deposed, other), (other, deposed)]);
        simulation.router.lock().blocked_links.extend(links);
        for _ in 0..100 {
            simulation.hosts[deposed].spawn_operation(|node| async move {
                let (consensus, command) = (node.consensus(), Command::ResumeShard { shard: 1 });
                consensus.propose(consensus.get_view().term, command).await
            });
        }
        simulation.wait_for_leader_among(&others);
        simulation.wait_until_fresh(&others);
        let request = TaskRequest::new(create_document_write(INDEX_UIDS[0]));
        let uid = simulation.run_request(others[0], request, SMALL_BYTES).unwrap();
        simulation.wait_for_checkpoints(&MEMBERS, uid);
        let get_last_index =
            |index| simulation.get_node(index).consensus().get_log_status().last_index;
        assert!(get_last_index(deposed) > get_last_index(MEMBERS[0]));
        simulation.crash_host(deposed);
        simulation.stop_hosts(&VOTERS);
        simulation.run_for_millis(50);
        simulation.router.lock().blocked_links.clear();
        simulation.start_hosts(&[deposed]);
        simulation.run_for_millis(1000);
        let error = simulation.request_trust(deposed).unwrap_err();
        assert!(error.message.contains("shard 1 on n3, n4, n5"), "{error:?}");
    });
}

/// The image of voter 0, the stop of voter 1 and that of a member fall at random steps of a history.
/// Whether or not the image is trusted, the shard survives.
#[test]
fn shard_survives_random_forks() {
    const STEP_COUNT: u64 = 5;
    run_cluster_with_seeds(
        VOTERS.len(),
        24,
        |_| (),
        |simulation, _, _| {
            let random = simulation.random.clone();
            let mut image = simulation.save_image_during_restart(0);
            simulation.wait_until_all_vote();
            simulation.add_checkpointed_shard();
            let [image_step, voter_step, member_step] =
                [(); 3].map(|()| random.sample_range(0..STEP_COUNT + 2));
            let mut running = Vec::from_iter(0..simulation.hosts.len());
            for step in 0..=STEP_COUNT {
                if step == image_step {
                    image = simulation.save_image(0);
                }
                for (index, stop_step) in [(1, voter_step), (MEMBERS[0], member_step)] {
                    if step == stop_step {
                        simulation.stop_hosts(&[index]);
                        running.retain(|other| *other != index);
                        simulation.run_steps(2 * LEASE_DURATION, |_| ());
                        simulation.wait_until_fresh(&running);
                    }
                }
                if step < STEP_COUNT && random.sample_bool(0.6) {
                    simulation.finish_shard_write(random.choose_item(&[0, 1]));
                }
                simulation.run_for_millis(random.choose_item(&[0, 100, 4000]));
            }
            simulation.start_hosts(&MEMBERS);
            simulation.boot_from_image(image);
            match simulation.request_trust(0) {
                // Any node that has applied a lost entry starts again without its log.
                Ok(()) => {
                    simulation.wait_for_leader_among(&[0, 1]);
                    simulation.restart_members_without_logs();
                }
                Err(error) => {
                    assert!(error.message.contains("would lose that whole shard"), "{error:?}");
                    simulation.start_hosts(&[2]);
                }
            }
            simulation.wait_until_fresh(&[0, 1]);
            simulation.assert_shard_takes_writes();
        },
    );
}

#[test]
fn lagging_disk_is_trusted_beside_a_current_one() {
    run_cluster(VOTERS.len(), |simulation, _, _| {
        simulation.add_checkpointed_shard();
        simulation.crash_host(1);
        simulation.wait_for_leader_among(&[0, 2]);
        let uid = simulation.finish_shard_write(0);
        simulation.wait_for_checkpoints(&MEMBERS, uid);
        simulation.crash_host(0);
        simulation.stop_hosts(&[2]);
        simulation.start_hosts(&[0, 1]);
        simulation.run_for_millis(1000);
        for index in [1, 0] {
            simulation.request_trust(index).unwrap();
        }
        simulation.wait_until_fresh(&[0, 1]);
        simulation.assert_shard_takes_writes();
    });
}

#[test]
fn checkpoint_of_a_decided_batch_is_used_once_the_leader_has_finished_it() {
    run_cluster(VOTERS.len(), |simulation, _, _| {
        simulation.add_checkpointed_shard();
        // The lease of the stopped member keeps the batch unfinished.
        simulation.stop_hosts(&[MEMBERS[2]]);
        let uid = simulation.submit_shard_write(1);
        simulation.run_for_millis(300);
        assert!(!simulation.is_finished(0, uid));
        let images = VOTERS.map(|index| simulation.save_image(index));
        simulation.wait_for_checkpoints(&MEMBERS[..2], uid);
        simulation.stop_hosts(&[0, 1, 2, 3, 4]);
        simulation.run_for_millis(50);
        simulation.checker.lock().is_fork_expected = true;
        simulation.wipe_host(MEMBERS[2]);
        VOTERS.into_iter().zip(images).for_each(|(i, image)| simulation.restore_image(i, image));
        simulation.start_hosts(&VOTERS);
        simulation.restart_members_without_logs();
        simulation.assert_shard_takes_writes();
    });
}

/// A known bug: an index cannot return to the batch before a lost task, even one of another shard.
#[test]
#[should_panic(expected = "the shard stays down")]
fn shard_continues_although_all_its_checkpoints_have_a_lost_task() {
    run_cluster(VOTERS.len(), |simulation, _, _| {
        simulation.lose_write(true);
        simulation.stop_hosts(&MEMBERS);
        simulation.request_trust(0).unwrap();
        simulation.restart_members_without_logs();
        simulation.run_for_millis(15_000);
        assert!(MEMBERS.into_iter().all(|index| simulation.has_intact_checkpoint(index)));
        assert!(simulation.is_fresh(MEMBERS[0]), "the shard stays down");
    });
}

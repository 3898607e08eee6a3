//! Faults of the Raft log, the task store and the payloads on running nodes.

use std::time::Duration;

use lockstep_runtime::{Disk, OpenMode};
use lockstep_tasks::Command;

use super::{HOST_COUNT, run_scenario};
use crate::config::{PAYLOAD_DIRECTORY, PAYLOAD_JOURNAL_PATH};
use crate::simulation::Simulation;

const STORE_PATHS: [&str; 2] = ["/data/raft/log.redb", "/data/tasks/state.redb"];

/// Damages both stores of every node, scrubs them, and requires that a restart changes no id.
fn assert_scrub_repairs(simulation: &mut Simulation, damage_file: fn(&dyn Disk, &str)) {
    let all = Vec::from_iter(0..HOST_COUNT);
    let list_ids = |simulation: &Simulation| {
        Vec::from_iter(
            all.iter().map(|index| simulation.get_node(*index).consensus().get_view().node_id),
        )
    };
    // Nothing writes to the stores of an idle cluster.
    simulation.run_steps(Duration::from_secs(8), |_| {});
    let expected_ids = list_ids(simulation);
    for &index in &all {
        STORE_PATHS.iter().for_each(|path| damage_file(&simulation.hosts[index].disk, path));
        let scrub = simulation
            .call_node(index, |node| async move { node.consensus().scrub_stores().await });
        assert_eq!(scrub, Ok(()));
    }
    all.iter().for_each(|index| simulation.crash_host(*index));
    simulation.start_hosts(&all);
    assert_eq!(list_ids(simulation), expected_ids);
    simulation.wait_until(|simulation| simulation.find_leader().is_some());
    simulation.time_completion(0);
}

#[test]
fn scrub_rewrites_deleted_stores() {
    run_scenario(|simulation, _, _| {
        assert_scrub_repairs(simulation, |disk, path| disk.remove_file(path.as_ref()).unwrap());
    });
}

#[test]
fn scrub_rewrites_corrupt_stores() {
    run_scenario(|simulation, _, _| {
        assert_scrub_repairs(simulation, |disk, path| {
            let file = disk.open_file(path.as_ref(), OpenMode::OpenOrCreate).unwrap();
            file.write_all_at(0, b"damage").and_then(|()| file.sync_data()).unwrap();
        });
    });
}

#[test]
fn failed_syncs_on_all_nodes_stop_no_search_and_need_no_restart() {
    run_scenario(|simulation, leader, _| {
        simulation.hosts.iter().for_each(|host| host.disk.set_sync_failure(true));
        simulation.run_steps(Duration::from_secs(12), |simulation| {
            assert!(
                (0..HOST_COUNT).all(|i| simulation.get_process(i).engine.get_version().is_some())
            );
        });
        assert!(simulation.get_status(leader).storage_error.is_some());
        simulation.hosts.iter().for_each(|host| host.disk.set_sync_failure(false));
        simulation.run_steps(Duration::from_secs(2), |_| {});
        simulation.time_completion(leader);
    });
}

#[test]
fn leader_whose_disk_blocks_reports_it_and_hands_over() {
    run_scenario(|simulation, leader, followers| {
        *simulation.get_process(leader).executor.max_job_millis.lock() = 1 << 30;
        simulation.send_write(followers[0], super::SMALL_BODY_BYTES);
        let duration = simulation.wait_until(|simulation| {
            followers.iter().any(|i| {
                simulation.get_node(*i).consensus().get_view().get_leading_term().is_some()
            })
        });
        assert!(duration < Duration::from_secs(8), "the handover took {duration:?}");
        simulation.wait_until(|s| s.get_status(leader).storage_error.is_some());
    });
}

/// The pin of the stopped member retains the payloads.
#[test]
fn scrub_repairs_a_payload_and_a_stalled_replica_fetches_the_ones_that_it_missed() {
    run_scenario(|simulation, leader, followers| {
        simulation.run_for_millis(4000);
        simulation.crash_host(followers[0]);
        for _ in 0..2 {
            let task_uid = simulation.send_write(leader, 100_000);
            simulation.wait_until(|simulation| simulation.is_finished(leader, task_uid));
        }
        let list_payloads = |simulation: &Simulation, index: usize| {
            let image = simulation.hosts[index].disk.lock_image();
            let files =
                image.list_files("/data/payloads/").filter(|(path, _)| !path.contains("staging"));
            let files = files.filter(|(_, content)| content.len() >= 100_000);
            Vec::from_iter(files.map(|(path, content)| (path.to_owned(), content.to_vec())))
        };
        let expected = list_payloads(simulation, leader);
        assert_eq!(expected.len(), 2);
        simulation.hosts[leader].disk.lock_image().flip_bit(&expected[0].0, &simulation.random);
        simulation.count_failed_members(leader);
        assert!(list_payloads(simulation, leader) == expected);

        simulation.start_hosts(&followers[..1]);
        simulation.get_process(followers[0]).engine.set_batches_stalled(true);
        simulation.wait_until(|simulation| list_payloads(simulation, followers[0]) == expected);
    });
}

/// Fails the fsyncs of every running node during ten writes, and then cuts the power of all.
fn assert_failed_syncs_lose_no_task(simulation: &mut Simulation) {
    let (all, running) = (Vec::from_iter(0..HOST_COUNT), Vec::from_iter(1..HOST_COUNT));
    let list_ids = |simulation: &Simulation| {
        Vec::from_iter(
            all.iter().map(|index| simulation.get_node(*index).consensus().get_view().node_id),
        )
    };
    let expected_ids = list_ids(simulation);
    // The pin of the stopped member retains the log.
    simulation.run_for_millis(4000);
    simulation.kill_process(0);
    for _ in 0..10 {
        simulation.time_recovery();
        let leader = simulation.find_leader().expect("a task has just finished");
        running.iter().for_each(|index| simulation.hosts[*index].disk.set_sync_failure(true));
        // More than one page of entries, none of which needs a payload.
        for _ in 0..100 {
            simulation.hosts[leader].spawn_operation(|node| async move {
                let command = Command::CloseWrites { request_ids: Vec::new() };
                node.consensus().propose(node.consensus().get_view().term, command).await
            });
        }
        simulation.run_for_millis(100);
        running.iter().for_each(|index| simulation.hosts[*index].disk.set_sync_failure(false));
        simulation.run_for_millis(1000);
    }
    simulation.time_recovery();
    all.iter().for_each(|index| simulation.crash_host(*index));
    simulation.start_hosts(&all);
    assert_eq!(list_ids(simulation), expected_ids, "a log is corrupt");
    simulation.time_recovery();
}

#[test]
fn power_loss_after_failed_syncs_keeps_every_log() {
    run_scenario(|simulation, _, _| assert_failed_syncs_lose_no_task(simulation));
}

#[test]
fn stores_of_an_earlier_process_are_durable_once_they_are_opened() {
    run_scenario(|simulation, _, followers| {
        let index = followers[0];
        let get_id = |simulation: &Simulation| simulation.get_status(index).id;
        let expected_id = get_id(simulation);
        simulation.kill_process(index);
        STORE_PATHS
            .iter()
            .for_each(|path| drop(simulation.hosts[index].disk.fail_first_sync(path)));
        simulation.start_hosts(&[index]);
        for path in STORE_PATHS {
            let content = simulation.hosts[index].disk.read_file(path.as_ref()).unwrap();
            let image = simulation.hosts[index].disk.lock_image();
            assert!(image.get_durable_content(path) == Some(&content), "{path} is not durable");
        }
        simulation.crash_host(index);
        simulation.start_hosts(&[index]);
        assert_eq!(get_id(simulation), expected_id);
    });
}

/// The process ends after the failed fsync of each copy, before it can discard that copy.
#[test]
fn payloads_of_an_earlier_process_are_durable_once_they_are_confirmed() {
    run_scenario(|simulation, leader, followers| {
        simulation.run_for_millis(4000);
        simulation.crash_host(followers[0]);
        for body_bytes in [100_000, super::SMALL_BODY_BYTES] {
            let task_uid = simulation.send_write(leader, body_bytes);
            simulation.wait_until(|simulation| simulation.is_finished(leader, task_uid));
        }
        let payloads = simulation.get_node(leader).read_state(|state| {
            Vec::from_iter(state.get_replay_tasks_from(1).filter_map(|task| task.payload))
        });
        let index = followers[1];
        simulation.kill_process(index);
        let disk = simulation.hosts[index].disk.clone();
        let paths =
            [format!("{PAYLOAD_DIRECTORY}{}.v1", payloads[0].id), PAYLOAD_JOURNAL_PATH.to_owned()];
        let contents = paths.each_ref().map(|path| disk.fail_first_sync(path));
        simulation.start_hosts(&[index]);
        for payload in payloads {
            simulation
                .call_node(
                    index,
                    |node| async move { node.payloads().repair_payload(payload).await },
                )
                .unwrap();
        }
        for (path, content) in paths.iter().zip(&contents) {
            let image = disk.lock_image();
            assert!(image.get_durable_content(path) == Some(content), "{path} is not durable");
        }
    });
}

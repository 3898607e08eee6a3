//! Old images of every voter of a former membership. They have the disks and messages of a power
//! loss at that time, and so elect a leader. The fork is reported when a later voter returns.

use std::time::Duration;

use lockstep_cluster::TaskRequest;
use lockstep_types::TaskUid;

use super::run_cluster;
use crate::client_writes::create_document_write;
use crate::config::format_host_name;
use crate::environment::DiskImage;
use crate::model_data::VALID_INDEX;
use crate::simulation::Simulation;

impl Simulation {
    fn register_task(&mut self, index: usize) -> TaskUid {
        let request = TaskRequest::new(create_document_write(VALID_INDEX));
        let response = self.call_node(index, async |node| {
            let body = futures::stream::iter([Ok(vec![0; 100].into())]);
            node.submit_task(request, Some(Box::pin(body)), || None).await
        });
        response.expect("the node leads").uid
    }

    fn use_join(&mut self, index: usize, join_index: usize) {
        self.hosts[index].config.join_addresses = vec![format_host_name(join_index)];
        self.restart_process(index);
    }

    /// Stops all hosts, and lets `former` reuse the last task uid. Its first hosts get `images`.
    fn fork_history(&mut self, former: &[usize], images: Vec<DiskImage>) {
        self.time_recovery();
        let lost_uid = self.checker.lock().get_task_count() - 1;
        self.kill_all_processes();
        self.checker.lock().is_fork_expected = true;
        former.iter().zip(images).for_each(|(index, image)| self.restore_image(*index, image));
        self.start_hosts(former);
        self.wait_until(|simulation| simulation.find_leader().is_some());
        let leader = self.find_leader().unwrap();
        assert!(self.register_task(leader) <= lost_uid);
        // The new history is then the longer one.
        (0..50).for_each(|_| _ = self.register_task(leader));
    }

    fn has_reported_fork(&self, index: usize) -> bool {
        self.get_status(index).forked_history.is_some()
    }

    fn assert_returning_voter_reports_fork(&mut self, index: usize) {
        self.start_hosts(&[index]);
        let duration = self.wait_until(|simulation| simulation.has_reported_fork(index));
        assert!(duration < Duration::from_secs(2), "the fork was reported after {duration:?}");
    }
}

/// Grows one founder to two voters.
fn add_second_voter(simulation: &mut Simulation) {
    simulation.add_joining_host();
    simulation.run_for_millis(3000);
    simulation.use_join(0, 1);
    simulation.wait_for_voters(&[0, 1]);
}

#[test]
fn later_voter_reports_the_fork_of_two_images_from_the_time_of_two_voters() {
    run_cluster(1, |simulation, _, _| {
        add_second_voter(simulation);
        let images = [0, 1].map(|index| simulation.save_image(index));
        (0..3).for_each(|_| simulation.add_joining_host());
        simulation.wait_for_voters(&[0, 1, 2, 3, 4]);
        simulation.fork_history(&[0, 1], images.into());
        simulation.assert_returning_voter_reports_fork(4);
    });
}

/// Both histories begin a term at the same log index.
fn fork_from_images_of_stopped_hosts(simulation: &mut Simulation) {
    add_second_voter(simulation);
    (0..2).for_each(|index| simulation.crash_host(index));
    let images = [0, 1].map(|index| simulation.save_image(index));
    simulation.start_hosts(&[0, 1]);
    (0..3).for_each(|_| simulation.add_joining_host());
    simulation.wait_for_voters(&[0, 1, 2, 3, 4]);
    simulation.fork_history(&[0, 1], images.into());
}

#[test]
fn later_voter_reports_the_fork_of_images_of_stopped_hosts() {
    run_cluster(1, |simulation, _, _| {
        fork_from_images_of_stopped_hosts(simulation);
        simulation.assert_returning_voter_reports_fork(4);
    });
}

#[test]
fn images_report_the_fork_if_the_later_voters_elect_a_leader_first() {
    run_cluster(1, |simulation, _, _| {
        fork_from_images_of_stopped_hosts(simulation);
        (0..2).for_each(|index| simulation.kill_process(index));
        simulation.start_hosts(&[2, 3, 4]);
        simulation.wait_until(|simulation| simulation.find_leader().is_some());
        simulation.assert_returning_voter_reports_fork(0);
    });
}

#[test]
fn later_voter_reports_the_fork_of_a_single_founder_with_its_old_flags() {
    run_cluster(1, |simulation, _, _| {
        let (image, config) = (simulation.save_image(0), simulation.hosts[0].config.clone());
        (0..2).for_each(|_| simulation.add_joining_host());
        simulation.use_join(0, 1);
        simulation.wait_for_voters(&[0, 1, 2]);
        simulation.hosts[0].config = config;
        simulation.fork_history(&[0], vec![image]);
        simulation.assert_returning_voter_reports_fork(2);
    });
}

/// The two images are a minority of the five voters.
#[test]
fn later_voter_reports_the_fork_of_a_removed_voter_and_images_of_the_other_founders() {
    run_cluster(3, |simulation, _, _| {
        let images = [0, 1].map(|index| simulation.save_image(index));
        simulation.kill_process(2);
        (0..2).for_each(|index| simulation.use_join(index, 1 - index));
        simulation.run_for_millis(3000);
        simulation.remove_host(0, 2).unwrap();
        (0..3).for_each(|_| simulation.add_joining_host());
        simulation.wait_for_voters(&[0, 1, 3, 4, 5]);
        simulation.fork_history(&[0, 1, 2], images.into());
        simulation.assert_returning_voter_reports_fork(5);
    });
}

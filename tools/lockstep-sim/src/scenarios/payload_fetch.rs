//! A replica that lacks a payload, and a holder that fails during the download.

use std::time::Duration;

use super::background_load::create_body;
use super::client_operations::create_request;
use super::{HOST_COUNT, list_links, run_configured_cluster, run_scenario};
use crate::model_data::VALID_INDEX;

#[test]
fn download_from_a_paused_holder_continues_with_another() {
    run_scenario(|simulation, leader, followers| {
        let (replica, holder) = (followers[0], followers[1]);
        simulation.router.lock().blocked_links.extend(list_links(replica));
        assert_eq!(simulation.run_request(holder, create_request(), 500_000), Ok(1));
        simulation.wait_until(|simulation| simulation.is_finished(leader, 1));
        simulation.run_for_millis(20_000);
        let get_delay = |(source, target)| match source == holder || target == holder {
            true => Duration::from_millis(100),
            false => Duration::from_millis(150),
        };
        let delays = list_links(replica).map(|link| (link, get_delay(link)));
        simulation.router.lock().link_delays.extend(delays);
        simulation.router.lock().blocked_links.clear();
        simulation.wait_until(|simulation| simulation.is_finished(replica, 1));
        // `holder` has answered the probe, and has received no read of a chunk.
        simulation.run_for_millis(200);
        simulation.pause_host(holder, 120_000);
        let delay = simulation.wait_until(|it| it.count_published_tasks(replica) == 2);
        assert!(delay < Duration::from_secs(15), "{delay:?}");
    });
}

#[test]
fn follower_past_the_byte_budget_restores_from_a_snapshot() {
    run_configured_cluster(
        HOST_COUNT,
        |config| config.replica.retention_budget_bytes = Some(100_000),
        |simulation, leader, followers| {
            simulation.start_workload();
            simulation.stop_hosts(&followers[..1]);
            for _ in 0..40 {
                let writes = Vec::from_iter((0..32).map(|id| {
                    let write_id = simulation.add_keyed_write(VALID_INDEX, create_body(id, 1000));
                    simulation.send_attempt(leader, write_id)
                }));
                simulation.wait_until(|_| writes.iter().all(|write| write.get().is_some()));
            }
            simulation.run_for_millis(3000);
            simulation.start_hosts(&followers[..1]);
            simulation.wait_until_fresh(&followers[..1]);
            assert!(simulation.get_counters(followers[0]).installed_snapshot_count >= 1);
            simulation.verify_workload();
        },
    );
}

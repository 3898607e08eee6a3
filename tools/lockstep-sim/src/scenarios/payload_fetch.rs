//! A replica that lacks a payload, and a holder that fails during the download.

use std::time::Duration;

use super::client_operations::create_request;
use super::{list_links, run_scenario};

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

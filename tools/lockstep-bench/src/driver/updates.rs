//! The update stream of a run.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::Result;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

use super::Run;
use crate::target::Receipt;
use crate::workload::{Change, Random, Update, UpdateSize};

/// Bodies are generated this long before their send time, so that latency excludes generation.
const ENCODING_LEAD_TIME: Duration = Duration::from_secs(3);

/// Sends the run's updates and waits until all are visible.
pub(super) async fn send_updates(run: &Arc<Run>) -> Result<()> {
    let driver = &run.driver;
    let options = &driver.options;
    let rate_per_second = options.tasks_per_minute / 60.0 * driver.get_share();
    let mut schedule: Vec<_> =
        run.generate_schedule(u64::MAX, rate_per_second).map(|time| (time, false)).collect();
    // Bulk tasks go to the largest index, which belongs to the first driver.
    if options.bulk_megabytes > 0 && options.driver_index == 0 {
        let interval = Duration::from_secs(options.bulk_interval);
        let offsets = (0..).map(|count| interval.min(run.duration) / 10 + interval * count);
        schedule.extend(
            offsets
                .take_while(|offset| *offset < run.duration)
                .map(|offset| (run.start + offset, true)),
        );
        schedule.sort();
    }
    let mut tasks = JoinSet::new();
    let mut bulk_count = 0;
    for (scheduled_time, is_bulk) in schedule {
        sleep_until(scheduled_time - ENCODING_LEAD_TIME).await;
        let number = driver.allocate_update_number();
        let update = if is_bulk {
            let change = [Change::Write, Change::Price][bulk_count % 2];
            bulk_count += 1;
            driver.catalog.generate_bulk_update(
                0,
                number,
                change,
                options.bulk_megabytes * 1_000_000,
            )
        } else {
            driver.catalog.generate_update(
                driver.sample_index(&mut Random::from_key(&[number])).index,
                number,
            )
        };
        tasks.spawn(execute_update(run.clone(), update, scheduled_time));
    }
    tasks.join_all().await.into_iter().collect()
}

async fn execute_update(run: Arc<Run>, update: Update, scheduled_time: Instant) -> Result<()> {
    let driver = &run.driver;
    let bodies = driver.target.encode_update(driver.catalog, &update).await?;
    sleep_until(scheduled_time).await;
    let Receipt { task_uid, upload_end_time } = driver.target.send_update(&update, bodies).await?;
    let acknowledgement = scheduled_time.elapsed();
    let Update { index, size, change, .. } = update;
    driver.model.write().record_update(task_uid, update);
    if size == UpdateSize::Small {
        driver.recent_task_uid.fetch_max(task_uid, Relaxed);
    }
    driver.target.wait_until_visible(index, task_uid).await?;
    let visibility = scheduled_time.elapsed();

    let mut report = run.report.lock();
    let name =
        if size == UpdateSize::Bulk && change == Change::Price { "price list" } else { "task" };
    for (event, latency) in [("acknowledged", acknowledgement), ("visible", visibility)] {
        report.updates.entry(format!("{size} {name} {event}")).or_default().record(latency);
    }
    if size == UpdateSize::Bulk {
        let latencies = report.updates.entry(format!("{size} {name} after upload")).or_default();
        latencies.record(upload_end_time.elapsed());
    }
    if size == UpdateSize::Small {
        let second = report.seconds.entry((scheduled_time - run.start).as_secs()).or_default();
        second.max_small_acknowledgement = second.max_small_acknowledgement.max(acknowledgement);
        second.max_small_visibility = second.max_small_visibility.max(visibility);
    }
    Ok(())
}

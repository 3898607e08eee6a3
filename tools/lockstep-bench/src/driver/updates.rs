//! The update stream of a run.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

use super::{Driver, Run};
use crate::target::Receipt;
use crate::workload::{Change, Random, Update, UpdateSize};

/// Bodies are generated this long before their send time, so that latency excludes generation.
const ENCODING_LEAD_TIME: Duration = Duration::from_secs(3);

/// With price lists, this share of the largest index's tasks changes a list instead.
const CONTRACT_PERCENT: u64 = 25;

/// An update and its request bodies.
pub(super) type EncodedUpdate = (Update, Vec<Bytes>);

/// Bulk tasks alternate between documents and a price list.
pub(super) const BULK_CHANGES: [Change; 2] = [Change::Write, Change::Price];

/// Bulk tasks go to the largest index.
pub(super) fn generate_bulk_update(driver: &Driver, number: u64, change: Change) -> Update {
    let size_bytes = driver.options.bulk_megabytes * 1_000_000;
    driver.catalog.generate_bulk_update(0, number, change, size_bytes)
}

/// Generates a small or medium task.
pub(super) fn generate_stream_update(driver: &Driver, number: u64) -> Update {
    let random = &mut Random::from_key(&[number]);
    let index = driver.sample_index(random).index;
    if index == 0 && driver.catalog.price_list_count > 0 && random.sample_percent(CONTRACT_PERCENT)
    {
        driver.catalog.generate_contract_update(number)
    } else {
        driver.catalog.generate_update(index, number)
    }
}

/// Returns `None` if `driver` sends no bulk tasks. It is called before a short run begins, whose
/// first searches would otherwise wait for the driver's cores.
pub(super) async fn encode_first_bulk_update(driver: &Driver) -> Result<Option<EncodedUpdate>> {
    // The largest index belongs to the first driver.
    if driver.options.bulk_megabytes == 0 || driver.options.driver_index != 0 {
        return Ok(None);
    }
    let update = generate_bulk_update(driver, driver.allocate_update_number(), BULK_CHANGES[0]);
    let bodies = driver.target.encode_update(driver.catalog, &update).await?;
    Ok(Some((update, bodies)))
}

/// Sends the run's updates and waits until all are visible.
pub(super) async fn send_updates(run: &Arc<Run>, first_bulk: Option<&EncodedUpdate>) -> Result<()> {
    let driver = &run.driver;
    let options = &driver.options;
    let rate_per_second = options.tasks_per_minute / 60.0 * driver.get_share();
    let mut schedule: Vec<_> =
        run.generate_schedule(u64::MAX, rate_per_second).map(|time| (time, false)).collect();
    if first_bulk.is_some() {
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
        let (update, bodies) = match first_bulk {
            Some((update, bodies)) if is_bulk && bulk_count == 0 => {
                (update.clone(), Some(bodies.clone()))
            }
            _ if is_bulk => {
                let change = BULK_CHANGES[bulk_count % BULK_CHANGES.len()];
                (generate_bulk_update(driver, driver.allocate_update_number(), change), None)
            }
            _ => (generate_stream_update(driver, driver.allocate_update_number()), None),
        };
        bulk_count += usize::from(is_bulk);
        tasks.spawn(execute_update(run.clone(), update, bodies, scheduled_time));
    }
    tasks.join_all().await.into_iter().collect()
}

async fn execute_update(
    run: Arc<Run>,
    update: Update,
    bodies: Option<Vec<Bytes>>,
    scheduled_time: Instant,
) -> Result<()> {
    let driver = &run.driver;
    let bodies = match bodies {
        Some(bodies) => bodies,
        None => driver.target.encode_update(driver.catalog, &update).await?,
    };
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

//! Keeps the model of a `--reader` current, from the labels of another driver's tasks.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use reqwest::Method;
use serde_json::Value;
use tokio::time::{Instant, sleep};

use super::Driver;
use super::updates::{BULK_CHANGES, generate_bulk_update, generate_stream_update};
use crate::target::fetch_json;
use crate::workload::UpdateSize;

const POLL_INTERVAL: Duration = Duration::from_millis(50);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(120);

fn record_task(driver: &Driver, task_uid: u64, label: &str) -> Result<()> {
    let number = label.split('-').next().unwrap_or_default().parse().unwrap_or(0);
    let bulk_updates = BULK_CHANGES.iter().filter(|_| driver.options.bulk_megabytes > 0);
    let update = std::iter::once(generate_stream_update(driver, number))
        .chain(bulk_updates.map(|change| generate_bulk_update(driver, number, *change)))
        .find(|update| update.format_label() == label)
        .with_context(|| {
            format!("task {task_uid} has the label {label}, which these options do not generate")
        })?;
    if update.size == UpdateSize::Small {
        driver.recent_task_uid.fetch_max(task_uid, Relaxed);
    }
    driver.last_update_number.fetch_max(number, Relaxed);
    driver.model.write().record_update(task_uid, update);
    Ok(())
}

/// Records the next finished tasks in `page`, and returns whether no later task is registered.
fn record_page(driver: &Driver, page: &Value) -> Result<bool> {
    for task in page["results"].as_array().context("the task list has no results")? {
        let uid = task["uid"].as_u64().context("a task has no uid")?;
        match (task["status"].as_str(), task["customMetadata"].as_str()) {
            (Some("enqueued" | "processing"), _) => return Ok(false),
            (Some("succeeded"), Some(label)) => record_task(driver, uid, label)?,
            _ => {}
        }
        driver.next_unread_task_uid.store(uid + 1, Relaxed);
    }
    Ok(page["next"].is_null())
}

/// Reads the task list until `end_time` has passed and the model has every registered task.
pub(super) async fn follow_tasks(driver: &Driver, end_time: Instant) -> Result<()> {
    for attempt in 0.. {
        let now = Instant::now();
        ensure!(
            now < end_time + CATCH_UP_TIMEOUT,
            "the end of the task list was not reached within {CATCH_UP_TIMEOUT:?}"
        );
        let first_uid = driver.next_unread_task_uid.load(Relaxed);
        let path = format!("/tasks?reverse=true&limit=1000&from={first_uid}");
        let node = driver.target.select_node(attempt);
        let request = driver.target.build_request(node, Method::GET, &path);
        if let Ok(page) = fetch_json(request.timeout(REQUEST_TIMEOUT)).await
            && record_page(driver, &page)?
            && now >= end_time
        {
            break;
        }
        sleep(POLL_INTERVAL).await;
    }
    Ok(())
}

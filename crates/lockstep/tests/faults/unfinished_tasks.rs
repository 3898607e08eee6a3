//! The archive of acknowledged tasks whose batch is slow.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use lockstep_verify::{Cluster, Method, wait_until};
use serde_json::json;

use crate::backup_history::wait_for_records;
use crate::catalog::*;
use crate::disaster_recovery::{parse_number_after, run_on_data_directory};
use crate::forked_backups::{create_image, start_from_image};
use crate::forked_history::{add_parts, assert_fork_error};
use crate::undo::*;
use crate::undo_failed_tasks::delay_batch;
use crate::undo_outcomes::read_ids;

/// Adds part 0, and delays the batch after it.
async fn delay_next_batch(cluster: &mut Cluster) -> Result<()> {
    let task = cluster.get_client(0).wait_for_task(add_parts(cluster, 0, 0..1).await?).await?;
    delay_batch(cluster, 0, task["batchUid"].as_u64().context("no batch")? + 1).await
}

/// Returns the output of a restore to a temporary directory.
pub async fn restore_copy(cluster: &Cluster, name: &str, flags: &[&str]) -> Result<String> {
    let (directory, path) = (tempfile::tempdir()?, get_backup_path(cluster));
    let directory = directory.path().to_string_lossy();
    let restore =
        ["restore", &path, "--separate-cluster", "--name", name, "--data-dir", &directory];
    cluster.run_command(&[&restore, flags].concat()).await
}

pub async fn wait_until_archived(cluster: &Cluster, uid: u64) -> Result<()> {
    wait_until("a copy has the last task", async || {
        let output = restore_copy(cluster, "copy", &[]).await?;
        ensure!(parse_number_after(&output, "Recovered tasks up to ")? == uid, "{output}");
        Ok(())
    })
    .await
}

#[tokio::test]
async fn archive_has_unfinished_tasks_beyond_one_page_and_their_later_failure() -> Result<()> {
    const TASK_COUNT: u64 = 300;
    let mut cluster = start_cluster(1).await?;
    let (client, path) = (cluster.get_client(0), get_backup_path(&cluster));
    let mut follower = spawn_follower(&cluster, &client.url)?;
    wait_for_archive(&cluster).await?;
    delay_next_batch(&mut cluster).await?;
    let submit_part = async |id: u64| {
        let part = json!([{"id": id, "name": "brake pad", "price": 1, "note": " ".repeat(60_000)}]);
        client.submit_task(Method::POST, DOCUMENTS_PATH, &part).await
    };
    let mut uids = Vec::new();
    for id in 1..=TASK_COUNT {
        uids.push(submit_part(id).await?);
    }
    wait_until_archived(&cluster, uids[TASK_COUNT as usize - 1]).await?;
    // The failure of a task in the delayed batch would end the delay.
    let failed_uid = uids[289].to_string();
    cluster.run_command(&["cluster", "fail-task", &failed_uid, "--url", &client.url]).await?;
    let last_uid = submit_part(TASK_COUNT + 1).await?;
    wait_until_archived(&cluster, last_uid).await?;
    follower.kill().await?;
    cluster.wipe_disk(0)?;
    run_on_data_directory(&cluster, 0, &["restore", &path]).await?;
    cluster.verify_convergence().await?;
    client.wait_for_task(last_uid).await?;
    let expected_ids = (0..=TASK_COUNT + 1).filter(|id| *id != 290);
    assert_eq!(read_ids(&client).await?, Vec::from_iter(expected_ids));
    Ok(())
}

#[tokio::test]
async fn backup_refuses_a_fork_that_lost_only_unfinished_tasks() -> Result<()> {
    let mut cluster = start_cluster(1).await?;
    let (client, path) = (cluster.get_client(0), get_backup_path(&cluster));
    let mut follower = spawn_follower(&cluster, &client.url)?;
    wait_for_archive(&cluster).await?;
    let task = client.wait_for_task(add_parts(&cluster, 0, 0..1).await?).await?;
    let image = create_image(&mut cluster).await?;
    delay_batch(&mut cluster, 0, task["batchUid"].as_u64().context("no batch")? + 1).await?;
    let uid = client.submit_task(Method::POST, DOCUMENTS_PATH, &generate_parts(1..2)).await?;
    wait_until_archived(&cluster, uid).await?;
    follower.kill().await?;
    start_from_image(&mut cluster, &image).await?;
    assert_eq!(add_parts(&cluster, 0, 2..3).await?, uid);
    let follow = ["backup", &path, "--url", &client.url, "--follow"];
    let owner = fs::read(format!("{path}/owner"))?;
    assert_fork_error(&cluster, &follow[..4]).await?;
    // The follower must detect the fork without the record of the first command.
    fs::write(format!("{path}/owner"), owner)?;
    assert_fork_error(&cluster, &follow).await
}

#[tokio::test]
async fn unfinished_task_does_not_replace_its_corrupt_batch() -> Result<()> {
    let mut cluster = start_cluster(1).await?;
    let client = cluster.get_client(0);
    let mut follower = spawn_follower(&cluster, &client.url)?;
    wait_for_archive(&cluster).await?;
    delay_next_batch(&mut cluster).await?;
    let uid = client.submit_task(Method::DELETE, DOCUMENTS_PATH, &json!({})).await?;
    wait_until_archived(&cluster, uid).await?;
    follower.kill().await?;
    let record_path = wait_for_records(&cluster, "unfinished-tasks", 1).await?.remove(0);
    let record = fs::read(&record_path)?;
    cluster.run_command(&["cluster", "fail-task", &uid.to_string(), "--url", &client.url]).await?;
    client.wait_for_task(uid).await?;

    let mut follower = spawn_follower(&cluster, &client.url)?;
    wait_until("the record is removed", async || {
        ensure!(!Path::new(&record_path).exists());
        Ok(())
    })
    .await?;
    follower.kill().await?;
    // A crash can precede the removal.
    fs::write(&record_path, record)?;
    let batch_path = wait_for_records(&cluster, "archive", 2).await?.pop().context("no archive")?;
    cluster.flip_bit(&batch_path, 100)?;
    let error = restore_copy(&cluster, "copy", &[]).await.unwrap_err().to_string();
    assert_eq!(parse_number_after(&error, "add `--until-task ")?, uid - 1, "{error}");
    Ok(())
}

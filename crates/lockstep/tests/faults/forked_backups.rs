//! Forks that the task history does not reveal to the backup commands.

use anyhow::{Context, Result, ensure};
use lockstep_verify::{Client, Cluster, DiskImage, Method, wait_until};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::json;

use crate::catalog::*;
use crate::forked_history::{add_parts, assert_fork_error, clear_runtime_directory};
use crate::undo::*;
use crate::undo_outcomes::{pin_tasks, read_ids, take_backup, undo_tasks};

pub async fn create_image(cluster: &mut Cluster) -> Result<DiskImage> {
    cluster.terminate_node(0).await?;
    let image = cluster.create_image(0)?;
    cluster.verify_convergence().await?;
    Ok(image)
}

/// The only voter trusts its disk without an operator.
pub async fn start_from_image(cluster: &mut Cluster, image: &DiskImage) -> Result<()> {
    cluster.roll_back_disk(0, image)?;
    clear_runtime_directory(cluster, 0);
    cluster.verify_convergence().await.map(drop)
}

/// Returns the path of the new key.
async fn create_key(client: &Client) -> Result<String> {
    let key = json!({"actions": ["search"], "indexes": ["*"], "expiresAt": null});
    let key = client.send_json(Method::POST, "/keys", &key).await?.into_success()?;
    Ok(format!("/keys/{}", key["uid"].as_str().context("the key has no `uid`")?))
}

#[tokio::test]
async fn undo_after_a_task_deletion_is_refused_only_after_a_fork() -> Result<()> {
    for (is_forked, is_recorded) in [(false, false), (true, true), (true, false)] {
        let mut cluster = start_cluster(1).await?;
        let client = cluster.get_client(0);
        pin_tasks(&client).await?;
        add_parts(&cluster, 0, 0..1).await?;
        let image = create_image(&mut cluster).await?;
        add_parts(&cluster, 0, 10..12).await?;
        take_backup(&cluster, 0).await?;
        if is_forked {
            start_from_image(&mut cluster, &image).await?;
        }
        if is_recorded {
            take_backup(&cluster, 0).await.unwrap_err();
        }
        add_parts(&cluster, 0, 20..23).await?;
        client.run_task(Method::DELETE, "/tasks?statuses=succeeded", &json!({})).await?;
        let skipped_uid = add_parts(&cluster, 0, 30..31).await?;

        let owner_path = format!("{}/owner", get_backup_path(&cluster));
        let expected_owner = std::fs::read(&owner_path)?;
        let result = undo_tasks(&cluster, 0, &[skipped_uid]).await;
        if is_forked {
            assert_eq!(read_ids(&client).await?, [0, 20, 21, 22, 30]);
            let error = result.unwrap_err().to_string();
            assert!(error.contains("history has forked"), "{error}");
        } else {
            result?;
            assert_eq!(read_ids(&client).await?, [0, 10, 11, 20, 21, 22]);
        }
        assert!(std::fs::read(&owner_path)? == expected_owner, "the undo has changed `owner`");
    }
    Ok(())
}

/// The fork loses the creation of `lost_key_count` keys, and the new history then deletes one key.
async fn lose_key_changes(lost_key_count: usize) -> Result<()> {
    let mut cluster = start_cluster(1).await?;
    let (client, path) = (cluster.get_client(0), get_backup_path(&cluster));
    let key_path = create_key(&client).await?;
    let mut follower = spawn_follower(&cluster, &client.url)?;
    wait_for_archive(&cluster).await?;
    let image = create_image(&mut cluster).await?;
    for _ in 0..lost_key_count {
        let uid = create_key(&client).await?.replace("/keys/", "");
        wait_until("the key is archived", async || {
            let keys = std::fs::read(format!("{path}/api-keys"))?;
            ensure!(String::from_utf8_lossy(&keys).contains(&uid));
            Ok(())
        })
        .await?;
    }
    let process_id = follower.id().and_then(|id| Pid::from_raw(id as i32));
    let process_id = process_id.context("the follower has no process id")?;
    kill_process(process_id, Signal::STOP)?;
    start_from_image(&mut cluster, &image).await?;
    client.build_request(Method::DELETE, &key_path).send().await?.error_for_status()?;
    client.run_task(Method::POST, DOCUMENTS_PATH, &generate_parts(0..1)).await?;
    kill_process(process_id, Signal::CONT)?;

    wait_until("the follower fails", async || {
        ensure!(follower.try_wait()?.is_some_and(|status| !status.success()));
        Ok(())
    })
    .await?;
    let follow = ["backup", &path, "--url", &client.url, "--follow"];
    assert_fork_error(&cluster, &follow).await?;
    assert_fork_error(&cluster, &follow[..4]).await
}

#[tokio::test]
async fn backup_refuses_a_cluster_with_a_lower_key_revision() -> Result<()> {
    lose_key_changes(2).await
}

#[tokio::test]
async fn backup_refuses_a_cluster_that_has_reused_its_key_revision() -> Result<()> {
    lose_key_changes(1).await
}

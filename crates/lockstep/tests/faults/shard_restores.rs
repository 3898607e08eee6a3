//! The restores of a cluster's shards end with the same task, and need only the disk of a node.

use std::fs;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use lockstep_verify::{Cluster, Method, wait_until};
use serde_json::{Value, json};

use crate::catalog::*;
use crate::create_options;
use crate::disaster_recovery::{parse_number_after, run_on_data_directory};
use crate::restore_resources::list_files;
use crate::shard_recovery::{add_shard, read_content, verify_content, write_documents};
use crate::undo::*;
use crate::undo_outcomes::take_backup;
use crate::unfinished_tasks::{restore_copy, wait_until_archived};

const MOVED_PATH: &str = "/indexes/moved/documents";

async fn start_sharded_cluster() -> Result<(Cluster, Vec<usize>)> {
    let mut cluster = start_cluster(3).await?;
    write_documents(&cluster, 0).await?;
    let members = add_shard(&mut cluster).await?;
    Ok((cluster, members))
}

/// Restores the voter and `member` of the stopped cluster up to `until_uid`.
async fn restore_until(cluster: &mut Cluster, member: usize, until_uid: u64) -> Result<()> {
    cluster.kill_nodes(&cluster.list_nodes());
    cluster.list_nodes().into_iter().try_for_each(|node| cluster.wipe_disk(node))?;
    let command = ["restore", &get_backup_path(cluster), "--until-task", &until_uid.to_string()];
    for node in [0, member] {
        run_on_data_directory(cluster, node, &command).await?;
    }
    Ok(())
}

#[tokio::test]
async fn restore_is_refused_if_the_backup_has_grown_since_that_of_another_shard() -> Result<()> {
    let (cluster, members) = start_sharded_cluster().await?;
    let names = [cluster.get_name(0), cluster.get_name(members[0])];
    for [first, second] in [[&names[0], &names[1]], [&names[1], &names[0]]] {
        take_backup(&cluster, 0).await?;
        let output = restore_copy(&cluster, first, &[]).await?;
        let expected_uid = parse_number_after(&output, "Recovered tasks up to ")?;
        write_documents(&cluster, 400).await?;
        take_backup(&cluster, 0).await?;
        let error = restore_copy(&cluster, second, &[]).await.unwrap_err().to_string();
        assert_eq!(parse_number_after(&error, "add `--until-task ")?, expected_uid, "{error}");
        let flags = ["--until-task", &expected_uid.to_string()];
        let output = restore_copy(&cluster, second, &flags).await?;
        assert_eq!(parse_number_after(&output, "Recovered tasks up to ")?, expected_uid);
    }
    Ok(())
}

#[tokio::test]
async fn voter_refuses_a_damaged_payload_of_another_shard() -> Result<()> {
    let (mut cluster, members) = start_sharded_cluster().await?;
    let client = cluster.get_client(0);
    let mut follower = spawn_follower(&cluster, &client.url)?;
    wait_for_archive(&cluster).await?;
    let (content, earlier_files) = (read_content(&cluster).await?, list_files(&cluster)?);
    let uid = client.run_task(Method::POST, MOVED_PATH, &generate_parts(400..1300)).await?;
    wait_for_archive(&cluster).await?;
    follower.kill().await?;
    let path = (&list_files(&cluster)? - &earlier_files).pop_first().context("no payload file")?;
    cluster.flip_bit(&path, 1)?;
    for node in [0, members[0]] {
        let error = restore_copy(&cluster, &cluster.get_name(node), &[]).await.unwrap_err();
        let expected = format!("add `--until-task {}` on the voter and on every other", uid - 1);
        assert!(error.to_string().contains(&expected), "{error}");
    }
    restore_until(&mut cluster, members[0], uid - 1).await?;
    verify_content(&mut cluster, &content).await
}

#[tokio::test]
async fn generation_with_an_undecided_task_is_restored_by_its_printed_task() -> Result<()> {
    let (mut cluster, members) = start_sharded_cluster().await?;
    let (client, content) = (cluster.get_client(0), read_content(&cluster).await?);
    // A batch is decided within milliseconds, so a generation has one only during writes.
    let write_parts = async || -> Result<()> {
        for _ in 0..20_000 {
            client.submit_task(Method::POST, MOVED_PATH, &generate_parts(0..400)).await?;
        }
        anyhow::bail!("no generation has an undecided task")
    };
    let take_generation = async {
        for _ in 0..50 {
            take_backup(&cluster, 0).await?;
            let output = restore_copy(&cluster, "copy", &[]).await?;
            let uid = parse_number_after(&output, "`restore DIR --until-task ")?;
            let flags = ["--next-task-uid", &(uid + 2).to_string()];
            // This uid is refused only if the generation has a task after `uid`.
            if restore_copy(&cluster, "copy", &flags).await.is_err() {
                return Ok(uid);
            }
            fs::remove_dir_all(get_backup_path(&cluster))?;
        }
        anyhow::bail!("no generation has an undecided task")
    };
    let uid = tokio::select! {
        result = futures::future::try_join_all((0..4).map(|_| write_parts())) => return result.map(drop),
        result = take_generation => result?,
    };
    write_documents(&cluster, 400).await?;
    take_backup(&cluster, 0).await?;
    restore_until(&mut cluster, members[0], uid).await?;
    verify_content(&mut cluster, &content).await
}

#[tokio::test]
async fn restore_of_a_shard_keeps_no_replaced_version() -> Result<()> {
    let (mut cluster, members) = start_sharded_cluster().await?;
    let (client, path) = (cluster.get_client(0), get_backup_path(&cluster));
    let build_text = |id: u64| {
        let words = (0..100).map(|index| (id * 100 + index).wrapping_mul(0x9e37_79b9_7f4a_7c15));
        Vec::from_iter(words.map(|word| format!("{:x}", word >> 32))).join(" ")
    };
    let parts = Value::from_iter((0..2000).map(|id| json!({"id": id, "text": build_text(id)})));
    client.run_task(Method::POST, MOVED_PATH, &parts).await?;
    let mut follower = spawn_follower(&cluster, &client.url)?;
    wait_for_archive(&cluster).await?;
    let mut uids = Vec::new();
    for revision in 0..12 {
        let parts = (0..2000).map(|id| json!({"id": id, "status": format!("v{revision}")}));
        uids.push(client.run_task(Method::PUT, MOVED_PATH, &Value::from_iter(parts)).await?);
    }
    wait_for_archive(&cluster).await?;
    follower.kill().await?;
    cluster.kill_nodes(&cluster.list_nodes());
    let mut sizes = Vec::new();
    for uid in [uids[0], uids[11]] {
        cluster.wipe_disk(members[0])?;
        let command = ["restore", &path, "--until-task", &uid.to_string()];
        run_on_data_directory(&cluster, members[0], &command).await?;
        sizes.push(cluster.list_files(members[0], "").iter().map(|(_, size)| size).sum::<u64>());
    }
    assert!(sizes[1] < 3 * sizes[0], "{sizes:?} bytes after 1 and after 12 updates");
    Ok(())
}

#[tokio::test]
async fn deleted_index_returns_to_the_shard_of_a_split_after_the_backup() -> Result<()> {
    let mut cluster = start_cluster(3).await?;
    let uid = write_documents(&cluster, 0).await?.to_string();
    take_backup(&cluster, 0).await?;
    add_shard(&mut cluster).await?;
    let (client, path) = (cluster.get_client(0), get_backup_path(&cluster));
    for (index, shards) in [("kept", json!([0])), ("moved", json!([1])), ("halved", json!([0, 1]))]
    {
        client.run_task(Method::DELETE, &format!("/indexes/{index}"), &json!({})).await?;
        let command = ["restore-index", &path, "--url", &client.url, "--until-task", &uid];
        cluster.run_command(&[&command[..], &["--index", index]].concat()).await?;
        assert_eq!(client.get_json(&format!("/indexes/{index}/stats")).await?["shards"], shards);
    }
    Ok(())
}

#[tokio::test]
#[should_panic(expected = "the index misses the split")]
async fn deleted_index_follows_a_split_that_was_deleted_from_the_task_history() {
    let restore_index = async || -> Result<Value> {
        let mut cluster = start_cluster(3).await?;
        let uid = write_documents(&cluster, 0).await?.to_string();
        take_backup(&cluster, 0).await?;
        add_shard(&mut cluster).await?;
        let (client, path) = (cluster.get_client(0), get_backup_path(&cluster));
        for route in ["/indexes/moved", "/tasks?types=networkTopologyChange"] {
            client.run_task(Method::DELETE, route, &json!({})).await?;
        }
        let command = ["restore-index", &path, "--url", &client.url, "--until-task", &uid];
        cluster.run_command(&[&command[..], &["--index", "moved"]].concat()).await?;
        Ok(client.get_json("/indexes/moved/stats").await?["shards"].take())
    };
    assert_eq!(restore_index().await.unwrap(), json!([1]), "the index misses the split");
}

#[tokio::test]
#[should_panic(expected = "the shards end with different tasks")]
async fn restore_is_refused_if_another_shard_was_restored_from_an_earlier_copy() {
    let restore_shards = async || -> Result<bool> {
        let (cluster, members) = start_sharded_cluster().await?;
        take_backup(&cluster, 0).await?;
        restore_copy(&cluster, &cluster.get_name(0), &[]).await?;
        // A restore from a copy or a read-only mount leaves no record in the backup.
        fs::remove_file(format!("{}/last-restore", get_backup_path(&cluster)))?;
        write_documents(&cluster, 400).await?;
        take_backup(&cluster, 0).await?;
        Ok(restore_copy(&cluster, &cluster.get_name(members[0]), &[]).await.is_err())
    };
    assert!(restore_shards().await.unwrap(), "the shards end with different tasks");
}

#[tokio::test]
async fn archive_has_a_decided_task_that_waits_for_the_lease_of_a_member() -> Result<()> {
    let mut options = create_options().with_node_count(3);
    options.master_key = Some(MASTER_KEY.into());
    let arguments = ["--checkpoint-interval-ms", "200", "--read-lease-ms", "120000"];
    let mut cluster = Cluster::start(options.with_arguments(&arguments)).await?;
    write_documents(&cluster, 0).await?;
    let members = add_shard(&mut cluster).await?;
    let client = cluster.get_client(0);
    let mut follower = spawn_follower(&cluster, &client.url)?;
    wait_for_archive(&cluster).await?;
    cluster.kill_node(members[2]);
    let mut uids = Vec::new();
    for rows in [json!([{"id": ""}]), generate_parts(5000..5001)] {
        let uid = client.submit_task(Method::POST, MOVED_PATH, &rows).await?;
        let wait =
            tokio::time::timeout(Duration::from_secs(10), wait_until_archived(&cluster, uid));
        wait.await.context("the archive lacks the acknowledged task")??;
        uids.push(uid);
    }
    follower.kill().await?;
    restore_until(&mut cluster, members[0], uids[1]).await?;
    cluster.list_nodes().into_iter().try_for_each(|node| cluster.start_node(node))?;
    let error = &client.wait_for_task(uids[0]).await?["error"];
    assert_eq!(error["code"], "invalid_document_id");
    let expected = generate_parts(5000..5001)[0].take();
    wait_until("the restored shard has the part", async || {
        let parts = client.get_json(&format!("{MOVED_PATH}?limit=10000")).await?;
        ensure!(parts["results"].as_array().is_some_and(|parts| parts.contains(&expected)));
        Ok(())
    })
    .await
}

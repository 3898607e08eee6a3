//! Backups and disaster recovery of a cluster with shards.

use anyhow::{Result, ensure};
use lockstep_verify::{Cluster, Method, wait_until};
use serde_json::{Value, json};

use crate::catalog::*;
use crate::disaster_recovery::{parse_number_after, run_on_data_directory};
use crate::shard_layout::{join_members, list_shard_indexes, split_shard};
use crate::undo::{get_backup_path, spawn_follower, start_cluster, wait_for_archive};

/// After `add_shard`, these are in shard 0, in shard 1, and in both.
const INDEX_UIDS: [&str; 3] = ["kept", "moved", "halved"];

/// Returns the uid of the last task.
pub async fn write_documents(cluster: &Cluster, first_id: u64) -> Result<u64> {
    let (client, mut task_uid) = (cluster.get_client(0), 0);
    for uid in INDEX_UIDS {
        let (path, documents) =
            (format!("/indexes/{uid}/documents"), generate_parts(first_id..first_id + 400));
        task_uid = client.run_task(Method::POST, &path, &documents).await?;
    }
    Ok(task_uid)
}

pub async fn add_shard(cluster: &mut Cluster) -> Result<Vec<usize>> {
    let members = join_members(cluster, &["--non-voting"])?;
    cluster.wait_until_fresh(&members).await?;
    split_shard(cluster, "0", &members, &["--move", "moved", "--halve", "halved"]).await?;
    Ok(members)
}

/// Returns the documents of each index, and the layout.
pub async fn read_content(cluster: &Cluster) -> Result<Vec<Value>> {
    let client = cluster.get_client(0);
    wait_until("every shard answers", async || {
        let mut content = vec![list_shard_indexes(&client).await?];
        for uid in INDEX_UIDS {
            let path = format!("/indexes/{uid}/documents?limit=10000");
            content.push(client.get_json(&path).await?["results"].take());
        }
        Ok(content)
    })
    .await
}

/// Starts every node, and checks that the new cluster has `expected` and takes writes.
pub async fn verify_content(cluster: &mut Cluster, expected: &[Value]) -> Result<()> {
    cluster.verify_convergence().await?;
    ensure!(read_content(cluster).await? == expected, "the content differs");
    wait_until("every shard takes writes", async || write_documents(cluster, 0).await).await?;
    cluster.verify_convergence().await?;
    let report =
        cluster.run_command(&["cluster", "verify", "--url", &cluster.get_client(0).url]).await?;
    ensure!(report.contains("Shard 1: 3 of 3"), "{report}");
    Ok(())
}

/// Restores on node 0, and on one member of shard 1 whose flags name no shard.
async fn restore_cluster(cluster: &mut Cluster, member: usize, flags: &[&str]) -> Result<()> {
    cluster.kill_nodes(&cluster.list_nodes());
    cluster.list_nodes().into_iter().try_for_each(|node| cluster.wipe_disk(node))?;
    let path = get_backup_path(cluster);
    let command = [&["restore", &path], flags].concat();
    let output = run_on_data_directory(cluster, 0, &command).await?;
    ensure!(output.contains("shard 1: n3, n4, n5"), "{output}");
    let payload_bytes: u64 = cluster.list_files(0, "payloads").iter().map(|(_, size)| size).sum();
    ensure!(payload_bytes < 10_000, "the voter stores {payload_bytes} bytes of payloads");
    let output = run_on_data_directory(cluster, member, &command).await?;
    ensure!(output.contains("index of shard 1"), "{output}");
    Ok(())
}

#[tokio::test]
async fn archive_restores_a_split_that_follows_its_generation() -> Result<()> {
    let mut cluster = start_cluster(3).await?;
    write_documents(&cluster, 0).await?;
    wait_for_status_number(&cluster, 0, RETENTION_FLOOR, |floor| floor > 2).await?;
    let mut follower = spawn_follower(&cluster, &cluster.get_client(0).url)?;
    wait_for_archive(&cluster).await?;
    write_documents(&cluster, 400).await?;
    let members = add_shard(&mut cluster).await?;
    let until_uid = write_documents(&cluster, 800).await?.to_string();
    let earlier_content = read_content(&cluster).await?;
    write_documents(&cluster, 1200).await?;
    wait_for_archive(&cluster).await?;
    let content = read_content(&cluster).await?;
    follower.kill().await?;

    restore_cluster(&mut cluster, members[2], &[]).await?;
    verify_content(&mut cluster, &content).await?;
    restore_cluster(&mut cluster, members[0], &["--until-task", &until_uid]).await?;
    verify_content(&mut cluster, &earlier_content).await
}

#[tokio::test]
async fn generation_has_every_shard_and_restores_an_index_or_the_cluster() -> Result<()> {
    let mut cluster = start_cluster(3).await?;
    write_documents(&cluster, 0).await?;
    let members = add_shard(&mut cluster).await?;
    wait_for_status_number(&cluster, 0, RETENTION_FLOOR, |floor| floor > 3).await?;
    write_documents(&cluster, 400).await?;
    let content = read_content(&cluster).await?;
    let (path, client) = (get_backup_path(&cluster), cluster.get_client(members[1]));
    cluster.run_command(&["backup", &path, "--url", &client.url]).await?;

    let last_uid = read_status_number(&cluster, 0, "/lastRegisteredTaskUid").await?.to_string();
    client.run_task(Method::DELETE, "/indexes/moved/documents", &json!({})).await?;
    let command =
        ["restore-index", &path, "--url", &client.url, "--until-task", &last_uid, "--index"];
    cluster.run_command(&[&command[..], &["moved"]].concat()).await?;
    ensure!(read_content(&cluster).await? == content, "the restored index differs");
    let error = cluster.run_command(&[&command[..], &["halved"]].concat()).await.unwrap_err();
    assert!(error.to_string().contains("is partitioned"), "{error}");

    // No generation lacks a shard.
    cluster.kill_nodes(&members);
    let error = cluster.run_command(&["backup", &path, "--url", &cluster.get_client(0).url]).await;
    assert!(error.unwrap_err().to_string().contains("no member of shard 1"));

    restore_cluster(&mut cluster, members[0], &[]).await?;
    verify_content(&mut cluster, &content).await
}

#[tokio::test]
async fn one_survivor_of_each_shard_recovers_the_cluster() -> Result<()> {
    let mut cluster = start_cluster(3).await?;
    write_documents(&cluster, 0).await?;
    let members = add_shard(&mut cluster).await?;
    wait_for_status_number(&cluster, 0, RETENTION_FLOOR, |floor| floor > 3).await?;
    write_documents(&cluster, 400).await?;
    let content = read_content(&cluster).await?;
    cluster.verify_convergence().await?;
    cluster.kill_nodes(&cluster.list_nodes());
    for node in cluster.list_other_nodes(&[0, members[1]]) {
        cluster.wipe_disk(node)?;
    }

    let output = run_on_data_directory(&cluster, 0, &["cluster", "recover"]).await?;
    let last_uid = parse_number_after(&output, "--last-task ")?.to_string();
    let recover_member = async |flags: &[&str]| {
        run_on_data_directory(&cluster, members[1], &[&["cluster", "recover"], flags].concat())
            .await
    };
    for (flags, expected) in
        [(&[][..], "is in shard 1"), (&["--last-task", "1"], "index holds task")]
    {
        let error = recover_member(flags).await.unwrap_err();
        assert!(error.to_string().contains(expected), "{error}");
    }
    recover_member(&["--last-task", &last_uid]).await?;
    verify_content(&mut cluster, &content).await
}

#[tokio::test]
async fn undone_deletion_returns_an_index_to_its_shard() -> Result<()> {
    let mut cluster = start_cluster(3).await?;
    write_documents(&cluster, 0).await?;
    add_shard(&mut cluster).await?;
    let (client, path) = (cluster.get_client(0), get_backup_path(&cluster));
    let create_index = async |uid: &str, shard: u64| {
        client.run_task(Method::POST, "/indexes", &json!({"uid": uid, "shards": [shard]})).await
    };
    let _follower = spawn_follower(&cluster, &client.url)?;
    wait_for_archive(&cluster).await?;
    // Only the archive has these.
    create_index("later", 1).await?;
    create_index("recreated", 0).await?;
    for (uid, shard) in [("kept", 0), ("moved", 1), ("later", 1), ("recreated", 0)] {
        let deletion_uid =
            client.run_task(Method::DELETE, &format!("/indexes/{uid}"), &json!({})).await?;
        let mut skipped = format!("--skip-task={deletion_uid}");
        if uid == "recreated" {
            skipped += &format!(",{}", create_index(uid, 1).await?);
        }
        wait_for_archive(&cluster).await?;
        let command = ["restore-index", &path, "--url", &client.url, "--index", uid, &skipped];
        cluster.run_command(&command).await?;
        let stats = client.get_json(&format!("/indexes/{uid}/stats")).await?;
        assert_eq!(stats["shards"], json!([shard]), "{uid}");
    }
    Ok(())
}

//! Nodes repair damaged files and deleted directories without an operator.

use std::fs;

use anyhow::{Context, Result, ensure};
use lockstep_verify::{Cluster, Method, wait_until};

use crate::catalog::*;
use crate::create_options;

async fn add_parts(cluster: &Cluster, index_uid: &str, first_id: u64, count: u64) -> Result<u64> {
    let (path, parts) =
        (format!("/indexes/{index_uid}/documents"), generate_parts(first_id..first_id + count));
    cluster.get_client(0).run_task(Method::POST, &path, &parts).await
}

async fn wait_for_checkpoints(cluster: &Cluster, task_uid: u64) -> Result<()> {
    for node in cluster.list_nodes() {
        wait_for_status_number(cluster, node, "/replica/checkpointTaskUid", |uid| uid >= task_uid)
            .await?;
        wait_for_empty_payload_directory(cluster, node).await?;
    }
    Ok(())
}

#[tokio::test]
async fn nodes_that_start_with_different_damaged_files_repair_each_other() -> Result<()> {
    let mut cluster = Cluster::start(create_options().with_node_count(3)).await?;
    let mut task_uid = 0;
    for (number, index_uid) in (0..).zip(["parts", "tools", "tires"]) {
        task_uid = add_parts(&cluster, index_uid, number * 100_000, 20_000).await?;
    }
    wait_for_checkpoints(&cluster, task_uid).await?;
    let directories = [0, 1, 2].map(|node| cluster.get_data_directory(node).join("indexes"));
    (0..3).for_each(|node| cluster.kill_node(node));
    // The largest files are sections of their own, which are equal on all nodes.
    let mut shared_files = Vec::new();
    for entry in fs::read_dir(&directories[0])? {
        let entry = entry?;
        let is_index_file = entry.path().extension().is_some_and(|extension| extension == "index");
        if is_index_file && directories.iter().all(|path| path.join(entry.file_name()).exists()) {
            shared_files.push((entry.metadata()?.len(), entry.file_name()));
        }
    }
    shared_files.sort();
    for (node, directory) in directories.iter().enumerate() {
        let path = directory.join(shared_files.pop().context("the nodes share too few files")?.1);
        let mut content = fs::read(&path)?;
        content[0] ^= 1;
        fs::write(path, content)?;
        cluster.start_node(node)?;
    }
    cluster.wait_until_fresh(&[0, 1, 2]).await?;
    cluster.verify_convergence().await
}

#[tokio::test]
async fn running_node_restores_deleted_directories() -> Result<()> {
    let options = create_options().with_node_count(3);
    let mut cluster =
        Cluster::start(options.with_arguments(&["--scrub-interval-ms", "2000"])).await?;
    wait_for_checkpoints(&cluster, add_parts(&cluster, "parts", 0, 5000).await?).await?;
    let directory = cluster.get_data_directory(2);
    for (number, name) in (1..).zip(["indexes", "payloads/staging", "payloads"]) {
        // The node may create a file during the removal.
        wait_until("the directory is deleted", async || {
            ensure!(fs::remove_dir_all(directory.join(name)).is_ok(), "{name} remains");
            Ok(())
        })
        .await?;
        let task_uid = add_parts(&cluster, "parts", number * 5000, 2000).await?;
        wait_for_checkpoints(&cluster, task_uid).await?;
        cluster.wait_until_fresh(&[2]).await?;
    }
    cluster.verify_convergence().await
}

#[tokio::test]
async fn index_directory_that_no_peer_can_replace_is_written_again() -> Result<()> {
    let mut cluster = Cluster::start(create_options().with_node_count(1)).await?;
    wait_for_checkpoints(&cluster, add_parts(&cluster, "parts", 0, 20_000).await?).await?;
    let directory = cluster.get_data_directory(0).join("indexes");
    fs::rename(&directory, directory.with_extension("deleted"))?;
    wait_until("the checkpoint is written again", async || {
        ensure!(directory.join("checkpoint").exists(), "it is missing");
        Ok(())
    })
    .await?;
    cluster.wait_until_fresh(&[0]).await?;
    wait_for_checkpoints(&cluster, add_parts(&cluster, "parts", 20_000, 100).await?).await?;
    cluster.kill_node(0);
    cluster.start_node(0)?;
    cluster.wait_until_fresh(&[0]).await?;
    cluster.verify_convergence().await
}

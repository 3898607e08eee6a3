//! The tasks that a backup directory can restore, after restarts, undos and lost files.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use lockstep_verify::{Cluster, Method, wait_until};
use serde_json::json;
use tokio::process::Command;

use crate::catalog::*;
use crate::disaster_recovery::run_on_data_directory;
use crate::undo::*;
use crate::undo_outcomes::{read_ids, take_backup, undo_tasks};

/// Waits until the backup's subdirectory `name` has `min_count` records, and returns them in order.
pub async fn wait_for_records(
    cluster: &Cluster,
    name: &str,
    min_count: usize,
) -> Result<Vec<PathBuf>> {
    wait_until(&format!("{name} has {min_count} records"), async || {
        let entries = fs::read_dir(Path::new(&get_backup_path(cluster)).join(name))?.flatten();
        let mut paths = Vec::from_iter(entries.map(|entry| entry.path()));
        paths.retain(|path| path.extension().is_none());
        paths.sort();
        ensure!(paths.len() >= min_count, "{paths:?}");
        Ok(paths)
    })
    .await
}

#[tokio::test]
async fn restore_refuses_a_backup_with_a_missing_or_damaged_record() -> Result<()> {
    let mut cluster = start_cluster(1).await?;
    let (client, path) = (cluster.get_client(0), get_backup_path(&cluster));
    // Each run begins an archive file.
    for id in 0..3 {
        let mut follower = spawn_follower(&cluster, &client.url)?;
        wait_for_archive(&cluster).await?;
        client.run_task(Method::POST, DOCUMENTS_PATH, &generate_parts(id..id + 1)).await?;
        wait_for_archive(&cluster).await?;
        follower.kill().await?;
    }
    cluster.wipe_disk(0)?;
    let mut advised_uid = String::new();
    let files = wait_for_records(&cluster, "archive", 3).await?;
    for file in &files[1..] {
        let content = fs::read(file)?;
        fs::write(file, [&[content[0] ^ 1], &content[1..]].concat())?;
        let error = run_on_data_directory(&cluster, 0, &["restore", &path]).await.unwrap_err();
        assert!(error.to_string().contains(&format!("{} is corrupt", file.display())), "{error}");
        fs::remove_file(file)?;
        let error = run_on_data_directory(&cluster, 0, &["restore", &path]).await.unwrap_err();
        let error = error.to_string();
        let (_, advice) = error.split_once("add `--until-task ").expect(&error);
        advised_uid = advice.chars().take_while(char::is_ascii_digit).collect();
        fs::write(file, content)?;
    }
    fs::remove_file(&files[2])?;
    run_on_data_directory(&cluster, 0, &["restore", &path, "--until-task", &advised_uid]).await?;
    cluster.verify_convergence().await?;
    assert_eq!(read_ids(&client).await?, [0, 1]);
    Ok(())
}

#[tokio::test]
async fn restarted_archive_takes_the_generation_that_a_gap_needs() -> Result<()> {
    let mut cluster = start_cluster(1).await?;
    let (client, path) = (cluster.get_client(0), get_backup_path(&cluster));
    client.run_task(Method::POST, DOCUMENTS_PATH, &generate_parts(0..1)).await?;
    take_backup(&cluster, 0).await?;
    let uid = client.run_task(Method::POST, DOCUMENTS_PATH, &generate_parts(1..2)).await?;
    wait_for_status_number(&cluster, 0, RETENTION_FLOOR, |floor| floor > uid).await?;
    let mut follower = spawn_follower(&cluster, &client.url)?;
    let generations = wait_for_records(&cluster, "generations", 2).await?;
    wait_for_archive(&cluster).await?;
    follower.kill().await?;
    // The state of a run that was stopped while it copied the generation.
    fs::remove_file(&generations[1])?;

    let mut follower = spawn_follower(&cluster, &client.url)?;
    wait_for_records(&cluster, "generations", 2).await?;
    client.run_task(Method::POST, DOCUMENTS_PATH, &generate_parts(2..3)).await?;
    wait_for_archive(&cluster).await?;
    follower.kill().await?;
    cluster.wipe_disk(0)?;
    run_on_data_directory(&cluster, 0, &["restore", &path]).await?;
    cluster.verify_convergence().await?;
    assert_eq!(read_ids(&client).await?, [0, 1, 2]);
    Ok(())
}

#[tokio::test]
async fn generations_that_follow_undos_do_not_push_out_older_ones() -> Result<()> {
    let cluster = start_cluster(1).await?;
    let (client, path) = (cluster.get_client(0), get_backup_path(&cluster));
    client.run_task(Method::POST, DOCUMENTS_PATH, &generate_parts(0..2)).await?;
    let mut command = Command::new(env!("CARGO_BIN_EXE_lockstep"));
    command.args(["backup", &path, "--follow", "--keep-generations", "1", "--url", &client.url]);
    let mut follower = command.env("LOCKSTEP_MASTER_KEY", MASTER_KEY).kill_on_drop(true).spawn()?;
    wait_for_archive(&cluster).await?;
    let mistake_uid = client.run_task(Method::DELETE, DOCUMENTS_PATH, &json!({})).await?;
    for count in 2..4 {
        let inspection =
            ["restore-index", &path, "--index", "other", "--as", &format!("copy{count}")];
        cluster.run_command(&[&inspection[..], &["--url", &client.url]].concat()).await?;
        wait_for_records(&cluster, "generations", count).await?;
    }
    undo_tasks(&cluster, 0, &[mistake_uid]).await?;
    assert_eq!(read_ids(&client).await?, [0, 1]);

    follower.kill().await?;
    cluster
        .run_command(&["backup", &path, "--keep-generations", "1", "--url", &client.url])
        .await?;
    assert_eq!(wait_for_records(&cluster, "generations", 1).await?.len(), 1);
    Ok(())
}

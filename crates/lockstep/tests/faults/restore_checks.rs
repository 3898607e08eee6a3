//! What the backup commands refuse, and what a restore reports.

use anyhow::{Context, Result, ensure};
use jiff::Timestamp;
use lockstep_verify::{Cluster, Method, wait_until};
use serde_json::json;
use tokio::process::Command;

use crate::backup_history::wait_for_records;
use crate::catalog::{DOCUMENTS_PATH, RETENTION_FLOOR, generate_parts, wait_for_status_number};
use crate::disaster_recovery::run_on_data_directory;
use crate::forked_history::add_parts;
use crate::undo::*;
use crate::undo_outcomes::{read_ids, take_backup};

#[tokio::test]
async fn backup_commands_refuse_a_url_and_create_nothing() -> Result<()> {
    let working_directory = tempfile::tempdir()?;
    let urls = ["gs://bucket/catalog", "S3:/bucket", "file:///backups"];
    for location in
        urls.into_iter().chain(["user@host:/backups", "host1:backups/catalog", "nas:2027"])
    {
        for command in [&["backup"][..], &["restore"], &["restore-index", "--index=parts"]] {
            let mut process = Command::new(env!("CARGO_BIN_EXE_lockstep"));
            process.args(command).arg(location).current_dir(&working_directory);
            let output = process.output().await?;
            let message = String::from_utf8_lossy(&output.stderr);
            assert!(!output.status.success() && message.contains("begins a URL"), "{message}");
        }
    }
    assert_eq!(std::fs::read_dir(&working_directory)?.count(), 0);
    Ok(())
}

#[tokio::test]
async fn recovery_lists_its_keys_and_leaves_out_those_that_were_revoked_later() -> Result<()> {
    let mut cluster = start_cluster(1).await?;
    let (client, path) = (cluster.get_client(0), get_backup_path(&cluster));
    let mut uids = Vec::new();
    for name in ["revoked", "kept"] {
        let key = json!({"name": name, "actions": ["*"], "indexes": ["*"], "expiresAt": null});
        let key = client.send_json(Method::POST, "/keys", &key).await?.into_success()?;
        uids.push(key["uid"].as_str().context("the key has no `uid`")?.to_owned());
    }
    add_parts(&cluster, 0, 0..1).await?;
    let started_at = Timestamp::now();
    take_backup(&cluster, 0).await?;
    let revoked_at = Timestamp::now();
    let key_paths = Vec::from_iter(uids.iter().map(|uid| format!("/keys/{uid}")));
    client.build_request(Method::DELETE, &key_paths[0]).send().await?.error_for_status()?;

    cluster.wipe_disk(0)?;
    let output = run_on_data_directory(&cluster, 0, &["restore", &path]).await?;
    assert!(output.contains(&format!("{} \"revoked\"", uids[0])), "{output}");
    let (_, rest) = output.split_once("Revocations are known until ").context(output.clone())?;
    let known_until: Timestamp = rest.split_once(". ").context(output.clone())?.0.parse()?;
    assert!((started_at..revoked_at).contains(&known_until), "{output}");

    for command in [["cluster", "recover"], ["restore", &path]] {
        if command[0] == "restore" {
            cluster.wipe_disk(0)?;
        }
        let mistyped = [command, ["--without-key", &uids[0][1..]]].concat();
        let error = run_on_data_directory(&cluster, 0, &mistyped).await.unwrap_err();
        assert!(error.to_string().contains("none of the keys to recover"), "{error}");
        let command = [command, ["--without-key", &uids[0]]].concat();
        let output = run_on_data_directory(&cluster, 0, &command).await?;
        assert!(!output.contains(&uids[0]) && output.contains(&uids[1]), "{output}");
        cluster.verify_convergence().await?;
        assert_eq!(client.get(&key_paths[0]).await?.status, 404);
        assert_eq!(client.get(&key_paths[1]).await?.status, 200);
    }
    Ok(())
}

#[tokio::test]
async fn backup_continues_a_directory_whose_last_task_has_left_the_history() -> Result<()> {
    let mut cluster = start_cluster(1).await?;
    add_parts(&cluster, 0, 0..2).await?;
    take_backup(&cluster, 0).await?;
    cluster.restart_node(0)?;
    cluster.verify_convergence().await?;
    let client = cluster.get_client(0);
    let uid = client.run_task(Method::DELETE, "/tasks?statuses=succeeded", &json!({})).await?;
    wait_for_status_number(&cluster, 0, RETENTION_FLOOR, |floor| floor > uid).await?;
    take_backup(&cluster, 0).await
}

/// Runs `backup --follow` while the parts `ids` are added.
async fn archive_parts(cluster: &Cluster, ids: std::ops::Range<u64>) -> Result<()> {
    let mut follower = spawn_follower(cluster, &cluster.get_client(0).url)?;
    wait_for_archive(cluster).await?;
    add_parts(cluster, 0, ids).await?;
    wait_for_archive(cluster).await?;
    Ok(follower.kill().await?)
}

async fn corrupt_last_archive_file(cluster: &Cluster) -> Result<()> {
    let files = wait_for_records(cluster, "archive", 1).await?;
    cluster.flip_bit(files.last().context("the archive is empty")?, 1).map(drop)
}

async fn restore_ids(cluster: &mut Cluster) -> Result<Vec<u64>> {
    cluster.wipe_disk(0)?;
    run_on_data_directory(cluster, 0, &["restore", &get_backup_path(cluster)]).await?;
    cluster.verify_convergence().await?;
    read_ids(&cluster.get_client(0)).await
}

#[tokio::test]
async fn corrupt_last_archive_file_fails_no_later_backup() -> Result<()> {
    for follows in [false, true] {
        let mut cluster = start_cluster(1).await?;
        let (url, path) = (cluster.get_client(0).url, get_backup_path(&cluster));
        archive_parts(&cluster, 0..1).await?;
        corrupt_last_archive_file(&cluster).await?;
        if follows {
            archive_parts(&cluster, 1..2).await?;
            wait_for_records(&cluster, "generations", 2).await?;
        } else {
            add_parts(&cluster, 0, 1..2).await?;
            cluster.run_command(&["backup", &path, "--url", &url, "--keep-generations=1"]).await?;
            assert_eq!(wait_for_records(&cluster, "generations", 1).await?.len(), 1);
        }
        assert_eq!(restore_ids(&mut cluster).await?, [0, 1]);
    }
    Ok(())
}

#[tokio::test]
async fn corrupt_last_archive_file_fails_a_restore_only_if_no_generation_covers_it() -> Result<()> {
    for is_covered in [true, false] {
        let mut cluster = start_cluster(1).await?;
        archive_parts(&cluster, 0..2).await?;
        if is_covered {
            take_backup(&cluster, 0).await?;
        }
        corrupt_last_archive_file(&cluster).await?;
        match restore_ids(&mut cluster).await {
            Ok(ids) => assert!(is_covered && ids == [0, 1], "{ids:?}"),
            Err(error) => {
                let message = error.to_string();
                assert!(!is_covered && message.contains("is corrupt"), "{message}");
            }
        }
    }
    Ok(())
}

#[tokio::test]
async fn signal_ends_an_undo_that_is_reading_the_backup() -> Result<()> {
    let cluster = start_cluster(1).await?;
    let (client, path) = (cluster.get_client(0), get_backup_path(&cluster));
    let mut follower = spawn_follower(&cluster, &client.url)?;
    wait_for_archive(&cluster).await?;
    let earlier_files = wait_for_records(&cluster, "files", 1).await?;
    client.run_task(Method::POST, DOCUMENTS_PATH, &generate_parts(0..900)).await?;
    wait_for_archive(&cluster).await?;
    follower.kill().await?;
    // Opening this payload blocks forever.
    let files = wait_for_records(&cluster, "files", 2).await?;
    let payload = files.iter().find(|file| !earlier_files.contains(file)).context("no payload")?;
    std::fs::remove_file(payload)?;
    ensure!(Command::new("mkfifo").arg(payload).status().await?.success());

    let scratch = tempfile::tempdir()?;
    let mut command = Command::new(env!("CARGO_BIN_EXE_lockstep"));
    command.args([
        "restore-index",
        &path,
        "--index=catalog",
        "--url",
        &client.url,
        "--scratch-dir",
    ]);
    command.arg(scratch.path()).env("LOCKSTEP_MASTER_KEY", MASTER_KEY).kill_on_drop(true);
    let mut process = command.spawn()?;
    wait_until("the rebuild has begun", async || {
        ensure!(std::fs::read_dir(&scratch)?.next().is_some());
        Ok(())
    })
    .await?;
    let signal = format!("kill -TERM {}", process.id().context("the command has ended")?);
    ensure!(Command::new("sh").args(["-c", &signal]).status().await?.success());
    let status = tokio::time::timeout(lockstep_verify::DEFAULT_TIMEOUT, process.wait()).await??;
    assert_eq!(status.code(), Some(1));
    assert_eq!(read_ids(&client).await?, Vec::from_iter(0..900));
    Ok(())
}

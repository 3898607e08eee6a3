//! The tasks that a backup directory can restore, after restarts, undos and lost files.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use lockstep_verify::{Cluster, Method, is_task_finished, wait_until};
use serde_json::{Value, json};
use tokio::process::Command;

use crate::catalog::*;
use crate::create_options;
use crate::disaster_recovery::{parse_number_after, run_on_data_directory};
use crate::undo::*;
use crate::undo_failed_tasks::delay_batch;
use crate::undo_outcomes::{pin_tasks, read_ids, take_backup, undo_tasks};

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

/// Restores node 0 with the `--next-task-uid` that the refusal of `until_uid` alone suggests.
pub async fn restore_before_damage(cluster: &Cluster, until_uid: &str) -> Result<()> {
    let path = get_backup_path(cluster);
    let mut restore = vec!["restore", &path, "--until-task", until_uid];
    let error = run_on_data_directory(cluster, 0, &restore).await.unwrap_err();
    let next_uid = parse_number_after(&error.to_string(), "add `--next-task-uid ")?;
    assert!(next_uid > until_uid.parse::<u64>()? + 1_000_000);
    let next_uid = next_uid.to_string();
    restore.extend(["--next-task-uid", &next_uid]);
    let output = run_on_data_directory(cluster, 0, &restore).await?;
    assert!(output.contains(&format!("The next task gets uid {next_uid}.")), "{output}");
    Ok(())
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
    restore_before_damage(&cluster, &advised_uid).await?;
    cluster.verify_convergence().await?;
    assert_eq!(read_ids(&client).await?, [0, 1]);
    Ok(())
}

#[tokio::test]
async fn restore_refuses_a_backup_without_its_api_keys() -> Result<()> {
    let mut cluster = start_cluster(1).await?;
    let (client, path) = (cluster.get_client(0), get_backup_path(&cluster));
    let key =
        json!({"name": "revoked", "actions": ["search"], "indexes": ["*"], "expiresAt": null});
    let key = client.send_json(Method::POST, "/keys", &key).await?.into_success()?;
    let uid = client.run_task(Method::POST, DOCUMENTS_PATH, &generate_parts(0..1)).await?;
    take_backup(&cluster, 0).await?;
    let key_path = format!("/keys/{}", key["uid"].as_str().unwrap_or_default());
    client.build_request(Method::DELETE, &key_path).send().await?.error_for_status()?;
    client.run_task(Method::POST, DOCUMENTS_PATH, &generate_parts(1..2)).await?;
    take_backup(&cluster, 0).await?;
    fs::remove_file(Path::new(&path).join("api-keys"))?;

    cluster.wipe_disk(0)?;
    let restore = ["restore", &path, "--until-task", &uid.to_string(), "--allow-missing-api-keys"];
    let error = run_on_data_directory(&cluster, 0, &restore[..4]).await.unwrap_err();
    assert!(error.to_string().contains("`api-keys` is missing"), "{error}");
    run_on_data_directory(&cluster, 0, &restore).await?;
    cluster.verify_convergence().await?;
    assert_eq!(read_ids(&client).await?, [0]);
    assert_eq!(client.get(&key_path).await?.status, 404);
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

#[tokio::test]
async fn restore_repeats_task_deletions_and_keeps_the_keys_of_deleted_tasks() -> Result<()> {
    let mut cluster = start_cluster(1).await?;
    let (client, path) = (cluster.get_client(0), get_backup_path(&cluster));
    let set_price = async |price: u64| {
        let request =
            client.build_request(Method::PUT, DOCUMENTS_PATH).header("Idempotency-Key", price);
        let response =
            request.json(&json!([{"id": 0, "name": "brake pad", "price": price}])).send().await?;
        let uid = response.json::<Value>().await?["taskUid"].as_u64();
        client.run_task(Method::POST, DOCUMENTS_PATH, &json!([])).await.map(|_| uid.unwrap())
    };
    pin_tasks(&client).await?;
    let first_uid = set_price(10).await?;
    take_backup(&cluster, 0).await?;
    let retried_uid = set_price(11).await?;
    set_price(12).await?;
    client
        .run_task(Method::DELETE, &format!("/tasks?uids={first_uid},{retried_uid}"), &json!({}))
        .await?;
    let mut follower = spawn_follower(&cluster, &client.url)?;
    wait_for_records(&cluster, "archive", 1).await?;
    follower.kill().await?;

    cluster.wipe_disk(0)?;
    run_on_data_directory(&cluster, 0, &["restore", &path]).await?;
    cluster.verify_convergence().await?;
    assert_eq!(set_price(11).await?, retried_uid);
    assert_eq!(read_prices(&client, "catalog").await?[&0], 12);
    assert_eq!(client.get(&format!("/tasks/{first_uid}")).await?.status, 404);
    Ok(())
}

#[tokio::test]
async fn commands_leave_a_paused_node_for_the_next_url() -> Result<()> {
    let mut cluster = Cluster::start(create_options().with_node_count(3)).await?;
    let leader = cluster.wait_for_leader().await?;
    let (client, paused) = (cluster.get_client(leader), cluster.list_other_nodes(&[leader])[0]);
    let urls = format!("{},{}", cluster.get_client(paused).url, client.url);
    client.run_task(Method::POST, DOCUMENTS_PATH, &generate_parts(0..1)).await?;
    let _follower = spawn_follower(&cluster, &urls)?;
    wait_for_archive(&cluster).await?;
    let archive_path = wait_for_records(&cluster, "archive", 1).await?.remove(0);
    cluster.pause_node(paused);
    let (paused_at, initial_bytes) = (Instant::now(), archive_path.metadata()?.len());
    client.run_task(Method::POST, DOCUMENTS_PATH, &generate_parts(1..2)).await?;
    cluster.run_command(&["cluster", "status", "--url", &urls]).await?;
    wait_until("the archive grows", async || {
        ensure!(archive_path.metadata()?.len() > initial_bytes);
        Ok(())
    })
    .await?;
    assert!(paused_at.elapsed() < Duration::from_secs(90));
    Ok(())
}

#[tokio::test]
async fn backup_age_grows_after_a_backup_from_a_node_with_a_fast_clock() -> Result<()> {
    let cluster = start_cluster(3).await?;
    let leader = cluster.wait_for_leader().await?;
    let follower = cluster.list_other_nodes(&[leader])[0];
    cluster
        .get_client(leader)
        .run_task(Method::POST, DOCUMENTS_PATH, &generate_parts(0..1))
        .await?;
    cluster.skew_clock(follower, 86_400)?;
    take_backup(&cluster, follower).await?;
    for node in cluster.list_nodes() {
        wait_for_status_number(&cluster, node, "/backupAgeSeconds", |age| (1..3600).contains(&age))
            .await?;
    }
    Ok(())
}

/// Release 0.2.0 sends no version, and would archive a task deletion without its tasks.
#[tokio::test]
async fn archive_refuses_an_old_client_only_from_a_batch_that_it_would_truncate() -> Result<()> {
    let cluster = start_cluster(1).await?;
    let (client, path) = (cluster.get_client(0), "/cluster/archive?batch=0");
    pin_tasks(&client).await?;
    let uid = client.run_task(Method::POST, DOCUMENTS_PATH, &generate_parts(0..5000)).await?;
    client.build_request(Method::GET, path).send().await?.error_for_status()?;
    client.run_task(Method::DELETE, &format!("/tasks?uids={uid}"), &json!({})).await?;
    // More requests than a node has open backups.
    for _ in 0..10 {
        let response = client.get(path).await?;
        assert!(response.body.to_string().contains("too old"), "{}", response.body);
    }
    let request = client.build_request(Method::GET, path).header("Lockstep-Client-Version", 3);
    request.send().await?.error_for_status()?;
    Ok(())
}

#[tokio::test]
async fn restore_knows_a_member_that_joined_after_the_generation() -> Result<()> {
    let mut cluster = start_cluster(3).await?;
    let mut follower = spawn_follower(&cluster, &cluster.get_client(0).url)?;
    wait_for_archive(&cluster).await?;
    let joined = cluster.join_node(0, &[])?;
    cluster.wait_until_all_vote().await?;
    wait_for_archive(&cluster).await?;
    follower.kill().await?;
    assert_restore_is_refused_on_joined_node(cluster, joined).await
}

#[tokio::test]
async fn restore_knows_a_member_that_joined_after_a_backup_without_an_archive() -> Result<()> {
    let mut cluster = start_cluster(3).await?;
    cluster.get_client(0).run_task(Method::POST, DOCUMENTS_PATH, &generate_parts(0..1)).await?;
    take_backup(&cluster, 0).await?;
    let joined = cluster.join_node(0, &[])?;
    cluster.wait_until_all_vote().await?;
    assert_restore_is_refused_on_joined_node(cluster, joined).await
}

async fn assert_restore_is_refused_on_joined_node(
    mut cluster: Cluster,
    joined: usize,
) -> Result<()> {
    (0..4).try_for_each(|node| cluster.wipe_disk(node))?;

    // The command has no `--join`, and its `--peers` lists no founder.
    let (name, directory) = (cluster.get_name(joined), cluster.get_data_directory(joined));
    let peers = format!("--peers={name}={}", cluster.get_peer_address(joined));
    let (path, directory) = (get_backup_path(&cluster), directory.to_string_lossy());
    let restore = ["restore", &path, "--name", &name, &peers, "--data-dir", &directory];
    let error = cluster.run_command(&restore).await.expect_err("the restore was accepted");
    assert!(error.to_string().contains("would form a second, empty cluster"), "{error}");
    Ok(())
}

#[tokio::test]
async fn only_a_restore_under_new_names_needs_a_confirmation() -> Result<()> {
    let mut cluster = start_cluster(1).await?;
    cluster.get_client(0).run_task(Method::POST, DOCUMENTS_PATH, &generate_parts(0..1)).await?;
    take_backup(&cluster, 0).await?;
    cluster.wipe_disk(0)?;
    let path = get_backup_path(&cluster);
    for (name, flag, is_accepted) in [
        (&*cluster.get_name(0), None, true),
        ("refused", None, false),
        ("copy", Some("--separate-cluster"), true),
        ("successor", Some("--others-use-join"), true),
    ] {
        let peers = format!("--peers={name}={}", cluster.get_peer_address(0));
        let directory = format!("{path}-{name}");
        let mut restore = vec!["restore", &path, "--name", name, &peers, "--data-dir", &directory];
        restore.extend(flag);
        let result = cluster.run_command(&restore).await;
        if let Ok(output) = &result {
            assert_eq!(output.contains("Stop every other node"), name != "copy", "{output}");
        }
        let error = result.err();
        assert_eq!(error.is_none(), is_accepted, "{error:?}");
        assert_eq!(Path::new(&directory).exists(), is_accepted);
        assert!(error.is_none_or(|error| error.to_string().contains("--separate-cluster")));
    }
    Ok(())
}

#[tokio::test]
async fn archive_has_the_acknowledged_tasks_that_are_not_applied_yet() -> Result<()> {
    let mut cluster = start_cluster(1).await?;
    let (client, path) = (cluster.get_client(0), get_backup_path(&cluster));
    let mut follower = spawn_follower(&cluster, &client.url)?;
    wait_for_archive(&cluster).await?;
    let uid = client.run_task(Method::POST, DOCUMENTS_PATH, &generate_parts(0..1)).await?;
    let batch_uid = client.wait_for_task(uid).await?["batchUid"].as_u64().context("no batch")?;
    delay_batch(&mut cluster, 0, batch_uid + 1).await?;
    // The payload of the first is a file.
    client.submit_task(Method::POST, DOCUMENTS_PATH, &generate_parts(1..400)).await?;
    let uid = client.submit_task(Method::DELETE, DOCUMENTS_PATH, &json!({})).await?;
    cluster.run_command(&["cluster", "fail-task", &uid.to_string(), "--url", &client.url]).await?;
    let last_uid =
        client.submit_task(Method::POST, DOCUMENTS_PATH, &generate_parts(400..401)).await?;
    let name = cluster.get_name(0);
    wait_until("a copy has the last task", async || {
        let directory = tempfile::tempdir()?;
        let directory = directory.path().to_string_lossy();
        let restore =
            ["restore", &path, "--separate-cluster", "--name", &name, "--data-dir", &directory];
        let output = cluster.run_command(&restore).await?;
        ensure!(parse_number_after(&output, "Recovered tasks up to ")? == last_uid, "{output}");
        Ok(())
    })
    .await?;
    assert!(!is_task_finished(&client.get_json(&format!("/tasks/{last_uid}")).await?));
    follower.kill().await?;
    cluster.wipe_disk(0)?;
    run_on_data_directory(&cluster, 0, &["restore", &path]).await?;
    cluster.verify_convergence().await?;
    client.wait_for_task(last_uid).await?;
    assert_eq!(read_ids(&client).await?, Vec::from_iter(0..401));

    fs::remove_dir_all(Path::new(&path).join("unfinished-tasks"))?;
    cluster.wipe_disk(0)?;
    let error = run_on_data_directory(&cluster, 0, &["restore", &path]).await.unwrap_err();
    assert_eq!(parse_number_after(&error.to_string(), "add `--until-task ")?, uid - 2);
    Ok(())
}

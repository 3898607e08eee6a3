//! A restore needs only the disk of its cluster, and only one intact copy of each task.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use lockstep_verify::{Cluster, Method};
use serde_json::{Value, json};

use crate::backup_history::wait_for_records;
use crate::catalog::*;
use crate::disaster_recovery::{parse_number_after, run_on_data_directory};
use crate::forked_history::add_parts;
use crate::undo::*;
use crate::undo_outcomes::{read_ids, take_backup};

#[tokio::test]
async fn restore_needs_no_disk_for_the_archived_payloads() -> Result<()> {
    const FEED_COUNT: u64 = 40;
    const DOCUMENT_COUNT: u64 = 500;
    const NOTE_BYTES: u64 = 8000;
    let mut cluster = start_cluster(1).await?;
    let (client, path) = (cluster.get_client(0), get_backup_path(&cluster));
    let settings = json!({"searchableAttributes": ["name"]});
    client.run_task(Method::PATCH, "/indexes/catalog/settings", &settings).await?;
    let mut follower = spawn_follower(&cluster, &client.url)?;
    wait_for_archive(&cluster).await?;
    let note = "x".repeat(NOTE_BYTES as usize);
    for price in 1..=FEED_COUNT {
        let build_part = |id| json!({"id": id, "name": "brake pad", "price": price, "note": note});
        let feed = Value::from_iter((0..DOCUMENT_COUNT).map(build_part));
        client.run_task(Method::POST, DOCUMENTS_PATH, &feed).await?;
    }
    wait_for_archive(&cluster).await?;
    follower.kill().await?;

    cluster.wipe_disk(0)?;
    let measure_bytes = || cluster.list_files(0, "").iter().map(|(_, size)| size).sum::<u64>();
    let (command, mut peak_bytes) = (["restore", &path], 0);
    let sample_sizes = async {
        loop {
            peak_bytes = measure_bytes().max(peak_bytes);
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::select! {
        result = run_on_data_directory(&cluster, 0, &command) => result.map(drop)?,
        () = sample_sizes => {}
    }
    let (peak_bytes, archived_bytes) =
        (measure_bytes().max(peak_bytes), FEED_COUNT * DOCUMENT_COUNT * NOTE_BYTES);
    assert!(peak_bytes < archived_bytes / 2, "{peak_bytes} bytes for {archived_bytes} archived");
    cluster.verify_convergence().await?;
    let expected = (0..DOCUMENT_COUNT).map(|id| (id, FEED_COUNT));
    assert!(read_prices(&client, "catalog").await?.into_iter().eq(expected));
    Ok(())
}

pub fn list_files(cluster: &Cluster) -> Result<BTreeSet<PathBuf>> {
    let entries = fs::read_dir(Path::new(&get_backup_path(cluster)).join("files"))?;
    Ok(entries.flatten().map(|entry| entry.path()).collect())
}

/// As in a copy of a bucket whose files were uploaded again after unconfirmed deletions.
#[tokio::test]
async fn files_with_a_suffix_are_restored_and_pruned() -> Result<()> {
    let mut cluster = start_cluster(1).await?;
    let (client, path) = (cluster.get_client(0), get_backup_path(&cluster));
    client.run_task(Method::POST, DOCUMENTS_PATH, &generate_parts(0..100)).await?;
    take_backup(&cluster, 0).await?;
    let unused_path = Path::new(&path).join(format!("files/{}.2", "0".repeat(64)));
    fs::write(&unused_path, "")?;
    client.run_task(Method::POST, DOCUMENTS_PATH, &generate_parts(100..200)).await?;
    cluster
        .run_command(&["backup", &path, "--url", &client.url, "--keep-generations", "1"])
        .await?;
    assert!(!unused_path.exists());
    for file_path in list_files(&cluster)? {
        fs::rename(&file_path, file_path.with_extension("1"))?;
    }
    cluster.wipe_disk(0)?;
    run_on_data_directory(&cluster, 0, &["restore", &path]).await?;
    cluster.verify_convergence().await?;
    assert_eq!(read_ids(&client).await?, Vec::from_iter(0..200));
    Ok(())
}

/// Restores with `flags` while the file `path` is damaged, and returns the output and the ids.
async fn restore_with_damage(
    cluster: &mut Cluster,
    path: &Path,
    flags: &[&str],
) -> Result<(String, Vec<u64>)> {
    let (content, backup_path) = (fs::read(path)?, get_backup_path(cluster));
    cluster.flip_bit(path, 1)?;
    cluster.wipe_disk(0)?;
    let command = [&["restore", &backup_path], flags].concat();
    let output = run_on_data_directory(cluster, 0, &command).await;
    fs::write(path, content)?;
    let output = output?;
    cluster.verify_convergence().await?;
    Ok((output, read_ids(&cluster.get_client(0)).await?))
}

async fn wait_for_checkpoint(cluster: &Cluster, task_uid: u64) -> Result<()> {
    wait_for_status_number(cluster, 0, "/replica/checkpointTaskUid", |uid| uid >= task_uid)
        .await
        .map(drop)
}

#[tokio::test]
async fn restore_replaces_a_damaged_generation_and_names_the_task_before_a_damaged_payload()
-> Result<()> {
    let mut cluster = start_cluster(1).await?;
    let client = cluster.get_client(0);
    add_parts(&cluster, 0, 0..1).await?;
    let mut follower = spawn_follower(&cluster, &client.url)?;
    wait_for_archive(&cluster).await?;
    let uid = add_parts(&cluster, 0, 1..3).await?;
    wait_for_archive(&cluster).await?;
    follower.kill().await?;
    wait_for_checkpoint(&cluster, uid).await?;
    let earlier_files = list_files(&cluster)?;
    take_backup(&cluster, 0).await?;
    let mut generation_files = &list_files(&cluster)? - &earlier_files;
    assert!(generation_files.len() >= 2, "{generation_files:?}");
    let mut follower = spawn_follower(&cluster, &client.url)?;
    wait_for_archive(&cluster).await?;
    let uid = client.run_task(Method::POST, DOCUMENTS_PATH, &generate_parts(3..900)).await?;
    wait_for_archive(&cluster).await?;
    follower.kill().await?;
    let payload_files = &(&list_files(&cluster)? - &earlier_files) - &generation_files;
    generation_files.extend(wait_for_records(&cluster, "generations", 2).await?.pop());

    let mut replaced_count = 0;
    for path in &generation_files {
        let (output, ids) = restore_with_damage(&mut cluster, path, &[]).await?;
        assert_eq!(ids, Vec::from_iter(0..900), "{output}");
        replaced_count += usize::from(output.contains(&format!("{} is corrupt", path.display())));
    }
    // The record, the task state and a file of the checkpoint.
    assert!(replaced_count >= 3, "{replaced_count} of {generation_files:?}");

    let path = payload_files.first().context("the payload is no file")?;
    let error = restore_with_damage(&mut cluster, path, &[]).await.unwrap_err().to_string();
    let until_uid = parse_number_after(&error, "add `--until-task ")?;
    assert_eq!(until_uid, uid - 1, "{error}");
    let flags = ["--until-task", &until_uid.to_string()];
    assert_eq!(restore_with_damage(&mut cluster, path, &flags).await?.1, [0, 1, 2]);
    Ok(())
}

#[tokio::test]
async fn older_generation_replaces_a_damaged_one_only_if_no_task_is_lost() -> Result<()> {
    let mut cluster = start_cluster(1).await?;
    let first_uid = add_parts(&cluster, 0, 0..1).await?;
    take_backup(&cluster, 0).await?;
    let earlier_files = list_files(&cluster)?;
    wait_for_checkpoint(&cluster, add_parts(&cluster, 0, 1..2).await?).await?;
    take_backup(&cluster, 0).await?;
    let mut paths = &list_files(&cluster)? - &earlier_files;
    paths.extend(wait_for_records(&cluster, "generations", 2).await?.pop());
    for path in &paths {
        let error = restore_with_damage(&mut cluster, path, &[]).await.unwrap_err().to_string();
        assert!(error.contains(&format!("{} is corrupt", path.display())), "{error}");
        assert_eq!(parse_number_after(&error, "add `--until-task ")?, first_uid, "{error}");
    }
    Ok(())
}

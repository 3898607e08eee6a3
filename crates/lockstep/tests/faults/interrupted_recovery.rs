//! `restore` and `cluster recover` that end early, or that lack a task.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result};
use lockstep_verify::Method;
use serde_json::json;

use crate::catalog::*;
use crate::disaster_recovery::run_on_data_directory;
use crate::undo::*;
use crate::undo_outcomes::{pin_tasks, read_ids};

#[tokio::test]
async fn incomplete_restore_serves_nothing_and_can_be_repeated() -> Result<()> {
    let mut cluster = start_cluster(1).await?;
    let (client, path) = (cluster.get_client(0), get_backup_path(&cluster));
    save_state_after_write(&mut cluster, 0).await?;
    cluster.verify_convergence().await?;
    let mut follower = spawn_follower(&cluster, &client.url)?;
    wait_for_archive(&cluster).await?;
    client.run_task(Method::POST, DOCUMENTS_PATH, &generate_parts(1..1000)).await?;
    wait_for_archive(&cluster).await?;
    follower.kill().await?;
    cluster.wipe_disk(0)?;

    // The archived payload is copied after the index.
    let files = fs::read_dir(Path::new(&path).join("files"))?.flatten().map(|entry| entry.path());
    let files = files.filter(|file| fs::read(file).is_ok_and(|b| b.starts_with(b"[{")));
    let payload = files
        .max_by_key(|file| file.metadata().map_or(0, |metadata| metadata.len()))
        .context("no payload file")?;
    let content = fs::read(&payload)?;
    fs::remove_file(&payload)?;
    run_on_data_directory(&cluster, 0, &["restore", &path]).await.unwrap_err();
    fs::write(payload, content)?;
    cluster.start_node(0)?;
    assert!(!cluster.wait_for_exit(0).await?.success());
    assert!(cluster.read_log(0)?.contains("incomplete `lockstep restore`"));

    run_on_data_directory(&cluster, 0, &["restore", &path]).await?;
    cluster.verify_convergence().await?;
    assert_eq!(read_ids(&client).await?, Vec::from_iter(0..1000));
    Ok(())
}

#[tokio::test]
async fn recovery_that_stops_between_its_files_leaves_the_old_or_the_new_cluster() -> Result<()> {
    const FILES: [(&str, &str); 2] =
        [("tasks/state.redb", "tasks/founded.redb"), ("raft/log.redb", "raft/founded.redb")];
    let mut cluster = start_cluster(1).await?;
    let (client, directory) = (cluster.get_client(0), cluster.get_data_directory(0).to_owned());
    // The command writes both new files, and then renames both.
    for step_count in 1..=3 {
        let old_id = client.get_json("/cluster").await?["clusterId"].take();
        client
            .run_task(Method::POST, DOCUMENTS_PATH, &generate_parts(step_count..step_count + 1))
            .await?;
        cluster.terminate_node(0).await?;
        let old_contents = FILES.map(|(name, _)| fs::read(directory.join(name)));
        run_on_data_directory(&cluster, 0, &["cluster", "recover"]).await?;
        for ((name, new_name), old_content) in
            FILES.iter().zip(old_contents).skip(usize::from(step_count == 3))
        {
            fs::rename(directory.join(name), directory.join(new_name))?;
            fs::write(directory.join(name), old_content?)?;
        }
        if step_count == 1 {
            fs::remove_file(directory.join(FILES[1].1))?;
        }
        cluster.verify_convergence().await?;
        assert_eq!(client.get_json("/cluster").await?["clusterId"] == old_id, step_count == 1);
        assert_eq!(read_ids(&client).await?, Vec::from_iter(1..=step_count));
    }
    Ok(())
}

#[tokio::test]
async fn search_for_a_task_that_a_recovery_has_lost_is_refused() -> Result<()> {
    let mut cluster = start_cluster(1).await?;
    let client = cluster.get_client(0);
    let older = save_state_after_write(&mut cluster, 0).await?;
    cluster.verify_convergence().await?;
    let settings = json!({"filterableAttributes": ["price"]});
    let lost_uid = client.run_task(Method::PATCH, "/indexes/catalog/settings", &settings).await?;
    wait_for_status_number(&cluster, 0, RETENTION_FLOOR, |floor| floor > lost_uid).await?;
    pin_tasks(&client).await?;
    let path = format!("{DOCUMENTS_PATH}/delete");
    let dependent_uid =
        client.run_task(Method::POST, &path, &json!({"filter": "price = 0"})).await?;
    let kept_uid = client.run_task(Method::POST, DOCUMENTS_PATH, &generate_parts(1..2)).await?;
    cluster.terminate_node(0).await?;
    let indexes = cluster.get_data_directory(0).join("indexes");
    fs::remove_dir_all(&indexes)?;
    fs::rename(older.join("indexes"), indexes)?;

    let output = run_on_data_directory(&cluster, 0, &["cluster", "recover"]).await?;
    assert!(output.contains(&format!("fail without the lost ones: {dependent_uid}.")), "{output}");
    for _ in 0..2 {
        cluster.verify_convergence().await?;
        for (uid, expected_status) in
            [(0, 200), (lost_uid, 503), (dependent_uid, 503), (kept_uid, 200)]
        {
            let response = client.get(&format!("/indexes/catalog/search?minTaskUid={uid}")).await?;
            assert_eq!(response.status, expected_status, "task {uid}: {}", response.body);
        }
        cluster.kill_node(0);
    }
    Ok(())
}

#[tokio::test]
async fn restore_and_recovery_refuse_a_state_above_the_maximum_cluster_version() -> Result<()> {
    let mut cluster = start_cluster(1).await?;
    let (client, path) = (cluster.get_client(0), get_backup_path(&cluster));
    lockstep_verify::wait_until("the cluster version exceeds 4", async || {
        anyhow::ensure!(client.get_json("/cluster").await?["clusterVersion"].as_u64() > Some(4));
        Ok(())
    })
    .await?;
    client.run_task(Method::POST, DOCUMENTS_PATH, &generate_parts(0..1)).await?;
    cluster.run_command(&["backup", &path, "--url", &client.url]).await?;
    for command in [["cluster", "recover"], ["restore", &path]] {
        cluster.terminate_node(0).await?;
        if command[0] == "restore" {
            cluster.wipe_disk(0)?;
        }
        let arguments = [command, ["--max-cluster-version", "4"]].concat();
        let error = run_on_data_directory(&cluster, 0, &arguments).await.unwrap_err();
        assert!(error.to_string().contains("supports versions up to 4"), "{error}");
        run_on_data_directory(&cluster, 0, &command).await?;
        cluster.verify_convergence().await?;
        assert_eq!(read_ids(&client).await?, [0]);
    }
    Ok(())
}

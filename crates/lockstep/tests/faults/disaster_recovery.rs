//! A backup under load, its restore, and the recovery of a cluster that has lost its majority.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use lockstep_verify::{Client, Cluster, Method, WorkloadOptions, wait_until};
use serde_json::{Value, json};

use crate::catalog::*;
use crate::create_options;
use crate::undo::get_backup_path;

/// Runs `command` with the flags that identify `node`, and returns its output.
pub async fn run_on_data_directory(
    cluster: &Cluster,
    node: usize,
    command: &[&str],
) -> Result<String> {
    let name = cluster.get_name(node);
    let peers = format!("{name}={}", cluster.get_peer_address(node));
    let data_directory = cluster.get_data_directory(node).to_string_lossy();
    cluster
        .run_command(
            &[command, &["--name", &name, "--peers", &peers, "--data-dir", &data_directory]]
                .concat(),
        )
        .await
}

pub fn parse_number_after(output: &str, prefix: &str) -> Result<u64> {
    let (_, rest) =
        output.split_once(prefix).with_context(|| format!("no `{prefix}` in {output}"))?;
    Ok(rest.chars().take_while(char::is_ascii_digit).collect::<String>().parse()?)
}

async fn wait_for_digest(client: &Client, task_uid: u64) -> Result<Value> {
    wait_until(&format!("task {task_uid} is the last applied"), async || {
        let mut state = client.get_json("/cluster/digest").await?;
        ensure!(state["lastAppliedTaskUid"] == task_uid, "{state}");
        Ok(state["digest"].take())
    })
    .await
}

/// Starts the empty nodes, and checks the uid gap and that the cluster survives its founder.
async fn verify_new_cluster(cluster: &mut Cluster, founder: usize, output: &str) -> Result<()> {
    let last_uid = parse_number_after(output, "Recovered tasks up to ")?;
    cluster.verify_convergence().await?;
    cluster.wait_until_all_vote().await?;
    cluster.kill_node(founder);
    let client = cluster.get_client(cluster.list_other_nodes(&[founder])[0]);
    let new_uid = client.run_task(Method::POST, DOCUMENTS_PATH, &generate_parts(0..1)).await?;
    assert_eq!(new_uid, parse_number_after(output, "The next task gets uid ")?);
    assert!(new_uid > last_uid + 1_000_000);
    for (min_task_uid, expected_status) in
        [(last_uid, 200), (last_uid + 1, 503), (new_uid - 1, 503), (new_uid, 200)]
    {
        let path =
            format!("/indexes/catalog/search?minTaskUid={min_task_uid}&minTaskTimeoutMs=20000");
        let response = client.get(&path).await?;
        assert_eq!(response.status, expected_status, "{path}: {}", response.body);
    }
    cluster.verify_convergence().await
}

#[tokio::test]
async fn backup_under_load_restores_to_the_same_digest() -> Result<()> {
    let options =
        create_options().with_node_count(3).with_arguments(&["--checkpoint-interval-ms", "200"]);
    let mut cluster = Cluster::start(options).await?;
    let client = cluster.get_client(1);
    client.run_task(Method::POST, "/indexes/archive/documents", &generate_parts(0..30_000)).await?;
    wait_for_status_number(&cluster, 1, RETENTION_FLOOR, |floor| floor > 0).await?;
    let backup_directory = cluster.get_scratch_directory().join("backup");
    let backup_path = backup_directory.to_string_lossy();

    // One task at a time, so that the digest after each is known.
    let digests = std::cell::RefCell::new(BTreeMap::new());
    let is_done = std::cell::Cell::new(false);
    let write_and_search = async {
        for index in (0..).take_while(|_| !is_done.get()) {
            let uid = client
                .submit_task(Method::POST, DOCUMENTS_PATH, &generate_parts(index..index + 20))
                .await?;
            client.get(&format!("/indexes/catalog/search?q=brake&minTaskUid={uid}")).await?;
            let digest = wait_for_digest(&client, uid).await?;
            digests.borrow_mut().insert(uid, digest);
        }
        anyhow::Ok(())
    };
    let back_up_twice = async {
        let mut result = (0, String::new());
        for _ in 0..2 {
            let min_uid = result.0 + 50;
            let uid =
                wait_for_status_number(&cluster, 1, "/lastRegisteredTaskUid", |uid| uid > min_uid)
                    .await?;
            result = (
                uid,
                cluster
                    .run_command(&[
                        "backup",
                        &backup_path,
                        "--url",
                        &client.url,
                        "--keep-generations",
                        "1",
                    ])
                    .await?,
            );
        }
        is_done.set(true);
        Ok(result)
    };
    let ((), (acknowledged_uid, output)) = tokio::try_join!(write_and_search, back_up_twice)?;
    assert!(
        parse_number_after(&output, "Copied ")? * 2 < parse_number_after(&output, " of ")?,
        "{output}"
    );

    cluster.kill_nodes(&cluster.list_nodes());
    let restore = ["restore", &backup_path];
    let error = run_on_data_directory(&cluster, 2, &restore).await.unwrap_err();
    assert!(error.to_string().contains("is not empty"), "{error}");
    for node in cluster.list_nodes() {
        cluster.wipe_disk(node)?;
    }
    let output = run_on_data_directory(&cluster, 2, &restore).await?;
    let last_uid = parse_number_after(&output, "Recovered tasks up to ")?;
    assert!(last_uid >= acknowledged_uid, "{output}");
    cluster.start_node(2)?;
    assert_eq!(
        wait_for_digest(&cluster.get_client(2), last_uid).await?,
        digests.borrow()[&last_uid]
    );
    verify_new_cluster(&mut cluster, 2, &output).await?;

    let file = std::fs::read_dir(backup_directory.join("files"))?.next().context("no file")??;
    cluster.flip_bit(&file.path(), 0)?;
    cluster.wipe_disk(2)?;
    let error = run_on_data_directory(&cluster, 2, &restore).await.unwrap_err();
    assert!(
        error.to_string().contains(&format!("{} is corrupt", file.path().display())),
        "{error}"
    );
    Ok(())
}

#[tokio::test]
async fn cluster_that_lost_three_of_five_nodes_is_rebuilt_from_a_follower() -> Result<()> {
    let mut cluster = Cluster::start(create_options()).await?;
    let workload = cluster.start_workload(WorkloadOptions::default()).await?;
    let leader = cluster.wait_for_leader().await?;
    let followers = cluster.list_other_nodes(&[leader]);
    let survivor = followers[3];
    let client = cluster.get_client(survivor);
    run_update_stream(&client, 200).await?;
    wait_for_status_number(&cluster, survivor, RETENTION_FLOOR, |floor| floor > 0).await?;
    let part = json!({"id": "last", "name": "rotor"});
    let finished_uid = client.run_task(Method::POST, DOCUMENTS_PATH, &json!([part])).await?;
    wait_for_status_number(&cluster, survivor, "/lastAppliedTaskUid", |uid| uid >= finished_uid)
        .await?;
    let finished_task = client.wait_for_task(finished_uid).await?;

    cluster.kill_nodes(&[leader, followers[0], followers[1]]);
    wait_until("writes are refused", async || {
        let response =
            client.send_json(Method::POST, "/indexes/refused/documents", &json!([part])).await?;
        ensure!(response.get_error_code() == "no_quorum", "{}", response.body);
        Ok(())
    })
    .await?;
    drop(workload);
    let error =
        run_on_data_directory(&cluster, survivor, &["cluster", "recover"]).await.unwrap_err();
    assert!(error.to_string().contains("locked by another process"), "{error}");
    for node in cluster.list_other_nodes(&[survivor]) {
        cluster.wipe_disk(node)?;
    }
    cluster.kill_node(survivor);

    let output = run_on_data_directory(&cluster, survivor, &["cluster", "recover"]).await?;
    cluster.start_node(survivor)?;
    verify_new_cluster(&mut cluster, survivor, &output).await?;
    for client in cluster.list_clients() {
        assert_eq!(client.get_json("/indexes/catalog/documents/last").await?, part);
        assert_eq!(client.wait_for_task(finished_uid).await?, finished_task);
    }
    Ok(())
}

#[tokio::test]
async fn restored_cluster_survives_its_founder_once_it_shows_three_voters() -> Result<()> {
    let mut cluster = Cluster::start(create_options().with_node_count(3)).await?;
    let (client, path) = (cluster.get_client(0), get_backup_path(&cluster));
    client.run_task(Method::POST, DOCUMENTS_PATH, &generate_parts(0..1)).await?;
    cluster.run_command(&["backup", &path, "--url", &client.url]).await?;
    (0..3).try_for_each(|node| cluster.wipe_disk(node))?;
    run_on_data_directory(&cluster, 0, &["restore", &path]).await?;
    cluster.start_node(0)?;
    cluster.wait_until_fresh(&[0]).await?;
    for node in [1, 2] {
        cluster.start_node(node)?;
        // This lengthens the joint configuration, in which the founder is indispensable.
        cluster.slow_disk(node, Duration::from_millis(150))?;
    }
    wait_until("the status shows three voters", async || {
        let status = client.get_json("/cluster").await?;
        let members = status["members"].as_array().context("no members")?;
        ensure!(members.iter().filter(|it| it["role"] != "learner").count() == 3, "{status}");
        Ok(())
    })
    .await?;
    cluster.kill_node(0);
    (1..3).try_for_each(|node| cluster.slow_disk(node, Duration::ZERO))?;
    let (client, parts) = (cluster.get_client(1), generate_parts(1..2));
    let write_part = async || client.run_task(Method::POST, DOCUMENTS_PATH, &parts).await;
    wait_until("a write succeeds", write_part).await.map(drop)
}

#[tokio::test]
async fn recovery_on_a_joined_node_is_refused_until_the_others_use_join() -> Result<()> {
    for is_restore in [false, true] {
        let mut cluster = Cluster::start(create_options().with_node_count(3)).await?;
        let survivor = cluster.join_node(0, &[])?;
        cluster.wait_until_all_vote().await?;
        let (client, path) = (cluster.get_client(survivor), get_backup_path(&cluster));
        client.run_task(Method::POST, DOCUMENTS_PATH, &generate_parts(0..10)).await?;
        cluster.verify_convergence().await?;
        cluster.run_command(&["backup", &path, "--url", &client.url]).await?;
        cluster.kill_nodes(&cluster.list_nodes());
        (0..3 + usize::from(is_restore)).try_for_each(|node| cluster.wipe_disk(node))?;

        let join_flag = format!("--join={}", cluster.get_peer_address(0));
        let mut command =
            if is_restore { vec!["restore", &path] } else { vec!["cluster", "recover"] };
        command.push(&join_flag);
        let error = run_on_data_directory(&cluster, survivor, &command).await.unwrap_err();
        let address = cluster.get_peer_address(survivor).to_string();
        assert!(error.to_string().contains(&format!("add `--join {address}`")), "{error}");

        (0..3).for_each(|node| cluster.add_arguments(node, &["--join", &address]));
        command.push("--others-use-join");
        let output = run_on_data_directory(&cluster, survivor, &command).await?;
        cluster.start_node(survivor)?;
        verify_new_cluster(&mut cluster, survivor, &output).await?;
    }
    Ok(())
}

#[tokio::test]
async fn second_restore_to_a_later_task_starts_at_a_higher_uid() -> Result<()> {
    let mut cluster = Cluster::start(create_options().with_node_count(1)).await?;
    let (client, path) = (cluster.get_client(0), get_backup_path(&cluster));
    let mut task_uids = Vec::new();
    for delay_seconds in [0, 5] {
        tokio::time::sleep(Duration::from_secs(delay_seconds)).await;
        task_uids.push(client.run_task(Method::POST, DOCUMENTS_PATH, &generate_parts(0..1)).await?);
        cluster.run_command(&["backup", &path, "--url", &client.url]).await?;
    }
    let mut first_uids = Vec::new();
    for task_uid in task_uids {
        cluster.wipe_disk(0)?;
        // The gap grows once per second.
        tokio::time::sleep(Duration::from_millis(1100)).await;
        let command = ["restore", &path, "--until-task", &task_uid.to_string()];
        let output = run_on_data_directory(&cluster, 0, &command).await?;
        first_uids.push(parse_number_after(&output, "The next task gets uid ")?);
    }
    assert!(first_uids[0] < first_uids[1], "{first_uids:?}");
    Ok(())
}

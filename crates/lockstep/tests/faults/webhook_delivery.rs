//! Webhooks are delivered at least once across leader changes, and never from before a restore.

use anyhow::Result;
use lockstep_verify::{Cluster, Method, wait_until};
use serde_json::json;

use crate::catalog::*;
use crate::create_options;
use crate::disaster_recovery::run_on_data_directory;
use crate::forked_history::add_parts;
use crate::undo::{get_backup_path, spawn_follower, wait_for_archive};
use crate::webhook_receiver::{ALLOW_LOOPBACK, Receiver};

#[tokio::test]
async fn receiver_gets_every_task_across_leader_kills() -> Result<()> {
    let mut cluster =
        Cluster::start(create_options().with_node_count(3).with_arguments(&[ALLOW_LOOPBACK]))
            .await?;
    let receiver = Receiver::start("127.0.0.1").await?;
    receiver.register_webhook(&cluster.get_client(0), json!({})).await?;
    // The leader dies with a request in progress, after a refused one, and after an acknowledged one.
    for status in [0, 503, 204] {
        let leader = cluster.wait_for_leader().await?;
        receiver.set_response(status, "");
        let request_count = receiver.list_requests().len();
        add_parts(&cluster, leader, 0..20).await?;
        receiver.wait_for_requests(request_count + 1).await?;
        cluster.kill_node(leader);
        receiver.set_response(204, "");
        let client = cluster.get_client(cluster.list_other_nodes(&[leader])[0]);
        let write =
            async || client.run_task(Method::POST, DOCUMENTS_PATH, &generate_parts(0..1)).await;
        let last_uid = wait_until("a write succeeds", write).await?;
        receiver.wait_for_task(last_uid, 204).await?;
        assert_eq!(receiver.list_acknowledged_uids(), (0..=last_uid).collect());
        cluster.verify_convergence().await?;
    }
    Ok(())
}

/// Returns one node with a webhook whose receiver answers 503.
async fn start_with_failing_receiver(arguments: &[&str]) -> Result<(Cluster, Receiver)> {
    let options = create_options().with_node_count(1).with_arguments(&[ALLOW_LOOPBACK]);
    let cluster = Cluster::start(options.with_arguments(arguments)).await?;
    let receiver = Receiver::start("127.0.0.1").await?;
    receiver.set_response(503, "");
    receiver.register_webhook(&cluster.get_client(0), json!({})).await?;
    Ok((cluster, receiver))
}

#[tokio::test]
async fn receiver_gets_the_tasks_that_a_client_has_deleted() -> Result<()> {
    let (mut cluster, receiver) = start_with_failing_receiver(&[]).await?;
    let client = cluster.get_client(0);
    add_parts(&cluster, 0, 0..10).await?;
    let uid = client.run_task(Method::DELETE, "/tasks?uids=0,1,4,5,9", &json!({})).await?;
    assert_eq!(client.get("/tasks/4").await?.status, 404);
    cluster.terminate_node(0).await?;
    receiver.set_response(204, "");
    cluster.verify_convergence().await?;
    receiver.wait_for_task(uid, 204).await?;
    let requests = receiver.list_requests().into_iter().filter(|request| request.status == 204);
    let uids = Vec::from_iter(requests.flat_map(|it| it.tasks).map(|task| task["uid"].clone()));
    assert_eq!(uids, Vec::from_iter(0..=uid));
    Ok(())
}

#[tokio::test]
async fn receiver_is_told_how_many_tasks_were_pruned() -> Result<()> {
    let (mut cluster, receiver) = start_with_failing_receiver(&["--max-task-history", "5"]).await?;
    let uid = add_parts(&cluster, 0, 0..20).await?;
    receiver.set_response(204, "");
    receiver.wait_for_task(uid, 204).await?;
    let requests = receiver.list_requests().into_iter().filter(|request| request.status == 204);
    let headers = requests.filter_map(|it| it.headers.get("lockstep-missed-tasks").cloned());
    let missed_count: usize =
        headers.map(|it| it.to_str().unwrap().parse::<usize>().unwrap()).sum();
    assert!(missed_count >= 14, "{missed_count}");
    assert_eq!(missed_count + receiver.list_acknowledged_uids().len(), 20);
    cluster.verify_convergence().await
}

#[tokio::test]
async fn receiver_with_a_small_body_limit_gets_every_task() -> Result<()> {
    let (mut cluster, receiver) = start_with_failing_receiver(&[]).await?;
    receiver.max_body_bytes.get_or_init(|| 1500);
    add_parts(&cluster, 0, 0..20).await?;
    let words = json!(Vec::from_iter((0..500).map(|number| format!("word{number}"))));
    let path = "/indexes/catalog/settings/stop-words";
    let large_uid = cluster.get_client(0).run_task(Method::PUT, path, &words).await?;
    let last_uid = add_parts(&cluster, 0, 20..40).await?;
    receiver.set_response(204, "");
    receiver.wait_for_task(last_uid, 204).await?;
    assert_eq!(receiver.list_acknowledged_uids(), (0..=last_uid).collect());
    let requests = receiver.list_requests().into_iter().filter(|request| request.status == 204);
    for task in requests.flat_map(|request| request.tasks) {
        assert_eq!(task["details"] == json!({}), task["uid"] == large_uid, "{task}");
    }
    cluster.verify_convergence().await
}

#[tokio::test]
async fn receiver_with_a_small_body_limit_gets_a_task_with_a_long_error() -> Result<()> {
    let (mut cluster, receiver) = start_with_failing_receiver(&[]).await?;
    receiver.max_body_bytes.get_or_init(|| 1500);
    receiver.set_response(204, "");
    add_parts(&cluster, 0, 0..1).await?;
    let deletion = json!({"filter": format!("{} = 1", "ü".repeat(5000))});
    let path = "/indexes/catalog/documents/delete";
    let task = cluster.get_client(0).send_json(Method::POST, path, &deletion).await?;
    let uid = task.into_success()?["taskUid"].as_u64().unwrap();
    let error = &receiver.wait_for_task(uid, 204).await?.tasks[0]["error"];
    assert_eq!(error["code"], "invalid_document_filter");
    assert!(error["message"].as_str().unwrap().contains("üü"), "{error}");
    receiver.wait_for_task(add_parts(&cluster, 0, 1..2).await?, 204).await?;
    cluster.verify_convergence().await
}

#[tokio::test]
async fn restored_copy_sends_only_its_own_tasks() -> Result<()> {
    let mut cluster =
        Cluster::start(create_options().with_node_count(1).with_arguments(&[ALLOW_LOOPBACK]))
            .await?;
    let (client, receiver) = (cluster.get_client(0), Receiver::start("127.0.0.1").await?);
    receiver.set_response(500, "");
    receiver.register_webhook(&client, json!({})).await?;
    add_parts(&cluster, 0, 0..3).await?;
    let backup_path = cluster.get_scratch_directory().join("backup").display().to_string();
    cluster.run_command(&["backup", &backup_path, "--url", &client.url]).await?;
    cluster.kill_node(0);
    cluster.wipe_disk(0)?;
    run_on_data_directory(&cluster, 0, &["restore", &backup_path]).await?;
    receiver.set_response(204, "");
    cluster.verify_convergence().await?;
    let uid = add_parts(&cluster, 0, 3..4).await?;
    receiver.wait_for_task(uid, 204).await?;
    assert_eq!(receiver.list_acknowledged_uids(), [uid].into());
    Ok(())
}

#[tokio::test]
async fn restore_has_the_newest_webhooks_and_a_separate_copy_has_none() -> Result<()> {
    let mut cluster =
        Cluster::start(create_options().with_node_count(1).with_arguments(&[ALLOW_LOOPBACK]))
            .await?;
    let (client, receiver) = (cluster.get_client(0), Receiver::start("127.0.0.1").await?);
    let build_headers = |token: &str| json!({"X-Token": token});
    let deleted_path = receiver.register_webhook(&client, build_headers("deleted")).await?;
    let changed_path = receiver.register_webhook(&client, build_headers("old")).await?;
    let mut follower = spawn_follower(&cluster, &client.url)?;
    wait_for_archive(&cluster).await?;
    client.build_request(Method::DELETE, &deleted_path).send().await?.error_for_status()?;
    let change = json!({"headers": build_headers("changed")});
    client.send_json(Method::PATCH, &changed_path, &change).await?.into_success()?;
    receiver.register_webhook(&client, build_headers("created")).await?;
    let expected = client.get_json("/webhooks").await?["results"].take();
    assert!(expected.to_string().contains("changed"), "{expected}");
    wait_for_archive(&cluster).await?;
    follower.kill().await?;

    let path = get_backup_path(&cluster);
    let list_definitions = |webhooks: &serde_json::Value| {
        let webhooks = webhooks.as_array().into_iter().flatten();
        Vec::from_iter(webhooks.map(|it| (it["uuid"].clone(), it["headers"].clone())))
    };
    for (flags, expected) in [(&[][..], expected), (&["--separate-cluster"], json!([]))] {
        cluster.wipe_disk(0)?;
        run_on_data_directory(&cluster, 0, &[&["restore", &path], flags].concat()).await?;
        cluster.verify_convergence().await?;
        let actual = client.get_json("/webhooks").await?["results"].take();
        assert_eq!(list_definitions(&actual), list_definitions(&expected));
    }
    Ok(())
}

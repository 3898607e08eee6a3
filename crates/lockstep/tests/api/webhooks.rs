//! The `/webhooks` routes, and deliveries to receivers on loopback.

use anyhow::{Context, Result, ensure};
use lockstep_verify::{Client, Cluster, Method, wait_until};
use serde_json::{Value, json};

use crate::support::*;
use crate::webhook_receiver::{ALLOW_LOOPBACK, Receiver};

const SECRET: &str = "Bearer secret-of-the-receiver";

async fn add_part(client: &Client, id: u64) -> Result<u64> {
    client.run_task(Method::POST, DOCUMENTS_PATH, &json!([{"id": id}])).await
}

/// No task finishes in this test, so nothing is sent.
#[tokio::test]
async fn definitions_are_validated_merged_and_masked() -> Result<()> {
    let (_cluster, client) = start_cluster(1, &[ALLOW_LOOPBACK]).await?;
    let receiver = Receiver::start("127.0.0.1").await?;
    let url = &receiver.url;
    let path = receiver
        .register_webhook(&client, json!({"authorization": "TOKEN", "referer": "a"}))
        .await?;
    let mut expected = json!({
        "uuid": path.strip_prefix("/webhooks/"), "isEditable": true, "url": url,
        "headers": {"authorization": "XXX...", "referer": "a"},
    });
    assert_eq!(client.get_json("/webhooks").await?, json!({"results": [expected]}));
    let patch =
        json!({"headers": {"Authorization": "UPDATED TOKEN", "referer": null, "x-shop": "7"}});
    expected["headers"] = json!({"Authorization": "UPXXXX...", "x-shop": "7"});
    assert_eq!(client.send_json(Method::PATCH, &path, &patch).await?.into_success()?, expected);
    assert_eq!(client.get_json(&path).await?, expected);

    let add_header = async |index: usize| {
        let patch = json!({"headers": {format!("x-{index}"): "1"}});
        client.send_json(Method::PATCH, &path, &patch).await?.into_success()
    };
    futures::future::try_join_all((0..8).map(add_header)).await?;
    assert_eq!(client.get_json(&path).await?["headers"].as_object().map(|it| it.len()), Some(10));

    let many_headers = Value::from_iter((0..201).map(|index| (format!("x-{index}"), "1")));
    for (body, code) in [
        (json!({}), "invalid_webhook_url"),
        (json!({"url": "/hook"}), "invalid_webhook_url"),
        (json!({"url": "ftp://127.0.0.1/"}), "invalid_webhook_url"),
        (json!({"url": url.replace("127.0.0.1", "127.0.0.2")}), "invalid_webhook_url"),
        (json!({"url": url, "headers": {"a b": "1"}}), "invalid_webhook_headers"),
        (json!({"url": url, "headers": {"a": "1\r\nb: 2"}}), "invalid_webhook_headers"),
        (json!({"url": url, "headers": {"Content-Length": "1"}}), "invalid_webhook_headers"),
        (json!({"url": url, "headers": {"a": "1".repeat(40_000)}}), "invalid_webhook_headers"),
        (json!({"url": url, "headers": many_headers}), "invalid_webhook_headers"),
        (json!({"url": url, "uuid": "1"}), "immutable_webhook_uuid"),
        (json!({"url": url, "isEditable": false}), "immutable_webhook_is_editable"),
    ] {
        assert_error(&client.send_json(Method::POST, "/webhooks", &body).await?, 400, code);
    }
    for _ in 1..20 {
        receiver.register_webhook(&client, Value::Null).await?;
    }
    let response = client.send_json(Method::POST, "/webhooks", &json!({"url": url})).await?;
    assert_error(&response, 400, "invalid_webhooks");
    assert_error(&client.get("/webhooks/1").await?, 400, "invalid_webhook_uuid");
    assert_eq!(client.send_json(Method::DELETE, &path, &json!({})).await?.status, 204);
    for method in [Method::GET, Method::PATCH, Method::DELETE] {
        assert_error(&client.send_json(method, &path, &json!({})).await?, 404, "webhook_not_found");
    }
    assert!(receiver.list_requests().is_empty());
    Ok(())
}

#[tokio::test]
async fn each_receiver_gets_the_finished_tasks_whatever_the_others_do() -> Result<()> {
    let mut receivers = Vec::new();
    for address in ["127.0.0.1", "127.0.0.1", "127.0.0.1", "127.0.0.1", "127.0.0.2"] {
        receivers.push(Receiver::start(address).await?);
    }
    let [healthy, silent, failing, redirecting, forbidden] = &receivers[..] else { unreachable!() };
    let (_cluster, client) = start_cluster(1, &[ALLOW_LOOPBACK]).await?;
    add_part(&client, 0).await?;
    silent.set_response(0, "");
    failing.set_response(500, "");
    redirecting.set_response(307, &forbidden.url);
    let mut paths = Vec::new();
    for receiver in [healthy, silent, failing, redirecting] {
        paths.push(receiver.register_webhook(&client, json!({"Authorization": SECRET})).await?);
    }
    let uid = add_part(&client, 1).await?;
    let failed_uid =
        client.submit_task(Method::POST, DOCUMENTS_PATH, &json!([{"name": "no id"}])).await?;
    for uid in [uid, failed_uid] {
        let request = healthy.wait_for_task(uid, 204).await?;
        assert_eq!(request.tasks, [client.wait_for_task(uid).await?]);
        assert_eq!(request.headers["authorization"], SECRET);
        assert_eq!(request.headers["content-type"], "application/x-ndjson");
    }
    silent.wait_for_task(uid, 0).await?;
    for receiver in [failing, redirecting] {
        receiver.wait_for_requests(3).await?;
    }
    let metrics = client.build_request(Method::GET, "/metrics").send().await?.text().await?;
    let uuid = paths[2].replace("/webhooks/", "");
    assert!(
        metrics.contains(&format!("webhook_backlog_tasks{{webhook=\"{uuid}\"}} 2")),
        "{metrics}"
    );

    let mut last_uid = 0;
    for id in 2..30 {
        last_uid = add_part(&client, id).await?;
        healthy.wait_for_task(last_uid, 204).await?;
    }
    client.send_json(Method::DELETE, &paths[0], &json!({})).await?;
    failing.set_response(204, "");
    assert!(failing.wait_for_task(last_uid, 204).await?.tasks.len() > 1);
    assert_eq!(failing.list_acknowledged_uids(), (uid..=last_uid).collect());
    assert_eq!(healthy.list_requests().len(), (uid..=last_uid).count());

    let other_origin = Receiver::start("127.0.0.1").await?;
    redirecting.set_response(308, &other_origin.url);
    let request = other_origin.wait_for_task(add_part(&client, 30).await?, 204).await?;
    assert!(!request.headers.contains_key("authorization"));
    assert!(forbidden.list_requests().is_empty());
    assert_eq!(healthy.list_acknowledged_uids().last(), Some(&last_uid));
    Ok(())
}

#[tokio::test]
async fn secrets_reach_no_file_and_outlast_a_rotation_of_the_master_key() -> Result<()> {
    let (receiver, flag_receiver) =
        (Receiver::start("127.0.0.1").await?, Receiver::start("127.0.0.1").await?);
    let flags =
        ["--task-webhook-url", &flag_receiver.url, "--task-webhook-authorization-header", SECRET];
    let mut cluster = Cluster::create(create_options(1, &[ALLOW_LOOPBACK])).await?;
    cluster.add_arguments(0, &flags);
    cluster.start_node(0)?;
    let client = cluster.get_client(0);
    let flag_path = "/webhooks/00000000-0000-0000-0000-000000000000";
    let webhook =
        wait_until("the flags are logged", async || client.get_json(flag_path).await).await?;
    assert_eq!(webhook["isEditable"], false);
    assert_error(
        &client.send_json(Method::DELETE, flag_path, &json!({})).await?,
        400,
        "immutable_webhook",
    );
    let path = receiver.register_webhook(&client, json!({"x-token": SECRET})).await?;
    let uid = add_part(&client, 1).await?;
    assert_eq!(flag_receiver.wait_for_task(uid, 204).await?.headers["authorization"], SECRET);

    let new_key = "the-next-master-key-of-the-test";
    let client = replace_credential(&client, Some(new_key))?;
    cluster.remove_arguments(0, &flags);
    cluster.add_arguments(0, &["--master-key", new_key]);
    cluster.add_arguments(0, &["--previous-master-key", MASTER_KEY]);
    cluster.restart_node(0)?;
    wait_until("the webhook is encrypted again", async || {
        ensure!(cluster.read_log(0)?.contains("encrypted a webhook with the master key"));
        ensure!(client.get(flag_path).await?.status == 404);
        Ok(())
    })
    .await?;
    cluster.remove_arguments(0, &["--previous-master-key", MASTER_KEY]);
    cluster.restart_node(0)?;
    wait_until("the node is fresh", async || client.get_json("/health/fresh").await).await?;
    assert_eq!(
        receiver.wait_for_task(add_part(&client, 2).await?, 204).await?.headers["x-token"],
        SECRET
    );

    // After the loss of the master key, the tasks wait until the definition is sent again.
    cluster.remove_arguments(0, &["--master-key", new_key]);
    cluster.restart_node(0)?;
    cluster.wait_until_fresh(&[0]).await?;
    let client = cluster.get_client(0);
    let uid = add_part(&client, 3).await?;
    let origin = receiver.url.strip_suffix("/hook").context("no path")?;
    assert_eq!(client.get_json(&path).await?["url"], origin);
    client.send_json(Method::PATCH, &path, &json!({"url": receiver.url})).await?.into_success()?;
    receiver.wait_for_task(uid, 204).await?;

    cluster.terminate_node(0).await?;
    let mut contents = vec![cluster.read_log(0)?.into_bytes()];
    for (path, _) in cluster.list_files(0, "") {
        contents.push(std::fs::read(path)?);
    }
    let contains =
        |text: &str| contents.iter().any(|it| String::from_utf8_lossy(it).contains(text));
    assert!(contains(origin) && !contains("secret-of-the-receiver") && !contains("/hook"));
    Ok(())
}

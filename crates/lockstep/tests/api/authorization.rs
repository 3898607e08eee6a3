//! API keys on every route.

use anyhow::{Result, ensure};
use lockstep_verify::{Method, wait_until};
use serde_json::json;

use crate::support::*;

const PUBLIC_PATHS: &[&str] = &["/", "/health", "/health/fresh", "/openapi.json"];

/// The paths below which an index-scoped key with all actions has access.
const INDEX_SCOPED_PREFIXES: &[&str] = &[
    "/indexes",
    "/swap-indexes",
    "/changes",
    "/multi-search",
    "/stats",
    "/tasks",
    "/batches",
    "/chats/{workspace}/chat/",
];

fn is_search_path(path: &str) -> bool {
    ["/search", "/multi-search", "}/facet-search", "/similar", "/completions"]
        .iter()
        .any(|suffix| path.ends_with(suffix))
}

/// The expected access is stated here, independently of the actions in the route table.
#[tokio::test]
async fn every_route_checks_its_credential() -> Result<()> {
    let (mut cluster, master) = start_cluster(1, &[]).await?;
    let anonymous = replace_credential(&master, None)?;
    let wrong_key = replace_credential(&master, Some("wrong"))?;
    let search_key = create_key(&master, &["search"], &["*"]).await?;
    let search_key = replace_credential(&master, search_key["key"].as_str())?;
    let scoped_key = create_key(&master, &["*"], &["own*"]).await?;
    let scoped_key = replace_credential(&master, scoped_key["key"].as_str())?;

    let document = anonymous.get_json("/openapi.json").await?;
    let paths = document["paths"].as_object().unwrap();
    assert!(paths.len() > 60);
    for (template, operations) in paths {
        let is_public =
            PUBLIC_PATHS.contains(&template.as_str()) || template.starts_with("/console/");
        let is_scoped = INDEX_SCOPED_PREFIXES.iter().any(|prefix| template.starts_with(prefix));
        let cases = [
            (&anonymous, "own", false, 401),
            (&wrong_key, "own", false, 403),
            (&search_key, "own", is_search_path(template), 403),
            (&scoped_key, "own", is_scoped, 403),
            (&scoped_key, "other", is_scoped && !template.contains("{indexUid}"), 403),
        ];
        for method in operations.as_object().unwrap().keys() {
            for (client, index_uid, is_allowed, refusal_status) in cases {
                let path = template.replace("{indexUid}", index_uid).replace(['{', '}'], "");
                // The body of a stream never ends.
                let request = client.build_request(method.to_uppercase().parse()?, &path);
                let status = request.json(&json!({})).send().await?.status().as_u16();
                let refusal = Some(status).filter(|status| matches!(status, 401 | 403 | 500));
                let expected = Some(refusal_status).filter(|_| !is_public && !is_allowed);
                assert_eq!(refusal, expected, "{method} {path}");
            }
        }
    }
    cluster.verify_convergence().await
}

#[tokio::test]
async fn scoped_key_neither_sees_nor_changes_other_indexes() -> Result<()> {
    let (mut cluster, master) = start_cluster(1, &[]).await?;
    let other_task_uid = load_parts(&master).await?;
    let key = create_key(&master, &["*"], &["own"]).await?;
    let scoped = replace_credential(&master, key["key"].as_str())?;
    scoped.run_task(Method::POST, "/indexes", &json!({"uid": "own"})).await?;

    for path in ["/indexes", "/stats", "/tasks", "/batches"] {
        let listing = scoped.get_json(path).await?.to_string();
        assert!(listing.contains("own") && !listing.contains("parts"), "{path}: {listing}");
    }
    assert_error(&scoped.get(&format!("/tasks/{other_task_uid}")).await?, 404, "task_not_found");
    assert_error(&scoped.get("/batches/0").await?, 404, "batch_not_found");
    for (method, path, body) in [
        (Method::POST, "/indexes", json!({"uid": "new"})),
        (Method::PATCH, "/indexes/own", json!({"uid": "new"})),
        (Method::POST, "/swap-indexes", json!([{"indexes": ["own", "parts"]}])),
        (Method::POST, "/multi-search", json!({"queries": [{"indexUid": "parts"}]})),
    ] {
        assert_error(&scoped.send_json(method, path, &body).await?, 403, "invalid_api_key");
    }
    let federated = json!({"federation": {"facetsByIndex": {"parts": ["name"]}}, "queries": [{"indexUid": "own"}]});
    assert_error(
        &scoped.send_json(Method::POST, "/multi-search", &federated).await?,
        403,
        "invalid_api_key",
    );
    let deletion_uid = scoped.submit_task(Method::DELETE, "/tasks?uids=*", &json!({})).await?;
    assert_eq!(master.wait_for_task(deletion_uid).await?["details"]["deletedTasks"], 1);
    master.get_json(&format!("/tasks/{other_task_uid}")).await?;
    cluster.verify_convergence().await
}

#[tokio::test]
async fn key_without_index_creation_cannot_create_an_index_implicitly() -> Result<()> {
    let (mut cluster, master) = start_cluster(1, &[]).await?;
    let key = create_key(&master, &["documents.add"], &["*"]).await?;
    let writer = replace_credential(&master, key["key"].as_str())?;
    let task_uid = writer.submit_task(Method::POST, DOCUMENTS_PATH, &json!([{"id": 1}])).await?;
    assert_eq!(master.wait_for_task(task_uid).await?["error"]["code"], "index_not_found");
    cluster.verify_convergence().await
}

#[tokio::test]
async fn key_changes_hold_on_every_node_once_acknowledged() -> Result<()> {
    let (mut cluster, master) = start_cluster(3, &[]).await?;
    load_parts(&master).await?;
    for _ in 0..10 {
        let key = create_key(&master, &["search"], &["parts"]).await?;
        let value = key["key"].as_str().unwrap();
        for client in cluster.list_clients() {
            replace_credential(&client, Some(value))?.get_json(SEARCH_PATH).await?;
        }
        master
            .send_json(Method::DELETE, &format!("/keys/{value}"), &json!({}))
            .await?
            .into_success()?;
        for client in cluster.list_clients() {
            let response = replace_credential(&client, Some(value))?.get(SEARCH_PATH).await?;
            assert_error(&response, 403, "invalid_api_key");
        }
    }
    cluster.verify_convergence().await
}

#[tokio::test]
async fn key_expires_and_deleted_default_keys_stay_deleted() -> Result<()> {
    let (mut cluster, master) = start_cluster(1, &[]).await?;
    let keys = master.get_json("/keys").await?;
    assert_eq!(keys["results"][0]["name"], "Default Search API Key");
    let path = format!("/keys/{}", keys["results"][0]["uid"].as_str().unwrap());
    master.send_json(Method::DELETE, &path, &json!({})).await?.into_success()?;
    let definition = json!({"actions": ["version"], "indexes": ["*"], "expiresAt": "2100-01-01"});
    let key = master.send_json(Method::POST, "/keys", &definition).await?.into_success()?;
    let client = replace_credential(&master, key["key"].as_str())?;
    let expected_keys = master.get_json("/keys").await?;
    assert_eq!(expected_keys["total"], keys["total"]);

    cluster.restart_node(0)?;
    cluster.wait_until_fresh(&[0]).await?;
    assert_eq!(master.get_json("/keys").await?, expected_keys);
    client.get_json("/version").await?;
    cluster.skew_clock(0, 100 * 365 * 86_400)?;
    wait_until("the key has expired", async || {
        ensure!(client.get("/version").await?.status == 403);
        Ok(())
    })
    .await?;
    cluster.verify_convergence().await
}

#[tokio::test]
async fn logs_are_json_and_contain_no_secret() -> Result<()> {
    const CLUSTER_SECRET: &str = "cluster-secret-of-the-api-tests";
    let arguments =
        ["--log-level", "trace", "--log-format", "json", "--cluster-secret", CLUSTER_SECRET];
    let (mut cluster, master) = start_cluster(1, &arguments).await?;
    load_parts(&master).await?;
    let key = create_key(&master, &["search"], &["*"]).await?;
    let value = key["key"].as_str().unwrap();
    master.get_json(&format!("/keys/{value}")).await?;
    replace_credential(&master, Some(value))?.get_json(SEARCH_PATH).await?;

    let log = cluster.read_log(0)?;
    assert!(log.contains(r#""route":"/keys/{uidOrKey}""#));
    for secret in [MASTER_KEY, CLUSTER_SECRET, value] {
        assert!(!log.contains(secret));
    }
    for line in log.split_inclusive('\n').filter(|line| line.ends_with('\n')) {
        assert!(serde_json::from_str::<serde_json::Value>(line)?["level"].is_string());
    }
    cluster.verify_convergence().await
}

#[tokio::test]
async fn restarted_node_gives_a_deleted_key_no_newer_state_and_no_effect() -> Result<()> {
    let (mut cluster, _) = start_cluster(3, &["--read-barrier-timeout-ms", "60000"]).await?;
    let leader = cluster.wait_for_leader().await?;
    let (restarted, voter) = ((leader + 1) % 3, (leader + 2) % 3);
    let (master, restarted_master) = (cluster.get_client(leader), cluster.get_client(restarted));
    let old_key = create_key(&restarted_master, &["*"], &["*"]).await?;
    let client = replace_credential(&restarted_master, old_key["key"].as_str())?;
    load_parts(&client).await?;
    cluster.terminate_node(restarted).await?;
    let (key_path, body) = (format!("/keys/{}", old_key["uid"].as_str().unwrap()), json!({}));
    master.send_json(Method::DELETE, &key_path, &body).await?.into_success()?;
    let new_key = create_key(&master, &["*"], &["*"]).await?;
    cluster.pause_node(leader);
    cluster.pause_node(voter);
    cluster.start_node(restarted)?;
    wait_until("the node searches with its last known keys", async || {
        client.get_json(SEARCH_PATH).await
    })
    .await?;

    let member_path = format!("/cluster/members/{}", cluster.get_client(voter).name);
    let resume_majority = async {
        // Exceeds `KEY_BARRIER_TIMEOUT`, so the requests are authorized with the old keys.
        tokio::time::sleep(std::time::Duration::from_millis(700)).await;
        cluster.resume_node(leader);
        cluster.resume_node(voter);
        Ok(())
    };
    let (keys, tasks, removal, ()) = tokio::try_join!(
        client.get("/keys"),
        client.get("/tasks"),
        client.send_json(Method::DELETE, &member_path, &body),
        resume_majority,
    )?;
    assert!(!keys.body.to_string().contains(new_key["key"].as_str().unwrap()));
    assert_ne!(tasks.parse_header("Lockstep-Stale"), Some(false));
    assert!(matches!(removal.status, 403 | 503), "{} {}", removal.status, removal.body);
    Ok(())
}

#[tokio::test]
async fn cluster_update_without_a_majority_requires_the_master_key() -> Result<()> {
    let (mut cluster, _) = start_cluster(3, &[]).await?;
    let master = cluster.get_client(0);
    let key = create_key(&master, &["*"], &["*"]).await?;
    let client = replace_credential(&master, key["key"].as_str())?;
    let (path, body) = ("/cluster/trust-disk", json!({}));
    assert_ne!(client.send_json(Method::POST, path, &body).await?.status, 503);
    cluster.kill_node(1);
    cluster.kill_node(2);
    wait_until("the lease expires", async || {
        ensure!(master.get("/health/fresh").await?.status == 503);
        Ok(())
    })
    .await?;
    assert_error(&client.send_json(Method::POST, path, &body).await?, 503, "no_quorum");
    assert_ne!(master.send_json(Method::POST, path, &body).await?.status, 503);
    client.get_json("/cluster").await?;
    client.get_json("/tasks").await.map(drop)
}

#[derive(PartialEq)]
enum Restart {
    Plain,
    AfterCorruption,
    AfterRecovery,
}

/// With a `restart`, the node copies a checkpoint instead of a batch.
async fn search_copied_state_with_deleted_key(restart: Option<Restart>) -> Result<()> {
    let is_truncated = restart.is_some();
    let short_retention = ["--checkpoint-interval-ms", "200", "--pin-timeout-ms", "3000"];
    let (mut cluster, _) =
        start_cluster(5, if is_truncated { &short_retention } else { &[] }).await?;
    let master = cluster.get_client(0);
    let key = create_key(&master, &["search"], &["*"]).await?;
    let valid_key = create_key(&master, &["search"], &["*"]).await?;
    load_parts(&master).await?;
    cluster.verify_convergence().await?;
    cluster.terminate_node(0).await?;
    let leader_index = cluster.wait_for_leader().await?;
    let leader = cluster.get_client(leader_index);
    let key_path = format!("/keys/{}", key["uid"].as_str().unwrap());
    leader.send_json(Method::DELETE, &key_path, &json!({})).await?.into_success()?;
    let documents = json!([{"id": 999_999, "name": "unreleased"}]);
    let uid = leader.run_task(Method::POST, "/indexes/parts/documents", &documents).await?;
    wait_until("the batch is below the retention floor", async || {
        let status = leader.get_json("/cluster").await?;
        ensure!(!is_truncated || status["replication"]["retentionFloor"].as_u64() > Some(uid));
        Ok(())
    })
    .await?;
    for node in cluster.list_other_nodes(&[0, leader_index]) {
        cluster.kill_node(node);
    }
    // The restart ends its leadership, so it sends no log entries.
    cluster.terminate_node(leader_index).await?;
    cluster.start_node(leader_index)?;
    cluster.start_node(0)?;
    let path = format!("{SEARCH_PATH}?q=unreleased");
    let valid_client = replace_credential(&master, valid_key["key"].as_str())?;
    let search_with_valid_key = async |client: &lockstep_verify::Client| {
        let request = client.build_request(Method::GET, &path).header("Lockstep-Read", "local");
        let response = lockstep_verify::Response::receive(request).await?.into_success()?;
        ensure!(response["hits"] == documents, "{response}");
        Ok(())
    };
    wait_until("node 0 has copied the batch", async || search_with_valid_key(&valid_client).await)
        .await?;
    cluster.kill_node(leader_index);
    if is_truncated {
        cluster.kill_node(0);
        let mut client = &valid_client;
        let data_directory = cluster.get_data_directory(0);
        if restart == Some(Restart::AfterCorruption) {
            std::fs::write(data_directory.join("tasks/peer-keys"), [0; 256])?;
            client = &master;
        } else if restart == Some(Restart::AfterRecovery) {
            let name = format!("--name={}", cluster.get_name(0));
            let peers = format!("--peers={}={}", cluster.get_name(0), cluster.get_peer_address(0));
            let directory = format!("--data-dir={}", data_directory.display());
            cluster.run_command(&["cluster", "recover", &name, &peers, &directory]).await?;
        }
        cluster.start_node(0)?;
        wait_until("node 0 has loaded the copy", async || search_with_valid_key(client).await)
            .await?;
    }
    let response = replace_credential(&master, key["key"].as_str())?.get(&path).await?;
    let hits = response.body["hits"].to_string();
    assert!(!hits.contains("unreleased"), "a deleted key has read a newer document");
    if restart == Some(Restart::AfterRecovery) {
        return wait_until("the new cluster lacks the key", async || {
            ensure!(master.get(&key_path).await?.body["code"] == "api_key_not_found");
            Ok(())
        })
        .await;
    }
    assert_error(&response, 503, "replica_unavailable");
    if restart == Some(Restart::AfterCorruption) {
        for node in 1..5 {
            cluster.start_node(node)?;
        }
        wait_until("node 0 accepts the valid key", async || {
            search_with_valid_key(&valid_client).await
        })
        .await?;
    }
    Ok(())
}

#[tokio::test]
async fn deleted_key_reads_no_newer_document_without_a_majority() -> Result<()> {
    search_copied_state_with_deleted_key(None).await
}

#[tokio::test]
async fn deleted_key_reads_no_copied_checkpoint_after_a_restart() -> Result<()> {
    search_copied_state_with_deleted_key(Some(Restart::Plain)).await
}

#[tokio::test]
async fn deleted_key_reads_no_copied_checkpoint_with_a_corrupt_key_list() -> Result<()> {
    search_copied_state_with_deleted_key(Some(Restart::AfterCorruption)).await
}

#[tokio::test]
async fn deleted_key_reads_no_copied_checkpoint_after_a_recovery() -> Result<()> {
    search_copied_state_with_deleted_key(Some(Restart::AfterRecovery)).await
}

#[tokio::test]
async fn open_backups_of_a_deleted_key_refuse_no_other_backup() -> Result<()> {
    let (cluster, _) = start_cluster(1, &[]).await?;
    let (master, path) = (cluster.get_client(0), "/cluster/backups");
    let key = create_key(&master, &["*"], &["*"]).await?;
    let client = replace_credential(&master, key["key"].as_str())?;
    for _ in 0..8 {
        client.build_request(Method::POST, path).send().await?.error_for_status()?;
    }
    assert_eq!(master.build_request(Method::POST, path).send().await?.status(), 429);
    let key_path = format!("/keys/{}", key["uid"].as_str().unwrap());
    master.send_json(Method::DELETE, &key_path, &json!({})).await?.into_success()?;
    assert_eq!(master.build_request(Method::POST, path).send().await?.status(), 200);
    Ok(())
}

//! Whose task an `Idempotency-Key` finds, and after which changes.

use anyhow::Result;
use lockstep_verify::{Client, Method, Response, wait_until};
use serde_json::{Value, json};

use crate::support::*;

async fn send_with_key(client: &Client, path: &str, body: Value, key: &str) -> Result<Response> {
    let request = client.build_request(Method::PUT, path).header("Idempotency-Key", key);
    Ok(Response::receive(request.json(&body)).await?)
}

#[tokio::test]
async fn each_api_key_has_its_own_idempotency_keys() -> Result<()> {
    let (_cluster, client) = start_cluster(1, &[]).await?;
    for (uid, index_uid) in ["north", "south", "south"].into_iter().enumerate() {
        let key = create_key(&client, &["documents.add"], &[index_uid]).await?;
        let shop = replace_credential(&client, key["key"].as_str())?;
        let path = format!("/indexes/{index_uid}/documents");
        for _ in 0..2 {
            let response = send_with_key(&shop, &path, json!([{"id": 1}]), "monday").await?;
            assert_eq!(response.into_success()?["taskUid"], uid);
        }
        let response = send_with_key(&shop, &path, json!([{"id": 2}]), "monday").await?;
        assert_error(&response, 422, "idempotency_key_reused");
    }
    Ok(())
}

#[tokio::test]
async fn retry_finds_its_task_after_its_api_key_got_other_actions() -> Result<()> {
    const KEY_UID: &str = "6062abda-a5aa-4414-ac91-ecd7944c0f8d";
    let (_cluster, client) = start_cluster(1, &[]).await?;
    for actions in [&["documents.add"][..], &["documents.add", "indexes.create"]] {
        let key = json!({"uid": KEY_UID, "actions": actions, "indexes": ["*"], "expiresAt": null});
        let key = client.send_json(Method::POST, "/keys", &key).await?.into_success()?;
        let shop = replace_credential(&client, key["key"].as_str())?;
        let response = send_with_key(&shop, DOCUMENTS_PATH, json!([{"id": 1}]), "monday").await?;
        assert_eq!(response.into_success()?["taskUid"], 0);
        let path = format!("/keys/{KEY_UID}");
        client.send_json(Method::DELETE, &path, &json!({})).await?.into_success()?;
    }
    Ok(())
}

#[tokio::test]
async fn retry_of_a_settings_change_is_not_validated_against_later_settings() -> Result<()> {
    let (_cluster, client) = start_cluster(3, &[]).await?;
    let send_synonyms = async |key| {
        let synonyms = json!({"assy": ["assembly"]});
        send_with_key(&client, "/indexes/parts/settings/synonyms", synonyms, key).await
    };
    let original = send_synonyms("first").await?.into_success()?;
    let settings = json!({"stopWords": ["assy"], "synonyms": null});
    client.run_task(Method::PATCH, "/indexes/parts/settings", &settings).await?;
    assert_eq!(send_synonyms("first").await?.into_success()?, original);
    assert_error(&send_synonyms("second").await?, 400, "invalid_settings_synonyms");
    assert_eq!(client.list_all("/tasks").await?.len(), 2);
    Ok(())
}

#[tokio::test]
async fn a_synonym_is_validated_against_acknowledged_settings() -> Result<()> {
    let (_cluster, client) = start_cluster(3, &[]).await?;
    let path = "/indexes/parts/settings";
    for _ in 0..20 {
        let settings = json!({"stopWords": ["or"], "synonyms": null});
        client.run_task(Method::PATCH, path, &settings).await?;
        for patch in [json!({"stopWords": []}), json!({"synonyms": {"or": ["o-ring"]}})] {
            let request = client.build_request(Method::PATCH, path).json(&patch);
            Response::receive(request).await?.into_success()?;
        }
    }
    Ok(())
}

#[tokio::test]
async fn retry_of_a_synonym_change_has_an_unknown_outcome_without_a_majority() -> Result<()> {
    let (mut cluster, client) = start_cluster(3, &["--max-cluster-version", "4"]).await?;
    let stop_words_path = "/indexes/parts/settings/stop-words";
    client.run_task(Method::PUT, stop_words_path, &json!(["or"])).await?;
    cluster.verify_convergence().await?;
    cluster.terminate_node(0).await?;
    let leader_index = cluster.wait_for_leader().await?;
    let leader = cluster.get_client(leader_index);
    leader.run_task(Method::PUT, stop_words_path, &json!([])).await?;
    let (path, synonyms) = ("/indexes/parts/settings/synonyms", json!({"or": ["o-ring"]}));
    send_with_key(&leader, path, synonyms.clone(), "monday").await?.into_success()?;
    cluster.kill_node(1);
    cluster.kill_node(2);
    cluster.start_node(0)?;
    let stale_client = cluster.get_client(0);
    wait_until("node 0 has loaded its stale settings", async || {
        let request = stale_client.build_request(Method::GET, stop_words_path);
        let response = Response::receive(request.header("Lockstep-Read", "local")).await?;
        anyhow::ensure!(response.body == json!(["or"]));
        Ok(())
    })
    .await?;
    let response = send_with_key(&stale_client, path, synonyms, "monday").await?;
    assert_error(&response, 500, "write_outcome_unknown");
    Ok(())
}

async fn repeat_deletion(client: &Client, has_payload: bool) -> Result<Response> {
    let operation = json!({"Index": {"DeleteDocumentsById": {"index_uid": "parts"}}});
    let task = json!({"operation": operation, "enqueuedAt": 1, "hasPayload": has_payload});
    let query = reqwest::Url::parse_with_params("http://node", [("task", task.to_string())])?;
    let path = format!("/cluster/restore-task/parts?{}", query.query().unwrap_or_default());
    let request = client.build_request(Method::POST, &path).header("Idempotency-Key", "copy 7");
    let request = request.header("Content-Type", "application/octet-stream").body("[1]");
    Ok(Response::receive(request).await?)
}

/// Nodes repeat tasks in the key space of the master key.
#[tokio::test]
async fn a_task_that_an_undo_repeats_has_one_idempotency_key_for_all_api_keys() -> Result<()> {
    let (_cluster, master) = start_cluster(1, &[]).await?;
    let uid = load_parts(&master).await? + 1;
    let key = create_key(&master, &["*"], &["*"]).await?;
    for client in [&master, &replace_credential(&master, key["key"].as_str())?] {
        assert_eq!(repeat_deletion(client, true).await?.into_success()?["taskUid"], uid);
    }
    Ok(())
}

#[tokio::test]
async fn a_repeated_task_without_its_payload_is_refused() -> Result<()> {
    let (_cluster, master) = start_cluster(1, &[]).await?;
    let response = repeat_deletion(&master, false).await?;
    assert_error(&response, 400, "bad_request");
    assert!(response.body.to_string().contains("hasPayload"), "{}", response.body);
    Ok(())
}

#[tokio::test]
async fn a_repeated_creation_makes_one_api_key_or_webhook() -> Result<()> {
    let (cluster, client) = start_cluster(3, &[crate::webhook_receiver::ALLOW_LOOPBACK]).await?;
    // No task finishes, so nothing is sent to it.
    let receiver = crate::webhook_receiver::Receiver::start("127.0.0.1").await?;
    let build_key =
        |name| json!({"name": name, "actions": ["*"], "indexes": ["*"], "expiresAt": null});
    let build_webhook = |name| json!({"url": receiver.url, "headers": {"x-name": name}});
    for (path, id_field, [body, other_body]) in [
        ("/keys", "uid", ["a", "b"].map(build_key)),
        ("/webhooks", "uuid", ["a", "b"].map(build_webhook)),
    ] {
        let send_creation = async |node, body: &Value, key| {
            let request = cluster.get_client(node).build_request(Method::POST, path);
            Response::receive(request.header("Idempotency-Key", key).json(body)).await
        };
        let initial_count = client.get_json(path).await?["results"].as_array().unwrap().len();
        let (first, second) =
            tokio::try_join!(send_creation(0, &body, "monday"), send_creation(1, &body, "monday"))?;
        let original = first.into_success()?;
        assert_eq!(second.into_success()?, original);
        assert_error(
            &send_creation(2, &other_body, "monday").await?,
            422,
            "idempotency_key_reused",
        );
        send_creation(2, &body, "tuesday").await?.into_success()?;
        assert_eq!(
            client.get_json(path).await?["results"].as_array().unwrap().len(),
            initial_count + 2
        );

        let resource_path = format!("{path}/{}", original[id_field].as_str().unwrap());
        client.send_json(Method::DELETE, &resource_path, &json!({})).await?.into_success()?;
        let repeated = send_creation(0, &body, "monday").await?.into_success()?;
        assert!(
            path != "/keys" || repeated["key"] != original["key"],
            "a revoked key is valid again"
        );
    }
    Ok(())
}

//! Revocation, master keys that differ or rotate, and the permissions of files.

use std::os::unix::fs::PermissionsExt;

use anyhow::{Result, ensure};
use lockstep_verify::{Client, Cluster, ClusterOptions, Method, wait_until};
use serde_json::{Value, json};
use tokio::io::AsyncWriteExt;

use crate::support::*;
use crate::tenant_tokens::sign_token;

const NEW_MASTER_KEY: &str = "new-master-key-of-the-api-tests";

fn get_key_path(key: &Value) -> String {
    format!("/keys/{}", key["uid"].as_str().unwrap())
}

async fn wait_for_status(client: &Client, path: &str, expected_status: u16) -> Result<()> {
    wait_until(&format!("{path} answers {expected_status}"), async || {
        let response = client.get(path).await?;
        ensure!(response.status == expected_status, "{}: {}", response.status, response.body);
        Ok(())
    })
    .await
}

#[tokio::test]
async fn request_that_began_before_a_revocation_has_no_effect() -> Result<()> {
    let (mut cluster, master) = start_cluster(1, &[]).await?;
    let last_task_uid = load_parts(&master).await?;
    for (path, body) in [
        (DOCUMENTS_PATH, json!([{"id": 1}])),
        ("/keys", json!({"actions": ["*"], "indexes": ["*"], "expiresAt": null})),
        (SEARCH_PATH, json!({})),
    ] {
        let (key, body) = (create_key(&master, &["*"], &["*"]).await?, body.to_string());
        let mut stream =
            begin_request(&master, path, key["key"].as_str().unwrap(), body.len()).await?;
        master.send_json(Method::DELETE, &get_key_path(&key), &json!({})).await?.into_success()?;
        stream.write_all(body.as_bytes()).await?;
        assert_eq!(read_status(&mut stream).await?, 403, "{path}");
    }
    assert_eq!(master.get_json("/tasks").await?["results"][0]["uid"], last_task_uid);
    cluster.verify_convergence().await
}

#[tokio::test]
async fn updating_a_key_reveals_its_value_only_with_keys_get() -> Result<()> {
    let (mut cluster, master) = start_cluster(1, &[]).await?;
    let admin_key = create_key(&master, &["*"], &["*"]).await?;
    for (actions, expected) in [("keys.update", &json!("")), ("keys.*", &admin_key["key"])] {
        let key = create_key(&master, &[actions], &["*"]).await?;
        let client = replace_credential(&master, key["key"].as_str())?;
        let response = client.send_json(Method::PATCH, &get_key_path(&admin_key), &json!({})).await;
        assert_eq!(response?.into_success()?["key"], *expected);
    }
    cluster.verify_convergence().await
}

#[tokio::test]
async fn node_with_another_master_key_fails_its_health_checks() -> Result<()> {
    let (mut cluster, master) = start_cluster(3, &[]).await?;
    load_parts(&master).await?;
    let key = create_key(&master, &["search"], &["*"]).await?;
    let arguments = ["--master-key", NEW_MASTER_KEY];
    cluster.add_arguments(0, &arguments);
    cluster.restart_node(0)?;
    let shop = replace_credential(&cluster.get_client(0), key["key"].as_str())?;
    wait_until("the node reports its master key", async || {
        let response = shop.get(SEARCH_PATH).await?;
        assert_ne!(response.status, 403);
        ensure!(response.body.to_string().contains("another `--master-key`"), "{}", response.body);
        Ok(())
    })
    .await?;
    for path in ["/health", "/health/fresh"] {
        assert_error(&shop.get(path).await?, 503, "replica_unavailable");
        wait_for_status(&cluster.get_client(1), path, 200).await?;
    }
    cluster.remove_arguments(0, &arguments);
    cluster.restart_node(0)?;
    wait_for_status(&shop, SEARCH_PATH, 200).await?;
    cluster.verify_convergence().await
}

#[tokio::test]
async fn node_without_a_master_key_accepts_no_write_for_its_peers() -> Result<()> {
    let mut cluster = Cluster::create(ClusterOptions::new(BINARY).with_node_count(3)).await?;
    let arguments = ["--master-key", MASTER_KEY];
    (1..3).for_each(|node| cluster.add_arguments(node, &arguments));
    cluster.recover_all()?;
    let anonymous = cluster.get_client(0);
    wait_until("the node reports its missing master key", async || {
        let response = anonymous.send_json(Method::POST, DOCUMENTS_PATH, &json!({"id": 1})).await?;
        assert_eq!(response.status, 503, "{}", response.body);
        ensure!(response.body.to_string().contains("no `--master-key`"), "{}", response.body);
        Ok(())
    })
    .await?;
    for node in 1..3 {
        cluster.remove_arguments(node, &arguments);
        cluster.restart_node(node)?;
    }
    wait_for_status(&anonymous, "/tasks", 200).await?;
    cluster.verify_convergence().await
}

#[tokio::test]
async fn keys_and_tokens_work_until_the_previous_master_key_is_removed() -> Result<()> {
    let (mut cluster, master) = start_cluster(3, &[]).await?;
    load_parts(&master).await?;
    let old_key = create_key(&master, &["search"], &["*"]).await?;
    let list_credentials = |key: &Value| {
        let token = sign_token(key, "HS256", json!({"searchRules": ["*"]}));
        [key["key"].as_str().unwrap().to_owned(), token]
    };
    let arguments = ["--master-key", NEW_MASTER_KEY, "--previous-master-key", MASTER_KEY];
    for node in cluster.list_nodes() {
        cluster.add_arguments(node, &arguments);
        cluster.restart_node(node)?;
        cluster.wait_until_fresh(&cluster.list_nodes()).await?;
        // After the second restart, the third node still lacks the new key and does not answer.
        let paused_nodes = Vec::from_iter((node == 1).then_some(2));
        paused_nodes.iter().for_each(|&node| cluster.pause_node(node));
        cluster.wait_until_fresh(&[node]).await?;
        let created_key = create_key(&cluster.get_client(node), &["search"], &["*"]).await?;
        paused_nodes.iter().for_each(|&node| cluster.resume_node(node));
        cluster.wait_until_fresh(&cluster.list_nodes()).await?;
        for client in cluster.list_clients() {
            for credential in [&old_key, &created_key].into_iter().flat_map(list_credentials) {
                replace_credential(&client, Some(&credential))?.get_json(SEARCH_PATH).await?;
            }
        }
    }
    let new_key = master.get_json(&get_key_path(&old_key)).await?;
    assert_ne!(new_key["key"], old_key["key"]);

    cluster.remove_arguments(0, &arguments[2..]);
    cluster.restart_node(0)?;
    for (key, expected_status) in [(&new_key, 200), (&old_key, 403)] {
        for credential in list_credentials(key) {
            let client = replace_credential(&cluster.get_client(0), Some(&credential))?;
            wait_for_status(&client, SEARCH_PATH, expected_status).await?;
        }
    }
    cluster.add_arguments(0, &arguments[2..]);
    cluster.restart_node(0)?;
    cluster.verify_convergence().await
}

#[tokio::test]
async fn wiped_node_without_peers_does_not_call_a_key_invalid() -> Result<()> {
    let (mut cluster, master) = start_cluster(3, &[]).await?;
    load_parts(&master).await?;
    let key = create_key(&master, &["*"], &["*"]).await?;
    cluster.kill_nodes(&[0, 1, 2]);
    cluster.wipe_disk(0)?;
    cluster.start_node(0)?;
    wait_for_status(&cluster.get_client(0), "/health", 503).await?;
    let token = sign_token(&key, "HS256", json!({"searchRules": ["*"]}));
    let value = key["key"].as_str().unwrap();
    for (credential, path) in [(value, SEARCH_PATH), (value, "/tasks"), (&token, SEARCH_PATH)] {
        let client = replace_credential(&cluster.get_client(0), Some(credential))?;
        assert_error(&client.get(path).await?, 503, "replica_unavailable");
    }
    cluster.verify_convergence().await
}

#[tokio::test]
async fn files_are_private_in_a_directory_that_already_existed() -> Result<()> {
    let mut cluster = Cluster::create(create_options(1, &[])).await?;
    let directory = cluster.get_data_directory(0).to_owned();
    std::fs::create_dir_all(directory.join("indexes"))?;
    cluster.recover_all()?;
    cluster.wait_until_fresh(&[0]).await?;
    load_parts(&cluster.get_client(0)).await?;
    for entry in walkdir::WalkDir::new(directory).min_depth(1).into_iter().flatten() {
        let mode = entry.metadata().map_or(0, |metadata| metadata.permissions().mode());
        assert_eq!(mode & 0o077, 0, "{}", entry.path().display());
    }
    cluster.verify_convergence().await
}

#[tokio::test]
async fn backup_is_private_in_a_directory_that_already_existed() -> Result<()> {
    let (cluster, client) = start_cluster(1, &[]).await?;
    load_parts(&client).await?;
    let directory = cluster.get_scratch_directory().join("backup");
    std::fs::create_dir(&directory)?;
    cluster.run_command(&["backup", directory.to_str().unwrap(), "--url", &client.url]).await?;
    for entry in walkdir::WalkDir::new(directory).min_depth(1) {
        let entry = entry?;
        assert_eq!(entry.metadata()?.permissions().mode() & 0o077, 0, "{}", entry.path().display());
    }
    Ok(())
}

#[tokio::test]
async fn remote_web_page_can_only_search_a_cluster_without_a_master_key() -> Result<()> {
    let options = ClusterOptions { master_key: None, ..create_options(1, &[]) };
    let cluster = Cluster::start(options).await?;
    let client = cluster.get_client(0);
    load_parts(&client).await?;
    let get_status = async |method, path, origin| {
        let request = client.build_request(method, path).header("Origin", origin);
        anyhow::Ok(request.send().await?.status().as_u16())
    };
    for origin in ["https://shop.example", "http://localhost.example", "null"] {
        assert_eq!(get_status(Method::DELETE, "/indexes/parts", origin).await?, 401);
        assert_eq!(get_status(Method::GET, DOCUMENTS_PATH, origin).await?, 401);
        assert_eq!(get_status(Method::GET, SEARCH_PATH, origin).await?, 200);
    }
    for (host, status) in [("shop.example:7700", 401), ("192.0.2.1:7700", 200)] {
        let request = client.build_request(Method::DELETE, "/indexes/absent").header("Host", host);
        let response = request.header("Origin", format!("http://{host}")).send().await?;
        assert_eq!(response.status().as_u16() / 100, status / 100, "{host}");
    }
    for origin in ["http://localhost:3000", "http://[::1]:3000", &client.url] {
        assert_eq!(get_status(Method::GET, DOCUMENTS_PATH, origin).await?, 200);
    }
    Ok(())
}

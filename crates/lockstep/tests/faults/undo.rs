//! The archive of `backup --follow`, and the mistakes that it undoes.

use std::time::Duration;

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use lockstep_verify::{Client, Cluster, Method, wait_until};
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::process::{Child, Command};

use crate::catalog::*;
use crate::create_options;
use crate::disaster_recovery::run_on_data_directory;

pub const MASTER_KEY: &str = "undo-test-master-key";
const DOCUMENT_COUNT: u64 = 3000;

pub async fn start_cluster(node_count: usize) -> Result<Cluster> {
    let mut options = create_options().with_node_count(node_count);
    options.master_key = Some(MASTER_KEY.into());
    Cluster::start(options.with_arguments(&["--checkpoint-interval-ms", "200"])).await
}

/// Returns the URL of a proxy that sends each request to the next node.
async fn start_round_robin_proxy(cluster: &Cluster) -> Result<String> {
    let listener = TcpListener::bind("127.0.0.1:0").await?;
    let url = format!("http://{}", listener.local_addr()?);
    let addresses = cluster.list_clients().into_iter().map(|c| c.url.replace("http://", ""));
    let mut addresses = Vec::from_iter(addresses).into_iter().cycle();
    tokio::spawn(async move {
        while let (Ok((client, _)), Some(address)) = (listener.accept().await, addresses.next()) {
            tokio::spawn(async move {
                let (mut client, mut line) = (BufReader::new(client), String::new());
                client.read_line(&mut line).await?;
                let mut node = TcpStream::connect(address).await?;
                node.write_all(format!("{line}Connection: close\r\n").as_bytes()).await?;
                tokio::io::copy_bidirectional(&mut client, &mut node).await
            });
        }
    });
    Ok(url)
}

pub fn get_backup_path(cluster: &Cluster) -> String {
    cluster.get_scratch_directory().join("backup").to_string_lossy().into()
}

pub fn spawn_follower(cluster: &Cluster, url: &str) -> Result<Child> {
    let mut command = Command::new(env!("CARGO_BIN_EXE_lockstep"));
    command.args(["backup", &get_backup_path(cluster), "--follow", "--url", url]);
    Ok(command.env("LOCKSTEP_MASTER_KEY", MASTER_KEY).kill_on_drop(true).spawn()?)
}

/// The pin of the archive holds the retention floor, so a floor past a new task shows it archived.
pub async fn wait_for_archive(cluster: &Cluster) -> Result<()> {
    wait_for_status_number(cluster, 0, "/backupAgeSeconds", |_| true).await?;
    let client = cluster.get_client(0);
    let uid =
        client.run_task(Method::POST, "/indexes/other/documents", &json!([{"id": 1}])).await?;
    let batch_uid = client.wait_for_task(uid).await?["batchUid"].as_u64();
    wait_for_status_number(cluster, 0, RETENTION_FLOOR, |floor| Some(floor) > batch_uid)
        .await
        .map(drop)
}

pub async fn read_prices(client: &Client, index_uid: &str) -> Result<BTreeMap<u64, u64>> {
    let path = format!("/indexes/{index_uid}/documents?limit=100000");
    let documents: Vec<Value> =
        serde_json::from_value(client.get_json(&path).await?["results"].take())?;
    ensure!(
        documents.iter().all(|document| document["name"] == "brake pad"),
        "a part lost its name"
    );
    Ok(documents.iter().filter_map(|d| d["id"].as_u64().zip(d["price"].as_u64())).collect())
}

#[tokio::test]
async fn emptied_index_is_restored_under_load_with_every_later_price() -> Result<()> {
    let mut cluster = start_cluster(3).await?;
    let (client, url) = (cluster.get_client(1), start_round_robin_proxy(&cluster).await?);
    let settings = json!({"filterableAttributes": ["price"], "synonyms": {"rotor": ["disc"]}});
    client.run_task(Method::PATCH, "/indexes/catalog/settings", &settings).await?;
    client.run_task(Method::POST, DOCUMENTS_PATH, &generate_parts(0..DOCUMENT_COUNT / 2)).await?;
    wait_for_status_number(&cluster, 1, RETENTION_FLOOR, |floor| floor > 1).await?;
    let expected_settings = client.get_json("/indexes/catalog/settings").await?;
    let mut follower = spawn_follower(&cluster, &url)?;
    wait_for_archive(&cluster).await?;
    // The pin bridges a restart of the command.
    follower.kill().await?;
    let parts = generate_parts(DOCUMENT_COUNT / 2..DOCUMENT_COUNT);
    client.run_task(Method::POST, DOCUMENTS_PATH, &parts).await?;
    let mistake_uid = client.run_task(Method::DELETE, DOCUMENTS_PATH, &json!({})).await?;
    wait_until("the pin holds the retention floor", async || {
        let leader = cluster.get_client(cluster.wait_for_leader().await?);
        ensure!(leader.get_json("/cluster").await?.to_string().contains("pinned by a backup"));
        Ok(())
    })
    .await?;
    let _follower = spawn_follower(&cluster, &url)?;

    let expected = RefCell::new(BTreeMap::from_iter((0..DOCUMENT_COUNT).map(|id| (id, id))));
    let is_restored = Cell::new(false);
    let change_prices = async {
        for price in (1_000_000..).take_while(|_| !is_restored.get()) {
            let id = price * 7 % DOCUMENT_COUNT;
            client
                .submit_task(Method::PUT, DOCUMENTS_PATH, &json!([{"id": id, "price": price}]))
                .await?;
            expected.borrow_mut().insert(id, price);
            tokio::time::sleep(std::time::Duration::from_millis(50)).await;
        }
        anyhow::Ok(())
    };
    let (path, skipped_uid) = (get_backup_path(&cluster), mistake_uid.to_string());
    let restore = ["restore-index", &path, "--index", "catalog", "--url", &url];
    let undo_mistake = async {
        wait_for_archive(&cluster).await?;
        cluster.run_command(&[&restore[..], &["--skip-task", &skipped_uid]].concat()).await?;
        is_restored.set(true);
        Ok(())
    };
    tokio::try_join!(change_prices, undo_mistake)?;
    wait_for_archive(&cluster).await?;
    cluster.verify_convergence().await?;
    for client in cluster.list_clients() {
        assert!(read_prices(&client, "catalog").await? == *expected.borrow());
        assert_eq!(client.get_json("/indexes/catalog/settings").await?, expected_settings);
        assert_eq!(client.get_json("/indexes").await?["total"], 2);
    }

    let until_uid = (mistake_uid - 1).to_string();
    cluster
        .run_command(&[&restore[..], &["--as", "before", "--until-task", &until_uid]].concat())
        .await?;
    assert!(
        read_prices(&client, "before")
            .await?
            .into_iter()
            .eq((0..DOCUMENT_COUNT).map(|id| (id, id)))
    );
    let result =
        cluster.run_command(&[&restore[..], &["--skip-task", &skipped_uid]].concat()).await;
    assert!(result.unwrap_err().to_string().contains("swaps or renames `catalog`"));
    let restore_again = async || cluster.run_command(&restore).await;
    wait_until("a generation follows the swap", restore_again).await?;
    assert!(read_prices(&client, "catalog").await? == *expected.borrow());
    Ok(())
}

#[tokio::test]
async fn restore_until_a_task_keeps_later_key_revocations() -> Result<()> {
    let mut cluster = start_cluster(1).await?;
    let client = cluster.get_client(0);
    let create_key = async |name: &str| {
        let key = json!({"name": name, "actions": ["search"], "indexes": ["*"], "expiresAt": null});
        client.send_json(Method::POST, "/keys", &key).await?.into_success()
    };
    let revoked_key = create_key("revoked").await?;
    let mut follower = spawn_follower(&cluster, &client.url)?;
    wait_for_archive(&cluster).await?;
    create_key("kept").await?;
    client.run_task(Method::POST, DOCUMENTS_PATH, &generate_parts(0..DOCUMENT_COUNT)).await?;
    let uid = client.run_task(Method::PUT, DOCUMENTS_PATH, &json!([{"id": 0, "price": 9}])).await?;
    let expected = read_prices(&client, "catalog").await?;
    let expected_digest = client.get_json("/cluster/digest").await?;
    client.run_task(Method::DELETE, "/indexes/catalog", &json!({})).await?;
    let key_path = format!("/keys/{}", revoked_key["uid"].as_str().unwrap_or_default());
    client.build_request(Method::DELETE, &key_path).send().await?.error_for_status()?;
    wait_for_archive(&cluster).await?;
    follower.kill().await?;

    cluster.wipe_disk(0)?;
    let path = get_backup_path(&cluster);
    let error =
        run_on_data_directory(&cluster, 0, &["restore", &path, "--until-task", "999"]).await;
    assert!(error.unwrap_err().to_string().contains("the backup ends before task"));
    run_on_data_directory(&cluster, 0, &["restore", &path, "--until-task", &uid.to_string()])
        .await?;
    cluster.verify_convergence().await?;
    assert_eq!(client.wait_for_task(uid).await?["status"], "succeeded");
    assert_eq!(client.get_json("/cluster/digest").await?, expected_digest);
    assert!(read_prices(&client, "catalog").await? == expected);
    let keys = client.get_json("/keys").await?.to_string();
    assert!(keys.contains("\"kept\"") && !keys.contains("\"revoked\""), "{keys}");

    // The restored cluster is another one.
    let error = cluster.run_command(&["backup", &path, "--url", &client.url]).await.unwrap_err();
    assert!(error.to_string().contains("holds backups of cluster"), "{error}");
    Ok(())
}

#[tokio::test]
async fn backup_keeps_generations_and_refuses_an_older_state_or_another_cluster() -> Result<()> {
    let mut cluster = start_cluster(1).await?;
    let (client, path) = (cluster.get_client(0), get_backup_path(&cluster));
    let backup = ["backup", &path, "--url", &client.url, "--keep-generations", "2"];
    cluster.kill_node(0);
    let image = cluster.create_image(0)?;
    cluster.verify_convergence().await?;
    let mut uids = Vec::new();
    for count in 1..=3 {
        uids.push(client.run_task(Method::POST, DOCUMENTS_PATH, &generate_parts(0..count)).await?);
        cluster.run_command(&backup).await?;
    }
    assert_eq!(std::fs::read_dir(format!("{path}/generations"))?.count(), 2);
    assert!(client.get("/metrics").await?.body.to_string().contains("lockstep_backup_age_seconds"));

    let restore = ["restore-index", &path, "--index", "catalog", "--url", &client.url];
    let until_uid = uids[1].to_string();
    cluster.run_command(&[&restore[..], &["--until-task", &until_uid]].concat()).await?;
    assert_eq!(read_prices(&client, "catalog").await?.len(), 2);

    cluster.roll_back_disk(0, &image)?;
    cluster.verify_convergence().await?;
    let error = cluster.run_command(&backup).await.unwrap_err();
    assert!(error.to_string().contains("is older than the directory's newest"), "{error}");

    // An emptied cluster soon has more tasks than the backup, so its state is not older.
    cluster.wipe_disk(0)?;
    cluster.verify_convergence().await?;
    for _ in 0..30 {
        client.run_task(Method::POST, DOCUMENTS_PATH, &generate_parts(0..1)).await?;
    }
    let error = cluster.run_command(&backup).await.unwrap_err();
    assert!(error.to_string().contains("holds backups of cluster"), "{error}");
    Ok(())
}

/// Stops the node after a task that writes the document `id`, and copies its data directory.
pub async fn save_state_after_write(cluster: &mut Cluster, id: u64) -> Result<std::path::PathBuf> {
    cluster.verify_convergence().await?;
    let uid = cluster
        .get_client(0)
        .run_task(Method::POST, DOCUMENTS_PATH, &generate_parts(id..id + 1))
        .await?;
    wait_for_status_number(cluster, 0, RETENTION_FLOOR, |floor| floor > uid).await?;
    cluster.terminate_node(0).await?;
    let path = cluster.get_scratch_directory().join(format!("state-{id}"));
    let copy = Command::new("cp").arg("-a").args([cluster.get_data_directory(0), &path]).status();
    ensure!(copy.await?.success(), "cp failed");
    Ok(path)
}

#[tokio::test]
async fn survivor_recovers_with_an_index_behind_or_ahead_of_its_log() -> Result<()> {
    let mut cluster = start_cluster(1).await?;
    let older = save_state_after_write(&mut cluster, 0).await?;
    save_state_after_write(&mut cluster, 1).await?;
    let newer = save_state_after_write(&mut cluster, 2).await?;
    let spare = cluster.get_scratch_directory().join("spare");
    for (from, to) in [(&older, &spare), (&newer, &older), (&spare, &newer)] {
        std::fs::create_dir_all(to)?;
        std::fs::rename(from.join("indexes"), to.join("indexes"))?;
    }
    for (state, expected_output, expected_count) in
        [(older, "will not be listed: 1, 2.", 3), (newer, "listed as failed: 1, 2.", 1)]
    {
        cluster.wipe_disk(0)?;
        std::fs::rename(state, cluster.get_data_directory(0))?;
        let output = run_on_data_directory(&cluster, 0, &["cluster", "recover"]).await?;
        assert!(output.contains(expected_output), "{output}");
        cluster.start_node(0)?;
        cluster.wait_until_fresh(&[0]).await?;
        let client = cluster.get_client(0);
        client.run_task(Method::POST, DOCUMENTS_PATH, &generate_parts(9..10)).await?;
        assert_eq!(read_prices(&client, "catalog").await?.len(), expected_count + 1);
    }
    Ok(())
}

#[tokio::test]
async fn restores_keep_versions_and_idempotency_keys() -> Result<()> {
    let mut cluster = start_cluster(1).await?;
    let client = cluster.get_client(0);
    let settings = json!({"versionAttribute": "v"});
    client.run_task(Method::PATCH, "/indexes/catalog/settings", &settings).await?;
    let mut follower = spawn_follower(&cluster, &client.url)?;
    wait_for_archive(&cluster).await?;
    let (feed_path, feed) = (format!("{DOCUMENTS_PATH}?version=1"), generate_parts(0..2));
    client.run_task(Method::POST, &feed_path, &feed).await?;
    let change_price = async |client: &Client| {
        let request = client.build_request(Method::PUT, &format!("{DOCUMENTS_PATH}?version=2"));
        let request =
            request.header("Idempotency-Key", "price").json(&json!([{"id": 0, "price": 9}]));
        anyhow::Ok(request.send().await?.json::<Value>().await?["taskUid"].as_u64())
    };
    let price_uid = change_price(&client).await?;
    client
        .run_task(Method::POST, &format!("{DOCUMENTS_PATH}/delete-batch?version=2"), &json!([1]))
        .await?;
    let mistake_uid = client.run_task(Method::DELETE, DOCUMENTS_PATH, &json!({})).await?;
    wait_for_archive(&cluster).await?;
    follower.kill().await?;

    let path = get_backup_path(&cluster);
    cluster.wipe_disk(0)?;
    run_on_data_directory(&cluster, 0, &["restore", &path]).await?;
    cluster.start_node(0)?;
    let client = cluster.get_client(0);
    wait_until("the node is fresh", async || client.get_json("/health/fresh").await).await?;
    assert!(price_uid.is_some() && change_price(&client).await? == price_uid);

    let until_uid = (mistake_uid - 1).to_string();
    let restore = ["restore-index", &path, "--index", "catalog", "--url", &client.url];
    cluster.run_command(&[&restore[..], &["--until-task", &until_uid]].concat()).await?;
    client.run_task(Method::POST, &feed_path, &feed).await?;
    assert_eq!(read_prices(&client, "catalog").await?, BTreeMap::from([(0, 9)]));
    Ok(())
}

#[tokio::test]
async fn commands_send_at_most_one_request_to_a_failed_first_url() -> Result<()> {
    for is_paused in [false, true] {
        let cluster = start_cluster(1).await?;
        let client = cluster.get_client(0);
        let listener = TcpListener::bind("127.0.0.1:0").await?;
        let urls = format!("http://{},{}", listener.local_addr()?, client.url);
        let request_count = Cell::new(0);
        // Unless it is paused, the node passes the probe and fails afterward.
        let run_failed_node = async {
            while !is_paused && let Ok((connection, _)) = listener.accept().await {
                let (mut connection, mut line) = (BufReader::new(connection), String::new());
                connection.read_line(&mut line).await?;
                if line.starts_with("GET /health") {
                    connection.write_all(b"HTTP/1.1 200 OK\r\nConnection: close\r\n\r\n").await?;
                } else {
                    request_count.update(|count| count + 1);
                }
            }
            std::future::pending::<Result<()>>().await
        };
        let (path, file) =
            (get_backup_path(&cluster), cluster.get_scratch_directory().join("a.json"));
        std::fs::write(&file, generate_parts(0..3).to_string())?;
        let run_commands = async {
            for command in [
                &["import", &file.to_string_lossy(), "--index=catalog"][..],
                &["backup", &path],
                &["restore-index", &path, "--index=catalog", "--until-task=0"],
            ] {
                cluster.run_command(&[command, &["--url", &urls]].concat()).await?;
                let count = request_count.take();
                ensure!(count <= 1, "{command:?} sent {count} requests to the failed node");
            }
            Ok(())
        };
        tokio::select! {
            result = run_failed_node => result?,
            result = run_commands => result?,
        }
    }
    Ok(())
}

/// Answers the health checks, and closes the connections of `request_count` other requests.
async fn wait_for_requests(
    listener: &TcpListener,
    health_status: &str,
    mut request_count: usize,
) -> Result<()> {
    while request_count > 0 {
        let (mut connection, mut line) =
            (BufReader::new(listener.accept().await?.0), String::new());
        connection.read_line(&mut line).await.ok();
        if line.starts_with("GET /health") {
            let response = format!("HTTP/1.1 {health_status}\r\nConnection: close\r\n\r\n");
            connection.write_all(response.as_bytes()).await.ok();
        } else if !line.is_empty() {
            request_count -= 1;
        }
    }
    Ok(())
}

#[tokio::test]
async fn a_retry_leaves_a_failed_node_for_one_that_is_not_fresh() -> Result<()> {
    let cluster = start_cluster(1).await?;
    let (failed, stale) =
        (TcpListener::bind("127.0.0.1:0").await?, TcpListener::bind("127.0.0.1:0").await?);
    let urls = format!("http://{},http://{}", failed.local_addr()?, stale.local_addr()?);
    let arguments = ["backup", &get_backup_path(&cluster), "--url", &urls];
    tokio::select! {
        result = wait_for_requests(&stale, "503 Service Unavailable", 1) => result,
        _ = wait_for_requests(&failed, "200 OK", 2) => anyhow::bail!("the retry went to the failed node"),
        _ = cluster.run_command(&arguments) => anyhow::bail!("the command has ended without a retry"),
    }
}

#[tokio::test]
async fn a_retry_returns_to_the_failed_node_if_the_other_is_paused() -> Result<()> {
    let cluster = start_cluster(1).await?;
    // An invalid status fails the probe at once, as a restarting node does.
    for health_status in ["200 OK", "503 Service Unavailable", "invalid"] {
        let (failed, paused) =
            (TcpListener::bind("127.0.0.1:0").await?, TcpListener::bind("127.0.0.1:0").await?);
        let urls = format!("http://{},http://{}", failed.local_addr()?, paused.local_addr()?);
        let wait_for_request_to_paused_node = async {
            let (mut connections, mut line) = (Vec::new(), String::new());
            while !line.starts_with("POST") {
                let mut connection = BufReader::new(paused.accept().await?.0);
                line.clear();
                connection.read_line(&mut line).await.ok();
                connections.push(connection);
            }
            anyhow::bail!("the retry went to the paused node after the status `{health_status}`")
        };
        let path = format!("{}-{health_status}", get_backup_path(&cluster));
        let arguments = ["backup", &path, "--url", &urls];
        tokio::select! {
            result = wait_for_requests(&failed, health_status, 2) => result?,
            result = wait_for_request_to_paused_node => return result,
            _ = cluster.run_command(&arguments) => anyhow::bail!("the command has ended without a retry"),
        }
    }
    Ok(())
}

#[tokio::test]
async fn a_retry_reaches_a_slow_node_if_the_other_is_dead() -> Result<()> {
    let mut cluster = start_cluster(1).await?;
    cluster.terminate_node(0).await?;
    let slow = TcpListener::bind("127.0.0.1:0").await?;
    let urls = format!("http://{},{}", slow.local_addr()?, cluster.get_client(0).url);
    let wait_for_request = async {
        loop {
            let (mut connection, mut line) =
                (BufReader::new(slow.accept().await?.0), String::new());
            connection.read_line(&mut line).await.ok();
            if line.starts_with("POST") {
                return Ok(());
            }
            tokio::spawn(async move {
                tokio::time::sleep(Duration::from_millis(3300)).await;
                connection.write_all(b"HTTP/1.1 200 OK\r\nConnection: close\r\n\r\n").await
            });
        }
    };
    let arguments = ["backup", &get_backup_path(&cluster), "--url", &urls];
    tokio::select! {
        result = tokio::time::timeout(Duration::from_secs(90), wait_for_request) => result?,
        _ = cluster.run_command(&arguments) => anyhow::bail!("the slow node got no request"),
    }
}

/// Release 0.2.0 answers the routes of `restore-index` that it lacks with an empty 404.
#[tokio::test]
async fn an_error_response_without_a_body_names_its_route() -> Result<()> {
    let listener = TcpListener::bind("127.0.0.1:0").await?;
    let url = format!("http://{}", listener.local_addr()?);
    tokio::spawn(async move {
        while let Ok((connection, _)) = listener.accept().await {
            let mut connection = BufReader::new(connection);
            connection.read_line(&mut String::new()).await.ok();
            let response =
                b"HTTP/1.1 404 Not Found\r\nContent-Length: 0\r\nConnection: close\r\n\r\n";
            connection.write_all(response).await.ok();
            // Closing a socket with unread bytes would reset the connection.
            tokio::io::copy(&mut connection, &mut tokio::io::sink()).await.ok();
        }
    });
    let mut command = Command::new(env!("CARGO_BIN_EXE_lockstep"));
    command.args(["restore-index", "backup", "--index=catalog", "--url", &url]);
    let message = String::from_utf8(command.output().await?.stderr)?;
    assert!(message.contains("has no route /cluster/archive"), "{message}");
    Ok(())
}

//! What reads and health checks return on a node that is rejected, alone or damaged.

use std::fs;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use lockstep_verify::{Client, Cluster, Method, Response, wait_for_convergence, wait_until};
use rustix::process::{Pid, PidfdFlags, PidfdGetfdFlags, pidfd_getfd, pidfd_open};
use serde_json::{Value, json};

use crate::catalog::*;
use crate::create_options;
use crate::lost_disks::wait_for_status_field;

async fn read_with_mode(client: &Client, path: &str, mode: Option<&str>) -> Result<Response> {
    let mut request = client.build_request(Method::GET, path);
    if let Some(mode) = mode {
        request = request.header("Lockstep-Read", mode);
    }
    Ok(Response::receive(request).await?)
}

/// Returns the path and the size of each index file of node 0. Nothing reads its spare files.
fn list_index_files(cluster: &Cluster) -> Vec<(PathBuf, u64)> {
    let mut files = cluster.list_files(0, "indexes");
    files.retain(|(path, _)| path.extension().is_some_and(|extension| extension == "index"));
    files
}

/// Returns `stale`, or the error code.
async fn describe_search(client: &Client, mode: Option<&str>) -> Result<Value> {
    let body = read_with_mode(client, "/indexes/catalog/search", mode).await?.body;
    Ok(body.get("stale").unwrap_or(&body["code"]).clone())
}

#[tokio::test]
async fn stale_reads_can_be_refused_by_header_or_flag() -> Result<()> {
    let mut cluster = Cluster::create(create_options()).await?;
    cluster.add_arguments(1, &["--stale-reads", "refuse"]);
    cluster.recover_all()?;
    let (serving, refusing) = (cluster.get_client(0), cluster.get_client(1));
    serving.run_task(Method::POST, DOCUMENTS_PATH, &generate_parts(0..1)).await?;
    wait_for_convergence(&cluster.list_clients()).await?;
    assert_eq!(describe_search(&serving, Some("fresh")).await?, false);
    assert_eq!(describe_search(&refusing, None).await?, false);

    cluster.kill_nodes(&[2, 3, 4]);
    wait_until("the leases have expired", async || {
        ensure!(describe_search(&serving, None).await? == true);
        ensure!(refusing.get("/health").await?.status == 503);
        Ok(())
    })
    .await?;
    assert_eq!(describe_search(&serving, Some("fresh")).await?, "replica_unavailable");
    for mode in [None, Some("local")] {
        assert_eq!(describe_search(&refusing, mode).await?, "replica_unavailable");
    }
    serving.get_json("/health").await?;
    cluster.verify_convergence().await
}

#[tokio::test]
async fn node_with_another_cluster_secret_fails_its_health_check() -> Result<()> {
    let mut cluster = Cluster::start(create_options().with_node_count(3)).await?;
    let task_uid =
        cluster.get_client(0).run_task(Method::POST, DOCUMENTS_PATH, &generate_parts(0..1)).await?;
    wait_for_status_number(&cluster, 2, "/replica/checkpointTaskUid", |uid| uid == task_uid)
        .await?;
    let arguments = ["--cluster-secret", "a-secret-that-the-other-nodes-do-not-have"];
    cluster.add_arguments(2, &arguments);
    cluster.restart_node(2)?;
    let rejected = cluster.get_client(2);
    wait_until("the node reports the rejection", async || {
        let body = rejected.get("/health").await?.body;
        ensure!(body["message"].as_str().context("it is healthy")?.contains("rejected"), "{body}");
        Ok(())
    })
    .await?;
    cluster.get_client(0).get_json("/health").await?;
    cluster.remove_arguments(2, &arguments);
    cluster.restart_node(2)?;
    cluster.verify_convergence().await
}

#[tokio::test]
async fn node_that_restarts_alone_serves_what_it_had_confirmed() -> Result<()> {
    let options =
        create_options().with_node_count(3).with_arguments(&["--checkpoint-interval-ms", "600000"]);
    let mut cluster = Cluster::start(options).await?;
    let client = cluster.get_client(0);
    client.run_task(Method::POST, DOCUMENTS_PATH, &generate_parts(0..1)).await?;
    cluster.terminate_node(0).await?;
    cluster.start_node(0)?;
    // Replaying this takes long enough for searches to arrive meanwhile.
    client.run_task(Method::POST, DOCUMENTS_PATH, &generate_parts(1..50_000)).await?;
    let last_uid = client
        .run_task(Method::POST, &format!("{DOCUMENTS_PATH}/delete-batch"), &json!([0]))
        .await?;
    client.run_task(Method::POST, DOCUMENTS_PATH, &generate_parts(1..2)).await?;
    cluster.kill_nodes(&[0, 1, 2]);
    cluster.start_node(0)?;
    let search = async || client.get_json("/indexes/catalog/search").await;
    let answer = wait_until("the node answers", search).await?;
    assert!(answer["lastAppliedTaskUid"].as_u64() >= Some(last_uid), "{answer}");
    cluster.verify_convergence().await
}

#[tokio::test]
async fn damaged_document_in_an_open_file_is_served_by_a_peer_and_repaired() -> Result<()> {
    let mut cluster = Cluster::start(create_options().with_node_count(3)).await?;
    let (client, parts) = (cluster.get_client(0), generate_parts(0..20_000));
    client
        .run_task(
            Method::PATCH,
            "/indexes/catalog/settings",
            &json!({"searchableAttributes": ["name"]}),
        )
        .await?;
    let task_uid = client.run_task(Method::POST, DOCUMENTS_PATH, &parts).await?;
    wait_for_status_number(&cluster, 0, "/replica/checkpointTaskUid", |uid| uid == task_uid)
        .await?;
    // The stored documents are nearly all of these bytes.
    let files = list_index_files(&cluster);
    let (path, _) = files.iter().max_by_key(|(_, size_bytes)| *size_bytes).context("no file")?;
    (0..10).try_for_each(|seed| cluster.flip_bit(path, seed))?;

    let listing_path = format!("{DOCUMENTS_PATH}?limit=20000");
    let response = read_with_mode(&client, &listing_path, None).await?;
    assert_ne!(response.parse_header("Lockstep-Node"), Some(client.name.clone()));
    assert!(response.into_success()?["results"] == parts);
    wait_for_status_number(&cluster, 0, INSTALLED_SNAPSHOTS, |count| count == 1).await?;
    // The peer's checkpoint can precede the task, which the node then replays.
    wait_for_convergence(&cluster.list_clients()).await?;
    assert!(
        read_with_mode(&client, &listing_path, Some("local")).await?.into_success()?["results"]
            == parts
    );
    let verification = client.send_json(Method::POST, "/cluster/verify", &Value::Null).await?;
    assert_eq!(verification.body["verified"], true, "{}", verification.body);
    cluster.verify_convergence().await
}

/// Columns and postings have no checksum of their own that a search could verify.
#[tokio::test]
async fn overwritten_column_changes_no_answer() -> Result<()> {
    let mut cluster = Cluster::start(create_options().with_node_count(3)).await?;
    let client = cluster.get_client(0);
    let settings = json!({"searchableAttributes": ["name"], "filterableAttributes": ["code"]});
    client.run_task(Method::PATCH, "/indexes/catalog/settings", &settings).await?;
    let build_part = |id: u128| json!({"id": id, "code": format!("{:x}", (id + 9).pow(8))});
    let parts = Value::from_iter((0..40_000).map(build_part));
    let task_uid = client.run_task(Method::POST, DOCUMENTS_PATH, &parts).await?;
    wait_for_status_number(&cluster, 0, "/replica/checkpointTaskUid", |uid| uid == task_uid)
        .await?;
    let code = parts[39_000]["code"].as_str().context("no code")?;
    let mut overwritten_count = 0;
    for (path, _) in list_index_files(&cluster) {
        let content = fs::read(&path)?;
        if let Some(offset) = content.windows(code.len()).position(|text| text == code.as_bytes()) {
            let file = fs::File::options().write(true).open(&path)?;
            file.write_all_at(b"z", (offset + code.len() - 1) as u64)?;
            overwritten_count += 1;
        }
    }
    assert!(overwritten_count > 0);
    let path = format!("/indexes/catalog/search?filter=code%3D%22{code}%22");
    assert_eq!(client.get_json(&path).await?["hits"], json!([parts[39_000]]));
    let search_locally = async || {
        let answer = read_with_mode(&client, &path, Some("local")).await?.into_success()?;
        // The peer's checkpoint can precede the task, which the node then replays.
        let is_replaying = answer["stale"] == true && answer["lastAppliedTaskUid"] != task_uid;
        ensure!(!is_replaying, "{answer}");
        Ok(answer)
    };
    let answer = wait_until("the node has repaired itself", search_locally).await?;
    assert_eq!(answer["hits"], json!([parts[39_000]]));
    cluster.verify_convergence().await
}

/// Removes the inotify watch that node 0 has on the file `path`, through a copy of its descriptor.
fn remove_file_watch(cluster: &Cluster, path: &Path) -> Result<()> {
    let process_id = cluster.get_process_id(0).context("node 0 is not running")?;
    let pid = Pid::from_raw(process_id as i32).context("the process id is 0")?;
    let inode_field = format!(" ino:{:x} ", fs::metadata(path)?.ino());
    for entry in fs::read_dir(format!("/proc/{process_id}/fdinfo"))? {
        let entry = entry?;
        // The node may have closed a socket since the listing.
        let text = fs::read_to_string(entry.path()).unwrap_or_default();
        let mut watches = text.lines().filter_map(|line| line.strip_prefix("inotify wd:"));
        if let Some((watch, _)) = watches.find_map(|watch| watch.split_once(&inode_field)) {
            let descriptor = entry.file_name().to_string_lossy().parse()?;
            let process = pidfd_open(pid, PidfdFlags::empty())?;
            let copy = match pidfd_getfd(process, descriptor, PidfdGetfdFlags::empty()) {
                // A container may forbid this call. The watch then reports the truncation.
                Err(rustix::io::Errno::PERM) => return Ok(()),
                result => result?,
            };
            return Ok(rustix::fs::inotify::remove_watch(copy, i32::from_str_radix(watch, 16)?)?);
        }
    }
    bail!("node 0 does not watch {}", path.display())
}

/// Truncating a mapped file has the effect of a read error on its pages. It is done through another
/// name and without the file's watch, so that the node learns of it only from SIGBUS.
async fn import_and_truncate(cluster: &Cluster, parts: &Value) -> Result<Vec<(PathBuf, u64)>> {
    let task_uid = cluster.get_client(0).run_task(Method::POST, DOCUMENTS_PATH, parts).await?;
    wait_for_status_number(cluster, 0, "/replica/checkpointTaskUid", |uid| uid == task_uid).await?;
    // A node that still has the payload would rebuild its files from the log.
    wait_for_status_number(cluster, 0, "/payloadStore/bytes", |bytes| bytes == 0).await?;
    let mut large_files = list_index_files(cluster);
    large_files.retain(|(_, size_bytes)| *size_bytes > 1 << 20);
    assert!(!large_files.is_empty());
    for (path, _) in &large_files {
        remove_file_watch(cluster, path)?;
        let link_path = cluster.get_data_directory(0).join("link");
        fs::hard_link(path, &link_path)?;
        fs::File::options().write(true).open(&link_path)?.set_len(4096)?;
        fs::remove_file(link_path)?;
    }
    Ok(large_files)
}

#[tokio::test]
async fn node_survives_a_read_error_on_a_mapped_page() -> Result<()> {
    let mut cluster = Cluster::start(create_options().with_node_count(3)).await?;
    let (client, parts) = (cluster.get_client(0), generate_parts(0..20_000));
    import_and_truncate(&cluster, &parts).await?;
    let path = format!("{DOCUMENTS_PATH}?limit=20000");
    let listing = client.get_json(&path).await;
    assert!(
        listing.expect("the node must forward a read of an unreadable page")["results"] == parts
    );
    let read_locally = async || read_with_mode(&client, &path, Some("local")).await?.into_success();
    assert!(wait_until("the node has repaired itself", read_locally).await?["results"] == parts);
    cluster.verify_convergence().await
}

#[tokio::test]
async fn node_keeps_its_file_after_sigbus_and_repairs_it() -> Result<()> {
    let mut cluster = Cluster::start(create_options().with_node_count(3)).await?;
    let (client, parts) = (cluster.get_client(0), generate_parts(0..20_000));
    let large_files = import_and_truncate(&cluster, &parts).await?;
    let listing_path = format!("{DOCUMENTS_PATH}?limit=20000");
    cluster.isolate_nodes(&[0]);
    assert!(read_with_mode(&client, &listing_path, Some("local")).await?.into_success().is_err());
    wait_for_status_field(&cluster, 0, "/replica/error").await?;

    cluster.kill_node(0);
    cluster.start_node(0)?;
    wait_for_status_field(&cluster, 0, "/replica/error").await?;
    assert!(large_files.iter().all(|(path, _)| path.exists()));
    cluster.verify_convergence().await?;
    let listing = read_with_mode(&client, &listing_path, Some("local")).await?.into_success()?;
    assert!(listing["results"] == parts);
    Ok(())
}

#[tokio::test]
async fn leader_logs_an_absent_member_and_a_failed_task() -> Result<()> {
    let mut cluster = Cluster::start(create_options().with_node_count(3)).await?;
    let follower = cluster.list_other_nodes(&[cluster.wait_for_leader().await?])[0];
    cluster.kill_node(follower);
    let survivors = cluster.list_other_nodes(&[follower]);
    let client = cluster.get_client(survivors[0]);
    client.submit_task(Method::POST, DOCUMENTS_PATH, &json!([{"id": ""}])).await?;
    wait_until("the log has both events", async || {
        let log = cluster.read_log(survivors[0])? + &cluster.read_log(survivors[1])?;
        ensure!(log.contains(&format!("a member is absent member=\"n{follower}\"")), "{log}");
        ensure!(log.contains("a task failed task_uid=0 code=\"invalid_document_id\""), "{log}");
        Ok(())
    })
    .await?;
    cluster.verify_convergence().await
}

//! A consumer of `GET /changes` misses nothing, or gets 410.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use lockstep_verify::{Client, Cluster, Method, wait_until};
use serde_json::{Value, json};

use crate::catalog::*;
use crate::create_options;
use crate::disaster_recovery::run_on_data_directory;
use crate::forked_backups::{create_image, start_from_image};
use crate::forked_history::{add_parts, clear_runtime_directory};
use crate::shard_layout::{join_members, split_shard};

/// A copy of the index `catalog`, which reads only the documents that the feed names.
#[derive(Default)]
struct IndexCopy {
    documents: BTreeMap<String, Value>,
    cursor: Option<String>,
    page_count: usize,
}

async fn fetch_documents(client: &Client, ids: &Value) -> Result<BTreeMap<String, Value>> {
    let (path, body) = (format!("{DOCUMENTS_PATH}/fetch"), json!({"ids": ids, "limit": 100_000}));
    let request = client.build_request(Method::POST, &path).header("Lockstep-Read", "fresh");
    let mut page = lockstep_verify::Response::receive(request.json(&body)).await?.into_success()?;
    let documents: Vec<Value> = serde_json::from_value(page["results"].take())?;
    Ok(documents.into_iter().map(|document| (document["id"].to_string(), document)).collect())
}

impl IndexCopy {
    /// Applies one page, and returns whether the copy is current. An error changes no cursor.
    async fn apply_page(&mut self, client: &Client) -> Result<bool> {
        let position = self.cursor.as_ref().map_or(String::new(), |it| format!("&after={it}"));
        let response =
            client.get(&format!("/changes?indexUids=catalog&limit=170{position}")).await?;
        assert!(matches!(response.status, 200 | 503), "{}", response.body);
        let is_stale = response.parse_header("lockstep-stale") == Some(true);
        let page = response.into_success()?;
        for result in page["results"].as_array().context("no `results`")? {
            if result["reset"] == true {
                self.documents = fetch_documents(client, &Value::Null).await?;
                continue;
            }
            for id in result["deleted"].as_array().context("no `deleted`")? {
                self.documents.remove(id.as_str().context("an id is a string")?);
            }
            if result["updated"] != json!([]) {
                self.documents.extend(fetch_documents(client, &result["updated"]).await?);
            }
        }
        self.cursor = Some(page["next"].as_str().context("no `next`")?.to_owned());
        Ok(page["hasMore"] == false && !is_stale)
    }

    /// Reads at most `page_count` pages, each from the next of `nodes`.
    async fn follow_feed(
        &mut self,
        cluster: &Cluster,
        nodes: &[usize],
        page_count: usize,
    ) -> Result<()> {
        for _ in 0..page_count {
            self.page_count += 1;
            let client = cluster.get_client(nodes[self.page_count % nodes.len()]);
            if wait_until("a page is applied", async || self.apply_page(&client).await).await? {
                break;
            }
        }
        Ok(())
    }

    async fn assert_equal(&mut self, cluster: &Cluster, nodes: &[usize]) -> Result<()> {
        self.follow_feed(cluster, nodes, usize::MAX).await?;
        let client = cluster.get_client(nodes[0]);
        let read_all = async || fetch_documents(&client, &Value::Null).await;
        let expected = wait_until("the index is read", read_all).await?;
        ensure!(expected.len() > 100 && self.documents == expected, "the copy differs");
        Ok(())
    }
}

/// Sends one task of each kind. A task whose response is lost is sent again.
async fn change_catalog(client: &Client, round: u64) -> Result<()> {
    let first_id = round * 300;
    let prices =
        (0..200).map(|id| json!({"id": id * 7 % (first_id + 500), "price": id % 50 + round}));
    let feed =
        format!("?deleteMissing=true&maxDeletedFraction=1&filter=price%3E{}", first_id + 400);
    for (method, suffix, body) in [
        (Method::POST, "", generate_parts(first_id..first_id + 600)),
        (Method::PUT, "", prices.collect()),
        (Method::POST, "/delete", json!({"filter": format!("price {round} TO {}", round + 9)})),
        (Method::POST, "/delete-batch", json!([round, round + 200, 1_000_000])),
        (Method::POST, &feed, generate_parts(first_id + 450..first_id + 500)),
    ] {
        let path = format!("{DOCUMENTS_PATH}{suffix}");
        wait_until("the task succeeds", async || {
            client.run_task(method.clone(), &path, &body).await
        })
        .await?;
    }
    Ok(())
}

async fn start_cluster() -> Result<Cluster> {
    let arguments = ["--checkpoint-interval-ms", "200"];
    let cluster =
        Cluster::start(create_options().with_node_count(3).with_arguments(&arguments)).await?;
    let settings = json!({"filterableAttributes": ["price"]});
    cluster.get_client(0).run_task(Method::PATCH, "/indexes/catalog/settings", &settings).await?;
    Ok(cluster)
}

#[tokio::test]
async fn copy_from_the_feed_is_exact_although_nodes_fail() -> Result<()> {
    let (mut cluster, mut copy) = (start_cluster().await?, IndexCopy::default());
    for round in 0..3 {
        let leader = cluster.wait_for_leader().await?;
        let others = cluster.list_other_nodes(&[leader]);
        change_catalog(&cluster.get_client(leader), 2 * round).await?;
        copy.follow_feed(&cluster, &[leader], 2).await?;
        if round == 1 {
            cluster.pause_node(leader)
        } else {
            cluster.kill_node(leader)
        }
        let writer = cluster.get_client(others[0]);
        tokio::try_join!(
            change_catalog(&writer, 2 * round + 1),
            copy.follow_feed(&cluster, &others, 4)
        )?;
        if round == 2 {
            wait_for_status_number(&cluster, others[0], RETENTION_FLOOR, |floor| floor > 0).await?;
            cluster.wipe_disk(leader)?;
        }
        cluster.recover_all()?;
        copy.follow_feed(&cluster, &[leader], 2).await?;
        cluster.wait_until_fresh(&[leader]).await?;
        if round == 2 {
            assert!(read_status_number(&cluster, leader, INSTALLED_SNAPSHOTS).await? > 0);
        }
    }
    copy.assert_equal(&cluster, &[0, 1, 2]).await?;

    // Each node has the whole feed on its own disk, and serves it without a majority.
    cluster.verify_convergence().await?;
    let expected = cluster.get_client(0).get_json("/changes").await?;
    cluster.kill_nodes(&[0, 1, 2]);
    for node in 0..3 {
        cluster.start_node(node)?;
        let client = cluster.get_client(node);
        wait_until("the node serves the feed alone", async || {
            let response = client.get("/changes").await?;
            ensure!(response.parse_header("lockstep-stale") == Some(true));
            let results = response.into_success()?["results"].take();
            let results = results.as_array().context("no `results`")?;
            // It may not know that its last batches are finished.
            ensure!(
                results.len() > 5
                    && results[..] == expected["results"].as_array().unwrap()[..results.len()]
            );
            Ok(())
        })
        .await?;
        cluster.kill_node(node);
    }
    Ok(())
}

#[tokio::test]
async fn cursor_continues_across_a_split_and_needs_only_the_shards_of_its_indexes() -> Result<()> {
    let (mut cluster, mut copy) = (start_cluster().await?, IndexCopy::default());
    let client = cluster.get_client(0);
    let other_uid =
        client.run_task(Method::POST, "/indexes/other/documents", &generate_parts(0..2)).await?;
    change_catalog(&client, 0).await?;
    copy.follow_feed(&cluster, &[0], 2).await?;
    let expected = client.get_json("/changes").await?["results"].take();
    let members = join_members(&mut cluster, &["--non-voting"])?;
    cluster.wait_until_fresh(&members).await?;
    split_shard(&cluster, "0", &members, &["--halve", "catalog"]).await?;
    for node in [0, members[0]] {
        assert_eq!(cluster.get_client(node).get_json("/changes").await?["results"], expected);
    }
    change_catalog(&client, 1).await?;
    cluster.kill_node(members[1]);
    change_catalog(&client, 2).await?;
    copy.assert_equal(&cluster, &[0, members[0], 1, members[2]]).await?;

    cluster.kill_nodes(&[members[0], members[2]]);
    let response = client.get("/changes").await?;
    assert_eq!((response.status, response.get_error_code()), (503, "replica_unavailable"));
    let page = client.get_json("/changes?indexUids=other").await?;
    let expected =
        json!({"taskUid": other_uid, "indexUid": "other", "updated": ["0", "1"], "deleted": []});
    assert_eq!(page["results"], json!([expected]));
    Ok(())
}

async fn read_cursor(client: &Client) -> Result<String> {
    let page = client.get_json("/changes?after=now").await?;
    Ok(format!("/changes?after={}", page["next"].as_str().context("no `next`")?))
}

async fn assert_not_retained(client: &Client, path: &str) -> Result<()> {
    let response = client.get(path).await?;
    ensure!(response.get_error_code() == "changes_not_retained", "{path}: {}", response.body);
    Ok(())
}

#[tokio::test]
async fn position_of_a_lost_history_is_refused() -> Result<()> {
    let mut cluster = Cluster::start(create_options().with_node_count(1)).await?;
    let client = cluster.get_client(0);
    add_parts(&cluster, 0, 0..1).await?;
    let common_path = read_cursor(&client).await?;
    let image = create_image(&mut cluster).await?;
    add_parts(&cluster, 0, 10..12).await?;
    let lost_path = read_cursor(&client).await?;
    start_from_image(&mut cluster, &image).await?;
    // The new history is shorter than the lost one, then as long, then longer.
    for ids in [20..21, 21..22, 22..23] {
        add_parts(&cluster, 0, ids).await?;
        assert_not_retained(&client, &lost_path).await?;
    }
    let results = client.get_json(&common_path).await?["results"].take();
    assert_eq!(results.as_array().map(Vec::len), Some(3));

    let backup_path = cluster.get_scratch_directory().join("backup").display().to_string();
    cluster.run_command(&["backup", &backup_path, "--url", &client.url]).await?;
    let lost_uid = add_parts(&cluster, 0, 30..31).await?;
    let lost_path = read_cursor(&client).await?;
    cluster.kill_node(0);
    cluster.wipe_disk(0)?;
    run_on_data_directory(&cluster, 0, &["restore", &backup_path]).await?;
    cluster.verify_convergence().await?;
    let restored_path = read_cursor(&client).await?;
    let new_uid = add_parts(&cluster, 0, 40..41).await?;
    for path in [&common_path, &lost_path, &format!("/changes?afterTaskUid={lost_uid}")] {
        assert_not_retained(&client, path).await?;
    }
    let expected =
        json!({"taskUid": new_uid, "indexUid": "catalog", "updated": ["40"], "deleted": []});
    assert_eq!(client.get_json(&restored_path).await?["results"], json!([expected]));
    let results = client.get_json("/changes").await?["results"].take();
    assert_eq!(results.as_array().map(Vec::len), Some(5));
    Ok(())
}

/// Returns a cursor from before images of `nodes`. They then lose a task, whose document the cursor's
/// consumer may have fetched, and restart as after a reboot while the other nodes are down.
async fn lose_task_after_cursor(cluster: &mut Cluster, nodes: &[usize]) -> Result<String> {
    add_parts(cluster, 0, 0..1).await?;
    let cursor = cluster.get_client(0).get_json("/changes").await?["next"].take();
    let mut images = Vec::new();
    for &node in nodes {
        cluster.terminate_node(node).await?;
        images.push(cluster.create_image(node)?);
        cluster.verify_convergence().await?;
    }
    add_parts(cluster, 0, 1..2).await?;
    cluster.kill_nodes(&cluster.list_nodes());
    for (&node, image) in nodes.iter().zip(&images) {
        cluster.roll_back_disk(node, image)?;
        clear_runtime_directory(cluster, node);
        cluster.start_node(node)?;
    }
    Ok(format!("/changes?after={}", cursor.as_str().context("no `next`")?))
}

async fn assert_cursor_is_gone(cluster: &mut Cluster, path: &str) -> Result<()> {
    cluster.verify_convergence().await?;
    let client = cluster.get_client(0);
    assert_eq!(client.get(path).await?.status, 410, "the cursor continues after a fork");
    let cursor = client.get_json("/changes?after=now").await?["next"].take();
    client.get_json(&format!("/changes?after={}", cursor.as_str().unwrap())).await.map(drop)
}

#[tokio::test]
async fn cursor_from_before_trusted_disks_gets_410() -> Result<()> {
    let mut cluster = Cluster::start(create_options().with_node_count(3)).await?;
    let path = lose_task_after_cursor(&mut cluster, &[0, 1]).await?;
    cluster.retire_node(2);
    for node in [0, 1] {
        let command = ["cluster", "trust-disk", "--url", &cluster.get_client(node).url];
        wait_until("the disk is trusted", async || cluster.run_command(&command).await).await?;
    }
    assert_cursor_is_gone(&mut cluster, &path).await
}

#[tokio::test]
async fn cursor_from_before_a_quorum_timeout_gets_410() -> Result<()> {
    let options = create_options().with_arguments(&["--unverified-quorum-timeout-ms", "2000"]);
    let mut cluster = Cluster::start(options).await?;
    let path = lose_task_after_cursor(&mut cluster, &[0, 1, 2, 3]).await?;
    cluster.retire_node(4);
    assert_cursor_is_gone(&mut cluster, &path).await
}

/// Old images of every voter look like a power loss, which a cursor survives.
#[tokio::test]
#[should_panic(expected = "the cursor continues after a fork")]
async fn cursor_from_before_images_of_every_voter_gets_410() {
    let mut cluster = Cluster::start(create_options().with_node_count(1)).await.unwrap();
    let path = lose_task_after_cursor(&mut cluster, &[0]).await.unwrap();
    assert_cursor_is_gone(&mut cluster, &path).await.unwrap();
}

#[tokio::test]
async fn long_poll_that_must_be_fresh_is_refused_once_the_majority_is_lost() -> Result<()> {
    let mut cluster = start_cluster().await?;
    let client = cluster.get_client(0);
    let request = client.build_request(Method::GET, "/changes?after=now&waitMs=30000");
    let poll =
        tokio::spawn(lockstep_verify::Response::receive(request.header("Lockstep-Read", "fresh")));
    tokio::time::sleep(std::time::Duration::from_millis(500)).await;
    cluster.kill_nodes(&[1, 2]);
    assert_eq!(poll.await??.status, 503);
    cluster.verify_convergence().await
}

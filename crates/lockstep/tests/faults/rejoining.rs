//! F2: an empty node converges over a slow link while updates keep arriving.

use std::time::Duration;

use anyhow::{Context, Result};
use lockstep_verify::{
    Cluster, ClusterOptions, Method, Response, Workload, WorkloadOptions, wait_until,
};

use crate::catalog::*;
use crate::create_options;

/// The least duration of a transfer, which the sources' checkpoint interval fits into 100 times.
const TRANSFER_SECONDS: u64 = 20;
const COMPLETED_BYTES: &str = "/replica/transfer/completedBytes";

struct Scenario {
    cluster: Cluster,
    workload: Workload,
    /// A follower that is stopped and has an empty disk.
    node: usize,
    index_bytes: u64,
}

impl Scenario {
    async fn create(options: ClusterOptions) -> Result<Self> {
        let mut cluster =
            Cluster::start(options.with_arguments(&["--checkpoint-interval-ms", "200"])).await?;
        let leader = cluster.wait_for_leader().await?;
        let mut last_uid = 0;
        for index in 0..8 {
            let path = format!("/indexes/catalog-{index}/documents");
            let parts = generate_parts(index * 6000..(index + 1) * 6000);
            last_uid = cluster.get_client(leader).run_task(Method::POST, &path, &parts).await?;
        }
        wait_for_status_number(&cluster, leader, RETENTION_FLOOR, |floor| floor > last_uid).await?;
        let index_bytes = read_status_number(&cluster, leader, "/replica/indexBytes").await?;
        let options = WorkloadOptions { bulk_document_count: 300, ..WorkloadOptions::default() };
        let workload = cluster.start_workload(options).await?;
        let node = cluster.list_other_nodes(&[leader])[0];
        cluster.wipe_disk(node)?;
        Ok(Self { cluster, workload, node, index_bytes })
    }

    async fn wait_for_transfer_percent(&self, percent: u64) -> Result<u64> {
        let is_reached = |bytes| bytes >= self.index_bytes * percent / 100;
        wait_for_status_number(&self.cluster, self.node, COMPLETED_BYTES, is_reached).await
    }

    /// Injects a fault at 60% of a throttled transfer. A transfer that restarted there would
    /// download at least 160% of the index.
    async fn rejoin_with_fault(
        inject_fault: impl AsyncFnOnce(&mut Self) -> Result<()>,
    ) -> Result<()> {
        const DOWNLOADED_BYTES: &str = "/replica/counters/downloadedSnapshotBytes";
        let mut scenario = Self::create(create_options()).await?;
        let (node, index_bytes) = (scenario.node, scenario.index_bytes);
        scenario.cluster.throttle_node(node, index_bytes / 3 / TRANSFER_SECONDS);
        scenario.cluster.start_node(node)?;
        scenario.wait_for_transfer_percent(60).await?;
        let process_id = scenario.cluster.get_process_id(node);
        let bytes_before_fault =
            read_status_number(&scenario.cluster, node, DOWNLOADED_BYTES).await?;
        inject_fault(&mut scenario).await?;

        let Self { mut cluster, workload, .. } = scenario;
        cluster.wait_until_fresh(&[node]).await?;
        let mut downloaded_bytes = read_status_number(&cluster, node, DOWNLOADED_BYTES).await?;
        if cluster.get_process_id(node) != process_id {
            downloaded_bytes += bytes_before_fault;
        }
        assert!(
            downloaded_bytes < index_bytes * 5 / 4,
            "downloaded {downloaded_bytes} of {index_bytes} bytes"
        );
        assert_eq!(read_status_number(&cluster, node, INSTALLED_SNAPSHOTS).await?, 1);
        cluster.verify_workload(workload).await?;
        cluster.wait_until_all_vote().await
    }
}

#[tokio::test]
async fn transfer_outlasts_many_checkpoints_while_searches_are_forwarded() -> Result<()> {
    Scenario::rejoin_with_fault(async |Scenario { cluster, node, .. }| {
        let source = cluster.list_other_nodes(&[*node])[0];
        wait_for_status_number(cluster, source, "/replica/counters/checkpointCount", |count| {
            count > 20
        })
        .await?;
        wait_for_status_number(cluster, *node, "/replica/counters/forwardedReadCount", |count| {
            count > 0
        })
        .await?;
        Ok(())
    })
    .await
}

/// The search arrives before the node has heard of any lease holder, and must not wait for the
/// end of its transfer.
#[tokio::test]
async fn waiting_search_is_forwarded_once_a_lease_holder_is_known() -> Result<()> {
    let Scenario { mut cluster, workload, node, index_bytes } =
        Scenario::create(create_options()).await?;
    cluster.throttle_node(node, index_bytes / 3 / TRANSFER_SECONDS);
    let other_nodes = cluster.list_other_nodes(&[node]);
    cluster.isolate_nodes(&[node]);
    cluster.start_node(node)?;
    let client = cluster.get_client(node);
    wait_until("the node listens", async || client.get("/health").await).await?;
    let path = "/indexes/catalog-0/search?minTaskUid=0&minTaskTimeoutMs=30000";
    let search = tokio::spawn(Response::receive(client.build_request(Method::GET, path)));
    tokio::time::sleep(Duration::from_millis(500)).await;
    cluster.update_links(&[node], &other_nodes, |link| link.is_blocked = false);
    cluster.update_links(&other_nodes, &[node], |link| link.is_blocked = false);

    let response = search.await??;
    assert_ne!(response.parse_header("lockstep-node"), Some(client.name));
    assert_eq!(response.into_success()?["estimatedTotalHits"], 1000);
    cluster.heal_network();
    cluster.verify_workload(workload).await.map(drop)
}

#[tokio::test]
async fn transfer_continues_after_its_source_is_killed() -> Result<()> {
    Scenario::rejoin_with_fault(async |Scenario { cluster, node, .. }| {
        let status = cluster.get_client(*node).get_json("/cluster").await?;
        let name = &status["replica"]["transfer"]["sources"][0];
        let source = cluster.list_nodes().into_iter().find(|node| *name == cluster.get_name(*node));
        cluster.kill_node(source.with_context(|| format!("no source in {status}"))?);
        Ok(())
    })
    .await
}

#[tokio::test]
async fn transfer_continues_after_the_leader_is_killed() -> Result<()> {
    Scenario::rejoin_with_fault(async |Scenario { cluster, .. }| {
        cluster.kill_node(cluster.wait_for_leader().await?);
        Ok(())
    })
    .await
}

#[tokio::test]
async fn transfer_resumes_after_the_receiver_is_killed() -> Result<()> {
    Scenario::rejoin_with_fault(async |scenario| scenario.cluster.restart_node(scenario.node)).await
}

/// Over its throttled link, the node cannot get the payloads of a stream
/// that rewrites the same documents, but it can copy the small index that results from them.
#[tokio::test]
async fn replay_slower_than_the_update_stream_converges_through_newer_checkpoints() -> Result<()> {
    let options = create_options().with_arguments(&["--replay-progress-timeout-ms", "1000"]);
    let Scenario { mut cluster, workload, node, .. } = Scenario::create(options).await?;
    let writer = cluster.get_client(cluster.wait_for_leader().await?);
    cluster.throttle_node(node, 1 << 20);
    // On a slow machine the stream may be slower than the link. Until the second snapshot, the free
    // space is therefore below the reserve that payloads must leave, which stops replay entirely.
    cluster.limit_disk(node, 100 << 20)?;
    cluster.start_node(node)?;
    let part = generate_parts(0..1)[0].take();
    let rewrites = serde_json::Value::from(vec![part; 10_000]);
    // The writer is not canceled, because its last write could commit during the final check.
    let is_converged = std::cell::Cell::new(false);
    let write_continuously = async {
        while !is_converged.get() {
            writer.submit_task(Method::POST, DOCUMENTS_PATH, &rewrites).await?;
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        anyhow::Ok(())
    };
    let converge = async {
        wait_for_status_number(&cluster, node, INSTALLED_SNAPSHOTS, |count| count >= 2).await?;
        cluster.restore_disk(node)?;
        cluster.wait_until_fresh(&[node]).await?;
        is_converged.set(true);
        Ok(())
    };
    tokio::try_join!(write_continuously, converge)?;

    assert!(cluster.read_log(node)?.contains("the backlog is not shrinking"));
    cluster.verify_workload(workload).await?;
    Ok(())
}

#[tokio::test]
async fn transfer_needs_no_room_for_two_copies() -> Result<()> {
    let arguments = ["--retention-budget-bytes", "1000000", "--checkpoint-interval-ms", "200"];
    let mut cluster =
        Cluster::start(create_options().with_node_count(3).with_arguments(&arguments)).await?;
    let leader = cluster.wait_for_leader().await?;
    let (writer, node) = (cluster.get_client(leader), cluster.list_other_nodes(&[leader])[0]);
    writer.run_task(Method::POST, DOCUMENTS_PATH, &generate_parts(0..50_000)).await?;
    let index_bytes =
        wait_for_status_number(&cluster, node, "/replica/indexBytes", |bytes| bytes > 0).await?;
    // Otherwise deleting that payload would make room for the download.
    wait_for_empty_payload_directory(&cluster, node).await?;
    cluster.kill_node(node);
    writer.run_task(Method::DELETE, "/indexes/catalog", &serde_json::Value::Null).await?;
    let last_uid =
        writer.run_task(Method::POST, DOCUMENTS_PATH, &generate_parts(50_000..100_000)).await?;
    wait_for_status_number(&cluster, leader, RETENTION_FLOOR, |floor| floor > last_uid).await?;

    cluster.limit_disk(node, index_bytes / 2)?;
    cluster.start_node(node)?;
    wait_for_status_number(&cluster, node, "/lastAppliedTaskUid", |uid| uid == last_uid).await?;
    assert!(cluster.read_log(node)?.contains("deleting the old index files"));
    cluster.verify_convergence().await
}

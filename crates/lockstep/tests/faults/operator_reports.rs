//! Failures that operators have reported for other replicated search engines.

use anyhow::{Context, Result, ensure};
use lockstep_verify::history::Availability;
use lockstep_verify::{Client, Cluster, Method, Response, WorkloadOptions, wait_until};
use serde_json::{Value, json};

use crate::create_options;

/// Frequent bulk uploads, so that merges run constantly.
fn create_bulk_workload() -> WorkloadOptions {
    WorkloadOptions { bulk_probability: 0.1, bulk_document_count: 1500, ..Default::default() }
}

/// Also swaps, clears, deletes and recreates the indexes several times a second.
fn create_rebuild_workload() -> WorkloadOptions {
    WorkloadOptions { index_operation_probability: 0.4, ..create_bulk_workload() }
}

async fn get_status_number(client: &Client, pointer: &str) -> Result<u64> {
    let status = client.get_json("/cluster").await?;
    status.pointer(pointer).and_then(Value::as_u64).with_context(|| format!("{pointer}: {status}"))
}

/// Waits until the number at `pointer` in `/cluster` exceeds `minimum`.
async fn wait_for_increase(client: &Client, pointer: &str, minimum: u64) -> Result<()> {
    wait_until(&format!("{pointer} exceeds {minimum} on {}", client.name), async || {
        let value = get_status_number(client, pointer).await?;
        ensure!(value > minimum, "it is {value}");
        Ok(())
    })
    .await
}

/// Adds nodes after the log is truncated. Each must install exactly one index snapshot.
async fn grow_cluster(initial_node_count: usize, final_node_count: usize) -> Result<()> {
    let mut cluster = Cluster::start(create_options().with_node_count(initial_node_count)).await?;
    let workload = cluster.start_workload(create_bulk_workload()).await?;
    wait_for_increase(&cluster.get_client(0), "/replication/retentionFloor", 20).await?;
    for _ in initial_node_count..final_node_count {
        cluster.join_node(0, &[])?;
    }
    cluster.wait_until_fresh(&cluster.list_nodes()).await?;
    if initial_node_count == 1 {
        // I10: the new node serves as a learner until the only founder restarts with `--join`.
        workload.expect_availability(Availability::Majority, &cluster.list_clients()).await?;
        assert_eq!(cluster.get_client(1).get_json("/cluster").await?["role"], "learner");
        cluster.add_arguments(0, &["--join", &cluster.get_peer_address(1).to_string()]);
        cluster.restart_node(0)?;
    }
    cluster.wait_until_all_vote().await?;
    workload.expect_availability(Availability::Majority, &cluster.list_clients()).await?;
    cluster.verify_workload(workload).await?;
    for client in &cluster.list_clients()[initial_node_count..] {
        assert_eq!(get_status_number(client, "/replica/counters/installedSnapshotCount").await?, 1);
    }
    Ok(())
}

/// Typesense 2859.
#[tokio::test]
async fn nodes_added_during_compaction_install_one_snapshot_each() -> Result<()> {
    grow_cluster(3, 5).await
}

/// Typesense 2463.
#[tokio::test]
async fn second_node_joins_long_running_node() -> Result<()> {
    grow_cluster(1, 2).await
}

/// Typesense 1769 (a half-loaded index), Qdrant 4627 (deleted documents survive) and Qdrant 4626
/// (a failed upsert reaches some replicas). Each would differ from the reference model.
#[tokio::test]
async fn restarts_during_upserts_and_deletes_keep_answers_exact() -> Result<()> {
    let mut cluster = Cluster::start(create_options().with_node_count(3)).await?;
    let options =
        WorkloadOptions { writes_per_second: 60, reads_per_second: 300, ..Default::default() };
    let workload = cluster.start_workload(options).await?;
    for is_graceful in [false, true] {
        for node in cluster.list_nodes() {
            match is_graceful {
                true => cluster.terminate_node(node).await?,
                false => cluster.kill_node(node),
            }
            workload.wait_for_writes(30).await?;
            cluster.start_node(node)?;
            cluster.wait_until_fresh(&[node]).await?;
        }
    }
    cluster.verify_workload(workload).await?;
    Ok(())
}

/// Typesense 2626 (hits differ after swaps), Qdrant 1662 (recreation blocks the cluster) and
/// Elasticsearch 19692 (leftovers after a swap and a deletion by query).
#[tokio::test]
async fn swapped_and_recreated_indexes_stay_identical() -> Result<()> {
    let mut cluster = Cluster::start(create_options()).await?;
    let workload = cluster.start_workload(create_rebuild_workload()).await?;
    for _ in 0..3 {
        workload.wait_for_writes(60).await?;
        workload.expect_availability(Availability::Majority, &cluster.list_clients()).await?;
    }
    cluster.verify_workload(workload).await?;
    Ok(())
}

/// Typesense 1666.
#[tokio::test]
async fn disk_filled_by_rebuilds_recovers_without_wipe() -> Result<()> {
    let mut cluster = Cluster::start(create_options().with_node_count(3)).await?;
    let workload = cluster.start_workload(create_rebuild_workload()).await?;
    let clients = cluster.list_clients();
    let raft_id = clients[0].get_json("/cluster").await?["id"].clone();
    cluster.limit_disk(0, 256 << 10)?;
    wait_until("the node reports its full disk", async || {
        let status = clients[0].get_json("/cluster").await?;
        let errors = [&status["replica"]["error"], &status["storageError"]];
        ensure!(errors.iter().any(|error| error.is_string()), "{status}");
        Ok(())
    })
    .await?;
    workload.expect_availability(Availability::Majority, &clients[1..]).await?;
    cluster.verify_workload(workload).await?;
    assert_eq!(clients[0].get_json("/cluster").await?["id"], raft_id);
    Ok(())
}

async fn search_with_scores(client: &Client, index_uid: &str) -> Result<Value> {
    let path = format!(
        "/indexes/{index_uid}/search?q=brake+pad+front&matchingStrategy=last&showRankingScore=true&limit=99"
    );
    let request = client.build_request(Method::GET, &path).header("Lockstep-Read", "local");
    Ok(Response::receive(request).await?.into_success()?["hits"].take())
}

/// Elasticsearch 90967. An index with many replaced documents must score like one with none.
#[tokio::test]
async fn scores_do_not_depend_on_replacements_or_merges() -> Result<()> {
    let mut cluster = Cluster::start(create_options().with_node_count(3)).await?;
    let workload = cluster.start_workload(WorkloadOptions::default()).await?;
    let writer = cluster.get_client(0);
    let names = ["brake pad front", "front brake pad set", "brake disc", "brakes pad", "brake pad"];
    let parts: Vec<_> = (0..60).map(|id| json!({"id": id, "name": names[id % 5]})).collect();
    writer.run_task(Method::POST, "/indexes/written-once/documents", &json!(parts)).await?;
    for chunk_size in [60, 7, 3] {
        cluster.restart_node(2)?;
        for chunk in parts.chunks(chunk_size) {
            writer.submit_task(Method::POST, "/indexes/replaced/documents", &json!(chunk)).await?;
        }
    }
    cluster.verify_workload(workload).await?;
    let expected = search_with_scores(&writer, "written-once").await?;
    assert_eq!(expected.as_array().map(Vec::len), Some(parts.len()));
    for client in cluster.list_clients() {
        assert_eq!(search_with_scores(&client, "replaced").await?, expected, "on {}", client.name);
    }
    Ok(())
}

//! An existing cluster gains shards while it serves writes and searches.

use anyhow::{Result, ensure};
use lockstep_verify::{Client, Cluster, Method, WorkloadOptions, wait_until};
use serde_json::{Value, json};

use crate::catalog::*;
use crate::create_options;

/// Starts three members through node 0, and returns them.
pub fn join_members(cluster: &mut Cluster, arguments: &[&str]) -> Result<Vec<usize>> {
    (0..3).map(|_| cluster.join_node(0, arguments)).collect()
}

/// Runs `cluster split`, which waits until `members` have copied the shard.
pub async fn split_shard(
    cluster: &Cluster,
    shard: &str,
    members: &[usize],
    flags: &[&str],
) -> Result<String> {
    let names = Vec::from_iter(members.iter().map(|node| cluster.get_name(*node))).join(",");
    let url = cluster.get_client(1).url;
    let command = ["cluster", "split", shard, "--members", &names, "--url", &url];
    cluster.run_command(&[&command, flags].concat()).await
}

/// Returns the indexes of each shard.
pub async fn list_shard_indexes(client: &Client) -> Result<Value> {
    let status = client.get_json("/cluster").await?;
    Ok(status["shards"]
        .as_array()
        .into_iter()
        .flatten()
        .map(|it| it["indexUids"].clone())
        .collect())
}

#[tokio::test]
async fn cluster_with_data_gains_shards_under_load_and_a_wiped_member_recovers() -> Result<()> {
    let options = create_options().with_node_count(3);
    let mut cluster =
        Cluster::start(options.with_arguments(&["--checkpoint-interval-ms", "300"])).await?;
    let client = cluster.get_client(0);
    client.run_task(Method::POST, DOCUMENTS_PATH, &generate_parts(0..5000)).await?;
    let settings = json!({"priceListFormat": {"attribute": "price"}});
    client.run_task(Method::PATCH, "/indexes/prices/settings", &settings).await?;
    let settings = json!({"priceListIndex": "prices"});
    client.run_task(Method::PATCH, "/indexes/catalog/settings", &settings).await?;
    let list_path = format!("{DOCUMENTS_PATH}?limit=5000");
    let expected_documents = client.get_json(&list_path).await?["results"].take();
    let workload_options =
        WorkloadOptions { index_operation_probability: 0.0, ..Default::default() };
    let workload = cluster.start_workload(workload_options).await?;
    workload.wait_for_writes(40).await?;

    let members = join_members(&mut cluster, &["--non-voting"])?;
    cluster.wait_until_fresh(&members).await?;
    for (flags, nodes, expected) in [
        (["--move", "missing"], &members[..], "`missing` not found"),
        (["--move", "catalog"], &members[..], "needs all of its `priceListIndex`"),
        (["--halve", "catalog"], &members[..], "needs all of its `priceListIndex`"),
        (["--move", "verify-1"], &[0, 3, 4], "`n0` votes"),
        (["--halve", "verify-1"], &members[1..], "needs 3 members"),
    ] {
        let error = split_shard(&cluster, "0", nodes, &flags).await.unwrap_err();
        assert!(error.to_string().contains(expected), "{error}");
    }
    let output =
        split_shard(&cluster, "0", &members, &["--move", "catalog,prices,verify-1"]).await?;
    assert!(output.contains("split shard 1 from shard 0"), "{output}");
    assert_eq!(
        list_shard_indexes(&cluster.get_client(1)).await?[1],
        json!(["catalog", "prices", "verify-1"])
    );
    workload.wait_for_writes(40).await?;

    wait_for_status_number(&cluster, members[0], "/shards/1/retentionFloor", |floor| floor > 0)
        .await?;
    cluster.kill_node(members[0]);
    cluster.wipe_disk(members[0])?;
    cluster.start_node(members[0])?;
    wait_for_status_number(&cluster, members[0], INSTALLED_SNAPSHOTS, |count| count > 0).await?;
    cluster.wait_until_fresh(&members).await?;
    workload.wait_for_writes(40).await?;
    cluster.verify_workload(workload).await?;

    let url = &client.url;
    let report = cluster.run_command(&["cluster", "verify", "--url", url]).await?;
    assert!(report.contains("Shard 1: 3 of 3 members verified"), "{report}");
    // The wiped member alone answers for its shard.
    cluster.kill_nodes(&members[1..]);
    wait_until("the remaining member answers", async || {
        ensure!(client.get_json(&list_path).await?["results"] == expected_documents);
        let status = cluster.run_command(&["cluster", "status", "--url", url]).await?;
        ensure!(status.contains("suspended"), "{status}");
        Ok(())
    })
    .await?;
    cluster.verify_convergence().await
}

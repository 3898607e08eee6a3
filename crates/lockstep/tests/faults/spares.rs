//! Spares replace lost members under load, and return their positions.

use anyhow::{Result, ensure};
use lockstep_verify::{Client, Cluster, Method, WorkloadOptions, wait_until};
use serde_json::{Value, json};

use crate::catalog::*;
use crate::create_options;
use crate::shard_layout::{join_members, split_shard};

pub async fn wait_for_repair_status(client: &Client, field: &str, expected: Value) -> Result<()> {
    wait_until(&format!("`{field}` is {expected}"), async || {
        let status = client.get_json("/cluster").await?["repair"].take();
        ensure!(status[field] == expected, "{status}");
        Ok(())
    })
    .await
}

#[tokio::test]
async fn spares_replace_a_lost_zone_and_erase_their_data_when_it_returns() -> Result<()> {
    let arguments = ["--checkpoint-interval-ms", "300", "--replace-after-ms", "10000"];
    let options = create_options().with_node_count(3).with_arguments(&arguments);
    let mut cluster = Cluster::start(options).await?;
    let client = cluster.get_client(0);
    client.run_task(Method::POST, DOCUMENTS_PATH, &generate_parts(0..3000)).await?;
    let list_path = format!("{DOCUMENTS_PATH}?limit=3000");
    let expected_documents = client.get_json(&list_path).await?["results"].take();
    let workload_options =
        WorkloadOptions { index_operation_probability: 0.0, ..Default::default() };
    let workload = cluster.start_workload(workload_options).await?;
    let members = join_members(&mut cluster, &["--non-voting"])?;
    workload.wait_for_writes(40).await?;
    split_shard(&cluster, "0", &members, &["--move", "catalog,verify-1"]).await?;

    for (node, zone) in [(2, "x"), (members[2], "y")] {
        cluster.terminate_node(node).await?;
        cluster.add_arguments(node, &["--zone", zone]);
        cluster.start_node(node)?;
        cluster.wait_until_fresh(&[node]).await?;
        cluster.join_node(0, &["--spare", "--zone", zone])?;
    }
    wait_for_repair_status(&client, "idleSpares", json!(["n6", "n7"])).await?;
    ensure!(cluster.get_client(6).get_json(&list_path).await?["results"] == expected_documents);

    cluster.kill_nodes(&[2, members[2]]);
    let expected_replacements = json!([
        {"spare": "n6", "member": "n2", "shard": 0, "isComplete": true},
        {"spare": "n7", "member": "n5", "shard": 1, "isComplete": true},
    ]);
    wait_for_repair_status(&client, "replacements", expected_replacements).await?;
    let status = cluster.run_command(&["cluster", "status", "--url", &client.url]).await?;
    assert!(status.contains("Spare n7 has replaced n5 in shard 1"), "{status}");
    cluster.kill_nodes(&[1, members[1]]);
    workload.wait_for_writes(40).await?;

    [1, 2, members[1], members[2]].into_iter().try_for_each(|node| cluster.start_node(node))?;
    wait_for_repair_status(&client, "idleSpares", json!(["n6", "n7"])).await?;
    for spare in [6, 7] {
        wait_for_status_number(&cluster, spare, "/replica/indexBytes", |bytes| bytes == 0).await?;
    }
    cluster.run_command(&["cluster", "verify", "--url", &client.url]).await?;
    cluster.retire_node(6);
    cluster.retire_node(7);
    cluster.verify_workload(workload).await.map(drop)
}

//! P5: a replica that misses a deletion never shows the document with `stale: false` after the
//! task was reported finished.

use anyhow::Result;
use lockstep_verify::{Client, Cluster, Method, Response, WorkloadOptions};
use serde_json::json;
use tokio::task::JoinSet;

use crate::create_options;

/// Searches for the deleted part, and returns whether the response contains it.
async fn search_deleted_part(client: Client, is_local: bool) -> Result<bool> {
    let mut request = client.build_request(Method::GET, "/indexes/parts/search?q=recalled");
    if is_local {
        request = request.header("Lockstep-Read", "local");
    }
    let body = Response::receive(request).await?.into_success()?;
    let has_part = body["hits"] != json!([]);
    assert!(!has_part || body["stale"] == true, "{} shows the deleted part: {body}", client.name);
    Ok(has_part)
}

/// Deletes a part while a follower is paused, and then while the leader is.
#[tokio::test]
async fn paused_replica_never_shows_deleted_part_as_fresh() -> Result<()> {
    let mut cluster = Cluster::start(create_options()).await?;
    let workload = cluster.start_workload(WorkloadOptions::default()).await?;
    for is_leader in [false, true] {
        cluster.wait_until_fresh(&cluster.list_nodes()).await?;
        let leader = cluster.wait_for_leader().await?;
        let node = if is_leader { leader } else { cluster.list_other_nodes(&[leader])[0] };
        let replica = cluster.get_client(node);
        let writer = cluster.get_client(cluster.list_other_nodes(&[node])[0]);
        let parts = json!([{"id": 1, "name": "recalled brake hose"}]);
        let task_uid = writer.run_task(Method::POST, "/indexes/parts/documents", &parts).await?;
        let path = format!("/indexes/parts/search?q=recalled&minTaskUid={task_uid}");
        let probe = async || replica.get_json(&path).await;
        assert_eq!(lockstep_verify::wait_until("the part is visible", probe).await?["hits"], parts);

        cluster.pause_node(node);
        writer.run_task(Method::POST, "/indexes/parts/documents/delete-batch", &json!([1])).await?;
        // A paused node finds these requests in its socket buffers when it resumes.
        let mut searches = JoinSet::new();
        for index in 0..32 {
            searches.spawn(search_deleted_part(replica.clone(), index % 2 == 0));
        }
        workload.wait_for_writes(5).await?;
        cluster.recover_all()?;
        for result in searches.join_all().await {
            result?;
        }
        cluster.wait_until_fresh(&[node]).await?;
        assert!(!search_deleted_part(replica, true).await?);
    }
    cluster.verify_workload(workload).await?;
    Ok(())
}

//! Clients without idempotency keys time out on a paused node, and retry on another.

use std::time::Duration;

use anyhow::{Result, ensure};
use lockstep_verify::history::{Availability, Failure};
use lockstep_verify::{Client, Cluster, Method, Workload, WorkloadOptions};
use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::create_options;

const PATH: &str = "/indexes/parts/documents";

/// Sends a `PUT` of `body` and then `trailer`, without reading the response.
async fn send_write(client: &Client, body: &str, trailer: &str) -> Result<TcpStream> {
    let request = format!(
        "PUT {PATH} HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\n\
         Content-Length: {}\r\n\r\n{body}{trailer}",
        body.len()
    );
    let mut connection = TcpStream::connect(client.url.trim_start_matches("http://")).await?;
    connection.write_all(request.as_bytes()).await?;
    Ok(connection)
}

/// Pauses a follower and then the leader until writes have timed out and later ones have succeeded.
/// The checker rejects an abandoned write that is registered after a later conflicting one.
pub async fn pause_follower_and_leader(cluster: &mut Cluster, workload: Workload) -> Result<()> {
    for is_leader in [false, true, false, true] {
        workload.expect_availability(Availability::Majority, &cluster.list_clients()).await?;
        let leader = cluster.wait_for_leader().await?;
        cluster.pause_node(if is_leader { leader } else { cluster.list_other_nodes(&[leader])[0] });
        // At 20 writes a second, this outlasts the clients' timeout of 3 s.
        workload.wait_for_writes(100).await?;
        cluster.recover_all()?;
    }
    let recorder = workload.get_recorder();
    cluster.verify_workload(workload).await?;
    let history = recorder.lock_history();
    let mut results = history.writes.iter().map(|write| &write.attempts[0].result);
    ensure!(results.any(|result| *result == Err(Failure::NoResponse)), "no write timed out");
    Ok(())
}

#[tokio::test]
async fn abandoned_writes_undo_no_later_write() -> Result<()> {
    let mut cluster = Cluster::start(create_options()).await?;
    let options = WorkloadOptions { sdk_probability: 0.8, ..Default::default() };
    let workload = cluster.start_workload(options).await?;
    pause_follower_and_leader(&mut cluster, workload).await
}

#[tokio::test]
async fn queued_feed_is_registered_before_later_changes() -> Result<()> {
    let mut cluster = Cluster::start(create_options().with_node_count(3)).await?;
    let options = WorkloadOptions { bulk_probability: 0.1, ..Default::default() };
    let workload = cluster.start_workload(options).await?;
    let recorder = workload.get_recorder();
    lockstep_verify::wait_until("20 feeds were seen in the write queue", async || {
        let count = recorder.lock_history().queued_writes.len();
        ensure!(count >= 20, "only {count} were");
        Ok(())
    })
    .await?;
    cluster.verify_workload(workload).await?;
    Ok(())
}

/// The harness holds the follower's bytes, and delivers them after its clients have given up.
#[tokio::test]
async fn writes_that_were_held_in_a_partition_undo_no_later_write() -> Result<()> {
    let mut cluster = Cluster::start(create_options().with_node_count(3)).await?;
    let options = WorkloadOptions { sdk_probability: 0.8, ..Default::default() };
    let workload = cluster.start_workload(options).await?;
    for held_ms in [3400, 3700, 4000] {
        workload.expect_availability(Availability::Majority, &cluster.list_clients()).await?;
        let follower = cluster.list_other_nodes(&[cluster.wait_for_leader().await?])[0];
        cluster.partition_one_way(&[follower], &cluster.list_nodes());
        tokio::time::sleep(Duration::from_millis(held_ms)).await;
        cluster.heal_network();
    }
    cluster.verify_workload(workload).await.map(drop)
}

/// hyper does not notice the end of a connection while it has unread bytes.
#[tokio::test]
async fn abandoned_write_with_trailing_bytes_is_not_registered() -> Result<()> {
    let cluster = Cluster::start(create_options().with_node_count(3)).await?;
    for trailer in ["\r\n", "GET /health HTTP/1.1\r\nHost: localhost\r\n\r\n"] {
        cluster.wait_until_fresh(&cluster.list_nodes()).await?;
        let follower = cluster.list_other_nodes(&[cluster.wait_for_leader().await?])[0];
        let client = cluster.get_client(follower);
        let first_uid = client.run_task(Method::PUT, PATH, &json!([{"id": 1}])).await?;
        cluster.isolate_nodes(&[follower]);
        let connection = send_write(&client, r#"[{"id":2}]"#, trailer).await?;
        tokio::time::sleep(Duration::from_millis(300)).await;
        drop(connection);
        cluster.heal_network();
        tokio::time::sleep(Duration::from_secs(2)).await;
        let next_uid = client.run_task(Method::PUT, PATH, &json!([{"id": 2}])).await?;
        assert_eq!(next_uid, first_uid + 1, "the write before {trailer:?} was registered");
    }
    Ok(())
}

/// A node with an empty log does not know the cluster version.
#[tokio::test]
async fn write_through_a_replaced_node_does_not_revert_a_later_one() -> Result<()> {
    let mut cluster = Cluster::start(create_options().with_node_count(3)).await?;
    let leader = cluster.wait_for_leader().await?;
    let follower = cluster.list_other_nodes(&[leader])[0];
    let (leader_client, client) = (cluster.get_client(leader), cluster.get_client(follower));
    for price in 0..300 {
        leader_client.submit_task(Method::PUT, PATH, &json!([{"id": 1, "price": price}])).await?;
    }
    for _ in 0..8 {
        cluster.wait_until_all_vote().await?;
        cluster.wipe_disk(follower)?;
        cluster.start_node(follower)?;
        let connect = async {
            loop {
                match send_write(&client, r#"[{"id":1,"price":"old"}]"#, "").await {
                    Ok(connection) => return connection,
                    Err(_) => tokio::time::sleep(Duration::from_millis(1)).await,
                }
            }
        };
        let mut connection =
            tokio::time::timeout(lockstep_verify::DEFAULT_TIMEOUT, connect).await?;
        tokio::time::sleep(Duration::from_millis(100)).await;
        leader_client.run_task(Method::PUT, PATH, &json!([{"id": 1, "price": "new"}])).await?;
        connection.read_u8().await?;
        leader_client.run_task(Method::PUT, PATH, &json!([{"id": 2}])).await?;
        assert_eq!(leader_client.get_json(&format!("{PATH}/1")).await?["price"], "new");
    }
    Ok(())
}

//! Which connections a node closes at `--max-connections`.

use std::time::Duration;

use anyhow::Result;
use lockstep_verify::Method;
use serde_json::json;
use tokio::io::AsyncWriteExt;
use tokio::time::sleep;

use crate::support::*;

#[tokio::test]
async fn connection_limit_evicts_idle_connections_before_new_ones() -> Result<()> {
    let (_cluster, client) = start_cluster(1, &["--max-connections=20"]).await?;
    let head = format!("GET /version HTTP/1.1\r\nAuthorization: Bearer {MASTER_KEY}\r\n\r\n");
    let (mut idle_connections, mut new_connections) = (Vec::new(), Vec::new());
    for _ in 0..15 {
        let mut connection = open_connection(&client).await?;
        connection.write_all(head.as_bytes()).await?;
        assert_eq!(read_status(&mut connection).await?, 200);
        idle_connections.push(connection);
    }
    sleep(Duration::from_millis(1100)).await;
    // The first request of each is delayed, as it is by a TLS handshake.
    for _ in 0..10 {
        new_connections.push(open_connection(&client).await?);
        sleep(Duration::from_millis(50)).await;
    }
    for connection in &mut new_connections {
        connection.write_all(head.as_bytes()).await?;
        assert_eq!(read_status(connection).await.ok(), Some(200), "a new connection was evicted");
    }
    Ok(())
}

#[tokio::test]
async fn a_connection_is_not_evicted_until_its_response_is_sent() -> Result<()> {
    let (_cluster, client) = start_cluster(1, &["--max-connections=8"]).await?;
    // The response exceeds the socket buffers.
    let text = "brake pad ".repeat(10_000);
    let documents: Vec<_> = (0..300).map(|id| json!({"id": id, "text": text})).collect();
    client.run_task(Method::POST, DOCUMENTS_PATH, &json!(documents)).await?;
    let send_request = async |path: &str, connection_option: &str| {
        let mut connection = open_connection(&client).await?;
        let head = format!(
            "GET {path} HTTP/1.1\r\nAuthorization: Bearer {MASTER_KEY}\r\n\
             Connection: {connection_option}\r\n\r\n"
        );
        connection.write_all(head.as_bytes()).await?;
        read_status(&mut connection).await?;
        anyhow::Ok(connection)
    };
    let mut slow_reader = send_request(&format!("{DOCUMENTS_PATH}?limit=300"), "close").await?;
    sleep(Duration::from_millis(1100)).await;
    let mut idle_connections = Vec::new();
    for _ in 0..10 {
        idle_connections.push(send_request("/version", "keep-alive").await?);
    }
    let response = read_until_closed(&mut slow_reader).await?;
    assert_eq!(response.matches(&text).count(), documents.len());
    Ok(())
}

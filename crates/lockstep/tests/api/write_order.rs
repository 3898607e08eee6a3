//! Writes that wait in a paused node, and writes that follow a feed.

use std::time::Duration;

use anyhow::{Result, ensure};
use lockstep_verify::{Client, Method, wait_until};
use serde_json::{Value, json};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio::time::sleep;

use crate::support::*;

/// Sends a whole price change for the part 1, without reading the response.
async fn send_price(client: &Client, price: u64) -> Result<TcpStream> {
    let mut stream = open_connection(client).await?;
    let body = json!([{"id": 1, "price": price}]).to_string();
    let request = format!(
        "PUT {DOCUMENTS_PATH} HTTP/1.1\r\nHost: test\r\nAuthorization: Bearer {MASTER_KEY}\r\n\
         Content-Type: {JSON}\r\nContent-Length: {}\r\n\r\n{body}",
        body.len()
    );
    stream.write_all(request.as_bytes()).await?;
    Ok(stream)
}

/// Returns the price of the part 1 after every earlier task.
async fn read_final_price(client: &Client) -> Result<Value> {
    client.run_task(Method::PUT, DOCUMENTS_PATH, &json!([{"id": 2}])).await?;
    Ok(client.get_json("/indexes/parts/documents/1").await?["price"].take())
}

#[tokio::test]
async fn write_that_waited_in_a_paused_node_is_refused() -> Result<()> {
    let (mut cluster, client) = start_cluster(1, &[]).await?;
    load_parts(&client).await?;
    cluster.pause_node(0);
    sleep(Duration::from_millis(100)).await;
    let mut stream = send_price(&client, 1).await?;
    sleep(Duration::from_millis(2500)).await;
    cluster.resume_node(0);
    assert_eq!(read_status(&mut stream).await?, 503);
    assert_eq!(read_final_price(&client).await?, 20);
    Ok(())
}

#[tokio::test]
async fn write_of_a_client_that_closed_during_a_short_pause_is_refused() -> Result<()> {
    let (mut cluster, client) = start_cluster(1, &[]).await?;
    load_parts(&client).await?;
    cluster.pause_node(0);
    sleep(Duration::from_millis(100)).await;
    for price in 0..10 {
        drop(send_price(&client, price).await?);
    }
    cluster.resume_node(0);
    sleep(Duration::from_millis(500)).await;
    assert_eq!(read_final_price(&client).await?, 20);
    Ok(())
}

#[tokio::test]
async fn price_change_behind_a_listed_feed_outlasts_it() -> Result<()> {
    let (_cluster, client) = start_cluster(3, &[]).await?;
    load_parts(&client).await?;
    let rows: String = (0..300_000).map(|id| format!("{id},part {id},5\n")).collect();
    let path = format!("{DOCUMENTS_PATH}?customMetadata=feed");
    let feed = post_bytes(&client, &path, "text/csv", format!("id,name,price:number\n{rows}"));
    let change_price = async {
        let entry = wait_until("the feed is listed", async || {
            let entry = client.get_json("/cluster").await?["writeQueue"][0].clone();
            ensure!(entry.is_object(), "the queue is empty");
            Ok(entry)
        })
        .await?;
        assert_eq!(
            (&entry["customMetadata"], &entry["indexUids"]),
            (&json!("feed"), &json!(["parts"]))
        );
        let stats = client.get_json("/indexes/parts/stats").await?;
        let is_still_queued = client.get_json("/cluster").await?["writeQueue"][0].is_object();
        assert!(stats["isIndexing"] == true || !is_still_queued, "{stats}");
        client.run_task(Method::PUT, DOCUMENTS_PATH, &json!([{"id": 1, "price": 999}])).await
    };
    let (feed, change_uid) = tokio::try_join!(feed, change_price)?;
    assert_eq!(
        (&feed.body["taskUid"], &feed.body["customMetadata"]),
        (&json!(change_uid - 1), &json!("feed"))
    );
    assert_eq!(read_final_price(&client).await?, 999);
    Ok(())
}

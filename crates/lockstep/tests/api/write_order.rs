//! Writes that wait in a paused node, and writes that follow a feed.

use std::io::Write;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use anyhow::{Result, ensure};
use flate2::Compression;
use flate2::write::GzEncoder;
use lockstep_verify::{Client, Method, wait_until};
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::sleep;

use crate::commands::connect_with_tls;
use crate::support::*;

/// Sends a whole price change for the part 1, without reading the response.
async fn send_price(client: &Client, price: u64) -> Result<TcpStream> {
    send_framed_price(client, MASTER_KEY, price, false).await
}

async fn send_framed_price(
    client: &Client,
    key: &str,
    price: u64,
    is_chunked: bool,
) -> Result<TcpStream> {
    let mut stream = open_connection(client).await?;
    let body = json!([{"id": 1, "price": price}]).to_string();
    let framed_body = match is_chunked {
        true => {
            format!("Transfer-Encoding: chunked\r\n\r\n{:x}\r\n{body}\r\n0\r\n\r\n", body.len())
        }
        false => format!("Content-Length: {}\r\n\r\n{body}", body.len()),
    };
    let request = format!(
        "PUT {DOCUMENTS_PATH} HTTP/1.1\r\nHost: test\r\nAuthorization: Bearer {key}\r\n\
         Content-Type: {JSON}\r\n{framed_body}"
    );
    stream.write_all(request.as_bytes()).await?;
    Ok(stream)
}

/// Returns the oldest entry of the write queue.
async fn wait_for_queued_write(client: &Client) -> Result<Value> {
    wait_until("the feed is listed", async || {
        let entry = client.get_json("/cluster").await?["writeQueue"][0].clone();
        ensure!(entry.is_object(), "the queue is empty");
        Ok(entry)
    })
    .await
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
    assert_eq!(read_status(&mut stream).await?, 409);
    assert_eq!(read_final_price(&client).await?, 20);
    Ok(())
}

/// The Go SDK repeats a request after 502, 503 and 504. The pauses are below and above the 2 s after which
/// a node refuses a write by itself.
#[tokio::test]
async fn retry_rule_of_an_sdk_reverts_no_later_price() -> Result<()> {
    let (mut cluster, client) = start_cluster(3, &[]).await?;
    load_parts(&client).await?;
    for pause_millis in [300, 2500] {
        let leader = cluster.wait_for_leader().await?;
        let paused = (leader + 1) % 3;
        let [paused_client, other_client] = [paused, leader].map(|node| cluster.get_client(node));
        cluster.pause_node(paused);
        sleep(Duration::from_millis(100)).await;
        let mut stream = send_price(&paused_client, 1).await?;
        sleep(Duration::from_millis(pause_millis)).await;
        let change = json!([{"id": 1, "price": pause_millis}]);
        other_client.submit_task(Method::PUT, DOCUMENTS_PATH, &change).await?;
        cluster.resume_node(paused);
        while (502..=504).contains(&read_status(&mut stream).await?) {
            sleep(Duration::from_secs(1)).await;
            stream = send_price(&paused_client, 1).await?;
        }
        assert_eq!(read_final_price(&other_client).await?, pause_millis);
    }
    Ok(())
}

/// A node without a leader cannot know of a later write, and its refusal asks for a retry.
#[tokio::test]
#[should_panic(expected = "the retry has reverted the later price")]
async fn retry_of_no_quorum_reverts_no_later_price() {
    let (cluster, client) = start_cluster(3, &[]).await.unwrap();
    load_parts(&client).await.unwrap();
    let leader = cluster.wait_for_leader().await.unwrap();
    let isolated = (leader + 1) % 3;
    let [isolated_client, client] = [isolated, leader].map(|node| cluster.get_client(node));
    cluster.isolate_nodes(&[isolated]);
    wait_until("the node has no leader", async || {
        ensure!(isolated_client.get_json("/cluster").await?["leader"].is_null());
        Ok(())
    })
    .await
    .unwrap();
    let mut stream = send_price(&isolated_client, 1).await.unwrap();
    sleep(Duration::from_millis(100)).await;
    client.run_task(Method::PUT, DOCUMENTS_PATH, &json!([{"id": 1, "price": 2}])).await.unwrap();
    if read_status(&mut stream).await.unwrap() == 503 {
        client
            .run_task(Method::PUT, DOCUMENTS_PATH, &json!([{"id": 1, "price": 1}]))
            .await
            .unwrap();
    }
    let price = read_final_price(&client).await.unwrap();
    assert_eq!(price, 2, "the retry has reverted the later price");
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
        let entry = wait_for_queued_write(&client).await?;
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

/// Without `primaryKey`, the later writes would infer `supplier_id`, in which they differ.
#[tokio::test]
async fn price_change_outlasts_a_feed_that_waits_for_the_primary_key() -> Result<()> {
    let (_cluster, client) = start_cluster(1, &[]).await?;
    let answer_count = AtomicUsize::new(0);
    let send_feed = async |query: &str, prefix: &str, row_count: u32| {
        let rows: String =
            (0..row_count).map(|id| format!("{prefix}{id},7,part {id},5\n")).collect();
        let body = format!("sku,supplier_id,name,price:number\n{rows}");
        let response =
            post_bytes(&client, &format!("{DOCUMENTS_PATH}{query}"), "text/csv", body).await;
        answer_count.fetch_add(1, Ordering::Relaxed);
        response?.into_success()
    };
    let wait_for_feeds = async |expected: usize| {
        wait_until("the feeds are listed or answered", async || {
            let answered = answer_count.load(Ordering::Relaxed);
            let queue = client.get_json("/cluster").await?["writeQueue"].take();
            ensure!(answered + queue.as_array().map_or(0, Vec::len) >= expected, "{queue}");
            Ok(())
        })
        .await
    };
    let send_second_feed = async {
        wait_for_feeds(1).await?;
        send_feed("", "B", 50_000).await
    };
    let change_price = async {
        wait_for_feeds(2).await?;
        let change = json!([{"sku": "B1", "supplier_id": 9, "price": 999}]);
        client.run_task(Method::PUT, DOCUMENTS_PATH, &change).await
    };
    let (_, feed, change_uid) = tokio::try_join!(
        send_feed("?primaryKey=sku", "A", 300_000),
        send_second_feed,
        change_price
    )?;
    assert_eq!(feed["taskUid"], change_uid - 1);
    assert_eq!(client.get_json("/indexes/parts/documents/B1").await?["price"], 999);
    Ok(())
}

/// The compressed body fits in the socket's buffers, and takes long to decompress and validate.
#[tokio::test]
async fn price_change_after_the_last_byte_of_a_compressed_feed_outlasts_it() -> Result<()> {
    let (_cluster, client) = start_cluster(1, &[]).await?;
    load_parts(&client).await?;
    let rows = format!("{{\"id\":1,\"price\":5,\"fits\":[{}0]}}\n", "[0],".repeat(10_000));
    let mut encoder = GzEncoder::new(Vec::new(), Compression::default());
    encoder.write_all(rows.repeat(25).as_bytes())?;
    let body = encoder.finish()?.repeat(100);
    for (price, is_chunked) in (100..).zip([false, true]) {
        let (framing, trailer) = match is_chunked {
            true => {
                (format!("Transfer-Encoding: chunked\r\n\r\n{:x}", body.len()), "\r\n0\r\n\r\n")
            }
            false => (format!("Content-Length: {}\r\n", body.len()), ""),
        };
        let head = format!(
            "POST {DOCUMENTS_PATH} HTTP/1.1\r\nHost: test\r\nAuthorization: Bearer {MASTER_KEY}\r\n\
             Content-Type: application/x-ndjson\r\nContent-Encoding: gzip\r\n{framing}\r\n"
        );
        let mut feed = open_connection(&client).await?;
        feed.write_all(&[head.as_bytes(), &body, trailer.as_bytes()].concat()).await?;
        // The size of a feed that is listed before its decompression is the declared one.
        let entry = wait_for_queued_write(&client).await?;
        assert_eq!(entry["payloadBytes"], if is_chunked { 0 } else { body.len() });
        client.run_task(Method::PUT, DOCUMENTS_PATH, &json!([{"id": 1, "price": price}])).await?;
        assert_eq!(read_status(&mut feed).await?, 202);
        assert_eq!(read_final_price(&client).await?, price);
    }
    Ok(())
}

#[tokio::test]
async fn versioned_writes_that_do_not_commute_wait_for_a_feed() -> Result<()> {
    let (_cluster, client) = start_cluster(1, &[]).await?;
    let settings = json!({"versionAttribute": "revision"});
    client.run_task(Method::PATCH, "/indexes/parts/settings", &settings).await?;
    let part = json!([{"id": 0, "price": {"net": 10, "gross": 12}, "revision": 1}]);
    client.run_task(Method::POST, DOCUMENTS_PATH, &part).await?;
    let build_row = |id| {
        let price = json!({"net": 20, "gross": 24});
        json!({"id": id, "name": format!("part {id}"), "price": price, "revision": 2})
    };
    let rows = Value::from_iter((0..200_000).map(build_row));
    let send_updates = async {
        wait_for_queued_write(&client).await?;
        let dotted = json!([{"id": 0, "price.net": 21, "revision": 3}]);
        let plain = json!([{"id": 1, "price": 7, "revision": 3}]);
        let path = format!("{DOCUMENTS_PATH}?skipCreation=true");
        tokio::try_join!(
            client.run_task(Method::PUT, DOCUMENTS_PATH, &dotted),
            client.run_task(Method::PUT, &path, &plain)
        )
    };
    tokio::try_join!(client.run_task(Method::POST, DOCUMENTS_PATH, &rows), send_updates)?;
    let part = client.get_json("/indexes/parts/documents/0").await?;
    assert_eq!(part["price"], json!({"net": 21, "gross": 24}));
    assert_eq!(client.get_json("/indexes/parts/documents/1").await?["price"], 7);
    Ok(())
}

#[tokio::test]
async fn change_of_the_version_attribute_waits_for_a_feed() -> Result<()> {
    let (_cluster, client) = start_cluster(1, &[]).await?;
    load_parts(&client).await?;
    // This feed is too small to be prepared one at a time with settings changes.
    let rows: String = (0..300_000).map(|id| format!("{id},part {id},5\n")).collect();
    let feed = post_bytes(&client, DOCUMENTS_PATH, "text/csv", format!("id,name,stock\n{rows}"));
    let change_setting = async {
        wait_for_queued_write(&client).await?;
        let settings = json!({"versionAttribute": "revision"});
        client.run_task(Method::PATCH, "/indexes/parts/settings", &settings).await
    };
    let (feed, settings_uid) = tokio::try_join!(feed, change_setting)?;
    assert_eq!(feed.body["taskUid"], settings_uid - 1);
    Ok(())
}

#[tokio::test]
async fn long_id_list_has_its_position_while_it_is_validated() -> Result<()> {
    let (_cluster, client) = start_cluster(1, &[]).await?;
    load_parts(&client).await?;
    let path = format!("{DOCUMENTS_PATH}/delete-batch");
    // Only a list that is queued before its validation is queued although it is invalid.
    let body = format!("[{}\"a#b\"]", "1,".repeat(15_000_000));
    wait_until("the deletion is listed", async || {
        let deletion = post_bytes(&client, &path, JSON, body.clone());
        tokio::select! {
            entry = wait_for_queued_write(&client) => entry,
            response = deletion => anyhow::bail!("it ended with {}", response?.body),
        }
    })
    .await?;
    let response = post_bytes(&client, &path, JSON, body).await?;
    assert_eq!(response.get_error_code(), "invalid_document_id");
    assert_eq!(read_final_price(&client).await?, 20);
    Ok(())
}

#[tokio::test]
async fn compressed_id_list_has_its_position_while_it_is_decompressed() -> Result<()> {
    let (_cluster, client) = start_cluster(1, &[]).await?;
    load_parts(&client).await?;
    let compress = |text: &str| {
        let mut encoder = GzEncoder::new(Vec::new(), Compression::default());
        encoder.write_all(text.as_bytes()).and_then(|()| encoder.finish())
    };
    // Only a list that is queued before its decompression is queued although that fails.
    let members = compress(&"1,".repeat(5000))?.repeat(3000);
    let body = [compress("[")?, members, vec![0; 20]].concat();
    let head = format!(
        "POST {DOCUMENTS_PATH}/delete-batch HTTP/1.1\r\nHost: test\r\nAuthorization: Bearer \
         {MASTER_KEY}\r\nContent-Type: {JSON}\r\nContent-Encoding: gzip\r\nContent-Length: {}\r\n\r\n",
        body.len()
    );
    wait_until("the deletion is listed", async || {
        let mut stream = open_connection(&client).await?;
        stream.write_all(&[head.as_bytes(), &body].concat()).await?;
        tokio::select! {
            entry = wait_for_queued_write(&client) => entry,
            status = read_status(&mut stream) => anyhow::bail!("it ended with {}", status?),
        }
    })
    .await?;
    assert_eq!(read_final_price(&client).await?, 20);
    Ok(())
}

async fn check_write_before_pipelined_request(is_chunked: bool) -> Result<()> {
    let (mut cluster, client) = start_cluster(3, &[]).await?;
    load_parts(&client).await?;
    let leader = cluster.wait_for_leader().await?;
    let (client, follower) = (cluster.get_client(leader), (leader + 1) % 3);
    cluster.pause_node(follower);
    sleep(Duration::from_millis(100)).await;
    let mut stream =
        send_framed_price(&cluster.get_client(follower), MASTER_KEY, 1, is_chunked).await?;
    sleep(Duration::from_millis(200)).await;
    let later = json!([{"id": 1, "price": 2}]).to_string();
    assert!(post_bytes(&client, DOCUMENTS_PATH, JSON, later).await?.body["taskUid"].is_u64());
    stream.write_all(b"GET /health HTTP/1.1\r\nHost: test\r\n\r\n").await?;
    sleep(Duration::from_millis(100)).await;
    cluster.resume_node(follower);
    assert_eq!(read_status(&mut stream).await?, 409, "the earlier write was not refused");
    assert_eq!(read_final_price(&client).await?, 2);
    Ok(())
}

#[tokio::test]
async fn pipelined_request_does_not_postdate_a_write_in_a_paused_node() -> Result<()> {
    check_write_before_pipelined_request(false).await
}

#[tokio::test]
async fn pipelined_request_does_not_postdate_a_chunked_write_in_a_paused_node() {
    check_write_before_pipelined_request(true).await.unwrap();
}

#[tokio::test]
async fn tls_key_update_does_not_postdate_a_write_in_a_paused_node() -> Result<()> {
    let (mut cluster, client) = start_cluster(3, &[]).await?;
    load_parts(&client).await?;
    let identity = rcgen::generate_simple_self_signed(["localhost".to_owned()])?;
    cluster.terminate_node(2).await?;
    for (flag, content) in [
        ("--tls-cert-file", identity.cert.pem()),
        ("--tls-key-file", identity.signing_key.serialize_pem()),
    ] {
        let path = cluster.get_scratch_directory().join(flag);
        std::fs::write(&path, content)?;
        cluster.add_arguments(2, &[flag, path.to_str().unwrap()]);
    }
    cluster.start_node(2)?;
    let address = cluster.get_client(2).url.trim_start_matches("http://").parse()?;
    let connect = async || connect_with_tls(address, &identity.cert).await;
    wait_until("the node is fresh", async || {
        let mut stream = connect().await?;
        stream.write_all(b"GET /health/fresh HTTP/1.1\r\nConnection: close\r\n\r\n").await?;
        ensure!(read_until_closed(&mut stream).await?.starts_with("HTTP/1.1 200"));
        Ok(())
    })
    .await?;
    let (client, mut stream) = (cluster.get_client(0), connect().await?);
    sleep(Duration::from_millis(100)).await;
    cluster.pause_node(2);
    sleep(Duration::from_millis(100)).await;
    let body = json!([{"id": 1, "price": 1}]).to_string();
    let request = format!(
        "PUT {DOCUMENTS_PATH} HTTP/1.1\r\nAuthorization: Bearer {MASTER_KEY}\r\n\
         Content-Type: {JSON}\r\nContent-Length: {}\r\n\r\n{body}",
        body.len()
    );
    stream.write_all(request.as_bytes()).await?;
    sleep(Duration::from_millis(200)).await;
    client.submit_task(Method::PUT, DOCUMENTS_PATH, &json!([{"id": 1, "price": 2}])).await?;
    sleep(Duration::from_millis(300)).await;
    stream.get_mut().1.refresh_traffic_keys()?;
    stream.flush().await?;
    sleep(Duration::from_millis(100)).await;
    cluster.resume_node(2);
    assert_eq!(read_status(&mut stream).await?, 409, "the earlier write was not refused");
    assert_eq!(read_final_price(&client).await?, 2);
    Ok(())
}

#[tokio::test]
async fn pipelined_request_does_not_postdate_a_write_that_waits_for_its_key() -> Result<()> {
    let (cluster, client) = start_cluster(3, &[]).await?;
    let key = create_key(&client, &["*"], &["*"]).await?;
    load_parts(&client).await?;
    let leader = cluster.wait_for_leader().await?;
    let (client, follower) = (cluster.get_client(leader), cluster.get_client((leader + 1) % 3));
    read_final_price(&follower).await?;
    cluster.isolate_nodes(&[(leader + 1) % 3]);
    wait_until("the follower has no lease", async || {
        ensure!(follower.get("/health/fresh").await?.status == 503);
        Ok(())
    })
    .await?;
    let mut stream = send_framed_price(&follower, key["key"].as_str().unwrap(), 1, false).await?;
    sleep(Duration::from_millis(150)).await;
    let later = json!([{"id": 1, "price": 2}]).to_string();
    assert!(post_bytes(&client, DOCUMENTS_PATH, JSON, later).await?.body["taskUid"].is_u64());
    sleep(Duration::from_millis(100)).await;
    stream.write_all(b"GET /health HTTP/1.1\r\nHost: test\r\n\r\n").await?;
    cluster.heal_network();
    assert_ne!(read_status(&mut stream).await?, 202, "the earlier write was not refused");
    assert_eq!(read_final_price(&client).await?, 2);
    Ok(())
}

#[tokio::test]
async fn pipelined_request_does_not_postdate_a_write_in_the_listen_backlog() -> Result<()> {
    let (cluster, client) = start_cluster(3, &["--max-connections", "32"]).await?;
    load_parts(&client).await?;
    let leader = cluster.wait_for_leader().await?;
    let (client, follower) = (cluster.get_client(leader), cluster.get_client((leader + 1) % 3));
    let upload_head = format!(
        "PUT /indexes/other/documents HTTP/1.1\r\nHost: test\r\nContent-Type: {JSON}\r\n\
         Authorization: Bearer {MASTER_KEY}\r\nContent-Length: 10\r\n\r\n"
    );
    // Unfinished uploads fill the connection table, and silent clients the slots for refusals.
    let mut others = Vec::new();
    for (head, count) in [(upload_head.as_str(), 32), ("", 300)] {
        for _ in 0..count {
            let mut stream = open_connection(&follower).await?;
            stream.write_all(head.as_bytes()).await?;
            others.push(stream);
        }
        sleep(Duration::from_millis(100)).await;
    }
    let mut stream = send_price(&follower, 1).await?;
    sleep(Duration::from_millis(200)).await;
    let later = json!([{"id": 1, "price": 2}, {"id": 2, "price": 2}]).to_string();
    assert!(post_bytes(&client, DOCUMENTS_PATH, JSON, later).await?.body["taskUid"].is_u64());
    sleep(Duration::from_millis(50)).await;
    // On a slow machine the node may already have refused and closed the connection.
    stream.write_all(b"GET /health HTTP/1.1\r\nHost: test\r\n\r\n").await.ok();
    sleep(Duration::from_millis(150)).await;
    // This connection is younger than the change of part 2.
    let mut last_stream = open_connection(&follower).await?;
    let requests = format!(
        "DELETE {DOCUMENTS_PATH}/2 HTTP/1.1\r\nHost: test\r\nAuthorization: Bearer {MASTER_KEY}\r\n\
         \r\nGET /health HTTP/1.1\r\nHost: test\r\n\r\n"
    );
    last_stream.write_all(requests.as_bytes()).await.ok();
    drop(others);
    let status = read_status(&mut stream).await.ok();
    let mut response = [0; 4096];
    let length = last_stream.read(&mut response).await.unwrap_or(0);
    let response = String::from_utf8_lossy(&response[..length]);
    assert!(!response.contains("would have reverted"), "the last write was refused: {response}");
    assert_eq!(read_final_price(&client).await?, 2, "the earlier write got {status:?}");
    Ok(())
}

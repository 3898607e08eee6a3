//! Each stated limit, just below and far above it, on a node with a memory cap.

use anyhow::{Context, Result, ensure};
use lockstep_http::config::*;
use lockstep_index::filter::{MAX_CONDITION_COUNT, MAX_FILTER_DEPTH};
use lockstep_index::limits::*;
use lockstep_search::MAX_QUERY_COUNT;
use lockstep_verify::{Client, Cluster, Method, Response, wait_until};
use rustix::process::{Pid, Resource, Rlimit, prlimit};
use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::documents::{compress_bytes, post_encoded};
use crate::support::*;

const MIB: usize = 1 << 20;
const MAX_RESIDENT_BYTES: u64 = 768 << 20;
/// The allocator reserves address space in steps of 1 GiB.
const MAX_ADDED_ADDRESS_SPACE_BYTES: u64 = 2 << 30;

fn read_memory_bytes(cluster: &Cluster, field: &str) -> Result<u64> {
    let status =
        std::fs::read_to_string(format!("/proc/{}/status", cluster.get_process_id(0).unwrap()))?;
    let value =
        status.lines().find_map(|line| line.strip_prefix(field)).context("the node exited")?;
    Ok(value.trim_end_matches("kB").trim().parse::<u64>()? << 10)
}

async fn start_capped_node(arguments: &[&str]) -> Result<(Cluster, Client)> {
    let (cluster, client) = start_cluster(
        1,
        &[&["--indexing-threads=2", "--max-concurrent-searches=1"], arguments].concat(),
    )
    .await?;
    let limit = Some(read_memory_bytes(&cluster, "VmData:")? + MAX_ADDED_ADDRESS_SPACE_BYTES);
    let pid = Pid::from_raw(cluster.get_process_id(0).unwrap() as i32).unwrap();
    prlimit(Some(pid), Resource::Data, Rlimit { current: limit, maximum: limit })?;
    load_parts(&client).await?;
    Ok((cluster, client))
}

async fn verify_capped_node(mut cluster: Cluster) -> Result<()> {
    let peak_bytes = read_memory_bytes(&cluster, "VmHWM:")?;
    ensure!(peak_bytes < MAX_RESIDENT_BYTES, "peak resident size is {peak_bytes} bytes");
    cluster.verify_convergence().await
}

/// Posts `build_body(size)` for a size just below `limit`, just above it and ten times above it.
async fn check_limit(
    client: &Client,
    path: &str,
    limit: usize,
    code: &str,
    build_body: impl Fn(usize) -> String,
) -> Result<()> {
    let response = post_bytes(client, path, JSON, build_body(limit - 1)).await?;
    let body = response.into_success().with_context(|| format!("below {limit} on {path}"))?;
    if let Some(task_uid) = body["taskUid"].as_u64() {
        let task = client.wait_for_task(task_uid).await?;
        assert_eq!(task["status"], "succeeded", "{task}");
    }
    for size in [limit + 1, limit * 10] {
        let response = post_bytes(client, path, JSON, build_body(size)).await?;
        assert_eq!(response.get_error_code(), code, "size {size} on {path}");
    }
    Ok(())
}

/// Returns `prefix`, spaces and `suffix`, of `length` bytes in total.
fn pad_text(prefix: &str, suffix: &str, length: usize) -> String {
    [prefix, &" ".repeat(length - prefix.len() - suffix.len()), suffix].concat()
}

#[tokio::test]
async fn body_size_limits() -> Result<()> {
    let max_payload_bytes = 8 * MIB;
    let (cluster, client) =
        start_capped_node(&["--max-payload-bytes", &max_payload_bytes.to_string()]).await?;
    for (path, limit, prefix, suffix) in [
        (DOCUMENTS_PATH, max_payload_bytes, "[", "]"),
        (SEARCH_PATH, MAX_REQUEST_BODY_BYTES as usize, "{", "}"),
        (
            "/keys",
            MAX_KEY_BODY_BYTES as usize,
            r#"{"actions":[],"indexes":[],"expiresAt":null"#,
            "}",
        ),
        ("/indexes/parts/documents/delete-batch", MAX_ID_LIST_BODY_BYTES as usize, "[", "]"),
    ] {
        check_limit(&client, path, limit, "payload_too_large", |size| {
            pad_text(prefix, suffix, size)
        })
        .await?;
    }
    for (factor, expected_status) in [(1, 202), (10, 413)] {
        let request = client
            .build_request(Method::PATCH, "/indexes/parts/settings")
            .header("Content-Type", JSON);
        let body = pad_text("{", "}", factor * MAX_SETTINGS_BODY_BYTES as usize);
        assert_eq!(Response::receive(request.body(body)).await?.status, expected_status);
    }

    let member = compress_bytes("gzip", pad_text("{\"id\":1", "}\n", MIB).as_bytes()).await?;
    post_encoded(&client, "gzip", member.repeat(8)).await?.into_success()?;
    assert_error(
        &post_encoded(&client, "gzip", member.repeat(10_000)).await?,
        413,
        "payload_too_large",
    );
    verify_capped_node(cluster).await
}

#[tokio::test]
async fn request_head_limits() -> Result<()> {
    let (cluster, client) = start_capped_node(&[]).await?;
    let build_cookie = |length| format!("Cookie: {}\r\n", "x".repeat(length));
    for (query_length, headers, expected_status) in [
        (1, build_cookie(MAX_HEADER_BYTES - 1000), 200),
        (1, build_cookie(MAX_HEADER_BYTES * 10), 431),
        (1, build_cookie(1).repeat(98), 200),
        (1, build_cookie(1).repeat(1000), 431),
        (65_000, String::new(), 200),
        (100_000, String::new(), 414),
    ] {
        let query = "x".repeat(query_length);
        let head = format!("GET /health?{query} HTTP/1.1\r\nConnection: close\r\n{headers}\r\n");
        let mut stream = open_connection(&client).await?;
        stream.write_all(head.as_bytes()).await?;
        let response = read_until_closed(&mut stream).await?;
        assert!(response.starts_with(&format!("HTTP/1.1 {expected_status}")), "{response}");
    }

    let build_path = |length| format!("{DOCUMENTS_PATH}?customMetadata={}", "x".repeat(length));
    client.run_task(Method::POST, &build_path(MAX_CUSTOM_METADATA_BYTES), &json!([])).await?;
    for length in [MAX_CUSTOM_METADATA_BYTES + 1, MAX_CUSTOM_METADATA_BYTES * 50] {
        let response = post_bytes(&client, &build_path(length), JSON, "[]").await?;
        assert_error(&response, 400, "invalid_index_custom_metadata");
    }
    verify_capped_node(cluster).await
}

#[tokio::test]
async fn document_limits() -> Result<()> {
    let (cluster, client) = start_capped_node(&[]).await?;
    let build_large = |size| pad_text(r#"{"id":1,"text":""#, r#""}"#, size);
    check_limit(&client, DOCUMENTS_PATH, MAX_DOCUMENT_BYTES, "malformed_payload", build_large)
        .await?;
    let build_nested = |depth| r#"{"id":1,"a":"#.repeat(depth) + "0" + &"}".repeat(depth);
    check_limit(&client, DOCUMENTS_PATH, MAX_NESTING_DEPTH, "malformed_payload", build_nested)
        .await?;
    let build_long_path = |length| json!({"id": 1, "a".repeat(length): 0}).to_string();
    check_limit(
        &client,
        DOCUMENTS_PATH,
        MAX_FIELD_PATH_BYTES,
        "malformed_payload",
        build_long_path,
    )
    .await?;
    let build_number = |exponent| format!(r#"{{"id":1,"a":1e{exponent}}}"#);
    check_limit(&client, DOCUMENTS_PATH, 308, "malformed_payload", build_number).await?;
    let build_wide = |field_count| {
        let fields: String = (1..field_count).map(|field| format!(r#","f{field}":0"#)).collect();
        format!(r#"{{"id":1{fields}}}"#)
    };
    check_limit(
        &client,
        "/indexes/wide/documents",
        MAX_FIELD_COUNT,
        "malformed_payload",
        build_wide,
    )
    .await?;
    verify_capped_node(cluster).await
}

#[tokio::test]
async fn search_limits() -> Result<()> {
    let (cluster, client) = start_capped_node(&[]).await?;
    let build_query = |length| json!({"q": "a".repeat(length)}).to_string();
    check_limit(&client, SEARCH_PATH, 16 << 10, "invalid_search_q", build_query).await?;
    let build_deep =
        |depth| json!({"filter": "(".repeat(depth) + "price = 8" + &")".repeat(depth)}).to_string();
    check_limit(&client, SEARCH_PATH, MAX_FILTER_DEPTH, "invalid_search_filter", build_deep)
        .await?;
    let build_long = |count| json!({"filter": vec!["price>8"; count]}).to_string();
    check_limit(&client, SEARCH_PATH, MAX_CONDITION_COUNT, "invalid_search_filter", build_long)
        .await?;
    client
        .run_task(Method::PUT, "/indexes/parts/settings/sortable-attributes", &json!(["price"]))
        .await?;
    let build_sort = |count| json!({"sort": vec!["price:asc"; count]}).to_string();
    check_limit(&client, SEARCH_PATH, 32, "invalid_search_sort", build_sort).await?;
    let build_facets = |count| json!({"facets": vec!["shop"; count]}).to_string();
    check_limit(&client, SEARCH_PATH, 1000, "invalid_search_facets", build_facets).await?;
    let build_marker = |length| json!({"cropMarker": "x".repeat(length)}).to_string();
    check_limit(&client, SEARCH_PATH, 1024, "invalid_search_crop_marker", build_marker).await?;
    let build_queries =
        |count| json!({"queries": vec![json!({"indexUid": "parts"}); count]}).to_string();
    check_limit(&client, "/multi-search", MAX_QUERY_COUNT, "bad_request", build_queries).await?;
    let build_timeout =
        |timeout_ms| json!({"minTaskUid": 0, "minTaskTimeoutMs": timeout_ms}).to_string();
    check_limit(
        &client,
        SEARCH_PATH,
        MAX_MIN_TASK_TIMEOUT_MS as usize,
        "bad_request",
        build_timeout,
    )
    .await?;
    verify_capped_node(cluster).await
}

#[tokio::test]
async fn waiting_search_limit() -> Result<()> {
    let (cluster, client) = start_capped_node(&["--max-waiting-searches=4"]).await?;
    let documents: Vec<_> = (0..1000).map(|id| json!({"id": id, "name": "brake pad"})).collect();
    client.run_task(Method::POST, DOCUMENTS_PATH, &json!(documents)).await?;
    let query = json!({"indexUid": "parts", "q": "brake pad", "offset": 999});
    let searches = json!({"queries": vec![query; 200]}).to_string();
    let send_searches = || post_bytes(&client, "/multi-search", JSON, searches.clone());
    let search_until_refused = async || loop {
        let response = send_searches().await?;
        if response.status != 200 {
            return anyhow::Ok(response);
        }
    };
    let clients = futures::future::select_all((0..100).map(|_| Box::pin(search_until_refused())));
    let refusal = tokio::time::timeout(lockstep_verify::DEFAULT_TIMEOUT, clients).await?.0?;
    assert_error(&refusal, 503, "too_many_search_requests");

    wait_until("four concurrent searches succeed", async || {
        let responses = futures::future::try_join_all((0..4).map(|_| send_searches())).await?;
        responses.into_iter().try_for_each(|response| response.into_success().map(drop))
    })
    .await?;
    verify_capped_node(cluster).await
}

#[tokio::test]
async fn upload_limit_does_not_block_small_writes() -> Result<()> {
    let (cluster, client) =
        start_capped_node(&["--max-concurrent-uploads=2", "--client-timeout-ms=600000"]).await?;
    let open_uploads = [begin_upload(&client, MIB).await?, begin_upload(&client, MIB).await?];
    let send_upload = || post_bytes(&client, DOCUMENTS_PATH, JSON, pad_text("[", "]", MIB));
    for response in futures::future::try_join_all((0..50).map(|_| send_upload())).await? {
        assert_error(&response, 429, "too_many_requests");
    }
    client.run_task(Method::POST, DOCUMENTS_PATH, &json!([{"id": 4}])).await?;
    drop(open_uploads);
    wait_until("uploads are accepted", async || send_upload().await?.into_success()).await?;
    verify_capped_node(cluster).await
}

#[tokio::test]
async fn connection_limit_evicts_idle_connections_and_keeps_busy_ones() -> Result<()> {
    let (cluster, client) = start_capped_node(&["--max-connections=20"]).await?;
    let mut upload = begin_upload(&client, 8).await?;
    let mut connections = Vec::new();
    for _ in 0..100 {
        connections.push(open_connection(&client).await?);
    }
    replace_credential(&client, Some(MASTER_KEY))?.get_json(SEARCH_PATH).await?;
    assert_eq!(read_until_closed(&mut connections[0]).await?, "");
    upload.write_all(br#"{"id":4}"#).await?;
    assert_eq!(read_status(&mut upload).await?, 202);

    let refusal = wait_until("busy connections reach the limit", async || {
        connections.extend(begin_request(&client, DOCUMENTS_PATH, MASTER_KEY, 8).await.ok());
        let response = replace_credential(&client, None)?.get("/health").await?;
        ensure!(response.status != 200, "a connection was free");
        Ok(response)
    });
    assert_error(&refusal.await?, 429, "too_many_requests");
    drop(connections);
    verify_capped_node(cluster).await
}

#[tokio::test]
async fn silent_clients_in_the_backlog_do_not_extend_the_drain_timeout() -> Result<()> {
    let maximum = rustix::process::getrlimit(Resource::Nofile).maximum;
    rustix::process::setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?;
    let arguments =
        ["--max-connections=4", "--drain-timeout-ms=1000", "--client-timeout-ms=600000"];
    let (mut cluster, client) = start_cluster(1, &arguments).await?;
    let mut connections = Vec::new();
    // The uploads beyond the limit get 429.
    for _ in 0..8 {
        connections.extend(begin_upload(&client, 8).await.ok());
    }
    // Refusing these takes 1 s for each `MAX_REFUSED_CONNECTION_COUNT`.
    for _ in 0..12 * MAX_REFUSED_CONNECTION_COUNT {
        connections.push(open_connection(&client).await?);
    }
    let start_time = std::time::Instant::now();
    let wait_for_close = async {
        drop(connections.last_mut().unwrap().read(&mut [0]).await);
        start_time.elapsed()
    };
    let (result, elapsed) = tokio::join!(cluster.terminate_node(0), wait_for_close);
    ensure!(elapsed.as_secs() < 9, "the backlog was closed after {elapsed:?}");
    result
}

#[tokio::test]
async fn slow_clients_are_disconnected() -> Result<()> {
    let (cluster, client) =
        start_capped_node(&["--client-timeout-ms=2000", "--idle-timeout-ms=2000"]).await?;
    let mut incomplete_head = open_connection(&client).await?;
    incomplete_head.write_all(b"GET /health HT").await?;
    let mut stalled_upload = begin_upload(&client, 10_000).await?;
    let (mut slow_upload, mut writer) = begin_upload(&client, 10_000).await?.into_split();
    tokio::spawn(async move {
        while writer.write_all(b" ").await.is_ok() {
            tokio::time::sleep(std::time::Duration::from_millis(100)).await;
        }
    });
    assert!(read_until_closed(&mut slow_upload).await?.starts_with("HTTP/1.1 408"));
    assert!(read_until_closed(&mut stalled_upload).await?.starts_with("HTTP/1.1 408"));
    read_until_closed(&mut incomplete_head).await?;
    verify_capped_node(cluster).await
}

#[tokio::test]
async fn client_that_stops_receiving_is_disconnected() -> Result<()> {
    let (cluster, client) = start_capped_node(&["--client-timeout-ms=2000"]).await?;
    // The response is larger than the socket buffers of both sides.
    for id in 0..5 {
        let document = json!({"id": id, "text": " ".repeat(10 * MIB)});
        client.run_task(Method::POST, DOCUMENTS_PATH, &document).await?;
    }
    let mut stream = open_connection(&client).await?;
    let head =
        format!("GET {DOCUMENTS_PATH} HTTP/1.1\r\nAuthorization: Bearer {MASTER_KEY}\r\n\r\n");
    stream.write_all(head.as_bytes()).await?;
    assert_eq!(stream.read_u8().await?, b'H');
    assert_eq!(client.get_json(DOCUMENTS_PATH).await?["total"], 5);
    // A write fails once the node has closed the connection. HTTP ignores empty lines.
    wait_until("the node closes the connection", async || {
        ensure!(stream.try_write(b"\r\n").is_err(), "the connection is open");
        Ok(())
    })
    .await?;
    verify_capped_node(cluster).await
}

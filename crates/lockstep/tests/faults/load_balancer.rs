//! `deploy/haproxy.cfg` with a real HAProxy, which must be installed.

use std::io::Write;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use lockstep_verify::{
    Client, Cluster, DEFAULT_TIMEOUT, Method, Response, WorkloadOptions, reserve_address,
    wait_until,
};
use serde_json::{Value, json};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream, UnixStream};
use tokio::process::{Child, Command};
use tokio::sync::mpsc;

use crate::abandoned_writes::pause_follower_and_leader;
use crate::create_options;

const CONFIGURATION: &str = include_str!("../../../../deploy/haproxy.cfg");
const DOCUMENTS_PATH: &str = "/indexes/parts/documents";
const HEALTH_REQUEST: &str = "GET /health HTTP/1.1\r\nhost: a\r\n\r\n";
const WRITE_REQUEST: &str =
    "PUT /indexes/parts/documents HTTP/1.1\r\nhost: a\r\ncontent-length: 2\r\n\r\n[]";

async fn start_haproxy(cluster: &Cluster) -> Result<(Child, Client)> {
    let urls = cluster.list_clients().into_iter().map(|client| client.url);
    start_haproxy_for_urls(urls, cluster.get_log_directory()).await
}

/// Starts HAProxy with five `node_urls`. Dropping the child kills it.
async fn start_haproxy_for_urls(
    node_urls: impl Iterator<Item = String>,
    directory: &Path,
) -> Result<(Child, Client)> {
    start_haproxy_with_configuration(CONFIGURATION, node_urls, directory).await
}

async fn start_haproxy_with_configuration(
    configuration: &str,
    node_urls: impl Iterator<Item = String>,
    directory: &Path,
) -> Result<(Child, Client)> {
    let address = reserve_address()?;
    let mut configuration = configuration.replace("bind :7700", &format!("bind {address}"));
    for (number, url) in (1..).zip(node_urls) {
        let node_address = url.trim_start_matches("http://");
        configuration =
            configuration.replace(&format!("node{number}.example.com:7700"), node_address);
    }
    ensure!(!configuration.contains(":7700"), "an address was not replaced");
    let path = directory.join("haproxy.cfg");
    std::fs::write(&path, configuration)?;
    let log = std::fs::File::create(directory.join("haproxy.log"))?;
    let mut command = Command::new("haproxy");
    let child = command.arg("-f").arg(path).stderr(log).kill_on_drop(true).spawn();
    let child = child.context("cannot start `haproxy`; install it and put it in PATH")?;
    let client = Client::new("haproxy", &format!("http://{address}"), None)?;
    wait_until("HAProxy answers", async || client.get_json("/health").await).await?;
    Ok((child, client))
}

async fn search_part(client: &Client) -> Result<Value> {
    let query = json!({"q": "recalled"});
    client.send_json(Method::POST, "/indexes/parts/search", &query).await?.into_success()
}

/// Searches on eight connections until `is_finished` accepts an answer. Every search must succeed.
async fn search_until(client: &Client, is_finished: impl Fn(&Value) -> bool) -> Result<()> {
    let search_repeatedly = async |_| {
        while !is_finished(&search_part(client).await?) {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
        anyhow::Ok(())
    };
    let searches = futures::future::try_join_all((0..8).map(search_repeatedly));
    tokio::time::timeout(DEFAULT_TIMEOUT, searches).await??;
    Ok(())
}

#[tokio::test]
#[ignore = "needs haproxy; .ci/run runs it"]
async fn isolated_node_shows_no_deleted_part_and_three_nodes_may_fail() -> Result<()> {
    let mut cluster = Cluster::start(create_options()).await?;
    let (_haproxy, proxy) = start_haproxy(&cluster).await?;
    for is_leader in [false, true] {
        proxy
            .run_task(Method::POST, DOCUMENTS_PATH, &json!([{"id": 1, "name": "recalled hose"}]))
            .await?;
        lockstep_verify::wait_for_convergence(&cluster.list_clients()).await?;
        let leader = cluster.wait_for_leader().await?;
        let node = if is_leader { leader } else { cluster.list_other_nodes(&[leader])[0] };
        cluster.isolate_nodes(&[node]);
        let writer = cluster.get_client(cluster.list_other_nodes(&[node])[0]);
        writer
            .run_task(Method::POST, &format!("{DOCUMENTS_PATH}/delete-batch"), &json!([1]))
            .await?;
        for _ in 0..20 {
            search_until(&proxy, |answer| {
                assert_eq!((&answer["hits"], &answer["stale"]), (&json!([]), &json!(false)));
                true
            })
            .await?;
        }
        // Without the load balancer, the node passes its health check and shows the part.
        let isolated = cluster.get_client(node);
        isolated.get_json("/health").await?;
        assert_eq!(search_part(&isolated).await?["hits"][0]["id"], 1);
        cluster.recover_all()?;
    }
    lockstep_verify::wait_for_convergence(&cluster.list_clients()).await?;
    cluster.kill_nodes(&[0, 1, 2]);
    search_until(&proxy, |answer| answer["stale"] == true).await?;
    cluster.verify_convergence().await
}

#[tokio::test]
#[ignore = "needs haproxy; .ci/run runs it"]
async fn writes_that_time_out_behind_haproxy_undo_no_later_write() -> Result<()> {
    let mut cluster = Cluster::start(create_options()).await?;
    let (_haproxy, proxy) = start_haproxy(&cluster).await?;
    let workload = cluster
        .start_workload(WorkloadOptions { sdk_probability: 0.8, ..Default::default() })
        .await?;
    workload.route_sdk_writes_through(proxy);
    pause_follower_and_leader(&mut cluster, workload).await
}

#[tokio::test]
#[ignore = "needs haproxy; .ci/run runs it"]
async fn reads_of_tasks_and_batches_are_retried_when_their_node_pauses() -> Result<()> {
    let mut cluster = Cluster::start(create_options()).await?;
    let (_haproxy, proxy) = start_haproxy(&cluster).await?;
    proxy.run_task(Method::POST, DOCUMENTS_PATH, &json!([{"id": 1}])).await?;
    for path in ["/tasks/0", "/batches/0", "/version"] {
        let follower = cluster.list_other_nodes(&[cluster.wait_for_leader().await?])[0];
        let follower_name = cluster.get_client(follower).name;
        wait_until("HAProxy uses the follower", async || {
            let node_name = proxy.get(DOCUMENTS_PATH).await?.parse_header("Lockstep-Node");
            ensure!(node_name.as_ref() == Some(&follower_name), "{node_name:?} answered");
            Ok(())
        })
        .await?;
        cluster.pause_node(follower);
        futures::future::try_join_all((0..20).map(|_| proxy.get_json(path))).await?;
        cluster.resume_node(follower);
    }
    cluster.verify_convergence().await
}

/// Passes health checks, and closes the connection of every other request once its JSON body has
/// arrived. Counts those requests in `request_count`.
async fn serve_as_failing_node(listener: tokio::net::TcpListener, request_count: Arc<AtomicUsize>) {
    while let Ok((mut stream, _)) = listener.accept().await {
        let request_count = request_count.clone();
        tokio::spawn(async move {
            let mut request = Vec::new();
            while stream.read_buf(&mut request).await? > 0 {
                if request.starts_with(b"GET /health") && request.ends_with(b"\r\n\r\n") {
                    let response =
                        "HTTP/1.1 200 OK\r\ncontent-length: 2\r\nconnection: close\r\n\r\n{}";
                    return stream.write_all(response.as_bytes()).await;
                } else if request.ends_with(b"}") {
                    request_count.fetch_add(1, Ordering::Relaxed);
                    break;
                }
            }
            Ok(())
        });
    }
}

#[tokio::test]
#[ignore = "needs haproxy; .ci/run runs it"]
async fn a_failed_connection_repeats_a_large_search_and_gives_a_write_500() -> Result<()> {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await?;
    let urls = std::iter::repeat_n(format!("http://{}", listener.local_addr()?), 5);
    let (request_count, directory) = (Arc::new(AtomicUsize::new(0)), tempfile::tempdir()?);
    tokio::spawn(serve_as_failing_node(listener, request_count.clone()));
    let (_haproxy, proxy) = start_haproxy_for_urls(urls, directory.path()).await?;
    let send_on_new_connection = async |method, path, body| {
        Client::new(&proxy.name, &proxy.url, None)?.send_json(method, path, &body).await
    };

    let response = send_on_new_connection(Method::PUT, DOCUMENTS_PATH, json!({"id": 1})).await?;
    assert_eq!((response.status, response.get_error_code()), (500, "write_outcome_unknown"));
    assert_eq!(request_count.swap(0, Ordering::Relaxed), 1);

    // Each write follows another request on its connection.
    for _ in 0..3 {
        proxy.get_json("/health").await?;
        let response = proxy.send_json(Method::PUT, DOCUMENTS_PATH, &json!({"id": 1})).await?;
        assert_eq!((response.status, response.get_error_code()), (500, "write_outcome_unknown"));
        assert_eq!(request_count.swap(0, Ordering::Relaxed), 1);
    }

    let search = json!({"filter": format!("shop = {}", "1".repeat(60_000))});
    let response = send_on_new_connection(Method::POST, "/indexes/parts/search", search).await?;
    assert_eq!((response.status, response.get_error_code()), (502, "replica_unavailable"));
    assert_eq!(request_count.load(Ordering::Relaxed), 6);
    Ok(())
}

#[tokio::test]
#[ignore = "needs haproxy; .ci/run runs it"]
async fn a_search_waits_for_its_min_task_only_once() -> Result<()> {
    const TIMEOUT: Duration = Duration::from_secs(5);
    let cluster = Cluster::start(create_options()).await?;
    let (_haproxy, proxy) = start_haproxy(&cluster).await?;
    let uid = proxy.run_task(Method::POST, DOCUMENTS_PATH, &json!([{"id": 1}])).await?;
    let search = json!({"minTaskUid": uid + 1, "minTaskTimeoutMs": TIMEOUT.as_millis() as u64});
    let start_time = Instant::now();
    let response = proxy.send_json(Method::POST, "/indexes/parts/search", &search).await?;
    assert_eq!((response.status, response.get_error_code()), (503, "min_task_not_applied"));
    assert!(start_time.elapsed() < 2 * TIMEOUT, "waited {:?}", start_time.elapsed());
    Ok(())
}

#[tokio::test]
#[ignore = "needs haproxy; .ci/run runs it"]
async fn a_compressed_search_waits_beyond_the_timeout_of_short_reads() -> Result<()> {
    let cluster = Cluster::start(create_options()).await?;
    let (_haproxy, proxy) = start_haproxy(&cluster).await?;
    let uid = proxy.run_task(Method::POST, DOCUMENTS_PATH, &json!([{"id": 1}])).await?;
    let search = json!({"q": "a".repeat(100), "minTaskUid": uid + 1, "minTaskTimeoutMs": 6000});
    let mut encoder = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::best());
    encoder.write_all(search.to_string().as_bytes())?;
    let request = proxy
        .build_request(Method::POST, "/indexes/parts/search")
        .header("Content-Type", "application/json")
        .header("Content-Encoding", "gzip")
        .body(encoder.finish()?);
    let response = Response::receive(request).await?;
    assert_eq!((response.status, response.get_error_code()), (503, "min_task_not_applied"));
    Ok(())
}

/// Reads from `stream` until `bytes` ends with `suffix`.
async fn read_until(stream: &mut TcpStream, bytes: &mut Vec<u8>, suffix: &[u8]) -> Result<()> {
    while !bytes.ends_with(suffix) {
        ensure!(stream.read_buf(bytes).await? > 0, "closed after {}", bytes.escape_ascii());
    }
    Ok(())
}

/// Passes health checks. Sends the connection of every other request once its head has arrived.
async fn start_manual_node() -> Result<(String, mpsc::UnboundedReceiver<TcpStream>)> {
    let listener = TcpListener::bind("127.0.0.1:0").await?;
    let url = format!("http://{}", listener.local_addr()?);
    let (sender, receiver) = mpsc::unbounded_channel();
    tokio::spawn(async move {
        while let Ok((mut stream, _)) = listener.accept().await {
            let sender = sender.clone();
            tokio::spawn(async move {
                let mut head = Vec::new();
                while !head.ends_with(b"\r\n\r\n") {
                    head.push(stream.read_u8().await?);
                }
                if head.starts_with(b"GET /health") {
                    return send_response(&mut stream, 200).await;
                }
                Ok(sender.send(stream)?)
            });
        }
    });
    Ok((url, receiver))
}

async fn send_response(stream: &mut TcpStream, status: u16) -> Result<()> {
    let headers = "content-length: 2\r\nconnection: close";
    Ok(stream.write_all(format!("HTTP/1.1 {status} -\r\n{headers}\r\n\r\n{{}}").as_bytes()).await?)
}

#[tokio::test]
#[ignore = "needs haproxy; .ci/run runs it"]
async fn a_compressed_search_that_waits_6_seconds_makes_one_attempt() -> Result<()> {
    let ((url, mut requests), directory) = (start_manual_node().await?, tempfile::tempdir()?);
    let (_haproxy, proxy) =
        start_haproxy_for_urls(std::iter::repeat_n(url, 5), directory.path()).await?;
    let request = proxy.build_request(Method::POST, "/indexes/parts/search");
    let response = Response::receive(request.header("Content-Encoding", "gzip").body("{}"));
    let attempt_count = AtomicUsize::new(0);
    let answer_attempts = async {
        while let Some(mut stream) = requests.recv().await {
            attempt_count.fetch_add(1, Ordering::Relaxed);
            read_until(&mut stream, &mut Vec::new(), b"{}").await?;
            tokio::time::sleep(Duration::from_secs(6)).await;
            send_response(&mut stream, 412).await?;
        }
        anyhow::Ok(())
    };
    tokio::select! {
        response = response => assert_eq!(response?.status, 503),
        result = answer_attempts => panic!("the node has stopped: {result:?}"),
    }
    assert_eq!(attempt_count.into_inner() + requests.len(), 1);
    Ok(())
}

#[tokio::test]
#[ignore = "needs haproxy; .ci/run runs it"]
async fn a_reload_and_a_soft_stop_let_open_writes_finish() -> Result<()> {
    for (is_reload, is_reused) in [(true, true), (true, false), (false, true), (false, false)] {
        let ((url, mut requests), directory) = (start_manual_node().await?, tempfile::tempdir()?);
        let (mut haproxy, proxy) =
            start_haproxy_for_urls(std::iter::repeat_n(url, 5), directory.path()).await?;
        let address = proxy.url.trim_start_matches("http://");
        let head = format!("PUT {DOCUMENTS_PATH} HTTP/1.1\r\nhost: a\r\ncontent-length: 2\r\n");
        // The node has the first write. The second one lacks its body.
        let mut clients = [TcpStream::connect(address).await?, TcpStream::connect(address).await?];
        if is_reused {
            for client in &mut clients {
                send_raw_request(client, HEALTH_REQUEST).await?;
            }
        }
        clients[0].write_all(format!("{head}\r\n[]").as_bytes()).await?;
        let first_request = requests.recv().await.context("the node has stopped")?;
        clients[1].write_all(format!("{head}expect: 100-continue\r\n\r\n").as_bytes()).await?;
        read_until(&mut clients[1], &mut Vec::new(), b"100 Continue\r\n\r\n").await?;

        let mut command = Command::new(if is_reload { "haproxy" } else { "sh" });
        let pid = haproxy.id().context("HAProxy has ended")?.to_string();
        match is_reload {
            true => command.arg("-f").arg(directory.path().join("haproxy.cfg")).args(["-sf", &pid]),
            false => command.args(["-c", &format!("kill -USR1 {pid}")]),
        };
        let _successor = command.kill_on_drop(true).spawn()?;
        wait_until("the old HAProxy stops", async || {
            let log = std::fs::read_to_string(directory.path().join("haproxy.log"))?;
            ensure!(log.contains("Proxy lockstep stopped"), "{log}");
            Ok(())
        })
        .await?;

        clients[1].write_all(b"[]").await?;
        let second_request = tokio::time::timeout(DEFAULT_TIMEOUT, requests.recv()).await?;
        let requests = [first_request, second_request.context("the node has stopped")?];
        for (mut client, mut request) in clients.into_iter().zip(requests) {
            read_until(&mut request, &mut Vec::new(), b"[]").await?;
            send_response(&mut request, 202).await?;
            let mut response = Vec::new();
            read_until(&mut client, &mut response, b"}").await?;
            assert!(response.starts_with(b"HTTP/1.1 202"), "{}", response.escape_ascii());
        }
        assert!(haproxy.wait().await?.success());
    }
    Ok(())
}

/// Holds a lease until the first search with `Lockstep-Read: fresh`, and never answers such a
/// search. Any other read of an index with that header gets 503.
async fn serve_as_node_that_loses_its_lease(listener: tokio::net::TcpListener) {
    let has_lease = Arc::new(AtomicBool::new(true));
    while let Ok((mut stream, _)) = listener.accept().await {
        let has_lease = has_lease.clone();
        tokio::spawn(async move {
            let mut bytes = Vec::new();
            while !bytes.ends_with(b"\r\n\r\n") && stream.read_buf(&mut bytes).await? > 0 {}
            let request = String::from_utf8_lossy(&bytes).to_lowercase();
            let is_fresh_read =
                request.contains("lockstep-read: fresh") && request.contains("/indexes");
            if is_fresh_read && request.contains("/search") {
                has_lease.store(false, Ordering::Relaxed);
                return stream.read_to_end(&mut bytes).await.map(drop);
            }
            let fails_check =
                request.contains("/health/fresh") && !has_lease.load(Ordering::Relaxed);
            let status = if is_fresh_read || fails_check { 503 } else { 200 };
            let headers = "content-length: 2\r\nconnection: close";
            stream
                .write_all(format!("HTTP/1.1 {status} -\r\n{headers}\r\n\r\n{{}}").as_bytes())
                .await
        });
    }
}

#[tokio::test]
#[ignore = "needs haproxy; .ci/run runs it"]
async fn a_search_that_outlasts_every_lease_is_answered() -> Result<()> {
    for header in [("Accept", "*/*"), ("Content-Encoding", "gzip"), ("Lockstep-Read", "local")] {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await?;
        let urls = std::iter::repeat_n(format!("http://{}", listener.local_addr()?), 5);
        let directory = tempfile::tempdir()?;
        tokio::spawn(serve_as_node_that_loses_its_lease(listener));
        let (_haproxy, proxy) = start_haproxy_for_urls(urls, directory.path()).await?;
        let send_read = |path, (name, value): (&str, &str)| {
            Response::receive(proxy.build_request(Method::GET, path).header(name, value))
        };
        assert_eq!(send_read("/indexes/parts/search", header).await?.status, 200, "{header:?}");
        assert_eq!(send_read(DOCUMENTS_PATH, ("Lockstep-Read", "fresh")).await?.status, 503);
    }
    Ok(())
}

/// Returns the response to `request`, whose body must be a flat JSON object.
async fn send_raw_request(
    stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    request: &str,
) -> Result<String> {
    stream.write_all(request.as_bytes()).await?;
    let mut bytes = Vec::new();
    while !bytes.ends_with(b"}") {
        let byte_count =
            tokio::time::timeout(DEFAULT_TIMEOUT, stream.read_buf(&mut bytes)).await??;
        ensure!(byte_count > 0, "closed after {}", bytes.escape_ascii());
    }
    Ok(String::from_utf8(bytes)?)
}

/// Passes health checks, and answers every write of `[]` with 202.
async fn start_accepting_node() -> Result<String> {
    let (url, mut requests) = start_manual_node().await?;
    tokio::spawn(async move {
        while let Some(mut stream) = requests.recv().await {
            tokio::spawn(async move {
                read_until(&mut stream, &mut Vec::new(), b"[]").await?;
                send_response(&mut stream, 202).await
            });
        }
    });
    Ok(url)
}

/// Fills `maxconn` with persistent connections, and returns the response to a write on each.
async fn write_at_maxconn(node_url: String) -> Result<Vec<Result<String>>> {
    const MAX_CONNECTION_COUNT: usize = 100;
    let urls = std::iter::repeat_n(node_url, 5);
    let directory = tempfile::tempdir()?;
    let configuration = format!("global\n    maxconn {MAX_CONNECTION_COUNT}\n{CONFIGURATION}");
    let (_haproxy, proxy) =
        start_haproxy_with_configuration(&configuration, urls, directory.path()).await?;
    let address = proxy.url.trim_start_matches("http://").to_owned();
    drop(proxy);
    let mut clients = Vec::new();
    for _ in 0..MAX_CONNECTION_COUNT {
        let mut client = TcpStream::connect(&address).await?;
        send_raw_request(&mut client, HEALTH_REQUEST).await?;
        clients.push(client);
    }
    let writes = clients.iter_mut().map(|client| send_raw_request(client, WRITE_REQUEST));
    Ok(futures::future::join_all(writes).await)
}

#[tokio::test]
#[ignore = "needs haproxy; .ci/run runs it"]
async fn writes_are_answered_while_clients_hold_maxconn_connections() -> Result<()> {
    for response in write_at_maxconn(start_accepting_node().await?).await? {
        let response = response?;
        assert!(response.starts_with("HTTP/1.1 202"), "{response}");
    }
    Ok(())
}

/// An open bug: a write that skips the second pass loses its connection if its node fails.
#[tokio::test]
#[ignore = "needs haproxy; .ci/run runs it"]
#[should_panic(expected = "a write got no response")]
async fn writes_at_maxconn_get_500_when_their_node_fails() {
    let (url, mut requests) = start_manual_node().await.unwrap();
    tokio::spawn(async move { while requests.recv().await.is_some() {} });
    for response in write_at_maxconn(url).await.unwrap() {
        let response = response.expect("a write got no response");
        assert!(response.starts_with("HTTP/1.1 500"), "{response}");
    }
}

#[tokio::test]
#[ignore = "needs haproxy; .ci/run runs it"]
async fn a_unix_socket_and_the_proxy_protocol_accept_one_write_for_each_connection() -> Result<()> {
    let urls = std::iter::repeat_n(start_accepting_node().await?, 5);
    let (directory, address) = (tempfile::tempdir()?, reserve_address()?);
    let path = directory.path().join("socket");
    let binds = format!("bind :7700\nbind {}\nbind {address} accept-proxy", path.display());
    let configuration = CONFIGURATION.replace("bind :7700", &binds);
    let _haproxy = start_haproxy_with_configuration(&configuration, urls, directory.path()).await?;
    let mut tcp_client = TcpStream::connect(address.to_string()).await?;
    let destination = tcp_client.peer_addr()?;
    let header = format!("PROXY TCP4 127.0.0.1 {} 1 {}\r\n", destination.ip(), destination.port());
    tcp_client.write_all(header.as_bytes()).await?;
    for response in [
        send_raw_request(&mut tcp_client, WRITE_REQUEST).await?,
        send_raw_request(&mut UnixStream::connect(path).await?, WRITE_REQUEST).await?,
    ] {
        assert!(response.starts_with("HTTP/1.1 202"), "{response}");
        assert!(response.contains("connection: close"), "{response}");
    }
    Ok(())
}

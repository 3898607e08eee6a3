//! `lockstep serve` and `lockstep dev`: startup checks, TLS, secrets in files and exit statuses.

use std::fs;
use std::net::{SocketAddr, TcpListener};
use std::os::unix::fs::{MetadataExt, chown};
use std::path::Path;
use std::process::Stdio;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use lockstep_verify::{Client, DEFAULT_TIMEOUT, reserve_address, wait_until};
use rustix::process::{Pid, Signal, kill_process};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::process::Command;
use tokio::time::timeout;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;
use tokio_rustls::rustls::{ClientConfig, RootCertStore};

use crate::support::*;

async fn assert_start_fails(
    directory: &Path,
    arguments: &str,
    expected_message: &str,
) -> Result<()> {
    let mut command = Command::new(BINARY);
    command.arg("serve").args(arguments.split_whitespace()).env("LOCKSTEP_DATA_DIR", directory);
    command.env("LOCKSTEP_HTTP_ADDR", "127.0.0.1:0").env("LOCKSTEP_PEER_ADDR", "127.0.0.1:0");
    let output = timeout(DEFAULT_TIMEOUT, command.kill_on_drop(true).output()).await??;
    let message = String::from_utf8(output.stderr)?;
    assert!(
        !output.status.success() && message.contains(expected_message),
        "{arguments}: {message}"
    );
    Ok(())
}

#[tokio::test]
async fn unsafe_or_inconsistent_flags_are_refused() -> Result<()> {
    let directory = tempfile::tempdir()?;
    for (arguments, expected_message) in [
        ("--http-addr 0.0.0.0:0", "--master-key is required"),
        ("--http-addr 0.0.0.0:0 --master-key=", "--master-key is empty"),
        ("--peer-addr 0.0.0.0:0 --peers n1=127.0.0.1:0", "--cluster-secret is required"),
        ("--http-addr 0.0.0.0:0 --master-key=short", "--master-key must have at least 16 bytes"),
        (
            "--peer-addr 0.0.0.0:0 --peers n1=127.0.0.1:0 --cluster-secret=short",
            "at least 16 bytes",
        ),
        ("--peers n2=127.0.0.1:0", "no entry for --name n1"),
        ("--peers n1=127.0.0.1:0,n1=127.0.0.2:0", "lists a name twice"),
        ("--peers n1=http://127.0.0.1:0", "expected HOST:PORT"),
        ("--non-voting", "--join"),
    ] {
        assert_start_fails(directory.path(), arguments, expected_message).await?;
    }
    assert_eq!(fs::read_dir(&directory)?.count(), 0);
    Ok(())
}

#[tokio::test]
async fn directory_of_an_unknown_format_is_left_untouched() -> Result<()> {
    for (file_name, expected_message) in
        [("FORMAT_VERSION", "format version 99"), ("indexes/data.mdb", "no file FORMAT_VERSION")]
    {
        let directory = tempfile::tempdir()?;
        let path = directory.path().join(file_name);
        fs::create_dir_all(path.parent().unwrap())?;
        fs::write(&path, "99\n")?;
        assert_start_fails(directory.path(), "", expected_message).await?;
        assert_eq!(fs::read_dir(&directory)?.count(), 1);
        assert_eq!(fs::read_to_string(path)?, "99\n");
    }
    Ok(())
}

#[tokio::test]
async fn damaged_version_file_is_written_again() -> Result<()> {
    let (mut cluster, client) = start_cluster(1, &[]).await?;
    load_parts(&client).await?;
    let path = cluster.get_data_directory(0).join("FORMAT_VERSION");
    let content = fs::read(&path)?;
    for damaged in [Vec::new(), [&[content[0] ^ 1], &content[1..]].concat()] {
        cluster.kill_node(0);
        fs::write(&path, damaged)?;
        cluster.verify_convergence().await?;
        assert_eq!(fs::read(&path)?, content);
    }
    assert_eq!(client.get_json(DOCUMENTS_PATH).await?["total"], 3);
    Ok(())
}

#[tokio::test]
async fn directory_of_a_running_node_is_locked() -> Result<()> {
    let (mut cluster, _) = start_cluster(1, &[]).await?;
    assert_start_fails(cluster.get_data_directory(0), "", "locked by another process").await?;
    cluster.verify_convergence().await
}

pub async fn connect_with_tls(
    address: SocketAddr,
    certificate: &rcgen::Certificate,
) -> Result<TlsStream<tokio::net::TcpStream>> {
    let mut roots = RootCertStore::empty();
    roots.add(certificate.der().clone())?;
    #[allow(deprecated, reason = "selects the only provider that is compiled in")]
    let config = ClientConfig::builder_with_provider(
        tokio_rustls::rustls::crypto::ring::default_provider().into(),
    )
    .with_safe_default_protocol_versions()?
    .with_root_certificates(roots)
    .with_no_client_auth();
    let stream = tokio::net::TcpStream::connect(address).await?;
    let connector = TlsConnector::from(Arc::new(config));
    Ok(connector.connect("localhost".try_into()?, stream).await?)
}

fn build_https_command(
    directory: &Path,
    identity: &rcgen::CertifiedKey<rcgen::KeyPair>,
) -> Result<(Command, SocketAddr)> {
    let (address, peer_address) = (reserve_address()?, reserve_address()?);
    let mut command = Command::new(BINARY);
    command.args([
        "serve",
        &format!("--http-addr={address}"),
        &format!("--peer-addr={peer_address}"),
    ]);
    for (flag, content) in [
        ("tls-cert-file", identity.cert.pem()),
        ("tls-key-file", identity.signing_key.serialize_pem()),
        ("master-key-file", format!("{MASTER_KEY}\r\n")),
    ] {
        fs::write(directory.join(flag), content)?;
        command.arg(format!("--{flag}={flag}"));
    }
    command.current_dir(directory).kill_on_drop(true);
    Ok((command, address))
}

/// The TLS layer has read the later requests from the socket long before they are parsed.
#[tokio::test]
async fn pipelined_writes_over_tls_are_registered_in_order() -> Result<()> {
    const WRITE_COUNT: u64 = 100;
    let directory = tempfile::tempdir()?;
    let identity = rcgen::generate_simple_self_signed(["localhost".to_owned()])?;
    let (mut command, address) = build_https_command(directory.path(), &identity)?;
    let _node = command.stderr(Stdio::null()).spawn()?;
    let send_requests = async |requests: &str| {
        let mut stream = connect_with_tls(address, &identity.cert).await?;
        stream.write_all(requests.as_bytes()).await?;
        stream.write_all(b"GET /health HTTP/1.1\r\nConnection: close\r\n\r\n").await?;
        stream.flush().await?;
        read_until_closed(&mut stream).await
    };
    wait_until("the node is healthy", async || {
        let response = send_requests("").await?;
        anyhow::ensure!(response.starts_with("HTTP/1.1 200"), "{response}");
        Ok(())
    })
    .await?;
    let requests = String::from_iter((0..WRITE_COUNT).map(|price| {
        let row_count = if price % 50 == 0 { 10_000 } else { 1 };
        let rows = (0..row_count).map(|id| serde_json::json!({"id": id, "price": price}));
        let body = serde_json::Value::from_iter(rows).to_string();
        format!(
            "PUT {DOCUMENTS_PATH} HTTP/1.1\r\nAuthorization: Bearer {MASTER_KEY}\r\n\
             Content-Type: {JSON}\r\nContent-Length: {}\r\n\r\n{body}",
            body.len()
        )
    }));
    let responses = send_requests(&requests).await?;
    let mut responses = responses.split("HTTP/1.1 ").skip(1);
    for uid in 0..WRITE_COUNT {
        let response = responses.next().context("a response is missing")?;
        assert!(response.contains(&format!("\"taskUid\":{uid},")), "write {uid}: {response}");
    }
    Ok(())
}

#[tokio::test]
async fn serves_https_and_reloads_its_certificate() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let identity = rcgen::generate_simple_self_signed(["localhost".to_owned()])?;
    let (mut command, address) = build_https_command(directory.path(), &identity)?;
    let mut node = command.stderr(Stdio::piped()).spawn()?;

    let send_request = async |certificate: &rcgen::Certificate, key: &str| {
        let mut stream = connect_with_tls(address, certificate).await?;
        let request = format!(
            "GET /version HTTP/1.1\r\nAuthorization: Bearer {key}\r\nConnection: close\r\n\r\n"
        );
        stream.write_all(request.as_bytes()).await?;
        read_until_closed(&mut stream).await
    };
    for (key, expected_status_line) in [(MASTER_KEY, "HTTP/1.1 200"), ("wrong", "HTTP/1.1 403")] {
        let request = async || send_request(&identity.cert, key).await;
        let response = wait_until("the node listens", request).await?;
        assert!(response.starts_with(expected_status_line), "{response}");
    }

    // The old certificate stays in use until both files have been replaced.
    let renewed = rcgen::generate_simple_self_signed(["localhost".to_owned()])?;
    fs::write(directory.path().join("tls-cert-file"), renewed.cert.pem())?;
    kill_process(Pid::from_raw(node.id().unwrap() as i32).unwrap(), Signal::HUP)?;
    let mut log = BufReader::new(node.stderr.take().unwrap()).lines();
    while !(log.next_line().await?.context("the node exited")?).contains("keeping the previous") {}
    send_request(&identity.cert, MASTER_KEY).await?;
    fs::write(directory.path().join("tls-key-file"), renewed.signing_key.serialize_pem())?;
    let request = async || send_request(&renewed.cert, MASTER_KEY).await;
    wait_until("the node uses the new certificate", request).await.map(drop)
}

#[tokio::test]
async fn dev_cluster_serves_the_sample_and_survives_a_killed_node() -> Result<()> {
    let is_free = |port: u16| TcpListener::bind(("127.0.0.1", port)).is_ok();
    let base_port = (20_000 + std::process::id() as u16 % 10_000..32_000)
        .find(|port| [0, 1, 2, 100, 101, 102].iter().all(|offset| is_free(port + offset)))
        .context("no free port range")?;
    let mut dev = Command::new(BINARY)
        .args(["dev", "--nodes", "3", "--base-port", &base_port.to_string()])
        .stdout(Stdio::piped())
        .kill_on_drop(true)
        .spawn()?;
    let mut lines = BufReader::new(dev.stdout.take().unwrap()).lines();
    let mut find_line = async |text: &str| loop {
        let line = timeout(DEFAULT_TIMEOUT, lines.next_line()).await??.context("dev exited")?;
        if line.contains(text) {
            return anyhow::Ok(line);
        }
    };
    let first_pid = find_line(" pid ").await?.rsplit(' ').next().unwrap().parse()?;
    kill_process(Pid::from_raw(first_pid).unwrap(), Signal::KILL)?;
    let words = shlex::split(&find_line(" serve ").await?).unwrap();
    let mut restarted_node = Command::new(&words[0])
        .args(&words[1..])
        .stderr(Stdio::null())
        .kill_on_drop(true)
        .spawn()?;

    let client = Client::new("n1", &format!("http://127.0.0.1:{base_port}"), None)?;
    wait_until("n1 is fresh", async || client.get_json("/health/fresh").await).await?;
    let body = client.get_json("/indexes/parts/search?q=brake+pad&limit=3").await?;
    assert_eq!(collect_field(&body["hits"], "id").len(), 3);
    restarted_node.kill().await?;
    kill_process(Pid::from_raw(dev.id().unwrap() as i32).unwrap(), Signal::INT)?;
    assert!(timeout(DEFAULT_TIMEOUT, dev.wait()).await??.success());
    assert!(is_free(base_port + 1));
    Ok(())
}

#[tokio::test]
async fn dev_cluster_with_shards_applies_the_lists_of_the_sample() -> Result<()> {
    let is_free = |port: u16| TcpListener::bind(("127.0.0.1", port)).is_ok();
    for partition_count in ["1", "2"] {
        // Apart from the ports of the other test of `dev`, which runs beside this one.
        let base_port = (20_000 + (std::process::id() % 10_000 + 5000) as u16 % 10_000..32_000)
            .find(|port| (0..6).chain(100..106).all(|offset| is_free(port + offset)))
            .context("no free port range")?;
        let mut dev = Command::new(BINARY)
            .args(["dev", "--shards", "2", "--default-partitions", partition_count])
            .args(["--base-port", &base_port.to_string()])
            .stdout(Stdio::piped())
            .kill_on_drop(true)
            .spawn()?;
        let mut lines = BufReader::new(dev.stdout.take().unwrap()).lines();
        while !lines.next_line().await?.context("dev exited")?.contains("priceLists=north") {}
        let client = Client::new("n1", &format!("http://127.0.0.1:{base_port}"), None)?;
        let mut prices = Vec::new();
        for query in ["", "&priceLists=north"] {
            let path = format!("/indexes/parts/search?limit=1{query}");
            let body = wait_until("n1 answers", async || client.get_json(&path).await).await?;
            prices.push(body["hits"][0]["price"].as_f64());
        }
        assert!(prices[1].is_some() && prices[1] < prices[0], "{prices:?}");
        // The console's facets send the first filter.
        let mut totals = Vec::new();
        for filter in [
            "stock.warehouse = ATL AND stock.quantity >= 30",
            "stock.{warehouse = ATL AND quantity >= 30}",
        ] {
            let path = format!("/indexes/parts/documents?limit=0&filter={filter}");
            totals.push(client.get_json(&path).await?["total"].as_u64());
        }
        assert!(totals[0] > Some(0) && totals[0] == totals[1], "{totals:?}");
        kill_process(Pid::from_raw(dev.id().unwrap() as i32).unwrap(), Signal::INT)?;
        assert!(timeout(DEFAULT_TIMEOUT, dev.wait()).await??.success());
    }
    Ok(())
}

#[tokio::test]
async fn recovered_files_belong_to_the_owner_of_the_data_directory() -> Result<()> {
    const NOBODY_UID: u32 = 65534;
    let (mut cluster, client) = start_cluster(1, &[]).await?;
    load_parts(&client).await?;
    let scratch_path = |name| cluster.get_scratch_directory().join(name).display().to_string();
    let (backup_path, data_path) = (scratch_path("backup"), scratch_path("restored"));
    cluster.run_command(&["backup", &backup_path, "--url", &client.url]).await?;
    fs::create_dir(&data_path)?;
    if rustix::process::geteuid().is_root() {
        chown(&data_path, Some(NOBODY_UID), None)?;
    }
    for command in [&["restore", &backup_path, "--separate-cluster"][..], &["cluster", "recover"]] {
        cluster.run_command(&[command, &["--data-dir", &data_path]].concat()).await?;
        for entry in walkdir::WalkDir::new(&data_path) {
            let entry = entry?;
            assert_eq!(entry.metadata()?.uid(), fs::metadata(&data_path)?.uid(), "{entry:?}");
        }
    }
    cluster.verify_convergence().await
}

#[tokio::test]
async fn background_panic_exits_with_status_1() -> Result<()> {
    let (mut cluster, client) = start_cluster(1, &["--log-level=error"]).await?;
    load_parts(&client).await?;
    // The leader's retention task reads the wall clock every second. The fault is repeated because
    // the task of the last HTTP connection can consume it first.
    let status = wait_until("the node exits", async || {
        cluster.fail_wall_clock_read(0)?;
        timeout(Duration::from_secs(5), cluster.wait_for_exit(0)).await?
    });
    assert_eq!(status.await?.code(), Some(1));
    assert!(cluster.read_log(0)?.contains("a background task panicked"));

    cluster.start_node(0)?;
    cluster.wait_until_fresh(&[0]).await?;
    assert_eq!(client.get_json(DOCUMENTS_PATH).await?["total"], 3);
    Ok(())
}

//! Backups in a real S3 server: SeaweedFS, whose `weed` must be in `PATH`.

use std::net::SocketAddr;
use std::process::Stdio;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use lockstep_verify::{Client, Cluster, Method, reserve_address, wait_until};
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::process::{Child, Command};

use crate::catalog::{DOCUMENTS_PATH, generate_parts};
use crate::create_options;
use crate::disaster_recovery::run_on_data_directory;
use crate::forked_history::add_parts;
use crate::undo::{MASTER_KEY, wait_for_archive};
use crate::undo_outcomes::read_ids;

const TARGET: &str = "s3://backups/lockstep/catalog";
const CREDENTIALS: [(&str, &str); 2] =
    [("AWS_ACCESS_KEY_ID", "test-key-id"), ("AWS_SECRET_ACCESS_KEY", "test-secret-key")];

/// Counts the bytes toward the server, and resets each connection that sends beyond `max_bytes`.
#[derive(Default)]
struct Link {
    sent_bytes: AtomicU64,
    max_bytes: AtomicU64,
    reset_count: AtomicU64,
    /// The time that each connection needs to send a byte.
    nanos_per_byte: AtomicU64,
    /// Whether requests that delete objects never complete, and whether one has been.
    holds_deletions: AtomicBool,
    has_held_deletion: AtomicBool,
    /// Whether the next request that deletes files is reset, and stored with the server's address.
    delays_deletion: AtomicBool,
    delayed_deletion: std::sync::OnceLock<(SocketAddr, Vec<u8>)>,
}

struct S3Server {
    _process: Child,
    _directory: tempfile::TempDir,
    /// The server's own view of the files of [`TARGET`].
    filer_url: String,
    link: Arc<Link>,
    environment: Vec<(String, String)>,
}

async fn forward_connection(mut client: TcpStream, address: SocketAddr, link: &Link) -> Result<()> {
    let mut server = TcpStream::connect(address).await?;
    let ((mut client_reader, mut client_writer), (mut server_reader, mut server_writer)) =
        (client.split(), server.split());
    let forward_requests = async {
        let mut buffer = vec![0; 64 << 10];
        while let length @ 1.. = client_reader.read(&mut buffer).await? {
            if link.sent_bytes.load(SeqCst) > link.max_bytes.load(SeqCst) {
                link.reset_count.fetch_add(1, SeqCst);
                break;
            }
            if buffer[..length].starts_with(b"POST /backups?delete")
                && link.holds_deletions.load(SeqCst)
            {
                link.has_held_deletion.store(true, SeqCst);
                return Ok(true);
            }
            if buffer[..length].starts_with(b"POST /backups?delete")
                && link.delays_deletion.load(SeqCst)
            {
                let mut request = buffer[..length].to_vec();
                while !request.ends_with(b"</Delete>") {
                    request.push(client_reader.read_u8().await?);
                }
                if String::from_utf8_lossy(&request).contains("/files/") {
                    link.delays_deletion.store(false, SeqCst);
                    drop(link.delayed_deletion.set((address, request)));
                    break;
                }
                server_writer.write_all(&request).await?;
                continue;
            }
            if let nanos @ 1.. = link.nanos_per_byte.load(SeqCst) {
                tokio::time::sleep(Duration::from_nanos(nanos * length as u64)).await;
            }
            link.sent_bytes.fetch_add(length as u64, SeqCst);
            server_writer.write_all(&buffer[..length]).await?;
        }
        anyhow::Ok(false)
    };
    let is_held = tokio::select! {
        result = forward_requests => result?,
        result = tokio::io::copy(&mut server_reader, &mut client_writer) => result.map(|_| false)?,
    };
    if is_held {
        // A response that keeps arriving causes no timeout.
        client.write_all(b"HTTP/1.1 200 OK\r\nContent-Length: 1000000\r\n\r\n").await?;
        while link.holds_deletions.load(SeqCst) {
            client.write_all(b" ").await?;
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    }
    Ok(())
}

async fn start_s3_server() -> Result<S3Server> {
    let directory = tempfile::tempdir()?;
    let mut command = Command::new("weed");
    command.args([
        "server",
        "-s3",
        "-ip=127.0.0.1",
        "-master.telemetry=false",
        "-s3.port.iceberg=0",
    ]);
    command.args(["-volume.minFreeSpace=0", "-volume.max=100"]);
    command.arg(format!("-dir={}", directory.path().display()));
    let mut addresses = Vec::new();
    for service in ["master", "volume", "filer", "s3"] {
        for suffix in ["", ".grpc"] {
            let address = reserve_address()?;
            command.arg(format!("-{service}.port{suffix}={}", address.port()));
            addresses.extend(suffix.is_empty().then_some(address));
        }
    }
    let proxy = TcpListener::bind("127.0.0.1:0").await?;
    command.envs(CREDENTIALS).stdout(Stdio::null()).stderr(Stdio::null()).kill_on_drop(true);
    let process = command.spawn().context("cannot start `weed`; install SeaweedFS in PATH")?;
    let (bucket_url, address) = (format!("http://{}/buckets/backups", addresses[2]), addresses[3]);
    wait_until("the bucket takes a file", async || {
        let request = reqwest::Client::new().put(format!("{bucket_url}/other")).body("content");
        request.send().await?.error_for_status()?;
        Ok(TcpStream::connect(address).await.map(drop)?)
    })
    .await?;

    let endpoint = ("AWS_ENDPOINT_URL".to_owned(), format!("http://{}", proxy.local_addr()?));
    let credentials = CREDENTIALS.map(|(name, value)| (name.to_owned(), value.to_owned()));
    let link = Arc::new(Link { max_bytes: u64::MAX.into(), ..Link::default() });
    let proxy_link = link.clone();
    tokio::spawn(async move {
        while let Ok((client, _)) = proxy.accept().await {
            let link = proxy_link.clone();
            tokio::spawn(async move { forward_connection(client, address, &link).await });
        }
    });
    Ok(S3Server {
        _process: process,
        _directory: directory,
        filer_url: format!("{bucket_url}/lockstep/catalog"),
        link,
        environment: credentials.into_iter().chain([endpoint]).collect(),
    })
}

impl S3Server {
    async fn start_cluster(&self, checkpoint_interval_ms: &str) -> Result<Cluster> {
        let mut options = create_options().with_node_count(1);
        options.master_key = Some(MASTER_KEY.into());
        options.environment.extend(self.environment.clone());
        let arguments = ["--checkpoint-interval-ms", checkpoint_interval_ms];
        Cluster::start(options.with_arguments(&arguments)).await
    }

    fn spawn_backup(&self, url: &str, arguments: &[&str]) -> Result<Child> {
        let mut command = Command::new(env!("CARGO_BIN_EXE_lockstep"));
        command.args(["backup", TARGET, "--url", url]).args(arguments);
        command.envs(self.environment.clone()).env("LOCKSTEP_MASTER_KEY", MASTER_KEY);
        Ok(command.kill_on_drop(true).spawn()?)
    }

    /// Returns the name and the size of each object in `directory`.
    async fn list_objects(&self, directory: &str) -> Result<Vec<(String, u64)>> {
        let request =
            reqwest::Client::new().get(format!("{}/{directory}/?limit=1000", self.filer_url));
        let response = request.header("Accept", "application/json").send().await?;
        let listing: Value = response.json().await.unwrap_or_default();
        let entries = listing["Entries"].as_array().into_iter().flatten();
        let read_entry = |entry: &Value| {
            Some((
                entry["FullPath"].as_str()?.rsplit('/').next()?.to_owned(),
                entry["FileSize"].as_u64()?,
            ))
        };
        Ok(entries.filter_map(read_entry).collect())
    }

    /// Interrupts the link after `byte_count` more bytes, and returns once a request has failed.
    async fn interrupt_link(&self, byte_count: u64) -> Result<()> {
        let reset_count = self.link.reset_count.load(SeqCst);
        self.link.max_bytes.store(self.link.sent_bytes.load(SeqCst) + byte_count, SeqCst);
        wait_until("requests fail", async || {
            ensure!(self.link.reset_count.load(SeqCst) > reset_count + 8);
            Ok(())
        })
        .await
    }
}

/// Adds part 0 with a payload of over `padding_bytes`.
async fn add_padded_part(client: &Client, padding_bytes: u64) -> Result<()> {
    let body = format!("[{}{}]", " ".repeat(padding_bytes as usize), generate_parts(0..1)[0]);
    let request = reqwest::Client::new().post(format!("{}{DOCUMENTS_PATH}", client.url)).body(body);
    let request = request.bearer_auth(MASTER_KEY).header("Content-Type", "application/json");
    let task: Value = request.send().await?.error_for_status()?.json().await?;
    let uid = task["taskUid"].as_u64().context("the response has no `taskUid`")?;
    client.wait_for_task(uid).await.map(drop)
}

async fn restore_cluster(cluster: &mut Cluster, arguments: &[&str]) -> Result<()> {
    cluster.wipe_disk(0)?;
    run_on_data_directory(cluster, 0, &[&["restore", TARGET], arguments].concat()).await?;
    cluster.verify_convergence().await.map(drop)
}

#[tokio::test]
#[ignore = "needs SeaweedFS"]
async fn archive_outlasts_an_outage_and_restores_an_index_and_a_chosen_task() -> Result<()> {
    let server = start_s3_server().await?;
    let mut cluster = server.start_cluster("200").await?;
    let (client, url) = (cluster.get_client(0), cluster.get_client(0).url);
    let error = cluster.run_command(&["backup", "s3://backups", "--url", &url]).await.unwrap_err();
    assert!(error.to_string().contains("`other` in it is not part of a backup"), "{error}");
    add_parts(&cluster, 0, 0..3).await?;
    let mut follower = server.spawn_backup(&url, &["--follow"])?;
    wait_for_archive(&cluster).await?;
    let error = cluster.run_command(&["backup", TARGET, "--url", &url]).await.unwrap_err();
    assert!(error.to_string().contains("another backup is using it"), "{error}");

    // The payload of this task is a file.
    let parts = generate_parts(3..5000);
    let (chosen_uid, ()) = tokio::try_join!(
        client.run_task(Method::POST, DOCUMENTS_PATH, &parts),
        server.interrupt_link(50_000),
    )?;
    let expected =
        client.get_json(&format!("{DOCUMENTS_PATH}?limit=9999")).await?["results"].take();
    let mistake_uid = client.run_task(Method::DELETE, DOCUMENTS_PATH, &json!({})).await?;
    add_parts(&cluster, 0, 5000..5002).await?;
    server.link.max_bytes.store(u64::MAX, SeqCst);
    wait_for_archive(&cluster).await?;
    let skipped = format!("--skip-task={mistake_uid}");
    cluster
        .run_command(&["restore-index", TARGET, "--index=catalog", &skipped, "--url", &url])
        .await?;
    assert_eq!(read_ids(&client).await?, Vec::from_iter(0..5002));
    assert_eq!(server.list_objects("readers").await?, []);
    follower.kill().await?;

    restore_cluster(&mut cluster, &["--until-task", &chosen_uid.to_string()]).await?;
    let restored = client.get_json(&format!("{DOCUMENTS_PATH}?limit=9999")).await?;
    assert_eq!(restored["results"], expected);
    Ok(())
}

#[tokio::test]
#[ignore = "needs SeaweedFS"]
async fn killed_upload_resumes_and_a_corrupt_object_fails_the_restore() -> Result<()> {
    const PAYLOAD_BYTES: u64 = 100 << 20;
    let server = start_s3_server().await?;
    // Without a checkpoint, the one large file of the backup is the payload.
    let mut cluster = server.start_cluster("3600000").await?;
    let (client, url) = (cluster.get_client(0), cluster.get_client(0).url);
    add_padded_part(&client, PAYLOAD_BYTES).await?;

    let mut backup = server.spawn_backup(&url, &[])?;
    server.interrupt_link(PAYLOAD_BYTES * 3 / 4).await?;
    backup.kill().await?;
    assert_eq!(server.list_objects("uploads").await?.len(), 1);
    assert_eq!(server.list_objects("generations").await?, []);
    server.link.sent_bytes.store(0, SeqCst);
    server.link.max_bytes.store(u64::MAX, SeqCst);
    cluster.run_command(&["backup", TARGET, "--url", &url]).await?;
    let sent_bytes = server.link.sent_bytes.load(SeqCst);
    assert!(sent_bytes < PAYLOAD_BYTES * 9 / 10, "the second run sent {sent_bytes} bytes");
    assert_eq!(server.list_objects("uploads").await?, []);
    restore_cluster(&mut cluster, &[]).await?;
    assert_eq!(read_ids(&client).await?, [0]);

    let files = server.list_objects("files").await?;
    let (name, size) = files.iter().min_by_key(|(_, size)| *size).context("there is no file")?;
    let request = reqwest::Client::new().put(format!("{}/files/{name}", server.filer_url));
    request.body(vec![b'x'; *size as usize]).send().await?.error_for_status()?;
    let error = restore_cluster(&mut cluster, &[]).await.unwrap_err();
    assert!(error.to_string().contains(&format!("{TARGET}/files/{name} is corrupt")), "{error}");
    Ok(())
}

#[tokio::test]
#[ignore = "needs SeaweedFS"]
async fn old_generations_are_deleted_unless_a_restore_reads_them() -> Result<()> {
    let server = start_s3_server().await?;
    let mut cluster = server.start_cluster("200").await?;
    let url = cluster.get_client(0).url;
    let (http, reader_url) = (reqwest::Client::new(), format!("{}/readers/1", server.filer_url));
    let mut listings = Vec::new();
    for (id, expected_count) in [1, 1, 2, 1].into_iter().enumerate() {
        match id {
            2 => drop(http.put(&reader_url).body("").send().await?.error_for_status()?),
            3 => drop(http.delete(&reader_url).send().await?.error_for_status()?),
            _ => {}
        }
        add_parts(&cluster, 0, id as u64..id as u64 + 1).await?;
        cluster.run_command(&["backup", TARGET, "--keep-generations=1", "--url", &url]).await?;
        assert_eq!(server.list_objects("generations").await?.len(), expected_count);
        listings.push(server.list_objects("files").await?);
    }
    assert!(listings[2].iter().any(|file| !listings[3].contains(file)), "{listings:?}");
    restore_cluster(&mut cluster, &[]).await?;
    assert_eq!(read_ids(&cluster.get_client(0)).await?, [0, 1, 2, 3]);
    Ok(())
}

#[tokio::test]
#[ignore = "needs SeaweedFS"]
async fn archive_continues_while_old_generations_are_deleted() -> Result<()> {
    let server = start_s3_server().await?;
    let mut cluster = server.start_cluster("200").await?;
    let client = cluster.get_client(0);
    add_parts(&cluster, 0, 0..1).await?;
    cluster.run_command(&["backup", TARGET, "--url", &client.url]).await?;
    add_parts(&cluster, 0, 1..2).await?;
    server.link.holds_deletions.store(true, SeqCst);
    let flags = ["--follow", "--keep-generations=1", "--generation-interval=1"];
    let mut follower = server.spawn_backup(&client.url, &flags)?;
    wait_until("the pruning has begun", async || {
        ensure!(server.link.has_held_deletion.load(SeqCst));
        Ok(())
    })
    .await?;
    let generations = server.list_objects("generations").await?;
    // The payload of this task is a file.
    client.run_task(Method::POST, DOCUMENTS_PATH, &generate_parts(2..900)).await?;
    wait_for_archive(&cluster).await?;
    assert_eq!(server.list_objects("generations").await?, generations);
    follower.kill().await?;
    server.link.holds_deletions.store(false, SeqCst);
    restore_cluster(&mut cluster, &[]).await?;
    assert_eq!(read_ids(&client).await?, Vec::from_iter(0..900));
    Ok(())
}

#[tokio::test]
#[ignore = "needs SeaweedFS"]
async fn generation_record_that_appears_late_costs_the_newest_no_file() -> Result<()> {
    let server = start_s3_server().await?;
    let mut cluster = server.start_cluster("200").await?;
    let client = cluster.get_client(0);
    add_parts(&cluster, 0, 0..1).await?;
    let mut follower = server.spawn_backup(&client.url, &["--follow"])?;
    wait_for_archive(&cluster).await?;
    wait_for_archive(&cluster).await?;
    // The effect of a request that completes after its timeout, when the listing is cached again.
    let [first_url, second_url] =
        [1, 2].map(|it| format!("{}/generations/{it:020}", server.filer_url));
    let record = reqwest::get(first_url).await?.error_for_status()?.bytes().await?;
    reqwest::Client::new()
        .put(&second_url)
        .body(record.clone())
        .send()
        .await?
        .error_for_status()?;
    // Pruning ends by removing this.
    let upload_url = format!("{}/uploads/{}", server.filer_url, "0".repeat(64));
    reqwest::Client::new().put(upload_url).body("x").send().await?.error_for_status()?;

    // A restored index causes a generation.
    cluster
        .run_command(&["restore-index", TARGET, "--index=catalog", "--url", &client.url])
        .await?;
    wait_until("the pruning has ended", async || {
        ensure!(server.list_objects("uploads").await?.is_empty());
        Ok(())
    })
    .await?;
    follower.kill().await?;
    cluster.wipe_disk(0)?;
    let output = run_on_data_directory(&cluster, 0, &["restore", TARGET]).await?;
    assert!(!output.contains("damaged"), "{output}");
    cluster.verify_convergence().await?;
    assert_eq!(read_ids(&client).await?, [0]);
    Ok(())
}

#[tokio::test]
#[ignore = "needs SeaweedFS"]
async fn next_generation_replaces_a_damaged_object() -> Result<()> {
    let server = start_s3_server().await?;
    let mut cluster = server.start_cluster("3600000").await?;
    let client = cluster.get_client(0);
    add_padded_part(&client, 1 << 20).await?;
    cluster.run_command(&["backup", TARGET, "--url", &client.url]).await?;
    for (name, size) in server.list_objects("files").await? {
        let request = reqwest::Client::new().put(format!("{}/files/{name}", server.filer_url));
        request.body(vec![b'x'; size as usize]).send().await?.error_for_status()?;
    }
    cluster.run_command(&["backup", TARGET, "--url", &client.url]).await?;
    restore_cluster(&mut cluster, &[]).await?;
    assert_eq!(read_ids(&client).await?, [0]);
    Ok(())
}

#[tokio::test]
#[ignore = "needs SeaweedFS"]
async fn upload_that_takes_over_30_seconds_is_sent_once() -> Result<()> {
    const PAYLOAD_BYTES: u64 = 8_000_000;
    let server = start_s3_server().await?;
    let mut cluster = server.start_cluster("3600000").await?;
    let client = cluster.get_client(0);
    add_padded_part(&client, PAYLOAD_BYTES).await?;
    server.link.nanos_per_byte.store(32_000_000_000 / PAYLOAD_BYTES, SeqCst);
    cluster.run_command(&["backup", TARGET, "--url", &client.url]).await?;
    let sent_bytes = server.link.sent_bytes.load(SeqCst);
    assert!(sent_bytes < PAYLOAD_BYTES * 11 / 10, "the backup sent {sent_bytes} bytes");
    restore_cluster(&mut cluster, &[]).await?;
    assert_eq!(read_ids(&client).await?, [0]);
    Ok(())
}

#[tokio::test]
#[ignore = "needs SeaweedFS"]
async fn late_deletion_spares_a_file_that_was_uploaded_again() -> Result<()> {
    let server = start_s3_server().await?;
    let mut cluster = server.start_cluster("200").await?;
    let client = cluster.get_client(0);
    let mut follower = server.spawn_backup(&client.url, &["--follow"])?;
    wait_for_archive(&cluster).await?;
    add_padded_part(&client, 100_000).await?;
    wait_for_archive(&cluster).await?;
    follower.kill().await?;
    // The next run begins another archive file, so that the first can be deleted.
    let mut follower = server.spawn_backup(&client.url, &["--follow"])?;
    wait_for_archive(&cluster).await?;
    follower.kill().await?;
    server.link.delays_deletion.store(true, SeqCst);
    server.spawn_backup(&client.url, &["--keep-generations", "1"])?.wait().await?;

    let mut follower = server.spawn_backup(&client.url, &["--follow"])?;
    add_padded_part(&client, 100_000).await?;
    wait_for_archive(&cluster).await?;
    follower.kill().await?;
    let (address, request) = server.link.delayed_deletion.get().context("no deletion")?;
    let mut connection = TcpStream::connect(address).await?;
    connection.write_all(request).await?;
    connection.read_u8().await?;
    restore_cluster(&mut cluster, &[]).await
}

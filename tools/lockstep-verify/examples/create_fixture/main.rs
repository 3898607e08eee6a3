//! Creates a fixture in `crates/lockstep/tests/fixtures` with released binaries.
//!
//! Each binary in turn runs two rounds of writes on one data directory, with a checkpoint between
//! them, and is then killed. The fixture holds:
//!
//! - `data/`, in which only the log has the last round;
//! - `backup/`, whose generation has the first round and whose archive has the others;
//! - `answers.json`, the responses of the last binary, by path.
//!
//! With `--shards`, `n0/data/` to `n5/data/` replace `data/`. The last three are shard 1, which a split
//! creates after the first round.

mod features;
mod writes;

use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;

use anyhow::{Context, Result, ensure};
use clap::Parser;
use lockstep_verify::{Client, Cluster, ClusterOptions, Method, Response, wait_until};
use serde_json::{Map, Value, json};
use tokio::process::Command;

use self::features::list_feature_writes;
use self::writes::{Write, list_writes};

/// The values of API keys derive from it, so the tests use the same one.
const MASTER_KEY: &str = "master-key-of-the-api-tests";
/// The first cluster version with the writes of `features`, webhooks and shards.
const FEATURE_VERSION: u64 = 4;

static RECEIVER: LazyLock<TcpListener> =
    LazyLock::new(|| TcpListener::bind("127.0.0.1:0").expect("a loopback port is free"));

#[derive(Parser)]
struct Arguments {
    /// The .tar.gz file to create.
    #[arg(long)]
    output: PathBuf,
    /// Instead creates a node with the first binary that has lost tasks of its backup.
    #[arg(long)]
    forked: bool,
    /// Creates a cluster of two shards with one binary.
    #[arg(long, conflicts_with = "forked")]
    shards: bool,
    /// Released `lockstep` binaries, oldest first.
    #[arg(required = true)]
    binaries: Vec<PathBuf>,
}

/// Returns the uid of the last task. Prints each write that is refused or whose task fails.
async fn run_round(client: &Client, round: usize) -> Result<u64> {
    let mut last_task_uid = 0;
    let mut writes = Vec::from_iter(list_writes(round));
    if has_features(client).await? {
        // It never answers, so the webhook's tasks stay undelivered.
        let url = format!("http://{}/round-{round}", RECEIVER.local_addr()?);
        let webhook = json!({"url": url, "headers": {"X-Round": round.to_string()}});
        client.send_json(Method::POST, "/webhooks", &webhook).await?.into_success()?;
        writes.extend(list_feature_writes(round));
    }
    for Write { method, path, content_type, body } in writes {
        let request = client.build_request(method.clone(), &path);
        let response =
            Response::receive(request.header("Content-Type", content_type).body(body)).await?;
        let error = if response.status == 400 {
            response.body
        } else if let Some(task_uid) = response.into_success()?["taskUid"].as_u64() {
            last_task_uid = task_uid;
            client.wait_for_task(task_uid).await?["error"].take()
        } else {
            Value::Null
        };
        if !error.is_null() {
            println!("round {round}: {method} {path}: {}", error["message"]);
        }
    }
    Ok(last_task_uid)
}

async fn wait_for_backup(cluster: &Cluster, backup_path: &str, task_uid: u64) -> Result<()> {
    wait_until(&format!("the backup has task {task_uid}"), async || {
        let directory = tempfile::tempdir()?;
        let data_path = directory.path().to_str().context("the path is not UTF-8")?;
        let arguments = ["restore", backup_path, "--name", "n0", "--data-dir", data_path];
        let output = cluster.run_command(&arguments).await?;
        ensure!(output.contains(&format!("up to {task_uid}.")), "{output}");
        Ok(())
    })
    .await
}

async fn get_status(client: &Client, pointer: &str) -> Result<Option<u64>> {
    Ok(client.get_json("/cluster").await?.pointer(pointer).and_then(Value::as_u64))
}

async fn has_features(client: &Client) -> Result<bool> {
    Ok(get_status(client, "/clusterVersion").await? >= Some(FEATURE_VERSION))
}

async fn read_answers(client: &Client) -> Result<Map<String, Value>> {
    let paths = ["/indexes", "/tasks", "/batches", "/keys"].map(|it| format!("{it}?limit=1000"));
    let mut paths = Vec::from(paths);
    for index in client.get_json(&paths[0]).await?["results"].as_array().into_iter().flatten() {
        let uid = index["uid"].as_str().context("the index has no uid")?;
        paths.push(format!("/indexes/{uid}/settings"));
        paths.push(format!("/indexes/{uid}/documents?limit=100000"));
    }
    if has_features(client).await? {
        paths.push("/webhooks".to_owned());
        paths.extend((0..2).map(|round| format!("/dynamic-search-rules/kept-{round}")));
        paths.push("/indexes/catalog/search?priceLists=east,wholesale&limit=100".to_owned());
    }
    paths.push("/cluster/digest".to_owned());
    let mut answers = Map::new();
    for path in paths {
        let answer = client.get_json(&path).await?;
        let is_search = path.contains("/search");
        answers.insert(path, if is_search { json!({"hits": answer["hits"]}) } else { answer });
    }
    Ok(answers)
}

/// Moves and halves indexes into a new shard, and returns the uid of that task.
async fn add_shard(cluster: &mut Cluster) -> Result<u64> {
    for _ in 0..3 {
        cluster.join_node(0, &["--non-voting"])?;
    }
    cluster.wait_until_fresh(&cluster.list_nodes()).await?;
    let client = cluster.get_client(0);
    let command = ["cluster", "split", "0", "--members", "n3,n4,n5", "--url", &client.url];
    let indexes =
        ["--move", "feeds", "--halve", "parts,catalog,prices,versioned,versioned-filters"];
    cluster.run_command(&[&command[..], &indexes].concat()).await?;
    get_status(&client, "/lastRegisteredTaskUid").await?.context("the cluster has no task")
}

/// Runs two rounds with `binary`, and returns its answers.
async fn run_release(
    cluster: &mut Cluster,
    binary: &Path,
    backup_path: &str,
    first_round: usize,
    cluster_version: &mut Option<u64>,
) -> Result<Map<String, Value>> {
    let client = cluster.get_client(0);
    cluster.set_binary(binary);
    cluster.verify_convergence().await?;
    *cluster_version = wait_until("the cluster version rises", async || {
        let version = get_status(&client, "/clusterVersion").await?;
        ensure!(version > *cluster_version, "the version is {version:?}");
        Ok(version)
    })
    .await?;
    let mut checkpoint_task_uid = run_round(&client, first_round).await?;
    if cluster.list_nodes().len() > 1 {
        checkpoint_task_uid = add_shard(cluster).await?;
    }
    for node in cluster.list_nodes() {
        cluster.terminate_node(node).await?;
        cluster.verify_convergence().await?;
    }

    let mut follower = Command::new(binary);
    follower.args(["backup", backup_path, "--follow", "--url", &client.url]);
    let mut follower =
        follower.env("LOCKSTEP_MASTER_KEY", MASTER_KEY).kill_on_drop(true).spawn()?;
    wait_for_backup(cluster, backup_path, checkpoint_task_uid).await?;
    let last_task_uid = run_round(&client, first_round + 1).await?;
    wait_for_backup(cluster, backup_path, last_task_uid).await?;
    follower.kill().await?;

    let answers = read_answers(&client).await?;
    let actual_uid = get_status(&client, "/replica/checkpointTaskUid").await?;
    ensure!(actual_uid == Some(checkpoint_task_uid), "the checkpoint is at task {actual_uid:?}");
    cluster.kill_nodes(&cluster.list_nodes());
    println!("checkpoint at task {checkpoint_task_uid}, last task {last_task_uid}");
    Ok(answers)
}

/// Rolls the node back behind its backup, reuses the lost task uids, and deletes those tasks.
async fn run_fork(cluster: &mut Cluster, backup_path: &str) -> Result<()> {
    let client = cluster.get_client(0);
    let add_parts = async |ids: std::ops::Range<u32>| {
        for id in ids {
            client.run_task(Method::POST, "/indexes/parts/documents", &json!([{"id": id}])).await?;
        }
        anyhow::Ok(())
    };
    cluster.verify_convergence().await?;
    add_parts(0..1).await?;
    cluster.terminate_node(0).await?;
    let image = cluster.create_image(0)?;
    cluster.verify_convergence().await?;
    add_parts(10..12).await?;
    cluster.run_command(&["backup", backup_path, "--url", &client.url]).await?;
    cluster.roll_back_disk(0, &image)?;
    // An empty runtime directory is what a reboot leaves.
    cluster.add_arguments(0, &["--runtime-dir", &format!("{backup_path}-run")]);
    cluster.verify_convergence().await?;
    add_parts(20..26).await?;
    client.run_task(Method::DELETE, "/tasks?statuses=succeeded", &json!({})).await?;
    cluster.terminate_node(0).await
}

#[tokio::main]
async fn main() -> Result<()> {
    let Arguments { output, forked, shards, binaries } = Arguments::parse();
    let options = ClusterOptions::new(&binaries[0]).with_node_count(if shards { 3 } else { 1 });
    let options = options.with_arguments(&["--checkpoint-interval-ms", "86400000"]);
    // Releases without webhooks ignore the variable, and would refuse the flag.
    let environment = vec![("LOCKSTEP_ALLOWED_IP_NETWORKS".to_owned(), "127.0.0.1/32".to_owned())];
    let options =
        ClusterOptions { master_key: Some(MASTER_KEY.to_owned()), environment, ..options };
    let mut cluster = Cluster::create(options).await?;
    let directory = cluster.get_scratch_directory().join(if shards { "" } else { "n0" });
    let backup_path = format!("{}/backup", directory.display());
    if forked {
        run_fork(&mut cluster, &backup_path).await?;
    } else {
        let mut version = None;
        for (index, binary) in binaries.iter().enumerate() {
            let answers =
                run_release(&mut cluster, binary, &backup_path, 2 * index, &mut version).await?;
            std::fs::write(directory.join("answers.json"), serde_json::to_vec(&answers)?)?;
        }
    }
    let mut tar = Command::new("tar");
    // A `.tmp` file is a spare, which no node reads.
    tar.args(["--create", "--gzip", "--sort=name", "--exclude=*.tmp", "--file"]).arg(&output);
    tar.arg("--directory").arg(&directory).arg("backup");
    match shards {
        true => tar.args(cluster.list_nodes().iter().map(|node| format!("n{node}/data"))),
        false => tar.arg("data"),
    };
    tar.args((!forked).then_some("answers.json"));
    ensure!(tar.status().await?.success(), "cannot create {}", output.display());
    Ok(())
}

//! Creates a fixture of `crates/lockstep/tests/api/upgrades.rs` with released binaries.
//!
//! Each binary in turn runs two rounds of writes on one data directory, with a checkpoint between
//! them, and is then killed. The fixture holds:
//!
//! - `data/`, in which only the log has the last round;
//! - `backup/`, whose generation has the first round and whose archive has the others;
//! - `answers.json`, the responses of the last binary, by path.

mod writes;

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use lockstep_verify::{Client, Cluster, ClusterOptions, Response, wait_until};
use serde_json::{Map, Value};
use tokio::process::Command;

use self::writes::{Write, list_writes};

/// The values of API keys derive from it, so the tests use the same one.
const MASTER_KEY: &str = "master-key-of-the-api-tests";

#[derive(Parser)]
struct Arguments {
    /// The .tar.gz file to create.
    #[arg(long)]
    output: PathBuf,
    /// Released `lockstep` binaries, oldest first.
    #[arg(required = true)]
    binaries: Vec<PathBuf>,
}

/// Returns the uid of the last task. Prints each write that is refused or whose task fails.
async fn run_round(client: &Client, round: usize) -> Result<u64> {
    let mut last_task_uid = 0;
    for Write { method, path, content_type, body } in list_writes(round) {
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

async fn read_answers(client: &Client) -> Result<Map<String, Value>> {
    let paths = ["/indexes", "/tasks", "/batches", "/keys"].map(|it| format!("{it}?limit=1000"));
    let mut paths = Vec::from(paths);
    for index in client.get_json(&paths[0]).await?["results"].as_array().into_iter().flatten() {
        let uid = index["uid"].as_str().context("the index has no uid")?;
        paths.push(format!("/indexes/{uid}/settings"));
        paths.push(format!("/indexes/{uid}/documents?limit=100000"));
    }
    paths.push("/cluster/digest".to_owned());
    let mut answers = Map::new();
    for path in paths {
        let answer = client.get_json(&path).await?;
        answers.insert(path, answer);
    }
    Ok(answers)
}

/// Runs two rounds with `binary`, and returns its answers.
async fn run_release(
    cluster: &mut Cluster,
    binary: &Path,
    first_round: usize,
    cluster_version: &mut Option<u64>,
) -> Result<Map<String, Value>> {
    let (client, backup_path) = (cluster.get_client(0), cluster.get_scratch_directory());
    let backup_path = format!("{}/n0/backup", backup_path.display());
    cluster.set_binary(binary);
    cluster.verify_convergence().await?;
    *cluster_version = wait_until("the cluster version rises", async || {
        let version = get_status(&client, "/clusterVersion").await?;
        ensure!(version > *cluster_version, "the version is {version:?}");
        Ok(version)
    })
    .await?;
    let checkpoint_task_uid = run_round(&client, first_round).await?;
    cluster.terminate_node(0).await?;
    cluster.verify_convergence().await?;

    let mut follower = Command::new(binary);
    follower.args(["backup", &backup_path, "--follow", "--url", &client.url]);
    let mut follower =
        follower.env("LOCKSTEP_MASTER_KEY", MASTER_KEY).kill_on_drop(true).spawn()?;
    wait_for_backup(cluster, &backup_path, checkpoint_task_uid).await?;
    let last_task_uid = run_round(&client, first_round + 1).await?;
    wait_for_backup(cluster, &backup_path, last_task_uid).await?;
    follower.kill().await?;

    let answers = read_answers(&client).await?;
    let actual_uid = get_status(&client, "/replica/checkpointTaskUid").await?;
    ensure!(actual_uid == Some(checkpoint_task_uid), "the checkpoint is at task {actual_uid:?}");
    cluster.kill_node(0);
    println!("checkpoint at task {checkpoint_task_uid}, last task {last_task_uid}");
    Ok(answers)
}

#[tokio::main]
async fn main() -> Result<()> {
    let Arguments { output, binaries } = Arguments::parse();
    let options = ClusterOptions::new(&binaries[0]).with_node_count(1);
    let options = options.with_arguments(&["--checkpoint-interval-ms", "86400000"]);
    let options = ClusterOptions { master_key: Some(MASTER_KEY.to_owned()), ..options };
    let mut cluster = Cluster::create(options).await?;
    let directory = cluster.get_scratch_directory().join("n0");
    let mut cluster_version = None;
    for (index, binary) in binaries.iter().enumerate() {
        let answers = run_release(&mut cluster, binary, 2 * index, &mut cluster_version).await?;
        std::fs::write(directory.join("answers.json"), serde_json::to_vec(&answers)?)?;
    }
    let mut tar = Command::new("tar");
    // A `.tmp` file is a spare, which no node reads.
    tar.args(["--create", "--gzip", "--sort=name", "--exclude=*.tmp", "--file"]).arg(&output);
    tar.arg("--directory").arg(&directory).args(["data", "backup", "answers.json"]);
    ensure!(tar.status().await?.success(), "cannot create {}", output.display());
    Ok(())
}

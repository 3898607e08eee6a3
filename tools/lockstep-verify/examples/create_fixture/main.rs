//! Creates a fixture in `crates/lockstep/tests/fixtures` with released binaries.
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
use lockstep_verify::{Client, Cluster, ClusterOptions, Method, Response, wait_until};
use serde_json::{Map, Value, json};
use tokio::process::Command;

use self::writes::{Write, list_writes};

/// The values of API keys derive from it, so the tests use the same one.
const MASTER_KEY: &str = "master-key-of-the-api-tests";

#[derive(Parser)]
struct Arguments {
    /// The .tar.gz file to create.
    #[arg(long)]
    output: PathBuf,
    /// Instead creates a node with the first binary that has lost tasks of its backup.
    #[arg(long)]
    forked: bool,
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
    let checkpoint_task_uid = run_round(&client, first_round).await?;
    cluster.terminate_node(0).await?;
    cluster.verify_convergence().await?;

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
    cluster.kill_node(0);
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
    let Arguments { output, forked, binaries } = Arguments::parse();
    let options = ClusterOptions::new(&binaries[0]).with_node_count(1);
    let options = options.with_arguments(&["--checkpoint-interval-ms", "86400000"]);
    let options = ClusterOptions { master_key: Some(MASTER_KEY.to_owned()), ..options };
    let mut cluster = Cluster::create(options).await?;
    let directory = cluster.get_scratch_directory().join("n0");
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
    tar.arg("--directory").arg(&directory).args(["data", "backup"]);
    tar.args((!forked).then_some("answers.json"));
    ensure!(tar.status().await?.success(), "cannot create {}", output.display());
    Ok(())
}

//! The `lockstep cluster` commands that administer a running cluster.

use std::io::Write;
use std::time::Duration;

use anyhow::{Result, ensure};
use reqwest::Method;
use serde_json::json;

use super::status::write_status;
use super::tasks::{TaskRequest, TaskSubmitter};
use super::{ConnectionOptions, connect_to_node};

/// How long a split is retried, for example while its members copy the shard.
const SPLIT_RETRY_TIMEOUT: Duration = Duration::from_secs(3600);

#[derive(clap::Subcommand)]
pub enum ClusterCommand {
    /// Show each node's state, what the cluster is waiting for, and which nodes are safe to stop.
    Status {
        /// Print the response of `GET /cluster` instead of a table.
        #[arg(long)]
        json: bool,
        #[command(flatten)]
        connection: ConnectionOptions,
    },
    /// Recompute every node's checksums and digest from disk, and compare them with the log.
    Verify {
        #[command(flatten)]
        connection: ConnectionOptions,
    },
    /// Remove a node from the cluster.
    Remove {
        name: String,
        #[command(flatten)]
        connection: ConnectionOptions,
    },
    /// Turn members of a shard into a new shard, while searches and writes continue.
    Split {
        shard: u32,
        /// The members that form the new shard. They must not vote.
        #[arg(long, value_name = "NAME,...", value_delimiter = ',', required = true)]
        members: Vec<String>,
        /// The indexes that the new shard takes.
        #[arg(long = "move", value_name = "INDEX,...", value_delimiter = ',')]
        moved_indexes: Vec<String>,
        /// The indexes of which the new shard takes half. They become partitioned.
        #[arg(long = "halve", value_name = "INDEX,...", value_delimiter = ',')]
        halved_indexes: Vec<String>,
        #[command(flatten)]
        connection: ConnectionOptions,
    },
    /// Move leadership to the named voter, or to any other voter.
    TransferLeader {
        name: Option<String>,
        #[command(flatten)]
        connection: ConnectionOptions,
    },
    /// Declare that the disk of the node at --url is not an old image, so that a bare majority
    /// accepts writes again after a reboot. If it is one, acknowledged tasks are lost.
    TrustDisk {
        #[command(flatten)]
        connection: ConnectionOptions,
    },
    /// Fail an unfinished task on every replica, so that later tasks can be applied.
    FailTask {
        task_uid: u64,
        #[command(flatten)]
        connection: ConnectionOptions,
    },
}

#[tokio::main(flavor = "current_thread")]
pub async fn run_cluster_command(command: ClusterCommand) -> Result<()> {
    let mut output = std::io::stdout();
    match command {
        ClusterCommand::Status { json, connection } => {
            let status = connect_to_node(connection)
                .await?
                .call_route(Method::GET, "/cluster", None)
                .await?;
            if json {
                writeln!(output, "{status:#}")?;
            } else {
                write_status(&mut output, &serde_json::from_value(status)?)?;
            }
        }
        ClusterCommand::Verify { connection } => {
            let report = connect_to_node(connection)
                .await?
                .call_route(Method::POST, "/cluster/verify", None)
                .await?;
            for member in report["members"].as_array().into_iter().flatten() {
                let name = member["name"].as_str().unwrap_or_default();
                match (member["error"].as_str(), member["digest"].as_str()) {
                    (Some(error), _) => {
                        writeln!(output, "{name}: FAILED: {error}")?;
                    }
                    (None, Some(digest)) => {
                        writeln!(
                            output,
                            "{name}: task {}, digest {digest}",
                            member["lastAppliedTaskUid"]
                        )?;
                    }
                    (None, None) => {
                        writeln!(output, "{name}: no task applied")?;
                    }
                }
            }
            for shard in report["shards"].as_array().into_iter().flatten() {
                let [id, verified_count, count] =
                    ["id", "verifiedCount", "memberCount"].map(|name| &shard[name]);
                writeln!(output, "Shard {id}: {verified_count} of {count} members verified")?;
            }
            ensure!(report["verified"] == true, "not every node was verified");
            writeln!(output, "Every node matches the log.")?;
        }
        ClusterCommand::Remove { name, connection } => {
            let encoded_name =
                percent_encoding::utf8_percent_encode(&name, percent_encoding::NON_ALPHANUMERIC);
            connect_to_node(connection)
                .await?
                .call_route(Method::DELETE, &format!("/cluster/members/{encoded_name}"), None)
                .await?;
            writeln!(output, "Removed {name}.")?;
        }
        ClusterCommand::Split { shard, members, moved_indexes, halved_indexes, connection } => {
            let body = json!({
                "shard": shard,
                "members": members,
                "moveIndexes": moved_indexes,
                "halveIndexes": halved_indexes,
            });
            let request = TaskRequest::from_json(Method::POST, "/cluster/split".into(), &body);
            let client = connect_to_node(connection).await?;
            let task = TaskSubmitter::new(&client, SPLIT_RETRY_TIMEOUT).run_task(&request).await?;
            let new_shard = &task["details"]["newShard"];
            writeln!(
                output,
                "Task {} has split shard {new_shard} from shard {shard}.",
                task["uid"]
            )?;
        }
        ClusterCommand::TransferLeader { name, connection } => {
            let result = connect_to_node(connection)
                .await?
                .call_route(Method::POST, "/cluster/transfer-leader", Some(json!({"target": name})))
                .await?;
            writeln!(output, "The leader is {}.", result["leader"].as_str().unwrap_or_default())?;
        }
        ClusterCommand::TrustDisk { connection } => {
            ensure!(connection.urls.len() == 1, "--url must name exactly one node");
            let result = connect_to_node(connection)
                .await?
                .call_route(Method::POST, "/cluster/trust-disk", None)
                .await?;
            writeln!(
                output,
                "The disk of {} is trusted.",
                result["name"].as_str().unwrap_or_default()
            )?;
        }
        ClusterCommand::FailTask { task_uid, connection } => {
            connect_to_node(connection)
                .await?
                .call_route(Method::POST, "/cluster/fail-task", Some(json!({"taskUid": task_uid})))
                .await?;
            writeln!(output, "Task {task_uid} is marked as failed.")?;
        }
    }
    Ok(())
}

//! The `lockstep cluster` commands that administer a running cluster.

use std::io::Write;

use anyhow::{Result, ensure};
use reqwest::Method;
use serde_json::json;

use super::status::write_status;
use super::{ConnectionOptions, connect_to_node};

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

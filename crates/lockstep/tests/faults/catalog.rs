//! An update stream beside the recorded workload, and accessors for `GET /cluster`.

use std::ops::Range;

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use lockstep_verify::{Client, Cluster, Method, wait_until};
use serde_json::{Value, json};

pub const DOCUMENTS_PATH: &str = "/indexes/catalog/documents";
pub const INSTALLED_SNAPSHOTS: &str = "/replica/counters/installedSnapshotCount";
pub const RETENTION_FLOOR: &str = "/replication/retentionFloor";

/// Returns documents of about 200 bytes each, whose text compresses poorly.
pub fn generate_parts(ids: Range<u64>) -> Value {
    let generate_part = |id: u64| {
        let words = (1..=16).map(|index| {
            format!("{:x}", (id * 16 + index).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32)
        });
        json!({"id": id, "name": "brake pad", "description": Vec::from_iter(words).join(" "), "price": id})
    };
    ids.map(generate_part).collect()
}

/// Registers `task_count` price changes, of which every 2,000th is a bulk upload instead. Waits
/// until all are finished, and returns the last uid.
pub async fn run_update_stream(client: &Client, task_count: u64) -> Result<u64> {
    let submit_task = async |index: u64| match index % 2000 {
        0 => {
            client
                .submit_task(Method::POST, DOCUMENTS_PATH, &generate_parts(index..index + 5000))
                .await
        }
        _ => {
            let change = json!([{"id": index * index % 997, "price": index}]);
            client.submit_task(Method::PUT, DOCUMENTS_PATH, &change).await
        }
    };
    let uids: Vec<u64> =
        stream::iter(0..task_count).map(submit_task).buffer_unordered(32).try_collect().await?;
    let last_uid = uids.into_iter().max().context("task_count is 0")?;
    client.wait_for_task(last_uid).await?;
    Ok(last_uid)
}

/// Returns the number at the JSON `pointer` of the node's `GET /cluster` response.
pub async fn read_status_number(cluster: &Cluster, node: usize, pointer: &str) -> Result<u64> {
    let status = cluster.get_client(node).get_json("/cluster").await?;
    status
        .pointer(pointer)
        .and_then(Value::as_u64)
        .with_context(|| format!("no {pointer} in {status}"))
}

/// Waits until `is_expected` accepts the number at `pointer`, and returns that number.
pub async fn wait_for_status_number(
    cluster: &Cluster,
    node: usize,
    pointer: &str,
    is_expected: impl Fn(u64) -> bool,
) -> Result<u64> {
    let probe = async || {
        let value = read_status_number(cluster, node, pointer).await?;
        ensure!(is_expected(value), "the value is {value}");
        Ok(value)
    };
    let description = format!("{pointer} of node {node} has the expected value");
    cluster.attach_status(wait_until(&description, probe).await).await
}

pub async fn wait_for_empty_payload_directory(cluster: &Cluster, node: usize) -> Result<()> {
    let probe = async || {
        let files = cluster.list_files(node, "payloads");
        ensure!(files.is_empty(), "{} files remain", files.len());
        Ok(())
    };
    wait_until("the payload directory is empty", probe).await
}

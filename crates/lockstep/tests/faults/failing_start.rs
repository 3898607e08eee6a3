//! Nodes that start while their disks cannot be written.

use std::time::Duration;

use anyhow::{Result, ensure};
use lockstep_verify::{Cluster, DiskOperation, Method, wait_until};

use crate::catalog::*;
use crate::create_options;

#[tokio::test]
async fn nodes_that_start_on_failing_disks_answer_searches_and_then_recover() -> Result<()> {
    let mut cluster = Cluster::start(create_options().with_node_count(3)).await?;
    cluster.get_client(0).run_task(Method::POST, DOCUMENTS_PATH, &generate_parts(0..1)).await?;
    for (part_count, operation) in [(1, DiskOperation::Sync), (2, DiskOperation::Write)] {
        for nodes in [vec![0], cluster.list_nodes()] {
            nodes.iter().for_each(|node| cluster.kill_node(*node));
            for &node in &nodes {
                cluster.fail_disk(node, operation)?;
                cluster.start_node(node)?;
            }
            for &node in &nodes {
                let client = cluster.get_client(node);
                let search = async || client.get_json("/indexes/catalog/search").await;
                let reply = wait_until("the node answers a search", search).await?;
                ensure!(reply["estimatedTotalHits"] == part_count, "{reply}");
                ensure!(reply["stale"] == (nodes.len() > 1), "{reply}");
            }
        }
        cluster.list_nodes().into_iter().try_for_each(|node| cluster.restore_disk(node))?;
        cluster.wait_until_fresh(&cluster.list_nodes()).await?;
        let parts = generate_parts(part_count..part_count + 1);
        cluster.get_client(0).run_task(Method::POST, DOCUMENTS_PATH, &parts).await?;
    }
    cluster.verify_convergence().await
}

#[tokio::test]
async fn start_waits_until_it_can_write_the_format_version() -> Result<()> {
    let mut cluster = Cluster::start(create_options().with_node_count(1)).await?;
    cluster.kill_node(0);
    let path = cluster.get_data_directory(0).join("FORMAT_VERSION");
    std::fs::remove_file(&path)?;
    cluster.fail_disk(0, DiskOperation::Write)?;
    cluster.start_node(0)?;
    let read_metadata = async || Ok(std::fs::metadata(path.with_extension("tmp"))?);
    wait_until("the node tries to write the file", read_metadata).await?;
    tokio::time::sleep(Duration::from_millis(500)).await;
    cluster.restore_disk(0)?;
    cluster.wait_until_fresh(&[0]).await?;
    cluster.verify_convergence().await
}

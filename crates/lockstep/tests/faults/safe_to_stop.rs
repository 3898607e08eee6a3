//! The members that `cluster status` calls safe to stop.

use anyhow::{Result, ensure};
use lockstep_verify::{Cluster, DiskOperation, wait_until};
use serde_json::Value;

use crate::create_options;
use crate::undo_outcomes::pin_tasks;

#[tokio::test]
async fn voter_that_cannot_write_its_log_replaces_no_other() -> Result<()> {
    // The failing node keeps its lease meanwhile.
    let options = create_options().with_node_count(3).with_arguments(&["--read-lease-ms", "20000"]);
    let cluster = Cluster::start(options).await?;
    let leader = cluster.wait_for_leader().await?;
    let (client, failing) = (cluster.get_client(leader), cluster.list_other_nodes(&[leader])[0]);
    let read_flags = |status: &Value| {
        Vec::from_iter((0..3).map(|node| status["members"][node]["safeToStop"] == true))
    };
    wait_until("every node is safe to stop", async || {
        ensure!(read_flags(&client.get_json("/cluster").await?) == [true; 3]);
        Ok(())
    })
    .await?;
    cluster.fail_disk(failing, DiskOperation::Sync)?;
    // Any log entry meets the fault.
    pin_tasks(&client).await?;
    let flags = wait_until("the node reports its error", async || {
        let status = client.get_json("/cluster").await?;
        ensure!(status["members"][failing]["storageError"].is_string(), "{status}");
        let flags = read_flags(&status);
        ensure!(flags[failing], "{status}");
        Ok(flags)
    });
    assert_eq!(flags.await?, [0, 1, 2].map(|node| node == failing));
    Ok(())
}

//! The authentication of peers, and the rotation of the cluster secret.

use anyhow::{Result, ensure};
use lockstep_verify::{Cluster, WorkloadOptions, wait_until};

use crate::create_options;
use crate::undo::MASTER_KEY;

#[tokio::test]
async fn node_without_the_master_key_does_not_enter_the_cluster() -> Result<()> {
    let mut cluster = Cluster::create(create_options().with_node_count(1)).await?;
    let key_arguments = ["--master-key", MASTER_KEY];
    cluster.add_arguments(0, &key_arguments);
    cluster.start_node(0)?;
    cluster.wait_until_fresh(&[0]).await?;
    for arguments in [&[][..], &["--master-key", "another-master-key"]] {
        let guest = cluster.join_node(0, arguments)?;
        wait_until("the node logs why it cannot join", async || {
            let expected = "the peer has a `--master-key` that this node lacks";
            let log = cluster.read_log(guest)?;
            ensure!(log.lines().any(|it| it.contains("cannot join") && it.contains(expected)));
            Ok(())
        })
        .await?;
        assert_eq!(cluster.get_client(guest).get("/health").await?.status, 503);
        assert!(!cluster.read_log(guest)?.contains("entered a cluster"));
        cluster.retire_node(guest);
    }
    let member = cluster.join_node(0, &key_arguments)?;
    cluster.wait_until_fresh(&[member]).await
}

#[tokio::test]
async fn cluster_secret_rotates_under_load_without_a_restart() -> Result<()> {
    let mut cluster = Cluster::create(create_options().with_node_count(3)).await?;
    let directory = cluster.get_scratch_directory();
    let get_path = |name: &str, node: usize| directory.join(format!("{name}-{node}"));
    for node in cluster.list_nodes() {
        std::fs::write(get_path("current", node), "old secret")?;
        for (flag, name) in
            [("--cluster-secret-file", "current"), ("--previous-cluster-secret-file", "previous")]
        {
            cluster.add_arguments(node, &[flag, &get_path(name, node).to_string_lossy()]);
        }
    }
    cluster.verify_convergence().await?;
    let workload = cluster.start_workload(WorkloadOptions::default()).await?;
    let steps: [&dyn Fn(usize) -> std::io::Result<()>; 3] = [
        &|node| std::fs::write(get_path("previous", node), "old secret"),
        &|node| std::fs::write(get_path("current", node), "new secret"),
        &|node| std::fs::remove_file(get_path("previous", node)),
    ];
    for (step_index, step) in steps.into_iter().enumerate() {
        for node in cluster.list_nodes() {
            step(node)?;
            wait_until("the node reloads its secrets", async || {
                let log = cluster.read_log(node)?;
                ensure!(log.matches("reloaded the cluster secrets").count() > step_index);
                Ok(())
            })
            .await?;
            workload.wait_for_writes(5).await?;
        }
    }
    for node in cluster.list_nodes() {
        assert!(!cluster.read_log(node)?.contains("different cluster secret"));
    }
    // A node that has only the new secret is accepted.
    cluster.restart_node(0)?;
    cluster.verify_workload(workload).await.map(drop)
}

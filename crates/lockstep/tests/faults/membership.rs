//! I9 and I10: growth, replacement, read replicas, leadership transfer and rolling restarts.

use anyhow::{Result, ensure};
use lockstep_verify::history::Availability;
use lockstep_verify::{Cluster, WorkloadOptions, wait_until};

use crate::create_options;
use crate::failed_requests::{OvertakenWrites, start_exclusive_cluster, verify_no_request_failed};
use crate::lost_disks::wait_for_status_field;

/// Runs `lockstep cluster COMMAND NAME` against the node `receiver`.
async fn run_cluster_command(
    cluster: &Cluster,
    receiver: usize,
    command: &str,
    name: &str,
) -> Result<String> {
    cluster
        .run_command(&["cluster", command, name, "--url", &cluster.get_client(receiver).url])
        .await
}

#[tokio::test]
async fn cluster_grows_to_five_voters_and_replaces_every_founder() -> Result<()> {
    let mut cluster = Cluster::start(create_options().with_node_count(3)).await?;
    let workload = cluster.start_workload(WorkloadOptions::default()).await?;
    workload.wait_for_writes(20).await?;
    let first_joiner = cluster.join_node(1, &[])?;
    cluster.join_node(2, &[])?;
    cluster.wait_until_all_vote().await?;

    // The three founders are no majority of six voters, so growth waits until they use `--join`.
    let sixth_node = cluster.join_node(first_joiner, &[])?;
    let blocker = wait_for_status_field(&cluster, sixth_node, "/membershipBlocker").await?;
    assert!(blocker.to_string().contains("growth to 6 voters is refused"), "{blocker}");
    let join_address = cluster.get_peer_address(first_joiner).to_string();
    for founder in 0..3 {
        assert_eq!(wait_for_status_field(&cluster, sixth_node, "/role").await?, "learner");
        cluster.terminate_node(founder).await?;
        cluster.add_arguments(founder, &["--join", &join_address]);
        cluster.start_node(founder)?;
        cluster.wait_until_fresh(&[founder]).await?;
    }

    for founder in 0..3 {
        if founder > 0 {
            cluster.join_node(founder, &[])?;
        }
        cluster.wait_until_all_vote().await?;
        // The founders are removed as the leader, as a dead node, and as a live follower.
        let name = cluster.get_name(founder);
        match founder {
            0 => drop(run_cluster_command(&cluster, first_joiner, "transfer-leader", &name).await?),
            1 => cluster.kill_node(founder),
            _ => {}
        }
        run_cluster_command(&cluster, first_joiner, "remove", &name).await?;
        cluster.recover_all()?;
        let blocker = wait_for_status_field(&cluster, founder, "/membershipBlocker").await?;
        assert!(blocker.to_string().contains("was removed"), "{blocker}");
        cluster.retire_node(founder);
        workload.wait_for_writes(10).await?;
    }

    // Its `--join` address belongs to a removed founder, so it depends on the leader finding it.
    cluster.wipe_disk(first_joiner)?;
    cluster.start_node(first_joiner)?;
    cluster.wait_until_all_vote().await?;
    cluster.verify_workload(workload).await.map(drop)
}

#[tokio::test]
async fn non_voting_replicas_serve_reads_and_never_lead() -> Result<()> {
    let mut cluster = Cluster::start(create_options().with_node_count(3)).await?;
    let workload = cluster.start_workload(WorkloadOptions::default()).await?;
    let replica = cluster.join_node(0, &["--non-voting"])?;
    cluster.wait_until_fresh(&[replica]).await?;
    cluster.wipe_disk(replica)?;
    cluster.start_node(replica)?;
    cluster.wait_until_fresh(&[replica]).await?;
    workload.wait_for_writes(30).await?;
    assert_eq!(wait_for_status_field(&cluster, replica, "/role").await?, "learner");

    let name = cluster.get_name(replica);
    for (command, name, expected) in
        [("transfer-leader", &name[..], "is not a voter"), ("remove", "absent", "no member named")]
    {
        let error = run_cluster_command(&cluster, replica, command, name).await.unwrap_err();
        assert!(error.to_string().contains(expected), "{error}");
    }
    run_cluster_command(&cluster, 0, "remove", &name).await?;
    cluster.retire_node(replica);
    cluster.wait_until_all_vote().await?;
    cluster.verify_workload(workload).await.map(drop)
}

#[tokio::test]
async fn founder_becomes_a_read_replica_by_one_flag() -> Result<()> {
    let mut cluster = Cluster::start(create_options().with_node_count(3)).await?;
    cluster.terminate_node(2).await?;
    cluster.add_arguments(2, &["--non-voting"]);
    cluster.start_node(2)?;
    cluster.wait_until_fresh(&[2]).await?;
    wait_until("the founder is a learner", async || {
        let role = wait_for_status_field(&cluster, 2, "/role").await?;
        ensure!(role == "learner", "its role is {role}");
        Ok(())
    })
    .await
}

#[tokio::test]
async fn nodes_move_to_new_addresses() -> Result<()> {
    let mut cluster = Cluster::start(create_options().with_node_count(3)).await?;
    let workload = cluster.start_workload(WorkloadOptions::default()).await?;
    for (nodes, is_wiped) in [(&[1][..], false), (&[0], true), (&[0, 1, 2], false)] {
        cluster.kill_nodes(nodes);
        nodes.iter().try_for_each(|node| cluster.change_peer_address(*node))?;
        if is_wiped {
            cluster.wipe_disk(nodes[0])?;
        }
        cluster.recover_all()?;
        cluster.wait_until_all_vote().await?;
        workload.expect_availability(Availability::Majority, &cluster.list_clients()).await?;
    }
    cluster.verify_workload(workload).await.map(drop)
}

#[tokio::test]
async fn rolling_restart_fails_no_request() -> Result<()> {
    run_rolling_restart(OvertakenWrites::Allowed).await
}

#[tokio::test]
#[ignore = "needs an idle machine"]
async fn rolling_restart_lets_no_write_overtake_another() -> Result<()> {
    run_rolling_restart(OvertakenWrites::Forbidden).await
}

async fn run_rolling_restart(overtaken_writes: OvertakenWrites) -> Result<()> {
    let mut cluster = start_exclusive_cluster().await?;
    let workload = cluster.start_workload(WorkloadOptions::default()).await?;
    for node in cluster.list_nodes() {
        // Every node is stopped while it leads.
        run_cluster_command(&cluster, node, "transfer-leader", &cluster.get_name(node)).await?;
        workload.wait_for_writes(10).await?;
        cluster.terminate_node(node).await?;
        cluster.start_node(node)?;
        cluster.wait_until_all_vote().await?;
    }
    verify_no_request_failed(&mut cluster, workload, overtaken_writes).await
}

#[tokio::test]
async fn commands_skip_a_removed_node_that_is_first_in_the_urls() -> Result<()> {
    let options = create_options().with_node_count(3);
    let mut cluster =
        Cluster::start(options.with_arguments(&["--write-timeout-ms", "10000"])).await?;
    let removed = cluster.join_node(0, &["--non-voting"])?;
    let second = cluster.join_node(0, &["--non-voting"])?;
    cluster.wait_until_fresh(&[removed, second]).await?;
    let urls = [removed, 0, 1, 2].map(|node| cluster.get_client(node).url).join(",");
    cluster.run_command(&["cluster", "remove", &cluster.get_name(removed), "--url", &urls]).await?;
    wait_for_status_field(&cluster, removed, "/membershipBlocker").await?;

    let (name, url) = (cluster.get_name(second), cluster.get_client(removed).url);
    let error =
        cluster.run_command(&["cluster", "remove", &name, "--url", &url]).await.unwrap_err();
    assert!(error.to_string().contains("was removed from the cluster"), "{error}");
    cluster.run_command(&["cluster", "remove", &name, "--url", &urls]).await?;
    for command in ["status", "verify", "transfer-leader"] {
        let output = cluster.run_command(&["cluster", command, "--url", &urls]).await?;
        assert!(!output.contains(&name), "{output}");
    }
    Ok(())
}

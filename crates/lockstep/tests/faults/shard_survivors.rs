//! `cluster recover` on a member whose log ends before or after that of the recovered voter.

use anyhow::{Result, ensure};
use lockstep_verify::{Cluster, Method};
use serde_json::Value;

use crate::catalog::*;
use crate::create_options;
use crate::disaster_recovery::{parse_number_after, run_on_data_directory};
use crate::shard_recovery::{add_shard, read_content, verify_content, write_documents};

const CHECKPOINT_INTERVAL: [&str; 2] = ["--checkpoint-interval-ms", "200"];

async fn write_and_wait_for_floor(cluster: &Cluster, first_id: u64) -> Result<()> {
    let uid = write_documents(cluster, first_id).await?;
    for pointer in ["/shards/0/retentionFloor", "/shards/1/retentionFloor"] {
        wait_for_status_number(cluster, 0, pointer, |floor| floor > uid).await?;
    }
    Ok(())
}

/// Also returns the members of shard 1.
async fn start_sharded_cluster(arguments: &[&str]) -> Result<(Cluster, Vec<usize>)> {
    let options = create_options().with_node_count(3).with_arguments(arguments);
    let mut cluster = Cluster::start(options).await?;
    write_documents(&cluster, 0).await?;
    let members = add_shard(&mut cluster).await?;
    write_and_wait_for_floor(&cluster, 400).await?;
    Ok((cluster, members))
}

/// Stops every node, and recovers node 0. Returns the output of the command.
async fn recover_voter(cluster: &mut Cluster) -> Result<String> {
    cluster.kill_nodes(&cluster.list_nodes());
    run_on_data_directory(cluster, 0, &["cluster", "recover"]).await
}

/// Passes the values of `flags` that the voter has printed in `output`.
async fn recover_member(
    cluster: &Cluster,
    node: usize,
    output: &str,
    flags: &[&str],
) -> Result<()> {
    let mut arguments = Vec::new();
    for flag in flags {
        arguments.push(format!("{flag}={}", parse_number_after(output, &format!("{flag} "))?));
    }
    let command = ["cluster", "recover"].into_iter().chain(arguments.iter().map(String::as_str));
    run_on_data_directory(cluster, node, &Vec::from_iter(command)).await.map(drop)
}

async fn verify_survivor(cluster: &mut Cluster, survivor: usize, expected: &[Value]) -> Result<()> {
    for node in cluster.list_other_nodes(&[0, survivor]) {
        cluster.wipe_disk(node)?;
    }
    verify_content(cluster, expected).await
}

#[tokio::test]
async fn member_below_the_floor_of_its_shard_is_refused() -> Result<()> {
    let arguments = [CHECKPOINT_INTERVAL, ["--pin-timeout-ms", "3000"]].concat();
    let (mut cluster, members) = start_sharded_cluster(&arguments).await?;
    cluster.kill_node(members[0]);
    write_and_wait_for_floor(&cluster, 800).await?;
    let content = read_content(&cluster).await?;
    // A graceful stop stores the task state, with the floor.
    cluster.terminate_node(0).await?;
    let output = recover_voter(&mut cluster).await?;
    for flags in [&["--last-task"][..], &["--last-task", "--replay-from"]] {
        let result = recover_member(&cluster, members[0], &output, flags).await;
        ensure!(format!("{result:?}").contains("this node lacks task"), "{flags:?}: {result:?}");
    }
    recover_member(&cluster, members[1], &output, &["--last-task", "--replay-from"]).await?;
    verify_survivor(&mut cluster, members[1], &content).await
}

#[tokio::test]
async fn member_with_an_old_checkpoint_replays_its_own_log_or_that_of_the_voter() -> Result<()> {
    let (mut cluster, members) = start_sharded_cluster(&[]).await?;
    cluster.terminate_node(members[1]).await?;
    cluster.add_arguments(members[1], &["--checkpoint-interval-ms", "600000"]);
    cluster.start_node(members[1])?;
    cluster.wait_until_fresh(&[members[1]]).await?;
    // Its pin keeps the floor.
    cluster.kill_node(members[0]);
    write_documents(&cluster, 800).await?;
    let content = read_content(&cluster).await?;
    cluster.terminate_node(0).await?;
    let output = recover_voter(&mut cluster).await?;
    recover_member(&cluster, members[0], &output, &["--last-task", "--replay-from"]).await?;
    recover_member(&cluster, members[1], &output, &["--last-task"]).await?;
    verify_survivor(&mut cluster, members[1], &content).await
}

/// Recovers from a voter that has missed a write to `index_uid`, and a member that has checkpointed it.
async fn recover_after_missed_write(index_uid: &str) -> Result<()> {
    let (mut cluster, members) = start_sharded_cluster(&CHECKPOINT_INTERVAL).await?;
    let content = read_content(&cluster).await?;
    cluster.terminate_node(0).await?;
    cluster.wait_for_leader_among(&[1, 2]).await?;
    let (path, client) = (format!("/indexes/{index_uid}/documents"), cluster.get_client(1));
    let uid = client.run_task(Method::POST, &path, &generate_parts(800..900)).await?;
    wait_for_status_number(&cluster, members[0], "/replica/checkpointTaskUid", |it| it == uid)
        .await?;
    let output = recover_voter(&mut cluster).await?;
    recover_member(&cluster, members[0], &output, &["--last-task"]).await?;
    verify_survivor(&mut cluster, members[0], &content).await?;
    let stats = cluster.get_client(members[0]).get_json("/indexes/kept/stats").await?;
    ensure!(stats["numberOfDocuments"] == 800, "{stats}");
    Ok(())
}

#[tokio::test]
async fn member_reverts_a_write_to_another_shard_that_the_voter_has_missed() -> Result<()> {
    recover_after_missed_write("kept").await
}

/// The member has neither the replaced documents nor an older checkpoint.
#[tokio::test]
#[should_panic(expected = "cannot return to `--last-task`")]
async fn member_reverts_a_write_to_its_own_shard_that_the_voter_has_missed() {
    recover_after_missed_write("moved").await.unwrap();
}

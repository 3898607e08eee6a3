//! Index state and backups that hold tasks which `cluster trust-disk` on an old image has lost.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use lockstep_verify::{Cluster, Method, wait_until};
use serde_json::json;
use tokio::time::timeout;

use crate::backup_history::restore_before_damage;
use crate::catalog::*;
use crate::create_options;
use crate::disaster_recovery::run_on_data_directory;
use crate::lost_disks::wait_for_status_field;
use crate::undo::*;
use crate::undo_outcomes::{read_ids, take_backup, undo_tasks};

const SHORT_RETENTION: [&str; 4] = ["--checkpoint-interval-ms", "200", "--pin-timeout-ms", "3000"];

/// Runs one task for each id. Returns the uid of the last.
pub async fn add_parts(cluster: &Cluster, node: usize, ids: std::ops::Range<u64>) -> Result<u64> {
    let (client, mut uid) = (cluster.get_client(node), 0);
    for id in ids {
        uid = client.run_task(Method::POST, DOCUMENTS_PATH, &generate_parts(id..id + 1)).await?;
    }
    Ok(uid)
}

/// An empty runtime directory is what a reboot leaves.
pub fn clear_runtime_directory(cluster: &mut Cluster, node: usize) {
    let path = cluster.get_scratch_directory().join(format!("run-{node}"));
    cluster.add_arguments(node, &["--runtime-dir", &path.to_string_lossy()]);
}

#[tokio::test]
async fn backup_commands_refuse_a_directory_of_the_lost_history() -> Result<()> {
    let mut cluster = start_cluster(1).await?;
    let (url, path) = (cluster.get_client(0).url, get_backup_path(&cluster));
    let mut follower = spawn_follower(&cluster, &url)?;
    wait_for_archive(&cluster).await?;
    let common_uid = add_parts(&cluster, 0, 0..2).await?;
    cluster.terminate_node(0).await?;
    let image = cluster.create_image(0)?;
    cluster.verify_convergence().await?;
    add_parts(&cluster, 0, 10..15).await?;
    wait_for_archive(&cluster).await?;
    // The only voter trusts its disk without an operator.
    cluster.roll_back_disk(0, &image)?;
    clear_runtime_directory(&mut cluster, 0);
    cluster.verify_convergence().await?;
    wait_until("the follower fails", async || {
        ensure!(follower.try_wait()?.is_some_and(|status| !status.success()));
        Ok(())
    })
    .await?;

    // The new history is first shorter than the archive, and then longer.
    for ids in [20..21, 21..30] {
        add_parts(&cluster, 0, ids).await?;
        for result in [
            take_backup(&cluster, 0).await,
            undo_tasks(&cluster, 0, &[common_uid]).await,
            cluster.run_command(&["backup", &path, "--follow", "--url", &url]).await.map(drop),
        ] {
            let error = result.unwrap_err().to_string();
            assert!(error.contains("history has forked"), "{error}");
        }
    }
    assert_eq!(read_ids(&cluster.get_client(0)).await?, Vec::from_iter((0..2).chain(20..30)));
    Ok(())
}

pub async fn assert_fork_error(cluster: &Cluster, arguments: &[&str]) -> Result<()> {
    let result = timeout(Duration::from_secs(30), cluster.run_command(arguments)).await;
    let error = result.context("the follower accepts the fork")?.unwrap_err();
    ensure!(error.to_string().contains("history has forked"), "{error}");
    Ok(())
}

/// With `is_detected_early`, a run sees the fork before the new history has a task.
async fn follow_fork_after_pin_expiry(is_detected_early: bool, deletes_tasks: bool) -> Result<()> {
    let mut cluster = start_cluster(1).await?;
    let (url, path) = (cluster.get_client(0).url, get_backup_path(&cluster));
    let mut follower = spawn_follower(&cluster, &url)?;
    wait_for_archive(&cluster).await?;
    cluster.terminate_node(0).await?;
    let image = cluster.create_image(0)?;
    cluster.verify_convergence().await?;
    add_parts(&cluster, 0, 10..12).await?;
    wait_for_archive(&cluster).await?;
    follower.kill().await?;
    cluster.roll_back_disk(0, &image)?;
    clear_runtime_directory(&mut cluster, 0);
    cluster.add_arguments(0, &["--pin-timeout-ms", "3000"]);
    cluster.verify_convergence().await?;

    let follow = ["backup", &path, "--url", &url, "--follow"];
    if is_detected_early {
        assert_fork_error(&cluster, &follow).await?;
    }
    let last_uid = add_parts(&cluster, 0, 20..26).await?;
    if deletes_tasks {
        cluster
            .get_client(0)
            .run_task(Method::DELETE, "/tasks?statuses=succeeded", &json!({}))
            .await?;
    }
    wait_for_status_number(&cluster, 0, RETENTION_FLOOR, |uid| uid > last_uid).await?;
    // With concurrent writes, the first page has a batch of the new history.
    add_parts(&cluster, 0, 26..29).await?;
    tokio::try_join!(assert_fork_error(&cluster, &follow), add_parts(&cluster, 0, 29..60))?;
    assert_fork_error(&cluster, &follow[..4]).await
}

#[tokio::test]
async fn follower_detects_a_fork_after_its_pin_has_expired() -> Result<()> {
    follow_fork_after_pin_expiry(false, false).await
}

#[tokio::test]
async fn detected_fork_is_refused_after_pin_expiry_and_task_deletion() -> Result<()> {
    follow_fork_after_pin_expiry(true, true).await
}

#[tokio::test]
async fn follower_detects_a_fork_whose_tasks_are_deleted() -> Result<()> {
    follow_fork_after_pin_expiry(false, true).await
}

/// Returns an upgraded cluster that has lost tasks of its backup in cluster version 2.
async fn fork_in_cluster_version_2() -> Result<Cluster> {
    let mut options = create_options().with_node_count(1).with_arguments(&SHORT_RETENTION);
    options.master_key = Some(MASTER_KEY.into());
    let mut cluster = Cluster::create(options).await?;
    let fixture =
        concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/release-0.2.0-forked.tar.gz");
    let directory = cluster.get_scratch_directory().join("n0");
    let decoder = flate2::read::GzDecoder::new(std::fs::File::open(fixture)?);
    tar::Archive::new(decoder).unpack(&directory)?;
    std::fs::rename(directory.join("backup"), get_backup_path(&cluster))?;
    cluster.verify_convergence().await?;
    // Tasks 1 to 6 have reused the lost uids, and task 7 has deleted them.
    wait_for_status_number(&cluster, 0, RETENTION_FLOOR, |uid| uid > 6).await?;
    Ok(cluster)
}

#[tokio::test]
async fn backup_detects_a_fork_of_cluster_version_2_whose_tasks_are_deleted() -> Result<()> {
    let cluster = fork_in_cluster_version_2().await?;
    let error = take_backup(&cluster, 0).await.expect_err("the backup accepts the fork");
    assert!(error.to_string().contains("cannot show that the cluster still has task"), "{error}");
    Ok(())
}

/// Release 0.2.0 adds a generation of the new history to the directory of the lost one.
#[tokio::test]
async fn restore_applies_no_archive_of_another_history() -> Result<()> {
    let mut cluster = start_cluster(1).await?;
    let (url, path) = (cluster.get_client(0).url, get_backup_path(&cluster));
    add_parts(&cluster, 0, 0..1).await?;
    cluster.terminate_node(0).await?;
    let image = cluster.create_image(0)?;
    cluster.verify_convergence().await?;
    let mut follower = spawn_follower(&cluster, &url)?;
    wait_for_archive(&cluster).await?;
    add_parts(&cluster, 0, 10..15).await?;
    wait_for_archive(&cluster).await?;
    follower.kill().await?;
    cluster.roll_back_disk(0, &image)?;
    clear_runtime_directory(&mut cluster, 0);
    cluster.verify_convergence().await?;
    let last_uid = add_parts(&cluster, 0, 20..22).await?.to_string();
    std::fs::rename(&path, format!("{path}-lost"))?;
    take_backup(&cluster, 0).await?;
    std::fs::rename(format!("{path}-lost/archive"), format!("{path}/archive"))?;

    cluster.wipe_disk(0)?;
    let error = run_on_data_directory(&cluster, 0, &["restore", &path]).await.unwrap_err();
    assert!(error.to_string().contains(&format!("add `--until-task {last_uid}`")), "{error}");
    restore_before_damage(&cluster, &last_uid).await?;
    cluster.verify_convergence().await?;
    assert_eq!(read_ids(&cluster.get_client(0)).await?, [0, 20, 21]);
    Ok(())
}

/// The member that offers the lost tasks while there is no leader.
#[derive(PartialEq)]
enum Source {
    ReadReplica,
    Voter,
}

/// In which form the source has them.
#[derive(PartialEq)]
enum Content {
    Batches,
    Checkpoint,
}

async fn trust_old_image(source: Source, content: Content, new_task_count: u64) -> Result<()> {
    let mut options = create_options().with_node_count(3);
    let is_truncated = content == Content::Checkpoint;
    if is_truncated {
        options = options.with_arguments(&SHORT_RETENTION);
    }
    let mut cluster = Cluster::start(options).await?;
    let (lost, restored, lagging) = (0, 1, 2);
    let source_node = match source {
        Source::ReadReplica => cluster.join_node(lagging, &["--non-voting"])?,
        Source::Voter => lost,
    };
    cluster.wait_until_fresh(&[source_node]).await?;
    let common_uid = add_parts(&cluster, lost, 0..2).await?;
    cluster.verify_convergence().await?;
    if is_truncated {
        wait_for_status_number(&cluster, lagging, RETENTION_FLOOR, |uid| uid > common_uid).await?;
    }
    cluster.kill_node(restored);
    let image = cluster.create_image(restored)?;
    cluster.verify_convergence().await?;
    cluster.kill_node(lagging);
    let lost_uid = add_parts(&cluster, source_node, 10..14).await?;
    if is_truncated {
        wait_for_status_number(&cluster, source_node, RETENTION_FLOOR, |uid| uid > lost_uid)
            .await?;
    }
    cluster.terminate_node(lost).await?;
    cluster.roll_back_disk(restored, &image)?;
    clear_runtime_directory(&mut cluster, restored);
    let voters = [restored, if source == Source::Voter { lost } else { lagging }];
    voters.into_iter().try_for_each(|node| cluster.start_node(node))?;
    for node in voters {
        wait_for_status_number(&cluster, node, "/lastAppliedTaskUid", |uid| uid >= lost_uid)
            .await?;
    }
    if source == Source::Voter {
        cluster.kill_node(lost);
        cluster.start_node(lagging)?;
        wait_for_status_field(&cluster, lagging, "/quorum").await?;
    }

    let url = cluster.get_client(restored).url;
    cluster.run_command(&["cluster", "trust-disk", "--url", &url]).await?;
    let new_ids = 20..20 + new_task_count;
    add_parts(&cluster, restored, new_ids.clone()).await?;
    // Until the new term has a commit, `lost` can win an election, and then no task is lost.
    cluster.wait_until_fresh(&[restored]).await?;
    cluster.start_node(lost)?;
    for node in [lost, source_node] {
        wait_for_status_field(&cluster, node, "/forkedHistory").await?;
    }
    cluster.wait_until_fresh(&cluster.list_nodes()).await?;
    for client in cluster.list_clients() {
        assert_eq!(read_ids(&client).await?, Vec::from_iter((0..2).chain(new_ids.clone())));
    }
    Ok(())
}

#[tokio::test]
async fn copied_batches_do_not_replace_new_batches_with_their_uids() -> Result<()> {
    trust_old_image(Source::ReadReplica, Content::Batches, 6).await
}

#[tokio::test]
async fn copied_batches_are_discarded_without_a_new_task() -> Result<()> {
    trust_old_image(Source::ReadReplica, Content::Batches, 0).await
}

#[tokio::test]
async fn voters_keep_their_checkpoints_while_only_a_read_replica_is_ahead() -> Result<()> {
    trust_old_image(Source::ReadReplica, Content::Checkpoint, 6).await
}

#[tokio::test]
async fn batches_copied_from_a_lost_voter_are_discarded() -> Result<()> {
    trust_old_image(Source::Voter, Content::Batches, 0).await
}

#[tokio::test]
async fn checkpoint_copied_from_a_lost_voter_is_replaced() -> Result<()> {
    trust_old_image(Source::Voter, Content::Checkpoint, 6).await
}

#[tokio::test]
async fn shard_keeps_its_index_through_a_fork_of_another_shard() -> Result<()> {
    let (mut cluster, members) = crate::shard_reads::start_two_shards().await?;
    cluster.verify_payload_deletion().await?;
    // Their checkpoints then predate the lost task.
    for &node in &members {
        cluster.terminate_node(node).await?;
        cluster.add_arguments(node, &["--checkpoint-interval-ms", "3600000"]);
    }
    let (restored, lagging, lost) = (0, 1, 2);
    cluster.terminate_node(restored).await?;
    let image = cluster.create_image(restored)?;
    cluster.verify_convergence().await?;
    cluster.kill_node(lagging);
    let write_part = async |cluster: &Cluster, id| {
        let (client, parts) = (cluster.get_client(restored), generate_parts(id..id + 1));
        let write =
            async || client.run_task(Method::POST, "/indexes/other/documents", &parts).await;
        wait_until("the write finishes", write).await
    };
    let lost_uid = write_part(&cluster, 100).await?;
    for &node in &members {
        cluster.get_client(node).wait_for_task(lost_uid).await?;
        wait_for_status_number(&cluster, node, "/lastAppliedTaskUid", |uid| uid >= lost_uid)
            .await?;
    }
    cluster.kill_node(lost);
    cluster.roll_back_disk(restored, &image)?;
    clear_runtime_directory(&mut cluster, restored);
    for node in [restored, lagging] {
        cluster.start_node(node)?;
        wait_for_status_field(&cluster, node, "/quorum").await?;
    }
    let url = cluster.get_client(restored).url;
    let trust_disk = ["cluster", "trust-disk", "--url", &url];
    let error = cluster.run_command(&trust_disk).await.unwrap_err();
    assert!(error.to_string().contains("would lose that whole shard"), "{error}");
    cluster.kill_nodes(&members);
    cluster.run_command(&trust_disk).await?;
    write_part(&cluster, 101).await?;
    members.iter().try_for_each(|&node| cluster.start_node(node))?;
    for &node in &members {
        wait_for_status_field(&cluster, node, "/forkedHistory").await?;
    }
    cluster.wait_until_fresh(&members).await?;
    let client = cluster.get_client(members[0]);
    let count_documents = async || client.get_json("/indexes/second/documents").await;
    assert_eq!(wait_until("the shard answers", count_documents).await?["total"], 300);
    Ok(())
}

/// With `is_restarted`, the trusted voter restarts after it has copied the checkpoint.
async fn trust_image_without_another_checkpoint(is_restarted: bool) -> Result<()> {
    let options = create_options().with_node_count(3).with_arguments(&SHORT_RETENTION);
    let mut cluster = Cluster::start(options).await?;
    let (lost, restored, lagging) = (0, 1, 2);
    add_parts(&cluster, lost, 0..1).await?;
    cluster.verify_convergence().await?;
    cluster.kill_node(lagging);
    // The payload is a file, so `lagging` cannot replay it from the log.
    let parts = generate_parts(100..5000);
    let common_uid =
        cluster.get_client(lost).run_task(Method::POST, DOCUMENTS_PATH, &parts).await?;
    wait_for_status_number(&cluster, restored, RETENTION_FLOOR, |uid| uid > common_uid).await?;
    wait_for_empty_payload_directory(&cluster, restored).await?;
    cluster.kill_node(restored);
    let image = cluster.create_image(restored)?;
    cluster.start_node(restored)?;
    cluster.wait_until_fresh(&[lost, restored]).await?;
    let lost_uid = add_parts(&cluster, lost, 10..14).await?;
    wait_for_status_number(&cluster, lost, RETENTION_FLOOR, |uid| uid > lost_uid).await?;
    cluster.terminate_node(lost).await?;
    cluster.roll_back_disk(restored, &image)?;
    clear_runtime_directory(&mut cluster, restored);
    cluster.start_node(restored)?;
    cluster.start_node(lost)?;
    wait_for_status_number(&cluster, restored, "/lastAppliedTaskUid", |uid| uid >= lost_uid)
        .await?;
    cluster.kill_node(lost);
    if is_restarted {
        cluster.kill_node(restored);
        cluster.start_node(restored)?;
        wait_for_status_number(&cluster, restored, "/lastAppliedTaskUid", |uid| uid >= lost_uid)
            .await?;
        // The engine deletes unused files after about a second.
        tokio::time::sleep(Duration::from_secs(3)).await;
    }
    cluster.start_node(lagging)?;
    wait_for_status_field(&cluster, lagging, "/quorum").await?;
    let url = cluster.get_client(restored).url;
    cluster.run_command(&["cluster", "trust-disk", "--url", &url]).await?;
    timeout(Duration::from_secs(15), cluster.wait_until_fresh(&[restored]))
        .await
        .context("the trusted voter does not become fresh")??;
    add_parts(&cluster, restored, 20..21).await?;
    cluster.wait_until_fresh(&[lagging]).await?;
    for node in [restored, lagging] {
        for (id, expected) in [(0, 200), (10, 404), (20, 200), (4999, 200)] {
            let response = cluster.get_client(node).get(&format!("{DOCUMENTS_PATH}/{id}")).await?;
            assert_eq!(response.status, expected, "document {id} on node {node}");
        }
    }
    Ok(())
}

#[tokio::test]
async fn trusted_voter_recovers_after_it_has_copied_a_lost_checkpoint() -> Result<()> {
    trust_image_without_another_checkpoint(false).await
}

#[tokio::test]
async fn fallback_checkpoint_survives_a_restart() -> Result<()> {
    trust_image_without_another_checkpoint(true).await
}

#[tokio::test]
async fn voter_below_the_retention_floor_copies_from_a_read_replica_without_a_leader() -> Result<()>
{
    let options = create_options().with_node_count(3).with_arguments(&SHORT_RETENTION);
    let mut cluster = Cluster::start(options).await?;
    let (lagging, replica) = (2, cluster.join_node(0, &["--non-voting"])?);
    cluster.wait_until_fresh(&[replica]).await?;
    let first_uid = add_parts(&cluster, 0, 0..1).await?;
    wait_for_status_number(&cluster, lagging, RETENTION_FLOOR, |uid| uid > first_uid).await?;
    cluster.kill_node(lagging);
    let last_uid = add_parts(&cluster, replica, 1..5).await?;
    wait_for_status_number(&cluster, replica, RETENTION_FLOOR, |uid| uid > last_uid).await?;
    cluster.kill_node(0);
    cluster.kill_node(1);
    cluster.start_node(lagging)?;
    let catch_up =
        wait_for_status_number(&cluster, lagging, "/lastAppliedTaskUid", |uid| uid >= last_uid);
    timeout(Duration::from_secs(15), catch_up)
        .await
        .context("the voter copies nothing from the read replica")??;

    let fallback_path = cluster.get_data_directory(lagging).join("indexes/fallback-checkpoint");
    assert!(fallback_path.exists());
    cluster.verify_convergence().await?;
    wait_until("the fallback checkpoint is deleted", async || {
        ensure!(!fallback_path.exists());
        Ok(())
    })
    .await
}

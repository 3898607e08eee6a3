//! Reboots, `cluster trust-disk`, and the history that forks when it is used on an old image.

use anyhow::{Result, ensure};
use lockstep_verify::{Cluster, Method, wait_until};
use serde_json::json;

use crate::create_disk_options;
use crate::forked_history::clear_runtime_directory;
use crate::lost_disks::wait_for_status_field;

#[tokio::test]
async fn forked_history_is_moved_aside_and_fails_verification() -> Result<()> {
    let mut cluster = Cluster::start(create_disk_options().with_node_count(3)).await?;
    let intact = cluster.wait_for_leader().await?;
    let [rolled_back, lagging] = cluster.list_other_nodes(&[intact])[..] else { unreachable!() };
    let create_index = async |cluster: &Cluster, node: usize, uid: &str| {
        cluster.get_client(node).run_task(Method::POST, "/indexes", &json!({"uid": uid})).await
    };
    create_index(&cluster, intact, "common").await?;
    cluster.kill_node(rolled_back);
    let image = cluster.create_image(rolled_back)?;
    cluster.start_node(rolled_back)?;
    cluster.wait_until_all_vote().await?;
    cluster.kill_node(lagging);
    let lost_uid = create_index(&cluster, intact, "lost").await?;
    cluster.terminate_node(intact).await?;

    // An empty runtime directory is what a reboot leaves.
    cluster.roll_back_disk(rolled_back, &image)?;
    let runtime_directory = cluster.get_scratch_directory().join("run");
    cluster.add_arguments(rolled_back, &["--runtime-dir", &runtime_directory.to_string_lossy()]);
    [rolled_back, lagging].into_iter().try_for_each(|node| cluster.start_node(node))?;
    wait_until("the status names the command", async || {
        let status = wait_for_status_field(&cluster, lagging, "/quorum/waitingFor").await?;
        ensure!(status.to_string().contains("trust-disk"), "{status}");
        Ok(())
    })
    .await?;
    // A node answers its peers before it accepts HTTP connections.
    wait_for_status_field(&cluster, rolled_back, "/quorum").await?;
    let url = cluster.get_client(rolled_back).url;
    cluster.run_command(&["cluster", "trust-disk", "--url", &url]).await?;
    cluster.wait_for_leader_among(&[rolled_back, lagging]).await?;
    assert_eq!(create_index(&cluster, lagging, "forked").await?, lost_uid);

    cluster.start_node(intact)?;
    wait_until("the node reports the directory", async || {
        let report = wait_for_status_field(&cluster, intact, "/forkedHistory").await?;
        ensure!(report.to_string().contains("forked-"), "{report}");
        Ok(())
    })
    .await?;
    cluster.wait_until_all_vote().await?;
    let client = cluster.get_client(lagging);
    let verification = client.send_json(Method::POST, "/cluster/verify", &json!({})).await?.body;
    assert_eq!(verification["verified"], false, "{verification}");

    let is_fork = |path: &std::path::PathBuf| path.to_string_lossy().contains("forked-");
    let entries = std::fs::read_dir(cluster.get_data_directory(intact))?.flatten();
    let fork = entries.map(|entry| entry.path()).find(is_fork).expect("the node reported it");
    let arguments = ["cluster", "recover", "--data-dir", &fork.to_string_lossy()];
    let output = cluster.run_command(&arguments).await?;
    assert!(output.contains(&format!("Recovered tasks up to {lost_uid}.")), "{output}");
    std::fs::remove_dir_all(fork)?;
    let verification = client.send_json(Method::POST, "/cluster/verify", &json!({})).await?.body;
    assert_eq!(verification["verified"], true, "{verification}");
    Ok(())
}

/// Prints how long writes took to resume. The simulator asserts the bounds.
#[tokio::test]
async fn writes_resume_after_a_restart_and_after_a_power_loss_without_an_operator() -> Result<()> {
    let options =
        create_disk_options().with_arguments(&["--unverified-quorum-timeout-ms", "10000"]);
    let mut cluster = Cluster::start(options).await?;
    let time_write = async |cluster: &Cluster, event: &str| {
        let (started_at, client) = (std::time::Instant::now(), cluster.get_client(0));
        let (path, documents) = ("/indexes/parts/documents", json!([{"id": 1}]));
        wait_until("a write finishes", async || {
            client.run_task(Method::POST, path, &documents).await
        })
        .await?;
        println!("a write finished {:?} after {event}", started_at.elapsed());
        anyhow::Ok(())
    };
    time_write(&cluster, "the start").await?;
    [3, 4].into_iter().for_each(|node| cluster.kill_node(node));
    time_write(&cluster, "the loss of two voters").await?;
    cluster.kill_node(2);
    cluster.start_node(2)?;
    time_write(&cluster, "the restart of a third").await?;

    (0..3).for_each(|node| cluster.kill_node(node));
    for node in 0..4 {
        let runtime_directory = cluster.get_scratch_directory().join(format!("run-{node}"));
        cluster.add_arguments(node, &["--runtime-dir", &runtime_directory.to_string_lossy()]);
        cluster.start_node(node)?;
    }
    time_write(&cluster, "the start of four voters without markers").await?;
    cluster.start_node(4)?;
    cluster.verify_convergence().await.map(drop)
}

/// Restarts nodes 0 to 3 without their markers, and leaves node 4 down. Returns once they wait.
async fn start_survivors_of_power_loss() -> Result<Cluster> {
    let mut cluster = Cluster::start(create_disk_options()).await?;
    let (path, documents) = ("/indexes/parts/documents", json!([{"id": 1}]));
    cluster.get_client(0).run_task(Method::POST, path, &documents).await?;
    cluster.verify_convergence().await?;
    cluster.kill_nodes(&cluster.list_nodes());
    for node in 0..4 {
        clear_runtime_directory(&mut cluster, node);
        cluster.start_node(node)?;
    }
    for node in 0..4 {
        let client = cluster.get_client(node);
        wait_until("the node names both remedies, and answers searches", async || {
            let status = client.get_json("/cluster").await?["quorum"]["waitingFor"].to_string();
            let remedies = ["`n4`", "empty data directory", "trust-disk"];
            ensure!(remedies.iter().all(|remedy| status.contains(remedy)), "{status}");
            let answer = client.get_json("/indexes/parts/search").await?;
            ensure!(answer["hits"] == documents && answer["stale"] == true, "{answer}");
            Ok(())
        })
        .await?;
        // The four refusals take 16 s.
        let response = client.send_json(Method::POST, path, &documents).await?;
        assert_eq!(response.get_error_code(), "no_quorum", "{response:?}");
    }
    Ok(cluster)
}

#[tokio::test]
async fn writes_wait_after_a_power_loss_until_the_disks_are_trusted() -> Result<()> {
    let mut cluster = start_survivors_of_power_loss().await?;
    for node in 0..4 {
        let url = cluster.get_client(node).url;
        cluster.run_command(&["cluster", "trust-disk", "--url", &url]).await?;
    }
    cluster.wait_for_leader_among(&[0, 1, 2, 3]).await?;
    wait_until("a write finishes", async || {
        cluster.get_client(0).run_task(Method::POST, "/indexes/parts/documents", &json!([])).await
    })
    .await?;
    cluster.verify_convergence().await.map(drop)
}

//! A page of a mapped payload that becomes unreadable ends its process, and costs nothing else.

use std::os::unix::process::ExitStatusExt;
use std::time::Duration;

use anyhow::{Context, Result};
use lockstep_verify::{Cluster, DEFAULT_TIMEOUT, Method, Response};

use crate::catalog::*;
use crate::create_options;

const SIGBUS: i32 = 7;
const PART_COUNT: u64 = 200_000;

/// Returns the path of a payload file that the process has mapped.
fn find_mapped_payload(process_id: u32) -> Option<String> {
    let maps = std::fs::read_to_string(format!("/proc/{process_id}/maps")).ok()?;
    let line = maps.lines().find(|line| line.contains("/payloads/") && line.ends_with(".v1"))?;
    Some(line[line.find('/')?..].to_owned())
}

#[tokio::test]
async fn a_node_exits_on_an_unreadable_payload_page_and_recovers_at_its_restart() -> Result<()> {
    // Without a preparation, the file is mapped for as long as its batch runs.
    let options = create_options().with_arguments(&["--preparation-timeout-ms", "0"]);
    let mut cluster = Cluster::start(options.with_node_count(3)).await?;
    let leader = cluster.wait_for_leader().await?;
    let (client, node) = (cluster.get_client(leader), cluster.list_other_nodes(&[leader])[0]);
    let process_id = cluster.get_process_id(node).context("the node is not running")?;
    let request = client.build_request(Method::POST, DOCUMENTS_PATH);
    let upload = tokio::spawn(Response::receive(request.json(&generate_parts(0..PART_COUNT))));
    let wait_for_map = async {
        loop {
            match find_mapped_payload(process_id) {
                Some(path) => break path,
                None => tokio::time::sleep(Duration::from_millis(1)).await,
            }
        }
    };
    let path = tokio::time::timeout(DEFAULT_TIMEOUT, wait_for_map).await?;
    // A page beyond the end of its file faults as an unreadable one does.
    std::fs::write(path, [])?;
    assert_eq!(cluster.wait_for_exit(node).await?.signal(), Some(SIGBUS));

    let uid = upload.await??.into_success()?["taskUid"].as_u64().context("no task uid")?;
    assert_eq!(client.wait_for_task(uid).await?["status"], "succeeded");
    cluster.verify_convergence().await?;
    let request = cluster.get_client(node).build_request(Method::GET, DOCUMENTS_PATH);
    let listing = Response::receive(request.header("Lockstep-Read", "local")).await?;
    assert_eq!(listing.into_success()?["total"], PART_COUNT);
    Ok(())
}

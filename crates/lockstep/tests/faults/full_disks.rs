//! An upload to a node with a full disk gets the error of a full cluster only if a majority is full.

use anyhow::Result;
use lockstep_verify::{Cluster, Method};

use crate::catalog::{DOCUMENTS_PATH, generate_parts};
use crate::create_options;

#[tokio::test]
async fn one_full_disk_gives_no_error_of_a_full_majority() -> Result<()> {
    let cluster = Cluster::start(create_options().with_node_count(3)).await?;
    let (client, parts) = (cluster.get_client(0), generate_parts(0..5000));
    cluster.fill_disk(0)?;
    let response = client.send_json(Method::POST, DOCUMENTS_PATH, &parts).await?;
    assert_eq!((response.status, response.get_error_code()), (503, "no_quorum"));
    cluster.fill_disk(1)?;
    let response = client.send_json(Method::POST, DOCUMENTS_PATH, &parts).await?;
    assert_eq!((response.status, response.get_error_code()), (422, "no_space_left_on_device"));
    Ok(())
}

//! Opens a data directory that an earlier build wrote. Once a format version is released, its
//! fixture is never regenerated: a failure here means that a change needs a new format version.

use std::path::Path;
use std::process::Command;

use anyhow::{Result, ensure};
use lockstep_types::FORMAT_VERSION;
use lockstep_verify::{Client, Cluster, Method, Response};
use serde_json::{Value, json};

use crate::support::*;

/// Stored in the archive: the answers of the node that wrote it.
const ANSWERS_FILE_NAME: &str = "answers.json";

fn run_tar(mode: &str, archive: &str, directory: &Path) -> Result<()> {
    let mut command = Command::new("tar");
    command.args([mode, "--gzip", "--no-same-owner", "--exclude=reserve", "--file", archive, "."]);
    ensure!(command.current_dir(directory).status()?.success(), "tar {mode} failed on {archive}");
    Ok(())
}

async fn send_idempotent_write(client: &Client) -> Result<Value> {
    let request = client.build_request(Method::POST, DOCUMENTS_PATH).header("Idempotency-Key", "k");
    let documents = json!([{"id": 4, "name": "brake hose", "shop": "south", "price": 12}]);
    Response::receive(request.json(&documents)).await?.into_success()
}

async fn collect_answers(client: &Client) -> Result<Value> {
    let mut answers = json!({"write": send_idempotent_write(client).await?});
    for (path, field) in [
        ("/cluster/digest", "digest"),
        ("/tasks", "results"),
        ("/keys", "results"),
        ("/indexes", "results"),
        ("/indexes/parts/documents?limit=1000", "results"),
        ("/indexes/parts/search?q=brkae&filter=price<30&sort=price:asc", "hits"),
        ("/indexes/parts/search?q=ab150", "hits"),
        ("/indexes/parts/search?q=spark+pl&facets=shop", "facetDistribution"),
    ] {
        answers[path] = client.get_json(path).await?[field].take();
        ensure!(answers[path].to_string().len() > "null".len(), "{path} has no {field}");
    }
    Ok(answers)
}

#[tokio::test]
async fn opens_a_data_directory_of_format_version_1() -> Result<()> {
    let mut cluster = Cluster::create(create_options(1, &[])).await?;
    let directory = cluster.get_data_directory(0);
    std::fs::create_dir_all(directory)?;
    let archive = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/format-1.tar.gz");
    run_tar("--extract", archive, directory)?;
    let expected: Value =
        serde_json::from_slice(&std::fs::read(directory.join(ANSWERS_FILE_NAME))?)?;
    cluster.verify_convergence().await?;

    let client = cluster.get_client(0);
    assert_eq!(collect_answers(&client).await?, expected);
    client.run_task(Method::PUT, DOCUMENTS_PATH, &json!([{"id": 2, "name": "disc"}])).await?;
    let verification = client.send_json(Method::POST, "/cluster/verify", &json!({})).await?.body;
    assert_eq!(verification["verified"], true, "{verification}");
    cluster.verify_convergence().await
}

/// Writes a checkpoint with an overlay and a deletion, followed by a task that only the log and its
/// payload hold.
#[tokio::test]
#[ignore = "writes the fixture of the current format version to target/tmp"]
async fn write_fixture() -> Result<()> {
    let (mut cluster, client) = start_cluster(1, &["--checkpoint-interval-ms=3600000"]).await?;
    let settings = json!({
        "searchableAttributes": ["number", "name"],
        "sortableAttributes": ["price"],
        "partNumberAttributes": ["number"],
    });
    client.run_task(Method::PATCH, "/indexes/parts/settings", &settings).await?;
    load_parts(&client).await?;
    let build_document = |id| json!({"id": id, "number": format!("AB-{id}"), "name": "spark plug", "shop": "east", "price": id});
    client
        .run_task(Method::POST, DOCUMENTS_PATH, &(100..600).map(build_document).collect())
        .await?;
    let prices = json!([{"id": 2, "price": 9.5}, {"id": 150, "price": 1}]);
    client.run_task(Method::PUT, DOCUMENTS_PATH, &prices).await?;
    let checkpoint_uid =
        client.run_task(Method::DELETE, "/indexes/parts/documents/151", &json!({})).await?;
    create_key(&client, &["search"], &["parts"]).await?;
    cluster.terminate_node(0).await?;
    cluster.verify_convergence().await?;

    send_idempotent_write(&client).await?;
    cluster.verify_convergence().await?;
    let answers = collect_answers(&client).await?;
    assert_eq!(client.get_json("/cluster").await?["replica"]["checkpointTaskUid"], checkpoint_uid);
    cluster.kill_node(0);
    let directory = cluster.get_data_directory(0);
    std::fs::write(directory.join(ANSWERS_FILE_NAME), answers.to_string())?;
    let archive = format!("{}/format-{FORMAT_VERSION}.tar.gz", env!("CARGO_TARGET_TMPDIR"));
    run_tar("--create", &archive, directory)?;
    cluster.verify_convergence().await
}

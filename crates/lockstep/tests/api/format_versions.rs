//! Opens data directories that format version 1 wrote. The fixtures are never regenerated.
//!
//! All hold the same 34 tasks. In `killed`, the checkpoint ends at task 6, with compressed documents,
//! patches and deletions. The log alone holds the other tasks, most of which have another result
//! under later rules. In `stopped`, the checkpoint covers every task, as it does in `backup`.

use std::path::Path;
use std::process::Command;
use std::time::Duration;

use anyhow::{Result, ensure};
use lockstep_verify::{Client, Cluster, Method, Response};
use serde_json::{Map, Value, json};

use crate::support::*;

/// Returns the responses of the node that wrote the fixture in `directory`, by path.
pub fn read_answers(directory: &Path) -> Result<Map<String, Value>> {
    Ok(serde_json::from_slice(&std::fs::read(directory.join("answers.json"))?)?)
}

pub fn unpack_archive(name: &str, directory: &Path) -> Result<()> {
    std::fs::create_dir_all(directory)?;
    let archive = format!("{}/tests/fixtures/{name}.tar.gz", env!("CARGO_MANIFEST_DIR"));
    let mut command = Command::new("tar");
    command.args(["--extract", "--gzip", "--no-same-owner", "--file", &archive]);
    ensure!(command.current_dir(directory).status()?.success(), "cannot unpack {archive}");
    Ok(())
}

/// Returns a node that has not started yet, and the expected responses.
async fn unpack_fixture(name: &str) -> Result<(Cluster, Map<String, Value>)> {
    let cluster = Cluster::create(create_options(1, &[])).await?;
    let directory = cluster.get_data_directory(0);
    unpack_archive(&format!("format-1-{name}"), directory)?;
    let answers = read_answers(directory)?;
    Ok((cluster, answers))
}

/// Later releases may add fields to an object.
pub fn assert_contains(path: &str, actual: &Value, expected: &Value) {
    match (actual, expected) {
        (_, Value::Object(fields)) => fields.iter().for_each(|(name, value)| {
            assert_contains(&format!("{path}.{name}"), &actual[name], value)
        }),
        (Value::Array(actual), Value::Array(expected)) => {
            assert_eq!(actual.len(), expected.len(), "{path}");
            actual
                .iter()
                .zip(expected)
                .for_each(|(actual, expected)| assert_contains(path, actual, expected));
        }
        _ => assert_eq!(actual, expected, "{path}"),
    }
}

/// Compares every stored answer, writes under the current rules, and returns the resulting digest.
async fn check_migrated_node(cluster: &mut Cluster, answers: &Map<String, Value>) -> Result<Value> {
    cluster.verify_convergence().await?;
    let client: Client = cluster.get_client(0);
    for (path, expected) in answers {
        assert_contains(path, &client.get_json(path).await?, expected);
    }
    let request = client.build_request(Method::POST, DOCUMENTS_PATH).header("Idempotency-Key", "k");
    let documents = r#"[{"id": 4000, "name": "brake hose", "shop": "south", "price": 12}]"#;
    assert_eq!(
        Response::receive(request.header("Content-Type", JSON).body(documents))
            .await?
            .into_success()?["taskUid"],
        33
    );
    let answer =
        client.get_json(&format!("{SEARCH_PATH}?q=hose&filter=price<30&facets=shop")).await?;
    assert_eq!(answer["facetDistribution"], json!({"shop": {"south": 1}}));

    client
        .run_task(Method::POST, DOCUMENTS_PATH, &json!([{"id": "W 712/52"}, {"id": 100}]))
        .await?;
    client.run_task(Method::POST, "/indexes/spare/documents", &json!([{"id": "d"}])).await?;
    assert_eq!(
        client.get_json(&format!("{DOCUMENTS_PATH}?limit=1")).await?["results"],
        json!([{"id": 100}])
    );
    let verification = client.send_json(Method::POST, "/cluster/verify", &json!({})).await?.body;
    assert_eq!(verification["verified"], true, "{verification}");
    cluster.verify_convergence().await?;
    Ok(client.get_json("/cluster/digest").await?["digest"].take())
}

#[tokio::test]
async fn an_early_and_a_late_checkpoint_migrate_to_the_same_state() -> Result<()> {
    let (mut killed, answers) = unpack_fixture("killed").await?;
    let digest = check_migrated_node(&mut killed, &answers).await?;
    drop(killed);
    let (mut stopped, _) = unpack_fixture("stopped").await?;
    assert_eq!(check_migrated_node(&mut stopped, &answers).await?, digest);
    Ok(())
}

#[tokio::test]
async fn a_migration_that_is_killed_repeatedly_completes() -> Result<()> {
    let (mut cluster, answers) = unpack_fixture("killed").await?;
    for step in 1..=24 {
        cluster.start_node(0)?;
        tokio::time::sleep(Duration::from_millis(step * step)).await;
        cluster.kill_node(0);
    }
    check_migrated_node(&mut cluster, &answers).await.map(drop)
}

#[tokio::test]
async fn a_backup_restores_whole() -> Result<()> {
    let (mut cluster, answers) = unpack_fixture("stopped").await?;
    let backup = cluster.get_scratch_directory().join("backup");
    unpack_archive("format-1-backup", &backup)?;
    let directory = cluster.get_data_directory(0).to_str().unwrap().to_owned();
    std::fs::remove_dir_all(&directory)?;
    let arguments = ["restore", backup.to_str().unwrap(), "--name", "n0", "--data-dir", &directory];
    cluster.run_command(&arguments).await?;
    check_migrated_node(&mut cluster, &answers).await.map(drop)
}

//! A replica that crashes during a merge repeats it, and one whose builder wrote a wrong file
//! restores itself.

use std::fs;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use lockstep_index::{Engine, EngineOptions};
use lockstep_runtime::CrashRecord;
use lockstep_runtime::system::SystemDisk;
use lockstep_types::{Checkpoint, Digest, IndexEngine};
use lockstep_verify::{Cluster, DEFAULT_TIMEOUT, Method, Response, wait_until};
use serde_json::{Value, json};

use crate::catalog::*;
use crate::create_options;

const FAULTY_NODE: usize = 2;

/// Two uploads of this many parts make a large merge due.
const UPLOAD_LENGTH: u64 = 25_000;

async fn start_cluster_with_parts() -> Result<Cluster> {
    let cluster = Cluster::start(create_options().with_node_count(3)).await?;
    let (client, settings) =
        (cluster.get_client(0), json!({"searchableAttributes": ["description"]}));
    client.run_task(Method::PATCH, "/indexes/catalog/settings", &settings).await?;
    client.run_task(Method::POST, DOCUMENTS_PATH, &generate_parts(0..UPLOAD_LENGTH)).await?;
    Ok(cluster)
}

/// The ids that the faulty node finds by the description of part `id`, once it is fresh.
async fn search_part_locally(cluster: &Cluster, id: u64) -> Result<Value> {
    let (client, text) =
        (cluster.get_client(FAULTY_NODE), &generate_parts(id..id + 1)[0]["description"]);
    let body = json!({"q": text, "limit": 1, "attributesToRetrieve": ["id"]});
    wait_until("the replica is fresh", async || {
        let request = client.build_request(Method::POST, "/indexes/catalog/search").json(&body);
        let answer =
            Response::receive(request.header("Lockstep-Read", "local")).await?.into_success()?;
        ensure!(answer["stale"] == false, "the answer is stale");
        Ok(answer["hits"].clone())
    })
    .await
}

#[tokio::test]
async fn replica_that_is_killed_during_a_merge_repeats_it() -> Result<()> {
    let mut cluster = start_cluster_with_parts().await?;
    let attempts_path = cluster.get_data_directory(FAULTY_NODE).join("indexes/merge-attempts");
    let read_attempt_count = || {
        *CrashRecord::<u32>::new(std::sync::Arc::new(SystemDisk), attempts_path.clone())
            .lock_counts()
    };
    let has_unfinished_merge = || read_attempt_count() == 1;
    let (client, parts) = (cluster.get_client(0), generate_parts(UPLOAD_LENGTH..2 * UPLOAD_LENGTH));
    let kill_during_merge = async {
        while !has_unfinished_merge() {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        cluster.kill_node(FAULTY_NODE);
    };
    let upload =
        tokio::spawn(client.build_request(Method::POST, DOCUMENTS_PATH).json(&parts).send());
    tokio::time::timeout(DEFAULT_TIMEOUT, kill_during_merge).await?;
    upload.abort();
    ensure!(has_unfinished_merge(), "the merge ended before the kill");

    cluster.start_node(FAULTY_NODE)?;
    wait_until("the merge is repeated", async || {
        ensure!(read_attempt_count() == 0, "the merge has not finished");
        Ok(())
    })
    .await?;
    for id in [7, UPLOAD_LENGTH + 7] {
        assert_eq!(search_part_locally(&cluster, id).await?, json!([{"id": id}]));
    }
    cluster.verify_convergence().await
}

/// Gives the words of the text file in `directory` to another attribute, under a valid checksum.
fn install_wrong_text_file(directory: &Path) -> Result<()> {
    let options = EngineOptions { merges_in_background: false, ..EngineOptions::default() };
    let engine = Engine::open(directory, options)?;
    engine.load_committed_state()?;
    let mut checkpoint =
        Checkpoint::clone(&*engine.get_committed_checkpoint().context("no checkpoint")?);
    let (file, mut bytes) = (checkpoint.files.iter_mut())
        .map(|file| {
            (fs::read(directory.join(format!("{}.index", file.hash))).unwrap_or_default(), file)
        })
        .find(|(bytes, _)| lockstep_index::text::TextReader::open(bytes.clone().into()).is_ok())
        .map(|(bytes, file)| (file, bytes))
        .context("no text file")?;
    let name = b"description";
    let offset =
        bytes.windows(name.len()).rposition(|window| window == name).context("no field")?;
    bytes[offset] = b'x';
    file.hash = Digest(blake3::hash(&bytes).into());
    let file = *file;
    engine.set_transfer_target(&checkpoint)?;
    engine.append_to_download(file, 0, &bytes)?;
    Ok(engine.install_checkpoint(&checkpoint)?)
}

/// The file passes its checksum and the documents match the digest, so only a comparison of answers
/// exposes it.
#[tokio::test]
async fn replica_with_a_wrong_text_file_is_outvoted_and_restores_itself() -> Result<()> {
    let mut cluster = start_cluster_with_parts().await?;
    wait_for_status_number(&cluster, FAULTY_NODE, RETENTION_FLOOR, |floor| floor > 1).await?;
    cluster.terminate_node(FAULTY_NODE).await?;
    install_wrong_text_file(&cluster.get_data_directory(FAULTY_NODE).join("indexes"))?;
    cluster.start_node(FAULTY_NODE)?;

    let client = cluster.get_client(0);
    wait_until("a verification exposes the file", async || {
        client.send_json(Method::POST, "/cluster/verify", &json!({})).await?;
        let pointer = "/replica/counters/divergenceCount";
        ensure!(read_status_number(&cluster, FAULTY_NODE, pointer).await? == 1, "no divergence");
        Ok(())
    })
    .await?;
    assert_eq!(search_part_locally(&cluster, 7).await?, json!([{"id": 7}]));
    cluster.verify_convergence().await
}

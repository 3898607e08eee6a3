//! Opens the data directories and backups of releases 0.2.0 to 0.4.0.
//!
//! The example `create_fixture` of `lockstep-verify` has made each fixture with the released
//! binaries, and recorded their answers. Only the log or the archive has the last tasks, whose
//! results depend on the rules of their release.

use std::fs::remove_dir_all;
use std::time::Duration;

use anyhow::{Result, ensure};
use lockstep_types::ENGINE_VERSION;
use lockstep_verify::{Client, Cluster, Method, wait_until};
use serde_json::{Map, Value, json};

use crate::format_versions::{assert_contains, read_answers, unpack_archive};
use crate::support::*;

/// The third one is a cluster of 0.2.0 that 0.3.0 has upgraded and written to.
const FIXTURE_NAMES: [&str; 4] =
    ["release-0.2.0", "release-0.3.0", "release-0.2.0-to-0.3.0", "release-0.4.0"];
/// Nodes 0 to 2 are the voters, and nodes 3 to 5 are shard 1.
const SHARDED_FIXTURE_NAME: &str = "release-0.4.0-shards";

type Answers = Map<String, Value>;

/// Returns a node that has not started yet, and the answers of the released binary.
async fn unpack_fixture(name: &str) -> Result<(Cluster, Answers)> {
    let cluster = Cluster::create(create_options(1, &[])).await?;
    let directory = cluster.get_scratch_directory().join("n0");
    unpack_archive(name, &directory)?;
    Ok((cluster, read_answers(&directory)?))
}

/// Compares every recorded answer, and then writes under the current rules.
async fn check_upgraded_node(name: &str, cluster: &mut Cluster, answers: &Answers) -> Result<()> {
    cluster.verify_convergence().await?;
    let client = cluster.get_client(0);
    for (path, expected) in answers {
        let actual = client.get_json(path).await?;
        assert_contains(&format!("{name}: {path}"), &actual, expected);
        if path.contains("/documents") {
            assert_eq!(actual["results"].to_string(), expected["results"].to_string(), "{path}");
        }
    }
    // Id 0 has a `stock` of version 30, and id 7 was deleted with version 20.
    let path = "/indexes/versioned/documents";
    let rows = json!([{"id": 0, "v": 25, "stock": 8, "bin": "A"}, {"id": 7, "v": 19, "stock": 8}]);
    client.run_task(Method::PUT, path, &rows).await?;
    let document = client.get_json(&format!("{path}/0?fields=stock,bin")).await?;
    assert_eq!(document, json!({"stock": 5, "bin": "A"}), "{name}");
    assert_eq!(client.get(&format!("{path}/7")).await?.status, 404, "{name}");

    let verification = client.send_json(Method::POST, "/cluster/verify", &json!({})).await?.body;
    assert_eq!(verification["verified"], true, "{name}: {verification}");
    let status = client.get_json("/cluster").await?;
    assert_eq!(status["replica"]["counters"]["divergenceCount"], 0, "{name}");
    cluster.verify_convergence().await
}

#[tokio::test]
async fn a_killed_data_directory_opens_whole() -> Result<()> {
    for name in FIXTURE_NAMES {
        let (mut cluster, answers) = unpack_fixture(name).await?;
        check_upgraded_node(name, &mut cluster, &answers).await?;
    }
    Ok(())
}

#[tokio::test]
async fn an_upgrade_that_is_killed_repeatedly_completes() -> Result<()> {
    for name in FIXTURE_NAMES {
        let (mut cluster, answers) = unpack_fixture(name).await?;
        for step in 1..=12 {
            cluster.start_node(0)?;
            tokio::time::sleep(Duration::from_millis(4 * step * step)).await;
            cluster.kill_node(0);
        }
        check_upgraded_node(name, &mut cluster, &answers).await?;
    }
    Ok(())
}

/// Archived tasks run again, in new batches. An archive of 0.4.0 has no webhooks.
fn remove_unarchived_answers(answers: &mut Answers) {
    if let Some(webhooks) = answers.get_mut("/webhooks") {
        let is_in_generation = |it: &Value| it["url"].as_str().unwrap().ends_with("/round-0");
        webhooks["results"].as_array_mut().unwrap().retain(is_in_generation);
    }
    answers.remove("/batches?limit=1000");
    for task in answers["/tasks?limit=1000"]["results"].as_array_mut().unwrap() {
        for field in ["batchUid", "startedAt", "finishedAt", "duration"] {
            task.as_object_mut().unwrap().remove(field);
        }
    }
}

#[tokio::test]
async fn a_backup_with_an_archive_restores_whole() -> Result<()> {
    for name in FIXTURE_NAMES {
        let (mut cluster, mut answers) = unpack_fixture(name).await?;
        let directory = cluster.get_data_directory(0);
        remove_dir_all(directory)?;
        let backup = directory.with_file_name("backup");
        let [backup, directory] = [&backup, directory].map(|path| path.to_str().unwrap());
        cluster.run_command(&["restore", backup, "--name", "n0", "--data-dir", directory]).await?;
        remove_unarchived_answers(&mut answers);
        check_upgraded_node(name, &mut cluster, &answers).await?;
    }
    Ok(())
}

/// One test, because both clusters have the same cluster id and know the same former addresses.
#[tokio::test]
async fn a_cluster_with_shards_opens_and_restores_whole() -> Result<()> {
    for is_restored in [false, true] {
        let mut cluster = Cluster::create(create_options(3, &[])).await?;
        let directory = cluster.get_scratch_directory();
        unpack_archive(SHARDED_FIXTURE_NAME, &directory)?;
        let mut answers = read_answers(&directory)?;
        if is_restored {
            remove_unarchived_answers(&mut answers);
            (0..6).try_for_each(|node| remove_dir_all(directory.join(format!("n{node}/data"))))?;
            for name in ["n0", "n3"] {
                let paths = [directory.join("backup"), directory.join(name).join("data")];
                let [backup, data] = paths.each_ref().map(|path| path.to_str().unwrap());
                cluster
                    .run_command(&["restore", backup, "--name", name, "--data-dir", data])
                    .await?;
            }
        }
        for _ in 0..3 {
            cluster.join_node(0, &["--non-voting"])?;
        }
        cluster.verify_convergence().await?;
        cluster.wait_until_fresh(&cluster.list_nodes()).await?;
        let client = cluster.get_client(0);
        wait_until("both shards take writes", async || {
            let status = client.get_json("/cluster").await?;
            let is_suspended = |shard: &Value| shard["isSuspended"] != false;
            ensure!(!status["shards"].as_array().unwrap().iter().any(is_suspended), "{status}");
            Ok(())
        })
        .await?;
        check_upgraded_node(SHARDED_FIXTURE_NAME, &mut cluster, &answers).await?;
    }
    Ok(())
}

/// Returns searches whose answers depend on the analyzer that has built the index.
fn list_searches(index_uid: &str) -> Vec<Value> {
    let queries = "brake pad|disc|13046071842|13.0460 7184|15400-PLM-A02|15400plma2|026|F026400374|\
        45022-S5A-J|04465-0K0|OC 205.1|LS-00012|ls12|095|1/2|2-1/2|1-1/2|times|section|m8x40|a/c|\
        pac|to220|kuhler|5 um|39|12|00123|bolt 3/8";
    let filters = [
        "value < '9999-12-31T23:59:59Z'",
        "value >= '2027-01-01'",
        "value STARTS WITH '2026-12'",
        "other.{ended != true}",
        "value.a.{x = 1 AND y = 1}",
        "value.a.{x != 1}",
    ];
    let text_searches = queries.split('|').map(|query| json!({"q": query}));
    match index_uid {
        "parts" => Vec::from_iter(text_searches.chain([
            json!({"q": "civic", "attributesToSearchOn": ["*_en"], "facets": ["brand", "price"]}),
            json!({"filter": "fits.{make = Honda AND year = 2015}", "sort": ["price:desc"]}),
        ])),
        "filters" | "versioned-filters" => {
            Vec::from_iter(filters.map(
                |filter| json!({"filter": filter, "facets": ["value"], "sort": ["value:asc"]}),
            ))
        }
        _ => text_searches.collect(),
    }
}

async fn run_search(client: &Client, index_uid: &str, mut search: Value) -> Result<Value> {
    search["hitsPerPage"] = 1000.into();
    search["attributesToRetrieve"] = json!(["id"]);
    search["showRankingScore"] = true.into();
    let path = format!("/indexes/{index_uid}/search");
    let answer = client.send_json(Method::POST, &path, &search).await?.into_success()?;
    Ok(json!(["totalHits", "facetDistribution", "degraded", "hits"].map(|name| &answer[name])))
}

async fn compare_with_new_indexes(name: &str) -> Result<()> {
    let (mut cluster, answers) = unpack_fixture(name).await?;
    cluster.verify_convergence().await?;
    let (client, mut differences) = (cluster.get_client(0), Vec::new());
    wait_until("the cluster version rises", async || {
        let version = client.get_json("/cluster").await?["clusterVersion"].take();
        ensure!(version == ENGINE_VERSION, "the version is {version}");
        Ok(())
    })
    .await?;
    for uid in ["parts", "feeds", "kept-0", "kept-1", "filters", "versioned-filters"] {
        let (new_uid, settings) =
            (format!("new-{uid}"), &answers[&format!("/indexes/{uid}/settings")]);
        let documents = &answers[&format!("/indexes/{uid}/documents?limit=100000")]["results"];
        client.run_task(Method::PATCH, &format!("/indexes/{new_uid}/settings"), settings).await?;
        client.run_task(Method::POST, &format!("/indexes/{new_uid}/documents"), documents).await?;
        for search in list_searches(uid) {
            let expected = run_search(&client, &new_uid, search.clone()).await?;
            if run_search(&client, uid, search.clone()).await? != expected {
                differences.push(format!("{uid}: {search}"));
            }
        }
    }
    assert!(differences.is_empty(), "the answers of a new index differ: {differences:#?}");
    Ok(())
}

#[tokio::test]
async fn an_index_of_0_2_0_answers_like_a_new_one() {
    compare_with_new_indexes(FIXTURE_NAMES[0]).await.unwrap();
}

#[tokio::test]
async fn an_index_of_0_3_0_answers_like_a_new_one() {
    compare_with_new_indexes(FIXTURE_NAMES[1]).await.unwrap();
}

#[tokio::test]
async fn an_index_of_0_2_0_that_0_3_0_has_upgraded_answers_like_a_new_one() {
    compare_with_new_indexes(FIXTURE_NAMES[2]).await.unwrap();
}

#[tokio::test]
async fn an_index_of_0_4_0_answers_like_a_new_one() {
    compare_with_new_indexes(FIXTURE_NAMES[3]).await.unwrap();
}

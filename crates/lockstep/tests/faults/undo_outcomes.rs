//! `restore-index` gives every other task its original outcome, or changes nothing.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use lockstep_cluster::backup::{BackupCatalog, BackupDirectory, IndexSelection, Timeline};
use lockstep_index::{Engine, EngineOptions};
use lockstep_runtime::system::SystemDisk;
use lockstep_verify::{Client, Cluster, Method, wait_until};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use tokio::process::Command;

use crate::backup_history::wait_for_records;
use crate::catalog::*;
use crate::create_options;
use crate::undo::*;
use crate::undo_failed_tasks::delay_batch;

const SETTINGS_PATH: &str = "/indexes/catalog/settings";

/// Makes the cluster retain every later task.
pub async fn pin_tasks(client: &Client) -> Result<()> {
    let pin = json!({"pinId": 1, "batchUid": 0});
    client.send_json(Method::POST, "/cluster/archive", &pin).await?.into_success().map(drop)
}

pub async fn take_backup(cluster: &Cluster, node: usize) -> Result<()> {
    let (path, url) = (get_backup_path(cluster), cluster.get_client(node).url);
    cluster.run_command(&["backup", &path, "--url", &url]).await.map(drop)
}

fn list_undo_arguments(cluster: &Cluster, node: usize, skipped_uids: &[u64]) -> Vec<String> {
    let (path, url) = (get_backup_path(cluster), cluster.get_client(node).url);
    let arguments = ["restore-index", &path, "--index", "catalog", "--url", &url].map(String::from);
    arguments
        .into_iter()
        .chain(skipped_uids.iter().map(|uid| format!("--skip-task={uid}")))
        .collect()
}

pub async fn undo_tasks(cluster: &Cluster, node: usize, skipped_uids: &[u64]) -> Result<()> {
    let arguments = list_undo_arguments(cluster, node, skipped_uids);
    cluster.run_command(&Vec::from_iter(arguments.iter().map(String::as_str))).await.map(drop)
}

pub async fn read_ids(client: &Client) -> Result<Vec<u64>> {
    Ok(read_prices(client, "catalog").await?.into_keys().collect())
}

#[tokio::test]
async fn undo_keeps_the_outcome_of_every_later_task_or_refuses() -> Result<()> {
    for is_archived in [false, true] {
        let cluster = start_cluster(1).await?;
        let client = cluster.get_client(0);
        pin_tasks(&client).await?;
        client
            .run_task(Method::PATCH, SETTINGS_PATH, &json!({"filterableAttributes": ["id"]}))
            .await?;
        client.run_task(Method::POST, DOCUMENTS_PATH, &generate_parts(0..4)).await?;
        take_backup(&cluster, 0).await?;
        let settings = json!({"filterableAttributes": ["price"]});
        let mistake_uid = client.run_task(Method::PATCH, SETTINGS_PATH, &settings).await?;
        let path = format!("{DOCUMENTS_PATH}/delete");
        let dependent_uid =
            client.run_task(Method::POST, &path, &json!({"filter": "price = 0"})).await?;
        let failed_uid =
            client.submit_task(Method::POST, &path, &json!({"filter": "id = 1"})).await?;
        assert_eq!(client.wait_for_task(failed_uid).await?["status"], "failed");
        let history_path = format!("/tasks?uids={dependent_uid},{failed_uid}");
        client.run_task(Method::DELETE, &history_path, &json!({})).await?;
        let _follower = is_archived.then(|| spawn_follower(&cluster, &client.url)).transpose()?;
        if is_archived {
            let body = json!({"pinId": 1});
            wait_for_records(&cluster, "archive", 1).await?;
            client.send_json(Method::POST, "/cluster/archive", &body).await?.into_success()?;
            wait_for_archive(&cluster).await?;
        }

        let error = undo_tasks(&cluster, 0, &[mistake_uid]).await.unwrap_err().to_string();
        assert!(error.contains(&format!("task {dependent_uid} had succeeded")), "{error}");
        assert_eq!(read_ids(&client).await?, [1, 2, 3]);
        assert_eq!(
            client.get_json("/indexes/catalog/settings/filterable-attributes").await?,
            json!(["price"])
        );
        undo_tasks(&cluster, 0, &[mistake_uid, dependent_uid]).await?;
        assert_eq!(read_ids(&client).await?, [0, 1, 2, 3]);
    }
    Ok(())
}

/// The request of an interrupted command continues on the node, after the command's deletion.
#[tokio::test]
async fn copy_that_another_task_has_changed_is_not_swapped_in() -> Result<()> {
    let cluster = start_cluster(1).await?;
    let client = cluster.get_client(0);
    pin_tasks(&client).await?;
    for (copy_uid, suffix) in [("deleted", ""), ("emptied", "/documents")] {
        let path = format!("/indexes/{copy_uid}/documents");
        client.run_task(Method::POST, DOCUMENTS_PATH, &generate_parts(0..2)).await?;
        let upload_uid = client.run_task(Method::POST, &path, &generate_parts(0..2)).await?;
        client.run_task(Method::POST, DOCUMENTS_PATH, &generate_parts(2..3)).await?;
        let path = format!("/indexes/{copy_uid}{suffix}");
        let other_uid = client.run_task(Method::DELETE, &path, &json!({})).await?;
        let request = json!({
            "indexUid": "catalog", "copyUid": copy_uid, "nextTaskUid": upload_uid,
            "lastUploadTaskUid": upload_uid, "swapsIndexes": true,
        });
        let reply = client.send_json(Method::POST, "/cluster/replay-index", &request).await?.body;
        assert!(reply.to_string().contains(&format!("task {other_uid} has changed")), "{reply}");
        assert_eq!(read_ids(&client).await?, [0, 1, 2]);
    }
    Ok(())
}

#[tokio::test]
async fn interrupted_undo_leaves_the_damaged_or_the_restored_index() -> Result<()> {
    const FEED_COUNT: u64 = 100_000;
    let cluster = start_cluster(1).await?;
    let client = cluster.get_client(0);
    pin_tasks(&client).await?;
    client.run_task(Method::POST, DOCUMENTS_PATH, &generate_parts(0..10)).await?;
    take_backup(&cluster, 0).await?;
    let mistake_uid =
        client.run_task(Method::DELETE, &format!("{DOCUMENTS_PATH}/0"), &json!({})).await?;
    let feed = generate_parts(10..10 + FEED_COUNT);
    let is_queued = async |task_type: &str| {
        anyhow::Ok(client.get_json("/cluster").await?["writeQueue"].to_string().contains(task_type))
    };
    let upload = client.run_task(Method::POST, DOCUMENTS_PATH, &feed);
    let interrupt_undo = async {
        let is_registered = async || {
            anyhow::Ok(
                read_status_number(&cluster, 0, "/lastRegisteredTaskUid").await? > mistake_uid,
            )
        };
        while !is_queued("documentAddition").await? && !is_registered().await? {}
        let mut command = Command::new(env!("CARGO_BIN_EXE_lockstep"));
        command.args(list_undo_arguments(&cluster, 0, &[mistake_uid]));
        let mut child =
            command.env("LOCKSTEP_MASTER_KEY", MASTER_KEY).kill_on_drop(true).spawn()?;
        while child.try_wait()?.is_none() && !is_queued("indexSwap").await? {}
        if let Some(id) = child.id() {
            kill_process(Pid::from_raw(id.try_into()?).context("no process id")?, Signal::INT)?;
        }
        anyhow::Ok(child.wait().await?)
    };
    tokio::try_join!(upload, interrupt_undo)?;
    wait_until("only the index remains", async || {
        ensure!(client.get_json("/cluster").await?["writeQueue"] == json!([]));
        client.run_task(Method::POST, DOCUMENTS_PATH, &json!([])).await?;
        ensure!(client.get_json("/indexes").await?["total"] == 1);
        Ok(())
    })
    .await?;
    let count = client.get_json("/indexes/catalog/stats").await?["numberOfDocuments"].as_u64();
    assert!([Some(FEED_COUNT + 9), Some(FEED_COUNT + 10)].contains(&count), "{count:?}");
    Ok(())
}

#[tokio::test]
async fn new_backup_allows_a_second_undo_before_the_next_checkpoint() -> Result<()> {
    let options = create_options().with_node_count(1);
    let cluster =
        Cluster::start(options.with_arguments(&["--checkpoint-interval-ms", "3600000"])).await?;
    let client = cluster.get_client(0);
    client.run_task(Method::POST, DOCUMENTS_PATH, &generate_parts(0..3)).await?;
    for _ in 0..3 {
        take_backup(&cluster, 0).await?;
        let mistake_uid = client.run_task(Method::DELETE, DOCUMENTS_PATH, &json!({})).await?;
        undo_tasks(&cluster, 0, &[mistake_uid]).await?;
        assert_eq!(read_ids(&client).await?, [0, 1, 2]);
    }
    Ok(())
}

#[tokio::test]
async fn task_that_an_operator_failed_after_the_backup_stays_out() -> Result<()> {
    let mut cluster = start_cluster(1).await?;
    let client = cluster.get_client(0);
    let uid = client.run_task(Method::POST, DOCUMENTS_PATH, &generate_parts(0..3)).await?;
    let batch_uid = client.wait_for_task(uid).await?["batchUid"].as_u64().context("no batch")?;
    delay_batch(&mut cluster, 0, batch_uid + 1).await?;
    pin_tasks(&client).await?;
    let uid = client.submit_task(Method::DELETE, DOCUMENTS_PATH, &json!({})).await?;
    take_backup(&cluster, 0).await?;
    cluster.run_command(&["cluster", "fail-task", &uid.to_string(), "--url", &client.url]).await?;
    assert_eq!(client.wait_for_task(uid).await?["status"], "failed");
    undo_tasks(&cluster, 0, &[]).await?;
    assert_eq!(read_ids(&client).await?, [0, 1, 2]);
    Ok(())
}

#[tokio::test]
async fn undo_keeps_a_synonym_that_an_update_would_refuse() -> Result<()> {
    let cluster = start_cluster(1).await?;
    let client = cluster.get_client(0);
    pin_tasks(&client).await?;
    for patch in
        [json!({"synonyms": {"plus": ["+"]}, "dictionary": ["+"]}), json!({"dictionary": []})]
    {
        client.run_task(Method::PATCH, SETTINGS_PATH, &patch).await?;
    }
    let expected = client.get_json(SETTINGS_PATH).await?;
    take_backup(&cluster, 0).await?;
    let mistake_uid = client.run_task(Method::DELETE, "/indexes/catalog", &json!({})).await?;
    undo_tasks(&cluster, 0, &[mistake_uid]).await?;
    assert_eq!(client.get_json(SETTINGS_PATH).await?, expected);
    Ok(())
}

/// Sends the same versioned writes to both indexes, in random version order.
async fn send_versioned_writes(client: &Client, random: &mut StdRng) -> Result<()> {
    for _ in 0..15 {
        let (id, version) = (random.random_range(0..8), random.random_range(1..100));
        let field = ["price", "stock"][random.random_range(0..2)];
        let row =
            json!([{"id": id, "shop": random.random_range(0..2), field: version, "v": version}]);
        let feed = format!(
            "?version={version}&deleteMissing=true&maxDeletedFraction=1&filter=shop={}",
            id % 2
        );
        let (method, suffix, body) = match random.random_range(0..8) {
            0 => (Method::POST, format!("/delete-batch?version={version}"), json!([id])),
            1 => (Method::POST, feed, row),
            4 => (
                Method::POST,
                format!("/delete?version={version}"),
                json!({"filter": format!("shop = {}", id % 2)}),
            ),
            2 | 3 => (Method::POST, String::new(), row),
            _ => (Method::PUT, String::new(), row),
        };
        let mut statuses = Vec::new();
        for index_uid in ["catalog", "reference"] {
            let path = format!("/indexes/{index_uid}/documents{suffix}");
            let uid = client.submit_task(method.clone(), &path, &body).await?;
            statuses.push(client.wait_for_task(uid).await?["status"].take());
        }
        assert_eq!(statuses[0], statuses[1], "{suffix} {body}");
    }
    Ok(())
}

#[tokio::test]
async fn undo_with_versions_equals_an_index_that_never_got_the_task() -> Result<()> {
    let cluster = start_cluster(1).await?;
    let (client, mut random) = (cluster.get_client(0), StdRng::seed_from_u64(1));
    pin_tasks(&client).await?;
    let read_documents = async |index_uid: &str| {
        let documents = client.list_all(&format!("/indexes/{index_uid}/documents")).await?;
        anyhow::Ok(BTreeMap::<_, Value>::from_iter(
            documents.into_iter().map(|d| (d["id"].as_u64(), d)),
        ))
    };
    for _ in 0..4 {
        for index_uid in ["catalog", "reference"] {
            let settings = json!({"versionAttribute": "v", "filterableAttributes": ["shop"], "displayedAttributes": ["id"]});
            client
                .run_task(Method::DELETE, &format!("/indexes/{index_uid}"), &json!({}))
                .await
                .ok();
            client
                .run_task(Method::PATCH, &format!("/indexes/{index_uid}/settings"), &settings)
                .await?;
        }
        send_versioned_writes(&client, &mut random).await?;
        take_backup(&cluster, 0).await?;
        let rows = Value::from_iter((0..8).map(|id| json!({"id": id, "price": 0, "v": 1000})));
        let mistake_uid = client.run_task(Method::PUT, DOCUMENTS_PATH, &rows).await?;
        send_versioned_writes(&client, &mut random).await?;
        undo_tasks(&cluster, 0, &[mistake_uid]).await?;
        for _ in 0..2 {
            assert_eq!(read_documents("catalog").await?, read_documents("reference").await?);
            send_versioned_writes(&client, &mut random).await?;
        }
    }
    Ok(())
}

#[tokio::test]
async fn undo_keeps_the_versions_of_a_removed_version_attribute() -> Result<()> {
    let cluster = start_cluster(1).await?;
    let client = cluster.get_client(0);
    let set_attribute = async |name: Option<&str>| {
        client.run_task(Method::PATCH, SETTINGS_PATH, &json!({"versionAttribute": name})).await
    };
    pin_tasks(&client).await?;
    set_attribute(Some("v")).await?;
    let (feed_path, feed) = (format!("{DOCUMENTS_PATH}?version=1"), generate_parts(0..3));
    client.run_task(Method::POST, &feed_path, &feed).await?;
    let path = format!("{DOCUMENTS_PATH}/delete-batch?version=5");
    client.run_task(Method::POST, &path, &json!([0])).await?;
    let path = format!("{DOCUMENTS_PATH}?version=5");
    client.run_task(Method::PUT, &path, &json!([{"id": 1, "price": 20}])).await?;
    set_attribute(None).await?;
    take_backup(&cluster, 0).await?;
    let mistake_uid = client.run_task(Method::DELETE, DOCUMENTS_PATH, &json!({})).await?;
    undo_tasks(&cluster, 0, &[mistake_uid]).await?;
    assert_eq!(client.get_json(SETTINGS_PATH).await?["versionAttribute"], Value::Null);
    set_attribute(Some("v")).await?;
    client.run_task(Method::POST, &feed_path, &feed).await?;
    assert_eq!(read_prices(&client, "catalog").await?, BTreeMap::from([(1, 20), (2, 2)]));
    Ok(())
}

#[tokio::test]
async fn inspection_under_the_name_of_the_index_is_refused() -> Result<()> {
    let cluster = start_cluster(1).await?;
    let (client, path) = (cluster.get_client(0), get_backup_path(&cluster));
    client.run_task(Method::POST, DOCUMENTS_PATH, &generate_parts(0..1)).await?;
    take_backup(&cluster, 0).await?;
    client.run_task(Method::POST, DOCUMENTS_PATH, &generate_parts(1..2)).await?;
    let command = [
        "restore-index",
        &path,
        "--index=catalog",
        "--as=catalog",
        "--until-task=0",
        "--url",
        &client.url,
    ];
    let error = cluster.run_command(&command).await.unwrap_err();
    assert!(error.to_string().contains("already exists"), "{error}");
    assert_eq!(read_ids(&client).await?, [0, 1]);
    Ok(())
}

/// Undoes the deletion of about 4 MB, with a retention budget of 400 kB.
async fn undo_above_retention_budget(has_later_write: bool) -> Result<()> {
    let arguments = ["--checkpoint-interval-ms", "50", "--retention-budget-bytes", "400000"];
    let cluster =
        Cluster::start(create_options().with_node_count(1).with_arguments(&arguments)).await?;
    let client = cluster.get_client(0);
    let uid = client.run_task(Method::POST, DOCUMENTS_PATH, &generate_parts(0..20_000)).await?;
    wait_for_status_number(&cluster, 0, RETENTION_FLOOR, |floor| floor > uid).await?;
    pin_tasks(&client).await?;
    take_backup(&cluster, 0).await?;
    let mistake_uid = client.run_task(Method::DELETE, DOCUMENTS_PATH, &json!({})).await?;
    if has_later_write {
        client.run_task(Method::POST, DOCUMENTS_PATH, &generate_parts(0..1)).await?;
    }
    // The upload must outlast several updates of the retention floor.
    cluster.slow_disk(0, Duration::from_millis(50))?;
    let remove_pin = async {
        wait_for_status_number(&cluster, 0, "/lastRegisteredTaskUid", |uid| uid > mistake_uid + 1)
            .await?;
        client.send_json(Method::POST, "/cluster/archive", &json!({"pinId": 1})).await
    };
    let skipped_uids = [mistake_uid];
    tokio::try_join!(undo_tasks(&cluster, 0, &skipped_uids), remove_pin)?;
    assert_eq!(read_ids(&client).await?.len(), 20_000);
    Ok(())
}

#[tokio::test]
async fn undo_of_an_idle_index_may_exceed_the_retention_budget() -> Result<()> {
    undo_above_retention_budget(false).await
}

#[tokio::test]
async fn undo_of_an_index_with_writes_may_exceed_the_retention_budget() -> Result<()> {
    undo_above_retention_budget(true).await
}

/// Each writer waits only for the acknowledgment, so together they outpace a serial replay.
#[tokio::test]
async fn undo_catches_up_with_concurrent_writers() -> Result<()> {
    const WRITER_COUNT: u64 = 16;
    const PART_COUNT: u64 = WRITER_COUNT * 20;
    let cluster = start_cluster(1).await?;
    let client = cluster.get_client(0);
    pin_tasks(&client).await?;
    client.run_task(Method::POST, DOCUMENTS_PATH, &generate_parts(0..PART_COUNT)).await?;
    take_backup(&cluster, 0).await?;
    let skipped_uids = [client.run_task(Method::DELETE, DOCUMENTS_PATH, &json!({})).await?];
    // A payload that the archive holds as a file.
    client.run_task(Method::POST, DOCUMENTS_PATH, &generate_parts(PART_COUNT..5000)).await?;
    cluster.slow_disk(0, Duration::from_millis(10))?;
    let expected = RefCell::new(BTreeMap::from_iter((0..5000).map(|id| (id, id))));
    let is_restored = Cell::new(false);
    let change_prices = async |writer: u64| {
        for price in (1_000_000..).take_while(|_| !is_restored.get()) {
            // Every tenth change follows one of the same part.
            let id = ((price - price / 10) * WRITER_COUNT + writer) % PART_COUNT;
            let row = json!([{"id": id, "price": price}]);
            client.submit_task(Method::PUT, DOCUMENTS_PATH, &row).await?;
            expected.borrow_mut().insert(id, price);
        }
        anyhow::Ok(())
    };
    let undo_mistake = async {
        undo_tasks(&cluster, 0, &skipped_uids).await?;
        is_restored.set(true);
        Ok(())
    };
    tokio::try_join!(try_join_all((0..WRITER_COUNT).map(change_prices)), undo_mistake)?;
    client.run_task(Method::POST, DOCUMENTS_PATH, &json!([])).await?;
    assert!(read_prices(&client, "catalog").await? == expected.into_inner());
    Ok(())
}

/// Each task copies the segment list, so unmerged segments make the replay quadratic.
#[tokio::test]
async fn replay_of_small_additions_keeps_the_segment_count_bounded() -> Result<()> {
    const TASK_COUNT: u64 = 1200;
    let options = create_options().with_node_count(1);
    let cluster =
        Cluster::start(options.with_arguments(&["--checkpoint-interval-ms", "600000"])).await?;
    let client = &cluster.get_client(0);
    for first_id in (0..TASK_COUNT).step_by(20) {
        let additions = (first_id..first_id + 20).map(async |id| {
            client.run_task(Method::POST, DOCUMENTS_PATH, &generate_parts(id..id + 1)).await
        });
        try_join_all(additions).await?;
    }
    take_backup(&cluster, 0).await?;

    let directory = BackupDirectory::new(Arc::new(SystemDisk), get_backup_path(&cluster).into());
    let (mut timeline, _) = Timeline::open(&BackupCatalog { directory }, |_| true)?;
    assert_eq!(timeline.get_next_task_uid(), 0);
    let options = EngineOptions { merges_in_background: false, ..Default::default() };
    let engine = Engine::open(&cluster.get_scratch_directory().join("indexes"), options)?;
    timeline.install_checkpoint(
        timeline.generation.manifest.checkpoint.as_deref(),
        &engine,
        &|_| (),
    )?;
    let selection = IndexSelection {
        index_uid: "catalog".into(),
        until_task_uid: None,
        skipped_task_uids: [].into(),
    };
    timeline.replay_index(&selection, Some(&engine), || engine.run_pending_merges(|| ()))?;
    let version = engine.get_version().context("no version")?;
    let index = version.get_index("catalog").context("no index")?;
    assert_eq!(index.document_count(), TASK_COUNT);
    assert!(index.segments().len() < 300, "{} segments", index.segments().len());
    Ok(())
}

#[tokio::test]
async fn undo_restores_documents_that_one_upload_would_be_refused() -> Result<()> {
    let options = create_options().with_node_count(1);
    let cluster =
        Cluster::start(options.with_arguments(&["--max-payload-bytes", "600000"])).await?;
    let client = cluster.get_client(0);
    pin_tasks(&client).await?;
    let build_object =
        |count| Value::from_iter((0..count).map(|key| (format!("k{key}"), json!(1))));
    for update in [
        // These exceed the field count and `--max-payload-bytes`.
        json!({"id": 1, "a": build_object(40_000)}),
        json!({"id": 1, "b": build_object(40_000)}),
        // These exceed the path expansion.
        json!({"id": 2, "p".repeat(900): build_object(1000), "text": " ".repeat(40_000)}),
        json!({"id": 2, "text": ""}),
    ] {
        client.run_task(Method::PUT, DOCUMENTS_PATH, &json!([update])).await?;
    }
    let expected = client.get_json(DOCUMENTS_PATH).await?["results"].take();
    take_backup(&cluster, 0).await?;
    let mistake_uid = client.run_task(Method::DELETE, DOCUMENTS_PATH, &json!({})).await?;
    undo_tasks(&cluster, 0, &[mistake_uid]).await?;
    assert!(client.get_json(DOCUMENTS_PATH).await?["results"] == expected);
    Ok(())
}

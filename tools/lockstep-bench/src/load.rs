//! The initial load of the catalog and the task history, and timing of single bulk tasks on an idle system.

use std::time::Instant;

use anyhow::Result;
use futures::{StreamExt, TryStreamExt};
use reqwest::Method;

use crate::opensearch;
use crate::target::{Engine, Target, send_request};
use crate::workload::{Catalog, Change, PRICE_INDEX_UID};

pub const CONCURRENT_TASK_COUNT: usize = 2;
const CONCURRENT_HISTORY_TASK_COUNT: usize = 512;

pub async fn load_catalog(target: &Target, catalog: Catalog) -> Result<()> {
    load_catalog_concurrently(target, catalog, CONCURRENT_TASK_COUNT).await
}

pub async fn load_catalog_concurrently(
    target: &Target,
    catalog: Catalog,
    concurrent_task_count: usize,
) -> Result<()> {
    let start_time = Instant::now();
    let is_opensearch = target.options.engine == Engine::Opensearch;
    let mut updates = Vec::new();
    for index in 0..catalog.index_count {
        let uid = Catalog::get_index_uid(index);
        if is_opensearch {
            send_request(
                target
                    .build_request(0, Method::PUT, &format!("/{uid}"))
                    .body(opensearch::build_index_definition().to_string()),
            )
            .await?;
        } else {
            let settings = catalog.build_settings().to_string().into();
            let receipt = target
                .submit_task(0, Method::PATCH, &format!("/indexes/{uid}/settings"), &uid, settings)
                .await?;
            target.wait_for_success(receipt.task_uid).await?;
        }
        updates.extend(catalog.generate_load(index));
    }
    if catalog.has_equal_indexes {
        updates.sort_by_key(|update| update.ids.iter().next());
    }
    if catalog.price_list_count > 0 {
        let settings = Catalog::build_price_index_settings().to_string().into();
        let path = format!("/indexes/{PRICE_INDEX_UID}/settings");
        let receipt =
            target.submit_task(0, Method::PATCH, &path, PRICE_INDEX_UID, settings).await?;
        target.wait_for_success(receipt.task_uid).await?;
        let lists = 0..catalog.price_list_count;
        updates.extend(lists.map(|list| catalog.get_contract(list).generate_feed(0)));
    }
    let uploads = futures::stream::iter(updates).map(|update| async move {
        let bodies = target.encode_update(catalog, &update).await?;
        let size_bytes: usize = bodies.iter().map(|body| body.len()).sum();
        let receipt = target.send_update(&update, bodies).await?;
        if !is_opensearch {
            target.wait_for_success(receipt.task_uid).await?;
        }
        anyhow::Ok(size_bytes)
    });
    let sizes: Vec<_> = uploads.buffer_unordered(concurrent_task_count).try_collect().await?;
    let megabytes = sizes.iter().sum::<usize>() / 1_000_000;
    println!(
        "loaded {} documents ({megabytes} MB) in {:.1} s",
        catalog.document_count,
        start_time.elapsed().as_secs_f64()
    );
    if is_opensearch {
        send_request(target.build_request(
            0,
            Method::POST,
            "/parts-*/_forcemerge?max_num_segments=1",
        ))
        .await?;
    }
    Ok(())
}

/// Sends `task_count` price changes of one document each to an index of their own.
pub async fn fill_task_history(target: &Target, task_count: u64) -> Result<()> {
    let start_time = Instant::now();
    let submissions = futures::stream::iter(0..task_count).map(|number| async move {
        let body = format!(r#"[{{"id":{},"price":{number}}}]"#, number % 10_000).into();
        let path = "/indexes/history/documents?primaryKey=id";
        target.submit_task(number, Method::PUT, path, &format!("history-{number}"), body).await
    });
    let last_task_uid = submissions
        .buffer_unordered(CONCURRENT_HISTORY_TASK_COUNT)
        .try_fold(0, async |uid, receipt| Ok(receipt.task_uid.max(uid)))
        .await?;
    target.wait_for_success(last_task_uid).await?;
    println!("finished {task_count} tasks in {:.1} s", start_time.elapsed().as_secs_f64());
    Ok(())
}

/// Times 200,000 price changes and 300 MB of documents in the largest index, three times each.
pub async fn time_bulk_tasks(target: &Target, catalog: Catalog) -> Result<()> {
    let first_number = std::time::UNIX_EPOCH.elapsed()?.as_millis() as u64;
    for (number, (change, size_bytes)) in
        (first_number..).zip([(Change::Price, 8_400_000), (Change::Write, 300_000_000)].repeat(3))
    {
        let update = catalog.generate_bulk_update(0, number, change, size_bytes);
        let bodies = target.encode_update(catalog, &update).await?;
        let start_time = Instant::now();
        let receipt = target.send_update(&update, bodies).await?;
        target.wait_until_visible(0, receipt.task_uid).await?;
        println!(
            "{change:?} of {} documents: visible {:.3} s after the first byte, {:.3} s after the last",
            update.ids.iter().count(),
            start_time.elapsed().as_secs_f64(),
            receipt.upload_end_time.elapsed().as_secs_f64()
        );
        tokio::time::sleep(std::time::Duration::from_secs(5)).await;
    }
    Ok(())
}

//! Requests that cost far more than their size.

use std::time::Duration;

use anyhow::Result;
use lockstep_bench::driver::{Driver, DriverOptions};
use lockstep_bench::load::load_catalog;
use lockstep_bench::stress::{StressOptions, run_stress};
use lockstep_bench::target::{Target, TargetOptions};
use lockstep_bench::workload::{Catalog, Mix};
use reqwest::Method;
use serde_json::{Value, json};
use tokio::io::AsyncWriteExt;

use crate::support::*;
use crate::tenant_tokens::sign_token;

#[tokio::test(flavor = "multi_thread")]
async fn extreme_requests_end_no_node_and_change_no_ordinary_answer() -> Result<()> {
    let (mut cluster, _) = start_cluster(3, &[]).await?;
    let urls = (0..3).map(|node| cluster.get_client(node).url).collect();
    let master_key = Some(MASTER_KEY.to_owned());
    let target = Target::new(TargetOptions { urls, master_key, ..TargetOptions::default() });
    let catalog = Catalog::new(1, 5000, 2);
    load_catalog(&target, catalog).await?;
    let driver_options = DriverOptions {
        mix: Mix::All,
        tasks_per_minute: 120.0,
        bulk_megabytes: 0,
        bulk_interval: 1,
        audits: 50,
        threads: 1.try_into().ok(),
        driver_count: 1,
        driver_index: 0,
        model_file: None,
        reader: None,
    };
    let driver = Driver::new(target, catalog, driver_options).await?;
    let options = StressOptions { rate: 20, seconds: 20, max_upload_bytes: 500_000 };
    let (outcomes, _, report) = run_stress(&driver, catalog.seed, &options).await?;
    assert!(report.wrong_answers.is_empty() && report.correct_count > 0, "{report}");
    assert!(outcomes.0.keys().any(|(_, outcome)| outcome == "ok"), "{outcomes}");
    assert_eq!(outcomes.count_failures(), 0, "{outcomes}");
    let is_running = async |node| cluster.get_client(node).get("/version").await.is_ok();
    assert!(is_running(0).await && is_running(1).await && is_running(2).await);
    cluster.verify_convergence().await
}

fn read_memory_kib(status_path: &str, label: &str) -> Result<usize> {
    let status = std::fs::read_to_string(status_path)?;
    let line = status.lines().find_map(|line| line.strip_prefix(label)).expect("Linux reports it");
    Ok(line.trim().trim_end_matches(" kB").parse()?)
}

/// Sends `request_count` multi-searches at once with a tenant token, and returns by how many MiB the
/// node's peak memory grew.
async fn measure_multi_searches(
    token_filter: &str,
    queries: Vec<Value>,
    request_count: usize,
) -> Result<usize> {
    let (cluster, master) = start_cluster(1, &["--memory-budget-bytes", "500000000"]).await?;
    let settings = json!({"filterableAttributes": ["fits"]});
    master.run_task(Method::PATCH, "/indexes/parts/settings", &settings).await?;
    let key = create_key(&master, &["search"], &["*"]).await?;
    let claims = json!({"searchRules": {"*": {"filter": token_filter}}});
    let tenant = replace_credential(&master, Some(&sign_token(&key, "HS256", claims)))?;
    let status_path = format!("/proc/{}/status", cluster.get_process_id(0).expect("the node runs"));
    let (start_kib, body) = (read_memory_kib(&status_path, "VmHWM:")?, json!({"queries": queries}));
    // They execute one at a time, so the last can exceed the timeout of the search queue.
    let requests = (0..request_count).map(async |_| {
        for _ in 1..request_count {
            let response = tenant.send_json(Method::POST, "/multi-search", &body).await?;
            if response.status != 503 {
                return Ok(response);
            }
            assert_eq!(response.get_error_code(), "too_many_search_requests");
        }
        tenant.send_json(Method::POST, "/multi-search", &body).await
    });
    for response in futures::future::try_join_all(requests).await? {
        response.into_success()?;
    }
    Ok(read_memory_kib(&status_path, "VmHWM:")?.saturating_sub(start_kib) >> 10)
}

/// Each condition has 7 bytes of text, and over 1 KB once it is parsed.
fn create_element_filter(condition_count: usize) -> String {
    format!("fits.{}.{{{}}}", "p".repeat(995), vec!["y>1"; condition_count].join(" OR "))
}

#[tokio::test(flavor = "multi_thread")]
async fn large_filters_are_parsed_a_few_at_a_time() -> Result<()> {
    let queries = vec![json!({"indexUid": "parts", "filter": create_element_filter(9000)}); 12];
    let growth_mib = measure_multi_searches("fits = 1", queries, 12).await?;
    assert!(growth_mib < 900, "the memory grew by {growth_mib} MiB");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn large_deletion_filters_are_parsed_a_few_at_a_time() -> Result<()> {
    let (cluster, client) = start_cluster(1, &["--memory-budget-bytes", "500000000"]).await?;
    let status_path = format!("/proc/{}/status", cluster.get_process_id(0).expect("the node runs"));
    let start_kib = read_memory_kib(&status_path, "VmHWM:")?;
    let body = json!({"filter": create_element_filter(120_000)});
    let path = "/indexes/parts/documents/delete";
    let requests = (0..24).map(|_| client.send_json(Method::POST, path, &body));
    for response in futures::future::try_join_all(requests).await? {
        assert_eq!(response.get_error_code(), "invalid_document_filter");
    }
    let growth_mib = read_memory_kib(&status_path, "VmHWM:")?.saturating_sub(start_kib) >> 10;
    assert!(growth_mib < 900, "the memory grew by {growth_mib} MiB");
    Ok(())
}

#[tokio::test]
async fn the_queries_of_a_multi_search_share_the_filter_of_their_token() -> Result<()> {
    let queries = vec![json!({"indexUid": "parts"}); 500];
    let growth_mib = measure_multi_searches(&create_element_filter(1000), queries, 1).await?;
    assert!(growth_mib < 300, "the memory grew by {growth_mib} MiB");
    Ok(())
}

/// The parsed filter of each search has 9 MB.
#[tokio::test(flavor = "multi_thread")]
async fn waiting_searches_hold_no_parsed_filters() -> Result<()> {
    const SEARCH_COUNT: usize = 200;
    let (cluster, client) = start_cluster(1, &[]).await?;
    let settings = json!({"filterableAttributes": ["fits"]});
    let uid = client.run_task(Method::PATCH, "/indexes/parts/settings", &settings).await?;
    let filter = create_element_filter(8800);
    let body =
        json!({"filter": filter, "minTaskUid": uid + 1, "minTaskTimeoutMs": 60_000}).to_string();
    let status_path = format!("/proc/{}/status", cluster.get_process_id(0).expect("the node runs"));
    let mut streams = Vec::new();
    for _ in 0..SEARCH_COUNT {
        let mut stream =
            begin_request(&client, "/indexes/parts/search", MASTER_KEY, body.len()).await?;
        stream.write_all(body.as_bytes()).await?;
        streams.push(stream);
        client.get("/version").await?;
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    let heap_kib = read_memory_kib(&status_path, "RssAnon:")?;
    assert!(heap_kib < SEARCH_COUNT * 5000, "the heap has {heap_kib} KiB");
    let body = json!({"filter": filter});
    client.send_json(Method::POST, "/indexes/parts/search", &body).await?.into_success()?;
    Ok(())
}

#[tokio::test]
async fn an_overlong_attribute_list_is_refused() -> Result<()> {
    let (_cluster, client) = start_cluster(1, &[]).await?;
    let names = json!(Vec::from_iter((0..=10_000).map(|number| format!("x{number}"))));
    let path = "/indexes/parts/settings/searchable-attributes";
    let response = client.send_json(Method::PUT, path, &names).await?;
    assert_error(&response, 400, "invalid_settings_searchable_attributes");
    Ok(())
}

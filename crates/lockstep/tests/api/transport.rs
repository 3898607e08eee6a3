//! What applies to every route: unexpected bodies, compression, signals and the shares of a key.

use anyhow::{Result, ensure};
use async_compression::tokio::bufread::{BrotliDecoder, GzipDecoder, ZlibDecoder};
use lockstep_verify::{Cluster, Method, Response, wait_until};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::support::*;

#[tokio::test]
async fn routes_without_a_body_refuse_one() -> Result<()> {
    let (mut cluster, client) = start_cluster(1, &[]).await?;
    let last_task_uid = load_parts(&client).await?;
    let paths = client.get_json("/openapi.json").await?["paths"].take();
    for (template, operations) in paths.as_object().unwrap() {
        for (method, operation) in operations.as_object().unwrap() {
            if operation["requestBody"].is_object() || operation["security"] == json!([]) {
                continue;
            }
            let path = template.replace("{indexUid}", "parts").replace(['{', '}', '*'], "");
            for body in [json!({"filter": "shop = north"}), json!([]), json!(vec![1; 100_000])] {
                let response =
                    client.send_json(method.to_uppercase().parse()?, &path, &body).await?;
                assert_eq!(response.status, 400, "{method} {path}: {}", response.body);
            }
        }
    }
    assert_eq!(client.get_json("/tasks").await?["results"][0]["uid"], last_task_uid);
    for body in [Value::Null, json!({})] {
        client.run_task(Method::DELETE, DOCUMENTS_PATH, &body).await?;
    }
    cluster.verify_convergence().await
}

#[tokio::test]
async fn repeated_parameters_are_refused() -> Result<()> {
    let (mut cluster, client) = start_cluster(1, &[]).await?;
    load_parts(&client).await?;
    for (path, body) in [
        (SEARCH_PATH, r#"{"minTaskUid": 999, "minTaskUid": 0}"#),
        (
            "/multi-search",
            r#"{"queries": [{"indexUid": "parts", "filter": "price = 8", "filter": ""}]}"#,
        ),
    ] {
        assert_error(&post_bytes(&client, path, JSON, body).await?, 400, "malformed_payload");
    }
    cluster.verify_convergence().await
}

#[tokio::test]
async fn responses_are_compressed_as_the_client_asks() -> Result<()> {
    let (mut cluster, client) = start_cluster(1, &[]).await?;
    let document = json!({"id": 1, "text": "brake pad ".repeat(200_000)});
    client.run_task(Method::POST, DOCUMENTS_PATH, &document).await?;
    for path in ["/health", "/indexes/absent", "/indexes/parts/documents/1"] {
        let expected = client.get(path).await?.body;
        for encoding in ["gzip", "deflate", "br"] {
            let request = client.build_request(Method::GET, path);
            let response = request.header("Accept-Encoding", encoding).send().await?;
            assert_eq!(response.headers()["Content-Encoding"], encoding);
            let (bytes, mut json) = (response.bytes().await?, Vec::new());
            match encoding {
                "gzip" => GzipDecoder::new(&bytes[..]).read_to_end(&mut json).await?,
                "deflate" => ZlibDecoder::new(&bytes[..]).read_to_end(&mut json).await?,
                _ => BrotliDecoder::new(&bytes[..]).read_to_end(&mut json).await?,
            };
            assert_eq!(serde_json::from_slice::<Value>(&json)?, expected);
        }
    }
    cluster.verify_convergence().await
}

#[tokio::test]
async fn searches_return_metadata_on_request() -> Result<()> {
    let (mut cluster, client) = start_cluster(1, &[]).await?;
    load_parts(&client).await?;
    let queries = json!([{"indexUid": "parts"}, {"indexUid": "parts", "q": "oil"}]);
    for (path, body, pointer) in [
        (SEARCH_PATH, json!({}), "/metadata"),
        ("/multi-search", json!({"queries": queries}), "/results/1/metadata"),
        ("/multi-search", json!({"queries": queries, "federation": {}}), "/metadata/1"),
    ] {
        let request = client.build_request(Method::POST, path).json(&body);
        let response = Response::receive(request.header("Meili-Include-Metadata", "true")).await?;
        let metadata = response.into_success()?.pointer(pointer).cloned().unwrap_or_default();
        assert_eq!([&metadata["indexUid"], &metadata["primaryKey"]], ["parts", "id"]);
    }
    cluster.verify_convergence().await
}

#[tokio::test]
async fn slow_and_empty_searches_are_logged_and_counted() -> Result<()> {
    const QUERY: &str = "\"}\n<zzz>";
    let (mut cluster, client) = start_cluster(1, &["--slow-search-ms=0"]).await?;
    load_parts(&client).await?;
    for query in ["brake", QUERY] {
        client.send_json(Method::POST, SEARCH_PATH, &json!({"q": query})).await?.into_success()?;
    }
    let log = client.get_json("/search-log?indexUid=parts").await?;
    assert_eq!(collect_field(&log["slow"], "q"), [QUERY, "brake"]);
    assert_eq!(collect_field(&log["empty"], "q"), [QUERY]);
    let metrics = client.get_json("/metrics").await?;
    for (name, count) in [("searches", 2), ("slow_searches", 2), ("empty_searches", 1)] {
        let line = format!("lockstep_index_{name}_total{{index=\"parts\"}} {count}\n");
        assert!(metrics.as_str().unwrap().contains(&line), "{line}");
    }
    cluster.verify_convergence().await
}

#[tokio::test]
async fn alert_rules_and_the_manual_match_the_metrics() -> Result<()> {
    let (mut cluster, client) = start_cluster(1, &[]).await?;
    let task_uid = client.submit_task(Method::DELETE, "/indexes/absent", &json!({})).await?;
    client.wait_for_task(task_uid).await?;
    load_parts(&client).await?;
    client.get_json(SEARCH_PATH).await?;
    client.get("/indexes/absent").await?;
    let backup_directory = cluster.get_scratch_directory().join("backup");
    cluster
        .run_command(&["backup", backup_directory.to_str().unwrap(), "--url", &client.url])
        .await?;
    let metrics = client.get_json("/metrics").await?;
    let metrics = metrics.as_str().unwrap();
    assert!(metrics.contains("\nlockstep_failed_tasks_total 1\n"));

    let is_separator = |character: char| !character.is_ascii_alphanumeric() && character != '_';
    let names_in_rules = include_str!("../../../../deploy/alerts.yaml").split(is_separator);
    for name in names_in_rules.filter(|word| word.starts_with("lockstep_")) {
        let mut names = metrics.lines().filter_map(|line| line.split(is_separator).next());
        assert!(names.any(|candidate| candidate == name), "no metric is named {name}");
    }
    for line in metrics.lines().filter_map(|line| line.strip_prefix("# TYPE lockstep_")) {
        let name = format!("`{}", line.split(' ').next().unwrap());
        assert!(include_str!("../../../../docs/monitoring.md").contains(&name), "{name}");
    }
    cluster.verify_convergence().await
}

#[tokio::test]
async fn stalled_bodies_of_one_key_do_not_refuse_another_upload() -> Result<()> {
    const BODY_BYTES: usize = 200_000;
    let (mut cluster, master) = start_cluster(1, &["--max-concurrent-uploads=4"]).await?;
    load_parts(&master).await?;
    let key = create_key(&master, &["*"], &["*"]).await?;
    let mut stalled_requests = Vec::new();
    for path in [SEARCH_PATH, DOCUMENTS_PATH] {
        let begin = || begin_request(&master, path, key["key"].as_str().unwrap(), BODY_BYTES);
        for _ in 0..3 {
            stalled_requests.push(begin().await?);
        }
        assert!(begin().await.is_err_and(|error| error.to_string().contains("429")));
    }
    let document = json!({"id": 1, "text": " ".repeat(BODY_BYTES)});
    master.run_task(Method::POST, DOCUMENTS_PATH, &document).await?;
    drop(stalled_requests);
    cluster.verify_convergence().await
}

#[tokio::test]
async fn running_search_stops_when_its_client_disconnects() -> Result<()> {
    let (mut cluster, client) = start_cluster(1, &[]).await?;
    let documents = (0..1000).map(|id| json!({"id": id, "name": format!("brake pad {id}")}));
    client.run_task(Method::POST, DOCUMENTS_PATH, &documents.collect()).await?;
    let create_query = |offset| json!({"indexUid": "parts", "q": "brake", "offset": offset, "limit": 1000, "attributesToHighlight": ["*"]});
    let body = json!({"queries": Vec::from_iter((0..100).map(create_query))}).to_string();
    post_bytes(&client, "/multi-search", JSON, body.clone()).await?.into_success()?;
    // A request that is abandoned before or after its execution records no error.
    wait_until("a search is canceled", async || {
        let mut stream = begin_request(&client, "/multi-search", MASTER_KEY, body.len()).await?;
        stream.write_all(body.as_bytes()).await?;
        tokio::time::sleep(std::time::Duration::from_millis(5)).await;
        drop(stream);
        let metrics = client.get_json("/metrics").await?;
        ensure!(metrics.as_str().unwrap().contains(r#"http_errors_total{code="bad_request"}"#));
        Ok(())
    })
    .await?;
    cluster.verify_convergence().await
}

#[tokio::test]
async fn options_requests_check_health() -> Result<()> {
    let mut cluster = Cluster::create(create_options(3, &[])).await?;
    cluster.start_node(0)?;
    let client = cluster.get_client(0);
    let send_options = async || Ok(client.build_request(Method::OPTIONS, "/health").send().await?);
    assert_eq!(wait_until("the node listens", send_options).await?.status(), 503);
    cluster.verify_convergence().await
}

#[tokio::test]
async fn sighup_is_survived_and_sigterm_fails_health_before_it_stops_searches() -> Result<()> {
    let (mut cluster, _) = start_cluster(3, &[]).await?;
    let client = cluster.get_client(0);
    let pid = Pid::from_raw(cluster.get_process_id(0).unwrap() as i32).unwrap();
    kill_process(pid, Signal::HUP)?;
    load_parts(&client).await?;

    kill_process(pid, Signal::TERM)?;
    let connect = || replace_credential(&client, Some(MASTER_KEY));
    wait_until("the health check fails", async || {
        ensure!(connect()?.get("/health").await?.status == 503, "the node is healthy");
        Ok(())
    })
    .await?;
    connect()?.get_json(SEARCH_PATH).await?;
    assert!(cluster.wait_for_exit(0).await?.success());
    cluster.verify_convergence().await
}

#[tokio::test]
async fn http2_preface_closes_the_connection_before_the_client_timeout() -> Result<()> {
    let (_cluster, client) = start_cluster(1, &["--client-timeout-ms", "3600000"]).await?;
    let mut stream = open_connection(&client).await?;
    stream.write_all(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n").await?;
    read_until_closed(&mut stream).await.map(drop)
}

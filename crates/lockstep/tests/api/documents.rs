//! Document uploads: formats, encodings, refusals and idempotency.

use anyhow::Result;
use async_compression::tokio::bufread::{BrotliEncoder, GzipEncoder, ZlibEncoder};
use lockstep_verify::{Client, Method, Response};
use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::support::*;

const NDJSON: &str = "application/x-ndjson";

pub async fn compress_bytes(encoding: &str, bytes: &[u8]) -> Result<Vec<u8>> {
    let mut output = Vec::new();
    match encoding {
        "gzip" => GzipEncoder::new(bytes).read_to_end(&mut output).await?,
        "deflate" => ZlibEncoder::new(bytes).read_to_end(&mut output).await?,
        _ => BrotliEncoder::new(bytes).read_to_end(&mut output).await?,
    };
    Ok(output)
}

pub async fn post_encoded(client: &Client, encoding: &str, body: Vec<u8>) -> Result<Response> {
    let request = client.build_request(Method::POST, DOCUMENTS_PATH).header("Content-Type", NDJSON);
    Ok(Response::receive(request.header("Content-Encoding", encoding).body(body)).await?)
}

fn generate_ndjson(document_count: u64) -> String {
    (0..document_count)
        .map(|id| json!({"id": id, "name": "spark plug"}).to_string() + "\n")
        .collect()
}

async fn assert_indexed(client: &Client, response: Response, expected_count: u64) -> Result<()> {
    let task = client.wait_for_task(response.into_success()?["taskUid"].as_u64().unwrap()).await?;
    let expected = json!({"receivedDocuments": expected_count, "indexedDocuments": expected_count});
    assert_eq!(task["details"], expected, "{task}");
    Ok(())
}

#[tokio::test]
async fn accepts_every_format_and_encoding_through_a_follower() -> Result<()> {
    let (mut cluster, client) = start_cluster(3, &[]).await?;
    let csv_path = format!("{DOCUMENTS_PATH}?csvDelimiter=%3B&primaryKey=id");
    let csv = "\u{feff}id;price:number\r\nfetch;1.50\r\n";
    assert_indexed(
        &client,
        post_bytes(&client, &csv_path, "text/csv; charset=utf-8", csv).await?,
        1,
    )
    .await?;
    assert_eq!(client.get_json(&format!("{DOCUMENTS_PATH}/fetch")).await?["price"], 1.5);
    let response = post_bytes(&client, DOCUMENTS_PATH, NDJSON, generate_ndjson(50_000)).await?;
    assert_indexed(&client, response, 50_000).await?;
    for encoding in ["gzip", "deflate", "br"] {
        let body = compress_bytes(encoding, generate_ndjson(5000).as_bytes()).await?;
        assert_indexed(&client, post_encoded(&client, encoding, body).await?, 5000).await?;
    }
    let mut members = compress_bytes("gzip", b"{\"id\":1}\n").await?;
    members.extend(compress_bytes("gzip", b"{\"id\":2}\n").await?);
    assert_indexed(&client, post_encoded(&client, "gzip", members).await?, 2).await?;
    cluster.verify_convergence().await
}

#[tokio::test]
async fn refused_and_aborted_uploads_register_nothing() -> Result<()> {
    let (mut cluster, client) = start_cluster(3, &[]).await?;
    let valid_prefix = generate_ndjson(50_000);
    let mut stream = begin_upload(&client, valid_prefix.len() + 1).await?;
    stream.write_all(valid_prefix.as_bytes()).await?;
    drop(stream);

    for (suffix, content_type, body, status, code) in [
        ("", JSON, "", 400, "missing_payload"),
        ("", JSON, "[{\"id\":", 400, "malformed_payload"),
        ("", NDJSON, &(valid_prefix.clone() + "{"), 400, "malformed_payload"),
        ("", NDJSON, &[&*valid_prefix, &valid_prefix].join("?\n"), 400, "malformed_payload"),
        ("", "text/plain", "[]", 415, "invalid_content_type"),
        ("?csvDelimiter=x", JSON, "[]", 415, "invalid_content_type"),
        ("?csvDelimiter=xy", "text/csv", "id\n1", 400, "invalid_document_csv_delimiter"),
        ("?primary_key=id", JSON, "[]", 400, "bad_request"),
        ("/delete-batch", JSON, "{}", 400, "bad_request"),
        ("/delete", JSON, "{}", 400, "missing_document_filter"),
        ("/delete", JSON, r#"{"filter":""}"#, 400, "invalid_document_filter"),
        ("/delete", JSON, r#"{"filter":"price >"}"#, 400, "invalid_document_filter"),
        ("/edit", JSON, "{}", 400, "feature_not_supported"),
    ] {
        let path = format!("{DOCUMENTS_PATH}{suffix}");
        assert_error(
            &post_bytes(&client, &path, content_type, body.to_owned()).await?,
            status,
            code,
        );
    }
    for encoding in ["gzip", "deflate", "br"] {
        let mut body = compress_bytes(encoding, generate_ndjson(100).as_bytes()).await?;
        body.pop();
        assert_error(&post_encoded(&client, encoding, body).await?, 400, "malformed_payload");
    }
    assert_error(&post_encoded(&client, "lzma", vec![0]).await?, 415, "unsupported_media_type");
    // An empty document id must not select the route that deletes all documents.
    let response =
        client.send_json(Method::DELETE, &format!("{DOCUMENTS_PATH}/"), &json!({})).await?;
    assert_eq!(response.status, 404);
    assert_eq!(client.run_task(Method::POST, DOCUMENTS_PATH, &json!([{"id": 1}])).await?, 0);
    cluster.verify_convergence().await
}

#[tokio::test]
async fn idempotency_key_returns_the_original_task_on_every_node() -> Result<()> {
    let (mut cluster, client) = start_cluster(3, &[]).await?;
    let send_document = async |client: &Client, id: u64| {
        let request =
            client.build_request(Method::POST, DOCUMENTS_PATH).header("Idempotency-Key", "k");
        Response::receive(request.json(&json!([{"id": id}]))).await
    };
    let original = send_document(&client, 1).await?.into_success()?;
    for client in cluster.list_clients() {
        assert_eq!(send_document(&client, 1).await?.into_success()?, original);
        assert_error(&send_document(&client, 2).await?, 422, "idempotency_key_reused");
    }
    assert_eq!(client.get_json("/tasks").await?["total"], 1);
    cluster.verify_convergence().await
}

#[tokio::test]
async fn shutdown_completes_an_open_upload() -> Result<()> {
    let (mut cluster, client) = start_cluster(1, &[]).await?;
    let body = generate_ndjson(10);
    let mut stream = begin_upload(&client, body.len()).await?;
    let finish_upload = async {
        while open_connection(&client).await.is_ok() {
            tokio::time::sleep(std::time::Duration::from_millis(20)).await;
        }
        stream.write_all(body.as_bytes()).await?;
        read_until_closed(&mut stream).await
    };
    let ((), response) = tokio::try_join!(cluster.terminate_node(0), finish_upload)?;
    assert!(response.starts_with("HTTP/1.1 202"), "{response}");
    cluster.verify_convergence().await?;
    assert_eq!(client.get_json(DOCUMENTS_PATH).await?["total"], 10);
    Ok(())
}

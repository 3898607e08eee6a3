//! Fixtures shared by the API tests.

use anyhow::{Context, Result};
use lockstep_verify::{Client, Cluster, ClusterOptions, Method, Response};
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

pub const BINARY: &str = env!("CARGO_BIN_EXE_lockstep");
pub const MASTER_KEY: &str = "master-key-of-the-api-tests";
pub const DOCUMENTS_PATH: &str = "/indexes/parts/documents";
pub const SEARCH_PATH: &str = "/indexes/parts/search";
pub const JSON: &str = "application/json";

pub fn create_options(node_count: usize, arguments: &[&str]) -> ClusterOptions {
    let options = ClusterOptions::new(BINARY).with_node_count(node_count).with_arguments(arguments);
    ClusterOptions { master_key: Some(MASTER_KEY.to_owned()), ..options }
}

/// Starts a cluster with a master key. Returns a client of a follower, if there is one.
pub async fn start_cluster(node_count: usize, arguments: &[&str]) -> Result<(Cluster, Client)> {
    let cluster = Cluster::start(create_options(node_count, arguments)).await?;
    let client = cluster.get_client((cluster.wait_for_leader().await? + 1) % node_count);
    Ok((cluster, client))
}

/// Loads three documents into `parts` and returns the last task uid.
pub async fn load_parts(client: &Client) -> Result<u64> {
    let settings = json!({"filterableAttributes": ["shop", "price"]});
    client.run_task(Method::PATCH, "/indexes/parts/settings", &settings).await?;
    let documents = json!([
        {"id": 1, "name": "brake pad", "shop": "north", "price": 20},
        {"id": 2, "name": "brake disc", "shop": "south", "price": 45},
        {"id": 3, "name": "oil filter", "shop": "north", "price": 8},
    ]);
    client.run_task(Method::POST, DOCUMENTS_PATH, &documents).await
}

pub async fn create_key(client: &Client, actions: &[&str], indexes: &[&str]) -> Result<Value> {
    let definition = json!({"actions": actions, "indexes": indexes, "expiresAt": null});
    client.send_json(Method::POST, "/keys", &definition).await?.into_success()
}

/// Returns a client of the same node with another credential.
pub fn replace_credential(client: &Client, credential: Option<&str>) -> Result<Client> {
    Client::new(&client.name, &client.url, credential.map(str::to_owned))
}

pub async fn post_bytes(
    client: &Client,
    path: &str,
    content_type: &str,
    body: impl Into<reqwest::Body>,
) -> Result<Response> {
    let request = client.build_request(Method::POST, path).header("Content-Type", content_type);
    Ok(Response::receive(request.body(body)).await?)
}

pub fn collect_field(objects: &Value, name: &str) -> Vec<Value> {
    objects.as_array().into_iter().flatten().map(|object| object[name].clone()).collect()
}

#[track_caller]
pub fn assert_error(response: &Response, status: u16, code: &str) {
    assert_eq!((response.status, response.get_error_code()), (status, code), "{}", response.body);
}

pub async fn open_connection(client: &Client) -> Result<TcpStream> {
    Ok(TcpStream::connect(client.url.trim_start_matches("http://")).await?)
}

/// Sends the head of an upload of `length` bytes, and waits until the node reads its body.
pub async fn begin_upload(client: &Client, length: usize) -> Result<TcpStream> {
    send_head(client, DOCUMENTS_PATH, MASTER_KEY, "application/x-ndjson", length).await
}

/// Like [`begin_upload`], for a JSON body on any route.
pub async fn begin_request(
    client: &Client,
    path: &str,
    key: &str,
    length: usize,
) -> Result<TcpStream> {
    send_head(client, path, key, JSON, length).await
}

async fn send_head(
    client: &Client,
    path: &str,
    key: &str,
    content_type: &str,
    length: usize,
) -> Result<TcpStream> {
    let mut stream = open_connection(client).await?;
    let head = format!(
        "POST {path} HTTP/1.1\r\nHost: test\r\nAuthorization: Bearer {key}\r\n\
         Content-Type: {content_type}\r\nContent-Length: {length}\r\n\
         Expect: 100-continue\r\n\r\n"
    );
    stream.write_all(head.as_bytes()).await?;
    let mut response = [0; 25];
    stream.read_exact(&mut response).await?;
    anyhow::ensure!(&response == b"HTTP/1.1 100 Continue\r\n\r\n", "{}", response.escape_ascii());
    Ok(stream)
}

pub async fn read_status(stream: &mut (impl AsyncReadExt + Unpin)) -> Result<u16> {
    let mut line = [0; 12];
    stream.read_exact(&mut line).await?;
    Ok(str::from_utf8(&line[9..])?.parse()?)
}

pub async fn read_until_closed(stream: &mut (impl AsyncReadExt + Unpin)) -> Result<String> {
    let mut text = String::new();
    let read =
        tokio::time::timeout(lockstep_verify::DEFAULT_TIMEOUT, stream.read_to_string(&mut text));
    read.await.context("the node did not close the connection")??;
    Ok(text)
}

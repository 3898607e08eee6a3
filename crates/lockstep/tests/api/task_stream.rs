//! `GET /tasks/stream`.

use anyhow::{Context, Result};
use futures::TryStreamExt;
use lockstep_verify::{Client, DEFAULT_TIMEOUT, Method};
use serde_json::{Value, json};
use tokio::io::{AsyncBufRead, AsyncBufReadExt, Lines};

use crate::support::*;

struct EventReader(Lines<std::pin::Pin<Box<dyn AsyncBufRead>>>);

impl EventReader {
    async fn open(client: &Client, content_type: &str) -> Result<Self> {
        let request = client.build_request(Method::GET, "/tasks/stream").timeout(DEFAULT_TIMEOUT);
        let request = request.header("Accept", content_type).header("Accept-Encoding", "gzip");
        let response = request.send().await?.error_for_status()?;
        assert_eq!(response.headers()["content-type"], content_type);
        assert!(!response.headers().contains_key("content-encoding"));
        let chunks = response.bytes_stream().map_err(std::io::Error::other);
        let reader: std::pin::Pin<Box<dyn AsyncBufRead>> =
            Box::pin(tokio_util::io::StreamReader::new(chunks));
        Ok(Self(reader.lines()))
    }

    /// Returns `None` at the end of the stream.
    async fn read_task(&mut self) -> Result<Option<Value>> {
        while let Some(line) = self.0.next_line().await? {
            if !line.is_empty() && !line.starts_with(':') {
                return Ok(Some(line.trim_start_matches("data: ").parse()?));
            }
        }
        Ok(None)
    }

    /// Returns the three events of the next task.
    async fn read_events(&mut self) -> Result<Value> {
        let mut events = Vec::new();
        for _ in 0..3 {
            events.push(self.read_task().await?.context("the stream has ended")?);
        }
        Ok(events.into())
    }
}

#[tokio::test]
async fn stream_has_each_status_of_the_keys_tasks_until_the_key_or_the_majority_ends() -> Result<()>
{
    let (mut cluster, client) = start_cluster(3, &[]).await?;
    load_parts(&client).await?;
    let definition = json!({"actions": ["tasks.get"], "indexes": ["parts"], "expiresAt": null, "excludeAttributes": ["cost"]});
    let key = client.send_json(Method::POST, "/keys", &definition).await?.into_success()?;
    let scoped_client = replace_credential(&client, key["key"].as_str())?;
    let mut stream = EventReader::open(&client, "text/event-stream").await?;
    let mut scoped_stream = EventReader::open(&scoped_client, "application/x-ndjson").await?;
    assert_eq!(stream.0.next_line().await?.as_deref(), Some(": heartbeat"));

    let uid =
        client.run_task(Method::POST, "/indexes/other/documents", &json!([{"id": 1}])).await?;
    let events = stream.read_events().await?;
    assert_eq!(collect_field(&events, "status"), ["enqueued", "processing", "succeeded"]);
    assert_eq!(events[2], client.wait_for_task(uid).await?);
    assert_eq!(events[0]["details"], json!({"receivedDocuments": 1, "indexedDocuments": null}));
    assert_eq!([&events[0]["startedAt"], &events[1]["finishedAt"]], [&Value::Null; 2]);

    let uid = client.submit_task(Method::POST, DOCUMENTS_PATH, &json!([{"cost": 7}])).await?;
    assert_eq!(stream.read_events().await?[2], client.wait_for_task(uid).await?);
    let events = scoped_stream.read_events().await?;
    assert_eq!(events[2], scoped_client.wait_for_task(uid).await?);
    assert_ne!(events[2], client.wait_for_task(uid).await?);

    let key_path = format!("/keys/{}", key["uid"].as_str().context("no `uid`")?);
    client.send_json(Method::DELETE, &key_path, &json!({})).await?;
    assert_eq!(scoped_stream.read_task().await?, None);
    let nodes =
        cluster.list_nodes().into_iter().filter(|node| cluster.get_name(*node) != client.name);
    cluster.kill_nodes(&Vec::from_iter(nodes));
    assert_eq!(stream.read_task().await?, None);
    Ok(())
}

#[tokio::test]
async fn task_names_its_key_on_request() -> Result<()> {
    let (_cluster, client) = start_cluster(1, &[]).await?;
    load_parts(&client).await?;
    let key = create_key(&client, &["documents.*", "tasks.get"], &["parts"]).await?;
    let writer = replace_credential(&client, key["key"].as_str())?;
    let uid = writer.run_task(Method::DELETE, DOCUMENTS_PATH, &json!({})).await?;
    let key_path = format!("/keys/{}", key["uid"].as_str().context("no `uid`")?);
    client.send_json(Method::DELETE, &key_path, &json!({})).await?;

    let tasks = client.get_json("/tasks?showApiKeyUid=true").await?["results"].take();
    assert_eq!(tasks[0], client.get_json(&format!("/tasks/{uid}?showApiKeyUid=true")).await?);
    assert_eq!(
        [tasks[0].get("apiKeyUid"), tasks[1].get("apiKeyUid")],
        [Some(&key["uid"]), Some(&Value::Null)]
    );
    for path in ["/tasks", "/tasks?showApiKeyUid=false"] {
        assert_eq!(client.get_json(path).await?["results"][0].get("apiKeyUid"), None);
    }
    assert_error(&client.get("/tasks?showApiKeyUid=yes").await?, 400, "bad_request");
    Ok(())
}

/// A batch of several tasks is pruned by the log entry that finishes it.
#[tokio::test]
async fn stream_ends_instead_of_skipping_a_pruned_task() -> Result<()> {
    let (_cluster, client) = start_cluster(1, &["--max-task-history", "1"]).await?;
    let mut stream = EventReader::open(&client, "application/x-ndjson").await?;
    let documents = Vec::from_iter((0..30).map(|id| json!([{"id": id}])));
    let writes = documents.iter().map(|it| client.submit_task(Method::POST, DOCUMENTS_PATH, it));
    let last_uid = futures::future::try_join_all(writes).await?.len() - 1;
    let mut next_uid = 0;
    while next_uid <= last_uid
        && let Some(task) = stream.read_task().await?
    {
        if task["status"] == "succeeded" {
            assert_eq!(task["uid"], next_uid);
            next_uid += 1;
        }
    }
    Ok(())
}

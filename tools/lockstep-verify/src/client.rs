//! An HTTP client for one node.

use std::str::FromStr;

use anyhow::{Context, Result, ensure};
use reqwest::header::HeaderMap;
use reqwest::{Method, RequestBuilder};
use serde_json::Value;

use crate::background::{DEFAULT_TIMEOUT, wait_until};

#[derive(Clone, Debug)]
pub struct Client {
    /// The node's `--name`.
    pub name: String,
    /// Base URL without a trailing slash.
    pub url: String,
    api_key: Option<String>,
    http: reqwest::Client,
}

#[derive(Clone, Debug)]
pub struct Response {
    pub status: u16,
    pub headers: HeaderMap,
    /// A body that is not JSON is represented as a JSON string.
    pub body: Value,
}

impl Response {
    /// Sends `request`. Fails only if no complete response arrives.
    pub async fn receive(request: RequestBuilder) -> reqwest::Result<Self> {
        let response = request.send().await?;
        let (status, headers) = (response.status().as_u16(), response.headers().clone());
        let text = response.text().await?;
        let body = serde_json::from_str(&text).unwrap_or(Value::String(text));
        Ok(Self { status, headers, body })
    }

    pub fn parse_header<T: FromStr>(&self, name: &str) -> Option<T> {
        self.headers.get(name)?.to_str().ok()?.parse().ok()
    }

    /// Returns the error code, or an empty string if the body has none.
    pub fn get_error_code(&self) -> &str {
        self.body["code"].as_str().unwrap_or_default()
    }

    /// Returns the body, or an error unless the status is 2xx.
    pub fn into_success(self) -> Result<Value> {
        ensure!((200..300).contains(&self.status), "status {}: {}", self.status, self.body);
        Ok(self.body)
    }
}

/// Whether the task object `task` has a terminal status.
pub fn is_task_finished(task: &Value) -> bool {
    matches!(task["status"].as_str(), Some("succeeded" | "failed" | "canceled"))
}

impl Client {
    pub fn new(name: &str, url: &str, api_key: Option<String>) -> Result<Self> {
        let http = reqwest::Client::builder()
            .no_proxy()
            .redirect(reqwest::redirect::Policy::none())
            .timeout(DEFAULT_TIMEOUT)
            .build()?;
        Ok(Self { name: name.to_owned(), url: url.trim_end_matches('/').to_owned(), api_key, http })
    }

    /// Builds an authenticated request for [`Response::receive`].
    pub fn build_request(&self, method: Method, path: &str) -> RequestBuilder {
        let request = self.http.request(method, format!("{}{path}", self.url));
        match &self.api_key {
            Some(api_key) => request.bearer_auth(api_key),
            None => request,
        }
    }

    pub async fn get(&self, path: &str) -> Result<Response> {
        Ok(Response::receive(self.build_request(Method::GET, path)).await?)
    }

    /// Returns the body of a successful GET request.
    pub async fn get_json(&self, path: &str) -> Result<Value> {
        let body = self.get(path).await.and_then(Response::into_success);
        body.with_context(|| format!("GET {path} on {}", self.name))
    }

    pub async fn send_json(&self, method: Method, path: &str, body: &Value) -> Result<Response> {
        Ok(Response::receive(self.build_request(method, path).json(body)).await?)
    }

    /// Registers a task and returns its uid. Retries with one idempotency key after 429, 5xx,
    /// `write_overtaken` and connection errors.
    pub async fn submit_task(&self, method: Method, path: &str, body: &Value) -> Result<u64> {
        let key = rand::random::<u128>().to_string();
        let description = format!("{} answers {method} {path}", self.name);
        let response = wait_until(&description, async || {
            let request = self.build_request(method.clone(), path).header("Idempotency-Key", &key);
            let response = Response::receive(request.json(body)).await?;
            let is_overtaken = response.get_error_code() == "write_overtaken";
            ensure!(
                response.status != 429 && response.status < 500 && !is_overtaken,
                "{}",
                response.body
            );
            Ok(response)
        });
        response.await?.into_success()?["taskUid"].as_u64().context("the response has no taskUid")
    }

    /// Waits until the task is finished, successfully or not, and returns the task object.
    pub async fn wait_for_task(&self, task_uid: u64) -> Result<Value> {
        wait_until(&format!("task {task_uid} is finished"), async || {
            let task = self.get_json(&format!("/tasks/{task_uid}")).await?;
            ensure!(is_task_finished(&task), "{} reports {task}", self.name);
            Ok(task)
        })
        .await
    }

    /// Submits a task, waits for it and returns its uid. Fails unless the task succeeds.
    pub async fn run_task(&self, method: Method, path: &str, body: &Value) -> Result<u64> {
        let task_uid = self.submit_task(method, path, body).await?;
        let task = self.wait_for_task(task_uid).await?;
        ensure!(task["status"] == "succeeded", "task {task_uid} did not succeed: {task}");
        Ok(task_uid)
    }

    /// Returns every object of `/tasks` or `/batches`, oldest first. Fails on a stale page.
    pub async fn list_all(&self, path: &str) -> Result<Vec<Value>> {
        let mut objects = Vec::new();
        let mut from_parameter = String::new();
        loop {
            let response = self.get(&format!("{path}?limit=1000{from_parameter}")).await?;
            let is_stale = response.parse_header("Lockstep-Stale");
            let mut page = response.into_success()?;
            ensure!(is_stale == Some(false), "{path} has Lockstep-Stale {is_stale:?}");
            objects.append(page["results"].as_array_mut().context("the page has no results")?);
            let Some(next) = page["next"].as_u64() else { break };
            from_parameter = format!("&from={next}");
        }
        objects.reverse();
        Ok(objects)
    }
}

/// Waits until every node is fresh, has applied every registered task and has the same digest.
/// Writes must have stopped.
pub async fn wait_for_convergence(clients: &[Client]) -> Result<()> {
    wait_until("all nodes converge", async || {
        let mut digests = Vec::new();
        for client in clients {
            let name = &client.name;
            client.get_json("/health/fresh").await?;
            // A queued write can be registered after its client has given up.
            let queue = &client.get_json("/cluster").await?["writeQueue"];
            ensure!(queue[0].is_null(), "{name} lists the queued writes {queue}");
            let newest = &client.get_json("/tasks?limit=1").await?["results"][0];
            ensure!(newest.is_null() || is_task_finished(newest), "{name} lists {newest}");
            let state = client.get_json("/cluster/digest").await?;
            let (applied, expected) = (&state["lastAppliedTaskUid"], &newest["uid"]);
            ensure!(applied == expected, "{name} has applied task {applied} of {expected}");
            digests.push((applied.to_string(), state["digest"].to_string()));
        }
        ensure!(digests.iter().all(|digest| *digest == digests[0]), "digests differ: {digests:?}");
        Ok(())
    })
    .await
}

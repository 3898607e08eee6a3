//! A receiver of webhooks on a loopback port.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex, OnceLock};

use anyhow::{Context, Result, ensure};
use http_body_util::{BodyExt, Full};
use hyper::body::{Bytes, Incoming};
use hyper::{HeaderMap, Request, Response};
use hyper_util::rt::TokioIo;
use lockstep_verify::{Client, Method, wait_until};
use serde_json::{Value, json};
use tokio::net::TcpListener;

pub const ALLOW_LOOPBACK: &str = "--allowed-ip-networks=127.0.0.1/32";

#[derive(Clone)]
pub struct ReceivedRequest {
    pub headers: HeaderMap,
    pub tasks: Vec<Value>,
    pub status: u16,
}

#[derive(Clone, Default)]
pub struct Receiver {
    pub url: String,
    requests: Arc<Mutex<Vec<ReceivedRequest>>>,
    /// The status and the `Location` of responses. With status 0 there are none.
    response: Arc<Mutex<(u16, String)>>,
    /// A larger body gets 413.
    pub max_body_bytes: Arc<OnceLock<usize>>,
}

impl Receiver {
    /// It serves until the test's runtime ends.
    pub async fn start(address: &str) -> Result<Self> {
        let listener = TcpListener::bind((address, 0)).await?;
        let receiver =
            Self { url: format!("http://{}/hook", listener.local_addr()?), ..Self::default() };
        receiver.set_response(204, "");
        let server = receiver.clone();
        tokio::spawn(async move {
            while let Ok((stream, _)) = listener.accept().await {
                let server = server.clone();
                let service =
                    hyper::service::service_fn(move |it| server.clone().handle_request(it));
                let builder = hyper::server::conn::http1::Builder::new();
                tokio::spawn(builder.serve_connection(TokioIo::new(stream), service));
            }
        });
        Ok(receiver)
    }

    async fn handle_request(self, request: Request<Incoming>) -> Result<Response<Full<Bytes>>> {
        let (head, body) = request.into_parts();
        let body = body.collect().await?.to_bytes();
        let tasks = str::from_utf8(&body)?.lines().map(str::parse).collect::<Result<_, _>>()?;
        let (status, location) = self.response.lock().unwrap().clone();
        let is_too_large = self.max_body_bytes.get().is_some_and(|limit| body.len() > *limit);
        let status = if is_too_large { 413 } else { status };
        self.requests.lock().unwrap().push(ReceivedRequest {
            headers: head.headers,
            tasks,
            status,
        });
        if status == 0 {
            std::future::pending::<()>().await;
        }
        Ok(Response::builder().status(status).header("Location", location).body(Full::default())?)
    }

    pub fn set_response(&self, status: u16, location: &str) {
        *self.response.lock().unwrap() = (status, location.to_owned());
    }

    /// Creates a webhook, and returns its path.
    pub async fn register_webhook(&self, client: &Client, headers: Value) -> Result<String> {
        let definition = json!({"url": self.url, "headers": headers});
        let webhook =
            client.send_json(Method::POST, "/webhooks", &definition).await?.into_success()?;
        Ok(format!("/webhooks/{}", webhook["uuid"].as_str().context("no `uuid`")?))
    }

    pub fn list_requests(&self) -> Vec<ReceivedRequest> {
        self.requests.lock().unwrap().clone()
    }

    pub fn list_acknowledged_uids(&self) -> BTreeSet<u64> {
        let requests = self.list_requests().into_iter().filter(|request| request.status == 204);
        requests.flat_map(|request| request.tasks).filter_map(|task| task["uid"].as_u64()).collect()
    }

    /// Returns the first request that has the task `uid` and got `status`.
    pub async fn wait_for_task(&self, uid: u64, status: u16) -> Result<ReceivedRequest> {
        wait_until("the receiver gets the task", async || {
            let has_task = |it: &ReceivedRequest| it.tasks.iter().any(|task| task["uid"] == uid);
            let request =
                self.list_requests().into_iter().find(|it| it.status == status && has_task(it));
            request.with_context(|| format!("no request with task {uid} got {status}"))
        })
        .await
    }

    pub async fn wait_for_requests(&self, count: usize) -> Result<()> {
        wait_until("the receiver gets requests", async || {
            ensure!(self.list_requests().len() >= count);
            Ok(())
        })
        .await
    }
}

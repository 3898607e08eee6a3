//! Runs `lockstep import` through a proxy that makes chosen requests fail.

use anyhow::Result;
use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::body::Incoming;
use hyper::service::service_fn;
use hyper::{Request, Response};
use hyper_util::rt::TokioIo;
use lockstep_verify::Method;
use tokio::net::TcpListener;

use crate::import::Shop;

pub enum Interception {
    Forward,
    /// Forwards the request, and answers 502.
    LoseResponse,
    /// Answers 409 `write_overtaken` instead.
    Overtake,
}

/// Imports a file with `content`, whose path follows `flags`. `intercept` gets each method and path.
pub async fn run_with_proxy(
    shop: &Shop,
    content: &[u8],
    flags: &str,
    intercept: impl AsyncFn(&Method, &str) -> Interception,
) -> Result<String> {
    let handle_request = async |request: Request<Incoming>| {
        let (head, body) = request.into_parts();
        let body = body.collect().await?.to_bytes();
        let forward_request = async || {
            let request = shop.client.build_request(head.method.clone(), &head.uri.to_string());
            request.headers(head.headers.clone()).body(body).send().await
        };
        let (status, body) = match intercept(&head.method, head.uri.path()).await {
            Interception::Forward => {
                let response = forward_request().await?;
                (response.status().as_u16(), response.bytes().await?)
            }
            Interception::LoseResponse => forward_request().await.map(|_| (502, Bytes::new()))?,
            Interception::Overtake => (409, r#"{"code": "write_overtaken"}"#.into()),
        };
        anyhow::Ok(Response::builder().status(status).body(Full::new(body))?)
    };
    let listener = TcpListener::bind("127.0.0.1:0").await?;
    // The command sends one request at a time.
    let serve_requests = async {
        loop {
            let stream = TokioIo::new(listener.accept().await?.0);
            let mut builder = hyper::server::conn::http1::Builder::new();
            builder.keep_alive(false).serve_connection(stream, service_fn(&handle_request)).await?;
        }
    };
    let path = shop.directory.path().join("proxied.csv");
    std::fs::write(&path, content)?;
    let url = format!("http://{}", listener.local_addr()?);
    let mut arguments = vec!["import", "--url", &url];
    arguments.extend(flags.split(' ').chain(path.to_str()));
    tokio::select! {
        result = shop.cluster.run_command(&arguments) => result,
        result = serve_requests => result,
    }
}

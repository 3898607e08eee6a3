//! `lockstep import`: uploads a file as one task, and retries with one idempotency key.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use clap::ValueEnum;
use futures::TryStreamExt;
use indicatif::ProgressBar;
use reqwest::{Body, Method, StatusCode, header};
use serde_json::Value;
use tokio_util::io::ReaderStream;

use super::{Client, ConnectionOptions, ResponseError};

const RETRY_INTERVAL: Duration = Duration::from_secs(1);
const POLL_INTERVAL: Duration = Duration::from_millis(100);
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(60);
/// An upload's timeout allows for this transfer rate.
const MIN_UPLOAD_BYTES_PER_SECOND: u64 = 250_000;

#[derive(Clone, Copy, Debug, ValueEnum)]
enum FileFormat {
    Json,
    #[value(alias = "jsonl")]
    Ndjson,
    Csv,
    Tsv,
}

#[derive(clap::Args)]
pub struct ImportOptions {
    file: PathBuf,
    /// The index to write to. It is created if it does not exist.
    #[arg(long)]
    index: String,
    /// File format [default: from the file extension].
    #[arg(long)]
    format: Option<FileFormat>,
    /// The attribute that identifies a document [default: the one whose name ends in `id`].
    #[arg(long)]
    primary_key: Option<String>,
    /// The character between CSV fields.
    #[arg(long)]
    csv_delimiter: Option<String>,
    /// Merge fields into stored documents instead of replacing the documents.
    #[arg(long)]
    update: bool,
    /// Repeats an interrupted import without applying it twice [default: random].
    #[arg(long)]
    idempotency_key: Option<String>,
    /// Seconds for which a failing request is retried.
    #[arg(long, default_value_t = 60)]
    retry_seconds: u64,
    #[command(flatten)]
    connection: ConnectionOptions,
}

/// Repeats a request on successive nodes until it succeeds, is rejected as invalid, or times out.
async fn retry_request(
    timeout: Duration,
    progress: &ProgressBar,
    send: impl AsyncFn(usize) -> Result<reqwest::Response>,
) -> Result<Value> {
    let mut first_failure = None;
    let mut attempt = 0;
    loop {
        let error = match async { anyhow::Ok(send(attempt).await?.json().await?) }.await {
            Ok(value) => return Ok(value),
            Err(error) => error,
        };
        if is_rejection(&error)
            || first_failure.get_or_insert_with(Instant::now).elapsed() >= timeout
        {
            return Err(error);
        }
        progress.suspend(|| eprintln!("Retrying: {error:#}"));
        tokio::time::sleep(RETRY_INTERVAL).await;
        attempt += 1;
    }
}

fn is_rejection(error: &anyhow::Error) -> bool {
    error.downcast_ref().is_some_and(|ResponseError { status, .. }| {
        status.is_client_error()
            && !matches!(*status, StatusCode::TOO_MANY_REQUESTS | StatusCode::REQUEST_TIMEOUT)
    })
}

#[tokio::main(flavor = "current_thread")]
pub async fn import_file(options: ImportOptions) -> Result<()> {
    let path = &options.file;
    let metadata =
        std::fs::metadata(path).with_context(|| format!("cannot read {}", path.display()))?;
    ensure!(
        metadata.is_file(),
        "{} is not a regular file, so its upload cannot be retried",
        path.display()
    );
    let format =
        options.format.or_else(|| FileFormat::from_str(path.extension()?.to_str()?, true).ok());
    let (content_type, default_delimiter) = match format {
        Some(FileFormat::Json) => ("application/json", None),
        Some(FileFormat::Ndjson) => ("application/x-ndjson", None),
        Some(FileFormat::Csv) => ("text/csv", None),
        Some(FileFormat::Tsv) => ("text/csv", Some("\t")),
        None => bail!("the extension of {} names no format; pass --format", path.display()),
    };
    let parameters = [
        ("primaryKey", options.primary_key.as_deref()),
        ("csvDelimiter", options.csv_delimiter.as_deref().or(default_delimiter)),
    ];
    let encoded_index =
        percent_encoding::utf8_percent_encode(&options.index, percent_encoding::NON_ALPHANUMERIC);
    let route = format!("/indexes/{encoded_index}/documents");
    let key = options
        .idempotency_key
        .unwrap_or_else(|| format!("import-{:032x}", rand::random::<u128>()));
    let client = Client::new(options.connection)?;
    let retry_timeout = Duration::from_secs(options.retry_seconds);

    let progress = super::create_progress_bar(metadata.len())?;

    let upload = retry_request(retry_timeout, &progress, async |attempt| {
        progress.set_position(0);
        let progress = progress.clone();
        let chunks = ReaderStream::with_capacity(tokio::fs::File::open(path).await?, 1 << 20);
        let request = client
            .build_request(attempt, if options.update { Method::PUT } else { Method::POST }, &route)
            .query(&parameters)
            .header(header::CONTENT_TYPE, content_type)
            .header(header::CONTENT_LENGTH, metadata.len())
            .header("idempotency-key", &key)
            .timeout(
                RESPONSE_TIMEOUT
                    + Duration::from_secs(metadata.len() / MIN_UPLOAD_BYTES_PER_SECOND),
            )
            .body(Body::wrap_stream(
                chunks.inspect_ok(move |chunk| progress.inc(chunk.len() as u64)),
            ));
        Client::send_request(request).await
    });
    let summary = match upload.await {
        Err(error) if !is_rejection(&error) => Err(error.context(format!(
            "the import was not acknowledged; repeat it with --idempotency-key {key}"
        ))),
        result => result,
    }?;

    let task_uid = &summary["taskUid"];
    progress.set_message(format!("saved as task {task_uid}, indexing"));
    let route = format!("/tasks/{task_uid}");
    let fetch_task = async |attempt| {
        Client::send_request(
            client.build_request(attempt, Method::GET, &route).timeout(RESPONSE_TIMEOUT),
        )
        .await
    };
    let task = loop {
        let task =
            retry_request(retry_timeout, &progress, fetch_task).await.with_context(|| {
                format!("task {task_uid} is saved, but its status could not be read")
            })?;
        if !task["finishedAt"].is_null() {
            break task;
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    };
    progress.finish_and_clear();
    ensure!(
        task["status"] == "succeeded",
        "task {task_uid} changed nothing: {}",
        task["error"]["message"].as_str().unwrap_or("it was canceled")
    );
    let document_count = &task["details"]["indexedDocuments"];
    println!(
        "Imported {document_count} documents into `{}` as task {task_uid} in {:.1} s.",
        options.index,
        progress.elapsed().as_secs_f64()
    );
    Ok(())
}

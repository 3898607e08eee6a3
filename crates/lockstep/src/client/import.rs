//! `lockstep import`: uploads a file as one task, and retries with one idempotency key.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use clap::ValueEnum;
use reqwest::Method;

use super::tasks::{TaskRequest, TaskSubmitter};
use super::{Client, ConnectionOptions};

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
    let start_time = Instant::now();
    let request = TaskRequest {
        method: if options.update { Method::PUT } else { Method::POST },
        path: route,
        parameters: parameters
            .into_iter()
            .filter_map(|(name, value)| Some((name, value?.to_owned())))
            .collect(),
        content_type,
        body: std::fs::read(path)?.into(),
        idempotency_key: key,
    };
    let task = TaskSubmitter::new(&client, Duration::from_secs(options.retry_seconds))
        .run_task(&request)
        .await?;
    let task_uid = &task["uid"];
    let document_count = &task["details"]["indexedDocuments"];
    println!(
        "Imported {document_count} documents into `{}` as task {task_uid} in {:.1} s.",
        options.index,
        start_time.elapsed().as_secs_f64()
    );
    Ok(())
}

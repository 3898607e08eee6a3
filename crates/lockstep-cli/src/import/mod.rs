//! `lockstep import`: checks a file against its index, and uploads it as one task.

mod column_types;
mod columns;
mod dump;
mod dump_documents;
mod dump_rules;
mod dump_settings;
mod erasure;
mod format_sections;
mod hidden_cells;
mod json_text;
mod number_format;
mod preview;
mod repetition;
mod rows;
mod sheet_cells;
mod source;
mod stored_index;
mod table_encoding;
mod title;
mod workbook;

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use lockstep_types::DocumentFormat;
use reqwest::Method;
use serde_json::Value;

use self::repetition::ImportIdentity;
use self::rows::Rows;
use self::source::{Source, SourceOptions};
use self::stored_index::StoredIndex;
use self::table_encoding::{ENCODED_FORMAT, encode_csv};
use self::title::KeyColumn;
use super::ConnectionOptions;
use super::tasks::{TaskRequest, TaskSubmitter, UnacknowledgedWrite, is_overtaken};

/// An error lists at most this many invalid rows.
const MAX_LISTED_ROW_COUNT: usize = 10;

#[derive(clap::Args)]
pub struct ImportCommand {
    #[command(flatten)]
    options: ImportOptions,
    #[command(flatten)]
    connection: ConnectionOptions,
}

#[derive(clap::Args)]
struct ImportOptions {
    /// A JSON, NDJSON, CSV, TSV or .xlsx file, which may be compressed with gzip; `-` for standard input
    #[arg(required_unless_present = "meilisearch_dump", requires = "index")]
    file: Option<PathBuf>,
    /// Load the indexes, settings and keys of a Meilisearch dump instead
    #[arg(long, value_name = "FILE", conflicts_with_all = [
        "file", "index", "format", "encoding", "sheet", "hidden_cells", "csv_delimiter", "csv_mode",
        "primary_key", "map", "update", "create_missing", "replace", "delete_missing", "filter",
        "max_deleted_fraction", "feed_version", "skip_invalid", "dry_run", "idempotency_key",
    ])]
    meilisearch_dump: Option<PathBuf>,
    /// The index to write to. Without --update, it is created if it does not exist
    #[arg(long, value_name = "NAME")]
    index: Option<String>,
    #[command(flatten)]
    source: SourceOptions,
    /// The attribute that identifies a document [default: the index's, or the one whose last word is `id`]
    #[arg(long)]
    primary_key: Option<String>,
    /// Store a column under another name, which may end in `:number` or `:boolean`
    #[arg(long, value_name = "COLUMN=ATTRIBUTE", value_parser = parse_mapping)]
    map: Vec<(String, String)>,
    /// Merge the rows into the documents that exist, and list unknown ids. An empty cell changes nothing
    #[arg(long)]
    update: bool,
    /// With --update, add a document for each unknown id
    #[arg(long, requires = "update")]
    create_missing: bool,
    /// Replace documents without the check for erased attributes
    #[arg(long, conflicts_with = "update")]
    replace: bool,
    /// Also delete the documents that the file does not list
    #[arg(long)]
    delete_missing: bool,
    /// Restrict --delete-missing to the documents that match this filter
    #[arg(long, requires = "delete_missing")]
    filter: Option<String>,
    /// Fail if --delete-missing would delete more than this fraction [default: 0.2]
    #[arg(long, value_name = "FRACTION", requires = "delete_missing")]
    max_deleted_fraction: Option<String>,
    /// The version of a full feed, for an index with `versionAttribute` [default: its newest row's]
    #[arg(long, value_name = "VERSION", requires = "delete_missing")]
    feed_version: Option<String>,
    /// Write invalid rows to this file, and import the others
    #[arg(long, value_name = "REJECTS_FILE")]
    skip_invalid: Option<PathBuf>,
    /// Report what would be added, changed and deleted, and change nothing
    #[arg(long)]
    dry_run: bool,
    /// Repeats an interrupted import without applying it twice [default: random]
    #[arg(long)]
    idempotency_key: Option<String>,
    /// Seconds for which a failing request is retried
    #[arg(long, default_value_t = 60)]
    retry_seconds: u64,
}

fn parse_mapping(text: &str) -> Result<(String, String)> {
    let (column, attribute) = text.rsplit_once('=').context("expected COLUMN=ATTRIBUTE")?;
    Ok((column.to_owned(), attribute.to_owned()))
}

fn format_index_path(index_uid: &str) -> String {
    let uid = percent_encoding::utf8_percent_encode(index_uid, percent_encoding::NON_ALPHANUMERIC);
    format!("/indexes/{uid}")
}

impl ImportOptions {
    fn skips_creation(&self) -> bool {
        self.update && !self.create_missing
    }
}

#[tokio::main(flavor = "current_thread")]
pub async fn import_file(ImportCommand { options, connection }: ImportCommand) -> Result<()> {
    let client = super::connect_to_node(connection).await?.require_fresh_reads();
    let submitter = TaskSubmitter::new(&client, Duration::from_secs(options.retry_seconds));
    match (&options.meilisearch_dump, &options.file, &options.index) {
        (Some(path), ..) => dump::import_dump(&submitter, path).await,
        (_, Some(path), Some(index_uid)) => {
            import_rows(&submitter, &options, path, index_uid).await
        }
        _ => unreachable!("clap requires a dump, or a file and an index"),
    }
}

async fn import_rows(
    submitter: &TaskSubmitter<'_>,
    options: &ImportOptions,
    path: &Path,
    index_uid: &str,
) -> Result<()> {
    let start_time = Instant::now();
    let index =
        StoredIndex::fetch(submitter, index_uid, options.replace && !options.dry_run).await?;
    let stored_key = index.as_ref().and_then(|index| index.primary_key.clone());
    let primary_key = options.primary_key.clone().or(stored_key);
    let key = KeyColumn {
        primary_key,
        mappings: options.map.clone(),
        skips_creation: options.skips_creation(),
    };
    let source = Source::read(path, &options.source, key)?;
    let identity = ImportIdentity::new(options, &source);
    let upload = async {
        let rows = read_checked_rows(options, index_uid, index.as_ref(), &source).await?;
        if options.dry_run {
            return preview::print_preview(index.as_ref(), &rows, options).await.map(|()| None);
        }
        let request = identity.label_request(build_request(options, index_uid, source, &rows));
        Ok(Some((submitter.run_task(&request).await?, rows)))
    };
    let (task, rows) = match upload.await {
        Ok(Some(outcome)) => outcome,
        Ok(None) => return Ok(()),
        Err(error) if error.is::<UnacknowledgedWrite>() => {
            let key = identity.idempotency_key;
            return Err(error.context(format!("repeat the import with --idempotency-key {key}")));
        }
        Err(error) if is_overtaken(&error) => return Err(error.context("nothing was imported")),
        Err(error) if options.idempotency_key.is_none() || options.dry_run => return Err(error),
        Err(error) => {
            let task = identity.find_original_task(submitter, error).await?;
            print_outcome(options, index_uid, &task, start_time);
            return Ok(());
        }
    };
    print_outcome(options, index_uid, &task, start_time);
    if let Some(index) = index.filter(|_| options.skips_creation())
        && task["details"]["indexedDocuments"].as_u64() < Some(rows.accepted.len() as u64)
    {
        preview::print_unknown_rows(&index, &rows).await?;
    }
    Ok(())
}

async fn read_checked_rows(
    options: &ImportOptions,
    index_uid: &str,
    index: Option<&StoredIndex<'_>>,
    source: &Source,
) -> Result<Rows> {
    ensure!(
        index.is_some() || !options.update,
        "the index `{index_uid}` does not exist, so --update has nothing to change"
    );
    if let Some(StoredIndex { primary_key: Some(stored_key), has_primary_key: true, .. }) = index
        && let Some(key) = &options.primary_key
    {
        ensure!(
            key == stored_key,
            "nothing was imported, because --primary-key is `{key}`, and the index already has the \
             primary key `{stored_key}`; to rename the column, pass --map '{key}={stored_key}'"
        );
    }
    let unit = if source.sheet.is_some() { "row" } else { "line" };
    if let Some(index) = index {
        title::check_title_ids(&source.title, index, unit).await?;
    }
    title::print_title(&source.title, unit);
    let rows = columns::read_matched_rows(source, options, index).await?;
    report_rejects(options, &rows)?;
    if let Some(index) = index.filter(|_| !options.update && !options.replace) {
        erasure::check_replacement(index, &rows).await?;
    }
    if let Some(index) = index.filter(|index| options.update && index.has_excluded_attributes) {
        erasure::check_partly_excluded_objects(index, &rows).await?;
    }
    Ok(rows)
}

fn print_outcome(options: &ImportOptions, index_uid: &str, task: &Value, start_time: Instant) {
    let get_count = |name: &str| task["details"][name].as_u64().unwrap_or(0);
    println!(
        "Imported {} documents into `{index_uid}` as task {} in {:.1} s.",
        get_count("indexedDocuments"),
        task["uid"],
        start_time.elapsed().as_secs_f64()
    );
    if options.delete_missing {
        println!(
            "Deleted {} documents that the file does not list.",
            get_count("deletedDocuments")
        );
    }
    if let outdated_count @ 1.. = get_count("outdatedDocuments") {
        println!("Skipped all or part of {outdated_count} rows that are older than the index.");
    }
}

/// Fails if a row is invalid, unless the options allow skipping it.
fn report_rejects(options: &ImportOptions, rows: &Rows) -> Result<()> {
    let count = rows.rejected.len();
    let messages = rows.rejected.iter().map(|row| format!("  {}", row.message));
    let Some(path) = &options.skip_invalid else {
        ensure!(
            count == 0,
            "nothing was imported, because {count} rows are invalid (--skip-invalid FILE imports the others):\n{}",
            Vec::from_iter(messages.take(MAX_LISTED_ROW_COUNT)).join("\n")
        );
        return Ok(());
    };
    let input_path = options.file.as_ref().and_then(|path| path.canonicalize().ok());
    if input_path.is_some() && path.canonicalize().ok() == input_path {
        bail!("--skip-invalid would overwrite the input file {}", path.display());
    }
    std::fs::write(path, rows.format_rejects())
        .with_context(|| format!("cannot write {}", path.display()))?;
    if count > 0 {
        eprintln!("Wrote {count} invalid rows to {}:", path.display());
        messages.for_each(|message| eprintln!("{message}"));
        ensure!(
            !options.delete_missing,
            "nothing was imported, because --delete-missing would delete the documents of those rows"
        );
        ensure!(!rows.accepted.is_empty(), "nothing was imported, because no row is valid");
    }
    Ok(())
}

/// Sends the file itself if no row was changed, because a CSV file is much smaller than its JSON.
fn build_request(
    options: &ImportOptions,
    index_uid: &str,
    source: Source,
    rows: &Rows,
) -> TaskRequest {
    let (format, charset, body) = if rows.equals_source() {
        (source.format, source.charset, source.bytes)
    } else if let Some(csv) =
        source.is_csv().then(|| encode_csv(&rows.accepted, &rows.primary_key)).flatten()
    {
        let format = match (source.format, ENCODED_FORMAT) {
            (DocumentFormat::StrictCsv { .. }, DocumentFormat::Csv { delimiter }) => {
                DocumentFormat::StrictCsv { delimiter }
            }
            _ => ENCODED_FORMAT,
        };
        (format, None, csv.into())
    } else {
        (DocumentFormat::Ndjson, None, rows.encode_ndjson().into())
    };
    let (media_type, delimiter) = match format {
        DocumentFormat::Json => ("application/json", None),
        DocumentFormat::Ndjson | DocumentFormat::StoredNdjson => ("application/x-ndjson", None),
        DocumentFormat::Csv { delimiter } | DocumentFormat::StrictCsv { delimiter } => {
            ("text/csv", delimiter)
        }
    };
    let parameters = [
        ("primaryKey", options.primary_key.clone()),
        ("csvDelimiter", delimiter.map(|byte| char::from(byte).into())),
        ("csvMode", matches!(format, DocumentFormat::StrictCsv { .. }).then(|| "strict".into())),
        ("skipCreation", options.skips_creation().then(|| "true".into())),
        ("deleteMissing", options.delete_missing.then(|| "true".into())),
        ("filter", options.filter.clone()),
        ("maxDeletedFraction", options.max_deleted_fraction.clone()),
        ("version", options.feed_version.clone()),
    ];
    let method = if options.update { Method::PUT } else { Method::POST };
    let path = format!("{}/documents", format_index_path(index_uid));
    let charset = charset.map(|label| format!("; charset={label}")).unwrap_or_default();
    let mut request = TaskRequest::new(method, path, format!("{media_type}{charset}"), body);
    request.parameters =
        parameters.into_iter().filter_map(|(name, value)| Some((name, value?))).collect();
    request
}

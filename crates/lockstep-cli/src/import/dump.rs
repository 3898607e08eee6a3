//! `lockstep import --meilisearch-dump`: loads the indexes, settings and keys of a dump.

use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use lockstep_ingest::payload::{RowOptions, read_payload_rows, read_row_id};
use lockstep_types::{ApiError, DocumentFormat};
use reqwest::{Method, StatusCode};
use serde_json::{Map, Value, json};

use super::dump_settings::{is_unset, remove_unsupported_settings};
use super::format_index_path;
use super::json_text::find_value;
use super::stored_index::{StoredIndex, get_status};
use crate::tasks::{TaskRequest, TaskSubmitter, is_rejection};

/// The format that every Meilisearch 1.x writes.
const DUMP_VERSION: &str = "V6";
const TASK_BYTES: usize = 200_000_000;

struct DumpImport<'a> {
    submitter: &'a TaskSubmitter<'a>,
    /// What could not be carried over.
    omissions: Vec<String>,
}

/// Reads the JSON values of a file. An absent file has none.
fn read_values(path: PathBuf) -> Result<impl Iterator<Item = Result<Value>>> {
    let file = path.exists().then(|| File::open(&path)).transpose()?;
    let values = file
        .into_iter()
        .flat_map(|file| serde_json::Deserializer::from_reader(BufReader::new(file)).into_iter());
    Ok(values.map(move |value| value.with_context(|| format!("cannot read {}", path.display()))))
}

fn read_value(path: PathBuf) -> Result<Value> {
    read_values(path)?.next().unwrap_or(Ok(Value::Null))
}

/// Fails if the checksum is wrong, which follows the end marker of the archive.
fn unpack_dump(path: &Path, directory: &Path) -> std::io::Result<()> {
    let mut archive = tar::Archive::new(flate2::read::MultiGzDecoder::new(File::open(path)?));
    archive.unpack(directory)?;
    std::io::copy(&mut archive.into_inner(), &mut std::io::sink()).map(drop)
}

/// Fails if the cluster would refuse the NDJSON `line`, and with it the other documents of its task.
fn check_document(line: &[u8], primary_key: Option<&str>) -> Result<(), ApiError> {
    let (format, mut result) = (DocumentFormat::Ndjson, Ok(()));
    read_payload_rows(&RowOptions::new(format), line, |row| {
        let check_id = |document| match primary_key {
            Some(key) => read_row_id(format, document, key).map(drop),
            None => Ok(()),
        };
        result = result.clone().and(row.document.and_then(check_id));
    })?;
    result
}

fn find_id_json<'a>(line: &'a [u8], primary_key: Option<&str>) -> Option<&'a str> {
    Some(find_value(serde_json::from_slice(line).ok()?, primary_key?)?.get())
}

pub(super) async fn import_dump(submitter: &TaskSubmitter<'_>, path: &Path) -> Result<()> {
    let temporary_directory = tempfile::tempdir()?;
    let directory = temporary_directory.path();
    unpack_dump(path, directory).with_context(|| {
        format!("cannot unpack {} into {}", path.display(), directory.display())
    })?;
    let version = read_value(directory.join("metadata.json"))?["dumpVersion"].take();
    ensure!(
        version == DUMP_VERSION,
        "the dump has version {version}, expected {DUMP_VERSION}: create it with Meilisearch 1.0 or later"
    );

    let mut indexes = Vec::new();
    for entry in std::fs::read_dir(directory.join("indexes")).into_iter().flatten() {
        let index_directory = entry?.path();
        let metadata = read_value(index_directory.join("metadata.json"))?;
        let uid = metadata["uid"].as_str().context("an index of the dump has no uid")?.to_owned();
        ensure!(
            StoredIndex::fetch(submitter, &uid, false).await?.is_none(),
            "nothing was imported, because the index `{uid}` exists; delete it first"
        );
        indexes.push((uid, metadata, index_directory));
    }
    indexes.sort_by(|left, right| left.0.cmp(&right.0));
    let mut import = DumpImport { submitter, omissions: Vec::new() };
    for (uid, metadata, index_directory) in &indexes {
        let result = import.load_index(uid, &metadata["primaryKey"], index_directory).await;
        result.with_context(|| format!("cannot import the index `{uid}`"))?;
    }
    import.load_keys(directory).await?;
    import.list_other_content(directory)?;
    println!("Not carried over:");
    import.omissions.iter().for_each(|omission| println!("  {omission}"));
    Ok(())
}

impl DumpImport<'_> {
    async fn load_index(&mut self, uid: &str, primary_key: &Value, directory: &Path) -> Result<()> {
        let path = format_index_path(uid);
        let creation = json!({"uid": uid, "primaryKey": primary_key});
        self.submitter
            .run_task(&TaskRequest::from_json(Method::POST, "/indexes".into(), &creation))
            .await?;

        let settings = serde_json::from_value(read_value(directory.join("settings.json"))?)?;
        self.load_settings(uid, settings).await?;

        let mut reader = BufReader::new(File::open(directory.join("documents.jsonl"))?);
        let (mut document_count, mut line_count) = (0, 0);
        while !reader.fill_buf()?.is_empty() {
            let (mut body, mut line) = (Vec::new(), Vec::new());
            while body.len() < TASK_BYTES && reader.read_until(b'\n', &mut line)? > 0 {
                line_count += 1;
                match check_document(&line, primary_key.as_str()) {
                    Ok(()) => body.extend_from_slice(&line),
                    Err(error) => self.omissions.push(format!(
                        "the document {:.600} of `{uid}`, in line {line_count} of its \
                         documents.jsonl: {error}",
                        find_id_json(&line, primary_key.as_str()).unwrap_or("without an id")
                    )),
                }
                line.clear();
            }
            if body.is_empty() {
                break;
            }
            let content_type = "application/x-ndjson".to_owned();
            let request = TaskRequest::new(
                Method::POST,
                format!("{path}/documents"),
                content_type,
                body.into(),
            );
            let task = self.submitter.run_task(&request).await?;
            document_count += task["details"]["indexedDocuments"].as_u64().unwrap_or(0);
        }
        println!("Imported {document_count} documents into `{uid}`.");
        Ok(())
    }

    async fn load_settings(&mut self, uid: &str, mut settings: Map<String, Value>) -> Result<()> {
        let mut omissions = remove_unsupported_settings(&mut settings);
        if self.submit_settings(uid, settings.clone().into()).await?.is_some() {
            // The other settings decide which synonyms are valid.
            let synonyms = settings.shift_remove_entry("synonyms");
            for (name, value) in settings.into_iter().chain(synonyms) {
                let refusal = self.submit_settings(uid, json!({ &name: value })).await?;
                omissions.extend(refusal.map(|error| (format!("the setting `{name}`"), error)));
            }
        }
        let describe = |(subject, cause)| format!("{subject} of `{uid}`: {cause}");
        self.omissions.extend(omissions.into_iter().map(describe));
        Ok(())
    }

    /// Returns the cause if the cluster refuses the content of `settings`.
    async fn submit_settings(&self, uid: &str, settings: Value) -> Result<Option<String>> {
        let path = format!("{}/settings", format_index_path(uid));
        let result =
            self.submitter.run_task(&TaskRequest::from_json(Method::PATCH, path, &settings)).await;
        let Err(error) = result else { return Ok(None) };
        match get_status(&error) {
            Some(StatusCode::BAD_REQUEST | StatusCode::PAYLOAD_TOO_LARGE) => {
                Ok(Some(error.to_string()))
            }
            _ => Err(error),
        }
    }

    /// A key's value derives from its uid and the master key, as in Meilisearch.
    async fn load_keys(&mut self, directory: &Path) -> Result<()> {
        let mut key_count = 0;
        for key in read_values(directory.join("keys.jsonl"))? {
            let key = key?;
            let body = json!({
                "uid": key["uid"], "name": key["name"], "description": key["description"],
                "actions": key["actions"], "indexes": key["indexes"], "expiresAt": key["expires_at"],
            });
            match self.submitter.fetch_json(Method::POST, "/keys", Some(&body)).await {
                Ok(_) => key_count += 1,
                Err(error) if is_rejection(&error) => {
                    self.omissions
                        .push(format!("the key {} ({}): {error}", key["uid"], key["name"]));
                }
                Err(error) => return Err(error),
            }
        }
        println!(
            "Imported {key_count} keys. They keep their values if the master key is the same."
        );
        Ok(())
    }

    fn list_other_content(&mut self, directory: &Path) -> Result<()> {
        let mut finished_count = 0;
        for task in read_values(directory.join("tasks/queue.jsonl"))? {
            let task = task?;
            if task["finishedAt"].is_null() && task["type"].get("dumpCreation").is_none() {
                let (uid, index) = (&task["uid"], &task["indexUid"]);
                self.omissions
                    .push(format!("the unfinished task {uid} of the index {index}: send it again"));
            } else {
                finished_count += 1;
            }
        }
        self.omissions.push(format!(
            "the history of {finished_count} tasks, and the times of indexes and keys"
        ));
        for name in ["experimental-features", "webhooks", "network"] {
            if !is_unset(&read_value(directory.join(name).with_extension("json"))?) {
                self.omissions.push(format!("the configuration in {name}.json"));
            }
        }
        Ok(())
    }
}

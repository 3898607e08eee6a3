//! `lockstep import --meilisearch-dump`: carries each part of a dump over as Meilisearch served it, or
//! lists it. Only a failure of the cluster ends the import early.

use std::fs::File;
use std::io::BufReader;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use jiff::Timestamp;
use reqwest::{Method, StatusCode};
use serde_json::{Map, Value, json};

use super::dump_settings::{is_unset, remove_unsupported_settings};
use super::format_index_path;
use super::stored_index::get_status;
use crate::create_progress_bar;
use crate::restore_requests::find_resource;
use crate::tasks::{TaskRequest, TaskSubmitter, is_rejection, retry_overtaken_write};

/// The format that every Meilisearch 1.x writes.
const DUMP_VERSION: &str = "V6";
/// Holds the search rules as documents, since Meilisearch 1.50.
pub(super) const RULES_INDEX_DIRECTORY: &str = "indexes/.meili_dsr";
/// Holds a file for each search rule, before Meilisearch 1.50.
pub(super) const RULE_FILES_DIRECTORY: &str = "dynamic-search-rules";
/// The entries of a dump that are loaded, or listed as the history.
const KNOWN_ENTRIES: [&str; 7] = [
    "metadata.json",
    "instance_uid.uuid",
    "indexes",
    "keys.jsonl",
    "tasks",
    "batches",
    RULE_FILES_DIRECTORY,
];

pub(super) struct DumpImport<'a> {
    pub submitter: &'a TaskSubmitter<'a>,
    /// What could not be carried over.
    pub omissions: Vec<String>,
    /// The import's last task. A later one is another client's.
    last_task_uid: Option<u64>,
}

/// Why the cluster has not applied the content of a task.
pub(super) struct Refusal {
    pub cause: String,
    pub is_too_large: bool,
}

/// Reads the JSON values of a file. An absent file has none.
pub(super) fn read_values(path: PathBuf) -> Result<impl Iterator<Item = Result<Value>>> {
    let file = path.exists().then(|| File::open(&path)).transpose()?;
    let values = file
        .into_iter()
        .flat_map(|file| serde_json::Deserializer::from_reader(BufReader::new(file)).into_iter());
    Ok(values.map(move |value| value.with_context(|| format!("cannot read {}", path.display()))))
}

pub(super) fn read_value(path: PathBuf) -> Result<Value> {
    read_values(path)?.next().unwrap_or(Ok(Value::Null))
}

/// Fails if the checksum is wrong, which follows the end marker of the archive.
fn unpack_dump(path: &Path, directory: &Path) -> std::io::Result<()> {
    let mut archive = tar::Archive::new(flate2::read::MultiGzDecoder::new(File::open(path)?));
    archive.unpack(directory)?;
    std::io::copy(&mut archive.into_inner(), &mut std::io::sink()).map(drop)
}

/// Returns the sorted entries of `directory`, without the metadata files that macOS adds. An absent
/// directory has none.
pub(super) fn list_entries(directory: &Path) -> Result<Vec<PathBuf>> {
    let mut paths = Vec::new();
    for entry in std::fs::read_dir(directory).into_iter().flatten() {
        let entry = entry?;
        let name = entry.file_name();
        if !name.as_encoded_bytes().starts_with(b"._") && name != ".DS_Store" {
            paths.push(entry.path());
        }
    }
    paths.sort();
    Ok(paths)
}

fn get_entry_name(path: &Path) -> String {
    path.file_name().unwrap_or_default().to_string_lossy().into_owned()
}

/// Returns `None` also if `path` has a uid that the cluster does not accept.
async fn find_dumped_resource(submitter: &TaskSubmitter<'_>, path: &str) -> Result<Option<Value>> {
    match find_resource(submitter, path).await {
        Err(error) if get_status(&error) == Some(StatusCode::BAD_REQUEST) => Ok(None),
        result => result,
    }
}

/// Whether the key `stored` of the cluster has the name and the permissions of the request `body`.
fn is_same_key(stored: &Value, body: &Value) -> bool {
    let parse_expiry = |key: &Value| {
        let time = key["expiresAt"].as_str()?.parse::<Timestamp>().ok()?;
        Some(time.as_microsecond())
    };
    ["name", "actions", "indexes", "excludeAttributes", "priceLists"]
        .iter()
        .all(|name| stored[name] == body[name])
        && parse_expiry(stored) == parse_expiry(body)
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

    let mut import = DumpImport { submitter, omissions: Vec::new(), last_task_uid: None };
    let mut indexes = Vec::new();
    for path in list_entries(&directory.join("indexes"))? {
        if path.ends_with(RULES_INDEX_DIRECTORY) {
            continue;
        }
        let metadata = read_value(path.join("metadata.json")).unwrap_or_default();
        let Some(uid) = metadata["uid"].as_str().map(str::to_owned) else {
            let name = get_entry_name(&path);
            import.omissions.push(format!("indexes/{name}: its metadata.json has no `uid`"));
            continue;
        };
        ensure!(
            find_dumped_resource(submitter, &format_index_path(&uid)).await?.is_none(),
            "nothing was imported, because the index `{uid}` exists; delete it first"
        );
        indexes.push((uid, metadata, path));
    }
    import.last_task_uid = import.fetch_last_task_uid("").await?;
    let result = import.load_content(directory, &indexes).await;
    if result.is_ok() || !import.omissions.is_empty() {
        println!("Not carried over:");
        import.omissions.iter().for_each(|omission| println!("  {omission}"));
    }
    result
}

impl DumpImport<'_> {
    /// `indexes` has the uid, the metadata and the directory of each index.
    async fn load_content(
        &mut self,
        directory: &Path,
        indexes: &[(String, Value, PathBuf)],
    ) -> Result<()> {
        const ADVICE: &str = "To repeat the import, delete the indexes that it has created";
        let uids = Vec::from_iter(indexes.iter().map(|(uid, ..)| uid));
        for (position, (uid, metadata, path)) in indexes.iter().enumerate() {
            self.load_index(uid, &metadata["primaryKey"], path).await.with_context(|| {
                format!(
                    "the import has loaded the indexes {:?}, and stopped in `{uid}`, which is \
                     incomplete. It has not loaded the indexes {:?}, the keys and the search rules. \
                     {ADVICE}",
                    &uids[..position],
                    &uids[position + 1..]
                )
            })?;
        }
        let describe_stop = |missing_parts| {
            format!("the import has loaded every index, but not {missing_parts}. {ADVICE}")
        };
        let result = self.load_keys(directory).await;
        result.with_context(|| describe_stop("all keys and search rules"))?;
        self.load_rules(directory).await.with_context(|| describe_stop("all search rules"))?;
        if let Err(error) = self.list_tasks(directory) {
            self.omissions.push(format!("the tasks: {error:#}"));
        }
        self.list_unknown_entries(directory)
    }

    /// `filter` has parameters of `GET /tasks`.
    async fn fetch_last_task_uid(&self, filter: &str) -> Result<Option<u64>> {
        let path = format!("/tasks?limit=1&{filter}");
        Ok(self.submitter.fetch_json(Method::GET, &path, None).await?["from"].as_u64())
    }

    /// Returns the task once it has succeeded. `conflict_filter` has the parameters of `GET /tasks`
    /// that select the tasks which `request` could revert.
    pub async fn run_task(
        &mut self,
        request: &TaskRequest,
        conflict_filter: &str,
    ) -> Result<Result<Value, Refusal>> {
        let progress = create_progress_bar(request.body.len() as u64)?;
        let submission = retry_overtaken_write(
            async || self.submitter.submit_task(request, &progress).await,
            async || Ok(self.fetch_last_task_uid(conflict_filter).await? <= self.last_task_uid),
        );
        let uid = match submission.await {
            Ok(uid) => uid,
            Err(error) => {
                let is_too_large = get_status(&error) == Some(StatusCode::PAYLOAD_TOO_LARGE);
                return match is_too_large || get_status(&error) == Some(StatusCode::BAD_REQUEST) {
                    true => Ok(Err(Refusal { cause: error.to_string(), is_too_large })),
                    false => Err(error),
                };
            }
        };
        self.last_task_uid = Some(uid);
        let task = self.submitter.wait_until_finished(uid).await?;
        progress.finish_and_clear();
        ensure!(task["status"] != "canceled", "task {uid} was canceled");
        Ok(match task["error"]["message"].as_str() {
            Some(cause) => Err(Refusal { cause: cause.to_owned(), is_too_large: false }),
            None => Ok(task),
        })
    }

    async fn load_index(&mut self, uid: &str, primary_key: &Value, directory: &Path) -> Result<()> {
        let creation = json!({"uid": uid, "primaryKey": primary_key});
        let request = TaskRequest::from_json(Method::POST, "/indexes".into(), &creation);
        if let Err(Refusal { cause, .. }) =
            self.run_task(&request, &format!("indexUids={uid}")).await?
        {
            self.omissions.push(format!("the index `{uid}`: {cause}"));
            return Ok(());
        }
        let settings = read_value(directory.join("settings.json"));
        match settings.and_then(|settings| Ok(serde_json::from_value(settings)?)) {
            Ok(settings) => self.load_settings(uid, settings).await?,
            Err(error) => self.omissions.push(format!("the settings of `{uid}`: {error:#}")),
        }
        self.load_documents(uid, primary_key.as_str(), &directory.join("documents.jsonl")).await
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
    async fn submit_settings(&mut self, uid: &str, settings: Value) -> Result<Option<String>> {
        let path = format!("{}/settings", format_index_path(uid));
        let request = TaskRequest::from_json(Method::PATCH, path, &settings);
        let result = self.run_task(&request, &format!("indexUids={uid}")).await?;
        Ok(result.err().map(|refusal| refusal.cause))
    }

    /// A key's value derives from its uid and the master key, as in Meilisearch.
    async fn load_keys(&mut self, directory: &Path) -> Result<()> {
        let mut key_count = 0;
        for key in read_values(directory.join("keys.jsonl"))? {
            let key = match key {
                Ok(key) => key,
                Err(error) => {
                    self.omissions.push(format!("the remaining keys: {error:#}"));
                    break;
                }
            };
            let body = json!({
                "uid": key["uid"], "name": key["name"], "description": key["description"],
                "actions": key["actions"], "indexes": key["indexes"], "expiresAt": key["expires_at"],
            });
            match self.submitter.fetch_json(Method::POST, "/keys", Some(&body)).await {
                Ok(_) => key_count += 1,
                // An attempt without a response has created it.
                Err(error)
                    if get_status(&error) == Some(StatusCode::CONFLICT)
                        && self.has_key(&body).await? =>
                {
                    key_count += 1
                }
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

    /// Returns false if the import's own key may not read keys.
    async fn has_key(&self, body: &Value) -> Result<bool> {
        let path = format!("/keys/{}", body["uid"].as_str().unwrap_or_default());
        match self.submitter.fetch_json(Method::GET, &path, None).await {
            Err(error) if is_rejection(&error) => Ok(false),
            result => Ok(is_same_key(&result?, body)),
        }
    }

    fn list_tasks(&mut self, directory: &Path) -> Result<()> {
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
        Ok(())
    }

    fn list_unknown_entries(&mut self, directory: &Path) -> Result<()> {
        for path in list_entries(directory)? {
            let name = get_entry_name(&path);
            let is_empty = || match path.is_dir() {
                true => list_entries(&path).is_ok_and(|entries| entries.is_empty()),
                false => read_value(path.clone()).is_ok_and(|value| is_unset(&value)),
            };
            if !KNOWN_ENTRIES.contains(&name.as_str()) && !is_empty() {
                self.omissions.push(format!("the configuration in {name}"));
            }
        }
        Ok(())
    }
}

//! Recognizes the task of an interrupted import. The checks and the request of an import depend on the
//! stored documents, so its repetition can fail or differ although the file and the options are equal.

use anyhow::{Context, Result};
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use reqwest::Method;
use serde_json::{Value, json};

use super::ImportOptions;
use super::source::Source;
use crate::tasks::{TaskRequest, TaskSubmitter};

pub(super) struct ImportIdentity {
    pub idempotency_key: String,
    /// `import-` and a hash of the file and of the options that decide its effect.
    fingerprint: String,
}

impl ImportIdentity {
    pub fn new(options: &ImportOptions, source: &Source) -> Self {
        let effect = json!([
            [&options.index, &options.primary_key, &options.filter, &options.feed_version],
            [options.update, options.create_missing, options.delete_missing],
            [&options.max_deleted_fraction, &source.charset],
            options.map,
            source.format,
        ]);
        let mut hasher = blake3::Hasher::new();
        let hash = hasher.update(effect.to_string().as_bytes()).update(&source.bytes).finalize();
        let fingerprint = format!("import-{:.16}", hash.to_hex().as_str());
        let generate_key = || format!("{fingerprint}{:032x}", rand::random::<u128>());
        let idempotency_key = options.idempotency_key.clone().unwrap_or_else(generate_key);
        Self { idempotency_key, fingerprint }
    }

    /// A generated idempotency key begins with the fingerprint. The task of any other records it.
    fn has_generated_key(&self) -> bool {
        self.idempotency_key.starts_with(&self.fingerprint)
    }

    pub fn label_request(&self, mut request: TaskRequest) -> TaskRequest {
        request.idempotency_key.clone_from(&self.idempotency_key);
        if !self.has_generated_key() {
            request.parameters.push(("customMetadata", self.fingerprint.clone()));
        }
        request
    }

    /// Returns the task of an earlier run of this import once it has succeeded. Without such a task,
    /// returns `error`, which has ended this run.
    pub async fn find_original_task(
        &self,
        submitter: &TaskSubmitter<'_>,
        error: anyhow::Error,
    ) -> Result<Value> {
        let key = utf8_percent_encode(&self.idempotency_key, NON_ALPHANUMERIC);
        let path = format!("/tasks?idempotencyKey={key}");
        let page = submitter.fetch_json(Method::GET, &path, None).await.with_context(|| {
            format!("an earlier run may have imported the file, and this one has failed: {error:#}")
        })?;
        let task = &page["results"][0];
        match task["uid"].as_u64() {
            None => Err(error),
            Some(uid) if self.has_generated_key() || task["customMetadata"] == self.fingerprint => {
                submitter.wait_for_task(uid).await
            }
            Some(uid) => Err(error.context(format!(
                "an earlier run with this --idempotency-key has registered task {uid}, whose status \
                 is {}; its file or options may have been different, and this run has failed",
                task["status"]
            ))),
        }
    }
}

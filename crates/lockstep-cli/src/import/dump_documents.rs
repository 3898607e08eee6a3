//! Uploads the documents of one index of a Meilisearch dump, in parts that the cluster accepts.

use std::fs::File;
use std::io::{BufRead, BufReader};
use std::ops::Range;
use std::path::Path;

use anyhow::Result;
use bytes::Bytes;
use lockstep_ingest::document::{RawField, iterate_fields};
use lockstep_ingest::payload::{RowOptions, read_payload_rows, read_row_id};
use lockstep_types::{ApiError, DocumentFormat};
use reqwest::Method;

use super::dump::{DumpImport, Refusal};
use super::format_index_path;
use super::json_text::find_value;
use crate::tasks::TaskRequest;

const TASK_BYTES: usize = 200_000_000;
/// After this many refusals of its content, a part of an index is listed whole instead of being halved.
const MAX_REFUSAL_COUNT: usize = 500;
/// Meilisearch writes the embeddings into this field of a dump, and neither searches nor returns it.
const VECTORS_FIELD: &str = "_vectors";

/// A document in an NDJSON body.
struct Record {
    line_number: usize,
    offsets: Range<usize>,
}

struct IndexUpload<'a> {
    uid: &'a str,
    primary_key: Option<&'a str>,
    /// The cluster has refused a body of this size as too large.
    refused_bytes: usize,
    refusal_count: usize,
    document_count: u64,
}

impl IndexUpload<'_> {
    fn describe_document(&self, line: &[u8], line_number: usize) -> String {
        let find_id = || find_value(serde_json::from_slice(line).ok()?, self.primary_key?);
        format!(
            "the document {:.600} of `{}`, in line {line_number} of its documents.jsonl",
            find_id().map_or("without an id", |id| id.get()),
            self.uid
        )
    }
}

/// Appends the document of the NDJSON `line` to `body`, and returns whether it has omitted embeddings.
/// Fails if the cluster would refuse it, and with it the other documents of its task.
fn append_document(
    line: &[u8],
    primary_key: Option<&str>,
    body: &mut Vec<u8>,
) -> Result<bool, ApiError> {
    let (format, mut result) = (DocumentFormat::Ndjson, Ok(false));
    read_payload_rows(&RowOptions::new(format), line, |row| {
        result = result.clone().and(row.document).and_then(|document| {
            primary_key.map(|key| read_row_id(format, document, key)).transpose()?;
            let is_vectors = |field: &RawField| field.name() == VECTORS_FIELD;
            let has_vectors = document.contains(VECTORS_FIELD)
                && iterate_fields(document).any(|it| is_vectors(&it));
            if has_vectors {
                let mut output = vec![b'{'];
                let fields = iterate_fields(document).filter(|field| !is_vectors(field));
                fields.for_each(|field| field.append_to(&mut output));
                body.extend(output);
                body.push(b'}');
            } else {
                body.extend_from_slice(document.as_bytes());
            }
            body.push(b'\n');
            Ok(has_vectors)
        });
    })?;
    result
}

impl DumpImport<'_> {
    pub(super) async fn load_documents(
        &mut self,
        uid: &str,
        primary_key: Option<&str>,
        path: &Path,
    ) -> Result<()> {
        let mut reader = match File::open(path) {
            Ok(file) => BufReader::new(file),
            Err(error) => {
                self.omissions.push(format!("the documents.jsonl of `{uid}`: {error}"));
                return Ok(());
            }
        };
        let mut upload = IndexUpload {
            uid,
            primary_key,
            refused_bytes: usize::MAX,
            refusal_count: 0,
            document_count: 0,
        };
        let (mut line_number, mut embedded_count) = (0, 0);
        while !reader.fill_buf()?.is_empty() {
            let (mut body, mut records, mut line) = (Vec::new(), Vec::new(), Vec::new());
            while body.len() < TASK_BYTES && reader.read_until(b'\n', &mut line)? > 0 {
                line_number += 1;
                let start = body.len();
                match append_document(&line, primary_key, &mut body) {
                    Ok(has_vectors) => embedded_count += usize::from(has_vectors),
                    Err(error) => {
                        let subject = upload.describe_document(&line, line_number);
                        self.omissions.push(format!("{subject}: {error}"));
                    }
                }
                if body.len() > start {
                    records.push(Record { line_number, offsets: start..body.len() });
                }
                line.clear();
            }
            self.upload_records(&mut upload, body.into(), &records).await?;
        }
        if embedded_count > 0 {
            self.omissions.push(format!(
                "the embeddings in `{VECTORS_FIELD}` of {embedded_count} documents of `{uid}`"
            ));
        }
        println!("Imported {} documents into `{uid}`.", upload.document_count);
        Ok(())
    }

    /// Sends `records` in their order. A part that the cluster refuses is halved.
    async fn upload_records(
        &mut self,
        upload: &mut IndexUpload<'_>,
        body: Bytes,
        records: &[Record],
    ) -> Result<()> {
        let (uid, mut pending_parts) = (upload.uid, vec![records]);
        while let Some(part) = pending_parts.pop() {
            let (Some(first), Some(last)) = (part.first(), part.last()) else { continue };
            let bytes = body.slice(first.offsets.start..last.offsets.end);
            if part.len() == 1 || bytes.len() < upload.refused_bytes {
                let path = format!("{}/documents", format_index_path(uid));
                let content_type = "application/x-ndjson".to_owned();
                let request = TaskRequest::new(Method::POST, path, content_type, bytes.clone());
                let Refusal { cause, is_too_large } =
                    match self.run_task(&request, &format!("indexUids={uid}")).await? {
                        Ok(task) => {
                            let count = task["details"]["indexedDocuments"].as_u64();
                            upload.document_count += count.unwrap_or(0);
                            continue;
                        }
                        Err(refusal) => refusal,
                    };
                upload.refusal_count += usize::from(!is_too_large);
                if part.len() == 1 {
                    let subject = upload.describe_document(&bytes, first.line_number);
                    self.omissions.push(format!("{subject}: {cause}"));
                    continue;
                } else if is_too_large {
                    upload.refused_bytes = bytes.len();
                } else if upload.refusal_count > MAX_REFUSAL_COUNT {
                    self.omissions.push(format!(
                        "the documents of `{uid}` in lines {} to {} of its documents.jsonl: {cause}",
                        first.line_number, last.line_number
                    ));
                    continue;
                }
            }
            let (first_half, second_half) = part.split_at(part.len() / 2);
            pending_parts.extend([second_half, first_half]);
        }
        Ok(())
    }
}

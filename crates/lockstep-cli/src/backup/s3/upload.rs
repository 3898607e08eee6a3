//! Uploads one file, in parts if it is large.
//!
//! `uploads/<hash>` names an unfinished multipart upload and its stored parts. A later attempt, also of
//! another process, skips each part whose bytes are the same.

use std::collections::{BTreeMap, VecDeque};
use std::io::ErrorKind;

use bytes::Bytes;
use lockstep_cluster::backup::{BackupCatalog, BackupError, FileOutput};
use lockstep_types::{Digest, IndexFile};
use object_store::multipart::{MultipartStore, PartId};
use serde::{Deserialize, Serialize};

use super::bucket::{Bucket, Request, wait_for_request};
use super::deletions::UnconfirmedDeletions;

const MIN_PART_BYTES: u64 = 8 << 20;
/// The limit of S3.
const MAX_PART_COUNT: u64 = 10_000;
const MAX_CONCURRENT_PART_COUNT: usize = 4;
const UPLOADS_NAME: &str = BackupCatalog::UPLOADS_NAME;

#[derive(Serialize, Deserialize)]
struct Progress {
    upload_id: String,
    parts: BTreeMap<usize, StoredPart>,
}

#[derive(Serialize, Deserialize)]
struct StoredPart {
    hash: String,
    content_id: String,
}

pub struct Upload<'a> {
    bucket: &'a Bucket,
    file_name: String,
    progress_name: String,
    part_bytes: usize,
    buffer: Vec<u8>,
    /// `None` for a file of one part.
    progress: Option<Progress>,
    part_count: usize,
    requests: VecDeque<Request<(usize, StoredPart)>>,
}

fn is_missing<T>(result: &Result<T, BackupError>) -> bool {
    matches!(result, Err(BackupError::Io { source, .. }) if source.kind() == ErrorKind::NotFound)
}

fn read_progress(bucket: &Bucket, name: &str) -> Result<Option<Progress>, BackupError> {
    Ok(bucket.read_object(name)?.and_then(|object| serde_json::from_slice(&object.content).ok()))
}

/// Releases the parts of the unfinished uploads `hashes`, for which the server charges.
pub fn abort_uploads(
    bucket: &Bucket,
    deletions: &UnconfirmedDeletions,
    hashes: &[Digest],
) -> Result<(), BackupError> {
    for hash in hashes {
        let name = format!("{UPLOADS_NAME}/{hash}");
        if let Some(Progress { upload_id, .. }) = read_progress(bucket, &name)? {
            let result = bucket
                .run_request(&deletions.format_safe_name(*hash), async move |bucket, path| {
                    bucket.client.abort_multipart(&path, &upload_id).await
                });
            if !is_missing(&result) {
                result?;
            }
        }
        bucket.remove_object(&name)?;
    }
    Ok(())
}

impl<'a> Upload<'a> {
    pub fn start_upload(
        bucket: &'a Bucket,
        file: IndexFile,
        file_name: String,
    ) -> Result<Self, BackupError> {
        let part_bytes = MIN_PART_BYTES.max(file.size_bytes.div_ceil(MAX_PART_COUNT));
        let mut upload = Self {
            bucket,
            file_name,
            progress_name: format!("{UPLOADS_NAME}/{}", file.hash),
            part_bytes: part_bytes as usize,
            buffer: Vec::with_capacity(part_bytes.min(file.size_bytes) as usize),
            progress: None,
            part_count: 0,
            requests: VecDeque::new(),
        };
        if file.size_bytes <= part_bytes {
            return Ok(upload);
        }
        upload.progress = read_progress(bucket, &upload.progress_name)?;
        if upload.progress.is_none() {
            let upload_id = bucket.run_request(&upload.file_name, async |bucket, path| {
                bucket.client.create_multipart(&path).await
            })?;
            upload.progress = Some(Progress { upload_id, parts: BTreeMap::new() });
            upload.save_progress()?;
        }
        Ok(upload)
    }

    fn save_progress(&self) -> Result<(), BackupError> {
        let content = serde_json::to_vec(&self.progress).expect("the keys are integers");
        self.bucket.write_object(&self.progress_name, content.into())
    }

    /// Sends the buffer as the next part of a multipart upload.
    fn send_part(&mut self) -> Result<(), BackupError> {
        let Some(progress) = &mut self.progress else { return Ok(()) };
        let content =
            Bytes::from(std::mem::replace(&mut self.buffer, Vec::with_capacity(self.part_bytes)));
        let (part_index, hash) = (self.part_count, blake3::hash(&content).to_string());
        self.part_count += 1;
        if progress.parts.get(&part_index).is_some_and(|part| part.hash == hash) {
            return Ok(());
        }
        let upload_id = progress.upload_id.clone();
        self.requests.push_back(self.bucket.start_request(
            &self.file_name,
            async move |bucket, path| {
                let part = bucket.write_part(&path, &upload_id, part_index, content).await?;
                Ok((part_index, StoredPart { hash, content_id: part.content_id }))
            },
        ));
        self.wait_for_parts(MAX_CONCURRENT_PART_COUNT - 1)
    }

    fn wait_for_parts(&mut self, max_pending_count: usize) -> Result<(), BackupError> {
        while self.requests.len() > max_pending_count
            && let (Some(request), Some(progress)) = (self.requests.pop_front(), &mut self.progress)
        {
            let result = wait_for_request(request);
            if is_missing(&result) {
                // The server has aborted the upload, so the next attempt starts another.
                self.bucket.remove_object(&self.progress_name)?;
            }
            progress.parts.extend([result?]);
            if self.part_count.is_multiple_of(MAX_CONCURRENT_PART_COUNT) {
                self.save_progress()?;
            }
        }
        Ok(())
    }
}

impl Drop for Upload<'_> {
    fn drop(&mut self) {
        self.requests.iter().for_each(Request::abort);
    }
}

impl FileOutput for Upload<'_> {
    fn append_chunk(&mut self, mut chunk: &[u8]) -> Result<(), BackupError> {
        while self.progress.is_some() && self.buffer.len() + chunk.len() > self.part_bytes {
            let (head, rest) = chunk.split_at(self.part_bytes - self.buffer.len());
            self.buffer.extend_from_slice(head);
            self.send_part()?;
            chunk = rest;
        }
        self.buffer.extend_from_slice(chunk);
        Ok(())
    }

    fn finish_file(mut self: Box<Self>) -> Result<(), BackupError> {
        self.send_part()?;
        self.wait_for_parts(0)?;
        let Some(Progress { upload_id, parts }) = self.progress.take() else {
            return self
                .bucket
                .write_object(&self.file_name, std::mem::take(&mut self.buffer).into());
        };
        let parts = parts.into_values().map(|StoredPart { content_id, .. }| PartId { content_id });
        let (parts, aborted_id) = (Vec::from_iter(parts), upload_id.clone());
        let result = self.bucket.run_request(&self.file_name, async move |bucket, path| {
            bucket.client.complete_multipart(&path, &upload_id, parts).await.map(drop)
        });
        if result.is_err() {
            // The server may reject a recorded part, so the next attempt must not reuse any.
            drop(self.bucket.run_request(&self.file_name, async move |bucket, path| {
                bucket.client.abort_multipart(&path, &aborted_id).await
            }));
        }
        result.and(self.bucket.remove_object(&self.progress_name))
    }
}

//! The backup routes of a running cluster.

use std::cell::Cell;
use std::convert::Infallible;
use std::time::Duration;

use anyhow::{Result, ensure};
use bytes::Bytes;
use lockstep_cluster::backup::{
    ArchivePage, BackupDirectory, BackupError, BackupLocation, BackupManifest,
    CLIENT_VERSION_HEADER, UNFINISHED_TASK_HEADER, decode_record,
};
use lockstep_types::versions::ENGINE_VERSION;
use lockstep_types::{BatchUid, IndexFile, TaskUid};
use reqwest::{Method, RequestBuilder};
use serde_json::Value;
use tokio::sync::mpsc;
use tokio::task::spawn_blocking;

use super::RETRY_INTERVAL;
use crate::Client;

const MIN_REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
/// A node closes a backup after 10 minutes without a request.
const RENEWAL_INTERVAL: Duration = Duration::from_secs(60);
const MAX_QUEUED_CHUNK_COUNT: usize = 2;
const MAX_REQUEST_TIMEOUT: Duration = Duration::from_secs(120);

pub struct RemoteCluster<'a> {
    client: &'a Client,
    /// That of the last request.
    url_index: Cell<usize>,
    request_timeout: Duration,
}

async fn fetch_bytes(request: RequestBuilder) -> Result<Bytes> {
    Ok(Client::send_request(request).await?.bytes().await?)
}

impl<'a> RemoteCluster<'a> {
    pub fn new(client: &'a Client) -> Self {
        Self { client, url_index: Cell::new(0), request_timeout: MAX_REQUEST_TIMEOUT }
    }

    /// Fits the timeout to work that took `duration`, so that a paused node is left soon. Each failure
    /// doubles it again.
    pub fn adapt_timeout(&mut self, duration: Duration) {
        self.request_timeout = (duration * 4).clamp(MIN_REQUEST_TIMEOUT, MAX_REQUEST_TIMEOUT);
    }

    /// Prints `error`, waits, and turns to the next URL.
    pub async fn report_failure(&mut self, error: &anyhow::Error) {
        eprintln!("Retrying: {error:#}");
        self.request_timeout = MAX_REQUEST_TIMEOUT.min(self.request_timeout * 2);
        tokio::time::sleep(RETRY_INTERVAL).await;
        self.client.skip_failed_url(self.url_index.get()).await;
    }

    pub async fn open_backup(&self) -> Result<BackupManifest> {
        let request = self.build_request(Method::POST, "backups");
        let bytes = fetch_bytes(request.header(CLIENT_VERSION_HEADER, ENGINE_VERSION)).await?;
        Ok(decode_record(&bytes, "the node's manifest")?)
    }

    /// Ignores errors, because a node closes an abandoned backup by itself.
    pub async fn close_backup(&self, location: &BackupLocation) {
        drop(fetch_bytes(self.build_location_request(Method::DELETE, location)).await);
    }

    pub async fn read_archive_page(
        &self,
        first_batch_uid: BatchUid,
        first_unfinished_uid: Option<TaskUid>,
        api_key_revision: Option<u64>,
    ) -> Result<ArchivePage> {
        let query = [("batch", Some(first_batch_uid)), ("keyRevision", api_key_revision)];
        let mut request = self.build_request(Method::GET, "archive").query(&query);
        if let Some(uid) = first_unfinished_uid {
            request = request.header(UNFINISHED_TASK_HEADER, uid);
        }
        let bytes = fetch_bytes(request.header(CLIENT_VERSION_HEADER, ENGINE_VERSION)).await?;
        Ok(decode_record(&bytes, "the node's archive page")?)
    }

    pub async fn update_backups(&self, update: Value) -> Result<Value> {
        let bytes = fetch_bytes(self.build_request(Method::POST, "archive").json(&update)).await?;
        Ok(serde_json::from_slice(&bytes)?)
    }

    pub async fn read_file(
        &self,
        location: &BackupLocation,
        file: IndexFile,
        mut append_chunk: impl AsyncFnMut(Bytes) -> Result<()>,
    ) -> Result<()> {
        let mut offset = 0;
        while offset < file.size_bytes {
            let query = [("file", file.hash.to_string()), ("offset", offset.to_string())];
            let request = self.build_location_request(Method::GET, location).query(&query);
            let chunk = fetch_bytes(request).await?;
            ensure!(!chunk.is_empty(), "the node's file {} is truncated", file.hash);
            offset += chunk.len() as u64;
            append_chunk(chunk).await?;
        }
        Ok(())
    }

    /// Keeps the backup at `location` open while the store is slow. Never returns.
    pub async fn run_renewals(&self, location: &BackupLocation) -> Infallible {
        loop {
            tokio::time::sleep(RENEWAL_INTERVAL).await;
            // Any read renews it, even one that names no file.
            drop(fetch_bytes(self.build_location_request(Method::GET, location)).await);
        }
    }

    /// Copies `file` unless `directory` holds it intact. Returns the number of copied bytes.
    pub async fn copy_file(
        &self,
        location: &BackupLocation,
        file: IndexFile,
        directory: &BackupDirectory,
        partial_name: &'static str,
    ) -> Result<u64> {
        // The store blocks, and must not stall the archive, which shares this thread.
        let (store, directory) = (directory.store.clone(), directory.clone());
        if spawn_blocking(move || store.has_file(file)).await? {
            return Ok(0);
        }
        let (sender, mut receiver) = mpsc::channel::<Bytes>(MAX_QUEUED_CHUNK_COUNT);
        let writing = spawn_blocking(move || {
            let mut writer = directory.create_file(file, partial_name)?;
            while let Some(chunk) = receiver.blocking_recv() {
                writer.append_chunk(&chunk)?;
            }
            writer.finish_file()
        });
        let send_chunk = async move |chunk| Ok(sender.send(chunk).await?);
        let reading = self.read_file(location, file, send_chunk).await;
        match writing.await? {
            // An incomplete or damaged copy from one node is no reason to give up.
            Err(error @ BackupError::Corrupt(_)) => reading.and(Err(anyhow::anyhow!("{error}")))?,
            result => result?,
        }
        Ok(file.size_bytes)
    }

    fn build_location_request(&self, method: Method, location: &BackupLocation) -> RequestBuilder {
        let request = self.build_request(method, &format!("backups/{}", location.id));
        request.query(&[("node", &location.node_name)])
    }

    fn build_request(&self, method: Method, route: &str) -> RequestBuilder {
        self.url_index.set(self.client.get_url_index());
        self.client
            .build_request(self.url_index.get(), method, &format!("/cluster/{route}"))
            .timeout(self.request_timeout)
    }
}

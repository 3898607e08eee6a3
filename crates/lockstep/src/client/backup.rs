//! `lockstep backup`: copies a backup from a running node to a directory.

use std::fs::{DirBuilder, File};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use lockstep_cluster::backup::{BackupDirectory, BackupManifest};
use lockstep_runtime::system::SystemDisk;
use reqwest::Method;

use super::{Client, ConnectionOptions, create_progress_bar};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(120);

#[derive(clap::Args)]
pub struct BackupOptions {
    /// Directory of the backup. An earlier backup in it is replaced, and its files are reused
    #[arg(value_name = "DIR")]
    output_directory: PathBuf,
    /// Accept a backup from a node that reaches no leader, and so may lack acknowledged tasks
    #[arg(long)]
    allow_stale: bool,
    #[command(flatten)]
    connection: ConnectionOptions,
}

/// A backup that the node at `node_index` of `--url` holds open.
struct RemoteBackup<'a> {
    client: &'a Client,
    node_index: usize,
    manifest: BackupManifest,
}

async fn fetch_bytes(
    client: &Client,
    node_index: usize,
    method: Method,
    suffix: &str,
) -> Result<Vec<u8>> {
    let request = client.build_request(node_index, method, &format!("/cluster/backups{suffix}"));
    Ok(Client::send_request(request.timeout(REQUEST_TIMEOUT)).await?.bytes().await?.into())
}

impl<'a> RemoteBackup<'a> {
    /// Uses the first node that can serve a backup.
    async fn open(client: &'a Client, node_count: usize) -> Result<Self> {
        let mut node_index = 0;
        loop {
            match fetch_bytes(client, node_index, Method::POST, "").await {
                Err(_) if node_index + 1 < node_count => node_index += 1,
                result => {
                    let manifest = BackupManifest::from_bytes(&result?)?;
                    return Ok(Self { client, node_index, manifest });
                }
            }
        }
    }

    async fn call_route(&self, method: Method, query: &str) -> Result<Vec<u8>> {
        fetch_bytes(self.client, self.node_index, method, &format!("/{}{query}", self.manifest.id))
            .await
    }

    /// Copies the files that `directory` lacks or holds corrupt.
    async fn copy_to(&self, mut directory: BackupDirectory, allow_stale: bool) -> Result<()> {
        ensure!(
            allow_stale || !self.manifest.is_stale,
            "the node reaches no leader and may lack acknowledged tasks; use another node, or --allow-stale"
        );
        let files = self.manifest.list_files();
        let total_bytes = files.iter().map(|file| file.size_bytes).sum();
        let progress = create_progress_bar(total_bytes)?;
        let mut copied_bytes = 0;
        for file in files {
            if directory.read_file(file).is_ok() {
                progress.inc(file.size_bytes);
                continue;
            }
            let mut writer = directory.create_file(file)?;
            while writer.get_written_bytes() < file.size_bytes {
                let query = format!("?file={}&offset={}", file.hash, writer.get_written_bytes());
                let chunk = self.call_route(Method::GET, &query).await?;
                ensure!(!chunk.is_empty(), "the node's file {} is truncated", file.hash);
                writer.append_chunk(&chunk)?;
                progress.inc(chunk.len() as u64);
            }
            writer.finish_file()?;
            copied_bytes += file.size_bytes;
        }
        directory.commit_manifest(&self.manifest)?;
        progress.finish_and_clear();
        println!("The backup is complete. Copied {copied_bytes} of {total_bytes} bytes.");
        Ok(())
    }
}

/// Refuses a directory that holds anything but a backup, whose files could be replaced.
fn lock_output_directory(path: &Path) -> Result<File> {
    DirBuilder::new().recursive(true).mode(0o700).create(path)?;
    let lock = File::open(path)?;
    lock.try_lock().context("another backup or a restore is using it")?;
    BackupDirectory::new(Arc::new(SystemDisk), path.to_owned()).check_entries()?;
    Ok(lock)
}

#[tokio::main(flavor = "current_thread")]
pub async fn create_backup(options: BackupOptions) -> Result<()> {
    let BackupOptions { output_directory, allow_stale, connection } = options;
    let _lock = lock_output_directory(&output_directory)
        .with_context(|| format!("cannot write a backup to {}", output_directory.display()))?;
    let node_count = connection.urls.len();
    let client = Client::new(connection)?;
    let backup = RemoteBackup::open(&client, node_count).await?;
    let directory = BackupDirectory::new(Arc::new(SystemDisk), output_directory);
    let result = backup.copy_to(directory, allow_stale).await;
    // The node closes an abandoned backup by itself.
    backup.call_route(Method::DELETE, "").await.ok();
    result
}

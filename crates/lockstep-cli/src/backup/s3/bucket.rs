//! Requests to the objects below one `s3://bucket/prefix`.

use std::io;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use lockstep_cluster::backup::BackupError;
use object_store::aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey};
use object_store::multipart::{MultipartStore, PartId};
use object_store::path::Path;
use object_store::{
    ClientConfigKey, ObjectMeta, ObjectStore, ObjectStoreExt, PutMode, PutPayload, RetryConfig,
    UpdateVersion,
};
use tokio::runtime::{Builder, Runtime};
use tokio::task::JoinHandle;

use super::upload_timeout::{RESPONSE_TIMEOUT, UploadTimeout};

const RETRY_TIMEOUT: Duration = Duration::from_secs(60);
/// Replaces the library's timeout of a whole request, which a slow link exceeds.
const TOTAL_TIMEOUT: &str = "7days";

/// Runs the requests, because their callers block, some of them on the thread of another runtime.
static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    let mut builder = Builder::new_multi_thread();
    builder.worker_threads(4).enable_all().build().expect("cannot start the threads for S3")
});

pub type Request<T> = JoinHandle<Result<T, BackupError>>;

pub fn wait_for_request<T>(request: Request<T>) -> Result<T, BackupError> {
    // Without `unconstrained`, a caller inside a runtime would wait forever once its budget is spent.
    futures::executor::block_on(tokio::task::unconstrained(request))
        .expect("a request has panicked")
}

/// An object's content, and the tag by which a write can require that it is unchanged.
#[derive(Clone)]
pub struct Object {
    pub content: Bytes,
    pub tag: Option<String>,
}

#[derive(Clone)]
pub struct Bucket {
    /// For requests without a large body. Each fails after [`RESPONSE_TIMEOUT`] without progress.
    pub client: AmazonS3,
    /// Like `client`, without retries. Its success shows that no attempt is still under way.
    pub single_attempt_client: AmazonS3,
    /// Has no read timeout, because that would include the time to send the body.
    upload_client: AmazonS3,
    upload_timeout: Arc<UploadTimeout>,
    prefix: Path,
    url: String,
}

impl Bucket {
    /// Takes the endpoint, the region and the credentials from the `AWS_*` variables.
    pub fn new(bucket_name: &str, prefix: Path) -> object_store::Result<Self> {
        let retry = RetryConfig { retry_timeout: RETRY_TIMEOUT, ..RetryConfig::default() };
        // Only an `AWS_ENDPOINT_URL` that begins with `http:` is without TLS.
        let builder = AmazonS3Builder::from_env().with_allow_http(true).with_retry(retry);
        let url = format!("s3://{bucket_name}/{prefix}").trim_end_matches('/').to_owned();
        let builder = (builder.with_bucket_name(bucket_name))
            .with_config(AmazonS3ConfigKey::Client(ClientConfigKey::Timeout), TOTAL_TIMEOUT);
        let upload_client = builder.clone().build()?;
        let read_timeout = format!("{}s", RESPONSE_TIMEOUT.as_secs());
        let builder = builder
            .with_config(AmazonS3ConfigKey::Client(ClientConfigKey::ReadTimeout), read_timeout);
        let client = builder.clone().build()?;
        let single_attempt_client =
            builder.with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() }).build()?;
        Ok(Self {
            client,
            single_attempt_client,
            upload_client,
            upload_timeout: Arc::default(),
            prefix,
            url,
        })
    }

    pub fn format_url(&self, name: &str) -> String {
        format!("{}/{name}", self.url)
    }

    pub fn build_path(&self, name: &str) -> Path {
        self.prefix.parts().chain(Path::from(name).parts()).collect()
    }

    /// Starts `send_request` with this bucket and the path of `name`.
    pub fn start_request<T: Send + 'static, F>(
        &self,
        name: &str,
        send_request: impl FnOnce(Self, Path) -> F,
    ) -> Request<T>
    where
        F: Future<Output = object_store::Result<T>> + Send + 'static,
    {
        let (url, request) =
            (self.format_url(name), send_request(self.clone(), self.build_path(name)));
        RUNTIME.spawn(async move {
            request.await.map_err(|error| {
                let kind = match error {
                    object_store::Error::NotFound { .. } => io::ErrorKind::NotFound,
                    _ => io::ErrorKind::Other,
                };
                // The message already includes each of its sources.
                BackupError::Io {
                    path: url.into(),
                    source: io::Error::new(kind, error.to_string()),
                }
            })
        })
    }

    pub fn run_request<T: Send + 'static, F>(
        &self,
        name: &str,
        send_request: impl FnOnce(Self, Path) -> F,
    ) -> Result<T, BackupError>
    where
        F: Future<Output = object_store::Result<T>> + Send + 'static,
    {
        wait_for_request(self.start_request(name, send_request))
    }

    pub fn read_object(&self, name: &str) -> Result<Option<Object>, BackupError> {
        self.run_request(name, async |bucket, path| match bucket.client.get(&path).await {
            Err(object_store::Error::NotFound { .. }) => Ok(None),
            result => {
                let response = result?;
                let tag = response.meta.e_tag.clone();
                Ok(Some(Object { content: response.bytes().await?, tag }))
            }
        })
    }

    pub fn write_object(&self, name: &str, content: PutPayload) -> Result<(), BackupError> {
        self.run_request(name, async |bucket, path| {
            let (byte_count, request) =
                (content.content_length(), bucket.upload_client.put(&path, content));
            bucket.upload_timeout.run_request(byte_count, request).await.map(drop)
        })
    }

    pub async fn write_part(
        &self,
        path: &Path,
        upload_id: &String,
        part_index: usize,
        content: Bytes,
    ) -> object_store::Result<PartId> {
        let byte_count = content.len();
        let request = self.upload_client.put_part(path, upload_id, part_index, content.into());
        self.upload_timeout.run_request(byte_count, request).await
    }

    /// Writes `name` unless it differs from `previous`, and returns `None` if it does. So a request that
    /// arrives after its timeout replaces no later content.
    pub fn replace_object(
        &self,
        name: &str,
        previous: Option<&Object>,
        content: Bytes,
    ) -> Result<Option<Object>, BackupError> {
        use object_store::Error::{AlreadyExists, Precondition};
        let mode = previous.map_or(PutMode::Create, |previous| {
            PutMode::Update(UpdateVersion { e_tag: previous.tag.clone(), version: None })
        });
        self.run_request(name, async |bucket, path| {
            let request = bucket.upload_client.put_opts(&path, content.clone().into(), mode.into());
            match bucket.upload_timeout.run_request(content.len(), request).await {
                Err(AlreadyExists { .. } | Precondition { .. }) => Ok(None),
                result => Ok(Some(Object { content, tag: result?.e_tag })),
            }
        })
    }

    /// Returns the sorted names of the objects and prefixes directly below `name`.
    pub fn list_names(&self, name: &str) -> Result<Vec<String>, BackupError> {
        let listing = self.run_request(name, async |bucket, path| {
            bucket.client.list_with_delimiter(Some(&path)).await
        })?;
        let parent = self.build_path(name);
        let objects = listing.objects.into_iter().map(|object| object.location);
        // A console's "create folder" writes an object with the name of the prefix itself.
        let paths = objects.chain(listing.common_prefixes).filter(|path| *path != parent);
        let mut names = Vec::from_iter(paths.filter_map(|path| Some(path.filename()?.to_owned())));
        names.sort();
        Ok(names)
    }

    pub fn list_objects(&self, name: &str) -> Result<Vec<ObjectMeta>, BackupError> {
        self.run_request(name, async |bucket, path| {
            bucket.client.list(Some(&path)).try_collect().await
        })
    }

    pub fn read_metadata(&self, name: &str) -> Result<ObjectMeta, BackupError> {
        self.run_request(name, async |bucket, path| bucket.client.head(&path).await)
    }

    pub fn remove_object(&self, name: &str) -> Result<(), BackupError> {
        self.run_request(name, async |bucket, path| bucket.client.delete(&path).await)
    }

    /// Removes the objects `names` directly below `parent`, many with each request.
    pub fn remove_objects(
        &self,
        client: &AmazonS3,
        parent: &str,
        names: Vec<String>,
    ) -> Result<(), BackupError> {
        let client = client.clone();
        self.run_request(parent, async move |_, parent| {
            let paths = futures::stream::iter(names).map(move |name| Ok(parent.clone().join(name)));
            client.delete_stream(paths.boxed()).map_ok(drop).try_collect().await
        })
    }
}

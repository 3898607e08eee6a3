//! The timeout of a request with a body. The client cannot see how much of a body has been sent, so the
//! timeout follows from the request's share of the slowest supported link.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep;

/// The longest wait for a response, or for its next bytes.
pub const RESPONSE_TIMEOUT: Duration = Duration::from_secs(30);
const MIN_LINK_BYTES_PER_SECOND: f64 = 125_000.0;
/// How often a request's share of the link is updated.
const SHARE_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct UploadTimeout {
    /// Has one further reference for each running request.
    requests: Arc<()>,
}

impl UploadTimeout {
    /// Runs `request`, whose body has `byte_count` bytes.
    pub async fn run_request<T>(
        &self,
        byte_count: usize,
        request: impl Future<Output = object_store::Result<T>>,
    ) -> object_store::Result<T> {
        let requests = self.requests.clone();
        let expiry = async {
            let mut remaining =
                Duration::from_secs_f64(byte_count as f64 / MIN_LINK_BYTES_PER_SECOND);
            while !remaining.is_zero() {
                let request_count = Arc::strong_count(&requests) as u32 - 1;
                let share = remaining.min(SHARE_INTERVAL / request_count);
                sleep(share * request_count).await;
                remaining -= share;
            }
            sleep(RESPONSE_TIMEOUT).await;
        };
        tokio::select! {
            result = request => result,
            () = expiry => Err(object_store::Error::Generic {
                store: "S3",
                source: format!("the upload of {byte_count} bytes has timed out").into(),
            }),
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;

    use super::*;

    /// Returns the number of successful requests.
    async fn run_uploads(request_count: usize, byte_count: usize, duration_s: u64) -> usize {
        let timeout = UploadTimeout::default();
        let upload = async || {
            sleep(Duration::from_secs(duration_s)).await;
            Ok(())
        };
        let requests = (0..request_count).map(|_| timeout.run_request(byte_count, upload()));
        join_all(requests).await.into_iter().flatten().count()
    }

    #[tokio::test(start_paused = true)]
    async fn timeout_grows_with_the_size_and_the_number_of_uploads() {
        // One of these takes 64 s at 1 Mbit/s.
        assert_eq!(run_uploads(16, 8_000_000, 16 * 64).await, 16);
        assert_eq!(run_uploads(16, 8_000_000, 17 * 64).await, 0);
        assert_eq!(run_uploads(1, 8_000_000, 2 * 64).await, 0);
        assert_eq!(run_uploads(16, 100, 31).await, 0);
    }
}

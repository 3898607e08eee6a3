//! The runtime for background tasks, and polling.

use std::sync::LazyLock;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use tokio::runtime::Runtime;

/// Timeout for anything that must happen eventually. It allows for a heavily loaded machine.
pub const DEFAULT_TIMEOUT: Duration = Duration::from_secs(120);

const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Runs proxies and workloads, so that a test that blocks its own thread does not stall them.
pub(crate) static RUNTIME: LazyLock<Runtime> =
    LazyLock::new(|| Runtime::new().expect("failed to start the background runtime"));

/// Polls `probe` until it returns `Ok`. After [`DEFAULT_TIMEOUT`], fails with its last error.
pub async fn wait_until<T>(
    description: &str,
    mut probe: impl AsyncFnMut() -> Result<T>,
) -> Result<T> {
    let start = Instant::now();
    loop {
        match probe().await {
            Ok(value) => return Ok(value),
            Err(error) if start.elapsed() > DEFAULT_TIMEOUT => {
                bail!("timed out after {DEFAULT_TIMEOUT:?} waiting until {description}: {error:#}")
            }
            Err(_) => tokio::time::sleep(POLL_INTERVAL).await,
        }
    }
}

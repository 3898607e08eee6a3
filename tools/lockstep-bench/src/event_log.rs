//! A record of each task's times, which `phases/report.py` combines with the hosts' samples.

use std::fs::File;
use std::io::Write;
use std::path::Path;
use std::time::{Instant, UNIX_EPOCH};

use anyhow::{Context, Result};
use serde_json::Value;

pub fn convert_to_unix_seconds(time: Instant) -> f64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().saturating_sub(time.elapsed()).as_secs_f64()
}

/// Appends one line of JSON to `path`, if there is one.
pub fn append_event(path: Option<&Path>, build_event: impl FnOnce() -> Value) -> Result<()> {
    let Some(path) = path else { return Ok(()) };
    let file = File::options().create(true).append(true).open(path);
    file.and_then(|mut file| file.write_all(format!("{}\n", build_event()).as_bytes()))
        .with_context(|| format!("cannot write --event-log {}", path.display()))
}

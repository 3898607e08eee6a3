//! Structured logs on standard error.

use std::io::{IsTerminal, stderr};

use tracing::level_filters::LevelFilter;
use tracing_subscriber::filter::Targets;
use tracing_subscriber::prelude::*;

#[derive(Clone, Copy, clap::ValueEnum)]
enum LogFormat {
    Text,
    Json,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Logging")]
pub struct LogOptions {
    /// A level, with optional levels for modules: `info,lockstep_http=debug`
    #[arg(long, value_name = "FILTER", default_value = "info")]
    log_level: Targets,
    /// `json` writes one object per line
    #[arg(long, value_name = "FORMAT", default_value = "text")]
    log_format: LogFormat,
}

impl LogOptions {
    pub fn install_logger(&self) {
        let mut filter = self.log_level.clone();
        // openraft logs an error for every heartbeat to a stopped peer.
        if !filter.iter().any(|(target, _)| target == "openraft") {
            filter = filter.with_target("openraft", LevelFilter::OFF);
        }
        // A failed write, as on a full disk, must not panic the thread that logs.
        let layer = tracing_subscriber::fmt::layer().with_writer(stderr).log_internal_errors(false);
        let layer = match self.log_format {
            LogFormat::Text => layer.with_ansi(stderr().is_terminal()).boxed(),
            LogFormat::Json => layer.json().flatten_event(true).boxed(),
        };
        tracing_subscriber::registry().with(layer).with(filter).init();
    }
}

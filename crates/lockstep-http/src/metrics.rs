//! The metrics that accumulate as requests are served. `GET /metrics` reads all others on demand.

use std::time::Duration;

use lockstep_types::ApiError;
use prometheus_client::encoding::EncodeLabelSet;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::histogram::Histogram;

use crate::request::Route;

const DURATION_BUCKET_SECONDS: [f64; 14] =
    [0.00025, 0.0005, 0.001, 0.0025, 0.005, 0.01, 0.02, 0.05, 0.1, 0.25, 0.5, 1.0, 5.0, 30.0];

#[derive(Clone, Debug, PartialEq, Eq, Hash, EncodeLabelSet)]
pub(crate) struct RequestLabels {
    method: &'static str,
    route: &'static str,
    status: u16,
}

pub(crate) struct Metrics {
    pub request_durations: Family<RequestLabels, Histogram>,
    pub errors: Family<[(&'static str, &'static str); 1], Counter>,
    pub stale_reads: Counter,
    pub restarted_reads: Counter,
    pub shard_round_durations: Histogram,
    pub shard_call_waits: Histogram,
    pub shard_call_durations: Histogram,
    pub webhook_requests: Family<[(&'static str, &'static str); 1], Counter>,
}

impl Metrics {
    pub(crate) fn new() -> Self {
        Self {
            request_durations: Family::new_with_constructor(|| {
                Histogram::new(DURATION_BUCKET_SECONDS)
            }),
            errors: Family::default(),
            stale_reads: Counter::default(),
            restarted_reads: Counter::default(),
            shard_round_durations: Histogram::new(DURATION_BUCKET_SECONDS),
            shard_call_waits: Histogram::new(DURATION_BUCKET_SECONDS),
            shard_call_durations: Histogram::new(DURATION_BUCKET_SECONDS),
            webhook_requests: Family::default(),
        }
    }

    pub(crate) fn record_request(
        &self,
        route: &'static Route,
        status: u16,
        error: Option<&ApiError>,
        duration: Duration,
    ) {
        let labels = RequestLabels { method: route.method.as_str(), route: &route.path, status };
        self.request_durations.get_or_create(&labels).observe(duration.as_secs_f64());
        if let Some(error) = error {
            self.errors.get_or_create(&[("code", error.code.as_str())]).inc();
        }
    }
}

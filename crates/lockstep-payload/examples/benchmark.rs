//! Measures payload stores in one process, on loopback TLS and one shared disk: the latency of
//! small payloads, the duration of a large one, and the latency of small ones during it.
//!
//! `cargo run --release -p lockstep-payload --example benchmark --
//! [LINK_MEGABYTES_PER_SECOND [MEMBER_COUNT [ROUND_TRIP_MS [PAYLOAD_MEGABYTES]]]]`
//!
//! The link limits the rate at which each node sends chunks. Five members vote.

use std::collections::BTreeMap;
use std::net::TcpListener;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use lockstep_payload::{PayloadConfig, PayloadStore};
use lockstep_runtime::system::create_runtime;
use lockstep_runtime::{Endpoint, Lane, Network, NetworkError, RequestHandler};
use lockstep_types::PayloadId;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until};

const VOTER_COUNT: u64 = 5;
const SMALL_PAYLOAD_INTERVAL: Duration = Duration::from_millis(5);

struct LimitedNetwork {
    inner: Arc<dyn Network>,
    bytes_per_second: f64,
    round_trip: Duration,
    /// When the link of each address has sent everything that is queued on it.
    idle_times: Arc<Mutex<BTreeMap<String, Instant>>>,
}

#[async_trait::async_trait]
impl Network for LimitedNetwork {
    async fn call(&self, address: &str, lane: Lane, request: Bytes) -> Result<Bytes, NetworkError> {
        let response = self.inner.call(address, lane, request).await?;
        if lane.carries_chunks() && self.bytes_per_second.is_finite() {
            let duration = Duration::from_secs_f64(response.len() as f64 / self.bytes_per_second);
            let arrival_time = *self
                .idle_times
                .lock()
                .entry(address.to_owned())
                .and_modify(|time| *time = Instant::now().max(*time) + duration)
                .or_insert_with(Instant::now);
            sleep_until(arrival_time).await;
        }
        if !self.round_trip.is_zero() {
            sleep(self.round_trip).await;
        }
        Ok(response)
    }

    fn set_handler(&self, handler: Arc<dyn RequestHandler>) {
        self.inner.set_handler(handler);
    }
}

async fn time_write(store: &PayloadStore, id: PayloadId, chunks: Vec<Bytes>) -> Duration {
    let chunks: Vec<_> = chunks.into_iter().map(Ok).collect();
    let started_at = Instant::now();
    let upload = store.stage_upload(futures::stream::iter(chunks), 0, false, None, None).await;
    let voters = [(0..VOTER_COUNT).collect()];
    store.store_on_majority(id, &upload.unwrap().descriptor, &voters, false).await.unwrap();
    started_at.elapsed()
}

/// Writes 3 KB payloads until `is_done` returns `true` for their count, and prints the latencies.
async fn measure_small_writes(store: &PayloadStore, term: u64, is_done: impl Fn(usize) -> bool) {
    let mut latencies = Vec::new();
    while latencies.is_empty() || !is_done(latencies.len()) {
        let id = PayloadId { term, sequence: latencies.len() as u64 };
        latencies.push(time_write(store, id, vec![vec![7; 3000].into()]).await);
        sleep(SMALL_PAYLOAD_INTERVAL).await;
    }
    latencies.sort();
    let [p50, p99, max] = [50, 99, 100].map(|rank| latencies[(latencies.len() - 1) * rank / 100]);
    println!("{} small payloads: p50 {p50:.1?}, p99 {p99:.1?}, max {max:.1?}", latencies.len());
}

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let parse_argument = |index, default| {
        std::env::args().nth(index).map_or(Ok(default), |text| text.parse::<f64>())
    };
    let (megabytes_per_second, member_count) =
        (parse_argument(1, f64::INFINITY)?, parse_argument(2, 5.0)?);
    let (round_trip_ms, payload_megabytes) = (parse_argument(3, 0.0)?, parse_argument(4, 300.0)?);
    let (root, idle_times) = (tempfile::tempdir()?, Arc::default());
    let (mut stores, mut addresses) = (Vec::new(), BTreeMap::new());
    for id in 0..member_count as u64 {
        let listener = TcpListener::bind("127.0.0.1:0")?;
        addresses.insert(id, listener.local_addr()?.to_string());
        let secrets = lockstep_runtime::system::ClusterSecrets::default();
        secrets.set_secrets(&["benchmark"])?;
        let mut runtime = create_runtime(listener, Some(secrets))?;
        runtime.network = Arc::new(LimitedNetwork {
            inner: runtime.network,
            bytes_per_second: megabytes_per_second * 1e6,
            round_trip: Duration::from_secs_f64(round_trip_ms / 1e3),
            idle_times: Arc::clone(&idle_times),
        });
        let endpoint = Endpoint::new(&runtime);
        endpoint.set_cluster_id(1);
        let directory = root.path().join(id.to_string());
        stores.push(
            PayloadStore::open(runtime, endpoint, directory, PayloadConfig::default()).await?,
        );
    }
    (0..).zip(&stores).for_each(|(id, store)| {
        store.set_members(id, addresses.clone(), (0..VOTER_COUNT).collect())
    });

    measure_small_writes(&stores[0], 1, |count| count == 50).await;
    let (origin, id) = (stores[1].clone(), PayloadId { term: 2, sequence: 0 });
    let chunks = vec![Bytes::from(vec![7; 100_000]); payload_megabytes as usize * 10];
    let started_at = Instant::now();
    let large_write = tokio::spawn(async move { time_write(&origin, id, chunks).await });
    measure_small_writes(&stores[0], 3, |_| large_write.is_finished()).await;
    println!("concurrent {payload_megabytes} MB payload: {:.2?} to a majority", large_write.await?);
    while !stores.iter().all(|store| store.contains_payload(id)) {
        sleep(SMALL_PAYLOAD_INTERVAL).await;
    }
    println!("{:.2?} to all members", started_at.elapsed());
    let copies =
        stores.iter().map(|store| store.get_usage().sent_bytes as f64 / 1e6 / payload_megabytes);
    println!("copies sent by each member: {:.1?}", Vec::from_iter(copies));
    Ok(())
}

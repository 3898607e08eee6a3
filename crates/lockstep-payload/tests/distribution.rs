//! The time that a large payload takes to reach every member, on a modeled network and a paused
//! clock. Sizes and rates are divided by `SCALE`, and are stated before that division.

use std::collections::BTreeMap;
use std::net::TcpListener;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use lockstep_payload::{PayloadConfig, PayloadStore};
use lockstep_runtime::system::create_runtime;
use lockstep_runtime::{
    BlockingExecutor, Endpoint, Lane, Network, NetworkError, Priority, RequestHandler, Runtime,
};
use lockstep_types::PayloadId;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until};

const SCALE: usize = 256;
const VOTER_COUNT: u64 = 5;
const PAYLOAD_BYTES: usize = 150_000_000;
const CLIENT_BYTES_PER_SECOND: f64 = 60e6;
const LINK_BYTES_PER_SECOND: f64 = 107e6;

struct InlineExecutor;

impl BlockingExecutor for InlineExecutor {
    fn spawn_job(&self, _: Priority, job: Box<dyn FnOnce() + Send>) {
        job();
    }
}

struct Host {
    handler: Arc<dyn RequestHandler>,
    /// The time at which the host's link has sent everything that is queued on it.
    idle_at: Instant,
}

#[derive(Clone)]
struct ModelNetwork {
    address: String,
    hosts: Arc<Mutex<BTreeMap<String, Host>>>,
    round_trip: Duration,
    /// The address of a member whose link has a fortieth of the rate, in both directions.
    slow_address: Option<&'static str>,
}

#[async_trait::async_trait]
impl Network for ModelNetwork {
    async fn call(&self, address: &str, lane: Lane, request: Bytes) -> Result<Bytes, NetworkError> {
        sleep(self.round_trip / 2).await;
        let handler = self.hosts.lock()[address].handler.clone();
        let response = tokio::spawn(handler.handle_request(request)).await.unwrap();
        let size_bytes = if lane.carries_chunks() { response.len() * SCALE } else { 0 };
        let duration = Duration::from_secs_f64(size_bytes as f64 / LINK_BYTES_PER_SECOND);
        let occupy_link = |address: &str| {
            let duration = duration * if Some(address) == self.slow_address { 40 } else { 1 };
            let mut hosts = self.hosts.lock();
            let idle_at = &mut hosts.get_mut(address).unwrap().idle_at;
            *idle_at = Instant::now().max(*idle_at) + duration;
            *idle_at
        };
        if size_bytes > 0 {
            sleep_until(occupy_link(address)).await;
            if Some(&*self.address) == self.slow_address {
                sleep_until(occupy_link(&self.address)).await;
            }
        }
        sleep(self.round_trip / 2).await;
        Ok(response)
    }

    fn set_handler(&self, handler: Arc<dyn RequestHandler>) {
        self.hosts.lock().insert(self.address.clone(), Host { handler, idle_at: Instant::now() });
    }
}

/// Uploads a payload to member 0. Returns the time until every member but the slow one holds it,
/// over the time of the client's transfer, and the copies that member 0 has sent.
async fn measure_upload(
    member_count: u64,
    round_trip_ms: u64,
    slow_address: Option<&'static str>,
) -> (f64, f64) {
    let (root, hosts) = (tempfile::tempdir().unwrap(), Arc::default());
    let system_runtime = create_runtime(TcpListener::bind("127.0.0.1:0").unwrap(), None).unwrap();
    let addresses = BTreeMap::from_iter((0..member_count).map(|id| (id, id.to_string())));
    let defaults = PayloadConfig::default();
    let config = PayloadConfig {
        max_inline_bytes: defaults.max_inline_bytes / SCALE,
        chunk_bytes: defaults.chunk_bytes / SCALE,
        disk_reserve_bytes: 0,
        journal_slot_count: 0,
        ..defaults
    };
    let mut stores = Vec::new();
    for (id, address) in &addresses {
        let (hosts, round_trip) = (Arc::clone(&hosts), Duration::from_millis(round_trip_ms));
        let network =
            Arc::new(ModelNetwork { address: address.clone(), hosts, round_trip, slow_address });
        let runtime =
            Runtime { network, executor: Arc::new(InlineExecutor), ..system_runtime.clone() };
        let endpoint = Endpoint::new(&runtime);
        endpoint.set_cluster_id(1);
        let store =
            PayloadStore::open(runtime, endpoint, root.path().join(address), config.clone())
                .await
                .unwrap();
        store.set_members(*id, addresses.clone(), (0..VOTER_COUNT).collect());
        stores.extend((Some(address.as_str()) != slow_address).then_some(store));
    }

    let (started_at, id) = (Instant::now(), PayloadId { term: 1, sequence: 0 });
    let client_duration = Duration::from_secs_f64(PAYLOAD_BYTES as f64 / CLIENT_BYTES_PER_SECOND);
    let body = futures::stream::iter(1..=1000).then(|count| async move {
        sleep_until(started_at + client_duration * count / 1000).await;
        Ok(Bytes::from(vec![7; PAYLOAD_BYTES / SCALE / 1000]))
    });
    let upload = stores[0].stage_upload(body, 0, false, None).await.unwrap();
    let voters = [(0..VOTER_COUNT).collect()];
    stores[0].store_on_majority(id, &upload.descriptor, &voters, false).await.unwrap();
    let majority_duration = started_at.elapsed();
    while !stores.iter().all(|store| store.contains_payload(id)) {
        assert!(started_at.elapsed() < 100 * client_duration, "a member lacks the payload");
        sleep(Duration::from_millis(10)).await;
    }
    let copy_count = stores[0].get_usage().sent_bytes as f64 / upload.descriptor.size_bytes as f64;
    println!(
        "{member_count} members, {round_trip_ms} ms, slow {slow_address:?}: majority {majority_duration:?}, all {:?}, {copy_count:.2} copies",
        started_at.elapsed()
    );
    (started_at.elapsed().div_duration_f64(client_duration), copy_count)
}

#[tokio::test(start_paused = true)]
async fn payload_reaches_every_member_soon_after_its_upload_ends() {
    let mut misses = Vec::new();
    for (member_count, round_trip_ms, slow_address) in [
        (5, 2, None),
        (30, 2, None),
        (100, 2, None),
        (5, 50, None),
        (5, 2, Some("2")),
        (30, 2, Some("2")),
        (30, 2, Some("6")),
    ] {
        let (duration_ratio, copy_count) =
            measure_upload(member_count, round_trip_ms, slow_address).await;
        if duration_ratio > 1.35 || copy_count > 1.5 {
            misses.push((member_count, round_trip_ms, slow_address));
        }
    }
    assert_eq!(misses, []);
}

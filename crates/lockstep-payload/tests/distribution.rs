//! The time that a large payload takes to reach every member, on a modeled network and a paused
//! clock. Sizes and rates are divided by `SCALE`, and are stated before that division.

use std::collections::BTreeMap;
use std::net::TcpListener;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::future::join_all;
use lockstep_payload::{PayloadConfig, PayloadStore};
use lockstep_runtime::system::create_runtime;
use lockstep_runtime::{
    BlockingExecutor, Endpoint, Lane, Network, NetworkError, Priority, RequestHandler, Runtime,
};
use lockstep_types::PayloadId;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until};

const SCALE: usize = 256;
const PAYLOAD_BYTES: usize = 150_000_000;
const LINK_BYTES_PER_SECOND: f64 = 107e6;

#[derive(Clone, Copy, Debug)]
struct Scenario {
    member_count: u64,
    voter_count: u64,
    round_trip_ms: u64,
    client_bytes_per_second: f64,
    /// The addresses of the members whose links are `slow_factor` times slower, in both directions.
    slow_addresses: &'static [&'static str],
    slow_factor: u32,
    /// Before this time, their links have the full rate.
    slow_from_ms: u64,
    /// Each goes to another member. The last one is measured.
    upload_count: u64,
    /// Each upload consists of this many simultaneous ones.
    concurrency: u64,
}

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
    scenario: Scenario,
    created_at: Instant,
}

#[async_trait::async_trait]
impl Network for ModelNetwork {
    async fn call(&self, address: &str, lane: Lane, request: Bytes) -> Result<Bytes, NetworkError> {
        let Scenario { round_trip_ms, slow_addresses, slow_factor, slow_from_ms, .. } =
            self.scenario;
        let round_trip = Duration::from_millis(round_trip_ms);
        let is_slow = |address: &str| {
            slow_addresses.contains(&address)
                && self.created_at.elapsed() >= Duration::from_millis(slow_from_ms)
        };
        sleep(round_trip / 2).await;
        let handler = self.hosts.lock()[address].handler.clone();
        let response = tokio::spawn(handler.handle_request(request)).await.unwrap();
        let size_bytes = if lane.carries_chunks() { response.len() * SCALE } else { 0 };
        let duration = Duration::from_secs_f64(size_bytes as f64 / LINK_BYTES_PER_SECOND);
        let occupy_link = |address: &str| {
            let duration = duration * if is_slow(address) { slow_factor } else { 1 };
            let mut hosts = self.hosts.lock();
            let idle_at = &mut hosts.get_mut(address).unwrap().idle_at;
            *idle_at = Instant::now().max(*idle_at) + duration;
            *idle_at
        };
        if size_bytes > 0 {
            sleep_until(occupy_link(address)).await;
            if is_slow(&self.address) {
                sleep_until(occupy_link(&self.address)).await;
            }
        }
        sleep(round_trip / 2).await;
        Ok(response)
    }

    fn set_handler(&self, handler: Arc<dyn RequestHandler>) {
        self.hosts.lock().insert(self.address.clone(), Host { handler, idle_at: Instant::now() });
    }
}

/// Returns the members that are not slow.
async fn open_stores(scenario: Scenario, root: &Path) -> Vec<PayloadStore> {
    let Scenario { member_count, slow_addresses, .. } = scenario;
    let hosts = Arc::default();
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
        let (hosts, created_at) = (Arc::clone(&hosts), Instant::now());
        let network =
            Arc::new(ModelNetwork { address: address.clone(), hosts, scenario, created_at });
        let runtime =
            Runtime { network, executor: Arc::new(InlineExecutor), ..system_runtime.clone() };
        let endpoint = Endpoint::new(&runtime);
        endpoint.set_cluster_id(1);
        let store = PayloadStore::open(runtime, endpoint, root.join(address), config.clone())
            .await
            .unwrap();
        store.set_members(*id, addresses.clone(), (0..scenario.voter_count).collect());
        stores.extend((!slow_addresses.contains(&address.as_str())).then_some(store));
    }
    stores
}

/// Uploads payloads to `stores[number]`. Returns the time until all `stores` hold them, over the time of
/// one transfer, and the copies that the origin has sent.
async fn measure_upload(scenario: Scenario, stores: &[PayloadStore], number: u64) -> (f64, f64) {
    let Scenario { voter_count, client_bytes_per_second, concurrency, .. } = scenario;
    let (origin, started_at) = (&stores[number as usize], Instant::now());
    let earlier_bytes = origin.get_usage().sent_bytes;
    let client_duration = Duration::from_secs_f64(PAYLOAD_BYTES as f64 / client_bytes_per_second);
    let ids = Vec::from_iter((0..concurrency).map(|sequence| PayloadId { term: number, sequence }));
    let uploads = join_all(ids.iter().map(async |id| {
        let body = futures::stream::iter(1..=1000).then(|count| async move {
            sleep_until(started_at + client_duration * count / 1000).await;
            Ok(Bytes::from(vec![7; PAYLOAD_BYTES / SCALE / 1000]))
        });
        let expected_bytes = (PAYLOAD_BYTES / SCALE) as u64;
        let upload = origin.stage_upload(body, expected_bytes, false, None, None).await.unwrap();
        let voters = [(0..voter_count).collect()];
        origin.store_on_majority(*id, &upload.descriptor, &voters, false).await.unwrap();
        upload
    }))
    .await;
    let majority_duration = started_at.elapsed();
    while !stores.iter().all(|store| ids.iter().all(|id| store.contains_payload(*id))) {
        assert!(started_at.elapsed() < 100 * client_duration, "a member lacks a payload");
        sleep(Duration::from_millis(10)).await;
    }
    let size_bytes: u64 = uploads.iter().map(|upload| upload.descriptor.size_bytes).sum();
    let copy_count = (origin.get_usage().sent_bytes - earlier_bytes) as f64 / size_bytes as f64;
    println!(
        "{scenario:?}: majority {majority_duration:?}, all {:?}, {copy_count:.2} copies",
        started_at.elapsed()
    );
    let link_seconds = (size_bytes * SCALE as u64) as f64 / LINK_BYTES_PER_SECOND;
    let duration = client_duration.max(Duration::from_secs_f64(link_seconds));
    (started_at.elapsed().div_duration_f64(duration), copy_count)
}

const BASE: Scenario = Scenario {
    member_count: 5,
    voter_count: 5,
    round_trip_ms: 2,
    client_bytes_per_second: 60e6,
    slow_addresses: &[],
    slow_factor: 40,
    slow_from_ms: 0,
    upload_count: 1,
    concurrency: 1,
};

async fn assert_max_ratios(scenarios: &[Scenario], max_duration_ratio: f64) {
    let mut misses = Vec::new();
    for scenario in scenarios {
        let root = tempfile::tempdir().unwrap();
        let stores = open_stores(*scenario, root.path()).await;
        let (mut duration_ratio, mut copy_count) = (0.0, 0.0);
        for number in 0..scenario.upload_count {
            (duration_ratio, copy_count) = measure_upload(*scenario, &stores, number).await;
        }
        if duration_ratio > max_duration_ratio || copy_count > 1.5 {
            misses.push(scenario);
        }
    }
    assert!(misses.is_empty(), "{misses:#?}");
}

#[tokio::test(start_paused = true)]
async fn payload_reaches_every_member_soon_after_its_upload_ends() {
    let scenarios = [
        BASE,
        Scenario { member_count: 30, ..BASE },
        Scenario { member_count: 100, ..BASE },
        Scenario { round_trip_ms: 50, ..BASE },
        Scenario { slow_addresses: &["2"], ..BASE },
        Scenario { member_count: 30, slow_addresses: &["2"], ..BASE },
        Scenario { member_count: 30, slow_addresses: &["6"], ..BASE },
    ];
    assert_max_ratios(&scenarios, 1.35).await;
}

const SATURATED: Scenario = Scenario {
    client_bytes_per_second: LINK_BYTES_PER_SECOND,
    slow_factor: 8,
    slow_from_ms: 100,
    ..BASE
};

#[tokio::test(start_paused = true)]
async fn upload_at_the_link_rate_uses_every_link_and_passes_slow_relays() {
    let scenarios = [
        Scenario { member_count: 8, ..SATURATED },
        Scenario { member_count: 29, ..SATURATED },
        Scenario { client_bytes_per_second: 400e6, ..SATURATED },
        Scenario { slow_addresses: &["2", "3"], upload_count: 2, ..SATURATED },
    ];
    assert_max_ratios(&scenarios, 1.5).await;
    // The first member of the chain is moved in two steps.
    assert_max_ratios(&[Scenario { slow_addresses: &["1"], ..SATURATED }], 1.8).await;
}

#[tokio::test(start_paused = true)]
async fn busy_origin_sends_one_copy() {
    let scenario = Scenario { member_count: 11, voter_count: 3, concurrency: 6, ..SATURATED };
    assert_max_ratios(&[scenario], 1.35).await;
}

#[tokio::test(start_paused = true)]
#[ignore = "it takes 10 s of CPU"]
async fn long_chain_passes_several_slow_members() {
    let slow_addresses = &["4", "5", "9", "20"];
    let scenario = Scenario { member_count: 29, slow_addresses, upload_count: 3, ..SATURATED };
    assert_max_ratios(&[scenario], 3.0).await;
}

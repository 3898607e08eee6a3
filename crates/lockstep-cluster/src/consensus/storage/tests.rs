//! Tests of both stores on a real file system.

use std::fs;
use std::net::TcpListener;
use std::os::unix::fs::FileExt;

use lockstep_runtime::PAGE_BYTES;
use lockstep_runtime::system::{SystemDisk, create_runtime};
use lockstep_tasks::RecordChange;
use openraft::StorageError;
use openraft::storage::RaftStateMachine;
use openraft::testing::log::{StoreBuilder, Suite};
use proptest::prelude::*;
use tempfile::TempDir;
use tokio::task::JoinSet;

use super::record_file::RecordFile;
use super::*;
use crate::consensus::types::RaftTypes;

struct Fixture {
    stores: Stores,
    writers: JoinSet<()>,
    directory: TempDir,
}

fn build_environment(directory: &TempDir) -> (ClusterConfig, Runtime) {
    let peers = BTreeMap::from([("n1".to_owned(), "127.0.0.1:0".to_owned())]);
    let mut config = ClusterConfig::new("n1".to_owned(), directory.path().to_owned(), peers);
    config.raft.reserve_file_bytes = 0;
    config.raft.state_sync_interval = Duration::from_secs(3600);
    (config, create_runtime(TcpListener::bind("127.0.0.1:0").unwrap(), None).unwrap())
}

fn build_entry(term: u64, index: u64) -> Entry {
    Entry { log_id: build_log_id(term, index), payload: EntryPayload::Blank }
}

fn list_log_ids(log: &Log) -> Vec<LogId> {
    log.read_entries(0..u64::MAX).map(|entry| entry.log_id).collect()
}

impl Fixture {
    async fn open(directory: TempDir) -> Self {
        let (config, runtime) = build_environment(&directory);
        let stores = Stores::open(&config, &runtime, false).await.unwrap();
        let (mut writers, written_stores) = (JoinSet::new(), stores.clone());
        writers.spawn(async move { written_stores.run_writers(&config, &runtime).await });
        Self { stores, writers, directory }
    }

    /// Logs entries 0 to 7 of term 1, and syncs a task state that has applied `applied`.
    async fn create_with_history(applied: Entry) -> Self {
        let fixture = Self::open(TempDir::new().unwrap()).await;
        let Stores { log, state, .. } = &fixture.stores;
        log.update_log(|log| (0..8).for_each(|i| log.append_entry(&build_entry(1, i)).unwrap()))
            .await;
        let entries = futures::stream::iter([Ok((applied, None))]);
        state.acquire_state_machine(None).await.apply(entries).await.unwrap();
        state.sync_state().await;
        fixture
    }

    async fn close(mut self) -> TempDir {
        self.writers.shutdown().await;
        self.stores.close().await;
        self.directory
    }
}

struct FixtureBuilder;

impl StoreBuilder<RaftTypes, Arc<LogStore>, StateMachine, Fixture> for FixtureBuilder {
    async fn build(
        &self,
    ) -> Result<(Fixture, Arc<LogStore>, StateMachine), StorageError<RaftTypes>> {
        let fixture = Fixture::open(TempDir::new().unwrap()).await;
        let log = fixture.stores.log.clone();
        let state_machine = fixture.stores.state.acquire_state_machine(None).await;
        Ok((fixture, log, state_machine))
    }
}

#[tokio::test]
async fn stores_pass_the_openraft_suite() {
    Suite::test_all(FixtureBuilder).await.unwrap();
}

#[tokio::test]
async fn restart_keeps_the_identity_and_a_matching_log() {
    let fixture = Fixture::create_with_history(build_entry(1, 5)).await;
    let identity = fixture.stores.log.get_identity();
    let fixture = Fixture::open(fixture.close().await).await;
    assert_eq!(fixture.stores.log.get_identity(), identity);
    assert_eq!(fixture.stores.log.read_log(list_log_ids).len(), 8);
}

#[tokio::test]
async fn restart_drops_a_log_that_conflicts_with_an_installed_snapshot() {
    let fixture = Fixture::create_with_history(build_entry(2, 5)).await;
    let fixture = Fixture::open(fixture.close().await).await;
    assert_eq!(fixture.stores.log.read_log(list_log_ids), []);
    assert_eq!(fixture.stores.log.read_log(|log| log.header.purged), Some(build_log_id(2, 5)));
}

#[tokio::test]
async fn losing_the_task_store_after_a_purge_changes_the_node_id() {
    let fixture = Fixture::create_with_history(build_entry(1, 5)).await;
    fixture.stores.log.update_log(|log| log.purge_through(build_log_id(1, 3))).await;
    let previous_id = fixture.stores.log.get_identity().node_id;
    let directory = fixture.close().await;
    fs::remove_file(directory.path().join(STATE_FILE.relative_path)).unwrap();
    let fixture = Fixture::open(directory).await;
    let identity = fixture.stores.log.get_identity();
    assert!(identity.node_id != previous_id && identity.has_earlier_data);
    assert_eq!(fixture.stores.get_last_log_id(), None);
}

#[test]
fn flipped_bit_is_detected_or_changes_no_record() {
    assert_flips_are_detected(STATE_FILE, (0..320).step_by(3).map(|offset| (offset, offset % 8)));
}

/// Byte 9 of the header selects one of the two commits, whose records follow it.
#[test]
fn flipped_bit_never_drops_the_last_commit_of_the_log() {
    let selector_bits = (0..8).map(|bit| (9, bit));
    assert_flips_are_detected(LOG_FILE, selector_bits.chain((0..320).map(|i| (i, i % 8))));
}

/// Flips each of `header_flips`, an offset and a bit, and a sample of the bits in the pages.
fn assert_flips_are_detected(
    kind: StoreKind,
    header_flips: impl Iterator<Item = (usize, usize)> + Clone,
) {
    let directory = TempDir::new().unwrap();
    let path = directory.path().join("records.redb");
    let open_file = || RecordFile::new(kind, Arc::new(SystemDisk), path.clone(), 1 << 20);
    let mut file = open_file();
    file.read_records().unwrap();
    for key in 0..40u8 {
        file.commit_changes(&[RecordChange { key: vec![key], value: Some(vec![key; 200]) }])
            .unwrap();
    }
    let expected = file.read_records().unwrap();
    let crashed_image = fs::read(&path).unwrap();
    drop(file);
    for image in [crashed_image, fs::read(&path).unwrap()] {
        let used_offsets = (512..image.len()).step_by(997).filter(|offset| image[*offset] != 0);
        let mut detection_count = 0;
        for (offset, bit) in header_flips.clone().chain(used_offsets.map(|i| (i, i % 8))) {
            let mut corrupt_image = image.clone();
            corrupt_image[offset] ^= 1 << bit;
            fs::write(&path, corrupt_image).unwrap();
            match open_file().read_records() {
                Ok(records) => assert!(records == expected, "undetected flip at offset {offset}"),
                Err(StoreError::Corrupt(_)) => detection_count += 1,
                Err(error) => {
                    panic!("the flip at offset {offset} is not reported as corrupt: {error}")
                }
            }
        }
        assert!(detection_count > 0);
    }
}

/// redb can panic on a damaged page, and again in a destructor, which aborts the process.
#[test]
fn flipped_bit_in_an_open_file_never_reaches_redb() {
    let directory = TempDir::new().unwrap();
    let path = directory.path().join("records.redb");
    let create_change = |key: u8| RecordChange { key: vec![key], value: Some(vec![key; 200]) };
    let changes = Vec::from_iter((0..40).map(create_change));
    let mut file = RecordFile::new(STATE_FILE, Arc::new(SystemDisk), path.clone(), 0);
    // The first bytes of a page describe its layout.
    for offset_in_page in [0, 2, 3, 4, 7, 11] {
        file.replace_records(&changes.iter().cloned().collect()).unwrap();
        let image = fs::read(&path).unwrap();
        let damaged_file = fs::File::options().write(true).open(&path).unwrap();
        for page_offset in (PAGE_BYTES..image.len()).step_by(PAGE_BYTES) {
            let offset = page_offset + offset_in_page;
            damaged_file.write_all_at(&[image[offset] ^ 0x40], offset as u64).unwrap();
        }
        let error = file.commit_changes(&changes).unwrap_err();
        assert!(error.is_damage() && error.to_string().contains("has changed"), "{error}");
    }
}

proptest! {
    #![proptest_config(ProptestConfig {
        cases: 64,
        rng_seed: prop::test_runner::RngSeed::Fixed(1),
        ..Default::default()
    })]

    #[test]
    fn committed_changes_reproduce_the_log(
        operations in prop::collection::vec((0..4u8, prop_oneof![0..4u64, 0..3000u64]), 1..40),
    ) {
        let mut log = Log::default();
        let mut file = BTreeMap::new();
        for (term, (kind, count)) in (1..).zip(operations) {
            let (start, end) = (log.header.purged.next_index(), log.get_last_log_id().next_index());
            match kind {
                0 => (end..end + count).try_for_each(|i| log.append_entry(&build_entry(term, i)))?,
                1 => log.truncate_from(end.saturating_sub(count).max(start)),
                2 => log.purge_through(build_log_id(term, start + count)),
                _ => {
                    file.extend(log.take_changes().into_iter().map(|c| (c.key.clone(), c)));
                    let stored = Log::from_records(&file.values().cloned().collect())?.unwrap();
                    prop_assert_eq!(list_log_ids(&stored), list_log_ids(&log));
                    prop_assert_eq!(stored.get_last_log_id(), log.get_last_log_id());
                }
            }
        }
    }
}

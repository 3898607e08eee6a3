//! The file service on loopback sockets and temporary directories.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::net::TcpListener;
use std::path::PathBuf;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use lockstep_payload::{PayloadConfig, PayloadError, PayloadStore, PayloadUsage, Upload};
use lockstep_runtime::system::create_runtime;
use lockstep_runtime::{Endpoint, Runtime};
use lockstep_types::{ApiError, Digest, ErrorCode, NodeId, PayloadId, PayloadRef};

/// Members with a higher id are non-voters.
const VOTER_COUNT: u64 = 5;
const INLINE_BYTES: usize = 1000;
const CHUNK_BYTES: usize = 4096;
const SIZES: [usize; 7] =
    [0, 100, INLINE_BYTES, INLINE_BYTES + 1, CHUNK_BYTES, 20 * CHUNK_BYTES, 2_500_001];

struct Member {
    runtime: Runtime,
    endpoint: Endpoint,
    store: PayloadStore,
    directory: PathBuf,
}

struct Cluster {
    members: Vec<Member>,
    addresses: BTreeMap<NodeId, String>,
    _root: tempfile::TempDir,
}

async fn open_member(runtime: Runtime, directory: PathBuf, journal_slot_count: usize) -> Member {
    let endpoint = Endpoint::new(&runtime);
    endpoint.set_cluster_id(1);
    let config = PayloadConfig {
        max_inline_bytes: INLINE_BYTES,
        chunk_bytes: CHUNK_BYTES,
        disk_reserve_bytes: 0,
        journal_slot_count,
        // One slot stands for a journal that has reached its maximum size.
        journal_growth_factor: if journal_slot_count == 1 { 1 } else { 8 },
        journal_residence: Duration::from_secs(3),
        ..PayloadConfig::default()
    };
    let store = PayloadStore::open(runtime.clone(), endpoint.clone(), directory.clone(), config);
    Member { store: store.await.unwrap(), runtime, endpoint, directory }
}

impl Cluster {
    /// Every payload gets a file at once.
    async fn start(member_count: u64) -> Self {
        Self::start_with_journal(member_count, 0).await
    }

    async fn start_with_journal(member_count: u64, journal_slot_count: usize) -> Self {
        let root = tempfile::tempdir().unwrap();
        let (mut members, mut addresses) = (Vec::new(), BTreeMap::new());
        for id in 0..member_count {
            let listener = TcpListener::bind("127.0.0.1:0").unwrap();
            addresses.insert(id, listener.local_addr().unwrap().to_string());
            let runtime = create_runtime(listener, None).unwrap();
            members.push(
                open_member(runtime, root.path().join(id.to_string()), journal_slot_count).await,
            );
        }
        for (id, member) in (0..).zip(&members) {
            member.store.set_members(id, addresses.clone(), (0..VOTER_COUNT).collect());
        }
        Self { members, addresses, _root: root }
    }

    /// Stages `content` on member 1.
    async fn stage_content(&self, content: &[u8]) -> Upload {
        let chunks: Vec<_> = content.chunks(777).map(Bytes::copy_from_slice).map(Ok).collect();
        self.members[1]
            .store
            .stage_upload(futures::stream::iter(chunks), content.len() as u64, false, None, None)
            .await
            .unwrap()
    }

    /// Stores `upload` with member 0 as the leader.
    async fn store_upload(
        &self,
        id: PayloadId,
        upload: &Upload,
    ) -> Result<PayloadRef, PayloadError> {
        let voters = [self.addresses.keys().copied().take(VOTER_COUNT as usize).collect()];
        self.members[0].store.store_on_majority(id, &upload.descriptor, &voters, false).await
    }

    async fn store_everywhere(&self, content: &[u8]) -> PayloadRef {
        let id = create_id(content.len());
        let payload = self.store_upload(id, &self.stage_content(content).await).await.unwrap();
        wait_until(|| self.members.iter().all(|member| member.store.contains_payload(id))).await;
        payload
    }

    async fn wait_for_empty_staging(&self) {
        let is_empty =
            |member: &Member| fs::read_dir(member.directory.join("staging")).unwrap().count() == 0;
        wait_until(|| self.members.iter().all(is_empty)).await;
    }
}

impl Member {
    fn get_path(&self, payload: PayloadRef) -> PathBuf {
        self.directory.join(format!("{}.v1", payload.id))
    }

    fn flip_bit(&self, payload: PayloadRef) {
        let mut content = fs::read(self.get_path(payload)).unwrap();
        *content.last_mut().unwrap() ^= 1;
        fs::write(self.get_path(payload), content).unwrap();
    }

    async fn assert_content(&self, payload: PayloadRef, expected: &[u8]) {
        let content = self.store.read_payload(payload).await.unwrap();
        assert!((*content.bytes).as_ref() == expected, "payload {} differs", payload.id);
    }
}

fn create_id(sequence: usize) -> PayloadId {
    PayloadId { term: 1, sequence: sequence as u64 }
}

fn generate_content(size_bytes: usize) -> Vec<u8> {
    let mut content = vec![0; size_bytes];
    blake3::Hasher::new().update(&size_bytes.to_le_bytes()).finalize_xof().fill(&mut content);
    content
}

async fn wait_until(condition: impl Fn() -> bool) {
    let poll = async {
        while !condition() {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), poll).await.expect("condition timed out");
}

#[tokio::test]
async fn every_size_reaches_every_member() {
    let cluster = Cluster::start(5).await;
    for content in SIZES.map(generate_content) {
        let payload = cluster.store_everywhere(&content).await;
        for member in &cluster.members {
            assert!(fs::read(member.get_path(payload)).unwrap() == content);
        }
    }
    cluster.wait_for_empty_staging().await;
    let store = &cluster.members[2].store;
    assert_eq!(store.get_usage().payload_bytes, SIZES.iter().sum::<usize>() as u64);
    store.delete_payloads(SIZES.map(create_id).to_vec()).await.unwrap();
    assert_eq!(PayloadUsage { sent_bytes: 0, ..store.get_usage() }, Default::default());
    assert_eq!(fs::read_dir(&cluster.members[2].directory).unwrap().count(), 1);
}

#[tokio::test]
async fn each_voter_set_needs_a_majority() {
    let cluster = Cluster::start(5).await;
    cluster.members[3].endpoint.close();
    // A wiped node answers at the old address under a new id.
    cluster.members[4].store.set_members(9, cluster.addresses.clone(), (0..VOTER_COUNT).collect());
    for size_bytes in [100, 100_000] {
        let upload = cluster.stage_content(&generate_content(size_bytes)).await;
        cluster.store_upload(create_id(size_bytes), &upload).await.unwrap();
        let voter_sets = [BTreeSet::from([0, 1, 2]), BTreeSet::from([2, 3, 4])];
        let store = &cluster.members[0].store;
        let id = create_id(size_bytes + 1);
        let result = store.store_on_majority(id, &upload.descriptor, &voter_sets, false).await;
        assert!(matches!(result, Err(PayloadError::NoMajority(_))), "{result:?}");
    }
}

#[tokio::test]
async fn upload_is_stored_again_after_its_first_id_is_deleted() {
    let cluster = Cluster::start(3).await;
    let content = generate_content(100_000);
    let upload = cluster.stage_content(&content).await;
    let orphan = cluster.store_upload(create_id(1), &upload).await.unwrap();
    for member in &cluster.members {
        member.store.set_obsolete_predicate(|id| id.term == 1);
        member.store.delete_payloads(vec![orphan.id]).await.unwrap();
    }
    assert!(cluster.store_upload(create_id(2), &upload).await.is_err());
    let payload = cluster.store_upload(PayloadId { term: 2, sequence: 1 }, &upload).await.unwrap();
    drop(upload);
    cluster.wait_for_empty_staging().await;
    for member in &cluster.members {
        member.assert_content(payload, &content).await;
        assert!(!member.store.contains_payload(create_id(2)));
    }
}

#[tokio::test]
async fn id_is_never_overwritten() {
    let cluster = Cluster::start(3).await;
    let payload = cluster.store_everywhere(b"first").await;
    let error = cluster.store_upload(payload.id, &cluster.stage_content(b"other").await).await;
    assert!(error.unwrap_err().to_string().contains("already exists"));
    cluster.members[0].assert_content(payload, b"first").await;
}

#[tokio::test]
async fn corrupt_and_missing_copies_are_fetched_from_an_intact_peer() {
    let cluster = Cluster::start(4).await;
    for content in SIZES[1..].iter().copied().map(generate_content) {
        let payload = cluster.store_everywhere(&content).await;
        cluster.members[0].flip_bit(payload);
        cluster.members[1].flip_bit(payload);
        fs::remove_file(cluster.members[2].get_path(payload)).unwrap();
        cluster.members[0].assert_content(payload, &content).await;
        cluster.members[2].assert_content(payload, &content).await;
        cluster.members[1].store.scrub_payload(payload).await.unwrap();
        assert!(fs::read(cluster.members[1].get_path(payload)).unwrap() == content);

        cluster.members.iter().for_each(|member| member.flip_bit(payload));
        let result = cluster.members[0].store.read_payload(payload).await;
        assert_eq!(result.err(), Some(PayloadError::Unavailable));
    }
}

#[tokio::test]
async fn truncated_file_does_not_count_after_a_restart() {
    let cluster = Cluster::start(3).await;
    let payload = cluster.store_everywhere(b"content").await;
    let stopped = &cluster.members[2];
    fs::write(stopped.get_path(payload), b"con").unwrap();
    let restarted = open_member(stopped.runtime.clone(), stopped.directory.clone(), 0).await;
    restarted.store.set_members(2, cluster.addresses.clone(), (0..VOTER_COUNT).collect());
    assert!(!restarted.store.contains_payload(payload.id));
    restarted.store.repair_payload(payload).await.unwrap();
    assert!(restarted.store.contains_payload(payload.id));
    assert_eq!(fs::read(restarted.get_path(payload)).unwrap(), b"content");
}

#[tokio::test]
async fn journal_survives_a_restart_and_drops_a_corrupt_record() {
    let cluster = Cluster::start_with_journal(3, 4).await;
    let intact = cluster.store_everywhere(b"intact").await;
    let corrupt = cluster.store_everywhere(b"corrupted").await;
    let directory = cluster.members[2].directory.with_file_name("restarted");
    let mut journal = fs::read(cluster.members[2].directory.with_extension("journal")).unwrap();
    let offset = journal.windows(9).position(|bytes| bytes == b"corrupted").unwrap();
    journal[offset] ^= 1;
    fs::write(directory.with_extension("journal"), journal).unwrap();

    let restarted = open_member(cluster.members[2].runtime.clone(), directory, 4).await;
    assert_eq!(restarted.store.list_payloads(), [(intact.id, 6)]);
    assert!(restarted.store.contains_payload(intact.id));
    restarted.assert_content(intact, b"intact").await;
    restarted.store.set_members(2, cluster.addresses.clone(), (0..VOTER_COUNT).collect());
    restarted.assert_content(corrupt, b"corrupted").await;
    wait_until(|| fs::read(restarted.get_path(intact)).is_ok_and(|bytes| bytes == b"intact")).await;
}

/// The fixture is never regenerated: a failure here means that a change needs a new format version.
#[tokio::test]
async fn opens_a_journal_of_format_version_1() {
    let cluster = Cluster::start(1).await;
    let directory = cluster.members[0].directory.with_file_name("restored");
    fs::write(directory.with_extension("journal"), include_bytes!("fixtures/format-1.journal"))
        .unwrap();
    let member = open_member(cluster.members[0].runtime.clone(), directory, 4).await;
    let expected = [
        (PayloadId { term: 3, sequence: 7 }, br#"[{"id":1,"price":9.5}]"#.to_vec()),
        (PayloadId { term: 1 << 40, sequence: 1 << 50 }, vec![b'x'; 1000]),
    ];
    assert_eq!(member.store.list_payloads().len(), expected.len());
    for (id, content) in expected {
        let hash = Digest(blake3::hash(&content).into());
        member
            .assert_content(PayloadRef { id, size_bytes: content.len() as u64, hash }, &content)
            .await;
    }
}

#[tokio::test]
async fn full_journal_falls_back_to_files_until_a_slot_is_free() {
    let cluster = Cluster::start_with_journal(2, 1).await;
    let member = &cluster.members[0];
    let list_journaled_ids = || {
        let journal = fs::read(member.directory.with_extension("journal")).unwrap();
        Vec::from_iter(lockstep_payload::decode_journal(&journal).map(|(id, _)| id))
    };
    let first = cluster.store_everywhere(b"a").await;
    let second = cluster.store_everywhere(b"bb").await;
    member.assert_content(first, b"a").await;
    member.assert_content(second, b"bb").await;
    assert_eq!(member.store.get_usage().payload_bytes, 3);

    member.store.delete_payloads(vec![first.id, second.id]).await.unwrap();
    let third = cluster.store_everywhere(b"ccc").await;
    assert_eq!(list_journaled_ids(), [third.id]);
    assert_eq!(member.store.list_payloads(), [(third.id, 3)]);
}

#[tokio::test]
async fn retained_payloads_that_fill_a_slot_get_no_files() {
    let cluster = Cluster::start_with_journal(1, 8).await;
    let member = &cluster.members[0];
    let body = futures::stream::iter([Ok(generate_content(4).into())]);
    let upload = &member.store.stage_upload(body, 4, false, None, None).await.unwrap();
    let group = Vec::from_iter((1..=1100).map(|number| (create_id(number), &upload.descriptor)));
    member.store.store_group_on_majority(&group, &[[0].into()]).await.unwrap();
    let id = create_id(2000);
    // Payloads move in the order of their arrival.
    let later = cluster.store_upload(id, upload).await.unwrap();
    wait_until(|| member.get_path(later).exists()).await;
    assert!(group.iter().all(|(id, _)| member.store.contains_payload(*id)));
    let files = group.iter().filter(|(id, it)| member.get_path(it.build_reference(*id)).exists());
    // The last slot of an fsync may have few records.
    assert!(files.count() < 70);
}

#[tokio::test]
async fn concurrent_payloads_share_a_slot_until_all_are_deleted() {
    let cluster = Cluster::start_with_journal(2, 8).await;
    let member = &cluster.members[0];
    let contents = Vec::from_iter((1..=200).map(generate_content));
    let stores = contents.iter().map(|content| cluster.store_everywhere(content));
    let mut payloads = futures::future::join_all(stores).await;
    let kept = payloads.pop().unwrap();
    let read_journal = || fs::read(member.directory.with_extension("journal")).unwrap();
    assert_eq!(lockstep_payload::decode_journal(&read_journal()).count(), 200);

    let ids = payloads.iter().map(|payload| payload.id).collect();
    member.store.delete_payloads(ids).await.unwrap();
    for size_bytes in 16_000..16_010 {
        cluster.store_everywhere(&generate_content(size_bytes)).await;
    }
    let has_record = lockstep_payload::decode_journal(&read_journal())
        .any(|record| record == (kept.id, &contents[199][..]));
    assert!(has_record || member.get_path(kept).exists());
}

#[tokio::test]
async fn group_reaches_every_member_and_fails_without_a_majority() {
    let cluster = Cluster::start_with_journal(VOTER_COUNT + 3, 8).await;
    let contents = Vec::from_iter([0, 1, 100, INLINE_BYTES].map(generate_content));
    let uploads = contents.iter().map(|content| cluster.stage_content(content));
    let uploads = futures::future::join_all(uploads).await;
    let group = Vec::from_iter((0..).map(create_id).zip(uploads.iter().map(|it| &it.descriptor)));
    let (store, voter_sets) = (&cluster.members[0].store, [(0..VOTER_COUNT).collect()]);
    store.store_group_on_majority(&group, &voter_sets).await.unwrap();
    for member in &cluster.members {
        for ((id, upload), content) in group.iter().zip(&contents) {
            wait_until(|| member.store.contains_payload(*id)).await;
            member.assert_content(upload.build_reference(*id), content).await;
        }
    }

    let group = [(create_id(10), group[0].1), (create_id(11), group[1].1)];
    for member in &cluster.members[1..4] {
        member.store.set_obsolete_predicate(|id| id == create_id(11));
    }
    assert!(store.store_group_on_majority(&group, &voter_sets).await.is_err());
}

#[tokio::test]
async fn journal_grows_for_a_burst_keeps_it_through_a_restart_and_shrinks_again() {
    let cluster = Cluster::start_with_journal(2, 2).await;
    let member = &cluster.members[1];
    let read_journal = || fs::read(member.directory.with_extension("journal")).unwrap();
    let (initial_bytes, mut payloads) = (read_journal().len(), Vec::new());
    for size_bytes in 1..=5 {
        payloads.push(cluster.store_everywhere(&generate_content(size_bytes)).await);
    }
    let journal = read_journal();
    assert_eq!(journal.len(), initial_bytes / 2 * 5);

    let directory = member.directory.with_file_name("restarted");
    fs::write(directory.with_extension("journal"), journal).unwrap();
    let runtime = create_runtime(TcpListener::bind("127.0.0.1:0").unwrap(), None).unwrap();
    let restarted = open_member(runtime, directory, 2).await;
    assert!(payloads.iter().all(|payload| restarted.store.contains_payload(payload.id)));

    member.store.delete_payloads(payloads[..4].iter().map(|it| it.id).collect()).await.unwrap();
    cluster.store_everywhere(&generate_content(6)).await;
    member.assert_content(payloads[4], &generate_content(5)).await;
    member.store.delete_payloads(vec![payloads[4].id]).await.unwrap();
    cluster.store_everywhere(&generate_content(7)).await;
    assert_eq!(read_journal().len(), initial_bytes);
}

#[tokio::test]
async fn member_that_catches_up_copies_only_an_upload_that_a_majority_needs() {
    let cluster = Cluster::start(VOTER_COUNT).await;
    let last = &cluster.members[VOTER_COUNT as usize - 1];
    last.store.set_catching_up(true);
    let upload = cluster.stage_content(&generate_content(10 * CHUNK_BYTES)).await;
    cluster.store_upload(create_id(1), &upload).await.unwrap();
    assert_eq!(last.store.get_usage(), Default::default());

    let voter_sets = [[0, VOTER_COUNT - 1].into()];
    let store = &cluster.members[0].store;
    store.store_on_majority(create_id(2), &upload.descriptor, &voter_sets, false).await.unwrap();
    assert_eq!(last.store.list_payloads(), [(create_id(2), 10 * CHUNK_BYTES as u64)]);
}

#[tokio::test]
async fn journal_records_and_the_largest_files_are_deleted_first() {
    let cluster = Cluster::start_with_journal(2, 0).await;
    let store = &cluster.members[0].store;
    let mut ids = Vec::new();
    for size_bytes in [10, 20, 50_000, 30, 90_000] {
        ids.push(cluster.store_everywhere(&generate_content(size_bytes)).await.id);
    }
    // Like a journal record, it has no file.
    ids.push(create_id(7));
    let (selected_ids, has_remainder) = store.select_deletions(ids.clone(), 2);
    assert_eq!((&selected_ids[..], has_remainder), (&[7, 90_000, 50_000].map(create_id)[..], true));
    store.delete_payloads(selected_ids).await.unwrap();
    assert_eq!(store.get_usage().payload_bytes, 60);
    assert!(!store.select_deletions(ids, 3).1);
}

#[tokio::test]
async fn failed_body_leaves_no_file() {
    let cluster = Cluster::start(3).await;
    let expected = ApiError::new(ErrorCode::MalformedPayload, "invalid JSON");
    let failure = async {
        let has_copy = |member: &Member| member.store.get_usage().staged_bytes > 0;
        wait_until(|| cluster.members.iter().all(has_copy)).await;
        Err(expected.clone())
    };
    let body = futures::stream::iter([Ok(generate_content(100_000).into())])
        .chain(futures::stream::once(failure));
    assert_eq!(
        cluster.members[1].store.stage_upload(body, 0, false, None, None).await.err(),
        Some(expected.clone())
    );
    cluster.wait_for_empty_staging().await;
}

#[tokio::test]
async fn non_voters_receive_every_size_through_relays() {
    let cluster = Cluster::start(20).await;
    for size in [100, 2 * CHUNK_BYTES, 100 * CHUNK_BYTES] {
        let content = vec![size as u8; size];
        let payload = cluster.store_everywhere(&content).await;
        cluster.members[19].assert_content(payload, &content).await;
    }
    let sent_bytes = cluster.members[1].store.get_usage().sent_bytes;
    assert!(sent_bytes < 600 * CHUNK_BYTES as u64, "the origin sent {sent_bytes} bytes");
}

#[tokio::test]
async fn deleted_file_is_overwritten_only_once_nothing_maps_it() {
    use std::os::unix::fs::MetadataExt;

    const MAPPED_BYTES: usize = 9 << 20;
    let cluster = Cluster::start(2).await;
    let member = &cluster.members[0];
    let spare_directory = member.directory.with_added_extension("spare");
    let get_inode = |payload| fs::metadata(member.get_path(payload)).unwrap().ino();
    let delete_payload = async |payload: PayloadRef| {
        member.store.mark_reusable(payload.id);
        member.store.delete_payloads(vec![payload.id]).await.unwrap();
        cluster.wait_for_empty_staging().await;
        member.store.delete_payloads(vec![payload.id]).await.unwrap();
        fs::read_dir(&spare_directory).unwrap().count()
    };

    let first = cluster.store_everywhere(&vec![1; MAPPED_BYTES]).await;
    let map = member.store.read_payload(first).await.unwrap();
    assert_eq!(delete_payload(first).await, 0);
    let second = cluster.store_everywhere(&vec![2; MAPPED_BYTES + 1]).await;
    assert!((*map.bytes).as_ref().iter().all(|byte| *byte == 1));

    let inode = get_inode(second);
    assert_eq!(delete_payload(second).await, 1);
    let shorter_content = vec![3; MAPPED_BYTES - 5000];
    let third = cluster.store_everywhere(&shorter_content).await;
    assert_eq!((get_inode(third), fs::read_dir(&spare_directory).unwrap().count()), (inode, 0));
    assert!(fs::read(member.get_path(third)).unwrap() == shorter_content);
}

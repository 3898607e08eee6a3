//! What the disks hold (I1, I6 to I9). Only synced content under a synced name counts as stored.

use std::collections::{BTreeMap, BTreeSet};

use lockstep_cluster::Node;
use lockstep_tasks::{FIRST_SHARD, TaskState};
use lockstep_types::{
    AppliedPosition, BatchUid, Digest, NodeId, PayloadId, PayloadRef, ShardId, TaskUid,
};

use super::Checker;
use crate::config::{PAYLOAD_DIRECTORY, PAYLOAD_JOURNAL_PATH, RAFT_DIRECTORY, TASK_DIRECTORY};
use crate::engine::find_durable_checkpoint;
use crate::host::Host;
use crate::model_data::{PAYLOAD_MARKER, compute_hash};

#[derive(Default)]
pub struct StorageHistory {
    /// The committed Raft configuration.
    pub voter_sets: BTreeSet<BTreeSet<NodeId>>,
    floor: Option<AppliedPosition>,
    shard_floors: BTreeMap<ShardId, BatchUid>,
    shard_members: BTreeMap<ShardId, BTreeSet<String>>,
    /// The hosts of each shard that counted toward its majority at the last check.
    counted_hosts: BTreeMap<ShardId, Vec<usize>>,
    /// Whether a member has asked for another shard than the first.
    has_shard_request: bool,
    /// By file path.
    registrations: BTreeMap<String, Registration>,
    /// The path and the hash of each file or journal record that was deleted while it was not registered.
    deleted_orphans: BTreeSet<(String, Digest)>,
    checked_task_count: u64,
    /// The last synced index that any process of each host has reported.
    synced_indexes: BTreeMap<usize, u64>,
    checked_log_index: u64,
}

struct Registration {
    task_uid: TaskUid,
    payload: PayloadRef,
    /// A lower bound of the log index of the `RegisterTask` entry.
    min_log_index: u64,
    /// Whether the floor of every shard that reads the payload has passed it.
    is_released: bool,
}

impl StorageHistory {
    fn is_retained(&self, registration: &Registration) -> bool {
        self.floor.is_none_or(|floor| floor.task_uid < registration.task_uid)
            && !registration.is_released
    }

    fn list_retained_payloads(&self) -> impl Iterator<Item = PayloadRef> {
        let retained = self.registrations.values().filter(|entry| self.is_retained(entry));
        retained.map(|registration| registration.payload)
    }
}

/// The payloads that one process holds only as journal records, with their hashes.
#[derive(Default)]
pub struct JournalRecords(BTreeMap<PayloadId, Digest>);

impl JournalRecords {
    /// Returns the records that were freed or overwritten since the last call without having moved
    /// to a durable file. A freed slot keeps its bytes, so only the node knows that it is free.
    fn take_deleted_records(&mut self, host: &Host, node: &Node) -> Vec<(PayloadId, Digest)> {
        let image = host.disk.lock_image();
        let has_no_file = |id| image.get_durable_content(&format_payload_path(id)).is_none();
        let journal = image.get_durable_content(PAYLOAD_JOURNAL_PATH).unwrap_or_default();
        let records = lockstep_payload::decode_journal(journal)
            .filter(|(id, _)| node.payloads().contains_payload(*id) && has_no_file(*id))
            .map(|(id, content)| (id, compute_hash(content)));
        let previous = std::mem::replace(&mut self.0, records.collect());
        // A flipped bit removes a record from the disk but not from the node.
        let is_corrupted = |id| host.was_damaged && node.payloads().contains_payload(id);
        let is_deleted = |id| !self.0.contains_key(&id) && has_no_file(id) && !is_corrupted(id);
        previous.into_iter().filter(|(id, _)| is_deleted(*id)).collect()
    }
}

/// Checks the newest task state against the disks of all hosts.
pub(super) fn check_durability(checker: &mut Checker, state: &TaskState, hosts: &[Host]) {
    let mut voter_sets = state.get_required_voter_sets();
    if let Some(intended) = state.intended_voters()
        && voter_sets.len() > 1
        && !checker.newest_view.voter_sets.contains(intended)
    {
        voter_sets.remove(intended);
    }
    let floor = state.retention().floor;
    let has_new_voters = checker.storage.voter_sets != voter_sets;
    let has_new_floor = checker.storage.floor != floor;
    (checker.storage.voter_sets, checker.storage.floor) = (voter_sets, floor);

    check_registrations(checker, state, hosts);
    checker.storage.has_shard_request |=
        hosts.iter().any(|host| host.config.requested_shard != FIRST_SHARD);
    let is_requested = checker.storage.has_shard_request || !checker.history.has_automatic_split;
    assert!(is_requested, "P1: no client and no member has requested the split");
    check_shard_floors(checker, state, hosts);
    check_shard_removals(checker, state, hosts);
    if let Some(floor) = floor
        && (has_new_floor || has_new_voters)
    {
        assert!(
            holds_on_majority(checker, hosts, |host| holds_checkpoint(host, floor)),
            "{}: no majority has a durable checkpoint at the floor, batch {}",
            if has_new_voters { "I9" } else { "I8" },
            floor.batch_uid
        );
    }
    if has_new_voters {
        for payload in checker.storage.list_retained_payloads() {
            let is_stored = holds_on_majority(checker, hosts, |host| holds_payload(host, payload));
            assert!(is_stored, "I9: no majority of the new voters has payload {}", payload.id);
        }
    }
}

/// A shard's floor needs checkpoints of its own members, and releases only what no other shard reads.
fn check_shard_floors(checker: &mut Checker, state: &TaskState, hosts: &[Host]) {
    let floors = state.list_shards().filter_map(|id| Some((id, state.get_shard_floor(id)?)));
    let floors = BTreeMap::from_iter(floors.filter(|_| state.is_sharded()));
    let previous_floors = std::mem::replace(&mut checker.storage.shard_floors, floors.clone());
    let members = state.list_shards().map(|id| (id, list_counted_hosts(state, id, hosts)));
    let previous_members = std::mem::replace(&mut checker.storage.counted_hosts, members.collect());
    if floors == previous_floors {
        return;
    }
    // A new shard inherits its floor, and so needs the checkpoints too.
    for (&shard, &floor) in floors.iter().filter(|(id, it)| previous_floors.get(id) != Some(it)) {
        let has_checkpoint = |host: &Host| {
            let position = find_durable_checkpoint(&host.disk.lock_image());
            host.was_damaged || position.is_some_and(|position| position.batch_uid >= floor)
        };
        let is_majority = |indexes: &Vec<usize>| {
            indexes.iter().filter(|it| has_checkpoint(&hosts[**it])).count() > indexes.len() / 2
        };
        // One step can apply the floor and then the admission of an empty member.
        let member_sets = [checker.storage.counted_hosts.get(&shard), previous_members.get(&shard)];
        let is_stored = match shard {
            FIRST_SHARD => holds_on_majority(checker, hosts, has_checkpoint),
            _ => member_sets.into_iter().flatten().any(is_majority),
        };
        assert!(is_stored, "I8: no majority of shard {shard} has a checkpoint of batch {floor}");
    }
    for registration in checker.storage.registrations.values_mut().filter(|it| !it.is_released) {
        let Some(batch) = state.find_first_batch_from_task(registration.task_uid) else { continue };
        let Some(task) = state.get_replay_tasks(batch).find(|it| it.uid == registration.task_uid)
        else {
            continue;
        };
        registration.is_released = state.list_shards().all(|shard| {
            state.get_shard_floor(shard) >= Some(batch.uid)
                || !task.is_payload_read_by(state.find_ancestor_shard(shard, batch.uid))
        });
    }
}

/// Returns the host indexes of `shard` without the spares that still wait to replace a member.
fn list_counted_hosts(state: &TaskState, shard: ShardId, hosts: &[Host]) -> Vec<usize> {
    let ids = state.list_counted_node_ids(shard);
    let names = ids.iter().filter_map(|id| Some(&state.get_member_record(*id)?.name));
    let names = BTreeSet::from_iter(names);
    hosts.iter().filter(|host| names.contains(&host.config.name)).map(|host| host.index).collect()
}

/// A removal leaves a shard as many copies of its data as it had, or at least two.
fn check_shard_removals(checker: &mut Checker, state: &TaskState, hosts: &[Host]) {
    for shard in state.list_shards().filter(|shard| *shard != FIRST_SHARD) {
        let names = BTreeSet::from_iter(state.list_shard_members(shard).map(str::to_owned));
        let previous_names = checker.storage.shard_members.insert(shard, names.clone());
        let previous_names = previous_names.unwrap_or_default();
        if previous_names.iter().all(|name| state.get_member_shard(name).is_some()) {
            continue;
        }
        checker.count_event("shard members removed");
        let count_copies = |names: &BTreeSet<String>| {
            let members = hosts.iter().filter(|host| names.contains(&host.config.name));
            let holders = members.filter(|host| {
                let position = find_durable_checkpoint(&host.disk.lock_image());
                host.was_damaged || position.map(|it| it.batch_uid) >= state.get_shard_floor(shard)
            });
            holders.count()
        };
        let min_count = count_copies(&previous_names).min(names.len()).min(2);
        assert!(count_copies(&names) >= min_count, "I8: a removal took a copy of shard {shard}");
    }
}

fn check_registrations(checker: &mut Checker, state: &TaskState, hosts: &[Host]) {
    for task in state.get_replay_tasks_from(checker.storage.checked_task_count) {
        let (task_uid, min_log_index) = (task.uid, checker.storage.checked_log_index + 1);
        let hash = task.payload.map(|payload| payload.hash);
        let expected_hash = checker.history.tasks[task_uid as usize].body_hash;
        assert_eq!(hash, expected_hash, "F3: task {task_uid} has another write's payload");
        let Some(payload) = task.payload else { continue };
        let (id, path) = (payload.id, format_payload_path(payload.id));
        let was_deleted = checker.storage.deleted_orphans.contains(&(path.clone(), payload.hash));
        assert!(!was_deleted, "I7: payload {id} is registered after its deletion as an orphan");
        let is_stored = holds_on_majority(checker, hosts, |host| holds_payload(host, payload));
        assert!(is_stored, "I6: payload {id} is registered before a majority has synced it");
        let registration = Registration { task_uid, payload, min_log_index, is_released: false };
        let previous = checker.storage.registrations.insert(path, registration);
        assert!(previous.is_none(), "I6: payload id {id} is registered twice");
    }
    checker.storage.checked_task_count = checker.get_task_count();
    checker.storage.checked_log_index = checker.get_committed_index();
}

pub(super) fn check_deletions(
    checker: &mut Checker,
    host: &Host,
    node: &Node,
    journal: &mut JournalRecords,
) {
    let log = node.consensus().get_log_status();
    checker.storage.synced_indexes.extend(log.synced_index.map(|index| (host.index, index)));
    let files = host.disk.take_removed_files().into_iter();
    let files = files.map(|(path, content)| (path, compute_hash(&content), "orphan files deleted"));
    let records = journal.take_deleted_records(host, node).into_iter();
    let records =
        records.map(|(id, hash)| (format_payload_path(id), hash, "orphan records deleted"));
    for (path, hash, orphan_counter) in files.chain(records) {
        let Some(registration) = checker.storage.registrations.get(&path) else {
            if path.starts_with(PAYLOAD_DIRECTORY) {
                checker.storage.deleted_orphans.insert((path, hash));
                checker.count_event(orphan_counter);
            }
            continue;
        };
        if hash != registration.payload.hash {
            continue;
        }
        let id = registration.payload.id;
        let is_retained = checker.storage.is_retained(registration);
        assert!(!is_retained, "I8: payload {id} is deleted above the retention floor");
        // A node that could not sync its stores at its start reports no synced index.
        let has_storage_error = node.consensus().get_storage_error().is_some();
        let last_synced_index = checker.storage.synced_indexes.get(&host.index).copied();
        let synced_index = log.synced_index.or(last_synced_index.filter(|_| has_storage_error));
        assert!(
            host.was_damaged
                || log.purged_index.min(synced_index) >= Some(registration.min_log_index),
            "I8: payload {id} is deleted before the state sync and the log truncation: {log:?}"
        );
    }
}

/// Whether a damaged host again holds everything that it may have been counted for.
pub fn has_recovered(checker: &Checker, host: &Host) -> bool {
    let Some(node) = host.get_node() else { return false };
    let node_id = node.consensus().get_view().node_id;
    let is_voter = checker.storage.voter_sets.iter().all(|voters| voters.contains(&node_id));
    let members = &checker.newest_view.members;
    let record = members.get(&node_id).filter(|_| host.config.is_spare);
    if record.is_some_and(|record| record.assignment.is_none()) {
        return members.values().filter(|member| member.name == host.config.name).count() == 1;
    }
    is_voter == record.map_or(host.config.is_voting, |record| record.is_voting)
        && members.values().filter(|member| member.name == host.config.name).count() == 1
        && node.consensus().get_quorum_status().is_verified
        && node.replica().leases.is_fresh()
        && Some(node.consensus().get_applied().index) > host.damaged_at_index
        && node.read_state(|state| {
            let is_skipped = |payload| {
                let mut tasks = state.list_retained_payloads(0);
                state.is_sharded()
                    && tasks.any(|(task, it)| {
                        it == payload && !state.is_payload_stored_by(task, node_id)
                    })
            };
            let mut payloads = checker.storage.list_retained_payloads();
            if !payloads.all(|payload| holds_payload(host, payload) || is_skipped(payload)) {
                return false;
            }
            let shard = state.get_node_shard(node_id);
            let shard_floor = shard.and_then(|shard| checker.storage.shard_floors.get(&shard));
            let reported = state.retention().members.get(&node_id).and_then(|m| m.checkpoint);
            let required = reported.max(checker.storage.floor.map(|floor| floor.batch_uid));
            let required = required.max(shard_floor.copied());
            let durable = find_durable_checkpoint(&host.disk.lock_image());
            durable.map(|position| position.batch_uid) >= required
        })
}

fn holds_on_majority(checker: &Checker, hosts: &[Host], condition: impl Fn(&Host) -> bool) -> bool {
    let is_holder = |id: &&NodeId| {
        let host = checker.hosts_by_node_id.get(id).map(|index| &hosts[*index]);
        host.is_some_and(|host| host.was_damaged || condition(host))
    };
    let is_majority =
        |voters: &BTreeSet<_>| voters.iter().filter(is_holder).count() > voters.len() / 2;
    checker.storage.voter_sets.iter().all(is_majority)
}

pub fn check_log_has_no_payload(host: &Host) {
    let image = host.disk.lock_image();
    for (path, content) in image.list_files(RAFT_DIRECTORY).chain(image.list_files(TASK_DIRECTORY))
    {
        let offset = memchr::memmem::find(content, PAYLOAD_MARKER.as_bytes());
        assert!(offset.is_none(), "I1: {path} contains document bytes");
    }
}

fn holds_payload(host: &Host, payload: PayloadRef) -> bool {
    let image = host.disk.lock_image();
    let journal = image.get_durable_content(PAYLOAD_JOURNAL_PATH).unwrap_or_default();
    let records = lockstep_payload::decode_journal(journal).filter(|(id, _)| *id == payload.id);
    let file = image.get_durable_content(&format_payload_path(payload.id));
    let mut copies = file.into_iter().chain(records.map(|(_, content)| content));
    copies.any(|content| compute_hash(content) == payload.hash)
}

fn holds_checkpoint(host: &Host, floor: AppliedPosition) -> bool {
    find_durable_checkpoint(&host.disk.lock_image())
        .is_some_and(|position| position.batch_uid >= floor.batch_uid)
}

fn format_payload_path(id: PayloadId) -> String {
    format!("{PAYLOAD_DIRECTORY}{id}.v{}", lockstep_types::versions::PAYLOAD_STORE.current)
}

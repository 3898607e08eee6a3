//! The layout of a run with shards, and the operations that only such a run has.

use std::collections::BTreeSet;

use lockstep_cluster::{ClusterConfig, TaskRequest};
use lockstep_tasks::{FIRST_SHARD, SplitRequest, TaskOperation, TaskState};
use lockstep_types::{IndexOperation, IndexSwap, ShardId};

use crate::client_writes::{create_document_write, start_request};
use crate::config::{create_peers, format_host_name};
use crate::environment::SeededRandom;
use crate::host::Host;
use crate::model_data::VALID_INDEX;
use crate::shard_model::STOCK_INDEX_PREFIX;
use crate::simulation::Simulation;

const STOCK_INDEX_COUNT: u64 = 4;

impl Simulation {
    /// Adds a member without a vote that asks for `shard`.
    pub fn add_shard_member(&mut self, shard: ShardId) {
        let index = self.hosts.len();
        let voters = self.list_members().filter(|host| host.config.is_voting);
        let config = ClusterConfig {
            name: format_host_name(index),
            peers: create_peers([index]),
            join_addresses: voters.map(|host| host.config.name.clone()).collect(),
            is_voting: false,
            requested_shard: shard,
            ..self.base_config.clone()
        };
        self.hosts.push(Host::new(index, config, self.now + self.random.sample_millis(0..1000)));
        self.hosts[index].clock.advance_time(self.now);
    }

    /// Reads the task state of the running node that has applied the most entries.
    pub fn read_newest_state<T>(&self, reader: impl FnOnce(&TaskState) -> T) -> Option<T> {
        let nodes = self.hosts.iter().filter_map(Host::get_node);
        Some(nodes.max_by_key(|node| node.consensus().get_applied())?.read_state(reader))
    }

    /// Returns the indexes of the hosts in `shard`, as far as a running node knows.
    pub fn list_shard_hosts(&self, shard: ShardId) -> Vec<usize> {
        let list_hosts = |state: &TaskState| {
            let is_member = |host: &&Host| state.get_member_shard(&host.config.name) == Some(shard);
            self.list_members().filter(is_member).map(|host| host.index).collect()
        };
        self.read_newest_state(list_hosts).unwrap_or_default()
    }

    pub fn list_shards(&self) -> Vec<ShardId> {
        self.read_newest_state(|state| state.list_shards().collect()).unwrap_or(vec![FIRST_SHARD])
    }
}

pub fn create_index_creation(index_uid: &str, shards: &[ShardId]) -> TaskRequest {
    let operation = IndexOperation::CreateIndex { index_uid: index_uid.into(), primary_key: None };
    TaskRequest {
        requested_shards: lockstep_types::Placement::from_shards(&shards.iter().copied().collect()),
        ..TaskRequest::new(TaskOperation::Index(operation))
    }
}

fn format_stock_index(number: u64) -> String {
    format!("{STOCK_INDEX_PREFIX}{}", number % STOCK_INDEX_COUNT)
}

/// Returns a request to a stock index. The cluster must be sharded.
pub fn generate_stock_request(simulation: &Simulation) -> TaskRequest {
    let random = &simulation.random;
    let number = random.sample_range(0..STOCK_INDEX_COUNT);
    let index_uid = format_stock_index(number);
    let operation = match random.sample_range(0..100) {
        0..12 => {
            let mut shards = simulation.list_shards();
            shards.retain(|_| random.sample_bool(0.7));
            return create_index_creation(&index_uid, &shards);
        }
        12..18 => IndexOperation::DeleteIndex { index_uid },
        18..22 => {
            let indexes = (index_uid, format_stock_index(number + 1));
            IndexOperation::SwapIndexes { swaps: vec![IndexSwap { indexes, rename: false }] }
        }
        _ => return TaskRequest::new(create_document_write(&index_uid)),
    };
    TaskRequest::new(TaskOperation::Index(operation))
}

fn generate_split(state: &TaskState, random: &SeededRandom) -> Option<SplitRequest> {
    let source = random.choose_item(&Vec::from_iter(state.list_shards()));
    let names = Vec::from_iter(state.list_shard_members(source));
    let awaiting = BTreeSet::from_iter(state.list_awaited_shards().into_values().flatten());
    let candidates = names.iter().rev().filter(|name| !awaiting.contains(**name));
    let index_uids = (0..STOCK_INDEX_COUNT).map(format_stock_index).chain([VALID_INDEX.into()]);
    let is_in_source = |uid: &String| match state.get_placement(uid) {
        Some(placement) => placement.contains(source),
        None => !state.is_sharded() && uid == VALID_INDEX,
    };
    let index_uids = index_uids.filter(|uid| is_in_source(uid) && random.sample_bool(0.7));
    let (moved_indexes, halved_indexes) = index_uids.partition(|_| random.sample_bool(0.5));
    let request = SplitRequest {
        source,
        target: None,
        members: candidates
            .take(random.choose_item(&[1, 3, 3]))
            .map(|name| (*name).to_owned())
            .collect(),
        moved_indexes,
        halved_indexes,
    };
    state.check_split(&request).is_ok().then_some(request)
}

/// Splits a random shard if it has enough members. Unlike the operator's command, it does not check
/// that they are running.
pub fn start_random_split(simulation: &Simulation) {
    let request = simulation.read_newest_state(|state| generate_split(state, &simulation.random));
    if let Some(request) = request.flatten() {
        let request = TaskRequest::new(TaskOperation::SplitShard(Box::new(request)));
        start_request(simulation, simulation.choose_member(), request);
    }
}

//! Converts the records of both stores from format version 1, which postcard encoded by position.
//!
//! Each file is converted in memory and replaced atomically when it is first opened, so a crash
//! leaves it in either version. The types here are frozen copies.

use std::collections::{BTreeMap, BTreeSet};

use lockstep_tasks::migration::{CommandV1, load_task_state};
use openraft::EntryPayload;
use serde::Deserialize;
use serde::de::DeserializeOwned;

use super::log::{Identity, Log};
use super::record_file::{Records, StoreError};
use super::state_store::{AppliedState, StateHeader};
use crate::consensus::Member;
use crate::consensus::types::{
    Entry, LogId, Membership, SnapshotMeta, StoredMembership, Vote, build_log_id,
};

const HEADER_KEY: &[u8] = &[0xfe];

/// The term and the index.
type LogIdV1 = (u64, u64);

#[derive(Deserialize)]
struct MemberV1 {
    name: String,
    address: String,
    is_voting: bool,
    founding_peers: Option<BTreeSet<String>>,
    engine_version: u32,
}

#[derive(Deserialize)]
struct MembershipV1 {
    voter_sets: Vec<BTreeSet<u64>>,
    members: BTreeMap<u64, MemberV1>,
}

#[derive(Deserialize)]
enum EntryPayloadV1 {
    Blank,
    Normal(CommandV1),
    Membership(MembershipV1),
}

#[derive(Deserialize)]
struct VoteV1 {
    term: u64,
    candidate_id: Option<u64>,
    is_committed: bool,
}

#[derive(Deserialize)]
struct LogHeaderV1 {
    name: String,
    node_id: u64,
    cluster_id: Option<u128>,
    has_earlier_data: bool,
    is_admitted: bool,
    vote: Option<VoteV1>,
    committed: Option<LogIdV1>,
    purged: Option<LogIdV1>,
}

#[derive(Deserialize)]
struct StateHeaderV1 {
    cluster_id: Option<u128>,
    last_log_id: Option<LogIdV1>,
    membership_log_id: Option<LogIdV1>,
    membership: MembershipV1,
}

fn decode_value<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, StoreError> {
    postcard::from_bytes(bytes).map_err(StoreError::from_decode_error)
}

fn convert_log_id((term, index): LogIdV1) -> LogId {
    build_log_id(term, index)
}

fn convert_membership(membership: MembershipV1) -> Result<Membership, StoreError> {
    let members = membership.members.into_iter().map(|(id, member)| {
        let MemberV1 { name, address, is_voting, founding_peers, engine_version } = member;
        (
            id,
            Member {
                name,
                address,
                is_voting,
                founding_peers,
                engine_version,
                ..Member::default()
            },
        )
    });
    Membership::new(membership.voter_sets, BTreeMap::from_iter(members))
        .map_err(StoreError::from_decode_error)
}

pub fn migrate_log(records: &Records) -> Result<Records, StoreError> {
    let Some((_, header)) = records.iter().find(|(key, _)| *key == HEADER_KEY) else {
        return Ok(Records::default());
    };
    let mut log = Log::default();
    for (_, value) in records.iter().filter(|(key, _)| *key != HEADER_KEY) {
        let (log_id, payload) = decode_value(value)?;
        let payload = match payload {
            EntryPayloadV1::Blank => EntryPayload::Blank,
            EntryPayloadV1::Normal(command) => EntryPayload::Normal(command.into()),
            EntryPayloadV1::Membership(old) => EntryPayload::Membership(convert_membership(old)?),
        };
        let entry = Entry { log_id: convert_log_id(log_id), payload };
        log.append_entry(&entry).map_err(StoreError::from_decode_error)?;
    }
    let old: LogHeaderV1 = decode_value(header)?;
    let LogHeaderV1 { name, node_id, cluster_id, has_earlier_data, is_admitted, .. } = old;
    log.header.identity = Identity { name, node_id, cluster_id, has_earlier_data, is_admitted };
    log.header.vote = old.vote.map(|vote| match vote.is_committed {
        true => Vote::new_committed(vote.term, vote.candidate_id.unwrap_or_default()),
        false => Vote::new(vote.term, vote.candidate_id.unwrap_or_default()),
    });
    log.header.committed = old.committed.map(convert_log_id);
    if let Some(purged) = old.purged {
        log.purge_through(convert_log_id(purged));
    }
    Ok(log.take_all_records())
}

pub fn migrate_state(records: &Records) -> Result<Records, StoreError> {
    let Some((_, header)) = records.iter().find(|(key, _)| *key == HEADER_KEY) else {
        return Ok(Records::default());
    };
    let old: StateHeaderV1 = decode_value(header)?;
    let meta = SnapshotMeta {
        last_log_id: old.last_log_id.map(convert_log_id),
        last_membership: StoredMembership::new(
            old.membership_log_id.map(convert_log_id),
            convert_membership(old.membership)?,
        ),
    };
    let tasks = load_task_state(records.iter().filter(|(key, _)| *key != HEADER_KEY))
        .map_err(StoreError::from_decode_error)?;
    let header = StateHeader { cluster_id: old.cluster_id, meta };
    Ok(AppliedState { header, tasks, ..Default::default() }.to_records())
}

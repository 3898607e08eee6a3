//! Copying a peer's longer log while there is no leader (I12).
//!
//! A node below its vote floor abstains. If the peer that set the floor reaches no majority, that
//! peer cannot win and no leader ever brings the node up to the floor. The node then copies the
//! entries itself, and can be elected with them.
//!
//! A log with a higher last id holds every entry of this node's log that is or can still become
//! committed: that is the rule by which Raft grants votes. Adopting it therefore loses nothing.

use std::sync::Arc;

use lockstep_runtime::{Lane, Request};
use serde::{Deserialize, Serialize};

use super::handle::Shared;
use super::storage::{Log, raise_term};
use super::types::{Entry, LogId};

const MAX_COPIED_ENTRY_COUNT: u64 = 1024;

/// Asks for the entries after the first of these ids that the receiver's log contains.
#[derive(Serialize, Deserialize)]
struct ReadLogTail(Vec<LogId>);

#[derive(Serialize, Deserialize)]
pub(super) struct LogTail {
    previous: LogId,
    entries: Vec<Entry>,
}

impl Request for ReadLogTail {
    type Response = Option<LogTail>;
    const SERVICE: &'static str = "consensus.read_log_tail";
    const LANE: Lane = Lane::Bulk;
}

impl LogTail {
    fn is_newer_than(&self, log: &Log) -> bool {
        log.contains_log_id(self.previous)
            && self.entries.last().map(|entry| entry.log_id) > log.get_last_log_id()
    }

    fn write_entries(&self, log: &mut Log) {
        let own_term = log.header.vote.map_or(0, |vote| vote.leader_id.term);
        let is_missing = |entry: &&Entry| !log.contains_log_id(entry.log_id);
        let missing_entries: Vec<_> = self.entries.iter().filter(is_missing).collect();
        for entry in missing_entries {
            log.truncate_from(entry.log_id.index);
            log.append_entry(entry).expect("the entries follow `previous` without a gap");
            // A leader of `own_term` must not rely on acknowledgements of replaced entries.
            raise_term(log, own_term.max(entry.log_id.leader_id.term) + 1);
        }
    }
}

impl Shared {
    pub fn register_log_copy_service(self: &Arc<Self>) {
        let log = self.stores.log.clone();
        self.endpoint.register_service(move |ReadLogTail(candidates)| {
            std::future::ready(log.read_log(|log| {
                let previous = candidates.into_iter().find(|id| log.contains_log_id(*id))?;
                let first_index = previous.index + 1;
                let entries = log.read_entries(first_index..first_index + MAX_COPIED_ENTRY_COUNT);
                Some(LogTail { previous, entries: entries.collect() })
            }))
        });
    }

    /// Returns entries of the peer at `address` that make this node's log newer.
    pub async fn fetch_log_tail(&self, address: &str) -> Option<LogTail> {
        let log = &self.stores.log;
        let candidates =
            log.read_log(|log| [log.get_last_log_id(), log.header.committed, log.header.purged]);
        let request = ReadLogTail(candidates.into_iter().flatten().collect());
        let response = self.endpoint.call(address, &request, self.config.raft.call_timeout).await;
        response.ok()?.filter(|tail| log.read_log(|log| tail.is_newer_than(log)))
    }

    /// Raft must be stopped. Does nothing if a leader has changed the log since the fetch.
    pub async fn adopt_log_tail(&self, tail: LogTail) {
        tracing::warn!(entry_count = tail.entries.len(), "no leader; copying a peer's longer log");
        let update = self.stores.log.update_log(|log| {
            if tail.is_newer_than(log) {
                tail.write_entries(log);
            }
        });
        update.await;
    }
}

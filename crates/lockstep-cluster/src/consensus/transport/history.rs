//! Detects a forked history: a leader whose log lacks an entry that this node has applied.
//!
//! That takes more faults than the quorum rule tolerates, or a wrong `cluster trust-disk`. Raft would
//! overwrite the only copy of the acknowledged tasks, so the follower stops before it changes a file.

use serde::{Deserialize, Serialize};

use super::message::Rejection;
use crate::consensus::context::Context;
use crate::consensus::types::{LogId, Vote, build_log_id};

/// The first known entry of each recent term in a leader's log, in log order.
#[derive(Clone, Serialize, Deserialize)]
pub(in crate::consensus) struct History(Vec<LogId>);

impl History {
    /// Describes the log of this node, which leads `term`.
    pub fn from_log(context: &Context, term: u64) -> Option<Self> {
        context.stores.log.read_log(|log| {
            let mut term_starts = log.list_term_starts();
            let last = log.get_last_log_id()?;
            if last.leader_id.term < term {
                term_starts.push(build_log_id(term, last.index + 1));
            }
            (log.header.get_term() == term).then_some(Self(term_starts))
        })
    }

    /// An entry that is older than the history contradicts nothing.
    pub fn contradicts_entry(&self, log_id: LogId) -> bool {
        let start = self.0.iter().rfind(|start| start.index <= log_id.index);
        start.is_some_and(|start| start.leader_id != log_id.leader_id)
            || self.0.first().is_some_and(|first| {
                log_id.index < first.index && log_id.leader_id.term > first.leader_id.term
            })
    }

    /// Checks the history of the leader with `vote` against the entries that this node has applied.
    pub(super) fn check_applied_entries(
        &self,
        context: &Context,
        vote: Vote,
    ) -> Result<(), Rejection> {
        // Entries of a later leader raise the vote before they are applied, so it is read second.
        let Some(applied) = context.stores.get_applied_log_id() else { return Ok(()) };
        let own_term = context.stores.log.read_log(|log| log.header.get_term());
        if own_term > vote.leader_id.term || !self.contradicts_entry(applied) {
            return Ok(());
        }
        context.report_fork(applied, vote.leader_id.term);
        Err(Rejection::HistoryForked)
    }
}

#[cfg(test)]
mod tests {
    use openraft::EntryPayload;

    use super::*;
    use crate::consensus::test_node::{TERM, TestNode};

    #[tokio::test]
    async fn history_includes_the_start_of_the_leaders_term_before_and_after_its_first_entry() {
        let node = TestNode::start(true).await;
        let expected = vec![build_log_id(0, 0), build_log_id(1, 1), build_log_id(TERM, 2)];
        for _ in 0..2 {
            assert_eq!(History::from_log(&node.context, TERM).unwrap().0, expected);
            node.append_entry(TERM, EntryPayload::Blank).await;
        }
        assert!(History::from_log(&node.context, TERM + 1).is_none());
    }

    #[tokio::test]
    async fn only_a_current_leader_that_lacks_an_applied_entry_is_a_fork() {
        let node = TestNode::start(true).await;
        node.apply_log().await;
        let is_fork = |starts: &[LogId], term| {
            let vote = Vote::new_committed(term, 2);
            History(starts.to_vec()).check_applied_entries(&node.context, vote).is_err()
        };
        let (matching, forked) = ([build_log_id(1, 1)], [build_log_id(TERM, 1)]);
        assert!(!is_fork(&matching, TERM) && !is_fork(&forked, TERM - 1));
        assert!(node.context.fork.get().is_none());
        assert!(is_fork(&forked, TERM) && is_fork(&forked, TERM + 1));
        assert!(node.context.fork.get().is_some());
    }

    #[test]
    fn entry_must_have_the_term_of_its_index() {
        let history = History(vec![build_log_id(2, 10), build_log_id(5, 20)]);
        for (term, index, expected) in [
            (1, 9, false),
            (2, 9, false),
            (3, 9, true),
            (1, 10, true),
            (2, 19, false),
            (3, 19, true),
            (2, 20, true),
            (5, 99, false),
        ] {
            let log_id = build_log_id(term, index);
            assert_eq!(history.contradicts_entry(log_id), expected, "{log_id}");
        }
    }
}

//! Selects the commit notifications that are worth a message.
//!
//! openraft sends an empty `AppendEntries` to every follower whenever the commit index advances. A
//! follower needs that at once to publish a task. The commit of a `FinishBatch` can wait for the next
//! append or heartbeat, because every read of a task triggers a heartbeat (I5).

use std::collections::VecDeque;

use lockstep_tasks::Command;
use openraft::EntryPayload;
use openraft::raft::AppendEntriesRequest;

use crate::consensus::types::{Entry, LogId, RaftTypes};

/// The state of one replication stream.
#[derive(Default)]
pub(super) struct CommitFilter {
    has_sent_request: bool,
    /// The entries whose commit the follower needs at once and has not been sent, in log order.
    awaited_log_ids: VecDeque<LogId>,
}

impl CommitFilter {
    /// Returns whether `request` must be sent. The first one always is: it may be a heartbeat.
    pub fn admit_request(&mut self, request: &AppendEntriesRequest<RaftTypes>) -> bool {
        let is_first = !std::mem::replace(&mut self.has_sent_request, true);
        let awaited = &mut self.awaited_log_ids;
        awaited.extend(request.prev_log_id.filter(|_| is_first));
        awaited.extend(request.entries.iter().filter(|e| is_awaited(e)).map(|entry| entry.log_id));
        let committed_count = awaited.partition_point(|id| Some(*id) <= request.leader_commit);
        awaited.drain(..committed_count);
        is_first || committed_count > 0 || !request.entries.is_empty()
    }
}

fn is_awaited(entry: &Entry) -> bool {
    !matches!(entry.payload, EntryPayload::Normal(Command::FinishBatch(_)))
}

#[cfg(test)]
mod tests {
    use lockstep_tasks::FinishBatch;

    use super::*;
    use crate::consensus::types::{CommittedLeaderId, Vote};

    fn create_log_id(index: u64) -> LogId {
        LogId::new(CommittedLeaderId::new(1), index)
    }

    #[test]
    fn drops_only_notifications_that_commit_no_awaited_entry() {
        let start = Command::StartBatch { timestamp: 0, engine_version: 1 };
        let finish = Command::FinishBatch(FinishBatch {
            results: Vec::new(),
            replay_revision: 0,
            max_task_history: 0,
            timestamp: 0,
        });
        let mut filter = CommitFilter::default();
        for (previous_index, command, commit_index, expected) in [
            (1, None, 0, true),
            (1, None, 1, true),
            (1, Some(&finish), 1, true),
            (2, Some(&start), 1, true),
            (3, None, 2, false),
            (3, None, 3, true),
            // A read replica gets an entry together with its commit.
            (3, Some(&start), 4, true),
            (4, None, 4, false),
        ] {
            let log_id = create_log_id(previous_index + 1);
            let entry = command.cloned().map(EntryPayload::Normal);
            let request = AppendEntriesRequest {
                vote: Vote::new_committed(1, 1),
                prev_log_id: Some(create_log_id(previous_index)),
                entries: entry.map(|payload| Entry { log_id, payload }).into_iter().collect(),
                leader_commit: Some(create_log_id(commit_index)),
            };
            assert_eq!(filter.admit_request(&request), expected, "{request}");
        }
    }
}

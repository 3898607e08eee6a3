//! What the leader of one term knows about each member from its lease requests.

use std::collections::BTreeMap;
use std::time::Duration;

use lockstep_types::NodeId;

use super::messages::{LeaseRequest, SessionId};
use crate::replica::CatchUpStage;

/// A member that fell silent during its retry has probably crashed. It gets this many lease periods
/// to restart before the next member takes the same risk.
const RETRY_PERMIT_LEASE_PERIODS: u32 = 3;

struct MemberRecord {
    session: SessionId,
    received_at: Duration,
    catch_up_stage: CatchUpStage,
}

pub(super) struct MemberTracker {
    lease_duration: Duration,
    elected_at: Duration,
    records: BTreeMap<NodeId, MemberRecord>,
    /// The one session that may retry a batch on which it has crashed, and the permit's expiry.
    retry_permit: Option<(SessionId, Duration)>,
}

impl MemberTracker {
    pub fn new(lease_duration: Duration, elected_at: Duration) -> Self {
        // The previous leader may have crashed on the batch, or have given out a permit.
        let retry_permit = Some((SessionId::default(), elected_at + lease_duration));
        Self { lease_duration, elected_at, records: BTreeMap::new(), retry_permit }
    }

    /// Returns whether the sender has the retry permit.
    pub fn record_request(&mut self, request: &LeaseRequest, now: Duration) -> bool {
        let (session, catch_up_stage) = (request.report.session, request.catch_up_stage);
        self.records.retain(|_, record| now < record.received_at + self.lease_duration);
        self.records
            .insert(session.node_id, MemberRecord { session, received_at: now, catch_up_stage });
        self.retry_permit.take_if(|(holder, expires_at)| *holder == session || *expires_at <= now);
        let has_permit = request.needs_retry_permit && self.retry_permit.is_none();
        if has_permit {
            let expires_at = now + self.lease_duration * RETRY_PERMIT_LEASE_PERIODS;
            self.retry_permit = Some((session, expires_at));
        }
        has_permit
    }

    /// Returns the session of `node_id` if its last request is younger than `max_age`.
    pub fn find_session(&self, id: NodeId, max_age: Duration, now: Duration) -> Option<SessionId> {
        let record = self.records.get(&id)?;
        (now < record.received_at + max_age).then_some(record.session)
    }

    /// Whether `node_id` has sent this leader no request for a lease period.
    pub fn is_absent(&self, node_id: NodeId, now: Duration) -> bool {
        now >= self.elected_at + self.lease_duration
            && self.find_session(node_id, self.lease_duration, now).is_none()
    }

    pub fn has_member_in_stage(&self, stage: CatchUpStage) -> bool {
        self.records.values().any(|record| record.catch_up_stage == stage)
    }
}

#[cfg(test)]
mod tests {
    use super::super::messages::Report;
    use super::*;

    const LEASE_DURATION: Duration = Duration::from_secs(2);

    fn create_request(node_id: NodeId, needs_retry_permit: bool) -> LeaseRequest {
        LeaseRequest {
            report: Report { session: SessionId { node_id, nonce: 1 }, ..Report::default() },
            can_use_lease: true,
            retention: Default::default(),
            catch_up_stage: CatchUpStage::Unassisted,
            needs_retry_permit,
        }
    }

    #[test]
    fn one_member_at_a_time_retries_a_crashed_batch() {
        let mut members = MemberTracker::new(LEASE_DURATION, Duration::from_secs(1));
        for (seconds, node_id, needs_permit, expected) in [
            (2, 1, true, false),
            (3, 1, true, true),
            (4, 2, true, false),
            (5, 1, true, true),
            (5, 1, false, false),
            (5, 2, true, true),
            // Node 2 has crashed.
            (10, 1, true, false),
            (11, 1, true, true),
        ] {
            let request = create_request(node_id, needs_permit);
            assert_eq!(members.record_request(&request, Duration::from_secs(seconds)), expected);
        }
    }

    #[test]
    fn silent_member_is_absent_and_requests_no_assistance() {
        let mut members = MemberTracker::new(LEASE_DURATION, Duration::from_secs(1));
        let stage = CatchUpStage::MergesDeferred;
        let request = LeaseRequest { catch_up_stage: stage, ..create_request(1, false) };
        members.record_request(&request, Duration::from_secs(2));
        let list_absences =
            |seconds| [1, 2].map(|id| members.is_absent(id, Duration::from_secs(seconds)));
        assert_eq!([2, 3, 4].map(list_absences), [[false, false], [false, true], [true, true]]);
        for (seconds, expected) in [(3, true), (4, false)] {
            members.record_request(&create_request(2, false), Duration::from_secs(seconds));
            assert_eq!(members.has_member_in_stage(stage), expected);
        }
    }
}

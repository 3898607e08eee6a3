use futures::FutureExt;
use openraft::EntryPayload;

use super::*;
use crate::consensus::context::Context;
use crate::consensus::test_node::{OWN_ID, TERM, TestNode, build_membership};

const VERIFIED: Process = Process { id: 7, is_verified: true };
const UNVERIFIED: Process = Process { id: 7, is_verified: false };
const PEER_IDS: [NodeId; 4] = [2, 3, 4, 5];

/// Sends a request of `round` to each of `ids`, and records that `process` has granted it.
fn grant_request(tracker: &QuorumTracker, ids: &[NodeId], process: Process, round: Round) -> u64 {
    let sent = tracker.get_send_point();
    for &id in ids {
        tracker.record_contact(id, process, false);
        tracker.record_grant((id, process), (round, TERM), sent, sent.last_log_id);
    }
    sent.sequence
}

fn has_grants(tracker: &QuorumTracker, round: Round, after: u64) -> bool {
    tracker.wait_for_grants(round, TERM, after).now_or_never().is_some()
}

fn is_released(tracker: &QuorumTracker, id: NodeId, process: Process, log_id: LogId) -> bool {
    tracker.wait_for_release((id, process), TERM, log_id).now_or_never().is_some()
}

#[tokio::test]
async fn unverified_vote_counts_only_in_a_round_that_began_after_the_first_contact() {
    let node = TestNode::start(true).await;
    let tracker = &node.context.quorum;
    grant_request(tracker, &PEER_IDS, UNVERIFIED, Round::Vote);
    assert!(!has_grants(tracker, Round::Vote, 0));
    let sequence = grant_request(tracker, &PEER_IDS, UNVERIFIED, Round::Vote);
    assert!(has_grants(tracker, Round::Vote, sequence - 1));
    assert!(!has_grants(tracker, Round::Vote, sequence));
    assert_eq!(tracker.find_granted(Round::Vote, TERM + 1, Tolerance::Single), None);
}

#[tokio::test]
async fn pre_vote_counts_from_the_first_contact_until_the_next_campaign() {
    let node = TestNode::start(true).await;
    let tracker = &node.context.quorum;
    grant_request(tracker, &PEER_IDS, UNVERIFIED, Round::PreVote);
    assert!(has_grants(tracker, Round::PreVote, 0));
    tracker.clear_pre_votes();
    assert!(!has_grants(tracker, Round::PreVote, 0));
}

#[tokio::test]
async fn vote_of_an_unverified_process_never_counts_as_verified() {
    let node = TestNode::start(true).await;
    let tracker = &node.context.quorum;
    let sent = tracker.get_send_point();
    grant_request(tracker, &[2, 3], UNVERIFIED, Round::Vote);
    for id in [2, 3] {
        tracker.record_contact(id, VERIFIED, false);
        tracker.record_grant((id, UNVERIFIED), (Round::Vote, TERM), sent, None);
    }
    assert!(!has_grants(tracker, Round::Vote, 0));
    grant_request(tracker, &[2, 3], VERIFIED, Round::Vote);
    for delayed_reply in [VERIFIED, UNVERIFIED] {
        tracker.record_contact(2, delayed_reply, false);
        assert!(has_grants(tracker, Round::Vote, 0));
    }
    tracker.record_contact(2, Process { id: 8, ..VERIFIED }, false);
    assert!(!has_grants(tracker, Round::Vote, 0));
}

#[tokio::test]
async fn acknowledgement_belongs_to_one_process_and_one_term() {
    let node = TestNode::start(true).await;
    let (tracker, log_id) =
        (&node.context.quorum, node.append_entry(TERM, EntryPayload::Blank).await);
    grant_request(tracker, &[2], VERIFIED, Round::Leadership);
    assert_eq!(tracker.get_matched(2, VERIFIED.id, TERM), Some(log_id));
    assert_eq!(tracker.get_matched(2, VERIFIED.id + 1, TERM), None);
    assert_eq!(tracker.get_matched(2, VERIFIED.id, TERM + 1), None);
}

#[tokio::test]
async fn unverified_acknowledgement_is_withheld_until_a_quorum_has_a_newer_entry() {
    let node = TestNode::start(true).await;
    let (tracker, first) =
        (&node.context.quorum, node.append_entry(TERM, EntryPayload::Blank).await);
    assert!(is_released(tracker, 2, VERIFIED, first));
    assert!(is_released(tracker, 6, UNVERIFIED, first), "a learner is in no quorum");
    assert!(is_released(tracker, 2, UNVERIFIED, build_log_id(TERM - 1, 1)));
    grant_request(tracker, &[6], UNVERIFIED, Round::Leadership);
    grant_request(tracker, &[2], VERIFIED, Round::Leadership);
    assert!(!tracker.needs_new_entry());

    grant_request(tracker, &PEER_IDS[1..], UNVERIFIED, Round::Leadership);
    assert!(!is_released(tracker, 3, UNVERIFIED, first) && tracker.needs_new_entry());
    let second = node.append_entry(TERM, EntryPayload::Blank).await;
    assert!(!is_released(tracker, 3, UNVERIFIED, first) && !tracker.needs_new_entry());
    grant_request(tracker, &[2], VERIFIED, Round::Leadership);
    grant_request(tracker, &PEER_IDS[1..], UNVERIFIED, Round::Leadership);
    assert!(is_released(tracker, 3, UNVERIFIED, second));

    let third = node.append_entry(TERM, EntryPayload::Blank).await;
    assert!(!is_released(tracker, 3, UNVERIFIED, third));
    node.apply_log().await;
    assert!(is_released(tracker, 3, UNVERIFIED, third));
}

#[tokio::test]
async fn unverified_leader_withholds_every_acknowledgement_until_it_commits_in_its_term() {
    let node = TestNode::start(false).await;
    let tracker = &node.context.quorum;
    node.apply_log().await;
    let log_id = node.append_entry(TERM, EntryPayload::Blank).await;
    tracker.review_leadership(TERM);
    assert!(!tracker.get_own_process().is_verified && !is_released(tracker, 2, VERIFIED, log_id));
    node.apply_log().await;
    tracker.review_leadership(TERM);
    assert!(tracker.get_own_process().is_verified);
}

#[tokio::test]
async fn only_a_strict_quorum_restarts_the_timeout_for_a_single_rollback() {
    let node = TestNode::start(true).await;
    let Context { runtime, stores, quorum: default_tracker, .. } = &*node.context;
    let timeout = Duration::from_secs(10);
    let config = RaftConfig { unverified_quorum_timeout: Some(timeout), ..RaftConfig::default() };
    let tracker = &QuorumTracker::new(&config, runtime, stores.clone());
    for tracker in [tracker, default_tracker] {
        *tracker.last_quorum_at.lock() -= timeout;
    }
    assert_eq!(default_tracker.get_tolerance(), Tolerance::Minority);
    assert_eq!(tracker.review_leadership(TERM), None);
    for (ids, expected) in [(&PEER_IDS[1..], Tolerance::Single), (&PEER_IDS, Tolerance::Minority)] {
        grant_request(tracker, ids, UNVERIFIED, Round::Leadership);
        let sequence = grant_request(tracker, ids, UNVERIFIED, Round::Leadership);
        assert_eq!(tracker.review_leadership(TERM), Some(sequence));
        assert_eq!(tracker.get_tolerance(), expected);
    }
}

#[tokio::test]
async fn id_is_retired_once_its_replacement_is_applied() {
    let node = TestNode::start(true).await;
    let tracker = &node.context.quorum;
    node.append_entry(TERM, build_membership(&[2])).await;
    node.apply_log().await;
    let log_id = node.append_entry(TERM, build_membership(&[2, OWN_ID])).await;
    assert!(
        !is_released(tracker, 2, VERIFIED, log_id) && is_released(tracker, 3, VERIFIED, log_id)
    );
    assert!(!tracker.is_own_id_retired());
    node.apply_log().await;
    assert!(tracker.is_own_id_retired());
}

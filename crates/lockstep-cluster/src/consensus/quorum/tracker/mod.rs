//! Collects the replies of a candidate's or a leader's peers, and applies the quorum rule to them.
//!
//! An unverified or replaced node counts only in rounds that began after this node heard from its
//! process. Otherwise one quorum could contain disks that were rolled back one after another. Each
//! reply thus covers an interval of rounds: of log ids for commits, and of sequence numbers, which
//! order this node's messages, for elections and confirmations.

#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use lockstep_runtime::Runtime;
use lockstep_types::NodeId;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio::time::Instant;

use super::rule::{Electorate, Reply, Tolerance};
use crate::RaftConfig;
use crate::consensus::storage::Stores;
use crate::consensus::types::{LogId, Membership, build_log_id};

/// The sender of a reply, as of the moment before it handled the request.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Process {
    pub id: u64,
    pub is_verified: bool,
}

/// Tells an unverified process which entries the leader proposed after hearing from it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Introduction {
    pub process_id: u64,
    pub last_earlier_log_id: Option<LogId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Round {
    PreVote,
    Vote,
    Leadership,
}

/// The progress of this node when it sent a request or received a reply.
#[derive(Clone, Copy)]
pub struct SendPoint {
    sequence: u64,
    pub last_log_id: Option<LogId>,
}

/// The newest process that has answered for one Raft id.
struct Contact {
    process_id: u64,
    reply: Reply,
    first_heard: SendPoint,
    last_heard_at: Instant,
    /// The term and the sequence number of the newest granted request of each kind.
    grants: BTreeMap<Round, (u64, u64)>,
    /// The leader's term, and the newest entry that the process has acknowledged in it.
    matched: (u64, Option<LogId>),
}

/// A reply that counts in the rounds above `after`, up to and including `through`.
struct Coverage<T> {
    reply: Reply,
    after: Option<T>,
    through: T,
}

#[derive(Default)]
struct CachedElectorate {
    /// The term, and the log's membership revision.
    key: Option<(u64, u64)>,
    /// The index of the newest membership entry, if it was not yet applied.
    unapplied_index: Option<u64>,
    electorate: Arc<Electorate>,
}

pub struct QuorumTracker {
    stores: Stores,
    process_id: u64,
    unverified_quorum_timeout: Option<Duration>,
    /// A process that has not answered for this long is considered stopped.
    silence_timeout: Duration,
    sequence: AtomicU64,
    contacts: Mutex<BTreeMap<NodeId, Contact>>,
    electorate: Mutex<CachedElectorate>,
    /// When this node last heard from a leader, or led with a quorum of [`Tolerance::Minority`].
    last_quorum_at: Mutex<Instant>,
    changed: Notify,
}

impl QuorumTracker {
    pub fn new(config: &RaftConfig, runtime: &Runtime, stores: Stores) -> Self {
        Self {
            stores,
            process_id: runtime.random.generate_u64(),
            unverified_quorum_timeout: config.unverified_quorum_timeout,
            silence_timeout: config.election_timeout * 2,
            sequence: AtomicU64::new(1),
            contacts: Mutex::default(),
            electorate: Mutex::default(),
            last_quorum_at: Mutex::new(Instant::now()),
            changed: Notify::new(),
        }
    }

    pub fn get_own_process(&self) -> Process {
        Process { id: self.process_id, is_verified: self.stores.log.is_verified() }
    }

    pub fn next_sequence(&self) -> u64 {
        self.sequence.fetch_add(1, Ordering::SeqCst)
    }

    pub fn get_send_point(&self) -> SendPoint {
        SendPoint { sequence: self.next_sequence(), last_log_id: self.stores.get_last_log_id() }
    }

    pub fn record_leader_contact(&self) {
        *self.last_quorum_at.lock() = Instant::now();
    }

    /// Records any reply for `node_id`, granting or not.
    pub fn record_contact(&self, node_id: NodeId, process: Process, is_replaced: bool) {
        let reply = match (is_replaced, process.is_verified) {
            (true, _) => Reply::Replaced,
            (false, true) => Reply::Verified,
            (false, false) => Reply::Unverified,
        };
        let mut contacts = self.contacts.lock();
        match contacts.get_mut(&node_id) {
            Some(contact)
                if contact.process_id == process.id
                    && (contact.reply == Reply::Replaced) == is_replaced =>
            {
                contact.last_heard_at = Instant::now();
                if reply == Reply::Verified && contact.reply != reply {
                    contact.reply = reply;
                    // A vote was granted by the log of that time, whereas an entry is still held.
                    contact.grants.clear();
                }
            }
            _ => {
                let contact = Contact {
                    process_id: process.id,
                    reply,
                    first_heard: self.get_send_point(),
                    last_heard_at: Instant::now(),
                    grants: BTreeMap::new(),
                    matched: (0, None),
                };
                contacts.insert(node_id, contact);
            }
        }
    }

    /// Records that `process` has granted the request of `round` and `term` that was sent at `sent`.
    pub fn record_grant(
        &self,
        (node_id, process): (NodeId, Process),
        (round, term): (Round, u64),
        sent: SendPoint,
        matched: Option<LogId>,
    ) {
        let mut contacts = self.contacts.lock();
        let Some(contact) = contacts.get_mut(&node_id).filter(|c| c.process_id == process.id)
        else {
            return;
        };
        // A candidate may win a term after it has asked for pre-votes in the next one.
        if round == Round::Leadership {
            contact.matched = contact.matched.max((term, matched));
        }
        if process.is_verified || contact.reply != Reply::Verified {
            let grant = contact.grants.entry(round).or_default();
            *grant = (term, sent.sequence).max(*grant);
        }
        drop(contacts);
        self.changed.notify_waiters();
    }

    /// Pre-votes repeat in one term, so each campaign starts by forgetting the earlier ones.
    pub fn clear_pre_votes(&self) {
        self.contacts.lock().values_mut().for_each(|c| _ = c.grants.remove(&Round::PreVote));
    }

    /// Returns the newest entry that the process `process_id` has acknowledged in `term`, or `None`
    /// if another process answers for `node_id` now.
    pub fn get_matched(&self, node_id: NodeId, process_id: u64, term: u64) -> Option<LogId> {
        let contacts = self.contacts.lock();
        let contact = contacts.get(&node_id).filter(|contact| contact.process_id == process_id)?;
        contact.matched.1.filter(|_| contact.matched.0 == term)
    }

    pub fn get_introduction(&self, node_id: NodeId) -> Option<Introduction> {
        let contacts = self.contacts.lock();
        let contact = contacts.get(&node_id).filter(|c| c.reply == Reply::Unverified)?;
        let last_earlier_log_id = contact.first_heard.last_log_id;
        Some(Introduction { process_id: contact.process_id, last_earlier_log_id })
    }

    /// Waits until a quorum has granted requests of `round` and `term` that were sent after the
    /// sequence number `after`.
    pub async fn wait_for_grants(&self, round: Round, term: u64, after: u64) {
        self.wait_until(|| self.find_granted(round, term, self.get_tolerance()) > Some(after)).await
    }

    /// Waits until openraft may count the acknowledgement of `log_id` by `node_id`: either no
    /// majority with it can lack a quorum, or a quorum holds the entry.
    pub async fn wait_for_release(
        &self,
        (node_id, process): (NodeId, Process),
        term: u64,
        log_id: LogId,
    ) {
        // Only an entry of the leader's own term is committed by counting.
        if log_id.leader_id.term < term {
            return;
        }
        let is_released = || {
            let electorate = self.get_electorate(term);
            let is_retired = electorate.retired_ids.contains(&node_id);
            (process.is_verified && self.stores.log.is_verified() && !is_retired)
                || !electorate.is_voter(node_id)
                || self.stores.get_applied_log_id() >= Some(log_id)
                || self.find_committable(term) >= Some(log_id)
        };
        self.wait_until(is_released).await;
    }

    /// The leader calls this periodically. Returns the sequence number through which a quorum has
    /// confirmed `term`.
    pub fn review_leadership(&self, term: u64) -> Option<u64> {
        let held = self.stores.get_applied_log_id().min(self.stores.log.get_synced_log_id());
        if held.is_some_and(|log_id| log_id.leader_id.term == term) {
            self.stores.log.mark_verified("it has committed an entry as the leader");
        }
        let confirmed = self.find_granted(Round::Leadership, term, self.get_tolerance());
        if confirmed == self.find_granted(Round::Leadership, term, Tolerance::Minority)
            && confirmed.is_some()
        {
            self.record_leader_contact();
        }
        confirmed
    }

    /// Whether a voter's process is unverified or replaced, and no entry is newer than the first
    /// contact with it, so that it counts for none.
    pub fn needs_new_entry(&self) -> bool {
        let term = self.stores.log.read_log(|log| log.header.get_term());
        let electorate = self.get_electorate(term);
        let last_log_id = self.stores.get_last_log_id();
        self.contacts.lock().iter().any(|(id, contact)| {
            contact.reply != Reply::Verified
                && contact.first_heard.last_log_id >= last_log_id
                && electorate.is_voter(*id)
        })
    }

    /// Whether the replacement of this node's id is committed, so that its disk is an old image.
    pub fn is_own_id_retired(&self) -> bool {
        let term = self.stores.log.read_log(|log| log.header.get_term());
        self.get_electorate(term).retired_ids.contains(&self.get_own_reply().0)
    }

    /// On the leader of `term`, whether writes would stay stopped after one running voter reboots.
    pub fn is_one_reboot_from_outage(&self, term: u64) -> bool {
        let electorate = self.get_electorate(term);
        let mut replies: BTreeMap<_, _> = (self.contacts.lock().iter())
            .filter(|(_, contact)| contact.last_heard_at.elapsed() < self.silence_timeout)
            .map(|(id, contact)| (*id, contact.reply))
            .collect();
        replies.extend([self.get_own_reply()]);
        let tolerance =
            self.unverified_quorum_timeout.map_or(Tolerance::Minority, |_| Tolerance::Single);
        replies.iter().filter(|(_, reply)| **reply != Reply::Replaced).any(|(rebooted_id, _)| {
            !electorate.has_quorum(tolerance, |id| match id == *rebooted_id {
                true => Some(Reply::Unverified),
                false => replies.get(&id).copied(),
            })
        })
    }

    async fn wait_until(&self, condition: impl Fn() -> bool) {
        loop {
            let (changed, synced) = (self.changed.notified(), self.stores.log.wait_for_commit());
            if condition() {
                return;
            }
            tokio::select! {
                biased;
                () = changed => {}
                () = synced => {}
            }
        }
    }

    pub fn get_tolerance(&self) -> Tolerance {
        match self.unverified_quorum_timeout {
            Some(timeout) if self.last_quorum_at.lock().elapsed() >= timeout => Tolerance::Single,
            _ => Tolerance::Minority,
        }
    }

    fn get_own_reply(&self) -> (NodeId, Reply) {
        let reply = if self.stores.log.is_verified() { Reply::Verified } else { Reply::Unverified };
        (self.stores.log.read_log(|log| log.header.identity.node_id), reply)
    }

    fn find_granted(&self, round: Round, term: u64, tolerance: Tolerance) -> Option<u64> {
        self.find_last_quorum(term, tolerance, Some(u64::MAX), |contact| {
            let (_, sequence) = *contact.grants.get(&round).filter(|grant| grant.0 == term)?;
            // A pre-vote promises nothing, and is often the first contact.
            Some(((round != Round::PreVote).then_some(contact.first_heard.sequence), sequence))
        })
    }

    fn find_committable(&self, term: u64) -> Option<LogId> {
        let own_log_id = self.stores.log.get_synced_log_id();
        let last = self.find_last_quorum(term, self.get_tolerance(), own_log_id, |contact| {
            let matched = contact.matched.1.filter(|_| contact.matched.0 == term)?;
            Some((contact.first_heard.last_log_id, matched))
        });
        last.filter(|log_id| *log_id >= build_log_id(term, 0))
    }

    /// Returns the newest round in which the replies form a quorum. `get_interval` returns the
    /// last round before the first contact, and the last round that the contact has granted.
    fn find_last_quorum<T: Copy + Ord>(
        &self,
        term: u64,
        tolerance: Tolerance,
        own_last_round: Option<T>,
        get_interval: impl Fn(&Contact) -> Option<(Option<T>, T)>,
    ) -> Option<T> {
        let (own_id, own_reply) = self.get_own_reply();
        let electorate = self.get_electorate(term);
        let mut coverages = BTreeMap::new();
        let contacts = self.contacts.lock();
        for id in electorate.voter_sets.iter().flatten() {
            let coverage = match *id == own_id {
                true => own_last_round.map(|through| (own_reply, (None, through))),
                false => contacts.get(id).and_then(|c| Some((c.reply, get_interval(c)?))),
            };
            if let Some((reply, (after, through))) = coverage {
                let after = after.filter(|_| reply != Reply::Verified);
                coverages.insert(*id, Coverage { reply, after, through });
            }
        }
        let has_quorum = |round: &T| {
            electorate.has_quorum(tolerance, |id| {
                let coverage = coverages.get(&id)?;
                (coverage.after < Some(*round) && *round <= coverage.through)
                    .then_some(coverage.reply)
            })
        };
        coverages.values().map(|coverage| coverage.through).filter(has_quorum).max()
    }

    /// Reads the voters from the log, because the view may lag behind an entry that is being sent.
    fn get_electorate(&self, term: u64) -> Arc<Electorate> {
        let mut cached = self.electorate.lock();
        let key = Some((term, self.stores.log.read_log(|log| log.membership_revision)));
        let applied_index = self.stores.get_applied_log_id().map(|log_id| log_id.index);
        if cached.key != key || cached.unapplied_index.is_some_and(|i| applied_index >= Some(i)) {
            let (applied, unapplied) = self.stores.find_memberships();
            let newest = unapplied.as_ref().map_or(&applied, |(_, membership)| membership);
            let electorate = Arc::new(Electorate {
                voter_sets: newest.get_joint_config().clone(),
                retired_ids: list_replaced_voters(&applied),
                has_pending_growth: has_pending_growth(newest),
            });
            let unapplied_index = unapplied.map(|(index, _)| index);
            *cached = CachedElectorate { key, unapplied_index, electorate };
        }
        cached.electorate.clone()
    }
}

/// Whether more nodes ask to vote than the older voter set has.
fn has_pending_growth(membership: &Membership) -> bool {
    let voting_members = membership.nodes().filter(|(_, member)| member.is_voting);
    let names: BTreeSet<_> = voting_members.map(|(_, member)| &member.name).collect();
    membership.get_joint_config().first().is_some_and(|voters| names.len() > voters.len())
}

/// Returns the voters of the older voter set whose name a member outside that set has too.
fn list_replaced_voters(membership: &Membership) -> BTreeSet<NodeId> {
    let Some(voters) = membership.get_joint_config().first() else { return BTreeSet::new() };
    let (inside, outside): (Vec<_>, Vec<_>) =
        membership.nodes().partition(|(id, _)| voters.contains(id));
    let is_replaced = |name: &String| outside.iter().any(|(_, member)| member.name == *name);
    inside.into_iter().filter(|(_, member)| is_replaced(&member.name)).map(|(id, _)| *id).collect()
}

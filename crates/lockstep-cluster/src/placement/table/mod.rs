//! The leader's record of what each member reports, and its rules to decide a batch and to suspend or
//! resume a shard. A table lives for one term. It does no I/O; times are boot-clock readings.
//!
//! A member is *current* if it has published every batch that was decided a moment ago. A shard needs
//! two members, or its only one, that are current, and as many equal reports on each of its batches.
//!
//! Members can be current and still fail on every write, for example with full disks. A shard that was
//! suspended for missing reports is therefore on *probation*: it gets less time for a batch, and each
//! further failure doubles the delay of its resumption. One success does not end that, because a
//! shard can fail on only some writes.

#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::time::Duration;

use lockstep_tasks::TaskState;
use lockstep_types::{NodeId, ShardId, ShardReport};

use crate::replica::{
    Agreement, BatchRevision, Computation, ReplicaConfig, ShardWork, find_agreement_by,
};

/// How often the timeouts are checked.
pub(super) const CHECK_INTERVAL: Duration = Duration::from_millis(100);

const MAX_RESUMPTION_DELAY: Duration = Duration::from_secs(30);

/// A report ends a probation once the shard has been due to resume for this long.
const MIN_PROBATION_DURATION: Duration = Duration::from_secs(30);

const MISSING_REPORTS_CAUSE: &str = "a batch lacks equal reports of its members";

/// The part of a replica's message to the leader that concerns decisions.
pub(crate) struct MemberReport {
    pub node_id: NodeId,
    pub session_nonce: u64,
    pub applied_batch_count: u64,
    pub work: ShardWork,
}

#[derive(Debug, PartialEq, Eq)]
pub(super) enum Action {
    Combine(BatchRevision, BTreeMap<ShardId, ShardReport>),
    /// The text is the cause.
    Suspend(ShardId, &'static str),
    Resume(ShardId),
}

struct Member {
    report: MemberReport,
    heard_at: Duration,
    /// When `report.work` last changed.
    changed_at: Duration,
    current_at: Option<Duration>,
    must_recompute: bool,
}

impl Member {
    fn get_computation(&self, shard: ShardId) -> Option<&Computation> {
        self.report.work.computation.as_ref().filter(|computation| computation.shard == shard)
    }

    fn get_report(&self, batch: BatchRevision, shard: ShardId) -> Option<&ShardReport> {
        self.get_computation(shard).filter(|it| it.batch == batch)?.report.as_ref()
    }
}

/// The undecided batch at its current revision.
struct AwaitedBatch {
    batch: BatchRevision,
    seen_at: Duration,
    /// For each involved shard.
    min_report_counts: BTreeMap<ShardId, usize>,
    /// Whether the reports have given no valid decision.
    is_undecidable: bool,
}

struct Probation {
    /// The last batch that has lacked the shard's reports.
    batch: BatchRevision,
    failed_at: Duration,
    resumption_delay: Duration,
}

fn get_min_member_count(member_count: usize) -> usize {
    member_count.clamp(1, 2)
}

pub(super) struct DecisionTable {
    config: ReplicaConfig,
    /// By name, so that a node counts once while it changes its id.
    members: BTreeMap<String, Member>,
    awaited: Option<AwaitedBatch>,
    /// When each shard last had enough current members, or first appeared in this term.
    ready_times: BTreeMap<ShardId, Duration>,
    probations: BTreeMap<ShardId, Probation>,
    /// The last two samples of the decided batch count, and the time of the newer one. A member with
    /// the older count is current.
    decided_counts: (u64, u64, Duration),
    next_check_at: Duration,
}

impl DecisionTable {
    pub fn new(config: ReplicaConfig, decided_batch_count: u64, now: Duration) -> Self {
        Self {
            config,
            members: BTreeMap::new(),
            awaited: None,
            ready_times: BTreeMap::new(),
            probations: BTreeMap::new(),
            decided_counts: (decided_batch_count.saturating_sub(1), decided_batch_count, now),
            next_check_at: now,
        }
    }

    /// Returns whether `report` has a new result.
    pub fn record_report(&mut self, name: &str, report: MemberReport, now: Duration) -> bool {
        let current_at = (report.applied_batch_count >= self.decided_counts.0).then_some(now);
        let has_report = report.work.has_report();
        let get_session = |report: &MemberReport| (report.node_id, report.session_nonce);
        let member = self.members.get_mut(name);
        let previous_current_at = member.as_ref().and_then(|member| member.current_at);
        let current_at = current_at.or(previous_current_at);
        let Some(member) = member.filter(|it| get_session(&it.report) == get_session(&report))
        else {
            let member = Member {
                report,
                heard_at: now,
                changed_at: now,
                current_at,
                must_recompute: false,
            };
            self.members.insert(name.to_owned(), member);
            return has_report;
        };
        (member.heard_at, member.current_at) = (now, current_at);
        let applied_count = &mut member.report.applied_batch_count;
        *applied_count = report.applied_batch_count.max(*applied_count);
        let is_new = report.work.sequence > member.report.work.sequence;
        if is_new {
            (member.report.work, member.changed_at) = (report.work, now);
        }
        is_new && has_report
    }

    /// Whether the session of the member `name` took part in a tie, and must replay from its checkpoint.
    pub fn must_recompute(&self, name: &str) -> bool {
        self.members.get(name).is_some_and(|member| member.must_recompute)
    }

    /// Leaves the awaited batch to the suspension timeout.
    pub fn mark_undecidable(&mut self) {
        self.awaited.iter_mut().for_each(|awaited| awaited.is_undecidable = true);
    }

    /// Returns the involved shards that lack their equal reports.
    pub fn list_awaited_shards(&self, state: &TaskState) -> Vec<ShardId> {
        let Some(awaited) = &self.awaited else { return Vec::new() };
        let is_awaited = |shard: &ShardId| {
            awaited.is_undecidable
                || !matches!(self.find_agreement(state, awaited, *shard), Agreement::Agreed(_))
        };
        awaited.min_report_counts.keys().copied().filter(is_awaited).collect()
    }

    pub fn plan_action(&mut self, state: &TaskState, now: Duration) -> Option<Action> {
        let is_check_due = now >= self.next_check_at;
        self.observe_batch(state, is_check_due, now);
        let action = self.plan_combination(state);
        if let Some(Action::Combine(_, reports)) = &action {
            self.probations.retain(|shard, it| {
                !reports.contains_key(shard)
                    || now < it.failed_at + it.resumption_delay + MIN_PROBATION_DURATION
            });
        }
        if !is_check_due {
            return action;
        }
        let (_, newer_count, sampled_at) = self.decided_counts;
        if now >= sampled_at + self.config.max_lag_behind_majority {
            self.decided_counts = (newer_count, state.count_decided_batches(), now);
        }
        // It precedes a decision, because a stream of batches would otherwise postpone it for good.
        let change =
            self.plan_availability(state, now).or_else(|| self.plan_batch_timeout(state, now));
        if change.is_none() {
            self.next_check_at = now + CHECK_INTERVAL;
        }
        change.or(action)
    }

    fn observe_batch(&mut self, state: &TaskState, is_check_due: bool, now: Duration) {
        let batch = BatchRevision::from_undecided_batch(state);
        self.awaited.take_if(|awaited| Some(awaited.batch) != batch);
        let Some((batch, (replay_batch, _))) = batch.zip(state.get_undecided_batch()) else {
            return;
        };
        let awaited = self.awaited.get_or_insert_with(|| AwaitedBatch {
            batch,
            seen_at: now,
            min_report_counts: BTreeMap::new(),
            is_undecidable: false,
        });
        if is_check_due || awaited.min_report_counts.is_empty() {
            let get_count =
                |shard| get_min_member_count(state.count_batch_members(shard, batch.uid));
            let shards = state.list_batch_shards(replay_batch).into_iter();
            awaited.min_report_counts = shards.map(|shard| (shard, get_count(shard))).collect();
        }
    }

    /// Returns the members of `shard` that have begun some revision of `batch`.
    fn list_working_members<'a>(
        &'a self,
        state: &TaskState,
        batch: BatchRevision,
        shard: ShardId,
    ) -> impl Iterator<Item = &'a Member> {
        self.members.values().filter(move |member| {
            member.get_computation(shard).is_some_and(|it| it.batch.uid == batch.uid)
                && !member.must_recompute
                && state.get_batch_shard(member.report.node_id, batch.uid) == Some(shard)
        })
    }

    fn find_agreement(
        &self,
        state: &TaskState,
        awaited: &AwaitedBatch,
        shard: ShardId,
    ) -> Agreement<'_, ShardReport> {
        let members = self.list_working_members(state, awaited.batch, shard);
        let reports = members.filter_map(|member| member.get_report(awaited.batch, shard));
        find_agreement_by(reports, awaited.min_report_counts[&shard], PartialEq::eq)
    }

    fn plan_combination(&self, state: &TaskState) -> Option<Action> {
        let awaited = self.awaited.as_ref().filter(|awaited| !awaited.is_undecidable)?;
        let shards = awaited.min_report_counts.keys().copied();
        let reports = shards.map(|shard| match self.find_agreement(state, awaited, shard) {
            Agreement::Agreed(report) => Some((shard, report)),
            Agreement::TooFewReports | Agreement::Tie => None,
        });
        let reports = reports.collect::<Option<Vec<_>>>()?.into_iter();
        Some(Action::Combine(awaited.batch, reports.map(|(id, it)| (id, it.clone())).collect()))
    }

    /// A heartbeat does not resume a shard: its members must have caught up.
    fn plan_availability(&mut self, state: &TaskState, now: Duration) -> Option<Action> {
        self.members.retain(|name, _| state.get_member_shard(name).is_some());
        state.list_shards().filter(|_| state.is_sharded()).find_map(|shard| {
            let suspension_count = state.get_suspension_batch_count(shard);
            let names = Vec::from_iter(state.list_shard_members(shard));
            let mut times = Vec::from_iter(names.iter().filter_map(|name| {
                let member = self.members.get(*name)?;
                member
                    .current_at
                    .filter(|_| Some(member.report.applied_batch_count) >= suspension_count)
            }));
            times.sort_unstable_by(|left, right| right.cmp(left));
            let ready_at = times.get(get_min_member_count(names.len()) - 1).copied();
            if suspension_count.is_some() {
                self.ready_times.remove(&shard);
                let is_ready = now < ready_at? + self.config.max_lag_behind_majority;
                let probation = self.probations.get(&shard);
                let is_due = probation.is_none_or(|it| now >= it.failed_at + it.resumption_delay);
                return (is_ready && is_due).then_some(Action::Resume(shard));
            }
            let last_ready_at = self.ready_times.entry(shard).or_insert(now);
            *last_ready_at = ready_at.unwrap_or_default().max(*last_ready_at);
            let is_overdue = now >= *last_ready_at + self.config.suspension_timeout;
            is_overdue.then_some(Action::Suspend(shard, "too few of its members are current"))
        })
    }

    /// A batch may take any time while enough members compute it. A member that is much slower than
    /// the first to report does not count, because it would delay the writes of all shards.
    fn plan_batch_timeout(&mut self, state: &TaskState, now: Duration) -> Option<Action> {
        let awaited_shards = self.list_awaited_shards(state);
        let &AwaitedBatch { batch, seen_at, is_undecidable, .. } = self.awaited.as_ref()?;
        let ReplicaConfig { lease_duration, suspension_timeout, max_lag_behind_agreement, .. } =
            self.config;
        awaited_shards.into_iter().find_map(|shard| {
            let (reporters, mut others): (Vec<_>, Vec<_>) = self
                .list_working_members(state, batch, shard)
                .partition(|member| member.get_report(batch, shard).is_some());
            let first_report_at = reporters.iter().map(|member| member.changed_at).min();
            let is_too_slow = first_report_at.is_some_and(|time| {
                now >= time + time.saturating_sub(seen_at) + max_lag_behind_agreement
            });
            others.retain(|member| now < member.heard_at + suspension_timeout && !is_too_slow);
            let min_count = self.awaited.as_ref()?.min_report_counts[&shard];
            let may_agree = !others.is_empty() && others.len() + reporters.len() >= min_count;
            let is_lasting_tie = !is_undecidable
                && reporters.len() >= 2
                && others.is_empty()
                && reporters.iter().all(|member| now >= member.changed_at + lease_duration);
            if is_lasting_tie {
                for member in self.members.values_mut() {
                    member.must_recompute |= member.get_report(batch, shard).is_some();
                }
            }
            let timeout = match self.probations.contains_key(&shard) {
                true => suspension_timeout.min(self.config.max_lag_behind_majority),
                false => suspension_timeout,
            };
            (now >= seen_at + timeout && (is_undecidable || !may_agree)).then(|| {
                self.record_failure(shard, batch, now);
                Action::Suspend(shard, MISSING_REPORTS_CAUSE)
            })
        })
    }

    fn record_failure(&mut self, shard: ShardId, batch: BatchRevision, now: Duration) {
        let resumption_delay = match self.probations.get(&shard) {
            None => Duration::ZERO,
            Some(probation) if probation.batch == batch => return,
            Some(probation) => (probation.resumption_delay * 2).clamp(
                self.config.suspension_timeout.min(MAX_RESUMPTION_DELAY),
                MAX_RESUMPTION_DELAY,
            ),
        };
        self.probations.insert(shard, Probation { batch, failed_at: now, resumption_delay });
    }
}

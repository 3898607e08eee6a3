//! How long each member has been silent.
//!
//! Time counts only while a leader with a majority hears nothing from the member, so an outage of the
//! cluster, or of the leader alone, loses no member. While any member is silent, the leader sends its
//! report to the others, and its successor continues from there.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use lockstep_runtime::{Lane, Request};
use lockstep_tasks::{SHARDS_VERSION, TaskState};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use crate::node_context::NodeContext;

/// A member that has missed the last reports may have missed the end of a silence too.
const MAX_REPORT_AGE: Duration = Duration::from_secs(10);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct SilenceReport {
    /// By name. Lacks the members that answer.
    pub durations: BTreeMap<String, Duration>,
    /// Why each lost member, by name, has no replacement.
    pub blockers: BTreeMap<String, String>,
}

impl Request for SilenceReport {
    type Response = ();
    const SERVICE: &'static str = "repair.report_silence";
    const LANE: Lane = Lane::Control;
}

pub(super) struct SilenceMonitor {
    node: Arc<NodeContext>,
    /// With the time of its last measurement or receipt.
    report: Mutex<(SilenceReport, Instant)>,
}

impl SilenceMonitor {
    pub fn register(node: &Arc<NodeContext>) -> Arc<Self> {
        let report = Mutex::new((SilenceReport::default(), Instant::now()));
        let monitor = Arc::new(Self { node: node.clone(), report });
        let handler = monitor.clone();
        node.endpoint.register_service(move |report: SilenceReport| {
            if handler.node.consensus.get_view().get_leading_term().is_none() {
                *handler.report.lock() = (report, Instant::now());
            }
            std::future::ready(())
        });
        monitor
    }

    pub fn get_report(&self) -> SilenceReport {
        let (report, updated_at) = &*self.report.lock();
        if updated_at.elapsed() < MAX_REPORT_AGE { report.clone() } else { Default::default() }
    }

    pub fn set_blockers(&self, blockers: BTreeMap<String, String>) {
        let previous = std::mem::replace(&mut self.report.lock().0.blockers, blockers.clone());
        for (member, cause) in blockers.iter().filter(|(name, it)| previous.get(*name) != Some(it))
        {
            tracing::warn!(member, cause, "cannot replace a lost member");
        }
    }

    /// Never returns.
    pub async fn run_measurements(&self) {
        let NodeContext { config, consensus, replica, .. } = &*self.node;
        loop {
            consensus.wait_for_view(|view| view.is_active_leader(view.term)).await;
            sleep(config.maintenance_interval).await;
            let (view, responsive) = (consensus.get_view(), consensus.list_responsive_members());
            if !view.is_active_leader(view.term) {
                continue;
            }
            let (mut report, mut durations) = (self.get_report(), BTreeMap::new());
            for member in view.members.values() {
                let previous = report.durations.get(&member.name).copied().unwrap_or_default();
                // A late tick counts as one interval, because this node may have been paused.
                durations.insert(member.name.clone(), previous + config.maintenance_interval);
            }
            for (id, member) in &view.members {
                if *id == view.node_id
                    || responsive.contains_key(id)
                    || replica.finisher.has_recent_request(view.term, *id)
                {
                    durations.remove(&member.name);
                }
            }
            report.blockers.retain(|name, _| durations.contains_key(name));
            *self.report.lock() = (SilenceReport { durations, ..report }, Instant::now());
        }
    }

    /// Never returns.
    pub async fn run_broadcasts(&self) {
        let NodeContext { config, consensus, endpoint, .. } = &*self.node;
        let (interval, mut has_sent_silence) = (config.maintenance_interval * 5, false);
        loop {
            sleep(interval).await;
            let view = consensus.wait_for_view(|view| view.is_active_leader(view.term)).await;
            let mut report = self.get_report();
            report.durations.retain(|_, duration| *duration >= interval);
            let has_silence = !report.durations.is_empty()
                && consensus.read_state(TaskState::cluster_version) >= SHARDS_VERSION;
            if std::mem::replace(&mut has_sent_silence, has_silence) || has_silence {
                let peers = view.members.values().filter(|member| {
                    member.name != config.name && !report.durations.contains_key(&member.name)
                });
                join_all(peers.map(|peer| endpoint.call(&peer.address, &report, interval))).await;
            }
        }
    }
}

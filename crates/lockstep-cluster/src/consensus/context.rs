//! The dependencies that every component of `consensus` has.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use lockstep_runtime::{Endpoint, Runtime};
use lockstep_types::NodeId;
use parking_lot::{Mutex, RwLock};
use tokio::sync::{SetOnce, watch};
use tokio::time::Instant;

use super::ClusterView;
use super::leader_clock::{LeaderClock, find_logged_time};
use super::quorum::QuorumTracker;
use super::storage::{Raft, Stores};
use super::types::LogId;
use super::view_publisher::ViewPublisher;
use crate::ClusterConfig;

pub(super) struct Context {
    pub config: Arc<ClusterConfig>,
    pub runtime: Runtime,
    pub endpoint: Endpoint,
    pub stores: Stores,
    pub views: ViewPublisher,
    pub quorum: QuorumTracker,
    pub leader_clock: LeaderClock,
    /// `None` until the cluster id is known, and during a restart.
    pub raft: RwLock<Option<Raft>>,
    /// An id that this node must stop using, because its disk lacks entries that it acknowledged.
    pub retired_id: watch::Sender<Option<NodeId>>,
    /// Set to an explanation when a leader's log lacks an entry that this node has applied.
    pub fork: SetOnce<String>,
    pub is_shutting_down: AtomicBool,
    pub degraded_until: Mutex<Option<Instant>>,
    membership_blocker: Mutex<Option<String>>,
}

impl Context {
    pub fn new(
        config: Arc<ClusterConfig>,
        runtime: Runtime,
        endpoint: Endpoint,
        stores: Stores,
    ) -> Arc<Self> {
        Arc::new(Self {
            views: ViewPublisher::new(config.get_own_address().to_owned()),
            quorum: QuorumTracker::new(&config.raft, &runtime, stores.clone()),
            leader_clock: LeaderClock::new(runtime.clock.clone(), find_logged_time(&stores)),
            config,
            runtime,
            endpoint,
            stores,
            raft: RwLock::default(),
            retired_id: watch::Sender::default(),
            fork: SetOnce::new(),
            is_shutting_down: AtomicBool::new(false),
            degraded_until: Mutex::default(),
            membership_blocker: Mutex::default(),
        })
    }

    pub fn get_raft(&self) -> Option<Raft> {
        self.raft.read().clone()
    }

    pub fn get_view(&self) -> Arc<ClusterView> {
        self.views.get_view()
    }

    /// Whether this node may become the leader.
    pub fn may_campaign(&self) -> bool {
        self.stores.get_error().is_none() && !self.is_shutting_down.load(Ordering::Relaxed)
    }

    /// Whether this node has recently handed over as a degraded leader, and so leads only if no
    /// other voter can.
    pub fn is_degraded(&self) -> bool {
        self.degraded_until.lock().is_some_and(|time| Instant::now() < time)
    }

    /// Stops Raft for good, because the leader of `leader_term` lacks the entry `applied`.
    pub fn report_fork(&self, applied: LogId, leader_term: u64) {
        let explanation = format!(
            "the history has forked: this node applied entry {} of term {}, which the leader of \
             term {leader_term} lacks",
            applied.index, applied.leader_id.term
        );
        if self.fork.set(explanation.clone()).is_ok() {
            tracing::error!("{explanation}");
        }
    }

    pub fn get_membership_blocker(&self) -> Option<String> {
        self.membership_blocker.lock().clone()
    }

    pub fn set_membership_blocker(&self, blocker: Option<String>) {
        let previous = std::mem::replace(&mut *self.membership_blocker.lock(), blocker.clone());
        if let Some(blocker) = blocker.filter(|blocker| Some(blocker) != previous.as_ref()) {
            tracing::warn!("{blocker}");
        }
    }
}

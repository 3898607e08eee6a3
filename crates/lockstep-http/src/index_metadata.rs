//! The primary keys, settings and search rules against which a write is checked before the log.
//!
//! The task state shows which tasks they must reflect. If the local version lacks one of those, as on
//! an idle spare or a lagging member, they come from a member that has it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use lockstep_cluster::{Node, build_unknown_outcome_error};
use lockstep_index::{MetadataCopy, Version};
use lockstep_runtime::{Lane, Priority};
use lockstep_tasks::{ReplayTask, TaskOperation, TaskState, TaskType};
use lockstep_types::{ApiError, AppliedPosition, ErrorCode, IndexOperation, RULES_INDEX_UID};
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout_at};

use crate::Api;
use crate::member_calls::call_members;
use crate::request::Request;
use crate::response::{ApiResult, api_error};

/// How long a check waits for unfinished writes that may change its result.
const EARLIER_SETTINGS_TIMEOUT: Duration = Duration::from_secs(1);
const POLL_INTERVAL: Duration = Duration::from_millis(5);
/// How long a node with a version of its own waits for that, before it asks the members too.
const MEMBER_CALL_DELAY: Duration = Duration::from_millis(50);
/// The settings that the checks of a key's permissions read.
const PERMISSION_SETTINGS: [&str; 3] = ["versionAttribute", "priceListFormat", "priceListIndex"];

#[derive(Clone, Serialize, Deserialize)]
struct MetadataQuery {
    /// `None` selects all indexes.
    index_uids: Option<BTreeSet<String>>,
    min_task_count: u64,
}

impl lockstep_runtime::Request for MetadataQuery {
    /// `None` if the member has applied fewer than `min_task_count` tasks.
    type Response = Option<MetadataCopy>;
    const SERVICE: &'static str = "replica.index_metadata";
    const LANE: Lane = Lane::Forward;
}

impl MetadataQuery {
    fn selects_index(&self, uid: &str) -> bool {
        self.index_uids.as_ref().is_none_or(|uids| uids.contains(uid))
    }

    fn find_local_version(&self, api: &Api) -> Option<Arc<Version>> {
        let version = get_served_version(api).unwrap_or_default();
        (count_tasks(version.position) >= self.min_task_count).then_some(version)
    }

    /// Whether `task` may change the metadata of a selected index. With `base`, that includes the
    /// document writes that may create an index or its primary key in that version.
    fn is_affected_by(&self, task: &ReplayTask, base: Option<&Version>) -> bool {
        let Some(operation) = &task.operation else { return false };
        let lacks_primary_key = |uid: &str| {
            base.is_some_and(|it| it.indexes.get(uid).and_then(|it| it.primary_key()).is_none())
        };
        operation.list_index_uids().into_iter().any(|uid| {
            self.selects_index(uid)
                && (lacks_primary_key(uid)
                    || may_change_settings(TaskOperation::Index(operation.clone()).task_type()))
        })
    }

    /// Returns a task count from which on the metadata reflects the finished tasks of `state`.
    fn count_required_finished_tasks(&self, state: &TaskState, local: &Version) -> u64 {
        let (local_count, finished_count) =
            (count_tasks(local.position), count_tasks(state.last_finished_position()));
        let is_outdated = local_count < count_tasks(state.retention().floor)
            || (state.get_replay_tasks_from(local_count))
                .take_while(|task| task.uid < finished_count)
                .any(|task| self.is_affected_by(task, Some(local)));
        if is_outdated { finished_count } else { local_count.min(finished_count) }
    }

    /// Like `count_required_finished_tasks`, with the changes of settings in all registered tasks.
    fn count_required_registered_tasks(&self, state: &TaskState, local: &Version) -> u64 {
        let tasks = state.get_replay_tasks_from(count_tasks(state.last_finished_position()));
        match tasks.filter(|task| self.is_affected_by(task, None)).last() {
            Some(task) => task.uid + 1,
            None => self.count_required_finished_tasks(state, local),
        }
    }

    /// Like `count_required_registered_tasks`, without the tasks that change only other settings than
    /// [`PERMISSION_SETTINGS`]. Those may reindex for longer than the write timeout.
    fn count_required_permission_tasks(&self, state: &TaskState, local: &Version) -> u64 {
        let tasks = state.get_replay_tasks_from(count_tasks(state.last_finished_position()));
        let is_required = |task: &&ReplayTask| {
            self.is_affected_by(task, None) && may_change_permissions(state, task)
        };
        match tasks.filter(is_required).last() {
            Some(task) => task.uid + 1,
            None => self.count_required_finished_tasks(state, local),
        }
    }

    async fn fetch_remote_version(self, node: Arc<Node>, deadline: Instant) -> Option<Version> {
        let (node, query) = (&node, &self);
        let call_member = |address: String| async move {
            node.endpoint().call(&address, query, deadline - Instant::now()).await.ok()?
        };
        let copy = timeout_at(deadline, call_members(node, None, call_member)).await.ok()?;
        node.runtime().run_blocking(Priority::Foreground, || copy.into_version().ok()).await
    }
}

fn count_tasks(position: Option<AppliedPosition>) -> u64 {
    position.map_or(0, |position| position.task_uid + 1)
}

/// Returns the published version, unless this node may answer no read with it.
fn get_served_version(api: &Api) -> Option<Arc<Version>> {
    let leases = &api.node.replica().leases;
    api.engine.get_version().filter(|it| leases.get_freshness(it.position.as_ref()).is_some())
}

fn may_change_settings(task_type: TaskType) -> bool {
    !matches!(task_type, TaskType::DocumentAdditionOrUpdate | TaskType::DocumentDeletion)
}

/// Returns `false` only for a settings task whose details name none of [`PERMISSION_SETTINGS`].
fn may_change_permissions(state: &TaskState, task: &ReplayTask) -> bool {
    if !matches!(task.operation, Some(IndexOperation::UpdateSettings { .. })) {
        return true;
    }
    let patch: Option<BTreeMap<String, IgnoredAny>> = state
        .get_task(task.uid)
        .and_then(|task| serde_json::from_str(task.details_json.as_deref()?).ok());
    patch.is_none_or(|patch| PERMISSION_SETTINGS.iter().any(|name| patch.contains_key(*name)))
}

pub(crate) fn has_queued_settings(state: &TaskState, is_selected: impl Fn(&str) -> bool) -> bool {
    state.queued_writes().any(|write| {
        may_change_settings(write.task_type) && write.index_uids.iter().any(|uid| is_selected(uid))
    })
}

pub(crate) fn register_metadata_service(api: &Arc<Api>) {
    let weak_api = Arc::downgrade(api);
    api.node.endpoint().register_service(move |query: MetadataQuery| {
        let api = weak_api.upgrade();
        async move {
            let api = api?;
            let version = query.find_local_version(&api)?;
            let copy = move || MetadataCopy::from_version(&version, |uid| query.selects_index(uid));
            Some(api.node.runtime().run_blocking(Priority::Foreground, copy).await)
        }
    });
}

/// Of the versions that it returns, only the primary keys, settings, totals and placements of the
/// selected indexes are valid.
pub(crate) struct MetadataLookup<'a> {
    api: &'a Api,
    query: MetadataQuery,
    has_idempotency_key: bool,
}

impl<'a> MetadataLookup<'a> {
    pub fn for_all_indexes(api: &'a Api, request: &Request) -> Self {
        let has_idempotency_key = matches!(request.get_idempotency_key(), Ok(Some(_)));
        let query = MetadataQuery { index_uids: None, min_task_count: 0 };
        Self { api, query, has_idempotency_key }
    }

    pub fn new(
        api: &'a Api,
        request: &Request,
        index_uids: impl IntoIterator<Item: Into<String>>,
    ) -> Self {
        let mut lookup = Self::for_all_indexes(api, request);
        lookup.query.index_uids = Some(index_uids.into_iter().map(Into::into).collect());
        lookup
    }

    /// Returns metadata that reflects every finished task. A lease holder sends no message for it.
    pub async fn fetch_finished_version(&self) -> ApiResult<Arc<Version>> {
        let leases = &self.api.node.replica().leases;
        if let Some(version) = self.api.engine.get_version()
            && leases.get_freshness(version.position.as_ref()).is_some_and(|it| !it.stale)
            && count_tasks(version.position) >= self.query.min_task_count
        {
            return Ok(version);
        }
        self.fetch_version(MetadataQuery::count_required_finished_tasks).await
    }

    /// Returns metadata that reflects every acknowledged change of settings.
    pub async fn fetch_registered_version(&self) -> ApiResult<Arc<Version>> {
        self.fetch_version(MetadataQuery::count_required_registered_tasks).await
    }

    /// Returns metadata that reflects every acknowledged change of [`PERMISSION_SETTINGS`].
    pub async fn fetch_permission_version(&self) -> ApiResult<Arc<Version>> {
        self.fetch_version(MetadataQuery::count_required_permission_tasks).await
    }

    async fn fetch_version(
        &self,
        count_required_tasks: fn(&MetadataQuery, &TaskState, &Version) -> u64,
    ) -> ApiResult<Arc<Version>> {
        self.pass_read_barrier().await?;
        let deadline = Instant::now() + self.api.node.config().write_timeout;
        let version = self.wait_for_version(count_required_tasks, deadline);
        version.await.ok_or_else(|| self.adapt_error(build_unavailable_error()))
    }

    /// Returns the error of `check`, unless an unfinished write removes its cause. There is none if
    /// such a write takes longer than [`EARLIER_SETTINGS_TIMEOUT`].
    pub async fn find_validation_error(
        &self,
        check: impl Fn(&Version) -> ApiResult<()>,
    ) -> ApiResult<Option<ApiError>> {
        if check(&*self.fetch_finished_version().await?).is_ok() {
            return Ok(None);
        }
        Ok(self.find_acknowledged_version().await?.and_then(|version| check(&version).err()))
    }

    /// Makes the later lookups reflect every acknowledged change of the search rules.
    pub async fn require_acknowledged_rules(&mut self) -> ApiResult<()> {
        self.pass_read_barrier().await?;
        let index_uids = Some([RULES_INDEX_UID.to_owned()].into());
        let rules = MetadataQuery { index_uids, min_task_count: 0 };
        self.query.min_task_count = self.api.node.read_state(|state| {
            let tasks = state.get_replay_tasks_from(count_tasks(state.last_finished_position()));
            tasks.filter(|task| rules.is_affected_by(task, None)).last().map_or(0, |it| it.uid + 1)
        });
        Ok(())
    }

    /// Returns metadata that reflects the unfinished writes too, unless they take longer than
    /// [`EARLIER_SETTINGS_TIMEOUT`].
    pub async fn find_acknowledged_version(&self) -> ApiResult<Option<Arc<Version>>> {
        self.pass_read_barrier().await?;
        let deadline = Instant::now() + EARLIER_SETTINGS_TIMEOUT;
        let is_selected = |uid: &str| self.query.selects_index(uid);
        while self.api.node.read_state(|state| has_queued_settings(state, is_selected)) {
            if Instant::now() >= deadline {
                return Ok(None);
            }
            sleep(POLL_INTERVAL).await;
        }
        Ok(self.wait_for_version(MetadataQuery::count_required_registered_tasks, deadline).await)
    }

    /// Returns once the task state of this node has the cluster's version.
    pub async fn wait_for_task_state(&self) -> ApiResult<()> {
        match self.api.node.replica().leases.is_fresh() {
            true => Ok(()),
            false => self.pass_read_barrier().await,
        }
    }

    /// An earlier request with the same idempotency key may be registered, which `error` would deny.
    fn adapt_error(&self, error: ApiError) -> ApiError {
        if self.has_idempotency_key { build_unknown_outcome_error(&error) } else { error }
    }

    /// Waits for a leader for as long as a write does.
    async fn pass_read_barrier(&self) -> ApiResult<()> {
        let deadline = Instant::now() + self.api.node.config().write_timeout;
        while !self.api.pass_read_barrier().await {
            if Instant::now() >= deadline {
                let error = api_error!(
                    ErrorCode::NoQuorum,
                    "This request registered nothing: no majority confirmed the settings \
                     against which it is checked."
                );
                return Err(self.adapt_error(error));
            }
            sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }

    async fn wait_for_version(
        &self,
        count_required_tasks: fn(&MetadataQuery, &TaskState, &Version) -> u64,
        deadline: Instant,
    ) -> Option<Arc<Version>> {
        let (api, local) = (self.api, get_served_version(self.api));
        let delay = if local.is_some() { MEMBER_CALL_DELAY } else { Duration::ZERO };
        let local = local.unwrap_or_default();
        let min_task_count =
            api.node.read_state(|state| count_required_tasks(&self.query, state, &local));
        let min_task_count = min_task_count.max(self.query.min_task_count);
        let query = MetadataQuery { min_task_count, ..self.query.clone() };
        let local_version = async {
            loop {
                if let Some(version) = query.find_local_version(api) {
                    return version;
                }
                sleep(POLL_INTERVAL).await;
            }
        };
        let remote_version = async {
            sleep(delay).await;
            api.call_node(|node| query.clone().fetch_remote_version(node, deadline)).await
        };
        tokio::select! {
            biased;
            version = local_version => Some(version),
            version = remote_version => version.map(Arc::new),
        }
    }
}

fn build_unavailable_error() -> ApiError {
    api_error!(
        ErrorCode::ReplicaUnavailable,
        "This request registered nothing: no reachable member has applied the current settings, \
         against which it is checked. Retry later."
    )
}

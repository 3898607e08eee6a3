//! Replicated webhooks, and how far each has been delivered.

use bytes::Bytes;
use croaring::Bitmap64;
use lockstep_types::{ApiError, ErrorCode, TaskUid};
use serde::{Deserialize, Serialize};

use super::api_keys::check_authorizing_key;
use crate::{ApiKeyIdentity, Reply, Task, TaskState};

/// The id of the webhook that the leader's flags define. It does not count toward the limit.
pub const FLAG_WEBHOOK_ID: u128 = 0;

const MAX_WEBHOOK_COUNT: usize = 20;

/// From this cluster version on, a deleted task is kept for the webhooks that lack it.
const UNDELIVERED_TASKS_VERSION: u32 = 5;
/// Older ones are dropped, like pruned tasks.
const MAX_UNDELIVERED_TASK_COUNT: usize = 65_536;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Webhook {
    pub id: u128,
    /// Random, and different after each change of the definition.
    pub revision: u64,
    /// The scheme, host and port of the URL.
    pub origin: String,
    /// The encrypted URL and headers.
    pub sealed_target: Bytes,
    /// The receiver has acknowledged the tasks below this uid.
    pub next_task_uid: TaskUid,
}

/// Applying a change twice has the result of applying it once.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum WebhookChange {
    Create(Webhook),
    /// Keeps `next_task_uid`. It fails with [`Reply::Conflict`] unless the revision is `old_revision`.
    Replace {
        webhook: Webhook,
        old_revision: u64,
    },
    Delete {
        id: u128,
    },
    /// Raises `next_task_uid` of these webhooks.
    RecordDeliveries(Vec<(u128, TaskUid)>),
}

impl TaskState {
    /// All webhooks, ordered by id.
    pub fn webhooks(&self) -> impl Iterator<Item = &Webhook> {
        self.webhooks.values()
    }

    pub fn get_webhook(&self, id: u128) -> Option<&Webhook> {
        self.webhooks.get(&id)
    }

    /// The first task that `webhook` may still be sent. None precedes a disaster recovery.
    pub fn get_first_undelivered_uid(&self, webhook: &Webhook) -> TaskUid {
        self.skip_recovered_tasks(webhook.next_task_uid)
    }

    /// The finished tasks from `first_uid` on that a webhook can still be sent, ascending.
    pub fn iterate_deliverable_tasks(&self, first_uid: TaskUid) -> impl Iterator<Item = Task> {
        let mut listed = self.iterate_tasks(first_uid..self.next_unfinished_task_uid()).peekable();
        let mut deleted = self.undelivered_tasks.range(first_uid..).map(|it| it.1).peekable();
        std::iter::from_fn(move || {
            let precedes_listed = |task: &&Task| listed.peek().is_none_or(|it| task.uid < it.uid);
            deleted.next_if(precedes_listed).cloned().or_else(|| listed.next())
        })
    }

    fn find_first_undelivered_uid(&self) -> Option<TaskUid> {
        self.webhooks().map(|webhook| self.get_first_undelivered_uid(webhook)).min()
    }

    pub(super) fn delete_finished_tasks(&mut self, uids: &Bitmap64) {
        if let Some(first_uid) = self.find_first_undelivered_uid()
            && self.cluster_version() >= UNDELIVERED_TASKS_VERSION
        {
            let excess_count = uids.cardinality().saturating_sub(MAX_UNDELIVERED_TASK_COUNT as u64);
            let kept_uids = uids.iter().skip(excess_count as usize).filter(|uid| *uid >= first_uid);
            for task in kept_uids.filter_map(|uid| self.tasks.get_task(uid)) {
                self.undelivered_tasks.insert(task.uid, task);
            }
            self.trim_undelivered_tasks();
        }
        self.tasks.remove_tasks(uids);
    }

    fn trim_undelivered_tasks(&mut self) {
        let first_uid = self.find_first_undelivered_uid().unwrap_or(TaskUid::MAX);
        let tasks = &mut self.undelivered_tasks;
        while tasks.len() > MAX_UNDELIVERED_TASK_COUNT
            || tasks.keys().next().is_some_and(|uid| *uid < first_uid)
        {
            tasks.pop_first();
        }
    }
}

pub(super) fn update_webhook(
    state: &mut TaskState,
    change: WebhookChange,
    authorizing_key: Option<ApiKeyIdentity>,
) -> Result<Reply, ApiError> {
    if let WebhookChange::Create(new) | WebhookChange::Replace { webhook: new, .. } = &change
        && state.get_webhook(new.id).is_some_and(|old| old.revision == new.revision)
    {
        return Ok(Reply::Applied);
    }
    check_authorizing_key(state, None, authorizing_key.as_ref())?;
    let webhooks = &mut state.webhooks;
    match change {
        WebhookChange::Create(webhook) if webhooks.contains_key(&webhook.id) => {}
        WebhookChange::Create(webhook) => {
            let count = webhooks.keys().filter(|id| **id != FLAG_WEBHOOK_ID).count();
            if webhook.id != FLAG_WEBHOOK_ID && count >= MAX_WEBHOOK_COUNT {
                let message = format!("A cluster can have at most {MAX_WEBHOOK_COUNT} webhooks.");
                return Err(ApiError::new(ErrorCode::InvalidWebhooks, message));
            }
            webhooks.insert(webhook.id, webhook);
        }
        WebhookChange::Replace { webhook, old_revision } => {
            let old = webhooks.get_mut(&webhook.id).filter(|old| old.revision == old_revision);
            let Some(old) = old else { return Ok(Reply::Conflict) };
            *old = Webhook { next_task_uid: old.next_task_uid, ..webhook };
        }
        WebhookChange::Delete { id } => drop(webhooks.remove(&id)),
        WebhookChange::RecordDeliveries(positions) => {
            for (id, uid) in positions {
                if let Some(webhook) = webhooks.get_mut(&id) {
                    webhook.next_task_uid = uid.max(webhook.next_task_uid);
                }
            }
        }
    }
    state.trim_undelivered_tasks();
    Ok(Reply::Applied)
}

//! Replicated webhooks, and how far each has been delivered.

use bytes::Bytes;
use lockstep_types::{ApiError, ErrorCode, TaskUid};
use serde::{Deserialize, Serialize};

use super::api_keys::check_authorizing_key;
use crate::{ApiKeyIdentity, Reply, TaskState};

/// The id of the webhook that the leader's flags define. It does not count toward the limit.
pub const FLAG_WEBHOOK_ID: u128 = 0;

const MAX_WEBHOOK_COUNT: usize = 20;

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
    Ok(Reply::Applied)
}

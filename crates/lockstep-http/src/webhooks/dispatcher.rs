//! The leader's work on webhooks: it starts their delivery loops, logs their positions, and keeps
//! their definitions in line with its flags and its master key.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use lockstep_tasks::{FLAG_WEBHOOK_ID, TaskState, Webhook, WebhookChange};
use lockstep_types::TaskUid;
use parking_lot::Mutex;
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;

use super::delivery::{Delivery, build_client};
use super::{WebhookTarget, commit_change, select_sealing_key};
use crate::Api;
use crate::auth::Access;
use crate::response::ApiResult;

/// A poll costs less than a wake-up for each log entry.
const POLL_INTERVAL: Duration = Duration::from_millis(100);
const RECORD_INTERVAL: Duration = Duration::from_secs(1);

/// The first unacknowledged task of each webhook, which is ahead of the logged one.
type Positions = Mutex<BTreeMap<u128, Arc<AtomicU64>>>;

/// Starts a thread that runs until the process exits.
pub(crate) fn start_dispatcher(api: Arc<Api>) -> io::Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let dispatch = async move {
        let consensus = api.node.consensus();
        loop {
            let term = consensus.wait_for_view(|it| it.get_leading_term().is_some()).await.term;
            let positions = Positions::default();
            tokio::select! {
                _ = consensus.wait_for_view(|view| view.get_leading_term() != Some(term)) => {}
                _ = run_deliveries(&api, &positions) => {}
                _ = run_updates(&api, &positions) => {}
            }
        }
    };
    let builder = std::thread::Builder::new().name("webhooks".to_owned());
    builder.spawn(move || runtime.block_on(dispatch)).map(drop)
}

fn list_webhooks(api: &Api) -> Vec<Webhook> {
    api.node.read_state(|state| state.webhooks().cloned().collect())
}

/// Keeps one delivery loop running for the current revision of each webhook.
async fn run_deliveries(api: &Arc<Api>, positions: &Positions) {
    let (mut loops, mut client) = (BTreeMap::<_, AbortOnDropHandle<()>>::new(), None);
    loop {
        let webhooks = list_webhooks(api);
        let revisions = Vec::from_iter(webhooks.iter().map(|it| (it.id, it.revision)));
        loops.retain(|revision, handle| revisions.contains(revision) && !handle.is_finished());
        positions.lock().retain(|id, _| webhooks.iter().any(|webhook| webhook.id == *id));
        for webhook in webhooks {
            loops.entry((webhook.id, webhook.revision)).or_insert_with(|| {
                let create_client = || build_client(&api.config).expect("its options are valid");
                let client = client.get_or_insert_with(create_client).clone();
                let next_task_uid = positions.lock().entry(webhook.id).or_default().clone();
                let delivery = Delivery { api: api.clone(), client, webhook, next_task_uid };
                AbortOnDropHandle::new(tokio::spawn(delivery.run()))
            });
        }
        sleep(POLL_INTERVAL).await;
    }
}

/// Returns the change that gives `old` the leader's flags and the master key of all members.
async fn plan_change(api: &Api, old: &Webhook) -> ApiResult<Option<WebhookChange>> {
    let opened = WebhookTarget::open(old, &api.config);
    let target = match (old.id, &api.config.task_webhook, &opened) {
        (FLAG_WEBHOOK_ID, None, _) => return Ok(Some(WebhookChange::Delete { id: old.id })),
        (FLAG_WEBHOOK_ID, Some(target), _) | (_, _, Some((target, _))) => target,
        (_, _, None) => return Ok(None),
    };
    let is_sealed_by = |key| opened.as_ref().is_some_and(|it| it.0 == *target && it.1 == key);
    if is_sealed_by(api.config.master_key.as_deref().unwrap_or_default()) {
        return Ok(None);
    }
    let master_key = select_sealing_key(api).await;
    let webhook = target.seal(old.id, master_key)?;
    let change = WebhookChange::Replace { webhook, old_revision: old.revision };
    Ok(Some(change).filter(|_| !is_sealed_by(master_key)))
}

/// `first_uid` is the first task of a webhook that the flags create.
async fn commit_updates(api: &Api, positions: &Positions, first_uid: TaskUid) -> ApiResult<()> {
    let (webhooks, mut changes, mut deliveries) = (list_webhooks(api), Vec::new(), Vec::new());
    for webhook in &webhooks {
        changes.extend(plan_change(api, webhook).await?);
        let position = positions.lock().get(&webhook.id).map(|uid| uid.load(Relaxed));
        deliveries.extend(
            position.filter(|uid| *uid > webhook.next_task_uid).map(|uid| (webhook.id, uid)),
        );
    }
    if !deliveries.is_empty() {
        changes.push(WebhookChange::RecordDeliveries(deliveries));
    }
    if let Some(target) = &api.config.task_webhook
        && webhooks.iter().all(|webhook| webhook.id != FLAG_WEBHOOK_ID)
    {
        let webhook = target.seal(FLAG_WEBHOOK_ID, select_sealing_key(api).await)?;
        changes.push(WebhookChange::Create(Webhook { next_task_uid: first_uid, ..webhook }));
    }
    for change in changes {
        let is_replacement = matches!(change, WebhookChange::Replace { .. });
        if commit_change(api, &Access::default(), change).await? && is_replacement {
            tracing::info!("encrypted a webhook with the master key");
        }
    }
    Ok(())
}

async fn run_updates(api: &Api, positions: &Positions) {
    // A new leader may not have applied the entries of its predecessor yet.
    while !api.pass_read_barrier().await {
        sleep(POLL_INTERVAL).await;
    }
    let first_uid = api.node.read_state(TaskState::next_unfinished_task_uid);
    loop {
        if let Err(error) = commit_updates(api, positions, first_uid).await {
            tracing::debug!(%error, "cannot log the state of the webhooks");
        }
        sleep(RECORD_INTERVAL).await;
    }
}

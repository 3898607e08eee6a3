//! Changes to the replicated record of backups, and the expiry of abandoned pins.

use std::collections::BTreeMap;
use std::sync::Arc;

use lockstep_tasks::{Command, TaskState, UpdateBackups};
use lockstep_types::{ApiError, BatchUid, TaskUid};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use crate::leader_call::{AttemptError, LeaderRequest};
use crate::node_context::NodeContext;

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct ChangeBackups(UpdateBackups);

impl LeaderRequest for ChangeBackups {
    type Handler = NodeContext;
    type Output = (BatchUid, TaskUid);
    const SERVICE: &'static str = "backup.update";

    async fn execute_request(
        self,
        node: &NodeContext,
        term: u64,
        _deadline: Instant,
    ) -> Result<Self::Output, AttemptError> {
        node.consensus.propose(term, Command::UpdateBackups(self.0)).await?;
        let floor = node.read_state(TaskState::get_highest_floor_position);
        Ok(floor.map_or((0, 0), |floor| (floor.batch_uid + 1, floor.task_uid + 1)))
    }
}

pub(super) async fn update_backups(
    node: &Arc<NodeContext>,
    update: UpdateBackups,
) -> Result<(BatchUid, TaskUid), ApiError> {
    node.leader_calls.call_leader(node, ChangeBackups(update), node.config.write_timeout).await
}

/// While this node leads, removes the pins that were not renewed for the pin timeout, and those that
/// hold more payloads than the retention budget. Never returns.
pub(super) async fn run_pin_expiry(node: &NodeContext) {
    let config = &node.config.replica;
    // Each pin's renewal count, and when this node first saw it.
    let mut renewals = BTreeMap::<u64, (u64, Instant)>::new();
    loop {
        sleep(config.retention_interval).await;
        let (pins, floor, retained_bytes) = node.read_state(|state| {
            let pins = state.backups().pins.clone();
            (
                pins,
                state.get_highest_floor_position(),
                node.replica.retention.measure_retained_bytes(state),
            )
        });
        renewals
            .retain(|id, (count, _)| pins.get(id).is_some_and(|pin| pin.renewal_count == *count));
        for (id, pin) in pins {
            let age = renewals.entry(id).or_insert((pin.renewal_count, Instant::now())).1.elapsed();
            let Some(term) = node.consensus.get_view().get_leading_term() else { continue };
            let is_over_budget = pin.batch_uid == floor.map_or(0, |floor| floor.batch_uid + 1)
                && retained_bytes > node.replica.retention.get_retention_budget();
            if age >= config.pin_timeout || is_over_budget {
                tracing::warn!(
                    ?age,
                    retained_bytes,
                    "a backup is too far behind; removing its pin"
                );
                let update = UpdateBackups { pin: Some((id, None)), covered_until: None };
                drop(node.consensus.propose(term, Command::UpdateBackups(update)).await);
            }
        }
    }
}

//! What the cluster knows about its backups: how recent they are, and which batches they still need.

use std::collections::BTreeMap;

use lockstep_types::{BatchUid, TimestampMicros};
use serde::{Deserialize, Serialize};

use crate::Retention;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BackupPin {
    /// The first batch whose tasks and payloads must be retained.
    pub batch_uid: BatchUid,
    /// Rises with each update, so that a leader can tell an abandoned pin.
    pub renewal_count: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Backups {
    /// A backup holds every task that was acknowledged before this time.
    pub covered_until: Option<TimestampMicros>,
    /// By a random id of the client.
    pub pins: BTreeMap<u64, BackupPin>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct UpdateBackups {
    /// Sets a pin, or removes it. A pin never moves back, nor to a batch that is already released.
    pub pin: Option<(u64, Option<BatchUid>)>,
    pub covered_until: Option<TimestampMicros>,
}

impl Backups {
    /// The first batch that any backup still needs.
    pub fn find_lowest_pin(&self) -> Option<BatchUid> {
        self.pins.values().map(|pin| pin.batch_uid).min()
    }

    pub(crate) fn apply_update(&mut self, update: UpdateBackups, retention: &Retention) {
        self.covered_until = self.covered_until.max(update.covered_until);
        match update.pin {
            Some((id, Some(requested_uid))) => {
                let batch_uid = retention.get_highest_floor().map_or(0, |uid| uid + 1);
                let pin = self.pins.entry(id).or_insert(BackupPin { batch_uid, renewal_count: 0 });
                pin.batch_uid = requested_uid.max(pin.batch_uid);
                pin.renewal_count += 1;
            }
            Some((id, None)) => drop(self.pins.remove(&id)),
            None => {}
        }
    }
}

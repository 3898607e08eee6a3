//! A node deletes a usable checkpoint only while a majority of its shard has one (I8).

use super::Checker;
use crate::engine::find_durable_checkpoint;
use crate::host::Host;

/// Uses the deleting node's own log, so that it also holds while the hosts have different histories.
pub(super) fn check_checkpoint_deletion(checker: &mut Checker, host: &Host, hosts: &[Host]) {
    let Some((process, node)) = host.process.as_ref().zip(host.get_node()) else { return };
    let Some(deleted) = process.engine.take_deleted_checkpoint() else { return };
    let node_id = node.consensus().get_view().node_id;
    node.read_state(|state| {
        // Without a floor, the log replaces every checkpoint.
        let Some(shard) = state.get_node_shard(node_id) else { return };
        let Some(floor) = state.get_shard_floor(shard) else { return };
        let logged_digest = (state.get_replay_batch(deleted.batch_uid).and_then(|it| it.digest))
            .or(state.retention().floor.map(|floor| floor.digest));
        let is_usable = deleted.batch_uid >= floor
            && logged_digest == Some(deleted.digest)
            && host.damaged_at_index.is_none();
        if !is_usable {
            return;
        }
        checker.count_event("usable checkpoints deleted");
        let is_holder = |name: &String| {
            hosts.iter().filter(|other| other.config.name == *name).any(|other| {
                let position = find_durable_checkpoint(&other.disk.lock_image());
                other.damaged_at_index.is_some() || position.is_some_and(|it| it.batch_uid >= floor)
            })
        };
        for ids in state.list_checkpoint_sets(shard) {
            let records = ids.iter().filter_map(|id| state.get_member_record(*id));
            assert!(
                records.filter(|record| is_holder(&record.name)).count() > ids.len() / 2,
                "I8: {} deletes its checkpoint, and no majority of shard {shard} has one",
                host.config.name
            );
        }
    });
}

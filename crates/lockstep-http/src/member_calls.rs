//! Asks the members in turn, until one has an answer.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use lockstep_cluster::Node;
use lockstep_types::ShardId;
use tokio::time::{sleep, timeout};

/// How long a member's reply is awaited before the next member is asked too.
const HEDGE_DELAY: Duration = Duration::from_millis(100);
const RETRY_INTERVAL: Duration = Duration::from_millis(50);

/// Lists the addresses of the members of `shard` from a random one on, or of all members from the leader
/// on. Only the leader is known to respond, and a write takes no position during its lookup.
fn list_addresses(node: &Node, shard: Option<ShardId>) -> Vec<String> {
    let view = node.consensus().get_view();
    let node_ids = shard.map(|shard| node.read_state(|state| state.list_shard_node_ids(shard)));
    let members =
        view.members.iter().filter(|(id, _)| node_ids.as_ref().is_none_or(|it| it.contains(id)));
    let addresses = members.map(|(_, member)| member.address.clone()).collect();
    let leader_address = view.get_leader().filter(|_| shard.is_none()).map(|it| &*it.address);
    order_addresses(addresses, node.runtime().random.generate_u64() as usize, leader_address)
}

fn order_addresses(mut addresses: Vec<String>, offset: usize, first: Option<&str>) -> Vec<String> {
    let first_index = offset % addresses.len().max(1);
    addresses.rotate_left(first_index);
    addresses.sort_by_key(|address| Some(&**address) != first);
    addresses
}

/// Returns the first reply that `call_member` gets from the address of a member of `shard`, or of
/// any member. The caller sets the timeout.
pub(crate) async fn call_members<T, F: Future<Output = Option<T>>>(
    node: &Node,
    shard: Option<ShardId>,
    call_member: impl Fn(String) -> F,
) -> T {
    let mut calls = FuturesUnordered::new();
    loop {
        for address in list_addresses(node, shard) {
            calls.push(call_member(address));
            if let Ok(Some(Some(reply))) = timeout(HEDGE_DELAY, calls.next()).await {
                return reply;
            }
        }
        sleep(RETRY_INTERVAL).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_leader_is_asked_before_any_member_that_may_hang() {
        let addresses = ["a", "b", "c"].map(String::from).to_vec();
        for (offset, expected) in ["bac", "bca", "bca"].into_iter().enumerate() {
            assert_eq!(order_addresses(addresses.clone(), offset, Some("b")).concat(), expected);
        }
        assert_eq!(order_addresses(addresses, 5, None).concat(), "cab");
    }
}

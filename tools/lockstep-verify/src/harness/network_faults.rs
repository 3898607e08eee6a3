//! Partitions, delay and throttling of peer traffic. Faults accumulate until the network heals.

use std::time::Duration;

use super::{Cluster, LinkConditions};

impl Cluster {
    /// Applies `update` to the link from each of `sources` to each of `destinations`.
    pub fn update_links(
        &self,
        sources: &[usize],
        destinations: &[usize],
        update: impl Fn(&mut LinkConditions),
    ) {
        let mut change = LinkConditions::default();
        update(&mut change);
        self.recorder.record_fault(format!("links {sources:?} -> {destinations:?}: {change:?}"));
        self.recorder.record_network_change(false);
        for &from in sources {
            for &to in destinations.iter().filter(|&&to| to != from) {
                self.network.update_link(from, to, &update);
            }
        }
    }

    /// Blocks the bytes that `sources` send to `destinations`.
    pub fn partition_one_way(&self, sources: &[usize], destinations: &[usize]) {
        self.update_links(sources, destinations, |link| link.is_blocked = true);
    }

    /// Blocks both directions between two sides. A node on neither side still reaches both.
    pub fn partition_nodes(&self, left: &[usize], right: &[usize]) {
        self.partition_one_way(left, right);
        self.partition_one_way(right, left);
    }

    /// Partitions `nodes` from all other nodes.
    pub fn isolate_nodes(&self, nodes: &[usize]) {
        self.partition_nodes(nodes, &self.list_other_nodes(nodes));
    }

    /// Adds `delay` to each direction between `node` and every other node.
    pub fn delay_node(&self, node: usize, delay: Duration) {
        self.update_links(&[node], &self.list_nodes(), |link| link.delay = delay);
        self.update_links(&self.list_nodes(), &[node], |link| link.delay = delay);
    }

    /// Limits what `node` receives from each other node. `node` may be one that joins later.
    pub fn throttle_node(&self, node: usize, bytes_per_second: u64) {
        let limit = Some(bytes_per_second);
        self.update_links(&self.list_nodes(), &[node], |link| link.bytes_per_second = limit);
    }

    /// Removes all partitions, delays and throttles. Bytes that were held are delivered.
    pub fn heal_network(&self) {
        self.recorder.record_fault("heal the network".to_owned());
        self.network.reset_links();
        self.recorder.record_network_change(true);
    }

    /// Returns the number of bytes that `node` has received from its peers, over all its runs.
    pub fn get_received_bytes(&self, node: usize) -> u64 {
        (0..self.nodes.len()).map(|from| self.get_transferred_bytes(from, node)).sum()
    }

    /// Returns the number of messages between `node` and its peers, in both directions. Messages
    /// that a proxy receives in one read count as one.
    pub fn get_message_count(&self, node: usize) -> u64 {
        let count_messages = |peer| {
            self.network.get_read_count(node, peer) + self.network.get_read_count(peer, node)
        };
        self.list_other_nodes(&[node]).into_iter().map(count_messages).sum()
    }

    pub fn get_transferred_bytes(&self, from: usize, to: usize) -> u64 {
        self.network.get_transferred_bytes(from, to)
    }
}

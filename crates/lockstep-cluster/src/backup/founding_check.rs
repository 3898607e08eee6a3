//! Refuses a recovery after which the emptied old members would form a second cluster (I10).
//!
//! An empty node without `--join` asks only the nodes in its `--peers`, so it finds the recovered
//! cluster only if it lists the recovered node.

use std::collections::BTreeSet;

use super::BackupError;
use crate::ClusterConfig;
use crate::consensus::Member;

/// An old member may have moved and changed its flags, and a new node may list the old ones. Only a
/// `--peers` list without any of their names describes a cluster of other nodes.
fn lists_only_new_nodes(node: &Member, old_members: &[Member]) -> bool {
    let is_new = |peers: &BTreeSet<_>| !old_members.iter().any(|it| peers.contains(&it.name));
    node.founding_peers.as_ref().is_some_and(is_new)
}

/// Returns the names that form a cluster without `node`, if each starts empty with its old flags.
fn find_independent_founders<'a>(
    node: &Member,
    old_members: &'a [Member],
) -> Option<&'a BTreeSet<String>> {
    if lists_only_new_nodes(node, old_members) {
        return None;
    }
    old_members.iter().flat_map(|member| &member.founding_peers).find(|peers| {
        let mut listed = old_members.iter().filter(|member| peers.contains(&member.name));
        !peers.contains(&node.name) && listed.all(|member| member.founding_peers.is_some())
    })
}

/// Returns whether the `--peers` of `config` names none of the old members.
pub(super) fn check_old_founders(
    config: &ClusterConfig,
    old_members: &[Member],
) -> Result<bool, BackupError> {
    let node = Member::from_config(config);
    let Some(founders) = find_independent_founders(&node, old_members) else {
        return Ok(lists_only_new_nodes(&node, old_members));
    };
    let founders = Vec::from_iter(founders.iter().map(|name| format!("`{name}`"))).join(", ");
    let Member { name, address, .. } = node;
    Err(BackupError::Unusable(format!(
        "`{name}` is not in the `--peers` of {founders}, which would form a second, empty cluster; \
         run this command on one of them, or add `--join {address}` to the `serve` command of every \
         other node, also of those that are down, and then repeat it here with `--others-use-join`. \
         For a separate copy that the old nodes will not join, use new names in `--name` and `--peers`"
    )))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each character of `peers` is a name. Empty `peers` mean `--join`.
    fn build_member((name, peers): (&str, &str)) -> Member {
        let founding_peers = (!peers.is_empty()).then(|| peers.chars().map(String::from).collect());
        Member { name: name.into(), founding_peers, ..Default::default() }
    }

    #[test]
    fn only_a_node_that_the_founders_do_not_list_is_refused() {
        let mut members =
            [("a", "abc"), ("b", "abc"), ("c", "abc"), ("d", ""), ("e", "abcde")].map(build_member);
        for (flags, is_refused) in [
            (("d", ""), true),
            (("e", "abcde"), true),
            (("f", ""), true),
            (("b", "abc"), false),
            (("b", ""), false),
            (("d", "d"), true),
            (("f", "abcf"), true),
            (("x", "xyz"), false),
        ] {
            let founders = find_independent_founders(&build_member(flags), &members);
            assert_eq!(founders.is_some(), is_refused, "{flags:?}");
        }
        let moved = Member { address: "other-host:7701".into(), ..build_member(("d", "d")) };
        assert!(find_independent_founders(&moved, &members).is_some());
        members[0].founding_peers = None;
        assert_eq!(find_independent_founders(&members[3], &members), None);
    }
}

//! The quorum rule, as a pure function. The exhaustive model in `lockstep-sim` calls it too.

use std::collections::BTreeSet;

use lockstep_types::NodeId;

/// What one voter's machine contributes to a round: an election, a commit or a confirmation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reply {
    Verified,
    /// The sender may have forgotten earlier votes and acknowledgements.
    Unverified,
    /// The machine has lost this id. It grants nothing, and is one of the minority of faulty disks.
    Replaced,
}

/// How many of the unverified voters are assumed to be rolled back at one time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Tolerance {
    /// As many as form a minority together with the replaced disks.
    Minority,
    /// One. Applies only once the stricter quorum has been missing for `unverified_quorum_timeout`.
    Single,
}

/// The voters whose replies count.
#[derive(Clone, Debug, Default)]
pub struct Electorate {
    /// One set, or two during a joint configuration.
    pub voter_sets: Vec<BTreeSet<NodeId>>,
    /// Voters whose replacement is committed. No later quorum contains them.
    pub retired_ids: BTreeSet<NodeId>,
    /// Whether a learner waits to enlarge the voter set. This log may lack its promotion, after
    /// which a larger minority of the disks may be rolled back.
    pub has_pending_growth: bool,
}

impl Electorate {
    /// Whether, in every voter set, the granting replies are a majority, and the voters that may
    /// hide a vote or an entry are not. Those are the silent ones and the rolled-back ones.
    pub fn has_quorum(
        &self,
        tolerance: Tolerance,
        get_reply: impl Fn(NodeId) -> Option<Reply>,
    ) -> bool {
        let has_quorum = |voters: &BTreeSet<NodeId>| {
            let (mut granted_count, mut unverified_count, mut replaced_count) = (0, 0, 0);
            let mut hiding_count = 0;
            for id in voters.difference(&self.retired_ids) {
                let reply = get_reply(*id);
                let is_granted = matches!(reply, Some(Reply::Verified | Reply::Unverified));
                granted_count += usize::from(is_granted);
                hiding_count += usize::from(!is_granted);
                unverified_count += usize::from(reply == Some(Reply::Unverified));
                replaced_count += usize::from(reply == Some(Reply::Replaced));
            }
            let max_voter_count = voters.len() + usize::from(self.has_pending_growth);
            let minority = max_voter_count.saturating_sub(1) / 2;
            // The learner may have been promoted to an odd set, and then hides an entry too.
            let single_limit = 1 + usize::from(self.has_pending_growth && max_voter_count % 2 == 1);
            let rollback_limit =
                if tolerance == Tolerance::Single { single_limit } else { minority };
            hiding_count +=
                unverified_count.min(rollback_limit).min(minority.saturating_sub(replaced_count));
            granted_count > voters.len() / 2 && hiding_count <= voters.len() / 2
        };
        !self.voter_sets.is_empty() && self.voter_sets.iter().all(has_quorum)
    }

    pub fn is_voter(&self, node_id: NodeId) -> bool {
        self.voter_sets.iter().any(|voters| voters.contains(&node_id))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each character is a voter: `v`erified, `u`nverified, `r`eplaced, retire`d` or `-` for silent.
    fn has_quorum(replies: &str, tolerance: Tolerance) -> bool {
        let list_ids = |predicate: fn(char) -> bool| {
            (0..).zip(replies.chars()).filter(|(_, c)| predicate(*c)).map(|(id, _)| id).collect()
        };
        let electorate = Electorate {
            voter_sets: vec![list_ids(|_| true)],
            retired_ids: list_ids(|c| c == 'd'),
            has_pending_growth: false,
        };
        electorate.has_quorum(tolerance, |id| match replies.as_bytes()[id as usize] {
            b'v' | b'd' => Some(Reply::Verified),
            b'u' => Some(Reply::Unverified),
            b'r' => Some(Reply::Replaced),
            _ => None,
        })
    }

    #[test]
    fn replies_form_a_quorum_at_once_after_the_timeout_or_never() {
        for replies in ["u", "uu", "vv-", "uuu", "uur", "uud", "vvv--", "uuuuu", "uuurr", "uuuud"] {
            assert!(has_quorum(replies, Tolerance::Minority), "{replies}");
        }
        for replies in ["uuuu-", "vvuu-", "uuud-"] {
            assert!(!has_quorum(replies, Tolerance::Minority), "{replies}");
            assert!(has_quorum(replies, Tolerance::Single), "{replies}");
        }
        for replies in ["", "vu-", "vr", "vd-", "vvu--", "vvur-", "vvrrr", "vvdd-"] {
            assert!(!has_quorum(replies, Tolerance::Single), "{replies}");
        }
    }

    #[test]
    fn four_voters_with_a_pending_fifth_tolerate_two_old_images() {
        for has_pending_growth in [false, true] {
            let voter_sets = vec![(0..4).collect()];
            let electorate = Electorate { voter_sets, has_pending_growth, ..Default::default() };
            let has_quorum = |reply_count| {
                let get_reply = |id| (id < reply_count).then_some(Reply::Unverified);
                electorate.has_quorum(Tolerance::Single, get_reply)
            };
            assert_eq!([has_quorum(3), has_quorum(4)], [!has_pending_growth, true]);
        }
    }

    /// The exhaustive model has a constant voter count, and so never has a pending growth.
    #[test]
    fn quorum_with_pending_growth_shares_an_intact_voter_with_every_majority() {
        let choices = [None, Some(Reply::Verified), Some(Reply::Unverified), Some(Reply::Replaced)];
        for voter_count in [2, 4] {
            let voter_sets = vec![(0..voter_count).collect()];
            let constant = Electorate { voter_sets, ..Default::default() };
            let growing = Electorate { has_pending_growth: true, ..constant.clone() };
            let minority = voter_count as usize / 2;
            for replies in 0..1usize << (2 * voter_count) {
                let get_reply = |id: NodeId| choices[(replies >> (2 * id)) & 3];
                let count_replies =
                    |reply| (0..voter_count).filter(|id| get_reply(*id) == Some(reply)).count();
                let rollback_count = minority.saturating_sub(count_replies(Reply::Replaced));
                let intact_count = count_replies(Reply::Verified)
                    + count_replies(Reply::Unverified).saturating_sub(rollback_count);
                for tolerance in [Tolerance::Minority, Tolerance::Single] {
                    let expected =
                        constant.has_quorum(tolerance, get_reply) && intact_count >= minority;
                    assert_eq!(growing.has_quorum(tolerance, get_reply), expected, "{replies:08b}");
                }
            }
        }
    }

    #[test]
    fn joint_configuration_needs_a_quorum_in_both_sets() {
        let voter_sets = vec![[0, 1, 2].into(), [0, 3, 4].into()];
        let electorate = Electorate { voter_sets, ..Default::default() };
        let has_quorum = |ids: &[NodeId]| {
            let get_reply = |id| ids.contains(&id).then_some(Reply::Verified);
            electorate.has_quorum(Tolerance::Minority, get_reply)
        };
        assert!(!has_quorum(&[0, 1, 2]));
        assert!(has_quorum(&[0, 1, 4]));
    }
}

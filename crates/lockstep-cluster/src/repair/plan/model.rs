//! The input and the output of the planner.

use lockstep_tasks::MemberRecord;
use lockstep_types::ShardId;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(in crate::repair) enum Health {
    /// Silent for the replacement timeout.
    Lost,
    /// Silent for a shorter time.
    Silent,
    /// Answers, and is not known to be one of the next two.
    Running,
    /// A spare without index data.
    Empty,
    /// Fresh, with a checkpoint at or above the retention floor and every payload after it.
    Holder,
}

/// All that the leader knows about one name.
#[derive(Clone, Debug)]
pub(in crate::repair) struct Candidate {
    pub record: MemberRecord,
    pub shard: Option<ShardId>,
    pub zone: Option<String>,
    pub is_voter: bool,
    pub is_spare: bool,
    pub added_after_index: u64,
    pub health: Health,
}

impl Candidate {
    pub fn get_position(&self) -> &str {
        self.record.get_position().0
    }

    pub fn is_lost(&self) -> bool {
        self.health == Health::Lost
    }

    pub fn is_holder(&self) -> bool {
        self.health == Health::Holder
    }

    /// Whether it was restarted with `--spare`, and so asks to leave its shard.
    pub fn is_resigning(&self) -> bool {
        self.is_spare && self.record.assignment.is_none()
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(in crate::repair) enum Action {
    Remove { name: String },
    ReplaceVoter { name: String, successor: String },
    Assign { spare: String, position: String, shard: ShardId },
}

impl Action {
    pub fn from_removal(member: &Candidate) -> Self {
        Self::Remove { name: member.record.name.clone() }
    }
}

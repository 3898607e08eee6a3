//! The retention floor (I8) during the replacement of one of three voters (I9), with two batches
//! of one payload each. The change may be aborted once and prepared again.

use super::{Protocol, Rules, check_protocol, is_majority, require};

const NODES: [usize; 4] = [0, 1, 2, 3];
const OLD_VOTERS: &[usize] = &[0, 1, 2];
const NEW_VOTERS: &[usize] = &[1, 2, 3];
const BATCH_COUNT: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq, strum::VariantArray)]
enum Rule {
    FloorNeedsMajority,
    DeleteOnlyBelowFloor,
    PreparedChangeNeedsBothMajorities,
    FenceByEpoch,
    ChangeWaitsForNewMajority,
}

#[derive(Clone, Debug, PartialEq)]
enum Action {
    Store {
        node: usize,
        batch: usize,
    },
    Delete {
        node: usize,
        batch: usize,
    },
    CountPayloadMajority,
    Register,
    /// By replay or by snapshot transfer.
    Checkpoint {
        node: usize,
    },
    AdvanceFloor,
    Prepare,
    Abort,
    ReportReady {
        node: usize,
    },
    EnterJoint,
    LeaveJoint,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
enum Phase {
    #[default]
    Old,
    Prepared,
    Joint,
    New,
}

#[derive(Clone, Debug, Default, Hash, PartialEq)]
struct State {
    phase: Phase,
    epoch: u8,
    registered_count: usize,
    /// The epoch in which the next payload's majority was counted.
    counted_epoch: Option<u8>,
    /// The number of released batches.
    floor: usize,
    files: [[bool; NODES.len()]; BATCH_COUNT],
    checkpoints: [usize; NODES.len()],
    ready_reports: [bool; NODES.len()],
}

impl Phase {
    fn is_raft_quorum(self, condition: impl Fn(usize) -> bool) -> bool {
        (self == Self::New || is_majority(OLD_VOTERS, &condition))
            && (matches!(self, Self::Old | Self::Prepared) || is_majority(NEW_VOTERS, &condition))
    }
}

impl State {
    fn is_required_quorum(&self, rules: &Rules<Self>, condition: impl Fn(usize) -> bool) -> bool {
        let needs_both = self.phase == Phase::Prepared
            && rules.contains(Rule::PreparedChangeNeedsBothMajorities);
        if needs_both { Phase::Joint } else { self.phase }.is_raft_quorum(condition)
    }

    fn change_phase(&mut self, expected: Phase, next: Phase) -> Option<()> {
        require(self.phase == expected)?;
        self.phase = next;
        self.epoch += u8::from(next != Phase::Joint);
        self.ready_reports = Default::default();
        Some(())
    }
}

impl Protocol for State {
    type Action = Action;
    type Rule = Rule;

    fn list_actions() -> Vec<Action> {
        use Action::*;
        let mut actions = vec![
            CountPayloadMajority,
            Register,
            AdvanceFloor,
            Prepare,
            Abort,
            EnterJoint,
            LeaveJoint,
        ];
        for node in NODES {
            actions.extend([Checkpoint { node }, ReportReady { node }]);
            for batch in 0..BATCH_COUNT {
                actions.extend([Store { node, batch }, Delete { node, batch }]);
            }
        }
        actions
    }

    fn apply_action(&mut self, action: Action, rules: &Rules<Self>) -> Option<()> {
        match action {
            Action::Store { node, batch } => {
                require((self.floor..=self.registered_count).contains(&batch))?;
                self.files[batch][node] = true;
            }
            Action::Delete { node, batch } => {
                require(batch < self.checkpoints[node].max(self.floor))?;
                rules.require_by(Rule::DeleteOnlyBelowFloor, batch < self.floor)?;
                self.files[batch][node] = false;
            }
            Action::CountPayloadMajority => {
                let files = self.files.get(self.registered_count)?;
                require(self.is_required_quorum(rules, |node| files[node]))?;
                self.counted_epoch = Some(self.epoch);
            }
            Action::Register => {
                rules.require_by(Rule::FenceByEpoch, self.counted_epoch.take()? == self.epoch)?;
                self.registered_count += 1;
            }
            Action::Checkpoint { node } => {
                require(self.checkpoints[node] < self.registered_count)?;
                self.checkpoints[node] += 1;
            }
            Action::AdvanceFloor => {
                let has_checkpoint = |node: usize| self.checkpoints[node] > self.floor;
                require(NODES.into_iter().any(has_checkpoint))?;
                let is_quorum = self.is_required_quorum(rules, has_checkpoint);
                rules.require_by(Rule::FloorNeedsMajority, is_quorum)?;
                self.floor += 1;
            }
            Action::Prepare => self.change_phase(Phase::Old, Phase::Prepared)?,
            Action::Abort => {
                require(self.epoch == 1)?;
                self.change_phase(Phase::Prepared, Phase::Old)?;
            }
            Action::ReportReady { node } => {
                require(self.phase == Phase::Prepared && self.checkpoints[node] >= self.floor)?;
                require((self.floor..self.registered_count).all(|batch| self.files[batch][node]))?;
                self.ready_reports[node] = true;
            }
            Action::EnterJoint => {
                let is_ready = is_majority(NEW_VOTERS, |node| self.ready_reports[node]);
                rules.require_by(Rule::ChangeWaitsForNewMajority, is_ready)?;
                self.change_phase(Phase::Prepared, Phase::Joint)?;
            }
            Action::LeaveJoint => self.change_phase(Phase::Joint, Phase::New)?,
        }
        Some(())
    }

    /// A majority of the current voters holds the floor's checkpoint, and each payload after it.
    fn is_safe(&self) -> bool {
        self.phase.is_raft_quorum(|node| self.checkpoints[node] >= self.floor)
            && (self.floor..self.registered_count)
                .all(|batch| self.phase.is_raft_quorum(|node| self.files[batch][node]))
    }

    fn is_goal(&self) -> bool {
        self.phase == Phase::New && self.floor == BATCH_COUNT && self.files == [[false; 4]; 2]
    }
}

#[test]
fn membership_change_keeps_retained_data_on_a_majority() {
    check_protocol::<State>();
}

//! The exchange of spares, against a model that tries every placement.

use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;

use super::*;

const ZONES: [&str; 4] = ["a", "b", "c", "d"];
const MAX_ROUND_COUNT: usize = 100;

/// Executes plans as the leader and the members do, with copies of any duration.
#[derive(Clone, Debug, Default)]
struct ClusterModel {
    members: Vec<Candidate>,
    assignment_count: u64,
}

impl ClusterModel {
    /// Each element of `shards` has, for each position, its zone and whether a spare holds it.
    fn new(shards: &[Vec<(usize, bool)>], idle_zones: &[usize]) -> Self {
        let mut model = Self::default();
        for (shard, positions) in (0..).zip(shards) {
            for (index, &(zone, is_spare)) in positions.iter().enumerate() {
                let position = format!("member-{shard}-{index}");
                let name =
                    if is_spare { format!("spare-{shard}-{index}") } else { position.clone() };
                let mut member = create_member(&name, Some(shard), ZONES[zone], Health::Holder);
                (member.is_voter, member.record.is_voting) = (shard == 0, shard == 0);
                member.is_spare = is_spare;
                member.record.assignment =
                    is_spare.then_some(Assignment { position, shard, log_index: 0 });
                model.members.push(member);
            }
        }
        model.members.extend(idle_zones.iter().enumerate().map(|(index, zone)| {
            create_member(&format!("idle-{index}"), None, ZONES[*zone], Health::Empty)
        }));
        model
    }

    fn find_index(&self, name: &str) -> usize {
        self.members.iter().position(|it| it.record.name == name).expect("`name` is a member")
    }

    /// A running member rejoins, and a spare does so without a shard.
    fn remove_member(&mut self, index: usize) {
        let member = self.members.remove(index);
        let (name, zone) = (&member.record.name, member.zone.as_deref().unwrap());
        self.members.extend((!member.is_lost()).then(|| match member.is_spare {
            true => create_member(name, None, zone, Health::Running),
            false => Candidate { is_voter: false, health: Health::Running, ..member.clone() },
        }));
    }

    fn execute_action(&mut self, action: Action) {
        match action {
            Action::Remove { name } => {
                let index = self.find_index(&name);
                assert!(self.members[index].is_lost() || self.members[index].is_spare, "{name}");
                self.remove_member(index);
            }
            Action::Assign { spare, position, shard } => {
                self.assignment_count += 1;
                let (index, log_index) = (self.find_index(&spare), self.assignment_count);
                let spare = &mut self.members[index];
                assert_eq!((spare.shard, spare.health), (None, Health::Empty));
                spare.record.assignment = Some(Assignment { position, shard, log_index });
                spare.record.is_voting = shard == FIRST_SHARD;
                (spare.shard, spare.health) = (Some(shard), Health::Running);
            }
            Action::ReplaceVoter { .. } => panic!("no learner votes under its own name"),
        }
    }

    /// Completes the copy, the erasure or the promotion of the member at `index`.
    fn advance_member(&mut self, index: usize) {
        let member = &mut self.members[index];
        if member.health == Health::Running {
            member.health = if member.shard.is_some() { Health::Holder } else { Health::Empty };
        } else if member.is_holder() && member.record.is_voting && !member.is_voter {
            let position = member.get_position().to_owned();
            let is_predecessor = |it: &Candidate| it.is_voter && it.get_position() == position;
            let predecessor = self.members.iter().position(is_predecessor).unwrap();
            self.members[index].is_voter = true;
            self.remove_member(predecessor);
        }
    }

    /// Runs `change`, and asserts that each position keeps its running voter or its copy.
    fn check_redundancy(&mut self, change: impl FnOnce(&mut Self)) {
        let is_serving = |it: &Candidate| it.is_holder() && it.is_voter == it.record.is_voting;
        let previous = self.members.clone();
        change(self);
        let positions = list_positions(&self.members, is_serving);
        assert!(list_positions(&previous, is_serving).is_subset(&positions), "{previous:#?}");
    }

    fn run_until_stable(&mut self) {
        for _ in 0..MAX_ROUND_COUNT {
            let previous = format!("{self:?}");
            if let Some(action) = plan_repairs(&self.members).actions.into_iter().next() {
                self.check_redundancy(|model| model.execute_action(action));
            }
            let mut index = 0;
            while index < self.members.len() {
                self.check_redundancy(|model| model.advance_member(index));
                index += 1;
            }
            if previous == format!("{self:?}") {
                return;
            }
        }
        panic!("the plans do not end: {self:#?}");
    }

    fn list_zones(&self, is_selected: impl Fn(&Candidate) -> bool) -> Vec<&str> {
        let members = self.members.iter().filter(|it| is_selected(it));
        members.map(|it| it.zone.as_deref().unwrap()).collect()
    }

    fn survives_zone_loss(&self, shard: ShardId) -> bool {
        has_quorum_without_any_zone(shard, &self.list_zones(|it| it.shard == Some(shard)))
    }

    /// Tries every choice among the idle spares and those of `shard`.
    fn has_safe_placement(&self, shard: ShardId) -> bool {
        let fixed_zones = self.list_zones(|it| it.shard == Some(shard) && !it.is_spare);
        let spare_count = self.list_zones(|it| it.shard == Some(shard) && it.is_spare).len();
        let choices = self.list_zones(|it| it.is_spare && it.shard.is_none_or(|it| it == shard));
        let mut masks =
            (0..1u32 << choices.len()).filter(|it| it.count_ones() == spare_count as u32);
        masks.any(|mask| {
            let chosen =
                (0..choices.len()).filter(|bit| mask >> bit & 1 == 1).map(|it| choices[it]);
            has_quorum_without_any_zone(shard, &Vec::from_iter(chosen.chain(fixed_zones.clone())))
        })
    }
}

fn has_quorum_without_any_zone(shard: ShardId, zones: &[&str]) -> bool {
    let quorum = if shard == FIRST_SHARD { zones.len() / 2 + 1 } else { 2 };
    ZONES.iter().all(|lost| zones.iter().filter(|zone| *zone != lost).count() >= quorum)
}

fn generate_model() -> impl Strategy<Value = (ClusterModel, ShardId)> {
    let zone = || prop_oneof![3 => 0..1usize, 2 => 1..2usize, 2 => 2..ZONES.len()];
    let positions = vec((zone(), prop::bool::weighted(0.6)), 3..=5);
    (vec(positions, 1..=3), vec(0..ZONES.len(), 0..=4))
        .prop_map(|(shards, idle)| (ClusterModel::new(&shards, &idle), shards.len() as ShardId))
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 1000, ..ProptestConfig::default() })]

    #[test]
    fn exchanges_end_and_leave_no_avoidable_critical_zone((initial, shard_count) in generate_model()) {
        let mut model = initial.clone();
        model.run_until_stable();
        prop_assert_eq!(model.members.len(), initial.members.len());
        for shard in 0..shard_count {
            prop_assert_eq!(model.survives_zone_loss(shard), model.has_safe_placement(shard));
            let list_names = |model: &ClusterModel| {
                let members = model.members.iter().filter(|it| it.shard == Some(shard));
                BTreeSet::from_iter(members.map(|it| it.record.name.clone()))
            };
            prop_assert_eq!(list_names(&model).len(), list_names(&initial).len());
            if initial.survives_zone_loss(shard) {
                prop_assert_eq!(list_names(&model), list_names(&initial));
            }
        }
        let spare_count = initial.list_zones(|it| it.record.assignment.is_some()).len();
        prop_assert!(model.assignment_count as usize <= spare_count);
    }

    /// A new spare of the same zone starts for each lost host. Any alternative of a plan may be executed.
    #[test]
    fn losses_and_returns_during_exchanges_end_with_full_redundancy(
        (initial, shard_count) in generate_model(),
        events in vec((0..10, any::<Index>()), 0..80),
    ) {
        let mut model = initial.clone();
        for (number, (kind, choice)) in events.into_iter().enumerate() {
            let (index, actions) =
                (choice.index(model.members.len()), plan_repairs(&model.members).actions);
            let member = model.members[index].clone();
            let holders = list_positions(&model.members, |it| {
                it.shard == member.shard && it.is_holder() && it.is_voter == it.record.is_voting
            });
            let position_count = list_positions(&model.members, |it| it.shard == member.shard).len();
            let is_absent = |name: &str| model.members.iter().all(|it| it.record.name != name);
            if kind == 0 && !member.is_lost() && holders.len() == position_count {
                let (name, zone) = (format!("new-{number}"), member.zone.as_deref().unwrap());
                model.members[index].health = Health::Lost;
                model.members.push(create_member(&name, None, zone, Health::Running));
            } else if kind == 1 && member.shard.is_some() && is_absent(member.get_position()) {
                let zone = ZONES[number % ZONES.len()];
                let mut owner = create_member(member.get_position(), member.shard, zone, Health::Running);
                owner.record.is_voting = member.record.is_voting;
                model.members.push(owner);
            } else if kind < 5 && !actions.is_empty() {
                model.check_redundancy(|model| model.execute_action(choice.get(&actions).clone()));
            } else {
                model.check_redundancy(|model| model.advance_member(index));
            }
        }
        model.run_until_stable();
        prop_assert!(model.members.iter().all(|it| it.is_holder() || it.health == Health::Empty));
        for shard in 0..shard_count {
            let position_count = list_positions(&model.members, |it| it.shard == Some(shard)).len();
            prop_assert_eq!(model.list_zones(|it| it.shard == Some(shard)).len(), position_count);
            prop_assert!(position_count >= FAULT_TOLERANT_MEMBER_COUNT);
            prop_assert_eq!(model.survives_zone_loss(shard), model.has_safe_placement(shard));
        }
    }
}

#[test]
fn spare_in_a_zone_with_a_majority_of_the_voters_is_exchanged() {
    let voters = vec![(0, false), (1, false), (1, false), (1, true), (2, false)];
    let mut model = ClusterModel::new(&[voters], &[1, 0]);
    model.run_until_stable();
    assert_eq!(model.list_zones(|it| it.is_voter), ["a", "b", "b", "c", "a"]);
    assert_eq!(model.assignment_count, 1);
}

#[test]
fn exchange_yields_the_last_spare_to_a_lost_member() {
    let safe = vec![(0, false), (1, false), (2, false)];
    let mut model = ClusterModel::new(&[safe, vec![(0, false), (0, true), (1, false)]], &[2]);
    let execute_plan = |model: &mut ClusterModel| {
        let actions = plan_repairs(&model.members).actions;
        actions.iter().for_each(|action| model.execute_action(action.clone()));
        actions
    };
    let create_assignment = |position: &str, shard| Action::Assign {
        spare: "idle-0".into(),
        position: position.into(),
        shard,
    };
    assert_eq!(execute_plan(&mut model), [create_assignment("member-1-1", 1)]);
    assert_eq!(execute_plan(&mut model), []);
    model.members[0].health = Health::Lost;
    assert_eq!(execute_plan(&mut model), [Action::Remove { name: "idle-0".into() }]);
    model.advance_member(model.find_index("idle-0"));
    assert_eq!(execute_plan(&mut model), [create_assignment("member-0-0", FIRST_SHARD)]);
}

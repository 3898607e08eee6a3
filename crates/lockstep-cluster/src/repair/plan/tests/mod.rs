mod zones;

use std::collections::BTreeSet;

use lockstep_tasks::{Assignment, MemberRecord};

use super::*;

const HEALTHS: [Health; 4] = [Health::Lost, Health::Silent, Health::Running, Health::Holder];

fn create_member(name: &str, shard: Option<ShardId>, zone: &str, health: Health) -> Candidate {
    Candidate {
        record: MemberRecord { name: name.into(), ..Default::default() },
        shard,
        zone: Some(zone.into()),
        is_voter: false,
        is_spare: shard.is_none(),
        added_after_index: 0,
        health,
    }
}

/// Returns every combination of healths for three members of `shard`, a fourth that has joined
/// later or is absent, and a spare for the first member that is assigned or absent.
fn list_layouts(shard: ShardId) -> impl Iterator<Item = Vec<Candidate>> {
    (0..4usize.pow(3) * 25).map(move |mut number| {
        let mut members = vec![create_member("idle", None, "a", Health::Empty)];
        for (name, choice_count) in [("a", 4), ("b", 4), ("c", 4), ("joiner", 5), ("spare", 5)] {
            let health = HEALTHS.get(number % choice_count);
            number /= choice_count;
            let Some(health) = health else { continue };
            let mut member = create_member(name, Some(shard), name, *health);
            member.record.is_voting = shard == FIRST_SHARD;
            member.is_voter = shard == FIRST_SHARD && name != "spare";
            member.added_after_index = u64::from(choice_count == 5);
            member.is_spare = name == "spare";
            member.record.assignment =
                member.is_spare.then(|| Assignment { position: "a".into(), shard, log_index: 1 });
            members.push(member);
        }
        members
    })
}

fn list_positions(
    members: &[Candidate],
    is_counted: impl Fn(&Candidate) -> bool,
) -> BTreeSet<&str> {
    let members = members.iter().filter(|it| it.shard.is_some() && is_counted(it));
    members.map(Candidate::get_position).collect()
}

#[test]
fn removal_keeps_three_positions_and_every_copy_and_needs_a_holder() {
    for members in [FIRST_SHARD, 1].into_iter().flat_map(list_layouts) {
        for action in plan_repairs(&members).actions {
            let Action::Remove { name } = action else { continue };
            let (removed, remaining): (Vec<_>, Vec<_>) =
                members.iter().cloned().partition(|it| it.record.name == name);
            assert!(removed[0].is_lost() || removed[0].is_spare, "{members:?}");
            assert!(list_positions(&remaining, |_| true).len() >= 3, "{members:?}");
            let holders = list_positions(&members, Candidate::is_holder);
            assert_eq!(list_positions(&remaining, Candidate::is_holder), holders, "{members:?}");
            let has_replacement = holders.contains(removed[0].get_position())
                || holders.contains("joiner")
                || holders.len() >= 3;
            // The first shard needs no learner, and no other shard needs two lost members out of four.
            let is_surplus = match removed[0].shard {
                Some(FIRST_SHARD) => !removed[0].is_voter,
                _ => holders.len() == 2 && list_positions(&members, |it| !it.is_lost()) == holders,
            };
            assert!(has_replacement || is_surplus, "{members:?}");
        }
    }
}

/// Each round applies the first action, and then lets every running member copy the data.
#[test]
fn shard_with_a_holder_and_spares_ends_with_three_holders_and_no_lost_member() {
    for mut members in list_layouts(1).filter(|members| members.iter().any(Candidate::is_holder)) {
        members.push(create_member("idle2", None, "b", Health::Empty));
        for log_index in 2..12 {
            match plan_repairs(&members).actions.into_iter().next() {
                Some(Action::Remove { name }) => members.retain(|it| it.record.name != name),
                Some(Action::Assign { spare, position, shard }) => {
                    let spare = members.iter_mut().find(|it| it.record.name == spare).unwrap();
                    spare.record.assignment = Some(Assignment { position, shard, log_index });
                    (spare.shard, spare.health) = (Some(shard), Health::Running);
                }
                action => assert_eq!(action, None),
            }
            for member in &mut members {
                match member.health {
                    Health::Running => member.health = Health::Holder,
                    Health::Silent => member.health = Health::Lost,
                    _ => {}
                }
            }
        }
        members.retain(|member| member.shard.is_some());
        assert!(members.iter().all(Candidate::is_holder), "{members:?}");
        assert_eq!(list_positions(&members, |_| true).len(), members.len(), "{members:?}");
        assert!(members.len() >= 3, "{members:?}");
    }
}

#[test]
fn spare_goes_to_the_shard_with_the_fewest_holders_and_preferably_to_its_own_zone() {
    let list_assignments = |spare_zones: &[&str]| {
        let mut members = Vec::from_iter(
            spare_zones.iter().map(|zone| create_member(zone, None, zone, Health::Empty)),
        );
        for (shard, lost_zones) in [(1, "c"), (2, "ab")] {
            members.extend(["a", "b", "c"].map(|zone| {
                let health = if lost_zones.contains(zone) { Health::Lost } else { Health::Holder };
                create_member(&format!("{zone}{shard}"), Some(shard), zone, health)
            }));
        }
        Vec::from_iter(plan_repairs(&members).actions.into_iter().map(|action| match action {
            Action::Assign { spare, position, .. } => format!("{spare} for {position}"),
            action => panic!("{action:?}"),
        }))
    };
    assert_eq!(list_assignments(&["c"]), ["c for a2"]);
    assert_eq!(list_assignments(&["c", "b", "a"]), ["a for a2", "c for c1"]);
    assert_eq!(list_assignments(&["c", "d"]), ["d for a2", "c for c1"]);
}

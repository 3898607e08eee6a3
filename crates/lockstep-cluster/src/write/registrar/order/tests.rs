//! Compares the order with a model that examines every pair of writes.

use std::num::NonZeroU64;

use lockstep_tasks::LocalTime;
use lockstep_types::WriteSet;
use proptest::prelude::*;

use super::*;
use crate::write::arrival::{compute_concurrency_end, may_be_later};

const POSITION_COUNT: Position = 10;

#[derive(Clone, Debug)]
enum Step {
    Insert(Vec<String>, Scope, ArrivalBound),
    SetPhase(Position, Phase),
    SetWriteSet(Position, Option<WriteSet>),
    SetLatest(Position, ArrivalBound),
    Remove(Position),
}

fn generate_bound() -> impl Strategy<Value = ArrivalBound> {
    (1..3u64, -1..8i64, 0..3u64, 0..8u64).prop_map(|(term, time, process_id, local_time)| {
        ArrivalBound {
            leader_time: LeaderTime { term, micros: time * 11_250 },
            local_time: (process_id > 0)
                .then_some(LocalTime { process_id, micros: local_time * 11_250 }),
        }
    })
}

fn generate_step() -> impl Strategy<Value = Step> {
    let index_uids = prop::sample::select(vec![vec!["a"], vec!["a"], vec!["b"], vec!["a", "b"]])
        .prop_map(|uids| uids.into_iter().map(str::to_owned).collect());
    let scope =
        prop_oneof![3 => Just(Scope::ListedDocuments), 1 => prop::sample::select(&Scope::ALL)];
    let entry = (0..8u64, (0..3u64).prop_map(NonZeroU64::new));
    let write_set =
        (prop::sample::select(&["id", "id", "id", "sku"]), prop::collection::vec(entry, 0..6))
            .prop_map(|(key, entries)| WriteSet::new(key.into(), entries));
    let phase = prop::sample::select(&[
        Phase::Listed,
        Phase::Unlisted,
        Phase::Proposed(None),
        Phase::Proposed(Some(1)),
        Phase::Proposed(Some(2)),
        Phase::Registered(0),
    ]);
    let position = || 0..POSITION_COUNT;
    prop_oneof![
        3 => (index_uids, scope, generate_bound()).prop_map(|(uids, scope, time)| Step::Insert(uids, scope, time)),
        4 => (position(), phase).prop_map(|(position, phase)| Step::SetPhase(position, phase)),
        4 => (position(), prop::option::weighted(0.9, write_set)).prop_map(|(position, set)| Step::SetWriteSet(position, set)),
        1 => (position(), generate_bound()).prop_map(|(position, time)| Step::SetLatest(position, time)),
        1 => position().prop_map(Step::Remove),
    ]
}

fn apply_step(order: &mut Order, next_position: &mut Position, step: Step) {
    let select_position = |offset| order.writes.keys().rev().nth(offset as usize).copied();
    match step {
        Step::Insert(index_uids, scope, latest) => {
            order.insert_write(
                *next_position,
                OrderedWrite::new(index_uids, scope, latest, Phase::Unlisted),
            );
            order.wake_write(*next_position);
            *next_position += 1;
        }
        Step::SetPhase(offset, phase) if let Some(position) = select_position(offset) => {
            order.update_write(position, |write| write.phase = phase);
        }
        Step::SetWriteSet(offset, set)
            if let Some(position) = select_position(offset)
                && !matches!(
                    order.writes[&position].footprint.write_set,
                    WriteSetState::Read(_)
                ) =>
        {
            order.update_write(position, |write| {
                write.footprint.write_set = WriteSetState::Read(set)
            });
        }
        Step::SetLatest(offset, latest) if let Some(position) = select_position(offset) => {
            order.update_write(position, |write| write.latest = latest);
        }
        Step::Remove(offset) if let Some(position) = select_position(offset) => {
            drop(order.remove_write(position))
        }
        _ => {}
    }
}

/// Returns `None` if the answer depends on an unread write set.
fn compare_writes(earlier: &OrderedWrite, later: &OrderedWrite) -> Option<bool> {
    use WriteSetState::Read;
    let (earlier, later) = (&earlier.footprint, &later.footprint);
    earlier.scope.conflicts_with(later.scope).or(match (&earlier.write_set, &later.write_set) {
        (Read(None), _) | (_, Read(None)) => Some(true),
        (Read(Some(left)), Read(Some(right))) => Some(left.conflicts_with(right)),
        _ => None,
    })
}

fn list_predecessors(
    order: &Order,
    position: Position,
) -> impl Iterator<Item = (Position, &OrderedWrite)> {
    let index_uids = &order.writes[&position].index_uids;
    let writes = order.writes.range(..position).map(|(position, write)| (*position, &**write));
    writes.filter(|(_, other)| other.index_uids.iter().any(|uid| index_uids.contains(uid)))
}

/// `expected` has the comparison with each write that counts.
fn assert_conflict(
    actual: Option<Conflict<Position>>,
    mut expected: BTreeMap<Position, Option<bool>>,
) {
    expected.retain(|_, comparison| *comparison != Some(false));
    match actual {
        None => assert_eq!(expected, BTreeMap::new()),
        Some(Conflict { member, is_certain }) => {
            assert_eq!(expected[&member].is_some(), is_certain)
        }
    }
}

fn assert_queries_match_model(order: &mut Order, position: Position, earliest: ArrivalBound) {
    let time = compute_concurrency_end(earliest.leader_time);
    let (obstacles, inversion) = (
        order.find_obstacles(position),
        order.find_inversion(position, time, |it| may_be_later(it.latest, earliest)),
    );
    let is_doubtful = order.detect_doubt(position, time);
    let write = &order.writes[&position];
    let select_writes = |filter: &dyn Fn(&OrderedWrite) -> bool| {
        Vec::from_iter(list_predecessors(order, position).filter(|(_, other)| filter(other)))
    };
    let find_last = |filter| select_writes(filter).last().map(|(position, _)| *position);
    assert_eq!(obstacles.unlisted, find_last(&|it| it.phase == Phase::Unlisted));
    assert_eq!(
        order.find_proposal(position),
        find_last(&|it| matches!(it.phase, Phase::Proposed(_)))
    );
    assert_eq!(
        order.find_proposal_of_other_epoch(position, Some(1)),
        find_last(&|it| it.phase == Phase::Proposed(Some(2)))
    );
    assert_eq!(
        order.find_index_change(position),
        find_last(
            &|it| it.footprint.scope == Scope::Index && !matches!(it.phase, Phase::Registered(_))
        )
    );
    let listed = select_writes(&|it| it.phase == Phase::Listed);
    assert_conflict(
        obstacles.listed,
        listed.iter().map(|(at, it)| (*at, compare_writes(it, write))).collect(),
    );
    let later = select_writes(&|it| {
        matches!(it.phase, Phase::Proposed(_) | Phase::Registered(_))
            && may_be_later(it.latest, earliest)
    });
    assert_conflict(
        inversion,
        later.iter().map(|(at, it)| (*at, compare_writes(write, it))).collect(),
    );
    assert!(is_doubtful || select_writes(&|it| may_be_later(it.latest, earliest)).is_empty());
}

/// Runs the runnable writes as a session does. Returns how many it has run.
fn run_writes(order: &mut Order) -> usize {
    let mut count = 0;
    while let Some(position) = order.take_runnable_write() {
        let wait = order.find_obstacles(position).get_wait();
        order.set_wait(position, wait);
        count += 1;
    }
    count
}

proptest! {
    #[test]
    fn order_matches_the_comparison_of_all_pairs(
        steps in prop::collection::vec((generate_step(), generate_bound()), 1..60),
    ) {
        let (mut order, mut next_position) = (Order::default(), 0);
        for (step, earliest) in steps {
            apply_step(&mut order, &mut next_position, step);
            run_writes(&mut order);
            for position in Vec::from_iter(order.writes.keys().copied()) {
                let is_waiting = order.writes[&position].wait.is_some();
                let is_obstructed = order.find_obstacles(position).get_wait().is_some();
                assert!(is_obstructed || !is_waiting, "write {position} has missed its wakeup");
                assert_queries_match_model(&mut order, position, earliest);
            }
        }
        (0..next_position).for_each(|position| drop(order.remove_write(position)));
        assert!(order.indexes.is_empty() && order.waits.is_empty());
    }
}

#[test]
fn event_runs_a_constant_number_of_writes_of_a_long_queue() {
    const WRITE_COUNT: Position = 10_000;
    for phase in [Phase::Unlisted, Phase::Listed] {
        let mut order = Order::default();
        for position in 0..WRITE_COUNT {
            let mut write = OrderedWrite::new(
                vec!["parts".into()],
                Scope::ListedDocuments,
                ArrivalBound::default(),
                phase,
            );
            let write_set = WriteSet::new("id".into(), vec![(position % 7, None)]);
            write.footprint.write_set = WriteSetState::Read(Some(write_set));
            order.insert_write(position, write);
            order.wake_write(position);
            assert!(run_writes(&mut order) <= 2);
        }
        for position in 0..WRITE_COUNT {
            order.update_write(position, |write| write.phase = Phase::Proposed(None));
            assert!(run_writes(&mut order) <= 2);
        }
        assert!(order.writes.values().all(|write| write.comparisons.borrow().is_empty()));
    }
}

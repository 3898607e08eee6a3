//! A valid history in which one of two shards is down, and its falsifications.

use super::*;

const OUTAGE_START_SECOND: u64 = 10;
const WORKING_INDEX: usize = FIRST_FIXED_INDEX;
const LOST_INDEX: usize = FIRST_FIXED_INDEX + 1;

/// Appends a write and its task. A refused one gets `shard_unavailable`, and its task fails.
fn add_write(
    history: &mut History,
    second: u64,
    index: usize,
    operation: Operation,
    is_refused: bool,
) {
    let (id, task_uid) = (history.writes.len() as u64, history.final_states[0].tasks.len() as u64);
    let time = "2027-01-01T00:00:09Z";
    let task = json!({
        "uid": task_uid, "batchUid": task_uid, "indexUid": format_index_uid(index),
        "status": if is_refused { "failed" } else { "succeeded" },
        "error": is_refused.then(|| json!({"code": SHARD_UNAVAILABLE})),
        "type": operation.get_task_type(),
        "customMetadata": operation.has_metadata().then(|| Write::format_label(id)),
        "enqueuedAt": time, "startedAt": time, "finishedAt": time,
    });
    for state in &mut history.final_states {
        state.tasks.push(task.clone());
        state.batches.push(json!({"uid": task_uid, "stats": {"totalNbTasks": 1}}));
    }
    let result = match is_refused {
        true => create_error(503, SHARD_UNAVAILABLE),
        false => Ok(Acknowledgement { task_uid, enqueued_at: time.to_owned() }),
    };
    let attempts = vec![create_exchange(second, result)];
    history.writes.push(Write { id, index, operation, attempts, key_reuse: None });
}

/// Appends a write of document 1 to the working shard that takes `duration_seconds`.
fn add_delayed_write(history: &mut History, second: u64, duration_seconds: u64) {
    add_write(history, second, WORKING_INDEX, Operation::Replace { ids: vec![1] }, false);
    history.writes.last_mut().unwrap().attempts[0].received_at =
        (second + duration_seconds) * SECOND;
}

fn create_search(index: usize, second: u64, task_uid: u64, hits: &[(u64, u32)]) -> Read {
    let mut read = create_read(second, task_uid, hits);
    read.request.query = Query::Search(Search { index, ..Search::default() });
    read.exchange.result.as_mut().unwrap().is_stale = false;
    read
}

/// Tasks 4 to 6 configure both indexes and add document 1 to the one of shard 1, which is down
/// from second 10. Task 7 is its refused write, and task 8 waits 6 s for the suspension. Read 2 is a
/// search of shard 0, and read 3 a refused one of shard 1.
fn add_outage(history: &mut History) {
    history.shard_count = 2;
    add_write(history, 6, WORKING_INDEX, Operation::Configure, false);
    add_write(history, 7, LOST_INDEX, Operation::Configure, false);
    add_write(history, 8, LOST_INDEX, Operation::Replace { ids: vec![1] }, false);
    add_write(history, OUTAGE_START_SECOND, LOST_INDEX, Operation::Replace { ids: vec![2] }, true);
    add_delayed_write(history, 11, 6);
    history.reads.push(create_search(WORKING_INDEX, 18, 8, &[(8, 1)]));
    history.reads.push(create_search(LOST_INDEX, 18, 8, &[]));
    history.reads[3].exchange.result = create_error(503, "replica_unavailable");
    add_task_read(history, 18, history.final_states[0].tasks[8].clone());
    let outage = ShardOutage { shard: 1, state: ShardState::NoMember };
    add_expectation(history, Availability::ShardDown(outage), OUTAGE_START_SECOND);
    history.expectations[0].end = 40 * SECOND;
}

#[track_caller]
fn assert_outage_violations(expected: &[Check], modify: impl FnOnce(&mut History)) {
    assert_violations(expected, |history| {
        add_outage(history);
        modify(history);
    });
}

#[test]
fn accepts_outage_with_refused_task_and_one_delay() {
    assert_outage_violations(&[], |_| {});
    assert_outage_violations(&[], |history| add_delayed_write(history, 14, 4));
    assert_outage_violations(&[], |history| {
        history.writes[7].attempts[0].result = Err(Failure::NoResponse);
        history.writes[7].attempts.push(create_exchange(12, create_error(503, SHARD_UNAVAILABLE)));
        history.expectations.clear();
    });
}

#[test]
fn rejects_applied_write_that_got_shard_unavailable() {
    assert_outage_violations(&[Check::RefusedWrite], |history| {
        update_tasks(history, |tasks| {
            (tasks[7]["status"], tasks[7]["error"]) = (json!("succeeded"), Value::Null);
        });
    });
    // The task is listed as failed, but its document shows after the outage.
    assert_outage_violations(&[], |history| {
        history.reads.push(create_search(LOST_INDEX, 50, 8, &[(6, 1)]));
    });
    assert_outage_violations(&[Check::Answer], |history| {
        history.reads.push(create_search(LOST_INDEX, 50, 8, &[(6, 1), (7, 2)]));
    });
}

#[test]
fn rejects_refused_task_without_a_matching_response() {
    assert_outage_violations(
        &[Check::Durability, Check::TaskOutcome, Check::RefusedWrite],
        |history| {
            update_tasks(history, |tasks| {
                (tasks[6]["status"], tasks[6]["error"]) =
                    (json!("failed"), json!({"code": SHARD_UNAVAILABLE}));
            });
        },
    );
    assert_outage_violations(&[Check::RefusedWrite], |history| {
        history.writes[7].attempts[0].result = create_error(503, "no_quorum");
        history.expectations.clear();
    });
}

#[test]
fn rejects_refused_repeat_of_acknowledged_write() {
    assert_outage_violations(&[Check::Idempotency], |history| {
        history.writes[6].attempts.push(create_exchange(20, create_error(503, SHARD_UNAVAILABLE)));
    });
}

#[test]
fn rejects_partial_answer() {
    assert_outage_violations(&[Check::Answer], |history| {
        history.reads.push(create_search(LOST_INDEX, 20, 8, &[]));
    });
}

#[test]
fn rejects_multi_search_at_two_task_uids() {
    // Shard 1 has no document before task 6.
    for (lost_hits, expected) in [(&[(6, 1)][..], &[][..]), (&[], &[Check::Answer])] {
        assert_outage_violations(expected, |history| {
            let mut read = create_search(WORKING_INDEX, 50, 8, &[(8, 1)]);
            let other = create_search(LOST_INDEX, 50, 8, lost_hits);
            let answers = [&read, &other].map(|read| read.exchange.result.clone().unwrap().answer);
            let [Answer::Results(first), Answer::Results(second)] = answers else { unreachable!() };
            read.exchange.result.as_mut().unwrap().answer =
                Answer::Results([first, second].concat());
            let searches =
                [WORKING_INDEX, LOST_INDEX].map(|index| Search { index, ..Search::default() });
            read.request.query = Query::MultiSearch(searches.to_vec());
            history.reads.push(read);
        });
    }
}

#[test]
fn rejects_second_delay_and_long_delay() {
    assert_outage_violations(&[Check::ShardDelay], |history| add_delayed_write(history, 25, 5));
    assert_outage_violations(&[Check::ShardDelay], |history| add_delayed_write(history, 12, 9));
}

#[test]
fn rejects_refusal_by_working_shard_and_acknowledgement_by_lost_shard() {
    let operation = || Operation::Replace { ids: vec![1] };
    assert_outage_violations(&[Check::ShardIsolation], |history| {
        add_write(history, 20, WORKING_INDEX, operation(), true);
    });
    assert_outage_violations(&[Check::ShardIsolation], |history| {
        let mut read = history.reads[2].clone();
        read.exchange.result = create_error(503, "replica_unavailable");
        history.reads.push(read);
    });
    assert_outage_violations(&[Check::MinorityWrite], |history| {
        add_write(history, 20, LOST_INDEX, operation(), false);
    });
}

#[test]
fn requires_progress_from_every_shard() {
    assert_outage_violations(&[Check::Progress], |history| _ = history.reads.remove(3));
    assert_outage_violations(&[Check::Progress], |history| {
        history.expectations[0].availability = Availability::Majority;
    });
    assert_outage_violations(&[Check::Progress, Check::ShardIsolation], |history| {
        let outage = ShardOutage { shard: 1, state: ShardState::OneMember };
        history.expectations[0].availability = Availability::ShardDown(outage);
    });
}

#[test]
fn rejects_shard_unavailable_without_shards() {
    assert_outage_violations(&[Check::Contract], |history| history.shard_count = 1);
}

#[test]
fn stale_answer_is_wrong_only_while_its_own_shard_gives_fresh_ones() {
    for (fresh_index, expected) in [(WORKING_INDEX, &[Check::NewestState][..]), (LOST_INDEX, &[])] {
        assert_outage_violations(expected, |history| {
            history.network_changes.push((0, true));
            let mut stale_read = create_search(WORKING_INDEX, 52, 8, &[(8, 1)]);
            stale_read.request.is_local = false;
            stale_read.exchange.result.as_mut().unwrap().is_stale = true;
            history.reads.push(stale_read);
            for tenth in 500..530 {
                let write_id = if fresh_index == LOST_INDEX { 6 } else { 8 };
                let mut read = create_search(fresh_index, 0, 8, &[(write_id, 1)]);
                read.exchange.sent_at = tenth * SECOND / 10;
                read.exchange.received_at = read.exchange.sent_at;
                history.reads.push(read);
            }
        });
    }
}

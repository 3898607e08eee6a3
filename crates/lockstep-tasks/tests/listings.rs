//! Compares listings with a scan of the history.

mod support;

use lockstep_tasks::*;

fn build_expected_page(mut uids: Vec<u64>, request: PageRequest) -> (Vec<u64>, u64, Option<u64>) {
    uids.dedup();
    let total = uids.len() as u64;
    if request.reverse {
        uids.retain(|uid| *uid >= request.from.unwrap_or(0));
    } else {
        uids.retain(|uid| *uid <= request.from.unwrap_or(u64::MAX));
        uids.reverse();
    }
    let next = uids.get(request.limit).copied();
    uids.truncate(request.limit);
    (uids, total, next)
}

#[test]
fn listings_equal_a_scan_before_and_after_a_restart() {
    let state = support::generate_history(3000);
    let restarted_state = TaskState::from_records(
        state.to_records().map(|record| (record.key, record.value.unwrap())),
    )
    .unwrap();
    let requests = [None, Some(0), Some(300), Some(u64::MAX)].into_iter().flat_map(|from| {
        [(0, false), (7, false), (7, true), (2000, false)].map(|(limit, reverse)| PageRequest {
            from,
            limit,
            reverse,
        })
    });
    let all_tasks = Vec::from_iter((0..3000).filter_map(|uid| state.get_task(uid)));
    for (name, filter) in support::list_filters(&state) {
        let tasks = all_tasks.iter().filter(|task| filter.matches(task));
        assert!(tasks.clone().count() > 0, "{name}");
        for (request, state) in
            requests.clone().flat_map(|request| [(request, &state), (request, &restarted_state)])
        {
            let page = state.list_tasks(&filter, request);
            let actual =
                (page.results.iter().map(|task| task.uid).collect(), page.total, page.next);
            let task_uids = tasks.clone().map(|task| task.uid).collect();
            assert_eq!(actual, build_expected_page(task_uids, request), "{name}, {request:?}");

            let page = state.list_batches(&filter, request).into_page();
            let actual =
                (page.results.iter().map(|batch| batch.uid).collect(), page.total, page.next);
            let batch_uids = tasks.clone().filter_map(|task| task.batch_uid).collect();
            assert_eq!(actual, build_expected_page(batch_uids, request), "{name}, {request:?}");
        }
    }
}

#[test]
fn compression_changes_no_task_and_no_idempotency_key() {
    // The shorter history ends before anything is compressed or pruned, and begins alike.
    let (short, long) = (support::generate_history(700), support::generate_history(3000));
    let restarted = TaskState::from_records(
        long.to_records().map(|record| (record.key, record.value.unwrap())),
    )
    .unwrap();
    for uid in 0..600u64 {
        let key = *blake3::hash(&uid.to_le_bytes()).as_bytes().first_chunk().unwrap();
        let key = IdempotencyKey { key, request_hash: key, is_generated: true };
        let original = restarted.find_idempotent_task(&key).unwrap().unwrap();
        assert_eq!(original.uid, uid);
        if let Some(task) = short.get_task(uid).filter(|_| uid >= 200) {
            assert_eq!(original.enqueued_at, task.enqueued_at);
            assert_eq!(restarted.get_task(uid), Some(task));
        }
    }
}

#[test]
fn deleting_most_tasks_shrinks_the_stored_history() {
    let mut state = support::generate_history(3000);
    let list_failed_tasks = |state: &TaskState| {
        let filter =
            TaskFilter { statuses: Some([TaskStatus::Failed].into()), ..Default::default() };
        state.list_tasks(&filter, PageRequest { from: None, limit: 100, reverse: true })
    };
    let expected = list_failed_tasks(&state);
    let filter =
        TaskFilter { statuses: Some([TaskStatus::Succeeded].into()), ..Default::default() };
    let key = IdempotencyKey { key: [0; 16], request_hash: [0; 16], is_generated: true };
    let deletion = RegisterTask::new(TaskOperation::DeleteTasks(filter.into()), key);
    state.apply(LogPosition::default(), Command::RegisterTask(deletion.into()));
    let measure_records = |state: &TaskState| {
        state.to_records().map(|record| record.value.unwrap().len()).sum::<usize>()
    };
    let initial_bytes = measure_records(&state);
    for _ in 0..12 {
        let entry = FinishBatch {
            results: Vec::new(),
            replay_revision: 0,
            max_task_history: 3000,
            timestamp: 0,
        };
        state.apply(LogPosition::default(), Command::FinishBatch(entry));
    }
    assert!(measure_records(&state) < initial_bytes - 10_000);
    assert_eq!(list_failed_tasks(&state), expected);
}

/// The leader's inversion check reads consecutive tasks for each late write.
#[test]
fn consecutive_task_lookups_share_one_decompression() {
    let state = support::generate_history(2000);
    // The minimum of several runs excludes the time for which the thread was preempted.
    let measure_min_duration = |compute_uid: fn(u64) -> u64| {
        let durations = (0..30).map(|_| {
            let started_at = std::time::Instant::now();
            assert!((0..200).filter_map(|index| state.get_task(compute_uid(index))).count() > 150);
            started_at.elapsed()
        });
        durations.min().unwrap()
    };
    let consecutive = measure_min_duration(|index| 256 + index);
    let alternating = measure_min_duration(|index| 256 + index + index % 2 * 256);
    println!("{consecutive:?} in one chunk, {alternating:?} in alternating chunks");
    assert!(consecutive * 4 < alternating, "each lookup decompresses its chunk");
}

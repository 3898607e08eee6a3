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

//! The heap that a long task history takes. The only test of its binary, so that it counts no other.

#[expect(dead_code, reason = "this test uses no filter")]
mod support;

use lockstep_tasks::TaskState;

#[global_allocator]
static ALLOCATOR: peak_alloc::PeakAlloc = peak_alloc::PeakAlloc;

#[test]
fn task_and_its_idempotency_key_take_under_65_bytes() {
    const TASK_COUNT: usize = 50_000;
    let initial_bytes = ALLOCATOR.current_usage();
    let assert_heap_size = || {
        let bytes_per_task = (ALLOCATOR.current_usage() - initial_bytes) / TASK_COUNT;
        println!("{bytes_per_task} bytes per task");
        assert!(bytes_per_task < 65, "a task takes {bytes_per_task} bytes");
    };
    let mut state = support::generate_history(TASK_COUNT as u64);
    assert_heap_size();
    state = TaskState::from_records(
        state.to_records().map(|record| (record.key, record.value.unwrap())),
    )
    .unwrap();
    assert_heap_size();
    assert_eq!(state.next_task_uid(), TASK_COUNT as u64);
}

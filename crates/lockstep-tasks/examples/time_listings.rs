//! Times filtered listings, a start and a task deletion, on a history of a million tasks.

use std::time::Instant;

use lockstep_tasks::*;

#[path = "../tests/support/mod.rs"]
mod support;

fn main() {
    let mut state = support::generate_history(DEFAULT_MAX_TASK_HISTORY);
    let page = PageRequest { from: None, limit: 20, reverse: false };
    let measure_median = |list: &dyn Fn() -> u64| {
        let mut samples = [(); 5].map(|()| {
            let start_time = Instant::now();
            let total = list();
            (start_time.elapsed(), total)
        });
        samples.sort();
        format!("{:>9.1?} for {:>7}", samples[2].0, samples[2].1)
    };
    for (name, filter) in support::list_filters(&state) {
        let tasks = measure_median(&|| state.list_tasks(&filter, page).total);
        let batches = measure_median(&|| state.list_batches(&filter, page).into_page().total);
        let start_time = Instant::now();
        std::hint::black_box(state.list_batches(&filter, page));
        let locked = start_time.elapsed();
        println!("{name:<18} {tasks} tasks, {batches} batches ({locked:.1?} under the lock)");
    }
    let records =
        Vec::from_iter(state.to_records().map(|record| (record.key, record.value.unwrap())));
    let stored_bytes: usize = records.iter().map(|(_, value)| value.len()).sum();
    let start_time = Instant::now();
    drop(TaskState::from_records(records));
    println!("loading {stored_bytes} bytes of records: {:.1?}", start_time.elapsed());

    let filter =
        TaskFilter { statuses: Some([TaskStatus::Succeeded].into()), ..Default::default() };
    let key = IdempotencyKey { key: [0; 16], request_hash: [0; 16], is_generated: true };
    let deletion = RegisterTask::new(TaskOperation::DeleteTasks(filter.into()), key);
    let start_time = Instant::now();
    state.apply(LogPosition::default(), Command::RegisterTask(deletion.into()));
    println!("deleting the succeeded tasks: {:.1?}", start_time.elapsed());
    state.take_changes();
    println!("with the encoding of the changes: {:.1?}", start_time.elapsed());
}

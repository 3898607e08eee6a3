//! Times filtered task and batch listings over a history of a million tasks.

use std::time::Instant;

use lockstep_tasks::*;

#[path = "../tests/support/mod.rs"]
mod support;

fn main() {
    let state = support::generate_history(DEFAULT_MAX_TASK_HISTORY);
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
}

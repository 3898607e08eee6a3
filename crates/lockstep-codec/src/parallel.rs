//! Data parallelism whose results do not depend on the thread count.
//!
//! The work belongs to the [`Job`] of the calling thread, if it has one.

use std::cell::Cell;
use std::ops::Range;
use std::sync::Mutex;

pub use lockstep_cores::yield_core;
use lockstep_cores::{Job, release_core, run_in_job};
use rayon::prelude::*;

/// Sorting this many items takes about a millisecond.
const MAX_SEQUENTIAL_SORT_LENGTH: usize = 1 << 15;

thread_local! {
    static IS_SEQUENTIAL: Cell<bool> = const { Cell::new(false) };
}

/// Until it is dropped, its thread does all work of this module by itself. A thread that holds
/// a lock needs it: a thread that has taken a part of its work may next wait for that lock.
pub struct SequentialGuard {
    was_sequential: bool,
}

impl SequentialGuard {
    pub fn for_current_thread() -> Self {
        Self { was_sequential: IS_SEQUENTIAL.replace(true) }
    }
}

impl Drop for SequentialGuard {
    fn drop(&mut self) {
        IS_SEQUENTIAL.set(self.was_sequential);
    }
}

fn is_sequential() -> bool {
    IS_SEQUENTIAL.get() || rayon::current_thread_index().is_none()
}

/// Splits `range` into consecutive ranges of at most `chunk_length` values.
pub fn split_range(range: Range<u32>, chunk_length: u32) -> Vec<Range<u32>> {
    let end = range.end;
    range.step_by(chunk_length as usize).map(|start| start..end.min(start + chunk_length)).collect()
}

/// Calls [`yield_core`] in every 256th iteration of a loop whose iterations take up to a few microseconds.
#[inline(always)]
pub fn yield_periodically(iteration: usize) {
    if iteration.is_multiple_of(256) {
        yield_core();
    }
}

/// Maps `items` on the current rayon pool, and returns the results or the first error in item
/// order. The items start in order. A single item runs on the calling thread.
pub fn map_in_parallel<Item: Send, Output: Send, Error: Send>(
    items: Vec<Item>,
    map: impl Fn(Item) -> Result<Output, Error> + Send + Sync,
) -> Result<Vec<Output>, Error> {
    let map = |item| {
        yield_core();
        map(item)
    };
    if items.len() < 2 || is_sequential() {
        return items.into_iter().map(map).collect();
    }
    let (job, thread_count) = (Job::get_current(), rayon::current_num_threads().min(items.len()));
    let mut results = Vec::from_iter(items.iter().map(|_| None));
    let queue = Mutex::new(items.into_iter().zip(&mut results));
    let lock_queue = || queue.lock().expect("taking an item does not panic");
    let take_item = || lock_queue().next();
    // A thread keeps its core from one item to the next.
    let map_items = || {
        while let Some((item, result)) = take_item() {
            *result = Some(map(item));
        }
    };
    release_core(|| {
        let threads = (0..thread_count).into_par_iter().with_max_len(1);
        threads.filter(|_| lock_queue().len() > 0).for_each(|_| run_in_job(job.as_ref(), map_items))
    });
    results.into_iter().flatten().collect()
}

/// Runs both closures, in parallel if the calling thread belongs to a rayon pool.
pub fn run_both<A: Send, B: Send>(
    first: impl FnOnce() -> A + Send,
    second: impl FnOnce() -> B + Send,
) -> (A, B) {
    if is_sequential() {
        return (first(), second());
    }
    let job = Job::get_current();
    release_core(|| {
        rayon::join(|| run_in_job(job.as_ref(), first), || run_in_job(job.as_ref(), second))
    })
}

/// Sorts `items`, in parallel if the calling thread belongs to a rayon pool.
pub fn sort_by_unique_key<T: Send, Key: Ord>(items: &mut [T], get_key: impl Fn(&T) -> Key + Sync) {
    fn sort_part<T: Send, Key: Ord>(items: &mut [T], get_key: &(impl Fn(&T) -> Key + Sync)) {
        if items.len() <= MAX_SEQUENTIAL_SORT_LENGTH {
            items.sort_unstable_by_key(get_key);
        } else if !items.is_sorted_by_key(get_key) {
            let (lower, _, upper) = items.select_nth_unstable_by_key(items.len() / 2, get_key);
            run_both(|| sort_part(lower, get_key), || sort_part(upper, get_key));
        }
    }
    sort_part(items, &get_key);
}

//! Data parallelism whose results do not depend on the thread count.

use std::ops::Range;

use rayon::prelude::*;

/// Splits `range` into consecutive ranges of at most `chunk_length` values.
pub fn split_range(range: Range<u32>, chunk_length: u32) -> Vec<Range<u32>> {
    let end = range.end;
    range.step_by(chunk_length as usize).map(|start| start..end.min(start + chunk_length)).collect()
}

/// Maps `items` on the current rayon pool, and returns the results or the first error in item
/// order. A single item runs on the calling thread.
pub fn map_in_parallel<Item: Send, Output: Send, Error: Send>(
    items: Vec<Item>,
    map: impl Fn(Item) -> Result<Output, Error> + Send + Sync,
) -> Result<Vec<Output>, Error> {
    if items.len() < 2 || rayon::current_thread_index().is_none() {
        return items.into_iter().map(map).collect();
    }
    items.into_par_iter().with_max_len(1).map(map).collect::<Vec<_>>().into_iter().collect()
}

/// Runs both closures, in parallel if the calling thread belongs to a rayon pool.
pub fn run_both<A: Send, B: Send>(
    first: impl FnOnce() -> A + Send,
    second: impl FnOnce() -> B + Send,
) -> (A, B) {
    if rayon::current_thread_index().is_some() {
        rayon::join(first, second)
    } else {
        (first(), second())
    }
}

/// Sorts `items`, in parallel if the calling thread belongs to a rayon pool.
pub fn sort_by_unique_key<T: Send, Key: Ord>(items: &mut [T], get_key: impl Fn(&T) -> Key + Sync) {
    match rayon::current_thread_index() {
        Some(_) => items.par_sort_unstable_by_key(get_key),
        None => items.sort_unstable_by_key(get_key),
    }
}

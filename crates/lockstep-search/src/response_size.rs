//! The limit on the size of one response, and its share of the node's memory budget.

use std::cell::RefCell;

use lockstep_types::{ApiError, ErrorCode, MemoryBudget, MemoryReservation};

/// Largest response body.
pub const MAX_RESPONSE_BYTES: usize = 512 << 20;
/// A response reserves memory in steps of this size, and a smaller response reserves none.
const RESERVATION_STEP_BYTES: usize = 1 << 20;

struct Rendering {
    budget: MemoryBudget,
    /// One for each step, or `None` after the budget has refused one.
    reservations: Option<Vec<MemoryReservation>>,
}

thread_local! {
    /// Present inside [`limit_rendering_memory`]. A request is rendered on one thread.
    static RENDERING: RefCell<Option<Rendering>> = const { RefCell::new(None) };
}

struct RenderingGuard;

impl Drop for RenderingGuard {
    fn drop(&mut self) {
        RENDERING.set(None);
    }
}

/// Runs one request, which fails with `too_many_search_requests` if its response does not fit in
/// `budget`. Calls must not be nested.
pub fn limit_rendering_memory<T>(budget: &MemoryBudget, execute: impl FnOnce() -> T) -> T {
    RENDERING.set(Some(Rendering { budget: budget.clone(), reservations: Some(Vec::new()) }));
    let _guard = RenderingGuard;
    execute()
}

/// Returns whether the response may have `size_bytes`. After `false`, the caller may leave out
/// content, because [`check_response_size`] then fails.
pub(crate) fn reserve_response_bytes(size_bytes: usize) -> bool {
    let reserve = |Rendering { budget, reservations }: &mut Rendering| {
        while let Some(steps) = reservations
            && steps.len() < size_bytes / RESERVATION_STEP_BYTES
        {
            match budget.try_reserve(RESERVATION_STEP_BYTES as u64) {
                Some(step) => steps.push(step),
                // Releasing the earlier steps at once lets the other responses finish.
                None => *reservations = None,
            }
        }
        reservations.is_some()
    };
    size_bytes <= MAX_RESPONSE_BYTES
        && RENDERING.with_borrow_mut(|it| it.as_mut().is_none_or(reserve))
}

pub(crate) fn check_response_size(output: &[u8]) -> Result<(), ApiError> {
    check_response_bytes(output.len())
}

pub(crate) fn check_response_bytes(size_bytes: usize) -> Result<(), ApiError> {
    if reserve_response_bytes(size_bytes) {
        Ok(())
    } else if size_bytes > MAX_RESPONSE_BYTES {
        let message = format!(
            "The response exceeds {MAX_RESPONSE_BYTES} bytes. Request fewer documents or attributes."
        );
        Err(ApiError::new(ErrorCode::BadRequest, message))
    } else {
        let message = "This node is overloaded: the response does not fit in its memory budget.";
        Err(ApiError::new(ErrorCode::TooManySearchRequests, message))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_response_that_exceeds_the_budget_fails_and_releases_its_memory() {
        let budget = MemoryBudget::new(3 * RESERVATION_STEP_BYTES as u64);
        let _other_work = budget.force_reserve(1);
        limit_rendering_memory(&budget, || {
            assert!(reserve_response_bytes(3 * RESERVATION_STEP_BYTES - 1));
            assert_eq!(budget.get_reserved_bytes(), 2 * RESERVATION_STEP_BYTES as u64 + 1);
            assert!(!reserve_response_bytes(3 * RESERVATION_STEP_BYTES));
            let error = check_response_size(b"truncated").unwrap_err();
            assert_eq!(error.code, ErrorCode::TooManySearchRequests);
        });
        assert_eq!(budget.get_reserved_bytes(), 1);
    }
}

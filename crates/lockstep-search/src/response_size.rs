//! Limits on the size of one response, and of all large responses that are being rendered.

use std::cell::Cell;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use lockstep_types::{ApiError, ErrorCode};

/// Largest response body.
pub const MAX_RESPONSE_BYTES: usize = 512 << 20;
/// Largest total of the responses that are being rendered in this process.
const MAX_RENDERING_BYTES: usize = 1 << 30;
/// A response reserves memory in steps of this size, and a smaller response reserves none.
const RESERVATION_STEP_BYTES: usize = 1 << 20;

static RENDERING_BYTES: AtomicUsize = AtomicUsize::new(0);

#[derive(Clone, Copy)]
struct Reservation {
    size_bytes: usize,
    is_refused: bool,
}

thread_local! {
    /// Present inside [`limit_rendering_memory`]. A request is rendered on one thread.
    static RESERVATION: Cell<Option<Reservation>> = const { Cell::new(None) };
}

struct ReservationGuard;

impl Drop for ReservationGuard {
    fn drop(&mut self) {
        if let Some(Reservation { size_bytes: size_bytes @ 1.., .. }) = RESERVATION.take() {
            RENDERING_BYTES.fetch_sub(size_bytes, Relaxed);
        }
    }
}

/// Runs one request, which fails with `too_many_search_requests` if its response does not fit beside
/// those of the concurrent calls. Calls must not be nested.
pub fn limit_rendering_memory<T>(execute: impl FnOnce() -> T) -> T {
    RESERVATION.set(Some(Reservation { size_bytes: 0, is_refused: false }));
    let _guard = ReservationGuard;
    execute()
}

/// Returns whether the response may have `size_bytes`. After `false`, the caller may leave out
/// content, because [`check_response_size`] then fails.
pub(crate) fn reserve_response_bytes(size_bytes: usize) -> bool {
    if size_bytes > MAX_RESPONSE_BYTES {
        return false;
    }
    let Some(mut reservation) = RESERVATION.get() else { return true };
    let required_bytes = size_bytes - size_bytes % RESERVATION_STEP_BYTES;
    if required_bytes > reservation.size_bytes && !reservation.is_refused {
        let previous_bytes = reservation.size_bytes;
        // A refusal releases the reservation in the same update, so that it causes no others.
        RENDERING_BYTES.update(Relaxed, Relaxed, |total_bytes| {
            let other_bytes = total_bytes - previous_bytes;
            reservation.is_refused = other_bytes + required_bytes > MAX_RENDERING_BYTES;
            reservation.size_bytes = if reservation.is_refused { 0 } else { required_bytes };
            other_bytes + reservation.size_bytes
        });
        RESERVATION.set(Some(reservation));
    }
    !reservation.is_refused
}

pub(crate) fn check_response_size(output: &[u8]) -> Result<(), ApiError> {
    if reserve_response_bytes(output.len()) {
        Ok(())
    } else if output.len() > MAX_RESPONSE_BYTES {
        let message = format!(
            "The response exceeds {MAX_RESPONSE_BYTES} bytes. Request fewer documents or attributes."
        );
        Err(ApiError::new(ErrorCode::BadRequest, message))
    } else {
        let message = format!(
            "This node is overloaded: the large responses that it is rendering would exceed \
             {MAX_RENDERING_BYTES} bytes."
        );
        Err(ApiError::new(ErrorCode::TooManySearchRequests, message))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs `execute` on another thread while this one holds a response of the largest size.
    fn hold_largest_response(execute: impl FnOnce() + Send) {
        limit_rendering_memory(|| {
            assert!(reserve_response_bytes(MAX_RESPONSE_BYTES));
            std::thread::scope(|scope| drop(scope.spawn(execute)));
        });
    }

    #[test]
    fn limits_the_total_size_of_concurrent_responses() {
        let render_third_response = || {
            limit_rendering_memory(|| {
                assert!(reserve_response_bytes(RESERVATION_STEP_BYTES - 1));
                assert!(!reserve_response_bytes(RESERVATION_STEP_BYTES));
                let error = check_response_size(b"truncated").unwrap_err();
                assert_eq!(error.code, ErrorCode::TooManySearchRequests);
            });
        };
        hold_largest_response(|| hold_largest_response(render_third_response));
        assert_eq!(RENDERING_BYTES.load(Relaxed), 0);
    }
}

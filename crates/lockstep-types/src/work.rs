//! The work budget and the cancellation of one request.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use crate::{ApiError, ErrorCode};

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum WorkError {
    #[error("the request exceeds its work budget")]
    BudgetExceeded,
    #[error("the request was canceled")]
    Canceled,
}

impl From<WorkError> for ApiError {
    fn from(error: WorkError) -> Self {
        let message = match error {
            WorkError::BudgetExceeded => {
                "The request exceeds its work budget. Use fewer conditions, facets or queries."
            }
            WorkError::Canceled => "The client closed its connection before the answer was ready.",
        };
        Self::new(ErrorCode::BadRequest, message)
    }
}

/// Clones share the budget and the cancellation, so one context covers a whole multi-search.
#[derive(Clone, Debug)]
pub struct WorkContext(Arc<WorkState>);

#[derive(Debug)]
struct WorkState {
    remaining_units: AtomicU64,
    is_canceled: AtomicBool,
}

impl WorkContext {
    /// The budget of one request. A unit is about one nanosecond of work on one document or value.
    pub const REQUEST_UNITS: u64 = 2_000_000_000;

    pub fn new(units: u64) -> Self {
        Self(Arc::new(WorkState { remaining_units: units.into(), is_canceled: false.into() }))
    }

    /// Subtracts `units` before the work is done. Every replica must refuse the same requests, so
    /// `units` must not depend on segment layout, caches or time.
    pub fn charge_units(&self, units: u64) -> Result<(), WorkError> {
        self.check_cancellation()?;
        let subtract = |remaining: u64| remaining.checked_sub(units);
        match self.0.remaining_units.fetch_update(Relaxed, Relaxed, subtract) {
            Ok(_) => Ok(()),
            Err(_) => Err(WorkError::BudgetExceeded),
        }
    }

    /// Gives `run` a budget of its own, and leaves that of the request unchanged. No other thread may
    /// charge the request meanwhile.
    pub fn run_uncharged<T>(&self, run: impl FnOnce() -> T) -> T {
        let remaining_units = self.0.remaining_units.swap(Self::REQUEST_UNITS, Relaxed);
        let result = run();
        self.0.remaining_units.store(remaining_units, Relaxed);
        result
    }

    pub fn check_cancellation(&self) -> Result<(), WorkError> {
        if self.0.is_canceled.load(Relaxed) { Err(WorkError::Canceled) } else { Ok(()) }
    }

    pub fn cancel(&self) {
        self.0.is_canceled.store(true, Relaxed);
    }

    pub fn cancel_on_drop(&self) -> CancellationGuard {
        CancellationGuard(self.clone())
    }
}

/// Cancels a request when it is dropped.
#[must_use]
pub struct CancellationGuard(WorkContext);

impl Drop for CancellationGuard {
    fn drop(&mut self) {
        self.0.cancel();
    }
}

impl Default for WorkContext {
    fn default() -> Self {
        Self::new(Self::REQUEST_UNITS)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn clones_share_the_budget_and_the_cancellation() {
        let context = WorkContext::new(10);
        assert_eq!(context.clone().charge_units(7), Ok(()));
        assert_eq!(context.charge_units(4), Err(WorkError::BudgetExceeded));
        assert_eq!(context.charge_units(3), Ok(()));
        drop(context.clone().cancel_on_drop());
        assert_eq!(context.charge_units(0), Err(WorkError::Canceled));
    }
}

//! A value that takes seconds to build. One reader builds it, and the others can free their threads.

use std::cell::Cell;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;

thread_local!(static MAY_WAIT: Cell<bool> = const { Cell::new(true) });

pub(crate) struct BuildCell<T> {
    value: OnceLock<T>,
    /// Held during the build.
    lock: Arc<Mutex<()>>,
}

/// A build on another thread.
pub struct PendingBuild(Arc<Mutex<()>>);

impl PendingBuild {
    pub fn is_finished(&self) -> bool {
        !self.0.is_locked()
    }
}

/// Runs `read`, and aborts it if it needs a value that another thread is building. It is aborted by
/// unwinding, without the panic hook, so that no cache receives an incomplete result.
pub fn run_without_waiting<T>(read: impl FnOnce() -> T) -> Result<T, PendingBuild> {
    let previous = MAY_WAIT.replace(false);
    let result = catch_unwind(AssertUnwindSafe(read));
    MAY_WAIT.set(previous);
    result.map_err(|payload| *payload.downcast().unwrap_or_else(|payload| resume_unwind(payload)))
}

impl<T> Default for BuildCell<T> {
    fn default() -> Self {
        Self { value: OnceLock::new(), lock: Arc::default() }
    }
}

impl<T> BuildCell<T> {
    pub fn get(&self) -> Option<&T> {
        self.value.get()
    }

    pub fn get_or_init(&self, build: impl FnOnce() -> T) -> &T {
        self.get().unwrap_or_else(|| {
            let _guard = self.lock.try_lock().unwrap_or_else(|| match MAY_WAIT.get() {
                true => self.lock.lock(),
                false => resume_unwind(Box::new(PendingBuild(self.lock.clone()))),
            });
            self.value.get_or_init(build)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_read_during_a_build_is_aborted_and_succeeds_afterward() {
        let (cell, mut pending) = (BuildCell::default(), None);
        let read_value = || run_without_waiting(|| *cell.get_or_init(|| 2));
        cell.get_or_init(|| {
            pending = read_value().err().filter(|build| !build.is_finished());
            1
        });
        assert!(pending.unwrap().is_finished());
        assert_eq!(read_value().ok(), Some(1));
    }

    #[test]
    fn a_panic_in_a_build_propagates_and_the_next_read_builds_again() {
        let cell = BuildCell::default();
        let fail_build = || run_without_waiting(|| *cell.get_or_init(|| panic!("expected")));
        assert!(catch_unwind(AssertUnwindSafe(fail_build)).is_err());
        assert_eq!(run_without_waiting(|| *cell.get_or_init(|| 2)).ok(), Some(2));
    }
}

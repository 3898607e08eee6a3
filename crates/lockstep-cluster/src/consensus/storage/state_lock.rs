//! The lock of the task state. A scan of a million tasks holds it for longer than a heartbeat
//! interval, so a thread that waits for it must not keep Raft's tasks from running.

use std::time::Duration;

use parking_lot::{RwLock, RwLockReadGuard, RwLockWriteGuard};
use tokio::runtime::{Handle, RuntimeFlavor};

/// Longer than it takes to apply an ordinary entry, also for a thread that is preempted meanwhile.
/// Each longer wait starts a thread, whose allocator pages outlast it.
const MAX_EXECUTOR_WAIT: Duration = Duration::from_millis(5);

/// Runs `operation` on this thread, after moving the thread's other tasks to another thread.
pub fn leave_executor<T>(operation: impl FnOnce() -> T) -> T {
    match Handle::try_current().map(|handle| handle.runtime_flavor()) {
        Ok(RuntimeFlavor::MultiThread) => tokio::task::block_in_place(operation),
        _ => operation(),
    }
}

pub struct StateLock<T>(RwLock<T>);

impl<T> StateLock<T> {
    pub fn new(value: T) -> Self {
        Self(RwLock::new(value))
    }

    pub fn read(&self) -> RwLockReadGuard<'_, T> {
        self.0.try_read_for(MAX_EXECUTOR_WAIT).unwrap_or_else(|| leave_executor(|| self.0.read()))
    }

    pub fn write(&self) -> RwLockWriteGuard<'_, T> {
        self.0.try_write_for(MAX_EXECUTOR_WAIT).unwrap_or_else(|| leave_executor(|| self.0.write()))
    }
}

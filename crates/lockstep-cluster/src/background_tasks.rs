//! The long-running tasks of a node, and the report of their panics.
//!
//! A task that has panicked may have left shared state half updated, so it is not restarted. The
//! process exits instead, and recovers as it does from any crash.

use std::panic::AssertUnwindSafe;
use std::sync::Arc;

use futures::FutureExt;
use parking_lot::Mutex;
use tokio::sync::SetOnce;
use tokio::task::JoinSet;

#[derive(Default)]
pub(crate) struct BackgroundTasks {
    tasks: Mutex<JoinSet<()>>,
    first_panic_message: Arc<SetOnce<String>>,
}

impl BackgroundTasks {
    pub fn spawn_task(&self, task: impl Future<Output = ()> + Send + 'static) {
        let first_panic_message = self.first_panic_message.clone();
        self.tasks.lock().spawn(async move {
            if let Err(panic) = AssertUnwindSafe(task).catch_unwind().await {
                let message = panic.downcast_ref::<String>().map(String::as_str);
                let message = message.or(panic.downcast_ref::<&str>().copied());
                drop(first_panic_message.set(message.unwrap_or("no message").to_owned()));
            }
        });
    }

    /// Spawns the task that `build_task` builds from a clone of `owner`.
    pub fn spawn_with<T, F>(&self, owner: &Arc<T>, build_task: impl FnOnce(Arc<T>) -> F)
    where
        F: Future<Output = ()> + Send + 'static,
    {
        self.spawn_task(build_task(owner.clone()));
    }

    /// Returns the message of the first task that panics.
    pub async fn wait_for_panic(&self) -> &str {
        self.first_panic_message.wait().await
    }

    /// Aborts the tasks and waits until they have ended.
    pub async fn stop_tasks(&self) {
        let mut tasks = std::mem::take(&mut *self.tasks.lock());
        tasks.shutdown().await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn panic_is_reported() {
        let tasks = BackgroundTasks::default();
        tasks.spawn_task(std::future::pending());
        tasks.spawn_task(async { panic!("batch {} is missing", std::hint::black_box(7)) });
        assert_eq!(tasks.wait_for_panic().await, "batch 7 is missing");
    }

    #[tokio::test]
    async fn abort_is_not_reported() {
        let tasks = BackgroundTasks::default();
        tasks.spawn_task(std::future::pending());
        tasks.stop_tasks().await;
        assert_eq!(tasks.wait_for_panic().now_or_never(), None);
    }
}

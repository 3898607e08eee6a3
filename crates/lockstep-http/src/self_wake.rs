//! Polls a future again at once when it wakes itself.
//!
//! hyper passes a request body to its handler through a channel, so a connection task wakes itself
//! on every request with a body. tokio treats that as a yield and unparks a second worker, which
//! costs more CPU time than the rest of the HTTP path (see `journal/http-search-path.md`).

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering};
use std::task::{Context, Poll, Wake, Waker};

use futures::task::AtomicWaker;

/// After this many consecutive polls the future yields to other tasks.
const MAX_CONSECUTIVE_POLLS: usize = 3;

const IS_POLLING: u8 = 1;
const IS_WOKEN: u8 = 2;

#[derive(Default)]
struct WakeState {
    flags: AtomicU8,
    task_waker: AtomicWaker,
}

impl Wake for WakeState {
    fn wake(self: Arc<Self>) {
        if self.flags.fetch_or(IS_WOKEN, Ordering::AcqRel) & IS_POLLING == 0 {
            self.task_waker.wake();
        }
    }
}

pub(crate) async fn coalesce_self_wakes<F: Future>(future: F) -> F::Output {
    let mut future = pin!(future);
    let state = Arc::new(WakeState::default());
    let waker = Waker::from(state.clone());
    poll_fn(|context| {
        state.task_waker.register(context.waker());
        for _ in 0..MAX_CONSECUTIVE_POLLS {
            state.flags.swap(IS_POLLING, Ordering::AcqRel);
            let result = future.as_mut().poll(&mut Context::from_waker(&waker));
            let is_woken = state.flags.swap(0, Ordering::AcqRel) & IS_WOKEN != 0;
            if result.is_ready() || !is_woken {
                return result;
            }
        }
        context.waker().wake_by_ref();
        Poll::Pending
    })
    .await
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    fn wake_repeatedly(mut remaining_count: usize) -> impl Future<Output = ()> {
        poll_fn(move |context| {
            let Some(count) = remaining_count.checked_sub(1) else { return Poll::Ready(()) };
            remaining_count = count;
            context.waker().wake_by_ref();
            Poll::Pending
        })
    }

    #[tokio::test]
    async fn repolls_a_bounded_number_of_times_and_loses_no_wake() {
        let poll_once = |count| coalesce_self_wakes(wake_repeatedly(count)).now_or_never();
        assert_eq!(poll_once(MAX_CONSECUTIVE_POLLS - 1), Some(()));
        assert_eq!(poll_once(MAX_CONSECUTIVE_POLLS), None);
        coalesce_self_wakes(wake_repeatedly(100)).await;
        assert_eq!(coalesce_self_wakes(tokio::spawn(async { 7 })).await.unwrap(), 7);
    }
}

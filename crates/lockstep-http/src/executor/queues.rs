//! The stages of a request, and the queue of each.
//!
//! A search evicts the HTTP code and the kernel's network code from the CPU's caches, which makes them
//! slower by half. So a busy node reads many requests and writes many responses in one batch, on
//! one core, while the other cores only search (journal/http-search-path.md).

use std::cell::Cell;
use std::collections::VecDeque;
use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::task::Poll;

use async_task::Runnable;
use parking_lot::Mutex;

use crate::affinity::{AffinityQueue, QueueTicket};

/// What a task does in its next poll.
#[derive(Clone, Copy, Default)]
pub(super) enum Stage {
    /// Reads, parses or writes, for a few microseconds.
    #[default]
    Ready,
    /// Blocks its worker with a search.
    Blocking,
    /// Writes the response of a search.
    Finished,
}

/// The stage in which a task is queued when it is next woken.
#[derive(Default)]
pub(super) struct TaskStage(Mutex<(Stage, Option<QueueTicket>)>);

impl TaskStage {
    pub fn get_stage(&self) -> (Stage, Option<QueueTicket>) {
        *self.0.lock()
    }

    /// Runs `future`, and records the stage that it asks for in each poll.
    pub async fn track_future<F: Future>(&self, mut future: Pin<&mut F>) -> F::Output {
        poll_fn(|context| {
            let result = future.as_mut().poll(context);
            let stage = CURRENT_POLL.get().map(|poll| (poll.next_stage, poll.ticket));
            *self.0.lock() = stage.unwrap_or_default();
            result
        })
        .await
    }
}

#[derive(Clone, Copy)]
pub(super) struct CurrentPoll {
    /// Whether the task comes from the queue of blocking tasks, and has not yet used its turn.
    pub may_block: bool,
    /// Whether other blocking tasks were queued.
    pub has_backlog: bool,
    pub next_stage: Stage,
    /// For the next stage, if that is [`Stage::Blocking`].
    pub ticket: Option<QueueTicket>,
}

thread_local! {
    /// `None` unless a worker is polling a task.
    pub(super) static CURRENT_POLL: Cell<Option<CurrentPoll>> = const { Cell::new(None) };
}

fn set_next_stage(next_stage: Stage) {
    CURRENT_POLL.set(CURRENT_POLL.get().map(|poll| CurrentPoll { next_stage, ..poll }));
}

/// Returns in the next poll of the calling task, which is queued in `stage`.
async fn yield_to_stage(stage: Stage) {
    let mut has_yielded = false;
    poll_fn(|context| {
        if std::mem::replace(&mut has_yielded, true) {
            return Poll::Ready(());
        }
        set_next_stage(stage);
        context.waker().wake_by_ref();
        Poll::Pending
    })
    .await
}

/// Lets the ready tasks run before the calling task, which then blocks its worker.
pub(crate) async fn yield_to_io() {
    if CURRENT_POLL.get().is_some_and(|poll| !poll.may_block) {
        yield_to_stage(Stage::Blocking).await;
    }
    CURRENT_POLL.set(CURRENT_POLL.get().map(|poll| CurrentPoll { may_block: false, ..poll }));
}

/// Runs `admission`, which ends with [`yield_to_io`]. If it waits, the task resumes as a blocking one,
/// which saves that yield.
pub(crate) async fn wait_for_turn<F: Future>(admission: F) -> F::Output {
    let mut admission = pin!(admission);
    poll_fn(|context| {
        let result = admission.as_mut().poll(context);
        if result.is_pending() {
            set_next_stage(Stage::Blocking);
        }
        result
    })
    .await
}

/// Runs `grant`, a part of [`wait_for_turn`]. If it waits, the task resumes in the order of `ticket`.
pub(crate) async fn wait_with_ticket<F: Future>(
    ticket: Option<QueueTicket>,
    grant: F,
) -> F::Output {
    let mut grant = pin!(grant);
    poll_fn(|context| {
        let result = grant.as_mut().poll(context);
        if result.is_pending() {
            CURRENT_POLL.set(CURRENT_POLL.get().map(|poll| CurrentPoll { ticket, ..poll }));
        }
        result
    })
    .await
}

/// Ends the blocking work of the calling task. If searches are queued, it continues in the next batch.
pub(crate) async fn yield_to_searches() {
    if CURRENT_POLL.get().is_some_and(|poll| poll.has_backlog) {
        yield_to_stage(Stage::Finished).await;
    }
}

/// The queues that all workers share.
#[derive(Default)]
pub(super) struct TaskQueues {
    pub ready: VecDeque<Runnable>,
    pub blocking: AffinityQueue<Runnable>,
    finished: VecDeque<Runnable>,
}

impl TaskQueues {
    pub fn push_task(&mut self, task: Runnable, (stage, ticket): (Stage, Option<QueueTicket>)) {
        match stage {
            Stage::Ready => self.ready.push_back(task),
            Stage::Blocking => self.blocking.push_item(task, ticket),
            Stage::Finished => self.finished.push_back(task),
        }
    }

    pub fn count_tasks(&self) -> usize {
        self.ready.len() + self.blocking.len() + self.finished.len()
    }

    pub fn release_finished_tasks(&mut self) {
        self.ready.append(&mut self.finished);
    }
}

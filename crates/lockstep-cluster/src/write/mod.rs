//! The write path: tasks, API keys and operator commands, from any node to the log.
//!
//! # Protocol
//!
//! The node that receives a write is its *submitter* ([`submitter`]). It repeats one [`messages`]
//! type, the submission, until the leader ([`registrar`]) has decided the write.
//!
//! 1. **Position.** Writes keep the order in which they reach the leader. A write whose body has
//!    arrived and is still being processed *reserves* its position.
//! 2. **Confirmation.** The leader answers with a token. The submitter checks that the client is
//!    still waiting, and repeats the token. So whatever a client sends after giving up gets a later
//!    position. The leader stores the payload meanwhile.
//! 3. **Listing.** A write that takes long, or waits for one that does, is *listed* in the logged
//!    queue, which a new leader inherits. Later writes pass it unless they conflict with it.
//!    The submitter reads the ids of a large body during its upload ([`upload_write_sets`]), so that
//!    is known without a copy of the payload.
//! 4. **Check.** Each write has bounds of the time at which its last byte arrived ([`arrival`]). It is
//!    refused if a conflicting task may have arrived later. No write is ever moved.
//! 5. **Registration.** The leader appends `RegisterTask`, and answers once that is applied.
//!
//! A write is therefore never reverted by one that was answered, listed or abandoned before it was
//! sent, or that arrived over [`arrival::MAX_CONCURRENT_INTERVAL`] earlier. Only that last clause
//! depends on clocks: the rates of the monotonic clocks must differ by at most 10%.
//!
//! A refusal is final. A delayed attempt can give the write another position, but not confirm it.
//!
//! # Timeouts
//!
//! | Event | Result |
//! | --- | --- |
//! | The client disconnects, or the write waits over 2 s in a paused node or in transit | Refused with `write_overtaken`, unless its position is confirmed |
//! | The submitter answers over 200 ms late (plus 1 s for each 2 MB of payload), another write waits, and the submitter has already delayed others by 1 s | Refused with `write_overtaken` |
//! | The submitter is silent for a lease period, or for 5 s after a leader change (0.5 s if it has restarted or been silent for 4 s) | Removed from the queue, and never registered |
//! | Another write waits, and the submitter does not answer a new leader for a lease period (0.5 s if it was the previous leader) | The same |
//! | Copying the payload keeps failing for 1 s while another write waits | Refused with `write_overtaken` |
//! | The body is still being processed, and the submitter is that silent, or its disk takes over 1 s plus 1 s for each 2 MB | Later writes stop waiting. The write keeps its arrival time, and may take a new position under a new `requestId` |
//!
//! # Waits beyond the conflict table of docs/api.md
//!
//! - A write of documents waits for earlier ones whose ids are still being read. Until its index has a
//!   primary key, it also waits for those that would set another one.
//! - The ids of a large body are read only from its stored copy if its node had another primary key or
//!   `versionAttribute` than will apply, runs release 0.4.0, or holds ids of a quarter of its memory budget.
//! - Settings changes and writes of 8 MiB or more are prepared one at a time in each index. A settings
//!   change yields once to such a write if others wait for that write.
//! - A write's cost depends on its index. So after a swap, an index update, a settings change or a
//!   write of 8 MiB or more, writes to that index are acknowledged once the leader has applied that
//!   task, or a lease period after its registration.
//! - Outside the queue the leader holds up to 4,096 small writes, each for at most 2 s.
//! - While a queued write may have its `Idempotency-Key`, a write gets 500 instead of a refusal. A new
//!   leader learns those keys within 5 s.
//!
//! # Precision of arrivals
//!
//! An arrival is known to within two kernel ticks (8 ms at 250 Hz), the submitter's delay from the
//! leader, and a tenth of the time since the last heartbeat. So a write can be refused if it directly
//! follows a conflicting one through another node that is over 20 ms from the leader, if both wait
//! through an election and are less than a fifth of that wait apart, or if its node gets no CPU between
//! the two. Some such refusal is unavoidable: on a clock that is 10% slow, writes that are 26 ms apart
//! read as 24 ms apart. At 250 Hz, one node accepts every write that was overtaken by up to 6 ms.
//!
//! A pipelined request arrives when the one before it is answered. The kernel keeps only the time of a
//! connection's last byte, so a write with a pipelined request behind it counts as early as its unread
//! bytes can be. To find the end of a body without `Content-Length`, a node reads 256 MiB ahead within
//! its memory budget, 1 GiB while half of the budget is free, and 1 MiB while it is exhausted. No
//! bounded buffer reaches the end of every body, so a longer one takes its position late.

mod arrival;
mod commands;
mod messages;
mod pause;
mod registrar;
mod submitter;
mod upload_write_sets;

use std::sync::Arc;

pub(crate) use commands::{fail_task, update_api_key, update_webhook};
pub(crate) use messages::ClientKey;
pub use registrar::MAX_UNLISTED_WRITE_COUNT;
use registrar::Registrar;
pub(crate) use submitter::Writer;
pub use submitter::{
    ClientConnection, ClientState, HeldTask, TaskRequest, build_unknown_outcome_error,
};
pub use upload_write_sets::WriteSetReceiver;

use crate::background_tasks::BackgroundTasks;
use crate::node_context::NodeContext;

pub(crate) fn start_writer(node: &Arc<NodeContext>, tasks: &BackgroundTasks) -> Arc<Writer> {
    let registrar = Arc::new(Registrar::new(node.config.clone(), &node.replica));
    node.leader_calls.register_service::<commands::SubmitCommand>(node);
    node.leader_calls.register_service::<commands::FailTaskWithKey>(node);
    tasks.spawn_with(&registrar, async |registrar| registrar.run().await);
    Writer::start(node.clone(), registrar, tasks)
}

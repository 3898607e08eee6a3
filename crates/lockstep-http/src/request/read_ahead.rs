//! Receives the end of an upload as soon as the client sends it.
//!
//! A write takes its position when its last byte arrives. Decompression, validation and staging can
//! be far slower than the network, and would leave that byte unnoticed in the socket's buffer.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use futures::channel::mpsc;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};
use http_body_util::BodyExt;
use hyper::body::{Body, Incoming};
use lockstep_types::{MemoryBudget, MemoryReservation};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, watch};
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

use crate::client_socket::ClientSocket;

/// More than Linux buffers by default on both ends of a connection together.
const MAX_READ_AHEAD_BYTES: u32 = 16 << 20;
/// A short chunk keeps a read buffer of about this size allocated.
const MIN_CHUNK_BYTES: u32 = 8 << 10;

/// A chunk that the reader has yet to take.
struct BufferedChunk {
    bytes: io::Result<Bytes>,
    _permit: OwnedSemaphorePermit,
    _reservation: Option<MemoryReservation>,
}

pub(super) struct ReadAhead {
    pub socket: ClientSocket,
    pub memory_budget: MemoryBudget,
    pub last_byte_time: watch::Sender<Option<Instant>>,
}

impl ReadAhead {
    /// Returns the chunks of `body`. Nothing is received before the first chunk is requested.
    pub fn read_body(self, body: Incoming) -> BoxStream<'static, io::Result<Bytes>> {
        let start_receiving = async move {
            let (sender, receiver) = mpsc::unbounded();
            let task = AbortOnDropHandle::new(tokio::spawn(self.receive_chunks(body, sender)));
            receiver.map(move |chunk| {
                let _owned_task = &task;
                chunk.bytes
            })
        };
        futures::stream::once(start_receiving).flatten().boxed()
    }

    async fn receive_chunks(self, body: Incoming, sender: mpsc::UnboundedSender<BufferedChunk>) {
        let capacity = Arc::new(Semaphore::new(MAX_READ_AHEAD_BYTES as usize));
        let mut remaining_bytes = body.size_hint().exact();
        let mut chunks = body.into_data_stream().map_err(io::Error::other);
        while let Some(bytes) = chunks.next().await {
            let (size_bytes, is_error) = (bytes.as_ref().map_or(0, Bytes::len), bytes.is_err());
            remaining_bytes = remaining_bytes.map(|bytes| bytes - size_bytes as u64);
            if remaining_bytes == Some(0) {
                self.record_last_byte();
            }
            let size_bytes = (size_bytes as u32).max(MIN_CHUNK_BYTES);
            let may_be_near_end = remaining_bytes.unwrap_or(0) <= MAX_READ_AHEAD_BYTES.into();
            let reservation = may_be_near_end
                .then(|| self.memory_budget.try_reserve(size_bytes.into()))
                .flatten();
            // A chunk without a reservation is the only one in the buffer.
            let permit_count =
                if reservation.is_some() { size_bytes } else { MAX_READ_AHEAD_BYTES };
            let permit = capacity.clone().acquire_many_owned(permit_count).await;
            let permit = permit.expect("the semaphore is never closed");
            let chunk = BufferedChunk { bytes, _permit: permit, _reservation: reservation };
            if sender.unbounded_send(chunk).is_err() || is_error {
                return;
            }
        }
        self.record_last_byte();
    }

    fn record_last_byte(&self) {
        if self.last_byte_time.borrow().is_none() {
            self.last_byte_time.send_replace(Some(self.socket.get_arrival_time().into()));
        }
    }
}

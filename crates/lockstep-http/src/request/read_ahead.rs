//! Receives the end of an upload as soon as the client sends it.
//!
//! A write takes its position when its last byte arrives. Decompression, validation and staging can
//! be far slower than the network, and would leave that byte unnoticed in the socket's buffer.

use std::io;
use std::ops::Range;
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
use crate::config::MAX_HEADER_BYTES;

/// More than Linux buffers by default on both ends of a connection together.
const MAX_READ_AHEAD_BYTES: u32 = 16 << 20;
/// The limit for a body of unknown length, any chunk of which may be the last.
const MAX_CHUNKED_READ_AHEAD_BYTES: u32 = 1 << 30;
/// A larger buffer grows only while half of the memory budget stays free for other work.
const LARGE_READ_AHEAD_BYTES: u32 = 256 << 20;
/// What a body of unknown length may buffer while the memory budget is exhausted.
const MAX_UNRESERVED_BYTES: usize = 1 << 20;
/// A shorter chunk is copied, because it would keep a read buffer of about this size allocated.
const MIN_CHUNK_BYTES: u32 = 8 << 10;
/// The size of a copied chunk's node in the channel, with the padding of both allocations.
const CHUNK_OVERHEAD_BYTES: u32 = 128;
/// What hyper's read buffer, its body channel and the TLS session can hold.
const CONNECTION_BUFFER_BYTES: u64 = 4 * MAX_HEADER_BYTES as u64;

/// A chunk that the reader has yet to take.
struct BufferedChunk {
    bytes: io::Result<Bytes>,
    _permit: OwnedSemaphorePermit,
    _reservation: Option<MemoryReservation>,
    _unreserved_permit: Option<OwnedSemaphorePermit>,
}

pub(super) struct ReadAhead {
    pub socket: ClientSocket,
    pub memory_budget: MemoryBudget,
    pub last_byte_time: watch::Sender<Option<Range<Instant>>>,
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

    async fn receive_chunks(
        self,
        body: impl Body<Data = Bytes, Error = hyper::Error> + Unpin,
        sender: mpsc::UnboundedSender<BufferedChunk>,
    ) {
        let mut remaining_bytes = body.size_hint().exact();
        let max_bytes = match remaining_bytes {
            Some(_) => MAX_READ_AHEAD_BYTES,
            None => MAX_CHUNKED_READ_AHEAD_BYTES,
        };
        let capacity = Arc::new(Semaphore::new(max_bytes as usize));
        let unreserved_capacity = Arc::new(Semaphore::new(MAX_UNRESERVED_BYTES));
        let mut chunks = body.into_data_stream().map_err(io::Error::other);
        while let Some(bytes) = chunks.next().await {
            let (size_bytes, is_error) = (bytes.as_ref().map_or(0, Bytes::len), bytes.is_err());
            remaining_bytes = remaining_bytes.map(|bytes| bytes - size_bytes as u64);
            if remaining_bytes == Some(0) {
                self.record_last_byte();
            }
            let (bytes, size_bytes) = match size_bytes as u32 {
                size_bytes @ MIN_CHUNK_BYTES.. => (bytes, size_bytes),
                size_bytes => (
                    bytes.map(|bytes| Bytes::copy_from_slice(&bytes)),
                    size_bytes + CHUNK_OVERHEAD_BYTES,
                ),
            };
            let may_be_near_end = remaining_bytes.unwrap_or(0) <= MAX_READ_AHEAD_BYTES.into();
            let buffered_bytes = max_bytes - capacity.available_permits() as u32;
            let may_grow = buffered_bytes < LARGE_READ_AHEAD_BYTES
                || self.memory_budget.get_reserved_bytes() < self.memory_budget.limit_bytes() / 2;
            if !may_grow {
                // Waits until the reader has taken as much as this chunk adds.
                drop(capacity.acquire_many(max_bytes - buffered_bytes + size_bytes).await);
            }
            let reservation = may_be_near_end
                .then(|| self.memory_budget.try_reserve(size_bytes.into()))
                .flatten();
            let unreserved_permit = match (&reservation, remaining_bytes) {
                (None, None) => {
                    let permit_count = size_bytes.min(MAX_UNRESERVED_BYTES as u32);
                    unreserved_capacity.clone().acquire_many_owned(permit_count).await.ok()
                }
                _ => None,
            };
            // A chunk with neither of those is the only one in the buffer, unless the last byte may
            // have arrived. The rest then takes no more memory here than in the socket.
            let is_buffered = reservation.is_some()
                || unreserved_permit.is_some()
                || remaining_bytes.is_some_and(|bytes| {
                    may_be_near_end
                        && bytes <= self.socket.get_receive_buffer_bytes() + CONNECTION_BUFFER_BYTES
                });
            let permit_count = if is_buffered { size_bytes } else { max_bytes };
            let permit = capacity.clone().acquire_many_owned(permit_count).await;
            let permit = permit.expect("the semaphore is never closed");
            let chunk = BufferedChunk {
                bytes,
                _permit: permit,
                _reservation: reservation,
                _unreserved_permit: unreserved_permit,
            };
            if sender.unbounded_send(chunk).is_err() || is_error {
                return;
            }
        }
        self.record_last_byte();
    }

    fn record_last_byte(&self) {
        if self.last_byte_time.borrow().is_none() {
            self.last_byte_time.send_replace(Some(self.socket.get_arrival_period()));
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use http_body_util::StreamBody;
    use hyper::body::Frame;

    use super::*;

    #[tokio::test]
    async fn the_end_of_a_chunked_body_is_noticed_before_any_chunk_is_processed() {
        assert_end_is_noticed(25);
    }

    #[tokio::test]
    async fn the_end_of_a_chunked_body_above_256_mib_is_noticed() {
        assert_end_is_noticed(65);
        assert_end_is_noticed(256);
    }

    #[tokio::test]
    async fn the_end_of_a_body_in_the_socket_is_noticed_without_free_memory() {
        for (chunk_count, expected) in [(30, true), (300, false)] {
            let (last_byte_time, receiver) = watch::channel(None);
            let (socket, memory_budget) = (ClientSocket::new(-1), MemoryBudget::new(1 << 20));
            let _reservation = memory_budget.try_reserve(1 << 20).unwrap();
            let (sender, _chunks) = mpsc::unbounded();
            let read_ahead = ReadAhead { socket, memory_budget, last_byte_time };
            let receive = read_ahead.receive_chunks(SizedBody { chunk_count }, sender);
            tokio::task::unconstrained(receive).now_or_never();
            assert_eq!(receiver.borrow().is_some(), expected, "{chunk_count} chunks");
        }
    }

    #[tokio::test]
    async fn a_chunked_body_is_read_1_mib_ahead_without_free_memory() {
        assert!(is_end_noticed_without_free_memory(16));
        assert!(!is_end_noticed_without_free_memory(256));
    }

    /// `chunk_count` chunks of 64 KiB follow one that exhausts the memory budget.
    fn is_end_noticed_without_free_memory(chunk_count: usize) -> bool {
        read_sized_chunks_ahead(chunk_count + 1, 64 << 10, 64 << 10).0
    }

    struct SizedBody {
        chunk_count: u64,
    }

    impl Body for SizedBody {
        type Data = Bytes;
        type Error = hyper::Error;

        fn poll_frame(
            mut self: std::pin::Pin<&mut Self>,
            _: &mut std::task::Context,
        ) -> std::task::Poll<Option<hyper::Result<Frame<Bytes>>>> {
            std::task::Poll::Ready(self.chunk_count.checked_sub(1).map(|chunk_count| {
                self.chunk_count = chunk_count;
                Ok(Frame::data(vec![b' '; MIN_CHUNK_BYTES as usize].into()))
            }))
        }

        fn size_hint(&self) -> hyper::body::SizeHint {
            hyper::body::SizeHint::with_exact(self.chunk_count * u64::from(MIN_CHUNK_BYTES))
        }
    }

    #[tokio::test]
    async fn a_large_buffer_leaves_half_of_the_memory_budget_free() {
        assert_eq!(read_chunks_ahead(256, 1 << 30), (false, 512 << 20));
        assert_eq!(read_chunks_ahead(256, 300 << 20), (false, 256 << 20));
    }

    #[tokio::test]
    async fn short_chunks_reserve_memory_in_proportion_to_their_size() {
        let (is_noticed, reserved_bytes) = read_sized_chunks_ahead(200_000, 100, 4 << 30);
        assert!(is_noticed && reserved_bytes < 50 << 20, "{reserved_bytes} bytes are reserved");
    }

    /// No bounded buffer reaches the end of every body. Such a write takes its position late, and its
    /// true arrival time has it refused if a conflicting write has passed it.
    #[cfg(target_os = "linux")]
    #[tokio::test]
    async fn a_last_byte_beyond_the_buffer_keeps_its_arrival_time() {
        use std::io::Write;
        use std::os::fd::AsRawFd;
        use std::time::Duration;

        const READ_DELAY: Duration = Duration::from_secs(1);
        for (chunk_count, chunk_bytes, limit_bytes) in
            [(18, 64 << 10, 64 << 10), (129, 4 << 20, 1 << 30)]
        {
            let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
            let mut client = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
            let (server, _) = listener.accept().unwrap();
            let socket = ClientSocket::new(server.as_raw_fd());
            client.write_all(b"0\r\n\r\n").unwrap();
            let sent_at = Instant::now();
            let chunk = Bytes::from(vec![b' '; chunk_bytes]);
            let frames = (0..chunk_count).map(move |_| Ok(Frame::data(chunk.clone())));
            let ((last_byte_time, time), (sender, chunks)) =
                (watch::channel(None), mpsc::unbounded());
            let memory_budget = MemoryBudget::new(limit_bytes);
            let read_ahead = ReadAhead { socket, memory_budget, last_byte_time };
            let body = StreamBody::new(futures::stream::iter(frames));
            tokio::spawn(read_ahead.receive_chunks(body, sender));
            tokio::time::sleep(READ_DELAY).await;
            assert_eq!(*time.borrow(), None, "the buffer has exceeded its limit");
            assert_eq!(chunks.count().await, chunk_count);
            let period = time.borrow().clone().unwrap();
            assert!(period.start < sent_at + READ_DELAY / 2, "the write is postdated");
        }
    }

    fn assert_end_is_noticed(chunk_count: usize) {
        let (is_noticed, _) = read_chunks_ahead(chunk_count, MemoryBudget::DEFAULT_LIMIT_BYTES);
        assert!(is_noticed, "the last byte is unnoticed");
    }

    /// Returns whether the last byte is noticed before any chunk is taken, and the reserved bytes.
    fn read_chunks_ahead(chunk_count: usize, limit_bytes: u64) -> (bool, u64) {
        read_sized_chunks_ahead(chunk_count, 4 << 20, limit_bytes)
    }

    fn read_sized_chunks_ahead(
        chunk_count: usize,
        chunk_bytes: usize,
        limit_bytes: u64,
    ) -> (bool, u64) {
        let (last_byte_time, receiver) = watch::channel(None);
        let (socket, memory_budget) = (ClientSocket::new(-1), MemoryBudget::new(limit_bytes));
        let chunk = Bytes::from(vec![b' '; chunk_bytes]);
        let frames =
            futures::stream::iter((0..chunk_count).map(|_| Ok(Frame::data(chunk.clone()))));
        let (sender, _chunks) = mpsc::unbounded();
        let read_ahead = ReadAhead { socket, memory_budget: memory_budget.clone(), last_byte_time };
        tokio::task::unconstrained(read_ahead.receive_chunks(StreamBody::new(frames), sender))
            .now_or_never();
        (receiver.borrow().is_some(), memory_budget.get_reserved_bytes())
    }
}

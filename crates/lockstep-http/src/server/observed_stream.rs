//! Reports each read of a client's plaintext to its connection's state, also one that must wait.

use std::io::{IoSlice, Result};
use std::pin::Pin;
use std::task::{Context, Poll};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::connections::ConnectionState;

pub(super) type PollRead<S> = fn(Pin<&mut S>, &mut Context, &mut ReadBuf) -> Poll<Result<()>>;

pub(super) struct ObservedStream<'a, S> {
    pub stream: S,
    pub poll_read: PollRead<S>,
    pub state: Option<&'a ConnectionState>,
}

impl<S: AsyncRead + Unpin> AsyncRead for ObservedStream<'_, S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<Result<()>> {
        let start = buffer.filled().len();
        let result = (self.poll_read)(Pin::new(&mut self.stream), context, buffer);
        match (self.state, &result) {
            (Some(state), Poll::Ready(_)) => state.record_read(&buffer.filled()[start..]),
            // A task without budget yields even if its socket has data.
            (Some(state), Poll::Pending) if tokio::task::coop::has_budget_remaining() => {
                state.boundaries.lock().record_empty_socket();
            }
            _ => {}
        }
        result
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for ObservedStream<'_, S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<Result<usize>> {
        Pin::new(&mut self.stream).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<Result<usize>> {
        Pin::new(&mut self.stream).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

//! Passes a client's ciphertext to the TLS layer one record at a time, and reports each read.
//!
//! The TLS layer reads nothing while it holds plaintext. So every byte that it reads after the last
//! plaintext is later than that plaintext, even if it yields none, as a key update does.

use std::io::Result;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncBufRead, AsyncRead, ReadBuf};

use crate::connections::ConnectionState;

/// A content type, a version and the length of the body.
const HEADER_BYTES: usize = 5;

pub(super) struct RecordReader<S> {
    stream: S,
    state: Option<Arc<ConnectionState>>,
    header: [u8; HEADER_BYTES],
    /// The bytes of the current record that have been read, with its header.
    read_bytes: usize,
}

impl<S> RecordReader<S> {
    pub fn new(stream: S, state: Option<Arc<ConnectionState>>) -> Self {
        Self { stream, state, header: [0; HEADER_BYTES], read_bytes: 0 }
    }

    /// Returns the length of the current record, or that of its header until the header is complete.
    fn get_record_bytes(&self) -> usize {
        let [.., high, low] = self.header;
        let body_bytes = usize::from(u16::from_be_bytes([high, low]));
        HEADER_BYTES + if self.read_bytes < HEADER_BYTES { 0 } else { body_bytes }
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for RecordReader<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<Result<()>> {
        let (offset, max_bytes) = (self.read_bytes, self.get_record_bytes() - self.read_bytes);
        let mut part =
            ReadBuf::new(buffer.initialize_unfilled_to(max_bytes.min(buffer.remaining())));
        ready!(Pin::new(&mut self.stream).poll_read(context, &mut part))?;
        let length = part.filled().len();
        if offset < HEADER_BYTES {
            self.header[offset..offset + length].copy_from_slice(part.filled());
        }
        self.read_bytes += length;
        if self.read_bytes == self.get_record_bytes() {
            self.read_bytes = 0;
        }
        if let Some(state) = self.state.as_ref().filter(|_| length > 0) {
            state.boundaries.lock().record_ciphertext();
        }
        buffer.advance(length);
        Poll::Ready(Ok(()))
    }
}

/// Reads the plaintext of at most one record. The `poll_read` of a TLS stream would read on.
pub(super) fn poll_plaintext<S: AsyncBufRead>(
    mut stream: Pin<&mut S>,
    context: &mut Context,
    buffer: &mut ReadBuf,
) -> Poll<Result<()>> {
    let bytes = ready!(stream.as_mut().poll_fill_buf(context))?;
    let length = bytes.len().min(buffer.remaining());
    buffer.put_slice(&bytes[..length]);
    stream.consume(length);
    Poll::Ready(Ok(()))
}

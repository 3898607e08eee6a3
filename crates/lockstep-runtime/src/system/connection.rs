//! The frames of a peer connection, common to both of its ends: a `u32` body length, a `u64` call id
//! and the body, in little-endian order. Call id 0 is a keepalive.
//!
//! An end that receives no byte for the idle timeout closes the connection. Without that, TCP's
//! retransmission backoff would prolong a partition by up to its own length.

use std::convert::Infallible;
use std::io;
use std::time::Duration;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader, BufWriter};
use tokio::sync::mpsc;
use tokio::time::timeout;

use crate::MAX_MESSAGE_BYTES;

pub(super) const MIN_IDLE_TIMEOUT_SECONDS: u8 = 2;
const KEEPALIVES_PER_IDLE_TIMEOUT: u32 = 5;
const KEEPALIVE_CALL_ID: u64 = 0;
const FRAME_HEADER_BYTES: usize = 12;
const BUFFER_BYTES: usize = 16 << 10;
const QUEUE_FRAME_COUNT: usize = 64;

pub(super) trait Stream: AsyncRead + AsyncWrite + Send + Unpin {}
impl<T: AsyncRead + AsyncWrite + Send + Unpin> Stream for T {}
pub(super) type BoxStream = Box<dyn Stream>;

pub(super) struct Frame {
    pub call_id: u64,
    pub body: Bytes,
}

pub(super) fn create_frame_queue() -> (mpsc::Sender<Frame>, mpsc::Receiver<Frame>) {
    mpsc::channel(QUEUE_FRAME_COUNT)
}

/// Sends the frames of `outgoing` and passes received frames to `on_frame`. Returns `Ok` when
/// every sender of `outgoing` has been dropped.
pub(super) async fn exchange_frames(
    stream: BoxStream,
    idle_timeout: Duration,
    outgoing: mpsc::Receiver<Frame>,
    on_frame: impl FnMut(Frame),
) -> io::Result<()> {
    let (reader, writer) = tokio::io::split(stream);
    tokio::select! {
        biased;
        result = write_frames(writer, idle_timeout / KEEPALIVES_PER_IDLE_TIMEOUT, outgoing) => result,
        Err(error) = read_frames(reader, idle_timeout, on_frame) => Err(error),
    }
}

async fn write_frames(
    writer: impl AsyncWrite + Unpin,
    keepalive_interval: Duration,
    mut outgoing: mpsc::Receiver<Frame>,
) -> io::Result<()> {
    let mut writer = BufWriter::with_capacity(BUFFER_BYTES, writer);
    loop {
        let frame = match timeout(keepalive_interval, outgoing.recv()).await {
            Ok(Some(frame)) => frame,
            Ok(None) => return Ok(()),
            Err(_) => Frame { call_id: KEEPALIVE_CALL_ID, body: Bytes::new() },
        };
        writer.write_u32_le(u32::try_from(frame.body.len()).map_err(io::Error::other)?).await?;
        writer.write_u64_le(frame.call_id).await?;
        writer.write_all(&frame.body).await?;
        if outgoing.is_empty() {
            writer.flush().await?;
        }
    }
}

async fn read_frames(
    reader: impl AsyncRead + Unpin,
    idle_timeout: Duration,
    mut on_frame: impl FnMut(Frame),
) -> io::Result<Infallible> {
    let mut reader = BufReader::with_capacity(BUFFER_BYTES, reader);
    loop {
        let mut header = read_bytes(&mut reader, FRAME_HEADER_BYTES, idle_timeout).await?;
        let (length, call_id) = (header.get_u32_le() as usize, header.get_u64_le());
        check_message_length(length)?;
        let body = read_bytes(&mut reader, length, idle_timeout).await?;
        if call_id != KEEPALIVE_CALL_ID {
            on_frame(Frame { call_id, body });
        }
    }
}

/// `idle_timeout` applies to each read, so a large frame may take any time on a slow link.
async fn read_bytes(
    reader: &mut (impl AsyncRead + Unpin),
    length: usize,
    idle_timeout: Duration,
) -> io::Result<Bytes> {
    let mut buffer = BytesMut::with_capacity(length).limit(length);
    while buffer.has_remaining_mut() {
        if timeout(idle_timeout, reader.read_buf(&mut buffer)).await?? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
    }
    Ok(buffer.into_inner().freeze())
}

pub(super) fn check_message_length(length: usize) -> io::Result<()> {
    if length > MAX_MESSAGE_BYTES {
        return Err(io::Error::other(format!(
            "a message of {length} bytes exceeds the limit of {MAX_MESSAGE_BYTES} bytes"
        )));
    }
    Ok(())
}

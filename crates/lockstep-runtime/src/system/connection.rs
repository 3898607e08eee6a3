//! The wire format of a peer connection, common to both of its ends.
//!
//! Each end first sends a preamble: the magic bytes, its format version, whether it uses TLS, and
//! the idle timeout that it asks for. Frames follow, inside TLS if that is enabled: a `u32` body
//! length, a `u64` call id and the body, in little-endian order. Call id 0 is a keepalive.
//!
//! An end that receives no byte for the idle timeout closes the connection. Without that, TCP's
//! retransmission backoff would prolong a partition by up to its own length.

use std::convert::Infallible;
use std::io;
use std::time::Duration;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use lockstep_types::FORMAT_VERSION;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader, BufWriter};
use tokio::net::TcpStream;
use tokio::sync::mpsc;
use tokio::time::timeout;

use crate::MAX_MESSAGE_BYTES;

pub(super) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
pub(super) const MIN_IDLE_TIMEOUT_SECONDS: u8 = 2;
const KEEPALIVE_INTERVAL: Duration = Duration::from_millis(400);
const KEEPALIVE_CALL_ID: u64 = 0;
const MAGIC: &[u8; 8] = b"LOCKSTEP";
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

/// Returns the longer of the two ends' idle timeouts, or `InvalidData` for an incompatible peer.
pub(super) async fn exchange_preambles(
    stream: &mut TcpStream,
    uses_tls: bool,
    idle_timeout_seconds: u8,
) -> io::Result<Duration> {
    stream.set_nodelay(true)?;
    let mut preamble = MAGIC.to_vec();
    preamble.put_u32_le(FORMAT_VERSION);
    preamble.extend([u8::from(uses_tls), idle_timeout_seconds]);
    stream.write_all(&preamble).await?;
    stream.read_exact(&mut preamble).await?;

    let Some(mut fields) = preamble.strip_prefix(MAGIC) else {
        return Err(create_protocol_error("the other end is not a Lockstep peer port".into()));
    };
    let version = fields.get_u32_le();
    if version != FORMAT_VERSION {
        return Err(create_protocol_error(format!(
            "the peer has format version {version}, this node has {FORMAT_VERSION}"
        )));
    }
    if fields.get_u8() != u8::from(uses_tls) {
        return Err(create_protocol_error("only one of the nodes has a cluster secret".into()));
    }
    Ok(Duration::from_secs(fields.get_u8().max(idle_timeout_seconds).into()))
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
        result = write_frames(writer, outgoing) => result,
        Err(error) = read_frames(reader, idle_timeout, on_frame) => Err(error),
    }
}

async fn write_frames(
    writer: impl AsyncWrite + Unpin,
    mut outgoing: mpsc::Receiver<Frame>,
) -> io::Result<()> {
    let mut writer = BufWriter::with_capacity(BUFFER_BYTES, writer);
    loop {
        let frame = match timeout(KEEPALIVE_INTERVAL, outgoing.recv()).await {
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
        return Err(create_protocol_error(format!(
            "a message of {length} bytes exceeds the limit of {MAX_MESSAGE_BYTES} bytes"
        )));
    }
    Ok(())
}

fn create_protocol_error(message: String) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, message)
}

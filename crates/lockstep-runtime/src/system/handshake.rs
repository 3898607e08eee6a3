//! The beginning of a peer connection, common to both of its ends.
//!
//! Each end sends a preamble: the magic bytes, the newest and the oldest protocol version that it
//! speaks, the number of its cluster secrets, the idle timeout that it asks for, and an id of each
//! secret. If both have secrets, TLS follows with the first of the caller's that both have.
//! If neither has, they do the same with the number and the ids of their master keys.

use std::io;
use std::time::Duration;

use bytes::{Buf, BufMut};
use lockstep_types::versions::PEER_PROTOCOL;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;

use super::connection::BoxStream;
use super::tls::{Credentials, PeerTls};
use crate::Rejection;
use crate::endpoint::check_protocol_range;

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
const MAGIC: &[u8; 8] = b"LOCKSTEP";
const FIXED_PREAMBLE_BYTES: usize = 14;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Side {
    Caller,
    Acceptor,
}

#[derive(Debug, thiserror::Error)]
pub(super) enum HandshakeError {
    #[error(transparent)]
    Io(#[from] io::Error),
    /// The other end speaks another protocol, or no common version.
    #[error("{0}")]
    Incompatible(String),
    #[error(transparent)]
    Rejected(#[from] Rejection),
}

pub(super) struct Session {
    pub stream: BoxStream,
    /// The longer of the two ends' idle timeouts.
    pub idle_timeout: Duration,
    /// Identifies the secret that authenticates the stream.
    pub secret_id: Option<u64>,
}

pub(super) async fn open_session(
    stream: TcpStream,
    side: Side,
    credentials: &Credentials,
    idle_timeout_seconds: u8,
) -> Result<Session, HandshakeError> {
    let handshake = run_handshake(stream, side, credentials, idle_timeout_seconds);
    timeout(HANDSHAKE_TIMEOUT, handshake).await.map_err(io::Error::from)?
}

async fn run_handshake(
    mut stream: TcpStream,
    side: Side,
    credentials: &Credentials,
    idle_timeout_seconds: u8,
) -> Result<Session, HandshakeError> {
    let Credentials { cluster_secrets: secrets, master_keys } = credentials;
    stream.set_nodelay(true)?;
    let mut preamble = MAGIC.to_vec();
    preamble.put_u16_le(PEER_PROTOCOL.current as u16);
    preamble.put_u16_le(PEER_PROTOCOL.oldest_readable as u16);
    preamble.extend([secrets.len() as u8, idle_timeout_seconds]);
    secrets.iter().for_each(|secret| preamble.put_u64_le(secret.id));
    stream.write_all(&preamble).await?;

    let mut received = [0; FIXED_PREAMBLE_BYTES];
    stream.read_exact(&mut received).await?;
    let mut fields = received.strip_prefix(MAGIC).ok_or_else(|| {
        HandshakeError::Incompatible("the other end is not a Lockstep peer port".into())
    })?;
    let (newest, oldest) = (fields.get_u16_le().into(), fields.get_u16_le().into());
    if newest < PEER_PROTOCOL.oldest_readable {
        return Err(Rejection::EarlierRelease.into());
    }
    check_protocol_range(PEER_PROTOCOL, oldest, newest).map_err(HandshakeError::Incompatible)?;
    let peer_ids = read_secret_ids(&mut stream, fields.get_u8()).await?;
    let idle_timeout = Duration::from_secs(fields.get_u8().max(idle_timeout_seconds).into());

    let secret = if !secrets.is_empty() || !peer_ids.is_empty() {
        let is_one_sided = secrets.is_empty() || peer_ids.is_empty();
        let rejection =
            if is_one_sided { Rejection::OneClusterSecret } else { Rejection::OtherClusterSecret };
        Some(select_secret(side, secrets, &peer_ids).ok_or(rejection)?)
    } else {
        exchange_master_keys(&mut stream, side, master_keys).await?
    };
    let Some(secret) = secret else {
        return Ok(Session { stream: Box::new(stream), idle_timeout, secret_id: None });
    };
    let stream = match side {
        Side::Caller => secret.connect_stream(stream).await?,
        Side::Acceptor => secret.accept_stream(stream).await?,
    };
    Ok(Session { stream, idle_timeout, secret_id: Some(secret.id) })
}

/// Returns `None` if neither end has a master key.
async fn exchange_master_keys<'a>(
    stream: &mut TcpStream,
    side: Side,
    keys: &'a [PeerTls],
) -> Result<Option<&'a PeerTls>, HandshakeError> {
    let mut message = vec![keys.len() as u8];
    keys.iter().for_each(|key| message.put_u64_le(key.id));
    stream.write_all(&message).await?;
    let peer_count = stream.read_u8().await?;
    let peer_ids = read_secret_ids(stream, peer_count).await?;
    match (select_secret(side, keys, &peer_ids), peer_count) {
        (None, 1..) => Err(Rejection::OtherMasterKey.into()),
        (None, 0) if !keys.is_empty() => Err(Rejection::NoMasterKey.into()),
        (key, _) => Ok(key),
    }
}

async fn read_secret_ids(stream: &mut TcpStream, count: u8) -> io::Result<Vec<u64>> {
    let mut ids = Vec::new();
    for _ in 0..count {
        ids.push(stream.read_u64_le().await?);
    }
    Ok(ids)
}

/// Returns the first of the caller's secrets that both ends have.
fn select_secret<'a>(side: Side, secrets: &'a [PeerTls], peer_ids: &[u64]) -> Option<&'a PeerTls> {
    match side {
        Side::Caller => secrets.iter().find(|secret| peer_ids.contains(&secret.id)),
        Side::Acceptor => peer_ids.iter().find_map(|id| secrets.iter().find(|own| own.id == *id)),
    }
}

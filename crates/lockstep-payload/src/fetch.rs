//! Verified reads, and the repair of missing, unreadable or corrupt copies from peers.

use std::pin::Pin;
use std::sync::Arc;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use lockstep_types::{PayloadRef, VerifiedPayload};

use crate::local::file_lock::FileLock;
use crate::local::space::Reserve;
use crate::local::staging::StagedWriter;
use crate::messages::call_peer;
use crate::messages::{ChunkSource, ProbePayload, ReadChunk};
use crate::relay::{Window, download_file};
use crate::{PayloadError, PayloadStore, compute_hash};

/// A probe reads this fraction of a chunk from every peer, which is all of a typical payload.
const PROBE_DIVISOR: usize = 16;

/// Runs in its own task, so that a caller's timeout does not discard a partial download.
pub(crate) async fn confirm_or_fetch(
    store: &PayloadStore,
    lock: Arc<FileLock>,
    payload: PayloadRef,
) -> Result<(), PayloadError> {
    let store = store.clone();
    let task = tokio::spawn(async move {
        match lock.confirm_file(payload).await {
            Ok(true) => return Ok(()),
            Ok(false) => {}
            // The error may end, and may be on every node, so the file stays until it is replaced.
            Err(error) => {
                fetch_payload(&store, &lock, payload).await.map_err(|_| error.clone())?;
                tracing::warn!(id = %payload.id, %error, "replaced a payload with a peer's copy");
                return Ok(());
            }
        }
        if store.state.files.contains_file(payload.id) {
            tracing::warn!(id = %payload.id, "payload is corrupt; fetching it from a peer");
            lock.delete_file().await?;
        }
        fetch_payload(&store, &lock, payload).await
    });
    task.await.map_err(|error| PayloadError::Io(error.to_string()))?
}

/// Probes the voters, then the other peers, and downloads from the holders in the order of their responses.
async fn fetch_payload(
    store: &PayloadStore,
    lock: &Arc<FileLock>,
    payload: PayloadRef,
) -> Result<(), PayloadError> {
    store.check_not_obsolete(payload.id)?;
    let config = &store.state.config;
    let length = payload.size_bytes.min((config.chunk_bytes / PROBE_DIVISOR) as u64) as u32;
    let source = ChunkSource::Payload(payload.id);
    let probe = &ProbePayload(ReadChunk { source, offset: 0, length });
    let members = store.get_members();
    let probes = FuturesUnordered::new();
    for (id, address) in &members.peer_addresses {
        // Otherwise each of a hundred replicas would probe all the others.
        let delay =
            if members.voter_ids.contains(id) { None } else { Some(config.get_poll_interval()) };
        probes.push(async move {
            if let Some(delay) = delay {
                tokio::time::sleep(delay).await;
            }
            Some((
                address.clone(),
                call_peer(store, address, probe, config.call_timeout).await.ok()?,
            ))
        });
    }
    let mut holders = probes.filter_map(std::future::ready).peekable();
    while let Some((address, prefix)) = holders.next().await {
        let reserve = Reserve::for_repair(config.disk_reserve_bytes);
        if compute_hash(&prefix) == payload.hash && !store.state.files.contains_file(payload.id) {
            // The applier may wait for this write, so it does not queue behind new payloads' files.
            let content = VerifiedPayload { hash: payload.hash, bytes: Arc::new(prefix) };
            return match lock.write_to_journal(&content, reserve).await {
                true => Ok(()),
                false => lock.write_file(content, reserve).await,
            };
        }
        // The timeout of a chunk allows for a slow link, so only probes detect a silent holder.
        let holder_failure = async {
            let mut is_answering = true;
            while is_answering {
                tokio::time::sleep(config.get_poll_interval()).await;
                is_answering =
                    store.state.endpoint.call(&address, probe, config.call_timeout).await.is_ok();
            }
            if Pin::new(&mut holders).peek().await.is_none() {
                std::future::pending().await
            }
        };
        match download_payload(store, lock, payload, &address, reserve, holder_failure).await {
            Err(error) if error != PayloadError::NoSpace => {
                tracing::warn!(id = %payload.id, %address, %error, "cannot fetch a payload");
            }
            result => return result,
        }
    }
    Err(PayloadError::Unavailable)
}

async fn download_payload(
    store: &PayloadStore,
    lock: &Arc<FileLock>,
    payload: PayloadRef,
    address: &str,
    reserve: Reserve,
    holder_failure: impl Future<Output = ()>,
) -> Result<(), PayloadError> {
    let config = &store.state.config;
    let writer = StagedWriter::new(store.state.files.clone(), payload.size_bytes, reserve);
    let file = writer.file.clone();
    let (chunk_bytes, timeout) = (config.chunk_bytes as u32, config.get_chunk_timeout());
    let window = Window::default();
    let download = download_file(writer, chunk_bytes, &window, |offset| {
        let (store, address) = (store.clone(), address.to_owned());
        let length = payload.size_bytes.saturating_sub(offset).min(chunk_bytes.into()) as u32;
        let read = ReadChunk { source: ChunkSource::Payload(payload.id), offset, length };
        async move {
            if length == 0 {
                return Ok(Bytes::new());
            }
            call_peer(&store, &address, &read, timeout).await
        }
    });
    tokio::select! {
        biased;
        result = download => result?,
        () = holder_failure => {
            return Err(PayloadError::Transfer(format!("{address} has stopped answering")));
        }
    }
    file.wait_until_durable(payload).await?;
    lock.link_file(file, payload).await
}

//! Userspace TCP proxies that carry all peer traffic. Client traffic bypasses them.
//!
//! Each node advertises the address of its proxy, which identifies the dialing node by the
//! source address of the connection.

use std::collections::HashMap;
use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

use crate::background::RUNTIME;

const READ_BUFFER_BYTES: usize = 64 * 1024;
const QUEUED_CHUNK_COUNT: usize = 16;
/// The connections of a throttled link take turns in units of this size.
const THROTTLED_WRITE_BYTES: usize = 8 * 1024;
/// Last octet of the source address of node 0. Listeners use 1.
const FIRST_SOURCE_OCTET: u8 = 2;

/// Conditions of one direction between two nodes.
#[derive(Clone, Copy, Debug, Default)]
pub struct LinkConditions {
    /// Bytes in this direction, requests and responses alike, are held until it is unblocked.
    pub is_blocked: bool,
    /// Connections dialed in this direction are closed. Those dialed in the other still work.
    pub is_rejecting: bool,
    pub delay: Duration,
    /// Shared by all connections of the link.
    pub bytes_per_second: Option<u64>,
}

#[derive(Default)]
struct Link {
    conditions: watch::Sender<LinkConditions>,
    busy_until: Mutex<Option<Instant>>,
    transferred_bytes: AtomicU64,
    read_count: AtomicU64,
}

impl Link {
    async fn wait_for_conditions(&self, predicate: impl FnMut(&LinkConditions) -> bool) {
        // The sender lives in `self`, so the channel cannot close.
        let _ = self.conditions.subscribe().wait_for(predicate).await;
    }

    /// Waits until some of `byte_count` bytes may be sent, and returns how many.
    async fn acquire_bandwidth(&self, byte_count: usize) -> usize {
        self.wait_for_conditions(|conditions| !conditions.is_blocked).await;
        let Some(rate) = self.conditions.borrow().bytes_per_second else { return byte_count };
        let byte_count = byte_count.min(THROTTLED_WRITE_BYTES.max(rate as usize / 200));
        let deadline = {
            let mut busy_until = self.busy_until.lock();
            let start = busy_until.map_or_else(Instant::now, |time| time.max(Instant::now()));
            *busy_until.insert(start + Duration::from_secs_f64(byte_count as f64 / rate as f64))
        };
        sleep_until(deadline).await;
        byte_count
    }

    /// Copies until `reader` closes or `writer` fails. The close is subject to the conditions too.
    async fn copy_stream(&self, mut reader: ReadHalf<'_>, mut writer: WriteHalf<'_>) {
        let (sender, mut receiver) = mpsc::channel(QUEUED_CHUNK_COUNT);
        let read_chunks = async move {
            let mut buffer = vec![0; READ_BUFFER_BYTES];
            while let Ok(length @ 1..) = reader.read(&mut buffer).await {
                self.read_count.fetch_add(1, Ordering::Relaxed);
                let arrival = Instant::now() + self.conditions.borrow().delay;
                if sender.send((arrival, buffer[..length].to_vec())).await.is_err() {
                    break;
                }
            }
            drop(sender);
            std::future::pending().await
        };
        let write_chunks = async move {
            while let Some((arrival, chunk)) = receiver.recv().await {
                if arrival > Instant::now() {
                    sleep_until(arrival).await;
                }
                let mut remaining = chunk.as_slice();
                while !remaining.is_empty() {
                    let length = self.acquire_bandwidth(remaining.len()).await;
                    writer.write_all(&remaining[..length]).await?;
                    self.transferred_bytes.fetch_add(length as u64, Ordering::Relaxed);
                    remaining = &remaining[length..];
                }
            }
            self.acquire_bandwidth(0).await;
            writer.shutdown().await
        };
        let _: io::Result<()> = tokio::select! {
            result = read_chunks => result,
            result = write_chunks => result,
        };
    }
}

/// Returns an address on 127.0.0.1 for a child process that binds it with `SO_REUSEADDR`. The kernel
/// assigns its port to no other socket until this process exits.
pub fn reserve_address() -> io::Result<SocketAddr> {
    let socket = std::mem::ManuallyDrop::new(TcpSocket::new_v4()?);
    socket.set_reuseaddr(true)?;
    socket.bind((Ipv4Addr::LOCALHOST, 0).into())?;
    socket.local_addr()
}

/// The links of one cluster, in a random /24 subnet of 127.0.0.0/8. No other process binds in
/// that subnet, so the ports of a stopped node stay free.
pub(super) struct Network {
    subnet: [u8; 2],
    allocated_ports: Mutex<Vec<u16>>,
    links: Mutex<HashMap<(usize, usize), Arc<Link>>>,
}

impl Network {
    pub fn new() -> Arc<Self> {
        let subnet = [rand::random_range(1..255), rand::random()];
        Arc::new(Self { subnet, allocated_ports: Mutex::default(), links: Mutex::default() })
    }

    fn get_address(&self, last_octet: u8) -> Ipv4Addr {
        Ipv4Addr::new(127, self.subnet[0], self.subnet[1], last_octet)
    }

    pub fn get_source_address(&self, node: usize) -> Ipv4Addr {
        self.get_address(FIRST_SOURCE_OCTET + node as u8)
    }

    pub fn allocate_address(&self) -> io::Result<SocketAddr> {
        let mut allocated_ports = self.allocated_ports.lock();
        loop {
            let address = std::net::TcpListener::bind((self.get_address(1), 0))?.local_addr()?;
            if !allocated_ports.contains(&address.port()) {
                allocated_ports.push(address.port());
                return Ok(address);
            }
        }
    }

    fn get_link(&self, from: usize, to: usize) -> Arc<Link> {
        self.links.lock().entry((from, to)).or_default().clone()
    }

    pub fn update_link(&self, from: usize, to: usize, update: impl FnOnce(&mut LinkConditions)) {
        self.get_link(from, to).conditions.send_modify(update);
    }

    pub fn reset_links(&self) {
        for link in self.links.lock().values() {
            link.conditions.send_replace(LinkConditions::default());
        }
    }

    pub fn get_transferred_bytes(&self, from: usize, to: usize) -> u64 {
        self.get_link(from, to).transferred_bytes.load(Ordering::Relaxed)
    }

    pub fn get_read_count(&self, from: usize, to: usize) -> u64 {
        self.get_link(from, to).read_count.load(Ordering::Relaxed)
    }

    /// Accepts connections for `node` until the returned set is dropped.
    pub fn start_proxy(
        self: &Arc<Self>,
        node: usize,
        proxy_address: SocketAddr,
        node_address: SocketAddr,
    ) -> JoinSet<()> {
        let network = self.clone();
        let accept_connections = async move {
            // The listener of the node's previous run closes asynchronously.
            let listener = loop {
                match TcpListener::bind(proxy_address).await {
                    Ok(listener) => break listener,
                    Err(_) => tokio::time::sleep(Duration::from_millis(5)).await,
                }
            };
            loop {
                let Ok((stream, source)) = listener.accept().await else { continue };
                let IpAddr::V4(source) = source.ip() else { continue };
                let dialer = source.octets()[3].wrapping_sub(FIRST_SOURCE_OCTET).into();
                let (forward, backward) =
                    (network.get_link(dialer, node), network.get_link(node, dialer));
                tokio::spawn(async move {
                    tokio::select! {
                        biased;
                        () = forward.wait_for_conditions(|link| link.is_rejecting) => {}
                        _ = relay_connection(stream, node_address, &forward, &backward) => {}
                    }
                });
            }
        };
        let mut tasks = JoinSet::new();
        tasks.spawn_on(accept_connections, RUNTIME.handle());
        tasks
    }
}

async fn relay_connection(
    mut inbound: TcpStream,
    node_address: SocketAddr,
    forward: &Link,
    backward: &Link,
) -> io::Result<()> {
    let mut outbound = TcpStream::connect(node_address).await?;
    inbound.set_nodelay(true)?;
    outbound.set_nodelay(true)?;
    let (inbound_reader, inbound_writer) = inbound.split();
    let (outbound_reader, outbound_writer) = outbound.split();
    tokio::join!(
        forward.copy_stream(inbound_reader, outbound_writer),
        backward.copy_stream(outbound_reader, inbound_writer),
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn holds_only_blocked_direction_until_reset() -> anyhow::Result<()> {
        let network = Network::new();
        let proxy_address = network.allocate_address()?;
        let listener = TcpListener::bind(network.allocate_address()?).await?;
        let _proxy = network.start_proxy(0, proxy_address, listener.local_addr()?);
        let mut dialed = crate::wait_until("the proxy listens", async || {
            let socket = TcpSocket::new_v4()?;
            socket.bind((network.get_source_address(1), 0).into())?;
            Ok(socket.connect(proxy_address).await?)
        })
        .await?;
        let (mut accepted, _) = listener.accept().await?;

        network.update_link(1, 0, |link| link.is_blocked = true);
        dialed.write_u8(1).await?;
        accepted.write_u8(2).await?;
        assert_eq!(dialed.read_u8().await?, 2);
        assert!(
            tokio::time::timeout(Duration::from_millis(200), accepted.read_u8()).await.is_err()
        );

        network.reset_links();
        assert_eq!(accepted.read_u8().await?, 1);
        drop(dialed);
        assert_eq!(accepted.read(&mut [0]).await?, 0);
        Ok(())
    }
}

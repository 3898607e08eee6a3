//! What the kernel knows about a client's connection. After a pause of this process, it tells the
//! writes that waited in a socket from those that were sent since.

use std::os::fd::RawFd;
use std::time::{Duration, Instant};

use lockstep_cluster::ClientConnection;

/// A request that follows the accept this soon may have waited for it, behind a TLS handshake.
const HANDSHAKE_DURATION: Duration = Duration::from_secs(1);

/// The kernel counts the time since the last data in ticks of up to this length. A time of one tick
/// would swap requests that are less far apart.
const MAX_TICK_DURATION: Duration = Duration::from_millis(10);

#[derive(Clone, Copy, Debug)]
pub(crate) struct ClientSocket {
    /// Open for as long as a request of the connection is being served.
    socket: RawFd,
    accepted_at: Instant,
    /// How long the first bytes had waited by then.
    accept_delay: Duration,
}

impl ClientSocket {
    pub(crate) fn new(socket: RawFd) -> Self {
        let accept_delay = read_tcp_state(socket).unwrap_or_default().time_since_data;
        Self { socket, accepted_at: Instant::now(), accept_delay }
    }

    /// When the current request reached this machine.
    pub(crate) fn get_arrival_time(&self) -> Instant {
        let mut age = read_tcp_state(self.socket).unwrap_or_default().time_since_data;
        if age <= MAX_TICK_DURATION {
            age = Duration::ZERO;
        }
        if self.accepted_at.elapsed() < HANDSHAKE_DURATION && self.accept_delay > HANDSHAKE_DURATION
        {
            age = age.max(self.accepted_at.elapsed() + self.accept_delay);
        }
        Instant::now().checked_sub(age).unwrap_or(self.accepted_at)
    }
}

impl ClientConnection for ClientSocket {
    fn is_closed(&self) -> bool {
        read_tcp_state(self.socket).unwrap_or_default().is_closed
    }
}

#[derive(Default)]
struct TcpState {
    time_since_data: Duration,
    is_closed: bool,
}

#[cfg(target_os = "linux")]
fn read_tcp_state(socket: RawFd) -> Option<TcpState> {
    const TCP_ESTABLISHED: u8 = 1;
    let mut length = size_of::<libc::tcp_info>() as libc::socklen_t;
    // SAFETY: `tcp_info` consists of integers, and the kernel writes at most `length` bytes to it.
    let (status, info) = unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        let output = (&raw mut info).cast();
        (libc::getsockopt(socket, libc::IPPROTO_TCP, libc::TCP_INFO, output, &mut length), info)
    };
    (status == 0).then(|| TcpState {
        time_since_data: Duration::from_millis(info.tcpi_last_data_recv.into()),
        is_closed: info.tcpi_state != TCP_ESTABLISHED,
    })
}

#[cfg(not(target_os = "linux"))]
fn read_tcp_state(_socket: RawFd) -> Option<TcpState> {
    None
}

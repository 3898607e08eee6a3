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

/// The node may have been paused during a longer request, so those pipelined behind it keep its age.
const MAX_REQUEST_DURATION: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug)]
pub(crate) struct ClientSocket {
    /// Open for as long as a request of the connection is being served.
    socket: RawFd,
    accepted_at: Instant,
    /// How long the first bytes had waited by then.
    accept_delay: Duration,
    /// When the last request of at most `MAX_REQUEST_DURATION` ended.
    responded_at: Option<Instant>,
}

impl ClientSocket {
    pub(crate) fn new(socket: RawFd) -> Self {
        let accept_delay = read_tcp_state(socket).unwrap_or_default().time_since_data;
        Self { socket, accepted_at: Instant::now(), accept_delay, responded_at: None }
    }

    pub(crate) fn record_response(&mut self) {
        if self.get_arrival_time().elapsed() <= MAX_REQUEST_DURATION {
            self.responded_at = Some(Instant::now());
        }
    }

    /// When the current request reached this machine, or had its turn if it was pipelined.
    pub(crate) fn get_arrival_time(&self) -> Instant {
        let mut age = read_tcp_state(self.socket).unwrap_or_default().time_since_data;
        if let Some(responded_at) = self.responded_at {
            age = age.min(responded_at.elapsed());
        }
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

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::io::Write;
    use std::net::{TcpListener, TcpStream};
    use std::os::fd::AsRawFd;

    use super::*;

    #[test]
    fn a_pipelined_request_arrives_when_its_predecessor_is_answered() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut client = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (server, _) = listener.accept().unwrap();
        let mut socket = ClientSocket::new(server.as_raw_fd());
        client.write_all(b"many requests").unwrap();
        // The pipeline as a whole lasts longer than one request may.
        for _ in 0..25 {
            std::thread::sleep(MAX_REQUEST_DURATION / 20);
            let responded_at = Instant::now();
            assert!(socket.get_arrival_time() < responded_at);
            socket.record_response();
            assert!(socket.get_arrival_time() >= responded_at);
        }
        std::thread::sleep(MAX_REQUEST_DURATION);
        socket.record_response();
        assert!(socket.get_arrival_time().elapsed() >= MAX_REQUEST_DURATION);
    }
}

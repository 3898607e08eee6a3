//! What the kernel knows about a client's connection. After a pause of this process, it tells the
//! writes that waited in a socket from those that were sent since.

use std::ops::Range;
use std::os::fd::RawFd;
use std::time::{Duration, Instant};

/// A request that follows the accept this soon may have waited for it, behind a TLS handshake.
const HANDSHAKE_DURATION: Duration = Duration::from_secs(1);

/// A reading of the kernel's time since the last data is repeated if it takes longer than this.
const MAX_READING_DURATION: Duration = Duration::from_millis(1);
const MAX_READING_COUNT: usize = 16;
/// The kernel rounds its ticks up to this unit.
const AGE_RESOLUTION: Duration = Duration::from_millis(1);

/// The node may have been paused during a longer request, so those pipelined behind it have waited too.
const MAX_REQUEST_DURATION: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug)]
pub(crate) struct ClientSocket {
    /// Open for as long as a request of the connection is being served.
    socket: RawFd,
    accepted_at: Instant,
    /// How long the first bytes had waited by then.
    accept_delay: Duration,
    responded_at: Option<Instant>,
    /// When the last request of at most `MAX_REQUEST_DURATION` ended.
    responded_promptly_at: Option<Instant>,
}

impl ClientSocket {
    pub(crate) fn new(socket: RawFd) -> Self {
        let accept_delay = read_tcp_state(socket).unwrap_or_default().time_since_data;
        Self {
            socket,
            accepted_at: Instant::now(),
            accept_delay,
            responded_at: None,
            responded_promptly_at: None,
        }
    }

    pub(crate) fn record_response(&mut self) {
        let is_recent = |time: Instant| time.elapsed() <= MAX_REQUEST_DURATION;
        // The wait began no earlier than `responded_promptly_at`, which saves a system call.
        if self.responded_promptly_at.is_some_and(is_recent)
            || is_recent(self.get_wait_start_time())
        {
            self.responded_promptly_at = Some(Instant::now());
        }
        self.responded_at = Some(Instant::now());
    }

    pub(crate) fn get_time_since_response(&self) -> Option<Duration> {
        self.responded_at.map(|time| time.elapsed())
    }

    /// Contains the time at which the current request reached this machine, or had its turn if it was
    /// pipelined. The period lasts about two kernel ticks.
    pub(crate) fn get_arrival_period(&self) -> Range<tokio::time::Instant> {
        let period = self.get_last_data_period(self.responded_at);
        period.start.into()..period.end.into()
    }

    /// Since when the client may have waited for the current request. This decides whether it may
    /// have timed out, and never the order of writes.
    pub(crate) fn get_wait_start_time(&self) -> Instant {
        let time = self.get_last_data_period(self.responded_promptly_at).start;
        let follows_handshake = self.responded_at.is_none()
            && self.accepted_at.elapsed() < HANDSHAKE_DURATION
            && self.accept_delay > HANDSHAKE_DURATION;
        let connected_at = self.accepted_at.checked_sub(self.accept_delay);
        connected_at.filter(|_| follows_handshake).unwrap_or(time).min(time)
    }

    /// The most bytes that can have arrived without being read.
    pub(crate) fn get_receive_buffer_bytes(&self) -> u64 {
        let mut size_bytes: libc::c_uint = 0;
        let mut length = size_of_val(&size_bytes) as libc::socklen_t;
        let output = (&raw mut size_bytes).cast();
        // SAFETY: the kernel writes at most `length` bytes, and fails for an invalid descriptor.
        unsafe {
            libc::getsockopt(self.socket, libc::SOL_SOCKET, libc::SO_RCVBUF, output, &mut length)
        };
        size_bytes.into()
    }

    fn get_last_data_period(&self, min_time: Option<Instant>) -> Range<Instant> {
        let (tick, mut start, mut end) = (get_tick_duration(), None, None);
        for _ in 0..MAX_READING_COUNT {
            // A stall between the two clock readings only widens the period.
            let started_at = Instant::now();
            let age = read_tcp_state(self.socket).unwrap_or_default().time_since_data;
            let finished_at = Instant::now();
            start = started_at.checked_sub(age + tick);
            end = finished_at.checked_sub(age.saturating_sub(tick + AGE_RESOLUTION));
            if finished_at - started_at <= MAX_READING_DURATION {
                break;
            }
        }
        let convert_bound = |time: Option<Instant>| time.max(min_time).unwrap_or(self.accepted_at);
        convert_bound(start)..convert_bound(end)
    }
}

/// Returns when a newly accepted `socket` was connected, if it already has bytes.
pub(crate) fn find_backlog_start(socket: RawFd) -> Option<Instant> {
    let started_at = Instant::now();
    let state = (count_unread_bytes(socket) > 0).then(|| read_tcp_state(socket))??;
    started_at.checked_sub(state.time_since_send + get_tick_duration())
}

pub(crate) fn is_socket_closed(socket: RawFd) -> bool {
    read_tcp_state(socket).unwrap_or_default().is_closed
}

pub(crate) fn count_unread_bytes(socket: RawFd) -> u64 {
    let mut unread_bytes: libc::c_int = 0;
    // SAFETY: `FIONREAD` writes one `c_int`, and fails for an invalid descriptor.
    unsafe { libc::ioctl(socket, libc::FIONREAD, &raw mut unread_bytes) };
    unread_bytes as u64
}

#[derive(Default)]
struct TcpState {
    time_since_data: Duration,
    /// Until this end sends data, the time since the connection was established.
    time_since_send: Duration,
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
        time_since_send: Duration::from_millis(info.tcpi_last_data_sent.into()),
        is_closed: info.tcpi_state != TCP_ESTABLISHED,
    })
}

/// The unit in which the kernel counts the times of [`TcpState`], which is at most 10 ms.
#[cfg(target_os = "linux")]
fn get_tick_duration() -> Duration {
    let mut resolution = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: the call writes one `timespec`.
    unsafe { libc::clock_getres(libc::CLOCK_MONOTONIC_COARSE, &mut resolution) };
    Duration::from_nanos(resolution.tv_nsec as u64)
}

#[cfg(not(target_os = "linux"))]
fn get_tick_duration() -> Duration {
    Duration::ZERO
}

#[cfg(not(target_os = "linux"))]
fn read_tcp_state(_socket: RawFd) -> Option<TcpState> {
    None
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::io::{Read, Write};
    use std::net::{TcpListener, TcpStream};
    use std::os::fd::AsRawFd;

    use super::*;

    const MAX_TICK_DURATION: Duration = Duration::from_millis(10);

    #[test]
    fn a_request_that_is_read_late_is_never_postdated() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut client = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (mut server, _) = listener.accept().unwrap();
        let socket = ClientSocket::new(server.as_raw_fd());
        for delay_millis in 0..15 {
            let sent_at = Instant::now();
            client.write_all(b"a").unwrap();
            server.read_exact(&mut [0]).unwrap();
            let received_at = Instant::now();
            std::thread::sleep(Duration::from_millis(delay_millis));
            let Range { start, end } = socket.get_arrival_period();
            assert!(start.into_std() <= received_at, "read {delay_millis} ms late");
            assert!(end.into_std() + MAX_TICK_DURATION >= sent_at, "read {delay_millis} ms late");
            let max_duration = 2 * get_tick_duration() + AGE_RESOLUTION + MAX_READING_DURATION;
            assert!(end - start <= max_duration, "the period lasts {:?}", end - start);
        }
    }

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
            assert!(socket.get_arrival_period().start.into_std() < responded_at);
            socket.record_response();
            assert!(socket.get_arrival_period().start.into_std() >= responded_at);
        }
        std::thread::sleep(MAX_REQUEST_DURATION);
        let responded_at = Instant::now();
        socket.record_response();
        assert!(socket.get_wait_start_time().elapsed() >= MAX_REQUEST_DURATION);
        assert!(socket.get_arrival_period().start.into_std() >= responded_at);
    }

    /// The kernel has the times of the connection and of its last byte only, which are equal in both
    /// histories. So the write counts as early in both, and can be refused but reverts nothing.
    #[test]
    fn a_write_before_a_pipelined_request_may_be_as_old_as_its_connection_in_the_backlog() {
        const IDLE_DURATION: Duration = Duration::from_secs(1);
        let requests = b"DELETE / HTTP/1.1\r\n\r\nGET / HTTP/1.1\r\n\r\n";
        for early_bytes in [0, 21] {
            let listener = TcpListener::bind("127.0.0.1:0").unwrap();
            let min_time = Instant::now() - 2 * MAX_TICK_DURATION;
            let mut client = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
            client.write_all(&requests[..early_bytes]).unwrap();
            let max_time = Instant::now() + 2 * MAX_TICK_DURATION;
            std::thread::sleep(IDLE_DURATION);
            client.write_all(&requests[early_bytes..]).unwrap();
            let (server, _) = listener.accept().unwrap();
            server.peek(&mut [0]).unwrap();
            // A stall of this thread within one call makes its result earlier.
            let starts = (0..3).filter_map(|_| find_backlog_start(server.as_raw_fd()));
            assert!((min_time..max_time).contains(&starts.max().unwrap()), "{early_bytes} bytes");
        }
    }

    #[test]
    fn a_late_accept_backdates_no_arrival() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut client = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        client.write_all(b"a").unwrap();
        std::thread::sleep(HANDSHAKE_DURATION * 3 / 2);
        let (mut server, _) = listener.accept().unwrap();
        let mut socket = ClientSocket::new(server.as_raw_fd());
        let min_time = Instant::now() - 2 * MAX_TICK_DURATION;
        client.write_all(b"b").unwrap();
        server.read_exact(&mut [0; 2]).unwrap();
        assert!(socket.get_arrival_period().start.into_std() >= min_time);
        socket.record_response();
        assert!(socket.get_wait_start_time() >= min_time);
    }
}

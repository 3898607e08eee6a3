//! What the cluster's write path may ask about the connection of a write.

use std::sync::Arc;
use std::time::Duration;

use lockstep_cluster::ClientConnection;

use crate::client_socket::{count_unread_bytes, is_socket_closed};
use crate::connections::ConnectionState;

/// The connection of one write.
pub(crate) struct WriteConnection {
    state: Arc<ConnectionState>,
}

impl WriteConnection {
    pub(crate) fn new(state: Arc<ConnectionState>) -> Self {
        Self { state }
    }
}

impl std::fmt::Debug for WriteConnection {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.debug_tuple("WriteConnection").field(&self.state.socket).finish()
    }
}

impl ClientConnection for WriteConnection {
    fn is_closed(&self) -> bool {
        is_socket_closed(self.state.socket)
    }

    fn has_later_bytes(&self) -> bool {
        count_unread_bytes(self.state.socket) > 0 || self.state.boundaries.lock().has_later_bytes()
    }

    fn get_max_request_age(&self) -> Duration {
        self.state.boundaries.lock().get_max_request_age()
    }

    fn get_time_since_response(&self) -> Option<Duration> {
        self.state.client_socket.lock().get_time_since_response()
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::io::Write;
    use std::os::fd::AsRawFd;
    use std::time::Instant;

    use super::*;
    use crate::connections::ConnectionTable;

    /// Whether `later_bytes` are detected behind a chunked body, in reads of `read_size` bytes.
    fn detect_later_bytes(later_bytes: &str, read_size: usize) -> bool {
        let (entry, _) = ConnectionTable::default().add_connection(-1);
        let head = "POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n";
        let bytes = format!("{head}2\r\n[]\r\n0\r\n\r\n{later_bytes}").into_bytes();
        bytes.chunks(read_size).for_each(|bytes| entry.state.record_read(bytes));
        WriteConnection::new(entry.state.clone()).has_later_bytes()
    }

    #[test]
    fn a_request_behind_a_chunked_body_is_detected() {
        for read_size in [1, 5, 1000] {
            assert!(!detect_later_bytes("", read_size));
            assert!(detect_later_bytes("POST / HTTP/1.1\r\nContent-Length: 0\r\n\r\n", read_size));
        }
    }

    #[test]
    fn a_chunked_request_behind_a_chunked_body_is_detected() {
        let request = "POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n2\r\n{}\r\n0\r\n\r\n";
        assert!(detect_later_bytes(request, 1000), "the later request is undetected");
    }

    #[test]
    fn a_request_that_is_still_in_the_socket_is_detected() {
        let (mut client, server) = std::os::unix::net::UnixStream::pair().unwrap();
        let table = ConnectionTable::default();
        let (entry, _) = table.add_connection(server.as_raw_fd());
        let connection = WriteConnection::new(entry.state.clone());
        assert!(!connection.has_later_bytes());
        client.write_all(b"GET").unwrap();
        assert!(connection.has_later_bytes());
    }

    #[test]
    fn a_feed_has_not_arrived_while_its_socket_holds_less_than_its_rest() {
        let (entry, _) = ConnectionTable::default().add_connection(-1);
        entry.state.record_read(b"PUT / HTTP/1.1\r\nContent-Length: 1000000\r\n\r\n");
        std::thread::sleep(Duration::from_millis(20));
        let read_at = Instant::now();
        (0..2).for_each(|_| entry.state.record_read(&vec![b' '; 500_000]));
        let age = WriteConnection::new(entry.state.clone()).get_max_request_age();
        assert!(age <= read_at.elapsed(), "{age:?}");
    }

    #[test]
    fn a_chunked_feed_has_not_arrived_while_its_socket_lacks_its_last_chunk() {
        let (entry, _) = ConnectionTable::default().add_connection(-1);
        entry.state.record_read(b"PUT / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n");
        std::thread::sleep(Duration::from_millis(20));
        let (read_at, chunk) = (Instant::now(), format!("10000\r\n{}\r\n", " ".repeat(1 << 16)));
        (0..1000).for_each(|_| entry.state.record_read(chunk.as_bytes()));
        entry.state.record_read(b"0\r\n\r\n");
        let min_time = Instant::now() - entry.state.boundaries.lock().get_max_request_age();
        assert!(min_time >= read_at, "the feed may have arrived before its last chunk");
    }
}

//! Finds the ends of the requests in a connection's plaintext. hyper does not tell whether it has
//! read past the current request. It closes a connection with invalid framing, so none is handled.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

/// Holds the name and the value of a `Content-Length` header.
const MAX_LINE_PREFIX_BYTES: usize = 48;

/// Limits `arrival_samples` to one entry for this many bytes of the receive buffer.
const ARRIVAL_SAMPLE_INTERVAL_BYTES: u64 = 64 << 10;

#[derive(Clone, Copy, Default)]
enum Section {
    #[default]
    RequestLine,
    /// `body_bytes` is `None` for a chunked body.
    Headers {
        body_bytes: Option<u64>,
    },
    Data {
        remaining_bytes: u64,
        is_chunk: bool,
    },
    ChunkSize,
    Trailers,
}

#[derive(Default)]
pub(crate) struct RequestBoundaries {
    section: Section,
    /// The start of the current line, in lowercase and without whitespace.
    line: Vec<u8>,
    /// The requests that are completely read.
    request_count: u64,
    response_count: u64,
    /// Whether any byte follows the last complete request.
    has_partial_request: bool,
    /// Whether the TLS layer has read any byte since its last plaintext.
    has_later_ciphertext: bool,
    /// Since when the first bytes may have waited in the listen backlog, until they are read.
    pub backlog_since: Option<Instant>,
    /// The time of the first read since the socket last lacked the end of the request.
    reading_since: Option<Instant>,
    /// `reading_since` at the end of the first request without a response, if that end was read
    /// after the previous response.
    min_arrival_time: Option<Instant>,
    /// The bytes of all reads.
    read_bytes: u64,
    /// For offsets in the plaintext above `read_bytes`, a time at which no later byte had arrived.
    arrival_samples: BTreeMap<u64, Instant>,
}

impl RequestBoundaries {
    pub fn record_read(&mut self, mut bytes: &[u8]) {
        self.reading_since
            .get_or_insert_with(|| self.backlog_since.take().unwrap_or_else(Instant::now));
        self.read_bytes += bytes.len() as u64;
        self.has_later_ciphertext &= bytes.is_empty();
        while !bytes.is_empty() {
            self.has_partial_request = true;
            if let Section::Data { remaining_bytes, is_chunk } = self.section {
                let length = remaining_bytes.min(bytes.len() as u64);
                bytes = &bytes[length as usize..];
                self.section = match remaining_bytes - length {
                    0 if is_chunk => Section::ChunkSize,
                    0 => self.finish_request(),
                    remaining_bytes => Section::Data { remaining_bytes, is_chunk },
                };
                continue;
            }
            let line_end = memchr::memchr(b'\n', bytes);
            let (text, rest) = bytes.split_at(line_end.map_or(bytes.len(), |index| index + 1));
            let text = text.iter().filter(|byte| !byte.is_ascii_whitespace());
            let free_bytes = MAX_LINE_PREFIX_BYTES - self.line.len();
            self.line.extend(text.take(free_bytes).map(u8::to_ascii_lowercase));
            if line_end.is_some() {
                self.section = self.finish_line();
                self.line.clear();
            }
            bytes = rest;
        }
        // This follows the parsing, so it applies only to requests that end after `read_bytes`.
        while let Some(sample) = self.arrival_samples.first_entry()
            && *sample.key() <= self.read_bytes
        {
            self.reading_since = self.reading_since.max(Some(sample.remove()));
        }
    }

    pub fn record_ciphertext(&mut self) {
        self.has_later_ciphertext = true;
    }

    pub fn is_in_chunked_body(&self) -> bool {
        matches!(self.section, Section::ChunkSize | Section::Data { is_chunk: true, .. })
    }

    /// Records that at most `max_bytes` beyond the recorded reads had arrived at `time`.
    pub fn record_unread_bytes(&mut self, time: Instant, max_bytes: u64) {
        let offset = (self.read_bytes + max_bytes).next_multiple_of(ARRIVAL_SAMPLE_INTERVAL_BYTES);
        self.arrival_samples.insert(offset, time);
    }

    /// Returns a lower bound of the bytes that the request in progress lacks.
    pub fn get_remaining_bytes(&self) -> u64 {
        if let Section::Data { remaining_bytes, .. } = self.section { remaining_bytes } else { 0 }
    }

    /// Records that the end of the request in progress had not arrived at `time`.
    pub fn record_missing_end(&mut self, time: Instant) {
        self.reading_since = Some(time);
    }

    pub fn record_empty_socket(&mut self) {
        self.reading_since = None;
    }

    pub fn record_response(&mut self) {
        (self.response_count, self.min_arrival_time) = (self.response_count + 1, None);
    }

    /// See [`lockstep_cluster::ClientConnection::get_max_request_age`].
    pub fn get_max_request_age(&self) -> Duration {
        self.min_arrival_time.map_or(Duration::MAX, |time| time.elapsed())
    }

    /// Whether any byte follows the first request that has no response.
    pub fn has_later_bytes(&self) -> bool {
        self.has_later_ciphertext
            || self.request_count + u64::from(self.has_partial_request) > self.response_count + 1
    }

    /// Returns the next section.
    fn finish_line(&mut self) -> Section {
        match (self.section, self.line.is_empty()) {
            (Section::RequestLine, false) => Section::Headers { body_bytes: Some(0) },
            (Section::Headers { body_bytes }, false) => {
                let length = self.line.strip_prefix(b"content-length:");
                let body_bytes = body_bytes
                    .filter(|_| !self.line.starts_with(b"transfer-encoding:"))
                    .map(|bytes| length.map_or(bytes, |text| parse_leading_number(text, 10)));
                Section::Headers { body_bytes }
            }
            (Section::Headers { body_bytes: Some(0) } | Section::Trailers, true) => {
                self.finish_request()
            }
            (Section::Headers { body_bytes: Some(remaining_bytes) }, true) => {
                Section::Data { remaining_bytes, is_chunk: false }
            }
            (Section::Headers { body_bytes: None }, true) => Section::ChunkSize,
            (Section::ChunkSize, false) => match parse_leading_number(&self.line, 16) {
                0 => Section::Trailers,
                remaining_bytes => Section::Data { remaining_bytes, is_chunk: true },
            },
            (section, _) => section,
        }
    }

    fn finish_request(&mut self) -> Section {
        if self.request_count == self.response_count {
            self.min_arrival_time = self.reading_since;
        }
        (self.request_count, self.has_partial_request) = (self.request_count + 1, false);
        Section::RequestLine
    }
}

fn parse_leading_number(text: &[u8], radix: u32) -> u64 {
    let digits = text.iter().map_while(|byte| char::from(*byte).to_digit(radix));
    digits.fold(0, |sum, digit| sum.saturating_mul(radix.into()).saturating_add(digit.into()))
}

#[cfg(test)]
mod tests {
    use super::*;

    const REQUESTS: [&str; 7] = [
        "DELETE / HTTP/1.1\r\n\r\n",
        "\r\nPUT / HTTP/1.1\nA:b\nCONTENT-LENGTH:2\n\n[]",
        "PUT / HTTP/1.1\r\nContent-Length:    10 \r\nA:    b\r\n\r\nid\r\n0\r\n\r\n\n",
        "PUT / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n2\r\n[]\r\n0\r\n\r\n",
        "PUT / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\nA;a=1\r\nid\r\n0\r\n\r\n\n\r\n000;a\r\n\r\n",
        "PUT / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n2\r\n[]\r\n0\r\nChecksum: 1\r\n\r\n",
        "PUT / HTTP/1.1\r\nTransfer-Encoding: chunked\r\nContent-Length: 1\r\n\r\n0\r\n\r\n",
    ];

    #[test]
    fn a_request_may_have_arrived_at_any_time_since_its_socket_was_empty() {
        const DELAY: Duration = Duration::from_millis(20);
        for was_empty in [false, true] {
            let mut boundaries = RequestBoundaries::default();
            boundaries.record_read(b"PUT / HTTP/1.1\r\nContent-Length: 2\r\n\r\n[");
            if was_empty {
                boundaries.record_empty_socket();
            }
            std::thread::sleep(DELAY);
            let read_at = Instant::now();
            boundaries.record_read(b"]");
            boundaries.record_empty_socket();
            boundaries.record_read(b"GET / HTTP/1.1\r\n\r\n");
            let age = boundaries.get_max_request_age();
            assert!(if was_empty { age <= read_at.elapsed() } else { age >= DELAY }, "{age:?}");
            boundaries.record_response();
            assert_eq!(boundaries.get_max_request_age(), Duration::MAX);
        }
    }

    #[test]
    fn a_sample_postdates_a_chunked_body_only_if_it_excludes_the_last_chunk() {
        let chunks = format!("1000\r\n{}\r\n", " ".repeat(0x1000)).repeat(50) + "0\r\n\r\n";
        let later_request = "PUT / HTTP/1.1\r\nContent-Length: 200000\r\n\r\n";
        let bytes = [&chunks, later_request, &" ".repeat(200_000)].concat().into_bytes();
        for read_size in [1, 5000, bytes.len()] {
            for unread_bytes in [chunks.len() / 2, chunks.len()] {
                let mut boundaries = RequestBoundaries::default();
                boundaries.record_read(b"PUT / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n");
                let sampled_at = Instant::now() + Duration::from_secs(1);
                boundaries.record_unread_bytes(sampled_at, unread_bytes as u64);
                bytes.chunks(read_size).for_each(|bytes| boundaries.record_read(bytes));
                let expected = unread_bytes < chunks.len() && read_size < bytes.len();
                assert_eq!(boundaries.min_arrival_time == Some(sampled_at), expected);
            }
        }
    }

    #[test]
    fn later_bytes_are_detected_exactly_for_every_framing() {
        let pairs = REQUESTS.into_iter().flat_map(|first| REQUESTS.map(|second| (first, second)));
        for (first, second) in pairs {
            let bytes = [first, second].concat().into_bytes();
            for read_size in 1..=bytes.len() {
                let (mut boundaries, mut read_bytes) = (RequestBoundaries::default(), 0);
                for chunk in bytes.chunks(read_size) {
                    boundaries.record_read(chunk);
                    read_bytes += chunk.len();
                    assert_eq!(boundaries.has_later_bytes(), read_bytes > first.len(), "{first:?}");
                }
                boundaries.record_response();
                assert!(!boundaries.has_later_bytes(), "{second:?}");
                boundaries.record_read(b"G");
                assert!(boundaries.has_later_bytes(), "{second:?}");
            }
        }
    }
}

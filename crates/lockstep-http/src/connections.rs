//! The open connections of a node, and the eviction of idle ones when there are too many.

use std::os::fd::RawFd;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{AbortHandle, AbortRegistration};
use parking_lot::Mutex;
use slab::Slab;
use tokio::time::Instant;

use crate::client_socket::{ClientSocket, count_unread_bytes};
use crate::request_boundaries::RequestBoundaries;

/// How long a new connection may take to send its first request before it can be evicted.
const FIRST_REQUEST_TIMEOUT: Duration = Duration::from_millis(100);
/// After this time without an authorized request, a connection is evicted before any idle one. Until
/// then it may be in its TLS handshake, so only connections that have been idle for less time outlast it.
const MAX_HANDSHAKE_DURATION: Duration = Duration::from_secs(10);
/// How long a connection that has served an authorized request must be idle to be evicted.
const MIN_IDLE_DURATION: Duration = Duration::from_secs(1);
/// One search for idle connections evicts up to this share of the limit, which amortizes its cost.
const EVICTION_DIVISOR: usize = 32;
/// More than a TLS session reads from its socket ahead of the plaintext.
const MAX_TLS_BUFFER_BYTES: u64 = 128 << 10;

/// The order breaks ties between candidates for eviction.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Activity {
    /// No request has been authorized yet.
    Unused {
        since: Instant,
    },
    Idle {
        since: Instant,
    },
    /// A pipelined request can begin before the previous response is sent.
    Busy {
        request_count: usize,
    },
    Evicted,
}

impl Activity {
    /// Returns a key that is lowest for the connection to evict first, or `None` if it must stay.
    fn get_eviction_key(self, now: Instant) -> Option<(bool, Instant, Self)> {
        match self {
            Self::Unused { since } if now - since >= FIRST_REQUEST_TIMEOUT => {
                Some((self.may_be_in_handshake(now), since, self))
            }
            Self::Idle { since } if now - since >= MIN_IDLE_DURATION => Some((true, since, self)),
            _ => None,
        }
    }

    fn may_be_in_handshake(self, now: Instant) -> bool {
        matches!(self, Self::Unused { since } if now - since < MAX_HANDSHAKE_DURATION)
    }
}

pub(crate) struct ConnectionState {
    pub socket: RawFd,
    pub client_socket: Mutex<ClientSocket>,
    pub boundaries: Mutex<RequestBoundaries>,
    activity: Mutex<Activity>,
    abort_handle: AbortHandle,
}

/// Protects a connection from eviction until it is dropped.
pub(crate) struct BusyGuard(Arc<ConnectionState>);

impl ConnectionState {
    pub(crate) fn record_read(&self, bytes: &[u8]) {
        let mut boundaries = self.boundaries.lock();
        boundaries.record_read(bytes);
        if let Some(min_bytes) = boundaries.get_remaining_bytes().checked_sub(MAX_TLS_BUFFER_BYTES)
        {
            let now = std::time::Instant::now();
            if count_unread_bytes(self.socket) < min_bytes {
                boundaries.record_missing_end(now);
            }
        }
        if boundaries.is_in_chunked_body() {
            let now = std::time::Instant::now();
            let max_bytes = count_unread_bytes(self.socket) + MAX_TLS_BUFFER_BYTES;
            boundaries.record_unread_bytes(now, max_bytes);
        }
    }

    pub(crate) fn mark_busy(self: &Arc<Self>) -> BusyGuard {
        let mut activity = self.activity.lock();
        match &mut *activity {
            Activity::Evicted => {}
            Activity::Busy { request_count } => *request_count += 1,
            _ => *activity = Activity::Busy { request_count: 1 },
        }
        BusyGuard(self.clone())
    }
}

impl BusyGuard {
    pub(crate) fn record_response(&self) {
        self.0.client_socket.lock().record_response();
    }
}

impl Drop for BusyGuard {
    fn drop(&mut self) {
        let mut activity = self.0.activity.lock();
        match &mut *activity {
            Activity::Busy { request_count: 1 } => {
                *activity = Activity::Idle { since: Instant::now() };
            }
            Activity::Busy { request_count } => *request_count -= 1,
            _ => {}
        }
    }
}

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Capacity {
    Available,
    /// Connections are closing, or can be evicted in a moment.
    Pending,
    Exhausted,
}

#[derive(Clone, Default)]
pub(crate) struct ConnectionTable(Arc<Mutex<Slab<Arc<ConnectionState>>>>);

/// Keeps a connection in the table until it is dropped.
pub(crate) struct ConnectionEntry {
    pub state: Arc<ConnectionState>,
    table: ConnectionTable,
    key: usize,
}

impl ConnectionTable {
    /// The connection's task must end when the returned registration is aborted.
    pub(crate) fn add_connection(&self, socket: RawFd) -> (ConnectionEntry, AbortRegistration) {
        let (abort_handle, registration) = AbortHandle::new_pair();
        let activity = Mutex::new(Activity::Unused { since: Instant::now() });
        let state = Arc::new(ConnectionState {
            socket,
            client_socket: ClientSocket::new(socket).into(),
            boundaries: Mutex::default(),
            activity,
            abort_handle,
        });
        let key = self.0.lock().insert(state.clone());
        (ConnectionEntry { state, table: self.clone(), key }, registration)
    }

    pub(crate) fn count_connections(&self) -> usize {
        self.0.lock().len()
    }

    /// Returns whether another connection fits below `limit`. If none does, evicts the connections
    /// without an authorized request after `MAX_HANDSHAKE_DURATION`, and then the least recently used.
    pub(crate) fn free_capacity(&self, limit: usize) -> Capacity {
        let connections = self.0.lock();
        if connections.len() < limit {
            return Capacity::Available;
        }
        let (now, mut capacity, mut candidates) = (Instant::now(), Capacity::Exhausted, Vec::new());
        for (_, state) in connections.iter() {
            let activity = *state.activity.lock();
            match activity {
                Activity::Evicted => return Capacity::Pending,
                Activity::Unused { .. } => capacity = Capacity::Pending,
                _ => {}
            }
            candidates.extend(activity.get_eviction_key(now).map(|key| (key, state)));
        }
        candidates.sort_unstable_by_key(|(key, _)| *key);
        candidates.truncate(limit.div_ceil(EVICTION_DIVISOR));
        // A handshake is not interrupted merely to reach that count.
        if candidates.first().is_some_and(|((.., activity), _)| !activity.may_be_in_handshake(now))
        {
            candidates.retain(|((.., activity), _)| !activity.may_be_in_handshake(now));
        }
        for ((.., activity), state) in candidates {
            let mut current_activity = state.activity.lock();
            if *current_activity == activity {
                *current_activity = Activity::Evicted;
                state.abort_handle.abort();
            }
            capacity = Capacity::Pending;
        }
        capacity
    }
}

impl Drop for ConnectionEntry {
    fn drop(&mut self) {
        self.table.0.lock().remove(self.key);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn evicts_unused_then_idle_connections_and_never_busy_ones() {
        let table = ConnectionTable::default();
        let [busy, idle, unused] = [0, 1, 2].map(|socket| table.add_connection(socket).0);
        let is_evicted = |entry: &ConnectionEntry| entry.state.abort_handle.is_aborted();
        let _guard = busy.state.mark_busy();
        drop(busy.state.mark_busy());
        drop(idle.state.mark_busy());
        assert_eq!(table.free_capacity(4), Capacity::Available);
        assert_eq!(table.free_capacity(3), Capacity::Pending);
        assert!(!is_evicted(&unused));

        tokio::time::advance(MIN_IDLE_DURATION).await;
        assert_eq!(table.free_capacity(3), Capacity::Pending);
        assert!(is_evicted(&unused) && !is_evicted(&idle));
        drop(unused);
        assert_eq!(table.free_capacity(2), Capacity::Pending);
        assert!(is_evicted(&idle));
        drop(idle);
        assert_eq!(table.free_capacity(1), Capacity::Exhausted);
    }

    #[tokio::test(start_paused = true)]
    async fn an_unused_connection_precedes_an_older_idle_one_only_after_the_handshake_duration() {
        for (age, expected) in
            [(Duration::ZERO, false), (MIN_IDLE_DURATION, false), (MAX_HANDSHAKE_DURATION, true)]
        {
            let table = ConnectionTable::default();
            let idle = table.add_connection(0).0;
            drop(idle.state.mark_busy());
            tokio::time::advance(MIN_IDLE_DURATION).await;
            let unused = table.add_connection(1).0;
            tokio::time::advance(age).await;
            assert_eq!(table.free_capacity(2), Capacity::Pending);
            let actual = [&unused, &idle].map(|entry| entry.state.abort_handle.is_aborted());
            assert_eq!(actual, [expected, !expected], "age {age:?}");
        }
    }
}

//! Cancels the searches whose clients have disconnected.
//!
//! A search blocks the task of its connection, so hyper cannot see the end of the stream. One
//! thread polls the sockets of the running searches instead.

use std::os::fd::{BorrowedFd, RawFd};
use std::sync::Arc;
use std::time::Duration;
use std::{io, thread};

use lockstep_types::WorkContext;
use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use slab::Slab;

const POLL_INTERVAL: Duration = Duration::from_millis(25);
#[cfg(target_os = "linux")]
const DISCONNECT_EVENTS: PollFlags = PollFlags::RDHUP;
#[cfg(not(target_os = "linux"))]
const DISCONNECT_EVENTS: PollFlags = PollFlags::HUP;

type Searches = Mutex<Slab<(RawFd, WorkContext)>>;

pub(super) struct DisconnectMonitor(Arc<Searches>);

pub(super) struct MonitoredSearch<'a> {
    searches: &'a Searches,
    key: usize,
}

impl DisconnectMonitor {
    pub(super) fn start() -> io::Result<Self> {
        let searches = Arc::new(Searches::default());
        let weak_searches = Arc::downgrade(&searches);
        thread::Builder::new().name("http-disconnect".to_owned()).spawn(move || {
            while let Some(searches) = weak_searches.upgrade() {
                cancel_abandoned_searches(&searches);
                thread::sleep(POLL_INTERVAL);
            }
        })?;
        Ok(Self(searches))
    }

    /// `socket` must stay open until the result is dropped.
    pub(super) fn monitor_search(&self, socket: RawFd, work: &WorkContext) -> MonitoredSearch<'_> {
        MonitoredSearch { searches: &self.0, key: self.0.lock().insert((socket, work.clone())) }
    }
}

fn cancel_abandoned_searches(searches: &Searches) {
    let searches = searches.lock();
    let create_poll_entry = |(_, (socket, _)): (usize, &(RawFd, WorkContext))| {
        // SAFETY: a search belongs to the task that owns its socket, and takes this lock to remove
        // its entry before that task closes the socket.
        PollFd::from_borrowed_fd(unsafe { BorrowedFd::borrow_raw(*socket) }, DISCONNECT_EVENTS)
    };
    let mut entries: Vec<_> = searches.iter().map(create_poll_entry).collect();
    if !entries.is_empty() && poll(&mut entries, Some(&Timespec::default())).is_ok() {
        for (entry, (_, (_, work))) in entries.iter().zip(searches.iter()) {
            if !entry.revents().is_empty() {
                work.cancel();
            }
        }
    }
}

impl Drop for MonitoredSearch<'_> {
    fn drop(&mut self) {
        self.searches.lock().remove(self.key);
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::io::Write;
    use std::os::fd::AsRawFd;
    use std::os::unix::net::UnixStream;

    use super::*;

    #[test]
    fn cancels_on_a_disconnection_and_not_on_a_pipelined_request() {
        let monitor = DisconnectMonitor(Arc::default());
        let (mut client, server) = UnixStream::pair().unwrap();
        let work = WorkContext::default();
        let _search = monitor.monitor_search(server.as_raw_fd(), &work);
        client.write_all(b"GET /").unwrap();
        cancel_abandoned_searches(&monitor.0);
        assert!(work.check_cancellation().is_ok());
        drop(client);
        cancel_abandoned_searches(&monitor.0);
        assert!(work.check_cancellation().is_err());
    }
}

//! Maps that survive a read error, which the kernel reports only with `SIGBUS`.
//!
//! The handler records the error, replaces the page with zeros and resumes the thread. A `SIGBUS`
//! at any other address ends the process.

use std::collections::BTreeMap;
use std::ffi::{c_int, c_void};
use std::sync::{Arc, Mutex, Once, PoisonError};
use std::time::Duration;

use memmap2::Mmap;

use super::file_map::FileMap;
use crate::PageErrorFlag;

/// The handler waits this long for [`MAPS`], which its own thread holds if it interrupted an update.
const LOCK_ATTEMPT_COUNT: usize = 5000;
const LOCK_RETRY_INTERVAL: Duration = Duration::from_millis(1);

/// The end address and the flag of each map, by start address. Unlike that of `parking_lot`, this
/// lock never allocates.
static MAPS: Mutex<BTreeMap<usize, (usize, Arc<PageErrorFlag>)>> = Mutex::new(BTreeMap::new());

pub(super) struct GuardedMap(FileMap<Mmap>);

impl GuardedMap {
    pub fn new(map: FileMap<Mmap>, flag: Arc<PageErrorFlag>) -> Self {
        static INSTALLATION: Once = Once::new();
        INSTALLATION.call_once(install_handler);
        let start = map.as_ptr().addr();
        MAPS.lock()
            .unwrap_or_else(PoisonError::into_inner)
            .insert(start, (start + map.len(), flag));
        Self(map)
    }
}

impl AsRef<[u8]> for GuardedMap {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl Drop for GuardedMap {
    fn drop(&mut self) {
        MAPS.lock().unwrap_or_else(PoisonError::into_inner).remove(&self.0.as_ptr().addr());
    }
}

fn install_handler() {
    let handler: extern "C" fn(c_int, *mut libc::siginfo_t, *mut c_void) = handle_signal;
    // SAFETY: all zeros is a valid `sigaction`, and `handler` has the signature for `SA_SIGINFO`.
    let result = unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        (action.sa_sigaction, action.sa_flags) = (handler as usize, libc::SA_SIGINFO);
        libc::sigaction(libc::SIGBUS, &action, std::ptr::null_mut())
    };
    assert_eq!(result, 0, "cannot install the handler of SIGBUS");
}

extern "C" fn handle_signal(signal: c_int, info: *mut libc::siginfo_t, _: *mut c_void) {
    // SAFETY: the kernel passes a valid `info`, which has an address if its code is `BUS_ADRERR`.
    let address = unsafe { ((*info).si_code == libc::BUS_ADRERR).then(|| (*info).si_addr()) };
    if !address.is_some_and(replace_page) {
        // SAFETY: both calls are async-signal-safe.
        unsafe {
            libc::signal(signal, libc::SIG_DFL);
            libc::raise(signal);
        }
    }
}

/// Returns whether `address` is in a [`GuardedMap`], and is now readable.
fn replace_page(address: *mut c_void) -> bool {
    let try_lock =
        |_| MAPS.try_lock().inspect_err(|_| std::thread::sleep(LOCK_RETRY_INTERVAL)).ok();
    let Some(maps) = (0..LOCK_ATTEMPT_COUNT).find_map(try_lock) else { return false };
    match maps.range(..=address.addr()).next_back() {
        Some((_, (end, flag))) if address.addr() < *end => flag.record_error(),
        _ => return false,
    }
    // The interrupted thread borrows the map, which therefore stays.
    drop(maps);
    // SAFETY: the page belongs to that map, whose owner now discards what it reads from it.
    unsafe {
        let page_bytes = libc::sysconf(libc::_SC_PAGESIZE) as usize;
        let page = address.map_addr(|address| address - address % page_bytes);
        let flags = libc::MAP_FIXED | libc::MAP_PRIVATE | libc::MAP_ANONYMOUS;
        libc::mmap(page, page_bytes, libc::PROT_READ, flags, -1, 0) != libc::MAP_FAILED
    }
}

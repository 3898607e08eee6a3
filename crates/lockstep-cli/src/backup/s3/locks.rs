//! The locks of a backup in a bucket, which has none of its own.
//!
//! 1. The writer holds the object `lock`, and changes it periodically with a conditional write. Another
//!    writer takes it once it is empty, or has been unchanged for [`TAKEOVER_TIMEOUT`].
//! 2. The writer changes a record or removes a file only within [`LEASE_DURATION`] of a renewal's start.
//! 3. A reader keeps an object in `readers/` recent, and the writer prunes nothing while there is one.
//!
//! No rule compares the clocks of two machines.

use std::sync::mpsc::{self, RecvTimeoutError};
use std::sync::{Arc, Mutex};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use lockstep_cluster::backup::{BackupCatalog, BackupError};

use super::bucket::{Bucket, Object};

const RENEWAL_INTERVAL: Duration = Duration::from_secs(3);
const LEASE_DURATION: Duration = Duration::from_secs(10);
const TAKEOVER_TIMEOUT: Duration = Duration::from_secs(15);
const POLL_INTERVAL: Duration = Duration::from_secs(1);
const READER_RENEWAL_INTERVAL: Duration = Duration::from_secs(60);
const READER_TIMEOUT_SECONDS: i64 = 600;
const LOCK_NAME: &str = BackupCatalog::LOCK_NAME;
const READERS_NAME: &str = BackupCatalog::READERS_NAME;

/// Renews a lock on its own thread, and releases it when dropped.
pub struct LockGuard(Option<(mpsc::Sender<()>, JoinHandle<()>)>);

impl LockGuard {
    /// Calls `update_lock` each `interval` with `true`, and finally with `false`.
    fn new(interval: Duration, update_lock: impl Fn(bool) + Send + 'static) -> Self {
        let (sender, receiver) = mpsc::channel();
        let thread = thread::spawn(move || {
            while receiver.recv_timeout(interval) == Err(RecvTimeoutError::Timeout) {
                update_lock(true);
            }
            update_lock(false);
        });
        Self(Some((sender, thread)))
    }
}

impl Drop for LockGuard {
    fn drop(&mut self) {
        let Some((sender, thread)) = self.0.take() else { return };
        drop(sender);
        // An unreachable server must not delay the exit. The lock then expires.
        let start = Instant::now();
        while !thread.is_finished() && start.elapsed() < RENEWAL_INTERVAL {
            thread::sleep(Duration::from_millis(2));
        }
    }
}

pub struct WriterLease {
    bucket: Bucket,
    /// Begins the content of the lock while this writer holds it.
    writer_id: String,
    /// The lock as last written, and the start of that write.
    last_renewal: Mutex<(Object, Instant)>,
}

fn build_conflict_error() -> BackupError {
    BackupError::Unusable("another backup is using it".into())
}

fn build_content(writer_id: &str) -> bytes::Bytes {
    format!("{writer_id} {:016x}\n", rand::random::<u64>()).into()
}

impl WriterLease {
    pub fn acquire_lease(bucket: Bucket) -> Result<(Arc<Self>, LockGuard), BackupError> {
        let mut previous = bucket.read_object(LOCK_NAME)?;
        let first_read_at = Instant::now();
        while let Some(held) = previous.clone().filter(|lock| !lock.content.is_empty())
            && first_read_at.elapsed() < TAKEOVER_TIMEOUT
        {
            thread::sleep(POLL_INTERVAL);
            previous = bucket.read_object(LOCK_NAME)?;
            if previous
                .as_ref()
                .is_some_and(|it| !it.content.is_empty() && it.content != held.content)
            {
                return Err(build_conflict_error());
            }
        }
        let (writer_id, start) = (format!("{:032x}", rand::random::<u128>()), Instant::now());
        let lock =
            bucket.replace_object(LOCK_NAME, previous.as_ref(), build_content(&writer_id))?;
        let last_renewal = Mutex::new((lock.ok_or_else(build_conflict_error)?, start));
        let lease = Arc::new(Self { bucket, writer_id, last_renewal });
        let renewed = lease.clone();
        let guard =
            LockGuard::new(RENEWAL_INTERVAL, move |is_held| drop(renewed.write_lock(is_held)));
        Ok((lease, guard))
    }

    /// Fails unless no other writer can have the lock.
    pub fn check_lease(&self) -> Result<(), BackupError> {
        let is_valid = self.last_renewal.lock().unwrap().1.elapsed() < LEASE_DURATION;
        if is_valid { Ok(()) } else { self.write_lock(true) }
    }

    fn write_lock(&self, is_held: bool) -> Result<(), BackupError> {
        let mut previous = self.last_renewal.lock().unwrap().0.clone();
        loop {
            let content = if is_held { build_content(&self.writer_id) } else { Default::default() };
            let start = Instant::now();
            if let Some(lock) = self.bucket.replace_object(LOCK_NAME, Some(&previous), content)? {
                *self.last_renewal.lock().unwrap() = (lock, start);
                return Ok(());
            }
            // A concurrent renewal, or one whose response was lost, has changed it too.
            let stored = self.bucket.read_object(LOCK_NAME)?;
            previous = stored
                .filter(|lock| lock.content.starts_with(self.writer_id.as_bytes()))
                .ok_or_else(|| BackupError::Unusable("another backup has taken the lock".into()))?;
        }
    }
}

/// Credentials without the right to write may still restore, and then do not hold off pruning.
pub fn lock_for_reading(bucket: Bucket) -> LockGuard {
    let name = format!("{READERS_NAME}/{:032x}", rand::random::<u128>());
    let update_lock = move |is_held| match is_held {
        true => drop(bucket.write_object(&name, Default::default())),
        false => drop(bucket.remove_object(&name)),
    };
    update_lock(true);
    LockGuard::new(READER_RENEWAL_INTERVAL, update_lock)
}

/// Removes the expired objects of readers. The writer's lock gives the server's time.
pub fn has_readers(bucket: &Bucket) -> Result<bool, BackupError> {
    let now = bucket.read_metadata(LOCK_NAME)?.last_modified;
    for reader in bucket.list_objects(READERS_NAME)? {
        if (now - reader.last_modified).num_seconds() < READER_TIMEOUT_SECONDS {
            return Ok(true);
        }
        let name = reader.location.filename().unwrap_or_default();
        bucket.remove_object(&format!("{READERS_NAME}/{name}"))?;
    }
    Ok(false)
}

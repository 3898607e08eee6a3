//! The writes to the files of a directory, from inotify or from their change times.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::io;
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use parking_lot::RwLock;
use rustix::fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags};
use rustix::io::Errno;

use crate::WriteWatcher;

/// The limits of inotify are shared by all processes of a user, so any of them can exhaust them.
pub(super) fn create_watcher(directory: &Path) -> io::Result<Box<dyn WriteWatcher>> {
    match InotifyWatcher::new(directory) {
        Ok(watcher) => Ok(Box::new(watcher)),
        Err(error) => {
            tracing::warn!(
                %error,
                "cannot use inotify, so each search reads the change times of all index files; \
                 raise fs.inotify.max_user_instances and max_user_watches, and restart the node"
            );
            Ok(Box::new(ChangeTimeWatcher::new(directory)?))
        }
    }
}

struct InotifyWatcher(OwnedFd);

impl InotifyWatcher {
    fn new(directory: &Path) -> io::Result<Self> {
        let watcher = Self(inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK)?);
        watcher.renew_watch(directory)?;
        Ok(watcher)
    }
}

impl WriteWatcher for InotifyWatcher {
    fn renew_watch(&self, directory: &Path) -> io::Result<()> {
        // A write through a shared map has no event until its file is closed. Without `MASK_ADD`,
        // the kernel clears the mask of an existing watch for a moment.
        let flags = WatchFlags::MODIFY | WatchFlags::CLOSE_WRITE | WatchFlags::MASK_ADD;
        Ok(inotify::add_watch(&self.0, directory, flags).map(drop)?)
    }

    fn has_events(&self) -> bool {
        rustix::io::ioctl_fionread(&self.0) != Ok(0)
    }

    fn take_file_names(&self) -> Option<Vec<String>> {
        let mut buffer = [MaybeUninit::uninit(); 4096];
        let mut reader = inotify::Reader::new(&self.0, &mut buffer);
        let (mut names, mut is_complete) = (Vec::new(), true);
        loop {
            match reader.next() {
                Ok(event) => {
                    is_complete &= !event.events().contains(ReadFlags::QUEUE_OVERFLOW);
                    names.extend(event.file_name().map(|name| name.to_string_lossy().into_owned()));
                }
                Err(error) => return (is_complete && error == Errno::AGAIN).then_some(names),
            }
        }
    }
}

/// The change time of each file in seconds and nanoseconds, by name and inode.
type ChangeTimes = BTreeMap<(OsString, u64), (i64, i64)>;

/// Reports a file only from the first `take_file_names` at which it has its name.
struct ChangeTimeWatcher {
    directory: PathBuf,
    known_times: RwLock<ChangeTimes>,
}

impl ChangeTimeWatcher {
    fn new(directory: &Path) -> io::Result<Self> {
        let known_times = RwLock::new(read_change_times(directory)?);
        Ok(Self { directory: directory.to_owned(), known_times })
    }
}

fn read_change_times(directory: &Path) -> io::Result<ChangeTimes> {
    let mut times = ChangeTimes::new();
    for entry in std::fs::read_dir(directory)? {
        let entry = entry?;
        match entry.metadata() {
            Ok(it) => {
                _ = times.insert((entry.file_name(), it.ino()), (it.ctime(), it.ctime_nsec()))
            }
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            Err(error) => return Err(error),
        }
    }
    Ok(times)
}

fn list_changed_names(known: &ChangeTimes, current: &ChangeTimes) -> Vec<String> {
    let changed = current.iter().filter(|(key, time)| known.get(key).is_some_and(|it| it != *time));
    changed.map(|((name, _), _)| name.to_string_lossy().into_owned()).collect()
}

impl WriteWatcher for ChangeTimeWatcher {
    fn renew_watch(&self, _directory: &Path) -> io::Result<()> {
        Ok(())
    }

    fn has_events(&self) -> bool {
        let Ok(current) = read_change_times(&self.directory) else { return true };
        !list_changed_names(&self.known_times.read(), &current).is_empty()
    }

    fn take_file_names(&self) -> Option<Vec<String>> {
        let current = read_change_times(&self.directory).ok()?;
        let mut known = self.known_times.write();
        let names = list_changed_names(&known, &current);
        *known = current;
        Some(names)
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn both_watchers_report_a_write_once_and_no_rename_or_removal() {
        let directory = tempfile::tempdir().unwrap();
        let get_path = |name| directory.path().join(name);
        for name in ["written", "replaced", "removed", "renamed"] {
            fs::write(get_path(name), "old").unwrap();
        }
        let watchers: [Box<dyn WriteWatcher>; 2] = [
            Box::new(InotifyWatcher::new(directory.path()).unwrap()),
            Box::new(ChangeTimeWatcher::new(directory.path()).unwrap()),
        ];
        // Change times advance with the kernel's timer tick.
        std::thread::sleep(std::time::Duration::from_millis(20));
        fs::rename(get_path("renamed"), get_path("replaced")).unwrap();
        fs::remove_file(get_path("removed")).unwrap();
        assert!(watchers.iter().all(|watcher| !watcher.has_events()));
        fs::write(get_path("written"), "new").unwrap();
        for watcher in watchers {
            assert!(watcher.has_events());
            let mut names = watcher.take_file_names().unwrap();
            names.dedup();
            assert_eq!(names, ["written"]);
            assert!(!watcher.has_events());
        }
    }
}

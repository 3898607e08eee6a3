//! The writes to the files of a directory, from inotify or from their change times.

use std::collections::BTreeMap;
use std::ffi::{CStr, OsString};
use std::io;
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;

use parking_lot::{Mutex, RwLock};
use rustix::fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags};
use rustix::io::Errno;

use crate::WriteWatcher;

/// A write through a shared map has no event until its file is closed. Without `MASK_ADD`, the kernel
/// clears the mask of an existing watch for a moment.
const WATCH_FLAGS: WatchFlags =
    WatchFlags::MODIFY.union(WatchFlags::CLOSE_WRITE).union(WatchFlags::MASK_ADD);

/// The limits of inotify are shared by all processes of a user, so any of them can exhaust them.
pub(super) fn create_watcher(directory: &Path) -> io::Result<Box<dyn WriteWatcher>> {
    match InotifyWatcher::new(directory) {
        Ok(watcher) => Ok(Box::new(watcher)),
        Err(error) => Ok(Box::new(create_fallback_watcher(directory, &error))),
    }
}

fn create_fallback_watcher(directory: &Path, error: &io::Error) -> ChangeTimeWatcher {
    tracing::warn!(
        %error,
        "cannot use inotify, so each search reads the change times of all index files; \
         raise fs.inotify.max_user_instances and max_user_watches, and restart the node"
    );
    ChangeTimeWatcher::new(directory)
}

struct InotifyWatcher {
    inotify: OwnedFd,
    directory: PathBuf,
    /// By watch descriptor. The directory's watch misses the writes through links in other directories.
    file_paths: Mutex<BTreeMap<i32, PathBuf>>,
    /// Present once a file could not be watched.
    fallback: OnceLock<ChangeTimeWatcher>,
}

impl InotifyWatcher {
    fn new(directory: &Path) -> io::Result<Self> {
        let watcher = Self {
            inotify: inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK)?,
            directory: directory.to_owned(),
            file_paths: Mutex::default(),
            fallback: OnceLock::new(),
        };
        watcher.renew_watch(directory)?;
        Ok(watcher)
    }

    /// Makes `descriptor` the only watch that reports `path`.
    fn set_file_watch(&self, path: &Path, descriptor: Option<i32>) {
        let mut paths = self.file_paths.lock();
        for (old, _) in paths.extract_if(.., |old, it| it == path && Some(*old) != descriptor) {
            // The watch of a deleted file has ended by itself.
            inotify::remove_watch(&self.inotify, old).ok();
        }
        paths.extend(descriptor.map(|descriptor| (descriptor, path.to_owned())));
    }
}

impl WriteWatcher for InotifyWatcher {
    fn renew_watch(&self, directory: &Path) -> io::Result<()> {
        Ok(inotify::add_watch(&self.inotify, directory, WATCH_FLAGS).map(drop)?)
    }

    fn watch_file(&self, path: &Path) {
        match inotify::add_watch(&self.inotify, path, WATCH_FLAGS) {
            Ok(descriptor) => self.set_file_watch(path, Some(descriptor)),
            Err(Errno::NOENT) => {}
            Err(error) => {
                self.fallback
                    .get_or_init(|| create_fallback_watcher(&self.directory, &error.into()));
            }
        }
    }

    fn unwatch_file(&self, path: &Path) {
        self.set_file_watch(path, None);
    }

    fn has_events(&self) -> bool {
        rustix::io::ioctl_fionread(&self.inotify) != Ok(0)
            || self.fallback.get().is_some_and(WriteWatcher::has_events)
    }

    fn take_file_names(&self) -> Option<Vec<String>> {
        let mut buffer = [MaybeUninit::uninit(); 4096];
        let mut reader = inotify::Reader::new(&self.inotify, &mut buffer);
        let mut names =
            self.fallback.get().map_or(Some(Vec::new()), WriteWatcher::take_file_names)?;
        let (paths, mut is_complete) = (self.file_paths.lock(), true);
        loop {
            match reader.next() {
                // This ends a watch, and is no write.
                Ok(event) if event.events().contains(ReadFlags::IGNORED) => {}
                Ok(event) => {
                    is_complete &= !event.events().contains(ReadFlags::QUEUE_OVERFLOW);
                    let name = (event.file_name().map(CStr::to_string_lossy))
                        .or_else(|| Some(paths.get(&event.wd())?.file_name()?.to_string_lossy()));
                    names.extend(name.map(String::from));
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
    fn new(directory: &Path) -> Self {
        let known_times = RwLock::new(read_change_times(directory).unwrap_or_default());
        Self { directory: directory.to_owned(), known_times }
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

    /// A change time belongs to the file, and not to one of its links.
    fn watch_file(&self, _path: &Path) {}

    fn unwatch_file(&self, _path: &Path) {}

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
            Box::new(ChangeTimeWatcher::new(directory.path())),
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
